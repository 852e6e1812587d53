//! Measures how long after its due time real-time work was done.

use serde::{Deserialize, Serialize};

use crate::latency::{LatencyHistogram, LatencySummary};

/// A distribution of delays in scenario time, with a resolution of 0.1 ms.
#[derive(Clone, Debug, Default)]
pub struct LagHistogram(LatencyHistogram);

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LagSummary {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
}

impl LagHistogram {
    pub fn add_sample(&mut self, due_us: u64, actual_us: u64) {
        self.0.add_sample(actual_us.saturating_sub(due_us) as f64 / 1000.0);
    }

    pub fn compute_summary(&self) -> LagSummary {
        let LatencySummary { count, p50, p99, max, .. } = self.0.compute_summary();
        let [p50_ms, p99_ms, max_ms] = [p50, p99, max].map(Option::unwrap_or_default);
        LagSummary { count, p50_ms, p99_ms, max_ms }
    }
}

impl LagSummary {
    /// Adds the counts and keeps the larger of each percentile, which bounds the combined percentile from above.
    pub fn merge_summary(&mut self, other: &Self) {
        self.count += other.count;
        self.p50_ms = self.p50_ms.max(other.p50_ms);
        self.p99_ms = self.p99_ms.max(other.p99_ms);
        self.max_ms = self.max_ms.max(other.max_ms);
    }
}

impl std::fmt::Display for LagSummary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "p50 {:.1} ms, p99 {:.1} ms, max {:.1} ms", self.p50_ms, self.p99_ms, self.max_ms)
    }
}
