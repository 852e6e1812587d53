//! Runs a scenario in virtual time: the production protocol core on disks in memory, behind the link model.
//!
//! The same scenario and options give the same records, on any number of threads. Times are in microseconds.

mod disk;
mod disk_losses;
mod driver;
mod faults;
mod figures;
mod gaps;
mod healthy_periods;
mod host;
mod nets;
mod observer;
mod roster;
mod status_checks;
mod text;
mod totals;
mod utilization;
mod windows;
mod workers;

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use thicket_core::{Config, ConfigError, DEFAULT_TREE_COUNT, Event, Instant, Node, Status};

use crate::checker::{CheckResult, Checker, CheckerOptions};
use crate::event_queue::EventQueue;
use crate::fault_schedule::FaultSchedule;
use crate::input::FileError;
use crate::link_model::{Arrival, LinkModel};
use crate::node_config::build_node_configs;
use crate::recorder::Recorder;
use crate::report::{Driver, Report, RunInfo};
use crate::scenario::{Fault, MICROSECONDS_PER_SECOND, Scenario, ValidationError};
pub use disk::Disk;
pub use figures::{SimulatorFigures, TailLink, add_to_trees};
use healthy_periods::{HealthyPeriods, RECOVERY_TIME_US};
use host::{Environment, Host, HostRooms, HostTable, MAX_EVENTS_PER_SECOND, NodeClock, ScenarioRooms};
use nets::replace_nets_by_links;
use observer::{Observation, Observer, PathObserver, RecordObserver};
use status_checks::StatusChecker;
use text::TextCache;
pub use totals::ProtocolTotals;
pub use utilization::AirtimeSample;
use windows::Windows;

/// The interval at which [`Simulator::run_to_end`] tests whether the run is complete.
const COMPLETION_POLL_INTERVAL_US: u64 = 10 * MICROSECONDS_PER_SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SimulatorOptions {
    pub seed: u64,
    pub tree_count: usize,
    pub redundancy: usize,
    /// Sends UTF-8, which saves the text codec's CPU time. It is off because text is then about four times as long; turn
    /// it on to measure the codec's gain, or where a run does not depend on sizes. See `journal/text-model.md`.
    pub raw_text: bool,
    /// See [`thicket_core::Federation::ignores_load`].
    pub ignores_load: bool,
    /// Runs the point-to-point protocol between every two stations of a net. It is off because its frames collide and
    /// each serves one receiver; turn it on to measure the net protocol's gain. See `journal/net-baselines.md`.
    pub has_links_on_nets: bool,
}

impl Default for SimulatorOptions {
    fn default() -> Self {
        Self {
            seed: 1,
            tree_count: DEFAULT_TREE_COUNT,
            redundancy: 1,
            raw_text: false,
            ignores_load: false,
            has_links_on_nets: false,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum SimulationError {
    #[error(transparent)]
    Scenario(#[from] ValidationError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("cannot start the simulator's threads")]
    Threads(#[from] rayon::ThreadPoolBuildError),
    #[error(
        "busy loop: node={node} had over {MAX_EVENTS_PER_SECOND} timeouts and transmissions in the second before t_ms={time_ms}"
    )]
    BusyLoop { node: String, time_ms: u64 },
}

/// At equal times, events occur in the order of the variants.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EventSource {
    Fault,
    Link,
    Timer,
    RoomReview,
    Action,
    ClientTimeout,
    StatusSample,
}

/// Events occur in ascending order of their keys.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct EventKey {
    time_us: u64,
    source: EventSource,
    /// The rank in the link model, the node of a wakeup, or the line of an action.
    rank: u64,
}

type ArrivalFilter<'a> = Box<dyn FnMut(&mut Arrival) -> bool + 'a>;

type EventFilter<'a> = Box<dyn FnMut(u64, usize, Event) -> Vec<Event> + 'a>;

pub struct Simulator<'a> {
    scenario: &'a Scenario,
    options: SimulatorOptions,
    now_us: u64,
    hosts: HostTable,
    environment: Arc<Environment<'a>>,
    windows: Windows,
    links: LinkModel,
    faults: FaultSchedule<'a>,
    /// Disks for `restore_node`, by fault index and node.
    snapshots: FxHashMap<(usize, usize), Disk>,
    /// By node.
    disk_losses: FxHashMap<usize, disk_losses::DiskLoss>,
    wakeups: EventQueue<(EventSource, u16)>,
    /// By node, its valid entry in `wakeups`, which is not later than [`Host::get_wakeup`].
    wakeup_entries: Vec<Option<(u64, EventSource)>>,
    /// The workload lines that are not yet sent.
    remaining_lines: std::ops::Range<usize>,
    /// Workload lines that wait for a paused node, oldest first.
    blocked_lines: VecDeque<usize>,
    /// `None` while other threads use it.
    observer: Option<Box<Observer<'a>>>,
    /// The unrecorded observations with their times.
    observations: Vec<(u64, Observation)>,
    /// Empty. It retains the allocation of the previous batch.
    spare_observations: Vec<(u64, Observation)>,
    is_interrupted: bool,
    status_checker: StatusChecker,
    /// Draws the seed of each node start.
    seed_rng: Xoshiro256PlusPlus,
    /// The counters of the nodes that were killed.
    stopped_totals: ProtocolTotals,
    arrival_filter: Option<ArrivalFilter<'a>>,
    event_filter: Option<EventFilter<'a>>,
}

impl<'a> Simulator<'a> {
    /// Starts every node at time 0 with an empty disk.
    pub fn new(scenario: &'a Scenario, options: SimulatorOptions) -> Result<Self, SimulationError> {
        Self::with_config_override(scenario, options, |_| {})
    }

    /// Like [`Self::new`], but applies `override_config` to the configuration of each node.
    pub fn with_config_override(
        scenario: &'a Scenario,
        options: SimulatorOptions,
        override_config: impl FnMut(&mut Config),
    ) -> Result<Self, SimulationError> {
        scenario.validate()?;
        let mut configs = build_node_configs(scenario, options.tree_count, options.redundancy, options.seed)?;
        if options.ignores_load {
            configs.iter_mut().for_each(|config| Arc::make_mut(&mut config.federation).ignores_load = true);
        }
        configs.iter_mut().for_each(override_config);
        let links = LinkModel::new(scenario, options.seed);
        let environment = Environment {
            scenario,
            media: links.get_media().clone(),
            text: Arc::new(TextCache::new(scenario, options.raw_text)?),
            rooms: ScenarioRooms::new(scenario),
            healthy_periods: HealthyPeriods::new(scenario, RECOVERY_TIME_US),
            previous_sequences: Default::default(),
        };
        let recorder = Recorder::new(scenario, CheckerOptions { redundancy: options.redundancy, has_frames: true });
        let observer = Observer {
            records: RecordObserver::new(&environment, recorder),
            paths: PathObserver::new(&environment, configs[0].federation.clone(), options.redundancy),
        };
        let mut empty_disk = Disk::default();
        empty_disk.has_recent_insertions = scenario.faults.iter().any(Fault::is_disk_loss);
        let mut seed_rng = Xoshiro256PlusPlus::seed_from_u64(!options.seed);
        let parts = configs.into_iter().zip(scenario.list_links_by_node()).zip(HostRooms::build_all(scenario));
        let hosts = parts.enumerate().map(|(node, ((config, link_indexes), rooms))| {
            let clock = if scenario.nets.is_empty() { NodeClock::default() } else { NodeClock::draw(&mut seed_rng) };
            let mut host = Host::new(node, config, clock, empty_disk.clone());
            (host.link_indexes, host.net_indexes, host.rooms) =
                (link_indexes, environment.media.list_nets(node), rooms);
            if options.has_links_on_nets {
                host.station_links = replace_nets_by_links(&mut host.config, &host.net_indexes);
            }
            host
        });
        let mut simulator = Self {
            scenario,
            options,
            now_us: 0,
            hosts: HostTable::new(hosts),
            environment: Arc::new(environment),
            windows: Windows::default(),
            links,
            faults: FaultSchedule::new(scenario),
            snapshots: FxHashMap::default(),
            disk_losses: FxHashMap::default(),
            wakeups: EventQueue::default(),
            wakeup_entries: vec![None; scenario.nodes.len()],
            remaining_lines: 0..scenario.get_actions().len(),
            blocked_lines: VecDeque::new(),
            observer: Some(Box::new(observer)),
            observations: Vec::new(),
            spare_observations: Vec::new(),
            is_interrupted: false,
            status_checker: StatusChecker::default(),
            seed_rng,
            stopped_totals: ProtocolTotals::default(),
            arrival_filter: None,
            event_filter: None,
        };
        for node in 0..scenario.nodes.len() {
            simulator.start_node(node)?;
        }
        Ok(simulator)
    }

    /// Writes later records to `history.jsonl` in `output_directory`, and to `frames.jsonl` if `is_tracing`.
    pub fn create_files(&mut self, output_directory: &Path, is_tracing: bool) -> Result<(), FileError> {
        self.update_observer().records.recorder.create_files(output_directory, is_tracing)
    }

    /// Calls `filter` with each datagram that reaches a node. It may edit the datagram, or return `false` to drop it.
    pub fn set_arrival_filter(&mut self, filter: impl FnMut(&mut Arrival) -> bool + 'a) {
        // The filter may drop frames, so no path counts as healthy.
        self.set_healthy_periods(HealthyPeriods::default());
        self.arrival_filter = Some(Box::new(filter));
    }

    /// Checks the healthy-path bound from `recovery_time_us` after each fault. Call it before the run.
    pub fn set_recovery_time(&mut self, recovery_time_us: u64) {
        self.set_healthy_periods(HealthyPeriods::new(self.scenario, recovery_time_us));
    }

    fn set_healthy_periods(&mut self, periods: HealthyPeriods) {
        self.update_observer().paths.healthy_paths.periods = periods.clone();
        Arc::get_mut(&mut self.environment).expect("no window is running").healthy_periods = periods;
    }

    /// Calls `filter` with each event of a node, and records the events that it returns instead. A test can use this to
    /// observe the nodes, or to emulate a defective one. The other arguments are the time and the node.
    pub fn set_event_filter(&mut self, filter: impl FnMut(u64, usize, Event) -> Vec<Event> + 'a) {
        self.event_filter = Some(Box::new(filter));
    }

    /// Processes every event up to and including `time_us`.
    pub fn run_until_time(&mut self, time_us: u64) -> Result<(), SimulationError> {
        self.run_until(time_us, |_| false).map(drop)
    }

    /// Evaluates `predicate` now and after each event. Returns `false` if it is still false at `deadline_us`.
    pub fn run_until(
        &mut self,
        deadline_us: u64,
        mut predicate: impl FnMut(&mut Self) -> bool,
    ) -> Result<bool, SimulationError> {
        while !predicate(self) {
            let Some(key) = self.find_next_event().filter(|key| key.time_us <= deadline_us) else {
                self.now_us = self.now_us.max(deadline_us);
                return Ok(false);
            };
            self.process_event(key)?;
        }
        Ok(true)
    }

    /// Runs until the scenario's deadline, [`Self::is_complete`] or [`Self::interrupt_run`].
    /// Calls `observe` every 10 s of virtual time.
    pub fn run_to_end(&mut self, mut observe: impl FnMut(&mut Self)) -> Result<(), SimulationError> {
        let deadline_us = self.scenario.get_deadline_us();
        loop {
            self.run_batch(deadline_us.min(self.now_us + COMPLETION_POLL_INTERVAL_US))?;
            observe(self);
            if self.now_us >= deadline_us || self.is_interrupted || self.is_complete() {
                return Ok(());
            }
        }
    }

    /// Ends [`Self::run_to_end`] early. See [`Checker::record_interruption`].
    pub fn interrupt_run(&mut self) {
        self.is_interrupted = true;
    }

    /// Calls [`Self::run_to_end`] and [`Self::finish`], and builds the report. `rate_scale` is only reported.
    pub fn run_to_report(
        mut self,
        rate_scale: f64,
        observe: impl FnMut(&mut Self),
    ) -> Result<Report<'a>, SimulationError> {
        self.run_to_end(observe)?;
        let (scenario, mut counters) = (self.scenario, self.links.collect_counters());
        counters.interrupted_us = self.is_interrupted.then_some(self.now_us);
        let details = self.compute_details(&AirtimeSample::from_traffic_period(scenario, &counters));
        let SimulatorOptions { seed, redundancy, .. } = self.options;
        let (end_time_us, is_interrupted) = (self.now_us, self.is_interrupted);
        let run = RunInfo { driver: Driver::Simulator, seed, rate_scale, redundancy, end_time_us, is_interrupted };
        Ok(Report::new(scenario, run, self.finish()?, &counters, details))
    }

    /// Returns whether `duration_s` and the faults are over, and every acknowledged message is shown where it is due.
    pub fn is_complete(&mut self) -> bool {
        self.now_us >= self.scenario.get_duration_us()
            && self.faults.poll_timeout().is_none()
            && self.get_checker_mut().is_delivery_complete()
    }

    /// Returns `None` unless `node` is running and `link`, one of its links in the scenario, has `dial`.
    pub fn get_call_status(&self, node: usize, link: usize) -> Option<thicket_core::dialing::CallStatus> {
        self.hosts[node].get_call_status(self.hosts[node].get_link_id(link))
    }

    pub fn get_scenario(&self) -> &'a Scenario {
        self.scenario
    }

    pub fn get_time_us(&self) -> u64 {
        self.now_us
    }

    /// Returns the monotonic clock of `node`, which differs from the virtual time in a scenario with nets.
    pub fn get_instant(&self, node: usize) -> Instant {
        self.hosts[node].clock.get_instant(self.now_us.max(self.hosts[node].now_us))
    }

    /// Returns `None` while the node is stopped.
    pub fn get_node(&self, node: usize) -> Option<&Node<Disk>> {
        self.hosts[node].node.as_ref()
    }

    /// Calls `operation` on a node, then commits and processes its output. Returns `None` if it is stopped or paused.
    pub fn call_node<Output>(
        &mut self,
        node: usize,
        operation: impl FnOnce(&mut Node<Disk>, Instant) -> Output,
    ) -> Result<Option<Output>, SimulationError> {
        self.drive_host(node, |host, environment| host.call_node(environment, operation))
    }

    /// Returns `None` while the node is stopped.
    pub fn get_status(&self, node: usize) -> Option<Status> {
        self.get_node(node).map(|core| core.get_status(self.get_instant(node)))
    }

    /// Returns the status of the scenario's link `index` at its end `node`, or `None` if that is stopped or on a net.
    pub(crate) fn get_link_status(&self, node: usize, index: usize) -> Option<thicket_core::LinkStatus> {
        self.get_status(node)?.links.into_iter().nth(self.hosts[node].get_link_id(index).0)
    }

    /// Returns the sum of the counters of all nodes, across restarts.
    pub fn compute_totals(&self) -> ProtocolTotals {
        let mut totals = self.stopped_totals;
        (0..self.hosts.len()).filter_map(|node| self.get_status(node)).for_each(|status| totals.add_status(&status));
        totals
    }

    /// Returns what the links have transmitted since time 0.
    pub fn sample_airtime(&self) -> AirtimeSample {
        AirtimeSample::new(&self.links, self.now_us)
    }

    pub fn get_link_model(&self) -> &LinkModel {
        &self.links
    }

    pub fn get_checker_mut(&mut self) -> &mut Checker<'a> {
        self.update_observer().records.recorder.get_checker_mut()
    }

    /// Runs the final checks and closes the files.
    pub fn finish(mut self) -> Result<CheckResult, SimulationError> {
        let now_us = self.now_us;
        if self.is_interrupted {
            self.get_checker_mut().record_interruption(now_us);
        } else {
            (0..self.hosts.len()).try_for_each(|node| self.drive_host(node, |host, _| host.fail_delayed_sends()))?;
        }
        self.update_observer();
        Ok(self.observer.take().expect("no batch is running").records.recorder.finish()?)
    }
}
