//! Makes a change of parent cheap: the new parent receives a digest in place of the names of a tree's logs.

use sha2::{Digest, Sha256};

use super::Session;
use crate::log::{Log, LogIndex};
use crate::replication::tuning::{MIN_DIGEST_LOGS, NAME_BITS};
use crate::replication::view::{Action, View};
use crate::wire::bits::{DecodeError, DecodeResult};
use crate::wire::control::LogRecord;

/// An unanswered `NameDigest`.
pub struct SentDigest {
    tree: usize,
    logs: Vec<LogIndex>,
    /// The number of `Name` records that a match saves.
    unnamed_count: usize,
}

/// Returns the logs of `tree` that are announced on its links, in the order of their IDs.
fn list_announced_logs(view: &View, tree: usize, is_from_start: bool) -> Vec<LogIndex> {
    let is_announced = |log: &Log| if is_from_start { log.was_announced_at_start } else { log.needs_announcement() };
    let mut logs: Vec<_> =
        view.logs.list_tree_logs(tree).map(|(log, _)| log).filter(|&log| is_announced(&view.logs[log])).collect();
    logs.sort_unstable_by_key(|&log| view.logs[log].id);
    logs
}

fn compute_digest(view: &View, logs: &[LogIndex]) -> u64 {
    let mut hasher = Sha256::new();
    for id in logs.iter().map(|&log| view.logs[log].id) {
        hasher.update(id.origin.0.to_be_bytes());
        hasher.update(id.incarnation.to_be_bytes());
    }
    hasher.finalize().iter().take(8).fold(0, |digest, &byte| digest << 8 | u64::from(byte))
}

impl Session {
    pub fn has_unanswered_digest(&self) -> bool {
        !self.sent_digests.is_empty()
    }

    /// Returns whether the logs of `tree` are neither named nor requested until a `DigestReply` arrives.
    pub fn awaits_digest_reply(&self, tree: usize) -> bool {
        self.awaits_digest_replies && self.sent_digests.iter().any(|digest| digest.tree == tree)
    }

    /// Sends a `NameDigest` for `tree` if it can save enough names. After a common restart the two ends learn of new logs
    /// at different times, so only a digest that `is_from_start` can match.
    pub fn send_digest(&mut self, view: &View, tree: usize, is_from_start: bool) {
        let logs = list_announced_logs(view, tree, is_from_start);
        let unnamed_count = logs.iter().filter(|log| !self.names.contains_key(log)).count();
        if unnamed_count < MIN_DIGEST_LOGS {
            return;
        }
        self.send_record(LogRecord::NameDigest { tree, digest: compute_digest(view, &logs), is_from_start });
        self.sent_digests.push_back(SentDigest { tree, logs, unnamed_count });
        let name_count: usize = self.sent_digests.iter().map(|digest| digest.unnamed_count).sum();
        let path = &view.links[self.link].path;
        self.awaits_digest_replies |=
            name_count as f64 * NAME_BITS / path.get_sustained_bps() > 2.0 * path.get_latency_s();
    }

    pub fn handle_digest(&mut self, view: &View, tree: usize, digest: u64, is_from_start: bool) -> DecodeResult<()> {
        let logs = list_announced_logs(view, tree, is_from_start);
        let is_match = digest == compute_digest(view, &logs);
        self.send_record(LogRecord::DigestReply { is_match });
        logs.into_iter().filter(|_| is_match).try_for_each(|log| self.add_name(log, true))
    }

    pub fn handle_digest_reply(&mut self, view: &View, is_match: bool) -> DecodeResult<()> {
        let error = DecodeError::InvalidValue { field: "unanswered digest count", value: 0 };
        let SentDigest { tree, logs, .. } = self.sent_digests.pop_front().ok_or(error)?;
        self.awaits_digest_replies &= !self.sent_digests.is_empty();
        self.actions.extend(view.logs.list_tree_logs(tree).map(|(log, _)| Action::Review(log)));
        logs.into_iter().filter(|_| is_match).try_for_each(|log| self.add_name(log, false))
    }
}
