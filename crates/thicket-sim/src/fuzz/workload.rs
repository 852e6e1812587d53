//! Draws the rooms and the client actions of a fuzz scenario.

use rand::RngExt;
use rand::seq::SliceRandom;

use super::random::{FuzzRng, choose_value, draw_log_uniform};
use crate::scenario::{
    Action, ActionKind, FaultKind, MAX_BODY_BYTES, NodeSelector, PresenceStatus, Priority, Room, Scenario,
    convert_seconds_to_us,
};

/// Has characters of every UTF-8 length.
const BODY_FILLER: &str = " convoy 7 délai 14:35 потрібна вода 水 🚑";
/// Limits the total length of the long bodies, so that a 100 bps link carries a workload within hours.
const MAX_LONG_BODY_COUNT: usize = 3;

pub(super) fn draw_rooms(rng: &mut FuzzRng, node_count: usize) -> Vec<Room> {
    let room_count = draw_log_uniform(rng, 1.0, 16.0) as usize;
    let draw_room = |index| {
        let mut nodes: Vec<_> = (0..node_count).collect();
        nodes.shuffle(rng);
        let any_size = rng.random_range(1..=node_count);
        let member_count = choose_value(rng, &[2, 3, any_size, any_size, node_count]).min(node_count);
        // This draws nothing, so the rest of a seed's scenario does not depend on it.
        let urgent_only_nodes = nodes.drain(member_count..).take((any_size + index) % 3).collect();
        Room { urgent_only_nodes, ..Room::new(format!("r{index}"), nodes) }
    };
    (0..room_count).map(draw_room).collect()
}

/// Returns actions during `period_s`, and just before and after each fault of `scenario`, sorted by time.
pub(super) fn draw_workload(rng: &mut FuzzRng, scenario: &Scenario, period_s: f64) -> Vec<Action> {
    let rooms = scenario.rooms.iter().enumerate();
    let mut memberships: Vec<_> =
        rooms.flat_map(|(index, room)| room.nodes.iter().map(move |&node| (node, index))).collect();
    // (time in seconds, (node, room))
    let mut sends = Vec::new();
    let boundary_probability = choose_value(rng, &[0.0, 0.3, 0.8]);
    for fault in &scenario.faults {
        let is_affected = |&(node, _): &(usize, usize)| match fault.kind {
            FaultKind::Node { node: NodeSelector::Index(target), .. } => node == target,
            _ => true,
        };
        let affected_memberships: Vec<_> = memberships.iter().copied().filter(is_affected).collect();
        for (boundary_s, direction) in [(fault.at_s, -1.0), (fault.at_s, -1.0), (fault.get_end_s(), 1.0)] {
            if boundary_s.is_finite() && !affected_memberships.is_empty() && rng.random_bool(boundary_probability) {
                let time_s = boundary_s + direction * draw_log_uniform(rng, 10.0, 60_000.0) / 1000.0;
                sends.push((time_s, choose_value(rng, &affected_memberships)));
            }
        }
    }
    // A few origins with many messages each exercise the order across rooms.
    if rng.random() {
        let origins = [(); 3].map(|()| choose_value(rng, &memberships).0);
        memberships.retain(|(node, _)| origins.contains(node));
    }
    for _ in 0..draw_log_uniform(rng, 3.0, 200.0) as usize {
        sends.push((rng.random_range(0.0..period_s), choose_value(rng, &memberships)));
    }
    if rng.random_bool(0.15) {
        let burst_s = rng.random_range(0.0..period_s);
        for _ in 0..draw_log_uniform(rng, 10.0, 500.0) as usize {
            sends.push((burst_s + rng.random_range(0.0..5.0), choose_value(rng, &memberships)));
        }
    }
    sends.sort_by(|x, y| x.0.total_cmp(&y.0));
    draw_actions(rng, &sends)
}

pub(super) fn draw_actions(rng: &mut FuzzRng, sends: &[(f64, (usize, usize))]) -> Vec<Action> {
    let hint_probability = choose_value(rng, &[0.0, 0.0, 0.3]);
    let urgent_probability = choose_value(rng, &[0.0, 0.15, 0.5]);
    let user_count = choose_value(rng, &[1, 3, 100]);
    let long_body_count = if rng.random_bool(0.3) { rng.random_range(1..=MAX_LONG_BODY_COUNT) } else { 0 };
    let long_body_lines: Vec<_> = (0..long_body_count).map(|_| rng.random_range(0..sends.len())).collect();
    let draw_action = |(line, &(time_s, (node, room))): (usize, &(f64, (usize, usize)))| {
        let kind = if rng.random_bool(hint_probability) {
            let status =
                choose_value(rng, &[PresenceStatus::Online, PresenceStatus::Unavailable, PresenceStatus::Offline]);
            if rng.random() { ActionKind::Typing { room } } else { ActionKind::Presence { status } }
        } else {
            let byte_count = match long_body_lines.contains(&line) {
                true => MAX_BODY_BYTES.min(draw_log_uniform(rng, 200.0, 16_000.0) as usize),
                false => draw_log_uniform(rng, 4.0, 124.0) as usize - 4,
            };
            let priority = if rng.random_bool(urgent_probability) { Priority::Urgent } else { Priority::Normal };
            ActionKind::Message { room, priority, body: build_body(line, byte_count) }
        };
        let user_index = rng.random_range(0..user_count);
        let user = format!("{user_index:u>width$}", width = 1 + user_index % thicket_core::MAX_USER_NAME_BYTES);
        Action { at_us: convert_seconds_to_us(time_s).next_multiple_of(1000), node, user, kind }
    };
    sends.iter().enumerate().map(draw_action).collect()
}

/// Returns at most `byte_count` bytes that start with `line`, so that bodies differ.
pub(super) fn build_body(line: usize, byte_count: usize) -> String {
    let mut body = line.to_string() + &BODY_FILLER.repeat(byte_count.div_ceil(BODY_FILLER.len()));
    body.truncate(body.floor_char_boundary(byte_count));
    body
}
