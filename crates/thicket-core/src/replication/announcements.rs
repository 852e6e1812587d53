//! Paces the `Name` records for a child, so that the logs of a large federation do not block a thin link.
//!
//! A child can request a log only once it is named, and a thousand names take a 100 bps link over a quarter of an hour. Each start
//! of any server adds one. So a name waits for idle airtime, unless its log has a message for the child: any name while the link has
//! a backlog of records, and that of a log from which the child expects no message also while messages wait.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::peer::Peer;
use super::subscriptions::ScanKind;
use super::tuning::*;
use super::view::{Action, View};
use crate::log::LogIndex;
use crate::message::MessageKind;
use crate::room_set::RoomSet;
use crate::time::Instant;

#[derive(Default)]
pub struct DeferredNames {
    /// The logs from which the child expects messages. Those with the most traffic come first.
    expected: BTreeSet<(Reverse<u64>, LogIndex)>,
    unexpected: BTreeSet<LogIndex>,
    /// When the first log was added, or some were last named.
    released_at: Instant,
}

impl DeferredNames {
    fn is_empty(&self) -> bool {
        self.expected.is_empty() && self.unexpected.is_empty()
    }
}

impl Peer {
    fn count_unacknowledged_records(&self, view: &View) -> u64 {
        self.session.get_position(view) - view.links.get_acknowledged_position(self.session.link)
    }

    /// Returns the number of names that take `duration_s` of the link.
    fn count_names_in(&self, view: &View, duration_s: f64) -> u64 {
        (duration_s * view.links[self.session.link].path.get_sustained_bps() / NAME_BITS) as u64
    }

    /// Returns how many further records the link can take before it counts as backlogged.
    fn count_free_records(&self, view: &View) -> u64 {
        let limit = self.count_names_in(view, NAME_BACKLOG_S).max(MIN_NAME_BACKLOG);
        limit.saturating_sub(self.count_unacknowledged_records(view))
    }

    fn has_waiting_messages(&self) -> bool {
        self.scheduler.count_queued_bits() > 0 || !self.subscriptions.scans[ScanKind::CatchUp as usize].is_empty()
    }

    /// Returns whether the origin of `log` shares a room with the child, or has had a message for it in this session.
    pub(super) fn expects_messages(&self, view: &View, log: LogIndex, rooms: &RoomSet) -> bool {
        let origin = view.logs[log].id.origin;
        let mut channels =
            view.logs.list_origin_logs(origin).iter().filter_map(|&log| self.subscriptions.find_channel(log));
        // The first two may be lineage records.
        view.logs[log].get_audience().is_scoped()
            || view.config.federation.is_room_peer(origin, rooms)
            || channels.any(|channel| channel.peer_holds.get_span().end > 2)
    }

    /// Names `log`, which travels on `tree`, now or later.
    pub fn announce_log(&mut self, view: &View, log: LogIndex, tree: usize) {
        if self.session.has_name(log) {
            return self.name_deferred_log(view, log);
        }
        let (known_end, link) = (view.logs[log].state.known_end, self.session.link);
        let may_defer = known_end <= MAX_DEFERRED_LOG_LENGTH && !view.links[link].is_mailbox();
        let Some(rooms) = view.forest.get_child_rooms(tree, link).filter(|_| may_defer) else {
            return self.name_deferred_log(view, log);
        };
        let is_expected = self.expects_messages(view, log, rooms);
        let is_backlogged = !self.deferred_names.expected.is_empty()
            || self.count_free_records(view) == 0
            || !is_expected && (!self.deferred_names.is_empty() || self.has_waiting_messages());
        let has_message_for_child = || {
            let messages = view.read_messages(log, 0..known_end, known_end as usize);
            messages.iter().any(|message| message.kind != MessageKind::Lineage && rooms.matches(message))
        };
        if !is_backlogged || has_message_for_child() {
            return self.name_deferred_log(view, log);
        }
        if self.deferred_names.is_empty() {
            self.deferred_names.released_at = view.now;
        }
        if is_expected {
            let weight = view.forest.estimate_origin_weight(tree, link, view.logs[log].id.origin);
            // Floats that are not negative have the same order as their bits.
            self.deferred_names.expected.insert((Reverse(weight.to_bits()), log));
        } else if self.deferred_names.unexpected.insert(log) {
            self.mark_predecessors(view, log, true);
        }
    }

    /// The child has no use for the end of a log until it knows the successor `log`.
    fn mark_predecessors(&mut self, view: &View, log: LogIndex, is_deferred: bool) {
        for &other in view.logs.list_origin_logs(view.logs[log].id.origin) {
            if view.logs[log].state.predecessors.contains(&view.logs[other].id.incarnation)
                && view.get_tree(other, 0) == view.get_tree(log, 0)
                && self.subscriptions.find_channel(other).is_some()
            {
                self.subscriptions.get_channel(other).has_deferred_successor = is_deferred;
                self.session.add_action(Action::Review(other));
            }
        }
    }

    /// The child would hold the messages of `log` for the origin's earlier logs, so those are no longer deferred either.
    pub fn name_deferred_log(&mut self, view: &View, log: LogIndex) {
        if self.session.has_name(log) && !self.deferred_names.unexpected.contains(&log) {
            return;
        }
        for &other in view.logs.list_origin_logs(view.logs[log].id.origin) {
            if self.deferred_names.unexpected.remove(&other) {
                self.session.name_log(view, other);
                self.mark_predecessors(view, other, false);
            }
        }
        self.session.name_log(view, log);
    }

    /// Names as many deferred logs as the link has airtime for. One with waiting data only makes slow progress.
    pub fn release_names(&mut self, view: &View) {
        if self.deferred_names.is_empty() {
            return;
        }
        let is_overdue = view.now.get_seconds_since(self.deferred_names.released_at) >= NAME_RELEASE_TIMEOUT_S;
        // Records precede messages, so a message that arrives next must not find a long batch of names.
        let has_traffic = view
            .forest
            .get_traffic_time()
            .is_some_and(|time| view.now.get_seconds_since(time) < NAME_TRAFFIC_TIMEOUT_S);
        let (free_count, overdue_count) = if !has_traffic {
            (self.count_free_records(view), OVERDUE_NAME_COUNT)
        } else if self.deferred_names.expected.is_empty() {
            let count = self.count_names_in(view, UNEXPECTED_NAMES_S).max(1);
            (count.max(OVERDUE_NAME_COUNT).saturating_sub(self.count_unacknowledged_records(view)), count)
        } else {
            (self.count_free_records(view).saturating_sub(MIN_NAME_BACKLOG - OVERDUE_NAME_COUNT), OVERDUE_NAME_COUNT)
        };
        let free_count = if self.get_waiting_time() == Instant::NEVER { free_count } else { 0 };
        let mut remaining_count = free_count.max(if is_overdue { overdue_count } else { 0 });
        while remaining_count > 0
            && let Some(log) = (self.deferred_names.expected.pop_first().map(|(_, log)| log))
                .or_else(|| self.deferred_names.unexpected.first().copied())
        {
            remaining_count -= u64::from(!self.session.has_name(log));
            self.name_deferred_log(view, log);
            // Without this in the same batch, a child that relays the log would pass the name on unpaced.
            for replica in view.list_replicas() {
                if view.forest.get_child_rooms(view.get_tree(log, replica), self.session.link).is_some() {
                    self.share_relay_start(view, log, replica);
                }
            }
            self.deferred_names.released_at = view.now;
        }
    }
}
