//! One direction of a reliable, ordered byte stream. It tracks offsets only; packets are passed by value.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

pub struct Stream<Packet> {
    /// Undelivered packets, each with the offset of its end.
    packets: VecDeque<(u64, Packet)>,
    written_offset: u64,
    sent_offset: u64,
    /// The receiver has every byte before this.
    received_offset: u64,
    lost_segments: VecDeque<Range<u64>>,
    /// Maps the start of each segment that arrived out of order to its end.
    early_segments: BTreeMap<u64, u64>,
}

impl<Packet> Stream<Packet> {
    pub fn new() -> Self {
        Self {
            packets: VecDeque::new(),
            written_offset: 0,
            sent_offset: 0,
            received_offset: 0,
            lost_segments: VecDeque::new(),
            early_segments: BTreeMap::new(),
        }
    }

    pub fn write_packet(&mut self, packet: Packet, packet_bytes: usize) {
        self.written_offset += packet_bytes as u64;
        self.packets.push_back((self.written_offset, packet));
    }

    /// Returns the next segment to send: a lost one, or up to `mtu_bytes` of new data.
    pub fn peek_segment(&self, mtu_bytes: u32) -> Option<Range<u64>> {
        let new_segment = self.sent_offset..self.written_offset.min(self.sent_offset + u64::from(mtu_bytes));
        self.lost_segments.front().cloned().or((!new_segment.is_empty()).then_some(new_segment))
    }

    /// `segment` must be the last result of [`Self::peek_segment`].
    pub fn mark_sent(&mut self, segment: &Range<u64>) {
        if self.lost_segments.pop_front().is_none() {
            self.sent_offset = segment.end;
        }
    }

    pub fn mark_lost(&mut self, segment: Range<u64>) {
        self.lost_segments.push_back(segment);
    }

    pub fn mark_received(&mut self, segment: Range<u64>) {
        self.early_segments.insert(segment.start, segment.end);
        while let Some(end) = self.early_segments.remove(&self.received_offset) {
            self.received_offset = end;
        }
    }

    pub fn read_packet(&mut self) -> Option<Packet> {
        self.packets.pop_front_if(|(end, _)| *end <= self.received_offset).map(|(_, packet)| packet)
    }
}
