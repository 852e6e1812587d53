//! When one peer is due for a call.

use super::tuning::*;
use super::{CallStatus, DialLink};
use crate::link::Demand;
use crate::time::Instant;

#[derive(Clone, Copy)]
pub(super) struct Peer {
    pub config: DialLink,
    pub status: CallStatus,
    /// The end of the last call or attempt.
    ended_at: Instant,
    /// Scales the waits since then. Both ends of a link would otherwise dial at the same moment, again and again.
    wait_share: f64,
    /// Whether the current call or attempt counts as a failure.
    is_failing: bool,
    is_heard: bool,
    /// Whether the modem has held the last attempt back.
    is_deferred: bool,
    /// When the peer was last dialled for an urgent message, unless it has been heard since or the modem has held that back.
    urgent_attempt_at: Option<Instant>,
}

impl Peer {
    /// `random` is between 0 and 1.
    pub fn new(now: Instant, config: DialLink, random: f64) -> Self {
        Self {
            config,
            status: CallStatus::default(),
            ended_at: now,
            wait_share: 1.0 - WAIT_SPREAD * random,
            is_failing: false,
            is_heard: false,
            is_deferred: false,
            urgent_attempt_at: None,
        }
    }

    pub fn is_reachable(&self) -> bool {
        self.status.failure_count < UNREACHABLE_FAILURE_COUNT
    }

    /// Returns when to dial for an urgent message, and when for anything else.
    pub fn get_dial_times(&self, demand: Demand) -> [Instant; 2] {
        let check_s = self.config.check_interval.as_secs_f64();
        let backoff_s = match self.status.failure_count {
            0 => 0.0,
            count => (FIRST_BACKOFF_S * BACKOFF_FACTOR.powf(f64::from(count - 1))).min(check_s) * self.wait_share,
        };
        let batch_s = self.config.batch_delay.as_secs_f64() * self.wait_share;
        // The trees no longer use an unreachable link, so nothing else would make it dial.
        let normal_at = if self.is_reachable() { demand.normal_at.add_seconds(batch_s) } else { self.ended_at };
        let check_at = demand.upkeep_at.max(self.ended_at).add_seconds(UPKEEP_DELAY_S.min(check_s) * self.wait_share);
        let deferral_s = if self.is_deferred { DEFERRAL_S * self.wait_share } else { 0.0 };
        let is_tried = self.urgent_attempt_at.is_some_and(|time| demand.urgent_at <= time);
        let urgent_backoff_s = if is_tried { URGENT_BACKOFF_SHARE * backoff_s } else { 0.0 };
        [
            demand.urgent_at.max(self.ended_at.add_seconds(deferral_s.max(urgent_backoff_s))),
            normal_at.min(check_at).max(self.ended_at.add_seconds(deferral_s.max(backoff_s))),
        ]
    }

    /// Returns the timeout of the attempt. It grows, because a modem tries its slowest modes last. See [`ATTEMPT_EXTENSIONS`].
    pub fn start_attempt(&mut self, now: Instant, is_urgent: bool, extension: f64) -> f64 {
        self.urgent_attempt_at = is_urgent.then_some(now).or(self.urgent_attempt_at);
        (self.status.dial_count, self.is_failing, self.is_deferred) = (self.status.dial_count + 1, true, false);
        let timeout_s = FIRST_DIAL_TIMEOUT_S * f64::from(self.status.failure_count.saturating_add(1));
        timeout_s.min(MAX_DIAL_TIMEOUT_S) * (1.0 + extension)
    }

    pub fn get_poll_time(&self, limit: Instant) -> Instant {
        if self.ended_at < limit && self.is_reachable() { self.ended_at } else { Instant::NEVER }
    }

    pub fn start_call(&mut self) {
        (self.status.call_count, self.is_failing, self.is_heard) = (self.status.call_count + 1, false, false);
    }

    /// A call without an authentic answer counts as a failure, as when the address belongs to another server.
    pub fn record_offer(&mut self) {
        self.is_failing = !self.is_heard;
    }

    pub fn excuse_attempt(&mut self) {
        self.is_failing = false;
    }

    pub fn defer_attempt(&mut self) {
        (self.is_failing, self.is_deferred, self.urgent_attempt_at) = (false, true, None);
    }

    pub fn record_contact(&mut self) {
        self.urgent_attempt_at = None;
        (self.status.failure_count, self.is_failing, self.is_heard) = (0, false, true);
    }

    pub fn end_call(&mut self, now: Instant, random: f64) {
        self.status.failure_count =
            self.status.failure_count.saturating_add(std::mem::take(&mut self.is_failing).into());
        (self.ended_at, self.wait_share) = (now, 1.0 - WAIT_SPREAD * random);
    }
}
