//! Connects several [`Forest`] values by links that deliver each record after one step.

use std::sync::Arc;

use crate::config::{Config, LinkConfig};
use crate::federation::{Federation, Layout};
use crate::message::{LinkId, ServerId};
use crate::time::Instant;
use crate::tree::{Action, Forest, LinkProfile, ModemProfile};
use crate::wire::control::Record;

const STEP_S: f64 = 1.0;
/// A cut link is silent after the first of these times, and unresponsive after the second.
const SILENCE_TIMEOUTS_S: [f64; 2] = [10.0, 20.0];
const STEPS_PER_REBALANCE: u64 = 10;
pub const TREE_COUNT: usize = 4;

/// One direction of a link.
struct Direction {
    sender: usize,
    receiver: usize,
    link: LinkId,
    profile: LinkProfile,
    cut_at: Option<Instant>,
    /// Added to the time after which the cut link is unresponsive.
    verdict_delay_s: f64,
    /// Whether it delivers no record, although it is not silent.
    is_stalled: bool,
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
        Self::with_layout(server_count, links, None)
    }

    pub fn with_layout(server_count: usize, links: &[(usize, usize, f64)], layout: Option<Layout>) -> Self {
        let members = (0..server_count as u16).map(ServerId).collect();
        let federation = Arc::new(Federation::new(vec![members], TREE_COUNT, 1).unwrap().with_layout(layout).unwrap());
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
                directions.push(Direction {
                    sender,
                    receiver,
                    link,
                    profile,
                    cut_at: None,
                    verdict_delay_s: 0.0,
                    is_stalled: false,
                    queued,
                    sent_count: 0,
                });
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

    /// Stops or resumes the delivery of records on a link.
    pub fn set_link_cut(&mut self, link_index: usize, is_cut: bool) {
        for direction in self.directions.iter_mut().filter(|direction| direction.link.0 == link_index) {
            direction.cut_at = is_cut.then_some(self.now);
        }
    }

    /// Stops the records of `sender` on a link, as a spent allowance does.
    pub fn stall_link(&mut self, link_index: usize, sender: usize) {
        for direction in &mut self.directions {
            direction.is_stalled |= (direction.link.0, direction.sender) == (link_index, sender);
        }
    }

    /// Cuts a link that becomes unresponsive `delay_s` later than usual.
    pub fn cut_slow_link(&mut self, link_index: usize, delay_s: f64) {
        for direction in self.directions.iter_mut().filter(|direction| direction.link.0 == link_index) {
            (direction.cut_at, direction.verdict_delay_s) = (Some(self.now), delay_s);
        }
    }

    /// Makes both ends believe that the link spends `outage_share` of the time in outages of `mean_outage_s`.
    pub fn set_outages(&mut self, link_index: usize, outage_share: f64, mean_outage_s: f64) {
        for direction in self.directions.iter().filter(|direction| direction.link.0 == link_index) {
            let profile = LinkProfile { outage_share, mean_outage_s, ..direction.profile };
            self.forests[direction.sender].set_link_profile(direction.link, profile);
        }
    }

    /// Puts all links of `server` on one modem of `bps`.
    pub fn share_modem(&mut self, server: usize, bps: f64) {
        let directions = self.directions.iter().filter(|direction| direction.sender == server);
        let modem = ModemProfile { index: 0, send_bps: bps, receive_bps: bps, link_count: directions.clone().count() };
        for direction in directions {
            self.forests[server]
                .set_link_profile(direction.link, LinkProfile { modem: Some(modem), ..direction.profile });
        }
    }

    fn report_silences(&mut self) {
        for direction in &self.directions {
            let cut_s = direction.cut_at.map_or(0.0, |time| self.now.get_seconds_since(time));
            let is_silent = cut_s >= SILENCE_TIMEOUTS_S[0];
            let is_unresponsive = cut_s >= SILENCE_TIMEOUTS_S[1] + direction.verdict_delay_s;
            let silence_s = if is_silent { cut_s } else { 0.0 };
            self.forests[direction.sender].set_silence(self.now, direction.link, silence_s, is_unresponsive);
        }
    }

    pub fn advance_time(&mut self, duration_s: f64) {
        for _ in 0..(duration_s / STEP_S) as u64 {
            self.now = self.now.add_seconds(STEP_S);
            self.step_count += 1;
            self.deliver_records();
            self.report_silences();
            (0..self.forests.len()).for_each(|server| self.run_forest(server));
        }
    }

    fn deliver_records(&mut self) {
        for direction in
            self.directions.iter_mut().filter(|direction| direction.cut_at.is_none() && !direction.is_stalled)
        {
            let receiver = &mut self.forests[direction.receiver];
            for record in direction.queued.drain(..) {
                match record {
                    Record::Tree(tree, record) => {
                        receiver.handle_record(self.now, direction.link, tree, record).unwrap()
                    }
                    Record::Load(load) => receiver.handle_load(direction.link, load),
                    Record::Stall(trees, stall) => receiver.handle_stall(self.now, direction.link, trees, stall),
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

    /// Returns the number of trees in which the parent of `server` is on the link.
    pub fn count_trees_on_link(&self, server: usize, link_index: usize) -> usize {
        self.list_parent_links(server).into_iter().filter(|&link| link == Some(link_index)).count()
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
