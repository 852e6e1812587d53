//! Derives each node's protocol configuration from a scenario.
//!
//! Node `i` is `ServerId(i)`, room `i` is `RoomId::from_configured_index(i)`, and a node's links are in the order of
//! [`Scenario::list_links_by_node`]. A node is not told the other links, the loss rates, the faults or the workload.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use thicket_core::{
    Budget, Config, ConfigError, Federation, Key, LinkConfig, ModemConfig, ServerId, derive_public_key,
};

use crate::scenario::{self, Link, Scenario};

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
    let rooms = scenario.rooms.iter().map(|room| room.nodes.iter().map(|&node| ServerId(node as u16)).collect());
    let federation = Arc::new(Federation::new(rooms.collect(), tree_count, redundancy)?);
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    let private_keys: Vec<Key> = scenario.nodes.iter().map(|_| rng.random()).collect();
    let public_keys: Vec<Key> = private_keys.iter().map(derive_public_key).collect();

    let build_config = |(node, link_indexes): (usize, Vec<usize>)| {
        let links = link_indexes.iter().map(|&index| &scenario.links[index]);
        let modems = scenario.nodes[node].modems.iter();
        let config = Config {
            server: ServerId(node as u16),
            private_key: private_keys[node],
            previous_private_key: None,
            federation: federation.clone(),
            links: links.map(|link| build_link_config(scenario, node, link, &public_keys)).collect(),
            modems: modems
                .map(|modem| ModemConfig { bps: modem.bps.into(), budget: modem.budget.map(convert_budget) })
                .collect(),
            text_model: 0,
        };
        let node_name = &scenario.nodes[node].name;
        config.validate().map_err(|error| ConfigError { field: format!("{} of {node_name}", error.field), ..error })?;
        Ok(config)
    };
    scenario.list_links_by_node().into_iter().enumerate().map(build_config).collect()
}

fn build_link_config(scenario: &Scenario, node: usize, link: &Link, public_keys: &[Key]) -> LinkConfig {
    let peer = link.get_peer(node);
    LinkConfig {
        peer: ServerId(peer as u16),
        peer_public_key: public_keys[peer],
        bps: link.bps.into(),
        latency: Duration::from_millis(link.latency_ms.into()),
        jitter: link.jitter,
        frame_overhead_bytes: link.frame_overhead_bytes as usize,
        mtu_bytes: link.mtu_bytes as usize,
        block_bytes: link.block_bytes as usize,
        preamble: Duration::from_millis(link.preamble_ms.into()),
        turnaround: link.half_duplex.map(|half_duplex| Duration::from_millis(half_duplex.turnaround_ms.into())),
        budget: link.budget.map(convert_budget),
        modem: scenario.nodes[node].find_modem(link),
    }
}

fn convert_budget(budget: scenario::Budget) -> Budget {
    Budget { bytes: budget.bytes, window: Duration::from_micros(scenario::convert_seconds_to_us(budget.window_s)) }
}
