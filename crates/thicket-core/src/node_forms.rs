//! The part of the node's interface that forms need.

use std::cmp::Ordering;
use std::collections::BTreeSet;

use crate::event::SendError;
use crate::message::{Draft, MAX_USER_NAME_BYTES, MessageId, MessageKind, ServerId};
use crate::node::Node;
use crate::storage::Storage;
use crate::time::Instant;

/// The largest payload of a form's message. It leaves space for an answer's wrapped keys.
pub const MAX_FORM_BYTES: usize = 8_000;
pub const MAX_FORM_ANSWER_RECIPIENTS: usize = 8;

fn validate_draft(draft: &Draft, recipients: &BTreeSet<ServerId>) -> Result<(), SendError> {
    let (kind, byte_count, recipient_count) = (draft.kind, draft.payload.bytes.len(), recipients.len());
    if !kind.is_form()
        || byte_count > MAX_FORM_BYTES
        || byte_count != draft.payload.bit_count.div_ceil(8)
        || !(1..=MAX_USER_NAME_BYTES).contains(&draft.user.len())
        || kind == MessageKind::FORM_ANSWER && recipient_count > MAX_FORM_ANSWER_RECIPIENTS
    {
        return Err(SendError::InvalidDraft(format!(
            "kind {kind:?} with {byte_count} bytes, {recipient_count} recipients and user {:?} is not a valid message of a form",
            draft.user
        )));
    }
    Ok(())
}

impl<S: Storage + 'static> Node<S> {
    /// Like [`Self::send_message`], for a kind that [belongs to a form](MessageKind::is_form) of the draft's room, which is open.
    ///
    /// An administrator's definition goes to every server. An answer or a reminder is shown here and at those of `recipients`
    /// that are not retired, and its room is [undisclosed](crate::RoomId::UNDISCLOSED).
    ///
    /// `notice` is a shorter message for other servers. It precedes `draft`, and both are saved or neither. Its ID is the second result.
    pub fn send_form_message(
        &mut self,
        now: Instant,
        draft: Draft,
        recipients: &BTreeSet<ServerId>,
        notice: Option<(Draft, BTreeSet<ServerId>)>,
    ) -> Result<(MessageId, Option<MessageId>), SendError> {
        validate_draft(&draft, recipients)?;
        notice.iter().try_for_each(|(draft, recipients)| validate_draft(draft, recipients))?;
        self.apply_timed_input(now, |engine, store| engine.send_form_message(now, store, draft, recipients, notice))?
    }

    /// Returns `Less` if the origin of both messages sent `id` before `other`, and `Equal` if its lineage records do not say.
    /// The timeline has that order already for the messages that it shows [in order](crate::Delivery::InOrder).
    pub fn compare_send_order(&mut self, now: Instant, id: MessageId, other: MessageId) -> Ordering {
        self.apply_timed_input(now, |engine, store| engine.logs.compare_messages(store, id, other))
            .unwrap_or(Ordering::Equal)
    }
}
