//! Builds small scenarios, and observes their runs.

use std::cell::RefCell;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use thicket_core::{Event, Gap, LinkStatus, Message, MessageId, TimelineEntry};
use thicket_sim::checker::CheckResult;
use thicket_sim::fuzz::{CaseId, FuzzCase, FuzzMode, GeneratorVersion, run_cases, run_to_convergence};
use thicket_sim::scenario::{
    Action, ActionKind, Fault, FaultKind, Link, Node, NodeFault, NodeSelector, Priority, Room, Scenario,
    convert_seconds_to_us, convert_us_to_seconds,
};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

/// The trees of every test topology have settled by this time.
pub const START_S: f64 = 1200.0;
/// The room that has every node.
pub const ALL_NODES_ROOM: usize = 0;
/// The room that has the nodes with even indexes.
pub const EVEN_NODES_ROOM: usize = 1;

/// Returns lossless links of `bps` with 2 s latency and 40% jitter, and two rooms.
pub fn build_network(bps: u32, edges: impl IntoIterator<Item = (usize, usize)>) -> Scenario {
    let build_link = |(index, (a, b))| Link {
        jitter: 0.4,
        frame_overhead_bytes: 6,
        ..Link::new(format!("l{index}"), a, b, bps, 2000)
    };
    let links: Vec<Link> = edges.into_iter().enumerate().map(build_link).collect();
    let node_indexes = 0..=links.iter().flat_map(Link::get_ends).max().unwrap();
    Scenario {
        name: "test".to_owned(),
        duration_s: START_S,
        drain_s: 5.0 * 86_400.0,
        nodes: node_indexes.clone().map(|index| Node::new(format!("n{index}"))).collect(),
        links,
        rooms: vec![
            Room::new("all".to_owned(), node_indexes.clone().collect()),
            Room::new("even".to_owned(), node_indexes.step_by(2).collect()),
        ],
        ..Scenario::default()
    }
}

/// Link `i` joins nodes `i` and `i + 1`.
pub fn build_chain(node_count: usize, bps: u32) -> Scenario {
    build_network(bps, (1..node_count).map(|node| (node - 1, node)))
}

/// Returns a ring of 12 nodes with chords, which stays connected after the loss of any 3 nodes or links.
pub fn build_mesh() -> Scenario {
    build_network(1200, [1, 3].into_iter().flat_map(|step| (0..12).map(move |node| (node, (node + step) % 12))))
}

/// Returns [`build_mesh`] with a message every 3 s for 30 minutes.
pub fn build_loaded_mesh() -> Scenario {
    let mut scenario = build_mesh();
    scenario.add_load(START_S..START_S + 1800.0, 3.0, 0..12);
    scenario
}

pub trait ScenarioBuilder {
    fn add_action(&mut self, at_s: f64, node: usize, user: &str, kind: ActionKind);
    fn add_fault(&mut self, at_s: f64, duration_s: Option<f64>, kind: FaultKind);

    fn add_message(&mut self, at_s: f64, node: usize, body: &str) {
        self.add_room_message(at_s, node, ALL_NODES_ROOM, Priority::Normal, body);
    }

    fn add_room_message(&mut self, at_s: f64, node: usize, room: usize, priority: Priority, body: &str) {
        self.add_action(at_s, node, "amina", ActionKind::Message { room, priority, body: body.to_owned() });
    }

    /// Adds a message every `interval_s`, from each of `origins` in turn, in both rooms and with both priorities.
    fn add_load(&mut self, period_s: Range<f64>, interval_s: f64, origins: Range<usize>) {
        let message_count = ((period_s.end - period_s.start) / interval_s) as usize;
        for (index, node) in origins.cycle().take(message_count).enumerate() {
            let room = if node % 2 == 0 && index % 5 < 2 { EVEN_NODES_ROOM } else { ALL_NODES_ROOM };
            let priority = if index % 7 == 6 { Priority::Urgent } else { Priority::Normal };
            let at_s = period_s.start + index as f64 * interval_s;
            self.add_room_message(at_s, node, room, priority, &format!("report at {at_s:.1}"));
        }
    }

    /// Adds urgent messages with `byte_count` bytes in all, each from another user so that no quota refuses it.
    fn add_orders(&mut self, at_s: f64, node: usize, room: usize, byte_count: usize) {
        for index in 0..byte_count / 1000 {
            let kind = ActionKind::Message { room, priority: Priority::Urgent, body: format!("{index:01000}") };
            self.add_action(at_s, node, &format!("user{index}"), kind);
        }
    }

    fn add_cut(&mut self, at_s: f64, duration_s: f64, link: usize) {
        self.add_fault(at_s, Some(duration_s), FaultKind::CutLink { link, from: None });
    }

    fn add_node_fault(&mut self, at_s: f64, duration_s: Option<f64>, node: usize, fault: NodeFault) {
        self.add_fault(at_s, duration_s, FaultKind::Node { node: NodeSelector::Index(node), fault });
    }
}

impl ScenarioBuilder for Scenario {
    fn add_action(&mut self, at_s: f64, node: usize, user: &str, kind: ActionKind) {
        let at_us = convert_seconds_to_us(at_s);
        let index = self.workload.partition_point(|action| action.at_us <= at_us);
        self.workload.insert(index, Action { at_us, node, user: user.to_owned(), kind });
        self.duration_s = self.duration_s.max(at_s);
    }

    fn add_fault(&mut self, at_s: f64, duration_s: Option<f64>, kind: FaultKind) {
        self.faults.push(Fault { at_s, duration_s, kind });
    }
}

/// Raw text lets a test find a message by its body.
pub fn build_options() -> SimulatorOptions {
    SimulatorOptions { raw_text: true, ..SimulatorOptions::default() }
}

pub fn start_simulator(scenario: &Scenario) -> Simulator<'_> {
    Simulator::new(scenario, build_options()).unwrap()
}

pub fn run_until_second(simulator: &mut Simulator, time_s: f64) {
    simulator.run_until_time(convert_seconds_to_us(time_s)).unwrap();
}

/// Requires that the run keeps every promise, delivers everything and returns to idle traffic.
#[track_caller]
pub fn assert_convergence(simulator: Simulator) -> CheckResult {
    match run_to_convergence(simulator) {
        Ok(result) => result,
        Err(failure) => panic!("{failure}"),
    }
}

/// Runs `scenario` under [`assert_convergence`].
#[track_caller]
pub fn run_scenario(scenario: &Scenario) -> (CheckResult, EventLog) {
    let mut simulator = start_simulator(scenario);
    let events = EventLog::attach_to(&mut simulator);
    (assert_convergence(simulator), events)
}

#[track_caller]
pub fn assert_at_most(actual: impl Into<Option<f64>>, limit: f64) {
    let actual = actual.into().unwrap_or(f64::INFINITY);
    assert!(actual <= limit, "{actual} exceeds the limit {limit}");
}

/// For an expected failure of "exceeds the limit": like [`assert_at_most`], but with another text above `known_value`,
/// so that the test does not accept a worsening.
#[track_caller]
pub fn assert_known_excess(actual: impl Into<Option<f64>>, limit: f64, known_value: f64) {
    let actual = actual.into().unwrap_or(f64::INFINITY);
    assert!(actual <= known_value, "{actual} is worse than the known value {known_value}");
    assert_at_most(actual, limit);
}

pub fn get_link_status(simulator: &Simulator, node: usize, peer: usize) -> LinkStatus {
    simulator.get_status(node).unwrap().links.into_iter().find(|link| usize::from(link.peer.0) == peer).unwrap()
}

pub fn list_gaps(simulator: &Simulator, node: usize) -> Vec<Gap> {
    let entries = simulator.get_disk(node).contents.get_timeline().iter();
    entries.filter_map(|entry| if let TimelineEntry::Gap(gap) = entry { Some(*gap) } else { None }).collect()
}

/// The time in seconds, the node and the value of every event.
#[derive(Clone, Default)]
pub struct EventLog(Rc<RefCell<Vec<(f64, usize, Event)>>>);

impl EventLog {
    pub fn attach_to(simulator: &mut Simulator) -> Self {
        let log = Self::default();
        let entries = log.0.clone();
        simulator.set_event_filter(move |time_us, node, event| {
            entries.borrow_mut().push((convert_us_to_seconds(time_us), node, event.clone()));
            vec![event]
        });
        log
    }

    /// Returns the time of the first event of `node` that satisfies `predicate`.
    pub fn find_time_s(&self, node: usize, predicate: impl Fn(&Event) -> bool) -> Option<f64> {
        self.0.borrow().iter().find(|entry| entry.1 == node && predicate(&entry.2)).map(|entry| entry.0)
    }

    /// Returns the ID of the first message that `node` showed.
    pub fn find_shown_id(&self, node: usize) -> Option<MessageId> {
        self.0.borrow().iter().find_map(|entry| match entry {
            (_, other, Event::Shown(message, _)) if *other == node => Some(message.id),
            _ => None,
        })
    }

    /// Returns the plaintext of message `id`, if `node` has shown it.
    pub fn find_shown_message(&self, node: usize, id: MessageId) -> Option<Arc<Message>> {
        self.0.borrow().iter().find_map(|entry| match entry {
            (_, other, Event::Shown(message, _)) if *other == node && message.id == id => Some(message.clone()),
            _ => None,
        })
    }

    pub fn find_shown_time_s(&self, node: usize, body: &str) -> Option<f64> {
        self.find_time_s(
            node,
            |event| matches!(event, Event::Shown(message, _) if message.payload.bytes == body.as_bytes()),
        )
    }

    pub fn find_held_time_s(&self, node: usize, body: &str) -> Option<f64> {
        self.find_time_s(
            node,
            |event| matches!(event, Event::Held(message) if message.payload.bytes == body.as_bytes()),
        )
    }
}

/// Runs the cases that `thicket sim fuzz` runs for `seeds`.
pub fn assert_seeds_pass(seeds: Range<u64>, mode: FuzzMode) {
    assert_cases_pass(seeds.map(move |seed| CaseId::new(seed, mode)));
}

/// Like [`assert_seeds_pass`], with a fixed `version` of the generator, so that a new version does not change the scenarios.
pub fn assert_pinned_seeds_pass(seeds: impl IntoIterator<Item = u64>, mode: FuzzMode, version: GeneratorVersion) {
    assert_cases_pass(Vec::from_iter(seeds.into_iter().map(|seed| CaseId { seed, mode, version })).into_iter());
}

/// Returns the case that `seed` had in release 0.3.0, where the seed's range selected the version of the generator.
pub fn get_recorded_case(seed: u64, mode: FuzzMode) -> CaseId {
    let version = match seed / 100_000_000 {
        0 => GeneratorVersion::Basic,
        1 => GeneratorVersion::ShortContacts,
        2 => GeneratorVersion::RosterChanges,
        _ => GeneratorVersion::ShortHistories,
    };
    CaseId { seed, mode, version }
}

/// Like [`assert_seeds_pass`], for the cases of [`get_recorded_case`].
pub fn assert_recorded_seeds_pass(seeds: Range<u64>, mode: FuzzMode) {
    assert_cases_pass(seeds.map(move |seed| get_recorded_case(seed, mode)));
}

/// Runs the topology, workload and faults of a recorded case with the keys, delays and losses of each of `link_seeds`,
/// and panics at the first failure. Unlike a single seed, this keeps showing a bug after a change of timing.
pub fn assert_recorded_scenario_passes(seed: u64, mode: FuzzMode, link_seeds: Range<u64>) {
    let mut case = FuzzCase::from_id(get_recorded_case(seed, mode));
    for link_seed in link_seeds {
        case.options.seed = link_seed;
        case.run_case(None).unwrap_or_else(|failure| panic!("link_seed={link_seed}: {failure}"));
    }
}

fn assert_cases_pass(cases: impl Iterator<Item = CaseId> + Send + 'static) {
    let mut failures = Vec::new();
    let record_result =
        |case, result: Result<(), _>| failures.extend(result.err().map(|error| format!("{case:?}: {error}")));
    let thread_count = (std::thread::available_parallelism().unwrap().get() / 4).max(2);
    run_cases(cases, thread_count, Duration::MAX, record_result).unwrap();
    assert!(failures.is_empty(), "{failures:#?}");
}

pub fn assert_origin_declares_no_gap(mut simulator: Simulator) {
    run_until_second(&mut simulator, START_S + 15_000.0);
    assert_eq!(list_gaps(&simulator, 0), []);
    assert_convergence(simulator);
}

/// Runs the scenario of a fuzz `seed` with the keys, delays and losses of up to 12 link seeds, and panics at the first failure.
pub fn assert_scenario_passes(seed: u64, mode: FuzzMode, version: GeneratorVersion) {
    let mut case = FuzzCase::from_id(CaseId { seed, mode, version });
    for link_seed in seed..seed + 12 {
        case.options.seed = link_seed;
        case.run_case(None).unwrap_or_else(|failure| panic!("link_seed={link_seed}: {failure}"));
    }
}
