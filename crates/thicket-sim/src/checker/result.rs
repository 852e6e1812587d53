//! The checker's output.

use serde::Serialize;

use super::Violation;
use super::messages::SentMessage;
use crate::latency::{LatencyHistogram, LatencySummary};

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CheckResult {
    /// One entry for each kind that occurred. Empty if the run kept every checked promise.
    pub violations: Vec<Violation>,
    pub replies: ReplyCounts,
    pub hint_shown: u64,
    pub hint_dropped: u64,
    /// Acknowledged messages whose every copy was destroyed.
    pub lost_with_origin_disk: u64,
    pub recovered_out_of_order: u64,
    /// The (message, member) pairs that were never shown, whether or not a path remained.
    pub undelivered_count: u64,
    pub latency: LatencyFigures,
    /// Indexed by node.
    pub servers: Vec<ServerFigures>,
    /// The target of each node fault that has one, by fault index.
    #[serde(skip)]
    pub fault_targets: Vec<Option<usize>>,
    /// `None` if frames were not checked.
    pub frames: Option<FrameFigures>,
    /// The windows that contain a send, in order.
    pub windows: Vec<WindowFigures>,
    #[serde(skip)]
    pub all_histogram: LatencyHistogram,
    #[serde(skip)]
    pub urgent_histogram: LatencyHistogram,
    /// The acknowledged messages, in send order.
    #[serde(skip)]
    pub(super) sends: Vec<SentMessage>,
}

impl CheckResult {
    /// Returns [`Self::all_histogram`] with the pairs that had no path, as infinitely late.
    pub fn get_all_pairs(&self) -> LatencyHistogram {
        let pair_count: u64 =
            self.servers.iter().map(|server| server.incoming.count + server.outgoing_undelivered_count).sum();
        let mut histogram = self.all_histogram.clone();
        histogram.add_samples(f64::INFINITY, pair_count - self.latency.all.count);
        histogram
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ReplyCounts {
    pub ack: u64,
    pub busy: u64,
    /// The part of `busy` that refused urgent sends.
    pub urgent_busy: u64,
    pub error: u64,
}

/// What the staff of one server experienced. A pair that was never shown has an infinite latency. It is attributed to the
/// receiver, unless it is the origin that was cut off or that lost the only copy.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ServerFigures {
    pub name: String,
    pub incoming: LatencySummary,
    pub outgoing: LatencySummary,
    /// The incoming messages that were sent while both ends had a path, and had had it for five minutes.
    pub with_path: LatencySummary,
    pub urgent_with_path: LatencySummary,
    /// The messages that this server never showed.
    pub undelivered_count: u64,
    /// The pairs of this server's own messages that were never shown.
    pub outgoing_undelivered_count: u64,
    pub replies: ReplyCounts,
    /// The time within `duration_s` for which the server was stopped, cut off or left without enough capacity.
    pub outage_s: f64,
}

/// Seconds from the client's send to `deliver`, over (acknowledged message, member other than the origin) pairs.
/// A pair without a path at the end of the run is omitted, and counts in [`CheckResult::undelivered_count`].
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LatencyFigures {
    pub all: LatencySummary,
    pub urgent: LatencySummary,
    /// Urgent messages, until `deliver` or `held`.
    pub urgent_or_held: LatencySummary,
    /// Pairs whose two ends were neither in an outage nor catching up at the send time.
    pub bystander: LatencySummary,
    /// New messages to a node that is catching up, until `deliver` or `held`.
    pub live_to_rejoined: LatencySummary,
    /// New messages from a node that is catching up, until `deliver` or `held`.
    pub live_from_rejoined: LatencySummary,
    /// The name of the receiving server with the highest p99.
    pub worst_server: Option<String>,
    pub worst_server_p99_s: Option<f64>,
    /// The same for the bystander pairs, among the servers that keep their disks.
    pub worst_bystander_server: Option<String>,
    pub worst_server_bystander_p99_s: Option<f64>,
    pub spread: SpreadFigures,
    pub bystander_spread: SpreadFigures,
    /// The pairs after the first 90% of their message's receivers, and those of them that are no bystanders.
    pub last_pair_count: u64,
    pub last_affected_pair_count: u64,
    pub worst_window_bystander_p99_s: Option<f64>,
    /// The longest time from the end of an outage to the delivery of a message that it delayed.
    pub longest_catch_up_s: Option<f64>,
    pub nodes_with_outages: usize,
    /// Indexed by the receiving node.
    #[serde(skip)]
    pub by_server: Vec<LatencySummary>,
    /// Indexed by the receiving node, and empty for one that loses its disk.
    #[serde(skip)]
    pub bystander_by_server: Vec<LatencySummary>,
}

/// The distributions over messages of the seconds until half of the receivers, 90% of them and the last one show it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct SpreadFigures {
    pub half: LatencySummary,
    pub ninety_percent: LatencySummary,
    pub last: LatencySummary,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct FrameFigures {
    /// Arrivals of a message over a point-to-point link.
    pub crossings: u64,
    /// Frames that arrived after their receiver had declared them lost. Their content crossed twice.
    pub late_frames: u64,
    pub wire_bytes: u64,
    /// The bits offered to nets for each (net, message) pair that arrived.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub net_wire_bits_per_message: Option<u64>,
}

/// The messages sent in [`WINDOW_S`](super::WINDOW_S) seconds from `start_s`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct WindowFigures {
    pub start_s: u64,
    pub replies: ReplyCounts,
    pub undelivered_count: u64,
    pub all: LatencySummary,
    pub bystander: LatencySummary,
}
