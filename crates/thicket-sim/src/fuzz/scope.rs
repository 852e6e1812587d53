//! Checks that no server is outside the scope of a log that it needs. A delivery shows that only for messages that were sent, and for
//! servers that run.

use thicket_core::{Audience, LogId, Priority, RoomId, ServerId, TimelineEntry};

use super::FuzzFailure;
use crate::scenario;
use crate::simulator::Simulator;

fn contains_node(simulator: &Simulator, audience: Audience, log: LogId, node: usize) -> bool {
    audience.contains_server(simulator.get_federation(node), log.origin, ServerId(node as u16))
}

/// Checks that each receiver of a message counts itself in the audience of the message's log.
pub(super) fn check_audiences(simulator: &Simulator) -> Result<(), FuzzFailure> {
    let scenario = simulator.get_scenario();
    let rooms = Vec::from_iter(scenario.list_configured_rooms());
    for origin in 0..scenario.nodes.len() {
        let disk = &simulator.get_disk(origin).contents;
        for entry in disk.get_timeline() {
            let &TimelineEntry::Message(id, _) = entry else { continue };
            let placement = simulator.get_node(origin).and_then(|node| node.find_placement(id.log));
            let Some((message, placement)) = disk.get_message(id).zip(placement) else { continue };
            let mut receivers =
                Vec::from_iter(message.addressing.recipients.iter().map(|server| usize::from(server.0)));
            if let Some(room) = message.room.get_configured_index().and_then(|index| rooms.get(index)) {
                let is_urgent = message.priority == Priority::Urgent;
                receivers.extend(room.list_receivers(if is_urgent {
                    scenario::Priority::Urgent
                } else {
                    scenario::Priority::Normal
                }));
            } else if message.room == RoomId::FEDERATION {
                receivers.extend(0..scenario.nodes.len());
            }
            let is_outside = |&node: &usize| {
                node < scenario.nodes.len() && !contains_node(simulator, placement.audience, id.log, node)
            };
            if let Some(node) = receivers.into_iter().find(is_outside) {
                let name = &scenario.nodes[node].name;
                return Err(FuzzFailure::OutOfScope(format!(
                    "{id:?} is due at node={name}, which is not in its audience"
                )));
            }
        }
    }
    Ok(())
}

/// Checks that each server knows every announced log whose audience contains it. All servers must be connected. A net names
/// a log only with its first message for a station, so there the deliveries are the only check.
pub(super) fn check_announced_logs(simulator: &Simulator) -> Result<(), FuzzFailure> {
    let nodes = &simulator.get_scenario().nodes;
    for origin in (0..nodes.len())
        .filter_map(|origin| simulator.get_node(origin))
        .filter(|_| simulator.get_scenario().nets.is_empty())
    {
        for log in origin.list_announced_logs() {
            let audience = origin.find_placement(log).unwrap_or_default().audience;
            let lacks_log = |&node: &usize| {
                contains_node(simulator, audience, log, node)
                    && simulator.get_node(node).is_some_and(|node| node.find_placement(log).is_none())
            };
            if let Some(node) = (0..nodes.len()).find(lacks_log) {
                let name = &nodes[node].name;
                return Err(FuzzFailure::OutOfScope(format!(
                    "node={name} is in the audience of {log:?}, and does not know it"
                )));
            }
        }
    }
    Ok(())
}
