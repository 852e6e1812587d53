//! Chooses a private room's key, and sends keys together with the state that must precede their use.
//!
//! A key never travels without the exits behind its epoch, nor an exit without the remaining administrators.

use rand::RngExt;

use super::keys::{Encryption, RoomKey, Secret, UNAUTHORIZED_EPOCH, UNUSABLE_EPOCH, derive_epoch};
use super::marks::MarkKind;
use super::record::{Attachment, KeyGrant, Record, encode_value};
use super::splitting::{MAX_PART_BYTES, split_state};
use super::state::RoomState;
use super::{Access, Action, Directory, Outgoing, Room};
use thicket_base::message::{Priority, RoomId, ServerId};

/// With [`MAX_PART_BYTES`], these limits on its wrapped keys and its earlier keys make a grant fit in a message.
const MAX_GRANT_RECIPIENTS: usize = 128;
const MAX_GRANTED_KEYS: usize = 64;

/// What [`Directory::send_grant`] sends.
struct Grant<'a> {
    key: RoomKey,
    /// Oldest first. The first also proves that the sender was a member.
    other_keys: Vec<RoomKey>,
    state: RoomState,
    attachments: &'a [Attachment],
}

impl Room {
    /// Lists the keys that this server may pass on, except the one at `key_index`.
    fn list_other_keys(&self, key_index: usize) -> impl Iterator<Item = (usize, RoomKey)> {
        let keys = self.keys.iter().map(RoomKey::without_holders).enumerate();
        keys.filter(move |(index, key)| *index != key_index && key.epoch != UNAUTHORIZED_EPOCH)
    }

    fn record_grant(&mut self, key_index: usize, servers: &[ServerId], priority: Priority) {
        let epoch = self.keys[key_index].epoch;
        self.extension.normal_grants.retain(|&(index, _)| self.keys.get(index).is_some_and(|key| key.epoch == epoch));
        for &server in servers {
            if priority == Priority::Urgent {
                self.extension.normal_grants.remove(&(key_index, server));
            } else if !self.keys[key_index].has_holder(server) {
                self.extension.normal_grants.insert((key_index, server));
            }
            self.keys[key_index].add_holder(server);
        }
    }
}

impl Directory {
    /// Returns the index of the key to send with, and whether it is new.
    pub(super) fn choose_key(&mut self, room: &mut Room) -> (usize, bool) {
        // A key of the present epoch must be unknown to every server that is not in the room, this one included.
        let epoch = room.has_server(self.server).then(|| derive_epoch(&room.state, &self.roster));
        // An excluded server that runs modified software may have supplied such a key, so a signed room uses only own ones.
        let needs_own_key =
            room.is_signed() && epoch.is_some_and(|epoch| epoch != derive_epoch(&RoomState::default(), &self.roster));
        let is_usable = |key: &RoomKey| {
            epoch.map_or(![UNUSABLE_EPOCH, UNAUTHORIZED_EPOCH].contains(&key.epoch), |epoch| key.epoch == epoch)
                && (!needs_own_key || key.has_holder(self.server))
        };
        let candidates = room.keys.iter().enumerate().filter(|(_, key)| is_usable(key));
        if let Some((index, _)) = candidates.max_by_key(|(_, key)| epoch.map(|_| key.holders.len())) {
            return (index, false);
        }
        room.keys.reserve_exact(1);
        let holders = Vec::from_iter(needs_own_key.then_some(self.server));
        room.keys.push(RoomKey { secret: self.rng.random(), epoch: epoch.unwrap_or(UNUSABLE_EPOCH), holders });
        (room.keys.len() - 1, true)
    }

    fn draw_unusable_key(&mut self) -> RoomKey {
        RoomKey { secret: self.rng.random(), epoch: UNUSABLE_EPOCH, holders: Vec::new() }
    }

    /// Sends `servers`, or for an empty list this server's own log, all that a new member needs.
    pub(super) fn send_whole_state(
        &mut self,
        room: &mut Room,
        servers: &[ServerId],
        attachments: &[Attachment],
        priority: Priority,
    ) {
        let key_index = self.choose_key(room).0;
        let other_keys = room.list_other_keys(key_index).map(|(_, key)| key).collect();
        let grant = Grant { key: room.keys[key_index].clone(), other_keys, state: room.state.clone(), attachments };
        self.send_grant(room, grant, servers, priority);
        room.record_grant(key_index, servers, priority);
    }

    /// Sends `servers` the keys at `key_index` and at `other_indexes`, with the exits behind them.
    pub(super) fn send_keys(
        &mut self,
        room: &mut Room,
        key_index: usize,
        other_indexes: &[usize],
        servers: &[ServerId],
        priority: Priority,
    ) {
        let mut other_keys = room.list_other_keys(key_index);
        let proof = other_keys.next();
        let (indexes, other_keys): (Vec<_>, Vec<_>) =
            proof.into_iter().chain(other_keys.filter(|(index, _)| other_indexes.contains(index))).unzip();
        let mut state = if room.get_access() == Some(Access::Direct) { room.state.clone() } else { select_exits(room) };
        state.add_remaining_administrators(&room.state);
        let grant = Grant { key: room.keys[key_index].clone(), other_keys, state, attachments: &[] };
        self.send_grant(room, grant, servers, priority);
        for index in indexes.into_iter().filter(|index| other_indexes.contains(index)) {
            let is_current = room.keys[index].epoch == room.keys[key_index].epoch;
            match is_current {
                true => room.record_grant(index, servers, priority),
                false => servers.iter().for_each(|&server| room.keys[index].add_holder(server)),
            }
        }
        room.record_grant(key_index, servers, priority);
    }

    /// Tells `server` that it is no longer in `room`, under a key that decrypts nothing else. It may have missed the records
    /// of that, or have lost their keys.
    pub(super) fn send_exit_notice(&mut self, room: &Room, server: ServerId) {
        let state = match room.get_access() {
            Some(Access::Direct) => room.state.clone(),
            _ => {
                RoomState { members: room.state.list_server_members(server).cloned().collect(), ..RoomState::default() }
            }
        };
        if state.count_exits(server) > 0 {
            let grant = Grant { key: self.draw_unusable_key(), other_keys: Vec::new(), state, attachments: &[] };
            self.send_grant(room, grant, &[server], Priority::Normal);
        }
    }

    /// Sends `server`, which may have left `room`, the part `state` of its state, under a key that decrypts nothing else.
    pub(super) fn send_partial_state(
        &mut self,
        room: &Room,
        mut state: RoomState,
        attachments: &[Attachment],
        server: ServerId,
    ) {
        state.add_remaining_administrators(&room.state);
        let grant = Grant { key: self.draw_unusable_key(), other_keys: Vec::new(), state, attachments };
        self.send_grant(room, grant, &[server], Priority::Normal);
    }

    /// Sends the former member `server` a new key that decrypts nothing else, and returns the encryption of one message for it.
    /// That server may have left before this one's invitation, so the grant has a local member, and a key as proof:
    /// `shared_secret`, which both servers are known to have, or else another such key.
    pub(super) fn send_pairwise_key(
        &mut self,
        room: &Room,
        server: ServerId,
        shared_secret: Option<Secret>,
        is_author_known: bool,
    ) -> Encryption {
        let key = self.draw_unusable_key();
        let encryption = Encryption { secret: key.secret, wraps_key: false, is_author_known };
        let proof =
            room.keys.iter().find(|key| shared_secret.map_or(key.has_holder(server), |secret| key.secret == secret));
        let other_keys = Vec::from_iter(proof.map(RoomKey::without_holders));
        let member = room.state.list_server_members(self.server).find(|member| member.is_present());
        let state = RoomState { members: Vec::from_iter(member.cloned()), ..RoomState::default() };
        self.send_grant(room, Grant { key, other_keys, state, attachments: &[] }, &[server], Priority::Normal);
        encryption
    }

    /// If the state needs several records, all but the last have a key of their own. The room's keys then follow every exit.
    fn send_grant(&mut self, room: &Room, grant: Grant, servers: &[ServerId], priority: Priority) {
        let Grant { key, other_keys, state, attachments } = grant;
        let mut attachments = attachments.to_vec();
        room.attach_certificates(self.server, state.description.is_some(), &mut attachments);
        let mut parts = Vec::from_iter(split_state(state).into_iter().map(|part| (part, Vec::new())));
        let (last_part, mut last_attachments) = (parts.pop().expect("a state has a part").0, attachments);
        if !last_attachments.is_empty() && encode_value(&(&last_part, &last_attachments)).len() > MAX_PART_BYTES {
            // A first part wraps a key, which leaves too little space.
            parts.extend(parts.is_empty().then(Default::default));
            parts.push((RoomState::default(), std::mem::take(&mut last_attachments)));
        }
        let build_grant = |key: &RoomKey, other_keys: &[RoomKey], mut part: RoomState| {
            // The receiver derives the ID of a direct room from its users.
            let generation = room.id.get_direct_generation();
            room.state
                .list_users()
                .filter(|_| generation.is_some())
                .for_each(|member| _ = part.edit_member(&member.user));
            let room = generation.map_or(room.id, |generation| RoomId(generation.into()));
            Record::Grant(KeyGrant { room, epoch: key.epoch, other_keys: other_keys.to_vec() }, part)
        };
        let mut records = Vec::new();
        if !parts.is_empty() {
            let (part_key, proof) = (self.draw_unusable_key(), other_keys.get(..1).unwrap_or_default());
            for (part, attachments) in parts {
                let record =
                    if records.is_empty() { build_grant(&part_key, proof, part) } else { Record::Private(part) };
                records.push((part_key.secret, record, attachments));
            }
        }
        let mut key_chunks = other_keys.chunks(MAX_GRANTED_KEYS);
        records.push((
            key.secret,
            build_grant(&key, key_chunks.next().unwrap_or_default(), last_part),
            last_attachments,
        ));
        records.extend(key_chunks.map(|keys| (key.secret, build_grant(&key, keys, RoomState::default()), Vec::new())));
        records.iter_mut().skip(1).for_each(|(_, _, attachments)| attachments.push(Attachment::Continuation));
        for recipients in servers.chunks(MAX_GRANT_RECIPIENTS).chain(servers.is_empty().then_some(servers)) {
            for (secret, record, attachments) in &records {
                let wraps_key = matches!(record, Record::Grant(..));
                let encryption = Encryption { secret: *secret, wraps_key, is_author_known: true };
                let outgoing = Outgoing::from_private_record(
                    room.id,
                    (record, attachments),
                    priority,
                    recipients.to_vec(),
                    encryption,
                );
                self.actions.push_back(Action::Send(outgoing));
            }
        }
    }
}

/// Returns the members that determine the epoch of `room`.
pub(super) fn select_exits(room: &Room) -> RoomState {
    let members = room.state.members.iter().filter(|member| member.marks.count(&MarkKind::EXITS) > 0);
    RoomState { members: members.cloned().collect(), ..RoomState::default() }
}
