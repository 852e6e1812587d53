//! The optional record with which an origin learns which servers have stored its messages.

use serde::{Deserialize, Serialize};

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use super::fields::{read_ranges, read_server, write_ranges, write_server};
use crate::message::{Payload, ServerId};
use crate::range_set::{OPEN_END, RangeSet};

/// The record's kind on a link and on a net. Its body is the same on both.
pub const LINK_DURABILITY_KIND: u32 = 9;
pub const NET_DURABILITY_KIND: u32 = 13;
/// The limits on the messages and the logs of a [`Selection`], and on the holdings in a record.
pub const MAX_SELECTED_MESSAGES: usize = 2048;
pub const MAX_SELECTED_LOGS: usize = 16;
pub const MAX_HOLDING_COUNT: usize = 4;
pub const RUN_BITS: u32 = 24;
const NUMBER_BITS: u32 = 16;
const TOKEN_COUNT_ORDER: u32 = 5;

/// A point in the history of a server's disk: the `count`th token of one run of that server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskToken {
    pub run: u32,
    pub count: u32,
}

impl DiskToken {
    fn write(self, writer: &mut BitWriter) {
        writer.write_bits(self.run, RUN_BITS);
        writer.write_golomb(self.count, TOKEN_COUNT_ORDER);
    }

    fn read(reader: &mut BitReader) -> DecodeResult<Self> {
        Ok(Self { run: reader.read_bits(RUN_BITS)?, count: reader.read_golomb(TOKEN_COUNT_ORDER)? })
    }
}

/// Messages of one origin, as the incarnation and the sequence numbers of each log. A message's *index* is its position in that order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Selection(pub Vec<(u32, RangeSet)>);

impl Selection {
    pub fn count_messages(&self) -> u32 {
        self.0.iter().map(|(_, sequences)| sequences.count_below(OPEN_END)).sum()
    }

    /// Iterates over the incarnation and the sequence number of each message, in the order of their indexes.
    pub fn list_messages(&self) -> impl Iterator<Item = (u32, u32)> {
        let logs = self.0.iter();
        logs.flat_map(|(incarnation, sequences)| sequences.iter().flatten().map(|sequence| (*incarnation, sequence)))
    }

    /// Appends a message that follows all others.
    pub fn push_message(&mut self, incarnation: u32, sequence: u32) {
        match self.0.last_mut().filter(|(last, _)| *last == incarnation) {
            Some((_, sequences)) => sequences.insert(sequence..sequence + 1),
            None => self.0.push((incarnation, (sequence..sequence + 1).into())),
        }
    }

    pub fn select_indexes(&self, indexes: &RangeSet) -> Self {
        let mut subset = Self::default();
        let selected = self.list_messages().zip(0..).filter(|&(_, index)| indexes.contains(index));
        selected.for_each(|((incarnation, sequence), _)| subset.push_message(incarnation, sequence));
        subset
    }

    fn write(&self, writer: &mut BitWriter) {
        writer.write_golomb(self.0.len() as u32, 1);
        for (incarnation, sequences) in &self.0 {
            writer.write_bits(*incarnation, 32);
            write_ranges(sequences, writer);
        }
    }

    fn read(reader: &mut BitReader) -> DecodeResult<Self> {
        let log_count = check_below("selected log count", reader.read_golomb(1)?, MAX_SELECTED_LOGS + 1)?;
        let logs = (0..log_count).map(|_| Ok((reader.read_bits(32)?, read_ranges(reader)?)));
        let logs: Vec<_> = logs.collect::<DecodeResult<_>>()?;
        let count: u64 = logs.iter().map(|(_, sequences)| u64::from(sequences.count_below(OPEN_END))).sum();
        check_below("selected message count", count, MAX_SELECTED_MESSAGES + 1)?;
        Ok(Self(logs))
    }
}

/// The acknowledgement of `server` that its disk had these messages of a [`Selection`] at `token`. `indexes` may be open.
#[derive(Clone, Debug, PartialEq)]
pub struct Holding {
    pub server: ServerId,
    pub token: DiskToken,
    pub indexes: RangeSet,
}

fn write_holdings(holdings: &[Holding], writer: &mut BitWriter) {
    writer.write_unary(holdings.len() as u32);
    for Holding { server, token, indexes } in holdings {
        write_server(*server, writer);
        token.write(writer);
        if !writer.write_flag(*indexes == (0..OPEN_END).into()) {
            write_ranges(indexes, writer);
        }
    }
}

fn read_holdings(reader: &mut BitReader) -> DecodeResult<Vec<Holding>> {
    let count = reader.read_unary(MAX_HOLDING_COUNT + 1)?;
    let read_holding = |_| {
        let (server, token) = (read_server(reader)?, DiskToken::read(reader)?);
        let indexes = if reader.read_flag()? { (0..OPEN_END).into() } else { read_ranges(reader)? };
        Ok(Holding { server, token, indexes })
    };
    (0..count).map(read_holding).collect()
}

/// Says to which neighbour each server passes a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// Toward the root of the messages' tree, and from there into the subtrees that subscribe to them.
    Follow,
    Toward(ServerId),
    /// To any neighbour, which fetches what it lacks.
    Store {
        may_use_budget: bool,
    },
}

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub route: Route,
    pub selection: Selection,
    /// Those of the servers that the query has passed.
    pub holdings: Vec<Holding>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Body {
    Query(Query),
    /// Answers a `Query`, or a `Check` that has found no path to its holder.
    Report(Vec<Holding>),
    /// Asks the sender of a query with [`Route::Store`] for the messages with these indexes.
    Missing(RangeSet),
    /// Asks whether the disk of `holder` still has all that it had at `token`.
    Check {
        holder: ServerId,
        token: DiskToken,
    },
    /// Answers a `Check`, with a new token.
    Verdict {
        is_intact: bool,
        token: DiskToken,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestId {
    pub origin: ServerId,
    /// No two requests that their origin still waits for have the same slot, so a record supersedes the earlier ones of its slot.
    pub slot: u8,
    pub number: u16,
}

impl RequestId {
    /// Returns the bits with which all records of this slot start.
    pub fn encode_slot(self) -> BitWriter {
        let mut writer = BitWriter::default();
        write_server(self.origin, &mut writer);
        writer.write_golomb(self.slot.into(), 0);
        writer
    }
}

/// A request, or an answer to the request with the same `id`.
#[derive(Clone, Debug, PartialEq)]
pub struct DurabilityRecord {
    pub id: RequestId,
    pub body: Body,
}

impl DurabilityRecord {
    pub fn encode(&self) -> Payload {
        let mut writer = self.id.encode_slot();
        writer.write_bits(self.id.number, NUMBER_BITS);
        match &self.body {
            Body::Query(Query { route, selection, holdings }) => {
                writer.write_unary(0);
                match *route {
                    Route::Follow => writer.write_unary(0),
                    Route::Toward(server) => {
                        writer.write_unary(1);
                        write_server(server, &mut writer);
                    }
                    Route::Store { may_use_budget } => writer.write_unary(2 + u32::from(may_use_budget)),
                }
                selection.write(&mut writer);
                write_holdings(holdings, &mut writer);
            }
            Body::Report(holdings) => {
                writer.write_unary(1);
                write_holdings(holdings, &mut writer);
            }
            Body::Missing(indexes) => {
                writer.write_unary(2);
                write_ranges(indexes, &mut writer);
            }
            &Body::Check { holder, token } => {
                writer.write_unary(3);
                write_server(holder, &mut writer);
                token.write(&mut writer);
            }
            &Body::Verdict { is_intact, token } => {
                writer.write_unary(4);
                writer.write_flag(is_intact);
                token.write(&mut writer);
            }
        }
        writer.into_payload()
    }

    pub fn decode(payload: &Payload) -> DecodeResult<Self> {
        let reader = &mut BitReader::new(payload);
        let origin = read_server(reader)?;
        let slot = check_below("request slot", reader.read_golomb(0)?, 1 << u8::BITS)? as u8;
        let id = RequestId { origin, slot, number: reader.read_bits(NUMBER_BITS)? as u16 };
        let body = match reader.read_unary(5)? {
            0 => {
                let route = match reader.read_unary(4)? {
                    0 => Route::Follow,
                    1 => Route::Toward(read_server(reader)?),
                    code => Route::Store { may_use_budget: code == 3 },
                };
                Body::Query(Query { route, selection: Selection::read(reader)?, holdings: read_holdings(reader)? })
            }
            1 => Body::Report(read_holdings(reader)?),
            2 => Body::Missing(read_ranges(reader)?),
            3 => Body::Check { holder: read_server(reader)?, token: DiskToken::read(reader)? },
            _ => Body::Verdict { is_intact: reader.read_flag()?, token: DiskToken::read(reader)? },
        };
        Ok(Self { id, body })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_record(body: Body) -> DurabilityRecord {
        DurabilityRecord { id: RequestId { origin: ServerId(3), slot: 0, number: 513 }, body }
    }

    fn build_query(route: Route, sequences: RangeSet) -> Body {
        Body::Query(Query { route, selection: Selection(vec![(77, sequences)]), holdings: Vec::new() })
    }

    #[test]
    fn records_have_fixed_lengths_and_are_decoded() {
        let token = DiskToken { run: 9, count: 2 };
        let holding = Holding { server: ServerId(5), token, indexes: (0..OPEN_END).into() };
        let partial = Holding { indexes: (1..3).into(), ..holding.clone() };
        let bodies = [
            build_query(Route::Follow, RangeSet::from_ranges(&[0..1, 40..45])),
            build_query(Route::Toward(ServerId(8)), (0..2).into()),
            build_query(Route::Store { may_use_budget: true }, (0..2).into()),
            Body::Report(vec![holding, partial]),
            Body::Missing((1..3).into()),
            Body::Check { holder: ServerId(5), token },
            Body::Verdict { is_intact: true, token },
        ];
        let bit_counts = bodies.map(build_record).map(|record| {
            assert_eq!(DurabilityRecord::decode(&record.encode()).as_ref(), Ok(&record));
            record.encode().bit_count
        });
        assert_eq!(bit_counts, [88, 84, 77, 122, 40, 69, 62]);
    }

    #[test]
    fn query_for_too_many_messages_is_rejected() {
        for end in [MAX_SELECTED_MESSAGES as u32 + 1, OPEN_END] {
            let payload = build_record(build_query(Route::Follow, (0..end).into())).encode();
            assert!(DurabilityRecord::decode(&payload).is_err(), "end={end}");
        }
    }

    #[test]
    fn indexes_count_across_logs() {
        let selection = Selection(vec![(7, RangeSet::from_ranges(&[0..1, 5..7])), (2, (3..5).into())]);
        let expected = Selection(vec![(7, (6..7).into()), (2, (3..4).into())]);
        assert_eq!(selection.select_indexes(&(2..4).into()), expected);
    }
}
