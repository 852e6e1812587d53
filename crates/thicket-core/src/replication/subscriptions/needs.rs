//! Works out which parts of a log this node and its requesters lack, and for which servers.

use std::ops::Range;

use smallvec::SmallVec;

use super::scopes::{MAX_SCOPE_LENGTH, MAX_SCOPE_SERVERS};
use super::{Channel, SubscriptionKey};
use crate::message::{LinkId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::replication::tuning::MAX_SPAN_DISTANCE;
use crate::replication::view::View;
use crate::room_set::RoomSet;

/// On whose behalf sequence numbers are needed.
#[derive(Clone, Copy, PartialEq)]
enum Requester<'a> {
    Servers(&'a [ServerId]),
    Subtree(LinkId),
    Unfiltered,
    /// The stations behind this node on nets.
    Attached,
}

/// The span of a `Want`, and the servers that need it. The list is empty if it stands for the whole subtree.
pub struct NeededSpan {
    pub sequences: Range<u32>,
    pub servers: Vec<ServerId>,
}

/// The uncovered sequence numbers of one replica of a log, for this node and for each of its requesters.
pub struct Needs<'a> {
    tree: usize,
    by_requester: SmallVec<[(Requester<'a>, RangeSet); 2]>,
}

impl<'a> Needs<'a> {
    /// `channels` are those of the log on all links. The numbers in `excluded` are left out.
    pub fn collect(
        view: &'a View,
        key: SubscriptionKey,
        channels: impl Iterator<Item = &'a Channel>,
        excluded: &RangeSet,
    ) -> Self {
        let (log, tree, mut by_requester) = (&view.logs[key.log], view.get_tree(key.log, key.replica), SmallVec::new());
        let mut add_needs = |requester, mut sequences: RangeSet, rooms| {
            log.coverage.remove_covered(&mut sequences, rooms);
            if !sequences.is_empty() {
                sequences.remove(log.get_request_end()..OPEN_END);
                by_requester.push((requester, sequences));
            }
        };
        let own = Requester::Servers(std::slice::from_ref(&view.config.server));
        add_needs(own, view.logs.find_own_needs(key.log).get_difference(excluded), view.logs.get_own_rooms());
        for (sequences, rooms) in &log.relayed_needs {
            let requester =
                if rooms.is_superset(RoomSet::get_universal()) { Requester::Unfiltered } else { Requester::Attached };
            add_needs(requester, sequences.get_difference(excluded), rooms);
        }
        for channel in channels {
            let subscription = &channel.subscriptions[key.replica];
            let Some(stream) = subscription.outgoing else { continue };
            let mut pending = subscription.pending.get_difference(excluded);
            if stream.is_unfiltered {
                add_needs(Requester::Unfiltered, pending, RoomSet::get_universal());
            } else if !pending.is_empty()
                && let Some(rooms) = view.forest.get_fetched_rooms(tree, channel.link)
            {
                for scope in &subscription.scopes {
                    let scoped = pending.get_intersection(&scope.sequences);
                    pending.subtract(&scoped);
                    add_needs(Requester::Servers(&scope.servers), scoped, &scope.rooms);
                }
                add_needs(Requester::Subtree(channel.link), pending, rooms);
            }
        }
        Self { tree, by_requester }
    }

    pub fn merge_sequences(&self) -> RangeSet {
        let mut merged = RangeSet::default();
        self.by_requester.iter().for_each(|(_, sequences)| merged.union_with(sequences));
        merged
    }

    /// Returns what to request on a stream, in ascending order, given what it has `requested` already.
    pub fn into_spans(mut self, view: &View, is_unfiltered: bool, requested: &RangeSet) -> Vec<NeededSpan> {
        // No answer on a filtered stream can satisfy an unfiltered request.
        self.by_requester.retain(|(requester, _)| is_unfiltered || *requester != Requester::Unfiltered);
        let mut spans: Vec<NeededSpan> = Vec::new();
        // A gap with an unanswered request is not bridged, since the new `Want` would replace its scope.
        let is_bridgeable = |gap: Range<u32>| {
            gap.len() as u32 <= MAX_SPAN_DISTANCE && requested.get_intersection(&gap.into()).is_empty()
        };
        for sequences in self.merge_sequences().iter() {
            match spans.last_mut() {
                Some(span) if is_bridgeable(span.sequences.end..sequences.start) => span.sequences.end = sequences.end,
                _ => spans.push(NeededSpan { sequences, servers: Vec::new() }),
            }
        }
        if is_unfiltered || spans.is_empty() {
            return spans;
        }
        for span in &mut spans {
            span.servers = self.find_scope(view, span.sequences.clone());
        }
        // The start of the open span is scoped too, up to where the last requester joins it.
        let open_starts =
            self.by_requester.iter().filter_map(|(_, sequences)| Some(sequences.find_range(OPEN_END - 1)?.start));
        if let (Some(open_start), Some(last)) = (open_starts.max(), spans.last_mut()) {
            last.servers = self.find_scope(view, last.sequences.start..open_start);
            if !last.servers.is_empty() {
                last.sequences.end = open_start;
                spans.push(NeededSpan { sequences: open_start..OPEN_END, servers: Vec::new() });
            }
        }
        spans
    }

    /// Returns the servers that need a part of `span` in ascending order, or none if a request should not list them.
    fn find_scope(&self, view: &View, span: Range<u32>) -> Vec<ServerId> {
        let mut servers = Vec::new();
        if span.len() > MAX_SCOPE_LENGTH {
            return servers;
        }
        let span = RangeSet::from(span);
        for (requester, _) in self.by_requester.iter().filter(|(_, needed)| !needed.get_intersection(&span).is_empty())
        {
            match *requester {
                Requester::Servers(listed) => servers.extend(listed),
                Requester::Subtree(link) => servers.extend(view.forest.list_child_servers(self.tree, link)),
                Requester::Unfiltered => {}
                Requester::Attached => return Vec::new(),
            }
        }
        servers.sort_unstable();
        servers.dedup();
        let rooms = view.forest.get_subtree_rooms(self.tree);
        if servers.len() > MAX_SCOPE_SERVERS || view.config.federation.restrict_rooms(rooms, &servers) == *rooms {
            servers.clear();
        }
        servers
    }
}
