//! Presents alerts as the events of ntfy, in the language of their topic.

use serde::Serialize;
use serde_json::json;
use thicket_store::client::alerts::Topic;

use crate::keys::generate_secret;
use crate::service::{Alert, AlertKind, MessageView};
use crate::web::format_text;

/// The limit of ntfy's own server, which its clients assume.
const MAX_MESSAGE_BYTES: usize = 4096;
const ELLIPSIS: &str = "…";
/// The ID of a message is this, and the alert's ID in hexadecimal. That of a repeat has random digits after them.
const ID_PREFIX: char = 'm';
const ID_DIGIT_COUNT: usize = 11;

pub fn parse_alert_id(text: &str) -> Option<i64> {
    let digits = text.strip_prefix(ID_PREFIX)?.get(..ID_DIGIT_COUNT)?;
    i64::from_str_radix(digits, 16).ok()
}

fn generate_id() -> String {
    hex::encode(&generate_secret()[..6])
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum EventType {
    Open,
    Keepalive,
    Message,
}

#[derive(Serialize)]
pub struct Event {
    pub id: String,
    time: u64,
    event: EventType,
    topic: String,
    #[serde(flatten)]
    pub notification: Option<Notification>,
}

#[derive(Serialize)]
pub struct Notification {
    pub title: String,
    pub message: String,
    pub priority: u8,
    /// The apps show each of these as an emoji.
    pub tags: [&'static str; 1],
    click: String,
}

/// Returns the text that is current, cut to the size of a notification.
fn format_body(message: &MessageView) -> String {
    let body = message.corrections.last().map_or(&message.body, |correction| &correction.body);
    match body.len() {
        ..=MAX_MESSAGE_BYTES => body.clone(),
        _ => format!("{}{ELLIPSIS}", &body[..body.floor_char_boundary(MAX_MESSAGE_BYTES - ELLIPSIS.len())]),
    }
}

fn build_notification(alert: &Alert, Topic { language, base_url, .. }: &Topic) -> Notification {
    let (title_key, priority, tag) = match alert.kind {
        AlertKind::Test => ("alert.test_title", 5, "bell"),
        AlertKind::Urgent | AlertKind::Restoration => ("alert.urgent_title", 5, "rotating_light"),
        AlertKind::Direct => ("alert.direct_title", 4, "speech_balloon"),
        AlertKind::Mention => ("alert.mention_title", 4, "speech_balloon"),
        AlertKind::Reminder => ("alert.reminder_title", 4, "clipboard"),
    };
    let get_text = |key| format_text(language, key, &[]);
    let room_name = alert.room.as_ref().map_or("", |room| &room.name);
    let mut title_parts = vec![format_text(language, title_key, &[("room", room_name)])];
    if let Some(message) = &alert.message {
        title_parts.extend((alert.kind != AlertKind::Direct).then(|| format!("{}@{}", message.user, message.origin)));
        let is_corrected = message.corrects.is_some() || !message.corrections.is_empty();
        title_parts.extend(is_corrected.then(|| get_text("relation.corrected")));
        title_parts.extend((alert.kind == AlertKind::Restoration).then(|| get_text("alert.restored_title")));
        title_parts.extend(message.shown_at_ms.is_none().then(|| get_text("message.held")));
    }
    if let Some(count) = alert.unread_count {
        title_parts.insert(0, format_text(language, "alert.repeat_title", &[("number", &count.to_string())]));
    }
    let other_text = || match &alert.reminder {
        Some((title, period)) => {
            format_text(language, "form.reminder", &[("title", title.select_text(language).1), ("period", period)])
        }
        None => get_text(if alert.room.is_some() { "alert.invited_text" } else { "alert.test_text" }),
    };
    let fragment = alert.room.as_ref().map(|room| {
        format!("#{}", form_urlencoded::Serializer::new(String::new()).append_pair("room", &room.room).finish())
    });
    Notification {
        title: title_parts.join(" · "),
        message: alert.message.as_deref().map_or_else(other_text, format_body),
        priority,
        tags: [tag],
        click: format!("{base_url}/{}", fragment.unwrap_or_default()),
    }
}

impl Event {
    pub fn new(event: EventType, topic: &str, unix_time_ms: u64) -> Self {
        Self { id: generate_id(), time: unix_time_ms / 1000, event, topic: topic.to_owned(), notification: None }
    }

    pub fn from_alert(alert: &Alert, topic_name: &str, topic: &Topic) -> Self {
        // The app ignores an ID that it has had.
        let suffix = alert.unread_count.map(|_| generate_id()).unwrap_or_default();
        Self {
            id: format!("{ID_PREFIX}{:0ID_DIGIT_COUNT$x}{suffix}", alert.id),
            notification: Some(build_notification(alert, topic)),
            ..Self::new(EventType::Message, topic_name, alert.created_at_ms)
        }
    }

    pub fn format_json_line(&self) -> String {
        format!("{}\n", json!(self))
    }

    pub fn format_sse(&self) -> String {
        let name_line = match self.event {
            EventType::Open => "event: open\n",
            EventType::Keepalive => "event: keepalive\n",
            EventType::Message => "",
        };
        format!("{name_line}data: {}\n\n", json!(self))
    }

    pub fn format_raw_line(&self) -> String {
        self.notification.as_ref().map_or("", |notification| &notification.message).replace(['\r', '\n'], " ") + "\n"
    }
}
