//! Limits a sudden flood to a wide room, which would fill thin links long before any price could report them.
//!
//! A user, and a server, may send a burst and then at a modest rate. The rate grows while it is used, about as fast as the
//! network can answer with a price, so a steady load of any size is accepted in the end.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::list_rates_bps;
use super::tuning::*;
use crate::config::Config;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;

#[derive(Clone, Copy, Default)]
struct Sender {
    bucket: TokenBucket,
    /// The recent mean rate, as of `sent_at`.
    mean_bps: f64,
    sent_at: Instant,
}

impl Sender {
    fn get_mean_bps(&self, now: Instant) -> f64 {
        self.mean_bps * (-now.get_seconds_since(self.sent_at) / SLOW_START_MEMORY_S).exp()
    }

    fn record_send(&mut self, now: Instant, bit_count: f64, initial_bps: f64) {
        let mean_bps = self.get_mean_bps(now);
        self.bucket.spend_seconds(now, bit_count / initial_bps.max(SLOW_START_FACTOR * mean_bps));
        (self.mean_bps, self.sent_at) = (mean_bps + bit_count / SLOW_START_MEMORY_S, now);
    }
}

pub struct SlowStart {
    initial_user_bps: f64,
    server: Sender,
    users: FxHashMap<Arc<str>, Sender>,
}

impl SlowStart {
    pub fn new(config: &Config) -> Self {
        let rates = list_rates_bps(config);
        let initial_user_bps = (INITIAL_LINK_SHARE * rates.fold(f64::INFINITY, f64::min)).max(INITIAL_USER_BPS);
        Self { initial_user_bps, server: Sender::default(), users: FxHashMap::default() }
    }

    /// Returns the seconds until `user` may send to a wide room.
    pub fn get_wait_s(&self, now: Instant, user: &str) -> f64 {
        let senders = self.users.get(user).into_iter().chain([&self.server]);
        senders.map(|sender| sender.bucket.get_deficit_s(now) - INITIAL_BURST_S).fold(0.0, f64::max)
    }

    pub fn record_send(&mut self, now: Instant, user: &Arc<str>, bit_count: usize) {
        self.users.retain(|_, sender| sender.get_mean_bps(now) > 1.0 || sender.bucket.get_deficit_s(now) > 0.0);
        self.users.entry(user.clone()).or_default().record_send(now, bit_count as f64, self.initial_user_bps);
        self.server.record_send(now, bit_count as f64, INITIAL_SERVER_FACTOR * self.initial_user_bps);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many messages of 150 bits are accepted, of `rate` a second during `period_s`.
    fn count_accepted(limit: &mut SlowStart, user: &str, period_s: std::ops::Range<u32>, rate: u32) -> usize {
        let times = (period_s.start * rate..period_s.end * rate)
            .map(|index| Instant::default().add_seconds(f64::from(index) / f64::from(rate)));
        times
            .filter(|&now| {
                (limit.get_wait_s(now, user) == 0.0).then(|| limit.record_send(now, &user.into(), 150)).is_some()
            })
            .count()
    }

    #[test]
    fn limits_flood_of_one_user_and_accepts_steady_load_in_time() {
        let mut limit =
            SlowStart { initial_user_bps: INITIAL_USER_BPS, server: Sender::default(), users: FxHashMap::default() };
        assert!((35..60).contains(&count_accepted(&mut limit, "reporter", 0..10, 50)));
        assert_eq!(count_accepted(&mut limit, "amina", 10..15, 2), 10);
        count_accepted(&mut limit, "reporter", 15..600, 10);
        assert_eq!(count_accepted(&mut limit, "reporter", 600..700, 10), 1000);
    }
}
