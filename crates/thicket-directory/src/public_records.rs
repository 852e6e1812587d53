//! Applies the unencrypted records: those of open rooms, and the requests for keys and states.

use std::sync::Arc;

use super::keys::{Envelope, get_fingerprint};
use super::marks::MarkKind;
use super::obstacle::Obstacle;
use super::pending::Pass;
use super::record::{Attachment, Record, StateDigest};
use super::state::RoomState;
use super::{Access, Action, Directory, Room, UserId, legacy};
use thicket_base::message::{Delivery, Message, RoomId, ServerId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

impl Directory {
    pub(super) fn apply_unencrypted_record(
        &mut self,
        now: Instant,
        store: &mut Store,
        message: &Message,
        pass: Pass,
    ) -> Result<(), Obstacle> {
        let origin = message.id.log.origin;
        let (record, attachments) = Record::decode(&message.payload.bytes).unzip();
        let attachments = attachments.unwrap_or_default();
        if pass == Pass::Held && (record.is_none() || attachments.contains(&Attachment::Continuation)) {
            return Ok(());
        }
        match record {
            Some(Record::Public(id, state)) if id.is_created() || id.is_seeded() => {
                // A fetch of history releases old records again.
                if origin == self.server
                    && pass.get_delivery() != Delivery::History
                    && state
                        .find_member(&UserId::from_server(origin))
                        .is_some_and(|member| !member.is_subscription_only())
                {
                    self.handle_own_membership(now, store, id, message.id.log);
                }
                return self.apply_public_record(now, store, message, self.copy_room(id), &state, &attachments);
            }
            Some(Record::Withdrawal(withdrawal)) if origin != self.server => {
                return self.accept_withdrawal(origin, withdrawal);
            }
            Some(Record::Confirmation(id, withdrawals)) if id.is_created() || id.is_seeded() => {
                let mut room = self.copy_room(id);
                if self.verify_public_record(message, &room)? {
                    let obstacle = self.apply_confirmation(&mut room, message, None, &withdrawals);
                    self.save_room(now, store, room);
                    return obstacle.map_or(Ok(()), Err);
                }
            }
            Some(_) if !pass.is_first() => {}
            Some(Record::KeyRequest { fingerprint, message: id }) if origin != self.server => {
                let entry = self.roster.get_server(origin);
                entry
                    .filter(|entry| get_fingerprint(&entry.public_key) == fingerprint)
                    .ok_or(Obstacle::RequestedKey)?;
                let decrypt = |message: Arc<Message>| self.decrypt_message(&message, &Envelope::parse(&message)?);
                let (plaintext, _) = store.read_message(id).and_then(decrypt).ok_or(Obstacle::RequestedKey)?;
                let mut room = self.copy_room(plaintext.room);
                // The request is not repeated, and this server may yet learn of the room or of the origin's invitation.
                if !room.has_server(origin) || room.get_description().is_none() {
                    let obstacle = Obstacle::Authority(room.id);
                    if !room.has_server(origin)
                        && !self.pending_messages.contains_key(&(obstacle.get_hint(), message.id))
                    {
                        self.send_exit_notice(&room, origin);
                    }
                    return Err(obstacle);
                }
                // A record that is yet to be recovered may remove the origin, whose answer is then an exit notice.
                if self.table.is_closed(&room) {
                    return Err(Obstacle::RequestedKey);
                }
                room.local.outdated_servers.insert(origin);
                self.save_room(now, store, room);
            }
            Some(Record::StateDigest(digest)) if origin != self.server => self.handle_state_digest(origin, digest),
            Some(Record::StateRequest(digest)) if origin != self.server => {
                self.handle_state_request(now, store, origin, digest)
            }
            Some(_) => {}
            None => {
                if let Some(mut room) = legacy::apply_record(self.server, message, |id| self.copy_room(id)) {
                    let previous = self.copy_room(room.id);
                    self.bind_legacy_invitees(store, &mut room, &previous);
                    self.save_room(now, store, room);
                }
            }
        }
        Ok(())
    }

    /// Returns whether the unencrypted record `message` is authentic, and can be about `room`.
    fn verify_public_record(&self, message: &Message, room: &Room) -> Result<bool, Obstacle> {
        let is_public =
            !room.is_private() && !room.id.has_flag(RoomId::ENCRYPTED_FLAG) && message.room == RoomId::FEDERATION;
        Ok(is_public
            && self.verify_message(message, room.id, None).select_delivery(message, Delivery::InOrder)?.is_some())
    }

    fn apply_public_record(
        &mut self,
        now: Instant,
        store: &mut Store,
        message: &Message,
        mut room: Room,
        state: &RoomState,
        attachments: &[Attachment],
    ) -> Result<(), Obstacle> {
        if !self.verify_public_record(message, &room)? {
            return Ok(());
        }
        let origin = message.id.log.origin;
        let certified_state = self.verify_certificates(&room, origin, attachments);
        room.state.merge(&certified_state);
        self.review_new_roles(store, &mut room, &certified_state, false);
        let mut difference = state.get_difference(&room.state);
        difference
            .description
            .take_if(|description| description.access != Access::Open || room.id.get_creator() != Some(origin));
        let obstacle = room
            .remove_unauthorized_changes(self.server, origin, &mut difference)
            .then_some(Obstacle::Authority(room.id));
        let was_origin_present = room.has_server(origin);
        room.state.merge(&difference);
        // The origin's other stripes may have passed its later messages before this server subscribed.
        let is_late_join = origin != self.server && !was_origin_present && room.has_server(origin);
        self.actions
            .extend((is_late_join && room.local.subscription.is_some()).then_some(Action::BackfillFrom(message.id)));
        self.review_new_roles(store, &mut room, &difference, self.follows_disk_loss(attachments));
        if obstacle.is_none() {
            self.store_certificates(&mut room, attachments);
        }
        for attachment in attachments {
            if let Attachment::Revocation(notice) = attachment {
                self.apply_revocation_notice(&mut room, origin, notice);
            }
        }
        room.local.has_skipped_messages |= self.has_lost_subscription(&difference);
        self.save_room(now, store, room);
        obstacle.map_or(Ok(()), Err)
    }

    /// Returns whether `difference`, which has only new marks, declares a subscription of this server.
    pub(super) fn has_lost_subscription(&self, difference: &RoomState) -> bool {
        let own_entry = difference.find_member(&UserId::from_server(self.server));
        own_entry.is_some_and(|member| member.marks.has_active(&[MarkKind::SUBSCRIBED]))
    }

    /// If the state has changed since `digest`, its own comparison follows.
    pub(super) fn handle_state_request(
        &mut self,
        now: Instant,
        store: &mut Store,
        origin: ServerId,
        digest: StateDigest,
    ) {
        if let Some(mut room) = self.find_room_by_digest(origin, digest).map(|room| Room::clone(room)) {
            room.local.outdated_servers.insert(origin);
            self.save_room(now, store, room);
        }
    }
}
