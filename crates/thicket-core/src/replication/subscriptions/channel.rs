//! The state of one log on one link, for one session.

use std::cell::Cell;
use std::ops::Range;

use smallvec::SmallVec;

use crate::log::LogIndex;
use crate::message::LinkId;
use crate::range_set::RangeSet;
use crate::replication::view::View;
use crate::room_set::RoomSet;
use crate::time::Instant;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SubscriptionKey {
    pub log: LogIndex,
    pub replica: usize,
}

/// A requester's number for a log, a replica and a kind of filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stream {
    pub index: u32,
    /// Toward the root, a stream carries all rooms. Away from it, a stream carries the rooms of the requester's subtree.
    pub is_unfiltered: bool,
}

/// The requests in both directions for one replica of the log.
#[derive(Clone, Default)]
pub struct Subscription {
    /// The stream on which this node requests the log from the peer.
    pub incoming: Option<Stream>,
    /// The sequence numbers that this node has requested and that the peer has not answered.
    pub requested: RangeSet,
    /// This node sends nothing until the peer has acknowledged this position, which is that of its last `Cancel` or `Gap`.
    pub blocking_position: u64,
    /// When this node last sent a `Cancel`.
    pub cancelled_at: Instant,
    /// The stream on which the peer requests the log from this node.
    pub outgoing: Option<Stream>,
    /// Set while this node has left the peer that requests the log as its parent. A `Cancel` will follow, a round trip later.
    pub has_left_requester: bool,
    /// The sequence numbers that the peer has requested and that this node has not answered.
    pub pending: RangeSet,
    /// The end of the highest message that this node has answered with a `Skipped`. A request below it shows a real need.
    pub skipped_end: u32,
    /// Whether the subscription is in the queue for each `ScanKind`.
    pub is_scheduled: [bool; 3],
    /// Where the scan for urgent messages continues, or `OPEN_END` if it has finished.
    pub urgent_start: u32,
    /// The `sent_minute` of the last message that the current catch-up scan has found.
    pub catch_up_minute: Option<u32>,
    /// The start and the end of a run that has nothing for the peer's present rooms. Only a mailbox link keeps it.
    pub skippable_run: Cell<(u32, u32)>,
}

pub struct Channel {
    pub link: LinkId,
    pub log: LogIndex,
    /// The highest `Extent` that either end has sent.
    pub shared_extent: u32,
    /// A filtered range that starts below this is not deferred, because the peer has sent a `Flush`.
    pub flush_end: u32,
    /// Set while the peer is not told of the log that has closed this one.
    pub has_deferred_successor: bool,
    /// The unavailable sequence numbers that have been reported in a `Gap`, or were stored at the time.
    pub reported_gaps: RangeSet,
    /// Messages that the peer is known to hold. A request that was made before they arrived may still list them.
    pub peer_holds: RangeSet,
    /// `peer_holds` when this node sent its unanswered `Barrier`.
    expiring_holds: RangeSet,
    /// Messages that are in unresolved frames or in unfinished transfers.
    pub in_flight: RangeSet,
    /// What the peer has sent a `Fetch` for, and on which stream.
    pub peer_fetches: RangeSet,
    pub fetch_stream: u32,
    /// By replica.
    pub subscriptions: SmallVec<[Subscription; 1]>,
}

impl Channel {
    pub fn new(link: LinkId, log: LogIndex, redundancy: usize) -> Self {
        Self {
            link,
            log,
            shared_extent: 0,
            flush_end: 0,
            has_deferred_successor: false,
            reported_gaps: RangeSet::default(),
            peer_holds: RangeSet::default(),
            expiring_holds: RangeSet::default(),
            in_flight: RangeSet::default(),
            peer_fetches: RangeSet::default(),
            fetch_stream: 0,
            subscriptions: SmallVec::from_elem(Subscription::default(), redundancy),
        }
    }

    /// Returns the stream on which this node may answer the requests of `replica`.
    ///
    /// A node never sends while the peer may still act on a request of its own. Otherwise both ends could receive a
    /// message from elsewhere and send it to each other.
    pub fn get_open_outgoing(&self, view: &View, replica: usize) -> Option<Stream> {
        let Subscription { outgoing, incoming, blocking_position, has_left_requester, .. } =
            &self.subscriptions[replica];
        outgoing.filter(|_| {
            incoming.is_none() && !has_left_requester && view.links.is_processed(self.link, *blocking_position)
        })
    }

    /// Returns the rooms that the peer receives on `replica`, or `None` if it has no request or is no child that can use it.
    pub fn get_filter<'a>(&self, view: &'a View, replica: usize) -> Option<&'a RoomSet> {
        match self.subscriptions[replica].outgoing?.is_unfiltered {
            true => Some(RoomSet::get_universal()),
            false => view.forest.get_child_rooms(view.get_tree(self.log, replica), self.link),
        }
    }

    /// Returns the stream on which this node may send message `sequence`, if the peer has asked for it.
    pub fn find_requesting_stream(&self, view: &View, sequence: u32) -> Option<u32> {
        let mut replicas =
            view.list_replicas().filter(|&replica| self.subscriptions[replica].pending.contains(sequence));
        let stream = replicas.find_map(|replica| self.get_open_outgoing(view, replica));
        stream.map(|stream| stream.index).or(self.peer_fetches.contains(sequence).then_some(self.fetch_stream))
    }

    pub fn is_unsent(&self, sequence: u32) -> bool {
        !self.peer_holds.contains(sequence) && !self.in_flight.contains(sequence)
    }

    /// Marks the entries of `peer_holds` for expiry, and returns whether expiry would free memory. If the log
    /// `is_settled`, even one entry keeps the whole channel in memory.
    pub fn mark_holdings(&mut self, is_settled: bool) -> bool {
        self.expiring_holds = self.exclude_requested(self.peer_holds.clone());
        self.expiring_holds.iter().len() > usize::from(!is_settled)
    }

    /// Forgets the marked entries of `peer_holds`, except those that a request lists or that are in `unresolved` answers.
    pub fn expire_holdings(&mut self, unresolved: impl Iterator<Item = Range<u32>>) {
        let marked = std::mem::take(&mut self.expiring_holds);
        let mut expired = self.exclude_requested(marked);
        unresolved.for_each(|sequences| expired.remove(sequences));
        self.peer_holds.subtract(&expired);
    }

    /// Removes from `sequences` those that a request lists or that are in flight.
    fn exclude_requested(&self, mut sequences: RangeSet) -> RangeSet {
        let pending = self.subscriptions.iter().map(|subscription| &subscription.pending);
        pending.chain([&self.peer_fetches, &self.in_flight]).for_each(|requested| sequences.subtract(requested));
        sequences
    }

    /// Returns whether neither end has a request, and nothing is kept to prevent a second crossing.
    pub fn is_unused(&self, view: &View) -> bool {
        let is_closed = |Subscription { incoming, outgoing, blocking_position, is_scheduled, .. }: &Subscription| {
            incoming.or(*outgoing).is_none()
                && view.links.is_processed(self.link, *blocking_position)
                && !is_scheduled.contains(&true)
        };
        self.subscriptions.iter().all(is_closed)
            && [&self.peer_holds, &self.in_flight, &self.peer_fetches].iter().all(|sequences| sequences.is_empty())
    }

    /// Frees the capacity that a long catch-up has left in the range sets.
    pub fn shrink_sets(&mut self) {
        let sets = self
            .subscriptions
            .iter_mut()
            .flat_map(|subscription| [&mut subscription.requested, &mut subscription.pending]);
        sets.chain([&mut self.peer_holds, &mut self.in_flight]).for_each(RangeSet::shrink_to_fit);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holdings_that_cannot_expire_need_no_further_barrier() {
        let mut channel = Channel::new(LinkId(0), 0, 1);
        (channel.peer_holds, channel.in_flight, channel.peer_fetches) = ((1..4).into(), (1..2).into(), (2..3).into());
        assert!(channel.mark_holdings(true));
        channel.expire_holdings(std::iter::empty());
        assert_eq!((channel.mark_holdings(true), channel.peer_holds), (false, (1..3).into()));
    }
}
