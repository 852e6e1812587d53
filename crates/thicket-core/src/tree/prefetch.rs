//! What the trees read for each kind of event; see [`crate::prefetch`].

use super::Forest;
use crate::message::LinkId;
use crate::prefetch::prefetch_value;

impl Forest {
    pub fn prefetch_neighbor(&self, link: LinkId) {
        self.neighbors.get(&link).map(prefetch_value);
    }

    /// Prepares for a message that has arrived on `link` in tree `index`.
    pub fn prefetch_tree(&self, index: usize, link: LinkId) {
        let tree = &self.trees[index];
        prefetch_value(&tree.children);
        prefetch_value(&tree.interest);
        self.traffic.prefetch_tree(index);
        prefetch_value(&tree.parent);
        prefetch_value(&tree.previous_parent);
        self.neighbors.get(&link).map(|neighbor| &neighbor.grafts[index]).map(prefetch_value);
        prefetch_value(&*tree.rooms);
        tree.children.values().for_each(|child| {
            prefetch_value(&child.rooms);
            prefetch_value(&child.interest);
        });
    }

    pub fn prefetch_tree_links(&self) {
        for tree in &self.trees {
            prefetch_value(&tree.parent);
            prefetch_value(&tree.children);
        }
    }

    pub fn prefetch_estimates(&self) {
        prefetch_value(self.trees.as_slice());
        self.neighbors.prefetch_entries();
        self.traffic.prefetch_rates();
        for neighbor in self.neighbors.values() {
            prefetch_value(neighbor.routes.as_slice());
            prefetch_value(neighbor.advertised_routes.as_slice());
            prefetch_value(neighbor.marginal_shares.as_slice());
        }
    }
}
