//! The output of the directory.

use std::sync::Arc;

use super::keys::Encryption;
use super::record::{Attachment, Record};
use thicket_base::message::{Delivery, Draft, Message, MessageId, MessageKind, Priority, RoomId, ServerId};

/// What the engine does for the directory, in the order queued.
pub enum Action {
    /// Append this to the server's log.
    Send(Outgoing),
    /// Append this message, which is decrypted, to the timeline.
    Show(Arc<Message>, Delivery),
    /// Report this decrypted [server message](thicket_base::message::MessageKind::is_server_message) to the application.
    Report(Arc<Message>),
    /// Store `message` of another origin as if a neighbour had sent it. Show `plaintext` as history, unless `is_shown_directly`
    /// and its log has yet to release it.
    Store { message: Arc<Message>, plaintext: Arc<Message>, is_shown_directly: bool },
    /// Show a gap in place of this stored message, whose key or whose proof of authority may be destroyed.
    ReportUnreadable(MessageId),
    /// Store and apply this withdrawal of another origin. Show it only if its target is shown.
    Withdraw(Arc<Message>),
    /// The stored [history](thicket_base::message::MessageKind::ROOM_HISTORY) `enclosure` has a copy of these messages, which were no tombstones.
    Enclose { enclosure: MessageId, room: RoomId, message_ids: Vec<MessageId> },
    /// Add a room to the server's interests, or remove it.
    SetSubscription { room: RoomId, is_subscribed: bool },
    /// Examine the last `depth` sequence numbers of each log of `origin` again, for the rooms subscribed to since.
    Backfill { room: RoomId, origin: ServerId, depth: u32 },
    /// The same for all that follow this message of its origin.
    BackfillFrom(MessageId),
    /// Like [`Self::Show`], if the message is known to have been sent after the given one of its origin.
    ShowIfAfter(Arc<Message>, Delivery, MessageId),
}

/// A message that lacks only its ID.
pub struct Outgoing {
    pub draft: Draft,
    /// The room that the message belongs to or is about, which the draft may not name.
    pub real_room: RoomId,
    /// The message that this one refers to. Its code depends on this one's ID.
    pub target: Option<MessageId>,
    pub recipients: Vec<ServerId>,
    pub encryption: Option<Encryption>,
}

impl Outgoing {
    pub(super) fn new(
        real_room: RoomId,
        draft: Draft,
        recipients: Vec<ServerId>,
        encryption: Option<Encryption>,
    ) -> Self {
        Self { draft, real_room, target: None, recipients, encryption }
    }

    pub(super) fn from_record(room: RoomId, record: &Record, priority: Priority, recipients: Vec<ServerId>) -> Self {
        Self::new(room, build_record_draft(room, record, &[], priority), recipients, None)
    }

    /// Returns `record` of the private `room`, which the message does not name.
    pub(super) fn from_private_record(
        room: RoomId,
        (record, attachments): (&Record, &[Attachment]),
        priority: Priority,
        recipients: Vec<ServerId>,
        encryption: Encryption,
    ) -> Self {
        let draft = build_record_draft(RoomId::UNDISCLOSED, record, attachments, priority);
        Self::new(room, draft, recipients, Some(encryption))
    }
}

pub(super) fn build_record_draft(
    room: RoomId,
    record: &Record,
    attachments: &[Attachment],
    priority: Priority,
) -> Draft {
    let (kind, payload) = (MessageKind::Directory, record.encode_with_attachments(attachments).into());
    Draft { room, kind, priority, user: Arc::default(), payload }
}

/// For the protocol log. It shows no user and no text.
impl std::fmt::Display for Outgoing {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let record_type = self.draft.payload.bytes.first().filter(|_| self.draft.kind == MessageKind::Directory);
        write!(formatter, "record_type={record_type:x?} room={:x} recipients={:?}", self.real_room.0, self.recipients)
    }
}
