//! Builds a frame, and decides whether it requests an acknowledgement and whether parity covers it.

use super::{Session, starts_hole_timer};
use crate::link::congestion::PathEstimate;
use crate::link::recovery::send_window::{SegmentIndexes, SentFrame};
use crate::link::recovery::tail_probe::TailProbe;
use crate::link::session::cipher::{ENVELOPE_BYTES, derive_random_fraction};
use crate::link::tuning::*;
use crate::status::{BitClass, BitCounts};
use crate::time::Instant;
use crate::wire::bits::BitWriter;
use crate::wire::frame::FrameHeader;

/// A frame with its control segments, to which the data section is appended.
#[derive(Default)]
pub struct FrameBuilder {
    pub number: u64,
    pub body: BitWriter,
    /// The length that `body` must not exceed.
    pub limit_bits: usize,
    /// The length of `body` from which no further item should be added.
    pub target_bits: usize,
    /// The budget leaves room only for urgent messages.
    pub is_urgent_only: bool,
    /// Whether `body` has a data section.
    pub has_data: bool,
    /// The data section should end so that hints can follow it.
    pub has_waiting_hints: bool,
    /// The data section runs to the end of the frame, so nothing may be appended.
    pub is_closed: bool,
    /// No message waits for the content, so it gets no parity and no tail probe, and leaves the airtime spare for those of others.
    pub is_background: bool,
    /// The bits of `body` by class.
    pub bit_counts: BitCounts,
    header: FrameHeader,
    acknowledgement: u64,
    segments: SegmentIndexes,
    has_spare_airtime: bool,
    is_expedited: bool,
}

impl FrameBuilder {
    /// Returns a frame that takes no item, and is never sent.
    pub fn without_space() -> Self {
        Self::default()
    }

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

impl Session {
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
        header.has_delayed_records = now >= self.control_backlog_at.add_seconds(MAX_CONTROL_BACKLOG_S);
        let acknowledgement = self.window.get_first_unresolved();
        (header.acknowledgement, header.loss_runs) = (acknowledgement as u32, self.window.list_loss_runs());
        // A repeated request may end an outage that took an answer of this node.
        let is_answer = self.acknowledge_at != Instant::NEVER || self.liveness.is_repeating();
        if !path.is_on_demand() {
            header.report = self.timing_reporter.build_report(path, now, acknowledgement, is_answer);
        }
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
            is_urgent_only: false,
            has_data: false,
            has_waiting_hints: false,
            is_closed: false,
            is_background: false,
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
        let is_advisory =
            !frame.segments.is_empty() && frame.segments.iter().all(|&index| self.control.is_advisory(index));
        frame.has_content() && !frame.is_background && (frame.has_data || !is_advisory)
    }

    /// Returns whether a frame that is sent anyway should carry a request that would soon need a frame of its own.
    fn should_request_early(&self, path: &PathEstimate, now: Instant, has_content: bool) -> bool {
        !self.liveness.is_waiting()
            && (self.sent.count_unresolved() >= CONTENT_WINDOW_FRAMES / 2
                || has_content && (path.throttle.needs_feedback(now) || path.rate.needs_feedback(now))
                || !path.is_on_demand()
                    && self.sent.get_request_time() <= now.add_seconds(path.get_acknowledgement_delay_s() / 2.0))
    }

    /// Returns whether frames are sent so fast that the window would fill with only one request a round trip.
    fn needs_extra_request(&self, path: &PathEstimate, now: Instant) -> bool {
        let max_interval_s = path.get_response_timeout_s() * 2.0 / CONTENT_WINDOW_FRAMES as f64;
        self.sent.get_next_number().is_multiple_of(EXTRA_REQUEST_FRAMES as u64)
            && self.sent.find_recent_end(EXTRA_REQUEST_FRAMES).is_some_and(|ended_at| {
                now.get_seconds_since(ended_at) < max_interval_s * (EXTRA_REQUEST_FRAMES - 1) as f64
            })
    }

    /// Counts a datagram that a modem might drop as too short, and returns whether enough have been tried.
    fn needs_padding(&mut self, datagram_bytes: usize) -> bool {
        let Some(count) = self.short_frame_count.as_mut().filter(|_| datagram_bytes < PADDED_FRAME_BYTES) else {
            return false;
        };
        *count = count.saturating_add(1);
        *count > SHORT_FRAME_TRIAL_COUNT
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
        header.reorder_count =
            if path.is_on_demand() { 0 } else { self.sent.count_reorderable(path, earliest_end, is_protected) };
        // After a pause, a request shows a cut soonest. Under an allowance it also replaces the tail probe.
        let pause_s = starts_at.get_seconds_since(self.content_at);
        self.content_at = if has_content { starts_at } else { self.content_at };
        let is_metered_burst = path.has_allowance() && pause_s > path.get_acknowledgement_delay_s() / 2.0;
        let is_after_pause = is_metered_burst || pause_s > CONTENT_PAUSE_S;
        let is_requested = is_request;
        let needs_answer = has_content && std::mem::take(&mut self.needs_answer);
        let is_request = is_request
            || needs_answer && !self.liveness.is_waiting()
            || has_content && path.get_config().mailbox.is_some()
            || path.is_on_demand()
                && (is_time_critical || has_content && self.control.needs_acknowledgement() || self.is_paused(path))
            || is_time_critical && is_after_pause && !self.liveness.is_waiting()
            || self.should_request_early(path, starts_at, has_content);
        header.requests_acknowledgement = is_request
            || has_content && std::mem::take(&mut self.needs_request)
            || has_content && self.needs_extra_request(path, starts_at);
        // An answer on a mailbox link is billed, so only the link's own policy asks for one.
        header.requests_acknowledgement &= is_requested || path.get_config().mailbox.is_none();

        let has_waiting_records = self.control.get_queued_count() > 0;
        self.control_backlog_at =
            if has_waiting_records { self.control_backlog_at.min(starts_at) } else { Instant::NEVER };
        header.has_delayed_records = has_waiting_records && (header.has_delayed_records || body.get_bit_count() <= 1);

        let mut plaintext = BitWriter::with_capacity(body.get_bit_count() / 8 + 8);
        let acknowledgement_bits = header.encode(&mut plaintext);
        bit_counts.add_bits(BitClass::Acknowledgement, acknowledgement_bits);
        if !path.is_on_demand()
            && self.needs_padding(ENVELOPE_BYTES + (plaintext.get_bit_count() + body.get_bit_count()).div_ceil(8))
        {
            header.is_padded = true;
            plaintext.truncate(0);
            header.encode(&mut plaintext);
        }
        plaintext.write_payload(body.as_payload());
        let datagram = self.cipher.encrypt_frame(number, &plaintext.as_payload().bytes);
        bit_counts.add_bits(BitClass::FrameHeader, datagram.len() * 8 - bit_counts.get_total() as usize);

        let end = self.sent.compute_frame_end(path, starts_at, datagram.len());
        let delay_s = path.get_acknowledgement_delay_s();
        let delay_s = if is_time_critical {
            delay_s
        } else {
            (ADVISORY_DELAY_FACTOR * delay_s).min(delay_s.max(MAX_ADVISORY_DELAY_S))
        };
        let is_attachment = std::mem::take(&mut self.has_only_attached_record) && !is_time_critical;
        // On an on-demand link, the next frame exposes the loss of advisory records soon enough.
        let needs_verdict = has_content && !is_attachment && (header.requests_acknowledgement || !path.is_on_demand());
        let request_at = if needs_verdict { end.time.add_seconds(delay_s) } else { Instant::NEVER };
        let body = is_protected.then_some(body).map(|mut body| {
            body.write_bits(0u8, plaintext.get_bit_count().wrapping_neg() as u32 % 8);
            body.into_payload()
        });
        let sent = SentFrame {
            end,
            departure: path.build_departure(
                starts_at,
                datagram.len(),
                !has_content && self.sent.get_request_time() == Instant::NEVER,
            ),
            request_at,
            acknowledgement,
            segments,
            body,
            parity_end: None,
        };
        self.sent.push_frame(sent, header.reorder_count);
        if path.is_on_demand() {
            (self.acknowledge_at, self.has_unreported_loss) = (Instant::NEVER, false);
            return (datagram, bit_counts);
        }
        if is_request {
            self.liveness.record_request(path, number, end.time, derive_random_fraction(&datagram));
        }
        self.update_timers(path, &header, number, end.time, is_time_critical && !(is_metered_burst && is_request));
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
        if is_time_critical || header.parity_mask != 0 || self.tail_probe.is_some() {
            self.critical_end_at = ends_at;
        }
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
            self.timing_reporter.record_answer(ends_at, path.get_reordering_s());
        }
        (self.acknowledge_at, self.repeat_report_at) = (Instant::NEVER, Instant::NEVER);
        if std::mem::take(&mut self.has_unreported_loss) {
            self.repeat_report_at = ends_at.add_seconds(path.get_optional_frame_delay_s());
        }
    }
}
