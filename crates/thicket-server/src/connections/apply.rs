//! The effect of one link's or net's entry on one server's configuration.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use super::Device;
use crate::config::{KissConfig, NetConfig, ServerConfig};
use crate::roster::{Connection, NetEntry, Radio};

/// A link or net keeps its device, and a new one takes it from `devices`. A net that `config` has only gains stations.
pub(crate) fn apply_entry(
    config: &mut ServerConfig,
    entry: &Connection,
    devices: &BTreeMap<String, Device>,
) -> Result<()> {
    let describe_missing = |name| format!("its modem is not known; name it with `thicket link device {name:?}`");
    match entry {
        Connection::RemovedLink { name, .. } => config.links.retain(|link| link.name != *name),
        Connection::Link { link, .. } => {
            let (mut link, index) = (link.clone(), config.links.iter().position(|other| other.name == link.name));
            if let Some(kiss) = &mut link.kiss {
                let current = index.and_then(|index| config.links[index].kiss.as_ref()).map(Device::from_kiss);
                let device =
                    devices.get(&link.name).or(current.as_ref()).with_context(|| describe_missing(&link.name))?;
                device.apply_to_kiss(kiss);
            }
            match index {
                Some(index) => config.links[index] = link,
                None => config.links.push(link),
            }
        }
        Connection::Net(entry) if !entry.has_member(&config.name) => {
            config.nets.retain(|net| net.name != entry.net.name)
        }
        Connection::Net(entry) => match config.nets.iter_mut().find(|net| net.name == entry.net.name) {
            Some(net) => net.later_stations.clone_from(&entry.net.later_stations),
            None => {
                let Radio { budget, callsign, has_device } =
                    entry.radios.get(&config.name).cloned().unwrap_or_default();
                let kiss = callsign.map(|callsign| KissConfig { callsign: Some(callsign), ..KissConfig::default() });
                let mut net = NetConfig { budget, kiss, ..entry.net.clone() };
                match (devices.get(&net.name), config.nets.first().filter(|_| config.mobile)) {
                    (Some(device), _) => device.apply_to_net(&mut net),
                    (None, Some(other)) => {
                        (net.udp, net.kiss, net.ardop) = (other.udp.clone(), other.kiss.clone(), other.ardop)
                    }
                    (None, None) => ensure!(!has_device, describe_missing(&net.name)),
                }
                config.nets.push(net);
            }
        },
    }
    Ok(())
}

/// Returns `entry` with the settings that `config` has for that net, and with the longer of the two station lists. Fails if the
/// lists give one number to two stations, since this server could then exchange no key with those that have the other.
pub(crate) fn reconcile_entry(config: &ServerConfig, entry: &Connection) -> Result<Connection> {
    let Connection::Net(net_entry) = entry else { return Ok(entry.clone()) };
    let Some(current) = config.nets.iter().find(|net| net.name == net_entry.net.name) else { return Ok(entry.clone()) };
    let mut lists = [&current.later_stations, &net_entry.net.later_stations];
    lists.sort_by_key(|list| list.len());
    ensure!(
        BTreeSet::from_iter(&current.stations) == BTreeSet::from_iter(&net_entry.net.stations)
            && lists[1].starts_with(lists[0]),
        "its stations {:?} do not continue this server's {:?}, so it was signed from an outdated directory",
        Vec::from_iter(net_entry.net.list_stations()),
        Vec::from_iter(current.list_stations())
    );
    let net = NetConfig {
        later_stations: lists[1].clone(),
        budget: None,
        udp: None,
        kiss: None,
        ardop: None,
        ..current.clone()
    };
    let radios = BTreeMap::from([(config.name.clone(), Radio::from_config(current))]);
    Ok(Connection::Net(NetEntry { net, former_stations: net_entry.former_stations.clone(), radios }))
}

/// Lists the servers to which `entry` changes or removes a connection of `config`.
pub(crate) fn find_endangered_peers(config: &ServerConfig, entry: &Connection) -> Vec<String> {
    let find_link = |name: &String| config.links.iter().find(|link| link.name == *name);
    match entry {
        Connection::Link { camp, link } => {
            let current = find_link(&link.name).filter(|current| Connection::from_link(camp, current) != *entry);
            Vec::from_iter(current.map(|current| current.peer.clone()))
        }
        Connection::RemovedLink { name, .. } => Vec::from_iter(find_link(name).map(|link| link.peer.clone())),
        Connection::Net(entry) => {
            let left_net = config.nets.iter().find(|net| net.name == entry.net.name && !entry.has_member(&config.name));
            left_net
                .iter()
                .flat_map(|net| net.list_stations())
                .filter(|station| **station != config.name)
                .cloned()
                .collect()
        }
    }
}
