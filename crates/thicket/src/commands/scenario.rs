//! `thicket scenario`: generates scenarios, computes their limits and checks their runs.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use thicket_sim::analysis::{Bounds, MessageSize, Resilience};
use thicket_sim::checker::check_files;
use thicket_sim::generator::{GeneratorOptions, Preset, generate_scenario, generate_traffic, read_corpus};
use thicket_sim::scenario::{ActionKind, Scenario};

use crate::output::{print_line, print_text};

#[derive(Subcommand)]
pub enum Command {
    /// Write scenario.json and workload.jsonl from a seeded preset
    Generate(GenerateArguments),
    /// Print the latency floor, the capacity and catch-up bounds, and the single points of failure
    Bounds(BoundsArguments),
    /// Check a run's history.jsonl and frames.jsonl against the promises, and print its figures as JSON
    Check(CheckArguments),
}

#[derive(Args)]
pub struct GenerateArguments {
    preset: Preset,
    /// Output directory
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Seed of the topology, the rooms, the traffic and the faults
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Number of servers [default: 300, or 12 for demo]
    #[arg(long = "nodes", value_name = "COUNT", conflicts_with = "topology")]
    node_count: Option<usize>,
    /// Messages per second in the whole federation [default: the preset's]
    #[arg(long)]
    rate: Option<f64>,
    /// Time at which sends stop; they start at 600 s, or at 60 s for demo [default: the preset's]
    #[arg(long, value_name = "SECONDS")]
    duration_s: Option<f64>,
    /// UTF-8 file with one message body on each line [default: built-in, model-written text]
    #[arg(long, value_name = "FILE")]
    corpus: Option<PathBuf>,
    /// Keep the nodes, links and rooms of this scenario.json, and generate only traffic and faults
    #[arg(long, value_name = "FILE")]
    topology: Option<PathBuf>,
}

#[derive(Args)]
struct ScenarioArguments {
    /// Path of scenario.json
    scenario: PathBuf,
    /// Divide the time of every workload action by this factor
    #[arg(long, default_value_t = 1.0)]
    rate_scale: f64,
}

#[derive(Args)]
pub struct BoundsArguments {
    #[command(flatten)]
    input: ScenarioArguments,
    /// Coded bits for each byte of text
    #[arg(long, default_value_t = MessageSize::default().bits_per_byte)]
    bits_per_byte: f64,
    /// Header bits of each message
    #[arg(long, default_value_t = MessageSize::default().header_bits)]
    header_bits: f64,
    /// Print JSON, with complete lists
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct CheckArguments {
    #[command(flatten)]
    input: ScenarioArguments,
    /// The run's output directory
    result_directory: PathBuf,
    /// How often a message may cross one link [default: the scenario's redundancy, or 1]
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..))]
    redundancy: Option<u8>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Generate(arguments) => write_scenario(&arguments),
            Self::Bounds(arguments) => print_bounds(&arguments),
            Self::Check(arguments) => check_run(&arguments),
        }
    }
}

impl ScenarioArguments {
    fn load_scenario(&self) -> Result<Scenario> {
        let mut scenario = Scenario::load(&self.scenario)?;
        scenario.scale_rate(self.rate_scale)?;
        Ok(scenario)
    }
}

fn write_scenario(arguments: &GenerateArguments) -> Result<()> {
    let options = GeneratorOptions {
        preset: arguments.preset,
        seed: arguments.seed,
        node_count: arguments.node_count,
        messages_per_s: arguments.rate,
        duration_s: arguments.duration_s,
        corpus: arguments.corpus.as_deref().map(read_corpus).transpose()?.unwrap_or_default(),
    };
    let scenario = match &arguments.topology {
        Some(path) => generate_traffic(Scenario::load(path)?, &options)?,
        None => generate_scenario(&options)?,
    };
    let path = scenario.save(&arguments.output_directory)?;
    let messages = scenario.workload.iter().filter(|action| matches!(action.kind, ActionKind::Message { .. }));
    print_line!(
        "{}: {} nodes, {} links, {} rooms, {} messages, {} faults",
        path.display(),
        scenario.nodes.len(),
        scenario.links.len(),
        scenario.rooms.len(),
        messages.count(),
        scenario.faults.len()
    )
}

fn print_bounds(arguments: &BoundsArguments) -> Result<()> {
    let BoundsArguments { bits_per_byte, header_bits, .. } = *arguments;
    for (option, value) in [("--bits-per-byte", bits_per_byte), ("--header-bits", header_bits)] {
        ensure!(value.is_finite() && value >= 0.0, "{option} is {value}, expected a finite number of 0 or more");
    }
    let scenario = arguments.input.load_scenario()?;
    let bounds = Bounds::new(&scenario, MessageSize { header_bits, bits_per_byte });
    let resilience = Resilience::new(&scenario);
    if arguments.json {
        print_line!("{:#}", serde_json::json!({ "bounds": bounds, "resilience": resilience }))?;
    } else {
        print_text(format_args!("{bounds}{resilience}"))?;
    }
    Ok(())
}

fn check_run(arguments: &CheckArguments) -> Result<()> {
    let scenario = arguments.input.load_scenario()?;
    let redundancy = arguments.redundancy.map(usize::from).or(scenario.redundancy).unwrap_or(1);
    let result = check_files(&scenario, &arguments.result_directory, redundancy)?;
    print_line!("{}", serde_json::to_string_pretty(&result)?)?;
    let violations: Vec<_> = result.violations.iter().map(ToString::to_string).collect();
    ensure!(violations.is_empty(), "the run violates promises:\n  {}", violations.join("\n  "));
    Ok(())
}
