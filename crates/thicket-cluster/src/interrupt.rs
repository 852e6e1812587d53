//! The signals that end a real-time command.

use tokio::signal::unix::{SignalKind, signal};

/// Installs handlers for SIGINT and SIGTERM now, and returns a future that completes at the first of them.
pub fn listen_for_interrupt() -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}
