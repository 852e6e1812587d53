//! What the HTTP interfaces share: the listener, its limits and the extractors.

pub(crate) mod connections;
pub(crate) mod extract;
pub(crate) mod proxy;

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use axum_server::{Handle, Server};
use connections::LimitingAcceptor;
use hyper_util::rt::TokioTimer;
use tokio::net::TcpListener;
use tower_http::timeout::RequestBodyDeadlineLayer;

/// Fits the longest message body with every byte escaped as `\u00XX`.
const MAX_REQUEST_BYTES: usize = 64 * 1024;
/// Fits a URL with two of the longest sync tokens.
const MAX_HEADER_BYTES: usize = 32 * 1024;
/// A connection is closed if a request's header or body takes longer, or if its client reads nothing for this long.
const IO_TIMEOUT: Duration = Duration::from_secs(120);

/// Serves `router` with the limits on connections and their timeouts, until `stop_signal` completes.
pub(crate) async fn serve_router(
    listener: TcpListener,
    router: Router,
    tls: Option<RustlsConfig>,
    stop_signal: impl Future<Output = ()>,
) -> Result<()> {
    let application =
        router.layer(RequestBodyDeadlineLayer::new(IO_TIMEOUT)).into_make_service_with_connect_info::<SocketAddr>();
    let (handle, tcp_acceptor) = (Handle::new(), LimitingAcceptor::new(IO_TIMEOUT));
    let mut server =
        Server::<SocketAddr>::from_listener(listener).acceptor(tcp_acceptor.clone()).handle(handle.clone());
    // `http1_only` would also turn off WebSocket upgrades. The limits on connections assume one request each, so HTTP/2 gets none.
    server.http_builder().http2().max_concurrent_streams(0);
    server
        .http_builder()
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IO_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES);
    let server = server.first_request_timeout(IO_TIMEOUT);
    let serve_clients = async move {
        match tls {
            Some(tls) => server.acceptor(RustlsAcceptor::new(tls).acceptor(tcp_acceptor)).serve(application).await,
            None => server.serve(application).await,
        }
    };
    let stop_server = async move {
        stop_signal.await;
        handle.graceful_shutdown(Some(Duration::from_secs(1)));
        Ok(())
    };
    Ok(tokio::try_join!(serve_clients, stop_server).map(drop)?)
}
