//! The listener of the client APIs and the web page.

pub(crate) mod extract;
mod proxy;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::DefaultBodyLimit;
use axum::http::{HeaderValue, header};
use axum::middleware::map_request_with_state;
use axum::routing::get;
use axum_server::accept::{TcpConfigAcceptor, TcpSocketConfig};
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use axum_server::{Handle, Server};
use hyper_util::rt::TokioTimer;
use tokio::net::TcpListener;
use tower_http::set_header::SetResponseHeaderLayer;
use tower_http::timeout::RequestBodyTimeoutLayer;

use crate::ServerContext;
use crate::service::Service;

/// Fits the longest message body with every byte escaped as `\u00XX`.
const MAX_REQUEST_BYTES: usize = 64 * 1024;
/// A connection is closed if a request's header, or the next part of its body, takes longer.
const READ_TIMEOUT: Duration = Duration::from_secs(120);

/// Prepares the client APIs, and returns the future that serves them until `context.shutdown` is cancelled.
pub(crate) async fn start_client_apis(
    context: ServerContext,
    listener: TcpListener,
) -> Result<impl Future<Output = Result<()>> + Send + 'static> {
    let tls = context.config.client.load_tls()?;
    let proxies = Arc::from(context.config.client.trusted_proxies.as_slice());
    let (service, follow_node) = Service::start(context).await?;
    let set_header = |name, value| SetResponseHeaderLayer::if_not_present(name, HeaderValue::from_static(value));
    let application = crate::api::build_router(service.clone())
        .merge(crate::matrix::build_router(service))
        .merge(crate::web::build_router())
        .route("/health", get(async || "ok\n"))
        .layer((
            set_header(header::CACHE_CONTROL, "no-store"),
            set_header(header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            map_request_with_state(proxies, proxy::apply_forwarded_address),
            RequestBodyTimeoutLayer::new(READ_TIMEOUT),
            DefaultBodyLimit::max(MAX_REQUEST_BYTES),
        ))
        .into_make_service_with_connect_info::<SocketAddr>();

    let handle = Handle::new();
    let tcp_acceptor = TcpConfigAcceptor::new(TcpSocketConfig::new().nodelay(true));
    let mut server =
        Server::<SocketAddr>::from_listener(listener).acceptor(tcp_acceptor).handle(handle.clone()).http1_only();
    server
        .http_builder()
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(READ_TIMEOUT)
        .max_buf_size(MAX_REQUEST_BYTES);
    let server = server.first_request_timeout(READ_TIMEOUT);
    let serve_clients = async move {
        match tls.map(RustlsConfig::from_config) {
            Some(tls) => server.acceptor(RustlsAcceptor::new(tls).acceptor(tcp_acceptor)).serve(application).await,
            None => server.serve(application).await,
        }
    };
    let run_service = async move {
        follow_node.await;
        handle.graceful_shutdown(Some(Duration::from_secs(1)));
        Ok(())
    };
    Ok(async move { Ok(tokio::try_join!(serve_clients, run_service).map(drop)?) })
}
