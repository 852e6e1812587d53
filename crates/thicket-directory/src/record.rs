//! The payloads of [`MessageKind::Directory`](thicket_base::message::MessageKind::Directory) messages: a type byte, then postcard.
//!
//! A server ignores a type that it does not know, and any bytes after the fields and attachments that it knows. Type bytes
//! below 0x40 are those of wire version 6; see `legacy`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::UserId;
use super::frontier::Frontier;
use super::keys::{Epoch, RoomKey};
use super::member::Member;
use super::state::RoomState;
use thicket_base::message::{LogId, MAX_USER_NAME_BYTES, Message, MessageId, RoomId, ServerId, Signature};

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
    /// Unencrypted and to every server: a copy of the origin's withdrawal of another server's message in an open room. A server
    /// that joins later fetches only the end of each log, which may have the target and not the withdrawal.
    Withdrawal(Arc<Message>),
    /// Sent like a part of the signed room's state: the origin has verified these withdrawals before their key was replaced.
    Confirmation(RoomId, Vec<WithdrawalIds>),
}

/// What an inviter tells the room's servers, so that the invitee gets its history and every later message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Invitation {
    pub server: ServerId,
    /// The start of the invited user's span.
    pub start_clock: u32,
    /// The lowest rank in the window.
    pub window_rank: u64,
    /// The messages that the inviter had shown, or that had preceded its own invitation.
    pub frontier: Frontier,
    /// Whether the window leaves out messages that `server` may lack.
    pub is_truncated: bool,
    /// Set if the inviter's messages do not fill the window, since older ones may have expired there.
    pub older_window: Option<Window>,
}

/// The latest of a room's messages within `ranks`, up to `message_count` of them and `byte_count` bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Window {
    pub ranks: Range<u64>,
    pub message_count: usize,
    pub byte_count: usize,
}

/// The invitation of 0.3.0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LegacyInvitation {
    pub server: ServerId,
    /// The number of exits of `server` if the inviter took it for absent, and otherwise 0.
    pub exit_count: u64,
    /// The highest rank of each origin that the inviter had shown.
    pub frontier: Vec<u64>,
    /// The rank of the inviter's oldest message.
    pub oldest_rank: u64,
    pub is_truncated: bool,
    /// Whether `server` had never been in the room.
    pub is_first: bool,
    /// The last minute of each origin's messages in the frontier, in a large room.
    pub last_minutes: BTreeMap<ServerId, u32>,
}

/// A message that the origin of an offer shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OfferedMessage {
    pub id: MessageId,
    /// `None` within the receiver's spans. Otherwise the target of this revision, and the clock that orders it among the target's.
    /// That of a withdrawal, which supersedes all, is `u32::MAX`.
    pub target: Option<(MessageId, u32)>,
}

/// Any number of these follow the fields of a record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Attachment {
    /// The record has a later part of a state, and must not take effect before the earlier parts.
    Continuation,
    LegacyInvitation(LegacyInvitation),
    /// The origin's user leaves a direct room, in which the peer's last shown message has this rank.
    DirectLeave(u64),
    /// The newest log that the origin knew of the server whose user it invites or appoints. If that server has lost a disk, this
    /// shows whether the change is from after the loss.
    KnownLog(LogId),
    /// What proves the origin's authority in a signed room, and then any certificate that it issues.
    Certificates(Vec<Certificate>),
    /// The logs with the origin's own texts that precede its [`Self::DirectLeave`].
    WrittenLogs(BTreeSet<LogTag>),
    /// Like [`Self::KnownLog`], for the invitation of one user, in a state that may have earlier invitations too.
    InviteeLog(UserId, LogId),
    /// The ranks of the peer's texts above its [`Self::DirectLeave`] that the origin had previewed.
    PreviewedTexts(Vec<u64>),
    /// The unused variants are in stored records of 0.3.0.
    Unused8(Vec<MessageId>),
    Revocation(RevocationNotice),
    Unused10(Vec<u64>),
    Unused11(Vec<MessageId>),
    Invitation(Invitation),
    /// The origin may lack revisions from `min_rank` on, and the messages of its spans outside `exit_frontier`; see `queries`.
    Query {
        min_rank: u64,
        exit_frontier: Option<Frontier>,
    },
    Offer(Vec<OfferedMessage>),
    Request(Vec<MessageId>),
    /// For the origin itself, which 0.2.0 has invited: the lowest rank that it had shown at its upgrade.
    FirstRank(u64),
}

/// A part of a room's state that invites or appoints a user of `subject`, signed by the server that has made that change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Certificate {
    pub issuer: ServerId,
    pub subject: ServerId,
    #[serde(with = "super::member_coding")]
    pub members: Vec<Member>,
    pub signature: Signature,
}

/// Identifies a room and its state to the servers that have both, and tells the others nothing.
pub(super) type StateDigest = [u8; 8];

/// The ID of a withdrawal, and that of its target.
pub(super) type WithdrawalIds = (MessageId, MessageId);

/// Tells one of a server's logs from the others.
pub(super) type LogTag = [u8; 2];

/// Identifies a [mark of an author](super::marks::MarkKind::AUTHOR) and its user.
pub(super) type ChangeFingerprint = [u8; 4];

/// The origin undoes the changes with `authority_ids` that are not among `known_changes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RevocationNotice {
    pub user: UserId,
    pub authority_ids: BTreeSet<u64>,
    /// `None` if there are more than fit in a record.
    pub known_changes: Option<BTreeSet<ChangeFingerprint>>,
}

impl Record {
    pub fn encode_with_attachments(&self, attachments: &[Attachment]) -> Vec<u8> {
        self.encode().into_iter().chain(attachments.iter().flat_map(encode_value)).collect()
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode_value(self);
        bytes[0] += FIRST_TYPE;
        bytes
    }

    /// Returns `None` for a malformed payload, and for a type of another version.
    pub fn decode(payload: &[u8]) -> Option<(Self, Vec<Attachment>)> {
        let (record_type, fields) = payload.split_first()?;
        let bytes = [&[record_type.checked_sub(FIRST_TYPE)?], fields].concat();
        let ((record, mut rest), mut attachments) = (postcard::take_from_bytes::<Self>(&bytes).ok()?, Vec::new());
        while let Ok((attachment, remaining)) = postcard::take_from_bytes(rest) {
            attachments.push(attachment);
            rest = remaining;
        }
        let (Self::Public(_, state) | Self::Private(state) | Self::Grant(_, state)) = &record else {
            return Some((record, attachments));
        };
        let are_names_valid = state.members.iter().all(Member::has_valid_name)
            && state.description.iter().all(|description| is_valid_name(&description.name));
        are_names_valid.then_some((record, attachments))
    }
}

fn is_valid_name(name: &str) -> bool {
    name.len() <= MAX_USER_NAME_BYTES && !name.contains(char::is_control)
}

impl Member {
    pub fn has_valid_name(&self) -> bool {
        is_valid_name(&self.user.name)
    }
}

pub(super) fn encode_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard serializes every type of the directory")
}

pub(super) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    postcard::from_bytes(bytes).ok()
}
