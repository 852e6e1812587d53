//! Addresses and encrypts what this server sends in a room, and sends the keys and the state that must precede it.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::RngExt;

use super::action::build_record_draft;
use super::grants::select_exits;
use super::keys::{Encryption, Secret, derive_epoch};
use super::marks::MarkKind;
use super::member::Member;
use super::record::{Attachment, Record, encode_value};
use super::splitting::{MAX_PART_BYTES, split_state};
use super::state::RoomState;
use super::{Access, Action, Directory, Outgoing, Room, RoomError};
use thicket_base::message::{Draft, Hint, HintKind, Message, MessageKind, Priority, RoomId, ServerId};
use thicket_base::wire::relation::prepend_target;

/// An answer that needs a grant for more servers relies on the grant of the server that drew the key.
const MAX_ANSWER_GRANT_RECIPIENTS: usize = 8;

impl Room {
    /// Such a server may have left, and ended its subscription, while the invitation was on its way.
    fn has_unanswered_invitation(&self, server: ServerId) -> bool {
        let is_unanswered = |member: &Member| !member.is_server() && member.is_present() && !member.is_bound();
        self.state.list_server_members(server).any(is_unanswered)
            || self.local.unsent.list_server_members(server).any(Member::has_invitation_mark)
    }

    /// Returns whether `server` wrote `message` of this room, or was sent it.
    pub(super) fn is_recipient(&self, server: ServerId, message: &Message) -> bool {
        message.is_addressed_to(server) || message.room == self.id && self.state.is_subscribed(server)
    }
}

impl Directory {
    /// Turns the message of `outgoing`, which now has its ID, into the form that is stored and sent.
    pub fn finish_message(&mut self, outgoing: &Outgoing, message: &mut Message) {
        message.addressing.recipients.clone_from(&outgoing.recipients);
        if let Some(room) =
            self.table.get_room(outgoing.real_room).filter(|room| message.kind.is_chat() && room.is_private())
        {
            message.room_clock = message.room_clock.max(room.get_min_clock());
        }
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
        } else if message.kind == MessageKind::FORM_ANSWER {
            self.encrypt_form_answer(message);
        }
        if is_signed && !has_mac {
            let secret = outgoing.encryption.as_ref().map(|encryption| &encryption.secret);
            self.sign_message(message, outgoing.real_room, secret);
        }
    }

    /// Returns the room and the recipients that a message to all servers of `room` names.
    pub(super) fn get_destination(&self, room: &Room) -> (RoomId, Vec<ServerId>) {
        if room.is_seeded() {
            return (room.id, Vec::new());
        }
        let mut recipients = self.list_other_servers(room);
        let has_subscribers = recipients.iter().any(|&server| room.state.is_subscribed(server));
        recipients.retain(|&server| !room.state.is_subscribed(server) || room.has_unanswered_invitation(server));
        (if room.is_private() && !has_subscribers { RoomId::UNDISCLOSED } else { room.id }, recipients)
    }

    pub(super) fn list_other_servers(&self, room: &Room) -> Vec<ServerId> {
        room.state.list_servers().into_iter().filter(|&server| server != self.server).collect()
    }

    /// Returns `draft` encrypted for `recipient` alone, under a key that the message itself carries.
    pub fn prepare_server_message(&mut self, draft: Draft, recipient: ServerId) -> Result<Outgoing, RoomError> {
        let entry = self.roster.get_server(recipient).filter(|entry| !entry.is_retired && recipient != self.server);
        entry.ok_or(RoomError::UnknownServer(recipient))?;
        let encryption = Encryption { secret: self.rng.random(), wraps_key: true, is_author_known: true };
        Ok(Outgoing::new(RoomId::UNDISCLOSED, draft, vec![recipient], Some(encryption)))
    }

    pub(super) fn send_deferred_records(&mut self, room: &mut Room, priority: Priority) {
        self.send_unsent_state(room, &[], priority);
        // A server that seems to have left keeps its entry, since it does not repeat its request.
        let mut servers =
            Vec::from_iter(room.local.outdated_servers.extract_if(.., |&server| room.state.has_server(server)));
        if !servers.is_empty() {
            servers.retain(|&server| server != self.server);
            self.send_whole_state(room, &servers, &[], priority);
        }
    }

    /// Returns whether `part` only has answers and joins of this server, which every server of a new room sends.
    pub(super) fn is_answer(&self, room: &Room, part: &RoomState) -> bool {
        let kinds = [MarkKind::ACCOUNT, MarkKind::ACCEPTED, MarkKind::SUBSCRIBED, MarkKind::UNKNOWN];
        let is_own_answer = |member: &Member| {
            member.user.server == self.server && member.marks.iter().all(|mark| kinds.contains(&mark.kind))
        };
        room.get_access() == Some(Access::InviteOnly) && part.marks.is_empty() && part.members.iter().all(is_own_answer)
    }

    /// `attachments` go with the last record.
    pub(super) fn send_unsent_state(&mut self, room: &mut Room, attachments: &[Attachment], priority: Priority) {
        let unsent = room.local.unsent.clone();
        if unsent.is_empty() {
            return;
        }
        let (mut state, mut change) = (room.state.clone(), unsent.clone());
        state.merge(&unsent);
        change.add_remaining_administrators(&state);
        let mut attachments = attachments.to_vec();
        room.attach_certificates(self.server, room.needs_authority(self.server, &change), &mut attachments);
        // No key keeps a removed user of an open room from a later text, which could overtake a long record.
        let is_open_removal =
            !room.is_private() && change.members.iter().any(|member| member.marks.has_active(&[MarkKind::REMOVED]));
        let mut chain =
            attachments.pop_if(|attachment| is_open_removal && matches!(attachment, Attachment::Certificates(_)));
        let mut other_administrators = RoomState::default();
        if is_open_removal {
            // One remaining administrator keeps the room from passing to everybody until the others arrive.
            other_administrators
                .members
                .extend(change.members.extract_if(.., |member| unsent.find_member(&member.user).is_none()));
            change.merge(&RoomState {
                members: Vec::from_iter(other_administrators.members.pop()),
                ..RoomState::default()
            });
        }
        let is_answer = self.is_answer(room, &change);
        for member in
            unsent.list_server_members(self.server).filter(|member| member.marks.has_active(&[MarkKind::ACCEPTED]))
        {
            change.merge(&room.select_provenance(&member.user));
            // The join may overtake its invitation, and a server that knows of a member has to know its span.
            let marks = room.state.find_member(&member.user).into_iter().flat_map(|member| member.marks.iter());
            let starts = marks.filter(|mark| mark.kind == MarkKind::SPAN_START && mark.tag > 0);
            change.edit_member(&member.user).marks.merge(&starts.last().into_iter().collect());
        }
        let mut parts = split_state(change);
        if !attachments.is_empty() && encode_value(&(parts.last(), &attachments)).len() > MAX_PART_BYTES {
            parts.push(RoomState::default());
        }
        let last_index = parts.len() - 1;
        for (index, part) in parts.into_iter().enumerate() {
            let mut part_attachments = Vec::from_iter((index > 0).then_some(Attachment::Continuation));
            part_attachments.extend_from_slice(if index == last_index { &attachments } else { &[] });
            let record = if room.is_private() { Record::Private(part) } else { Record::Public(room.id, part) };
            self.send_record(room, &record, &part_attachments, priority, is_answer);
        }
        if chain.is_some() || !other_administrators.is_empty() {
            for part in split_state(other_administrators) {
                self.send_record(room, &Record::Public(room.id, part), chain.take().as_slice(), priority, false);
            }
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

    /// Sends `record` to the servers of a private `room`, and otherwise to every server.
    pub(super) fn send_record(
        &mut self,
        room: &mut Room,
        record: &Record,
        attachments: &[Attachment],
        priority: Priority,
        is_answer: bool,
    ) {
        let outgoing = if room.is_private() {
            self.encrypt_for_room(room, build_record_draft(room.id, record, attachments, priority), true, is_answer)
        } else {
            Outgoing::new(
                room.id,
                build_record_draft(RoomId::FEDERATION, record, attachments, priority),
                Vec::new(),
                None,
            )
        };
        self.actions.push_back(Action::Send(outgoing));
    }

    /// Returns `draft` for all servers of the private room `room`, after sending the key to those that may lack it.
    ///
    /// If each invitee wrapped the key of its [answer](Self::is_answer) for every other one, the cost of a new room would
    /// grow with the square of its size.
    pub(super) fn encrypt_for_room(
        &mut self,
        room: &mut Room,
        draft: Draft,
        is_author_known: bool,
        is_answer: bool,
    ) -> Outgoing {
        let (key_index, is_new_key) = self.choose_key(room);
        let (key, mut servers) = (&room.keys[key_index], self.list_other_servers(room));
        // An urgent message may overtake a grant that is not.
        let may_overtake =
            |server| draft.priority == Priority::Urgent && room.extension.normal_grants.contains(&(key_index, server));
        servers.retain(|&server| !key.has_holder(server) || may_overtake(server));
        if is_answer && servers.len() > MAX_ANSWER_GRANT_RECIPIENTS && !key.has_holder(self.server) {
            // One copy is left, so that this server can read its own log after a disk loss.
            servers =
                key.holders.iter().find(|&&server| room.has_server(server)).map_or(servers, |&server| vec![server]);
        }
        if is_new_key || !servers.is_empty() {
            self.send_keys(room, key_index, &[], &servers, draft.priority);
        }
        let (wire_room, recipients) = self.get_destination(room);
        let encryption = Encryption { secret: room.keys[key_index].secret, wraps_key: false, is_author_known };
        if draft.kind.is_chat() {
            self.repeat_leaves(room, &encryption);
        }
        Outgoing::new(room.id, Draft { room: wire_room, ..draft }, recipients, Some(encryption))
    }

    /// Sends each of the room's `leave_recipients` the exits of its own users. They are urgent, since any later text may be.
    fn repeat_leaves(&mut self, room: &mut Room, encryption: &Encryption) {
        let mut servers = std::mem::take(&mut room.local.leave_recipients);
        servers.retain(|&server| server != self.server && room.has_server(server));
        for server in servers {
            let mut exits = select_exits(room);
            exits.members.retain(|member| member.user.server == server);
            exits.add_remaining_administrators(&room.state);
            for record in split_state(exits).into_iter().map(Record::Private) {
                let encryption = Encryption { is_author_known: true, ..*encryption };
                let outgoing =
                    Outgoing::from_private_record(room.id, (&record, &[]), Priority::Urgent, vec![server], encryption);
                self.actions.push_back(Action::Send(outgoing));
            }
        }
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

    /// Sends `servers` the present key of `room` and those with `secrets`, unless they have them. Returns how to encrypt with the former.
    pub(super) fn share_keys(&mut self, room: &mut Room, servers: &[ServerId], secrets: &[Secret]) -> Encryption {
        let key_index = self.choose_key(room).0;
        let is_needed = |index: &usize| {
            let key = &room.keys[*index];
            (*index == key_index || secrets.contains(&key.secret))
                && servers.iter().any(|&server| !key.has_holder(server))
        };
        let needed_indexes = Vec::from_iter((0..room.keys.len()).filter(is_needed));
        if !needed_indexes.is_empty() {
            self.send_keys(room, key_index, &needed_indexes, servers, Priority::Normal);
        }
        Encryption { secret: room.keys[key_index].secret, wraps_key: false, is_author_known: true }
    }

    /// Sends `attachment` to only `server` of the private `room`.
    pub(super) fn send_attachment(&mut self, room: &mut Room, server: ServerId, attachment: Attachment) {
        let (record, encryption) = (Record::Private(RoomState::default()), self.share_keys(room, &[server], &[]));
        let outgoing = Outgoing::from_private_record(
            room.id,
            (&record, &[attachment]),
            Priority::Normal,
            vec![server],
            encryption,
        );
        self.actions.push_back(Action::Send(outgoing));
    }
}
