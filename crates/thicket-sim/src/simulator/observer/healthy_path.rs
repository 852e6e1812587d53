//! Checks deliveries against the healthy-path bound of `docs/protocol/latency-bound.md`.
//!
//! A hop is allowed its maximum latency, the airtime of the message's own frames, and the airtime of the frames queued
//! ahead of them. So it is allowed no time in which the transmitter was idle while the sender had the message.
//! On a half-duplex link the frames queued ahead include the peer's, each with two turnarounds.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use rustc_hash::FxHashMap;
use thicket_core::{Federation, MessageId};

use super::Reception;
use super::receiver_wait::ReceiverWaits;
use super::tree_history::{TreeHistory, TreeHop};
use crate::link_model::{Arrival, compute_serialization_us};
use crate::scenario::{Link, MICROSECONDS_PER_SECOND, Scenario, convert_seconds_to_us};
use crate::simulator::healthy_periods::{HealthyPeriods, is_eligible};

/// The share of the line rate at which a node paces its frames.
const PACING_SHARE: f64 = 0.995;
/// Added to the airtime of each frame, for the rounding of timers.
const TIMER_TOLERANCE_US: u64 = 1000;
const MAX_IDLE_INTERVALS: usize = 64;
/// A sender leaves a half-duplex link idle for this multiple of the time that a frame of the peer took.
const PEER_TURN_FACTOR: f64 = 1.2;
const MAX_TURNS: usize = 4096;
/// A sender waits for a frame of the peer only once it has arrived, and starts that wait within this time.
const PEER_FRAME_TIMEOUT_US: u64 = 90 * MICROSECONDS_PER_SECOND;

#[derive(PartialEq, Eq, Hash)]
enum TransmitterId {
    Link { link: usize, from: usize },
    Modem { node: usize, modem: usize },
}

#[derive(Default)]
struct Transmitter {
    /// When the offered bytes would end at the paced rate.
    paced_until_us: u64,
    busy_until_us: u64,
    /// Newest first.
    idle_intervals: VecDeque<Range<u64>>,
}

pub struct HealthyPathChecker<'a> {
    scenario: &'a Scenario,
    pub periods: HealthyPeriods,
    is_link_eligible: Vec<bool>,
    /// Like [`Transmitter::paced_until_us`], by link and direction.
    paced_until_us: Vec<[u64; 2]>,
    receiver_waits: ReceiverWaits<'a>,
    transmitters: FxHashMap<TransmitterId, Transmitter>,
    /// The number of frames that a full queue has dropped, and when that last grew, by link and direction.
    overflows: Vec<[(u64, u64); 2]>,
    /// The arrival time and the airtime of the latest frames on each half-duplex link, by link and sender, newest first.
    turns: FxHashMap<(usize, usize), VecDeque<(u64, u64)>>,
    pub(super) trees: TreeHistory<'a>,
    pub check_count: u64,
}

impl<'a> HealthyPathChecker<'a> {
    pub(super) fn new(
        scenario: &'a Scenario,
        periods: HealthyPeriods,
        federation: Arc<Federation>,
        redundancy: usize,
    ) -> Self {
        Self {
            scenario,
            periods,
            is_link_eligible: scenario.links.iter().map(|link| is_eligible(scenario, link)).collect(),
            paced_until_us: vec![[0; 2]; scenario.links.len()],
            receiver_waits: ReceiverWaits::new(scenario),
            transmitters: FxHashMap::default(),
            overflows: vec![Default::default(); scenario.links.len()],
            turns: FxHashMap::default(),
            trees: TreeHistory::new(scenario, federation, redundancy),
            check_count: 0,
        }
    }

    pub(super) fn record_offer(
        &mut self,
        now_us: u64,
        link_index: usize,
        from: usize,
        wire_bytes: u64,
        frame_interval_s: f64,
    ) {
        let link = &self.scenario.links[link_index];
        let transmitter_bps = self.get_transmitter_bps(link, from);
        // The margin accumulates over consecutive frames, and the sender may pause for all of it at once.
        let compute_paced_us = |bps| compute_paced_us(wire_bytes, bps);
        let link_paced_until_us = &mut self.paced_until_us[link_index][link.get_direction(from)];
        *link_paced_until_us = now_us.max(*link_paced_until_us) + compute_paced_us(link.bps);
        let end_us = (*link_paced_until_us).max(now_us + self.compute_airtime_us(link, from, wire_bytes));
        let peer = link.get_peer(from);
        if let Some(modem) = self.scenario.nodes[peer].find_modem(link) {
            let reception_us = compute_paced_us(self.scenario.nodes[peer].modems[modem].bps);
            self.receiver_waits.record_offer(
                now_us,
                link_index,
                from,
                reception_us,
                convert_seconds_to_us(frame_interval_s) + TIMER_TOLERANCE_US,
            );
        }
        let transmitter = self.transmitters.entry(self.get_transmitter_id(link_index, from)).or_default();
        if transmitter.busy_until_us < now_us {
            transmitter.idle_intervals.push_front(transmitter.busy_until_us..now_us);
            transmitter.idle_intervals.truncate(MAX_IDLE_INTERVALS);
        }
        transmitter.paced_until_us = now_us.max(transmitter.paced_until_us) + compute_paced_us(transmitter_bps);
        let end_us = end_us.max(transmitter.paced_until_us) + TIMER_TOLERANCE_US;
        transmitter.busy_until_us = transmitter.busy_until_us.max(end_us);
    }

    fn get_transmitter_bps(&self, link: &Link, from: usize) -> u32 {
        let node = &self.scenario.nodes[from];
        node.find_modem(link).map_or(link.bps, |modem| node.modems[modem].bps)
    }

    /// Includes one turnaround and the preamble.
    fn compute_airtime_us(&self, link: &Link, from: usize, wire_bytes: u64) -> u64 {
        let bps = self.get_transmitter_bps(link, from).min(link.bps);
        get_turnaround_us(link) + u64::from(link.preamble_ms) * 1000 + compute_paced_us(wire_bytes, bps)
    }

    pub(super) fn record_reception(&mut self, reception: &Reception) {
        let Reception { ref arrival, datagram_bytes, overflow_count, .. } = *reception;
        self.receiver_waits.record_arrival(arrival);
        let link = &self.scenario.links[arrival.link];
        let direction = link.get_direction(arrival.from);
        let overflows = &mut self.overflows[arrival.link][direction];
        if overflows.0 != overflow_count {
            *overflows = (overflow_count, arrival.time_us);
        }
        if link.half_duplex.is_some() && !arrival.is_duplicate {
            let airtime_us = self.compute_airtime_us(link, arrival.from, link.get_wire_bytes(datagram_bytes));
            let turn_us = ((airtime_us + get_turnaround_us(link)) as f64 * PEER_TURN_FACTOR) as u64;
            let turns = self.turns.entry((arrival.link, arrival.from)).or_default();
            turns.truncate(MAX_TURNS - 1);
            turns.push_front((arrival.time_us, turn_us + TIMER_TOLERANCE_US));
        }
    }

    /// Records when the last frame that `from` offered on `link` really ends. It may have waited for a half-duplex peer.
    pub(super) fn record_transmission_end(&mut self, link: usize, from: usize, end_us: u64) {
        let transmitter = self.transmitters.entry(self.get_transmitter_id(link, from)).or_default();
        transmitter.busy_until_us = transmitter.busy_until_us.max(end_us);
    }

    /// Returns the time allowed for a hop that lasted for `hop_us` and ended with `arrival`, or `None` if its link was
    /// not healthy. A change of the tree exempts only a delivery that exceeds the bound.
    pub(super) fn compute_hop_bound_us(&self, id: MessageId, hop_us: Range<u64>, arrival: &Arrival) -> Option<u64> {
        let link = &self.scenario.links[arrival.link];
        let (_, overflow_us) = self.overflows[arrival.link][link.get_direction(arrival.from)];
        let is_healthy = self.periods.is_link_healthy(arrival.link, hop_us.start, hop_us.end)
            && self.is_link_eligible[arrival.link]
            && overflow_us <= hop_us.start;
        let transmitter =
            is_healthy.then(|| &self.transmitters[&self.get_transmitter_id(arrival.link, arrival.from)])?;
        let get_overlap_us = |idle: &Range<u64>| {
            let overlap = idle.start.max(hop_us.start)..idle.end.min(arrival.offered_us);
            overlap.end.saturating_sub(overlap.start)
                - self.receiver_waits.sum_allowed_us(arrival.link, arrival.from, &overlap)
        };
        let idle_us: u64 =
            transmitter.idle_intervals.iter().take_while(|idle| idle.end > hop_us.start).map(get_overlap_us).sum();
        // A frame that completes a recovery from parity can be older than the message.
        let airtime_us = hop_us.end.saturating_sub(hop_us.start + arrival.propagation_us + idle_us);
        let peer_turns = self.turns.get(&(arrival.link, arrival.to)).into_iter().flatten();
        let peer_us: u64 = peer_turns
            .skip_while(|(arrived_us, _)| *arrived_us > arrival.offered_us)
            .take_while(|(arrived_us, _)| arrived_us + PEER_FRAME_TIMEOUT_US > hop_us.start)
            .map(|(_, turn_us)| turn_us)
            .sum();
        if idle_us > peer_us {
            let Arrival { from, to, link, .. } = arrival;
            let intervals = transmitter.idle_intervals.iter().filter(|idle| get_overlap_us(idle) > 0);
            tracing::trace!(
                "t_ms={} late hop {id} n{from}->n{to} link={link} idle_ms={} idle_intervals_us={:?}",
                hop_us.end / 1000,
                (idle_us - peer_us) / 1000,
                Vec::from_iter(intervals),
            );
        }
        Some(airtime_us + peer_us.min(idle_us) + get_max_latency_us(link))
    }

    /// Returns the time allowed for `hops`, which a message has not completed when a pull brings it with `arrival`. The first
    /// sender has had it during `hop_us`, and has offered it at `offered_us`, if at all.
    pub(super) fn compute_unfinished_bound_us(
        &self,
        id: MessageId,
        hops: &[TreeHop],
        hop_us: Range<u64>,
        offered_us: Option<u64>,
        arrival: &Arrival,
    ) -> Option<u64> {
        let (&TreeHop { link, from, to }, later_hops) = hops.split_first()?;
        let busy_until_us = self.transmitters.get(&self.get_transmitter_id(link, from))?.busy_until_us;
        let unfinished = Arrival {
            link,
            from,
            to,
            offered_us: offered_us.unwrap_or(hop_us.end),
            propagation_us: 0,
            ..arrival.clone()
        };
        let first_us = self.compute_hop_bound_us(id, hop_us.clone(), &unfinished)?;
        // The transmitter's present idle interval is not recorded yet.
        let settings = &self.scenario.links[link];
        let may_wait = settings.half_duplex.is_some() || self.scenario.nodes[to].find_modem(settings).is_some();
        let idle_us = hop_us.end.saturating_sub(busy_until_us.max(hop_us.start));
        let get_latency_us = |&TreeHop { link, .. }: &TreeHop| {
            let is_healthy =
                self.is_link_eligible[link] && self.periods.is_link_healthy(link, hop_us.start, hop_us.end);
            is_healthy.then(|| get_max_latency_us(&self.scenario.links[link]))
        };
        let later_us: u64 = later_hops.iter().map(get_latency_us).sum::<Option<_>>()?;
        Some(first_us.saturating_sub(if may_wait || offered_us.is_some() { 0 } else { idle_us }) + later_us)
    }

    fn get_transmitter_id(&self, link: usize, from: usize) -> TransmitterId {
        let modem = self.scenario.nodes[from].find_modem(&self.scenario.links[link]);
        modem.map_or(TransmitterId::Link { link, from }, |modem| TransmitterId::Modem { node: from, modem })
    }
}

fn compute_paced_us(wire_bytes: u64, bps: u32) -> u64 {
    (compute_serialization_us(wire_bytes, bps) as f64 / PACING_SHARE) as u64
}

fn get_max_latency_us(link: &Link) -> u64 {
    (f64::from(link.latency_ms) * 1000.0 * (1.0 + link.jitter)).ceil() as u64
}

fn get_turnaround_us(link: &Link) -> u64 {
    link.half_duplex.map_or(0, |half_duplex| u64::from(half_duplex.turnaround_ms) * 1000)
}

/// A delivery whose every hop was healthy.
pub(super) struct HealthyDelivery {
    pub(super) sent_us: u64,
    pub(super) elapsed_us: u64,
    pub(super) bound_us: u64,
    /// The nodes of the path, from the receiver to the origin. Empty if the bound holds.
    pub(super) path: Vec<usize>,
}

impl HealthyPathChecker<'_> {
    /// Describes the violation if `node` takes a working session as failed, which would exempt its paths from the bound.
    pub(super) fn check_assumed_failure(&self, now_us: u64, link: usize, node: usize) -> Option<String> {
        let is_working = self.periods.is_link_healthy(link, now_us, now_us)
            && self.is_link_eligible[link]
            && !self.receiver_waits.is_congested(now_us, link);
        let (node, link) = (&self.scenario.nodes[node].name, &self.scenario.links[link].name);
        is_working.then(|| format!("t_ms={} node={node} takes working link={link} as unresponsive", now_us / 1000))
    }

    /// Describes the violation if the bound applies to `delivery`, and is exceeded.
    pub(super) fn check_delivery(&mut self, now_us: u64, id: MessageId, delivery: HealthyDelivery) -> Option<String> {
        let HealthyDelivery { sent_us, elapsed_us, bound_us, path } = delivery;
        if !self.periods.is_interval_healthy(sent_us, now_us)
            || !path.iter().all(|&node| self.trees.is_settled(node, id, sent_us))
        {
            return None;
        }
        let start_us = self.trees.find_reversal_end_us(id, &path).max(self.trees.find_departure_end_us(id, &path));
        let bound_us = bound_us + start_us.map_or(0, |start_us| start_us.saturating_sub(sent_us));
        self.check_count += 1;
        (elapsed_us > bound_us).then(|| {
            let names: Vec<_> = path.iter().rev().map(|&node| self.scenario.nodes[node].name.as_str()).collect();
            let [sent_ms, elapsed_ms, bound_ms] = [sent_us, elapsed_us, bound_us].map(|time_us| time_us / 1000);
            format!(
                "message_id={id} t_ms={sent_ms} elapsed_ms={elapsed_ms} bound_ms={bound_ms} path={}",
                names.join(",")
            )
        })
    }
}
