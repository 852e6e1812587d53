//! The utilization of links and shared modems over an interval.

use crate::link_model::{LinkModel, compute_serialization_us};
use crate::report::NamedAmount;
use crate::scenario::Scenario;

/// What each link direction transmitted in an interval.
#[derive(Clone, Debug)]
pub struct AirtimeSample {
    duration_us: u64,
    /// (airtime in microseconds, wire bytes), by link and direction.
    usage: Vec<[(u64, u64); 2]>,
}

impl AirtimeSample {
    /// Returns the sample from time 0 to `now_us`.
    pub(super) fn new(links: &LinkModel, now_us: u64) -> Self {
        let counters = links.list_counters().into_iter();
        let usage = counters.map(|link| link.map(|direction| (direction.airtime_us, direction.offered_wire_bytes)));
        Self { duration_us: now_us, usage: usage.collect() }
    }

    /// Returns the part of this sample that follows `earlier`, which has the same start.
    pub fn subtract_sample(mut self, earlier: &Self) -> Self {
        self.duration_us -= earlier.duration_us;
        for (usage, earlier) in self.usage.iter_mut().flatten().zip(earlier.usage.iter().flatten()) {
            *usage = (usage.0 - earlier.0, usage.1 - earlier.1);
        }
        self
    }

    pub fn compute_link_utilization(&self, scenario: &Scenario, link: usize, from: usize) -> f64 {
        self.usage[link][scenario.links[link].get_direction(from)].0 as f64 / self.duration_us.max(1) as f64
    }

    /// Returns the name and the utilization of the busiest link direction or shared modem.
    pub fn find_busiest_transmitter(&self, scenario: &Scenario) -> Option<NamedAmount> {
        let mut transmitters = Vec::new();
        let mut modem_bytes: Vec<_> = scenario.nodes.iter().map(|node| vec![0; node.modems.len()]).collect();
        for (index, link) in scenario.links.iter().enumerate() {
            for (from, (_, wire_bytes)) in link.get_ends().into_iter().zip(self.usage[index]) {
                let utilization = self.compute_link_utilization(scenario, index, from);
                transmitters.push(NamedAmount::new(format_direction(scenario, index, from), utilization));
                if let Some(modem) = scenario.nodes[from].find_modem(link) {
                    modem_bytes[from][modem] += wire_bytes;
                }
            }
        }
        for (node, wire_bytes) in scenario.nodes.iter().zip(modem_bytes) {
            for (modem, wire_bytes) in node.modems.iter().zip(wire_bytes) {
                let utilization =
                    compute_serialization_us(wire_bytes, modem.bps) as f64 / self.duration_us.max(1) as f64;
                transmitters.push(NamedAmount::new(format!("modem {} of {}", modem.name, node.name), utilization));
            }
        }
        transmitters.into_iter().max_by(|x, y| x.amount.total_cmp(&y.amount))
    }
}

pub(super) fn format_direction(scenario: &Scenario, link_index: usize, from: usize) -> String {
    let link = &scenario.links[link_index];
    format!("{} {} -> {}", link.name, scenario.nodes[from].name, scenario.nodes[link.get_peer(from)].name)
}
