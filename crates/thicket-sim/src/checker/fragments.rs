//! Counts the bytes of each long message that cross a link, so that a repeated fragment is noticed even if its receiver has forgotten it.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;
use thicket_core::MessageId;

use super::{Context, ViolationKind};
use crate::scenario::{NodeFault, convert_us_to_seconds};

/// `bytes` of the `total_bytes` of message `id`, in a frame that has arrived at node `to`.
#[derive(Clone, Copy)]
pub struct Fragment {
    pub link: usize,
    pub to: usize,
    pub offered_us: u64,
    pub id: MessageId,
    pub bytes: u32,
    pub total_bytes: u32,
}

pub(super) struct FragmentChecker {
    redundancy: usize,
    /// Each with its time of arrival, until any fault that would excuse it has started.
    pending: VecDeque<(u64, Fragment)>,
    /// By link, receiver, message, its length, which a tombstone changes, and the number of disk losses at the link's ends.
    byte_counts: FxHashMap<(usize, usize, MessageId, u32, usize), usize>,
}

impl FragmentChecker {
    pub(super) fn new(redundancy: usize) -> Self {
        Self { redundancy, pending: VecDeque::new(), byte_counts: FxHashMap::default() }
    }

    pub(super) fn record_fragment(&mut self, time_us: u64, fragment: Fragment) {
        self.pending.push_back((time_us, fragment));
    }

    /// Counts the fragments that arrived before `end_us`.
    pub(super) fn count_fragments(&mut self, context: &mut Context, end_us: u64) {
        while let Some((time_us, fragment)) = self.pending.pop_front_if(|(time_us, _)| *time_us < end_us) {
            let (Fragment { link, to, offered_us, id, bytes, total_bytes }, scenario) = (fragment, context.scenario);
            let discards_frames = |fault| matches!(fault, NodeFault::Kill | NodeFault::DiskFull);
            if context.faults.iter_faults_near(to, convert_us_to_seconds(time_us), 0.0).any(discards_frames) {
                continue;
            }
            let count_disk_losses = |node, until_us| {
                let losses = scenario.faults.iter().enumerate().filter(|&(index, fault)| {
                    fault.is_disk_loss()
                        && fault.get_start_us() <= until_us
                        && context.faults.get_target(index) == Some(node)
                });
                losses.count()
            };
            let loss_count =
                count_disk_losses(to, time_us) + count_disk_losses(scenario.links[link].get_peer(to), offered_us);
            let byte_count = self.byte_counts.entry((link, to, id, total_bytes, loss_count)).or_default();
            *byte_count += bytes as usize;
            if *byte_count > self.redundancy * total_bytes as usize {
                context.violations.add_violation(ViolationKind::RedundancyExceeded, || {
                    let (link, to, t_ms) = (&scenario.links[link].name, &scenario.nodes[to].name, time_us / 1000);
                    format!(
                        "message_id={id} link={link} to={to} t_ms={t_ms} bytes={byte_count} total_bytes={total_bytes}"
                    )
                });
            }
        }
    }
}
