//! The utilization of links, shared modems and nets over an interval.

use crate::link_model::{LinkCounters, LinkModel, MediaCounters, compute_serialization_us};
use crate::report::NamedAmount;
use crate::scenario::Scenario;

/// What each link direction transmitted in an interval.
#[derive(Clone, Debug)]
pub struct AirtimeSample {
    duration_us: u64,
    /// (airtime in microseconds, wire bytes), by link and direction.
    usage: Vec<[(u64, u64); 2]>,
    net_busy_us: Vec<u64>,
}

impl AirtimeSample {
    /// Returns the sample from time 0 to `now_us`.
    pub(super) fn new(links: &LinkModel, now_us: u64) -> Self {
        let MediaCounters { links, nets, .. } = links.collect_counters();
        let usage = links.iter().map(|link| link.map(|direction| (direction.airtime_us, direction.offered_wire_bytes)));
        Self { duration_us: now_us, usage: usage.collect(), net_busy_us: nets.iter().map(|net| net.busy_us).collect() }
    }

    /// Returns the sample of [`Scenario::get_traffic_period_us`], from the `counters` at any later time.
    pub fn from_traffic_period(scenario: &Scenario, counters: &MediaCounters) -> Self {
        let get_usage = |direction: LinkCounters| (direction.traffic_airtime_us, direction.traffic_wire_bytes);
        Self {
            duration_us: counters.get_traffic_duration_us(scenario),
            usage: counters.links.iter().map(|link| link.map(get_usage)).collect(),
            net_busy_us: counters.nets.iter().map(|net| net.traffic_busy_us).collect(),
        }
    }

    /// Returns the part of this sample that follows `earlier`, which has the same start.
    pub fn subtract_sample(mut self, earlier: &Self) -> Self {
        self.duration_us -= earlier.duration_us;
        for (usage, earlier) in self.usage.iter_mut().flatten().zip(earlier.usage.iter().flatten()) {
            *usage = (usage.0 - earlier.0, usage.1 - earlier.1);
        }
        self.net_busy_us.iter_mut().zip(&earlier.net_busy_us).for_each(|(busy_us, earlier_us)| *busy_us -= earlier_us);
        self
    }

    /// Returns the share of the interval in which a frame from `from` would have had to wait: for the link, for its
    /// opposite direction if it is half duplex, or for its net.
    pub fn compute_link_utilization(&self, scenario: &Scenario, index: usize, from: usize) -> f64 {
        let (link, [(forward_us, _), (reverse_us, _)]) = (&scenario.links[index], self.usage[index]);
        match scenario.find_net(link) {
            Some(net) => self.compute_net_utilization(net),
            None if link.half_duplex.is_some() => self.compute_share(forward_us + reverse_us),
            None => self.compute_share([forward_us, reverse_us][link.get_direction(from)]),
        }
    }

    pub fn compute_net_utilization(&self, net: usize) -> f64 {
        self.compute_share(self.net_busy_us[net])
    }

    /// Returns the share of the interval that each node's modems spent sending, and receiving.
    pub fn list_modem_utilizations(&self, scenario: &Scenario) -> Vec<Vec<[f64; 2]>> {
        let mut utilizations: Vec<_> = scenario.nodes.iter().map(|node| vec![[0.0; 2]; node.modems.len()]).collect();
        for (link, usage) in scenario.links.iter().zip(&self.usage) {
            for (direction, node) in link.get_ends().into_iter().enumerate() {
                let Some(modem) = scenario.nodes[node].find_modem(link) else { continue };
                for (utilization, direction) in utilizations[node][modem].iter_mut().zip([direction, 1 - direction]) {
                    let bps = scenario.nodes[node].modems[modem].bps;
                    *utilization += self.compute_share(compute_serialization_us(usage[direction].1, bps));
                }
            }
        }
        utilizations
    }

    /// Returns the name and the utilization of the busiest link direction, shared modem or net.
    pub fn find_busiest_transmitter(&self, scenario: &Scenario) -> Option<NamedAmount> {
        let mut transmitters = Vec::new();
        for (index, link) in scenario.links.iter().enumerate() {
            for (from, (airtime_us, _)) in link.get_ends().into_iter().zip(self.usage[index]) {
                transmitters
                    .push(NamedAmount::new(format_direction(scenario, index, from), self.compute_share(airtime_us)));
            }
        }
        for (node, utilizations) in scenario.nodes.iter().zip(self.list_modem_utilizations(scenario)) {
            for (modem, [utilization, _]) in node.modems.iter().zip(utilizations) {
                transmitters.push(NamedAmount::new(format!("modem {} of {}", modem.name, node.name), utilization));
            }
        }
        for (index, net) in scenario.nets.iter().enumerate() {
            transmitters.push(NamedAmount::new(format!("net {}", net.name), self.compute_net_utilization(index)));
        }
        transmitters.into_iter().max_by(|x, y| x.amount.total_cmp(&y.amount))
    }

    fn compute_share(&self, busy_us: u64) -> f64 {
        busy_us as f64 / self.duration_us.max(1) as f64
    }
}

pub(super) fn format_direction(scenario: &Scenario, link_index: usize, from: usize) -> String {
    let link = &scenario.links[link_index];
    let name = link.net.as_ref().unwrap_or(&link.name);
    format!("{name} {} -> {}", scenario.nodes[from].name, scenario.nodes[link.get_peer(from)].name)
}
