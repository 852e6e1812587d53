//! The figures of one run, and the criterion that defines capacity.

use fixedbitset::FixedBitSet;
use serde::Serialize;
use thicket_sim::latency::{LatencyHistogram, LatencySummary};
use thicket_sim::scenario::{Scenario, convert_us_to_seconds};

use crate::workload::Message;

pub const P99_LIMIT_S: f64 = 120.0;
pub const SERVER_P99_LIMIT_S: f64 = 300.0;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Measurement {
    /// Over (message, member other than the origin) pairs.
    pub latency: LatencySummary,
    /// `None` if some server lacks more than 1% of its messages.
    pub worst_server_p99_s: Option<f64>,
    /// The share of the pairs that were delivered within [`P99_LIMIT_S`].
    pub timely_share: f64,
    pub wire_bytes_per_pair: f64,
    pub refused_count: u64,
}

impl Measurement {
    pub fn new(
        histogram: &LatencyHistogram,
        by_server: &[LatencySummary],
        wire_bytes: u64,
        refused_count: u64,
    ) -> Self {
        let latency = histogram.compute_summary();
        let pair_count = latency.count.max(1) as f64;
        let last_timely_bucket =
            histogram.list_cumulative_counts().into_iter().rfind(|&(latency_s, _)| latency_s <= P99_LIMIT_S);
        let mut measured_servers = by_server.iter().filter(|summary| summary.count > 0);
        Self {
            latency,
            worst_server_p99_s: measured_servers.try_fold(0.0, |worst_s, summary| Some(summary.p99?.max(worst_s))),
            timely_share: last_timely_bucket.map_or(0.0, |(_, count)| count as f64 / pair_count),
            wire_bytes_per_pair: wire_bytes as f64 / pair_count,
            refused_count,
        }
    }

    pub fn is_within_limits(&self) -> bool {
        self.refused_count == 0
            && self.latency.p99.is_some_and(|p99_s| p99_s <= P99_LIMIT_S)
            && self.worst_server_p99_s.is_some_and(|p99_s| p99_s <= SERVER_P99_LIMIT_S)
    }
}

/// Records the first delivery of each pair.
pub struct DeliveryLog<'a> {
    messages: &'a [Message],
    /// The members that lack each message.
    pending_nodes: Vec<FixedBitSet>,
    all: LatencyHistogram,
    by_server: Vec<LatencyHistogram>,
}

impl<'a> DeliveryLog<'a> {
    pub fn new(scenario: &Scenario, messages: &'a [Message]) -> Self {
        let list_receivers = |message: &Message| {
            scenario.rooms[message.room].nodes.iter().copied().filter(|&node| node != message.origin).collect()
        };
        Self {
            messages,
            pending_nodes: messages.iter().map(list_receivers).collect(),
            all: LatencyHistogram::default(),
            by_server: vec![LatencyHistogram::default(); scenario.nodes.len()],
        }
    }

    pub fn record_delivery(&mut self, now_us: u64, node: usize, message: usize) {
        if self.pending_nodes[message].contains(node) {
            self.pending_nodes[message].remove(node);
            let latency_s = convert_us_to_seconds(now_us - self.messages[message].sent_us);
            self.all.add_sample(latency_s);
            self.by_server[node].add_sample(latency_s);
        }
    }

    pub fn into_measurement(mut self, wire_bytes: u64) -> Measurement {
        for node in self.pending_nodes.iter().flat_map(FixedBitSet::ones) {
            self.all.add_sample(f64::INFINITY);
            self.by_server[node].add_sample(f64::INFINITY);
        }
        let by_server: Vec<_> = self.by_server.iter().map(LatencyHistogram::compute_summary).collect();
        Measurement::new(&self.all, &by_server, wire_bytes, 0)
    }
}
