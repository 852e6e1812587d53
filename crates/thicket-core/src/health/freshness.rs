//! The time as of which a node is up to date.
//!
//! A link that fails while it is idle delays messages without any report, until its next probe. So a node claims nothing beyond
//! what it has heard. Each neighbour gives it a bound on the silence of the links on that neighbour's side. The bound holds as of
//! the neighbour's last frame, and changes rarely, so a steady federation sends no record and any silence ages the claim.

use std::collections::BTreeMap;

use super::ReportPeer;
use crate::time::Instant;
use crate::wire::health::SilenceLevels;

/// The bound of level 0, which needs no report, and the factor from each level to the next.
const BASE_BOUND_S: f64 = 600.0;
const LEVEL_FACTOR: f64 = 1.5;
/// A bound includes this time for the report of a higher one, or of messages that wait, to arrive.
const REPORT_DELAY_S: f64 = 240.0;
/// A link keeps its level until its silence has stayed below half of that for this many times the bound.
const HOLD_FACTOR: f64 = 3.0;
/// A neighbour that has left the trees counts for this long, until the servers beyond it are listed as unreachable.
const DEPARTURE_DELAY_S: f64 = 300.0;
/// A report with no higher level follows the previous one after this time.
const LOWERING_INTERVAL_S: f64 = 300.0;

fn get_bound_s(level: u32) -> f64 {
    BASE_BOUND_S * LEVEL_FACTOR.powi(level as i32)
}

fn find_level(silence_s: f64) -> u32 {
    (0..SilenceLevels::MAX)
        .find(|&level| silence_s + REPORT_DELAY_S <= get_bound_s(level))
        .unwrap_or(SilenceLevels::MAX)
}

/// A neighbour in any tree.
#[derive(Clone, Copy)]
pub struct Supplier {
    pub peer: ReportPeer,
    /// The time since its last frame.
    pub silence_s: f64,
    pub is_parent: bool,
    /// Whether it is a neighbour, and whether it is the parent, in the one tree that carries the reports. That has no cycle, so a
    /// report cannot sustain itself.
    pub is_reporter: bool,
    pub is_upstream_reporter: bool,
}

/// The last sample of a supplier.
struct Entry {
    supplier: Supplier,
    received: SilenceLevels,
    link_level: u32,
    sampled_at: Instant,
}

/// The ages of a claim to be up to date, when it was made.
#[derive(Clone, Copy)]
struct Claim {
    made_at: Instant,
    ages_s: [f64; 2],
}

#[derive(Default)]
pub struct Freshness {
    received: BTreeMap<ReportPeer, SilenceLevels>,
    /// The report that each peer believes, or `None` if that is unknown, and when it was told.
    sent: BTreeMap<ReportPeer, (Option<SilenceLevels>, Instant)>,
    /// The level of each supplier's own link, if it is not 0, and until when it is kept.
    link_levels: BTreeMap<ReportPeer, (u32, Instant)>,
    entries: BTreeMap<ReportPeer, Entry>,
    claim: Option<Claim>,
}

impl Freshness {
    pub fn handle_report(&mut self, peer: ReportPeer, levels: SilenceLevels) {
        self.received.insert(peer, levels);
    }

    pub fn end_session(&mut self, peer: ReportPeer) {
        self.received.remove(&peer);
        self.sent.remove(&peer);
    }

    /// Makes the next report to `peer` due, whatever it says, if it has had one.
    pub fn repeat_report(&mut self, peer: ReportPeer) {
        self.sent.entry(peer).and_modify(|(sent, _)| *sent = None);
    }

    /// Returns the age of the last claim for the links toward the roots, and for all links.
    pub fn get_ages_s(&self, now: Instant) -> Option<[f64; 2]> {
        self.claim.map(|claim| claim.ages_s.map(|age_s| age_s + now.get_seconds_since(claim.made_at)))
    }

    /// Call it periodically. `is_complete` says that the node is connected and knows of no missing message.
    pub fn record_silences(&mut self, now: Instant, suppliers: &[Supplier], is_complete: bool) {
        self.entries.retain(|_, entry| now.get_seconds_since(entry.sampled_at) < DEPARTURE_DELAY_S);
        self.link_levels.retain(|_, (_, held_until)| now < *held_until);
        for &supplier @ Supplier { peer, silence_s, .. } in suppliers {
            let level = self.link_levels.get(&peer).map_or(0, |&(level, _)| level).max(find_level(silence_s));
            if level > 0 && find_level(2.0 * silence_s) >= level {
                self.link_levels.insert(peer, (level, now.add_seconds(HOLD_FACTOR * get_bound_s(level))));
            }
            let mut received = self.received.get(&peer).copied().filter(|_| supplier.is_reporter).unwrap_or_default();
            received.upstream *= u32::from(supplier.is_upstream_reporter);
            self.entries.insert(peer, Entry { supplier, received, link_level: level, sampled_at: now });
        }
        if is_complete {
            let mut ages_s = [BASE_BOUND_S; 2];
            for Entry { supplier, received, .. } in self.entries.values() {
                if supplier.is_parent {
                    ages_s[0] = ages_s[0].max(supplier.silence_s + get_bound_s(received.upstream));
                }
                ages_s[1] = ages_s[1].max(supplier.silence_s + get_bound_s(received.all));
            }
            let previous_s = self.get_ages_s(now).unwrap_or(ages_s);
            self.claim = Some(Claim { made_at: now, ages_s: [0, 1].map(|index| ages_s[index].min(previous_s[index])) });
        }
    }

    /// Returns the report that is due for `peer`, and records it as sent.
    pub fn poll_report(&mut self, now: Instant, peer: ReportPeer, is_child: bool) -> Option<SilenceLevels> {
        let mut levels = SilenceLevels::default();
        for &Entry { supplier, received, link_level, .. } in self.entries.values() {
            if supplier.peer != peer {
                let upstream = if is_child && supplier.is_parent { link_level.max(received.upstream) } else { 0 };
                levels = SilenceLevels {
                    upstream: levels.upstream.max(upstream),
                    all: levels.all.max(link_level).max(received.all),
                };
            }
        }
        let is_due = self.sent.get(&peer).map_or(levels != SilenceLevels::default(), |&(sent, sent_at)| {
            let has_risen = sent.is_none_or(|sent| levels.upstream > sent.upstream || levels.all > sent.all);
            has_risen || sent != Some(levels) && now.get_seconds_since(sent_at) >= LOWERING_INTERVAL_S
        });
        is_due.then(|| {
            self.sent.insert(peer, (Some(levels), now));
            levels
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::LinkId;

    #[test]
    fn rarely_probed_link_is_reported_ahead_of_its_silence_and_then_no_more() {
        let (mut freshness, mut bound_s, mut report_times_s) = (Freshness::default(), BASE_BOUND_S, Vec::new());
        let [peer, child] = [0, 1].map(|index| ReportPeer::Link(LinkId(index)));
        for time_s in (0..60_000).step_by(10) {
            // The link is probed every 2,000 s, and later has traffic.
            let silence_s = if time_s < 40_000 { f64::from(time_s % 2000) } else { 0.0 };
            let suppliers =
                [Supplier { peer, silence_s, is_parent: true, is_reporter: true, is_upstream_reporter: true }];
            let now = Instant::default().add_seconds(time_s.into());
            freshness.record_silences(now, &suppliers, true);
            if let Some(levels) = freshness.poll_report(now, child, true) {
                bound_s = get_bound_s(levels.upstream);
                report_times_s.push(time_s);
            }
            assert!(silence_s + REPORT_DELAY_S <= bound_s, "time_s={time_s}");
            assert_eq!(freshness.poll_report(now, peer, false), None);
        }
        assert_eq!(
            (&report_times_s[..4], report_times_s.len(), bound_s),
            (&[370, 670, 1120, 1790][..], 5, BASE_BOUND_S)
        );
    }
}
