//! The `[testing]` section: accelerated time, a trace and fault injection. None of it belongs in a deployment.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::UNIX_EPOCH;

use serde::{Deserialize, Serialize};
use thicket_core::{Config, Event, MessageKind};

use crate::config::ServerConfig;
use crate::loaded_config::{LoadedFiles, ResolvedConfig};

/// Returns the configuration that a server would give its node, for a test that drives the node itself.
pub fn load_node_config(config: ServerConfig) -> anyhow::Result<Config> {
    let files = LoadedFiles::load(config)?;
    Ok(ResolvedConfig::new(&files, &files.read_effective_roster()?)?.core)
}

/// The JSON content of `testing.fault_file`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct InjectedFaults {
    /// Every database write fails.
    pub disk_full: bool,
    /// Added to the wall clock.
    pub clock_offset_s: f64,
}

impl InjectedFaults {
    /// Replaces the file atomically, so that the server never reads part of it.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let temporary_path = path.with_added_extension("new");
        fs::write(&temporary_path, serde_json::to_vec(self)?)?;
        fs::rename(temporary_path, path)
    }

    pub(crate) fn load(path: &Path) -> io::Result<Self> {
        match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Self::default()),
            result => Ok(serde_json::from_slice(&result?)?),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TraceRecord {
    /// The host's wall clock, neither scaled nor offset.
    pub unix_time_us: u64,
    #[serde(flatten)]
    pub event: TraceEvent,
}

/// Only text messages are traced. Message IDs are in their text form.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum TraceEvent {
    /// A datagram arrived on the link with this name. Written before the commit; all other events, after it.
    Arrive {
        link: String,
        messages: Vec<String>,
        /// See [`get_fingerprint`].
        fingerprint: u32,
        is_accepted: bool,
        /// The frame was dropped because it had been declared lost.
        is_late: bool,
    },
    /// A datagram was accepted on the net with this name.
    NetArrive {
        net: String,
        messages: Vec<String>,
        fingerprint: u32,
    },
    /// The datagram that is about to be offered to a net starts these messages, without a request for them.
    Unasked {
        messages: Vec<String>,
        fingerprint: u32,
    },
    Held {
        message_id: String,
    },
    Shedding {
        active: bool,
    },
    HintDropped {
        count: u32,
    },
    HintShown,
}

/// Returns the end of the authentication tag of `datagram`, by which its arrival is matched with its offer.
pub fn get_fingerprint(datagram: &[u8]) -> u32 {
    datagram.last_chunk().map_or(0, |&bytes| u32::from_be_bytes(bytes))
}

impl TraceEvent {
    pub(crate) fn from_event(event: &Event) -> Option<Self> {
        match event {
            Event::Held(message) if message.kind == MessageKind::Text => {
                Some(Self::Held { message_id: message.id.to_string() })
            }
            Event::Shedding(active) => Some(Self::Shedding { active: *active }),
            Event::HintsDropped(count) => Some(Self::HintDropped { count: *count }),
            Event::Hint(_) => Some(Self::HintShown),
            _ => None,
        }
    }
}

/// Writes each record with one unbuffered system call, so that SIGKILL cannot discard a written record.
pub(crate) struct TraceWriter(File);

impl TraceWriter {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().append(true).create(true).open(path).map(Self)
    }

    pub fn write_event(&mut self, event: TraceEvent) {
        let record = TraceRecord { unix_time_us: UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64, event };
        let mut line = serde_json::to_vec(&record).expect("a trace record has only string keys");
        line.push(b'\n');
        if let Err(error) = self.0.write_all(&line) {
            tracing::error!(%error, "cannot write to testing.trace_file");
        }
    }
}
