//! The result of a run as `report.json`, `report.html` and a terminal summary (its `Display` implementation).
//!
//! A report contains no wall-clock time, so the same run gives the same bytes.

mod activity;
mod chart;
mod cluster_figures;
pub mod format;
mod layout;
mod map;
mod page;
mod plots;
mod servers;
mod summary;
mod time_tables;

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use maud::Markup;
use serde::Serialize;

use crate::analysis::{Bounds, MessageSize, Resilience};
use crate::checker::{CheckResult, LatencyFigures, Promise};
use crate::input::FileError;
use crate::link_model::{LinkCounters, MediaCounters};
use crate::scenario::{Medium, Scenario};
use crate::simulator::SimulatorFigures;
pub use activity::{LinkActivity, Resource, ResourceActivity};
pub(crate) use activity::{get_actual_link, get_budget_share};
use activity::{rank_links, rank_resources, sum_counters};
pub use cluster_figures::{ClusterFigures, NodeUsage};
pub(crate) use format::format_load;
pub use map::render_marked_map;

pub const JSON_FILE_NAME: &str = "report.json";
pub const HTML_FILE_NAME: &str = "report.html";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Driver {
    /// Virtual time in one process.
    Simulator,
    /// One process for each node.
    Cluster,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct RunInfo {
    pub driver: Driver,
    pub seed: u64,
    pub rate_scale: f64,
    pub redundancy: usize,
    /// The scenario time at which the run ended.
    pub end_time_us: u64,
    /// The user ended the run before its messages were delivered.
    pub is_interrupted: bool,
}

/// What only the nodes know. The report omits each part that is empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct ProtocolDetails {
    /// The spanning trees at the end of the run.
    pub trees: Vec<Tree>,
    /// The bits of all offered datagrams, by purpose. The report adds the links' frame overhead.
    pub datagram_bits: Vec<NamedAmount>,
    /// The mean seconds that the slowest 1% of deliveries spent on each cause, such as queueing.
    pub tail_delay_by_cause_s: Vec<NamedAmount>,
    /// The mean seconds that the slowest 1% of deliveries spent at each link, largest first.
    pub tail_delay_by_link_s: Vec<NamedAmount>,
    /// The number of deliveries that were compared with the healthy-path bound.
    pub healthy_path_check_count: u64,
    /// Totals over all nodes, such as resends and grafts.
    pub counters: BTreeMap<String, u64>,
    #[serde(flatten)]
    pub simulator: Option<SimulatorFigures>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cluster: Option<ClusterFigures>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Tree {
    /// The nodes without a parent: one, unless the tree is split.
    pub roots: Vec<usize>,
    /// The link from each other node to its parent.
    pub links: Vec<usize>,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct NamedAmount {
    pub name: String,
    pub amount: f64,
}

impl NamedAmount {
    pub fn new(name: impl Into<String>, amount: f64) -> Self {
        Self { name: name.into(), amount }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Kept,
    Violated,
    NotChecked,
}

impl Verdict {
    fn get_label(self) -> &'static str {
        match self {
            Self::Kept => "kept",
            Self::Violated => "VIOLATED",
            Self::NotChecked => "not checked",
        }
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report<'a> {
    #[serde(skip)]
    scenario: &'a Scenario,
    pub scenario_name: &'a str,
    pub run: RunInfo,
    pub verdicts: BTreeMap<Promise, Verdict>,
    #[serde(flatten)]
    pub check: CheckResult,
    pub bounds: Bounds,
    /// See [`CheckResult::compute_limit`].
    pub limit: LatencyFigures,
    pub resilience: Resilience,
    pub protocol: ProtocolDetails,
    /// Busiest first.
    pub links: Vec<LinkActivity<'a>>,
    /// Point-to-point links, nets and shared modems, with the highest load first.
    pub resources: Vec<ResourceActivity>,
    /// The sum over all links and nets.
    pub totals: LinkCounters,
    #[serde(skip)]
    pub counters: MediaCounters,
}

impl<'a> Report<'a> {
    /// `counters` are those of the link model after the run.
    pub fn new(
        scenario: &'a Scenario,
        run: RunInfo,
        check: CheckResult,
        counters: &MediaCounters,
        protocol: ProtocolDetails,
    ) -> Self {
        let links = rank_links(scenario, counters);
        let (limit, (bounds, resilience)) = rayon::join(
            || check.compute_limit(scenario),
            || rayon::join(|| Bounds::new(scenario, MessageSize::default()), || Resilience::new(scenario)),
        );
        Self {
            scenario,
            scenario_name: &scenario.name,
            run,
            verdicts: Promise::ALL.map(|promise| (promise, decide_verdict(promise, &run, &check, &protocol))).into(),
            check,
            bounds,
            limit,
            resilience,
            protocol,
            resources: rank_resources(scenario, counters, &links),
            links,
            counters: counters.clone(),
            totals: sum_counters(
                counters.links.iter().flatten().chain(counters.nets.iter().flat_map(|net| &net.stations)),
            ),
        }
    }

    /// Writes `report.json` and `report.html` into an existing directory.
    pub fn write_files(&self, output_directory: &Path) -> Result<(), FileError> {
        self.write_files_with_lead(output_directory, None)
    }

    /// The page starts with `lead`, which then has the map.
    pub fn write_files_with_lead(&self, output_directory: &Path, lead: Option<Markup>) -> Result<(), FileError> {
        let json = serde_json::to_string_pretty(self).expect("every map key in a report is a string") + "\n";
        for (file_name, content) in
            [(JSON_FILE_NAME, json), (HTML_FILE_NAME, page::render_page(self, lead).into_string())]
        {
            let path = output_directory.join(file_name);
            fs::write(&path, content).map_err(|cause| FileError::from_io(&path, cause))?;
        }
        Ok(())
    }

    /// Returns a page that has no scripts and loads no other resource.
    pub fn render_html(&self) -> String {
        page::render_page(self, None).into_string()
    }

    /// Returns the index in `resources` of the fullest of the medium and the shared modems that carry `link`.
    pub fn find_limiting_resource(&self, link: usize) -> Option<usize> {
        let settings = &self.scenario.links[link];
        let medium = self.scenario.find_net(settings).map_or(Medium::Link(link), Medium::Net);
        let is_limiting = |activity: &ResourceActivity| match activity.resource {
            Resource::Medium(other) => other == medium,
            Resource::Modem { node, index } => {
                settings.get_ends().contains(&node) && self.scenario.nodes[node].find_modem(settings) == Some(index)
            }
        };
        self.resources.iter().position(is_limiting)
    }
}

fn decide_verdict(promise: Promise, run: &RunInfo, check: &CheckResult, protocol: &ProtocolDetails) -> Verdict {
    match promise {
        _ if check.violations.iter().any(|violation| violation.kind.get_promise() == promise) => Verdict::Violated,
        Promise::Saved | Promise::Delivered | Promise::LostDisks if run.is_interrupted => Verdict::NotChecked,
        Promise::Crossings | Promise::Budgets if check.frames.is_none() => Verdict::NotChecked,
        Promise::HealthyPath if protocol.healthy_path_check_count == 0 => Verdict::NotChecked,
        _ => Verdict::Kept,
    }
}
