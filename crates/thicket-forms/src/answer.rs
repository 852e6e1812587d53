//! The payloads of answers and reminders.

use thicket_core::{BitReader, BitWriter, LogId, MessageId, Payload, ServerId};

use crate::definition::{Definition, Field, FieldKind};
use crate::numbers::{MAX_COUNT, MAX_LATITUDE, MAX_LONGITUDE, Position};
use crate::order::MAX_PREDECESSOR_COUNT;

pub(crate) const VERSION_BITS: u32 = 20;
pub(crate) const PERIOD_BITS: u32 = 20;
/// A record's number has these bits after those in the [`Key`].
const RECORD_SUFFIX_BITS: u32 = u32::BITS - PERIOD_BITS;
pub const KEY_BYTES: usize = 5;
const COUNT_ORDER: u32 = 2;
pub(crate) const STATE_NUMBER_BITS: u32 = 24;
const SEQUENCE_ORDER: u32 = 8;

/// What each answer and reminder starts with, and a store indexes them by. It is the whole payload of a reminder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Key {
    /// The [number](crate::Version::number) of a version.
    pub version: u32,
    /// A period's index, or the high bits of a record's number.
    pub period: u32,
}

impl Key {
    pub const MAX_PERIOD: u32 = (1 << PERIOD_BITS) - 1;

    /// Returns the `period` of the answers to the record `number`.
    pub fn get_record_prefix(number: u32) -> u32 {
        number >> RECORD_SUFFIX_BITS
    }

    /// The results sort by `version`, and then by `period`.
    pub fn encode(self) -> [u8; KEY_BYTES] {
        let bits = u64::from(self.version) << PERIOD_BITS | u64::from(self.period);
        *bits.to_be_bytes().last_chunk().expect("a key is shorter than 64 bits")
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let bits = bytes.first_chunk::<KEY_BYTES>()?.iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
        Some(Self { version: (bits >> PERIOD_BITS) as u32, period: bits as u32 & Self::MAX_PERIOD })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Value {
    Count(u32),
    /// An index into the field's choices.
    Choice(u32),
    /// The next lines of the answer's text.
    Text {
        line_count: u32,
    },
    Position(Position),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Body {
    /// `values` has an element for each field, which is `None` if it is unknown. The text model has coded `text`.
    Values { values: Vec<Option<Value>>, text: Payload },
    /// Replaces the values with none.
    Withdrawal,
    /// Tells a former collector that other values, which it does not get, have replaced those that it has.
    Replacement,
    /// `text` is a note, such as a reply, and may be empty.
    State { change: StateChange, text: Payload },
}

/// Sets the state of a record.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateChange {
    /// The record's values that its author saw. The state holds only for those.
    pub values_id: MessageId,
    /// What later changes name. It is random, and the copy for a former collector has the same.
    pub number: u32,
    /// The numbers of the record's last changes that its author knew of.
    pub predecessors: Vec<u32>,
    /// Whether its server was catching up, at all or after a loss with one that sets states. The changes that it lacked are then
    /// probably older.
    pub is_catching_up: bool,
    /// An index into the version's states.
    pub state: u32,
}

impl StateChange {
    fn encode(&self, definition: &Definition, writer: &mut BitWriter) {
        writer.write_bits(self.values_id.log.origin.0, u16::BITS);
        writer.write_bits(self.values_id.log.incarnation, u32::BITS);
        writer.write_golomb(self.values_id.sequence, SEQUENCE_ORDER);
        writer.write_bits(self.number, STATE_NUMBER_BITS);
        writer.write_golomb(self.predecessors.len() as u32, 0);
        self.predecessors.iter().for_each(|&number| writer.write_bits(number, STATE_NUMBER_BITS));
        writer.write_flag(self.is_catching_up);
        writer.write_bounded(self.state, definition.states.len() as u32);
    }

    fn decode(definition: &Definition, reader: &mut BitReader<'_>) -> Option<Self> {
        let origin = ServerId(reader.read_bits(u16::BITS).ok()? as u16);
        let log = LogId { origin, incarnation: reader.read_bits(u32::BITS).ok()? };
        let values_id = MessageId { log, sequence: reader.read_golomb(SEQUENCE_ORDER).ok()? };
        let number = reader.read_bits(STATE_NUMBER_BITS).ok()?;
        let predecessor_count = reader.read_golomb(0).ok().filter(|&count| count as usize <= MAX_PREDECESSOR_COUNT)?;
        Some(Self {
            values_id,
            number,
            predecessors: (0..predecessor_count)
                .map(|_| reader.read_bits(STATE_NUMBER_BITS).ok())
                .collect::<Option<_>>()?,
            is_catching_up: reader.read_flag().ok()?,
            state: reader.read_bounded(definition.states.len() as u32).ok()?,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub version: u32,
    /// A period's index, or a record's number. An origin's later values replace its earlier ones with the same `slot`.
    pub slot: u32,
    pub body: Body,
}

fn write_value(field: &Field, value: Option<Value>, writer: &mut BitWriter) {
    // The code 0 stands for an unknown value.
    let number = match value {
        None => 0,
        Some(Value::Count(number) | Value::Choice(number)) => number + 1,
        Some(Value::Text { line_count }) => line_count,
        Some(Value::Position(_)) => 1,
    };
    match field.kind {
        FieldKind::Count => writer.write_golomb(number, COUNT_ORDER),
        FieldKind::Choice => writer.write_bounded(number, field.choices.len() as u32 + 1),
        FieldKind::Text => writer.write_golomb(number, 0),
        FieldKind::Position => writer.write_bits(number, 1),
    }
    if let Some(Value::Position(Position { latitude, longitude })) = value {
        for (angle, limit) in [(latitude, MAX_LATITUDE), (longitude, MAX_LONGITUDE)] {
            writer.write_bounded((angle + limit) as u32, 2 * limit as u32 + 1);
        }
    }
}

/// The outer `None` is for a malformed code.
fn read_value(field: &Field, reader: &mut BitReader<'_>) -> Option<Option<Value>> {
    Some(match field.kind {
        FieldKind::Count => {
            reader.read_golomb(COUNT_ORDER).ok().filter(|&code| code <= MAX_COUNT + 1)?.checked_sub(1).map(Value::Count)
        }
        FieldKind::Choice => {
            reader.read_bounded(field.choices.len() as u32 + 1).ok()?.checked_sub(1).map(Value::Choice)
        }
        FieldKind::Text => {
            Some(reader.read_golomb(0).ok()?).filter(|&count| count > 0).map(|line_count| Value::Text { line_count })
        }
        FieldKind::Position if reader.read_flag().ok()? => {
            let mut read_angle = |limit: i32| Some(reader.read_bounded(2 * limit as u32 + 1).ok()? as i32 - limit);
            Some(Value::Position(Position {
                latitude: read_angle(MAX_LATITUDE)?,
                longitude: read_angle(MAX_LONGITUDE)?,
            }))
        }
        FieldKind::Position => None,
    })
}

fn count_slot_bits(definition: &Definition) -> u32 {
    if definition.schedule.is_some() { PERIOD_BITS } else { u32::BITS }
}

impl Answer {
    /// `definition` is that of the answer's version, and has accepted its values.
    pub fn encode(&self, definition: &Definition) -> Payload {
        let mut writer = BitWriter::default();
        writer.write_bits(self.version, VERSION_BITS);
        writer.write_bits(self.slot, count_slot_bits(definition));
        match &self.body {
            Body::Values { values, text } => {
                writer.write_unary(0);
                definition.fields.iter().zip(values).for_each(|(field, &value)| write_value(field, value, &mut writer));
                writer.write_payload(text);
            }
            Body::Withdrawal | Body::Replacement => {
                writer.write_unary(1);
                writer.write_flag(self.body == Body::Replacement);
            }
            Body::State { change, text } => {
                writer.write_unary(2);
                change.encode(definition, &mut writer);
                writer.write_payload(text);
            }
        }
        writer.into_payload()
    }

    /// `definition` is that of the version in the payload's [`Key`]. Returns `None` for a malformed payload.
    pub fn decode(payload: &Payload, definition: &Definition) -> Option<Self> {
        let reader = &mut BitReader::new(payload);
        let (version, slot) =
            (reader.read_bits(VERSION_BITS).ok()?, reader.read_bits(count_slot_bits(definition)).ok()?);
        let body = match reader.read_unary(3).ok()? {
            0 => {
                let mut values = Vec::with_capacity(definition.fields.len());
                for field in &definition.fields {
                    values.push(read_value(field, reader)?);
                }
                Body::Values { values, text: reader.read_payload(reader.get_remaining_bits()).ok()? }
            }
            1 if reader.read_flag().ok()? => Body::Replacement,
            1 => Body::Withdrawal,
            _ => Body::State {
                change: StateChange::decode(definition, reader)?,
                text: reader.read_payload(reader.get_remaining_bits()).ok()?,
            },
        };
        Some(Self { version, slot, body })
    }
}
