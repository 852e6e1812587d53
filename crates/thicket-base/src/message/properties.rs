//! What can be derived from a stored message.

use super::{MAX_ENCRYPTED_PAYLOAD_BYTES, MAX_PAYLOAD_BYTES, MAX_USER_NAME_BYTES, Message, MessageId, MessageKind};
use crate::range_set::OPEN_END;

impl Message {
    /// Returns whether this stored message is a withdrawal that every server gets in a record of the directory, even outside its room.
    pub fn is_announced_withdrawal(&self) -> bool {
        self.kind == MessageKind::WITHDRAWAL
            && !self.addressing.is_encrypted()
            && self.get_target().is_some_and(|target| target.log.origin != self.id.log.origin)
    }

    /// For the plaintext tombstone of a correction, returns the corrected message. A tombstone of an earlier release has none.
    pub fn get_corrected_id(&self) -> Option<MessageId> {
        postcard::from_bytes(&self.payload.bytes)
            .ok()
            .filter(|id: &MessageId| self.kind == MessageKind::TOMBSTONE && id.log.origin == self.id.log.origin)
    }

    /// Returns whether this message, which another one has enclosed, has the fields that a link would have accepted.
    pub fn is_well_formed(&self) -> bool {
        self.has_valid_size()
            && self.payload.bytes.len() == self.payload.bit_count.div_ceil(8)
            && self.user.len() <= MAX_USER_NAME_BYTES
            && self.id.sequence < OPEN_END - 1
            && self.addressing.recipients.is_sorted_by(|first, second| first < second)
    }

    /// Returns whether other servers accept the length of the payload. A longer message blocks its log for good.
    pub fn has_valid_size(&self) -> bool {
        let limit = if self.addressing.is_encrypted() { MAX_ENCRYPTED_PAYLOAD_BYTES } else { MAX_PAYLOAD_BYTES };
        self.payload.bytes.len() <= limit
    }
}
