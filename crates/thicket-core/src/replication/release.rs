//! Frees the channels of settled logs. Otherwise each restart of any server would cost memory on every link of its tree,
//! for as long as the link's session lasts.
//!
//! The requester cancels its finished request, a barrier expires `peer_holds`, and a later pass drops the channel. The
//! session's tables keep the log's name and streams, so each end decides alone, and a later request reuses them.

use super::compression::StreamTarget;
use super::send_queues::SubscriptionKey;
use super::{Peer, Replicator};
use crate::context::Context;
use crate::log::LogIndex;
use crate::wire::control::LogName;

impl Replicator {
    /// Called periodically, before [`Self::send_barriers`].
    pub fn release_settled_logs(&mut self, context: &mut Context) {
        for (log, channels) in self.channels.0.iter_mut().enumerate() {
            if !context.logs[log].is_settled() {
                continue;
            }
            let known_end = context.logs[log].state.known_end;
            channels.retain_mut(|channel| {
                let peer = self.peers.get_mut(channel.link);
                for (replica, subscription) in channel.subscriptions.iter_mut().enumerate() {
                    if subscription.requested.count_below(known_end) == 0 {
                        peer.cancel_request(context, channel.link, SubscriptionKey { log, replica }, subscription);
                    }
                }
                let is_unused = channel.is_unused(context.links);
                if is_unused {
                    peer.released_logs.insert(log);
                }
                !is_unused
            });
            channels.shrink_to_fit();
            if channels.is_empty() {
                context.logs.release_coverage(log);
            }
        }
    }
}

impl Peer {
    pub(super) fn find_released_name(&self, log: LogIndex) -> Option<LogName> {
        let find_name = |(is_own, names): (bool, &Vec<LogIndex>)| {
            Some(LogName { is_own, index: names.iter().rposition(|&other| other == log)? as u32 })
        };
        let tables = [(true, &self.own_names), (false, &self.peer_names)];
        self.released_logs.contains(log).then(|| tables.into_iter().find_map(find_name))?
    }

    pub(super) fn find_released_stream(&self, target: StreamTarget) -> Option<u32> {
        self.released_logs.contains(target.log).then(|| self.decompressor.find_stream(target))?
    }
}
