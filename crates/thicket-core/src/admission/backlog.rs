//! This server's own messages that other servers could not show without it.
//!
//! A message is *unsent* until a neighbour has stored it, and also the lineage records that precede it. In a room that is not
//! configured, the same holds for the room changes before it, which may have the room's creation, an invitation or its key.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::tuning::*;
use crate::config::Config;
use crate::log::{LogIndex, Logs};
use crate::message::{Draft, Message, MessageKind, Priority, RoomId};
use crate::storage::Store;

/// A log and a sequence number.
type MessageKey = (LogIndex, u32);

struct UnsentMessage {
    bit_count: u32,
    room: RoomId,
    user: Arc<str>,
    is_urgent: bool,
}

/// The size of a set of messages, in total and by user.
#[derive(Default)]
struct BitCounts {
    total: usize,
    by_user: FxHashMap<Arc<str>, usize>,
}

impl BitCounts {
    fn add_message(&mut self, message: &UnsentMessage) {
        self.total += message.bit_count as usize;
        *self.by_user.entry(message.user.clone()).or_default() += message.bit_count as usize;
    }

    fn remove_message(&mut self, message: &UnsentMessage) {
        self.total -= message.bit_count as usize;
        let remaining_bits = self.by_user.remove(&message.user).unwrap_or(0) - message.bit_count as usize;
        self.by_user.extend((remaining_bits > 0).then(|| (message.user.clone(), remaining_bits)));
    }

    /// The part of `user` counts twice, so one user can fill half of a limit.
    fn has_space(&self, user: &Arc<str>, limit_quarters: usize) -> bool {
        self.total + self.by_user.get(user).unwrap_or(&0) < MAX_BACKLOG_BITS / 4 * limit_quarters
    }
}

#[derive(Default)]
pub struct Backlog {
    /// The messages and the lineage records that no neighbour is known to have stored.
    messages: BTreeMap<MessageKey, UnsentMessage>,
    lineage_records: BTreeSet<MessageKey>,
    /// The room changes among `messages`.
    room_changes: BTreeSet<MessageKey>,
    /// The messages that a neighbour has stored, with their rooms, until [`Self::take_forwarded`] returns them.
    stored_messages: BTreeMap<MessageKey, RoomId>,
    /// What may be unsent and is in none of those, such as the messages of earlier runs of this node.
    unread: BTreeMap<LogIndex, Range<u32>>,
    /// The encrypted ones of `messages` that were read from the store, and are not yet charged to their users.
    unnamed: Vec<MessageKey>,
    /// Nothing could drain `messages` of a standalone server, so all stays in `unread`, which has no limit.
    is_standalone: bool,
    all_bits: BitCounts,
    urgent_bits: BitCounts,
    /// The user of the request that is being carried out, who is charged for the records that it causes.
    pub requesting_user: Option<Arc<str>>,
}

impl Backlog {
    pub fn load(config: &Config, logs: &Logs, store: &mut Store) -> Self {
        let get_unread = |&log: &LogIndex| (log, logs[log].state.forwarded_end..logs[log].state.known_end);
        let mut backlog = Self {
            unread: logs.list_own_logs().iter().map(get_unread).collect(),
            is_standalone: config.is_standalone(),
            ..Self::default()
        };
        backlog.read_messages(logs, store);
        backlog
    }

    /// Moves messages from `unread` to `messages`, up to a limit on memory.
    pub fn read_messages(&mut self, logs: &Logs, store: &mut Store) {
        while !self.is_standalone
            && self.all_bits.total < 2 * MAX_BACKLOG_BITS
            && let Some((log, sequences)) = self.unread.pop_first()
        {
            let messages = store.read_messages(logs[log].id, sequences.clone(), READ_BATCH);
            self.unread.extend(messages.last().map(|last| (log, last.id.sequence + 1..sequences.end)));
            messages.iter().for_each(|message| self.add_message(log, message));
            let encrypted =
                messages.iter().filter(|message| message.kind.is_chat() && message.addressing.is_encrypted());
            self.unnamed.extend(encrypted.map(|message| (log, message.id.sequence)));
        }
    }

    /// Charges the encrypted messages of earlier runs to the users that `find_user` returns for a log and a sequence number.
    pub fn assign_users(&mut self, mut find_user: impl FnMut(LogIndex, u32) -> Option<Arc<str>>) {
        for (log, sequence) in std::mem::take(&mut self.unnamed) {
            let Some(unsent) = self.messages.get_mut(&(log, sequence)) else { continue };
            let Some(user) = find_user(log, sequence) else { continue };
            let renamed = UnsentMessage { user, ..*unsent };
            for counts in
                [Some(&mut self.all_bits), unsent.is_urgent.then_some(&mut self.urgent_bits)].into_iter().flatten()
            {
                counts.remove_message(unsent);
                counts.add_message(&renamed);
            }
            *unsent = renamed;
        }
    }

    pub fn add_message(&mut self, log: LogIndex, message: &Message) {
        self.add_user_message(log, message, &message.user);
    }

    /// `user` is the author, whom an encrypted message does not name. It is empty for a record.
    pub fn add_user_message(&mut self, log: LogIndex, message: &Message, user: &Arc<str>) {
        let &Message { id, kind, room, priority, .. } = message;
        if self.is_standalone {
            let unread = self.unread.entry(log).or_default();
            unread.end = unread.end.max(id.sequence + 1);
        } else if kind == MessageKind::Lineage {
            self.lineage_records.insert((log, id.sequence));
        } else {
            let user = self.requesting_user.as_ref().filter(|_| user.is_empty()).unwrap_or(user).clone();
            let is_urgent = kind.expires() && priority == Priority::Urgent;
            let unsent = UnsentMessage { bit_count: message.estimate_item_bits() as u32, room, user, is_urgent };
            self.all_bits.add_message(&unsent);
            if is_urgent {
                self.urgent_bits.add_message(&unsent);
            }
            self.messages.insert((log, id.sequence), unsent);
            self.room_changes.extend((kind == MessageKind::Directory).then_some((log, id.sequence)));
        }
    }

    /// Ends the wait for `sequences` of `log`, which a neighbour has stored if `is_stored`, and which are otherwise lost. Returns
    /// whether any of them was waited for.
    pub fn remove_messages(&mut self, log: LogIndex, sequences: Range<u32>, is_stored: bool) -> bool {
        let keys = (log, sequences.start)..(log, sequences.end);
        let mut removed_count = self.lineage_records.extract_if(keys.clone(), |_| true).count();
        for (key, unsent) in self.messages.extract_if(keys, |_, _| true) {
            self.all_bits.remove_message(&unsent);
            if unsent.is_urgent {
                self.urgent_bits.remove_message(&unsent);
            }
            self.room_changes.remove(&key);
            self.stored_messages.extend(is_stored.then_some((key, unsent.room)));
            removed_count += 1;
        }
        removed_count > 0
    }

    /// Removes and returns the stored messages that no unsent or unwritten record precedes which they depend on.
    pub fn take_forwarded(&mut self, logs: &Logs) -> Vec<MessageKey> {
        // The current stripes take turns, and the records of all earlier logs precede them.
        let positions =
            self.lineage_records.iter().map(|&(log, sequence)| if logs.is_current(log) { sequence } else { 0 });
        let end = positions.min().unwrap_or(u32::MAX);
        let find_first_change = |log| self.room_changes.range((log, 0)..).next().copied();
        let first_changes =
            Vec::from_iter(std::iter::successors(find_first_change(0), |first| find_first_change(first.0 + 1)));
        let follows_change = |log, sequence| {
            first_changes.iter().any(|&(other, first)| match other == log || logs.is_current(other) {
                true => first <= sequence && logs.is_current(other) == logs.is_current(log),
                false => true,
            })
        };
        let is_forwarded = |&(log, sequence): &MessageKey, room: &mut RoomId| {
            sequence < end
                && (logs.has_header() || !logs.is_current(log))
                && (room.get_configured_index().is_some() || !follows_change(log, sequence))
        };
        self.stored_messages.extract_if(.., is_forwarded).map(|(key, _)| key).collect()
    }

    /// Returns the first sequence number of `log` that may be unsent.
    pub fn find_first_unsent(&self, log: LogIndex) -> Option<u32> {
        let keys = (log, 0)..(log + 1, 0);
        let firsts = [
            self.lineage_records.range(keys.clone()).next(),
            self.stored_messages.range(keys.clone()).next().map(|(key, _)| key),
            self.messages.range(keys).next().map(|(key, _)| key),
        ];
        firsts
            .into_iter()
            .flatten()
            .map(|&(_, sequence)| sequence)
            .chain(self.unread.get(&log).map(|unread| unread.start))
            .min()
    }

    pub fn contains_message(&self, log: LogIndex, sequence: u32) -> bool {
        self.messages.contains_key(&(log, sequence))
            || self.stored_messages.contains_key(&(log, sequence))
            || self.unread.get(&log).is_some_and(|unread| unread.contains(&sequence))
    }

    /// Iterates over the log, the sequence number and the room of all that no neighbour has stored, the lineage records first.
    pub fn list_messages(&self) -> impl Iterator<Item = (LogIndex, u32, RoomId)> {
        let records = self.lineage_records.iter().map(|&(log, sequence)| (log, sequence, RoomId::FEDERATION));
        records.chain(self.messages.iter().map(|(&(log, sequence), unsent)| (log, sequence, unsent.room)))
    }

    /// Iterates over the lineage records that no neighbour is known to have stored.
    pub fn list_lineage_records(&self) -> impl Iterator<Item = MessageKey> {
        self.lineage_records.iter().copied()
    }

    /// Does not count lineage records, unless they are unread.
    pub fn count_messages(&self) -> u64 {
        let unread = self.unread.values().filter(|_| !self.is_standalone).map(Range::len);
        (self.messages.len() + self.stored_messages.len() + unread.sum::<usize>()) as u64
    }

    pub fn has_urgent_messages(&self) -> bool {
        self.urgent_bits.total > 0
    }

    pub fn is_half_full(&self) -> bool {
        self.all_bits.total >= MAX_BACKLOG_BITS / 2
    }

    /// Urgent messages have a quarter of the limit that nothing else can take. Records have space beyond that, and short or urgent
    /// ones, such as a removal, beyond all long ones.
    pub fn has_space(&self, draft: &Draft) -> bool {
        let is_short = draft.payload.bytes.len() <= MAX_RESERVED_RECORD_BYTES;
        match (draft.kind.expires(), draft.priority) {
            (true, Priority::Urgent) => {
                self.all_bits.has_space(&draft.user, 5) || self.urgent_bits.has_space(&draft.user, 1)
            }
            (true, Priority::Normal) => self.all_bits.has_space(&draft.user, 4),
            (false, priority) if priority == Priority::Urgent || is_short || draft.kind != MessageKind::Directory => {
                self.all_bits.has_space(&draft.user, 7)
            }
            (false, _) => self.all_bits.has_space(&draft.user, 6),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::MessageId;

    fn build_draft(kind: MessageKind, priority: Priority, user: &str) -> Draft {
        Draft { room: RoomId::FEDERATION, kind, priority, user: user.into(), payload: vec![0; 8000].into() }
    }

    /// Adds a record, which names no user.
    fn add_record(backlog: &mut Backlog) {
        let id = MessageId { sequence: backlog.count_messages() as u32, ..MessageId::MIN };
        backlog.add_message(0, &build_draft(MessageKind::Directory, Priority::Normal, "").into_message(id, 0, 0));
    }

    #[test]
    fn room_changes_of_one_user_fill_half_of_their_limit_and_leave_space_for_others() {
        let mut backlog = Backlog { requesting_user: Some("amina".into()), ..Backlog::default() };
        while backlog.has_space(&build_draft(MessageKind::Directory, Priority::Normal, "amina")) {
            add_record(&mut backlog);
        }
        let size_kib = backlog.all_bits.total / 8 / 1024;
        assert!((384..393).contains(&size_kib), "size_kib={size_kib}");
        assert!(backlog.has_space(&build_draft(MessageKind::Directory, Priority::Urgent, "amina")));
        assert!(backlog.has_space(&build_draft(MessageKind::Text, Priority::Normal, "jean")));
    }

    #[test]
    fn records_cannot_take_reserve_of_urgent_messages() {
        let mut backlog = Backlog::default();
        (0..200).for_each(|_| add_record(&mut backlog));
        let has_space = |priority| backlog.has_space(&build_draft(MessageKind::Text, priority, "jean"));
        assert_eq!([Priority::Normal, Priority::Urgent].map(has_space), [false, true]);
    }
}
