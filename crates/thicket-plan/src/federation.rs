//! Converts a federation file to scenarios.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{self, Path};

use anyhow::{Context, Result};
use serde_json::json;
use thicket_server::config::DialConfig;
use thicket_server::provision::planning::{Hours, LinkPlanning, SECONDS_PER_DAY};
use thicket_server::provision::{self, FederationFile};

use super::PlanOptions;
use thicket_sim::generator::{
    GeneratorOptions, RoomTraffic, TrafficPlan, WARMUP_S, generate_corpus, generate_planned_traffic,
};
use thicket_sim::input::parse_json;
use thicket_sim::scenario::{
    Budget, Dial, Fade, Fault, FaultKind, Link, NameIndex, Net, Node, NodeFault, NodeSelector, Position, Room,
    Scenario, ScenarioNames, convert_us_to_seconds,
};

/// The room of all camps that a file without rooms gets.
pub const DEFAULT_ROOM_NAME: &str = "all-camps";
const DEFAULT_STAFF_COUNT: u32 = 40;
/// Five messages a second among 12,000 staff.
const DEFAULT_MESSAGES_PER_STAFF_S: f64 = 1.0 / 2400.0;
/// Each message is coded alone, so repeating these bodies saves the time of coding but no bits.
const CORPUS_LINE_COUNT: usize = 2000;
const HOUR_S: f64 = 3600.0;
const DAY_S: f64 = SECONDS_PER_DAY as f64;
/// The idle sample has at most this many hours, and at most this many hours of all camps together.
const MAX_IDLE_HOURS: usize = 6;
const MAX_IDLE_CAMP_HOURS: usize = 3000;
/// Software modems queue about a hundred frames.
const NET_BUFFER_FRAMES: u32 = 100;
/// A modem without carrier sense never hears a carrier in time.
const NO_CARRIER_DETECT_MS: u32 = u32::MAX;

/// Returns the camps, links, nets and rooms of `file`, which was read from `path`, without traffic or off hours.
pub fn build_topology(file: &FederationFile, path: &Path) -> Result<Scenario> {
    Ok(FederationModel::new(file, path)?.topology)
}

pub(super) struct FederationModel {
    /// Has no faults and no workload.
    topology: Scenario,
    traffic: TrafficPlan,
    /// What runs only at certain hours, as the fault that stops it.
    schedules: Vec<(FaultKind, Hours)>,
}

impl FederationModel {
    /// A relative path of a text model starts at the directory of `path`, from which `file` was read.
    pub(super) fn new(file: &FederationFile, path: &Path) -> Result<Self> {
        let directory = path.parent().unwrap_or(Path::new(""));
        let FederationFile { tree_count, redundancy, .. } = *file;
        let topology = Scenario { name: "plan".to_owned(), tree_count, redundancy, ..Scenario::default() };
        let mut model = Self { topology, traffic: TrafficPlan::default(), schedules: Vec::new() };
        file.list_active_camps().try_for_each(|camp| model.add_camp(camp, directory))?;
        let names = ScenarioNames::new(&model.topology).nodes;
        let links = Vec::from_iter(file.list_active_links().map(|(link, _)| link));
        for ((link, ends), dial) in file.list_active_links().zip(list_dials(&links)) {
            model.add_link(link, ends, dial, &names).with_context(|| format!("link {}", link.get_name()))?;
        }
        for net in &file.nets {
            model.add_net(net, &names).with_context(|| format!("net {}", net.name))?;
        }
        model.add_rooms(&file.rooms, &names);
        model.topology.validate()?;
        Ok(model)
    }

    /// The traffic starts at midnight.
    pub(super) fn generate_scenario(&self, options: &PlanOptions, seed: u64) -> Result<Scenario> {
        let staff_count: f64 = self.traffic.staff_counts.iter().copied().map(f64::from).sum();
        let options = GeneratorOptions {
            seed,
            messages_per_s: Some(options.messages_per_s.unwrap_or(staff_count * DEFAULT_MESSAGES_PER_STAFF_S)),
            duration_s: Some(WARMUP_S + options.duration_s.unwrap_or(self.get_period_s())),
            corpus: if options.corpus.is_empty() { generate_corpus(CORPUS_LINE_COUNT) } else { options.corpus.clone() },
            ..GeneratorOptions::default()
        };
        let mut scenario = generate_planned_traffic(self.topology.clone(), &self.traffic, &options)?;
        // A message may have to wait for the hours of several links in turn.
        scenario.drain_s = if self.schedules.is_empty() { HOUR_S } else { 2.0 * DAY_S };
        self.apply_schedules(&mut scenario);
        Ok(scenario)
    }

    /// Returns a scenario without traffic whose second half has whole periods.
    pub(super) fn build_idle_scenario(&self) -> Scenario {
        let sample_s = (MAX_IDLE_CAMP_HOURS / self.topology.nodes.len()).min(MAX_IDLE_HOURS) as f64 * HOUR_S;
        let mut scenario = Scenario { duration_s: 2.0 * self.get_period_s().max(sample_s), ..self.topology.clone() };
        self.apply_schedules(&mut scenario);
        scenario
    }

    /// Returns the time in which everything that the federation does occurs once.
    fn get_period_s(&self) -> f64 {
        let has_mailbox = self.topology.links.iter().any(|link| link.mailbox.is_some());
        if self.schedules.is_empty() && !has_mailbox { HOUR_S } else { DAY_S }
    }

    /// Adds a fault for each off period, and removes the actions of the camps that are off.
    fn apply_schedules(&self, scenario: &mut Scenario) {
        for (kind, hours) in &self.schedules {
            let periods_s = list_off_periods_s(hours, scenario.duration_s + scenario.drain_s);
            let build_fault = |period_s: &Range<f64>| Fault {
                at_s: period_s.start,
                duration_s: Some(period_s.end - period_s.start),
                kind: kind.clone(),
            };
            scenario.faults.extend(periods_s.iter().map(build_fault));
            if let FaultKind::Node { node: NodeSelector::Index(node), .. } = *kind {
                let is_off =
                    |time_s: f64| periods_s.iter().any(|period_s| (period_s.start..=period_s.end).contains(&time_s));
                scenario.workload.retain(|action| action.node != node || !is_off(convert_us_to_seconds(action.at_us)));
            }
        }
        scenario.faults.sort_by(|x, y| x.at_s.total_cmp(&y.at_s));
    }

    fn add_camp(&mut self, camp: &provision::Camp, directory: &Path) -> Result<()> {
        let planning = &camp.planning;
        let position =
            planning.latitude.zip(planning.longitude).map(|(latitude, longitude)| Position { latitude, longitude });
        let fault = FaultKind::Node { node: NodeSelector::Index(self.topology.nodes.len()), fault: NodeFault::Kill };
        self.schedules.extend(planning.hours.clone().map(|hours| (fault, hours)));
        self.traffic.staff_counts.push(planning.staff.unwrap_or(DEFAULT_STAFF_COUNT));
        let config = camp.build_config()?;
        let text_model = config.text.model.map(|path| path::absolute(directory.join(path))).transpose()?;
        self.topology.nodes.push(Node { modems: config.modems, text_model, position, ..Node::new(&camp.name) });
        Ok(())
    }

    /// Converts through JSON, since a link has the same fields in both formats.
    fn add_link(
        &mut self,
        link: &provision::Link,
        ends: [&provision::Camp; 2],
        dial: Option<Dial>,
        names: &NameIndex,
    ) -> Result<()> {
        let [a, b] = [&link.a, &link.b].map(|name| names.resolve_name("an end", name).expect("both ends are active"));
        let mut fields = json!({ "name": link.get_name(), "a": a, "b": b, "loss": link.loss, "dial": dial });
        let [a_keep_alive_s, b_keep_alive_s] = FederationFile::get_keep_alive_intervals_s(link, ends);
        (fields["a_keep_alive_s"], fields["b_keep_alive_s"]) = (json!(a_keep_alive_s), json!(b_keep_alive_s));
        link.settings
            .iter()
            .filter(|(name, _)| !["quiet_hours", "sbd", "direct_ip"].contains(&name.as_str()))
            .for_each(|(name, value)| fields[name] = json!(value));
        let quiet_hours =
            link.settings.get("quiet_hours").map(|value| value.clone().try_into::<Hours>()).transpose()?;
        self.push_link(
            parse_json(&fields.to_string()).map_err(anyhow::Error::msg)?,
            &link.planning,
            quiet_hours.as_ref(),
        );
        Ok(())
    }

    fn push_link(&mut self, link: Link, planning: &LinkPlanning, quiet_hours: Option<&Hours>) {
        let fault = FaultKind::CutLink { link: self.topology.links.len(), from: None };
        let schedules = planning.hours.clone().into_iter().chain(quiet_hours.map(Hours::build_complement));
        self.schedules.extend(schedules.map(|hours| (fault.clone(), hours)));
        let fade = planning
            .fade
            .map(|fade| Fade { mean_interval_s: fade.mean_interval_s, mean_duration_s: fade.mean_duration_s });
        self.topology.links.push(Link { bit_error_rate: planning.bit_error_rate, fade, ..link });
    }

    /// A scenario's net has one budget, so every station gets the smallest.
    fn add_net(&mut self, net: &provision::Net, names: &NameIndex) -> Result<()> {
        let stations = net.stations.iter().filter_map(|name| Some((name, names.resolve_name("a station", name).ok()?)));
        let stations: Vec<_> = stations.collect();
        let configs = stations.iter().map(|(name, _)| net.build_config(name)).collect::<Result<Vec<_>>>()?;
        let Some(properties) = configs.first().map(|config| config.resolve_properties()).transpose()? else {
            return Ok(());
        };
        let get_rate = |budget: &Budget| budget.bytes as f64 / budget.window_s;
        let budget =
            configs.iter().filter_map(|config| config.budget).min_by(|x, y| get_rate(x).total_cmp(&get_rate(y)));
        let link_count = self.topology.links.len();
        for (index, &(a_name, a)) in stations.iter().enumerate() {
            for &(b_name, b) in &stations[index + 1..] {
                if net.hidden.iter().any(|pair| pair.contains(a_name) && pair.contains(b_name)) {
                    continue;
                }
                let link = Link {
                    net: Some(net.name.clone()),
                    jitter: properties.jitter,
                    loss: net.loss,
                    frame_overhead_bytes: properties.frame_overhead_bytes,
                    mtu_bytes: properties.mtu_bytes,
                    block_bytes: properties.block_bytes,
                    preamble_ms: properties.preamble_ms,
                    buffer_bytes: NET_BUFFER_FRAMES.saturating_mul(properties.mtu_bytes),
                    budget,
                    ..Link::new(format!("{}: {a_name}-{b_name}", net.name), a, b, properties.bps, properties.latency_ms)
                };
                self.push_link(link, &net.planning, configs[0].quiet_hours.as_ref());
            }
        }
        if self.topology.links.len() > link_count {
            let net = Net::new(&net.name);
            let carrier_detect_ms = if properties.carrier_sense { net.carrier_detect_ms } else { NO_CARRIER_DETECT_MS };
            self.topology.nets.push(Net { carrier_detect_ms, ..net });
        }
        Ok(())
    }

    /// The rooms without a `traffic_share` divide the rest of the traffic by their staff. A file without rooms gets one
    /// with every camp.
    fn add_rooms(&mut self, rooms: &[provision::Room], names: &NameIndex) {
        let all_nodes = || Vec::from_iter(0..self.traffic.staff_counts.len());
        let resolve_camps = |camps: &[String]| {
            BTreeSet::from_iter(camps.iter().filter_map(|name| names.resolve_name("camps", name).ok()))
        };
        let build_room = |room: &provision::Room| {
            let members = room.camps.as_deref().map_or_else(all_nodes, |camps| Vec::from_iter(resolve_camps(camps)));
            let urgent_only_camps = resolve_camps(&room.urgent_only_camps);
            let (urgent_only_nodes, nodes) = members.into_iter().partition(|node| urgent_only_camps.contains(node));
            Room { urgent_only_nodes, signed: room.signed, ..Room::new(room.name.clone(), nodes) }
        };
        let mut entries: Vec<_> =
            rooms.iter().map(|room| (build_room(room), room.traffic_share, room.urgent)).collect();
        entries.retain(|(room, ..)| !room.nodes.is_empty());
        if entries.is_empty() {
            entries.push((Room::new(DEFAULT_ROOM_NAME.to_owned(), all_nodes()), None, false));
        }
        let count_staff =
            |nodes: &[usize]| nodes.iter().map(|&node| f64::from(self.traffic.staff_counts[node])).sum::<f64>();
        let remaining_share = (1.0 - entries.iter().filter_map(|entry| entry.1).sum::<f64>()).max(0.0);
        let remaining_staff: f64 =
            entries.iter().filter(|entry| entry.1.is_none()).map(|entry| count_staff(&entry.0.nodes)).sum();
        for (room, share, is_urgent) in entries {
            let weight = share.unwrap_or(remaining_share * count_staff(&room.nodes) / remaining_staff.max(1.0));
            self.traffic.rooms.push(RoomTraffic { weight, is_urgent });
            self.topology.rooms.push(room);
        }
    }
}

/// Returns the model of each of `links` that has connected modems. Links that share a modem, directly or not, share a frequency.
fn list_dials(links: &[&provision::Link]) -> Vec<Option<Dial>> {
    let (mut dials, mut modems) = (Vec::<Option<Dial>>::new(), Vec::<(&String, DialConfig, usize)>::new());
    for (index, link) in links.iter().enumerate() {
        let ends = Vec::from_iter(
            [&link.a, &link.b].into_iter().filter_map(|camp| Some((camp, link.find_dial(camp)?, index))),
        );
        let is_shared = |modem: &&(&String, DialConfig, usize)| {
            ends.iter().any(|end| end.0 == modem.0 && end.1.has_same_device(&modem.1))
        };
        let joined = Vec::from_iter(
            modems.iter().filter(is_shared).filter_map(|modem| Some(dials[modem.2].as_ref()?.frequency.clone())),
        );
        for dial in dials.iter_mut().flatten().filter(|dial| joined.contains(&dial.frequency)) {
            dial.frequency = link.get_name();
        }
        // Both ends of a scenario's link have the same settings.
        dials.push((!ends.is_empty()).then(|| Dial {
            frequency: link.get_name(),
            batch_s: ends.iter().filter_map(|end| end.1.batch_s).reduce(f64::max),
            check_interval_s: ends.iter().filter_map(|end| end.1.check_interval_s).reduce(f64::min),
            ..Dial::default()
        }));
        modems.extend(ends);
    }
    dials
}

/// Returns the periods before `end_s` that are outside `hours`. Midnight is at the end of the warm-up.
fn list_off_periods_s(hours: &Hours, end_s: f64) -> Vec<Range<f64>> {
    let (mut periods_s, mut on_until_s) = (Vec::new(), 0.0);
    for midnight_s in
        (-1..).map(|day| WARMUP_S + f64::from(day) * DAY_S).take_while(|&midnight_s| midnight_s < end_s + DAY_S)
    {
        for interval_s in hours.get_intervals_s() {
            let start_s = midnight_s + f64::from(interval_s.start);
            if on_until_s < start_s.min(end_s) {
                periods_s.push(on_until_s..start_s);
            }
            on_until_s = f64::max(on_until_s, midnight_s + f64::from(interval_s.end));
        }
    }
    periods_s
}
