//! The start of the payload of a file's message. `docs/protocol/files.md` specifies it.

use super::bits::{BitReader, BitWriter, DecodeError, DecodeResult, check_below};
use crate::message::{
    Attachment, FileFormat, FileId, MAX_FILE_BYTES, MAX_FILE_NAME_BYTES, Message, MessageId, MessageKind, Payload,
};

/// The longest attachment.
pub const MAX_ATTACHMENT_BYTES: usize = 40 + MAX_FILE_NAME_BYTES;
/// The width of an offset in a file.
pub const OFFSET_BITS: u32 = MAX_FILE_BYTES.ilog2();
const RATE_BITS: u32 = 6;
/// Rate code `c` stands for `RATE_UNIT_BPS * 2^(c / RATE_STEPS)`, and 0 for an unknown rate.
const RATE_UNIT_BPS: f64 = 4.0;
const RATE_STEPS: f64 = 4.0;
const FORMATS: [FileFormat; 3] = [FileFormat::Photo, FileFormat::Plain, FileFormat::Deflated];

pub fn write_bytes(bytes: &[u8], writer: &mut BitWriter) {
    bytes.iter().for_each(|&byte| writer.write_bits(byte, 8));
}

fn read_array<const LENGTH: usize>(reader: &mut BitReader) -> DecodeResult<[u8; LENGTH]> {
    Ok(reader.read_payload(8 * LENGTH)?.bytes.try_into().expect("the payload has LENGTH bytes"))
}

pub fn write_size_and_hash(file: &FileId, writer: &mut BitWriter) {
    writer.write_bits(file.byte_count - 1, OFFSET_BITS);
    write_bytes(&file.hash, writer);
}

pub fn read_size_and_hash(message: MessageId, reader: &mut BitReader) -> DecodeResult<FileId> {
    Ok(FileId { message, byte_count: reader.read_bits(OFFSET_BITS)? + 1, hash: read_array(reader)? })
}

impl Attachment {
    /// Returns the payload of the message, which ends with the coded `caption`. It does not contain the message's ID.
    pub fn encode(&self, caption: &Payload) -> Payload {
        let mut writer = BitWriter::default();
        writer.write_bounded(self.format as u32, FORMATS.len() as u32);
        write_size_and_hash(&self.file, &mut writer);
        let get_rate_code = |bps: f64| (RATE_STEPS * (bps / RATE_UNIT_BPS).log2()).round().clamp(1.0, 63.0) as u32;
        writer.write_bits(self.origin_bps.map_or(0, get_rate_code), RATE_BITS);
        writer.write_flag(self.key.is_some());
        self.key.iter().for_each(|key| write_bytes(key, &mut writer));
        writer.write_golomb(self.name.len() as u32, 0);
        write_bytes(self.name.as_bytes(), &mut writer);
        writer.write_payload(caption);
        writer.into_payload()
    }

    /// Leaves `reader` at the caption of message `id`.
    pub(super) fn decode(id: MessageId, reader: &mut BitReader) -> DecodeResult<Self> {
        let format = FORMATS[reader.read_bounded(FORMATS.len() as u32)? as usize];
        let (file, rate_code) = (read_size_and_hash(id, reader)?, reader.read_bits(RATE_BITS)?);
        let origin_bps = (rate_code > 0).then(|| RATE_UNIT_BPS * (f64::from(rate_code) / RATE_STEPS).exp2());
        let key = reader.read_flag()?.then(|| read_array(reader)).transpose()?;
        let name_bytes = check_below("file name length", reader.read_golomb(0)?, MAX_FILE_NAME_BYTES + 1)?;
        let name = String::from_utf8(reader.read_payload(8 * name_bytes as usize)?.bytes)
            .map_err(|_| DecodeError::InvalidValue { field: "UTF-8 file name of length", value: name_bytes.into() })?;
        Ok(Self { file, format, name, key, origin_bps })
    }
}

impl Message {
    /// Returns what this plaintext says about its file, or `None` if it is no [`MessageKind::FILE`] or is malformed.
    pub fn get_attachment(&self) -> Option<Attachment> {
        (self.kind == MessageKind::FILE)
            .then(|| Attachment::decode(self.id, &mut BitReader::new(&self.payload)).ok())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: FileId = FileId { message: MessageId::MIN, byte_count: MAX_FILE_BYTES as u32, hash: [0xa5; 12] };

    #[test]
    fn attachment_takes_121_bits_for_a_photo_and_stays_within_its_limit() {
        let photo = Attachment { file: FILE, format: FileFormat::Photo, name: "".into(), key: None, origin_bps: None };
        assert_eq!(photo.encode(&Payload::default()).bit_count, 121);
        let (format, name) = (FileFormat::Deflated, "é".repeat(31) + "x");
        let longest = Attachment { format, name, key: Some([7; 16]), origin_bps: Some(64.0), ..photo };
        let payload = longest.encode(&Payload::default());
        assert!(payload.bytes.len() <= MAX_ATTACHMENT_BYTES);
        assert_eq!(Attachment::decode(FILE.message, &mut BitReader::new(&payload)), Ok(longest));
    }
}
