//! `thicket plan`: analyses and simulates a federation file with generated traffic.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use thicket_server::provision::{Camp, FederationFile};
use thicket_sim::analysis::{Bounds, MessageSize, Resilience};
use thicket_sim::generator::{GeneratorOptions, generate_traffic, read_corpus};
use thicket_sim::scenario::Scenario;

use super::run_arguments::RunArguments;
use super::sim::{SimRunArguments, run_scenario};
use crate::output::print_line;

/// Five messages a second among 300 camps.
const DEFAULT_MESSAGES_PER_CAMP_S: f64 = 1.0 / 60.0;

#[derive(clap::Args)]
pub struct Command {
    /// The TOML file that lists camps, links and rooms
    federation_file: PathBuf,
    /// The directory for the scenario and the report
    #[arg(long = "out", value_name = "DIR")]
    output_directory: PathBuf,
    /// Messages per second in the whole federation [default: one a minute for each camp]
    #[arg(long)]
    rate: Option<f64>,
    /// The seed of the traffic and of the links' delay and loss
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// UTF-8 file with one message body on each line [default: built-in, model-written text]
    #[arg(long, value_name = "FILE")]
    corpus: Option<PathBuf>,
}

impl Command {
    pub fn run(self) -> Result<()> {
        let file = FederationFile::load(&self.federation_file)?;
        let topology = build_topology(&file)?;
        let options = GeneratorOptions {
            seed: self.seed,
            messages_per_s: Some(self.rate.unwrap_or(topology.nodes.len() as f64 * DEFAULT_MESSAGES_PER_CAMP_S)),
            corpus: self.corpus.as_deref().map(read_corpus).transpose()?.unwrap_or_default(),
            ..GeneratorOptions::default()
        };
        let scenario = generate_traffic(topology, &options)?;
        print_line!("{}{}", Bounds::new(&scenario, MessageSize::default()), Resilience::new(&scenario))?;
        let run = RunArguments {
            scenario_path: scenario.save(&self.output_directory)?,
            output_directory: self.output_directory,
            seed: self.seed,
            rate_scale: 1.0,
            redundancy: None,
            tree_count: None,
            is_tracing: false,
        };
        run_scenario(SimRunArguments { run, raw_text: false, ignores_load: false, has_links_on_nets: false })
    }
}

/// Converts through JSON, since links and modems have the same fields in both formats.
fn build_topology(file: &FederationFile) -> Result<Scenario> {
    let convert_camp = |camp: &Camp| Ok(json!({ "name": camp.name, "modems": camp.build_config()?.modems }));
    let nodes = file.list_active_camps().map(convert_camp).collect::<Result<Vec<_>>>()?;
    let links = file.list_active_links().map(|(link, _)| {
        let mut fields = json!({ "name": link.get_name(), "a": link.a, "b": link.b, "loss": link.loss });
        link.settings.iter().for_each(|(name, value)| fields[name] = json!(value));
        fields
    });
    let rooms = file.rooms.iter().filter_map(|room| {
        let names = file.list_active_camps().map(|camp| &camp.name);
        let members: Vec<_> =
            names.filter(|name| room.camps.as_ref().is_none_or(|camps| camps.contains(name))).collect();
        (!members.is_empty()).then(|| json!({ "name": room.name, "nodes": members }))
    });
    let scenario = json!({
        "version": 1, "name": "plan", "duration_s": 0, "drain_s": 0, "tree_count": file.tree_count, "redundancy": file.redundancy,
        "nodes": nodes, "links": links.collect::<Vec<_>>(), "rooms": rooms.collect::<Vec<_>>(),
    });
    Ok(Scenario::from_json(&scenario.to_string())?)
}
