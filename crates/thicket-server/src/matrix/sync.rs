//! `/sync` and its filters.

use std::collections::btree_map::Entry::Vacant;
use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Extension, Json};
use lru::LruCache;
use serde::Deserialize;
use serde_json::{Value, json};
use thicket_core::directory::{Access, Membership};
use thicket_core::{Presence, RoomId};
use thicket_store::history::HistoryCursor;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};

use super::events::{self, compute_hash};
use super::ids::{format_address, format_room_id, parse_address};
use super::messages::{DEFAULT_PAGE_LIMIT, MAX_PAGE_LIMIT};
use super::responses::{
    EphemeralEvent, Event, EventList, JoinedRoom, KEY_COUNTS, Rooms, SyncResponse, Timeline, UnreadCounts,
};
use super::timeline::{SyncTimeline, read_incremental_timeline, read_initial_timeline};
use super::{Client, Routes, ServiceState};
use crate::http::extract::{JsonBody, Path, Query};
use crate::service::{
    Error, FeedPosition, MemberView, Notice, PresenceView, Result, RoomView, Service, Session, Updates, lock_mutex,
};

const MAX_TIMEOUT: Duration = Duration::from_secs(120);
const PRESENCE_BATCHING_TIME: Duration = Duration::from_secs(1);
/// Bounds the memory of responses with room state that are under construction when many clients connect at once.
const MAX_CONCURRENT_RESPONSES: usize = 4;
/// In an open room with more local users, a user appears in a sync only after writing. `/members` lists all.
const MAX_SYNCED_MEMBER_COUNT: usize = 50;
const SNAPSHOT_CAPACITY: NonZeroUsize = NonZeroUsize::new(2048).unwrap();
/// Keeps a sync token below 7.5 kB, since it is sent in a URL.
const MAX_TOKEN_ROOM_COUNT: usize = 500;

/// For each room that a client knows, whether it is joined rather than invited.
type KnownRooms = BTreeMap<RoomId, bool>;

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

/// Only a filter's timeline limit is applied, so the limit serves as the filter's ID. The ID 0 has no limit.
fn get_timeline_limit(filter: &Value) -> Option<usize> {
    let limit = filter.as_u64().filter(|&id| id > 0).or(filter["room"]["timeline"]["limit"].as_u64());
    limit.map(|limit| limit.clamp(1, MAX_PAGE_LIMIT as u64) as usize)
}

async fn create_filter(_: Client, JsonBody(filter): JsonBody<Value>) -> Json<Value> {
    Json(json!({"filter_id": get_timeline_limit(&filter).unwrap_or(0).to_string()}))
}

async fn get_filter(_: Client, Path((_, limit)): Path<(String, u64)>) -> Json<Value> {
    Json(if limit == 0 { json!({}) } else { json!({"room": {"timeline": {"limit": limit}}}) })
}

/// Its text form is a cursor, followed by the other fields in hexadecimal, separated by dots. `rooms` is written as
/// its length and, for each room, twice its ID plus 1 if it is joined.
struct SyncToken {
    position: FeedPosition,
    process_tag: u64,
    /// The hash of the session's access version when the snapshot was made.
    version_hash: u64,
    snapshot_hash: u64,
    /// Unlike a snapshot, this outlasts the process and the disk. `None` above [`MAX_TOKEN_ROOM_COUNT`].
    rooms: Option<KnownRooms>,
}

impl SyncToken {
    fn parse(text: &str) -> Result<Self> {
        let fields: Result<Vec<_>, _> = text.split('.').skip(1).map(|field| u64::from_str_radix(field, 16)).collect();
        let describe_error = || Error::Invalid(format!("since is {text:?}, but must be a next_batch token"));
        let Ok(&[notice_count, process_tag, version_hash, snapshot_hash, ref room_fields @ ..]) = fields.as_deref()
        else {
            return Err(describe_error());
        };
        let rooms = match room_fields {
            [] => None,
            [room_count, rooms @ ..] if *room_count == rooms.len() as u64 && rooms.len() <= MAX_TOKEN_ROOM_COUNT => {
                Some(rooms.iter().map(|field| (RoomId(field >> 1), field & 1 == 1)).collect())
            }
            _ => return Err(describe_error()),
        };
        let position = FeedPosition { cursor: parse_token_cursor(text)?.arrival, notice_count };
        Ok(Self { position, process_tag, version_hash, snapshot_hash, rooms })
    }
}

impl std::fmt::Display for SyncToken {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { position: FeedPosition { cursor, notice_count }, process_tag, version_hash, snapshot_hash, rooms } =
            self;
        write!(formatter, "{cursor}.{notice_count:x}.{process_tag:x}.{version_hash:x}.{snapshot_hash:x}")?;
        let Some(rooms) = rooms else { return Ok(()) };
        write!(formatter, ".{:x}", rooms.len())?;
        rooms.iter().try_for_each(|(room, &is_joined)| write!(formatter, ".{:x}", room.0 << 1 | u64::from(is_joined)))
    }
}

/// Returns the cursor of a sync token or a pagination token.
pub(super) fn parse_token_cursor(token: &str) -> Result<HistoryCursor> {
    let cursor = token.split_once('.').map_or(token, |(cursor, _)| cursor);
    cursor.parse::<HistoryCursor>().map_err(|error| Error::Invalid(error.to_string()))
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
    let (mut increment, mut known_rooms) = (None, Some(KnownRooms::new()));
    if !parameters.since.is_empty() {
        let mut since = SyncToken::parse(&parameters.since)?;
        known_rooms =
            since.rooms.take().or_else(|| lock_mutex(&state.snapshots).get(&since.snapshot_hash).map(list_known_rooms));
        let is_same_process = since.process_tag == state.process_tag;
        let is_current = is_same_process && since.version_hash == compute_hash(session.access_version);
        let mut position =
            if is_same_process { since.position } else { FeedPosition { notice_count: 0, ..since.position } };
        let timeout =
            Duration::from_millis(if is_current && !parameters.full_state { parameters.timeout_ms } else { 0 });
        let updates = collect_updates(&service, &mut session, &mut position, timeout.min(MAX_TIMEOUT)).await;
        // After a lost disk the client gets an initial sync, whose `limited` timelines replace those that it has.
        if !matches!(updates, Err(Error::StaleCursor(_))) {
            increment = Some((Some(since), position, updates?));
        }
    }
    let (since, mut position, updates) = match increment {
        Some(increment) => increment,
        None => (None, service.feed.open_feed(None).await?, Updates::default()),
    };
    let timeline_limit = get_timeline_limit(&parameters.filter.parse().unwrap_or_default());
    // A client that sets a limit gets the latest events, and one that sets none gets all of them, over several syncs.
    position.cursor = timeline_limit.and(updates.unreached_end).unwrap_or(position.cursor);
    let builder = ResponseBuilder { service, session, since, known_rooms, position, updates, timeline_limit };
    // Boxed, so that a waiting request does not hold the memory of this future.
    Box::pin(builder.build_response(&state, parameters.full_state)).await.map(Json)
}

fn list_known_rooms(snapshot: &Snapshot) -> KnownRooms {
    snapshot.iter().map(|(&room, &hash)| (room, hash != ResponseBuilder::INVITED)).collect()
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
        && updates.notices.iter().all(|notice| matches!(notice, Notice::Presence(_)))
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

struct ResponseBuilder {
    service: Arc<Service>,
    session: Session,
    /// `None` for an initial sync.
    since: Option<SyncToken>,
    /// `None` if neither the client's token nor a snapshot lists them.
    known_rooms: Option<KnownRooms>,
    position: FeedPosition,
    updates: Updates,
    timeline_limit: Option<usize>,
}

/// How the client's rooms differ from its snapshot.
#[derive(Default)]
struct RoomChanges {
    /// The members of each room whose state is to be sent.
    members: BTreeMap<RoomId, Vec<MemberView>>,
    newly_joined: BTreeSet<RoomId>,
    left: Vec<RoomId>,
    /// The content of `m.direct`, if it was recomputed.
    direct_rooms: Option<BTreeMap<String, Vec<String>>>,
    /// The client's rooms once it has applied the changes.
    known_rooms: Option<KnownRooms>,
    snapshot_hash: u64,
}

impl ResponseBuilder {
    /// The value in a [`Snapshot`] for a room to which the user is invited.
    const INVITED: u64 = 0;

    async fn build_response(&self, state: &SyncState, is_full_state: bool) -> Result<SyncResponse> {
        let (process_tag, version_hash) = (state.process_tag, compute_hash(self.session.access_version));
        let (_permit, mut changes) = match &self.since {
            Some(since) if !is_full_state && (since.process_tag, since.version_hash) == (process_tag, version_hash) => {
                let known_rooms = self.known_rooms.clone();
                (None, RoomChanges { known_rooms, snapshot_hash: since.snapshot_hash, ..RoomChanges::default() })
            }
            _ => (state.response_permits.acquire().await.ok(), self.find_room_changes(state, is_full_state).await?),
        };
        let token = SyncToken {
            position: self.position,
            process_tag,
            version_hash,
            snapshot_hash: changes.snapshot_hash,
            rooms: changes.known_rooms.take().filter(|rooms| rooms.len() <= MAX_TOKEN_ROOM_COUNT),
        };
        let mut rooms = Rooms::default();
        for &id in
            self.session.list_rooms().iter().filter(|id| changes.members.contains_key(id) || self.has_updates(**id))
        {
            let Ok(room) = self.service.rooms.describe_room(&self.session, id) else { continue };
            let state_events =
                changes.members.get(&id).map_or_else(Vec::new, |members| events::format_room_state(&room, members));
            if self.session.has_joined(id) {
                let is_new = changes.newly_joined.contains(&id);
                rooms.join.insert(format_room_id(id), self.format_joined_room(&room, state_events, is_new).await?);
            } else if !state_events.is_empty() {
                rooms.invite.insert(format_room_id(id), json!({"invite_state": {"events": state_events}}));
            }
        }
        for &id in &changes.left {
            let address = self.service.rooms.get_own_address(&self.session)?;
            let mut event = events::format_member(id, &address, None, Membership::Left);
            // Nothing is stored of a membership that has ended, so the token tells this leave from an earlier one.
            event.event_id += &format!("-{:x}", compute_hash((process_tag, version_hash)));
            rooms.leave.insert(format_room_id(id), json!({"state": {"events": [event]}, "timeline": {"events": []}}));
        }
        Ok(SyncResponse {
            next_batch: token.to_string(),
            presence: EventList { events: self.format_presence_events(&rooms) },
            account_data: EventList { events: self.format_account_data(state, changes).await? },
            rooms,
            device_one_time_keys_count: KEY_COUNTS,
        })
    }

    fn has_updates(&self, id: RoomId) -> bool {
        let concerns_room =
            |notice: &Notice| matches!(notice, Notice::Typing(room) | Notice::Read { room, .. } if *room == id);
        self.updates.notices.iter().any(concerns_room)
            || self.timeline_limit.and(self.updates.unreached_end).is_some()
            || self.updates.entries.iter().any(|entry| self.service.history.is_entry_in_room(entry, id))
    }

    async fn find_room_changes(&self, state: &SyncState, is_full_state: bool) -> Result<RoomChanges> {
        let find_snapshot = |since: &SyncToken| lock_mutex(&state.snapshots).get(&since.snapshot_hash).cloned();
        let previous = self.since.as_ref().and_then(find_snapshot).unwrap_or_default();
        let own_address = self.service.rooms.get_own_address(&self.session)?;
        let (mut changes, mut snapshot) = (RoomChanges::default(), Snapshot::new());
        let direct_rooms = changes.direct_rooms.insert(BTreeMap::new());
        for id in self.session.list_rooms() {
            let Ok(room) = self.service.rooms.describe_room(&self.session, id) else { continue };
            let mut members = self.service.rooms.list_members(&room).await?;
            if room.access == Access::Open && members.len() > MAX_SYNCED_MEMBER_COUNT {
                members.retain(|member| member.address == own_address || member.administrator || member.poster);
            }
            for peer in members.iter().filter(|member| room.access == Access::Direct && member.address != own_address) {
                direct_rooms.entry(format_address(&peer.address)).or_default().push(format_room_id(id));
            }
            let hash = if self.session.has_joined(id) {
                compute_hash((&members, room.restricted, room.urgent))
            } else {
                Self::INVITED
            };
            if self.since.is_none() || self.known_rooms.as_ref().and_then(|rooms| rooms.get(&id)) != Some(&true) {
                changes.newly_joined.insert(id);
            }
            if is_full_state || previous.get(&id) != Some(&hash) {
                changes.members.insert(id, members);
            }
            snapshot.insert(id, hash);
        }
        changes.left = match &self.known_rooms {
            Some(rooms) => rooms.keys().copied().collect(),
            None => self.service.rooms.list_disclosed_rooms(&self.session),
        };
        changes.left.retain(|id| !snapshot.contains_key(id));
        changes.known_rooms = Some(list_known_rooms(&snapshot));
        changes.snapshot_hash = compute_hash(&snapshot);
        lock_mutex(&state.snapshots).put(changes.snapshot_hash, snapshot);
        Ok(changes)
    }

    async fn format_joined_room(
        &self,
        room: &RoomView,
        mut state_events: Vec<Event>,
        is_new: bool,
    ) -> Result<JoinedRoom> {
        let Self { service, session, .. } = self;
        let (since, end, limit) = (self.since.as_ref().filter(|_| !is_new), self.position.cursor, self.timeline_limit);
        let since = since.map(|since| since.position.cursor);
        let SyncTimeline { entries, is_limited, previous } = match since {
            Some(since) => {
                read_incremental_timeline(service, session, room.id, &self.updates, (since, end), limit).await?
            }
            None => read_initial_timeline(service, session, room.id, end, limit.unwrap_or(DEFAULT_PAGE_LIMIT)).await?,
        };
        let unread = service.unread.count_unread(session, vec![room.id]).await?[0];
        let typing_users = service.hints.list_typing_users(room.id);
        let typing = EphemeralEvent::Typing { user_ids: typing_users.iter().map(format_address).collect() };
        let mut active_users = events::list_senders(&entries);
        for user in typing_users {
            if let Vacant(entry) = active_users.entry(user) {
                let id = service.rooms.resolve_user(&entry.key().user, &entry.key().server);
                entry.insert(if let Ok(id) = id { service.profiles.find_display_name(id).await? } else { None });
            }
        }
        active_users.retain(|user, _| {
            let user_id = Some(format_address(user));
            state_events.iter().all(|event| event.state_key != user_id)
        });
        state_events.extend(events::format_inferred_members(room, active_users));

        let known_position = since.map_or(0, |since| since.position);
        let timeline_events =
            entries.iter().flat_map(|entry| events::format_entry(session, room.id, entry, known_position)).collect();
        Ok(JoinedRoom {
            state: EventList { events: state_events },
            timeline: Timeline { events: timeline_events, limited: is_limited, prev_batch: previous.to_string() },
            ephemeral: EventList { events: vec![typing] },
            unread_notifications: UnreadCounts { notification_count: unread.total, highlight_count: unread.urgent },
        })
    }

    /// An initial sync has the presence of only the members that `rooms.join` lists.
    fn format_presence_events(&self, rooms: &Rooms) -> Vec<Value> {
        let format_event = |view: &PresenceView| json!({"type": "m.presence", "sender": format_address(&view.address), "content": events::format_presence(view.status)});
        if self.since.is_none() {
            let state_events = rooms.join.values().flat_map(|room| &room.state.events);
            let users: BTreeSet<_> =
                state_events.filter_map(|event| parse_address(event.state_key.as_ref()?).ok()).collect();
            let find_view =
                |address| Some(PresenceView { status: self.service.hints.find_presence(&address)?.0, address });
            return users.into_iter().filter_map(find_view).map(|view| format_event(&view)).collect();
        }
        let format_notice =
            |notice: &Notice| if let Notice::Presence(view) = notice { Some(format_event(view)) } else { None };
        self.updates.notices.iter().filter_map(format_notice).collect()
    }

    async fn format_account_data(&self, state: &SyncState, changes: RoomChanges) -> Result<Vec<Value>> {
        // The notices of an earlier process are lost.
        let is_same_process = self.since.as_ref().is_some_and(|since| since.process_tag == state.process_tag);
        let has_changed = self.updates.notices.iter().any(|notice| matches!(notice, Notice::AccountData { .. }));
        let mut contents = if has_changed || !is_same_process {
            self.service.account_data.list_account_data(&self.session).await?
        } else {
            BTreeMap::new()
        };
        contents.extend(changes.direct_rooms.map(|rooms| ("m.direct".to_owned(), json!(rooms))));
        Ok(contents.iter().map(|(data_type, content)| json!({"type": data_type, "content": content})).collect())
    }
}
