//! Passes messages of a private room to servers that were not their recipients. An *enclosure* is the message of the kind
//! [`MessageKind::ROOM_HISTORY`] that holds them, as their origins sent them. Its payload is their list and a [`Trailer`].

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::keys::Envelope;
use super::record::{decode_value, encode_value};
use super::signatures::Verdict;
use super::{Action, Directory, Outgoing, Room, UserId};
use thicket_base::message::{Draft, MAX_USER_NAME_BYTES, Message, MessageId, MessageKind, Priority, RoomId, ServerId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

/// An enclosure of several messages has at most this many bytes of them, since each withdrawal makes its origin send it again.
const MAX_ENCLOSED_BYTES: usize = 500;
/// A longer message takes two enclosures, with consecutive sequence numbers.
const MAX_FRAGMENT_BYTES: usize = 8100;

#[derive(Serialize, Deserialize)]
struct Fragment {
    message: MessageId,
    is_last: bool,
    bytes: Vec<u8>,
}

/// An enclosure of an earlier release has none.
#[derive(Default, Serialize, Deserialize)]
struct Trailer {
    /// A receiver can decrypt a message only if it knows the author's name.
    authors: BTreeSet<UserId>,
    fragment: Option<Fragment>,
}

fn decode_enclosure(plaintext: &Message) -> (Vec<Arc<Message>>, Trailer) {
    let (messages, rest) = postcard::take_from_bytes(&plaintext.payload.bytes).unwrap_or_default();
    (messages, decode_value(rest).unwrap_or_default())
}

impl Directory {
    /// Sends `servers` the `messages` of `room`. Unless `needs_keys`, they have just been sent the whole state.
    pub(super) fn send_enclosures(
        &mut self,
        room: &mut Room,
        servers: &[ServerId],
        messages: &[Arc<Message>],
        needs_keys: bool,
    ) {
        if messages.is_empty() {
            return;
        }
        let decrypt =
            |message: &Arc<Message>| self.decrypt_message(message, &Envelope::parse(message).filter(|_| needs_keys)?);
        let decrypted = Vec::from_iter(messages.iter().map(decrypt));
        let secrets = Vec::from_iter(decrypted.iter().flatten().map(|&(_, secret)| secret));
        let encryption = self.share_keys(room, servers, &secrets);

        let (mut enclosures, mut byte_count) = (Vec::<(Vec<&Arc<Message>>, Trailer)>::new(), 0);
        for (message, decrypted) in messages.iter().zip(decrypted) {
            let bytes = encode_value(message);
            byte_count += bytes.len();
            if bytes.len() > MAX_FRAGMENT_BYTES {
                for (bytes, is_last) in bytes.chunks(MAX_FRAGMENT_BYTES).zip([false, true]) {
                    let fragment = Some(Fragment { message: message.id, is_last, bytes: bytes.to_vec() });
                    enclosures.push((Vec::new(), Trailer { fragment, ..Trailer::default() }));
                }
            } else if let Some((enclosed, _)) = enclosures.last_mut().filter(|_| byte_count <= MAX_ENCLOSED_BYTES) {
                enclosed.push(message);
            } else {
                enclosures.push((vec![message], Trailer::default()));
                byte_count = bytes.len();
            }
            let author = decrypted.map(|(plaintext, _)| UserId { server: message.id.log.origin, name: plaintext.user });
            enclosures.last_mut().expect("the message is in an enclosure").1.authors.extend(author);
        }
        for enclosure in enclosures {
            let draft = Draft {
                room: RoomId::UNDISCLOSED,
                kind: MessageKind::ROOM_HISTORY,
                priority: Priority::Normal,
                user: Arc::default(),
                payload: encode_value(&enclosure).into(),
            };
            self.actions.push_back(Action::Send(Outgoing::new(room.id, draft, servers.to_vec(), Some(encryption))));
        }
    }

    fn decrypt_enclosure(&self, enclosure: &Message) -> Option<Message> {
        let envelope = Envelope::parse(enclosure).filter(|_| enclosure.kind == MessageKind::ROOM_HISTORY)?;
        self.decrypt_message(enclosure, &envelope).map(|(plaintext, _)| plaintext)
    }

    /// Sends the recipients of this server's `enclosure` its messages again, as they are stored now.
    pub fn resend_enclosure(&mut self, now: Instant, store: &mut Store, enclosure: &Message) {
        let Some(plaintext) = self.decrypt_enclosure(enclosure) else { return };
        let mut room = self.copy_room(plaintext.room);
        let (enclosed, Trailer { fragment, .. }) = decode_enclosure(&plaintext);
        let fragment_id = fragment.filter(|fragment| fragment.is_last).map(|fragment| fragment.message);
        // The task waits until this server has recovered, since it may have forgotten a removal.
        let ids = Vec::from_iter(enclosed.iter().map(|message| message.id).chain(fragment_id));
        for &server in &enclosure.addressing.recipients {
            room.extension.tasks.entry(server).or_default().due_ids.extend(&ids);
        }
        self.save_room(now, store, room);
    }

    /// Returns the message of which the enclosure `id` has the last fragment, `last`.
    fn join_fragments(&self, store: &mut Store, id: MessageId, last: &Fragment) -> Option<Arc<Message>> {
        let previous = store.read_message(MessageId { sequence: id.sequence.checked_sub(1)?, ..id })?;
        let first = decode_enclosure(&self.decrypt_enclosure(&previous)?).1.fragment?;
        decode_value(&[&first.bytes[..], &last.bytes].concat())
    }

    /// Stores and shows those messages in the plaintext enclosure `history` that belong to its room and are not on their
    /// way anyway. Returns `false` if one is not usable yet. The enclosure then stays pending, since storing that message
    /// unverified would let any member occupy any message ID.
    pub(super) fn accept_history(&mut self, now: Instant, store: &mut Store, history: &Message) -> bool {
        let (mut messages, Trailer { authors, fragment }) = decode_enclosure(history);
        let originals = messages.iter().filter(|message| message.kind != MessageKind::TOMBSTONE);
        let message_ids =
            originals.map(|message| message.id).chain(fragment.as_ref().map(|fragment| fragment.message)).collect();
        messages.extend(
            fragment.filter(|last| last.is_last).and_then(|last| self.join_fragments(store, history.id, &last)),
        );
        messages.retain(|message| {
            message.is_well_formed()
                && ![history.id.log.origin, message.id.log.origin].contains(&self.server)
                && !message.addressing.recipients.contains(&self.server)
        });
        let mut room = self.copy_room(history.room);
        for author in authors {
            let is_valid =
                (1..=MAX_USER_NAME_BYTES).contains(&author.name.len()) && !author.name.contains(char::is_control);
            if is_valid && messages.iter().any(|message| message.id.log.origin == author.server) {
                room.state.edit_member(&author);
            }
        }
        self.save_room(now, store, room);

        let mut is_complete = true;
        for message in messages {
            let opened = match message.addressing.is_encrypted() {
                true if message.kind.is_chat() => self.open_message(&message),
                // Only a room of release 0.1.0, whose ID has no flags, has unencrypted history.
                false if message.kind.is_chat() && message.room.get_flags() == 0 => {
                    Some((message.clone(), Verdict::Valid))
                }
                _ => continue,
            };
            match opened {
                Some((plaintext, verdict)) if verdict.is_authentic() && plaintext.room == history.room => {
                    let room = self.table.get_room(history.room);
                    let is_shown_directly = room.is_none_or(|room| room.is_shown_directly(self.server, &message));
                    self.actions.push_back(Action::Store { message, plaintext, is_shown_directly })
                }
                Some((plaintext, verdict)) if verdict == Verdict::Unsigned || plaintext.room != history.room => {}
                _ => is_complete = false,
            }
        }
        self.actions.push_back(Action::Enclose { enclosure: history.id, room: history.room, message_ids });
        is_complete
    }
}
