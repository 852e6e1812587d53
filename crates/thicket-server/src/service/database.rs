//! Runs the service's queries and writes outside the async worker threads.

use std::sync::{Arc, Mutex};

use thicket_store::ReaderPool;
use thicket_store::rusqlite::{self, Connection};
use tokio::sync::{Semaphore, oneshot};

use super::{Error, Result, lock_mutex};
use crate::driver::NodeHandle;

/// More reads wait, each only for as long as its request exists.
const MAX_CONCURRENT_READS: usize = 7;

/// Sends its own result.
type Lookup = Box<dyn FnOnce(&Connection) + Send>;

#[derive(Default)]
struct LookupQueue {
    pending: Vec<Lookup>,
    /// Whether a task is running [`Database::drain_lookups`].
    is_draining: bool,
}

impl LookupQueue {
    fn take_batch(&mut self) -> Option<Vec<Lookup>> {
        self.is_draining = !self.pending.is_empty();
        self.is_draining.then(|| std::mem::take(&mut self.pending))
    }
}

pub(super) struct Database {
    node: NodeHandle,
    readers: ReaderPool,
    read_permits: Arc<Semaphore>,
    lookups: Mutex<LookupQueue>,
}

impl Database {
    pub fn new(node: NodeHandle, readers: ReaderPool) -> Self {
        Self { node, readers, read_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)), lookups: Mutex::default() }
    }

    /// Runs `query` on one snapshot of the committed data, on a blocking thread.
    pub async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.read_permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let readers = self.readers.clone();
        Ok(tokio::task::spawn_blocking(move || (readers.read(query), permit).0).await??)
    }

    /// Like [`Self::read`], for a `query` that borrows `part`.
    pub async fn read_with<P: Send + Sync + 'static, T: Send + 'static>(
        &self,
        part: &Arc<P>,
        query: impl FnOnce(&P, &Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let part = part.clone();
        self.read(move |connection| query(&part, connection)).await
    }

    /// Returns once the writes of `statements` are durable.
    pub async fn write<T: Send + 'static>(
        &self,
        statements: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        Ok(self.node.call(|node, _| node.get_storage_mut().write(statements)).await??)
    }

    /// Like [`Self::read_with`], for a short query that hundreds of clients make at once. Concurrent lookups share a
    /// thread and a snapshot, which cost more than the queries. The snapshot is never older than the call.
    pub async fn run_lookup<P: Send + Sync + 'static, T: Send + 'static>(
        self: &Arc<Self>,
        part: &Arc<P>,
        query: impl FnOnce(&P, &Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (part, (sender, receiver)) = (part.clone(), oneshot::channel());
        let was_draining = {
            let mut queue = lock_mutex(&self.lookups);
            queue.pending.push(Box::new(move |connection| drop(sender.send(query(&part, connection)))));
            std::mem::replace(&mut queue.is_draining, true)
        };
        if !was_draining {
            tokio::spawn(self.clone().drain_lookups());
        }
        let result = receiver.await.map_err(|_| Error::Unavailable("cannot read the database".to_owned()))?;
        Ok(result.map_err(|cause| self.readers.convert_error(cause))?)
    }

    async fn drain_lookups(self: Arc<Self>) {
        let take_batch = || lock_mutex(&self.lookups).take_batch();
        while let Some(batch) = take_batch() {
            let result = self.read(|connection| {
                batch.into_iter().for_each(|lookup| lookup(connection));
                Ok(())
            });
            if let Err(error) = result.await {
                tracing::error!(%error, "cannot read the database");
            }
        }
    }
}
