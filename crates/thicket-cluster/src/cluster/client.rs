//! The HTTP clients of one node: one performs its workload in order, and one reads everything that it shows.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use reqwest::{Method, RequestBuilder, Response, StatusCode, Url};
use serde::Deserialize;
use serde_json::json;
use sse_core::{SseDecoder, SseEvent};
use thicket_core::Status;
use thicket_server::config::ServerConfig;
use thicket_server::operator::find_operator_address;
use thicket_server::status::StatusReport;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use super::room_client::{RoomAgent, fetch_room_name};
use thicket_sim::scenario::{ActionKind, Scenario};

/// In real time, so that a high time scale does not turn a slow fsync into an `error`.
pub(super) const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// Shorter than the server's, so that no request is written to a connection that the server is closing.
const POOL_IDLE_TIMEOUT: Duration = Duration::from_secs(30);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval between connection attempts while a node starts.
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

pub(super) enum ClientEvent {
    Reply { line: usize, reply: Reply },
    Stream { stream_id: u64, message: Result<StreamMessage> },
}

pub(super) enum Reply {
    Saved { message_id: String },
    HintAccepted,
    Busy,
    Failed { cause: String },
}

pub(super) struct StreamMessage {
    pub cursor: String,
    pub message: MessageJson,
}

#[derive(Deserialize)]
pub(super) struct MessageJson {
    pub message_id: String,
    pub origin: String,
    pub room: String,
    pub user: String,
    pub body: String,
    #[serde(default)]
    pub recovered: bool,
    #[serde(default)]
    pub history: bool,
}

#[derive(Deserialize)]
struct SavedJson {
    message_id: String,
}

pub(super) struct QueuedRequest {
    pub line: usize,
    pub request: RequestBuilder,
    pub deadline: Instant,
}

/// What the tasks of one node's clients share.
pub(super) struct Connection {
    node: usize,
    http_client: reqwest::Client,
    base_url: Url,
    token: String,
    events: mpsc::UnboundedSender<(usize, ClientEvent)>,
    /// Whether the node has a process, which may not be listening yet.
    pub is_running: AtomicBool,
}

/// Dropping it aborts its tasks.
pub(super) struct NodeClient {
    connection: Arc<Connection>,
    requests: mpsc::UnboundedSender<QueuedRequest>,
    /// The sends of each run-time room wait here for the node's join.
    room_queues: BTreeMap<usize, mpsc::UnboundedSender<QueuedRequest>>,
    /// The receivers for the rooms that are not yet due to be created.
    unstarted_rooms: BTreeMap<usize, mpsc::UnboundedReceiver<QueuedRequest>>,
    request_tasks: JoinSet<()>,
    stream_task: JoinSet<()>,
    stream_id: u64,
}

pub(crate) fn create_http_client() -> Result<reqwest::Client> {
    Ok(reqwest::Client::builder().no_proxy().pool_idle_timeout(POOL_IDLE_TIMEOUT).build()?)
}

/// Reads the protocol's status from the operator's listener of the node with the configuration at `config_path`.
pub(crate) async fn fetch_status(http_client: &reqwest::Client, config_path: &Path) -> Result<Status> {
    let address = find_operator_address(&ServerConfig::load(config_path)?)?;
    let response = http_client.get(format!("http://{address}/status")).timeout(STATUS_TIMEOUT).send().await?;
    Ok(response.error_for_status()?.json::<StatusReport>().await?.node)
}

impl NodeClient {
    /// `token` is the node's service token, which may act as any user.
    pub fn new(
        node: usize,
        http_client: reqwest::Client,
        address: SocketAddr,
        token: &str,
        events: mpsc::UnboundedSender<(usize, ClientEvent)>,
    ) -> Self {
        let base_url = format!("http://{address}/v1").parse().expect("a socket address is a valid authority");
        let (token, is_running) = (token.to_owned(), AtomicBool::new(false));
        let connection = Arc::new(Connection { node, http_client, base_url, token, events, is_running });
        let (requests, receiver) = mpsc::unbounded_channel();
        let request_tasks = JoinSet::from_iter([connection.clone().perform_requests(receiver)]);
        Self {
            connection,
            requests,
            room_queues: BTreeMap::new(),
            unstarted_rooms: BTreeMap::new(),
            request_tasks,
            stream_task: JoinSet::new(),
            stream_id: 0,
        }
    }

    /// Queues the action at `line`. One request is open at a time, which defines the node's send order.
    pub fn enqueue_action(&mut self, scenario: &Scenario, line: usize) {
        let action = &scenario.workload[line];
        let get_room = |room: usize| scenario.rooms[room].name.as_str();
        let (method, path, body) = match action.kind {
            ActionKind::Message { room, priority, ref body } => {
                (Method::POST, vec!["rooms", get_room(room), "messages"], json!({"body": body, "priority": priority}))
            }
            ActionKind::Typing { room } => (Method::POST, vec!["rooms", get_room(room), "typing"], json!({})),
            ActionKind::Presence { status } => (Method::PUT, vec!["presence"], json!({"status": status})),
        };
        let request = self.connection.build_request(method, &path, &[("user", &action.user)]).json(&body);
        let queue = match action.kind {
            ActionKind::Message { room, .. } if scenario.rooms[room].created_at_s.is_some() => {
                self.get_room_queue(room)
            }
            _ => &self.requests,
        };
        let _ = queue.send(QueuedRequest { line, request, deadline: Instant::now() + REQUEST_TIMEOUT });
    }

    fn get_room_queue(&mut self, room: usize) -> &mpsc::UnboundedSender<QueuedRequest> {
        self.room_queues.entry(room).or_insert_with(|| {
            let (sender, receiver) = mpsc::unbounded_channel();
            self.unstarted_rooms.insert(room, receiver);
            sender
        })
    }

    /// Starts to create or join the run-time room `room`.
    pub fn start_room(&mut self, room: usize, agent: RoomAgent) {
        self.get_room_queue(room);
        if let Some(sends) = self.unstarted_rooms.remove(&room) {
            self.request_tasks.spawn(agent.run_until_closed(self.connection.clone(), sends, self.requests.clone()));
        }
    }

    /// Reads the messages of a new process after `cursor`, or from the start of its timeline.
    pub fn start_stream(&mut self, cursor: Option<String>) {
        self.connection.is_running.store(true, Ordering::Relaxed);
        let (connection, stream_id) = (self.connection.clone(), self.stream_id);
        self.stream_task.spawn(async move {
            let Err(error) = connection.follow_stream(stream_id, cursor).await;
            connection.emit_event(ClientEvent::Stream { stream_id, message: Err(error) });
        });
    }

    /// Call this when the process is killed. Requests then fail at once.
    pub fn stop_stream(&mut self) {
        self.connection.is_running.store(false, Ordering::Relaxed);
        self.stream_task = JoinSet::new();
        self.stream_id += 1;
    }

    pub fn is_current_stream(&self, stream_id: u64) -> bool {
        stream_id == self.stream_id
    }
}

impl Connection {
    pub fn build_request(&self, method: Method, path: &[&str], query: &[(&str, &str)]) -> RequestBuilder {
        let mut url = self.base_url.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").extend(path);
        url.query_pairs_mut().extend_pairs(query);
        self.http_client.request(method, url).bearer_auth(&self.token)
    }

    fn emit_event(&self, event: ClientEvent) {
        // The receiver is dropped only at the end of the run.
        let _ = self.events.send((self.node, event));
    }

    /// Retries only a refused connection to a starting node, so the node receives the request at most once.
    async fn send_request(&self, request: RequestBuilder) -> reqwest::Result<Response> {
        loop {
            match request.try_clone().expect("no request has a streaming body").send().await {
                Err(error) if error.is_connect() && self.is_running.load(Ordering::Relaxed) => {
                    sleep(CONNECT_RETRY_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    async fn perform_requests(self: Arc<Self>, mut requests: mpsc::UnboundedReceiver<QueuedRequest>) {
        while let Some(QueuedRequest { line, request, deadline }) = requests.recv().await {
            let reply = match timeout_at(deadline, self.fetch_reply(request)).await {
                Ok(Ok(reply)) => reply,
                Ok(Err(error)) => Reply::Failed { cause: anyhow::Error::from(error).root_cause().to_string() },
                Err(_) => Reply::Failed { cause: format!("no reply in {REQUEST_TIMEOUT:?}") },
            };
            self.emit_event(ClientEvent::Reply { line, reply });
        }
    }

    async fn fetch_reply(&self, request: RequestBuilder) -> reqwest::Result<Reply> {
        let response = self.send_request(request).await?;
        Ok(match response.status() {
            StatusCode::CREATED => Reply::Saved { message_id: response.json::<SavedJson>().await?.message_id },
            StatusCode::TOO_MANY_REQUESTS => Reply::Busy,
            status if status.is_success() => Reply::HintAccepted,
            status => Reply::Failed { cause: format!("status {status}: {}", response.text().await?) },
        })
    }

    /// Reconnects when the stream breaks, and returns only if the node refuses the request or sends an invalid event.
    async fn follow_stream(&self, stream_id: u64, mut cursor: Option<String>) -> Result<std::convert::Infallible> {
        let mut room_names = BTreeMap::<String, String>::new();
        loop {
            let request = self.build_request(Method::GET, &["events"], &[("after", cursor.as_deref().unwrap_or("0"))]);
            if let Ok(mut response) = self.send_request(request).await {
                if response.status() != StatusCode::OK {
                    let status = response.status();
                    bail!("GET /v1/events after {cursor:?} returned {status}: {}", response.text().await?);
                }
                let mut decoder = SseDecoder::new();
                while let Ok(Some(chunk)) = response.chunk().await {
                    for mut message in decode_messages(&mut decoder, &chunk)? {
                        let room = &mut message.message.room;
                        if !room_names.contains_key(room) {
                            room_names.insert(room.clone(), fetch_room_name(self, room).await);
                        }
                        *room = room_names[room].clone();
                        cursor = Some(message.cursor.clone());
                        self.emit_event(ClientEvent::Stream { stream_id, message: Ok(message) });
                    }
                }
            }
            sleep(CONNECT_RETRY_INTERVAL).await;
        }
    }
}

/// Returns the server-sent events of type `message` that `chunk` completes.
fn decode_messages(decoder: &mut SseDecoder, mut chunk: &[u8]) -> Result<Vec<StreamMessage>> {
    let mut messages = Vec::new();
    while let Some(event) = decoder.next(&mut chunk) {
        if let SseEvent::Message(event) = event?
            && event.event == "message"
        {
            let cursor = event.last_event_id.context("a message event lacks an id")?.to_string();
            let message = serde_json::from_str(&event.data).context("a message event is invalid")?;
            messages.push(StreamMessage { cursor, message });
        }
    }
    Ok(messages)
}
