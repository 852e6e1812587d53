//! Chooses and writes the next items of a stream.
//!
//! In order of priority: control items, urgent messages, the filtered ranges that release held messages, other live
//! messages, and catch-up. Catch-up and long normal messages also get a share of a stream that live messages would fill.

use std::ops::Range;
use std::sync::Arc;

use super::{Control, FindRooms, Outgoing, Transfer};
use crate::broadcast::tuning::*;
use crate::log::LogIndex;
use crate::message::{LogId, Message, MessageKind, Payload, Priority};
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::wire::net_frame::SYMBOL_BITS;

impl Outgoing {
    /// Ends the current symbol, and prepares the stream for a receiver that has nothing of it so far.
    pub fn restart_stream(&mut self) -> Payload {
        self.writer.reset_tables();
        self.reported_unavailable.clear();
        // If each entry restarted a transfer, frequent ones would keep it from ever ending.
        self.transfers.iter_mut().for_each(|transfer| transfer.needs_repetition = transfer.rest.is_some());
        self.writer.take_bits()
    }

    pub fn take_bits(&mut self, view: &View, find_rooms: FindRooms, min_bits: usize) -> Payload {
        self.scan_requests(view, find_rooms);
        self.write_due_catalog();
        while self.writer.count_pending_bits() < min_bits {
            let position = self.writer.get_position();
            if self.write_control(view) || self.write_urgent(view, find_rooms) || self.write_due_range(view) {
                continue;
            }
            if self.position_credit > 0 && self.write_next_position(view) {
                self.position_credit -= (self.writer.get_position() - position) as isize;
                continue;
            }
            let is_live = self.catch_up_credit <= 0
                && (self.write_current_request(view, find_rooms) || self.write_queued(view, Priority::Normal));
            if !is_live && !self.write_catch_up(view, find_rooms) {
                if std::mem::take(&mut self.catch_up_credit) > 0 || self.resume_deferred_transfer() {
                    continue;
                }
                if let Some(item) = self.background.pop_front() {
                    self.writer.write_item(&item);
                    continue;
                }
                self.writer.pad_symbol();
                break;
            }
            let bit_count = (self.writer.get_position() - position) as isize;
            self.catch_up_credit += if is_live { bit_count / LIVE_BITS_PER_CATCH_UP_BIT as isize } else { -bit_count };
            self.position_credit = (self.position_credit + bit_count).min(PART_BITS as isize);
            self.catch_up_credit = self.catch_up_credit.max(-(PART_BITS as isize));
        }
        self.writer.take_bits()
    }

    pub fn count_written_symbols(&self) -> u64 {
        self.writer.get_position().div_ceil(SYMBOL_BITS as u64)
    }

    /// The parts of two messages cannot alternate, so an urgent one also speeds up the transfer before it.
    fn write_urgent(&mut self, view: &View, find_rooms: FindRooms) -> bool {
        let position = self.writer.get_position();
        let is_due = |transfer: &Transfer| transfer.is_urgent && transfer.deferred_until <= position;
        self.write_queued(view, Priority::Urgent)
            || self.write_requested_urgent(view, find_rooms, None)
            || self.transfers.iter().any(is_due) && self.write_part(view)
    }

    fn write_control(&mut self, view: &View) -> bool {
        match self.control.pop_front() {
            Some(Control::Item(item)) => self.writer.write_item(&item),
            // A name without a live start would make all other children request the log, and whatever its backlog has yet to send.
            Some(Control::ExtentForOrigin(log)) if self.live.contains_key(&log) => {
                self.announce_log(view, log);
                let end = view.logs[log].state.known_end;
                self.live.entry(log).and_modify(|live| live.flush_end = live.flush_end.max(end));
                self.write_log_range(view, log);
                self.write_length(view, log);
            }
            Some(Control::Extent(log) | Control::ExtentForOrigin(log)) => {
                let end = view.logs[log].state.known_end;
                self.writer.write_name(&view.logs[log], end, false);
                // A receiver with an open request now expects answers up to that end.
                if self.requests.get(&log).is_some_and(|request| request.sequences.is_open())
                    && let Some(live) = self.live.get_mut(&log)
                {
                    live.flush_end = live.flush_end.max(end);
                    self.due_logs.insert(log);
                }
            }
            Some(Control::Gaps(log, gaps)) => self.write_gaps(view, log, &gaps),
            None => return false,
        }
        true
    }

    /// Writes what has to precede a live answer: the log's start, and its header if that was deferred.
    pub(super) fn announce_log(&mut self, view: &View, log: LogIndex) {
        self.announce_start(view, log, false);
    }

    /// With `is_answer_next`, that answer announces the start itself if a catalog has it.
    fn announce_start(&mut self, view: &View, log: LogIndex, is_answer_next: bool) {
        let Some(live) = self.live.get_mut(&log) else { return };
        if !self.writer.is_announced(view.logs[log].id) {
            if !(is_answer_next && self.writer.is_listed(view.logs[log].id, live.sent_end)) {
                self.writer.write_name(&view.logs[log], live.sent_end, true);
            }
            if self.is_shared {
                self.frontier.record_name(view.logs[log].id, live.sent_end, false);
            }
        }
        if let Some(header) = live.deferred_header.take() {
            self.write_answer(view, log, 0..1, Some(&header), None);
        }
    }

    fn write_queued(&mut self, view: &View, priority: Priority) -> bool {
        let count_earlier = |log, sequence| self.live.get(&log).map_or(0, |live| live.queued.count_below(sequence));
        let Some((log, message, is_old)) = self.queue.pop_message(priority, count_earlier) else { return false };
        self.promote_backlog(view, message.id.log.origin);
        self.write_live_message(view, log, message, !is_old);
        true
    }

    pub(super) fn write_live_message(&mut self, view: &View, log: LogIndex, message: Arc<Message>, is_new: bool) {
        if message.payload.bit_count > PART_BITS {
            return self.add_transfer(Transfer::new(log, message, true, is_new));
        }
        self.announce_start(view, log, true);
        let sequence = message.id.sequence;
        if message.kind != MessageKind::Lineage {
            self.held_stations.insert(message.id.log.origin, u32::MAX);
            self.writer.set_backlog(!is_new);
        }
        let sequences = self.live.get(&log).map_or(sequence..sequence + 1, |live| live.find_answer(sequence));
        self.write_answer(view, log, sequences, Some(&message), None);
    }

    fn write_due_range(&mut self, view: &View) -> bool {
        self.due_logs.pop_first().map(|log| self.write_log_range(view, log)).is_some()
    }

    /// Writes an empty answer at the end of `log`, unless the live answers have reached that. It overtakes all numbers below it, so
    /// the receivers count them as missing and do not request them.
    fn write_length(&mut self, view: &View, log: LogIndex) {
        let end = view.logs[log].state.known_end;
        if self.live.get(&log).is_some_and(|live| live.sent_end < end) {
            self.announce_start(view, log, true);
            self.write_answer(view, log, end..end, None, None);
        }
    }

    /// Writes the first filtered range of `log` that is due. If another one follows, the log becomes due again.
    pub(super) fn write_log_range(&mut self, view: &View, log: LogIndex) {
        if self.live.get_mut(&log).is_some_and(|live| std::mem::take(&mut live.is_length_due)) {
            self.write_length(view, log);
        }
        let Some(live) = self.live.get(&log) else { return };
        let range = live.find_due_range(view, log);
        let has_header = live.deferred_header.is_some() && live.flush_end > 0;
        if range.is_some() || has_header || !self.is_shared && (live.sent_end > 0 || live.flush_end > 0) {
            self.announce_start(view, log, range.is_some());
        }
        range.into_iter().for_each(|range| self.write_answer(view, log, range, None, None));
        self.close_position(view, log);
    }

    pub(super) fn write_answer(
        &mut self,
        view: &View,
        log: LogIndex,
        sequences: Range<u32>,
        message: Option<&Message>,
        audience: Option<u32>,
    ) {
        let skipped = RangeSet::from(sequences.start..sequences.end - u32::from(message.is_some()));
        // A report in the main stream may arrive after an answer in the catch-up stream, and reaches more stations.
        let gaps = match self.bulk.is_writing {
            true => view.find_unstored(log, &view.logs[log].get_unavailable().get_intersection(&skipped)),
            false => self.take_unreported_gaps(view, log, &skipped),
        };
        if !gaps.is_empty() {
            self.write_gaps(view, log, &gaps);
        }
        self.writer.write_answer(
            (&view.config.federation, view.minute),
            &view.logs[log],
            sequences.clone(),
            message,
            audience,
        );
        self.record_answer(view, log, sequences, message, audience);
    }

    /// A message of a striped origin is shown only after the earlier turns of the other stripes are answered.
    fn flush_other_stripes(&mut self, view: &View, log: LogIndex, sequence: u32) {
        let (id, placement) = (view.logs[log].id, view.logs[log].extension.placement);
        for stripe in (0..=placement.last_stripe).filter(|&stripe| stripe != placement.stripe) {
            let incarnation = id.incarnation.wrapping_sub(placement.stripe.into()).wrapping_add(stripe.into());
            if let Some(other) = view.logs.find_log(LogId { incarnation, ..id })
                && let Some(live) = self.live.get_mut(&other)
            {
                live.flush_end = live.flush_end.max(sequence + u32::from(stripe < placement.stripe));
                self.due_logs.insert(other);
            }
        }
    }

    pub(super) fn record_answer(
        &mut self,
        view: &View,
        log: LogIndex,
        sequences: Range<u32>,
        message: Option<&Message>,
        audience: Option<u32>,
    ) {
        let is_live = audience.is_none();
        self.remove_requested(log, audience.map_or(u32::MAX, |audience| audience.max(1)), sequences.clone());
        if is_live && self.is_shared {
            self.frontier.record_answer(view.logs[log].id, sequences.end);
        }
        if let Some(live) = self.live.get_mut(&log).filter(|_| is_live) {
            live.record_answer(sequences);
            let is_due = live.find_due_range(view, log).is_some() || view.logs[log].is_settled();
            self.due_logs.extend(is_due.then_some(log));
        }
        let Some(message) = message else { return };
        if is_live {
            self.flush_other_stripes(view, log, message.id.sequence);
        }
        self.written_messages.extend((is_live && message.kind == MessageKind::Text).then_some(message.id));
        if view.logs[log].is_own {
            self.own_messages.push_back((self.count_written_symbols(), log, message.id.sequence));
        }
    }
}
