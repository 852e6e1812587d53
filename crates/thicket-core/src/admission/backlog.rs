//! This server's own messages that no neighbour is known to have stored.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::tuning::*;
use crate::config::Config;
use crate::log::{LogIndex, Logs};
use crate::message::{Draft, Message, MessageKind, Priority, RoomId};
use crate::storage::Store;

struct UnsentMessage {
    bit_count: u32,
    room: RoomId,
    user: Arc<str>,
}

#[derive(Default)]
pub struct Backlog {
    /// By log and sequence number.
    messages: BTreeMap<(LogIndex, u32), UnsentMessage>,
    /// What may be unsent and is not in `messages`, such as the messages of earlier runs of this node.
    unread: BTreeMap<LogIndex, Range<u32>>,
    /// Set if the server has no links or nets. Nothing could drain `messages`, so all stays in `unread`, which has no limit.
    is_standalone: bool,
    bits_by_user: FxHashMap<Arc<str>, usize>,
    bit_count: usize,
}

impl Backlog {
    pub fn load(config: &Config, logs: &Logs, store: &mut Store) -> Self {
        let get_unread = |&log: &LogIndex| (log, logs[log].state.forwarded_end..logs[log].state.known_end);
        let mut backlog = Self {
            unread: logs.list_own_logs().iter().map(get_unread).collect(),
            is_standalone: config.links.is_empty() && config.nets.is_empty(),
            ..Self::default()
        };
        backlog.read_messages(logs, store);
        backlog
    }

    /// Moves messages from `unread` to `messages`, up to a limit on memory.
    pub fn read_messages(&mut self, logs: &Logs, store: &mut Store) {
        while !self.is_standalone
            && self.bit_count < 2 * MAX_BACKLOG_BITS
            && let Some((log, sequences)) = self.unread.pop_first()
        {
            let messages = store.read_messages(logs[log].id, sequences.clone(), READ_BATCH);
            self.unread.extend(messages.last().map(|last| (log, last.id.sequence + 1..sequences.end)));
            messages.iter().for_each(|message| self.add_message(log, message));
        }
    }

    pub fn add_message(&mut self, log: LogIndex, message: &Message) {
        self.add_user_message(log, message, &message.user);
    }

    /// `user` is the author, whom an encrypted message does not name.
    pub fn add_user_message(&mut self, log: LogIndex, message: &Message, user: &Arc<str>) {
        let &Message { id, kind, room, .. } = message;
        if self.is_standalone {
            self.unread.entry(log).or_default().end = id.sequence + 1;
        } else if kind != MessageKind::Lineage {
            let bit_count = message.estimate_item_bits();
            self.bit_count += bit_count;
            *self.bits_by_user.entry(user.clone()).or_default() += bit_count;
            let unsent = UnsentMessage { bit_count: bit_count as u32, room, user: user.clone() };
            self.messages.insert((log, id.sequence), unsent);
        }
    }

    /// Records that a neighbour has stored `sequences` of `log`. Returns those that were unsent.
    pub fn remove_forwarded(&mut self, log: LogIndex, sequences: Range<u32>) -> Vec<u32> {
        let removed = self.messages.extract_if((log, sequences.start)..(log, sequences.end), |_, _| true);
        let release_bits = |((_, sequence), UnsentMessage { bit_count, user, .. })| {
            self.bit_count -= bit_count as usize;
            let remaining_bits = self.bits_by_user.remove(&user).unwrap_or(0) - bit_count as usize;
            self.bits_by_user.extend((remaining_bits > 0).then_some((user, remaining_bits)));
            sequence
        };
        removed.map(release_bits).collect()
    }

    /// Returns the first sequence number of `log` that may be unsent.
    pub fn find_first_unsent(&self, log: LogIndex) -> Option<u32> {
        let first_unsent = self.messages.range((log, 0)..(log + 1, 0)).next().map(|(&(_, sequence), _)| sequence);
        first_unsent.or(self.unread.get(&log).map(|unread| unread.start))
    }

    pub fn contains_message(&self, log: LogIndex, sequence: u32) -> bool {
        self.messages.contains_key(&(log, sequence))
            || self.unread.get(&log).is_some_and(|unread| unread.contains(&sequence))
    }

    /// Iterates over the log, the sequence number and the room of each message, in ascending order.
    pub fn list_messages(&self) -> impl Iterator<Item = (LogIndex, u32, RoomId)> {
        self.messages.iter().map(|(&(log, sequence), unsent)| (log, sequence, unsent.room))
    }

    pub fn count_messages(&self) -> u64 {
        self.messages.len() as u64
    }

    pub fn is_half_full(&self) -> bool {
        self.bit_count >= MAX_BACKLOG_BITS / 2
    }

    /// Urgent messages, and then records, have space beyond the limit that normal messages cannot take.
    pub fn has_space(&self, draft: &Draft) -> bool {
        let limit_quarters = match (draft.kind.expires(), draft.priority) {
            (true, Priority::Normal) => 4,
            (true, Priority::Urgent) => 5,
            _ => 6,
        };
        self.bit_count + self.bits_by_user.get(&draft.user).unwrap_or(&0) < MAX_BACKLOG_BITS / 4 * limit_quarters
    }
}
