//! The listener of the client APIs and the web page.

pub(crate) mod connections;
pub(crate) mod extract;
mod proxy;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::Router;
use axum::http::{HeaderValue, header};
use axum::middleware::map_request_with_state;
use axum::routing::get;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use axum_server::{Handle, Server};
use connections::LimitingAcceptor;
use hyper_util::rt::TokioTimer;
use tokio::net::TcpListener;
use tower_http::set_header::SetResponseHeaderLayer;
use tower_http::timeout::RequestBodyDeadlineLayer;

use crate::ServerContext;
use crate::service::Service;

/// Fits the longest message body with every byte escaped as `\u00XX`.
const MAX_REQUEST_BYTES: usize = 64 * 1024;
/// Fits a URL with two of the longest sync tokens.
const MAX_HEADER_BYTES: usize = 32 * 1024;
/// A connection is closed if a request's header or body takes longer, or if its client reads nothing for this long.
const IO_TIMEOUT: Duration = Duration::from_secs(120);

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
        .merge(crate::matrix::build_router(service.clone()))
        .merge(crate::ntfy::build_router(service))
        .merge(crate::web::build_router())
        .route("/health", get(async || "ok\n"))
        .layer((
            set_header(header::CACHE_CONTROL, "no-store"),
            set_header(header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            map_request_with_state(proxies, proxy::apply_forwarded_address),
        ));
    Ok(serve_router(listener, application, tls.map(RustlsConfig::from_config), follow_node))
}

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
