//! Runs the service's queries and writes outside the async worker threads.

use std::sync::Arc;

use thicket_store::rusqlite::{self, Connection};
use tokio::sync::oneshot;

use super::{Error, Result, Service, lock_mutex};

/// Sends its own result.
type Lookup = Box<dyn FnOnce(&Service, &Connection) + Send>;

#[derive(Default)]
pub(super) struct LookupQueue {
    pending: Vec<Lookup>,
    /// Whether a task is running [`Service::drain_lookups`].
    is_draining: bool,
}

impl LookupQueue {
    fn take_batch(&mut self) -> Option<Vec<Lookup>> {
        self.is_draining = !self.pending.is_empty();
        self.is_draining.then(|| std::mem::take(&mut self.pending))
    }
}

impl Service {
    /// Runs `query` on one snapshot of the committed data, on a blocking thread.
    pub(super) async fn read_database<T: Send + 'static>(
        self: &Arc<Self>,
        query: impl FnOnce(&Self, &Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let service = self.clone();
        let task = move || service.context.readers.read(|connection| query(&service, connection));
        Ok(tokio::task::spawn_blocking(task).await??)
    }

    /// Returns once the writes of `statements` are durable.
    pub(super) async fn write_database<T: Send + 'static>(
        &self,
        statements: impl FnOnce(&Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        Ok(self.context.node.call(|node, _| node.get_storage_mut().write(statements)).await??)
    }

    /// Like [`Self::read_database`], for a short query that hundreds of clients make at once. Concurrent lookups share a
    /// thread and a snapshot, which cost more than the queries. The snapshot is never older than the call.
    pub(super) async fn run_lookup<T: Send + 'static>(
        self: &Arc<Self>,
        query: impl FnOnce(&Self, &Connection) -> rusqlite::Result<T> + Send + 'static,
    ) -> Result<T> {
        let (sender, receiver) = oneshot::channel();
        let was_draining = {
            let mut queue = lock_mutex(&self.lookups);
            queue.pending.push(Box::new(|service, connection| drop(sender.send(query(service, connection)))));
            std::mem::replace(&mut queue.is_draining, true)
        };
        if !was_draining {
            tokio::spawn(self.clone().drain_lookups());
        }
        let result = receiver.await.map_err(|_| Error::Unavailable("cannot read the database".to_owned()))?;
        result.map_err(|error| Error::Unavailable(format!("cannot read the database: {error}")))
    }

    async fn drain_lookups(self: Arc<Self>) {
        let take_batch = || lock_mutex(&self.lookups).take_batch();
        while let Some(batch) = take_batch() {
            let result = self.read_database(|service, connection| {
                batch.into_iter().for_each(|lookup| lookup(service, connection));
                Ok(())
            });
            if let Err(error) = result.await {
                tracing::error!(%error, "cannot read the database");
            }
        }
    }
}
