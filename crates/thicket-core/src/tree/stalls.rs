//! Spreads the news that a path from the root is stalled by a silent link or a long queue, and moves around the stall.
//!
//! A `Summary` describes the usual delay of a path and can wait for airtime. A stall is large and brief, so it has a short
//! record of its own that is sent at once. Every node below the stall can then use its spare links in the same seconds.
//!
//! Hubs notice a dead relay first, and soon find another path over their fast links. Their slower neighbours would leave them meanwhile,
//! often for a path through that same relay, so a hub reports an outage to those only once it has lasted.
//!
//! When relays return, the news reaches a group of camps over one link first, and the whole group would move behind that link seconds
//! before its own paths work again. So the end of a stall says whether the path has recovered by itself, and such a path attracts nobody at first.

use smallvec::SmallVec;

use super::tuning::*;
use super::{Action, Forest, LinkList};
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::{Record, STALL_LEVEL_COUNT, Stall};

fn decode_stall_s(level: u8) -> f64 {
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
        let failover_s = match self.links[&link].is_dedicated() {
            true if neighbor.remaining_silence_s > 0.0 && self.has_short_fades(link) => SHORT_FADE_FAILOVER_S,
            true => DEDICATED_FAILOVER_S,
            false => FAILOVER_S,
        };
        let silence_stall_s = SILENCE_STALL_FACTOR * (neighbor.remaining_silence_s - failover_s);
        decode_stall_s(neighbor.routes[index].stall.level).max(silence_stall_s)
    }

    /// Returns whether a silent link stalls the path from the root of tree `index` through the neighbour on `link`.
    pub(super) fn has_outage(&self, index: usize, link: LinkId) -> bool {
        let neighbor = &self.neighbors[&link];
        neighbor.routes[index].stall.is_outage || neighbor.remaining_silence_s > 0.0
    }

    /// Returns the length of the outage that stalls this node's path in tree `index`, or 0.
    fn estimate_path_outage_s(&self, index: usize) -> f64 {
        let Some(neighbor) = self.trees[index].parent.map(|parent| &self.neighbors[&parent]) else { return 0.0 };
        let Stall { level, is_outage } = neighbor.routes[index].stall;
        let upstream_s = if is_outage { FAILOVER_S + decode_stall_s(level) / SILENCE_STALL_FACTOR } else { 0.0 };
        upstream_s.max(neighbor.remaining_silence_s)
    }

    /// Returns the queueing delay on this node's paths that their recent outages can explain. It is no sign of an overload.
    pub fn get_outage_backlog_s(&self, now: Instant) -> f64 {
        let (backlog_s, updated_at) = self.outage_backlog;
        (backlog_s - OUTAGE_BACKLOG_DECAY * now.get_seconds_since(updated_at)).max(0.0)
    }

    pub fn handle_stall(&mut self, now: Instant, link: LinkId, trees: u32, stall: Stall) {
        let Some(neighbor) = self.neighbors.get_mut(&link) else { return };
        for (index, route) in neighbor.routes.iter_mut().enumerate() {
            if trees >> index & 1 == 1 {
                route.stall = if stall.level == 0 { Stall::default() } else { stall };
                if stall == Stall::RECOVERY {
                    neighbor.recovery_end_times[index] = now.add_seconds(RECOVERY_S);
                }
            }
        }
        self.stale_trees |= trees;
    }

    /// Returns whether an outage that has just ended in tree `index` did so without a move of this node or of an ancestor.
    fn has_recovered(&self, now: Instant, index: usize) -> bool {
        self.trees[index].parent.map(|parent| &self.neighbors[&parent]).is_none_or(|parent| {
            now < parent.recovery_end_times[index].max(parent.heard_again_at.add_seconds(RECOVERY_S))
        })
    }

    /// Moves the trees whose path is stalled to other neighbours, the most useful move first, while any is useful.
    ///
    /// See [`MAX_BULK_MOVE_LOG_COUNT`] for a stall that a queue causes.
    pub(super) fn leave_stalled_parents(&mut self, now: Instant) {
        let outage_s = (0..self.trees.len()).map(|index| self.estimate_path_outage_s(index)).fold(0.0, f64::max);
        self.outage_backlog = (self.get_outage_backlog_s(now).max(OUTAGE_BACKLOG_FACTOR * outage_s), now);
        loop {
            let is_stalled = |&index: &usize| {
                let tree = &self.trees[index];
                tree.parent.is_some_and(|parent| {
                    let is_silent = self.neighbors[&parent].silent_since.is_some();
                    self.get_stall_s(index, parent) > 0.0
                        && (self.has_outage(index, parent) || self.estimate_tree_log_count() <= MAX_BULK_MOVE_LOG_COUNT)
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
                let parent = self.trees[index].parent.map(|parent| &self.neighbors[&parent]);
                if parent.is_some_and(|parent| parent.routes[index].stall.is_outage) {
                    moves.retain(|(_, target)| now >= self.neighbors[target].recovery_end_times[index]);
                }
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
        let get_own_stall = |index: usize| match self.trees[index].parent {
            Some(parent) => (self.get_stall_s(index, parent), self.estimate_path_outage_s(index) > 0.0),
            None if self.is_root(index) => (0.0, false),
            // The former parent is back, so a move would gain nothing.
            None if self.trees[index].attachment.awaited_parent.is_some() => (0.0, false),
            None => (ORPHAN_STALL_S, true),
        };
        let stalls_s: SmallVec<[(f64, bool); 16]> = (0..self.trees.len()).map(get_own_stall).collect();
        let recoveries: SmallVec<[bool; 16]> =
            (0..self.trees.len()).map(|index| self.has_recovered(now, index)).collect();
        let hub_links = self.links.values().filter(|_| self.capacity_class >= MIN_HUB_CLASS);
        let min_backbone_bps =
            MIN_BACKBONE_RATE_SHARE * hub_links.map(|profile| profile.sustained_bps).fold(0.0, f64::max);
        // In a general overload a move only shifts a queue, and costs bytes.
        let queue_factor = QUEUE_STALL_FACTOR * (1.0 - self.delayed_share / MAX_QUEUE_STALL_DELAYED_SHARE).max(0.0);
        // The queue of a short fade drains by itself.
        let has_queue = |&link: &LinkId| {
            self.links[&link].is_dedicated() && self.links[&link].drain_s > 0.0 && !self.has_short_fades(link)
        };
        let queued_links: LinkList = self.neighbors.keys().copied().filter(has_queue).collect();
        for (&link, neighbor) in self.neighbors.iter_mut() {
            if neighbor.silent_since.is_some() || now < neighbor.next_stall_at || self.links[&link].is_mailbox {
                continue;
            }
            let (profile, mut changes) = (&self.links[&link], SmallVec::<[(u32, Stall); 2]>::new());
            let queue_stall_s = if queued_links.contains(&link) { queue_factor * profile.drain_s } else { 0.0 };
            for (index, route) in
                neighbor.advertised_routes.iter_mut().enumerate().filter(|(_, route)| route.root.is_some())
            {
                let (stall_s, is_outage) = stalls_s[index];
                let is_withheld = is_outage && stall_s < MIN_HUB_STALL_S && profile.sustained_bps < min_backbone_bps;
                let (stall_s, is_outage) = if is_withheld { (0.0, false) } else { (stall_s, is_outage) };
                let level = update_level(route.stall.level, stall_s.max(queue_stall_s));
                let stall = Stall { level, is_outage: is_outage && level > 0 };
                let old = std::mem::replace(&mut route.stall, stall);
                if old != stall {
                    let stall = if level == 0 && old.is_outage && recoveries[index] { Stall::RECOVERY } else { stall };
                    match changes.iter_mut().find(|(_, other)| *other == stall) {
                        Some((trees, _)) => *trees |= 1 << index,
                        None => changes.push((1 << index, stall)),
                    }
                }
            }
            for (trees, stall) in changes {
                neighbor.next_stall_at =
                    neighbor.next_stall_at.max(now).add_seconds(STALL_BITS / (STALL_BUDGET * profile.sustained_bps));
                self.actions.push(Action::Send(link, Record::Stall(trees, stall)));
            }
        }
    }
}
