//! What replication reads for each kind of event; see [`crate::prefetch`].

use super::Replicator;
use super::compression::FlowTarget;
use super::send_queues::LaneKey;
use super::sending::SentItem;
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::prefetch::{prefetch_front, prefetch_value};
use crate::wire::item::{Body, Item};

impl Replicator {
    pub fn prefetch_waiting_time(&self, link: LinkId) {
        self.peers.0[link.0].as_ref().map(|peer| &peer.queues.waiting_since).map(prefetch_value);
    }

    pub fn prefetch_peer(&self, link: LinkId) {
        self.peers.0[link.0].as_deref().map(prefetch_value);
    }

    pub fn prefetch_receiving_buffers(&self, link: LinkId) {
        let Some(peer) = &self.peers.0[link.0] else { return };
        prefetch_front(&peer.sent_data, 2);
        peer.decompressor.prefetch_history();
    }

    pub fn prefetch_sending_buffers(&self, link: LinkId) {
        let Some(peer) = &self.peers.0[link.0] else { return };
        peer.queues.prefetch_messages();
    }

    pub(super) fn prefetch_for_item(&self, context: &Context, link: LinkId, target: FlowTarget, item: &Item) {
        if let (Some(peer), Item::Message { body: Body { envelope: Some(envelope), .. }, .. }) =
            (&self.peers.0[link.0], item)
        {
            peer.decompressor.prefetch_user(&envelope.user);
        }
        prefetch_value(context.logs.get_own_rooms());
        self.prefetch_log(context, target.log);
        context.logs.prefetch_origin(target.log);
        context.forest.prefetch_tree(context.get_tree(target.log, target.replica), link);
        context.store.storage.prefetch_log(context.logs[target.log].id);
        self.list_channels(target.log).iter().for_each(|channel| channel.peer_holds.prefetch_end());
    }

    pub(super) fn prefetch_for_outcome(&self, link: LinkId, item: &SentItem) {
        let (Some(peer), SentItem::Answer { answer, .. }) = (&self.peers.0[link.0], item) else { return };
        peer.compressor.prefetch_flow(answer.flow);
        answer.message.as_deref().map(prefetch_value);
        self.prefetch_channels(answer.lane.log);
        answer.message.as_ref().map(|message| message.payload.bytes.as_slice()).map(prefetch_value);
    }

    pub(super) fn prefetch_for_answer(&self, context: &Context, link: LinkId, lane: LaneKey) {
        self.prefetch_log(context, lane.log);
        let (Some(peer), Some(channel)) = (&self.peers.0[link.0], self.find_channel(lane.log, link)) else { return };
        channel.lanes[lane.replica].outgoing.iter().for_each(|flow| peer.compressor.prefetch_flow(flow.index));
        channel.peer_holds.prefetch_end();
    }

    fn prefetch_log(&self, context: &Context, log: LogIndex) {
        prefetch_value(&context.logs[log]);
        self.prefetch_channels(log);
    }

    fn prefetch_channels(&self, log: LogIndex) {
        self.channels.0.get(log).map(Vec::as_slice).map(prefetch_value);
    }
}
