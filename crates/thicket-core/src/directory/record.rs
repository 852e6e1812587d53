//! The payloads of [`MessageKind::Directory`](crate::MessageKind::Directory) messages: a type byte, then postcard.
//!
//! A server ignores a type that it does not know, and any bytes after the fields that it knows. Type bytes below 0x40
//! are those of wire version 6; see `legacy`.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::comparison::StateDigest;
use super::keys::{Epoch, RoomKey};
use super::state::RoomState;
use crate::message::{MAX_USER_NAME_BYTES, MessageId, RoomId};

const FIRST_TYPE: u8 = 0x40;

/// What a server needs in order to use the key that a message wraps for it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct KeyGrant {
    /// For a direct room with a derived ID, only the generation, since the record has both users.
    pub room: RoomId,
    pub epoch: Epoch,
    /// Earlier keys of the room. One that the receiver has already proves that the sender was a member.
    pub other_keys: Vec<RoomKey>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Record {
    /// Unencrypted and to every server: a part of the state of an open room.
    Public(RoomId, RoomState),
    /// Encrypted: a part of the state of the key's room.
    Private(RoomState),
    /// Encrypted with a key that the message wraps for each recipient.
    Grant(KeyGrant, RoomState),
    /// Unencrypted: the origin, whose public key starts with `fingerprint`, cannot decrypt `message`.
    KeyRequest { fingerprint: [u8; 4], message: MessageId },
    /// Unencrypted: the origin has this state of a private room that the recipient is in.
    StateDigest(StateDigest),
    /// Unencrypted: the origin has no room with the digest that the recipient has sent.
    StateRequest(StateDigest),
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_value(self);
        bytes[0] += FIRST_TYPE;
        bytes
    }

    /// Returns `None` for a malformed payload, and for a type of another version.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let (record_type, fields) = payload.split_first()?;
        let record: Self = decode_value(&[&[record_type.checked_sub(FIRST_TYPE)?], fields].concat())?;
        let (Self::Public(_, state) | Self::Private(state) | Self::Grant(_, state)) = &record else {
            return Some(record);
        };
        let user_names = state.members.iter().map(|member| &*member.user.name);
        let mut names = user_names.chain(state.description.iter().map(|description| description.name.as_str()));
        let are_names_valid = names.all(|name| name.len() <= MAX_USER_NAME_BYTES && !name.contains(char::is_control));
        drop(names);
        are_names_valid.then_some(record)
    }
}

pub(super) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard serializes every type of the directory")
}

pub(super) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
