//! The users who create and join a scenario's run-time rooms through the client API.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use reqwest::{Method, StatusCode};
use serde_json::{Value, json};
use thicket_sim::scenario::{RoomUser, Scenario};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};

use super::client::{Connection, QueuedRequest, REQUEST_TIMEOUT};

/// The real time between two attempts to create a room, to join it or to read its name.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// One node's part in one run-time room.
pub(super) struct RoomAgent {
    name: String,
    /// The node's users. The first creates the room if `creation` is set.
    users: Vec<String>,
    creation: Option<Value>,
}

impl RoomAgent {
    /// `users` are those of all nodes, the creator first.
    pub fn new(scenario: &Scenario, room: usize, users: &[RoomUser], node: usize) -> Self {
        let name = scenario.rooms[room].name.clone();
        let invitees = users[1..].iter().map(|user| format!("{}@{}", user.name, scenario.nodes[user.node].name));
        Self {
            creation: (users[0].node == node).then(|| json!({"name": name, "invite": Vec::from_iter(invitees)})),
            users: users.iter().filter(|user| user.node == node).map(|user| user.name.to_owned()).collect(),
            name,
        }
    }

    /// Creates or joins the room, and then passes each of `sends` on to the node's queue.
    pub async fn run_until_closed(
        self,
        connection: Arc<Connection>,
        mut sends: mpsc::UnboundedReceiver<QueuedRequest>,
        queue: mpsc::UnboundedSender<QueuedRequest>,
    ) {
        if let Some(creation) = &self.creation {
            // A conflict means that an attempt whose reply was lost has succeeded.
            let request =
                || connection.build_request(Method::POST, &["rooms"], &[("user", &self.users[0])]).json(creation);
            while !matches!(fetch_status_code(request()).await, Some(StatusCode::CREATED | StatusCode::CONFLICT)) {
                sleep(POLL_INTERVAL).await;
            }
        }
        while !self.join_room(&connection).await {
            sleep(POLL_INTERVAL).await;
        }
        while let Some(send) = sends.recv().await {
            // The node may have lost its disk. If it is down, the send fails like any other.
            while connection.is_running.load(Ordering::Relaxed) && !self.join_room(&connection).await {
                sleep(POLL_INTERVAL).await;
            }
            let _ = queue.send(QueuedRequest { deadline: Instant::now() + REQUEST_TIMEOUT, ..send });
        }
    }

    /// Returns whether every user has joined. Joining again changes nothing.
    async fn join_room(&self, connection: &Connection) -> bool {
        for user in &self.users {
            let request = connection.build_request(Method::POST, &["rooms", &self.name, "join"], &[("user", user)]);
            if fetch_status_code(request).await != Some(StatusCode::NO_CONTENT) {
                return false;
            }
        }
        true
    }
}

async fn fetch_status_code(request: reqwest::RequestBuilder) -> Option<StatusCode> {
    Some(request.timeout(REQUEST_TIMEOUT).send().await.ok()?.status())
}

/// Returns the name of the room with `identifier`. A message can arrive shortly before its room's invitation.
pub(super) async fn fetch_room_name(connection: &Connection, identifier: &str) -> String {
    loop {
        if let Ok(response) = connection.build_request(Method::GET, &["rooms", identifier], &[]).send().await
            && let Ok(room) = response.json::<Value>().await
            && let Some(name) = room["name"].as_str()
        {
            return name.to_owned();
        }
        sleep(POLL_INTERVAL).await;
    }
}
