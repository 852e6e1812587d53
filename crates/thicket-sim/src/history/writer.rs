//! Serializes records as JSON Lines.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::Path;

use super::{FrameEvent, FrameRecord, HistoryEvent, HistoryRecord};
use crate::input::FileError;
use crate::scenario::{Medium, Scenario};

/// Writes either `history.jsonl` or `frames.jsonl`. Call [`RecordWriter::finish`] to detect a failed final write.
///
/// A run has millions of records, so names are JSON-encoded once and lines are assembled from byte strings.
pub struct RecordWriter<Output: Write = BufWriter<File>> {
    output: Output,
    line: Line,
    node_names: Vec<String>,
    link_names: Vec<String>,
    net_names: Vec<String>,
    /// By net.
    mode_names: Vec<Vec<String>>,
    room_names: Vec<String>,
}

impl RecordWriter {
    pub fn create(path: &Path, scenario: &Scenario) -> Result<Self, FileError> {
        let file = File::create(path).map_err(|cause| FileError::from_io(path, cause))?;
        Ok(Self::new(BufWriter::with_capacity(1 << 18, file), scenario))
    }
}

impl<Output: Write> RecordWriter<Output> {
    pub fn new(output: Output, scenario: &Scenario) -> Self {
        let encode_name = |name: &str| serde_json::Value::from(name).to_string();
        Self {
            output,
            line: Line::default(),
            node_names: scenario.nodes.iter().map(|node| encode_name(&node.name)).collect(),
            link_names: scenario.links.iter().map(|link| encode_name(&link.name)).collect(),
            net_names: scenario.nets.iter().map(|net| encode_name(&net.name)).collect(),
            mode_names: (scenario.nets.iter())
                .map(|net| net.modes.iter().map(|mode| encode_name(&mode.name)).collect())
                .collect(),
            room_names: scenario.rooms.iter().map(|room| encode_name(&room.name)).collect(),
        }
    }

    pub fn write_history(&mut self, record: &HistoryRecord) -> io::Result<()> {
        let (event_name, node) = match record.event {
            HistoryEvent::Ack { node, .. } => ("ack", Some(node)),
            HistoryEvent::Busy { node, .. } => ("busy", Some(node)),
            HistoryEvent::Error { node, .. } => ("error", Some(node)),
            HistoryEvent::Deliver(delivery) => ("deliver", Some(delivery.node)),
            HistoryEvent::Held { node, .. } => ("held", Some(node)),
            HistoryEvent::Shedding { node, .. } => ("shedding", Some(node)),
            HistoryEvent::HintDropped { node, .. } => ("hint_dropped", Some(node)),
            HistoryEvent::HintShown { node, .. } => ("hint_shown", Some(node)),
            HistoryEvent::Fault { node, .. } => ("fault", node),
        };
        let line = &mut self.line;
        line.start_record(record.time_us, event_name);
        if let Some(node) = node {
            line.add_json("node", &self.node_names[node]);
        }
        match record.event {
            HistoryEvent::Ack { line: line_index, message_id, .. } => {
                line.add_integer("line", line_index);
                line.add_value("message_id", message_id)?;
            }
            HistoryEvent::Busy { line: line_index, .. } | HistoryEvent::Error { line: line_index, .. } => {
                line.add_integer("line", line_index);
            }
            HistoryEvent::Deliver(delivery) => {
                line.add_value("message_id", delivery.message_id)?;
                line.add_json("origin", &self.node_names[delivery.origin]);
                line.add_json("room", &self.room_names[delivery.room]);
                line.add_value("user", delivery.user)?;
                line.add_integer("body_crc32", delivery.body_crc32);
                if delivery.history {
                    line.add_value("history", true)?;
                }
                if delivery.recovered {
                    line.add_value("recovered", true)?;
                }
            }
            HistoryEvent::Held { message_id, .. } => line.add_value("message_id", message_id)?,
            HistoryEvent::Shedding { active, .. } => line.add_value("active", active)?,
            HistoryEvent::HintDropped { count, .. } | HistoryEvent::HintShown { count, .. } => {
                line.add_integer("count", count);
            }
            HistoryEvent::Fault { index, .. } => line.add_integer("index", index),
        }
        self.output.write_all(line.end_record())
    }

    pub fn write_frame(&mut self, record: &FrameRecord) -> io::Result<()> {
        let line = &mut self.line;
        let add_net = |line: &mut Line, net: usize, mode: usize| {
            line.add_json("net", &self.net_names[net]);
            self.mode_names[net].get(mode).into_iter().for_each(|name| line.add_json("mode", name));
        };
        match record.event {
            FrameEvent::Offer { medium, from, bytes, mode, unasked } => {
                line.start_record(record.time_us, "offer");
                match medium {
                    Medium::Link(link) => line.add_json("link", &self.link_names[link]),
                    Medium::Net(net) => add_net(line, net, mode),
                }
                line.add_json("from", &self.node_names[from]);
                line.add_integer("bytes", bytes);
                if !unasked.is_empty() {
                    line.add_value("unasked", unasked)?;
                }
            }
            FrameEvent::Transmit { net, from, bytes, mode, offered_us, end_us } => {
                line.start_record(record.time_us, "transmit");
                add_net(line, net, mode);
                line.add_json("from", &self.node_names[from]);
                line.add_integer("bytes", bytes);
                line.add_integer("offered_ms", offered_us / 1000);
                line.add_integer("end_ms", end_us / 1000);
            }
            FrameEvent::Arrive { link, to, messages, offered_us, is_late } => {
                line.start_record(record.time_us, "arrive");
                line.add_json("link", &self.link_names[link]);
                line.add_json("to", &self.node_names[to]);
                line.add_value("messages", messages)?;
                if let Some(offered_us) = offered_us {
                    line.add_integer("offered_ms", offered_us / 1000);
                }
                if is_late {
                    line.add_value("late", true)?;
                }
            }
        }
        self.output.write_all(line.end_record())
    }

    /// Flushes and returns the output.
    pub fn finish(mut self) -> io::Result<Output> {
        self.output.flush()?;
        Ok(self.output)
    }
}

/// A reusable buffer for one JSON object.
#[derive(Default)]
struct Line(Vec<u8>);

impl Line {
    fn append_parts<const COUNT: usize>(&mut self, parts: [&str; COUNT]) {
        for part in parts {
            self.0.extend_from_slice(part.as_bytes());
        }
    }

    fn start_record(&mut self, time_us: u64, event_name: &str) {
        self.0.clear();
        self.append_parts([
            "{\"t_ms\":",
            itoa::Buffer::new().format(time_us / 1000),
            ",\"event\":\"",
            event_name,
            "\"",
        ]);
    }

    fn add_json(&mut self, key: &str, json: &str) {
        self.append_parts([",\"", key, "\":", json]);
    }

    fn add_integer(&mut self, key: &str, value: impl itoa::Integer) {
        self.add_json(key, itoa::Buffer::new().format(value));
    }

    fn add_value(&mut self, key: &str, value: impl serde::Serialize) -> io::Result<()> {
        self.add_json(key, "");
        Ok(serde_json::to_writer(&mut self.0, &value)?)
    }

    fn end_record(&mut self) -> &[u8] {
        self.append_parts(["}\n"]);
        &self.0
    }
}
