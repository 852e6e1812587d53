//! Passes messages of a private room to servers that were not their recipients. An *enclosure* is the message of the kind
//! [`MessageKind::ROOM_HISTORY`] that holds them.

use std::sync::Arc;

use super::keys::{Encryption, Envelope, Secret};
use super::record::{decode_value, encode_value};
use super::{Action, Directory, Outgoing, Room};
use crate::message::{Draft, Message, MessageKind, Priority, RoomId, ServerId};
use crate::storage::Store;
use crate::time::Instant;

/// A server that is invited to an existing room is sent at most this many of its latest messages, and this many bytes.
const HISTORY_MESSAGE_COUNT: usize = 100;
const HISTORY_BYTES: usize = 8000;

impl Directory {
    /// Sends `servers`, which have just been sent the whole state, the room's latest messages as their origins sent them.
    pub(super) fn send_history(&mut self, store: &mut Store, room: &mut Room, servers: &[ServerId]) {
        if servers.is_empty() {
            return;
        }
        let mut messages = store.run_operation(|storage| storage.read_room_history(room.id, HISTORY_MESSAGE_COUNT));
        let mut byte_count = 0;
        messages.retain(|message| {
            let is_missed =
                |server: &ServerId| *server != message.id.log.origin && !message.addressing.recipients.contains(server);
            let message_bytes = encode_value(message).len();
            let is_kept = servers.iter().any(is_missed) && byte_count + message_bytes <= HISTORY_BYTES;
            byte_count += if is_kept { message_bytes } else { 0 };
            is_kept
        });
        if !messages.is_empty() {
            messages.reverse();
            self.send_enclosed_messages(room, servers, &messages);
        }
    }

    /// Passes `message`, whose key is `secret`, on to the servers that this one has invited and its origin did not know of.
    pub(super) fn forward_to_invitees(&mut self, room: &mut Room, message: &Arc<Message>, secret: &Secret) {
        let is_missed = |&server: &ServerId| room.has_server(server) && !room.is_recipient(server, message);
        let servers: Vec<_> = room.local.sponsored_servers.iter().copied().filter(is_missed).collect();
        if servers.is_empty() || !room.has_server(self.server) || encode_value(message).len() > HISTORY_BYTES {
            return;
        }
        let sending_index = self.choose_key(room).0;
        let key_indexes =
            [room.keys.iter().position(|key| key.secret == *secret).unwrap_or(sending_index), sending_index];
        if servers.iter().any(|&server| key_indexes.iter().any(|&index| !room.keys[index].has_holder(server))) {
            self.send_whole_state(room, &servers, Priority::Normal);
            servers.iter().for_each(|&server| room.keys[key_indexes[0]].add_holder(server));
        }
        self.send_enclosed_messages(room, &servers, std::slice::from_ref(message));
    }

    /// Sends the recipients of this server's `enclosure` its messages again, as they are stored now.
    pub fn resend_enclosure(&mut self, now: Instant, store: &mut Store, enclosure: &Message) {
        let decrypted = Envelope::parse(enclosure).and_then(|envelope| self.decrypt_message(enclosure, &envelope));
        let Some((plaintext, _)) = decrypted.filter(|_| !self.is_recovering()) else { return };
        let (mut room, mut servers) = (self.copy_room(plaintext.room), enclosure.addressing.recipients.clone());
        servers.retain(|&server| room.has_server(server) && room.has_server(self.server));
        if servers.is_empty() {
            return;
        }
        let key_index = self.choose_key(&mut room).0;
        if servers.iter().any(|&server| !room.keys[key_index].has_holder(server)) {
            self.send_whole_state(&mut room, &servers, Priority::Normal);
        }
        let enclosed: Vec<Message> = decode_value(&plaintext.payload.bytes).unwrap_or_default();
        let mut messages = Vec::from_iter(enclosed.iter().filter_map(|message| store.read_message(message.id)));
        // A tombstone names its author, so it can be longer than the text was.
        messages.retain(|message| message.kind != MessageKind::TOMBSTONE);
        if !messages.is_empty() {
            self.send_enclosed_messages(&mut room, &servers, &messages);
        }
        self.save_room(now, store, room);
    }

    fn send_enclosed_messages(&mut self, room: &mut Room, servers: &[ServerId], messages: &[Arc<Message>]) {
        let key_index = self.choose_key(room).0;
        let draft = Draft {
            room: RoomId::UNDISCLOSED,
            kind: MessageKind::ROOM_HISTORY,
            priority: Priority::Normal,
            user: Arc::default(),
            payload: encode_value(&messages).into(),
        };
        let encryption = Encryption { secret: room.keys[key_index].secret, wraps_key: false, is_author_known: true };
        self.actions.push_back(Action::Send(Outgoing::new(room.id, draft, servers.to_vec(), Some(encryption))));
    }

    /// Stores and shows those messages in `history` that belong to its room and are not on their way anyway.
    pub(super) fn accept_history(&mut self, history: &Message) {
        let messages: Vec<Arc<Message>> = decode_value(&history.payload.bytes).unwrap_or_default();
        let text_ids = messages.iter().filter(|message| message.kind.has_text()).map(|message| message.id).collect();
        for message in messages.into_iter().filter(|_| history.id.log.origin != self.server) {
            let is_due = message.id.log.origin == self.server || message.addressing.recipients.contains(&self.server);
            let plaintext = match message.addressing.is_encrypted() {
                true => self.preview_message(&message),
                // Only a room of release 0.1.0, whose ID has no flags, has unencrypted history.
                false => {
                    Some(message.clone()).filter(|message| message.kind.is_chat() && message.room.get_flags() == 0)
                }
            };
            if let Some(plaintext) =
                plaintext.filter(|plaintext| plaintext.room == history.room && plaintext.kind.expires() && !is_due)
            {
                self.actions.push_back(Action::Store { message, plaintext });
            }
        }
        self.actions.push_back(Action::Enclose { enclosure: history.id, room: history.room, text_ids });
    }
}
