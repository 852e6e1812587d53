//! Lists, cuts, heals and changes the links of a running emulator, through a Unix socket.
//!
//! A client writes one [`LinkCommand`] as JSON and shuts down its sending half. The reply is a JSON `Result` of text.

use std::fs;
use std::io::Write;
use std::net::Shutdown;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixListener;

use super::Emulator;
use thicket_sim::input::parse_json;
use thicket_sim::link_model::{LinkCounters, LinkModel};
use thicket_sim::scenario::{FaultKind, Link, Scenario};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_REQUEST_BYTES: u64 = 1 << 16;
const EMULATOR_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, PartialEq, Eq, clap::Subcommand, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkCommand {
    /// Print the settings, state and counters of links
    List {
        /// A link, or a net or a node for all its links [default: every link]
        target: Option<String>,
    },
    /// Lose every frame until the link is healed
    Cut {
        /// A link, or a net or a node for all its links
        target: String,
        /// Lose only the frames that this node sends
        #[arg(long, value_name = "NODE")]
        from: Option<String>,
    },
    /// Undo cuts, except those that the scenario schedules
    Heal {
        /// A link, or a net or a node for all its links [default: every link]
        target: Option<String>,
    },
    /// Change link settings. The programs at the ends are not told
    Set {
        /// A link, or a net or a node for all its links
        target: String,
        /// A field of a scenario's link and its JSON value, such as bps=100 or loss=0.2
        #[arg(required = true, value_name = "FIELD=VALUE")]
        settings: Vec<String>,
    },
}

impl LinkCommand {
    /// Applies the command and returns a table of the selected links. An invalid command changes nothing.
    pub fn apply_to_links(&self, scenario: &Scenario, links: &mut LinkModel, now_us: u64) -> Result<String> {
        let link_indexes = match self {
            Self::List { target } | Self::Heal { target } => select_links(scenario, target.as_deref())?,
            Self::Cut { target, .. } | Self::Set { target, .. } => select_links(scenario, Some(target))?,
        };
        // Manual cuts take the fault IDs that follow those of the scenario, one for each link direction.
        let directions = link_indexes.iter().flat_map(|&link| {
            let senders = scenario.links[link].get_ends().into_iter().enumerate();
            senders.map(move |(direction, sender)| (scenario.faults.len() + 2 * link + direction, link, sender))
        });
        match self {
            Self::List { .. } => {}
            Self::Cut { target, from } => {
                let is_selected = |sender: usize| from.as_ref().is_none_or(|name| *name == scenario.nodes[sender].name);
                let cuts: Vec<_> = directions.filter(|&(.., sender)| is_selected(sender)).collect();
                if let Some(from) = from {
                    ensure!(!cuts.is_empty(), "from is {from:?}, which is not an end of any link of {target:?}");
                }
                for (fault_id, link, sender) in cuts {
                    // A repeated cut replaces the earlier one, so that one heal undoes it.
                    links.end_fault(now_us, fault_id);
                    links.start_fault(now_us, fault_id, &FaultKind::CutLink { link, from: Some(sender) });
                }
            }
            Self::Heal { .. } => directions.for_each(|(fault_id, ..)| links.end_fault(now_us, fault_id)),
            Self::Set { settings, .. } => {
                let change_link = |&index: &usize| apply_settings(scenario, &links.get_links()[index], settings);
                let changed_links = link_indexes.iter().map(change_link).collect::<Result<Vec<_>>>()?;
                let (nodes, nets) = (scenario.nodes.clone(), scenario.nets.clone());
                let mut changed = Scenario { nodes, nets, links: links.get_links().to_vec(), ..Scenario::default() };
                link_indexes.iter().zip(changed_links).for_each(|(&index, link)| changed.links[index] = link);
                changed.validate()?;
                link_indexes.iter().try_for_each(|&index| links.set_link(index, changed.links[index].clone()))?;
            }
        }
        Ok(format_links(scenario, links, &link_indexes))
    }

    /// Sends the command to the emulator that listens on `socket_path`, and returns its reply.
    pub fn send_request(&self, socket_path: &Path) -> Result<String> {
        let mut stream = UnixStream::connect(socket_path)
            .with_context(|| format!("no emulator listens on {}", socket_path.display()))?;
        stream.write_all(&serde_json::to_vec(self)?)?;
        stream.shutdown(Shutdown::Write)?;
        let reply: Result<String, String> =
            serde_json::from_str(&std::io::read_to_string(stream)?).context("the emulator's reply is invalid")?;
        reply.map_err(anyhow::Error::msg)
    }
}

/// Returns `link` with each `FIELD=VALUE` of `settings` applied.
pub fn apply_settings(scenario: &Scenario, link: &Link, settings: &[String]) -> Result<Link> {
    let mut json = serde_json::to_value(link)?;
    for setting in settings {
        let (field, value) = setting.split_once('=').with_context(|| format!("{setting:?} is not FIELD=VALUE"))?;
        ensure!(!["name", "a", "b", "net"].contains(&field), "field {field:?} of a link cannot be changed");
        json[field] = value.parse().map_err(|_| anyhow!("{field} is {value:?}, expected a JSON value"))?;
    }
    let changed_link: Link = parse_json(&json.to_string()).map_err(anyhow::Error::msg)?;
    changed_link.validate(&scenario.nodes)?;
    Ok(changed_link)
}

fn select_links(scenario: &Scenario, target: Option<&str>) -> Result<Vec<usize>> {
    let Some(target) = target else { return Ok((0..scenario.links.len()).collect()) };
    let list_links = |is_selected: &dyn Fn(&Link) -> bool| Vec::from_iter(scenario.links.iter().positions(is_selected));
    let named_links = list_links(&|link| link.name == target || link.net.as_deref() == Some(target));
    if !named_links.is_empty() {
        return Ok(named_links);
    }
    let node = scenario.nodes.iter().position(|node| node.name == target);
    let node = node.with_context(|| format!("target is {target:?}, which is neither a link nor a node nor a net"))?;
    Ok(list_links(&|link| link.get_ends().contains(&node)))
}

fn format_links(scenario: &Scenario, links: &LinkModel, link_indexes: &[usize]) -> String {
    let format_row = |&index: &usize| {
        let (link, degradation) = (&links.get_links()[index], links.get_degradation(index));
        let [a, b] = link.get_ends().map(|node| &scenario.nodes[node].name);
        let state = match link.get_ends().map(|node| links.is_cut(index, node)) {
            [false, false] => "up".to_owned(),
            [true, true] => "cut".to_owned(),
            [is_cut_from_a, _] => format!("cut from {}", if is_cut_from_a { a } else { b }),
        };
        let sum_counter = |get_count: fn(&LinkCounters) -> u64| {
            links.get_counters(index).iter().map(get_count).sum::<u64>().to_string()
        };
        let senders = link.get_ends().map(|node| links.get_sender_counters(index, node));
        let sum_offers = |get_count: fn(&LinkCounters) -> u64| senders.iter().map(get_count).sum::<u64>().to_string();
        [
            link.name.clone(),
            link.net.as_ref().map_or_else(|| format!("{a} - {b}"), |net| format!("{a} - {b} on {net}")),
            state,
            degradation.bps.unwrap_or(link.bps).to_string(),
            degradation.latency_ms.unwrap_or(link.latency_ms).to_string(),
            degradation.loss.unwrap_or(link.loss).to_string(),
            sum_offers(|counters| counters.offered_frames),
            sum_counter(|counters| counters.delivered_frames),
            sum_counter(|counters| counters.lost_frames + counters.cut_frames + counters.collided_frames),
            sum_offers(|counters| counters.overflow_frames),
            sum_offers(|counters| counters.mtu_violations),
            sum_offers(|counters| counters.budget_violations),
        ]
    };
    let header = [
        "link",
        "ends",
        "state",
        "bps",
        "latency_ms",
        "loss",
        "offered",
        "delivered",
        "lost",
        "overflow",
        "over_mtu",
        "over_budget",
    ];
    thicket_sim::table::format_table(header, link_indexes.iter().map(format_row))
}

/// A listening socket that only its owner can use. Dropping it removes the socket file.
pub struct ControlSocket {
    listener: UnixListener,
    path: PathBuf,
}

impl ControlSocket {
    /// Replaces a socket file on which nothing listens. Requires a Tokio runtime.
    pub fn bind(path: &Path) -> Result<Self> {
        let is_socket = fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket());
        let is_refused = |error: std::io::Error| error.kind() == std::io::ErrorKind::ConnectionRefused;
        if is_socket && UnixStream::connect(path).is_err_and(is_refused) {
            fs::remove_file(path)?;
        }
        let listener =
            UnixListener::bind(path).with_context(|| format!("cannot create the control socket {}", path.display()))?;
        fs::set_permissions(path, fs::Permissions::from_mode(0o600))?;
        Ok(Self { listener, path: path.to_owned() })
    }

    /// Answers commands, and returns only if the listener or the emulator fails.
    pub async fn serve_commands(&self, scenario: &Scenario, emulator: &Emulator) -> Result<()> {
        loop {
            emulator.check_running()?;
            if let Ok(connection) = tokio::time::timeout(EMULATOR_CHECK_INTERVAL, self.listener.accept()).await {
                // A client that stalls or disconnects affects only its own request.
                let _ = tokio::time::timeout(REQUEST_TIMEOUT, answer_request(connection?.0, scenario, emulator)).await;
            }
        }
    }
}

impl Drop for ControlSocket {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

async fn answer_request(mut stream: tokio::net::UnixStream, scenario: &Scenario, emulator: &Emulator) -> Result<()> {
    let mut request = String::new();
    (&mut stream).take(MAX_REQUEST_BYTES).read_to_string(&mut request).await?;
    let reply = parse_json::<LinkCommand>(&request).and_then(|command| {
        let result = emulator.access_links(|links, now_us| command.apply_to_links(scenario, links, now_us));
        result.map_err(|error| format!("{error:#}"))
    });
    Ok(stream.write_all(&serde_json::to_vec(&reply)?).await?)
}
