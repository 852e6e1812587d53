//! Sends the *backlog* with the priority of catch-up: the messages of the live ranges that are old, and the headers and the ends of
//! logs, which matter only once their origin has a message for the net. Until then they are paced, since their number grows with the
//! federation, and a net's rate does not.

use super::Outgoing;
use crate::broadcast::tuning::*;
use crate::log::LogIndex;
use crate::message::{Message, MessageKind, ServerId, TYPICAL_MESSAGE_BITS};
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

    /// Returns about how many bits of the backlog may be sent now.
    pub(super) fn count_backlog_bits(&self, view: &View) -> usize {
        let (mut item_count, mut paced_count) = (0, 0);
        for (&origin, &holds_message) in &self.backlog_origins {
            match self.count_backlog(view, origin) {
                0 if !holds_message => paced_count += 1,
                count => item_count += count.max(1) as usize,
            }
        }
        item_count * TYPICAL_MESSAGE_BITS + (paced_count * TYPICAL_RESTART_BITS).min(self.count_header_credit(view))
    }

    /// Returns the bits that the origins without a message for the net may have now. They wait for a long catch-up.
    fn count_header_credit(&self, view: &View) -> usize {
        if self.bulk.stations != 0 {
            return 0;
        }
        let spent_bits = self.header_bucket.get_deficit_s(view.now) * self.header_bps;
        // Smaller amounts would each cost a frame.
        Some(MAX_HEADER_CREDIT_BITS.saturating_sub(spent_bits as usize))
            .filter(|&bit_count| bit_count >= TYPICAL_RESTART_BITS)
            .unwrap_or(0)
    }

    /// Writes the headers and the ends of one origin without a message for the net, if their pace permits that.
    pub(super) fn write_paced_headers(&mut self, view: &View) -> bool {
        let position = self.writer.get_position();
        let has_written = self.count_header_credit(view) > 0 && self.write_backlog(view, true);
        if has_written {
            self.header_bucket
                .spend_seconds(view.now, (self.writer.get_position() - position) as f64 / self.header_bps);
        }
        has_written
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
            while self.count_backlog(view, origin) == 0 && self.write_origin_backlog(view, origin) {}
        }
        true
    }

    /// Writes the next message of the backlog of `origin`. Returns `false` if none is left.
    ///
    /// The closed logs and their ends go first, since the receivers would request the ends that a header declares.
    fn write_origin_backlog(&mut self, view: &View, origin: ServerId) -> bool {
        let logs = view.logs.list_origin_logs(origin);
        let is_open = |log: LogIndex| !view.logs[log].has_successor();
        let find_first = |&log: &LogIndex| Some((is_open(log), self.live.get(&log)?.backlog.get_first()?.start, log));
        let first = logs.iter().filter_map(find_first).min();
        for &log in logs.iter().filter(|&&log| !is_open(log) && first.is_none_or(|(is_open, ..)| is_open)) {
            let end = view.logs[log].state.known_end;
            if let Some(live) = self.live.get_mut(&log).filter(|live| live.flush_end < end) {
                live.flush_end = end;
                self.due_logs.insert(log);
                while self.due_logs.remove(&log) {
                    self.write_log_range(view, log);
                }
            }
        }
        let Some((_, sequence, log)) = first else {
            self.backlog_origins.remove(&origin);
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
