//! Works out which parts of a log this node and its requesters lack, and for which servers.

use std::ops::Range;

use smallvec::SmallVec;

use super::Replicator;
use super::compression::StreamTarget;
use super::scopes::{MAX_SCOPE_LENGTH, MAX_SCOPE_SERVERS};
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::{LinkId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};

/// Needed ranges this close together go into one `Want`.
const MAX_SPAN_DISTANCE: u32 = 16;

/// On whose behalf sequence numbers are needed.
#[derive(Clone, Copy, PartialEq)]
enum Requester<'a> {
    Servers(&'a [ServerId]),
    Subtree(LinkId),
    Unfiltered,
}

/// The span of a `Want`, and the servers that need it. The list is empty if it stands for the whole subtree.
pub struct NeededSpan {
    pub sequences: Range<u32>,
    pub servers: Vec<ServerId>,
}

impl Replicator {
    /// Returns the uncovered sequence numbers outside `excluded` for this node and for each requester on `replica`.
    fn list_needs<'a>(
        &'a self,
        context: &'a Context,
        log: LogIndex,
        replica: usize,
        excluded: &RangeSet,
    ) -> SmallVec<[(Requester<'a>, RangeSet); 2]> {
        let (mut needs, tree) = (SmallVec::new(), context.get_tree(log, replica));
        let mut add_needs = |requester, mut sequences: RangeSet, rooms| {
            context.logs[log].coverage.remove_covered(&mut sequences, rooms);
            if !sequences.is_empty() {
                sequences.remove(context.logs[log].get_request_end()..OPEN_END);
                needs.push((requester, sequences));
            }
        };
        let own = Requester::Servers(std::slice::from_ref(&context.config.server));
        add_needs(own, context.logs.find_own_needs(log).get_difference(excluded), context.logs.get_own_rooms());
        for channel in self.list_channels(log) {
            let subscription = &channel.subscriptions[replica];
            let Some(stream) = subscription.outgoing else { continue };
            let mut pending = subscription.pending.get_difference(excluded);
            if stream.is_unfiltered {
                add_needs(Requester::Unfiltered, pending, &self.all_rooms);
            } else if !pending.is_empty()
                && let Some(rooms) = context.forest.get_fetched_rooms(tree, channel.link)
            {
                for scope in &subscription.scopes {
                    let scoped = pending.get_intersection(&scope.sequences);
                    pending.subtract(&scoped);
                    add_needs(Requester::Servers(&scope.servers), scoped, &scope.rooms);
                }
                add_needs(Requester::Subtree(channel.link), pending, rooms);
            }
        }
        needs
    }

    /// Returns the uncovered sequence numbers that this node or its requesters on the first replica need.
    pub(super) fn find_needs(&self, context: &Context, log: LogIndex) -> RangeSet {
        merge_needs(&self.list_needs(context, log, 0, &RangeSet::default()))
    }

    /// Returns what to request on a stream for `target`, in ascending order, given what it has `requested` already.
    pub(super) fn list_needed_spans(
        &self,
        context: &Context,
        target: StreamTarget,
        requested: &RangeSet,
    ) -> Vec<NeededSpan> {
        let mut needs = self.list_needs(context, target.log, target.replica, requested);
        // No answer on a filtered stream can satisfy an unfiltered request.
        needs.retain(|(requester, _)| target.is_unfiltered || *requester != Requester::Unfiltered);
        let mut spans: Vec<NeededSpan> = Vec::new();
        let tree = context.get_tree(target.log, target.replica);
        // A gap with an unanswered request is not bridged, since the new `Want` would replace its scope.
        let is_bridgeable = |gap: Range<u32>| {
            gap.len() as u32 <= MAX_SPAN_DISTANCE && requested.get_intersection(&gap.into()).is_empty()
        };
        for sequences in merge_needs(&needs).iter() {
            match spans.last_mut() {
                Some(span) if is_bridgeable(span.sequences.end..sequences.start) => span.sequences.end = sequences.end,
                _ => spans.push(NeededSpan { sequences, servers: Vec::new() }),
            }
        }
        if target.is_unfiltered || spans.is_empty() {
            return spans;
        }
        for span in &mut spans {
            span.servers = find_scope(context, tree, &needs, span.sequences.clone());
        }
        // The start of the open span is scoped too, up to where the last requester joins it.
        let open_starts = needs.iter().filter_map(|(_, sequences)| Some(sequences.find_range(OPEN_END - 1)?.start));
        if let (Some(open_start), Some(last)) = (open_starts.max(), spans.last_mut()) {
            last.servers = find_scope(context, tree, &needs, last.sequences.start..open_start);
            if !last.servers.is_empty() {
                last.sequences.end = open_start;
                spans.push(NeededSpan { sequences: open_start..OPEN_END, servers: Vec::new() });
            }
        }
        spans
    }
}

fn merge_needs(needs: &[(Requester, RangeSet)]) -> RangeSet {
    let mut merged = RangeSet::default();
    needs.iter().for_each(|(_, sequences)| merged.union_with(sequences));
    merged
}

/// Returns the servers that need a part of `span` in ascending order, or none if a request should not list them.
fn find_scope(context: &Context, tree: usize, needs: &[(Requester, RangeSet)], span: Range<u32>) -> Vec<ServerId> {
    let mut servers = Vec::new();
    if span.len() > MAX_SCOPE_LENGTH {
        return servers;
    }
    for (requester, _) in needs.iter().filter(|(_, needed)| !needed.get_intersection(&span.clone().into()).is_empty()) {
        match *requester {
            Requester::Servers(listed) => servers.extend(listed),
            Requester::Subtree(link) => servers.extend(context.forest.list_child_servers(tree, link)),
            Requester::Unfiltered => {}
        }
    }
    servers.sort_unstable();
    servers.dedup();
    let rooms = context.forest.get_subtree_rooms(tree);
    if servers.len() > MAX_SCOPE_SERVERS || context.config.federation.restrict_rooms(rooms, &servers) == *rooms {
        servers.clear();
    }
    servers
}
