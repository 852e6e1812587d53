//! The checker's output.

use serde::Serialize;

use super::Violation;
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
    pub latency: LatencyFigures,
    /// `None` if frames were not checked.
    pub frames: Option<FrameFigures>,
    /// The windows that contain a send, in order.
    pub windows: Vec<WindowFigures>,
    #[serde(skip)]
    pub all_histogram: LatencyHistogram,
    #[serde(skip)]
    pub urgent_histogram: LatencyHistogram,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ReplyCounts {
    pub ack: u64,
    pub busy: u64,
    /// The part of `busy` that refused urgent sends.
    pub urgent_busy: u64,
    pub error: u64,
}

/// Seconds from the client's send to `deliver`, over (acknowledged message, member other than the origin) pairs.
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
    pub worst_window_bystander_p99_s: Option<f64>,
    /// The longest time from the end of an outage to the delivery of a message that it delayed.
    pub longest_catch_up_s: Option<f64>,
    pub nodes_with_outages: usize,
    /// Indexed by the receiving node.
    #[serde(skip)]
    pub by_server: Vec<LatencySummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct FrameFigures {
    /// Arrivals of a message over a point-to-point link.
    pub crossings: u64,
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
    pub all: LatencySummary,
    pub bystander: LatencySummary,
}
