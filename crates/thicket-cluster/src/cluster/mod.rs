//! Runs a scenario with one process for each node, behind the link emulator. `docs/development/cluster.md` is its manual.

mod assignment;
pub(crate) mod client;
pub(crate) mod config;
pub(crate) mod directory;
pub mod hosts;
mod nets;
mod node;
pub mod ports;
pub(crate) mod process;
mod record;
mod room_client;
mod runner;
mod setup;
mod trace;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::Result;
use thicket_core::Status;

use crate::emulator::ScenarioClock;
use crate::interrupt::listen_for_interrupt;
use assignment::HostAssignment;
use directory::WorkDirectory;
use nets::NetTracer;
use record::{Event, HostEvent, OfferTimes, Record, Totals};
use runner::{RecordSink, ResumeState, Runner};
use setup::Setup;
use thicket_sim::checker::CheckerOptions;
use thicket_sim::link_model::LinkModel;
use thicket_sim::recorder::Recorder;
pub use thicket_sim::report::{ClusterFigures, NodeUsage};
use thicket_sim::report::{Driver, ProtocolDetails, Report, RunInfo, Tree};
use thicket_sim::scenario::Scenario;
use thicket_sim::simulator::{ProtocolTotals, add_to_trees};

/// The settings that all hosts of a run share.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct RunSettings {
    pub seed: u64,
    pub tree_count: usize,
    pub redundancy: usize,
    /// Only reported; the scenario is scaled already.
    pub rate_scale: f64,
}

#[derive(Clone, Debug)]
pub struct ClusterOptions {
    pub settings: RunSettings,
    /// The nodes and the links run this many times faster than real time.
    pub time_scale: f64,
    /// The `thicket` program that each node runs.
    pub executable: PathBuf,
    /// Holds a directory for each node.
    pub nodes_directory: PathBuf,
}

pub struct ClusterOutcome<'a> {
    pub report: Report<'a>,
    /// SIGINT or SIGTERM ended the run, so messages in transit count as undelivered.
    pub is_interrupted: bool,
}

/// Runs all nodes on this host, and writes `history.jsonl`, and `frames.jsonl` if `is_tracing`.
///
/// The nodes are killed when the calling thread ends, so use a current-thread runtime.
pub async fn run_cluster<'a>(
    scenario: &'a Scenario,
    options: &ClusterOptions,
    output_directory: &Path,
    is_tracing: bool,
) -> Result<ClusterOutcome<'a>> {
    ScenarioClock::check_time_scale(options.time_scale)?;
    let mut directory = WorkDirectory::open(&options.nodes_directory)?;
    directory.reset_content("cluster on one host")?;
    let setup = Setup::new(scenario, options, &HostAssignment::new(scenario, 1), 0, &directory)?;
    let mut output = RunOutput::create(scenario, options.settings, output_directory, is_tracing)?;

    let interrupt = listen_for_interrupt()?;
    let clock = ScenarioClock::new(SystemTime::now(), options.time_scale)?;
    let runner = Runner::new(scenario, options, setup, clock, None, ResumeState::default())?;
    let end = runner.run_to_end(&mut output, interrupt).await?;
    Ok(ClusterOutcome { report: output.into_report(end.time_us)?, is_interrupted: end.is_interrupted })
}

/// Checks the records of a whole run and writes its result files.
struct RunOutput<'a> {
    scenario: &'a Scenario,
    settings: RunSettings,
    recorder: Recorder<'a>,
    offer_times: OfferTimes,
    nets: NetTracer<'a>,
    totals: Totals,
    statuses: BTreeMap<usize, Status>,
}

impl<'a> RunOutput<'a> {
    fn create(
        scenario: &'a Scenario,
        settings: RunSettings,
        output_directory: &Path,
        is_tracing: bool,
    ) -> Result<Self> {
        let mut recorder =
            Recorder::new(scenario, CheckerOptions { redundancy: settings.redundancy, has_frames: true });
        recorder.create_files(output_directory, is_tracing)?;
        Ok(Self {
            scenario,
            settings,
            recorder,
            offer_times: OfferTimes::default(),
            nets: NetTracer::new(scenario),
            totals: Totals::default(),
            statuses: BTreeMap::new(),
        })
    }

    fn into_report(self, end_time_us: u64) -> Result<Report<'a>> {
        let RunSettings { seed, tree_count, redundancy, rate_scale } = self.settings;
        let run = RunInfo { driver: Driver::Cluster, seed, rate_scale, redundancy, end_time_us, is_interrupted: false };
        let mut media_counters = LinkModel::new(self.scenario, seed).collect_counters();
        self.totals.net_counters.iter().for_each(|(net, counters)| media_counters.nets[*net].add_counters(counters));
        for (link, direction, counters) in &self.totals.link_counters {
            media_counters.links[*link][*direction].add_counters(counters);
        }
        let (mut trees, mut protocol_totals) = (vec![Tree::default(); tree_count], ProtocolTotals::default());
        let links_by_node = self.scenario.list_links_by_node();
        for (&node, status) in &self.statuses {
            add_to_trees(&mut trees, node, &links_by_node[node], &status.trees);
            protocol_totals.add_status(status);
        }
        let details = ProtocolDetails {
            trees,
            datagram_bits: protocol_totals.list_datagram_bits(),
            counters: protocol_totals.list_counters(),
            cluster: Some(self.totals.figures),
            ..ProtocolDetails::default()
        };
        Ok(Report::new(self.scenario, run, self.recorder.finish()?, &media_counters, details))
    }
}

impl RecordSink for RunOutput<'_> {
    fn write_record(&mut self, record: Record) -> Result<()> {
        match record.event {
            Event::Host(HostEvent::Totals(totals)) => self.totals = *totals,
            Event::Host(HostEvent::Status { node, status }) => drop(self.statuses.insert(node, *status)),
            Event::Net(event) => self.nets.write_event(&mut self.recorder, record.time_us, event),
            _ => record.write_to(&mut self.recorder, &mut self.offer_times),
        }
        Ok(())
    }

    fn is_delivery_complete(&mut self) -> bool {
        self.recorder.get_checker_mut().is_delivery_complete()
    }
}
