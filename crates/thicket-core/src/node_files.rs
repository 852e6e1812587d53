//! The part of the node's interface that files need.

use std::sync::Arc;

use crate::event::SendError;
use crate::files::{Content, apply_key};
use crate::message::{
    Attachment, Draft, FileDraft, FileId, FileStatus, MAX_DRAFT_BYTES, MAX_FILE_BYTES, MAX_FILE_NAME_BYTES, MessageId,
    MessageKind, Payload, Priority, RoomId,
};
use crate::node::{Node, validate_fields};
use crate::storage::{Storage, StorageError};
use crate::time::Instant;
use crate::wire::attachment::MAX_ATTACHMENT_BYTES;

const MAX_CAPTION_BYTES: usize = MAX_DRAFT_BYTES - MAX_ATTACHMENT_BYTES;

fn validate_file(draft: &Draft, file: &FileDraft) -> Result<(), String> {
    let (byte_count, name_bytes, caption_bytes) = (file.content.len(), file.name.len(), draft.payload.bytes.len());
    if draft.kind != MessageKind::FILE {
        Err(format!("kind {:?} cannot have a file", draft.kind))
    } else if !(1..=MAX_FILE_BYTES).contains(&byte_count) {
        Err(format!("content has {byte_count} bytes, but must have 1 to {MAX_FILE_BYTES}"))
    } else if name_bytes > MAX_FILE_NAME_BYTES {
        Err(format!("name has {name_bytes} bytes, but the limit is {MAX_FILE_NAME_BYTES}"))
    } else if caption_bytes > MAX_CAPTION_BYTES {
        Err(format!("payload has {caption_bytes} bytes, but the limit of a caption is {MAX_CAPTION_BYTES}"))
    } else {
        validate_fields(draft)
    }
}

impl<S: Storage + 'static> Node<S> {
    /// Like [`Self::send_message`], for a [`MessageKind::FILE`] whose payload is its caption. The file is stored in the same
    /// transaction, and leaves this server only on request.
    pub fn send_file(&mut self, now: Instant, draft: Draft, file: FileDraft) -> Result<MessageId, SendError> {
        validate_file(&draft, &file).map_err(SendError::InvalidDraft)?;
        self.apply_timed_input(now, |engine, store| engine.send_file(now, store, draft, file))?
    }

    /// Fetches the file of a stored message for `user`. The request lasts, also across restarts, until the file has arrived, it is
    /// cancelled, or the message is withdrawn or expires. Repeating it makes a stalled transfer look for a holder again.
    pub fn request_file(&mut self, now: Instant, user: Arc<str>, file: FileId) -> Result<(), SendError> {
        let (room, kind, priority) = (RoomId::UNDISCLOSED, MessageKind::FILE, Priority::Normal);
        let draft = Draft { room, kind, priority, user, payload: Payload::default() };
        self.apply_timed_input(now, |engine, store| engine.request_file(now, store, draft, file))?
    }

    pub fn cancel_file_request(&mut self, now: Instant, file: FileId) -> Result<(), StorageError> {
        self.apply_timed_input(now, |engine, store| engine.files.cancel_request(store, file))
    }

    pub fn get_file_status(&mut self, now: Instant, attachment: &Attachment) -> Result<FileStatus, StorageError> {
        self.apply_timed_input(now, |engine, store| engine.get_file_status(now, store, attachment))
    }

    /// Returns the decrypted content, or `None` unless all of it is stored and matches its hash.
    pub fn read_file(&mut self, now: Instant, attachment: &Attachment) -> Result<Option<Vec<u8>>, StorageError> {
        let mut content = self.apply_timed_input(now, |_, store| Content::load(store, attachment.file))?;
        attachment.key.iter().for_each(|key| apply_key(key, &mut content.bytes));
        Ok(content.is_complete().then_some(content.bytes))
    }
}
