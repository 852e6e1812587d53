//! The short numbers by which the two ends of a session refer to logs, streams, users and rooms.

mod closures;
mod compression;
mod decoding;
mod epochs;
mod name_lists;
mod references;
mod request_lists;
mod successors;

use std::collections::VecDeque;

use compression::Decompressor;
pub use compression::{Compressor, FrameContext, StreamTarget};
pub use decoding::{LazyItem, ReceivedAnswer, resolve_room};
pub use request_lists::{FormerStarts, OpenRequest};
use rustc_hash::{FxHashMap, FxHashSet};
pub use successors::build_header;

use super::fragments::Reassembler;
use super::lazy::OpenPulls;
use super::tuning::MAX_QUERY_RANGES;
use super::view::{Action, View};
use crate::log::LogIndex;
use crate::message::{LinkId, LogId, MessageId};
use crate::range_set::RangeSet;
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::{LogName, LogRecord};

/// The limit on a session's names and streams, which bounds what a peer can make this node allocate.
const MAX_TABLE_LENGTH: usize = 1 << 18;

pub struct Session {
    pub link: LinkId,
    /// Whether the peer has said what it knows of this node's own logs.
    pub is_ready: bool,
    /// The logs in the order of this node's `Name` records, and of the peer's. Each entry is a [`LogIndex`].
    own_names: Vec<u32>,
    peer_names: Vec<u32>,
    /// How this node refers to each log that either end has named.
    names: FxHashMap<LogIndex, LogName>,
    /// The position of each unacknowledged record that stands for the header of an own log.
    sent_headers: VecDeque<(u64, LogIndex)>,
    /// The scoped logs that the peer relays, and whose end it has to be told; see `closures`.
    unclosed_logs: FxHashSet<LogIndex>,
    name_lists: name_lists::NameLists,
    pub request_lists: request_lists::RequestLists,
    pub compressor: Compressor,
    pub decompressor: Decompressor,
    /// Passes to the link's next session, so that a long message resumes after a cut.
    pub reassembler: Reassembler,
    /// The message, the length and the message's whole length of each fragment in the last datagram, for tracing.
    pub last_fragments: Vec<(MessageId, u32, u32)>,
    /// The pulled messages in the last datagram, for tracing.
    pub last_pulled_ids: Vec<MessageId>,
    /// The second copies in the last datagram, for tracing.
    pub last_copy_ids: Vec<MessageId>,
    pub open_pulls: OpenPulls,
    /// What [`Self::read_data`] has read for `lazy`.
    pub lazy_items: Vec<LazyItem>,
    actions: Vec<Action>,
    /// The number of records in `actions`.
    queued_record_count: u64,
}

impl Session {
    pub fn new(link: LinkId, reassembler: Reassembler) -> Self {
        Self {
            link,
            is_ready: false,
            own_names: Vec::new(),
            peer_names: Vec::new(),
            names: FxHashMap::default(),
            sent_headers: VecDeque::new(),
            unclosed_logs: FxHashSet::default(),
            name_lists: Default::default(),
            request_lists: Default::default(),
            compressor: Compressor::default(),
            decompressor: Decompressor::default(),
            reassembler,
            last_fragments: Vec::new(),
            last_pulled_ids: Vec::new(),
            last_copy_ids: Vec::new(),
            open_pulls: OpenPulls::default(),
            lazy_items: Vec::new(),
            actions: Vec::new(),
            queued_record_count: 0,
        }
    }

    pub fn add_action(&mut self, action: Action) {
        self.actions.push(action);
    }

    pub fn send_record(&mut self, record: LogRecord) {
        self.actions.push(Action::Send(self.link, record));
        self.queued_record_count += 1;
    }

    /// Sends a `Gap` for `sequences` of `log`. A retired origin declares no destroyed messages, so the peer is first told which
    /// part has expired.
    pub fn send_gaps(&mut self, view: &View, log: LogIndex, sequences: &RangeSet) {
        let expired_end = view.logs[log].get_known_expired_end();
        if view.logs.is_retired(log) && sequences.count_below(expired_end) > 0 {
            self.send_expiry(view, log, expired_end);
        }
        for ranges in Vec::from_iter(sequences.iter()).chunks(MAX_QUERY_RANGES) {
            let name = self.name_log(view, log);
            self.send_record(LogRecord::Gap { log: name, sequences: RangeSet::from_ranges(ranges) });
        }
    }

    /// Tells the peer that the text of `log` below `end` has expired.
    fn send_expiry(&mut self, view: &View, log: LogIndex, end: u32) {
        self.name_log(view, log);
        self.actions.push(Action::SendExpiry(self.link, log, end));
        self.queued_record_count += 1;
    }

    /// Tells the peer that no message of `log` within `sequences` is for its configured rooms or names it.
    pub fn send_vouched(&mut self, log: LogIndex, sequences: &RangeSet) {
        for ranges in Vec::from_iter(sequences.iter()).chunks(MAX_QUERY_RANGES) {
            self.actions.push(Action::SendVouched(self.link, log, RangeSet::from_ranges(ranges)));
            self.queued_record_count += 1;
        }
    }

    /// Returns the position in the control stream of the last record, for `Links::is_processed`.
    pub fn get_position(&self, view: &View) -> u64 {
        view.links.get_last_position(self.link) + self.queued_record_count
    }

    pub fn move_actions(&mut self, actions: &mut Vec<Action>) {
        actions.append(&mut self.actions);
        self.queued_record_count = 0;
    }

    pub fn has_name(&self, log: LogIndex) -> bool {
        self.names.contains_key(&log)
    }

    /// Returns the name of `log`, after sending a `Name` if it has none.
    pub fn name_log(&mut self, view: &View, log: LogIndex) -> LogName {
        if let Some(&name) = self.names.get(&log) {
            return name;
        }
        let has_closure = self.prepare_closure(view, log);
        let name = LogName { is_own: true, index: self.own_names.len() as u32 };
        self.own_names.push(log as u32);
        self.names.insert(log, name);
        let record = self.build_name_record(view, log);
        let has_header = matches!(record, LogRecord::Successor { .. } | LogRecord::Name { has_empty_header: true, .. });
        if matches!(record, LogRecord::Successor { .. }) {
            self.record_successor(view, log);
        }
        self.send_record(record);
        if has_header && view.logs[log].is_own {
            self.sent_headers.push_back((self.get_position(view), log));
        }
        if has_closure {
            self.send_closure(view, log);
        }
        name
    }

    /// Reports this server's headers as forwarded whose records the peer has acknowledged.
    pub fn confirm_headers(&mut self, view: &View) {
        while let Some((_, log)) =
            self.sent_headers.pop_front_if(|(position, _)| view.links.is_processed(self.link, *position))
        {
            self.actions.push(Action::MarkForwarded(self.link, log, 0..1));
        }
    }

    /// Forgets how this node refers to the logs that fail `is_used`. A later use names and opens them again.
    pub fn retain_logs(&mut self, is_used: impl Fn(LogIndex) -> bool) {
        self.names.retain(|&log, _| is_used(log));
        self.names.shrink_to_fit();
        self.decompressor.retain_logs(is_used);
    }

    /// Appends `log` to this node's names or to the peer's, because of a record from the peer.
    pub fn add_name(&mut self, log: LogIndex, is_own: bool) -> DecodeResult<()> {
        let names = if is_own { &mut self.own_names } else { &mut self.peer_names };
        let index = check_below("name count", names.len() as u64, MAX_TABLE_LENGTH)?;
        names.push(log as u32);
        self.names.entry(log).or_insert(LogName { is_own, index });
        Ok(())
    }

    /// Returns the log that `name` stands for in a record of the peer.
    pub fn resolve_name(&self, name: LogName) -> DecodeResult<LogIndex> {
        let names = if name.is_own { &self.peer_names } else { &self.own_names };
        Ok(names[check_below("log name", name.index, names.len())? as usize] as LogIndex)
    }

    /// Returns this node's stream for `target`, after sending an `Open` if it has none.
    pub fn open_stream(&mut self, view: &View, target: StreamTarget) -> u32 {
        self.decompressor.find_stream(target).unwrap_or_else(|| {
            let StreamTarget { log, replica, is_unfiltered } = target;
            let log = self.name_log(view, log);
            self.send_record(LogRecord::Open { log, replica, is_unfiltered });
            self.decompressor.add_stream(target)
        })
    }

    pub fn handle_open(&mut self, view: &View, target: StreamTarget) -> DecodeResult<()> {
        check_below("stream count", self.compressor.get_stream_count() as u64, MAX_TABLE_LENGTH)?;
        check_below("replica", target.replica as u64, view.list_replicas().end)?;
        self.compressor.add_stream(target);
        Ok(())
    }

    pub fn has_partial_messages(&self, log: LogId, sequences: &RangeSet) -> bool {
        !self.reassembler.list_partial_messages(log, sequences).is_empty()
    }

    /// Tells the peer which bytes of the messages in `sequences` have already arrived from it.
    pub fn report_partial_messages(&mut self, log: LogId, stream: u32, sequences: &RangeSet) {
        for (sequence, bytes) in self.reassembler.list_partial_messages(log, sequences) {
            self.send_record(LogRecord::Partial { stream, sequence, bytes });
        }
    }
}
