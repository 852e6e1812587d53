//! Decides what a silent link means for the trees.
//!
//! Most silences are fades, which end sooner than a change of parent pays off. So both ends keep a silent link in their
//! trees, and its expected remaining silence counts as delay. The child leaves it for a neighbour that is then cheaper and
//! can carry the traffic. Only a silence that outlasts the link's usual fades removes the link from all trees.
//!
//! A parent cannot hear the `Prune` of a child that has left. The node at which the child's old and new paths meet sends a
//! `Moved` down the old one, so that the parent looks for the child's messages in the new direction.

use super::tuning::*;
use super::{ALL_TREES, Action, Forest};
use crate::message::{LinkId, ServerId};
use crate::time::Instant;
use crate::wire::control::{Record, TreeRecord};

impl Forest {
    /// Returns the delay that stands for the outages to come, while `link` is not silent.
    pub(super) fn estimate_outage_delay_s(&self, link: LinkId) -> f64 {
        let wait_s = self.get_priced_outage_share(link) * self.links[&link].mean_outage_s;
        OUTAGE_DELAY_FACTOR * (wait_s - IGNORED_OUTAGE_WAIT_S).max(0.0)
    }

    /// Records that the peer on `link` has not answered for `silence_s`, or 0 if no answer is overdue. It `is_unresponsive`
    /// if random loss cannot explain that.
    pub fn set_silence(&mut self, now: Instant, link: LinkId, silence_s: f64, is_unresponsive: bool) {
        let Some(neighbor) = self.neighbors.get_mut(&link) else { return };
        if silence_s == 0.0 && !is_unresponsive {
            if neighbor.silent_since.take().is_some() {
                (neighbor.remaining_silence_s, neighbor.heard_again_at) = (0.0, now);
                self.set_usable(now, link, true);
                self.stale_trees = ALL_TREES;
            }
            return;
        }
        if neighbor.silent_since.is_none() {
            self.stale_trees = ALL_TREES;
        }
        let silence_s = now.get_seconds_since(
            *neighbor
                .silent_since
                .get_or_insert(Instant::from_micros(now.as_micros().saturating_sub((silence_s * 1e6) as u64))),
        );
        let profile = &self.links[&link];
        // On an idle link, two lost frames already make a long silence, and nothing waits for its end.
        let has_traffic =
            self.traffic.last_message_at.is_some_and(|time| now.get_seconds_since(time) < silence_s + QUIET_TIMEOUT_S);
        neighbor.remaining_silence_s =
            if has_traffic || is_unresponsive { silence_s.max(profile.mean_outage_s) } else { 0.0 };
        let timeout_s = if profile.outage_share > MIN_FADING_SHARE {
            (FADE_TIMEOUT_OUTAGES * profile.mean_outage_s).clamp(MIN_FADE_TIMEOUT_S, MAX_FADE_TIMEOUT_S)
        } else {
            STEADY_LINK_TIMEOUT_S
        };
        if is_unresponsive && silence_s >= timeout_s {
            self.set_usable(now, link, false);
        } else if neighbor.is_usable {
            for index in 0..self.trees.len() {
                let tree = &self.trees[index];
                if !tree.list_parents().contains(&link) {
                    continue;
                }
                // Without the root no other path can be better, so nothing but an election helps if it is dead.
                let is_root_lost =
                    is_unresponsive && tree.root.is_some_and(|root| root.server == self.neighbors[&link].server);
                if is_root_lost || tree.previous_parent.is_some() {
                    self.abandon_link(now, index, link);
                }
                self.stale_trees |= 1 << index;
            }
        }
    }

    /// Tells each child whose subtree still lists one of `servers` that the child on `link` has just added it.
    pub(super) fn report_moved_servers(&mut self, now: Instant, link: LinkId, index: usize, servers: &[ServerId]) {
        let children = &self.trees[index].children;
        let added = servers.iter().filter(|&&server| children[&link].interest.contains_server(server));
        let others = children.iter().filter(|(other, _)| **other != link);
        let stale: Vec<_> = others
            .filter_map(|(&other, child)| {
                Some((other, *added.clone().find(|&&server| child.interest.contains_server(server))?))
            })
            .collect();
        for (other, server) in stale {
            self.mark_moved(now, other, index, server);
        }
    }

    /// Passes a `Moved` from the parent on toward the old position of `server`.
    pub(super) fn handle_moved(&mut self, now: Instant, index: usize, server: ServerId) {
        let holder = self.trees[index].children.iter().find(|(_, child)| child.interest.contains_server(server));
        if let Some((&link, _)) = holder {
            self.mark_moved(now, link, index, server);
        }
    }

    fn mark_moved(&mut self, now: Instant, link: LinkId, index: usize, server: ServerId) {
        self.trees[index].children.entry(link).and_modify(|child| child.moved_server = Some((server, now)));
        if self.neighbors[&link].server != server && self.neighbors[&link].is_usable {
            self.actions.push(Action::Send(link, Record::Tree(index, TreeRecord::Moved(server))));
        }
    }

    /// Detaches each silent child from whose subtree a server has moved, until the child can have corrected its interest.
    pub(super) fn update_detached_children(&mut self, now: Instant, index: usize) {
        for (link, child) in self.trees[index].children.iter_mut() {
            let (neighbor, interest) = (&self.neighbors[link], &child.interest);
            let is_silent = neighbor.silent_since.is_some();
            child.moved_server.take_if(|&mut (server, time)| {
                let age_s = now.get_seconds_since(time.max(neighbor.heard_again_at));
                !interest.contains_server(server) || !is_silent && age_s >= MOVED_TIMEOUT_S
            });
            let is_detached = child.moved_server.is_some() && (is_silent || child.is_detached);
            self.changed_trees |=
                u32::from(std::mem::replace(&mut child.is_detached, is_detached) != is_detached) << index;
        }
    }
}
