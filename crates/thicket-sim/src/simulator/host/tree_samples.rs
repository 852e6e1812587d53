//! Copies what the healthy-path checker needs from a node, since it runs later and on another thread.

use thicket_core::{Config, LinkId, Node, ServerId};

use crate::simulator::Disk;
use crate::simulator::observer::{MAX_SETTLING_TIME_US, TreeLinks, TreeSample};

#[derive(Default)]
pub(super) struct TreeSampler {
    revision: u64,
    sampled_us: u64,
    /// The last sample that had changed trees.
    changed_us: u64,
    /// The parent and the children in each tree.
    links: Vec<Vec<LinkId>>,
}

impl TreeSampler {
    /// `period_start_us` is the start of the current healthy period.
    pub fn take_sample(
        &mut self,
        now_us: u64,
        period_start_us: u64,
        config: &Config,
        link_indexes: &[usize],
        core: &Node<Disk>,
    ) -> TreeSample {
        // A restart before the period resets the node's revision.
        let previous_us = std::mem::replace(&mut self.sampled_us, now_us);
        let is_first = previous_us < period_start_us;
        let previous_revision = std::mem::replace(&mut self.revision, core.get_tree_revision());
        let trees = if previous_revision == self.revision && !is_first { Vec::new() } else { core.list_trees() };
        self.links.resize(config.federation.get_tree_count(), Vec::new());
        let mut changed_trees = Vec::new();
        for (index, tree) in trees.into_iter().enumerate() {
            self.links[index] = tree.parent.iter().chain(&tree.children).copied().collect();
            let servers = 0..config.roster.servers.len();
            changed_trees.push(TreeLinks {
                parent_link: tree.parent.map(|link| link_indexes[link.0]),
                children: tree.children,
                subtree: servers.filter(|&server| core.is_in_subtree(index, ServerId(server as u16))).collect(),
            });
        }
        if is_first || !changed_trees.is_empty() {
            self.changed_us = now_us;
        }
        // Pending records matter only while they can extend the settling time.
        let is_settling = previous_us <= self.changed_us + MAX_SETTLING_TIME_US;
        let is_pending = |links: &Vec<LinkId>| is_settling && links.iter().any(|&link| core.has_pending_records(link));
        TreeSample {
            changed_trees,
            room_counts: (0..self.links.len()).map(|index| core.count_subtree_rooms(index) as u32).collect(),
            pending_trees: self.links.iter().rev().fold(0, |bits, links| bits << 1 | u32::from(is_pending(links))),
        }
    }
}
