//! Checks that a server which reports nothing unsent can be removed together with any other, and draws the faults that put its second copies at risk.

use rand::RngExt;
use thicket_core::{MessageId, TimelineEntry};

use super::FuzzFailure;
use super::convergence::are_live_nodes_connected;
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

/// Checks each running server without unsent messages, whether or not it is connected. Each of its messages, with the header of its
/// log, is at two other running servers, or else at one while all its recipients run and have it. A stopped server may be destroyed.
pub(super) fn check_second_copies(simulator: &Simulator) -> Result<(), FuzzFailure> {
    let Scenario { nodes, rooms, .. } = simulator.get_scenario();
    let running = Vec::from_iter((0..nodes.len()).filter(|&node| simulator.get_node(node).is_some()));
    for &origin in &running {
        let Some(unsent_count) = simulator.get_status(origin).and_then(|status| status.unsent_count) else { continue };
        let (name, roster) = (&nodes[origin].name, simulator.get_roster(origin));
        if unsent_count > 0 {
            if can_make_copies(simulator, running.len()) {
                return Err(FuzzFailure::NotSettled(format!("node={name} unsent_count={unsent_count}")));
            }
            continue;
        }
        for id in list_shown_messages(simulator, origin).filter(|id| usize::from(id.log.origin.0) == origin) {
            let get_disk = |node: usize| &simulator.get_disk(node).contents;
            let Some(message) = get_disk(origin).get_message(id) else { continue };
            let required_ids = [id, MessageId { sequence: 0, ..id }];
            let is_holder = |node| {
                running.contains(&node)
                    && required_ids
                        .iter()
                        .all(|&id| get_disk(node).has_message(id) || !get_disk(origin).has_message(id))
            };
            let holder_count = running.iter().filter(|&&node| node != origin && is_holder(node)).count();
            // Once the roster has changed a room, the scenario no longer says who is in it.
            let index = message.room.get_configured_index();
            let index = index.filter(|&index| roster.rooms.get(index).is_none_or(|seed| seed.version == 0));
            let members =
                index.and_then(|index| rooms.get(index)).into_iter().flat_map(|room| room.nodes.iter().copied());
            let mut recipients = members.chain(message.addressing.recipients.iter().map(|server| server.0.into()));
            let lacking = recipients.find(|&node| !roster.servers[node].is_retired && !is_holder(node));
            if holder_count == 0 {
                return Err(FuzzFailure::NotSettled(format!(
                    "node={name} has unsent_count=0 and the only copy of {id}"
                )));
            } else if let Some(node) = lacking.filter(|_| holder_count < 2) {
                return Err(FuzzFailure::NotSettled(format!(
                    "node={name} has unsent_count=0, but {id} has holder_count={holder_count}, and node={} is stopped or lacks it",
                    nodes[node].name
                )));
            }
        }
    }
    Ok(())
}

/// Returns whether nothing keeps a server from finding two holders: most servers run and are connected, and no budget limits copies.
fn can_make_copies(simulator: &Simulator, running_count: usize) -> bool {
    let scenario = simulator.get_scenario();
    let modems = scenario.nodes.iter().flat_map(|node| &node.modems);
    running_count >= 3
        && 2 * running_count > scenario.nodes.len()
        && are_live_nodes_connected(scenario)
        && scenario
            .links
            .iter()
            .map(|link| link.budget)
            .chain(modems.map(|modem| modem.budget))
            .all(|budget| budget.is_none())
}
