//! Orders the nodes of a tree, so that a change of parent under the same root cannot form a loop.
//!
//! Each node has a label, which only rises while it keeps its root and never exceeds the label that a parent has
//! advertised. No descendant thus has a greater label, and a neighbour that has advertised one is a *feasible* parent,
//! however old that record is. A node that prefers another neighbour asks it to raise its label. The request climbs only
//! to the first ancestor whose label is great enough. See journal/radio.md.

use super::Forest;
use crate::link::Links;
use crate::message::LinkId;
use crate::wire::control::{Record, TreeRecord};

/// A root starts with this label, and exceeds a child's request by as much.
pub(super) const ROOT_LABEL: u32 = 255;
/// A node starts below its parent by `MIN_LABEL_STEP` plus the seconds that `LABEL_STEP_BITS` take on their link. Nodes
/// with a fast path from the root, which are the likely targets of moves, then tend to be feasible without a request.
const MIN_LABEL_STEP: f64 = 4.0;
const LABEL_STEP_BITS: f64 = 2000.0;

/// Returns the label of a node that takes a new root from the parent on `link`.
pub(super) fn compute_initial_label(links: &Links, link: LinkId, parent_label: u32) -> u32 {
    parent_label.saturating_sub((MIN_LABEL_STEP + LABEL_STEP_BITS / links[link].path.get_sustained_bps()) as u32)
}

impl Forest {
    pub(super) fn is_feasible(&self, index: usize, link: LinkId) -> bool {
        self.neighbors[&link].routes[index].label > self.trees[index].label
    }

    /// Asks the neighbour on `link` for a label that makes it feasible.
    pub(super) fn request_feasibility(&mut self, links: &mut Links, index: usize, link: LinkId) {
        // Two nodes that ask each other at the same time would otherwise arrive at equal labels again.
        let step = 1 + u32::from(self.server < self.neighbors[&link].server);
        self.request_label(links, index, link, self.trees[index].label.saturating_add(step));
    }

    fn request_label(&mut self, links: &mut Links, index: usize, link: LinkId, label: u32) {
        let Some(route) = self.neighbors.get_mut(&link).map(|neighbor| &mut neighbor.routes[index]) else { return };
        if label > route.label.max(route.requested_label) {
            route.requested_label = label;
            links.enqueue_record(link, Record::Tree(index, TreeRecord::Raise(label)));
        }
    }

    /// Raises the label as far as neighbours have asked and the parents allow, and asks the parent for the rest.
    pub(super) fn update_label(&mut self, links: &mut Links, index: usize) {
        let tree = &self.trees[index];
        if tree.root.is_none() {
            return;
        }
        let (mut required_label, mut is_for_child) = (tree.label, false);
        for (link, neighbor) in self.neighbors.iter() {
            let route = neighbor.advertised_routes[index];
            if route.root == tree.root && route.requested_label > tree.label {
                required_label = required_label.max(route.requested_label);
                is_for_child |= tree.children.contains_key(link);
            }
        }
        let parent_label = tree.list_parents().iter().map(|link| self.neighbors[link].routes[index].label).min();
        let max_label =
            if self.is_root(index) { required_label.saturating_add(2 * ROOT_LABEL) } else { parent_label.unwrap_or(0) };
        // The margin lets the subtree answer further requests by itself.
        let margin = if is_for_child { max_label.saturating_sub(required_label) / 2 } else { 0 };
        let tree = &mut self.trees[index];
        tree.label = tree.label.max(max_label.min(required_label + margin));

        for (&link, neighbor) in self.neighbors.iter_mut() {
            let route = &mut neighbor.advertised_routes[index];
            let is_answer = route.label < route.requested_label && route.requested_label <= tree.label;
            if route.root == tree.root && (is_answer || tree.label < route.label) {
                route.set_label(tree.label);
                links.enqueue_record(link, Record::Tree(index, TreeRecord::Label(tree.label)));
            }
        }
        // This also restores the order if the parent's label has fallen because it lost and regained the root.
        if let Some(parent) = tree.parent {
            self.request_label(links, index, parent, required_label);
        }
    }
}
