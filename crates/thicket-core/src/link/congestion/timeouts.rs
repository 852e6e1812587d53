//! The timeouts and intervals that follow from a link's estimates.
//!
//! A *saturation interval* is the unit that keeps a kind of frame to a share of the airtime: one frame in every 10
//! intervals, on all links, takes a tenth of this link or of either shared modem.

use super::PathEstimate;
use crate::config::MIN_MTU_BYTES;
use crate::link::tuning::*;

impl PathEstimate {
    /// Returns the time for which a frame on each link would occupy this node's shared modem, and the peer's.
    fn get_modem_cycles_s(&self, datagram_bytes: usize) -> [f64; 2] {
        let get_frame_s = |bps: f64| self.get_wire_bits(datagram_bytes) / bps + self.get_preamble_s();
        let peer_s = self.peer_modem.map_or(0.0, |modem| get_frame_s(modem.bps.into()) * f64::from(modem.link_count));
        [get_frame_s(self.modem_bps) * self.sharing_count as f64, peer_s]
    }

    /// Returns the interval at which frames of `datagram_bytes` on every link would fill this link or either modem.
    fn get_saturation_interval_s(&self, datagram_bytes: usize) -> f64 {
        let link_s = self.get_wire_bits(datagram_bytes) / self.bps.min(self.budget_bps)
            + self.get_preamble_s()
            + self.get_turnaround_s();
        self.get_modem_cycles_s(datagram_bytes).into_iter().fold(link_s, f64::max)
    }

    /// Returns the saturation interval for frames that no message waits for, which also must not use up an allowance.
    fn get_upkeep_interval_s(&self, datagram_bytes: usize) -> f64 {
        let peer_link_count = self.peer_modem.map_or(1, |modem| modem.link_count.max(1));
        let modem_bps =
            (self.mean_bps[1] / self.sharing_count as f64).min(self.peer_mean_bps[1] / f64::from(peer_link_count));
        let bps = self.mean_bps[0].min(self.peer_mean_bps[0]).min(modem_bps);
        self.get_saturation_interval_s(datagram_bytes).max(self.get_wire_bits(datagram_bytes) / bps)
    }

    /// Returns how much later than a frame another must end, so that it cannot arrive first.
    pub fn get_reordering_s(&self) -> f64 {
        2.0 * self.config.jitter * self.get_latency_s() + self.extra_reordering_s
    }

    /// Returns how long after a frame an earlier one can be read.
    pub fn get_hole_timeout_s(&self) -> f64 {
        self.get_reordering_s() + SCHEDULING_LAG_S
    }

    pub(super) fn get_nominal_timeout_s(&self) -> f64 {
        let peer_frame_s = self.get_wire_bits(self.get_target_frame_bytes()) / self.budget_bps.min(self.bps);
        let modem_wait_s: f64 = self.get_modem_cycles_s(TYPICAL_FRAME_BYTES).iter().sum();
        let pacing_s = if self.is_peer_paced.contains(&true) {
            PACED_PEER_INTERVALS * self.get_upkeep_interval_s(TYPICAL_FRAME_BYTES)
        } else {
            0.0
        };
        2.0 * self.get_max_latency_s()
            + pacing_s
            + peer_frame_s
            + self.get_peer_turn_s()
            + modem_wait_s
            + TIMEOUT_MARGIN_S
    }

    /// Returns the longest time from the end of a frame to its acknowledgement, if no queue has built up.
    pub fn get_response_timeout_s(&self) -> f64 {
        // No acknowledgement passes a lost frame before a later one exposes it.
        (self.get_nominal_timeout_s() + self.extra_delay_s).max(self.get_hole_timeout_s())
    }

    /// Returns the response timeout plus what an acknowledgement may take beyond it. It waits for one frame of the
    /// peer and travels in the next, and either may exceed the target length.
    pub fn get_acknowledgement_timeout_s(&self) -> f64 {
        let peer_frames_s: f64 = self.peer_frame_bytes.iter().map(|&bytes| self.get_nominal_airtime_s(bytes)).sum();
        let excess_s = peer_frames_s - self.get_nominal_airtime_s(self.get_target_frame_bytes());
        self.get_response_timeout_s() + excess_s.max(self.endpoint_delay_s)
    }

    /// Returns the time that the peer's shared modem needs to send a full frame on each of its links.
    pub fn get_longest_peer_round_s(&self) -> f64 {
        let full_bytes = FULL_FRAME_BYTES.max(self.config.mtu_bytes);
        let excess_s = self.get_peer_modem_airtime_s(LONG_FRAME_BYTES) - self.get_peer_modem_airtime_s(full_bytes);
        self.get_modem_cycles_s(full_bytes)[1] + excess_s.max(0.0)
    }

    /// Returns for how long after a request the peer can be unheard because it has just begun its longest frame.
    pub fn get_longest_peer_frame_wait_s(&self) -> f64 {
        let datagram_bytes = self.config.mtu_bytes.min(self.get_timeout_limit_bytes());
        2.0 * self.get_max_latency_s() + self.get_peer_airtime_s(datagram_bytes) + TIMEOUT_MARGIN_S
    }

    /// Returns the limit on the length of a datagram that keeps it within the timeouts of its receiver.
    pub fn get_timeout_limit_bytes(&self) -> usize {
        UNRESTRICTED_DATAGRAM_BYTES.max(2 * self.get_target_frame_bytes())
    }

    /// Returns the least idle time before an empty frame that only speeds up loss recovery.
    pub fn get_optional_frame_delay_s(&self) -> f64 {
        let factor = if self.is_half_duplex() { HALF_DUPLEX_DELAY_FACTOR } else { 1.0 };
        factor * OPTIONAL_FRAME_INTERVALS * self.get_saturation_interval_s(EMPTY_FRAME_BYTES)
    }

    /// Returns the time from the end of a frame to the start of the empty frame that exposes it.
    pub fn get_tail_probe_delay_s(&self) -> f64 {
        let exposing_s = self.get_hole_timeout_s() - self.get_airtime_s(SHORTEST_FRAME_BYTES);
        exposing_s.max(self.get_optional_frame_delay_s())
    }

    /// Returns whether parity for a frame of `datagram_bytes` saves more time than it takes from other frames.
    pub fn is_parity_useful(&self, datagram_bytes: usize) -> bool {
        self.get_loss() > MIN_PARITY_LOSS
            && !self.is_half_duplex()
            && self.get_saturation_interval_s(datagram_bytes) < self.get_latency_s()
    }

    /// Returns how long a frame on a busy link waits for parity, before a resend would be faster.
    pub fn get_parity_timeout_s(&self) -> f64 {
        self.get_hole_timeout_s() + self.get_latency_s()
    }

    /// Returns how long content waits for an acknowledgement on the peer's own traffic before one is requested.
    pub fn get_acknowledgement_delay_s(&self) -> f64 {
        self.get_response_timeout_s() + ACKNOWLEDGEMENT_INTERVALS * self.get_saturation_interval_s(EMPTY_FRAME_BYTES)
    }

    /// Returns for how long after a frame advisory records wait for the next one, before they get their own.
    pub fn get_advisory_delay_s(&self) -> f64 {
        ADVISORY_INTERVALS * self.get_upkeep_interval_s(EMPTY_FRAME_BYTES)
    }

    pub fn get_probe_interval_s(&self) -> f64 {
        // Probes and their answers would keep a queue from draining.
        (self.get_response_timeout_s() / if self.rate.is_paused() { 1.0 } else { MAX_PROBES_PER_TIMEOUT })
            .max(self.extra_reordering_s)
            .max(PROBE_INTERVALS * self.get_saturation_interval_s(EMPTY_FRAME_BYTES))
    }

    /// Returns the interval between probes of a peer that has been unresponsive for `silence_s`. They must not fill
    /// a link that runs far below its configured rate.
    pub fn get_outage_probe_interval_s(&self, silence_s: f64) -> f64 {
        if self.is_fast() {
            return self.get_probe_interval_s().max(FAST_RETRY_INTERVAL_S);
        }
        let slowest_bps = (SLOWEST_RATE_SHARE * self.nominal_bps).max(SLOWEST_BPS);
        let factor = if self.has_own_transmitter() { 1.0 } else { SHARED_OUTAGE_PROBE_INTERVALS };
        (factor * self.get_probe_interval_s())
            .max(PROBE_INTERVALS * self.get_empty_frame_bits() / slowest_bps)
            .max(OUTAGE_PROBE_SHARE * silence_s)
            .max((factor * self.get_upkeep_interval_s(EMPTY_FRAME_BYTES)).min(METERED_OUTAGE_PROBE_SHARE * silence_s))
    }

    /// Returns how long the peer may be silent before it is probed. `idle_s` is the time since traffic was expected.
    /// `random` is between 0 and 1. It keeps idle links of one rate, which all started together, from probing together.
    pub fn get_keep_alive_interval_s(&self, idle_s: f64, random: f64) -> f64 {
        let saturation_s = self.get_upkeep_interval_s(EMPTY_FRAME_BYTES);
        let minimum_s = BUSY_KEEP_ALIVE_S + BUSY_KEEP_ALIVE_INTERVALS * saturation_s;
        let metered_limit_s = (METERED_KEEP_ALIVE_INTERVALS * saturation_s).max(METERED_KEEP_ALIVE_S);
        let maximum_s = (IDLE_KEEP_ALIVE_S + (IDLE_KEEP_ALIVE_INTERVALS * saturation_s).min(metered_limit_s))
            * (1.0 + IDLE_KEEP_ALIVE_JITTER * random);
        let limit_s = self.get_config().keep_alive.map_or(f64::INFINITY, |interval| interval.as_secs_f64());
        (idle_s / 2.0).clamp(minimum_s, maximum_s).min(limit_s)
    }

    /// Returns the interval between handshake attempts. `is_urgent` lowers the limit of the backoff.
    pub fn get_dial_interval_s(&self, attempt_count: u32, is_urgent: bool) -> f64 {
        if let Some(on_demand) = self.config.on_demand {
            return on_demand.idle_timeout.as_secs_f64();
        }
        let saturation_s = self.get_saturation_interval_s(MIN_MTU_BYTES);
        let minimum_s = self.get_response_timeout_s() + 2.0 * saturation_s;
        let interval_count = if is_urgent { URGENT_DIAL_INTERVALS } else { IDLE_DIAL_INTERVALS };
        let limit_s = if self.is_fast() { FAST_RETRY_INTERVAL_S } else { MIN_DIAL_BACKOFF_LIMIT_S };
        let maximum_s = (interval_count * self.get_upkeep_interval_s(MIN_MTU_BYTES)).max(limit_s);
        (minimum_s * DIAL_BACKOFF_FACTOR.powi(attempt_count.min(64) as i32)).min(maximum_s).max(minimum_s)
    }

    /// Returns for how long after an initiation is offered one that the peer sent without knowing of it can arrive.
    pub fn get_initiation_overlap_s(&self) -> f64 {
        let transit_s = self.get_turnaround_s() + self.get_preamble_s() + self.get_max_latency_s() + SCHEDULING_LAG_S;
        (2.0 * (transit_s + self.get_nominal_airtime_s(MIN_MTU_BYTES)))
            .max(MIN_INITIATION_OVERLAP_TIMEOUTS * self.get_response_timeout_s())
    }
}
