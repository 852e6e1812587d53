//! How late messages arrive. They wait in the supplier's queue, so a node that falls behind cannot see that by itself.

use std::collections::BTreeMap;

use super::ReportPeer;
use crate::status::Lag;
use crate::time::Instant;

/// A delay is reported from the first value until it falls below the second.
const START_DELAY_S: f64 = 90.0;
const END_DELAY_S: f64 = 45.0;
/// The link is overloaded already, so a report is repeated only after a change by this factor, or after the longer interval.
const CHANGE_FACTOR: f64 = 1.5;
const MIN_INTERVAL_S: f64 = 30.0;
const MAX_INTERVAL_S: f64 = 300.0;

#[derive(Default)]
pub struct LagReports {
    received: BTreeMap<ReportPeer, Lag>,
    /// The delay that each peer believes, and when it was told.
    sent: BTreeMap<ReportPeer, (f64, Instant)>,
}

impl LagReports {
    /// Returns the last report of `peer`, if that says that this node is behind.
    pub fn get_lag(&self, peer: ReportPeer) -> Option<Lag> {
        self.received.get(&peer).copied().filter(|lag| lag.delay_s > 0)
    }

    /// Returns whether `peer` has been told that it is behind.
    pub fn has_sent_report(&self, peer: ReportPeer) -> bool {
        self.sent.contains_key(&peer)
    }

    pub fn handle_report(&mut self, peer: ReportPeer, lag: Lag) {
        self.received.insert(peer, lag);
    }

    pub fn end_session(&mut self, peer: ReportPeer) {
        self.received.remove(&peer);
        self.sent.remove(&peer);
    }

    /// Returns the report that is due for `peer`, which gets messages `delay_s` late.
    pub fn poll_report(
        &mut self,
        now: Instant,
        peer: ReportPeer,
        delay_s: f64,
        count_backlog: impl Fn() -> u64,
    ) -> Option<Lag> {
        let is_due = self.sent.get(&peer).map_or(delay_s >= START_DELAY_S, |&(sent_delay_s, sent_at)| {
            let is_similar =
                (sent_delay_s / CHANGE_FACTOR).max(END_DELAY_S) <= delay_s && delay_s <= sent_delay_s * CHANGE_FACTOR;
            now.get_seconds_since(sent_at) >= if is_similar { MAX_INTERVAL_S } else { MIN_INTERVAL_S }
        });
        if !is_due {
            return None;
        }
        if delay_s < END_DELAY_S {
            self.sent.remove(&peer);
            return Some(Lag::default());
        }
        self.sent.insert(peer, (delay_s, now));
        Some(Lag {
            delay_s: delay_s.min(Lag::MAX_VALUE.into()) as u32,
            message_count: count_backlog().min(Lag::MAX_VALUE.into()) as u32,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_reported_when_it_starts_changes_much_and_ends() {
        let mut reports = LagReports::default();
        for (time_s, delay_s, expected_s) in [
            (0.0, 80.0, None),
            (10.0, 100.0, Some(100)),
            (20.0, 200.0, None),
            (60.0, 140.0, None),
            (70.0, 200.0, Some(200)),
            (370.0, 210.0, Some(210)),
            (400.0, 40.0, Some(0)),
            (900.0, 80.0, None),
        ] {
            let report = reports.poll_report(
                Instant::default().add_seconds(time_s),
                ReportPeer::Link(crate::LinkId(0)),
                delay_s,
                || 5,
            );
            assert_eq!(report.map(|lag| lag.delay_s), expected_s, "time_s is {time_s}");
        }
    }
}
