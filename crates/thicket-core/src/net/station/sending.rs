//! Builds the frames of this station's turns, each just before the modem needs it.

use rand::{Rng, RngExt};

use super::{Announcement, NetStation};
use crate::net::keys::{GRANT_BYTES, MIN_DATAGRAM_BYTES, TAG_BYTES, Term};
use crate::net::outbound::{Capacity, Outbound};
use crate::net::planner::{BurstDemand, Planner};
use crate::net::schedule::{Turn, round_up_to_unit};
use crate::net::stream::SymbolCounts;
use crate::net::tuning::*;
use crate::net::{StreamId, StreamSource};
use crate::time::Instant;
use crate::wire::net_frame::{Direction, NetFrame, Path, Report, SYMBOL_BITS, Segment};

/// The usual length of a segment without its symbols.
const TYPICAL_SEGMENT_BITS: usize = 48;
/// The longest answer to a child.
const MAX_REPLY_BITS: usize = 112;

impl NetStation {
    /// Returns the next datagram if the modem can take one now, and sets `poll_at` otherwise.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        path: Path,
        source: &mut dyn StreamSource,
        rng: &mut impl Rng,
    ) -> Option<Vec<u8>> {
        if now < self.ready_at {
            self.poll_at = self.ready_at;
            return None;
        }
        self.update_schedule(now, source, rng);
        let datagram = self.build_datagram(now, path, source)?;
        let airtime_s = self.medium.get_airtime_s(datagram.len());
        self.busy_until = self.get_frame_start(now).add_seconds(airtime_s);
        self.ready_at = now.add_seconds(self.busy_until.get_seconds_since(now) - MAX_LEAD_S.min(airtime_s / 3.0));
        self.pacer.record_offer(now, self.medium.get_wire_bytes(datagram.len()), 0.0);
        self.counters.sent_frames += 1;
        self.counters.sent_bytes += self.medium.get_wire_bytes(datagram.len()) as u64;
        Some(datagram)
    }

    /// Returns when the first bit of a frame that is offered at `now` leaves.
    fn get_frame_start(&self, now: Instant) -> Instant {
        if now < self.busy_until { self.busy_until } else { now.add_seconds(self.medium.preamble_s) }
    }

    /// Starts a term or a cycle if one is due.
    fn update_schedule(&mut self, now: Instant, source: &dyn StreamSource, rng: &mut impl Rng) {
        let own = self.neighbors.own;
        if !self.election.is_coordinator() {
            if now < self.election.get_claim_time(&self.medium, &self.neighbors, now) {
                return;
            }
            self.election.start_term(
                now,
                self.keys.start_term(rng.random(), own, self.election.get_claim_rank(now, &self.medium)),
            );
            self.grants.cancel_request();
            self.grants.unconfirmed_stations = u32::MAX >> (32 - self.medium.count_stations()) & !(1 << own);
            self.planner = Planner::default();
            self.counters.term_count += 1;
        }
        let (time_s, previous) = (self.election.clock.get_time_s(now), self.election.schedule.as_ref());
        // Coordinators that start together destroy each other's frames, for ever unless their cycles drift apart.
        let is_alone = self.neighbors.get_heard_stations(now, &self.medium) == 0;
        let start_s = match previous {
            Some(schedule) if time_s < schedule.start_s + schedule.cycle_s => return,
            Some(schedule) => time_s - (time_s - schedule.start_s) % schedule.cycle_s,
            None => time_s,
        };
        if self.planner.cycle_count < STARTUP_CYCLES {
            self.grants.owed_stations |= self.grants.unconfirmed_stations;
        }
        let horizon_s = BURST_HORIZON * previous.map_or(0.0, |schedule| schedule.layout.burst_s);
        let (live_symbols, catch_up_symbols) = self.estimate_demand(now, source, horizon_s);
        let grant_symbols = self.count_grant_symbols();
        let grant_s = if grant_symbols == 0 { 0.0 } else { self.medium.estimate_transmission_s(grant_symbols) };
        let is_contending = is_alone && previous.is_none_or(|previous| !previous.is_repeating);
        let frame_s = self.medium.get_airtime_s(self.medium.max_datagram_bytes);
        let pause_s = if is_contending { frame_s * rng.random_range(0.0..CONTENTION_FRAMES) } else { 0.0 };
        if is_alone && self.plan_sent_at <= now && self.turn_frame_count > 0 {
            self.plan_sent_at = now.add_seconds(rng.random_range(0.0..self.medium.get_beacon_interval_s() / 2.0));
        }
        let demand = BurstDemand { grant_s: grant_s + pause_s, live_symbols, catch_up_symbols };
        let start_s = round_up_to_unit(start_s - 1e-3);
        let mut schedule = self.planner.plan_cycle(now, &self.medium, &self.neighbors, start_s, previous, demand);
        schedule.successor = self.election.choose_successor(now, &self.medium, &self.neighbors);
        if previous.is_none_or(|previous| {
            !previous.is_repeating || previous.layout != schedule.layout || previous.successor != schedule.successor
        }) || !schedule.is_repeating
        {
            self.owed_report_count = self.owed_report_count.max(1);
        }
        self.election.schedule = Some(schedule);
    }

    fn count_grant_symbols(&self) -> usize {
        self.grants.owed_stations.count_ones() as usize * GRANT_BYTES * 8 / SYMBOL_BITS
    }

    fn list_outbound(&self) -> impl Iterator<Item = &Outbound> {
        self.parent.iter().map(|session| &session.outbound).chain(&self.children.outbound)
    }

    fn estimate_demand(&self, now: Instant, source: &dyn StreamSource, horizon_s: f64) -> (usize, usize) {
        let demands =
            self.list_outbound().map(|outbound| outbound.estimate_demand(now, &self.medium, source, horizon_s));
        demands.fold((0, 0), |sum, demand| (sum.0 + demand.0, sum.1 + demand.1))
    }

    /// Returns this station's turn without its guard times if that has begun. Sets `poll_at` to the next event.
    fn find_current_turn(&mut self, now: Instant) -> Option<Turn> {
        let (clock, is_coordinator) = (&self.election.clock, self.election.is_coordinator());
        let time_s = clock.get_time_s(now);
        self.poll_at = match &self.election.schedule {
            Some(schedule) if is_coordinator => clock.to_instant(schedule.start_s + schedule.cycle_s + 1e-4),
            _ => self.election.get_claim_time(&self.medium, &self.neighbors, now),
        };
        let turn = self.election.find_turn(now, &self.medium, time_s)?;
        let spare_s =
            turn.end_s - turn.start_s - self.medium.estimate_transmission_s(self.medium.count_slot_symbols(0) / 2);
        let guard_s = (clock.get_uncertainty_s() / 4.0).min(spare_s / 2.0).max(self.medium.get_guard_s())
            * f64::from(!is_coordinator);
        let has_begun = time_s >= turn.start_s + guard_s;
        let next_s = if has_begun { turn.end_s } else { turn.start_s + guard_s };
        self.poll_at = self.poll_at.min(clock.to_instant(next_s + 1e-4));
        has_begun.then_some(Turn { end_s: turn.end_s - guard_s, ..turn })
    }

    fn build_datagram(&mut self, now: Instant, path: Path, source: &mut dyn StreamSource) -> Option<Vec<u8>> {
        let turn = self.find_current_turn(now);
        let available_bytes = self.medium.fit_datagram_bytes(self.pacer.get_available_bytes(now));
        let has_plans = self.election.term.is_some() && !self.election.is_orphan(now, &self.medium);
        if now >= self.grants.request_at
            && (turn.is_some() || !self.has_peers(now))
            && available_bytes >= MIN_DATAGRAM_BYTES
        {
            self.grants.record_request();
            return Some(self.keys.get_key_request(self.neighbors.own));
        }
        if !self.has_peers(now) && self.grants.request_at > now {
            self.poll_at = self.poll_at.min(self.grants.request_at);
        }
        let (turn, term) = turn.zip(self.election.term)?;
        // Clock corrections move a cycle's start only by whole units, and two turns are further apart.
        if (turn.cycle_start_s - self.turn_cycle_start_s).abs() > 0.1 {
            self.start_turn(turn, source);
        }
        let remaining_s =
            (turn.end_s - self.election.clock.get_time_s(self.get_frame_start(now))).min(self.get_max_frame_s());
        // The tolerance keeps rounding or a late timer from costing a modem with fixed frames its only block.
        let tolerance_s = self.medium.get_guard_s() - MIN_GUARD_S / 2.0;
        let turn_bytes =
            self.medium.fit_datagram_bytes(((remaining_s + tolerance_s) * self.medium.config.bps / 8.0) as usize);
        if self.grants.owed_stations != 0 && has_plans {
            let datagram = self.build_grants(term, turn_bytes.min(available_bytes));
            if !datagram.is_empty() {
                return Some(datagram);
            }
        }
        self.build_frame(now, (turn, term), path, source, (turn_bytes, available_bytes))
    }

    /// Returns the longest airtime of the next frame. Other stations keep their old slots until they hear a new plan. Without
    /// carrier sense they would destroy a first frame that outlasts the old burst, and then all later ones.
    fn get_max_frame_s(&self) -> f64 {
        let is_exposed =
            self.election.is_coordinator() && self.turn_frame_count == 0 && !self.medium.config.has_carrier_sense;
        let old_layout = self.relayed_layout.as_ref().filter(|_| is_exposed);
        old_layout.map_or(f64::INFINITY, |layout| layout.burst_s - self.medium.preamble_s - self.medium.get_transit_s())
    }

    fn start_turn(&mut self, turn: Turn, source: &dyn StreamSource) {
        (self.turn_cycle_start_s, self.turn_frame_count) = (turn.cycle_start_s, 0);
        let capacity = self.medium.estimate_symbol_count(turn.end_s - turn.start_s - self.medium.preamble_s);
        let outbound = self.parent.iter_mut().map(|session| &mut session.outbound).chain(&mut self.children.outbound);
        outbound.for_each(|outbound| outbound.start_turn(&self.medium, source, capacity));
    }

    fn build_grants(&mut self, term: Term, max_bytes: usize) -> Vec<u8> {
        let mut datagram = Vec::new();
        while self.grants.owed_stations != 0 && datagram.len() + GRANT_BYTES <= max_bytes {
            let station = self.grants.owed_stations.trailing_zeros() as usize;
            self.grants.owed_stations &= !(1 << station);
            datagram.extend(self.keys.build_grant(term, station));
        }
        datagram
    }

    fn build_report(&self, now: Instant, source: &dyn StreamSource, sent_count: usize) -> Report {
        let (medium, cycle_s) = (&self.medium, self.election.get_cycle_s());
        let (live_count, catch_up_count) = self.estimate_demand(now, source, SLOT_HORIZON_CYCLES * cycle_s);
        let catch_up_count = catch_up_count.min(medium.estimate_symbol_count(MAX_CATCH_UP_S));
        let is_active = live_count + catch_up_count > 0 || self.children.has_new_replies();
        let reply_count = 2 * self.children.list_children().count() * usize::from(is_active);
        let symbol_count =
            (live_count + catch_up_count + reply_count + self.count_grant_symbols()).saturating_sub(sent_count);
        Report {
            is_orphan: self.election.is_orphan(now, medium),
            source: self.election.get_relay(),
            demand_class: medium.find_demand_class(symbol_count),
            heard_stations: self.neighbors.get_heard_stations(now, medium),
            relayed_demands: self.neighbors.list_relayed_demands(now, medium),
        }
    }

    fn get_regular_interval_s(&self) -> f64 {
        if self.election.is_coordinator() {
            self.medium.get_beacon_interval_s()
        } else {
            self.medium.get_relay_interval_s()
        }
    }

    /// Returns whether this station sends plans, and whether one is due.
    fn check_plan(&self, now: Instant) -> (bool, bool) {
        let is_source = self.election.is_coordinator() || self.neighbors.has_followers(now, &self.medium);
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
        (has_plan, has_plan && self.turn_frame_count == 0 && (is_beacon_due || is_owed))
    }

    /// Returns whether a frame without symbols is worth sending.
    fn has_news(&self, now: Instant, announcement: &Announcement) -> bool {
        let has_children = self.children.outbound.is_some();
        let interval_s =
            if has_children { self.get_regular_interval_s() } else { self.medium.get_heartbeat_interval_s() };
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
                    || self.announced.as_ref() != Some(announcement)
                    || now.get_seconds_since(self.announced_at) >= interval_s
                    || self.parent.as_ref().is_some_and(|session| session.is_report_due(now)))
    }

    fn build_frame(
        &mut self,
        now: Instant,
        (turn, term): (Turn, Term),
        path: Path,
        source: &mut dyn StreamSource,
        (turn_bytes, available_bytes): (usize, usize),
    ) -> Option<Vec<u8>> {
        if turn_bytes < MIN_DATAGRAM_BYTES {
            return None;
        }
        self.children.admit_children(source);
        let (start_at, station_count) = (self.get_frame_start(now), self.medium.count_stations());
        let (is_coordinator, (has_plan, is_plan_due)) = (self.election.is_coordinator(), self.check_plan(now));
        let (schedule, relay) = (self.election.schedule.clone()?, self.election.get_plan_relay(now));
        let mut frame = NetFrame {
            sender: self.neighbors.own,
            time: 0,
            path,
            is_feeding: source.is_feeding(self.id),
            // The longest phase stands in until the frame's length gives the real one.
            plan: has_plan.then(|| schedule.build_plan(turn.cycle_start_s, turn.end_s + 1.0, relay)),
            report: (!is_coordinator).then(|| self.build_report(now, source, 0)),
            session: self.parent.as_ref().map(|session| (session.parent, session.get_state())),
            replies: Vec::new(),
            segment: None,
        };
        let count_spare_bits = |frame: &NetFrame, bytes: usize| {
            (bytes.saturating_sub(TAG_BYTES) * 8).checked_sub(frame.encode(station_count).get_bit_count())
        };
        let Some(spare_bits) = count_spare_bits(&frame, available_bytes) else {
            self.poll_at = self.poll_at.min(self.pacer.get_ready_time().max(now.add_seconds(1.0)));
            return None;
        };
        // Only the first frame of a turn may overrun it, so that a long header cannot silence a station.
        let turn_bits = count_spare_bits(&frame, turn_bytes)
            .or((self.turn_frame_count == 0 && turn_bytes >= TYPICAL_HEADER_BYTES).then_some(0))?;
        frame.replies = self.children.list_replies((spare_bits / MAX_REPLY_BITS).min(1 + turn_bits / MAX_REPLY_BITS));

        let fit_symbols = |bytes, header_bits| {
            count_spare_bits(&frame, bytes)?.checked_sub(header_bits).map(|bits| bits / SYMBOL_BITS)
        };
        let unacknowledged_count = self.list_outbound().map(|outbound| outbound.sender.count_unacknowledged()).max();
        let header_bits = Segment::count_max_header_bits(spare_bits / SYMBOL_BITS, unacknowledged_count.unwrap_or(0));
        let segment_limit = fit_symbols(available_bytes, header_bits);
        let frame_limit = segment_limit.min(fit_symbols(turn_bytes, TYPICAL_SEGMENT_BITS)).unwrap_or(0);
        let remaining_s = turn.end_s - self.election.clock.get_time_s(start_at);
        let shared_bytes = ((turn.end_s - turn.exclusive_end_s).max(0.0) * self.medium.config.bps / 8.0) as usize;
        let exclusive_bytes = self
            .medium
            .fit_datagram_bytes(((remaining_s * self.medium.config.bps / 8.0) as usize).saturating_sub(shared_bytes));
        let capacity = Capacity {
            frame: frame_limit,
            exclusive: if shared_bytes == 0 {
                frame_limit
            } else {
                fit_symbols(exclusive_bytes, TYPICAL_SEGMENT_BITS).unwrap_or(0)
            },
            turn: self.medium.estimate_symbol_count(remaining_s).max(frame_limit),
        };
        let choice = self.choose_symbols(now, source, capacity);

        let mut announcement = Announcement {
            path,
            is_feeding: frame.is_feeding,
            parent: frame.session.map(|(parent, _)| parent),
            report: frame.report.clone(),
        };
        let is_stuck = self.children.has_new_replies() && frame.replies.is_empty() && self.turn_frame_count > 0;
        if choice.is_none() && (is_stuck || !is_plan_due && !self.has_news(now, &announcement)) {
            return None;
        }
        let has_end = self.children.outbound.is_some() && segment_limit.is_some();
        if let Some((direction, counts)) = choice.or(has_end.then_some((Direction::Down, SymbolCounts::default()))) {
            let sent_at = start_at.add_seconds(
                self.medium.estimate_transmission_s(counts.source + counts.repair) - self.medium.preamble_s,
            );
            frame.segment = Some((direction, self.get_outbound(direction)?.sender.build_segment(counts, sent_at)));
            let later_count = capacity.turn.saturating_sub(counts.source + counts.repair);
            if let Some(report) = &mut frame.report {
                // A lower class never has a longer code.
                report.demand_class = report.demand_class.min(
                    self.build_report(now, source, later_count.saturating_sub(self.medium.count_slot_symbols(0)))
                        .demand_class,
                );
            }
            announcement.report = frame.report.clone();
        }

        let byte_count = (TAG_BYTES + frame.encode(station_count).as_payload().bytes.len()).max(MIN_DATAGRAM_BYTES);
        let end_at = start_at.add_seconds(self.medium.get_airtime_s(byte_count));
        frame.time = self.election.clock.get_timestamp(end_at);
        let frame_time_s = self.election.clock.expand_timestamp(end_at, frame.time);
        frame.plan = has_plan.then(|| schedule.build_plan(turn.cycle_start_s, frame_time_s, relay));
        if let Some((direction, segment)) = &mut frame.segment {
            self.get_outbound(*direction)?.sender.fill_repairs(segment, frame.time);
        }
        self.record_frame(now, &frame, announcement);
        let mut plaintext = frame.encode(station_count).into_payload().bytes;
        plaintext.resize(plaintext.len().max(byte_count - TAG_BYTES), 0);
        Some(self.keys.encrypt_frame(term, &plaintext))
    }

    fn get_outbound(&mut self, direction: Direction) -> Option<&mut Outbound> {
        match direction {
            Direction::Up => self.parent.as_mut().map(|session| &mut session.outbound),
            Direction::Down => self.children.outbound.as_mut(),
        }
    }

    /// Returns the stream that the next frame serves. A station with two alternates between them.
    fn choose_symbols(
        &mut self,
        now: Instant,
        source: &mut dyn StreamSource,
        capacity: Capacity,
    ) -> Option<(Direction, SymbolCounts)> {
        let mut outbound = Vec::from_iter(
            self.parent.iter_mut().map(|session| &mut session.outbound).chain(&mut self.children.outbound),
        );
        if self.counters.sent_frames.count_ones() % 2 == 1 {
            outbound.reverse();
        }
        outbound.into_iter().find_map(|outbound| {
            let counts = outbound.choose_counts(now, &self.medium, source, capacity);
            let StreamId { direction, .. } = outbound.id;
            (counts.source + counts.repair > 0).then_some((direction, counts))
        })
    }

    fn record_frame(&mut self, now: Instant, frame: &NetFrame, announcement: Announcement) {
        let (server, time_s) =
            (self.medium.config.stations[frame.sender].server.0, self.election.clock.get_time_s(now));
        tracing::trace!("net_time_s={time_s:.2} server={server} net={} sent {frame:?}", self.id.0);
        if self.turn_frame_count == 0 {
            self.owed_report_count = self.owed_report_count.saturating_sub(1);
            self.owed_plan_count = self.owed_plan_count.saturating_sub(1);
            self.parent.iter_mut().for_each(|session| session.unanswered_count += 1);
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
        if let Some((_, segment)) = &frame.segment {
            self.counters.source_symbols += segment.source.len() as u64;
            self.counters.repair_symbols += segment.repairs.len() as u64;
        }
    }
}
