//! Finds the destinations of the messages that wait for the stream to a parent. No server beyond it knows of those.

use super::Broadcaster;
use super::congestion::estimate_wait_s;
use super::tuning::BEHIND_WAIT_S;
use crate::message::NetId;
use crate::replication::View;
use crate::wire::health::{Delays, Destination};

impl Broadcaster {
    pub fn is_upstream_behind(&self, view: &View, net: NetId) -> bool {
        self.nets[net.0].upstream.as_ref().is_some_and(|upstream| {
            upstream.outgoing.has_catch_up()
                || estimate_wait_s(&upstream.outgoing, view.now, view.config.nets[net.0].bps) >= BEHIND_WAIT_S
        })
    }

    /// Samples the chat messages that wait for the parent on `net`, each in its first tree.
    pub fn sample_upstream(&self, view: &View, net: NetId) -> Delays {
        let mut delays = Delays::default();
        let messages = self.nets[net.0].upstream.iter().flat_map(|upstream| upstream.outgoing.sample_messages(view));
        for (log, message) in messages.filter(|(_, message)| message.kind.is_chat()) {
            delays.extend(Destination::list_for_message(&message).map(|entry| (view.get_tree(log, 0), entry)));
        }
        delays
    }
}
