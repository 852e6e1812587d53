//! Runs the queries that build views of messages. A query never decodes text, since that would hold a thread and a snapshot
//! for seconds. It notes what it lacks, and runs again once that is decoded.

use std::collections::HashMap;
use std::sync::Arc;

use thicket_core::{Message, MessageId, MessageKind, Priority};
use thicket_store::client::messages;
use thicket_store::rusqlite::{self, Connection};
use tokio::time::{Instant, timeout_at};

use super::coding::Body;
use super::history::MAX_PAGE_BYTES;
use super::relations::RelationCache;
use super::{History, Result};

/// For a program that does not know the field `withdrawn`.
const WITHDRAWN_BODY: &str = "[withdrawn]";
/// Fewer texts are decoded one by one, as are those with a longer code.
const MIN_BATCH_COUNT: usize = 4;
const MAX_BATCHED_BITS: usize = 2048;

/// Returns `None` if `deadline` passes first.
async fn await_until<T>(deadline: Option<Instant>, future: impl Future<Output = T>) -> Option<T> {
    match deadline {
        Some(deadline) => timeout_at(deadline, future).await.ok(),
        None => Some(future.await),
    }
}

/// What the views of one request share.
#[derive(Default)]
pub(super) struct ViewCache {
    /// The texts that the request has read. They outlast a snapshot, and a withdrawn one is not looked up.
    bodies: HashMap<MessageId, Body>,
    /// One element for each use of a text that is not decoded. Such a view has an empty body.
    pub undecoded: Vec<Arc<Message>>,
    pub relations: RelationCache,
}

pub(super) trait ViewQuery<T>:
    Fn(&History, &Connection, &mut ViewCache) -> rusqlite::Result<T> + Send + Sync + 'static
{
}

impl<T, F> ViewQuery<T> for F where
    F: Fn(&History, &Connection, &mut ViewCache) -> rusqlite::Result<T> + Send + Sync + 'static
{
}

impl History {
    /// `position` is that of the message's row, if it has one.
    pub(super) fn read_body(
        &self,
        connection: &Connection,
        cache: &mut ViewCache,
        message: &Message,
        position: Option<u64>,
    ) -> rusqlite::Result<Body> {
        if message.kind == MessageKind::TOMBSTONE {
            return Ok(Ok(WITHDRAWN_BODY.to_owned()));
        } else if let Some(body) = cache.bodies.get(&message.id) {
            return Ok(body.clone());
        }
        let stored_body = position.map_or(Ok(None), |position| messages::find_decoded_body(connection, position))?;
        let Some(body) = stored_body.map(Ok).or_else(|| self.coder.find_body(message.id)) else {
            cache.undecoded.push(Arc::new(message.clone()));
            return Ok(Ok(String::new()));
        };
        Ok(cache.bodies.entry(message.id).or_insert(body).clone())
    }

    /// Runs `query` on one snapshot, with the texts of `cache`.
    pub(super) async fn run_query<T: Send + 'static>(
        self: &Arc<Self>,
        query: &Arc<impl ViewQuery<T>>,
        cache: ViewCache,
    ) -> Result<(T, ViewCache)> {
        let (query, mut cache) = (query.clone(), ViewCache { bodies: cache.bodies, ..ViewCache::default() });
        let run_query = move |history: &Self, connection: &_| Ok((query(history, connection, &mut cache)?, cache));
        self.database.read_with(self, run_query).await
    }

    /// Decodes the first texts that the last query lacked, up to the size of a page or until `deadline`.
    pub(super) async fn decode_bodies(&self, cache: &mut ViewCache, deadline: Option<Instant>) {
        // An urgent text does not wait for the batches of a backlog.
        let is_batched = |message: &&Arc<Message>| {
            message.priority == Priority::Normal && message.payload.bit_count <= MAX_BATCHED_BITS
        };
        let batched = Vec::from_iter(cache.undecoded.iter().filter(is_batched).cloned());
        if batched.len() >= MIN_BATCH_COUNT {
            let ids = Vec::from_iter(batched.iter().map(|message| message.id));
            let bodies = await_until(deadline, self.coder.decode_short_texts(batched)).await.unwrap_or_default();
            cache.bodies.extend(ids.into_iter().zip(bodies).filter_map(|(id, body)| Some((id, body?))));
        }
        let mut byte_count = 0;
        for message in std::mem::take(&mut cache.undecoded) {
            if cache.bodies.contains_key(&message.id) {
                continue;
            }
            let id = message.id;
            let Some(body) = await_until(deadline, self.coder.decode_text(message)).await else { return };
            byte_count += body.as_ref().map_or(0, String::len);
            cache.bodies.insert(id, body);
            if byte_count > MAX_PAGE_BYTES {
                return;
            }
        }
    }

    /// Like [`Self::run_query`], for a client. It leaves threads to the feed, to sends and to authentication.
    pub(super) async fn run_client_query<T: Send + 'static>(
        self: &Arc<Self>,
        query: &Arc<impl ViewQuery<T>>,
        cache: ViewCache,
    ) -> Result<(T, ViewCache)> {
        let _permit = self.query_permits.acquire().await.expect("the semaphore is never closed");
        self.run_query(query, cache).await
    }

    /// Returns the first result of `query` that lacks no text.
    pub(super) async fn read_views<T: Send + 'static>(self: &Arc<Self>, query: impl ViewQuery<T>) -> Result<T> {
        let (query, mut cache) = (Arc::new(query), ViewCache::default());
        loop {
            let result;
            (result, cache) = self.run_client_query(&query, cache).await?;
            if cache.undecoded.is_empty() {
                return Ok(result);
            }
            drop(result);
            self.decode_bodies(&mut cache, None).await;
        }
    }
}
