//! The state of one log on one link, for one session.

use std::ops::Range;

use smallvec::SmallVec;

use super::scopes::PendingScope;
use crate::link::Links;
use crate::message::LinkId;
use crate::range_set::RangeSet;
use crate::wire::control::{LogName, SearchOutcome};

/// A flow is a requester's name for a log, a replica and a kind of filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flow {
    pub index: u32,
    /// Toward the root, a flow carries all rooms. Away from it, a flow carries the rooms of the requester's subtree.
    pub is_unfiltered: bool,
}

/// The requests in both directions for one replica of the log.
#[derive(Clone, Default)]
pub struct Lane {
    /// The flows that this node has opened, indexed by `is_unfiltered`.
    pub opened_flows: [Option<u32>; 2],
    /// The flow on which this node requests the log from the peer.
    pub incoming: Option<Flow>,
    /// The sequence numbers that this node has requested and that the peer has not answered.
    pub requested: RangeSet,
    /// The stream position of this node's last `Cancel` or `Expired`.
    pub cancel_position: u64,
    /// The flow on which the peer requests the log from this node.
    pub outgoing: Option<Flow>,
    /// The sequence numbers that the peer has requested and that this node has not answered.
    pub pending: RangeSet,
    /// The parts of `pending` that the peer has requested for only some servers.
    pub scopes: Vec<PendingScope>,
    /// Whether the lane is in the peer's queue for each `ScanKind`.
    pub is_scheduled: [bool; 2],
}

/// The state of a search for messages that no supplier has; see `recovery`.
#[derive(Default)]
pub struct Search {
    /// The peer's last `Seek`, and the part of it for which the stored messages have been announced.
    pub peer_seeks: RangeSet,
    pub announced: RangeSet,
    /// This node's last `SeekResult` since that `Seek`.
    pub sent_outcome: Option<SearchOutcome>,
    /// This node's last `Seek`, and the peer's last `SeekResult` since then.
    pub sought: RangeSet,
    pub received_outcome: Option<SearchOutcome>,
    /// What the peer has announced, and the part of it that this node has sent a `Fetch` for.
    pub offered: RangeSet,
    pub fetching: RangeSet,
    /// What the peer has sent a `Fetch` for, and on which flow.
    pub peer_fetches: RangeSet,
    pub fetch_flow: u32,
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
    pub lanes: SmallVec<[Lane; 1]>,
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
            lanes: SmallVec::from_elem(Lane::default(), redundancy),
            search: None,
        }
    }

    /// Returns the flow on which this node may answer the requests of `replica`.
    ///
    /// A node never sends while the peer may still act on a request of its own. Otherwise both ends could receive a
    /// message from elsewhere and send it to each other.
    pub fn get_open_outgoing(&self, links: &Links, replica: usize) -> Option<Flow> {
        let lane = &self.lanes[replica];
        lane.outgoing.filter(|_| lane.incoming.is_none() && links.is_processed(self.link, lane.cancel_position))
    }

    /// Returns the flow on which this node may send message `sequence`, if the peer has asked for it.
    pub fn find_requesting_flow(&self, links: &Links, sequence: u32) -> Option<u32> {
        let mut replicas = (0..self.lanes.len()).filter(|&replica| self.lanes[replica].pending.contains(sequence));
        let search = self.search.as_ref().filter(|search| search.peer_fetches.contains(sequence));
        let flow = replicas.find_map(|replica| self.get_open_outgoing(links, replica));
        flow.map(|flow| flow.index).or(search.map(|search| search.fetch_flow))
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
        self.lanes.iter().for_each(|lane| self.expiring_holds.subtract(&lane.pending));
        self.expiring_holds.iter().len() > usize::from(!is_settled)
    }

    /// Returns whether neither end has a request or a search, and nothing is kept to prevent a second crossing.
    pub fn is_unused(&self, links: &Links) -> bool {
        let is_closed = |lane: &Lane| {
            lane.incoming.is_none() && lane.outgoing.is_none() && links.is_processed(self.link, lane.cancel_position)
        };
        self.lanes.iter().all(|lane| is_closed(lane) && !lane.is_scheduled.contains(&true))
            && self.peer_holds.is_empty()
            && self.in_flight.is_empty()
            && self.search.is_none()
    }

    /// Forgets the marked entries of `peer_holds`, except those that a request lists or that are in `unresolved` answers.
    pub fn expire_holdings(&mut self, unresolved: impl Iterator<Item = Range<u32>>) {
        let mut expired = std::mem::take(&mut self.expiring_holds);
        self.lanes.iter().for_each(|lane| expired.subtract(&lane.pending));
        self.search.iter().for_each(|search| expired.subtract(&search.peer_fetches));
        unresolved.for_each(|sequences| expired.remove(sequences));
        expired.subtract(&self.in_flight);
        self.peer_holds.subtract(&expired);
    }

    /// Frees the capacity that a long catch-up has left in the range sets.
    pub fn shrink_sets(&mut self) {
        let lane_sets = self.lanes.iter_mut().flat_map(|lane| [&mut lane.requested, &mut lane.pending]);
        lane_sets.chain([&mut self.peer_holds, &mut self.in_flight]).for_each(RangeSet::shrink_to_fit);
    }
}
