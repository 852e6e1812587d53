//! Decides when a query may follow messages. On a net each query takes a turn, so the count waits while that delays others.

use super::routes::{DurabilityView, Hop};
use super::tuning::*;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;

#[derive(Default)]
pub struct Pacing {
    /// The routine interval of the last query's hop.
    interval_s: f64,
    /// From when a query may follow new messages, and from when it may follow those that have had a query or a holder.
    routine_at: Instant,
    repeat_at: Instant,
    /// For how long this server has to be idle to ignore both. It is infinite under a budget.
    idle_delay_s: f64,
    /// Each query that has ignored them spends one interval.
    idle_share: TokenBucket,
    /// When this server sent its first and its last message since a query was last allowed to follow new ones.
    sent_times: Option<(Instant, Instant)>,
    /// Until when the messages of other servers count as recent.
    traffic_until: Instant,
}

impl Pacing {
    pub fn record_message(&mut self, now: Instant, is_own: bool) {
        match is_own {
            true => self.sent_times = Some((self.sent_times.map_or(now, |(first_at, _)| first_at), now)),
            false => self.traffic_until = now.add_seconds(OTHER_TRAFFIC_TIMEOUT_S),
        }
    }

    fn is_exempt(&self, view: &DurabilityView) -> bool {
        let spent_count = self.idle_share.get_deficit_s(view.now) / self.interval_s.max(MIN_ROUTINE_INTERVAL_S);
        let delay_s = IDLE_DELAY_S.max(self.idle_delay_s) * IDLE_DELAY_FACTOR.powf(spent_count);
        view.get_idle_s() > delay_s
    }

    pub fn may_follow_old_messages(&self, view: &DurabilityView) -> bool {
        self.is_exempt(view) || view.now >= self.repeat_at
    }

    pub fn may_follow_new_messages(&self, view: &DurabilityView) -> bool {
        self.is_exempt(view) || self.is_routine_due(view.now)
    }

    fn is_routine_due(&self, now: Instant) -> bool {
        let is_deferred = |(first_at, last_at): (Instant, Instant)| {
            now < self.traffic_until
                && now.get_seconds_since(last_at) < self.interval_s
                && now.get_seconds_since(first_at) < MAX_DEFERRED_INTERVALS * self.interval_s
        };
        now >= self.routine_at && !self.sent_times.is_some_and(is_deferred)
    }

    /// Call it for each short query that follows messages over `hop`, of which this server can use `bps`.
    pub fn record_query(&mut self, view: &DurabilityView, hop: &Hop, bps: f64) {
        let (now, is_routine, is_exempt) = (view.now, self.is_routine_due(view.now), self.is_exempt(view));
        if is_routine || is_exempt {
            self.sent_times = None;
        }
        let max_interval_s = if hop.has_budget { MAX_METERED_ROUTINE_INTERVAL_S } else { MAX_ROUTINE_INTERVAL_S };
        self.interval_s = (ROUND_BITS / (ROUTINE_SHARE * bps)).clamp(MIN_ROUTINE_INTERVAL_S, max_interval_s);
        self.repeat_at = now.add_seconds(self.interval_s.min(MAX_REPEAT_INTERVAL_S));
        if is_routine {
            self.routine_at = now.add_seconds(self.interval_s);
        } else if is_exempt {
            self.idle_share.spend_seconds(now, self.interval_s);
        }
        self.idle_delay_s = if hop.has_budget { f64::INFINITY } else { IDLE_BITS / bps };
    }
}
