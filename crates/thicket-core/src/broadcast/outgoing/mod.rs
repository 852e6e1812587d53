//! What waits for one outgoing stream. `writing` and `catch_up` turn it into items.

mod backlog;
mod bulk;
mod catch_up;
mod copies;
mod gaps;
mod positions;
mod queue;
mod requests;
mod urgent;
mod writing;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use bulk::Bulk;
use positions::Checkpoints;
use queue::LiveQueue;
use requests::{Request, Turn};
use rustc_hash::FxHashMap;

use super::answers::LiveRange;
use super::coding::ItemWriter;
use super::frontier::Frontier;
use super::tuning::*;
use crate::config::MAX_NET_STATIONS;
use crate::log::LogIndex;
use crate::message::{Message, MessageId, Payload, Priority, ServerId, TYPICAL_MESSAGE_BITS};
use crate::net::{Backlog, list_stations};
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::token_bucket::TokenBucket;
use crate::wire::net_item::NetItem;

/// Returns the rooms that the stations in a bit set need of a log.
pub type FindRooms<'a> = &'a dyn Fn(u32, LogIndex) -> Arc<RoomSet>;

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
    /// Set for a stream to children. Only that has a frontier and a backlog.
    is_shared: bool,
    frontier: Frontier,
    pub checkpoints: Checkpoints,
    /// For each origin: the bit set of the children that have joined before one of its live messages, which their backlog may hold.
    pub held_stations: FxHashMap<ServerId, u32>,
    /// The origins that have a backlog, each with whether that holds back a message which has been sent.
    backlog_origins: BTreeMap<ServerId, bool>,
    /// Paces the headers and the ends of the origins without a message for the net, at this rate.
    header_bucket: TokenBucket,
    header_bps: f64,
    pub bulk: Bulk,
    pub control: VecDeque<Control>,
    /// Requests and queries, which wait behind live messages.
    pub requests_to_send: VecDeque<NetItem>,
    /// The chunks of files, which wait behind all else.
    pub background: VecDeque<NetItem>,
    pub live: BTreeMap<LogIndex, LiveRange>,
    pub requests: BTreeMap<LogIndex, Request>,
    pub queue: LiveQueue,
    transfers: VecDeque<Transfer>,
    /// The logs that may have a filtered range due or a new start to announce.
    due_logs: BTreeSet<LogIndex>,
    /// The logs that may have a requested answer.
    requested_logs: BTreeSet<LogIndex>,
    /// For the main stream and the catch-up stream.
    turns: [Turn; 2],
    /// For each station: the answers since it joined that were chosen by their age.
    pub oldest_answer_counts: [usize; MAX_NET_STATIONS],
    /// The logs that may have requested messages to search for urgent ones, and those in which some were found.
    unscanned_logs: BTreeSet<LogIndex>,
    urgent_logs: BTreeSet<LogIndex>,
    /// The logs whose live range starts beyond the frontier, and is not announced yet.
    unannounced_logs: VecDeque<LogIndex>,
    /// The logs to resolve again once the queues have space.
    pub postponed_logs: BTreeSet<LogIndex>,
    /// The bits that catch-up may send ahead of live messages.
    catch_up_credit: isize,
    /// The same for the positions that a child lacks. They get as many bits as all else, since the logs need names until it has them.
    position_credit: isize,
    /// Advances by the bits of catch-up. Each [`PART_BITS`] of it are the turn of one class.
    catch_up_bits: usize,
    pub reported_unavailable: BTreeMap<LogIndex, RangeSet>,
    /// The messages that are sent whatever their rooms are, since a receiver has to hold them.
    pub copies: VecDeque<(LogIndex, Arc<Message>)>,
    /// This server's own messages, each with the number of symbols of the stream up to its end.
    own_messages: VecDeque<(u64, LogIndex, u32)>,
    /// The text messages written without a request, for tracing.
    pub written_messages: Vec<MessageId>,
}

impl Outgoing {
    /// Starts to send log `log`, which has no live range, from `start` on.
    pub fn start_live(&mut self, view: &View, log: LogIndex, start: u32) {
        let mut live = LiveRange::new(start);
        if let Some(request) = self.requests.get(&log) {
            live.flush_requested(&request.sequences);
            live.flush_requested(&request.sequences.get_intersection(&(0..view.logs[log].state.known_end).into()));
        }
        self.live.insert(log, live);
        self.writer.forget_announcement(view.logs[log].id);
        if !self.is_shared {
            self.due_logs.insert(log);
        } else if start > self.frontier.get_position(view.logs[log].id).end {
            self.unannounced_logs.push_back(log);
        }
        self.schedule_request(log);
    }

    /// Leaves the rest of log `log` to requests.
    pub fn stop_live(&mut self, log: LogIndex) {
        self.schedule_request(log);
        let Some(live) = self.live.remove(&log) else { return };
        if !live.queued.is_empty() {
            self.queue.retain_messages(|other, _| other != log);
            self.transfers.retain(|transfer| transfer.log != log || !transfer.is_live);
        }
        // The receivers do not request overtaken numbers until they know that the live range has ended.
        if live.get_pending().count_below(live.sent_end) > 0 {
            self.control.push_back(Control::Extent(log));
        }
    }

    /// Queues the live messages of `rooms` that log `log` has gained. For children, a header that orders nothing waits for the
    /// first other message. The messages among `live_arrivals` have just arrived live, so they are no backlog however late they are.
    pub fn update_live(&mut self, view: &View, log: LogIndex, rooms: &RoomSet, live_arrivals: &RangeSet) {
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
        let (origin, state) = (view.logs[log].id.origin, &view.logs[log].state);
        let (may_wait, has_messages) = (self.is_shared && !view.logs[log].is_own, !messages.is_empty());
        for message in messages {
            let sequence = message.id.sequence;
            let is_old = self.is_shared && !live_arrivals.contains(sequence) && backlog::is_old(view, &message);
            if may_wait && sequence == 0 && state.predecessors.is_empty() && live.sent_end == 0 && live.flush_end == 0 {
                live.deferred_header = Some(message);
            } else if may_wait
                && (sequence == 0 && live.sent_end == 0 || is_old && message.priority != Priority::Urgent)
            {
                live.queued.remove(sequence..sequence + 1);
                live.backlog.insert(sequence..sequence + 1);
                *self.backlog_origins.entry(origin).or_default() |= live.sent_end > sequence;
            } else {
                self.queue.push_message(view.now, log, message, is_old);
            }
        }
        if view.logs[log].has_successor() && live.flush_end < state.known_end {
            self.backlog_origins.entry(origin).or_default();
        }
        let is_behind = has_messages && live.unresolved.count_below(state.known_end) >= MAX_UNANNOUNCED_BACKLOG;
        live.is_length_due |= self.is_shared
            && (is_behind || !live.backlog.is_empty())
            && state.known_end.saturating_sub(live.sent_end) >= MAX_UNANNOUNCED_BACKLOG;
        if live.is_length_due || live.find_due_range(view, log).is_some() {
            self.due_logs.insert(log);
        }
    }

    /// Call it when the rooms of live answers have changed. The caller then updates all logs. The queued messages that are still
    /// `is_needed` keep their order.
    pub fn reconsider_live(&mut self, is_needed: impl Fn(&Message) -> bool) {
        self.live.values_mut().for_each(LiveRange::reconsider_unsent);
        self.queue.retain_messages(|log, message| {
            let Some(live) = self.live.get_mut(&log).filter(|_| !is_needed(message)) else { return true };
            live.queued.remove(message.id.sequence..message.id.sequence + 1);
            live.unresolved.insert(message.id.sequence..message.id.sequence + 1);
            false
        });
    }

    pub fn has_queue_space(&self) -> bool {
        self.queue.count_messages() < MAX_QUEUE_LENGTH / 2
    }

    /// Keeps the stream from sending a message that its receiver has.
    pub fn exclude_message(&mut self, log: LogIndex, sequence: u32) {
        self.remove_requested(log, u32::MAX, sequence..sequence + 1);
        if let Some(live) = self.live.get_mut(&log).filter(|live| live.unresolved.contains(sequence)) {
            live.unresolved.remove(sequence..sequence + 1);
            live.filtered.insert(sequence..sequence + 1);
        }
    }

    /// Returns this server's messages that end within `symbols`, which a receiver has acknowledged.
    pub fn take_forwarded(&mut self, symbols: Range<u64>) -> Vec<(LogIndex, u32)> {
        let first = self.own_messages.partition_point(|&(end, ..)| end <= symbols.start);
        let last = self.own_messages.partition_point(|&(end, ..)| end <= symbols.end);
        self.own_messages.drain(first..last).map(|(_, log, sequence)| (log, sequence)).collect()
    }

    /// Stops waiting for the acknowledgement of the messages that end within the first `symbol_count` symbols.
    pub fn forget_own_messages(&mut self, symbol_count: u64) {
        self.own_messages.retain(|&(end, ..)| end > symbol_count);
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

    /// Returns about how many bits the answers for the bit set `stations` have.
    fn count_requested_bits(&self, view: &View, stations: u32) -> usize {
        let count_requested = |&log: &LogIndex| {
            self.requests.get(&log).map_or(0, |request| {
                // A parent's request has no audience, and is for all rooms.
                let answer_bits = if request.audience == 0 { TYPICAL_MESSAGE_BITS } else { TYPICAL_REQUESTED_BITS };
                let requested = list_stations(request.ready_stations & stations)
                    .filter_map(|station| request.get_sequences(station));
                let counts = requested.map(|sequences| sequences.count_below(view.logs[log].state.known_end));
                answer_bits * counts.max().unwrap_or(0) as usize
            })
        };
        self.requested_logs.iter().map(count_requested).sum()
    }

    pub fn get_bulk_backlog(&self, view: &View) -> Backlog {
        let item_count = self.bulk.subscriptions.len() + usize::from(!self.bulk.writer.is_aligned());
        let catch_up_bits = item_count * TYPICAL_ITEM_BITS + self.count_requested_bits(view, self.bulk.stations);
        Backlog { live_bits: 0, catch_up_bits }
    }

    pub fn get_backlog(&self, view: &View) -> Backlog {
        let item_count = self.control.len() + self.due_logs.len() + usize::from(!self.writer.is_aligned());
        let count_body_bits = |item: &NetItem| match item {
            NetItem::Optional { bits, .. } => bits.bit_count,
            NetItem::WantListed { ranges, .. } => ranges.len() * TYPICAL_LISTED_BITS,
            _ => 0,
        };
        let live_bits = self.queue.count_bits()
            + item_count * TYPICAL_ITEM_BITS
            + self.transfers.iter().map(Transfer::count_remaining_bits).sum::<usize>();
        // A chunk would lengthen the cycle of the messages that wait.
        let chunks = self.background.iter().filter(|_| self.count_live_messages() == 0);
        Backlog {
            live_bits,
            catch_up_bits: (self.unannounced_logs.len() + self.requests_to_send.len()) * TYPICAL_ITEM_BITS
                + self.checkpoints.count_waiting_bits()
                + self.copies.iter().map(|(_, message)| message.estimate_item_bits()).sum::<usize>()
                + self.requests_to_send.iter().chain(chunks).map(count_body_bits).sum::<usize>()
                + self.count_backlog_bits(view)
                + self.count_requested_bits(view, !self.bulk.stations),
        }
    }
}
