//! Merges the acknowledgements of a large room on their way to the order's origin.
//!
//! Every message climbs to the root of its origin's tree, so a server names that root as the *collector* of its
//! acknowledgement. The collector sends the order's origin one list of all that it has received in a period. Both steps are
//! messages of a log, so a cut, a restart or a lost disk only delays them. A collector may also die for good, so a server whose
//! root changes soon after its acknowledgement repeats it to the order's origin. It repeats older ones slowly, once their
//! collector stays unreachable. `journal/acknowledgements.md` has the figures.

use std::collections::{BTreeMap, BTreeSet};

use super::Engine;
use super::acknowledgements::{MAX_LIST_LENGTH, put_acknowledgements};
use crate::message::{Acknowledgement, MessageId, ServerId};
use crate::storage::{AcknowledgementState, Order, Store, StoredAcknowledgement};
use crate::time::Instant;
use crate::wire::control::Root;

const COLLECTION_PERIOD_S: f64 = 30.0;
/// A collector that is still the root this long after an acknowledgement has left its server has probably passed it on.
const COLLECTOR_TIMEOUT_S: f64 = 900.0;
/// With fewer servers for each tree, a collector has too little to merge.
const MIN_SERVERS_PER_TREE: usize = 2;

pub(super) struct Collection {
    /// When to review the pending acknowledgements. [`Instant::NEVER`] if there are none.
    pub review_at: Instant,
    /// When each pending acknowledgement of this server was first known to have left it.
    forwarded_times: BTreeMap<MessageId, Instant>,
    next_repeat_at: Instant,
    /// When each unreachable or retired server counts as dead. [`Instant::NEVER`] once it does.
    absence_deadlines: BTreeMap<ServerId, Instant>,
    /// The delegated acknowledgements to repeat, each with its dead collector, oldest first.
    repeats: Vec<(ServerId, Order, Acknowledgement)>,
}

impl Collection {
    pub fn new(now: Instant) -> Self {
        let review_at = now.add_seconds(COLLECTION_PERIOD_S);
        let (forwarded_times, absence_deadlines, repeats) = Default::default();
        Self { review_at, forwarded_times, next_repeat_at: review_at, absence_deadlines, repeats }
    }
}

impl Engine {
    fn find_own_root(&self) -> Option<Root> {
        self.forest.get_root(self.logs[self.logs.get_current()].get_tree(&self.config.federation, 0))
    }

    /// Returns `None` if the acknowledgement is to go directly. A collector can neither read that of a private
    /// room, nor vouch for that of a signed one.
    pub(super) fn choose_collector(&self, order: Order) -> Option<ServerId> {
        let min_server_count = MIN_SERVERS_PER_TREE * self.config.federation.tree_count;
        let root = self.find_own_root().filter(|root| root.has_majority && root.uplink.is_none())?;
        let is_merged = ![order.get_origin(), root.server].contains(&self.config.server)
            && !self.directory.is_private(order.room)
            && !self.directory.is_signed(order.room)
            && self.directory.count_room_servers(order.room) >= min_server_count;
        is_merged.then_some(root.server)
    }

    /// Returns the state of a new acknowledgement of `order` that is addressed to `recipient`.
    pub(super) fn find_initial_state(
        &mut self,
        now: Instant,
        order: Order,
        recipient: ServerId,
    ) -> AcknowledgementState {
        if recipient == order.get_origin() {
            return AcknowledgementState::Forwarded;
        }
        self.collection.review_at = self.collection.review_at.min(now.add_seconds(COLLECTION_PERIOD_S));
        AcknowledgementState::Pending
    }

    /// Sends each order's origin the pending acknowledgements that no other collector is responsible for.
    pub(super) fn review_collection(&mut self, now: Instant, store: &mut Store) {
        if now < self.collection.review_at {
            return;
        }
        self.collection.review_at = now.add_seconds(COLLECTION_PERIOD_S);
        // The lists that this server sent before it lost its disk may be on their way back.
        if self.is_recovering_disk() {
            return;
        }
        let (mut lists, mut forwarded_times) = (BTreeMap::<Order, Vec<_>>::new(), BTreeMap::new());
        let mut is_waiting = false;
        for (order, stored) in
            store.run_operation(|storage| storage.list_acknowledgements_by_state(AcknowledgementState::Pending))
        {
            if !self.is_with_collector(store, &stored) {
                lists.entry(order).or_default().push(stored.entry);
                continue;
            }
            let since = self.collection.forwarded_times.get(&stored.carrier).copied().unwrap_or(now);
            if now.get_seconds_since(since) < COLLECTOR_TIMEOUT_S {
                is_waiting = true;
                forwarded_times.extend(self.is_forwarded(store, stored.carrier).then_some((stored.carrier, since)));
            } else {
                put_acknowledgements(store, order, stored.carrier, &[stored.entry], AcknowledgementState::Delegated);
            }
        }
        for (order, entries) in lists {
            for list in entries.chunks(MAX_LIST_LENGTH) {
                self.send_list(now, store, order, list);
            }
        }
        self.collection.forwarded_times = forwarded_times;
        if !is_waiting {
            self.collection.review_at = Instant::NEVER;
        }
    }

    /// Sends at most one acknowledgement for each period that a dead collector may not have passed on.
    pub(super) fn repeat_delegated_acknowledgement(&mut self, now: Instant, store: &mut Store) {
        if now < self.collection.next_repeat_at {
            return;
        }
        self.collection.next_repeat_at = now.add_seconds(COLLECTION_PERIOD_S);
        let dead_servers = self.take_new_dead_servers(now);
        if !dead_servers.is_empty() {
            let state = AcknowledgementState::Delegated;
            for (order, stored) in store.run_operation(|storage| storage.list_acknowledgements_by_state(state)) {
                let is_dead =
                    |collector: &ServerId| dead_servers.contains(collector) && *collector != order.get_origin();
                let collector = self.find_collector(store, &stored).filter(is_dead);
                self.collection.repeats.extend(collector.map(|collector| (collector, order, stored.entry)));
            }
            self.collection.repeats.sort_by_key(|(.., entry)| entry.sent_minute);
        }
        self.collection.repeats.retain(|(collector, ..)| self.collection.absence_deadlines.contains_key(collector));
        if let Some((_, order, entry)) = self.collection.repeats.pop() {
            self.send_list(now, store, order, &[entry]);
        }
    }

    /// Returns the servers that have now been unreachable or retired for [`COLLECTOR_TIMEOUT_S`], once for each absence.
    fn take_new_dead_servers(&mut self, now: Instant) -> BTreeSet<ServerId> {
        let previous_deadlines = std::mem::take(&mut self.collection.absence_deadlines);
        if self.forest.is_in_minority() || self.is_recovering_disk() {
            return BTreeSet::new();
        }
        let mut dead_servers = BTreeSet::new();
        for server in self.reachability.list_unreachable_servers().into_iter().chain(self.logs.list_retired_servers()) {
            let mut deadline = previous_deadlines.get(&server).copied().unwrap_or(now.add_seconds(COLLECTOR_TIMEOUT_S));
            if deadline <= now {
                dead_servers.insert(server);
                deadline = Instant::NEVER;
            }
            self.collection.absence_deadlines.insert(server, deadline);
        }
        dead_servers
    }

    fn send_list(&mut self, now: Instant, store: &mut Store, order: Order, entries: &[Acknowledgement]) {
        let draft = self.build_list_draft(order, entries, false);
        let id = self.append_addressed_draft(now, store, draft, order, order.get_origin());
        put_acknowledgements(store, order, id, entries, AcknowledgementState::Forwarded);
    }

    /// Returns the server to which this one has sent its own acknowledgement `stored`.
    fn find_collector(&self, store: &mut Store, stored: &StoredAcknowledgement) -> Option<ServerId> {
        let carrier = Some(stored.carrier).filter(|id| id.log.origin == self.config.server)?;
        store.read_message(carrier)?.addressing.recipients.first().copied()
    }

    /// Returns whether this server has sent `stored` to a collector that no other root has replaced.
    fn is_with_collector(&self, store: &mut Store, stored: &StoredAcknowledgement) -> bool {
        let collector = self.find_collector(store, stored);
        collector.is_some_and(|collector| self.find_own_root().is_none_or(|root| root.server == collector))
    }
}
