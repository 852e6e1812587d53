//! Measures Thicket against full mesh, flooding and Plumtree, on the same link model and traffic.
//!
//! It is a separate binary, so that the `thicket` daemon does not depend on the other implementations.

mod candidate;
mod capacity;
mod protocols;
mod table;
#[cfg(test)]
mod tests;
mod thicket;

use std::io::{Write, stdout};
use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Parser, ValueEnum};
use indicatif::ProgressBar;
use rayon::prelude::*;
use thicket_sim::scenario::Scenario;

use candidate::{Candidate, RunOptions, System};
use capacity::search_capacity;
use table::{Comparison, Row};
use thicket_sim::baseline::CapacityLimits;
use thicket_sim::baseline::{TextEncoding, Workload};

/// The run at the scenario's own rate ends at most this long after the last send.
const DRAIN_S: f64 = 3600.0;

#[derive(Parser)]
#[command(version, about)]
struct Arguments {
    /// Paths of scenario.json files. Their faults are not applied
    #[arg(required = true)]
    scenarios: Vec<PathBuf>,
    /// Systems to measure
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = System::value_variants().to_vec())]
    systems: Vec<System>,
    /// Encodings of the text
    #[arg(long, value_enum, value_delimiter = ',', default_values_t = TextEncoding::value_variants().to_vec())]
    text: Vec<TextEncoding>,
    /// Skip the search for the highest rate within the latency limits and without a refusal
    #[arg(long)]
    no_capacity: bool,
    #[command(flatten)]
    limits: CapacityLimits,
    /// Seed of the link model
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Number of parallel runs; an overloaded run of 300 servers needs about 1 GB
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    jobs: u16,
    /// Print JSON instead of tables
    #[arg(long)]
    json: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    rayon::ThreadPoolBuilder::new().num_threads(arguments.jobs.into()).build_global()?;
    let load_workload =
        |path: &PathBuf| Workload::new(Scenario::load(path)?).with_context(|| path.display().to_string());
    let workloads = arguments.scenarios.iter().map(load_workload).collect::<Result<Vec<_>>>()?;
    let list_candidates = |workload: &Workload| {
        let systems = || arguments.systems.iter().filter(|system| workload.has_nets() || !system.requires_nets());
        Vec::from_iter(
            arguments.text.iter().flat_map(|&text| systems().flat_map(move |system| system.list_candidates(text))),
        )
    };

    let progress = ProgressBar::new(workloads.iter().map(|workload| list_candidates(workload).len() as u64).sum());
    let compare_candidates = |workload: &Workload| {
        let candidates = list_candidates(workload);
        let rows = candidates.par_iter().with_max_len(1).map(|&candidate| measure_row(workload, candidate, &arguments));
        let rows = rows.inspect(|_| progress.inc(1)).collect::<Result<_>>()?;
        Ok(Comparison { scenario: workload.get_name().to_owned(), messages_per_s: workload.messages_per_s, rows })
    };
    let comparisons = workloads.par_iter().map(compare_candidates).collect::<Result<Vec<_>>>()?;
    progress.finish_and_clear();
    if arguments.json {
        writeln!(stdout(), "{}", serde_json::to_string_pretty(&comparisons)?)?;
    } else {
        comparisons.iter().try_for_each(|comparison| writeln!(stdout(), "{comparison}"))?;
    }
    Ok(())
}

fn measure_row(workload: &Workload, candidate: Candidate, arguments: &Arguments) -> Result<Row> {
    let measure_run = |messages_per_s, drain_s| {
        let result = candidate.measure_run(workload, RunOptions { messages_per_s, drain_s, seed: arguments.seed });
        result.with_context(|| format!("{candidate} on {} at {messages_per_s} messages/s", workload.get_name()))
    };
    let measurement = measure_run(workload.messages_per_s, DRAIN_S)?;
    let limits = arguments.limits;
    let search_drain_s =
        [limits.p99_s, limits.server_p99_s].into_iter().filter(|limit_s| limit_s.is_finite()).fold(0.0, f64::max);
    let is_sustained = |rate| {
        if rate == workload.messages_per_s {
            return Ok(measurement.is_within_limits(limits));
        }
        // A pair that is undelivered after this drain exceeds both latency limits.
        Ok(measure_run(rate, search_drain_s)?.is_within_limits(limits))
    };
    let capacity = (!arguments.no_capacity).then(|| search_capacity(workload.messages_per_s, is_sustained));
    Ok(Row { candidate, measurement, capacity_messages_per_s: capacity.transpose()? })
}
