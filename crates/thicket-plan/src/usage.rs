//! Estimates the bytes that each camp sends on each link, net and shared modem.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::Serialize;

use super::{Plan, create_simulation_progress};
use thicket_sim::report::{Report, Resource};
use thicket_sim::scenario::{Budget, Media, Medium, Scenario, convert_us_to_seconds};

const HOUR_S: f64 = 3600.0;
const HOURS_PER_DAY: f64 = 24.0;
const HOURS_PER_MONTH: f64 = 30.0 * HOURS_PER_DAY;

/// What one camp sends on one link, net or modem, in wire bytes, or what an SBD modem is billed. A month has 30 days.
#[derive(Clone, Debug, Serialize)]
pub struct SenderUsage {
    pub resource: String,
    pub sender: String,
    /// The mean over the seeds.
    pub traffic_hour_bytes: f64,
    pub idle_hour_bytes: f64,
    /// If the planned traffic lasts all day.
    pub traffic_month_bytes: f64,
    pub idle_month_bytes: f64,
    /// What the sender's budget allows in a month, if it has one.
    pub budget_month_bytes: Option<f64>,
    /// For how many hours a day the budget pays for the planned traffic, if the other hours are idle.
    pub affordable_hours_per_day: Option<f64>,
}

impl Plan<'_> {
    /// Simulates the federation without traffic, and combines that with the runs of the verdict.
    pub fn estimate_usage(&mut self) -> Result<()> {
        let (planner, scenario) = (self.planner, &self.planner.scenarios[0]);
        let idle_scenario = planner.model.build_idle_scenario();
        let progress = create_simulation_progress([&idle_scenario]);
        progress.set_message("idle");
        let idle_report = planner.run_simulation(
            &idle_scenario,
            planner.options.seeds[0],
            rayon::current_num_threads(),
            None,
            &progress,
        )?;
        let traffic_rates: Vec<_> = planner.scenarios.iter().zip(&self.reports).map(compute_hourly_bytes).collect();
        let media = Media::new(scenario);
        let build_usage = |(key @ (resource, sender), idle_hour_bytes): ((Resource, usize), f64)| {
            let traffic_hour_bytes =
                traffic_rates.iter().map(|rates| rates[&key]).sum::<f64>() / traffic_rates.len() as f64;
            let (name, budget) = match resource {
                Resource::Medium(medium) => (
                    scenario.get_medium_name(medium).to_owned(),
                    scenario.links[media.get_settings_link(medium)].budget,
                ),
                Resource::Modem { node, index } => {
                    let modem = &scenario.nodes[node].modems[index];
                    (format!("modem {}", modem.name), modem.budget)
                }
            };
            let budget_hour_bytes = budget.map(|Budget { bytes, window_s }| bytes as f64 * HOUR_S / window_s);
            let extra_hour_bytes = (traffic_hour_bytes - idle_hour_bytes).max(f64::MIN_POSITIVE);
            SenderUsage {
                resource: name,
                sender: scenario.nodes[sender].name.clone(),
                traffic_hour_bytes,
                idle_hour_bytes,
                traffic_month_bytes: HOURS_PER_MONTH * traffic_hour_bytes,
                idle_month_bytes: HOURS_PER_MONTH * idle_hour_bytes,
                budget_month_bytes: budget_hour_bytes.map(|bytes| HOURS_PER_MONTH * bytes),
                affordable_hours_per_day: budget_hour_bytes
                    .map(|bytes| HOURS_PER_DAY * ((bytes - idle_hour_bytes) / extra_hour_bytes).clamp(0.0, 1.0)),
            }
        };
        self.usage = compute_hourly_bytes((&idle_scenario, &idle_report)).into_iter().map(build_usage).collect();
        Ok(())
    }

    /// Returns the senders that have a budget, the one that it serves for the fewest hours first.
    pub(super) fn list_metered_usage(&self) -> Vec<&SenderUsage> {
        let get_share = |usage: &SenderUsage| usage.budget_month_bytes.map(|bytes| usage.traffic_month_bytes / bytes);
        let mut metered: Vec<_> = self.usage.iter().filter_map(|usage| Some((get_share(usage)?, usage))).collect();
        metered.sort_by(|x, y| y.0.total_cmp(&x.0));
        metered.into_iter().map(|(_, usage)| usage).collect()
    }
}

/// Returns the mean of the traffic period, for every resource and sender.
fn compute_hourly_bytes((scenario, report): (&Scenario, &Report)) -> BTreeMap<(Resource, usize), f64> {
    let period_us = scenario.get_traffic_period_us();
    let hour_count = convert_us_to_seconds(period_us.end - period_us.start).max(1.0) / HOUR_S;
    let mut rates = BTreeMap::new();
    let mut add_bytes =
        |resource, sender, bytes: u64| *rates.entry((resource, sender)).or_default() += bytes as f64 / hour_count;
    for (index, link) in scenario.links.iter().enumerate().filter(|(_, link)| link.net.is_none()) {
        for (sender, counters) in link.get_ends().into_iter().zip(report.counters.links[index]) {
            match link.mailbox {
                // Both directions are billed to the modem's plan.
                Some(_) => add_bytes(Resource::Medium(Medium::Link(index)), link.b, counters.traffic_billed_bytes),
                None => add_bytes(Resource::Medium(Medium::Link(index)), sender, counters.traffic_wire_bytes),
            }
            if let Some(index) = scenario.nodes[sender].find_modem(link) {
                add_bytes(Resource::Modem { node: sender, index }, sender, counters.traffic_wire_bytes);
            }
        }
    }
    for (index, members) in Media::new(scenario).nets.iter().enumerate() {
        for (&sender, counters) in members.stations.iter().zip(&report.counters.nets[index].stations) {
            add_bytes(Resource::Medium(Medium::Net(index)), sender, counters.traffic_wire_bytes);
        }
    }
    rates
}
