//! The records of the reliable, ordered control stream.

use super::WIRE_VERSION;
use super::bits::{BitReader, BitWriter, DecodeError, DecodeResult, check_below};
use super::congestion::{LevelChanges, read_level_changes, write_level_changes};
use super::receipt::{ReceiptRecord, read_receipt_record, write_receipt_record};
use crate::message::{LogId, MessageId, RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};

#[derive(Clone, Debug, PartialEq)]
pub enum Record {
    /// The first record of a session.
    Hello {
        wire_version: u32,
        federation_digest: u32,
    },
    /// A frame arrived after it was declared lost, so the sender underestimates the reordering.
    LateFrame,
    Modem(ModemSharing),
    Tree(usize, TreeRecord),
    Load(Load),
    Log(LogRecord),
    Congestion(LevelChanges),
    Receipt(MessageId, ReceiptRecord),
}

impl Record {
    /// Returns whether no message waits for the record, so that its loss need not be detected quickly.
    pub fn is_advisory(&self) -> bool {
        matches!(self, Self::Modem(_) | Self::Load(_) | Self::Tree(_, TreeRecord::Summary(_)))
    }
}

/// The sender's shared modem, which also limits what it can receive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModemSharing {
    /// At least 1.
    pub bps: u32,
    pub link_count: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub enum TreeRecord {
    /// The sender's root has changed. A `Summary` follows unless it has none.
    Root(Option<Root>),
    Summary(Summary),
    /// Makes the sender a child, and toggles servers and run-time rooms in the interest of its subtree.
    Graft {
        servers: Vec<ServerId>,
        rooms: Vec<RoomId>,
    },
    /// The sender is no longer a child.
    Prune,
    /// The sender is overloaded, and asks the child that has just grafted to return to its previous parent.
    Refuse,
    /// Asks for a `Confirm` from the root.
    Verify,
    Confirm,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Root {
    pub server: ServerId,
    /// The root's total link rate, as a logarithm below 32.
    pub capacity_class: u8,
    /// Whether the tree spans more than half of the founding servers.
    pub has_majority: bool,
}

/// The sender's path to the root. `delay`, `price` and `traffic` are logarithms below 64; see `tree::metric`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub depth: u32,
    pub delay: u8,
    pub price: u8,
    /// The traffic that the sender carries apart from the receiver's subtree.
    pub traffic: u8,
    /// The share of the receiver's own rooms' traffic that is not part of `traffic`, in sevenths.
    pub novelty: u8,
}

/// The state of the sender's transmitter for this link. All fields are logarithms below 64; see `tree::metric`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    pub link_rate: u8,
    /// The rate of the shared modem, its traffic, its frames a round, and the servers that it supplies; or all 0.
    pub modem_rate: u8,
    pub modem_traffic: u8,
    pub modem_frames: u8,
    pub modem_weight: u8,
    /// The least interval between frames that are not full, at which the sender's modem can receive all its links.
    pub frame_interval: u8,
}

/// An index in the list of `Name` records of one end of the session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogName {
    /// Whether the end that sends the reference also sent the `Name`.
    pub is_own: bool,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub enum LogRecord {
    /// Announces a log, and gives it the sender's next name index.
    Name {
        log: LogId,
        text_model: u32,
    },
    /// Asks the receiver to name all its announced logs of `tree` at once, if they have this digest.
    NameDigest {
        tree: usize,
        digest: u64,
    },
    /// Answers the oldest unanswered `NameDigest`. A match stands for a `Name` of each log, in the order of their IDs.
    DigestReply {
        is_match: bool,
    },
    /// Asks for the deferred silence of all logs of `tree`.
    Flush {
        tree: usize,
    },
    /// The log has at least `end` messages.
    Extent {
        log: LogName,
        end: u32,
    },
    /// The sender's answers below `end` may skip text that retention has deleted.
    Expired {
        log: LogName,
        end: u32,
    },
    /// The sender has named all that it knows of the receiver's own logs.
    Ready,
    /// Asks for a `BarrierEcho`, which proves that the receiver's earlier requests have all arrived.
    Barrier,
    BarrierEcho,
    /// Defines the sender's next flow index.
    Open {
        log: LogName,
        replica: usize,
        is_unfiltered: bool,
    },
    /// Requests the span of `missing`. The sender holds every message in that span that is not in `missing`.
    Want {
        flow: u32,
        missing: RangeSet,
    },
    /// Withdraws all requests of the flow.
    Cancel {
        flow: u32,
    },
    /// The sender holds these `bytes` of a fragmented message.
    Partial {
        flow: u32,
        sequence: u32,
        bytes: RangeSet,
    },
    /// Asks which of `sequences` the receiver or the servers beyond it hold. It replaces the previous `Seek`.
    Seek {
        log: LogName,
        sequences: RangeSet,
    },
    Have {
        log: LogName,
        sequences: RangeSet,
    },
    /// Requests messages that a `Have` announced.
    Fetch {
        flow: u32,
        sequences: RangeSet,
    },
}

/// Codes the records of one batch. Names and flows are coded as differences from the previous ones in the batch.
pub struct BatchCoder {
    tree_count: u32,
    next_name: u32,
    next_flow: u32,
}

impl BatchCoder {
    pub fn new(tree_count: usize) -> Self {
        Self { tree_count: tree_count as u32, next_name: 0, next_flow: 0 }
    }

    pub fn encode(&mut self, record: &Record, writer: &mut BitWriter) {
        writer.write_golomb(get_type_code(record), 1);
        match record {
            Record::Hello { wire_version, federation_digest } => {
                writer.write_golomb(*wire_version, 1);
                writer.write_bits(*federation_digest, 32);
            }
            Record::LateFrame => {}
            Record::Modem(modem) => {
                writer.write_golomb(modem.bps - 1, 10);
                writer.write_golomb(modem.link_count, 2);
            }
            Record::Tree(tree, record) => {
                writer.write_bounded(*tree as u32, self.tree_count);
                encode_tree_record(record, writer);
            }
            Record::Load(load) => {
                writer.write_bits(load.link_rate, 6);
                if writer.write_flag(load.modem_rate > 0) {
                    for code in
                        [load.modem_rate, load.modem_traffic, load.modem_frames, load.modem_weight, load.frame_interval]
                    {
                        writer.write_bits(code, 6);
                    }
                }
            }
            Record::Congestion(changes) => write_level_changes(changes, writer),
            Record::Receipt(id, record) => write_receipt_record(*id, record, writer),
            Record::Log(record) => self.encode_log_record(record, writer),
        }
    }

    fn encode_log_record(&mut self, record: &LogRecord, writer: &mut BitWriter) {
        match record {
            LogRecord::Name { log, text_model } => {
                write_server(log.origin, writer);
                writer.write_bits(log.incarnation, 32);
                write_text_model(*text_model, writer);
            }
            LogRecord::Extent { log, end } | LogRecord::Expired { log, end } => {
                self.write_name(*log, writer);
                writer.write_golomb(*end, 4);
            }
            LogRecord::Ready | LogRecord::Barrier | LogRecord::BarrierEcho => {}
            LogRecord::NameDigest { tree, digest } => {
                writer.write_bounded(*tree as u32, self.tree_count);
                writer.write_bits(*digest, 64);
            }
            LogRecord::DigestReply { is_match } => writer.write_bits(*is_match, 1),
            LogRecord::Flush { tree } => writer.write_bounded(*tree as u32, self.tree_count),
            LogRecord::Open { log, replica, is_unfiltered } => {
                self.write_name(*log, writer);
                writer.write_unary(*replica as u32 * 2 + u32::from(*is_unfiltered));
            }
            LogRecord::Want { flow, missing: sequences } | LogRecord::Fetch { flow, sequences } => {
                write_index(*flow, &mut self.next_flow, writer);
                write_ranges(sequences, writer);
            }
            LogRecord::Cancel { flow } => write_index(*flow, &mut self.next_flow, writer),
            LogRecord::Partial { flow, sequence, bytes } => {
                write_index(*flow, &mut self.next_flow, writer);
                writer.write_golomb(*sequence, 4);
                write_ranges(bytes, writer);
            }
            LogRecord::Seek { log, sequences } | LogRecord::Have { log, sequences } => {
                self.write_name(*log, writer);
                write_ranges(sequences, writer);
            }
        }
    }

    pub fn decode(&mut self, reader: &mut BitReader) -> DecodeResult<Record> {
        let type_code = reader.read_golomb(1)?;
        let record = match type_code {
            0 => LogRecord::Want { flow: self.read_flow(reader)?, missing: read_ranges(reader)? },
            1 => {
                let (log, code) = (self.read_name(reader)?, reader.read_unary(2 * crate::MAX_REDUNDANCY)?);
                LogRecord::Open { log, replica: code as usize / 2, is_unfiltered: code % 2 == 1 }
            }
            2 => LogRecord::Name {
                log: LogId { origin: read_server(reader)?, incarnation: reader.read_bits(32)? },
                text_model: read_text_model(reader)?,
            },
            3 => LogRecord::Cancel { flow: self.read_flow(reader)? },
            4..=10 => {
                let tree = reader.read_bounded(self.tree_count)? as usize;
                return Ok(Record::Tree(tree, decode_tree_record(type_code, reader)?));
            }
            11 => return decode_load(reader).map(Record::Load),
            12 => LogRecord::Extent { log: self.read_name(reader)?, end: read_sequence(reader, 4, 0)? },
            20 => LogRecord::NameDigest {
                tree: reader.read_bounded(self.tree_count)? as usize,
                digest: u64::from(reader.read_bits(32)?) << 32 | u64::from(reader.read_bits(32)?),
            },
            21 => LogRecord::DigestReply { is_match: reader.read_flag()? },
            22 => LogRecord::Flush { tree: reader.read_bounded(self.tree_count)? as usize },
            25 => LogRecord::Barrier,
            26 => LogRecord::BarrierEcho,
            29 => LogRecord::Expired { log: self.read_name(reader)?, end: read_sequence(reader, 4, 0)? },
            HELLO_CODE => {
                let wire_version = reader.read_golomb(1)?;
                let federation_digest = if wire_version == WIRE_VERSION { reader.read_bits(32)? } else { 0 };
                return Ok(Record::Hello { wire_version, federation_digest });
            }
            14 => LogRecord::Ready,
            15 => LogRecord::Partial {
                flow: self.read_flow(reader)?,
                sequence: read_sequence(reader, 4, 0)?,
                bytes: read_ranges(reader)?,
            },
            16 => LogRecord::Seek { log: self.read_name(reader)?, sequences: read_ranges(reader)? },
            17 => LogRecord::Have { log: self.read_name(reader)?, sequences: read_ranges(reader)? },
            18 => LogRecord::Fetch { flow: self.read_flow(reader)?, sequences: read_ranges(reader)? },
            40 => return read_receipt_record(reader).map(|(id, record)| Record::Receipt(id, record)),
            19 => return Ok(Record::LateFrame),
            28 => return read_level_changes(reader).map(Record::Congestion),
            27 => {
                let (bps, link_count) = (reader.read_golomb(10)?.saturating_add(1), reader.read_golomb(2)?);
                return Ok(Record::Modem(ModemSharing { bps, link_count }));
            }
            _ => return Err(DecodeError::InvalidValue { field: "record type", value: type_code.into() }),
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

    fn read_flow(&mut self, reader: &mut BitReader) -> DecodeResult<u32> {
        read_index(&mut self.next_flow, reader)
    }
}

const HELLO_CODE: u32 = 13;

fn get_type_code(record: &Record) -> u32 {
    match record {
        Record::Log(LogRecord::Want { .. }) => 0,
        Record::Log(LogRecord::Open { .. }) => 1,
        Record::Log(LogRecord::Name { .. }) => 2,
        Record::Log(LogRecord::Cancel { .. }) => 3,
        Record::Tree(_, TreeRecord::Summary(_)) => 4,
        Record::Tree(_, TreeRecord::Graft { .. }) => 5,
        Record::Tree(_, TreeRecord::Root(_)) => 6,
        Record::Tree(_, TreeRecord::Prune) => 7,
        Record::Tree(_, TreeRecord::Refuse) => 8,
        Record::Tree(_, TreeRecord::Verify) => 9,
        Record::Tree(_, TreeRecord::Confirm) => 10,
        Record::Load(_) => 11,
        Record::Log(LogRecord::Extent { .. }) => 12,
        Record::Log(LogRecord::NameDigest { .. }) => 20,
        Record::Log(LogRecord::DigestReply { .. }) => 21,
        Record::Log(LogRecord::Flush { .. }) => 22,
        Record::Log(LogRecord::Barrier) => 25,
        Record::Log(LogRecord::BarrierEcho) => 26,
        Record::Log(LogRecord::Expired { .. }) => 29,
        Record::Congestion(_) => 28,
        Record::Hello { .. } => HELLO_CODE,
        Record::Log(LogRecord::Ready) => 14,
        Record::Log(LogRecord::Partial { .. }) => 15,
        Record::Log(LogRecord::Seek { .. }) => 16,
        Record::Log(LogRecord::Have { .. }) => 17,
        Record::Log(LogRecord::Fetch { .. }) => 18,
        Record::LateFrame => 19,
        Record::Receipt(..) => 40,
        Record::Modem(_) => 27,
    }
}

fn encode_tree_record(record: &TreeRecord, writer: &mut BitWriter) {
    match record {
        TreeRecord::Root(root) => {
            writer.write_flag(root.is_some());
            if let Some(root) = root {
                write_server(root.server, writer);
                writer.write_bits(root.capacity_class, 5);
                writer.write_flag(root.has_majority);
            }
        }
        TreeRecord::Summary(summary) => {
            writer.write_golomb(summary.depth, 2);
            for code in [summary.delay, summary.price, summary.traffic] {
                writer.write_bits(code, 6);
            }
            writer.write_bits(summary.novelty, 3);
        }
        TreeRecord::Graft { servers, rooms } => {
            write_servers(servers, writer);
            writer.write_golomb(rooms.len() as u32, 0);
            rooms.iter().for_each(|&room| write_created_room(room, writer));
        }
        TreeRecord::Prune | TreeRecord::Refuse | TreeRecord::Verify | TreeRecord::Confirm => {}
    }
}

fn decode_tree_record(type_code: u32, reader: &mut BitReader) -> DecodeResult<TreeRecord> {
    Ok(match type_code {
        4 => TreeRecord::Summary(Summary {
            depth: reader.read_golomb(2)?,
            delay: reader.read_bits(6)? as u8,
            price: reader.read_bits(6)? as u8,
            traffic: reader.read_bits(6)? as u8,
            novelty: reader.read_bits(3)? as u8,
        }),
        5 => TreeRecord::Graft {
            servers: read_servers(reader)?,
            rooms: (0..reader.read_golomb(0)?).map(|_| read_created_room(reader)).collect::<Result<_, _>>()?,
        },
        6 if reader.read_flag()? => TreeRecord::Root(Some(Root {
            server: read_server(reader)?,
            capacity_class: reader.read_bits(5)? as u8,
            has_majority: reader.read_flag()?,
        })),
        6 => TreeRecord::Root(None),
        7 => TreeRecord::Prune,
        8 => TreeRecord::Refuse,
        9 => TreeRecord::Verify,
        _ => TreeRecord::Confirm,
    })
}

fn decode_load(reader: &mut BitReader) -> DecodeResult<Load> {
    let mut load = Load { link_rate: reader.read_bits(6)? as u8, ..Load::default() };
    if reader.read_flag()? {
        for code in [
            &mut load.modem_rate,
            &mut load.modem_traffic,
            &mut load.modem_frames,
            &mut load.modem_weight,
            &mut load.frame_interval,
        ] {
            *code = reader.read_bits(6)? as u8;
        }
    }
    Ok(load)
}

fn write_index(index: u32, expected: &mut u32, writer: &mut BitWriter) {
    if !writer.write_flag(index == *expected) {
        writer.write_golomb(index, 6);
    }
    *expected = index.wrapping_add(1);
}

fn read_index(expected: &mut u32, reader: &mut BitReader) -> DecodeResult<u32> {
    let index = if reader.read_flag()? { *expected } else { reader.read_golomb(6)? };
    *expected = index.wrapping_add(1);
    Ok(index)
}

pub fn write_text_model(text_model: u32, writer: &mut BitWriter) {
    if writer.write_flag(text_model != 0) {
        writer.write_bits(text_model, 32);
    }
}

pub fn read_text_model(reader: &mut BitReader) -> DecodeResult<u32> {
    if reader.read_flag()? { reader.read_bits(32) } else { Ok(0) }
}

pub fn write_server(server: ServerId, writer: &mut BitWriter) {
    writer.write_golomb(server.0.into(), 8);
}

pub fn read_server(reader: &mut BitReader) -> DecodeResult<ServerId> {
    Ok(ServerId(check_below("server", reader.read_golomb(8)?, 1 << 16)? as u16))
}

/// The Exp-Golomb order for the distances in a list of `count` servers: longer lists are denser.
fn get_server_list_order(count: u32) -> u32 {
    7u32.saturating_sub(count.max(1).ilog2())
}

/// `servers` is in ascending order.
pub fn write_servers(servers: &[ServerId], writer: &mut BitWriter) {
    writer.write_golomb(servers.len() as u32, 1);
    let mut next = 0;
    for server in servers {
        writer.write_golomb(u32::from(server.0) - next, get_server_list_order(servers.len() as u32));
        next = u32::from(server.0) + 1;
    }
}

pub fn read_servers(reader: &mut BitReader) -> DecodeResult<Vec<ServerId>> {
    let (count, mut next) = (reader.read_golomb(1)?, 0);
    let read_next = |_| {
        let server =
            check_below("server", next + u64::from(reader.read_golomb(get_server_list_order(count))?), 1 << 16)?;
        next = u64::from(server) + 1;
        Ok(ServerId(server as u16))
    };
    (0..count).map(read_next).collect()
}

/// `room` was made by [`RoomId::from_creator`].
pub fn write_created_room(room: RoomId, writer: &mut BitWriter) {
    write_server(ServerId(((room.0 >> 32) - 1) as u16), writer);
    writer.write_bits(room.0, 32);
}

pub fn read_created_room(reader: &mut BitReader) -> DecodeResult<RoomId> {
    Ok(RoomId::from_creator(read_server(reader)?, reader.read_bits(32)?))
}

/// Reads an Exp-Golomb code and adds `base`. The result plus 1 is less than [`OPEN_END`].
pub fn read_sequence(reader: &mut BitReader, order: u32, base: u32) -> DecodeResult<u32> {
    check_below("sequence", u64::from(base) + u64::from(reader.read_golomb(order)?), OPEN_END as usize - 1)
}

/// Writes the number of boundaries, the first, and the distances between them. An odd number leaves the set open.
fn write_ranges(ranges: &RangeSet, writer: &mut BitWriter) {
    let iterate_boundaries = || ranges.iter().flat_map(|range| [range.start, range.end]).filter(|&end| end != OPEN_END);
    writer.write_golomb(iterate_boundaries().count() as u32, 1);
    let (mut next, mut order) = (0, 3);
    for boundary in iterate_boundaries() {
        writer.write_golomb(boundary - next, order);
        (next, order) = (boundary + 1, 0);
    }
}

fn read_ranges(reader: &mut BitReader) -> DecodeResult<RangeSet> {
    let (mut ranges, mut next, mut order) = (RangeSet::default(), 0, 3);
    for index in 0..check_below("boundary count", reader.read_golomb(1)?, 1 << 14)? {
        let boundary = read_sequence(reader, order, next)?;
        if index % 2 == 0 {
            ranges.insert(boundary..OPEN_END);
        } else {
            ranges.remove(boundary..OPEN_END);
        }
        (next, order) = (boundary + 1, 0);
    }
    Ok(ranges)
}
