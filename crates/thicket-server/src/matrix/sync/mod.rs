//! `/sync`: reads a request, and waits for the updates that answer it.

mod filter;
mod response;
pub(super) mod token;

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Extension, Json};
use filter::{create_filter, get_filter, get_timeline_limit};
use lru::LruCache;
use response::{ResponseBuilder, list_known_rooms};
use serde::Deserialize;
use thicket_core::{Presence, RoomId};
use token::{KnownRooms, SyncToken};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use crate::http::extract::Query;
use crate::matrix::events::compute_hash;
use crate::matrix::responses::SyncResponse;
use crate::matrix::{Client, Routes, ServiceState};
use crate::mutex::lock_mutex;
use crate::service::{Error, FeedPosition, Notice, Result, Service, Session, Updates};

const MAX_TIMEOUT: Duration = Duration::from_secs(120);
const PRESENCE_BATCHING_TIME: Duration = Duration::from_secs(1);
/// Bounds the memory of responses with room state that are under construction when many clients connect at once.
const MAX_CONCURRENT_RESPONSES: usize = 4;
const SNAPSHOT_CAPACITY: NonZeroUsize = NonZeroUsize::new(2048).unwrap();

/// A hash of the state of each room that a client knows.
type Snapshot = BTreeMap<RoomId, u64>;

struct SyncState {
    /// Distinguishes this process, whose counters start at 0, in sync tokens.
    process_tag: u64,
    /// By their hash. A client whose snapshot is absent gets the state of all its rooms again.
    snapshots: Mutex<LruCache<u64, Snapshot>>,
    response_permits: Semaphore,
}

pub(super) fn list_routes() -> Routes {
    let process_tag = getrandom::u32().expect("the operating system has a random number generator").into();
    let state = Arc::new(SyncState {
        process_tag,
        snapshots: Mutex::new(LruCache::new(SNAPSHOT_CAPACITY)),
        response_permits: Semaphore::new(MAX_CONCURRENT_RESPONSES),
    });
    Routes::new()
        .route("/sync", get(synchronize_client).layer(Extension(state)))
        .route("/user/{user}/filter", post(create_filter))
        .route("/user/{user}/filter/{filter}", get(get_filter))
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct SyncParameters {
    since: String,
    filter: String,
    #[serde(rename = "timeout")]
    timeout_ms: u64,
    full_state: bool,
    set_presence: Option<Presence>,
}

async fn synchronize_client(
    State(service): ServiceState,
    Extension(state): Extension<Arc<SyncState>>,
    Client(mut session): Client,
    Query(parameters): Query<SyncParameters>,
) -> Result<Json<SyncResponse>> {
    if let status @ (Presence::Online | Presence::Unavailable) = parameters.set_presence.unwrap_or(Presence::Online) {
        service.hints.report_activity(&session, status).await?;
    }
    let timeline_limit = get_timeline_limit(&parameters.filter.parse().unwrap_or_default());
    let (mut increment, mut known_rooms, mut stale_token) = (None, Some(KnownRooms::new()), None);
    let mut start = FeedPosition::default();
    if !parameters.since.is_empty() {
        let mut since = SyncToken::parse(&parameters.since)?;
        known_rooms =
            since.rooms.take().or_else(|| lock_mutex(&state.snapshots).get(&since.snapshot_hash).map(list_known_rooms));
        let is_same_process = since.process_tag == state.process_tag;
        let is_current = is_same_process && since.version_hash == compute_hash(session.access_version);
        start = if is_same_process { since.position } else { FeedPosition { notice_count: 0, ..since.position } };
        let mut position = start;
        let timeout =
            Duration::from_millis(if is_current && !parameters.full_state { parameters.timeout_ms } else { 0 });
        let updates = match since.needs_reset {
            true => service.feed.open_feed(Some(position.cursor)).await.map(|_| Updates::default()),
            false if timeline_limit.is_some() && service.feed.is_far_behind(&position) => {
                service.feed.skip_backlog(&mut session, &mut position).await
            }
            false => collect_updates(&service, &mut session, &mut position, timeout.min(MAX_TIMEOUT)).await,
        };
        // After a lost disk the client gets an initial sync, whose `limited` timelines replace those that it has.
        if matches!(updates, Err(Error::StaleCursor(_))) {
            stale_token = Some(since);
        } else {
            increment = Some((Some(since), position, updates?));
        }
    }
    let (since, mut position, updates) = match increment {
        Some(increment) => increment,
        None => {
            let position = service.feed.open_feed(None).await?;
            session = service.authenticator.fetch_current_session(&session).await?;
            (None, position, Updates::default())
        }
    };
    // A client that sets a limit gets the latest events, and one that sets none gets all of them, over several syncs.
    let skipped_end = timeline_limit.and(updates.unreached_end);
    if let Some(end) = skipped_end {
        (position.cursor, position.previewed) = (end, None);
    }
    let mut builder =
        ResponseBuilder { service, session, since, stale_token, known_rooms, position, updates, timeline_limit };
    // The futures are boxed, so that a waiting request does not hold their memory.
    if skipped_end.is_some() {
        // The latest events can take seconds to decode. An urgent one does not wait for that, and the next sync has them.
        let (entries, previewed) = tokio::select! {
            biased;
            response = Box::pin(builder.build_response(&state, parameters.full_state)) => return response.map(Json),
            previews = Box::pin(builder.service.feed.wait_for_previews_ahead_of_latest(&builder.session, start)) => previews?,
        };
        let (position, updates) = (FeedPosition { previewed, ..start }, Updates { entries, ..Updates::default() });
        builder = ResponseBuilder { position, updates, timeline_limit: None, ..builder };
    }
    Box::pin(builder.build_response(&state, parameters.full_state)).await.map(Json)
}

/// Waits up to `timeout` for updates. Presence changes reach every client, so they are collected for a while.
async fn collect_updates(
    service: &Arc<Service>,
    session: &mut Session,
    position: &mut FeedPosition,
    timeout: Duration,
) -> Result<Updates> {
    let mut deadline = Instant::now() + timeout;
    let mut updates = service.feed.read_updates(session, position).await?;
    while updates.entries.is_empty()
        && !updates.has_room_changes
        && updates.notices.iter().all(|notice| matches!(notice, Notice::Presence(_) | Notice::Forms))
    {
        if !updates.notices.is_empty() {
            deadline = deadline.min(Instant::now() + PRESENCE_BATCHING_TIME);
        }
        let Ok(later) = timeout_at(deadline, service.feed.wait_for_updates(session, position)).await else { break };
        let later = later?;
        updates = Updates { notices: updates.notices.into_iter().chain(later.notices).collect(), ..later };
    }
    Ok(updates)
}
