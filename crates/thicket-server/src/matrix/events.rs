//! Presents messages and rooms as Matrix events. State events are derived, and never stored or sent.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::sync::Arc;

use serde_json::{Map, Value, json};
use thicket_core::directory::{Access, Membership};
use thicket_core::{Presence, Priority, RoomId};
use thicket_store::client::messages::SentMessage;

use super::ids::{format_address, format_room_id, format_user_id};
use super::relations::{
    add_relations, format_reaction_redactions, format_reactions, format_redactions, format_repeated_edits,
    format_restored_reactions, format_restored_text,
};
use super::responses::{Content, Event};
use super::shown_texts::format_text_notice;
use crate::service::{
    Entry, Item, MemberView, MessageView, RoomView, Service, Session, UserAddress, refine_timestamp_ms,
};

/// The sender of derived events.
pub const SYSTEM_USER_ID: &str = "@thicket:thicket";
pub const ROOM_VERSION: &str = "9";
pub const PRIORITY_KEY: &str = "thicket.priority";
pub const SIGNED_KEY: &str = "thicket.signed";
/// In a preview, the ID that the message's own event will have.
const PREVIEW_KEY: &str = "thicket.preview_of";
pub const PREVIEW_ID_PREFIX: &str = "$preview-";

pub fn compute_hash(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(value)
}

/// A transaction ID is unique for one device and room.
pub fn get_key_scope(session: &Session, room: RoomId) -> String {
    format!("{:x}/{}", room.0, session.device.as_deref().unwrap_or_default())
}

/// `has_preview` tells whether the client has had the preview at a position.
pub fn format_entry(session: &Session, room: RoomId, entry: &Entry, has_preview: impl Fn(u64) -> bool) -> Vec<Event> {
    let mut outdated_acknowledgements = &[][..];
    if let Item::Message(message) | Item::Preview(message) = &entry.item {
        outdated_acknowledgements = &message.outdated_acknowledgements;
    }
    let event = match &entry.item {
        Item::Withdrawal(withdrawal) => {
            let events = format_redactions(session, withdrawal).chain(format_restored_text(session, withdrawal));
            return events.chain(format_restored_reactions(withdrawal)).collect();
        }
        Item::Acknowledgements(batch) => return format_reactions(session, batch),
        Item::Message(message) => format_message(session, message, message.preview_position.is_some_and(has_preview)),
        Item::Preview(message) => format_preview(message),
        Item::Gap(gap) => {
            let body = if gap.is_disk_loss() {
                format!("Server {} lost its stored data. Messages that had not yet left it may be gone", gap.origin)
            } else {
                format!("Server {} lost messages that may have been in this room: {}", gap.origin, gap.message_count)
            };
            Event {
                event_type: "m.room.message",
                event_id: format!("$gap-{}-{:x}", gap.first_message_id, room.0),
                room_id: format_room_id(room),
                sender: SYSTEM_USER_ID.to_owned(),
                timestamp_ms: gap.shown_at_ms,
                content: Content::Message { msgtype: "m.notice", body, optional_fields: Map::new() },
                redacts: None,
                state_key: None,
                unsigned: None,
            }
        }
    };
    let redactions = format_reaction_redactions(&event, outdated_acknowledgements);
    let (mut edits, mut notice) = (Vec::new(), None);
    if let Item::Message(message) = &entry.item {
        edits = format_repeated_edits(message);
        let original_id = message.corrects.as_ref().filter(|_| !message.lacks_original);
        notice = original_id.and_then(|id| format_text_notice(session, message, &event.event_id, id));
    }
    [event].into_iter().chain(edits).chain(redactions).chain(notice).collect()
}

/// A client would download media unasked, so a file is only described.
fn format_body(message: &MessageView) -> String {
    let Some(file) = message.file.as_ref().or(message.original_file.as_deref()) else { return message.body.clone() };
    let caption = if message.body == file.get_default_body() { "" } else { &message.body };
    format!("[{}: fetch it on this camp's Thicket page] {caption}", file.format_summary()).trim_end().to_owned()
}

/// Returns an event of its own, since a client would leave the message where the preview is if they shared an ID.
pub fn format_preview(message: &MessageView) -> Event {
    let is_urgent = message.priority == Priority::Urgent;
    let mut fields = Map::from_iter([(PREVIEW_KEY.to_owned(), json!(format!("${}", message.message_id)))]);
    fields.extend(is_urgent.then(|| (PRIORITY_KEY.to_owned(), json!(message.priority))));
    fields.extend(is_urgent.then(|| ("m.mentions".to_owned(), json!({"room": true}))));
    let mark = if is_urgent { "[URGENT] " } else { "" };
    let mark = if message.corrects.is_some() { format!("{mark}[Correction] ") } else { mark.to_owned() };
    let body =
        format!("{mark}[Preview: held until earlier messages from {} arrive] {}", message.origin, format_body(message));
    Event {
        event_type: "m.room.message",
        event_id: format!("{PREVIEW_ID_PREFIX}{}", message.message_id),
        room_id: format_room_id(message.room_id),
        sender: format_user_id(&message.user, &message.origin),
        timestamp_ms: message.sent_at_ms,
        content: Content::Message { msgtype: "m.notice", body, optional_fields: fields },
        redacts: None,
        state_key: None,
        unsigned: None,
    }
}

/// Returns the ID of the message that the event `event_id` shows or previews. The further events of a message have a suffix.
pub fn get_message_id(event_id: &str) -> &str {
    let event_id = event_id.split_once('.').map_or(event_id, |(first_id, _)| first_id);
    event_id.strip_prefix(PREVIEW_ID_PREFIX).unwrap_or(event_id.trim_start_matches('$'))
}

/// A message `is_previewed` if the client has had its preview, and then does not notify the user again.
pub fn format_message(session: &Session, message: &MessageView, is_previewed: bool) -> Event {
    let unsigned = format_transaction(session, message.room_id, message.sent_message.as_ref());
    add_relations(session, message, Event { unsigned, ..format_text(message, is_previewed) })
}

/// Returns the field `unsigned` that tells a device of its own event.
pub fn format_transaction(session: &Session, room: RoomId, sent: Option<&SentMessage>) -> Option<Value> {
    let is_own = |sent: &&SentMessage| {
        session.get_user().is_ok_and(|user| **user == sent.user) && sent.key_scope == get_key_scope(session, room)
    };
    sent.filter(is_own).map(|sent| json!({"transaction_id": sent.idempotency_key}))
}

/// Returns the event of `message` without its relations.
pub fn format_text(message: &MessageView, is_previewed: bool) -> Event {
    Event {
        event_type: "m.room.message",
        event_id: format!("${}", message.message_id),
        room_id: format_room_id(message.room_id),
        sender: format_user_id(&message.user, &message.origin),
        // Clients take the edit with the latest time.
        timestamp_ms: message.edit_time_ms.unwrap_or(refine_timestamp_ms(message.sent_at_ms, message.shown_at_ms)),
        content: Content::Message {
            msgtype: if message.undecodable { "m.notice" } else { "m.text" },
            body: format_body(message),
            optional_fields: format_marks(message, is_previewed),
        },
        redacts: None,
        state_key: None,
        unsigned: None,
    }
}

/// Returns the fields of a message's content that mark it as urgent, previewed, recovered or history.
fn format_marks(message: &MessageView, is_previewed: bool) -> Map<String, Value> {
    let (mut fields, is_urgent) = (Map::new(), message.priority == Priority::Urgent);
    if is_urgent {
        fields.insert(PRIORITY_KEY.to_owned(), json!(message.priority));
        fields.insert("m.mentions".to_owned(), if is_previewed { json!({}) } else { json!({"room": true}) });
    }
    fields.extend(is_previewed.then(|| ("thicket.previewed".to_owned(), json!(true))));
    let marks = [
        (is_urgent, "URGENT"),
        (message.lacks_original, "Correction"),
        (is_previewed, "Previewed above"),
        (message.recovered, "Recovered"),
        (message.history, "Earlier"),
    ];
    if marks.iter().any(|(is_set, _)| *is_set) {
        let markup = maud::html! {
            @for (is_set, label) in marks { @if is_set { strong { "[" (label) "]" } " " } }
            @for (index, line) in format_body(message).lines().enumerate() { @if index > 0 { br; } (line) }
        };
        fields.insert("format".to_owned(), json!("org.matrix.custom.html"));
        fields.insert("formatted_body".to_owned(), json!(markup.into_string()));
    }
    fields
}

fn format_state_event(
    room: RoomId,
    event_type: &'static str,
    state_key: &str,
    sender: &str,
    content: Content,
) -> Event {
    Event {
        event_type,
        event_id: format!("$state-{:x}", compute_hash((room, event_type, state_key, &content))),
        room_id: format_room_id(room),
        sender: sender.to_owned(),
        timestamp_ms: 0,
        content,
        redacts: None,
        state_key: Some(state_key.to_owned()),
        unsigned: None,
    }
}

/// Always includes the address, because anybody can choose any `display_name`, and clients show nothing else.
pub fn format_display_name(UserAddress { user, server }: &UserAddress, display_name: Option<&str>) -> String {
    display_name.map_or_else(|| format!("{user} ({server})"), |name| format!("{name} ({user}@{server})"))
}

pub fn format_member(room: RoomId, address: &UserAddress, display_name: Option<&str>, membership: Membership) -> Event {
    let user_id = format_address(address);
    let (membership, sender) = match membership {
        Membership::Invited => ("invite", SYSTEM_USER_ID),
        Membership::Joined => ("join", &*user_id),
        Membership::Left => ("leave", &*user_id),
        Membership::Removed | Membership::Unknown | Membership::Disabled => ("leave", SYSTEM_USER_ID),
    };
    let content = Content::Member { membership, displayname: format_display_name(address, display_name) };
    format_state_event(room, "m.room.member", &user_id, sender, content)
}

/// Names the inviter as the sender of an invitation. Clients ignore an event whose ID they have seen, so a membership
/// that recurs gets a new ID.
pub fn format_listed_member(room: RoomId, member: &MemberView) -> Event {
    let mut event = format_member(room, &member.address, member.display_name.as_deref(), member.membership);
    if let (Membership::Invited, Some(inviter)) = (member.membership, &member.inviter) {
        event.sender = format_address(inviter);
    }
    if member.revision > 0 {
        event.event_id = format!("{}-{}", event.event_id, member.revision);
    }
    event
}

/// Returns the senders of `entries` with their display names. An open room's remote members are known only through what they send.
pub fn list_senders(entries: &[Arc<Entry>]) -> BTreeMap<UserAddress, Option<String>> {
    let list_entry_senders = |entry: &Arc<Entry>| match &entry.item {
        Item::Message(message) | Item::Preview(message) => vec![(
            UserAddress { user: message.user.clone(), server: message.origin.clone() },
            message.display_name.clone(),
        )],
        Item::Acknowledgements(batch) => {
            batch.users.iter().map(|view| (view.address.clone(), view.display_name.clone())).collect()
        }
        Item::Withdrawal(_) | Item::Gap(_) => Vec::new(),
    };
    entries.iter().flat_map(list_entry_senders).collect()
}

/// Returns member events for those of `users` who are not removed if `room` is open, and otherwise none, since its member
/// list is exact.
pub fn format_inferred_members(
    service: &Service,
    room: &RoomView,
    users: BTreeMap<UserAddress, Option<String>>,
) -> Vec<Event> {
    let users =
        users.iter().filter(|(user, _)| room.access == Access::Open && !service.rooms.is_removed(room.id, user));
    users
        .map(|(user, display_name)| format_member(room.id, user, display_name.as_deref(), Membership::Joined))
        .collect()
}

pub fn format_room_state(room: &RoomView, members: &[MemberView]) -> Vec<Event> {
    let mut creation = json!({"creator": SYSTEM_USER_ID, "room_version": ROOM_VERSION});
    if room.signed {
        creation[SIGNED_KEY] = json!(true);
    }
    let settings = [
        ("m.room.create", creation),
        ("m.room.power_levels", super::power_levels::format_power_levels(room, members)),
        ("m.room.join_rules", json!({"join_rule": if room.access == Access::Open { "public" } else { "invite" }})),
        (
            "m.room.history_visibility",
            json!({"history_visibility": if room.hides_earlier_messages { "invited" } else { "shared" }}),
        ),
        ("m.room.name", json!({"name": room.name})),
    ];
    let notes = [
        (room.urgent, "Every message in this room is urgent."),
        (room.signed, "Every message in this room is signed by its sender's camp."),
    ];
    let notes = Vec::from_iter(notes.into_iter().filter_map(|(applies, note)| applies.then_some(note)));
    let topic = (!notes.is_empty()).then(|| ("m.room.topic", json!({"topic": notes.join(" ")})));
    let settings = settings.into_iter().chain(topic);
    let settings = settings.map(|(event_type, content)| {
        format_state_event(room.id, event_type, "", SYSTEM_USER_ID, Content::Other(content))
    });
    settings.chain(members.iter().map(|member| format_listed_member(room.id, member))).collect()
}

pub fn format_presence(status: Presence) -> Value {
    json!({"presence": status, "currently_active": status == Presence::Online})
}
