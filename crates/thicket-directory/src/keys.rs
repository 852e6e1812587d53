//! Room keys: when one may be used, how it reaches a server, and how a message is encrypted with it.
//!
//! An encrypted payload is the wrapped keys, if the top bit of the message's key selector is set, and the output of
//! AES-128-CCM with an 8-byte tag. The selector's other bits are the key's *hint*. The nonce is the message's ID, which is never reused.
//! The payload names neither room nor author. A receiver tries each key with that hint and each of the origin's users in
//! that key's room, whose name is associated data.

use std::collections::BTreeMap;
use std::sync::Arc;

use aes::Aes128;
use ccm::consts::{U8, U10};
use ccm::{AeadInOut, Ccm, KeyInit};
use curve25519_dalek::MontgomeryPoint;
use hkdf::Hkdf;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::Roster;
use super::marks::MarkKind;
use super::state::{RoomState, get_digest_prefix};
use thicket_base::config::Key;
use thicket_base::message::{Message, MessageId, MessageKind, Payload, Priority, ServerId};

const SECRET_BYTES: usize = 16;
const TAG_BYTES: usize = 8;
const WRAPPED_KEYS_FLAG: u8 = 0x80;

pub(super) type Secret = [u8; SECRET_BYTES];

/// Identifies who is excluded from a room. A server sends only with a key of the epoch that it derives itself, and whoever
/// receives a key also receives the removals behind its epoch.
pub(super) type Epoch = [u8; 4];
/// That of a key which is used only to decrypt.
pub(super) const UNUSABLE_EPOCH: Epoch = [0; 4];
/// That of a key whose grant has exits that this server has not applied. It passes such a key on to nobody.
pub(super) const UNAUTHORIZED_EPOCH: Epoch = [0xff; 4];

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RoomKey {
    pub secret: Secret,
    pub epoch: Epoch,
    /// The other servers that have used this key or were sent it by this server, and this server if it drew the key for a
    /// signed room. In ascending order, and empty in a record.
    pub holders: Vec<ServerId>,
}

impl std::fmt::Debug for RoomKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "RoomKey {{ epoch: {:02x?}, holders: {:?} }}", self.epoch, self.holders)
    }
}

impl RoomKey {
    pub fn get_hint(&self) -> u8 {
        get_hint(&self.secret)
    }

    pub fn has_holder(&self, server: ServerId) -> bool {
        self.holders.binary_search(&server).is_ok()
    }

    pub fn add_holder(&mut self, server: ServerId) {
        if let Err(index) = self.holders.binary_search(&server) {
            self.holders.insert(index, server);
        }
    }

    /// Returns the form in which the key goes into a record.
    pub fn without_holders(&self) -> Self {
        Self { holders: Vec::new(), ..*self }
    }

    /// Returns what stands for this key's room and `user` in a typing hint. Its top byte is the key's hint.
    pub fn derive_pseudonym(&self, user: &str) -> u32 {
        let [first, second, third] = derive_bytes(&self.secret, &[b"pseudonym", user.as_bytes()]);
        u32::from_be_bytes([self.get_hint(), first, second, third])
    }
}

/// The low 7 bits of the first byte are public, and the cipher's key is derived from the whole secret.
fn get_hint(secret: &Secret) -> u8 {
    secret[0] & !WRAPPED_KEYS_FLAG
}

pub(super) fn derive_bytes<const LENGTH: usize>(secret: &[u8], context: &[&[u8]]) -> [u8; LENGTH] {
    let mut output = [0; LENGTH];
    let derivation = Hkdf::<Sha256>::new(Some(b"thicket room key 1"), secret);
    derivation.expand_multi_info(context, &mut output).expect("LENGTH is below the limit of HKDF");
    output
}

/// Covers every removal, the exits of each absent server, and the version of each server whose key was replaced.
pub(super) fn derive_epoch(state: &RoomState, roster: &Roster) -> Epoch {
    let mut hasher = Sha256::new();
    for server in state.list_known_servers() {
        let kinds = if state.has_server(server) { &[MarkKind::REMOVED][..] } else { &MarkKind::EXITS };
        for member in state.list_server_members(server) {
            for mark in member.marks.iter().filter(|mark| kinds.contains(&mark.kind)) {
                hasher.update(postcard::to_stdvec(&(&member.user, mark.tag)).expect("the value is serializable"));
            }
        }
        if let Some(entry) = roster.get_server(server).filter(|entry| entry.version > 0) {
            hasher.update([server.0.to_be_bytes(), entry.version.to_be_bytes()].as_flattened());
        }
    }
    (get_digest_prefix(hasher) as u32).to_be_bytes()
}

/// Returns a short form of `public_key`, by which a server says which of its keys it has.
pub(super) fn get_fingerprint(public_key: &Key) -> [u8; 4] {
    *public_key.first_chunk().expect("a key has 32 bytes")
}

fn encode_nonce(id: MessageId) -> [u8; 10] {
    let parts = [&id.log.origin.0.to_be_bytes()[..], &id.log.incarnation.to_be_bytes(), &id.sequence.to_be_bytes()];
    parts.concat().try_into().expect("the parts have 10 bytes")
}

/// The secrets that this server shares with each other server, by X25519 of their keys in the roster.
pub(super) struct PairwiseKeys {
    /// Each private key with its public key. The first is the one that the roster has, if it has any of them.
    own_keys: Vec<(Key, Key)>,
    shared_secrets: BTreeMap<(usize, Key), Key>,
    roster: Arc<Roster>,
}

pub(super) fn derive_public_key(private_key: &Key) -> Key {
    MontgomeryPoint::mul_base_clamped(*private_key).to_bytes()
}

impl PairwiseKeys {
    pub fn new(server: ServerId, private_keys: &[Key], roster: Arc<Roster>) -> Self {
        let derive_pair = |&key: &Key| (key, derive_public_key(&key));
        let mut own_keys: Vec<_> = private_keys.iter().map(derive_pair).collect();
        own_keys.sort_by_key(|(_, key)| roster.get_server(server).is_none_or(|entry| entry.public_key != *key));
        Self { own_keys, shared_secrets: BTreeMap::new(), roster }
    }

    pub fn get_own_public_key(&self) -> Key {
        self.own_keys[0].1
    }

    pub fn get_own_private_key(&self) -> &Key {
        &self.own_keys[0].0
    }

    pub fn list_own_public_keys(&self) -> impl Iterator<Item = &Key> {
        self.own_keys.iter().map(|(_, public_key)| public_key)
    }

    /// Wraps or unwraps `secret` for message `id`. The message's own tag authenticates the result.
    pub fn apply_pad(&mut self, key_index: usize, peer_key: Key, id: MessageId, secret: &Secret) -> Secret {
        let compute_secret = || MontgomeryPoint(peer_key).mul_clamped(self.own_keys[key_index].0).to_bytes();
        let shared_secret = self.shared_secrets.entry((key_index, peer_key)).or_insert_with(compute_secret);
        let pad: Secret = derive_bytes(shared_secret, &[b"wrap", &encode_nonce(id)]);
        std::array::from_fn(|index| secret[index] ^ pad[index])
    }

    /// Returns the keys that `message` may have wrapped for `server`, one for each pair of that server's and its peer's keys.
    pub fn unwrap_secrets(
        &mut self,
        server: ServerId,
        message: &Message,
        envelope: &Envelope,
        peer_keys: PeerKeys,
    ) -> Vec<Secret> {
        let (origin, recipients) = (message.id.log.origin, &message.addressing.recipients);
        // The origin shares a secret with every recipient, so it needs no copy of its own.
        let copies: Vec<(ServerId, usize)> = match recipients.binary_search(&server) {
            Ok(index) => vec![(origin, index)],
            Err(_) if origin != server => Vec::new(),
            Err(_) if recipients.is_empty() => vec![(server, 0)],
            Err(_) => recipients.iter().copied().zip(0..).collect(),
        };
        let (roster, mut secrets) = (self.roster.clone(), Vec::new());
        for (peer, index) in copies {
            let Some(wrapped_key) = envelope.wrapped_keys.get(index) else { continue };
            let replaced_keys = roster.list_replaced_keys(peer).filter(|_| peer_keys == PeerKeys::All);
            for &peer_key in roster.get_server(peer).map(|entry| &entry.public_key).into_iter().chain(replaced_keys) {
                for key_index in 0..self.own_keys.len() {
                    let secret = self.apply_pad(key_index, peer_key, message.id, wrapped_key);
                    secrets.extend(
                        Some(secret).filter(|secret| get_hint(secret) == envelope.hint && !secrets.contains(secret)),
                    );
                }
            }
        }
        secrets
    }
}

/// Which of a peer's public keys to unwrap with. A replaced one may be stolen.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PeerKeys {
    Current,
    All,
}

/// The parts of an encrypted payload.
pub(super) struct Envelope<'a> {
    pub hint: u8,
    /// One for each recipient, or without recipients one for the origin. Empty if the message carries no key.
    pub wrapped_keys: &'a [Secret],
    ciphertext: &'a [u8],
    tag: [u8; TAG_BYTES],
}

impl<'a> Envelope<'a> {
    pub fn parse(message: &'a Message) -> Option<Self> {
        let (selector, rest) = (message.addressing.key_selector?, &message.payload.bytes);
        let key_count = if selector & WRAPPED_KEYS_FLAG == 0 { 0 } else { message.addressing.recipients.len().max(1) };
        let (wrapped_keys, rest) = rest.split_at_checked(key_count * SECRET_BYTES)?;
        let (ciphertext, &tag) = rest.split_last_chunk()?;
        Some(Self { hint: selector & !WRAPPED_KEYS_FLAG, wrapped_keys: wrapped_keys.as_chunks().0, ciphertext, tag })
    }
}

pub(super) struct RoomCipher(Ccm<Aes128, U8, U10>);

impl RoomCipher {
    /// A tombstone has the nonce of the message that it replaces, and therefore a key of its own.
    pub fn new(secret: &Secret, kind: MessageKind) -> Self {
        let context: &[u8] = if kind == MessageKind::TOMBSTONE { b"tombstone" } else { b"message" };
        Self(Ccm::new(&derive_bytes::<16>(secret, &[context]).into()))
    }

    /// Returns the author and the payload of `message`, if it was encrypted with this key and for `known_author`. That is
    /// `None` for a message whose plaintext starts with the author's name.
    pub fn decrypt(
        &self,
        message: &Message,
        envelope: &Envelope,
        known_author: Option<&Arc<str>>,
    ) -> Option<(Arc<str>, Payload)> {
        let (mut bytes, associated_data) = (envelope.ciphertext.to_vec(), build_associated_data(message, known_author));
        let nonce = encode_nonce(message.id).into();
        self.0
            .decrypt_inout_detached(&nonce, &associated_data, bytes.as_mut_slice().into(), &envelope.tag.into())
            .ok()?;
        let (author, padded) = match known_author {
            Some(author) => (author.clone(), &bytes[..]),
            None => postcard::take_from_bytes(&bytes).ok()?,
        };
        Some((author, remove_padding(padded, message.kind.has_bit_payload())?))
    }
}

/// How to encrypt one message once it has an ID.
#[derive(Clone, Copy)]
pub struct Encryption {
    pub(super) secret: Secret,
    pub(super) wraps_key: bool,
    /// Whether every recipient can guess the author. Otherwise the plaintext names the author.
    pub(super) is_author_known: bool,
}

impl Encryption {
    /// Replaces the author and the payload of `message`.
    pub(super) fn encrypt_message(&self, pairwise_keys: &mut PairwiseKeys, message: &mut Message) {
        message.addressing.key_selector =
            Some(get_hint(&self.secret) | if self.wraps_key { WRAPPED_KEYS_FLAG } else { 0 });
        let mut bytes = Vec::new();
        let recipients = &message.addressing.recipients[..];
        let peers = if recipients.is_empty() { &[message.id.log.origin][..] } else { recipients };
        for &peer in peers.iter().filter(|_| self.wraps_key) {
            // A server whose roster update has not arrived gets zeros, and requests the key later.
            let peer_key = pairwise_keys.roster.get_server(peer).map(|entry| entry.public_key);
            bytes.extend(
                peer_key.map(|key| pairwise_keys.apply_pad(0, key, message.id, &self.secret)).unwrap_or_default(),
            );
        }
        let (plaintext_start, author) = (bytes.len(), std::mem::take(&mut message.user));
        if !self.is_author_known {
            bytes = postcard::to_extend(&author, bytes).expect("a string is serializable");
        }
        bytes.extend(add_padding(&message.payload, message.kind.has_bit_payload()));
        let associated_data = build_associated_data(message, Some(&author).filter(|_| self.is_author_known));
        let (cipher, nonce) = (RoomCipher::new(&self.secret, message.kind), encode_nonce(message.id).into());
        let tag = cipher.0.encrypt_inout_detached(&nonce, &associated_data, (&mut bytes[plaintext_start..]).into());
        bytes.extend(tag.expect("the payload is below the limit of CCM"));
        message.payload = bytes.into();
    }
}

fn build_associated_data(message: &Message, known_author: Option<&Arc<str>>) -> Vec<u8> {
    let fields = (
        message.kind,
        message.priority == Priority::Urgent,
        message.sent_minute,
        message.room_clock,
        message.text_model,
    );
    postcard::to_stdvec(&(fields, known_author)).expect("the value is serializable")
}

/// A one and up to 7 zeros follow a bit string, such as coded text. Other payloads are whole bytes.
fn add_padding(payload: &Payload, is_bit_string: bool) -> Vec<u8> {
    let mut bytes = payload.bytes.clone();
    if is_bit_string {
        bytes.resize(payload.bit_count / 8 + 1, 0);
        bytes[payload.bit_count / 8] |= 0x80 >> (payload.bit_count % 8);
    }
    bytes
}

fn remove_padding(padded: &[u8], is_bit_string: bool) -> Option<Payload> {
    let mut bytes = padded.to_vec();
    if !is_bit_string {
        return Some(bytes.into());
    }
    let last = bytes.last_mut().filter(|byte| **byte != 0)?;
    let padding_bits = last.trailing_zeros() as usize + 1;
    *last &= *last - 1;
    let bit_count = 8 * bytes.len() - padding_bits;
    bytes.truncate(bit_count.div_ceil(8));
    Some(Payload { bytes, bit_count })
}
