//! Verifies the messages that the logs release, and applies the records among them.

use std::sync::Arc;

use super::entries::{EntryKey, put_entry};
use super::keys::{Envelope, PeerKeys, RoomKey, Secret, UNAUTHORIZED_EPOCH, UNUSABLE_EPOCH};
use super::obstacle::Obstacle;
use super::pending::Pass;
use super::record::{Attachment, KeyGrant, Record};
use super::state::{RoomState, derive_direct_room};
use super::{Access, Action, Directory, Room, UserId};
use thicket_base::message::{Delivery, Hint, HintKind, Message, MessageId, MessageKind, RoomId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

impl Directory {
    /// Returns whether `message` needs [`Self::receive_message`]. Any other is shown as it is.
    pub fn is_relevant(&self, message: &Message) -> bool {
        message.addressing.is_encrypted()
            || message.kind == MessageKind::Directory
            || message.kind.is_form()
            || !(message.room.get_configured_index().is_some() || message.room == RoomId::FEDERATION)
            || self.is_signed(message.room)
            || self.follows_removal(message)
    }

    pub fn receive_message(&mut self, now: Instant, store: &mut Store, message: &Arc<Message>, delivery: Delivery) {
        if message.kind == MessageKind::MEMBER_START {
            return self.receive_member_start(store, message, delivery);
        } else if self.follows_removal(message) {
            return;
        }
        self.actions.extend((message.kind == MessageKind::Directory).then(|| Action::Show(message.clone(), delivery)));
        self.held_messages.applied_ids.remove(&message.id);
        let is_replay =
            message.kind == MessageKind::Directory && store.run_operation(|storage| storage.is_shown(message.id));
        let pass = if is_replay { Pass::Replay(delivery) } else { Pass::First(delivery) };
        if let Err(obstacle) = self.process_message(now, store, message, pass) {
            self.add_pending_message(now, store, message.id, obstacle);
        }
        // What follows a recovered key in its log was lost with it.
        self.retry_pending_messages(now, store, |id| delivery == Delivery::Recovered && id.log == message.id.log);
    }

    /// A malformed or forged message is dropped.
    pub(super) fn process_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        message: &Arc<Message>,
        pass: Pass,
    ) -> Result<(), Obstacle> {
        let delivery = pass.get_delivery();
        if message.kind.is_form() {
            return self.process_form_message(message, delivery);
        } else if !message.addressing.is_encrypted() {
            if message.kind == MessageKind::Directory {
                return self.apply_unencrypted_record(now, store, message, pass);
            } else if message.kind == MessageKind::Roster {
                self.actions.push_back(Action::Report(message.clone()));
                return Ok(());
            }
            let Some((plaintext, verdict)) = self.open_message(message) else { return Ok(()) };
            self.actions
                .extend(verdict.select_delivery(message, delivery)?.map(|delivery| Action::Show(plaintext, delivery)));
            return Ok(());
        }
        let Some(envelope) = Envelope::parse(message) else { return Ok(()) };
        if message.kind.is_server_message() {
            // A recovering server gets its old messages again.
            if message.id.log.origin != self.server && delivery == Delivery::InOrder && !self.is_recovering() {
                let plaintext = self.decrypt_grant(message, &envelope, PeerKeys::Current);
                self.actions.extend(plaintext.map(|(plaintext, _)| Action::Report(Arc::new(plaintext))));
            }
            return Ok(());
        }
        self.process_room_message(now, store, message, &envelope, pass)
    }

    /// Decrypts and verifies a message of a private room, and then applies or shows it.
    fn process_room_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        message: &Arc<Message>,
        envelope: &Envelope,
        pass: Pass,
    ) -> Result<(), Obstacle> {
        // A grant is unwrapped first, so that a new room's cost does not depend on the number of known keys.
        let current_grant = self.decrypt_grant(message, envelope, PeerKeys::Current);
        let is_current_grant = current_grant.is_some();
        let (plaintext, secret) = match current_grant.or_else(|| self.decrypt_message(message, envelope)) {
            Some(result) => result,
            None if envelope.wrapped_keys.is_empty() => return Err(Obstacle::Key(envelope.hint)),
            None => self.decrypt_grant(message, envelope, PeerKeys::All).ok_or(Obstacle::WrappedKey(envelope.hint))?,
        };
        let (origin, is_record) = (message.id.log.origin, message.kind == MessageKind::Directory);
        let (record, attachments) = is_record.then(|| Record::decode(&plaintext.payload.bytes)).flatten().unzip();
        let attachments = attachments.unwrap_or_default();
        let is_continuation = attachments.contains(&Attachment::Continuation);
        if pass == Pass::Held && is_continuation && !self.held_messages.follows_applied_record(message.id) {
            return Err(Obstacle::Key(envelope.hint));
        }
        let mut new_keys = Vec::new();
        // A request for the invitation behind an exit notice would get another such notice.
        let is_exit_notice = matches!(&record, Some(Record::Grant(grant, _)) if grant.epoch == UNUSABLE_EPOCH);
        let confirmed_withdrawals = match &record {
            Some(Record::Confirmation(_, withdrawals)) => withdrawals.clone(),
            _ => Vec::new(),
        };
        let (mut room, state) = match record {
            Some(Record::Grant(mut grant, state)) => {
                // Whoever has stolen a replaced key must not choose the key for later messages.
                if !is_current_grant {
                    grant.epoch = UNUSABLE_EPOCH;
                    grant.other_keys.iter_mut().for_each(|key| key.epoch = UNUSABLE_EPOCH);
                }
                let Some(room) = self.find_granted_room(message, &grant, &state) else { return Ok(()) };
                let obstacle = if is_exit_notice { Obstacle::Authority(room.id) } else { Obstacle::Key(envelope.hint) };
                (accept_grant(room, message, grant, secret, &mut new_keys).ok_or(obstacle)?, state)
            }
            _ if plaintext.room == RoomId::UNDISCLOSED => return Ok(()),
            Some(Record::Private(state)) => (self.copy_room(plaintext.room), state),
            _ => (self.copy_room(plaintext.room), RoomState::default()),
        };
        let verdict = match is_record {
            true => self.verify_message(message, room.id, Some(&secret)),
            false => self.verify_plaintext(message, &plaintext, Some(&secret)),
        };
        let Some(delivery) = verdict.select_delivery(message, pass.get_delivery())? else {
            return Ok(());
        };
        // A fetch of another room's history releases the messages of every subscribed room, and an old membership has no span.
        let is_unrequested = pass == Pass::First(Delivery::History)
            && room.predates_spans()
            && room.get_access() == Some(Access::InviteOnly)
            && !room.local.has_skipped_messages
            && !message.is_addressed_to(self.server);
        // A tombstone that has waited for its withdrawal may be from an enclosure, which does not index it.
        let is_deferred = matches!(pass, Pass::Pending(_))
            && self.pending_messages.contains_key(&(Obstacle::Authority(room.id).get_hint(), message.id));
        if message.kind.is_chat()
            && !(is_deferred && message.kind == MessageKind::TOMBSTONE)
            && (is_unrequested || self.needs_enclosure(&room, message))
            && !store.is_enclosed(self.server, message.id)
        {
            self.withhold_message(now, store, room.id, message);
            if let Some(last) = room.find_outranking_id(message) {
                self.actions.push_back(Action::ShowIfAfter(Arc::new(plaintext), delivery, last));
            }
            // A relay has stored the text of a deferred tombstone, and a withdrawal may yet replace it.
            let may_be_erased = is_deferred && message.kind.has_text();
            return if may_be_erased { Err(Obstacle::Authority(room.id)) } else { Ok(()) };
        } else if !is_record && self.has_unauthorized_exit(room.id, origin) {
            return Err(Obstacle::Authority(room.id));
        }

        let key_index =
            room.keys.iter().position(|key| key.secret == secret).expect("the room has the key or was granted it");
        if origin != self.server {
            room.keys[key_index].add_holder(origin);
            room.extension.normal_grants.remove(&(key_index, origin));
        }
        if !plaintext.user.is_empty() {
            room.state.edit_member(&UserId { server: origin, name: plaintext.user.clone() });
        }
        let was_local = room.is_local(self.server);
        let lacks_invitation = room.get_description().is_none()
            && state.description.is_none()
            && !envelope.wrapped_keys.is_empty()
            && !is_exit_notice;
        let certified_state = self.verify_certificates(&room, origin, &attachments);
        self.merge_private_state(&mut room, message, false, certified_state);
        let mut obstacle = self.apply_private_record(now, &mut room, message, &state, pass);
        obstacle = obstacle.or(self.apply_confirmation(&mut room, message, Some(&secret), &confirmed_withdrawals));
        // The exits behind a key can be in this record, or in an earlier part of its state.
        let is_unauthorized = |(id, _): (MessageId, bool)| {
            id == message.id || is_continuation && id.log == message.id.log && id.sequence < message.id.sequence
        };
        if !new_keys.is_empty() && self.list_unauthorized_exits(room.id, origin).any(is_unauthorized) {
            new_keys.into_iter().for_each(|index| room.keys[index].epoch = UNAUTHORIZED_EPOCH);
            obstacle = Some(Obstacle::Authority(room.id));
        }
        // If the invitation was destroyed, the answer to a key request replaces it.
        let obstacle = obstacle.or(lacks_invitation.then_some(Obstacle::Key(envelope.hint)));
        if let Some(obstacle) = obstacle.filter(|_| pass == Pass::Held) {
            return Err(obstacle);
        } else if obstacle.is_none() && !matches!(pass, Pass::Replay(_)) {
            attachments
                .iter()
                .for_each(|attachment| self.apply_attachment(store, &mut room, message, attachment, pass));
            self.store_certificates(&mut room, &attachments);
            if origin == self.server {
                self.review_recovered_leave(&mut room, message, &state, &attachments);
            }
            self.bind_invitees(store, &mut room, &state, &attachments);
        }
        // A former member has answered a key request, and knows nothing of what followed its own exit.
        let is_outdated =
            origin != self.server && state.description.is_some() && !was_local && room.is_local(self.server);
        if is_outdated && self.has_unreadable_local_grant(store) {
            self.suspend_users(&mut room);
        }
        self.save_room(now, store, room);
        if message.kind == MessageKind::ROOM_HISTORY {
            // Each change of the room or the roster retries the messages under the room's keys.
            return self.accept_history(now, store, &plaintext).then_some(()).ok_or(Obstacle::Key(envelope.hint));
        } else if !is_record {
            self.actions.push_back(Action::Show(Arc::new(plaintext), delivery));
        }
        obstacle.map_or(Ok(()), Err)
    }

    fn apply_attachment(
        &mut self,
        store: &mut Store,
        room: &mut Room,
        record: &Message,
        attachment: &Attachment,
        pass: Pass,
    ) {
        let origin = record.id.log.origin;
        // A record, or its key, can return after the refill has ended.
        let is_new = !self.is_refilling() && !self.is_recovering() && pass == Pass::First(Delivery::InOrder);
        match attachment {
            Attachment::Invitation(invitation) => self.apply_invitation(store, room, invitation, origin, is_new),
            &Attachment::DirectLeave(rank) if origin == self.server => {
                room.extension.leave_rank = room.extension.leave_rank.max(Some(rank));
            }
            Attachment::PreviewedTexts(ranks) if origin == self.server => room.extension.previewed_ranks.extend(ranks),
            Attachment::Revocation(notice) => self.apply_revocation_notice(room, origin, notice),
            Attachment::LegacyInvitation(_) | Attachment::FirstRank(_) => {
                self.apply_legacy_attachment(store, room, record, attachment, is_new)
            }
            _ if origin != self.server => self.apply_query_attachment(store, room, origin, attachment),
            _ => {}
        }
    }

    /// Merges the authorized part of `state`, which is empty unless `message` is a record. Returns what the rest waits for.
    fn apply_private_record(
        &mut self,
        now: Instant,
        room: &mut Room,
        message: &Message,
        state: &RoomState,
        pass: Pass,
    ) -> Option<Obstacle> {
        let (origin, was_described) = (message.id.log.origin, room.get_description().is_some());
        let mut difference = state.get_difference(&room.state);
        let obstacle = room
            .remove_unauthorized_changes(self.server, origin, &mut difference)
            .then_some(Obstacle::Authority(room.id));
        self.merge_private_state(room, message, state.description.is_some(), difference);
        if pass == Pass::Held {
            return obstacle;
        }
        self.track_unauthorized_exits(now, room, message.id, state, obstacle.is_some());
        // A pending record is processed repeatedly, so it gets no answer.
        let is_final = pass.is_first() && obstacle.is_none() && room.get_description().is_some();
        if is_final
            && message.addressing.recipients == [self.server]
            && state.has_server(origin)
            && !room.has_server(origin)
        {
            self.send_exit_notice(room, origin);
        } else if is_final && was_described && message.addressing.recipients == [self.server] {
            self.answer_whole_state(room, origin, state);
        }
        obstacle
    }

    /// Returns `None` unless the grant's room can be private, and its origin can be in it.
    fn find_granted_room(&self, message: &Message, grant: &KeyGrant, state: &RoomState) -> Option<Room> {
        let id = match (u8::try_from(grant.room.0), Vec::from_iter(state.list_users()).as_slice()) {
            (Ok(generation), [first, second]) => Some(derive_direct_room([&first.user, &second.user], generation))
                .filter(|_| [first.user.server, second.user.server].contains(&message.id.log.origin))?,
            _ => Some(grant.room)
                .filter(|room| room.is_created() && !room.is_seeded() && room.get_flags() != RoomId::SIGNED_FLAG)?,
        };
        Some(self.copy_room(id)).filter(|room| room.get_access() != Some(Access::Open))
    }

    /// `is_whole_state` is whether the record of `message`, which has `difference`, describes the room.
    fn merge_private_state(
        &mut self,
        room: &mut Room,
        message: &Message,
        is_whole_state: bool,
        mut difference: RoomState,
    ) {
        let (origin, recipients) = (message.id.log.origin, &message.addressing.recipients);
        difference.description.take_if(|description| description.access == Access::Open);
        if origin == self.server && is_whole_state && room.id.get_creator() != Some(origin) {
            room.local.sponsored_servers.extend(recipients);
        }
        if difference.is_empty() {
            return;
        }
        // A late invitee has seen no invitation after its own, and would otherwise break the ring of comparisons.
        room.local.is_compared |= is_whole_state && room.get_description().is_some();
        let was_origin_absent = room.get_description().is_some() && !room.has_server(origin);
        let previous_servers = room.list_servers();
        room.merge_difference(&difference);
        room.queue_new_members(self.server, &difference, !self.is_refilling() && !self.is_recovering());
        // This server has missed these invitations, so it may have passed their servers' first messages before it subscribed.
        if is_whole_state && room.local.subscription.is_some() && !room.local.has_skipped_messages {
            let origins = &room.list_servers() - &previous_servers;
            let origins = origins.into_iter().filter(|&origin| origin != self.server);
            self.actions.extend(origins.map(|origin| Action::Backfill { room: room.id, origin, depth: u32::MAX }));
        }
        // Only a room's creation goes to all of its servers, so this one was invited later.
        room.local.is_compared |=
            is_whole_state && room.list_servers().into_iter().any(|server| !room.is_recipient(server, message));
        // The origin has missed what this server sent while it seemed to have left, and no inviter makes up for that.
        // In a direct room, that may be this server's own leave. In another room, it may be an invitation.
        let may_answer = room.has_server(self.server)
            || room.get_access() == Some(Access::Direct)
            || !room.local.sponsored_servers.is_empty();
        if was_origin_absent && origin != self.server && room.has_server(origin) && may_answer {
            room.local.outdated_servers.insert(origin);
        }
        room.local.has_skipped_messages |= self.has_lost_subscription(&difference);
        let mut dependent_servers = room.local.sponsored_servers.clone();
        // This is an own record that the disk had lost. The grant that followed an invitation in it may be destroyed.
        if origin == self.server {
            dependent_servers.extend(room.list_servers().difference(&previous_servers));
        }
        // A subscription does not bring a record that the server has passed before.
        let has_missed = |server| {
            !room.is_recipient(server, message)
                || !message.is_addressed_to(server) && room.may_precede_entry(server, &difference)
        };
        let missed_servers: Vec<_> =
            dependent_servers.into_iter().filter(|&server| room.has_server(server) && has_missed(server)).collect();
        room.local.outdated_servers.extend(missed_servers);
    }

    /// Undoes [`Self::address_hint`] for a hint without a user. Returns `None` if this server cannot identify its room.
    pub fn resolve_hint(&self, hint: &Hint) -> Option<Hint> {
        let HintKind::Typing(id) = hint.kind else { return None };
        let pseudonym = id.0 as u32;
        self.table.list_rooms_by_key_hint(pseudonym.to_be_bytes()[0]).find_map(|room| {
            let mut names = room.state.list_server_members(hint.origin).map(|member| &member.user.name);
            let user = names.find(|name| room.keys.iter().any(|key| key.derive_pseudonym(name) == pseudonym))?.clone();
            Some(Hint { user, kind: HintKind::Typing(room.id), ..hint.clone() })
        })
    }

    pub(super) fn retry_pending_messages(
        &mut self,
        now: Instant,
        store: &mut Store,
        is_recovered: impl Fn(MessageId) -> bool,
    ) {
        while let Some(hint) = self.stale_hints.pop_first() {
            let pending = self.pending_messages.range((hint, MessageId::MIN)..);
            let mut ids = Vec::from_iter(pending.take_while(|(key, _)| key.0 == hint).map(|(key, _)| key.1));
            // The records decide who may read the other messages.
            ids.sort_by_cached_key(|&id| store.read_message(id).map(|message| message.kind != MessageKind::Directory));
            for id in ids {
                let delivery = if is_recovered(id) { Delivery::Recovered } else { Delivery::History };
                let message = store.read_message(id);
                let obstacle = message
                    .and_then(|message| self.process_message(now, store, &message, Pass::Pending(delivery)).err());
                if obstacle.is_none_or(|obstacle| obstacle.get_hint() != hint) {
                    self.pending_messages.remove(&(hint, id));
                    put_entry::<()>(store, &EntryKey::PendingMessage(hint, id), None);
                    obstacle.into_iter().for_each(|obstacle| self.add_pending_message(now, store, id, obstacle));
                }
            }
        }
    }
}

/// Adds the keys of `grant` to `room`, and their indexes to `new_keys` unless they were usable already.
/// Returns `None` unless the room is new, or the origin is or was in it.
fn accept_grant(
    mut room: Room,
    message: &Message,
    grant: KeyGrant,
    secret: Secret,
    new_keys: &mut Vec<usize>,
) -> Option<Room> {
    let keys: Vec<_> =
        grant.other_keys.into_iter().chain([RoomKey { secret, epoch: grant.epoch, holders: Vec::new() }]).collect();
    let is_known = |room: &Room, key: &RoomKey| room.keys.iter().any(|known| known.secret == key.secret);
    let is_member = room.state.list_server_members(message.id.log.origin).next().is_some();
    if room.get_description().is_some() && !is_member && !keys.iter().any(|key| is_known(&room, key)) {
        return None;
    }
    if room.keys.is_empty() && !room.local.has_legacy_messages {
        // Any server can have sent an unencrypted record about this ID.
        room.state = RoomState::default();
    }
    for key in keys {
        match room.keys.iter().position(|known| known.secret == key.secret) {
            Some(index) if room.keys[index].epoch != UNAUTHORIZED_EPOCH => {}
            Some(index) => {
                room.keys[index].epoch = key.epoch;
                new_keys.push(index);
            }
            None => {
                new_keys.push(room.keys.len());
                room.keys.reserve_exact(1);
                room.keys.push(key.without_holders());
            }
        }
    }
    Some(room)
}
