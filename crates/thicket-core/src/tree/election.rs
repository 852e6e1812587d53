//! Orders the roots of a tree, and decides when this node claims to be one.

use std::cmp::Ordering;

use super::Forest;
use super::attachment::VERIFY_TIMEOUT_S;
use super::labels::ROOT_LABEL;
use crate::config::Config;
use crate::time::Instant;
use crate::wire::control::Root;

const CLASSES_PER_DOUBLING: u8 = 2;
/// The class of 8,192 bps. More capacity does not make a better root.
const MAX_CAPACITY_CLASS: u8 = 26;
const RANKS_PER_CLASS: u32 = 8;
/// A node without a root waits `CLAIM_DELAY_S` times the square root of its deficit to this rank before it claims.
const IMMEDIATE_CLAIM_RANK: u32 = RANKS_PER_CLASS * MAX_CAPACITY_CLASS as u32 + 6;
const CLAIM_DELAY_S: f64 = 3.6;
/// After the loss of a root, a slow node waits this much longer for each rank, since the root is probably still alive.
const LOST_ROOT_DELAY_S: f64 = 2.0;
const MAX_LOST_ROOT_DELAY_S: f64 = 90.0;
/// A deficit of up to this many ranks adds no such delay.
const LOST_ROOT_EXEMPT_RANKS: u32 = 16;
/// A root keeps its majority for this long after its tree has shrunk, while orphaned subtrees return.
const MAJORITY_TIMEOUT_S: f64 = 120.0;
const MAX_MAJORITY_TIMEOUT_DOUBLINGS: u32 = 5;

/// Returns twice the binary logarithm of the node's total link rate.
pub fn compute_capacity_class(config: &Config) -> u8 {
    let sum_rates = |modem| config.links.iter().filter(|link| link.modem == modem).map(|link| link.bps).sum::<f64>();
    let shared_bps: f64 =
        config.modems.iter().enumerate().map(|(index, modem)| modem.bps.min(sum_rates(Some(index)))).sum();
    ((f64::from(CLASSES_PER_DOUBLING) * (shared_bps + sum_rates(None)).log2()) as u8).min(MAX_CAPACITY_CLASS)
}

/// Ranks the candidates for a root so that each wins with a probability that grows with the 16th power of its
/// capacity, and independently in each tree.
fn compute_rank(root: Root, tree: usize) -> (u32, u32) {
    let mut hash = u32::from(root.server.0) << 8 | tree as u32 | 1 << 31;
    for multiplier in [0x7feb_352d, 0x846c_a68b] {
        hash = (hash ^ hash >> 15).wrapping_mul(multiplier);
    }
    (RANKS_PER_CLASS * u32::from(root.capacity_class) + hash.leading_zeros(), hash)
}

/// Returns a key that is greater for a better root.
pub(super) fn compute_root_key(root: Root, tree: usize) -> (bool, (u32, u32)) {
    (root.has_majority, compute_rank(root, tree))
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
        let mut claim = Root { server: self.server, capacity_class: self.capacity_class, has_majority: false };
        let (is_root, tree) = (self.is_root(index), &mut self.trees[index]);
        let attachment = &mut tree.attachment;
        match tree.root {
            Some(root) if is_root => {
                let has_majority = self.federation.is_majority(tree.interest.count_servers());
                if has_majority {
                    attachment.had_majority_at = now;
                }
                // In a slow tree, the news of a lost majority drives subtrees away just as the root regains it.
                let timeout_s = MAJORITY_TIMEOUT_S
                    * f64::from(1 << attachment.majority_loss_count.min(MAX_MAJORITY_TIMEOUT_DOUBLINGS));
                claim.has_majority =
                    has_majority || root.has_majority && now.get_seconds_since(attachment.had_majority_at) < timeout_s;
                attachment.majority_loss_count += u32::from(root.has_majority && !claim.has_majority);
            }
            Some(root)
                if claim.capacity_class >= root.capacity_class + CLASSES_PER_DOUBLING
                    && compute_rank(claim, index) > compute_rank(root, index) =>
            {
                (claim.has_majority, attachment.had_majority_at) = (root.has_majority, now);
            }
            Some(_) => return,
            None => {
                // The better candidates claim first, so that most nodes never do. A lost root may yet be confirmed.
                let rank_deficit = IMMEDIATE_CLAIM_RANK.saturating_sub(compute_rank(claim, index).0);
                let delay_s = if attachment.lost_roots.is_empty() {
                    0.0
                } else {
                    VERIFY_TIMEOUT_S
                        + (LOST_ROOT_DELAY_S * f64::from(rank_deficit.saturating_sub(LOST_ROOT_EXEMPT_RANKS)))
                            .min(MAX_LOST_ROOT_DELAY_S)
                } + CLAIM_DELAY_S * f64::from(rank_deficit).sqrt();
                if now.get_seconds_since(attachment.detached_at) < delay_s {
                    return;
                }
            }
        }
        if !is_root {
            tree.label = ROOT_LABEL;
        }
        (tree.root, tree.parent, tree.previous_parent, tree.depth) = (Some(claim), None, None, 0);
    }
}
