//! Signed updates of links and nets. Each carries a whole entry without device addresses, and the highest version wins.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use super::Roster;
use super::conflicts::REBUILD_ADVICE;
use crate::config::{BudgetConfig, DialConfig, KissConfig, LinkConfig, NetConfig, SbdConfig, is_default};

/// Encoded as TOML, so that a later setting needs no new format.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectionUpdate {
    /// 0 for what a camp's first files have. Such an entry is only in the coordinator's roster.
    pub version: u16,
    pub entry: Connection,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Connection {
    /// The end of a link at `camp`.
    Link {
        camp: String,
        link: LinkConfig,
    },
    RemovedLink {
        camp: String,
        name: String,
    },
    Net(NetEntry),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetEntry {
    /// It has no budget and no adapter.
    pub net: NetConfig,
    /// Those of the net's stations that have left it. They keep their numbers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_stations: Vec<String>,
    /// By station, unless it has the default.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub radios: BTreeMap<String, Radio>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Radio {
    pub budget: Option<BudgetConfig>,
    pub callsign: Option<String>,
    /// The modem is not at its profile's default address, so the station needs a local setting.
    #[serde(skip_serializing_if = "is_default")]
    pub has_device: bool,
}

impl Radio {
    pub fn from_config(net: &NetConfig) -> Self {
        let kiss = net.kiss.clone().unwrap_or_default();
        let has_kiss_device = KissConfig { callsign: None, ..kiss.clone() } != KissConfig::default();
        let has_device = has_kiss_device || net.udp.is_some() || net.ardop.is_some();
        Self { budget: net.budget, callsign: kiss.callsign, has_device }
    }
}

impl NetEntry {
    pub fn has_member(&self, camp: &String) -> bool {
        self.net.list_stations().any(|station| station == camp) && !self.former_stations.contains(camp)
    }
}

impl Connection {
    /// Leaves out the device of `link`.
    pub fn from_link(camp: &str, link: &LinkConfig) -> Self {
        let remove_device = |kiss: KissConfig| KissConfig { tcp: None, serial: None, baud: None, port: 0, ..kiss };
        Self::Link {
            camp: camp.to_owned(),
            link: LinkConfig {
                kiss: link.kiss.clone().map(remove_device),
                sbd: link.sbd.as_ref().map(|sbd| SbdConfig { imei: sbd.imei, ..SbdConfig::default() }),
                dial: link
                    .dial
                    .clone()
                    .map(|dial| Box::new(DialConfig { tcp: None, serial: None, baud: None, ..*dial })),
                ..link.clone()
            },
        }
    }

    /// The same for all versions of an entry, and different from that of any other.
    pub fn get_label(&self) -> String {
        match self {
            // A camp's name has no slash.
            Self::Link { camp, link: LinkConfig { name, .. } } | Self::RemovedLink { camp, name } => {
                format!("link {camp}/{name}")
            }
            Self::Net(entry) => format!("net {}", entry.net.name),
        }
    }

    pub fn list_camps(&self) -> Vec<&String> {
        match self {
            Self::Link { camp, .. } | Self::RemovedLink { camp, .. } => vec![camp],
            Self::Net(entry) => entry.net.list_stations().collect(),
        }
    }
}

impl fmt::Display for ConnectionUpdate {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let suffix = if matches!(self.entry, Connection::RemovedLink { .. }) { " (removed)" } else { "" };
        write!(formatter, "{} version {}{suffix}", self.entry.get_label(), self.version)
    }
}

impl ConnectionUpdate {
    pub(super) fn encode_body(&self) -> Vec<u8> {
        toml::to_string(self).expect("TOML holds every setting").into_bytes()
    }

    pub(super) fn parse_body(body: &[u8]) -> Result<Self> {
        Ok(toml::from_str(str::from_utf8(body)?)?)
    }
}

impl Roster {
    pub(super) fn apply_connection_update(&mut self, update: ConnectionUpdate) {
        let get_rank = |update: &ConnectionUpdate| (update.version, update.encode_body());
        let label = update.entry.get_label();
        if self.connections.get(&label).is_none_or(|current| get_rank(current) < get_rank(&update)) {
            self.connections.insert(label, update);
        }
    }

    /// Fails if `update`, which this roster has not applied, was signed without knowledge of one that it has.
    pub(super) fn check_connection_conflicts(&self, update: &ConnectionUpdate) -> Result<()> {
        match self.connections.get(&update.entry.get_label()) {
            Some(current) if current.version >= update.version && current != update => bail!(
                "{update} conflicts with the roster: this server already has {current}. It was signed from an outdated \
                 directory; {REBUILD_ADVICE}"
            ),
            _ => Ok(()),
        }
    }
}
