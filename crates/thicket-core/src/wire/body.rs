//! The code of a message without its ID, on links and on nets.

use std::sync::Arc;

use super::bits::{BitReader, BitSink, BitSource, BitWriter, DecodeError, DecodeResult, Reader, Writer, check_below};
use super::field_model::Field;
use super::fields::{read_servers, write_servers};
use super::lineage::decode_lineage;
use super::payload_length::{read_payload_length, write_payload_length};
use super::room_clock::ClockCode;
use super::room_code::{RoomCode, read_escaped_room, write_escaped_room};
use super::user_code::UserCode;
use crate::federation::Federation;
use crate::message::{
    Addressing, Draft, MAX_ENCRYPTED_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES, Message, MessageId, MessageKind, Payload,
    Priority, RoomId, Signature,
};

/// The longest encoding of a [`Body`] that is split into fragments. The last term allows for thousands of recipients.
pub const MAX_BODY_BYTES: usize = MAX_ENCRYPTED_PAYLOAD_BYTES + 4096;
/// The rooms from this index on share the model of their clocks.
const MAX_ROOM_CLASS: u32 = 4;
/// The length of an encrypted payload is in bytes.
const ENCRYPTED_LENGTH_ORDER: u32 = 5;
const EXTENSION_ORDER: u32 = 1;
/// The next unary code is that of [`MessageKind::Extension`].
const KINDS: [MessageKind; 4] = [MessageKind::Lineage, MessageKind::Text, MessageKind::Directory, MessageKind::Roster];
/// By unary code: whether a message is encrypted, and whether it is signed.
const PROTECTIONS: [(bool, bool); 4] = [(true, false), (false, false), (false, true), (true, true)];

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

/// What the code of a [`Body`] takes from the earlier messages of a link's frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EarlierMessages {
    /// That of the last one. A frame's urgent messages come first.
    priority: Option<Priority>,
    /// A bit for each of their rooms with an index below 64.
    room_mask: u64,
}

/// Returns the bit of `room` in [`EarlierMessages::room_mask`], or 0 if it has none.
fn get_room_bit(room: RoomCode) -> u64 {
    if let RoomCode::Index(index) = room { 1u64.unbounded_shl(index) } else { 0 }
}

impl EarlierMessages {
    pub(super) fn record_message(&mut self, envelope: &Envelope) {
        self.priority = Some(envelope.priority);
        self.room_mask |= get_room_bit(envelope.room);
    }

    /// Returns whether the clock of a message in `room` is a [`ClockCode::Difference`].
    pub fn has_room(self, room: RoomCode) -> bool {
        self.room_mask & get_room_bit(room) != 0
    }

    fn get_priority_field(self) -> Field {
        Field::Priority { follows_urgent: self.priority.map(|priority| priority == Priority::Urgent) }
    }

    fn get_minute_field(self, priority: Priority) -> Field {
        Field::Minute { follows_same_priority: self.priority == Some(priority) }
    }

    fn get_clock_field(self, room: RoomCode, priority: Priority) -> Field {
        let room_class = get_room_bit(room).trailing_zeros().min(MAX_ROOM_CLASS) as u8;
        if self.has_room(room) {
            Field::ClockDifference { is_urgent: priority == Priority::Urgent }
        } else {
            Field::RoomClock { room_class }
        }
    }

    fn read_clock(
        self,
        reader: &mut Reader<impl BitSource>,
        room: RoomCode,
        priority: Priority,
    ) -> DecodeResult<ClockCode> {
        reader.begin_field(self.get_clock_field(room, priority));
        if self.has_room(room) {
            reader.read_difference(0).map(ClockCode::Difference)
        } else {
            ClockCode::decode(reader)
        }
    }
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

    /// Writes all but the payload and its length.
    pub(super) fn write_fields(&self, base_minute: u32, earlier: EarlierMessages, writer: &mut Writer<impl BitSink>) {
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
            writer.begin_field(earlier.get_minute_field(envelope.priority));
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

    /// Leaves the payload empty.
    pub(super) fn read_fields(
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
            envelope = Some(Envelope {
                room,
                priority,
                user: if addressing.is_encrypted() { UserCode::new_empty() } else { UserCode::decode(reader)? },
                addressing,
                sent_minute: reader.begin_field(earlier.get_minute_field(priority)).read_difference(base_minute)?,
                room_clock: kind.has_room_clock().then(|| earlier.read_clock(reader, room, priority)).transpose()?,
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

/// Encodes `message` without reference to earlier ones, and pads it to whole bytes.
pub fn encode_standalone_body(federation: &Federation, message: &Message) -> Vec<u8> {
    let mut writer = BitWriter::default();
    let encode_room = |room| RoomCode::from_room(federation, room, |_| None);
    let encode_user = |name: &Arc<str>| UserCode::Literal { name: name.clone(), new_index: None };
    Body::from_message(message, encode_room, encode_user, ClockCode::from_absolute(message.room_clock))
        .encode(0, &mut writer);
    writer.into_payload().bytes
}

/// The inverse of [`encode_standalone_body`].
pub fn decode_standalone_body(
    federation: &Federation,
    id: MessageId,
    text_model: u32,
    bytes: Vec<u8>,
) -> DecodeResult<Message> {
    let decode_user = |code| match code {
        UserCode::Literal { name, .. } => Ok(name),
        UserCode::Index(index) => Err(DecodeError::InvalidValue { field: "user index", value: index.into() }),
    };
    let body = Body::decode(&mut BitReader::new(&bytes.into()), 0)?;
    body.into_message(id, text_model, |code| code.resolve(federation, |_| None), decode_user, |_| 0)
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
