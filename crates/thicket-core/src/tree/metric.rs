//! The delay model of a link or modem, and the logarithmic codes in which its results are advertised.

/// The assumed size of a message with its header.
pub const MESSAGE_BITS: f64 = 160.0;
/// Above this utilization the delay is continued as a straight line, so that overloads remain comparable.
const MAX_UTILIZATION: f64 = 0.85;

/// Maps the values from 0 to about `unit` x 2^(63 / `steps_per_doubling`) to 6-bit codes.
pub struct LogScale {
    unit: f64,
    steps_per_doubling: f64,
}

/// Seconds.
pub const DELAY_SCALE: LogScale = LogScale { unit: 8.0, steps_per_doubling: 10.0 };
/// Server-seconds for each added bit a second.
pub const PRICE_SCALE: LogScale = LogScale { unit: 0.02, steps_per_doubling: 4.0 };
/// Bits a second.
pub const TRAFFIC_SCALE: LogScale = LogScale { unit: 8.0, steps_per_doubling: 7.0 };
pub const RATE_SCALE: LogScale = LogScale { unit: 50.0, steps_per_doubling: 8.0 };
/// Servers, summed over trees.
pub const WEIGHT_SCALE: LogScale = LogScale { unit: 2.0, steps_per_doubling: 4.0 };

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

/// One direction of a link or of a shared modem.
#[derive(Clone, Copy, Debug)]
pub struct Resource {
    pub bps: f64,
    pub frame_overhead_bits: f64,
    pub demand: Demand,
}

impl Resource {
    /// Returns the queueing and serialization time of a slow message, if `added_bps` joins the demand.
    pub fn compute_delay_s(&self, added_bps: f64) -> f64 {
        let utilization = (self.demand.bps + added_bps) / self.bps;
        let idle = 1.0 - utilization.min(MAX_UTILIZATION);
        let slowdown = 1.0 / idle + (utilization - MAX_UTILIZATION).max(0.0) / (idle * idle);
        (self.frame_overhead_bits + MESSAGE_BITS) / self.bps * (2.0 + 3.0 * (slowdown - 1.0))
    }

    /// Returns the server-seconds that `added_bps` costs the existing demand.
    pub fn compute_external_cost(&self, added_bps: f64) -> f64 {
        self.demand.weight * (self.compute_delay_s(added_bps) - self.compute_delay_s(0.0))
    }
}
