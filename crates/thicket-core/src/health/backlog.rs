//! How much catch-up waits for a node at its suppliers. A node does not know that a message exists until a later one, or
//! the length of its log, has arrived.

use std::collections::BTreeMap;

use super::ReportPeer;
use crate::time::Instant;
use crate::wire::health::Backlog;

/// A node's own backlog for a peer is reported once it has lasted this long. Most changes of parent leave a shorter one.
pub const BACKLOG_DELAY_S: f64 = 15.0;
/// A report is repeated after the first interval if a count has risen or the total has halved, and after the second if
/// anything has changed.
const MIN_INTERVAL_S: f64 = 30.0;
const MAX_INTERVAL_S: f64 = 300.0;

#[derive(Default)]
pub struct BacklogReports {
    received: BTreeMap<ReportPeer, Backlog>,
    /// The backlog that each peer believes, and when it was told.
    sent: BTreeMap<ReportPeer, (Backlog, Instant)>,
    /// Since when this node has had catch-up for each peer.
    started_at: BTreeMap<ReportPeer, Instant>,
}

/// Rounds `count` up to three significant bits, so that a slow rise needs few reports.
fn round_count(count: u32) -> u32 {
    count.checked_next_multiple_of(1 << count.checked_ilog2().unwrap_or(0).saturating_sub(2)).unwrap_or(count)
}

/// Rounds `count` up to a power of 4, for a link on which each report takes minutes of the rate that an allowance leaves.
pub fn round_paced_count(count: u32) -> u32 {
    if count == 0 { 0 } else { 4u32.saturating_pow((count - 1).checked_ilog(4).unwrap_or(0) + 1) }
}

impl BacklogReports {
    /// Returns the number of unannounced messages that `peer` was last told.
    pub fn get_sent_count(&self, peer: ReportPeer) -> u32 {
        self.sent.get(&peer).map_or(0, |(backlog, _)| backlog.unannounced_count)
    }

    pub fn list_received(&self) -> impl Iterator<Item = (ReportPeer, &Backlog)> {
        self.received.iter().map(|(&peer, backlog)| (peer, backlog))
    }

    /// Returns how much of `tree` waits at `peer`, or before it.
    pub fn get_tree_count(&self, peer: ReportPeer, tree: usize) -> u32 {
        self.received.get(&peer).and_then(|backlog| backlog.tree_counts.get(&tree)).copied().unwrap_or(0)
    }

    pub fn handle_report(&mut self, peer: ReportPeer, backlog: Backlog) {
        self.received.insert(peer, backlog);
        self.received.retain(|_, backlog| backlog.count_total() > 0);
    }

    pub fn end_session(&mut self, peer: ReportPeer) {
        self.received.remove(&peer);
        self.sent.remove(&peer);
        self.started_at.remove(&peer);
    }

    /// Makes the next report to `peer` due, whatever it says, if the last one had a backlog.
    pub fn repeat_report(&mut self, peer: ReportPeer) {
        self.sent.entry(peer).and_modify(|(sent, _)| sent.unannounced_count = u32::MAX);
    }

    /// Returns the report that is due for `peer`. `stored` waits at this node, and `inherited` at its parents.
    pub fn poll_report(
        &mut self,
        now: Instant,
        peer: ReportPeer,
        stored: Backlog,
        inherited: Backlog,
    ) -> Option<Backlog> {
        let mut backlog = inherited;
        if stored.count_total() == 0 {
            self.started_at.remove(&peer);
        } else if now.get_seconds_since(*self.started_at.entry(peer).or_insert(now)) >= BACKLOG_DELAY_S
            || self.sent.contains_key(&peer)
        {
            backlog.add_counts(&stored, round_count);
        }
        let is_due = self.sent.get(&peer).map_or(backlog.count_total() > 0, |(sent, sent_at)| {
            let is_similar = !backlog.exceeds(sent) && 2 * backlog.count_total() > sent.count_total();
            backlog != *sent
                && now.get_seconds_since(*sent_at) >= if is_similar { MAX_INTERVAL_S } else { MIN_INTERVAL_S }
        });
        if !is_due {
            return None;
        }
        self.sent.insert(peer, (backlog.clone(), now));
        self.sent.retain(|_, (sent, _)| sent.count_total() > 0);
        Some(backlog)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backlog_is_reported_when_it_lasts_rises_halves_and_ends() {
        let mut reports = BacklogReports::default();
        for (time_s, count, expected) in [
            (0.0, 5, None),
            (10.0, 0, None),
            (20.0, 90, None),
            (40.0, 90, Some(96)),
            (80.0, 95, None),
            (90.0, 97, Some(112)),
            (130.0, 60, None),
            (140.0, 40, Some(40)),
            (150.0, 0, None),
            (170.0, 0, Some(0)),
            (900.0, 0, None),
        ] {
            let (now, peer) = (Instant::default().add_seconds(time_s), ReportPeer::Link(crate::LinkId(0)));
            let stored = Backlog { unannounced_count: count, ..Backlog::default() };
            let report = reports.poll_report(now, peer, stored, Backlog::default());
            assert_eq!(report.map(|backlog| backlog.unannounced_count), expected, "time_s is {time_s}");
        }
    }
}
