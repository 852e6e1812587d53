//! The limit of a run's latencies: what an ideal protocol achieves with the same messages and the same faults.
//!
//! Each message is flooded over every link that works, with jitter, loss, fades and ideal resends. On a net it first waits
//! for its sender's turn. Messages then enter each thin cut in order of arrival, at the full rate of its links, and each
//! receiver shows an origin's in order. Queues out of a cut, budgets and control traffic are free.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::bounds::{
    CUT_GROWTH_STEPS, FRAME_HEADER_BYTES, SizedMessage, apply_lasting_degradations, compute_efficiency,
};
use super::cuts::THIN_CUT_BPS;
use super::floor::draw_hop_delay;
use super::{Cut, LinkOutages, Network, find_cluster_cuts, find_thin_cuts};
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
    let mut network = Network::new(scenario);
    for (link, bps) in scenario.links.iter().zip(&mut network.link_bps) {
        *bps = Some(compute_efficiency(link) * f64::from(link.bps));
    }
    let turn_intervals_s = compute_turn_intervals_s(&network);
    let flood_message = |(index, message)| flood_message(scenario, &outages, &turn_intervals_s, message, index as u64);
    let mut latencies_s: Vec<_> = messages.par_iter().enumerate().map(flood_message).collect();

    let mut inboxes = vec![Inbox::new(); scenario.nodes.len()];
    for (index, message) in messages.iter().enumerate() {
        let receivers = scenario.rooms[message.room].list_receivers(message.priority).enumerate();
        for (member, node) in receivers.filter(|&(_, node)| node != message.origin) {
            inboxes[node].push((index as u32, member as u32));
        }
    }
    // Each cut sees the flood's times, so a message waits only at the cut that delays it most.
    let mut cuts = find_thin_cuts(&network, CUT_GROWTH_STEPS);
    cuts.extend(find_cluster_cuts(&network).into_iter().filter(|cut| cut.capacity_bps <= THIN_CUT_BPS));
    let entries_s = cuts.par_iter().map(|cut| list_delayed_entries(cut, &inboxes, messages, &latencies_s));
    for (cut, entries_s) in cuts.iter().zip(entries_s.collect::<Vec<_>>()) {
        for (index, entry_s) in entries_s {
            for inbox in cut.nodes.iter().map(|&node| &inboxes[node]) {
                if let Ok(position) = inbox.binary_search_by_key(&index, |&(index, _)| index) {
                    let latency_s = &mut latencies_s[index as usize][inbox[position].1 as usize];
                    *latency_s = latency_s.max(entry_s);
                }
            }
        }
    }
    for inbox in inboxes {
        let mut last_shown_s = FxHashMap::<usize, f64>::default();
        for (index, member) in inbox {
            let (message, latency_s) = (&messages[index as usize], &mut latencies_s[index as usize][member as usize]);
            let shown_s = last_shown_s.entry(message.origin).or_default();
            *shown_s = shown_s.max(message.sent_s + f64::from(*latency_s));
            *latency_s = (*shown_s - message.sent_s) as f32;
        }
    }
    latencies_s
}

/// The index of each message that is due at one receiver, ascending, and the receiver's index in that message's latencies.
type Inbox = Vec<(u32, u32)>;

/// Returns the index of each message that waits to enter `cut`, and the seconds from its send until it has entered.
fn list_delayed_entries(
    cut: &Cut,
    inboxes: &[Inbox],
    messages: &[SizedMessage],
    latencies_s: &[Vec<f32>],
) -> Vec<(u32, f32)> {
    let mut first_arrivals_s = FxHashMap::<u32, f64>::default();
    for &(index, member) in cut.nodes.iter().flat_map(|&node| &inboxes[node]) {
        let message = &messages[index as usize];
        if cut.nodes.binary_search(&message.origin).is_err() {
            let arrival_s = first_arrivals_s.entry(index).or_insert(f64::INFINITY);
            *arrival_s = arrival_s.min(message.sent_s + f64::from(latencies_s[index as usize][member as usize]));
        }
    }
    let mut arrivals_s = Vec::from_iter(first_arrivals_s);
    arrivals_s.sort_by(|x, y| x.1.total_cmp(&y.1).then(x.0.cmp(&y.0)));
    let mut busy_until_s = 0.0;
    let enter_cut = |(index, arrival_s): (u32, f64)| {
        let message = &messages[index as usize];
        busy_until_s = arrival_s.max(busy_until_s + message.bits / cut.capacity_bps);
        (busy_until_s > arrival_s).then_some((index, (busy_until_s - message.sent_s) as f32))
    };
    arrivals_s.into_iter().filter_map(enter_cut).collect()
}

/// Returns, by link and direction, the seconds between two turns of the sender if no station has anything to send.
///
/// A net learns of a station's message only by giving it a slot. Its best connected station may send after every slot.
fn compute_turn_intervals_s(network: &Network) -> Vec<[f64; 2]> {
    let (links, capacities_bps) = (&network.scenario.links, network.compute_node_capacities());
    let mut intervals_s = vec![[0.0; 2]; links.len()];
    for members in &network.media.nets {
        let feeder = members.stations.iter().max_by(|&&x, &&y| capacities_bps[x].total_cmp(&capacities_bps[y]));
        for &index in &members.links {
            let link = &links[index];
            let frame_bits = 8.0 * link.get_wire_bytes(FRAME_HEADER_BYTES as usize) as f64;
            let slot_s = f64::from(link.preamble_ms) / 1000.0 + frame_bits / f64::from(link.bps);
            for sender in link.get_ends() {
                let slot_count = if Some(&sender) == feeder { 1 } else { members.stations.len() };
                intervals_s[index][link.get_direction(sender)] = slot_s * slot_count as f64;
            }
        }
    }
    intervals_s
}

/// Runs Dijkstra's algorithm on arrival times, until `message` has reached all its receivers.
fn flood_message(
    scenario: &Scenario,
    outages: &LinkOutages,
    turn_intervals_s: &[[f64; 2]],
    message: &SizedMessage,
    seed: u64,
) -> Vec<f32> {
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
        // One transmission on a net serves all its links.
        let turn_share: f64 = rng.random();
        for &index in outages.get_links(node) {
            let (link, peer) = (&scenario.links[index], scenario.links[index].get_peer(node));
            if arrivals_us[peer] <= time_us {
                continue;
            }
            let turn_s = turn_share * turn_intervals_s[index][link.get_direction(node)];
            let delay_s = turn_s + draw_hop_delay(link, message.bits, &mut rng)[1];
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
