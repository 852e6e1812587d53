//! The traffic that a set of nodes must receive.

use fixedbitset::FixedBitSet;

use crate::scenario::Scenario;

/// The size assumed for a coded message with its header and its share of a frame, where the text is unknown.
pub(crate) const PLANNED_MESSAGE_BITS: f64 = 200.0;

pub(crate) struct Demand {
    rooms_by_node: Vec<FixedBitSet>,
    bps_by_room: Vec<f64>,
    bps_by_origin: Vec<f64>,
}

impl Demand {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let (node_count, room_count) = (scenario.nodes.len(), scenario.rooms.len());
        let mut rooms_by_node = vec![FixedBitSet::with_capacity(room_count); node_count];
        for (room_index, room) in scenario.rooms.iter().enumerate() {
            room.nodes.iter().for_each(|&node| rooms_by_node[node].insert(room_index));
        }
        Self { rooms_by_node, bps_by_room: vec![0.0; room_count], bps_by_origin: vec![0.0; node_count] }
    }

    pub(crate) fn add_traffic(&mut self, origin: usize, room: usize, bps: f64) {
        self.bps_by_room[room] += bps;
        self.bps_by_origin[origin] += bps;
    }

    /// Returns the rate of the messages in the rooms of `nodes` that originate elsewhere, each counted once.
    pub(crate) fn compute_inbound_bps(&self, nodes: &[usize]) -> f64 {
        let mut rooms = FixedBitSet::new();
        nodes.iter().for_each(|&node| rooms.union_with(&self.rooms_by_node[node]));
        let room_bps: f64 = rooms.ones().map(|room| self.bps_by_room[room]).sum();
        (room_bps - nodes.iter().map(|&node| self.bps_by_origin[node]).sum::<f64>()).max(0.0)
    }
}
