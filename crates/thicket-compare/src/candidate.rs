//! The configurations that are compared.

use std::fmt;

use anyhow::Result;
use clap::ValueEnum;
use serde::Serialize;
use thicket_sim::scenario::Scenario;
use thicket_sim::simulator::SimulatorOptions;

use crate::protocols::{Flooding, NetFlooding, Plumtree, Tuning};
use crate::thicket::measure_thicket;
use thicket_sim::baseline::Measurement;
use thicket_sim::baseline::Network;
use thicket_sim::baseline::{FullMesh, Mapping, Overlays};
use thicket_sim::baseline::{TextEncoding, Workload};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum System {
    /// One copy to each member, along fastest paths
    FullMesh,
    /// Each server forwards the first copy to all its other neighbors
    Flooding,
    /// Broadcast on nets; a station repeats a message unless it has heard two copies
    NetFlooding2,
    /// The same with three copies
    NetFlooding3,
    /// The same with four copies
    NetFlooding4,
    /// The iroh-gossip crate with its default settings
    Plumtree,
    /// The iroh-gossip crate with settings for slow links
    PlumtreeTuned,
    /// Thicket with a single spanning tree
    ThicketOneTree,
    /// Thicket with fastest-path trees that ignore load
    ThicketUnbalanced,
    /// Thicket with its point-to-point protocol between the stations of each net
    ThicketLinksOnNets,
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
    /// Returns whether the system differs from another one only on nets.
    pub fn requires_nets(self) -> bool {
        matches!(self, Self::NetFlooding2 | Self::NetFlooding3 | Self::NetFlooding4 | Self::ThicketLinksOnNets)
    }

    pub fn list_candidates(self, text: TextEncoding) -> Vec<Candidate> {
        let mappings = match self {
            Self::Flooding | Self::Plumtree | Self::PlumtreeTuned => {
                [Mapping::Federation, Mapping::RoomMesh, Mapping::RoomTree].map(Some).to_vec()
            }
            Self::NetFlooding2 | Self::NetFlooding3 | Self::NetFlooding4 => vec![Some(Mapping::RoomTree)],
            _ => vec![None],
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
        let run_net_flooding = |copy_limit| {
            Network::new(scenario, messages, seed).run_workload(NetFlooding::new(
                scenario,
                build_overlays(),
                copy_limit,
                seed,
            ))
        };
        let defaults =
            SimulatorOptions { seed, raw_text: self.text == TextEncoding::Raw, ..SimulatorOptions::default() };
        let run_thicket = |options| {
            measure_thicket(&Scenario { workload: workload.list_actions(messages_per_s), ..scenario.clone() }, options)
        };
        Ok(match self.system {
            System::FullMesh => Network::new(scenario, messages, seed).run_workload(FullMesh::new(scenario)),
            System::Flooding => Network::new(scenario, messages, seed).run_workload(Flooding::new(build_overlays())),
            System::NetFlooding2 => run_net_flooding(2),
            System::NetFlooding3 => run_net_flooding(3),
            System::NetFlooding4 => run_net_flooding(4),
            System::Plumtree => run_plumtree(Tuning::Defaults),
            System::PlumtreeTuned => run_plumtree(Tuning::SlowLinks),
            System::ThicketOneTree => run_thicket(SimulatorOptions { tree_count: 1, ..defaults })?,
            System::ThicketUnbalanced => run_thicket(SimulatorOptions { ignores_load: true, ..defaults })?,
            System::ThicketLinksOnNets => run_thicket(SimulatorOptions { has_links_on_nets: true, ..defaults })?,
            System::Thicket => run_thicket(defaults)?,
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
