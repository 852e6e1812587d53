//! The parts of replication that belong to one session with one neighbour.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::announcements::DeferredNames;
use super::fragments::Reassembler;
use super::lazy::LazyLink;
use super::mailbox::MailboxPeer;
use super::scheduler::Scheduler;
use super::session::{FormerStarts, Session, StreamTarget};
use super::subscriptions::{Needs, ScanKind, SubscriptionKey, Subscriptions};
use super::view::View;
use crate::log::LogIndex;
use crate::message::{LinkId, Message, Priority};
use crate::range_set::RangeSet;
use crate::time::Instant;
use crate::wire::bits::DecodeResult;
use crate::wire::control::{LogName, LogRecord};

pub type Peers = BTreeMap<LinkId, Box<Peer>>;

pub struct Peer {
    pub session: Session,
    pub subscriptions: Subscriptions,
    pub scheduler: Scheduler,
    pub deferred_names: DeferredNames,
    pub lazy: LazyLink,
    pub mailbox: MailboxPeer,
}

/// Returns what this node and its requesters lack of one replica of a log, apart from `excluded`.
pub fn collect_needs(view: &View, peers: &Peers, key: SubscriptionKey, excluded: &RangeSet) -> Needs {
    Needs::collect(view, key, peers.values().filter_map(|peer| peer.subscriptions.find_channel(key.log)), excluded)
}

impl Peer {
    pub fn new(link: LinkId, redundancy: usize, reassembler: Reassembler) -> Self {
        Self {
            session: Session::new(link, reassembler),
            subscriptions: Subscriptions::new(link, redundancy),
            scheduler: Scheduler::default(),
            deferred_names: DeferredNames::default(),
            lazy: LazyLink::default(),
            mailbox: MailboxPeer::default(),
        }
    }

    /// Returns since when data may be waiting.
    pub fn get_waiting_time(&self) -> Instant {
        let times =
            [self.scheduler.waiting_since, self.subscriptions.waiting_since, self.scheduler.lazy.get_due_time()];
        times.into_iter().flatten().min().unwrap_or(Instant::NEVER)
    }

    /// Queues a newly stored message if the peer has requested it.
    pub fn forward_message(&mut self, view: &View, log: LogIndex, message: &Arc<Message>, is_live: bool) {
        for replica in view.list_replicas() {
            let Some(channel) = self.subscriptions.find_channel(log) else { return };
            if channel.subscriptions[replica].pending.contains(message.id.sequence)
                && channel.get_filter(view, replica).is_some_and(|rooms| rooms.matches(message))
            {
                let is_live =
                    is_live && !view.predates_link(channel.link, message) || view.is_recent(channel.link, message);
                // A leaf would only hold this message, while its shared modem is needed for an urgent backlog.
                let is_held = (self.scheduler.has_urgent_backlog || self.subscriptions.is_paused)
                    && message.priority == Priority::Normal
                    && message.kind.is_from_user()
                    && channel.subscriptions[replica].is_scheduled[ScanKind::CatchUp as usize]
                    && view.links[channel.link].path.peer_modem.is_some()
                    && view.forest.is_leaf_child(view.get_tree(log, replica), channel.link);
                let (key, should_enqueue) = (SubscriptionKey { log, replica }, is_live && !is_held);
                if !(should_enqueue && self.scheduler.enqueue_message(view, channel, replica, message)) {
                    if should_enqueue {
                        self.scheduler.record_overflow(key, message);
                    }
                    self.subscriptions.schedule_scan(view.now, key, ScanKind::CatchUp);
                    if message.priority == Priority::Urgent {
                        self.subscriptions.schedule_urgent_scan(view.now, key, message.id.sequence);
                    }
                }
            }
        }
    }

    pub fn handle_want(&mut self, view: &View, stream: u32, missing: &RangeSet) -> DecodeResult<()> {
        let target = self.session.compressor.get_target(stream)?;
        self.subscriptions.handle_want(view, &mut self.session, stream, target, missing);
        self.scheduler.enqueue_recent_messages(view, self.subscriptions.get_channel(target.log), target.replica);
        Ok(())
    }

    pub fn handle_cancel(&mut self, key: SubscriptionKey) {
        self.subscriptions.handle_cancel(&mut self.session, key);
        self.scheduler.cancel_subscription(key);
    }

    /// Returns what the peer has requested of `key` as a child, and has not been answered.
    pub fn find_filtered_request(&self, key: SubscriptionKey) -> Option<&RangeSet> {
        let subscription = &self.subscriptions.find_channel(key.log)?.subscriptions[key.replica];
        subscription.outgoing.filter(|stream| !stream.is_unfiltered).map(|_| &subscription.pending)
    }

    /// Cancels the peer's filtered requests in `tree`, and remembers their starts.
    pub fn handle_prune(&mut self, view: &View, tree: usize) {
        for (log, replica) in view.logs.list_tree_logs(tree) {
            self.session.request_lists.former_starts.remove(&(log, replica));
            if let Some(pending) = self.find_filtered_request(SubscriptionKey { log, replica }) {
                let start = pending.is_open().then(|| pending.get_span().start);
                self.session.request_lists.former_starts.extend(start.map(|start| ((log, replica), start)));
                self.handle_cancel(SubscriptionKey { log, replica });
            }
        }
    }

    /// Returns the starts with which the peer will probably repeat its requests in the next session.
    pub fn take_former_starts(&mut self, redundancy: usize) -> FormerStarts {
        let mut starts = std::mem::take(&mut self.session.request_lists.former_starts);
        // The peer has moved these requests to another parent.
        starts.retain(|&(log, _), _| self.subscriptions.find_channel(log).is_none());
        for (log, replica) in
            self.subscriptions.list_logs().flat_map(|log| (0..redundancy).map(move |replica| (log, replica)))
        {
            if let Some(pending) =
                self.find_filtered_request(SubscriptionKey { log, replica }).filter(|pending| pending.is_open())
            {
                let unresolved_starts = self.scheduler.list_unresolved(log).map(|sequences| sequences.start);
                starts.insert((log, replica), unresolved_starts.fold(pending.get_span().start, u32::min));
            }
        }
        starts
    }

    /// Requests messages that the peer has announced.
    pub fn send_fetch(&mut self, view: &View, log: LogIndex, sequences: RangeSet) {
        let stream = self.session.open_stream(view, StreamTarget { log, replica: 0, is_unfiltered: true });
        self.session.report_partial_messages(view.logs[log].id, stream, &sequences);
        self.session.send_record(LogRecord::Fetch { stream, sequences });
    }

    /// Sends the record that `build_record` makes from the name of `log`.
    pub fn send_named(&mut self, view: &View, log: LogIndex, build_record: impl FnOnce(LogName) -> LogRecord) {
        let name = self.session.name_log(view, log);
        self.session.send_record(build_record(name));
    }
}
