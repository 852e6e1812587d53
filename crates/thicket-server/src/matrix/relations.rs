//! Maps Matrix's replies, edits, redactions and reactions to replies, corrections, withdrawals and acknowledgements.

use serde_json::{Map, Value, json};
use thicket_core::{MessageKind, Priority, RoomId};

use super::events::{PREVIEW_ID_PREFIX, SYSTEM_USER_ID, format_transaction, get_message_id};
use super::ids::{format_address, format_room_id, format_user_id};
use super::refuse_feature;
use super::responses::{Content, Event};
use super::shown_texts::{NOTICE_ID_SUFFIX, format_text_notice};
use crate::service::{
    self, AcknowledgementBatch, AcknowledgementId, AcknowledgementView, Error, MessageView, Result, Session,
    WithdrawalView, refine_timestamp_ms,
};

/// The reactions that acknowledge a message. Every acknowledgement is shown as the first.
const ACKNOWLEDGEMENT_KEYS: [&str; 4] = ["✅", "👍", "✔", "☑"];
/// Clients show an edit in place of its original, with the original's reactions. So one for an earlier text needs a key of its own.
const OUTDATED_ACKNOWLEDGEMENT_KEY: &str = "✅ before the correction";
/// Ends the ID of an edit that is not the event of a correction.
pub const EDIT_ID_SUFFIX: &str = ".edit";

fn get_target(relation: &Value) -> Result<&str> {
    let event_id = &relation["event_id"];
    let describe_error = || Error::Invalid(format!("m.relates_to has the event_id {event_id}, but must have a string"));
    event_id.as_str().map(get_message_id).ok_or_else(describe_error)
}

/// Removes the quotation with which older clients start a reply. It would cost airtime, and outlast a withdrawal.
fn remove_reply_fallback(body: &str) -> &str {
    let parts = body.split_once("\n\n").filter(|_| body.starts_with("> <@") || body.starts_with("> * <@"));
    parts.filter(|(quotation, _)| quotation.lines().all(|line| line.starts_with('>'))).map_or(body, |(_, reply)| reply)
}

/// Parses the `content` of an `m.room.message`. `parse_text` takes a content, and a function that it applies to its body.
pub fn parse_message(
    content: &Value,
    parse_text: impl Fn(&Value, fn(&str) -> &str) -> Result<(String, Priority)>,
) -> Result<service::Content> {
    let relation = &content["m.relates_to"];
    let (kind, target, (body, priority)) = match (relation["rel_type"].as_str(), &relation["m.in_reply_to"]) {
        (Some("m.replace"), _) => {
            (MessageKind::CORRECTION, get_target(relation)?, parse_text(&content["m.new_content"], |body| body)?)
        }
        (Some(relation_type), _) => return Err(refuse_feature(format_args!("rel_type {relation_type:?}"))),
        (None, Value::Null) => {
            let (body, priority) = parse_text(content, |body| body)?;
            return Ok(service::Content { body, priority, relation: None, file: None });
        }
        (None, reply) => (MessageKind::REPLY, get_target(reply)?, parse_text(content, remove_reply_fallback)?),
    };
    service::Content::from_relation(kind, target, body, priority)
}

/// Parses the `content` of an `m.reaction`.
pub fn parse_reaction(content: &Value) -> Result<service::Content> {
    let relation = &content["m.relates_to"];
    // A variation selector or a skin tone may follow the symbol.
    let is_acknowledgement = |key: &str| ACKNOWLEDGEMENT_KEYS.iter().any(|symbol| key.starts_with(symbol));
    if relation["rel_type"] != "m.annotation" || !relation["key"].as_str().is_some_and(is_acknowledgement) {
        return Err(Error::Forbidden(format!(
            "the reaction {} is not supported: this server carries only {}, which acknowledge a message",
            relation["key"],
            ACKNOWLEDGEMENT_KEYS.join(" ")
        )));
    }
    service::Content::from_relation(
        MessageKind::ACKNOWLEDGEMENT,
        get_target(relation)?,
        String::new(),
        Priority::Normal,
    )
}

pub fn parse_redaction(event_id: &str) -> Result<service::Content> {
    service::Content::from_relation(MessageKind::WITHDRAWAL, get_message_id(event_id), String::new(), Priority::Normal)
}

/// Turns the plain `event` of `message` into a reply, an edit or a redacted event, and bundles its latest edit.
pub fn add_relations(session: &Session, message: &MessageView, mut event: Event) -> Event {
    let mut unsigned = event.unsigned.take().unwrap_or_default();
    if message.withdrawn {
        let redaction = message.withdrawal.as_ref().and_then(|view| format_redactions(session, view).next());
        let format_unknown = || json!({"type": "m.room.redaction", "sender": SYSTEM_USER_ID, "content": {}});
        unsigned["redacted_because"] = redaction.map_or_else(format_unknown, |redaction| json!(redaction));
        event.content = Content::Other(json!({}));
    } else if let Some(target) = message.corrects.as_ref().filter(|_| !message.lacks_original) {
        // A client would not show an edit of an event that it cannot get.
        event.content = format_edit(&event.content, target);
    } else if let (Some(target), Content::Message { optional_fields, .. }) = (&message.reply_to, &mut event.content) {
        optional_fields.insert("m.relates_to".to_owned(), json!({"m.in_reply_to": {"event_id": format!("${target}")}}));
    }
    if let Some(edit) = format_corrections(message).pop() {
        unsigned["m.relations"] = json!({"m.replace": edit});
    }
    Event { unsigned: Some(unsigned).filter(|unsigned| !unsigned.is_null()), ..event }
}

fn format_edit(new_content: &Content, target: &str) -> Content {
    let new_content = json!(new_content);
    let mut content = json!({
        "msgtype": new_content["msgtype"],
        "body": format!("* {}", new_content["body"].as_str().unwrap_or_default()),
        "m.relates_to": {"rel_type": "m.replace", "event_id": format!("${target}")},
        "m.mentions": new_content.get("m.mentions").unwrap_or(&Value::Object(Map::new())),
    });
    content["m.new_content"] = new_content;
    Content::Other(content)
}

/// Returns the edits of `message`, oldest first.
pub fn format_corrections(message: &MessageView) -> Vec<Event> {
    let format_correction = |correction: &service::CorrectionView| {
        let view = MessageView {
            message_id: correction.message_id.clone(),
            body: correction.body.clone(),
            edit_time_ms: Some(correction.edit_time_ms),
            corrections: Vec::new(),
            ..message.clone()
        };
        let event = super::events::format_text(&view, false);
        Event { content: format_edit(&event.content, &message.message_id), ..event }
    };
    // Matrix has no edit of an edit.
    message.corrections.iter().filter(|_| message.corrects.is_none()).map(format_correction).collect()
}

fn format_repeated_edit_id(correction_id: &str) -> String {
    format!("${correction_id}{EDIT_ID_SUFFIX}")
}

/// Returns an edit for each correction of `message` that a client may have only as a message of its own. A client that gets
/// any edit event takes the text from those events, and no longer from the bundled one.
pub fn format_repeated_edits(message: &MessageView) -> Vec<Event> {
    let edits = message.corrections.iter().zip(format_corrections(message));
    let detached_edits = edits.filter(|(correction, _)| correction.is_detached);
    detached_edits
        .map(|(correction, edit)| Event { event_id: format_repeated_edit_id(&correction.message_id), ..edit })
        .collect()
}

fn format_withdrawal_id(id: impl std::fmt::Display, is_held: bool) -> String {
    format!("{}{id}", if is_held { PREVIEW_ID_PREFIX } else { "$" })
}

/// Returns an edit with the text that is current after the withdrawal of a correction, and its notice.
pub fn format_restored_text(session: &Session, view: &WithdrawalView) -> Vec<Event> {
    let Some(text) = &view.restored_text else { return Vec::new() };
    let (event, revision_id) =
        (super::events::format_text(text, false), format_withdrawal_id(&view.message_id, view.is_held));
    let notice = format_text_notice(session, text, &revision_id, &text.message_id);
    let edit = Event {
        event_id: revision_id + EDIT_ID_SUFFIX,
        content: format_edit(&event.content, &text.message_id),
        ..event
    };
    [edit].into_iter().chain(notice).collect()
}

/// Returns the redaction of the target, and then one for each other event that has shown or acknowledged its text.
pub fn format_redactions<'a>(session: &'a Session, view: &'a WithdrawalView) -> impl Iterator<Item = Event> + 'a {
    let message_ids = [&view.withdraws].into_iter().chain(&*view.correction_ids).map(|id| format!("${id}"));
    let preview_ids = view.previewed_ids.iter().map(|id| format!("{PREVIEW_ID_PREFIX}{id}"));
    let restoration_ids = view.outdated_restorations.iter().map(|&(id, is_held)| format_withdrawal_id(id, is_held));
    let edit_ids = view.detached_ids.iter().map(|id| format_repeated_edit_id(id));
    let edit_ids = edit_ids.chain(restoration_ids.clone().map(|id| id + EDIT_ID_SUFFIX));
    // The room may have been restricted when a notice was sent, so each possible one is redacted.
    let correction_ids = message_ids.clone().skip(usize::from(!view.withdraws_correction));
    let notice_ids = correction_ids.chain(restoration_ids).map(|id| id + NOTICE_ID_SUFFIX);
    let event_ids = message_ids
        .chain(preview_ids)
        .chain(edit_ids)
        .chain(notice_ids)
        .chain(view.outdated_acknowledgements.iter().map(format_reaction_id));
    // In a limited timeline, a client takes an ID that it knows as proof that it has all earlier events.
    let first_id = format_withdrawal_id(&view.message_id, view.is_held);
    let sent_message = view.sent_message.as_ref().filter(|_| !view.is_held);
    let format_redaction = move |(index, redacts): (usize, String)| Event {
        event_type: "m.room.redaction",
        // A later withdrawal event may list more corrections, so an index would not identify the redaction.
        event_id: if index == 0 { first_id.clone() } else { format!("{first_id}.{}", &redacts[1..]) },
        room_id: format_room_id(view.room_id),
        sender: format_user_id(&view.user, &view.origin),
        timestamp_ms: refine_timestamp_ms(view.sent_at_ms, Some(view.shown_at_ms)),
        content: Content::Other(json!({"redacts": redacts})),
        redacts: Some(redacts),
        state_key: None,
        unsigned: format_transaction(session, view.room_id, sent_message.filter(|_| index == 0)),
    };
    event_ids.enumerate().map(format_redaction)
}

fn format_reaction_id(&AcknowledgementId { carrier, index, restored_by }: &AcknowledgementId) -> String {
    match restored_by {
        Some(correction) => format!("${carrier}.{index}.{correction}"),
        None if index == 0 => format!("${carrier}"),
        None => format!("${carrier}.{index}"),
    }
}

fn format_reaction(
    room: RoomId,
    id: &AcknowledgementId,
    view: &AcknowledgementView,
    (target, key): (&str, &str),
    shown_at_ms: u64,
) -> Event {
    let relation = json!({"rel_type": "m.annotation", "event_id": format!("${target}"), "key": key});
    Event {
        event_type: "m.reaction",
        event_id: format_reaction_id(id),
        room_id: format_room_id(room),
        sender: format_address(&view.address),
        timestamp_ms: refine_timestamp_ms(view.sent_at_ms, Some(shown_at_ms)),
        content: Content::Other(json!({"m.relates_to": relation})),
        redacts: None,
        state_key: None,
        unsigned: None,
    }
}

/// Returns the reactions that the withdrawn edit had redacted. A held withdrawal leaves them to its second entry.
pub fn format_restored_reactions(view: &WithdrawalView) -> Vec<Event> {
    let Some((original, acknowledgements)) = view.restored_acknowledgements.as_ref().filter(|_| !view.is_held) else {
        return Vec::new();
    };
    let relation = (&*original.to_string(), ACKNOWLEDGEMENT_KEYS[0]);
    acknowledgements
        .iter()
        .map(|(id, user)| format_reaction(view.room_id, id, user, relation, view.shown_at_ms))
        .collect()
}

/// Returns the redactions of the reactions to the text that `edit` replaces.
pub fn format_reaction_redactions(edit: &Event, acknowledgements: &[AcknowledgementId]) -> Vec<Event> {
    let format_redaction = |redacts: String| Event {
        event_type: "m.room.redaction",
        event_id: format!("{}.{}", edit.event_id, &redacts[1..]),
        room_id: edit.room_id.clone(),
        sender: SYSTEM_USER_ID.to_owned(),
        timestamp_ms: edit.timestamp_ms,
        content: Content::Other(json!({"redacts": redacts})),
        redacts: Some(redacts),
        state_key: None,
        unsigned: None,
    };
    acknowledgements.iter().map(format_reaction_id).map(format_redaction).collect()
}

pub fn format_reactions(session: &Session, batch: &AcknowledgementBatch) -> Vec<Event> {
    let target = batch.original_id.map_or_else(|| batch.acknowledges.clone(), |id| id.to_string());
    let key = if batch.is_outdated { OUTDATED_ACKNOWLEDGEMENT_KEY } else { ACKNOWLEDGEMENT_KEYS[0] };
    let format_user = |(index, view)| {
        let id = AcknowledgementId { carrier: batch.carrier, index, restored_by: None };
        let unsigned = format_transaction(session, batch.room_id, batch.sent_message.as_ref());
        Event { unsigned, ..format_reaction(batch.room_id, &id, view, (&target, key), batch.shown_at_ms) }
    };
    batch.users.iter().enumerate().map(format_user).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn removes_only_a_clients_own_quotation_from_a_reply() {
        for (body, expected) in [
            ("> <@amina:hq> 12 injured\n> at the bridge\n\nsending help\n\nnow", "sending help\n\nnow"),
            ("> quoted by hand\n\nsending help", "> quoted by hand\n\nsending help"),
            ("> <@amina:hq> 12\nnot quoted\n\nhelp", "> <@amina:hq> 12\nnot quoted\n\nhelp"),
        ] {
            assert_eq!(remove_reply_fallback(body), expected);
        }
    }
}
