//! This server's station on one net.

mod adapting;
mod connectivity;
mod coordinating;
mod framing;
mod inviting;
mod mobile;
mod peer_repair;
mod receiving;
mod reporting;
mod resuming;
mod roster;
mod sending;

pub use mobile::select_mobile_nets;
use rand::{Rng, RngExt};
use reporting::Announcement;
pub use resuming::SavedTerm;

use super::NetEvent;
use super::election::Election;
use super::grants::Grants;
use super::keys::KeyRing;
use super::medium::Medium;
use super::modes::ModeVoter;
use super::neighbors::{Neighbor, Neighbors};
use super::outbound::Outbound;
use super::planner::Planner;
use super::schedule::{Layout, Turn};
use super::sessions::{ChildSessions, ParentSession};
use super::transmitter::Transmitter;
use super::tuning::MAX_SAVING_HEARTBEATS;
use crate::config::{Budget, Config, Station};
use crate::link::Pacer;
use crate::message::NetId;
use crate::status::NetCounters;
use crate::time::Instant;

pub struct NetStation {
    id: NetId,
    /// This server's own list. That of `medium` has the length of the current term.
    listed_stations: Vec<Station>,
    pub medium: Medium,
    pub keys: KeyRing,
    grants: Grants,
    pub neighbors: Neighbors,
    pub election: Election,
    planner: Planner,
    voter: ModeVoter,
    pub parent: Option<ParentSession>,
    pub children: ChildSessions,
    pacer: Pacer,
    transmitter: Transmitter,
    saved_term: Option<SavedTerm>,
    /// The current or the last turn, and the frames sent in it.
    turn: Turn,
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
    /// The bit set of the stations whose last datagram was from an earlier release.
    pub incompatible_stations: u32,
    pub poll_at: Instant,
    /// When the mode has to change, or the next frame of a probe is due.
    pub mode_change_at: Instant,
    /// Until then, an unanswered turn may be due to a faster mode. The coordinator leaves that, so it is no reason for another parent.
    pub mode_loss_until: Instant,
    pub counters: NetCounters,
}

impl NetStation {
    pub fn new(now: Instant, config: &Config, id: NetId) -> Self {
        let net = &roster::build_net_config(config, id);
        let own = config.find_own_station(id);
        let medium = Medium::new(net);
        let capacity_class = compute_capacity_class(config, id, &medium);
        Self {
            id,
            listed_stations: net.stations.clone(),
            keys: KeyRing::new(net, own, &config.list_private_keys()),
            grants: Grants::new(now.add_seconds((1 + own) as f64 * medium.estimate_transmission_s(0))),
            neighbors: Neighbors::new(own, net.stations.len()),
            election: Election::new(now, own, capacity_class),
            planner: Planner::default(),
            voter: ModeVoter::default(),
            parent: None,
            children: ChildSessions::new(id),
            pacer: build_pacer(now, &medium),
            transmitter: Transmitter::new(now, medium.preamble_s),
            medium,
            saved_term: None,
            turn: Turn { cycle_start_s: f64::NEG_INFINITY, start_s: f64::NEG_INFINITY, end_s: f64::NEG_INFINITY },
            turn_frame_count: 0,
            announced: None,
            announced_at: now,
            owed_report_count: 0,
            owed_plan_count: 0,
            plan_sent_at: now,
            relayed_layout: None,
            has_rival: false,
            is_frame_owed: false,
            incompatible_stations: 0,
            poll_at: now,
            mode_change_at: Instant::NEVER,
            mode_loss_until: Instant::default(),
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

    /// Iterates over the stations that are present, and over the parent until it has missed several frames with data too.
    pub fn list_possible_parents(&self, now: Instant) -> impl Iterator<Item = (usize, &Neighbor)> {
        let presence_timeout_s = self.medium.get_presence_timeout_s();
        (0..self.count_known_stations()).filter_map(move |station| {
            let timeout_s = match &self.parent {
                Some(session) if session.parent == station => self.medium.get_parent_presence_timeout_s(),
                _ => presence_timeout_s,
            };
            let neighbor = self.neighbors.get(station)?;
            (now.get_seconds_since(neighbor.heard_at) < timeout_s).then_some((station, neighbor))
        })
    }

    fn list_outbound(&self) -> impl Iterator<Item = &Outbound> {
        self.parent
            .iter()
            .map(|session| &session.outbound)
            .chain(&self.children.outbound)
            .chain(&self.children.catch_up.outbound)
    }

    /// Returns whether this station shares a current schedule with another one.
    fn has_peers(&self, now: Instant) -> bool {
        self.election.has_plans(now, &self.medium) && self.neighbors.get_heard_stations(now, &self.medium) != 0
    }

    /// Returns the time until the budget allows a whole frame.
    fn get_budget_wait_s(&self, now: Instant) -> f64 {
        self.medium.config.budget.map_or(0.0, |_| self.pacer.get_ready_time().get_seconds_since(now))
    }

    /// Makes this station send a frame in its next turn.
    pub fn request_report(&mut self) {
        self.owed_report_count = self.owed_report_count.max(1);
    }

    /// Returns the session and the parent, unless a budget may delay the frames of either end.
    pub fn find_prompt_parent(&self) -> Option<(&ParentSession, &Neighbor)> {
        let session = self.parent.as_ref().filter(|_| self.medium.config.budget.is_none())?;
        Some((session, self.neighbors.get(session.parent).filter(|parent| !parent.has_budget)?))
    }

    /// Returns whether this station asks its parent for an answer, although it has no data for it.
    fn is_probe_due(&self, now: Instant) -> bool {
        let Some((session, parent)) = self.find_prompt_parent() else { return false };
        // The plans show whether a coordinator is alive.
        let relay = parent.report.as_ref().map(|_| parent);
        let interval_s = self.medium.get_nominal_relay_interval_s() + 1.5 * self.election.get_cycle_s();
        session.is_probe_due(now, relay.map_or(Instant::NEVER, |relay| relay.heard_at.add_seconds(interval_s)))
    }

    /// Ends the session of a child that another child has named as its own, unless it has been heard meanwhile.
    pub fn remove_moved_child(&mut self, now: Instant, station: usize, events: &mut Vec<NetEvent>) {
        let heard_at = self.neighbors.get(station).map_or(Instant::default(), |neighbor| neighbor.heard_at);
        if now.get_seconds_since(heard_at) > 2.0 * self.election.get_cycle_s() {
            self.children.remove_child(station, events);
        }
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

/// Returns the wire sizes of a frame with the longest header, and of a full one.
fn get_frame_range_bytes(medium: &Medium) -> [usize; 2] {
    [medium.config.get_min_mtu_bytes(), medium.max_datagram_bytes].map(|bytes| medium.get_wire_bytes(bytes))
}

/// A small budget is saved up for whole frames if it holds three, since shorter ones would be mostly header.
fn build_pacer(now: Instant, medium: &Medium) -> Pacer {
    let [min_bytes, max_bytes] = get_frame_range_bytes(medium);
    // Saving for a longer frame must not make the others take this station to be gone.
    let get_refill_bytes = |budget: Budget| {
        (MAX_SAVING_HEARTBEATS * medium.get_heartbeat_interval_s() * budget.bytes as f64 / budget.window.as_secs_f64())
            as usize
    };
    let max_bytes = medium.config.budget.map_or(max_bytes, get_refill_bytes).min(max_bytes).max(min_bytes);
    let saved_bytes = medium.config.budget.map_or(0, |budget| max_bytes.min(budget.bytes as usize / 3));
    Pacer::new(now, medium.config.bps, medium.config.budget, min_bytes.max(saved_bytes), max_bytes)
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
