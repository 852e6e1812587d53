//! Makes the root of a minority that has lost a server fetch for all servers of that minority.
//!
//! In the next partition that server may have another parent than the one that has fetched for it (see `absence`), and its
//! requests lead only to the root. The others are included because a filtered range must hold for all rooms of a subtree.

use std::collections::BTreeMap;

use super::Forest;
use super::interest::Interest;
use super::tuning::MIN_MINORITY_MEMBERSHIP_S;
use crate::message::ServerId;
use crate::time::Instant;

/// A minority whose root this node is or was in one tree.
#[derive(Default)]
pub(super) struct Minority {
    join_times: BTreeMap<ServerId, Instant>,
    has_lost_server: bool,
}

impl Minority {
    pub fn list_servers(&self) -> impl Iterator<Item = ServerId> {
        self.join_times.keys().copied()
    }
}

impl Forest {
    /// Records the servers of `interest` while this node is the root of a minority in tree `index`, and adopts their absences.
    /// After the partition, it keeps that list until those absences have ended.
    pub(super) fn update_minority(&mut self, now: Instant, index: usize, interest: &Interest) {
        let mut minority = std::mem::take(&mut self.trees[index].minority);
        let had_lost_server = minority.has_lost_server;
        let is_member = |joined_at: Instant| now.get_seconds_since(joined_at) >= MIN_MINORITY_MEMBERSHIP_S;
        if self.is_root(index) && self.is_in_long_partition(now) {
            for server in interest.list_servers().chain(interest.absent_servers.iter().copied()) {
                let joined_at = *minority.join_times.entry(server).or_insert(now);
                if is_member(joined_at) && !interest.contains_server(server) && !self.is_absent(index, server) {
                    self.start_absence(now, index, server);
                }
            }
            minority.has_lost_server |= self.has_lost_minority_server(index);
        } else if had_lost_server && (self.is_in_minority() || self.has_lost_minority_server(index)) {
            minority.join_times.retain(|_, joined_at| is_member(*joined_at));
        } else {
            minority = Minority::default();
        }
        self.changed_trees |= u32::from(minority.has_lost_server != had_lost_server) << index;
        self.trees[index].minority = minority;
    }

    /// Returns whether this node is or was the root, in tree `index`, of a minority that has lost a server.
    pub fn fetches_for_minority(&self, index: usize) -> bool {
        self.trees[index].minority.has_lost_server
    }
}
