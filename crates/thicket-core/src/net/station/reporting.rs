//! What a station tells the others about itself, and when that alone is worth a frame.

use super::NetStation;
use crate::net::StreamSource;
use crate::net::keys::GRANT_BYTES;
use crate::net::tuning::*;
use crate::time::Instant;
use crate::wire::net_frame::{NetFrame, Path, Report, SYMBOL_BITS};

/// What the last frame said, so that a change is reported.
#[derive(Clone, PartialEq)]
pub(super) struct Announcement {
    path: Path,
    is_feeding: bool,
    parent: Option<usize>,
    report: Option<Report>,
}

impl Announcement {
    fn from_frame(frame: &NetFrame) -> Self {
        let parent = frame.session.map(|(parent, _)| parent);
        Self { path: frame.path, is_feeding: frame.is_feeding, parent, report: frame.report.clone() }
    }
}

impl NetStation {
    pub(super) fn count_grant_symbols(&self) -> usize {
        self.grants.owed_stations.count_ones() as usize * GRANT_BYTES * 8 / SYMBOL_BITS
    }

    pub(super) fn estimate_demand(&self, now: Instant, source: &dyn StreamSource, horizon_s: f64) -> (usize, usize) {
        let demands =
            self.list_outbound().map(|outbound| outbound.estimate_demand(now, &self.medium, source, horizon_s));
        demands.fold((0, 0), |sum, demand| (sum.0 + demand.0, sum.1 + demand.1))
    }

    pub fn build_report(&self, now: Instant, source: &dyn StreamSource, sent_count: usize) -> Report {
        let (medium, cycle_s) = (&self.medium, self.election.get_cycle_s());
        // What a parent's slot has to spare is taken from the burst, which carries the same traffic.
        let cycle_count = if source.is_feeding(self.id) { PARENT_HORIZON_CYCLES } else { SLOT_HORIZON_CYCLES };
        let (live_count, catch_up_count) = self.estimate_demand(now, source, cycle_count * cycle_s);
        let catch_up_count = catch_up_count.min(medium.estimate_symbol_count(MAX_CATCH_UP_S));
        let is_active = live_count + catch_up_count > 0 || self.children.has_new_replies();
        let plan_count = RELAYED_PLAN_SYMBOLS * usize::from(self.neighbors.needs_plans(now, medium));
        // An acknowledgement takes up to two symbols, and an acceptance twice that.
        let reply_count =
            4 * self.children.list_children().count() - 2 * self.children.list_confirmed_children().count();
        let header_count = (reply_count + plan_count) * usize::from(is_active);
        let offers = self.grants.find_due_offers(now)
            & !(self.grants.owed_stations | self.election.get_excluded_stations(medium));
        // Several offers have to fit beside the frame that fills a slot without demand.
        let offer_count = offers.count_ones() as usize * GRANT_BYTES * 8 / SYMBOL_BITS
            + medium.count_slot_symbols(0) * usize::from(offers.count_ones() > 1);
        // Each further frame repeats the report and the plan.
        let data_count = live_count + catch_up_count + header_count;
        let data_count = data_count + data_count * plan_count / medium.count_frame_symbols();
        let symbol_count = (data_count + self.count_grant_symbols() + offer_count).saturating_sub(sent_count);
        Report {
            is_orphan: self.election.is_orphan(now, medium),
            source: self.election.get_relay(),
            demand_class: medium.find_demand_class(symbol_count),
            heard_stations: self.neighbors.get_heard_stations(now, medium),
            relayed_demands: self.neighbors.list_relayed_demands(now, medium, 2.0 * cycle_s),
        }
    }

    fn get_regular_interval_s(&self) -> f64 {
        if self.election.is_coordinator() {
            self.medium.get_beacon_interval_s()
        } else {
            self.medium.get_nominal_relay_interval_s()
        }
    }

    /// Returns whether this station sends plans, and whether one is due.
    pub(super) fn check_plan(&self, now: Instant) -> (bool, bool) {
        let is_source = self.election.is_coordinator() || self.neighbors.needs_plans(now, &self.medium);
        let has_plan = (is_source || self.owed_plan_count > 0) && !self.election.is_orphan(now, &self.medium);
        let has_plan = has_plan
            && (self.turn_frame_count < 2
                || self.turn_frame_count.is_multiple_of(PLAN_FRAME_INTERVAL)
                || self.planner.cycle_count <= STARTUP_CYCLES);
        let is_beacon_due = now.get_seconds_since(self.plan_sent_at) >= self.get_regular_interval_s();
        let is_changed =
            self.election.schedule.as_ref().is_some_and(|schedule| {
                !schedule.is_repeating || self.relayed_layout.as_ref() != Some(&schedule.layout)
            });
        let is_owed = self.owed_plan_count > 0 || is_changed && !self.election.is_coordinator();
        (has_plan || self.repeats_plan(now), has_plan && self.turn_frame_count == 0 && (is_beacon_due || is_owed))
    }

    /// Returns whether a frame that is sent anyway carries the plan, for stations that have missed it or whose relay is silent.
    fn repeats_plan(&self, now: Instant) -> bool {
        let is_busy = self.election.schedule.as_ref().is_some_and(|schedule| !schedule.is_repeating);
        is_busy
            && self.turn_frame_count == 0
            && self.medium.config.budget.is_none()
            && self.election.get_relay().is_none()
            && self.election.has_plans(now, &self.medium)
            && self.medium.count_stations() > 2 * PEER_PLAN_INTERVAL
            && self.neighbors.own.is_multiple_of(PEER_PLAN_INTERVAL)
    }

    /// Returns whether a frame without symbols is worth sending.
    pub(super) fn has_news(&self, now: Instant, frame: &NetFrame) -> bool {
        let announcement = Announcement::from_frame(frame);
        let parent_interval_s =
            if self.children.outbound.is_some() { self.get_regular_interval_s() } else { f64::INFINITY };
        let interval_s = self.medium.get_heartbeat_interval_s().min(parent_interval_s);
        let is_training_clocks = self.election.is_coordinator()
            && self.planner.cycle_count <= STARTUP_CYCLES
            && self.turn_frame_count as f64 * self.medium.get_airtime_s(TYPICAL_HEADER_BYTES) < CLOCK_TRAINING_S
            && self.medium.config.has_carrier_sense
            && self.medium.jitter_s > MIN_GUARD_S;
        let is_waiting = announcement.report.as_ref().is_some_and(|report| report.is_orphan);
        is_training_clocks
            || self.children.has_new_replies()
            || self.turn_frame_count == 0
                && (self.owed_report_count > 0
                    || is_waiting
                    || self.announced.as_ref() != Some(&announcement)
                    || now.get_seconds_since(self.announced_at) >= interval_s
                    || self.parent.as_ref().is_some_and(|session| session.is_report_due(now)))
    }

    pub(super) fn record_frame(&mut self, now: Instant, frame: &NetFrame) {
        let announcement = Announcement::from_frame(frame);
        let (server, time_s) =
            (self.medium.config.stations[frame.sender].server.0, self.election.clock.get_time_s(now));
        let (time_ms, net) = (now.as_micros() / 1000, &self.medium.config.name);
        tracing::trace!("t_ms={time_ms} net_time_s={time_s:.2} server={server} net={net} sent {frame:?}");
        if self.turn_frame_count == 0 {
            self.owed_report_count = self.owed_report_count.saturating_sub(1);
            self.owed_plan_count = self.owed_plan_count.saturating_sub(1);
            self.parent.iter_mut().for_each(|session| session.record_turn(now, frame));
        }
        self.turn_frame_count += 1;
        if self.announced.as_ref().is_none_or(|announced| announced.path != announcement.path) {
            self.request_report();
        }
        (self.announced, self.announced_at) = (Some(announcement), now);
        if frame.plan.is_some() {
            self.plan_sent_at = now;
            self.relayed_layout = self.election.schedule.as_ref().map(|schedule| schedule.layout.clone());
        }
        self.children.record_replies(now, &frame.replies);
        self.parent.iter_mut().for_each(|session| session.record_report(now));
        self.counters.repair_symbols += frame.peer_parity.as_ref().map_or(0, |parity| parity.repairs.len() as u64);
        self.counters.repair_symbols += frame.forwarded.as_ref().map_or(0, |(_, segment)| segment.source.len() as u64);
        for segment in frame.segment.iter().map(|(_, segment)| segment).chain(&frame.catch_up_segment) {
            self.counters.source_symbols += segment.source.len() as u64;
            self.counters.repair_symbols += segment.repairs.len() as u64;
        }
    }
}
