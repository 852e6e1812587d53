//! Sends the *backlog* with the priority of catch-up: the messages of the live ranges that are old, and the headers and the ends of
//! logs, which matter only once their origin has a message for the net.

use super::Outgoing;
use crate::broadcast::tuning::*;
use crate::log::LogIndex;
use crate::message::{Message, MessageKind, ServerId};
use crate::replication::View;

/// Returns whether `message` of another origin has been delayed by an outage.
pub(super) fn is_old(view: &View, message: &Message) -> bool {
    let minute = view.logs.clock_offsets.estimate_origin_minute(view.now, view.minute, message);
    message.kind != MessageKind::Lineage && minute.saturating_sub(message.sent_minute) > MAX_LIVE_AGE_MINUTES
}

impl Outgoing {
    /// Counts the backlog of `origin`, without headers.
    fn count_backlog(&self, view: &View, origin: ServerId) -> u32 {
        let ranges = view.logs.list_origin_logs(origin).iter().filter_map(|log| self.live.get(log));
        ranges.map(|live| live.backlog.count_below(u32::MAX) - u32::from(live.backlog.contains(0))).sum()
    }

    pub fn count_backlog_messages(&self, view: &View) -> usize {
        self.backlog_origins.keys().map(|&origin| self.count_backlog(view, origin) as usize).sum()
    }

    /// Returns about how many items the backlog has.
    pub(super) fn count_backlog_items(&self, view: &View) -> usize {
        self.backlog_origins.keys().map(|&origin| self.count_backlog(view, origin).max(1) as usize).sum()
    }

    /// Call it before a live message of `origin` is written. A short backlog of it goes first, and a long one before that of others.
    pub(super) fn promote_backlog(&mut self, view: &View, origin: ServerId) {
        let Some(holds_message) = self.backlog_origins.get_mut(&origin) else { return };
        *holds_message = true;
        if self.count_backlog(view, origin) <= MAX_PROMOTED_COUNT {
            while self.write_origin_backlog(view, origin) {}
        }
    }

    /// Writes one answer of the backlog. Unless `includes_headers`, the origins that have no message in it wait.
    pub(super) fn write_backlog(&mut self, view: &View, includes_headers: bool) -> bool {
        let get_rank = |(&origin, &holds_message): (&ServerId, &bool)| {
            let count = self.count_backlog(view, origin);
            (count > 0 || holds_message || includes_headers).then_some((!holds_message, count, origin))
        };
        let Some((.., origin)) = self.backlog_origins.iter().filter_map(get_rank).min() else { return false };
        if self.write_origin_backlog(view, origin) {
            // The receivers would request the ends that a header declares, unless those follow at once.
            while self.count_backlog(view, origin) == 0 && self.write_origin_backlog(view, origin) {}
        }
        true
    }

    /// Writes the next message of the backlog of `origin`. After the last, it makes the ends of its closed logs due and returns `false`.
    fn write_origin_backlog(&mut self, view: &View, origin: ServerId) -> bool {
        let logs = view.logs.list_origin_logs(origin);
        let find_first = |&log: &LogIndex| Some((self.live.get(&log)?.backlog.get_first()?.start, log));
        let Some((sequence, log)) = logs.iter().filter_map(find_first).min() else {
            self.backlog_origins.remove(&origin);
            for &log in logs.iter().filter(|&&log| view.logs[log].has_successor()) {
                let end = view.logs[log].state.known_end;
                if let Some(live) = self.live.get_mut(&log).filter(|live| live.flush_end < end) {
                    live.flush_end = end;
                    self.due_logs.insert(log);
                }
            }
            return false;
        };
        let message = view.read_messages(log, sequence..sequence + 1, 1).pop();
        if let Some(live) = self.live.get_mut(&log) {
            live.backlog.remove(sequence..sequence + 1);
            // The message may have expired meanwhile.
            (if message.is_some() { &mut live.queued } else { &mut live.unresolved }).insert(sequence..sequence + 1);
        }
        match message {
            Some(message) => self.write_live_message(view, log, message, false),
            None => self.postponed_logs.extend([log]),
        }
        true
    }
}
