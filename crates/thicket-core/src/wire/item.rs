//! The data section of a frame: a context, then items. The indexes in it are resolved by `replication`.

use std::sync::Arc;

use super::bits::{BitReader, BitWriter, DecodeError, DecodeResult, check_below};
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
/// The unary code, in place of a context or an item, after which the hint section starts.
pub const END_OF_DATA_CODE: u32 = 4;
/// The length of an encrypted payload is in bytes.
const ENCRYPTED_LENGTH_ORDER: u32 = 5;
const EXTENSION_ORDER: u32 = 1;
/// The next unary code is that of [`MessageKind::Extension`].
const KINDS: [MessageKind; 4] = [MessageKind::Lineage, MessageKind::Text, MessageKind::Directory, MessageKind::Roster];
/// By unary code: whether a message is encrypted, and whether it is signed.
const PROTECTIONS: [(bool, bool); 4] = [(true, false), (false, false), (false, true), (true, true)];
/// The characters of a Matrix user name, which have short codes.
const USER_ALPHABET: &[u8] = b"aeinorstlmdhukcbfgjy0123456789pqvwxz._-=/+";

/// The sender's count of the receiver's streams and its wall clock, relative to the previous frame that had data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContextCode {
    Unchanged,
    /// The low [`NEAR_MINUTE_BITS`] of a minute that is not before the previous one.
    NearMinute(u32),
    Absolute {
        stream_count: u32,
        minute: u32,
    },
}

impl ContextCode {
    pub fn encode(self, writer: &mut BitWriter) {
        match self {
            Self::Unchanged => writer.write_unary(0),
            Self::NearMinute(minute) => {
                writer.write_unary(1);
                writer.write_bits(minute, NEAR_MINUTE_BITS);
            }
            Self::Absolute { stream_count, minute } => {
                writer.write_unary(2);
                writer.write_golomb(stream_count, 6);
                writer.write_golomb(minute, 25);
            }
        }
    }

    /// Returns `None` if the frame has no data section.
    pub fn decode(reader: &mut BitReader) -> DecodeResult<Option<Self>> {
        Ok(match read_type_code(reader, 3)? {
            None => None,
            Some(0) => Some(Self::Unchanged),
            Some(1) => Some(Self::NearMinute(reader.read_bits(NEAR_MINUTE_BITS)?)),
            Some(_) => Some(Self::Absolute { stream_count: reader.read_golomb(6)?, minute: reader.read_golomb(25)? }),
        })
    }
}

/// Reads a unary code below `end`, or returns `None` at [`END_OF_DATA_CODE`] or the frame's zero padding.
fn read_type_code(reader: &mut BitReader, end: usize) -> DecodeResult<Option<u32>> {
    match reader.read_unary(8) {
        Ok(END_OF_DATA_CODE) | Err(DecodeError::Truncated(_)) => Ok(None),
        code => check_below("item type", code?, end).map(Some),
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
}

impl ItemContext {
    pub fn record_item(&mut self, item: &Item) {
        self.run_stream = None;
        if let Item::Message { stream, is_live, body: Body { envelope: Some(envelope), .. }, .. } = item {
            (self.minute, self.run_stream) = (envelope.sent_minute, (!is_live).then_some(*stream));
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

    /// Returns the number of bits that the text and its length took.
    pub fn encode(&self, context: ItemContext, writer: &mut BitWriter) -> usize {
        writer.write_unary(match self {
            Self::Message { is_live: true, .. } => 0,
            Self::Message { is_live: false, .. } => 1,
            Self::FilteredRange { .. } => 2,
            Self::Fragment { .. } => 3,
        });
        if let (Self::Message { start, skipped_count, is_live: false, body, .. }, Some(_)) = (self, context.run_stream)
            && writer.write_flag(*start == StartCode::Continued)
        {
            write_range(*start, *skipped_count, writer);
            return body.encode(context.minute, writer);
        }
        writer.write_bounded(self.get_stream(), context.stream_count);
        match self {
            Self::Message { start, skipped_count, body, .. } => {
                write_range(*start, *skipped_count, writer);
                body.encode(context.minute, writer)
            }
            Self::FilteredRange { start, skipped_count, .. } => {
                write_range(*start, *skipped_count, writer);
                0
            }
            Self::Fragment { sequence, is_live, total_length, offset, bytes, .. } => {
                writer.write_golomb(*sequence, 6);
                writer.write_flag(*is_live);
                writer.write_golomb(*total_length, 6);
                writer.write_bounded(*offset, *total_length);
                writer.write_bounded(bytes.len() as u32 - 1, total_length - offset);
                bytes.iter().for_each(|&byte| writer.write_bits(byte, 8));
                bytes.len() * 8
            }
        }
    }

    /// Returns `None` at the end of the frame.
    pub fn decode(reader: &mut BitReader, context: ItemContext) -> DecodeResult<Option<Self>> {
        let Some(type_code) = read_type_code(reader, 4)? else { return Ok(None) };
        if let (1, Some(stream)) = (type_code, context.run_stream)
            && reader.read_flag()?
        {
            let (skipped_count, body) = (reader.read_golomb(0)?, Body::decode(reader, context.minute)?);
            return Ok(Some(Self::Message {
                stream,
                start: StartCode::Continued,
                skipped_count,
                is_live: false,
                body,
            }));
        }
        let stream = reader.read_bounded(context.stream_count)?;
        if type_code == 3 {
            let (sequence, is_live) = (read_sequence(reader, 6, 0)?, reader.read_flag()?);
            let total_length = check_below("total_length", reader.read_golomb(6)?, MAX_BODY_BYTES + 1)?;
            let offset = reader.read_bounded(total_length)?;
            let length = reader.read_bounded(total_length - offset)? as usize + 1;
            let bytes = reader.read_payload(length * 8)?.bytes;
            return Ok(Some(Self::Fragment { stream, sequence, is_live, total_length, offset, bytes }));
        }
        let start = StartCode::Window(START_WINDOWS.read_code(reader)?);
        let skipped_count = reader.read_golomb(0)?;
        if type_code == 2 {
            return Ok(Some(Self::FilteredRange { stream, start, skipped_count }));
        }
        let body = Body::decode(reader, context.minute)?;
        Ok(Some(Self::Message { stream, start, skipped_count, is_live: type_code == 0, body }))
    }
}

fn write_range(start: StartCode, skipped_count: u32, writer: &mut BitWriter) {
    if let StartCode::Window(code) = start {
        START_WINDOWS.write_code(code, writer);
    }
    writer.write_golomb(skipped_count, 0);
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
    pub fn encode(&self, base_minute: u32, writer: &mut BitWriter) -> usize {
        let addressing = self.envelope.as_ref().map(|envelope| &envelope.addressing);
        let is_encrypted = addressing.is_some_and(Addressing::is_encrypted);
        let addressing = addressing.filter(|&addressing| *addressing != Addressing::default());
        match (self.kind, self.envelope.as_ref().map(|envelope| envelope.room)) {
            (MessageKind::Text, Some(RoomCode::Index(index))) if addressing.is_none() => {
                writer.write_golomb(index + 1, 2)
            }
            (kind, room) => {
                writer.write_golomb(0, 2);
                writer.write_unary(KINDS.iter().take_while(|&&other| other != kind).count() as u32);
                if let MessageKind::Extension(number) = kind {
                    writer.write_golomb(number.into(), EXTENSION_ORDER);
                }
                if let Some(room) = room {
                    write_escaped_room(room, writer);
                    write_addressing(addressing, writer);
                }
            }
        }
        if let Some(envelope) = &self.envelope {
            writer.write_flag(envelope.priority == Priority::Urgent);
            if !is_encrypted {
                envelope.user.encode(writer);
            }
            writer.write_difference(envelope.sent_minute, base_minute);
            envelope.room_clock.iter().for_each(|code| code.encode(writer));
        }
        let start = writer.get_bit_count();
        if is_encrypted {
            writer.write_golomb(self.payload.bytes.len() as u32, ENCRYPTED_LENGTH_ORDER);
        } else {
            write_payload_length(self.payload.bit_count, writer);
        }
        writer.write_payload(&self.payload);
        writer.get_bit_count() - start
    }

    pub fn decode(reader: &mut BitReader, base_minute: u32) -> DecodeResult<Self> {
        let room_index = reader.read_golomb(2)?.checked_sub(1);
        let kind = if room_index.is_some() { MessageKind::Text } else { read_kind(reader)? };
        let mut envelope = None;
        if kind != MessageKind::Lineage {
            let (room, addressing) = match room_index {
                Some(index) => (RoomCode::Index(index), Addressing::default()),
                None => (read_escaped_room(reader)?, read_addressing(reader)?),
            };
            envelope = Some(Envelope {
                room,
                priority: if reader.read_flag()? { Priority::Urgent } else { Priority::Normal },
                user: if addressing.is_encrypted() { UserCode::new_empty() } else { UserCode::decode(reader)? },
                addressing,
                sent_minute: reader.read_difference(base_minute)?,
                room_clock: kind.has_room_clock().then(|| ClockCode::decode(reader)).transpose()?,
            });
        }
        let bit_count = if envelope.as_ref().is_some_and(|envelope| envelope.addressing.is_encrypted()) {
            let byte_count = reader.read_golomb(ENCRYPTED_LENGTH_ORDER)?;
            8 * check_below("encrypted payload length", byte_count, MAX_ENCRYPTED_PAYLOAD_BYTES + 1)?
        } else {
            check_below("payload length", read_payload_length(reader)?, MAX_PAYLOAD_BYTES * 8 + 1)?
        };
        Ok(Self { kind, envelope, payload: reader.read_payload(bit_count as usize)? })
    }
}

/// `addressing` is `None` if it has the default value.
fn write_addressing(addressing: Option<&Addressing>, writer: &mut BitWriter) {
    writer.write_flag(addressing.is_some());
    if let Some(Addressing { recipients, key_selector, signature }) = addressing {
        write_servers(recipients, writer);
        let protection = (key_selector.is_some(), signature.is_some());
        writer.write_unary(PROTECTIONS.iter().take_while(|&&other| other != protection).count() as u32);
        let signature_bytes = signature.iter().flat_map(|signature| signature.0.as_flattened());
        key_selector.iter().chain(signature_bytes).for_each(|&byte| writer.write_bits(byte, 8));
    }
}

fn read_addressing(reader: &mut BitReader) -> DecodeResult<Addressing> {
    if !reader.read_flag()? {
        return Ok(Addressing::default());
    }
    let recipients = read_servers(reader)?;
    let code = check_below("protection", reader.read_unary(PROTECTIONS.len())?, PROTECTIONS.len())?;
    let (is_encrypted, is_signed) = PROTECTIONS[code as usize];
    let key_selector = is_encrypted.then(|| reader.read_bits(8)).transpose()?.map(|bits| bits as u8);
    Ok(Addressing { recipients, key_selector, signature: is_signed.then(|| read_signature(reader)).transpose()? })
}

fn read_signature(reader: &mut BitReader) -> DecodeResult<Box<Signature>> {
    let mut signature = Signature(Default::default());
    for byte in signature.0.as_flattened_mut() {
        *byte = reader.read_bits(8)? as u8;
    }
    Ok(Box::new(signature))
}

fn read_kind(reader: &mut BitReader) -> DecodeResult<MessageKind> {
    match KINDS.get(reader.read_unary(KINDS.len() + 1)? as usize) {
        Some(&kind) => Ok(kind),
        None => {
            Ok(MessageKind::Extension(check_below("message kind", reader.read_golomb(EXTENSION_ORDER)?, 1 << 8)? as u8))
        }
    }
}

pub(super) fn write_escaped_room(room: RoomCode, writer: &mut BitWriter) {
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

pub(super) fn read_escaped_room(reader: &mut BitReader) -> DecodeResult<RoomCode> {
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

    pub fn encode(&self, writer: &mut BitWriter) {
        let (name, new_index) = match self {
            Self::Index(index) => return writer.write_golomb(index + 1, 3),
            Self::Literal { name, new_index } => (name, new_index),
        };
        writer.write_golomb(0, 3);
        writer.write_golomb(new_index.map_or(0, |index| index + 1), 4);
        write_user_name(name, writer);
    }

    pub fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        if let Some(index) = reader.read_golomb(3)?.checked_sub(1) {
            return Ok(Self::Index(index));
        }
        let new_index = reader.read_golomb(4)?.checked_sub(1);
        Ok(Self::Literal { name: read_user_name(reader)?, new_index })
    }
}

pub fn write_user_name(name: &str, writer: &mut BitWriter) {
    writer.write_golomb(name.len() as u32, 3);
    let codes: Option<Vec<_>> =
        name.bytes().map(|byte| USER_ALPHABET.iter().position(|&known| known == byte)).collect();
    writer.write_flag(codes.is_some());
    match codes {
        Some(codes) => codes.iter().for_each(|&code| writer.write_bounded(code as u32, USER_ALPHABET.len() as u32)),
        None => name.bytes().for_each(|byte| writer.write_bits(byte, 8)),
    }
}

pub fn read_user_name(reader: &mut BitReader) -> DecodeResult<Arc<str>> {
    let length = check_below("user name length", reader.read_golomb(3)?, MAX_USER_NAME_BYTES + 1)?;
    let bytes = if reader.read_flag()? {
        let read_character = |_| Ok(USER_ALPHABET[reader.read_bounded(USER_ALPHABET.len() as u32)? as usize]);
        (0..length).map(read_character).collect::<DecodeResult<_>>()?
    } else {
        reader.read_payload(length as usize * 8)?.bytes
    };
    let name = str::from_utf8(&bytes).map_err(|error| DecodeError::InvalidValue {
        field: "user name byte",
        value: bytes[error.valid_up_to()].into(),
    })?;
    Ok(name.into())
}
