//! Proposes upgrades of single links, nets and modems, and ranks them by simulating each with the same traffic.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use anyhow::Result;
use itertools::Itertools;
use serde::Serialize;

use super::verdict::{Verdict, rank_late_resources};
use super::{Plan, create_simulation_progress};
use thicket_sim::report::format::{format_count, format_percent};
use thicket_sim::report::{Report, Resource, ResourceActivity};
use thicket_sim::scenario::{Link, Media, Medium, Scenario};

/// Common modem rates. Higher ones double the last.
const RATES_BPS: [u32; 4] = [300, 600, 1200, 2400];
const MIN_RATE_FACTOR: f64 = 4.0;
/// A higher rate is doubled at most this many times while late messages still wait longest at the upgraded resource.
const MAX_RATE_DOUBLINGS: usize = 2;
/// An upgraded link is sized so that the messages behind it fill at most this share.
const TARGET_UTILIZATION: f64 = 0.3;
/// A link may be the limit once this much of its airtime, or of its budget in one window, is in use.
const LIMITING_LOAD: f64 = 0.5;
/// A link that loses a larger share of its frames needs a better path, not only a faster modem.
const LIMITING_LOSS: f64 = 0.1;
const UPGRADED_LOSS: f64 = 0.01;
const COMBINED_DESCRIPTION: &str = "all of these together";
const NEW_LINK_BPS: u32 = 2400;
const NEW_LINK_LATENCY_MS: u32 = 1000;
/// An upgrade helps only if it changes a figure by more than the noise of a run.
const MIN_RELATIVE_GAIN: f64 = 0.2;
const MIN_LATE_SHARE_GAIN: f64 = 0.005;
/// Among more camps, one upgrade changes the figures less than the noise of a run does, and each run takes minutes.
pub const MAX_CAMPS_FOR_RANKING: usize = 500;

/// The figures of one seed's traffic with some upgrades.
#[derive(Clone, Debug, Serialize)]
pub struct Upgrade {
    pub description: String,
    pub failing_camp_count: usize,
    pub late_share: f64,
    pub p99_s: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Recommendations {
    /// The seed with the worst result, which every upgrade is simulated with.
    pub seed: u64,
    pub candidate_count: usize,
    pub current: Upgrade,
    /// Those that help, each by itself, the best first.
    pub upgrades: Vec<Upgrade>,
    /// The descriptions of the changes that were simulated only together.
    pub joint_changes: Vec<String>,
    /// All of `joint_changes`, or all of `upgrades` if the first alone leaves a camp failing.
    pub combined: Option<Upgrade>,
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    Upgrade { resource: Resource, bps: Option<u32>, lifts_budget: bool, removes_loss: bool },
    AddLink { a: usize, b: usize },
}

impl Upgrade {
    fn new(description: String, report: &Report, urgent_limit_s: f64) -> Self {
        let verdict = Verdict::new(std::slice::from_ref(report), urgent_limit_s);
        let Verdict { late_share, p99_s, .. } = verdict;
        Self { description, failing_camp_count: verdict.list_failing_camps().len(), late_share, p99_s }
    }

    /// Orders the better one first.
    fn compare_results(&self, other: &Self) -> Ordering {
        let get_key = |upgrade: &Self| (upgrade.failing_camp_count, (upgrade.late_share / MIN_LATE_SHARE_GAIN) as u64);
        get_key(self).cmp(&get_key(other)).then(self.p99_s.total_cmp(&other.p99_s))
    }

    fn is_better_than(&self, current: &Self) -> bool {
        let late_share_gain = current.late_share - self.late_share;
        self.compare_results(current).is_lt()
            && (self.failing_camp_count < current.failing_camp_count
                || late_share_gain > MIN_LATE_SHARE_GAIN.max(MIN_RELATIVE_GAIN * current.late_share)
                || self.p99_s < (1.0 - MIN_RELATIVE_GAIN) * current.p99_s)
    }
}

impl Plan<'_> {
    /// Returns the scenario, the report and the figures of the seed with the worst result.
    fn find_worst_run(&self) -> (&Scenario, &Report<'_>, Upgrade) {
        let limit_s = self.verdict.urgent_limit_s;
        let results = self.reports.iter().map(|report| Upgrade::new("nothing".to_owned(), report, limit_s));
        let (index, current) = results.enumerate().max_by(|x, y| x.1.compare_results(&y.1)).expect("a plan has a seed");
        (&self.planner.scenarios[index], &self.reports[index], current)
    }

    /// Simulates in one run a link for each disconnected camp, and an upgrade of each failing camp's bottleneck.
    pub fn upgrade_bottlenecks(&mut self) -> Result<()> {
        let (limit_s, (scenario, report, current)) = (self.verdict.urgent_limit_s, self.find_worst_run());
        let verdict = Verdict::new(std::slice::from_ref(report), limit_s);
        let bottlenecks = verdict.list_failing_camps().iter().filter_map(|camp| {
            let node = scenario.nodes.iter().position(|node| node.name == camp.name)?;
            rank_late_resources(report, Some(node)).first().copied()
        });
        let mut changes = propose_links(scenario, report);
        let bottlenecks = BTreeMap::from_iter(bottlenecks.map(|activity| (activity.resource, activity)));
        changes.extend(bottlenecks.into_values().map(|activity| propose_upgrade(scenario, report, activity)));
        if changes.is_empty() {
            return Ok(());
        }
        let progress = create_simulation_progress([scenario]);
        progress.set_message("trying upgrades");
        let (upgraded, seed) = (apply_changes(scenario, &changes), report.run.seed);
        let result = self.planner.run_simulation(&upgraded, seed, rayon::current_num_threads(), None, &progress)?;
        self.recommendations = Some(Recommendations {
            seed,
            candidate_count: changes.len(),
            current,
            upgrades: Vec::new(),
            joint_changes: changes.iter().map(|change| change.describe(scenario, report)).collect(),
            combined: Some(Upgrade::new(COMBINED_DESCRIPTION.to_owned(), &result, limit_s)),
        });
        Ok(())
    }

    /// Simulates up to twice `count` candidates, and keeps the `count` that help most.
    pub fn rank_upgrades(&mut self, count: usize) -> Result<()> {
        let (planner, limit_s) = (self.planner, self.verdict.urgent_limit_s);
        let (scenario, report, current) = self.find_worst_run();
        let candidates = list_candidates(scenario, report, 2 * count);
        let progress = create_simulation_progress(candidates.iter().map(|_| scenario));
        progress.set_message("trying upgrades");
        // Also returns the resource at which late messages then wait longest.
        let simulate_changes =
            |description: String, changes: &[Change], thread_count| -> Result<(Upgrade, Option<Resource>)> {
                let upgraded = apply_changes(scenario, changes);
                let report = planner.run_simulation(&upgraded, report.run.seed, thread_count, None, &progress)?;
                let bottleneck = rank_late_resources(&report, None).first().map(|activity| activity.resource);
                Ok((Upgrade::new(description, &report, limit_s), bottleneck))
            };
        let size_change = |index: usize, thread_count| {
            let simulate_change =
                |change: Change| simulate_changes(change.describe(scenario, report), &[change], thread_count);
            let mut change = candidates[index];
            let (mut upgrade, mut bottleneck) = simulate_change(change)?;
            for _ in 0..MAX_RATE_DOUBLINGS {
                let Some(faster) = change.double_rate_of(bottleneck).filter(|_| upgrade.failing_camp_count > 0) else {
                    break;
                };
                progress.inc_length(scenario.duration_s as u64);
                match simulate_change(faster)? {
                    result if result.0.is_better_than(&upgrade) => (change, (upgrade, bottleneck)) = (faster, result),
                    _ => break,
                }
            }
            Ok((upgrade, change))
        };
        let mut results = planner.run_concurrently(candidates.len(), size_change)?;
        results.retain(|(upgrade, _)| upgrade.is_better_than(&current));
        results.sort_by(|x, y| x.0.compare_results(&y.0));
        // Overloaded runs vary enough for an unrelated upgrade to seem helpful. One that suffices makes those unnecessary.
        if results.first().is_some_and(|(best, _)| best.failing_camp_count == 0) {
            results.retain(|(upgrade, _)| upgrade.failing_camp_count == 0);
        }
        let (upgrades, changes): (Vec<_>, Vec<_>) = results.into_iter().take(count).unzip();
        let combined = (upgrades.len() > 1 && upgrades[0].failing_camp_count > 0).then(|| {
            progress.inc_length(scenario.duration_s as u64);
            simulate_changes(COMBINED_DESCRIPTION.to_owned(), &changes, rayon::current_num_threads())
                .map(|(upgrade, _)| upgrade)
        });
        let (seed, candidate_count, combined) = (report.run.seed, candidates.len(), combined.transpose()?);
        self.recommendations =
            Some(Recommendations { seed, candidate_count, current, upgrades, joint_changes: Vec::new(), combined });
        Ok(())
    }
}

fn apply_changes(scenario: &Scenario, changes: &[Change]) -> Scenario {
    let mut upgraded = scenario.clone();
    changes.iter().for_each(|change| change.apply_to(&mut upgraded));
    upgraded
}

/// Returns a link for each disconnected camp.
fn propose_links(scenario: &Scenario, report: &Report) -> Vec<Change> {
    let is_disconnected = |node: &usize| report.resilience.disconnected_nodes.contains(&scenario.nodes[*node].name);
    let (disconnected, connected): (Vec<_>, Vec<_>) = (0..scenario.nodes.len()).partition(is_disconnected);
    let peers = if connected.is_empty() { &disconnected } else { &connected };
    disconnected.iter().filter_map(|&node| propose_link(scenario, node, peers)).collect()
}

/// Returns links for the disconnected camps, and then upgrades where messages waited longest and of what is fullest.
fn list_candidates(scenario: &Scenario, report: &Report, count: usize) -> Vec<Change> {
    let mut candidates = propose_links(scenario, report);
    let mut slow_resources = rank_late_resources(report, None);
    if slow_resources.is_empty() {
        let tail_links = report.protocol.simulator.iter().flat_map(|figures| &figures.tail_links);
        slow_resources
            .extend(tail_links.filter_map(|link| Some(&report.resources[report.find_limiting_resource(link.index)?])));
    }
    let full_resources = report.resources.iter().take_while(|activity| activity.get_load() >= LIMITING_LOAD);
    for activity in slow_resources.into_iter().interleave(full_resources) {
        let candidate = propose_upgrade(scenario, report, activity);
        if candidates.len() >= count {
            break;
        } else if !candidates.contains(&candidate) {
            candidates.push(candidate);
        }
    }
    candidates.truncate(count);
    candidates
}

/// Links `node` to the nearest of `peers`, or without positions to the one with the fastest links.
fn propose_link(scenario: &Scenario, node: usize, peers: &[usize]) -> Option<Change> {
    let get_cost = |peer: usize| match scenario.nodes[node].position.zip(scenario.nodes[peer].position) {
        Some((from, to)) => {
            (from.latitude - to.latitude).hypot((from.longitude - to.longitude) * from.latitude.to_radians().cos())
        }
        None => -scenario
            .links
            .iter()
            .filter(|link| link.get_ends().contains(&peer))
            .map(|link| f64::from(link.bps))
            .sum::<f64>(),
    };
    let peer =
        peers.iter().copied().filter(|&peer| peer != node).min_by(|&x, &y| get_cost(x).total_cmp(&get_cost(y)))?;
    Some(Change::AddLink { a: node, b: peer })
}

fn propose_upgrade(scenario: &Scenario, report: &Report, activity: &ResourceActivity) -> Change {
    let link_indexes = list_links(scenario, activity.resource);
    let links = || link_indexes.iter().map(|&index| &scenario.links[index]);
    let (lifts_budget, removes_loss) =
        (activity.budget_share >= LIMITING_LOAD, compute_loss(report, &link_indexes) > LIMITING_LOSS);

    let is_inside = |node: usize, names: &[String]| names.contains(&scenario.nodes[node].name);
    let cuts = report.bounds.congested_cuts.iter();
    let crossed_cuts =
        cuts.filter(|cut| links().any(|link| is_inside(link.a, &cut.nodes) != is_inside(link.b, &cut.nodes)));
    let required_bps = crossed_cuts.map(|cut| cut.demand_bps / TARGET_UTILIZATION).fold(0.0, f64::max);
    let is_rate_sufficient = (lifts_budget || removes_loss)
        && activity.utilization < TARGET_UTILIZATION
        && required_bps <= activity.bps.into();
    // SBD has no faster modem.
    if let Some(link) = links().find(|link| link.mailbox.is_some() && !is_rate_sufficient) {
        return Change::AddLink { a: link.a, b: link.b };
    }
    let bps = (!is_rate_sufficient).then(|| round_rate_up(required_bps.max(MIN_RATE_FACTOR * f64::from(activity.bps))));
    Change::Upgrade { resource: activity.resource, bps, lifts_budget, removes_loss }
}

/// Returns the fraction of the frames on `link_indexes` that were lost.
fn compute_loss(report: &Report, link_indexes: &[usize]) -> f64 {
    let counters = report.links.iter().filter(|link| link_indexes.contains(&link.index)).flat_map(|link| link.counters);
    let (lost_count, delivered_count) =
        counters.fold((0, 0), |sum, counters| (sum.0 + counters.lost_frames, sum.1 + counters.delivered_frames));
    lost_count as f64 / (lost_count + delivered_count).max(1) as f64
}

fn round_rate_up(min_bps: f64) -> u32 {
    let doubled_rates =
        std::iter::successors(RATES_BPS.last().copied(), |bps| bps.checked_mul(2).filter(|&bps| bps < 1 << 29));
    RATES_BPS.into_iter().chain(doubled_rates).find(|&bps| f64::from(bps) >= min_bps).unwrap_or(1 << 29)
}

fn list_links(scenario: &Scenario, resource: Resource) -> Vec<usize> {
    match resource {
        Resource::Medium(Medium::Link(link)) => vec![link],
        Resource::Medium(Medium::Net(net)) => Media::new(scenario).nets.swap_remove(net).links,
        Resource::Modem { node, index } => {
            let is_shared =
                |link: &Link| link.get_ends().contains(&node) && scenario.nodes[node].find_modem(link) == Some(index);
            (0..scenario.links.len()).filter(|&link| is_shared(&scenario.links[link])).collect()
        }
    }
}

impl Change {
    /// `scenario` and `report` are without the change.
    fn describe(self, scenario: &Scenario, report: &Report) -> String {
        let format_bps = |bps: u32| format_count(bps.into());
        match self {
            Self::AddLink { a, b } => {
                let (a, b) = (&scenario.nodes[a].name, &scenario.nodes[b].name);
                format!("add a link of {} bps between {a} and {b}", format_bps(NEW_LINK_BPS))
            }
            Self::Upgrade { resource, bps, lifts_budget, removes_loss } => {
                let activity = report.resources.iter().find(|activity| activity.resource == resource);
                let activity = activity.expect("an upgrade is proposed for one of the report's resources");
                let [loss, upgraded_loss] =
                    [compute_loss(report, &list_links(scenario, resource)), UPGRADED_LOSS].map(format_percent);
                let parts = [
                    bps.map(|bps| {
                        format!("raise the rate from {} to {} bps", format_bps(activity.bps), format_bps(bps))
                    }),
                    lifts_budget.then(|| "lift the budget".to_owned()),
                    removes_loss.then(|| format!("cut the loss from {loss} to {upgraded_loss}, without fades")),
                ];
                format!("{}: {}", activity.get_title(), parts.into_iter().flatten().join(", and "))
            }
        }
    }

    /// Returns this change with twice its rate, if it raises the rate of `bottleneck`.
    fn double_rate_of(mut self, bottleneck: Option<Resource>) -> Option<Self> {
        let Self::Upgrade { resource, bps: Some(bps), .. } = &mut self else { return None };
        *bps = round_rate_up(2.0 * f64::from(*bps));
        (Some(*resource) == bottleneck).then_some(self)
    }

    fn apply_to(&self, scenario: &mut Scenario) {
        match *self {
            Self::AddLink { a, b } => {
                let name = format!("new link {}", scenario.links.len());
                scenario
                    .links
                    .push(Link { loss: UPGRADED_LOSS, ..Link::new(name, a, b, NEW_LINK_BPS, NEW_LINK_LATENCY_MS) });
            }
            Self::Upgrade { resource, bps, lifts_budget, removes_loss } => {
                if let Resource::Modem { node, index } = resource {
                    let modem = &mut scenario.nodes[node].modems[index];
                    (modem.bps, modem.budget) = (bps.unwrap_or(modem.bps), modem.budget.filter(|_| !lifts_budget));
                }
                for index in list_links(scenario, resource) {
                    let link = &mut scenario.links[index];
                    link.bps = link.bps.max(bps.unwrap_or(0));
                    link.budget.take_if(|_| lifts_budget && matches!(resource, Resource::Medium(_)));
                    if removes_loss {
                        (link.loss, link.bit_error_rate, link.fade) = (link.loss.min(UPGRADED_LOSS), 0.0, None);
                    }
                }
            }
        }
    }
}
