//! The optional record with which a courier answers a `Query` for messages that are not for the asking server.

use super::bits::{BitReader, BitWriter, DecodeError, DecodeResult};
use super::control::Record;
use super::fields::{read_ranges, read_server, write_ranges, write_server};
use crate::message::{LogId, Payload};
use crate::range_set::RangeSet;

pub const VOUCHED_KIND: u32 = 15;

/// No message of `log` within `sequences` names the receiver, or is in one of its configured rooms.
pub fn encode_vouched(log: LogId, sequences: &RangeSet) -> Record {
    let mut writer = BitWriter::default();
    write_server(log.origin, &mut writer);
    writer.write_bits(log.incarnation, 32);
    write_ranges(sequences, &mut writer);
    Record::Optional { kind: VOUCHED_KIND, body: writer.into_payload() }
}

pub fn decode_vouched(body: &Payload) -> DecodeResult<(LogId, RangeSet)> {
    let mut reader = BitReader::new(body);
    let log = LogId { origin: read_server(&mut reader)?, incarnation: reader.read_bits(32)? };
    match read_ranges(&mut reader)? {
        sequences if sequences.is_open() => {
            Err(DecodeError::InvalidValue { field: "vouched end", value: sequences.get_span().end.into() })
        }
        sequences => Ok((log, sequences)),
    }
}
