//! This node's requests to the peer.

use std::ops::Range;

use super::{ScanKind, Stream, SubscriptionKey, Subscriptions};
use crate::log::LogIndex;
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::session::{OpenRequest, Session, StreamTarget};
use crate::replication::tuning::{
    AWAITED_STRIPE_LENGTH, CANCEL_TIMEOUT_S, CLOSED_ANSWER_TIMEOUT_S, MAX_LISTED_MESSAGES,
};
use crate::replication::view::{Action, View};
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::wire::control::LogRecord;

impl Subscriptions {
    /// Withdraws this node's request, if it has one.
    pub fn cancel_request(&mut self, view: &View, session: &mut Session, key: SubscriptionKey) {
        if let Some(stream) = self.get_channel(key.log).subscriptions[key.replica].incoming {
            session.send_record(LogRecord::Cancel { stream: stream.index });
            self.end_request(view, session, key);
        }
    }

    /// Ends this node's filtered requests of `tree`, for which it has just sent a `Prune`, and suspends the peer's unfiltered ones.
    pub fn record_prune(&mut self, view: &View, session: &mut Session, tree: usize) {
        for (log, replica) in view.logs.list_tree_logs(tree) {
            let Some(channel) = self.channels.get_mut(&log) else { continue };
            let subscription = &mut channel.subscriptions[replica];
            subscription.has_left_requester = subscription.outgoing.is_some_and(|stream| stream.is_unfiltered);
            if subscription.incoming.is_some_and(|stream| !stream.is_unfiltered) {
                self.end_request(view, session, SubscriptionKey { log, replica });
                session.request_lists.resumable_trees |= 1 << tree;
            }
        }
    }

    /// Resumes the suspended requests of `tree`. The peer sends no `Cancel` if the `Graft` reaches it together with the `Prune`.
    pub fn record_first_graft(&mut self, view: &View, tree: usize) {
        for (log, replica) in view.logs.list_tree_logs(tree) {
            let Some(channel) = self.channels.get_mut(&log) else { continue };
            if std::mem::take(&mut channel.subscriptions[replica].has_left_requester) {
                let key = SubscriptionKey { log, replica };
                self.schedule_scan(view.now, key, ScanKind::Repair);
                self.schedule_urgent_scan(view.now, key, 0);
            }
        }
    }

    /// Forgets a request that the last record has withdrawn.
    fn end_request(&mut self, view: &View, session: &Session, key: SubscriptionKey) {
        let subscription = &mut self.get_channel(key.log).subscriptions[key.replica];
        (subscription.incoming, subscription.requested, subscription.cancelled_at) =
            (None, RangeSet::default(), view.now);
        self.block_answers(view, session, key);
    }

    /// Has the logs reviewed whose `Cancel` has been unacknowledged for [`CANCEL_TIMEOUT_S`], so that another supplier is asked.
    pub fn review_overdue_cancels(&self, view: &View, session: &mut Session) {
        for &(_, key) in &self.blocked {
            let cancelled_at =
                self.find_channel(key.log).map(|channel| channel.subscriptions[key.replica].cancelled_at);
            if cancelled_at.is_some_and(|time| view.now.get_seconds_since(time) >= CANCEL_TIMEOUT_S) {
                session.add_action(Action::Review(key.log));
            }
        }
    }

    /// Stops waiting for the closed requests that are older than [`CLOSED_ANSWER_TIMEOUT_S`].
    pub fn expire_closed_requests(&mut self, view: &View, session: &mut Session) {
        let is_expired =
            |&mut (time, _): &mut (Instant, _)| view.now.get_seconds_since(time) >= CLOSED_ANSWER_TIMEOUT_S;
        while let Some((_, log)) = self.closed_requests.pop_front_if(is_expired) {
            session.add_action(Action::AwaitClosedAnswer(log, false));
        }
    }

    /// Requests `spans`, and lists the messages in them that are stored. A call of [`Self::send_open_requests`] must follow.
    pub fn request_spans(&mut self, view: &View, session: &mut Session, target: StreamTarget, spans: Vec<Range<u32>>) {
        let known_end = view.logs[target.log].state.known_end;
        let requested = &self.get_channel(target.log).subscriptions[target.replica].requested;
        let mut is_saturated = requested.count_below(known_end) as usize >= MAX_LISTED_MESSAGES;
        for mut span in spans {
            while !span.is_empty() {
                let limit = if is_saturated { MAX_LISTED_MESSAGES / 16 } else { MAX_LISTED_MESSAGES };
                let stored = view.read_messages(target.log, span.start..span.end.min(known_end), limit);
                let end = stored.get(limit - 1).map_or(span.end, |last| last.id.sequence + 1);
                if end < span.end && is_saturated {
                    span.start = known_end;
                    continue;
                }
                let missing = RangeSet::from(span.start..end)
                    .get_difference(&stored.iter().map(|message| message.id.sequence).collect());
                // Stored messages at the edges are not requested, so no answer will cover them.
                for edge in RangeSet::from(span.start..end).get_difference(&missing.get_span().into()).iter() {
                    session.add_action(Action::Cover(target.log, edge, RoomSet::get_universal().clone()));
                }
                if !missing.is_empty() {
                    is_saturated |= end < span.end;
                    self.send_want(view, session, target, missing);
                }
                span.start = end;
            }
        }
    }

    fn send_want(&mut self, view: &View, session: &mut Session, target: StreamTarget, missing: RangeSet) {
        let StreamTarget { log, replica, is_unfiltered } = target;
        let span = missing.get_span();
        self.get_channel(log).subscriptions[replica].requested.insert(span.clone());
        if missing.iter().len() == 1 && missing.is_open() && !session.has_partial_messages(view.logs[log].id, &missing)
        {
            return self.open_requests.push(OpenRequest { target, start: span.start });
        }
        if !missing.is_open() && !view.logs[log].awaits_closed_answer {
            self.closed_requests.push_back((view.now, log));
            session.add_action(Action::AwaitClosedAnswer(log, true));
        }
        let index = session.open_stream(view, target);
        self.get_channel(log).subscriptions[replica].incoming = Some(Stream { index, is_unfiltered });
        session.report_partial_messages(view.logs[log].id, index, &missing);
        session.send_record(LogRecord::Want { stream: index, missing });
        self.want_position = session.get_position(view);
    }

    /// Sends the requests with a single open range that [`Self::request_spans`] has collected. Returns the bit set of the trees
    /// in which some are filtered.
    pub fn send_open_requests(&mut self, view: &View, session: &mut Session) -> u32 {
        let (requests, mut trees) = (std::mem::take(&mut self.open_requests), 0);
        if requests.is_empty() {
            return 0;
        }
        session.send_requests(view, &requests);
        for OpenRequest { target, .. } in requests {
            let stream = Stream { index: session.open_stream(view, target), is_unfiltered: target.is_unfiltered };
            self.get_channel(target.log).subscriptions[target.replica].incoming = Some(stream);
            trees |= u32::from(!target.is_unfiltered) << view.get_tree(target.log, target.replica);
        }
        self.want_position = session.get_position(view);
        trees
    }

    /// Has `request` made again, because the peer did not know its start.
    pub fn repeat_request(&mut self, view: &View, session: &mut Session, OpenRequest { target, start }: OpenRequest) {
        self.get_channel(target.log).subscriptions[target.replica].requested.remove(start..OPEN_END);
        session.request_lists.resumable_trees &= !(1 << view.get_tree(target.log, target.replica));
        session.add_action(Action::Review(target.log));
    }

    /// Asks for the filtered ranges of stripe `log`, if the peer defers them because this node's subtree has no room of the origin.
    /// Under an allowance that is left to a periodic call, which batches the records.
    pub fn request_stripe_ranges(&mut self, view: &View, session: &mut Session, log: LogIndex) {
        let Some(channel) = self.find_channel(log) else { return };
        let is_expected = |replica| {
            let rooms = view.forest.get_subtree_rooms(view.get_tree(log, replica));
            view.config.federation.is_room_peer(view.logs[log].id.origin, rooms)
        };
        let is_renewal_due = channel.shared_extent == 0
            || view.logs[log].state.known_end > channel.shared_extent + AWAITED_STRIPE_LENGTH / 2;
        if is_renewal_due
            && !view.links[self.link].path.has_allowance_at_either_end()
            && !view.list_replicas().all(is_expected)
        {
            self.request_deferred_answers(view, session, &[log]);
        }
    }

    /// Sends an `Extent` for each of `logs` of which the peer has not answered numbers that this node knows to exist. A supplier
    /// defers a filtered range at the end of an open request, except below a shared extent. A closed request states its own extent.
    pub fn request_deferred_answers(&mut self, view: &View, session: &mut Session, logs: &[LogIndex]) {
        let is_deferred = |&log: &LogIndex| {
            let Some(channel) = self.find_channel(log) else { return false };
            let requests = channel.subscriptions.iter().flat_map(|subscription| subscription.requested.iter());
            let mut requests = requests.filter(|request| request.end == OPEN_END);
            let unreported = channel.shared_extent..view.logs[log].state.known_end;
            requests.any(|request| request.start.max(unreported.start) < request.end.min(unreported.end))
        };
        for log in Vec::from_iter(logs.iter().copied().filter(is_deferred)) {
            self.share_extent(view, session, log);
            // The extent also makes the filtered ranges due that this node owes the peer on another replica.
            session.add_action(Action::Review(log));
        }
    }
}
