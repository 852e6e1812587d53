//! What a *courier* knows for the servers that it carries messages for; see [`Config::carried_servers`].
//!
//! A filtered range is true only for the rooms and servers that it was stated for, and a courier has no supplier to ask again when it
//! meets those servers. So it requests every log for them too, and stores how far that coverage reaches.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::{LogIndex, Logs};
use crate::config::Config;
use crate::message::LogId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::room_set::RoomSet;
use crate::storage::{StateKey, StorageError, Store, StoredState};

pub(super) struct CarriedCoverage {
    rooms: Arc<RoomSet>,
    digest: [u8; 8],
    /// All below these sequence numbers is covered for `rooms`, or has expired. Archived logs have entries too.
    ends: BTreeMap<LogId, u32>,
}

impl CarriedCoverage {
    /// Returns `None` unless this server is a courier. It deletes the ends that are for other rooms, or that precede a repair.
    pub fn load(config: &Config, stored: &StoredState, store: &mut Store) -> Result<Option<Self>, StorageError> {
        let rooms = config.federation.build_room_set(config.carried_servers.iter().copied(), &BTreeSet::new());
        let mut carried = Self { digest: rooms.compute_digest(), rooms: Arc::new(rooms), ends: BTreeMap::new() };
        let is_repaired = stored.list_keys().any(|key| key == StateKey::Repair);
        for key in stored.list_keys() {
            let StateKey::CarriedEnd(id) = key else { continue };
            match stored.get_value::<([u8; 8], u32)>(key)? {
                Some((digest, end)) if digest == carried.digest && !is_repaired => _ = carried.ends.insert(id, end),
                _ => store.delete_value(key),
            }
        }
        Ok((!config.carried_servers.is_empty()).then_some(carried))
    }

    fn get_end(&self, id: LogId) -> u32 {
        self.ends.get(&id).copied().unwrap_or(0)
    }

    fn set_end(&mut self, store: &mut Store, id: LogId, end: u32) {
        if end != self.get_end(id) {
            self.ends.insert(id, end);
            store.put_value(StateKey::CarriedEnd(id), &(self.digest, end));
        }
    }
}

impl Logs {
    /// Returns the carried servers' rooms, and the sequence numbers of log `index` that may not be covered for them.
    pub fn find_carried_needs(&self, index: LogIndex) -> Option<(&RoomSet, RangeSet)> {
        let (carried, log) = (self.carried.as_ref()?, &self[index]);
        let needs = carried.get_end(log.id).max(log.state.expired_end)..OPEN_END;
        (!log.is_own && self.is_in_scope(index, &carried.rooms)).then(|| (&*carried.rooms, needs.into()))
    }

    pub(super) fn has_carried_needs(&self, index: LogIndex) -> bool {
        self.find_carried_needs(index).is_some_and(|(_, needs)| needs.count_below(self[index].state.known_end) > 0)
    }

    pub(super) fn restore_carried_coverage(&mut self, index: LogIndex) {
        let (Some(carried), log) = (&self.carried, &mut self.logs[index]) else { return };
        let covered = RangeSet::from(log.state.expired_end..carried.get_end(log.id).min(log.state.known_end));
        covered.get_difference(&log.get_gaps()).iter().for_each(|range| log.coverage.insert(range, &carried.rooms));
    }

    pub(super) fn save_carried_end(&mut self, store: &mut Store, index: LogIndex) {
        let (Some(carried), log) = (&mut self.carried, &self.logs[index]) else { return };
        let start = carried.get_end(log.id).max(log.state.expired_end);
        carried.set_end(store, log.id, log.coverage.find_first_uncovered(start, &carried.rooms));
    }

    /// Records that this node no longer knows what log `index` has from sequence number `end` on.
    pub(super) fn lower_carried_end(&mut self, store: &mut Store, index: LogIndex, end: u32) {
        if let Some(carried) = &mut self.carried {
            carried.set_end(store, self.logs[index].id, end.min(carried.get_end(self.logs[index].id)));
        }
    }
}
