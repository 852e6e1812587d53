//! Measures how a node's costs grow with the size and the age of a federation.

mod days;
mod growth;
mod memory;

use std::path::PathBuf;

use clap::Parser;
use thicket_core::BitClass;
use thicket_sim::checker::CheckResult;
use thicket_sim::scenario::Scenario;
use thicket_sim::simulator::Simulator;

#[derive(Parser)]
enum Command {
    /// Run a scenario, and print the memory and the control traffic of each day
    Days {
        #[arg(value_name = "SCENARIO.json")]
        scenario_path: PathBuf,
    },
    /// Measure a cold start, peak load and the death of the busiest relay on the `peak` preset
    Growth {
        #[arg(long = "nodes", value_name = "N")]
        node_count: usize,
        #[arg(long, value_name = "N", default_value_t = 1)]
        seed: u64,
    },
}

fn main() -> anyhow::Result<()> {
    let result = match Command::parse() {
        Command::Days { scenario_path } => days::measure_days(&Scenario::load(&scenario_path)?)?,
        Command::Growth { node_count, seed } => growth::measure_growth(node_count, seed)?,
    };
    let CheckResult { replies, latency, violations, .. } = result;
    println!("replies: {}", serde_json::to_string(&replies)?);
    println!("bystander latency: {}", serde_json::to_string(&latency.bystander)?);
    anyhow::ensure!(violations.is_empty(), "the run violated a promise: {violations:#?}");
    println!("violations: none");
    Ok(())
}

/// Returns the mean kilobytes of control records that a link has carried since time 0, both directions together.
fn compute_control_kb(simulator: &Simulator) -> f64 {
    let bit_count = simulator.compute_totals().sent_bits.get(BitClass::TreeControl);
    bit_count as f64 / 8000.0 / simulator.get_scenario().links.len() as f64
}

/// Returns the median, the 99th percentile and the maximum of `values`, which is not empty.
fn format_percentiles(mut values: Vec<u64>) -> String {
    values.sort_unstable();
    let [median, p99, maximum] = [50, 99, 100].map(|percent| values[(values.len() * percent).div_ceil(100) - 1]);
    format!("median {median}, p99 {p99}, maximum {maximum}")
}
