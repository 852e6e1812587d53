//! The data section of a frame: a context, then items. The indexes in it are resolved by `replication`.

use std::sync::Arc;

use super::bits::{BitReader, BitSink, BitSource, BitWriter, DecodeError, DecodeResult, Reader, Writer, check_below};
use super::field_model::{ByteClass, Field};
use super::fields::{read_created_room, read_sequence, read_servers, write_created_room, write_servers};
use super::lineage::decode_lineage;
use super::payload_length::{read_payload_length, write_payload_length};
use super::room_clock::ClockCode;
use super::window_code::{Window, WindowCode, WindowTable};
use crate::federation::Federation;
use crate::message::{
    Addressing, Draft, MAX_ENCRYPTED_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES, MAX_USER_NAME_BYTES, Message, MessageId,
    MessageKind, Payload, Priority, RoomId, Signature,
};

/// The windows of a [`StartCode`]. They reach back, because an urgent message overtakes those before it.
pub const START_WINDOWS: WindowTable = WindowTable(&[
    Window::Near { width: 0, lead: 0 },
    Window::Near { width: 5, lead: 14 },
    Window::Near { width: 2, lead: 3 },
    Window::Near { width: 7, lead: 45 },
    Window::Absolute { order: 5 },
]);
pub const NEAR_MINUTE_BITS: u32 = 2;
/// The longest encoding of a [`Body`] that is split into fragments. The last term allows for thousands of recipients.
pub const MAX_BODY_BYTES: usize = MAX_ENCRYPTED_PAYLOAD_BYTES + 4096;
/// The unary code, in place of a context, of a frame that has hints but no data section.
pub const NO_DATA_CODE: u32 = 3;
/// The rooms from this index on share the model of their clocks.
const MAX_ROOM_CLASS: u32 = 4;
/// The length of an encrypted payload is in bytes.
const ENCRYPTED_LENGTH_ORDER: u32 = 5;
const EXTENSION_ORDER: u32 = 1;
/// The next unary code is that of [`MessageKind::Extension`].
const KINDS: [MessageKind; 4] = [MessageKind::Lineage, MessageKind::Text, MessageKind::Directory, MessageKind::Roster];
/// By unary code: whether a message is encrypted, and whether it is signed.
const PROTECTIONS: [(bool, bool); 4] = [(true, false), (false, false), (false, true), (true, true)];
/// The characters of a Matrix user name, which have short codes.
const USER_ALPHABET: &[u8] = b"aeinorstlmdhukcbfgjy0123456789pqvwxz._-=/+";

/// The sender's count of the receiver's streams, its wall clock and the epoch of its field model, relative to the previous frame
/// that had data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContextCode {
    Unchanged,
    /// `minute` has the low [`NEAR_MINUTE_BITS`] of a minute that is not before the previous one.
    NearMinute {
        minute: u32,
        is_odd_epoch: bool,
    },
    Absolute {
        stream_count: u32,
        minute: u32,
        is_odd_epoch: bool,
    },
}

impl ContextCode {
    pub fn encode(self, writer: &mut BitWriter) {
        match self {
            Self::Unchanged => writer.write_unary(0),
            Self::NearMinute { minute, is_odd_epoch } => {
                writer.write_unary(1);
                writer.write_bits(minute, NEAR_MINUTE_BITS);
                writer.write_flag(is_odd_epoch);
            }
            Self::Absolute { stream_count, minute, is_odd_epoch } => {
                writer.write_unary(2);
                writer.write_golomb(stream_count, 6);
                writer.write_golomb(minute, 25);
                writer.write_flag(is_odd_epoch);
            }
        }
    }

    /// Returns `None` at [`NO_DATA_CODE`] and at the frame's zero padding.
    pub fn decode(reader: &mut BitReader) -> DecodeResult<Option<Self>> {
        let code = match reader.read_unary(8) {
            Ok(NO_DATA_CODE) | Err(DecodeError::Truncated(_)) => return Ok(None),
            code => check_below("context type", code?, NO_DATA_CODE as usize)?,
        };
        Ok(Some(match code {
            0 => Self::Unchanged,
            1 => Self::NearMinute { minute: reader.read_bits(NEAR_MINUTE_BITS)?, is_odd_epoch: reader.read_flag()? },
            _ => Self::Absolute {
                stream_count: reader.read_golomb(6)?,
                minute: reader.read_golomb(25)?,
                is_odd_epoch: reader.read_flag()?,
            },
        }))
    }
}

/// The first sequence number that an item answers, relative to the highest end of the stream's earlier items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StartCode {
    /// In [`START_WINDOWS`], with that end as the reference.
    Window(WindowCode),
    /// The end of the previous item of the frame, which is a catch-up message of the same stream, as this item is.
    Continued,
}

/// What an item's code takes from the earlier items of its frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ItemContext {
    pub stream_count: u32,
    /// That of the last message, or else the frame's. The messages of a queue have about the same age.
    pub minute: u32,
    /// The stream of the previous item, if it is a catch-up message that [`StartCode::Continued`] can continue.
    pub run_stream: Option<u32>,
    pub earlier: EarlierMessages,
}

/// What the code of a [`Body`] takes from the earlier messages of a link's frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EarlierMessages {
    /// That of the last one. A frame's urgent messages come first.
    priority: Option<Priority>,
    /// A bit for each of their rooms with an index below 64.
    room_mask: u64,
}

impl EarlierMessages {
    /// Returns whether the clock of a message in `room` is a [`ClockCode::Difference`].
    pub fn has_room(self, room: RoomCode) -> bool {
        self.room_mask & room.get_mask() != 0
    }

    fn get_priority_field(self) -> Field {
        Field::Priority { follows_urgent: self.priority.map(|priority| priority == Priority::Urgent) }
    }

    fn get_clock_field(self, room: RoomCode, priority: Priority) -> Field {
        let room_class = room.get_mask().trailing_zeros().min(MAX_ROOM_CLASS) as u8;
        if self.has_room(room) {
            Field::ClockDifference { is_urgent: priority == Priority::Urgent }
        } else {
            Field::RoomClock { room_class }
        }
    }
}

impl ItemContext {
    /// Returns the context of a frame's first item.
    pub fn new(stream_count: u32, minute: u32) -> Self {
        Self { stream_count, minute, run_stream: None, earlier: EarlierMessages::default() }
    }

    pub fn record_item(&mut self, item: &Item) {
        self.run_stream = None;
        if let Item::Message { stream, is_live, body: Body { envelope: Some(envelope), .. }, .. } = item {
            (self.minute, self.run_stream) = (envelope.sent_minute, (!is_live).then_some(*stream));
            self.earlier.priority = Some(envelope.priority);
            self.earlier.room_mask |= envelope.room.get_mask();
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoomCode {
    /// The rank of a configured room; or their number, plus an index in the rooms that the receiver has grafted.
    Index(u32),
    /// [`RoomId::FEDERATION`], [`RoomId::UNDISCLOSED`], or a room created at run time.
    Literal(RoomId),
}

impl RoomCode {
    fn get_mask(self) -> u64 {
        if let Self::Index(index) = self { 1u64.unbounded_shl(index) } else { 0 }
    }

    /// `get_created_index` returns the receiver's index of a room that was created at run time.
    pub fn from_room(
        federation: &Federation,
        room: RoomId,
        get_created_index: impl FnOnce(RoomId) -> Option<usize>,
    ) -> Self {
        let index = match room.get_configured_index() {
            Some(index) => federation.ranks_by_room.get(index).copied(),
            None => get_created_index(room).map(|index| federation.ranks_by_room.len() + index),
        };
        index.map_or(Self::Literal(room), |index| Self::Index(index as u32))
    }

    /// The inverse of [`Self::from_room`].
    pub fn resolve(
        self,
        federation: &Federation,
        get_created_room: impl FnOnce(usize) -> Option<RoomId>,
    ) -> DecodeResult<RoomId> {
        let index = match self {
            Self::Literal(room) => return Ok(room),
            Self::Index(index) => index as usize,
        };
        match index.checked_sub(federation.rooms_by_rank.len()) {
            None => Ok(RoomId::from_configured_index(federation.rooms_by_rank[index])),
            Some(created_index) => get_created_room(created_index)
                .ok_or(DecodeError::InvalidValue { field: "room index", value: index as u64 }),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UserCode {
    /// An index that an acknowledged frame has defined.
    Index(u32),
    Literal {
        name: Arc<str>,
        new_index: Option<u32>,
    },
}

/// A message without its ID.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Body {
    pub kind: MessageKind,
    /// `None` exactly for [`MessageKind::Lineage`].
    pub envelope: Option<Envelope>,
    pub payload: Payload,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Envelope {
    pub room: RoomCode,
    pub addressing: Addressing,
    pub priority: Priority,
    /// [`UserCode::new_empty`] for an encrypted message.
    pub user: UserCode,
    pub sent_minute: u32,
    /// `None` for a kind that has no room clock.
    pub room_clock: Option<ClockCode>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Item {
    /// The message at `start + skipped_count`. The receiver needs none of the skipped ones.
    Message { stream: u32, start: StartCode, skipped_count: u32, is_live: bool, body: Body },
    /// The receiver needs no message from `start` to `start + skipped_count`, inclusive.
    FilteredRange { stream: u32, start: StartCode, skipped_count: u32 },
    /// A part of a [`Body`] that is coded with `base_minute` 0 and without the session's indexes.
    Fragment { stream: u32, sequence: u32, is_live: bool, total_length: u32, offset: u32, bytes: Vec<u8> },
}

impl Item {
    pub fn get_stream(&self) -> u32 {
        let (Self::Message { stream, .. } | Self::FilteredRange { stream, .. } | Self::Fragment { stream, .. }) = self;
        *stream
    }

    /// Writes all but the payload of a message.
    pub(super) fn write_fields(&self, context: ItemContext, writer: &mut Writer<impl BitSink>) {
        writer.begin_field(Field::ItemType { follows_catch_up: context.run_stream.is_some() });
        writer.write_unary(match self {
            Self::Message { is_live: true, .. } => 0,
            Self::Message { is_live: false, .. } => 1,
            Self::FilteredRange { .. } => 2,
            Self::Fragment { .. } => 3,
        });
        if let (Self::Message { start, skipped_count, is_live: false, body, .. }, Some(_)) = (self, context.run_stream)
            && writer.begin_field(Field::RunFlag).write_flag(*start == StartCode::Continued)
        {
            write_range(*start, *skipped_count, Field::SkippedCount, writer);
            return body.write_fields(context.minute, context.earlier, writer);
        }
        writer.begin_field(Field::Stream).write_bounded(self.get_stream(), context.stream_count);
        match self {
            Self::Message { start, skipped_count, body, .. } => {
                write_range(*start, *skipped_count, Field::SkippedCount, writer);
                body.write_fields(context.minute, context.earlier, writer)
            }
            Self::FilteredRange { start, skipped_count, .. } => {
                write_range(*start, *skipped_count, Field::RangeLength, writer);
            }
            Self::Fragment { sequence, is_live, total_length, offset, bytes, .. } => {
                writer.begin_field(Field::Unmodelled).write_golomb(*sequence, 6);
                writer.write_flag(*is_live);
                writer.write_golomb(*total_length, 6);
                writer.write_bounded(*offset, *total_length);
                writer.write_bounded(bytes.len() as u32 - 1, total_length - offset);
                writer.write_payload(&bytes.clone().into());
            }
        }
    }

    /// Leaves the payload of a message empty.
    pub(super) fn read_fields(reader: &mut Reader<impl BitSource>, context: ItemContext) -> DecodeResult<Self> {
        reader.begin_field(Field::ItemType { follows_catch_up: context.run_stream.is_some() });
        let type_code = reader.read_unary(4)?;
        if let (1, Some(stream)) = (type_code, context.run_stream)
            && reader.begin_field(Field::RunFlag).read_flag()?
        {
            let skipped_count = reader.begin_field(Field::SkippedCount).read_golomb(0)?;
            let body = Body::read_fields(reader, context.minute, context.earlier)?;
            return Ok(Self::Message { stream, start: StartCode::Continued, skipped_count, is_live: false, body });
        }
        let stream = reader.begin_field(Field::Stream).read_bounded(context.stream_count)?;
        if type_code == 3 {
            reader.begin_field(Field::Unmodelled);
            let (sequence, is_live) = (read_sequence(reader, 6, 0)?, reader.read_flag()?);
            let total_length = check_below("total_length", reader.read_golomb(6)?, MAX_BODY_BYTES + 1)?;
            let offset = reader.read_bounded(total_length)?;
            let length = reader.read_bounded(total_length - offset)? as usize + 1;
            let bytes = reader.read_payload(length * 8)?.bytes;
            return Ok(Self::Fragment { stream, sequence, is_live, total_length, offset, bytes });
        }
        let start = StartCode::Window(START_WINDOWS.read_code(reader.begin_field(Field::Start))?);
        if type_code == 2 {
            let skipped_count = reader.begin_field(Field::RangeLength).read_golomb(0)?;
            return Ok(Self::FilteredRange { stream, start, skipped_count });
        }
        let skipped_count = reader.begin_field(Field::SkippedCount).read_golomb(0)?;
        let body = Body::read_fields(reader, context.minute, context.earlier)?;
        Ok(Self::Message { stream, start, skipped_count, is_live: type_code == 0, body })
    }
}

fn write_range(start: StartCode, skipped_count: u32, count_field: Field, writer: &mut Writer<impl BitSink>) {
    if let StartCode::Window(code) = start {
        START_WINDOWS.write_code(code, writer.begin_field(Field::Start));
    }
    writer.begin_field(count_field).write_golomb(skipped_count, 0);
}

impl Body {
    pub fn from_message(
        message: &Message,
        encode_room: impl FnOnce(RoomId) -> RoomCode,
        encode_user: impl FnOnce(&Arc<str>) -> UserCode,
        clock_code: ClockCode,
    ) -> Self {
        let envelope = (message.kind != MessageKind::Lineage).then(|| Envelope {
            room: encode_room(message.room),
            priority: message.priority,
            addressing: message.addressing.clone(),
            user: if message.addressing.is_encrypted() { UserCode::new_empty() } else { encode_user(&message.user) },
            sent_minute: message.sent_minute,
            room_clock: message.kind.has_room_clock().then_some(clock_code),
        });
        Self { kind: message.kind, envelope, payload: message.payload.clone() }
    }

    /// The inverse of [`Self::from_message`].
    pub fn into_message(
        self,
        id: MessageId,
        text_model: u32,
        decode_room: impl FnOnce(RoomCode) -> DecodeResult<RoomId>,
        decode_user: impl FnOnce(UserCode) -> DecodeResult<Arc<str>>,
        get_clock_reference: impl FnOnce(RoomId) -> u32,
    ) -> DecodeResult<Message> {
        let Self { kind, envelope, payload } = self;
        let Some(Envelope { room, addressing, priority, user, sent_minute, room_clock }) = envelope else {
            decode_lineage(&payload)?;
            return Ok(Draft::from_lineage(payload).into_message(id, 0, text_model));
        };
        let (room, user) = (decode_room(room)?, decode_user(user)?);
        let room_clock = room_clock.map_or(Ok(0), |code| code.resolve(get_clock_reference(room)))?;
        Ok(Message { id, room, kind, priority, user, sent_minute, room_clock, text_model, payload, addressing })
    }

    /// Returns the number of bits that the payload and its length took.
    pub fn encode(&self, base_minute: u32, writer: &mut Writer<impl BitSink>) -> usize {
        self.write_fields(base_minute, EarlierMessages::default(), writer);
        self.write_payload(writer)
    }

    pub fn decode(reader: &mut Reader<impl BitSource>, base_minute: u32) -> DecodeResult<Self> {
        let mut body = Self::read_fields(reader, base_minute, EarlierMessages::default())?;
        body.read_payload(reader).map(|()| body)
    }

    fn is_encrypted(&self) -> bool {
        self.envelope.as_ref().is_some_and(|envelope| envelope.addressing.is_encrypted())
    }

    fn write_fields(&self, base_minute: u32, earlier: EarlierMessages, writer: &mut Writer<impl BitSink>) {
        let addressing = self.envelope.as_ref().map(|envelope| &envelope.addressing);
        let addressing = addressing.filter(|&addressing| *addressing != Addressing::default());
        writer.begin_field(Field::Room);
        match (self.kind, self.envelope.as_ref().map(|envelope| envelope.room)) {
            (MessageKind::Text, Some(RoomCode::Index(index))) if addressing.is_none() => {
                writer.write_golomb(index + 1, 2)
            }
            (kind, room) => {
                writer.write_golomb(0, 2);
                writer
                    .begin_field(Field::Kind)
                    .write_unary(KINDS.iter().take_while(|&&other| other != kind).count() as u32);
                if let MessageKind::Extension(number) = kind {
                    writer.write_golomb(number.into(), EXTENSION_ORDER);
                }
                if let Some(room) = room {
                    write_escaped_room(room, writer.begin_field(Field::EscapedRoom));
                    write_addressing(addressing, writer.begin_field(Field::Addressing));
                }
            }
        }
        if let Some(envelope) = &self.envelope {
            writer.begin_field(earlier.get_priority_field()).write_flag(envelope.priority == Priority::Urgent);
            if !self.is_encrypted() {
                envelope.user.encode(writer);
            }
            writer.begin_field(Field::Minute { follows_same_priority: earlier.priority == Some(envelope.priority) });
            writer.write_difference(envelope.sent_minute, base_minute);
            envelope.room_clock.iter().for_each(|code| {
                code.encode(writer.begin_field(earlier.get_clock_field(envelope.room, envelope.priority)))
            });
        }
    }

    /// Returns the number of bits that the payload and its length took.
    pub(super) fn write_payload(&self, writer: &mut Writer<impl BitSink>) -> usize {
        let start = writer.begin_field(Field::PayloadLength).get_bit_count();
        if self.is_encrypted() {
            writer.write_golomb(self.payload.bytes.len() as u32, ENCRYPTED_LENGTH_ORDER);
        } else {
            write_payload_length(self.payload.bit_count, writer);
        }
        writer.write_payload(&self.payload);
        writer.get_bit_count() - start
    }

    fn read_fields(
        reader: &mut Reader<impl BitSource>,
        base_minute: u32,
        earlier: EarlierMessages,
    ) -> DecodeResult<Self> {
        let room_index = reader.begin_field(Field::Room).read_golomb(2)?.checked_sub(1);
        let kind = if room_index.is_some() { MessageKind::Text } else { read_kind(reader.begin_field(Field::Kind))? };
        let mut envelope = None;
        if kind != MessageKind::Lineage {
            let (room, addressing) = match room_index {
                Some(index) => (RoomCode::Index(index), Addressing::default()),
                None => (
                    read_escaped_room(reader.begin_field(Field::EscapedRoom))?,
                    read_addressing(reader.begin_field(Field::Addressing))?,
                ),
            };
            let is_urgent = reader.begin_field(earlier.get_priority_field()).read_flag()?;
            let priority = if is_urgent { Priority::Urgent } else { Priority::Normal };
            let minute_field = Field::Minute { follows_same_priority: earlier.priority == Some(priority) };
            envelope = Some(Envelope {
                room,
                priority,
                user: if addressing.is_encrypted() { UserCode::new_empty() } else { UserCode::decode(reader)? },
                addressing,
                sent_minute: reader.begin_field(minute_field).read_difference(base_minute)?,
                room_clock: kind
                    .has_room_clock()
                    .then(|| {
                        reader.begin_field(earlier.get_clock_field(room, priority));
                        if earlier.has_room(room) {
                            reader.read_difference(0).map(ClockCode::Difference)
                        } else {
                            ClockCode::decode(reader)
                        }
                    })
                    .transpose()?,
            });
        }
        Ok(Self { kind, envelope, payload: Payload::default() })
    }

    pub(super) fn read_payload(&mut self, reader: &mut Reader<impl BitSource>) -> DecodeResult<()> {
        reader.begin_field(Field::PayloadLength);
        let bit_count = match self.is_encrypted() {
            true => reader.read_golomb(ENCRYPTED_LENGTH_ORDER)?.saturating_mul(8),
            false => read_payload_length(reader)?,
        };
        self.read_payload_bits(reader, bit_count as usize)
    }

    pub(super) fn read_payload_bits(
        &mut self,
        reader: &mut Reader<impl BitSource>,
        bit_count: usize,
    ) -> DecodeResult<()> {
        let (unit, max_bytes) =
            if self.is_encrypted() { (8, MAX_ENCRYPTED_PAYLOAD_BYTES) } else { (1, MAX_PAYLOAD_BYTES) };
        if bit_count > 8 * max_bytes || !bit_count.is_multiple_of(unit) {
            return Err(DecodeError::InvalidValue { field: "payload length", value: bit_count as u64 });
        }
        self.payload = reader.read_payload(bit_count)?;
        Ok(())
    }
}

/// `addressing` is `None` if it has the default value.
fn write_addressing(addressing: Option<&Addressing>, writer: &mut Writer<impl BitSink>) {
    writer.write_flag(addressing.is_some());
    if let Some(Addressing { recipients, key_selector, signature }) = addressing {
        write_servers(recipients, writer);
        let protection = (key_selector.is_some(), signature.is_some());
        writer.write_unary(PROTECTIONS.iter().take_while(|&&other| other != protection).count() as u32);
        let signature_bytes = signature.iter().flat_map(|signature| signature.0.as_flattened());
        key_selector.iter().chain(signature_bytes).for_each(|&byte| writer.write_bits(byte, 8));
    }
}

fn read_addressing(reader: &mut Reader<impl BitSource>) -> DecodeResult<Addressing> {
    if !reader.read_flag()? {
        return Ok(Addressing::default());
    }
    let recipients = read_servers(reader)?;
    let code = check_below("protection", reader.read_unary(PROTECTIONS.len())?, PROTECTIONS.len())?;
    let (is_encrypted, is_signed) = PROTECTIONS[code as usize];
    let key_selector = is_encrypted.then(|| reader.read_bits(8)).transpose()?.map(|bits| bits as u8);
    Ok(Addressing { recipients, key_selector, signature: is_signed.then(|| read_signature(reader)).transpose()? })
}

fn read_signature(reader: &mut Reader<impl BitSource>) -> DecodeResult<Box<Signature>> {
    let mut signature = Signature(Default::default());
    for byte in signature.0.as_flattened_mut() {
        *byte = reader.read_bits(8)? as u8;
    }
    Ok(Box::new(signature))
}

fn read_kind(reader: &mut Reader<impl BitSource>) -> DecodeResult<MessageKind> {
    match KINDS.get(reader.read_unary(KINDS.len() + 1)? as usize) {
        Some(&kind) => Ok(kind),
        None => {
            Ok(MessageKind::Extension(check_below("message kind", reader.read_golomb(EXTENSION_ORDER)?, 1 << 8)? as u8))
        }
    }
}

pub(super) fn write_escaped_room(room: RoomCode, writer: &mut Writer<impl BitSink>) {
    match room {
        RoomCode::Literal(RoomId::UNDISCLOSED) => writer.write_unary(0),
        RoomCode::Literal(RoomId::FEDERATION) => writer.write_unary(3),
        RoomCode::Literal(room) => {
            writer.write_unary(1);
            write_created_room(room, writer);
        }
        RoomCode::Index(index) => {
            writer.write_unary(2);
            writer.write_golomb(index, 2);
        }
    }
}

pub(super) fn read_escaped_room(reader: &mut Reader<impl BitSource>) -> DecodeResult<RoomCode> {
    Ok(match reader.read_unary(4)? {
        0 => RoomCode::Literal(RoomId::UNDISCLOSED),
        3 => RoomCode::Literal(RoomId::FEDERATION),
        1 => RoomCode::Literal(read_created_room(reader)?),
        _ => RoomCode::Index(reader.read_golomb(2)?),
    })
}

impl UserCode {
    pub fn new_empty() -> Self {
        Self::Literal { name: Arc::default(), new_index: None }
    }

    pub fn encode(&self, writer: &mut Writer<impl BitSink>) {
        writer.begin_field(Field::User);
        let (name, new_index) = match self {
            Self::Index(index) => return writer.write_golomb(index + 1, 3),
            Self::Literal { name, new_index } => (name, new_index),
        };
        writer.write_golomb(0, 3);
        writer.begin_field(Field::NewUserIndex).write_golomb(new_index.map_or(0, |index| index + 1), 4);
        write_user_name(name, writer);
    }

    pub fn decode(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        if let Some(index) = reader.begin_field(Field::User).read_golomb(3)?.checked_sub(1) {
            return Ok(Self::Index(index));
        }
        let new_index = reader.begin_field(Field::NewUserIndex).read_golomb(4)?.checked_sub(1);
        Ok(Self::Literal { name: read_user_name(reader)?, new_index })
    }
}

pub fn write_user_name(name: &str, writer: &mut Writer<impl BitSink>) {
    writer.begin_field(Field::NameLength).write_golomb(name.len() as u32, 3);
    let codes: Option<Vec<_>> =
        name.bytes().map(|byte| USER_ALPHABET.iter().position(|&known| known == byte)).collect();
    writer.write_flag(codes.is_some());
    for (index, byte) in name.bytes().enumerate() {
        writer.begin_field(get_name_field(&name.as_bytes()[..index], codes.is_some()));
        match &codes {
            Some(codes) => writer.write_bounded(codes[index] as u32, USER_ALPHABET.len() as u32),
            None => writer.write_bits(byte, 8),
        }
    }
}

/// Returns the field of the byte of a user name that follows `prefix`.
fn get_name_field(prefix: &[u8], uses_alphabet: bool) -> Field {
    let previous = match prefix.last() {
        Some(b'a' | b'e' | b'i' | b'o' | b'u') => ByteClass::Vowel,
        Some(b'a'..=b'z') => ByteClass::Consonant,
        Some(0xc0..) => ByteClass::LeadingUtf8,
        _ => ByteClass::Other,
    };
    Field::NameByte { uses_alphabet, previous }
}

pub fn read_user_name(reader: &mut Reader<impl BitSource>) -> DecodeResult<Arc<str>> {
    let length = check_below(
        "user name length",
        reader.begin_field(Field::NameLength).read_golomb(3)?,
        MAX_USER_NAME_BYTES + 1,
    )?;
    let (uses_alphabet, mut bytes) = (reader.read_flag()?, Vec::new());
    for _ in 0..length {
        reader.begin_field(get_name_field(&bytes, uses_alphabet));
        bytes.push(match uses_alphabet {
            true => USER_ALPHABET[reader.read_bounded(USER_ALPHABET.len() as u32)? as usize],
            false => reader.read_bits(8)? as u8,
        });
    }
    let name = str::from_utf8(&bytes).map_err(|error| DecodeError::InvalidValue {
        field: "user name byte",
        value: bytes[error.valid_up_to()].into(),
    })?;
    Ok(name.into())
}
