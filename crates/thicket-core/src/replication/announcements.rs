//! Paces the `Name` records for a child, so that the logs of a large federation do not block a thin link after a cold start.
//!
//! A child can request a log only once it is named, and a thousand names take a 100 bps link over a quarter of an hour. While
//! the link has a backlog of records, a name therefore waits for idle airtime, unless its log has a message for the child.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::session::Session;
use super::tuning::*;
use super::view::View;
use crate::log::LogIndex;
use crate::message::MessageKind;
use crate::time::Instant;

#[derive(Default)]
pub struct DeferredNames {
    /// The logs from which the child can expect the most traffic come first.
    logs: BTreeSet<(Reverse<u64>, LogIndex)>,
    /// When the first of `logs` was added, or some were last named.
    released_at: Instant,
}

/// Returns how many further records the link of `session` can take before it counts as backlogged.
fn count_free_records(view: &View, session: &Session) -> u64 {
    let limit = (NAME_BACKLOG_S * view.links[session.link].path.get_sustained_bps() / NAME_BITS) as u64;
    let unacknowledged_count = session.get_position(view) - view.links.get_acknowledged_position(session.link);
    limit.max(MIN_NAME_BACKLOG).saturating_sub(unacknowledged_count)
}

impl DeferredNames {
    /// Names `log`, which travels on `tree`, now or later.
    pub fn announce_log(&mut self, view: &View, session: &mut Session, log: LogIndex, tree: usize) {
        if session.has_name(log) {
            return;
        }
        let is_backlogged = !self.logs.is_empty() || count_free_records(view, session) == 0;
        let known_end = view.logs[log].state.known_end;
        let can_wait = is_backlogged
            && known_end <= MAX_DEFERRED_LOG_LENGTH
            && view.forest.get_child_rooms(tree, session.link).is_some_and(|rooms| {
                let messages = view.read_messages(log, 0..known_end, known_end as usize);
                messages.iter().all(|message| message.kind == MessageKind::Lineage || !rooms.matches(message))
            });
        if !can_wait {
            session.name_log(view, log);
            return;
        }
        if self.logs.is_empty() {
            self.released_at = view.now;
        }
        let weight = view.forest.estimate_origin_weight(tree, session.link, view.logs[log].id.origin);
        // Floats that are not negative have the same order as their bits.
        self.logs.insert((Reverse(weight.to_bits()), log));
    }

    /// Names as many deferred logs as the link has airtime for. One that `has_waiting_data` only makes slow progress.
    pub fn release_names(&mut self, view: &View, session: &mut Session, has_waiting_data: bool) {
        if self.logs.is_empty() {
            return;
        }
        let is_overdue = view.now.get_seconds_since(self.released_at) >= NAME_RELEASE_TIMEOUT_S;
        // Records precede messages, so a message that arrives next must not find a long batch of names.
        let has_traffic = view
            .forest
            .get_traffic_time()
            .is_some_and(|time| view.now.get_seconds_since(time) < NAME_TRAFFIC_TIMEOUT_S);
        let reserved_count = if has_traffic { MIN_NAME_BACKLOG - OVERDUE_NAME_COUNT } else { 0 };
        let free_count =
            if has_waiting_data { 0 } else { count_free_records(view, session).saturating_sub(reserved_count) };
        let mut remaining_count = free_count.max(if is_overdue { OVERDUE_NAME_COUNT } else { 0 });
        while remaining_count > 0
            && let Some((_, log)) = self.logs.pop_first()
        {
            remaining_count -= u64::from(!session.has_name(log));
            session.name_log(view, log);
            self.released_at = view.now;
        }
    }
}
