//! The effect of one link's or net's entry on one server's configuration.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};

use super::Device;
use crate::config::{KissConfig, LinkConfig, NetConfig, ServerConfig};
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
            if let Some(sbd) = &mut link.sbd {
                let current = index.and_then(|index| config.links[index].sbd.as_ref()).map(Device::from_sbd);
                devices
                    .get(&link.name)
                    .or(current.as_ref())
                    .with_context(|| describe_missing(&link.name))?
                    .apply_to_sbd(sbd);
            }
            if let Some(dial) = &mut link.dial {
                // A radio's further link has the same address.
                let others =
                    config.links.iter().filter_map(|other| Some((other.name != link.name, other.dial.as_ref()?)));
                let others = others.filter(|(is_other, other)| {
                    other.driver == dial.driver && (!is_other || other.address == dial.address)
                });
                let current = others.min_by_key(|(is_other, _)| *is_other).map(|(_, other)| Device::from_dial(other));
                devices.get(&link.name).or(current.as_ref()).into_iter().for_each(|device| device.apply_to_dial(dial));
                ensure!(dial.get_tcp_address().is_some() || dial.serial.is_some(), describe_missing(&link.name));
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
            // A larger budget endangers nothing, and a spent one could not pay for the checks of its correction.
            let is_harmless = |current: &LinkConfig| {
                let keeps_budget = link.budget.is_none_or(|budget| {
                    current.budget.is_some_and(|old| budget.bytes >= old.bytes && budget.window_s <= old.window_s)
                });
                keeps_budget
                    && Connection::from_link(camp, &LinkConfig { budget: link.budget, ..current.clone() }) == *entry
            };
            let current = find_link(&link.name).filter(|current| !is_harmless(current));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::BudgetConfig;

    #[test]
    fn only_a_change_that_just_raises_the_budget_needs_no_trial() {
        let build_link = |budget: Option<(u64, f64)>, bps| LinkConfig {
            budget: budget.map(|(bytes, window_s)| BudgetConfig { bytes, window_s }),
            ..LinkConfig::new("hq-east", "east", bps, 700)
        };
        let config = ServerConfig { links: vec![build_link(Some((30_000, 7200.0)), 1200)], ..ServerConfig::new("hq") };
        for (budget, bps, needs_trial) in [
            (Some((30_000_000, 7200.0)), 1200, false),
            (None, 1200, false),
            (Some((20_000, 7200.0)), 1200, true),
            (Some((30_000, 86_400.0)), 1200, true),
            (None, 300, true),
        ] {
            let peers = find_endangered_peers(&config, &Connection::from_link("hq", &build_link(budget, bps)));
            assert_eq!(peers.len(), usize::from(needs_trial), "budget={budget:?} bps={bps}");
        }
    }
}
