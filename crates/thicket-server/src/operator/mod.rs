//! The operator's listener: status page, metrics, health, roster updates and the radio's pause.
//!
//! It has no authentication. It reveals no message or key, and a roster update is authenticated by its signature.

mod bundles;
mod metrics;
mod monitor;
mod rendering;
mod tables;

use std::fmt::Write;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::response::{Html, IntoResponse};
use axum::routing::{get, post, put};
use axum::{Json, Router, middleware};
pub use bundles::{BundleProgress, SUMMARY_HEADER};
pub(crate) use monitor::log_status_changes;
use thicket_core::ServerId;
use tokio::net::TcpListener;

use crate::ServerContext;
use crate::config::ServerConfig;
use crate::driver::{MAX_RADIO_PAUSE, NodeHandle};
use crate::files::read_text;
use crate::http::serve_router;
use crate::roster::{Roster, RosterHistory, Update, parse_update_file};
use crate::service::camps::{CampList, list_camps};
use crate::status::{RadioStatus, StatusReport};

/// In the data directory. It holds the bound address, so that the command line finds a port that the system chose.
const ADDRESS_FILE_NAME: &str = "operator.address";
/// A node's thread that does not answer within this time is reported as unhealthy.
const STATUS_TIMEOUT: Duration = Duration::from_secs(10);

type HttpResult<T> = Result<T, (StatusCode, String)>;

/// Returns the address at which a process on the same host reaches the operator's listener.
pub fn find_operator_address(config: &ServerConfig) -> Result<SocketAddr> {
    let mut address = config.operator.listen;
    if address.port() == 0 {
        address = read_text(&config.data_directory.join(ADDRESS_FILE_NAME))?.trim().parse()?;
    }
    if address.ip().is_unspecified() {
        address.set_ip(if address.is_ipv4() { Ipv4Addr::LOCALHOST.into() } else { Ipv6Addr::LOCALHOST.into() });
    }
    Ok(address)
}

/// Binds the listener, and returns the future that serves it until `context.shutdown` is cancelled.
pub(crate) async fn start_operator_listener(context: ServerContext) -> Result<impl Future<Output = Result<()>>> {
    let listen = context.config.operator.listen;
    let listener = TcpListener::bind(listen).await.with_context(|| format!("cannot bind operator.listen {listen}"))?;
    let address = listener.local_addr()?;
    if let Err(error) = std::fs::write(context.config.data_directory.join(ADDRESS_FILE_NAME), address.to_string()) {
        tracing::warn!(%error, "cannot write {ADDRESS_FILE_NAME}");
    }
    tracing::info!(url = format!("http://{address}/"), "operator's page started");
    let router = Router::new()
        .route("/", get(get_page))
        .route("/status", get(async |State(node)| fetch_report(&node).await.map(Json)))
        .route("/camps", get(get_camps).with_state(context.clone()))
        .merge(bundles::build_router(context.clone()))
        .route("/metrics", get(get_metrics))
        .route("/health", get(get_health))
        .route("/roster", post(post_roster_updates).with_state(context.clone()))
        .route("/roster/reload", post(reload_roster_file))
        .route("/radio/pause", put(put_radio_pause))
        .layer(middleware::map_request_with_state(context.config.operator.allow_remote, check_host))
        .with_state(context.node);
    Ok(serve_router(listener, router, None, context.shutdown.cancelled_owned()))
}

/// Keeps a web page on another domain from reading a loopback listener through DNS rebinding.
async fn check_host(State(allow_remote): State<bool>, request: Request) -> HttpResult<Request> {
    let authority = request.headers().get(header::HOST).and_then(|value| Authority::try_from(value.as_bytes()).ok());
    let host = authority.as_ref().map_or("", Authority::host).trim_matches(['[', ']']);
    if allow_remote || host == "localhost" || host.parse::<IpAddr>().is_ok_and(|address| address.is_loopback()) {
        return Ok(request);
    }
    Err((StatusCode::FORBIDDEN, format!("Host {host:?} is not loopback, and operator.allow_remote is false\n")))
}

async fn fetch_report(node: &NodeHandle) -> HttpResult<StatusReport> {
    let cause = match tokio::time::timeout(STATUS_TIMEOUT, node.get_status_report()).await {
        Ok(Ok(report)) => return Ok(report),
        Ok(Err(error)) => error.to_string(),
        Err(_) => format!("the node's thread did not answer within {} s", STATUS_TIMEOUT.as_secs()),
    };
    Err((StatusCode::SERVICE_UNAVAILABLE, cause + "\n"))
}

async fn get_page(State(node): State<NodeHandle>) -> HttpResult<impl IntoResponse> {
    let policy = [(header::CONTENT_SECURITY_POLICY, "default-src 'none'; style-src 'unsafe-inline'")];
    Ok((policy, Html(fetch_report(&node).await?.render_page())))
}

async fn get_camps(State(context): State<ServerContext>) -> HttpResult<Json<CampList>> {
    list_camps(&context).await.map(Json).map_err(|error| (error.get_status_code(), format!("{error}\n")))
}

async fn get_metrics(State(node): State<NodeHandle>) -> HttpResult<impl IntoResponse> {
    Ok(([(header::CONTENT_TYPE, metrics::CONTENT_TYPE)], metrics::encode_metrics(&fetch_report(&node).await?)))
}

/// A server without a working link is healthy, since it still serves its own camp.
async fn get_health(State(node): State<NodeHandle>) -> HttpResult<&'static str> {
    match fetch_report(&node).await?.node.storage_error {
        Some(cause) => Err((StatusCode::SERVICE_UNAVAILABLE, cause + "\n")),
        None => Ok("ok\n"),
    }
}

async fn reload_roster_file(State(node): State<NodeHandle>) -> HttpResult<()> {
    node.reload_roster_file().await.map_err(|error| (StatusCode::CONFLICT, format!("{error:#}\n")))
}

/// The body is a number of seconds. A browser sends no `PUT` for a page of another origin.
async fn put_radio_pause(State(node): State<NodeHandle>, body: String) -> HttpResult<Json<RadioStatus>> {
    let duration = body.trim().parse().ok().map(Duration::from_secs).filter(|duration| *duration <= MAX_RADIO_PAUSE);
    let describe_error = || format!("the body is {body:?}, but must be 0 to {} seconds\n", MAX_RADIO_PAUSE.as_secs());
    let duration = duration.ok_or_else(|| (StatusCode::BAD_REQUEST, describe_error()))?;
    node.pause_radio(duration).await.map(Json).map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, format!("{error}\n")))
}

/// Fails if `server` is retired in `roster` or by one of `updates`. Its neighbours drop their links at that update, so they would
/// not get the others.
fn check_sender(roster: &Roster, server: ServerId, updates: &[(Update, Vec<u8>)]) -> Result<()> {
    let is_retirement =
        |update: &Update| matches!(update, Update::Server(update) if update.server == server && update.entry.retired);
    let is_retired = roster.get_server(server).is_some_and(|entry| entry.retired)
        || updates.iter().any(|(update, _)| is_retirement(update));
    let name = roster.get_server_name(server);
    ensure!(
        !is_retired,
        "server {name:?} is retired or about to be, so no update was sent; apply the file at a server that stays"
    );
    Ok(())
}

/// Verifies every update in the body before it sends any.
async fn post_roster_updates(State(context): State<ServerContext>, body: String) -> HttpResult<String> {
    let (node, roster, history) = (&context.node, context.node.get_roster(), RosterHistory::parse_lines(&body));
    let updates =
        parse_update_file(&body, &roster).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}\n")))?;
    node.check_roster_updates(&updates)
        .await
        .and_then(|()| updates.iter().try_for_each(|(update, _)| history.check_update(&roster, update)))
        .and_then(|()| check_sender(&roster, context.server_id, &updates))
        .map_err(|error| (StatusCode::CONFLICT, format!("{error:#}\n")))?;
    let mut response = String::new();
    for (update, payload) in updates {
        let outcome = match node.publish_roster_update(payload).await {
            Ok(true) => "sent",
            Ok(false) => "already sent",
            Err(error) => return Err((StatusCode::SERVICE_UNAVAILABLE, format!("{update}: {error:#}\n"))),
        };
        writeln!(response, "{update}: {outcome}").expect("writing to a string succeeds");
    }
    Ok(response)
}
