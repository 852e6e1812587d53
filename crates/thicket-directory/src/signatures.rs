//! Signs and verifies the messages of signed rooms.
//!
//! A signature is Ed25519 under the Edwards form of the server's X25519 key, converted as in XEdDSA, so the roster needs no
//! second key. It covers the message as it crosses the links, its real room and, if it is encrypted, the room key. The last
//! two keep a member from making a signed ciphertext decrypt in another room or under another key.

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use sha2::Sha512;

use super::Directory;
use super::keys::{Secret, derive_bytes};
use super::obstacle::Obstacle;
use super::record::encode_value;
use thicket_base::config::Key;
use thicket_base::message::{Addressing, Delivery, Message, RoomId, ServerId, Signature};

const SIGNATURE_CONTEXT: &str = "thicket signed room 1";

/// The result of [`Directory::verify_message`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The room needs no signature, or the origin's present key has made it.
    Valid,
    /// The key has been replaced or its server retired. It may be stolen, so the message is never shown as new.
    Outdated,
    /// No known key has made the signature. A roster update may bring one.
    UnknownKey,
    /// The roster does not say yet whether this seeded room is signed.
    UnknownRoom,
    /// The origin has withdrawn another server's message, and is not known to have had an administrator of this room.
    /// Or the key of a withdrawal is outdated, and no server has confirmed it.
    Unauthorized(RoomId),
    Unsigned,
}

impl Verdict {
    pub fn is_authentic(self) -> bool {
        matches!(self, Self::Valid | Self::Outdated)
    }

    /// Returns how to show `message`, which was released with `delivery`, or `None` to drop it.
    pub fn select_delivery(self, message: &Message, delivery: Delivery) -> Result<Option<Delivery>, Obstacle> {
        if matches!(self, Self::UnknownKey | Self::Unsigned) {
            tracing::warn!(message_id = %message.id, verdict = ?self, "a message of a signed room has no valid signature, and is not shown");
        }
        match self {
            Self::Valid => Ok(Some(delivery)),
            Self::Outdated => Ok(Some(Delivery::History)),
            Self::UnknownKey | Self::UnknownRoom => Err(Obstacle::Roster),
            Self::Unauthorized(room) => Err(Obstacle::Authority(room)),
            Self::Unsigned => Ok(None),
        }
    }
}

fn encode_signed_fields(message: &Message, room: RoomId, secret: Option<&Secret>) -> Vec<u8> {
    let addressing = Addressing { signature: None, ..message.addressing.clone() };
    encode_value(&(SIGNATURE_CONTEXT, room, secret, Message { addressing, ..message.clone() }))
}

fn sign_bytes(private_key: &Key, bytes: &[u8]) -> Signature {
    let scalar = Scalar::from_bytes_mod_order(clamp_integer(*private_key));
    let point = EdwardsPoint::mul_base(&scalar);
    // An X25519 public key has no sign, so the signer uses whichever of the two points has the sign bit 0.
    let (scalar, point) = if point.compress().0[31] >> 7 == 0 { (scalar, point) } else { (-scalar, -point) };
    let key = ExpandedSecretKey { scalar, hash_prefix: derive_bytes(private_key, &[b"signature nonce"]) };
    let signature = raw_sign::<Sha512>(&key, bytes, &point.into());
    Signature([*signature.r_bytes(), *signature.s_bytes()])
}

fn verify_bytes(public_key: &Key, bytes: &[u8], &Signature([commitment, response]): &Signature) -> bool {
    let signature = ed25519_dalek::Signature::from_components(commitment, response);
    let key = MontgomeryPoint(*public_key).to_edwards(0).map(VerifyingKey::from);
    key.is_some_and(|key| key.verify_strict(bytes, &signature).is_ok())
}

impl Directory {
    pub fn is_signed(&self, room: RoomId) -> bool {
        room.has_flag(RoomId::SIGNED_FLAG)
            || room.is_seeded() && self.table.get_room(room).is_some_and(|room| room.is_signed())
    }

    /// `message` is otherwise complete. It belongs to `room`, and is encrypted with `secret` if that is given.
    pub(super) fn sign_message(&self, message: &mut Message, room: RoomId, secret: Option<&Secret>) {
        let bytes = encode_signed_fields(message, room, secret);
        message.addressing.signature = Some(Box::new(self.sign_bytes(&bytes)));
    }

    /// Takes the arguments of [`Self::sign_message`].
    pub(super) fn verify_message(&self, message: &Message, room: RoomId, secret: Option<&Secret>) -> Verdict {
        if room.is_seeded() && room.is_created() && self.table.get_room(room).is_none_or(|room| room.seed.is_none()) {
            return Verdict::UnknownRoom;
        } else if !self.is_signed(room) {
            return Verdict::Valid;
        }
        let Some(signature) = &message.addressing.signature else { return Verdict::Unsigned };
        self.verify_bytes(message.id.log.origin, &encode_signed_fields(message, room, secret), signature)
    }

    pub(super) fn sign_bytes(&self, bytes: &[u8]) -> Signature {
        sign_bytes(self.pairwise_keys.get_own_private_key(), bytes)
    }

    pub(super) fn verify_bytes(&self, signer: ServerId, bytes: &[u8], signature: &Signature) -> Verdict {
        self.classify_key(signer, |key| verify_bytes(key, bytes, signature))
    }

    /// Returns whether a replaced or retired key has signed `message`, even one of this server. Takes the arguments of
    /// [`Self::sign_message`].
    pub(super) fn has_outdated_signature(&self, message: &Message, room: RoomId, secret: Option<&Secret>) -> bool {
        let (origin, bytes) = (message.id.log.origin, encode_signed_fields(message, room, secret));
        let retired_key =
            self.roster.get_server(origin).filter(|entry| entry.is_retired).map(|entry| &entry.public_key);
        let mut keys = self.roster.list_replaced_keys(origin).chain(retired_key);
        message
            .addressing
            .signature
            .as_ref()
            .is_some_and(|signature| keys.any(|key| verify_bytes(key, &bytes, signature)))
    }

    /// Returns the verdict for the key of `origin` that satisfies `is_signer`.
    pub(super) fn classify_key(&self, origin: ServerId, is_signer: impl Fn(&Key) -> bool + Copy) -> Verdict {
        let entry = self.roster.get_server(origin);
        // The roster may not have this server's new key yet.
        if origin == self.server && self.pairwise_keys.list_own_public_keys().any(is_signer) {
            Verdict::Valid
        } else if let Some(entry) = entry.filter(|entry| is_signer(&entry.public_key)) {
            if entry.is_retired { Verdict::Outdated } else { Verdict::Valid }
        } else if self.roster.list_replaced_keys(origin).any(is_signer) {
            Verdict::Outdated
        } else {
            Verdict::UnknownKey
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::keys::derive_public_key;

    proptest! {
        #[test]
        fn signature_verifies_only_for_its_x25519_key_and_bytes(keys: [Key; 2], bytes: Vec<u8>) {
            let (signature, public_key) = (sign_bytes(&keys[0], &bytes), derive_public_key(&keys[0]));
            prop_assert!(verify_bytes(&public_key, &bytes, &signature));
            prop_assert!(!verify_bytes(&public_key, &[&bytes[..], &[0]].concat(), &signature));
            prop_assert!(!verify_bytes(&derive_public_key(&keys[1]), &bytes, &signature));
        }
    }
}
