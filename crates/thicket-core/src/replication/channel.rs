//! The state of one log on one link, for one session.

use std::ops::Range;

use smallvec::SmallVec;

use super::scopes::PendingScope;
use crate::link::Links;
use crate::message::LinkId;
use crate::range_set::RangeSet;
use crate::wire::control::{LogName, SearchOutcome};

/// A stream is a requester's name for a log, a replica and a kind of filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stream {
    pub index: u32,
    /// Toward the root, a stream carries all rooms. Away from it, a stream carries the rooms of the requester's subtree.
    pub is_unfiltered: bool,
}

/// The requests in both directions for one replica of the log.
#[derive(Clone, Default)]
pub struct Subscription {
    /// The streams that this node has opened, indexed by `is_unfiltered`.
    pub opened_streams: [Option<u32>; 2],
    /// The stream on which this node requests the log from the peer.
    pub incoming: Option<Stream>,
    /// The sequence numbers that this node has requested and that the peer has not answered.
    pub requested: RangeSet,
    /// The stream position of this node's last `Cancel` or `Expired`.
    pub cancel_position: u64,
    /// The stream on which the peer requests the log from this node.
    pub outgoing: Option<Stream>,
    /// The sequence numbers that the peer has requested and that this node has not answered.
    pub pending: RangeSet,
    /// The parts of `pending` that the peer has requested for only some servers.
    pub scopes: Vec<PendingScope>,
    /// Whether the subscription is in the peer's queue for each `ScanKind`.
    pub is_scheduled: [bool; 2],
}

/// The state of a search for messages that no supplier has; see `recovery`.
#[derive(Default)]
pub struct Search {
    /// The peer's last `Query`, and the part of it for which the stored messages have been announced.
    pub peer_query: RangeSet,
    pub announced: RangeSet,
    /// This node's last `QueryResult` since that `Query`.
    pub sent_outcome: Option<SearchOutcome>,
    /// This node's last `Query`, and the peer's last `QueryResult` since then.
    pub own_query: RangeSet,
    pub received_outcome: Option<SearchOutcome>,
    /// What the peer has announced, and the part of it that this node has sent a `Fetch` for.
    pub offered: RangeSet,
    pub fetching: RangeSet,
    /// What the peer has sent a `Fetch` for, and on which stream.
    pub peer_fetches: RangeSet,
    pub fetch_stream: u32,
}

pub struct Channel {
    pub link: LinkId,
    /// How this node refers to the log in its records. `None` until either end has named it.
    pub name: Option<LogName>,
    /// The highest `Extent` that either end has sent.
    pub shared_extent: u32,
    /// Silence that starts below this is not deferred; see `handover`.
    pub flush_end: u32,
    /// The highest `Expired` that this node has sent.
    pub shared_expiry: u32,
    /// Messages that the peer is known to hold. A request that was made before they arrived may still list them.
    pub peer_holds: RangeSet,
    /// `peer_holds` when this node sent its unanswered `Barrier`.
    expiring_holds: RangeSet,
    /// Messages that are in unresolved frames or in unfinished transfers.
    pub in_flight: RangeSet,
    pub subscriptions: SmallVec<[Subscription; 1]>,
    pub search: Option<Box<Search>>,
}

impl Channel {
    pub fn new(link: LinkId, redundancy: usize) -> Self {
        Self {
            link,
            name: None,
            shared_extent: 0,
            flush_end: 0,
            shared_expiry: 0,
            peer_holds: RangeSet::default(),
            expiring_holds: RangeSet::default(),
            in_flight: RangeSet::default(),
            subscriptions: SmallVec::from_elem(Subscription::default(), redundancy),
            search: None,
        }
    }

    /// Returns the stream on which this node may answer the requests of `replica`.
    ///
    /// A node never sends while the peer may still act on a request of its own. Otherwise both ends could receive a
    /// message from elsewhere and send it to each other.
    pub fn get_open_outgoing(&self, links: &Links, replica: usize) -> Option<Stream> {
        let subscription = &self.subscriptions[replica];
        subscription
            .outgoing
            .filter(|_| subscription.incoming.is_none() && links.is_processed(self.link, subscription.cancel_position))
    }

    /// Returns the stream on which this node may send message `sequence`, if the peer has asked for it.
    pub fn find_requesting_stream(&self, links: &Links, sequence: u32) -> Option<u32> {
        let mut replicas =
            (0..self.subscriptions.len()).filter(|&replica| self.subscriptions[replica].pending.contains(sequence));
        let search = self.search.as_ref().filter(|search| search.peer_fetches.contains(sequence));
        let stream = replicas.find_map(|replica| self.get_open_outgoing(links, replica));
        stream.map(|stream| stream.index).or(search.map(|search| search.fetch_stream))
    }

    pub fn is_unsent(&self, sequence: u32) -> bool {
        !self.peer_holds.contains(sequence) && !self.in_flight.contains(sequence)
    }

    pub fn record_delivery(&mut self, sequence: u32) {
        self.in_flight.remove(sequence..sequence + 1);
        self.peer_holds.insert(sequence..sequence + 1);
        if let Some(search) = &mut self.search {
            search.peer_fetches.remove(sequence..sequence + 1);
        }
    }

    /// Marks the entries of `peer_holds` for expiry, and returns whether expiry would free memory. If the log
    /// `is_settled`, even one entry keeps the whole channel in memory.
    pub fn mark_holdings(&mut self, is_settled: bool) -> bool {
        self.expiring_holds = self.peer_holds.clone();
        self.subscriptions.iter().for_each(|subscription| self.expiring_holds.subtract(&subscription.pending));
        self.expiring_holds.iter().len() > usize::from(!is_settled)
    }

    /// Returns whether neither end has a request or a search, and nothing is kept to prevent a second crossing.
    pub fn is_unused(&self, links: &Links) -> bool {
        let is_closed = |subscription: &Subscription| {
            subscription.incoming.is_none()
                && subscription.outgoing.is_none()
                && links.is_processed(self.link, subscription.cancel_position)
        };
        self.subscriptions
            .iter()
            .all(|subscription| is_closed(subscription) && !subscription.is_scheduled.contains(&true))
            && self.peer_holds.is_empty()
            && self.in_flight.is_empty()
            && self.search.is_none()
    }

    /// Forgets the marked entries of `peer_holds`, except those that a request lists or that are in `unresolved` answers.
    pub fn expire_holdings(&mut self, unresolved: impl Iterator<Item = Range<u32>>) {
        let mut expired = std::mem::take(&mut self.expiring_holds);
        self.subscriptions.iter().for_each(|subscription| expired.subtract(&subscription.pending));
        self.search.iter().for_each(|search| expired.subtract(&search.peer_fetches));
        unresolved.for_each(|sequences| expired.remove(sequences));
        expired.subtract(&self.in_flight);
        self.peer_holds.subtract(&expired);
    }

    /// Frees the capacity that a long catch-up has left in the range sets.
    pub fn shrink_sets(&mut self) {
        let subscription_sets = self
            .subscriptions
            .iter_mut()
            .flat_map(|subscription| [&mut subscription.requested, &mut subscription.pending]);
        subscription_sets.chain([&mut self.peer_holds, &mut self.in_flight]).for_each(RangeSet::shrink_to_fit);
    }
}
