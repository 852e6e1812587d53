//! Interns message IDs and associates them with workload lines.

use indexmap::IndexMap;
use rustc_hash::FxBuildHasher;

use crate::history::{Delivery, compute_body_crc32};
use crate::scenario::{Action, ActionKind, Priority, convert_us_to_seconds};

/// What a delivery must have in common with the send.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Content {
    pub(super) origin: usize,
    pub(super) room: usize,
    user_crc32: u32,
    body_crc32: u32,
}

impl Content {
    pub(super) fn from_delivery(delivery: &Delivery) -> Self {
        let Delivery { origin, room, user, body_crc32, .. } = *delivery;
        Self { origin, room, user_crc32: crc32fast::hash(user.as_bytes()), body_crc32 }
    }
}

/// A workload message.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct SentMessage {
    pub(super) body_bytes: u32,
    pub(super) content: Content,
    pub(super) sent_s: f64,
    /// Later than `sent_s` only for a send that waited for a join, or for the end of a pause.
    pub(super) saved_s: f64,
    pub(super) is_urgent: bool,
    /// The number of earlier acknowledgements, which defines send order. `None` if it was not acknowledged.
    pub(super) ack_index: Option<u32>,
}

impl SentMessage {
    pub(super) fn get_priority(&self) -> Priority {
        if self.is_urgent { Priority::Urgent } else { Priority::Normal }
    }

    pub(super) fn get_audience_index(&self) -> usize {
        crate::analysis::get_audience_index(self.content.room, self.get_priority())
    }

    /// Returns `None` if `action` is a hint.
    pub(super) fn from_action(action: &Action) -> Option<Self> {
        let ActionKind::Message { room, priority, ref body } = action.kind else { return None };
        let user_crc32 = crc32fast::hash(action.user.as_bytes());
        Some(Self {
            content: Content { origin: action.node, room, user_crc32, body_crc32: compute_body_crc32(body) },
            body_bytes: body.len() as u32,
            sent_s: convert_us_to_seconds(action.at_us),
            saved_s: convert_us_to_seconds(action.at_us),
            is_urgent: priority == Priority::Urgent,
            ack_index: None,
        })
    }
}

/// Numbers messages in the order in which any record first mentions them.
#[derive(Default)]
pub(super) struct MessageTable(IndexMap<Box<str>, Option<SentMessage>, FxBuildHasher>);

impl MessageTable {
    pub(super) fn intern_id(&mut self, message_id: &str) -> usize {
        self.0.get_index_of(message_id).unwrap_or_else(|| self.0.insert_full(message_id.into(), None).0)
    }

    pub(super) fn get_id(&self, message: usize) -> &str {
        self.0.get_index(message).expect("message indexes come from intern_id").0
    }

    pub(super) fn get_send(&self, message: usize) -> Option<&SentMessage> {
        self.0[message].as_ref()
    }

    pub(super) fn set_send(&mut self, message: usize, send: SentMessage) {
        self.0[message] = Some(send);
    }

    pub(super) fn iter_acknowledged(&self) -> impl Iterator<Item = (usize, &SentMessage)> {
        let sends = self.0.values().enumerate().filter_map(|(message, send)| Some((message, send.as_ref()?)));
        sends.filter(|(_, send)| send.ack_index.is_some())
    }
}

/// Returns the entry of `message` in a table that grows on demand.
pub(super) fn get_or_insert_entry<T: Default>(table: &mut Vec<T>, message: usize) -> &mut T {
    if message >= table.len() {
        table.resize_with(message + 1, T::default);
    }
    &mut table[message]
}
