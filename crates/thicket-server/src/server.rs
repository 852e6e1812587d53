//! Starts and stops the parts of one server.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use thicket_core::StorageError;
use thicket_store::{LogFormat, SqliteStorage, count_read_errors, rewrite_upgraded_database, set_log_format};
use tokio::net::TcpListener;
use tokio::task::{JoinHandle, JoinSet};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::ServerContext;
use crate::clients::start_client_apis;
use crate::clock::Clock;
use crate::config::ServerConfig;
use crate::driver::Driver;
use crate::loaded_config::{LoadedFiles, ResolvedConfig};
use crate::operator::{log_status_changes, start_operator_listener};
use crate::repair::{PreparedRepair, REPAIR_INTERVAL, is_damage, scan_database, wait_for_bad_pages, wait_for_repair};
use crate::retention::enforce_retention;

/// How long requests in progress may continue after a shutdown begins.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(2);

/// A running server. Dropping it stops it without waiting; [`Self::stop`] waits.
pub struct Server {
    context: ServerContext,
    client_address: SocketAddr,
    driver: JoinHandle<Result<()>>,
    /// Tasks that end by themselves once `context.shutdown` is cancelled.
    listener_tasks: JoinSet<Result<()>>,
    /// Tasks that run until they are aborted.
    background_tasks: JoinSet<Result<()>>,
}

impl Server {
    /// Opens the data directory, binds every socket and starts the node. First repairs a database that is too damaged
    /// for that.
    pub async fn start(config: ServerConfig) -> Result<Self> {
        let read_error_count = count_read_errors();
        match Self::start_parts(config.clone()).await {
            Err(error) if is_damage(&error) || count_read_errors() > read_error_count => {
                let bad_pages =
                    wait_for_bad_pages(&config.data_directory, &Clock::new(config.testing.time_scale)).await?;
                if bad_pages.count_pages() == 0 && !is_damage(&error) {
                    return Self::start_parts(config).await;
                }
                tracing::error!(%error, "cannot start; copying what is readable");
                let repair =
                    PreparedRepair::prepare(config.data_directory.clone(), Default::default(), bad_pages).await;
                repair.with_context(|| error.to_string())?.finish().await?;
                Self::start_parts(config).await
            }
            result => result,
        }
    }

    async fn start_parts(config: ServerConfig) -> Result<Self> {
        let files = LoadedFiles::load(config)?;
        let (config, codec) = (files.connections.file.clone(), files.codec.clone());
        if let Err(error) = rewrite_upgraded_database(&config.data_directory) {
            tracing::warn!(%error, "cannot check or rewrite the database's file; the next start tries again");
        }
        let log_format = if config.standard_log { LogFormat::Standard } else { LogFormat::Compact };
        if !set_log_format(&config.data_directory, log_format)? {
            tracing::warn!("another process has the database open, so standard_log takes effect at the next start");
        }
        let mut storage = SqliteStorage::open(&config.data_directory)?;
        storage.claim_database(&files.get_identity()?)?;
        // A crash may have left deleted text in the log, or a commit whose fsync failed and that is only in the kernel's cache.
        storage.request_log_truncation();
        let roster = files.read_effective_roster()?;
        let resolved = ResolvedConfig::new(&files, &roster)?;
        let server_id = resolved.core.server;
        let readers = storage.get_reader_pool();
        let listener =
            TcpListener::bind(config.listen).await.with_context(|| format!("cannot bind listen {}", config.listen))?;
        let client_address = listener.local_addr()?;
        let (driver, received_frames) = Driver::new(files, resolved, roster, storage)?;
        let (node, run_driver) = driver.into_runner()?;
        let shutdown = CancellationToken::new();
        let shutdown_guard = shutdown.clone().drop_guard();
        let driver = tokio::task::spawn_blocking(move || {
            let _shutdown_guard = shutdown_guard;
            run_driver()
        });
        let context = ServerContext { config, server_id, node, readers, codec, shutdown };
        let (listener_tasks, background_tasks) = Default::default();
        let mut server = Self { context, client_address, driver, listener_tasks, background_tasks };
        server.listener_tasks.spawn(start_operator_listener(server.context.clone()).await?);
        let (node, config) = (server.context.node.clone(), &server.context.config);
        server.background_tasks.spawn(enforce_retention(node, config.retention, config.data_directory.clone()));
        server.background_tasks.spawn(log_status_changes(server.context.node.clone()));
        server.background_tasks.spawn(server.context.node.clone().forward_frames(received_frames));
        server.background_tasks.spawn(server.context.node.clone().republish_roster_updates());
        server.background_tasks.spawn(scan_database(server.context.clone()));
        match start_client_apis(server.context.clone(), listener).await {
            Ok(serve_clients) => drop(server.listener_tasks.spawn(serve_clients)),
            Err(error) => {
                let damage = server.context.readers.find_damage().map(|cause| StorageError::Damaged(cause.to_owned()));
                server.stop().await?;
                return Err(damage.map_or(error, Into::into));
            }
        }
        tracing::info!(name = server.context.config.name, listen = %client_address, "server started");
        Ok(server)
    }

    pub fn get_context(&self) -> &ServerContext {
        &self.context
    }

    /// Returns the bound address of the client APIs.
    pub fn get_client_address(&self) -> SocketAddr {
        self.client_address
    }

    /// Runs until `stop_signal` completes or a part of the server fails, and then shuts down. Restarts the server to
    /// install a repaired database.
    pub async fn run_until(mut self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let (mut stop_signal, mut earliest_repair) = (std::pin::pin!(stop_signal), Instant::now());
        loop {
            let outcome = tokio::select! {
                () = &mut stop_signal => Err(Ok(Ok(()))),
                () = self.context.shutdown.cancelled() => Err(Ok(Ok(()))),
                Some(result) = self.listener_tasks.join_next() => Err(result),
                Some(result) = self.background_tasks.join_next() => Err(result),
                repair = wait_for_repair(&self.context, earliest_repair) => Ok(repair),
            };
            let config = ServerConfig { listen: self.client_address, ..ServerConfig::clone(&self.context.config) };
            self.stop().await?;
            let repair = match outcome {
                Ok(repair) => repair,
                Err(task_result) => return task_result?,
            };
            if let Err(error) = repair.finish().await {
                tracing::error!(error = format!("{error:#}"), "cannot repair the database");
            }
            self = Self::start(config).await?;
            earliest_repair = Instant::now() + self.context.node.get_clock().convert_to_real(REPAIR_INTERVAL);
        }
    }

    /// Finishes the requests in progress, commits, and releases the sockets and the data directory.
    pub async fn stop(mut self) -> Result<()> {
        self.context.shutdown.cancel();
        let join_listeners = async { while self.listener_tasks.join_next().await.is_some() {} };
        if tokio::time::timeout(SHUTDOWN_TIMEOUT, join_listeners).await.is_err() {
            self.listener_tasks.shutdown().await;
        }
        self.background_tasks.shutdown().await;
        self.context.node.request_stop();
        (&mut self.driver).await.context("the node's thread panicked")??;
        tracing::info!("server stopped");
        Ok(())
    }
}

impl Drop for Server {
    /// The runtime's shutdown waits for the node's thread, which therefore must not wait for the last [`NodeHandle`] to be dropped.
    fn drop(&mut self) {
        self.context.shutdown.cancel();
        self.context.node.request_stop();
    }
}
