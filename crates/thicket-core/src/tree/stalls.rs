//! Spreads the news that a path from the root is stalled by a silent link or a long queue, and moves around the stall.
//!
//! A `Summary` describes the usual delay of a path and can wait for airtime. A stall is large and brief, so it has a short
//! record of its own that is sent at once. Every node below the stall can then use its spare links in the same seconds.

use super::tuning::*;
use super::{Action, Forest};
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Record, STALL_LEVEL_COUNT};

pub(super) fn decode_stall_s(level: u8) -> f64 {
    if level == 0 { 0.0 } else { FIRST_STALL_S * f64::from(1 << (level - 1)) }
}

/// Changes `level` only when `stall_s` is near another level, so that a steady queue causes no records.
fn update_level(mut level: u8, stall_s: f64) -> u8 {
    while level + 1 < STALL_LEVEL_COUNT && stall_s >= STALL_ENTRY_SHARE * decode_stall_s(level + 1) {
        level += 1;
    }
    while level > 0 && stall_s < STALL_EXIT_SHARE * decode_stall_s(level) {
        level -= 1;
    }
    level
}

impl Forest {
    /// Returns the stall on the path from the root of tree `index` through the neighbour on `link`.
    pub(super) fn get_stall_s(&self, index: usize, link: LinkId) -> f64 {
        let neighbor = &self.neighbors[&link];
        decode_stall_s(neighbor.routes[index].stall_level).max(neighbor.estimate_stall_s())
    }

    pub fn handle_stall(&mut self, link: LinkId, trees: u32, level: u8) {
        let Some(neighbor) = self.neighbors.get_mut(&link) else { return };
        for (index, route) in neighbor.routes.iter_mut().enumerate() {
            if trees >> index & 1 == 1 {
                route.stall_level = level;
            }
        }
        self.stale_trees |= trees;
    }

    /// Moves the trees whose path is stalled to other neighbours, the most useful move first, while any is useful.
    pub(super) fn leave_stalled_parents(&mut self, now: Instant) {
        loop {
            let is_stalled = |&index: &usize| {
                let tree = &self.trees[index];
                tree.parent.is_some_and(|parent| {
                    let is_silent = self.neighbors[&parent].silent_since.is_some();
                    self.get_stall_s(index, parent) > 0.0
                        && (is_silent || now >= tree.hold_until && self.may_move(now, index))
                })
            };
            let stalled: Vec<_> = (0..self.trees.len()).filter(is_stalled).collect();
            if stalled.is_empty() {
                return;
            }
            let (loads, mut best) = (self.compute_loads(), None);
            for index in stalled {
                let Some(current) = self.estimate_current_parent(&loads, index) else { continue };
                let mut moves = self.list_moves(&loads, index, &current, MIN_RELATIVE_GAIN);
                let stall_s = self.trees[index].parent.map_or(0.0, |parent| self.get_stall_s(index, parent));
                moves.retain(|(_, target)| self.get_stall_s(index, *target) < MAX_STALL_RATIO * stall_s);
                if let Some(&(_, target)) = moves.first().filter(|(_, target)| !self.is_feasible(index, *target)) {
                    self.request_feasibility(index, target);
                }
                let feasible = moves.into_iter().find(|&(_, target)| self.is_feasible(index, target));
                if let Some((gain, target)) = feasible.filter(|(gain, _)| best.is_none_or(|(best, _, _)| *gain > best))
                {
                    best = Some((gain, index, target));
                }
            }
            let Some((_, index, target)) = best else { return };
            let tree = &mut self.trees[index];
            (tree.parent, tree.hold_until) = (Some(target), now.add_seconds(HOLD_S));
            tree.attachment.record_move(self.traffic.last_message_at);
            self.repair_count += 1;
            self.stale_trees |= 1 << index;
        }
    }

    pub(super) fn advertise_stalls(&mut self, now: Instant) {
        let get_own_stall_s =
            |index: usize| self.trees[index].parent.map_or(0.0, |parent| self.get_stall_s(index, parent));
        let stalls_s: smallvec::SmallVec<[f64; 16]> = (0..self.trees.len()).map(get_own_stall_s).collect();
        // In a general overload a move only shifts a queue, and costs bytes.
        let queue_factor = QUEUE_STALL_FACTOR * (1.0 - self.delayed_share / MAX_QUEUE_STALL_DELAYED_SHARE).max(0.0);
        for (&link, neighbor) in self.neighbors.iter_mut() {
            if neighbor.silent_since.is_some() || now < neighbor.next_stall_at {
                continue;
            }
            let (profile, mut trees_by_level) = (&self.links[&link], [0; STALL_LEVEL_COUNT as usize]);
            let queue_stall_s = if profile.is_half_duplex { 0.0 } else { queue_factor * profile.drain_s };
            for (index, route) in
                neighbor.advertised_routes.iter_mut().enumerate().filter(|(_, route)| route.root.is_some())
            {
                let level = update_level(route.stall_level, stalls_s[index].max(queue_stall_s));
                if std::mem::replace(&mut route.stall_level, level) != level {
                    trees_by_level[usize::from(level)] |= 1 << index;
                }
            }
            for (level, trees) in (0..).zip(trees_by_level).filter(|&(_, trees)| trees != 0) {
                neighbor.next_stall_at =
                    neighbor.next_stall_at.max(now).add_seconds(STALL_BITS / (STALL_BUDGET * profile.sustained_bps));
                self.actions.push(Action::Send(link, Record::Stall { trees, level }));
            }
        }
    }
}
