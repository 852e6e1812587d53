//! This server as an origin: it watches its holders, sends the requests, and applies their answers to the ledger.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::Action;
use super::attempts::{Attempts, Candidates, Plan, PlanContext, Step};
use super::ledger::{Holder, Ledger};
use super::pacing::Pacing;
use super::routes::{DurabilityView, Hop};
use super::tuning::*;
use crate::message::{LogId, Message, Neighbor, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::Store;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;
use crate::wire::durability::{Body, DiskToken, DurabilityRecord, Holding, Query, RequestId, Selection};

enum Subject {
    Query(Step, Selection),
    /// The holder, with its token and its count of restarts when the request was sent.
    Check(ServerId, DiskToken, u32),
}

struct Request {
    id: RequestId,
    hop: Hop,
    subject: Subject,
    /// After this, the request no longer keeps others from being sent. Its answer is still accepted.
    expires_at: Instant,
    is_expired: bool,
    /// The servers that may have restarted since, so that their acknowledgements need a check.
    suspects: BTreeSet<ServerId>,
}

/// Spaces the repetitions of something that keeps failing, so that it leaves an idle link silent.
#[derive(Clone, Copy, Default)]
struct Backoff {
    retry_at: Instant,
    delay_s: f64,
}

impl Backoff {
    fn postpone_retry(&mut self, now: Instant) {
        self.delay_s = (4.0 * self.delay_s).clamp(MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S);
        self.retry_at = now.add_seconds(self.delay_s);
    }

    fn expedite_retry(&mut self, now: Instant) {
        self.retry_at = self.retry_at.min(now.add_seconds(MIN_RETRY_DELAY_S));
    }
}

pub struct Origin {
    pub ledger: Ledger,
    attempts: Attempts,
    /// Oldest first.
    requests: VecDeque<Request>,
    next_number: u16,
    /// The number of requests in a row that have got no answer in time.
    timeout_count: u32,
    pub pacing: Pacing,
    repair_share: TokenBucket,
    /// For the exhausted messages, while there are any, and for the check of each holder.
    exhausted_backoff: Option<Backoff>,
    check_backoffs: BTreeMap<ServerId, Backoff>,
    reviewed_at: Instant,
    poll_at: Instant,
    /// The holders that are suspected only because of the last poll, with its time. They count as present until it is overdue.
    polled_holders: BTreeMap<ServerId, Instant>,
    /// From when the list of unreachable servers can be trusted.
    settled_at: Instant,
    /// What the last review saw.
    was_in_minority: bool,
    neighbor_servers: BTreeSet<ServerId>,
    unreachable_count: usize,
}

impl Origin {
    pub fn new(now: Instant, mut ledger: Ledger, first_number: u16) -> Self {
        // This disk may have been restored too, and then lacks the signs of a holder's restart.
        ledger.holders.values_mut().for_each(|holder| holder.restart_count = 1);
        Self {
            ledger,
            attempts: Attempts::default(),
            requests: VecDeque::new(),
            next_number: first_number,
            timeout_count: 0,
            pacing: Pacing::default(),
            repair_share: TokenBucket::default(),
            exhausted_backoff: None,
            check_backoffs: BTreeMap::new(),
            reviewed_at: now,
            poll_at: now.add_seconds(HOLDER_POLL_INTERVAL_S),
            polled_holders: BTreeMap::new(),
            settled_at: now.add_seconds(SETTLING_DELAY_S),
            was_in_minority: false,
            neighbor_servers: BTreeSet::new(),
            unreachable_count: 0,
        }
    }

    /// Records that `server` may have started again, perhaps on another disk. `run` is that of the start, if it is known.
    pub fn suspect_holder(&mut self, server: ServerId, run: Option<u32>) {
        self.requests.iter_mut().for_each(|request| _ = request.suspects.insert(server));
        if let Some(holder) = self.ledger.holders.get_mut(&server).filter(|holder| Some(holder.token.run) != run) {
            holder.restart_count = holder.restart_count.saturating_add(1);
            self.check_backoffs.remove(&server);
            self.polled_holders.remove(&server);
        }
    }

    /// Gives up the requests that went to `server`, whose earlier session has ended.
    pub fn start_session(&mut self, now: Instant, server: ServerId) {
        self.requests.iter_mut().for_each(|request| request.is_expired |= request.hop.server == server);
        self.suspect_holder(server, None);
        self.expedite_retries(now);
    }

    fn expedite_retries(&mut self, now: Instant) {
        let backoffs = self.exhausted_backoff.iter_mut().chain(self.check_backoffs.values_mut());
        backoffs.for_each(|backoff| backoff.expedite_retry(now));
    }

    /// Updates each holder's absence. A server that is not connected cannot tell a cut from the end of its holders.
    pub fn review_holders(&mut self, view: &DurabilityView, store: &mut Store, is_connected: bool) {
        let now = view.now;
        let elapsed_s = now.get_seconds_since(std::mem::replace(&mut self.reviewed_at, now));
        if !is_connected {
            self.settled_at = self.settled_at.max(now.add_seconds(RECONNECTION_DELAY_S));
        }
        self.ledger.update_roster(view.server_index_end, view.logs, store);
        let retired = self.ledger.holders.keys().filter(|&&server| view.logs.is_server_retired(server));
        Vec::from_iter(retired.copied())
            .into_iter()
            .for_each(|server| self.ledger.remove_holder(view.logs, store, server));
        // A poll would make an idle mailbox link transmit.
        if now >= self.poll_at && view.list_hops().iter().any(|hop| hop.deferral_s == 0.0) {
            self.poll_at = now.add_seconds(HOLDER_POLL_INTERVAL_S);
            let unfollowed = self.ledger.holders.iter().filter(|&(&server, _)| !view.logs.follows_origin(server));
            for (server, restart_count) in
                Vec::from_iter(unfollowed.map(|(&server, holder)| (server, holder.restart_count)))
            {
                self.suspect_holder(server, None);
                self.polled_holders.extend((restart_count == 0).then_some((server, now)));
            }
        }
        self.polled_holders.retain(|_, polled_at| now.get_seconds_since(*polled_at) < HOLDER_POLL_TIMEOUT_S);
        let mut has_changed = false;
        for (&server, holder) in &mut self.ledger.holders {
            let timeouts_s = [HOLDER_TIMEOUT_S, METERED_HOLDER_TIMEOUT_S, MINORITY_HOLDER_TIMEOUT_S];
            let count_timeouts = |absent_s: f64| timeouts_s.partition_point(|&timeout_s| timeout_s <= absent_s);
            let previous_s = holder.absent_s;
            let is_suspect = holder.restart_count > 0 && !self.polled_holders.contains_key(&server);
            if !is_connected || !view.is_reachable(server) || is_suspect {
                holder.absent_s = (previous_s + elapsed_s).min(MINORITY_HOLDER_TIMEOUT_S);
            } else if now >= self.settled_at {
                holder.absent_s = 0.0;
            }
            has_changed |= count_timeouts(previous_s) != count_timeouts(holder.absent_s);
            // The time adds up at a server that restarts often, with a write at each doubling.
            let get_magnitude = |absent_s: f64| (absent_s as u32 / 32).checked_ilog2();
            self.ledger.has_unsaved_holders |=
                has_changed || get_magnitude(previous_s) != get_magnitude(holder.absent_s);
        }
        if has_changed {
            self.ledger.load_dormant_logs(view.logs, store);
            self.ledger.update_all_unsent();
            self.expedite_retries(now);
        }
        if std::mem::replace(&mut self.was_in_minority, view.forest.is_in_minority()) && !self.was_in_minority {
            self.settled_at = self.settled_at.max(now.add_seconds(SETTLING_DELAY_S));
        }
        self.check_backoffs.retain(|server, _| self.ledger.holders.contains_key(server));
        self.ledger.remove_expired(view.config.server, view.logs);
        self.ledger.unload_safe_logs(view.config.server, view.logs);
    }

    /// Returns the selection whose messages `source` may report as missing for request `id`.
    pub fn find_offered(&self, source: Neighbor, id: RequestId) -> Option<&Selection> {
        match self.requests.iter().find(|request| (request.hop.neighbor, request.id) == (source, id))?.subject {
            Subject::Query(Step::Store, ref selection) => Some(selection),
            _ => None,
        }
    }

    /// Applies a `Report` or a `Verdict` for request `id`.
    pub fn handle_answer(
        &mut self,
        view: &DurabilityView,
        store: &mut Store,
        id: RequestId,
        body: Body,
        actions: &mut Vec<Action>,
    ) {
        let index = self.requests.iter().position(|request| request.id == id);
        let Some(Request { subject, is_expired, suspects, .. }) = index.and_then(|index| self.requests.remove(index))
        else {
            return;
        };
        self.timeout_count = self.timeout_count.saturating_sub(u32::from(!is_expired));
        match (subject, body) {
            (Subject::Query(_, selection), Body::Report(holdings)) => {
                let is_valid = |holding: &Holding| {
                    holding.server != view.config.server && !view.logs.is_server_retired(holding.server)
                };
                for holding in holdings.into_iter().filter(is_valid) {
                    let is_suspect = suspects.contains(&holding.server);
                    self.apply_holding(view.config.server, &selection, holding, is_suspect, actions);
                }
            }
            (Subject::Check(server, checked_token, restart_count), Body::Verdict { is_intact, token }) => {
                let holder =
                    self.ledger.holders.get_mut(&server).filter(|holder| holder.token.run == checked_token.run);
                let Some(holder) = holder else { return };
                self.check_backoffs.remove(&server);
                if !is_intact {
                    self.ledger.remove_holder(view.logs, store, server);
                } else if let Some(token) = holder.find_confirmed_token(checked_token, token) {
                    (holder.token, holder.restart_count) = (token, holder.restart_count.saturating_sub(restart_count));
                    self.end_absence(server);
                }
                self.expedite_retries(view.now);
            }
            _ => {}
        }
    }

    fn end_absence(&mut self, server: ServerId) {
        self.ledger.has_unsaved_holders = true;
        let holder = self.ledger.holders.get_mut(&server).filter(|holder| holder.restart_count == 0);
        if holder.is_some_and(|holder| std::mem::take(&mut holder.absent_s) >= HOLDER_TIMEOUT_S) {
            self.ledger.update_all_unsent();
        }
    }

    fn apply_holding(
        &mut self,
        origin: ServerId,
        selection: &Selection,
        holding: Holding,
        is_suspect: bool,
        actions: &mut Vec<Action>,
    ) {
        let Holding { server, token, indexes } = holding;
        let new_holder = Holder { token, restart_count: is_suspect.into(), absent_s: 0.0 };
        let holder = self.ledger.holders.entry(server).or_insert(new_holder);
        // One token has to stand for all of a holder's acknowledgements, so the earlier run's is checked first.
        if holder.token.run != token.run {
            if holder.restart_count == 0 {
                self.suspect_holder(server, None);
            }
            return self.attempts.restart_selection(selection, &self.ledger);
        }
        holder.token.count = holder.token.count.max(token.count);
        self.end_absence(server);
        for (incarnation, sequences) in selection.select_indexes(&indexes).0 {
            self.ledger.add_holding(server, incarnation, &sequences);
            actions.push(Action::MarkForwarded(LogId { origin, incarnation }, sequences));
        }
    }

    fn list_pending(&self) -> impl Iterator<Item = &Subject> {
        self.requests.iter().filter(|request| !request.is_expired).map(|request| &request.subject)
    }

    fn expire_requests(&mut self, now: Instant, hops: &[Hop]) {
        for request in self.requests.iter_mut().filter(|request| !request.is_expired) {
            let has_hop = hops.iter().any(|hop| hop.neighbor == request.hop.neighbor);
            request.is_expired = now >= request.expires_at || !has_hop;
            // Another route may reach the same server, which costs less than the next step.
            if let (false, Subject::Query(Step::Ask, selection)) = (has_hop, &request.subject) {
                self.attempts.restart_selection(selection, &self.ledger);
            }
            self.timeout_count = (self.timeout_count + u32::from(now >= request.expires_at)).min(MAX_TIMEOUT_DOUBLINGS);
        }
        let mut excess_count =
            self.requests.iter().filter(|request| request.is_expired).count().saturating_sub(MAX_EXPIRED_COUNT);
        self.requests.retain(|request| {
            let is_dropped = request.is_expired && excess_count > 0;
            excess_count -= usize::from(is_dropped);
            !is_dropped
        });
    }

    fn send_request(
        &mut self,
        view: &DurabilityView,
        hop: Hop,
        subject: Subject,
        body: Body,
        actions: &mut Vec<Action>,
    ) {
        let is_free = |slot: &u8| self.requests.iter().all(|request| request.is_expired || request.id.slot != *slot);
        let slot = (0..=u8::MAX).find(is_free).expect("MAX_PENDING_COUNT limits the pending requests");
        let (now, id) = (view.now, RequestId { origin: view.config.server, slot, number: self.next_number });
        self.next_number = id.number.wrapping_add(1);
        let record = DurabilityRecord { id, body };
        let mut timeout_s = REQUEST_TIMEOUT_S * f64::from(1 << self.timeout_count) + 2.0 * hop.deferral_s;
        let bit_count = ROUND_BITS.max(2.0 * record.encode().bit_count as f64);
        let bps = hop.mean_bps * if view.has_backlog { BACKLOG_RATE_FACTOR } else { 1.0 };
        let share =
            if view.get_idle_s() >= IDLE_DELAY_S && hop.is_unpaced() { IDLE_REPAIR_SHARE } else { REPAIR_SHARE };
        self.repair_share.spend_seconds(now, bit_count / (share * bps));
        match &subject {
            // The rest of a long history is no routine.
            Subject::Query(Step::Follow, selection)
                if (selection.count_messages() as usize) < MAX_QUERY_MESSAGES / 2
                    && bit_count < MAX_SELECTION_BITS as f64 =>
            {
                self.pacing.record_query(view, &hop, bps)
            }
            Subject::Query(Step::Store, _) => timeout_s += COPY_TIMEOUT_S,
            _ => {}
        }
        let (expires_at, suspects) = (now.add_seconds(timeout_s), BTreeSet::new());
        self.requests.push_back(Request { id, hop, subject, expires_at, is_expired: false, suspects });
        actions.push(Action::Send(hop.neighbor, record));
    }

    fn send_checks(&mut self, view: &DurabilityView, hops: &[Hop], actions: &mut Vec<Action>) {
        let suspects = self
            .ledger
            .holders
            .iter()
            .filter(|&(&server, holder)| holder.restart_count > 0 && view.is_reachable(server));
        let suspects = Vec::from_iter(suspects.map(|(&server, holder)| (server, holder.token, holder.restart_count)));
        let tree = view.config.federation.get_tree(view.config.server, 0);
        for (holder, token, restart_count) in suspects {
            let checks = self
                .list_pending()
                .filter_map(|subject| if let Subject::Check(server, ..) = subject { Some(*server) } else { None });
            let checks = Vec::from_iter(checks);
            let backoff = self.check_backoffs.entry(holder).or_default();
            if checks.len() < MAX_PENDING_COUNT
                && !checks.contains(&holder)
                && view.now >= backoff.retry_at
                && self.repair_share.get_deficit_s(view.now) <= REPAIR_BURST_S
                && let Some(hop) = view.find_hop_toward(hops, tree, holder)
            {
                backoff.postpone_retry(view.now);
                self.send_request(
                    view,
                    hop,
                    Subject::Check(holder, token, restart_count),
                    Body::Check { holder, token },
                    actions,
                );
            }
        }
    }

    /// Lists the unsent messages that are worth a query now.
    fn list_candidates(&self, view: &DurabilityView, hops: &[Hop]) -> Vec<Candidates> {
        let is_settled = view.now >= self.settled_at;
        let timeout_s = match hops.iter().all(|hop| hop.has_budget) {
            _ if !is_settled => f64::INFINITY,
            true => METERED_HOLDER_TIMEOUT_S,
            false => HOLDER_TIMEOUT_S,
        };
        let logs = self.ledger.logs.iter().filter(|(_, copies)| !copies.examined.is_empty());
        let build_candidates = |(&incarnation, _)| {
            let (mut sequences, unheld) = self.ledger.find_overdue(incarnation, timeout_s);
            if is_settled && view.forest.is_in_minority() {
                sequences = self.ledger.find_overdue(incarnation, MINORITY_HOLDER_TIMEOUT_S).0;
                sequences.union_with(&unheld);
            }
            // Replication brings a message to its first neighbour, unless this server has only children on nets.
            let log = view.logs.find_log(LogId { origin: view.config.server, incarnation });
            if let Some(log) = log.filter(|_| DurabilityView::has_link_or_uplink(hops)) {
                sequences.remove(view.logs[log].state.forwarded_end..OPEN_END);
            }
            for subject in self.list_pending() {
                let Subject::Query(_, selection) = subject else { continue };
                selection
                    .0
                    .iter()
                    .filter(|log| log.0 == incarnation)
                    .for_each(|(_, queried)| sequences.subtract(queried));
            }
            let overdue = if sequences.is_empty() {
                RangeSet::default()
            } else {
                self.ledger.find_overdue(incarnation, METERED_HOLDER_TIMEOUT_S).0
            };
            Candidates { incarnation, sequences, overdue }
        };
        logs.map(build_candidates).filter(|candidates| !candidates.sequences.is_empty()).collect()
    }

    /// Starts the steps again for the messages whose steps have all failed, sooner if there may be a new way.
    fn retry_exhausted(&mut self, view: &DurabilityView, hops: &[Hop]) {
        let neighbor_servers = BTreeSet::from_iter(hops.iter().map(|hop| hop.server));
        if !neighbor_servers.is_subset(&self.neighbor_servers)
            || view.unreachable_servers.len() < self.unreachable_count
        {
            self.expedite_retries(view.now);
        }
        (self.neighbor_servers, self.unreachable_count) = (neighbor_servers, view.unreachable_servers.len());
        if self.attempts.has_exhausted_messages() {
            let backoff = self.exhausted_backoff.get_or_insert(Backoff { retry_at: Instant::NEVER, delay_s: 0.0 });
            if backoff.retry_at == Instant::NEVER {
                backoff.postpone_retry(view.now);
            } else if view.now >= backoff.retry_at {
                backoff.retry_at = Instant::NEVER;
                self.attempts.restart_exhausted(&mut self.ledger);
            }
        }
    }

    /// Sends the requests that are due. `list_recipients` returns the other servers at which a message is due.
    pub fn send_requests(
        &mut self,
        view: &DurabilityView,
        store: &mut Store,
        list_recipients: &mut dyn FnMut(&Message) -> BTreeSet<ServerId>,
        actions: &mut Vec<Action>,
    ) {
        self.ledger.examine_messages(view.config.server, store, list_recipients);
        self.attempts.remove_safe(&self.ledger);
        if self.ledger.count_unsent() == 0 && self.ledger.holders.values().all(|holder| holder.restart_count == 0) {
            self.exhausted_backoff = None;
            return;
        }
        let mut hops = view.list_hops();
        hops.retain(|hop| !matches!(hop.neighbor, Neighbor::Link(link) if view.links.is_allowance_spent(link)));
        self.expire_requests(view.now, &hops);
        self.retry_exhausted(view, &hops);
        self.send_checks(view, &hops, actions);
        for step in [Step::Follow, Step::Ask, Step::Store] {
            let pending_count = self
                .list_pending()
                .filter(|subject| matches!(subject, Subject::Query(other, _) if *other == step))
                .count();
            let is_due = !hops.is_empty()
                && pending_count < if step == Step::Store { 1 } else { MAX_PENDING_COUNT }
                && self.repair_share.get_deficit_s(view.now) <= REPAIR_BURST_S
                && (step != Step::Follow || self.pacing.may_follow_old_messages(view));
            if !is_due {
                continue;
            }
            let mut candidates = self.list_candidates(view, &hops);
            for log in
                candidates.iter_mut().filter(|_| step == Step::Follow && !self.pacing.may_follow_new_messages(view))
            {
                let mut older = self.ledger.logs[&log.incarnation].find_acknowledged(&log.sequences);
                older.union_with(&self.attempts.find_followed(log.incarnation, &log.sequences));
                log.sequences = older;
            }
            let context =
                &mut PlanContext { view, ledger: &self.ledger, hops: &hops, candidates: &candidates, list_recipients };
            if let Some(Plan { hop, route, selection }) = self.attempts.plan_query(context, store, step) {
                let body = Body::Query(Query { route, selection: selection.clone(), holdings: Vec::new() });
                self.send_request(view, hop, Subject::Query(step, selection), body, actions);
            }
        }
    }
}
