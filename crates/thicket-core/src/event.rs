//! What a node tells the application.

use std::sync::Arc;
use std::time::Duration;

use crate::admission::{BusyReason, Refusal};
use crate::directory::RoomError;
use crate::message::{Delivery, Gap, Hint, Message, MessageId};
use crate::storage::StorageError;

/// Events are released only after the writes that they describe are durable.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub enum Event {
    /// The message was appended to the timeline.
    Shown(Arc<Message>, Delivery),
    /// The message is stored and can be previewed, but waits for earlier messages of its origin.
    Held(Arc<Message>),
    /// The gap was appended to the timeline.
    Gap(Gap),
    /// This server has found no copy of these messages of its own, and has declared them lost.
    GapDeclared(Gap),
    /// Another server knows of a message of this one that the disk lacks, so the disk is old or was lost. It is reported at most once
    /// a start. The node is catching up until its own messages are back or declared lost.
    RolledBack,
    /// After a new, restored or rolled-back disk, this server has its own messages back or has declared them lost.
    Recovered,
    /// A neighbour has stored this message of ours. A restart can repeat the report.
    Forwarded(MessageId),
    /// A message arrived that differs from the stored one with this ID, and was discarded.
    Conflict(MessageId),
    /// The plaintext of what another server has passed to [`Node::send_server_message`](crate::Node::send_server_message), or a
    /// roster update that names this server as a recipient.
    ServerMessage(Arc<Message>),
    /// A hint from another server.
    Hint(Hint),
    /// This many hints were dropped.
    HintsDropped(u32),
    /// Overload made the node start or stop dropping all hints. Sends are refused only while this is `true`.
    Shedding(bool),
}

/// Why a message was not accepted. A refused message leaves no trace.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum SendError {
    #[error("busy: {reason}; retry in {} s", retry_after.as_secs())]
    Busy { reason: BusyReason, retry_after: Duration },
    #[error(transparent)]
    Room(#[from] RoomError),
    #[error("{0}")]
    InvalidDraft(String),
    #[error(transparent)]
    Storage(#[from] StorageError),
}

impl From<Refusal> for SendError {
    fn from(Refusal { reason, retry_after }: Refusal) -> Self {
        Self::Busy { reason, retry_after }
    }
}
