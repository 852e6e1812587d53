//! Carries optional records between a parent and its children. They are not stored, and arrive in order for as long
//! as the session lasts.

use std::collections::VecDeque;

use super::outgoing::Control;
use super::{Action, Broadcaster};
use crate::config::{Config, MAX_NET_STATIONS};
use crate::message::{NetId, NetPeer, Payload, ServerId};
use crate::net::StreamId;
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::net_frame::Direction;
use crate::wire::net_item::{MAX_PART_BITS, NetItem};

/// All children receive a parent's stream, so a record in it starts with the station that it is for.
const STATION_BITS: u32 = MAX_NET_STATIONS.ilog2();
/// The kind of an item that holds a record for all receivers of a stream: the record's kind as `golomb(0)`, and then its body.
const ANNOUNCEMENT_KIND: u32 = 1;

/// Returns the item of a record for `station` in a stream in `direction`, or `None` if it exceeds [`MAX_PART_BITS`].
fn build_item(direction: Direction, station: usize, kind: u32, body: &Payload) -> Option<NetItem> {
    let mut writer = BitWriter::default();
    if direction == Direction::Down {
        writer.write_bits(station as u32, STATION_BITS);
    }
    writer.write_payload(body);
    (writer.get_bit_count() <= MAX_PART_BITS).then(|| NetItem::Optional { kind, bits: writer.into_payload() })
}

/// Returns the item of a record for all receivers of a stream, or `None` if it exceeds [`MAX_PART_BITS`].
fn build_announcement(kind: u32, body: &Payload) -> Option<NetItem> {
    let mut writer = BitWriter::default();
    writer.write_golomb(kind, 0);
    writer.write_payload(body);
    (writer.get_bit_count() <= MAX_PART_BITS)
        .then(|| NetItem::Optional { kind: ANNOUNCEMENT_KIND, bits: writer.into_payload() })
}

/// Appends the optional `item`, or puts it at the index of a queued one that has its kind and its first `key_bits`.
pub(super) fn replace_item(queue: &mut VecDeque<NetItem>, item: NetItem, key_bits: usize) {
    let read_key = |item: &NetItem| match item {
        NetItem::Optional { kind, bits } => Some((*kind, BitReader::new(bits).read_payload(key_bits).ok()?)),
        _ => None,
    };
    let key = read_key(&item);
    match queue.iter_mut().find(|queued| key.is_some() && read_key(queued) == key) {
        Some(queued) => *queued = item,
        None => queue.push_back(item),
    }
}

impl Broadcaster {
    /// Lists the parents and children that exchange messages with this server, each with the direction toward it.
    pub fn list_peers(&self, config: &Config) -> Vec<(NetPeer, Direction)> {
        let mut peers = Vec::new();
        for (index, state) in self.nets.iter().enumerate() {
            let (net, stations) = (NetId(index), &config.nets[index].stations);
            let upstream = state.upstream.as_ref().filter(|upstream| upstream.is_subscribed());
            let parent =
                upstream.and_then(|upstream| stations.iter().position(|station| station.server == upstream.parent));
            peers.extend(parent.map(|station| (NetPeer { net, station }, Direction::Up)));
            let children = state.downstream.iter().flat_map(|downstream| &downstream.children.by_station);
            let subscribers = children.filter(|(_, child)| child.interest.count_servers() > 0);
            peers.extend(subscribers.map(|(&station, _)| (NetPeer { net, station }, Direction::Down)));
        }
        peers
    }

    /// Returns `None` unless `peer` is a child.
    pub fn get_child_rooms(&self, peer: NetPeer) -> Option<&RoomSet> {
        Some(&self.nets[peer.net.0].downstream.as_ref()?.children.by_station.get(&peer.station)?.rooms)
    }

    /// Lists the servers that are reached through the child `peer`.
    pub fn list_child_servers(&self, peer: NetPeer) -> Vec<ServerId> {
        let downstream = self.nets[peer.net.0].downstream.as_ref();
        let child = downstream.and_then(|downstream| downstream.children.by_station.get(&peer.station));
        child.map(|child| child.interest.list_servers().collect()).unwrap_or_default()
    }

    /// Queues a record with the priority of catch-up, or drops it if [`Self::list_peers`] lacks `peer` or it exceeds
    /// [`MAX_PART_BITS`].
    pub fn enqueue_optional(&mut self, config: &Config, peer: NetPeer, kind: u32, body: &Payload) {
        let Some((_, direction)) = self.list_peers(config).into_iter().find(|(other, _)| *other == peer) else {
            return;
        };
        if let Some(outgoing) = self.get_outgoing_mut(StreamId { net: peer.net, direction }) {
            outgoing.requests_to_send.extend(build_item(direction, peer.station, kind, body));
        }
    }

    /// Like [`Self::enqueue_optional`], but replaces the queued record of `kind` for `peer` that has the same first `key_bits`.
    pub fn replace_optional(&mut self, config: &Config, peer: NetPeer, kind: u32, body: &Payload, key_bits: usize) {
        if let Some((_, direction)) = self.list_peers(config).into_iter().find(|(other, _)| *other == peer)
            && let Some(outgoing) = self.get_outgoing_mut(StreamId { net: peer.net, direction })
            && let Some(item) = build_item(direction, peer.station, kind, body)
        {
            let station_bits = if direction == Direction::Down { STATION_BITS as usize } else { 0 };
            replace_item(&mut outgoing.requests_to_send, item, station_bits + key_bits);
        }
    }

    /// Queues a record for the parent or all children on `net` ahead of the messages, or drops it if it exceeds [`MAX_PART_BITS`].
    pub fn enqueue_announcement(&mut self, net: NetId, direction: Direction, kind: u32, body: &Payload) {
        if let Some(outgoing) = self.get_outgoing_mut(StreamId { net, direction }) {
            outgoing.control.extend(build_announcement(kind, body).map(Control::Item));
        }
    }

    /// Returns whether `stream` exists, has sent all records of [`Self::enqueue_background`], and shares no time with a long catch-up.
    pub fn has_background_space(&self, stream: StreamId) -> bool {
        self.get_outgoing(stream).is_some_and(|outgoing| outgoing.background.is_empty() && outgoing.bulk.stations == 0)
    }

    /// Like [`Self::enqueue_announcement`], but behind everything else.
    pub fn enqueue_background(&mut self, stream: StreamId, kind: u32, body: &Payload) {
        if let Some(outgoing) = self.get_outgoing_mut(stream) {
            outgoing.background.extend(build_announcement(kind, body));
        }
    }

    /// Handles an item from `station` on the incoming `stream`.
    pub(super) fn handle_optional(&mut self, view: &View, stream: StreamId, station: usize, kind: u32, bits: &Payload) {
        let (mut reader, peer) = (BitReader::new(bits), NetPeer { net: stream.net, station });
        if kind == ANNOUNCEMENT_KIND {
            if let (Ok(kind), Ok(body)) = (reader.read_golomb(0), reader.read_payload(reader.get_remaining_bits())) {
                self.actions.push(Action::Announcement { peer, direction: stream.direction, kind, body });
            }
            return;
        }
        let own_station = view.config.find_own_station(stream.net);
        let is_addressee =
            stream.direction == Direction::Up || reader.read_bits(STATION_BITS) == Ok(own_station as u32);
        if is_addressee && let Ok(body) = reader.read_payload(reader.get_remaining_bits()) {
            self.actions.push(Action::Optional { peer, kind, body });
        }
    }
}
