//! The last message of each origin in a set of a room's messages.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use thicket_base::message::{LogId, Message, MessageId, RANK_CLOCK_SHIFT, RANK_ORIGIN_SHIFT, ServerId};
use thicket_base::storage::Store;

/// The frontier of this many origins fits in a record.
pub(super) const MAX_FRONTIER_ORIGINS: usize = 200;
const MAX_RANK_SEQUENCE: u32 = (1 << RANK_ORIGIN_SHIFT) - 1;

/// Compares two messages of one origin like [`SendOrder::compare_message`](thicket_base::storage::SendOrder::compare_message).
pub type CompareMessages<'a> = &'a mut dyn FnMut(&mut Store, MessageId, MessageId) -> Ordering;

/// An origin's last message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Position {
    /// The highest of the origin's messages in the set. After a disk loss, the last one can have a lower clock.
    clock: u32,
    sequence: u32,
    /// `None` in a frontier of 0.3.0.
    incarnation: Option<[u8; 4]>,
}

impl Position {
    pub(super) fn get_rank(self, origin: ServerId) -> u64 {
        get_first_rank(self.clock)
            | u64::from(origin.0) << RANK_ORIGIN_SHIFT
            | u64::from(self.sequence.min(MAX_RANK_SEQUENCE))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Frontier {
    pub positions: BTreeMap<ServerId, Position>,
    /// The set also has every message whose [rank](Message::get_rank) is below this.
    pub floor_rank: u64,
}

impl Frontier {
    pub fn from_floor(floor_rank: u64) -> Self {
        Self { floor_rank, ..Self::default() }
    }

    /// `ranks` has the highest rank of each origin, as 0.3.0 has encoded a frontier.
    pub fn from_ranks(ranks: &[u64]) -> Self {
        let convert_rank = |&rank: &u64| {
            let position =
                Position { clock: get_clock(rank), sequence: rank as u32 & MAX_RANK_SEQUENCE, incarnation: None };
            (ServerId((rank >> RANK_ORIGIN_SHIFT) as u16), position)
        };
        Self { positions: ranks.iter().map(convert_rank).collect(), floor_rank: 0 }
    }

    /// Returns the lowest rank of a message of `origin` outside the set, unless that origin has lost its disk.
    pub fn get_end_rank(&self, origin: ServerId) -> u64 {
        self.positions.get(&origin).map_or(0, |position| position.get_rank(origin) + 1).max(self.floor_rank)
    }

    pub fn find_last_id(&self, origin: ServerId) -> Option<MessageId> {
        let &Position { sequence, incarnation, .. } = self.positions.get(&origin)?;
        Some(MessageId { log: LogId { origin, incarnation: u32::from_be_bytes(incarnation?) }, sequence })
    }

    /// Returns a rank with the highest clock in the set.
    pub fn get_last_rank(&self) -> u64 {
        self.positions.iter().map(|(&origin, position)| position.get_rank(origin)).max().unwrap_or(0)
    }

    /// Returns whether the set has `message`. The origin's send order decides where it is known, and otherwise the rank.
    pub fn contains(&self, store: &mut Store, message: &Message, compare_messages: CompareMessages) -> bool {
        let origin = message.id.log.origin;
        let Some(position) = self.positions.get(&origin).filter(|_| message.get_rank() >= self.floor_rank) else {
            return message.get_rank() < self.floor_rank;
        };
        match self.find_last_id(origin).map(|last| compare_messages(store, message.id, last)) {
            Some(Ordering::Equal) => message.room_clock <= position.clock,
            Some(ordering) => ordering.is_lt(),
            None => message.get_rank() <= position.get_rank(origin),
        }
    }

    /// Adds `message`, and returns its origin's position if that has changed. `is_last` is whether the message is known to follow
    /// the others of its origin.
    pub fn insert_message(&mut self, message: &Message, is_last: bool) -> Option<Position> {
        let (MessageId { log, sequence }, previous) = (message.id, self.positions.get(&message.id.log.origin).copied());
        let position =
            Position { clock: message.room_clock, sequence, incarnation: Some(log.incarnation.to_be_bytes()) };
        let position = match previous {
            Some(previous) if is_last => Position { clock: position.clock.max(previous.clock), ..position },
            _ => previous.map_or(position, |previous| previous.max(position)),
        };
        (self.positions.insert(log.origin, position) != Some(position)).then_some(position)
    }

    pub fn merge(&mut self, other: &Self) {
        self.floor_rank = self.floor_rank.max(other.floor_rank);
        for (&origin, &position) in &other.positions {
            let known = self.positions.entry(origin).or_insert(position);
            *known = position.max(*known);
        }
    }

    /// Keeps the positions of the `origin_count` origins with the highest ranks, and raises the floor above the others.
    pub fn truncate(&mut self, origin_count: usize) {
        let mut ranks = Vec::from_iter(self.positions.iter().map(|(&origin, position)| position.get_rank(origin)));
        ranks.sort();
        self.floor_rank = self.floor_rank.max(ranks.iter().rev().nth(origin_count).map_or(0, |rank| rank + 1));
        self.positions.retain(|&origin, position| position.get_rank(origin) >= self.floor_rank);
    }
}

pub(super) fn get_clock(rank: u64) -> u32 {
    (rank >> RANK_CLOCK_SHIFT) as u32
}

/// Returns a rank below those of all messages with `clock`, and above those with a lower one.
pub(super) fn get_first_rank(clock: u32) -> u64 {
    u64::from(clock) << RANK_CLOCK_SHIFT
}
