//! The session state that lets items omit what the receiver already knows.
//!
//! Frames are lost and reordered, so a code refers only to frames with lower numbers, and is used only when it
//! decodes to the same value whichever of the unacknowledged frames have arrived.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};

use super::epochs::EpochModels;
use super::references::{ReceivedReferences, SentReference};
use crate::log::LogIndex;
use crate::message::{Message, RoomId, ServerId};
use crate::range_set::OPEN_END;
use crate::wire::bits::{BitReader, DecodeError, DecodeResult, check_below};
use crate::wire::field_model::{FieldModel, Observation};
use crate::wire::frame::expand_number;
use crate::wire::item::{ContextCode, Item, ItemContext, NEAR_MINUTE_BITS, START_WINDOWS, StartCode};
use crate::wire::item_coder::decode_items;
use crate::wire::room_clock::{ClockCode, is_clock_reference};
use crate::wire::user_code::UserCode;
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
    /// See [`EpochModels`]. It advances only together with `minute`, so [`ContextCode::Unchanged`] needs no bit for it.
    epoch: u64,
}

impl FrameContext {
    /// Returns the context of the frame's first item.
    pub fn build_item_context(self) -> ItemContext {
        ItemContext::new(self.stream_count, self.minute)
    }
}

/// A [`StreamTarget`] in a third of its size, since a stream lasts as long as the session.
#[derive(Clone, Copy)]
struct PackedTarget {
    log: u32,
    replica: u8,
    is_unfiltered: bool,
}

impl From<StreamTarget> for PackedTarget {
    fn from(StreamTarget { log, replica, is_unfiltered }: StreamTarget) -> Self {
        Self { log: log as u32, replica: replica as u8, is_unfiltered }
    }
}

impl From<PackedTarget> for StreamTarget {
    fn from(PackedTarget { log, replica, is_unfiltered }: PackedTarget) -> Self {
        Self { log: log as LogIndex, replica: replica.into(), is_unfiltered }
    }
}

struct SentStream {
    target: PackedTarget,
    /// The reference for the starts of items.
    end: SentReference,
}

#[derive(Default)]
pub struct Compressor {
    streams: Vec<SentStream>,
    room_clocks: FxHashMap<RoomId, SentReference>,
    context: FrameContext,
    acknowledged_context: Option<FrameContext>,
    field_models: EpochModels,
    users: UserTable,
    /// The user names whose definition is acknowledged.
    acknowledged_users: FxHashSet<UserKey>,
}

impl Compressor {
    pub fn add_stream(&mut self, target: StreamTarget) {
        self.streams.push(SentStream { target: target.into(), end: SentReference::default() });
    }

    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn get_target(&self, stream: u32) -> DecodeResult<StreamTarget> {
        Ok(self.streams[check_below("stream", stream, self.streams.len())? as usize].target.into())
    }

    pub fn encode_context(&mut self, minute: u32) -> (FrameContext, ContextCode) {
        let stream_count = self.streams.len() as u32;
        let is_discontinuous = stream_count != self.context.stream_count || minute < self.context.minute;
        let generation = self.context.generation + u32::from(is_discontinuous);
        let is_epoch_acknowledged = self.acknowledged_context.is_some_and(|base| base.epoch == self.context.epoch);
        let epoch = self.context.epoch + u64::from(is_epoch_acknowledged && minute != self.context.minute);
        self.context = FrameContext { stream_count, minute, generation, epoch };
        self.field_models.begin_epoch(epoch);
        self.field_models.discard_earlier_model(epoch);
        let is_odd_epoch = epoch % 2 == 1;
        let base = self.acknowledged_context.filter(|context| context.generation == self.context.generation);
        let code = match base.map(|base| minute - base.minute) {
            Some(0) => ContextCode::Unchanged,
            Some(difference) if difference < 1 << NEAR_MINUTE_BITS => ContextCode::NearMinute { minute, is_odd_epoch },
            _ => ContextCode::Absolute { stream_count, minute, is_odd_epoch },
        };
        (self.context, code)
    }

    /// Returns the model for the frame of the last [`Self::encode_context`].
    pub fn get_field_model(&self) -> &FieldModel {
        self.field_models.get_model(self.context.epoch)
    }

    pub fn encode_start(&self, frame: u64, stream: u32, start: u32) -> StartCode {
        StartCode::Window(START_WINDOWS.find_code(start, self.streams[stream as usize].end.get_bounds(frame)))
    }

    pub fn encode_clock(&self, frame: u64, message: &Message, is_difference: bool) -> ClockCode {
        let sent = self.room_clocks.get(&message.room);
        if is_difference {
            return ClockCode::Difference(
                message.room_clock.wrapping_sub(sent.map_or(0, |sent| sent.get_last_in_frame(frame))),
            );
        }
        ClockCode::from_clock(message.room_clock, sent.map_or(0..=0, |sent| sent.get_bounds(frame)))
    }

    pub fn record_item(&mut self, frame: u64, stream: u32, end: u32, message: Option<&Message>) {
        self.streams[stream as usize].end.record_item(frame, end);
        message.into_iter().for_each(|message| self.record_message(frame, message));
    }

    /// Like [`Self::record_item`], for an item without a stream.
    pub fn record_message(&mut self, frame: u64, message: &Message) {
        if is_clock_reference(message) {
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

    pub fn acknowledge_frame(&mut self, context: FrameContext, observations: &[Observation]) {
        self.field_models.record_frame(context.epoch, observations);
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
        self.streams[stream as usize].end.acknowledge_item(end);
        message.into_iter().for_each(|message| self.acknowledge_message(message, defined_user));
    }

    /// Like [`Self::acknowledge_item`], for an item without a stream.
    pub fn acknowledge_message(&mut self, message: &Message, defined_user: Option<UserKey>) {
        if is_clock_reference(message) {
            self.room_clocks.entry(message.room).or_default().acknowledge_item(message.room_clock);
        }
        self.acknowledged_users.extend(defined_user);
    }
}

#[derive(Default)]
pub struct Decompressor {
    streams: Vec<PackedTarget>,
    streams_by_target: FxHashMap<StreamTarget, u32>,
    stream_ends: ReceivedReferences<u32>,
    pub room_clocks: ReceivedReferences<RoomId>,
    /// Frame numbers and contexts in ascending order, from the last frame before every frame that can still arrive.
    contexts: VecDeque<(u64, FrameContext)>,
    field_models: EpochModels,
    pub users: UserDecoder,
}

impl Decompressor {
    pub fn add_stream(&mut self, target: StreamTarget) -> u32 {
        let stream = self.streams.len() as u32;
        self.streams.push(target.into());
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
        self.streams[stream as usize].into()
    }

    /// Reads the data section of `frame`, if it has one.
    pub fn read_items(&mut self, frame: u64, reader: &mut BitReader) -> DecodeResult<Vec<Item>> {
        let Some(code) = ContextCode::decode(reader)? else { return Ok(Vec::new()) };
        let context = self.decode_context(frame, code)?;
        self.field_models.begin_epoch(context.epoch);
        let (items, observations) =
            decode_items(reader, context.build_item_context(), self.field_models.get_model(context.epoch))?;
        self.field_models.record_frame(context.epoch, &observations);
        Ok(items)
    }

    fn decode_context(&mut self, frame: u64, code: ContextCode) -> DecodeResult<FrameContext> {
        let index = self.contexts.partition_point(|&(number, _)| number < frame);
        let mut context = index.checked_sub(1).map(|previous| self.contexts[previous].1).unwrap_or_default();
        match code {
            ContextCode::Unchanged => {}
            ContextCode::NearMinute { minute: low_bits, .. } => {
                context.minute = expand_number(low_bits.into(), NEAR_MINUTE_BITS, context.minute.into()) as u32;
            }
            ContextCode::Absolute { stream_count, minute, .. } => {
                (context.stream_count, context.minute) =
                    (check_below("stream_count", stream_count, self.streams.len() + 1)?, minute);
            }
        }
        if let ContextCode::NearMinute { is_odd_epoch, .. } | ContextCode::Absolute { is_odd_epoch, .. } = code {
            context.epoch = expand_number(is_odd_epoch.into(), 1, context.epoch);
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
            self.field_models.discard_earlier_model(self.contexts[0].1.epoch);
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

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha12Rng;

    use super::*;
    use crate::wire::bits::BitWriter;
    use crate::wire::item_coder::ItemEncoder;

    #[test]
    fn both_ends_learn_same_model_despite_loss_reordering_and_clock_steps() {
        let mut rng = ChaCha12Rng::seed_from_u64(1);
        let (mut compressor, mut decompressor) = (Compressor::default(), Decompressor::default());
        for target in (0..256).map(|log| StreamTarget { log, replica: 0, is_unfiltered: false }) {
            compressor.add_stream(target);
            decompressor.add_stream(target);
        }
        let (mut in_transit, mut unresolved, mut lengths) = (Vec::new(), VecDeque::new(), Vec::new());
        let (mut minute, start) = (1000u32, compressor.encode_start(0, 0, 0));
        for frame in 0..5000 {
            minute = minute.wrapping_add_signed([0, 0, 0, 1, 1, -1, 9][rng.random_range(0..7)]);
            let ((context, code), mut section) = (compressor.encode_context(minute), BitWriter::default());
            let item = Item::FilteredRange {
                stream: 50 * rng.random_range(0..4),
                start,
                skipped_count: 20,
                destinations: Vec::new(),
            };
            let mut encoder = ItemEncoder::new(context.build_item_context());
            let (encoded, _) = encoder.add_item(&item, compressor.get_field_model(), usize::MAX).unwrap();
            code.encode(&mut section);
            section.write_payload(encoded.code.as_payload());
            lengths.push(encoded.code.get_bit_count());
            if rng.random_bool(0.7) {
                in_transit.push((frame, section.into_payload(), item));
                unresolved.push_back((frame, context, encoded.observations));
            }

            in_transit.shuffle(&mut rng);
            while let Some((number, section, item)) = in_transit.pop_if(|_| rng.random_bool(0.45)) {
                assert_eq!(decompressor.read_items(number, &mut BitReader::new(&section)), Ok(vec![item]));
            }
            let first_unresolved = in_transit.iter().map(|sent| sent.0).min().unwrap_or(frame + 1);
            decompressor.settle_frames(first_unresolved);
            while let Some((_, context, observations)) =
                unresolved.pop_front_if(|sent| sent.0 < first_unresolved && rng.random_bool(0.8))
            {
                compressor.acknowledge_frame(context, &observations);
            }
        }
        // The entropy is 2 bits, and the end of the code takes up to 2 more.
        assert!(lengths[0] > 20 && lengths[4000..].iter().sum::<usize>() < 4500, "{:?}", &lengths[4980..]);
    }
}
