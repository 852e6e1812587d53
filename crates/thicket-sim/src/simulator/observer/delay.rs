//! Splits the time of each delivery by cause, along the path on which the message first reached the node.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::iter;

use rustc_hash::FxHashMap;
use thicket_core::{LogId, MessageId};

use super::healthy_path::{HealthyDelivery, HealthyPathChecker};
use super::tree_history::{SETTLING_TIME_US, TreeHistory};
use crate::link_model::Arrival;
use crate::scenario::{ActionKind, Scenario};

/// The names of the entries of [`Delay`].
pub const CAUSE_NAMES: [&str; 5] = ["propagation", "serialization", "queueing", "loss recovery", "order"];

/// Microseconds by cause.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Delay(pub [u64; CAUSE_NAMES.len()]);

impl Delay {
    pub fn get_total_us(&self) -> u64 {
        self.0.iter().sum()
    }

    fn add_delay(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(sum_us, added_us)| *sum_us += added_us);
    }
}

/// The sum of the delays of `count` deliveries.
#[derive(Clone, Copy, Debug, Default)]
pub struct DelaySum {
    pub delay: Delay,
    pub count: u64,
}

impl DelaySum {
    fn add_sample(&mut self, delay: &Delay) {
        self.delay.add_delay(delay);
        self.count += 1;
    }
}

/// The first arrival of a message at a node.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Hop {
    link: usize,
    from: usize,
    /// From the arrival at `from` to this arrival.
    delay: Delay,
}

/// The frames that have carried a message toward a node that does not have it yet.
#[derive(Default)]
struct Attempts {
    first_offer_us: u64,
    /// The total of the frames that were not lost, which are fragments if there are several.
    serialization_us: u64,
    has_loss: bool,
}

/// What a node that has the message contributes to later hops.
#[derive(Clone, Copy, Default)]
struct Holder {
    /// `None` at the origin.
    hop: Option<Hop>,
    /// From the send to the arrival here.
    path_delay: Delay,
    /// The healthy-path bound of `path_delay`, or `None` if a hop was not healthy.
    bound_us: Option<u64>,
    /// `TreeHistory::find_ordered_replicas` of every hop, intersected.
    ordered_replicas: u32,
    can_show_log: bool,
}

struct Trace {
    sent_us: u64,
    /// Another message of the origin was in transit shortly before, so a wait for order counts as queueing.
    has_recent_predecessor: bool,
    /// The other members that have not shown the message. The trace is dropped when none is left.
    waiting_member_count: usize,
    attempts: FxHashMap<usize, Attempts>,
    /// With a flag that is set once the node has shown the message.
    holders: FxHashMap<usize, (Holder, bool)>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SlowDelivery {
    total_us: u64,
    delay: Delay,
    path: Vec<Hop>,
}

pub struct DelayTracer {
    traces: FxHashMap<MessageId, Trace>,
    /// For each origin, when a client or a relay last sent any of its messages.
    last_sends_us: Vec<u64>,
    /// By origin and sequence number: when any node last sent that message.
    last_offers_us: Vec<Vec<u64>>,
    /// When a node last stored a directory record of a log, and the lowest sequence number that it stored then.
    record_arrivals: FxHashMap<(usize, LogId), (u64, Reverse<u32>)>,
    pub all_deliveries: DelaySum,
    /// At most `slow_capacity` of the slowest deliveries.
    slow_deliveries: BinaryHeap<Reverse<SlowDelivery>>,
    /// 1% of the deliveries that occur if no send is refused.
    slow_capacity: usize,
    pub late_threshold_us: u64,
    /// By receiver and link, the time that the deliveries slower than `late_threshold_us` spent there.
    pub late_delays_us: BTreeMap<(usize, usize), u64>,
}

impl DelayTracer {
    pub(super) fn new(scenario: &Scenario) -> Self {
        let pair_counts = scenario.get_actions().iter().map(|action| match action.kind {
            ActionKind::Message { room, priority, .. } => scenario.rooms[room].list_receivers(priority).count(),
            _ => 0,
        });
        Self {
            traces: FxHashMap::default(),
            last_sends_us: vec![0; scenario.nodes.len()],
            last_offers_us: vec![Vec::new(); scenario.nodes.len()],
            record_arrivals: FxHashMap::default(),
            all_deliveries: DelaySum::default(),
            slow_deliveries: BinaryHeap::new(),
            slow_capacity: pair_counts.sum::<usize>().div_ceil(100),
            late_threshold_us: u64::MAX,
            late_delays_us: BTreeMap::new(),
        }
    }

    pub(super) fn record_send(&mut self, id: MessageId, sent_us: u64, saved_us: u64, member_count: usize) {
        let origin = usize::from(id.log.origin.0);
        let previous_us = std::mem::replace(&mut self.last_sends_us[origin], sent_us);
        let has_recent_predecessor = previous_us + SETTLING_TIME_US > sent_us;
        if member_count > 1 {
            let holder = Holder {
                hop: None,
                path_delay: Delay([0, 0, saved_us - sent_us, 0, 0]),
                // A send to a run-time room may have waited for its user to join.
                bound_us: Some(saved_us - sent_us),
                ordered_replicas: u32::MAX,
                can_show_log: true,
            };
            let holders = [(origin, (holder, true))].into_iter().collect();
            let waiting_member_count = member_count - 1;
            self.traces.insert(
                id,
                Trace {
                    sent_us,
                    has_recent_predecessor,
                    waiting_member_count,
                    attempts: FxHashMap::default(),
                    holders,
                },
            );
        }
    }

    /// `serialization_us` is `None` if the frame is known to be lost.
    pub(super) fn record_offer(&mut self, now_us: u64, id: MessageId, to: usize, serialization_us: Option<u64>) {
        self.last_sends_us[usize::from(id.log.origin.0)] = now_us;
        let (offers_us, sequence) = (&mut self.last_offers_us[usize::from(id.log.origin.0)], id.sequence as usize);
        offers_us.resize(offers_us.len().max(sequence + 1), 0);
        offers_us[sequence] = now_us;
        let Some(trace) = self.traces.get_mut(&id) else { return };
        let attempts = trace.attempts.entry(to).or_insert(Attempts { first_offer_us: now_us, ..Default::default() });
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
        paths: &HealthyPathChecker,
    ) {
        let Some(trace) = self.traces.get_mut(&id) else { return };
        let attempts = trace.attempts.remove(&arrival.to).unwrap_or_default();
        let (Some(&(sender, _)), None) = (trace.holders.get(&arrival.from), trace.holders.get(&arrival.to)) else {
            return;
        };
        let available_us = trace.sent_us + sender.path_delay.get_total_us();
        let delay = split_hop_delay(available_us, now_us, &attempts, arrival);
        let mut holder =
            Holder { hop: Some(Hop { link: arrival.link, from: arrival.from, delay }), can_show_log, ..sender };
        holder.path_delay.add_delay(&delay);
        holder.bound_us = sender
            .bound_us
            .and_then(|bound_us| Some(bound_us + paths.compute_hop_bound_us(id, available_us..now_us, arrival)?));
        if holder.bound_us.is_some() {
            holder.ordered_replicas &= paths.trees.find_ordered_replicas(id, trace.sent_us, arrival);
        }
        trace.holders.insert(arrival.to, (holder, false));
    }

    /// Records that `node` has stored a directory record. It releases later messages even if the node only relays it.
    pub(super) fn record_change_arrival(&mut self, now_us: u64, node: usize, record: MessageId) {
        let arrival = self.record_arrivals.entry((node, record.log)).or_default();
        *arrival = (now_us, Reverse(record.sequence)).max(*arrival);
    }

    /// Records that `node` showed a directory record, which can be in the frame that has just brought a message.
    pub(super) fn record_room_change(&mut self, now_us: u64, node: usize, trees: &TreeHistory) {
        for (&id, trace) in &mut self.traces {
            if let Some((holder, _)) = trace.holders.get_mut(&node)
                && trace.sent_us + holder.path_delay.get_total_us() == now_us
                && holder.hop.is_some_and(|hop| trees.is_parent_link(node, id, hop.link))
            {
                holder.ordered_replicas = 0;
            }
        }
    }

    pub(super) fn record_delivery(&mut self, now_us: u64, id: MessageId, node: usize) -> Option<HealthyDelivery> {
        let trace = self.traces.get_mut(&id)?;
        let (holder, is_shown) = trace.holders.get_mut(&node).filter(|(_, is_shown)| !is_shown)?;
        *is_shown = true;
        let (Holder { hop: last_hop, path_delay: mut delay, bound_us, ordered_replicas, can_show_log }, total_us) =
            (*holder, now_us - trace.sent_us);
        let iter_path = || iter::successors(last_hop, |hop| trace.holders[&hop.from].0.hop);
        let healthy_delivery = bound_us.map(|bound_us| {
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
            let elapsed_us = if may_be_held { delay.get_total_us() } else { total_us };
            let path = iter::once(node).chain(iter_path().map(|hop| hop.from)).take_while(|_| elapsed_us > bound_us);
            HealthyDelivery { sent_us: trace.sent_us, elapsed_us, bound_us, path: path.collect() }
        });
        delay.add_delay(&Delay([0, 0, 0, 0, total_us.saturating_sub(delay.get_total_us())]));
        self.all_deliveries.add_sample(&delay);

        for hop in iter_path().take_while(|_| total_us > self.late_threshold_us) {
            *self.late_delays_us.entry((node, hop.link)).or_default() += hop.delay.get_total_us();
        }
        let is_full = self.slow_deliveries.len() >= self.slow_capacity;
        if !is_full || self.slow_deliveries.peek().is_some_and(|Reverse(fastest)| fastest.total_us < total_us) {
            let path = iter_path().collect();
            self.slow_deliveries.push(Reverse(SlowDelivery { total_us, delay, path }));
            if is_full {
                self.slow_deliveries.pop();
            }
        }
        trace.waiting_member_count -= 1;
        if trace.waiting_member_count == 0 {
            self.traces.remove(&id);
        }
        healthy_delivery
    }

    /// Returns the sum over the slowest 1% of deliveries, and its parts by (link, sender).
    pub fn sum_tail(&self) -> (DelaySum, BTreeMap<(usize, usize), DelaySum>) {
        let mut slowest_first: Vec<_> = self.slow_deliveries.iter().collect();
        slowest_first.sort_unstable();
        let (mut total, mut by_link) = (DelaySum::default(), BTreeMap::<_, DelaySum>::new());
        for Reverse(delivery) in slowest_first.into_iter().take(self.all_deliveries.count.div_ceil(100) as usize) {
            total.add_sample(&delivery.delay);
            for hop in &delivery.path {
                by_link.entry((hop.link, hop.from)).or_default().add_sample(&hop.delay);
            }
        }
        (total, by_link)
    }
}

/// Splits the interval from `available_us`, when the sender had the message, to `now_us`, when `arrival` completed it.
fn split_hop_delay(available_us: u64, now_us: u64, attempts: &Attempts, arrival: &Arrival) -> Delay {
    let propagation_us = arrival.propagation_us;
    let last_frame_us = arrival.transmit_end_us - arrival.transmit_start_us;
    let earlier_attempts_us = arrival.offered_us.saturating_sub(attempts.first_offer_us.max(available_us));
    let earlier_fragments_us = attempts.serialization_us.saturating_sub(last_frame_us).min(earlier_attempts_us);
    let recovery_us = if attempts.has_loss { earlier_attempts_us - earlier_fragments_us } else { 0 };
    let serialization_us = last_frame_us + earlier_fragments_us;
    let queueing_us = now_us.saturating_sub(available_us + propagation_us + serialization_us + recovery_us);
    Delay([propagation_us, serialization_us, queueing_us, recovery_us, 0])
}
