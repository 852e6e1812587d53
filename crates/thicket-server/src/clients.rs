//! Serves the client APIs and the web page on one listener.

use std::sync::Arc;

use anyhow::Result;
use axum::http::{HeaderValue, header};
use axum::middleware::map_request_with_state;
use axum::routing::get;
use axum_server::tls_rustls::RustlsConfig;
use tokio::net::TcpListener;
use tower_http::set_header::SetResponseHeaderLayer;

use crate::ServerContext;
use crate::http::{proxy, serve_router};
use crate::service::Service;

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
