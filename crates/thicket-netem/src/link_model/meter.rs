//! Checks what nodes offer against MTUs, line rates and budgets.

use std::collections::VecDeque;

use crate::scenario::{Budget, FrameFormat, Link, Media, Medium, Mode, Node, Scenario, convert_seconds_to_us};

/// A rate in bps times a duration in microseconds gives millionths of a bit.
const MICROBITS_PER_BYTE: u64 = 8_000_000;
/// Records have times in milliseconds, so a meter tolerates what drains in this time, and at least a byte.
const ROUNDING_TOLERANCE_US: u64 = 1000;

/// In a longer window, spending that a lost disk and the neighbours have not recorded is not charged.
const LONG_WINDOW_S: f64 = 3600.0;

/// A datagram of `bytes` that node `from` offered to `medium`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Offer {
    pub time_us: u64,
    pub medium: Medium,
    pub from: usize,
    pub bytes: usize,
    /// An index in the modes of a net, or 0 without modes.
    pub mode: usize,
}

/// The limits that one offer exceeded, on the link or on the sender's shared modem.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OfferViolations {
    pub exceeds_mtu: bool,
    pub exceeds_line_rate: bool,
    pub exceeds_budget: bool,
    /// The part of the fullest budget that the window which ends with this offer holds.
    pub budget_permille: u64,
}

impl OfferViolations {
    pub fn is_empty(&self) -> bool {
        !(self.exceeds_mtu || self.exceeds_line_rate || self.exceeds_budget)
    }
}

/// Meters one link direction, shared modem or station of a net.
#[derive(Clone, Default)]
struct Meter {
    /// Two frames of the longest airtime. This and the backlog count airtime, as what the nominal rate carries in it.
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
        (wire_bytes, mode_bps): (u64, u32),
        bps: u32,
        budget: Option<Budget>,
        violations: &mut OfferViolations,
    ) {
        let drained_microbits = now_us.saturating_sub(self.last_offer_us).saturating_mul(u64::from(bps));
        let added_microbits = u128::from(wire_bytes * MICROBITS_PER_BYTE) * u128::from(bps) / u128::from(mode_bps);
        self.backlog_microbits =
            self.backlog_microbits.saturating_sub(drained_microbits).saturating_add(added_microbits as u64);
        self.last_offer_us = self.last_offer_us.max(now_us);
        let tolerance_microbits = (ROUNDING_TOLERANCE_US * u64::from(bps)).max(MICROBITS_PER_BYTE);
        violations.exceeds_line_rate |=
            self.backlog_microbits > self.burst_bytes * MICROBITS_PER_BYTE + tolerance_microbits;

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
        violations.budget_permille = violations.budget_permille.max(1000 * self.window_bytes / budget.bytes);
    }

    /// Forgets the offers after `recorded_us`, if `budget` has a window that promise 6 treats as long.
    fn forget_offers(&mut self, budget: Option<Budget>, recorded_us: u64) {
        let is_long = budget.is_some_and(|budget| budget.window_s > LONG_WINDOW_S);
        while is_long && self.window.back().is_some_and(|&(time_us, _)| time_us > recorded_us) {
            self.refund_last_offer();
        }
    }

    fn refund_last_offer(&mut self) {
        self.window_bytes -= self.window.pop_back().map_or(0, |(_, wire_bytes)| wire_bytes);
    }
}

/// The meters of every link direction, shared modem and station of a net.
pub struct OfferMeters {
    by_link: Vec<[Meter; 2]>,
    by_modem: Vec<Vec<Meter>>,
    by_net: Vec<Vec<Meter>>,
    modes_by_net: Vec<Vec<Mode>>,
    /// An offer that exceeds a budget is dropped, so it is not charged to any budget.
    pub(super) enforces_budgets: bool,
}

impl OfferMeters {
    pub fn new(scenario: &Scenario, media: &Media) -> Self {
        let mut meters = Self {
            by_link: vec![Default::default(); scenario.links.len()],
            by_modem: scenario.nodes.iter().map(|node| vec![Meter::default(); node.modems.len()]).collect(),
            by_net: media.nets.iter().map(|members| vec![Meter::default(); members.stations.len()]).collect(),
            modes_by_net: scenario.nets.iter().map(|net| net.modes.clone()).collect(),
            enforces_budgets: false,
        };
        for (link_index, link) in scenario.links.iter().enumerate() {
            meters.update_burst(&scenario.nodes, media.get_medium(link_index), link);
        }
        meters
    }

    fn get_meters(&mut self, medium: Medium) -> &mut [Meter] {
        match medium {
            Medium::Link(link) => &mut self.by_link[link],
            Medium::Net(net) => &mut self.by_net[net],
        }
    }

    fn get_modes(&self, medium: Medium) -> &[Mode] {
        match medium {
            Medium::Link(_) => &[],
            Medium::Net(net) => &self.modes_by_net[net],
        }
    }

    /// `link` has the settings of the medium of `offer`.
    pub fn get_format(&self, link: &Link, offer: Offer) -> FrameFormat {
        link.get_format(self.get_modes(offer.medium).get(offer.mode))
    }

    /// Permits a burst of two of the largest frames of `link`, on its `medium` and on its modems.
    pub(super) fn update_burst(&mut self, nodes: &[Node], medium: Medium, link: &Link) {
        let get_burst_bytes = |mode| {
            let format = link.get_format(mode);
            (2 * format.get_wire_bytes(format.mtu_bytes as usize) * u64::from(link.bps)).div_ceil(format.bps.into())
        };
        let burst_bytes =
            self.get_modes(medium).iter().map(Some).map(get_burst_bytes).fold(get_burst_bytes(None), u64::max);
        self.get_meters(medium).iter_mut().for_each(|meter| meter.burst_bytes = burst_bytes);
        for node in link.get_ends() {
            if let Some(modem_index) = nodes[node].find_modem(link) {
                let meter = &mut self.by_modem[node][modem_index];
                meter.burst_bytes = meter.burst_bytes.max(burst_bytes);
            }
        }
    }

    /// Forgets what `node` has offered under long budgets and nobody has recorded. `get_recorded_us` returns the time
    /// up to which a record of the offers to a link exists.
    pub fn forget_unrecorded_offers(
        &mut self,
        scenario: &Scenario,
        media: &Media,
        node: usize,
        get_recorded_us: impl Fn(usize) -> u64,
    ) {
        let links = scenario.links.iter().enumerate().filter(|(_, link)| link.get_ends().contains(&node));
        for (index, link) in links.clone() {
            let medium = media.get_medium(index);
            let recorded_us = links
                .clone()
                .filter(|&(other, _)| media.get_medium(other) == medium)
                .map(|(other, _)| get_recorded_us(other))
                .max();
            if let Some(transmitter) = media.find_transmitter(&scenario.links, medium, node) {
                self.get_meters(medium)[transmitter].forget_offers(link.budget, recorded_us.unwrap_or(0));
            }
        }
        for (modem_index, modem) in scenario.nodes[node].modems.iter().enumerate() {
            let modem_links =
                links.clone().filter(|(_, link)| scenario.nodes[node].find_modem(link) == Some(modem_index));
            let recorded_us = modem_links.map(|(index, _)| get_recorded_us(index)).max();
            self.by_modem[node][modem_index].forget_offers(modem.budget, recorded_us.unwrap_or(0));
        }
    }

    pub fn record_offer(&mut self, nodes: &[Node], links: &[Link], media: &Media, offer: Offer) -> OfferViolations {
        let Offer { time_us, medium, from, bytes, .. } = offer;
        let link = &links[media.get_settings_link(medium)];
        let format = self.get_format(link, offer);
        let mut violations = OfferViolations { exceeds_mtu: bytes > format.mtu_bytes as usize, ..Default::default() };
        let wire_bytes = format.get_wire_bytes(bytes);
        let transmitter = media.find_transmitter(links, medium, from).expect("the sender is attached to the medium");
        self.get_meters(medium)[transmitter].record_offer(
            time_us,
            (wire_bytes, format.bps),
            link.bps,
            link.budget,
            &mut violations,
        );
        // A connected modem reports its buffer, and that paces the sender.
        violations.exceeds_line_rate &= link.dial.is_none();
        let modem_index = nodes[from].find_modem(link);
        if let Some(modem_index) = modem_index {
            let (modem, meter) = (&nodes[from].modems[modem_index], &mut self.by_modem[from][modem_index]);
            meter.record_offer(time_us, (wire_bytes, modem.bps), modem.bps, modem.budget, &mut violations);
        }
        if self.enforces_budgets && violations.exceeds_budget {
            self.get_meters(medium)[transmitter].refund_last_offer();
            modem_index.into_iter().for_each(|index| self.by_modem[from][index].refund_last_offer());
        }
        violations
    }
}
