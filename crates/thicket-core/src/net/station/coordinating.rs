//! What a station does as the coordinator: it starts a term, and plans each cycle.

use rand::{Rng, RngExt};

use super::NetStation;
use crate::net::StreamSource;
use crate::net::planner::{BurstDemand, Planner};
use crate::net::schedule::{Schedule, round_up_to_unit};
use crate::net::tuning::*;
use crate::time::Instant;
use crate::wire::net_frame::{PLAN_LEAD_S, Path};

impl NetStation {
    /// Plans a cycle if one is due. `path` is the one that this station advertises.
    pub(super) fn update_schedule(&mut self, now: Instant, path: Path, source: &dyn StreamSource, rng: &mut impl Rng) {
        if !self.election.is_coordinator() {
            return;
        }
        let time_s = self.election.clock.get_time_s(now);
        let start_s = match &self.election.schedule {
            Some(schedule) if self.is_early_plan_due(now, schedule) => schedule.get_end_s(),
            Some(schedule) if time_s < schedule.get_end_s() => return,
            Some(schedule) => time_s - (time_s - schedule.start_s) % schedule.cycle_s,
            None => time_s,
        };
        self.start_cycle(now, start_s, path, source, rng);
    }

    /// Returns whether the last burst of `schedule` has begun, and announces the next cycle. The first burst of that then need not
    /// last until the plan has arrived.
    fn is_early_plan_due(&self, now: Instant, schedule: &Schedule) -> bool {
        let time_s = self.election.clock.get_time_s(now);
        schedule.find_last_burst().is_some_and(|burst| (burst.start_s..burst.end_s).contains(&time_s))
            && schedule.layout.modes.pause_length == 0
            && schedule.layout.modes.next_mode == schedule.layout.modes.mode
            && schedule.get_end_s() - time_s < PLAN_LEAD_S - self.medium.get_transit_s()
            && self.planner.is_settled(now, &self.medium, &self.neighbors)
    }

    pub fn is_term_due(&self, now: Instant) -> bool {
        (!self.election.is_coordinator() || self.election.revoked_at.is_some())
            && now >= self.transmitter.ready_at
            && now >= self.election.get_claim_time(&self.medium, &self.neighbors, now)
    }

    pub fn start_term(&mut self, now: Instant, rng: &mut impl Rng) {
        if let Some(term) = self.election.resumable_term {
            return self.resume_term(now, term);
        }
        let own = self.neighbors.own;
        let station_count = self.medium.count_stations().max(self.listed_stations.len());
        self.set_station_count(station_count);
        self.grants.first_station = self.election.term.map_or(0, |term| term.coordinator);
        self.election.start_term(
            now,
            self.keys.start_term(rng.random(), (own, station_count), self.election.get_claim_rank(now, &self.medium)),
        );
        self.grants.cancel_request();
        self.grants.unconfirmed_stations =
            self.neighbors.get_other_stations() & !self.election.get_excluded_stations(&self.medium);
        self.planner = Planner::default();
        self.counters.term_count += 1;
    }

    /// Returns the share of the children that wait for a long catch-up, in their own stream or in that to all of them.
    fn estimate_lagging_share(&self, source: &dyn StreamSource) -> f64 {
        let Some(outbound) = self.children.outbound.as_ref().filter(|_| self.medium.config.budget.is_none()) else {
            return 0.0;
        };
        if source.get_backlog(outbound.id).catch_up_bits as f64 > MAX_CATCH_UP_S * self.medium.mode.bps {
            return 1.0;
        }
        self.children.catch_up.count_members() as f64 / self.children.list_children().count() as f64
    }

    /// Plans the cycle that starts at the net time `start_s`.
    fn start_cycle(&mut self, now: Instant, start_s: f64, path: Path, source: &dyn StreamSource, rng: &mut impl Rng) {
        self.offer_key(now, false);
        self.send_pending_offers(now, 0.0);
        let previous = self.election.schedule.as_ref();
        if self.planner.cycle_count < STARTUP_CYCLES {
            self.grants.owed_stations |= self.grants.unconfirmed_stations;
        }
        let horizon_s = BURST_HORIZON * previous.map_or(0.0, |schedule| schedule.layout.burst_s);
        let time_s = self.election.clock.get_time_s(now);
        let lead_s = (start_s - time_s).max(0.0);
        // The burst that announces the cycle carries some of what waits, and more arrives after it.
        let remaining_s =
            previous.and_then(Schedule::find_last_burst).map_or(0.0, |burst| (burst.end_s - time_s).max(0.0));
        let sent_symbols = self.medium.estimate_symbol_count(remaining_s - self.medium.preamble_s);
        let (live_symbols, catch_up_symbols) = self.estimate_demand(now, source, horizon_s + lead_s - remaining_s);
        let live_symbols = live_symbols - sent_symbols.min(self.estimate_demand(now, source, 0.0).0);
        let grant_symbols = self.count_grant_symbols();
        let grant_s = if grant_symbols == 0 { 0.0 } else { self.medium.estimate_transmission_s(grant_symbols) };
        // Coordinators that start together destroy each other's frames, for ever unless their cycles drift apart.
        let is_alone = self.neighbors.get_heard_stations(now, &self.medium) == 0;
        let is_contending = is_alone && previous.is_none_or(|previous| !previous.is_repeating)
            || std::mem::take(&mut self.has_rival) && !self.medium.config.has_carrier_sense;
        let frame_s = self.medium.get_airtime_s(self.medium.max_datagram_bytes);
        let pause_s = if is_contending { frame_s * rng.random_range(0.0..CONTENTION_FRAMES) } else { 0.0 };
        if is_alone && self.plan_sent_at <= now && self.turn_frame_count > 0 {
            self.plan_sent_at = now.add_seconds(rng.random_range(0.0..self.medium.get_beacon_interval_s() / 2.0));
        }
        // The plans of short cycles would spend a small budget as fast as it refills.
        let mut budget_s = self.get_budget_wait_s(now) * f64::from(live_symbols + catch_up_symbols > 0);
        if budget_s > 0.0 {
            budget_s +=
                8.0 * self.medium.get_wire_bytes(2 * TYPICAL_HEADER_BYTES) as f64 / self.pacer.get_sustained_bps();
        }
        let rate = self.list_outbound().map(|outbound| outbound.get_rate(now)).sum();
        let resuming_stations = source.find_awaited_stations(self.id);
        let demand = BurstDemand {
            resuming_stations,
            delay_s: grant_s + pause_s + budget_s,
            lead_s,
            standby_stations: self.neighbors.get_standby_stations(now, &self.medium, path) & !resuming_stations,
            live_symbols,
            catch_up_symbols,
            // A resumption takes several round trips of a cycle each.
            lagging_share: if resuming_stations == 0 { self.estimate_lagging_share(source) } else { 0.0 },
            rate,
        };
        let start_s = round_up_to_unit(start_s - 1e-3);
        let schedule = self.planner.plan_cycle(now, &self.medium, &self.neighbors, start_s, previous, demand);
        let mut schedule = self.plan_modes(now, schedule);
        let previous = self.election.schedule.as_ref();
        schedule.successor = self.election.choose_successor(now, &self.medium, &self.neighbors, schedule.cycle_s);
        let was_repeating = previous.is_some_and(|previous| previous.is_repeating);
        let has_changed = previous
            .is_none_or(|previous| previous.layout != schedule.layout || previous.successor != schedule.successor);
        if schedule.is_repeating && !was_repeating {
            // A station that has missed the change still expects a plan in each cycle.
            self.owed_report_count = IDLE_PLAN_REPEAT_COUNT;
        } else if !schedule.is_repeating || has_changed {
            self.request_report();
        }
        self.election.schedule = Some(schedule.continue_schedule(self.election.schedule.take()));
    }
}
