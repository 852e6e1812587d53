//! Backfills the scoped logs of an origin whose founding room this server has been added to.
//!
//! The server is not in the audience of those logs, and may already have shown later messages of their origin. So they stay outside
//! its order, and all their messages are released as history. A log is read whole and for as long as it grows, and so are all later
//! ones, so no text arrives without its revisions.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

use super::{LogIndex, Logs};
use crate::message::{RoomId, ServerId};
use crate::storage::{StateKey, Store};
use crate::wire::lineage::{LineageEntry, decode_lineage};

#[derive(Default, Serialize, Deserialize)]
pub(super) struct OriginHistory {
    /// No older log is added once the newer ones have this many sequence numbers.
    depth: u32,
    /// The logs that are backfilled.
    incarnations: BTreeSet<u32>,
}

#[derive(Default)]
pub(super) struct StrangerHistories {
    pub by_origin: BTreeMap<ServerId, OriginHistory>,
    /// The origins in `by_origin` of which a log or a lineage record has arrived since [`Logs::extend_stranger_history`].
    stale_origins: BTreeSet<ServerId>,
}

impl StrangerHistories {
    pub fn mark_stale(&mut self, origin: ServerId) {
        self.stale_origins.extend(self.by_origin.contains_key(&origin).then_some(origin));
    }
}

impl Logs {
    /// Returns whether this server requests the messages of log `index` for itself.
    pub(super) fn is_read(&self, index: LogIndex) -> bool {
        let id = self[index].id;
        let history = || self.stranger_histories.by_origin.get(&id.origin);
        self[index].is_followed || history().is_some_and(|history| history.incarnations.contains(&id.incarnation))
    }

    /// Backfills the logs with the last `depth` sequence numbers of `origin`, if it writes for `room` in logs that this server does not
    /// follow. Returns whether that may leave out some.
    pub fn start_stranger_history(&mut self, store: &mut Store, origin: ServerId, room: RoomId, depth: u32) -> bool {
        if self.follows_origin(origin) || !self.federation.is_peer_room(origin, room) {
            return false;
        }
        // The logs of an earlier request have to be examined again for `room`.
        let history = self.stranger_histories.by_origin.entry(origin).or_default();
        history.depth = history.depth.max(depth);
        for index in self.list_origin_logs(origin).to_vec() {
            if !self[index].is_followed && self.is_read(index) {
                self.restart_backfill(index);
            }
        }
        !self.extend_stranger_history(store, origin) && depth < u32::MAX
    }

    pub(super) fn extend_stale_histories(&mut self, store: &mut Store) {
        while let Some(origin) = self.stranger_histories.stale_origins.pop_first() {
            self.extend_stranger_history(store, origin);
        }
    }

    /// Walks the headers of `origin` back from its unsettled logs, and backfills each log that this server does not read yet. Returns
    /// whether it has reached the origin's first log.
    fn extend_stranger_history(&mut self, store: &mut Store, origin: ServerId) -> bool {
        let unsettled = self.list_origin_logs(origin).iter().copied().filter(|&index| !self[index].is_settled());
        let (mut queue, mut visited) = (VecDeque::from_iter(unsettled), BTreeSet::new());
        let (mut remaining_count, mut is_complete) =
            (self.stranger_histories.by_origin[&origin].depth, !queue.is_empty());
        while let Some(index) = queue.pop_front() {
            let first_stripe = self.find_stripe(store, index, 0);
            if !visited.insert(first_stripe) {
                continue;
            }
            if remaining_count == 0 && self[index].is_settled() {
                is_complete = false;
                break;
            }
            for stripe in 0..=self[index].extension.placement.last_stripe {
                let stripe = self.find_stripe(store, index, stripe);
                remaining_count = remaining_count.saturating_sub(self[stripe].state.known_end.saturating_sub(1));
                if !self.is_read(stripe) {
                    let incarnation = self[stripe].id.incarnation;
                    self.stranger_histories.by_origin.entry(origin).or_default().incarnations.insert(incarnation);
                    self.restart_backfill(stripe);
                }
            }
            let Some(header) = store.read_messages(self[first_stripe].id, 0..1, 1).pop() else {
                is_complete = false;
                continue;
            };
            // The other entries of a header that continues a log can skip logs, whose revisions would then be missing.
            let is_continued = decode_lineage(&header.payload).is_ok_and(|record| record.continues_first_entry);
            let entries = self.read_lineage(store, &header).into_iter().take(if is_continued { 1 } else { usize::MAX });
            let predecessors = entries.filter(|(_, entry)| matches!(entry, LineageEntry::Predecessor { end: 1.., .. }));
            queue.extend(predecessors.map(|(other, _)| other));
        }
        store.put_value(StateKey::StrangerHistory(origin), &self.stranger_histories.by_origin[&origin]);
        is_complete
    }

    fn restart_backfill(&mut self, index: LogIndex) {
        let state = self.edit_state(index);
        state.backfill = 0..state.shown_end;
        self.mark_ready(index);
    }

    /// Passes the sequence numbers up to the known end of log `index`, which this server does not follow.
    pub(super) fn pass_unfollowed_log(&mut self, index: LogIndex) {
        let is_read = self.is_read(index);
        let state = self.edit_state(index);
        let start = std::mem::replace(&mut state.shown_end, state.known_end);
        if is_read {
            state.backfill = if state.backfill.is_empty() { start } else { state.backfill.start }..state.known_end;
            self.mark_ready(index);
        }
    }
}
