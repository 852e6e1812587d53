//! `thicket plan`: whether a federation file works, what to upgrade, and what its links will carry.
//! `docs/manual/planning.md` is its manual.

mod federation;
mod files;
mod page;
mod summary;
mod upgrades;
mod usage;
mod verdict;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{iter, panic, thread};

use anyhow::{Result, ensure};
use indicatif::ProgressBar;
use serde::Serialize;
use thicket_server::provision::FederationFile;

use federation::FederationModel;
pub use federation::{DEFAULT_ROOM_NAME, build_topology};
use thicket_sim::baseline::{FullMesh, Measurement, Network, TextEncoding, Workload};
use thicket_sim::progress::create_progress_bar;
use thicket_sim::report::Report;
use thicket_sim::scenario::{ActionKind, MICROSECONDS_PER_SECOND, Scenario, convert_seconds_to_us};
use thicket_sim::simulator::{Simulator, SimulatorOptions};
pub use upgrades::{MAX_CAMPS_FOR_RANKING, Recommendations, Upgrade};
pub use usage::SenderUsage;
pub use verdict::{CampVerdict, Verdict};

/// The full mesh counts a message as undelivered this long after the last send.
const FULL_MESH_DRAIN_S: f64 = 3600.0;
/// Simulations run side by side while they have at most this many nodes in all, which bounds their memory.
const MAX_CONCURRENT_NODES: usize = 3000;

#[derive(Clone, Debug)]
pub struct PlanOptions {
    /// `None` is one message for each member of staff every 40 minutes.
    pub messages_per_s: Option<f64>,
    /// The length of the traffic. `None` is an hour, or a day if anything runs only at certain hours, or over SBD.
    pub duration_s: Option<f64>,
    /// Each seed draws the traffic and the links' delay and loss of one run.
    pub seeds: Vec<u64>,
    pub urgent_limit_s: f64,
    /// Message bodies. If empty, they come from built-in, model-written templates.
    pub corpus: Vec<String>,
}

/// The scenarios of a plan.
pub struct Planner {
    model: FederationModel,
    options: PlanOptions,
    /// One for each seed.
    scenarios: Vec<Scenario>,
}

/// What a plan has established so far. It starts with the verdict, since the other parts can take longer.
#[derive(Serialize)]
pub struct Plan<'a> {
    #[serde(skip)]
    planner: &'a Planner,
    /// One for each seed.
    #[serde(skip)]
    reports: Vec<Report<'a>>,
    pub verdict: Verdict,
    pub usage: Vec<SenderUsage>,
    pub recommendations: Option<Recommendations>,
    pub comparison: Option<Comparison>,
}

/// The first seed's traffic under both designs.
#[derive(Clone, Debug, Serialize)]
pub struct Comparison {
    pub thicket: Measurement,
    pub full_mesh: Measurement,
}

impl Planner {
    /// Reads the federation file at `path`.
    pub fn load(path: &Path, options: PlanOptions) -> Result<Self> {
        let limit_s = options.urgent_limit_s;
        ensure!(limit_s.is_finite() && limit_s > 0.0, "urgent_limit_s is {limit_s}, expected a number above 0");
        ensure!(!options.seeds.is_empty(), "seeds is empty, expected at least one");
        let model = FederationModel::new(&FederationFile::load(path)?, path)?;
        let scenarios: Vec<Scenario> =
            options.seeds.iter().map(|&seed| model.generate_scenario(&options, seed)).collect::<Result<_>>()?;
        ensure!(
            scenarios
                .iter()
                .flat_map(|scenario| &scenario.workload)
                .any(|action| matches!(action.kind, ActionKind::Message { .. })),
            "no message would be sent, so nothing could be judged; raise the staff, the rate of messages or the duration"
        );
        Ok(Self { model, options, scenarios })
    }

    /// Simulates every seed, and writes the first seed's scenario and history to `output_directory`.
    pub fn compute_verdict(&self, output_directory: &Path) -> Result<Plan<'_>> {
        self.scenarios[0].save(output_directory)?;
        let progress = create_simulation_progress(&self.scenarios);
        let reports = self.run_concurrently(self.scenarios.len(), |index, thread_count| {
            let output_directory = (index == 0).then_some(output_directory);
            self.run_simulation(
                &self.scenarios[index],
                self.options.seeds[index],
                thread_count,
                output_directory,
                &progress,
            )
        })?;
        let verdict = Verdict::new(&reports, self.options.urgent_limit_s);
        Ok(Plan { planner: self, reports, verdict, usage: Vec::new(), recommendations: None, comparison: None })
    }

    /// Calls `run_job` with each index below `job_count` and the number of threads that the job may use.
    fn run_concurrently<T: Send>(
        &self,
        job_count: usize,
        run_job: impl Fn(usize, usize) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let core_count = rayon::current_num_threads();
        let worker_count = (MAX_CONCURRENT_NODES / self.scenarios[0].nodes.len()).min(core_count).min(job_count).max(1);
        let next_index = AtomicUsize::new(0);
        let run_jobs = || {
            let indexes =
                iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed)).take_while(|&index| index < job_count);
            Vec::from_iter(indexes.map(|index| (index, run_job(index, core_count / worker_count))))
        };
        // A thread of rayon's pool that waits within one simulation could start another one.
        let results: BTreeMap<_, _> = thread::scope(|scope| {
            let workers = Vec::from_iter((0..worker_count).map(|_| scope.spawn(run_jobs)));
            workers
                .into_iter()
                .flat_map(|worker| worker.join().unwrap_or_else(|payload| panic::resume_unwind(payload)))
                .collect()
        });
        results.into_values().collect()
    }

    fn run_simulation<'a>(
        &self,
        scenario: &'a Scenario,
        seed: u64,
        thread_count: usize,
        output_directory: Option<&Path>,
        progress: &ProgressBar,
    ) -> Result<Report<'a>> {
        let defaults = SimulatorOptions::default();
        let options = SimulatorOptions {
            seed,
            tree_count: scenario.tree_count.unwrap_or(defaults.tree_count),
            redundancy: scenario.redundancy.unwrap_or(defaults.redundancy),
            ..defaults
        };
        let mut simulator = Simulator::new(scenario, options)?;
        simulator.set_thread_count(thread_count)?;
        simulator.set_late_threshold(convert_seconds_to_us(self.options.urgent_limit_s));
        if let Some(directory) = output_directory {
            simulator.create_files(directory, false)?;
        }
        let mut counted_s = 0;
        Ok(simulator.run_to_report(1.0, |simulator| {
            let time_s = simulator.get_time_us().min(scenario.get_duration_us()) / MICROSECONDS_PER_SECOND;
            progress.inc(time_s - std::mem::replace(&mut counted_s, time_s));
        })?)
    }
}

impl Plan<'_> {
    /// Runs the full mesh on the first seed's links and messages, with Thicket's text coding and without off hours.
    /// Does nothing if there are too few messages to compare.
    pub fn compare_full_mesh(&mut self) {
        let Ok(workload) = Workload::new(self.planner.scenarios[0].clone()) else { return };
        let scenario = workload.build_topology(FULL_MESH_DRAIN_S);
        let messages = workload.list_messages(workload.messages_per_s, TextEncoding::Coded);
        let network = Network::new(&scenario, &messages, self.planner.options.seeds[0]);
        let full_mesh = network.run_workload(FullMesh::new(&scenario));
        self.comparison = Some(Comparison { thicket: Measurement::from_check(&self.reports[0].check), full_mesh });
    }
}

fn create_simulation_progress<'a>(scenarios: impl IntoIterator<Item = &'a Scenario>) -> ProgressBar {
    let durations_s = scenarios.into_iter().map(|scenario| scenario.get_duration_us() / MICROSECONDS_PER_SECOND);
    create_progress_bar(durations_s.sum(), "simulated seconds")
}
