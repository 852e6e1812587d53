//! A scenario: topology, rooms, faults and workload. `docs/development/scenarios.md` defines the file formats.
//!
//! Files refer to nodes, links and rooms by name. In memory, a reference is an index into [`Scenario::nodes`],
//! [`Scenario::links`] or [`Scenario::rooms`].

mod fault;
mod file;
mod modes;
mod names;
mod net;
mod topology;
mod validation;
mod workload;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::PathBuf;

pub use fault::{Fault, FaultKind, LinkDegradation, NodeFault, NodeSelector};
pub use modes::{FrameFormat, Mode};
pub use names::{NameIndex, ScenarioNames};
pub use net::{Media, Medium, Net, NetMembers, PERSISTENCE_RANGE, SLOT_RANGE_MS};
pub use topology::{Budget, Dial, Fade, HalfDuplex, Link, Modem, Node, Position, Room, RoomUser};
pub use validation::ValidationError;
pub use workload::{Action, ActionKind, MAX_BODY_BYTES, PresenceStatus, Priority};

pub const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// Rounds to the nearest microsecond, saturating at 0 and `u64::MAX`.
pub fn convert_seconds_to_us(seconds: f64) -> u64 {
    (seconds * MICROSECONDS_PER_SECOND as f64).round() as u64
}

pub fn convert_us_to_seconds(microseconds: u64) -> f64 {
    microseconds as f64 / MICROSECONDS_PER_SECOND as f64
}

/// Read one with [`Scenario::load`], or construct one and call [`Scenario::validate`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scenario {
    pub name: String,
    /// Actions later than this are skipped.
    pub duration_s: f64,
    /// The run ends at most this long after `duration_s`.
    pub drain_s: f64,
    /// The federation's settings. `None` selects the default, and a command's option overrides both.
    pub tree_count: Option<usize>,
    pub redundancy: Option<usize>,
    pub nodes: Vec<Node>,
    pub links: Vec<Link>,
    pub nets: Vec<Net>,
    pub rooms: Vec<Room>,
    pub faults: Vec<Fault>,
    /// Sorted by time, including actions later than `duration_s`. Drivers use [`Scenario::get_actions`].
    pub workload: Vec<Action>,
}

impl Scenario {
    /// Returns the actions up to `duration_s`. An action's index is its `line` in the history.
    pub fn get_actions(&self) -> &[Action] {
        let duration_us = self.get_duration_us();
        &self.workload[..self.workload.partition_point(|action| action.at_us <= duration_us)]
    }

    /// Lists the rooms that are in the nodes' configurations.
    pub fn list_configured_rooms(&self) -> impl Iterator<Item = &Room> {
        self.rooms.iter().filter(|room| room.created_at_s.is_none())
    }

    /// Returns the users of each run-time room, its creator first: those who send there, and one for each node that has none.
    pub fn list_room_users(&self) -> Vec<Vec<RoomUser<'_>>> {
        let mut users_by_room = vec![Vec::new(); self.rooms.len()];
        for action in self.get_actions() {
            let user = RoomUser { node: action.node, name: &action.user };
            if let ActionKind::Message { room, .. } = action.kind
                && self.rooms[room].created_at_s.is_some()
                && !users_by_room[room].contains(&user)
            {
                users_by_room[room].push(user);
            }
        }
        for (room, users) in self.rooms.iter().zip(&mut users_by_room).filter(|(room, _)| room.created_at_s.is_some()) {
            for &node in &room.nodes {
                if users.iter().all(|user| user.node != node) {
                    users.push(RoomUser { node, name: "staff" });
                }
            }
            users.sort_by_key(|user| user.node != room.nodes[0]);
        }
        users_by_room
    }

    pub fn get_duration_us(&self) -> u64 {
        convert_seconds_to_us(self.duration_s)
    }

    /// Returns the latest end of a run, `duration_s + drain_s`.
    pub fn get_deadline_us(&self) -> u64 {
        convert_seconds_to_us(self.duration_s + self.drain_s)
    }

    /// Returns the interval from the first message to the last, extended to a minute if `duration_s` allows it.
    /// Without messages, returns the second half of `duration_s`, in which the federation has settled.
    pub fn get_traffic_period_us(&self) -> Range<u64> {
        let mut messages = self.get_actions().iter().filter(|action| matches!(action.kind, ActionKind::Message { .. }));
        let duration_us = self.get_duration_us();
        let Some(first) = messages.next() else { return duration_us / 2..duration_us };
        let min_end_us = duration_us.min(first.at_us + 60 * MICROSECONDS_PER_SECOND);
        first.at_us..messages.next_back().unwrap_or(first).at_us.max(min_end_us)
    }

    /// Returns link `index` with the values of each `degrade_link` fault that `is_selected`.
    pub fn get_degraded_link(&self, index: usize, is_selected: impl Fn(&Fault) -> bool) -> Link {
        let mut link = self.links[index].clone();
        for fault in &self.faults {
            if let FaultKind::DegradeLink { link: target, degradation } = fault.kind
                && target == index
                && is_selected(fault)
            {
                link.bps = degradation.bps.unwrap_or(link.bps);
                link.latency_ms = degradation.latency_ms.unwrap_or(link.latency_ms);
                link.loss = degradation.loss.unwrap_or(link.loss);
            }
        }
        link
    }

    /// Returns each model file of the nodes once, in ascending order.
    pub fn list_text_models(&self) -> Vec<PathBuf> {
        Vec::from_iter(BTreeSet::from_iter(self.nodes.iter().filter_map(|node| node.text_model.clone())))
    }

    /// Divides the time of every action by `rate_scale`. Fault times and `duration_s` are not scaled.
    pub fn scale_rate(&mut self, rate_scale: f64) -> Result<(), ValidationError> {
        if !(rate_scale.is_finite() && rate_scale > 0.0) {
            return Err(ValidationError(format!("rate_scale is {rate_scale}, expected a finite number above 0")));
        }
        for action in &mut self.workload {
            action.at_us = (action.at_us as f64 / rate_scale).ceil() as u64;
        }
        for created_at_s in self.rooms.iter_mut().filter_map(|room| room.created_at_s.as_mut()) {
            *created_at_s /= rate_scale;
        }
        Ok(())
    }

    /// Returns, for each node, the indexes of its point-to-point links in ascending order.
    pub fn list_links_by_node(&self) -> Vec<Vec<usize>> {
        let mut links_by_node = vec![Vec::new(); self.nodes.len()];
        for (index, link) in self.links.iter().enumerate().filter(|(_, link)| link.net.is_none()) {
            links_by_node[link.a].push(index);
            links_by_node[link.b].push(index);
        }
        links_by_node
    }
}
