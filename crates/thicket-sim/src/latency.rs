//! A latency distribution with a fixed resolution of 0.1 s.

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

const BUCKETS_PER_SECOND: f64 = 10.0;
const INFINITE_BUCKET: u32 = u32::MAX;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LatencyHistogram {
    counts_by_bucket: FxHashMap<u32, u64>,
}

/// Nearest-rank percentiles in seconds. `None` means that there is no sample, or that the sample is undelivered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencySummary {
    pub count: u64,
    pub p50: Option<f64>,
    pub p90: Option<f64>,
    pub p95: Option<f64>,
    pub p99: Option<f64>,
    pub max: Option<f64>,
}

/// Returns how many of `receiver_count` receivers are the first 90%. The others are the last ones.
pub(crate) fn count_first_receivers(receiver_count: usize) -> usize {
    (9 * receiver_count).div_ceil(10)
}

impl LatencyHistogram {
    /// `latency_s` is infinite for a message that was never delivered.
    pub fn add_sample(&mut self, latency_s: f64) {
        self.add_samples(latency_s, 1);
    }

    pub fn add_samples(&mut self, latency_s: f64, count: u64) {
        if count == 0 {
            return;
        }
        // The cast saturates, so infinity becomes INFINITE_BUCKET.
        *self.counts_by_bucket.entry((latency_s * BUCKETS_PER_SECOND + 0.5) as u32).or_default() += count;
    }

    pub fn add_histogram(&mut self, other: &Self) {
        for (&bucket, count) in &other.counts_by_bucket {
            *self.counts_by_bucket.entry(bucket).or_default() += count;
        }
    }

    /// Returns each distinct latency in seconds, ascending, with the number of samples at or below it.
    pub fn list_cumulative_counts(&self) -> Vec<(f64, u64)> {
        let mut buckets: Vec<_> = self.counts_by_bucket.iter().collect();
        buckets.sort_unstable();
        let mut cumulative_count = 0;
        let accumulate_bucket = |(&bucket, count)| {
            cumulative_count += count;
            let latency_s =
                if bucket == INFINITE_BUCKET { f64::INFINITY } else { f64::from(bucket) / BUCKETS_PER_SECOND };
            (latency_s, cumulative_count)
        };
        buckets.into_iter().map(accumulate_bucket).collect()
    }

    pub fn count_samples_within(&self, limit_s: f64) -> u64 {
        let last_bucket = self.list_cumulative_counts().into_iter().rfind(|&(latency_s, _)| latency_s <= limit_s);
        last_bucket.map_or(0, |(_, count)| count)
    }

    pub fn compute_summary(&self) -> LatencySummary {
        let cumulative_counts = self.list_cumulative_counts();
        let count = cumulative_counts.last().map_or(0, |&(_, count)| count);
        let find_percentile = |percent: u64| {
            let rank = (count * percent).div_ceil(100);
            let index = cumulative_counts.partition_point(|&(_, cumulative_count)| cumulative_count < rank);
            cumulative_counts.get(index).map(|&(latency_s, _)| latency_s).filter(|latency_s| latency_s.is_finite())
        };
        let [p50, p90, p95, p99, max] = [50, 90, 95, 99, 100].map(find_percentile);
        LatencySummary { count, p50, p90, p95, p99, max }
    }
}
