//! The state that replication reads, and the actions by which it changes the state that it does not own.

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use super::tuning::{RECENT_MINUTES, SHORT_OUTAGE_MINUTES};
use crate::config::Config;
use crate::link::Links;
use crate::log::{LogIndex, Logs};
use crate::message::{LinkId, Message, MessageId, MessageKind};
use crate::range_set::RangeSet;
use crate::room_set::RoomSet;
use crate::storage::Store;
use crate::time::Instant;
use crate::tree::Forest;
use crate::wire::control::LogRecord;

/// The caller carries out all actions, in order, before it adds any other record to a link.
#[derive(Debug, PartialEq)]
pub enum Action {
    Send(LinkId, LogRecord),
    /// The peer on the link is told that the log's text below this sequence number has expired.
    SendExpiry(LinkId, LogIndex, u32),
    /// The peer on the link is told that it needs none of these messages, which this node has not stored.
    SendVouched(LinkId, LogIndex, RangeSet),
    /// The log's requests and answers have to be examined again.
    Review(LogIndex),
    /// The sequence numbers below this one exist. The log is also reviewed.
    RaiseEnd(LogIndex, u32),
    /// See [`Logs::start_relaying`].
    StartRelaying(LogIndex, u32),
    /// See [`Logs::close_relayed_log`].
    CloseLog(LogIndex, u32),
    /// Sets [`Log::awaits_closed_answer`](crate::log::Log::awaits_closed_answer).
    AwaitClosedAnswer(LogIndex, bool),
    /// The node holds every message of these rooms within the range.
    Cover(LogIndex, Range<u32>, Arc<RoomSet>),
    /// A supplier or a search has no copy of these messages.
    MarkUnavailable(LogIndex, RangeSet),
    /// The peer on the link has stored these messages of this server.
    MarkForwarded(LinkId, LogIndex, Range<u32>),
    /// This many links, this one included, bring catch-up to the shared modem of the peer on the link.
    DivideModem(LinkId, u32),
}

/// Read-only access to the modules below replication.
pub struct View<'a> {
    pub now: Instant,
    /// The wall clock, in minutes since the Unix epoch.
    pub minute: u32,
    pub config: &'a Config,
    pub links: &'a Links,
    pub logs: &'a Logs,
    pub forest: &'a Forest,
    pub messages: MessageReader<'a>,
}

/// Read-only access to the stored messages.
pub struct MessageReader<'a>(RefCell<&'a mut Store>);

impl<'a> From<&'a mut Store> for MessageReader<'a> {
    fn from(store: &'a mut Store) -> Self {
        Self(RefCell::new(store))
    }
}

impl View<'_> {
    /// Returns the first `limit` stored messages of `log` within `sequences`.
    pub fn read_messages(&self, log: LogIndex, sequences: Range<u32>, limit: usize) -> Vec<Arc<Message>> {
        self.messages.0.borrow_mut().read_messages(self.logs[log].id, sequences, limit)
    }

    pub fn has_message(&self, id: MessageId) -> bool {
        self.messages.0.borrow_mut().read_message(id).is_some()
    }

    /// Like [`Self::has_message`], but `false` for a private message that this server has only relayed.
    pub fn has_received_message(&self, id: MessageId) -> bool {
        let mut store = self.messages.0.borrow_mut();
        store.read_message(id).is_some_and(|message| {
            !message.addressing.is_encrypted()
                || id.log.origin == self.config.server
                || message.addressing.recipients.contains(&self.config.server)
                || self.logs.find_log(id.log).is_some_and(|log| self.logs.is_held(log, &message))
                || store.run_operation(|storage| storage.is_shown(id))
        })
    }

    pub fn find_unstored(&self, log: LogIndex, sequences: &RangeSet) -> RangeSet {
        self.messages.0.borrow_mut().find_unstored(self.logs[log].id, sequences)
    }

    /// Returns the tree that carries copy `replica` of the messages of `log`.
    pub fn get_tree(&self, log: LogIndex, replica: usize) -> usize {
        self.logs[log].get_tree(&self.config.federation, replica)
    }

    pub fn list_replicas(&self) -> Range<usize> {
        0..self.config.federation.redundancy
    }

    /// Returns whether `message` was sent shortly before now, at a time when it could reach `link`.
    ///
    /// A lineage record has no send time. One that follows the header counts as recent, since it holds all later messages.
    pub fn is_recent(&self, link: LinkId, message: &Message) -> bool {
        message.kind == MessageKind::Lineage && message.id.sequence > 0
            || message.sent_minute.abs_diff(self.get_origin_minute(message)) < RECENT_MINUTES
                && !self.predates_link(link, message)
    }

    /// Returns the present minute on the clock that `message` has its send time from.
    fn get_origin_minute(&self, message: &Message) -> u32 {
        self.logs.clock_offsets.estimate_origin_minute(self.now, self.minute, message)
    }

    /// Returns whether `message` is recent for other links, but is part of the backlog of an outage for `link`.
    pub fn predates_link(&self, link: LinkId, message: &Message) -> bool {
        // After a long partition, its last messages would fill the live queues only to be held behind the backlog.
        let has_rejoined = self.forest.has_rejoined(self.now, f64::from(2 * RECENT_MINUTES) * 60.0);
        self.get_origin_minute(message).saturating_sub(message.sent_minute) < 2 * RECENT_MINUTES
            && self.is_older_than_link(link, message, if has_rejoined { 0 } else { SHORT_OUTAGE_MINUTES })
    }

    /// Returns whether `message` was sent more than `margin_minutes` before `link` came up.
    pub fn is_older_than_link(&self, link: LinkId, message: &Message, margin_minutes: u32) -> bool {
        let excess_minutes =
            self.get_origin_minute(message).saturating_sub(message.sent_minute).saturating_sub(margin_minutes);
        excess_minutes > 0 && f64::from(excess_minutes) * 60.0 > self.forest.get_uptime_s(self.now, link)
    }
}
