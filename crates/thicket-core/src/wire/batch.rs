//! Encodes and decodes the records of the control stream, a batch at a time.

use super::WIRE_VERSION;
use super::bits::{BitReader, BitWriter, DecodeError, DecodeResult};
use super::congestion::{read_level_changes, write_level_changes};
use super::control::{
    Load, LogName, LogRecord, ModemSharing, Record, Root, STALL_LEVEL_COUNT, Stall, Summary, TreeRecord,
};
use super::descriptor::LogDescriptor;
use super::fields::{
    read_created_room, read_ranges, read_rooms, read_sequence, read_server, read_servers, write_created_room,
    write_ranges, write_rooms, write_server, write_servers,
};
use super::lazy::{Pull, Watch};
use super::lineage::Succession;
use super::log_list::{ListReply, LogList, Subscription};
use super::net_frame::Path;
use super::receipt::{read_receipt_record, write_receipt_record};
use super::spending::SpendingRecord;
use super::type_code::{self, get_type_code};
use crate::message::LogId;

/// The width of a logarithmic code of `tree::metric`.
const METRIC_BITS: u32 = 6;
const CAPACITY_CLASS_BITS: u32 = 5;
const MARGINAL_SHARE_BITS: u32 = 3;
/// The orders of the Exp-Golomb codes.
const TYPE_CODE_ORDER: u32 = 1;
const VERSION_ORDER: u32 = 1;
const RATE_ORDER: u32 = 10;
const LINK_COUNT_ORDER: u32 = 2;
const DEPTH_ORDER: u32 = 2;
const RANK_ORDER: u32 = 8;
const ROOM_COUNT_ORDER: u32 = 0;
const SEQUENCE_ORDER: u32 = 4;
const INDEX_ORDER: u32 = 6;
const OPTIONAL_KIND_ORDER: u32 = 2;
const OPTIONAL_LENGTH_ORDER: u32 = 5;

/// Codes the records of one batch. Names and streams are coded as differences from the previous ones in the batch.
pub struct BatchCoder {
    tree_count: u32,
    next_name: u32,
    next_stream: u32,
}

impl BatchCoder {
    pub fn new(tree_count: usize) -> Self {
        Self { tree_count: tree_count as u32, next_name: 0, next_stream: 0 }
    }

    pub fn encode(&mut self, record: &Record, writer: &mut BitWriter) {
        writer.write_golomb(get_type_code(record), TYPE_CODE_ORDER);
        match record {
            Record::Hello { wire_version, federation_digest, is_resuming } => {
                writer.write_golomb(*wire_version, VERSION_ORDER);
                // Only the start of the record is the same in all versions.
                if *wire_version == WIRE_VERSION {
                    writer.write_bits(*federation_digest, 32);
                    writer.write_flag(*is_resuming);
                }
            }
            Record::LateFrame | Record::Release => {}
            Record::Modem(modem) => {
                writer.write_golomb(modem.bps - 1, RATE_ORDER);
                writer.write_golomb(modem.link_count, LINK_COUNT_ORDER);
                writer.write_golomb(modem.line_bps - 1, RATE_ORDER);
            }
            Record::Tree(tree, record) => {
                writer.write_bounded(*tree as u32, self.tree_count);
                encode_tree_record(record, writer);
            }
            Record::Spending(record) => record.encode(writer),
            Record::Stall(trees, stall) => {
                writer.write_bits(*trees, self.tree_count);
                writer.write_bounded(stall.level.into(), STALL_LEVEL_COUNT.into());
                writer.write_flag(stall.is_outage);
            }
            Record::Load(load) => encode_load(load, writer),
            Record::Congestion(changes) => write_level_changes(changes, writer),
            Record::Receipt(id, record) => write_receipt_record(*id, record, writer),
            Record::Optional { kind, body } => {
                writer.write_golomb(*kind, OPTIONAL_KIND_ORDER);
                writer.write_golomb(body.bit_count as u32, OPTIONAL_LENGTH_ORDER);
                writer.write_payload(body);
            }
            Record::Log(record) => self.encode_log_record(record, writer),
        }
    }

    fn encode_log_record(&mut self, record: &LogRecord, writer: &mut BitWriter) {
        match record {
            LogRecord::Name { log, descriptor, has_empty_header } => {
                write_server(log.origin, writer);
                writer.write_bits(log.incarnation, 32);
                descriptor.encode(writer);
                writer.write_flag(*has_empty_header);
            }
            LogRecord::Successor { predecessor, succession } => {
                self.write_name(*predecessor, writer);
                succession.encode(writer);
            }
            LogRecord::Extent { log, end } | LogRecord::Closed { log, end } => {
                self.write_name(*log, writer);
                writer.write_golomb(*end, SEQUENCE_ORDER);
            }
            LogRecord::Ready | LogRecord::Barrier | LogRecord::BarrierEcho => {}
            LogRecord::NameList(list) => list.encode(self.tree_count, writer),
            LogRecord::NameReply(reply) => reply.encode(writer),
            LogRecord::Subscribe(subscription) => subscription.encode(self.tree_count, writer),
            LogRecord::Pause { is_paused, supplier_count } => {
                writer.write_flag(*is_paused);
                writer.write_golomb(*supplier_count, 0);
            }
            LogRecord::NameVerdict { is_match } | LogRecord::SubscribeReply { is_match } => {
                writer.write_bits(*is_match, 1)
            }
            LogRecord::Flush { tree } => writer.write_bounded(*tree as u32, self.tree_count),
            LogRecord::Open { log, replica, is_unfiltered } => {
                self.write_name(*log, writer);
                writer.write_unary(*replica as u32 * 2 + u32::from(*is_unfiltered));
            }
            LogRecord::Skipped { stream, sequences, rooms } => {
                write_index(*stream, &mut self.next_stream, writer);
                write_ranges(sequences, writer);
                write_rooms(rooms, writer);
            }
            LogRecord::Want { stream, missing: sequences } | LogRecord::Fetch { stream, sequences } => {
                write_index(*stream, &mut self.next_stream, writer);
                write_ranges(sequences, writer);
            }
            LogRecord::Cancel { stream } => write_index(*stream, &mut self.next_stream, writer),
            LogRecord::Watch(watch) => watch.encode(self.tree_count, writer),
            LogRecord::Pull(pull) => pull.encode(writer),
            LogRecord::Partial { stream, sequence, bytes } => {
                write_index(*stream, &mut self.next_stream, writer);
                writer.write_golomb(*sequence, SEQUENCE_ORDER);
                write_ranges(bytes, writer);
            }
            LogRecord::Query { log, sequences }
            | LogRecord::Have { log, sequences }
            | LogRecord::Gap { log, sequences }
            | LogRecord::Repair { log, sequences }
            | LogRecord::Located { log, sequences }
            | LogRecord::Unavailable { log, sequences }
            | LogRecord::Offer { log, sequences } => {
                self.write_name(*log, writer);
                write_ranges(sequences, writer);
            }
        }
    }

    pub fn decode(&mut self, reader: &mut BitReader) -> DecodeResult<Record> {
        let code = reader.read_golomb(TYPE_CODE_ORDER)?;
        let record = match code {
            type_code::WANT => LogRecord::Want { stream: self.read_stream(reader)?, missing: read_ranges(reader)? },
            type_code::SKIPPED => LogRecord::Skipped {
                stream: self.read_stream(reader)?,
                sequences: read_ranges(reader)?,
                rooms: read_rooms(reader)?,
            },
            type_code::OPEN => {
                let (log, variant) =
                    (self.read_name(reader)?, reader.read_unary(2 * crate::federation::MAX_REDUNDANCY)?);
                LogRecord::Open { log, replica: variant as usize / 2, is_unfiltered: variant % 2 == 1 }
            }
            type_code::NAME => LogRecord::Name {
                log: LogId { origin: read_server(reader)?, incarnation: reader.read_bits(32)? },
                descriptor: LogDescriptor::decode(reader)?,
                has_empty_header: reader.read_flag()?,
            },
            type_code::SUCCESSOR | type_code::SCOPED_SUCCESSOR => LogRecord::Successor {
                predecessor: self.read_name(reader)?,
                succession: Succession::decode(code == type_code::SCOPED_SUCCESSOR, reader)?,
            },
            type_code::CANCEL => LogRecord::Cancel { stream: self.read_stream(reader)? },
            type_code::SUMMARY..=type_code::CONFIRM
            | type_code::METERED_SUMMARY
            | type_code::ABSENT
            | type_code::MOVED
            | type_code::RAISE
            | type_code::RANK => {
                let tree = reader.read_bounded(self.tree_count)? as usize;
                return Ok(Record::Tree(tree, decode_tree_record(code, reader)?));
            }
            type_code::STALL => {
                let trees = reader.read_bits(self.tree_count)?;
                let level = reader.read_bounded(STALL_LEVEL_COUNT.into())? as u8;
                return Ok(Record::Stall(trees, Stall { level, is_outage: reader.read_flag()? }));
            }
            type_code::WATCH => LogRecord::Watch(Watch::decode(reader, self.tree_count)?),
            type_code::PULL => LogRecord::Pull(Pull::decode(reader)?),
            type_code::LOAD => return decode_load(reader).map(Record::Load),
            type_code::EXTENT => {
                LogRecord::Extent { log: self.read_name(reader)?, end: read_sequence(reader, SEQUENCE_ORDER, 0)? }
            }
            type_code::CLOSED => {
                LogRecord::Closed { log: self.read_name(reader)?, end: read_sequence(reader, SEQUENCE_ORDER, 0)? }
            }
            type_code::NAME_LIST | type_code::SCOPED_NAME_LIST => LogRecord::NameList(
                LogList::decode(code == type_code::SCOPED_NAME_LIST, self.tree_count, reader)?.into(),
            ),
            type_code::NAME_REPLY => LogRecord::NameReply(ListReply::decode(reader)?),
            type_code::NAME_VERDICT => LogRecord::NameVerdict { is_match: reader.read_flag()? },
            type_code::SUBSCRIBE => LogRecord::Subscribe(Subscription::decode(self.tree_count, reader)?.into()),
            type_code::SUBSCRIBE_REPLY => LogRecord::SubscribeReply { is_match: reader.read_flag()? },
            type_code::PAUSE => {
                LogRecord::Pause { is_paused: reader.read_flag()?, supplier_count: reader.read_golomb(0)? }
            }
            type_code::FLUSH => LogRecord::Flush { tree: reader.read_bounded(self.tree_count)? as usize },
            type_code::BARRIER => LogRecord::Barrier,
            type_code::BARRIER_ECHO => LogRecord::BarrierEcho,
            type_code::HELLO => {
                let wire_version = reader.read_golomb(VERSION_ORDER)?;
                let (federation_digest, is_resuming) = if wire_version == WIRE_VERSION {
                    (reader.read_bits(32)?, reader.read_flag()?)
                } else {
                    (0, false)
                };
                return Ok(Record::Hello { wire_version, federation_digest, is_resuming });
            }
            type_code::READY => LogRecord::Ready,
            type_code::PARTIAL => LogRecord::Partial {
                stream: self.read_stream(reader)?,
                sequence: read_sequence(reader, SEQUENCE_ORDER, 0)?,
                bytes: read_ranges(reader)?,
            },
            type_code::QUERY
            | type_code::HAVE
            | type_code::OFFER
            | type_code::GAP
            | type_code::REPAIR
            | type_code::LOCATED
            | type_code::UNAVAILABLE => {
                let (log, sequences) = (self.read_name(reader)?, read_ranges(reader)?);
                match code {
                    type_code::QUERY => LogRecord::Query { log, sequences },
                    type_code::HAVE => LogRecord::Have { log, sequences },
                    type_code::OFFER => LogRecord::Offer { log, sequences },
                    type_code::GAP => LogRecord::Gap { log, sequences },
                    type_code::REPAIR => LogRecord::Repair { log, sequences },
                    type_code::LOCATED => LogRecord::Located { log, sequences },
                    _ => LogRecord::Unavailable { log, sequences },
                }
            }
            type_code::FETCH => LogRecord::Fetch { stream: self.read_stream(reader)?, sequences: read_ranges(reader)? },
            type_code::RECEIPT => return read_receipt_record(reader).map(|(id, record)| Record::Receipt(id, record)),
            type_code::OPTIONAL => {
                let (kind, bit_count) =
                    (reader.read_golomb(OPTIONAL_KIND_ORDER)?, reader.read_golomb(OPTIONAL_LENGTH_ORDER)?);
                return Ok(Record::Optional { kind, body: reader.read_payload(bit_count as usize)? });
            }
            type_code::LATE_FRAME => return Ok(Record::LateFrame),
            type_code::RELEASE => return Ok(Record::Release),
            type_code::SPENDING => return SpendingRecord::decode(reader).map(Record::Spending),
            type_code::CONGESTION => return read_level_changes(reader).map(Record::Congestion),
            type_code::MODEM => {
                let (bps, link_count) =
                    (reader.read_golomb(RATE_ORDER)?.saturating_add(1), reader.read_golomb(LINK_COUNT_ORDER)?);
                let line_bps = reader.read_golomb(RATE_ORDER)?.saturating_add(1);
                return Ok(Record::Modem(ModemSharing { bps, line_bps, link_count }));
            }
            _ => return Err(DecodeError::InvalidValue { field: "record type", value: code.into() }),
        };
        Ok(Record::Log(record))
    }

    fn write_name(&mut self, name: LogName, writer: &mut BitWriter) {
        writer.write_flag(name.is_own);
        write_index(name.index, &mut self.next_name, writer);
    }

    fn read_name(&mut self, reader: &mut BitReader) -> DecodeResult<LogName> {
        Ok(LogName { is_own: reader.read_flag()?, index: read_index(&mut self.next_name, reader)? })
    }

    fn read_stream(&mut self, reader: &mut BitReader) -> DecodeResult<u32> {
        read_index(&mut self.next_stream, reader)
    }
}

fn encode_tree_record(record: &TreeRecord, writer: &mut BitWriter) {
    match record {
        TreeRecord::Root(root) => {
            writer.write_flag(root.is_some());
            if let Some((root, rank)) = root {
                write_server(root.server, writer);
                writer.write_bits(root.capacity_class, CAPACITY_CLASS_BITS);
                writer.write_flag(root.has_majority);
                writer.write_flag(root.has_founder_majority);
                writer.write_flag(root.uplink.is_some());
                root.uplink.iter().for_each(|path| path.encode(writer));
                writer.write_golomb(*rank, RANK_ORDER);
            }
        }
        TreeRecord::Summary(summary) => {
            writer.write_golomb(summary.depth, DEPTH_ORDER);
            for code in [summary.delay, summary.price, summary.traffic] {
                writer.write_bits(code, METRIC_BITS);
            }
            writer.write_bits(summary.marginal_share, MARGINAL_SHARE_BITS);
            summary.metered_count.checked_sub(1).into_iter().for_each(|count| writer.write_golomb(count, 0));
        }
        TreeRecord::Graft { servers, rooms } => {
            write_servers(servers, writer);
            writer.write_golomb(rooms.len() as u32, ROOM_COUNT_ORDER);
            rooms.iter().for_each(|&room| write_created_room(room, writer));
        }
        TreeRecord::Raise(rank) | TreeRecord::Rank(rank) => writer.write_golomb(*rank, RANK_ORDER),
        TreeRecord::Absent(servers) => write_servers(servers, writer),
        TreeRecord::Moved(server) => write_server(*server, writer),
        TreeRecord::Prune | TreeRecord::Refuse | TreeRecord::Verify | TreeRecord::Confirm => {}
    }
}

fn decode_tree_record(code: u32, reader: &mut BitReader) -> DecodeResult<TreeRecord> {
    Ok(match code {
        type_code::SUMMARY | type_code::METERED_SUMMARY => TreeRecord::Summary(Summary {
            depth: reader.read_golomb(DEPTH_ORDER)?,
            delay: reader.read_bits(METRIC_BITS)? as u8,
            price: reader.read_bits(METRIC_BITS)? as u8,
            traffic: reader.read_bits(METRIC_BITS)? as u8,
            marginal_share: reader.read_bits(MARGINAL_SHARE_BITS)? as u8,
            metered_count: if code == type_code::SUMMARY { 0 } else { reader.read_golomb(0)?.saturating_add(1) },
        }),
        type_code::GRAFT => TreeRecord::Graft {
            servers: read_servers(reader)?,
            rooms: (0..reader.read_golomb(ROOM_COUNT_ORDER)?)
                .map(|_| read_created_room(reader))
                .collect::<Result<_, _>>()?,
        },
        type_code::ROOT if reader.read_flag()? => {
            let root = Root {
                server: read_server(reader)?,
                capacity_class: reader.read_bits(CAPACITY_CLASS_BITS)? as u8,
                has_majority: reader.read_flag()?,
                has_founder_majority: reader.read_flag()?,
                uplink: reader.read_flag()?.then(|| Path::decode(reader)).transpose()?,
            };
            TreeRecord::Root(Some((root, reader.read_golomb(RANK_ORDER)?)))
        }
        type_code::ROOT => TreeRecord::Root(None),
        type_code::MOVED => TreeRecord::Moved(read_server(reader)?),
        type_code::ABSENT => TreeRecord::Absent(read_servers(reader)?),
        type_code::PRUNE => TreeRecord::Prune,
        type_code::REFUSE => TreeRecord::Refuse,
        type_code::RAISE => TreeRecord::Raise(reader.read_golomb(RANK_ORDER)?),
        type_code::RANK => TreeRecord::Rank(reader.read_golomb(RANK_ORDER)?),
        type_code::VERIFY => TreeRecord::Verify,
        _ => TreeRecord::Confirm,
    })
}

fn encode_load(load: &Load, writer: &mut BitWriter) {
    writer.write_bits(load.link_rate, METRIC_BITS);
    if writer.write_flag(load.modem_rate > 0) {
        for code in [load.modem_rate, load.modem_traffic, load.modem_frames, load.modem_weight, load.frame_interval] {
            writer.write_bits(code, METRIC_BITS);
        }
    }
}

fn decode_load(reader: &mut BitReader) -> DecodeResult<Load> {
    let mut load = Load { link_rate: reader.read_bits(METRIC_BITS)? as u8, ..Load::default() };
    if reader.read_flag()? {
        for code in [
            &mut load.modem_rate,
            &mut load.modem_traffic,
            &mut load.modem_frames,
            &mut load.modem_weight,
            &mut load.frame_interval,
        ] {
            *code = reader.read_bits(METRIC_BITS)? as u8;
        }
    }
    Ok(load)
}

fn write_index(index: u32, expected: &mut u32, writer: &mut BitWriter) {
    if !writer.write_flag(index == *expected) {
        writer.write_golomb(index, INDEX_ORDER);
    }
    *expected = index.wrapping_add(1);
}

fn read_index(expected: &mut u32, reader: &mut BitReader) -> DecodeResult<u32> {
    let index = if reader.read_flag()? { *expected } else { reader.read_golomb(INDEX_ORDER)? };
    *expected = index.wrapping_add(1);
    Ok(index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hello_of_any_version_round_trips_without_remaining_bits() {
        for wire_version in [WIRE_VERSION, WIRE_VERSION + 1] {
            let (hello, mut writer) =
                (Record::Hello { wire_version, federation_digest: 0, is_resuming: false }, BitWriter::default());
            BatchCoder::new(1).encode(&hello, &mut writer);
            let mut reader = BitReader::new(writer.as_payload());
            assert_eq!(BatchCoder::new(1).decode(&mut reader), Ok(hello));
            assert_eq!(reader.get_remaining_bits(), 0);
        }
    }
}
