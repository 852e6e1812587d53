//! Connects several [`Forest`] values by links that deliver each record after one step.

use std::sync::Arc;

use crate::config::{Config, LinkConfig};
use crate::federation::Federation;
use crate::message::{LinkId, ServerId};
use crate::time::Instant;
use crate::tree::{Action, Forest, LinkProfile};
use crate::wire::control::Record;

const STEP_S: f64 = 1.0;
const STEPS_PER_REBALANCE: u64 = 10;
pub const TREE_COUNT: usize = 4;

/// One direction of a link.
struct Direction {
    sender: usize,
    receiver: usize,
    link: LinkId,
    profile: LinkProfile,
    is_cut: bool,
    queued: Vec<Record>,
    sent_count: u64,
}

pub struct Network {
    pub now: Instant,
    pub forests: Vec<Forest>,
    directions: Vec<Direction>,
    step_count: u64,
}

impl Network {
    /// `links` lists two server indexes and a rate in bps. A link has its index in that list as its ID at both ends.
    pub fn new(server_count: usize, links: &[(usize, usize, f64)]) -> Self {
        let members = (0..server_count as u16).map(ServerId).collect();
        let federation = Arc::new(Federation::new(vec![members], TREE_COUNT, 1).unwrap());
        let mut directions = Vec::new();
        for (index, &(left, right, sustained_bps)) in links.iter().enumerate() {
            let profile = LinkProfile {
                sustained_bps,
                latency_s: STEP_S,
                empty_frame_bits: 136.0,
                frame_overhead_bits: 136.0,
                ..LinkProfile::default()
            };
            for (sender, receiver) in [(left, right), (right, left)] {
                let (link, queued) = (LinkId(index), Vec::new());
                directions.push(Direction { sender, receiver, link, profile, is_cut: false, queued, sent_count: 0 });
            }
        }
        let now = Instant::default();
        let build_forest = |server: usize| {
            let template = crate::fuzzing::build_config(0, &federation);
            let own = directions.iter().filter(|direction| direction.sender == server);
            let links = own.clone().map(|direction| LinkConfig {
                bps: direction.profile.sustained_bps,
                modem: None,
                ..template.links[0].clone()
            });
            let config = Config { server: ServerId(server as u16), links: links.collect(), ..template.clone() };
            let mut forest = Forest::new(now, &config);
            for direction in own {
                forest.add_neighbor(now, direction.link, ServerId(direction.receiver as u16), direction.profile);
            }
            forest
        };
        Self { now, forests: (0..server_count).map(build_forest).collect(), directions, step_count: 0 }
    }

    /// Stops or resumes the delivery of records on a link, and tells both ends.
    pub fn set_link_cut(&mut self, link_index: usize, is_cut: bool) {
        for direction in self.directions.iter_mut().filter(|direction| direction.link.0 == link_index) {
            direction.is_cut = is_cut;
            self.forests[direction.sender].set_silence(
                self.now,
                direction.link,
                if is_cut { 1e3 } else { 0.0 },
                is_cut,
            );
        }
    }

    pub fn advance_time(&mut self, duration_s: f64) {
        for _ in 0..(duration_s / STEP_S) as u64 {
            self.now = self.now.add_seconds(STEP_S);
            self.step_count += 1;
            self.deliver_records();
            (0..self.forests.len()).for_each(|server| self.run_forest(server));
        }
    }

    fn deliver_records(&mut self) {
        for direction in self.directions.iter_mut().filter(|direction| !direction.is_cut) {
            let receiver = &mut self.forests[direction.receiver];
            for record in direction.queued.drain(..) {
                match record {
                    Record::Tree(tree, record) => {
                        receiver.handle_record(self.now, direction.link, tree, record).unwrap()
                    }
                    Record::Load(load) => receiver.handle_load(direction.link, load),
                    Record::Stall { trees, level } => receiver.handle_stall(direction.link, trees, level),
                    other => panic!("the trees sent {other:?}"),
                }
            }
            self.forests[direction.sender].record_acknowledgement(
                direction.link,
                self.step_count,
                direction.sent_count,
            );
        }
    }

    fn run_forest(&mut self, server: usize) {
        let forest = &mut self.forests[server];
        if self.step_count.is_multiple_of(STEPS_PER_REBALANCE) {
            forest.rebalance_trees(self.now);
        }
        forest.apply_changes(self.now);
        for action in forest.take_actions() {
            let is_match =
                |direction: &&mut Direction| (direction.sender, direction.link) == (server, action.get_link());
            let direction = self.directions.iter_mut().find(is_match).unwrap();
            let record = match action {
                Action::Send(_, record) => record,
                Action::Graft { link, tree, record, .. } => {
                    forest.record_graft_position(link, tree, direction.sent_count + 1);
                    Record::Tree(tree, record)
                }
                _ => continue,
            };
            direction.queued.push(record);
            direction.sent_count += 1;
        }
    }

    /// Returns the link to the parent of `server` in each tree.
    pub fn list_parent_links(&self, server: usize) -> Vec<Option<usize>> {
        (0..TREE_COUNT).map(|tree| self.forests[server].get_parent(tree).map(|link| link.0)).collect()
    }

    /// Asserts that each tree has one root among `servers`, whose subtree has exactly these servers.
    pub fn assert_spanning_trees(&self, servers: &[usize]) {
        for tree in 0..TREE_COUNT {
            let roots: Vec<_> = servers.iter().filter(|&&server| self.forests[server].is_root(tree)).collect();
            assert_eq!(roots.len(), 1, "tree {tree} has the roots {roots:?}");
            let interest = &self.forests[*roots[0]].trees[tree].interest;
            let members: Vec<_> = interest.list_servers().map(|server| usize::from(server.0)).collect();
            assert_eq!(members, servers, "tree {tree}");
        }
    }
}
