//! Limits a link to the share of the peer's shared modem that the peer's other links leave.
//!
//! While that modem has a queue, the shares at which its links deliver add up to 1. Each sender takes its own, and
//! corrects it by the distance of the round trip from a target, so that the queue neither overflows nor runs empty.

use crate::link::tuning::*;
use crate::time::Instant;

pub struct Throttle {
    share: f64,
    expires_at: Instant,
    /// When the peer's modem will have received the offered frames, at `share` of its rate.
    receiving_until: Instant,
    ready_at: Instant,
    /// When the peer received the frame of the last round trip, and the time that its modem has spent on this link since.
    sampled_at: Instant,
    delivered_s: f64,
    /// A frame of catch-up after this time starts a new bulk transfer.
    bulk_until: Instant,
    /// The limit of `share` until then.
    max_bulk_share: f64,
}

impl Default for Throttle {
    fn default() -> Self {
        let (expires_at, receiving_until, ready_at, sampled_at, bulk_until) = Default::default();
        Self {
            share: 1.0,
            expires_at,
            receiving_until,
            ready_at,
            sampled_at,
            delivered_s: 0.0,
            bulk_until,
            max_bulk_share: 1.0,
        }
    }
}

impl Throttle {
    /// Returns `None` if the link may use the whole modem.
    pub fn get_reduced_share(&self) -> Option<f64> {
        (self.share < 1.0).then_some(self.share)
    }

    pub fn expire_reduction(&mut self, now: Instant) {
        if now >= self.expires_at {
            self.share = self.get_max_share(now);
        }
    }

    /// Starts a bulk transfer at a reduced share. The peer's other suppliers start theirs at the same time, and at full
    /// shares they would build a queue that delays the first correction by minutes.
    pub fn record_bulk_frame(&mut self, now: Instant, link_count: u32) {
        if now >= std::mem::replace(&mut self.bulk_until, now.add_seconds(BULK_TIMEOUT_S)) {
            self.share = self.share.min(INITIAL_BULK_SHARE.max(1.0 / f64::from(link_count.max(1))));
            self.max_bulk_share = 1.0;
            self.record_queue(now);
        }
    }

    /// Limits the bulk transfer to an equal share among the `supplier_count` links that bring the peer catch-up. 0 changes nothing.
    pub fn set_supplier_count(&mut self, now: Instant, supplier_count: u32) {
        if supplier_count > 0 {
            self.share = INITIAL_DIVIDED_SHARE / f64::from(supplier_count);
            self.max_bulk_share = MAX_DIVIDED_SHARE / f64::from(supplier_count);
            self.bulk_until = now.add_seconds(BULK_TIMEOUT_S);
            self.record_queue(now);
        }
    }

    fn get_max_share(&self, now: Instant) -> f64 {
        if now < self.bulk_until { self.max_bulk_share } else { 1.0 }
    }

    /// Returns when the next frame may have content.
    pub fn get_ready_time(&self) -> Instant {
        self.ready_at
    }

    /// Returns whether the link fills its share or has a reduced one, so that it should measure every round trip.
    pub fn needs_feedback(&self, now: Instant) -> bool {
        self.share < 1.0 || now < self.receiving_until && now < self.ready_at.add_seconds(TARGET_FRAME_S)
    }

    /// Returns the longest time that the peer's modem should need for one frame. It is infinite at the full share.
    pub fn get_max_reception_s(&self) -> f64 {
        MAX_PAUSE_S / (1.0 / self.share - 1.0)
    }

    /// Records a frame that the peer's modem needs `reception_s` for.
    pub fn record_offer(&mut self, now: Instant, reception_s: f64, has_content: bool) {
        let pause_s = if has_content { MAX_PAUSE_S.min(reception_s / self.share - reception_s) } else { 0.0 };
        let queue_s = self.receiving_until.get_seconds_since(now) + reception_s + pause_s;
        self.receiving_until = now.add_seconds(queue_s);
        if queue_s > TARGET_FRAME_S {
            self.ready_at = now.add_seconds(queue_s - TARGET_FRAME_S);
        }
    }

    pub fn record_delivery(&mut self, reception_s: f64) {
        self.delivered_s += reception_s;
    }

    /// Records that a round trip showed a queue, which keeps a reduction from expiring.
    pub fn record_queue(&mut self, now: Instant) {
        self.expires_at = now.add_seconds(THROTTLE_TIMEOUT_S);
    }

    /// `delay_ratio` is the round trip divided by its target. `link_count` is the number of links on the peer's modem.
    pub fn record_round_trip(&mut self, received_at: Instant, delay_ratio: f64, link_count: u32) {
        let delivered_share = self.delivered_s / received_at.get_seconds_since(self.sampled_at);
        (self.sampled_at, self.delivered_s) = (received_at, 0.0);
        let correction = ((1.0 + 1.0 / delay_ratio) / 2.0).clamp(MIN_CORRECTION, MAX_CORRECTION);
        // The link may have been idle for a part of the interval.
        let share = if delay_ratio > 1.0 { delivered_share.max(self.share / 2.0).min(self.share) } else { self.share };
        let min_share = GUARANTEED_SHARE / f64::from(link_count.max(1));
        self.share = (correction * share).max(min_share).min(self.get_max_share(received_at));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counted_suppliers_stay_within_the_modem_until_their_transfer_ends() {
        let (mut throttle, start) = (Throttle::default(), Instant::default());
        throttle.set_supplier_count(start, 5);
        for second in 1..100 {
            throttle.record_round_trip(start.add_seconds(second.into()), 0.0, 10);
            assert!(5.0 * throttle.share <= 1.0 || f64::from(second) >= BULK_TIMEOUT_S, "second={second}");
        }
        assert_eq!(throttle.get_reduced_share(), None);
    }
}
