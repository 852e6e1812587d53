//! What the two ends of one link have requested from each other, and which of the peer's requests have answers that are due.

mod added_rooms;
mod channel;
mod needs;
mod requests;
mod supply;

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use channel::Subscription;
pub use channel::{Channel, Stream, SubscriptionKey};
pub use needs::Needs;
use rustc_hash::FxHashMap;
pub use supply::{Answer, Supply};

use super::session::{OpenRequest, ReceivedAnswer, Session, StreamTarget};
use super::tuning::{MAX_REPAIR_BACKLOG, MAX_URGENT_SCANS_PER_CALL};
use super::view::{Action, View};
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::time::Instant;
use crate::wire::control::LogRecord;
use crate::wire::health::Backlog;

/// The priority at which a subscription is scanned for answers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ScanKind {
    CatchUp,
    Repair,
    /// The urgent messages of a backlog, which the receiver previews until the rest has arrived.
    Urgent,
}

pub struct Subscriptions {
    link: LinkId,
    redundancy: usize,
    channels: FxHashMap<LogIndex, Box<Channel>>,
    /// A superset of the logs whose channel has `peer_fetches`.
    fetched_logs: BTreeSet<LogIndex>,
    /// The subscriptions to scan, by [`ScanKind`]. A backlog is such an entry and a range, never a list of messages.
    pub scans: [VecDeque<SubscriptionKey>; 3],
    /// Whether the peer has paused the scans of [`ScanKind::CatchUp`]; see `pauses`.
    pub is_paused: bool,
    /// Whether the peer has counted its suppliers, which it does on its return from an isolation.
    pub has_peer_returned: bool,
    /// Since when there may be something to send.
    pub waiting_since: Option<Instant>,
    /// The subscriptions that wait for the acknowledgement of a `blocking_position`, in ascending order of it.
    blocked: VecDeque<(u64, SubscriptionKey)>,
    /// The requests that the current review will send in lists.
    open_requests: Vec<OpenRequest>,
    /// When this node has set `awaits_closed_answer` of each log, in ascending order.
    closed_requests: VecDeque<(Instant, LogIndex)>,
    /// The stream position of this node's last `Want`.
    pub want_position: u64,
    awaits_barrier_echo: bool,
}

impl Subscriptions {
    pub fn new(link: LinkId, redundancy: usize) -> Self {
        Self {
            link,
            redundancy,
            channels: FxHashMap::default(),
            fetched_logs: BTreeSet::new(),
            scans: Default::default(),
            is_paused: false,
            has_peer_returned: false,
            waiting_since: None,
            blocked: VecDeque::new(),
            open_requests: Vec::new(),
            closed_requests: VecDeque::new(),
            want_position: 0,
            awaits_barrier_echo: false,
        }
    }

    pub fn find_channel(&self, log: LogIndex) -> Option<&Channel> {
        self.channels.get(&log).map(Box::as_ref)
    }

    /// Adds the channel if there is none.
    pub fn get_channel(&mut self, log: LogIndex) -> &mut Channel {
        self.channels.entry(log).or_insert_with(|| Box::new(Channel::new(self.link, log, self.redundancy)))
    }

    pub fn list_logs(&self) -> impl Iterator<Item = LogIndex> {
        self.channels.keys().copied()
    }

    /// Iterates over the channels on which the peer may have an unanswered `Fetch`.
    pub fn list_fetched_channels(&self) -> impl Iterator<Item = &Channel> {
        self.fetched_logs.iter().filter_map(|&log| self.find_channel(log))
    }

    /// A repair scan schedules a catch-up scan for what it leaves.
    pub fn schedule_scan(&mut self, now: Instant, key: SubscriptionKey, kind: ScanKind) {
        self.waiting_since.get_or_insert(now);
        let subscription = &mut self.get_channel(key.log).subscriptions[key.replica];
        if !std::mem::replace(&mut subscription.is_scheduled[kind as usize], true) {
            self.scans[kind as usize].push_back(key);
        }
    }

    /// Moves the catch-up scan that is furthest behind in time to the head of its queue. With equal turns, a contact that is too
    /// short for the backlog would leave hours of the busiest origin's messages, instead of the last minutes of all.
    ///
    /// A scan of unknown age goes first. The order stays if none is known to be before `max_minute`.
    pub fn promote_oldest_scan(&mut self, max_minute: u32) {
        let get_minute = |key: &SubscriptionKey| self.find_channel(key.log)?.subscriptions[key.replica].catch_up_minute;
        let minutes = self.scans[ScanKind::CatchUp as usize].iter().map(get_minute);
        let has_old_scan = minutes.clone().flatten().any(|minute| minute < max_minute);
        let oldest = minutes.zip(0..).min().filter(|_| has_old_scan);
        let scans = &mut self.scans[ScanKind::CatchUp as usize];
        if let Some(key) = oldest.and_then(|(_, index)| scans.remove(index)) {
            scans.push_front(key);
        }
    }

    pub fn handle_pause(&mut self, now: Instant, is_paused: bool, supplier_count: u32) {
        self.has_peer_returned |= supplier_count > 0;
        self.is_paused = is_paused;
        self.waiting_since.get_or_insert(now);
    }

    /// Returns whether a scan is scheduled that is not paused.
    pub fn has_due_scans(&self) -> bool {
        let [catch_up, repair, urgent] = &self.scans;
        !(repair.is_empty() && urgent.is_empty() && (self.is_paused || catch_up.is_empty()))
    }

    /// Schedules a scan for the urgent messages from sequence number `start` on, or from where an unfinished one stopped.
    pub fn schedule_urgent_scan(&mut self, now: Instant, key: SubscriptionKey, start: u32) {
        let subscription = &mut self.get_channel(key.log).subscriptions[key.replica];
        subscription.urgent_start = subscription.urgent_start.min(start);
        if subscription.urgent_start != OPEN_END {
            self.schedule_scan(now, key, ScanKind::Urgent);
        }
    }

    /// Advances the scans of [`ScanKind::Urgent`] until the first one is at a message. Returns the answer that carries it, and
    /// the `next_start` for [`Self::finish_urgent_turn`]. It gives up after [`MAX_URGENT_SCANS_PER_CALL`] batches.
    pub fn find_urgent_answer(&mut self, view: &View) -> Option<(Answer, u32)> {
        for _ in 0..MAX_URGENT_SCANS_PER_CALL {
            let key = *self.scans[ScanKind::Urgent as usize].front()?;
            let channel = &*self.get_channel(key.log);
            let start = channel.subscriptions[key.replica].urgent_start;
            match Supply::open(view, channel, key.replica).map(|supply| supply.scan_urgent(start)) {
                Some((Some(answer), next_start)) => return Some((answer, next_start)),
                result => self.finish_urgent_turn(view.now, result.map(|(_, next_start)| next_start)),
            }
        }
        None
    }

    /// Moves the first urgent scan to the end of its queue. Without a `next_start` it stops, since its subscription is blocked.
    pub fn finish_urgent_turn(&mut self, now: Instant, next_start: Option<u32>) {
        let Some(key) = self.scans[ScanKind::Urgent as usize].pop_front() else { return };
        let subscription = &mut self.get_channel(key.log).subscriptions[key.replica];
        subscription.is_scheduled[ScanKind::Urgent as usize] = false;
        if let Some(next_start) = next_start {
            subscription.urgent_start = next_start;
            self.schedule_urgent_scan(now, key, OPEN_END);
        }
    }

    /// Schedules a scan of each subscription of `log` whose first unanswered numbers are due as a filtered range, or exist
    /// at all if the peer's interest `has_changed`.
    pub fn schedule_due_scans(&mut self, view: &View, log: LogIndex, has_changed: bool) {
        let known_end = view.logs[log].state.known_end;
        for replica in view.list_replicas() {
            if let Some(channel) = self.find_channel(log)
                && let Some(first) = channel.subscriptions[replica].pending.get_first()
                && first.start < known_end
                && (has_changed || supply::is_filtered_range_due(view, channel, replica, first.start..known_end))
            {
                self.schedule_scan(view.now, SubscriptionKey { log, replica }, ScanKind::Repair);
            }
        }
    }

    /// Returns how many existing sequence numbers wait for a scan, or are in flight.
    pub fn count_backlog(&self, get_known_end: impl Fn(LogIndex) -> u32) -> u64 {
        let count_pending = |channel: &Channel| {
            let scheduled =
                channel.subscriptions.iter().filter(|subscription| subscription.is_scheduled.contains(&true));
            scheduled
                .map(|subscription| u64::from(subscription.pending.count_below(get_known_end(channel.log))))
                .sum::<u64>()
        };
        // A transfer outlasts its request, in case the peer repeats that.
        let count_in_flight = |channel: &Channel| {
            let has_request = channel.subscriptions.iter().any(|subscription| subscription.outgoing.is_some());
            if has_request || !channel.peer_fetches.is_empty() {
                channel.in_flight.count_below(OPEN_END).into()
            } else {
                0
            }
        };
        self.channels.values().map(|channel| count_pending(channel) + count_in_flight(channel)).sum()
    }

    /// Returns whether [`Self::count_backlog`] includes the pending numbers of `key`.
    pub fn is_scheduled(&self, key: SubscriptionKey) -> bool {
        self.find_channel(key.log)
            .is_some_and(|channel| channel.subscriptions[key.replica].is_scheduled.contains(&true))
    }

    /// Describes what waits for a scan of [`ScanKind::CatchUp`].
    pub fn describe_catch_up(&self, view: &View) -> Backlog {
        let mut backlog = Backlog::default();
        for key in &self.scans[ScanKind::CatchUp as usize] {
            let Some(channel) = self.find_channel(key.log) else { continue };
            let (Subscription { pending, outgoing, .. }, tree) =
                (&channel.subscriptions[key.replica], view.get_tree(key.log, key.replica));
            let count = pending.count_below(view.logs[key.log].state.known_end);
            let announced_count = pending.count_below(channel.shared_extent.max(channel.peer_holds.get_span().end));
            // Toward the root a stream has all rooms, so its backlog says little about those of the servers beyond the peer.
            let is_relayed =
                outgoing.is_some_and(|stream| !stream.is_unfiltered) && !view.forest.is_leaf_child(tree, self.link);
            backlog.add_tree_count(tree, count, count.saturating_sub(announced_count), is_relayed);
        }
        backlog
    }

    /// Like [`Self::count_backlog`], for the subscriptions of [`ScanKind::CatchUp`] alone.
    pub fn count_catch_up(&self, view: &View) -> u64 {
        let count_pending = |key: &SubscriptionKey| {
            let pending = &self.find_channel(key.log)?.subscriptions[key.replica].pending;
            Some(u64::from(pending.count_below(view.logs[key.log].state.known_end)))
        };
        self.scans[ScanKind::CatchUp as usize].iter().filter_map(count_pending).sum()
    }

    /// Sends the length of `log`, unless the peer knows it. That also makes its deferred filtered ranges due.
    pub fn share_extent(&mut self, view: &View, session: &mut Session, log: LogIndex) {
        let (name, end, channel) = (session.name_log(view, log), view.logs[log].state.known_end, self.get_channel(log));
        if channel.shared_extent < end {
            channel.shared_extent = end;
            session.send_record(LogRecord::Extent { log: name, end });
        }
    }

    pub fn handle_extent(&mut self, session: &mut Session, log: LogIndex, end: u32) {
        let channel = self.get_channel(log);
        channel.shared_extent = channel.shared_extent.max(end);
        session.add_action(Action::RaiseEnd(log, end));
    }

    /// Makes the deferred filtered ranges of `tree` due, because the peer is about to move to another parent. From stale
    /// positions, that parent would fetch old messages that nobody needs.
    pub fn handle_flush(&mut self, view: &View, session: &mut Session, tree: usize) {
        for (log, _) in view.logs.list_tree_logs(tree) {
            if let Some(channel) = self.channels.get_mut(&log) {
                channel.flush_end = view.logs[log].state.known_end;
                session.add_action(Action::Review(log));
            }
        }
    }

    pub fn handle_want(
        &mut self,
        view: &View,
        session: &mut Session,
        index: u32,
        target: StreamTarget,
        missing: &RangeSet,
    ) {
        let StreamTarget { log, replica, is_unfiltered } = target;
        let Some(last) = missing.iter().next_back() else { return };
        session.add_action(Action::RaiseEnd(log, if last.end == OPEN_END { last.start } else { last.end }));
        let span = RangeSet::from(missing.get_span());
        self.record_holdings(view, session, log, &span.get_difference(missing));
        let subscription = &mut self.get_channel(log).subscriptions[replica];
        subscription.pending.union_with(&span);
        subscription.skippable_run.take();
        subscription.outgoing = Some(Stream { index, is_unfiltered });
        self.schedule_scan(view.now, SubscriptionKey { log, replica }, ScanKind::Repair);
        self.schedule_urgent_scan(view.now, SubscriptionKey { log, replica }, span.get_span().start);
        // The extent lets the requester report its progress.
        if last.end == OPEN_END && view.logs[log].state.known_end.saturating_sub(last.start) > MAX_REPAIR_BACKLOG {
            self.share_extent(view, session, log);
        }
    }

    pub fn handle_cancel(&mut self, session: &mut Session, key: SubscriptionKey) {
        let subscription = &mut self.get_channel(key.log).subscriptions[key.replica];
        (subscription.outgoing, subscription.pending) = (None, RangeSet::default());
        subscription.has_left_requester = false;
        session.add_action(Action::Review(key.log));
    }

    pub fn handle_fetch(
        &mut self,
        view: &View,
        session: &mut Session,
        log: LogIndex,
        stream: u32,
        sequences: &RangeSet,
    ) {
        self.fetched_logs.insert(log);
        let channel = self.get_channel(log);
        channel.peer_fetches.union_with(sequences);
        channel.fetch_stream = stream;
        let held = sequences.get_intersection(&channel.peer_holds);
        self.decline_fetch(view, session, log, held);
        self.schedule_scan(view.now, SubscriptionKey { log, replica: 0 }, ScanKind::CatchUp);
    }

    /// Tells the peer that its `Fetch` of `sequences` gets no answer, since either end's copy has expired.
    pub fn decline_fetch(&mut self, view: &View, session: &mut Session, log: LogIndex, sequences: RangeSet) {
        if !sequences.is_empty() {
            self.get_channel(log).peer_fetches.subtract(&sequences);
            let log = session.name_log(view, log);
            session.send_record(LogRecord::Unavailable { log, sequences });
        }
    }

    /// Records that the peer has stored `sequences` of `log`.
    pub fn record_holdings(&mut self, view: &View, session: &mut Session, log: LogIndex, sequences: &RangeSet) {
        self.get_channel(log).peer_holds.union_with(sequences);
        for range in sequences.iter().filter(|_| view.logs[log].is_own) {
            session.add_action(Action::MarkForwarded(self.link, log, range));
        }
    }

    /// Answers a request for `sequence` of `log` that has waited while a pull had it in flight.
    pub fn resume_sequence(&mut self, view: &View, log: LogIndex, sequence: u32) {
        for replica in view.list_replicas() {
            if self.get_channel(log).subscriptions[replica].pending.contains(sequence) {
                self.schedule_scan(view.now, SubscriptionKey { log, replica }, ScanKind::Repair);
            }
        }
    }

    /// Records that the peer has acknowledged message `sequence` of `log`.
    pub fn record_delivery(&mut self, view: &View, session: &mut Session, log: LogIndex, sequence: u32) {
        let (channel, sequences) = (self.get_channel(log), sequence..sequence + 1);
        channel.in_flight.remove(sequences.clone());
        channel.peer_fetches.remove(sequences.clone());
        if channel.subscriptions.iter().any(|subscription| subscription.pending.contains(sequence)) {
            session.add_action(Action::Review(log));
        }
        self.record_holdings(view, session, log, &sequences.into());
    }

    pub fn record_answer(&mut self, ReceivedAnswer { target, sequences, message, .. }: &ReceivedAnswer) {
        let channel = self.get_channel(target.log);
        channel.subscriptions[target.replica].requested.remove(sequences.clone());
        if message.is_some() && channel.subscriptions.iter().any(|subscription| subscription.outgoing.is_some()) {
            channel.peer_holds.insert(sequences.end - 1..sequences.end);
        }
    }

    /// Reports the `unavailable` messages of `log` that the peer waits for, before any answer skips them. The `unresolved`
    /// answers count too, because their loss would make their sequence numbers pending again.
    pub fn report_gaps(
        &mut self,
        view: &View,
        session: &mut Session,
        log: LogIndex,
        unavailable: &RangeSet,
        unresolved: impl Iterator<Item = Range<u32>>,
    ) {
        let Some(channel) = self.channels.get_mut(&log) else { return };
        let mut awaited = RangeSet::default();
        channel.subscriptions.iter().for_each(|subscription| awaited.union_with(&subscription.pending));
        unresolved.for_each(|sequences| awaited.insert(sequences));
        let unreported = awaited.get_intersection(unavailable).get_difference(&channel.reported_gaps);
        channel.reported_gaps.union_with(&unreported);
        let gaps = view.find_unstored(log, &unreported);
        if !gaps.is_empty() {
            session.send_gaps(view, log, &gaps);
            view.list_replicas()
                .for_each(|replica| self.block_answers(view, session, SubscriptionKey { log, replica }));
        }
    }

    /// Sends nothing on a subscription until the peer has acknowledged the records so far.
    fn block_answers(&mut self, view: &View, session: &Session, key: SubscriptionKey) {
        let position = session.get_position(view);
        self.get_channel(key.log).subscriptions[key.replica].blocking_position = position;
        self.blocked.push_back((position, key));
    }

    /// Resumes the subscriptions whose blocking records the peer has acknowledged.
    pub fn resume_answers(&mut self, view: &View, session: &mut Session) {
        while let Some((_, key)) =
            self.blocked.pop_front_if(|(position, _)| view.links.is_processed(self.link, *position))
        {
            session.add_action(Action::Review(key.log));
            if self.get_channel(key.log).subscriptions[key.replica].outgoing.is_some() {
                self.schedule_scan(view.now, key, ScanKind::Repair);
                self.schedule_urgent_scan(view.now, key, OPEN_END);
            }
        }
    }

    /// Frees the memory of a long session in three steps, one a call: it cancels the finished requests for settled logs,
    /// forgets which messages the peer holds, and drops the unused channels.
    ///
    /// A request that was written before a message arrived may be delayed without limit, so the second step takes a `Barrier`
    /// and its echo.
    pub fn compact_channels(&mut self, view: &View, session: &mut Session) {
        for log in Vec::from_iter(self.list_logs().filter(|&log| view.logs[log].is_settled())) {
            for replica in view.list_replicas() {
                if self.get_channel(log).subscriptions[replica].requested.count_below(view.logs[log].state.known_end)
                    == 0
                {
                    self.cancel_request(view, session, SubscriptionKey { log, replica });
                }
            }
        }
        self.channels.retain(|&log, channel| !(view.logs[log].is_settled() && channel.is_unused(view)));
        self.channels.shrink_to_fit();
        self.fetched_logs.retain(|log| self.channels.get(log).is_some_and(|channel| !channel.peer_fetches.is_empty()));
        session.retain_logs(|log| !view.logs[log].is_settled() || self.channels.contains_key(&log));
        let mut needs_barrier = false;
        for (&log, channel) in &mut self.channels {
            channel.shrink_sets();
            needs_barrier |= !self.awaits_barrier_echo && channel.mark_holdings(view.logs[log].is_settled());
        }
        if needs_barrier {
            self.awaits_barrier_echo = true;
            session.send_record(LogRecord::Barrier);
        }
    }

    /// `list_unresolved` returns the answers for a log that are in unresolved frames.
    pub fn handle_barrier_echo<I: Iterator<Item = Range<u32>>>(&mut self, list_unresolved: impl Fn(LogIndex) -> I) {
        self.awaits_barrier_echo = false;
        self.channels.iter_mut().for_each(|(&log, channel)| channel.expire_holdings(list_unresolved(log)));
    }
}
