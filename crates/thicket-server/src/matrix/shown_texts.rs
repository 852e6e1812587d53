//! Decides which text a reaction acknowledges.
//!
//! A reaction counts only if the event that it names has had no other text. A client shows an edit in place of its original, so
//! a reaction to that original may be for either text. Each new text of an order therefore has a notice to react to.

use serde_json::{Map, json};
use thicket_core::{Priority, RoomId};

use super::events::{PREVIEW_ID_PREFIX, format_text};
use super::responses::{Content as EventContent, Event};
use crate::service::{Content, Error, Item, MessageView, Result, Service, Session};

/// Ends the ID of the notice that follows an edit.
pub const NOTICE_ID_SUFFIX: &str = ".text";
/// In such a notice, the ID of the original's event.
const ORIGINAL_KEY: &str = "thicket.text_of";

/// Returns the notice with the body of `text`, which the event `revision_id` has made current for the message `original_id`.
/// Only an order has one: an urgent message, or one in a restricted room.
pub fn format_text_notice(
    session: &Session,
    text: &MessageView,
    revision_id: &str,
    original_id: &str,
) -> Option<Event> {
    let is_order = text.priority == Priority::Urgent || session.is_restricted_room(text.room_id);
    (is_order && !text.withdrawn).then(|| {
        let body = format!("[Correction: react here with ✅ to acknowledge it] {}", text.body);
        let fields = [(ORIGINAL_KEY, json!(format!("${original_id}"))), ("m.mentions", json!({}))];
        let optional_fields = Map::from_iter(fields.map(|(key, value)| (key.to_owned(), value)));
        Event {
            event_id: format!("{revision_id}{NOTICE_ID_SUFFIX}"),
            content: EventContent::Message { msgtype: "m.notice", body, optional_fields },
            ..format_text(text, false)
        }
    })
}

/// Returns the acknowledgement `content`, from a reaction to `event_id`, with the text of that event as its target.
pub(super) async fn select_acknowledged_text(
    service: &Service,
    session: &Session,
    room: RoomId,
    event_id: &str,
    content: Content,
) -> Result<Content> {
    let Some((kind, target)) = content.relation else { return Ok(content) };
    let original = match service.history.find_item(session, room, &target.to_string()).await? {
        Some(Item::Message(message)) if !message.withdrawn && !event_id.starts_with(PREVIEW_ID_PREFIX) => *message,
        Some(Item::Withdrawal(ref withdrawal)) if let Some(text) = &withdrawal.restored_text => {
            service.history.find_message(session, room, &text.message_id).await?
        }
        _ => return Ok(content),
    };
    let Some(revision) = original.last_revision else { return Ok(content) };
    if revision != target {
        return Err(Error::Conflict(format!(
            "the text of ${} has changed, and a reaction to {event_id} does not say which text was read; nothing was \
             acknowledged. React to the notice or the edit with the current text, ${revision}{NOTICE_ID_SUFFIX}",
            original.message_id
        )));
    }
    let current_id = original.corrections.last().map_or(&original.message_id, |correction| &correction.message_id);
    Content::from_relation(kind, current_id, content.body, content.priority)
}
