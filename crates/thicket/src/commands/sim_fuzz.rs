//! `thicket sim fuzz`: randomized fault testing.

use std::fs::File;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Args;
use thicket_sim::fuzz::{CaseId, FuzzCase, FuzzMode, run_cases};
use thicket_sim::progress::create_progress_bar;
use thicket_sim::simulator::SimulatorOptions;
use tracing::Level;

use crate::output::{exit_with_error, print_line};

#[derive(Args)]
pub struct FuzzArguments {
    /// The first seed
    #[arg(long = "seed", value_name = "N", default_value_t = 0)]
    first_seed: u64,
    /// The number of consecutive seeds
    #[arg(long = "count", value_name = "N", default_value_t = 1000, conflicts_with = "output_directory")]
    seed_count: u64,
    /// Remove faults, loss and budgets from each scenario, to check the healthy-path bound on more deliveries
    #[arg(long)]
    healthy: bool,
    /// Change rooms in each scenario, among up to 4 nodes that restart, lose disks and are cut off
    #[arg(long, conflicts_with = "healthy")]
    rooms: bool,
    /// Put each scenario on radio nets, with hidden stations
    #[arg(long, conflicts_with_all = ["healthy", "rooms"])]
    nets: bool,
    /// Give those nets several modem modes, and signal-to-noise ratios that jump
    #[arg(long, requires = "nets")]
    modes: bool,
    /// Give each scenario steady traffic on a mesh of links that fade, so that messages are announced and pulled
    #[arg(long, conflicts_with_all = ["healthy", "rooms", "nets"])]
    fades: bool,
    /// Put each scenario on a few nodes whose modems dial
    #[arg(long, conflicts_with_all = ["healthy", "rooms", "nets", "fades"])]
    calls: bool,
    /// Run each seed in all modes
    #[arg(long, conflicts_with_all = ["healthy", "rooms", "nets", "fades", "calls", "output_directory"])]
    all_modes: bool,
    /// The number of threads [default: the number of cores]
    #[arg(long = "jobs", value_name = "N")]
    thread_count: Option<NonZero<usize>>,
    /// Fail if one seed takes longer than this in wall-clock time
    #[arg(long, value_name = "SECONDS", default_value_t = 600, conflicts_with = "output_directory")]
    timeout_s: u64,
    /// Run only the first seed, and write its scenario, history, frames and protocol log to this directory
    #[arg(long = "out", value_name = "DIR")]
    output_directory: Option<PathBuf>,
    /// First reduce the failing scenario to a minimal one with the same kind of failure
    #[arg(long, requires = "output_directory")]
    shrink: bool,
}

impl FuzzArguments {
    pub fn run(self) -> anyhow::Result<()> {
        match &self.output_directory {
            Some(directory) => self.replay_seed(directory),
            None => self.run_campaign(),
        }
    }

    fn get_mode(&self) -> FuzzMode {
        match (self.healthy, self.rooms, self.nets) {
            (true, ..) => FuzzMode::Healthy,
            (_, true, _) => FuzzMode::Rooms,
            (.., true) if self.modes => FuzzMode::NetModes,
            (.., true) => FuzzMode::Nets,
            _ if self.fades => FuzzMode::Fades,
            _ if self.calls => FuzzMode::Calls,
            _ => FuzzMode::Faults,
        }
    }

    fn run_campaign(&self) -> anyhow::Result<()> {
        let Self { first_seed, seed_count, .. } = *self;
        let end_seed = first_seed.checked_add(seed_count);
        let end_seed =
            end_seed.with_context(|| format!("--seed {first_seed} plus --count {seed_count} exceeds 64 bits"))?;
        let thread_count = self.thread_count.map_or_else(std::thread::available_parallelism, Ok)?;
        let modes = if self.all_modes { FuzzMode::ALL.to_vec() } else { vec![self.get_mode()] };
        let seed_count = seed_count.saturating_mul(modes.len() as u64);
        let progress = create_progress_bar(seed_count, "seeds");
        let mut failure_count = 0;
        run_cases(
            (first_seed..end_seed)
                .flat_map(move |seed| modes.clone().into_iter().map(move |mode| CaseId::new(seed, mode))),
            thread_count.get(),
            Duration::from_secs(self.timeout_s),
            |CaseId { seed, mode, .. }, result| {
                progress.inc(1);
                if let Err(failure) = result {
                    failure_count += 1;
                    let replay_command =
                        format!("thicket sim fuzz{} --seed {seed} --out fuzz-{seed}", get_mode_option(mode));
                    progress.suspend(|| {
                        // This callback cannot stop `run_cases`.
                        if let Err(error) = print_line!("seed {seed}: {failure}\n  replay: {replay_command}") {
                            exit_with_error(&error);
                        }
                    });
                }
            },
        )?;
        drop(progress);
        ensure!(failure_count == 0, "{failure_count} of {seed_count} seeds failed");
        print_line!("{seed_count} seeds passed")?;
        Ok(())
    }

    fn replay_seed(&self, output_directory: &Path) -> anyhow::Result<()> {
        let mut case = FuzzCase::from_seed(self.first_seed, self.get_mode());
        if self.shrink
            && let Err(failure) = case.run_case(None)
        {
            case = case.shrink_case(failure);
        }
        let scenario_path = case.scenario.save(output_directory)?;
        let SimulatorOptions { seed, tree_count, redundancy, raw_text, .. } = case.options;
        print_line!(
            "for a report: thicket sim run {} --out {} --seed {seed} --trees {tree_count} --redundancy {redundancy}{} --trace",
            scenario_path.display(),
            output_directory.display(),
            if raw_text { " --raw-text" } else { "" },
        )?;
        let log_path = output_directory.join("protocol.log");
        let log_file = File::create(&log_path).with_context(|| format!("cannot create {}", log_path.display()))?;
        let subscriber = tracing_subscriber::fmt().with_max_level(Level::TRACE).with_writer(log_file).with_ansi(false);
        let subscriber = subscriber.without_time().with_level(false).with_target(false).finish();
        tracing::subscriber::with_default(subscriber, || case.run_case(Some(output_directory)))
            .with_context(|| format!("seed {seed}"))?;
        print_line!("seed {seed} passed")?;
        Ok(())
    }
}

/// Returns the text that selects `mode` in a command line.
fn get_mode_option(mode: FuzzMode) -> &'static str {
    match mode {
        FuzzMode::Faults => "",
        FuzzMode::Healthy => " --healthy",
        FuzzMode::Rooms => " --rooms",
        FuzzMode::Nets => " --nets",
        FuzzMode::NetModes => " --nets --modes",
        FuzzMode::Fades => " --fades",
        FuzzMode::Calls => " --calls",
    }
}
