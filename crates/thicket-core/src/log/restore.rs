//! What the database that a restore has replaced knew of the other origins' logs.
//!
//! Its messages are queued in the store, and arrive from there. A message gives neither its log's placement nor the rooms of
//! the sequence numbers before it, and no supplier can tell those for an origin that is dead.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{LogExtension, LogIndex, LogState, Logs, StateRepair};
use crate::message::{LogId, MessageId, RoomId, ServerId};
use crate::range_set::RangeSet;
use crate::storage::{StateEntry, StateKey, StorageError, Store, StoredState, describe_damage};
use crate::wire::descriptor::{LogDescriptor, Placement};

/// The protocol's state of a database that no node is using.
pub struct StateSnapshot {
    pub entries: Vec<StateEntry>,
    pub archived_logs: Vec<(LogId, Vec<u8>)>,
}

impl StateSnapshot {
    fn decode(self) -> Result<(StoredState, BTreeMap<LogId, ReplacedLog>), StorageError> {
        let (stored, mut logs) = (StoredState::from_entries(self.entries)?, BTreeMap::new());
        for (id, value) in self.archived_logs {
            let (state, extension) = postcard::from_bytes(&value).map_err(describe_damage)?;
            logs.insert(id, ReplacedLog::new(&state, &extension));
        }
        for key in stored.list_keys() {
            if let StateKey::Log(id) = key {
                let extension = stored.get_value(StateKey::LogExtension(id))?.unwrap_or_default();
                logs.insert(id, ReplacedLog::new(&stored.get_value(key)?.unwrap_or_default(), &extension));
            }
        }
        Ok((stored, logs))
    }
}

#[derive(Serialize, Deserialize)]
struct ReplacedLog {
    text_model: u32,
    placement: Placement,
    known_end: u32,
    expired_end: u32,
    /// Within these, each message of this server's rooms is stored, queued or expired.
    complete_ranges: Vec<Range<u32>>,
}

impl ReplacedLog {
    fn new(state: &LogState, extension: &LogExtension) -> Self {
        let mut complete = RangeSet::from(0..state.shown_end);
        let incomplete = state.gaps.iter().chain(&extension.unavailable).chain([&state.backfill]);
        incomplete.for_each(|range| complete.remove(range.clone()));
        let LogState { text_model, known_end, expired_end, .. } = *state;
        let (placement, complete_ranges) = (extension.placement, complete.iter().collect());
        Self { text_model, placement, known_end, expired_end, complete_ranges }
    }

    fn get_complete_end(&self) -> u32 {
        self.complete_ranges.iter().map(|range| range.end).max().unwrap_or(0)
    }
}

/// The value that a restore leaves in the protocol's state, until the timeline has passed its complete ranges.
#[derive(Default, Serialize, Deserialize)]
pub struct ReplacedLogs {
    logs: BTreeMap<LogId, ReplacedLog>,
    /// The ranges hold only while the server is in no other run-time room. These are the private ones of the replaced
    /// database, and the open ones that it had been in since the backup. The history of another may have been cut short.
    rooms: BTreeSet<RoomId>,
    /// Nor do they hold after a change of these.
    urgent_only_overrides: BTreeMap<u16, bool>,
}

impl ReplacedLogs {
    pub fn get_key() -> Vec<u8> {
        StateKey::ReplacedLogs.encode()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::new()).expect("the value is serializable")
    }

    /// An invalid value has no log.
    pub fn decode(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).unwrap_or_default()
    }

    /// Returns the logs, other than those of `server`, in which `replaced` was ahead of `backup`. `interrupted_rooms` are
    /// those for which `replaced` may lack messages from an absence, or `None` if that is unknown.
    pub fn compare_states(
        server: ServerId,
        replaced: StateSnapshot,
        backup: StateSnapshot,
        interrupted_rooms: Option<&[RoomId]>,
    ) -> Result<Self, StorageError> {
        let ((stored, logs), (backup, backup_logs)) = (replaced.decode()?, backup.decode()?);
        // `replaced` may be the result of a restore itself.
        let mut result: Self = stored.get_value(StateKey::ReplacedLogs)?.unwrap_or_default();
        let overrides = stored.get_value(StateKey::UrgentOnlyOverrides)?.unwrap_or_default();
        let read_rooms = |stored: &StoredState| stored.get_value(StateKey::JoinedRooms).map(Option::unwrap_or_default);
        let (joined_rooms, backup_rooms): (BTreeSet<RoomId>, BTreeSet<RoomId>) =
            (read_rooms(&stored)?, read_rooms(&backup)?);
        // Its own ranges do not hold for a room that it may have had only in its backup, or has joined since.
        if result.urgent_only_overrides != overrides || !joined_rooms.is_subset(&result.rooms) {
            result.forget_complete_ranges();
            result.urgent_only_overrides = overrides;
        }
        for (id, mut log) in logs.into_iter().filter(|(id, _)| id.origin != server) {
            if let Some(earlier) = result.logs.remove(&id) {
                log.known_end = log.known_end.max(earlier.known_end);
                log.expired_end = log.expired_end.max(earlier.expired_end);
                log.complete_ranges.extend(earlier.complete_ranges);
            }
            result.logs.insert(id, log);
        }
        result.logs.retain(|id, log| match backup_logs.get(id) {
            Some(other) => log.known_end > other.known_end || log.get_complete_end() > other.get_complete_end(),
            None => log.known_end > 0,
        });
        result.rooms.retain(|room| room.has_flag(RoomId::ENCRYPTED_FLAG));
        result.rooms.extend(
            joined_rooms
                .into_iter()
                .filter(|room| room.has_flag(RoomId::ENCRYPTED_FLAG) || backup_rooms.contains(room)),
        );
        for &room in interrupted_rooms.into_iter().flatten() {
            result.rooms.remove(&room.get_seed_index().map_or(room, RoomId::from_seed_index));
        }
        if interrupted_rooms.is_none()
            || stored.get_value::<StateRepair>(StateKey::Repair)?.is_some_and(|repair| repair.needs_refetch)
        {
            result.forget_complete_ranges();
        }
        Ok(result)
    }

    /// Records that message `id` exists, and is neither stored nor queued.
    pub fn exclude_message(&mut self, id: MessageId) {
        if let Some(log) = self.logs.get_mut(&id.log) {
            let mut complete = RangeSet::from_ranges(&log.complete_ranges);
            complete.remove(id.sequence..id.sequence.saturating_add(1));
            log.complete_ranges = complete.iter().collect();
        }
    }

    pub fn forget_complete_ranges(&mut self) {
        self.logs.values_mut().for_each(|log| log.complete_ranges.clear());
    }
}

impl Logs {
    /// Follows the loading of the stored logs. The transaction that ends the start saves each added log.
    pub(super) fn load_replaced_logs(&mut self, stored: &StoredState, store: &mut Store) -> Result<(), StorageError> {
        let Some(mut replaced) = stored.get_value::<ReplacedLogs>(StateKey::ReplacedLogs)? else { return Ok(()) };
        replaced.logs.retain(|&id, log| {
            let descriptor = LogDescriptor { text_model: log.text_model, placement: log.placement };
            let index = self.find_or_add_log(store, id, descriptor);
            let state = self.edit_state(index);
            state.known_end = state.known_end.max(log.known_end);
            state.expired_end = state.expired_end.max(log.expired_end);
            self.mark_ready(index);
            self[index].state.shown_end < log.get_complete_end()
        });
        if replaced.logs.is_empty() {
            store.delete_value(StateKey::ReplacedLogs);
        } else {
            store.put_value(StateKey::ReplacedLogs, &replaced);
        }
        self.repaired.replaced = replaced;
        Ok(())
    }

    /// Returns the log of a message that has left the queue, unless no record has described that log.
    pub fn find_restored_log(&mut self, store: &mut Store, id: LogId) -> Option<LogIndex> {
        self.find_or_load_log(store, id).inspect(|&index| self.mark_ready(index))
    }

    /// Returns how far the timeline of log `index` can advance from `start` without a supplier's coverage, or 0.
    pub(super) fn find_restored_end(&self, store: &mut Store, index: LogIndex, start: u32) -> u32 {
        let ReplacedLogs { logs, rooms, urgent_only_overrides } = &self.repaired.replaced;
        let range =
            logs.get(&self[index].id).and_then(|log| RangeSet::from_ranges(&log.complete_ranges).find_range(start));
        let Some(range) = range
            .filter(|_| self.joined_rooms.is_subset(rooms) && self.urgent_only_overrides == *urgent_only_overrides)
        else {
            return 0;
        };
        let first_queued =
            store.run_operation(|storage| storage.find_restored_message(self[index].id..=self[index].id));
        first_queued.map_or(range.end, |id| id.sequence.min(range.end))
    }
}
