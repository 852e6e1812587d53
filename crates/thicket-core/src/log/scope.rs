//! Scoped logs: this node follows only the logs whose [`Audience`] contains it, and merely relays the others.
//!
//! A server finds a settled log only through a later one. So a log is closed only by one whose audience contains its own, and stays
//! announced until then. The logs that any one server follows are therefore ordered by the lineage records of those logs alone.

use super::{Log, LogIndex, Logs};
use crate::audience::Audience;
use crate::message::ServerId;
use crate::range_set::OPEN_END;
use crate::room_set::RoomSet;
use crate::storage::{StateKey, Store};
use crate::wire::descriptor::Placement;

/// The numbers of the servers of which a log is known.
#[derive(Default)]
pub(super) struct OriginCounts {
    /// The founding servers for which [`Logs::follows_origin`] holds, and the known ones among them.
    pub followed_count: usize,
    known_followed_count: usize,
    /// The known servers that were added after the founding.
    known_added_count: usize,
}

impl Log {
    pub fn get_audience(&self) -> Audience {
        self.extension.placement.audience
    }

    /// Returns whether a later log of the origin is known, which may have too small an audience to close this one.
    pub fn has_successor(&self) -> bool {
        self.state.declared_end.is_some() || self.state.ordered_end > 0
    }

    /// Returns where this node requests a log that it does not follow, even before any neighbour has requested it.
    pub fn get_relay_start(&self) -> Option<u32> {
        (self.relay_start != OPEN_END).then(|| self.relay_start.max(self.coverage.get_end()))
    }
}

impl Logs {
    /// Returns whether the audience of every log of `origin` contains this server.
    pub fn follows_origin(&self, origin: ServerId) -> bool {
        !self.federation.has_scoped_logs() || Audience::PEERS.contains_server(&self.federation, origin, self.server)
    }

    /// Returns whether the subtree that subscribes to `rooms` may need log `index`.
    pub fn is_in_scope(&self, index: LogIndex, rooms: &RoomSet) -> bool {
        self[index].get_audience().intersects_subtree(&self.federation, self[index].id.origin, rooms)
    }

    pub fn is_followed_by(&self, index: LogIndex, server: ServerId) -> bool {
        self[index].get_audience().contains_server(&self.federation, self[index].id.origin, server)
    }

    pub(super) fn count_followed_founders(&self) -> usize {
        (0..self.federation.get_founder_count()).filter(|&index| self.follows_origin(ServerId(index as u16))).count()
    }

    pub(super) fn record_new_origin(&mut self, origin: ServerId) {
        if usize::from(origin.0) >= self.federation.get_founder_count() {
            self.origin_counts.known_added_count += 1;
        } else if self.follows_origin(origin) {
            self.origin_counts.known_followed_count += 1;
        }
    }

    /// Estimates how many servers have a log. The founding servers that this node follows stand for all of them.
    pub fn count_origins(&self) -> usize {
        let OriginCounts { followed_count, known_followed_count, known_added_count } = self.origin_counts;
        known_added_count + self.federation.get_founder_count() * known_followed_count / followed_count.max(1)
    }

    /// Returns the audience of a start's first log, which closes the scoped logs of earlier starts.
    pub(super) fn choose_first_audience(&self) -> Audience {
        let unsettled = self.list_own_logs().iter().map(|&index| &self[index]).filter(|log| !log.is_settled());
        let audiences = unsettled.map(Log::get_audience).filter(|audience| audience.is_scoped());
        audiences.fold(Audience::get_initial(&self.federation, self.server), Audience::get_union)
    }

    /// Makes the audience of the current log contain `audience`, if necessary by continuing in a new log.
    pub fn widen_audience(&mut self, store: &mut Store, audience: Audience, draw_incarnation: impl FnMut() -> u32) {
        let index = self.get_current();
        let previous = self[index].extension.placement;
        // An empty disk has to wait with its header for what the neighbours know, so a second log cannot follow soon.
        let is_disk_empty = !self.has_header() && (self.list_own_logs().len() == 1 || self.is_rolled_back());
        let audience = if is_disk_empty { Audience::ALL } else { previous.audience.get_union(audience) };
        let placement = Placement { audience, ..previous };
        if placement == previous {
            return;
        }
        if !self.has_header() && self[index].state.known_end == 0 {
            // No other server knows this log yet.
            self.logs[index].extension.placement = placement;
            return self.save_extension(store, index);
        }
        if !self.has_header() {
            self.write_header(store, index);
        }
        self.change_placement(store, placement, draw_incarnation);
    }

    /// Records a neighbour's statement that a later log has closed log `index` at `end`. A follower reads that log's header instead.
    pub fn close_relayed_log(&mut self, index: LogIndex, end: u32) {
        if !self[index].is_followed && self[index].state.declared_end < Some(end) {
            self.raise_known_end(index, end);
            self.edit_state(index).declared_end = Some(end);
        }
    }

    /// Iterates over the unsettled logs through which the followers of the settled log `index` may find it.
    pub fn list_possible_successors(&self, index: LogIndex) -> impl Iterator<Item = LogIndex> {
        self.list_origin_logs(self[index].id.origin).iter().copied().filter(move |&other| {
            self[other].needs_announcement() && self[other].get_audience().is_superset(self[index].get_audience())
        })
    }

    /// Requests log `index` from `start` on for as long as it is in the scope of this node's subtree. See [`Log::get_relay_start`].
    pub fn start_relaying(&mut self, index: LogIndex, start: u32) {
        if !self[index].is_followed && self[index].relay_start == OPEN_END {
            self.logs[index].relay_start = start;
            self.mark_changed(index);
        }
    }

    fn is_in_subtree_scope<'a>(&self, index: LogIndex, get_rooms: impl Fn(usize) -> &'a RoomSet) -> bool {
        let mut trees = (0..self.federation.redundancy).map(|replica| self[index].get_tree(&self.federation, replica));
        trees.any(|tree| self.is_in_scope(index, get_rooms(tree)))
    }

    /// Ends [`Self::start_relaying`] for the logs of `tree` that have left the scope. `get_rooms` returns the subtree's rooms in a tree.
    pub fn end_relaying<'a>(&mut self, tree: usize, get_rooms: impl Fn(usize) -> &'a RoomSet) {
        let has_left_scope =
            |&index: &LogIndex| self[index].relay_start != OPEN_END && !self.is_in_subtree_scope(index, &get_rooms);
        for index in Vec::from_iter(self.list_tree_logs(tree).map(|(index, _)| index).filter(has_left_scope)) {
            self.logs[index].relay_start = OPEN_END;
        }
    }

    /// Keeps the logs of `origin` announced by this node, which may be one of the two holders of their messages.
    pub fn pin_origin(&mut self, store: &mut Store, origin: ServerId) {
        if !self.follows_origin(origin) && self.pinned_origins.insert(origin) {
            store.put_value(StateKey::PinnedOrigin(origin), &());
        }
    }

    /// Archives the logs that this node no longer relays, so that the next start announces none of them. Each neighbour that needs
    /// one, or has it for this node's subtree, names it again in the new session.
    pub fn archive_relayed_logs<'a>(&mut self, store: &mut Store, get_rooms: impl Fn(usize) -> &'a RoomSet) {
        for index in 0..self.logs.len() {
            let log = &self[index];
            let is_kept = log.is_followed || log.is_archived || self.pinned_origins.contains(&log.id.origin);
            if !is_kept && !self.is_in_subtree_scope(index, &get_rooms) {
                self.logs[index].archive(store);
            }
        }
    }
}
