//! Adds a seeded room, changes its servers and retires dead servers while a case's faults occur. Each node gets each update at
//! a time of its own, and again after a disk loss.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::{RngExt, SeedableRng};
use thicket_core::directory::{RoomSeed, Roster};
use thicket_core::{Draft, MessageKind, Priority, RoomId, ServerId};

use super::FuzzFailure;
use super::convergence::{POLL_INTERVAL_US, Progress, get_faults_end_us, list_dead_nodes};
use super::random::{FuzzRng, choose_value, draw_log_uniform};
use super::roster_checks::RosterChecker;
use crate::node_config::build_room_seed;
use crate::scenario::{Fault, FaultKind, NodeFault, NodeSelector, Room, Scenario, convert_seconds_to_us};
use crate::simulator::{SimulationError, Simulator};

const MAX_ROOM_VERSION_COUNT: usize = 4;
const TEXT_COUNT: usize = 60;
const MAX_UPDATE_DELAY_S: f64 = 1500.0;
/// The updates and the texts are spread over at least this time.
const MIN_PERIOD_S: f64 = 600.0;

#[derive(Clone, Copy)]
enum Step {
    /// The node gets the roster with this index.
    Update(usize),
    /// The node's disk is replaced by an empty one, or by its snapshot of this time.
    DiskLoss(Option<f64>),
    Text,
}

struct RosterDriver<'a, 'b> {
    simulator: &'a mut Simulator<'b>,
    rng: FuzzRng,
    room: RoomId,
    /// Starts with the founding one.
    rosters: Vec<Arc<Roster>>,
    /// The index of the roster that has reached each node.
    received_indexes: Vec<usize>,
    /// For each node, the indexes that it has stored, each with that time in microseconds.
    stored_indexes: Vec<Vec<(u64, usize)>>,
    /// Whether each node was paused or stopped when its roster was last offered.
    is_roster_pending: Vec<bool>,
    checker: RosterChecker,
}

/// Adds the death of one node, which the roster then retires.
pub(super) fn add_death(rng: &mut FuzzRng, scenario: &mut Scenario) {
    if scenario.nodes.len() > 2 && rng.random() {
        let node = NodeSelector::Index(rng.random_range(0..scenario.nodes.len()));
        let at_s = (scenario.duration_s * rng.random::<f64>()).floor();
        scenario.faults.push(Fault { at_s, duration_s: None, kind: FaultKind::Node { node, fault: NodeFault::Kill } });
        scenario.faults.sort_by(|x, y| x.at_s.total_cmp(&y.at_s));
    }
}

/// Runs `simulator` until the roster changes drawn from `seed` have converged.
pub(super) fn run_roster_changes(simulator: &mut Simulator, seed: u64) -> Result<(), FuzzFailure> {
    let (scenario, mut rng) = (simulator.get_scenario(), FuzzRng::seed_from_u64(!seed));
    let room = RoomId::from_seed_index(scenario.rooms.len());
    let rosters = draw_rosters(&mut rng, scenario, simulator.get_roster(0).clone(), room);
    let steps = draw_steps(&mut rng, scenario, &rosters);
    let rosters = Vec::from_iter(rosters.into_iter().map(|(_, roster)| roster));
    let mut driver = RosterDriver {
        simulator,
        rng,
        room,
        checker: RosterChecker::new(room, &rosters),
        rosters,
        received_indexes: vec![0; scenario.nodes.len()],
        stored_indexes: vec![Vec::new(); scenario.nodes.len()],
        is_roster_pending: vec![false; scenario.nodes.len()],
    };
    for (time_s, node, step) in steps {
        driver.simulator.run_until_time(convert_seconds_to_us(time_s))?;
        driver.perform_step(node, step)?;
    }
    let mut progress = Progress::new(driver.simulator);
    loop {
        driver.simulator.run_until_time(driver.simulator.get_time_us() + POLL_INTERVAL_US)?;
        driver.apply_rosters()?;
        let is_stalled = progress.check_timeout(driver.simulator);
        match driver.checker.check_convergence(driver.simulator) {
            Err(cause) if is_stalled => return Err(FuzzFailure::Roster(cause)),
            Ok(()) if driver.simulator.get_time_us() > get_faults_end_us(scenario) => break,
            _ => {}
        }
    }
    driver.checker.check_timelines(driver.simulator).map_err(FuzzFailure::Roster)
}

/// Returns each roster with the time in seconds at which it is published, starting with `founding_roster`.
fn draw_rosters(
    rng: &mut FuzzRng,
    scenario: &Scenario,
    founding_roster: Arc<Roster>,
    id: RoomId,
) -> Vec<(f64, Arc<Roster>)> {
    let period_s = scenario.duration_s.max(MIN_PERIOD_S);
    let version_count = rng.random_range(1..=MAX_ROOM_VERSION_COUNT);
    // (time, the server to retire, or `None` for a version of the room)
    let mut updates = Vec::from_iter((0..version_count).map(|_| (period_s * rng.random::<f64>().powi(2), None)));
    updates
        .extend(list_dead_nodes(scenario).map(|(at_s, node)| (at_s + draw_log_uniform(rng, 1.0, 3000.0), Some(node))));
    updates.sort_by(|x, y| x.0.total_cmp(&y.0));
    let room = Room { signed: rng.random_bool(0.3), ..Room::new("added".to_owned(), Vec::new()) };
    let (mut seed, mut roster) = (build_room_seed(id, &room), Roster::clone(&founding_roster));
    let mut rosters = vec![(0.0, founding_roster)];
    for (time_s, retired_node) in updates {
        match retired_node {
            Some(node) => roster.servers[node].is_retired = true,
            None => {
                let probability = choose_value(rng, &[0.3, 0.7, 1.0]);
                let servers = (0..scenario.nodes.len()).filter(|_| rng.random_bool(probability));
                let servers = BTreeSet::from_iter(servers.map(|node| ServerId(node as u16)));
                seed = RoomSeed {
                    version: seed.version + 1,
                    past_servers: &seed.past_servers | &servers,
                    servers,
                    ..seed
                };
            }
        }
        seed.servers.retain(|server| !roster.servers[usize::from(server.0)].is_retired);
        roster.rooms.retain(|other| other.id != id);
        roster.rooms.extend((seed.version > 0).then(|| Arc::new(seed.clone())));
        rosters.push((time_s, Arc::new(roster.clone())));
    }
    rosters
}

/// Returns (time in seconds, node, step), in order of time.
fn draw_steps(rng: &mut FuzzRng, scenario: &Scenario, rosters: &[(f64, Arc<Roster>)]) -> Vec<(f64, usize, Step)> {
    // The times from which a node collects updates.
    let mut starts = Vec::from_iter((0..scenario.nodes.len()).map(|node| (0.0, node)));
    let mut steps = Vec::new();
    for fault in scenario.faults.iter().filter(|fault| fault.is_disk_loss()) {
        if let FaultKind::Node { node: NodeSelector::Index(node), fault: kind } = fault.kind {
            let snapshot_s = if let NodeFault::Restore { snapshot_at_s } = kind { Some(snapshot_at_s) } else { None };
            steps.push((fault.at_s, node, Step::DiskLoss(snapshot_s)));
            starts.push((fault.get_end_s(), node));
        }
    }
    let max_delay_s = choose_value(rng, &[10.0, 100.0, MAX_UPDATE_DELAY_S]);
    for (start_s, node) in starts {
        for (index, &(time_s, _)) in rosters.iter().enumerate().skip(1) {
            steps.push((time_s.max(start_s) + draw_log_uniform(rng, 1.0, max_delay_s), node, Step::Update(index)));
        }
    }
    let origins = [(); 4].map(|()| rng.random_range(0..scenario.nodes.len()));
    let period_s = scenario.duration_s.max(MIN_PERIOD_S) + max_delay_s;
    steps.extend((0..TEXT_COUNT).map(|_| (rng.random_range(0.0..period_s), choose_value(rng, &origins), Step::Text)));
    steps.sort_by(|x, y| x.0.total_cmp(&y.0));
    steps
}

impl RosterDriver<'_, '_> {
    fn perform_step(&mut self, node: usize, step: Step) -> Result<(), SimulationError> {
        match step {
            Step::Update(index) => self.received_indexes[node] = index.max(self.received_indexes[node]),
            Step::DiskLoss(snapshot_s) => {
                let snapshot_us = snapshot_s.map_or(0, convert_seconds_to_us);
                let stored = self.stored_indexes[node].iter().rfind(|&&(time_us, _)| time_us < snapshot_us);
                self.received_indexes[node] = stored.map_or(0, |&(_, index)| index);
                self.stored_indexes[node].push((self.simulator.get_time_us(), self.received_indexes[node]));
            }
            Step::Text => self.send_text(node)?,
        }
        self.apply_rosters()
    }

    /// A paused node takes its roster at a later call.
    fn apply_rosters(&mut self) -> Result<(), SimulationError> {
        for (node, &index) in self.received_indexes.iter().enumerate() {
            self.is_roster_pending[node] = !self.simulator.set_roster(node, self.rosters[index].clone())?;
            if !self.is_roster_pending[node] {
                self.stored_indexes[node].push((self.simulator.get_time_us(), index));
            }
        }
        Ok(())
    }

    fn send_text(&mut self, node: usize) -> Result<(), SimulationError> {
        let priority = if self.rng.random_bool(0.2) { Priority::Urgent } else { Priority::Normal };
        let payload = vec![b'x'; self.rng.random_range(8..80)].into();
        let draft = Draft { room: self.room, kind: MessageKind::Text, priority, user: "amina".into(), payload };
        let sent = self.simulator.call_node(node, |core, now| {
            let id = core.send_message(now, draft).ok()?;
            core.commit(now).ok()?;
            // A node that has just resumed from a pause has not taken its latest roster yet.
            let room = core.get_room_table().and_then(|table| table.get_room(self.room));
            Some((id, room.and_then(|room| room.get_seed().cloned()).expect("the origin has the room")))
        })?;
        if let Some((id, seed)) = sent.flatten() {
            let expected_version = self.simulator.get_roster(node).rooms.last().map(|seed| seed.version);
            assert!(
                self.is_roster_pending[node] || expected_version == Some(seed.version),
                "node={node} wrote {id} under version={}, but was given {expected_version:?}",
                seed.version
            );
            tracing::trace!("t_ms={} sends {id} to {:?}", self.simulator.get_time_us() / 1000, seed.servers);
            self.simulator.record_log_use(id);
            self.checker.record_text(id, &seed);
        }
        Ok(())
    }
}
