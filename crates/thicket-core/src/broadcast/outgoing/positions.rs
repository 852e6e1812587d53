//! Keeps the frontier of a parent's stream, tells a child the positions that it lacks, and uses the catalog that both then have.

use std::collections::{BTreeMap, BTreeSet};

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;

use super::Outgoing;
use crate::broadcast::catalog::Catalogs;
use crate::broadcast::frontier::{Frontier, Position};
use crate::broadcast::tuning::{HEADER_RATE_SHARE, TYPICAL_ITEM_BITS, TYPICAL_LISTED_BITS};
use crate::log::LogIndex;
use crate::message::LogId;
use crate::net::list_stations;
use crate::replication::View;
use crate::wire::net_item::NetItem;
use crate::wire::net_lists::MAX_LIST_LENGTH;

/// What the children still need for their frontiers to equal this stream's, and what they have confirmed.
#[derive(Default)]
pub struct Checkpoints {
    /// The logs whose position a child lacks: those that need a name, and the others with the lowest clock of a child that lacks it.
    unnamed_logs: IndexSet<LogId, FxBuildHasher>,
    changed_logs: BTreeMap<LogId, u32>,
    /// The bit set of the children that get a checkpoint after the last of them.
    due_stations: u32,
    /// The clock of the stream's first checkpoint. No child has a lower one from this stream.
    pub first_clock: Option<u32>,
    pub catalogs: Catalogs,
    /// For each child that may lack the next catalog: the number of the first checkpoint that it can confirm.
    unconfirmed_stations: BTreeMap<usize, u32>,
    /// The number of symbols up to the end of the last checkpoint, and the bit set of the children that have acknowledged those.
    symbol_count: u64,
    acknowledged_stations: u32,
}

impl Checkpoints {
    fn get_next_number(&self) -> u32 {
        self.catalogs.get_latest().map_or(0, |catalog| catalog.number + 1)
    }

    /// Call it when the frontier of `station` may differ from this stream's.
    pub fn await_confirmation(&mut self, station: usize) {
        self.unconfirmed_stations.insert(station, self.get_next_number());
    }

    /// `station` has the catalog of the checkpoint with `number`, or has left if that is `u32::MAX`.
    pub fn record_confirmation(&mut self, station: usize, number: u32) {
        self.unconfirmed_stations.retain(|&other, first_number| other != station || number < *first_number);
    }

    pub fn get_unconfirmed_stations(&self) -> u32 {
        self.unconfirmed_stations.keys().fold(0, |stations, station| stations | 1 << station)
    }

    pub fn record_acknowledgement(&mut self, station: usize, symbol_count: u64) {
        self.acknowledged_stations |= u32::from(symbol_count >= self.symbol_count) << station;
    }

    pub(super) fn count_waiting_bits(&self) -> usize {
        (self.unnamed_logs.len() + usize::from(self.due_stations != 0)) * TYPICAL_ITEM_BITS
            + self.changed_logs.len() * TYPICAL_LISTED_BITS
    }
}

impl Outgoing {
    /// Returns a stream to children that continues `frontier`, on a net of `net_bps`.
    pub fn from_frontier(frontier: Frontier, net_bps: f64) -> Self {
        Self { frontier, is_shared: true, header_bps: HEADER_RATE_SHARE * net_bps, ..Self::default() }
    }

    pub fn get_frontier(&self) -> &Frontier {
        &self.frontier
    }

    pub fn get_frontier_mut(&mut self) -> &mut Frontier {
        &mut self.frontier
    }

    /// Skips what the receivers of another stream have had. The caller then sends each child a checkpoint, and reviews all logs.
    pub fn merge_positions(&mut self, view: &View, positions: Vec<(LogId, Position)>, clock: u32) {
        for id in self.frontier.merge_positions(positions, clock) {
            let is_behind = |log: &LogIndex| {
                self.live.get(log).is_some_and(|live| live.sent_end < self.frontier.get_position(id).end)
            };
            view.logs.find_log(id).filter(is_behind).into_iter().for_each(|log| self.stop_live(log));
        }
        self.checkpoints.due_stations = 0;
    }

    /// Queues a checkpoint for `station`, after the positions that have changed since `clock`, in their short form where possible.
    pub fn queue_changes(&mut self, station: usize, clock: u32) {
        for (log, _) in self.frontier.list_positions().into_iter().filter(|(_, position)| position.stamp > clock) {
            let min_clock = self.checkpoints.changed_logs.entry(log).or_insert(clock);
            *min_clock = clock.min(*min_clock);
        }
        self.checkpoints.due_stations |= 1 << station;
    }

    /// The same with names, of at least the last `min_count` logs that have changed. Returns their number.
    pub fn queue_names(&mut self, station: usize, clock: u32, min_count: usize) -> usize {
        let mut positions = self.frontier.list_positions();
        positions.retain(|(log, _)| !self.frontier.named_logs.contains(log));
        let first = positions.partition_point(|(_, position)| position.stamp <= clock);
        let changed = &positions[first.min(positions.len().saturating_sub(min_count))..];
        self.checkpoints.unnamed_logs.extend(changed.iter().rev().map(|&(log, _)| log));
        self.checkpoints.due_stations |= 1 << station;
        changed.len()
    }

    /// Writes the next positions that a child lacks, or the checkpoint after the last. Returns `false` if neither waits.
    pub(super) fn write_next_position(&mut self, view: &View) -> bool {
        if !self.checkpoints.changed_logs.is_empty() {
            self.write_changes();
        } else if let Some(id) = self.checkpoints.unnamed_logs.shift_remove_index(0) {
            self.name_position(view, id);
        } else if self.checkpoints.due_stations != 0 {
            self.write_checkpoint();
        } else {
            return false;
        }
        true
    }

    fn write_changes(&mut self) {
        let mut changes = BTreeSet::new();
        while changes.len() < MAX_LIST_LENGTH
            && let Some((log, clock)) = self.checkpoints.changed_logs.pop_first()
        {
            match self.frontier.describe_change(log, clock) {
                _ if self.frontier.named_logs.contains(&log) => {}
                Some(change) => changes.extend([change]),
                None => self.checkpoints.unnamed_logs.extend([log]),
            }
        }
        if !changes.is_empty() {
            self.writer.write_item(&NetItem::Changes { stations: self.checkpoints.due_stations, changes });
        }
    }

    fn name_position(&mut self, view: &View, id: LogId) {
        let position = self.frontier.get_position(id);
        match view.logs.find_log(id) {
            _ if self.frontier.named_logs.contains(&id) => {}
            Some(log)
                if position.is_open() && self.live.get(&log).is_some_and(|live| live.sent_end == position.end) =>
            {
                self.writer.forget_announcement(id);
                self.announce_log(view, log);
            }
            Some(log) => self.write_position(view, log, position.end, position.is_closed),
            None => {}
        }
    }

    fn write_checkpoint(&mut self) {
        let (stations, number) =
            (std::mem::take(&mut self.checkpoints.due_stations), self.checkpoints.get_next_number());
        let (clock, digest) = (self.frontier.get_clock(), self.frontier.compute_digest());
        self.writer.write_item(&NetItem::Checkpoint { stations, number, clock, digest });
        self.checkpoints.first_clock.get_or_insert(clock);
        self.checkpoints.catalogs.add_catalog(self.frontier.build_catalog(number));
        (self.checkpoints.symbol_count, self.checkpoints.acknowledged_stations) = (self.count_written_symbols(), 0);
    }

    /// Writes the last catalog to the stream that is being written, once all its receivers are sure to have that when they read it.
    pub(super) fn write_due_catalog(&mut self) {
        let Checkpoints { catalogs, unconfirmed_stations, acknowledged_stations, .. } = &self.checkpoints;
        let is_known = match self.bulk.is_writing {
            true => list_stations(self.bulk.receivers).all(|station| {
                !unconfirmed_stations.contains_key(&station) && acknowledged_stations >> station & 1 == 1
            }),
            false => unconfirmed_stations.is_empty(),
        };
        if let Some(catalog) = catalogs.get_latest().filter(|catalog| is_known && !catalog.logs.is_empty())
            && self.writer.get_catalog_number() != Some(catalog.number)
        {
            self.writer.write_catalog(catalog);
        }
    }

    fn write_position(&mut self, view: &View, log: LogIndex, end: u32, is_closed: bool) {
        let (log, descriptor) = (view.logs[log].id, view.logs[log].get_descriptor());
        let item = match self.writer.find_answered_log(log, end).filter(|_| is_closed) {
            Some(index) => NetItem::Closed(index),
            None => NetItem::Position { log, descriptor, end, is_closed, stamp_distance: 0 },
        };
        self.writer.write_item(&item);
        self.frontier.record_name(log, end, is_closed);
    }

    /// Takes `log` out of the digest if it is settled, and all of it has been answered.
    pub(super) fn close_position(&mut self, view: &View, log: LogIndex) {
        let (id, end) = (view.logs[log].id, view.logs[log].state.known_end);
        if view.logs[log].is_settled()
            && self.frontier.get_position(id).is_open()
            && self.live.get(&log).is_some_and(|live| live.get_pending().count_below(end) == 0)
        {
            self.write_position(view, log, end, true);
        }
    }
}
