//! The short description of whom a message is for, by which a node can tell that it does not need a message that it lacks.

use super::bits::{BitSink, BitSource, DecodeResult, Reader, Writer, check_below};
use super::field_model::Field;
use super::fields::{read_server, write_server};
use crate::federation::Federation;
use crate::message::{Message, MessageKind, RoomId, ServerId};
use crate::room_set::RoomSet;

const FINGERPRINT_BITS: u32 = 10;
/// A longer list would cost a third of the message that it describes.
const MAX_RECIPIENTS: usize = 3;
/// The codes below this are those of [`Destination::Unknown`] and [`Destination::Other`].
const FIRST_CONFIGURED_CODE: u32 = 2;
const CODE_ORDER: u32 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    /// The message may be for any server.
    Unknown,
    /// It has no recipients, and its room has this index among its origin's configured rooms, the largest first.
    Configured(u16),
    /// The `fingerprint` is `None` for an undisclosed room. The `recipients` after `recipient_count` are 0.
    Other { fingerprint: Option<u16>, recipient_count: u8, recipients: [ServerId; MAX_RECIPIENTS] },
}

/// Returns the same value for a seeded room and for each of its aliases.
fn compute_fingerprint(room: RoomId) -> u16 {
    let product = room.get_urgent_alias().unwrap_or(room).0.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (product >> (u64::BITS - FINGERPRINT_BITS)) as u16
}

/// Iterates over the ranks of the configured rooms of `origin`.
fn list_ranks(federation: &Federation, origin: ServerId) -> impl Iterator<Item = usize> {
    let rooms = federation.get_configured_rooms(origin).into_iter().flat_map(|rooms| rooms.iter());
    rooms.filter_map(RoomId::get_configured_index).map(|index| federation.ranks_by_room[index])
}

impl Destination {
    pub fn from_message(federation: &Federation, message: &Message) -> Self {
        let (room, recipients) = (message.room, &message.addressing.recipients);
        if message.kind == MessageKind::Lineage || room == RoomId::FEDERATION || recipients.len() > MAX_RECIPIENTS {
            return Self::Unknown;
        }
        let origin = message.id.log.origin;
        let is_listed = federation.get_configured_rooms(origin).is_some_and(|rooms| rooms.contains(room));
        if let Some(index) = room.get_configured_index().filter(|_| is_listed && recipients.is_empty()) {
            let count = list_ranks(federation, origin).filter(|&rank| rank < federation.ranks_by_room[index]).count();
            return u16::try_from(count).map_or(Self::Unknown, Self::Configured);
        }
        Self::Other {
            fingerprint: (room != RoomId::UNDISCLOSED).then(|| compute_fingerprint(room)),
            recipient_count: recipients.len() as u8,
            recipients: std::array::from_fn(|index| recipients.get(index).copied().unwrap_or(ServerId(0))),
        }
    }

    /// Returns `false` only if [`RoomSet::matches`] does for each message of `origin` with this destination.
    pub fn may_match(self, federation: &Federation, origin: ServerId, rooms: &RoomSet) -> bool {
        match self {
            Self::Unknown => true,
            Self::Configured(index) => {
                let mut ranks = Vec::from_iter(list_ranks(federation, origin));
                usize::from(index) >= ranks.len() || {
                    let rank = *ranks.select_nth_unstable(index.into()).1;
                    rooms.contains_urgent(RoomId::from_configured_index(federation.rooms_by_rank[rank]))
                }
            }
            Self::Other { fingerprint, recipient_count, recipients } => {
                rooms.contains(RoomId::UNDISCLOSED)
                    || recipients[..recipient_count.into()].iter().any(|&server| rooms.contains_server(server))
                    || fingerprint.is_some_and(|value| rooms.iter().any(|room| compute_fingerprint(room) == value))
            }
        }
    }

    /// `is_announced` selects the model: announcements are mostly of large rooms, and skipped numbers of small ones.
    pub(super) fn encode(self, is_announced: bool, writer: &mut Writer<impl BitSink>) {
        writer.begin_field(Field::Destination { is_announced });
        match self {
            Self::Unknown => writer.write_golomb(0, CODE_ORDER),
            Self::Configured(index) => writer.write_golomb(FIRST_CONFIGURED_CODE + u32::from(index), CODE_ORDER),
            Self::Other { fingerprint, recipient_count, recipients } => {
                writer.write_golomb(1, CODE_ORDER);
                writer.begin_field(Field::DestinationForm).write_flag(fingerprint.is_some());
                writer.write_unary(recipient_count.into());
                writer.begin_field(Field::Unmodelled);
                fingerprint.into_iter().for_each(|value| writer.write_bits(value, FINGERPRINT_BITS));
                recipients[..recipient_count.into()].iter().for_each(|&server| write_server(server, writer));
            }
        }
    }

    pub(super) fn decode(reader: &mut Reader<impl BitSource>, is_announced: bool) -> DecodeResult<Self> {
        Ok(match reader.begin_field(Field::Destination { is_announced }).read_golomb(CODE_ORDER)? {
            0 => Self::Unknown,
            1 => {
                let has_fingerprint = reader.begin_field(Field::DestinationForm).read_flag()?;
                let (count, mut recipients) = (reader.read_unary(MAX_RECIPIENTS + 1)?, [ServerId(0); MAX_RECIPIENTS]);
                reader.begin_field(Field::Unmodelled);
                let fingerprint = has_fingerprint.then(|| reader.read_bits(FINGERPRINT_BITS)).transpose()?;
                for recipient in &mut recipients[..count as usize] {
                    *recipient = read_server(reader)?;
                }
                Self::Other {
                    fingerprint: fingerprint.map(|value| value as u16),
                    recipient_count: count as u8,
                    recipients,
                }
            }
            code => Self::Configured(check_below("destination", code - FIRST_CONFIGURED_CODE, 1 << 16)? as u16),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;
    use crate::message::{Draft, LogId, MessageId, Priority};
    use crate::wire::bits::{BitReader, BitWriter};

    const ORIGIN: ServerId = ServerId(0);
    /// The origin is configured in the first two.
    const ROOMS: [RoomId; 7] = [
        RoomId::from_configured_index(0),
        RoomId::from_configured_index(1),
        RoomId::from_configured_index(2),
        RoomId::from_seed_index(5),
        RoomId::from_creator(ServerId(1), 9),
        RoomId::UNDISCLOSED,
        RoomId::FEDERATION,
    ];
    const JOINABLE_ROOMS: [RoomId; 6] = [
        RoomId::from_seed_index(0),
        RoomId::from_urgent_index(1),
        RoomId::from_urgent_index(2),
        RoomId::from_urgent_index(5),
        ROOMS[3],
        ROOMS[4],
    ];

    proptest! {
        #[test]
        fn destination_survives_its_code_and_matches_exactly_the_rooms_that_an_urgent_message_does(
            room in prop::sample::select(&ROOMS[..]),
            recipients in prop::collection::btree_set((1..8u16).prop_map(ServerId), 0..5),
            servers in prop::collection::btree_set((1..8u16).prop_map(ServerId), 0..3),
            joined_rooms in prop::collection::btree_set(prop::sample::select(&JOINABLE_ROOMS[..]), 0..3),
        ) {
            let members = [vec![0, 1], vec![0, 2, 3], vec![3, 4]].map(|room| room.into_iter().map(ServerId).collect());
            let federation = Federation::new(members.into(), 1, 1).unwrap();
            let (kind, priority, payload) = (MessageKind::Text, Priority::Urgent, vec![1].into());
            let id = MessageId { log: LogId { origin: ORIGIN, incarnation: 1 }, sequence: 1 };
            let mut message = Draft { room, kind, priority, user: "amina".into(), payload }.into_message(id, 0, 0);
            message.addressing.recipients = recipients.into_iter().collect();
            let (destination, mut writer) = (Destination::from_message(&federation, &message), BitWriter::default());
            destination.encode(false, &mut writer);
            prop_assert_eq!(Destination::decode(&mut BitReader::new(writer.as_payload()), false), Ok(destination));

            let rooms = federation.build_room_set(servers.into_iter(), &BTreeSet::from_iter(joined_rooms));
            let is_expected = rooms.matches(&message) || destination == Destination::Unknown;
            prop_assert_eq!(destination.may_match(&federation, ORIGIN, &rooms), is_expected);
            prop_assert!(destination.may_match(&federation, ORIGIN, RoomSet::get_universal()));
        }
    }
}
