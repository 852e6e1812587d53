//! `thicket tail`: prints messages as they are shown.

use std::collections::HashSet;
use std::io::{BufRead, BufReader};
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use sse_core::{SseDecoder, SseEvent};
use ureq::Agent;

use super::api_client::{ApiArguments, format_field};
use super::message_lines::MessageFormatter;
use crate::output::{format_time, print_line};

const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Command {
    #[command(flatten)]
    api: ApiArguments,
    /// The room's name or identifier [default: new messages of all joined rooms]
    room: Option<String>,
    /// How many of the room's earlier messages to print first
    #[arg(short = 'n', long = "lines", value_name = "N", default_value_t = 10, requires = "room",
        value_parser = clap::value_parser!(u16).range(1..=1000))]
    line_count: u16,
    /// Exit after the earlier messages
    #[arg(long, requires = "room")]
    no_follow: bool,
    /// Print each message or gap as a line of JSON, and any other event as {"TYPE": DATA}
    #[arg(long)]
    json: bool,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let mut tail = Tail {
            agent: self.api.create_agent()?,
            command: self,
            room_id: None,
            formatter: MessageFormatter::default(),
            cursor: None,
            previewed_ids: HashSet::new(),
            withdrawal_ids: HashSet::new(),
        };
        tail.print_messages()
    }
}

struct Tail {
    command: Command,
    agent: Agent,
    room_id: Option<Value>,
    formatter: MessageFormatter,
    cursor: Option<String>,
    /// The messages of which a preview was printed, and which have not been shown since.
    previewed_ids: HashSet<String>,
    withdrawal_ids: HashSet<String>,
}

impl Tail {
    fn fetch_json(&self, segments: &[&str], query: &[(&str, &str)]) -> Result<Value> {
        self.command.api.fetch_json(&self.agent, segments, query.iter().map(|&(name, value)| (name, value.to_owned())))
    }

    fn print_messages(&mut self) -> Result<()> {
        if let Some(room) = &self.command.room {
            self.room_id = Some(self.fetch_json(&["rooms", room], &[])?["room"].clone());
            let (mut pages, mut remaining_count) = (Vec::<Value>::new(), usize::from(self.command.line_count));
            // A page of long messages ends before its limit.
            while remaining_count > 0 && pages.last().is_none_or(|page| page["has_more"] == true) {
                let before = pages.last().map_or("end".to_owned(), |page| format_field(page, "previous"));
                let query = [("before", &*before), ("limit", &remaining_count.to_string())];
                let page = self.fetch_json(&["rooms", room, "messages"], &query)?;
                remaining_count = remaining_count.saturating_sub(page["messages"].as_array().map_or(0, Vec::len));
                pages.push(page);
            }
            for field in ["gaps", "disk_losses", "messages"] {
                let mut entries = pages.iter().rev().filter_map(|page| page[field].as_array()).flatten();
                entries.try_for_each(|entry| self.print_entry(entry))?;
            }
            self.cursor = Some(format_field(&pages[0], "next"));
        }
        if self.command.no_follow { self.print_previews() } else { self.follow_stream() }
    }

    /// Prints the previews from before the cursor, which the stream does not repeat.
    fn print_previews(&mut self) -> Result<()> {
        // The list is unavailable while the server's storage fails, and the history is still readable then.
        let (Ok(list), identity) = (self.fetch_json(&["held"], &[]), self.fetch_json(&["me"], &[]).unwrap_or_default())
        else {
            return Ok(());
        };
        let is_own = |message: &Value| message["user"] == identity["user"] && message["origin"] == identity["server"];
        let held = list["held"].as_array().into_iter().flatten();
        held.filter(|message| message["priority"] == "urgent" || is_own(message))
            .try_for_each(|message| self.print_entry(message))
    }

    /// Reconnects after each request timeout too, which also detects a connection that died silently.
    fn follow_stream(&mut self) -> Result<()> {
        let (mut is_connected, mut is_first_connection) = (true, true);
        loop {
            let api = &self.command.api;
            let request = api.authorize_request(self.agent.get(api.build_url(&["events"])));
            let response = request.query_pairs(self.cursor.as_deref().map(|cursor| ("after", cursor))).call();
            // A proxy answers for a server that is restarting.
            let temporary_error = match &response {
                Ok(response) => Some(response.status())
                    .filter(|status| (502..=504).contains(&status.as_u16()))
                    .map(|status| status.to_string()),
                Err(error) => Some(error.to_string()),
            };
            let was_connected = std::mem::replace(&mut is_connected, temporary_error.is_none());
            if let (Some(error), Some(_)) = (&temporary_error, &self.cursor) {
                if was_connected {
                    eprintln!("reconnecting: {error}");
                }
                std::thread::sleep(RECONNECT_INTERVAL);
                continue;
            }
            let (mut reader, mut decoder) =
                (BufReader::new(api.check_response(response)?.into_reader()), SseDecoder::new());
            while let Ok(mut chunk @ [_, ..]) = reader.fill_buf() {
                let byte_count = chunk.len();
                while let Some(event) = decoder.next(&mut chunk) {
                    let SseEvent::Message(event) = event? else { continue };
                    match &*event.event {
                        "ready" if std::mem::take(&mut is_first_connection) => self.print_previews()?,
                        "gap" | "disk_loss" if self.is_gap_of_other_room(&event.data.parse()?) => {}
                        "message" | "preview" | "gap" | "disk_loss" => self.print_entry(&event.data.parse()?)?,
                        name @ ("withdrawal" | "acknowledgements") => {
                            self.print_relation(name, &event.data.parse()?)?
                        }
                        _ => {}
                    }
                    self.cursor = event.last_event_id.map(|id| id.to_string());
                }
                reader.consume(byte_count);
            }
        }
    }

    /// A gap has no room, and the stream has those of all joined rooms. The page after the cursor has those of one.
    fn is_gap_of_other_room(&self, gap: &Value) -> bool {
        let (Some(room), Some(cursor)) = (&self.command.room, &self.cursor) else { return false };
        let query = [("after", cursor.split_once('-').map_or(&**cursor, |(cursor, _)| cursor)), ("limit", "1")];
        self.fetch_json(&["rooms", room, "messages"], &query).is_ok_and(|page| {
            let mut gaps = ["gaps", "disk_losses"].into_iter().filter_map(|field| page[field].as_array()).flatten();
            gaps.all(|other| other["first_message_id"] != gap["first_message_id"])
        })
    }

    /// `name` is the type of the event whose data is `entry`.
    fn print_relation(&mut self, name: &str, entry: &Value) -> Result<()> {
        // A withdrawal that was held comes twice.
        let is_repeated = name == "withdrawal" && !self.withdrawal_ids.insert(format_field(entry, "message_id"));
        let line = match name {
            _ if is_repeated || self.room_id.as_ref().is_some_and(|selected| *selected != entry["room"]) => {
                return Ok(());
            }
            _ if self.command.json => json!({name: entry}).to_string(),
            "withdrawal" => self.formatter.format_withdrawal(&self.command.api, &self.agent, entry),
            _ => self.formatter.format_acknowledgements(&self.command.api, &self.agent, entry),
        };
        print_line!("{line}")
    }

    /// `entry` is a message, a preview or a gap.
    fn print_entry(&mut self, entry: &Value) -> Result<()> {
        let (origin, message_id) = (format_field(entry, "origin"), format_field(entry, "message_id"));
        let is_preview = entry["shown_at_ms"].is_null();
        if is_preview && !self.previewed_ids.insert(message_id.clone()) {
            return Ok(());
        }
        let was_previewed = !is_preview && self.previewed_ids.remove(&message_id);
        let format_shown_time = || format_time(entry["shown_at_ms"].as_i64().unwrap_or(0));
        let line = match entry.get("room") {
            Some(room_id) if self.room_id.as_ref().is_some_and(|selected| selected != room_id) => return Ok(()),
            // A script that reads `body` from each line would otherwise act on the message twice.
            _ if self.command.json && is_preview => json!({"preview": entry}).to_string(),
            _ if self.command.json => entry.to_string(),
            None if entry["message_count"] == 0 => {
                format!("{} -- {origin} lost its stored data; its unsent messages may be gone", format_shown_time())
            }
            None => format!("{} -- messages lost by {origin}: {}", format_shown_time(), entry["message_count"]),
            Some(_) => self.formatter.format_message(&self.command.api, &self.agent, entry, was_previewed),
        };
        print_line!("{line}")
    }
}
