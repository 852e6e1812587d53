//! The sent frames that the peer has not resolved yet, which of them a new frame exposes, and their parity.
//!
//! A frame *exposes* the earlier frames that it leaves out of its reorder count: once it arrives, the receiver declares
//! those of them lost that are missing.

use std::collections::VecDeque;
use std::collections::vec_deque::Drain;

use smallvec::SmallVec;

use crate::link::congestion::{Departure, PathEstimate};
use crate::link::recovery::parity::ParitySum;
use crate::link::tuning::*;
use crate::message::Payload;
use crate::time::Instant;
use crate::wire::frame::PARITY_SPAN;

/// The end of a frame on two clocks. A queue in the modem can delay a frame, but cannot shorten the later ones.
#[derive(Clone, Copy)]
pub struct FrameEnd {
    pub time: Instant,
    /// The total serialization time of the session's frames at the nominal rate.
    pub airtime_s: f64,
}

impl FrameEnd {
    /// On a half-duplex link `earlier` may have waited for any number of the peer's frames, so its time proves nothing.
    /// On another link of the same modem it may have waited behind such a frame.
    fn can_overtake(self, earlier: Self, path: &PathEstimate) -> bool {
        let timeout_s =
            path.get_hole_timeout_s() + path.transmit_queue.max_wait_s + path.transmit_queue.unobserved_wait_s;
        self.airtime_s - earlier.airtime_s < path.get_reordering_s()
            && (path.is_half_duplex() || self.time.get_seconds_since(earlier.time) < timeout_s)
    }
}

/// The segments of the control stream that a frame carries.
pub type SegmentIndexes = SmallVec<[u64; 2]>;

pub struct SentFrame {
    pub end: FrameEnd,
    pub departure: Departure,
    /// When to request an acknowledgement for this frame. Never, unless it has content.
    pub request_at: Instant,
    /// The acknowledgement number in this frame's header.
    pub acknowledgement: u64,
    pub segments: SegmentIndexes,
    /// The body with its padding, if a parity frame should cover it.
    pub body: Option<Payload>,
    /// The end of the first parity frame that covers this frame.
    pub parity_end: Option<FrameEnd>,
}

/// Indexes in [`SendWindow::frames`].
type FrameIndexes = SmallVec<[usize; PARITY_SPAN as usize]>;

pub struct SendWindow {
    pub pacing: WindowPacing,
    /// The frames from `first_unresolved` onward.
    frames: VecDeque<SentFrame>,
    first_unresolved: u64,
    first_unexposed: u64,
    airtime_s: f64,
}

impl SendWindow {
    pub fn new(pacing: WindowPacing) -> Self {
        Self { pacing, frames: VecDeque::new(), first_unresolved: 0, first_unexposed: 0, airtime_s: 0.0 }
    }

    pub fn get_first_unresolved(&self) -> u64 {
        self.first_unresolved
    }

    pub fn get_first_unexposed(&self) -> u64 {
        self.first_unexposed
    }

    pub fn get_next_number(&self) -> u64 {
        self.first_unresolved + self.frames.len() as u64
    }

    pub fn count_unresolved(&self) -> usize {
        self.frames.len()
    }

    /// Returns the end of the oldest of the last `count` frames, if it is unresolved.
    pub fn find_recent_end(&self, count: usize) -> Option<Instant> {
        Some(self.frames.get(self.frames.len().checked_sub(count)?)?.end.time)
    }

    /// Returns when another frame number may be used.
    pub fn get_ready_time(&self) -> Instant {
        let pause_s = self.pacing.step_s * self.frames.len().saturating_sub(self.pacing.unpaced_frames) as f64;
        self.frames
            .back()
            .filter(|_| pause_s > 0.0)
            .map_or(Instant::default(), |frame| frame.end.time.add_seconds(pause_s))
    }

    pub fn get_request_time(&self) -> Instant {
        self.frames.iter().map(|frame| frame.request_at).min().unwrap_or(Instant::NEVER)
    }

    /// Returns the end of the next frame, if it has `datagram_bytes` and its first bit is sent at `starts_at`.
    pub fn compute_frame_end(&self, path: &PathEstimate, starts_at: Instant, datagram_bytes: usize) -> FrameEnd {
        FrameEnd {
            time: starts_at.add_seconds(path.get_airtime_s(datagram_bytes)),
            airtime_s: self.airtime_s + path.get_nominal_airtime_s(datagram_bytes),
        }
    }

    /// Returns the earliest time for the first bit of a frame whose preamble ends at `starts_at`. A modem omits the
    /// preamble if it is still transmitting the previous frame.
    pub fn get_earliest_start(&self, path: &PathEstimate, starts_at: Instant) -> Instant {
        let previous_end = self.frames.back().map_or(starts_at, |frame| frame.end.time.min(starts_at));
        let is_adjacent = starts_at.get_seconds_since(previous_end) < path.get_preamble_s() + SCHEDULING_LAG_S;
        if is_adjacent { previous_end } else { starts_at }
    }

    fn list_unexposed(&self) -> std::ops::Range<usize> {
        self.first_unexposed.saturating_sub(self.first_unresolved) as usize..self.frames.len()
    }

    /// Returns the frames that the next parity frame would cover, newest first: those that none has covered, and, to
    /// reach `min_count`, the newest of the others. Only frames that the peer can still recover are eligible.
    fn select_parity_frames(&self, span: u64, min_count: usize) -> FrameIndexes {
        let eligible =
            self.list_unexposed().rev().take(span as usize).filter(|&index| self.frames[index].body.is_some());
        let mut indexes = FrameIndexes::new();
        for index in eligible {
            if self.frames[index].parity_end.is_none() || indexes.len() < min_count {
                indexes.push(index);
            }
        }
        indexes
    }

    /// Returns whether a frame waits for parity and a parity frame can be built. It needs two frames: the parity of one
    /// would be a resend without evidence of a loss.
    pub fn needs_parity(&self) -> bool {
        let indexes = self.select_parity_frames(PARITY_SPAN, 2);
        indexes.len() >= 2 && indexes.iter().any(|&index| self.frames[index].parity_end.is_none())
    }

    /// Returns the mask and the body of a parity frame.
    pub fn build_parity(&self) -> (u32, Payload) {
        let (mut parity_mask, mut sum) = (0, ParitySum::default());
        for index in self.select_parity_frames(PARITY_SPAN, 2) {
            parity_mask |= 1 << (self.frames.len() - 1 - index);
            self.frames[index].body.iter().for_each(|body| sum.add_body(body));
        }
        (parity_mask, sum.into_payload())
    }

    pub fn record_parity(&mut self, parity_mask: u32, end: FrameEnd) {
        for (distance, frame) in self.frames.iter_mut().rev().take(PARITY_SPAN as usize).enumerate() {
            if parity_mask >> distance & 1 == 1 {
                frame.parity_end.get_or_insert(end);
            }
        }
    }

    /// Returns the reorder count of the next frame, which `is_protected` if parity will cover it. The count includes
    /// the frames that it can overtake, those whose parity it can overtake, and those that are about to get parity.
    pub fn count_reorderable(&self, path: &PathEstimate, end: FrameEnd, is_protected: bool) -> u32 {
        let mut awaiting_parity = FrameIndexes::new();
        if is_protected || self.needs_parity() {
            awaiting_parity = self.select_parity_frames(PARITY_SPAN - 1, if is_protected { 1 } else { 2 });
        }
        let is_reorderable = |index: &usize| {
            let frame = &self.frames[*index];
            end.can_overtake(frame.parity_end.unwrap_or(frame.end), path)
                || awaiting_parity.contains(index)
                    && (frame.parity_end.is_some()
                        || end.time.get_seconds_since(frame.end.time) < path.get_parity_timeout_s())
        };
        self.list_unexposed().find(is_reorderable).map_or(0, |index| (self.frames.len() - index) as u32)
    }

    pub fn push_frame(&mut self, frame: SentFrame, reorder_count: u32) {
        self.first_unexposed = self.get_next_number() - u64::from(reorder_count);
        self.airtime_s = frame.end.airtime_s;
        self.frames.push_back(frame);
    }

    /// Removes the oldest `count` frames.
    pub fn resolve_frames(&mut self, count: usize) -> Drain<'_, SentFrame> {
        self.first_unresolved += count as u64;
        self.frames.drain(..count)
    }
}
