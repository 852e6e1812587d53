//! The optional records of `health`.

use super::bits::{BitReader, BitWriter, DecodeResult};
use super::fields::{read_servers, write_servers};
use crate::message::{Payload, ServerId};
use crate::status::Lag;

const UNREACHABLE_KIND: u32 = 0;
const LAG_KIND: u32 = 1;
const LAG_ORDER: u32 = 8;

/// Each replaces the session's previous record of its kind.
#[derive(Clone, Debug, PartialEq)]
pub enum HealthRecord {
    /// The servers on the sender's side of the link that cannot be reached, in ascending order.
    Unreachable(Vec<ServerId>),
    /// How far the receiver is behind the sender.
    Lag(Lag),
}

impl HealthRecord {
    /// Returns the kind and the body.
    pub fn encode(&self) -> (u32, Payload) {
        let mut writer = BitWriter::default();
        let kind = match self {
            Self::Unreachable(servers) => {
                write_servers(servers, &mut writer);
                UNREACHABLE_KIND
            }
            Self::Lag(lag) => {
                writer.write_golomb(lag.delay_s, LAG_ORDER);
                writer.write_golomb(lag.message_count, LAG_ORDER);
                LAG_KIND
            }
        };
        (kind, writer.into_payload())
    }

    /// Returns `None` for an optional record of another kind.
    pub fn decode(kind: u32, body: &Payload) -> DecodeResult<Option<Self>> {
        let mut reader = BitReader::new(body);
        Ok(match kind {
            UNREACHABLE_KIND => Some(Self::Unreachable(read_servers(&mut reader)?)),
            LAG_KIND => Some(Self::Lag(Lag {
                delay_s: reader.read_golomb(LAG_ORDER)?,
                message_count: reader.read_golomb(LAG_ORDER)?,
            })),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_have_fixed_bytes() {
        for (record, expected_kind, expected_bytes) in [
            (HealthRecord::Unreachable(vec![ServerId(2), ServerId(5)]), 0, &[0x48, 0x50, 0x80][..]),
            (HealthRecord::Lag(Lag { delay_s: 180, message_count: 141 }), 1, &[0xda, 0x63, 0x40]),
        ] {
            let (kind, body) = record.encode();
            assert_eq!((kind, &body.bytes[..]), (expected_kind, expected_bytes));
            assert_eq!(HealthRecord::decode(kind, &body), Ok(Some(record)));
        }
    }
}
