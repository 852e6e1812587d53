//! Estimates when a link has finished transmitting, which on a half-duplex link also depends on the peer.
//!
//! Stations without carrier sense destroy each other's frames. Once losses suggest that, they *alternate*: each waits
//! after its frame until it hears the other, or for a random time.

use crate::link::congestion::PathEstimate;
use crate::link::tuning::*;
use crate::time::Instant;

pub struct Turns {
    /// When the last frame was offered.
    pub offered_at: Instant,
    /// The estimated end of that frame.
    pub busy_until: Instant,
    /// The peer's frames do not move `busy_until` beyond this, so a peer that never pauses cannot starve this node.
    yield_deadline: Instant,
    needs_turnaround: bool,
    collision_suspicion: f64,
    alternating_until: Instant,
    /// Decaying counts of the frames with content that were delivered and lost while the stations alternated.
    alternating_counts: [usize; 2],
    /// When an alternating station stops waiting for the peer's frame.
    reply_deadline: Instant,
}

impl Turns {
    pub fn new(now: Instant) -> Self {
        Self {
            offered_at: now,
            busy_until: now,
            yield_deadline: now,
            needs_turnaround: false,
            collision_suspicion: 0.0,
            alternating_until: now,
            alternating_counts: [0; 2],
            reply_deadline: now,
        }
    }

    pub fn get_ready_time(&self) -> Instant {
        self.busy_until.max(self.reply_deadline)
    }

    pub fn is_alternating(&self, now: Instant) -> bool {
        now < self.alternating_until
    }

    /// Records the frames with content that one acknowledgement resolves. `has_reverse_loss` if the peer's were lost at that time too.
    /// Returns whether the stations start to alternate, and can expect that to end the losses.
    pub fn record_outcomes(
        &mut self,
        now: Instant,
        [delivered_count, lost_count]: [usize; 2],
        has_reverse_loss: bool,
    ) -> bool {
        self.collision_suspicion *= COLLISION_DECAY.powi(delivered_count as i32);
        self.collision_suspicion += f64::from(has_reverse_loss && lost_count >= delivered_count.max(2));
        let is_suspected = self.collision_suspicion >= COLLISION_THRESHOLD;
        let was_alternating = self.is_alternating(now);
        if is_suspected {
            (self.alternating_until, self.collision_suspicion) = (now.add_seconds(ALTERNATION_S), 0.0);
        }
        let [delivered_sum, lost_sum] = self.alternating_counts;
        if was_alternating {
            self.alternating_counts = [delivered_sum + delivered_count, lost_sum + lost_count];
        } else if is_suspected {
            self.alternating_counts = self.alternating_counts.map(|count| count.div_ceil(2));
        }
        is_suspected && !was_alternating && lost_sum * MIN_DELIVERIES_PER_ALTERNATING_LOSS <= delivered_sum
    }

    /// Makes an alternating station wait for the reply to the frame that it has just offered. `random` is from 0 to 1.
    pub fn await_reply(&mut self, path: &PathEstimate, random: f64) {
        let turn_s = 2.0 * path.get_max_latency_s()
            + path.compute_turn_s(path.get_config().mtu_bytes.min(MAX_RADIO_FRAME_BYTES));
        self.reply_deadline = self.busy_until.add_seconds(turn_s * (1.0 + MAX_BACKOFF_TURNS * random));
    }

    /// Returns when the first bit of a frame that is offered at `now` is sent.
    pub fn get_start_time(&self, path: &PathEstimate, now: Instant) -> Instant {
        let turnaround_s = if self.needs_turnaround { path.get_turnaround_s() } else { 0.0 };
        now.add_seconds(turnaround_s + path.get_preamble_s())
    }

    pub fn record_offer(&mut self, path: &PathEstimate, now: Instant, datagram_bytes: usize) {
        self.busy_until = self.get_start_time(path, now).add_seconds(path.get_airtime_s(datagram_bytes));
        self.yield_deadline = self.busy_until.add_seconds(MAX_YIELDED_TURNS * path.get_peer_turn_s());
        (self.offered_at, self.needs_turnaround) = (now, false);
    }

    /// Accounts for the airtime of the peer's datagram. If this node's last frame did not end before that datagram
    /// started, it has waited for it.
    pub fn record_arrival(&mut self, path: &PathEstimate, now: Instant, datagram_bytes: usize) {
        if !path.is_half_duplex() {
            return;
        }
        if std::mem::take(&mut self.reply_deadline) > now {
            self.needs_turnaround = true;
            return;
        }
        let turn_s = path.get_turnaround_s() + path.get_preamble_s() + path.get_peer_airtime_s(datagram_bytes);
        self.needs_turnaround = self.busy_until.add_seconds(turn_s + path.get_latency_s()) <= now;
        if !self.needs_turnaround {
            // The peer's lost frames took airtime too, and the margin lets a queue drain.
            let wait_s = (turn_s + path.get_turnaround_s()) * (YIELD_MARGIN + path.get_loss());
            self.busy_until = self.busy_until.add_seconds(wait_s).min(self.yield_deadline);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn losses_count_as_collisions_only_if_the_last_alternation_ended_them() {
        for (alternating_counts, expected) in [([9, 1], true), ([5, 5], false)] {
            let (start, mut turns) = (Instant::default(), Turns::new(Instant::default()));
            assert!((0..2).any(|_| turns.record_outcomes(start, [0, 2], true)));
            turns.record_outcomes(start.add_seconds(1.0), alternating_counts, false);
            let later = start.add_seconds(2.0 * ALTERNATION_S);
            assert_eq!((0..2).any(|_| turns.record_outcomes(later, [0, 2], true)), expected);
            assert!(turns.is_alternating(later));
        }
    }
}
