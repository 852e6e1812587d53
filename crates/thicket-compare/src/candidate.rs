//! The configurations that are compared.

use std::fmt;

use anyhow::Result;
use clap::ValueEnum;
use serde::Serialize;
use thicket_sim::scenario::Scenario;
use thicket_sim::simulator::SimulatorOptions;

use crate::measurement::Measurement;
use crate::overlay::{Mapping, Overlays};
use crate::protocols::{Flooding, FullMesh, Plumtree, Tuning};
use crate::simulation::Network;
use crate::thicket::measure_thicket;
use crate::workload::{TextEncoding, Workload};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    /// One copy to each member, along fastest paths
    FullMesh,
    /// Each server forwards the first copy to all its other neighbors
    Flooding,
    /// The iroh-gossip crate with its default settings
    Plumtree,
    /// The iroh-gossip crate with settings for slow links
    PlumtreeTuned,
    /// Thicket with a single spanning tree
    ThicketOneTree,
    /// Thicket with fastest-path trees that ignore load
    ThicketUnbalanced,
    /// Thicket with its default settings
    Thicket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Candidate {
    pub system: System,
    /// `None` for a system without overlays.
    pub mapping: Option<Mapping>,
    pub text: TextEncoding,
}

#[derive(Clone, Copy)]
pub struct RunOptions {
    pub messages_per_s: f64,
    /// How long the run continues after the last send.
    pub drain_s: f64,
    pub seed: u64,
}

impl System {
    pub fn list_candidates(self, text: TextEncoding) -> Vec<Candidate> {
        let mappings = match self {
            Self::FullMesh | Self::ThicketOneTree | Self::ThicketUnbalanced | Self::Thicket => vec![None],
            _ => [Mapping::Federation, Mapping::RoomMesh, Mapping::RoomTree].map(Some).to_vec(),
        };
        mappings.into_iter().map(|mapping| Candidate { system: self, mapping, text }).collect()
    }
}

impl Candidate {
    pub fn measure_run(self, workload: &Workload, options: RunOptions) -> Result<Measurement> {
        let RunOptions { messages_per_s, drain_s, seed } = options;
        let scenario = &workload.build_topology(drain_s);
        let messages = &workload.list_messages(messages_per_s, self.text);
        let build_overlays = || Overlays::new(scenario, self.mapping.unwrap_or(Mapping::Federation));
        let run_plumtree = |tuning| {
            Network::new(scenario, messages, seed).run_workload(Plumtree::new(scenario, build_overlays(), tuning, seed))
        };
        let run_thicket = |tree_count, ignores_load| {
            let scenario = Scenario { workload: workload.list_actions(messages_per_s), ..scenario.clone() };
            let raw_text = self.text == TextEncoding::Raw;
            measure_thicket(
                &scenario,
                SimulatorOptions { seed, tree_count, raw_text, ignores_load, ..SimulatorOptions::default() },
            )
        };
        Ok(match self.system {
            System::FullMesh => Network::new(scenario, messages, seed).run_workload(FullMesh::new(scenario)),
            System::Flooding => Network::new(scenario, messages, seed).run_workload(Flooding::new(build_overlays())),
            System::Plumtree => run_plumtree(Tuning::Defaults),
            System::PlumtreeTuned => run_plumtree(Tuning::SlowLinks),
            System::ThicketOneTree => run_thicket(1, false)?,
            System::ThicketUnbalanced => run_thicket(SimulatorOptions::default().tree_count, true)?,
            System::Thicket => run_thicket(SimulatorOptions::default().tree_count, false)?,
        })
    }
}

impl fmt::Display for Candidate {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.system.serialize(&mut *formatter)?;
        if let Some(mapping) = self.mapping {
            formatter.write_str(", ")?;
            mapping.serialize(&mut *formatter)?;
        }
        formatter.write_str(", ")?;
        self.text.serialize(formatter)
    }
}
