//! Derives each node's protocol configuration from a scenario.
//!
//! Node `i` is `ServerId(i)`, configured room `i` is `RoomId::from_configured_index(i)`, and a node's links are in the order of
//! [`Scenario::list_links_by_node`], its nets in that of [`Media::list_nets`].
//! The layout follows from the nominal links, as in provisioning. A node is not told the loss rates, the faults or the workload.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use thicket_config::{DialConfig, LinkConfig, ModemConfig, NetConfig, SBD_DOWNLINK_MTU_BYTES};
use thicket_core::directory::{Access, Description, RoomSeed, Roster, RosterServer};
use thicket_core::{
    Config, ConfigError, Federation, Key, NetMode, NetModes, RoomId, ServerId, Station, derive_public_key, plan_layout,
};

use crate::scenario::{Link, Media, Medium, Mode, Net, Priority, Room, Scenario};

/// Returns the configuration of every node. The keys are derived from `seed`, so they are not secret.
pub fn build_node_configs(
    scenario: &Scenario,
    tree_count: usize,
    redundancy: usize,
    seed: u64,
) -> Result<Vec<Config>, ConfigError> {
    if u16::try_from(scenario.nodes.len()).is_err() {
        return Err(ConfigError {
            field: "the node count".to_owned(),
            value: scenario.nodes.len().to_string(),
            requirement: format!("at most {}", u16::MAX),
        });
    }
    let list_servers = |nodes: &[usize]| nodes.iter().map(|&node| ServerId(node as u16)).collect();
    let rooms = scenario.list_configured_rooms().map(|room| list_servers(&room.nodes));
    let urgent_only = scenario.list_configured_rooms().map(|room| list_servers(&room.urgent_only_nodes));
    let federation = Arc::new(Federation::new(rooms.collect(), tree_count, redundancy)?.with_urgent_only(urgent_only));
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let private_keys: Vec<Key> = scenario.nodes.iter().map(|_| rng.random()).collect();
    let public_keys: Vec<Key> = private_keys.iter().map(derive_public_key).collect();

    let media = Media::new(scenario);
    let build_net = |net: usize| {
        let build_station =
            |&node: &usize| Station { server: ServerId(node as u16), public_key: public_keys[node], is_retired: false };
        let stations = media.nets[net].stations.iter().map(build_station).collect();
        let config = build_net_config(scenario, &media, net).to_core_config(stations);
        let Net { modes, mode_detection, .. } = &scenario.nets[net];
        let faster = modes.iter().skip(1).map(build_net_mode).collect();
        let modes = NetModes { faster, has_detection: *mode_detection };
        thicket_core::NetConfig { modes, ..config.expect("every required field is set") }
    };
    let build_entry = |&public_key: &Key| RosterServer { public_key, version: 0, is_retired: false };
    let signed_rooms = scenario.list_configured_rooms().enumerate().filter(|(_, room)| room.signed);
    let roster = Arc::new(Roster {
        servers: public_keys.iter().map(build_entry).collect(),
        rooms: signed_rooms
            .map(|(index, room)| Arc::new(build_room_seed(RoomId::from_configured_index(index), room)))
            .collect(),
        ..Roster::default()
    });

    let build_config = |(node, link_indexes): (usize, Vec<usize>)| {
        let modems = &scenario.nodes[node].modems;
        let links = link_indexes.iter().map(|&index| {
            let link = &scenario.links[index];
            let peer = link.get_peer(node);
            let config = build_link_config(scenario, node, link).to_core_config(
                ServerId(peer as u16),
                public_keys[peer],
                modems,
            );
            thicket_core::LinkConfig { keep_alive: link.get_keep_alive_s(node).map(Duration::from_secs_f64), ..config }
        });
        let config = Config {
            server: ServerId(node as u16),
            private_key: private_keys[node],
            previous_private_key: None,
            history_limit: None,
            carried_servers: Vec::new(),
            roster: roster.clone(),
            accepts_any_user: true,
            federation: federation.clone(),
            links: links.collect(),
            modems: modems.iter().map(ModemConfig::to_core_config).collect(),
            nets: media.list_nets(node).into_iter().map(build_net).collect(),
            text_model: thicket_core::BUILTIN_TEXT_MODEL,
        };
        let node_name = &scenario.nodes[node].name;
        config.validate().map_err(|error| ConfigError { field: format!("{} of {node_name}", error.field), ..error })?;
        Ok(config)
    };
    let configs = scenario.list_links_by_node().into_iter().enumerate().map(build_config);
    let mut configs: Vec<Config> = configs.collect::<Result<_, ConfigError>>()?;
    let links_by_server: Vec<_> = configs.iter().map(|config| config.links.clone()).collect();
    let federation = Arc::new(Federation::clone(&federation).with_layout(plan_layout(&federation, &links_by_server))?);
    configs.iter_mut().for_each(|config| config.federation = federation.clone());
    Ok(configs)
}

fn build_net_mode(mode: &Mode) -> NetMode {
    NetMode {
        bps: mode.bps.into(),
        mtu_bytes: mode.mtu_bytes as usize,
        block_bytes: mode.block_bytes as usize,
        preamble: Duration::from_millis(mode.preamble_ms.into()),
    }
}

/// Returns the roster's entry for `room`. An unsigned room of the founding needs none.
pub fn build_room_seed(id: RoomId, room: &Room) -> RoomSeed {
    RoomSeed {
        id,
        description: Description { name: room.name.clone(), access: Access::Open, is_urgent: false },
        servers: room.list_receivers(Priority::Urgent).map(|node| ServerId(node as u16)).collect(),
        version: 0,
        past_servers: BTreeSet::new(),
        administrators: BTreeSet::new(),
        is_restricted: false,
        unrestricted_version: None,
        is_signed: room.signed,
        administering_servers: BTreeSet::new(),
    }
}

/// Returns the settings of `net` as the configuration file of each station has them, without an adapter.
pub fn build_net_config(scenario: &Scenario, media: &Media, net: usize) -> NetConfig {
    let link = &scenario.links[media.get_settings_link(Medium::Net(net))];
    let (latency_ms, jitter) = media.nets[net].compute_nominal_delay(&scenario.links);
    NetConfig {
        name: scenario.nets[net].name.clone(),
        stations: media.nets[net].stations.iter().map(|&node| scenario.nodes[node].name.clone()).collect(),
        bps: Some(link.bps),
        latency_ms: Some(latency_ms),
        jitter: Some(jitter),
        frame_overhead_bytes: Some(link.frame_overhead_bytes),
        mtu_bytes: Some(link.mtu_bytes),
        block_bytes: Some(link.block_bytes),
        preamble_ms: Some(link.preamble_ms),
        carrier_sense: Some(scenario.nets[net].has_carrier_sense()),
        budget: link.budget,
        ..NetConfig::default()
    }
}

/// Returns the settings of `link` as the configuration file of `node` has them, without an adapter.
pub fn build_link_config(scenario: &Scenario, node: usize, link: &Link) -> LinkConfig {
    LinkConfig {
        jitter: link.jitter,
        frame_overhead_bytes: link.frame_overhead_bytes,
        mtu_bytes: Some(if link.mailbox.is_some() && node == link.a {
            link.mtu_bytes.min(SBD_DOWNLINK_MTU_BYTES)
        } else {
            link.mtu_bytes
        }),
        mailbox: link.mailbox,
        block_bytes: link.block_bytes,
        preamble_ms: link.preamble_ms,
        modem: scenario.nodes[node].find_modem(link).and(link.modem.clone()),
        budget: link.budget,
        half_duplex: link.half_duplex,
        dial: link.dial.as_ref().map(|dial| {
            Box::new(DialConfig {
                address: format_callsign(node),
                peer_address: format_callsign(link.get_peer(node)),
                batch_s: dial.batch_s,
                check_interval_s: dial.check_interval_s,
                ..DialConfig::default()
            })
        }),
        ..LinkConfig::new(&link.name, &scenario.nodes[link.get_peer(node)].name, link.bps, link.latency_ms)
    }
}

/// Returns the address of the connected modems of `node`.
pub fn format_callsign(node: usize) -> String {
    format!("N{node:02}")
}
