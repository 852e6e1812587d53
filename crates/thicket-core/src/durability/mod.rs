//! Learns, from their acknowledgements, which servers have stored this server's messages, and makes the copies that are missing.
//!
//! A message is *safe* while two other servers that have acknowledged it, its *holders*, are present.
//! Closing the origin then loses nothing, even if one more server is destroyed. Nothing here is inferred from the trees, from coverage or
//! from silence: a server acknowledges only what it has just read from its disk.
//!
//! The origin sends a query with exact sequence numbers to a neighbour. Each server on the way adds what it holds and passes the query
//! on, until every message has two holders. The answer returns along the same path.

mod attempts;
mod disk_history;
mod ledger;
mod origin;
mod pacing;
mod relay;
mod routes;
mod tuning;

use std::collections::BTreeSet;

use disk_history::{DiskHistory, get_run};
use ledger::Ledger;
use origin::Origin;
use relay::Relay;
pub use routes::DurabilityView;

use crate::config::Config;
use crate::log::{LogIndex, Logs};
use crate::message::{LogId, Message, MessageId, MessageKind, Neighbor, NetId, ServerId};
use crate::range_set::RangeSet;
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::time::Instant;
use crate::wire::durability::{Body, DurabilityRecord};

/// The caller carries out the actions in order.
pub enum Action {
    Send(Neighbor, DurabilityRecord),
    /// Sends these stored messages to the neighbour, with the priority of catch-up.
    Copy(Neighbor, LogId, RangeSet),
    /// Another server has stored these messages of this one.
    MarkForwarded(LogId, RangeSet),
}

/// Returns the values that are in at least one of `sets`, and those that are in at least two.
fn count_twice<'a>(sets: impl IntoIterator<Item = &'a RangeSet>) -> (RangeSet, RangeSet) {
    let (mut once, mut twice) = (RangeSet::default(), RangeSet::default());
    for set in sets {
        twice.union_with(&once.get_intersection(set));
        once.union_with(set);
    }
    (once, twice)
}

pub struct Durability {
    server: ServerId,
    /// A server without any other has nowhere to keep copies.
    is_standalone: bool,
    origin: Origin,
    relay: Relay,
    /// The nets whose new parent has sent nothing yet.
    joining_nets: BTreeSet<NetId>,
}

impl Durability {
    pub fn load(
        now: Instant,
        config: &Config,
        stored: &StoredState,
        logs: &Logs,
        store: &mut Store,
    ) -> Result<Self, StorageError> {
        let incarnation = logs[logs.get_current()].id.incarnation;
        let mut history = DiskHistory::load(stored, incarnation)?;
        if stored.list_keys().any(|key| key == StateKey::Repair) {
            history.revoke_tokens(store);
        }
        stored.list_keys().filter(|key| key.is_obsolete()).for_each(|key| store.delete_value(key));
        let (ledger, is_standalone) = (Ledger::load(config, stored, logs, store)?, config.is_standalone());
        // An answer to a request of the previous run must not match one of this run.
        let origin = Origin::new(now, ledger, (incarnation >> 16) as u16);
        Ok(Self {
            server: config.server,
            is_standalone,
            origin,
            relay: Relay::new(history),
            joining_nets: BTreeSet::new(),
        })
    }

    /// Returns what [`Self::count_unsent`] would after a start. It writes nothing.
    pub fn count_stored_unsent(
        config: &Config,
        stored: &StoredState,
        logs: &Logs,
        store: &mut Store,
    ) -> Result<u64, StorageError> {
        Ok(Ledger::load(config, stored, logs, store)?.count_unsent())
    }

    /// Writes the changed state into the open transaction.
    pub fn save_state(&mut self, store: &mut Store) {
        self.origin.ledger.save_changes(store);
    }

    /// Counts this server's messages that are not safe.
    pub fn count_unsent(&self) -> u64 {
        self.origin.ledger.count_unsent()
    }

    /// Returns those of `sequences` of this server's log with `incarnation` that any other server has acknowledged.
    pub fn find_acknowledged(&self, incarnation: u32, sequences: &RangeSet) -> RangeSet {
        self.origin.ledger.logs.get(&incarnation).map(|copies| copies.find_acknowledged(sequences)).unwrap_or_default()
    }

    /// Like [`Self::find_acknowledged`], for the acknowledgements of `server` alone.
    pub fn find_held(&self, server: ServerId, incarnation: u32, sequences: &RangeSet) -> RangeSet {
        self.origin.ledger.logs.get(&incarnation).map(|copies| copies.find_held(server, sequences)).unwrap_or_default()
    }

    /// Call it for each newly stored message.
    pub fn record_message(&mut self, now: Instant, logs: &Logs, store: &mut Store, log: LogIndex, message: &Message) {
        let LogId { origin, incarnation } = message.id.log;
        self.origin.pacing.record_message(now, origin == self.server);
        if origin == self.server && !self.is_standalone {
            self.origin.ledger.add_message(logs, store, log, message);
        } else if message.id.sequence == 0 {
            self.origin.suspect_holder(origin, Some(get_run(incarnation)));
        } else if message.kind == MessageKind::DISK_LOSS {
            self.origin.suspect_holder(origin, None);
        }
    }

    /// Returns how soon [`Self::review_copies`] should follow the arrival of message `id`, if a query waits here for copies of its origin.
    pub fn find_review_delay_s(&self, id: MessageId) -> Option<f64> {
        self.relay.find_awaited_copy(id).map(|is_last| if is_last { 0.0 } else { tuning::COPY_REVIEW_DELAY_S })
    }

    /// Returns whether this server has asked `neighbor` for a second copy of the message `id`.
    pub fn is_copy_requested(&self, neighbor: Neighbor, id: MessageId) -> bool {
        self.relay.is_copy_requested(neighbor, id)
    }

    /// Call it for each new session with `server`, on a link or a net.
    pub fn start_session(&mut self, now: Instant, server: ServerId) {
        self.origin.start_session(now, server);
    }

    pub fn record_parent_change(&mut self, net: NetId) {
        self.joining_nets.insert(net);
    }

    /// The session with a `parent` starts with its first data, since a station can ask for ever to join one that does not hear it.
    pub fn record_parent_data(&mut self, now: Instant, net: NetId, parent: ServerId) {
        if self.joining_nets.remove(&net) {
            self.start_session(now, parent);
        }
    }

    /// Call it when stored messages have turned out to be damaged.
    pub fn record_damage(&mut self, store: &mut Store) {
        self.relay.history.revoke_tokens(store);
    }

    /// `list_recipients` returns the other servers at which a message of this server is due.
    pub fn handle_record(
        &mut self,
        view: &DurabilityView,
        store: &mut Store,
        source: Neighbor,
        record: DurabilityRecord,
        list_recipients: &mut dyn FnMut(&Message) -> BTreeSet<ServerId>,
    ) -> Vec<Action> {
        let mut actions = Vec::new();
        match record.body {
            _ if record.id.origin != self.server => self.relay.handle_record(view, store, source, record, &mut actions),
            Body::Query(_) | Body::Check { .. } => {}
            Body::Missing(indexes) => {
                let offered = self.origin.find_offered(source, record.id);
                let missing = offered.map(|selection| selection.select_indexes(&indexes)).unwrap_or_default();
                self.relay.enqueue_copies(source, self.server, &missing);
            }
            body @ (Body::Report(_) | Body::Verdict { .. }) => {
                self.origin.handle_answer(view, store, record.id, body, &mut actions);
                self.origin.send_requests(view, store, list_recipients, &mut actions);
            }
        }
        self.relay.release_copies(view, store, &mut actions);
        actions
    }

    /// Call it periodically.
    pub fn review_copies(
        &mut self,
        view: &DurabilityView,
        store: &mut Store,
        is_connected: bool,
        list_recipients: &mut dyn FnMut(&Message) -> BTreeSet<ServerId>,
    ) -> Vec<Action> {
        let mut actions = Vec::new();
        self.origin.review_holders(view, store, is_connected);
        self.origin.send_requests(view, store, list_recipients, &mut actions);
        self.relay.review_requests(view, store, &mut actions);
        self.relay.release_copies(view, store, &mut actions);
        actions
    }
}
