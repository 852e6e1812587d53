//! Keeps the frontier of a parent's stream, and names the positions that a child lacks.

use super::Outgoing;
use crate::broadcast::frontier::{Frontier, Position};
use crate::broadcast::tuning::HEADER_RATE_SHARE;
use crate::log::LogIndex;
use crate::message::LogId;
use crate::replication::View;
use crate::wire::net_item::NetItem;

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
        self.checkpoint_stations = 0;
    }

    /// Queues a checkpoint for `station`, after the logs that have changed since `clock`, or else the last `min_count` that have
    /// changed. Returns their number.
    pub fn queue_names(&mut self, station: usize, clock: u32, min_count: usize) -> usize {
        let mut positions = self.frontier.list_positions();
        positions.retain(|(log, _)| !self.frontier.named_logs.contains(log));
        let first = positions.partition_point(|(_, position)| position.stamp <= clock);
        let changed = &positions[first.min(positions.len().saturating_sub(min_count))..];
        self.unnamed_logs.extend(changed.iter().rev().map(|&(log, _)| log));
        self.checkpoint_stations |= 1 << station;
        changed.len()
    }

    /// Writes the next position that a child lacks, or the checkpoint after the last. Returns `false` if neither waits.
    pub(super) fn write_next_position(&mut self, view: &View) -> bool {
        if let Some(id) = self.unnamed_logs.shift_remove_index(0) {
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
            return true;
        }
        let stations = std::mem::take(&mut self.checkpoint_stations);
        if stations != 0 {
            let (clock, digest) = (self.frontier.get_clock(), self.frontier.compute_digest());
            self.writer.write_item(&NetItem::Checkpoint { stations, clock, digest });
        }
        stations != 0
    }

    fn write_position(&mut self, view: &View, log: LogIndex, end: u32, is_closed: bool) {
        let (log, descriptor) = (view.logs[log].id, view.logs[log].get_descriptor());
        self.writer.write_item(&NetItem::Position { log, descriptor, end, is_closed, stamp_distance: 0 });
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
