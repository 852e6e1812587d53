//! Codes a list of members as bits, for `#[serde(with)]`. An invitee takes about 7 bytes, and 15 with postcard alone.
//!
//! The count is `golomb(1)`. Each member has the distance from the previous one's server as `golomb(5)`, its name, and
//! `1` if it has the previous one's marks. Otherwise `0`, a count `golomb(1)`, and for each mark its kind `golomb(2)`,
//! whether it is cancelled, the width of its tag `golomb(3)`, and the tag.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::UserId;
use super::marks::{Mark, MarkKind, Marks};
use super::member::Member;
use thicket_base::message::ServerId;
use thicket_base::wire::bits::{BitReader, BitWriter, DecodeResult, check_below};
use thicket_base::wire::user_code::{read_user_name, write_user_name};

/// Only this many marks are copied from the previous member, which bounds the size of a decoded list.
const MAX_COPIED_MARKS: usize = 4;

pub(super) fn serialize<S: Serializer>(members: &[Member], serializer: S) -> Result<S::Ok, S::Error> {
    let mut writer = BitWriter::default();
    writer.write_golomb(members.len() as u32, 1);
    let mut previous: Option<&Member> = None;
    for member in members {
        let previous_server = previous.map_or(0, |previous| previous.user.server.0);
        writer.write_golomb(member.user.server.0.wrapping_sub(previous_server).into(), 5);
        write_user_name(&member.user.name, &mut writer);
        let mark_count = member.marks.iter().count();
        let is_copy = mark_count <= MAX_COPIED_MARKS && previous.is_some_and(|previous| previous.marks == member.marks);
        if !writer.write_flag(is_copy) {
            writer.write_golomb(mark_count as u32, 1);
            member.marks.iter().for_each(|mark| write_mark(mark, &mut writer));
        }
        previous = Some(member);
    }
    writer.into_payload().bytes.serialize(serializer)
}

pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Member>, D::Error> {
    let payload = Vec::<u8>::deserialize(deserializer)?.into();
    read_members(&mut BitReader::new(&payload)).map_err(|error| serde::de::Error::custom(format_args!("{error:?}")))
}

fn write_mark(Mark { kind, tag, is_cancelled }: Mark, writer: &mut BitWriter) {
    let width = u64::BITS - tag.leading_zeros();
    writer.write_golomb(kind.0.into(), 2);
    writer.write_flag(is_cancelled);
    writer.write_golomb(width, 3);
    writer.write_bits(tag >> 32, width.saturating_sub(32));
    writer.write_bits(tag as u32, width.min(32));
}

fn read_mark(reader: &mut BitReader) -> DecodeResult<Mark> {
    let kind = MarkKind(check_below("mark kind", reader.read_golomb(2)?, 256)? as u8);
    let is_cancelled = reader.read_flag()?;
    let width = check_below("tag width", reader.read_golomb(3)?, 65)?;
    let [high, low] = [reader.read_bits(width.saturating_sub(32))?, reader.read_bits(width.min(32))?].map(u64::from);
    Ok(Mark { kind, tag: high << 32 | low, is_cancelled })
}

fn read_members(reader: &mut BitReader) -> DecodeResult<Vec<Member>> {
    let mut members = Vec::<Member>::new();
    for _ in 0..reader.read_golomb(1)? {
        let distance = check_below("server distance", reader.read_golomb(5)?, 1 << 16)? as u16;
        let server = ServerId(members.last().map_or(0, |previous| previous.user.server.0).wrapping_add(distance));
        let user = UserId { server, name: read_user_name(reader)? };
        let mut marks = Marks::default();
        if reader.read_flag()? {
            let previous_marks = members.last().into_iter().flat_map(|previous| previous.marks.iter());
            previous_marks.take(MAX_COPIED_MARKS).for_each(|mark| marks.merge_mark(mark));
        } else {
            for _ in 0..reader.read_golomb(1)? {
                marks.merge_mark(read_mark(reader)?);
            }
        }
        members.push(Member { user, marks });
    }
    members.shrink_to_fit();
    Ok(members)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::record::{decode_value, encode_value};
    use super::super::state::RoomState;
    use super::*;

    fn generate_member() -> impl Strategy<Value = Member> {
        let mark = (any::<u8>(), any::<u64>(), 0..=64u32, any::<bool>());
        (any::<u16>(), "[a-zé.]{0,9}", vec(mark, 0..3)).prop_map(|(server, name, fields)| {
            let mut marks = Marks::default();
            for (kind, tag, shift, is_cancelled) in fields {
                marks.merge_mark(Mark { kind: MarkKind(kind), tag: tag.checked_shr(shift).unwrap_or(0), is_cancelled });
            }
            Member { user: UserId { server: ServerId(server), name: name.into() }, marks }
        })
    }

    proptest! {
        #[test]
        fn members_round_trip(members in vec(generate_member(), 0..6)) {
            let state = RoomState { members, ..RoomState::default() };
            prop_assert_eq!(decode_value(&encode_value(&state)), Some(state));
        }

        #[test]
        fn arbitrary_bits_do_not_panic(bytes in vec(any::<u8>(), 0..40)) {
            _ = read_members(&mut BitReader::new(&bytes.into()));
        }
    }
}
