//! The status report, with the core's indexes resolved to names.

mod alerts;

pub use alerts::Alert;
pub(crate) use alerts::AlertTracker;
use serde::{Deserialize, Serialize};
use thicket_core::dialing::CallStatus;
use thicket_core::{LinkId, LinkState, LinkStatus, NetStatus, ServerId, Status};

use crate::config::{BudgetConfig, LinkConfig, ModemConfig};
pub use crate::links::AdapterStatus;

/// The body of `GET /status`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatusReport {
    pub name: String,
    /// The release of Thicket.
    pub version: String,
    /// The time since the server started, which is the period of the counters in `node`.
    pub uptime_s: f64,
    /// The conditions that need an operator, gravest first.
    pub alerts: Vec<Alert>,
    /// The problem of each alert.
    pub warnings: Vec<String>,
    /// The name of each server in the roster, by server ID.
    pub server_names: Vec<String>,
    pub retired_servers: Vec<String>,
    /// The names of `node.urgent_only_rooms` and of `node.busiest_rooms`.
    #[serde(default)]
    pub urgent_only_rooms: Vec<String>,
    #[serde(default)]
    pub busiest_rooms: Vec<String>,
    /// The enabled links, in the order of `node.links`, which is empty while storage fails.
    pub links: Vec<LinkConfig>,
    /// For each of `links`, unless it has no `dial`.
    #[serde(default)]
    pub calls: Vec<Option<CallStatus>>,
    pub modems: Vec<ModemConfig>,
    /// In the order of `node.nets`.
    pub net_names: Vec<String>,
    /// Whether the nets share one radio, so that only one is heard at a time.
    #[serde(default)]
    pub is_mobile: bool,
    #[serde(default)]
    pub radio: RadioStatus,
    pub adapters: Vec<AdapterStatus>,
    /// The size of the database without its free pages; `None` if it cannot be read.
    pub database_bytes: Option<u64>,
    /// Received messages that differed from the stored one with the same ID.
    #[serde(default)]
    pub conflicting_messages: u64,
    /// The files of this server's users that are not known to be at two reachable servers; `None` if that cannot be read.
    #[serde(default)]
    pub unfetched_file_count: Option<u32>,
    pub node: Status,
}

impl StatusReport {
    pub fn list_links(&self) -> impl Iterator<Item = (&LinkConfig, &LinkStatus)> {
        self.links.iter().zip(&self.node.links)
    }

    pub fn list_nets(&self) -> impl Iterator<Item = (&String, &NetStatus)> {
        self.net_names.iter().zip(&self.node.nets)
    }

    pub(crate) fn get_server_name(&self, server: ServerId) -> &str {
        self.server_names.get(usize::from(server.0)).map_or("unknown", String::as_str)
    }

    pub(crate) fn get_link_name(&self, link: LinkId) -> &str {
        self.links.get(link.0).map_or("unknown", |link| &link.name)
    }
}

pub(crate) fn describe_link_state(state: &LinkState) -> String {
    match state {
        LinkState::Standby => "standby".to_owned(),
        LinkState::Connecting => "connecting".to_owned(),
        LinkState::Up => "up".to_owned(),
        LinkState::Unresponsive => "unresponsive".to_owned(),
        LinkState::Incompatible(cause) => format!("incompatible: {cause}"),
    }
}

/// Returns the lower of the line rate `bps` and the mean rate that `budget` allows.
pub(crate) fn compute_allowed_bps(bps: u32, budget: Option<BudgetConfig>) -> f64 {
    budget.map_or(f64::INFINITY, |budget| budget.bytes as f64 * 8.0 / budget.window_s).min(bps.into())
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct RadioStatus {
    /// Whether the server has a net, a KISS link or a half-duplex link. A pause silences those.
    pub has_radio: bool,
    /// The rest of the pause, or 0.
    pub pause_s: u32,
    /// The links and nets that are in their quiet hours.
    pub quiet_names: Vec<String>,
}

pub(crate) fn format_seconds(seconds: f64) -> String {
    match seconds {
        ..120.0 => format!("{seconds:.1} s"),
        ..7200.0 => format!("{:.0} min", seconds / 60.0),
        ..172_800.0 => format!("{:.1} h", seconds / 3600.0),
        _ => format!("{:.1} days", seconds / 86_400.0),
    }
}
