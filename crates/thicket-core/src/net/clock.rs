//! Estimates the net's time, which is the coordinator's clock, from the timestamps of received frames.
//!
//! A frame's delay lies within known limits, so each frame bounds the offset between the two clocks from both sides. A
//! modem that waits for a clear channel only adds delay, so the lower bounds are trusted and the upper ones are checked.

use std::collections::VecDeque;

use crate::time::Instant;

pub const TICKS_PER_S: f64 = 128.0;
const MAX_SAMPLES: usize = 192;
/// The largest relative drift of two clocks.
const MAX_DRIFT: f64 = 200e-6;
/// When this many frames in a row are later than the lower bound allows, the source's clock has stepped back.
const STEP_SAMPLE_COUNT: usize = 6;
/// The error of an honest timestamp.
const TOLERANCE_S: f64 = 0.03;

#[derive(Clone, Default)]
pub struct NetClock {
    /// The net's time minus the local one.
    offset_s: f64,
    /// The distance between the bounds on the offset.
    uncertainty_s: f64,
    /// When each frame arrived, and the offset if it had the mean delay.
    samples: VecDeque<(Instant, f64)>,
    late_count: usize,
}

impl NetClock {
    pub fn get_time_s(&self, now: Instant) -> f64 {
        now.as_seconds() + self.offset_s
    }

    pub fn to_instant(&self, time_s: f64) -> Instant {
        Instant::default().add_seconds((time_s - self.offset_s).max(0.0))
    }

    pub fn get_uncertainty_s(&self) -> f64 {
        self.uncertainty_s
    }

    pub fn get_timestamp(&self, now: Instant) -> u16 {
        (self.get_time_s(now) * TICKS_PER_S).round() as i64 as u16
    }

    /// Returns the net time with this `timestamp` that is nearest to `now`.
    pub fn expand_timestamp(&self, now: Instant, timestamp: u16) -> f64 {
        let difference = timestamp.wrapping_sub(self.get_timestamp(now)).cast_signed();
        ((self.get_time_s(now) * TICKS_PER_S).round() + f64::from(difference)) / TICKS_PER_S
    }

    /// Makes the present estimate the net's time.
    pub fn become_reference(&mut self) {
        *self = Self { offset_s: self.offset_s, ..Self::default() };
    }

    /// Accounts for a frame that arrives at `now` after `latency_s` ± `jitter_s`. With `is_new_source`, the earlier samples
    /// are kept only if this one agrees with them, as it does when a station takes over a net.
    pub fn add_sample(&mut self, now: Instant, timestamp: u16, latency_s: f64, jitter_s: f64, is_new_source: bool) {
        let sample_s = self.expand_timestamp(now, timestamp) + latency_s - now.as_seconds();
        if is_new_source && (sample_s - self.offset_s).abs() > jitter_s + self.uncertainty_s + TOLERANCE_S {
            self.samples.clear();
        }
        self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLES));
        self.samples.push_back((now, sample_s));
        let is_late = sample_s + jitter_s + TOLERANCE_S < self.find_lower_bound_s(now, jitter_s);
        self.late_count = if is_late { self.late_count + 1 } else { 0 };
        if self.late_count == STEP_SAMPLE_COUNT {
            self.samples.drain(..self.samples.len().saturating_sub(STEP_SAMPLE_COUNT));
            self.late_count = 0;
        }
        let lower_s = self.find_lower_bound_s(now, jitter_s);
        let upper_bounds =
            self.samples.iter().map(|&(at, sample_s)| sample_s + jitter_s + MAX_DRIFT * now.get_seconds_since(at));
        let upper_s = upper_bounds.filter(|&upper_s| upper_s + TOLERANCE_S >= lower_s).fold(f64::INFINITY, f64::min);
        self.uncertainty_s = (upper_s - lower_s).max(0.0);
        self.offset_s = lower_s + self.uncertainty_s / 2.0;
    }

    fn find_lower_bound_s(&self, now: Instant, jitter_s: f64) -> f64 {
        let bounds =
            self.samples.iter().map(|&(at, sample_s)| sample_s - jitter_s - MAX_DRIFT * now.get_seconds_since(at));
        bounds.fold(f64::NEG_INFINITY, f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds `count` frames, one a second from `start_s`, from a source whose clock is `offset_s` ahead.
    fn receive_frames(
        clock: &mut NetClock,
        start_s: u32,
        count: u32,
        offset_s: f64,
        extra_delay_s: impl Fn(u32) -> f64,
    ) {
        for index in start_s..start_s + count {
            let delay_s = 3.0 + 1.2 * (2.0 * (f64::from(index) * 0.618_034).fract() - 1.0) + extra_delay_s(index);
            let timestamp = ((f64::from(index) + offset_s) * TICKS_PER_S) as u64 as u16;
            clock.add_sample(
                Instant::default().add_seconds(f64::from(index) + delay_s),
                timestamp,
                3.0,
                1.2,
                index == 0,
            );
        }
    }

    #[test]
    fn converges_despite_jitter_and_frames_that_waited_for_channel() {
        let mut clock = NetClock::default();
        receive_frames(&mut clock, 0, 100, 77.0, |index| if index % 10 == 5 { 4.0 } else { 0.0 });
        assert!((clock.offset_s - 77.0).abs() < 0.05, "offset_s is {}", clock.offset_s);
    }

    #[test]
    fn follows_source_that_steps_back() {
        let mut clock = NetClock::default();
        receive_frames(&mut clock, 0, 100, 77.0, |_| 0.0);
        receive_frames(&mut clock, 100, 60, 60.0, |_| 0.0);
        assert!((clock.offset_s - 60.0).abs() < 0.1, "offset_s is {}", clock.offset_s);
    }
}
