//! Keeps the offers to a link or a shared modem within its line rate and its budget.

use smallvec::SmallVec;

use crate::config::Budget;
use crate::link::medium::allowance::Allowance;
use crate::link::tuning::*;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;

/// Starts empty, because what the node offered before its start is unknown.
struct ByteLimit {
    bytes_per_s: f64,
    capacity_bytes: f64,
    /// No frame is built from fewer tokens than this, so that frames stay efficient when the bucket is the bottleneck.
    threshold_bytes: f64,
    /// The most tokens that a frame waits for, unless `threshold_bytes` is higher.
    max_threshold_bytes: f64,
    bucket: TokenBucket,
}

impl ByteLimit {
    fn get_tokens(&self, now: Instant) -> f64 {
        self.capacity_bytes - self.bucket.get_deficit_s(now) * self.bytes_per_s
    }

    /// Waits for more tokens than the last frame took. Otherwise a busy link, which sends slightly faster than the
    /// bucket fills, would drain it and then send only frames of the smallest size.
    fn get_ready_time(&self, last_frame_bytes: f64) -> Instant {
        let threshold_bytes =
            (FRAME_GROWTH_FACTOR * last_frame_bytes).min(self.max_threshold_bytes).max(self.threshold_bytes);
        // The added microsecond keeps rounding from leaving the bucket just under its threshold.
        self.bucket.get_refill_time((self.capacity_bytes - threshold_bytes) / self.bytes_per_s).add_seconds(1e-6)
    }
}

pub struct Pacer {
    limits: SmallVec<[ByteLimit; 1]>,
    /// Its owner must save its ledger, and obey its times.
    pub allowance: Option<Box<Allowance>>,
    started_at: Instant,
    ready_at: Instant,
    /// The recent share of time spent on frames with content, as of `utilization_at`.
    utilization: f64,
    utilization_at: Instant,
}

impl Pacer {
    /// `min_frame_bytes` and `max_frame_bytes` are the wire sizes of a handshake and of a full frame.
    pub fn new(now: Instant, bps: f64, budget: Option<Budget>, min_frame_bytes: usize, max_frame_bytes: usize) -> Self {
        let (minimum, maximum) = (min_frame_bytes as f64, max_frame_bytes as f64);
        let make_limit = |bytes_per_s: f64, capacity_bytes: f64, threshold_bytes| ByteLimit {
            bytes_per_s: bytes_per_s * RATE_MARGIN,
            capacity_bytes,
            threshold_bytes,
            max_threshold_bytes: maximum.min(MAX_THRESHOLD_SHARE * capacity_bytes),
            bucket: TokenBucket::with_deficit(now, capacity_bytes / (bytes_per_s * RATE_MARGIN)),
        };
        let mut limits = SmallVec::from_buf([make_limit(bps / 8.0, LINE_BURST_FRAMES * maximum, minimum)]);
        if let Some(Budget { bytes, window }) = budget {
            let burst = (BUDGET_BURST_SHARE * bytes as f64).max(minimum);
            let threshold = (burst.min(maximum) / 2.0).max(minimum);
            limits.push(make_limit((bytes as f64 - burst) / window.as_secs_f64(), burst, threshold));
        }
        let mut pacer =
            Self { limits, allowance: None, started_at: now, ready_at: now, utilization: 0.0, utilization_at: now };
        pacer.record_offer(now, 0, 0.0);
        pacer
    }

    /// Like [`Self::new`], but a budget with a long window becomes an [`Allowance`] instead of a steady rate.
    pub fn with_allowance(
        now: Instant,
        bps: f64,
        budget: Option<Budget>,
        min_frame_bytes: usize,
        max_frame_bytes: usize,
    ) -> Self {
        let allowance =
            budget.and_then(|budget| Allowance::new(now, budget, min_frame_bytes, max_frame_bytes)).map(Box::new);
        let pacer = Self::new(now, bps, budget.filter(|_| allowance.is_none()), min_frame_bytes, max_frame_bytes);
        Self { allowance, ..pacer }
    }

    /// Like [`Self::with_allowance`], but even a small budget becomes an [`Allowance`].
    pub fn for_mailbox(
        now: Instant,
        bps: f64,
        budget: Option<Budget>,
        min_frame_bytes: usize,
        max_frame_bytes: usize,
    ) -> Self {
        let allowance = budget.map(|budget| Allowance::with_any_budget(now, budget, min_frame_bytes, max_frame_bytes));
        let allowance = allowance.map(|allowance| Box::new(allowance.with_start_reserve(MAILBOX_START_BYTES)));
        Self { allowance, ..Self::new(now, bps, None, min_frame_bytes, max_frame_bytes) }
    }

    /// Replaces the line rate and the frame sizes of [`Self::new`]. The airtime of earlier offers still counts.
    pub fn set_line_rate(&mut self, now: Instant, bps: f64, min_frame_bytes: usize, max_frame_bytes: usize) {
        let line = Self::new(now, bps, None, min_frame_bytes, max_frame_bytes).limits.remove(0);
        self.limits[0] = ByteLimit { bucket: self.limits[0].bucket, ..line };
    }

    /// Returns the rate at which the allowance lasts exactly for its window, or infinity without one.
    pub fn get_mean_bps(&self) -> f64 {
        self.allowance.as_ref().map_or(f64::INFINITY, |allowance| allowance.get_mean_bps())
    }

    /// Returns when the previous frame has left and the budget allows at least a frame of the smallest MTU.
    pub fn get_ready_time(&self) -> Instant {
        self.ready_at
    }

    pub fn get_available_bytes(&self, now: Instant) -> usize {
        self.limits.iter().map(|limit| limit.get_tokens(now) as usize).min().unwrap_or(0)
    }

    /// Like [`Self::get_ready_time`], without the line rate.
    pub fn get_budget_ready_time(&self) -> Instant {
        self.limits.get(1).map(|budget| budget.get_ready_time(0.0)).unwrap_or_default()
    }

    /// Like [`Self::get_available_bytes`], without the line rate.
    pub fn get_budget_bytes(&self, now: Instant) -> usize {
        self.limits.get(1).map_or(usize::MAX, |budget| budget.get_tokens(now) as usize)
    }

    /// Returns the bytes that would leave [`BUDGET_RESERVE_SHARE`] of the budget's bucket, and enough for another frame.
    pub fn get_spare_budget_bytes(&self, now: Instant) -> f64 {
        let allowance_bytes = self.allowance.as_ref().map_or(f64::INFINITY, |allowance| allowance.get_spare_bytes());
        self.limits.get(1).map_or(allowance_bytes, |budget| {
            budget.get_tokens(now) - (BUDGET_RESERVE_SHARE * budget.capacity_bytes).max(budget.threshold_bytes)
        })
    }

    /// Returns whether a steady budget, if there is one, would waste the tokens that it gains from `now` on.
    pub fn is_budget_full(&self, now: Instant) -> bool {
        self.limits.get(1).is_none_or(|budget| budget.bucket.get_deficit_s(now) <= 0.0)
    }

    /// Returns the rate that the line rate and the budget allow in the long run.
    pub fn get_sustained_bps(&self) -> f64 {
        self.limits.iter().map(|limit| limit.bytes_per_s * 8.0).fold(f64::INFINITY, f64::min)
    }

    /// Returns the recent share of time spent on frames with content. Under a budget no airtime is spare, so it is 1.
    pub fn get_utilization(&self, now: Instant) -> f64 {
        if self.limits.len() > 1 || self.allowance.is_some() {
            return 1.0;
        }
        self.utilization / (1.0 + now.get_seconds_since(self.utilization_at) / UTILIZATION_MEMORY_S)
    }

    /// Counts the frame that was just offered toward the utilization.
    pub fn record_content(&mut self, now: Instant, airtime_s: f64) {
        (self.utilization, self.utilization_at) = (self.get_utilization(now) + airtime_s / UTILIZATION_MEMORY_S, now);
    }

    pub fn record_offer(&mut self, now: Instant, wire_bytes: usize, airtime_s: f64) {
        self.ready_at = now.add_seconds(airtime_s);
        self.allowance.iter_mut().for_each(|allowance| allowance.record_offer(now, wire_bytes));
        let (line, saved_share) = (&mut self.limits[0], now.get_seconds_since(self.started_at) / LINE_SAVING_S);
        line.threshold_bytes = line.threshold_bytes.max(saved_share.min(1.0) * line.max_threshold_bytes);
        for limit in &mut self.limits {
            limit.bucket.spend_seconds(now, wire_bytes as f64 / limit.bytes_per_s);
            self.ready_at = self.ready_at.max(limit.get_ready_time(wire_bytes as f64));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn allows_full_frames_on_saturated_link() {
        let (mut now, mut bytes) = (Instant::default(), 0);
        let mut pacer = Pacer::new(now, 600.0, None, 54, 246);
        for _ in 0..2000 {
            now = pacer.get_ready_time();
            bytes = pacer.get_available_bytes(now).min(246);
            pacer.record_offer(now, bytes, bytes as f64 / 75.0);
        }
        assert_eq!(bytes, 246);
    }

    #[test]
    fn does_not_pause_when_frames_grow_on_link_saturated_since_start() {
        let (mut pacer, mut total_bytes) = (Pacer::new(Instant::default(), 100.0, None, 48, 240), 0);
        (0..50).for_each(|_| pacer.record_offer(pacer.get_ready_time(), 48, 48.0 / 12.5));
        let start = pacer.get_ready_time();
        for _ in 0..20 {
            let bytes = pacer.get_available_bytes(pacer.get_ready_time()).min(240);
            pacer.record_offer(pacer.get_ready_time(), bytes, bytes as f64 / 12.5);
            total_bytes += bytes;
        }
        assert!(pacer.get_ready_time().get_seconds_since(start) < total_bytes as f64 / 12.5 / RATE_MARGIN + 0.001);
    }

    #[test]
    fn stays_within_budget_across_restarts() {
        let budget = Budget { bytes: 2000, window: Duration::from_secs(60) };
        let (mut now, mut offers) = (Instant::default(), Vec::new());
        for frames_before_restart in [1, 1, 40, 2, 1, 90] {
            let mut pacer = Pacer::new(now, 2000.0, Some(budget), 76, 540);
            for _ in 0..frames_before_restart {
                now = pacer.get_ready_time();
                let bytes = pacer.get_available_bytes(now);
                assert!(bytes >= 76);
                pacer.record_offer(now, bytes, bytes as f64 / 250.0);
                offers.push((now, bytes));
            }
        }
        for &(start, _) in &offers {
            let in_window = offers.iter().filter(|(time, _)| (start..=start + budget.window).contains(time));
            assert!(in_window.map(|(_, bytes)| bytes).sum::<usize>() <= 2000);
        }
    }
}
