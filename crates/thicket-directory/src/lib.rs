//! Rooms, their members and their keys. `docs/protocol/rooms.md` describes the design.
//!
//! A room's state is a set of marks (`marks`, `state`) that its servers exchange in records (`record`). An open room's
//! records go to every server. A private room's go to its servers only, encrypted like its text (`keys`). In a
//! signed room both also carry their origin's signature (`signatures`, `authority`, `certificates`). `history` decides what a
//! server that enters a private room is sent.
//!
//! The layers below know nothing of this. A message of a small room names its recipients, so no relay has state for that
//! room. For a large room, the directory has its server *subscribe*, and the trees then filter by the room's ID.
//!
//! `Directory` is the only reconciler. Its inputs are requests (`changes`, `commit`), released messages (`receiving`)
//! and the roster. After each it derives what else has to follow (`reconciliation`), and queues `Action`s.
//! Its files form layers, which `tests/imports.rs` of `thicket-core` lists and checks.

mod accounts;
mod action;
mod authority;
mod authorship;
mod certificates;
mod changes;
mod commit;
mod comparison;
mod confirmations;
mod decryption;
mod direct;
mod enclosures;
mod entries;
mod forms;
mod frontier;
mod grants;
mod held;
mod history;
mod keys;
mod legacy;
mod local_state;
mod marks;
mod member;
mod member_coding;
mod member_starts;
mod names;
mod obstacle;
mod pending;
mod persistence;
mod public_records;
mod queries;
mod receiving;
mod reconciliation;
mod record;
mod recovery;
mod relations;
mod replaced_keys;
mod revocations;
mod room;
mod sending;
mod signatures;
mod signed_relations;
mod spans;
mod splitting;
mod state;
mod subscriptions;
mod table;
mod tasks;
#[cfg(test)]
mod tests;
mod timeline;
mod timers;
mod upgrade;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

pub use action::{Action, Outgoing};
pub use changes::Plan;
pub use changes::{AccountChange, Change, RoomError, RoomOptions};
pub use member::{Membership, Role};
pub use names::{
    MAX_NAME_BYTES, NameError, are_confusable, fold_room_name, get_user_skeleton, list_skeletons, normalize_room_name,
    normalize_user_name,
};
pub use persistence::{carry_over_entries, load_room_table};
use rand::RngExt;
use rand_chacha::ChaCha12Rng;
pub use room::{MemberStatus, Room};
pub use table::RoomTable;

use thicket_base::config::Key;
pub use thicket_base::config::{Access, Description, RoomSeed, Roster, RosterServer, UserId};
use thicket_base::federation::Federation;
use thicket_base::message::{LogId, MessageId, RoomId, ServerId};
use thicket_base::storage::Store;
pub use thicket_base::storage::{ACCOUNT_ID_BITS, Account, AccountId};
use thicket_base::time::Instant;

pub struct Directory {
    server: ServerId,
    federation: Arc<Federation>,
    roster: Arc<Roster>,
    accepts_any_user: bool,
    history_limit: usize,
    private_keys: Vec<Key>,
    pairwise_keys: keys::PairwiseKeys,
    rng: ChaCha12Rng,
    table: RoomTable,
    /// Whether the table is known or declared to be current although the disk is not.
    is_carried_over: bool,
    /// The rooms with deferred work, each with its deadline.
    deadlines: BTreeSet<(Instant, RoomId)>,
    /// When to check whether each open room that was joined has its history, in ascending order.
    history_checks: VecDeque<(Instant, RoomId)>,
    /// When to compare each state with the next server's, in ascending order.
    comparisons: VecDeque<(Instant, RoomId, record::StateDigest)>,
    /// The stored messages that this server cannot use yet, by [`obstacle::Obstacle::get_hint`].
    pending_messages: BTreeMap<(u8, MessageId), pending::PendingMessage>,
    /// The pending records that have an exit.
    unauthorized_exits: BTreeMap<(RoomId, MessageId), authority::UnauthorizedExit>,
    /// Set from a disk loss until the server has caught up: the logs to which it has appended meanwhile.
    refill_logs: Option<BTreeSet<LogId>>,
    sent_confirmations: BTreeMap<RoomId, confirmations::SentConfirmations>,
    /// The messages that this server has shown in each invite-only room, those that have expired included.
    shown_frontiers: BTreeMap<RoomId, frontier::Frontier>,
    entitlements: BTreeMap<entries::EntitlementKey, history::Entitlement>,
    /// The earliest time for each queued query.
    query_times: BTreeMap<RoomId, Instant>,
    /// For each room, the timeout of its requests, and the messages in them.
    requests: BTreeMap<RoomId, (Instant, BTreeSet<MessageId>)>,
    held_messages: pending::HeldMessages,
    member_starts: member_starts::MemberStarts,
    /// The rooms for which [`Room::has_unserved_members`] holds.
    unserved_rooms: BTreeSet<RoomId>,
    /// The hints whose pending messages may have become usable.
    stale_hints: BTreeSet<u8>,
    key_request_at: Instant,
    /// For a local author in a private room, a hash of the servers that the current log has told the author's name.
    introduced_authors: BTreeMap<(RoomId, Arc<str>), u64>,
    actions: VecDeque<Action>,
}

impl Directory {
    pub fn get_table(&self) -> &RoomTable {
        &self.table
    }

    pub fn get_roster(&self) -> &Roster {
        &self.roster
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Returns a copy to edit and pass to [`Self::save_room`].
    fn copy_room(&self, id: RoomId) -> Room {
        self.table.get_room(id).map_or_else(|| Room::new(id), |room| Room::clone(room))
    }

    fn get_local_user(&self, name: &Arc<str>) -> UserId {
        UserId { server: self.server, name: name.clone() }
    }

    fn find_account(&self, store: &mut Store, name: &str) -> Option<Account> {
        let shared = self.accepts_any_user.then_some(Account {
            id: AccountId::SHARED,
            is_disabled: false,
            is_reclaiming: false,
            is_new: false,
        });
        store.run_operation(|storage| storage.find_account(name)).or(shared)
    }

    /// Returns a tag that differs from those of the marks which this server lacks.
    fn draw_tag(&mut self) -> u64 {
        self.rng.random_range(0..1 << 21)
    }

    /// Returns whether to call [`Self::finish_recovery`] once the server has its own records.
    pub fn is_recovering(&self) -> bool {
        self.is_carried_over || self.table.are_private_rooms_closed
    }

    /// Returns whether `room` may still lack an exit that the server knew of.
    fn is_recovering_room(&self, room: &Room) -> bool {
        self.is_recovering() || self.table.is_closed(room)
    }
}
