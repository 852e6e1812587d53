//! This server's own messages that wait for a neighbour.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::log::{LogIndex, Logs};
use crate::message::{Draft, Message, MessageKind, Priority};
use crate::replication::Replicator;
use crate::storage::Store;

/// A normal message is accepted while the backlog plus its user's part of it is below this, so one user can fill half.
/// It holds about 28,000 typical messages.
const MAX_BACKLOG_BITS: usize = 8 * (512 << 10);
const READ_BATCH: usize = 256;

struct UnsentMessage {
    sequence: u32,
    bit_count: u32,
    user: Arc<str>,
}

#[derive(Default)]
pub struct Backlog {
    /// Each list is in ascending order of sequence, and not empty.
    messages_by_log: BTreeMap<LogIndex, VecDeque<UnsentMessage>>,
    bits_by_user: FxHashMap<Arc<str>, usize>,
    bit_count: usize,
}

impl Backlog {
    /// Reads what earlier runs of this node left unsent.
    pub fn load(logs: &Logs, store: &mut Store) -> Self {
        let mut backlog = Self::default();
        for &log in logs.list_origin_logs(logs[logs.get_current()].id.origin) {
            let mut sequences = logs[log].state.forwarded_end..logs[log].state.known_end;
            while backlog.bit_count < 2 * MAX_BACKLOG_BITS
                && let messages @ [.., last] = &store.read_messages(logs[log].id, sequences.clone(), READ_BATCH)[..]
            {
                sequences.start = last.id.sequence + 1;
                messages.iter().for_each(|message| backlog.add_message(log, message));
            }
        }
        backlog
    }

    pub fn add_message(&mut self, log: LogIndex, message: &Message) {
        if message.kind != MessageKind::Lineage {
            let bit_count = message.payload.estimate_item_bits();
            self.bit_count += bit_count;
            *self.bits_by_user.entry(message.user.clone()).or_default() += bit_count;
            let unsent = UnsentMessage {
                sequence: message.id.sequence,
                bit_count: bit_count as u32,
                user: message.user.clone(),
            };
            self.messages_by_log.entry(log).or_default().push_back(unsent);
        }
    }

    pub fn remove_forwarded(&mut self, logs: &Logs, replicator: &Replicator) {
        self.messages_by_log.retain(|&log, messages| {
            replicator.prefetch_channels(log);
            let forwarded_end = replicator.find_forwarded_end(logs, log);
            while let Some(UnsentMessage { bit_count, user, .. }) =
                messages.pop_front_if(|unsent| unsent.sequence < forwarded_end)
            {
                self.bit_count -= bit_count as usize;
                let remaining_bits = self.bits_by_user.remove(&user).unwrap_or(0) - bit_count as usize;
                self.bits_by_user.extend((remaining_bits > 0).then_some((user, remaining_bits)));
            }
            !messages.is_empty()
        });
    }

    /// Records where the backlog of each log starts, for [`Self::load`].
    pub fn save_positions(&self, context: &mut Context) {
        for log in context.logs.list_origin_logs(context.config.server).to_vec() {
            let first_unsent = self.messages_by_log.get(&log).map(|messages| messages[0].sequence);
            context.logs.set_forwarded_end(log, first_unsent.unwrap_or(context.logs[log].state.known_end));
        }
    }

    pub fn count_messages(&self) -> u64 {
        self.messages_by_log.values().map(|messages| messages.len() as u64).sum()
    }

    pub fn is_half_full(&self) -> bool {
        self.bit_count >= MAX_BACKLOG_BITS / 2
    }

    /// Urgent messages, and then records, have space beyond the limit that normal messages cannot take.
    pub fn has_space(&self, draft: &Draft) -> bool {
        let limit_quarters = match (draft.kind, draft.priority) {
            (MessageKind::Text, Priority::Normal) => 4,
            (MessageKind::Text, Priority::Urgent) => 5,
            _ => 6,
        };
        self.bit_count + self.bits_by_user.get(&draft.user).unwrap_or(&0) < MAX_BACKLOG_BITS / 4 * limit_quarters
    }
}
