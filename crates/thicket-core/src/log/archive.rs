//! Keeps complete logs on disk only, so that memory and the time to start do not grow with the origins' restarts.
//!
//! A start does not load an *archived* log. It is loaded when a record names it, as the request of a wiped neighbour does.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use rustc_hash::FxHashSet;

use super::{Log, LogExtension, LogIndex, LogState, Logs};
use crate::message::{LogId, ServerId};
use crate::storage::Store;

type ArchivedLog = (LogState, LogExtension);

fn read_archived_log(store: &mut Store, id: LogId) -> Option<ArchivedLog> {
    store.read_archived_logs(id..=id).pop().map(|(_, archived)| archived)
}

pub(super) fn read_origin_logs(store: &mut Store, origin: ServerId) -> Vec<(LogId, ArchivedLog)> {
    store.read_archived_logs(LogId { origin, incarnation: 0 }..=LogId { origin, incarnation: u32::MAX })
}

pub(super) fn read_all_logs(store: &mut Store) -> Vec<(LogId, ArchivedLog)> {
    let [first, last] =
        [(0, 0), (u16::MAX, u32::MAX)].map(|(origin, incarnation)| LogId { origin: ServerId(origin), incarnation });
    store.read_archived_logs(first..=last)
}

impl Log {
    pub(super) fn archive(&mut self, store: &mut Store) {
        store.archive_log(self.id, &(&self.state, &self.extension));
        (self.is_archived, self.is_saved) = (true, false);
    }

    /// Returns whether this node has nothing left to request, show, announce or offer of the log.
    fn is_complete(&self) -> bool {
        let state = &self.state;
        self.is_settled()
            && state.shown_end == state.known_end
            && state.gaps.is_empty()
            && state.backfill.is_empty()
            && !state.is_last_shown
            && (!self.is_own || state.forwarded_end == state.known_end)
    }
}

impl Logs {
    /// Archives the complete logs. They stay in memory until the next start, and a later change undoes it.
    pub fn archive_logs(&mut self, store: &mut Store) {
        for index in 0..self.logs.len() {
            if !self[index].is_archived && self[index].is_complete() && !self.has_carried_needs(index) {
                self.logs[index].archive(store);
            }
        }
    }

    /// Like [`Self::find_log`], but loads the log if it is archived.
    pub fn find_or_load_log(&mut self, store: &mut Store, id: LogId) -> Option<LogIndex> {
        self.find_log(id).or_else(|| {
            let archived = read_archived_log(store, id)?;
            self.restore_archived_log(store, id, archived)
        })
    }

    /// Loads the archived logs of `origin` that have messages which have not expired.
    pub(super) fn load_unexpired_logs(&mut self, store: &mut Store, origin: ServerId) {
        for (id, archived) in read_origin_logs(store, origin) {
            if self.find_log(id).is_none() && archived.0.expired_end < archived.0.known_end {
                self.restore_archived_log(store, id, archived);
            }
        }
    }

    /// Returns the sequence numbers that have not expired in each of this server's logs. It loads no log.
    pub fn list_unexpired_ranges(&self, store: &mut Store) -> BTreeMap<LogId, Range<u32>> {
        let archived = read_origin_logs(store, self.server);
        let loaded = self.list_own_logs().iter().map(|&index| (self[index].id, &self[index].state));
        let states = archived.iter().map(|(id, (state, _))| (*id, state)).chain(loaded);
        states.map(|(id, state)| (id, state.expired_end..state.known_end)).collect()
    }

    pub(super) fn load_archived_logs(&mut self, store: &mut Store) {
        for (id, archived) in read_all_logs(store) {
            if self.find_log(id).is_none() {
                self.restore_archived_log(store, id, archived);
            }
        }
    }

    fn restore_archived_log(
        &mut self,
        store: &mut Store,
        id: LogId,
        (state, extension): ArchivedLog,
    ) -> Option<LogIndex> {
        let index = store.run_operation(|_| self.restore_log(id, state, extension).map(Some))?;
        self.logs[index].is_archived = true;
        Some(index)
    }

    /// Returns those of `candidates` to which a chain of lineage records leads from log `index`. It loads no log.
    pub(super) fn find_ancestors(
        &self,
        store: &mut Store,
        index: LogIndex,
        candidates: &FxHashSet<LogIndex>,
    ) -> Vec<LogIndex> {
        let (mut ancestors, mut visited, mut queue) =
            (Vec::new(), FxHashSet::default(), VecDeque::from([self[index].id]));
        while let Some(id) = queue.pop_front().filter(|_| ancestors.len() < candidates.len()) {
            let predecessors = match self.find_log(id) {
                Some(other) => {
                    ancestors.extend(candidates.get(&other));
                    self[other].state.predecessors.clone()
                }
                None => read_archived_log(store, id).unwrap_or_default().0.predecessors,
            };
            let unvisited = predecessors.into_iter().filter(|&incarnation| visited.insert(incarnation));
            queue.extend(unvisited.map(|incarnation| LogId { incarnation, ..id }));
        }
        ancestors
    }
}
