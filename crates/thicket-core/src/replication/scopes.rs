//! Requests for old sequence numbers on behalf of only some servers of a subtree.
//!
//! A server that changes its parent needs a part of each log that the new path carried for other rooms. An ordinary
//! request for that part would also fetch old messages for the rest of the subtree, and more of them at each hop.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::Replicator;
use super::channel::Channel;
use super::compression::StreamTarget;
use super::send_queues::{ScanKind, SubscriptionKey};
use super::supply::find_unskippable;
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::{LinkId, ServerId};
use crate::range_set::RangeSet;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::LogRecord;

/// The longest span of a scoped request. The supplier reads it whole each time that the log changes.
pub const MAX_SCOPE_LENGTH: usize = 256;
/// More servers than this are in nearly all rooms, so their list would cost more than it saves.
pub const MAX_SCOPE_SERVERS: usize = 32;
/// Further scoped requests of a subscription are answered as if they listed no servers.
const MAX_PENDING_SCOPES: usize = 16;
/// A partial answer waits at least this long for the earlier numbers, which may be a gap.
const PARTIAL_ANSWER_TIMEOUT_S: f64 = 120.0;

/// A `Want` with a list of servers, as its supplier stores it.
#[derive(Clone)]
pub struct PendingScope {
    /// The number of earlier such requests from the peer in this session.
    pub index: u32,
    /// The unanswered sequence numbers.
    pub sequences: RangeSet,
    pub servers: Vec<ServerId>,
    pub rooms: RoomSet,
    /// When the request arrived, or a part of it was last answered.
    waiting_since: Instant,
}

/// A `Want` with a list of servers, as its requester stores it.
struct RequestedScope {
    subscription: SubscriptionKey,
    sequences: RangeSet,
    rooms: Arc<RoomSet>,
}

#[derive(Default)]
pub struct SessionScopes {
    /// This node's scoped requests, by index.
    requested: BTreeMap<u32, RequestedScope>,
    sent_count: u32,
    received_count: u32,
}

impl Replicator {
    pub(super) fn add_requested_scope(
        &mut self,
        context: &Context,
        link: LinkId,
        subscription: SubscriptionKey,
        span: Range<u32>,
        servers: &[ServerId],
    ) {
        // The `Want` follows the `Graft` records for these rooms, so the supplier derives the same set.
        let subtree_rooms = context.forest.get_subtree_rooms(context.get_tree(subscription.log, subscription.replica));
        let rooms = Arc::new(context.config.federation.restrict_rooms(subtree_rooms, servers));
        let scopes = &mut self.peers.get_mut(link).scopes;
        scopes.requested.insert(scopes.sent_count, RequestedScope { subscription, sequences: span.into(), rooms });
        scopes.sent_count = scopes.sent_count.wrapping_add(1);
    }

    /// Records for which `servers` the peer has just requested `span`. An empty list stands for its whole subtree.
    pub(super) fn set_pending_scope(
        &mut self,
        context: &Context,
        link: LinkId,
        target: StreamTarget,
        span: Range<u32>,
        servers: Vec<ServerId>,
    ) -> DecodeResult<()> {
        let subscription = &mut self.channels.find_or_add(context, link, target.log).subscriptions[target.replica];
        subscription.scopes.iter_mut().for_each(|scope| scope.sequences.remove(span.clone()));
        if servers.is_empty() {
            return Ok(());
        }
        check_below("scope server count", servers.len() as u64, MAX_SCOPE_SERVERS + 1)?;
        check_below("scope length", span.len() as u64, MAX_SCOPE_LENGTH + 1)?;
        let count = &mut self.peers.get_mut(link).scopes.received_count;
        let index = std::mem::replace(count, count.wrapping_add(1));
        let child_rooms = context.forest.get_child_rooms(context.get_tree(target.log, target.replica), link);
        if let Some(child_rooms) =
            child_rooms.filter(|_| !span.is_empty() && subscription.scopes.len() < MAX_PENDING_SCOPES)
        {
            let rooms = context.config.federation.restrict_rooms(child_rooms, &servers);
            subscription.scopes.push(PendingScope {
                index,
                sequences: span.into(),
                servers,
                rooms,
                waiting_since: context.now,
            });
        }
        Ok(())
    }

    /// Sends the `Covered` records that are due for the scoped requests of `log`.
    pub(super) fn answer_scopes(&mut self, context: &mut Context, log: LogIndex) {
        for channel in self.channels.list_mut(log) {
            for replica in 0..channel.subscriptions.len() {
                for mut scope in std::mem::take(&mut channel.subscriptions[replica].scopes) {
                    scope.sequences = scope.sequences.get_intersection(&channel.subscriptions[replica].pending);
                    if let Some(sequences) = find_covered(context, channel, SubscriptionKey { log, replica }, &scope) {
                        let answered = if sequences.is_empty() { scope.sequences.clone() } else { sequences.clone() };
                        channel.subscriptions[replica].pending.subtract(&answered);
                        scope.sequences.subtract(&answered);
                        scope.waiting_since = context.now;
                        context.send_record(channel.link, LogRecord::Covered { scope: scope.index, sequences });
                    }
                    channel.subscriptions[replica].scopes.extend((!scope.sequences.is_empty()).then_some(scope));
                }
            }
        }
    }

    pub(super) fn handle_covered(&mut self, context: &mut Context, link: LinkId, index: u32, sequences: &RangeSet) {
        let Some(scope) = self.peers.get_mut(link).scopes.requested.get_mut(&index) else { return };
        let (log, covered) = (scope.subscription.log, scope.sequences.get_intersection(sequences));
        covered.iter().for_each(|sequences| context.logs.add_coverage(log, sequences, &scope.rooms));
        let answered = if sequences.is_empty() { scope.sequences.clone() } else { covered };
        scope.sequences.subtract(&answered);
        self.channels.find_or_add(context, link, log).subscriptions[scope.subscription.replica]
            .requested
            .subtract(&answered);
        context.logs.mark_changed(log);
        context.logs.show_messages(context.store, log, None);
    }

    /// Forgets this node's scoped requests that are answered or cancelled, and has those of its peers examined again.
    pub fn review_scopes(&mut self, context: &mut Context) {
        for (log, channels) in self.channels.0.iter().enumerate() {
            if channels
                .iter()
                .flat_map(|channel| &channel.subscriptions)
                .any(|subscription| !subscription.scopes.is_empty())
            {
                context.logs.mark_changed(log);
            }
        }
        for (link, peer) in self.peers.0.iter_mut().enumerate() {
            let Some(peer) = peer else { continue };
            peer.scopes.requested.retain(|_, RequestedScope { subscription, sequences, .. }| {
                let channel =
                    self.channels.list_mut(subscription.log).iter().find(|channel| channel.link == LinkId(link));
                channel.is_some_and(|channel| {
                    !channel.subscriptions[subscription.replica].requested.get_intersection(sequences).is_empty()
                })
            });
        }
    }
}

/// Returns the sequence numbers of the `Covered` that is due for `scope`, if one is.
fn find_covered(
    context: &mut Context,
    channel: &Channel,
    subscription: SubscriptionKey,
    scope: &PendingScope,
) -> Option<RangeSet> {
    let span = Some(scope.sequences.get_span()).filter(|span| !span.is_empty())?;
    let child_rooms =
        context.forest.get_child_rooms(context.get_tree(subscription.log, subscription.replica), channel.link);
    // Otherwise one of the servers has left the subtree, and this node no longer fetches its rooms.
    let Some(child_rooms) = child_rooms.filter(|rooms| rooms.is_superset(&scope.rooms)) else {
        return Some(RangeSet::default());
    };
    let stored = context.store.read_messages(context.logs[subscription.log].id, span.clone(), span.len());
    let find_needed = |rooms| find_unskippable(&context.logs[subscription.log], channel, rooms, span.clone(), &stored);
    let covered = scope.sequences.get_difference(&find_needed(&scope.rooms));
    // Silence cannot skip these.
    let unskippable = covered.get_intersection(&find_needed(child_rooms));
    // A partial answer waits while earlier numbers are unanswered, so that a backlog does not cost a record a message.
    let blocks_progress =
        covered.find_range(span.start).is_some_and(|first| first.contains(&unskippable.get_span().start));
    let saves_message = stored.iter().any(|message| unskippable.contains(message.id.sequence));
    let is_overdue = context.now.get_seconds_since(scope.waiting_since) >= PARTIAL_ANSWER_TIMEOUT_S;
    let overtakes_backlog = covered == scope.sequences
        && channel.subscriptions[subscription.replica].is_scheduled[ScanKind::CatchUp as usize];
    (!unskippable.is_empty() && (blocks_progress || saves_message || is_overdue) || overtakes_backlog)
        .then_some(covered)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::federation::Federation;
    use crate::fuzzing::build_config;
    use crate::link::Links;
    use crate::log::Logs;
    use crate::storage::{MemoryStorage, Store};
    use crate::tree::Forest;
    use crate::wire::bits::DecodeError;
    use crate::wire::control::TreeRecord;

    const CHILD_LINK: LinkId = LinkId(0);

    /// Handles a child's scoped requests on one subscription, each a span and a server count. Returns the indexes of the stored
    /// scopes, and the index that the next request would get.
    fn receive_requests(requests: impl IntoIterator<Item = (Range<u32>, usize)>) -> DecodeResult<(Vec<u32>, u32)> {
        let (now, child) = (Instant::default(), ServerId(1));
        let config = &build_config(0, &Arc::new(Federation::new(vec![vec![child]], 1, 1).unwrap()));
        let store = &mut Store { error: None, storage: MemoryStorage::default() };
        let logs =
            &mut Logs::load(now, config, &crate::storage::StoredState::load(store).unwrap(), store, || 1).unwrap();
        let (links, forest) = (&mut Links::new(now, config), &mut Forest::new(now, config));
        forest.add_neighbor(now, CHILD_LINK, child, Default::default());
        let graft = TreeRecord::Graft { servers: vec![child], rooms: Vec::new() };
        forest.handle_record(now, CHILD_LINK, 0, graft).unwrap();

        let target = StreamTarget { log: logs.get_current(), replica: 0, is_unfiltered: false };
        let context = Context { now, config, links, logs, forest, store };
        let mut replicator = Replicator::new(config.links.len());
        for (span, server_count) in requests {
            let servers = (1..).map(ServerId).take(server_count).collect();
            replicator.set_pending_scope(&context, CHILD_LINK, target, span, servers)?;
        }
        let scopes = &replicator.channels.find_or_add(&context, CHILD_LINK, target.log).subscriptions[0].scopes;
        let indexes = scopes.iter().map(|scope| scope.index).collect();
        Ok((indexes, replicator.peers.get_mut(CHILD_LINK).scopes.received_count))
    }

    #[test]
    fn scopes_beyond_limit_are_counted_but_not_stored() {
        let expected = Ok(((0..MAX_PENDING_SCOPES as u32).collect(), 100));
        assert_eq!(receive_requests((0..100).map(|start| (start..start + 1, 1))), expected);
        assert_eq!(receive_requests(std::iter::repeat_n((0..1, 1), 100)), expected);
    }

    #[test]
    fn scope_with_too_many_servers_is_rejected() {
        assert_eq!(receive_requests([(0..1, MAX_SCOPE_SERVERS)]), Ok((vec![0], 1)));
        let expected = DecodeError::InvalidValue { field: "scope server count", value: MAX_SCOPE_SERVERS as u64 + 1 };
        assert_eq!(receive_requests([(0..1, MAX_SCOPE_SERVERS + 1)]), Err(expected));
    }

    #[test]
    fn scope_with_too_long_span_is_rejected() {
        let max_length = MAX_SCOPE_LENGTH as u32;
        assert_eq!(receive_requests([(0..max_length, 1)]), Ok((vec![0], 1)));
        let expected = DecodeError::InvalidValue { field: "scope length", value: u64::from(max_length) + 1 };
        assert_eq!(receive_requests([(0..max_length + 1, 1)]), Err(expected));
    }
}
