//! Lets `net` take the bits of the outgoing streams.

use super::Broadcaster;
use super::downstream::Downstream;
use super::outgoing::Outgoing;
use crate::message::{NetId, Payload};
use crate::net::{Backlog, StreamId, StreamSource};
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::wire::net_frame::Direction;

pub struct BroadcastSource<'a> {
    pub broadcaster: &'a mut Broadcaster,
    pub view: View<'a>,
}

impl StreamSource for BroadcastSource<'_> {
    fn is_feeding(&self, net: NetId) -> bool {
        self.broadcaster.nets[net.0].downstream.as_ref().is_some_and(|downstream| downstream.children.has_subscribers())
    }

    fn find_awaited_stations(&self, net: NetId) -> u32 {
        let downstream = self.broadcaster.nets[net.0].downstream.as_ref();
        downstream.map_or(0, |downstream| downstream.outgoing.checkpoints.get_unconfirmed_stations())
    }

    fn get_backlog(&self, stream: StreamId) -> Backlog {
        let get_backlog =
            if stream.direction == Direction::CatchUp { Outgoing::get_bulk_backlog } else { Outgoing::get_backlog };
        self.broadcaster.get_outgoing(stream).map(|outgoing| get_backlog(outgoing, &self.view)).unwrap_or_default()
    }

    fn choose_catch_up_stations(&mut self, net: NetId, children: u32, members: u32) -> u32 {
        let downstream = self.broadcaster.nets[net.0].downstream.as_mut();
        downstream.map_or(0, |downstream| downstream.choose_bulk_stations(&self.view, children, members))
    }

    fn take_bits(&mut self, stream: StreamId, min_bits: usize) -> Payload {
        let (net, view) = (&mut self.broadcaster.nets[stream.net.0], &self.view);
        tracing::trace!(
            "t_ms={} server={} net={} writing {:?}",
            view.now.as_micros() / 1000,
            view.config.server.0,
            view.config.nets[stream.net.0].name,
            stream.direction
        );
        let bits = match (stream.direction, &mut net.upstream, &mut net.downstream) {
            (Direction::Up, Some(upstream), _) => {
                upstream.outgoing.take_bits(view, &|_, _| RoomSet::get_universal().clone(), min_bits)
            }
            (Direction::Down | Direction::CatchUp, _, Some(Downstream { outgoing, children, .. })) => {
                let find_rooms = |audience, log| children.find_requested_rooms(view, audience, log);
                let take_bits =
                    if stream.direction == Direction::Down { Outgoing::take_bits } else { Outgoing::take_bulk_bits };
                take_bits(outgoing, view, &find_rooms, min_bits)
            }
            _ => Payload::default(),
        };
        net.record_traffic(view, stream.net, bits.bit_count);
        bits
    }

    fn restart_stream(&mut self, stream: StreamId) -> Payload {
        let restart = if stream.direction == Direction::CatchUp {
            Outgoing::restart_bulk_stream
        } else {
            Outgoing::restart_stream
        };
        self.broadcaster.get_outgoing_mut(stream).map(restart).unwrap_or_default()
    }
}
