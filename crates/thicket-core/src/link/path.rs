//! Estimates of a link's rate, delay and loss, and the intervals derived from them.

use super::acknowledgement_delay::MIN_REPORTED_DELAY_S;
use super::liveness::MAX_RECEIVE_QUEUE_S;
use super::rate::{RateEstimator, RoundTrip};
use super::send_window::SentFrame;
use super::throttle::Throttle;
use super::transmit_queue::TransmitQueue;
use crate::config::{LinkConfig, MIN_MTU_BYTES};
use crate::time::Instant;
use crate::wire::control::ModemSharing;
use crate::wire::frame::AcknowledgementDelay;

/// The datagram length of a frame that has only a header.
const EMPTY_FRAME_BYTES: usize = 11;
/// The datagram length of a frame with one or two messages.
const TYPICAL_FRAME_BYTES: usize = 45;
/// The assumed length of a full frame on another link of the peer, with an overhead that this link may not have.
const FULL_FRAME_BYTES: usize = 270;
/// The mean space at the end of a full frame that the next message does not fit into.
const UNFILLED_BYTES: usize = 12;
const ORDINARY_MTU_BYTES: usize = 200;
/// The loss estimate is the mean over about this many frames.
const LOSS_MEMORY_FRAMES: f64 = 512.0;
/// The target length of a frame, as airtime.
pub const TARGET_FRAME_S: f64 = 3.0;
/// The least target length of a frame, as a multiple of an empty frame.
const TARGET_OVERHEAD_RATIO: f64 = 6.0;
/// The scheduling delay of a real process, between reading its clock and reading or writing a datagram.
pub const SCHEDULING_LAG_S: f64 = 0.1;
/// In saturation intervals: the least idle time before a tail probe or a repeated loss report.
const OPTIONAL_FRAME_INTERVALS: f64 = 2.0;
/// In saturation intervals: how long content waits for an acknowledgement, beyond the response timeout.
const ACKNOWLEDGEMENT_INTERVALS: f64 = 16.0;
/// In saturation intervals: how long a peer that should have traffic may be silent.
const KEEP_ALIVE_INTERVALS: f64 = 12.0;
/// A link with less loss than this sends no parity.
const MIN_PARITY_LOSS: f64 = 0.002;
/// In saturation intervals: how long after a frame advisory records wait for the next one.
const ADVISORY_INTERVALS: f64 = 10.0;
/// On a half-duplex link an optional frame also blocks the peer, so it waits this many times longer.
const HALF_DUPLEX_DELAY_FACTOR: f64 = 3.6;
/// A peer's shared modem may delay frames by this much before the sender slows down.
const TOLERATED_RECEIVE_QUEUE_S: f64 = 5.0;
const OVERFLOW_WARNING_S: f64 = 0.75 * MAX_RECEIVE_QUEUE_S;
/// A widened reordering window shrinks with this time constant, also on a link with few frames.
const REORDERING_MEMORY_S: f64 = 2400.0;
const PEER_QUEUE_MEMORY_S: f64 = 300.0;
/// Added to the longest round trip that the configuration explains.
const TIMEOUT_MARGIN_S: f64 = 0.5;
/// A half-duplex link is a radio. Each frame needs a preamble, so its target length is this many times longer.
const RADIO_TARGET_FACTOR: f64 = 2.3;
const MAX_RADIO_FRAME_BYTES: f64 = 390.0;
/// The share of a radio's airtime that is set aside for fades, random loss, control records and frames that are not full.
const RADIO_RESERVE: f64 = 0.3;
/// An assumption, which makes long frames count as less efficient.
const RADIO_BIT_ERROR_RATE: f64 = 5e-5;

pub struct PathEstimate {
    config: LinkConfig,
    /// The lower of the link's and the shared modem's line rates.
    nominal_bps: f64,
    /// The rate that line rates and budgets allow in the long run.
    budget_bps: f64,
    /// The rate that the shared modem's budget allows in the long run, or infinity without a shared modem.
    modem_bps: f64,
    /// The line rate of the shared modem, or infinity.
    modem_line_bps: f64,
    /// The number of active links on the same modem, this one included.
    pub sharing_count: usize,
    pub peer_modem: Option<ModemSharing>,
    /// The lengths of the peer's last two datagrams.
    pub(super) peer_frame_bytes: [usize; 2],
    /// The longest time for which the peer's last datagram can have waited for this node's shared modem.
    pub(super) receive_wait_s: f64,
    /// The total time for which the peer's datagrams have occupied a half-duplex link.
    pub(super) peer_turns_s: f64,
    /// By how much recent round trips exceeded the response timeout because of waits at either end.
    endpoint_delay_s: f64,
    /// When a queue at the peer's shared modem last made an acknowledgement exceed the response timeout.
    peer_queue_at: Option<Instant>,
    /// When the queue that the last round trip showed on a half-duplex link has been sent.
    half_duplex_drained_at: Instant,
    /// The state of this node's shared modem when the latest frame was begun.
    pub(super) transmit_queue: TransmitQueue,
    /// The state of that modem when a frame was offered, and how long its round trip shows it to have waited there.
    pub(super) transmit_wait: Option<(TransmitQueue, f64)>,
    pub(super) throttle: Throttle,
    pub(super) rate: RateEstimator,
    /// The pacing rate. It falls below `nominal_bps` when acknowledgements show a queue.
    pub bps: f64,
    pub round_trip_s: Option<f64>,
    /// The recent fraction of frames that were lost on the air, whether or not parity recovered them.
    pub loss: f64,
    loss_sample_count: f64,
    /// Added to the reordering window after a frame arrived late.
    extra_reordering_s: f64,
    arrival_at: Option<Instant>,
}

impl PathEstimate {
    pub fn new(config: LinkConfig, budget_bps: f64, modem_line_bps: f64, modem_bps: f64) -> Self {
        let nominal_bps = config.bps.min(modem_line_bps);
        Self {
            config,
            nominal_bps,
            budget_bps: budget_bps.min(modem_bps),
            modem_bps,
            modem_line_bps,
            sharing_count: 1,
            peer_modem: None,
            peer_frame_bytes: [0; 2],
            receive_wait_s: 0.0,
            peer_turns_s: 0.0,
            endpoint_delay_s: 0.0,
            peer_queue_at: None,
            half_duplex_drained_at: Instant::default(),
            transmit_queue: TransmitQueue::default(),
            transmit_wait: None,
            throttle: Throttle::default(),
            rate: RateEstimator::new(nominal_bps),
            bps: nominal_bps,
            round_trip_s: None,
            loss: 0.0,
            loss_sample_count: 32.0,
            extra_reordering_s: 0.0,
            arrival_at: None,
        }
    }

    pub fn get_config(&self) -> &LinkConfig {
        &self.config
    }

    pub fn get_own_modem(&self) -> Option<ModemSharing> {
        let modem = ModemSharing {
            bps: (self.modem_bps as u32).max(1),
            line_bps: self.modem_line_bps.ceil() as u32,
            link_count: self.sharing_count as u32,
        };
        self.config.modem.and(Some(modem))
    }

    /// Returns the rate of an ordinary link that would carry as many messages as this one. It is below the line rate
    /// under a budget, with a small MTU, and where each frame needs a preamble or a turnaround.
    pub fn get_sustained_bps(&self) -> f64 {
        let (mtu_bytes, frame_s) = (self.config.mtu_bytes, self.get_airtime_s(self.get_target_frame_bytes()));
        let get_efficiency = |bytes| (bytes - EMPTY_FRAME_BYTES - UNFILLED_BYTES) as f64 / self.get_wire_bits(bytes);
        let mtu_factor = get_efficiency(mtu_bytes.min(ORDINARY_MTU_BYTES)) / get_efficiency(ORDINARY_MTU_BYTES);
        let gap_s = self.get_turnaround_s() + self.get_preamble_s() * self.sharing_count as f64;
        let throttle = self.throttle.get_reduced_share().zip(self.peer_modem);
        let throttled_bps = throttle.map_or(f64::INFINITY, |(share, modem)| share * f64::from(modem.line_bps));
        (self.bps * frame_s / (frame_s + gap_s)).min(self.budget_bps).min(throttled_bps) * mtu_factor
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

    pub fn get_empty_frame_bits(&self) -> f64 {
        self.get_wire_bits(EMPTY_FRAME_BYTES)
    }

    /// Returns the time for which an empty frame occupies a transmitter of `modem_bps`.
    pub fn get_empty_frame_s(&self, modem_bps: f64) -> f64 {
        self.get_preamble_s() + self.get_empty_frame_bits() / modem_bps
    }

    /// Returns the datagram length beyond which a radio's bit errors cost more than its preambles, or else the MTU.
    pub fn get_max_frame_bytes(&self) -> usize {
        self.config.mtu_bytes.min(if self.is_half_duplex() { MAX_RADIO_FRAME_BYTES as usize } else { usize::MAX })
    }

    /// Returns what a frame costs beyond its items, as bits at the line rate.
    pub fn get_frame_overhead_bits(&self) -> f64 {
        let key_up_s = self.get_preamble_s() + self.get_turnaround_s() / 2.0;
        self.get_wire_bits(EMPTY_FRAME_BYTES) + key_up_s * self.nominal_bps
    }

    pub fn is_half_duplex(&self) -> bool {
        self.config.turnaround.is_some()
    }

    /// Returns whether a further frame takes no airtime from the peer or from other links, and no budget.
    pub fn has_own_transmitter(&self) -> bool {
        !self.is_half_duplex()
            && self.config.modem.is_none()
            && self.peer_modem.is_none()
            && self.config.budget.is_none()
    }

    pub fn get_preamble_s(&self) -> f64 {
        self.config.preamble.as_secs_f64()
    }

    pub fn get_turnaround_s(&self) -> f64 {
        self.config.turnaround.unwrap_or_default().as_secs_f64()
    }

    pub fn get_latency_s(&self) -> f64 {
        self.config.latency.as_secs_f64() + self.rate.extra_delay_s / 2.0
    }

    fn get_wire_bits(&self, datagram_bytes: usize) -> f64 {
        self.config.get_wire_bytes(datagram_bytes) as f64 * 8.0
    }

    pub fn get_airtime_s(&self, datagram_bytes: usize) -> f64 {
        self.get_wire_bits(datagram_bytes) / self.bps
    }

    pub fn get_nominal_airtime_s(&self, datagram_bytes: usize) -> f64 {
        self.get_wire_bits(datagram_bytes) / self.nominal_bps
    }

    /// Returns the time that the peer's shared modem needs for a datagram in either direction, or 0 if it has none.
    pub fn get_peer_modem_airtime_s(&self, datagram_bytes: usize) -> f64 {
        self.peer_modem.map_or(0.0, |modem| self.get_wire_bits(datagram_bytes) / f64::from(modem.line_bps))
    }

    /// Returns the airtime of a datagram from the peer, which does not depend on this node's shared modem.
    pub fn get_peer_airtime_s(&self, datagram_bytes: usize) -> f64 {
        (self.get_wire_bits(datagram_bytes) / self.config.bps).max(self.get_peer_modem_airtime_s(datagram_bytes))
    }

    pub fn get_max_latency_s(&self) -> f64 {
        self.config.latency.as_secs_f64() * (1.0 + self.config.jitter)
    }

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

    /// Returns the datagram length from which a frame takes no further item, which would delay its earlier items.
    pub fn get_target_frame_bytes(&self) -> usize {
        let bits = (TARGET_FRAME_S * self.bps).max(TARGET_OVERHEAD_RATIO * self.get_wire_bits(EMPTY_FRAME_BYTES));
        let bits = if self.is_half_duplex() { bits * RADIO_TARGET_FACTOR } else { bits };
        ((bits / 8.0) as usize).min(self.get_max_frame_bytes())
    }

    /// Returns the longest time for which one of the peer's frames occupies a half-duplex link, or else 0.
    pub fn get_peer_turn_s(&self) -> f64 {
        self.config.turnaround.map_or(0.0, |turnaround| {
            2.0 * turnaround.as_secs_f64()
                + self.get_preamble_s()
                + self.get_nominal_airtime_s(self.get_target_frame_bytes())
        })
    }

    /// Returns how much later than a frame another must end, so that it cannot arrive first.
    pub fn get_reordering_s(&self) -> f64 {
        2.0 * self.config.jitter * self.get_latency_s() + self.extra_reordering_s
    }

    /// Returns how long after a frame an earlier one can be read.
    pub fn get_hole_timeout_s(&self) -> f64 {
        self.get_reordering_s() + SCHEDULING_LAG_S
    }

    fn get_nominal_timeout_s(&self) -> f64 {
        let peer_frame_s = self.get_wire_bits(self.get_target_frame_bytes()) / self.budget_bps;
        let modem_wait_s: f64 = self.get_modem_cycles_s(TYPICAL_FRAME_BYTES).iter().sum();
        2.0 * self.get_max_latency_s() + peer_frame_s + self.get_peer_turn_s() + modem_wait_s + TIMEOUT_MARGIN_S
    }

    /// Returns the longest time from the end of a frame to its acknowledgement, if no queue has built up.
    pub fn get_response_timeout_s(&self) -> f64 {
        // No acknowledgement passes a lost frame before a later one exposes it.
        (self.get_nominal_timeout_s() + self.rate.extra_delay_s).max(self.get_hole_timeout_s())
    }

    /// Returns the least idle time before an empty frame that only speeds up loss recovery.
    pub fn get_optional_frame_delay_s(&self) -> f64 {
        let factor = if self.is_half_duplex() { HALF_DUPLEX_DELAY_FACTOR } else { 1.0 };
        factor * OPTIONAL_FRAME_INTERVALS * self.get_saturation_interval_s(EMPTY_FRAME_BYTES)
    }

    /// Returns the time from the end of a frame to the start of the empty frame that exposes it.
    pub fn get_tail_probe_delay_s(&self) -> f64 {
        let exposing_s = self.get_hole_timeout_s() - self.get_airtime_s(EMPTY_FRAME_BYTES - 2);
        exposing_s.max(self.get_optional_frame_delay_s())
    }

    /// Returns whether parity for a frame of `datagram_bytes` saves more time than it takes from other frames.
    pub fn is_parity_useful(&self, datagram_bytes: usize) -> bool {
        self.loss > MIN_PARITY_LOSS
            && !self.is_half_duplex()
            && self.bps == self.nominal_bps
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
        ADVISORY_INTERVALS * self.get_saturation_interval_s(EMPTY_FRAME_BYTES)
    }

    /// Returns how much longer than the response timeout an acknowledgement may take. It waits for one frame of the
    /// peer and travels in the next, and either may exceed the target length.
    pub fn get_peer_excess_s(&self) -> f64 {
        let peer_frames_s: f64 = self.peer_frame_bytes.iter().map(|&bytes| self.get_nominal_airtime_s(bytes)).sum();
        (peer_frames_s - self.get_nominal_airtime_s(self.get_target_frame_bytes())).max(self.endpoint_delay_s)
    }

    /// Returns the time that the peer's shared modem needs to send a full frame on each of its links.
    pub fn get_longest_peer_round_s(&self) -> f64 {
        self.get_modem_cycles_s(FULL_FRAME_BYTES.max(self.config.mtu_bytes))[1]
    }

    pub fn had_peer_queue(&self, now: Instant) -> bool {
        self.peer_queue_at.is_some_and(|time| now.get_seconds_since(time) < PEER_QUEUE_MEMORY_S)
    }

    pub fn get_probe_interval_s(&self) -> f64 {
        (self.get_response_timeout_s() / 6.0)
            .max(self.extra_reordering_s)
            .max(1.5 * self.get_saturation_interval_s(EMPTY_FRAME_BYTES))
    }

    /// Returns how long the peer may be silent before it is probed. `idle_s` is the time since traffic was expected.
    pub fn get_keep_alive_interval_s(&self, idle_s: f64) -> f64 {
        let saturation_s = self.get_saturation_interval_s(EMPTY_FRAME_BYTES);
        (idle_s / 2.0).clamp(6.0 + KEEP_ALIVE_INTERVALS * saturation_s, 120.0 + 250.0 * saturation_s)
    }

    /// Returns the interval between handshake attempts. `is_urgent` allows them a tenth of the airtime, not a 100th.
    pub fn get_dial_interval_s(&self, attempt_count: u32, is_urgent: bool) -> f64 {
        let saturation_s = self.get_saturation_interval_s(MIN_MTU_BYTES);
        let minimum_s = self.get_response_timeout_s() + 2.0 * saturation_s;
        let maximum_s = if is_urgent { 10.0 * saturation_s } else { 100.0 * saturation_s }.max(45.0);
        (minimum_s * 1.3f64.powi(attempt_count.min(64) as i32)).min(maximum_s).max(minimum_s)
    }

    /// Returns for how long after an initiation is offered one that the peer sent without knowing of it can arrive.
    pub fn get_initiation_overlap_s(&self) -> f64 {
        let transit_s = self.get_turnaround_s() + self.get_preamble_s() + self.get_max_latency_s() + SCHEDULING_LAG_S;
        (2.0 * (transit_s + self.get_nominal_airtime_s(MIN_MTU_BYTES))).max(0.7 * self.get_response_timeout_s())
    }

    /// Records a datagram of the peer that is not a copy of an earlier one.
    pub fn record_arrival(&mut self, now: Instant, datagram_bytes: usize, receive_wait_s: f64) {
        let interval_s = self.arrival_at.replace(now).map_or(0.0, |previous| now.get_seconds_since(previous));
        self.extra_reordering_s /= 1.0 + interval_s / REORDERING_MEMORY_S;
        (self.peer_frame_bytes, self.receive_wait_s) = ([self.peer_frame_bytes[1], datagram_bytes], receive_wait_s);
        self.peer_turns_s += self.compute_turn_s(datagram_bytes);
    }

    /// Returns the longest time for which a datagram of the peer keeps this node from transmitting on the link.
    pub fn compute_turn_s(&self, datagram_bytes: usize) -> f64 {
        self.config.turnaround.map_or(0.0, |turnaround| {
            2.0 * turnaround.as_secs_f64() + self.get_preamble_s() + self.get_peer_airtime_s(datagram_bytes)
        })
    }

    /// Returns when the queues on the way to the peer are short enough for further content.
    pub fn get_content_ready_time(&self) -> Instant {
        self.throttle.get_ready_time().max(self.half_duplex_drained_at)
    }

    /// Returns the length of the longest datagram that the throttle allows.
    pub fn get_throttled_frame_bytes(&self) -> usize {
        let line_bps = self.peer_modem.map_or(f64::INFINITY, |modem| modem.line_bps.into());
        let wire_bytes = (self.throttle.get_max_reception_s() * line_bps / 8.0) as usize;
        wire_bytes.saturating_sub(self.config.frame_overhead_bytes).max(MIN_MTU_BYTES)
    }

    /// Returns to the configured rate and delay, since what a failing session measured says little about the next.
    pub fn reset_rate(&mut self) {
        (self.rate, self.bps) = (RateEstimator::new(self.nominal_bps), self.nominal_bps);
    }

    /// A frame that `has_parity` is no sample of the loss, because the peer acknowledges it if it was recovered.
    pub fn record_outcome(&mut self, wire_bytes: usize, is_lost: bool, has_parity: bool) {
        if !has_parity {
            self.loss_sample_count = (self.loss_sample_count + 1.0).min(LOSS_MEMORY_FRAMES);
            self.loss += (f64::from(is_lost) - self.loss) / self.loss_sample_count;
        }
        if let Some(modem) = self.peer_modem.filter(|_| !is_lost) {
            self.throttle.record_delivery(wire_bytes as f64 * 8.0 / f64::from(modem.line_bps));
        }
        self.extra_reordering_s *= 0.998;
        self.rate.record_outcome(wire_bytes, is_lost);
    }

    pub fn record_late_frame(&mut self) {
        self.extra_reordering_s = (self.extra_reordering_s * 1.5 + 0.5).min(60.0);
    }

    /// `frame` is the newest one covered by a requested acknowledgement, which is in the peer's last datagram.
    pub fn record_round_trip(
        &mut self,
        now: Instant,
        frame: &SentFrame,
        delay: AcknowledgementDelay,
        is_drained: bool,
    ) {
        let total_s = now.get_seconds_since(frame.end.time);
        let smoothed_s = self.round_trip_s.get_or_insert(total_s);
        *smoothed_s += (total_s - *smoothed_s) / 8.0;
        let endpoint_s = self.compute_endpoint_wait_s(frame, delay).min(total_s);
        self.endpoint_delay_s =
            (self.endpoint_delay_s / 2.0).max(endpoint_s.min(total_s - self.get_response_timeout_s()));
        if delay.has_receive_queue && total_s > self.get_response_timeout_s() {
            self.peer_queue_at = Some(now);
        } else if self.is_half_duplex() {
            // The round trip passed the link's one queue twice, and the peer waits for the other half of it.
            let queues_s = total_s
                - f64::from(delay.seconds)
                - self.receive_wait_s
                - self.get_response_timeout_s().max(2.0 * self.get_max_latency_s() + 2.0 * self.get_full_frame_s());
            if queues_s > 0.0 {
                self.half_duplex_drained_at = now.add_seconds(queues_s.min(endpoint_s) / 4.0);
            }
        }

        let tolerated_queue_s = if delay.has_receive_queue { TOLERATED_RECEIVE_QUEUE_S } else { 0.0 };
        let min_timeout_s =
            2.0 * self.get_max_latency_s() + MIN_REPORTED_DELAY_S + tolerated_queue_s + TIMEOUT_MARGIN_S;
        let transmit_wait_s = (total_s - endpoint_s - min_timeout_s).clamp(0.0, frame.transmit_queue.max_wait_s);
        let transmit_wait_s = if delay.has_receive_queue { 0.0 } else { transmit_wait_s };
        // On a half-duplex link the acknowledgement has passed the same queue.
        self.transmit_wait = (transmit_wait_s > 0.0).then_some((frame.transmit_queue, transmit_wait_s / 2.0));
        let sample = RoundTrip {
            round_trip_s: total_s - endpoint_s - transmit_wait_s,
            nominal_timeout_s: self.get_nominal_timeout_s().max(min_timeout_s),
            has_receive_queue: delay.has_receive_queue,
            is_drained,
        };
        if let Some(modem) = self.peer_modem {
            if delay.has_receive_queue && sample.round_trip_s > min_timeout_s {
                self.throttle.record_queue(now);
            }
            let is_at_minimum = self.get_throttled_frame_bytes() == MIN_MTU_BYTES;
            let delay_ratio = sample.round_trip_s / (sample.nominal_timeout_s + self.rate.extra_delay_s);
            let delay_ratio = if delay.has_receive_queue { delay_ratio } else { 0.0 };
            let received_at = frame.end.time.add_seconds(sample.round_trip_s);
            self.throttle.record_round_trip(received_at, delay_ratio, modem.link_count);
            // The link pauses only if the shortest frames at the longest interval are still too much.
            let may_overflow = is_at_minimum && sample.round_trip_s > OVERFLOW_WARNING_S;
            if delay_ratio > 1.0 && !may_overflow && !self.rate.is_paused() {
                return;
            }
        }
        self.rate.record_round_trip(now, sample);
        self.bps = self.rate.bps;
    }

    fn get_full_frame_s(&self) -> f64 {
        self.get_nominal_airtime_s(self.config.mtu_bytes.min(FULL_FRAME_BYTES.max(2 * self.get_target_frame_bytes())))
    }

    /// Returns the most that a link with its configured rate adds to the round trip of `frame`, apart from latency.
    fn compute_endpoint_wait_s(&self, frame: &SentFrame, delay: AcknowledgementDelay) -> f64 {
        let airtime_s = if self.is_half_duplex() {
            // Both directions queue behind the peer's frames, behind this node's frames that those have displaced,
            // and behind the one in progress.
            2.0 * (self.peer_turns_s - frame.peer_turns_s) + self.get_full_frame_s()
        } else {
            self.get_preamble_s() + self.get_peer_airtime_s(self.peer_frame_bytes[1])
        };
        // The wait for this node's modem is only an upper bound, which would hide any queue at the peer's.
        f64::from(delay.seconds) + airtime_s + if delay.has_receive_queue { 0.0 } else { self.receive_wait_s }
    }
}
