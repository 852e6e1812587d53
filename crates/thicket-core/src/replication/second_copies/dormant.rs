//! Keeps the oldest entries of a reachable holder on disk only, so that memory does not grow with this server's starts.
//!
//! An entry has no effect while its holder is reachable. Such *dormant* entries are loaded again as soon as it is not.

use std::collections::{BTreeMap, BTreeSet};

use super::{Entry, Presence, SecondCopies};
use crate::message::ServerId;
use crate::replication::tuning::MAX_LOADED_GROUPS;
use crate::storage::{StateKey, StorageError, Store, StoredState};

/// Each entry of a group, with its set of constant members.
type DormantGroup = Vec<(Entry, Option<BTreeSet<ServerId>>)>;

impl SecondCopies {
    /// Unloads at most one group. The latest ones of each holder stay, since they have its probes.
    pub(super) fn unload_oldest_group(&mut self, store: &mut Store, is_reachable: impl Fn(ServerId) -> bool) {
        let is_idle = |entry: &Entry| entry.presence == Presence::Reachable && entry.absent_s == 0.0;
        let mut idle_groups = BTreeMap::<_, Vec<_>>::new();
        for (&(holder, log), entries) in self.groups.iter().filter(|(_, entries)| entries.iter().all(is_idle)) {
            let revision = entries.iter().map(|entry| entry.revision).max().unwrap_or(0);
            holder.into_iter().for_each(|holder| idle_groups.entry(holder).or_default().push((revision, log, holder)));
        }
        idle_groups.retain(|&holder, groups| groups.len() > MAX_LOADED_GROUPS && is_reachable(holder));
        let Some((revision, log, holder)) = idle_groups.into_values().flatten().min() else { return };
        let entries = self.groups.remove(&(Some(holder), log)).into_iter().flatten();
        let group = DormantGroup::from_iter(entries.map(|entry| {
            let members = self.members.get_servers(log, &entry.audience).cloned();
            (entry, members)
        }));
        store.put_value(StateKey::DormantCopies(holder, log, revision), &group);
        self.unsaved.insert((Some(holder), log));
        self.dormant_holders.insert(holder);
    }

    /// Loads the dormant entries of `holder`, which has lost those messages if `is_lost`.
    pub(super) fn load_dormant_groups(&mut self, store: &mut Store, holder: ServerId, is_lost: bool) {
        if self.dormant_holders.remove(&holder)
            && store.error.is_none()
            && let Err(error) = self.restore_groups(store, holder, is_lost)
        {
            store.error.get_or_insert(error);
        }
    }

    fn restore_groups(&mut self, store: &mut Store, holder: ServerId, is_lost: bool) -> Result<(), StorageError> {
        let stored = StoredState::load(store)?;
        for key in stored.list_keys() {
            let log = match key {
                StateKey::DormantCopies(other, log, _) if other == holder => log,
                _ => continue,
            };
            store.delete_value(key);
            for (entry, members) in stored.get_value::<DormantGroup>(key)?.unwrap_or_default() {
                if let Some(servers) = members {
                    self.members.intersect_servers(store, log, &entry.audience, servers);
                }
                if is_lost {
                    self.add_entry((None, log), entry.copy_span(entry.span.clone()));
                } else {
                    // A merge would make the entry the holder's newest.
                    self.groups.entry((Some(holder), log)).or_default().push(entry);
                    self.unsaved.insert((Some(holder), log));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Draft, LogId, MessageId};
    use crate::storage::MemoryStorage;

    const HOLDER: ServerId = ServerId(1);
    const OLDEST_LOG: LogId = MessageId::MIN.log;

    /// Returns the record of one message in each of many logs, with the oldest dormant.
    fn build_copies(store: &mut Store) -> SecondCopies {
        let mut copies = SecondCopies::default();
        for incarnation in 0..=MAX_LOADED_GROUPS as u32 {
            let id = MessageId { log: LogId { incarnation, ..OLDEST_LOG }, sequence: 1 };
            copies.add_message(HOLDER, &Draft::from_lineage(Default::default()).into_message(id, 0, 0));
        }
        copies.unload_oldest_group(store, |_| true);
        copies.save_entries(store);
        assert_eq!(copies.groups.len(), MAX_LOADED_GROUPS);
        copies
    }

    #[test]
    fn loss_of_holder_covers_its_dormant_entries_in_the_same_transaction() {
        let store: &mut Store = &mut Store { error: None, storage: MemoryStorage::default() };
        let mut copies = build_copies(store);
        copies.mark_lost(HOLDER);
        copies.save_entries(store);
        let keys = Vec::from_iter(StoredState::load(store).unwrap().list_keys());
        assert!(keys.contains(&StateKey::HeldCopies(None, OLDEST_LOG)));
        assert!(keys.iter().all(|key| matches!(key, StateKey::Version | StateKey::HeldCopies(None, _))));
    }

    #[test]
    fn loaded_entries_do_not_replace_the_probes() {
        let store: &mut Store = &mut Store { error: None, storage: MemoryStorage::default() };
        let mut copies = build_copies(store);
        let probes = Vec::from_iter(copies.list_probes(HOLDER));
        copies.load_dormant_groups(store, HOLDER, false);
        assert!(copies.groups.contains_key(&(Some(HOLDER), OLDEST_LOG)));
        assert_eq!(Vec::from_iter(copies.list_probes(HOLDER)), probes);
    }
}
