//! The camps, links, net and rooms of the demo.

use anyhow::Result;
use thicket_sim::generator::{GeneratorOptions, Preset, generate_scenario};
use thicket_sim::scenario::{Link, Net, Node, Room, Scenario};

use super::TOPOLOGY_SEED;

const ROOM_NAMES: [&str; 3] = ["operations", "logistics", "medical"];
const NET_NAME: &str = "valley";
/// The camps whose only radio is on the net.
const NET_CAMP_COUNT: usize = 3;
const MIN_NODE_COUNT_WITH_NET: usize = 8;

pub(super) fn build_scenario(node_count: usize) -> Result<Scenario> {
    let has_net = node_count >= MIN_NODE_COUNT_WITH_NET;
    let options = GeneratorOptions {
        preset: Preset::Demo,
        seed: TOPOLOGY_SEED,
        node_count: Some(if has_net { node_count - NET_CAMP_COUNT } else { node_count }),
        ..GeneratorOptions::default()
    };
    let rooms = ROOM_NAMES.map(|name| Room::new(name.to_owned(), (0..node_count).collect()));
    let mut scenario = Scenario { rooms: rooms.into(), workload: Vec::new(), ..generate_scenario(&options)? };
    if has_net {
        add_net(&mut scenario);
    }
    Ok(scenario)
}

/// Adds the net's camps before the last one, which the instructions use. The camp with the most links feeds them, and two
/// of them are hidden from each other.
fn add_net(scenario: &mut Scenario) {
    let first_camp = scenario.nodes.len() - 1;
    scenario.nodes =
        (0..scenario.nodes.len() + NET_CAMP_COUNT).map(|index| Node::new(format!("camp-{index:03}"))).collect();
    for end in scenario.links.iter_mut().flat_map(|link| [&mut link.a, &mut link.b]).filter(|end| **end == first_camp) {
        *end += NET_CAMP_COUNT;
    }
    let links_by_node = scenario.list_links_by_node();
    let feeder = (0..links_by_node.len()).max_by_key(|&node| links_by_node[node].len()).expect("the demo has nodes");
    let camps = first_camp..first_camp + NET_CAMP_COUNT;
    let pairs = camps.clone().map(|camp| (feeder, camp)).chain(camps.skip(1).map(|camp| (camp - 1, camp)));
    scenario.links.extend(pairs.enumerate().map(|(index, (a, b))| Link {
        net: Some(NET_NAME.to_owned()),
        jitter: 0.4,
        loss: 0.02,
        frame_overhead_bytes: 6,
        preamble_ms: 400,
        ..Link::new(format!("{NET_NAME}-{index}"), a, b, 1200, 300)
    }));
    scenario.nets.push(Net::new(NET_NAME));
}

#[cfg(test)]
mod tests {
    use thicket_sim::analysis::Resilience;
    use thicket_sim::scenario::Media;

    use super::*;

    #[test]
    fn demo_is_connected_and_has_a_net_from_eight_camps() {
        for node_count in [2, 7, 8, 12] {
            let scenario = build_scenario(node_count).unwrap();
            scenario.validate().unwrap();
            assert!(scenario.nodes.len() == node_count && Resilience::new(&scenario).disconnected_nodes.is_empty());
            let station_count: usize = Media::new(&scenario).nets.iter().map(|net| net.stations.len()).sum();
            assert_eq!(station_count, if node_count < 8 { 0 } else { 4 });
        }
    }
}
