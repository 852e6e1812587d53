//! The code of a room in a message or a hint: an index that both ends know, or its ID.

use super::bits::{BitSink, BitSource, DecodeError, DecodeResult, Reader, Writer};
use super::fields::{read_created_room, write_created_room};
use crate::federation::Federation;
use crate::message::RoomId;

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
