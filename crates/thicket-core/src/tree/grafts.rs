//! Sends each parent the interest of this node's subtree, and reports which rooms each tree edge carries.

use std::sync::Arc;

use super::interest::Interest;
use super::neighbors::Route;
use super::tuning::*;
use super::{Action, Forest, LinkList};
use crate::message::{LinkId, RoomId, ServerId};
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::wire::control::{Record, TreeRecord};

impl Forest {
    /// Records the stream `position` at which the record of an [`Action::Graft`] was sent.
    pub fn record_graft_position(&mut self, link: LinkId, index: usize, position: u64) {
        let Some(neighbor) = self.neighbors.get_mut(&link) else { return };
        neighbor.grafts[index].set_next_position(position);
        let tree = &mut self.trees[index];
        if tree.parent == Some(link) {
            tree.graft_position = tree.graft_position.min(position);
        }
    }

    /// Records that the peer's frame `frame_number` acknowledges the records up to `acknowledged_position`.
    pub fn record_acknowledgement(&mut self, link: LinkId, frame_number: u64, acknowledged_position: u64) {
        let Some(neighbor) = self.neighbors.get_mut(&link) else { return };
        if std::mem::replace(&mut neighbor.acknowledged_position, acknowledged_position) == 0 {
            self.stale_trees |= self.former_trees.keys().fold(0, |trees, index| trees | 1 << index);
        }
        for (index, history) in neighbor.grafts.iter_mut().enumerate() {
            if neighbor.unstable_grafts >> index & 1 == 1 {
                let was_full = history.is_full();
                history.record_acknowledgement(frame_number, acknowledged_position);
                self.stale_trees |= u32::from(was_full && !history.is_full()) << index;
                if history.is_stable() {
                    neighbor.unstable_grafts &= !(1 << index);
                }
            }
        }
    }

    pub(super) fn update_interest(&mut self, now: Instant, index: usize) {
        let mut local_interest = self.own_interest.clone();
        local_interest.union_with(&self.attached);
        let mut interest = local_interest.clone();
        self.list_children(index).for_each(|(_, child)| interest.union_with(&child.interest));
        self.add_expected_children(index, &mut interest);
        self.add_absent_servers(now, index, &mut interest);
        let is_equal = |other: &Interest| {
            other.build_graft(&interest).is_none() && other.absent_servers == interest.absent_servers
        };
        if !is_equal(&self.trees[index].interest) {
            // Each unacknowledged graft keeps its set, so trees with the same subtree share one.
            let shared_rooms = self
                .trees
                .iter()
                .find(|other| other.interest.count_servers() == interest.count_servers() && is_equal(&other.interest));
            let rooms = shared_rooms
                .map_or_else(|| Arc::new(interest.build_room_set(&self.federation)), |other| other.rooms.clone());
            let tree = &mut self.trees[index];
            // Each child gets the union of those before it and of those after it, which is linear in their number.
            let (mut earlier_rooms, mut later_rooms) =
                (local_interest.build_room_set(&self.federation), RoomSet::default());
            for child in tree.children.values_mut() {
                child.other_rooms.clone_from(&earlier_rooms);
                earlier_rooms.union_with(&child.rooms);
            }
            for child in tree.children.values_mut().rev() {
                child.other_rooms.union_with(&later_rooms);
                later_rooms.union_with(&child.rooms);
            }
            tree.interest = interest;
            if tree.rooms != rooms {
                tree.rooms = rooms;
            }
            self.update_traffic(index);
        }
    }

    pub(super) fn send_grafts(&mut self, index: usize) {
        let tree = &mut self.trees[index];
        let parents = tree.list_parents();
        for link in tree.sent_interests.keys().copied().filter(|link| !parents.contains(link)).collect::<LinkList>() {
            tree.sent_interests.remove(&link);
            self.actions.push(Action::Send(link, Record::Tree(index, TreeRecord::Prune)));
            self.changed_trees |= 1 << index;
        }
        for (&link, neighbor) in self.neighbors.iter_mut().filter(|(link, _)| parents.contains(link)) {
            let sent = tree.sent_interests.entry(link).or_insert_with(|| {
                neighbor.advertised_routes[index] = Route::default();
                self.changed_trees |= 1 << index;
                Interest::default()
            });
            if neighbor.grafts[index].is_full() && sent.has_same_servers(&tree.interest) {
                continue;
            }
            while let Some(TreeRecord::Graft { servers, rooms }) = sent.build_graft(&tree.interest) {
                let is_first = sent.count_servers() == 0;
                sent.apply_graft(&servers, &rooms);
                neighbor.own_rooms.extend(&rooms);
                let record = TreeRecord::Graft { servers, rooms };
                self.actions.push(Action::Graft { link, tree: index, record, is_first });
                if is_first {
                    tree.graft_position = u64::MAX;
                }
                let is_complete = sent.joined_rooms == tree.interest.joined_rooms
                    && sent.absent_servers == tree.interest.absent_servers;
                let rooms =
                    if is_complete { tree.rooms.clone() } else { Arc::new(sent.build_room_set(&self.federation)) };
                neighbor.grafts[index].record_graft(rooms);
                neighbor.unstable_grafts |= 1 << index;
            }
            if sent.absent_servers != tree.interest.absent_servers {
                let servers = Vec::from_iter(&sent.absent_servers ^ &tree.interest.absent_servers);
                sent.toggle_absent_servers(&servers);
                self.actions.push(Action::Graft {
                    link,
                    tree: index,
                    record: TreeRecord::Absent(servers),
                    is_first: false,
                });
                neighbor.grafts[index].record_graft(tree.rooms.clone());
                neighbor.unstable_grafts |= 1 << index;
            }
        }
    }

    /// Returns a figure that grows with the traffic that the child on `link` can expect from `origin` in configured rooms.
    pub fn estimate_origin_weight(&self, index: usize, link: LinkId, origin: ServerId) -> f64 {
        let rooms = self.federation.get_configured_rooms(origin).zip(self.get_child_rooms(index, link));
        let Some((origin_rooms, child_rooms)) = rooms else { return 0.0 };
        let shared = origin_rooms.iter().filter(|&room| child_rooms.contains(room));
        let members = shared.filter_map(|room| self.federation.get_rooms().get(room.get_configured_index()?));
        members
            .map(|members| (members.len() as f64).powf(PRIOR_SIZE_EXPONENT - 1.0))
            .fold(0.0, |sum, weight| sum + weight)
    }

    pub fn is_leaf_child(&self, index: usize, link: LinkId) -> bool {
        self.trees[index].children.get(&link).is_some_and(|child| child.interest.count_servers() == 1)
    }

    /// Iterates over the servers that are reached through the child on `link`, once for each tree.
    pub fn list_descendants(&self, link: LinkId) -> impl Iterator<Item = ServerId> {
        self.trees
            .iter()
            .filter_map(move |tree| tree.children.get(&link))
            .flat_map(|child| child.interest.list_servers())
    }

    pub fn get_child_rooms(&self, index: usize, link: LinkId) -> Option<&RoomSet> {
        self.trees[index].children.get(&link).map(|child| &child.rooms)
    }

    /// Like [`Self::get_child_rooms`], but `None` for an unresponsive child, whose rooms this node does not subscribe to.
    pub fn get_fetched_rooms(&self, index: usize, link: LinkId) -> Option<&RoomSet> {
        let child = self.trees[index].children.get(&link)?;
        (self.neighbors[&link].is_usable && !child.is_detached).then_some(&child.rooms)
    }

    /// Returns the rooms of this node and of its responsive children.
    pub fn get_subtree_rooms(&self, index: usize) -> &Arc<RoomSet> {
        &self.trees[index].rooms
    }

    /// Returns the rooms for which the statements in the parent's frame `frame_number` are certain to hold.
    pub fn get_subscribed_rooms(&self, index: usize, link: LinkId, frame_number: u64) -> Arc<RoomSet> {
        self.neighbors
            .get(&link)
            .map(|neighbor| neighbor.grafts[index].get_certain_rooms(frame_number))
            .unwrap_or_default()
    }

    pub fn find_peer_room_index(&self, link: LinkId, room: RoomId) -> Option<usize> {
        self.neighbors.get(&link)?.peer_rooms.get_index_of(&room)
    }

    pub fn find_grafted_room(&self, link: LinkId, room_index: usize) -> Option<RoomId> {
        self.neighbors.get(&link)?.own_rooms.get_index(room_index).copied()
    }
}
