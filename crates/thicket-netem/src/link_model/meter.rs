//! Checks what nodes offer against MTUs, line rates and budgets.

use std::collections::VecDeque;

use crate::scenario::{Budget, Link, Node, convert_seconds_to_us};

/// A rate in bps times a duration in microseconds gives millionths of a bit.
const MICROBITS_PER_BYTE: u64 = 8_000_000;
/// Absorbs the rounding of recorded times to milliseconds.
const ROUNDING_TOLERANCE_BYTES: u64 = 1;

/// The limits that one offer exceeded, on the link or on the sender's shared modem.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OfferViolations {
    pub exceeds_mtu: bool,
    pub exceeds_line_rate: bool,
    pub exceeds_budget: bool,
}

impl OfferViolations {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

/// Meters one link direction or one shared modem.
#[derive(Clone, Default)]
struct Meter {
    /// Two frames of the largest wire size.
    burst_bytes: u64,
    /// The level of a leaky bucket that drains at the line rate.
    backlog_microbits: u64,
    last_offer_us: u64,
    /// The time and wire size of each offer in the budget's window.
    window: VecDeque<(u64, u64)>,
    window_bytes: u64,
}

impl Meter {
    fn record_offer(
        &mut self,
        now_us: u64,
        wire_bytes: u64,
        bps: u32,
        budget: Option<Budget>,
        violations: &mut OfferViolations,
    ) {
        let drained_microbits = now_us.saturating_sub(self.last_offer_us).saturating_mul(u64::from(bps));
        self.backlog_microbits =
            self.backlog_microbits.saturating_sub(drained_microbits).saturating_add(wire_bytes * MICROBITS_PER_BYTE);
        self.last_offer_us = self.last_offer_us.max(now_us);
        violations.exceeds_line_rate |=
            self.backlog_microbits > (self.burst_bytes + ROUNDING_TOLERANCE_BYTES) * MICROBITS_PER_BYTE;

        let Some(budget) = budget else { return };
        let window_us = convert_seconds_to_us(budget.window_s);
        while let Some((_, bytes)) =
            self.window.pop_front_if(|(time_us, _)| now_us.saturating_sub(*time_us) >= window_us)
        {
            self.window_bytes -= bytes;
        }
        self.window.push_back((now_us, wire_bytes));
        self.window_bytes += wire_bytes;
        violations.exceeds_budget |= self.window_bytes > budget.bytes;
    }
}

/// The meters of every link direction and shared modem.
pub struct OfferMeters {
    by_link: Vec<[Meter; 2]>,
    by_modem: Vec<Vec<Meter>>,
}

impl OfferMeters {
    pub fn new(nodes: &[Node], links: &[Link]) -> Self {
        let mut meters = Self {
            by_link: vec![Default::default(); links.len()],
            by_modem: nodes.iter().map(|node| vec![Meter::default(); node.modems.len()]).collect(),
        };
        for (link_index, link) in links.iter().enumerate() {
            meters.update_burst(nodes, link_index, link);
        }
        meters
    }

    /// Permits a burst of two of the largest frames of `link`, on the link and on its modems.
    pub(crate) fn update_burst(&mut self, nodes: &[Node], link_index: usize, link: &Link) {
        let burst_bytes = 2 * link.get_wire_bytes(link.mtu_bytes as usize);
        for (direction, node) in link.get_ends().into_iter().enumerate() {
            self.by_link[link_index][direction].burst_bytes = burst_bytes;
            if let Some(modem_index) = nodes[node].find_modem(link) {
                let meter = &mut self.by_modem[node][modem_index];
                meter.burst_bytes = meter.burst_bytes.max(burst_bytes);
            }
        }
    }

    pub fn record_offer(
        &mut self,
        now_us: u64,
        nodes: &[Node],
        link_index: usize,
        link: &Link,
        sender: usize,
        datagram_bytes: usize,
    ) -> OfferViolations {
        let mut violations =
            OfferViolations { exceeds_mtu: datagram_bytes > link.mtu_bytes as usize, ..Default::default() };
        let wire_bytes = link.get_wire_bytes(datagram_bytes);
        let link_meter = &mut self.by_link[link_index][link.get_direction(sender)];
        link_meter.record_offer(now_us, wire_bytes, link.bps, link.budget, &mut violations);
        if let Some(modem_index) = nodes[sender].find_modem(link) {
            let modem = &nodes[sender].modems[modem_index];
            self.by_modem[sender][modem_index].record_offer(
                now_us,
                wire_bytes,
                modem.bps,
                modem.budget,
                &mut violations,
            );
        }
        violations
    }
}
