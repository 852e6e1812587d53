//! Follows a node's `testing.trace_file`, which has the events that no client can see.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use thicket_server::testing::{TraceEvent, TraceRecord};

use super::nets::NetEvent;
use super::record::{Event, Record};
use crate::emulator::ScenarioClock;
use thicket_sim::scenario::ScenarioNames;

pub(super) struct TraceReader {
    node: usize,
    reader: BufReader<File>,
    /// The start of a line that the node has not finished writing.
    line: Vec<u8>,
}

impl TraceReader {
    /// Creates an empty file at `path`, to which every process of `node` appends.
    pub fn create(path: &Path, node: usize) -> Result<Self> {
        let file = File::options().read(true).write(true).create(true).truncate(true).open(path);
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self { node, reader: BufReader::new(file), line: Vec::new() })
    }

    /// Returns `None` at the current end of the file.
    pub fn read_record(&mut self, names: &ScenarioNames, clock: &ScenarioClock) -> Result<Option<Record>> {
        self.reader.read_until(b'\n', &mut self.line)?;
        if !self.line.ends_with(b"\n") {
            return Ok(None);
        }
        let record: TraceRecord =
            serde_json::from_slice(&self.line).context("a line is invalid, as after a write to a full disk")?;
        self.line.clear();
        let node = self.node;
        let event = match record.event {
            TraceEvent::Arrive { link, messages, fingerprint, is_accepted, is_late } => {
                let link = names.links.resolve_name("link", &link).map_err(anyhow::Error::msg)?;
                Event::Arrive { link, to: node, messages, fingerprint, is_accepted, is_late }
            }
            TraceEvent::NetArrive { net, messages, fingerprint } => {
                let net = names.nets.resolve_name("net", &net).map_err(anyhow::Error::msg)?;
                Event::Net(NetEvent::Arrive { net, to: node, messages, fingerprint })
            }
            TraceEvent::Unasked { messages, fingerprint } => {
                Event::Net(NetEvent::Unasked { from: node, messages, fingerprint })
            }
            TraceEvent::Held { message_id } => Event::Held { node, message_id },
            TraceEvent::Shedding { active } => Event::Shedding { node, active },
            TraceEvent::HintDropped { count } => Event::HintDropped { node, count: count.into() },
            TraceEvent::HintShown => Event::HintShown { node },
        };
        let time_us = clock.convert_wall_time(UNIX_EPOCH + Duration::from_micros(record.unix_time_us));
        Ok(Some(Record { time_us, event }))
    }

    /// SIGKILL can interrupt a write at a page boundary. Call this after reading the last record of a killed process.
    pub fn discard_partial_line(&mut self) {
        self.line.clear();
    }
}
