//! Estimates of a link's rate, delay and loss, and the intervals derived from them.

use crate::config::{LinkConfig, MIN_MTU_BYTES};
use crate::time::Instant;

/// The datagram length of a frame that has only a header.
const EMPTY_FRAME_BYTES: usize = 11;
/// A frame takes no further item once its airtime reaches this, since it delays its own first item and the next frame.
const TARGET_FRAME_S: f64 = 3.0;

pub struct PathEstimate {
    config: LinkConfig,
    /// The lower of the link's and the shared modem's line rates.
    nominal_bps: f64,
    /// The rate that line rates and budgets allow in the long run.
    budget_bps: f64,
    /// The number of active links on the same modem, this one included.
    pub sharing_count: usize,
    /// The pacing rate. It falls below `nominal_bps` when acknowledgements show a growing queue.
    pub bps: f64,
    pub round_trip_s: Option<f64>,
    pub loss: f64,
    /// Added to the reordering window after a frame arrived late.
    extra_reordering_s: f64,
    /// The time of the last sample that showed a queue, and the wire bytes resolved since.
    congestion_sample: Option<(Instant, usize)>,
}

impl PathEstimate {
    pub fn new(config: LinkConfig, nominal_bps: f64, budget_bps: f64) -> Self {
        Self {
            config,
            nominal_bps,
            budget_bps,
            sharing_count: 1,
            bps: nominal_bps,
            round_trip_s: None,
            loss: 0.0,
            extra_reordering_s: 0.0,
            congestion_sample: None,
        }
    }

    pub fn get_config(&self) -> &LinkConfig {
        &self.config
    }

    pub fn get_sustained_bps(&self) -> f64 {
        self.bps.min(self.budget_bps)
    }

    /// Returns what a frame costs beyond its items, as bits at the line rate.
    pub fn get_frame_overhead_bits(&self) -> f64 {
        self.config.get_wire_bytes(EMPTY_FRAME_BYTES) as f64 * 8.0 + self.get_key_up_s() * self.nominal_bps
    }

    fn get_key_up_s(&self) -> f64 {
        (self.config.preamble + self.config.turnaround.unwrap_or_default()).as_secs_f64()
    }

    pub fn get_airtime_s(&self, datagram_bytes: usize) -> f64 {
        self.config.get_wire_bytes(datagram_bytes) as f64 * 8.0 / self.bps
    }

    /// Returns the interval at which frames of `datagram_bytes` on all links of the modem would use its whole budget.
    fn get_saturation_interval_s(&self, datagram_bytes: usize) -> f64 {
        let budget_s = self.config.get_wire_bytes(datagram_bytes) as f64 * 8.0 / self.get_sustained_bps();
        (budget_s + self.config.preamble.as_secs_f64()) * self.sharing_count as f64
    }

    pub fn get_target_frame_bytes(&self) -> usize {
        ((TARGET_FRAME_S * self.bps).max(6.0 * self.get_frame_overhead_bits()) / 8.0) as usize
    }

    /// Returns how much later than a frame another must end, so that it cannot arrive first.
    pub fn get_reordering_s(&self) -> f64 {
        2.0 * self.config.jitter * self.config.latency.as_secs_f64() + 0.02 + self.extra_reordering_s
    }

    /// Returns the longest time from the end of a frame to its acknowledgement, if no queue has built up.
    pub fn get_response_timeout_s(&self) -> f64 {
        let latency_s = self.config.latency.as_secs_f64() * (1.0 + self.config.jitter);
        let peer_frame_bytes = self.config.get_wire_bytes(self.get_target_frame_bytes().min(self.config.mtu_bytes));
        2.0 * (latency_s + self.get_key_up_s()) + peer_frame_bytes as f64 * 8.0 / self.budget_bps + 0.5
    }

    /// Returns the time from the last frame with content to the empty frame that exposes its loss.
    pub fn get_tail_probe_delay_s(&self) -> f64 {
        self.get_reordering_s().max(3.0 * self.get_saturation_interval_s(EMPTY_FRAME_BYTES))
    }

    /// Returns how long content waits for an acknowledgement on the peer's own traffic before one is requested.
    pub fn get_acknowledgement_delay_s(&self) -> f64 {
        self.get_response_timeout_s() + 8.0 * self.get_saturation_interval_s(EMPTY_FRAME_BYTES)
    }

    pub fn get_probe_interval_s(&self) -> f64 {
        (self.get_response_timeout_s() / 3.0).max(1.5 * self.get_saturation_interval_s(EMPTY_FRAME_BYTES))
    }

    /// Returns how long the peer may be silent before it is probed. `idle_s` is the time since traffic was expected.
    pub fn get_keep_alive_interval_s(&self, idle_s: f64) -> f64 {
        let saturation_s = self.get_saturation_interval_s(EMPTY_FRAME_BYTES);
        (idle_s / 2.0).clamp(6.0 + 12.0 * saturation_s, 120.0 + 150.0 * saturation_s)
    }

    /// Returns the interval between handshake attempts. `is_urgent` allows them a tenth of the airtime, not a 100th.
    pub fn get_dial_interval_s(&self, attempt_count: u32, is_urgent: bool) -> f64 {
        let saturation_s = self.get_saturation_interval_s(MIN_MTU_BYTES);
        let minimum_s = self.get_response_timeout_s() + 2.0 * saturation_s;
        let maximum_s = if is_urgent { 10.0 * saturation_s } else { 100.0 * saturation_s }.max(45.0);
        (minimum_s * 1.3f64.powi(attempt_count.min(64) as i32)).min(maximum_s).max(minimum_s)
    }

    pub fn record_outcome(&mut self, wire_bytes: usize, is_lost: bool) {
        self.loss += (f64::from(is_lost) - self.loss) / 64.0;
        self.extra_reordering_s *= 0.998;
        if let Some((_, resolved_bytes)) = &mut self.congestion_sample {
            *resolved_bytes += wire_bytes;
        }
    }

    pub fn record_late_frame(&mut self) {
        self.extra_reordering_s = (self.extra_reordering_s * 1.5 + 0.5).min(60.0);
    }

    /// `round_trip_s` is the age of the newest frame covered by a requested acknowledgement.
    pub fn record_round_trip(&mut self, now: Instant, round_trip_s: f64) {
        let smoothed_s = self.round_trip_s.get_or_insert(round_trip_s);
        *smoothed_s += (round_trip_s - *smoothed_s) / 8.0;
        if round_trip_s <= 1.5 * self.get_response_timeout_s() {
            self.congestion_sample = None;
            self.bps = (self.bps * 1.15).min(self.nominal_bps);
        } else if let Some((start, resolved_bytes)) = self.congestion_sample.replace((now, 0)) {
            // One late sample may be a lost acknowledgement. Between two, the link was busy, so it delivered at its rate.
            let delivered_bps = resolved_bytes as f64 * 8.0 / now.get_seconds_since(start).max(1e-3);
            self.bps = (0.9 * delivered_bps).clamp(self.bps / 2.0, self.bps).max(self.nominal_bps / 16.0);
        }
    }
}
