//! The records of the search for one log on one link.

use std::collections::BTreeSet;

use crate::log::LogIndex;
use crate::message::{Message, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::peer::Peer;
use crate::replication::tuning::*;
use crate::replication::view::View;
use crate::time::Instant;
use crate::wire::control::LogRecord;

#[derive(Default)]
pub struct Exchange {
    /// The peer's last `Query`, and the part of it for which the stored messages have not been announced.
    pub peer_query: RangeSet,
    pub unannounced: RangeSet,
    /// The same for its `Repair` records.
    pub unannounced_repairs: RangeSet,
    sent_located: RangeSet,
    /// This node's last `Query`.
    own_query: RangeSet,
    /// What this node has listed in a `Repair`, and still lacks.
    own_repairs: RangeSet,
    /// What the peer has announced, and the part of it that this node has sent a `Fetch` for.
    pub offered: RangeSet,
    pub fetching: RangeSet,
    /// The peer's last `Located`.
    pub located: RangeSet,
    /// The position in the control stream of this node's last `Query`, `Have` or `Located`.
    pub record_position: u64,
    /// Since when the peer has had a `Query`, and the part of it that a `Gap` has answered.
    queried_since: Option<Instant>,
    reported_gaps: RangeSet,
}

/// Returns a superset of `sequences` with a bounded number of ranges.
fn limit_ranges(sequences: &RangeSet) -> RangeSet {
    let mut widened = sequences.clone();
    sequences
        .iter()
        .nth(MAX_QUERY_RANGES)
        .into_iter()
        .for_each(|range| widened.insert(range.start..sequences.get_span().end));
    widened
}

/// Sends a `Have` for the next stored messages of `unannounced` that satisfy `is_needed`, and removes what it has examined.
/// Returns whether it sent one.
fn announce_batch(
    view: &View,
    peer: &mut Peer,
    log: LogIndex,
    unannounced: &mut RangeSet,
    is_needed: impl Fn(&Message) -> bool,
) -> bool {
    let (mut sequences, mut remaining_count) = (RangeSet::default(), MAX_ANNOUNCED_MESSAGES);
    while let Some(range) = unannounced.get_first().filter(|_| remaining_count > 0) {
        let stored = view.read_messages(log, range.clone(), remaining_count);
        unannounced.remove(range.start..stored.get(remaining_count - 1).map_or(range.end, |last| last.id.sequence + 1));
        remaining_count -= stored.len();
        sequences.union_with(
            &stored.iter().filter(|message| is_needed(message)).map(|message| message.id.sequence).collect(),
        );
    }
    let has_messages = !sequences.is_empty();
    if has_messages {
        peer.send_named(view, log, |log| LogRecord::Have { log, sequences });
    }
    has_messages
}

/// Returns those of `sequences` that this node has not stored, and knows not to be for `server`. A search moves only messages, so
/// `server` would otherwise wait for these whenever it is not below its courier in the log's tree.
fn find_vouched(view: &View, log: LogIndex, server: ServerId, sequences: &RangeSet) -> RangeSet {
    let (state, mut uncovered) = (&view.logs[log], sequences.clone());
    let rooms = view.config.federation.build_room_set([server].into_iter(), &BTreeSet::new());
    state.coverage.remove_covered(&mut uncovered, &rooms);
    let covered = sequences.get_difference(&uncovered);
    view.find_unstored(log, &covered.get_difference(&state.get_unavailable()).get_difference(&state.get_gaps()))
}

impl Exchange {
    pub fn is_idle(&self) -> bool {
        [&self.peer_query, &self.unannounced_repairs, &self.own_query, &self.own_repairs]
            .iter()
            .all(|set| set.is_empty())
    }

    pub fn handle_query(&mut self, sequences: RangeSet) {
        self.unannounced = self.unannounced.get_intersection(&sequences);
        self.unannounced.union_with(&sequences.get_difference(&self.peer_query));
        self.peer_query = sequences;
    }

    /// Replaces this node's `Query` unless it still serves. That withdraws the fetches outside `sequences`.
    pub fn update_query(&mut self, view: &View, peer: &mut Peer, log: LogIndex, sequences: &RangeSet) {
        let old = &self.own_query;
        if !old.is_superset(sequences) || old.is_open() != sequences.is_open() || old.is_empty() != sequences.is_empty()
        {
            self.own_query = limit_ranges(sequences);
            self.offered.subtract(&self.offered.get_difference(&self.own_query).get_difference(&self.own_repairs));
            self.fetching = self.fetching.get_intersection(&self.own_query);
            peer.send_named(view, log, |log| LogRecord::Query { log, sequences: self.own_query.clone() });
            self.record_position = peer.session.get_position(view);
        }
    }

    /// Returns whether either end asks for certain messages, and not for whatever an absent origin may have sent.
    pub fn has_closed_query(&self) -> bool {
        [&self.own_query, &self.peer_query].iter().any(|query| !query.is_empty() && !query.is_open())
    }

    /// Answers a `Query` that has lasted for [`EXPIRY_REPORT_DELAY_S`] with a `Gap` for what has expired here or beyond. The top of the
    /// search has no supplier that could send one. An origin declares its own gaps.
    pub fn report_unavailable(&mut self, view: &View, peer: &mut Peer, log: LogIndex) {
        self.queried_since = (!self.peer_query.is_empty()).then(|| self.queried_since.unwrap_or(view.now));
        if self.queried_since.is_none_or(|since| view.now.get_seconds_since(since) < EXPIRY_REPORT_DELAY_S)
            || view.logs[log].id.origin == view.config.links[peer.session.link.0].peer
        {
            return;
        }
        let unreported =
            view.logs[log].get_unavailable().get_intersection(&self.peer_query).get_difference(&self.reported_gaps);
        self.reported_gaps.union_with(&unreported);
        peer.session.send_gaps(view, log, &view.find_unstored(log, &unreported));
    }

    /// Asks the peer for each of `sequences` once.
    pub fn update_repairs(&mut self, view: &View, peer: &mut Peer, log: LogIndex, sequences: &RangeSet) {
        let added = Vec::from_iter(sequences.get_difference(&self.own_repairs).iter());
        for sequences in added.chunks(MAX_QUERY_RANGES).map(RangeSet::from_ranges) {
            self.fetching.subtract(&sequences);
            peer.send_named(view, log, |log| LogRecord::Repair { log, sequences });
        }
        self.own_repairs = sequences.clone();
    }

    /// Fetches those of `unassigned` that the peer has announced, and removes them from it.
    pub fn fetch_offered(&mut self, view: &View, peer: &mut Peer, log: LogIndex, unassigned: &mut RangeSet) {
        let mut sequences = self.offered.get_intersection(unassigned);
        let end = sequences.iter().nth(MAX_ANNOUNCED_MESSAGES).map_or(OPEN_END, |range| range.start);
        sequences.remove(end..OPEN_END);
        if !sequences.is_empty() {
            unassigned.subtract(&sequences);
            self.fetching.union_with(&sequences);
            peer.send_fetch(view, log, sequences);
        }
    }

    pub fn announce_stored(&mut self, view: &View, peer: &mut Peer, log: LogIndex) {
        let server = view.config.links[peer.session.link.0].peer;
        let queried = view.config.carried_servers.contains(&server).then(|| self.unannounced.clone());
        if announce_batch(view, peer, log, &mut self.unannounced, |_| true) {
            self.record_position = peer.session.get_position(view);
        }
        if let Some(queried) = queried.filter(|queried| !queried.is_empty() && view.logs[log].id.origin != server) {
            let vouched = find_vouched(view, log, server, &queried.get_difference(&self.unannounced));
            peer.session.send_vouched(log, &vouched);
        }
        // A repair is for the peer itself. Of its rooms, only the configured ones are known here.
        let rooms = view.config.federation.get_configured_rooms(server);
        announce_batch(view, peer, log, &mut self.unannounced_repairs, |message| {
            let recipients = &message.addressing.recipients;
            message.id.log.origin == server
                || recipients.contains(&server)
                || message.room.get_configured_index().is_none() && recipients.is_empty()
                || rooms.is_some_and(|rooms| rooms.matches(message))
        });
    }

    /// Tells the peer which of its messages are on their way here, or are stored and not yet announced. `missing` are those
    /// that this node lacks.
    pub fn report_located(
        &mut self,
        view: &View,
        peer: &mut Peer,
        log: LogIndex,
        located: &RangeSet,
        missing: &RangeSet,
    ) {
        let mut sequences = self.unannounced.get_difference(missing);
        sequences.union_with(&located.get_intersection(&self.peer_query));
        let sequences = limit_ranges(&sequences);
        // What has been stored since the last record is announced by a `Have`, so it needs no new one.
        let withdrawn = self.sent_located.get_difference(&sequences).get_intersection(missing);
        if !self.sent_located.is_superset(&sequences) || !withdrawn.is_empty() {
            self.sent_located = sequences.clone();
            peer.send_named(view, log, |log| LogRecord::Located { log, sequences });
            self.record_position = peer.session.get_position(view);
        }
    }
}
