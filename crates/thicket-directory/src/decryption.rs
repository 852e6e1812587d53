//! Finds the key of a message and decrypts it, without changing any room.

use std::sync::Arc;

use super::keys::{Envelope, PeerKeys, RoomCipher, Secret};
use super::signatures::Verdict;
use super::{Directory, Room};
use thicket_base::message::{Message, MessageKind, RoomId};
use thicket_base::wire::relation::AcknowledgementBody;

impl Directory {
    /// Returns `message` as clients may read it, or `None` if it is forged or lacks its key. A record stays as it is.
    pub fn preview_message(&self, message: &Arc<Message>) -> Option<Arc<Message>> {
        self.open_message(message).filter(|(_, verdict)| verdict.is_authentic()).map(|(plaintext, _)| plaintext)
    }

    /// Like [`Self::preview_message`], but `None` for a message that may be shown only as history.
    pub fn preview_held_message(&self, message: &Arc<Message>) -> Option<Arc<Message>> {
        let (plaintext, _) = self.open_message(message).filter(|(_, verdict)| *verdict == Verdict::Valid)?;
        Some(plaintext).filter(|plaintext| {
            self.table
                .get_room(plaintext.room)
                .is_none_or(|room| !room.is_private() || room.is_shown_directly(self.server, message))
                && !self.may_follow_removal(message)
        })
    }

    pub(super) fn open_message(&self, message: &Arc<Message>) -> Option<(Arc<Message>, Verdict)> {
        if message.kind == MessageKind::Directory {
            Some((message.clone(), Verdict::Valid))
        } else if message.kind == MessageKind::ROOM_HISTORY || message.kind.is_server_message() {
            None
        } else if message.addressing.is_encrypted() {
            let (plaintext, secret) = self.decrypt_message(message, &Envelope::parse(message)?)?;
            let verdict = self.verify_plaintext(message, &plaintext, Some(&secret));
            let is_withheld = self.has_unauthorized_exit(plaintext.room, message.id.log.origin);
            (!is_withheld).then(|| (Arc::new(plaintext), verdict))
        } else {
            let wire_message = message;
            let message = &match message.kind.is_acknowledgement() {
                true => {
                    Arc::new(Message { room: AcknowledgementBody::decode(message).ok()?.1, ..Message::clone(message) })
                }
                false => message.clone(),
            };
            let may_be_legacy = |room: &Room| room.local.has_legacy_messages && !message.kind.has_target();
            let must_be_encrypted = |room: &Arc<Room>| room.is_private() && !may_be_legacy(room);
            let is_public_id =
                message.room.is_created() || message.room.is_seeded() || message.room == RoomId::FEDERATION;
            let is_readable = is_public_id
                && !message.room.has_flag(RoomId::ENCRYPTED_FLAG)
                && !self.table.get_room(message.room).is_some_and(must_be_encrypted);
            is_readable.then(|| (message.clone(), self.verify_plaintext(wire_message, message, None)))
        }
    }

    /// Returns the known key that decrypts `message`.
    pub(super) fn find_secret(&self, message: &Message) -> Option<Secret> {
        self.decrypt_message(message, &Envelope::parse(message)?).map(|(_, secret)| secret)
    }

    /// Tries the known keys. Returns the plaintext message, which names the key's room, and the key.
    pub(super) fn decrypt_message(&self, message: &Message, envelope: &Envelope) -> Option<(Message, Secret)> {
        let origin = message.id.log.origin;
        let rooms = || self.table.list_rooms_by_key_hint(envelope.hint);
        let has_origin = |room: &&Arc<Room>| {
            origin == self.server || room.keys.iter().any(|key| key.has_holder(origin)) || room.has_server(origin)
        };
        // A grant nearly always has a new key, and otherwise its room is found by its ID.
        let unlikely_rooms = rooms().filter(|room| envelope.wrapped_keys.is_empty() && !has_origin(room));
        rooms().filter(has_origin).chain(unlikely_rooms).find_map(|room| {
            let mut keys = room.keys.iter().filter(|key| key.get_hint() == envelope.hint);
            keys.find_map(|key| Some((decrypt_with_key(message, envelope, &key.secret, Some(room))?, key.secret)))
        })
    }

    pub(super) fn decrypt_grant(
        &mut self,
        message: &Message,
        envelope: &Envelope,
        peer_keys: PeerKeys,
    ) -> Option<(Message, Secret)> {
        let mut secrets = self.pairwise_keys.unwrap_secrets(self.server, message, envelope, peer_keys).into_iter();
        secrets.find_map(|secret| Some((decrypt_with_key(message, envelope, &secret, None)?, secret)))
    }
}

/// `room` is that of the key, if it is known. The result names it, and otherwise no room.
fn decrypt_with_key(message: &Message, envelope: &Envelope, secret: &Secret, room: Option<&Room>) -> Option<Message> {
    let (cipher, no_author) = (RoomCipher::new(secret, message.kind), Arc::default());
    let (user, payload) = if [MessageKind::Directory, MessageKind::ROOM_HISTORY].contains(&message.kind)
        || message.kind.is_server_message()
    {
        cipher.decrypt(message, envelope, Some(&no_author))?
    } else {
        let members = room?.state.list_server_members(message.id.log.origin);
        let mut authors = members.map(|member| Some(&member.user.name)).chain([None, Some(&no_author)]);
        authors.find_map(|author| cipher.decrypt(message, envelope, author))?
    };
    Some(Message { room: room.map_or(RoomId::UNDISCLOSED, |room| room.id), user, payload, ..message.clone() })
}
