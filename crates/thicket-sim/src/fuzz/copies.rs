//! Checks that a server which reports nothing unsent can be removed, and draws the faults that put its second copies at risk.

use rand::RngExt;
use rustc_hash::FxHashSet;
use thicket_core::{MessageId, TimelineEntry};

use super::FuzzFailure;
use super::random::{FuzzRng, choose_value, draw_log_uniform};
use crate::scenario::{ActionKind, Fault, FaultKind, NodeFault, NodeSelector, Room, Scenario};
use crate::simulator::Simulator;

/// Moves half of one origin's messages to a room whose other server is dead, and later stops or wipes some of its neighbours.
pub(super) fn add_dead_recipient(rng: &mut FuzzRng, scenario: &mut Scenario) {
    let origin = scenario.workload[rng.random_range(0..scenario.workload.len())].node;
    let recipient = (origin + rng.random_range(1..scenario.nodes.len())) % scenario.nodes.len();
    // That selector needs a node without other faults.
    if scenario
        .faults
        .iter()
        .any(|fault| matches!(fault.kind, FaultKind::Node { node: NodeSelector::BusiestRelay, .. }))
    {
        return;
    }
    for action in scenario.workload.iter_mut().filter(|action| action.node == origin) {
        if let ActionKind::Message { room, .. } = &mut action.kind
            && rng.random()
        {
            *room = scenario.rooms.len();
        }
    }
    scenario.rooms.push(Room::new("pair".to_owned(), vec![origin, recipient]));
    let build_fault = |at_s, duration_s, node, fault| Fault {
        at_s,
        duration_s,
        kind: FaultKind::Node { node: NodeSelector::Index(node), fault },
    };
    scenario.faults.push(build_fault(0.0, None, recipient, NodeFault::Kill));
    let links = scenario.links.iter().filter(|link| link.get_ends().contains(&origin));
    let neighbors = Vec::from_iter(links.map(|link| link.get_peer(origin)));
    for _ in 0..rng.random_range(1..=3) {
        let at_s = (scenario.duration_s + draw_log_uniform(rng, 10.0, 10_000.0)).round();
        let (duration_s, fault) = choose_value(rng, &[(None, NodeFault::Kill), (Some(10.0), NodeFault::Wipe)]);
        scenario.faults.push(build_fault(at_s, duration_s, choose_value(rng, &neighbors), fault));
    }
}

fn list_shown_messages<'a>(simulator: &'a Simulator, node: usize) -> impl Iterator<Item = MessageId> + 'a {
    simulator.get_disk(node).contents.get_timeline().iter().filter_map(|entry| match entry {
        TimelineEntry::Message(id, _) => Some(*id),
        TimelineEntry::Gap(_) => None,
    })
}

/// Checks each connected server without unsent messages. A running server has each of its messages and that log's header, unless a
/// recipient has shown the message and stopped since.
pub(super) fn check_second_copies(simulator: &Simulator) -> Result<(), FuzzFailure> {
    let nodes = &simulator.get_scenario().nodes;
    let (running, stopped): (Vec<_>, Vec<_>) = (0..nodes.len()).partition(|&node| simulator.get_node(node).is_some());
    let delivered = FxHashSet::from_iter(stopped.iter().flat_map(|&node| list_shown_messages(simulator, node)));
    for &origin in &running {
        if !simulator.get_status(origin).is_some_and(|status| status.is_connected && status.unsent_count == Some(0)) {
            continue;
        }
        let has_message = |node: usize, id| simulator.get_disk(node).contents.has_message(id);
        let is_only_copy =
            |id| has_message(origin, id) && !running.iter().any(|&node| node != origin && has_message(node, id));
        let mut messages = list_shown_messages(simulator, origin)
            .filter(|id| usize::from(id.log.origin.0) == origin && !delivered.contains(id));
        if let Some(id) = messages.find(|&id| is_only_copy(id) || is_only_copy(MessageId { sequence: 0, ..id })) {
            let name = &nodes[origin].name;
            return Err(FuzzFailure::NotSettled(format!("node={name} has unsent_count=0 and the only copy of {id}")));
        }
    }
    Ok(())
}
