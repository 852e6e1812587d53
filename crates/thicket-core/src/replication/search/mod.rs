//! Finds messages that no supplier has, because their origin is unreachable or has lost its disk.
//!
//! Requests end at the *top* of a log's supply chain: the origin, or the root if the origin is not in its tree. That
//! node floods a `Query` against the direction of the requests. Holders answer with the lazy announcement `Have`, and
//! each message then moves toward the top by `Fetch`, from one holder at a time. From there it spreads as usual.
//!
//! Most absent origins have left nothing behind. So a root searches only once it knows that a message exists, which the holders'
//! requests and `Extent` records tell it.
//!
//! A node that has lost messages to damage or to a supplier's retention asks all its neighbours with a `Repair`, which goes no further.

mod exchange;
mod wait;

use std::collections::BTreeMap;

use exchange::Exchange;
use wait::GapWait;
pub use wait::RetiredWaits;

use super::peer::{Peer, Peers, collect_needs};
use super::subscriptions::SubscriptionKey;
use super::tuning::*;
use super::view::View;
use crate::link::Links;
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::time::Instant;

/// The search for one log, over all links.
#[derive(Default)]
struct Search {
    /// Since when the log has had no supplier.
    unsupplied_since: Option<Instant>,
    /// Whether this node searches for its own needs, besides passing on the search of its supplier.
    is_top: bool,
    /// What this node's parent on a net searches for.
    parent_query: RangeSet,
    /// What is searched for, and the part of it that is not stored.
    scope: RangeSet,
    missing: RangeSet,
    /// What all neighbours are asked for, and until when.
    repairs: RangeSet,
    repairs_until: Instant,
    wait: GapWait,
    /// The missing messages of this server that its tree has not located in time. All neighbours are queried for them.
    overdue: RangeSet,
    exchanges: BTreeMap<LinkId, Exchange>,
}

#[derive(Default)]
pub struct Searches {
    by_log: BTreeMap<LogIndex, Search>,
    pub retired_waits: RetiredWaits,
    advanced_at: Instant,
    /// No search for an absent origin starts before this time.
    next_start_at: Instant,
    /// Set if a record has arrived that the next step answers or passes on.
    pub has_input: bool,
    /// What origins behind this node's children on nets have asked for of their own logs.
    origin_requests: BTreeMap<LogIndex, RangeSet>,
    /// Set while a net connects this node, and brings it no catch-up among which a missing message could be.
    pub is_net_idle: bool,
    /// The time by which the turns of a net can delay an answer.
    pub net_delay_s: f64,
}

impl Searches {
    fn get_exchange(&mut self, log: LogIndex, link: LinkId) -> &mut Exchange {
        self.has_input = true;
        self.by_log.entry(log).or_default().exchanges.entry(link).or_default()
    }

    pub fn end_session(&mut self, link: LinkId) {
        self.by_log.values_mut().for_each(|search| drop(search.exchanges.remove(&link)));
    }

    pub fn record_supply(&mut self, now: Instant, log: LogIndex, has_supplier: bool) {
        if !has_supplier {
            self.by_log.entry(log).or_default().unsupplied_since.get_or_insert(now);
        } else if let Some(search) = self.by_log.get_mut(&log) {
            (search.unsupplied_since, search.is_top, search.wait) = (None, false, GapWait::default());
        }
    }

    /// This node searches on behalf of an origin that it supplies over a net.
    pub fn set_origin_requests(&mut self, now: Instant, requests: BTreeMap<LogIndex, RangeSet>) {
        requests.keys().for_each(|&log| self.record_supply(now, log, false));
        self.origin_requests = requests;
    }

    /// This node passes the `queries` of its parent on a net on to its subtree.
    pub fn set_parent_queries(&mut self, queries: Vec<(LogIndex, RangeSet)>) {
        self.by_log.values_mut().for_each(|search| search.parent_query = RangeSet::default());
        queries.into_iter().for_each(|(log, sequences)| self.by_log.entry(log).or_default().parent_query = sequences);
    }

    /// Returns the messages that are searched for and not stored.
    pub fn list_missing(&self) -> BTreeMap<LogIndex, RangeSet> {
        let searches = self.by_log.iter().filter(|(_, search)| !search.missing.is_empty());
        searches.map(|(&log, search)| (log, search.missing.clone())).collect()
    }

    /// Returns whether a responsive peer has yet to acknowledge a record of the search for `log`.
    pub fn has_record_in_transit(&self, links: &Links, log: LogIndex) -> bool {
        let mut exchanges = self.by_log.get(&log).into_iter().flat_map(|search| &search.exchanges);
        exchanges
            .any(|(&link, exchange)| links.is_responsive(link) && !links.is_processed(link, exchange.record_position))
    }

    /// Iterates over the links, each with the position of a record for which an origin may be waiting before it declares a gap.
    pub fn list_awaited_records(&self) -> impl Iterator<Item = (LinkId, u64)> {
        let exchanges = self.by_log.values().flat_map(|search| &search.exchanges);
        exchanges
            .filter(|(_, exchange)| exchange.has_closed_query())
            .map(|(&link, exchange)| (link, exchange.record_position))
    }

    /// Asks each neighbour once for `sequences`, which this node needs for itself.
    pub fn start_repair(&mut self, now: Instant, log: LogIndex, sequences: &RangeSet) {
        if sequences.is_empty() {
            return;
        }
        let search = self.by_log.entry(log).or_default();
        search.repairs.union_with(sequences);
        (search.repairs_until, self.has_input) = (now.add_seconds(REPAIR_TIMEOUT_S), true);
    }

    pub fn handle_query(&mut self, view: &View, peer: &mut Peer, log: LogIndex, sequences: RangeSet) {
        // A `Fetch` of this server's own messages may answer an `Offer`, which is not repeated.
        if !view.logs[log].is_own {
            let fetches = &mut peer.subscriptions.get_channel(log).peer_fetches;
            *fetches = fetches.get_intersection(&sequences);
        }
        self.get_exchange(log, peer.session.link).handle_query(sequences);
    }

    pub fn handle_repair(&mut self, peer: &mut Peer, log: LogIndex, sequences: &RangeSet) {
        peer.subscriptions.get_channel(log).peer_holds.subtract(sequences);
        self.get_exchange(log, peer.session.link).unannounced_repairs.union_with(sequences);
    }

    pub fn handle_have(&mut self, link: LinkId, log: LogIndex, sequences: &RangeSet) {
        self.get_exchange(log, link).offered.union_with(sequences);
    }

    pub fn handle_located(&mut self, link: LinkId, log: LogIndex, sequences: RangeSet) {
        self.get_exchange(log, link).located = sequences;
    }

    pub fn handle_unavailable(&mut self, link: LinkId, log: LogIndex, sequences: &RangeSet) {
        let exchange = self.get_exchange(log, link);
        [&mut exchange.offered, &mut exchange.fetching, &mut exchange.located]
            .into_iter()
            .for_each(|set| set.subtract(sequences));
    }

    /// Makes a newly stored message known to the search of its log.
    pub fn record_message(&mut self, log: LogIndex, sequence: u32) {
        let Some(search) = self.by_log.get_mut(&log) else { return };
        search.missing.remove(sequence..sequence + 1);
        search.repairs.remove(sequence..sequence + 1);
        for exchange in search.exchanges.values_mut().filter(|exchange| exchange.peer_query.contains(sequence)) {
            exchange.unannounced.insert(sequence..sequence + 1);
        }
    }

    /// Takes the next step of every search. It is called periodically, which batches and paces their records.
    ///
    /// Returns the messages of this server, or of a retired one, for which the wait has ended.
    pub fn advance_searches(&mut self, view: &View, peers: &mut Peers) -> Vec<(LogIndex, RangeSet)> {
        let can_answer = |link| view.links.is_responsive(link) && !view.links.is_waiting_for_allowance(view.now, link);
        let is_connected = self.is_net_idle || peers.keys().copied().any(can_answer);
        let elapsed_s = view.now.get_seconds_since(std::mem::replace(&mut self.advanced_at, view.now));
        let mut lost = Vec::new();
        self.has_input = false;
        self.by_log.retain(|&log, search| {
            let is_on_net = !view.logs[log].is_own
                && view.forest.is_supplied_by_net(view.get_tree(log, 0), view.logs[log].id.origin);
            let needs = match search.unsupplied_since {
                None => RangeSet::default(),
                Some(_) if is_on_net => self.origin_requests.get(&log).cloned().unwrap_or_default(),
                // The requesters of a current log wait for messages that are stored, or for its header.
                Some(_) if view.logs.is_current(log) => view.logs.find_own_needs(log),
                Some(_) => collect_needs(view, peers, SubscriptionKey { log, replica: 0 }, &RangeSet::default())
                    .merge_sequences(),
            };
            let (is_own, is_retired) = (view.logs[log].is_own, view.logs.is_retired(log));
            if let Some(since) = search.unsupplied_since.filter(|_| !search.is_top && !needs.is_empty()) {
                let is_absent = is_on_net
                    || is_retired
                    || view.now.get_seconds_since(since) >= ABSENCE_TIMEOUT_S
                        && needs.count_below(view.logs[log].state.known_end) > 0;
                search.is_top = is_own || is_absent && view.now >= self.next_start_at;
                if search.is_top && !is_own {
                    self.next_start_at = view.now.add_seconds(SEARCH_START_INTERVAL_S);
                }
            }
            if is_on_net && needs.is_empty() {
                // The log is examined again when its origin leaves the net.
                (search.unsupplied_since, search.is_top) = (None, false);
            }
            let mut unlocated = search.take_step(view, peers, log, &needs);
            // Most servers may hold a copy that a minority cannot reach.
            if search.is_top && is_connected && (is_own || is_retired && !view.forest.is_in_minority()) {
                unlocated.remove(view.logs[log].state.known_end..OPEN_END);
                unlocated.subtract(&if is_own {
                    view.logs.find_declared_gaps(log)
                } else {
                    view.logs[log].get_unavailable()
                });
                let timeout_s = if is_own { GAP_TIMEOUT_S } else { RETIRED_GAP_TIMEOUT_S };
                let mut expired = search.wait.advance_time(elapsed_s, &unlocated, timeout_s + self.net_delay_s);
                if is_own {
                    search.overdue.union_with(&search.wait.list_overdue(TREE_SEARCH_TIMEOUT_S));
                } else {
                    let id = view.logs[log].id;
                    expired.union_with(&self.retired_waits.advance_time(elapsed_s, id, &unlocated, &search.wait));
                }
                lost.extend((!expired.is_empty()).then_some((log, expired)));
            }
            !(needs.is_empty() && search.repairs.is_empty() && search.exchanges.is_empty())
        });
        lost
    }
}

impl Search {
    /// Returns the missing messages of which no copy is known.
    fn take_step(&mut self, view: &View, peers: &mut Peers, log: LogIndex, needs: &RangeSet) -> RangeSet {
        let tree = view.get_tree(log, 0);
        let (suppliers, tree_links) =
            (view.forest.find_suppliers(tree, view.logs[log].id.origin).0, view.forest.list_tree_links(tree));
        let mut scope = if self.is_top { needs.clone() } else { RangeSet::default() };
        scope.union_with(&self.parent_query);
        suppliers
            .iter()
            .filter_map(|link| self.exchanges.get(link))
            .for_each(|exchange| scope.union_with(&exchange.peer_query));
        self.missing = self.missing.get_intersection(&scope);
        self.missing.union_with(&view.find_unstored(log, &scope.get_difference(&self.scope)));
        self.scope = scope;
        self.overdue = self.overdue.get_intersection(&self.missing);
        if view.now >= self.repairs_until {
            self.repairs = RangeSet::default();
        }

        let (mut unassigned, mut located) = (self.missing.clone(), RangeSet::default());
        unassigned.union_with(&self.repairs);
        for (&link, peer) in peers.iter_mut() {
            let is_downstream = tree_links.contains(&link) && !suppliers.contains(&link);
            let query = if is_downstream { &self.missing } else { &self.overdue };
            if query.is_empty() && self.repairs.is_empty() && !self.exchanges.contains_key(&link) {
                continue;
            }
            let exchange = self.exchanges.entry(link).or_default();
            exchange.update_query(view, peer, log, query);
            exchange.update_repairs(view, peer, log, &self.repairs);
            if view.links.is_responsive(link) {
                unassigned.subtract(&exchange.fetching);
                located.union_with(&exchange.offered.get_intersection(query));
                // Any other peer does not pass the query on, and never withdraws an earlier `Located`.
                if is_downstream {
                    located.union_with(&exchange.located.get_intersection(query));
                }
            }
        }
        // A root's open search for an absent origin leads to no gap, so it needs no `Located`.
        let reports_located = !self.scope.is_open() || view.logs.is_retired(log);
        self.exchanges.retain(|link, exchange| {
            let Some(peer) = peers.get_mut(link) else { return false };
            if view.links.is_responsive(*link) {
                exchange.fetch_offered(view, peer, log, &mut unassigned);
            }
            let fetches =
                peer.subscriptions.find_channel(log).map(|channel| channel.peer_fetches.clone()).unwrap_or_default();
            let expired = fetches.get_intersection(&(0..view.logs[log].state.expired_end).into());
            peer.subscriptions.decline_fetch(view, &mut peer.session, log, view.find_unstored(log, &expired));
            exchange.announce_stored(view, peer, log);
            exchange.report_unavailable(view, peer, log);
            if reports_located && suppliers.contains(link) {
                exchange.report_located(view, peer, log, &located, &self.missing);
            }
            !(exchange.is_idle() && fetches.is_empty())
        });
        self.missing.get_difference(&located)
    }
}
