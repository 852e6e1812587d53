//! The token bucket behind every rate limit.

use crate::time::Instant;

/// A token bucket whose unit is the time that it needs to refill: it gains one second of tokens each second.
///
/// The owner divides a cost by its rate before it spends, and compares the deficit with its own capacity. Both may
/// therefore differ from one use to the next. The default bucket is full.
#[derive(Clone, Copy, Debug, Default)]
pub struct TokenBucket {
    full_at: Instant,
}

impl TokenBucket {
    pub fn with_deficit(now: Instant, deficit_s: f64) -> Self {
        Self { full_at: now.add_seconds(deficit_s) }
    }

    /// Returns the tokens that the bucket lacks at `now`.
    pub fn get_deficit_s(self, now: Instant) -> f64 {
        self.full_at.get_seconds_since(now)
    }

    /// Returns the time from which the deficit is at most `deficit_s`.
    pub fn get_refill_time(self, deficit_s: f64) -> Instant {
        Instant::from_micros(self.full_at.as_micros().saturating_sub((deficit_s * 1e6) as u64))
    }

    pub fn spend_seconds(&mut self, now: Instant, seconds: f64) {
        self.full_at = self.full_at.max(now).add_seconds(seconds);
    }

    /// Spends `seconds` and returns `true`, unless the deficit already exceeds `max_deficit_s`.
    pub fn try_spend_seconds(&mut self, now: Instant, seconds: f64, max_deficit_s: f64) -> bool {
        let is_allowed = self.get_deficit_s(now) <= max_deficit_s;
        if is_allowed {
            self.spend_seconds(now, seconds);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_time_allows_one_burst_and_then_the_refill_rate() {
        let (mut bucket, now) = (TokenBucket::default(), Instant::default().add_seconds(1000.0));
        assert_eq!((0..9).filter(|_| bucket.try_spend_seconds(now, 10.0, 20.0)).count(), 3);
        assert_eq!(bucket.get_refill_time(20.0), now.add_seconds(10.0));
        assert!(!bucket.try_spend_seconds(now.add_seconds(9.0), 10.0, 20.0));
        assert!(bucket.try_spend_seconds(now.add_seconds(10.0), 10.0, 20.0));
    }
}
