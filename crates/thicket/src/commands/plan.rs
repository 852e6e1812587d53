//! `thicket plan`: simulates a federation file with generated traffic, and says whether it works.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use thicket_plan::{MAX_CAMPS_FOR_RANKING, PlanOptions, Planner};
use thicket_server::provision::FederationFile;
use thicket_sim::generator::read_corpus;
use thicket_sim::report::HTML_FILE_NAME;

use crate::output::print_line;

/// One run of more camps has about a million deliveries, and takes minutes.
const MAX_CAMPS_FOR_SEVERAL_SEEDS: usize = 1000;

#[derive(clap::Args)]
pub struct Command {
    /// The TOML file that lists camps, links, nets and rooms
    federation_file: PathBuf,
    /// The directory for the report, the CSV files and the scenario
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Messages per second in the whole federation [default: one every 40 minutes for each member of staff]
    #[arg(long)]
    rate: Option<f64>,
    /// The highest p99 of a camp's urgent messages at which the plan works
    #[arg(long, value_name = "SECONDS", default_value_t = 120.0)]
    urgent_limit_s: f64,
    /// The length of the traffic [default: an hour, or a day if a camp or link has hours]
    #[arg(long, value_name = "SECONDS")]
    duration_s: Option<f64>,
    /// The first seed of the traffic and of the links' delay and loss
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// The number of seeds [default: 3, or 1 above 1,000 camps]
    #[arg(long = "seeds", value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    seed_count: Option<u8>,
    /// The number of upgrades to recommend; up to twice as many are simulated
    #[arg(long = "upgrades", value_name = "COUNT", default_value_t = 3)]
    upgrade_count: u8,
    /// Stop after the verdict: no upgrades, estimates of bytes or full mesh
    #[arg(long = "verdict-only")]
    is_verdict_only: bool,
    /// UTF-8 file with one message body on each line [default: built-in, model-written text]
    #[arg(long, value_name = "FILE")]
    corpus: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        crate::huge_pages::restart_with_huge_pages();
        let camp_count = FederationFile::load(&self.federation_file)?.list_active_camps().count();
        let seed_count = self.seed_count.unwrap_or(if camp_count > MAX_CAMPS_FOR_SEVERAL_SEEDS { 1 } else { 3 });
        let options = PlanOptions {
            messages_per_s: self.rate,
            duration_s: self.duration_s,
            seeds: (0..seed_count).map(|index| self.seed.wrapping_add(index.into())).collect(),
            urgent_limit_s: self.urgent_limit_s,
            corpus: self.corpus.as_deref().map(read_corpus).transpose()?.unwrap_or_default(),
        };
        let planner = Planner::load(&self.federation_file, options)?;
        let mut plan = planner.compute_verdict(&self.output_directory)?;
        plan.write_files(&self.output_directory)?;
        print_line!("{}", plan.format_verdict())?;
        if !self.is_verdict_only {
            plan.estimate_usage()?;
            match self.upgrade_count {
                0 => {}
                _ if camp_count > MAX_CAMPS_FOR_RANKING => plan.upgrade_bottlenecks()?,
                count => plan.rank_upgrades(count.into())?,
            }
            // A full mesh has a stream for each pair of camps, and is simulated on one thread.
            if camp_count <= MAX_CAMPS_FOR_RANKING {
                plan.compare_full_mesh();
            }
            plan.write_files(&self.output_directory)?;
            print_line!("{}", plan.format_advice())?;
        }
        print_line!("report: {}", self.output_directory.join(HTML_FILE_NAME).display())?;
        ensure!(plan.verdict.is_working(), "the plan does not meet its limit");
        Ok(())
    }
}
