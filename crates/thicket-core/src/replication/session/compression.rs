//! The session state that lets items omit what the receiver already knows.
//!
//! Frames are lost and reordered, so a code refers only to frames with lower numbers, and is used only when it
//! decodes to the same value whichever of the unacknowledged frames have arrived.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::references::{ReceivedReferences, SentReference};
use crate::log::LogIndex;
use crate::message::{Message, RoomId, ServerId};
use crate::range_set::OPEN_END;
use crate::wire::bits::{DecodeError, DecodeResult, check_below};
use crate::wire::frame::expand_number;
use crate::wire::item::{ContextCode, ItemContext, NEAR_MINUTE_BITS, START_WINDOWS, StartCode, UserCode};
use crate::wire::room_clock::{ClockCode, is_clock_reference};
use crate::wire::user_table::{MAX_USER_COUNT, UserKey, UserTable};

/// What an `Open` record defines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct StreamTarget {
    pub log: LogIndex,
    pub replica: usize,
    pub is_unfiltered: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FrameContext {
    pub stream_count: u32,
    pub minute: u32,
    /// Counts, at the sender, the changes that [`ContextCode::NearMinute`] cannot express.
    generation: u32,
}

impl FrameContext {
    /// Returns the context of the frame's first item.
    pub fn build_item_context(self) -> ItemContext {
        ItemContext { stream_count: self.stream_count, minute: self.minute, run_stream: None }
    }
}

#[derive(Default)]
pub struct Compressor {
    /// Each stream, with the reference for the starts of its items.
    streams: Vec<(StreamTarget, SentReference)>,
    room_clocks: FxHashMap<RoomId, SentReference>,
    context: FrameContext,
    acknowledged_context: Option<FrameContext>,
    users: UserTable,
    /// The user names whose definition is acknowledged.
    acknowledged_users: FxHashSet<UserKey>,
}

impl Compressor {
    pub fn add_stream(&mut self, target: StreamTarget) {
        self.streams.push((target, SentReference::default()));
    }

    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn get_target(&self, stream: u32) -> DecodeResult<StreamTarget> {
        Ok(self.streams[check_below("stream", stream, self.streams.len())? as usize].0)
    }

    pub fn encode_context(&mut self, minute: u32) -> (FrameContext, ContextCode) {
        let stream_count = self.streams.len() as u32;
        let is_discontinuous = stream_count != self.context.stream_count || minute < self.context.minute;
        self.context =
            FrameContext { stream_count, minute, generation: self.context.generation + u32::from(is_discontinuous) };
        let base = self.acknowledged_context.filter(|context| context.generation == self.context.generation);
        let code = match base.map(|base| minute - base.minute) {
            Some(0) => ContextCode::Unchanged,
            Some(difference) if difference < 1 << NEAR_MINUTE_BITS => ContextCode::NearMinute(minute),
            _ => ContextCode::Absolute { stream_count, minute },
        };
        (self.context, code)
    }

    pub fn encode_start(&self, frame: u64, stream: u32, start: u32) -> StartCode {
        StartCode::Window(START_WINDOWS.find_code(start, self.streams[stream as usize].1.get_bounds(frame)))
    }

    pub fn encode_clock(&self, frame: u64, message: &Message) -> ClockCode {
        let references = self.room_clocks.get(&message.room).map_or(0..=0, |clock| clock.get_bounds(frame));
        ClockCode::from_clock(message.room_clock, references)
    }

    pub fn record_item(&mut self, frame: u64, stream: u32, end: u32, message: Option<&Message>) {
        self.streams[stream as usize].1.record_item(frame, end);
        if let Some(message) = message.filter(|message| is_clock_reference(message)) {
            self.room_clocks.entry(message.room).or_default().record_item(frame, message.room_clock);
        }
    }

    pub fn encode_user(&mut self, origin: ServerId, name: &Arc<str>) -> UserCode {
        match self.find_user_code(origin, name) {
            UserCode::Literal { name, .. } => {
                UserCode::Literal { new_index: self.users.find_or_add_name(origin, &name), name }
            }
            code => code,
        }
    }

    /// Returns the code of user `name` without defining an index, for items whose loss goes unnoticed.
    pub fn find_user_code(&self, origin: ServerId, name: &Arc<str>) -> UserCode {
        match self.users.find_index(origin, name) {
            Some(index) if self.acknowledged_users.contains(&UserKey::new(origin, index)) => UserCode::Index(index),
            _ => UserCode::Literal { name: name.clone(), new_index: None },
        }
    }

    pub fn acknowledge_context(&mut self, context: FrameContext) {
        self.acknowledged_context = Some(context);
    }

    /// `defined_user` is the entry that the item's user code defines.
    pub fn acknowledge_item(
        &mut self,
        stream: u32,
        end: u32,
        message: Option<&Message>,
        defined_user: Option<UserKey>,
    ) {
        self.streams[stream as usize].1.acknowledge_item(end);
        if let Some(message) = message.filter(|message| is_clock_reference(message)) {
            self.room_clocks.entry(message.room).or_default().acknowledge_item(message.room_clock);
        }
        self.acknowledged_users.extend(defined_user);
    }
}

#[derive(Default)]
pub struct Decompressor {
    streams: Vec<StreamTarget>,
    streams_by_target: FxHashMap<StreamTarget, u32>,
    stream_ends: ReceivedReferences<u32>,
    pub room_clocks: ReceivedReferences<RoomId>,
    /// Frame numbers and contexts in ascending order, from the last frame before every frame that can still arrive.
    contexts: VecDeque<(u64, FrameContext)>,
    pub users: UserDecoder,
}

impl Decompressor {
    pub fn add_stream(&mut self, target: StreamTarget) -> u32 {
        let stream = self.streams.len() as u32;
        self.streams.push(target);
        self.streams_by_target.insert(target, stream);
        stream
    }

    pub fn retain_logs(&mut self, is_used: impl Fn(LogIndex) -> bool) {
        self.streams_by_target.retain(|target, _| is_used(target.log));
        self.streams_by_target.shrink_to_fit();
    }

    pub fn find_stream(&self, target: StreamTarget) -> Option<u32> {
        self.streams_by_target.get(&target).copied()
    }

    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    /// `stream` is less than the `stream_count` of a decoded context.
    pub fn get_target(&self, stream: u32) -> StreamTarget {
        self.streams[stream as usize]
    }

    pub fn decode_context(&mut self, frame: u64, code: ContextCode) -> DecodeResult<FrameContext> {
        let index = self.contexts.partition_point(|&(number, _)| number < frame);
        let mut context = index.checked_sub(1).map(|previous| self.contexts[previous].1).unwrap_or_default();
        match code {
            ContextCode::Unchanged => {}
            ContextCode::NearMinute(low_bits) => {
                context.minute = expand_number(low_bits.into(), NEAR_MINUTE_BITS, context.minute.into()) as u32;
            }
            ContextCode::Absolute { stream_count, minute } => {
                (context.stream_count, context.minute) =
                    (check_below("stream_count", stream_count, self.streams.len() + 1)?, minute);
            }
        }
        self.contexts.insert(index, (frame, context));
        Ok(context)
    }

    /// Returns the first and the last sequence number of an item.
    pub fn decode_range(
        &mut self,
        frame: u64,
        stream: u32,
        code: StartCode,
        skipped_count: u32,
    ) -> DecodeResult<(u32, u32)> {
        let base = self.stream_ends.get_reference(frame, stream);
        let start = match code {
            StartCode::Window(code) => {
                check_below("start", START_WINDOWS.expand_code(code, base).cast_unsigned(), OPEN_END as usize)?
            }
            StartCode::Continued => self.stream_ends.get_last_value(),
        };
        let last = check_below("sequence", u64::from(start) + u64::from(skipped_count), OPEN_END as usize - 2)?;
        self.stream_ends.record_item(frame, stream, last + 1);
        Ok((start, last))
    }

    /// Drops the history that no frame numbered `first_unresolved` or higher can refer to.
    pub fn settle_frames(&mut self, first_unresolved: u64) {
        self.stream_ends.settle_frames(first_unresolved);
        self.room_clocks.settle_frames(first_unresolved);
        while self.contexts.get(1).is_some_and(|&(number, _)| number < first_unresolved) {
            self.contexts.pop_front();
        }
    }
}

/// The user names that the peer has defined.
#[derive(Default)]
pub struct UserDecoder(FxHashMap<UserKey, Arc<str>>);

impl UserDecoder {
    pub fn decode_user(&mut self, origin: ServerId, code: UserCode) -> DecodeResult<Arc<str>> {
        match code {
            UserCode::Index(index) => {
                let name = self.0.get(&UserKey::new(origin, index)).cloned();
                name.ok_or(DecodeError::InvalidValue { field: "user index", value: index.into() })
            }
            UserCode::Literal { name, new_index } => {
                self.0.extend(new_index.map(|index| (UserKey::new(origin, index), name.clone())));
                check_below("user count", self.0.len() as u64, MAX_USER_COUNT + 1)?;
                Ok(name)
            }
        }
    }
}
