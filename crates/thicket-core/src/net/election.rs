//! Decides whose clock and plans this station follows, and when it becomes the coordinator itself.

use std::cmp::Reverse;

use super::clock::NetClock;
use super::keys::{Term, find_retired_stations};
use super::medium::Medium;
use super::neighbors::Neighbors;
use super::schedule::{Schedule, Turn};
use super::tuning::*;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;
use crate::wire::net_frame::{NetFrame, PLAN_LEAD_S, Plan, PlanRelay, Successor};

/// The classes above this one start equally early.
const MAX_CLASS: u8 = 12;
/// The wait for stations of higher classes grows with the beacon interval only up to this.
const MAX_CLASS_WAIT_S: f64 = 20.0;
/// A restarted coordinator continues its term once the channel has been silent for this many slots and a frame.
const RESUMPTION_SLOT_COUNT: f64 = 3.0;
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
    /// When that station reported that its own plans had stopped.
    orphaned_at: Instant,
}

#[derive(Clone)]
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
    /// Each false alarm, in which this station was an orphan or left a term although its coordinator worked, adds to the deficit.
    false_alarms: TokenBucket,
    /// Set while this station coordinates a term that nobody has followed yet: the number of cycles after which it gives that up
    /// for one with followers.
    trial_cycles: Option<f64>,
    /// When another station last sent a frame in the current term.
    confirmed_at: Instant,
    /// When this station learned that the term's key has to be replaced. It sends nothing more with that key.
    pub revoked_at: Option<Instant>,
    /// Set when the others still follow a term of this station from before its restart.
    pub is_awaited: bool,
    /// That term, while nothing has shown that the others have left it.
    pub resumable_term: Option<Term>,
    /// Until then this station only listens, for the plan of a better term.
    pub silent_until: Instant,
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
            false_alarms: TokenBucket::default(),
            trial_cycles: None,
            confirmed_at: now,
            revoked_at: None,
            is_awaited: false,
            resumable_term: None,
            silent_until: now,
        }
    }

    /// The station follows the next plan that it hears, as after a start.
    pub fn leave_term(&mut self, now: Instant) {
        *self = Self::new(now, self.own, self.capacity_class);
    }

    pub fn is_coordinator(&self) -> bool {
        self.term.is_some_and(|term| term.coordinator == self.own)
    }

    /// Returns the station from which plans come, unless that is the coordinator.
    pub fn get_relay(&self) -> Option<usize> {
        self.source.filter(|source| source.hop_count > 0).map(|source| source.station)
    }

    pub fn is_successor(&self) -> bool {
        self.schedule
            .as_ref()
            .and_then(|schedule| schedule.successor)
            .is_some_and(|successor| successor.station == self.own)
    }

    /// Returns the bit set of the stations that the coordinator does not hear.
    pub fn get_hidden_stations(&self) -> u32 {
        self.schedule.as_ref().map_or(0, |schedule| schedule.layout.hidden_stations)
    }

    pub fn get_cycle_s(&self) -> f64 {
        self.schedule.as_ref().map_or(0.0, |schedule| schedule.cycle_s)
    }

    /// Returns whether the coordinator that this station follows is still repeating its grants.
    pub fn is_term_new(&self, now: Instant) -> bool {
        self.source.is_some()
            && now.get_seconds_since(self.followed_since) < f64::from(STARTUP_CYCLES) * self.get_cycle_s()
    }

    /// Records that another station has sent a frame in the current term.
    pub fn record_term_frame(&mut self, now: Instant) {
        (self.trial_cycles, self.confirmed_at) = (None, now);
    }

    pub fn record_activity(&mut self, now: Instant) {
        self.activity_at = now;
    }

    /// Returns the time after which a station that sends plans is taken to have stopped.
    pub fn get_silence_timeout_s(&self, medium: &Medium) -> f64 {
        // A coordinator with a small budget cannot send a plan in each cycle.
        let is_repeating =
            self.schedule.as_ref().is_none_or(|schedule| schedule.is_repeating) || medium.is_budget_small();
        let interval_s = self.get_cycle_s() + if is_repeating { medium.get_beacon_interval_s() } else { 0.0 };
        let bursts_s = self
            .schedule
            .as_ref()
            .filter(|schedule| !is_repeating && schedule.layout.extra_burst_count > 0)
            .map_or(f64::INFINITY, |schedule| {
                (ORPHAN_BURST_COUNT * schedule.get_burst_interval_s()).max(MIN_BUSY_ORPHAN_TIMEOUT_S)
            });
        (ORPHAN_INTERVAL_COUNT * interval_s).min(bursts_s).max(MIN_ORPHAN_TIMEOUT_S)
    }

    /// The same for a station other than the coordinator.
    pub fn get_relay_timeout_s(&self, medium: &Medium) -> f64 {
        ORPHAN_INTERVAL_COUNT * (self.get_cycle_s() + medium.get_relay_interval_s())
    }

    /// Returns when this station stops waiting for plans.
    fn get_orphan_time(&self, medium: &Medium) -> Instant {
        self.source.map_or(Instant::NEVER, |source| {
            source
                .planned_at
                .add_seconds(
                    self.get_silence_timeout_s(medium) + self.get_relay_timeout_s(medium) * f64::from(source.hop_count),
                )
                .min(source.orphaned_at)
        })
    }

    /// Returns whether the plans that this station followed have stopped.
    pub fn is_orphan(&self, now: Instant, medium: &Medium) -> bool {
        now >= self.get_orphan_time(medium)
    }

    /// Returns whether this station makes plans, or has received one recently enough.
    pub fn has_plans(&self, now: Instant, medium: &Medium) -> bool {
        self.term.is_some() && !self.is_orphan(now, medium)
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

    /// Returns whether this station has listened for long enough to have heard the coordinator, if it can.
    pub fn has_listened(&self, now: Instant, medium: &Medium) -> bool {
        now.get_seconds_since(self.followed_since) >= self.get_silence_timeout_s(medium) / 2.0
            || now.get_seconds_since(self.started_at) >= medium.get_heartbeat_interval_s()
    }

    /// Returns the time since this station has started, or has left its last term.
    pub fn get_listening_s(&self, now: Instant) -> f64 {
        now.get_seconds_since(self.started_at)
    }

    /// Returns the first turn that ends after `time_s`, unless only the next plan can tell it.
    pub fn find_turn(&self, now: Instant, medium: &Medium, time_s: f64) -> Option<Turn> {
        let schedule = self.schedule.as_ref()?;
        if now < self.get_deferral_end(medium) {
            return None;
        }
        let mut turn = schedule.find_turn(self.own, time_s);
        // An orphan whose clock is off may itself destroy each plan, so it soon skips some turns.
        let cycle_index = ((turn.cycle_start_s - schedule.start_s) / schedule.cycle_s).round() as u64;
        let is_skipped_cycle = cycle_index % ORPHAN_SKIP_INTERVAL_CYCLES == ORPHAN_SKIP_INTERVAL_CYCLES - 1;
        if is_skipped_cycle && now >= self.get_orphan_time(medium).add_seconds(self.get_silence_timeout_s(medium)) {
            turn = schedule.find_turn(self.own, turn.start_s + schedule.cycle_s);
        }
        let may_repeat = self.source.is_some() && (schedule.is_repeating || self.is_orphan(now, medium));
        (may_repeat || schedule.is_planned(turn)).then_some(turn)
    }

    /// Returns what a plan from this station says about its age.
    pub fn get_plan_relay(&self, now: Instant) -> Option<PlanRelay> {
        self.source.map(|source| PlanRelay {
            hop_count: source.hop_count + 1,
            age_s: now.get_seconds_since(source.planned_at).ceil() as u32,
        })
    }

    /// Returns the bit set of the stations that this one or its coordinator knows to be retired.
    pub fn get_excluded_stations(&self, medium: &Medium) -> u32 {
        find_retired_stations(&medium.config.stations) | self.term.map_or(0, |term| term.excluded_stations)
    }

    /// Returns whether a retired station coordinates `term`, or could read it although it cannot read the current one. A
    /// coordinator that is not followed may still join such a term, since the retirement has no other way to the others.
    fn is_exposed(&self, medium: &Medium, term: Term, may_yield: bool) -> bool {
        let excluded =
            self.term.map_or(0, |term| term.excluded_stations) & find_retired_stations(&medium.config.stations);
        self.get_excluded_stations(medium) >> term.coordinator & 1 == 1
            || term.excluded_stations.count_ones() < excluded.count_ones() && !may_yield
    }

    /// Leaves the channel to `term` for a cycle if that is the better one. Two cycles of equal length would otherwise destroy
    /// each other's plans for ever.
    pub fn handle_grant(&mut self, now: Instant, medium: &Medium, term: Term) {
        self.is_awaited |= term.coordinator == self.own;
        let is_better = self.term.is_some_and(|current| term.get_rank() > current.get_rank());
        if is_better && term.coordinator != self.own && !self.is_exposed(medium, term, false) {
            let plan_s = medium.estimate_transmission_s(2 * medium.count_frame_symbols()) + medium.get_transit_s();
            self.silent_until = now.add_seconds(self.get_cycle_s() + plan_s);
        }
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
        // Another station may have heard a later frame of the same burst, which says nothing new about the coordinator.
        let is_fresher = self.source.is_some_and(|source| {
            let burst_s = self.schedule.as_ref().map_or(0.0, |schedule| schedule.layout.burst_s);
            planned_at > source.planned_at.add_seconds(if frame.sender == source.station { 0.0 } else { burst_s })
        });
        let is_new_term = self.term != Some(term);
        // The grants of a coordinator that is not heard, as on a busy net, would never arrive, whatever its rank.
        let inactive_stations = plan.hidden_stations | 1 << term.coordinator | 1 << self.own;
        let has_followers = hop_count > 0 || (inactive_stations.count_ones() as usize) < medium.count_stations();
        let is_alone =
            now.get_seconds_since(self.confirmed_at.max(self.followed_since)) > medium.get_presence_timeout_s();
        let term_s = now.get_seconds_since(self.followed_since);
        let has_failed = self.trial_cycles.is_some_and(|cycle_count| term_s >= cycle_count * self.get_cycle_s());
        let may_yield = has_failed && has_followers || self.is_coordinator() && is_alone;
        let is_followed = match (self.term, self.source) {
            _ if term.coordinator == self.own || self.is_exposed(medium, term, may_yield) => false,
            (None, _) => true,
            (Some(current), source) if is_new_term => {
                let is_better = (term.get_rank(), is_newer) > (current.get_rank(), false) || may_yield;
                // Relays repeat a dead coordinator's plan for a while, so only one that is newer than this term counts.
                is_better && planned_at >= self.followed_since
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
            if !is_new_term && !plan.is_starting {
                self.adopt_later_plan(now, medium, frame, plan);
            }
            return !is_new_term;
        }
        let was_false_alarm = if is_new_term { self.term.is_some() && !is_newer } else { self.is_orphan(now, medium) };
        if was_false_alarm {
            let memory_s = FALSE_ALARM_MEMORY_BEACONS * medium.get_beacon_interval_s();
            self.false_alarms.try_spend_seconds(now, memory_s, MAX_FALSE_ALARM_COUNT * memory_s);
        }
        let is_new_source =
            is_new_term || plan.is_starting || self.source.is_none_or(|source| source.station != frame.sender);
        self.clock.add_sample(now, frame.time, medium.latency_s, medium.jitter_s, is_new_source);
        let frame_time_s = self.clock.expand_timestamp(now, frame.time);
        let replaced = self.schedule.take().filter(|_| !is_new_term);
        self.schedule =
            Some(Schedule::from_plan(medium, term.coordinator, plan, frame_time_s).continue_schedule(replaced));
        self.source =
            Some(Source { station: frame.sender, hop_count, planned_at, heard_at: now, orphaned_at: Instant::NEVER });
        if is_new_term {
            (self.term, self.followed_since, self.trial_cycles) = (Some(term), now, None);
            (self.revoked_at, self.silent_until, self.resumable_term) = (None, now, None);
        }
        true
    }

    /// Takes the turns from a `plan` of another station than the source, if the source has not sent that of the same cycle yet.
    fn adopt_later_plan(&mut self, now: Instant, medium: &Medium, frame: &NetFrame, plan: &Plan) {
        let Some((term, current)) = self.term.zip(self.schedule.as_ref()).filter(|_| self.source.is_some()) else {
            return;
        };
        let schedule =
            Schedule::from_plan(medium, term.coordinator, plan, self.clock.expand_timestamp(now, frame.time));
        let is_current = (schedule.start_s - PLAN_LEAD_S..schedule.get_end_s()).contains(&self.clock.get_time_s(now));
        if !plan.is_repeating && is_current && schedule.start_s > current.start_s {
            self.schedule = Some(schedule.continue_schedule(self.schedule.take()));
        }
    }

    /// Makes this station an orphan if it takes its plans from `station`, which has become one.
    pub fn handle_orphan(&mut self, now: Instant, station: usize) {
        let source = self.source.iter_mut().filter(|source| source.station == station);
        source.for_each(|source| source.orphaned_at = source.orphaned_at.min(now));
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
        if now < self.silent_until {
            return self.silent_until;
        }
        // A mobile station cannot tell a net without a coordinator from one that it is not tuned to.
        if medium.config.is_mobile {
            return Instant::NEVER;
        }
        let Some(term) = self.term else {
            if self.is_awaited {
                return now;
            }
            // The others finish the last cycle, and then wait in silence.
            if self.resumable_term.is_some() {
                return self.activity_at.add_seconds(stagger_s + RESUMPTION_SLOT_COUNT * medium.get_slot_s(0));
            }
            let class_deficit = f64::from(MAX_CLASS.saturating_sub(self.capacity_class)) / f64::from(MAX_CLASS);
            let class_wait_s = 2.0 * class_deficit * beacon_s.min(MAX_CLASS_WAIT_S);
            let order_s = match (medium.config.has_carrier_sense, self.capacity_class) {
                (true, 1..) => class_wait_s + stagger_s * (4.0 * position).min(self.own as f64),
                (true, 0) => class_wait_s + 2.0 * stagger_s * self.own as f64,
                // A wait by class could make two stations start together, and nobody would hear either.
                (false, 1..) => 2.0 * stagger_s * self.own as f64,
                (false, 0) => 2.0 * stagger_s * (medium.count_stations() + self.own) as f64,
            };
            let listen_s = 1.5 * beacon_s + stagger_s + order_s;
            // A channel in use probably has a coordinator whose key is on its way, but it may be another network's.
            let wait_start = self.activity_at.min(self.started_at.add_seconds(4.0 * listen_s));
            return wait_start.add_seconds(listen_s);
        };
        if let Some(revoked_at) = self.revoked_at {
            let order = if self.capacity_class > 0 { position } else { 1.0 + self.own as f64 };
            let delay_s = 2.0 * stagger_s * order;
            return if self.is_coordinator() { self.find_free_time(now) } else { revoked_at.add_seconds(delay_s) };
        }
        let timeout_s = self.get_silence_timeout_s(medium);
        let orphaned_at = self.get_orphan_time(medium);
        // A station that lacks a retirement would admit that station again.
        let may_replace =
            term.excluded_stations.count_ones() <= find_retired_stations(&medium.config.stations).count_ones();
        // Nobody would follow the term of a station whose transmitter is dead.
        let is_heard = self.get_hidden_stations() >> self.own & 1 == 0
            || neighbors.list_reported_stations().iter().any(|stations| stations >> self.own & 1 == 1);
        if self.capacity_class >= term.capacity_class + PREEMPTION_CLASS_COUNT && is_heard && may_replace {
            let due_at = self.followed_since.add_seconds(stagger_s * (1.0 + 3.0 * position));
            return self.find_own_turn(now, medium, due_at).min(orphaned_at.max(due_at));
        }
        let successor = self.schedule.as_ref().and_then(|schedule| schedule.successor);
        let successor = successor.filter(|successor| successor.station == self.own && !medium.is_budget_small());
        let is_weaker = self.capacity_class + PREEMPTION_CLASS_COUNT <= term.capacity_class;
        if successor.is_some_and(|successor| successor.is_due) && may_replace && !is_weaker && now < orphaned_at {
            return self.find_own_turn(now, medium, now).min(orphaned_at);
        }
        let own_turn = successor.filter(|_| self.capacity_class >= term.capacity_class);
        // Only the other stations can tell a dead coordinator from a fade between it and this station.
        // A relay and its followers become orphans together, so they do not confirm each other.
        let recent = neighbors
            .list_present(now, medium)
            .filter(|&(station, neighbor)| neighbor.heard_at >= orphaned_at && Some(station) != self.get_relay());
        let reports = recent.filter_map(|(_, neighbor)| neighbor.report.as_ref());
        let reports = Vec::from_iter(reports.filter(|report| report.source.is_none()));
        let is_confirmed = !reports.is_empty() && reports.iter().all(|report| report.is_orphan);
        // Two stations that both lose many plans would often confirm each other.
        let memory_s = FALSE_ALARM_MEMORY_BEACONS * beacon_s;
        let repeated_alarm_count = (self.false_alarms.get_deficit_s(orphaned_at) / memory_s - 1.0).max(0.0);
        let timeout_count = f64::from(!is_confirmed) * UNCONFIRMED_CLAIM_TIMEOUT_COUNT + repeated_alarm_count;
        // Orphans transmit in each cycle, so a stronger station answers them as soon on an idle net as on a busy one.
        let answer_s = match medium.config.budget {
            None if is_weaker => (ORPHAN_INTERVAL_COUNT * self.get_cycle_s()).max(MIN_ORPHAN_TIMEOUT_S).min(timeout_s),
            _ => timeout_s,
        };
        let wait_s = timeout_s * timeout_count + f64::from(is_weaker) * WEAKER_CLAIM_TIMEOUT_COUNT * answer_s;
        let order_s = match self.capacity_class {
            _ if own_turn.is_some() => 0.0,
            // By then the stations that do not hear the successor have heard its followers.
            0 => 1.5 * answer_s + 2.0 * self.get_cycle_s() + 2.0 * stagger_s * self.own as f64,
            _ => 2.0 * stagger_s * position,
        };
        let due_at = orphaned_at
            .add_seconds(wait_s + order_s)
            .max(self.get_deferral_end(medium).add_seconds(stagger_s * self.own as f64));
        if own_turn.is_some() || self.capacity_class > 0 { self.find_free_time(due_at.max(now)) } else { due_at }
    }

    /// Returns the start of this station's first known turn from about `earliest` on. Only then does a working coordinator hear it.
    fn find_own_turn(&self, now: Instant, medium: &Medium, earliest: Instant) -> Instant {
        let time_s = self.clock.get_time_s(earliest.max(now));
        let turn = self.find_turn(now, medium, time_s).filter(|turn| time_s < turn.start_s.midpoint(turn.end_s));
        turn.map_or(Instant::NEVER, |turn| self.clock.to_instant(turn.start_s).max(earliest))
    }

    /// Returns the first time from `earliest` on that is early in a burst. The orphans keep their slots, so only that is free.
    fn find_free_time(&self, earliest: Instant) -> Instant {
        let Some(schedule) = self.schedule.as_ref().filter(|_| earliest != Instant::NEVER) else { return earliest };
        let phase_s = (self.clock.get_time_s(earliest) - schedule.start_s).rem_euclid(schedule.cycle_s);
        let is_free = phase_s < schedule.layout.burst_s / 2.0;
        earliest.add_seconds(if is_free { 0.0 } else { schedule.cycle_s - phase_s + MIN_GUARD_S })
    }

    /// Returns the coordinator's successor, which is the station that hears the most others. It is due if it hears more than the
    /// coordinator and a station needs a relay, since a relay transmits all traffic a second time.
    pub fn choose_successor(
        &self,
        now: Instant,
        medium: &Medium,
        neighbors: &Neighbors,
        cycle_s: f64,
    ) -> Option<Successor> {
        // Reports from before a retirement still count that station.
        let (reported, excluded) = (neighbors.list_reported_stations(), self.get_excluded_stations(medium));
        let heard_counts = neighbors
            .list_present(now, medium)
            .map(|(station, _)| ((reported[station] & !excluded).count_ones(), Reverse(station)));
        let (heard_count, Reverse(station)) = heard_counts.max()?;
        let settled_at = self.followed_since.max(neighbors.relayed_since).add_seconds(COVERAGE_CYCLES * cycle_s);
        let is_due = now >= settled_at
            && neighbors.has_relayed_stations(now, medium)
            && heard_count > neighbors.get_heard_stations(now, medium).count_ones();
        // Where stations have other connections, those decide.
        (is_due || self.capacity_class == 0).then_some(Successor { station, is_due })
    }

    /// Returns the capacity class and the priority of a term that starts now. It outranks a working one that it replaces.
    pub fn get_claim_rank(&self, now: Instant, medium: &Medium) -> (u8, u8) {
        let replaced = self
            .term
            .filter(|term| !self.is_orphan(now, medium) && !medium.config.stations[term.coordinator].is_retired);
        replaced.map_or((self.capacity_class, u8::from(!medium.is_budget_small())), |term| {
            (self.capacity_class.max(term.capacity_class), term.priority.saturating_add(1))
        })
    }

    /// The caller then sets the first schedule.
    pub fn start_term(&mut self, now: Instant, term: Term) {
        self.clock.become_reference();
        self.resumable_term = None;
        // The plans of a term that is being replaced go on until its stations have the new key.
        self.trial_cycles = Some(if self.term.is_some() { f64::from(STARTUP_CYCLES) } else { 0.0 });
        (self.followed_since, self.revoked_at) = (now, None);
        (self.term, self.source, self.schedule) = (Some(term), None, None);
    }
}
