//! Prepares uploads, and requests and reads the files of messages.

use std::sync::Arc;

use serde::Serialize;
use thicket_core::{Attachment, FileDraft, FileFormat, FileState, RoomId};
use thicket_files::{FileError, PhotoSize, decode_content, prepare_upload, sanitize_name};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use utoipa::ToSchema;

use super::{Authenticator, Error, History, Item, Result, Session};
use crate::driver::NodeHandle;

/// Each upload takes up to 25 MB until it is prepared. Decoding a photo takes up to 200 MB more, so that has one permit.
const MAX_UPLOAD_COUNT: usize = 4;
/// The body of a photo without a caption. Another file has its name.
const PHOTO_BODY: &str = "[photo]";

/// What a message says about its file.
#[derive(Clone, Debug, Serialize, ToSchema)]
#[schema(as = File)]
pub struct FileView {
    /// A photo is a WebP image.
    pub photo: bool,
    /// The name under which to save it.
    pub name: String,
    /// The bytes that cross the links. A compressed file is larger once it is downloaded.
    pub bytes: u32,
    /// The start of the BLAKE3 hash of those bytes, in hexadecimal.
    pub hash: String,
    #[serde(skip)]
    attachment: Attachment,
}

impl FileView {
    pub(super) fn new(attachment: Attachment) -> Self {
        let (file, photo) = (attachment.file, attachment.format == FileFormat::Photo);
        let name = if photo { format!("photo-{}.webp", file.message) } else { sanitize_name(&attachment.name) };
        Self { photo, name, bytes: file.byte_count, hash: hex::encode(file.hash), attachment }
    }

    /// Returns what stands in for an empty caption, so that clients which show only text show something.
    pub fn get_default_body(&self) -> &str {
        if self.photo { PHOTO_BODY } else { &self.name }
    }

    /// Returns a description in English, such as `photo, 3.1 kB`.
    pub fn format_summary(&self) -> String {
        let kilobytes = (f64::from(self.bytes) / 100.0).ceil() / 10.0;
        format!("{}, {kilobytes:.1} kB", if self.photo { "photo".to_owned() } else { format!("file {}", self.name) })
    }
}

#[derive(Serialize, ToSchema)]
#[schema(as = FileStatus)]
pub struct FileStatusView {
    /// `stored`: it can be downloaded. `remote`: nobody here has requested it. The other states keep the request: `fetching`;
    /// `paused` by an allowance or a busy relay; `unreachable`, without a path to a holder; `missing`, if its origin has lost it.
    #[schema(pattern = "^(stored|remote|fetching|paused|unreachable|missing)$")]
    state: &'static str,
    /// As in the message.
    name: String,
    bytes: u32,
    received_bytes: u32,
    /// The time that the rest needs while no text competes. Null if no usable path is known.
    expected_wait_s: Option<u64>,
}

impl From<FileError> for Error {
    fn from(error: FileError) -> Self {
        let (build_error, reason): (fn(String) -> Self, _) = match error {
            FileError::Empty => (Self::Invalid, "empty_file"),
            FileError::FileTooLarge => (Self::TooLarge, "file_too_large"),
            FileError::PhotoTooLarge | FileError::TooManyPixels { .. } => (Self::TooLarge, "photo_too_large"),
            FileError::UnsupportedPhoto => (Self::Invalid, "unsupported_photo"),
            FileError::MalformedPhoto(_) | FileError::MalformedFile => (Self::Invalid, "malformed_file"),
        };
        build_error(error.to_string()).with_reason(reason)
    }
}

pub struct Files {
    node: NodeHandle,
    authenticator: Arc<Authenticator>,
    history: Arc<History>,
    upload_permits: Arc<Semaphore>,
    decoding_permit: Arc<Semaphore>,
}

impl Files {
    pub(super) fn new(node: NodeHandle, authenticator: Arc<Authenticator>, history: Arc<History>) -> Self {
        let [upload_permits, decoding_permit] = [MAX_UPLOAD_COUNT, 1].map(|count| Arc::new(Semaphore::new(count)));
        Self { node, authenticator, history, upload_permits, decoding_permit }
    }

    /// Waits until a further upload of over 64 KiB may be read into memory.
    pub async fn reserve_upload(&self) -> OwnedSemaphorePermit {
        self.upload_permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub async fn prepare_upload(&self, name: String, bytes: Vec<u8>, size: PhotoSize) -> Result<FileDraft> {
        let permit = self.decoding_permit.clone().acquire_owned().await.expect("the semaphore is never closed");
        // The permit moves to the thread, which outlasts a cancelled request.
        Ok(tokio::task::spawn_blocking(move || (prepare_upload(&name, &bytes, size), permit)).await?.0?)
    }

    /// Returns the file of a message that `session` may read. The message may still be a preview.
    pub async fn find_file(&self, session: &Session, room: RoomId, message_id: &str) -> Result<FileView> {
        let item = self.history.find_item(session, room, message_id).await?;
        self.authenticator.confirm_access(session, room).await?;
        match item {
            Some(Item::Message(message) | Item::Preview(message)) if message.withdrawn => {
                Err(Error::Conflict(format!("message {message_id} was withdrawn")).with_reason("withdrawn"))
            }
            Some(Item::Message(message) | Item::Preview(message)) => {
                message.file.ok_or_else(|| Error::NotFound(format!("message {message_id} has no file")))
            }
            _ => {
                Err(Error::NotFound(format!("message {message_id} is not in this room")).with_reason("unknown_message"))
            }
        }
    }

    pub async fn get_status(&self, FileView { attachment, name, bytes, .. }: FileView) -> Result<FileStatusView> {
        let status = self.node.call(move |node, now| node.get_file_status(now, &attachment)).await??;
        let state = match status.state {
            FileState::Stored => "stored",
            FileState::Remote => "remote",
            FileState::Fetching => "fetching",
            FileState::Paused => "paused",
            FileState::Unreachable => "unreachable",
            FileState::Missing => "missing",
        };
        let wait = status.expected_wait_s.and_then(|seconds| std::time::Duration::try_from_secs_f64(seconds).ok());
        let expected_wait_s = wait.map(|wait| self.node.get_clock().convert_to_real(wait).as_secs_f64().ceil() as u64);
        Ok(FileStatusView { state, name, bytes, received_bytes: status.received_bytes, expected_wait_s })
    }

    pub async fn request_file(&self, session: &Session, file: &FileView) -> Result<()> {
        let (user, id) = (session.user.clone().unwrap_or_default(), file.attachment.file);
        let result = self.node.call(move |node, now| node.request_file(now, user, id)).await?;
        result.map_err(|error| Error::from_send_error(error, self.node.get_clock()))
    }

    pub async fn cancel_request(&self, file: &FileView) -> Result<()> {
        let id = file.attachment.file;
        Ok(self.node.call(move |node, now| node.cancel_file_request(now, id)).await??)
    }

    pub async fn read_content(&self, file: &FileView) -> Result<Vec<u8>> {
        let (attachment, format, id) = (file.attachment.clone(), file.attachment.format, file.attachment.file.message);
        let content = self.node.call(move |node, now| node.read_file(now, &attachment)).await??.ok_or_else(|| {
            let message = format!("this server does not have the file of message {id}; request it first");
            Error::Conflict(message).with_reason("file_not_stored")
        })?;
        Ok(tokio::task::spawn_blocking(move || decode_content(format, content)).await??)
    }
}
