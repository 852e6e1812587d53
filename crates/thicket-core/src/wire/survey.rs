//! The optional records of a survey. Links and nets carry them under the same kinds.

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use super::fields::{read_servers, write_servers};
use crate::message::{Payload, ServerId};

const QUERY_KIND: u32 = 2;
const REPORT_KIND: u32 = 3;
pub const ROUND_BITS: u32 = 3;
/// A sender limits each number of minutes to this.
pub const MAX_MINUTES: u32 = 1 << 16;

/// How far a server is behind. The values are coarse, so that servers share a group in a report.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Condition {
    /// How late new messages arrive, or 0 if that is below the threshold of `health`.
    pub delay_minutes: u32,
    /// The server is known to lack fewer than 2 to this power of messages.
    pub missing_bit_count: u32,
    pub is_catching_up: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AnswerGroup {
    /// The servers answered at most this long before the query arrived.
    pub age_minutes: u32,
    pub condition: Condition,
    /// In ascending order.
    pub servers: Vec<ServerId>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SurveyContent {
    /// Asks for the conditions of the servers on the receiver's side.
    Query,
    /// The answers that the sender has not yet reported for the query.
    Report { groups: Vec<AnswerGroup>, is_final: bool },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SurveyRecord {
    /// A report repeats that of its query.
    pub round: u32,
    pub content: SurveyContent,
}

fn write_group(AnswerGroup { age_minutes, condition, servers }: &AnswerGroup, writer: &mut BitWriter) {
    writer.write_golomb(*age_minutes, 0);
    if writer.write_flag(*condition != Condition::default()) {
        writer.write_golomb(condition.delay_minutes, 1);
        writer.write_golomb(condition.missing_bit_count, 2);
        writer.write_flag(condition.is_catching_up);
    }
    write_servers(servers, writer);
}

fn read_minutes(reader: &mut BitReader, order: u32) -> DecodeResult<u32> {
    check_below("minutes", reader.read_golomb(order)?, MAX_MINUTES as usize + 1)
}

fn read_group(reader: &mut BitReader) -> DecodeResult<AnswerGroup> {
    let (age_minutes, mut condition) = (read_minutes(reader, 0)?, Condition::default());
    if reader.read_flag()? {
        condition = Condition {
            delay_minutes: read_minutes(reader, 1)?,
            missing_bit_count: check_below("missing_bit_count", reader.read_golomb(2)?, u32::BITS as usize + 1)?,
            is_catching_up: reader.read_flag()?,
        };
    }
    Ok(AnswerGroup { age_minutes, condition, servers: read_servers(reader)? })
}

impl SurveyRecord {
    /// Returns the kind and the body.
    pub fn encode(&self) -> (u32, Payload) {
        let mut writer = BitWriter::default();
        writer.write_bits(self.round, ROUND_BITS);
        let SurveyContent::Report { groups, is_final } = &self.content else {
            return (QUERY_KIND, writer.into_payload());
        };
        writer.write_flag(*is_final);
        writer.write_golomb(groups.len() as u32, 1);
        groups.iter().for_each(|group| write_group(group, &mut writer));
        (REPORT_KIND, writer.into_payload())
    }

    /// Returns `None` for an optional record of another kind.
    pub fn decode(kind: u32, body: &Payload) -> DecodeResult<Option<Self>> {
        if ![QUERY_KIND, REPORT_KIND].contains(&kind) {
            return Ok(None);
        }
        let mut reader = BitReader::new(body);
        let (round, mut content) = (reader.read_bits(ROUND_BITS)?, SurveyContent::Query);
        if kind == REPORT_KIND {
            let is_final = reader.read_flag()?;
            let groups = (0..reader.read_golomb(1)?).map(|_| read_group(&mut reader)).collect::<DecodeResult<_>>()?;
            content = SurveyContent::Report { groups, is_final };
        }
        Ok(Some(Self { round, content }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn records_have_fixed_bytes() {
        let condition = Condition { delay_minutes: 3, missing_bit_count: 7, is_catching_up: true };
        let groups = vec![
            AnswerGroup { age_minutes: 0, condition: Condition::default(), servers: vec![ServerId(2), ServerId(5)] },
            AnswerGroup { age_minutes: 4, condition, servers: vec![ServerId(3)] },
        ];
        for (content, expected_kind, expected_bytes) in [
            (SurveyContent::Query, 2, &[0xa0][..]),
            (SurveyContent::Report { groups, is_final: true }, 3, &[0xb4, 0x92, 0x14, 0x22, 0xd5, 0x7e, 0x0c]),
        ] {
            let record = SurveyRecord { round: 5, content };
            let (kind, body) = record.encode();
            assert_eq!((kind, &body.bytes[..]), (expected_kind, expected_bytes));
            assert_eq!(SurveyRecord::decode(kind, &body), Ok(Some(record)));
        }
    }
}
