//! Makes a change of parent cheap.
//!
//! The new parent receives a digest in place of the logs' names. In a voluntary move, the old parent also reports its
//! deferred silence, so that the requests start from current positions. From stale ones, the new parent would fetch old
//! messages that nobody needs.

use sha2::{Digest, Sha256};

use super::{Peer, Replicator};
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::wire::bits::{DecodeError, DecodeResult};
use crate::wire::control::LogRecord;

/// A digest and its reply are shorter than this many `Name` records.
const MIN_DIGEST_LOGS: usize = 3;
/// The typical length of a `Name` record.
const NAME_BITS: f64 = 48.0;

/// An unanswered `NameDigest`.
pub struct SentDigest {
    tree: usize,
    logs: Vec<LogIndex>,
    /// The number of `Name` records that a match saves.
    unnamed_count: usize,
}

impl Peer {
    /// Returns whether the logs of `tree` are neither named nor requested until a `DigestReply` arrives.
    pub(super) fn awaits_digest_reply(&self, tree: usize) -> bool {
        self.awaits_digest_replies && self.sent_digests.iter().any(|digest| digest.tree == tree)
    }
}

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
    /// Must be called before the first `Graft` to `parent` is sent.
    pub fn prepare_graft(&mut self, context: &mut Context, tree: usize, parent: LinkId) {
        let is_unnamed = |&log: &LogIndex| {
            !context.logs[log].is_settled() && self.channels.find_or_add(context, parent, log).name.is_none()
        };
        let unnamed_count = context.list_tree_logs(1 << tree).filter(is_unnamed).count();
        if unnamed_count < MIN_DIGEST_LOGS {
            return;
        }
        let (logs, digest) = digest_logs(context, tree);
        context.send_record(parent, LogRecord::NameDigest { tree, digest });
        let (peer, path) = (self.peers.get_mut(parent), &context.links[parent].path);
        peer.sent_digests.push_back(SentDigest { tree, logs, unnamed_count });
        let name_count: usize = peer.sent_digests.iter().map(|digest| digest.unnamed_count).sum();
        peer.awaits_digest_replies |=
            name_count as f64 * NAME_BITS / path.get_sustained_bps() > 2.0 * path.get_latency_s();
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

    pub(super) fn handle_digest_reply(
        &mut self,
        context: &mut Context,
        link: LinkId,
        is_match: bool,
    ) -> DecodeResult<()> {
        let peer = self.peers.get_mut(link);
        let error = DecodeError::InvalidValue { field: "unanswered digest count", value: 0 };
        let SentDigest { tree, logs, .. } = peer.sent_digests.pop_front().ok_or(error)?;
        peer.awaits_digest_replies &= !peer.sent_digests.is_empty();
        for log in context.list_tree_logs(1 << tree).collect::<Vec<_>>() {
            context.logs.mark_changed(log);
        }
        logs.into_iter().filter(|_| is_match).try_for_each(|log| self.add_name(context, link, log, false))
    }
}
