//! Estimates when a link has finished transmitting, which on a half-duplex link also depends on the peer.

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
}

impl Turns {
    pub fn new(now: Instant) -> Self {
        Self { offered_at: now, busy_until: now, yield_deadline: now, needs_turnaround: false }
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
        let turn_s = path.get_turnaround_s() + path.get_preamble_s() + path.get_peer_airtime_s(datagram_bytes);
        self.needs_turnaround = self.busy_until.add_seconds(turn_s + path.get_latency_s()) <= now;
        if !self.needs_turnaround {
            // The peer's lost frames took airtime too, and the margin lets a queue drain.
            let wait_s = (turn_s + path.get_turnaround_s()) * (YIELD_MARGIN + path.loss);
            self.busy_until = self.busy_until.add_seconds(wait_s).min(self.yield_deadline);
        }
    }
}
