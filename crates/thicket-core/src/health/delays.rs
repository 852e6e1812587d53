//! Whose messages wait at a relay that is not their supplier. [`Lag`](crate::status::Lag) and backlog reports go only away from
//! a tree's root, so they do not cover a message on its way to the root.

use std::collections::BTreeMap;

use super::ReportPeer;
use crate::time::Instant;
use crate::wire::health::Delays;

/// The messages that wait for a link are reported once that link has been behind for this long.
const START_DELAY_S: f64 = 180.0;
const SAMPLE_INTERVAL_S: f64 = 60.0;
/// A report is repeated after the first interval if it has a new destination or none, and else after the second.
const MIN_INTERVAL_S: f64 = 30.0;
const MAX_INTERVAL_S: f64 = 300.0;

#[derive(Default)]
pub struct DelayReports {
    received: BTreeMap<ReportPeer, Delays>,
    /// The report that each peer believes, or `None` if that is unknown, and when it was told.
    sent: BTreeMap<ReportPeer, (Option<Delays>, Instant)>,
    /// For each peer that is behind: the destinations that have waited for it since then, and when the next sample is due.
    sampled: BTreeMap<ReportPeer, (Delays, Instant)>,
    /// For each peer: the destinations of the messages that wait for it and are late already. No value is empty.
    late: BTreeMap<ReportPeer, Delays>,
}

impl DelayReports {
    pub fn is_idle(&self) -> bool {
        self.received.is_empty() && self.sent.is_empty() && self.sampled.is_empty() && self.late.is_empty()
    }

    pub fn list_received(&self) -> impl Iterator<Item = (ReportPeer, &Delays)> {
        self.received.iter().map(|(&peer, delays)| (peer, delays))
    }

    /// Returns the report that `peer` believes.
    pub fn get_sent(&self, peer: ReportPeer) -> Option<&Delays> {
        self.sent.get(&peer)?.0.as_ref()
    }

    pub fn handle_report(&mut self, peer: ReportPeer, delays: Delays) {
        self.received.insert(peer, delays);
        self.received.retain(|_, delays| !delays.is_empty());
    }

    pub fn end_session(&mut self, peer: ReportPeer) {
        self.received.remove(&peer);
        self.sent.remove(&peer);
        self.sampled.remove(&peer);
        self.late.remove(&peer);
    }

    /// Makes the next report to `peer` due, whatever it says, if the last one had a destination.
    pub fn repeat_report(&mut self, peer: ReportPeer) {
        self.sent.entry(peer).and_modify(|(sent, _)| *sent = None);
    }

    /// A sample may cover only the first waiting messages, so its destinations stay until `peer` is no longer behind, or a
    /// sample is empty.
    pub fn update_sample(&mut self, now: Instant, peer: ReportPeer, is_behind: bool, sample: impl FnOnce() -> Delays) {
        if !is_behind {
            self.sampled.remove(&peer);
            return;
        }
        let (delays, due_at) = self.sampled.entry(peer).or_insert((Delays::default(), now.add_seconds(START_DELAY_S)));
        if now >= *due_at {
            let sample = sample();
            if sample.is_empty() {
                *delays = Delays::default();
            }
            delays.extend(sample.iter());
            *due_at = now.add_seconds(SAMPLE_INTERVAL_S);
        }
    }

    /// These are reported at once, since the message may have spent its time at earlier relays.
    pub fn set_late_messages(&mut self, peer: ReportPeer, delays: Delays) {
        match delays.is_empty() {
            true => self.late.remove(&peer),
            false => self.late.insert(peer, delays),
        };
    }

    /// Returns the destinations of the messages that wait at this node for `peer`.
    pub fn get_sample(&self, peer: ReportPeer) -> Delays {
        let mut delays = self.sampled.get(&peer).map(|(delays, _)| delays.clone()).unwrap_or_default();
        delays.extend(self.late.get(&peer).into_iter().flat_map(Delays::iter));
        delays
    }

    /// Returns whether `delays` is due as a report for `peer`, and then records it as sent.
    pub fn poll_report(&mut self, now: Instant, peer: ReportPeer, delays: &Delays) -> bool {
        let is_due = self.sent.get(&peer).map_or(!delays.is_empty(), |(sent, sent_at)| {
            let is_covered = !delays.is_empty() && sent.as_ref().is_some_and(|sent| sent.covers(delays));
            sent.as_ref() != Some(delays)
                && now.get_seconds_since(*sent_at) >= if is_covered { MAX_INTERVAL_S } else { MIN_INTERVAL_S }
        });
        if is_due && delays.is_empty() {
            self.sent.remove(&peer);
        } else if is_due {
            self.sent.insert(peer, (Some(delays.clone()), now));
        }
        is_due
    }
}
