//! Saves messages, once for each idempotency key.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use sha2::{Digest, Sha256};
use thicket_codec::MAX_TEXT_BYTES;
use thicket_core::{Draft, FileDraft, MessageId, MessageKind, Payload, Priority, RoomId, SendError};
use thicket_store::client::messages::{self, SentMessage};
use thicket_store::timeline;

use super::history::parse_message_id;
use super::{Coder, Database, Error, Feed, Result, Rooms, Session};
use crate::ServerContext;
use crate::driver::SqliteNode;

const MAX_KEY_BYTES: usize = 255;
/// A send that may be a retry waits this long for messages that a lost disk had.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// Sends wait only in this first part of the fetching of those messages, which can take hours. Retries come at its start.
const RETRY_PERIOD: Duration = Duration::from_secs(300);
const RECOVERY_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// What a client knows about the earlier attempts with its idempotency key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeyMode {
    /// An attempt may be from before the server lost its keys.
    #[default]
    Unknown,
    /// Every attempt had the request's token. Only a repair or a restore loses a key and keeps its token.
    New,
    /// One may be, and the client would rather ask its user than save a second message.
    Confirm,
}

/// What a user says or does.
pub struct Content {
    /// Empty for a kind that has no text.
    pub body: String,
    pub priority: Priority,
    /// The kind and the target of anything but plain text.
    pub relation: Option<(MessageKind, MessageId)>,
    /// With this, `body` is a caption and may be empty.
    pub file: Option<FileDraft>,
}

impl Content {
    pub fn from_relation(kind: MessageKind, target: &str, body: String, priority: Priority) -> Result<Self> {
        Ok(Self { body, priority, relation: Some((kind, parse_message_id(target)?)), file: None })
    }

    fn get_kind(&self) -> MessageKind {
        let own_kind = if self.file.is_some() { MessageKind::FILE } else { MessageKind::Text };
        self.relation.map_or(own_kind, |(kind, _)| kind)
    }
}

pub struct SendRequest {
    pub room: RoomId,
    pub content: Content,
    /// Idempotency keys are unique for one user and scope. A key that was used for a different message is an error in
    /// [`messages::CHECKED_KEY_SCOPE`]. In any other scope, the result is that message.
    pub key_scope: String,
    pub idempotency_key: Option<String>,
    pub key_mode: KeyMode,
}

pub(super) fn check_idempotency_key(key: Option<&str>) -> Result<()> {
    match key.map_or(1, str::len) {
        1..=MAX_KEY_BYTES => Ok(()),
        byte_count => Err(Error::Invalid(format!(
            "the idempotency key has {byte_count} bytes, but must have 1 to {MAX_KEY_BYTES}"
        ))),
    }
}

impl SendRequest {
    fn validate(&self) -> Result<()> {
        match self.content.body.len() {
            0 if self.content.get_kind().has_text() && self.content.file.is_none() => {
                Err(Error::Invalid("body is \"\", but must not be empty".to_owned()))
            }
            ..=MAX_TEXT_BYTES => check_idempotency_key(self.idempotency_key.as_deref()),
            byte_count => {
                Err(Error::TooLarge(format!("body has {byte_count} bytes, but the limit is {MAX_TEXT_BYTES}"))
                    .with_reason("body_too_long"))
            }
        }
    }

    fn compute_hash(&self) -> i64 {
        let Content { body, priority, relation, file } = &self.content;
        let mut hasher = Sha256::new_with_prefix(self.room.0.to_be_bytes());
        // Plain text keeps the hash that earlier releases have stored, in which a 0 or a 1 follows the room.
        if let Some((MessageKind::Extension(number), target)) = relation {
            hasher.update(format!("{number} {target} "));
        }
        if let Some(FileDraft { name, content, .. }) = file {
            hasher.update(format!("file {name:?} {} ", content.len()));
            hasher.update(content);
        }
        let digest = hasher.chain_update([u8::from(*priority == Priority::Urgent)]).chain_update(body).finalize();
        i64::from_be_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))
    }
}

/// Saves the messages of clients.
pub struct Sender {
    context: ServerContext,
    database: Arc<Database>,
    rooms: Arc<Rooms>,
    feed: Arc<Feed>,
    coder: Arc<Coder>,
    started_at: Instant,
    /// When the server began to fetch lost messages of its own.
    fetch_started_at: OnceLock<Instant>,
}

impl Sender {
    pub(super) fn new(
        context: ServerContext,
        database: Arc<Database>,
        rooms: Arc<Rooms>,
        feed: Arc<Feed>,
        coder: Arc<Coder>,
    ) -> Self {
        Self { context, database, rooms, feed, coder, started_at: Instant::now(), fetch_started_at: OnceLock::new() }
    }

    /// Returns the message that the user sent with the idempotency key `key`, and its room if that is still known.
    /// A message that a restore may have destroyed is left out.
    pub async fn find_sent_message(
        &self,
        session: &Session,
        key_scope: &str,
        key: Option<&str>,
    ) -> Result<Option<(SentMessage, Option<RoomId>)>> {
        let (Some(user), Some(key)) = (session.user.clone(), key.map(str::to_owned)) else { return Ok(None) };
        let key_scope = key_scope.to_owned();
        let query = self.database.read(move |connection| {
            let sent = messages::find_by_key(connection, &user, &key_scope, &key)?;
            sent.map(|sent| messages::find_room(connection, sent.id).map(|room| (sent, room))).transpose()
        });
        Ok(query.await?.filter(|(sent, room)| sent.is_forwarded || room.is_some()))
    }

    /// Returns once the message and its idempotency key are durable. A retry succeeds even if a first attempt would now
    /// be refused, as after the user has left the room.
    pub async fn send_message(&self, session: &Session, request: SendRequest) -> Result<MessageId> {
        request.validate()?;
        let request_hash = request.compute_hash();
        let (key_scope, key) = (request.key_scope.clone(), request.idempotency_key.clone());
        let body = request.content.body.clone();
        let sent = match self.save_message(session, request, request_hash).await {
            Ok(sent) => sent,
            Err(error) => self.find_sent_message(session, &key_scope, key.as_deref()).await?.ok_or(error)?.0,
        };
        let is_uncertain = sent.request_hash == messages::UNCERTAIN_REQUEST_HASH;
        if is_uncertain || key_scope == messages::CHECKED_KEY_SCOPE && sent.request_hash != request_hash {
            let (key, id) = (sent.idempotency_key.unwrap_or_default(), sent.id);
            return Err(match sent.request_hash {
                messages::WITHDRAWN_REQUEST_HASH => {
                    Error::Conflict(format!("idempotency key {key:?} was used for message {id}, which was withdrawn"))
                        .with_reason("withdrawn")
                }
                messages::UNCERTAIN_REQUEST_HASH => Error::Conflict(format!(
                    "message {id} has the same text or was withdrawn, and this server has lost its idempotency key; to send the text once \
                     more, use another key than {key:?}"
                ))
                .with_reason("possible_duplicate"),
                _ => Error::Conflict(format!("idempotency key {key:?} was used for a different message, {id}")).with_reason("key_reused"),
            });
        }
        if sent.request_hash == request_hash {
            // A held message has no row yet for which its text could be stored.
            self.coder.insert_body(sent.id, body);
        }
        // The message is saved whether or not this succeeds.
        self.feed.publish_unless_backlogged().await.ok();
        Ok(sent.id)
    }

    /// Starts [`RETRY_PERIOD`] once the server is fetching lost messages of its own. Returns whether it is, and that period lasts.
    pub(super) async fn update_retry_period(&self) -> Result<bool> {
        let period = self.context.node.get_clock().convert_to_real(RETRY_PERIOD);
        let is_fetching = self.context.node.inspect(|node, now| node.is_fetching_own_messages(now)).await?;
        Ok(is_fetching && self.fetch_started_at.get_or_init(Instant::now).elapsed() < period)
    }

    /// Keys do not cross the links, so after a disk loss only the text of a message that has come back reveals its retry. This
    /// waits for those messages. A cut-off server must accept sends, and any server urgent ones.
    async fn wait_for_lost_messages(&self, priority: Priority, is_new: bool) -> Result<()> {
        let may_lack_keys = if is_new { messages::may_lack_keys_of_valid_tokens } else { messages::may_lack_keys };
        let timeout = self.context.node.get_clock().convert_to_real(RECOVERY_TIMEOUT);
        let deadline = Instant::now() + timeout;
        while self.database.read(may_lack_keys).await? {
            // Until its neighbours have answered, a server cannot tell a lost disk from its first start.
            let is_starting = self.started_at.elapsed() < timeout;
            // The reports come first, since they can start the fetching.
            let has_reports = self.context.node.inspect(|node, _| node.has_neighbor_reports()).await?;
            let is_fetching = self.update_retry_period().await?;
            let is_late = Instant::now() >= deadline;
            if !is_fetching && (has_reports || !is_starting) || is_late && priority == Priority::Urgent {
                break;
            } else if is_late {
                let waits_in_any_mode = self.database.read(messages::may_lack_keys_of_valid_tokens).await?;
                let message = format!(
                    "this server has lost its idempotency keys, and is still fetching their messages; retry for up to 5 minutes{}",
                    if waits_in_any_mode { "" } else { ", or send a new message with `Idempotency-Mode: new`" }
                );
                return Err(Error::Unavailable(message).with_reason("recovering"));
            }
            tokio::time::sleep(RECOVERY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns the earlier message instead if the request's key has been used.
    async fn save_message(&self, session: &Session, request: SendRequest, request_hash: i64) -> Result<SentMessage> {
        let kind = request.content.get_kind();
        let SendRequest {
            room,
            content: Content { body, priority, relation, file },
            key_scope,
            idempotency_key,
            key_mode,
        } = request;
        let priority = if self.rooms.describe_joined_room(session, room)?.urgent { Priority::Urgent } else { priority };
        let (user, server_id) = (session.get_user()?.clone(), self.context.server_id);
        // A disk that has lost a key has lost the file too, so its retry is saved again.
        let is_keyed_text = kind.has_text() && file.is_none() && idempotency_key.is_some();
        let is_new = key_mode == KeyMode::New;
        if (is_keyed_text || key_mode == KeyMode::Confirm)
            && self.find_sent_message(session, &key_scope, idempotency_key.as_deref()).await?.is_none()
        {
            if key_mode == KeyMode::Confirm {
                let message =
                    "this server has no message with this idempotency key, but may have lost the key with its disk";
                return Err(Error::Conflict(message.to_owned()).with_reason("possible_duplicate"));
            }
            self.wait_for_lost_messages(priority, is_new).await?;
        }
        let permit = self.coder.wait_for_sender((server_id, user.clone()), priority, &body).await?;
        // A retry must not cost another coding.
        if let Some((sent, _)) = self.find_sent_message(session, &key_scope, idempotency_key.as_deref()).await? {
            return Ok(sent);
        }
        let encoding = kind.has_text().then_some(permit).map(|permit| self.coder.encode_text(permit, body.clone()));
        let payload = OptionFuture::from(encoding).await.unwrap_or_else(|| Ok(Payload::default()))?;

        let draft = Draft { room, kind, priority, user: user.clone(), payload };
        let operation = move |node: &mut SqliteNode, now| -> Result<Option<SentMessage>, SendError> {
            if let Some(key) = &idempotency_key
                && let Some(sent) = node
                    .get_storage_mut()
                    .read(|connection| messages::find_by_key(connection, &user, &key_scope, key))?
            {
                let room = node.get_storage_mut().read(|connection| messages::find_room(connection, sent.id))?;
                return Ok((sent.is_forwarded || room.is_some()).then_some(sent));
            }
            let user = user.to_string();
            let target = relation.map(|(_, target)| target);
            if is_keyed_text
                && let Some(id) = node
                    .get_storage_mut()
                    .write(|connection| messages::take_text_without_key(connection, &draft, target, is_new))?
            {
                let request_hash = messages::UNCERTAIN_REQUEST_HASH;
                let sent = SentMessage { id, user, key_scope, idempotency_key, request_hash, is_forwarded: true };
                node.get_storage_mut().write(|connection| messages::insert_repeated_key(connection, &sent))?;
                return Ok(Some(sent));
            }
            let id = match (target, file) {
                (Some(target), _) => node.send_relation(now, draft, target)?,
                (None, Some(file)) => node.send_file(now, draft, file)?,
                (None, None) => node.send_message(now, draft)?,
            };
            let sent = SentMessage { id, user, key_scope, idempotency_key, request_hash, is_forwarded: false };
            node.get_storage_mut().write(|connection| {
                // A repeated acknowledgement returns the earlier message, which after a disk loss may be another server's.
                if id.log.origin == server_id && messages::find_by_id(connection, id)?.is_none() {
                    messages::insert_sent_message(connection, &sent)?;
                } else {
                    messages::insert_repeated_key(connection, &sent)?;
                }
                // Decoding the body for the feed would take as long as encoding it did.
                let position = timeline::find_position(connection, id)?;
                position.map_or(Ok(()), |position| messages::insert_decoded_body(connection, position, &body))
            })?;
            Ok(Some(sent))
        };
        let result = self.context.node.call(operation).await?;
        // Once the server has caught up, the message has returned or its key is deleted.
        result.map_err(|error| Error::from_send_error(error, self.context.node.get_clock()))?.ok_or_else(|| {
            let message =
                "a restore or a repair has lost the message of this idempotency key; retry when the server has caught up";
            Error::Unavailable(message.to_owned())
        })
    }
}
