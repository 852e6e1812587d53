//! The frames of one session: numbering, acknowledgements, and the control stream that rides on them.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::acknowledgement_delay::DelayReporter;
use super::cipher::{ENVELOPE_BYTES, FrameCipher};
use super::control_stream::{ControlReceiver, ControlSender, SegmentIndexes};
use super::liveness::Liveness;
use super::parity::ParityDecoder;
use super::path::PathEstimate;
use super::receive_window::{ReceiveWindow, Rejection};
use super::send_window::{SendWindow, SentFrame};
use super::tail_probe::TailProbe;
use crate::message::Payload;
use crate::status::{BitClass, BitCounts};
use crate::time::Instant;
use crate::wire::bits::{BitReader, BitWriter, DecodeResult, check_below};
use crate::wire::control::Record;
use crate::wire::frame::{ACKNOWLEDGEMENT_BITS, FrameHeader, Segment, expand_number};

/// No content is sent while this many frames are unresolved.
const CONTENT_WINDOW_FRAMES: usize = 96;
/// When the window could fill within a round trip, one in this many frames requests an acknowledgement.
const EXTRA_REQUEST_FRAMES: usize = 8;
/// The session ends at this many, before an acknowledgement number could be ambiguous.
const MAX_UNRESOLVED_FRAMES: usize = (1 << ACKNOWLEDGEMENT_BITS) - 1;
/// The session ends if this many control records wait, or this many losses are unconfirmed, which bounds its memory.
const MAX_QUEUE_LENGTH: usize = 1 << 17;
/// A frame with only advisory records waits this many times longer for an acknowledgement before it requests one.
const ADVISORY_DELAY_FACTOR: f64 = 8.0;
/// The time that parity saves an expedited frame is worth this multiple of the time that it takes from others.
const EXPEDITED_FRAME_WEIGHT: usize = 3;
/// The most that the mask of a parity frame adds to a header.
const MAX_PARITY_HEADER_BITS: usize = 24;

/// A frame with its control segments, to which the data section is appended.
pub struct FrameBuilder {
    pub number: u64,
    pub body: BitWriter,
    /// The length that `body` must not exceed.
    pub limit_bits: usize,
    /// The length of `body` from which no further item should be added.
    pub target_bits: usize,
    /// The bits of `body` by class.
    pub bit_counts: BitCounts,
    header: FrameHeader,
    acknowledgement: u64,
    segments: SegmentIndexes,
    has_spare_airtime: bool,
    is_expedited: bool,
}

impl FrameBuilder {
    /// Lets the frame take at most one further item, and has parity cover it even on a slow or busy link.
    pub fn expedite_content(&mut self) {
        (self.target_bits, self.is_expedited) = (self.target_bits.min(self.body.get_bit_count() + 1), true);
    }

    /// The first bit of an empty body ends its list of segments. Hints are not content, as they need no acknowledgement.
    pub fn has_content(&self) -> bool {
        self.header.parity_mask == 0 && self.body.get_bit_count() > 1 + self.bit_counts.get(BitClass::Hint) as usize
    }

    pub fn has_hints(&self) -> bool {
        self.bit_counts.get(BitClass::Hint) > 0
    }
}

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
    pub bodies: SmallVec<[ReceivedBody; 1]>,
}

pub struct Session {
    pub cipher: FrameCipher,
    window: ReceiveWindow,
    highest_received: Option<u64>,
    parity_decoder: ParityDecoder,
    sent: SendWindow,
    pub control: ControlSender,
    control_receiver: ControlReceiver,
    liveness: Liveness,
    delay_reporter: DelayReporter,
    /// When the peer requested an acknowledgement or a loss was declared, if no frame has been sent since.
    acknowledge_at: Instant,
    /// The peer's requests that an acknowledgement cannot cover yet, because they overtook another frame.
    unanswered_requests: SmallVec<[u64; 2]>,
    /// When the frames that are missing below the given number can no longer arrive, earliest first.
    hole_timers: VecDeque<(Instant, u64)>,
    has_unreported_loss: bool,
    /// When to report the newest loss a second time, in case the first report is lost.
    repeat_report_at: Instant,
    /// The cached result of [`SendWindow::needs_parity`].
    needs_parity: bool,
    tail_probe: Option<TailProbe>,
}

/// Returns whether no parity is still to come for the frames before this one, so that the receiver may time them out.
fn starts_hole_timer(path: &PathEstimate, header: &FrameHeader) -> bool {
    header.parity_mask != 0 || path.is_half_duplex()
}

impl Session {
    pub fn new(now: Instant, cipher: FrameCipher) -> Self {
        Self {
            cipher,
            window: ReceiveWindow::default(),
            highest_received: None,
            parity_decoder: ParityDecoder::default(),
            sent: SendWindow::default(),
            control: ControlSender::default(),
            control_receiver: ControlReceiver::default(),
            liveness: Liveness::new(now),
            delay_reporter: DelayReporter::default(),
            acknowledge_at: Instant::NEVER,
            unanswered_requests: SmallVec::new(),
            hole_timers: VecDeque::new(),
            has_unreported_loss: false,
            repeat_report_at: Instant::NEVER,
            needs_parity: false,
            tail_probe: None,
        }
    }

    pub fn prefetch_receiving_buffers(&self) {
        self.cipher.prefetch_receiving_key();
        self.sent.prefetch_frames();
        self.parity_decoder.prefetch_bodies();
    }

    pub fn prefetch_sending_buffers(&self) {
        self.cipher.prefetch_sending_key();
        self.sent.prefetch_frames();
    }

    pub fn is_responsive(&self) -> bool {
        self.liveness.is_responsive()
    }

    pub fn is_verdict_pending(&self) -> bool {
        self.liveness.is_verdict_pending()
    }

    pub fn suspect_peer(&mut self, now: Instant) {
        self.liveness.suspect_peer(now);
    }

    pub fn has_failed(&self) -> bool {
        self.liveness.has_failed()
            || self.sent.count_unresolved() >= MAX_UNRESOLVED_FRAMES
            || self.control.get_queued_count().max(self.window.get_loss_count()) >= MAX_QUEUE_LENGTH
    }

    /// Returns the number below which no frame of the peer is accepted any more.
    pub fn get_first_unresolved_received(&self) -> u64 {
        self.window.get_first_unresolved()
    }

    pub fn can_send_content(&self, path: &PathEstimate) -> bool {
        self.sent.count_unresolved() < CONTENT_WINDOW_FRAMES && self.is_responsive() && !path.rate.is_paused()
    }

    pub fn get_request_time(&self, path: &PathEstimate, traffic_at: Option<Instant>) -> Instant {
        let content_request_at = if path.rate.is_paused() { Instant::default() } else { self.sent.get_request_time() };
        self.liveness.get_request_time(path, content_request_at, traffic_at)
    }

    pub fn get_acknowledgement_time(&self) -> Instant {
        self.acknowledge_at
    }

    /// Returns when a frame is due that only speeds up loss recovery.
    pub fn get_optional_frame_time(&self) -> Instant {
        let probe_at = self.tail_probe.as_ref().map_or(Instant::NEVER, |probe| probe.due_at);
        if self.needs_parity { Instant::default() } else { probe_at.min(self.repeat_report_at) }
    }

    /// Returns `None` if `datagram` is not an authentic frame of this session.
    pub fn decrypt_frame(
        &mut self,
        path: &mut PathEstimate,
        datagram: &[u8],
    ) -> Option<Result<(u64, Payload), Rejection>> {
        let (number, plaintext) = self.cipher.decrypt_frame(self.window.get_minimum_number(), datagram)?;
        let verdict = self.window.check_frame(number);
        if verdict == Err(Rejection::DeclaredLost) && self.window.mark_late(number) {
            path.record_late_frame();
            self.control.enqueue_record(Record::LateFrame);
        }
        Some(verdict.map(|()| (number, plaintext.into())))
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
        let first_unresolved = self.window.get_first_unresolved();
        self.liveness.record_received_frame(now);
        if Some(number) > self.highest_received {
            self.highest_received = Some(number);
            summary.outcomes = self.handle_acknowledgement(path, now, &header)?;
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
        if self.window.get_first_unresolved() > first_unresolved {
            self.delay_reporter.record_advance(now, path.receive_wait_s);
        }
        if starts_hole_timer(path, &header) && self.window.get_first_unresolved() < number {
            self.hole_timers.push_back((now.add_seconds(path.get_hole_timeout_s()), number));
        }
        Ok(summary)
    }

    /// Declares the peer's missing frames below `first_unexposed` lost, and schedules the acknowledgement that is due.
    fn resolve_frames(&mut self, now: Instant, first_unexposed: u64) {
        self.has_unreported_loss |= self.window.resolve_frames(first_unexposed);
        let first_unresolved = self.window.get_first_unresolved();
        let request_count = self.unanswered_requests.len();
        self.unanswered_requests.retain(|number| *number >= first_unresolved);
        if self.unanswered_requests.len() < request_count || self.has_unreported_loss {
            self.acknowledge_at = self.acknowledge_at.min(now);
        }
        self.hole_timers.retain(|&(_, number)| number > first_unresolved);
        self.parity_decoder.discard_obsolete(first_unresolved);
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
    ) -> DecodeResult<Vec<(u64, bool)>> {
        let first_unresolved = self.sent.get_first_unresolved();
        let acknowledgement = expand_number(header.acknowledgement.into(), ACKNOWLEDGEMENT_BITS, first_unresolved);
        check_below("acknowledgement", acknowledgement - first_unresolved, self.sent.count_unresolved() + 1)?;
        let mut outcomes: Vec<_> = (first_unresolved..acknowledgement).map(|number| (number, false)).collect();
        let mut newest_first = outcomes.iter_mut().rev();
        for &distance in &header.loss_distances {
            if let Some((_, is_lost)) = newest_first.nth(distance as usize) {
                *is_lost = true;
            }
        }
        let mut newest_received = None;
        for (frame, &(_, is_lost)) in self.sent.resolve_frames(outcomes.len()).zip(&outcomes) {
            path.record_outcome(frame.wire_bytes, is_lost, frame.parity_end.is_some());
            frame.segments.iter().for_each(|&index| self.control.handle_outcome(index, is_lost));
            if !is_lost {
                self.window.forget_losses(frame.acknowledgement);
                newest_received = Some(frame);
            }
        }
        self.tail_probe.take_if(|probe| probe.is_below(acknowledgement));
        self.needs_parity = self.sent.needs_parity();
        if !outcomes.is_empty()
            && self.liveness.record_acknowledgement(path, now, acknowledgement)
            && let Some(frame) = newest_received
        {
            let is_drained = self.sent.get_request_time() == Instant::NEVER;
            path.record_round_trip(now, &frame, header.acknowledgement_delay, is_drained);
        }
        Ok(outcomes)
    }

    /// Starts a frame of at most `limit_bytes`. A builder without content may be dropped; any other must be finished.
    pub fn begin_frame(
        &mut self,
        path: &PathEstimate,
        now: Instant,
        limit_bytes: usize,
        has_spare_airtime: bool,
        tree_count: usize,
    ) -> FrameBuilder {
        let number = self.sent.get_next_number();
        // Both fields start with the values that have the longest codes, and are set when the frame is finished.
        let reorder_count = (number - self.sent.get_first_unexposed()) as u32;
        let mut header = FrameHeader { requests_acknowledgement: true, reorder_count, ..FrameHeader::default() };
        header.acknowledgement_delay = self.delay_reporter.build_report(now, self.acknowledge_at != Instant::NEVER);
        let acknowledgement = self.window.write_acknowledgement(&mut header);
        let mut body = BitWriter::with_capacity(limit_bytes);
        header.encode(&mut body);
        let fixed_bits = ENVELOPE_BYTES * 8 + body.get_bit_count();
        body.truncate(0);

        let limit_bits = if self.can_send_content(path) { (limit_bytes * 8).saturating_sub(fixed_bits) } else { 0 };
        let target_bits = (path.get_target_frame_bytes() * 8).saturating_sub(fixed_bits).min(limit_bits);
        let segments = self.control.write_segments(&mut body, target_bits, tree_count);
        let mut bit_counts = BitCounts::default();
        bit_counts.add_bits(BitClass::TreeControl, body.get_bit_count());
        body.write_flag(false);
        FrameBuilder {
            number,
            body,
            limit_bits,
            target_bits,
            bit_counts,
            header,
            acknowledgement,
            segments,
            has_spare_airtime,
            is_expedited: false,
        }
    }

    /// Turns `frame`, whose body is empty, into a parity frame if one is due and fits. Returns whether it did.
    pub fn write_parity(&mut self, frame: &mut FrameBuilder) -> bool {
        if !std::mem::take(&mut self.needs_parity) {
            return false;
        }
        let (parity_mask, sum) = self.sent.build_parity();
        let fits = sum.bit_count + MAX_PARITY_HEADER_BITS <= frame.limit_bits;
        if fits {
            frame.header.parity_mask = parity_mask;
            frame.body.truncate(0);
            frame.body.write_payload(&sum);
            frame.bit_counts.add_bits(BitClass::Parity, sum.bit_count);
        }
        fits
    }

    /// Returns whether `frame` has content that a message may be waiting for.
    fn is_time_critical(&self, frame: &FrameBuilder) -> bool {
        let has_data = [BitClass::MessageHeader, BitClass::Resend].iter().any(|&class| frame.bit_counts.get(class) > 0);
        let is_advisory =
            !frame.segments.is_empty() && frame.segments.iter().all(|&index| self.control.is_advisory(index));
        frame.has_content() && (has_data || !is_advisory)
    }

    /// Returns whether a frame that is sent anyway should carry a request that would soon need a frame of its own.
    fn should_request_early(&self, path: &PathEstimate, now: Instant, has_content: bool) -> bool {
        !self.liveness.is_waiting()
            && (self.sent.count_unresolved() >= CONTENT_WINDOW_FRAMES / 2
                || has_content && path.throttle.needs_feedback(now)
                || self.sent.get_request_time() <= now.add_seconds(path.get_acknowledgement_delay_s() / 2.0))
    }

    /// Returns whether frames are sent so fast that the window would fill with only one request a round trip.
    fn needs_extra_request(&self, path: &PathEstimate, now: Instant) -> bool {
        let max_interval_s = path.get_response_timeout_s() * 2.0 / CONTENT_WINDOW_FRAMES as f64;
        self.sent.get_next_number().is_multiple_of(EXTRA_REQUEST_FRAMES as u64)
            && self.sent.find_recent_end(EXTRA_REQUEST_FRAMES).is_some_and(|ended_at| {
                now.get_seconds_since(ended_at) < max_interval_s * (EXTRA_REQUEST_FRAMES - 1) as f64
            })
    }

    /// Returns the datagram and its bits by class. Its first bit is transmitted at `starts_at`.
    pub fn finish_frame(
        &mut self,
        path: &PathEstimate,
        starts_at: Instant,
        frame: FrameBuilder,
        is_request: bool,
    ) -> (Vec<u8>, BitCounts) {
        let (has_content, is_time_critical) = (frame.has_content(), self.is_time_critical(&frame));
        let FrameBuilder { number, body, mut bit_counts, mut header, acknowledgement, segments, .. } = frame;
        let min_datagram_bytes = ENVELOPE_BYTES + 1 + body.get_bit_count().div_ceil(8);
        let is_protected = is_time_critical
            && (frame.has_spare_airtime || frame.is_expedited)
            && body.get_bit_count() + 8 + MAX_PARITY_HEADER_BITS <= frame.limit_bits
            && path.is_parity_useful(min_datagram_bytes / if frame.is_expedited { EXPEDITED_FRAME_WEIGHT } else { 1 });
        self.sent.record_parity(header.parity_mask, self.sent.compute_frame_end(path, starts_at, min_datagram_bytes));
        let earliest_start = self.sent.get_earliest_start(path, starts_at);
        let earliest_end = self.sent.compute_frame_end(path, earliest_start, min_datagram_bytes);
        header.reorder_count = self.sent.count_reorderable(path, earliest_end, is_protected);
        let is_request = is_request || self.should_request_early(path, starts_at, has_content);
        header.requests_acknowledgement = is_request || has_content && self.needs_extra_request(path, starts_at);

        let mut plaintext = BitWriter::with_capacity(body.get_bit_count() / 8 + 8);
        bit_counts.add_bits(BitClass::Acknowledgement, header.encode(&mut plaintext));
        plaintext.write_payload(body.as_payload());
        let datagram = self.cipher.encrypt_frame(number, &plaintext.as_payload().bytes);
        bit_counts.add_bits(BitClass::FrameHeader, datagram.len() * 8 - bit_counts.get_total() as usize);

        let end = self.sent.compute_frame_end(path, starts_at, datagram.len());
        let delay_s = path.get_acknowledgement_delay_s() * if is_time_critical { 1.0 } else { ADVISORY_DELAY_FACTOR };
        let request_at = if has_content { end.time.add_seconds(delay_s) } else { Instant::NEVER };
        let body = is_protected.then_some(body).map(|mut body| {
            body.write_bits(0u8, plaintext.get_bit_count().wrapping_neg() as u32 % 8);
            body.into_payload()
        });
        let wire_bytes = path.get_config().get_wire_bytes(datagram.len());
        let sent = SentFrame {
            end,
            wire_bytes,
            peer_turns_s: path.peer_turns_s,
            transmit_queue: path.transmit_queue,
            request_at,
            acknowledgement,
            segments,
            body,
            parity_end: None,
        };
        self.sent.push_frame(sent, header.reorder_count);
        if is_request {
            self.liveness.record_request(path, number, end.time);
        }
        self.update_timers(path, &header, number, end.time, is_time_critical);
        (datagram, bit_counts)
    }

    fn update_timers(
        &mut self,
        path: &PathEstimate,
        header: &FrameHeader,
        number: u64,
        ends_at: Instant,
        is_time_critical: bool,
    ) {
        let first_undetectable = if starts_hole_timer(path, header) { number } else { self.sent.get_first_unexposed() };
        if header.parity_mask == 0 {
            self.tail_probe.take_if(|probe| probe.record_frame(path, first_undetectable, ends_at));
        }
        if is_time_critical {
            self.tail_probe = Some(TailProbe::new(path, number, ends_at));
        } else if let Some(probe) = self.tail_probe.as_mut().filter(|_| header.parity_mask != 0) {
            probe.record_parity(path, ends_at);
        }
        self.needs_parity = self.sent.needs_parity();
        if self.acknowledge_at != Instant::NEVER {
            self.delay_reporter.record_answer(ends_at, path.get_reordering_s());
        }
        (self.acknowledge_at, self.repeat_report_at) = (Instant::NEVER, Instant::NEVER);
        if std::mem::take(&mut self.has_unreported_loss) {
            self.repeat_report_at = ends_at.add_seconds(path.get_optional_frame_delay_s());
        }
    }
}
