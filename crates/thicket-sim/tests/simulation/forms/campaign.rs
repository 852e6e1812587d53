//! Every camp of a generated federation answers in the same minute, beside its usual traffic.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use thicket_core::{MessageKind, SendError, ServerId};
use thicket_sim::checker::CheckResult;
use thicket_sim::generator::{GeneratorOptions, Preset, WARMUP_S, generate_scenario};
use thicket_sim::scenario::{ActionKind, FaultKind, NodeFault, Priority, Room, Scenario, convert_us_to_seconds};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use super::{Clients, Counts, PERIOD};
use crate::support::*;

const ANSWER_START_S: f64 = WARMUP_S + 900.0;
/// The usual traffic lasts this long after the first answer. Only that part has urgent messages.
const TRAFFIC_S: f64 = 600.0;
/// The run fails if the totals are not true this long after the first answer.
const TIMEOUT_S: f64 = 6.0 * 3600.0;

#[derive(Clone, Copy, Debug)]
struct Settings {
    preset: Preset,
    node_count: usize,
    seed: u64,
    thread_count: usize,
    /// Whether the usual traffic is sparse and uncoded, which saves most of the CPU time.
    is_light: bool,
}

/// What a user enters at `at_s`, or as soon afterwards as the server accepts it.
struct Entry {
    at_s: f64,
    period: u32,
    counts: Counts,
}

struct Campaign {
    settings: Settings,
    scenario: Scenario,
    /// The two nodes with the most capacity.
    collectors: [usize; 2],
    /// By node, in the order of sending.
    entries: Vec<VecDeque<Entry>>,
    rng: Xoshiro256PlusPlus,
}

impl Campaign {
    fn new(settings: Settings) -> Self {
        let Settings { preset, node_count, seed, is_light, .. } = settings;
        let (duration_s, messages_per_s) = (Some(ANSWER_START_S + TRAFFIC_S), is_light.then_some(0.05));
        let options = GeneratorOptions {
            preset,
            seed,
            node_count: Some(node_count),
            duration_s,
            messages_per_s,
            ..Default::default()
        };
        let mut scenario = generate_scenario(&options).unwrap();
        scenario.rooms.push(Room::new("reports".to_owned(), (0..node_count).collect()));
        for action in scenario.workload.iter_mut().filter(|action| convert_us_to_seconds(action.at_us) < ANSWER_START_S)
        {
            if let ActionKind::Message { priority, .. } = &mut action.kind {
                *priority = Priority::Normal;
            }
        }
        scenario.duration_s = ANSWER_START_S + TIMEOUT_S;
        let (links, mut nodes) = (scenario.list_links_by_node(), Vec::from_iter(0..node_count));
        nodes.sort_by_key(|&node| {
            std::cmp::Reverse(links[node].iter().map(|&link| scenario.links[link].bps).sum::<u32>())
        });
        let entries = (0..node_count).map(|_| VecDeque::new()).collect();
        Self { settings, scenario, collectors: [nodes[0], nodes[1]], entries, rng: SeedableRng::seed_from_u64(seed) }
    }

    fn add_answer(&mut self, node: usize, offset_s: f64, period: u32) {
        let draw_count =
            |index: u32| self.rng.random_bool(index.min(1).into()).then(|| self.rng.random_range(0..4 << index));
        let mut counts = Vec::from_iter((0..10).map(draw_count));
        counts.rotate_left(node % 10);
        self.entries[node].push_back(Entry { at_s: ANSWER_START_S + offset_s, period, counts });
    }

    fn add_first_answers(&mut self, is_answering: impl Fn(usize) -> bool) {
        for node in (0..self.settings.node_count).filter(|&node| is_answering(node)) {
            let offset_s = self.rng.random_range(0.0..60.0);
            self.add_answer(node, offset_s, PERIOD);
        }
    }

    /// Adds corrections, withdrawals, late answers, a partition, restarts, and lost disks of camps and of the first collector.
    fn add_changes_and_faults(&mut self) {
        let camps = Vec::from_iter((0..self.settings.node_count).filter(|node| !self.collectors.contains(node)));
        let select_camps = |first, step| camps.iter().copied().skip(first).step_by(step);
        let nodes = select_camps(0, 10).collect();
        self.scenario.add_fault(ANSWER_START_S + 20.0, Some(900.0), FaultKind::Partition { nodes });
        select_camps(1, 6)
            .for_each(|node| self.scenario.add_node_fault(ANSWER_START_S + 70.0, Some(30.0), node, NodeFault::Kill));
        select_camps(0, 4).chain(select_camps(1, 12)).for_each(|node| self.add_answer(node, 120.0, PERIOD));
        select_camps(0, 9).for_each(|node| self.add_answer(node, 200.0, PERIOD - 1));
        for node in select_camps(4, 16) {
            self.entries[node].push_back(Entry { at_s: ANSWER_START_S + 300.0, period: PERIOD, counts: Vec::new() });
        }
        // These camps answer again, so the truth does not depend on what their disks had not yet sent.
        for node in select_camps(2, 180) {
            self.scenario.add_node_fault(ANSWER_START_S + 400.0, Some(10.0), node, NodeFault::Wipe);
            self.add_answer(node, 420.0, PERIOD);
        }
        self.scenario.add_node_fault(ANSWER_START_S + 1200.0, Some(10.0), self.collectors[0], NodeFault::Wipe);
    }

    /// Runs until both collectors have the true totals and missing camps, and the faults and the traffic are over.
    fn run(mut self) -> CheckResult {
        let Settings { node_count, seed, thread_count, is_light, .. } = self.settings;
        let room_index = self.scenario.list_configured_rooms().count() - 1;
        let options = SimulatorOptions { seed, raw_text: is_light, ..SimulatorOptions::default() };
        let (clients, mut simulator) = Clients::start(&self.scenario, options, room_index, self.collectors[0]);
        simulator.set_thread_count(thread_count).unwrap();
        let fault_ends_s = self.scenario.faults.iter().map(|fault| fault.at_s + fault.duration_s.unwrap_or(0.0));
        let min_end_s = fault_ends_s.fold(ANSWER_START_S + 2.0 * TRAFFIC_S, f64::max);
        let (mut truth, mut busy_count, mut is_posted) = (BTreeMap::new(), 0, false);
        let (mut true_since_s, mut progress) = (None, Vec::new());
        let act = |simulator: &mut Simulator| {
            let now_s = convert_us_to_seconds(simulator.get_time_us());
            is_posted = is_posted
                || now_s >= WARMUP_S && clients.post_form(simulator, self.collectors[0], &self.collectors).is_ok();
            for (node, entries) in self.entries.iter_mut().enumerate() {
                let Some(entry) = entries.front_mut().filter(|entry| entry.at_s <= now_s) else { continue };
                match clients.send_answer(simulator, node, entry.period, &entry.counts) {
                    Some(Ok(_)) => drop(truth.insert((entry.period, node), entries.pop_front().unwrap().counts)),
                    Some(Err(SendError::Busy { retry_after, .. })) => {
                        (entry.at_s, busy_count) = (now_s + retry_after.as_secs_f64(), busy_count + 1);
                    }
                    Some(Err(error)) => panic!("node {node} refuses an answer: {error}"),
                    None => {}
                }
            }
            if now_s < ANSWER_START_S {
                return;
            }
            progress.push(clients.list_shown(simulator, self.collectors[0], MessageKind::FORM_ANSWER).len());
            let is_true = self.entries.iter().all(VecDeque::is_empty)
                && self.collectors.iter().all(|&node| has_true_totals(&clients, simulator, node, &truth));
            true_since_s = is_true.then(|| true_since_s.unwrap_or(now_s - ANSWER_START_S));
            if is_true && now_s > min_end_s {
                simulator.interrupt_run();
            }
        };
        simulator.run_to_end(act).unwrap();
        let true_since_s =
            true_since_s.unwrap_or_else(|| panic!("{:?}: the totals are not true after {TIMEOUT_S} s", self.settings));
        let result = simulator.finish().unwrap();
        assert!(result.violations.is_empty(), "{:?}", result.violations);
        let find_time_s =
            |share: f64| 10 * progress.partition_point(|&count| (count as f64) < share * node_count as f64);
        println!(
            "{:?}: answers={} busy={busy_count} half_s={} 90_percent_s={} true_after_s={true_since_s}",
            self.settings,
            truth.len(),
            find_time_s(0.5),
            find_time_s(0.9)
        );
        result
    }
}

/// `truth` has the last accepted answer by period and node.
fn has_true_totals(
    clients: &Clients,
    simulator: &mut Simulator,
    node: usize,
    truth: &BTreeMap<(u32, usize), Counts>,
) -> bool {
    let servers = BTreeSet::from_iter((0..simulator.get_scenario().nodes.len() as u16).map(ServerId));
    let is_period_true = |simulator: &mut Simulator, period| {
        let summary = clients.summarize_period(simulator, node, period);
        let find_counts = |server: &ServerId| truth.get(&(period, server.0.into())).filter(|counts| !counts.is_empty());
        let is_total_true = |index: usize| {
            let known = Vec::from_iter(servers.iter().filter_map(|server| find_counts(server)?[index]).map(u64::from));
            (summary.totals[index].known_count as usize, summary.totals[index].sum) == (known.len(), known.iter().sum())
        };
        summary.list_missing_servers(&servers).iter().eq(servers.iter().filter(|server| find_counts(server).is_none()))
            && (0..10).all(is_total_true)
    };
    simulator.get_node(node).is_some()
        && clients.find_form(simulator, node).is_some()
        && [PERIOD - 1, PERIOD].into_iter().all(|period| is_period_true(simulator, period))
}

fn assert_totals_survive_faults(settings: Settings) {
    let mut campaign = Campaign::new(settings);
    campaign.add_first_answers(|node| node % 17 != 16);
    campaign.add_changes_and_faults();
    campaign.run();
}

#[test]
fn totals_and_missing_camps_are_true_after_corrections_cuts_and_lost_disks() {
    for preset in [Preset::Peak, Preset::Nets] {
        assert_totals_survive_faults(Settings { preset, node_count: 30, seed: 1, thread_count: 1, is_light: true });
    }
}

/// Reads `FORM_PRESET`, `FORM_CAMPS`, `FORM_SEED` and `FORM_THREADS` from the environment.
fn read_large_settings() -> Settings {
    let read_variable = |name, default: &str| std::env::var(name).unwrap_or_else(|_| default.to_owned());
    Settings {
        preset: clap::ValueEnum::from_str(&read_variable("FORM_PRESET", "peak"), true).unwrap(),
        node_count: read_variable("FORM_CAMPS", "2500").parse().unwrap(),
        seed: read_variable("FORM_SEED", "501").parse().unwrap(),
        thread_count: read_variable("FORM_THREADS", "2").parse().unwrap(),
        is_light: false,
    }
}

#[test]
#[ignore = "a measurement of 2,500 servers; see docs/performance.md"]
fn measure_totals_of_large_federation() {
    assert_totals_survive_faults(read_large_settings());
}

#[test]
#[ignore = "a measurement of 2,500 servers; see docs/performance.md"]
fn measure_orders_of_large_federation() {
    let measure_p99_s = |has_answers| {
        let mut campaign = Campaign::new(read_large_settings());
        campaign.add_first_answers(|_| has_answers);
        let latency = campaign.run().latency;
        let [all_s, urgent_s, preview_s] =
            [latency.all, latency.urgent, latency.urgent_or_held].map(|summary| summary.p99.unwrap());
        println!("has_answers={has_answers} p99_s: all={all_s} urgent={urgent_s} urgent_or_preview={preview_s}");
        preview_s
    };
    assert_at_most(measure_p99_s(true), 1.2 * measure_p99_s(false));
}
