//! Lets the children of one parent repair each other's losses in their own slots.
//!
//! Each pair of stations fades independently, so what one child has lost most others have. They fill their slots with parity of the
//! parent's stream, and the next of them forwards each frame that a sibling has sent to the parent. The others do so too once a frame
//! of the parent shows that it has not arrived. None of this needs a request.

use std::collections::VecDeque;

use super::stream::{DECODING_MARGIN, StreamReceiver};
use super::tuning::*;
use crate::time::Instant;
use crate::wire::net_frame::{NetFrame, PeerParity, Reply, Segment};

const MAX_FORWARDED_SEGMENTS: usize = 12;
/// The header of a forwarded segment takes at most this many symbols, if it starts at most [`MAX_FORWARDED_OFFSET`] before its end.
const FORWARDING_SYMBOLS: usize = 2;
const MAX_FORWARDED_OFFSET: usize = 255;

/// Source symbols that a sibling has sent to the parent, and that the parent has not acknowledged yet.
pub struct OverheardSegment {
    pub station: usize,
    pub segment: Segment,
    /// The latest time at which they have reached the parent, and the time after which they are dropped.
    pub arrives_at: Instant,
    pub expires_at: Instant,
    /// This station has the next slot, and forwards them without knowing whether they have arrived.
    pub is_next: bool,
    /// A later frame of the parent has not acknowledged them.
    pub is_lost: bool,
}

#[derive(Default)]
pub struct PeerRepair {
    overheard: VecDeque<OverheardSegment>,
    /// The number of decoded symbols at the starts of this station's last turns, the latest first.
    decoded_counts: [u64; PEER_WINDOW_TURNS + 1],
    /// This station's share of the parity that the children owe each other, in symbols.
    credit: f64,
    /// The first symbol that a sibling has reported to lack since this station's last turn, and where the last sibling has entered
    /// the stream. It cannot use a window that starts earlier. All count from this station's entry.
    first_lacking: Option<u64>,
    latest_entry: u64,
    window_start: u64,
}

impl PeerRepair {
    /// `sibling_count` other children of the parent hear this station.
    pub fn start_turn(&mut self, inbound: &StreamReceiver, sibling_count: u32) {
        self.decoded_counts.rotate_right(1);
        self.decoded_counts[0] = inbound.count_decoded();
        let new_count = (self.decoded_counts[0] - self.decoded_counts[1]) as f64;
        let first_lacking = self.first_lacking.take();
        self.window_start =
            self.decoded_counts[PEER_WINDOW_TURNS].max(self.latest_entry).min(first_lacking.unwrap_or(u64::MAX));
        self.credit = match sibling_count {
            0 => 0.0,
            _ if first_lacking.is_some() => f64::INFINITY,
            _ if new_count == 0.0 => 0.0,
            _ => {
                let share = PEER_PARITY_COPIES * (new_count + DECODING_MARGIN as f64) / f64::from(sibling_count);
                self.credit.min(new_count) + share
            }
        };
    }

    pub fn record_sibling_loss(&mut self, first_lacking: u64) {
        self.first_lacking = Some(first_lacking.min(self.first_lacking.unwrap_or(u64::MAX)));
    }

    pub fn record_sibling_segment(&mut self, overheard: OverheardSegment) {
        if overheard.segment.source_offset as usize + overheard.segment.source.len() > MAX_FORWARDED_OFFSET {
            return;
        }
        self.overheard.drain(..self.overheard.len().saturating_sub(MAX_FORWARDED_SEGMENTS - 1));
        self.overheard.push_back(overheard);
    }

    /// Records that the parent has built a frame at `built_at`. That acknowledges the segments that had arrived.
    pub fn record_parent_frame(&mut self, built_at: Instant) {
        self.overheard.iter_mut().for_each(|overheard| overheard.is_lost |= overheard.arrives_at < built_at);
    }

    /// Forgets the segments that the parent acknowledges in `frame`, and notes where siblings enter `inbound`.
    pub fn handle_replies(&mut self, inbound: &StreamReceiver, frame: &NetFrame) {
        for &(station, reply) in &frame.replies {
            if let Reply::Accept(_, entry) = reply {
                let distance = entry.wrapping_sub(inbound.get_acknowledgement().next).cast_signed();
                let entry = inbound.count_decoded().saturating_add_signed(distance.into());
                self.latest_entry = self.latest_entry.max(entry);
            }
            if let Reply::Acknowledge(acknowledgement)
            | Reply::Accept(acknowledgement, _)
            | Reply::Unheard(acknowledgement) = reply
            {
                let is_missing = |segment: &Segment| segment.end.wrapping_sub(acknowledgement.next).cast_signed() > 0;
                self.overheard.retain(|overheard| overheard.station != station || is_missing(&overheard.segment));
            }
        }
    }

    /// Adds at most `symbol_count` symbols to `frame`. Parity alone is worth a frame only if this station owes half a frame of it,
    /// unless the frame `is_sent_anyway`.
    pub fn fill_frame(
        &mut self,
        now: Instant,
        inbound: &StreamReceiver,
        frame: &mut NetFrame,
        mut symbol_count: usize,
        is_sent_anyway: bool,
    ) {
        self.overheard.retain(|overheard| now < overheard.expires_at);
        let lost_index = self.overheard.iter().position(|overheard| overheard.is_lost);
        let index = lost_index.or_else(|| self.overheard.iter().position(|overheard| overheard.is_next));
        if symbol_count > 2 * FORWARDING_SYMBOLS
            && let Some(OverheardSegment { station, mut segment, .. }) =
                index.and_then(|index| self.overheard.remove(index))
        {
            let omitted_count = segment.source.len().saturating_sub(symbol_count - FORWARDING_SYMBOLS);
            segment.source.truncate(segment.source.len() - omitted_count);
            segment.source_offset += omitted_count as u32;
            symbol_count -= segment.source.len() + FORWARDING_SYMBOLS;
            frame.forwarded = Some((station, segment));
        }
        let window_length = inbound.limit_window(inbound.count_decoded().saturating_sub(self.window_start));
        let tail_length = inbound.count_tail();
        // The header of the parity takes up to a symbol, and its tail up to one more.
        let header_count = 1 + usize::from(tail_length > 0);
        let known_count = (window_length + tail_length) as usize;
        let repair_count =
            symbol_count.saturating_sub(header_count).min(known_count.min(self.credit as usize) + DECODING_MARGIN);
        let min_credit = if is_sent_anyway || frame.forwarded.is_some() { 0.0 } else { repair_count as f64 / 2.0 };
        if known_count > 0 && repair_count > 0 && self.credit > min_credit {
            self.credit = if self.credit.is_finite() { (self.credit - repair_count as f64).max(0.0) } else { 0.0 };
            frame.peer_parity = Some(PeerParity { window_length, tail_length, repairs: vec![0; repair_count] });
        }
    }
}
