//! What is wrong with a server, since when, and what its operator can do.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use thicket_core::{LinkState, LinkStatus, NetStatus};

use super::{StatusReport, format_seconds};
use crate::config::LinkConfig;

/// A link may take this long to connect after a start.
const CONNECT_TIMEOUT_S: f64 = 180.0;
/// A queue of this length means that the peer is behind.
const MAX_QUEUE_DELAY_S: f64 = 120.0;
/// A dialled link may wait this much longer for the calls of other stations.
const MAX_CALL_WAIT_S: f64 = 480.0;
const MAX_LISTED_SERVER_COUNT: usize = 10;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Alert {
    /// Stays the same while the condition lasts, although the figures in `problem` change.
    pub id: String,
    pub problem: String,
    pub duration_s: f64,
    pub action: String,
}

impl Alert {
    fn new(id: impl Into<String>, problem: String, action: &str) -> Self {
        Self { id: id.into(), problem, duration_s: 0.0, action: action.to_owned() }
    }

    pub(crate) fn format_heading(&self) -> String {
        format!("{} (for {})", self.problem, format_seconds(self.duration_s))
    }
}

/// Remembers when each condition began.
#[derive(Default)]
pub(crate) struct AlertTracker {
    /// The server's uptime at the start of each current alert, by its ID.
    starts_s: BTreeMap<String, f64>,
}

impl AlertTracker {
    /// Fills `report.alerts`, gravest first, and makes `report.warnings` the list of their problems.
    pub fn add_alerts(&mut self, mut report: StatusReport) -> StatusReport {
        let mut alerts = list_server_alerts(&report);
        alerts.extend(report.list_links().filter_map(|(config, status)| find_link_alert(&report, config, status)));
        alerts.extend(report.list_nets().filter_map(|(name, net)| find_net_alert(&report, name, net)));
        alerts.extend(report.warnings.iter().map(|warning| {
            let id = warning.replace(|character: char| character.is_ascii_digit(), "");
            Alert::new(id, warning.clone(), "See \"Failures\" in docs/manual/operations.md.")
        }));
        let previous_starts_s = std::mem::take(&mut self.starts_s);
        for alert in &mut alerts {
            let start_s = previous_starts_s.get(&alert.id).copied().unwrap_or(report.uptime_s - alert.duration_s);
            alert.duration_s = report.uptime_s - start_s;
            self.starts_s.insert(alert.id.clone(), start_s);
        }
        report.warnings = alerts.iter().map(|alert| alert.problem.clone()).collect();
        StatusReport { alerts, ..report }
    }
}

fn list_server_alerts(report: &StatusReport) -> Vec<Alert> {
    let node = &report.node;
    let storage = node.storage_error.as_ref().map(|cause| {
        let action = "If the disk is full, free some space; the server then resumes by itself.";
        Alert::new("storage", format!("sends fail until storage recovers: {cause}"), action)
    });
    let adapters = report.adapters.iter().filter_map(|adapter| {
        let problem = format!("{}: {}", adapter.name, adapter.error.as_ref()?);
        Some(Alert::new(
            &adapter.name,
            problem,
            "Check the modem's power and cable, and its address in the configuration.",
        ))
    });
    let lag = node.lag.map(|lag| {
        let (delay, count) = (format_seconds(lag.delay_s.into()), lag.message_count);
        let problem =
            format!("this camp is behind: messages arrive about {delay} late, and up to {count} wait at its neighbour");
        let mut action = "Its links are too slow for its rooms. Add a link or a faster one".to_owned();
        action += &match &report.busiest_rooms[..] {
            [] => ", or leave busy rooms.".to_owned(),
            rooms @ [busiest, ..] => format!(
                ", or follow only the urgent messages of its busiest rooms ({}), as in `thicket room follow {busiest:?} urgent`.",
                rooms.join(", ")
            ),
        };
        Alert::new("behind", problem, &action)
    });
    let overload = node.is_shedding.then(|| {
        let problem = "the links are overloaded, so sends may be refused".to_owned();
        Alert::new("overload", problem, "Ask staff to send less, and look for a link with a long queue delay.")
    });
    let pause = (report.radio.pause_s > 0).then(|| {
        let problem = format!("the radio is paused for another {}", format_seconds(report.radio.pause_s.into()));
        Alert::new("pause", problem, "Messages wait meanwhile. `thicket radio resume` ends the pause.")
    });
    storage
        .into_iter()
        .chain(pause)
        .chain(adapters)
        .chain(find_reachability_alert(report))
        .chain(lag)
        .chain(overload)
        .collect()
}

fn find_reachability_alert(report: &StatusReport) -> Option<Alert> {
    let node = &report.node;
    let stations_s = node.nets.iter().flat_map(|net| &net.stations).map(|station| station.last_heard_s);
    let heard_s = node.links.iter().map(|link| link.last_heard_s).chain(stations_s).flatten().min_by(f64::total_cmp);
    let other_count = report.server_names.len().saturating_sub(report.retired_servers.len() + 1);
    if other_count == 0 || node.storage_error.is_some() {
        return None;
    }
    if !node.is_connected {
        let unforwarded_count = node.unforwarded_count.unwrap_or(0);
        let problem =
            format!("this camp is cut off from all others, with {unforwarded_count} messages that have not left it");
        let action =
            "Check the modems, antennas and power. Staff can keep writing, but must pass urgent news another way.";
        let alert = Alert { duration_s: heard_s.unwrap_or(report.uptime_s), ..Alert::new("cut off", problem, action) };
        // A peer is heard during its handshake, before its link is up.
        let has_lost_link = node.links.iter().any(|link| link.state == LinkState::Unresponsive);
        return (has_lost_link || report.uptime_s >= CONNECT_TIMEOUT_S).then_some(alert);
    }
    let names = node.unreachable_servers.iter().map(|&server| report.get_server_name(server));
    let mut listed_names = Vec::from_iter(names.take(MAX_LISTED_SERVER_COUNT));
    let count = node.unreachable_servers.len();
    listed_names.extend((count > MAX_LISTED_SERVER_COUNT).then_some("and more"));
    let problem = format!("{count} of {other_count} other camps cannot be reached: {}", listed_names.join(", "));
    let action = "If no link of this camp is listed here, the fault is elsewhere. Retire a camp that has closed.";
    (count > 0).then(|| Alert::new("unreachable", problem, action))
}

fn find_link_alert(report: &StatusReport, config: &LinkConfig, status: &LinkStatus) -> Option<Alert> {
    let silence_s = status.last_heard_s.unwrap_or(report.uptime_s).max(status.disconnected_s);
    let is_budget_spent = status.remaining_budget_bytes.is_some_and(|bytes| bytes < config.get_mtu_bytes().into());
    let call_wait_s = config.dial.as_ref().map_or(0.0, |dial| dial.batch_s.unwrap_or(0.0) + MAX_CALL_WAIT_S);
    let (kind, problem, duration_s, action) = match &status.state {
        LinkState::Standby => return None,
        _ if report.radio.quiet_names.contains(&config.name) => return None,
        _ if is_budget_spent => (
            "budget",
            "has spent its budget".to_owned(),
            0.0,
            "Raise the budget at both ends, or wait for it to renew.",
        ),
        LinkState::Connecting if silence_s < CONNECT_TIMEOUT_S => return None,
        LinkState::Incompatible(cause) => (
            "incompatible",
            format!("is incompatible: {cause}"),
            0.0,
            "Install the same release and roster at both ends, and check which device or address each link has.",
        ),
        LinkState::Connecting if status.last_heard_s.is_none() && status.counters.unauthenticated_datagrams > 0 => {
            let action = "Compare `thicket roster show` with `thicket key show` at both ends.";
            ("keys", "receives only datagrams that fail authentication".to_owned(), silence_s, action)
        }
        LinkState::Connecting | LinkState::Unresponsive => {
            let action = "Check the modem and antenna, and whether the other camp's server is running.";
            ("silent", "is silent".to_owned(), silence_s, action)
        }
        LinkState::Up if status.queue_delay_s >= MAX_QUEUE_DELAY_S + call_wait_s => {
            let problem = format!(
                "has a queue of {}, with up to {} messages",
                format_seconds(status.queue_delay_s),
                status.backlog
            );
            (
                "queue",
                problem,
                0.0,
                "The other camp is behind. Compare the link's measured rate and budget with its configuration.",
            )
        }
        LinkState::Up => return None,
    };
    let problem = format!("link {} to {} {problem}", config.name, config.peer);
    Some(Alert { duration_s, ..Alert::new(format!("link {} {kind}", config.name), problem, action) })
}

fn find_net_alert(report: &StatusReport, name: &str, net: &NetStatus) -> Option<Alert> {
    let heard_s = net.stations.iter().filter_map(|station| station.last_heard_s).min_by(f64::total_cmp);
    let has_stations = |net: &NetStatus| net.list_heard_stations().next().is_some();
    let is_tuned_elsewhere = report.is_mobile && !has_stations(net) && report.node.nets.iter().any(has_stations);
    let is_quiet = report.radio.quiet_names.iter().any(|quiet_name| quiet_name == name);
    let incompatible = net.stations.iter().filter(|station| station.is_incompatible);
    let incompatible_names = Vec::from_iter(incompatible.map(|station| report.get_server_name(station.server)));
    let (kind, problem, duration_s, action) = if !incompatible_names.is_empty() {
        let problem = format!("has incompatible stations with an earlier release: {}", incompatible_names.join(", "));
        ("incompatible", problem, 0.0, "Install the same release at every station.")
    } else if report.uptime_s < CONNECT_TIMEOUT_S || is_tuned_elsewhere || is_quiet {
        return None;
    } else if !has_stations(net) {
        let action = if heard_s.is_none() && net.counters.unreadable_frames > 0 {
            "Frames arrive but are unreadable. Check that the other stations have the update that adds this one, and the same net name."
        } else {
            "Check the radio, its frequency and its antenna."
        };
        ("silent", "hears no other station".to_owned(), heard_s.unwrap_or(report.uptime_s), action)
    } else if net.coordinator.is_none() {
        let action = "The stations elect one within minutes. If this lasts, check that this station is heard.";
        ("coordinator", "has no coordinator".to_owned(), 0.0, action)
    } else if net.queue_delay_s >= MAX_QUEUE_DELAY_S + 2.0 * net.cycle_s {
        let action = "The other stations are behind. The net is too slow for its traffic; split it or add a link.";
        ("queue", format!("has a queue of {}", format_seconds(net.queue_delay_s)), 0.0, action)
    } else {
        return None;
    };
    Some(Alert { duration_s, ..Alert::new(format!("net {name} {kind}"), format!("net {name} {problem}"), action) })
}
