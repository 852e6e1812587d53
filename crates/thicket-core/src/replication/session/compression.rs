//! The session state that lets items omit what the receiver already knows.
//!
//! Frames are lost and reordered, so a code refers only to frames with lower numbers, and is used only when it
//! decodes to the same value whichever of the unacknowledged frames have arrived.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::room_clocks::ClockEncoder;
use crate::log::LogIndex;
use crate::message::ServerId;
use crate::range_set::OPEN_END;
use crate::wire::bits::{DecodeError, DecodeResult, check_below};
use crate::wire::frame::expand_number;
use crate::wire::item::{ContextCode, ItemContext, NEAR_MINUTE_BITS, START_WINDOWS, StartCode, UserCode};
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

struct SentStream {
    target: StreamTarget,
    /// The highest end of any acknowledged item, of any item, and of any item in frame `last_frame`.
    acknowledged_end: u32,
    sent_end: u32,
    last_frame_end: u32,
    last_frame: u64,
}

#[derive(Default)]
pub struct Compressor {
    pub room_clocks: ClockEncoder,
    streams: Vec<SentStream>,
    context: FrameContext,
    acknowledged_context: Option<FrameContext>,
    users: UserTable,
    /// The user names whose definition is acknowledged.
    acknowledged_users: FxHashSet<UserKey>,
}

impl Compressor {
    pub fn add_stream(&mut self, target: StreamTarget) {
        self.streams.push(SentStream { target, acknowledged_end: 0, sent_end: 0, last_frame_end: 0, last_frame: 0 });
    }

    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn get_target(&self, stream: u32) -> DecodeResult<StreamTarget> {
        Ok(self.streams[check_below("stream", stream, self.streams.len())? as usize].target)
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
        let stream = &self.streams[stream as usize];
        let certain_end =
            stream.acknowledged_end.max(if stream.last_frame == frame { stream.last_frame_end } else { 0 });
        StartCode::Window(START_WINDOWS.find_code(start, certain_end..=stream.sent_end))
    }

    pub fn record_item(&mut self, frame: u64, stream: u32, end: u32) {
        let stream = &mut self.streams[stream as usize];
        (stream.sent_end, stream.last_frame_end, stream.last_frame) = (stream.sent_end.max(end), end, frame);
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
    pub fn acknowledge_item(&mut self, stream: u32, end: u32, defined_user: Option<UserKey>) {
        let stream = &mut self.streams[stream as usize];
        stream.acknowledged_end = stream.acknowledged_end.max(end);
        self.acknowledged_users.extend(defined_user);
    }
}

#[derive(Default)]
pub struct Decompressor {
    /// Each stream, with the highest end of its items in the frames before every frame that can still arrive.
    streams: Vec<(StreamTarget, u32)>,
    streams_by_target: FxHashMap<StreamTarget, u32>,
    /// The frame number, the stream and the end of each later item.
    recent_items: Vec<(u64, u32, u32)>,
    /// Frame numbers and contexts in ascending order, from the last frame before every frame that can still arrive.
    contexts: VecDeque<(u64, FrameContext)>,
    users: FxHashMap<UserKey, Arc<str>>,
}

impl Decompressor {
    pub fn add_stream(&mut self, target: StreamTarget) -> u32 {
        let stream = self.streams.len() as u32;
        self.streams.push((target, 0));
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
        self.streams[stream as usize].0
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
        let earlier_items = self.recent_items.iter().filter(|item| item.0 <= frame && item.1 == stream);
        let base = earlier_items.fold(self.streams[stream as usize].1, |base, item| base.max(item.2));
        let start = match code {
            StartCode::Window(code) => {
                check_below("start", START_WINDOWS.expand_code(code, base).cast_unsigned(), OPEN_END as usize)?
            }
            StartCode::Continued => self.recent_items.last().map_or(0, |item| item.2),
        };
        let last = check_below("sequence", u64::from(start) + u64::from(skipped_count), OPEN_END as usize - 2)?;
        self.recent_items.push((frame, stream, last + 1));
        Ok((start, last))
    }

    pub fn decode_user(&mut self, origin: ServerId, code: UserCode) -> DecodeResult<Arc<str>> {
        match code {
            UserCode::Index(index) => {
                let name = self.users.get(&UserKey::new(origin, index)).cloned();
                name.ok_or(DecodeError::InvalidValue { field: "user index", value: index.into() })
            }
            UserCode::Literal { name, new_index } => {
                self.users.extend(new_index.map(|index| (UserKey::new(origin, index), name.clone())));
                check_below("user count", self.users.len() as u64, MAX_USER_COUNT + 1)?;
                Ok(name)
            }
        }
    }

    /// Drops the history that no frame numbered `first_unresolved` or higher can refer to.
    pub fn settle_frames(&mut self, first_unresolved: u64) {
        for (_, stream, end) in self.recent_items.extract_if(.., |item| item.0 < first_unresolved) {
            let settled_end = &mut self.streams[stream as usize].1;
            *settled_end = end.max(*settled_end);
        }
        while self.contexts.get(1).is_some_and(|&(number, _)| number < first_unresolved) {
            self.contexts.pop_front();
        }
    }
}
