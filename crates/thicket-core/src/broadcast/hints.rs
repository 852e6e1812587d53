//! Decides which streams carry a hint. A net carries hints only while it is almost idle.

use super::tuning::*;
use super::{Broadcaster, NetState};
use crate::message::{NetId, Payload, ServerId};
use crate::net::StreamId;
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::wire::net_frame::Direction;
use crate::wire::net_item::NetItem;

pub(super) const HINT_KIND: u32 = 5;

impl NetState {
    /// Counts `bit_count` bits that this station has sent or received on net `id`.
    pub(super) fn record_traffic(&mut self, view: &View, id: NetId, bit_count: usize) {
        let cost_s = bit_count as f64 / (HINT_TRAFFIC_SHARE * view.config.nets[id.0].bps);
        let free_s = MAX_TRAFFIC_DEFICIT_S - self.traffic.get_deficit_s(view.now);
        self.traffic.spend_seconds(view.now, cost_s.min(free_s.max(0.0)));
    }
}

impl Broadcaster {
    /// Returns the outgoing streams for a hint of `origin`. `is_needed` says whether a subscriber of some rooms needs it.
    pub fn list_hint_streams(&self, origin: ServerId, is_needed: impl Fn(&RoomSet) -> bool) -> Vec<StreamId> {
        let mut streams = Vec::new();
        for (index, NetState { upstream, downstream, .. }) in self.nets.iter().enumerate() {
            let goes_up = upstream.as_ref().is_some_and(|upstream| upstream.supplies_origin(origin));
            let rooms = downstream.as_ref().and_then(|downstream| downstream.children.find_rooms_for_origin(origin));
            let goes_down = rooms.is_some_and(|rooms| is_needed(rooms));
            let directions = [goes_up.then_some(Direction::Up), goes_down.then_some(Direction::Down)];
            streams.extend(directions.into_iter().flatten().map(|direction| StreamId { net: NetId(index), direction }));
        }
        streams
    }

    /// Returns whether `station` supplies the messages of `origin` on the incoming `stream`.
    pub fn is_supplier(&self, stream: StreamId, station: usize, origin: ServerId) -> bool {
        let NetState { upstream, downstream, .. } = &self.nets[stream.net.0];
        match stream.direction {
            Direction::Up => {
                downstream.as_ref().is_some_and(|downstream| downstream.children.find_supplier(origin) == Some(station))
            }
            Direction::Down | Direction::CatchUp => {
                upstream.as_ref().is_some_and(|upstream| upstream.is_subscribed() && !upstream.supplies_origin(origin))
            }
        }
    }

    /// Queues the encoded hint `bits` behind the live messages. Returns `false` if the net has a budget or other traffic.
    pub fn enqueue_hint(&mut self, view: &View, stream: StreamId, bits: Payload) -> bool {
        let is_idle = view.config.nets[stream.net.0].budget.is_none()
            && self.nets[stream.net.0].traffic.get_deficit_s(view.now) <= MAX_HINT_DEFICIT_S;
        let outgoing = self.get_outgoing_mut(stream).filter(|outgoing| {
            is_idle && outgoing.count_live_messages() == 0 && outgoing.requests_to_send.len() < MAX_QUEUED_HINTS
        });
        let Some(outgoing) = outgoing else { return false };
        let bit_count = bits.bit_count;
        outgoing.requests_to_send.push_back(NetItem::Optional { kind: HINT_KIND, bits });
        // The bits count again when they are sent, which pays for their frame.
        self.nets[stream.net.0].record_traffic(view, stream.net, bit_count);
        true
    }
}
