//! Searches for sets of nodes that share a small inbound capacity.
//!
//! The core is the tenth of the nodes with the highest capacity. The search takes the minimum cut between the core and
//! each other node, then grows each thin cut by one neighbor at a time. It is a heuristic: a tighter cut may exist.

use std::collections::{BTreeMap, BTreeSet};

use petgraph::unionfind::UnionFind;

use super::Network;

/// Cuts with more capacity than this are not grown.
pub(super) const THIN_CUT_BPS: f64 = 2400.0;
/// A node whose links sum to more than this does not start a search.
const WELL_CONNECTED_BPS: f64 = 4.0 * THIN_CUT_BPS;
const SATURATION_TOLERANCE_BPS: f64 = 1e-6;

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Cut {
    /// The nodes behind the cut, ascending.
    pub(crate) nodes: Vec<usize>,
    pub(crate) capacity_bps: f64,
}

/// Returns a cut for each single node, and the group cuts found in `growth_steps` rounds of growth.
pub(crate) fn find_thin_cuts(network: &Network, growth_steps: usize) -> Vec<Cut> {
    let node_capacities = network.compute_node_capacities();
    let components = network.find_components();
    let mut ranking: Vec<usize> = (0..node_capacities.len()).filter(|&node| components.is_in_main(node)).collect();
    let get_name = |node: usize| &network.scenario.nodes[node].name;
    ranking.sort_by(|&x, &y| node_capacities[y].total_cmp(&node_capacities[x]).then(get_name(x).cmp(get_name(y))));
    let (core, periphery) = ranking.split_at((ranking.len() / 10).max(2).min(ranking.len()));
    let mut graph = FlowGraph::new(network, core);

    let mut capacities: BTreeMap<Vec<usize>, f64> = BTreeMap::new();
    let start_nodes = periphery.iter().filter(|&&node| graph.sum_link_rates(node) <= WELL_CONNECTED_BPS);
    let mut candidates: BTreeSet<Vec<usize>> = start_nodes.map(|&node| vec![node]).collect();
    for remaining_steps in (0..=growth_steps).rev() {
        for candidate in std::mem::take(&mut candidates) {
            let cut = graph.find_minimum_cut(&candidate);
            let is_new = capacities.insert(cut.nodes.clone(), cut.capacity_bps).is_none();
            if is_new && remaining_steps > 0 && cut.capacity_bps <= THIN_CUT_BPS {
                candidates.extend(graph.iter_extensions(&cut.nodes));
            }
        }
    }
    // The flow graph ignores nets and shared modems, which these capacities include.
    for members in &network.media.nets {
        let mut without_net = network.clone();
        members.links.iter().for_each(|&link| without_net.link_bps[link] = None);
        let remaining = without_net.find_components();
        let nodes: Vec<_> = (0..node_capacities.len())
            .filter(|&node| components.is_in_main(node) && !remaining.is_in_main(node))
            .collect();
        let capacity_bps = network.compute_boundary_bps(&nodes);
        // Without a boundary, the net has the whole federation or nobody behind it.
        if capacity_bps > 0.0 {
            capacities.insert(nodes, capacity_bps);
        }
    }
    capacities.extend(node_capacities.into_iter().enumerate().map(|(node, bps)| (vec![node], bps)));
    capacities.into_iter().map(|(nodes, capacity_bps)| Cut { nodes, capacity_bps }).collect()
}

/// Returns the groups of at most half the nodes that are joined by faster links than any which leaves the group.
/// Unlike [`find_thin_cuts`], it also finds a region that has a node of the core.
pub(crate) fn find_cluster_cuts(network: &Network) -> Vec<Cut> {
    let node_count = network.scenario.nodes.len();
    let mut links: Vec<_> = network.iter_links().collect();
    links.sort_by(|x, y| y.1.total_cmp(&x.1));
    let (mut clusters, mut cuts) = (UnionFind::new(node_count), Vec::new());
    for (link, _) in links {
        if clusters.union(link.a, link.b) {
            let nodes: Vec<_> = (0..node_count).filter(|&node| clusters.equiv(node, link.a)).collect();
            if 2 * nodes.len() <= node_count {
                cuts.push(Cut { capacity_bps: network.compute_boundary_bps(&nodes), nodes });
            }
        }
    }
    cuts
}

/// One direction of a link. Edges `2k` and `2k + 1` are opposite.
struct Edge {
    target: usize,
    capacity_bps: f64,
    flow_bps: f64,
}

/// Edmonds-Karp with reusable buffers, so that each of thousands of searches costs only the nodes that it visits.
struct FlowGraph {
    edges: Vec<Edge>,
    edges_by_node: Vec<Vec<usize>>,
    is_core: Vec<bool>,
    is_visited: Vec<bool>,
    /// The edge over which the last search reached each visited node, or `None` for a source.
    parent_edges: Vec<Option<usize>>,
    visited_nodes: Vec<usize>,
}

impl FlowGraph {
    fn new(network: &Network, core: &[usize]) -> Self {
        let node_count = network.scenario.nodes.len();
        let mut graph = Self {
            edges: Vec::new(),
            edges_by_node: vec![Vec::new(); node_count],
            is_core: (0..node_count).map(|node| core.contains(&node)).collect(),
            is_visited: vec![false; node_count],
            parent_edges: vec![None; node_count],
            visited_nodes: Vec::new(),
        };
        for (link, capacity_bps) in network.iter_links() {
            for source in link.get_ends() {
                graph.edges_by_node[source].push(graph.edges.len());
                graph.edges.push(Edge { target: link.get_peer(source), capacity_bps, flow_bps: 0.0 });
            }
        }
        graph
    }

    fn sum_link_rates(&self, node: usize) -> f64 {
        self.edges_by_node[node].iter().map(|&edge| self.edges[edge].capacity_bps).sum()
    }

    /// Returns each sorted set that consists of `nodes` and one neighbor outside the core.
    fn iter_extensions(&self, nodes: &[usize]) -> impl Iterator<Item = Vec<usize>> {
        let neighbors = nodes.iter().flat_map(|&node| &self.edges_by_node[node]).map(|&edge| self.edges[edge].target);
        neighbors.filter(|&neighbor| !self.is_core[neighbor]).filter_map(|neighbor| {
            let (lower, upper) = nodes.split_at(nodes.binary_search(&neighbor).err()?);
            Some([lower, &[neighbor], upper].concat())
        })
    }

    /// Returns the minimum cut between `sources` and the core that is nearest to `sources`.
    fn find_minimum_cut(&mut self, sources: &[usize]) -> Cut {
        let mut capacity_bps = 0.0;
        let mut used_edges = Vec::new();
        while let Some(core_node) = self.search_residual_graph(sources) {
            let path_start = used_edges.len();
            let get_previous_edge = |&edge: &usize| self.parent_edges[self.edges[edge ^ 1].target];
            used_edges.extend(std::iter::successors(self.parent_edges[core_node], get_previous_edge));
            let path = &used_edges[path_start..];
            let residuals = path.iter().map(|&edge| self.edges[edge].capacity_bps - self.edges[edge].flow_bps);
            let bottleneck_bps = residuals.fold(f64::INFINITY, f64::min);
            for &edge in path {
                self.edges[edge].flow_bps += bottleneck_bps;
                self.edges[edge ^ 1].flow_bps -= bottleneck_bps;
            }
            capacity_bps += bottleneck_bps;
        }
        for edge in used_edges {
            self.edges[edge].flow_bps = 0.0;
            self.edges[edge ^ 1].flow_bps = 0.0;
        }
        let mut nodes = self.visited_nodes.clone();
        nodes.sort_unstable();
        Cut { nodes, capacity_bps }
    }

    /// Searches breadth-first over unsaturated edges, and returns the first core node that it reaches.
    fn search_residual_graph(&mut self, sources: &[usize]) -> Option<usize> {
        self.visited_nodes.drain(..).for_each(|node| self.is_visited[node] = false);
        sources.iter().for_each(|&source| self.visit_node(source, None));
        let mut queue_index = 0;
        while let Some(&node) = self.visited_nodes.get(queue_index) {
            if self.is_core[node] {
                return Some(node);
            }
            for index in 0..self.edges_by_node[node].len() {
                let edge_index = self.edges_by_node[node][index];
                let Edge { target, capacity_bps, flow_bps } = self.edges[edge_index];
                if !self.is_visited[target] && capacity_bps - flow_bps > SATURATION_TOLERANCE_BPS {
                    self.visit_node(target, Some(edge_index));
                }
            }
            queue_index += 1;
        }
        None
    }

    fn visit_node(&mut self, node: usize, parent_edge: Option<usize>) {
        self.is_visited[node] = true;
        self.parent_edges[node] = parent_edge;
        self.visited_nodes.push(node);
    }
}
