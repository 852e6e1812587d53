//! Makes a voluntary change of parent cheap, in the time between the `Graft` and the requests that follow it.
//!
//! The old parent reports its deferred silence, so that the requests start from current positions. From stale ones, the
//! new parent would fetch old messages that nobody needs. The new parent receives a digest in place of the logs' names.

use sha2::{Digest, Sha256};

use super::{Context, Replicator};
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::tree::Move;
use crate::wire::bits::{DecodeError, DecodeResult};
use crate::wire::control::LogRecord;

/// A digest and its reply are shorter than this many `Name` records.
const MIN_DIGEST_LOGS: usize = 3;

/// Returns the logs of `tree` that are announced on its links, in the order of their IDs, and their digest.
fn digest_logs(context: &Context, tree: usize) -> (Vec<LogIndex>, u64) {
    let mut logs: Vec<_> = context.list_tree_logs(1 << tree).filter(|&log| !context.logs[log].is_settled()).collect();
    logs.sort_unstable_by_key(|&log| context.logs[log].id);
    let mut hasher = Sha256::new();
    for &log in &logs {
        hasher.update(context.logs[log].id.origin.0.to_be_bytes());
        hasher.update(context.logs[log].id.incarnation.to_be_bytes());
    }
    (logs, hasher.finalize().iter().take(8).fold(0, |digest, &byte| digest << 8 | u64::from(byte)))
}

impl Replicator {
    /// Must be called before the move's `Graft` is sent.
    pub fn prepare_move(&mut self, context: &mut Context, Move { tree, old_parent, new_parent }: Move) {
        context.send_record(old_parent, LogRecord::Flush { tree });
        let (logs, digest) = digest_logs(context, tree);
        let unnamed = logs.iter().filter(|&&log| self.channels.find_or_add(context, new_parent, log).name.is_none());
        if unnamed.count() >= MIN_DIGEST_LOGS {
            context.send_record(new_parent, LogRecord::NameDigest { tree, digest });
            self.peers.get_mut(new_parent).digested_logs.push_back(logs);
        }
    }

    pub(super) fn handle_flush(&mut self, context: &mut Context, link: LinkId, tree: usize) {
        for log in context.list_tree_logs(1 << tree).collect::<Vec<_>>() {
            if let Some(channel) = self.channels.list_mut(log).iter_mut().find(|channel| channel.link == link) {
                channel.flush_end = context.logs[log].state.known_end;
                context.logs.mark_changed(log);
            }
        }
    }

    pub(super) fn handle_name_digest(
        &mut self,
        context: &mut Context,
        link: LinkId,
        tree: usize,
        digest: u64,
    ) -> DecodeResult<()> {
        let (logs, own_digest) = digest_logs(context, tree);
        let is_match = digest == own_digest;
        context.send_record(link, LogRecord::DigestReply { is_match });
        logs.into_iter().filter(|_| is_match).try_for_each(|log| self.add_name(context, link, log, true))
    }

    pub(super) fn handle_digest_reply(&mut self, context: &Context, link: LinkId, is_match: bool) -> DecodeResult<()> {
        let logs = self.peers.get_mut(link).digested_logs.pop_front();
        let logs = logs.ok_or(DecodeError::InvalidValue { field: "unanswered digest count", value: 0 })?;
        logs.into_iter().filter(|_| is_match).try_for_each(|log| self.add_name(context, link, log, false))
    }
}
