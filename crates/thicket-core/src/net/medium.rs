//! The airtimes and intervals that follow from a net's nominal values. All stations with the same budget compute the same ones.
//!
//! Airtimes and sizes are those of the current mode. Intervals and timeouts are the same in all modes, so a change of mode expires none.

use std::borrow::Cow;

use super::keys::GRANT_BYTES;
use super::tuning::*;
use crate::config::{Budget, NetConfig, NetMode};
use crate::wire::net_frame::{MAX_DEMAND_CLASS, SYMBOL_BITS};

#[derive(Clone)]
pub struct Medium {
    pub config: NetConfig,
    pub mode_index: u8,
    pub mode: NetMode,
    pub latency_s: f64,
    /// The largest difference between a frame's delay and `latency_s`.
    pub jitter_s: f64,
    pub preamble_s: f64,
    /// The longest datagram that the protocol builds.
    pub max_datagram_bytes: usize,
    /// The most symbols in a frame of live data, while a turn has time to spare.
    pub live_frame_symbols: usize,
    base_slot_symbols: usize,
    /// In the mode in which each is longest: the time of a transmission without data, and of a slot without demand.
    empty_transmission_s: f64,
    empty_slot_s: f64,
}

/// When a parent expects to hear a child.
pub struct ChildIntervals {
    /// While the child has symbols to acknowledge, and otherwise.
    pub report_s: f64,
    pub heartbeat_s: f64,
    /// The silence after which the parent asks for a report, and the interval of those requests.
    pub overdue_s: f64,
    pub poll_s: f64,
}

impl Medium {
    /// Returns the medium of the base mode.
    pub fn new(config: &NetConfig) -> Self {
        let mut medium = Self::from_mode(config, 0);
        for mode_index in 0..config.count_modes() as u8 {
            let other = medium.select_mode(mode_index);
            let (transmission_s, slot_s) = (other.estimate_transmission_s(0), other.get_slot_s(0));
            medium.empty_transmission_s = medium.empty_transmission_s.max(transmission_s);
            medium.empty_slot_s = medium.empty_slot_s.max(slot_s);
        }
        medium
    }

    /// Panics unless the net has the mode `mode_index`.
    pub fn select_mode(&self, mode_index: u8) -> Cow<'_, Self> {
        let Self { empty_transmission_s, empty_slot_s, .. } = *self;
        match mode_index == self.mode_index {
            true => Cow::Borrowed(self),
            false => {
                Cow::Owned(Self { empty_transmission_s, empty_slot_s, ..Self::from_mode(&self.config, mode_index) })
            }
        }
    }

    /// The caller sets the values that all modes share.
    fn from_mode(config: &NetConfig, mode_index: u8) -> Self {
        let mode = config.get_mode(mode_index.into());
        let scale_bytes = |bits: f64, power| (bits * (mode.bps / REFERENCE_BPS).powf(power) / 8.0) as usize;
        // A modem with fixed frames takes as long for a part of a block as for all of it.
        let fill_block = |datagram_bytes: usize| {
            let wire_bytes = (datagram_bytes + config.frame_overhead_bytes).next_multiple_of(mode.block_bytes);
            (wire_bytes - config.frame_overhead_bytes).min(mode.mtu_bytes)
        };
        let min_bytes = config.get_min_mtu_bytes();
        let fit_frame = |bits: f64| fill_block(scale_bytes(bits, FRAME_SIZE_POWER).max(min_bytes));
        let max_datagram_bytes = fit_frame(MAX_FRAME_BITS);
        let [overhead_bytes, reference_bytes] =
            [config.frame_overhead_bytes, REFERENCE_OVERHEAD_BYTES].map(|bytes| (TYPICAL_HEADER_BYTES + bytes) as f64);
        let live_bits = if config.budget.is_some() { MAX_FRAME_BITS } else { LIVE_FRAME_BITS };
        let live_bytes = fit_frame(live_bits * (overhead_bytes / reference_bytes).sqrt().max(1.0));
        let base_bytes =
            fill_block((TYPICAL_HEADER_BYTES + scale_bytes(BASE_SLOT_BITS, SLOT_SIZE_POWER)).max(GRANT_BYTES));
        Self {
            config: config.clone(),
            mode_index,
            mode,
            latency_s: config.latency.as_secs_f64(),
            jitter_s: config.latency.as_secs_f64() * config.jitter,
            preamble_s: mode.preamble.as_secs_f64(),
            max_datagram_bytes,
            live_frame_symbols: if live_bytes < max_datagram_bytes {
                count_symbols(live_bytes) - 1
            } else {
                usize::MAX
            },
            base_slot_symbols: count_symbols(base_bytes),
            empty_transmission_s: 0.0,
            empty_slot_s: 0.0,
        }
    }

    pub fn count_stations(&self) -> usize {
        self.config.stations.len()
    }

    /// Returns the longest time from the end of a frame to its arrival.
    pub fn get_transit_s(&self) -> f64 {
        self.latency_s + self.jitter_s
    }

    pub fn get_wire_bytes(&self, datagram_bytes: usize) -> usize {
        (datagram_bytes + self.config.frame_overhead_bytes).next_multiple_of(self.mode.block_bytes)
    }

    /// Excludes the preamble.
    pub fn get_airtime_s(&self, datagram_bytes: usize) -> f64 {
        self.get_wire_bytes(datagram_bytes) as f64 * 8.0 / self.mode.bps
    }

    /// Returns how many whole bytes the modem transmits in `duration_s`, or 0 if that is negative.
    pub fn count_wire_bytes(&self, duration_s: f64) -> usize {
        (duration_s * self.mode.bps / 8.0) as usize
    }

    /// Returns the length of the longest datagram whose wire size is at most `wire_bytes`.
    pub fn fit_datagram_bytes(&self, wire_bytes: usize) -> usize {
        let whole_blocks = wire_bytes - wire_bytes % self.mode.block_bytes;
        whole_blocks.saturating_sub(self.config.frame_overhead_bytes).min(self.max_datagram_bytes)
    }

    pub fn count_frame_symbols(&self) -> usize {
        count_symbols(self.max_datagram_bytes)
    }

    /// Returns the time that one transmission of `symbol_count` symbols takes, with its preamble and headers.
    pub fn estimate_transmission_s(&self, symbol_count: usize) -> f64 {
        let full_count = symbol_count.saturating_sub(1) / self.count_frame_symbols();
        let last_bytes = (symbol_count - full_count * self.count_frame_symbols()) * SYMBOL_BITS / 8;
        self.preamble_s
            + full_count as f64 * self.get_airtime_s(self.max_datagram_bytes)
            + self.get_airtime_s(TYPICAL_HEADER_BYTES + last_bytes)
    }

    /// Returns the airtime of one symbol in a full frame, with its share of the header.
    pub fn get_symbol_s(&self) -> f64 {
        self.get_airtime_s(self.max_datagram_bytes) / self.count_frame_symbols() as f64
    }

    /// Returns about how many symbols back-to-back frames carry in `duration_s`.
    pub fn estimate_symbol_count(&self, duration_s: f64) -> usize {
        (duration_s / self.get_airtime_s(self.max_datagram_bytes) * self.count_frame_symbols() as f64) as usize
    }

    /// Returns the number of symbols that a slot of demand `class` holds. Each class adds about a quarter to the previous one.
    pub fn count_slot_symbols(&self, class: u8) -> usize {
        self.base_slot_symbols + (0..class).fold(0, |extra, _| extra + extra / 4 + 6)
    }

    /// Returns the length of the datagram that fills a slot without demand. It holds at least one grant.
    pub fn count_base_slot_bytes(&self) -> usize {
        (TYPICAL_HEADER_BYTES + self.base_slot_symbols * SYMBOL_BITS / 8).max(GRANT_BYTES)
    }

    pub fn find_demand_class(&self, symbol_count: usize) -> u8 {
        (0..MAX_DEMAND_CLASS).find(|&class| self.count_slot_symbols(class) >= symbol_count).unwrap_or(MAX_DEMAND_CLASS)
    }

    pub fn get_slot_s(&self, class: u8) -> f64 {
        self.estimate_transmission_s(self.count_slot_symbols(class)) + 2.0 * self.get_guard_s()
    }

    /// Returns the least time that stays free at each end of a slot. Without carrier sense nothing delays a station whose
    /// clock is early, so the guard also covers the error of the clocks.
    pub fn get_guard_s(&self) -> f64 {
        MIN_GUARD_S + if self.config.has_carrier_sense { 0.0 } else { self.jitter_s }
    }

    /// Returns the interval between the plans of an idle net.
    pub fn get_beacon_interval_s(&self) -> f64 {
        self.get_nominal_beacon_interval_s().max(self.get_budget_interval_s())
    }

    fn get_nominal_beacon_interval_s(&self) -> f64 {
        (self.empty_transmission_s / BEACON_SHARE).max(10.0)
    }

    /// Returns the shortest interval of frames without data that leaves enough of the budget, or 0 without one.
    pub fn get_budget_interval_s(&self) -> f64 {
        let frame_bytes = self.get_wire_bytes(TYPICAL_HEADER_BYTES) as f64;
        let get_interval_s = |budget: Budget| budget.window.as_secs_f64() * frame_bytes / budget.bytes as f64;
        self.config.budget.map_or(0.0, get_interval_s) / BEACON_BUDGET_SHARE
    }

    /// Returns whether the budget cannot pay for as many plans as a station without one expects.
    pub fn is_budget_small(&self) -> bool {
        self.get_budget_interval_s() > self.get_nominal_beacon_interval_s()
    }

    /// Returns the interval at which a parent or a relay sends at least a frame. Its children may have no budget.
    pub fn get_nominal_relay_interval_s(&self) -> f64 {
        RELAY_INTERVAL_COUNT * self.get_nominal_beacon_interval_s()
    }

    /// Returns the time after which a silent station is taken to be gone.
    pub fn get_presence_timeout_s(&self) -> f64 {
        HEARTBEAT_TIMEOUT_COUNT * self.get_heartbeat_interval_s().max(self.get_budget_interval_s())
    }

    /// The same for a station's own parent, which may save its budget for minutes before each frame.
    pub fn get_parent_presence_timeout_s(&self) -> f64 {
        let frame_bytes = self.get_wire_bytes(self.max_datagram_bytes) as f64;
        let get_saving_s = |budget: Budget| budget.window.as_secs_f64() * frame_bytes / budget.bytes as f64;
        let saving_s = self.config.budget.map_or(0.0, get_saving_s);
        let interval_s = saving_s.min(MAX_SAVING_HEARTBEATS * self.get_heartbeat_interval_s());
        self.get_presence_timeout_s().max(CHILD_TIMEOUT_COUNT * interval_s)
    }

    /// `budget_interval_s` is the one that the child has announced, or 0.
    pub fn get_child_intervals(&self, cycle_s: f64, budget_interval_s: f64) -> ChildIntervals {
        let slowest_s = self.get_budget_interval_s().max(budget_interval_s);
        let heartbeat_s = self.get_heartbeat_interval_s().max(slowest_s) + cycle_s;
        ChildIntervals {
            report_s: REPORT_INTERVAL_S.max(budget_interval_s) + cycle_s,
            heartbeat_s,
            overdue_s: heartbeat_s + heartbeat_s.min(MAX_HEARTBEAT_DELAY_S + cycle_s),
            poll_s: REPORT_INTERVAL_S.max(slowest_s) + cycle_s,
        }
    }

    /// Returns the longest silence of another station that passes plans on or has children. A net may have many of those.
    pub fn get_relay_interval_s(&self) -> f64 {
        RELAY_INTERVAL_COUNT * self.get_beacon_interval_s()
    }

    /// Returns the interval between the reports of an idle station.
    pub fn get_heartbeat_interval_s(&self) -> f64 {
        let round_s = (self.count_stations() - 1) as f64 * self.empty_transmission_s;
        // Long guard times can make a cycle last longer than that.
        let cycle_s = self.count_stations() as f64 * self.empty_slot_s;
        (round_s / HEARTBEAT_SHARE).max(REPORT_INTERVAL_S).max(2.0 * cycle_s)
    }
}

fn count_symbols(datagram_bytes: usize) -> usize {
    (datagram_bytes - TYPICAL_HEADER_BYTES) * 8 / SYMBOL_BITS
}
