//! The items of a stream on a net. A stream arrives whole and in order, so items refer to tables that earlier ones built.

use std::collections::BTreeSet;

use super::bits::{BitSink, BitSource, DecodeResult, Reader, Writer, check_below};
use super::body::Body;
use super::descriptor::LogDescriptor;
use super::field_model::Field;
use super::fields::{
    read_created_room, read_ranges, read_sequence, read_server, read_servers, write_created_room, write_ranges,
    write_server, write_servers,
};
use super::net_lists::{
    ListedRange, PositionChange, read_changes, read_listed_ranges, write_changes, write_listed_ranges,
};
use crate::config::MAX_NET_STATIONS;
use crate::message::{LogId, Payload, RoomId, ServerId};
use crate::range_set::RangeSet;

/// The longest content of a [`NetItem::Part`] or a [`NetItem::Optional`].
pub const MAX_PART_BITS: usize = 1 << 14;
const MAX_TOGGLED_ROOMS: usize = 1 << 12;
const STATION_BITS: u32 = MAX_NET_STATIONS.ilog2();
/// The Exp-Golomb order of a frontier's clock.
const CLOCK_ORDER: u32 = 14;
const TYPE_COUNT: usize = 3;
const TYPE_FIELD: Field = Field::ItemType { follows_catch_up: false };

/// A log in a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogReference {
    /// Each log of the origin whose incarnation has this low byte. The receiver has named one of them.
    Short(ServerId, u8),
    Full(LogId, LogDescriptor),
}

/// The statement that its receivers need nothing of a log in `skipped_count` sequence numbers from a start on, or, with a
/// `body`, that and the message that follows them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// Live answers are for all children, and the others for the current [`NetItem::Audience`].
    pub is_live: bool,
    /// The index of the log's [`NetItem::Name`]. `None` continues the last answer that was requested or overtaken, and is
    /// live if that was.
    pub log: Option<u32>,
    /// `None` stands for the end of the log's highest live answer, or for the end of the answer that this one continues.
    pub start: Option<u32>,
    pub skipped_count: u32,
    /// Its minute is the difference from the one that the tables predict.
    pub body: Option<Body>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum NetItem {
    Answer(Answer),
    /// The rest of the symbol is empty.
    Padding,
    /// Empties all tables and the model, for a new receiver that enters at the next symbol.
    Reset,
    /// Gives a log an index, unless it has one, and says that it has `end` messages or more. With `is_live`, the sender
    /// answers all from `end` on without a request.
    Name {
        log: LogId,
        descriptor: LogDescriptor,
        end: u32,
        is_live: bool,
    },
    /// The sender's wall clock has advanced by this many minutes, modulo 2^32.
    Tick(u32),
    /// The bit set of the stations for which the following requested answers hold.
    Audience(u32),
    /// Requests an answer for each of `sequences`. From a parent it names the child.
    Want {
        station: Option<usize>,
        log: LogReference,
        sequences: RangeSet,
    },
    /// Asks every child for those of `sequences` that it has stored, and replaces the log's previous query.
    Query {
        log: LogReference,
        sequences: RangeSet,
    },
    /// Toggles servers, absent servers and run-time rooms in the child's interest.
    Subscribe {
        servers: Vec<ServerId>,
        absent_servers: Vec<ServerId>,
        rooms: Vec<RoomId>,
    },
    /// All later answers hold for the child's interest after its first `count` subscriptions. With 0 they no longer hold for it.
    Subscribed {
        station: usize,
        count: u32,
    },
    /// A piece of the body of a long message. The first one has the log's index and the sequence number.
    Part {
        first: Option<(u32, u32)>,
        is_last: bool,
        bits: Payload,
    },
    /// The sender may have lost the text of these messages, so its answers prove nothing about them.
    Unavailable {
        log: u32,
        sequences: RangeSet,
    },
    /// States the position of a log in the sender's frontier. A child gives the distance from the previous position's stamp.
    Position {
        log: LogId,
        descriptor: LogDescriptor,
        end: u32,
        is_closed: bool,
        stamp_distance: u32,
    },
    /// From a child: the clock of its frontier. From a parent: asks `station` for the positions that have changed since `clock`.
    Resume {
        station: Option<usize>,
        clock: u32,
    },
    /// From a parent: the bit set `stations` has been sent all positions that it seems to lack. From a child: the end of its positions.
    Checkpoint {
        stations: u32,
        /// Counts the checkpoints of a parent's stream.
        number: u32,
        clock: u32,
        digest: u64,
    },
    /// From a parent: positions that hold for the bit set `stations` if the digest of their next checkpoint then matches.
    Changes {
        stations: u32,
        changes: BTreeSet<PositionChange>,
    },
    /// From a child: it has the catalog of the checkpoint with `number`, and requests `ranges` of its logs.
    WantListed {
        number: u32,
        ranges: BTreeSet<ListedRange>,
    },
    /// Gives an index to each log without one in the catalog of the checkpoint with this number.
    Catalog(u32),
    /// Closes the position of the log with this index, at the end of its live answers.
    Closed(u32),
    /// Says whether the following live answers are backlog.
    Backlog(bool),
    /// A receiver skips a `kind` that it does not know.
    Optional {
        kind: u32,
        bits: Payload,
    },
}

impl LogReference {
    fn encode(self, writer: &mut Writer<impl BitSink>) {
        writer.write_flag(matches!(self, Self::Full(..)));
        match self {
            Self::Short(origin, low_byte) => {
                write_server(origin, writer);
                writer.write_bits(low_byte, 8);
            }
            Self::Full(log, descriptor) => write_log(log, descriptor, writer),
        }
    }

    fn decode(reader: &mut Reader<impl BitSource>) -> DecodeResult<Self> {
        Ok(match reader.read_flag()? {
            true => read_log(reader).map(|(log, descriptor)| Self::Full(log, descriptor))?,
            false => Self::Short(read_server(reader)?, reader.read_bits(8)? as u8),
        })
    }
}

fn write_log(log: LogId, descriptor: LogDescriptor, writer: &mut Writer<impl BitSink>) {
    write_server(log.origin, writer);
    writer.write_bits(log.incarnation, 32);
    descriptor.encode(writer);
}

fn read_log(reader: &mut Reader<impl BitSource>) -> DecodeResult<(LogId, LogDescriptor)> {
    Ok((LogId { origin: read_server(reader)?, incarnation: reader.read_bits(32)? }, LogDescriptor::decode(reader)?))
}

fn write_addressee(station: Option<usize>, writer: &mut Writer<impl BitSink>) {
    writer.write_flag(station.is_some());
    station.into_iter().for_each(|station| writer.write_bits(station as u32, STATION_BITS));
}

fn read_addressee(reader: &mut Reader<impl BitSource>) -> DecodeResult<Option<usize>> {
    reader.read_flag()?.then(|| Ok(reader.read_bits(STATION_BITS)? as usize)).transpose()
}

fn write_part(bits: &Payload, writer: &mut Writer<impl BitSink>) {
    writer.write_golomb(bits.bit_count as u32, 7);
    writer.write_payload(bits);
}

fn read_part(reader: &mut Reader<impl BitSource>) -> DecodeResult<Payload> {
    let bit_count = check_below("part length", reader.read_golomb(7)?, MAX_PART_BITS + 1)?;
    reader.read_payload(bit_count as usize)
}

fn write_extended_type(code: u32, writer: &mut Writer<impl BitSink>) {
    writer.write_unary(2);
    writer.write_golomb(code, 1);
    writer.begin_field(Field::Unmodelled);
}

impl Answer {
    fn encode(&self, log_count: u32, writer: &mut Writer<impl BitSink>) {
        match (self.is_live, self.log, self.start, &self.body) {
            (true, _, None, Some(_)) => writer.write_unary(0),
            (false, None, ..) => {
                writer.write_unary(1);
                writer.write_flag(self.body.is_some());
            }
            _ => {
                write_extended_type(0, writer);
                for flag in [self.is_live, self.start.is_some(), self.body.is_some()] {
                    writer.write_flag(flag);
                }
            }
        }
        self.log.into_iter().for_each(|log| writer.begin_field(Field::Stream).write_bounded(log, log_count));
        self.start.into_iter().for_each(|start| writer.begin_field(Field::Unmodelled).write_golomb(start, 5));
        writer.begin_field(Field::SkippedCount).write_golomb(self.skipped_count, 0);
        if let Some(body) = &self.body {
            body.encode(0, writer);
        }
    }

    /// The flags say whether the answer is live, and whether it has a log, a start and a body.
    fn decode(
        reader: &mut Reader<impl BitSource>,
        log_count: u32,
        [is_live, has_log, has_start, has_body]: [bool; 4],
    ) -> DecodeResult<NetItem> {
        Ok(NetItem::Answer(Self {
            is_live,
            log: has_log.then(|| reader.begin_field(Field::Stream).read_bounded(log_count)).transpose()?,
            start: has_start.then(|| read_sequence(reader.begin_field(Field::Unmodelled), 5, 0)).transpose()?,
            skipped_count: read_sequence(reader.begin_field(Field::SkippedCount), 0, 0)?,
            body: has_body.then(|| Body::decode(reader, 0)).transpose()?,
        }))
    }
}

impl NetItem {
    /// Returns whether zeros follow the item, up to the end of a symbol.
    pub fn ends_symbol(&self) -> bool {
        matches!(self, Self::Padding | Self::Reset)
    }

    /// `log_count` is the number of named logs.
    pub fn encode(&self, log_count: u32, writer: &mut Writer<impl BitSink>) {
        writer.begin_field(TYPE_FIELD);
        match self {
            Self::Answer(answer) => answer.encode(log_count, writer),
            Self::Padding => writer.write_bits(0u8, TYPE_COUNT as u32),
            &Self::Name { log, descriptor, end, is_live } => {
                write_extended_type(1, writer);
                write_log(log, descriptor, writer);
                writer.write_golomb(end, 3);
                writer.write_flag(is_live);
            }
            Self::Want { station, log, sequences } => {
                write_extended_type(2, writer);
                write_addressee(*station, writer);
                log.encode(writer);
                write_ranges(sequences, writer);
            }
            &Self::Tick(minutes) => {
                write_extended_type(3, writer);
                writer.write_difference(minutes, 0);
            }
            &Self::Audience(stations) => {
                write_extended_type(4, writer);
                writer.write_golomb(stations, 6);
            }
            Self::Part { first, is_last, bits } => {
                write_extended_type(5, writer);
                writer.write_flag(first.is_some());
                if let &Some((log, sequence)) = first {
                    writer.write_bounded(log, log_count);
                    writer.write_golomb(sequence, 5);
                }
                writer.write_flag(*is_last);
                write_part(bits, writer);
            }
            Self::Reset => write_extended_type(6, writer),
            Self::Subscribe { servers, absent_servers, rooms } => {
                write_extended_type(7, writer);
                write_servers(servers, writer);
                write_servers(absent_servers, writer);
                writer.write_golomb(rooms.len() as u32, 0);
                rooms.iter().for_each(|&room| write_created_room(room, writer));
            }
            &Self::Subscribed { station, count } => {
                write_extended_type(8, writer);
                writer.write_bits(station as u32, STATION_BITS);
                writer.write_golomb(count, 1);
            }
            Self::Query { log, sequences } => {
                write_extended_type(9, writer);
                log.encode(writer);
                write_ranges(sequences, writer);
            }
            Self::Unavailable { log, sequences } => {
                write_extended_type(10, writer);
                writer.write_bounded(*log, log_count);
                write_ranges(sequences, writer);
            }
            &Self::Position { log, descriptor, end, is_closed, stamp_distance } => {
                write_extended_type(20, writer);
                write_log(log, descriptor, writer);
                writer.write_golomb(end, 3);
                writer.write_flag(is_closed);
                writer.write_golomb(stamp_distance, 0);
            }
            &Self::Resume { station, clock } => {
                write_extended_type(21, writer);
                write_addressee(station, writer);
                writer.write_golomb(clock, CLOCK_ORDER);
            }
            &Self::Checkpoint { stations, number, clock, digest } => {
                write_extended_type(22, writer);
                writer.write_golomb(stations, 6);
                writer.write_golomb(number, 3);
                writer.write_golomb(clock, CLOCK_ORDER);
                [digest >> 32, digest].into_iter().for_each(|half| writer.write_bits(half as u32, 32));
            }
            &Self::Backlog(is_backlog) => {
                write_extended_type(23, writer);
                writer.write_flag(is_backlog);
            }
            Self::Changes { stations, changes } => {
                write_extended_type(32, writer);
                writer.write_golomb(*stations, 6);
                write_changes(changes, writer);
            }
            Self::WantListed { number, ranges } => {
                write_extended_type(33, writer);
                writer.write_golomb(*number, 3);
                write_listed_ranges(ranges, writer);
            }
            &Self::Catalog(number) => {
                write_extended_type(34, writer);
                writer.write_golomb(number, 3);
            }
            &Self::Closed(log) => {
                write_extended_type(35, writer);
                writer.write_bounded(log, log_count);
            }
            Self::Optional { kind, bits } => {
                write_extended_type(11 + kind, writer);
                write_part(bits, writer);
            }
        }
    }

    pub fn decode(reader: &mut Reader<impl BitSource>, log_count: u32) -> DecodeResult<Self> {
        if reader.begin_field(TYPE_FIELD).read_flag()? {
            return Answer::decode(reader, log_count, [true, true, false, true]);
        }
        if reader.read_flag()? {
            let has_body = reader.read_flag()?;
            return Answer::decode(reader, log_count, [false, false, false, has_body]);
        }
        if !reader.read_flag()? {
            return Ok(Self::Padding);
        }
        let read_station = |reader: &mut Reader<_>| Ok(reader.read_bits(STATION_BITS)? as usize);
        let type_code = reader.read_golomb(1)?;
        reader.begin_field(Field::Unmodelled);
        Ok(match type_code {
            0 => {
                let flags = [reader.read_flag()?, true, reader.read_flag()?, reader.read_flag()?];
                Answer::decode(reader, log_count, flags)?
            }
            1 => {
                let (log, descriptor) = read_log(reader)?;
                Self::Name { log, descriptor, end: read_sequence(reader, 3, 0)?, is_live: reader.read_flag()? }
            }
            2 => Self::Want {
                station: read_addressee(reader)?,
                log: LogReference::decode(reader)?,
                sequences: read_ranges(reader)?,
            },
            3 => Self::Tick(reader.read_difference(0)?),
            4 => Self::Audience(reader.read_golomb(6)?),
            5 => {
                let has_first = reader.read_flag()?;
                let first = has_first.then(|| Ok((reader.read_bounded(log_count)?, read_sequence(reader, 5, 0)?)));
                Self::Part { first: first.transpose()?, is_last: reader.read_flag()?, bits: read_part(reader)? }
            }
            6 => Self::Reset,
            7 => {
                let (servers, absent_servers) = (read_servers(reader)?, read_servers(reader)?);
                let room_count = check_below("room count", reader.read_golomb(0)?, MAX_TOGGLED_ROOMS)?;
                let rooms = (0..room_count).map(|_| read_created_room(reader)).collect::<DecodeResult<_>>()?;
                Self::Subscribe { servers, absent_servers, rooms }
            }
            8 => Self::Subscribed { station: read_station(reader)?, count: reader.read_golomb(1)? },
            9 => Self::Query { log: LogReference::decode(reader)?, sequences: read_ranges(reader)? },
            10 => Self::Unavailable { log: reader.read_bounded(log_count)?, sequences: read_ranges(reader)? },
            20 => {
                let ((log, descriptor), end) = (read_log(reader)?, read_sequence(reader, 3, 0)?);
                Self::Position {
                    log,
                    descriptor,
                    end,
                    is_closed: reader.read_flag()?,
                    stamp_distance: reader.read_golomb(0)?,
                }
            }
            21 => Self::Resume { station: read_addressee(reader)?, clock: reader.read_golomb(CLOCK_ORDER)? },
            22 => Self::Checkpoint {
                stations: reader.read_golomb(6)?,
                number: reader.read_golomb(3)?,
                clock: reader.read_golomb(CLOCK_ORDER)?,
                digest: u64::from(reader.read_bits(32)?) << 32 | u64::from(reader.read_bits(32)?),
            },
            23 => Self::Backlog(reader.read_flag()?),
            32 => Self::Changes { stations: reader.read_golomb(6)?, changes: read_changes(reader)? },
            33 => Self::WantListed { number: reader.read_golomb(3)?, ranges: read_listed_ranges(reader)? },
            34 => Self::Catalog(reader.read_golomb(3)?),
            35 => Self::Closed(reader.read_bounded(log_count)?),
            code => Self::Optional { kind: code - 11, bits: read_part(reader)? },
        })
    }
}
