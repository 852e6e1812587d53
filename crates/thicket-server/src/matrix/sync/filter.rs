//! The filters of `/sync`.

use axum::Json;
use serde_json::{Value, json};

use crate::http::extract::{JsonBody, Path};
use crate::matrix::Client;
use crate::matrix::messages::MAX_PAGE_LIMIT;

/// Only a filter's timeline limit is applied, so the limit serves as the filter's ID. The ID 0 has no limit.
pub fn get_timeline_limit(filter: &Value) -> Option<usize> {
    let limit = filter.as_u64().filter(|&id| id > 0).or(filter["room"]["timeline"]["limit"].as_u64());
    limit.map(|limit| limit.clamp(1, MAX_PAGE_LIMIT as u64) as usize)
}

pub async fn create_filter(_: Client, JsonBody(filter): JsonBody<Value>) -> Json<Value> {
    Json(json!({"filter_id": get_timeline_limit(&filter).unwrap_or(0).to_string()}))
}

pub async fn get_filter(_: Client, Path((_, limit)): Path<(String, u64)>) -> Json<Value> {
    Json(if limit == 0 { json!({}) } else { json!({"room": {"timeline": {"limit": limit}}}) })
}
