//! The frames of one session: numbering, acknowledgements, and the control stream that rides on them.

use std::collections::VecDeque;

use super::cipher::{ENVELOPE_BYTES, FrameCipher};
use super::control_stream::{ControlReceiver, ControlSender, SegmentIndexes};
use super::liveness::Liveness;
use super::path::PathEstimate;
use super::receive_window::{ReceiveWindow, Rejection};
use crate::message::Payload;
use crate::status::{BitClass, BitCounts};
use crate::time::Instant;
use crate::wire::bits::{BitReader, BitWriter, DecodeResult, check_below};
use crate::wire::control::Record;
use crate::wire::frame::{ACKNOWLEDGEMENT_BITS, FrameHeader, Segment, expand_number};

/// No content is sent while this many frames are unresolved.
const CONTENT_WINDOW_FRAMES: usize = 96;
/// The session ends at this many, before an acknowledgement number could be ambiguous.
const MAX_UNRESOLVED_FRAMES: usize = (1 << ACKNOWLEDGEMENT_BITS) - 1;
/// The session ends if this many control records wait, or this many losses are unconfirmed, which bounds its memory.
const MAX_QUEUE_LENGTH: usize = 1 << 17;

struct SentFrame {
    ends_at: Instant,
    wire_bytes: usize,
    has_content: bool,
    /// The acknowledgement number in this frame's header.
    acknowledgement: u64,
    segments: SegmentIndexes,
}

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
}

impl FrameBuilder {
    /// The first bit of an empty body ends its list of segments. Hints are not content, as they need no acknowledgement.
    pub fn has_content(&self) -> bool {
        self.body.get_bit_count() > 1 + self.bit_counts.get(BitClass::Hint) as usize
    }

    pub fn has_hints(&self) -> bool {
        self.bit_counts.get(BitClass::Hint) > 0
    }
}

/// What the header and the segments of a received frame yielded.
#[derive(Default)]
pub struct FrameSummary {
    /// The numbers of the sent frames that are now resolved, in ascending order, and whether each was lost.
    pub outcomes: Vec<(u64, bool)>,
    pub batches: Vec<Payload>,
}

pub struct Session {
    cipher: FrameCipher,
    window: ReceiveWindow,
    highest_received: Option<u64>,
    /// The frames from `first_unresolved` onward.
    sent_frames: VecDeque<SentFrame>,
    first_unresolved: u64,
    pub control: ControlSender,
    control_receiver: ControlReceiver,
    liveness: Liveness,
    /// When the peer requested an acknowledgement or a loss was declared, if no frame has been sent since.
    acknowledge_at: Instant,
}

impl Session {
    pub fn new(now: Instant, cipher: FrameCipher) -> Self {
        Self {
            cipher,
            window: ReceiveWindow::default(),
            highest_received: None,
            sent_frames: VecDeque::new(),
            first_unresolved: 0,
            control: ControlSender::default(),
            control_receiver: ControlReceiver::default(),
            liveness: Liveness::new(now),
            acknowledge_at: Instant::NEVER,
        }
    }

    pub fn is_responsive(&self) -> bool {
        self.liveness.is_responsive()
    }

    pub fn has_failed(&self) -> bool {
        self.liveness.has_failed()
            || self.sent_frames.len() >= MAX_UNRESOLVED_FRAMES
            || self.control.get_queued_count().max(self.window.get_loss_count()) >= MAX_QUEUE_LENGTH
    }

    /// Returns the number below which no frame of the peer is accepted any more.
    pub fn get_first_unresolved_received(&self) -> u64 {
        self.window.get_first_unresolved()
    }

    pub fn can_send_content(&self) -> bool {
        self.sent_frames.len() < CONTENT_WINDOW_FRAMES && self.is_responsive()
    }

    pub fn get_request_time(&self, path: &PathEstimate, traffic_at: Option<Instant>) -> Instant {
        let oldest_content = self.sent_frames.iter().find(|frame| frame.has_content);
        self.liveness.get_request_time(path, oldest_content.map_or(Instant::NEVER, |frame| frame.ends_at), traffic_at)
    }

    /// Returns when an acknowledgement or a tail probe is due.
    pub fn get_empty_frame_time(&self) -> Instant {
        self.acknowledge_at.min(self.liveness.get_tail_probe_time())
    }

    /// Returns `None` if `datagram` is not an authentic frame of this session.
    pub fn decrypt_frame(&mut self, datagram: &[u8]) -> Option<Result<(u64, Payload), Rejection>> {
        let (number, plaintext) = self.cipher.decrypt_frame(self.window.get_minimum_number(), datagram)?;
        let verdict = self.window.check_frame(number);
        if verdict == Err(Rejection::DeclaredLost) && self.window.mark_late(number) {
            self.control.enqueue_record(Record::LateFrame);
        }
        Some(verdict.map(|()| (number, plaintext.into())))
    }

    /// Reads the header and the segments of frame `number`, and leaves `reader` at its data section.
    pub fn read_frame(
        &mut self,
        path: &mut PathEstimate,
        now: Instant,
        number: u64,
        reader: &mut BitReader,
    ) -> DecodeResult<FrameSummary> {
        let (header, mut summary) = (FrameHeader::decode(reader)?, FrameSummary::default());
        if self.window.record_frame(number, header.reorder_count) || header.requests_acknowledgement {
            self.acknowledge_at = self.acknowledge_at.min(now);
        }
        self.liveness.record_received_frame(now);
        if Some(number) > self.highest_received {
            self.highest_received = Some(number);
            summary.outcomes = self.handle_acknowledgement(path, now, &header)?;
        }
        while let Some(segment) = Segment::decode(reader)? {
            self.control_receiver.handle_segment(segment, &mut summary.batches)?;
        }
        Ok(summary)
    }

    fn handle_acknowledgement(
        &mut self,
        path: &mut PathEstimate,
        now: Instant,
        header: &FrameHeader,
    ) -> DecodeResult<Vec<(u64, bool)>> {
        let acknowledgement = expand_number(header.acknowledgement.into(), ACKNOWLEDGEMENT_BITS, self.first_unresolved);
        check_below("acknowledgement", acknowledgement - self.first_unresolved, self.sent_frames.len() + 1)?;
        let mut outcomes: Vec<_> = (self.first_unresolved..acknowledgement).map(|number| (number, false)).collect();
        let mut newest_first = outcomes.iter_mut().rev();
        for &distance in &header.loss_distances {
            if let Some((_, is_lost)) = newest_first.nth(distance as usize) {
                *is_lost = true;
            }
        }
        let mut newest_ends_at = None;
        for (frame, &(_, is_lost)) in self.sent_frames.drain(..outcomes.len()).zip(&outcomes) {
            path.record_outcome(frame.wire_bytes, is_lost);
            frame.segments.iter().for_each(|&index| self.control.handle_outcome(index, is_lost));
            if !is_lost {
                self.window.forget_losses(frame.acknowledgement);
                newest_ends_at = Some(frame.ends_at);
            }
        }
        self.first_unresolved = acknowledgement;
        if !outcomes.is_empty()
            && self.liveness.record_acknowledgement(path, now, acknowledgement)
            && let Some(ends_at) = newest_ends_at
        {
            path.record_round_trip(now, now.get_seconds_since(ends_at));
        }
        Ok(outcomes)
    }

    /// Starts a frame of at most `limit_bytes`. A builder without content may be dropped; any other must be finished.
    pub fn begin_frame(
        &mut self,
        path: &PathEstimate,
        now: Instant,
        limit_bytes: usize,
        tree_count: usize,
    ) -> FrameBuilder {
        let mut header =
            FrameHeader { reorder_count: self.count_reorderable_frames(path, now), ..FrameHeader::default() };
        let acknowledgement = self.window.write_acknowledgement(&mut header);
        let mut body = BitWriter::with_capacity(limit_bytes);
        header.encode(&mut body);
        let fixed_bits = ENVELOPE_BYTES * 8 + body.get_bit_count();
        body.truncate(0);

        let limit_bits = if self.can_send_content() { (limit_bytes * 8).saturating_sub(fixed_bits) } else { 0 };
        let target_bits = (path.get_target_frame_bytes() * 8).saturating_sub(fixed_bits).min(limit_bits);
        let segments = self.control.write_segments(&mut body, target_bits, tree_count);
        let mut bit_counts = BitCounts::default();
        bit_counts.add_bits(BitClass::TreeControl, body.get_bit_count());
        body.write_flag(false);
        let number = self.first_unresolved + self.sent_frames.len() as u64;
        FrameBuilder { number, body, limit_bits, target_bits, bit_counts, header, acknowledgement, segments }
    }

    /// Returns how many of the newest sent frames could arrive after a frame that ends at `ends_at`.
    fn count_reorderable_frames(&self, path: &PathEstimate, ends_at: Instant) -> u32 {
        let reordering_s = path.get_reordering_s();
        self.sent_frames.iter().rev().take_while(|frame| frame.ends_at.add_seconds(reordering_s) > ends_at).count()
            as u32
    }

    /// Returns the datagram and its bits by class. Its first bit is transmitted at `starts_at`.
    pub fn finish_frame(
        &mut self,
        path: &PathEstimate,
        starts_at: Instant,
        frame: FrameBuilder,
        is_request: bool,
    ) -> (Vec<u8>, BitCounts) {
        let has_content = frame.has_content();
        let FrameBuilder { number, body, mut bit_counts, mut header, acknowledgement, segments, .. } = frame;
        let earliest_end = starts_at.add_seconds(path.get_airtime_s(ENVELOPE_BYTES + body.get_bit_count() / 8));
        header.reorder_count = self.count_reorderable_frames(path, earliest_end);
        let is_request =
            is_request || self.sent_frames.len() >= CONTENT_WINDOW_FRAMES / 2 && !self.liveness.is_waiting();
        header.requests_acknowledgement = is_request;

        let mut plaintext = BitWriter::with_capacity(body.get_bit_count() / 8 + 8);
        bit_counts.add_bits(BitClass::Acknowledgement, header.encode(&mut plaintext));
        plaintext.write_payload(body.as_payload());
        let datagram = self.cipher.encrypt_frame(number, &plaintext.as_payload().bytes);
        bit_counts.add_bits(BitClass::FrameHeader, datagram.len() * 8 - bit_counts.get_total() as usize);

        let ends_at = starts_at.add_seconds(path.get_airtime_s(datagram.len()));
        let wire_bytes = path.get_config().get_wire_bytes(datagram.len());
        self.sent_frames.push_back(SentFrame { ends_at, wire_bytes, has_content, acknowledgement, segments });
        self.liveness.record_sent_frame(path, number, ends_at, has_content, is_request);
        self.acknowledge_at = Instant::NEVER;
        (datagram, bit_counts)
    }
}
