//! The optional records of `health`.

use std::collections::{BTreeMap, BTreeSet};

use super::bits::{BitReader, BitWriter, DecodeResult, check_below};
use super::fields::{
    get_server_list_order, read_room, read_server, read_server_distances, read_servers, write_room, write_server,
    write_server_distances, write_servers,
};
use crate::federation::MAX_TREE_COUNT;
use crate::message::{Message, Payload, Priority, RoomId, ServerId};
use crate::status::Lag;

const UNREACHABLE_KIND: u32 = 0;
const UNREACHABLE_CHANGES_KIND: u32 = 4;
/// A list of at least this many unreachable servers states the order of its code, since that of `servers` suits only 300 servers.
const MIN_ORDERED_LIST_LENGTH: u32 = 8;
const LIST_ORDER_BITS: u32 = 4;
const LAG_KIND: u32 = 1;
const LAG_ORDER: u32 = 8;
const BACKLOG_KIND: u32 = 5;
const BACKLOG_ORDER: u32 = 4;
const DELAYS_KIND: u32 = 10;
const SILENCE_KIND: u32 = 11;
const SILENCE_ORDER: u32 = 3;
/// More destinations in one tree are replaced by [`Destination::All`], which bounds the size and the number of reports.
const MAX_DESTINATION_COUNT: usize = 8;

/// The sequence numbers that wait for a node as catch-up, at the reporting supplier or before it.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Backlog {
    /// Those of which the node has not been told that they exist.
    pub unannounced_count: u32,
    /// All of them, for each tree in which the node has children to tell. No count is 0.
    pub tree_counts: BTreeMap<usize, u32>,
}

impl Backlog {
    /// Adds `count` numbers of `tree`, which matter to the node's children if `is_relayed`.
    pub fn add_tree_count(&mut self, tree: usize, count: u32, unannounced_count: u32, is_relayed: bool) {
        let add_count = |sum: &mut u32, count: u32| *sum = sum.saturating_add(count).min(Lag::MAX_VALUE);
        add_count(&mut self.unannounced_count, unannounced_count);
        if is_relayed && count > 0 {
            add_count(self.tree_counts.entry(tree).or_default(), count);
        }
    }

    /// Adds each count of `other`, after applying `convert_count` to it.
    pub fn add_counts(&mut self, other: &Self, convert_count: impl Fn(u32) -> u32) {
        self.add_tree_count(0, 0, convert_count(other.unannounced_count), false);
        other.tree_counts.iter().for_each(|(&tree, &count)| self.add_tree_count(tree, convert_count(count), 0, true));
    }

    pub fn count_total(&self) -> u64 {
        self.tree_counts.values().chain([&self.unannounced_count]).map(|&count| u64::from(count)).sum()
    }

    /// Returns whether any count is higher than in `other`.
    pub fn exceeds(&self, other: &Self) -> bool {
        self.unannounced_count > other.unannounced_count
            || self.tree_counts.iter().any(|(tree, count)| other.tree_counts.get(tree) < Some(count))
    }

    fn write(&self, writer: &mut BitWriter) {
        let tree_end = self.tree_counts.keys().last().map_or(0, |tree| tree + 1);
        writer.write_golomb(self.unannounced_count, BACKLOG_ORDER);
        writer.write_golomb(tree_end as u32, 0);
        (0..tree_end).for_each(|tree| writer.write_golomb(self.tree_counts.get(&tree).copied().unwrap_or(0), 0));
    }

    fn read(reader: &mut BitReader) -> DecodeResult<Self> {
        let mut backlog = Self { unannounced_count: reader.read_golomb(BACKLOG_ORDER)?, ..Self::default() };
        let tree_end = reader.read_golomb(0)?;
        check_below("number of trees in a backlog", tree_end, MAX_TREE_COUNT + 1)?;
        for tree in 0..tree_end as usize {
            backlog.add_tree_count(tree, reader.read_golomb(0)?, 0, true);
        }
        Ok(backlog)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Destination {
    All,
    Room(RoomId),
    Server(ServerId),
}

impl Destination {
    /// Iterates over the recipients of `message`, or else over its room. For an urgent message that is the room's urgent alias,
    /// which servers that follow only those have too.
    pub fn list_for_message(message: &Message) -> impl Iterator<Item = Self> {
        let recipients = &message.addressing.recipients;
        let alias = message.room.get_urgent_alias().filter(|_| message.priority == Priority::Urgent);
        let room =
            Some(alias.unwrap_or(message.room)).filter(|&room| recipients.is_empty() && room != RoomId::FEDERATION);
        recipients.iter().copied().map(Self::Server).chain(room.map(Self::Room))
    }
}

/// The destinations of messages that wait at a relay, for each tree that has any.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Delays(BTreeMap<usize, BTreeSet<Destination>>);

impl Extend<(usize, Destination)> for Delays {
    fn extend<T: IntoIterator<Item = (usize, Destination)>>(&mut self, entries: T) {
        for (tree, destination) in entries {
            let destinations = self.0.entry(tree).or_default();
            destinations.insert(destination);
            if destinations.len() > MAX_DESTINATION_COUNT || destinations.contains(&Destination::All) {
                *destinations = [Destination::All].into();
            }
        }
    }
}

impl Delays {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (usize, Destination)> {
        self.0.iter().flat_map(|(&tree, destinations)| destinations.iter().map(move |&entry| (tree, entry)))
    }

    /// Returns whether `other` adds nothing.
    pub fn covers(&self, other: &Self) -> bool {
        other.iter().all(|(tree, destination)| self.contains(tree, destination))
    }

    pub fn contains(&self, tree: usize, destination: Destination) -> bool {
        self.0.get(&tree).is_some_and(|own| own.contains(&destination) || own.contains(&Destination::All))
    }

    fn write(&self, writer: &mut BitWriter) {
        writer.write_golomb(self.iter().count() as u32, 0);
        for (tree, destination) in self.iter() {
            writer.write_golomb(tree as u32, 0);
            writer.write_flag(destination == Destination::All);
            match destination {
                Destination::All => {}
                Destination::Room(room) => {
                    writer.write_flag(true);
                    write_room(room, writer);
                }
                Destination::Server(server) => {
                    writer.write_flag(false);
                    write_server(server, writer);
                }
            }
        }
    }

    fn read(reader: &mut BitReader) -> DecodeResult<Self> {
        let (mut delays, count) = (Self::default(), reader.read_golomb(0)?);
        check_below("number of delayed destinations", count, MAX_TREE_COUNT * MAX_DESTINATION_COUNT + 1)?;
        for _ in 0..count {
            let tree = check_below("tree of a delayed destination", reader.read_golomb(0)?, MAX_TREE_COUNT)?;
            let destination = if reader.read_flag()? {
                Destination::All
            } else if reader.read_flag()? {
                Destination::Room(read_room(reader)?)
            } else {
                Destination::Server(read_server(reader)?)
            };
            delays.extend([(tree as usize, destination)]);
        }
        Ok(delays)
    }
}

/// Bounds on the age of what the sender has heard over the trees' links on its side, as of each of its frames.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SilenceReport {
    /// For the links from the roots to the sender. It is `None` in a report to a parent.
    pub upstream_minutes: Option<u32>,
    pub all_minutes: u32,
    /// The servers beyond rarely heard links, or `None` if they are too many to list.
    pub rare_servers: Option<BTreeSet<ServerId>>,
}

/// The report of a leaf.
impl Default for SilenceReport {
    fn default() -> Self {
        Self { upstream_minutes: None, all_minutes: 0, rare_servers: Some(BTreeSet::new()) }
    }
}

impl SilenceReport {
    pub const MAX_MINUTES: u32 = 1 << 22;
    pub const MAX_SERVER_COUNT: usize = 32;

    fn write(&self, writer: &mut BitWriter) {
        writer.write_golomb(self.upstream_minutes.map_or(0, |minutes| minutes + 1), SILENCE_ORDER);
        writer.write_golomb(self.all_minutes, SILENCE_ORDER);
        writer.write_flag(self.rare_servers.is_some());
        self.rare_servers.iter().for_each(|servers| write_servers(&Vec::from_iter(servers.iter().copied()), writer));
    }

    fn read(reader: &mut BitReader) -> DecodeResult<Self> {
        let (upstream_code, all_minutes) = (reader.read_golomb(SILENCE_ORDER)?, reader.read_golomb(SILENCE_ORDER)?);
        let upstream_minutes = upstream_code.checked_sub(1);
        check_below(
            "silence in minutes",
            all_minutes.max(upstream_minutes.unwrap_or(0)),
            Self::MAX_MINUTES as usize + 1,
        )?;
        let rare_servers = reader.read_flag()?.then(|| read_servers(reader).map(BTreeSet::from_iter)).transpose()?;
        Ok(Self { upstream_minutes, all_minutes, rare_servers })
    }
}

/// The servers on the sender's side of a link that cannot be reached. Each list is in ascending order.
#[derive(Clone, Debug, PartialEq)]
pub enum UnreachableReport {
    All(Vec<ServerId>),
    /// The servers that have entered or left the list since the session's previous report.
    Changes(Vec<ServerId>),
}

fn write_unreachable_list(servers: &[ServerId], writer: &mut BitWriter) {
    let count = servers.len() as u32;
    let Some(last) = servers.last().filter(|_| count >= MIN_ORDERED_LIST_LENGTH) else {
        return write_servers(servers, writer);
    };
    // The best order is that of about 0.7 times the mean distance.
    let order = (2 * u32::from(last.0) / (3 * count)).max(1).ilog2();
    writer.write_golomb(count, 1);
    writer.write_bits(order, LIST_ORDER_BITS);
    write_server_distances(servers, order, writer);
}

fn read_unreachable_list(reader: &mut BitReader) -> DecodeResult<Vec<ServerId>> {
    let count = reader.read_golomb(1)?;
    let order = if count >= MIN_ORDERED_LIST_LENGTH {
        reader.read_bits(LIST_ORDER_BITS)?
    } else {
        get_server_list_order(count)
    };
    read_server_distances(count, order, reader)
}

/// Each replaces the session's previous record of its kind.
#[derive(Clone, Debug, PartialEq)]
pub enum HealthRecord {
    Unreachable(UnreachableReport),
    /// How far the receiver is behind the sender.
    Lag(Lag),
    Backlog(Backlog),
    Delays(Delays),
    Silence(SilenceReport),
}

impl HealthRecord {
    /// Returns the kind and the body.
    pub fn encode(&self) -> (u32, Payload) {
        let mut writer = BitWriter::default();
        let kind = match self {
            Self::Unreachable(UnreachableReport::All(servers)) => {
                write_unreachable_list(servers, &mut writer);
                UNREACHABLE_KIND
            }
            Self::Unreachable(UnreachableReport::Changes(servers)) => {
                write_unreachable_list(servers, &mut writer);
                UNREACHABLE_CHANGES_KIND
            }
            Self::Lag(lag) => {
                writer.write_golomb(lag.delay_s, LAG_ORDER);
                writer.write_golomb(lag.message_count, LAG_ORDER);
                LAG_KIND
            }
            Self::Backlog(backlog) => {
                backlog.write(&mut writer);
                BACKLOG_KIND
            }
            Self::Delays(delays) => {
                delays.write(&mut writer);
                DELAYS_KIND
            }
            Self::Silence(report) => {
                report.write(&mut writer);
                SILENCE_KIND
            }
        };
        (kind, writer.into_payload())
    }

    /// Returns `None` for an optional record of another kind.
    pub fn decode(kind: u32, body: &Payload) -> DecodeResult<Option<Self>> {
        let mut reader = BitReader::new(body);
        Ok(match kind {
            UNREACHABLE_KIND => Some(Self::Unreachable(UnreachableReport::All(read_unreachable_list(&mut reader)?))),
            UNREACHABLE_CHANGES_KIND => {
                Some(Self::Unreachable(UnreachableReport::Changes(read_unreachable_list(&mut reader)?)))
            }
            LAG_KIND => Some(Self::Lag(Lag {
                delay_s: reader.read_golomb(LAG_ORDER)?,
                message_count: reader.read_golomb(LAG_ORDER)?,
            })),
            BACKLOG_KIND => Some(Self::Backlog(Backlog::read(&mut reader)?)),
            DELAYS_KIND => Some(Self::Delays(Delays::read(&mut reader)?)),
            SILENCE_KIND => Some(Self::Silence(SilenceReport::read(&mut reader)?)),
            _ => None,
        })
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::Xoshiro256PlusPlus;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn delays_are_decoded_and_bounded() {
        let (mut delays, room) = (Delays::default(), RoomId::from_creator(ServerId(3), 77));
        delays.extend([(0, Destination::Room(room)), (0, Destination::Server(ServerId(9)))]);
        delays.extend((0..20).map(|index| (1, Destination::Room(RoomId::from_configured_index(index)))));
        assert_eq!(Vec::from_iter(delays.iter().skip(2)), [(1, Destination::All)]);
        let (kind, body) = HealthRecord::Delays(delays.clone()).encode();
        assert_eq!((kind, HealthRecord::decode(kind, &body)), (10, Ok(Some(HealthRecord::Delays(delays)))));
    }

    #[test]
    fn list_of_unreachable_servers_takes_under_2_bits_a_server_beyond_the_logarithm_of_its_mean_distance() {
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
        for (server_count, distance) in [(60_000, 2000), (3000, 136), (3000, 45), (3000, 2), (300, 1)] {
            let servers = Vec::from_iter((0..server_count).filter(|_| rng.random_ratio(1, distance)).map(ServerId));
            let count = servers.len() as u32;
            let record = HealthRecord::Unreachable(UnreachableReport::Changes(servers));
            let (kind, body) = record.encode();
            let limit_bits = f64::from(count) * ((f64::from(server_count) / f64::from(count)).log2() + 2.0) + 24.0;
            assert!(body.bit_count as f64 <= limit_bits, "count={count} bit_count={}", body.bit_count);
            assert_eq!(HealthRecord::decode(kind, &body), Ok(Some(record)));
        }
    }

    #[test]
    fn records_have_fixed_bytes() {
        let servers = vec![ServerId(2), ServerId(5)];
        for (record, expected_kind, expected_bytes) in [
            (HealthRecord::Unreachable(UnreachableReport::All(servers.clone())), 0, &[0x48, 0x50, 0x80][..]),
            (HealthRecord::Unreachable(UnreachableReport::Changes(servers)), 4, &[0x48, 0x50, 0x80]),
            (
                HealthRecord::Silence(SilenceReport { upstream_minutes: Some(2), all_minutes: 4, rare_servers: None }),
                11,
                &[0xbc, 0x00],
            ),
            (HealthRecord::Lag(Lag { delay_s: 180, message_count: 141 }), 1, &[0xda, 0x63, 0x40]),
            (HealthRecord::Backlog(Backlog { unannounced_count: 5, tree_counts: [(1, 2)].into() }), 5, &[0xab, 0xb0]),
        ] {
            let (kind, body) = record.encode();
            assert_eq!((kind, &body.bytes[..]), (expected_kind, expected_bytes));
            assert_eq!(HealthRecord::decode(kind, &body), Ok(Some(record)));
        }
    }
}
