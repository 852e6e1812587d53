//! Formats a message of the HTTP API as one line for a terminal.

use serde_json::Value;
use ureq::Agent;

use super::api_client::{ApiArguments, format_field};
use crate::output::format_time;

/// The length in characters at which the text of a target is cut.
const QUOTATION_LENGTH: usize = 40;

/// Names the message whose ID is in `field` of `entry` by its sender and its start, or by that ID if the server lacks it.
fn describe_target(api: &ApiArguments, agent: &Agent, entry: &Value, field: &str) -> String {
    let [room, id] = ["room", field].map(|field| format_field(entry, field));
    let Ok(target) = api.fetch_json(agent, &["rooms", &room, "messages", &id], []) else {
        return format!("message {id}");
    };
    let [user, origin, body] = ["user", "origin", "body"].map(|field| format_field(&target, field));
    if target["withdrawn"] == true {
        return format!(
            "the message of {user}@{origin} of {}",
            format_time(target["sent_at_ms"].as_i64().unwrap_or(0))
        );
    }
    let ellipsis = if body.chars().count() > QUOTATION_LENGTH { "…" } else { "" };
    format!("{user}@{origin} \"{}{ellipsis}\"", String::from_iter(body.chars().take(QUOTATION_LENGTH)))
}

/// Gives the message's ID too, which `thicket file get` needs.
fn describe_file(entry: &Value) -> Option<String> {
    let file = entry.get("file")?;
    let kind = if file["photo"] == true { "photo".to_owned() } else { format!("file {}", format_field(file, "name")) };
    Some(format!(" ({kind}, {} bytes, ID {})", file["bytes"], format_field(entry, "message_id")))
}

fn describe_relations(api: &ApiArguments, agent: &Agent, entry: &Value) -> String {
    let references =
        [("reply_to", "reply to"), ("corrects", "corrects")].into_iter().filter(|(field, _)| entry[field].is_string());
    let references =
        references.map(|(field, label)| format!(" ({label} {})", describe_target(api, agent, entry, field)));
    references.chain(entry["corrections"].is_array().then(|| " (corrected later)".to_owned())).collect()
}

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
        let marks = marks + &describe_file(entry).unwrap_or_default() + &describe_relations(api, agent, entry);
        let [user, origin, body] = ["user", "origin", "body"].map(|field| format_field(entry, field));
        let time = format_time(entry["sent_at_ms"].as_i64().unwrap_or(0));
        format!("{time} [{}] {user}@{origin}{marks}: {body}", self.find_room_name(api, agent, &entry["room"]))
    }

    pub fn format_withdrawal(&mut self, api: &ApiArguments, agent: &Agent, entry: &Value) -> String {
        let [user, origin] = ["user", "origin"].map(|field| format_field(entry, field));
        let (time, room) =
            (format_time(entry["sent_at_ms"].as_i64().unwrap_or(0)), self.find_room_name(api, agent, &entry["room"]));
        format!("{time} [{room}] -- {user}@{origin} withdrew {}", describe_target(api, agent, entry, "withdraws"))
    }

    pub fn format_acknowledgements(&mut self, api: &ApiArguments, agent: &Agent, entry: &Value) -> String {
        let format_user = |user: &Value| format!("{}@{}", format_field(user, "user"), format_field(user, "server"));
        let users = Vec::from_iter(entry["users"].as_array().into_iter().flatten().map(format_user)).join(", ");
        let (time, room) =
            (format_time(entry["shown_at_ms"].as_i64().unwrap_or(0)), self.find_room_name(api, agent, &entry["room"]));
        format!("{time} [{room}] -- {users} acknowledged {}", describe_target(api, agent, entry, "acknowledges"))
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
