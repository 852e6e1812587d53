//! Converts what 0.2.0 and 0.3.0 have stored and sent about a room's history. Their memberships have no spans.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::direct::get_log_tag;
use super::entries::{EntryKey, put_entry};
use super::frontier::Frontier;
use super::history::Entitlement;
use super::keys::{Encryption, Envelope};
use super::local_state::{Revocation, RoomExtension, Task, WrittenText};
use super::record::{
    Attachment, Certificate, ChangeFingerprint, Invitation, LegacyInvitation, LogTag, Record, RevocationNotice,
    WithdrawalIds, decode_value, encode_value,
};
use super::spans::Boundary;
use super::state::RoomState;
use super::{Access, Action, Directory, Outgoing, Role, Room, UserId};
use thicket_base::message::{LogId, Message, MessageId, MessageKind, Payload, Priority, RoomId, ServerId};
use thicket_base::storage::{HistoryQuery, Store};
use thicket_base::time::Instant;

/// The layout of 0.3.0. A stored entry may lack the last fields, whose defaults are one zero byte each.
#[derive(Default, Serialize, Deserialize)]
struct LegacyExtension {
    normal_grants: BTreeSet<(usize, ServerId)>,
    /// The number of exits, the frontier's rank and the inviter's oldest rank.
    unserved_invitees: BTreeMap<ServerId, (Option<u64>, u64, u64)>,
    inherited_frontier: Vec<u64>,
    _recovered_frontier: Vec<u64>,
    _recovered_rank: u64,
    _exit_ranks: BTreeMap<ServerId, u64>,
    is_history_truncated: bool,
    leave_rank: Option<u64>,
    peer_text_rank: u64,
    entry: Option<(Vec<u64>, u32)>,
    lost_roles: BTreeSet<(UserId, Role)>,
    certificates: Vec<Certificate>,
    verified_withdrawals: BTreeSet<WithdrawalIds>,
    _reported_origins: Option<BTreeSet<ServerId>>,
    has_unforwarded_messages: bool,
    written_texts: BTreeMap<Arc<str>, WrittenText>,
    normal_invitations: BTreeMap<UserId, Option<LogId>>,
    revocations: BTreeMap<UserId, Revocation>,
    _first_invitations: BTreeMap<ServerId, LegacyInvitation>,
    previewed_ranks: BTreeSet<u64>,
    entry_minutes: BTreeMap<ServerId, u32>,
    _sent_invitations: Option<(Vec<u64>, BTreeMap<ServerId, u64>)>,
    recovered_notices: Vec<RevocationNotice>,
    known_changes: BTreeSet<ChangeFingerprint>,
    former_confirmations: BTreeMap<ServerId, u64>,
    written_logs: BTreeSet<LogTag>,
    deferred_enclosures: BTreeMap<MessageId, BTreeSet<ServerId>>,
    _own_exit_frontier: Option<Vec<u64>>,
    _exit_frontiers: BTreeMap<ServerId, Vec<u64>>,
    has_interrupted_backfill: bool,
    _lacks_frontier: bool,
    _entry_positions: BTreeMap<ServerId, MessageId>,
    has_withheld_messages: bool,
}

/// `minute` is that of the inviter's clock, and `origin_minutes` are those of the last messages in the frontier.
fn convert_entry(ranks: &[u64], minute: u32, origin_minutes: &BTreeMap<ServerId, u32>) -> (Frontier, u32) {
    (Frontier::from_ranks(ranks), origin_minutes.values().copied().max().unwrap_or(minute))
}

pub(super) fn decode_legacy_extension(value: Vec<u8>) -> Option<RoomExtension> {
    let legacy: LegacyExtension = decode_value(&[value, encode_value(&LegacyExtension::default())].concat())?;
    let mut tasks = BTreeMap::<_, Task>::new();
    for (id, servers) in legacy.deferred_enclosures {
        servers.into_iter().for_each(|server| _ = tasks.entry(server).or_default().due_ids.insert(id));
    }
    Some(RoomExtension {
        normal_grants: legacy.normal_grants,
        inherited_frontier: Frontier::from_ranks(&legacy.inherited_frontier),
        is_history_truncated: legacy.is_history_truncated,
        leave_rank: legacy.leave_rank,
        peer_text_rank: legacy.peer_text_rank,
        legacy_entry: legacy.entry.map(|(ranks, minute)| convert_entry(&ranks, minute, &legacy.entry_minutes)),
        lost_roles: legacy.lost_roles,
        certificates: legacy.certificates,
        verified_withdrawals: legacy.verified_withdrawals,
        has_unforwarded_messages: legacy.has_unforwarded_messages || !legacy.unserved_invitees.is_empty(),
        written_texts: legacy.written_texts,
        normal_invitations: legacy.normal_invitations,
        revocations: legacy.revocations,
        previewed_ranks: legacy.previewed_ranks,
        recovered_notices: legacy.recovered_notices,
        known_changes: legacy.known_changes,
        former_confirmations: legacy.former_confirmations,
        written_logs: legacy.written_logs,
        tasks,
        has_interrupted_backfill: legacy.has_interrupted_backfill,
        has_withheld_messages: legacy.has_withheld_messages,
        ..RoomExtension::default()
    })
}

impl Directory {
    /// Derives from each private room's timeline what this release records as it shows messages.
    pub(super) fn import_histories(&mut self, now: Instant, store: &mut Store) {
        for room in self.table.clone().list_rooms().filter(|room| room.is_private()) {
            let (mut room, history) = (Room::clone(room), store.read_room_history(room.id, HistoryQuery::ALL));
            if room.get_access() == Some(Access::Direct) {
                let own_messages = history.iter().filter(|message| message.id.log.origin == self.server);
                room.extension.written_logs.extend(own_messages.map(|message| get_log_tag(message.id.log)));
            } else {
                let frontier = self.shown_frontiers.entry(room.id).or_default();
                history.iter().for_each(|message| _ = frontier.insert_message(message, false));
                for (&origin, position) in &frontier.positions {
                    put_entry(store, &EntryKey::Position(room.id, origin), Some(position));
                }
                if room.predates_spans() {
                    room.extension.upgrade_rank = room.has_server(self.server).then(|| frontier.get_last_rank() + 1);
                    self.import_invitations(store, &mut room, &history);
                }
            }
            self.save_room(now, store, room);
        }
    }

    fn import_invitations(&mut self, store: &mut Store, room: &mut Room, history: &[Arc<Message>]) {
        // An inviter goes on forwarding what it shows from now on.
        for &server in &room.local.sponsored_servers {
            let entitlement = Entitlement {
                frontier: Frontier::from_floor(u64::MAX),
                window_rank: Some(u64::MAX),
                is_original: true,
            };
            put_entry(store, &EntryKey::Entitlement((room.id, server, Boundary::FIRST)), Some(&entitlement));
            self.entitlements.insert((room.id, server, Boundary::FIRST), entitlement);
        }
        // An invitation of 0.2.0 has no frontier, so nothing else limits the history after a disk loss.
        let needs_entry = room.local.subscription.is_some()
            && room.extension.legacy_entry.is_none()
            && room.id.get_creator() != Some(self.server)
            && history.iter().any(|message| store.is_enclosed(self.server, message.id));
        let first_rank = history.iter().map(|message| message.get_rank()).min().filter(|_| needs_entry);
        if let Some((rank, key)) = first_rank.zip(room.keys.first()) {
            let (record, attachments) = (Record::Private(RoomState::default()), [Attachment::FirstRank(rank)]);
            let encryption = Encryption { secret: key.secret, wraps_key: false, is_author_known: true };
            let outgoing = Outgoing::from_private_record(
                room.id,
                (&record, &attachments),
                Priority::Normal,
                Vec::new(),
                encryption,
            );
            self.actions.push_back(Action::Send(outgoing));
        }
    }

    /// Applies `attachment` of `record` if it limits a membership without a span. `is_new` is whether no lost disk can have had it.
    pub(super) fn apply_legacy_attachment(
        &mut self,
        store: &mut Store,
        room: &mut Room,
        record: &Message,
        attachment: &Attachment,
        is_new: bool,
    ) {
        let origin = record.id.log.origin;
        match attachment {
            &Attachment::FirstRank(rank) if origin == self.server => {
                room.extension.legacy_entry = Some((Frontier::from_floor(rank), u32::MAX))
            }
            Attachment::LegacyInvitation(invitation) if invitation.server == self.server => {
                room.extension.inherited_frontier.merge(&Frontier::from_ranks(&invitation.frontier));
                room.extension.is_history_truncated |= invitation.is_truncated;
                if invitation.is_first {
                    let entry = convert_entry(&invitation.frontier, record.sent_minute, &invitation.last_minutes);
                    room.extension.legacy_entry.get_or_insert(entry);
                }
            }
            // The record has waited for this server's upgrade.
            Attachment::LegacyInvitation(legacy)
                if is_new && origin != self.server && (legacy.is_first || legacy.exit_count > 0) =>
            {
                let frontier = Frontier { floor_rank: legacy.oldest_rank, ..Frontier::from_ranks(&legacy.frontier) };
                let invitation = Invitation {
                    server: legacy.server,
                    start_clock: 0,
                    window_rank: u64::MAX,
                    frontier,
                    is_truncated: false,
                    older_window: None,
                };
                self.apply_invitation(store, room, &invitation, origin, true);
            }
            _ => {}
        }
    }

    /// Empties each of this server's `records` that an earlier release has made too long for any other server to accept, which
    /// unblocks its log. Its state is sent again in parts.
    pub(super) fn replace_oversized_records(&mut self, now: Instant, store: &mut Store, records: Vec<Message>) {
        for message in Vec::from_iter(
            records.into_iter().filter(|record| record.id.log.origin == self.server && !record.has_valid_size()),
        ) {
            let plaintext = Envelope::parse(&message).and_then(|envelope| self.decrypt_message(&message, &envelope));
            let plaintext = plaintext.as_ref().map_or(&message, |(plaintext, _)| plaintext);
            let (id, unsent) = match Record::decode(&plaintext.payload.bytes) {
                Some((Record::Public(id, state), _)) => (id, state),
                Some((Record::Private(state), _)) => (plaintext.room, state),
                _ => (plaintext.room, RoomState::default()),
            };
            if ![RoomId::UNDISCLOSED, RoomId::FEDERATION].contains(&id) {
                let mut room = self.copy_room(id);
                room.local.unsent.merge(&unsent);
                room.local.outdated_servers.extend(&message.addressing.recipients);
                self.save_room(now, store, room);
            }
            let replacement = Arc::new(Message { payload: Payload::default(), ..message });
            store.run_operation(|storage| storage.replace_with_tombstone(&replacement));
        }
    }

    /// Gives the leaves of an earlier release the rank that [`Self::record_direct_leave`] records.
    pub(super) fn import_direct_leaves(&mut self, now: Instant, store: &mut Store) {
        for room in self.table.clone().list_rooms() {
            // A restored disk lacks some of the texts that preceded the leave.
            if self.has_own_leave(room, &room.state) && room.extension.leave_rank.is_none() && !self.is_recovering() {
                let mut room = Room::clone(room);
                self.record_leave_rank(store, &mut room);
                self.save_room(now, store, room);
            }
        }
    }

    /// Records the withdrawals that an earlier release has shown as verified.
    pub(super) fn import_verified_withdrawals(&mut self, store: &mut Store) {
        let seeds = self.roster.rooms.iter().filter(|seed| seed.is_signed).map(|seed| seed.id);
        let created_rooms = self.table.list_rooms().filter(|room| room.is_signed()).map(|room| room.id);
        for id in BTreeSet::from_iter(seeds.chain(created_rooms)) {
            let history = store.read_room_history(id, HistoryQuery { has_only_revisions: true, ..HistoryQuery::ALL });
            let withdrawals = history.iter().filter(|message| message.kind == MessageKind::WITHDRAWAL);
            let find_ids = |message: &Arc<Message>| Some((message.id, self.open_message(message)?.0.get_target()?));
            let mut room = self.copy_room(id);
            room.extension.verified_withdrawals.extend(withdrawals.filter_map(find_ids));
            if !room.extension.verified_withdrawals.is_empty() {
                put_entry(store, &EntryKey::RoomExtension(id), Some(&room.extension));
                self.table.insert_room(room);
            }
        }
    }
}
