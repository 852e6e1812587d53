//! Judges the result of `roster`'s changes.

use std::collections::BTreeSet;
use std::sync::Arc;

use thicket_core::directory::{RoomSeed, Roster};
use thicket_core::{MessageId, RoomId, ServerId, TimelineEntry};

use super::convergence::{are_live_nodes_connected, list_dead_nodes};
use crate::simulator::Simulator;

pub(super) struct RosterChecker {
    room: RoomId,
    /// The room in each roster that has it, oldest first.
    seeds: Vec<Arc<RoomSeed>>,
    /// Each acknowledged text, with the index in `seeds` of its origin's roster.
    texts: Vec<(MessageId, usize)>,
}

fn is_shown(simulator: &Simulator, node: usize, id: MessageId) -> bool {
    let mut entries = simulator.get_disk(node).contents.get_timeline().iter();
    entries.any(|entry| matches!(entry, TimelineEntry::Message(other, _) if *other == id))
}

impl RosterChecker {
    pub fn new(room: RoomId, rosters: &[Arc<Roster>]) -> Self {
        let seeds = rosters.iter().flat_map(|roster| &roster.rooms).filter(|seed| seed.id == room);
        Self { room, seeds: seeds.cloned().collect(), texts: Vec::new() }
    }

    pub fn record_text(&mut self, id: MessageId, sent_seed: &Arc<RoomSeed>) {
        let index = self.seeds.iter().position(|seed| Arc::ptr_eq(seed, sent_seed));
        self.texts.push((id, index.expect("the origin has one of the rosters")));
    }

    /// Checks that no server waits for a retired one, and that each server of the room shows every text of which a copy exists.
    /// Neither is possible in a federation that is divided for good.
    pub fn check_convergence(&self, simulator: &Simulator) -> Result<(), String> {
        let scenario = simulator.get_scenario();
        if !are_live_nodes_connected(scenario) {
            return Ok(());
        }
        let is_live = |&node: &usize| !list_dead_nodes(scenario).any(|(_, dead_node)| dead_node == node);
        let live_nodes = Vec::from_iter((0..scenario.nodes.len()).filter(is_live));
        for &node in &live_nodes {
            let status = simulator.get_status(node).ok_or(format!("node={node} is stopped"))?;
            if status.missing_count > 0 || status.is_catching_up || !status.unreachable_servers.is_empty() {
                return Err(format!(
                    "node={node} missing_count={} is_catching_up={} unreachable_servers={:?}",
                    status.missing_count, status.is_catching_up, status.unreachable_servers
                ));
            }
        }
        let servers = self.seeds.last().into_iter().flat_map(|seed| &seed.servers);
        for (server, node) in servers.map(|&server| (server, usize::from(server.0))) {
            let room = simulator.get_node(node).and_then(|core| core.get_room_table()?.get_room(self.room));
            let has_earlier_messages = room.is_some_and(|room| room.has_earlier_messages());
            for (id, index) in &self.texts {
                let receivers = &self.seeds[*index].servers;
                let has_copy = live_nodes.iter().any(|&holder| simulator.get_disk(holder).contents.has_message(*id));
                if has_copy && !is_shown(simulator, node, *id) && (receivers.contains(&server) || !has_earlier_messages)
                {
                    return Err(format!("node={node} lacks {id}, which was sent to {receivers:?}"));
                }
            }
        }
        Ok(())
    }

    /// Checks that each text is shown at most once, and only by servers that the room had then or later.
    pub fn check_timelines(&self, simulator: &Simulator) -> Result<(), String> {
        for node in 0..simulator.get_scenario().nodes.len() {
            let mut shown_ids = BTreeSet::new();
            for entry in simulator.get_disk(node).contents.get_timeline() {
                let TimelineEntry::Message(id, _) = *entry else { continue };
                let Some(&(_, index)) = self.texts.iter().find(|&&(text_id, _)| text_id == id) else { continue };
                let is_member = self.seeds[index..].iter().any(|seed| seed.servers.contains(&ServerId(node as u16)));
                if !shown_ids.insert(id) || !is_member {
                    return Err(format!("node={node} is_member={is_member} shows {id} too often"));
                }
            }
        }
        Ok(())
    }
}
