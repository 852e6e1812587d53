//! Sends the open requests for the logs of a tree as one record.
//!
//! A new parent needs the start of each request, which takes a few bits. A former parent remembers where the child's requests
//! stood. Unless another parent has answered them since, a digest of the starts is enough.

use std::collections::{BTreeMap, VecDeque};

use rustc_hash::FxHashMap;

use super::{Session, StreamTarget};
use crate::log::LogIndex;
use crate::range_set::OPEN_END;
use crate::replication::tuning::{MIN_SUBSCRIBED_LOGS, TARGET_LIST_LENGTH};
use crate::replication::view::View;
use crate::wire::bits::{DecodeError, DecodeResult};
use crate::wire::control::{LogName, LogRecord};
use crate::wire::log_list::{IndexKind, MAX_LIST_LENGTH, Starts, Subscription, choose_start_code, compute_list_digest};

/// The start of each filtered request that the peer had when it left, by log and replica.
pub type FormerStarts = FxHashMap<(LogIndex, usize), u32>;

/// A request for all of a log from `start` on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OpenRequest {
    pub target: StreamTarget,
    pub start: u32,
}

#[derive(Default)]
pub struct RequestLists {
    pub former_starts: FormerStarts,
    /// The bit set of the trees in which the peer probably has such starts for this node.
    pub resumable_trees: u32,
    /// The requests of each `Subscribe` with a digest that has no reply.
    unanswered: VecDeque<Vec<OpenRequest>>,
}

fn get_default_tree(view: &View, log: LogIndex) -> usize {
    view.config.federation.get_tree(view.logs[log].id.origin, 0)
}

/// Returns the indexes in `table` of the logs whose origin has the default tree `tree`.
fn list_tree_indexes(view: &View, table: impl Iterator<Item = LogIndex>, tree: usize) -> Vec<u32> {
    (0..).zip(table).filter(|&(_, log)| get_default_tree(view, log) == tree).map(|(index, _)| index).collect()
}

impl Session {
    /// Returns whether this node has sent a list whose reply will cause further requests.
    pub fn has_unanswered_list(&self) -> bool {
        self.name_lists.has_unanswered_list() || !self.request_lists.unanswered.is_empty()
    }

    /// Sends `requests`, after which each of their targets has a stream.
    pub fn send_requests(&mut self, view: &View, requests: &[OpenRequest]) {
        let (mut groups, mut resumable_bits) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for &request in requests {
            let StreamTarget { log, replica, is_unfiltered } = request.target;
            let (kind, index) = match self.decompressor.find_stream(request.target) {
                Some(stream) => (IndexKind::Stream, stream),
                None => {
                    let LogName { is_own, index } = self.name_log(view, log);
                    (IndexKind::Name { is_own, replica, is_unfiltered }, index)
                }
            };
            // A log that the peer has named since is new to this node.
            let is_resumable = self.request_lists.resumable_trees >> view.get_tree(log, replica) & 1 == 1
                && !is_unfiltered
                && !matches!(kind, IndexKind::Name { is_own: false, .. });
            resumable_bits += if is_resumable { choose_start_code(&[request.start]).1 } else { 0 };
            groups.entry((get_default_tree(view, log), kind, is_resumable)).or_default().push((index, request));
        }
        // A digest that does not match costs a round trip.
        let may_resume = self.exceeds_round_trip(view, 2.0 * resumable_bits as f64);
        for ((tree, kind, is_resumable), mut entries) in groups {
            entries.sort_unstable_by_key(|entry| entry.0);
            if entries.len() >= MIN_SUBSCRIBED_LOGS {
                self.send_request_lists(view, tree, kind, &entries, is_resumable && may_resume);
                continue;
            }
            for (_, OpenRequest { target, start }) in entries {
                let stream = self.open_stream(view, target);
                self.send_record(LogRecord::Want { stream, missing: (start..OPEN_END).into() });
            }
        }
    }

    /// `entries` have an index in the table of `kind` each, and are in ascending order of it.
    fn send_request_lists(
        &mut self,
        view: &View,
        tree: usize,
        kind: IndexKind,
        entries: &[(u32, OpenRequest)],
        has_digest: bool,
    ) {
        let tree_indexes = match kind {
            IndexKind::Name { is_own, .. } => list_tree_indexes(view, self.list_named_logs(is_own), tree),
            IndexKind::Stream => {
                let streams = 0..self.decompressor.get_stream_count() as u32;
                list_tree_indexes(view, streams.map(|stream| self.decompressor.get_target(stream).log), tree)
            }
        };
        for entries in split_list(entries, if has_digest { TARGET_LIST_LENGTH } else { MAX_LIST_LENGTH }) {
            let indexes =
                entries.iter().map(|entry| tree_indexes.partition_point(|&index| index < entry.0) as u32).collect();
            let requests = Vec::from_iter(entries.iter().map(|entry| entry.1));
            for request in requests.iter().filter(|_| kind != IndexKind::Stream) {
                self.decompressor.add_stream(request.target);
            }
            let starts = requests.iter().map(|request| request.start);
            let starts =
                if has_digest { Starts::Former(compute_list_digest(starts)) } else { Starts::Listed(starts.collect()) };
            self.send_record(LogRecord::Subscribe(Subscription { kind, tree, indexes, starts }.into()));
            self.request_lists.unanswered.extend(has_digest.then_some(requests));
        }
    }

    fn list_named_logs(&self, is_own: bool) -> impl Iterator<Item = LogIndex> {
        if is_own { &self.own_names } else { &self.peer_names }.iter().map(|&log| log as LogIndex)
    }

    /// Opens the streams of the peer's `subscription`. Returns the stream and the start of each request that it makes.
    pub fn handle_subscription(&mut self, view: &View, subscription: Subscription) -> DecodeResult<Vec<(u32, u32)>> {
        let Subscription { kind, tree, indexes, starts } = subscription;
        let tree_indexes = match kind {
            IndexKind::Name { is_own, .. } => list_tree_indexes(view, self.list_named_logs(!is_own), tree),
            IndexKind::Stream => {
                let streams = 0..self.compressor.get_stream_count() as u32;
                list_tree_indexes(
                    view,
                    streams.flat_map(|stream| self.compressor.get_target(stream)).map(|target| target.log),
                    tree,
                )
            }
        };
        let (mut streams, mut former_starts) = (Vec::new(), Vec::new());
        for index in indexes.iter().flatten() {
            let error = DecodeError::InvalidValue { field: "subscribed index", value: index.into() };
            let mut stream = *tree_indexes.get(index as usize).ok_or(error)?;
            if let IndexKind::Name { is_own, replica, is_unfiltered } = kind {
                let log = self.resolve_name(LogName { is_own, index: stream })?;
                stream = self.compressor.get_stream_count() as u32;
                self.handle_open(view, StreamTarget { log, replica, is_unfiltered })?;
            }
            let target = self.compressor.get_target(stream)?;
            streams.push(stream);
            former_starts.extend(self.request_lists.former_starts.remove(&(target.log, target.replica)));
        }
        let starts = match starts {
            Starts::Listed(starts) => starts,
            Starts::Former(digest) => {
                let is_match = former_starts.len() == streams.len()
                    && compute_list_digest(former_starts.iter().copied()) == digest;
                self.send_record(LogRecord::SubscribeReply { is_match });
                if is_match { former_starts } else { Vec::new() }
            }
        };
        Ok(streams.into_iter().zip(starts).collect())
    }

    /// Returns the requests that have to be repeated.
    pub fn handle_subscribe_reply(&mut self, is_match: bool) -> DecodeResult<Vec<OpenRequest>> {
        let error = DecodeError::InvalidValue { field: "unanswered subscription count", value: 0 };
        let requests = self.request_lists.unanswered.pop_front().ok_or(error)?;
        Ok(if is_match { Vec::new() } else { requests })
    }
}

/// Splits `entries`, which is not empty, into as few lists of at most `max_length` as possible, of about equal length.
pub(super) fn split_list<T>(entries: &[T], max_length: usize) -> impl Iterator<Item = &[T]> {
    entries.chunks(entries.len().div_ceil(entries.len().div_ceil(max_length)))
}
