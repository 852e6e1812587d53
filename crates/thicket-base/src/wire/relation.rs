//! The payloads of the messages that refer to another message, their *target*. Each starts with the target's ID.

use std::borrow::Cow;
use std::sync::Arc;

use super::bits::{BitReader, BitWriter, DecodeError, DecodeResult};
use super::fields::{read_room, read_sequence, read_server, write_room, write_server};
use super::user_code::{read_user_name, write_user_name};
use crate::message::{Acknowledgement, Attachment, LogId, Message, MessageId, MessageKind, Payload, RoomId};

const DISTANCE_ORDER: u32 = 2;
const SEQUENCE_ORDER: u32 = 8;
const COUNT_ORDER: u32 = 4;

/// Returns the payload of message `id`: the reference to `target`, and then `rest`.
pub fn prepend_target(id: MessageId, target: MessageId, rest: &Payload) -> Payload {
    let mut writer = BitWriter::default();
    if !writer.write_flag(target.log.origin == id.log.origin) {
        write_server(target.log.origin, &mut writer);
    } else if writer.write_flag(target.log == id.log && target.sequence < id.sequence) {
        writer.write_golomb(id.sequence - target.sequence - 1, DISTANCE_ORDER);
        writer.write_payload(rest);
        return writer.into_payload();
    }
    writer.write_bits(target.log.incarnation, 32);
    writer.write_golomb(target.sequence, SEQUENCE_ORDER);
    writer.write_payload(rest);
    writer.into_payload()
}

/// Returns the target of the plaintext `message`, and a reader of the rest of its payload.
fn read_target(message: &Message) -> DecodeResult<(MessageId, BitReader<'_>)> {
    let (id, mut reader) = (message.id, BitReader::new(&message.payload));
    let is_same_origin = reader.read_flag()?;
    if is_same_origin && reader.read_flag()? {
        let distance = reader.read_golomb(DISTANCE_ORDER)?;
        let sequence = id.sequence.checked_sub(distance.saturating_add(1));
        let sequence =
            sequence.ok_or(DecodeError::InvalidValue { field: "target distance", value: distance.into() })?;
        return Ok((MessageId { sequence, ..id }, reader));
    }
    let origin = if is_same_origin { id.log.origin } else { read_server(&mut reader)? };
    let log = LogId { origin, incarnation: reader.read_bits(32)? };
    Ok((MessageId { log, sequence: read_sequence(&mut reader, SEQUENCE_ORDER, 0)? }, reader))
}

impl Message {
    /// Returns the message that this plaintext refers to, or `None` if its kind has no target or its payload is malformed.
    pub fn get_target(&self) -> Option<MessageId> {
        self.kind.has_target().then(|| read_target(self).ok()).flatten().map(|(target, _)| target)
    }

    /// Returns the coded text of this plaintext, or `None` if its kind has no text or its payload is malformed.
    pub fn get_text(&self) -> Option<Cow<'_, Payload>> {
        if self.kind == MessageKind::FILE {
            let mut reader = BitReader::new(&self.payload);
            Attachment::decode(self.id, &mut reader).ok()?;
            return reader.read_payload(reader.get_remaining_bits()).ok().map(Cow::Owned);
        } else if !self.kind.has_target() {
            let has_text = self.kind.has_text() || self.kind == MessageKind::USER_LIST;
            return has_text.then_some(Cow::Borrowed(&self.payload));
        }
        let (_, mut reader) = read_target(self).ok().filter(|_| self.kind.has_text())?;
        reader.read_payload(reader.get_remaining_bits()).ok().map(Cow::Owned)
    }
}

/// What follows the target in a message for which [`MessageKind::is_acknowledgement`] holds.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AcknowledgementBody {
    /// The message's own user acknowledges the target.
    Single,
    List {
        entries: Vec<Acknowledgement>,
        /// Whether this list ends the answer to a query.
        ends_answer: bool,
    },
    /// Asks for a list. The sender has the first `known_count` entries of the receiver's, if those have `digest`.
    Query { known_count: u32, digest: u32 },
}

impl AcknowledgementBody {
    pub fn get_kind(&self) -> MessageKind {
        match self {
            Self::Single => MessageKind::ACKNOWLEDGEMENT,
            Self::List { .. } => MessageKind::ACKNOWLEDGEMENT_LIST,
            Self::Query { .. } => MessageKind::ACKNOWLEDGEMENT_QUERY,
        }
    }

    /// `room` is `None` for an encrypted message, whose key identifies the room. `minute` is that of the message.
    pub fn encode(&self, room: Option<RoomId>, minute: u32) -> Payload {
        let mut writer = BitWriter::default();
        room.into_iter().for_each(|room| write_room(room, &mut writer));
        match self {
            Self::Single => {}
            Self::List { entries, ends_answer } => {
                writer.write_flag(*ends_answer);
                write_entries(entries, minute, &mut writer);
            }
            &Self::Query { known_count, digest } => {
                writer.write_golomb(known_count, COUNT_ORDER);
                writer.write_bits(digest, if known_count > 0 { 32 } else { 0 });
            }
        }
        writer.into_payload()
    }

    /// Returns the target, the room and the body of the plaintext `message`.
    pub fn decode(message: &Message) -> DecodeResult<(MessageId, RoomId, Self)> {
        let (target, mut reader) = read_target(message)?;
        let room = if message.addressing.is_encrypted() { message.room } else { read_room(&mut reader)? };
        let body = match message.kind {
            MessageKind::ACKNOWLEDGEMENT_LIST => Self::List {
                ends_answer: reader.read_flag()?,
                entries: read_entries(&mut reader, message.sent_minute)?,
            },
            MessageKind::ACKNOWLEDGEMENT_QUERY => {
                let known_count = reader.read_golomb(COUNT_ORDER)?;
                Self::Query { known_count, digest: reader.read_bits(if known_count > 0 { 32 } else { 0 })? }
            }
            _ => Self::Single,
        };
        Ok((target, room, body))
    }
}

/// Each minute is relative to the previous one. A name that is in the list already is written as its index.
fn write_entries(entries: &[Acknowledgement], mut minute: u32, writer: &mut BitWriter) {
    let mut names: Vec<&str> = Vec::new();
    writer.write_golomb(entries.len() as u32, 2);
    for entry in entries {
        write_server(entry.server, writer);
        writer.write_difference(entry.sent_minute, std::mem::replace(&mut minute, entry.sent_minute));
        let index = names.iter().position(|&name| *name == *entry.user);
        writer.write_flag(index.is_some());
        match index {
            Some(index) => writer.write_bounded(index as u32, names.len() as u32),
            None => {
                write_user_name(&entry.user, writer);
                names.push(&entry.user);
            }
        }
    }
}

fn read_entries(reader: &mut BitReader, mut minute: u32) -> DecodeResult<Vec<Acknowledgement>> {
    let (mut entries, mut names) = (Vec::new(), Vec::<Arc<str>>::new());
    for _ in 0..reader.read_golomb(2)? {
        let server = read_server(reader)?;
        minute = reader.read_difference(minute)?;
        let index = if reader.read_flag()? {
            reader.read_bounded(names.len() as u32)? as usize
        } else {
            names.push(read_user_name(reader)?);
            names.len() - 1
        };
        entries.push(Acknowledgement { server, user: names[index].clone(), sent_minute: minute });
    }
    Ok(entries)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::message::{Draft, MAX_TARGET_BYTES, Priority, ServerId};

    const ID: MessageId = MessageId { log: LogId { origin: ServerId(7), incarnation: 0xa1b2_c3d4 }, sequence: 40 };

    fn build_message(kind: MessageKind, target: MessageId, rest: &Payload) -> Message {
        let payload = prepend_target(ID, target, rest);
        let draft =
            Draft { room: RoomId::UNDISCLOSED, kind, priority: Priority::Normal, user: "amina".into(), payload };
        draft.into_message(ID, 1000, 1)
    }

    #[test]
    fn targets_have_fixed_bits() {
        let other_log = LogId { incarnation: 0xffff_ffff, ..ID.log };
        for (target, expected_bit_count, expected_bytes) in [
            (MessageId { sequence: 38, ..ID }, 5, &[0xe8][..]),
            (MessageId { log: other_log, sequence: 3 }, 43, &[0xbf, 0xff, 0xff, 0xff, 0xe0, 0x60]),
            (
                MessageId { log: LogId { origin: ServerId(2), ..other_log }, sequence: 3 },
                51,
                &[0x40, 0xbf, 0xff, 0xff, 0xff, 0xe0, 0x60],
            ),
        ] {
            let payload = prepend_target(ID, target, &Payload::default());
            assert_eq!((payload.bit_count, &payload.bytes[..]), (expected_bit_count, expected_bytes));
        }
    }

    #[test]
    fn distance_before_the_start_of_the_log_is_malformed() {
        let reply = build_message(MessageKind::REPLY, MessageId { sequence: 1, ..ID }, &vec![1].into());
        let moved = Message { id: MessageId { sequence: 5, ..ID }, ..reply };
        assert_eq!((moved.get_target(), moved.get_text()), (None, None));
    }

    proptest! {
        #[test]
        fn target_and_text_round_trip(
            origin in prop_oneof![Just(ID.log.origin.0), any::<u16>()],
            incarnation in prop_oneof![Just(ID.log.incarnation), any::<u32>()],
            sequence in prop_oneof![0..80u32, 0..u32::MAX - 2],
            text: Vec<u8>,
        ) {
            let (target, text) = (MessageId { log: LogId { origin: ServerId(origin), incarnation }, sequence }, text.into());
            let message = build_message(MessageKind::CORRECTION, target, &text);
            prop_assert!(message.payload.bytes.len() <= text.bytes.len() + MAX_TARGET_BYTES);
            prop_assert_eq!((message.get_target(), message.get_text()), (Some(target), Some(Cow::Borrowed(&text))));
        }

        #[test]
        fn acknowledgement_bodies_round_trip(
            entries in prop::collection::vec((any::<u16>(), "amina|jean|.{0,9}", any::<u32>()), 0..9),
            (known_count, digest) in (1..u32::MAX, any::<u32>()),
            room in prop_oneof![Just(RoomId::from_configured_index(3)), Just(RoomId::from_seed_index(3))],
        ) {
            let build_entry = |(server, user, sent_minute): (_, String, _)| {
                Acknowledgement { server: ServerId(server), user: user.into(), sent_minute }
            };
            for body in [
                AcknowledgementBody::Single,
                AcknowledgementBody::List { entries: entries.into_iter().map(build_entry).collect(), ends_answer: digest % 2 == 0 },
                AcknowledgementBody::Query { known_count, digest },
                AcknowledgementBody::Query { known_count: 0, digest: 0 },
            ] {
                let message = build_message(body.get_kind(), MessageId::MIN, &body.encode(Some(room), 1000));
                prop_assert_eq!(AcknowledgementBody::decode(&message), Ok((MessageId::MIN, room, body)));
            }
        }
    }
}
