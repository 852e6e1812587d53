//! Chooses the next items of one outgoing stream.
//!
//! In order of priority: control items, urgent messages, the filtered ranges that release held messages, other live
//! messages, and catch-up. Catch-up and long messages also get a share of a stream that live messages would fill.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use super::answers::{LiveRange, find_requested_answer};
use super::coding::{ItemWriter, encode_long_body};
use super::tuning::*;
use crate::log::LogIndex;
use crate::message::{LogId, Message, MessageId, MessageKind, Payload, Priority};
use crate::net::Backlog;
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::wire::bits::BitReader;
use crate::wire::net_frame::SYMBOL_BITS;
use crate::wire::net_item::NetItem;

/// Returns the rooms that the stations in a bit set need of a log.
pub type FindRooms<'a> = &'a dyn Fn(u32, LogIndex) -> Arc<RoomSet>;

/// What receivers have requested of one log.
#[derive(Default)]
pub struct Request {
    pub sequences: RangeSet,
    /// The bit set of the requesting stations.
    pub audience: u32,
}

pub enum Control {
    Item(NetItem),
    /// Names a log with its known length.
    Extent(LogIndex),
}

struct Queued {
    log: LogIndex,
    message: Arc<Message>,
    queued_at: Instant,
}

struct Transfer {
    log: LogIndex,
    message: Arc<Message>,
    is_live: bool,
    /// What is left of the body, once the first part is sent.
    rest: Option<Payload>,
}

impl Transfer {
    fn count_remaining_bits(&self) -> usize {
        self.rest.as_ref().unwrap_or(&self.message.payload).bit_count
    }
}

#[derive(Default)]
pub struct Outgoing {
    writer: ItemWriter,
    needs_reset: bool,
    pub control: VecDeque<Control>,
    /// Requests and queries, which wait behind live messages.
    pub requests_to_send: VecDeque<NetItem>,
    pub live: BTreeMap<LogIndex, LiveRange>,
    pub requests: BTreeMap<LogIndex, Request>,
    urgent: VecDeque<Queued>,
    normal: VecDeque<Queued>,
    queued_bits: usize,
    transfers: VecDeque<Transfer>,
    /// The logs that may have a filtered range due or a new start to announce.
    due_logs: BTreeSet<LogIndex>,
    /// The logs that may have a requested answer.
    requested_logs: BTreeSet<LogIndex>,
    /// The logs to announce when nothing else waits.
    unannounced_logs: VecDeque<LogIndex>,
    /// The logs to resolve again once the queues have space.
    pub postponed_logs: BTreeSet<LogIndex>,
    /// The bits that catch-up may send ahead of live messages.
    catch_up_credit: isize,
    reported_unavailable: BTreeMap<LogIndex, RangeSet>,
    /// This server's own messages, each with the number of symbols of the stream up to its end.
    own_messages: VecDeque<(u64, LogIndex, u32)>,
    /// The text messages written without a request, for tracing.
    pub written_messages: Vec<MessageId>,
}

impl Outgoing {
    /// Starts to send log `log` from `start` on. `is_prompt` announces that before other messages.
    pub fn start_live(&mut self, view: &View, log: LogIndex, start: u32, is_prompt: bool) {
        let mut live = LiveRange::new(start);
        if let Some(previous) = self.live.remove(&log) {
            live.queued = previous.queued;
            live.queued.remove(0..previous.deferred_header.is_some().into());
        }
        self.requests.get(&log).into_iter().for_each(|request| live.flush_requested(&request.sequences));
        self.live.insert(log, live);
        self.writer.forget_announcement(view.logs[log].id);
        if is_prompt {
            self.due_logs.insert(log);
        } else if start > 0 {
            self.unannounced_logs.push_back(log);
        }
        self.schedule_request(log);
    }

    /// Leaves the rest of log `log` to requests.
    pub fn stop_live(&mut self, log: LogIndex) {
        if self.live.remove(&log).is_some_and(|live| !live.queued.is_empty()) {
            self.urgent.retain(|queued| queued.log != log);
            self.normal.retain(|queued| queued.log != log);
            self.queued_bits =
                self.urgent.iter().chain(&self.normal).map(|queued| queued.message.estimate_item_bits()).sum();
            self.transfers.retain(|transfer| transfer.log != log || !transfer.is_live);
        }
        self.schedule_request(log);
    }

    /// Queues the live messages of `rooms` that log `log` has gained. A header that orders nothing waits for the first other
    /// message, or, if `expects_messages`, for an idle stream.
    pub fn update_live(&mut self, view: &View, log: LogIndex, rooms: &RoomSet, expects_messages: bool) {
        let free_count = MAX_QUEUE_LENGTH.saturating_sub(self.urgent.len() + self.normal.len());
        let Some(live) = self.live.get_mut(&log) else { return };
        let messages = live.resolve_sequences(view, log, rooms, free_count);
        if messages.len() >= free_count {
            self.postponed_logs.insert(log);
        }
        let is_plain = view.logs[log].state.predecessors.is_empty() && !view.logs[log].is_own;
        for message in messages {
            if message.id.sequence == 0 && is_plain && live.sent_end == 0 && live.flush_end == 0 {
                live.deferred_header = Some(message);
                self.unannounced_logs.extend(expects_messages.then_some(log));
                continue;
            }
            self.queued_bits += message.estimate_item_bits();
            let is_urgent = message.priority == Priority::Urgent || message.kind == MessageKind::Lineage;
            let queue = if is_urgent { &mut self.urgent } else { &mut self.normal };
            queue.push_back(Queued { log, message, queued_at: view.now });
        }
        if live.find_due_range(view, log).is_some() {
            self.due_logs.insert(log);
        }
    }

    pub fn has_queue_space(&self) -> bool {
        self.urgent.len() + self.normal.len() < MAX_QUEUE_LENGTH / 2
    }

    pub fn add_request(&mut self, log: LogIndex, sequences: &RangeSet, audience: u32) {
        let request = self.requests.entry(log).or_default();
        request.sequences.union_with(sequences);
        request.audience |= audience;
        if let Some(live) = self.live.get_mut(&log) {
            live.flush_requested(sequences);
            self.due_logs.insert(log);
        }
        self.schedule_request(log);
    }

    pub fn schedule_request(&mut self, log: LogIndex) {
        self.requested_logs.extend(self.requests.contains_key(&log).then_some(log));
    }

    /// Keeps the stream from sending a message that its receiver has.
    pub fn exclude_message(&mut self, log: LogIndex, sequence: u32) {
        self.remove_requested(log, sequence..sequence + 1);
        if let Some(live) = self.live.get_mut(&log).filter(|live| live.unresolved.contains(sequence)) {
            live.unresolved.remove(sequence..sequence + 1);
            live.filtered.insert(sequence..sequence + 1);
        }
    }

    fn remove_requested(&mut self, log: LogIndex, sequences: Range<u32>) {
        if let Some(request) = self.requests.get_mut(&log) {
            request.sequences.remove(sequences);
            if request.sequences.is_empty() {
                self.requests.remove(&log);
            }
        }
    }

    /// Returns the requested numbers that no live answer will cover.
    pub fn find_requested(&self, log: LogIndex) -> Option<(RangeSet, u32)> {
        let request = self.requests.get(&log)?;
        let pending = self.live.get(&log).map(LiveRange::get_pending).unwrap_or_default();
        Some((request.sequences.get_difference(&pending), request.audience))
    }

    /// Returns this server's messages that end within `symbols`, which a receiver has acknowledged.
    pub fn take_forwarded(&mut self, symbols: Range<u64>) -> Vec<(LogIndex, u32)> {
        let first = self.own_messages.partition_point(|&(end, ..)| end <= symbols.start);
        let last = self.own_messages.partition_point(|&(end, ..)| end <= symbols.end);
        self.own_messages.drain(first..last).map(|(_, log, sequence)| (log, sequence)).collect()
    }

    /// Returns how long the oldest live message has waited.
    pub fn get_queue_delay_s(&self, now: Instant) -> f64 {
        let oldest = [&self.urgent, &self.normal].into_iter().filter_map(VecDeque::front);
        oldest.map(|queued| now.get_seconds_since(queued.queued_at)).fold(0.0, f64::max)
    }

    pub fn count_queued_bits(&self) -> usize {
        self.queued_bits
    }

    pub fn count_live_messages(&self) -> usize {
        self.urgent.len() + self.normal.len() + self.transfers.iter().filter(|transfer| transfer.is_live).count()
    }

    /// Returns what is left of the long live messages, which leave the queues at once and are sent in parts.
    pub fn count_live_transfer_bits(&self) -> usize {
        self.transfers.iter().filter(|transfer| transfer.is_live).map(Transfer::count_remaining_bits).sum()
    }

    pub fn get_backlog(&self, view: &View) -> Backlog {
        let count_requested = |&log: &LogIndex| {
            self.requests
                .get(&log)
                .map_or(0, |request| request.sequences.count_below(view.logs[log].state.known_end) as usize)
        };
        let item_count = self.control.len() + self.due_logs.len() + usize::from(!self.writer.is_aligned());
        Backlog {
            live_bits: self.queued_bits
                + item_count * TYPICAL_ITEM_BITS
                + self.transfers.iter().map(Transfer::count_remaining_bits).sum::<usize>(),
            catch_up_bits: (self.unannounced_logs.len() + self.requests_to_send.len()) * TYPICAL_ITEM_BITS
                + self.requested_logs.iter().map(count_requested).sum::<usize>() * TYPICAL_REQUESTED_BITS,
        }
    }

    /// Ends the current symbol, and prepares the stream for a receiver that has nothing of it so far.
    pub fn restart_stream(&mut self, view: &View) -> Payload {
        self.writer.pad_symbol();
        self.needs_reset = true;
        self.reported_unavailable.clear();
        self.transfers.iter_mut().for_each(|transfer| transfer.rest = None);
        // Sending a lone header again is cheaper than answering a request for it.
        for (&log, live) in self.live.iter_mut().filter(|(_, live)| live.sent_end == 1 && live.queued.is_empty()) {
            live.unresolved.insert(0..1);
            live.sent_end = 0;
            self.postponed_logs.insert(log);
        }
        // The logs with the most messages are the likeliest to have one that the receiver lacks.
        let mut logs = Vec::from_iter(self.live.iter().filter(|(_, live)| live.sent_end > 0).map(|(&log, _)| log));
        logs.sort_by_key(|&log| std::cmp::Reverse(view.logs[log].state.known_end));
        self.unannounced_logs.retain(|log| self.live.get(log).is_some_and(|live| live.sent_end == 0));
        self.unannounced_logs.extend(logs);
        self.writer.take_bits()
    }

    pub fn take_bits(&mut self, view: &View, find_rooms: FindRooms, min_bits: usize) -> Payload {
        if std::mem::take(&mut self.needs_reset) {
            self.writer.reset_tables();
        }
        while self.writer.count_pending_bits() < min_bits {
            let position = self.writer.get_position();
            if self.write_control(view) || self.write_queued(view, Priority::Urgent) || self.write_due_range(view) {
                continue;
            }
            let is_live = self.catch_up_credit <= 0 && self.write_queued(view, Priority::Normal);
            if !is_live && !self.write_catch_up(view, find_rooms) {
                if std::mem::take(&mut self.catch_up_credit) > 0 {
                    continue;
                }
                self.writer.pad_symbol();
                break;
            }
            let bit_count = (self.writer.get_position() - position) as isize;
            self.catch_up_credit += if is_live { bit_count / LIVE_BITS_PER_CATCH_UP_BIT as isize } else { -bit_count };
            self.catch_up_credit = self.catch_up_credit.max(-(PART_BITS as isize));
        }
        self.writer.take_bits()
    }

    fn write_control(&mut self, view: &View) -> bool {
        match self.control.pop_front() {
            Some(Control::Item(item)) => self.writer.write_item(&item),
            Some(Control::Extent(log)) => {
                self.writer.write_name(&view.logs[log], view.logs[log].state.known_end, false)
            }
            None => return false,
        }
        true
    }

    /// Writes what has to precede a live answer: the log's start, and its header if that was deferred.
    fn announce_log(&mut self, view: &View, log: LogIndex) {
        let Some(live) = self.live.get_mut(&log) else { return };
        if !self.writer.is_announced(view.logs[log].id) {
            self.writer.write_name(&view.logs[log], live.sent_end, true);
        }
        if let Some(header) = live.deferred_header.take() {
            self.write_answer(view, log, 0..1, Some(&header), None);
        }
    }

    /// A message goes after the few earlier ones of its log that wait too. It could not be shown before them, and answers in
    /// order are shorter.
    fn take_queued(&mut self, priority: Priority) -> Option<Queued> {
        let first = if priority == Priority::Urgent { &self.urgent } else { &self.normal }.front()?;
        let (log, sequence) = (first.log, first.message.id.sequence);
        let earlier_count = self.live.get(&log).map_or(0, |live| live.queued.count_below(sequence));
        let is_earlier = |queued: &Queued| queued.log == log && queued.message.id.sequence < sequence;
        if (1..=MAX_PROMOTED_COUNT).contains(&earlier_count) {
            let earlier = self.normal.iter().enumerate().filter(|(_, queued)| is_earlier(queued));
            if let Some((index, _)) = earlier.min_by_key(|(_, queued)| queued.message.id.sequence) {
                return self.normal.remove(index);
            }
        }
        if priority == Priority::Urgent { &mut self.urgent } else { &mut self.normal }.pop_front()
    }

    fn write_queued(&mut self, view: &View, priority: Priority) -> bool {
        let Some(Queued { log, message, .. }) = self.take_queued(priority) else { return false };
        self.queued_bits -= message.estimate_item_bits();
        if message.payload.bit_count > PART_BITS {
            let index = if priority == Priority::Urgent { self.transfers.len().min(1) } else { self.transfers.len() };
            self.transfers.insert(index, Transfer { log, message, is_live: true, rest: None });
            return true;
        }
        self.announce_log(view, log);
        let sequence = message.id.sequence;
        let sequences = self.live.get(&log).map_or(sequence..sequence + 1, |live| live.find_answer(sequence));
        self.write_answer(view, log, sequences, Some(&message), None);
        true
    }

    fn write_due_range(&mut self, view: &View) -> bool {
        let Some(log) = self.due_logs.pop_first() else { return false };
        let Some(live) = self.live.get(&log) else { return true };
        let range = live.find_due_range(view, log);
        if range.is_some() || live.sent_end > 0 || live.flush_end > 0 {
            self.announce_log(view, log);
        }
        range.into_iter().for_each(|range| self.write_answer(view, log, range, None, None));
        true
    }

    fn write_catch_up(&mut self, view: &View, find_rooms: FindRooms) -> bool {
        if let Some(item) = self.requests_to_send.pop_front() {
            self.writer.write_item(&item);
            return true;
        }
        if self.write_part(view) {
            return true;
        }
        // A receiver requests only what is announced, so announcements go first unless the stream is busy.
        if (self.catch_up_credit <= 0 || self.requested_logs.is_empty())
            && let Some(log) = self.unannounced_logs.pop_front()
        {
            self.announce_log(view, log);
            return true;
        }
        self.write_requested(view, find_rooms)
    }

    /// A receiver shows an origin's new messages only after all older ones, so one log is finished before the next. Those that
    /// hold back a live message go first, and among them the shortest.
    fn choose_requested_log(&self, view: &View) -> Option<LogIndex> {
        let get_rank = |&log: &LogIndex| {
            let request = self.requests.get(&log)?;
            let sent_end = self.live.get(&log).map_or(0, |live| live.sent_end);
            let is_idle = sent_end <= request.sequences.get_span().end;
            Some((is_idle, request.sequences.count_below(view.logs[log].state.known_end)))
        };
        self.requested_logs.iter().copied().min_by_key(get_rank)
    }

    fn write_requested(&mut self, view: &View, find_rooms: FindRooms) -> bool {
        let Some(log) = self.choose_requested_log(view) else { return false };
        let answer = self.find_requested(log).and_then(|(requested, audience)| {
            Some((find_requested_answer(view, log, &find_rooms(audience, log), &requested)?, audience))
        });
        if answer.is_none() {
            self.requested_logs.remove(&log);
        }
        let Some(((mut sequences, mut message), audience)) = answer else { return true };
        if let Some(message) = message.take_if(|message| message.payload.bit_count > PART_BITS) {
            sequences.end -= 1;
            self.remove_requested(log, sequences.end..sequences.end + 1);
            self.transfers.push_back(Transfer { log, message, is_live: false, rest: None });
        }
        if !sequences.is_empty() {
            self.write_answer(view, log, sequences, message.as_deref(), Some(audience));
        }
        true
    }

    fn write_part(&mut self, view: &View) -> bool {
        let Some(mut transfer) = self.transfers.pop_front() else { return false };
        let (log, sequence) = (transfer.log, transfer.message.id.sequence);
        if transfer.is_live {
            self.announce_log(view, log);
        }
        let first = transfer.rest.is_none().then(|| (self.writer.find_or_name_log(&view.logs[log]), sequence));
        let body = transfer.rest.take().unwrap_or_else(|| encode_long_body(&view.config.federation, &transfer.message));
        let mut reader = BitReader::new(&body);
        let bits = reader.read_payload(body.bit_count.min(PART_BITS)).unwrap_or_default();
        transfer.rest = reader.read_payload(reader.get_remaining_bits()).ok().filter(|rest| rest.bit_count > 0);
        self.writer.write_item(&NetItem::Part { first, is_last: transfer.rest.is_none(), bits });
        if transfer.rest.is_some() {
            self.transfers.push_front(transfer);
        } else {
            self.record_answer(view, log, sequence..sequence + 1, Some(&transfer.message), transfer.is_live);
        }
        true
    }

    fn write_answer(
        &mut self,
        view: &View,
        log: LogIndex,
        sequences: Range<u32>,
        message: Option<&Message>,
        audience: Option<u32>,
    ) {
        let skipped = RangeSet::from(sequences.start..sequences.end - u32::from(message.is_some()));
        let unavailable = view.logs[log].get_unavailable().get_intersection(&skipped);
        if !unavailable.is_empty() && !self.reported_unavailable.entry(log).or_default().is_superset(&unavailable) {
            let (index, sequences) = (self.writer.find_or_name_log(&view.logs[log]), view.logs[log].get_unavailable());
            self.reported_unavailable.insert(log, sequences.clone());
            self.writer.write_item(&NetItem::Unavailable { log: index, sequences });
        }
        self.writer.write_answer(
            (&view.config.federation, view.minute),
            &view.logs[log],
            sequences.clone(),
            message,
            audience,
        );
        self.record_answer(view, log, sequences, message, audience.is_none());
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

    fn record_answer(
        &mut self,
        view: &View,
        log: LogIndex,
        sequences: Range<u32>,
        message: Option<&Message>,
        is_live: bool,
    ) {
        self.remove_requested(log, sequences.clone());
        if let Some(live) = self.live.get_mut(&log).filter(|_| is_live) {
            live.record_answer(sequences);
            self.due_logs.extend(live.find_due_range(view, log).map(|_| log));
        }
        let Some(message) = message else { return };
        if is_live {
            self.flush_other_stripes(view, log, message.id.sequence);
        }
        self.written_messages.extend((is_live && message.kind == MessageKind::Text).then_some(message.id));
        if view.logs[log].is_own {
            self.own_messages.push_back((
                self.writer.get_position().div_ceil(SYMBOL_BITS as u64),
                log,
                message.id.sequence,
            ));
        }
    }
}
