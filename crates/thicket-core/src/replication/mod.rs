//! Moves the logs along the trees.
//!
//! Everything is pulled. A node requests ranges of each log from its supplier, with the last range open-ended, and the
//! supplier answers each sequence number once: with the message, or with a *filtered range*, the statement that the requester
//! needs nothing there. What the supplier cannot answer becomes a request of its own. Live forwarding, repair after a graft and
//! catch-up after a cut are all this one mechanism, and it is safe whatever shape the trees have.
//!
//! The [`Replicator`] has a [`Peer`] for each session, and does what involves several of them. It reads the other modules
//! through a [`View`], and changes them only by [`Action`]s.

mod announcements;
mod fragments;
mod lazy;
mod mailbox;
mod offers;
mod pauses;
mod peer;
mod records;
mod scheduler;
mod scope;
mod search;
mod session;
mod subscriptions;
#[cfg(test)]
mod tests;
mod tuning;
mod view;

use std::ops::Range;
use std::sync::Arc;

use fragments::Reassembler;
use lazy::Lazy;
use offers::Offers;
use pauses::Pauses;
use peer::{Peer, Peers, collect_needs};
use rustc_hash::FxHashMap;
pub use scheduler::FrameContents;
use scheduler::FrameFiller;
use search::{RetiredWaits, Searches};
use session::{FormerStarts, StreamTarget};
pub use session::{ReceivedAnswer, Session, build_header, resolve_room};
use subscriptions::SubscriptionKey;
use tuning::{CANCEL_TIMEOUT_S, LIVE_EFFICIENCY, MAX_REPAIR_BACKLOG};
pub use view::{Action, View};

use crate::config::Config;
use crate::link::{FrameBuilder, Links};
use crate::log::{LogIndex, Logs};
use crate::message::{LinkId, Message, MessageId, RoomId};
use crate::range_set::RangeSet;
use crate::room_set::RoomSet;
use crate::status::Lag;
use crate::storage::{StorageError, Store, StoredState};
use crate::time::Instant;
use crate::wire::control::LogRecord;
use crate::wire::health::Backlog;

#[derive(Default)]
pub struct Replicator {
    peers: Peers,
    /// The incomplete messages of the links that have no session.
    idle_reassemblers: FxHashMap<LinkId, Reassembler>,
    /// Where the requests on those links stood.
    idle_starts: FxHashMap<LinkId, FormerStarts>,
    pub searches: Searches,
    offers: Offers,
    pauses: Pauses,
    lazy: Lazy,
}

impl Replicator {
    pub fn load(config: &Config, stored: &StoredState, store: &mut Store) -> Result<Self, StorageError> {
        let mut replicator = Self::default();
        replicator.searches.retired_waits = RetiredWaits::load(stored)?;
        for ((peer, index), mut reassembler) in Reassembler::load_all(stored)? {
            let link = (0..config.links.len()).filter(|&link| config.links[link].peer == peer).nth(index);
            reassembler.end_session();
            reassembler.remove_partials(|_| link.is_none());
            reassembler.save_partials(store, || (peer, index));
            replicator.idle_reassemblers.extend(link.map(|link| (LinkId(link), reassembler)));
        }
        Ok(replicator)
    }

    /// Writes the changed state into the open transaction.
    pub fn save_state(&mut self, config: &Config, store: &mut Store) {
        self.searches.retired_waits.save_waits(store);
        for (link, reassembler) in self.list_reassemblers() {
            let peer = config.links[link.0].peer;
            reassembler.save_partials(store, || {
                (peer, config.links[..link.0].iter().filter(|other| other.peer == peer).count())
            });
        }
    }

    fn list_reassemblers(&mut self) -> impl Iterator<Item = (LinkId, &mut Reassembler)> {
        let active = self.peers.iter_mut().map(|(&link, peer)| (link, &mut peer.session.reassembler));
        active.chain(self.idle_reassemblers.iter_mut().map(|(&link, reassembler)| (link, reassembler)))
    }

    /// Tells a new peer what this node knows of the peer's own logs, in case it has lost its disk.
    pub fn start_session(&mut self, view: &View, link: LinkId) {
        let reassembler = self.idle_reassemblers.remove(&link).unwrap_or_default();
        let mut peer = Box::new(Peer::new(link, view.config.federation.redundancy, reassembler));
        peer.session.request_lists.former_starts = self.idle_starts.remove(&link).unwrap_or_default();
        let peer_logs = view.logs.list_origin_logs(view.config.links[link.0].peer).iter();
        for &log in peer_logs.filter(|&&log| !view.logs[log].is_settled()) {
            peer.subscriptions.share_extent(view, &mut peer.session, log);
        }
        peer.session.send_record(LogRecord::Ready);
        self.offers.start_session(link);
        self.peers.insert(link, peer);
    }

    /// Forgets everything about the session on `link`, because the peer may come back with another disk. Returns the logs
    /// that have to be reviewed, each with what the peer had requested of it as a child.
    pub fn end_session(&mut self, link: LinkId, redundancy: usize) -> Vec<(LogIndex, RangeSet)> {
        let Some(mut peer) = self.peers.remove(&link) else { return Vec::new() };
        self.searches.end_session(link);
        self.pauses.end_session(link);
        self.idle_starts.insert(link, peer.take_former_starts(redundancy));
        let get_pending =
            |log| peer.find_filtered_request(SubscriptionKey { log, replica: 0 }).cloned().unwrap_or_default();
        let pending = peer.subscriptions.list_logs().map(|log| (log, get_pending(log))).collect();
        self.lazy.end_session(link);
        peer.session.reassembler.end_session();
        self.idle_reassemblers.insert(link, peer.session.reassembler);
        pending
    }

    pub fn get_session(&self, link: LinkId) -> Option<&Session> {
        self.peers.get(&link).map(|peer| &peer.session)
    }

    pub fn get_session_mut(&mut self, link: LinkId) -> Option<&mut Session> {
        self.peers.get_mut(&link).map(|peer| &mut peer.session)
    }

    /// Returns the actions of the calls so far.
    pub fn take_actions(&mut self) -> Vec<Action> {
        let mut actions = Vec::new();
        self.peers.values_mut().for_each(|peer| peer.session.move_actions(&mut actions));
        actions
    }

    /// Brings the requests and the answers up to date with `changed_logs`, and with the bit set `changed_trees`.
    pub fn review_logs(&mut self, view: &View, mut changed_logs: Vec<LogIndex>, changed_trees: u32) {
        self.pauses.resume_links(view, &mut self.peers);
        self.lazy.apply_changes(view, &mut self.peers);
        self.peers.values_mut().for_each(|peer| peer.release_names(view));
        for tree in (0..view.config.federation.tree_count).filter(|tree| changed_trees >> tree & 1 == 1) {
            changed_logs.extend(view.logs.list_tree_logs(tree).map(|(log, _)| log));
        }
        // The name of a log can depend on the logs that it has closed.
        if view.links.list_mailboxes().next().is_some() {
            let origins =
                changed_logs.iter().filter(|&&log| view.logs[log].is_settled()).map(|&log| view.logs[log].id.origin);
            let logs = origins.flat_map(|origin| view.logs.list_origin_logs(origin)).copied();
            changed_logs.extend(Vec::from_iter(logs.filter(|&log| view.logs[log].needs_announcement())));
        }
        // A `NameList` names a tree's logs in this order, and a name or a stream that follows the previous one takes a single bit.
        changed_logs.sort_unstable_by_key(|&log| (view.get_tree(log, 0), view.logs[log].id));
        changed_logs.dedup();
        for log in changed_logs {
            self.announce_log(view, log);
            let unavailable = view.logs[log].get_unavailable();
            for Peer { session, subscriptions, scheduler, .. } in self.peers.values_mut().map(Box::as_mut) {
                if !unavailable.is_empty() {
                    subscriptions.report_gaps(view, session, log, &unavailable, scheduler.list_unresolved(log));
                }
                subscriptions.schedule_due_scans(view, log, false);
            }
            view.list_replicas().for_each(|replica| self.update_requests(view, SubscriptionKey { log, replica }));
            for peer in self.peers.values_mut().filter(|_| view.logs[log].is_stripe()) {
                peer.subscriptions.request_stripe_ranges(view, &mut peer.session, log);
            }
        }
        let peers = self.peers.values_mut();
        let requested_trees =
            peers.fold(0, |trees, peer| trees | peer.subscriptions.send_open_requests(view, &mut peer.session));
        for (&link, peer) in &mut self.peers {
            // The answers will outdate what a former parent remembers.
            peer.session.request_lists.resumable_trees &= !requested_trees;
            peer.scheduler.review_urgent_backlog(view, link, &mut peer.subscriptions);
        }
    }

    /// Spreads along the tree the existence of a log, or of messages, that no later log of the origin declares.
    fn announce_log(&mut self, view: &View, log: LogIndex) {
        if view.logs[log].is_settled() {
            self.peers.values_mut().for_each(|peer| peer.session.report_closure(view, log));
        }
        for replica in view.list_replicas().filter(|_| view.logs[log].needs_announcement()) {
            let tree = view.get_tree(log, replica);
            let is_received = scope::receives_new_messages(view, &self.peers, log);
            let is_in_scope = |&link: &LinkId| {
                view.forest.get_supplying_parent(tree) == Some(link)
                    || view.forest.get_child_rooms(tree, link).is_some_and(|rooms| view.logs.is_in_scope(log, rooms))
            };
            for link in view.forest.list_tree_links(tree).into_iter().filter(is_in_scope) {
                let Some(peer) = self.peers.get_mut(&link) else { continue };
                if peer.session.awaits_name_reply(view, log) || peer.session.awaits_name_verdict(view, log) {
                    continue;
                }
                if peer.withholds_name(view, log, tree) {
                    continue;
                } else if view.logs[log].state.declared_end.is_some() {
                    peer.subscriptions.share_extent(view, &mut peer.session, log);
                } else if is_received {
                    peer.announce_log(view, log, tree);
                    peer.share_relay_start(view, log, replica);
                } else {
                    // No message would end the deferral of this name.
                    peer.name_deferred_log(view, log);
                }
            }
        }
    }

    /// Requests from the current suppliers what this node and its requesters lack, and cancels the requests to others.
    fn update_requests(&mut self, view: &View, key: SubscriptionKey) {
        let (log, tree) = (&view.logs[key.log], view.get_tree(key.log, key.replica));
        let (mut suppliers, is_unfiltered) = view.forest.find_suppliers(tree, log.id.origin);
        if key.replica == 0 {
            self.searches.record_supply(view.now, key.log, !suppliers.is_empty());
        }
        // Two suppliers may overlap for live messages, but both would send the same part of a backlog.
        let has_backlog = log.state.known_end - log.state.shown_end > MAX_REPAIR_BACKLOG;
        if has_backlog && !is_unfiltered {
            suppliers.truncate(1);
        }
        let mut awaits_cancel = false;
        for (&link, peer) in self.peers.iter_mut() {
            let Some(channel) = peer.subscriptions.find_channel(key.log) else { continue };
            let subscription = &channel.subscriptions[key.replica];
            let is_obsolete = subscription
                .incoming
                .is_some_and(|stream| stream.is_unfiltered != is_unfiltered || !suppliers.contains(&link));
            // If the trees change faster than the link carries records, each change would queue a `Want` and a `Cancel`.
            if is_obsolete || !view.links.is_processed(link, subscription.blocking_position) {
                suppliers.retain(|supplier| *supplier != link);
                let is_recent = is_obsolete || view.now.get_seconds_since(subscription.cancelled_at) < CANCEL_TIMEOUT_S;
                awaits_cancel |= has_backlog && is_recent && view.links.is_responsive(link);
            }
            if is_obsolete {
                peer.subscriptions.cancel_request(view, &mut peer.session, key);
            }
        }
        for link in suppliers.into_iter().filter(|_| !awaits_cancel) {
            let Some(peer) = self.peers.get(&link).filter(|peer| !peer.session.awaits_name_reply(view, key.log)) else {
                continue;
            };
            let channel = peer.subscriptions.find_channel(key.log);
            let requested =
                channel.map(|channel| channel.subscriptions[key.replica].requested.clone()).unwrap_or_default();
            let spans = collect_needs(view, &self.peers, key, &requested).into_spans(is_unfiltered, &requested);
            if let Some(peer) = self.peers.get_mut(&link).filter(|_| !spans.is_empty()) {
                let target = StreamTarget { log: key.log, replica: key.replica, is_unfiltered };
                peer.subscriptions.request_spans(view, &mut peer.session, target, spans);
            }
        }
    }

    /// Call it directly before this node sends the `Graft` that makes it a child of the peer on `link`.
    pub fn prepare_graft(&mut self, view: &View, link: LinkId, tree: usize) {
        let Some(peer) = self.peers.get_mut(&link) else { return };
        peer.session.send_name_lists(view, tree);
        peer.subscriptions.record_first_graft(view, tree);
    }

    /// Call it directly after this node has sent a `Prune` for `tree` on `link`.
    pub fn record_prune(&mut self, view: &View, link: LinkId, tree: usize) {
        self.peers
            .get_mut(&link)
            .into_iter()
            .for_each(|peer| peer.subscriptions.record_prune(view, &mut peer.session, tree));
    }

    pub fn handle_prune(&mut self, view: &View, link: LinkId, tree: usize) {
        self.peers.get_mut(&link).into_iter().for_each(|peer| peer.handle_prune(view, tree));
    }

    /// `old_rooms` are the rooms of the child on `link` in `tree` before the `Graft` that has just been applied.
    pub fn handle_changed_rooms(&mut self, view: &View, link: LinkId, tree: usize, old_rooms: &RoomSet) {
        let Some(peer) = self.peers.get_mut(&link) else { return };
        peer.scheduler.drop_filtered_messages(view, &peer.subscriptions);
        view.logs.list_tree_logs(tree).for_each(|(log, _)| peer.subscriptions.schedule_due_scans(view, log, true));
        if view.forest.get_child_rooms(tree, link).is_none_or(|rooms| old_rooms.is_superset(rooms)) {
            return;
        }
        peer.restart_examination(view, tree);
        for (log, replica) in view.logs.list_tree_logs(tree) {
            let subscription = peer.subscriptions.find_channel(log).map(|channel| &channel.subscriptions[replica]);
            if subscription.is_some_and(|subscription| {
                subscription.outgoing.is_some_and(|stream| !stream.is_unfiltered)
                    && subscription.pending.count_below(view.logs[log].state.known_end) > 0
            }) {
                peer.subscriptions.skip_added_rooms(
                    view,
                    &mut peer.session,
                    SubscriptionKey { log, replica },
                    old_rooms,
                );
                peer.subscriptions.schedule_urgent_scan(view.now, SubscriptionKey { log, replica }, 0);
                peer.scheduler.enqueue_recent_messages(view, peer.subscriptions.get_channel(log), replica);
            }
        }
    }

    /// Examines all `answers` of one frame from `link`.
    pub fn record_frame(&mut self, view: &View, link: LinkId, answers: &[ReceivedAnswer]) {
        self.pauses.record_frame(view, link, answers);
        self.lazy.record_frame(view, &mut self.peers, link, answers);
    }

    /// Records an answer from `link` that the caller applies to the logs.
    pub fn record_answer(&mut self, link: LinkId, answer: &ReceivedAnswer) {
        let peer = self.peers.get_mut(&link).filter(|_| !answer.is_pulled);
        peer.into_iter().for_each(|peer| peer.subscriptions.record_answer(answer));
    }

    /// Queues a newly stored message for the peers that have requested it.
    pub fn forward_message(&mut self, view: &View, log: LogIndex, message: &Arc<Message>, is_live: bool) {
        self.peers.values_mut().for_each(|peer| peer.forward_message(view, log, message, is_live));
        self.searches.record_message(log, message.id.sequence);
        self.lazy.record_message(view, &mut self.peers, log, message, is_live);
    }

    /// Appends the data section to `frame`.
    pub fn fill_frame(&mut self, view: &View, link: LinkId, frame: &mut FrameBuilder) -> FrameContents {
        let peer =
            self.peers.get_mut(&link).filter(|peer| peer.get_waiting_time() != Instant::NEVER && frame.limit_bits > 0);
        let Some(Peer { session, subscriptions, scheduler, .. }) = peer.map(Box::as_mut) else {
            return FrameContents::default();
        };
        FrameFiller::new(view, session, subscriptions, scheduler, &self.lazy.destinations, frame).fill_frame()
    }

    /// Makes [`Self::get_waiting_time`] exact. It also counts scheduled scans, most of which find no answer.
    pub fn discard_exhausted_scans(&mut self, view: &View, link: LinkId) {
        let peer = self.peers.get_mut(&link).filter(|peer| peer.get_waiting_time() != Instant::NEVER);
        if let Some(Peer { session, subscriptions, scheduler, .. }) = peer.map(Box::as_mut) {
            let frame = &mut FrameBuilder::without_space();
            FrameFiller::new(view, session, subscriptions, scheduler, &self.lazy.destinations, frame).fill_frame();
        }
    }

    /// Acts on the peer's verdicts on this node's frames, each a frame number and whether it was lost.
    pub fn handle_outcomes(&mut self, view: &View, link: LinkId, outcomes: &[(u64, bool)]) {
        if let Some(Peer { session, subscriptions, scheduler, .. }) = self.peers.get_mut(&link).map(Box::as_mut) {
            scheduler.handle_outcomes(view, session, subscriptions, outcomes);
            subscriptions.resume_answers(view, session);
            session.confirm_headers(view);
        }
    }

    /// Also asks for the filtered ranges of stripes, which a supplier defers under an allowance, and ends the wait for late `Cancel`s.
    ///
    /// Returns the messages of this server, or of a retired one, for which the wait for a copy has ended.
    pub fn advance_searches(&mut self, view: &View) -> Vec<(LogIndex, RangeSet)> {
        let stripes = Vec::from_iter(view.logs.list_incomplete_logs().filter(|&log| view.logs[log].is_stripe()));
        for peer in
            self.peers.values_mut().filter(|peer| view.links[peer.session.link].path.has_allowance_at_either_end())
        {
            peer.subscriptions.request_deferred_answers(view, &mut peer.session, &stripes);
        }
        self.peers.values_mut().for_each(|peer| peer.subscriptions.review_overdue_cancels(view, &mut peer.session));
        self.peers.values_mut().for_each(|peer| peer.subscriptions.expire_closed_requests(view, &mut peer.session));
        self.searches.advance_searches(view, &mut self.peers)
    }

    /// Offers a neighbour those of `unsent`, each a log, a sequence number and a room, that nobody requests.
    pub fn offer_messages(&mut self, view: &View, unsent: impl Iterator<Item = (LogIndex, u32, RoomId)>) {
        self.offers.offer_messages(view, &mut self.peers, unsent);
    }

    /// Asks the peer on `link` to fetch those of the stored `sequences` of `log` that it lacks.
    pub fn offer_copies(&mut self, view: &View, link: LinkId, log: LogIndex, sequences: &RangeSet) {
        if let Some(peer) = self.peers.get_mut(&link) {
            offers::send_offers(view, peer, sequences.iter().flatten().map(|sequence| (log, sequence)));
        }
    }

    /// Records that the peer on `link` has stored `sequences` of this server's `log`.
    pub fn record_forwarded(&mut self, link: LinkId, log: LogIndex, sequences: Range<u32>) {
        self.offers.record_forwarded(link, log, sequences);
    }

    /// Asks the suppliers for the answers that they have deferred in `logs`.
    pub fn audit_requests(&mut self, view: &View, logs: &[LogIndex]) {
        for peer in self.peers.values_mut() {
            peer.subscriptions.request_deferred_answers(view, &mut peer.session, logs);
            logs.iter().for_each(|&log| peer.report_relayed_extent(view, log));
        }
    }

    /// Cancels the requests for `logs`, of which messages have arrived by other means. Their review requests what is still missing.
    pub fn renew_requests(&mut self, view: &View, logs: &[LogIndex]) {
        for Peer { session, subscriptions, .. } in self.peers.values_mut().map(Box::as_mut) {
            for log in Vec::from_iter(logs.iter().copied().filter(|&log| subscriptions.find_channel(log).is_some())) {
                view.list_replicas()
                    .for_each(|replica| subscriptions.cancel_request(view, session, SubscriptionKey { log, replica }));
                session.add_action(Action::Review(log));
            }
        }
    }

    /// Like [`Self::audit_requests`], but leaves the links with an allowance to the next audit.
    pub fn report_extents(&mut self, view: &View, logs: &[LogIndex]) {
        let peers = self.peers.values_mut();
        for peer in peers.filter(|peer| !view.links[peer.session.link].path.has_allowance_at_either_end()) {
            peer.subscriptions.request_deferred_answers(view, &mut peer.session, logs);
            logs.iter().for_each(|&log| peer.report_relayed_extent(view, log));
        }
    }

    /// Frees the memory of long sessions. Returns the settled logs that no peer requests or supplies.
    pub fn compact_channels(&mut self, view: &View) -> Vec<LogIndex> {
        let is_expired = |id: MessageId| {
            view.logs.find_log(id.log).is_some_and(|log| id.sequence < view.logs[log].state.expired_end)
        };
        self.idle_reassemblers.values_mut().for_each(|reassembler| reassembler.remove_partials(is_expired));
        self.list_reassemblers().for_each(|(_, reassembler)| reassembler.remove_partials(|id| view.has_message(id)));
        // The channels of a mailbox link are few, and the records that free them would be billed.
        for peer in self.peers.values_mut().filter(|peer| !view.links[peer.session.link].is_mailbox()) {
            peer.subscriptions.compact_channels(view, &mut peer.session);
        }
        self.lazy.destinations.remove_settled_logs(view);
        let is_unused = |log| self.peers.values().all(|peer| peer.subscriptions.find_channel(log).is_none());
        (0..view.logs.count_logs()).filter(|&log| view.logs[log].is_settled() && is_unused(log)).collect()
    }

    /// Returns the uncovered sequence numbers of `log` that this node, its requesters and its nets need.
    pub fn find_needs(&self, view: &View, log: LogIndex) -> RangeSet {
        let mut needs = RangeSet::default();
        for key in view.list_replicas().map(|replica| SubscriptionKey { log, replica }) {
            needs.union_with(&collect_needs(view, &self.peers, key, &RangeSet::default()).merge_sequences());
        }
        needs
    }

    pub fn has_unacknowledged_requests(&self, links: &Links) -> bool {
        self.peers.iter().any(|(&link, peer)| {
            links.is_responsive(link)
                && (peer.session.has_unanswered_list() || !links.is_processed(link, peer.subscriptions.want_position))
        })
    }

    /// Lists the coverage that the known destinations give the subtrees in the bit set `trees`, whose rooms may have grown.
    pub fn list_described_coverage(&self, view: &View, trees: u32) -> Vec<(LogIndex, u32, Arc<RoomSet>)> {
        let list_coverage = |log| {
            let coverage = self.lazy.destinations.list_coverage(view, log, false).into_iter();
            coverage.map(move |(sequence, rooms)| (log, sequence, rooms))
        };
        let indexes = (0..view.config.federation.tree_count).filter(|tree| trees >> tree & 1 == 1);
        let logs = indexes.flat_map(|tree| view.logs.list_tree_logs(tree)).filter(|&(_, replica)| replica == 0);
        logs.map(|(log, _)| log).flat_map(list_coverage).collect()
    }

    /// Returns when [`Self::review_logs`] has to be called.
    pub fn get_timeout(&self, links: &Links) -> Instant {
        self.lazy.get_timeout(links, &self.peers)
    }

    /// Returns since when data may be waiting for `link`.
    pub fn get_waiting_time(&self, link: LinkId) -> Instant {
        self.peers.get(&link).map_or(Instant::NEVER, |peer| peer.get_waiting_time())
    }

    /// Like [`Self::get_waiting_time`], for urgent messages and resends alone.
    pub fn get_urgent_waiting_time(&self, link: LinkId) -> Instant {
        self.peers.get(&link).and_then(|peer| peer.scheduler.get_urgent_waiting_time()).unwrap_or(Instant::NEVER)
    }

    pub fn has_urgent_backlog(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(|peer| peer.scheduler.has_urgent_backlog)
    }

    /// Returns how long the next live message has waited for `link`.
    pub fn get_queue_delay_s(&self, now: Instant, link: LinkId) -> f64 {
        self.peers.get(&link).map_or(0.0, |peer| peer.scheduler.get_queue_delay_s(now))
    }

    /// Returns how many existing sequence numbers the peer on `link` has requested and not acknowledged.
    pub fn count_backlog(&self, logs: &Logs, link: LinkId) -> u64 {
        self.peers.get(&link).map_or(0, |peer| {
            let queued = peer.scheduler.list_queued_keys().filter(|&key| !peer.subscriptions.is_scheduled(key));
            peer.subscriptions.count_backlog(|log| logs[log].state.known_end) + queued.count() as u64
        })
    }

    /// Describes the catch-up that waits for the peer on `link`.
    pub fn describe_catch_up(&self, view: &View, link: LinkId) -> Backlog {
        self.peers
            .get(&link)
            .filter(|_| !view.links[link].is_collecting_batch())
            .map(|peer| peer.subscriptions.describe_catch_up(view))
            .unwrap_or_default()
    }

    /// Describes everything that the peer on `link` has requested and not acknowledged. It all counts as unannounced, since the
    /// records that announce it may be waiting too.
    pub fn describe_paced_backlog(&self, view: &View, link: LinkId) -> Backlog {
        let mut backlog = self.describe_catch_up(view, link);
        backlog.unannounced_count = self.count_backlog(view.logs, link).min(Lag::MAX_VALUE.into()) as u32;
        for key in self.peers.get(&link).into_iter().flat_map(|peer| peer.scheduler.list_queued_keys()) {
            let tree = view.get_tree(key.log, key.replica);
            let is_relayed =
                view.forest.get_child_rooms(tree, link).is_some() && !view.forest.is_leaf_child(tree, link);
            backlog.add_tree_count(tree, 1, 0, is_relayed);
        }
        backlog
    }

    /// Returns the time that `link` needs for its queued live messages. It shows an overload sooner than their age does.
    pub fn estimate_drain_s(&self, links: &Links, link: LinkId) -> f64 {
        let count_bits = |link| self.peers.get(&link).map_or(0, |peer| peer.scheduler.count_queued_bits());
        // On a radio, the messages that wait for the link's next turn are a frame being filled, not a queue.
        let path = &links[link].path;
        let frame_bits =
            if path.is_half_duplex() || links[link].is_mailbox() { 8 * path.get_target_frame_bytes() } else { 0 };
        let bit_count = count_bits(link).saturating_sub(frame_bits);
        if bit_count == 0 || !links.is_responsive(link) {
            return 0.0;
        }
        // The links of a shared modem take turns, so each of the others sends at most as much in that time.
        let count_modem_bits =
            || links.list_competing_links(link).map(|other| count_bits(other).min(bit_count)).sum::<usize>();
        let modem_s = links.get_modem_bps(link).map_or(0.0, |modem_bps| count_modem_bits() as f64 / modem_bps);
        modem_s.max(bit_count as f64 / path.get_sustained_bps()) / LIVE_EFFICIENCY
    }
}
