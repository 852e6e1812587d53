//! Addresses and encrypts what this server sends in a room, and sends the keys and the state that must precede it.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use rand::RngExt;
use rustc_hash::FxBuildHasher;

use super::grants::select_exits;
use super::keys::{Encryption, derive_epoch};
use super::marks::MarkKind;
use super::record::{Attachment, Record, encode_value};
use super::splitting::{MAX_PART_BYTES, split_state};
use super::state::{Member, RoomState};
use super::{Access, Action, Directory, Plan, Room, RoomError};
use crate::message::{Draft, Hint, HintKind, Message, MessageId, MessageKind, Priority, RoomId, ServerId};
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::relation::prepend_target;

/// An answer that needs a grant for more servers relies on the grant of the server that drew the key.
const MAX_ANSWER_GRANT_RECIPIENTS: usize = 8;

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
        Self::new(room, build_record_draft(room, record, &[], priority), recipients, None)
    }

    /// Returns `record` of the private `room`, which the message does not name.
    pub(super) fn from_private_record(
        room: RoomId,
        (record, attachments): (&Record, &[Attachment]),
        priority: Priority,
        recipients: Vec<ServerId>,
        encryption: Encryption,
    ) -> Self {
        let draft = build_record_draft(RoomId::UNDISCLOSED, record, attachments, priority);
        Self::new(room, draft, recipients, Some(encryption))
    }
}

fn build_record_draft(room: RoomId, record: &Record, attachments: &[Attachment], priority: Priority) -> Draft {
    let (kind, payload) = (MessageKind::Directory, record.encode_with_attachments(attachments).into());
    Draft { room, kind, priority, user: Arc::default(), payload }
}

/// For the protocol log. It shows no user and no text.
impl std::fmt::Display for Outgoing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let record_type = self.draft.payload.bytes.first().filter(|_| self.draft.kind == MessageKind::Directory);
        write!(formatter, "record_type={record_type:x?} room={:x} recipients={:?}", self.real_room.0, self.recipients)
    }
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
                if draft.priority == Priority::Urgent && draft.kind.has_text() {
                    self.repeat_invitations(&mut room);
                }
                // An acknowledgement reaches one server, so it does not introduce its author to the others.
                // Nor does a signed withdrawal, which may be pending until its origin's authority is known.
                let is_signed_withdrawal = draft.kind == MessageKind::WITHDRAWAL && room.is_signed();
                let is_author_known = match draft.kind.is_acknowledgement() || is_signed_withdrawal {
                    true => draft.user.is_empty(),
                    // An urgent message may overtake the one that has named its author.
                    false => !self.introduce_author(&room, &draft.user) && draft.priority != Priority::Urgent,
                };
                let outgoing = self.encrypt_for_room(&mut room, draft, is_author_known, false);
                self.save_room(now, store, room);
                outgoing
            }
            room => {
                if draft.kind.is_chat() {
                    self.announce_member_start(store, draft.room);
                }
                let recipients = room.map(|room| self.get_destination(&room).1).unwrap_or_default();
                Outgoing::new(draft.room, draft, recipients, None)
            }
        }
    }

    /// Repeats this server's unanswered invitations as urgent, since an urgent text may overtake them.
    fn repeat_invitations(&mut self, room: &mut Room) {
        let mut invitations = std::mem::take(&mut room.extension.normal_invitations);
        invitations.retain(|user, _| {
            room.state.find_member(user).is_some_and(|member| member.is_present() && !member.is_bound())
        });
        // The text waits for these records, so each serves as many servers as its attachments allow.
        let (mut servers, mut attachments) = (Vec::new(), Vec::new());
        for server in BTreeSet::from_iter(invitations.keys().map(|user| user.server)) {
            let users = invitations.iter().filter(|(user, _)| user.server == server);
            let logs = users.filter_map(|(user, &log)| Some(Attachment::InviteeLog(user.clone(), log?)));
            let mut own_attachments = Vec::from_iter(logs);
            while encode_value(&own_attachments).len() > MAX_PART_BYTES {
                own_attachments.pop();
            }
            if !servers.is_empty() && encode_value(&(&attachments, &own_attachments)).len() > MAX_PART_BYTES {
                let (servers, attachments) = (std::mem::take(&mut servers), std::mem::take(&mut attachments));
                self.send_whole_state(room, &servers, &attachments, Priority::Urgent);
            }
            servers.push(server);
            attachments.extend(own_attachments);
        }
        if !servers.is_empty() {
            self.send_whole_state(room, &servers, &attachments, Priority::Urgent);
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
        let Plan { mut room, mut state, author, priority, known_log, held_messages } = plan;
        let mut attachments = Vec::from_iter(known_log.map(Attachment::KnownLog));
        if state.get_difference(&room.state).is_empty() {
            return;
        }
        let revoked_users = room.record_own_change(&self.get_local_user(&author), &mut state, !self.is_refilling());
        let is_new = room.get_description().is_none();
        if room.is_seeded() || state.description.as_ref().is_some_and(|description| description.access == Access::Open)
        {
            let difference = state.get_difference(&room.state);
            attachments.extend(self.issue_certificate(&room, &state));
            self.review_new_roles(store, &mut room, &difference, true);
            room.apply_own_state(state);
            self.update_subscription(now, &mut room, true);
            self.send_unsent_state(&mut room, &attachments, priority);
            self.send_revocation_notices(&mut room, &revoked_users);
            return self.save_room(now, store, room);
        }

        room.mark_administering_servers(&mut state);
        if state.description.as_ref().is_some_and(|description| description.access == Access::InviteOnly) {
            room.add_boundaries(&mut state, self.server, self.get_last_rank(&room));
        }
        let difference = state.get_difference(&room.state);
        // The servers that were in the room get the change under the old key, so that a removed one learns of it too.
        let previous_servers = room.state.list_servers();
        room.local.unsent.merge(&difference);
        for member in difference.list_users().filter(|member| member.has_invitation_mark()) {
            if priority == Priority::Normal && member.user.server != self.server {
                room.extension.normal_invitations.insert(member.user.clone(), known_log);
            }
        }
        let history = if is_new { None } else { self.plan_history(store, &room, &difference) };
        attachments.extend(history.iter().map(|history| Attachment::Invitation(history.invitation.clone())));
        attachments.extend(self.issue_certificate(&room, &state));
        let is_answer = !is_new && self.is_answer(&room, &room.local.unsent);
        if !is_new {
            attachments.extend(self.record_direct_leave(store, &mut room, &difference, &held_messages));
            self.send_unsent_state(&mut room, &attachments, priority);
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
            // The whole state of an existing room may have other invitations of that server's users.
            let invitee = difference.list_users().find(|member| member.has_invitation_mark()).filter(|_| !is_new);
            if let Some((invitee, log)) = invitee.zip(known_log) {
                attachments.retain(|attachment| *attachment != Attachment::KnownLog(log));
                attachments.push(Attachment::InviteeLog(invitee.user.clone(), log));
            }
            self.send_whole_state(&mut room, &new_servers, &attachments, priority);
        }
        if !is_new {
            // In a direct room, the only records that can omit the invitee are those that this server recovers later.
            room.local.sponsored_servers.extend(&new_servers);
        }
        if let Some(history) = history {
            room.local.sponsored_servers.insert(history.invitation.server);
            self.send_history(store, &mut room, history, !new_servers.is_empty());
        }
        self.send_revocation_notices(&mut room, &revoked_users);
        // An answer may arrive long before its key, so it does not introduce its author.
        if !is_answer && difference.find_member(&self.get_local_user(&author)).is_some() {
            self.introduce_author(&room, &author);
        }
        self.save_room(now, store, room);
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
    fn is_answer(&self, room: &Room, part: &RoomState) -> bool {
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
    fn encrypt_for_room(&mut self, room: &mut Room, draft: Draft, is_author_known: bool, is_answer: bool) -> Outgoing {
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
}
