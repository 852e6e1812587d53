//! The figures of one run, and the criterion that defines capacity.

use crate::checker::CheckResult;
use crate::latency::{LatencyHistogram, LatencySummary};
use crate::scenario::{Scenario, convert_us_to_seconds};
use fixedbitset::FixedBitSet;
use serde::Serialize;

use super::workload::Message;

pub const TIMELY_LIMIT_S: f64 = 120.0;

/// The latencies within which a rate counts as sustained.
#[derive(Clone, Copy, Debug, PartialEq, clap::Args)]
pub struct CapacityLimits {
    /// The highest p99 of a sustained rate
    #[arg(long = "p99-limit-s", value_name = "SECONDS", default_value_t = Self::default().p99_s)]
    pub p99_s: f64,
    /// The highest p99 of any server at a sustained rate; `inf` removes this limit
    #[arg(long = "server-p99-limit-s", value_name = "SECONDS", default_value_t = Self::default().server_p99_s)]
    pub server_p99_s: f64,
}

impl Default for CapacityLimits {
    fn default() -> Self {
        Self { p99_s: TIMELY_LIMIT_S, server_p99_s: 300.0 }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Measurement {
    /// Over (message, member other than the origin) pairs.
    pub latency: LatencySummary,
    /// `None` if some server lacks more than 1% of its messages.
    pub worst_server_p99_s: Option<f64>,
    /// The share of the pairs that were delivered within [`TIMELY_LIMIT_S`].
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
        let mut measured_servers = by_server.iter().filter(|summary| summary.count > 0);
        Self {
            latency,
            worst_server_p99_s: measured_servers.try_fold(0.0, |worst_s, summary| Some(summary.p99?.max(worst_s))),
            timely_share: histogram.count_samples_within(TIMELY_LIMIT_S) as f64 / pair_count,
            wire_bytes_per_pair: wire_bytes as f64 / pair_count,
            refused_count,
        }
    }

    /// Returns the figures of a run of Thicket itself. Its undelivered pairs count as infinitely late.
    pub fn from_check(result: &CheckResult) -> Self {
        let by_server: Vec<_> = result.servers.iter().map(|server| server.incoming).collect();
        let wire_bytes = result.frames.map_or(0, |frames| frames.wire_bytes);
        Self::new(&result.get_all_pairs(), &by_server, wire_bytes, result.replies.busy)
    }

    pub fn is_within_limits(&self, limits: CapacityLimits) -> bool {
        self.refused_count == 0
            && self.latency.p99.is_some_and(|p99_s| p99_s <= limits.p99_s)
            && self.worst_server_p99_s.unwrap_or(f64::INFINITY) <= limits.server_p99_s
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
