//! The traffic that a set of nodes must receive.

use fixedbitset::FixedBitSet;

use crate::scenario::{Priority, Scenario};

/// The size assumed for a coded message with its header and its share of a frame, where the text is unknown.
pub(crate) const PLANNED_MESSAGE_BITS: f64 = 200.0;

/// Each room has two audiences: the nodes at which its normal messages are due, and those for its urgent messages.
pub(crate) fn get_audience_index(room: usize, priority: Priority) -> usize {
    2 * room + usize::from(priority == Priority::Urgent)
}

/// Returns the nodes of each audience, by [`get_audience_index`].
pub(crate) fn list_audiences(scenario: &Scenario) -> Vec<FixedBitSet> {
    let priorities = [Priority::Normal, Priority::Urgent];
    scenario.rooms.iter().flat_map(|room| priorities.map(|priority| room.list_receivers(priority).collect())).collect()
}

pub(crate) struct Demand {
    audiences_by_node: Vec<FixedBitSet>,
    bps_by_audience: Vec<f64>,
    bps_by_origin: Vec<f64>,
}

impl Demand {
    pub(crate) fn new(scenario: &Scenario) -> Self {
        let (node_count, audiences) = (scenario.nodes.len(), list_audiences(scenario));
        let mut audiences_by_node = vec![FixedBitSet::with_capacity(audiences.len()); node_count];
        for (index, audience) in audiences.iter().enumerate() {
            audience.ones().for_each(|node| audiences_by_node[node].insert(index));
        }
        Self { audiences_by_node, bps_by_audience: vec![0.0; audiences.len()], bps_by_origin: vec![0.0; node_count] }
    }

    pub(crate) fn add_traffic(&mut self, origin: usize, room: usize, priority: Priority, bps: f64) {
        self.bps_by_audience[get_audience_index(room, priority)] += bps;
        self.bps_by_origin[origin] += bps;
    }

    fn merge_audiences(&self, nodes: &[usize]) -> FixedBitSet {
        let mut audiences = FixedBitSet::new();
        nodes.iter().for_each(|&node| audiences.union_with(&self.audiences_by_node[node]));
        audiences
    }

    /// Returns the rate of the messages in the rooms of `nodes` that originate elsewhere, each counted once.
    pub(crate) fn compute_inbound_bps(&self, nodes: &[usize]) -> f64 {
        let room_bps: f64 = self.merge_audiences(nodes).ones().map(|audience| self.bps_by_audience[audience]).sum();
        (room_bps - nodes.iter().map(|&node| self.bps_by_origin[node]).sum::<f64>()).max(0.0)
    }

    /// Returns the fewest rooms, the busiest first, without whose normal messages `nodes` receive at most `limit_bps`.
    /// Returns `None` if the urgent messages alone exceed that. The messages of `nodes` themselves count as received.
    pub(crate) fn choose_urgent_only_rooms(&self, nodes: &[usize], limit_bps: f64) -> Option<Vec<usize>> {
        let audiences = self.merge_audiences(nodes);
        let get_normal_bps = |room: usize| self.bps_by_audience[get_audience_index(room, Priority::Normal)];
        let is_followed = |&room: &usize| audiences.contains(get_audience_index(room, Priority::Normal));
        let mut rooms = Vec::from_iter((0..self.bps_by_audience.len() / 2).filter(is_followed));
        rooms.sort_by(|&x, &y| get_normal_bps(y).total_cmp(&get_normal_bps(x)));
        let mut bps: f64 = audiences.ones().map(|audience| self.bps_by_audience[audience]).sum();
        let last_index = rooms.iter().position(|&room| {
            bps -= get_normal_bps(room);
            bps <= limit_bps
        })?;
        rooms.truncate(last_index + 1);
        Some(rooms)
    }
}
