//! Routes and overlays, computed centrally from the whole topology at no cost.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use crate::analysis::{PathFinder, PathTree};
use crate::scenario::Scenario;
use serde::Serialize;

/// Paths are the fastest for a message of about 60 bytes.
const ROUTED_PAYLOAD_BITS: f64 = 480.0;
/// The default size of HyParView's active view in iroh-gossip.
const MESH_DEGREE: usize = 5;

/// How rooms map onto the overlays of a broadcast protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Mapping {
    /// One mesh of all servers carries every room.
    Federation,
    /// Each room has a mesh of its members and of the relays that connect them.
    RoomMesh,
    /// Each room has only the fastest-path tree from its most central member.
    RoomTree,
}

/// The fastest paths between all nodes.
pub struct Routes(Vec<PathTree>);

impl Routes {
    pub fn new(scenario: &Scenario) -> Self {
        let path_finder = PathFinder::new(scenario);
        Self((0..scenario.nodes.len()).map(|root| path_finder.compute_tree(root, ROUTED_PAYLOAD_BITS)).collect())
    }

    /// Returns the first link from `node` toward `destination`; `None` if they are equal or not connected.
    pub fn get_next_link(&self, node: usize, destination: usize) -> Option<usize> {
        self.0[destination].parent_links[node]
    }

    fn find_central_member(&self, members: &[usize]) -> usize {
        let sum_delays = |root: usize| members.iter().map(|&member| self.0[root].delays_s[member]).sum::<f64>();
        let candidates = members.iter().map(|&root| (sum_delays(root), root));
        candidates.min_by(|x, y| x.0.total_cmp(&y.0)).expect("a valid room has a member").1
    }
}

/// A graph on some of the nodes, with at most one link between two of them.
pub struct Overlay {
    pub root: usize,
    /// Maps each node to its peers, and each peer to the link.
    pub neighbors: BTreeMap<usize, BTreeMap<usize, usize>>,
}

impl Overlay {
    fn build_tree(scenario: &Scenario, routes: &Routes, members: &[usize]) -> Self {
        let neighbors = members.iter().map(|&member| (member, BTreeMap::new())).collect();
        let mut overlay = Self { root: routes.find_central_member(members), neighbors };
        for &member in members {
            let mut node = member;
            while let Some(link) = routes.get_next_link(node, overlay.root) {
                overlay.add_link(scenario, link);
                node = scenario.links[link].get_peer(node);
            }
        }
        overlay
    }

    /// Returns the tree, plus the fastest other links between its nodes while both ends are below [`MESH_DEGREE`].
    fn build_mesh(scenario: &Scenario, routes: &Routes, members: &[usize]) -> Self {
        let mut overlay = Self::build_tree(scenario, routes, members);
        let mut links: Vec<usize> =
            (0..scenario.links.len()).filter(|&link| overlay.accepts_link(scenario, link)).collect();
        links.sort_by_key(|&link| (Reverse(scenario.links[link].bps), scenario.links[link].latency_ms));
        for link in links {
            if overlay.accepts_link(scenario, link) {
                overlay.add_link(scenario, link);
            }
        }
        overlay
    }

    fn accepts_link(&self, scenario: &Scenario, link: usize) -> bool {
        let is_below_degree = |node: &usize| self.neighbors.get(node).is_some_and(|peers| peers.len() < MESH_DEGREE);
        scenario.links[link].get_ends().iter().all(is_below_degree)
    }

    fn add_link(&mut self, scenario: &Scenario, link: usize) {
        for node in scenario.links[link].get_ends() {
            self.neighbors.entry(node).or_default().entry(scenario.links[link].get_peer(node)).or_insert(link);
        }
    }
}

pub struct Overlays {
    mapping: Mapping,
    pub list: Vec<Overlay>,
}

impl Overlays {
    pub fn new(scenario: &Scenario, mapping: Mapping) -> Self {
        let routes = Routes::new(scenario);
        let build_overlay = if mapping == Mapping::RoomTree { Overlay::build_tree } else { Overlay::build_mesh };
        let list = match mapping {
            Mapping::Federation => vec![build_overlay(scenario, &routes, &Vec::from_iter(0..scenario.nodes.len()))],
            _ => scenario.rooms.iter().map(|room| build_overlay(scenario, &routes, &room.nodes)).collect(),
        };
        Self { mapping, list }
    }

    /// Returns the index in `list` of the overlay that carries `room`.
    pub fn get_index(&self, room: usize) -> usize {
        if self.mapping == Mapping::Federation { 0 } else { room }
    }
}
