//! Loads and saves the directory's entries, and carries them over a restore.

use std::collections::{BTreeMap, BTreeSet};

use rand_chacha::ChaCha12Rng;

use super::confirmations::SentConfirmations;
use super::entries::{EntitlementKey, EntryKey, put_entry};
use super::frontier::Frontier;
use super::history::{Entitlement, HISTORY_MESSAGE_COUNT};
use super::keys::PairwiseKeys;
use super::local_state::RoomExtension;
use super::marks::MarkKind;
use super::member::Member;
use super::member_starts::MemberStarts;
use super::pending::{KEY_REQUEST_DELAY_S, PendingMessage};
use super::record::{decode_value, encode_value};
use super::replaced_keys::load_private_keys;
use super::upgrade::decode_legacy_extension;
use super::{Access, Action, Directory, Room, RoomTable, Roster, UserId, legacy};
use thicket_base::config::{Config, Key};
use thicket_base::message::{LogId, MessageId, RoomId, ServerId};
use thicket_base::storage::{StateEntry, StorageError, Store};
use thicket_base::time::Instant;

#[derive(Default)]
struct StoredDirectory {
    own_public_key: Option<Key>,
    is_closed: bool,
    closed_rooms: Vec<RoomId>,
    refill_logs: Option<BTreeSet<LogId>>,
    is_converted: bool,
    is_carried_over: bool,
    rooms: BTreeMap<RoomId, Room>,
    pending_messages: Vec<(u8, MessageId)>,
    member_starts: MemberStarts,
    replaced_private_keys: BTreeMap<Key, Key>,
    sent_confirmations: BTreeMap<RoomId, SentConfirmations>,
    has_imported_histories: bool,
    shown_frontiers: BTreeMap<RoomId, Frontier>,
    entitlements: BTreeMap<EntitlementKey, Entitlement>,
    /// The keys of the entries that only an earlier release writes.
    legacy_keys: Vec<EntryKey>,
}

impl StoredDirectory {
    fn decode(entries: Vec<StateEntry>) -> Result<Self, StorageError> {
        let (mut stored, mut extensions) = (Self::default(), BTreeMap::new());
        for (key, value) in entries {
            let describe_error =
                || StorageError::Damaged(format!("the directory entry with key {key:02x?} is invalid"));
            match decode_value(&key).ok_or_else(describe_error)? {
                EntryKey::OwnPublicKey => {
                    stored.own_public_key = Some(decode_value(&value).ok_or_else(describe_error)?)
                }
                EntryKey::Converted => stored.is_converted = true,
                EntryKey::RefillLogs => stored.refill_logs = Some(decode_value(&value).ok_or_else(describe_error)?),
                EntryKey::Closed => stored.is_closed = true,
                EntryKey::ClosedRoom(id) => stored.closed_rooms.push(id),
                EntryKey::CarriedOver => stored.is_carried_over = true,
                EntryKey::Room(id) => drop(stored.rooms.insert(id, decode_value(&value).ok_or_else(describe_error)?)),
                EntryKey::PendingMessage(hint, id) => stored.pending_messages.push((hint, id)),
                EntryKey::AnnouncedSeed(id) => {
                    stored.member_starts.announced_seeds.insert(id, decode_value(&value).ok_or_else(describe_error)?);
                }
                EntryKey::EarlyStart(id, origin) => {
                    stored
                        .member_starts
                        .early_starts
                        .insert((id, origin), decode_value(&value).ok_or_else(describe_error)?);
                }
                EntryKey::ReplacedPrivateKey(public_key) => {
                    stored.replaced_private_keys.insert(public_key, decode_value(&value).ok_or_else(describe_error)?);
                }
                EntryKey::SentConfirmations(id) => {
                    stored.sent_confirmations.insert(id, decode_value(&value).ok_or_else(describe_error)?);
                }
                EntryKey::ImportedHistories => stored.has_imported_histories = true,
                EntryKey::Position(id, origin) => {
                    let position = decode_value(&value).ok_or_else(describe_error)?;
                    stored.shown_frontiers.entry(id).or_default().positions.insert(origin, position);
                }
                EntryKey::Entitlement(key) => {
                    stored.entitlements.insert(key, decode_value(&value).ok_or_else(describe_error)?);
                }
                EntryKey::RoomExtension(id) => {
                    let padded = [value, encode_value(&RoomExtension::default())].concat();
                    extensions.insert(id, decode_value(&padded).ok_or_else(describe_error)?);
                }
                key @ EntryKey::LegacyExtension(id) => {
                    extensions.entry(id).or_insert(decode_legacy_extension(value).ok_or_else(describe_error)?);
                    stored.legacy_keys.push(key);
                }
                key @ EntryKey::Unused13(..) => stored.legacy_keys.push(key),
            }
        }
        for (id, extension) in extensions {
            stored.rooms.entry(id).or_insert_with(|| Room::new(id)).extension = extension.into();
        }
        Ok(stored)
    }

    fn take_table(&mut self, server: ServerId) -> RoomTable {
        let mut table = RoomTable::new(server);
        table.are_private_rooms_closed = self.is_closed;
        table.closed_rooms = self.closed_rooms.iter().copied().collect();
        std::mem::take(&mut self.rooms).into_values().for_each(|room| table.insert_room(room));
        table
    }
}

/// Returns the rooms in `entries` and `roster`, for a program that reads the database of `server` without running it.
pub fn load_room_table(server: ServerId, roster: &Roster, entries: Vec<StateEntry>) -> Result<RoomTable, StorageError> {
    let mut stored = StoredDirectory::decode(entries)?;
    for seed in &roster.rooms {
        stored.rooms.entry(seed.id).or_insert_with(|| Room::new(seed.id)).seed = Some(seed.clone());
    }
    Ok(stored.take_table(server))
}

/// Returns the entries to put into a backup, whose entries are `restored`, so that it lacks no removal or key of the
/// database that it replaces. If that database's entries are unreadable, the result closes the private rooms.
pub fn carry_over_entries(
    restored: Vec<StateEntry>,
    replaced: Option<Vec<StateEntry>>,
) -> Result<Vec<StateEntry>, StorageError> {
    let mut restored = StoredDirectory::decode(restored)?;
    let replaced = replaced.and_then(|entries| StoredDirectory::decode(entries).ok()).unwrap_or_default();
    let is_closed = replaced.is_closed || replaced.own_public_key.is_none();
    let mut entries =
        vec![(encode_value(if is_closed { &EntryKey::Closed } else { &EntryKey::CarriedOver }), Vec::new())];
    for (&public_key, key) in &replaced.replaced_private_keys {
        entries.push((encode_value(&EntryKey::ReplacedPrivateKey(public_key)), encode_value(key)));
    }
    entries.extend(replaced.closed_rooms.iter().map(|&id| (encode_value(&EntryKey::ClosedRoom(id)), Vec::new())));
    for (id, later) in replaced.rooms {
        let mut room = restored.rooms.remove(&id).unwrap_or_else(|| Room::new(id));
        // The records of these marks may not have left the server, so they are sent again.
        let mut unsent = later.state.get_difference(&room.state);
        if !later.extension.certificates.is_empty() {
            room.extension.certificates.clone_from(&later.extension.certificates);
        }
        room.extension.verified_withdrawals.extend(&later.extension.verified_withdrawals);
        room.extension.lost_roles.extend(later.extension.lost_roles.iter().cloned());
        room.extension.inherited_frontier.merge(&later.extension.inherited_frontier);
        // The backup has not shown the latest messages, which must not count as later than an invitation.
        replaced
            .shown_frontiers
            .get(&id)
            .into_iter()
            .for_each(|frontier| room.extension.inherited_frontier.merge(frontier));
        room.extension.window_ranks.extend(&later.extension.window_ranks);
        room.extension.legacy_entry = later.extension.legacy_entry.clone().or(room.extension.legacy_entry.take());
        // A comparison spreads the other changes of a private room. Open rooms are never compared.
        if later.get_access() != Some(Access::Open) {
            unsent.members.retain(is_restriction);
            unsent.description = None;
        }
        room.local.unsent.merge(&unsent);
        room.merge_difference(&later.state.get_difference(&room.state));
        room.local.is_compared |= room.is_private() || later.is_private();
        room.local.is_comparison_due = room.local.is_compared;
        room.local.has_legacy_messages |= later.local.has_legacy_messages;
        let new_keys = later.keys.iter().filter(|key| room.keys.iter().all(|known| known.secret != key.secret));
        room.keys.extend(new_keys.map(|key| key.without_holders()).collect::<Vec<_>>());
        room.local.has_skipped_messages |=
            room.local.subscription.is_none() && later.local.subscription.is_some() && room.is_private();
        let extension = later.extension.into_inner();
        room.extension.leave_rank = room.extension.leave_rank.max(extension.leave_rank);
        room.extension.previewed_ranks.extend(extension.previewed_ranks);
        room.extension.written_texts.extend(extension.written_texts);
        room.extension.written_logs.extend(extension.written_logs);
        room.extension.revocations = extension.revocations;
        room.extension.recovered_notices = extension.recovered_notices;
        room.extension.known_changes = extension.known_changes;
        room.extension.has_interrupted_backfill |= extension.has_interrupted_backfill;
        for (server, task) in extension.tasks.into_iter().filter(|(_, task)| !task.due_ids.is_empty()) {
            room.extension.tasks.entry(server).or_default().due_ids.extend(task.due_ids);
        }
        entries.push((encode_value(&EntryKey::Room(id)), encode_value(&room)));
        entries.push((encode_value(&EntryKey::RoomExtension(id)), encode_value(&room.extension)));
    }
    Ok(entries)
}

/// Removes another server's creation, joins and leaves of the open `room` from what a restore has queued at `server`.
fn remove_foreign_announcements(room: &mut Room, server: ServerId) {
    let unsent = &mut room.local.unsent;
    unsent.description.take_if(|_| room.id.get_creator() != Some(server));
    unsent.members.retain(|member| !member.is_server() || member.user.server == server);
    // A server that was never in the room, and had none of its administrators, has changed nothing in it.
    if room.state.find_member(&UserId::from_server(server)).is_none() && !room.is_administering_server(server) {
        room.local.unsent.marks = Default::default();
        room.local.unsent.members.retain(is_restriction);
    }
}

fn is_restriction(member: &Member) -> bool {
    let revocations = [MarkKind::DISABLED, MarkKind::DEMOTED, MarkKind::MUTED];
    !member.is_server() && (member.marks.has_active(&MarkKind::EXITS) || member.marks.has_active(&revocations))
}

impl Directory {
    pub fn load(now: Instant, config: &Config, store: &mut Store, rng: ChaCha12Rng) -> Result<Self, StorageError> {
        let mut stored = StoredDirectory::decode(store.storage.load_directory_entries()?)?;
        for room in stored.rooms.values_mut().filter(|room| room.get_access() == Some(Access::Open)) {
            remove_foreign_announcements(room, config.server);
        }
        for key in &stored.legacy_keys {
            if let EntryKey::LegacyExtension(id) = *key {
                put_entry(store, &EntryKey::RoomExtension(id), Some(&stored.rooms[&id].extension));
            }
            put_entry::<()>(store, key, None);
        }
        let private_keys = load_private_keys(config, store, &stored.replaced_private_keys);
        let pairwise_keys = PairwiseKeys::new(config.server, &private_keys, config.roster.clone());
        let request_at = now.add_seconds(KEY_REQUEST_DELAY_S);
        let unserved_rooms = stored.rooms.values().filter(|room| room.has_unserved_members());
        let unserved_rooms = unserved_rooms.map(|room| room.id).collect();
        let mut directory = Self {
            server: config.server,
            federation: config.federation.clone(),
            roster: config.roster.clone(),
            accepts_any_user: config.accepts_any_user,
            history_limit: config.history_limit.unwrap_or(HISTORY_MESSAGE_COUNT),
            private_keys,
            pairwise_keys,
            rng,
            table: stored.take_table(config.server),
            is_carried_over: stored.is_carried_over && !stored.is_closed,
            deadlines: Default::default(),
            history_checks: Default::default(),
            comparisons: Default::default(),
            pending_messages: stored
                .pending_messages
                .iter()
                .map(|&key| (key, PendingMessage::new(request_at)))
                .collect(),
            unauthorized_exits: Default::default(),
            refill_logs: stored.refill_logs.take().or(stored.is_closed.then(BTreeSet::new)),
            sent_confirmations: std::mem::take(&mut stored.sent_confirmations),
            shown_frontiers: std::mem::take(&mut stored.shown_frontiers),
            entitlements: std::mem::take(&mut stored.entitlements),
            query_times: Default::default(),
            requests: Default::default(),
            held_messages: Default::default(),
            member_starts: std::mem::take(&mut stored.member_starts),
            unserved_rooms,
            stale_hints: Default::default(),
            key_request_at: if stored.pending_messages.is_empty() { Instant::NEVER } else { request_at },
            introduced_authors: Default::default(),
            actions: Default::default(),
        };
        if stored.own_public_key.is_none() {
            directory.import_legacy_records(store)?;
        }
        if !stored.is_converted {
            let records = store.storage.read_legacy_records(config.server)?;
            directory.replace_oversized_records(now, store, records);
            directory.import_direct_leaves(now, store);
            directory.import_verified_withdrawals(store);
            put_entry(store, &EntryKey::Converted, Some(&()));
        }
        if !stored.has_imported_histories {
            directory.import_histories(now, store);
            put_entry(store, &EntryKey::ImportedHistories, Some(&()));
        }
        for room in directory.table.clone().list_rooms().filter(|room| room.local.subscription.is_some()) {
            directory.actions.push_back(Action::SetSubscription { room: room.id, is_subscribed: true });
            directory.schedule_history_check(now, room);
        }
        directory.table.clone().list_rooms().for_each(|room| directory.resume_comparison(now, room));
        directory.record_own_public_key(store, stored.own_public_key);
        directory.review_all_rooms(now, store);
        Ok(directory)
    }

    fn import_legacy_records(&mut self, store: &mut Store) -> Result<(), StorageError> {
        let mut rooms = BTreeMap::<RoomId, Room>::new();
        for message in store.storage.read_legacy_records(self.server)? {
            let copy_room = |id| rooms.get(&id).cloned().unwrap_or_else(|| self.copy_room(id));
            if let Some(room) = legacy::apply_record(self.server, &message, copy_room) {
                rooms.insert(room.id, room);
            }
        }
        for mut room in rooms.into_values() {
            legacy::finish_import(self.server, &mut room);
            put_entry(store, &EntryKey::Room(room.id), Some(&room));
            self.table.insert_room(room);
        }
        Ok(())
    }
}
