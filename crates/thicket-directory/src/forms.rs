//! Protects and verifies the messages of forms. The crate `thicket-forms` defines their contents.
//!
//! A definition goes to every server and is kept, like the record of an open room, so that a camp which joins months later has it.
//! An answer has a key of its own, wrapped for each recipient. That key is the first recipient's pad, so its first copy is
//! zeros and is not sent.

use std::sync::Arc;

use super::keys::{Encryption, Envelope, PeerKeys, RoomCipher, Secret};
use super::obstacle::Obstacle;
use super::signatures::Verdict;
use super::{Action, Directory, UserId};
use thicket_base::message::{Delivery, Message, MessageKind, RoomId};

const OMITTED_KEY: Secret = [0; size_of::<Secret>()];

impl Directory {
    /// `message` has its ID and its recipients.
    pub(super) fn encrypt_form_answer(&mut self, message: &mut Message) {
        let peer = message.addressing.recipients.first().copied().unwrap_or(self.server);
        let peer_key = self.roster.get_server(peer).expect("the roster has each recipient").public_key;
        let secret = self.pairwise_keys.apply_pad(0, peer_key, message.id, &OMITTED_KEY);
        Encryption { secret, wraps_key: true, is_author_known: false }
            .encrypt_message(&mut self.pairwise_keys, message);
        message.payload = message.payload.bytes.split_off(OMITTED_KEY.len()).into();
    }

    fn decrypt_form_answer(&mut self, message: &Message, peer_keys: PeerKeys) -> Option<Arc<Message>> {
        let whole = Message { payload: [&OMITTED_KEY[..], &message.payload.bytes].concat().into(), ..message.clone() };
        let envelope = Envelope::parse(&whole)?;
        let secrets = self.pairwise_keys.unwrap_secrets(self.server, &whole, &envelope, peer_keys);
        let decrypt = |secret| RoomCipher::new(secret, whole.kind).decrypt(&whole, &envelope, None);
        let (user, payload) = secrets.iter().find_map(decrypt)?;
        Some(Arc::new(Message { room: RoomId::UNDISCLOSED, user, payload, ..whole }))
    }

    /// Shows `message` if it is authentic and for this server.
    pub(super) fn process_form_message(&mut self, message: &Arc<Message>, delivery: Delivery) -> Result<(), Obstacle> {
        let (plaintext, verdict) = match message.kind {
            MessageKind::FORM => {
                let Some((room, _)) = message.get_form_definition() else { return Ok(()) };
                (message.clone(), self.verify_form_definition(message, room))
            }
            _ if !message.is_addressed_to(self.server) => return Ok(()),
            MessageKind::FORM_ANSWER => match self.decrypt_form_answer(message, PeerKeys::Current) {
                Some(plaintext) => (plaintext, Verdict::Valid),
                // The roster may lack the origin's new key.
                None => (self.decrypt_form_answer(message, PeerKeys::All).ok_or(Obstacle::Roster)?, Verdict::Outdated),
            },
            _ => (message.clone(), Verdict::Valid),
        };
        let delivery = verdict.select_delivery(message, delivery)?;
        self.actions.extend(delivery.map(|delivery| Action::Show(plaintext, delivery)));
        Ok(())
    }

    fn verify_form_definition(&self, message: &Message, id: RoomId) -> Verdict {
        let author = UserId { server: message.id.log.origin, name: message.user.clone() };
        let room = self.table.get_room(id);
        let is_authorized =
            room.is_some_and(|room| room.is_administering_server(author.server) || room.is_administrator(&author));
        match self.verify_message(message, id, None) {
            verdict if verdict.is_authentic() && self.is_signed(id) && !is_authorized => Verdict::Unauthorized(id),
            verdict => verdict,
        }
    }
}
