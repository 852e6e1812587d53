//! Presents a room's administrators and posting rights as `m.room.power_levels`, and turns edits of it into changes.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};
use thicket_core::directory::{Access, Change, Role};

use super::events::SYSTEM_USER_ID;
use super::ids::{format_address, resolve_user_id};
use super::refuse_feature;
use crate::service::{MemberView, Result, RoomView, Service};

const ADMINISTRATOR_LEVEL: i64 = 100;
/// Clients show it as "Moderator".
const POSTER_LEVEL: i64 = 50;
const MESSAGE_TYPE: &str = "m.room.message";

fn list_user_levels(members: &[MemberView]) -> BTreeMap<String, i64> {
    let get_level = |member: &MemberView| match (member.administrator, member.poster) {
        (true, _) => Some((format_address(&member.address), ADMINISTRATOR_LEVEL)),
        (false, is_poster) => is_poster.then(|| (format_address(&member.address), POSTER_LEVEL)),
    };
    members.iter().filter_map(get_level).collect()
}

pub fn format_power_levels(room: &RoomView, members: &[MemberView]) -> Value {
    let mut users = list_user_levels(members);
    // A client lets a user edit only those with a lower level, so nobody seems able to remove this one.
    users.insert(SYSTEM_USER_ID.to_owned(), ADMINISTRATOR_LEVEL);
    let invite_level = if room.access == Access::InviteOnly { ADMINISTRATOR_LEVEL } else { ADMINISTRATOR_LEVEL + 1 };
    let events = json!({MESSAGE_TYPE: if room.restricted { POSTER_LEVEL } else { 0 }, "m.room.power_levels": ADMINISTRATOR_LEVEL,
        "m.reaction": 0, "m.room.redaction": 0});
    json!({
        "users": users, "users_default": 0, "events": events, "events_default": ADMINISTRATOR_LEVEL + 1,
        "state_default": ADMINISTRATOR_LEVEL + 1, "ban": ADMINISTRATOR_LEVEL, "kick": ADMINISTRATOR_LEVEL,
        "redact": ADMINISTRATOR_LEVEL, "invite": invite_level, "notifications": {"room": 0},
    })
}

/// The fields of `m.room.power_levels` that have a meaning here.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct PowerLevels {
    users: BTreeMap<String, i64>,
    users_default: i64,
    events: BTreeMap<String, i64>,
    events_default: i64,
    #[serde(flatten)]
    other_fields: BTreeMap<String, Value>,
}

impl PowerLevels {
    /// Fails if these levels ask for a right, or for its absence, that a room cannot have.
    fn check_supported(&self, current: &Value, message_level: i64) -> Result<()> {
        let fields = ["ban", "kick", "redact", "invite", "state_default"].into_iter();
        let fields = fields.filter_map(|name| Some((name, self.other_fields.get(name)?.clone(), &current[name])));
        let events = ["m.room.power_levels", "m.reaction", "m.room.redaction"].into_iter();
        let events = events.filter_map(|name| Some((name, json!(self.events.get(name)?), &current["events"][name])));
        let is_restricted = message_level > self.users_default;
        let muted_user = self.users.iter().find(|(_, level)| !is_restricted && **level < message_level);
        if let Some((name, level, _)) = fields.chain(events).find(|(_, level, current)| level != *current) {
            Err(refuse_feature(format_args!("the level {level} for {name}")))
        } else if let Some((user_id, level)) = muted_user {
            Err(refuse_feature(format_args!("muting one user, as by the level {level} for {user_id},")))
        } else if message_level > ADMINISTRATOR_LEVEL {
            Err(refuse_feature(format_args!("the level {message_level} for {MESSAGE_TYPE}")))
        } else if self.users_default >= ADMINISTRATOR_LEVEL {
            Err(refuse_feature(format_args!("the level {} for users_default", self.users_default)))
        } else {
            Ok(())
        }
    }

    /// Returns the changes from `room` and `members` to these levels. Any loss of the administrator role comes last, with that
    /// of `own_user_id` at the very end.
    pub fn list_changes(
        &self,
        service: &Service,
        room: &RoomView,
        members: &[MemberView],
        own_user_id: &str,
    ) -> Result<Vec<Change>> {
        let message_level = self.events.get(MESSAGE_TYPE).copied().unwrap_or(self.events_default);
        self.check_supported(&format_power_levels(room, members), message_level)?;
        let is_restricted = message_level > self.users_default;
        let mut changes =
            Vec::from_iter((is_restricted != room.restricted).then_some((0, Change::SetRestricted(is_restricted))));
        let (current_levels, poster_level) = (list_user_levels(members), if is_restricted { message_level } else { 1 });
        let user_ids: std::collections::BTreeSet<_> = current_levels.keys().chain(self.users.keys()).collect();
        for user_id in user_ids.into_iter().filter(|user_id| *user_id != SYSTEM_USER_ID) {
            let [old, new] = [&current_levels, &self.users].map(|levels| levels.get(user_id).copied().unwrap_or(0));
            let user = resolve_user_id(service, user_id)?;
            let is_administrator = new >= ADMINISTRATOR_LEVEL;
            let is_poster = new >= poster_level && !is_administrator;
            if !is_administrator && (old != new || old > 0 && !is_poster) {
                changes.push((0, Change::SetRole { user: user.clone(), role: Role::Poster, is_granted: is_poster }));
            }
            if is_administrator != (old >= ADMINISTRATOR_LEVEL) {
                let rank = if is_administrator { 0 } else { 1 + u8::from(user_id == own_user_id) };
                changes.push((rank, Change::SetRole { user, role: Role::Administrator, is_granted: is_administrator }));
            }
        }
        changes.sort_by_key(|(rank, _)| *rank);
        Ok(changes.into_iter().map(|(_, change)| change).collect())
    }
}
