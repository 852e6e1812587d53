//! Keeps a node attached to the best root: repair after a lost parent, and the merging of trees.
//!
//! A node never grafts onto a server of its own subtree, and it leaves its parent if it finds itself in a child's
//! subtree, so a loop is rare and short. A route to a root that the node has lost may be stale. It is used only if it
//! is shorter than the lost one, if the root itself offers it, or after the root has answered a `Verify` along it. An orphan that still has that
//! root also needs a feasible parent; see `feasibility`.

use smallvec::SmallVec;

use super::election::{compare_roots, compute_root_key};
use super::feasibility::compute_initial_rank;
use super::tuning::*;
use super::{Action, Forest, LinkList};
use crate::message::{LinkId, ServerId};
use crate::time::Instant;
use crate::wire::control::{Record, Root, TreeRecord};

#[derive(Default)]
pub struct Attachment {
    pub check_at: Instant,
    /// When the node last lost its parent or its root.
    pub(super) detached_at: Instant,
    pub(super) lost_roots: SmallVec<[ServerId; 4]>,
    /// The former parent for which the tree waits, and until when; see `reattachment`.
    pub(super) awaited_parent: Option<(LinkId, Instant)>,
    in_own_subtree_since: Option<Instant>,
    /// While the parent has not acknowledged the `Graft`: its link, the position that it has acknowledged, and since when.
    graft_wait: Option<(LinkId, u64, Instant)>,
    pub(super) had_majority_at: Instant,
    pub(super) majority_loss_count: u32,
    /// The time of a live message, and the number of voluntary moves between it and the next one.
    idle_moves: (Option<Instant>, u32),
    /// The links whose `Verify` is unanswered, and the parent to which it was passed on.
    verifying_peers: LinkList,
    forwarded_to: Option<LinkId>,
    /// When this node sent its own `Verify` on a link, and when a link answered with a `Confirm`.
    verifications: SmallVec<[(LinkId, Instant); 2]>,
    confirmations: SmallVec<[(LinkId, Instant); 2]>,
    /// The links that sent a `Confirm` since `answer_verifications` last ran, which may be at a later `now`.
    new_confirmations: LinkList,
}

impl Attachment {
    pub fn new(now: Instant) -> Self {
        Self { detached_at: now, ..Self::default() }
    }

    /// `traffic_at` is when the node last saw a live message.
    pub fn record_move(&mut self, traffic_at: Option<Instant>) {
        self.idle_moves = (traffic_at, if self.idle_moves.0 == traffic_at { self.idle_moves.1 + 1 } else { 1 });
    }

    pub fn record_verify(&mut self, link: LinkId) {
        if !self.verifying_peers.contains(&link) {
            self.verifying_peers.push(link);
        }
    }

    pub fn record_confirm(&mut self, now: Instant, link: LinkId) {
        self.verifications.retain(|(other, _)| *other != link);
        self.confirmations.retain(|(other, _)| *other != link);
        self.confirmations.push((link, now));
        self.new_confirmations.push(link);
        self.forwarded_to.take_if(|parent| *parent == link);
    }

    fn record_loss(&mut self, now: Instant, root: Option<Root>) {
        let Some(root) = root else { return };
        self.lost_roots.retain(|server| *server != root.server);
        self.lost_roots.truncate(MAX_LOST_ROOTS - 1);
        self.lost_roots.insert(0, root.server);
        self.detached_at = now;
        self.confirmations.clear();
        self.new_confirmations.clear();
    }
}

/// A neighbour that could be the parent.
pub(super) struct Candidate {
    pub link: LinkId,
    pub root: Root,
    pub depth: u32,
}

impl Forest {
    /// Stops using `link` as a parent in one tree.
    pub(super) fn abandon_link(&mut self, now: Instant, index: usize, link: LinkId) {
        let tree = &mut self.trees[index];
        tree.previous_parent.take_if(|(previous, _)| *previous == link);
        tree.attachment.forwarded_to.take_if(|parent| *parent == link);
        // The control stream is reliable, so a `Verify` is repeated only after its link has failed.
        tree.attachment.verifications.retain(|(other, _)| *other != link);
        if tree.parent == Some(link) {
            tree.parent = tree.previous_parent.take().map(|(previous, _)| previous);
            if tree.parent.is_none() {
                self.repair_count += 1;
                tree.attachment.record_loss(now, tree.root);
            }
        }
    }

    pub(super) fn may_move(&self, now: Instant, index: usize) -> bool {
        let tree = &self.trees[index];
        tree.previous_parent.is_none()
            && tree.parent.is_none_or(|parent| self.neighbors[&parent].silent_since.is_none())
            && tree.attachment.in_own_subtree_since.is_none()
            && tree.attachment.idle_moves != (self.get_traffic_time(), MAX_IDLE_MOVES)
            && self.is_active(now, index)
    }

    /// Returns whether a message, or a change of a neighbour or of the tree, is less than [`IDLE_MOVE_TIMEOUT_S`] old.
    pub(super) fn is_active(&self, now: Instant, index: usize) -> bool {
        let (attachment, traffic_at) = (&self.trees[index].attachment, self.get_traffic_time());
        let neighbor_times = self.neighbors.values().map(|neighbor| neighbor.changed_at);
        let mut change_times = traffic_at.into_iter().chain([attachment.detached_at]).chain(neighbor_times);
        change_times.any(|time| now.get_seconds_since(time) < IDLE_MOVE_TIMEOUT_S)
    }

    pub(super) fn list_candidates(&self, index: usize) -> impl Iterator<Item = Candidate> {
        let tree = &self.trees[index];
        self.neighbors.iter().filter_map(move |(&link, neighbor)| {
            let (root, summary) = (neighbor.routes[index].root?, neighbor.routes[index].summary?);
            let is_outside = root.server != self.server && !tree.interest.contains_server(neighbor.server);
            let is_working =
                neighbor.silent_since.is_none() && neighbor.acknowledged_position >= neighbor.overdue_position;
            (is_working && is_outside && tree.parent != Some(link)).then_some(Candidate {
                link,
                root,
                depth: summary.depth,
            })
        })
    }

    pub(super) fn is_root(&self, index: usize) -> bool {
        self.trees[index].root.is_some_and(|root| root.server == self.server)
    }

    pub(super) fn update_attachment(&mut self, now: Instant, index: usize) {
        if self.awaits_resumption(index) {
            self.trees[index].attachment.check_at = now.add_seconds(STABLE_CHECK_INTERVAL_S);
            return;
        }
        let tree = &mut self.trees[index];
        if let Some((previous, _)) = tree.previous_parent.take_if(|(_, deadline)| *deadline <= now)
            && tree.parent.is_some_and(|parent| self.neighbors[&parent].acknowledged_position < tree.graft_position)
        {
            tree.previous_parent = Some((previous, now.add_seconds(CHECK_INTERVAL_S)));
        }
        tree.attachment.confirmations.retain(|(_, time)| now.get_seconds_since(*time) < CONFIRMATION_LIFETIME_S);

        self.update_awaited_parent(now, index);
        self.leave_unresponsive_parent(now, index);
        self.break_loop(now, index);
        self.inherit_root(now, index);
        self.leave_replaced_root(now, index);
        let has_candidates = self.attach_to_better_root(now, index) && !self.is_lost_root_dead(index);
        let is_root = self.is_root(index);
        let tree = &mut self.trees[index];
        let detached_s = now.get_seconds_since(tree.attachment.detached_at);
        let awaits_parent = tree.attachment.awaited_parent.is_some();
        if tree.parent.is_none() && !is_root && !awaits_parent && (!has_candidates || detached_s >= VERIFY_TIMEOUT_S) {
            tree.root = None;
        }
        let awaits_deferred_route = has_candidates && tree.root.is_none() && self.is_starting(now);
        if !awaits_deferred_route {
            self.run_election(now, index);
        }

        let has_deferred_parent = has_candidates && self.is_returning(now);
        let (is_root, tree) = (self.is_root(index), &mut self.trees[index]);
        let is_stable =
            tree.root.is_some() && (is_root || tree.parent.is_some()) && tree.attachment.in_own_subtree_since.is_none();
        let interval_s = if is_stable && !has_deferred_parent { STABLE_CHECK_INTERVAL_S } else { CHECK_INTERVAL_S };
        tree.attachment.check_at =
            now.add_seconds(interval_s).min(tree.previous_parent.map_or(Instant::NEVER, |(_, deadline)| deadline));
    }

    /// A spent allowance or heavy loss can stop a link's records for hours without making it silent. The subtree is outside the tree until
    /// its `Graft` arrives, so it leaves such a parent if it has another route.
    fn leave_unresponsive_parent(&mut self, now: Instant, index: usize) {
        let tree = &mut self.trees[index];
        let parent = tree.parent.map(|link| (link, self.neighbors[&link].acknowledged_position));
        let parent = parent.filter(|&(link, position)| position < tree.graft_position && !self.links[&link].is_mailbox);
        let wait = &mut tree.attachment.graft_wait;
        let previous = wait.filter(|&(link, position, _)| parent == Some((link, position)));
        *wait = previous.or(parent.map(|(link, position)| (link, position, now)));
        let Some((link, _, since)) = *wait else { return };
        let (root, graft_position) = (tree.root, tree.graft_position);
        if now.get_seconds_since(since) >= GRAFT_TIMEOUT_S
            && graft_position < u64::MAX
            && self.list_candidates(index).any(|candidate| Some(candidate.root) == root)
        {
            self.neighbors.entry(link).and_modify(|neighbor| neighbor.overdue_position = graft_position);
            self.abandon_link(now, index, link);
        }
    }

    fn break_loop(&mut self, now: Instant, index: usize) {
        let is_in_own_subtree = self.is_in_own_subtree(index);
        let tree = &mut self.trees[index];
        if let Some((previous, _)) = tree.previous_parent.take_if(|_| is_in_own_subtree) {
            tree.parent = Some(previous);
        }
        let since = &mut tree.attachment.in_own_subtree_since;
        *since = (is_in_own_subtree && tree.parent.is_some()).then(|| since.unwrap_or(now));
        if since.take_if(|since| now.get_seconds_since(*since) >= LOOP_TIMEOUT_S).is_some() {
            tree.list_parents().into_iter().for_each(|link| self.abandon_link(now, index, link));
        }
    }

    /// Returns whether the root that this node lost last is a silent neighbour, and all other routes have an outage too.
    pub(super) fn is_lost_root_dead(&self, index: usize) -> bool {
        let Some(&root) = self.trees[index].attachment.lost_roots.first() else { return false };
        self.neighbors.values().any(|neighbor| neighbor.server == root && neighbor.silent_since.is_some())
            && self.list_candidates(index).all(|candidate| self.has_outage(index, candidate.link))
    }

    /// Leaves a parent whose path has an outage, if a neighbour's working path leads to another root with a majority.
    /// A thin link takes minutes to declare a dead root unresponsive, and until then that root would outrank its successor.
    fn leave_replaced_root(&mut self, now: Instant, index: usize) {
        let tree = &self.trees[index];
        let Some(root) = tree.root.filter(|_| tree.parent.is_some_and(|parent| self.has_outage(index, parent))) else {
            return;
        };
        let is_successor = |candidate: Candidate| {
            candidate.root.has_majority
                && candidate.root.server != root.server
                && !tree.attachment.lost_roots.contains(&candidate.root.server)
                && !self.has_outage(index, candidate.link)
        };
        if self.list_candidates(index).any(is_successor) {
            tree.list_parents().into_iter().for_each(|link| self.abandon_link(now, index, link));
        }
    }

    fn inherit_root(&mut self, now: Instant, index: usize) {
        let tree = &mut self.trees[index];
        let Some(parent) = tree.parent else { return };
        let route = self.neighbors[&parent].routes[index];
        // A parent that is a child, or that leads to this node, is the start of a loop.
        if tree.children.contains_key(&parent) || route.root.is_some_and(|root| root.server == self.server) {
            self.abandon_link(now, index, parent);
            return self.inherit_root(now, index);
        }
        let root_order = compare_roots(route.root, tree.root, index);
        if root_order.is_lt() {
            tree.attachment.record_loss(now, tree.root);
        }
        if root_order.is_ne() {
            tree.rank = compute_initial_rank(&self.links[&parent], route.rank);
        }
        tree.root = route.root;
        tree.depth = route.summary.map_or(tree.depth, |summary| summary.depth.saturating_add(1));
    }

    /// Grafts onto a neighbour with a better root, or asks it to verify its route. Returns whether there is one.
    fn attach_to_better_root(&mut self, now: Instant, index: usize) -> bool {
        let tree = &self.trees[index];
        let is_orphan = tree.parent.is_none() && !self.is_root(index);
        let own_root = tree.root.filter(|_| !is_orphan);
        let mut candidates: Vec<_> = self
            .list_candidates(index)
            .filter(|candidate| compare_roots(Some(candidate.root), own_root, index).is_gt())
            .collect();
        if candidates.is_empty() {
            return false;
        }
        let loads = self.compute_loads();
        candidates.retain(|candidate| !self.is_deferred(now, &loads, candidate.link));
        candidates.retain(|candidate| !self.awaits_former_parent(now, index, candidate));
        candidates.retain(|candidate| !self.is_passed_over(index, candidate));
        candidates.sort_by_cached_key(|candidate| {
            let cost = self.estimate_parent(&loads, index, candidate.link).cost;
            (std::cmp::Reverse(compute_root_key(candidate.root, index)), cost.to_bits())
        });
        let has_same_root = |candidate: &Candidate| tree.root.is_some_and(|root| root.server == candidate.root.server);
        let is_infeasible =
            |candidate: &Candidate| has_same_root(candidate) && !self.is_feasible(index, candidate.link);
        let is_trusted = |candidate: &Candidate| {
            is_orphan
                && has_same_root(candidate)
                && candidate.depth < tree.depth
                && !self.has_outage(index, candidate.link)
                || !tree.attachment.lost_roots.contains(&candidate.root.server)
                || self.neighbors[&candidate.link].server == candidate.root.server
                || tree.attachment.confirmations.iter().any(|(link, _)| *link == candidate.link)
        };
        let trusted_index = candidates.iter().position(|candidate| is_trusted(candidate) && !is_infeasible(candidate));
        let preferred = &candidates[..trusted_index.unwrap_or(candidates.len())];
        let infeasible = preferred.iter().filter(|candidate| is_infeasible(candidate));
        for link in infeasible.map(|candidate| candidate.link).collect::<LinkList>() {
            self.request_feasibility(index, link);
        }

        let mut is_waiting = false;
        for candidate in preferred {
            let may_be_confirmed = !self.has_outage(index, candidate.link);
            let verifications = &mut self.trees[index].attachment.verifications;
            let sent_at = verifications.iter().find(|(link, _)| *link == candidate.link).map(|(_, time)| *time);
            if sent_at.is_none() {
                verifications.push((candidate.link, now));
                self.actions.push(Action::Send(candidate.link, Record::Tree(index, TreeRecord::Verify)));
            }
            is_waiting |= may_be_confirmed && now.get_seconds_since(sent_at.unwrap_or(now)) < VERIFY_TIMEOUT_S / 2.0;
        }
        if let Some(trusted_index) = trusted_index.filter(|_| !is_waiting || !is_orphan) {
            let (link, tree) = (candidates[trusted_index].link, &mut self.trees[index]);
            // The old parent is next to switch. Passing it the fresh `Confirm` saves a round trip to the root for each hop.
            if let Some(old_parent) = tree.parent.filter(|_| tree.attachment.new_confirmations.contains(&link)) {
                tree.attachment.record_verify(old_parent);
            }
            (tree.parent, tree.previous_parent) = (Some(link), None);
            self.inherit_root(now, index);
        }
        true
    }

    pub(super) fn answer_verifications(&mut self, index: usize) {
        let (is_root, tree) = (self.is_root(index), &mut self.trees[index]);
        let attachment = &mut tree.attachment;
        let new_confirmations = std::mem::take(&mut attachment.new_confirmations);
        if is_root || tree.parent.is_some_and(|parent| new_confirmations.contains(&parent)) {
            attachment.forwarded_to = None;
            for link in attachment.verifying_peers.drain(..).filter(|link| self.neighbors.contains_key(link)) {
                self.actions.push(Action::Send(link, Record::Tree(index, TreeRecord::Confirm)));
            }
        } else if let Some(parent) = tree.parent.filter(|_| !attachment.verifying_peers.is_empty())
            && attachment.forwarded_to.replace(parent) != Some(parent)
        {
            self.actions.push(Action::Send(parent, Record::Tree(index, TreeRecord::Verify)));
        }
    }
}
