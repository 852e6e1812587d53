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
pub const MAX_LACKING_COUNT: u32 = 24;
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
}

impl AnnouncementKind {
    const ALL: [Self; 3] = [Self::Watched, Self::Pulled, Self::Detour];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnnouncedEntry {
    pub id: ShortId,
    pub destination: Destination,
    pub is_urgent: bool,
}

/// Messages that the receiver can pull.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Announcements {
    pub kind: AnnouncementKind,
    /// Between 1 and [`MAX_ENTRY_COUNT`] of them.
    pub entries: Vec<AnnouncedEntry>,
    pub check: Option<u32>,
}

impl Announcements {
    pub(super) fn encode(&self, writer: &mut Writer<impl BitSink>) {
        writer.begin_field(Field::AnnouncementKind).write_unary(self.kind as u32);
        writer.begin_field(Field::AnnouncementCount).write_golomb(self.entries.len() as u32 - 1, 1);
        for entry in &self.entries {
            entry.id.encode(writer);
            entry.destination.encode(true, writer);
            writer.begin_field(Field::AnnouncedPriority).write_flag(entry.is_urgent);
        }
        self.check.into_iter().for_each(|check| writer.begin_field(Field::Unmodelled).write_bits(check, 32));
    }

    pub(super) fn decode(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        let code = reader.begin_field(Field::AnnouncementKind).read_unary(AnnouncementKind::ALL.len())?;
        let (kind, count) =
            (AnnouncementKind::ALL[code as usize], read_entry_count(reader.begin_field(Field::AnnouncementCount))?);
        let read_entry = |_| {
            let (id, destination) = (ShortId::decode(reader)?, Destination::decode(reader, true)?);
            Ok(AnnouncedEntry { id, destination, is_urgent: reader.begin_field(Field::AnnouncedPriority).read_flag()? })
        };
        let entries = (0..count).map(read_entry).collect::<DecodeResult<_>>()?;
        let has_check = kind == AnnouncementKind::Pulled;
        let check = has_check.then(|| reader.begin_field(Field::Unmodelled).read_bits(32)).transpose()?;
        Ok(Self { kind, entries, check })
    }
}

/// Asks for announcements, and says where the sender's path is stalled. It replaces the sender's previous `Watch`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watch {
    /// The bit set of the stalled trees. The other fields are unused if it is empty.
    pub trees: u32,
    /// For how long the stall has lasted. In the trees that this record adds, the messages of that time are announced too.
    pub age_s: u32,
    /// The servers whose messages are of interest, in ascending order. An empty list stands for all, and `None` for the last list.
    pub servers: Option<Vec<ServerId>>,
}

impl Watch {
    pub(super) fn encode(&self, tree_count: u32, writer: &mut BitWriter) {
        if writer.write_flag(self.trees != 0) {
            writer.write_bits(self.trees, tree_count);
            writer.write_golomb(self.age_s, AGE_ORDER);
            writer.write_flag(self.servers.is_some());
            self.servers.iter().for_each(|servers| write_servers(servers, writer));
        }
    }

    pub(super) fn decode(reader: &mut BitReader, tree_count: u32) -> DecodeResult<Self> {
        if !reader.read_flag()? {
            return Ok(Self::default());
        }
        let (trees, age_s) = (reader.read_bits(tree_count)?, reader.read_golomb(AGE_ORDER)?);
        Ok(Self { trees, age_s, servers: reader.read_flag()?.then(|| read_servers(reader)).transpose()? })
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
