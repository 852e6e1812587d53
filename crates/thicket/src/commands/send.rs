//! `thicket send`: posts one message.

use std::io::Read;

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use thicket_codec::MAX_TEXT_BYTES;
use ureq::Body;
use ureq::http::StatusCode;

use super::api_client::{ApiArguments, format_field};
use crate::output::print_line;

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    api: ApiArguments,
    /// The room's name or identifier
    room: String,
    /// The text [default: standard input]
    body: Option<String>,
    /// Send ahead of normal messages
    #[arg(long)]
    urgent: bool,
    /// Answer the message with this ID
    #[arg(long, value_name = "ID")]
    reply_to: Option<String>,
    /// Replace the text of your message with this ID. The correction has that message's priority
    #[arg(long, value_name = "ID", conflicts_with_all = ["urgent", "reply_to"])]
    correct: Option<String>,
    /// Makes it safe to repeat the command: the same key gives the same message
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let Self { api, room, body, urgent, reply_to, correct, idempotency_key } = self;
        let path =
            [&["rooms", &room, "messages"][..], &correct.as_deref().map_or(Vec::new(), |id| vec![id, "corrections"])]
                .concat();
        let body = body.map_or_else(read_standard_input, Ok)?;
        let message = match correct {
            Some(_) => json!({"body": body}),
            None => json!({"body": body, "priority": if urgent { "urgent" } else { "normal" }, "reply_to": reply_to}),
        };
        let agent = api.create_agent()?;
        let response = loop {
            let mut request = api.authorize_request(agent.post(api.build_url(&path))).content_type("application/json");
            if let Some(key) = &idempotency_key {
                request = request.header("Idempotency-Key", key);
            }
            match request.send(message.to_string()) {
                // The server makes each such request wait, and stops giving this reason within minutes.
                Ok(mut response) if response.status() == StatusCode::SERVICE_UNAVAILABLE => {
                    let text = response.body_mut().read_to_string()?;
                    if text.parse::<Value>().unwrap_or_default()["reason"] != "recovering" {
                        break Ok(response.map(|_| Body::builder().data(text)));
                    }
                    eprintln!("waiting: the server has lost its idempotency keys, and is fetching their messages");
                }
                result => break result,
            }
        };
        let reply = api.read_json(response)?;
        print_line!("{}", format_field(&reply, "message_id"))?;
        Ok(())
    }
}

fn read_standard_input() -> Result<String> {
    let mut bytes = Vec::new();
    std::io::stdin().take(MAX_TEXT_BYTES as u64 + 2).read_to_end(&mut bytes)?;
    bytes.pop_if(|byte| *byte == b'\n');
    ensure!(bytes.len() <= MAX_TEXT_BYTES, "standard input exceeds the limit of {MAX_TEXT_BYTES} bytes");
    String::from_utf8(bytes).context("standard input is not UTF-8")
}
