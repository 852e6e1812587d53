//! Estimates when a link has finished transmitting, which on a half-duplex link also depends on the peer.

use super::path::PathEstimate;
use crate::time::Instant;

/// A frame that continues a burst is offered this long before the previous one ends, so that the modem stays keyed.
const BURST_LEAD_S: f64 = 0.05;
/// A node waits for at most this many full frames of the peer before it offers one of its own.
const MAX_YIELDED_TURNS: f64 = 2.0;
/// A burst ends once it has occupied the shared modem for this many times the preamble.
const MAX_BURST_MODEM_PREAMBLES: f64 = 0.0;
/// A burst ends once it has lasted this many times the preamble.
const MAX_BURST_PREAMBLES: f64 = 20.0;

pub struct Medium {
    /// When the last frame was offered.
    pub offered_at: Instant,
    /// The estimated end of that frame.
    pub busy_until: Instant,
    /// The peer's frames do not move `busy_until` beyond this, so a peer that never pauses cannot starve this node.
    yield_deadline: Instant,
    needs_turnaround: bool,
    /// The start of the frames that share one preamble, and their airtime on the shared modem.
    burst: (Instant, f64),
    /// From when a frame can continue the burst. It ignores the turnaround, which may not have happened.
    continue_at: Instant,
}

impl Medium {
    pub fn new(now: Instant) -> Self {
        Self {
            offered_at: now,
            busy_until: now,
            yield_deadline: now,
            needs_turnaround: false,
            burst: (now, 0.0),
            continue_at: Instant::NEVER,
        }
    }

    pub fn get_ready_time(&self) -> Instant {
        self.continue_at.min(self.busy_until)
    }

    /// Returns the turnaround that precedes the preamble of the next frame.
    pub fn get_turnaround_s(&self, path: &PathEstimate) -> f64 {
        if self.needs_turnaround { path.get_turnaround_s() } else { 0.0 }
    }

    /// Returns when the first bit of a frame that is offered at `now` is sent.
    pub fn get_start_time(&self, path: &PathEstimate, now: Instant) -> Instant {
        if now < self.busy_until {
            return self.busy_until;
        }
        now.add_seconds(self.get_turnaround_s(path) + path.get_preamble_s())
    }

    pub fn record_offer(
        &mut self,
        path: &PathEstimate,
        now: Instant,
        datagram_bytes: usize,
        modem_s: f64,
        is_full: bool,
    ) {
        self.burst = if now < self.busy_until { (self.burst.0, self.burst.1 + modem_s) } else { (now, modem_s) };
        let previous_end = self.continue_at.min(self.busy_until);
        let starts_at = if now < self.busy_until {
            previous_end
        } else {
            now.add_seconds((path.get_preamble_s() - BURST_LEAD_S).max(0.0))
        };
        let can_continue = is_full
            && self.burst.1 < MAX_BURST_MODEM_PREAMBLES * path.get_preamble_s()
            && now.get_seconds_since(self.burst.0) < MAX_BURST_PREAMBLES * path.get_preamble_s();
        self.continue_at =
            if can_continue { starts_at.add_seconds(path.get_airtime_s(datagram_bytes)) } else { Instant::NEVER };
        self.busy_until = self.get_start_time(path, now).add_seconds(path.get_airtime_s(datagram_bytes));
        self.yield_deadline = self.busy_until.add_seconds(MAX_YIELDED_TURNS * path.get_peer_turn_s());
        (self.offered_at, self.needs_turnaround) = (now, false);
    }

    /// Accounts for the airtime of the peer's datagram. If this node's last frame did not end before that datagram
    /// started, it has waited for it.
    pub fn record_arrival(&mut self, path: &PathEstimate, now: Instant, datagram_bytes: usize) {
        if path.get_config().turnaround.is_none() {
            return;
        }
        let turn_s = path.get_turnaround_s() + path.get_preamble_s() + path.get_nominal_airtime_s(datagram_bytes);
        self.needs_turnaround = self.busy_until.add_seconds(turn_s + path.get_latency_s()) <= now;
        if !self.needs_turnaround {
            self.continue_at = Instant::NEVER;
            self.busy_until = self.busy_until.add_seconds(turn_s + path.get_turnaround_s()).min(self.yield_deadline);
        }
    }
}
