//! Measures how far this node and its peers are behind.

use super::Replicator;
use super::channel::Channel;
use crate::log::{LogIndex, Logs};
use crate::message::LinkId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::time::Instant;

impl Replicator {
    pub(super) fn list_channels(&self, log: LogIndex) -> &[Channel] {
        self.channels.0.get(log).map_or(&[], Vec::as_slice)
    }

    pub(super) fn find_channel(&self, log: LogIndex, link: LinkId) -> Option<&Channel> {
        self.list_channels(log).iter().find(|channel| channel.link == link)
    }

    /// Returns the lowest sequence number that the peer may still be waiting for, or `None` if it has requested nothing.
    fn find_first_undelivered(&self, channel: &Channel) -> Option<u32> {
        let get_start = |sequences: &RangeSet| sequences.get_first().map_or(OPEN_END, |first| first.start);
        let lanes = channel.lanes.iter().filter(|lane| lane.outgoing.is_some());
        let pending_start = lanes.map(|lane| get_start(&lane.pending)).max()?;
        // What is pending on an idle link is for rooms that the peer does not need.
        let is_idle = self.get_waiting_time(channel.link) == Instant::NEVER;
        // `in_flight` also lists the transfers that the peer has stopped requesting.
        if is_idle && self.peers.0[channel.link.0].as_ref().is_some_and(|peer| peer.sent_data.is_empty()) {
            return Some(OPEN_END);
        }
        Some(get_start(&channel.in_flight).min(if is_idle { OPEN_END } else { pending_start }))
    }

    /// Returns the sequence number below which a neighbour has all that it needs of `log`, one of this server's own.
    pub fn find_forwarded_end(&self, logs: &Logs, log: LogIndex) -> u32 {
        let ends = self.list_channels(logs.get_current()).iter().filter_map(|current| {
            // A peer that has the current log's lineage record knows the earlier logs, and requests what it lacks.
            self.find_first_undelivered(current).filter(|&first| first > 0 && logs.is_sealed())?;
            let channel = self.find_channel(log, current.link);
            Some(channel.and_then(|channel| self.find_first_undelivered(channel)).unwrap_or(OPEN_END))
        });
        // A server without links has nobody to wait for.
        ends.max().unwrap_or(if self.peers.0.is_empty() { OPEN_END } else { 0 })
    }
}
