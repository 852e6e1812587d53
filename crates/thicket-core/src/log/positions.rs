//! How far this node has come in every log, archived ones too, for the exchange of bundles.

use std::collections::BTreeMap;

use super::archive::read_all_logs;
use super::{LogIndex, Logs};
use crate::message::{LogId, ServerId};
use crate::storage::Store;

/// The most messages that are read from the store at once.
const READ_BATCH: usize = 512;

impl Logs {
    /// Returns each log with the sequence number below which this node needs nothing of it.
    pub fn list_positions(&self, store: &mut Store) -> Vec<(LogId, u32)> {
        let mut positions =
            BTreeMap::from_iter(read_all_logs(store).iter().map(|(id, (state, _))| (*id, state.shown_end)));
        for log in &self.logs {
            let state = &log.state;
            let passed_needs = state.gaps.iter().chain([&state.backfill]).filter(|range| !range.is_empty());
            positions.insert(log.id, passed_needs.map(|range| range.start).fold(state.shown_end, u32::min));
        }
        positions.into_iter().filter(|&(_, position)| position > 0).collect()
    }

    /// Returns the logs that `follower` follows, each after its predecessors. It omits the archived ones that end at their entry in `starts`.
    pub fn load_logs_oldest_first(
        &mut self,
        store: &mut Store,
        follower: ServerId,
        starts: &BTreeMap<LogId, u32>,
    ) -> Vec<LogIndex> {
        for (id, (state, extension)) in read_all_logs(store) {
            let is_followed = extension.placement.audience.contains_server(&self.federation, id.origin, follower);
            if is_followed && state.known_end > starts.get(&id).copied().unwrap_or(0) {
                self.find_or_load_log(store, id);
            }
        }
        let origins = (0..self.get_origin_index_end()).map(|index| ServerId(index as u16));
        let logs = origins.flat_map(|origin| self.list_logs_newest_first(origin).into_iter().rev());
        logs.filter(|&index| self.is_followed_by(index, follower)).collect()
    }

    /// Counts the stored messages of log `index` for which [`Self::is_held`] holds.
    pub fn count_held_messages(&self, store: &mut Store, index: LogIndex) -> u64 {
        let (mut sequences, mut count) = (self[index].state.shown_end..self[index].state.known_end, 0);
        while let messages @ [.., last] = &store.read_messages(self[index].id, sequences.clone(), READ_BATCH)[..] {
            sequences.start = last.id.sequence + 1;
            count += messages.iter().filter(|message| self.is_visible(message)).count() as u64;
        }
        count
    }
}
