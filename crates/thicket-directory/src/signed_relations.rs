//! What authenticates a withdrawal, a tombstone and an acknowledgement in a signed room.
//!
//! An acknowledgement has one reader, so its payload ends with a MAC under the secret that its two servers share. That is an
//! eighth of the size of a signature.

use curve25519_dalek::MontgomeryPoint;

use super::keys::{Secret, derive_bytes};
use super::record::encode_value;
use super::signatures::Verdict;
use super::{Directory, UserId};
use thicket_base::config::Key;
use thicket_base::message::{Message, MessageKind, Payload, RoomId};
use thicket_base::wire::bits::{BitReader, BitWriter};

const MAC_BYTES: usize = 8;

/// `message` is plaintext, and `payload` is its payload without the MAC.
fn compute_mac(private_key: &Key, peer_key: &Key, message: &Message, room: RoomId, payload: &Payload) -> Payload {
    let fields = encode_value(&(message.id, room, &message.user, message.sent_minute, payload));
    let shared_secret = MontgomeryPoint(*peer_key).mul_clamped(*private_key).to_bytes();
    derive_bytes::<MAC_BYTES>(&shared_secret, &[b"acknowledgement", &fields]).to_vec().into()
}

impl Directory {
    /// Appends the MAC to the plaintext acknowledgement `message` of `room`.
    pub(super) fn append_mac(&self, message: &mut Message, room: RoomId) {
        let Some(peer) = message.get_target().and_then(|order| self.roster.get_server(order.log.origin)) else {
            return;
        };
        let mut writer = BitWriter::default();
        writer.write_payload(&message.payload);
        let private_key = self.pairwise_keys.get_own_private_key();
        writer.write_payload(&compute_mac(private_key, &peer.public_key, message, room, &message.payload));
        message.payload = writer.into_payload();
    }

    fn verify_mac(&self, plaintext: &Message) -> Option<Verdict> {
        let (mut reader, servers) =
            (BitReader::new(&plaintext.payload), [plaintext.id, plaintext.get_target()?].map(|id| id.log.origin));
        let payload = reader.read_payload(plaintext.payload.bit_count.checked_sub(8 * MAC_BYTES)?).ok()?;
        let mac = reader.read_payload(8 * MAC_BYTES).ok()?;
        let peer = servers[1 - servers.iter().position(|&server| server == self.server)?];
        let is_peer_key = |key: &Key| {
            self.private_keys
                .iter()
                .any(|private_key| compute_mac(private_key, key, plaintext, plaintext.room, &payload) == mac)
        };
        Some(self.classify_key(peer, is_peer_key))
    }

    /// Like [`Self::verify_message`], for a `message` of any kind whose `plaintext` names its room.
    pub(super) fn verify_plaintext(&self, message: &Message, plaintext: &Message, secret: Option<&Secret>) -> Verdict {
        let (room, origin) = (plaintext.room, message.id.log.origin);
        let Some(state) = self.is_signed(room).then(|| self.table.get_room(room)) else {
            return self.verify_message(message, room, secret);
        };
        match message.kind {
            // It is shown only beside a valid withdrawal.
            MessageKind::TOMBSTONE => Verdict::Valid,
            MessageKind::ACKNOWLEDGEMENT => self.verify_mac(plaintext).unwrap_or(Verdict::Unsigned),
            MessageKind::WITHDRAWAL => {
                let user = UserId { server: origin, name: plaintext.user.clone() };
                let is_authorized = plaintext.get_target().is_some_and(|target| target.log.origin == origin)
                    || state
                        .is_some_and(|state| state.is_administering_server(origin) || state.is_administrator(&user));
                let was_verified = state.zip(plaintext.get_target()).is_some_and(|(state, target)| {
                    state.extension.verified_withdrawals.contains(&(message.id, target))
                });
                match self.verify_message(message, room, secret) {
                    Verdict::Valid if !is_authorized && !was_verified => Verdict::Unauthorized(room),
                    // An erasure cannot be undone, and a replaced key may be stolen.
                    Verdict::Outdated if !was_verified => Verdict::Unauthorized(room),
                    verdict => verdict,
                }
            }
            _ => self.verify_message(message, room, secret),
        }
    }
}
