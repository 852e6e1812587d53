//! Codes and decodes text on a few threads, which senders share fairly.
//!
//! A short text takes milliseconds, and the longest several seconds. So short texts never wait for long ones, nor urgent
//! long ones for others, and each sender uses one thread of a kind at a time. Pages and backlogs are decoded in batches on
//! all cores, for which no single text waits.

use std::collections::HashMap;
use std::num::NonZeroUsize;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use futures_util::future::OptionFuture;
use lru::LruCache;
use thicket_codec::DecodeError;
use thicket_core::{BusyReason, Message, MessageId, Payload, Priority, RoomId, ServerId};
use tokio::sync::{OwnedMutexGuard, OwnedSemaphorePermit, Semaphore, SetOnce, watch};

use super::{Error, Result, lock_mutex};
use crate::text::{TextCodec, TextError};

/// A text is short up to this many bytes when it is coded, and up to this many tokens when it is decoded.
const MAX_SHORT_LENGTH: usize = 512;
/// The number of threads of each [`Queue`].
const THREAD_COUNTS: [usize; 3] = [2, 1, 2];
/// The most long texts of one sender and priority that are being coded or wait for that.
const MAX_LONG_SEND_COUNT: usize = 16;
const LONG_SEND_RETRY_INTERVAL: Duration = Duration::from_secs(5);
const CACHED_BODY_COUNT: NonZeroUsize = NonZeroUsize::new(2048).unwrap();
/// One thread decodes this many texts together, and leaves out those with more than this many tokens.
pub(super) const BATCH_TEXT_COUNT: usize = 32;
const MAX_BATCHED_TOKEN_COUNT: usize = 256;
/// Beyond this, the node's thread cannot store bodies or serve clients faster.
const MAX_CORE_COUNT: usize = 8;

pub(super) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(MAX_CORE_COUNT)
}

/// The text of a message, or why there is none.
pub(super) type Body = Result<String, String>;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Queue {
    Short,
    LongUrgent,
    LongNormal,
}

impl Queue {
    fn for_long_text(priority: Priority) -> Self {
        if priority == Priority::Urgent { Self::LongUrgent } else { Self::LongNormal }
    }
}

/// A user's server and name, the queue, and whether the text is urgent.
type SenderKey = (ServerId, Arc<str>, Queue, bool);
type SenderLock = tokio::sync::Mutex<()>;

/// The right to use a thread of `queue` next, among the texts of one sender.
pub(super) struct SenderPermit {
    guard: OwnedMutexGuard<()>,
    queue: Queue,
}

/// Empty while its message is being decoded. It gets `None` and leaves the cache if the text is too long for a batch.
type BodyCell = Arc<SetOnce<Option<Body>>>;

pub(super) struct Coder {
    codec: Arc<TextCodec>,
    thread_permits: [Arc<Semaphore>; 3],
    /// For each queue of long texts, held from the start of a coding until the pause after it has ended.
    pacing_locks: [Arc<SenderLock>; 3],
    sender_locks: Mutex<HashMap<SenderKey, Weak<SenderLock>>>,
    batch_permits: Semaphore,
    bodies: Mutex<LruCache<MessageId, BodyCell>>,
    /// The room of each long text that is not urgent, and that is being decoded or waits for that.
    long_text_rooms: watch::Sender<Vec<RoomId>>,
}

impl Coder {
    pub fn new(codec: Arc<TextCodec>) -> Self {
        Self {
            codec,
            thread_permits: THREAD_COUNTS.map(|count| Arc::new(Semaphore::new(count))),
            pacing_locks: Default::default(),
            sender_locks: Mutex::default(),
            batch_permits: Semaphore::new(count_cores()),
            bodies: Mutex::new(LruCache::new(CACHED_BODY_COUNT)),
            long_text_rooms: watch::Sender::default(),
        }
    }

    fn get_sender_lock(&self, key: SenderKey) -> Arc<SenderLock> {
        let mut locks = lock_mutex(&self.sender_locks);
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(key, Arc::downgrade(&lock));
        lock
    }

    async fn acquire_thread(&self, queue: Queue) -> OwnedSemaphorePermit {
        self.thread_permits[queue as usize].clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    /// Waits for the earlier texts of `user`, so that [`Self::encode_text`] may be called for `text`.
    pub async fn wait_for_sender(
        &self,
        (server, user): (ServerId, Arc<str>),
        priority: Priority,
        text: &str,
    ) -> Result<SenderPermit> {
        let queue = if text.len() <= MAX_SHORT_LENGTH { Queue::Short } else { Queue::for_long_text(priority) };
        let lock = self.get_sender_lock((server, user, queue, priority == Priority::Urgent));
        if queue != Queue::Short && Arc::strong_count(&lock) > MAX_LONG_SEND_COUNT {
            return Err(Error::Busy { reason: BusyReason::MessageLength, retry_after: LONG_SEND_RETRY_INTERVAL });
        }
        Ok(SenderPermit { guard: lock.lock_owned().await, queue })
    }

    /// Cancelling this leaves at most the coding that has begun.
    pub async fn encode_text(&self, SenderPermit { guard, queue }: SenderPermit, text: String) -> Result<Payload> {
        let pacing_lock = (queue != Queue::Short).then(|| self.pacing_locks[queue as usize].clone().lock_owned());
        let pacing_guard = OptionFuture::from(pacing_lock).await;
        let (thread_permit, codec) = (self.acquire_thread(queue).await, self.codec.clone());
        let encode_text = move || {
            let started_at = Instant::now();
            let payload = codec.encode_text(&text);
            drop(thread_permit);
            if queue != Queue::Short {
                // Decoding is slower than coding. Without this pause, one server could put every receiver ever further behind.
                let pause = tokio::time::sleep(started_at.elapsed());
                tokio::spawn(async move { (pause.await, drop((guard, pacing_guard))) });
            }
            payload
        };
        tokio::task::spawn_blocking(encode_text).await?.map_err(|error| Error::Invalid(format!("body: {error}")))
    }

    /// Returns `None` unless message `id` was decoded recently. The caller checks that it has not been withdrawn since.
    pub fn find_body(&self, id: MessageId) -> Option<Body> {
        lock_mutex(&self.bodies).get(&id)?.get()?.clone()
    }

    pub fn insert_body(&self, id: MessageId, text: String) {
        lock_mutex(&self.bodies).put(id, Arc::new(SetOnce::new_with(Some(Some(Ok(text))))));
    }

    /// Concurrent calls share one decoding, which continues if they are cancelled.
    pub async fn decode_text(self: &Arc<Self>, message: Arc<Message>) -> Body {
        let start_decoding = || {
            let body = Arc::new(SetOnce::new());
            let (coder, message, result) = (self.clone(), message.clone(), body.clone());
            tokio::spawn(async move { result.set(Some(coder.run_decoding(message).await)).ok() });
            body
        };
        loop {
            let cell = lock_mutex(&self.bodies).get_or_insert(message.id, start_decoding).clone();
            if let Some(body) = cell.wait().await {
                return body.clone();
            }
        }
    }

    /// Like [`Self::decode_text`] for each of `messages`, but with `None` for a long text.
    pub async fn decode_short_texts(self: &Arc<Self>, messages: Vec<Arc<Message>>) -> Vec<Option<Body>> {
        let mut new_texts = Vec::new();
        let find_cell = |message: Arc<Message>| {
            let add_cell = || {
                let cell = BodyCell::default();
                new_texts.push((message.clone(), cell.clone()));
                cell
            };
            lock_mutex(&self.bodies).get_or_insert(message.id, add_cell).clone()
        };
        let cells = Vec::from_iter(messages.into_iter().map(find_cell));
        // A batch lasts as long as its longest text.
        new_texts.sort_by_key(|(message, _)| message.payload.bit_count);
        let batch_count = new_texts.len().div_ceil(BATCH_TEXT_COUNT).max(1);
        for batch in new_texts.chunks(new_texts.len().div_ceil(batch_count).max(1)) {
            tokio::spawn(self.clone().run_batch(batch.to_vec()));
        }
        let mut bodies = Vec::new();
        for cell in cells {
            bodies.push(cell.wait().await.clone());
        }
        bodies
    }

    /// Returns while a long text of one of `rooms` is being decoded, unless that text is urgent.
    pub async fn wait_for_long_text(&self, rooms: &[RoomId]) {
        let has_room = |long_text_rooms: &Vec<RoomId>| long_text_rooms.iter().any(|room| rooms.contains(room));
        self.long_text_rooms.subscribe().wait_for(has_room).await.expect("the coder has the sender");
    }

    async fn run_batch(self: Arc<Self>, texts: Vec<(Arc<Message>, BodyCell)>) {
        let _permit = self.batch_permits.acquire().await.expect("the semaphore is never closed");
        let (codec, messages) = (self.codec.clone(), Vec::from_iter(texts.iter().map(|(message, _)| message.clone())));
        let decoding = tokio::task::spawn_blocking(move || codec.decode_batch(&messages, MAX_BATCHED_TOKEN_COUNT));
        let mut results = decoding.await.unwrap_or_default().into_iter();
        for (message, cell) in texts {
            let result = results.next().filter(|result| !is_too_long(result));
            if result.is_none() {
                lock_mutex(&self.bodies).pop(&message.id);
            }
            cell.set(result.map(|result| result.map_err(|error| error.to_string()))).ok();
        }
    }

    async fn run_decoding(&self, message: Arc<Message>) -> Body {
        let decode_in_queue = async |queue, max_token_count| {
            let key = (message.id.log.origin, message.user.clone(), queue, message.priority == Priority::Urgent);
            let _guard = self.get_sender_lock(key).lock_owned().await;
            let (_permit, codec, message) = (self.acquire_thread(queue).await, self.codec.clone(), message.clone());
            let decoding = tokio::task::spawn_blocking(move || codec.decode_with_limit(&message, max_token_count));
            decoding.await.map_err(|error| error.to_string())
        };
        let mut result = decode_in_queue(Queue::Short, MAX_SHORT_LENGTH).await?;
        if is_too_long(&result) {
            let room = Some(message.room).filter(|_| message.priority != Priority::Urgent);
            self.long_text_rooms.send_modify(|rooms| rooms.extend(room));
            let long_result = decode_in_queue(Queue::for_long_text(message.priority), usize::MAX).await;
            self.long_text_rooms.send_modify(|rooms| {
                rooms.iter().position(|&other| Some(other) == room).map(|index| rooms.swap_remove(index));
            });
            result = long_result?;
        }
        result.map_err(|error| error.to_string())
    }
}

fn is_too_long(result: &Result<String, TextError>) -> bool {
    matches!(result, Err(TextError::InvalidPayload(DecodeError::TextTooLong)))
}

#[cfg(test)]
mod tests {
    use thicket_core::{LogId, MessageKind, RoomId};

    use super::*;

    #[tokio::test]
    async fn long_texts_of_different_senders_are_coded_one_after_another() {
        let coder = Coder::new(Arc::default());
        let encode_text = async |user: &str| {
            let text = "-".repeat(4096);
            let permit = coder.wait_for_sender((ServerId(0), user.into()), Priority::Normal, &text).await.unwrap();
            coder.encode_text(permit, text).await.unwrap()
        };
        let mut encodings = std::pin::pin!(futures_util::future::join(encode_text("amina"), encode_text("jean")));
        let threads = &coder.thread_permits[Queue::LongNormal as usize];
        let mut free_count = usize::MAX;
        std::future::poll_fn(|context| {
            let result = encodings.as_mut().poll(context);
            free_count = free_count.min(threads.available_permits());
            result
        })
        .await;
        assert!(free_count > 0, "both texts were coded at once");
    }

    #[tokio::test]
    async fn text_is_decoded_once_and_a_short_one_does_not_wait_for_a_long_one() {
        let coder = Arc::new(Coder::new(Arc::default()));
        let [long, short] = [(1, "-".repeat(4096)), (2, "evacuate".to_owned())].map(|(sequence, text)| {
            Arc::new(Message {
                id: MessageId { log: LogId { origin: ServerId(0), incarnation: 1 }, sequence },
                room: RoomId::from_configured_index(0),
                kind: MessageKind::Text,
                priority: Priority::Normal,
                user: "amina".into(),
                sent_minute: 0,
                room_clock: 1,
                text_model: coder.codec.get_sending_model(),
                payload: coder.codec.encode_text(&text).unwrap(),
                addressing: Default::default(),
            })
        });
        let acquire_all = async |queue: Queue| {
            coder.thread_permits[queue as usize].acquire_many(THREAD_COUNTS[queue as usize] as u32).await.unwrap()
        };
        let long_permits = acquire_all(Queue::LongNormal).await;
        let long_decoding = tokio::spawn({
            let (coder, long) = (coder.clone(), long.clone());
            async move { coder.decode_text(long).await }
        });
        tokio::task::yield_now().await;
        assert_eq!(coder.decode_text(short).await.as_deref(), Ok("evacuate"));
        assert_eq!(coder.find_body(long.id), None);
        drop(long_permits);
        let body = long_decoding.await.unwrap();
        let _permits = acquire_all(Queue::Short).await;
        assert_eq!((coder.decode_text(long).await, body.unwrap().len()), (Ok("-".repeat(4096)), 4096));
    }
}
