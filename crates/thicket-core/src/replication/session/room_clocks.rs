//! Each end's knowledge of the reference from which a room's clock is coded.
//!
//! The reference of an item is the highest clock of its room in the earlier items of its frame, and in those frames with
//! lower numbers that have arrived. The sender does not know which have, only a range that contains the reference.

use rustc_hash::FxHashMap;

use crate::message::{Message, RoomId};
use crate::wire::room_clock::{ClockCode, is_clock_reference};

/// The highest clock of any acknowledged item, of any item, and of any item in frame `last_frame`.
#[derive(Default)]
struct SentClocks {
    acknowledged: u32,
    sent: u32,
    in_last_frame: u32,
    last_frame: u64,
}

#[derive(Default)]
pub struct ClockEncoder(FxHashMap<RoomId, SentClocks>);

impl SentClocks {
    fn get_highest_in_frame(&self, frame: u64) -> u32 {
        if self.last_frame == frame { self.in_last_frame } else { 0 }
    }
}

impl ClockEncoder {
    pub fn encode_clock(&self, frame: u64, message: &Message) -> ClockCode {
        let clocks = self.0.get(&message.room);
        let references = clocks.map(|clocks| clocks.acknowledged.max(clocks.get_highest_in_frame(frame))..=clocks.sent);
        ClockCode::from_clock(message.room_clock, references.unwrap_or(0..=0))
    }

    pub fn record_item(&mut self, frame: u64, message: &Message) {
        if is_clock_reference(message) {
            let clocks = self.0.entry(message.room).or_default();
            clocks.in_last_frame = clocks.get_highest_in_frame(frame).max(message.room_clock);
            (clocks.sent, clocks.last_frame) = (clocks.sent.max(message.room_clock), frame);
        }
    }

    pub fn acknowledge_item(&mut self, message: &Message) {
        if let Some(clocks) = self.0.get_mut(&message.room).filter(|_| is_clock_reference(message)) {
            clocks.acknowledged = clocks.acknowledged.max(message.room_clock);
        }
    }
}

#[derive(Default)]
pub struct ClockDecoder {
    /// The highest clock in the frames before every frame that can still arrive.
    settled: FxHashMap<RoomId, u32>,
    /// The frame number, the room and the clock of each later item.
    recent_items: Vec<(u64, RoomId, u32)>,
}

impl ClockDecoder {
    pub fn get_reference(&self, frame: u64, room: RoomId) -> u32 {
        let earlier_items = self.recent_items.iter().filter(|item| item.0 <= frame && item.1 == room);
        earlier_items.fold(self.settled.get(&room).copied().unwrap_or(0), |reference, item| reference.max(item.2))
    }

    pub fn record_item(&mut self, frame: u64, message: &Message) {
        self.recent_items.extend(is_clock_reference(message).then_some((frame, message.room, message.room_clock)));
    }

    pub fn settle_frames(&mut self, first_unresolved: u64) {
        for (_, room, clock) in self.recent_items.extract_if(.., |item| item.0 < first_unresolved) {
            let settled = self.settled.entry(room).or_default();
            *settled = clock.max(*settled);
        }
    }
}
