//! Decides when datagrams wait for later ones, to share their commit.
//!
//! A broadband link delivers each message in a frame of its own, and each commit writes at least a page and its checksum. That wears out an
//! SD card. Nothing is shown, relayed or acknowledged before the commit, so the wait costs only time.
//!
//! A hub's commit can review every log for every peer, however few datagrams caused it. While hundreds of peers return, such commits
//! would follow each other without a pause, so the hub collects datagrams for a multiple of the time that the last one took.

use std::time::Duration;

use thicket_core::Instant;

/// Commits wait once they have been more frequent than this for longer than the burst allows.
const COMMIT_INTERVAL: Duration = Duration::from_millis(250);
const BURST: Duration = Duration::from_secs(5);
/// A longer datagram, or more of them, are a bulk transfer, which fills its pages and needs its acknowledgements at once.
const MAX_DATAGRAM_BYTES: usize = 1000;
const MAX_WAITING_DATAGRAMS: usize = 32;
/// A server with this many links is a hub.
pub(super) const MIN_HUB_LINK_COUNT: usize = 32;
/// A hub's next commit waits for this multiple of the last one's duration, up to the maximum.
const HUB_PAUSE_FACTOR: u32 = 4;
const MAX_HUB_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct GroupCommit {
    hub_pause_end: Instant,
    /// When the recent commits would have ended at one in each interval.
    paid_until: Instant,
    /// The node's next timeout as of the last commit.
    timeout_at: Instant,
    waiting_count: usize,
    is_bulk_until: Instant,
}

impl GroupCommit {
    pub fn record_datagram(&mut self, now: Instant, byte_count: usize) {
        self.waiting_count += 1;
        if byte_count > MAX_DATAGRAM_BYTES || self.waiting_count > MAX_WAITING_DATAGRAMS {
            self.is_bulk_until = now + BURST;
        }
    }

    /// Returns until when a hub's datagrams and timers may wait for their commit, unless it is due.
    pub fn get_hub_deadline(&self, now: Instant) -> Option<Instant> {
        Some(self.hub_pause_end).filter(|&deadline| deadline > now)
    }

    pub fn start_hub_pause(&mut self, now: Instant, commit_duration: Duration) {
        self.hub_pause_end = now + (HUB_PAUSE_FACTOR * commit_duration).min(MAX_HUB_PAUSE);
    }

    /// Returns until when the commit of the recorded datagrams of broadband links may wait, unless it is due.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let deadline = (now + (self.paid_until - now).saturating_sub(BURST)).min(self.timeout_at);
        Some(deadline).filter(|&deadline| deadline > now && now >= self.is_bulk_until)
    }

    /// `has_writes` tells whether the datagrams had written anything.
    pub fn record_commit(&mut self, now: Instant, has_writes: bool, timeout_at: Instant) {
        if has_writes && self.waiting_count > 0 {
            self.paid_until = self.paid_until.clamp(now, now + BURST) + COMMIT_INTERVAL;
        }
        (self.waiting_count, self.timeout_at) = (0, timeout_at);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of commits, and the longest wait, for a minute of datagrams at `interval_s`.
    fn run_traffic(interval_s: f64, byte_count: usize) -> (usize, f64) {
        let (mut group, mut commit_count, mut max_wait_s) = (GroupCommit::default(), 0, 0.0_f64);
        let mut deadline = None;
        for index in 0..(60.0 / interval_s) as u32 {
            let now = Instant::default() + Duration::from_secs_f64(f64::from(index) * interval_s);
            let mut commit = |group: &mut GroupCommit, time| {
                group.record_commit(time, true, Instant::NEVER);
                commit_count += 1;
            };
            if let Some(time) = deadline.filter(|&time| time <= now) {
                commit(&mut group, time);
            }
            group.record_datagram(now, byte_count);
            deadline = group.get_deadline(now);
            match deadline {
                Some(time) => max_wait_s = max_wait_s.max((time - now).as_secs_f64()),
                None => commit(&mut group, now),
            }
        }
        (commit_count, max_wait_s)
    }

    #[test]
    fn hub_pauses_in_proportion_to_its_last_commit_up_to_a_limit() {
        let (mut group, now) = (GroupCommit::default(), Instant::default() + Duration::from_secs(1));
        assert_eq!(group.get_hub_deadline(now), None);
        for (commit_ms, expected_ms) in [(2, 8), (100, 400), (5000, 500)] {
            group.start_hub_pause(now, Duration::from_millis(commit_ms));
            let deadline = now + Duration::from_millis(expected_ms);
            assert_eq!([now, deadline].map(|time| group.get_hub_deadline(time)), [Some(deadline), None]);
        }
    }

    #[test]
    fn only_sustained_short_datagrams_wait_for_their_commit() {
        assert_eq!(run_traffic(0.5, 50), (120, 0.0));
        assert_eq!(run_traffic(0.0625, 1200), (960, 0.0));
        let (commit_count, max_wait_s) = run_traffic(0.0625, 50);
        assert!(commit_count <= 262 && max_wait_s <= 0.25, "{commit_count} commits, {max_wait_s} s");
    }
}
