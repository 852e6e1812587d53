//! Range and consistency checks. Each error names the field and its value.

use std::fmt::Display;
use std::ops::RangeInclusive;

use rustc_hash::FxHashSet;

use super::modes::{check_modes, check_snr};
use super::{
    Action, ActionKind, Budget, Fault, FaultKind, Link, LinkDegradation, MAX_BODY_BYTES, Media, Net, NetMembers, Node,
    NodeFault, NodeSelector, PERSISTENCE_RANGE, SLOT_RANGE_MS, Scenario,
};

/// About 32 years, so that sums of times in microseconds cannot overflow.
const MAX_TIME_S: f64 = 1e9;
const TIME_RANGE_S: RangeInclusive<f64> = 0.0..=MAX_TIME_S;
const PERIOD_RANGE_S: RangeInclusive<f64> = 0.001..=MAX_TIME_S;
const KEEP_ALIVE_RANGE_S: RangeInclusive<f64> = 5.0..=MAX_TIME_S;
const FRACTION_RANGE: RangeInclusive<f64> = 0.0..=1.0;
const RATE_RANGE_BPS: RangeInclusive<u32> = 1..=1_000_000_000;
const MIN_MTU_BYTES: u32 = 48;
/// The largest payload of UDP over IPv4.
const MAX_DATAGRAM_BYTES: u32 = 65_507;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ValidationError(pub String);

impl Scenario {
    /// Checks every range, name and index, the workload's included.
    pub fn validate(&self) -> Result<(), ValidationError> {
        self.check_fields().map_err(ValidationError)
    }

    fn check_fields(&self) -> Result<(), String> {
        check_range("duration_s", self.duration_s, TIME_RANGE_S)?;
        check_range("drain_s", self.drain_s, TIME_RANGE_S)?;
        check_range("redundancy", self.redundancy.unwrap_or(1), 1..=u8::MAX.into())?;
        if self.nodes.is_empty() {
            return Err("nodes is empty, expected at least one node".to_owned());
        }
        check_names("nodes", self.nodes.iter().map(|node| &node.name))?;
        check_names("links", self.links.iter().map(|link| &link.name))?;
        check_names("nets", self.nets.iter().map(|net| &net.name))?;
        check_names("rooms", self.rooms.iter().map(|room| &room.name))?;
        check_list("nodes", &self.nodes, check_node)?;
        check_list("links", &self.links, |link| check_link(link, &self.nodes).and(self.check_net_name(link)))?;
        check_parallel_dials(&self.links)?;
        let nets = self.nets.iter().zip(Media::new(self).nets);
        check_list("nets", nets, |(net, members)| self.check_net(net, &members))?;
        check_list("rooms", &self.rooms, |room| match room.created_at_s {
            Some(time_s) if !(0.0..1e9).contains(&time_s) => {
                Err(format!("created_at_s is {time_s}, expected at least 0 and less than 1e9"))
            }
            Some(_) if !room.urgent_only_nodes.is_empty() => {
                Err("urgent_only_nodes is not empty, which is not supported with created_at_s".to_owned())
            }
            Some(_) if room.signed => Err("signed is true, which is not supported with created_at_s".to_owned()),
            _ => self.check_node_set(&room.nodes).and_then(|()| {
                let receivers = Vec::from_iter(room.list_receivers(super::Priority::Urgent));
                self.check_node_set(&receivers).map_err(|error| format!("together with urgent_only_nodes, {error}"))
            }),
        })?;
        check_list("faults", &self.faults, |fault| self.check_fault(fault))?;
        let mut validator = ActionValidator::new(self);
        check_list("workload", &self.workload, |action| validator.validate_action(action))
    }

    fn check_net_name(&self, link: &Link) -> Result<(), String> {
        check_snr(link, self.find_net(link).map(|net| &self.nets[net]))?;
        match &link.net {
            Some(name) if self.find_net(link).is_none() => {
                Err(format!("net is {name:?}, which is not in the scenario's nets"))
            }
            _ => Ok(()),
        }
    }

    fn check_net(&self, net: &Net, members: &NetMembers) -> Result<(), String> {
        check_range("persistence", net.persistence, PERSISTENCE_RANGE)?;
        check_range("slot_ms", net.slot_ms, SLOT_RANGE_MS)?;
        let first_index =
            members.links.first().ok_or_else(|| format!("name is {:?}, which no link has as its net", net.name))?;
        check_modes(net, &self.links[*first_index])?;
        let mut seen_pairs = FxHashSet::default();
        members.links.iter().map(|&index| &self.links[index]).try_for_each(|link| {
            if !seen_pairs.insert((link.a.min(link.b), link.a.max(link.b))) {
                return Err(format!("link {:?} has the same ends as an earlier link of this net", link.name));
            }
            check_net_settings(link, &self.links[*first_index])
        })
    }

    fn check_node_set(&self, nodes: &[usize]) -> Result<(), String> {
        if nodes.is_empty() {
            return Err("nodes is empty, expected at least one node".to_owned());
        }
        let mut seen_nodes = FxHashSet::default();
        for &node in nodes {
            check_index("an entry of nodes", node, self.nodes.len())?;
            if !seen_nodes.insert(node) {
                return Err(format!("nodes lists {:?} twice", self.nodes[node].name));
            }
        }
        Ok(())
    }

    fn check_fault(&self, fault: &Fault) -> Result<(), String> {
        check_range("at_s", fault.at_s, TIME_RANGE_S)?;
        check_range("duration_s", fault.duration_s.unwrap_or_default(), TIME_RANGE_S)?;
        match fault.kind {
            FaultKind::CutLink { link, from } => {
                check_index("link", link, self.links.len())?;
                let link = &self.links[link];
                if let Some(from) = from.filter(|from| !link.get_ends().contains(from)) {
                    check_index("from", from, self.nodes.len())?;
                    return Err(format!(
                        "from is {:?}, which is not an end of link {:?}",
                        self.nodes[from].name, link.name
                    ));
                }
                Ok(())
            }
            FaultKind::Partition { ref nodes } => self.check_node_set(nodes),
            FaultKind::DegradeLink { link, degradation } => {
                check_index("link", link, self.links.len())?;
                if let (Some(bps), Some(net)) = (degradation.bps, &self.links[link].net) {
                    return Err(format!("bps is {bps}, but a fault cannot change the rate of net {net:?}"));
                }
                check_degradation(&degradation)
            }
            FaultKind::Node { node, fault: node_fault } => {
                if let NodeSelector::Index(index) = node {
                    check_index("node", index, self.nodes.len())?;
                }
                match node_fault {
                    NodeFault::Restore { snapshot_at_s } => {
                        check_range("snapshot_at_s", snapshot_at_s, 0.0..=fault.at_s)
                    }
                    NodeFault::ClockJump { offset_s } => check_range("offset_s", offset_s, -MAX_TIME_S..=MAX_TIME_S),
                    _ => Ok(()),
                }
            }
        }
    }
}

impl Link {
    /// Checks the ranges of all values, and the references to `nodes` and their modems.
    pub fn validate(&self, nodes: &[Node]) -> Result<(), ValidationError> {
        check_link(self, nodes).map_err(ValidationError)
    }
}

impl LinkDegradation {
    /// Checks that at least one value is present and that each is in range.
    pub fn validate(&self) -> Result<(), ValidationError> {
        check_degradation(self).map_err(ValidationError)
    }
}

/// Validates a workload one action at a time, in order.
pub(super) struct ActionValidator<'a> {
    scenario: &'a Scenario,
    /// (room, node) pairs.
    memberships: FxHashSet<(usize, usize)>,
    previous_us: u64,
}

impl<'a> ActionValidator<'a> {
    pub(super) fn new(scenario: &'a Scenario) -> Self {
        let rooms = scenario.rooms.iter().enumerate();
        let memberships = rooms.flat_map(|(index, room)| room.nodes.iter().map(move |&node| (index, node))).collect();
        Self { scenario, memberships, previous_us: 0 }
    }

    pub(super) fn validate_action(&mut self, action: &Action) -> Result<(), String> {
        if action.at_us < self.previous_us {
            let [at_ms, previous_ms] = [action.at_us, self.previous_us].map(|time_us| time_us as f64 / 1000.0);
            return Err(format!("at_ms is {at_ms}, which is earlier than the previous action's {previous_ms}"));
        }
        self.previous_us = action.at_us;
        check_index("node", action.node, self.scenario.nodes.len())?;
        check_name("user", &action.user)?;
        if let ActionKind::Message { body, .. } = &action.kind {
            check_range("the length of body in bytes", body.len(), 0..=MAX_BODY_BYTES)?;
        }
        if let ActionKind::Message { room, .. } | ActionKind::Typing { room } = action.kind {
            check_index("room", room, self.scenario.rooms.len())?;
            if !self.memberships.contains(&(room, action.node)) {
                let (node, room) = (&self.scenario.nodes[action.node].name, &self.scenario.rooms[room].name);
                return Err(format!("node is {node:?}, which is not a member of room {room:?}"));
            }
        }
        Ok(())
    }
}

fn check_node(node: &Node) -> Result<(), String> {
    if node.name.starts_with('@') {
        return Err(format!("name is {:?}, but the prefix @ is reserved for selectors in faults", node.name));
    }
    if let Some(position) = node.position {
        check_range("position.latitude", position.latitude, -90.0..=90.0)?;
        check_range("position.longitude", position.longitude, -180.0..=180.0)?;
    }
    check_names("modems", node.modems.iter().map(|modem| &modem.name))?;
    check_list("modems", &node.modems, |modem| {
        check_range("bps", modem.bps, RATE_RANGE_BPS)?;
        check_budget(modem.budget)
    })
}

fn check_link(link: &Link, nodes: &[Node]) -> Result<(), String> {
    check_index("a", link.a, nodes.len())?;
    check_index("b", link.b, nodes.len())?;
    let (a, b) = (&nodes[link.a], &nodes[link.b]);
    if link.a == link.b {
        return Err(format!("a and b are both {:?}, expected two different nodes", a.name));
    }
    check_range("bps", link.bps, RATE_RANGE_BPS)?;
    check_range("jitter", link.jitter, FRACTION_RANGE)?;
    check_range("loss", link.loss, FRACTION_RANGE)?;
    check_range("bit_error_rate", link.bit_error_rate, FRACTION_RANGE)?;
    check_range("duplicate", link.duplicate, FRACTION_RANGE)?;
    check_range("corrupt", link.corrupt, FRACTION_RANGE)?;
    check_range("frame_overhead_bytes", link.frame_overhead_bytes, 0..=MAX_DATAGRAM_BYTES)?;
    check_range("mtu_bytes", link.mtu_bytes, MIN_MTU_BYTES..=MAX_DATAGRAM_BYTES)?;
    check_range("block_bytes", link.block_bytes, 1..=MAX_DATAGRAM_BYTES)?;
    for (field, interval_s) in [("a_keep_alive_s", link.a_keep_alive_s), ("b_keep_alive_s", link.b_keep_alive_s)] {
        interval_s.map_or(Ok(()), |interval_s| check_range(field, interval_s, KEEP_ALIVE_RANGE_S))?;
    }
    if let Some(fade) = link.fade {
        check_range("fade.mean_interval_s", fade.mean_interval_s, PERIOD_RANGE_S)?;
        check_range("fade.mean_duration_s", fade.mean_duration_s, TIME_RANGE_S)?;
    }
    if let Some(modem) = &link.modem
        && a.find_modem(link).or(b.find_modem(link)).is_none()
    {
        return Err(format!("modem is {modem:?}, which neither {:?} nor {:?} lists", a.name, b.name));
    }
    if let Some(net) = link.net.as_ref().filter(|_| link.modem.is_some() || link.half_duplex.is_some()) {
        return Err(format!("net is {net:?}, so the link cannot have modem or half_duplex"));
    }
    if let Some(mailbox) = link.mailbox {
        check_range("mailbox.increment_bytes", mailbox.increment_bytes, 1..=u16::MAX)?;
        if link.net.is_some() || link.modem.is_some() || link.half_duplex.is_some() {
            return Err("mailbox is set, so the link cannot have net, modem or half_duplex".to_owned());
        }
    }
    check_dial(link)?;
    check_budget(link.budget)
}

fn check_dial(link: &Link) -> Result<(), String> {
    let Some(dial) = &link.dial else { return Ok(()) };
    if link.net.is_some() || link.modem.is_some() || link.budget.is_some() || link.mailbox.is_some() {
        return Err("dial is set, so the link cannot have net, modem, budget or mailbox".to_owned());
    }
    check_range("dial.connect_s", dial.connect_s, TIME_RANGE_S)?;
    check_range("dial.hold_s", dial.hold_s, TIME_RANGE_S)?;
    check_range("dial.disconnect_s", dial.disconnect_s, TIME_RANGE_S)?;
    dial.batch_s.map_or(Ok(()), |value| check_range("dial.batch_s", value, thicket_config::BATCH_RANGE_S))?;
    dial.check_interval_s
        .map_or(Ok(()), |value| check_range("dial.check_interval_s", value, thicket_config::CHECK_INTERVAL_RANGE_S))
}

/// A call names its peer and not its link.
fn check_parallel_dials(links: &[Link]) -> Result<(), String> {
    let mut names = std::collections::BTreeMap::new();
    for (link, dial) in links.iter().filter_map(|link| Some((link, link.dial.as_ref()?))) {
        if let Some(other) = names.insert((&dial.frequency, link.a.min(link.b), link.a.max(link.b)), &link.name) {
            return Err(format!(
                "links {other:?} and {:?} join the same nodes, so dial.frequency must differ",
                link.name
            ));
        }
    }
    Ok(())
}

/// Checks that `link` has the values of `other` in the fields that all links of a net share.
fn check_net_settings(link: &Link, other: &Link) -> Result<(), String> {
    let list_fields = |link: &Link| {
        let budget = link.budget.map(|budget| format!("{} bytes in {} s", budget.bytes, budget.window_s));
        [
            ("bps", link.bps.to_string()),
            ("frame_overhead_bytes", link.frame_overhead_bytes.to_string()),
            ("mtu_bytes", link.mtu_bytes.to_string()),
            ("block_bytes", link.block_bytes.to_string()),
            ("preamble_ms", link.preamble_ms.to_string()),
            ("buffer_bytes", link.buffer_bytes.to_string()),
            ("budget", budget.unwrap_or("none".to_owned())),
        ]
    };
    let mut fields = list_fields(link).into_iter().zip(list_fields(other));
    fields.find(|(field, other_field)| field != other_field).map_or(Ok(()), |((field, value), (_, expected))| {
        Err(format!(
            "{field} of link {:?} is {value}, but link {:?} of the same net has {expected}",
            link.name, other.name
        ))
    })
}

fn check_degradation(degradation: &LinkDegradation) -> Result<(), String> {
    if *degradation == LinkDegradation::default() {
        return Err("degrade_link requires at least one of bps, latency_ms and loss".to_owned());
    }
    degradation.bps.map_or(Ok(()), |bps| check_range("bps", bps, RATE_RANGE_BPS))?;
    degradation.loss.map_or(Ok(()), |loss| check_range("loss", loss, FRACTION_RANGE))
}

fn check_budget(budget: Option<Budget>) -> Result<(), String> {
    let Some(budget) = budget else { return Ok(()) };
    if budget.bytes == 0 {
        return Err("budget.bytes is 0, expected 1 or more".to_owned());
    }
    check_range("budget.window_s", budget.window_s, PERIOD_RANGE_S)
}

fn check_list<Entry>(
    list_name: &str,
    entries: impl IntoIterator<Item = Entry>,
    mut check_entry: impl FnMut(Entry) -> Result<(), String>,
) -> Result<(), String> {
    let mut entries = entries.into_iter().enumerate();
    entries.try_for_each(|(index, entry)| check_entry(entry).map_err(|text| format!("{list_name}[{index}]: {text}")))
}

fn check_names<'a>(list_name: &str, names: impl Iterator<Item = &'a String>) -> Result<(), String> {
    let mut seen_names = FxHashSet::default();
    check_list(list_name, names, |name| {
        check_name("name", name)?;
        if seen_names.insert(name) { Ok(()) } else { Err(format!("name is {name:?}, which an earlier entry has")) }
    })
}

fn check_name(field: &str, name: &str) -> Result<(), String> {
    if name.is_empty() || name.contains(char::is_control) {
        return Err(format!("{field} is {name:?}, expected a non-empty name without control characters"));
    }
    Ok(())
}

fn check_index(field: &str, index: usize, entry_count: usize) -> Result<(), String> {
    if index < entry_count {
        Ok(())
    } else {
        Err(format!("{field} is index {index}, expected less than {entry_count}"))
    }
}

fn check_range<T: PartialOrd + Display>(field: &str, value: T, range: RangeInclusive<T>) -> Result<(), String> {
    if range.contains(&value) {
        return Ok(());
    }
    Err(format!("{field} is {value}, expected {} to {}", range.start(), range.end()))
}
