//! Runs a scenario in virtual time: the production protocol core on disks in memory, behind the link model.
//!
//! The same scenario and options give the same records. Times are in microseconds.

mod clock;
mod delay;
mod disk;
mod driver;
mod faults;
mod figures;
mod gaps;
mod healthy_path;
mod healthy_periods;
mod nets;
mod observations;
mod receiver_wait;
mod rooms;
mod roster;
mod status_checks;
mod text;
mod totals;
mod tree_history;
mod utilization;

use std::cell::Cell;
use std::collections::VecDeque;
use std::path::Path;
use std::rc::Rc;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use thicket_core::{Config, ConfigError, DEFAULT_TREE_COUNT, Event, Instant, LinkId, MessageId, Node, Status};

use crate::checker::{CheckResult, Checker, CheckerOptions};
use crate::event_queue::EventQueue;
use crate::fault_schedule::{FaultSchedule, NodeCondition};
use crate::input::FileError;
use crate::link_model::{Arrival, LinkModel};
use crate::node_config::build_node_configs;
use crate::recorder::Recorder;
use crate::report::{Driver, Report, RunInfo};
use crate::scenario::{Fault, MICROSECONDS_PER_SECOND, Scenario, ValidationError};
use clock::NodeClock;
use delay::DelayTracer;
pub use disk::Disk;

pub use figures::{SimulatorFigures, TailLink, add_to_trees};
use healthy_path::HealthyPathChecker;
use nets::{StationLink, replace_nets_by_links};
use observations::Observation;
use status_checks::StatusChecker;
use text::TextCache;
pub use totals::ProtocolTotals;
pub use utilization::AirtimeSample;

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
    #[error("busy loop: node={node} had {event_count} timeouts and transmissions in the second before t_ms={time_ms}")]
    BusyLoop { node: String, event_count: u32, time_ms: u64 },
}

/// The machine of one node.
struct Host {
    config: Config,
    /// The scenario's index of each entry of `config.links`.
    link_indexes: Vec<usize>,
    /// The scenario's index of each of the node's nets.
    net_indexes: Vec<usize>,
    /// With [`SimulatorOptions::has_links_on_nets`], the entries of `config.links` after those of `link_indexes`.
    station_links: Vec<StationLink>,
    clock: NodeClock,
    /// `None` while the node is stopped.
    node: Option<Node<Disk>>,
    /// The disk of a stopped node. A running node owns the contents.
    detached_disk: Disk,
    condition: NodeCondition,
    /// Datagrams that arrived during a pause.
    socket_buffer: Vec<Arrival>,
    /// The IDs and the messages of the last frames that had any, newest first.
    sent_messages: VecDeque<(u64, Vec<MessageId>)>,
    /// The node's latest [`Node::poll_timeout`].
    timeout_us: u64,
    /// The time of this node's valid entry in [`Simulator::timers`]; at most `timeout_us`.
    timer_entry_us: u64,
    /// A second of virtual time, and the number of timeouts and transmissions in it.
    activity: (u64, u32),
}

impl Host {
    /// `link` is an index in the scenario's links.
    fn get_link_id(&self, link: usize) -> LinkId {
        LinkId(self.link_indexes.partition_point(|&index| index < link))
    }
}

/// At equal times, events occur in the order of the variants.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum EventSource {
    Fault,
    Arrival,
    Timer,
    RoomReview,
    Action,
    ClientTimeout,
    StatusSample,
}

type ArrivalFilter<'a> = Box<dyn FnMut(&mut Arrival) -> bool + 'a>;

type EventFilter<'a> = Box<dyn FnMut(u64, usize, Event) -> Vec<Event> + 'a>;

pub struct Simulator<'a> {
    scenario: &'a Scenario,
    options: SimulatorOptions,
    now_us: u64,
    /// The time of the current event, shared with the disks.
    disk_clock_us: Rc<Cell<u64>>,
    hosts: Vec<Host>,
    links: LinkModel,
    faults: FaultSchedule<'a>,
    /// Disks for `restore_node`, by fault index and node.
    snapshots: FxHashMap<(usize, usize), Disk>,
    /// Nodes, ranked by index.
    timers: EventQueue<usize>,
    /// The workload lines that are not yet sent.
    remaining_lines: std::ops::Range<usize>,
    /// Workload lines that wait for a paused node, oldest first.
    blocked_lines: VecDeque<usize>,
    rooms: rooms::RoomDriver<'a>,
    text: TextCache<'a>,
    /// The text form of each message ID, so that it is formatted once.
    id_strings: FxHashMap<MessageId, Box<str>>,
    /// The unrecorded observations with their times. Empty unless `is_batching`.
    observations: Vec<(u64, Observation)>,
    is_batching: bool,
    recorder: Recorder<'a>,
    delays: DelayTracer,
    healthy_paths: HealthyPathChecker<'a>,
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
            configs.iter_mut().for_each(|config| std::sync::Arc::make_mut(&mut config.federation).ignores_load = true);
        }
        configs.iter_mut().for_each(override_config);
        let healthy_paths = HealthyPathChecker::new(scenario, configs[0].federation.clone(), options.redundancy);
        let (mut empty_disk, disk_clock_us) = (Disk::default(), Rc::new(Cell::new(0)));
        empty_disk.clock_us = scenario.faults.iter().any(Fault::is_disk_loss).then(|| disk_clock_us.clone());
        let mut seed_rng = Xoshiro256PlusPlus::seed_from_u64(!options.seed);
        let links = LinkModel::new(scenario, options.seed);
        let net_indexes = (0..scenario.nodes.len()).map(|node| links.get_media().list_nets(node));
        let media = scenario.list_links_by_node().into_iter().zip(net_indexes);
        let hosts = configs.into_iter().zip(media).map(|(mut config, (link_indexes, net_indexes))| Host {
            station_links: match options.has_links_on_nets {
                true => replace_nets_by_links(&mut config, &net_indexes),
                false => Vec::new(),
            },
            config,
            link_indexes,
            net_indexes,
            clock: if scenario.nets.is_empty() { NodeClock::default() } else { NodeClock::draw(&mut seed_rng) },
            node: None,
            detached_disk: empty_disk.clone(),
            condition: NodeCondition::default(),
            socket_buffer: Vec::new(),
            sent_messages: VecDeque::new(),
            timeout_us: u64::MAX,
            timer_entry_us: u64::MAX,
            activity: (0, 0),
        });
        let mut simulator = Self {
            scenario,
            options,
            now_us: 0,
            disk_clock_us,
            hosts: hosts.collect(),
            links,
            faults: FaultSchedule::new(scenario),
            snapshots: FxHashMap::default(),
            timers: EventQueue::default(),
            remaining_lines: 0..scenario.get_actions().len(),
            blocked_lines: VecDeque::new(),
            rooms: rooms::RoomDriver::new(scenario),
            text: TextCache::new(scenario, options.raw_text)?,
            id_strings: FxHashMap::default(),
            observations: Vec::new(),
            is_batching: false,
            recorder: Recorder::new(scenario, CheckerOptions { redundancy: options.redundancy, has_frames: true }),
            delays: DelayTracer::new(scenario),
            healthy_paths,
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
        self.recorder.create_files(output_directory, is_tracing)
    }

    /// Calls `filter` with each datagram that reaches a node. It may edit the datagram, or return `false` to drop it.
    pub fn set_arrival_filter(&mut self, filter: impl FnMut(&mut Arrival) -> bool + 'a) {
        // The filter may drop frames, so no path counts as healthy.
        self.healthy_paths.periods = Default::default();
        self.arrival_filter = Some(Box::new(filter));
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
            let Some((time_us, source)) = self.find_next_event().filter(|&(time_us, _)| time_us <= deadline_us) else {
                self.now_us = self.now_us.max(deadline_us);
                return Ok(false);
            };
            self.now_us = time_us;
            self.disk_clock_us.set(time_us);
            match source {
                EventSource::Fault => self.process_fault_step()?,
                EventSource::Arrival => self.process_arrival()?,
                EventSource::Timer => self.process_timer()?,
                EventSource::RoomReview => self.process_room_review()?,
                EventSource::Action => self.process_action()?,
                EventSource::ClientTimeout => self.process_client_timeout(),
                EventSource::StatusSample => self.check_statuses(),
            }
        }
        Ok(true)
    }

    /// Runs until the scenario's deadline, or until [`Self::is_complete`]. Calls `observe` every 10 s of virtual time.
    pub fn run_to_end(&mut self, mut observe: impl FnMut(&mut Self)) -> Result<(), SimulationError> {
        let deadline_us = self.scenario.get_deadline_us();
        loop {
            self.run_batch(deadline_us.min(self.now_us + COMPLETION_POLL_INTERVAL_US))?;
            observe(self);
            if self.now_us >= deadline_us || self.is_complete() {
                return Ok(());
            }
        }
    }

    /// Calls [`Self::run_to_end`] and [`Self::finish`], and builds the report. `rate_scale` is only reported.
    pub fn run_to_report(
        mut self,
        rate_scale: f64,
        observe: impl FnMut(&mut Self),
    ) -> Result<Report<'a>, SimulationError> {
        self.run_to_end(observe)?;
        let (scenario, counters) = (self.scenario, self.links.collect_counters());
        let details = self.compute_details(&AirtimeSample::from_traffic_period(scenario, &counters));
        let SimulatorOptions { seed, redundancy, .. } = self.options;
        let run = RunInfo { driver: Driver::Simulator, seed, rate_scale, redundancy, end_time_us: self.now_us };
        Ok(Report::new(scenario, run, self.finish()?, &counters, details))
    }

    /// Returns whether `duration_s` and the faults are over, and every acknowledged message is shown where it is due.
    pub fn is_complete(&mut self) -> bool {
        self.now_us >= self.scenario.get_duration_us()
            && self.faults.poll_timeout().is_none()
            && self.get_checker_mut().is_delivery_complete()
    }

    pub fn get_scenario(&self) -> &'a Scenario {
        self.scenario
    }

    pub fn get_time_us(&self) -> u64 {
        self.now_us
    }

    /// Returns the monotonic clock of `node`, which differs from the virtual time in a scenario with nets.
    pub fn get_instant(&self, node: usize) -> Instant {
        self.hosts[node].clock.get_instant(self.now_us)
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
        let host = &mut self.hosts[node];
        let Some(core) = host.node.as_mut().filter(|_| !host.condition.is_paused) else { return Ok(None) };
        let output = operation(core, host.clock.get_instant(self.now_us));
        self.flush_node(node)?;
        Ok(Some(output))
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
        self.recorder.get_checker_mut()
    }

    /// Runs the final checks and closes the files.
    pub fn finish(mut self) -> Result<CheckResult, FileError> {
        self.fail_delayed_sends();
        self.recorder.finish()
    }

    fn find_next_event(&self) -> Option<(u64, EventSource)> {
        let get_action_us = |line: usize| self.scenario.workload[line].at_us;
        let client_timeout_us = self.blocked_lines.front().map(|&line| get_action_us(line) + driver::CLIENT_TIMEOUT_US);
        let candidates = [
            (self.faults.poll_timeout(), EventSource::Fault),
            (self.links.poll_timeout(), EventSource::Arrival),
            (self.timers.peek().map(|(time_us, _)| time_us), EventSource::Timer),
            (self.remaining_lines.clone().next().map(get_action_us), EventSource::Action),
            (self.rooms.poll_timeout(), EventSource::RoomReview),
            (client_timeout_us, EventSource::ClientTimeout),
            (self.status_checker.next_sample_us, EventSource::StatusSample),
        ];
        candidates.into_iter().filter_map(|(time_us, source)| Some((time_us?, source))).min()
    }
}
