//! This server's station on one net.

mod connectivity;
mod coordinating;
mod framing;
mod inviting;
mod receiving;
mod reporting;
mod roster;
mod sending;
mod spending;

use rand::{Rng, RngExt};
use reporting::Announcement;
use spending::SpendingRecord;

use super::NetEvent;
use super::budget::StationBudget;
use super::election::Election;
use super::grants::Grants;
use super::keys::KeyRing;
use super::medium::Medium;
use super::neighbors::{Neighbor, Neighbors};
use super::outbound::Outbound;
use super::planner::Planner;
use super::schedule::Layout;
use super::sessions::{ChildSessions, ParentSession};
use super::transmitter::Transmitter;
use crate::config::Config;
use crate::message::NetId;
use crate::status::NetCounters;
use crate::time::Instant;

pub struct NetStation {
    id: NetId,
    pub medium: Medium,
    pub keys: KeyRing,
    grants: Grants,
    pub neighbors: Neighbors,
    pub election: Election,
    planner: Planner,
    pub parent: Option<ParentSession>,
    pub children: ChildSessions,
    pub budget: StationBudget,
    /// By station.
    spending_records: Vec<SpendingRecord>,
    transmitter: Transmitter,
    /// The start of the cycle of the current or the last turn, in net time, and the frames sent in that turn.
    turn_cycle_start_s: f64,
    turn_frame_count: usize,
    announced: Option<Announcement>,
    announced_at: Instant,
    /// In how many more turns this station sends a frame even without news, and a plan although it is not the coordinator.
    owed_report_count: u8,
    owed_plan_count: u8,
    plan_sent_at: Instant,
    /// That of the last plan that this station has sent.
    relayed_layout: Option<Layout>,
    /// Set if this station has invited one of another term, or asked for its key, since it last started a cycle.
    has_rival: bool,
    /// Set if the last turn had only grants. This one then starts with a frame, which has the plan and asks for a longer slot.
    is_frame_owed: bool,
    pub poll_at: Instant,
    pub counters: NetCounters,
}

impl NetStation {
    pub fn new(now: Instant, config: &Config, id: NetId) -> Self {
        let net = &roster::build_net_config(config, id);
        let own = config.find_own_station(id);
        let mut medium = Medium::new(net);
        let budget = StationBudget::new(now, &mut medium);
        let capacity_class = compute_capacity_class(config, id, &medium);
        Self {
            id,
            keys: KeyRing::new(&net.stations, &config.list_private_keys()),
            grants: Grants::new(now.add_seconds((1 + own) as f64 * medium.estimate_transmission_s(0))),
            neighbors: Neighbors::new(own, net.stations.len()),
            election: Election::new(now, own, capacity_class),
            planner: Planner::default(),
            parent: None,
            children: ChildSessions::new(id),
            budget,
            spending_records: vec![SpendingRecord::default(); net.stations.len()],
            transmitter: Transmitter::new(now, medium.preamble_s),
            medium,
            turn_cycle_start_s: f64::NEG_INFINITY,
            turn_frame_count: 0,
            announced: None,
            announced_at: now,
            owed_report_count: 0,
            owed_plan_count: 0,
            plan_sent_at: now,
            relayed_layout: None,
            has_rival: false,
            is_frame_owed: false,
            poll_at: now,
            counters: NetCounters::default(),
        }
    }

    /// Starts a session with `parent`, unless there is one, and ends any other.
    pub fn set_parent(&mut self, now: Instant, parent: Option<usize>, rng: &mut impl Rng, events: &mut Vec<NetEvent>) {
        if self.parent.as_ref().map(|session| session.parent) != parent {
            self.restart_session(now, parent, rng, events);
        }
    }

    pub fn restart_session(
        &mut self,
        now: Instant,
        parent: Option<usize>,
        rng: &mut impl Rng,
        events: &mut Vec<NetEvent>,
    ) {
        self.parent = parent.map(|parent| ParentSession::new(now, &self.medium, self.id, parent, rng.random()));
        self.counters.session_count += u64::from(parent.is_some());
        events.push(NetEvent::ParentChanged { net: self.id, parent });
    }

    fn list_outbound(&self) -> impl Iterator<Item = &Outbound> {
        self.parent.iter().map(|session| &session.outbound).chain(&self.children.outbound)
    }

    /// Returns whether this station shares a current schedule with another one.
    fn has_peers(&self, now: Instant) -> bool {
        self.election.has_plans(now, &self.medium) && self.neighbors.get_heard_stations(now, &self.medium) != 0
    }

    /// Returns the time until the budget allows a whole frame.
    fn get_budget_wait_s(&self, now: Instant) -> f64 {
        let is_paced = self.medium.config.budget.is_some() && !self.budget.is_allowance_usable();
        if is_paced { self.budget.get_ready_time().get_seconds_since(now) } else { 0.0 }
    }

    /// Makes this station send a frame in its next turn.
    pub fn request_report(&mut self) {
        self.owed_report_count = self.owed_report_count.max(1);
    }

    pub fn review_children(&mut self, now: Instant, events: &mut Vec<NetEvent>) {
        let has_parent = |(_, neighbor): &(usize, &Neighbor)| neighbor.parent.is_some();
        let expected = self.neighbors.list_present(now, &self.medium).filter(has_parent).map(|(station, _)| station);
        // Only the coordinator takes over the children of another parent.
        let is_coordinator = self.election.is_coordinator();
        self.children.start_data(now, self.election.get_cycle_s(), expected.filter(|_| is_coordinator));
        self.children.remove_absent_children(now, &self.medium, self.election.get_cycle_s(), events);
    }
}

/// Returns the binary logarithm of the rate of this server's links and of its nets that are faster than net `id`, or 0 if
/// its budget is too small for a coordinator.
fn compute_capacity_class(config: &Config, id: NetId, medium: &Medium) -> u8 {
    if medium.is_budget_small() {
        return 0;
    }
    let faster_nets = config.nets.iter().map(|net| net.bps).filter(|&bps| bps > config.nets[id.0].bps);
    (config.links.iter().map(|link| link.bps).chain(faster_nets).sum::<f64>() + 1.0).log2() as u8
}
