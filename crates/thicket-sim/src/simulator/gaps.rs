//! Checks that an origin declares a message lost only if no server that it can reach holds a copy.

use thicket_core::{Gap, MessageId};

use super::Simulator;
use crate::checker::ViolationKind;
use crate::scenario::convert_us_to_seconds;

/// A server is reachable if a path to it has had no fault for this long.
const SEARCH_PERIOD_S: f64 = 1200.0;

impl Simulator<'_> {
    /// It reads the nodes' disks, so it must be called at the time of the declaration.
    pub(super) fn check_declared_gap(&mut self, origin: usize, gap: Gap) {
        let now_s = convert_us_to_seconds(self.now_us);
        for node in self.get_checker_mut().list_reachable_nodes(origin, &(now_s - SEARCH_PERIOD_S..now_s)) {
            let mut ids = (gap.start..gap.end).map(|sequence| MessageId { log: gap.log, sequence });
            if let Some(id) = ids.find(|&id| self.get_disk(node).contents.has_message(id)) {
                let (holder, time_ms) = (&self.scenario.nodes[node].name, self.now_us / 1000);
                let example = format!("message_id={id} holder={holder} t_ms={time_ms}");
                self.get_checker_mut().report_violation(ViolationKind::FalseGap, example);
            }
        }
    }
}
