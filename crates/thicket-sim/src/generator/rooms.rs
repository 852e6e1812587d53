//! Generates rooms whose traffic fits the links of their members.

use std::collections::BTreeMap;

use rand::RngExt;
use rand::seq::SliceRandom;

use super::topology::District;
use super::{REFERENCE_NODE_COUNT, Random};
use crate::analysis::{Network, PLANNED_MESSAGE_BITS, find_thin_cuts};
use crate::scenario::{ActionKind, MICROSECONDS_PER_SECOND, Room, Scenario};

/// The share of each thin cut that its rooms may fill at the planned rate.
const PLANNED_UTILIZATION: f64 = 0.4;
const CUT_GROWTH_STEPS: usize = 3;
const SMALL_ROOM_PREFIX: &str = "crew";
/// A small room is created this long before its first message, so that its users have time to join.
const CREATION_LEAD_S: u64 = 300;

/// Rooms of one purpose, in a federation of [`REFERENCE_NODE_COUNT`] nodes.
struct RoomClass {
    prefix: &'static str,
    room_count: usize,
    /// The class's share of all messages. Its rooms divide it by Zipf's law.
    traffic_share: f64,
    /// The member count is log-uniform in this range.
    size_range: (f64, f64),
    /// The probability that all members come from one district.
    local_probability: f64,
}

const ROOM_CLASSES: [RoomClass; 4] = [
    RoomClass {
        prefix: "operations",
        room_count: 5,
        traffic_share: 0.35,
        size_range: (200.0, 200.0),
        local_probability: 0.0,
    },
    RoomClass {
        prefix: "logistics",
        room_count: 22,
        traffic_share: 0.25,
        size_range: (40.0, 130.0),
        local_probability: 0.0,
    },
    RoomClass {
        prefix: "district",
        room_count: 26,
        traffic_share: 0.22,
        size_range: (24.0, 24.0),
        local_probability: 1.0,
    },
    RoomClass {
        prefix: SMALL_ROOM_PREFIX,
        room_count: 1000,
        traffic_share: 0.18,
        size_range: (1.5, 8.0),
        local_probability: 0.6,
    },
];

/// Adds the rooms and returns their shares of the traffic. With a `planned_rate` of 0, any camp may join any room.
pub(super) fn add_rooms(
    scenario: &mut Scenario,
    districts: &[District],
    planned_rate: f64,
    rng: &mut Random,
) -> Vec<f64> {
    let node_count = scenario.nodes.len();
    let mut planner = CapacityPlanner::new(scenario);
    let mut shares = Vec::new();
    // A net is one cut for all its camps, so their local rooms get its capacity before the large rooms fill it.
    let mut classes = ROOM_CLASSES.each_ref();
    classes.sort_by_key(|class| !scenario.nets.is_empty() && class.local_probability == 0.0);
    for class in classes {
        let room_count = (class.room_count * node_count / REFERENCE_NODE_COUNT).max(5);
        let harmonic_sum: f64 = (1..=room_count).map(|rank| 1.0 / rank as f64).sum();
        for rank in 1..=room_count {
            let share = class.traffic_share / (rank as f64 * harmonic_sum);
            let (minimum_size, maximum_size) = class.size_range;
            let size = (minimum_size * (maximum_size / minimum_size).powf(rng.random())).round() as usize;
            let is_local = rng.random_bool(class.local_probability);
            let mut candidates =
                if is_local { districts[rank % districts.len()].nodes.clone() } else { (0..node_count).collect() };
            candidates.shuffle(rng);
            let nodes = planner.admit_members(candidates, size, share * planned_rate * PLANNED_MESSAGE_BITS);
            if !nodes.is_empty() {
                scenario.rooms.push(Room::new(format!("{}-{rank}", class.prefix), nodes));
                shares.push(share);
            }
        }
    }
    shares
}

/// Makes users create each small room that has messages, with one user of each node, and removes the other small rooms.
pub(super) fn defer_small_rooms(scenario: &mut Scenario) {
    let Scenario { rooms, workload, .. } = scenario;
    let is_small = |room: &Room| room.name.starts_with(SMALL_ROOM_PREFIX);
    workload.retain(|action| !matches!(action.kind, ActionKind::Typing { room } if is_small(&rooms[room])));
    let mut users = BTreeMap::new();
    for action in workload.iter_mut() {
        let ActionKind::Message { room: index, .. } = action.kind else { continue };
        let room = &mut rooms[index];
        if !is_small(room) {
            continue;
        }
        if room.created_at_s.is_none() {
            room.created_at_s = Some((action.at_us / MICROSECONDS_PER_SECOND).saturating_sub(CREATION_LEAD_S) as f64);
            room.nodes.sort_by_key(|&node| node != action.node);
        }
        action.user = users.entry((index, action.node)).or_insert_with(|| action.user.clone()).clone();
    }
    let is_kept = |room: &Room| !is_small(room) || room.created_at_s.is_some();
    let kept_indexes: Vec<_> = (0..rooms.len()).filter(|&index| is_kept(&rooms[index])).collect();
    rooms.retain(is_kept);
    for action in workload {
        if let ActionKind::Message { room, .. } | ActionKind::Typing { room } = &mut action.kind {
            *room = kept_indexes.binary_search(room).expect("a room with an action is kept");
        }
    }
}

/// Tracks the unreserved capacity of each thin cut.
struct CapacityPlanner {
    spare_bps_by_cut: Vec<f64>,
    cuts_by_node: Vec<Vec<usize>>,
}

impl CapacityPlanner {
    fn new(scenario: &Scenario) -> Self {
        let cuts = find_thin_cuts(&Network::new(scenario), CUT_GROWTH_STEPS);
        let mut cuts_by_node = vec![Vec::new(); scenario.nodes.len()];
        for (index, cut) in cuts.iter().enumerate() {
            cut.nodes.iter().for_each(|&node| cuts_by_node[node].push(index));
        }
        Self { spare_bps_by_cut: cuts.iter().map(|cut| PLANNED_UTILIZATION * cut.capacity_bps).collect(), cuts_by_node }
    }

    /// Returns the first `size` candidates with `room_bps` to spare, sorted, and reserves that rate once on each of
    /// their cuts. Returns nothing if fewer than two qualify.
    fn admit_members(&mut self, mut candidates: Vec<usize>, size: usize, room_bps: f64) -> Vec<usize> {
        candidates.retain(|&node| self.cuts_by_node[node].iter().all(|&cut| self.spare_bps_by_cut[cut] >= room_bps));
        candidates.truncate(if candidates.len() < 2 { 0 } else { size });
        let mut crossed_cuts: Vec<usize> =
            candidates.iter().flat_map(|&node| &self.cuts_by_node[node]).copied().collect();
        crossed_cuts.sort_unstable();
        crossed_cuts.dedup();
        crossed_cuts.into_iter().for_each(|cut| self.spare_bps_by_cut[cut] -= room_bps);
        candidates.sort_unstable();
        candidates
    }
}
