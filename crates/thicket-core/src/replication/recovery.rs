//! Finds messages that no supplier has, because their origin is unreachable or has lost its disk.
//!
//! Requests end at the top of a log's supply chain: the origin, or the root if the origin is not in its tree. That
//! node floods a `Query` against the direction of the requests. Holders answer with the lazy announcement `Have`, and
//! each message then moves toward the top by `Fetch`, from one holder at a time. From there it spreads as usual.

use std::collections::BTreeMap;

use super::Replicator;
use super::channel::{Channel, Search};
use super::compression::StreamTarget;
use super::exhaustion::Exhaustion;
use super::send_queues::{ScanKind, SubscriptionKey};
use super::supply::Answer;
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::time::Instant;
use crate::wire::control::LogRecord;

/// A root searches for the messages of an origin that has been absent from its tree for this long.
const ABSENCE_TIMEOUT_S: f64 = 300.0;
/// A `Query` with more ranges than this is widened to fewer.
const MAX_SOUGHT_RANGES: usize = 64;
const MAX_ANNOUNCED_MESSAGES: usize = 128;

/// The search for one log, over all links.
#[derive(Default)]
pub struct LogSearch {
    /// Since when the log has had no supplier.
    unsupplied_since: Option<Instant>,
    /// Whether this node searches for its own needs, besides passing on the search of its supplier.
    is_top: bool,
    /// What is searched for, and the part of it that is not stored.
    pub scope: RangeSet,
    pub missing: RangeSet,
    /// At the origin, the part of `missing` that its neighbours hold. `exhaustion` is about the rest.
    pub offered_to_origin: RangeSet,
    pub exhaustion: Exhaustion,
}

/// Replaces this node's `Query` on `channel`, which withdraws its fetches outside `sequences`.
fn send_query(context: &mut Context, channel: &mut Channel, sequences: RangeSet) {
    if let (Some(search), Some(name)) = (&mut channel.search, channel.name)
        && search.own_query != sequences
    {
        search.offered = search.offered.get_intersection(&sequences);
        search.fetching = search.fetching.get_intersection(&sequences);
        (search.own_query, search.received_outcome) = (sequences.clone(), None);
        context.send_record(channel.link, LogRecord::Query { log: name, sequences });
    }
}

/// Tells the peer that its `Fetch` of `sequences` gets no answer, since either end's copy has expired.
fn decline_fetch(context: &mut Context, channel: &mut Channel, sequences: RangeSet) {
    if let (Some(search), Some(name)) = (&mut channel.search, channel.name)
        && !sequences.is_empty()
    {
        search.peer_fetches.subtract(&sequences);
        context.send_record(channel.link, LogRecord::Unavailable { log: name, sequences });
    }
}

impl Replicator {
    pub(super) fn record_supply(&mut self, context: &Context, log: LogIndex, has_supplier: bool) {
        if !has_supplier && log != context.logs.get_current() {
            self.searches.entry(log).or_default().unsupplied_since.get_or_insert(context.now);
        } else if let Some(search) = self.searches.get_mut(&log) {
            (search.unsupplied_since, search.is_top) = (None, false);
        }
    }

    pub(super) fn get_search(&mut self, context: &Context, link: LinkId, log: LogIndex) -> &mut Search {
        self.searches.entry(log).or_default();
        self.channels.find_or_add(context, link, log).search.get_or_insert_default()
    }

    pub(super) fn handle_query(&mut self, context: &mut Context, link: LinkId, log: LogIndex, sequences: RangeSet) {
        // A released channel has lost the name that `announce_stored` needs.
        self.name_log(context, link, log);
        let search = self.get_search(context, link, log);
        search.announced = search.announced.get_intersection(&sequences);
        // A `Fetch` of this server's own messages may answer an `Offer`, which is not repeated.
        if context.logs[log].id.origin != context.config.server {
            search.peer_fetches = search.peer_fetches.get_intersection(&sequences);
        }
        (search.peer_query, search.sent_outcome) = (sequences, None);
    }

    pub(super) fn handle_have(&mut self, context: &Context, link: LinkId, log: LogIndex, sequences: &RangeSet) {
        self.record_holdings(context, link, log, sequences);
        self.get_search(context, link, log).offered.union_with(sequences);
    }

    pub(super) fn handle_unavailable(&mut self, context: &Context, link: LinkId, log: LogIndex, sequences: &RangeSet) {
        let search = self.get_search(context, link, log);
        search.offered.subtract(sequences);
        search.fetching.subtract(sequences);
    }

    pub(super) fn handle_fetch(
        &mut self,
        context: &mut Context,
        link: LinkId,
        log: LogIndex,
        stream: u32,
        sequences: &RangeSet,
    ) {
        let search = self.get_search(context, link, log);
        search.peer_fetches.union_with(sequences);
        search.fetch_stream = stream;
        let channel = self.channels.find_or_add(context, link, log);
        decline_fetch(context, channel, sequences.get_intersection(&channel.peer_holds));
        self.peers.get_mut(link).queues.schedule_subscription(
            context,
            channel,
            SubscriptionKey { log, replica: 0 },
            ScanKind::CatchUp,
        );
    }

    pub(super) fn find_fetched_message(
        &mut self,
        context: &mut Context,
        link: LinkId,
        subscription: SubscriptionKey,
    ) -> Option<Answer> {
        let channel = self.channels.find_or_add(context, link, subscription.log);
        let search = channel.search.as_mut().filter(|_| subscription.replica == 0)?;
        search.peer_fetches.subtract(&channel.peer_holds);
        let (unsent, id) = (search.peer_fetches.get_difference(&channel.in_flight), context.logs[subscription.log].id);
        let message = unsent.iter().find_map(|range| context.store.read_messages(id, range, 1).pop())?;
        Some(Answer {
            subscription,
            stream: search.fetch_stream,
            sequences: message.id.sequence..message.id.sequence + 1,
            message: Some(message),
        })
    }

    /// Makes a newly stored message known to the searches of its log.
    pub(super) fn record_found_message(&mut self, log: LogIndex, sequence: u32) {
        let Some(search) = self.searches.get_mut(&log) else { return };
        search.missing.remove(sequence..sequence + 1);
        for search in self.channels.list_mut(log).iter_mut().filter_map(|channel| channel.search.as_mut()) {
            search.announced.remove(sequence..sequence + 1);
        }
    }

    /// Takes the next step of every search. It is called periodically, which batches and paces their records.
    pub fn advance_searches(&mut self, context: &mut Context) {
        for log in context.logs.list_retired_logs() {
            self.searches.entry(log).or_default();
        }
        // After a partition hundreds of origins are absent at once, so their searches start one at a time.
        let mut may_start = true;
        for log in self.searches.keys().copied().collect::<Vec<_>>() {
            let mut search = self.searches.remove(&log).unwrap_or_default();
            // Each node closes the gaps of a retired origin itself, so it seeks its needs even if it has a supplier.
            let queries_needs = search.unsupplied_since.is_some() || context.logs.is_retired(log);
            let needs = if queries_needs { self.find_needs(context, log) } else { RangeSet::default() };
            if !search.is_top && !needs.is_empty() {
                let is_absent = search.unsupplied_since.is_some_and(|since| {
                    context.logs.is_retired(log) || context.now.get_seconds_since(since) >= ABSENCE_TIMEOUT_S
                });
                search.is_top =
                    context.logs[log].id.origin == context.config.server || is_absent && std::mem::take(&mut may_start);
            }
            self.advance_search(context, log, &mut search, &needs);
            if needs.is_empty() && self.channels.list_mut(log).iter().all(|channel| channel.search.is_none()) {
                self.searches.remove(&log);
            } else {
                self.searches.insert(log, search);
            }
        }
    }

    fn advance_search(&mut self, context: &mut Context, log: LogIndex, search: &mut LogSearch, needs: &RangeSet) {
        let (id, tree) = (context.logs[log].id, context.get_tree(log, 0));
        let (suppliers, _) = context.forest.find_suppliers(tree, id.origin);
        let mut scope = if search.is_top { needs.clone() } else { RangeSet::default() };
        for channel in self.channels.list_mut(log).iter().filter(|channel| suppliers.contains(&channel.link)) {
            channel.search.iter().for_each(|supplier| scope.union_with(&supplier.peer_query));
        }
        let added = context.store.find_unstored(id, &scope.get_difference(&search.scope));
        search.missing = search.missing.get_intersection(&scope);
        search.missing.union_with(&added);
        search.scope = scope;

        let known_needs = needs.get_intersection(&(0..context.logs[log].state.known_end).into());
        let mut requesters = context.forest.list_tree_links(tree);
        requesters.retain(|link| !suppliers.contains(link));
        let targets = requesters.iter().map(|&link| (link, &search.missing));
        self.spread_search(context, log, targets.chain(suppliers.iter().map(|&link| (link, &known_needs))));
        self.fetch_offered(context, log, &search.missing);
        self.decline_expired_fetches(context, log);
        self.announce_stored(context, log);

        self.update_exhaustion(context, log, search, &suppliers, &requesters, &known_needs);
        self.report_exhaustion(context, log, &suppliers, search.exhaustion);
    }

    /// Querys the sequence numbers of each link in `targets`.
    fn spread_search<'a>(
        &mut self,
        context: &mut Context,
        log: LogIndex,
        targets: impl Iterator<Item = (LinkId, &'a RangeSet)>,
    ) {
        let targets = targets.filter(|(_, sequences)| !sequences.is_empty());
        let targets: BTreeMap<_, _> = targets.map(|(link, sequences)| (link, sequences.clone())).collect();
        for (&link, sequences) in &targets {
            self.name_log(context, link, log);
            let sought = &self.get_search(context, link, log).own_query;
            if !sought.is_superset(sequences) || sought.is_open() != sequences.is_open() {
                let mut sought = sequences.clone();
                if let Some(range) = sequences.iter().nth(MAX_SOUGHT_RANGES) {
                    sought.insert(range.start..sequences.get_span().end);
                }
                send_query(context, self.channels.find_or_add(context, link, log), sought);
            }
        }
        for channel in self.channels.list_mut(log).iter_mut().filter(|channel| !targets.contains_key(&channel.link)) {
            send_query(context, channel, RangeSet::default());
            channel.search.take_if(|search| search.peer_query.is_empty() && search.peer_fetches.is_empty());
        }
    }

    fn fetch_offered(&mut self, context: &mut Context, log: LogIndex, missing: &RangeSet) {
        let channels =
            self.channels.list_mut(log).iter_mut().filter(|channel| context.links.is_responsive(channel.link));
        let mut searches: Vec<_> =
            channels.filter_map(|channel| Some((channel.link, channel.search.as_mut()?))).collect();
        let (mut unassigned, mut assignments) = (missing.clone(), Vec::new());
        searches.iter().for_each(|(_, search)| unassigned.subtract(&search.fetching));
        for (link, search) in &mut searches {
            let sequences = search.offered.get_intersection(&unassigned);
            let end = sequences.iter().nth(MAX_ANNOUNCED_MESSAGES).map_or(OPEN_END, |range| range.start);
            let sequences = sequences.get_intersection(&(0..end).into());
            unassigned.subtract(&sequences);
            if !sequences.is_empty() {
                search.fetching.union_with(&sequences);
                assignments.push((*link, sequences));
            }
        }
        for (link, sequences) in assignments {
            self.send_fetch(context, link, log, sequences);
        }
    }

    pub(super) fn send_fetch(&mut self, context: &mut Context, link: LinkId, log: LogIndex, sequences: RangeSet) {
        let stream = self.open_stream(context, link, StreamTarget { log, replica: 0, is_unfiltered: true }).index;
        self.report_partial_messages(context, link, log, stream, &sequences);
        context.send_record(link, LogRecord::Fetch { stream, sequences });
    }

    fn decline_expired_fetches(&mut self, context: &mut Context, log: LogIndex) {
        let expired = RangeSet::from(0..context.logs[log].state.expired_end);
        for channel in self.channels.list_mut(log) {
            let Some(search) = &channel.search else { continue };
            let deleted =
                context.store.find_unstored(context.logs[log].id, &search.peer_fetches.get_intersection(&expired));
            decline_fetch(context, channel, deleted);
        }
    }

    fn announce_stored(&mut self, context: &mut Context, log: LogIndex) {
        for channel in self.channels.list_mut(log) {
            let (Some(search), Some(name)) = (&mut channel.search, channel.name) else { continue };
            let mut stored = Vec::new();
            for range in search.peer_query.get_difference(&search.announced).iter() {
                let messages = context.store.read_messages(
                    context.logs[log].id,
                    range.clone(),
                    MAX_ANNOUNCED_MESSAGES - stored.len(),
                );
                stored.extend(messages.iter().map(|message| message.id.sequence));
                let last = stored.get(MAX_ANNOUNCED_MESSAGES - 1);
                search.announced.insert(range.start..last.map_or(range.end, |last| last + 1));
                if last.is_some() {
                    break;
                }
            }
            if !stored.is_empty() {
                context
                    .send_record(channel.link, LogRecord::Have { log: name, sequences: stored.into_iter().collect() });
            }
        }
    }
}
