//! Keeps fetching the rooms of a child that has gone away.
//!
//! A camp may run only while its region is cut off. It can then get its messages only from a neighbour that fetched them while
//! the camp was off. The parent carried those rooms before, so the trees have the capacity for them.

use std::collections::BTreeSet;

use super::Forest;
use super::interest::Interest;
use super::tuning::*;
use crate::message::{LinkId, ServerId};
use crate::room_set::RoomSet;
use crate::time::Instant;

/// A server of a lost subtree.
pub(super) struct AbsentServer {
    server: ServerId,
    since: Instant,
    /// The bit set of the trees in which it was in that subtree.
    trees: u32,
    /// Whether it left a minority that this node stayed in. Otherwise it may just be on the other side of a partition.
    has_left_minority: bool,
}

impl Forest {
    /// Records the subtrees behind `link`, which is no longer usable. A large one is likely to find another parent, so only
    /// the neighbour itself counts then. The root of a minority has no parent that could fetch for it, so its children do.
    pub(super) fn record_absence(&mut self, now: Instant, link: LinkId) {
        // Without any neighbour, this node is the one that is away.
        if !self.neighbors.values().any(|neighbor| neighbor.is_usable) {
            self.probation.is_isolated = true;
            return self.absent_servers.clear();
        }
        let peer = self.neighbors[&link].server;
        for index in 0..self.trees.len() {
            let tree = &self.trees[index];
            let subtree = tree.children.get(&link).filter(|child| !child.is_detached).map(|child| &child.interest);
            let is_minority_root =
                tree.parent == Some(link) && tree.root.is_some_and(|root| root.server == peer && !root.has_majority);
            let is_minority_child = tree.children.contains_key(&link) && self.is_in_long_partition(now);
            let servers = match subtree {
                Some(subtree) if subtree.count_servers() <= MAX_ABSENT_SUBTREE_SERVERS => {
                    subtree.list_servers().collect()
                }
                _ => Vec::from_iter((subtree.is_some() || is_minority_root || is_minority_child).then_some(peer)),
            };
            servers.into_iter().for_each(|server| self.start_absence(now, index, server));
        }
    }

    pub(super) fn start_absence(&mut self, now: Instant, index: usize, server: ServerId) {
        let previous = self.absent_servers.extract_if(.., |absent| absent.server == server).next();
        let (trees, has_left_minority) = (previous.map_or(0, |absent| absent.trees), self.is_in_long_partition(now));
        self.absent_servers.push(AbsentServer { server, since: now, trees: trees | 1 << index, has_left_minority });
    }

    fn list_absent_servers(&self, index: usize) -> impl Iterator<Item = &AbsentServer> {
        self.absent_servers.iter().filter(move |absent| absent.trees >> index & 1 == 1)
    }

    pub(super) fn is_absent(&self, index: usize, server: ServerId) -> bool {
        self.list_absent_servers(index).any(|absent| absent.server == server)
    }

    pub(super) fn has_lost_minority_server(&self, index: usize) -> bool {
        self.list_absent_servers(index).any(|absent| absent.has_left_minority)
    }

    /// Ends the absences that have lasted too long, and that of `origin` if it began over `max_age_s` ago. That is the most
    /// time that can have passed since `origin` sent a message that has just arrived.
    pub fn end_absences(&mut self, now: Instant, origin: ServerId, max_age_s: f64) {
        self.absent_servers.retain(|absent| {
            let timeout_s = if absent.server == origin { max_age_s.min(MAX_ABSENCE_S) } else { MAX_ABSENCE_S };
            let has_ended = now.get_seconds_since(absent.since) >= timeout_s;
            self.stale_trees |= if has_ended { absent.trees } else { 0 };
            !has_ended
        });
    }

    /// Adds the absent servers of tree `index` to `interest`, and forgets those that are in it again.
    pub(super) fn add_absent_servers(&mut self, now: Instant, index: usize, interest: &mut Interest) {
        let (mut own, is_long_partition) = (Interest::default(), self.is_in_long_partition(now));
        let minority_since = self.minority_since.filter(|_| self.is_in_minority());
        self.absent_servers.retain_mut(|absent| {
            absent.trees &= !(u32::from(interest.contains_server(absent.server)) << index);
            // If a server was lost when the partition began, this node is the one that is away.
            let is_beyond_cut = !absent.has_left_minority
                && minority_since.is_some_and(|since| since.get_seconds_since(absent.since) < LONG_PARTITION_S);
            absent.trees != 0 && !(is_long_partition && is_beyond_cut)
        });
        // Within a minority there is nothing to fetch for earlier absences, and their rooms would block the filtered ranges.
        let is_listed = |absent: &&AbsentServer| match minority_since {
            Some(since) => absent.has_left_minority && absent.since > since,
            None => self.absences_suspended_at.is_none(),
        };
        own.absent_servers.extend(self.list_absent_servers(index).filter(is_listed).map(|absent| absent.server));
        interest.absent_servers.extend(&own.absent_servers);
        self.update_minority(now, index, interest);
        if minority_since.is_none() && self.absences_suspended_at.is_none() {
            own.absent_servers.extend(self.trees[index].minority.list_servers());
        }
        let rooms = (!own.absent_servers.is_empty()).then(|| own.build_room_set(&self.federation));
        self.changed_trees |= u32::from(self.trees[index].absent_rooms != rooms) << index;
        self.trees[index].absent_rooms = rooms;
        interest.absent_servers.append(&mut own.absent_servers);
        interest.absent_servers.extend(&self.carried_servers);
    }

    /// Suspends the fetching for absent servers while messages for the present ones are delayed. Called periodically.
    pub(super) fn update_absence_suspension(&mut self, now: Instant) {
        let trees = self.absent_servers.iter().fold(0, |trees, absent| trees | absent.trees);
        let has_queue = |index: usize| {
            let stall = self.trees[index].parent.map(|parent| self.neighbors[&parent].routes[index].stall);
            trees >> index & 1 == 1 && stall.is_some_and(|stall| stall.level > 0 && !stall.is_outage)
        };
        let is_congested = self.delayed_share >= MIN_SUSPENDING_DELAYED_SHARE || (0..self.trees.len()).any(has_queue);
        let was_suspended = self.absences_suspended_at.is_some();
        self.absences_suspended_at = is_congested
            .then_some(now)
            .or(self.absences_suspended_at.filter(|&time| now.get_seconds_since(time) < ABSENCE_SUSPENSION_S));
        if was_suspended != self.absences_suspended_at.is_some() {
            self.stale_trees |= trees;
        }
    }

    pub fn has_absent_servers(&self, index: usize) -> bool {
        self.list_absent_servers(index).next().is_some() || self.fetches_for_minority(index)
    }

    /// Returns the rooms whose coverage the absent servers of tree `index` will need, also while the fetching is suspended.
    pub fn build_carried_rooms(&self, index: usize) -> Option<RoomSet> {
        let mut servers = Vec::from_iter(self.trees[index].minority.list_servers());
        if servers.is_empty() {
            servers.extend(self.list_absent_servers(index).map(|absent| absent.server));
        }
        (!servers.is_empty()).then(|| self.federation.build_room_set(servers.into_iter(), &BTreeSet::new()))
    }

    /// Returns the rooms that this node fetches for the servers that it has itself lost from tree `index`, if any.
    pub fn get_absent_rooms(&self, index: usize) -> Option<&RoomSet> {
        self.trees[index].absent_rooms.as_ref()
    }
}
