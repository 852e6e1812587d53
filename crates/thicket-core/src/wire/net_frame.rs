//! The plaintext of a frame on a net. Stations are named by their index in the net's station list.

use std::cmp::Reverse;
use std::fmt;

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use super::fields::{read_server, write_server};
use super::net_modes::{CycleModes, ModeState};
use crate::message::ServerId;

pub const SYMBOL_BITS: usize = 32;
/// The most symbols that a stream may have unacknowledged.
pub const MAX_WINDOW_SYMBOLS: usize = 8191;
pub const MAX_DEMAND_CLASS: u8 = 22;
pub const MAX_EXTRA_BURSTS: u8 = 8;
/// A plan is sent less than this long before its cycle starts.
pub const PLAN_LEAD_S: f64 = 32.0;
pub const MAX_PATH_DEPTH: u8 = 15;
const MAX_LIST_LENGTH: usize = 64;

/// The group of servers, joined by links, from which a chain of nets descends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backbone {
    /// Any other group, or a server without links, named by the root of a tree.
    Minority {
        capacity_class: u8,
        root: Reverse<ServerId>,
    },
    Majority,
}

/// A server's route over nets to a backbone.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    pub backbone: Backbone,
    /// The number of net hops to the backbone.
    pub depth: u8,
    /// Whether the backbone and all that hangs off it are a majority of the servers. It does not make a path better.
    pub has_majority: bool,
}

/// A greater rank is a better path.
pub type PathRank = (Backbone, Reverse<u8>);

impl Path {
    pub fn get_rank(self) -> PathRank {
        (self.backbone, Reverse(self.depth))
    }

    /// Returns the path of a child of the server with this path.
    pub fn add_hop(self) -> Option<Self> {
        (self.depth < MAX_PATH_DEPTH).then_some(Self { depth: self.depth + 1, ..self })
    }

    pub fn encode(self, writer: &mut BitWriter) {
        writer.write_flag(self.backbone == Backbone::Majority);
        if let Backbone::Minority { capacity_class, root } = self.backbone {
            writer.write_bits(capacity_class, 5);
            write_server(root.0, writer);
            writer.write_flag(self.has_majority);
        }
        writer.write_golomb(self.depth.into(), 0);
    }

    pub fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let backbone = match reader.read_flag()? {
            true => Backbone::Majority,
            false => {
                Backbone::Minority { capacity_class: reader.read_bits(5)? as u8, root: Reverse(read_server(reader)?) }
            }
        };
        let has_majority = backbone == Backbone::Majority || reader.read_flag()?;
        let depth = check_below("path depth", reader.read_golomb(0)?, usize::from(MAX_PATH_DEPTH) + 1)? as u8;
        Ok(Self { backbone, depth, has_majority })
    }
}

/// The schedule of the cycle in which the frame ends, or of the next one. Times are in eighths of a second.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Plan {
    /// `None` from the coordinator.
    pub relay: Option<PlanRelay>,
    /// The time from the start of the cycle to the frame's timestamp. With `is_ahead`, it counts from [`PLAN_LEAD_S`] earlier.
    pub phase: u32,
    /// The plan is that of the next cycle.
    pub is_ahead: bool,
    pub burst_length: u32,
    /// The number and the length of the coordinator's further bursts, which divide the slots into equal groups.
    pub extra_bursts: Option<(u8, u32)>,
    /// The coordinator has just started, so its clock may differ from that of its earlier plans.
    pub is_starting: bool,
    /// The later cycles are the same until another plan is heard.
    pub is_repeating: bool,
    pub successor: Option<Successor>,
    /// The demand class that each station's slot is sized for.
    pub classes: Vec<u8>,
    /// The seed of the order of the slots.
    pub order: u8,
    /// The stations that the coordinator does not hear. Their slots are the last, so that others can pass the plan on.
    pub hidden_stations: u32,
    /// The stations that have no slot in this cycle.
    pub skipped_stations: u32,
    pub modes: CycleModes,
}

/// The station that starts the next term, among equally connected ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Successor {
    pub station: usize,
    /// It starts now, since it hears more stations than the coordinator.
    pub is_due: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PlanRelay {
    /// The number of stations that have repeated the plan, at least 1.
    pub hop_count: u32,
    /// The time since the coordinator sent it.
    pub age_s: u32,
}

/// What a station other than the coordinator says about its access to the channel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The sender has stopped receiving plans.
    pub is_orphan: bool,
    /// The station from which the sender takes time and plans, unless that is the coordinator.
    pub source: Option<usize>,
    pub demand_class: u8,
    /// The bit set of the stations that the sender hears.
    pub heard_stations: u32,
    /// The demand classes of stations that take their plans from the sender.
    pub relayed_demands: Vec<(usize, u8)>,
}

/// A receiver's state. Positions count symbols, modulo 2^32.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Acknowledgement {
    /// The first position that is not decoded.
    pub next: u32,
    /// The number of positions from `next` to the highest one that a frame has mentioned.
    pub span: u32,
    /// The number of further symbols needed to decode the span.
    pub deficit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SessionState {
    /// The sender's stream starts at this position, and the parent has not accepted it yet.
    Joining(u32),
    Joined(Acknowledgement),
}

/// A parent's answer to a child.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    Acknowledge(Acknowledgement),
    /// Also gives the position in the parent's stream at which the child starts to decode.
    Accept(Acknowledgement, u32),
    /// The parent has no session with the child.
    Reject,
    /// An acknowledgement for a child that the parent has not heard lately, or only through a sibling.
    Unheard(Acknowledgement),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    /// From a child to its parent.
    Up,
    /// From a parent to all its children.
    Down,
    /// From a parent to those of its children that have a long catch-up.
    CatchUp,
}

/// A part of a stream.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Segment {
    /// The position after the last symbol that was ever sent.
    pub end: u32,
    /// The number of positions between the last of `source` and `end`.
    pub source_offset: u32,
    pub source: Vec<u32>,
    /// Each of `repairs` combines symbols among this many before `end`.
    pub window_length: u32,
    pub repairs: Vec<u32>,
}

/// A child's repair symbols for the stream of its parent. Each combines symbols among the last `window_length` that it has decoded,
/// and among the last `tail_length` of the span that it acknowledges.
#[derive(Clone, PartialEq, Eq)]
pub struct PeerParity {
    pub window_length: u32,
    pub tail_length: u32,
    pub repairs: Vec<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetFrame {
    pub sender: usize,
    /// The net's time at the frame's last bit, in 128ths of a second, modulo 2^16.
    pub time: u16,
    pub path: Path,
    /// The sender is the parent of a station that needs messages.
    pub is_feeding: bool,
    /// The sender has a budget, which may delay its answers.
    pub has_budget: bool,
    pub plan: Option<Plan>,
    pub report: Option<Report>,
    /// The sender's parent on this net.
    pub session: Option<(usize, SessionState)>,
    pub replies: Vec<(usize, Reply)>,
    /// Each child that enters the sender's catch-up stream, with the position, or that has left it.
    pub catch_up_notices: Vec<(usize, Option<u32>)>,
    /// Of the stream to the parent or of that to all children.
    pub segment: Option<(Direction, Segment)>,
    pub catch_up_segment: Option<Segment>,
    /// The state of the sender's end of its parent's catch-up stream.
    pub catch_up_acknowledgement: Option<Acknowledgement>,
    /// Source symbols that another child of the sender's parent has sent to that parent.
    pub forwarded: Option<(usize, Segment)>,
    pub peer_parity: Option<PeerParity>,
    /// From a station that asks to join: how long its budget may keep it silent, if that exceeds a heartbeat.
    pub budget_interval_s: Option<u32>,
    pub mode_state: Option<ModeState>,
}

pub(super) fn write_option<T>(value: Option<T>, writer: &mut BitWriter, write: impl FnOnce(T, &mut BitWriter)) {
    writer.write_flag(value.is_some());
    if let Some(value) = value {
        write(value, writer);
    }
}

pub(super) fn read_option<T>(
    reader: &mut BitReader,
    read: impl FnOnce(&mut BitReader) -> DecodeResult<T>,
) -> DecodeResult<Option<T>> {
    reader.read_flag()?.then(|| read(reader)).transpose()
}

fn read_list<T>(
    reader: &mut BitReader,
    mut read: impl FnMut(&mut BitReader) -> DecodeResult<T>,
) -> DecodeResult<Vec<T>> {
    (0..check_below("list length", reader.read_golomb(0)?, MAX_LIST_LENGTH)?).map(|_| read(reader)).collect()
}

fn read_class(reader: &mut BitReader) -> DecodeResult<u8> {
    Ok(check_below("demand class", reader.read_golomb(0)?, usize::from(MAX_DEMAND_CLASS) + 1)? as u8)
}

fn read_symbol_count(reader: &mut BitReader, order: u32) -> DecodeResult<u32> {
    check_below("symbol count", reader.read_golomb(order)?, 2 * MAX_WINDOW_SYMBOLS)
}

impl Acknowledgement {
    fn encode(self, writer: &mut BitWriter) {
        writer.write_bits(self.next, 32);
        if writer.write_flag(self.span > 0) {
            writer.write_golomb(self.span, 6);
            writer.write_golomb(self.deficit, 5);
        }
    }

    fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let next = reader.read_bits(32)?;
        let counts = read_option(reader, |reader| Ok((read_symbol_count(reader, 6)?, read_symbol_count(reader, 5)?)))?;
        let (span, deficit) = counts.filter(|&(span, _)| span > 0).unwrap_or_default();
        Ok(Self { next, span, deficit })
    }
}

impl Plan {
    fn encode(&self, writer: &mut BitWriter) {
        write_option(self.relay, writer, |relay, writer| {
            writer.write_golomb(relay.hop_count - 1, 0);
            writer.write_golomb(relay.age_s, 5);
        });
        writer.write_golomb(self.phase, 6);
        writer.write_golomb(self.burst_length, 6);
        writer.write_flag(self.is_ahead);
        write_option(self.extra_bursts, writer, |(count, length), writer| {
            writer.write_bounded((count - 1).into(), MAX_EXTRA_BURSTS.into());
            writer.write_golomb(length, 5);
        });
        writer.write_flag(self.is_starting);
        writer.write_flag(self.is_repeating);
        write_option(self.successor, writer, |successor, writer| {
            writer.write_bounded(successor.station as u32, self.classes.len() as u32);
            writer.write_flag(successor.is_due);
        });
        self.classes.iter().for_each(|&class| writer.write_golomb(class.into(), 0));
        write_option(Some(self.order).filter(|&order| order != 0), writer, |order, writer| writer.write_bits(order, 8));
        for stations in [self.hidden_stations, self.skipped_stations] {
            write_option(Some(stations).filter(|&stations| stations != 0), writer, |stations, writer| {
                writer.write_bits(stations, self.classes.len() as u32)
            });
        }
    }

    fn decode(reader: &mut BitReader, station_count: u32) -> DecodeResult<Self> {
        let read_relay = |reader: &mut BitReader| {
            let hop_count = check_below("hop count", reader.read_golomb(0)?, MAX_LIST_LENGTH)? + 1;
            Ok(PlanRelay { hop_count, age_s: reader.read_golomb(5)? })
        };
        let (relay, phase, burst_length) =
            (read_option(reader, read_relay)?, reader.read_golomb(6)?, reader.read_golomb(6)?);
        let read_successor = |reader: &mut BitReader| {
            Ok(Successor { station: reader.read_bounded(station_count)? as usize, is_due: reader.read_flag()? })
        };
        Ok(Self {
            relay,
            phase,
            burst_length,
            is_ahead: reader.read_flag()?,
            extra_bursts: read_option(reader, |reader| {
                Ok((reader.read_bounded(MAX_EXTRA_BURSTS.into())? as u8 + 1, reader.read_golomb(5)?))
            })?,
            is_starting: reader.read_flag()?,
            is_repeating: reader.read_flag()?,
            successor: read_option(reader, read_successor)?,
            classes: (0..station_count).map(|_| read_class(reader)).collect::<DecodeResult<_>>()?,
            order: read_option(reader, |reader| reader.read_bits(8))?.unwrap_or(0) as u8,
            hidden_stations: read_option(reader, |reader| reader.read_bits(station_count))?.unwrap_or(0),
            skipped_stations: read_option(reader, |reader| reader.read_bits(station_count))?.unwrap_or(0),
            modes: CycleModes::default(),
        })
    }
}

impl Report {
    fn encode(&self, writer: &mut BitWriter, station_count: u32) {
        writer.write_flag(self.is_orphan);
        write_option(self.source, writer, |source, writer| writer.write_bounded(source as u32, station_count));
        writer.write_golomb(self.demand_class.into(), 0);
        writer.write_bits(self.heard_stations, station_count);
        writer.write_golomb(self.relayed_demands.len() as u32, 0);
        for &(station, class) in &self.relayed_demands {
            writer.write_bounded(station as u32, station_count);
            writer.write_golomb(class.into(), 0);
        }
    }

    fn decode(reader: &mut BitReader, station_count: u32) -> DecodeResult<Self> {
        let read_station = |reader: &mut BitReader| Ok(reader.read_bounded(station_count)? as usize);
        Ok(Self {
            is_orphan: reader.read_flag()?,
            source: read_option(reader, read_station)?,
            demand_class: read_class(reader)?,
            heard_stations: reader.read_bits(station_count)?,
            relayed_demands: read_list(reader, |reader| Ok((read_station(reader)?, read_class(reader)?)))?,
        })
    }
}

impl Reply {
    fn encode(self, writer: &mut BitWriter) {
        match self {
            Self::Acknowledge(acknowledgement) => {
                writer.write_unary(0);
                acknowledgement.encode(writer);
            }
            Self::Accept(acknowledgement, start) => {
                writer.write_unary(1);
                acknowledgement.encode(writer);
                writer.write_bits(start, 32);
            }
            Self::Reject => writer.write_unary(2),
            Self::Unheard(acknowledgement) => {
                writer.write_unary(3);
                acknowledgement.encode(writer);
            }
        }
    }

    fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        Ok(match reader.read_unary(4)? {
            0 => Self::Acknowledge(Acknowledgement::decode(reader)?),
            1 => Self::Accept(Acknowledgement::decode(reader)?, reader.read_bits(32)?),
            2 => Self::Reject,
            _ => Self::Unheard(Acknowledgement::decode(reader)?),
        })
    }
}

/// Leaves out the symbols, which hold users' text.
impl fmt::Debug for Segment {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { end, source_offset, source, window_length, repairs } = self;
        let (source_count, repair_count) = (source.len(), repairs.len());
        write!(
            formatter,
            "end={end} source={source_count} offset={source_offset} repairs={repair_count}/{window_length}"
        )
    }
}

impl fmt::Debug for PeerParity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "repairs={}/{}+{}", self.repairs.len(), self.window_length, self.tail_length)
    }
}

impl PeerParity {
    fn encode(&self, writer: &mut BitWriter) {
        writer.write_golomb(self.repairs.len() as u32, 4);
        writer.write_golomb(self.window_length, 8);
        write_option(Some(self.tail_length).filter(|&length| length > 0), writer, |length, writer| {
            writer.write_golomb(length, 6)
        });
        self.repairs.iter().for_each(|&symbol| writer.write_bits(symbol, 32));
    }

    fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let (repair_count, window_length) = (read_symbol_count(reader, 4)?, read_symbol_count(reader, 8)?);
        let tail_length = read_option(reader, |reader| read_symbol_count(reader, 6))?.unwrap_or(0);
        Ok(Self { window_length, tail_length, repairs: read_symbols(reader, repair_count)? })
    }
}

fn read_symbols(reader: &mut BitReader, count: u32) -> DecodeResult<Vec<u32>> {
    (0..count).map(|_| reader.read_bits(32)).collect()
}

impl Segment {
    /// Returns an upper bound on the bits that a segment adds to a frame besides its symbols, if it has at most `symbol_count`
    /// of those and `unacknowledged_count` precede it.
    pub fn count_max_header_bits(symbol_count: usize, unacknowledged_count: usize) -> usize {
        let window_length = (unacknowledged_count + symbol_count) as u32;
        let segment = Self { source_offset: unacknowledged_count as u32, window_length, ..Self::default() };
        let mut writer = BitWriter::default();
        segment.encode_header([symbol_count; 2], &mut writer);
        writer.get_bit_count() + 1
    }

    fn encode_header(&self, [source_count, repair_count]: [usize; 2], writer: &mut BitWriter) {
        writer.write_bits(self.end, 32);
        writer.write_golomb(source_count as u32, 3);
        write_option(Some(self.source_offset).filter(|&offset| offset > 0), writer, |offset, writer| {
            writer.write_golomb(offset, 6)
        });
        write_option(Some(repair_count).filter(|&count| count > 0), writer, |count, writer| {
            writer.write_golomb(count as u32, 4);
            writer.write_golomb(self.window_length, 8);
        });
    }

    fn encode(&self, writer: &mut BitWriter) {
        self.encode_header([self.source.len(), self.repairs.len()], writer);
        self.source.iter().chain(&self.repairs).for_each(|&symbol| writer.write_bits(symbol, 32));
    }

    fn decode(reader: &mut BitReader) -> DecodeResult<Self> {
        let (end, source_count) = (reader.read_bits(32)?, read_symbol_count(reader, 3)?);
        let source_offset = read_option(reader, |reader| read_symbol_count(reader, 6))?.unwrap_or(0);
        let counts = read_option(reader, |reader| Ok((read_symbol_count(reader, 4)?, read_symbol_count(reader, 8)?)))?;
        let (repair_count, window_length) = counts.unwrap_or_default();
        Ok(Self {
            end,
            source_offset,
            source: read_symbols(reader, source_count)?,
            window_length,
            repairs: read_symbols(reader, repair_count)?,
        })
    }
}

impl NetFrame {
    /// Returns a frame without optional fields.
    pub fn new(sender: usize, time: u16, path: Path) -> Self {
        Self {
            sender,
            time,
            path,
            is_feeding: false,
            has_budget: false,
            plan: None,
            report: None,
            session: None,
            replies: Vec::new(),
            catch_up_notices: Vec::new(),
            segment: None,
            catch_up_segment: None,
            catch_up_acknowledgement: None,
            forwarded: None,
            peer_parity: None,
            budget_interval_s: None,
            mode_state: None,
        }
    }

    pub fn encode(&self, station_count: usize) -> BitWriter {
        let (mut writer, station_count) = (BitWriter::default(), station_count as u32);
        writer.write_bounded(self.sender as u32, station_count);
        writer.write_bits(self.time, 16);
        self.path.encode(&mut writer);
        writer.write_flag(self.is_feeding);
        writer.write_flag(self.has_budget);
        write_option(self.plan.as_ref(), &mut writer, Plan::encode);
        write_option(self.report.as_ref(), &mut writer, |report, writer| report.encode(writer, station_count));
        write_option(self.session, &mut writer, |(parent, state), writer| {
            writer.write_bounded(parent as u32, station_count);
            writer.write_flag(matches!(state, SessionState::Joining(_)));
            match state {
                SessionState::Joining(start) => writer.write_bits(start, 32),
                SessionState::Joined(acknowledgement) => acknowledgement.encode(writer),
            }
        });
        writer.write_golomb(self.replies.len() as u32, 0);
        for &(child, reply) in &self.replies {
            writer.write_bounded(child as u32, station_count);
            reply.encode(&mut writer);
        }
        writer.write_golomb(self.catch_up_notices.len() as u32, 0);
        for &(child, entry) in &self.catch_up_notices {
            writer.write_bounded(child as u32, station_count);
            write_option(entry, &mut writer, |entry, writer| writer.write_bits(entry, 32));
        }
        write_option(self.segment.as_ref(), &mut writer, |(direction, segment), writer| {
            writer.write_flag(*direction == Direction::Down);
            segment.encode(writer);
        });
        write_option(self.catch_up_segment.as_ref(), &mut writer, Segment::encode);
        if matches!(self.session, Some((_, SessionState::Joined(_)))) {
            write_option(self.catch_up_acknowledgement, &mut writer, Acknowledgement::encode);
            write_option(self.forwarded.as_ref(), &mut writer, |(station, segment), writer| {
                writer.write_bounded(*station as u32, station_count);
                segment.encode(writer);
            });
            write_option(self.peer_parity.as_ref(), &mut writer, PeerParity::encode);
        } else if self.session.is_some() {
            write_option(self.budget_interval_s, &mut writer, |interval_s, writer| writer.write_golomb(interval_s, 8));
        }
        self.encode_modes(&mut writer);
        writer
    }

    /// Ignores the padding after the frame.
    pub fn decode(reader: &mut BitReader, station_count: usize) -> DecodeResult<Self> {
        let station_count = station_count as u32;
        let read_station = |reader: &mut BitReader| Ok(reader.read_bounded(station_count)? as usize);
        let read_state = |reader: &mut BitReader| match reader.read_flag()? {
            true => Ok(SessionState::Joining(reader.read_bits(32)?)),
            false => Ok(SessionState::Joined(Acknowledgement::decode(reader)?)),
        };
        let read_direction =
            |reader: &mut BitReader| Ok(if reader.read_flag()? { Direction::Down } else { Direction::Up });
        let mut frame = Self {
            sender: read_station(reader)?,
            time: reader.read_bits(16)? as u16,
            path: Path::decode(reader)?,
            is_feeding: reader.read_flag()?,
            has_budget: reader.read_flag()?,
            plan: read_option(reader, |reader| Plan::decode(reader, station_count))?,
            report: read_option(reader, |reader| Report::decode(reader, station_count))?,
            session: read_option(reader, |reader| Ok((read_station(reader)?, read_state(reader)?)))?,
            replies: read_list(reader, |reader| Ok((read_station(reader)?, Reply::decode(reader)?)))?,
            catch_up_notices: read_list(reader, |reader| {
                Ok((read_station(reader)?, read_option(reader, |reader| reader.read_bits(32))?))
            })?,
            segment: read_option(reader, |reader| Ok((read_direction(reader)?, Segment::decode(reader)?)))?,
            catch_up_segment: read_option(reader, Segment::decode)?,
            catch_up_acknowledgement: None,
            forwarded: None,
            peer_parity: None,
            budget_interval_s: None,
            mode_state: None,
        };
        match frame.session {
            Some((_, SessionState::Joined(_))) => {
                frame.catch_up_acknowledgement = read_option(reader, Acknowledgement::decode)?;
                frame.forwarded = read_option(reader, |reader| Ok((read_station(reader)?, Segment::decode(reader)?)))?;
                frame.peer_parity = read_option(reader, PeerParity::decode)?;
            }
            Some(_) => frame.budget_interval_s = read_option(reader, |reader| reader.read_golomb(8))?,
            None => {}
        }
        frame.decode_modes(reader)?;
        Ok(frame)
    }
}
