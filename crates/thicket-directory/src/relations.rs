//! Who may refer to a message, and the forms that tombstones and acknowledgements take in each kind of room.

use std::sync::Arc;

use super::keys::{Encryption, Envelope};
use super::obstacle::Obstacle;
use super::record::{Record, encode_value};
use super::{Action, Directory, Outgoing, Room, RoomError};
use thicket_base::message::{
    Addressing, Delivery, Draft, Message, MessageId, MessageKind, Payload, Priority, RoomId, ServerId,
};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

impl Directory {
    /// Records this server's new withdrawal `id` as verified, and sends every server a copy if it needs a [`Record::Withdrawal`].
    pub fn announce_withdrawal(&mut self, now: Instant, store: &mut Store, id: MessageId) {
        self.record_verified_withdrawal(now, store, id);
        if let Some(message) = store.read_message(id).filter(|message| message.is_announced_withdrawal()) {
            let record = Record::Withdrawal(message);
            self.actions.push_back(Action::Send(Outgoing::from_record(
                RoomId::FEDERATION,
                &record,
                Priority::Normal,
                Vec::new(),
            )));
        }
    }

    /// Applies the `withdrawal` in a record of `origin`. In a signed room it has its own signature.
    pub(super) fn accept_withdrawal(&mut self, origin: ServerId, withdrawal: Arc<Message>) -> Result<(), Obstacle> {
        let is_valid = withdrawal.kind == MessageKind::WITHDRAWAL
            && withdrawal.id.log.origin == origin
            && !withdrawal.addressing.is_encrypted()
            && withdrawal.is_well_formed();
        if let Some((_, verdict)) = is_valid.then(|| self.open_message(&withdrawal)).flatten()
            && verdict.select_delivery(&withdrawal, Delivery::History)?.is_some()
        {
            self.actions.push_back(Action::Withdraw(withdrawal));
        }
        Ok(())
    }

    /// Returns the plaintext of the message `id` of `room`. It has text, or is a tombstone.
    pub fn find_target(&self, store: &mut Store, room: RoomId, id: MessageId) -> Result<Arc<Message>, RoomError> {
        let stored = store.read_message(id).filter(|message| message.kind.is_chat() && room != RoomId::FEDERATION);
        let target = stored.and_then(|message| self.preview_message(&message));
        target
            .filter(|target| target.room == room && target.kind != MessageKind::WITHDRAWAL)
            .ok_or(RoomError::UnknownTarget(id))
    }

    /// Checks that the user of `draft` may refer to `target` in that way. Returns the ID to name and the priority to send with.
    pub fn check_relation(
        &self,
        store: &mut Store,
        draft: &Draft,
        target: MessageId,
    ) -> Result<(MessageId, Priority), RoomError> {
        let message = self.find_target(store, draft.room, target)?;
        let is_author = target.log.origin == self.server && message.user == draft.user;
        let is_administrator = |room: &Arc<Room>| room.is_administrator(&self.get_local_user(&draft.user));
        match draft.kind {
            MessageKind::REPLY => Ok((target, draft.priority)),
            _ if message.kind == MessageKind::TOMBSTONE => Err(RoomError::Withdrawn(target)),
            MessageKind::CORRECTION if is_author => {
                let original = message.get_target().filter(|_| message.kind == MessageKind::CORRECTION);
                Ok((original.unwrap_or(target), message.priority))
            }
            MessageKind::CORRECTION => Err(RoomError::NotAuthor(draft.user.clone(), target)),
            // A server that follows only urgent messages has normal ones too: its own, and those from before it switched.
            MessageKind::WITHDRAWAL if is_author || self.table.get_room(draft.room).is_some_and(is_administrator) => {
                Ok((target, Priority::Urgent))
            }
            MessageKind::WITHDRAWAL => Err(RoomError::NotAuthor(draft.user.clone(), target)),
            _ => Ok((target, Priority::Normal)),
        }
    }

    /// Returns what replaces the `stored` message, or `None` unless this server can tell that it is in `room`. Every server
    /// derives the same tombstone.
    pub fn build_tombstone(&mut self, stored: &Message, room: RoomId) -> Option<Message> {
        // A signature would confirm a guess of the text.
        let addressing = Addressing { signature: None, ..stored.addressing.clone() };
        let erase_text = |message: Message| {
            let corrected_id = message.get_target().filter(|_| message.kind == MessageKind::CORRECTION);
            let payload = corrected_id.map(|id| Payload::from(encode_value(&id))).unwrap_or_default();
            Message { kind: MessageKind::TOMBSTONE, payload, addressing, ..message }
        };
        if !stored.addressing.is_encrypted() {
            return (stored.room == room).then(|| erase_text(stored.clone()));
        }
        let (plaintext, secret) =
            self.decrypt_message(stored, &Envelope::parse(stored)?).filter(|(plaintext, _)| plaintext.room == room)?;
        // Later messages may rely on this one to have named its author.
        let encryption = Encryption { secret, wraps_key: false, is_author_known: false };
        let mut tombstone = erase_text(Message { room: stored.room, ..plaintext });
        encryption.encrypt_message(&mut self.pairwise_keys, &mut tombstone);
        Some(tombstone)
    }

    /// Returns whether the messages of `room` are encrypted.
    pub fn is_private(&self, room: RoomId) -> bool {
        self.table.get_room(room).is_some_and(|room| room.is_private())
    }

    pub fn count_room_servers(&self, room: RoomId) -> usize {
        let count_configured = || self.federation.get_rooms().get(room.get_configured_index()?).map(Vec::len);
        self.table.get_room(room).map(|room| room.count_servers()).or_else(count_configured).unwrap_or(0)
    }

    /// Returns whether `server` may be told who has acknowledged a message of `room`.
    pub fn may_read_acknowledgements(&self, room: RoomId, server: ServerId) -> bool {
        match self.table.get_room(room) {
            Some(room) => room.has_server(server) && !self.table.is_closed(room),
            None => self.federation.get_configured_rooms(server).is_some_and(|rooms| rooms.contains_urgent(room)),
        }
    }

    /// Like [`Self::prepare_draft`], for a draft about the message `order` that only `recipient` is to get.
    pub fn prepare_addressed_draft(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        order: MessageId,
        recipient: ServerId,
    ) -> Outgoing {
        if let Some(room) = self
            .table
            .get_room(draft.room)
            .cloned()
            .filter(|room| room.is_private() && recipient != self.server && !room.has_server(recipient))
        {
            // The order's origin has left, and lacks the present key.
            let stored_order = store.read_message(order).filter(|_| order.log.origin == recipient);
            let secret = stored_order.and_then(|order| self.find_secret(&order));
            let encryption = self.send_pairwise_key(&room, recipient, secret, draft.user.is_empty());
            return Outgoing::new(
                room.id,
                Draft { room: RoomId::UNDISCLOSED, ..draft },
                vec![recipient],
                Some(encryption),
            );
        }
        let mut outgoing = self.prepare_draft(now, store, draft);
        outgoing.draft.room = RoomId::UNDISCLOSED;
        outgoing.recipients = Vec::from_iter((recipient != self.server).then_some(recipient));
        outgoing
    }

    /// Records the stored withdrawal `id` as verified, if its room is signed.
    pub(super) fn record_verified_withdrawal(&mut self, now: Instant, store: &mut Store, id: MessageId) {
        let Some((plaintext, _)) = store.read_message(id).and_then(|message| self.open_message(&message)) else {
            return;
        };
        if self.is_signed(plaintext.room) {
            let mut room = self.copy_room(plaintext.room);
            room.extension.verified_withdrawals.extend(plaintext.get_target().map(|target| (id, target)));
            self.review_room(now, store, room);
        }
    }
}
