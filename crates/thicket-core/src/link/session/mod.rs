//! The frames of one session: numbering, acknowledgements, and the control stream that they carry.

pub mod cipher;
mod control_stream;
pub mod handshake;
mod receiving;
mod sending;

use std::collections::VecDeque;

pub use receiving::FrameSummary;
pub use sending::FrameBuilder;
use smallvec::SmallVec;

use crate::link::congestion::PathEstimate;
use crate::link::congestion::timing_report::TimingReporter;
use crate::link::recovery::liveness::Liveness;
use crate::link::recovery::parity::ParityDecoder;
use crate::link::recovery::receive_window::ReceiveWindow;
use crate::link::recovery::send_window::SendWindow;
use crate::link::recovery::tail_probe::TailProbe;
use crate::link::session::cipher::FrameCipher;
use crate::link::session::control_stream::{ControlReceiver, ControlSender};
use crate::link::tuning::*;
use crate::time::Instant;
use crate::wire::control::Record;
use crate::wire::frame::{ACKNOWLEDGEMENT_BITS, FrameHeader};

/// The session ends at this many, before an acknowledgement number could be ambiguous.
const MAX_UNRESOLVED_FRAMES: usize = (1 << ACKNOWLEDGEMENT_BITS) - 1;

pub struct Session {
    pub cipher: FrameCipher,
    window: ReceiveWindow,
    highest_received: Option<u64>,
    parity_decoder: ParityDecoder,
    sent: SendWindow,
    pub control: ControlSender,
    control_receiver: ControlReceiver,
    liveness: Liveness,
    timing_reporter: TimingReporter,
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
    /// Whether the next frame with content requests an acknowledgement.
    needs_request: bool,
    /// Whether that request is repeated until it is answered.
    needs_answer: bool,
    /// When the last frame with content started.
    content_at: Instant,
    tail_probe: Option<TailProbe>,
    /// The end of the last frame that a message may be waiting for, or that protects such a frame.
    critical_end_at: Instant,
    /// The number of frames below [`PADDED_FRAME_BYTES`] that were sent, or `None` once one has arrived.
    short_frame_count: Option<u32>,
    /// When a frame of the peer was last declared lost.
    declared_loss_at: Option<Instant>,
    /// When a late frame may widen the reordering window again.
    next_widening_at: Instant,
    /// Whether the next frame has no record but one from [`Self::attach_record`].
    has_only_attached_record: bool,
    /// Since when each frame has left control records waiting.
    control_backlog_at: Instant,
    /// When the last frame arrived whose sender had no delayed control records, or else the start of the session.
    current_at: Instant,
    /// The value of [`Self::get_current_time`] before that frame.
    previous_current_at: Instant,
}

/// Returns whether no parity is still to come for the frames before this one, so that the receiver may time them out.
fn starts_hole_timer(path: &PathEstimate, header: &FrameHeader) -> bool {
    header.parity_mask != 0 || path.is_half_duplex()
}

impl Session {
    pub fn new(now: Instant, cipher: FrameCipher, path: &PathEstimate) -> Self {
        Self {
            cipher,
            window: ReceiveWindow::default(),
            highest_received: None,
            parity_decoder: ParityDecoder::default(),
            sent: SendWindow::new(if path.flight.is_some() { BROADBAND_WINDOW_PACING } else { WINDOW_PACING }),
            control: ControlSender::default(),
            control_receiver: ControlReceiver::default(),
            liveness: Liveness::new(now),
            timing_reporter: TimingReporter::default(),
            acknowledge_at: Instant::NEVER,
            unanswered_requests: SmallVec::new(),
            hole_timers: VecDeque::new(),
            has_unreported_loss: false,
            repeat_report_at: Instant::NEVER,
            needs_parity: false,
            needs_request: false,
            needs_answer: false,
            content_at: now,
            tail_probe: None,
            critical_end_at: now,
            short_frame_count: Some(0),
            declared_loss_at: None,
            next_widening_at: now,
            has_only_attached_record: false,
            control_backlog_at: Instant::NEVER,
            current_at: now,
            previous_current_at: now,
        }
    }

    /// Queues an advisory `record` for a frame that is about to be built. It causes no request, so the next one shows its loss.
    pub fn attach_record(&mut self, record: Record) {
        self.has_only_attached_record = self.control.get_queued_count() == 0;
        self.control.enqueue_record(record);
    }

    /// Returns the latest time as of which all control records of the peer have been processed.
    pub fn get_current_time(&self) -> Instant {
        if self.control_receiver.has_early_segments() { self.previous_current_at } else { self.current_at }
    }

    pub fn request_acknowledgement(&mut self) {
        self.needs_request = true;
    }

    /// Like [`Self::request_acknowledgement`], but the loss of that frame is noticed too, at the request's timeout.
    pub fn require_acknowledgement(&mut self) {
        self.needs_answer = true;
    }

    pub fn is_responsive(&self) -> bool {
        self.liveness.is_responsive()
    }

    pub fn get_outage_start_time(&self) -> Option<Instant> {
        self.liveness.get_outage_start_time()
    }

    pub fn is_verdict_pending(&self) -> bool {
        self.liveness.is_verdict_pending()
    }

    pub fn get_silence_s(&self, path: &PathEstimate, now: Instant) -> f64 {
        self.liveness.get_silence_s(path, now)
    }

    pub fn get_overdue_time(&self, path: &PathEstimate, is_fade_likely: bool) -> Option<Instant> {
        self.liveness.get_overdue_time(path, is_fade_likely)
    }

    pub fn get_ready_time(&self) -> Instant {
        self.sent.get_ready_time()
    }

    pub fn has_declared_loss(&self, now: Instant, within_s: f64) -> bool {
        self.declared_loss_at.is_some_and(|time| now.get_seconds_since(time) < within_s)
    }

    /// Returns whether `datagram` is one of this node's own recent frames.
    pub fn is_echo(&self, datagram: &[u8]) -> bool {
        self.cipher.is_own_frame(self.sent.get_next_number().saturating_sub(1 << u8::BITS), datagram)
    }

    pub fn has_failed(&self, path: &PathEstimate) -> bool {
        self.liveness.has_failed(path)
            || self.sent.count_unresolved() >= MAX_UNRESOLVED_FRAMES
            || self.control.get_queued_count() >= MAX_QUEUE_LENGTH
    }

    /// Returns whether so many frames are unresolved that each further one is followed by a pause.
    pub fn is_window_paced(&self) -> bool {
        self.sent.count_unresolved() > self.sent.pacing.unpaced_frames
    }

    /// Returns the number below which no frame of the peer is accepted any more.
    pub fn get_first_unresolved_received(&self) -> u64 {
        self.window.get_first_unresolved()
    }

    /// Returns whether content waits for an acknowledgement, which is therefore requested at once.
    fn is_paused(&self, path: &PathEstimate) -> bool {
        path.rate.is_paused()
            || self.window.has_long_loss_list()
            || path.flight.as_ref().is_some_and(|flight| flight.is_reached())
    }

    pub fn can_send_content(&self, path: &PathEstimate) -> bool {
        let bulk_bytes = CONTENT_WINDOW_FRAMES * path.get_config().mtu_bytes / 2;
        let is_bulk = path.flight.as_ref().is_some_and(|flight| flight.get_unresolved_bytes() > bulk_bytes);
        let frame_limit = if is_bulk { BULK_WINDOW_FRAMES } else { CONTENT_WINDOW_FRAMES };
        self.sent.count_unresolved() < frame_limit && self.is_responsive() && !self.is_paused(path)
    }

    pub fn get_request_time(&self, path: &PathEstimate, traffic_at: Option<Instant>) -> Instant {
        let content_request_at = if self.is_paused(path) { Instant::default() } else { self.sent.get_request_time() };
        self.liveness.get_request_time(path, content_request_at, traffic_at)
    }

    pub fn count_unresolved_frames(&self) -> usize {
        self.sent.count_unresolved()
    }

    pub fn has_unresolved_content(&self) -> bool {
        self.sent.get_request_time() != Instant::NEVER
    }

    pub fn has_unreported_loss(&self) -> bool {
        self.has_unreported_loss
    }

    pub fn get_acknowledgement_time(&self) -> Instant {
        self.acknowledge_at
    }

    /// Returns whether the loss of a recent frame in either direction may yet need a probe, a report or a resend.
    pub fn may_need_recovery(&self, path: &PathEstimate, now: Instant) -> bool {
        let report_s = 2.0 * path.get_max_latency_s()
            + path.get_airtime_s(EMPTY_FRAME_BYTES)
            + path.compute_turn_s(EMPTY_FRAME_BYTES);
        self.get_optional_frame_time() != Instant::NEVER
            || now.get_seconds_since(self.critical_end_at) < report_s
            || path.is_half_duplex()
                && (!self.hole_timers.is_empty() || self.has_declared_loss(now, path.get_response_timeout_s()))
    }

    /// Returns when a frame is due that only speeds up loss recovery.
    pub fn get_optional_frame_time(&self) -> Instant {
        let probe_at = self.tail_probe.as_ref().map_or(Instant::NEVER, |probe| probe.due_at);
        if self.needs_parity { Instant::default() } else { probe_at.min(self.repeat_report_at) }
    }
}
