//! Identifiers, messages and hints.

mod file;
mod properties;
mod room_id;

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

pub use file::*;
pub use room_id::RoomId;
use serde::{Deserialize, Serialize};

/// The largest payload of a draft: a body of 8,192 bytes that the text model cannot compress, with room for its escape code.
pub const MAX_DRAFT_BYTES: usize = 8_200;
/// The longest reference to another message.
pub const MAX_TARGET_BYTES: usize = 16;
pub const MAX_PAYLOAD_BYTES: usize = MAX_DRAFT_BYTES + MAX_TARGET_BYTES;
pub const MAX_USER_NAME_BYTES: usize = 64;
/// The same after encryption, which may add the author's name, padding and a tag.
pub const MAX_ENCRYPTED_PAYLOAD_BYTES: usize = MAX_PAYLOAD_BYTES + MAX_USER_NAME_BYTES + 16;

/// A server's index in the roster. Indexes are never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServerId(pub u16);

/// A link's index in [`Config::links`](crate::config::Config::links).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LinkId(pub usize);

/// A net's index in [`Config::nets`](crate::config::Config::nets).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NetId(pub usize);

/// This server's parent or one of its children on a net.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NetPeer {
    pub net: NetId,
    pub station: usize,
}

/// A server to which a record can be sent directly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Neighbor {
    Link(LinkId),
    Net(NetPeer),
}

/// Names the messages that one origin saved between one start and the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogId {
    pub origin: ServerId,
    /// Drawn at random at each start, because a node cannot tell a restored disk from a current one.
    pub incarnation: u32,
}

/// Unique across the federation. Its text form is `ORIGIN-INCARNATION-SEQUENCE`, as in `17-9f3a01c2-42`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MessageId {
    pub log: LogId,
    /// Counts from 0 over all rooms. Sequence 0 is always a [`MessageKind::Lineage`] record.
    pub sequence: u32,
}

impl MessageId {
    pub const MIN: Self = Self { log: LogId { origin: ServerId(0), incarnation: 0 }, sequence: 0 };
    pub const MAX: Self = Self { log: LogId { origin: ServerId(u16::MAX), incarnation: u32::MAX }, sequence: u32::MAX };
}

impl fmt::Display for MessageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:08x}-{}", self.log.origin.0, self.log.incarnation, self.sequence)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("message_id {0:?} does not have the form ORIGIN-INCARNATION-SEQUENCE")]
pub struct ParseMessageIdError(String);

impl FromStr for MessageId {
    type Err = ParseMessageIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse_fields = || {
            let (origin, rest) = text.split_once('-')?;
            let (incarnation, sequence) = rest.split_once('-')?;
            let incarnation = u32::from_str_radix(incarnation, 16).ok()?;
            let log = LogId { origin: ServerId(origin.parse().ok()?), incarnation };
            Some(Self { log, sequence: sequence.parse().ok()? })
        };
        parse_fields().ok_or_else(|| ParseMessageIdError(text.to_owned()))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Priority {
    #[default]
    Normal,
    Urgent,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MessageKind {
    /// Chat text, coded with the model that [`Message::text_model`] names.
    Text,
    /// A change to the list of rooms or their members. The transport does not read the payload.
    Directory,
    /// A signed change to the roster. The transport does not read the payload.
    Roster,
    /// The transport's own record of an origin's earlier logs and their gaps. It is never shown.
    Lineage,
    /// A kind that is identified by number alone. A server that does not know the number stores, orders and relays the
    /// message, and shows it to no client. Numbers below 128 expire like text, and the others are kept like records.
    Extension(u8),
}

impl MessageKind {
    /// Earlier messages of a private room, for a server that has just been invited to it.
    pub const ROOM_HISTORY: Self = Self::Extension(0);
    /// The origin has lost stored data, and with it any message that had not left it. The payload is empty.
    pub const DISK_LOSS: Self = Self::Extension(1);
    /// Text that answers its [target](Message::get_target).
    pub const REPLY: Self = Self::Extension(2);
    /// The whole new text of its target, from the same author.
    pub const CORRECTION: Self = Self::Extension(3);
    /// The user has read its target, and will act on it.
    pub const ACKNOWLEDGEMENT: Self = Self::Extension(4);
    /// Erases the text of its target and of that message's corrections.
    pub const WITHDRAWAL: Self = Self::Extension(5);
    /// What is stored and relayed in place of a withdrawn message. It keeps all fields but the kind and the payload.
    pub const TOMBSTONE: Self = Self::Extension(6);
    /// Acknowledgements of its target by users of any servers.
    pub const ACKNOWLEDGEMENT_LIST: Self = Self::Extension(7);
    /// Asks the origin of its target for an [`Self::ACKNOWLEDGEMENT_LIST`].
    pub const ACKNOWLEDGEMENT_QUERY: Self = Self::Extension(8);
    /// An [attachment](Message::get_attachment), and its caption as text.
    pub const FILE: Self = Self::Extension(26);

    pub fn has_text(self) -> bool {
        matches!(self, Self::Text | Self::REPLY | Self::CORRECTION | Self::FILE)
    }

    pub fn is_revision(self) -> bool {
        matches!(self, Self::CORRECTION | Self::WITHDRAWAL)
    }

    pub fn has_target(self) -> bool {
        matches!(self, Self::REPLY | Self::CORRECTION | Self::WITHDRAWAL) || self.is_acknowledgement()
    }

    /// Returns whether messages of this kind are the conversation of a room, which all its servers get.
    pub fn is_chat(self) -> bool {
        self.has_text() || matches!(self, Self::WITHDRAWAL | Self::TOMBSTONE)
    }

    /// Returns whether messages of this kind carry or request acknowledgements. Each has one recipient.
    pub fn is_acknowledgement(self) -> bool {
        matches!(self, Self::ACKNOWLEDGEMENT | Self::ACKNOWLEDGEMENT_LIST | Self::ACKNOWLEDGEMENT_QUERY)
    }

    /// Returns whether the payload may end within a byte.
    pub fn has_bit_payload(self) -> bool {
        matches!(self, Self::Text | Self::USER_LIST | Self::FORM_ANSWER | Self::FILE) || self.has_target()
    }

    /// Asks a server for a list of its users.
    pub const USER_LIST_REQUEST: Self = Self::Extension(16);
    pub const USER_LIST: Self = Self::Extension(17);

    /// Its recipients have been added to a seeded room, and the origin's later messages in that room are due at them.
    pub const MEMBER_START: Self = Self::Extension(128);

    /// A question or an answer by which two servers find out whether a path joins them.
    pub const PATH_CHECK: Self = Self::Extension(145);

    /// A version of a [form](Message::get_form_definition), for every server.
    pub const FORM: Self = Self::Extension(150);
    /// Values for a form, which only the origin and the recipients can decrypt.
    pub const FORM_ANSWER: Self = Self::Extension(24);
    /// Tells its recipients that a collector lacks their answers.
    pub const FORM_REMINDER: Self = Self::Extension(25);

    /// Returns whether messages of this kind need `Node::send_form_message`.
    pub fn is_form(self) -> bool {
        matches!(self, Self::FORM | Self::FORM_ANSWER | Self::FORM_REMINDER)
    }

    /// Returns whether messages of this kind go from one server to one other, and belong to no room.
    pub fn is_server_message(self) -> bool {
        matches!(self, Self::USER_LIST_REQUEST | Self::USER_LIST | Self::PATH_CHECK)
    }

    /// Returns whether retention deletes messages of this kind. The other kinds are records, which are kept for ever.
    pub fn expires(self) -> bool {
        matches!(self, Self::Text | Self::Extension(..128))
    }

    /// Whether users cause messages of this kind. Those are priced, and precede others only if they are urgent.
    pub fn is_from_user(self) -> bool {
        self.expires() || matches!(self, Self::Directory | Self::FORM)
    }

    pub fn has_room_clock(self) -> bool {
        matches!(self, Self::Text | Self::Extension(_))
    }
}

/// A bit string, most significant bit first. `bytes` has `bit_count.div_ceil(8)` bytes and is padded with zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Payload {
    pub bytes: Vec<u8>,
    pub bit_count: usize,
}

impl Payload {
    /// Returns the size on a link of a message with this payload and a typical header.
    pub fn estimate_item_bits(&self) -> usize {
        self.bit_count + 36
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Self { bit_count: bytes.len() * 8, bytes }
    }
}

/// What the application passes to `Node::send_message`.
#[derive(Clone, Debug)]
pub struct Draft {
    pub room: RoomId,
    pub kind: MessageKind,
    pub priority: Priority,
    /// At most [`MAX_USER_NAME_BYTES`]; may be empty.
    pub user: Arc<str>,
    pub payload: Payload,
}

impl Draft {
    pub fn from_lineage(payload: Payload) -> Self {
        Self {
            room: RoomId::FEDERATION,
            kind: MessageKind::Lineage,
            priority: Priority::Normal,
            user: Arc::default(),
            payload,
        }
    }

    pub fn into_message(self, id: MessageId, sent_minute: u32, text_model: u32) -> Message {
        let Self { room, kind, priority, user, payload } = self;
        let (room_clock, addressing) = Default::default();
        Message { id, room, kind, priority, user, sent_minute, room_clock, text_model, payload, addressing }
    }
}

/// The positions of the fields of [`Message::get_rank`], which has 63 bits.
pub const RANK_ORIGIN_SHIFT: u32 = 20;
pub const RANK_CLOCK_SHIFT: u32 = RANK_ORIGIN_SHIFT + u16::BITS;
pub const MAX_ROOM_CLOCK: u32 = (1 << (63 - RANK_CLOCK_SHIFT)) - 1;

/// One entry of a log. Every field is the same on every server, until a [tombstone](MessageKind::TOMBSTONE) replaces it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    pub id: MessageId,
    pub room: RoomId,
    pub kind: MessageKind,
    pub priority: Priority,
    pub user: Arc<str>,
    /// The origin's wall clock, in minutes since the Unix epoch. Order never depends on it.
    pub sent_minute: u32,
    /// A logical clock, which with the origin forms [`Self::get_rank`]. It is 0 in a record, and in a message from before
    /// wire version 7.
    pub room_clock: u32,
    /// The origin's [`Config::text_model`](crate::config::Config::text_model).
    pub text_model: u32,
    pub payload: Payload,
    pub addressing: Addressing,
}

impl Message {
    /// Returns the size on a link, assuming a typical header.
    pub fn estimate_item_bits(&self) -> usize {
        self.payload.estimate_item_bits() + self.addressing.signature.as_ref().map_or(0, |_| 8 * SIGNATURE_BYTES)
    }

    /// Returns the room and the content of a [`MessageKind::FORM`], or `None` if this is none or is malformed.
    pub fn get_form_definition(&self) -> Option<(RoomId, &[u8])> {
        postcard::take_from_bytes(&self.payload.bytes).ok().filter(|_| self.kind == MessageKind::FORM)
    }

    /// Returns whether `server` has written the message, or is among its named recipients.
    pub fn is_addressed_to(&self, server: ServerId) -> bool {
        server == self.id.log.origin || self.addressing.recipients.contains(&server)
    }

    /// Returns whether the message is also for the servers that follow only the urgent messages of its room. They get every
    /// correction, or its tombstone, since they may show its target from before their switch.
    pub fn reaches_urgent_followers(&self) -> bool {
        self.priority == Priority::Urgent
            || self.kind == MessageKind::CORRECTION
            || self.kind == MessageKind::TOMBSTONE && self.payload.bit_count > 0
    }

    /// Sorts a room's history: by `room_clock`, then by origin, then by sequence number. It is above the rank of each
    /// message that the origin had shown in the room.
    pub fn get_rank(&self) -> u64 {
        let sequence = self.id.sequence.min((1 << RANK_ORIGIN_SHIFT) - 1);
        let tie_break = u64::from(self.id.log.origin.0) << RANK_ORIGIN_SHIFT | u64::from(sequence);
        if self.room_clock == 0 { 0 } else { u64::from(self.room_clock) << RANK_CLOCK_SHIFT | tie_break }
    }

    /// Sets the lowest `room_clock` that sorts the message after those of up to `last_rank`. The clock advances only when
    /// the message would not win the tie, which keeps its code short. Two logs of one origin can have the same sequence number.
    pub fn sort_after(&mut self, last_rank: u64) {
        self.room_clock = ((last_rank >> RANK_CLOCK_SHIFT) as u32).max(1);
        self.room_clock = (self.room_clock + u32::from(self.get_rank() <= last_rank)).min(MAX_ROOM_CLOCK);
    }
}

/// Whom a message is for, besides the servers that subscribe to its room, and how it is protected on the way.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Addressing {
    /// In ascending order. The trees know where each server is, so relays need no state for these.
    pub recipients: Vec<ServerId>,
    /// Set if the origin encrypted the author and the payload. It helps a recipient to find the key. A decrypted copy of the
    /// message keeps it.
    pub key_selector: Option<u8>,
    /// The origin's, in a signed room.
    pub signature: Option<Box<Signature>>,
}

/// The assumed size of a message on the wire, with its header.
pub const TYPICAL_MESSAGE_BITS: usize = 160;

pub const SIGNATURE_BYTES: usize = size_of::<Signature>();

/// The two halves of an Ed25519 signature.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

impl Addressing {
    pub fn is_encrypted(&self) -> bool {
        self.key_selector.is_some()
    }
}

/// One user's statement that they have read a message and will act on it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    pub server: ServerId,
    pub user: Arc<str>,
    /// The wall clock of `server`, in minutes since the Unix epoch.
    pub sent_minute: u32,
}

impl Acknowledgement {
    pub fn has_same_user(&self, other: &Self) -> bool {
        self.server == other.server && self.user == other.user
    }
}

/// How a shown message relates to the messages of its origin that were shown before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Delivery {
    InOrder,
    /// The origin lost its disk, and this message may be older than ones already shown.
    Recovered,
    /// Sent before this server joined the room, or obtained its key.
    History,
}

/// The sequence numbers `start..end` of `log`, of which no copy was found. Their rooms are unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Gap {
    pub log: LogId,
    pub start: u32,
    pub end: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    Online,
    Unavailable,
    Offline,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum HintKind {
    Typing(RoomId),
    Presence(Presence),
}

/// A notice that is neither stored nor resent, and is dropped where a link has no spare airtime.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hint {
    pub origin: ServerId,
    pub user: Arc<str>,
    pub kind: HintKind,
    /// As in [`Addressing`].
    pub recipients: Vec<ServerId>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn message_sorts_after_one_with_the_same_sequence_number_in_an_earlier_log() {
        let mut last_rank = 0;
        for incarnation in [7, 3] {
            let id = MessageId { log: LogId { origin: ServerId(2), incarnation }, sequence: 1 };
            let mut message = Draft::from_lineage(Payload::default()).into_message(id, 0, 0);
            message.sort_after(last_rank);
            assert!(message.get_rank() > last_rank, "incarnation={incarnation}");
            last_rank = message.get_rank();
        }
    }
}
