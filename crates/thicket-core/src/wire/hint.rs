//! The hint section, which follows the data section and runs to the end of the frame.

use super::bits::{BitReader, BitWriter, DecodeResult};
use super::fields::{read_server, read_servers, write_server, write_servers};
use super::room_code::{RoomCode, read_escaped_room, write_escaped_room};
use super::user_code::UserCode;
use crate::message::{Presence, ServerId};

const AGE_BITS: u32 = 4;
/// A hint's lifetime is divided into this many steps.
pub const AGE_STEP_COUNT: u32 = 1 << AGE_BITS;
const PRESENCES: [Presence; 3] = [Presence::Online, Presence::Unavailable, Presence::Offline];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HintCode {
    Typing(RoomCode),
    Presence(Presence),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HintItem {
    pub code: HintCode,
    pub origin: ServerId,
    /// The expected age at arrival, below [`AGE_STEP_COUNT`].
    pub age_steps: u32,
    pub user: UserCode,
    /// Empty for presence.
    pub recipients: Vec<ServerId>,
}

impl HintItem {
    pub fn encode(&self, writer: &mut BitWriter) {
        match self.code {
            HintCode::Presence(presence) => {
                writer.write_unary(0);
                writer.write_bounded(presence as u32, PRESENCES.len() as u32);
            }
            HintCode::Typing(RoomCode::Index(index)) if self.recipients.is_empty() => {
                writer.write_unary(1);
                writer.write_golomb(index, 2);
            }
            HintCode::Typing(room) => {
                writer.write_unary(2);
                write_escaped_room(room, writer);
                write_servers(&self.recipients, writer);
            }
        }
        write_server(self.origin, writer);
        writer.write_bits(self.age_steps, AGE_BITS);
        self.user.encode(writer);
    }

    /// Returns `None` at the end of the frame, and at a kind of hint that this version does not know.
    pub fn decode(reader: &mut BitReader) -> DecodeResult<Option<Self>> {
        let Ok(hint_type) = reader.read_unary(3) else { return Ok(None) };
        let code = match hint_type {
            0 => HintCode::Presence(PRESENCES[reader.read_bounded(PRESENCES.len() as u32)? as usize]),
            1 => HintCode::Typing(RoomCode::Index(reader.read_golomb(2)?)),
            _ => HintCode::Typing(read_escaped_room(reader)?),
        };
        let recipients = if hint_type == 2 { read_servers(reader)? } else { Vec::new() };
        let (origin, age_steps) = (read_server(reader)?, reader.read_bits(AGE_BITS)?);
        Ok(Some(Self { code, origin, age_steps, user: UserCode::decode(reader)?, recipients }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::RoomId;

    #[test]
    fn decodes_each_hint_as_encoded_and_stops_at_padding() {
        let rooms = [RoomCode::Index(7), RoomCode::Literal(RoomId::from_creator(ServerId(3), 99))];
        let codes = PRESENCES.map(HintCode::Presence).into_iter().chain(rooms.map(HintCode::Typing));
        let items: Vec<_> = codes
            .map(|code| HintItem {
                code,
                origin: ServerId(299),
                age_steps: 15,
                user: UserCode::Index(4),
                recipients: Vec::from_iter(matches!(code, HintCode::Typing(_)).then_some(ServerId(5))),
            })
            .collect();
        let mut writer = BitWriter::default();
        items.iter().for_each(|item| item.encode(&mut writer));

        let padded = writer.into_payload().bytes.into();
        let mut reader = BitReader::new(&padded);
        assert_eq!(std::iter::from_fn(|| HintItem::decode(&mut reader).unwrap()).collect::<Vec<_>>(), items);
    }
}
