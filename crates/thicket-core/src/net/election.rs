//! Decides whose clock and plans this station follows, and when it becomes the coordinator itself.

use super::clock::NetClock;
use super::keys::Term;
use super::medium::Medium;
use super::neighbors::Neighbors;
use super::schedule::{Schedule, Turn};
use super::tuning::*;
use crate::time::Instant;
use crate::wire::net_frame::{NetFrame, Plan, PlanRelay};

/// The classes above this one start equally early.
const MAX_CLASS: u8 = 12;
/// The wait for stations of higher classes grows with the beacon interval only up to this.
const MAX_CLASS_WAIT_S: f64 = 20.0;
/// Unreadable frames keep an orphan silent for at most this many of its timeouts.
const MAX_DEFERRAL_COUNT: f64 = 6.0;

/// The station from which plans come.
#[derive(Clone, Copy)]
struct Source {
    station: usize,
    /// The number of stations between the coordinator and this one.
    hop_count: u32,
    /// When the coordinator sent the newest plan that has arrived.
    planned_at: Instant,
    heard_at: Instant,
}

pub struct Election {
    own: usize,
    pub capacity_class: u8,
    pub clock: NetClock,
    /// Both are `None` until the first plan is heard or made.
    pub term: Option<Term>,
    pub schedule: Option<Schedule>,
    /// `None` at the coordinator.
    source: Option<Source>,
    started_at: Instant,
    /// When the last datagram arrived that this station could not read.
    activity_at: Instant,
    /// When this station started or first followed the current term.
    followed_since: Instant,
}

impl Election {
    pub fn new(now: Instant, own: usize, capacity_class: u8) -> Self {
        Self {
            own,
            capacity_class,
            clock: NetClock::default(),
            term: None,
            schedule: None,
            source: None,
            started_at: now,
            activity_at: now,
            followed_since: now,
        }
    }

    pub fn is_coordinator(&self) -> bool {
        self.term.is_some_and(|term| term.coordinator == self.own)
    }

    /// Returns the station from which plans come, unless that is the coordinator.
    pub fn get_relay(&self) -> Option<usize> {
        self.source.filter(|source| source.hop_count > 0).map(|source| source.station)
    }

    pub fn get_cycle_s(&self) -> f64 {
        self.schedule.as_ref().map_or(0.0, |schedule| schedule.cycle_s)
    }

    /// Returns whether the coordinator that this station follows is still repeating its grants.
    pub fn is_term_new(&self, now: Instant) -> bool {
        self.source.is_some()
            && now.get_seconds_since(self.followed_since) < f64::from(STARTUP_CYCLES) * self.get_cycle_s()
    }

    pub fn record_activity(&mut self, now: Instant) {
        self.activity_at = now;
    }

    /// Returns the time after which a station that sends plans is taken to have stopped.
    pub fn get_silence_timeout_s(&self, medium: &Medium) -> f64 {
        let is_repeating = self.schedule.as_ref().is_none_or(|schedule| schedule.is_repeating);
        let interval_s = self.get_cycle_s() + if is_repeating { medium.get_beacon_interval_s() } else { 0.0 };
        (ORPHAN_INTERVAL_COUNT * interval_s).max(MIN_ORPHAN_TIMEOUT_S)
    }

    /// The same for a station other than the coordinator.
    pub fn get_relay_timeout_s(&self, medium: &Medium) -> f64 {
        ORPHAN_INTERVAL_COUNT * (self.get_cycle_s() + medium.get_relay_interval_s())
    }

    /// Returns when this station stops waiting for plans.
    fn get_orphan_time(&self, medium: &Medium) -> Instant {
        self.source.map_or(Instant::NEVER, |source| {
            source.planned_at.add_seconds(
                self.get_silence_timeout_s(medium) + self.get_relay_timeout_s(medium) * f64::from(source.hop_count),
            )
        })
    }

    pub fn is_orphan(&self, now: Instant, medium: &Medium) -> bool {
        now >= self.get_orphan_time(medium)
    }

    /// Returns until when an orphan leaves the channel to stations that it cannot read. They probably follow a new term, whose
    /// grants it must not jam, but the noise may also be another network's.
    fn get_deferral_end(&self, medium: &Medium) -> Instant {
        let (orphaned_at, timeout_s) = (self.get_orphan_time(medium), self.get_silence_timeout_s(medium));
        match self.activity_at >= orphaned_at {
            true => {
                self.activity_at.add_seconds(timeout_s).min(orphaned_at.add_seconds(MAX_DEFERRAL_COUNT * timeout_s))
            }
            false => Instant::default(),
        }
    }

    /// Returns whether this station has followed its term for long enough to have heard the coordinator, if it can.
    pub fn has_listened(&self, now: Instant, medium: &Medium) -> bool {
        now.get_seconds_since(self.followed_since) >= self.get_silence_timeout_s(medium)
    }

    /// Returns the first turn that ends after `time_s`, unless only the next plan can tell it.
    pub fn find_turn(&self, now: Instant, medium: &Medium, time_s: f64) -> Option<Turn> {
        let schedule = self.schedule.as_ref()?;
        if now < self.get_deferral_end(medium) {
            return None;
        }
        let turn = schedule.find_turn(self.own, time_s);
        let may_repeat = self.source.is_some()
            && (schedule.is_repeating || self.get_relay().is_some() || self.is_orphan(now, medium));
        (may_repeat || turn.cycle_start_s == schedule.start_s).then_some(turn)
    }

    /// Returns what a plan from this station says about its age.
    pub fn get_plan_relay(&self, now: Instant) -> Option<PlanRelay> {
        self.source.map(|source| PlanRelay {
            hop_count: source.hop_count + 1,
            age_s: now.get_seconds_since(source.planned_at).ceil() as u32,
        })
    }

    /// Follows `plan`, which came in `frame` under `term`, if it is the best one. `is_newer` says that `term` was learned
    /// after the current one. Returns `false` if the sender follows a term that ought to end.
    pub fn handle_plan(
        &mut self,
        now: Instant,
        medium: &Medium,
        (term, is_newer): (Term, bool),
        frame: &NetFrame,
        plan: &Plan,
    ) -> bool {
        let PlanRelay { hop_count, age_s } = plan.relay.unwrap_or(PlanRelay { hop_count: 0, age_s: 0 });
        let age_s = f64::from(age_s) + if hop_count == 0 { 0.0 } else { medium.get_transit_s() };
        let planned_at = Instant::default().add_seconds((now.as_seconds() - age_s).max(0.0));
        let is_fresher = self.source.is_some_and(|source| planned_at > source.planned_at);
        let is_new_term = self.term != Some(term);
        let is_followed = match (self.term, self.source) {
            _ if term.coordinator == self.own => false,
            (None, _) => true,
            (Some(current), source) if is_new_term => {
                // Relays repeat a dead coordinator's plan for a while, so only one that is newer than this term counts.
                (term.get_rank(), is_newer) > (current.get_rank(), false) && planned_at >= self.followed_since
                    || is_fresher && self.is_orphan(now, medium)
                    // The station that gave this one its plans has left their term.
                    || is_newer && source.is_some_and(|source| [source.station, current.coordinator].contains(&frame.sender))
            }
            (_, None) => false,
            (_, Some(source)) => {
                let is_silent = now.get_seconds_since(source.heard_at)
                    > if source.hop_count == 0 {
                        self.get_silence_timeout_s(medium)
                    } else {
                        self.get_relay_timeout_s(medium)
                    };
                hop_count < source.hop_count || is_fresher && (frame.sender == source.station || is_silent)
            }
        };
        if !is_followed {
            return !is_new_term;
        }
        let is_new_source = is_new_term || self.source.is_none_or(|source| source.station != frame.sender);
        self.clock.add_sample(now, frame.time, medium.latency_s, medium.jitter_s, is_new_source);
        let frame_time_s = self.clock.expand_timestamp(now, frame.time);
        self.schedule = Some(Schedule::from_plan(medium, term.coordinator, plan, frame_time_s));
        self.source = Some(Source { station: frame.sender, hop_count, planned_at, heard_at: now });
        if is_new_term {
            (self.term, self.followed_since) = (Some(term), now);
        }
        true
    }

    /// Uses the timestamp of a frame that a later one has overtaken.
    pub fn handle_overtaken_frame(&mut self, now: Instant, medium: &Medium, term: Term, frame: &NetFrame) {
        if self.term == Some(term) && self.source.is_some_and(|source| source.station == frame.sender) {
            self.clock.add_sample(now, frame.time, medium.latency_s, medium.jitter_s, false);
        }
    }

    /// Returns when this station starts a term if nothing else is heard. Better connected stations go first, and equal ones
    /// in the order of the station list, each after it could have heard the previous one.
    pub fn get_claim_time(&self, medium: &Medium, neighbors: &Neighbors, now: Instant) -> Instant {
        let stagger_s = medium.get_transit_s() + medium.estimate_transmission_s(medium.count_frame_symbols());
        let position = self.own as f64 / medium.count_stations() as f64;
        let beacon_s = medium.get_beacon_interval_s();
        let Some(term) = self.term else {
            let class_deficit = f64::from(MAX_CLASS.saturating_sub(self.capacity_class)) / f64::from(MAX_CLASS);
            let stagger_count = if medium.config.has_carrier_sense { 3.0 * position } else { 2.0 * self.own as f64 };
            let listen_s = 1.5 * beacon_s
                + 2.0 * class_deficit * beacon_s.min(MAX_CLASS_WAIT_S)
                + stagger_s * (1.0 + stagger_count);
            // A channel in use probably has a coordinator whose key is on its way, but it may be another network's.
            let wait_start = self.activity_at.min(self.started_at.add_seconds(4.0 * listen_s));
            return wait_start.add_seconds(listen_s);
        };
        let timeout_s = self.get_silence_timeout_s(medium);
        let orphaned_at = self.get_orphan_time(medium);
        if self.capacity_class >= term.capacity_class + PREEMPTION_CLASS_COUNT {
            return self.followed_since.add_seconds(stagger_s * (1.0 + 3.0 * position));
        }
        if let Some(unheard_count) = self.compare_coverage(now, medium, neighbors).filter(|_| now < orphaned_at) {
            let order_s =
                2.0 * stagger_s * (f64::from(unheard_count) * medium.count_stations() as f64 + self.own as f64);
            let settled_at = self.followed_since.add_seconds(COVERAGE_CYCLES * self.get_cycle_s());
            return settled_at.max(neighbors.relayed_since).add_seconds(order_s);
        }
        // Only the other stations can tell a dead coordinator from a fade between it and this station.
        let recent = neighbors.list_present(now, medium).filter(|(_, neighbor)| neighbor.heard_at >= orphaned_at);
        let reports = Vec::from_iter(recent.filter_map(|(_, neighbor)| neighbor.report.as_ref()));
        let is_confirmed = !reports.is_empty() && reports.iter().all(|report| report.is_orphan);
        let has_capacity = self.capacity_class > 0;
        let is_weaker = self.capacity_class + PREEMPTION_CLASS_COUNT <= term.capacity_class;
        let order_s = stagger_s * if has_capacity { 2.0 * position } else { self.own as f64 };
        let wait_s = timeout_s * (f64::from(!is_confirmed) * 1.5 + f64::from(is_weaker) * 2.5);
        orphaned_at.add_seconds(wait_s).max(self.get_deferral_end(medium)).add_seconds(order_s)
    }

    /// Returns how many stations this one does not hear, if it is as well connected as the coordinator and hears more of them,
    /// among them one that needs a relay. A relay transmits all traffic a second time.
    fn compare_coverage(&self, now: Instant, medium: &Medium, neighbors: &Neighbors) -> Option<u32> {
        let (term, schedule) = self.term.zip(self.schedule.as_ref().filter(|schedule| schedule.is_repeating))?;
        let heard_count = neighbors.list_present(now, medium).count() as u32;
        let is_better = heard_count > schedule.heard_count && self.capacity_class >= term.capacity_class;
        (is_better && self.get_relay().is_none() && neighbors.has_relayed_stations(now, medium))
            .then(|| medium.count_stations() as u32 - 1 - heard_count)
    }

    /// Returns the capacity class and the priority of a term that starts now.
    pub fn get_claim_rank(&self, now: Instant, medium: &Medium) -> (u8, u8) {
        let replaced = self.term.filter(|_| !self.is_orphan(now, medium));
        (self.capacity_class, replaced.map_or(0, |term| term.priority.saturating_add(1)))
    }

    /// The caller then sets the first schedule.
    pub fn start_term(&mut self, now: Instant, term: Term) {
        self.clock.become_reference();
        self.followed_since = now;
        (self.term, self.source, self.schedule) = (Some(term), None, None);
    }
}
