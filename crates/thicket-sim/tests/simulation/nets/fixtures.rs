//! Builds lossless nets with the values of real modems, and measures the delays on them.

use std::ops::Range;

use thicket_sim::scenario::{ActionKind, Link, Net, Priority, Scenario, convert_us_to_seconds};

use crate::support::*;

/// The node that has only a link, to [`GATEWAY`].
pub const OFFICE: usize = 0;
pub const GATEWAY: usize = 1;

pub fn build_direwolf_300() -> Link {
    Link { jitter: 0.9, frame_overhead_bytes: 19, mtu_bytes: 128, ..Link::new(String::new(), 0, 0, 295, 30) }
}

pub fn build_direwolf_1200() -> Link {
    Link { bps: 1180, frame_overhead_bytes: 64, mtu_bytes: 240, ..build_direwolf_300() }
}

/// Mercury has frames of one length, and no carrier sense.
pub fn build_mercury(bps: u32, block_bytes: u32) -> Link {
    let link = Link::new(String::new(), 0, 0, bps, 150);
    Link { jitter: 0.9, frame_overhead_bytes: 3, mtu_bytes: block_bytes - 3, block_bytes, ..link }
}

/// Link 0 joins [`OFFICE`] and [`GATEWAY`]. The `station_count` nodes from [`GATEWAY`] on share a net.
pub fn build_office_net(modem: &Link, station_count: usize, hidden_pairs: &[(usize, usize)]) -> Scenario {
    let pairs = (1..=station_count).flat_map(|a| (a + 1..=station_count).map(move |b| (a, b)));
    let edges = [(OFFICE, GATEWAY)].into_iter().chain(pairs.filter(|pair| !hidden_pairs.contains(pair)));
    let mut scenario = build_network(2000, edges);
    for link in &mut scenario.links[1..] {
        *link = Link { name: link.name.clone(), a: link.a, b: link.b, net: Some("hf".to_owned()), ..modem.clone() };
    }
    let carrier_detect_ms = if modem.block_bytes > 1 { 60_000 } else { 200 };
    scenario.nets = vec![Net { carrier_detect_ms, ..Net::new("hf".to_owned()) }];
    scenario
}

pub fn find_link(scenario: &Scenario, a: usize, b: usize) -> usize {
    scenario.links.iter().position(|link| (link.a, link.b) == (a, b)).unwrap()
}

/// Adds a message of 12 bytes from `node` every `interval_s`. Each has another text.
pub fn add_messages(
    scenario: &mut Scenario,
    period_s: Range<f64>,
    interval_s: f64,
    (node, room): (usize, usize),
    priority: Priority,
) {
    for index in 0..((period_s.end - period_s.start) / interval_s) as usize {
        let body = format!("{:012}", scenario.workload.len());
        scenario.add_room_message(period_s.start + index as f64 * interval_s, node, room, priority, &body);
    }
}

/// Returns the longest time until `receiver` previewed or showed a message of `priority` in its rooms, or infinity.
pub fn find_max_delay_s(scenario: &Scenario, events: &EventLog, receiver: usize, priority: Priority) -> f64 {
    let delays_s = scenario.workload.iter().filter_map(|action| match &action.kind {
        ActionKind::Message { room, priority: other, body }
            if *other == priority && scenario.rooms[*room].nodes.contains(&receiver) =>
        {
            let arrived_s = events.find_held_time_s(receiver, body).or(events.find_shown_time_s(receiver, body));
            Some(arrived_s.unwrap_or(f64::INFINITY) - convert_us_to_seconds(action.at_us))
        }
        _ => None,
    });
    delays_s.reduce(f64::max).expect("the workload has such a message")
}
