//! What a server stores about a room besides the replicated state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::frontier::Frontier;
use super::record::{Certificate, ChangeFingerprint, LogTag, RevocationNotice, WithdrawalIds};
use super::state::RoomState;
use super::{Role, UserId};
use thicket_base::message::{LogId, MessageId, ServerId};

/// How a server gets the messages that name the room instead of their recipients.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Subscription {
    /// The origins whose earlier messages have been requested.
    pub backfilled_origins: Vec<ServerId>,
}

/// The limit of a fetch of a room's earlier messages.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Truncation {
    /// The number of sequence numbers that were examined in each log.
    pub depth: u32,
    /// This server's current log at the time, which has the record of the join.
    pub own_log: LogId,
}

/// What a server records about a room for itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LocalState {
    /// The part of the room's state that this server has produced by itself and not yet sent.
    pub unsent: RoomState,
    /// The servers that this one has sent the room's whole state. It passes on what other servers send without them.
    pub sponsored_servers: BTreeSet<ServerId>,
    /// The servers that are to be sent the room's whole state.
    pub outdated_servers: BTreeSet<ServerId>,
    /// The servers that are to be sent their own users' leaves before this one's next message. After a disk loss, that
    /// message may reach them before their own records do.
    pub leave_recipients: BTreeSet<ServerId>,
    pub subscription: Option<Subscription>,
    /// Whether origins have relied on a subscription that this server lacked, as after a disk loss. Every origin's earlier
    /// messages are then requested. It outlasts a subscription that ends during a refill, since the records that justify one return in any order.
    pub has_skipped_messages: bool,
    /// Whether the room may have messages of wire version 6, which name no recipients.
    pub has_legacy_messages: bool,
    /// Whether this server has fetched the room's earlier messages since it joined.
    pub has_history: bool,
    /// Set if that fetch left out older messages.
    pub truncation: Option<Truncation>,
    /// Whether each new state is compared with the next server's, and whether the present one has yet to be.
    pub is_compared: bool,
    pub is_comparison_due: bool,
}

/// What this server has yet to send another server of a private room.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Task {
    /// Its own messages from this rank on that an invitation has made due there.
    pub own_rank: Option<u64>,
    /// Whether the other server may have passed those messages before it subscribed.
    pub precedes_subscription: bool,
    /// Whether the same is sent of all origins and ranks, as after a recovery.
    pub has_forwarding: bool,
    /// An offer of the revisions from this rank on.
    pub offer_rank: Option<u64>,
    /// That offer also has the messages of the other server's spans that are outside this frontier.
    pub exit_frontier: Option<Frontier>,
    /// The messages from this rank on have been examined for the fields above.
    pub examined_rank: Option<u64>,
    /// These messages, once they are stored.
    pub due_ids: BTreeSet<MessageId>,
    /// An offer of these messages of its earlier spans, which this server has shown only after its return.
    pub late_ids: BTreeSet<MessageId>,
}

impl Task {
    pub fn queue_offer(&mut self, min_rank: u64) -> &mut Self {
        self.offer_rank = Some(self.offer_rank.unwrap_or(u64::MAX).min(min_rank));
        self
    }

    /// Queues the own messages from `min_rank` on. If `is_new`, the other server may have passed some before it subscribed.
    pub fn queue_own_messages(&mut self, min_rank: u64, is_new: bool) {
        self.own_rank = Some(self.own_rank.unwrap_or(u64::MAX).min(min_rank));
        self.precedes_subscription |= is_new;
    }
}

/// A text that this server has accepted. It may be held, and so not in the room's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct WrittenText {
    /// Unused. It keeps the layout of stored values.
    pub reserved: u32,
    pub log: LogId,
}

/// What this server knows of a user whose changes it undoes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Revocation {
    /// Those of the user until the removal, since the user's server may lack any of the later grants.
    pub authority_ids: BTreeSet<u64>,
    /// Unused. It keeps the layout of stored values.
    pub reserved: (u16, String, bool, Option<u64>),
}

/// Like [`LocalState`], in an entry of its own that most rooms do not have. A new field goes last, and its default must be
/// encoded as zero bytes, since a stored entry may lack it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RoomExtension {
    /// Each index in [`Room::keys`](super::Room::keys) with the servers that were sent that key only at normal priority, and have not used it.
    pub normal_grants: BTreeSet<(usize, ServerId)>,
    /// The users of other servers whom this one has invited only at normal priority, each with the known log of that record.
    pub normal_invitations: BTreeMap<UserId, Option<LogId>>,

    /// The messages that preceded this server's own invitations.
    pub inherited_frontier: Frontier,
    /// The lowest rank in the window of each of those invitations, by the start of its span.
    pub window_ranks: BTreeMap<u32, u64>,
    /// Whether one of those windows left out messages.
    pub is_history_truncated: bool,
    /// If an earlier release has invited this server, the messages before that, which were sent up to this minute.
    pub legacy_entry: Option<(Frontier, u32)>,
    /// If this server was in the room at its upgrade, a rank above those that it had shown.
    pub upgrade_rank: Option<u64>,
    /// A clock above that of each message that the subscription has brought, and that this server has not shown.
    pub withheld_end_clock: u32,
    /// Whether some of those have to be examined again.
    pub has_withheld_messages: bool,
    /// The rank of the query that this server has yet to send.
    pub query_rank: Option<u64>,
    /// What its subscription had brought when it ended, for that query.
    pub exit_frontier: Option<Frontier>,
    pub tasks: BTreeMap<ServerId, Task>,
    /// The messages that this server has yet to request, by the server that has offered them.
    pub offered_ids: BTreeMap<ServerId, BTreeSet<MessageId>>,
    /// Whether this server has shown messages during a recovery, and has yet to forward them to its invitees.
    pub has_unforwarded_messages: bool,
    /// Whether this server has left the open room before it had its history, and has not got that since.
    pub has_interrupted_backfill: bool,

    /// In a direct room, the rank of the peer's last message that had been shown when the local user left.
    pub leave_rank: Option<u64>,
    /// The highest rank among the peer's texts that may have been shown after that.
    pub peer_text_rank: u64,
    /// The ranks of the peer's texts that had a preview at that leave.
    pub previewed_ranks: BTreeSet<u64>,
    /// In a direct room, the last text that each local user has written on this disk.
    pub written_texts: BTreeMap<Arc<str>, WrittenText>,
    /// In a direct room, the logs in which local users have written. Unlike the history, they do not expire.
    pub written_logs: BTreeSet<LogTag>,

    /// In an open room, the roles of local users that may be those of an earlier account with their name.
    pub lost_roles: BTreeSet<(UserId, Role)>,
    /// The users whose changes this server undoes.
    pub revocations: BTreeMap<UserId, Revocation>,
    /// This server's own notices that have returned from a lost disk. They take effect once it has caught up.
    pub recovered_notices: Vec<RevocationNotice>,
    /// The changes that those notices exempt.
    pub known_changes: BTreeSet<ChangeFingerprint>,

    /// In a signed room, the chain that proves this server's invitation or appointment.
    pub certificates: Vec<Certificate>,
    /// In a signed room, each withdrawal that this server has verified, or that another server has confirmed.
    pub verified_withdrawals: BTreeSet<WithdrawalIds>,
    /// For each former member, a digest of the last confirmation that it was sent.
    pub former_confirmations: BTreeMap<ServerId, u64>,
}
