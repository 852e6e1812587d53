//! Scheduled faults and their JSON form.

use serde::{Deserialize, Serialize};

use super::{Scenario, ScenarioNames, convert_seconds_to_us};
use crate::input::require_field;

const BUSIEST_RELAY: &str = "@busiest_relay";

#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    pub at_s: f64,
    /// `None` makes the fault permanent.
    pub duration_s: Option<f64>,
    pub kind: FaultKind,
}

#[derive(Clone, Debug, PartialEq)]
pub enum FaultKind {
    /// Loses every frame, or only those that `from` sends.
    CutLink { link: usize, from: Option<usize> },
    /// Cuts every link between `nodes` and the other nodes.
    Partition { nodes: Vec<usize> },
    /// Replaces some of a link's values.
    DegradeLink { link: usize, degradation: LinkDegradation },
    /// Acts on a node's process, disk or clock.
    Node { node: NodeSelector, fault: NodeFault },
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkDegradation {
    pub bps: Option<u32>,
    pub latency_ms: Option<u32>,
    pub loss: Option<f64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeSelector {
    Index(usize),
    /// The running, so far fault-free node that has offered the most wire bytes.
    BusiestRelay,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum NodeFault {
    /// Killed, and restarted on the same disk.
    Kill,
    /// Suspended, and resumed.
    Pause,
    /// Killed, and restarted with an empty data directory.
    Wipe,
    /// Killed, and restarted with the data directory as it was at `snapshot_at_s`.
    Restore { snapshot_at_s: f64 },
    /// Writes fail.
    DiskFull,
    /// The wall clock steps by `offset_s`.
    ClockJump { offset_s: f64 },
}

impl Fault {
    pub fn is_disk_loss(&self) -> bool {
        matches!(self.kind, FaultKind::Node { fault: NodeFault::Wipe | NodeFault::Restore { .. }, .. })
    }

    pub fn get_start_us(&self) -> u64 {
        convert_seconds_to_us(self.at_s)
    }

    /// Returns `None` for a permanent fault.
    pub fn get_end_us(&self) -> Option<u64> {
        self.duration_s.map(|duration_s| convert_seconds_to_us(self.at_s + duration_s))
    }

    /// Returns infinity for a permanent fault.
    pub fn get_end_s(&self) -> f64 {
        self.at_s + self.duration_s.unwrap_or(f64::INFINITY)
    }
}

impl FaultKind {
    /// Returns the value of `kind` in `scenario.json`.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::CutLink { .. } => "cut_link",
            Self::Partition { .. } => "partition",
            Self::DegradeLink { .. } => "degrade_link",
            Self::Node { fault: NodeFault::Kill, .. } => "kill_node",
            Self::Node { fault: NodeFault::Pause, .. } => "pause_node",
            Self::Node { fault: NodeFault::Wipe, .. } => "wipe_node",
            Self::Node { fault: NodeFault::Restore { .. }, .. } => "restore_node",
            Self::Node { fault: NodeFault::DiskFull, .. } => "disk_full",
            Self::Node { fault: NodeFault::ClockJump { .. }, .. } => "clock_jump",
        }
    }
}

/// The union of all kinds' fields. Unlike a tagged enum, it keeps the field's path in a type error.
#[serde_with::skip_serializing_none]
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FaultJson {
    at_s: f64,
    kind: String,
    duration_s: Option<f64>,
    link: Option<String>,
    from: Option<String>,
    nodes: Option<Vec<String>>,
    bps: Option<u32>,
    latency_ms: Option<u32>,
    loss: Option<f64>,
    node: Option<String>,
    snapshot_at_s: Option<f64>,
    offset_s: Option<f64>,
}

impl FaultJson {
    pub(super) fn from_fault(fault: &Fault, scenario: &Scenario) -> Self {
        let get_node_name = |node: usize| scenario.nodes[node].name.clone();
        let kind = fault.kind.get_name().to_owned();
        let mut json = Self { at_s: fault.at_s, kind, duration_s: fault.duration_s, ..Self::default() };
        match fault.kind {
            FaultKind::CutLink { link, from } => {
                json.link = Some(scenario.links[link].name.clone());
                json.from = from.map(get_node_name);
            }
            FaultKind::Partition { ref nodes } => json.nodes = Some(nodes.iter().copied().map(get_node_name).collect()),
            FaultKind::DegradeLink { link, degradation } => {
                json.link = Some(scenario.links[link].name.clone());
                (json.bps, json.latency_ms, json.loss) = (degradation.bps, degradation.latency_ms, degradation.loss);
            }
            FaultKind::Node { node, fault } => {
                json.node = Some(match node {
                    NodeSelector::Index(index) => get_node_name(index),
                    NodeSelector::BusiestRelay => BUSIEST_RELAY.to_owned(),
                });
                match fault {
                    NodeFault::Restore { snapshot_at_s } => json.snapshot_at_s = Some(snapshot_at_s),
                    NodeFault::ClockJump { offset_s } => json.offset_s = Some(offset_s),
                    _ => {}
                }
            }
        }
        json
    }

    pub(super) fn into_fault(mut self, names: &ScenarioNames) -> Result<Fault, String> {
        let kind = self.take_kind(names)?;
        let remaining_fields = serde_json::to_value(&self).map_err(|error| error.to_string())?;
        for (field, value) in remaining_fields.as_object().into_iter().flatten() {
            if !["at_s", "kind", "duration_s"].contains(&field.as_str()) {
                return Err(format!("{field} is {value}, but kind {:?} has no such field", self.kind));
            }
        }
        Ok(Fault { at_s: self.at_s, duration_s: self.duration_s, kind })
    }

    /// Removes the fields that `kind` uses.
    fn take_kind(&mut self, names: &ScenarioNames) -> Result<FaultKind, String> {
        let mut take_link = || names.links.resolve_name("link", &require_field(self.link.take(), "link")?);
        let fault = match self.kind.as_str() {
            "cut_link" => {
                let from = self.from.take().map(|name| names.nodes.resolve_name("from", &name)).transpose()?;
                return Ok(FaultKind::CutLink { link: take_link()?, from });
            }
            "partition" => {
                let nodes = require_field(self.nodes.take(), "nodes")?;
                let nodes = nodes.iter().map(|name| names.nodes.resolve_name("an entry of nodes", name));
                return Ok(FaultKind::Partition { nodes: nodes.collect::<Result<_, _>>()? });
            }
            "degrade_link" => {
                let degradation = LinkDegradation {
                    bps: self.bps.take(),
                    latency_ms: self.latency_ms.take(),
                    loss: self.loss.take(),
                };
                return Ok(FaultKind::DegradeLink { link: take_link()?, degradation });
            }
            "kill_node" => NodeFault::Kill,
            "pause_node" => NodeFault::Pause,
            "wipe_node" => NodeFault::Wipe,
            "restore_node" => {
                NodeFault::Restore { snapshot_at_s: require_field(self.snapshot_at_s.take(), "snapshot_at_s")? }
            }
            "disk_full" => NodeFault::DiskFull,
            "clock_jump" => NodeFault::ClockJump { offset_s: require_field(self.offset_s.take(), "offset_s")? },
            kind => {
                return Err(format!(
                    "kind is {kind:?}, expected cut_link, partition, degrade_link, kill_node, pause_node, wipe_node, \
                     restore_node, disk_full or clock_jump"
                ));
            }
        };
        let node = match require_field(self.node.take(), "node")?.as_str() {
            BUSIEST_RELAY => NodeSelector::BusiestRelay,
            name => NodeSelector::Index(names.nodes.resolve_name("node", name)?),
        };
        Ok(FaultKind::Node { node, fault })
    }
}
