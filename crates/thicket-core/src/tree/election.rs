//! Orders the roots of a tree, and decides when this node claims to be one.

use std::cmp::Ordering;

use super::Forest;
use super::tuning::*;
use crate::config::{Budget, Config};
use crate::message::ServerId;
use crate::time::Instant;
use crate::wire::control::Root;
use crate::wire::net_frame::{Path, PathRank};

/// Returns the rate that a link or modem of `bps` has as a root, which receives every message of its tree.
pub(super) fn get_root_bps(bps: f64, budget: Option<Budget>) -> f64 {
    let mean_bps = budget.map_or(bps, |budget| 8.0 * budget.bytes as f64 / budget.window.as_secs_f64());
    mean_bps.clamp(MIN_METERED_ROOT_SHARE * bps, bps)
}

/// Returns twice the binary logarithm of the node's total link rate, within its budgets.
pub fn compute_capacity_class(config: &Config) -> u8 {
    let sum_rates = |modem| {
        let links = config.links.iter().filter(|link| link.modem == modem && link.mailbox.is_none());
        links.map(|link| get_root_bps(link.bps, link.budget)).sum::<f64>()
    };
    let modems = config.modems.iter().enumerate();
    let shared_bps: f64 =
        modems.map(|(index, modem)| get_root_bps(modem.bps, modem.budget).min(sum_rates(Some(index)))).sum();
    ((f64::from(CLASSES_PER_DOUBLING) * (shared_bps + sum_rates(None)).log2()) as u8).min(MAX_CAPACITY_CLASS)
}

/// Returns a pseudorandom number that all servers compute alike.
pub(super) fn hash_server(server: ServerId, tree: usize) -> u32 {
    let seed = u32::from(server.0) << 8 | tree as u32 | 1 << 31;
    [0x7feb_352d, 0x846c_a68b].into_iter().fold(seed, |hash, multiplier| (hash ^ hash >> 15).wrapping_mul(multiplier))
}

/// Orders the candidates for a root so that each wins with a probability that grows with the 16th power of its
/// capacity, and independently in each tree.
fn compute_priority(root: Root, tree: usize) -> (u32, u32) {
    let hash = hash_server(root.server, tree);
    (PRIORITY_STEPS_PER_CLASS * u32::from(root.capacity_class) + hash.leading_zeros(), hash)
}

/// Returns a key that is greater for a better root.
pub(super) fn compute_root_key(root: Root, tree: usize) -> (bool, Option<PathRank>, bool, (u32, u32)) {
    let (is_top, uplink_rank) = (root.uplink.is_none(), root.uplink.map(Path::get_rank));
    (is_top && root.has_founder_majority, uplink_rank, is_top && root.has_majority, compute_priority(root, tree))
}

pub(super) fn compare_roots(left: Option<Root>, right: Option<Root>, tree: usize) -> Ordering {
    if left.map(|root| root.server) == right.map(|root| root.server) {
        return Ordering::Equal;
    }
    let get_key = |root| compute_root_key(root, tree);
    left.map(get_key).cmp(&right.map(get_key))
}

impl Forest {
    /// Makes this node the root if it has been without one for long enough, or if it has twice the root's capacity.
    pub(super) fn run_election(&mut self, now: Instant, index: usize) {
        self.reclaim_root(now, index);
        let planned_root = self.federation.get_layout().map(|layout| ServerId(layout.roots[index]));
        let capacity_class = if planned_root == Some(self.server) { PLANNED_ROOT_CLASS } else { self.capacity_class };
        let has_minority_messages = self.fetches_for_minority(index) && self.is_in_minority();
        let capacity_class = capacity_class.max(if has_minority_messages { MINORITY_ROOT_CLASS } else { 0 });
        let capacity_class = self.probation.reduce_class(capacity_class);
        let mut claim = Root { uplink: self.uplink, ..Root::new(self.server, capacity_class) };
        let may_replace_root = self.trees[index].root.is_some_and(|root| self.may_replace_root(now, root));
        let verify_timeout_s = if self.is_lost_root_dead(index) { 0.0 } else { VERIFY_TIMEOUT_S };
        let (is_root, tree) = (self.is_root(index), &mut self.trees[index]);
        let attachment = &mut tree.attachment;
        match tree.root {
            _ if let Some(path) = self.uplink => {
                claim.has_majority =
                    path.has_majority || super::is_majority(tree.interest.count_servers(), self.server_count);
                if !is_root && compare_roots(tree.root, Some(claim), index).is_gt() {
                    return;
                }
            }
            Some(root) if root.uplink.is_some() && !is_root => return,
            Some(root) if is_root => {
                // A single server is never a majority.
                let has_majority = super::is_majority(tree.interest.count_servers(), self.server_count);
                if has_majority {
                    attachment.had_majority_at = now;
                }
                // In a slow tree, the news of a lost majority drives subtrees away just as the root regains it.
                let timeout_s = MAJORITY_TIMEOUT_S
                    * f64::from(1 << attachment.majority_loss_count.min(MAX_MAJORITY_TIMEOUT_DOUBLINGS));
                let root = Root { has_majority: root.has_majority && root.uplink.is_none(), ..root };
                claim.has_majority =
                    has_majority || root.has_majority && now.get_seconds_since(attachment.had_majority_at) < timeout_s;
                let founder_count = self.federation.get_founder_count();
                claim.has_founder_majority = match has_majority {
                    true => super::is_majority(tree.interest.count_servers_below(founder_count), founder_count),
                    false => claim.has_majority && root.has_founder_majority,
                };
                attachment.majority_loss_count += u32::from(root.has_majority && !claim.has_majority);
            }
            Some(root)
                if claim.capacity_class >= root.capacity_class + CLASSES_PER_DOUBLING
                    && may_replace_root
                    && compute_priority(claim, index) > compute_priority(root, index) =>
            {
                (claim.has_majority, claim.has_founder_majority) = (root.has_majority, root.has_founder_majority);
                attachment.had_majority_at = now;
            }
            Some(_) => return,
            None => {
                // The better candidates claim first, so that most nodes never do. A lost root may yet be confirmed.
                let priority_deficit = IMMEDIATE_CLAIM_PRIORITY.saturating_sub(compute_priority(claim, index).0);
                let delay_s = if attachment.lost_roots.is_empty() {
                    match planned_root {
                        Some(root) if root != self.server => PLANNED_ROOT_TIMEOUT_S,
                        _ if self.probation.has_restarted => RESTARTED_CLAIM_DELAY_S,
                        _ => 0.0,
                    }
                } else {
                    verify_timeout_s
                        + (LOST_ROOT_DELAY_S
                            * f64::from(priority_deficit.saturating_sub(LOST_ROOT_EXEMPT_PRIORITY_STEPS)))
                        .min(MAX_LOST_ROOT_DELAY_S)
                } + CLAIM_DELAY_S * f64::from(priority_deficit).sqrt();
                if now.get_seconds_since(attachment.detached_at) < delay_s {
                    return;
                }
            }
        }
        if !is_root {
            tree.rank = ROOT_RANK;
        }
        (tree.root, tree.parent, tree.previous_parent, tree.depth) = (Some(claim), None, None, 0);
    }
}
