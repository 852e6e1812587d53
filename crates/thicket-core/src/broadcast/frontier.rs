//! How far the live answers on a net have come in each log. It outlives streams, parents and restarts.
//!
//! A parent and its children apply the same items to their frontiers, so a digest proves that they agree. Each change is stamped with
//! a logical clock, so those who disagree exchange only the logs that have changed since.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::catalog::Catalog;
use crate::log::Logs;
use crate::message::{LogId, NetId, ServerId};
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::wire::net_frame::Direction;
use crate::wire::net_lists::{PositionChange, count_low_bits};

/// The stamp of a change that was applied while the sender's clock was unknown.
const PENDING_STAMP: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Position {
    /// This node knows that the sequence numbers below this exist.
    pub end: u32,
    /// The log is settled. The header of its successor declares its length, so the digest omits it.
    pub is_closed: bool,
    /// The clock at the last change.
    pub stamp: u32,
    /// The clock at the first change. A frontier that has been verified since then has the log, unless that is closed.
    pub first_stamp: u32,
}

impl Position {
    pub fn is_open(self) -> bool {
        self.end > 0 && !self.is_closed
    }

    fn clamp_stamps(self, clock: u32) -> Self {
        Self { stamp: self.stamp.min(clock), first_stamp: self.first_stamp.min(clock), ..self }
    }

    fn compute_hash(self, log: LogId) -> u64 {
        if !self.is_open() {
            return 0;
        }
        let fields = [log.origin.0.into(), log.incarnation, self.end].map(u32::to_be_bytes);
        u64::from_be_bytes(*blake3::hash(fields.as_flattened()).as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

fn get_low_bits(log: LogId, is_closed: bool) -> u32 {
    log.incarnation % (1 << count_low_bits(is_closed))
}

#[derive(Default)]
pub struct Frontier {
    positions: BTreeMap<LogId, Position>,
    /// The changes that the sender has listed. Each may be meant for another log, so they count only once a digest matches.
    proposals: FxHashMap<LogId, Position>,
    /// The number of changes in the history of this frontier, those of earlier parents included.
    clock: u32,
    /// Set from the start of a session until a digest has matched. The clock does not advance meanwhile.
    pub is_unverified: bool,
    /// The logs whose position has been stated in full since the stream's last reset, or since this station has entered it.
    pub named_logs: FxHashSet<LogId>,
    unsaved_logs: FxHashSet<LogId>,
    saved_clock: u32,
}

impl Frontier {
    pub fn get_clock(&self) -> u32 {
        self.clock
    }

    pub fn get_position(&self, log: LogId) -> Position {
        self.positions.get(&log).copied().unwrap_or_default()
    }

    /// Applies an item that states the position of `log`.
    pub fn record_name(&mut self, log: LogId, end: u32, is_closed: bool) {
        self.named_logs.insert(log);
        self.change_position(log, end, is_closed);
    }

    /// Call it when a session with a parent starts.
    pub fn start_session(&mut self) {
        self.named_logs.clear();
        self.proposals.clear();
    }

    /// Applies a live answer that ends at `end`.
    pub fn record_answer(&mut self, log: LogId, end: u32) {
        if end > self.proposals.get(&log).copied().unwrap_or_else(|| self.get_position(log)).end {
            self.change_position(log, end, false);
        }
    }

    fn change_position(&mut self, log: LogId, end: u32, is_closed: bool) {
        self.proposals.remove(&log);
        let previous = self.get_position(log);
        if (previous.end, previous.is_closed) != (end, is_closed) {
            self.clock = self.clock.saturating_add(u32::from(!self.is_unverified));
            let stamp = if self.is_unverified { PENDING_STAMP } else { self.clock };
            let first_stamp = if previous.is_open() { previous.first_stamp } else { stamp };
            self.insert_position(log, Position { end, is_closed, stamp, first_stamp });
        }
    }

    fn insert_position(&mut self, log: LogId, position: Position) {
        self.positions.insert(log, position);
        self.unsaved_logs.insert(log);
    }

    fn list_origin_positions(&self, origin: ServerId) -> impl Iterator<Item = (LogId, Position)> {
        let logs = LogId { origin, incarnation: 0 }..=LogId { origin, incarnation: u32::MAX };
        self.positions.range(logs).map(|(&log, &position)| (log, position))
    }

    /// Returns the position of `log` in its short form, unless a frontier at `clock` lacks the log or could confuse it.
    pub fn describe_change(&self, log: LogId, clock: u32) -> Option<PositionChange> {
        let may_be_open = |position: Position| position.is_open() || position.stamp > clock;
        let others =
            self.list_origin_positions(log.origin).filter(|&(other, position)| other != log && may_be_open(position));
        let Position { end, is_closed, first_stamp, .. } = self.get_position(log);
        let other_bits = Vec::from_iter(others.map(|(other, _)| get_low_bits(other, is_closed)));
        let own_bits = get_low_bits(log, is_closed);
        let low_bits = (is_closed || !other_bits.is_empty()).then_some(own_bits);
        (first_stamp <= clock && !other_bits.contains(&own_bits)).then_some(PositionChange {
            origin: log.origin,
            low_bits,
            end,
            is_closed,
        })
    }

    pub fn propose_change(&mut self, change: PositionChange) {
        let is_meant = |&(log, position): &(LogId, Position)| {
            position.is_open() && change.low_bits.is_none_or(|low_bits| low_bits == get_low_bits(log, change.is_closed))
        };
        let meant = self.list_origin_positions(change.origin).find(is_meant);
        self.proposals.extend(meant.map(|(log, position)| {
            (log, Position { end: change.end, is_closed: change.is_closed, stamp: PENDING_STAMP, ..position })
        }));
    }

    /// Adopts the proposed changes and returns them, if the frontier then has `digest`. Otherwise it drops them.
    pub fn adopt_proposals(&mut self, digest: u64) -> Vec<(LogId, Position)> {
        let mut proposals = Vec::from_iter(self.proposals.drain());
        let add_change = |digest: u64, &(log, position): &(LogId, Position)| {
            digest ^ self.get_position(log).compute_hash(log) ^ position.compute_hash(log)
        };
        if proposals.iter().fold(self.compute_digest(), add_change) != digest {
            return Vec::new();
        }
        proposals.sort_unstable_by_key(|&(log, _)| log);
        proposals.iter().for_each(|&(log, position)| self.insert_position(log, position));
        proposals
    }

    /// Returns the catalog for the checkpoint with `number`.
    pub fn build_catalog(&self, number: u32) -> Catalog {
        let open = self.positions.iter().filter(|(_, position)| position.is_open());
        Catalog { number, logs: open.map(|(&log, position)| (log, position.end)).collect() }
    }

    /// Returns the positions in ascending order of their stamps, none of which exceeds the clock.
    pub fn list_positions(&self) -> Vec<(LogId, Position)> {
        let clamp_stamps = |(&log, position): (_, &Position)| (log, position.clamp_stamps(self.clock));
        let mut positions = Vec::from_iter(self.positions.iter().map(clamp_stamps));
        positions.sort_unstable_by_key(|&(log, position)| (position.stamp, log));
        positions
    }

    /// Adopts those of `positions` that are further, and the `clock` of their frontier if that is later. Returns their logs.
    pub fn merge_positions(&mut self, mut positions: Vec<(LogId, Position)>, clock: u32) -> Vec<LogId> {
        positions.retain(|&(log, position)| {
            let previous = self.get_position(log);
            (position.end, position.is_closed) > (previous.end, previous.is_closed)
        });
        for &(log, position) in &positions {
            let known = Some(self.get_position(log)).filter(|previous| previous.is_open());
            let first_stamp =
                known.map_or(position.first_stamp, |previous| previous.first_stamp.min(position.first_stamp));
            self.insert_position(log, Position { first_stamp, ..position });
            self.named_logs.remove(&log);
        }
        self.clock = self.clock.max(clock);
        positions.into_iter().map(|(log, _)| log).collect()
    }

    pub fn compute_digest(&self) -> u64 {
        self.compute_partial_digest(|_| true)
    }

    fn compute_partial_digest(&self, is_included: impl Fn(&LogId) -> bool) -> u64 {
        let included = self.positions.iter().filter(|(log, _)| is_included(log));
        included.fold(0, |digest, (&log, position)| digest ^ position.compute_hash(log))
    }

    /// Adopts the sender's `clock` and returns `true` if `digest` is that of this frontier, or of the logs that the sender has named.
    /// The other logs are then dropped.
    pub fn verify_digest(&mut self, clock: u32, digest: u64) -> bool {
        if digest != self.compute_digest() {
            if digest != self.compute_partial_digest(|log| self.named_logs.contains(log)) {
                return false;
            }
            let dropped = self.positions.extract_if(.., |log, _| !self.named_logs.contains(log));
            self.unsaved_logs.extend(dropped.map(|(log, _)| log));
        }
        for (&log, position) in self.positions.iter_mut().filter(|(_, position)| position.stamp > clock) {
            *position = position.clamp_stamps(clock);
            self.unsaved_logs.insert(log);
        }
        (self.clock, self.is_unverified) = (clock, false);
        true
    }

    /// Loads the frontier of the stream that this station receives as a child on `net`, for [`Direction::Up`], or else sends.
    pub fn load(
        (net, direction): (NetId, Direction),
        stored: &StoredState,
        logs: &mut Logs,
        store: &mut Store,
    ) -> Result<Self, StorageError> {
        let is_sent = direction == Direction::Down;
        let clock = stored.get_value(StateKey::NetClock(net.0, is_sent))?.unwrap_or_default();
        let mut frontier = Self { clock, saved_clock: clock, ..Self::default() };
        for key in stored.list_keys() {
            if let StateKey::NetPosition(key_net, key_is_sent, log) = key
                && (key_net, key_is_sent) == (net.0, is_sent)
            {
                let position = stored.get_value::<Position>(key)?;
                // The other stations' digests still have an open log that this server has archived.
                let is_open = position.is_some_and(Position::is_open);
                let index = if is_open { logs.find_or_load_log(store, log) } else { logs.find_log(log) };
                // A repair may have shortened the log.
                let known_end = index.map_or(0, |index| logs[index].state.known_end);
                match position.filter(|position| (1..=known_end).contains(&position.end)) {
                    Some(position) => frontier.positions.extend([(log, position)]),
                    None => frontier.unsaved_logs.extend([log]),
                }
            }
        }
        Ok(frontier)
    }

    pub fn save(&mut self, (net, direction): (NetId, Direction), store: &mut Store) {
        let is_sent = direction == Direction::Down;
        for log in self.unsaved_logs.drain() {
            match self.positions.get(&log) {
                Some(position) => store.put_value(StateKey::NetPosition(net.0, is_sent, log), position),
                None => store.delete_value(StateKey::NetPosition(net.0, is_sent, log)),
            }
        }
        if std::mem::replace(&mut self.saved_clock, self.clock) != self.clock {
            store.put_value(StateKey::NetClock(net.0, is_sent), &self.clock);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::ServerId;

    fn make_log(index: u16) -> LogId {
        LogId { origin: ServerId(index), incarnation: 7 }
    }

    fn build_frontier(ends: &[(u16, u32)]) -> Frontier {
        let mut frontier = Frontier::default();
        ends.iter().for_each(|&(index, end)| frontier.record_answer(make_log(index), end));
        frontier
    }

    #[test]
    fn digest_matches_once_changes_since_clock_of_receiver_are_named() {
        let (parent, mut child) =
            (build_frontier(&[(1, 3), (2, 5), (3, 1), (2, 9)]), build_frontier(&[(1, 3), (2, 5)]));
        child.is_unverified = true;
        let mut changes = parent.list_positions();
        changes.retain(|(_, position)| position.stamp > child.get_clock());
        assert_eq!(changes.len(), 2);
        for (log, position) in changes {
            assert!(!child.verify_digest(parent.get_clock(), parent.compute_digest()));
            child.record_name(log, position.end, false);
        }
        assert_eq!(child.get_clock(), 2);
        assert!(child.verify_digest(parent.get_clock(), parent.compute_digest()));
        assert_eq!(child.get_clock(), 4);
    }

    #[test]
    fn logs_that_sender_lacks_are_dropped_once_it_has_named_all_others() {
        let (parent, mut child) = (build_frontier(&[(1, 3)]), build_frontier(&[(1, 3), (2, 5)]));
        assert!(!child.verify_digest(1, parent.compute_digest()));
        child.record_name(make_log(1), 3, false);
        assert!(child.verify_digest(1, parent.compute_digest()));
        assert_eq!(child.get_position(make_log(2)), Position::default());
    }

    #[test]
    fn short_changes_are_adopted_only_if_digest_then_matches() {
        let parent = build_frontier(&[(1, 3), (2, 5), (2, 9), (3, 1)]);
        assert_eq!(parent.describe_change(make_log(3), 2), None);
        let change = parent.describe_change(make_log(2), 2).unwrap();
        // The second child knows only another log of that origin.
        for (incarnation, expected_end) in [(7, 9), (8, 5)] {
            let (mut child, log) = (build_frontier(&[(1, 3), (3, 1)]), LogId { origin: ServerId(2), incarnation });
            child.record_answer(log, 5);
            child.propose_change(change);
            assert_eq!(child.get_position(log).end, 5);
            child.adopt_proposals(parent.compute_digest());
            assert_eq!(child.get_position(log).end, expected_end, "incarnation={incarnation}");
        }
    }

    #[test]
    fn change_tells_logs_of_one_origin_apart_or_has_no_short_form() {
        let mut frontier = build_frontier(&[(1, 3)]);
        frontier.record_answer(LogId { incarnation: 8, ..make_log(1) }, 1);
        assert_eq!(frontier.describe_change(make_log(1), 2).unwrap().low_bits, Some(7));
        frontier.record_answer(LogId { incarnation: 7 + (1 << count_low_bits(false)), ..make_log(1) }, 1);
        assert_eq!(frontier.describe_change(make_log(1), 3), None);
    }

    #[test]
    fn digest_omits_closed_log() {
        let mut frontier = build_frontier(&[(1, 3), (2, 5)]);
        frontier.record_name(make_log(2), 5, true);
        assert_eq!(frontier.compute_digest(), build_frontier(&[(1, 3)]).compute_digest());
    }
}
