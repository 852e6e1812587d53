//! The users of a server, from which to pick one.

use axum::Json;
use axum::extract::State;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Routes, ServiceState};
use crate::http::extract::{Path, Query};
use crate::service::{Result, Session, UserListView};

pub(super) fn list_routes() -> Routes {
    Routes::new().routes(routes!(list_users, request_users))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
struct ServerPath {
    /// The name of a server.
    server: String,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct SearchQuery {
    /// A part of the name or of the display name, in any case and with or without accents. Up to 64 bytes.
    #[serde(default)]
    search: String,
}

/// List a server's users as far as this server knows them, without using the links
#[utoipa::path(get, path = "/v1/servers/{server}/users", params(ServerPath, SearchQuery),
    responses((status = OK, body = UserListView)))]
async fn list_users(
    State(service): ServiceState,
    _: Session,
    Path(path): Path<ServerPath>,
    Query(query): Query<SearchQuery>,
) -> Result<Json<UserListView>> {
    service.user_lists.find_users(Some(service.rooms.resolve_server(&path.server)?), &query.search).await.map(Json)
}

/// Ask a server for its users, unless it has answered recently
#[utoipa::path(post, path = "/v1/servers/{server}/users", params(ServerPath, SearchQuery),
    responses((status = OK, body = UserListView)))]
async fn request_users(
    service: ServiceState,
    session: Session,
    path: Path<ServerPath>,
    query: Query<SearchQuery>,
) -> Result<Json<UserListView>> {
    service.user_lists.request_users(service.rooms.resolve_server(&path.0.server)?, &query.0.search).await?;
    list_users(service, session, path, query).await
}
