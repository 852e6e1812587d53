//! A server's part in the requests of other origins: it acknowledges what its disk has, passes the request on, and returns the answer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use super::disk_history::DiskHistory;
use super::routes::{DurabilityView, Hop};
use super::tuning::*;
use super::{Action, count_twice};
use crate::message::{LogId, Message, MessageId, Neighbor, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::Store;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;
use crate::wire::durability::{Body, DurabilityRecord, Holding, MAX_HOLDING_COUNT, Query, RequestId, Route, Selection};

/// A request whose answer has not passed yet.
struct Request {
    source: Neighbor,
    /// When it arrived, or when the last of its missing messages did.
    active_at: Instant,
    state: RequestState,
}

enum RequestState {
    /// A query with [`Route::Store`] waits here for the messages with the indexes `missing`, of which `requested` were asked for.
    Fetching { query: Query, missing: RangeSet, requested: RangeSet },
    /// It has gone to this neighbour, which may request the messages of the selection.
    Passed(Neighbor, Selection),
}

pub struct Relay {
    pub history: DiskHistory,
    requests: BTreeMap<RequestId, Request>,
    /// The messages that neighbours have reported as missing, and that wait for their share of a hop.
    copies: VecDeque<(Neighbor, MessageId)>,
    copy_pacers: BTreeMap<Neighbor, CopyPacer>,
}

#[derive(Default)]
struct CopyPacer {
    share: TokenBucket,
    /// When the last copy was released.
    released_at: Instant,
}

/// Returns the stored messages of `selection` with their indexes, and the indexes that this server acknowledges. Those include what
/// is past its retention period, which it would delete at once.
fn read_selection(
    view: &DurabilityView,
    store: &mut Store,
    origin: ServerId,
    selection: &Selection,
) -> (Vec<(u32, Arc<Message>)>, RangeSet) {
    let (mut messages, mut indexes, mut first_index) = (Vec::new(), RangeSet::default(), 0);
    for &(incarnation, ref sequences) in &selection.0 {
        let id = LogId { origin, incarnation };
        let expired_end = view.logs.find_log(id).map_or(0, |log| view.logs[log].state.expired_end);
        for range in sequences.iter() {
            let get_index = |sequence: u32| first_index + sequence.clamp(range.start, range.end) - range.start;
            indexes.insert(get_index(1)..get_index(expired_end));
            let stored = store.read_messages(id, range.clone(), range.len());
            messages.extend(stored.into_iter().map(|message| (get_index(message.id.sequence), message)));
            first_index += range.len() as u32;
        }
    }
    indexes.union_with(&messages.iter().map(|&(index, _)| index).collect());
    (messages, indexes)
}

/// Returns the first [`MAX_HOLDING_RANGES`] ranges of `indexes`. One that reaches `end` is left open, which has a shorter code.
fn shorten_indexes(indexes: &RangeSet, end: u32) -> RangeSet {
    let ranges = indexes.iter().map(|range| range.start..if range.end == end { OPEN_END } else { range.end });
    RangeSet::from_ranges(&Vec::from_iter(ranges.take(MAX_HOLDING_RANGES)))
}

impl Relay {
    pub fn new(history: DiskHistory) -> Self {
        Self { history, requests: BTreeMap::new(), copies: VecDeque::new(), copy_pacers: BTreeMap::new() }
    }

    /// Handles a `record` of another origin.
    pub fn handle_record(
        &mut self,
        view: &DurabilityView,
        store: &mut Store,
        source: Neighbor,
        DurabilityRecord { id, body }: DurabilityRecord,
        actions: &mut Vec<Action>,
    ) {
        let (origin, state) = (id.origin, self.requests.get(&id).map(|request| &request.state));
        let passed = match state {
            Some(RequestState::Passed(next, selection)) if *next == source => Some(selection),
            _ => None,
        };
        let next = match body {
            // The request has gone around a loop.
            Body::Query(Query { holdings, .. }) if state.is_some() => Some((source, Body::Report(holdings))),
            Body::Check { .. } if state.is_some() => Some((source, Body::Report(Vec::new()))),
            Body::Query(query) => self.advance_query(view, store, id, source, query),
            Body::Check { holder, token } if holder == view.config.server => {
                let is_intact = self.history.contains_token(token);
                Some((source, Body::Verdict { is_intact, token: self.history.issue_token(store) }))
            }
            Body::Check { holder, .. } => {
                let tree = view.config.federation.get_tree(origin, 0);
                Some(match view.find_hop_toward(&list_onward_hops(view, origin, source), tree, holder) {
                    Some(hop) => {
                        self.add_request(
                            view.now,
                            id,
                            source,
                            RequestState::Passed(hop.neighbor, Selection::default()),
                        );
                        (hop.neighbor, body)
                    }
                    None => (source, Body::Report(Vec::new())),
                })
            }
            Body::Missing(indexes) => {
                let missing = passed.map(|selection| selection.select_indexes(&indexes)).unwrap_or_default();
                self.enqueue_copies(source, origin, &missing);
                None
            }
            Body::Report(_) | Body::Verdict { .. } if passed.is_some() => {
                self.requests.remove(&id).map(|request| (request.source, body))
            }
            Body::Report(_) | Body::Verdict { .. } => None,
        };
        actions.extend(next.map(|(neighbor, body)| Action::Send(neighbor, DurabilityRecord { id, body })));
    }

    fn add_request(&mut self, now: Instant, id: RequestId, source: Neighbor, state: RequestState) {
        if self.requests.len() >= MAX_RELAYED_COUNT
            && let Some((&oldest, _)) = self.requests.iter().min_by_key(|(_, request)| request.active_at)
        {
            self.requests.remove(&oldest);
        }
        self.requests.insert(id, Request { source, active_at: now, state });
    }

    /// Takes the next step of a new or waiting query from `source`, and returns the record to send for it.
    fn advance_query(
        &mut self,
        view: &DurabilityView,
        store: &mut Store,
        id @ RequestId { origin, .. }: RequestId,
        source: Neighbor,
        mut query: Query,
    ) -> Option<(Neighbor, Body)> {
        let (messages, stored) = read_selection(view, store, origin, &query.selection);
        let count = query.selection.count_messages();
        let missing = RangeSet::from(0..count).get_difference(&stored);
        let is_storing = matches!(query.route, Route::Store { .. });
        let (active_at, requested) = match self.requests.remove(&id) {
            Some(Request { active_at, state: RequestState::Fetching { missing: previous, requested, .. }, .. }) => {
                (if previous == missing { active_at } else { view.now }, requested.get_intersection(&missing))
            }
            _ => (view.now, RangeSet::default()),
        };
        if is_storing && !missing.is_empty() && view.now.get_seconds_since(active_at) < COPY_TIMEOUT_S {
            let added = requested.is_empty().then(|| shorten_indexes(&missing, count));
            let requested = added.clone().unwrap_or(requested);
            self.add_request(active_at, id, source, RequestState::Fetching { query, missing, requested });
            return added.map(|indexes| (source, Body::Missing(indexes)));
        }

        let find_short = |holdings: &[Holding]| {
            RangeSet::from(0..count).get_difference(&count_twice(holdings.iter().map(|holding| &holding.indexes)).1)
        };
        let is_target = query.route == Route::Toward(view.config.server);
        let short = find_short(&query.holdings);
        let is_needed = |(index, message): &(u32, Arc<Message>)| short.contains(*index) && message.id.sequence > 0;
        // The last place is kept for the target, which may be the only recipient.
        let has_space = query.holdings.len() + usize::from(matches!(query.route, Route::Toward(_)) && !is_target)
            < MAX_HOLDING_COUNT;
        if has_space && (missing.is_empty() || messages.iter().any(is_needed)) {
            let (token, indexes) = (self.history.issue_token(store), shorten_indexes(&stored, count));
            query.holdings.push(Holding { server: view.config.server, token, indexes });
        }
        let short = find_short(&query.holdings);
        let is_finished = short.is_empty()
            || is_target
            || query.holdings.len() >= MAX_HOLDING_COUNT
            || is_storing && !missing.is_empty();
        let find_hop = || {
            let messages = messages.into_iter().filter_map(|(index, message)| short.contains(index).then_some(message));
            find_next_hop(view, origin, source, &query, &Vec::from_iter(messages))
        };
        let Some(hop) = (!is_finished).then(find_hop).flatten() else {
            return Some((source, Body::Report(query.holdings)));
        };
        let selection = if is_storing { query.selection.clone() } else { Selection::default() };
        self.add_request(view.now, id, source, RequestState::Passed(hop.neighbor, selection));
        Some((hop.neighbor, Body::Query(query)))
    }

    /// Queues the `missing` messages of `origin` for `neighbor`.
    pub fn enqueue_copies(&mut self, neighbor: Neighbor, origin: ServerId, missing: &Selection) {
        let ids = missing.list_messages();
        let ids = ids.map(|(incarnation, sequence)| MessageId { log: LogId { origin, incarnation }, sequence });
        let added = Vec::from_iter(ids.map(|id| (neighbor, id)).filter(|copy| !self.copies.contains(copy)));
        self.copies.extend(added.into_iter().take(MAX_READ_COUNT.saturating_sub(self.copies.len())));
    }

    /// Returns `None` unless a query waits here for messages of the origin of `id`, and otherwise whether `id` is the last of one.
    pub fn find_awaited_copy(&self, id: MessageId) -> Option<bool> {
        let is_last = |request: &Request| {
            let RequestState::Fetching { query, .. } = &request.state else { return None };
            let (incarnation, sequences) = query.selection.0.last()?;
            Some((*incarnation, sequences.get_span().end) == (id.log.incarnation, id.sequence + 1))
        };
        self.list_origin_requests(id.log.origin).filter_map(is_last).max()
    }

    /// Returns whether a query from `neighbor` waits here for a copy of the message `id`.
    pub fn is_copy_requested(&self, neighbor: Neighbor, id: MessageId) -> bool {
        self.list_origin_requests(id.log.origin).any(|request| {
            let RequestState::Fetching { query, missing, .. } = &request.state else { return false };
            let is_selected = |message| message == (id.log.incarnation, id.sequence);
            request.source == neighbor && query.selection.select_indexes(missing).list_messages().any(is_selected)
        })
    }

    fn list_origin_requests(&self, origin: ServerId) -> impl Iterator<Item = &Request> {
        let requests = self.requests.range(RequestId { origin, slot: 0, number: 0 }..);
        requests.take_while(move |(id, _)| id.origin == origin).map(|(_, request)| request)
    }

    /// Continues the queries that wait for messages, and forgets the requests that have got no answer. Call it periodically.
    pub fn review_requests(&mut self, view: &DurabilityView, store: &mut Store, actions: &mut Vec<Action>) {
        self.requests.retain(|_, request| view.now.get_seconds_since(request.active_at) < RELAY_TIMEOUT_S);
        let waiting = self.requests.iter().filter_map(|(&id, request)| match &request.state {
            RequestState::Fetching { query, .. } => Some((id, request.source, query.clone())),
            RequestState::Passed(..) => None,
        });
        for (id, source, query) in Vec::from_iter(waiting) {
            let next = self.advance_query(view, store, id, source, query);
            actions.extend(next.map(|(neighbor, body)| Action::Send(neighbor, DurabilityRecord { id, body })));
        }
    }

    /// Releases the queued copies for which their hops have airtime.
    pub fn release_copies(&mut self, view: &DurabilityView, store: &mut Store, actions: &mut Vec<Action>) {
        let hops = if self.copies.is_empty() { Vec::new() } else { view.list_hops() };
        let mut released = BTreeMap::<_, RangeSet>::new();
        self.copies.retain(|&(neighbor, id)| {
            let hop = hops.iter().find(|hop| hop.neighbor == neighbor && hop.accepts_copies(true));
            let Some(hop) = hop else { return false };
            let pacer = self.copy_pacers.entry(neighbor).or_default();
            let is_deferred =
                view.has_live_backlog(neighbor) && view.now.get_seconds_since(pacer.released_at) < BUSY_COPY_INTERVAL_S;
            if is_deferred || pacer.share.get_deficit_s(view.now) > COPY_BURST_S {
                return true;
            }
            if let Some(message) = store.read_message(id) {
                pacer.released_at = view.now;
                pacer.share.spend_seconds(view.now, message.estimate_item_bits() as f64 / hop.copy_bps);
                released.entry((neighbor, id.log)).or_default().insert(id.sequence..id.sequence + 1);
            }
            false
        });
        actions.extend(released.into_iter().map(|((neighbor, log), sequences)| Action::Copy(neighbor, log, sequences)));
    }
}

/// Lists the hops that lead neither to `origin` nor back to the server of `source`.
fn list_onward_hops(view: &DurabilityView, origin: ServerId, source: Neighbor) -> Vec<Hop> {
    let (mut hops, sender) = (view.list_hops(), view.config.get_neighbor_server(source));
    hops.retain(|hop| hop.server != origin && hop.server != sender);
    hops
}

/// `messages` are the stored ones of `query` that have fewer than two holdings.
fn find_next_hop(
    view: &DurabilityView,
    origin: ServerId,
    source: Neighbor,
    query: &Query,
    messages: &[Arc<Message>],
) -> Option<Hop> {
    let mut hops = list_onward_hops(view, origin, source);
    let tree = view.get_tree(LogId { origin, incarnation: query.selection.0.last()?.0 });
    // A query is billed on a mailbox link, so it goes down one only with copies whose retries would be billed too.
    let is_from_mailbox = matches!(source, Neighbor::Link(link) if view.links[link].is_mailbox());
    let may_be_billed = is_from_mailbox && matches!(query.route, Route::Store { .. });
    hops.retain(|hop| hop.deferral_s == 0.0 || view.is_upward(hop, tree) || may_be_billed);
    match query.route {
        Route::Follow => view.find_following_hop(&hops, tree, messages),
        Route::Toward(server) => view.find_hop_toward(&hops, tree, server),
        Route::Store { may_use_budget } => {
            view.find_storing_hop(hops.iter().filter(|hop| hop.accepts_copies(may_use_budget)), tree, messages)
        }
    }
}
