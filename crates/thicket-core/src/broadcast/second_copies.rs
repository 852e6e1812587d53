//! Sends stored messages to a station that has to hold them, whatever its rooms are.

use super::Broadcaster;
use crate::log::LogIndex;
use crate::message::NetPeer;
use crate::net::StreamId;
use crate::range_set::RangeSet;
use crate::replication::View;

/// A stream that is slower than expected drops further copies, which their origin asks for again.
const MAX_QUEUED_COPIES: usize = 512;

impl Broadcaster {
    /// Queues the stored `sequences` of `log` with the priority of catch-up, unless [`Self::list_peers`] lacks `peer`.
    pub fn send_copies(&mut self, view: &View, peer: NetPeer, log: LogIndex, sequences: &RangeSet) {
        let direction =
            self.list_peers(view.config).into_iter().find(|(other, _)| *other == peer).map(|(_, direction)| direction);
        let Some(outgoing) =
            direction.and_then(|direction| self.get_outgoing_mut(StreamId { net: peer.net, direction }))
        else {
            return;
        };
        for message in sequences.iter().flat_map(|range| view.read_messages(log, range, MAX_QUEUED_COPIES)) {
            if outgoing.copies.len() < MAX_QUEUED_COPIES
                && outgoing.copies.iter().all(|(_, other)| other.id != message.id)
            {
                outgoing.copies.push_back((log, message));
            }
        }
    }
}
