//! What waits for one outgoing stream. `writing` and `catch_up` turn it into items.

mod catch_up;
mod gaps;
mod queue;
mod urgent;
mod writing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use queue::LiveQueue;

use super::answers::LiveRange;
use super::coding::ItemWriter;
use super::tuning::*;
use crate::log::LogIndex;
use crate::message::{Message, MessageId, Payload, Priority, TYPICAL_MESSAGE_BITS};
use crate::net::Backlog;
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::wire::net_item::NetItem;

/// Returns the rooms that the stations in a bit set need of a log.
pub type FindRooms<'a> = &'a dyn Fn(u32, LogIndex) -> Arc<RoomSet>;

/// What receivers have requested of one log.
#[derive(Default)]
pub struct Request {
    pub sequences: RangeSet,
    /// The bit set of the requesting stations.
    pub audience: u32,
    /// The log's length at the first scan after the last open request. Later messages are new to the receivers, and not catch-up.
    open_start: Option<u32>,
    /// The numbers that have been searched for urgent messages, and those that were found and are not sent yet.
    scanned: RangeSet,
    urgent: RangeSet,
}

pub enum Control {
    Item(NetItem),
    /// Names a log with its known length.
    Extent(LogIndex),
    /// The same for a child whose origin may have lost messages. It is withdrawn if that child shows that it has not.
    ExtentForOrigin(LogIndex),
    /// Says that these messages are unavailable.
    Gaps(LogIndex, RangeSet),
}

/// A message that is sent in parts.
struct Transfer {
    log: LogIndex,
    message: Arc<Message>,
    is_live: bool,
    /// A new urgent message, which goes ahead of the live normal ones.
    is_urgent: bool,
    /// What is left of the body, once the first part is sent.
    rest: Option<Payload>,
    /// A receiver has entered the stream after the first part.
    needs_repetition: bool,
    is_repeated: bool,
    /// Until the stream has reached this position, the transfer starts only if nothing else waits.
    deferred_until: u64,
}

impl Transfer {
    fn new(log: LogIndex, message: Arc<Message>, is_live: bool, is_new: bool) -> Self {
        let is_urgent = is_new && message.priority == Priority::Urgent;
        Self {
            log,
            message,
            is_live,
            is_urgent,
            rest: None,
            needs_repetition: false,
            is_repeated: false,
            deferred_until: 0,
        }
    }

    fn count_remaining_bits(&self) -> usize {
        self.rest.as_ref().unwrap_or(&self.message.payload).bit_count
    }
}

#[derive(Default)]
pub struct Outgoing {
    writer: ItemWriter,
    pub control: VecDeque<Control>,
    /// Requests and queries, which wait behind live messages.
    pub requests_to_send: VecDeque<NetItem>,
    pub live: BTreeMap<LogIndex, LiveRange>,
    pub requests: BTreeMap<LogIndex, Request>,
    pub queue: LiveQueue,
    transfers: VecDeque<Transfer>,
    /// The logs that may have a filtered range due or a new start to announce.
    due_logs: BTreeSet<LogIndex>,
    /// The logs that may have a requested answer.
    requested_logs: BTreeSet<LogIndex>,
    /// Those that may have requested messages to search for urgent ones, and those in which some were found.
    unscanned_logs: BTreeSet<LogIndex>,
    urgent_logs: BTreeSet<LogIndex>,
    /// The logs to announce when nothing else waits.
    unannounced_logs: VecDeque<LogIndex>,
    /// The logs to resolve again once the queues have space.
    pub postponed_logs: BTreeSet<LogIndex>,
    /// The bits that catch-up may send ahead of live messages.
    catch_up_credit: isize,
    pub reported_unavailable: BTreeMap<LogIndex, RangeSet>,
    /// This server's messages that are sent again because their holder is gone, until a receiver acknowledges them.
    pub renewals: BTreeMap<LogIndex, RangeSet>,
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
        if let Some(request) = self.requests.get(&log) {
            live.flush_requested(&request.sequences);
            live.flush_requested(&request.sequences.get_intersection(&(0..view.logs[log].state.known_end).into()));
        }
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
        self.schedule_request(log);
        let Some(live) = self.live.remove(&log) else { return };
        if !live.queued.is_empty() {
            self.queue.remove_log(log);
            self.transfers.retain(|transfer| transfer.log != log || !transfer.is_live);
        }
        // The receivers do not request overtaken numbers until they know that the live range has ended.
        if live.get_pending().count_below(live.sent_end) > 0 {
            self.control.push_back(Control::Extent(log));
        }
    }

    /// Queues the live messages of `rooms` that log `log` has gained. A header that orders nothing waits for the first other
    /// message, or, if `expects_messages`, for an idle stream.
    pub fn update_live(&mut self, view: &View, log: LogIndex, rooms: &RoomSet, expects_messages: bool) {
        let free_count = MAX_QUEUE_LENGTH.saturating_sub(self.queue.count_messages());
        let Some(live) = self.live.get_mut(&log) else { return };
        // The receiver may have been told the log's length before, and does not request the numbers below it again.
        if std::mem::take(&mut live.has_new_open_request) {
            live.flush_end = live.flush_end.max(view.logs[log].state.known_end);
        }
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
            self.queue.push_message(view.now, log, message);
        }
        if live.find_due_range(view, log).is_some() {
            self.due_logs.insert(log);
        }
    }

    pub fn has_queue_space(&self) -> bool {
        self.queue.count_messages() < MAX_QUEUE_LENGTH / 2
    }

    pub fn add_request(&mut self, log: LogIndex, sequences: &RangeSet, audience: u32) {
        let request = self.requests.entry(log).or_default();
        request.sequences.union_with(sequences);
        // Another station has other rooms, and may ask for messages that were sent before.
        (request.audience, request.scanned) = (request.audience | audience, RangeSet::default());
        request.open_start.take_if(|_| sequences.is_open());
        self.reported_unavailable.entry(log).and_modify(|reported| reported.subtract(sequences));
        if let Some(live) = self.live.get_mut(&log) {
            live.flush_requested(sequences);
            live.has_new_open_request |= sequences.is_open();
            self.due_logs.insert(log);
        }
        self.schedule_request(log);
    }

    pub fn schedule_request(&mut self, log: LogIndex) {
        if self.requests.contains_key(&log) {
            self.requested_logs.insert(log);
            self.unscanned_logs.insert(log);
        }
    }

    /// Keeps the stream from sending a message that its receiver has.
    pub fn exclude_message(&mut self, log: LogIndex, sequence: u32) {
        self.remove_requested(log, sequence..sequence + 1);
        self.end_renewal(log, sequence);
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
        let forwarded = Vec::from_iter(self.own_messages.drain(first..last).map(|(_, log, sequence)| (log, sequence)));
        forwarded.iter().for_each(|&(log, sequence)| self.end_renewal(log, sequence));
        forwarded
    }

    /// Stops waiting for the acknowledgement of the messages that end within the first `symbol_count` symbols.
    pub fn forget_own_messages(&mut self, symbol_count: u64) {
        self.own_messages.retain(|&(end, ..)| end > symbol_count);
    }

    fn end_renewal(&mut self, log: LogIndex, sequence: u32) {
        if let Some(sequences) = self.renewals.get_mut(&log) {
            sequences.remove(sequence..sequence + 1);
            self.renewals.retain(|_, sequences| !sequences.is_empty());
        }
    }

    /// Returns the messages of this server's `log` that are written and not acknowledged.
    pub fn find_unacknowledged(&self, log: LogIndex) -> RangeSet {
        self.own_messages.iter().filter(|&&(_, other, _)| other == log).map(|&(.., sequence)| sequence).collect()
    }

    /// Returns whether a long message or a requested answer waits.
    pub fn has_catch_up(&self) -> bool {
        !self.transfers.is_empty() || !self.requested_logs.is_empty()
    }

    /// Lists the queued and the long messages, and the first [`SAMPLE_LENGTH`] requested ones of each log.
    pub fn sample_messages(&self, view: &View) -> Vec<(LogIndex, Arc<Message>)> {
        let transfers = self.transfers.iter().map(|transfer| (transfer.log, &transfer.message));
        let queued = self.queue.list_messages().chain(transfers);
        let mut messages = Vec::from_iter(queued.map(|(log, message)| (log, message.clone())));
        for &log in &self.requested_logs {
            if let Some(first) = self.find_requested(log).and_then(|(sequences, _)| sequences.get_first()) {
                messages
                    .extend(view.read_messages(log, first, SAMPLE_LENGTH).into_iter().map(|message| (log, message)));
            }
        }
        messages
    }

    pub fn count_live_messages(&self) -> usize {
        self.queue.count_messages() + self.transfers.iter().filter(|transfer| transfer.is_live).count()
    }

    /// Returns what is left of the long live messages, which leave the queues at once and are sent in parts.
    pub fn count_live_transfer_bits(&self) -> usize {
        self.transfers.iter().filter(|transfer| transfer.is_live).map(Transfer::count_remaining_bits).sum()
    }

    pub fn get_backlog(&self, view: &View) -> Backlog {
        let count_requested = |&log: &LogIndex| {
            self.requests.get(&log).map_or(0, |request| {
                // A parent's request has no audience, and is for all rooms.
                let answer_bits = if request.audience == 0 { TYPICAL_MESSAGE_BITS } else { TYPICAL_REQUESTED_BITS };
                answer_bits * request.sequences.count_below(view.logs[log].state.known_end) as usize
            })
        };
        let item_count = self.control.len() + self.due_logs.len() + usize::from(!self.writer.is_aligned());
        Backlog {
            live_bits: self.queue.count_bits()
                + item_count * TYPICAL_ITEM_BITS
                + self.transfers.iter().map(Transfer::count_remaining_bits).sum::<usize>(),
            catch_up_bits: (self.unannounced_logs.len() + self.requests_to_send.len()) * TYPICAL_ITEM_BITS
                + self.requested_logs.iter().map(count_requested).sum::<usize>(),
        }
    }
}
