//! Randomized fault testing. A seed determines a topology, a workload and faults; the run must keep every promise,
//! converge after the faults, and return to idle traffic.

mod calls;
mod campaign;
mod case_id;
mod conditions;
mod convergence;
mod copies;
mod fades;
mod faults;
mod files;
mod history_checks;
mod modes;
mod random;
mod relation_checks;
mod relations;
mod room_checks;
mod rooms;
mod roster;
mod roster_checks;
mod scope;
mod shrink;
mod topology;
mod workload;

use std::ops::{Range, RangeInclusive};
use std::panic::{self, AssertUnwindSafe};
use std::path::Path;

use rand::{RngExt, SeedableRng};
use thicket_core::{DEFAULT_TREE_COUNT, Federation};

use crate::checker::Violation;
use crate::scenario::{Link, MICROSECONDS_PER_SECOND, Scenario, convert_us_to_seconds};
use crate::simulator::{SimulationError, Simulator, SimulatorOptions};
pub use campaign::{Hang, run_cases};
pub use case_id::{CaseId, FuzzMode, GeneratorVersion};
pub use convergence::run_to_convergence;
use random::{FuzzRng, choose_value};

const MAX_NODE_COUNT: usize = 60;
/// In [`FuzzMode::Rooms`], few enough nodes that most faults affect one that changes rooms.
const MAX_ROOM_MODE_NODE_COUNT: usize = 4;
/// The same mode's larger federations, in which a room can exceed the 12 servers of a small room.
const LARGE_ROOM_MODE_NODE_COUNTS: RangeInclusive<usize> = 14..=18;
/// In those, only these nodes change rooms and have faults. Some of them are in a new large room, and some are not.
const LARGE_ROOM_MODE_ACTORS: Range<usize> = 10..14;
const SHORT_HISTORY_LIMIT: usize = 3;
/// In [`FuzzMode::Healthy`] the workload starts this late, since no path is healthy before its trees have settled.
const HEALTHY_START_US: u64 = 400 * MICROSECONDS_PER_SECOND;
/// The time allowed for convergence. A 100 bps modem with a 20% budget may have to send 40 kB to each of 59 peers.
const DRAIN_S: f64 = 30.0 * 86_400.0;

#[derive(Debug, thiserror::Error)]
pub enum FuzzFailure {
    #[error("{0}")]
    Violation(Violation),
    /// A node's final state is wrong although every message is delivered.
    #[error("not settled: {0}")]
    NotSettled(String),
    #[error("not idle: {0}")]
    NotIdle(String),
    #[error("nodes could not parse {0} authentic frames")]
    MalformedFrames(u64),
    #[error("run-time rooms: {0}")]
    Rooms(String),
    #[error("roster changes: {0}")]
    Roster(String),
    #[error("files: {0}")]
    Files(String),
    #[error("out of scope: {0}")]
    OutOfScope(String),
    #[error("panic: {0}")]
    Panic(String),
    #[error(transparent)]
    Simulation(#[from] SimulationError),
}

#[derive(Clone, Debug, PartialEq)]
pub struct FuzzCase {
    pub id: CaseId,
    pub scenario: Scenario,
    pub options: SimulatorOptions,
}

impl FuzzCase {
    pub fn from_seed(seed: u64, mode: FuzzMode) -> Self {
        Self::from_id(CaseId::new(seed, mode))
    }

    pub fn from_id(id: CaseId) -> Self {
        let CaseId { seed, mode, .. } = id;
        let rng = &mut FuzzRng::seed_from_u64(seed);
        let node_counts = match mode {
            _ if id.has_large_rooms() => LARGE_ROOM_MODE_NODE_COUNTS,
            FuzzMode::Rooms => 2..=MAX_ROOM_MODE_NODE_COUNT,
            _ => 2..=MAX_NODE_COUNT,
        };
        let topology = match mode {
            FuzzMode::Nets | FuzzMode::NetModes => topology::draw_net_topology(rng),
            FuzzMode::Calls => calls::draw_dialled_topology(rng),
            FuzzMode::Fades => fades::draw_fading_topology(rng),
            _ => {
                let (nodes, links) = topology::draw_topology(rng, node_counts);
                Scenario { nodes, links, ..Scenario::default() }
            }
        };
        let rooms = workload::draw_rooms(rng, topology.nodes.len());
        let name = format!("fuzz-{seed}");
        let mut scenario = Scenario { name, drain_s: DRAIN_S, rooms, ..topology };
        let period_s = choose_value(rng, &[200.0, 600.0, 1500.0, 4000.0]);
        let faulty_nodes = if id.has_large_rooms() { LARGE_ROOM_MODE_ACTORS } else { 0..scenario.nodes.len() };
        scenario.faults = faults::draw_faults(rng, &scenario, faulty_nodes, period_s, mode);
        scenario.workload = workload::draw_workload(rng, &scenario, period_s);
        if mode == FuzzMode::Fades {
            fades::add_steady_traffic(rng, &mut scenario, period_s);
        }
        if mode == FuzzMode::Healthy {
            remove_impairments(&mut scenario);
        }
        scenario.duration_s = scenario.workload.last().map_or(0.0, |action| convert_us_to_seconds(action.at_us).ceil());

        let tree_count = choose_value(rng, &[1, 2, 3, DEFAULT_TREE_COUNT, DEFAULT_TREE_COUNT]);
        let redundancy = choose_value(rng, &[1, 1, 1, 1, 2, 2, 3]).min(tree_count);
        // The codec takes more CPU time than the rest of a run. It adds payloads that end inside a byte.
        let raw_text = scenario.workload.len() > 40 || rng.random_bool(0.8);
        if mode == FuzzMode::Faults {
            conditions::add_link_conditions(rng, &mut scenario);
            if id.has_short_contacts() {
                conditions::add_short_contacts(rng, &mut scenario);
            }
        }
        if id.has_dead_recipient() {
            copies::add_dead_recipient(rng, &mut scenario);
        }
        if id.has_roster_changes() {
            roster::add_death(rng, &mut scenario);
        }
        if mode == FuzzMode::NetModes {
            modes::add_modes(rng, &mut scenario, period_s);
        }
        Self {
            id,
            scenario,
            options: SimulatorOptions { seed, tree_count, redundancy, raw_text, ..SimulatorOptions::default() },
        }
    }

    /// Runs the case and returns its first failure. Writes the history and the frames to `output_directory`, if given.
    pub fn run_case(&self, output_directory: Option<&Path>) -> Result<(), FuzzFailure> {
        let run_simulator = || {
            let mut simulator = Simulator::with_config_override(&self.scenario, self.options, |config| {
                config.history_limit = self.id.has_short_history().then_some(SHORT_HISTORY_LIMIT);
                if let Some(limit) = self.id.get_peer_room_limit() {
                    config.federation = Federation::clone(&config.federation).with_scoped_logs(limit).into();
                }
            })?;
            if self.id.has_status_checks() {
                simulator.enable_status_checks();
            }
            if let Some(directory) = output_directory {
                simulator.create_files(directory, true).map_err(SimulationError::from)?;
            }
            if self.id.has_room_changes() {
                rooms::run_room_changes(&mut simulator, self.id)?;
            }
            if self.id.has_roster_changes() {
                roster::run_roster_changes(&mut simulator, self.options.seed)?;
            }
            if self.id.has_files() {
                files::run_file_transfers(&mut simulator, self.options.seed)?;
            }
            match self.id.mode {
                FuzzMode::Faults
                | FuzzMode::Rooms
                | FuzzMode::Nets
                | FuzzMode::NetModes
                | FuzzMode::Fades
                | FuzzMode::Calls => run_to_convergence(simulator).map(drop),
                FuzzMode::Healthy => convergence::run_to_delivery(simulator).map(drop),
            }
        };
        panic::catch_unwind(AssertUnwindSafe(run_simulator)).unwrap_or_else(|payload| {
            let message = payload.downcast_ref::<String>().map(String::as_str).or(payload.downcast_ref().copied());
            Err(FuzzFailure::Panic(message.unwrap_or("the payload is not a string").to_owned()))
        })
    }
}

fn remove_impairments(scenario: &mut Scenario) {
    scenario.faults.clear();
    scenario.nodes.iter_mut().flat_map(|node| &mut node.modems).for_each(|modem| modem.budget = None);
    for link in &mut scenario.links {
        *link = Link { loss: 0.0, bit_error_rate: 0.0, fade: None, corrupt: 0.0, budget: None, ..link.clone() };
    }
    scenario.workload.iter_mut().for_each(|action| action.at_us += HEALTHY_START_US);
}
