//! Reading a room, and what the user has read.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use serde::{Deserialize, Serialize};
use thicket_core::RoomId;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::{ErrorBody, RoomPath, Routes, ServiceState, parse_cursor, parse_history_cursor, select_room_cursor};
use crate::http::extract::{JsonBody, Path, Query};
use crate::service::{
    AcknowledgementBatch, Entry, Error, FeedPosition, GapView, HistoryRequest, Item, MessageView, PageQuery,
    PreviewedRows, ReadMark, Result, Service, Session, StreamCursor, UnreadView, WithdrawalView,
};

const DEFAULT_PAGE_LIMIT: usize = 100;
const MAX_PAGE_LIMIT: usize = 1000;

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_messages))
        .routes(routes!(fetch_earlier_messages))
        .routes(routes!(find_unread))
        .routes(routes!(mark_read))
        .routes(routes!(list_held_messages))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct PageParameters {
    /// Returns the first messages that arrived after this cursor. The default is the start of the timeline.
    after: Option<String>,
    /// Returns the last messages of the history before this cursor, or before `end`.
    before: Option<String>,
    /// Returns the history around the message with this ID.
    around: Option<String>,
    /// Returns the first messages of the history after this cursor.
    later: Option<String>,
    /// The default is 100. A page has at most 1,000 messages.
    #[param(minimum = 1)]
    limit: Option<usize>,
}

#[derive(Default, Serialize, ToSchema)]
struct MessagePage {
    /// Oldest first: in order of arrival for `after`, and otherwise in the room's causal order.
    messages: Vec<MessageView>,
    /// Held messages that are urgent or the user's own. Each appears among `messages` later.
    previews: Vec<MessageView>,
    /// Withdrawals that arrived among `messages`. Their targets may be on earlier pages.
    withdrawals: Vec<WithdrawalView>,
    /// Likewise for acknowledgements, only in order of arrival.
    acknowledgements: Vec<AcknowledgementBatch>,
    gaps: Vec<GapView>,
    /// The room's servers that lost their stored data, and with it any message that had not left them.
    disk_losses: Vec<GapView>,
    /// Pass as `after` for the messages that arrive later.
    next: String,
    /// Pass as `before` for older messages.
    previous: String,
    /// With `around` and `later`: pass as `later` for the rest of the history. Absent at its end.
    #[serde(skip_serializing_if = "Option::is_none")]
    later: Option<String>,
    /// False if the page reached the end of the timeline in the direction of reading, which for `around` is backward.
    has_more: bool,
    /// Other servers may have messages from before this server joined the room. `POST` to its `history` for more.
    has_earlier: bool,
    /// Such messages are on their way. They arrive like new ones, with `history` set.
    fetching_earlier: bool,
    /// While this is true, the server is still fetching messages that it lacks.
    catching_up: bool,
}

/// Read a page of a room's timeline
#[utoipa::path(get, path = "/v1/rooms/{room}/messages", params(RoomPath, PageParameters), responses(
    (status = OK, body = MessagePage),
    (status = GONE, description = "The cursor is from before a lost disk", body = ErrorBody),
))]
async fn list_messages(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    Query(parameters): Query<PageParameters>,
) -> Result<Json<MessagePage>> {
    let room = service.rooms.resolve_room(&session, &path.room)?;
    let catching_up = service.feed.is_catching_up();
    let earlier = service.room_history.find_earlier_messages(&session, room).await?;
    let (entries, mut page) = read_entries(&service, &session, room, parameters).await?;
    service.authenticator.confirm_access(&session, room).await?;
    let build_view = |message: &MessageView| service.unread.add_unread_flag(&session, message.clone());
    for entry in &entries {
        match &entry.item {
            Item::Message(message) => page.messages.push(build_view(message)),
            Item::Preview(message) => page.previews.push(build_view(message)),
            Item::Withdrawal(withdrawal) => page.withdrawals.push(WithdrawalView::clone(withdrawal)),
            Item::Acknowledgements(batch) => page.acknowledgements.push(AcknowledgementBatch::clone(batch)),
            Item::Gap(gap) if gap.is_disk_loss() => page.disk_losses.push(gap.clone()),
            Item::Gap(gap) => page.gaps.push(gap.clone()),
        }
    }
    Ok(Json(MessagePage {
        has_earlier: earlier.may_exist,
        fetching_earlier: earlier.are_being_fetched,
        catching_up,
        ..page
    }))
}

/// Returns the entries, oldest first, and a page that has only their cursors.
async fn read_entries(
    service: &Service,
    session: &Session,
    room: RoomId,
    PageParameters { after, before, around, later, limit }: PageParameters,
) -> Result<(Vec<Arc<Entry>>, MessagePage)> {
    let limit = limit.unwrap_or(DEFAULT_PAGE_LIMIT).min(MAX_PAGE_LIMIT);
    if limit == 0 {
        return Err(Error::Invalid("limit is 0, but must be at least 1".to_owned()));
    }
    let history = &service.room_history;
    let previewed = after.as_deref().and_then(|after| PreviewedRows::split_suffix(after).1);
    let [after, before, later] = [after, before, later].map(|text| Some(select_room_cursor(session, room, text?)));
    let (from, backward_limit, forward_limit) = match (after, before.as_deref(), around, later) {
        (None, Some("end"), None, None) => (None, Some(limit), None),
        (None, Some(before), None, None) => (Some(parse_history_cursor("before", before)?), Some(limit), None),
        (None, None, None, Some(later)) => (Some(parse_history_cursor("later", &later)?), None, Some(limit)),
        (None, None, Some(message_id), None) => {
            (Some(history.find_cursor(session, room, &message_id).await?), Some(limit / 2), Some(limit.div_ceil(2)))
        }
        (after, None, None, None) => {
            let start = parse_history_cursor("after", after.as_deref().unwrap_or("0"))?;
            let (cursor, rooms) = (history.convert_to_arrival(room, start).await?, [room]);
            let position = FeedPosition { cursor, previewed, ..FeedPosition::default() };
            let mut page = tokio::select! {
                biased;
                page = service.history.read_room_page(session, room, PageQuery::new_following(cursor, limit)) => page?,
                result = service.feed.wait_for_overtaking_previews(session, &rooms, position), if after.is_some() => {
                    let (previews, previewed) = result?;
                    let next = StreamCursor { cursor, previewed, ..Default::default() }.to_string();
                    return Ok((previews, MessagePage { next, previous: cursor.to_string(), has_more: true, ..Default::default() }));
                }
            };
            let span = (page.start.position, page.end, service.feed.get_end().position);
            let previewed = service.history.add_early_previews(session, &rooms, &mut page.entries, span, previewed);
            let next = StreamCursor { cursor: page.end, previewed: previewed.await?, ..Default::default() };
            let (next, previous) = (next.to_string(), page.start.to_string());
            return Ok((page.entries, MessagePage { next, previous, has_more: page.has_more, ..Default::default() }));
        }
        _ => return Err(Error::Invalid("after, before, around and later cannot be combined".to_owned())),
    };
    let (mut entries, mut result) = (Vec::new(), MessagePage::default());
    if let Some(limit) = forward_limit {
        let page = history.read_page(session, room, HistoryRequest::new(from, false, limit)).await?;
        (result.next, result.previous) = (page.start.arrival.to_string(), page.start.to_string());
        (entries, result.has_more, result.later) =
            (page.entries, page.has_more, page.has_more.then(|| page.end.to_string()));
    }
    if let Some(limit) = backward_limit {
        let page = history.read_page(session, room, HistoryRequest::new(from, true, limit)).await?;
        (result.next, result.previous) = (page.start.arrival.to_string(), page.end.to_string());
        (entries, result.has_more) = (page.entries.into_iter().rev().chain(entries).collect(), page.has_more);
    }
    Ok((entries, result))
}

/// Fetch more of a room's earlier messages from other servers
#[utoipa::path(post, path = "/v1/rooms/{room}/history", params(RoomPath), responses((status = NO_CONTENT)))]
async fn fetch_earlier_messages(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
) -> Result<StatusCode> {
    let room = service.rooms.resolve_room(&session, &path.room)?;
    service.room_history.fetch_earlier_messages(&session, room).await.map(|()| StatusCode::NO_CONTENT)
}

/// Find the first unread message, and the first unread urgent one, in a room's history
#[utoipa::path(get, path = "/v1/rooms/{room}/unread", params(RoomPath), responses((status = OK, body = UnreadView)))]
async fn find_unread(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
) -> Result<Json<UnreadView>> {
    service.unread.find_first_unread(&session, service.rooms.resolve_room(&session, &path.room)?).await.map(Json)
}

/// Has exactly one field.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct ReadRequest {
    /// Marks this message, and all that arrived before it.
    message_id: Option<String>,
    /// Marks only these messages.
    message_ids: Option<Vec<String>>,
    /// Marks all that arrived up to this cursor.
    cursor: Option<String>,
}

/// Mark messages as read
#[utoipa::path(put, path = "/v1/rooms/{room}/read", params(RoomPath), request_body = ReadRequest,
    responses((status = NO_CONTENT)))]
async fn mark_read(
    State(service): ServiceState,
    session: Session,
    Path(path): Path<RoomPath>,
    JsonBody(request): JsonBody<ReadRequest>,
) -> Result<StatusCode> {
    let room = service.rooms.resolve_room(&session, &path.room)?;
    let cursor = request.cursor.map(|text| select_room_cursor(&session, room, text));
    let mark = match (request.message_id, request.message_ids, cursor) {
        (Some(message_id), None, None) => ReadMark::UpToMessage(message_id),
        (None, Some(message_ids), None) => ReadMark::Messages(message_ids),
        (None, None, Some(cursor)) => ReadMark::UpToCursor(parse_cursor("cursor", &cursor)?),
        _ => {
            return Err(Error::Invalid(
                "the body must have exactly one of message_id, message_ids and cursor".to_owned(),
            ));
        }
    };
    service.unread.mark_read(&session, room, mark).await.map(|()| StatusCode::NO_CONTENT)
}

#[derive(Serialize, ToSchema)]
struct HeldList {
    /// Urgent ones first. Up to 1,000 that are urgent or from this server, and up to 100 others.
    held: Vec<MessageView>,
}

/// Preview the messages that wait for earlier messages of their origin
#[utoipa::path(get, path = "/v1/held", responses((status = OK, body = HeldList)))]
async fn list_held_messages(State(service): ServiceState, session: Session) -> Result<Json<HeldList>> {
    let held = service.previews.list_held_messages(&session).await?;
    let held = service.authenticator.filter_readable_messages(&session, held).await?;
    Ok(Json(HeldList { held: held.into_iter().map(|view| service.unread.add_unread_flag(&session, view)).collect() }))
}
