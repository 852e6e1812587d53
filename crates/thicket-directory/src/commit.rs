//! Commits a local user's draft or change of a room.

use std::collections::BTreeSet;
use std::hash::BuildHasher;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;

use super::direct::get_log_tag;
use super::local_state::WrittenText;
use super::record::{Attachment, encode_value};
use super::splitting::MAX_PART_BYTES;
use super::state::RoomState;
use super::{Access, Directory, Outgoing, Plan, Room, RoomError};
use thicket_base::message::{Draft, LogId, MessageKind, Priority, RoomId, ServerId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

impl Directory {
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

    /// Records that the servers of `room` are told the name `author`. Returns `false` if they had been already.
    fn introduce_author(&mut self, room: &Room, author: &Arc<str>) -> bool {
        let servers_hash = FxBuildHasher.hash_one(room.state.list_servers());
        self.introduced_authors.insert((room.id, author.clone()), servers_hash) != Some(servers_hash)
    }

    /// Returns `draft`, which names the form's room, in the form that crosses the links. A definition ignores `recipients`.
    pub fn prepare_form_message(
        &mut self,
        store: &mut Store,
        draft: Draft,
        recipients: &BTreeSet<ServerId>,
    ) -> Result<Outgoing, RoomError> {
        self.check_draft(store, &draft)?;
        let (id, room) = (draft.room, self.table.get_room(draft.room));
        if id == RoomId::FEDERATION || room.is_some_and(|room| room.is_private()) {
            return Err(RoomError::PrivateFormRoom);
        } else if draft.kind == MessageKind::FORM {
            if !room.is_some_and(|room| room.is_administrator(&self.get_local_user(&draft.user))) {
                return Err(RoomError::NotAdministrator(draft.user));
            }
            let payload = [encode_value(&id), draft.payload.bytes].concat().into();
            return Ok(Outgoing::new(id, Draft { room: RoomId::FEDERATION, payload, ..draft }, Vec::new(), None));
        }
        let mut servers = Vec::new();
        for &server in recipients {
            let entry = self.roster.get_server(server).ok_or(RoomError::UnknownServer(server))?;
            servers.extend((!entry.is_retired).then_some(server));
        }
        if servers.is_empty() {
            return Err(RoomError::UnknownServer(recipients.first().copied().unwrap_or(self.server)));
        }
        servers.retain(|&server| server != self.server);
        Ok(Outgoing::new(RoomId::UNDISCLOSED, Draft { room: RoomId::UNDISCLOSED, ..draft }, servers, None))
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

    /// Reports that the local user `author` has written a text in the room `id`, in `log`.
    pub fn record_written_text(&mut self, now: Instant, store: &mut Store, id: RoomId, author: Arc<str>, log: LogId) {
        if self.table.get_room(id).is_some_and(|room| room.get_access() == Some(Access::Direct)) {
            let mut room = self.copy_room(id);
            room.extension.written_texts.insert(author, WrittenText { reserved: 0, log });
            room.extension.written_logs.insert(get_log_tag(log));
            self.save_room(now, store, room);
        }
    }
}
