//! Reads a frame: its acknowledgement, its control segments, and the frames that its parity recovers.

use smallvec::SmallVec;

use super::{Session, starts_hole_timer};
use crate::link::congestion::PathEstimate;
use crate::link::recovery::receive_window::Rejection;
use crate::link::tuning::*;
use crate::message::Payload;
use crate::time::Instant;
use crate::wire::bits::{BitReader, DecodeResult, check_below};
use crate::wire::control::Record;
use crate::wire::frame::{ACKNOWLEDGEMENT_BITS, FrameHeader, Segment, expand_number};

/// The body of a frame that has arrived or was recovered from parity.
pub struct ReceivedBody {
    pub number: u64,
    /// The batches of control records that its segments completed.
    pub batches: Vec<Payload>,
    /// What follows the segments.
    pub data: Payload,
}

/// What a received frame yielded.
#[derive(Default)]
pub struct FrameSummary {
    /// The numbers of the sent frames that are now resolved, in ascending order, and whether each was lost.
    pub outcomes: Vec<(u64, bool)>,
    /// How many of them had content and arrived, and how many had content and were lost.
    pub content_counts: [usize; 2],
    pub bodies: SmallVec<[ReceivedBody; 1]>,
}

impl Session {
    /// Returns `None` if `datagram` is not an authentic frame of this session.
    pub fn decrypt_frame(
        &mut self,
        path: &mut PathEstimate,
        now: Instant,
        datagram: &[u8],
    ) -> Option<Result<(u64, Payload), Rejection>> {
        let (number, plaintext) = self.cipher.decrypt_frame(self.window.get_minimum_number(), datagram)?;
        let verdict = self.window.check_frame(number);
        if verdict == Err(Rejection::DeclaredLost) {
            self.window.mark_late(number);
            // The frames that one event has delayed widen the window once.
            if now >= self.next_widening_at {
                self.next_widening_at = now.add_seconds(path.get_hole_timeout_s());
                path.record_late_frame();
                self.control.enqueue_record(Record::LateFrame);
            }
        }
        Some(verdict.map(|()| (number, plaintext.into())))
    }

    /// Returns whether `datagram` is an authentic frame with a higher number than any so far.
    pub fn is_newest_frame(&self, datagram: &[u8]) -> bool {
        let frame = self.cipher.decrypt_frame(self.window.get_minimum_number(), datagram);
        frame.is_some_and(|(number, _)| Some(number) > self.highest_received)
    }

    /// Reads frame `number`, and the frames that it lets parity recover.
    pub fn read_frame(
        &mut self,
        path: &mut PathEstimate,
        now: Instant,
        number: u64,
        plaintext: &Payload,
    ) -> DecodeResult<FrameSummary> {
        let mut reader = BitReader::new(plaintext);
        let (header, mut summary) = (FrameHeader::decode(&mut reader)?, FrameSummary::default());
        let skipped_count = number.saturating_sub(self.highest_received.map_or(0, |highest| highest + 1));
        self.liveness.record_received_frame(path, now, if path.is_on_demand() { 0 } else { skipped_count });
        self.timing_reporter.record_arrival(now, number, path.receive_wait_s);
        if Some(number) > self.highest_received {
            self.highest_received = Some(number);
            self.previous_current_at = self.get_current_time();
            self.current_at = if header.has_delayed_records { self.current_at } else { now };
            summary = self.handle_acknowledgement(path, now, &header)?;
        }
        let body = reader.read_payload(reader.get_remaining_bits())?;
        if header.parity_mask == 0 {
            summary.bodies.push(self.accept_body(number, body)?);
        } else {
            self.window.record_frame(number);
            self.parity_decoder.add_parity(number, header.parity_mask, body);
        }
        while let Some((number, body)) = self.parity_decoder.take_recovered_body() {
            if self.window.check_frame(number).is_ok() {
                self.timing_reporter.record_arrival(now, number, path.receive_wait_s);
                summary.bodies.push(self.accept_body(number, body)?);
            }
        }
        if header.requests_acknowledgement {
            // A peer that repeats its request may have lost the answer to an earlier one, which no hole withholds.
            if !self.unanswered_requests.is_empty() {
                self.acknowledge_at = self.acknowledge_at.min(now);
            }
            self.unanswered_requests.push(number);
        }
        self.resolve_frames(now, number.saturating_sub(header.reorder_count.into()));
        if starts_hole_timer(path, &header) && self.window.get_first_unresolved() < number {
            self.hole_timers.push_back((now.add_seconds(path.get_hole_timeout_s()), number));
        }
        Ok(summary)
    }

    /// Declares the peer's missing frames below `first_unexposed` lost, and schedules the acknowledgement that is due.
    fn resolve_frames(&mut self, now: Instant, first_unexposed: u64) {
        if self.window.resolve_frames(first_unexposed) {
            (self.has_unreported_loss, self.declared_loss_at) = (true, Some(now));
        }
        let first_unresolved = self.window.get_first_unresolved();
        let request_count = self.unanswered_requests.len();
        self.unanswered_requests.retain(|number| *number >= first_unresolved);
        if self.unanswered_requests.len() < request_count || self.has_unreported_loss {
            self.acknowledge_at = self.acknowledge_at.min(now);
        }
        self.hole_timers.retain(|&(_, number)| number > first_unresolved);
        self.parity_decoder.discard_obsolete(first_unresolved);
        self.timing_reporter.discard_obsolete(first_unresolved);
    }

    pub fn get_hole_deadline(&self) -> Instant {
        self.hole_timers.front().map_or(Instant::NEVER, |&(deadline, _)| deadline)
    }

    pub fn expire_holes(&mut self, now: Instant) {
        self.resolve_frames(now, self.hole_timers.front().map_or(0, |&(_, number)| number));
    }

    fn accept_body(&mut self, number: u64, body: Payload) -> DecodeResult<ReceivedBody> {
        self.window.record_frame(number);
        let (mut reader, mut batches) = (BitReader::new(&body), Vec::new());
        while let Some(segment) = Segment::decode(&mut reader)? {
            self.control_receiver.handle_segment(segment, &mut batches)?;
        }
        if !batches.is_empty() {
            self.liveness.record_control_batch();
        }
        let data = reader.read_payload(reader.get_remaining_bits())?;
        self.parity_decoder.add_body(number, body);
        Ok(ReceivedBody { number, batches, data })
    }

    fn handle_acknowledgement(
        &mut self,
        path: &mut PathEstimate,
        now: Instant,
        header: &FrameHeader,
    ) -> DecodeResult<FrameSummary> {
        let first_unresolved = self.sent.get_first_unresolved();
        let acknowledgement = expand_number(header.acknowledgement.into(), ACKNOWLEDGEMENT_BITS, first_unresolved);
        check_below("acknowledgement", acknowledgement - first_unresolved, self.sent.count_unresolved() + 1)?;
        let mut outcomes: Vec<_> = (first_unresolved..acknowledgement).map(|number| (number, false)).collect();
        let mut newest_first = outcomes.iter_mut().rev();
        for run in &header.loss_runs {
            let lost_frames = newest_first.by_ref().skip(run.distance as usize).take(run.length as usize);
            lost_frames.for_each(|(_, is_lost)| *is_lost = true);
        }
        let (mut newest_received, mut content_counts) = (None, [0; 2]);
        for (frame, &(_, is_lost)) in self.sent.resolve_frames(outcomes.len()).zip(&outcomes) {
            if !path.is_on_demand() {
                path.record_outcome(now, &frame.departure, is_lost, frame.parity_end.is_some());
            }
            content_counts[usize::from(is_lost)] += usize::from(frame.request_at != Instant::NEVER);
            frame.segments.iter().for_each(|&index| self.control.handle_outcome(index, is_lost));
            if !is_lost {
                self.window.forget_losses(frame.acknowledgement);
                self.short_frame_count.take_if(|_| frame.departure.datagram_bytes < PADDED_FRAME_BYTES);
                newest_received = Some(frame);
            }
        }
        self.tail_probe.take_if(|probe| probe.is_below(acknowledgement));
        self.needs_parity = self.sent.needs_parity();
        let is_answer = !outcomes.is_empty() && self.liveness.record_acknowledgement(path, now, acknowledgement);
        if let Some(frame) = newest_received.filter(|_| !path.is_on_demand()) {
            path.record_report(now, &frame.departure, header.report, is_answer);
        }
        Ok(FrameSummary { outcomes, content_counts, bodies: SmallVec::new() })
    }
}
