//! Derives the roster and each node's configuration file from a scenario.
//!
//! A node is not told the loss rates, the faults or the workload.

use std::net::SocketAddr;

use thicket_server::config::{NetConfig, ServerConfig, TextConfig, UdpConfig};
use thicket_server::keys::ServerKey;
use thicket_server::roster::{Roster, RosterRoom, RosterServer};

use super::directory::NodeFiles;
use crate::emulator::Proxies;
use thicket_sim::node_config::{build_link_config, build_net_config};
use thicket_sim::scenario::{Media, Priority, Room, Scenario};

/// Returns a roster with the default tree count and redundancy. `keys` has one entry for each node.
pub fn build_roster(scenario: &Scenario, keys: &[ServerKey]) -> Roster {
    let get_name = |node: usize| scenario.nodes[node].name.clone();
    let build_room = |room: &Room| RosterRoom {
        name: room.name.clone(),
        servers: room.list_receivers(Priority::Urgent).map(get_name).collect(),
        urgent_only_servers: room.urgent_only_nodes.iter().copied().map(get_name).collect(),
        signed: room.signed,
        ..RosterRoom::default()
    };
    let servers =
        scenario.nodes.iter().zip(keys).map(|(node, key)| RosterServer::new(&node.name, key.get_public_key()));
    Roster {
        servers: servers.collect(),
        rooms: scenario.list_configured_rooms().map(|room| build_room(room).into()).collect(),
        ..Roster::default()
    }
}

/// Returns the configuration of `node`, which uses `address` for both its clients (TCP) and its links (UDP).
pub fn build_server_config(
    scenario: &Scenario,
    node: usize,
    files: &NodeFiles,
    address: SocketAddr,
    proxies: &Proxies,
) -> ServerConfig {
    let links =
        scenario.links.iter().enumerate().filter(|(_, link)| link.get_ends().contains(&node) && link.net.is_none());
    let links = links.map(|(index, link)| {
        let (mut config, remote) = (build_link_config(scenario, node, link), proxies.get_peer_address(index, node));
        match &mut config.dial {
            Some(dial) => dial.tcp = Some(remote),
            None => {
                config.udp =
                    Some(UdpConfig { keep_alive_s: link.get_keep_alive_s(node), ..UdpConfig::new(address, remote) })
            }
        }
        config
    });
    let media = Media::new(scenario);
    let nets = media.list_nets(node).into_iter().map(|net| NetConfig {
        udp: Some(UdpConfig::new(address, proxies.get_peer_address(media.nets[net].links[0], node))),
        ..build_net_config(scenario, &media, net)
    });
    ServerConfig {
        key_file: files.key.clone(),
        roster_file: files.roster.clone(),
        data_directory: files.data.clone(),
        listen: address,
        modems: scenario.nodes[node].modems.clone(),
        links: links.collect(),
        nets: nets.collect(),
        text: TextConfig {
            model: scenario.nodes[node].text_model.clone(),
            additional_models: scenario.list_text_models(),
        },
        ..ServerConfig::new(&scenario.nodes[node].name)
    }
}
