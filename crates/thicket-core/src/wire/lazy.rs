//! The records and the item of lazy announcements. They refer to a message without a name or a stream for its log.

use sha2::{Digest, Sha256};

use super::bits::{BitReader, BitSink, BitSource, BitWriter, DecodeResult, Reader, Writer, check_below};
use super::destination::Destination;
use super::field_model::Field;
use super::fields::{read_server, read_servers, write_server, write_servers};
use crate::federation::MAX_TREE_COUNT;
use crate::message::{MessageId, ServerId};

pub const SEQUENCE_BITS: u32 = 7;
/// The low bits of a pull's number, by which its answer refers to it.
pub const PULL_INDEX_BITS: u32 = 6;
/// The most entries of one [`Announcements`] item or [`Pull`] record.
pub const MAX_ENTRY_COUNT: usize = 1 << PULL_INDEX_BITS;
/// The most numbers before a pulled message whose destinations a [`Pull`] can ask for.
pub const MAX_LACKING_COUNT: u32 = 32;
const AGE_ORDER: u32 = 4;

/// Identifies a message among the recent ones of the logs that its reader knows. The reader may resolve it wrongly, so
/// nothing that affects delivery rests on it without [`compute_check`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ShortId {
    pub origin: ServerId,
    /// The log's stripe plus 1, or 0 if it has no other stripes.
    pub stripe_code: u8,
    /// The low [`SEQUENCE_BITS`] of the sequence number.
    pub low_sequence: u8,
}

impl ShortId {
    fn encode(self, writer: &mut Writer<impl BitSink>) {
        writer.begin_field(Field::Stripe).write_golomb(self.stripe_code.into(), 0);
        write_server(self.origin, writer.begin_field(Field::Unmodelled));
        writer.write_bits(self.low_sequence, SEQUENCE_BITS);
    }

    fn decode(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        let stripe_code = check_below("stripe", reader.begin_field(Field::Stripe).read_golomb(0)?, MAX_TREE_COUNT + 1)?;
        let origin = read_server(reader.begin_field(Field::Unmodelled))?;
        Ok(Self { origin, stripe_code: stripe_code as u8, low_sequence: reader.read_bits(SEQUENCE_BITS)? as u8 })
    }
}

/// Returns the value that proves that both ends mean `ids` by a list of short IDs.
pub fn compute_check(ids: impl IntoIterator<Item = MessageId>) -> u32 {
    let hasher = ids.into_iter().fold(Sha256::new(), |hasher, MessageId { log, sequence }| {
        hasher.chain_update(log.incarnation.to_be_bytes()).chain_update(sequence.to_be_bytes())
    });
    let digest = hasher.finalize();
    u32::from_be_bytes(std::array::from_fn(|index| digest[index]))
}

fn read_entry_count(reader: &mut Reader<impl BitSource>) -> DecodeResult<u32> {
    Ok(check_below("entry count", reader.read_golomb(1)?, MAX_ENTRY_COUNT)? + 1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnnouncementKind {
    /// The sender has the messages, and the receiver watches them.
    Watched,
    /// The sender has pulled the messages, so the receiver, its supplier, need not send them. Only this kind has a check.
    Pulled,
    /// The messages cannot reach their root on their own path. The receiver takes them there, whatever their rooms are.
    Detour,
    /// The sender lacks the messages, and pulls them if the receiver does.
    Relayed,
}

/// Messages that the receiver can pull.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announcements {
    pub kind: AnnouncementKind,
    /// Between 1 and [`MAX_ENTRY_COUNT`] of them.
    pub entries: Vec<(ShortId, Destination)>,
    pub check: Option<u32>,
}

impl Announcements {
    pub(super) fn encode(&self, writer: &mut Writer<impl BitSink>) {
        writer.begin_field(Field::AnnouncementKind).write_bits(self.kind as u8, 2);
        writer.begin_field(Field::AnnouncementCount).write_golomb(self.entries.len() as u32 - 1, 1);
        for (id, destination) in &self.entries {
            id.encode(writer);
            destination.encode(true, writer);
        }
        self.check.into_iter().for_each(|check| writer.begin_field(Field::Unmodelled).write_bits(check, 32));
    }

    pub(super) fn decode(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        use AnnouncementKind::*;
        let kind =
            [Watched, Pulled, Detour, Relayed][reader.begin_field(Field::AnnouncementKind).read_bits(2)? as usize];
        let entries = (0..read_entry_count(reader.begin_field(Field::AnnouncementCount))?)
            .map(|_| Ok((ShortId::decode(reader)?, Destination::decode(reader, true)?)))
            .collect::<DecodeResult<_>>()?;
        let check = (kind == Pulled).then(|| reader.begin_field(Field::Unmodelled).read_bits(32)).transpose()?;
        Ok(Self { kind, entries, check })
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum WatchKind {
    /// The sender's path is stalled.
    #[default]
    Stalled,
    /// The sender, a child, asks on behalf of its neighbours.
    Relayed,
    /// The sender's path often fades.
    Standing,
}

impl WatchKind {
    pub const ALL: [Self; 3] = [Self::Stalled, Self::Relayed, Self::Standing];
}

/// Asks for announcements, and replaces the sender's previous `Watch` of the same kind.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watch {
    pub kind: WatchKind,
    /// A bit set. The other fields are unused if it is empty.
    pub trees: u32,
    /// In the trees that this record adds, the messages of this many past seconds are announced too.
    pub age_s: u32,
    /// The servers whose messages are of interest, in ascending order, or none for all.
    pub servers: Vec<ServerId>,
}

impl Watch {
    pub(super) fn encode(&self, tree_count: u32, writer: &mut BitWriter) {
        writer.write_bounded(self.kind as u32, WatchKind::ALL.len() as u32);
        if writer.write_flag(self.trees != 0) {
            writer.write_bits(self.trees, tree_count);
            writer.write_golomb(self.age_s, AGE_ORDER);
            write_servers(&self.servers, writer);
        }
    }

    pub(super) fn decode(reader: &mut BitReader, tree_count: u32) -> DecodeResult<Self> {
        let kind = WatchKind::ALL[reader.read_bounded(WatchKind::ALL.len() as u32)? as usize];
        if !reader.read_flag()? {
            return Ok(Self { kind, ..Self::default() });
        }
        let (trees, age_s) = (reader.read_bits(tree_count)?, reader.read_golomb(AGE_ORDER)?);
        Ok(Self { kind, trees, age_s, servers: read_servers(reader)? })
    }
}

/// Requests announced messages. The entries are numbered through the session, and each gets exactly one answer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pull {
    /// Between 1 and [`MAX_ENTRY_COUNT`] messages, each with the count of numbers before it whose destinations are needed.
    pub entries: Vec<(ShortId, u32)>,
    pub check: u32,
}

impl Pull {
    pub(super) fn encode(&self, writer: &mut BitWriter) {
        writer.write_golomb(self.entries.len() as u32 - 1, 1);
        for &(id, lacking_count) in &self.entries {
            id.encode(writer);
            writer.write_golomb(lacking_count, 0);
        }
        writer.write_bits(self.check, 32);
    }

    pub(super) fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let count = read_entry_count(reader)?;
        let read_entry = |_| {
            let id = ShortId::decode(reader)?;
            Ok((id, check_below("lacking count", reader.read_golomb(0)?, MAX_LACKING_COUNT as usize + 1)?))
        };
        Ok(Self { entries: (0..count).map(read_entry).collect::<DecodeResult<_>>()?, check: reader.read_bits(32)? })
    }
}
