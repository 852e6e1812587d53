//! The listener of the client APIs.

use anyhow::Result;
use axum::Router;
use axum::routing::get;
use tokio::net::TcpListener;

use crate::ServerContext;

/// Prepares the client APIs, and returns the future that serves them until `context.shutdown` is cancelled.
pub(crate) async fn start_client_apis(
    context: ServerContext,
    listener: TcpListener,
) -> Result<impl Future<Output = Result<()>> + Send + 'static> {
    let router = Router::new().route("/health", get(async || "ok\n"));
    let server = axum::serve(listener, router).with_graceful_shutdown(context.shutdown.cancelled_owned());
    Ok(async move { Ok(server.await?) })
}
