//! Takes a client's address from a reverse proxy, so that one client's failed logins do not lock out the others.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use axum::extract::{ConnectInfo, Request, State};

/// Replaces the peer address of a request from one of `proxies` by the last entry of its `X-Forwarded-For` header,
/// which is the one that the proxy wrote.
pub(crate) async fn apply_forwarded_address(State(proxies): State<Arc<[IpAddr]>>, mut request: Request) -> Request {
    let header = request.headers().get_all("x-forwarded-for").iter().next_back();
    let forwarded = header.and_then(|value| value.to_str().ok()?.rsplit(',').next()?.trim().parse::<IpAddr>().ok());
    if let Some(ConnectInfo(peer)) = request.extensions_mut().get_mut::<ConnectInfo<SocketAddr>>()
        && let Some(address) = forwarded.filter(|_| proxies.contains(&peer.ip().to_canonical()))
    {
        peer.set_ip(address);
    }
    request
}
