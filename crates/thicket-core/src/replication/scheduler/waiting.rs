//! Finds the destinations of the messages that wait for a link.

use std::ops::Range;

use crate::log::LogIndex;
use crate::message::{LinkId, Message, ServerId};
use crate::replication::peer::Peer;
use crate::replication::subscriptions::{Channel, ScanKind, SubscriptionKey};
use crate::replication::{Replicator, View};
use crate::wire::health::{Delays, Destination};

/// The number of messages that a sample reads from the catch-up of each log.
const SAMPLE_LENGTH: usize = 16;

/// A live message is late from this age on, however short its wait at each relay was. Send times have a resolution of one minute.
const LATE_AGE_MINUTES: u32 = 4;
/// A queue that is shorter than this sends a late message about as soon as a report of it. A message that alone takes this long on
/// a link is reported at any age, which needs no clock.
const MIN_LATE_WAIT_S: f64 = 45.0;

/// Returns whether `peer` waits for the chat `message` on the subscription `key`.
fn is_awaited(
    view: &View,
    peer: &Peer,
    key: SubscriptionKey,
    message: &Message,
    is_absent: impl Fn(ServerId) -> bool,
) -> bool {
    let is_requested = |channel: &Channel| {
        !channel.peer_holds.contains(message.id.sequence)
            && channel.find_requesting_stream(view, message.id.sequence).is_some()
            && channel
                .get_filter(view, key.replica)
                .map_or_else(|| is_absent(message.id.log.origin), |rooms| rooms.matches(message))
    };
    message.kind.is_chat() && peer.subscriptions.find_channel(key.log).is_some_and(is_requested)
}

impl Replicator {
    /// Returns the destinations of the live chat messages that wait for `link`, and that are late or will be.
    pub fn list_late_messages(&self, view: &View, link: LinkId) -> Delays {
        let mut delays = Delays::default();
        let peer = self.peers.get(&link).filter(|_| !view.links[link].is_collecting_batch());
        let Some(peer @ Peer { scheduler, .. }) = peer.map(Box::as_ref) else { return delays };
        let is_queue_long = scheduler.get_queue_delay_s(view.now) >= MIN_LATE_WAIT_S;
        let queued =
            [&scheduler.urgent, &scheduler.live].into_iter().filter(|_| is_queue_long).flat_map(|queue| queue.iter());
        let transfers = scheduler.transfers.unfinished.iter();
        let transfers = transfers.filter(|transfer| transfer.get_class().is_live() && !transfer.unsent.is_empty());
        let transferred = transfers.flat_map(|transfer| {
            view.list_replicas().map(|replica| (SubscriptionKey { log: transfer.log, replica }, &transfer.message))
        });
        for (key, message) in queued.map(|queued| (queued.key, &queued.message)).chain(transferred) {
            // The offset of the origin's clock may have been estimated from this very message, and would then hide its age.
            let age_minutes = view.minute.saturating_sub(message.sent_minute);
            let is_long = message.payload.bit_count as f64 >= MIN_LATE_WAIT_S * view.links[link].path.get_urgent_bps();
            if (age_minutes >= LATE_AGE_MINUTES || is_long) && is_awaited(view, peer, key, message, |_| false) {
                let tree = view.get_tree(key.log, key.replica);
                delays.extend(Destination::list_for_message(message).map(|destination| (tree, destination)));
            }
        }
        delays
    }

    /// Returns whether a live message of several frames has bytes to send on `link`.
    pub fn has_live_transfer(&self, link: LinkId) -> bool {
        let mut transfers = self.peers.get(&link).into_iter().flat_map(|peer| &peer.scheduler.transfers.unfinished);
        transfers.any(|transfer| transfer.get_class().is_live() && !transfer.unsent.is_empty())
    }

    /// Returns whether a message of several frames is being sent on `link`. It is then in no queue and in no scan.
    pub fn has_unfinished_transfer(&self, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(|peer| !peer.scheduler.transfers.unfinished.is_empty())
    }

    /// Returns whether catch-up waits for `link`, in either direction of a tree, and whether or not the peer knows of it.
    pub fn has_catch_up(&self, view: &View, link: LinkId) -> bool {
        self.peers.get(&link).is_some_and(|peer| peer.subscriptions.count_catch_up(view) > 0)
    }

    /// Returns whether the peer on `link` fetches messages of an absent origin. No subscription carries those.
    pub fn has_fetches(&self, view: &View, link: LinkId, is_absent: impl Fn(ServerId) -> bool) -> bool {
        self.list_fetches(view, link, is_absent).next().is_some()
    }

    /// Lists the first fetched range of each log of an absent origin.
    fn list_fetches(
        &self,
        view: &View,
        link: LinkId,
        is_absent: impl Fn(ServerId) -> bool,
    ) -> impl Iterator<Item = (LogIndex, Range<u32>)> {
        let subscriptions = self.peers.get(&link).map(|peer| &peer.subscriptions).into_iter();
        let channels = subscriptions.flat_map(|subscriptions| subscriptions.list_fetched_channels());
        let fetches = channels.filter_map(|channel| Some((channel.log, channel.peer_fetches.get_first()?)));
        fetches.filter(move |&(log, _)| is_absent(view.logs[log].id.origin))
    }

    /// Samples the chat messages that wait for `link`, and that servers beyond its peer may need.
    pub fn sample_waiting_messages(&self, view: &View, link: LinkId, is_absent: impl Fn(ServerId) -> bool) -> Delays {
        let mut delays = Delays::default();
        let Some(peer) = self.peers.get(&link) else { return delays };
        let mut add_message = |key: SubscriptionKey, message: &Message| {
            let tree = view.get_tree(key.log, key.replica);
            if is_awaited(view, peer, key, message, &is_absent) && !view.forest.is_leaf_child(tree, link) {
                delays.extend(Destination::list_for_message(message).map(|destination| (tree, destination)));
            }
        };
        for queued in peer.scheduler.urgent.iter().chain(peer.scheduler.live.iter()) {
            add_message(queued.key, &queued.message);
        }
        // An allowance can hold back the acknowledgement of the last fragment for hours.
        for transfer in peer.scheduler.transfers.unfinished.iter().filter(|transfer| !transfer.unsent.is_empty()) {
            for replica in view.list_replicas() {
                add_message(SubscriptionKey { log: transfer.log, replica }, &transfer.message);
            }
        }
        for &key in &peer.subscriptions.scans[ScanKind::CatchUp as usize] {
            let channel = peer.subscriptions.find_channel(key.log);
            if let Some(pending) = channel.and_then(|channel| channel.subscriptions[key.replica].pending.get_first()) {
                view.read_messages(key.log, pending, SAMPLE_LENGTH)
                    .iter()
                    .for_each(|message| add_message(key, message));
            }
        }
        for (log, sequences) in self.list_fetches(view, link, &is_absent) {
            let key = SubscriptionKey { log, replica: 0 };
            view.read_messages(log, sequences, SAMPLE_LENGTH).iter().for_each(|message| add_message(key, message));
        }
        delays
    }
}
