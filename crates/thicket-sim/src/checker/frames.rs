//! Checks what crossed the links: budgets, crossings, and that nothing is shown without having arrived.

use std::cmp::Reverse;
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use fixedbitset::FixedBitSet;

use super::faults::FAULT_LEAD_S;
use super::fragments::FragmentChecker;
use super::messages::get_or_insert_entry;
use super::nets::NetChecker;
use super::{CLOCK_TOLERANCE_US, Context, ViolationKind};
use crate::history::{FrameEvent, FrameRecord};
use crate::link_model::{Offer, OfferMeters};
use crate::scenario::{FaultKind, Media, Medium, NodeFault, Scenario, convert_seconds_to_us, convert_us_to_seconds};

/// The number of disk losses that the margin of a long budget covers.
const MAX_COVERED_DISK_LOSSES: usize = 2;
/// A peer that loses its own disk within this time may not yet have returned its record of the node's spending.
const RECORD_RETURN_S: f64 = 600.0;
/// A fault excuses a frame that is declared lost too early for this long after its end, while the link's estimates recover.
const LATE_FRAME_EXCUSE_S: f64 = 600.0;
/// A frame that this many later ones have been offered behind is judged as one without content.
const MAX_TRACKED_OFFERS: usize = 256;

#[derive(Default)]
struct MessageTrace {
    /// The nodes at which the message has arrived.
    receivers: FixedBitSet,
    /// A unary count for each link, in the bits that `FrameChecker::crossing_bits` assigns.
    crossings: FixedBitSet,
}

/// A message at a node at a time.
#[derive(Clone, Copy)]
pub(super) struct Observation {
    pub(super) time_us: u64,
    pub(super) node: usize,
    pub(super) message: usize,
}

pub(super) struct FrameChecker {
    redundancy: usize,
    media: Media,
    meters: OfferMeters,
    pub(super) nets: NetChecker,
    pub(super) fragments: FragmentChecker,
    /// Offers minus arrivals, by link and direction.
    outstanding_frames: Vec<[u64; 2]>,
    /// The time of the last offer, by link and direction.
    last_offer_us: Vec<[u64; 2]>,
    /// The last offers, each with its time and the end of its airtime at the nominal rate, by link and direction.
    recent_offers_us: Vec<[VecDeque<(u64, u64)>; 2]>,
    /// The time of the last offer that has arrived, by link and direction.
    arrived_offer_us: Vec<[u64; 2]>,
    /// (time, fault index) of the disk losses that the meters do not know of yet, latest first.
    unmetered_disk_losses: Vec<(u64, usize)>,
    /// The time of each node's last disk loss that has restarted the counts.
    last_disk_loss_us: Vec<u64>,
    /// By node, each link and message that had used all its crossings at that loss.
    exhausted_at_loss: Vec<BTreeSet<(usize, usize)>>,
    traces: Vec<MessageTrace>,
    /// Each link's `redundancy` bits. They are assigned at first use, since most links of a dense graph stay unused.
    crossing_bits: Vec<Option<Range<usize>>>,
    assigned_bit_count: usize,
    /// (link, time of the offer, arrival), delayed until any fault that would excuse the arrival has started.
    pending_crossings: VecDeque<(usize, u64, Observation)>,
    /// Deliveries and previews that precede their arrival record.
    unexplained_displays: VecDeque<Observation>,
    /// Those that outlasted the clock tolerance. Each is a violation unless its node is the origin.
    expired_displays: Vec<Observation>,
    /// (time, fault index) of the disk losses that have not yet restarted the counts, latest first.
    pending_disk_losses: Vec<(u64, usize)>,
    pub(super) crossing_count: u64,
    pub(super) late_count: u64,
    pub(super) wire_bytes: u64,
}

impl FrameChecker {
    pub(super) fn new(context: &Context, redundancy: usize) -> Self {
        let scenario = context.scenario;
        let mut pending_disk_losses = Vec::new();
        for (index, fault) in scenario.faults.iter().enumerate() {
            if fault.is_disk_loss() {
                pending_disk_losses.push((fault.get_start_us(), index));
            }
        }
        pending_disk_losses.sort_by_key(|&disk_loss| Reverse(disk_loss));
        let media = Media::new(scenario);
        Self {
            redundancy,
            meters: OfferMeters::new(scenario, &media),
            media,
            nets: NetChecker::new(scenario, redundancy),
            fragments: FragmentChecker::new(redundancy),
            outstanding_frames: vec![[0; 2]; scenario.links.len()],
            last_offer_us: vec![[0; 2]; scenario.links.len()],
            recent_offers_us: vec![Default::default(); scenario.links.len()],
            arrived_offer_us: vec![[0; 2]; scenario.links.len()],
            unmetered_disk_losses: pending_disk_losses.clone(),
            last_disk_loss_us: vec![0; scenario.nodes.len()],
            exhausted_at_loss: vec![BTreeSet::new(); scenario.nodes.len()],
            traces: Vec::new(),
            crossing_bits: vec![None; scenario.links.len()],
            assigned_bit_count: 0,
            pending_crossings: VecDeque::new(),
            unexplained_displays: VecDeque::new(),
            expired_displays: Vec::new(),
            pending_disk_losses,
            crossing_count: 0,
            late_count: 0,
            wire_bytes: 0,
        }
    }

    pub(super) fn record_frame(&mut self, context: &mut Context, record: &FrameRecord) {
        let FrameRecord { time_us, event } = *record;
        self.advance_time(context, time_us);
        while let Some((_, index)) = self.unmetered_disk_losses.pop_if(|(loss_us, _)| *loss_us < time_us) {
            self.forget_unrecorded_offers(context, index);
        }
        match event {
            FrameEvent::Offer { medium, from, bytes, mode, unasked } => {
                let offer = Offer { time_us, medium, from, bytes, mode };
                self.record_offer(context, offer);
                if let Medium::Net(net) = medium {
                    let settings = &context.scenario.links[self.media.get_settings_link(medium)];
                    self.nets.wire_bytes += self.meters.get_format(settings, offer).get_wire_bytes(bytes);
                    unasked.iter().for_each(|id| self.nets.record_unasked(context, time_us, net, from, id));
                }
            }
            FrameEvent::Transmit { .. } => {}
            FrameEvent::Arrive { link: link_index, to, messages, offered_us, is_late } => {
                let link = &context.scenario.links[link_index];
                let from = link.get_peer(to);
                match &mut self.outstanding_frames[link_index][link.get_direction(from)] {
                    0 => context.violations.add_violation(ViolationKind::ArrivalWithoutOffer, || {
                        describe_frame(context.scenario, Medium::Link(link_index), from, time_us)
                    }),
                    frame_count => *frame_count -= 1,
                }
                let offered_us = offered_us.unwrap_or(self.last_offer_us[link_index][link.get_direction(from)]);
                let arrived_offer_us = &mut self.arrived_offer_us[link_index][link.get_direction(from)];
                *arrived_offer_us = offered_us.max(*arrived_offer_us);
                self.late_count += u64::from(is_late);
                let is_excused = is_late && self.may_be_declared_lost(context, link_index, from, offered_us..time_us);
                for message_id in messages.iter().filter(|_| !is_excused) {
                    let message = context.messages.intern_id(message_id);
                    get_or_insert_entry(&mut self.traces, message).receivers.grow_and_insert(to);
                    let arrival = Observation { time_us, node: to, message };
                    match self.media.get_medium(link_index) {
                        Medium::Link(_) => self.pending_crossings.push_back((link_index, offered_us, arrival)),
                        Medium::Net(net) => self.nets.record_arrival(net, message),
                    }
                }
            }
        }
    }

    /// Returns whether a frame that was under way during `period_us` exceeded its link's nominal delay, or met a fault.
    fn may_be_declared_lost(&self, context: &Context, index: usize, from: usize, period_us: Range<u64>) -> bool {
        let link = &context.scenario.links[index];
        let mut offers_us = self.recent_offers_us[index][link.get_direction(from)].iter();
        // A trace has times in milliseconds.
        let offer_us = offers_us.find(|(time_us, _)| time_us / 1000 == period_us.start / 1000);
        let min_airtime_us = convert_seconds_to_us(8.0 * link.get_wire_bytes(0) as f64 / f64::from(link.bps));
        let airtime_end_us = offer_us.map_or(period_us.start.saturating_add(min_airtime_us), |&(_, end_us)| end_us);
        let max_latency_s = f64::from(link.latency_ms) / 1000.0 * (1.0 + link.jitter);
        let fault_period_s =
            convert_us_to_seconds(period_us.start) - LATE_FRAME_EXCUSE_S..convert_us_to_seconds(period_us.end);
        period_us.end > airtime_end_us.saturating_add(convert_seconds_to_us(max_latency_s))
            || context.faults.count_faults_during(index, &link.get_ends(), &fault_period_s) > 0
    }

    fn record_offer(&mut self, context: &mut Context, offer: Offer) {
        let (Offer { time_us, medium, from, bytes, .. }, scenario) = (offer, context.scenario);
        for &index in self.media.get_links(&medium) {
            if let Some(direction) = self.media.find_transmitter(&scenario.links, Medium::Link(index), from) {
                self.outstanding_frames[index][direction] += 1;
                self.last_offer_us[index][direction] = time_us;
                let (link, offers_us) = (&scenario.links[index], &mut self.recent_offers_us[index][direction]);
                let start_us = offers_us.back().map_or(time_us, |&(_, end_us)| end_us.max(time_us));
                let airtime_s = 8.0 * link.get_wire_bytes(bytes) as f64 / f64::from(link.bps);
                if offers_us.len() == MAX_TRACKED_OFFERS {
                    offers_us.pop_front();
                }
                offers_us.push_back((time_us, start_us.saturating_add(convert_seconds_to_us(airtime_s))));
            }
        }
        let settings = &scenario.links[self.media.get_settings_link(medium)];
        self.wire_bytes += self.meters.get_format(settings, offer).get_wire_bytes(bytes);
        let violations = self.meters.record_offer(&scenario.nodes, &scenario.links, &self.media, offer);
        for (is_violated, kind) in [
            (violations.exceeds_mtu, ViolationKind::MtuExceeded),
            (violations.exceeds_line_rate, ViolationKind::LineRateExceeded),
            (violations.exceeds_budget, ViolationKind::BudgetExceeded),
        ] {
            if is_violated {
                let describe_offer = || format!("{} bytes={bytes}", describe_frame(scenario, medium, from, time_us));
                context.violations.add_violation(kind, describe_offer);
            }
        }
    }

    /// Only a neighbour that is reachable after the disk loss in fault `fault_index`, and has kept its own disk, can
    /// report what the node had spent.
    fn forget_unrecorded_offers(&mut self, context: &Context, fault_index: usize) {
        let (scenario, faults) = (context.scenario, &context.faults);
        let (fault, Some(node)) = (&scenario.faults[fault_index], faults.get_target(fault_index)) else { return };
        let snapshot_us = match fault.kind {
            FaultKind::Node { fault: NodeFault::Restore { snapshot_at_s }, .. } => convert_seconds_to_us(snapshot_at_s),
            _ => 0,
        };
        let end_s = fault.get_end_s();
        let count_disk_losses = |node, until_s| {
            let kinds = faults.iter_faults_near(node, until_s, f64::INFINITY);
            kinds.filter(|kind| matches!(kind, NodeFault::Wipe | NodeFault::Restore { .. })).count()
        };
        self.meters.forget_unrecorded_offers(scenario, &self.media, node, |index| {
            let (link, peer) = (&scenario.links[index], scenario.links[index].get_peer(node));
            let is_recorded = count_disk_losses(node, end_s) <= MAX_COVERED_DISK_LOSSES
                && count_disk_losses(peer, end_s + RECORD_RETURN_S) == 0
                && faults.count_faults_during(index, &[peer], &(end_s..end_s + FAULT_LEAD_S)) == 0;
            snapshot_us.max(if is_recorded { self.arrived_offer_us[index][link.get_direction(node)] } else { 0 })
        });
    }

    /// Records that a node showed or held a message.
    pub(super) fn record_display(&mut self, display: Observation) {
        if !get_or_insert_entry(&mut self.traces, display.message).receivers.contains(display.node) {
            self.unexplained_displays.push_back(display);
        }
    }

    pub(super) fn check_final_state(&mut self, context: &mut Context) {
        self.advance_time(context, u64::MAX);
        for &Observation { time_us, node, message } in &self.expired_displays {
            if context.messages.get_send(message).is_some_and(|send| send.content.origin != node) {
                context.report_message(ViolationKind::ShownWithoutArrival, time_us, node, message);
            }
        }
    }

    /// Runs the delayed checks that no record from `now_us` onward can affect.
    fn advance_time(&mut self, context: &mut Context, now_us: u64) {
        let get_age_us = |observation: &Observation| now_us.saturating_sub(observation.time_us);
        while let Some(display) =
            self.unexplained_displays.pop_front_if(|display| get_age_us(display) > CLOCK_TOLERANCE_US)
        {
            if !self.traces[display.message].receivers.contains(display.node) {
                self.expired_displays.push(display);
            }
        }
        let lead_us = convert_seconds_to_us(FAULT_LEAD_S) + CLOCK_TOLERANCE_US;
        self.fragments.count_fragments(context, now_us.saturating_sub(lead_us));
        while let Some((link, offered_us, arrival)) =
            self.pending_crossings.pop_front_if(|(.., arrival)| get_age_us(arrival) > lead_us)
        {
            while let Some((loss_us, index)) =
                self.pending_disk_losses.pop_if(|(time_us, _)| *time_us <= arrival.time_us)
            {
                self.reset_crossings(context, loss_us, index);
            }
            self.count_crossing(context, link, offered_us, arrival);
        }
    }

    /// Restarts the count of every message on the links of the node that lost its disk in fault `fault_index`.
    fn reset_crossings(&mut self, context: &Context, time_us: u64, fault_index: usize) {
        let Some(node) = context.faults.get_target(fault_index) else { return };
        self.last_disk_loss_us[node] = time_us;
        self.exhausted_at_loss[node].clear();
        for (link, bits) in self.crossing_bits.iter().enumerate() {
            let Some(bits) = bits.as_ref().filter(|_| context.scenario.links[link].get_ends().contains(&node)) else {
                continue;
            };
            for (message, trace) in
                self.traces.iter_mut().enumerate().filter(|(_, trace)| trace.crossings.contains(bits.start))
            {
                self.exhausted_at_loss[node].extend(trace.crossings.contains(bits.end - 1).then_some((link, message)));
                trace.crossings.remove_range(bits.clone());
            }
        }
    }

    fn count_crossing(&mut self, context: &mut Context, link: usize, offered_us: u64, arrival: Observation) {
        let Observation { time_us, node, message } = arrival;
        let sender = context.scenario.links[link].get_peer(node);
        let was_in_flight = offered_us / 1000 < self.last_disk_loss_us[sender] / 1000;
        let discards_frames = |fault| matches!(fault, NodeFault::Kill | NodeFault::DiskFull);
        let time_s = convert_us_to_seconds(time_us);
        // Just before the fault, the message may or may not have been stored.
        if context.faults.iter_faults_near(node, time_s, 0.0).any(discards_frames) {
            return;
        }
        self.crossing_count += 1;
        let bits = self.crossing_bits[link]
            .get_or_insert_with(|| {
                self.assigned_bit_count += self.redundancy;
                self.assigned_bit_count - self.redundancy..self.assigned_bit_count
            })
            .clone();
        let crossings = &mut self.traces[message].crossings;
        crossings.grow(self.assigned_bit_count);
        // A frame that was in flight at its sender's disk loss belongs to the count before that loss.
        match bits.into_iter().find(|&bit| !was_in_flight && !crossings.contains(bit)) {
            Some(free_bit) => crossings.insert(free_bit),
            None if was_in_flight && !self.exhausted_at_loss[sender].contains(&(link, message)) => {}
            None => context.violations.add_violation(ViolationKind::RedundancyExceeded, || {
                let (link, to) = (&context.scenario.links[link].name, &context.scenario.nodes[node].name);
                format!("message_id={} link={link} to={to} t_ms={}", context.messages.get_id(message), time_us / 1000)
            }),
        }
    }
}

fn describe_frame(scenario: &Scenario, medium: Medium, from: usize, time_us: u64) -> String {
    let kind = if matches!(medium, Medium::Link(_)) { "link" } else { "net" };
    format!("{kind}={} from={} t_ms={}", scenario.get_medium_name(medium), scenario.nodes[from].name, time_us / 1000)
}
