//! The time as of which a node is up to date.
//!
//! A link that fails while it is idle delays messages without any report, until its next probe. So a node claims nothing beyond
//! what it has heard. Each neighbour gives it a bound on the age of what that neighbour has heard of its own side, which holds as of
//! the neighbour's last frame. Each hop adds a bound on the silence of its link, and so has that long to pass on a higher bound.
//! The bounds change rarely, so a steady federation sends no record and any silence ages the claim.

use std::collections::{BTreeMap, BTreeSet};

use super::ReportPeer;
use super::claims::{Claims, DELIVERY_DELAY_S};
use crate::message::ServerId;
use crate::time::Instant;
use crate::wire::health::SilenceReport;

/// The lowest bound on a link's silence, and the factor from each to the next.
const MIN_LINK_MINUTES: u32 = 1;
const LINK_BOUND_FACTOR: f64 = 1.5;
/// A link's bound rises this long before its silence reaches it. That covers the time until the next sample.
const REPORT_DELAY_S: f64 = 20.0;
/// For as long as a new bound of at least these minutes, it also has to cover this multiple of the silence. The jitter of a link's probes
/// would otherwise raise it again hours later.
const MIN_JITTER_MINUTES: u32 = 8;
const JITTER_FACTOR: f64 = 1.25;
/// A link keeps its bound until its silence has stayed below half of that for this many times the bound, and at least for the minimum.
const HOLD_FACTOR: f64 = 3.0;
const MIN_HOLD_S: f64 = 900.0;
/// Random loss would make a bound rise and fall for ever. So without messages, that minimum grows by this factor whenever a bound
/// returns, up to this many times. A link forgets that this long after its last hold.
const RELAPSE_FACTOR: f64 = 4.0;
const MAX_RELAPSE_COUNT: i32 = 2;
const RELAPSE_MEMORY_S: f64 = 4.0 * 3600.0;
/// The servers beyond a link with a higher bound are rarely heard.
const MAX_FREQUENT_MINUTES: u32 = 20;
/// A neighbour that has left the trees counts for this long, until the servers beyond it are listed as unreachable.
const DEPARTURE_DELAY_S: f64 = 300.0;
/// After this long without a sample the process was paused, and the frames that it then reads can be as old. It claims nothing for the second time.
const MIN_PAUSE_S: f64 = 60.0;
const RESUMPTION_DELAY_S: f64 = 120.0;
/// A lower bound is reported only after this time, and if it is below this share of the previous one.
const LOWERING_INTERVAL_S: f64 = 300.0;
const LOWERING_SHARE: f64 = 0.75;

fn find_link_minutes(silence_s: f64) -> u32 {
    let mut bounds = std::iter::successors(Some(MIN_LINK_MINUTES), |&minutes| {
        (minutes < SilenceReport::MAX_MINUTES).then(|| (LINK_BOUND_FACTOR * f64::from(minutes)).ceil() as u32)
    });
    let is_sufficient = |&minutes: &u32| silence_s + REPORT_DELAY_S <= 60.0 * f64::from(minutes);
    bounds.find(is_sufficient).unwrap_or(SilenceReport::MAX_MINUTES)
}

/// A neighbour in any tree.
#[derive(Clone, Copy)]
pub struct Supplier {
    pub peer: ReportPeer,
    /// An upper bound of the time since it sent the last frame that has arrived.
    pub silence_s: f64,
    /// Whether it is the parent in some tree.
    pub is_parent: bool,
    /// Its role in the one tree that carries the reports. That has no cycle, so a report cannot sustain itself.
    pub role: Option<Role>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Parent,
    Child,
}

#[derive(Clone, Copy, Default)]
struct LinkBound {
    minutes: u32,
    raised_at: Instant,
    held_until: Instant,
    /// The bound whose hold has ended last, until the link needs it again.
    expired_minutes: Option<u32>,
    relapse_count: i32,
}

/// What a node knows of the servers on the side of one supplier.
struct Side {
    supplier: Supplier,
    sampled_at: Instant,
    link_minutes: u32,
    /// The servers below the supplier in any tree, if its link is rarely heard.
    rare_descendants: Vec<ServerId>,
    /// The supplier's report when it last had a role, and that time.
    report: SilenceReport,
    reported_at: Instant,
}

/// A server that is, or has just been, outside the tree without counting as unreachable.
#[derive(Clone, Copy)]
struct Detachment {
    started_at: Instant,
    sampled_at: Instant,
    /// The bound for all links at its start.
    all_minutes: u32,
}

impl Detachment {
    fn get_duration_s(&self) -> f64 {
        self.sampled_at.get_seconds_since(self.started_at)
    }
}

#[derive(Default)]
pub struct Freshness {
    received: BTreeMap<ReportPeer, SilenceReport>,
    /// The report that each peer believes, or `None` if that is unknown, and when it was told.
    sent: BTreeMap<ReportPeer, (Option<SilenceReport>, Instant)>,
    /// The reports that wait for the next frame to their peer.
    due: BTreeMap<ReportPeer, SilenceReport>,
    /// The bound of each supplier's own link, if it is not the lowest.
    link_bounds: BTreeMap<ReportPeer, LinkBound>,
    sides: BTreeMap<ReportPeer, Side>,
    /// Whether this node has no bound for some servers, as before its parent's report. A child need not report, since it may be a leaf.
    is_unbounded: bool,
    /// Since when it has waited for that report.
    awaited_at: Option<Instant>,
    pub sent_count: u64,
    detachments: BTreeMap<ServerId, Detachment>,
    /// The monotonic clock and the wall clock's minute at the last sample.
    sampled_at: Option<(Instant, u32)>,
    resumed_at: Option<Instant>,
    /// When this node last saw a live message.
    pub traffic_at: Option<Instant>,
    pub claims: Claims,
}

impl Freshness {
    pub fn handle_report(&mut self, peer: ReportPeer, report: SilenceReport) {
        self.received.insert(peer, report);
    }

    pub fn end_session(&mut self, peer: ReportPeer) {
        self.received.remove(&peer);
        self.sent.remove(&peer);
        self.due.remove(&peer);
    }

    /// Makes the next report to `peer` due, whatever it says.
    pub fn repeat_report(&mut self, peer: ReportPeer) {
        self.sent.entry(peer).and_modify(|(sent, _)| *sent = None);
    }

    /// Describes each supplier for the protocol log.
    pub fn describe_sides(&self) -> String {
        let describe = |side: &Side| {
            let Side { supplier: Supplier { peer, silence_s, .. }, link_minutes, report, .. } = side;
            format!("[{peer:?} silence_s={silence_s:.0} minutes={link_minutes}+{}] ", report.all_minutes)
        };
        self.sides.values().map(describe).collect()
    }

    /// Returns the servers that `server`, this one, rarely hears of, or `None` if that can be any.
    pub fn list_rarely_heard(&self, server: ServerId) -> Option<BTreeSet<ServerId>> {
        self.combine_sides(|_| true).rare_servers.filter(|servers| !servers.contains(&server))
    }

    fn update_link_bound(&mut self, now: Instant, &Supplier { peer, silence_s, .. }: &Supplier) -> u32 {
        let mut bound = self.link_bounds.get(&peer).copied().unwrap_or_default();
        if bound.minutes > 0 && now >= bound.held_until {
            bound.expired_minutes = Some(std::mem::take(&mut bound.minutes));
        }
        let is_new = bound.minutes >= MIN_JITTER_MINUTES
            && now.get_seconds_since(bound.raised_at) < 60.0 * f64::from(bound.minutes);
        let minutes = find_link_minutes(silence_s * if is_new { JITTER_FACTOR } else { 1.0 });
        if minutes > bound.minutes {
            (bound.minutes, bound.raised_at) = (minutes, now);
        }
        if bound.minutes > MIN_LINK_MINUTES && find_link_minutes(2.0 * silence_s) >= bound.minutes {
            let has_relapsed = bound.expired_minutes.take_if(|minutes| *minutes <= bound.minutes).is_some();
            let is_idle = self.traffic_at.is_none_or(|time| now.get_seconds_since(time) >= MIN_HOLD_S);
            bound.relapse_count =
                if is_idle { MAX_RELAPSE_COUNT.min(bound.relapse_count + i32::from(has_relapsed)) } else { 0 };
            let min_hold_s = MIN_HOLD_S * RELAPSE_FACTOR.powi(bound.relapse_count);
            bound.held_until = now.add_seconds(min_hold_s.max(HOLD_FACTOR * 60.0 * f64::from(bound.minutes)));
            self.link_bounds.insert(peer, bound);
        }
        bound.minutes
    }

    /// Call it before [`Self::record_silences`]. The monotonic clock stands still while the machine is suspended, which only `minute`,
    /// the wall clock, shows.
    pub fn record_clocks(&mut self, now: Instant, minute: u32) {
        let previous = self.sampled_at.replace((now, minute)).filter(|&(_, minute)| minute > 0);
        let Some((previous_at, previous_minute)) = previous else { return };
        let elapsed_s = now.get_seconds_since(previous_at);
        let suspended_s = 60.0 * f64::from(minute.saturating_sub(previous_minute)) - elapsed_s;
        if suspended_s > MIN_PAUSE_S {
            self.claims.record_suspension(suspended_s + 60.0);
        }
        if elapsed_s.max(suspended_s) > MIN_PAUSE_S {
            self.resumed_at = Some(now);
        }
    }

    /// Call it periodically. `list_descendants` returns the servers below a peer in any tree.
    pub fn record_silences(
        &mut self,
        now: Instant,
        suppliers: &[Supplier],
        list_descendants: impl Fn(ReportPeer) -> Vec<ServerId>,
    ) {
        let is_recent = |time| now.get_seconds_since(time) < DEPARTURE_DELAY_S;
        self.sides.retain(|_, side| is_recent(side.sampled_at));
        self.link_bounds.retain(|_, bound| now.get_seconds_since(bound.held_until) < RELAPSE_MEMORY_S);
        self.is_unbounded = self.resumed_at.is_some_and(|time| now.get_seconds_since(time) < RESUMPTION_DELAY_S);
        for mut supplier @ Supplier { peer, role, .. } in suppliers.iter().copied() {
            let fits_role = |report: &&SilenceReport| {
                role.is_some_and(|role| (role == Role::Parent) == report.upstream_minutes.is_some())
            };
            let received = self.received.get(&peer).filter(fits_role);
            let awaits_parent = received.is_none() && role == Some(Role::Parent);
            self.is_unbounded |= awaits_parent;
            // A parent's frames renew nothing before its report.
            if awaits_parent {
                supplier.silence_s += now.get_seconds_since(*self.awaited_at.get_or_insert(now));
            }
            let previous = self.sides.remove(&peer).filter(|side| is_recent(side.reported_at));
            let (report, reported_at) = match (received, previous) {
                (Some(report), _) => (report.clone(), now),
                (None, Some(side)) => (side.report, side.reported_at),
                (None, None) => (SilenceReport::default(), now),
            };
            let link_minutes = self.update_link_bound(now, &supplier);
            let rare_descendants =
                if link_minutes > MAX_FREQUENT_MINUTES { list_descendants(peer) } else { Vec::new() };
            let side = Side { supplier, sampled_at: now, link_minutes, rare_descendants, report, reported_at };
            self.sides.insert(peer, side);
        }
        self.awaited_at.take_if(|_| !self.is_unbounded);
    }

    /// Call it after [`Self::record_silences`], with the servers that are outside the tree and do not count as unreachable. No link covers
    /// those, so the bound stands still at the time at which each has left. It still counts after a return, until the messages
    /// of that period are due. `is_starting` says that there was no bound before.
    pub fn record_detached_servers(
        &mut self,
        now: Instant,
        servers: &[ServerId],
        is_unreachable: impl Fn(ServerId) -> bool,
        is_starting: bool,
    ) {
        self.detachments.retain(|&server, detachment| {
            now.get_seconds_since(detachment.sampled_at) < DELIVERY_DELAY_S && !is_unreachable(server)
        });
        let all_minutes = if servers.is_empty() { 0 } else { self.combine_sides(|_| true).all_minutes };
        for &server in servers {
            let detachment = Detachment { started_at: now, sampled_at: now, all_minutes };
            self.detachments.entry(server).or_insert(detachment).sampled_at = now;
        }
        self.is_unbounded |= is_starting;
    }

    /// Call it after [`Self::record_detached_servers`]. `is_complete` says that this node, `server`, is connected and knows of no missing message.
    pub fn update_claims(&mut self, now: Instant, server: ServerId, is_complete: bool) {
        self.claims.update_times(now, (is_complete && !self.is_unbounded).then(|| self.bound_ages_s(server)));
    }

    /// Returns the ages that the bounds allow for the links toward the roots, and for all links.
    fn bound_ages_s(&self, server: ServerId) -> [f64; 2] {
        let mut ages_s = [DELIVERY_DELAY_S; 2];
        for Side { supplier, report, .. } in self.sides.values() {
            let get_age_s = |minutes| DELIVERY_DELAY_S + supplier.silence_s + 60.0 * f64::from(minutes);
            ages_s[1] = ages_s[1].max(get_age_s(report.all_minutes));
            if supplier.is_parent {
                ages_s[0] = ages_s[0].max(get_age_s(report.upstream_minutes.unwrap_or(0)));
            }
            // A rarely heard link is above this server in a tree that carries no reports.
            if report.rare_servers.as_ref().is_some_and(|servers| servers.contains(&server)) {
                ages_s[0] = ages_s[0].max(get_age_s(report.all_minutes));
            }
        }
        for detachment in self.detachments.values() {
            let age_s = DELIVERY_DELAY_S + detachment.get_duration_s() + 60.0 * f64::from(detachment.all_minutes);
            ages_s[1] = ages_s[1].max(age_s);
        }
        ages_s
    }

    /// Returns a child's report of the sides that satisfy `is_included`.
    fn combine_sides(&self, is_included: impl Fn(&Side) -> bool) -> SilenceReport {
        let mut combined = SilenceReport { upstream_minutes: Some(0), ..SilenceReport::default() };
        for Side { supplier, link_minutes, rare_descendants, report, .. } in
            self.sides.values().filter(|side| is_included(side))
        {
            let add_link = |minutes: u32| (minutes + link_minutes).min(SilenceReport::MAX_MINUTES);
            combined.all_minutes = combined.all_minutes.max(add_link(report.all_minutes));
            if supplier.is_parent {
                let upstream_minutes = add_link(report.upstream_minutes.unwrap_or(0));
                combined.upstream_minutes = combined.upstream_minutes.max(Some(upstream_minutes));
            }
            let is_rare_parent = supplier.is_parent && *link_minutes > MAX_FREQUENT_MINUTES;
            let sets = combined.rare_servers.zip(report.rare_servers.as_ref()).filter(|_| !is_rare_parent);
            combined.rare_servers = sets
                .map(|(servers, reported)| servers.iter().chain(reported).chain(rare_descendants).copied().collect())
                .filter(|servers: &BTreeSet<_>| servers.len() <= SilenceReport::MAX_SERVER_COUNT);
        }
        combined
    }

    /// Decides whether a report is due for `peer`, which is this node's `Parent` or else a child. Returns `true` if the peer can claim
    /// nothing before it has that report. Any other can wait for the next frame, since only a frame renews the previous one.
    pub fn review_report(&mut self, now: Instant, peer: ReportPeer, is_parent: bool) -> bool {
        // Only reports from below go up, so that a former parent's cannot return to it.
        let is_below = |side: &Side| {
            side.report.upstream_minutes.is_none() && (side.supplier.role.is_some() || !side.supplier.is_parent)
        };
        let mut report = self.combine_sides(|side| side.supplier.peer != peer && (!is_parent || is_below(side)));
        report.upstream_minutes = report.upstream_minutes.filter(|_| !is_parent);
        // A parent either lists a detached server, or has it as one too.
        for detachment in self.detachments.values().filter(|_| !is_parent) {
            let minutes = detachment.all_minutes + find_link_minutes(detachment.get_duration_s());
            report.all_minutes = report.all_minutes.max(minutes.min(SilenceReport::MAX_MINUTES));
        }
        let sent = self.sent.get(&peer).and_then(|(sent, sent_at)| Some((sent.as_ref()?, *sent_at)));
        let sent = sent.filter(|(sent, _)| sent.upstream_minutes.is_none() == is_parent);
        let is_due = match sent {
            Some((sent, sent_at)) => {
                report = damp_report(sent, report, now.get_seconds_since(sent_at) >= LOWERING_INTERVAL_S);
                report != *sent
            }
            None if is_parent => report != SilenceReport::default(),
            None => !self.is_unbounded,
        };
        let is_first = sent.is_none();
        match is_due {
            true => self.due.insert(peer, report),
            false => self.due.remove(&peer),
        };
        is_due && is_first
    }

    /// Returns the report that is due for `peer`, and records it as sent.
    pub fn take_report(&mut self, now: Instant, peer: ReportPeer) -> Option<SilenceReport> {
        let report = self.due.remove(&peer)?;
        self.sent.insert(peer, (Some(report.clone()), now));
        self.sent_count += 1;
        Some(report)
    }
}

/// Returns a report that covers `current`, and differs from `sent` only where that is too low or, if `may_lower`, far too high.
fn damp_report(sent: &SilenceReport, current: SilenceReport, may_lower: bool) -> SilenceReport {
    let damp_bound = |(sent, current): (u32, u32)| {
        if may_lower && f64::from(current) < LOWERING_SHARE * f64::from(sent) { current } else { sent.max(current) }
    };
    let is_covered = match (&sent.rare_servers, &current.rare_servers) {
        (None, _) => true,
        (Some(sent), current) => current.as_ref().is_some_and(|current| sent.is_superset(current)),
    };
    SilenceReport {
        upstream_minutes: sent.upstream_minutes.zip(current.upstream_minutes).map(damp_bound),
        all_minutes: damp_bound((sent.all_minutes, current.all_minutes)),
        rare_servers: if is_covered && !may_lower { sent.rare_servers.clone() } else { current.rare_servers },
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::LinkId;

    const PEER: ReportPeer = ReportPeer::Link(LinkId(0));
    const OTHER: ReportPeer = ReportPeer::Link(LinkId(1));

    #[test]
    fn rarely_probed_link_is_reported_ahead_of_its_silence_and_then_no_more() {
        let (mut freshness, mut report, mut report_times_s) =
            (Freshness::default(), SilenceReport::default(), Vec::new());
        for time_s in (0..60_000).step_by(10) {
            // The link is probed every 2,000 s, and later has traffic.
            let silence_s = if time_s < 40_000 { f64::from(time_s % 2000) } else { 0.0 };
            let supplier = Supplier { peer: PEER, silence_s, is_parent: false, role: Some(Role::Child) };
            let now = Instant::default().add_seconds(time_s.into());
            freshness.record_silences(now, &[supplier], |_| vec![ServerId(7)]);
            freshness.review_report(now, OTHER, true);
            if let Some(due) = freshness.take_report(now, OTHER) {
                report = due;
                report_times_s.push(time_s);
            }
            assert!(silence_s + REPORT_DELAY_S <= 60.0 * f64::from(report.all_minutes), "time_s={time_s}");
            assert!(!(2000..40_000).contains(&time_s) || report.rare_servers == Some([ServerId(7)].into()));
        }
        assert_eq!(report_times_s[..9], [0, 50, 110, 170, 290, 370, 570, 850, 1290]);
        assert_eq!((report_times_s.len(), report), (11, SilenceReport { all_minutes: 1, ..SilenceReport::default() }));
    }

    #[test]
    fn bound_that_keeps_returning_stops_falling_unless_there_is_traffic() {
        for (has_traffic, expected_count) in [(false, 0), (true, 18)] {
            let (mut freshness, mut minutes, mut fall_count) = (Freshness::default(), 0, 0);
            for time_s in (0..48_000).step_by(10) {
                let silence_s = if time_s % 2000 == 0 { 150.0 } else { 0.0 };
                let now = Instant::default().add_seconds(time_s.into());
                freshness.traffic_at = has_traffic.then_some(now);
                let supplier = Supplier { peer: PEER, silence_s, is_parent: false, role: Some(Role::Child) };
                let previous = std::mem::replace(&mut minutes, freshness.update_link_bound(now, &supplier));
                fall_count += u32::from(minutes < previous && time_s >= 12_000);
            }
            assert_eq!(fall_count, expected_count, "has_traffic={has_traffic}");
        }
    }

    #[test]
    fn pause_or_suspension_ages_the_claim_and_delays_its_renewal() {
        let supplier = Supplier { peer: PEER, silence_s: 0.0, is_parent: false, role: Some(Role::Child) };
        for (resumed_s, age_s) in [(1800.0, 2160.0), (10.0, 2220.0)] {
            let mut freshness = Freshness::default();
            let elapsed_times_s = (0..=450).step_by(50).map(f64::from);
            let resumed =
                Vec::from_iter(elapsed_times_s.map(|elapsed_s| (resumed_s + elapsed_s, 31, age_s + elapsed_s)));
            for (time_s, minute, expected_s) in
                [&[(0.0, 1, 360.0)], &resumed[..], &[(resumed_s + 500.0, 32, 360.0)]].concat()
            {
                let now = Instant::default().add_seconds(time_s);
                freshness.record_clocks(now, minute);
                freshness.record_silences(now, &[supplier], |_| Vec::new());
                freshness.update_claims(now, ServerId(0), true);
                assert_eq!(freshness.claims.get_ages_s(now), [Some(expected_s); 2], "time_s={time_s}");
            }
        }
    }

    #[test]
    fn parent_must_report_before_a_claim_and_its_bound_grows_by_that_of_its_link() {
        let (mut freshness, now) = (Freshness::default(), Instant::default());
        let supplier = Supplier { peer: PEER, silence_s: 100.0, is_parent: true, role: Some(Role::Parent) };
        let sample = |freshness: &mut Freshness| {
            freshness.record_silences(now, &[supplier], |_| Vec::new());
            freshness.update_claims(now, ServerId(0), true);
            freshness.review_report(now, OTHER, false);
            (freshness.claims.get_ages_s(now), freshness.take_report(now, OTHER))
        };
        let build_report =
            |minutes, all_minutes| SilenceReport { upstream_minutes: Some(minutes), all_minutes, ..Default::default() };
        assert_eq!(sample(&mut freshness), ([None; 2], None));
        freshness.handle_report(PEER, build_report(2, 10));
        assert_eq!(sample(&mut freshness), ([Some(580.0), Some(1060.0)], Some(build_report(4, 12))));
    }
}
