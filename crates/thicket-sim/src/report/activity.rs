//! How busy each link, net and shared modem was in the traffic period.

use serde::Serialize;

use super::format::{format_count, format_load};
use crate::link_model::{LinkCounters, MediaCounters};
use crate::scenario::{Fault, Link, Media, Medium, Scenario};
use crate::simulator::AirtimeSample;

/// A link that carried at least one frame. Arrays hold the directions `a` to `b` and `b` to `a`.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct LinkActivity<'a> {
    pub index: usize,
    pub name: &'a str,
    /// That of the busier direction, of both directions of a half-duplex link, or of the link's net.
    pub utilization: f64,
    pub counters: [LinkCounters; 2],
}

/// Something that can be full, and upgraded by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Medium(Medium),
    /// `index` is in the modems of `node`.
    Modem {
        node: usize,
        index: usize,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ResourceActivity {
    pub resource: Resource,
    pub name: String,
    /// The two ends, the number of stations, or the modem's node.
    pub users: String,
    pub nominal_bps: u32,
    /// Differs from `nominal_bps` if a fault degraded the link in the traffic period.
    pub bps: u32,
    pub utilization: f64,
    /// The largest part of a budget that one window held.
    pub budget_share: f64,
    /// On a net, the share of the receptions that collisions destroyed.
    pub collision_share: f64,
    /// The sum over all senders.
    pub sent: LinkCounters,
}

impl ResourceActivity {
    /// Returns the larger of the shares of airtime and of budget.
    pub fn get_load(&self) -> f64 {
        self.utilization.max(self.budget_share)
    }

    /// Returns the name, with the ends of a link unless it consists of them.
    pub fn get_title(&self) -> String {
        match self.resource {
            Resource::Medium(Medium::Link(_)) if self.name == self.users.replace(" – ", "-") => {
                format!("link {}", self.name)
            }
            Resource::Medium(Medium::Link(_)) => format!("link {} ({})", self.name, self.users),
            _ => self.name.clone(),
        }
    }

    pub fn describe_load(&self) -> String {
        format!("{}, {}, {}", self.get_title(), self.format_rate(), format_load(self.utilization, self.budget_share))
    }

    pub(super) fn format_rate(&self) -> String {
        let [bps, nominal_bps] = [self.bps, self.nominal_bps].map(|bps| format_count(bps.into()));
        if bps == nominal_bps { format!("{bps} bps") } else { format!("{bps} bps, degraded from {nominal_bps}") }
    }
}

/// Returns link `index` with the values of the faults that degrade it at any time in the traffic period.
pub(crate) fn get_actual_link(scenario: &Scenario, index: usize) -> Link {
    scenario.get_degraded_link(index, |fault: &Fault| {
        let period_us = scenario.get_traffic_period_us();
        fault.get_start_us() < period_us.end && fault.get_end_us().is_none_or(|end_us| end_us > period_us.start)
    })
}

pub(crate) fn get_budget_share(counters: &LinkCounters) -> f64 {
    counters.peak_budget_permille as f64 / 1000.0
}

/// Returns the busiest link first.
pub(super) fn rank_links<'a>(scenario: &'a Scenario, counters: &MediaCounters) -> Vec<LinkActivity<'a>> {
    let sample = AirtimeSample::from_traffic_period(scenario, counters);
    let mut links = Vec::new();
    for (index, (link, &counters)) in scenario.links.iter().zip(&counters.links).enumerate() {
        if counters.iter().any(|direction| *direction != LinkCounters::default()) {
            let [forward, reverse] = link.get_ends().map(|from| sample.compute_link_utilization(scenario, index, from));
            links.push(LinkActivity { index, name: &link.name, utilization: forward.max(reverse), counters });
        }
    }
    links.sort_by(|x, y| y.utilization.total_cmp(&x.utilization));
    links
}

/// Returns the point-to-point `links`, the nets and the shared modems, with the highest load first.
pub(super) fn rank_resources(
    scenario: &Scenario,
    counters: &MediaCounters,
    links: &[LinkActivity],
) -> Vec<ResourceActivity> {
    let sample = AirtimeSample::from_traffic_period(scenario, counters);
    let build_activity = |resource, name, users, bps, utilization, sent: LinkCounters| ResourceActivity {
        resource,
        name,
        users,
        nominal_bps: bps,
        bps,
        utilization,
        budget_share: get_budget_share(&sent),
        collision_share: 0.0,
        sent,
    };
    let mut resources = Vec::new();
    let mut modem_counters: Vec<_> =
        scenario.nodes.iter().map(|node| vec![LinkCounters::default(); node.modems.len()]).collect();
    for activity in links.iter().filter(|activity| scenario.links[activity.index].net.is_none()) {
        let (link, resource) = (&scenario.links[activity.index], Resource::Medium(Medium::Link(activity.index)));
        let users = link.get_ends().map(|node| scenario.nodes[node].name.as_str()).join(" – ");
        let sent = sum_counters(&activity.counters);
        let nominal = build_activity(resource, link.name.clone(), users, link.bps, activity.utilization, sent);
        let budget_share = if link.budget.is_some() { nominal.budget_share } else { 0.0 };
        resources.push(ResourceActivity {
            bps: get_actual_link(scenario, activity.index).bps,
            budget_share,
            ..nominal
        });
        for (node, direction) in link.get_ends().into_iter().zip(&activity.counters) {
            scenario.nodes[node]
                .find_modem(link)
                .into_iter()
                .for_each(|index| modem_counters[node][index].add_counters(direction));
        }
    }
    for (index, members) in Media::new(scenario).nets.iter().enumerate() {
        let (resource, name) = (Resource::Medium(Medium::Net(index)), format!("net {}", scenario.nets[index].name));
        let (users, bps) = (format!("{} stations", members.stations.len()), scenario.links[members.links[0]].bps);
        let sent = sum_counters(&counters.nets[index].stations);
        let heard = sum_counters(members.links.iter().flat_map(|&link| &counters.links[link]));
        let reception_count = heard.collided_frames + heard.delivered_frames;
        resources.push(ResourceActivity {
            collision_share: heard.collided_frames as f64 / reception_count.max(1) as f64,
            ..build_activity(resource, name, users, bps, sample.compute_net_utilization(index), sent)
        });
    }
    for (node, utilizations) in sample.list_modem_utilizations(scenario).into_iter().enumerate() {
        for (index, (modem, [sending, receiving])) in scenario.nodes[node].modems.iter().zip(utilizations).enumerate() {
            let (resource, users) = (Resource::Modem { node, index }, scenario.nodes[node].name.clone());
            let name = format!("modem {} of {users}", modem.name);
            let activity =
                build_activity(resource, name, users, modem.bps, sending.max(receiving), modem_counters[node][index]);
            let budget_share = if modem.budget.is_some() { activity.budget_share } else { 0.0 };
            resources.push(ResourceActivity { budget_share, ..activity });
        }
    }
    // A link is as full as its modem if it is that modem's only user, and then the modem is what to replace.
    resources.reverse();
    resources.sort_by(|x, y| y.get_load().total_cmp(&x.get_load()));
    resources
}

pub(super) fn sum_counters<'a>(counters: impl IntoIterator<Item = &'a LinkCounters>) -> LinkCounters {
    let mut sum = LinkCounters::default();
    counters.into_iter().for_each(|counters| sum.add_counters(counters));
    sum
}
