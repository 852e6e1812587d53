//! Measures both client APIs of one server process with 500 connected clients and a million stored messages.
//!
//! Run it with `cargo bench --bench chat_load`. It needs Linux.

mod fixture;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use fixture::{DISTINCT_BODY_COUNT, Fixture, PASSWORD, build_body, choose_room, is_member};
use reqwest::{Method, RequestBuilder};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use sse_core::{SseDecoder, SseEvent};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};

const PAGE_LIMIT: usize = 50;
/// The clients connect one after another during the first half of this time.
const WARM_UP_TIME: Duration = Duration::from_secs(20);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(10_000..))]
    message_count: u32,
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(40..))]
    client_count: u32,
    /// The default is the rate of a whole federation at its peak
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    sends_per_s: u32,
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(1..))]
    send_count: u32,
    /// Store the history without decoded bodies
    #[arg(long)]
    no_body_cache: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, Debug)]
enum Api {
    Native,
    Matrix,
}

/// Pairs of an operation's name and its latency.
type Samples = Vec<(&'static str, Duration)>;

/// An open-loop load: message `n` is sent at `start + n * interval`, and latencies count from that time.
struct Load {
    api: Api,
    fixture: Arc<Fixture>,
    http_client: reqwest::Client,
    start: Instant,
    interval: Duration,
    send_count: usize,
}

/// The fields of a Matrix sync that a waiting client checks.
#[derive(Deserialize)]
struct SyncResponse {
    next_batch: String,
    rooms: Rooms,
}

#[derive(Deserialize)]
struct Rooms {
    join: BTreeMap<String, JoinedRoom>,
}

#[derive(Deserialize)]
struct JoinedRoom {
    timeline: Timeline,
}

#[derive(Deserialize)]
struct Timeline {
    events: Vec<Event>,
}

#[derive(Deserialize)]
struct Event {
    content: Value,
}

async fn fetch_json(request: RequestBuilder) -> Result<Value> {
    fetch_reply(request).await
}

async fn fetch_reply<T: DeserializeOwned>(request: RequestBuilder) -> Result<T> {
    Ok(request.send().await?.error_for_status()?.json().await?)
}

impl Load {
    fn build_request(&self, user: usize, method: Method, path: &str) -> RequestBuilder {
        let prefix = match self.api {
            Api::Native => "v1",
            Api::Matrix => "_matrix/client/v3",
        };
        self.http_client
            .request(method, format!("{}/{prefix}/{path}", self.fixture.url))
            .bearer_auth(&self.fixture.tokens[user])
    }

    fn get_send_time(&self, index: usize) -> Instant {
        self.start + self.interval * index as u32
    }

    async fn send_message(self: Arc<Self>, index: usize) -> Result<Samples> {
        let (room, body) = (choose_room(index), build_body(index));
        let (method, path, content) = match self.api {
            Api::Native => (Method::POST, format!("rooms/room-{room}/messages"), json!({"body": body})),
            Api::Matrix => {
                let path = format!("rooms/!{:x}:thicket/send/m.room.message/{index}", room + 1);
                (Method::PUT, path, json!({"msgtype": "m.text", "body": body}))
            }
        };
        sleep_until(self.get_send_time(index)).await;
        fetch_json(self.build_request(room, method, &path).header("Idempotency-Key", index).json(&content)).await?;
        Ok(vec![("send", self.get_send_time(index).elapsed())])
    }

    /// Reads a page of history and a user's initial state, at a varying offset from send `index`.
    async fn read_history(self: Arc<Self>, index: usize) -> Result<Samples> {
        let (room, cursor) = (choose_room(index), &self.fixture.cursors[index % self.fixture.cursors.len()]);
        let (path, field, state_path) = match self.api {
            Api::Native => (format!("rooms/room-{room}/messages?before={cursor}"), "messages", "rooms"),
            Api::Matrix => (format!("rooms/!{:x}:thicket/messages?dir=b&from={cursor}", room + 1), "chunk", "sync"),
        };
        let start = self.get_send_time(index) + self.interval * (index * 37 % 101) as u32 / 101;
        sleep_until(start).await;
        let page = fetch_json(self.build_request(room, Method::GET, &format!("{path}&limit={PAGE_LIMIT}"))).await?;
        let page_time = start.elapsed();
        ensure!(page[field].as_array().map(Vec::len) == Some(PAGE_LIMIT), "{path} returned an incomplete page");
        fetch_json(self.build_request(room, Method::GET, state_path)).await?;
        Ok(vec![("history page", page_time), ("initial sync", start.elapsed() - page_time)])
    }

    /// Stays connected until `user` has received each message of its rooms exactly once.
    async fn receive_messages(self: Arc<Self>, user: usize) -> Result<Samples> {
        let indexes = (0..self.send_count).filter(|&index| is_member(user, choose_room(index)));
        let mut pending: BTreeMap<_, _> = indexes.map(|index| (build_body(index), self.get_send_time(index))).collect();
        let (expected_count, mut samples) = (pending.len(), Samples::new());
        let mut measure_arrival = |message: &Value| {
            let send_time = message["body"].as_str().and_then(|body| pending.remove(body));
            send_time
                .map(|time| ("send to sync", time.elapsed()))
                .with_context(|| format!("unexpected message {message}"))
        };
        sleep(WARM_UP_TIME / 2 * user as u32 / self.fixture.tokens.len() as u32).await;
        match self.api {
            Api::Native => {
                let mut stream = self.build_request(user, Method::GET, "events").send().await?;
                let mut decoder = SseDecoder::new();
                while samples.len() < expected_count {
                    let mut chunk = stream.chunk().await?.context("the stream ended")?;
                    while let Some(event) = decoder.next(&mut chunk) {
                        if let SseEvent::Message(event) = event?
                            && event.event == "message"
                        {
                            samples.push(measure_arrival(&event.data.parse()?)?);
                        }
                    }
                }
            }
            Api::Matrix => {
                let mut response: SyncResponse = fetch_reply(self.build_request(user, Method::GET, "sync")).await?;
                while samples.len() < expected_count {
                    let path = format!("sync?timeout=30000&since={}", response.next_batch);
                    response = fetch_reply(self.build_request(user, Method::GET, &path)).await?;
                    for event in response.rooms.join.into_values().flat_map(|room| room.timeline.events) {
                        samples.push(measure_arrival(&event.content)?);
                    }
                }
            }
        }
        Ok(samples)
    }
}

async fn measure_api(api: Api, fixture: &Arc<Fixture>, arguments: &Arguments) -> Result<()> {
    let http_client = reqwest::Client::builder().no_proxy().read_timeout(TIMEOUT).build()?;
    // A login also makes the memory figure include the password hash's.
    let log_in =
        || http_client.post(format!("{}/v1/login", fixture.url)).json(&json!({"user": "user-0", "password": PASSWORD}));
    let wait_for_server = async {
        while fetch_json(log_in()).await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(TIMEOUT, wait_for_server).await.context("the server did not start")?;

    let (interval, send_count) = (Duration::from_secs(1) / arguments.sends_per_s, arguments.send_count as usize);
    let load = Arc::new(Load {
        api,
        fixture: fixture.clone(),
        http_client,
        start: Instant::now() + WARM_UP_TIME,
        interval,
        send_count,
    });
    let mut tasks = JoinSet::from_iter((0..fixture.tokens.len()).map(|user| load.clone().receive_messages(user)));
    for index in 0..send_count {
        tasks.spawn(load.clone().send_message(index));
        tasks.spawn(load.clone().read_history(index));
    }
    let results = tokio::time::timeout_at(load.get_send_time(send_count) + TIMEOUT, tasks.join_all()).await;
    let mut samples =
        results.context("a client did not receive every message")?.into_iter().collect::<Result<Vec<_>>>()?.concat();
    samples.sort_unstable();
    for group in samples.chunk_by(|first, second| first.0 == second.0) {
        let [p50, p99, maximum] = [50, 99, 100].map(|percent| group[(group.len() * percent).div_ceil(100) - 1].1);
        println!("{api:?} {:13} p50 {p50:>8.1?}  p99 {p99:>8.1?}  max {maximum:>8.1?}  n={}", group[0].0, group.len());
    }
    println!("{api:?} private memory {}", fixture.read_private_memory()?);
    Ok(())
}

// Real clients each have a device. With 2 threads, the 500 here wait longer for each other than for the server.
#[tokio::main(worker_threads = 8)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    if !arguments.bench {
        // `cargo test --all-targets` also runs this target.
        return Ok(());
    }
    let (client_count, message_count) = (arguments.client_count as usize, arguments.message_count as usize);
    let bodies = Vec::from_iter((0..DISTINCT_BODY_COUNT).map(build_body));
    let fixture = Arc::new(Fixture::start(client_count, message_count, &bodies, !arguments.no_body_cache)?);
    measure_api(Api::Native, &fixture, &arguments).await?;
    measure_api(Api::Matrix, &fixture, &arguments).await
}
