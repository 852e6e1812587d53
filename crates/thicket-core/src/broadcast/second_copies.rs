//! Makes new copies of this server's messages whose holder is gone, and checks that a holder still has its copies.

use std::collections::BTreeMap;

use super::optional::build_item;
use super::outgoing::Control;
use super::{Action, Broadcaster, NetState};
use crate::log::LogIndex;
use crate::message::{LogId, MessageId, NetId, NetPeer, Payload};
use crate::net::StreamId;
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::wire::expiry::{decode_expiry, encode_expiry_body};
use crate::wire::net_frame::Direction;

/// The kind of the optional record with which an origin names a message that the receiver has confirmed. The receiver returns the
/// record if it lacks that message. The fields are those of an `Expired` record.
pub(super) const PROBE_KIND: u32 = 8;

impl Broadcaster {
    /// Returns the stream that takes new copies: the one to the parent, or else one to children, without a budget if possible.
    pub fn choose_renewal_stream(&self, view: &View) -> Option<StreamId> {
        let list_streams = |(index, net): (usize, &NetState)| {
            let has_parent =
                net.upstream.as_ref().is_some_and(|upstream| upstream.is_subscribed() && upstream.is_confirmed);
            let directions = [has_parent.then_some(Direction::Up), net.downstream.as_ref().map(|_| Direction::Down)];
            directions.into_iter().flatten().map(move |direction| StreamId { net: NetId(index), direction })
        };
        let streams = self.nets.iter().enumerate().flat_map(list_streams);
        streams
            .min_by_key(|stream| (view.config.nets[stream.net.0].budget.is_some(), stream.direction != Direction::Up))
    }

    /// Sends those of `renewals`, which are stored, that are not on their way in `stream`.
    pub fn renew_copies(&mut self, stream: StreamId, renewals: BTreeMap<LogIndex, RangeSet>) {
        let downstream = self.nets[stream.net.0].downstream.as_ref().filter(|_| stream.direction == Direction::Down);
        let audience = downstream.map_or(0, |downstream| downstream.children.get_audience());
        let Some(outgoing) = self.get_outgoing_mut(stream) else { return };
        for (&log, sequences) in &renewals {
            let added = outgoing.renewals.get(&log).map_or(sequences.clone(), |sent| sequences.get_difference(sent));
            if !added.is_empty() {
                outgoing.add_request(log, &added, audience);
                outgoing.renewals.entry(log).or_default().union_with(&added);
            }
        }
    }

    /// Returns the numbers of this server's `log` that a parent or a child has requested, or has not acknowledged.
    pub fn find_requested(&self, log: LogIndex) -> RangeSet {
        let upstreams = self.list_upstreams().map(|upstream| &upstream.outgoing);
        let mut requested = RangeSet::default();
        for outgoing in upstreams.chain(self.list_downstreams().map(|downstream| &downstream.outgoing)) {
            outgoing.requests.get(&log).into_iter().for_each(|request| requested.union_with(&request.sequences));
            requested.union_with(&outgoing.find_unacknowledged(log));
        }
        requested
    }

    /// Queues a probe for message `sequence` of `log` to `station`, which receives `stream`.
    pub fn send_probe(&mut self, stream: StreamId, station: usize, (log, sequence): (LogId, u32)) {
        let item = build_item(stream.direction, station, PROBE_KIND, &encode_expiry_body(log, sequence));
        if let Some(outgoing) = self.get_outgoing_mut(stream) {
            outgoing.control.extend(item.map(Control::Item));
        }
    }

    /// Handles a probe, or a returned one, from `peer` on a stream in `direction`. A malformed one is ignored.
    pub(super) fn handle_probe(&mut self, view: &View, peer: NetPeer, direction: Direction, body: &Payload) {
        let Ok((log, sequence)) = decode_expiry(body) else { return };
        let expired_end = view.logs.find_log(log).map_or(0, |log| view.logs[log].state.expired_end);
        if log.origin == view.config.server {
            self.actions.push(Action::MarkCopiesLost(peer));
        } else if sequence >= expired_end && !view.has_message(MessageId { log, sequence }) {
            let direction = if direction == Direction::Up { Direction::Down } else { Direction::Up };
            self.send_probe(StreamId { net: peer.net, direction }, peer.station, (log, sequence));
        }
    }
}
