//! Predicts when the modem finishes its frames, and decides when it gets the next one.

use super::tuning::MAX_LEAD_S;
use crate::time::Instant;

pub struct Transmitter {
    preamble_s: f64,
    /// When the modem is expected to finish the frames that it has, and when it can take the next one.
    pub busy_until: Instant,
    pub ready_at: Instant,
    /// The first poll from `ready_at` on. If the process stalled, the last frame may have reached the modem only then.
    resumed_at: Option<Instant>,
    /// The longest such delay since the modem was last idle.
    stall_s: f64,
}

impl Transmitter {
    pub fn new(now: Instant, preamble_s: f64) -> Self {
        Self { preamble_s, busy_until: now, ready_at: now, resumed_at: Some(now), stall_s: 0.0 }
    }

    /// Returns whether the modem can take a frame at `now`.
    pub fn poll_ready(&mut self, now: Instant) -> bool {
        if now < self.ready_at {
            return false;
        }
        let resumed_at = *self.resumed_at.get_or_insert(now);
        let is_idle = now.get_seconds_since(resumed_at.max(self.busy_until)) >= MAX_LEAD_S;
        self.stall_s = if is_idle { 0.0 } else { self.stall_s.max(resumed_at.get_seconds_since(self.ready_at)) };
        true
    }

    /// Returns when the first bit of a frame that is offered at `now` leaves.
    pub fn get_frame_start(&self, now: Instant) -> Instant {
        if now < self.busy_until { self.busy_until } else { now.add_seconds(self.preamble_s) }
    }

    /// The next frame is offered before this one ends, so that the modem stays keyed. A stall shortens that lead, since the two
    /// together would exceed the permitted burst of two frames.
    pub fn record_offer(&mut self, now: Instant, airtime_s: f64) {
        self.busy_until = self.get_frame_start(now).add_seconds(airtime_s);
        let lead_s = (MAX_LEAD_S.min(airtime_s / 3.0) - self.stall_s).max(0.0);
        (self.ready_at, self.resumed_at) = (now.add_seconds(self.busy_until.get_seconds_since(now) - lead_s), None);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times at which frames of 1 s reach the modem, if the process stalls after building each for `stalls_s`.
    fn offer_frames(transmitter: &mut Transmitter, mut now: Instant, stalls_s: &[f64]) -> Vec<f64> {
        let offer_frame = |&stall_s: &f64| {
            now = now.max(transmitter.ready_at);
            assert!(transmitter.poll_ready(now));
            transmitter.record_offer(now, 1.0);
            now = now.add_seconds(stall_s);
            now.as_seconds()
        };
        stalls_s.iter().map(offer_frame).collect()
    }

    #[test]
    fn burst_stays_within_two_frames_after_stall_of_any_length() {
        for stall_s in [0.0, 0.5, 0.8, 1.0, 30.0] {
            let mut transmitter = Transmitter::new(Instant::default(), 0.0);
            let times_s = offer_frames(&mut transmitter, Instant::default(), &[stall_s, 0.0, 0.0, 0.0, 0.0]);
            let burst_frames = times_s.len() as f64 - (times_s[4] - times_s[0]);
            assert!(burst_frames <= 2.001, "stall_s={stall_s} times_s={times_s:?}");

            transmitter.poll_ready(transmitter.ready_at);
            let times_s = offer_frames(&mut transmitter, Instant::default().add_seconds(60.0), &[0.0, 0.0]);
            assert!(times_s[1] - times_s[0] < 0.7, "no lead in the next turn: stall_s={stall_s} times_s={times_s:?}");
        }
    }
}
