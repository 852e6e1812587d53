//! How radio nets appear in the trees.
//!
//! A station that is a parent on a net stands in every tree for the servers *attached* behind its children. A station that
//! is a child has an *uplink*: it becomes the root of every tree of the servers that its links reach, if there are any, so
//! that all their messages climb to it and all others descend from it.

use std::cmp::Reverse;

use super::interest::Interest;
use super::tuning::MAX_ABSENT_SUBTREE_SERVERS;
use super::{ALL_TREES, Forest};
use crate::message::ServerId;
use crate::time::Instant;
use crate::wire::control::Root;
use crate::wire::net_frame::{Backbone, Path};

fn get_root_path(root: Root) -> Path {
    let minority = Backbone::Minority { capacity_class: root.capacity_class, root: Reverse(root.server) };
    // A root without links, whose class is 0, must be able to yield to another station.
    let backbone = if root.has_founder_majority && root.capacity_class > 0 { Backbone::Majority } else { minority };
    root.uplink.unwrap_or(Path { backbone, depth: 0, has_majority: root.has_majority })
}

impl Forest {
    pub fn set_attached(&mut self, attached: Interest) {
        (self.attached, self.stale_trees) = (attached, ALL_TREES);
    }

    /// Keeps fetching for the `servers` behind `child` on a net, which has gone silent, as for a subtree behind a link.
    pub fn record_child_absence(&mut self, now: Instant, child: ServerId, servers: &[ServerId]) {
        let is_small = servers.len() <= MAX_ABSENT_SUBTREE_SERVERS;
        for &server in servers.iter().filter(|&&server| is_small || server == child) {
            (0..self.trees.len()).for_each(|index| self.start_absence(now, index, server));
        }
    }

    pub fn set_uplink(&mut self, uplink: Option<Path>) {
        if std::mem::replace(&mut self.uplink, uplink) != uplink {
            self.stale_trees = ALL_TREES;
        }
    }

    pub fn has_uplink(&self) -> bool {
        self.uplink.is_some()
    }

    /// Returns the path that this node has through its links, without an uplink of its own.
    pub fn get_local_path(&self) -> Path {
        // Of two stations with equal uplinks, the first tree decides which one keeps it.
        let is_counted = |index, root: &Root| root.uplink.is_none() || index == 0 && root.server != self.server;
        let roots =
            self.trees.iter().enumerate().filter_map(|(index, tree)| tree.root.filter(|root| is_counted(index, root)));
        let alone = Root::new(self.server, self.capacity_class);
        roots
            .map(get_root_path)
            .fold(get_root_path(alone), |best, path| if path.get_rank() >= best.get_rank() { path } else { best })
    }

    /// Returns the servers and rooms that are below this node in any tree.
    pub fn build_total_interest(&self) -> Interest {
        let mut interest = Interest::default();
        self.trees.iter().for_each(|tree| interest.union_with(&tree.interest));
        interest
    }

    /// Returns whether the messages of `origin` reach this node over a net, if no link supplies them in tree `index`.
    pub fn is_supplied_by_net(&self, index: usize, origin: ServerId) -> bool {
        self.attached.contains_server(origin) || self.has_uplink() && !self.is_in_subtree(index, origin)
    }
}
