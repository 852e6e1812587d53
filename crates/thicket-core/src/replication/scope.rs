//! Keeps the relays of a scoped log up to date, although they do not follow it.
//!
//! Such a relay has no position in the log, and would fetch its whole history if it requested it from what it knows. So it only
//! passes on requests, until its supplier's `Extent` tells it where the log's new messages start.

use super::peer::{Peer, Peers};
use super::tuning::MAX_NEW_LOG_LENGTH;
use super::view::{Action, View};
use crate::log::LogIndex;

/// Returns whether this node gets the messages of `log` as they are written, so that it knows the log's end.
pub fn receives_new_messages(view: &View, peers: &Peers, log: LogIndex) -> bool {
    view.logs[log].is_followed
        || view.logs[log].get_relay_start().is_some()
        || view.forest.is_supplied_by_net(view.get_tree(log, 0), view.logs[log].id.origin)
        || peers.values().any(|peer| peer.has_open_request(log))
}

impl Peer {
    fn has_open_request(&self, log: LogIndex) -> bool {
        let channel = self.subscriptions.find_channel(log);
        channel.is_some_and(|channel| channel.subscriptions.iter().any(|subscription| subscription.requested.is_open()))
    }

    /// Lets a peer that only relays `log` request its new messages, ahead of the requests of the followers beyond it. This node
    /// must [receive them](receives_new_messages) itself.
    pub fn share_relay_start(&mut self, view: &View, log: LogIndex, replica: usize) {
        let (link, tree, origin) = (self.session.link, view.get_tree(log, replica), view.logs[log].id.origin);
        if view.logs.is_followed_by(log, view.config.links[link.0].peer) || !self.session.has_name(log) {
            return;
        }
        let channel = self.subscriptions.find_channel(log);
        let is_requested = channel.is_some_and(|channel| channel.subscriptions[replica].outgoing.is_some());
        let is_needed = match view.forest.get_supplying_parent(tree) == Some(link) {
            true => view.forest.is_in_subtree(tree, origin),
            false => {
                view.logs[log].state.known_end <= MAX_NEW_LOG_LENGTH
                    && channel.is_none_or(|channel| channel.shared_extent == 0)
                    && !view.forest.is_leaf_child(tree, link)
            }
        };
        if is_needed && !is_requested {
            self.subscriptions.share_extent(view, &mut self.session, log);
        }
    }

    /// Call it before the peer's `Extent` of `log` is applied.
    pub fn handle_relay_start(&mut self, view: &View, log: LogIndex, end: u32) {
        let previous_end = self.subscriptions.find_channel(log).map_or(0, |channel| channel.shared_extent);
        let is_recent = end.saturating_sub(previous_end) <= MAX_NEW_LOG_LENGTH;
        for replica in view.list_replicas().filter(|_| !view.logs[log].is_followed) {
            let (suppliers, is_upward) =
                view.forest.find_suppliers(view.get_tree(log, replica), view.logs[log].id.origin);
            if suppliers.contains(&self.session.link) && (is_upward || is_recent && previous_end == 0) {
                self.session.add_action(Action::StartRelaying(log, if is_recent { previous_end } else { end }));
            }
        }
    }

    /// Passes the end of a relayed `log` toward its origin. That is where a search for this node's messages has to start, and
    /// no request of this node may lead there.
    pub fn report_relayed_extent(&mut self, view: &View, log: LogIndex) {
        let is_supplier = |replica| {
            let (suppliers, _) = view.forest.find_suppliers(view.get_tree(log, replica), view.logs[log].id.origin);
            suppliers.contains(&self.session.link)
        };
        if !view.logs[log].is_followed
            && !view.logs[log].is_settled()
            && !self.has_open_request(log)
            && view.list_replicas().any(is_supplier)
        {
            self.subscriptions.share_extent(view, &mut self.session, log);
        }
    }
}
