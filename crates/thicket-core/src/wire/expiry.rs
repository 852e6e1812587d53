//! The optional record that says which part of a `Gap` or a `Fetch` has expired, and was not destroyed.

use super::bits::{BitReader, BitWriter, DecodeResult};
use super::control::Record;
use super::fields::{read_server, write_server};
use crate::message::{LogId, Payload};

pub const EXPIRY_KIND: u32 = 7;
const END_ORDER: u32 = 8;

/// The text of `log` below `end` has expired.
pub fn encode_expiry(log: LogId, end: u32) -> Record {
    Record::Optional { kind: EXPIRY_KIND, body: encode_expiry_body(log, end) }
}

pub fn encode_expiry_body(log: LogId, end: u32) -> Payload {
    let mut writer = BitWriter::default();
    write_server(log.origin, &mut writer);
    writer.write_bits(log.incarnation, 32);
    writer.write_golomb(end, END_ORDER);
    writer.into_payload()
}

pub fn decode_expiry(body: &Payload) -> DecodeResult<(LogId, u32)> {
    let mut reader = BitReader::new(body);
    let log = LogId { origin: read_server(&mut reader)?, incarnation: reader.read_bits(32)? };
    Ok((log, reader.read_golomb(END_ORDER)?))
}
