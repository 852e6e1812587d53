//! The frame lengths that suit a link, and the rate that is left for messages.

use super::PathEstimate;
use crate::config::MIN_MTU_BYTES;
use crate::link::tuning::*;

impl PathEstimate {
    /// Returns the datagram length from which a frame takes no further item, which would delay its earlier items.
    pub fn get_target_frame_bytes(&self) -> usize {
        if self.is_on_demand() {
            return self.get_max_frame_bytes();
        }
        let bits = (TARGET_FRAME_S * self.bps).max(TARGET_OVERHEAD_RATIO * self.get_empty_frame_bits());
        let bits = if self.is_half_duplex() { bits * RADIO_TARGET_FACTOR } else { bits };
        ((bits / 8.0) as usize).min(self.get_max_frame_bytes())
    }

    /// Returns the length of the longest datagram that is sent: the MTU, unless long frames are lost too often.
    pub fn get_max_frame_bytes(&self) -> usize {
        let radio_bytes = if self.is_half_duplex() { MAX_RADIO_FRAME_BYTES } else { usize::MAX };
        self.config.mtu_bytes.min(radio_bytes).min(self.fitted_frame_bytes)
    }

    /// Returns the longest datagram that suits the measured loss.
    ///
    /// The goodput of a frame of `x` bytes is proportional to `(x - header) / (x + overhead) * exp(-byte_error_rate * x)`.
    pub(super) fn fit_frame_length(&self) -> usize {
        let (header, overhead) = (EMPTY_FRAME_BYTES as f64, self.get_frame_overhead_bits() / 8.0);
        let best_payload = overhead / 2.0 * ((1.0 + 0.5 / (self.loss.get_bit_error_rate() * overhead)).sqrt() - 1.0);
        let limit = self.loss.get_length_limit().map(|bytes| bytes.saturating_sub(self.config.frame_overhead_bytes));
        ((FITTED_LENGTH_FACTOR * (header + best_payload)) as usize).min(limit.unwrap_or(usize::MAX)).max(MIN_MTU_BYTES)
    }

    /// Returns the length of the longest datagram that the throttle allows.
    pub fn get_throttled_frame_bytes(&self) -> usize {
        let line_bps = self.peer_modem.map_or(f64::INFINITY, |modem| modem.line_bps.into());
        let wire_bytes = (self.throttle.get_max_reception_s() * line_bps / 8.0) as usize;
        wire_bytes.saturating_sub(self.config.frame_overhead_bytes).max(MIN_MTU_BYTES)
    }

    /// Returns the rate of an ordinary link that would carry as many messages as this one. Outages do not count. It is below the line rate
    /// under a budget, with short frames or high loss, and where each frame needs a preamble or a turnaround.
    pub fn get_sustained_bps(&self) -> f64 {
        self.compute_sustained_bps(self.paced_bps)
    }

    /// Like [`Self::get_sustained_bps`], for urgent messages, which an allowance does not pace.
    pub fn get_urgent_bps(&self) -> f64 {
        self.compute_sustained_bps(f64::INFINITY)
    }

    fn compute_sustained_bps(&self, paced_bps: f64) -> f64 {
        let (mtu_bytes, frame_s) = (self.get_max_frame_bytes(), self.get_airtime_s(self.get_target_frame_bytes()));
        let get_efficiency = |bytes| (bytes - EMPTY_FRAME_BYTES - UNFILLED_BYTES) as f64 / self.get_wire_bits(bytes);
        let mtu_factor = get_efficiency(mtu_bytes.min(ORDINARY_MTU_BYTES)) / get_efficiency(ORDINARY_MTU_BYTES);
        let gap_s = self.get_turnaround_s() + self.get_preamble_s() * self.sharing_count as f64;
        let throttle = self.throttle.get_reduced_share().zip(self.peer_modem);
        let throttled_bps = throttle.map_or(f64::INFINITY, |(share, modem)| share * f64::from(modem.line_bps));
        let delivered_share = self.loss.get_delivery_probability(self.get_wire_bits(self.get_target_frame_bytes()));
        // The rate of a radio's modem already has a reserve for loss.
        let ordinary_share =
            if self.is_half_duplex() { RADIO_DELIVERY_PROBABILITY } else { ORDINARY_DELIVERY_PROBABILITY };
        let loss_factor = (delivered_share / ordinary_share).min(1.0);
        (self.bps * frame_s / (frame_s + gap_s)).min(self.budget_bps).min(paced_bps).min(throttled_bps)
            * mtu_factor
            * loss_factor
    }

    /// Returns the rate of an ordinary modem that would carry as many messages as a shared modem of `modem_bps` that
    /// sends only full frames of this link. A preamble takes the same time however small the MTU is.
    pub fn get_modem_equivalent_bps(&self, modem_bps: f64) -> f64 {
        let get_goodput = |bytes: usize, preamble_s: f64| {
            (bytes - EMPTY_FRAME_BYTES - UNFILLED_BYTES) as f64 / (self.get_wire_bits(bytes) / modem_bps + preamble_s)
        };
        let bytes = self.get_target_frame_bytes().max(ORDINARY_MTU_BYTES).min(self.config.mtu_bytes);
        let efficiency = get_goodput(bytes, self.get_preamble_s()) / get_goodput(ORDINARY_MTU_BYTES, 0.0);
        let loss = if self.is_half_duplex() { RADIO_RESERVE + RADIO_BIT_ERROR_RATE * 8.0 * bytes as f64 } else { 0.0 };
        modem_bps * efficiency.min(1.0) * (1.0 - loss)
    }

    /// Returns the latency of a link without loss that would delay the slowest messages as much as this one does.
    pub fn get_effective_latency_s(&self) -> f64 {
        let send_count = 1.0 / self.loss.get_delivery_probability(self.get_wire_bits(TYPICAL_FRAME_BYTES));
        let resend_count = if self.is_half_duplex() { 0.0 } else { (send_count - ORDINARY_SEND_COUNT).max(0.0) };
        self.config.latency.as_secs_f64() * (1.0 + RESEND_LATENCIES * resend_count)
    }

    pub fn get_empty_frame_bits(&self) -> f64 {
        self.get_wire_bits(EMPTY_FRAME_BYTES)
    }

    /// Returns what a frame costs beyond its items, as bits at the line rate.
    pub fn get_frame_overhead_bits(&self) -> f64 {
        let key_up_s = self.get_preamble_s() + self.get_turnaround_s() / 2.0;
        self.get_empty_frame_bits() + key_up_s * self.nominal_bps
    }
}
