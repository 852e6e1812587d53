//! The origin's durable record of which servers have acknowledged each of its messages, and of which messages are therefore safe.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::count_twice;
use super::tuning::*;
use crate::config::Config;
use crate::log::{LogIndex, Logs};
use crate::message::{LogId, Message, MessageKind, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::wire::durability::DiskToken;
use crate::wire::lineage::declares_gap;

/// A server that has acknowledged messages of this one.
#[derive(Serialize, Deserialize)]
pub struct Holder {
    /// The disk that has this token has all that the holder has acknowledged.
    pub token: DiskToken,
    /// The number of its possible restarts since the token was confirmed.
    #[serde(skip)]
    pub restart_count: u32,
    /// For how long it has been unreachable, or has not confirmed the token after a restart.
    pub absent_s: f64,
}

impl Holder {
    /// Returns the token that stands for all acknowledgements once a verdict with `verdict_token` has confirmed `checked_token`.
    /// Reports may have raised the count meanwhile, before or after that verdict. It covers those only if they are from its own run.
    pub fn find_confirmed_token(&self, checked_token: DiskToken, verdict_token: DiskToken) -> Option<DiskToken> {
        if verdict_token.run == self.token.run {
            Some(DiskToken { count: verdict_token.count.max(self.token.count), ..verdict_token })
        } else {
            (self.token == checked_token).then_some(verdict_token)
        }
    }
}

/// The copies of one log.
#[derive(Default, Serialize, Deserialize)]
pub struct LogCopies {
    /// The messages from here on are not in the other fields.
    end: u32,
    /// What has not expired and [is counted](is_counted). It may include numbers that have not been read yet.
    messages: RangeSet,
    /// The header, and the lineage records that have entries. No server can show a message without those before it.
    lineage: RangeSet,
    holdings: BTreeMap<ServerId, RangeSet>,
    /// The messages without a recipient. They need one holder, for a disk loss of this server.
    unaddressed: RangeSet,
    /// The value of `end` in the stored state.
    #[serde(skip)]
    saved_end: u32,
    /// The messages that are not safe.
    #[serde(skip)]
    pub unsent: RangeSet,
    /// Those of `unsent` that have been read and compared with their recipients since their holdings last changed.
    #[serde(skip)]
    pub examined: RangeSet,
}

/// Returns whether `message` needs holders of its own. Other servers hold the messages behind a gap until they have its declaration.
fn is_counted(message: &Message) -> bool {
    message.kind != MessageKind::Lineage || declares_gap(message)
}

impl LogCopies {
    fn add_message(&mut self, message: &Message) {
        let sequences = message.id.sequence..message.id.sequence + 1;
        self.end = self.end.max(sequences.end);
        if is_counted(message) {
            self.messages.insert(sequences.clone());
            self.unsent.insert(sequences.clone());
        } else {
            self.remove_messages(&sequences.clone().into());
        }
        if message.kind == MessageKind::Lineage && (sequences.start == 0 || message.payload.bit_count > 0) {
            self.lineage.insert(sequences);
        }
    }

    fn remove_messages(&mut self, sequences: &RangeSet) {
        [&mut self.messages, &mut self.unsent, &mut self.unaddressed]
            .into_iter()
            .for_each(|set| set.subtract(sequences));
    }

    /// Adds the header and what is stored within `sequences`. Beyond [`MAX_READ_COUNT`] messages, it adds all numbers unread.
    fn add_stored(&mut self, store: &mut Store, id: LogId, sequences: Range<u32>) {
        let messages = store.read_messages(id, sequences.clone(), MAX_READ_COUNT);
        if let Some(last) = messages.get(MAX_READ_COUNT - 1) {
            self.messages.insert(last.id.sequence..sequences.end);
            self.end = self.end.max(sequences.end);
        }
        store.read_messages(id, 0..1, 1).iter().chain(&messages).for_each(|message| self.add_message(message));
    }

    /// Returns the lineage records that the messages below `end` depend on.
    pub fn find_lineage(&self, end: u32) -> RangeSet {
        self.lineage.get_intersection(&(0..end).into())
    }

    /// Returns the end of the messages for which `holding` has the preceding lineage records.
    fn find_usable_end(&self, holding: &RangeSet) -> u32 {
        self.lineage.get_difference(holding).get_first().map_or(OPEN_END, |range| range.start)
    }

    /// Returns the messages that `server` has acknowledged, together with the lineage records before them.
    pub fn find_held(&self, server: ServerId, sequences: &RangeSet) -> RangeSet {
        let Some(holding) = self.holdings.get(&server) else { return RangeSet::default() };
        sequences.get_intersection(holding).get_intersection(&(0..self.find_usable_end(holding)).into())
    }

    /// Returns those of `sequences` that any holder has, gone or not.
    pub fn find_acknowledged(&self, sequences: &RangeSet) -> RangeSet {
        self.find_safe(sequences, true, |_| true).0
    }

    /// Returns those of `sequences` that the holders which satisfy `is_present` have at least once, and those that are safe with them.
    fn find_safe(
        &self,
        sequences: &RangeSet,
        has_two_peers: bool,
        is_present: impl Fn(ServerId) -> bool,
    ) -> (RangeSet, RangeSet) {
        let present = self.holdings.keys().filter(|&&server| is_present(server));
        let (once, mut safe) = count_twice(&Vec::from_iter(present.map(|&server| self.find_held(server, sequences))));
        safe.union_with(&once.get_intersection(if has_two_peers { &self.unaddressed } else { &once }));
        (once, safe)
    }
}

#[derive(Default)]
pub struct Ledger {
    /// By incarnation. A log has an entry only while it has messages that have not expired.
    pub logs: BTreeMap<u32, LogCopies>,
    pub holders: BTreeMap<ServerId, Holder>,
    /// Whether the federation has two other servers that are not retired. Otherwise one holder is all that a message can have.
    has_two_peers: bool,
    /// Whether some entries are on disk only. Their messages are safe for as long as no holder is gone.
    has_dormant_logs: bool,
    unsaved_logs: BTreeSet<u32>,
    pub has_unsaved_holders: bool,
}

impl Ledger {
    /// The estimates of earlier releases prove nothing, so their messages count as unsent until their holders have acknowledged them.
    pub fn load(config: &Config, stored: &StoredState, logs: &Logs, store: &mut Store) -> Result<Self, StorageError> {
        if config.is_standalone() {
            return Ok(Self::default());
        }
        let server_index_end = config.federation.get_founder_count().max(logs.get_origin_index_end());
        let (holders, has_two_peers) = (stored.get_value(StateKey::Holders)?, has_two_peers(server_index_end, logs));
        let mut ledger = Self { holders: holders.unwrap_or_default(), has_two_peers, ..Self::default() };
        ledger.load_logs(stored, logs, store)?;
        Ok(ledger)
    }

    /// Adds the entries that are not in memory, and the messages that were stored after their entry.
    fn load_logs(&mut self, stored: &StoredState, logs: &Logs, store: &mut Store) -> Result<(), StorageError> {
        self.has_dormant_logs = false;
        for key in stored.list_keys() {
            if let StateKey::Copies(incarnation) = key
                && !self.logs.contains_key(&incarnation)
                && !self.unsaved_logs.contains(&incarnation)
            {
                let copies: LogCopies = stored.get_value(key)?.unwrap_or_default();
                self.logs.insert(incarnation, LogCopies { saved_end: copies.end, ..copies });
            }
        }
        for (id, unexpired) in logs.list_unexpired_ranges(store) {
            let copies = self.logs.entry(id.incarnation).or_default();
            let unread = unexpired.start.max(copies.end).max(1)..unexpired.end;
            if !unread.is_empty() {
                copies.add_stored(store, id, unread);
                self.unsaved_logs.insert(id.incarnation);
            }
            copies.remove_messages(&(0..unexpired.start).into());
        }
        self.update_all_unsent();
        self.remove_empty_logs();
        Ok(())
    }

    /// `server_index_end` is above the ID of each server of the roster.
    pub fn update_roster(&mut self, server_index_end: usize, logs: &Logs, store: &mut Store) {
        if std::mem::replace(&mut self.has_two_peers, has_two_peers(server_index_end, logs)) != self.has_two_peers {
            self.load_dormant_logs(logs, store);
            self.update_all_unsent();
        }
    }

    /// Call it when a holder is gone.
    pub fn load_dormant_logs(&mut self, logs: &Logs, store: &mut Store) {
        if self.has_dormant_logs
            && store.error.is_none()
            && let Err(error) = StoredState::load(store).and_then(|stored| self.load_logs(&stored, logs, store))
        {
            store.error.get_or_insert(error);
        }
    }

    /// Leaves the safe logs on disk if they are many, so that memory does not grow with this server's starts.
    pub fn unload_safe_logs(&mut self, origin: ServerId, logs: &Logs) {
        let is_dormant = |&incarnation: &u32, copies: &LogCopies| {
            copies.unsent.is_empty()
                && copies.saved_end == copies.end
                && !self.unsaved_logs.contains(&incarnation)
                && logs.find_log(LogId { origin, incarnation }).is_none_or(|log| !logs.is_current(log))
        };
        let limit = if self.has_dormant_logs { 0 } else { MAX_LOADED_LOGS };
        if self.logs.iter().filter(|(incarnation, copies)| is_dormant(incarnation, copies)).count() > limit {
            self.logs.retain(|incarnation, copies| !is_dormant(incarnation, copies));
            self.has_dormant_logs = true;
        }
    }

    /// Writes the changes into the open transaction.
    pub fn save_changes(&mut self, store: &mut Store) {
        for incarnation in std::mem::take(&mut self.unsaved_logs) {
            match self.logs.get_mut(&incarnation) {
                Some(copies) => {
                    copies.saved_end = copies.end;
                    store.put_value(StateKey::Copies(incarnation), copies);
                }
                None => store.delete_value(StateKey::Copies(incarnation)),
            }
        }
        if std::mem::take(&mut self.has_unsaved_holders) {
            store.put_value(StateKey::Holders, &self.holders);
        }
    }

    pub fn count_unsent(&self) -> u64 {
        self.logs.values().map(|copies| u64::from(copies.unsent.count_below(OPEN_END))).sum()
    }

    /// Adds a message of this server that it has just written, or has got back after a disk loss.
    pub fn add_message(&mut self, logs: &Logs, store: &mut Store, log: LogIndex, message: &Message) {
        if !logs.is_current(log) && !self.logs.contains_key(&message.id.log.incarnation) {
            self.load_dormant_logs(logs, store);
        }
        let expired_end = logs[log].state.expired_end;
        let (incarnation, sequence) = (message.id.log.incarnation, message.id.sequence);
        let is_lineage = message.kind == MessageKind::Lineage;
        if !self.logs.contains_key(&incarnation) && (!is_counted(message) || sequence < expired_end) {
            return;
        }
        let copies = self.logs.entry(incarnation).or_insert_with(|| {
            let mut copies = LogCopies::default();
            copies.add_stored(store, message.id.log, expired_end..sequence);
            copies
        });
        copies.add_message(message);
        // The holders of later messages need this lineage record too. A start finds only the messages beyond the saved end by itself.
        if is_lineage && copies.lineage.contains(sequence) && sequence + 1 < copies.end || sequence < copies.saved_end {
            self.update_unsent(incarnation);
        }
    }

    fn update_unsent(&mut self, incarnation: u32) {
        self.unsaved_logs.insert(incarnation);
        self.logs
            .get_mut(&incarnation)
            .into_iter()
            .for_each(|copies| update_log(copies, &self.holders, self.has_two_peers));
    }

    /// Call it when a holder's absence has reached [`HOLDER_TIMEOUT_S`] or has ended.
    pub fn update_all_unsent(&mut self) {
        self.logs.values_mut().for_each(|copies| update_log(copies, &self.holders, self.has_two_peers));
    }

    /// Returns the examined messages of a log that are not safe even with the holders that have been absent for less than `timeout_s`,
    /// and those of which no such holder has a copy.
    pub fn find_overdue(&self, incarnation: u32, timeout_s: f64) -> (RangeSet, RangeSet) {
        let copies = &self.logs[&incarnation];
        let (once, safe) = copies
            .find_safe(&copies.examined, self.has_two_peers, |server| is_present(&self.holders, server, timeout_s));
        (copies.examined.get_difference(&safe), copies.examined.get_difference(&safe).get_difference(&once))
    }

    /// Records that the holder `server` has acknowledged `sequences` of a log.
    pub fn add_holding(&mut self, server: ServerId, incarnation: u32, sequences: &RangeSet) {
        if let Some(copies) = self.logs.get_mut(&incarnation) {
            copies.holdings.entry(server).or_default().union_with(sequences);
            copies.examined.subtract(sequences);
            self.update_unsent(incarnation);
        }
    }

    /// Forgets all that `server` has acknowledged, because it is retired or has lost stored data.
    pub fn remove_holder(&mut self, logs: &Logs, store: &mut Store, server: ServerId) {
        self.load_dormant_logs(logs, store);
        self.holders.remove(&server);
        self.has_unsaved_holders = true;
        for (&incarnation, copies) in &mut self.logs {
            if let Some(holding) = copies.holdings.remove(&server) {
                copies.examined.subtract(&holding);
                self.unsaved_logs.insert(incarnation);
                update_log(copies, &self.holders, self.has_two_peers);
            }
        }
    }

    /// Forgets the messages that have expired, and the holders that have no others.
    pub fn remove_expired(&mut self, origin: ServerId, logs: &Logs) {
        for (&incarnation, copies) in &mut self.logs {
            let log = logs.find_log(LogId { origin, incarnation });
            let expired = RangeSet::from(0..log.map_or(0, |log| logs[log].state.expired_end));
            if !expired.get_intersection(&copies.messages).is_empty() {
                copies.remove_messages(&expired);
                copies.examined.subtract(&expired);
                let obsolete = expired.get_difference(&copies.lineage);
                copies.holdings.values_mut().for_each(|holding| holding.subtract(&obsolete));
                copies.holdings.retain(|_, holding| !copies.messages.get_intersection(holding).is_empty());
                self.unsaved_logs.insert(incarnation);
            }
        }
        if !self.unsaved_logs.is_empty() {
            self.remove_empty_logs();
        }
    }

    fn remove_empty_logs(&mut self) {
        for (incarnation, copies) in self.logs.extract_if(.., |_, copies| copies.messages.is_empty()) {
            match copies.saved_end {
                0 => self.unsaved_logs.remove(&incarnation),
                _ => self.unsaved_logs.insert(incarnation),
            };
        }
        let is_unused = |server: &ServerId, _: &mut _| {
            !self.has_dormant_logs && self.logs.values().all(|copies| !copies.holdings.contains_key(server))
        };
        self.has_unsaved_holders |= self.holders.extract_if(.., is_unused).count() > 0;
    }

    /// Reads up to [`MAX_READ_COUNT`] unsent messages that have not been examined, and marks those as safe that need no second
    /// holder. `list_recipients` returns the other servers at which a message is due.
    pub fn examine_messages(
        &mut self,
        origin: ServerId,
        store: &mut Store,
        list_recipients: &mut dyn FnMut(&Message) -> BTreeSet<ServerId>,
    ) {
        let mut read_limit = MAX_READ_COUNT;
        for (&incarnation, copies) in &mut self.logs {
            let unexamined = copies.unsent.get_difference(&copies.examined);
            if unexamined.is_empty() {
                continue;
            }
            // No holder can get a lineage record that this server has lost to damage.
            let lost = store.find_unstored(LogId { origin, incarnation }, &copies.lineage);
            copies.lineage.subtract(&lost);
            let mut has_changed = !lost.is_empty();
            for range in unexamined.iter() {
                if read_limit == 0 {
                    break;
                }
                let messages = store.read_messages(LogId { origin, incarnation }, range.clone(), read_limit);
                read_limit -= messages.len();
                let end = messages.last().filter(|_| read_limit == 0).map_or(range.end, |last| last.id.sequence + 1);
                let mut absent = RangeSet::from(range.start..end);
                copies.examined.union_with(&absent);
                for message in &messages {
                    let sequence = RangeSet::from(message.id.sequence..message.id.sequence + 1);
                    absent.subtract(&sequence);
                    if message.kind == MessageKind::Lineage {
                        has_changed |= !(is_counted(message) && copies.lineage.is_superset(&sequence));
                        copies.add_message(message);
                    } else if list_recipients(message).is_empty() {
                        has_changed |= !copies.unaddressed.is_superset(&sequence);
                        copies.unaddressed.union_with(&sequence);
                    }
                }
                has_changed |= !absent.is_empty();
                copies.remove_messages(&absent);
            }
            if has_changed {
                self.unsaved_logs.insert(incarnation);
                update_log(copies, &self.holders, self.has_two_peers);
            }
        }
    }
}

fn has_two_peers(server_index_end: usize, logs: &Logs) -> bool {
    server_index_end > logs.count_retired_servers() + 2
}

fn is_present(holders: &BTreeMap<ServerId, Holder>, server: ServerId, timeout_s: f64) -> bool {
    holders.get(&server).is_some_and(|holder| holder.absent_s < timeout_s)
}

fn update_log(copies: &mut LogCopies, holders: &BTreeMap<ServerId, Holder>, has_two_peers: bool) {
    let (_, safe) =
        copies.find_safe(&copies.messages, has_two_peers, |server| is_present(holders, server, HOLDER_TIMEOUT_S));
    copies.unsent = copies.messages.get_difference(&safe);
    copies.examined = copies.examined.get_intersection(&copies.unsent);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn verdict_covers_the_reports_of_its_own_run_in_either_order() {
        let build_token = |(run, count)| DiskToken { run, count };
        for (count, verdict, expected) in [
            (250, (1, 255), Some((1, 255))),
            (257, (1, 255), Some((1, 257))),
            (200, (2, 1), Some((2, 1))),
            (250, (2, 1), None),
        ] {
            let holder = Holder { token: build_token((1, count)), restart_count: 1, absent_s: 0.0 };
            let actual = holder.find_confirmed_token(build_token((1, 200)), build_token(verdict));
            assert_eq!(actual, expected.map(build_token), "count={count} verdict={verdict:?}");
        }
    }
}
