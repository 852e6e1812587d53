//! Announces logs, requests what this node and its requesters lack, and records the requests of peers.

use super::channel::{Channel, Stream, Subscription};
use super::compression::StreamTarget;
use super::needs::NeededSpan;
use super::send_queues::{MAX_REPAIR_BACKLOG, ScanKind, SubscriptionKey};
use super::{Peer, Replicator};
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::{LinkId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::{LogName, LogRecord};

/// A `Want` lists at most this many held messages, and no long one is added while this many numbers are unanswered.
const MAX_LISTED_MESSAGES: usize = 512;
/// The limit on a session's names and streams, which bounds what a peer can make this node allocate.
const MAX_TABLE_LENGTH: usize = 1 << 18;

impl Peer {
    /// Withdraws this node's request on `subscription`, if it has one.
    pub(super) fn cancel_request(
        &mut self,
        context: &mut Context,
        link: LinkId,
        key: SubscriptionKey,
        subscription: &mut Subscription,
    ) {
        let Some(stream) = subscription.incoming.take() else { return };
        subscription.requested = RangeSet::default();
        subscription.cancel_position = context.send_record(link, LogRecord::Cancel { stream: stream.index });
        self.cancelled_subscriptions.push_back((subscription.cancel_position, key));
    }
}

impl Replicator {
    /// Tells a new peer what this node knows of the peer's own logs, in case it has lost its disk.
    pub fn start_session(&mut self, context: &mut Context, link: LinkId) {
        self.peers.get_mut(link).started_at = context.now;
        self.share_origin_extents(context, link, context.config.links[link.0].peer);
        context.send_record(link, LogRecord::Ready);
        self.repeat_offers(context, link);
    }

    /// Returns the name of `log` in this session, after sending a `Name` if it has none.
    pub(super) fn name_log(&mut self, context: &mut Context, link: LinkId, log: LogIndex) -> LogName {
        *self.channels.find_or_add(context, link, log).name.get_or_insert_with(|| {
            let peer = self.peers.get_mut(link);
            if let Some(name) = peer.find_released_name(log) {
                return name;
            }
            let names = &mut peer.own_names;
            names.push(log);
            let record = LogRecord::Name { log: context.logs[log].id, text_model: context.logs[log].state.text_model };
            context.send_record(link, record);
            LogName { is_own: true, index: names.len() as u32 - 1 }
        })
    }

    pub(super) fn share_origin_extents(&mut self, context: &mut Context, link: LinkId, origin: ServerId) {
        for log in context.logs.list_origin_logs(origin).to_vec() {
            if !context.logs[log].is_settled() {
                self.share_extent(context, link, log);
            }
        }
    }

    fn share_extent(&mut self, context: &mut Context, link: LinkId, log: LogIndex) {
        let (name, end) = (self.name_log(context, link, log), context.logs[log].state.known_end);
        let channel = self.channels.find_or_add(context, link, log);
        if channel.shared_extent < end {
            channel.shared_extent = end;
            context.send_record(link, LogRecord::Extent { log: name, end });
        }
    }

    /// Sends an `Extent` to each supplier that has not answered numbers which this node knows to exist. A supplier defers
    /// silence at the end of an open request, except below a shared extent.
    pub fn request_deferred_answers(&mut self, context: &mut Context) {
        for log in 0..context.logs.count_logs() {
            let known_end = context.logs[log].state.known_end;
            let is_deferred = |channel: &&Channel| {
                let deferrable = channel.shared_extent..known_end;
                channel
                    .subscriptions
                    .iter()
                    .filter_map(|subscription| subscription.requested.get_first())
                    .any(|first| deferrable.contains(&first.start))
            };
            let links: Vec<_> =
                self.channels.list_mut(log).iter().filter(is_deferred).map(|channel| channel.link).collect();
            for link in links {
                self.share_extent(context, link, log);
                // The extent also makes the silence due that this node owes the peer on another replica.
                context.logs.mark_changed(log);
            }
        }
    }

    /// Spreads along the tree the existence of a log, or of messages, that no later log of the origin declares.
    pub(super) fn announce_log(&mut self, context: &mut Context, log: LogIndex) {
        if context.logs[log].is_settled() {
            return;
        }
        for replica in 0..context.config.federation.redundancy {
            let tree = context.get_tree(log, replica);
            for link in context.forest.list_tree_links(tree) {
                if self.peers.get_mut(link).awaits_digest_reply(tree) {
                    continue;
                }
                self.name_log(context, link, log);
                if context.logs[log].state.declared_end.is_some() {
                    self.share_extent(context, link, log);
                }
            }
        }
    }

    pub(super) fn open_stream(&mut self, context: &mut Context, link: LinkId, target: StreamTarget) -> Stream {
        let StreamTarget { log, replica, is_unfiltered } = target;
        let name = self.name_log(context, link, log);
        let subscription = &mut self.channels.find_or_add(context, link, log).subscriptions[replica];
        let index = *subscription.opened_streams[usize::from(is_unfiltered)].get_or_insert_with(|| {
            let peer = self.peers.get_mut(link);
            peer.find_released_stream(target).unwrap_or_else(|| {
                context.send_record(link, LogRecord::Open { log: name, replica, is_unfiltered });
                peer.decompressor.add_stream(target)
            })
        });
        Stream { index, is_unfiltered }
    }

    pub(super) fn update_requests(&mut self, context: &mut Context, log: LogIndex) {
        for replica in 0..context.config.federation.redundancy {
            let (mut suppliers, is_unfiltered) =
                context.forest.find_suppliers(context.get_tree(log, replica), context.logs[log].id.origin);
            // Two suppliers may overlap for live messages, but both would send the same part of a backlog.
            let state = &context.logs[log].state;
            let has_backlog = state.known_end - state.shown_end > MAX_REPAIR_BACKLOG;
            if has_backlog && !is_unfiltered {
                suppliers.truncate(1);
            }
            let mut awaits_cancel = false;
            for channel in self.channels.list_mut(log) {
                let (link, subscription) = (channel.link, &mut channel.subscriptions[replica]);
                if subscription
                    .incoming
                    .is_some_and(|stream| stream.is_unfiltered != is_unfiltered || !suppliers.contains(&link))
                {
                    self.peers.get_mut(link).cancel_request(
                        context,
                        link,
                        SubscriptionKey { log, replica },
                        subscription,
                    );
                }
                awaits_cancel |= has_backlog
                    && context.links.is_responsive(link)
                    && !context.links.is_processed(link, subscription.cancel_position);
            }
            for &link in suppliers.iter().filter(|_| !awaits_cancel) {
                self.request_needs(context, link, StreamTarget { log, replica, is_unfiltered });
            }
            if replica == 0 {
                self.record_supply(context, log, !suppliers.is_empty());
            }
        }
    }

    fn request_needs(&mut self, context: &mut Context, link: LinkId, target: StreamTarget) {
        if self.peers.get_mut(link).awaits_digest_reply(context.get_tree(target.log, target.replica)) {
            return;
        }
        let channel = self.channels.list_mut(target.log).iter().find(|channel| channel.link == link);
        // If the trees change faster than the link carries records, each change would queue a `Want` and a `Cancel`.
        if channel.is_some_and(|channel| {
            !context.links.is_processed(link, channel.subscriptions[target.replica].cancel_position)
        }) {
            return;
        }
        let requested =
            channel.map(|channel| channel.subscriptions[target.replica].requested.clone()).unwrap_or_default();
        let spans = self.list_needed_spans(context, target, &requested);
        let (id, known_end) = (context.logs[target.log].id, context.logs[target.log].state.known_end);
        let mut is_saturated = !spans.is_empty() && requested.count_below(known_end) as usize >= MAX_LISTED_MESSAGES;
        for NeededSpan { sequences: mut span, servers } in spans {
            while !span.is_empty() {
                let limit = if is_saturated { MAX_LISTED_MESSAGES / 16 } else { MAX_LISTED_MESSAGES };
                let stored = context.store.read_messages(id, span.start..span.end.min(known_end), limit);
                let end = stored.get(limit - 1).map_or(span.end, |last| last.id.sequence + 1);
                if end < span.end && is_saturated {
                    span.start = known_end;
                    continue;
                }
                let missing = RangeSet::from(span.start..end)
                    .get_difference(&stored.iter().map(|message| message.id.sequence).collect());
                // Stored messages at the edges are not requested, so no answer will cover them.
                let edges = RangeSet::from(span.start..end).get_difference(&missing.get_span().into());
                edges.iter().for_each(|edge| context.logs.add_coverage(target.log, edge, &self.all_rooms));
                if !missing.is_empty() {
                    is_saturated |= end < span.end;
                    self.send_want(context, link, target, missing, &servers);
                }
                span.start = end;
            }
        }
    }

    fn send_want(
        &mut self,
        context: &mut Context,
        link: LinkId,
        target: StreamTarget,
        missing: RangeSet,
        servers: &[ServerId],
    ) {
        let stream = self.open_stream(context, link, target);
        let subscription = &mut self.channels.find_or_add(context, link, target.log).subscriptions[target.replica];
        subscription.incoming = Some(stream);
        subscription.requested.insert(missing.get_span());
        self.report_partial_messages(context, link, target.log, stream.index, &missing);
        if !servers.is_empty() {
            let subscription = SubscriptionKey { log: target.log, replica: target.replica };
            self.add_requested_scope(context, link, subscription, missing.get_span(), servers);
        }
        self.peers.get_mut(link).want_position =
            context.send_record(link, LogRecord::Want { stream: stream.index, missing, servers: servers.to_vec() });
    }

    /// Appends `log` to this node's names or to the peer's, because of a record from the peer.
    pub(super) fn add_name(
        &mut self,
        context: &Context,
        link: LinkId,
        log: LogIndex,
        is_own: bool,
    ) -> DecodeResult<()> {
        let peer = self.peers.get_mut(link);
        let names = if is_own { &mut peer.own_names } else { &mut peer.peer_names };
        let index = check_below("name count", names.len() as u64, MAX_TABLE_LENGTH)?;
        names.push(log);
        self.channels.find_or_add(context, link, log).name.get_or_insert(LogName { is_own, index });
        Ok(())
    }

    fn resolve_name(&mut self, link: LinkId, name: LogName) -> DecodeResult<LogIndex> {
        let peer = self.peers.get_mut(link);
        let names = if name.is_own { &peer.peer_names } else { &peer.own_names };
        Ok(names[check_below("log name", name.index, names.len())? as usize])
    }

    pub fn handle_record(&mut self, context: &mut Context, link: LinkId, record: LogRecord) -> DecodeResult<()> {
        let peer = self.peers.get_mut(link);
        match record {
            LogRecord::Name { log, text_model } => {
                let log = context.logs.find_or_add_log(log, text_model);
                self.add_name(context, link, log, false)?;
            }
            LogRecord::NameDigest { tree, digest } => self.handle_name_digest(context, link, tree, digest)?,
            LogRecord::DigestReply { is_match } => self.handle_digest_reply(context, link, is_match)?,
            LogRecord::Flush { tree } => self.handle_flush(context, link, tree),
            LogRecord::Extent { log, end } => {
                let log = self.resolve_name(link, log)?;
                let channel = self.channels.find_or_add(context, link, log);
                channel.shared_extent = channel.shared_extent.max(end);
                context.logs.raise_known_end(log, end);
                context.logs.mark_changed(log);
            }
            LogRecord::Expired { log, end } => {
                let log = self.resolve_name(link, log)?;
                context.logs.record_supplier_expiry(context.store, log, end);
            }
            LogRecord::Ready => peer.is_ready = true,
            LogRecord::Barrier => {
                context.send_record(link, LogRecord::BarrierEcho);
            }
            LogRecord::BarrierEcho => self.handle_barrier_echo(link),
            LogRecord::Open { log, replica, is_unfiltered } => {
                check_below("stream count", peer.compressor.get_stream_count() as u64, MAX_TABLE_LENGTH)?;
                check_below("replica", replica as u64, context.config.federation.redundancy)?;
                let log = self.resolve_name(link, log)?;
                self.peers.get_mut(link).compressor.add_stream(StreamTarget { log, replica, is_unfiltered });
            }
            LogRecord::Want { stream, missing, servers } => {
                let target = peer.compressor.get_target(stream)?;
                self.handle_want(context, link, stream, target, &missing);
                self.set_pending_scope(context, link, target, missing.get_span(), servers)?;
            }
            LogRecord::Skipped { stream, sequences, rooms } => {
                check_below("end of skipped sequences", sequences.get_span().end, OPEN_END as usize)?;
                check_below("stream", stream, peer.decompressor.get_stream_count())?;
                let StreamTarget { log, replica, .. } = peer.decompressor.get_target(stream);
                self.handle_skipped(context, link, SubscriptionKey { log, replica }, &sequences, &rooms);
            }
            LogRecord::Covered { scope, sequences } => self.handle_covered(context, link, scope, &sequences),
            LogRecord::Cancel { stream } => {
                let target = peer.compressor.get_target(stream)?;
                let subscription =
                    &mut self.channels.find_or_add(context, link, target.log).subscriptions[target.replica];
                (subscription.outgoing, subscription.pending) = (None, RangeSet::default());
                peer.queues.cancel_subscription(SubscriptionKey { log: target.log, replica: target.replica });
                context.logs.mark_changed(target.log);
            }
            LogRecord::Partial { stream, sequence, bytes } => {
                let log = peer.compressor.get_target(stream)?.log;
                peer.transfers.record_partial(log, sequence, bytes);
            }
            LogRecord::Query { log, sequences } => {
                let log = self.resolve_name(link, log)?;
                self.handle_query(context, link, log, sequences);
            }
            LogRecord::Have { log, sequences } => {
                let log = self.resolve_name(link, log)?;
                self.handle_have(context, link, log, &sequences);
            }
            LogRecord::Offer { log, sequences } => {
                let log = self.resolve_name(link, log)?;
                self.handle_offer(context, link, log, &sequences)?;
            }
            LogRecord::Fetch { stream, sequences } => {
                let log = peer.compressor.get_target(stream)?.log;
                self.handle_fetch(context, link, log, stream, &sequences);
            }
            LogRecord::QueryResult { log, outcome } => {
                let log = self.resolve_name(link, log)?;
                self.get_search(context, link, log).received_outcome = Some(outcome);
            }
            LogRecord::Unavailable { log, sequences } => {
                let log = self.resolve_name(link, log)?;
                self.handle_unavailable(context, link, log, &sequences);
            }
        }
        Ok(())
    }

    fn handle_want(
        &mut self,
        context: &mut Context,
        link: LinkId,
        index: u32,
        target: StreamTarget,
        missing: &RangeSet,
    ) {
        let StreamTarget { log, replica, is_unfiltered } = target;
        let Some(last) = missing.iter().next_back() else { return };
        context.logs.raise_known_end(log, if last.end == OPEN_END { last.start } else { last.end });
        context.logs.mark_changed(log);
        // A released channel has lost the name that `announce_expiry` needs.
        self.name_log(context, link, log);

        let span = RangeSet::from(missing.get_span());
        self.record_holdings(context, link, log, &span.get_difference(missing));
        let channel = self.channels.find_or_add(context, link, log);
        channel.subscriptions[replica].pending.union_with(&span);
        channel.subscriptions[replica].outgoing = Some(Stream { index, is_unfiltered });
        self.peers.get_mut(link).queues.schedule_subscription(
            context,
            channel,
            SubscriptionKey { log, replica },
            ScanKind::Repair,
        );
        self.enqueue_recent_messages(context, link, SubscriptionKey { log, replica });
        // The extent lets the requester report its progress.
        if last.end == OPEN_END && context.logs[log].state.known_end - last.start > MAX_REPAIR_BACKLOG {
            self.share_extent(context, link, log);
        }
    }
}
