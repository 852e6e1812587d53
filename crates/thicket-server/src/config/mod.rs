//! One server's configuration file. `docs/manual/configuration.md` describes every field.

pub(crate) mod certificate;
mod client;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::Result;
pub use client::*;
use serde::{Deserialize, Serialize};
pub use thicket_config::*;

use crate::files::{read_toml, write_toml};

pub const DEFAULT_HTTP_PORT: u16 = 8008;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    /// This server's name in the roster.
    pub name: String,
    #[serde(default = "get_default_key_file")]
    pub key_file: PathBuf,
    /// The key before a re-keying, which reaches the neighbours that do not have the roster update yet.
    pub previous_key_file: Option<PathBuf>,
    #[serde(default = "get_default_roster_file")]
    pub roster_file: PathBuf,
    /// The devices and unlisted links that `thicket link` has set at this camp. It need not exist.
    #[serde(default = "get_default_local_file", skip_serializing_if = "is_default_local_file")]
    pub local_file: PathBuf,
    #[serde(default = "get_default_data_directory")]
    pub data_directory: PathBuf,
    /// Uses SQLite's own write-ahead log, so that other SQLite programs can read the database while the server runs. It
    /// is off because that log writes several times as much to the disk. See `journal/disk-writes.md`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub standard_log: bool,
    /// The camps whose messages this server fetches too, in order to pass them on when it meets them or in bundles.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub courier_for: Vec<String>,
    /// The address of the client APIs and the web page. Port 0 selects a free port.
    #[serde(default = "get_default_listen")]
    pub listen: SocketAddr,
    /// The server has one radio, which is tuned to one of its nets at a time.
    #[serde(default, skip_serializing_if = "is_default")]
    pub mobile: bool,
    /// Accepts a link from any camp of the roster.
    pub unlisted_links: Option<UnlistedLinksConfig>,
    /// By label, the version of each link and net that this file reflects, unless that is 0. Only later updates apply.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub versions: BTreeMap<String, u16>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub client: ClientConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub operator: OperatorConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub retention: RetentionConfig,
    #[serde(default, skip_serializing_if = "is_default")]
    pub text: TextConfig,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub modems: Vec<ModemConfig>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub links: Vec<LinkConfig>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub nets: Vec<NetConfig>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub testing: TestingConfig,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnlistedLinksConfig {
    pub bind: SocketAddr,
    /// The name of an entry of `modems`, whose rate and budget all unlisted links then share.
    pub modem: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TextConfig {
    /// The model file that codes this server's messages, instead of the built-in model.
    pub model: Option<PathBuf>,
    /// Model files that are used only to decode: those of other servers and of older messages.
    pub additional_models: Vec<PathBuf>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OperatorConfig {
    /// The address of the status page, the metrics and the health check. Port 0 selects a free port.
    pub listen: SocketAddr,
    /// Permits an address other than loopback, although the listener has no authentication.
    pub allow_remote: bool,
}

impl Default for OperatorConfig {
    fn default() -> Self {
        Self { listen: (Ipv4Addr::LOCALHOST, 0).into(), allow_remote: false }
    }
}

/// Ages are measured in the server's running time, so a wrong wall clock cannot delete anything early.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct RetentionConfig {
    /// Older text is deleted.
    pub days: f64,
    /// While the database is larger, the oldest text is deleted down to `min_days`, and then a warning is raised.
    pub max_bytes: Option<u64>,
    /// Younger text is never deleted. The default is `days`.
    pub min_days: Option<f64>,
}

impl Default for RetentionConfig {
    fn default() -> Self {
        Self { days: 90.0, max_bytes: None, min_days: None }
    }
}

impl ServerConfig {
    /// Returns a configuration without links and with every default.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            key_file: get_default_key_file(),
            previous_key_file: None,
            roster_file: get_default_roster_file(),
            local_file: get_default_local_file(),
            mobile: false,
            unlisted_links: None,
            versions: BTreeMap::new(),
            data_directory: get_default_data_directory(),
            standard_log: false,
            courier_for: Vec::new(),
            listen: get_default_listen(),
            client: ClientConfig::default(),
            operator: OperatorConfig::default(),
            retention: RetentionConfig::default(),
            text: TextConfig::default(),
            modems: Vec::new(),
            links: Vec::new(),
            nets: Vec::new(),
            testing: TestingConfig::default(),
        }
    }

    /// Parses the file at `path`. Relative paths in it are relative to its directory.
    pub fn load(path: &Path) -> Result<Self> {
        let mut config: Self = read_toml(path)?;
        config.resolve_paths(path.parent().unwrap_or(Path::new("")));
        Ok(config)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        write_toml(path, self)
    }

    /// Prefixes every relative path with `base_directory`.
    pub fn resolve_paths(&mut self, base_directory: &Path) {
        [&mut self.key_file, &mut self.roster_file, &mut self.local_file, &mut self.data_directory]
            .into_iter()
            .chain(&mut self.previous_key_file)
            .chain(&mut self.text.model)
            .chain(&mut self.text.additional_models)
            .chain(self.links.iter_mut().filter_map(LinkConfig::get_serial_path_mut))
            .chain(self.nets.iter_mut().filter_map(|net| net.kiss.as_mut()?.serial.as_mut()))
            .chain(&mut self.testing.trace_file)
            .chain(&mut self.testing.fault_file)
            .for_each(|path| *path = base_directory.join(&path));
        self.client.resolve_paths(base_directory);
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TestingConfig {
    /// The protocol's clock runs this many times faster than real time, and so do its links' rates.
    pub time_scale: f64,
    /// Trace records are appended to this file as JSON lines.
    pub trace_file: Option<PathBuf>,
    /// Injected faults are read from this file before each batch of inputs. An absent file means no fault.
    pub fault_file: Option<PathBuf>,
}

impl Default for TestingConfig {
    fn default() -> Self {
        Self { time_scale: 1.0, trace_file: None, fault_file: None }
    }
}

fn get_default_key_file() -> PathBuf {
    "server.key".into()
}

fn get_default_roster_file() -> PathBuf {
    "roster.toml".into()
}

fn get_default_local_file() -> PathBuf {
    "local.toml".into()
}

fn is_default_local_file(path: &PathBuf) -> bool {
    *path == get_default_local_file()
}

fn get_default_data_directory() -> PathBuf {
    "data".into()
}

fn get_default_listen() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, DEFAULT_HTTP_PORT).into()
}
