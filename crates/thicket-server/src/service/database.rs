//! Runs the service's queries and writes outside the async worker threads.

use std::sync::Arc;

use thicket_store::ReaderPool;
use thicket_store::rusqlite::{self, Connection};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::{Error, Result};
use crate::driver::NodeHandle;

/// More reads wait, each only for as long as its request exists.
const MAX_CONCURRENT_READS: usize = 7;

/// Sends its own result.
type Lookup = Box<dyn FnOnce(&Connection) + Send>;

#[derive(Clone)]
struct Readers {
    pool: ReaderPool,
    permits: Arc<Semaphore>,
}

impl Readers {
    async fn run_query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        let pool = self.pool.clone();
        Ok(tokio::task::spawn_blocking(move || (pool.read(query), permit).0).await??)
    }

    /// This task owns the queue. A queued lookup refers to its [`Database`], which would be a reference cycle if that owned it.
    async fn run_lookups(self, mut lookups: mpsc::UnboundedReceiver<Lookup>) {
        let mut batch = Vec::new();
        while lookups.recv_many(&mut batch, usize::MAX).await > 0 {
            let batch = std::mem::take(&mut batch);
            let result = self.run_query(|connection| {
                batch.into_iter().for_each(|lookup| lookup(connection));
                Ok(())
            });
            if let Err(error) = result.await {
                tracing::error!(%error, "cannot read the database");
            }
        }
    }
}

pub(super) struct Database {
    node: NodeHandle,
    readers: Readers,
    lookups: mpsc::UnboundedSender<Lookup>,
}

impl Database {
    pub fn new(node: NodeHandle, pool: ReaderPool) -> Self {
        let readers = Readers { pool, permits: Arc::new(Semaphore::new(MAX_CONCURRENT_READS)) };
        let (lookups, receiver) = mpsc::unbounded_channel();
        tokio::spawn(readers.clone().run_lookups(receiver));
        Self { node, readers, lookups }
    }

    /// Runs `query` on one snapshot of the committed data, on a blocking thread.
    pub async fn read<T: Send + 'static>(
        &self,
        query: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        self.readers.run_query(query).await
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
        &self,
        part: &Arc<P>,
        query: impl FnOnce(&P, &Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (part, (sender, receiver)) = (part.clone(), oneshot::channel());
        drop(self.lookups.send(Box::new(move |connection| drop(sender.send(query(&part, connection))))));
        let result = receiver.await.map_err(|_| Error::Unavailable("cannot read the database".to_owned()))?;
        Ok(result.map_err(|cause| self.readers.pool.convert_error(cause))?)
    }
}
