//! Decides when a search is exhausted, which means that no reachable server holds a missing message.
//!
//! A message can wait for a slow link for any length of time, so no timeout shows that it is lost. Instead each node
//! merges the answers of the links on which it seeks, and reports the result to the peers whose `Query` it serves.

use super::Replicator;
use super::recovery::LogSearch;
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::range_set::RangeSet;
use crate::time::Instant;
use crate::wire::control::{LogRecord, SearchOutcome};

/// A node keeps its previous result while it awaits answers for at most this long. Otherwise each move in a large tree
/// would interrupt the wait for a gap.
const ANSWER_TIMEOUT_S: f64 = 300.0;

#[derive(Clone, Copy, Default)]
struct SearchResult {
    /// `None` until the first answers or their timeout.
    outcome: Option<SearchOutcome>,
    waiting_since: Option<Instant>,
}

impl SearchResult {
    /// `answers` is `None` while one is awaited.
    fn record_answers(&mut self, now: Instant, answers: Option<SearchOutcome>) {
        if answers.is_some() {
            *self = Self { outcome: answers, waiting_since: None };
        } else if now.get_seconds_since(*self.waiting_since.get_or_insert(now)) >= ANSWER_TIMEOUT_S {
            self.outcome = Some(SearchOutcome::Incomplete);
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Exhaustion {
    /// Among the servers that this node supplies, directly or not.
    downstream: SearchResult,
    /// Among all reachable servers.
    overall: SearchResult,
}

impl Replicator {
    /// Merges the answers of `requesters`, which are asked for the missing messages, and of `suppliers`, for `known_needs`.
    pub(super) fn update_exhaustion(
        &self,
        context: &Context,
        log: LogIndex,
        search: &mut LogSearch,
        suppliers: &[LinkId],
        requesters: &[LinkId],
        known_needs: &RangeSet,
    ) {
        let mut unlocated = search.missing.clone();
        if context.logs[log].id.origin == context.config.server {
            let searches = self.list_responsive_channels(context, log).flat_map(|channel| &channel.search);
            searches.for_each(|search| unlocated.subtract(&search.offered));
            search.offered_to_origin = search.missing.get_difference(&unlocated);
        }
        // A root's open search for an absent origin leads to no gap, so it needs no result.
        let needs_result = !search.scope.is_empty() && (!search.scope.is_open() || context.logs.is_retired(log));
        let Exhaustion { downstream, overall } = &mut search.exhaustion;
        if needs_result {
            let answers = self.merge_answers(context, log, requesters, &unlocated);
            let is_incomplete = answers == Some(SearchOutcome::Exhausted)
                && !unlocated.is_empty()
                && self.has_unattached_neighbor(context, context.get_tree(log, 0));
            downstream.record_answers(context.now, answers.filter(|_| !is_incomplete));
        } else {
            *downstream = SearchResult::default();
        }
        if suppliers.is_empty() && !known_needs.is_empty() {
            *overall = *downstream;
        } else {
            overall.record_answers(context.now, self.merge_answers(context, log, suppliers, known_needs));
        }
    }

    /// Returns whether a neighbour that may hold messages is still connecting, or has not yet joined `tree`.
    fn has_unattached_neighbor(&self, context: &Context, tree: usize) -> bool {
        context.links.get_active().iter().any(|&link| {
            context.links[link].awaits_first_session(context.now)
                || context.links.is_responsive(link)
                    && context.links[link].incompatibility.is_none()
                    && !context.forest.shares_tree(tree, link)
                    && !self.is_reconnecting(context, link)
        })
    }

    /// Nothing waits for a peer that has just lost a session. It may lose each one before it can answer.
    fn is_reconnecting(&self, context: &Context, link: LinkId) -> bool {
        let peer = self.peers.0[link.0].as_ref().filter(|_| context.forest.has_neighbor(link));
        context.links[link].counters.established_sessions > 1
            && peer.is_none_or(|peer| context.now.get_seconds_since(peer.started_at) < ANSWER_TIMEOUT_S)
    }

    /// Returns the outcome for the missing messages of `logs`, apart from those of [`Self::find_offered`]. Their origin
    /// must be this server or a retired one.
    pub fn get_search_outcome(&self, logs: impl Iterator<Item = LogIndex>) -> SearchOutcome {
        let outcomes = logs.filter_map(|log| self.searches.get(&log)).map(|search| search.exhaustion.overall.outcome);
        outcomes.map(|outcome| outcome.unwrap_or(SearchOutcome::Incomplete)).min().unwrap_or(SearchOutcome::Exhausted)
    }

    /// Returns the missing messages of this server's `log` that its neighbours hold.
    pub fn find_offered(&self, log: LogIndex) -> RangeSet {
        self.searches.get(&log).map(|search| search.offered_to_origin.clone()).unwrap_or_default()
    }

    /// Returns whether a server behind `links` holds any of `missing`, or `None` while an answer is awaited.
    fn merge_answers(
        &self,
        context: &Context,
        log: LogIndex,
        links: &[LinkId],
        missing: &RangeSet,
    ) -> Option<SearchOutcome> {
        let (mut outcome, mut is_waiting) = (SearchOutcome::Exhausted, false);
        let channels = self.list_responsive_channels(context, log).filter(|channel| links.contains(&channel.link));
        for channel in channels.take_while(|_| !missing.is_empty()) {
            let Some(search) = &channel.search else { continue };
            if !search.offered.get_intersection(missing).is_empty() {
                return Some(SearchOutcome::Located);
            }
            match search.received_outcome {
                Some(received) => outcome = outcome.min(received),
                None => is_waiting |= !self.is_reconnecting(context, channel.link),
            }
        }
        (outcome != SearchOutcome::Exhausted || !is_waiting).then_some(outcome)
    }

    /// Sends each peer that seeks messages of `log` the result on which it depends, if that has changed.
    pub(super) fn report_exhaustion(
        &mut self,
        context: &mut Context,
        log: LogIndex,
        suppliers: &[LinkId],
        exhaustion: Exhaustion,
    ) {
        let requester_result = exhaustion.overall.outcome.filter(|_| context.logs.is_retired(log));
        for channel in self.channels.list_mut(log) {
            let result =
                if suppliers.contains(&channel.link) { exhaustion.downstream.outcome } else { requester_result };
            if let (Some(search), Some(name), Some(outcome)) = (&mut channel.search, channel.name, result)
                && search.sent_outcome != result
                && !search.peer_query.is_empty()
                && search.announced.is_superset(&search.peer_query)
            {
                search.sent_outcome = result;
                context.send_record(channel.link, LogRecord::QueryResult { log: name, outcome });
            }
        }
    }
}
