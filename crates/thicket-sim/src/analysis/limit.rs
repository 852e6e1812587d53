//! The limit of a run's latencies: what an ideal protocol achieves with the same messages and the same faults.
//!
//! Each message is flooded over every link that works, with jitter, loss, fades and ideal resends, and without queues.
//! Each receiver then takes its messages in order of arrival at the full rate of its links, and shows each origin's in
//! order. Queues at other cuts, turns on nets, budgets and control traffic are free.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::bounds::{SizedMessage, apply_lasting_degradations, compute_efficiency};
use super::floor::draw_hop_delay;
use super::{LinkOutages, Network};
use crate::scenario::{Scenario, convert_seconds_to_us, convert_us_to_seconds};

/// Returns, for each of `messages`, the seconds from its `sent_s` until each of its room's receivers shows it, or
/// infinity. `messages` must be in send order, and `fault_targets` has the node of each node fault.
pub(crate) fn compute_ideal_latencies_s(
    scenario: &Scenario,
    fault_targets: &[Option<usize>],
    messages: &[SizedMessage],
) -> Vec<Vec<f32>> {
    let scenario = &apply_lasting_degradations(scenario);
    let mut outages = LinkOutages::new(scenario);
    scenario.faults.iter().zip(fault_targets).for_each(|(fault, &target)| outages.add_fault(fault, target));
    let flood_message = |(index, message)| flood_message(scenario, &outages, message, index as u64);
    let mut latencies_s: Vec<_> = messages.par_iter().enumerate().map(flood_message).collect();

    // By receiver: the index of each message, and the receiver's index in its latencies.
    let mut inboxes = vec![Vec::new(); scenario.nodes.len()];
    for (index, message) in messages.iter().enumerate() {
        let receivers = scenario.rooms[message.room].list_receivers(message.priority).enumerate();
        for (member, node) in receivers.filter(|&(_, node)| node != message.origin) {
            inboxes[node].push((index as u32, member as u32));
        }
    }
    let mut network = Network::new(scenario);
    for (link, bps) in scenario.links.iter().zip(&mut network.link_bps) {
        *bps = Some(compute_efficiency(link) * f64::from(link.bps));
    }
    for (inbox, capacity_bps) in inboxes.into_iter().zip(network.compute_node_capacities()) {
        let entries = inbox.iter().map(|&(index, member)| (&messages[index as usize], index as usize, member as usize));
        let arrivals =
            entries.clone().map(|(message, index, member)| message.sent_s + f64::from(latencies_s[index][member]));
        let mut times_s: Vec<_> = arrivals.collect();
        let mut arrival_order: Vec<_> = (0..inbox.len()).collect();
        arrival_order.sort_by(|&x, &y| times_s[x].total_cmp(&times_s[y]));
        let mut busy_until_s = 0.0;
        for entry in arrival_order {
            busy_until_s = times_s[entry].max(busy_until_s + messages[inbox[entry].0 as usize].bits / capacity_bps);
            times_s[entry] = busy_until_s;
        }
        let mut last_shown_s = FxHashMap::<usize, f64>::default();
        for ((message, index, member), time_s) in entries.zip(times_s) {
            let shown_s = last_shown_s.entry(message.origin).or_default();
            *shown_s = shown_s.max(time_s);
            latencies_s[index][member] = (*shown_s - message.sent_s) as f32;
        }
    }
    latencies_s
}

/// Runs Dijkstra's algorithm on arrival times, until `message` has reached all its receivers.
fn flood_message(scenario: &Scenario, outages: &LinkOutages, message: &SizedMessage, seed: u64) -> Vec<f32> {
    let (mut rng, sent_us) = (Xoshiro256PlusPlus::seed_from_u64(seed), convert_seconds_to_us(message.sent_s));
    let receivers = scenario.rooms[message.room].list_receivers(message.priority);
    let (mut arrivals_us, mut is_receiver) = (vec![u64::MAX; scenario.nodes.len()], vec![false; scenario.nodes.len()]);
    receivers.clone().for_each(|node| is_receiver[node] = true);
    let mut waiting_count = receivers.clone().count();
    let mut queue = BinaryHeap::from([Reverse((sent_us, message.origin))]);
    arrivals_us[message.origin] = sent_us;
    while let Some(Reverse((time_us, node))) = queue.pop().filter(|_| waiting_count > 0) {
        if time_us > arrivals_us[node] {
            continue;
        }
        waiting_count -= usize::from(is_receiver[node]);
        for &index in outages.get_links(node) {
            let (link, peer) = (&scenario.links[index], scenario.links[index].get_peer(node));
            if arrivals_us[peer] <= time_us {
                continue;
            }
            let [_, delay_s] = draw_hop_delay(link, message.bits, &mut rng);
            let arrival_us =
                outages.find_working_time_us(index, node, time_us).saturating_add(convert_seconds_to_us(delay_s));
            if arrival_us < arrivals_us[peer] {
                arrivals_us[peer] = arrival_us;
                queue.push(Reverse((arrival_us, peer)));
            }
        }
    }
    let get_latency_s = |node: usize| match arrivals_us[node] {
        u64::MAX => f32::INFINITY,
        arrival_us => convert_us_to_seconds(arrival_us - sent_us) as f32,
    };
    receivers.map(get_latency_s).collect()
}
