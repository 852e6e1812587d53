//! The durable record of this server's messages that only an `Offer` has placed at a neighbour, their *holder*.
//!
//! A holder does not request such a message after a disk loss, and passes it on only when it is asked. The message therefore counts
//! as unsent, and is offered again, if its holder has lost it or is gone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::tuning::HOLDER_TIMEOUT_S;
use super::view::View;
use crate::log::{LogIndex, Logs};
use crate::message::{LinkId, ServerId};
use crate::range_set::RangeSet;
use crate::storage::{StateKey, StorageError, Store, StoredState};

/// The holder, or `None` if it has lost the messages, and their log.
type EntryKey = (Option<ServerId>, LogIndex);

#[derive(Default)]
struct Entry {
    /// Rises with each addition to any entry.
    revision: u64,
    sequences: RangeSet,
}

#[derive(Default)]
pub struct SecondCopies {
    entries: BTreeMap<EntryKey, Entry>,
    unsaved: BTreeSet<EntryKey>,
    /// The holders whose links have been silent for [`HOLDER_TIMEOUT_S`], and that are not known to be reachable in another way.
    absent_holders: BTreeSet<ServerId>,
}

impl SecondCopies {
    pub fn load(stored: &StoredState, logs: &mut Logs, store: &mut Store) -> Result<Self, StorageError> {
        let mut copies = Self::default();
        for key in stored.list_keys() {
            if let StateKey::SecondCopies(holder, id) = key
                && let Some(log) = logs.find_or_load_log(store, id)
            {
                let (revision, ranges): (u64, Vec<Range<u32>>) = stored.get_value(key)?.unwrap_or_default();
                copies.entries.insert((holder, log), Entry { revision, sequences: RangeSet::from_ranges(&ranges) });
            }
        }
        Ok(copies)
    }

    pub fn save_entries(&mut self, logs: &Logs, store: &mut Store) {
        for (holder, log) in std::mem::take(&mut self.unsaved) {
            let key = StateKey::SecondCopies(holder, logs[log].id);
            match self.entries.get(&(holder, log)) {
                Some(entry) => store.put_value(key, &(entry.revision, Vec::from_iter(entry.sequences.iter()))),
                None => store.delete_value(key),
            }
        }
    }

    pub fn add_messages(&mut self, holder: Option<ServerId>, log: LogIndex, sequences: &RangeSet) {
        if !sequences.is_empty() {
            let revision = self.entries.values().map(|entry| entry.revision.saturating_add(1)).max().unwrap_or(0);
            let entry = self.entries.entry((holder, log)).or_default();
            entry.revision = revision;
            entry.sequences.union_with(sequences);
            self.unsaved.insert((holder, log));
        }
    }

    /// Removes `sequences` of `log` from every entry but that of `kept_holder`. Returns those that it has removed.
    pub fn remove_messages(&mut self, log: LogIndex, sequences: &RangeSet, kept_holder: Option<ServerId>) -> RangeSet {
        let mut removed = RangeSet::default();
        self.entries.retain(|&key, entry| {
            if key.1 == log && (key.0.is_none() || key.0 != kept_holder) {
                let common = sequences.get_intersection(&entry.sequences);
                entry.sequences.subtract(&common);
                removed.union_with(&common);
                self.unsaved.extend((!common.is_empty()).then_some(key));
            }
            !entry.sequences.is_empty()
        });
        removed
    }

    /// Returns whether `holder` has confirmed one of `sequences` of `log`.
    pub fn has_confirmed(&self, logs: &Logs, holder: ServerId, log: LogIndex, sequences: &RangeSet) -> bool {
        let common = self.entries.get(&(Some(holder), log)).map(|entry| sequences.get_intersection(&entry.sequences));
        common.is_some_and(|common| common.count_below(logs[log].state.forwarded_end) > 0)
    }

    pub fn mark_lost(&mut self, holder: ServerId) {
        for (key, entry) in Vec::from_iter(self.entries.extract_if(.., |key, _| key.0 == Some(holder))) {
            self.unsaved.insert(key);
            self.add_messages(None, key.1, &entry.sequences);
        }
    }

    /// Forgets the expired messages, and finds out which holders are absent.
    pub fn update_holders(&mut self, view: &View) {
        let is_expiring = |(&(_, log), entry): (&EntryKey, &Entry)| {
            (entry.sequences.get_span().start < view.logs[log].state.expired_end).then_some(log)
        };
        for log in Vec::from_iter(self.entries.iter().filter_map(is_expiring)) {
            self.remove_messages(log, &(0..view.logs[log].state.expired_end).into(), None);
        }
        self.absent_holders.clear();
        let tree = view.get_tree(view.logs.get_current(), 0);
        let get_silence_s = |link: LinkId| view.links[link].get_silence_s(view.now);
        for holder in BTreeSet::from_iter(self.entries.keys().filter_map(|&(holder, _)| holder)) {
            let links = (0..view.config.links.len()).map(LinkId);
            let silences_s = links.filter(|link| view.config.links[link.0].peer == holder).map(get_silence_s);
            let (routes, is_in_subtree) = view.forest.find_suppliers(tree, holder);
            let is_reachable = is_in_subtree && routes.into_iter().any(|link| get_silence_s(link) == 0.0);
            match silences_s.reduce(f64::min) {
                None if !is_reachable => self.mark_lost(holder),
                Some(silence_s) if silence_s >= HOLDER_TIMEOUT_S && !is_reachable => {
                    _ = self.absent_holders.insert(holder)
                }
                _ => {}
            }
        }
    }

    /// Returns the messages that need a new copy, without those that may still be in the backlog. Those of absent holders count only
    /// if `includes_absent`.
    pub fn list_lost(&self, logs: &Logs, includes_absent: bool) -> BTreeMap<LogIndex, RangeSet> {
        let mut lost = BTreeMap::<_, RangeSet>::new();
        for (&(holder, log), entry) in &self.entries {
            if holder.is_none_or(|holder| includes_absent && self.absent_holders.contains(&holder)) {
                let forwarded = (0..logs[log].state.forwarded_end).into();
                lost.entry(log).or_default().union_with(&entry.sequences.get_intersection(&forwarded));
            }
        }
        lost
    }

    /// Iterates over the messages at `holder`, from the one that it got last.
    pub fn list_newest(&self, holder: ServerId) -> impl Iterator<Item = (LogIndex, u32)> {
        let mut entries = Vec::from_iter(self.entries.iter().filter(|(key, _)| key.0 == Some(holder)));
        entries.sort_by_key(|(_, entry)| entry.revision);
        let list_messages = |(&(_, log), entry): (&EntryKey, &Entry)| {
            Vec::from_iter(entry.sequences.iter()).into_iter().flatten().map(move |sequence| (log, sequence))
        };
        entries.into_iter().flat_map(list_messages).rev()
    }
}
