//! Keeps the unacknowledged symbols of a stream, and decides how many repair symbols its receivers need.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use super::{DECODING_MARGIN, POSITION_ORIGIN, Window, expand_position};
use crate::message::Payload;
use crate::net::tuning::*;
use crate::time::Instant;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::net_frame::{Acknowledgement, MAX_WINDOW_SYMBOLS, PeerParity, SYMBOL_BITS, Segment};

/// An acknowledgement is never compared with a frame older than this many.
const MAX_FRAME_RECORDS: usize = 256;

/// The contents of a segment.
#[derive(Clone, Copy, Debug, Default)]
pub struct SymbolCounts {
    pub source: usize,
    /// Repair symbols, both those that receivers have asked for and those sent in advance.
    pub repair: usize,
}

struct ReceiverState {
    /// The receiver knows no symbol before this position.
    start: u64,
    next: u64,
    /// The end of the symbols that its last acknowledgement has accounted for.
    reported_end: u64,
    /// The number of symbols that it lacked below that.
    reported_deficit: usize,
    owed_count: usize,
}

struct FrameRecord {
    sent_at: Instant,
    end: u64,
    /// The number of repair symbols and repeated symbols.
    redundant_count: usize,
}

pub struct StreamSender {
    start: u64,
    /// The position of the first of `symbols`.
    base: u64,
    symbols: VecDeque<u32>,
    /// The bits after the last whole symbol.
    partial_symbol: Payload,
    /// The position of the next source symbol to send. It is below `sent_end` while symbols are repeated.
    cursor: u64,
    sent_end: u64,
    receivers: BTreeMap<usize, ReceiverState>,
    frames: VecDeque<FrameRecord>,
    /// The symbols that a repair has beyond the reported lack.
    reserve_count: usize,
}

impl StreamSender {
    /// A full frame holds `frame_symbols`.
    pub fn new(start: u32, frame_symbols: usize) -> Self {
        let start = POSITION_ORIGIN + u64::from(start);
        Self {
            start,
            base: start,
            symbols: VecDeque::new(),
            partial_symbol: Payload::default(),
            cursor: start,
            sent_end: start,
            receivers: BTreeMap::new(),
            frames: VecDeque::new(),
            reserve_count: REPAIR_RESERVE_SYMBOLS.min(frame_symbols / 2),
        }
    }

    fn get_end(&self) -> u64 {
        self.base + self.symbols.len() as u64
    }

    /// Makes `station` a receiver of all that is appended from now on, and returns the position at which it starts.
    pub fn add_receiver(&mut self, station: usize) -> u32 {
        let start = self.get_end();
        self.receivers.insert(
            station,
            ReceiverState { start, next: start, reported_end: start, reported_deficit: 0, owed_count: 0 },
        );
        start as u32
    }

    pub fn remove_receiver(&mut self, station: usize) {
        self.receivers.remove(&station);
        self.release_symbols();
    }

    fn release_symbols(&mut self) {
        let base = self.receivers.values().map(|receiver| receiver.next).fold(self.sent_end, u64::min);
        self.symbols.drain(..(base - self.base) as usize);
        (self.base, self.cursor) = (base, self.cursor.max(base));
    }

    pub fn append_bits(&mut self, bits: &Payload) {
        let mut writer = BitWriter::default();
        writer.write_payload(&self.partial_symbol);
        writer.write_payload(bits);
        let mut reader = BitReader::new(writer.as_payload());
        self.symbols.extend(std::iter::from_fn(|| reader.read_bits(SYMBOL_BITS as u32).ok()));
        self.partial_symbol = reader.read_payload(reader.get_remaining_bits()).unwrap_or_default();
    }

    /// Returns the number of source symbols that are ready to be sent, or to be sent again.
    pub fn count_ready(&self) -> usize {
        (self.get_end().min(self.base + MAX_WINDOW_SYMBOLS as u64) - self.cursor) as usize
    }

    /// Returns the length of the stream, with a symbol that is not complete yet.
    pub fn count_appended(&self) -> u64 {
        self.get_end() - self.start + u64::from(self.partial_symbol.bit_count > 0)
    }

    /// Returns how many more symbols fit in the window.
    pub fn count_free(&self) -> usize {
        MAX_WINDOW_SYMBOLS.saturating_sub(self.symbols.len())
    }

    pub fn count_unacknowledged(&self) -> usize {
        (self.sent_end - self.base) as usize
    }

    /// Returns how many of the symbols sent `station` has not acknowledged.
    pub fn count_outstanding(&self, station: usize) -> usize {
        self.receivers.get(&station).map_or(0, |receiver| self.sent_end.saturating_sub(receiver.next) as usize)
    }

    /// Returns the number of repair symbols that the neediest receiver is estimated to lack.
    pub fn count_owed(&self) -> usize {
        self.receivers.values().map(|receiver| receiver.owed_count).max().unwrap_or(0)
    }

    /// Returns the newly acknowledged symbols, counted from the start of the stream, or `None` if `acknowledgement` is for
    /// another stream. When it was written, each frame sent by `settled_at` had arrived or was lost.
    pub fn handle_acknowledgement(
        &mut self,
        station: usize,
        acknowledgement: Acknowledgement,
        settled_at: Instant,
    ) -> Option<Range<u64>> {
        let receiver = self.receivers.get_mut(&station)?;
        let next = expand_position(acknowledgement.next, receiver.next);
        if !(receiver.next..=self.sent_end.max(receiver.start)).contains(&next) {
            return None;
        }
        let settled_count = self.frames.partition_point(|frame| frame.sent_at <= settled_at);
        let settled_end = settled_count.checked_sub(1).map_or(0, |index| self.frames[index].end);
        let seen_end = next + u64::from(acknowledgement.span);
        let deficit = acknowledgement.deficit as usize + settled_end.saturating_sub(seen_end) as usize;
        let in_flight_count: usize = self.frames.range(settled_count..).map(|frame| frame.redundant_count).sum();
        let lacking_count =
            (deficit + DECODING_MARGIN).saturating_sub((IN_FLIGHT_SHARE * in_flight_count as f64) as usize);
        // Each failed repair holds all later messages for another cycle, so a repair has a reserve.
        let is_stalled = receiver.reported_deficit > 0 && next < receiver.reported_end;
        let reserve_count = self.reserve_count << u32::from(is_stalled);
        receiver.owed_count = if deficit == 0 { 0 } else { lacking_count + reserve_count };
        (receiver.reported_end, receiver.reported_deficit) = (seen_end.max(settled_end), deficit);
        let acknowledged = std::mem::replace(&mut receiver.next, next) - self.start..next - self.start;
        self.release_symbols();
        Some(acknowledged)
    }

    /// Takes all symbols for lost that are not acknowledged, as a sender does that expects an answer to each turn.
    pub fn assume_loss(&mut self) {
        for receiver in self.receivers.values_mut().filter(|receiver| receiver.next < self.sent_end) {
            let unreported_count = self.sent_end.saturating_sub(receiver.reported_end) as usize;
            receiver.owed_count = receiver.reported_deficit + unreported_count + DECODING_MARGIN;
        }
    }

    /// Repeats the unacknowledged symbols in place of repair symbols, if those would not be fewer.
    pub fn prefer_repetition(&mut self) {
        let owed = self.receivers.values().filter(|receiver| receiver.owed_count > 0);
        let Some(first) = owed.map(|receiver| receiver.next).min() else { return };
        if self.sent_end.saturating_sub(first) as usize <= self.count_owed() {
            self.cursor = self.cursor.min(first);
            self.receivers.values_mut().for_each(|receiver| receiver.owed_count = 0);
        }
    }

    /// Returns the next `counts.source` ready symbols for a frame that ends at about `sent_at`, and `counts.repair` zeros
    /// for [`Self::fill_repairs`] to replace once the frame's length gives its timestamp.
    pub fn build_segment(&mut self, counts: SymbolCounts, sent_at: Instant) -> Segment {
        let source_range = self.cursor..self.cursor + counts.source as u64;
        let repeated_count = (source_range.end.min(self.sent_end) - source_range.start) as usize;
        (self.cursor, self.sent_end) = (source_range.end, self.sent_end.max(source_range.end));
        let window_start = self.find_window_start().min(self.sent_end);
        for receiver in self.receivers.values_mut().filter(|receiver| receiver.start <= window_start) {
            receiver.owed_count = receiver.owed_count.saturating_sub(counts.repair);
        }
        if counts.source + counts.repair > 0 {
            self.frames.drain(..self.frames.len().saturating_sub(MAX_FRAME_RECORDS));
            let redundant_count = repeated_count + counts.repair;
            self.frames.push_back(FrameRecord { sent_at, end: self.sent_end, redundant_count });
        }
        Segment {
            end: self.sent_end as u32,
            source_offset: if counts.source == 0 { 0 } else { (self.sent_end - source_range.end) as u32 },
            source: source_range.map(|position| self.get_symbol(position)).collect(),
            window_length: if counts.repair == 0 { 0 } else { (self.sent_end - window_start) as u32 },
            repairs: vec![0; counts.repair],
        }
    }

    /// Computes the repair symbols of the last `segment` built, for a frame with timestamp `time`.
    pub fn fill_repairs(&self, segment: &mut Segment, time: u16) {
        let window = Window::from_range(self.sent_end - u64::from(segment.window_length)..self.sent_end);
        window.compute_repairs(&mut segment.repairs, time, |position| self.get_symbol(position));
    }

    /// Lowers what is owed to the receivers that `hears_sender`, by the `parity` that a child has sent up to position `end`.
    pub fn record_peer_parity(&mut self, end: u32, parity: &PeerParity, hears_sender: impl Fn(usize) -> bool) {
        let end = expand_position(end, self.sent_end);
        for (&station, receiver) in &mut self.receivers {
            if (receiver.start..=receiver.next).contains(&end.saturating_sub(parity.window_length.into()))
                && end > receiver.next
                && hears_sender(station)
            {
                receiver.owed_count = receiver.owed_count.saturating_sub(parity.repairs.len());
            }
        }
    }

    fn get_symbol(&self, position: u64) -> u32 {
        self.symbols[(position - self.base) as usize]
    }

    /// A receiver cannot use a window that starts before it did, so the older losses are repaired first.
    fn find_window_start(&self) -> u64 {
        let owed = self.receivers.values().filter(|receiver| receiver.owed_count > 0);
        let latest_start = self.receivers.values().map(|receiver| receiver.start).fold(self.base, u64::max);
        owed.map(|receiver| receiver.next).fold(latest_start, u64::min)
    }
}
