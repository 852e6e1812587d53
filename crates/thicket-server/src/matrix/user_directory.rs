//! The search for users.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::routing::post;
use serde::Deserialize;
use serde_json::{Value, json};
use thicket_core::ServerId;

use super::events::format_display_name;
use super::ids::{format_address, parse_address};
use super::{Client, Reply, Routes, ServiceState};
use crate::http::extract::JsonBody;
use crate::service::{ListedUserView, Service, UserListState};

/// Clients give up on a request after 30 s or more. A repeated search finds an answer that came later.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);
const DEFAULT_LIMIT: usize = 10;

pub(super) fn list_routes() -> Routes {
    Routes::new().route("/user_directory/search", post(search_users))
}

#[derive(Deserialize)]
struct SearchRequest {
    search_term: String,
    limit: Option<usize>,
}

/// Returns the server that `term` names, as in `@NAME:SERVER`, `NAME@SERVER`, `NAME SERVER` or `SERVER`, and the name.
fn split_search_term(service: &Service, term: &str) -> (Option<ServerId>, String) {
    let text = term.trim_start_matches('@');
    let (name, server) = match parse_address(term) {
        Ok(address) => (address.user, address.server),
        Err(_) => text
            .rsplit_once([':', '@', ' '])
            .map_or((String::new(), text.into()), |(name, server)| (name.into(), server.into())),
    };
    match service.rooms.resolve_server(&server) {
        Ok(server) => (Some(server), name),
        // The rest of an address is probably being typed.
        Err(_) => (None, text.split([':', '@']).next().unwrap_or_default().to_owned()),
    }
}

/// Uses the links only if the term names another server.
async fn search_users(State(service): ServiceState, _: Client, JsonBody(request): JsonBody<SearchRequest>) -> Reply {
    let (server, search) = split_search_term(&service, request.search_term.trim());
    if let Some(server) = server {
        tokio::time::timeout(FETCH_TIMEOUT, service.user_lists.fetch_users(server, &search)).await.unwrap_or(Ok(()))?;
    }
    let (list, limit) = (service.user_lists.find_users(server, &search).await?, request.limit.unwrap_or(DEFAULT_LIMIT));
    let format_user = |ListedUserView { address, display_name }: &ListedUserView| json!({"user_id": format_address(address), "display_name": format_display_name(address, display_name.as_deref())});
    let is_limited = list.users.len() > limit || server.is_some() && list.state != UserListState::Complete;
    Ok(Json(
        json!({"results": list.users.iter().take(limit).map(format_user).collect::<Value>(), "limited": is_limited}),
    ))
}
