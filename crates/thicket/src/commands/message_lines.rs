//! Formats a message of the HTTP API as one line for a terminal.

use serde_json::Value;
use ureq::Agent;

use super::api_client::{ApiArguments, format_field};
use crate::output::format_time;

#[derive(Default)]
pub struct MessageFormatter {
    /// The last result of `GET /v1/rooms`, for the rooms' names.
    rooms: Vec<Value>,
}

impl MessageFormatter {
    pub fn format_message(&mut self, api: &ApiArguments, agent: &Agent, entry: &Value, was_previewed: bool) -> String {
        let is_preview = entry["shown_at_ms"].is_null();
        let marks = [
            (entry["priority"] == "urgent", " URGENT"),
            (is_preview, " (preview, held for earlier messages)"),
            (was_previewed, " (previewed above)"),
            (entry["recovered"] == true, " (recovered)"),
            (entry["history"] == true, " (history)"),
            (entry["undecodable"] == true, " (undecodable)"),
        ];
        let marks: String = marks.into_iter().filter_map(|(is_set, mark)| is_set.then_some(mark)).collect();
        let [user, origin, body] = ["user", "origin", "body"].map(|field| format_field(entry, field));
        let time = format_time(entry["sent_at_ms"].as_i64().unwrap_or(0));
        format!("{time} [{}] {user}@{origin}{marks}: {body}", self.find_room_name(api, agent, &entry["room"]))
    }

    /// Falls back to the identifier if the server does not answer.
    fn find_room_name(&mut self, api: &ApiArguments, agent: &Agent, room_id: &Value) -> String {
        if self.rooms.iter().all(|room| room["room"] != *room_id) {
            let list = api.fetch_json(agent, &["rooms"], []).unwrap_or_default();
            self.rooms = list["rooms"].as_array().cloned().unwrap_or_default();
        }
        let room = self.rooms.iter().find(|room| room["room"] == *room_id);
        room.map_or_else(|| room_id.to_string(), |room| format_field(room, "name"))
    }
}
