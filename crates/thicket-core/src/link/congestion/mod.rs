//! Estimates of a link's rate, delay and loss, and the airtime of its datagrams.

mod capacity;
mod flight;
mod loss;
mod measurement;
mod outages;
mod rate;
mod throttle;
mod timeouts;
pub mod timing_report;
pub mod transmit_queue;

use flight::FlightLimit;
use loss::LossEstimator;
pub use measurement::Departure;
use outages::Outages;

use crate::config::LinkConfig;
use crate::link::congestion::rate::RateEstimator;
use crate::link::congestion::throttle::Throttle;
use crate::link::congestion::transmit_queue::TransmitQueue;
use crate::link::tuning::*;
use crate::time::Instant;
use crate::wire::control::ModemSharing;

pub struct PathEstimate {
    config: LinkConfig,
    /// The lower of the link's and the shared modem's line rates.
    nominal_bps: f64,
    /// The rate that line rates and budgets allow in the long run.
    budget_bps: f64,
    /// The rate that the shared modem's budget allows in the long run, or infinity without a shared modem.
    modem_bps: f64,
    /// The rates at which the allowances of the link and of its modem last for their windows, and the same at the peer.
    pub mean_bps: [f64; 2],
    pub peer_mean_bps: [f64; 2],
    /// Whether the peer paces its acknowledgements, because that allowance is running out.
    pub is_peer_paced: [bool; 2],
    /// The rate to which an allowance that is running out limits normal messages.
    pub paced_bps: f64,
    /// The line rate of the shared modem, or infinity.
    modem_line_bps: f64,
    /// The number of active links on the same modem, this one included.
    pub sharing_count: usize,
    pub peer_modem: Option<ModemSharing>,
    /// The lengths of the peer's last two datagrams.
    pub(in crate::link) peer_frame_bytes: [usize; 2],
    /// The longest time for which the peer's last datagram can have waited for this node's shared modem.
    pub(in crate::link) receive_wait_s: f64,
    /// The total time for which the peer's datagrams have occupied a half-duplex link.
    pub(in crate::link) peer_turns_s: f64,
    /// By how much recent round trips exceeded the response timeout because of waits at either end.
    endpoint_delay_s: f64,
    /// When a queue at the peer's shared modem last made an acknowledgement exceed the response timeout.
    peer_queue_at: Option<Instant>,
    /// The state of this node's shared modem when the latest frame was begun.
    pub(in crate::link) transmit_queue: TransmitQueue,
    pub(in crate::link) throttle: Throttle,
    pub(in crate::link) rate: RateEstimator,
    /// Only a link that is configured with at least [`MIN_FAST_BPS`] has one.
    pub(in crate::link) flight: Option<FlightLimit>,
    /// The pacing rate. It falls below `nominal_bps` when frames arrive late.
    pub bps: f64,
    pub round_trip_s: Option<f64>,
    last_round_trip_s: f64,
    /// The least interval between frames without content, which is positive while round trips show a long queue.
    pub(in crate::link) empty_frame_interval_s: f64,
    /// The last round trips, without the known waits at either end.
    recent_round_trips_s: [f64; LATENCY_SAMPLE_COUNT],
    /// The part of the round trip that neither the configuration nor this node's queue explains.
    extra_delay_s: f64,
    loss: LossEstimator,
    /// The cached result of [`Self::fit_frame_length`].
    fitted_frame_bytes: usize,
    pub outages: Outages,
    /// Added to the reordering window after a frame arrived late.
    extra_reordering_s: f64,
    arrival_at: Option<Instant>,
}

impl PathEstimate {
    pub fn new(config: LinkConfig, budget_bps: f64, modem_line_bps: f64, modem_bps: f64) -> Self {
        let nominal_bps = config.bps.min(modem_line_bps);
        let flight = (nominal_bps >= MIN_FAST_BPS && config.on_demand.is_none()).then(FlightLimit::default);
        Self {
            config,
            nominal_bps,
            budget_bps: budget_bps.min(modem_bps),
            modem_bps,
            mean_bps: [f64::INFINITY; 2],
            peer_mean_bps: [f64::INFINITY; 2],
            is_peer_paced: [false; 2],
            paced_bps: f64::INFINITY,
            modem_line_bps,
            sharing_count: 1,
            peer_modem: None,
            peer_frame_bytes: [0; 2],
            receive_wait_s: 0.0,
            peer_turns_s: 0.0,
            endpoint_delay_s: 0.0,
            peer_queue_at: None,
            transmit_queue: TransmitQueue::default(),
            throttle: Throttle::default(),
            rate: RateEstimator::new(nominal_bps),
            flight,
            bps: nominal_bps,
            round_trip_s: None,
            last_round_trip_s: 0.0,
            empty_frame_interval_s: 0.0,
            recent_round_trips_s: [0.0; LATENCY_SAMPLE_COUNT],
            extra_delay_s: 0.0,
            loss: LossEstimator::default(),
            fitted_frame_bytes: usize::MAX,
            outages: Outages::default(),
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

    /// Returns the recent fraction of frames that were lost outside fades, whether or not parity recovered them.
    pub fn get_loss(&self) -> f64 {
        self.loss.get_loss()
    }

    /// A mailbox link counts as having one, since it is billed even without a budget.
    pub fn has_allowance(&self) -> bool {
        self.config.mailbox.is_some() || self.mean_bps.iter().any(|bps| bps.is_finite())
    }

    pub fn has_allowance_at_either_end(&self) -> bool {
        self.has_allowance() || self.peer_mean_bps.iter().any(|bps| bps.is_finite())
    }

    /// See [`MIN_FAST_BPS`].
    pub fn is_fast(&self) -> bool {
        let peer_bps = self.peer_modem.map_or(f64::INFINITY, |modem| f64::from(modem.bps / modem.link_count.max(1)));
        let bps = self.bps.min(self.budget_bps).min(self.modem_bps / self.sharing_count as f64).min(peer_bps);
        bps >= MIN_FAST_BPS && !self.has_allowance_at_either_end() && !self.is_on_demand()
    }

    pub fn is_on_demand(&self) -> bool {
        self.config.on_demand.is_some()
    }

    pub fn is_half_duplex(&self) -> bool {
        self.config.turnaround.is_some()
    }

    /// Returns whether a further frame takes no airtime from the peer or from other links, and no budget.
    pub fn has_own_transmitter(&self) -> bool {
        !self.is_half_duplex()
            && !self.is_on_demand()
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
        self.config.latency.as_secs_f64() + self.extra_delay_s / 2.0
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

    /// Returns what a frame of the peer costs beyond its airtime, or `None` on a full-duplex link.
    fn get_turn_overhead_s(&self) -> Option<f64> {
        self.config.turnaround.map(|turnaround| 2.0 * turnaround.as_secs_f64() + self.get_preamble_s())
    }

    /// Returns the longest time for which one of the peer's frames occupies a half-duplex link, or else 0.
    pub fn get_peer_turn_s(&self) -> f64 {
        self.get_turn_overhead_s()
            .map_or(0.0, |overhead_s| overhead_s + self.get_nominal_airtime_s(self.get_target_frame_bytes()))
    }

    /// Returns the longest time for which a datagram of the peer keeps this node from transmitting on the link.
    pub fn compute_turn_s(&self, datagram_bytes: usize) -> f64 {
        self.get_turn_overhead_s().map_or(0.0, |overhead_s| overhead_s + self.get_peer_airtime_s(datagram_bytes))
    }

    /// Returns when the queues on the way to the peer are short enough for further content.
    pub fn get_content_ready_time(&self) -> Instant {
        self.throttle.get_ready_time().max(self.rate.drained_at)
    }

    /// See [`Throttle::set_supplier_count`].
    pub fn set_supplier_count(&mut self, now: Instant, supplier_count: u32) {
        let modem = self.peer_modem.filter(|_| !self.is_on_demand());
        self.throttle.set_supplier_count(now, supplier_count.min(modem.map_or(0, |modem| modem.link_count)));
    }

    /// Records that a frame is full of catch-up.
    pub fn record_bulk_frame(&mut self, now: Instant) {
        if let Some(modem) = self.peer_modem.filter(|_| !self.is_on_demand()) {
            self.throttle.record_bulk_frame(now, modem.link_count);
        }
    }
}
