//! Assigns the nodes of a scenario to the hosts of a run.

use std::cmp::Reverse;

use itertools::Itertools;
use petgraph::unionfind::UnionFind;
use thicket_sim::scenario::Scenario;

pub(super) struct HostAssignment {
    /// Indexed by node.
    hosts: Vec<usize>,
}

impl HostAssignment {
    /// The stations of nets that share a station stay together, since collisions depend on the timing of all of them.
    /// The largest such group goes first, each to the host with the fewest nodes. Without nets, that is round-robin.
    pub fn new(scenario: &Scenario, host_count: usize) -> Self {
        let mut sets = UnionFind::new(scenario.nodes.len());
        for link in scenario.links.iter().filter(|link| link.net.is_some()) {
            sets.union(link.a, link.b);
        }
        let groups = (0..scenario.nodes.len()).into_group_map_by(|&node| sets.find(node)).into_values();
        let (mut hosts, mut node_counts) =
            (vec![0; scenario.nodes.len()], vec![0; host_count.min(scenario.nodes.len())]);
        for group in groups.sorted_by_key(|group| (Reverse(group.len()), group[0])) {
            let host = node_counts.iter().position_min().expect("a run has a host");
            node_counts[host] += group.len();
            group.into_iter().for_each(|node| hosts[node] = host);
        }
        Self { hosts }
    }

    pub fn get_host(&self, node: usize) -> usize {
        self.hosts[node]
    }

    pub fn iter_nodes(&self, host: usize) -> impl Iterator<Item = usize> {
        self.hosts.iter().positions(move |&other| other == host)
    }
}

#[cfg(test)]
mod tests {
    use thicket_sim::generator::{GeneratorOptions, Preset, generate_scenario};

    use super::*;

    fn generate_topology(preset: Preset) -> Scenario {
        generate_scenario(&GeneratorOptions { preset, duration_s: Some(601.0), ..GeneratorOptions::default() }).unwrap()
    }

    #[test]
    fn keeps_each_net_on_one_host_and_balances_hosts() {
        let scenario = generate_topology(Preset::Mixed);
        let assignment = HostAssignment::new(&scenario, 10);
        let net_links = Vec::from_iter(scenario.links.iter().filter(|link| link.net.is_some()));
        assert!(
            !net_links.is_empty()
                && net_links.iter().all(|link| assignment.get_host(link.a) == assignment.get_host(link.b))
        );
        assert!((0..10).all(|host| assignment.iter_nodes(host).count() == 30));
    }

    #[test]
    fn assigns_round_robin_without_nets() {
        let assignment = HostAssignment::new(&generate_topology(Preset::Idle), 7);
        assert!((0..300).all(|node| assignment.get_host(node) == node % 7));
    }
}
