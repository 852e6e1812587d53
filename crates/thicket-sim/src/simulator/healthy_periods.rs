//! Divides a run into the periods between its faults, in which the healthy-path bound applies.

use std::ops::Range;

use crate::scenario::{Fault, FaultKind, Link, MICROSECONDS_PER_SECOND, NodeFault, Scenario};

/// The bound is checked again this long after a fault has ended, or after a permanent one has started. It is promised
/// once the trees have been stable for 300 s, but a link can take longer to regain its rate.
pub(super) const RECOVERY_TIME_US: u64 = 900 * MICROSECONDS_PER_SECOND;

#[derive(Clone)]
struct Period {
    time_us: Range<u64>,
    /// The first send time to which the bound applies.
    recovered_us: u64,
}

/// The default value has no period.
#[derive(Clone, Default)]
pub struct HealthyPeriods {
    /// Disjoint, in order of time.
    periods: Vec<Period>,
    /// When a permanent fault starts on each link.
    link_ends_us: Vec<u64>,
}

impl HealthyPeriods {
    /// There is no period with nets, or without an eligible link.
    pub(super) fn new(scenario: &Scenario, recovery_time_us: u64) -> Self {
        if !scenario.nets.is_empty() || !scenario.links.iter().any(|link| is_eligible(scenario, link)) {
            return Self::default();
        }
        let mut link_ends_us = vec![u64::MAX; scenario.links.len()];
        let mut outages_us = Vec::from_iter(scenario.faults.iter().filter_map(find_outage_us));
        outages_us.sort_by_key(|outage_us| outage_us.start);
        outages_us.push(u64::MAX..u64::MAX);
        let (mut periods, mut start_us, mut recovered_us) = (Vec::new(), 0, 0);
        for outage_us in outages_us {
            if recovered_us < outage_us.start {
                periods.push(Period { time_us: start_us..outage_us.start, recovered_us });
            }
            start_us = start_us.max(outage_us.end);
            recovered_us = start_us.saturating_add(recovery_time_us);
        }
        for fault in scenario.faults.iter().filter(|fault| fault.duration_s.is_none()) {
            if let FaultKind::CutLink { link, .. } | FaultKind::DegradeLink { link, .. } = fault.kind {
                link_ends_us[link] = link_ends_us[link].min(fault.get_start_us());
            }
        }
        Self { periods, link_ends_us }
    }

    /// Returns the first period that ends after `time_us`.
    fn find_next_period(&self, time_us: u64) -> Option<&Period> {
        self.periods.get(self.periods.partition_point(|period| period.time_us.end <= time_us))
    }

    /// Returns the start of the period that contains `time_us`. Nodes and links are observed only within a period.
    pub(super) fn find_start_us(&self, time_us: u64) -> Option<u64> {
        self.find_next_period(time_us).map(|period| period.time_us.start).filter(|&start_us| start_us <= time_us)
    }

    pub(super) fn contains_time(&self, time_us: u64) -> bool {
        self.find_start_us(time_us).is_some()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.periods.is_empty()
    }

    /// Returns whether the bound applies at all times from `start_us` to `end_us`, inclusive.
    pub(super) fn is_interval_healthy(&self, start_us: u64, end_us: u64) -> bool {
        self.find_next_period(end_us).is_some_and(|period| period.recovered_us <= start_us)
    }

    /// The same for `link`, which may have a permanent fault.
    pub(super) fn is_link_healthy(&self, link: usize, start_us: u64, end_us: u64) -> bool {
        self.is_interval_healthy(start_us, end_us) && end_us < self.link_ends_us[link]
    }
}

/// Returns when `fault` may delay any message. A permanent loss of one link or node leaves the other paths healthy.
fn find_outage_us(fault: &Fault) -> Option<Range<u64>> {
    let start_us = fault.get_start_us();
    let permanent_end_us = match fault.kind {
        FaultKind::Node { fault: NodeFault::ClockJump { .. }, .. } => return None,
        FaultKind::CutLink { .. } | FaultKind::DegradeLink { .. } | FaultKind::Node { fault: NodeFault::Kill, .. } => {
            start_us
        }
        FaultKind::Partition { .. } | FaultKind::Node { .. } => u64::MAX,
    };
    Some(start_us..fault.get_end_us().unwrap_or(permanent_end_us))
}

/// Returns whether `link` loses and batches no frame, and has no budget below its line rate.
pub(super) fn is_eligible(scenario: &Scenario, link: &Link) -> bool {
    let nodes = link.get_ends().map(|node| &scenario.nodes[node]);
    let mut modems = nodes.into_iter().filter_map(|node| Some(&node.modems[node.find_modem(link)?]));
    link.loss + link.bit_error_rate + link.corrupt == 0.0
        && link.fade.is_none()
        && link.mailbox.is_none()
        && link.dial.is_none()
        && link.budget.is_none()
        && modems.all(|modem| modem.budget.is_none())
}
