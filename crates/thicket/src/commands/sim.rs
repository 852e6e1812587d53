//! `thicket sim`: runs in virtual time.

use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use clap::{Args, Subcommand};
use signal_hook::consts::{SIGINT, SIGTERM};
use thicket_sim::progress::create_progress_bar;
use thicket_sim::scenario::MICROSECONDS_PER_SECOND;
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use super::run_arguments::RunArguments;
use super::sim_fuzz::FuzzArguments;

#[derive(Subcommand)]
pub enum Command {
    /// Run a scenario, check the promises and write a report
    Run(SimRunArguments),
    /// Run random topologies, workloads and faults, and check the promises on each
    Fuzz(FuzzArguments),
}

#[derive(Args)]
pub struct SimRunArguments {
    #[command(flatten)]
    pub(super) run: RunArguments,
    /// Send text as UTF-8, without the text model
    #[arg(long)]
    pub(super) raw_text: bool,
    /// Choose the fastest paths whatever their load, to measure what balancing gains
    #[arg(long = "ignore-load")]
    pub(super) ignores_load: bool,
    /// Run the point-to-point protocol between the stations of each net, to measure what the net protocol gains
    #[arg(long = "links-on-nets")]
    pub(super) has_links_on_nets: bool,
    /// The number of threads, which changes no result [default: the number of cores]
    #[arg(long = "jobs", value_name = "N")]
    pub(super) thread_count: Option<NonZero<usize>>,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Run(arguments) => run_scenario(arguments),
            Self::Fuzz(arguments) => arguments.run(),
        }
    }
}

pub(super) fn run_scenario(arguments: SimRunArguments) -> anyhow::Result<()> {
    crate::huge_pages::restart_with_huge_pages();
    let SimRunArguments { run, raw_text, ignores_load, has_links_on_nets, thread_count } = arguments;
    rayon::ThreadPoolBuilder::new().num_threads(thread_count.map_or(0, NonZero::get)).build_global()?;
    let scenario = run.load_scenario()?;
    let progress = create_progress_bar(scenario.get_duration_us() / MICROSECONDS_PER_SECOND, "s");
    let options = SimulatorOptions {
        seed: run.seed,
        tree_count: run.get_tree_count(&scenario),
        redundancy: run.get_redundancy(&scenario),
        raw_text,
        ignores_load,
        has_links_on_nets,
    };
    let mut simulator = Simulator::new(&scenario, options)?;
    simulator.create_files(&run.output_directory, run.is_tracing)?;
    simulator.set_thread_count(rayon::current_num_threads())?;
    let is_interrupted = listen_for_interrupt()?;
    progress.reset();
    let report = simulator.run_to_report(run.rate_scale, |simulator| {
        if is_interrupted.load(Ordering::Relaxed) {
            simulator.interrupt_run();
        }
        progress.set_position(simulator.get_time_us() / MICROSECONDS_PER_SECOND);
        if simulator.get_time_us() > scenario.get_duration_us() {
            progress.set_message("draining");
        }
    })?;
    drop(progress);
    run.publish_report(&report)
}

/// Returns a flag that the first SIGINT or SIGTERM sets. The second signal ends the process.
fn listen_for_interrupt() -> std::io::Result<Arc<AtomicBool>> {
    let is_interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, is_interrupted.clone())?;
        signal_hook::flag::register(signal, is_interrupted.clone())?;
    }
    Ok(is_interrupted)
}
