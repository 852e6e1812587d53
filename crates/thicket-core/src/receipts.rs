//! Finds out, on demand, which of a room's servers have a message.
//!
//! A query travels down the origin's first tree and over the nets, and each relay merges the answers on their way back. Nothing is
//! stored or repeated: a server that cannot be reached is in neither set of the result, and the user may ask again.

use std::collections::BTreeMap;

use crate::broadcast::Broadcaster;
use crate::message::{MessageId, Neighbor, RoomId, ServerId};
use crate::replication::View;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;
use crate::wire::receipt::{ReceiptRecord, Receipts};

/// A relay passes on the answers so far at this interval, so that one slow branch does not hide the others.
const REPORT_INTERVAL_S: f64 = 45.0;
/// A query is short, and overtakes its message. So a server that lacks the message keeps the query open for this long.
const ARRIVAL_TIMEOUT_S: f64 = 120.0;
const QUERY_TIMEOUT_S: f64 = 300.0;
const RESULT_LIFETIME_S: f64 = 3600.0;
/// Each node passes on one query in this interval on average, which bounds the cost on every link.
const QUERY_INTERVAL_S: f64 = 30.0;
const QUERY_BURST_COUNT: f64 = 10.0;

struct Query {
    /// `None` on the server that asked.
    source: Option<Neighbor>,
    pending_neighbors: Vec<Neighbor>,
    /// Whether this server is in the room and waits for the message.
    is_awaiting_message: bool,
    /// On a relay, only the answers that are not yet reported.
    receipts: Receipts,
    started_at: Instant,
    reported_at: Instant,
}

#[derive(Default)]
pub(crate) struct ReceiptQueries {
    queries: BTreeMap<MessageId, Query>,
    allowance: TokenBucket,
    /// The records that the caller has to send.
    pub outbox: Vec<(Neighbor, MessageId, ReceiptRecord)>,
}

impl ReceiptQueries {
    pub fn get_receipts(&self, id: MessageId) -> Option<&Receipts> {
        self.queries.get(&id).filter(|query| query.source.is_none()).map(|query| &query.receipts)
    }

    /// Returns `false` if a query for `id` is in progress, as after a loop, or if there were too many of late.
    pub fn start_query(
        &mut self,
        view: &View,
        broadcaster: &Broadcaster,
        source: Option<Neighbor>,
        id: MessageId,
        room: RoomId,
        recipients: &[ServerId],
    ) -> bool {
        let now = view.now;
        if self.queries.get(&id).is_some_and(|query| !query.receipts.is_final)
            || self.allowance.get_deficit_s(now) >= QUERY_INTERVAL_S * QUERY_BURST_COUNT
        {
            return false;
        }
        self.allowance.spend_seconds(now, QUERY_INTERVAL_S);

        let mut receipts = Receipts::default();
        let own_rooms = view.logs.get_own_rooms();
        let is_due = own_rooms.matches_destination(room, recipients);
        if source.is_none() || is_due || own_rooms.contains_urgent(room) && view.has_message(id) {
            (if view.has_received_message(id) { &mut receipts.stored } else { &mut receipts.missing })
                .insert(view.config.server);
        }
        let tree = view.config.federation.get_tree(id.log.origin, 0);
        let links = view.forest.list_tree_links(tree).into_iter();
        let links = links.map(|link| (Neighbor::Link(link), view.forest.get_child_rooms(tree, link)));
        let net_peers = broadcaster.list_peers(view.config).into_iter();
        let pending_neighbors: Vec<_> = links
            .chain(net_peers.map(|(peer, _)| (Neighbor::Net(peer), broadcaster.get_child_rooms(peer))))
            .filter(|(_, rooms)| {
                rooms.is_none_or(|rooms| rooms.matches_destination(room, recipients) || rooms.contains_urgent(room))
            })
            .filter_map(|(neighbor, _)| (Some(neighbor) != source).then_some(neighbor))
            .collect();
        for &neighbor in &pending_neighbors {
            self.outbox.push((neighbor, id, ReceiptRecord::Query(room, recipients.to_vec())));
        }
        let is_awaiting_message = !receipts.missing.is_empty();
        self.queries.insert(
            id,
            Query { source, pending_neighbors, is_awaiting_message, receipts, started_at: now, reported_at: now },
        );
        true
    }

    pub fn handle_record(
        &mut self,
        view: &View,
        broadcaster: &Broadcaster,
        source: Neighbor,
        id: MessageId,
        record: ReceiptRecord,
    ) {
        match record {
            ReceiptRecord::Query(room, recipients)
                if self.start_query(view, broadcaster, Some(source), id, room, &recipients) => {}
            ReceiptRecord::Query(..) => {
                let receipts = Receipts { is_final: true, ..Receipts::default() };
                self.outbox.push((source, id, ReceiptRecord::Report(receipts.into())));
            }
            ReceiptRecord::Report(report) => {
                let Some(query) = self.queries.get_mut(&id).filter(|query| query.pending_neighbors.contains(&source))
                else {
                    return;
                };
                query.pending_neighbors.retain(|&pending| pending != source || !report.is_final);
                query.receipts.stored.extend(report.stored);
                query.receipts.missing = &(&query.receipts.missing | &report.missing) - &query.receipts.stored;
            }
        }
    }

    /// Sends the reports that are due, and discards old results.
    pub fn apply_changes(&mut self, view: &View) {
        self.queries.retain(|&id, query| {
            let age_s = view.now.get_seconds_since(query.started_at);
            query.pending_neighbors.retain(|&neighbor| {
                age_s < QUERY_TIMEOUT_S && !matches!(neighbor, Neighbor::Link(link) if !view.links.is_responsive(link))
            });
            if query.is_awaiting_message && view.has_received_message(id) {
                query.receipts.missing.remove(&view.config.server);
                query.receipts.stored.insert(view.config.server);
                query.is_awaiting_message = false;
            }
            query.is_awaiting_message &= age_s < ARRIVAL_TIMEOUT_S;
            let is_final = query.pending_neighbors.is_empty() && !query.is_awaiting_message;
            query.receipts.is_final = is_final;
            let Some(source) = query.source else { return age_s < RESULT_LIFETIME_S };
            let is_due = view.now.get_seconds_since(query.reported_at) >= REPORT_INTERVAL_S;
            if is_final || is_due && query.receipts != Receipts::default() {
                query.reported_at = view.now;
                self.outbox.push((source, id, ReceiptRecord::Report(std::mem::take(&mut query.receipts).into())));
            }
            !is_final
        });
    }
}
