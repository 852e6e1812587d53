//! `thicket cluster`: runs a scenario as real processes, on one host or on several.

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::{Args, Subcommand};
use thicket_cluster::cluster::hosts::{HostOptions, MergePlan, run_host};
use thicket_cluster::cluster::{ClusterOptions, RunSettings, run_cluster};
use thicket_sim::scenario::Scenario;

use super::run_arguments::RunArguments;
use crate::output::print_line;

#[derive(Subcommand)]
pub enum Command {
    /// Run a scenario with one process for each node, check the promises and write a report
    Run(ClusterRunArguments),
    /// Combine the logs of a run on several hosts, check the promises and write a report
    Merge(MergeArguments),
}

#[derive(Args)]
pub struct ClusterRunArguments {
    #[command(flatten)]
    run: RunArguments,
    /// Run the nodes and links X times faster than real time; results stay in scenario time
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    time_scale: f64,
    /// End at most this long after the workload [default: the scenario's drain_s]
    #[arg(long, value_name = "SECONDS")]
    drain_s: Option<f64>,
    /// The directory for the nodes' configurations, databases and logs [default: nodes in the output directory]
    #[arg(long = "nodes-dir", value_name = "DIR")]
    nodes_directory: Option<PathBuf>,
    #[command(flatten)]
    host: Option<HostArguments>,
}

#[derive(Args)]
#[command(next_help_heading = "Several hosts")]
#[group(requires_all = ["addresses", "host_index", "start_unix_s", "drain_s"])]
struct HostArguments {
    /// The UDP address of every host, separated by commas, in the same order on each
    #[arg(long = "hosts", value_name = "HOST:PORT", value_delimiter = ',', value_parser = resolve_address)]
    addresses: Vec<SocketAddr>,
    /// This host's zero-based index in --hosts
    #[arg(long, value_name = "INDEX", required = false)]
    host_index: usize,
    /// The Unix time, in seconds, at which the scenario starts on all hosts
    #[arg(long = "start-at", value_name = "UNIX_TIME", required = false)]
    start_unix_s: u64,
}

#[derive(Args)]
pub struct MergeArguments {
    #[command(flatten)]
    run: RunArguments,
    /// The hosts' output directories, or directories that contain them
    #[arg(value_name = "HOST_DIR", required = true)]
    log_paths: Vec<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Run(arguments) => run_scenario(arguments),
            Self::Merge(arguments) => merge_logs(arguments),
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn run_scenario(arguments: ClusterRunArguments) -> Result<()> {
    let ClusterRunArguments { run, time_scale, drain_s, nodes_directory, host } = arguments;
    let mut scenario = run.load_scenario()?;
    if let Some(drain_s) = drain_s {
        scenario.drain_s = drain_s;
        scenario.validate()?;
    }
    let options = ClusterOptions {
        settings: get_settings(&run, &scenario),
        time_scale,
        executable: std::env::current_exe()?,
        nodes_directory: nodes_directory.unwrap_or_else(|| run.output_directory.join("nodes")),
    };
    if let Some(HostArguments { addresses, host_index, start_unix_s }) = host {
        let host_options = HostOptions { addresses, host_index, start_unix_s };
        let log_path = run_host(&scenario, &options, &host_options, &run.output_directory).await?;
        print_line!("wrote {}; `thicket cluster merge` combines the logs of all hosts", log_path.display())?;
        return Ok(());
    }
    let outcome = run_cluster(&scenario, &options, &run.output_directory, run.is_tracing).await?;
    let verdict = run.publish_report(&outcome.report);
    ensure!(!outcome.is_interrupted, "the run was interrupted, so unsent and undelivered messages count as violations");
    verdict
}

fn merge_logs(MergeArguments { run, log_paths }: MergeArguments) -> Result<()> {
    let scenario = run.load_scenario()?;
    let plan = MergePlan::read_logs(&scenario, get_settings(&run, &scenario), &log_paths)?;
    let scenario_path = plan.derived_scenario.save(&run.output_directory.join("derived"))?;
    let (report, placeholder_counts) = plan.write_results(&run.output_directory, run.is_tracing)?;
    print_line!("host failures: {}", plan.failures.len())?;
    plan.failures.iter().try_for_each(|failure| print_line!("  {failure}"))?;
    print_line!("placeholders for lost records: {placeholder_counts}")?;
    print_line!("derived scenario: {}\n", scenario_path.display())?;
    run.publish_report(&report)
}

fn get_settings(run: &RunArguments, scenario: &Scenario) -> RunSettings {
    let (tree_count, redundancy) = (run.get_tree_count(scenario), run.get_redundancy(scenario));
    RunSettings { seed: run.seed, tree_count, redundancy, rate_scale: run.rate_scale }
}

fn resolve_address(text: &str) -> Result<SocketAddr> {
    // Every host must select the same address of a name that has several.
    let address = text.to_socket_addrs()?.min().context("the name has no address")?;
    ensure!(!address.ip().is_unspecified() && address.port() != 0, "expected a specific address and port");
    Ok(address)
}
