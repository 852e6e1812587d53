//! Finds how late the slowest members of each room are during a general overload.
//!
//! A few thin camps decide the delay of a room, and each is in only some rooms. Pricing those rooms higher drains their queues
//! and leaves the capacity of the other links to the other rooms.

use std::collections::BTreeMap;

use super::tuning::*;
use crate::message::{RoomId, ServerId};

#[derive(Default)]
pub struct TailDelays {
    by_room: BTreeMap<RoomId, f64>,
    /// The servers that were slow before the overload began, and still are. No price would help them.
    chronic_servers: Vec<ServerId>,
}

impl TailDelays {
    /// Forgets the delays of all rooms. `delayed_servers` lists each server that reports a delay, with that delay in seconds.
    pub fn start_update(&mut self, is_overloaded: bool, delayed_servers: &[(ServerId, f64)]) {
        let is_chronic = |&&(server, delay_s): &&(ServerId, f64)| match is_overloaded {
            true => delay_s >= ROOM_TAIL_DELAY_S && self.chronic_servers.contains(&server),
            false => delay_s >= CHRONIC_DELAY_S,
        };
        self.chronic_servers = delayed_servers.iter().filter(is_chronic).map(|&(server, _)| server).collect();
        self.by_room.clear();
    }

    pub fn update_room(&mut self, room: RoomId, member_count: usize, delayed_members: &[(ServerId, f64)]) {
        let affected = delayed_members.iter().filter(|(server, _)| !self.chronic_servers.contains(server));
        let mut delays_s = Vec::from_iter(affected.map(|&(_, delay_s)| delay_s));
        delays_s.sort_unstable_by(|left, right| right.total_cmp(left));
        let min_count = if member_count >= LARGE_ROOM_SIZE { 2 } else { 1 };
        let tail_count = ((ROOM_TAIL_SHARE * member_count as f64).ceil() as usize).max(min_count);
        self.by_room.insert(room, delays_s.iter().take(tail_count).sum::<f64>() / tail_count as f64);
    }

    /// Returns the mean delay of the slowest members of `room`, or 0 outside a general overload.
    pub fn get_delay_s(&self, room: RoomId) -> f64 {
        self.by_room.get(&room).copied().unwrap_or(0.0)
    }

    /// Returns the room with the median delay, of those that satisfy `predicate`.
    pub fn find_median_room(&self, predicate: impl Fn(RoomId) -> bool) -> Option<RoomId> {
        let mut rooms = Vec::from_iter(self.by_room.iter().filter(|&(&room, _)| predicate(room)));
        rooms.sort_by(|(_, left), (_, right)| left.total_cmp(right));
        rooms.get(rooms.len() / 2).map(|&(&room, _)| room)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn server_that_was_slow_before_overload_counts_only_after_recovery() {
        let (mut tail, room) = (TailDelays::default(), RoomId::from_configured_index(0));
        let mut update_delay_s = |is_overloaded, first_delay_s| {
            let delayed = [(ServerId(1), first_delay_s), (ServerId(2), 100.0), (ServerId(3), 60.0)];
            tail.start_update(is_overloaded, &delayed);
            tail.update_room(room, 20, &delayed);
            tail.get_delay_s(room)
        };
        update_delay_s(false, 600.0);
        assert_eq!([600.0, 14.0, 600.0].map(|delay_s| update_delay_s(true, delay_s)), [80.0, 80.0, 350.0]);
    }
}
