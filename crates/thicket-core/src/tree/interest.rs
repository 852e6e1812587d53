//! What a subtree subscribes to, and what each end of a tree edge knows of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;

use fixedbitset::FixedBitSet;

use crate::federation::Federation;
use crate::link::RECEIVE_WINDOW_FRAMES;
use crate::message::{RoomId, ServerId};
use crate::room_set::RoomSet;
use crate::wire::control::TreeRecord;

/// One `Graft` toggles at most this many rooms, so that it fits in a batch.
const MAX_ROOMS_PER_GRAFT: usize = 1024;
/// Each version in a [`GraftHistory`] has a copy of the set of rooms, so older acknowledged ones than this many are merged.
const MAX_ACKNOWLEDGED_VERSIONS: usize = 16;
/// While this many are unacknowledged, further changes of rooms wait, and then share one `Graft`.
const MAX_UNACKNOWLEDGED_VERSIONS: usize = 16;

/// The servers of a subtree, each of which stands for its configured rooms, and the rooms they joined at run time.
#[derive(Clone, Debug, Default)]
pub struct Interest {
    servers: FixedBitSet,
    /// The cached size of `servers`.
    server_count: usize,
    pub joined_rooms: BTreeSet<RoomId>,
    /// The servers whose configured rooms the subtree fetches while they are away; see `absence`.
    pub absent_servers: BTreeSet<ServerId>,
}

impl Interest {
    pub fn contains_server(&self, server: ServerId) -> bool {
        self.servers.contains(server.0.into())
    }

    pub fn list_servers(&self) -> impl Iterator<Item = ServerId> {
        self.servers.ones().map(|index| ServerId(index as u16))
    }

    pub fn count_servers(&self) -> usize {
        self.server_count
    }

    pub fn count_servers_below(&self, end: usize) -> usize {
        self.servers.count_ones(..end.min(self.servers.len()))
    }

    pub fn has_same_servers(&self, other: &Self) -> bool {
        self.servers.symmetric_difference(&other.servers).next().is_none()
    }

    pub fn union_with(&mut self, other: &Self) {
        // A server that has just moved may be in both, with different opt-outs. The union must include the rooms of both.
        let is_contradicted = |room: &RoomId, interest: &Self| {
            room.get_opt_out().is_some_and(|(server, _)| interest.contains_server(server))
                && !interest.joined_rooms.contains(room)
        };
        self.joined_rooms.retain(|room| !is_contradicted(room, other));
        for room in &other.joined_rooms {
            if !is_contradicted(room, self) {
                self.joined_rooms.insert(*room);
            }
        }
        self.servers.union_with(&other.servers);
        self.server_count = self.servers.count_ones(..);
        self.absent_servers.extend(&other.absent_servers);
    }

    /// Returns a `Graft` that brings `self` closer to `target`, or `None` if they are equal.
    pub fn build_graft(&self, target: &Self) -> Option<TreeRecord> {
        let mut servers: Vec<_> =
            self.servers.symmetric_difference(&target.servers).map(|index| ServerId(index as u16)).collect();
        servers.sort_unstable();
        let rooms: Vec<_> =
            self.joined_rooms.symmetric_difference(&target.joined_rooms).take(MAX_ROOMS_PER_GRAFT).copied().collect();
        (!servers.is_empty() || !rooms.is_empty()).then_some(TreeRecord::Graft { servers, rooms })
    }

    pub fn apply_graft(&mut self, servers: &[ServerId], rooms: &[RoomId]) {
        for server in servers {
            self.servers.grow(usize::from(server.0) + 1);
            self.servers.toggle(server.0.into());
        }
        self.server_count = self.servers.count_ones(..);
        for room in rooms {
            if !self.joined_rooms.remove(room) {
                self.joined_rooms.insert(*room);
            }
        }
    }

    pub fn toggle_absent_servers(&mut self, servers: &[ServerId]) {
        self.absent_servers = &self.absent_servers ^ &servers.iter().copied().collect();
    }

    pub fn build_room_set(&self, federation: &Federation) -> RoomSet {
        let mut rooms = federation.build_room_set(self.list_servers(), &self.joined_rooms);
        if !self.absent_servers.is_empty() {
            rooms.union_with(&federation.build_room_set(self.absent_servers.iter().copied(), &BTreeSet::new()));
        }
        rooms
    }
}

struct GraftVersion {
    rooms: Arc<RoomSet>,
    position: u64,
    /// The first of the parent's frames that is known to have been built after it processed the `Graft`.
    first_frame: u64,
}

/// The rooms that a parent may have been filtering for when it built a frame.
///
/// A parent's statement that a range holds nothing for this node is true only for the interest that the parent knew.
#[derive(Default)]
pub struct GraftHistory(SmallVec<[GraftVersion; 1]>);

fn intersect_versions(versions: &[GraftVersion]) -> Arc<RoomSet> {
    let intersect = |mut rooms: Arc<RoomSet>, other: Arc<RoomSet>| {
        if !other.is_superset(&rooms) {
            Arc::make_mut(&mut rooms).intersect_with(&other);
        }
        rooms
    };
    versions.iter().map(|version| version.rooms.clone()).reduce(intersect).unwrap_or_default()
}

impl GraftHistory {
    pub fn record_graft(&mut self, rooms: Arc<RoomSet>) {
        self.0.push(GraftVersion { rooms, position: u64::MAX, first_frame: u64::MAX });
    }

    /// Sets the stream position of the oldest graft that has none.
    pub fn set_next_position(&mut self, position: u64) {
        if let Some(version) = self.0.iter_mut().find(|version| version.position == u64::MAX) {
            version.position = position;
        }
    }

    /// Records which grafts are acknowledged as of the parent's frame `frame_number`.
    pub fn record_acknowledgement(&mut self, frame_number: u64, acknowledged_position: u64) {
        for version in self
            .0
            .iter_mut()
            .filter(|version| version.first_frame == u64::MAX && version.position <= acknowledged_position)
        {
            version.first_frame = frame_number;
        }
        // Frames before the receive window are no longer accepted.
        let is_settled = |next: &&GraftVersion| next.first_frame.saturating_add(RECEIVE_WINDOW_FRAMES) < frame_number;
        if let obsolete_count @ 1.. = self.0.iter().skip(1).take_while(is_settled).count() {
            self.0.drain(..obsolete_count);
            self.0.shrink_to_fit();
        }
        // Only a late frame uses the merged version, which has the rooms that are certain for any of them.
        let acknowledged_count = self.0.iter().take_while(|version| version.first_frame != u64::MAX).count();
        if let merged_count @ 1.. = acknowledged_count.saturating_sub(MAX_ACKNOWLEDGED_VERSIONS) {
            let rooms = intersect_versions(&self.0[..=merged_count]);
            self.0.drain(..merged_count);
            self.0[0].rooms = rooms;
        }
    }

    /// Returns whether a graft of rooms alone has to wait for an acknowledgement.
    pub fn is_full(&self) -> bool {
        self.0.iter().rev().nth(MAX_UNACKNOWLEDGED_VERSIONS - 1).is_some_and(|version| version.first_frame == u64::MAX)
    }

    /// Returns whether [`Self::record_acknowledgement`] has no effect until the next graft.
    pub fn is_stable(&self) -> bool {
        self.0.len() <= 1 && self.0.iter().all(|version| version.first_frame != u64::MAX)
    }

    /// Returns the rooms that are in every interest that the parent can have used for frame `frame_number`.
    pub fn get_certain_rooms(&self, frame_number: u64) -> Arc<RoomSet> {
        let oldest = self.0.iter().rposition(|version| version.first_frame <= frame_number).unwrap_or(0);
        intersect_versions(&self.0[oldest..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_opt_out_in_union_only_if_no_operand_contradicts_it() {
        let [opted_out, unchanged, unrelated] = [(1, &[RoomId::from_opt_out(ServerId(1), 0)][..]), (1, &[]), (2, &[])]
            .map(|(server, rooms)| {
                let mut interest = Interest::default();
                interest.apply_graft(&[ServerId(server)], rooms);
                interest
            });
        for (other, expected_count) in [(&unchanged, 0), (&unrelated, 1), (&opted_out, 1)] {
            for (first, second) in [(&opted_out, other), (other, &opted_out)] {
                let mut union = first.clone();
                union.union_with(second);
                assert_eq!(union.joined_rooms.len(), expected_count);
            }
        }
    }

    #[test]
    fn merges_old_versions_without_trusting_more_rooms() {
        let (mut history, mut rooms) = (GraftHistory::default(), RoomSet::default());
        for index in 0..1000 {
            rooms.insert(RoomId::from_configured_index(index));
            history.record_graft(Arc::new(rooms.clone()));
            history.set_next_position(index as u64);
            history.record_acknowledgement(index as u64 / 10, index as u64);
        }
        assert_eq!(history.0.len(), MAX_ACKNOWLEDGED_VERSIONS);
        assert!(history.get_certain_rooms(99).is_superset(&rooms));
        assert!(!history.get_certain_rooms(50).contains(RoomId::from_configured_index(510)));
    }

    #[test]
    fn is_full_until_the_oldest_of_too_many_grafts_is_acknowledged() {
        let mut history = GraftHistory::default();
        for position in 1..=MAX_UNACKNOWLEDGED_VERSIONS as u64 {
            assert!(!history.is_full());
            history.record_graft(Arc::default());
            history.set_next_position(position);
        }
        assert!(history.is_full());
        history.record_acknowledgement(1, 1);
        assert!(!history.is_full());
    }

    #[test]
    fn trusts_added_room_only_from_acknowledging_frame() {
        let (room, mut rooms) = (RoomId::from_configured_index(3), RoomSet::default());
        rooms.insert(room);
        let mut history = GraftHistory::default();
        history.record_graft(Arc::default());
        history.set_next_position(1);
        history.record_acknowledgement(5, 1);
        history.record_graft(Arc::new(rooms));
        history.set_next_position(2);
        assert!(!history.get_certain_rooms(9).contains(room));

        history.record_acknowledgement(9, 2);
        assert!(!history.get_certain_rooms(8).contains(room));
        assert!(history.get_certain_rooms(9).contains(room));

        history.record_graft(Arc::default());
        assert!(!history.get_certain_rooms(10).contains(room));
    }
}
