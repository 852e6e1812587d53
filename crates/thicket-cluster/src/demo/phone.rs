//! Stands in for a phone with the ntfy app, so that the built-in demo can show alerts in its terminal.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use thicket_server::accounts::Accounts;
use thicket_server::config::ServerConfig;

use super::ManifestNode;
use super::instructions::quote_path;
use crate::cluster::client::create_http_client;

const RECONNECT_INTERVAL: Duration = Duration::from_secs(2);

pub(super) fn format_instructions(program: &Path, room: &str, sender: &ManifestNode, owner: &ManifestNode) -> String {
    format!(
        "This terminal also stands in for the phone of {} at {}. An order alerts it, and repeats until it is read on that page:\n  \
         {} send --urgent --url {} --token {} {room} 'Close the north road'\n",
        owner.user,
        owner.name,
        quote_path(program),
        sender.url,
        sender.token
    )
}

/// Returns the topic's URL. The phone is a device of its own, so the printed token can still set up a real one.
pub(super) async fn create_topic(http_client: &reqwest::Client, owner: &ManifestNode) -> Result<String> {
    let token = Accounts::open(&ServerConfig::load(&owner.config)?)?.create_token(&owner.user)?.token;
    let request = http_client.put(format!("{}/v1/me/alerts", owner.url)).bearer_auth(token);
    let request = request.json(&json!({"language": "en", "base_url": owner.url}));
    let topic: Value = request.send().await?.error_for_status()?.json().await?;
    Ok(topic["url"].as_str().context("the topic has no url")?.to_owned())
}

async fn read_alerts(topic_url: &str, report_alert: &impl Fn(&str, &str)) -> Result<()> {
    let mut response = create_http_client()?.get(format!("{topic_url}/json")).send().await?.error_for_status()?;
    let mut buffer = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        buffer.extend(chunk);
        while let Some(end) = buffer.iter().position(|&byte| byte == b'\n') {
            let event: Value = serde_json::from_slice(buffer.drain(..=end).as_slice())?;
            if let (Some(title), Some(message)) = (event["title"].as_str(), event["message"].as_str()) {
                report_alert(title, message);
            }
        }
    }
    Ok(())
}

/// Calls `report_alert` with the title and the text of each alert. Like the app, it reconnects while the server is down.
pub(super) async fn follow_alerts(topic_url: &str, report_alert: impl Fn(&str, &str)) {
    loop {
        read_alerts(topic_url, &report_alert).await.ok();
        tokio::time::sleep(RECONNECT_INTERVAL).await;
    }
}
