//! `thicket serve`: runs one server.

use std::io::IsTerminal;

use anyhow::Result;
use thicket_server::Server;
use thicket_server::config::ServerConfig;
use tokio::signal::unix::{SignalKind, signal};

use super::operator_client::ConfigArgument;

/// One message can wake hundreds of clients. More workers cost memory, and idle ones no CPU time.
const WORKER_THREAD_COUNT: usize = 4;
/// The node's thread, 7 database reads and 5 codings of text, plus password hashing and maintenance. Idle threads exit.
const MAX_BLOCKING_THREAD_COUNT: usize = 20;

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    config: ConfigArgument,
    /// The format of the log, which is written to standard error
    #[arg(long, value_enum, default_value = "text")]
    log_format: LogFormat,
    /// The least severe level that is logged: error, warn, info or debug
    #[arg(long, default_value = "info")]
    log_level: tracing::Level,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

impl Command {
    pub fn run(self) -> Result<()> {
        // Reporting a failed log write would panic if standard error is on a full disk.
        let logger = tracing_subscriber::fmt().with_writer(std::io::stderr).log_internal_errors(false);
        let logger = logger.with_max_level(self.log_level).with_target(false);
        match self.log_format {
            LogFormat::Text => logger.with_ansi(std::io::stderr().is_terminal()).init(),
            LogFormat::Json => logger.json().flatten_event(true).init(),
        }
        let config = self.config.load_config()?;
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(WORKER_THREAD_COUNT)
            // Woken clients wait in the global queue. They get their responses before new requests are parsed.
            .global_queue_interval(1)
            .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
            .enable_all()
            .build()?;
        let result = runtime.block_on(run_server(config));
        // The database is closed. The copy for a repair, or a DNS query, may still be running.
        runtime.shutdown_background();
        result
    }
}

async fn run_server(config: ServerConfig) -> Result<()> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    let stop_signal = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    };
    let server = Server::start(config).await?;
    release_free_memory();
    server.run_until(stop_signal).await
}

/// Parsing the roster takes 25 times its size for a moment, and glibc by itself returns only the end of the heap.
fn release_free_memory() {
    #[cfg(all(target_os = "linux", target_env = "gnu"))]
    // SAFETY: `malloc_trim` has no precondition, and is thread-safe.
    unsafe {
        libc::malloc_trim(0);
    }
}
