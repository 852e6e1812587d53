//! Fills one frame with a header, replies and a segment of a stream, within the limits of the turn and the budget.

use super::NetStation;
use crate::net::StreamSource;
use crate::net::keys::{MIN_DATAGRAM_BYTES, TAG_BYTES, Term};
use crate::net::outbound::{Capacity, Outbound};
use crate::net::schedule::Turn;
use crate::net::stream::SymbolCounts;
use crate::net::tuning::*;
use crate::time::Instant;
use crate::wire::net_frame::{Direction, NetFrame, Path, Plan, SYMBOL_BITS, Segment};

/// The usual length of a segment without its symbols.
const TYPICAL_SEGMENT_BITS: usize = 48;
/// The longest answer to a child.
const MAX_REPLY_BITS: usize = 112;
/// The longest notice of the catch-up stream.
const MAX_NOTICE_BITS: usize = 42;

/// The longest datagram that ends within the turn, and the longest that the pacer allows.
#[derive(Clone, Copy)]
pub(super) struct FrameLimits {
    pub turn_bytes: usize,
    pub available_bytes: usize,
}

impl NetStation {
    /// Returns the encrypted frame, or `None` if nothing is worth sending or nothing fits.
    pub(super) fn build_frame(
        &mut self,
        now: Instant,
        (turn, term): (Turn, Term),
        path: Path,
        source: &mut dyn StreamSource,
        limits: FrameLimits,
    ) -> Option<Vec<u8>> {
        if limits.turn_bytes < MIN_DATAGRAM_BYTES {
            return None;
        }
        let (has_plan, is_plan_due) = self.check_plan(now);
        let frame_s = self.medium.estimate_transmission_s(self.medium.count_frame_symbols() + 1);
        let latest_end_s = turn.end_s + self.medium.get_guard_s() + frame_s;
        let mut frame = NetFrame {
            sender: self.neighbors.own,
            time: 0,
            path,
            is_feeding: source.is_feeding(self.id),
            has_budget: self.medium.config.budget.is_some(),
            // The longest phase stands in until the frame's length gives the real one.
            plan: if has_plan { self.build_plan(now, turn, latest_end_s) } else { None },
            report: (!self.election.is_coordinator()).then(|| self.build_report(now, source, 0)),
            session: self.parent.as_ref().map(|session| (session.parent, session.get_state())),
            replies: Vec::new(),
            segment: None,
            catch_up_notices: Vec::new(),
            catch_up_acknowledgement: self.parent.as_ref().and_then(|session| session.catch_up.get_acknowledgement()),
            forwarded: None,
            peer_parity: None,
            budget_interval_s: (self.parent.as_ref().filter(|session| !session.is_joined()))
                .map(|_| self.medium.get_budget_interval_s())
                .filter(|&interval_s| interval_s > self.medium.get_heartbeat_interval_s())
                .map(|interval_s| interval_s.ceil() as u32),
        };
        // Frames that are too short for a reply, or that are mostly header, would spend a small budget as fast as it refills.
        let awaits_budget = self.children.has_new_replies() && limits.available_bytes < self.medium.max_datagram_bytes;
        let may_wait = self.turn_frame_count > 0
            || self.medium.is_budget_small()
            || !self.election.is_coordinator() && self.estimate_demand(now, source, 0.0) != (0, 0);
        let is_paced = may_wait && self.get_budget_wait_s(now) > 0.0;
        let spare_bits = self.count_spare_bits(&frame, limits.available_bytes).filter(|_| !is_paced);
        let Some(spare_bits) = spare_bits.filter(|&bit_count| !awaits_budget || bit_count >= MAX_REPLY_BITS) else {
            self.poll_at = self.poll_at.min(self.pacer.get_ready_time().max(now.add_seconds(1.0)));
            return None;
        };
        // Only the first frame of a turn may overrun it, so that a long header cannot silence a station.
        let may_overrun = self.turn_frame_count == 0 && limits.turn_bytes >= TYPICAL_HEADER_BYTES;
        let turn_bits = self.count_spare_bits(&frame, limits.turn_bytes).or(may_overrun.then_some(0))?;
        frame.replies = self.children.list_replies((spare_bits / MAX_REPLY_BITS).min(1 + turn_bits / MAX_REPLY_BITS));
        let [spare_bits, turn_bits] =
            [limits.available_bytes, limits.turn_bytes].map(|bytes| self.count_spare_bits(&frame, bytes).unwrap_or(0));
        let notice_limit = (spare_bits / MAX_NOTICE_BITS).min(1 + turn_bits / (2 * MAX_NOTICE_BITS));
        frame.catch_up_notices = self.children.catch_up.take_notices(notice_limit);

        let unacknowledged_count = self.list_outbound().map(|outbound| outbound.sender.count_unacknowledged()).max();
        let header_bits = Segment::count_max_header_bits(spare_bits / SYMBOL_BITS, unacknowledged_count.unwrap_or(0));
        let segment_limit = self.fit_symbols(&frame, limits.available_bytes, header_bits);
        let symbol_limit = segment_limit.min(self.fit_symbols(&frame, limits.turn_bytes, TYPICAL_SEGMENT_BITS));
        let capacity = self.compute_capacity(now, turn, symbol_limit.unwrap_or(0));
        let is_probe = self.turn_frame_count == 0 && segment_limit.is_some() && self.is_probe_due(now);
        let choice =
            self.choose_symbols(now, source, capacity).or(is_probe.then_some((Direction::Up, SymbolCounts::default())));

        let is_stuck = self.children.has_new_replies() && frame.replies.is_empty() && self.turn_frame_count > 0;
        let is_needed = choice.is_some() || !is_stuck && (is_plan_due || self.has_news(now, &frame));
        // An empty segment tells the children where the stream ends.
        let has_end = self.children.outbound.is_some() && segment_limit.is_some();
        if let Some(choice) = choice.or(has_end.then_some((Direction::Down, SymbolCounts::default()))) {
            self.add_segment(now, &mut frame, choice, source, capacity)?;
        }
        let spare_count = self.fit_symbols(&frame, limits.available_bytes.min(limits.turn_bytes), 0).unwrap_or(0);
        if self.repairs_peers()
            && let Some(session) = &mut self.parent
        {
            session.add_peer_repair(now, &mut frame, spare_count, is_needed);
        }
        if !is_needed && frame.forwarded.is_none() && frame.peer_parity.is_none() {
            return None;
        }
        self.finish_frame(now, (turn, term), frame)
    }

    /// Returns the plan for a frame of `turn` that ends at the net time `frame_time_s`.
    fn build_plan(&self, now: Instant, turn: Turn, frame_time_s: f64) -> Option<Plan> {
        let (schedule, relay) = (self.election.schedule.as_ref()?, self.election.get_plan_relay(now));
        let is_starting = self.election.is_coordinator() && self.planner.cycle_count <= STARTUP_CYCLES;
        Some(Plan { is_starting, ..schedule.build_plan(turn.cycle_start_s, frame_time_s, relay) })
    }

    /// Returns what `frame` leaves free of a datagram of `byte_count`, or `None` if it does not fit.
    fn count_spare_bits(&self, frame: &NetFrame, byte_count: usize) -> Option<usize> {
        (byte_count.saturating_sub(TAG_BYTES) * 8)
            .checked_sub(frame.encode(self.medium.count_stations()).get_bit_count())
    }

    /// The same in symbols, for a segment with a header of `header_bits`.
    fn fit_symbols(&self, frame: &NetFrame, byte_count: usize, header_bits: usize) -> Option<usize> {
        Some(self.count_spare_bits(frame, byte_count)?.checked_sub(header_bits)? / SYMBOL_BITS)
    }

    /// The next frame has space for `symbol_limit` symbols.
    fn compute_capacity(&self, now: Instant, turn: Turn, symbol_limit: usize) -> Capacity {
        let remaining_s = turn.end_s - self.election.clock.get_time_s(self.transmitter.get_frame_start(now));
        Capacity { frame: symbol_limit, turn: self.medium.estimate_symbol_count(remaining_s).max(symbol_limit) }
    }

    fn get_outbound(&mut self, direction: Direction) -> Option<&mut Outbound> {
        match direction {
            Direction::Up => self.parent.as_mut().map(|session| &mut session.outbound),
            Direction::Down => self.children.outbound.as_mut(),
            Direction::CatchUp => self.children.catch_up.outbound.as_mut(),
        }
    }

    /// Returns whether the catch-up stream goes first in the next frame. The other streams wait until they can fill most of a frame,
    /// except at the start and at the end of a turn.
    fn is_catch_up_next(&self, source: &dyn StreamSource, capacity: Capacity) -> bool {
        if self.children.catch_up.outbound.as_ref().is_none_or(|outbound| outbound.count_required(source) == 0) {
            return false;
        }
        let others = self.list_outbound().filter(|outbound| outbound.id.direction != Direction::CatchUp);
        let required_count: usize = others.map(|outbound| outbound.count_required(source)).sum();
        let may_wait = self.turn_frame_count > 0 && capacity.turn > capacity.frame + required_count;
        required_count == 0
            || may_wait && required_count < capacity.frame * 3 / 4
            || (self.counters.sent_frames as usize).is_multiple_of(CATCH_UP_FRAME_INTERVAL)
    }

    /// Returns the stream that the next frame serves. A station with two alternates between them.
    fn choose_symbols(
        &mut self,
        now: Instant,
        source: &mut dyn StreamSource,
        capacity: Capacity,
    ) -> Option<(Direction, SymbolCounts)> {
        let is_catch_up_next = self.is_catch_up_next(source, capacity);
        let mut outbound = Vec::from_iter(
            self.parent.iter_mut().map(|session| &mut session.outbound).chain(&mut self.children.outbound),
        );
        if self.counters.sent_frames.count_ones() % 2 == 1 {
            outbound.reverse();
        }
        if let Some(catch_up) = &mut self.children.catch_up.outbound {
            if catch_up.count_required(source) > 0 {
                outbound.iter_mut().for_each(|outbound| outbound.drop_optional_parity());
            }
            outbound.insert(if is_catch_up_next { 0 } else { outbound.len() }, catch_up);
        }
        outbound.into_iter().find_map(|outbound| {
            let counts = outbound.choose_counts(now, &self.medium, source, capacity);
            (counts.source + counts.repair > 0).then_some((outbound.id.direction, counts))
        })
    }

    /// Adds `counts` symbols of the stream in `direction`, and lowers the reported demand by what this turn will carry.
    fn add_segment(
        &mut self,
        now: Instant,
        frame: &mut NetFrame,
        (direction, counts): (Direction, SymbolCounts),
        source: &dyn StreamSource,
        capacity: Capacity,
    ) -> Option<()> {
        let symbol_count = counts.source + counts.repair;
        let sent_at = self
            .transmitter
            .get_frame_start(now)
            .add_seconds(self.medium.estimate_transmission_s(symbol_count) - self.medium.preamble_s);
        frame.segment = Some((direction, self.get_outbound(direction)?.sender.build_segment(counts, sent_at)));
        if let Some(report) = &mut frame.report {
            let later_count = capacity.turn.saturating_sub(symbol_count + self.medium.count_slot_symbols(0));
            // A lower class never has a longer code.
            report.demand_class = report.demand_class.min(self.build_report(now, source, later_count).demand_class);
        }
        Some(())
    }

    /// Sets the fields that depend on when `frame` ends, records it as sent, and encrypts it.
    fn finish_frame(&mut self, now: Instant, (turn, term): (Turn, Term), mut frame: NetFrame) -> Option<Vec<u8>> {
        let station_count = self.medium.count_stations();
        let byte_count = (TAG_BYTES + frame.encode(station_count).as_payload().bytes.len()).max(MIN_DATAGRAM_BYTES);
        let end_at = self.transmitter.get_frame_start(now).add_seconds(self.medium.get_airtime_s(byte_count));
        frame.time = self.election.clock.get_timestamp(end_at);
        let frame_time_s = self.election.clock.expand_timestamp(end_at, frame.time);
        frame.plan = frame.plan.and_then(|_| self.build_plan(now, turn, frame_time_s));
        if let Some((direction, segment)) = &mut frame.segment {
            self.get_outbound(*direction)?.sender.fill_repairs(segment, frame.time);
        }
        self.parent.iter().for_each(|session| session.fill_peer_parity(&mut frame));
        self.record_frame(now, &frame);
        let mut plaintext = frame.encode(station_count).into_payload().bytes;
        plaintext.resize(plaintext.len().max(byte_count - TAG_BYTES), 0);
        Some(self.keys.encrypt_frame(term, &plaintext))
    }
}
