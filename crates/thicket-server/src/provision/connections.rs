//! Keeps the links and nets in the coordinator's roster, and finds which of them a federation file changes.

use std::collections::{BTreeMap, HashMap};

use anyhow::Result;

use super::FederationFile;
use crate::config::{NetConfig, ServerConfig};
use crate::connections::apply_entry;
use crate::roster::{Connection, ConnectionUpdate, NetEntry, Radio, Roster};

fn build_net_entry(net: &NetConfig) -> NetEntry {
    let net = NetConfig { budget: None, udp: None, kiss: None, ardop: None, ..net.clone() };
    NetEntry { net, former_stations: Vec::new(), radios: BTreeMap::new() }
}

fn add_radio(entry: &mut NetEntry, station: &str, net: &NetConfig) {
    let radio = Radio::from_config(net);
    entry.radios.extend((radio != Radio::default()).then(|| (station.to_owned(), radio)));
}

/// Adds the links and nets of `configs` that `roster` lacks, for a directory of an earlier release or a rebuilt one.
pub(super) fn record_existing_connections<'a>(
    roster: &mut Roster,
    configs: impl IntoIterator<Item = &'a ServerConfig>,
) {
    let mut nets = BTreeMap::new();
    for config in configs {
        for entry in config.links.iter().map(|link| Connection::from_link(&config.name, link)) {
            roster.connections.entry(entry.get_label()).or_insert(ConnectionUpdate { version: 0, entry });
        }
        for net in &config.nets {
            add_radio(nets.entry(&net.name).or_insert_with(|| build_net_entry(net)), &config.name, net);
        }
    }
    for entry in nets.into_values().map(Connection::Net) {
        roster.connections.entry(entry.get_label()).or_insert(ConnectionUpdate { version: 0, entry });
    }
}

/// Returns the nets of `file` and the former ones of `roster`, with the numbers that `roster` has given to their stations.
fn build_net_entries(file: &FederationFile, roster: &Roster) -> Result<BTreeMap<String, NetEntry>> {
    let mut entries = BTreeMap::new();
    for update in roster.connections.values() {
        if let Connection::Net(previous) = &update.entry {
            let former_stations = previous.net.list_stations().cloned().collect();
            entries.insert(
                previous.net.name.clone(),
                NetEntry { former_stations, radios: BTreeMap::new(), ..previous.clone() },
            );
        }
    }
    for net in &file.nets {
        let mut entry = build_net_entry(&net.build_config("")?);
        if let Some(previous) = entries.remove(&net.name).map(|previous| previous.net) {
            let added = net.stations.iter().filter(|station| !previous.list_stations().any(|other| other == *station));
            entry.net.later_stations = previous.later_stations.iter().chain(added).cloned().collect();
            entry.former_stations =
                previous.list_stations().filter(|station| !net.stations.contains(station)).cloned().collect();
            entry.net.stations = previous.stations;
        }
        for station in &net.stations {
            add_radio(&mut entry, station, &net.build_config(station)?);
        }
        entries.insert(net.name.clone(), entry);
    }
    Ok(entries)
}

/// Stores the links of `configs` and the nets of `file` in `roster`, which does not have the new camps yet, and returns the updates.
/// Gives `configs` the stations' numbers and the versions.
pub(super) fn update_connections(
    file: &FederationFile,
    configs: &mut [ServerConfig],
    roster: &mut Roster,
) -> Result<Vec<ConnectionUpdate>> {
    let nets = build_net_entries(file, roster)?;
    let indexes: HashMap<_, _> =
        configs.iter().enumerate().map(|(index, config)| (config.name.clone(), index)).collect();
    let links =
        configs.iter().flat_map(|config| config.links.iter().map(|link| Connection::from_link(&config.name, link)));
    let mut entries = BTreeMap::from_iter(
        links.chain(nets.values().cloned().map(Connection::Net)).map(|entry| (entry.get_label(), entry)),
    );
    let camps = file.index_camps();
    for (label, update) in &roster.connections {
        // A camp drops its links to a retired one by itself.
        if let Connection::Link { camp, link } = &update.entry
            && indexes.contains_key(camp)
            && camps.get(&link.peer).is_some_and(|peer| !peer.retired)
        {
            entries
                .entry(label.clone())
                .or_insert(Connection::RemovedLink { camp: camp.clone(), name: link.name.clone() });
        }
    }
    let mut updates = Vec::new();
    for (label, entry) in entries {
        let version = match roster.connections.get(&label) {
            Some(current) if current.entry == entry => continue,
            Some(current) => current.version.saturating_add(1),
            None => entry.list_camps().iter().any(|camp| roster.find_server(camp).is_some()).into(),
        };
        let update = ConnectionUpdate { version, entry };
        updates.extend((version > 0).then(|| update.clone()));
        roster.connections.insert(label, update);
    }
    for (label, update) in roster.connections.iter().filter(|(_, update)| update.version > 0) {
        for &index in update.entry.list_camps().into_iter().filter_map(|camp| indexes.get(camp)) {
            configs[index].versions.insert(label.clone(), update.version);
        }
    }
    for config in configs.iter_mut().filter(|config| !config.nets.is_empty()) {
        for net in &mut config.nets {
            let numbered = &nets[&net.name].net;
            (net.stations, net.later_stations) = (numbered.stations.clone(), numbered.later_stations.clone());
        }
        let problems = config.find_problems().into_result();
        problems.map_err(|problems| {
            anyhow::anyhow!(
                "camp {}: {problems}; a station that has left a net keeps its number, so give a full net a new name",
                config.name
            )
        })?;
    }
    Ok(updates)
}

/// Returns whether `updates` turn `previous` into `current`, so that the camp needs no new file.
pub(super) fn is_conveyed(mut previous: ServerConfig, current: &ServerConfig, updates: &[ConnectionUpdate]) -> bool {
    let mut updates = updates.iter().filter(|update| update.entry.list_camps().contains(&&current.name)).peekable();
    if updates.peek().is_none()
        || updates.try_for_each(|update| apply_entry(&mut previous, &update.entry, &BTreeMap::new())).is_err()
    {
        return false;
    }
    let [previous, current] = [previous, current.clone()].map(|mut config| {
        config.links.sort_by(|left, right| left.name.cmp(&right.name));
        config.nets.sort_by(|left, right| left.name.cmp(&right.name));
        ServerConfig { versions: BTreeMap::new(), ..config }
    });
    previous == current
}
