//! Addresses and encrypts what this server sends in a room, and sends the keys and the state that must precede it.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use rand::RngExt;
use rustc_hash::FxBuildHasher;

use super::keys::{Encryption, RoomKey, UNUSABLE_EPOCH, derive_epoch};
use super::marks::MarkKind;
use super::record::{KeyGrant, Record, encode_value};
use super::state::{Member, RoomState};
use super::{Access, Action, Directory, Plan, Room, RoomError};
use crate::message::{Draft, Hint, HintKind, Message, MessageId, MessageKind, Priority, RoomId, ServerId};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::relation::prepend_target;

/// With these limits a record fits in a message: it has at most this many wrapped keys, earlier keys and bytes of members.
const MAX_GRANT_RECIPIENTS: usize = 128;
const MAX_GRANTED_KEYS: usize = 64;
const MAX_PART_BYTES: usize = 4000;

/// A message that lacks only its ID.
pub(crate) struct Outgoing {
    pub draft: Draft,
    /// The room that the message belongs to or is about, which the draft may not name.
    pub(crate) real_room: RoomId,
    /// The message that this one refers to. Its code depends on this one's ID.
    pub target: Option<MessageId>,
    pub(crate) recipients: Vec<ServerId>,
    pub(crate) encryption: Option<Encryption>,
}

impl Outgoing {
    pub(super) fn new(
        real_room: RoomId,
        draft: Draft,
        recipients: Vec<ServerId>,
        encryption: Option<Encryption>,
    ) -> Self {
        Self { draft, real_room, target: None, recipients, encryption }
    }

    pub(super) fn from_record(room: RoomId, record: &Record, priority: Priority, recipients: Vec<ServerId>) -> Self {
        let (kind, payload) = (MessageKind::Directory, record.encode().into());
        Self::new(room, Draft { room, kind, priority, user: Arc::default(), payload }, recipients, None)
    }
}

/// For the protocol log. It shows no user and no text.
impl std::fmt::Display for Outgoing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let record_type = self.draft.payload.bytes.first().filter(|_| self.draft.kind == MessageKind::Directory);
        write!(formatter, "record_type={record_type:x?} room={:x} recipients={:?}", self.real_room.0, self.recipients)
    }
}

/// Splits `state` into parts that each fit in a record. The description is in the last, so a room is complete once described.
fn split_state(state: RoomState) -> Vec<RoomState> {
    let (mut parts, mut part, mut byte_count) = (Vec::new(), RoomState::default(), 0);
    for member in state.members {
        let member_bytes = encode_value(&member).len();
        if byte_count > 0 && byte_count + member_bytes > MAX_PART_BYTES {
            parts.push(std::mem::take(&mut part));
            byte_count = 0;
        }
        byte_count += member_bytes;
        part.members.push(member);
    }
    parts.push(RoomState { description: state.description, marks: state.marks, ..part });
    parts
}

impl Room {
    /// Such a server may have left, and ended its subscription, while the invitation was on its way.
    fn has_unanswered_invitation(&self, server: ServerId) -> bool {
        let is_unanswered = |member: &Member| !member.is_server() && member.is_present() && !member.is_bound();
        self.state.list_server_members(server).any(is_unanswered)
            || self.local.unsent.list_server_members(server).any(Member::has_invitation_mark)
    }

    /// Returns whether `server` wrote `message` of this room, or was sent it.
    pub(super) fn is_recipient(&self, server: ServerId, message: &Message) -> bool {
        server == message.id.log.origin
            || message.addressing.recipients.contains(&server)
            || message.room == self.id && self.state.is_subscribed(server)
    }
}

impl Directory {
    /// Turns the message of `outgoing`, which now has its ID, into the form that is stored and sent.
    pub fn finish_message(&mut self, outgoing: &Outgoing, message: &mut Message) {
        message.addressing.recipients.clone_from(&outgoing.recipients);
        if let Some(target) = outgoing.target {
            message.payload = prepend_target(message.id, target, &message.payload);
        }
        let is_signed = self.is_signed(outgoing.real_room);
        let has_mac = is_signed && message.kind == MessageKind::ACKNOWLEDGEMENT;
        if has_mac {
            self.append_mac(message, outgoing.real_room);
        }
        if let Some(encryption) = &outgoing.encryption {
            encryption.encrypt_message(&mut self.pairwise_keys, message);
        }
        if is_signed && !has_mac {
            let secret = outgoing.encryption.as_ref().map(|encryption| &encryption.secret);
            self.sign_message(message, outgoing.real_room, secret);
        }
    }

    /// Returns the room and the recipients that a message to all servers of `room` names.
    fn get_destination(&self, room: &Room) -> (RoomId, Vec<ServerId>) {
        if room.is_seeded() {
            return (room.id, Vec::new());
        }
        let mut recipients = self.list_other_servers(room);
        let has_subscribers = recipients.iter().any(|&server| room.state.is_subscribed(server));
        recipients.retain(|&server| !room.state.is_subscribed(server) || room.has_unanswered_invitation(server));
        (if room.is_private() && !has_subscribers { RoomId::UNDISCLOSED } else { room.id }, recipients)
    }

    fn list_other_servers(&self, room: &Room) -> Vec<ServerId> {
        room.state.list_servers().into_iter().filter(|&server| server != self.server).collect()
    }

    /// Returns `draft`, which [`Self::check_draft`] has accepted, to be sent after the queued actions.
    pub fn prepare_draft(&mut self, now: Instant, store: &mut Store, draft: Draft) -> Outgoing {
        match self.table.get_room(draft.room).cloned() {
            Some(room) if room.is_private() => {
                let mut room = Room::clone(&room);
                self.send_deferred_records(&mut room, draft.priority);
                // An acknowledgement reaches one server, so it does not introduce its author to the others.
                // Nor does a signed withdrawal, which may be pending until its origin's authority is known.
                let is_signed_withdrawal = draft.kind == MessageKind::WITHDRAWAL && room.is_signed();
                let is_author_known = match draft.kind.is_acknowledgement() || is_signed_withdrawal {
                    true => draft.user.is_empty(),
                    false => !self.introduce_author(&room, &draft.user),
                };
                let outgoing = self.encrypt_for_room(&mut room, draft, is_author_known);
                self.save_room(now, store, room);
                outgoing
            }
            room => {
                let recipients = room.map(|room| self.get_destination(&room).1).unwrap_or_default();
                Outgoing::new(draft.room, draft, recipients, None)
            }
        }
    }

    /// Returns `draft` encrypted for `recipient` alone, under a key that the message itself carries.
    pub fn prepare_server_message(&mut self, draft: Draft, recipient: ServerId) -> Result<Outgoing, RoomError> {
        let entry = self.roster.get_server(recipient).filter(|entry| !entry.is_retired && recipient != self.server);
        entry.ok_or(RoomError::UnknownServer(recipient))?;
        let encryption = Encryption { secret: self.rng.random(), wraps_key: true, is_author_known: true };
        Ok(Outgoing::new(RoomId::UNDISCLOSED, draft, vec![recipient], Some(encryption)))
    }

    /// Records that the servers of `room` are told the name `author`. Returns `false` if they had been already.
    fn introduce_author(&mut self, room: &Room, author: &Arc<str>) -> bool {
        let servers_hash = FxBuildHasher.hash_one(room.state.list_servers());
        self.introduced_authors.insert((room.id, author.clone()), servers_hash) != Some(servers_hash)
    }

    /// Makes the change of `plan`.
    pub fn commit_plan(&mut self, now: Instant, store: &mut Store, plan: Plan) {
        let Plan { mut room, mut state, author, priority } = plan;
        if state.get_difference(&room.state).is_empty() {
            return;
        }
        let is_new = room.get_description().is_none();
        if room.is_seeded() || state.description.as_ref().is_some_and(|description| description.access == Access::Open)
        {
            room.apply_own_state(state);
            self.update_subscription(now, &mut room, true);
            self.send_unsent_state(&mut room, priority);
            return self.save_room(now, store, room);
        }

        room.mark_administering_servers(&mut state);
        let difference = state.get_difference(&room.state);
        // The servers that were in the room get the change under the old key, so that a removed one learns of it too.
        let previous_servers = room.state.list_servers();
        room.local.unsent.merge(&difference);
        if !is_new {
            self.send_unsent_state(&mut room, priority);
        }
        (room.state, room.local.unsent) = (state, RoomState::default());
        let new_servers: Vec<_> =
            self.list_other_servers(&room).into_iter().filter(|server| !previous_servers.contains(server)).collect();
        if is_new || !new_servers.is_empty() {
            // Local invitees are answered first, so that the answers need no record of their own.
            self.review_local_members(store, &mut room);
            if is_new {
                room.local.unsent = RoomState::default();
            }
            self.send_whole_state(&mut room, &new_servers, priority);
        }
        if !is_new {
            // In a direct room, the only records that can omit the invitee are those that this server recovers later.
            room.local.sponsored_servers.extend(&new_servers);
        }
        if !is_new && room.get_access() == Some(Access::InviteOnly) {
            self.send_history(store, &mut room, &new_servers);
        }
        if difference.find_member(&self.get_local_user(&author)).is_some() {
            self.introduce_author(&room, &author);
        }
        self.save_room(now, store, room);
    }

    pub(super) fn send_deferred_records(&mut self, room: &mut Room, priority: Priority) {
        self.send_unsent_state(room, priority);
        // A server that seems to have left keeps its entry, since it does not repeat its request.
        let mut servers =
            Vec::from_iter(room.local.outdated_servers.extract_if(.., |&server| room.state.has_server(server)));
        if !servers.is_empty() {
            servers.retain(|&server| server != self.server);
            self.send_whole_state(room, &servers, priority);
        }
    }

    fn send_unsent_state(&mut self, room: &mut Room, priority: Priority) {
        let unsent = room.local.unsent.clone();
        for part in if unsent.is_empty() { Vec::new() } else { split_state(unsent.clone()) } {
            let outgoing = if room.is_private() {
                let record = Outgoing::from_record(room.id, &Record::Private(part), priority, Vec::new());
                self.encrypt_for_room(room, record.draft, true)
            } else {
                let record =
                    Outgoing::from_record(RoomId::FEDERATION, &Record::Public(room.id, part), priority, Vec::new());
                Outgoing { real_room: room.id, ..record }
            };
            self.actions.push_back(Action::Send(outgoing));
        }
        // The record of a removal that a restore has carried over may be destroyed, and its server is no recipient now.
        for server in unsent.list_known_servers() {
            if server != self.server && room.is_private() && !room.has_server(server) && unsent.count_exits(server) > 0
            {
                self.send_exit_notice(room, server);
            }
        }
        // It is cleared last, because it also selects the recipients.
        room.local.unsent = RoomState::default();
    }

    /// Returns `draft` for all servers of the private room `room`, after sending the key to those that may lack it.
    fn encrypt_for_room(&mut self, room: &mut Room, draft: Draft, is_author_known: bool) -> Outgoing {
        let (key_index, is_new_key) = self.choose_key(room);
        let mut servers = self.list_other_servers(room);
        servers.retain(|&server| !room.keys[key_index].has_holder(server));
        if is_new_key || !servers.is_empty() {
            let state = if room.get_access() == Some(Access::Direct) { room.state.clone() } else { select_exits(room) };
            // Earlier keys serve only as a proof of membership here.
            self.send_grant(room, key_index, 1, &servers, state, draft.priority);
        }
        let (wire_room, recipients) = self.get_destination(room);
        let encryption = Encryption { secret: room.keys[key_index].secret, wraps_key: false, is_author_known };
        if draft.kind.is_chat() {
            self.repeat_leaves(room, &encryption, draft.priority);
        }
        Outgoing::new(room.id, Draft { room: wire_room, ..draft }, recipients, Some(encryption))
    }

    /// Sends each of the room's `leave_recipients` the exits of its own users.
    fn repeat_leaves(&mut self, room: &mut Room, encryption: &Encryption, priority: Priority) {
        let mut servers = std::mem::take(&mut room.local.leave_recipients);
        servers.retain(|&server| server != self.server && room.has_server(server));
        for server in servers {
            let mut exits = select_exits(room);
            exits.members.retain(|member| member.user.server == server);
            self.actions.extend(split_state(exits).into_iter().map(|part| {
                Action::Send(Outgoing {
                    real_room: room.id,
                    encryption: Some(Encryption { is_author_known: true, ..*encryption }),
                    ..Outgoing::from_record(RoomId::UNDISCLOSED, &Record::Private(part), priority, vec![server])
                })
            }));
        }
    }

    /// Returns the index of the key to send with, and whether it is new.
    pub(super) fn choose_key(&mut self, room: &mut Room) -> (usize, bool) {
        // A key of the present epoch must be unknown to every server that is not in the room, this one included.
        let epoch = room.has_server(self.server).then(|| derive_epoch(&room.state, &self.roster));
        // An excluded server that runs modified software may have supplied such a key, so a signed room uses only own ones.
        let needs_own_key =
            room.is_signed() && epoch.is_some_and(|epoch| epoch != derive_epoch(&RoomState::default(), &self.roster));
        let is_usable = |key: &RoomKey| {
            epoch.map_or(key.epoch != UNUSABLE_EPOCH, |epoch| key.epoch == epoch)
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

    /// Sends `servers`, or for an empty list this server's own log, all that a new member needs.
    pub(super) fn send_whole_state(&mut self, room: &mut Room, servers: &[ServerId], priority: Priority) {
        let (key_index, state) = (self.choose_key(room).0, room.state.clone());
        self.send_grant(room, key_index, MAX_GRANTED_KEYS, servers, state, priority);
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
            let key = RoomKey { secret: self.rng.random(), epoch: UNUSABLE_EPOCH, holders: Vec::new() };
            self.send_grant(
                &mut Room { keys: vec![key], ..Room::new(room.id) },
                0,
                0,
                &[server],
                state,
                Priority::Normal,
            );
        }
    }

    /// Sends `servers` the key at `key_index`, up to `other_key_count` other keys starting with the oldest, and `state`.
    fn send_grant(
        &mut self,
        room: &mut Room,
        key_index: usize,
        other_key_count: usize,
        servers: &[ServerId],
        state: RoomState,
        priority: Priority,
    ) {
        let (secret, epoch) = (room.keys[key_index].secret, room.keys[key_index].epoch);
        let others = room.keys.iter().filter(|key| key.secret != secret);
        let other_keys = others.clone().take(1).chain(others.skip(1).collect::<Vec<_>>().into_iter().rev());
        let grant = KeyGrant {
            room: room.id.get_direct_generation().map_or(room.id, |generation| RoomId(generation.into())),
            epoch,
            other_keys: other_keys.take(other_key_count).map(RoomKey::without_holders).collect(),
        };
        let parts = split_state(state);
        for recipients in servers.chunks(MAX_GRANT_RECIPIENTS).chain(servers.is_empty().then_some(servers)) {
            for (index, part) in parts.iter().cloned().enumerate() {
                let record = if index == 0 { Record::Grant(grant.clone(), part) } else { Record::Private(part) };
                self.actions.push_back(Action::Send(Outgoing {
                    real_room: room.id,
                    encryption: Some(Encryption { secret, wraps_key: index == 0, is_author_known: true }),
                    ..Outgoing::from_record(RoomId::UNDISCLOSED, &record, priority, recipients.to_vec())
                }));
            }
        }
        servers.iter().for_each(|&server| room.keys[key_index].add_holder(server));
    }

    /// Returns `hint` as it crosses the links, or `None` if no other server is to get it.
    pub fn address_hint(&self, hint: Hint) -> Option<Hint> {
        let HintKind::Typing(id) = hint.kind else { return Some(hint) };
        let Some(room) = self.table.get_room(id) else { return id.is_seeded().then_some(hint) };
        if !room.has_server(self.server) {
            return None;
        } else if !room.is_private() {
            return Some(Hint { recipients: self.get_destination(room).1, ..hint });
        }
        let (epoch, recipients) = (derive_epoch(&room.state, &self.roster), self.list_other_servers(room));
        let key = room.keys.iter().filter(|key| key.epoch == epoch).max_by_key(|key| key.holders.len())?;
        let kind = HintKind::Typing(RoomId::from_creator(self.server, key.derive_pseudonym(&hint.user)));
        (!recipients.is_empty()).then(|| Hint { user: Arc::default(), kind, recipients, ..hint })
    }

    /// Returns the servers whose congestion decides whether a send to `room` is refused, unless the room is configured.
    pub fn list_room_servers(&self, room: RoomId) -> Option<BTreeSet<ServerId>> {
        self.table.get_room(room).filter(|_| room.get_configured_index().is_none()).map(|room| room.list_servers())
    }
}

/// Returns the members that determine the epoch of `room`.
fn select_exits(room: &Room) -> RoomState {
    let members = room.state.members.iter().filter(|member| member.marks.count(&MarkKind::EXITS) > 0);
    RoomState { members: members.cloned().collect(), ..RoomState::default() }
}
