//! Makes a change of parent cheap: the logs that both ends know are named by a list, and only the others one by one.
//!
//! The child sends a `NameList` ahead of its first `Graft`. The parent answers with a `NameReply`, and the child's `NameVerdict`
//! defines the names if the reply's digest matches. If it does not, the child repeats the list with longer tags.

use std::collections::VecDeque;

use super::request_lists::split_list;
use super::{MAX_TABLE_LENGTH, Session};
use crate::log::{LogIndex, TagKind};
use crate::replication::tuning::*;
use crate::replication::view::{Action, View};
use crate::wire::bits::{DecodeError, DecodeResult, check_below};
use crate::wire::control::LogRecord;
use crate::wire::log_list::{ListReply, LogList, MAX_LIST_LENGTH, MAX_TAG_BITS};

/// The logs of one `NameList`, in the order of its entries.
struct ListedLogs {
    /// The tree of their first replica.
    tree: usize,
    logs: Vec<LogIndex>,
}

impl ListedLogs {
    fn has_origin_of(&self, view: &View, log: LogIndex) -> bool {
        let is_scoped = |log: LogIndex| view.logs[log].get_audience().is_scoped();
        self.tree == view.get_tree(log, 0)
            && self.logs.first().is_some_and(|&first| is_scoped(first) == is_scoped(log))
            && self.logs.iter().any(|&other| view.logs[other].id.origin == view.logs[log].id.origin)
    }
}

#[derive(Default)]
pub struct NameLists {
    /// This node's lists that have no reply.
    sent: VecDeque<(ListedLogs, TagKind)>,
    /// Set if the names that `sent` may save would take longer to send than the replies take to arrive.
    awaits_replies: bool,
    /// The resolved logs of the peer's lists that have no verdict.
    resolved: VecDeque<ListedLogs>,
}

impl NameLists {
    pub(super) fn has_unanswered_list(&self) -> bool {
        !self.sent.is_empty()
    }

    fn count_sent_logs(&self) -> usize {
        self.sent.iter().map(|(list, _)| list.logs.len()).sum()
    }
}

impl Session {
    /// Returns whether `log` is neither named nor requested until a `NameReply` arrives.
    pub fn awaits_name_reply(&self, view: &View, log: LogIndex) -> bool {
        self.name_lists.awaits_replies
            && !self.has_name(log)
            && self.name_lists.sent.iter().any(|(list, _)| list.has_origin_of(view, log))
    }

    /// Returns whether a `NameVerdict` may name `log`, or the predecessor that makes its name short.
    pub fn awaits_name_verdict(&self, view: &View, log: LogIndex) -> bool {
        self.name_lists.resolved.iter().any(|list| list.has_origin_of(view, log))
    }

    /// Lists the logs of `tree` that have no name, for the peer that becomes this node's parent.
    pub fn send_name_lists(&mut self, view: &View, tree: usize) {
        let (is_resuming, is_voluntary) =
            (view.forest.is_resuming(), view.forest.get_supplying_parent(tree) != Some(self.link));
        let first_trees = view.list_replicas().map(|replica| view.config.federation.get_first_tree(tree, replica));
        for (first_tree, is_scoped) in first_trees.flat_map(|tree| [(tree, true), (tree, false)]) {
            let mut logs = view.logs.select_listable_logs(first_tree, is_scoped, is_resuming);
            // The parent needs this server's own logs at once.
            logs.retain(|&log| !self.has_name(log) && !view.logs[log].is_own);
            if logs.len() < MIN_LISTED_LOGS {
                continue;
            }
            // Without tags, one difference costs a round trip.
            let tag_bits = f64::from(SHORT_TAG_BITS) * (self.name_lists.count_sent_logs() + logs.len()) as f64;
            let kind = match is_voluntary || self.exceeds_round_trip(view, 2.0 * tag_bits) {
                _ if is_resuming => TagKind::AtStart,
                true => TagKind::Current,
                false => TagKind::LowBits(SHORT_TAG_BITS),
            };
            for logs in split_list(&logs, TARGET_LIST_LENGTH) {
                self.send_name_list(view, ListedLogs { tree: first_tree, logs: logs.to_vec() }, kind);
            }
        }
    }

    pub(super) fn exceeds_round_trip(&self, view: &View, bit_count: f64) -> bool {
        let path = &view.links[self.link].path;
        bit_count / path.get_sustained_bps() > 2.0 * path.get_latency_s()
    }

    fn send_name_list(&mut self, view: &View, list: ListedLogs, kind: TagKind) {
        self.send_record(LogRecord::NameList(view.logs.build_log_list(list.tree, &list.logs, kind).into()));
        self.name_lists.sent.push_back((list, kind));
        self.name_lists.awaits_replies |=
            self.exceeds_round_trip(view, self.name_lists.count_sent_logs() as f64 * NAME_BITS);
    }

    pub fn handle_name_list(&mut self, view: &View, list: &LogList) -> DecodeResult<()> {
        check_below(
            "unconfirmed name list count",
            self.name_lists.resolved.len() as u64,
            MAX_TABLE_LENGTH / MAX_LIST_LENGTH,
        )?;
        let (logs, reply) = view.logs.resolve_log_list(list, view.config.links[self.link.0].peer, |log| {
            let former_starts = &self.request_lists.former_starts;
            !self.has_name(log) && view.list_replicas().any(|replica| former_starts.contains_key(&(log, replica)))
        });
        self.send_record(LogRecord::NameReply(reply));
        self.name_lists.resolved.push_back(ListedLogs { tree: list.tree, logs });
        Ok(())
    }

    pub fn handle_name_reply(&mut self, view: &View, reply: &ListReply) -> DecodeResult<()> {
        let error = DecodeError::InvalidValue { field: "unanswered name list count", value: 0 };
        let (ListedLogs { tree, logs }, kind) = self.name_lists.sent.pop_front().ok_or(error)?;
        self.name_lists.awaits_replies &= !self.name_lists.sent.is_empty();
        self.review_origins(view, &logs);
        let resolved = view.logs.verify_list_reply(&logs, reply);
        for replica in view.list_replicas().filter(|_| reply.has_former_starts) {
            self.request_lists.resumable_trees |= 1 << view.get_tree(logs[0], replica);
        }
        let next_width = if matches!(kind, TagKind::LowBits(_)) { MAX_TAG_BITS } else { SHORT_TAG_BITS };
        let unnamed = Vec::from_iter(logs.into_iter().filter(|&log| !self.has_name(log)));
        // The new list precedes the verdict, which would let the peer name each log.
        if resolved.is_none() && kind != TagKind::LowBits(MAX_TAG_BITS) && unnamed.len() >= MIN_LISTED_LOGS {
            self.send_name_list(view, ListedLogs { tree, logs: unnamed }, TagKind::LowBits(next_width));
        }
        self.send_record(LogRecord::NameVerdict { is_match: resolved.is_some() });
        resolved.into_iter().flatten().try_for_each(|log| self.add_name(log, true))
    }

    pub fn handle_name_verdict(&mut self, view: &View, is_match: bool) -> DecodeResult<()> {
        let error = DecodeError::InvalidValue { field: "unconfirmed name list count", value: 0 };
        let ListedLogs { logs, .. } = self.name_lists.resolved.pop_front().ok_or(error)?;
        self.review_origins(view, &logs);
        logs.into_iter().filter(|_| is_match).try_for_each(|log| self.add_peer_name(view, log))
    }

    /// Has all logs reviewed that have waited for the list of `logs`.
    fn review_origins(&mut self, view: &View, logs: &[LogIndex]) {
        let origin_logs = logs.iter().flat_map(|&log| view.logs.list_origin_logs(view.logs[log].id.origin));
        self.actions.extend(origin_logs.copied().map(Action::Review));
    }
}
