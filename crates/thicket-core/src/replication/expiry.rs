//! Tells requesters about deleted text before any answer skips it, so that expiry is never silent.

use super::Replicator;
use super::send_queues::SubscriptionKey;
use crate::context::Context;
use crate::log::LogIndex;
use crate::wire::control::LogRecord;

impl Replicator {
    pub(super) fn announce_expiry(&mut self, context: &mut Context, log: LogIndex) {
        let end = context.logs[log].state.expired_end;
        for channel in self.channels.list_mut(log).iter_mut().filter(|channel| channel.shared_expiry < end) {
            let peer = self.peers.get_mut(channel.link);
            // An unresolved answer counts too, because its loss would make its sequence numbers pending again.
            let unresolved = peer.sent_data.iter().flat_map(|data| data.list_answered_ranges(log));
            let pending = channel.subscriptions.iter().filter_map(|subscription| subscription.pending.get_first());
            let is_affected = pending.chain(unresolved).any(|sequences| sequences.start < end);
            let Some(name) = channel.name.filter(|_| is_affected) else { continue };
            channel.shared_expiry = end;
            let position = context.send_record(channel.link, LogRecord::Expired { log: name, end });
            // The subscriptions stay closed until the record is acknowledged, as they do after a `Cancel`.
            for (replica, subscription) in channel.subscriptions.iter_mut().enumerate() {
                subscription.cancel_position = position;
                peer.cancelled_subscriptions.push_back((position, SubscriptionKey { log, replica }));
            }
        }
    }
}
