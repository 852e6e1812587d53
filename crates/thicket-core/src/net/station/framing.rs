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
            catch_up_segment: None,
            catch_up_notices: Vec::new(),
            catch_up_acknowledgement: self.parent.as_ref().and_then(|session| session.catch_up.get_acknowledgement()),
            forwarded: None,
            peer_parity: None,
            budget_interval_s: (self.parent.as_ref().filter(|session| !session.is_joined()))
                .map(|_| self.medium.get_budget_interval_s())
                .filter(|&interval_s| interval_s > self.medium.get_heartbeat_interval_s())
                .map(|interval_s| interval_s.ceil() as u32),
            mode_state: self.build_mode_state(),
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

        let symbol_limit = self.count_segment_symbols(&frame, limits);
        let catch_up = self.children.catch_up.outbound.as_ref();
        let is_shared = catch_up.is_some_and(|outbound| outbound.count_required(source) > 0);
        let capacity = Capacity { is_shared, ..self.compute_capacity(now, turn, symbol_limit.unwrap_or(0)) };
        let has_segment_space = self.fit_segment(&frame, limits.available_bytes).is_some();
        let is_probe = self.turn_frame_count == 0 && has_segment_space && self.is_probe_due(now);
        let mut is_needed = is_shared
            && self.is_catch_up_first(source, capacity)
            && self.add_catch_up(now, turn, &mut frame, source, limits);
        if !is_needed {
            let choice = self.choose_symbols(now, source, capacity);
            let choice = choice.or(is_probe.then_some((Direction::Up, SymbolCounts::default())));
            choice.into_iter().try_for_each(|choice| self.add_segment(now, &mut frame, choice, source, capacity))?;
            is_needed = self.add_catch_up(now, turn, &mut frame, source, limits) || choice.is_some();
        }
        let is_stuck = self.children.has_new_replies() && frame.replies.is_empty() && self.turn_frame_count > 0;
        let has_symbols = is_needed;
        is_needed |= !is_stuck && (is_plan_due || self.has_news(now, &frame));
        // An empty segment tells the children where the stream ends.
        if !has_symbols && has_segment_space && self.children.outbound.is_some() {
            self.add_segment(now, &mut frame, (Direction::Down, SymbolCounts::default()), source, capacity)?;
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

    /// The same for a segment of any of this station's streams, with its longest header.
    fn fit_segment(&self, frame: &NetFrame, byte_count: usize) -> Option<usize> {
        let unacknowledged_count = self.list_outbound().map(|outbound| outbound.sender.count_unacknowledged()).max();
        let max_count = self.fit_symbols(frame, byte_count, 0)?;
        self.fit_symbols(
            frame,
            byte_count,
            Segment::count_max_header_bits(max_count, unacknowledged_count.unwrap_or(0)),
        )
    }

    /// Returns how many symbols a further segment of `frame` may have.
    fn count_segment_symbols(&self, frame: &NetFrame, limits: FrameLimits) -> Option<usize> {
        self.fit_segment(frame, limits.available_bytes).min(self.fit_symbols(
            frame,
            limits.turn_bytes,
            TYPICAL_SEGMENT_BITS,
        ))
    }

    /// The next frame has space for `symbol_limit` symbols.
    fn compute_capacity(&self, now: Instant, turn: Turn, symbol_limit: usize) -> Capacity {
        let remaining_s = turn.end_s - self.election.clock.get_time_s(self.transmitter.get_frame_start(now));
        let turn = self.medium.estimate_symbol_count(remaining_s).max(symbol_limit);
        Capacity { frame: symbol_limit, turn, is_shared: false }
    }

    fn get_outbound(&mut self, direction: Direction) -> Option<&mut Outbound> {
        match direction {
            Direction::Up => self.parent.as_mut().map(|session| &mut session.outbound),
            Direction::Down => self.children.outbound.as_mut(),
            Direction::CatchUp => self.children.catch_up.outbound.as_mut(),
        }
    }

    /// Returns whether the catch-up stream has the next frame to itself, since the other streams would leave it nothing of the turn.
    fn is_catch_up_first(&self, source: &dyn StreamSource, capacity: Capacity) -> bool {
        let others = self.list_outbound().filter(|outbound| outbound.id.direction != Direction::CatchUp);
        (self.counters.sent_frames as usize).is_multiple_of(CATCH_UP_FRAME_INTERVAL)
            && others.map(|outbound| outbound.count_required(source)).sum::<usize>() > capacity.turn
    }

    /// Fills the rest of `frame` from the catch-up stream. Returns whether that has added a segment.
    fn add_catch_up(
        &mut self,
        now: Instant,
        turn: Turn,
        frame: &mut NetFrame,
        source: &mut dyn StreamSource,
        limits: FrameLimits,
    ) -> bool {
        let symbol_limit =
            self.children.catch_up.outbound.as_ref().and_then(|_| self.count_segment_symbols(frame, limits));
        let capacity = self.compute_capacity(now, turn, symbol_limit.unwrap_or(0));
        let Some(outbound) = &mut self.children.catch_up.outbound else { return false };
        let counts = outbound.choose_counts(now, &self.medium, source, capacity);
        counts.source + counts.repair > 0
            && self.add_segment(now, frame, (Direction::CatchUp, counts), source, capacity).is_some()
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
        let earlier_count =
            frame.segment.as_ref().map_or(0, |(_, segment)| segment.source.len() + segment.repairs.len());
        let symbol_count = counts.source + counts.repair;
        let sent_at = self
            .transmitter
            .get_frame_start(now)
            .add_seconds(self.medium.estimate_transmission_s(earlier_count + symbol_count) - self.medium.preamble_s);
        let segment = self.get_outbound(direction)?.sender.build_segment(counts, sent_at);
        match direction {
            Direction::CatchUp => frame.catch_up_segment = Some(segment),
            _ => frame.segment = Some((direction, segment)),
        }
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
        if let Some(segment) = &mut frame.catch_up_segment {
            self.get_outbound(Direction::CatchUp)?.sender.fill_repairs(segment, frame.time);
        }
        self.parent.iter().for_each(|session| session.fill_peer_parity(&mut frame));
        self.record_frame(now, &frame);
        self.planner.modes.record_sent_frame();
        let mut plaintext = frame.encode(station_count).into_payload().bytes;
        plaintext.resize(plaintext.len().max(byte_count - TAG_BYTES), 0);
        Some(self.keys.encrypt_frame(term, &plaintext))
    }
}
