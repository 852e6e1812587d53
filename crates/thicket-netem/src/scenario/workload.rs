//! Client actions and their form in `workload.jsonl`.

use serde::{Deserialize, Serialize};

use super::{Scenario, ScenarioNames};
use crate::input::require_field;

pub const MAX_BODY_BYTES: usize = 8192;

/// One action of `user`, a client of `node`.
#[derive(Clone, Debug, PartialEq)]
pub struct Action {
    pub at_us: u64,
    pub node: usize,
    pub user: String,
    pub kind: ActionKind,
}

#[derive(Clone, Debug, PartialEq)]
pub enum ActionKind {
    Message { room: usize, priority: Priority, body: String },
    Typing { room: usize },
    Presence { status: PresenceStatus },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    Urgent,
    #[default]
    Normal,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PresenceStatus {
    Online,
    Unavailable,
    Offline,
}

/// The union of all kinds' fields. Unlike a tagged enum, it keeps the field's name in a type error.
#[serde_with::skip_serializing_none]
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ActionJson {
    at_ms: serde_json::Number,
    kind: String,
    node: String,
    user: String,
    room: Option<String>,
    priority: Option<Priority>,
    body: Option<String>,
    status: Option<PresenceStatus>,
}

impl ActionJson {
    pub(super) fn from_action(action: &Action, scenario: &Scenario) -> Self {
        let (kind, room, priority, body, status) = match action.kind {
            ActionKind::Message { room, priority, ref body } => {
                ("message", Some(room), Some(priority), Some(body.clone()), None)
            }
            ActionKind::Typing { room } => ("typing", Some(room), None, None, None),
            ActionKind::Presence { status } => ("presence", None, None, None, Some(status)),
        };
        let at_ms = match action.at_us % 1000 {
            0 => (action.at_us / 1000).into(),
            _ => serde_json::Number::from_f64(action.at_us as f64 / 1000.0).expect("an integer quotient is finite"),
        };
        Self {
            at_ms,
            kind: kind.to_owned(),
            node: scenario.nodes[action.node].name.clone(),
            user: action.user.clone(),
            room: room.map(|room| scenario.rooms[room].name.clone()),
            priority,
            body,
            status,
        }
    }

    pub(super) fn into_action(mut self, names: &ScenarioNames) -> Result<Action, String> {
        let at_ms = self.at_ms.as_f64().filter(|at_ms| *at_ms >= 0.0);
        let at_ms = at_ms.ok_or_else(|| format!("at_ms is {}, expected 0 or more", self.at_ms))?;
        let mut take_room = || names.rooms.resolve_name("room", &require_field(self.room.take(), "room")?);
        let kind = match self.kind.as_str() {
            "message" => ActionKind::Message {
                room: take_room()?,
                priority: self.priority.take().unwrap_or_default(),
                body: require_field(self.body.take(), "body")?,
            },
            "typing" => ActionKind::Typing { room: take_room()? },
            "presence" => ActionKind::Presence { status: require_field(self.status.take(), "status")? },
            kind => return Err(format!("kind is {kind:?}, expected message, typing or presence")),
        };
        let remaining_fields = [
            ("room", self.room.is_some()),
            ("priority", self.priority.is_some()),
            ("body", self.body.is_some()),
            ("status", self.status.is_some()),
        ];
        if let Some((field, _)) = remaining_fields.iter().find(|(_, is_present)| *is_present) {
            return Err(format!("unknown field `{field}` for kind {:?}", self.kind));
        }
        let node = names.nodes.resolve_name("node", &self.node)?;
        Ok(Action { at_us: (at_ms * 1000.0).round() as u64, node, user: self.user, kind })
    }
}
