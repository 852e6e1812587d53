//! Records when each (message, member) pair was first shown, and aggregates the latencies.

use std::collections::BTreeMap;
use std::ops::Range;

use rustc_hash::FxHashMap;

use super::messages::SentMessage;
use super::{Context, LatencyFigures, ReplyCounts, ServerFigures, SpreadFigures, WINDOW_S, get_window_index};
use crate::analysis::{Demand, PLANNED_MESSAGE_BITS};
use crate::latency::{LatencyHistogram, LatencySummary, count_first_receivers};
use crate::scenario::{Priority, convert_us_to_seconds};

/// Above this many messages, those that every member has shown are aggregated and their times are freed.
const MAX_RETAINED_MESSAGES: usize = 100_000;
/// A message sent this long before an outage may be affected by it, and a node needs this long to find a healed link.
const TRANSITION_S: f64 = 120.0;

/// Absolute times, infinite until the event occurs.
#[derive(Clone, Copy)]
pub(super) struct PairTimes {
    pub shown_s: f64,
    /// The earlier of the times of `deliver` and `held`.
    pub visible_s: f64,
}

const NOT_SHOWN: PairTimes = PairTimes { shown_s: f64::INFINITY, visible_s: f64::INFINITY };

/// Why a pair was never shown.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum UndeliveredCause {
    /// A path exists, so a promise is violated.
    Unexplained,
    ReceiverUnreachable,
    /// The origin is unreachable, or has lost the only copy.
    OriginUnreachable,
}

pub(super) struct TimingRecorder {
    /// The index of each (room, node) pair in `Room::list_receivers`.
    member_indexes: FxHashMap<(usize, usize), usize>,
    /// The acknowledged messages that are not yet aggregated, with the times of each member.
    times_by_message: FxHashMap<usize, Box<[PairTimes]>>,
    retention_limit: usize,
    aggregate: Option<LatencyAggregate>,
}

impl TimingRecorder {
    pub(super) fn new(context: &Context) -> Self {
        let mut member_indexes = FxHashMap::default();
        for (room_index, room) in context.scenario.rooms.iter().enumerate() {
            member_indexes.extend(
                room.list_receivers(Priority::Urgent).enumerate().map(|(index, node)| ((room_index, node), index)),
            );
        }
        Self {
            member_indexes,
            times_by_message: FxHashMap::default(),
            retention_limit: MAX_RETAINED_MESSAGES,
            aggregate: None,
        }
    }

    pub(super) fn record_ack(&mut self, context: &Context, message: usize) {
        self.times_by_message.insert(message, vec![NOT_SHOWN; context.list_receivers(message).count()].into());
        if self.times_by_message.len() < self.retention_limit {
            return;
        }
        // Aggregation needs the outages, which depend on the target of every fault.
        if context.faults.are_targets_resolved() {
            let aggregate = self.aggregate.get_or_insert_with(|| LatencyAggregate::new(context));
            let is_complete = |times: &[PairTimes]| times.iter().all(|pair| pair.shown_s.is_finite());
            for (message, times) in self.times_by_message.extract_if(|_, times| is_complete(times)) {
                aggregate.add_message(context, message, &times, |_| UndeliveredCause::Unexplained);
            }
        }
        self.retention_limit = self.times_by_message.len() + MAX_RETAINED_MESSAGES / 10;
    }

    /// Records a `deliver` event if `is_shown`, and a `held` event otherwise.
    pub(super) fn record_display(
        &mut self,
        context: &Context,
        time_us: u64,
        node: usize,
        message: usize,
        is_shown: bool,
    ) {
        if let Some(send) = context.messages.get_send(message)
            && let Some(&member_index) = self.member_indexes.get(&(send.content.room, node))
            && let Some(pair) = self.times_by_message.get_mut(&message).and_then(|times| times.get_mut(member_index))
        {
            let time_s = convert_us_to_seconds(time_us);
            pair.visible_s = pair.visible_s.min(time_s);
            if is_shown {
                pair.shown_s = pair.shown_s.min(time_s);
            }
        }
    }

    /// `get_cause` receives (message, node) for each pair that was never shown.
    pub(super) fn into_aggregate(
        self,
        context: &Context,
        get_cause: impl Fn(usize, usize) -> UndeliveredCause,
    ) -> LatencyAggregate {
        let mut aggregate = self.aggregate.unwrap_or_else(|| LatencyAggregate::new(context));
        for (message, times) in self.times_by_message {
            aggregate.add_message(context, message, &times, |node| get_cause(message, node));
        }
        aggregate
    }
}

#[derive(Default)]
pub(super) struct WindowHistograms {
    pub(super) all: LatencyHistogram,
    pub(super) bystander: LatencyHistogram,
    pub(super) undelivered_count: u64,
}

/// The parts of [`ServerFigures`] that [`LatencyAggregate::by_server`] lacks.
#[derive(Clone, Default)]
struct ServerSamples {
    outgoing: LatencyHistogram,
    bystander: LatencyHistogram,
    with_path: LatencyHistogram,
    urgent_with_path: LatencyHistogram,
    /// The undelivered pairs that count against this receiver, and those of them for which it had no path.
    undelivered_count: u64,
    unreachable_count: u64,
    outgoing_undelivered_count: u64,
}

/// The histograms behind [`SpreadFigures`].
#[derive(Default)]
struct SpreadHistograms([LatencyHistogram; 3]);

impl SpreadHistograms {
    /// `latencies_s` are those of one message's receivers, in ascending order.
    fn add_message(&mut self, latencies_s: &[f64]) {
        let counts = [latencies_s.len().div_ceil(2), count_first_receivers(latencies_s.len()), latencies_s.len()];
        for (histogram, count) in self.0.iter_mut().zip(counts).filter(|(_, count)| *count > 0) {
            histogram.add_sample(latencies_s[count - 1]);
        }
    }

    fn compute_figures(&self) -> SpreadFigures {
        let [half, ninety_percent, last] = self.0.each_ref().map(LatencyHistogram::compute_summary);
        SpreadFigures { half, ninety_percent, last }
    }
}

/// The histograms behind [`LatencyFigures`].
#[derive(Default)]
pub(super) struct LatencyAggregate {
    outages_by_node: Vec<Vec<Range<f64>>>,
    /// The outages in which a node has no path at all.
    disconnections_by_node: Vec<Vec<Range<f64>>>,
    pub(super) all: LatencyHistogram,
    pub(super) urgent: LatencyHistogram,
    urgent_or_held: LatencyHistogram,
    bystander: LatencyHistogram,
    live_to_rejoined: LatencyHistogram,
    live_from_rejoined: LatencyHistogram,
    by_server: Vec<LatencyHistogram>,
    servers: Vec<ServerSamples>,
    pub(super) by_window: BTreeMap<u64, WindowHistograms>,
    longest_catch_up_s: f64,
    spread: SpreadHistograms,
    bystander_spread: SpreadHistograms,
    last_pair_count: u64,
    last_affected_pair_count: u64,
}

impl LatencyAggregate {
    /// Computes the outages for the mean load of the messages acknowledged so far.
    pub(super) fn new(context: &Context) -> Self {
        let iter_sends = || context.messages.iter_acknowledged().map(|(_, send)| send);
        let first_s = iter_sends().map(|send| send.sent_s).fold(f64::INFINITY, f64::min);
        let span_s = iter_sends().map(|send| send.sent_s - first_s).fold(1.0, f64::max);
        let mut demand = Demand::new(context.scenario);
        for send @ SentMessage { content, .. } in iter_sends() {
            demand.add_traffic(content.origin, content.room, send.get_priority(), PLANNED_MESSAGE_BITS / span_s);
        }
        Self {
            outages_by_node: context.faults.compute_outages(Some(&demand)),
            disconnections_by_node: context.faults.compute_outages(None),
            by_server: vec![LatencyHistogram::default(); context.scenario.nodes.len()],
            servers: vec![ServerSamples::default(); context.scenario.nodes.len()],
            ..Self::default()
        }
    }

    pub(super) fn add_message(
        &mut self,
        context: &Context,
        message: usize,
        times: &[PairTimes],
        get_cause: impl Fn(usize) -> UndeliveredCause,
    ) {
        let send = context.messages.get_send(message).expect("an acknowledged message has a send");
        let (origin, sent_s) = (send.content.origin, send.sent_s);
        let origin_rejoin_s = find_rejoin_time(&self.outages_by_node[origin], sent_s);
        let is_affected_by =
            |outage: &Range<f64>| (outage.start - TRANSITION_S..outage.end + WINDOW_S as f64).contains(&sent_s);
        let has_path = |node: usize| !self.disconnections_by_node[node].iter().any(is_affected_by);
        let window = self.by_window.entry(get_window_index(sent_s)).or_default();
        // Each latency, and whether its pair is a bystander.
        let mut samples = Vec::with_capacity(times.len());
        for (node, pair) in context.list_receivers(message).zip(times) {
            if node == origin {
                continue;
            }
            if pair.shown_s.is_infinite() {
                let cause = get_cause(node);
                window.undelivered_count += 1;
                self.servers[origin].outgoing_undelivered_count +=
                    u64::from(cause == UndeliveredCause::OriginUnreachable);
                self.servers[node].undelivered_count += u64::from(cause != UndeliveredCause::OriginUnreachable);
                self.servers[node].unreachable_count += u64::from(cause == UndeliveredCause::ReceiverUnreachable);
                if cause != UndeliveredCause::Unexplained {
                    continue;
                }
            }
            let end_s = context.interrupted_s.unwrap_or(f64::INFINITY);
            let (latency_s, preview_latency_s) = (pair.shown_s.min(end_s) - sent_s, pair.visible_s.min(end_s) - sent_s);
            self.all.add_sample(latency_s);
            self.by_server[node].add_sample(latency_s);
            self.servers[origin].outgoing.add_sample(latency_s);
            window.all.add_sample(latency_s);
            if send.is_urgent {
                self.urgent.add_sample(latency_s);
                self.urgent_or_held.add_sample(preview_latency_s);
            }
            if has_path(origin) && has_path(node) {
                self.servers[node].with_path.add_sample(latency_s);
                self.servers[node].urgent_with_path.add_samples(latency_s, send.is_urgent.into());
            }
            let node_rejoin_s = find_rejoin_time(&self.outages_by_node[node], sent_s);
            samples.push((latency_s, origin_rejoin_s.or(node_rejoin_s).is_none()));
            match origin_rejoin_s.into_iter().chain(node_rejoin_s).reduce(f64::max) {
                None => {
                    self.bystander.add_sample(latency_s);
                    self.servers[node].bystander.add_sample(latency_s);
                    window.bystander.add_sample(latency_s);
                }
                Some(rejoin_s) if sent_s < rejoin_s && rejoin_s.is_finite() => {
                    self.longest_catch_up_s = self.longest_catch_up_s.max(pair.shown_s - rejoin_s);
                }
                Some(rejoin_s) if sent_s <= rejoin_s + TRANSITION_S => {}
                Some(_) if origin_rejoin_s.is_some() => self.live_from_rejoined.add_sample(preview_latency_s),
                Some(_) => self.live_to_rejoined.add_sample(preview_latency_s),
            }
        }
        samples.sort_by(|x, y| x.0.total_cmp(&y.0));
        for (_, is_bystander) in &samples[count_first_receivers(samples.len())..] {
            self.last_pair_count += 1;
            self.last_affected_pair_count += u64::from(!is_bystander);
        }
        self.spread.add_message(&Vec::from_iter(samples.iter().map(|sample| sample.0)));
        let bystander_samples = samples.iter().filter(|(_, is_bystander)| *is_bystander);
        self.bystander_spread.add_message(&Vec::from_iter(bystander_samples.map(|sample| sample.0)));
    }

    /// `replies` is indexed by node.
    pub(super) fn list_server_figures(&self, context: &Context, replies: &[ReplyCounts]) -> Vec<ServerFigures> {
        let summarize_with_undelivered = |histogram: &LatencyHistogram, undelivered_count| {
            let mut histogram = histogram.clone();
            histogram.add_samples(f64::INFINITY, undelivered_count);
            histogram.compute_summary()
        };
        let duration_s = context.scenario.duration_s;
        let get_length_s = |outage: &Range<f64>| outage.end.min(duration_s) - outage.start.min(duration_s);
        let build_figures = |(node, samples): (usize, &ServerSamples)| ServerFigures {
            name: context.scenario.nodes[node].name.clone(),
            incoming: summarize_with_undelivered(&self.by_server[node], samples.unreachable_count),
            outgoing: summarize_with_undelivered(&samples.outgoing, samples.outgoing_undelivered_count),
            with_path: samples.with_path.compute_summary(),
            urgent_with_path: samples.urgent_with_path.compute_summary(),
            undelivered_count: samples.undelivered_count,
            outgoing_undelivered_count: samples.outgoing_undelivered_count,
            replies: replies[node],
            outage_s: self.outages_by_node[node].iter().map(get_length_s).fold(0.0, |sum_s, length_s| sum_s + length_s),
        };
        self.servers.iter().enumerate().map(build_figures).collect()
    }

    pub(super) fn compute_figures(&self, context: &Context) -> LatencyFigures {
        let by_server: Vec<_> = self.by_server.iter().map(LatencyHistogram::compute_summary).collect();
        let summarize_bystanders =
            |(node, samples): (usize, &ServerSamples)| match context.faults.has_lost_disk(node, f64::INFINITY) {
                true => LatencySummary::default(),
                false => samples.bystander.compute_summary(),
            };
        let bystander_by_server: Vec<_> = self.servers.iter().enumerate().map(summarize_bystanders).collect();
        let [worst_server, worst_bystander_server] = [&by_server, &bystander_by_server].map(|summaries| {
            let get_p99 = |node: usize| summaries[node].p99.unwrap_or(f64::INFINITY);
            let measured_servers = (0..summaries.len()).filter(|&node| summaries[node].count > 0);
            measured_servers.max_by(|&x, &y| get_p99(x).total_cmp(&get_p99(y)))
        });
        let window_summaries = self.by_window.values().map(|window| window.bystander.compute_summary());
        let window_p99s =
            window_summaries.filter(|summary| summary.count > 0).map(|summary| summary.p99.unwrap_or(f64::INFINITY));
        LatencyFigures {
            all: self.all.compute_summary(),
            urgent: self.urgent.compute_summary(),
            urgent_or_held: self.urgent_or_held.compute_summary(),
            bystander: self.bystander.compute_summary(),
            live_to_rejoined: self.live_to_rejoined.compute_summary(),
            live_from_rejoined: self.live_from_rejoined.compute_summary(),
            worst_server: worst_server.map(|node| context.scenario.nodes[node].name.clone()),
            worst_server_p99_s: worst_server.and_then(|node| by_server[node].p99),
            worst_bystander_server: worst_bystander_server.map(|node| context.scenario.nodes[node].name.clone()),
            worst_server_bystander_p99_s: worst_bystander_server.and_then(|node| bystander_by_server[node].p99),
            spread: self.spread.compute_figures(),
            bystander_spread: self.bystander_spread.compute_figures(),
            last_pair_count: self.last_pair_count,
            last_affected_pair_count: self.last_affected_pair_count,
            bystander_by_server,
            worst_window_bystander_p99_s: window_p99s.reduce(f64::max).filter(|p99| p99.is_finite()),
            longest_catch_up_s: Some(self.longest_catch_up_s.round()).filter(|seconds| seconds.is_finite()),
            nodes_with_outages: self.outages_by_node.iter().filter(|outages| !outages.is_empty()).count(),
            by_server,
        }
    }
}

/// Returns the end of the last outage that affects a message sent at `sent_s`. A node counts as catching up for as
/// long as its outage lasted, and at least for one window.
pub(crate) fn find_rejoin_time(outages: &[Range<f64>], sent_s: f64) -> Option<f64> {
    let affects_message = |outage: &&Range<f64>| {
        let catch_up_s = (outage.end - outage.start).max(WINDOW_S as f64);
        (outage.start - TRANSITION_S..=outage.end + catch_up_s).contains(&sent_s)
    };
    outages.iter().rfind(affects_message).map(|outage| outage.end)
}
