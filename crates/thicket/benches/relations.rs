//! Times replies, corrections, withdrawals and acknowledgements on one server process, through both client APIs.
//!
//! Run it with `cargo bench --bench relations -- --message-count N --order-count N`. The orders are the end of one room's
//! history, and 200 camps have acknowledged each.

#[path = "chat_load/fixture.rs"]
#[allow(dead_code, reason = "the benchmark `chat_load` uses the rest")]
mod fixture;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use fixture::{Fixture, build_body};
use reqwest::Method;
use serde_json::{Value, json};
use thicket_core::{
    Acknowledgement, AcknowledgementState, Delivery, LogId, Message, MessageId, MessageKind, Order, Priority, RoomId,
    ServerId, Storage, StoredAcknowledgement,
};
use thicket_server::text::TextCodec;
use thicket_store::SqliteStorage;
use thicket_store::client::messages::insert_decoded_body;
use thicket_store::timeline::get_last_position;

const ORDER_ROOM: usize = 8;
const ORDER_LOG: LogId = LogId { origin: ServerId(1), incarnation: 2 };
const CAMP_COUNT: u16 = 200;
/// The length of a collector's list in the simulator.
const LIST_LENGTH: u16 = 4;
const START_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(1000..))]
    message_count: u32,
    /// The default is a day of one order a minute
    #[arg(long, default_value_t = 1440, value_parser = clap::value_parser!(u32).range(1..))]
    order_count: u32,
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    round_count: u32,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

fn get_order_id(index: u32) -> MessageId {
    MessageId { log: ORDER_LOG, sequence: 1 + index * u32::from(CAMP_COUNT) }
}

fn write_orders(storage: &mut SqliteStorage, order_count: u32) -> Result<()> {
    let (codec, room, body) = (TextCodec::default(), RoomId::from_configured_index(ORDER_ROOM), build_body(0));
    let payload = codec.encode_text(&body)?;
    for index in 0..order_count {
        let id = get_order_id(index);
        let order = Arc::new(Message {
            id,
            room,
            kind: MessageKind::Text,
            priority: Priority::Urgent,
            user: "coordinator".into(),
            sent_minute: index,
            room_clock: 1_000_000 + index,
            text_model: codec.get_sending_model(),
            addressing: Default::default(),
            payload: payload.clone(),
        });
        storage.insert_message(&order)?;
        storage.show_message(&order, Delivery::InOrder)?;
        storage.write(|connection| insert_decoded_body(connection, get_last_position(connection)?, &body))?;
        for first_server in (1..=CAMP_COUNT).step_by(LIST_LENGTH.into()) {
            let carrier = MessageId { sequence: id.sequence + u32::from(first_server), ..id };
            let (kind, priority) = (MessageKind::ACKNOWLEDGEMENT_LIST, Priority::Normal);
            let list = Arc::new(Message { id: carrier, kind, priority, room_clock: 0, ..Message::clone(&order) });
            storage.insert_message(&list)?;
            storage.show_message(&list, Delivery::InOrder)?;
            for server in first_server..first_server + LIST_LENGTH {
                let entry =
                    Acknowledgement { server: ServerId(server), user: "duty-officer".into(), sent_minute: index };
                let stored = StoredAcknowledgement { entry, carrier, state: AcknowledgementState::Confirmed };
                storage.put_acknowledgement(Order { id, room }, &stored)?;
            }
        }
    }
    Ok(())
}

struct Client {
    fixture: Fixture,
    http_client: reqwest::Client,
    samples: BTreeMap<&'static str, Vec<Duration>>,
}

impl Client {
    /// Records the time of the request as a sample of `operation`.
    async fn time_request(
        &mut self,
        operation: &'static str,
        method: Method,
        path: &str,
        body: Value,
    ) -> Result<Value> {
        let request = self.http_client.request(method, format!("{}/{path}", self.fixture.url)).json(&body);
        let start = Instant::now();
        let response = request.bearer_auth(&self.fixture.tokens[0]).send().await?.error_for_status()?.bytes().await?;
        self.samples.entry(operation).or_default().push(start.elapsed());
        Ok(serde_json::from_slice(&response)?)
    }

    async fn run_native_round(&mut self, round: u32, order: MessageId) -> Result<()> {
        let (path, body) = ("v1/rooms/room-0/messages", build_body(round as usize));
        let id = self.time_request("HTTP send", Method::POST, path, json!({"body": body})).await?["message_id"].clone();
        let message_path = format!("{path}/{}", id.as_str().context("message_id is absent")?);
        self.time_request("HTTP reply", Method::POST, path, json!({"body": body, "reply_to": id})).await?;
        self.time_request("HTTP correct", Method::POST, &format!("{message_path}/corrections"), json!({"body": body}))
            .await?;
        let message = self.time_request("HTTP read corrected", Method::GET, &message_path, json!({})).await?;
        ensure!(message["corrections"][0]["body"] == body, "{message} lacks its correction");
        self.time_request("HTTP acknowledge", Method::POST, &format!("{message_path}/acknowledgements"), json!({}))
            .await?;
        self.time_request("HTTP withdraw", Method::POST, &format!("{message_path}/withdrawal"), json!({})).await?;
        let page =
            self.time_request("HTTP page", Method::GET, &format!("{path}?before=end&limit=50"), json!({})).await?;
        ensure!(page["messages"][47]["withdrawn"] == true, "{} is not withdrawn", page["messages"][47]);

        let path = format!("v1/rooms/room-{ORDER_ROOM}/messages");
        let report = self
            .time_request("HTTP list 200", Method::GET, &format!("{path}/{order}/acknowledgements"), json!({}))
            .await?;
        ensure!(report["acknowledged"].as_array().map(Vec::len) == Some(CAMP_COUNT.into()), "{report} is incomplete");
        let page = self
            .time_request("HTTP page of orders", Method::GET, &format!("{path}?before=end&limit=50"), json!({}))
            .await?;
        ensure!(
            page["messages"][49]["acknowledgements"]["server_count"] == CAMP_COUNT,
            "the page of orders is incomplete"
        );
        self.time_request("HTTP room list", Method::GET, "v1/rooms", json!({})).await.map(drop)
    }

    async fn run_matrix_round(&mut self, round: u32) -> Result<()> {
        let (path, body) = ("_matrix/client/v3/rooms/!1:thicket", build_body(round as usize));
        let text = json!({"msgtype": "m.text", "body": body});
        let sent = self
            .time_request("Matrix send", Method::PUT, &format!("{path}/send/m.room.message/{round}"), text.clone())
            .await?;
        let id = sent["event_id"].as_str().context("event_id is absent")?;
        for (index, (operation, action, relation)) in [
            ("Matrix reply", "send/m.room.message", json!({"m.in_reply_to": {"event_id": id}})),
            ("Matrix edit", "send/m.room.message", json!({"rel_type": "m.replace", "event_id": id})),
            ("Matrix react", "send/m.reaction", json!({"rel_type": "m.annotation", "event_id": id, "key": "✅"})),
            ("Matrix redact", &format!("redact/{id}"), Value::Null),
        ]
        .into_iter()
        .enumerate()
        {
            let content = json!({"msgtype": "m.text", "body": body, "m.new_content": text, "m.relates_to": relation});
            self.time_request(operation, Method::PUT, &format!("{path}/{action}/{round}-{index}"), content).await?;
        }
        let path = format!("_matrix/client/v3/rooms/!{:x}:thicket/messages?dir=b&limit=50", ORDER_ROOM + 1);
        let page = self.time_request("Matrix page of orders", Method::GET, &path, json!({})).await?;
        ensure!(page["chunk"][0]["type"] == "m.reaction", "the page of orders starts with {}", page["chunk"][0]);
        self.time_request("Matrix initial sync", Method::GET, "_matrix/client/v3/sync", json!({})).await.map(drop)
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { message_count, order_count, round_count, bench } = Arguments::parse();
    if !bench {
        // `cargo test --all-targets` also runs this target.
        return Ok(());
    }
    let bodies = Vec::from_iter((0..100).map(build_body));
    let fixture = Fixture::start_with_rows(1, message_count as usize, &bodies, true, |storage| {
        write_orders(storage, order_count)
    })?;
    let http_client = reqwest::Client::builder().no_proxy().build()?;
    let (mut client, start) = (Client { fixture, http_client, samples: BTreeMap::new() }, Instant::now());
    while let Err(error) = client.time_request("start", Method::GET, "v1/me", json!({})).await {
        ensure!(start.elapsed() < START_TIMEOUT, "the server did not start: {error}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    client.samples.clear();
    for round in 0..round_count {
        client.run_native_round(round, get_order_id(round * 7919 % order_count)).await?;
        client.run_matrix_round(round).await?;
    }
    for (operation, samples) in &mut client.samples {
        samples.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| samples[(samples.len() * percent).div_ceil(100) - 1]);
        println!("{operation:22} p50 {p50:>8.1?}  p99 {p99:>8.1?}");
    }
    Ok(())
}
