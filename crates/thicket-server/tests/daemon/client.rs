//! An HTTP client for the tests of the client APIs.

use std::collections::VecDeque;

use reqwest::{RequestBuilder, Response};
use serde_json::{Value, json};
use sse_core::{MessageEvent, SseDecoder, SseEvent};
use thicket_server::Server;
use thicket_server::accounts::Accounts;

use crate::support::{TIMEOUT, wait_until};

pub const PASSWORD: &str = "correct horse";

#[derive(Clone)]
pub struct Client {
    pub base_url: String,
    pub token: String,
}

pub fn open_accounts(server: &Server) -> Accounts {
    Accounts::open(&server.get_context().config).unwrap()
}

/// Returns the status code, and the body or null.
pub async fn read_reply(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), response.json().await.unwrap_or_default())
}

impl Client {
    pub fn new(server: &Server, token: &str) -> Self {
        Self { base_url: format!("http://{}", server.get_client_address()), token: token.to_owned() }
    }

    /// Creates the user `name` as a member of the room `operations`.
    pub fn add_user(server: &Server, name: &str) -> Self {
        let mut accounts = open_accounts(server);
        accounts.add_user(name, Some(PASSWORD), &["operations".to_owned()]).unwrap();
        Self::new(server, &accounts.create_token(name).unwrap().token)
    }

    /// `request_line` is a method and a path.
    pub fn build_request(&self, request_line: &str) -> RequestBuilder {
        let (method, path) = request_line.split_once(' ').unwrap();
        let client = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
        client.request(method.parse().unwrap(), format!("{}{path}", self.base_url)).bearer_auth(&self.token)
    }

    pub async fn send_request(&self, request_line: &str, body: Value) -> (u16, Value) {
        read_reply(self.build_request(request_line).json(&body)).await
    }

    /// Returns the body of a response that must be successful.
    pub async fn call_api(&self, request_line: &str, body: Value) -> Value {
        let (status, reply) = self.send_request(request_line, body).await;
        assert!(status < 300, "{request_line} returned {status}: {reply}");
        reply
    }

    pub async fn fetch_json(&self, path: &str) -> Value {
        self.call_api(&format!("GET {path}"), json!({})).await
    }

    pub async fn fetch_status_code(&self, request_line: &str) -> u16 {
        self.send_request(request_line, json!({})).await.0
    }

    /// Returns the message's ID.
    pub async fn send_text(&self, room: &str, body: &str) -> String {
        get_string(
            &self.call_api(&format!("POST /v1/rooms/{room}/messages"), json!({"body": body})).await,
            "message_id",
        )
    }

    /// Returns the ID of the message, which is in the room `operations`.
    pub async fn send_urgent_text(&self, body: &str) -> String {
        let message = json!({"body": body, "priority": "urgent"});
        get_string(&self.call_api("POST /v1/rooms/operations/messages", message).await, "message_id")
    }

    /// Returns the counts of unread messages and of unread urgent messages in the room `operations`.
    pub async fn count_unread(&self) -> Value {
        let room = &self.fetch_json("/v1/rooms").await["rooms"][0];
        json!([room["unread_count"], room["unread_urgent_count"]])
    }

    /// Returns the room's first page once its bodies are `expected`.
    pub async fn wait_for_bodies(&self, room: &str, expected: &[&str]) -> Value {
        self.wait_for_reply(&format!("/v1/rooms/{room}/messages"), |page| {
            list_strings(&page["messages"], "/body") == expected
        })
        .await
    }

    pub async fn wait_for_reply(&self, path: &str, predicate: impl Fn(&Value) -> bool) -> Value {
        let mut reply = Value::Null;
        wait_until(&format!("the expected reply to {path}"), async || {
            reply = self.send_request(&format!("GET {path}"), json!({})).await.1;
            predicate(&reply)
        })
        .await;
        reply
    }

    pub async fn open_stream(&self, query: &str, last_event_id: &str) -> EventStream {
        let request = self.build_request(&format!("GET /v1/events?{query}")).header("Last-Event-ID", last_event_id);
        EventStream {
            response: request.send().await.unwrap().error_for_status().unwrap(),
            decoder: SseDecoder::new(),
            events: VecDeque::new(),
        }
    }
}

pub struct EventStream {
    response: Response,
    decoder: SseDecoder,
    events: VecDeque<MessageEvent>,
}

impl EventStream {
    /// Returns the ID and the data of the next event of `event_type`, or `None` if the stream ends first.
    pub async fn read_event(&mut self, event_type: &str) -> Option<(String, Value)> {
        self.read_matching_event(|name| name == event_type).await
    }

    pub async fn read_matching_event(&mut self, is_expected_type: impl Fn(&str) -> bool) -> Option<(String, Value)> {
        loop {
            while let Some(event) = self.events.pop_front() {
                if is_expected_type(&event.event) {
                    return Some((event.last_event_id.unwrap_or_default().to_string(), event.data.parse().unwrap()));
                }
            }
            let mut chunk = self.response.chunk().await.unwrap()?;
            while let Some(Ok(SseEvent::Message(event))) = self.decoder.next(&mut chunk) {
                self.events.push_back(event);
            }
        }
    }
}

pub fn get_string(object: &Value, field: &str) -> String {
    object[field].as_str().unwrap_or_else(|| panic!("{object} has no string {field}")).to_owned()
}

/// Returns the strings at the JSON pointer `pointer` in the elements of `array`.
pub fn list_strings<'a>(array: &'a Value, pointer: &str) -> Vec<&'a str> {
    array.as_array().into_iter().flatten().filter_map(|element| element.pointer(pointer)?.as_str()).collect()
}
