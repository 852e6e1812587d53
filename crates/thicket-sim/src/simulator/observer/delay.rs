//! Splits the time of each delivery by cause, along the path on which the message first reached the node.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter;
use std::ops::Range;

use rustc_hash::FxHashMap;
use thicket_core::{LogId, MessageId};

use super::delay_sums::{Delay, DelaySums, Hop};
use super::healthy_path::{HealthyDelivery, HealthyPathChecker};
use super::tree_history::{SETTLING_TIME_US, TreeHistory};
use crate::analysis::LinkOutages;
use crate::checker::{FaultTimeline, find_rejoin_time};
use crate::latency::count_first_receivers;
use crate::link_model::Arrival;
use crate::scenario::{Scenario, convert_us_to_seconds};

/// Selects the bound of an arrival.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ArrivalKind {
    /// It has the bound of its own hop, even if that is in no tree.
    Regular,
    /// The answer to a pull has the bound of the tree's path. Its display can wait for a filtered range on the tree.
    Pull,
    /// A second copy that overtakes the tree has that bound too. Its display can wait only if the receiver lacks an earlier message of the log.
    SecondCopy { has_predecessors: bool },
}

/// The frames that have carried a message toward a node that does not have it yet.
#[derive(Default)]
struct Attempts {
    first_offer_us: u64,
    /// The total of the frames that were not lost, which are fragments if there are several.
    serialization_us: u64,
    has_loss: bool,
}

/// What a node that has the message contributes to later hops. A run with outages has tens of millions at once.
#[derive(Clone, Copy)]
struct Holder {
    /// The link of the first arrival, and its sender. `None` at the origin.
    source: Option<(u32, u16)>,
    /// From the arrival at the sender, or from the send at the origin.
    hop_delay: Delay,
    /// From the send to the arrival here.
    path_delay_us: u64,
    /// The healthy-path bound of `path_delay_us`, or `u64::MAX` if a hop was not healthy.
    bound_us: u64,
    /// `TreeHistory::find_ordered_replicas` of every hop, intersected.
    ordered_replicas: u32,
    can_show_log: bool,
    is_shown: bool,
}

struct Trace {
    sent_us: u64,
    /// Another message of the origin was in transit shortly before, so a wait for order counts as queueing.
    has_recent_predecessor: bool,
    /// The other members, and those of them that have shown the message. The trace is dropped when all have.
    receiver_count: usize,
    shown_count: usize,
    attempts: FxHashMap<u16, Attempts>,
    holders: FxHashMap<u16, Holder>,
}

impl Trace {
    /// Returns the bound of the tree's path to the node that gets a pulled message or a second copy with `arrival`, and whose
    /// `attempts` those are. That arrival must not be later than the copy on the tree could have been.
    fn compute_tree_bound_us(
        &self,
        now_us: u64,
        id: MessageId,
        arrival: &Arrival,
        attempts: &Attempts,
        paths: &HealthyPathChecker,
    ) -> Option<u64> {
        let hops = paths.trees.find_settled_hops(id, arrival.to, self.sent_us)?;
        let find_holder = |index: usize| Some((index, self.holders.get(&(hops[index].from as u16))?));
        let (index, holder) =
            (0..hops.len()).rev().find_map(find_holder).filter(|(_, holder)| holder.bound_us < u64::MAX)?;
        let next = hops[index].to;
        let attempts = if next == arrival.to { Some(attempts) } else { self.attempts.get(&(next as u16)) };
        let (hop_us, offered_us) =
            (self.sent_us + holder.path_delay_us..now_us, attempts.map(|attempts| attempts.first_offer_us));
        Some(holder.bound_us + paths.compute_unfinished_bound_us(id, &hops[index..], hop_us, offered_us, arrival)?)
    }
}

pub struct DelayTracer<'a> {
    scenario: &'a Scenario,
    link_outages: LinkOutages<'a>,
    faults: FaultTimeline<'a>,
    /// By node, the intervals in seconds in which faults stop it or cut it off.
    node_outages_s: Vec<Vec<Range<f64>>>,
    traces: FxHashMap<MessageId, Trace>,
    /// For each origin, when a client or a relay last sent any of its messages.
    last_sends_us: Vec<u64>,
    /// By origin and sequence number: when any node last sent that message.
    last_offers_us: Vec<Vec<u64>>,
    /// When a node last stored a directory record of a log, and the lowest sequence number that it stored then.
    record_arrivals: FxHashMap<(usize, LogId), (u64, Reverse<u32>)>,
    pub sums: DelaySums,
    pub late_threshold_us: u64,
    /// By receiver and link, the time that the deliveries slower than `late_threshold_us` spent there.
    pub late_delays_us: BTreeMap<(usize, usize), u64>,
}

impl<'a> DelayTracer<'a> {
    pub(super) fn new(scenario: &'a Scenario) -> Self {
        let faults = FaultTimeline::new(scenario);
        Self {
            scenario,
            link_outages: LinkOutages::new(scenario),
            node_outages_s: faults.compute_outages(None),
            faults,
            traces: FxHashMap::default(),
            last_sends_us: vec![0; scenario.nodes.len()],
            last_offers_us: vec![Vec::new(); scenario.nodes.len()],
            record_arrivals: FxHashMap::default(),
            sums: DelaySums::new(scenario),
            late_threshold_us: u64::MAX,
            late_delays_us: BTreeMap::new(),
        }
    }

    /// `target` is the node of a node fault.
    pub(super) fn record_fault(&mut self, index: usize, target: Option<usize>) {
        self.link_outages.add_fault(&self.scenario.faults[index], target);
        if let Some(node) = target.filter(|_| self.faults.get_target(index).is_none()) {
            self.faults.resolve_target(index, node);
            self.node_outages_s = self.faults.compute_outages(None);
        }
    }

    pub(super) fn record_send(&mut self, id: MessageId, sent_us: u64, saved_us: u64, member_count: usize) {
        let origin = usize::from(id.log.origin.0);
        let previous_us = std::mem::replace(&mut self.last_sends_us[origin], sent_us);
        let has_recent_predecessor = previous_us + SETTLING_TIME_US > sent_us;
        if member_count > 1 {
            let holder = Holder {
                source: None,
                hop_delay: Delay::from_us([0, 0, saved_us - sent_us, 0, 0, 0]),
                path_delay_us: saved_us - sent_us,
                // A send to a run-time room may have waited for its user to join.
                bound_us: saved_us - sent_us,
                ordered_replicas: u32::MAX,
                can_show_log: true,
                is_shown: true,
            };
            let trace = Trace {
                sent_us,
                has_recent_predecessor,
                receiver_count: member_count - 1,
                shown_count: 0,
                attempts: FxHashMap::default(),
                holders: FxHashMap::from_iter([(id.log.origin.0, holder)]),
            };
            self.traces.insert(id, trace);
        }
    }

    /// `serialization_us` is `None` if the frame is known to be lost.
    pub(super) fn record_offer(&mut self, now_us: u64, id: MessageId, to: usize, serialization_us: Option<u64>) {
        self.last_sends_us[usize::from(id.log.origin.0)] = now_us;
        let (offers_us, sequence) = (&mut self.last_offers_us[usize::from(id.log.origin.0)], id.sequence as usize);
        offers_us.resize(offers_us.len().max(sequence + 1), 0);
        offers_us[sequence] = now_us;
        let Some(trace) = self.traces.get_mut(&id).filter(|trace| !trace.holders.contains_key(&(to as u16))) else {
            return;
        };
        let attempts =
            trace.attempts.entry(to as u16).or_insert(Attempts { first_offer_us: now_us, ..Default::default() });
        attempts.serialization_us += serialization_us.unwrap_or(0);
        attempts.has_loss |= serialization_us.is_none();
    }

    /// `can_show_log` is whether the receiver has its own history, and the records that precede the message.
    pub(super) fn record_arrival(
        &mut self,
        now_us: u64,
        id: MessageId,
        arrival: &Arrival,
        can_show_log: bool,
        kind: ArrivalKind,
        paths: &HealthyPathChecker,
    ) {
        let Some(trace) = self.traces.get_mut(&id) else { return };
        let (from, to) = (arrival.from as u16, arrival.to as u16);
        let attempts = trace.attempts.remove(&to).unwrap_or_default();
        let (Some(sender), None) = (trace.holders.get(&from), trace.holders.get(&to)) else { return };
        let available_us = trace.sent_us + sender.path_delay_us;
        let delay_us = split_hop_delay(available_us, now_us, &attempts, arrival, &self.link_outages);
        let bound_us = if kind == ArrivalKind::Regular {
            let hop_bound_us =
                (sender.bound_us < u64::MAX).then(|| paths.compute_hop_bound_us(id, available_us..now_us, arrival));
            hop_bound_us.flatten().map(|hop_bound_us| sender.bound_us + hop_bound_us)
        } else {
            trace.compute_tree_bound_us(now_us, id, arrival, &attempts, paths)
        };
        let mut holder = Holder {
            source: Some((arrival.link as u32, from)),
            hop_delay: Delay::from_us(delay_us),
            path_delay_us: sender.path_delay_us + delay_us.iter().sum::<u64>(),
            bound_us: bound_us.unwrap_or(u64::MAX),
            ordered_replicas: match kind {
                ArrivalKind::Regular | ArrivalKind::SecondCopy { has_predecessors: true } => sender.ordered_replicas,
                ArrivalKind::Pull | ArrivalKind::SecondCopy { has_predecessors: false } => 0,
            },
            can_show_log,
            is_shown: false,
        };
        if holder.bound_us < u64::MAX {
            holder.ordered_replicas &= paths.trees.find_ordered_replicas(id, trace.sent_us, arrival);
        }
        trace.holders.insert(to, holder);
    }

    /// Records that `node` has stored a directory record. It releases later messages even if the node only relays it.
    pub(super) fn record_change_arrival(&mut self, now_us: u64, node: usize, record: MessageId) {
        let arrival = self.record_arrivals.entry((node, record.log)).or_default();
        *arrival = (now_us, Reverse(record.sequence)).max(*arrival);
    }

    /// Records that `node` showed a directory record, which can be in the frame that has just brought a message.
    pub(super) fn record_room_change(&mut self, now_us: u64, node: usize, trees: &TreeHistory) {
        for (&id, trace) in &mut self.traces {
            if let Some(holder) = trace.holders.get_mut(&(node as u16))
                && trace.sent_us + holder.path_delay_us == now_us
                && holder.source.is_some_and(|(link, _)| trees.is_parent_link(node, id, link as usize))
            {
                holder.ordered_replicas = 0;
            }
        }
    }

    pub(super) fn record_delivery(&mut self, now_us: u64, id: MessageId, node: usize) -> Option<HealthyDelivery> {
        let trace = self.traces.get_mut(&id)?;
        let holder = trace.holders.get_mut(&(node as u16)).filter(|holder| !holder.is_shown)?;
        holder.is_shown = true;
        let (holder, total_us) = (*holder, now_us - trace.sent_us);
        let Holder { path_delay_us, bound_us, ordered_replicas, can_show_log, .. } = holder;
        let iter_holders = || iter::successors(Some(&holder), |holder| Some(&trace.holders[&holder.source?.1]));
        let iter_path = || {
            iter_holders().filter_map(|holder| {
                let (link, from) = holder.source?;
                Some(Hop { link: link as usize, from: from.into(), delay: holder.hop_delay })
            })
        };
        let healthy_delivery = (bound_us < u64::MAX).then(|| {
            // An earlier message can wait in a backlog, without being sent, for longer than the settling time.
            let mut earlier_offers_us =
                self.last_offers_us[usize::from(id.log.origin.0)].iter().take(id.sequence as usize);
            let is_earlier_arrival =
                |&(time_us, Reverse(sequence)): &(u64, Reverse<u32>)| time_us == now_us && sequence < id.sequence;
            let may_be_held = trace.has_recent_predecessor
                || !can_show_log
                || self.record_arrivals.get(&(node, id.log)).is_some_and(is_earlier_arrival)
                || ordered_replicas == 0
                || total_us > bound_us && earlier_offers_us.any(|&offer_us| offer_us > trace.sent_us);
            let elapsed_us = if may_be_held { path_delay_us } else { total_us };
            let path = iter::once(node).chain(iter_path().map(|hop| hop.from)).take_while(|_| elapsed_us > bound_us);
            HealthyDelivery { sent_us: trace.sent_us, elapsed_us, bound_us, path: path.collect() }
        });
        let mut delay = Delay::from_us([0, 0, 0, 0, total_us.saturating_sub(path_delay_us), 0]);
        iter_holders().for_each(|holder| delay.add_delay(&holder.hop_delay));
        let sent_s = convert_us_to_seconds(trace.sent_us);
        let is_affected = |node: usize| find_rejoin_time(&self.node_outages_s[node], sent_s).is_some();
        let is_bystander = !is_affected(node) && !is_affected(id.log.origin.0.into());
        let is_last = trace.shown_count >= count_first_receivers(trace.receiver_count);
        self.sums.add_delivery(total_us, &delay, is_last, is_bystander, || iter_path().collect());
        for hop in iter_path().take_while(|_| total_us > self.late_threshold_us) {
            *self.late_delays_us.entry((node, hop.link)).or_default() += hop.delay.get_total_us();
        }
        trace.shown_count += 1;
        if trace.shown_count == trace.receiver_count {
            self.traces.remove(&id);
        }
        healthy_delivery
    }
}

/// Splits the interval from `available_us`, when the sender had the message, to `now_us`, when `arrival` completed it.
fn split_hop_delay(
    available_us: u64,
    now_us: u64,
    attempts: &Attempts,
    arrival: &Arrival,
    outages: &LinkOutages,
) -> [u64; 6] {
    let sum_outages_us = |start_us| outages.sum_outages_us(arrival.link, arrival.from, start_us..arrival.offered_us);
    let (propagation_us, outage_us) = (arrival.propagation_us, sum_outages_us(available_us));
    let last_frame_us = arrival.transmit_end_us - arrival.transmit_start_us;
    let first_offer_us = attempts.first_offer_us.max(available_us);
    // What an outage has destroyed then waits in the backlog, which is queueing.
    let earlier_attempts_us =
        if sum_outages_us(first_offer_us) > 0 { 0 } else { arrival.offered_us.saturating_sub(first_offer_us) };
    let earlier_fragments_us = attempts.serialization_us.saturating_sub(last_frame_us).min(earlier_attempts_us);
    let recovery_us = if attempts.has_loss { earlier_attempts_us - earlier_fragments_us } else { 0 };
    let serialization_us = last_frame_us + earlier_fragments_us;
    let queueing_us = now_us.saturating_sub(available_us + propagation_us + serialization_us + recovery_us + outage_us);
    [propagation_us, serialization_us, queueing_us, recovery_us, 0, outage_us]
}
