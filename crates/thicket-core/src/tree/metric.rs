//! The delay model of a link or modem, and the logarithmic codes in which its results are advertised.

use super::tuning::*;

/// Maps the values from 0 to about `unit` x 2^(63 / `steps_per_doubling`) to 6-bit codes.
pub struct LogScale {
    unit: f64,
    steps_per_doubling: f64,
}

/// Seconds.
pub const DELAY_SCALE: LogScale = LogScale { unit: 8.0, steps_per_doubling: 10.0 };
/// Server-seconds for each added bit a second.
pub const PRICE_SCALE: LogScale = LogScale { unit: 0.02, steps_per_doubling: 2.5 };
/// Bits a second.
pub const TRAFFIC_SCALE: LogScale = LogScale { unit: 8.0, steps_per_doubling: 7.0 };
pub const RATE_SCALE: LogScale = LogScale { unit: 50.0, steps_per_doubling: 8.0 };
/// A share of a rate.
pub const UTILIZATION_SCALE: LogScale = LogScale { unit: 0.4, steps_per_doubling: 17.0 };
/// Servers, summed over trees.
pub const WEIGHT_SCALE: LogScale = LogScale { unit: 2.0, steps_per_doubling: 4.0 };
pub const FRAME_COUNT_SCALE: LogScale = LogScale { unit: 2.0, steps_per_doubling: 12.0 };
/// Seconds.
pub const INTERVAL_SCALE: LogScale = LogScale { unit: 1.0, steps_per_doubling: 5.0 };

impl LogScale {
    pub fn encode(&self, value: f64) -> u8 {
        ((1.0 + value / self.unit).log2() * self.steps_per_doubling).round().min(63.0) as u8
    }

    pub fn decode(&self, code: u8) -> f64 {
        ((f64::from(code) / self.steps_per_doubling).exp2() - 1.0) * self.unit
    }
}

/// Traffic, and the number of servers that wait for it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Demand {
    pub bps: f64,
    pub weight: f64,
}

impl Demand {
    pub fn add_scaled(self, other: Self, factor: f64) -> Self {
        Self { bps: (self.bps + factor * other.bps).max(0.0), weight: (self.weight + factor * other.weight).max(0.0) }
    }
}

/// What a link or one direction of a shared modem carries.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub demand: Demand,
    /// The frames in one round of the transmitter, in which it serves each link that has a message.
    pub frame_count: f64,
}

/// A link or one direction of a shared modem, as the traffic of one link sees it.
#[derive(Clone, Copy, Debug)]
pub struct Resource {
    pub bps: f64,
    pub frame_overhead_bits: f64,
    /// The traffic on the link in question, and all other traffic. The weight of both is in `other`.
    pub link_bps: f64,
    pub other: Usage,
    /// The share of `bps` that is left for messages, after overhead and outages.
    pub usable_share: f64,
    /// How much this resource's queueing time counts.
    pub factor: f64,
}

/// Returns the probability that a link with `payload_bps` has a message in a typical round of its transmitter.
///
/// The result is concave, so a shared modem is best used for few links with many messages each.
pub fn estimate_frame_count(payload_bps: f64, frame_overhead_bits: f64, line_bps: f64) -> f64 {
    let message_count = payload_bps / MESSAGE_BITS * TYPICAL_ROUND_FRAMES * frame_overhead_bits / line_bps;
    message_count / (1.0 + message_count)
}

impl Resource {
    /// Returns the used share of the rate that is usable for messages, if `added_bps` joins the link.
    pub fn compute_utilization(&self, added_bps: f64) -> f64 {
        (self.other.demand.bps + self.link_bps + added_bps) / (self.bps * self.usable_share)
    }

    /// Returns the queueing time of a slow message, if `added_bps` joins the link.
    ///
    /// Frames grow with the load, so their overhead never saturates a transmitter. It lengthens the round, which takes
    /// the overhead of its frames divided by the rate that the messages leave free.
    pub fn compute_queueing_s(&self, added_bps: f64) -> f64 {
        let link_bps = self.link_bps + added_bps;
        let utilization = self.compute_utilization(added_bps);
        let idle = 1.0 - utilization.min(MAX_UTILIZATION);
        let excess = (utilization - MAX_UTILIZATION) / (idle * OVERLOAD_EXPONENT);
        let slowdown = if excess > 0.0 { (1.0 + excess).powf(OVERLOAD_EXPONENT) } else { 1.0 } / idle;
        let frame_count = self.other.frame_count + estimate_frame_count(link_bps, self.frame_overhead_bits, self.bps);
        self.factor
            * slowdown
            * (ROUND_SHARE * frame_count * self.frame_overhead_bits
                + utilization.min(MAX_MESSAGES_AHEAD) * MESSAGE_BITS)
            / self.bps
    }

    /// Returns the server-seconds that `added_bps` costs the existing traffic.
    pub fn compute_external_cost(&self, added_bps: f64) -> f64 {
        self.other.demand.weight * (self.compute_queueing_s(added_bps) - self.compute_queueing_s(0.0))
    }
}
