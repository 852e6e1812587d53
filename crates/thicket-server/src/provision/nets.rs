//! The `[[nets]]` of a federation file, and the conversion of links that share a KISS port into a net.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use toml::Table;

use super::file::{Camp, Link, build_link, parse_settings};
use super::planning::LinkPlanning;
use crate::config::{ArdopConfig, BudgetConfig, KissConfig, LinkConfig, NetConfig, UdpConfig};
use crate::problems::Problems;

/// The size of the header that `station` and `peer_station` select, which a net does without.
const STATION_HEADER_BYTES: u32 = 2;
const NET_FIELDS: [&str; 6] = ["radios", "loss", "hidden", "bit_error_rate", "fade", "hours"];

#[derive(Debug, Deserialize)]
pub struct Net {
    pub name: String,
    pub stations: Vec<String>,
    /// The expected fraction of lost frames. Only planning uses it.
    #[serde(default)]
    pub loss: f64,
    /// Pairs of stations that are not expected to hear each other. Only planning uses it.
    #[serde(default)]
    pub hidden: Vec<[String; 2]>,
    /// What differs between stations, by station name.
    #[serde(default)]
    radios: BTreeMap<String, Radio>,
    #[serde(flatten)]
    pub planning: LinkPlanning,
    /// Fields of [`NetConfig`], copied to every station.
    #[serde(flatten)]
    settings: Table,
}

#[derive(Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Radio {
    udp: Option<UdpConfig>,
    kiss: Option<KissConfig>,
    ardop: Option<ArdopConfig>,
    budget: Option<BudgetConfig>,
}

impl Net {
    /// Returns the net as it appears in the configuration of `station`.
    pub fn build_config(&self, station: &str) -> Result<NetConfig> {
        ensure!(
            !self.settings.contains_key("later_stations"),
            "later_stations is set by `thicket provision`; list every station in stations"
        );
        let mut settings = self.settings.clone();
        settings.insert("stations".to_owned(), self.stations.clone().into());
        let mut config: NetConfig = parse_settings(&settings, &[("name", &self.name)], &NET_FIELDS)?;
        if let Some(radio) = self.radios.get(station) {
            config.budget = radio.budget.or(config.budget);
            if radio.udp.is_some() || radio.kiss.is_some() || radio.ardop.is_some() {
                (config.udp, config.kiss, config.ardop) = (radio.udp.clone(), radio.kiss.clone(), radio.ardop);
            }
        }
        Ok(config)
    }

    pub(super) fn respell_stations(&mut self, mut respell_name: impl FnMut(&mut String)) {
        self.stations.iter_mut().chain(self.hidden.iter_mut().flatten()).for_each(&mut respell_name);
        for name in Vec::from_iter(self.radios.keys().cloned()) {
            let mut spelling = name.clone();
            respell_name(&mut spelling);
            // A second entry for one station keeps its key, and is then refused.
            if !self.radios.contains_key(&spelling) {
                let radio = self.radios.remove(&name).expect("the key was listed");
                self.radios.insert(spelling, radio);
            }
        }
    }

    pub(super) fn find_problems(&self, camps: &HashMap<&String, &Camp>) -> Problems {
        let mut problems = Problems::default();
        for name in &self.stations {
            problems.check_value(camps.contains_key(name), "an entry of stations", name, "the name of a camp");
        }
        let radio_names = self.radios.keys().map(|name| ("a key of radios", name));
        for (field, name) in radio_names.chain(self.hidden.iter().flatten().map(|name| ("an entry of hidden", name))) {
            problems.check_value(self.stations.contains(name), field, name, "one of stations");
        }
        problems.check_value(self.stations.len() >= 2, "stations", &self.stations, "at least two camps");
        problems.check_value((0.0..=1.0).contains(&self.loss), "loss", self.loss, "between 0 and 1");
        let build_station = |station: &String| {
            let config = self.build_config(station)?;
            config.resolve_properties().map(|_| config.kiss.and_then(|kiss| kiss.callsign))
        };
        // The file does not describe the radio of a camp that keeps its configuration.
        let is_described = |name: &&String| !camps.get(name).is_some_and(|camp| camp.keep_config);
        match self.stations.iter().filter(is_described).map(build_station).collect::<Result<Vec<_>>>() {
            Err(error) => problems.add_problem(format!("{error:#}")),
            Ok(callsigns) => {
                let is_uniform = callsigns.windows(2).all(|pair| pair[0].is_some() == pair[1].is_some());
                problems.check_value(is_uniform, "kiss.callsign", callsigns, "set for all stations or for none");
            }
        }
        problems
    }
}

/// Removes each group of `links` that is connected through shared KISS ports, and returns a net for it.
///
/// Links on one port share a frequency. As separate links they would repeat each message for every peer, and collide.
pub(super) fn convert_shared_links(links: &mut Vec<Link>, camps: &[Camp]) -> Result<Vec<Net>> {
    let shares_port = |left: &Link, right: &Link| {
        left.list_kiss_ends().any(|(camp, kiss)| {
            let get_port = |kiss: &KissConfig| (kiss.tcp, kiss.serial.clone(), kiss.port);
            right.list_kiss_ends().any(|(other_camp, other)| camp == other_camp && get_port(kiss) == get_port(other))
        })
    };
    let (mut nets, mut index) = (Vec::new(), 0);
    while let Some(offset) = links[index..].iter().position(|link| link.list_kiss_ends().next().is_some()) {
        index += offset;
        let mut group = vec![links.remove(index)];
        while let Some(next) = links.iter().position(|link| group.iter().any(|member| shares_port(link, member))) {
            group.push(links.remove(next));
        }
        if group.len() == 1 {
            links.insert(index, group.remove(0));
            index += 1;
        } else {
            let context = || format!("link {} shares a KISS port, so it becomes part of a net", group[0].get_name());
            nets.push(merge_links(&group, camps).with_context(context)?);
        }
    }
    Ok(nets)
}

/// Returns a net with the least favourable properties of `links`.
fn merge_links(links: &[Link], camps: &[Camp]) -> Result<Net> {
    let configs = links.iter().map(|link| build_link(link, &link.b)).collect::<Result<Vec<_>>>()?;
    let mut radios: BTreeMap<String, Radio> = BTreeMap::new();
    let (mut bps, mut frame_overhead_bytes) = (u32::MAX, 0);
    for (link, config) in links.iter().zip(&configs) {
        ensure!(link.list_kiss_ends().count() == 2, "link {} must have both a_kiss and b_kiss", link.get_name());
        for (name, kiss) in link.list_kiss_ends() {
            let camp = camps.iter().find(|camp| camp.name == name).expect("the names of camps were checked");
            let modems = camp.build_config()?.modems;
            let modem = modems.iter().find(|modem| Some(&modem.name) == config.modem.as_ref());
            bps = bps.min(config.bps).min(modem.map_or(u32::MAX, |modem| modem.bps));
            let header_bytes = if kiss.station.is_some() { STATION_HEADER_BYTES } else { 0 };
            frame_overhead_bytes = frame_overhead_bytes.max(config.frame_overhead_bytes.saturating_sub(header_bytes));
            let radio = radios.entry(name.to_owned()).or_default();
            radio.kiss = Some(KissConfig { station: None, peer_station: None, peer_callsign: None, ..kiss.clone() });
            for budget in config.budget.into_iter().chain(modem.and_then(|modem| modem.budget)) {
                radio.budget = Some(match radio.budget {
                    None => budget,
                    Some(other) if other.window_s == budget.window_s => {
                        BudgetConfig { bytes: other.bytes.min(budget.bytes), ..budget }
                    }
                    Some(_) => bail!("camp {name:?} has budgets with different window_s, but a station has one budget"),
                });
            }
        }
    }
    let find_maximum = |get_field: fn(&LinkConfig) -> u32| configs.iter().map(get_field).max();
    // A software modem keys the radio again for each frame of a burst, so every frame pays for the preamble.
    let preamble_bytes = u64::from(find_maximum(|link| link.preamble_ms).unwrap_or(0)) * u64::from(bps) / 8000;
    match find_maximum(|link| link.block_bytes).map_or(1, u64::from) {
        0 | 1 => frame_overhead_bytes = frame_overhead_bytes.saturating_add(u32::try_from(preamble_bytes)?),
        block_bytes => bps = (u64::from(bps) * block_bytes / (block_bytes + preamble_bytes)) as u32,
    }
    let mut settings = Table::try_from(NetConfig {
        bps: Some(bps),
        latency_ms: find_maximum(|link| link.latency_ms),
        jitter: configs.iter().map(|link| link.jitter).reduce(f64::max),
        frame_overhead_bytes: Some(frame_overhead_bytes),
        mtu_bytes: configs.iter().map(|link| link.get_mtu_bytes()).min(),
        block_bytes: find_maximum(|link| link.block_bytes),
        quiet_hours: configs.iter().find_map(|link| link.quiet_hours.clone()),
        ..NetConfig::default()
    })?;
    settings.remove("name");
    let stations: Vec<String> = radios.keys().cloned().collect();
    let pairs = stations.iter().flat_map(|a| stations.iter().filter(move |b| a < *b).map(|b| [a.clone(), b.clone()]));
    let is_linked = |pair: &[String; 2]| links.iter().any(|link| pair.contains(&link.a) && pair.contains(&link.b));
    Ok(Net {
        name: configs[0].modem.as_ref().map_or(links[0].get_name(), |modem| format!("{}-{modem}", links[0].a)),
        hidden: pairs.filter(|pair| !is_linked(pair)).collect(),
        loss: links.iter().map(|link| link.loss).fold(0.0, f64::max),
        planning: LinkPlanning::merge_worst(links.iter().map(|link| &link.planning)),
        stations,
        radios,
        settings,
    })
}
