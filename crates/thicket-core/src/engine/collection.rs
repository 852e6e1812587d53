//! Merges the acknowledgements of a large room on their way to the order's origin.
//!
//! Every message climbs to the root of its origin's tree, so a server names that root as the *collector* of its
//! acknowledgement. The collector sends the order's origin one list of all that it has received in a period. Both steps are
//! messages of a log, so a cut, a restart or a lost disk only delays them. A collector may also die for good, so a server whose
//! root changes soon after its acknowledgement repeats it to the order's origin. `journal/acknowledgements.md` has the figures.

use std::collections::BTreeMap;

use super::Engine;
use super::acknowledgements::{MAX_LIST_LENGTH, put_acknowledgements};
use crate::message::{MessageId, ServerId};
use crate::storage::{AcknowledgementState, Order, Store, StoredAcknowledgement};
use crate::time::Instant;
use crate::wire::control::Root;

const COLLECTION_PERIOD_S: f64 = 30.0;
/// A collector that is still the root this long after an acknowledgement has left its server has passed it on.
const COLLECTOR_TIMEOUT_S: f64 = 900.0;
/// With fewer servers for each tree, a collector has too little to merge.
const MIN_SERVERS_PER_TREE: usize = 2;

pub(super) struct Collection {
    /// When to review the pending acknowledgements. [`Instant::NEVER`] if there are none.
    pub review_at: Instant,
    /// When each pending acknowledgement of this server was first known to have left it.
    forwarded_times: BTreeMap<MessageId, Instant>,
}

impl Collection {
    pub fn new(now: Instant) -> Self {
        Self { review_at: now.add_seconds(COLLECTION_PERIOD_S), forwarded_times: BTreeMap::new() }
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
        for (order, stored) in store.run_operation(|storage| storage.list_pending_acknowledgements()) {
            if !self.is_with_collector(store, &stored) {
                lists.entry(order).or_default().push(stored.entry);
                continue;
            }
            let since = self.collection.forwarded_times.get(&stored.carrier).copied().unwrap_or(now);
            if now.get_seconds_since(since) < COLLECTOR_TIMEOUT_S {
                is_waiting = true;
                forwarded_times.extend(self.is_forwarded(store, stored.carrier).then_some((stored.carrier, since)));
            } else {
                put_acknowledgements(store, order, stored.carrier, &[stored.entry], AcknowledgementState::Forwarded);
            }
        }
        for (order, entries) in lists {
            for list in entries.chunks(MAX_LIST_LENGTH) {
                let id = self.append_addressed_draft(
                    now,
                    store,
                    self.build_list_draft(order, list, false),
                    order,
                    order.get_origin(),
                );
                put_acknowledgements(store, order, id, list, AcknowledgementState::Forwarded);
            }
        }
        self.collection.forwarded_times = forwarded_times;
        if !is_waiting {
            self.collection.review_at = Instant::NEVER;
        }
    }

    /// Returns whether this server has sent `stored` to a collector that no other root has replaced.
    fn is_with_collector(&self, store: &mut Store, stored: &StoredAcknowledgement) -> bool {
        let carrier = Some(stored.carrier).filter(|id| id.log.origin == self.config.server);
        let collector = carrier.and_then(|id| store.read_message(id)?.addressing.recipients.first().copied());
        collector.is_some_and(|collector| self.find_own_root().is_none_or(|root| root.server == collector))
    }
}
