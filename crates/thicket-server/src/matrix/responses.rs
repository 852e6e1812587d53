//! The JSON of events and of `/sync`. One message wakes hundreds of clients, for which trees of [`Value`] are too slow.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::{Map, Value};

#[derive(Serialize)]
pub struct Event {
    #[serde(rename = "type")]
    pub event_type: &'static str,
    pub event_id: String,
    pub room_id: String,
    pub sender: String,
    #[serde(rename = "origin_server_ts")]
    pub timestamp_ms: u64,
    pub content: Content,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub redacts: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state_key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unsigned: Option<Value>,
}

#[derive(Hash, Serialize)]
#[serde(untagged)]
pub enum Content {
    Message {
        msgtype: &'static str,
        body: String,
        #[serde(flatten)]
        optional_fields: Map<String, Value>,
    },
    Member {
        membership: &'static str,
        displayname: String,
    },
    Other(Value),
}

#[derive(Serialize)]
pub struct EventList<T = Event> {
    pub events: Vec<T>,
}

#[derive(Serialize)]
pub struct SyncResponse {
    pub next_batch: String,
    pub rooms: Rooms,
    pub presence: EventList<Value>,
    pub account_data: EventList<Value>,
    /// Without this count, clients upload new keys after every sync.
    pub device_one_time_keys_count: KeyCounts,
}

#[derive(Serialize)]
pub struct KeyCounts {
    signed_curve25519: u32,
}

pub const KEY_COUNTS: KeyCounts = KeyCounts { signed_curve25519: 50 };

/// Each map's keys are room IDs.
#[derive(Default, Serialize)]
pub struct Rooms {
    pub join: BTreeMap<String, JoinedRoom>,
    pub invite: Map<String, Value>,
    pub leave: Map<String, Value>,
}

#[derive(Serialize)]
pub struct JoinedRoom {
    pub state: EventList,
    pub timeline: Timeline,
    pub ephemeral: EventList<EphemeralEvent>,
    pub unread_notifications: UnreadCounts,
}

#[derive(Serialize)]
pub struct Timeline {
    pub events: Vec<Event>,
    pub limited: bool,
    pub prev_batch: String,
}

#[derive(Serialize)]
#[serde(tag = "type", content = "content")]
pub enum EphemeralEvent {
    #[serde(rename = "m.typing")]
    Typing { user_ids: Vec<String> },
}

#[derive(Serialize)]
pub struct UnreadCounts {
    pub notification_count: u32,
    pub highlight_count: u32,
}
