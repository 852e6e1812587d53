//! Requests for old sequence numbers on behalf of only some servers of a subtree.
//!
//! A server that changes its parent needs a part of each log that the new path carried for other rooms. An ordinary
//! request for that part would also fetch old messages for the rest of the subtree, and more of them at each hop.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::{Channel, ScanKind, SubscriptionKey, Subscriptions};
use crate::log::LogIndex;
use crate::message::ServerId;
use crate::range_set::RangeSet;
use crate::replication::session::Session;
use crate::replication::tuning::PARTIAL_ANSWER_TIMEOUT_S;
use crate::replication::view::{Action, View};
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
    key: SubscriptionKey,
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

impl Subscriptions {
    pub(super) fn add_requested_scope(
        &mut self,
        view: &View,
        key: SubscriptionKey,
        span: Range<u32>,
        servers: &[ServerId],
    ) {
        // The `Want` follows the `Graft` records for these rooms, so the supplier derives the same set.
        let subtree_rooms = view.forest.get_subtree_rooms(view.get_tree(key.log, key.replica));
        let rooms = Arc::new(view.config.federation.restrict_rooms(subtree_rooms, servers));
        self.scopes.requested.insert(self.scopes.sent_count, RequestedScope { key, sequences: span.into(), rooms });
        self.scopes.sent_count = self.scopes.sent_count.wrapping_add(1);
    }

    /// Records for which `servers` the peer has just requested `span`. An empty list stands for its whole subtree.
    pub fn set_pending_scope(
        &mut self,
        view: &View,
        key: SubscriptionKey,
        span: Range<u32>,
        servers: Vec<ServerId>,
    ) -> DecodeResult<()> {
        let (index, link) = (self.scopes.received_count, self.link);
        self.scopes.received_count = index.wrapping_add((!servers.is_empty()).into());
        let scopes = &mut self.get_channel(key.log).subscriptions[key.replica].scopes;
        scopes.iter_mut().for_each(|scope| scope.sequences.remove(span.clone()));
        if servers.is_empty() {
            return Ok(());
        }
        check_below("scope server count", servers.len() as u64, MAX_SCOPE_SERVERS + 1)?;
        check_below("scope length", span.len() as u64, MAX_SCOPE_LENGTH + 1)?;
        let child_rooms = view.forest.get_child_rooms(view.get_tree(key.log, key.replica), link);
        if let Some(child_rooms) = child_rooms.filter(|_| !span.is_empty() && scopes.len() < MAX_PENDING_SCOPES) {
            let rooms = view.config.federation.restrict_rooms(child_rooms, &servers);
            scopes.push(PendingScope { index, sequences: span.into(), servers, rooms, waiting_since: view.now });
        }
        Ok(())
    }

    /// Sends the `Covered` records that are due for the scoped requests of `log`.
    pub fn answer_scopes(&mut self, view: &View, session: &mut Session, log: LogIndex) {
        let Some(channel) = self.channels.get_mut(&log) else { return };
        for replica in view.list_replicas() {
            for mut scope in std::mem::take(&mut channel.subscriptions[replica].scopes) {
                scope.sequences = scope.sequences.get_intersection(&channel.subscriptions[replica].pending);
                if let Some(sequences) = find_covered(view, channel, replica, &scope) {
                    let answered = if sequences.is_empty() { scope.sequences.clone() } else { sequences.clone() };
                    channel.subscriptions[replica].pending.subtract(&answered);
                    scope.sequences.subtract(&answered);
                    scope.waiting_since = view.now;
                    session.send_record(LogRecord::Covered { scope: scope.index, sequences });
                }
                channel.subscriptions[replica].scopes.extend((!scope.sequences.is_empty()).then_some(scope));
            }
        }
    }

    pub fn handle_covered(&mut self, session: &mut Session, index: u32, sequences: &RangeSet) {
        let Some(scope) = self.scopes.requested.get_mut(&index) else { return };
        let (key, covered) = (scope.key, scope.sequences.get_intersection(sequences));
        covered.iter().for_each(|sequences| session.add_action(Action::Cover(key.log, sequences, scope.rooms.clone())));
        let answered = if sequences.is_empty() { scope.sequences.clone() } else { covered };
        scope.sequences.subtract(&answered);
        self.get_channel(key.log).subscriptions[key.replica].requested.subtract(&answered);
        session.add_action(Action::Review(key.log));
    }

    /// Forgets this node's scoped requests that are answered or cancelled, and has those of the peer examined again.
    pub fn review_scopes(&mut self, session: &mut Session) {
        for (&log, channel) in &self.channels {
            if channel.subscriptions.iter().any(|subscription| !subscription.scopes.is_empty()) {
                session.add_action(Action::Review(log));
            }
        }
        self.scopes.requested.retain(|_, RequestedScope { key, sequences, .. }| {
            let channel = self.channels.get(&key.log);
            channel.is_some_and(|channel| {
                !channel.subscriptions[key.replica].requested.get_intersection(sequences).is_empty()
            })
        });
    }
}

/// Returns the sequence numbers of the `Covered` that is due for `scope`, if one is.
fn find_covered(view: &View, channel: &Channel, replica: usize, scope: &PendingScope) -> Option<RangeSet> {
    let span = Some(scope.sequences.get_span()).filter(|span| !span.is_empty())?;
    let child_rooms = view.forest.get_child_rooms(view.get_tree(channel.log, replica), channel.link);
    // Otherwise one of the servers has left the subtree, and this node no longer fetches its rooms.
    let Some(child_rooms) = child_rooms.filter(|rooms| rooms.is_superset(&scope.rooms)) else {
        return Some(RangeSet::default());
    };
    let stored = view.read_messages(channel.log, span.clone(), span.len());
    let find_needed = |rooms| channel.find_unskippable(view, rooms, span.clone(), &stored);
    let covered = scope.sequences.get_difference(&find_needed(&scope.rooms));
    // A filtered range cannot skip these.
    let unskippable = covered.get_intersection(&find_needed(child_rooms));
    // A partial answer waits while earlier numbers are unanswered, so that a backlog does not cost a record a message.
    let blocks_progress =
        covered.find_range(span.start).is_some_and(|first| first.contains(&unskippable.get_span().start));
    let saves_message = stored.iter().any(|message| unskippable.contains(message.id.sequence));
    let is_overdue = view.now.get_seconds_since(scope.waiting_since) >= PARTIAL_ANSWER_TIMEOUT_S;
    let overtakes_backlog =
        covered == scope.sequences && channel.subscriptions[replica].is_scheduled[ScanKind::CatchUp as usize];
    (!unskippable.is_empty() && (blocks_progress || saves_message || is_overdue) || overtakes_backlog)
        .then_some(covered)
}
