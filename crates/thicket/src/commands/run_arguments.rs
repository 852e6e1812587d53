//! The arguments and the output that `sim run` and `cluster run` share.

use std::path::PathBuf;

use clap::Args;
use thicket_core::DEFAULT_TREE_COUNT;
use thicket_sim::report::{HTML_FILE_NAME, Report};
use thicket_sim::scenario::Scenario;

use crate::output::print_line;

#[derive(Args)]
pub struct RunArguments {
    /// The scenario file
    #[arg(value_name = "SCENARIO.json")]
    pub scenario_path: PathBuf,
    /// The directory for the history and the report
    #[arg(long = "out", value_name = "DIR")]
    pub output_directory: PathBuf,
    /// The seed of the keys and of the links' delay and loss
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// Divide the time of every workload action by X
    #[arg(long, value_name = "X", default_value_t = 1.0)]
    pub rate_scale: f64,
    /// The number of trees that each message travels down [default: the scenario's, or 1]
    #[arg(long, value_name = "R")]
    pub redundancy: Option<usize>,
    /// The number of spanning trees [default: the scenario's, or a federation's default]
    #[arg(long = "trees", value_name = "N")]
    pub tree_count: Option<usize>,
    /// Also write frames.jsonl
    #[arg(long = "trace")]
    pub is_tracing: bool,
}

impl RunArguments {
    /// Reads the scenario and applies `--rate-scale`.
    pub fn load_scenario(&self) -> anyhow::Result<Scenario> {
        let mut scenario = Scenario::load(&self.scenario_path)?;
        scenario.scale_rate(self.rate_scale)?;
        Ok(scenario)
    }

    pub fn get_tree_count(&self, scenario: &Scenario) -> usize {
        self.tree_count.or(scenario.tree_count).unwrap_or(DEFAULT_TREE_COUNT)
    }

    pub fn get_redundancy(&self, scenario: &Scenario) -> usize {
        self.redundancy.or(scenario.redundancy).unwrap_or(1)
    }

    /// Writes the report files and prints the summary. Returns an error if a promise was violated.
    pub fn publish_report(&self, report: &Report) -> anyhow::Result<()> {
        report.write_files(&self.output_directory)?;
        print_line!("{report}")?;
        if let Some(figures) = &report.protocol.simulator {
            print_line!("{figures}")?;
        }
        if let Some(figures) = &report.protocol.cluster {
            print_line!("{figures}")?;
        }
        print_line!("report: {}", self.output_directory.join(HTML_FILE_NAME).display())?;
        anyhow::ensure!(report.check.violations.is_empty(), "the run violated a promise");
        anyhow::ensure!(!report.run.is_interrupted, "the run was interrupted");
        Ok(())
    }
}
