//! The state of one link: transmission schedule, random impairments, active faults and counters.

use std::collections::VecDeque;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::fade::FadeProcess;
use super::modem::SharedModem;
use super::{compute_overlap_us, compute_serialization_us};
use crate::scenario::{Fade, Link, LinkDegradation};

/// Totals for one direction of a link, or for one station of a net.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCounters {
    pub offered_frames: u64,
    pub offered_datagram_bytes: u64,
    pub offered_wire_bytes: u64,
    /// Time spent on turnarounds, preambles and serialization.
    pub airtime_us: u64,
    /// The parts of `airtime_us` and `offered_wire_bytes` within the scenario's traffic period.
    pub traffic_airtime_us: u64,
    pub traffic_wire_bytes: u64,
    /// The largest part of a budget that one window has held, of the link's budget or of its shared modem's.
    pub peak_budget_permille: u64,
    /// Includes corrupted frames, and excludes the copies made by `duplicate`.
    pub delivered_frames: u64,
    /// Lost to `loss`, `bit_error_rate` or `fade`.
    pub lost_frames: u64,
    /// Lost to a cut or a partition.
    pub cut_frames: u64,
    /// Lost on a net because the receiver, or another station that it hears, transmitted.
    pub collided_frames: u64,
    /// Dropped by the transmit buffer or by the receiver's shared modem.
    pub overflow_frames: u64,
    pub duplicated_frames: u64,
    pub corrupted_frames: u64,
    pub mtu_violations: u64,
    pub line_rate_violations: u64,
    pub budget_violations: u64,
    /// On a mailbox link, each of these and of `delivered_frames` is billed. Only the end with the modem has any.
    #[serde(default)]
    pub mailbox_checks: u64,
    /// What the plan charges for both, in all and within the traffic period.
    #[serde(default)]
    pub billed_bytes: u64,
    #[serde(default)]
    pub traffic_billed_bytes: u64,
}

impl LinkCounters {
    pub(super) fn add_airtime(&mut self, interval_us: &Range<u64>, traffic_period_us: &Range<u64>) {
        self.airtime_us += interval_us.end - interval_us.start;
        self.traffic_airtime_us += compute_overlap_us(interval_us, traffic_period_us);
    }

    pub fn add_counters(&mut self, other: &Self) {
        self.offered_frames += other.offered_frames;
        self.offered_datagram_bytes += other.offered_datagram_bytes;
        self.offered_wire_bytes += other.offered_wire_bytes;
        self.airtime_us += other.airtime_us;
        self.traffic_airtime_us += other.traffic_airtime_us;
        self.traffic_wire_bytes += other.traffic_wire_bytes;
        self.peak_budget_permille = self.peak_budget_permille.max(other.peak_budget_permille);
        self.delivered_frames += other.delivered_frames;
        self.lost_frames += other.lost_frames;
        self.cut_frames += other.cut_frames;
        self.collided_frames += other.collided_frames;
        self.overflow_frames += other.overflow_frames;
        self.duplicated_frames += other.duplicated_frames;
        self.corrupted_frames += other.corrupted_frames;
        self.mtu_violations += other.mtu_violations;
        self.line_rate_violations += other.line_rate_violations;
        self.budget_violations += other.budget_violations;
        self.mailbox_checks += other.mailbox_checks;
        self.billed_bytes += other.billed_bytes;
        self.traffic_billed_bytes += other.traffic_billed_bytes;
    }
}

#[derive(Default)]
pub(super) struct Direction {
    pub(super) counters: LinkCounters,
    /// The end of the last scheduled transmission.
    busy_until_us: Option<u64>,
    /// The start time and wire size of each frame in the transmit buffer.
    buffered_frames: VecDeque<(u64, u64)>,
    buffered_bytes: u64,
    pub(super) active_cut_count: u32,
    pub(super) last_cut_end_us: u64,
}

pub(super) struct Channel {
    pub(super) directions: [Direction; 2],
    /// The combined effect of the active `degrade_link` faults.
    pub(super) degradation: LinkDegradation,
    /// The direction of the last scheduled transmission.
    last_direction: Option<usize>,
    rng: Xoshiro256PlusPlus,
    /// By direction. These draws occur at the arrival, which `take_arrivals` may process before earlier offers.
    duplicate_rngs: [Xoshiro256PlusPlus; 2],
    fade_process: Option<Box<FadeProcess>>,
}

impl Channel {
    pub(super) fn new(link: &Link, seed: u64) -> Self {
        let mut channel = Self {
            directions: Default::default(),
            degradation: LinkDegradation::default(),
            last_direction: None,
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            duplicate_rngs: [1, 2].map(|offset| Xoshiro256PlusPlus::seed_from_u64(seed.wrapping_add(offset))),
            fade_process: None,
        };
        channel.set_fade(link.fade);
        channel
    }

    pub(super) fn set_fade(&mut self, fade: Option<Fade>) {
        self.fade_process = fade.map(|settings| Box::new(FadeProcess::new(settings, self.rng.random())));
    }

    /// Returns the end of the transmissions that a new frame in `direction` would wait for.
    pub(super) fn get_busy_until_us(&self, link: &Link, direction: usize) -> u64 {
        let direction = link.half_duplex.and(self.last_direction).unwrap_or(direction);
        self.directions[direction].busy_until_us.unwrap_or(0)
    }

    /// Reserves airtime on the link and on the sender's `modem`. Returns the interval from the start of the preamble
    /// to the last bit, or `None` if the transmit buffer overflows.
    pub(super) fn schedule_transmission(
        &mut self,
        now_us: u64,
        link: &Link,
        direction: usize,
        wire_bytes: u64,
        modem: Option<&mut SharedModem>,
        traffic_period_us: &Range<u64>,
    ) -> Option<Range<u64>> {
        let reversal = link.half_duplex.filter(|_| self.last_direction == Some(1 - direction));
        let turnaround_us = reversal.map_or(0, |half_duplex| u64::from(half_duplex.turnaround_ms) * 1000);
        let earliest_us = now_us.max(self.get_busy_until_us(link, direction)) + turnaround_us;
        let link_us = compute_serialization_us(wire_bytes, self.degradation.bps.unwrap_or(link.bps));
        let modem_us = modem.as_ref().map_or(0, |modem| compute_serialization_us(wire_bytes, modem.bps));
        let find_start = |preamble_us: u64| {
            modem.as_ref().map_or(earliest_us, |modem| modem.find_idle_time(earliest_us, preamble_us + modem_us))
        };
        let state = &mut self.directions[direction];
        let follows_previous_frame = state.busy_until_us == Some(earliest_us) && find_start(0) == earliest_us;
        let preamble_us = if follows_previous_frame { 0 } else { u64::from(link.preamble_ms) * 1000 };
        let start_us = find_start(preamble_us);

        while let Some((_, bytes)) = state.buffered_frames.pop_front_if(|(start_us, _)| *start_us <= now_us) {
            state.buffered_bytes -= bytes;
        }
        if start_us > now_us + turnaround_us {
            if state.buffered_bytes + wire_bytes > u64::from(link.buffer_bytes) {
                return None;
            }
            state.buffered_frames.push_back((start_us, wire_bytes));
            state.buffered_bytes += wire_bytes;
        }

        if let Some(modem) = modem {
            modem.reserve_interval(now_us, start_us..start_us + preamble_us + modem_us);
        }
        let end_us = start_us + preamble_us + link_us.max(modem_us);
        state.busy_until_us = Some(end_us);
        state.counters.add_airtime(&(start_us - turnaround_us..end_us), traffic_period_us);
        self.last_direction = Some(direction);
        Some(start_us..end_us)
    }

    /// Returns whether `loss`, `bit_error_rate` or a fade loses the frame.
    pub(super) fn draw_loss(&mut self, now_us: u64, link: &Link, wire_bytes: u64, transmission: &Range<u64>) -> bool {
        let mut success_probability = 1.0 - self.degradation.loss.unwrap_or(link.loss);
        if link.bit_error_rate > 0.0 {
            success_probability *= (1.0 - link.bit_error_rate).powf(8.0 * wire_bytes as f64);
        }
        !self.rng.random_bool(success_probability) || self.find_fade_start(now_us, transmission).is_some()
    }

    pub(super) fn draw_success(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    pub(super) fn find_fade_start(&mut self, now_us: u64, interval: &Range<u64>) -> Option<u64> {
        self.fade_process.as_mut()?.find_fade_start(now_us, interval)
    }

    pub(super) fn draw_delay_us(&mut self, link: &Link) -> u64 {
        let factor = 1.0 + link.jitter * (2.0 * self.rng.random::<f64>() - 1.0);
        (self.get_latency_us(link) * factor).round() as u64
    }

    pub(super) fn draw_duration_us(&mut self, range_us: Range<u64>) -> u64 {
        self.rng.random_range(range_us)
    }

    /// Flips one bit of `datagram` with probability `corrupt`, and returns whether it did.
    pub(super) fn draw_corruption(&mut self, link: &Link, datagram: &mut [u8]) -> bool {
        let is_corrupted = link.corrupt > 0.0 && !datagram.is_empty() && self.rng.random_bool(link.corrupt);
        if is_corrupted {
            let bit_index = self.rng.random_range(0..datagram.len() * 8);
            datagram[bit_index / 8] ^= 1 << (bit_index % 8);
        }
        is_corrupted
    }

    /// Returns, with probability `duplicate`, the delay of a copy after the original: at most the range of the jitter.
    pub(super) fn draw_duplicate_delay_us(&mut self, link: &Link, direction: usize) -> Option<u64> {
        (link.duplicate > 0.0 && self.duplicate_rngs[direction].random_bool(link.duplicate)).then(|| {
            (self.get_latency_us(link) * 2.0 * link.jitter * self.duplicate_rngs[direction].random::<f64>()) as u64
        })
    }

    /// Returns a lower bound of [`Self::draw_delay_us`].
    pub(super) fn get_min_delay_us(&self, link: &Link) -> u64 {
        (self.get_latency_us(link) * (1.0 - link.jitter)) as u64
    }

    fn get_latency_us(&self, link: &Link) -> f64 {
        f64::from(self.degradation.latency_ms.unwrap_or(link.latency_ms)) * 1000.0
    }
}
