//! The code of a user: an index that both ends know, or the name.

use std::sync::Arc;

use super::bits::{BitSink, BitSource, DecodeError, DecodeResult, Reader, Writer, check_below};
use super::field_model::{ByteClass, Field};
use crate::message::MAX_USER_NAME_BYTES;

/// The characters of a Matrix user name, which have short codes.
const USER_ALPHABET: &[u8] = b"aeinorstlmdhukcbfgjy0123456789pqvwxz._-=/+";

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum UserCode {
    /// An index that an acknowledged frame has defined.
    Index(u32),
    Literal {
        name: Arc<str>,
        new_index: Option<u32>,
    },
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
