//! The records and chunks that fetch a file. `docs/protocol/files.md` specifies them.

use super::attachment::{OFFSET_BITS, read_size_and_hash, write_bytes, write_size_and_hash};
use super::bits::{BitReader, BitWriter, DecodeResult};
use super::fields::{read_ranges, read_sequence, read_server, write_ranges, write_server};
use super::item::NO_DATA_CODE;
use crate::message::{FileId, LogId, MessageId, Payload};
use crate::range_set::RangeSet;

/// The kinds of the optional record on a link and on a net.
pub const LINK_FILE_KIND: u32 = 19;
pub const NET_FILE_KIND: u32 = 30;
/// The most bits that a chunk adds to its bytes, with the codes that start it in a frame.
pub const CHUNK_HEADER_BITS: usize = 8 + TAG_BITS as usize + OFFSET_BITS as usize + LENGTH_BITS as usize;
pub const MAX_CHUNK_BYTES: usize = 1 << LENGTH_BITS;

/// A chunk takes the place of a hint with this type.
const CHUNK_HINT_TYPE: u32 = 3;
const TAG_BITS: u32 = 24;
const LENGTH_BITS: u32 = 10;
const SEQUENCE_ORDER: u32 = 8;
const AVAILABILITIES: [Availability; 6] = [
    Availability::Held,
    Availability::Relayed,
    Availability::Paused,
    Availability::Unreachable,
    Availability::Missing,
    Availability::Busy,
];

/// The start of a file's hash. It names the file to a neighbour that has requested it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileTag(u32);

impl From<FileId> for FileTag {
    fn from(FileId { hash, .. }: FileId) -> Self {
        Self(u32::from_be_bytes([0, hash[0], hash[1], hash[2]]))
    }
}

/// What the sender of an answer can do for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Availability {
    Held,
    /// It has passed the request on. A request has this answer until it gets another.
    Relayed,
    Paused,
    Unreachable,
    Missing,
    /// It has too many transfers, and has not kept the request.
    Busy,
}

impl Availability {
    pub fn is_obtainable(self) -> bool {
        matches!(self, Self::Held | Self::Relayed)
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    pub tag: FileTag,
    pub offset: u32,
    /// From 1 to [`MAX_CHUNK_BYTES`].
    pub bytes: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FileRecord {
    /// Replaces the sender's request for byte ranges of the file. No ranges cancel it.
    Request(FileId, RangeSet),
    Answer(FileTag, Availability),
    /// Asks for [`Availability::Held`] if that is true, and otherwise for no answer.
    Probe(FileId),
    /// Only on a net: names the file of the following chunks to all children.
    Notice(FileId),
    /// Only on a net.
    Chunk(Chunk),
}

fn write_file_id(file: &FileId, writer: &mut BitWriter) {
    write_server(file.message.log.origin, writer);
    writer.write_bits(file.message.log.incarnation, 32);
    writer.write_golomb(file.message.sequence, SEQUENCE_ORDER);
    write_size_and_hash(file, writer);
}

fn read_file_id(reader: &mut BitReader) -> DecodeResult<FileId> {
    let log = LogId { origin: read_server(reader)?, incarnation: reader.read_bits(32)? };
    read_size_and_hash(MessageId { log, sequence: read_sequence(reader, SEQUENCE_ORDER, 0)? }, reader)
}

impl Chunk {
    fn encode(&self, writer: &mut BitWriter) {
        writer.write_bits(self.tag.0, TAG_BITS);
        writer.write_bits(self.offset, OFFSET_BITS);
        writer.write_bits(self.bytes.len() as u32 - 1, LENGTH_BITS);
        write_bytes(&self.bytes, writer);
    }

    fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let (tag, offset) = (FileTag(reader.read_bits(TAG_BITS)?), reader.read_bits(OFFSET_BITS)?);
        let byte_count = reader.read_bits(LENGTH_BITS)? as usize + 1;
        Ok(Self { tag, offset, bytes: reader.read_payload(8 * byte_count)?.bytes })
    }

    /// Writes the chunk in place of a frame's data section and hints.
    pub fn encode_section(&self, writer: &mut BitWriter) {
        writer.write_unary(NO_DATA_CODE);
        writer.write_unary(CHUNK_HINT_TYPE);
        self.encode(writer);
    }

    /// Returns `None` if `section`, which follows a frame's control segments, is not that of [`Self::encode_section`].
    pub fn decode_section(section: &Payload) -> DecodeResult<Option<Self>> {
        let mut reader = BitReader::new(section);
        let is_chunk =
            [NO_DATA_CODE, CHUNK_HINT_TYPE].into_iter().all(|code| reader.read_unary(code as usize + 1) == Ok(code));
        is_chunk.then(|| Self::decode(&mut reader)).transpose()
    }
}

impl FileRecord {
    pub fn encode(&self) -> Payload {
        let mut writer = BitWriter::default();
        writer.write_unary(match self {
            Self::Chunk(_) => 0,
            Self::Request(..) => 1,
            Self::Answer(..) => 2,
            Self::Probe(_) => 3,
            Self::Notice(_) => 4,
        });
        match self {
            Self::Chunk(chunk) => chunk.encode(&mut writer),
            Self::Request(file, ranges) => {
                write_file_id(file, &mut writer);
                write_ranges(ranges, &mut writer);
            }
            Self::Answer(tag, availability) => {
                writer.write_bits(tag.0, TAG_BITS);
                writer.write_bounded(*availability as u32, AVAILABILITIES.len() as u32);
            }
            Self::Probe(file) | Self::Notice(file) => write_file_id(file, &mut writer),
        }
        writer.into_payload()
    }

    pub fn decode(body: &Payload) -> DecodeResult<Self> {
        let reader = &mut BitReader::new(body);
        Ok(match reader.read_unary(5)? {
            0 => Self::Chunk(Chunk::decode(reader)?),
            1 => Self::Request(read_file_id(reader)?, read_ranges(reader)?),
            2 => Self::Answer(
                FileTag(reader.read_bits(TAG_BITS)?),
                AVAILABILITIES[reader.read_bounded(AVAILABILITIES.len() as u32)? as usize],
            ),
            3 => Self::Probe(read_file_id(reader)?),
            _ => Self::Notice(read_file_id(reader)?),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::MAX_FILE_BYTES;

    const FILE: FileId = FileId { message: MessageId::MIN, byte_count: MAX_FILE_BYTES as u32, hash: [0xa5; 12] };

    fn build_chunk() -> Chunk {
        Chunk { tag: FILE.into(), offset: 64_000, bytes: vec![0; MAX_CHUNK_BYTES] }
    }

    #[test]
    fn decodes_each_record_as_encoded() {
        let answers = AVAILABILITIES.map(|availability| FileRecord::Answer(FILE.into(), availability));
        let others = [
            FileRecord::Request(FILE, RangeSet::from_ranges(&[3..90, 4000..65_536])),
            FileRecord::Request(FILE, RangeSet::default()),
            FileRecord::Probe(FILE),
            FileRecord::Notice(FILE),
            FileRecord::Chunk(build_chunk()),
        ];
        for record in answers.into_iter().chain(others) {
            assert_eq!(FileRecord::decode(&record.encode()), Ok(record));
        }
    }

    #[test]
    fn chunk_section_differs_from_padding_and_has_its_stated_header() {
        let mut writer = BitWriter::default();
        build_chunk().encode_section(&mut writer);
        assert_eq!(writer.get_bit_count(), CHUNK_HEADER_BITS + 8 * MAX_CHUNK_BYTES);
        assert_eq!(Chunk::decode_section(&writer.into_payload().bytes.into()), Ok(Some(build_chunk())));
        assert_eq!(Chunk::decode_section(&vec![0; 9].into()), Ok(None));
    }
}
