//! A client of ntfy's subscription API.

use serde_json::{Value, json};

use crate::client::*;

/// Returns the name of the topic of `client`.
pub async fn enable_alerts(client: &Client) -> String {
    get_string(&client.call_api("PUT /v1/me/alerts", json!({})).await, "topic")
}

/// Sends a request without a valid token.
pub async fn request_topic(client: &Client, path: &str) -> reqwest::Response {
    Client { token: String::new(), ..client.clone() }.build_request(&format!("GET /{path}")).send().await.unwrap()
}

/// Returns the stored alerts.
pub async fn poll_alerts(client: &Client, topic: &str, query: &str) -> Value {
    let response = request_topic(client, &format!("{topic}/json?poll=1&{query}")).await.error_for_status().unwrap();
    response.text().await.unwrap().lines().map(|line| line.parse::<Value>().unwrap()).collect()
}

/// Returns the texts of the stored alerts, once they include `expected`.
pub async fn poll_texts_until(client: &Client, topic: &str, expected: &[&str]) -> Vec<String> {
    let mut texts = Vec::new();
    crate::support::wait_until(&format!("the alerts {expected:?}"), async || {
        texts =
            list_strings(&poll_alerts(client, topic, "").await, "/message").into_iter().map(str::to_owned).collect();
        expected.iter().all(|text| texts.contains(&text.to_string()))
    })
    .await;
    texts.sort();
    texts
}

pub struct AlertStream {
    response: reqwest::Response,
    buffer: Vec<u8>,
}

impl AlertStream {
    pub async fn open(client: &Client, topics: &str, query: &str) -> Self {
        let response = request_topic(client, &format!("{topics}/json?{query}")).await.error_for_status().unwrap();
        let mut stream = Self { response, buffer: Vec::new() };
        assert_eq!(stream.read_event().await.unwrap()["event"], "open");
        stream
    }

    /// Returns `None` at the end of the stream.
    async fn read_event(&mut self) -> Option<Value> {
        loop {
            if let Some(index) = self.buffer.iter().position(|&byte| byte == b'\n') {
                return Some(serde_json::from_slice(&Vec::from_iter(self.buffer.drain(..=index))).unwrap());
            }
            self.buffer.extend(self.response.chunk().await.unwrap()?);
        }
    }

    /// Returns the next alert that is a repeat, or the next that is none.
    pub async fn read_alert(&mut self, is_repeat: bool) -> Option<Value> {
        loop {
            let event = self.read_event().await?;
            if event["title"].as_str().is_some_and(|title| title.starts_with("Still unread") == is_repeat) {
                return Some(event);
            }
        }
    }

    /// Returns the text of the next alert that is no repeat.
    pub async fn read_text(&mut self) -> String {
        get_string(&self.read_alert(false).await.expect("the stream is open"), "message")
    }

    /// Skips the repeats that were built before a change.
    pub async fn wait_for_repeat(&mut self, title_start: &str, text: &str) -> Value {
        loop {
            let repeat = self.read_alert(true).await.expect("the stream is open");
            if get_string(&repeat, "title").starts_with(title_start) && repeat["message"] == text {
                return repeat;
            }
        }
    }
}
