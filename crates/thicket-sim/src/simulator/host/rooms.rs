//! The users who create and join a scenario's run-time rooms, and the sends that wait for them.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use rustc_hash::{FxHashMap, FxHashSet};
use thicket_core::directory::{Access, AccountId, Change, Description, Membership, UserId};
use thicket_core::{Instant, Node, RoomId, SendError, ServerId};

use super::{Disk, Environment, Host};
use crate::history::HistoryEvent;
use crate::scenario::{ActionKind, MICROSECONDS_PER_SECOND, RoomUser, Scenario, convert_seconds_to_us};
use crate::simulator::observer::Observation;

/// A refused or interrupted creation or join is repeated after this time.
const RETRY_INTERVAL_US: u64 = 5 * MICROSECONDS_PER_SECOND;

pub struct ScenarioRooms<'a> {
    /// By index in the scenario. Unset until the room is created.
    ids: Vec<OnceLock<RoomId>>,
    users_by_room: Vec<Vec<RoomUser<'a>>>,
}

impl<'a> ScenarioRooms<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let mut configured_ids = (0..).map(RoomId::from_configured_index);
        let ids = scenario.rooms.iter().map(|room| room.created_at_s.map_or_else(|| configured_ids.next(), |_| None));
        Self {
            ids: ids.map(|id| id.map_or_else(OnceLock::new, OnceLock::from)).collect(),
            users_by_room: scenario.list_room_users(),
        }
    }

    /// Returns `None` until the room is created. Another thread may be creating it, so a host must treat `None` like the
    /// ID of a room that its node does not know.
    pub fn get_id(&self, room: usize) -> Option<RoomId> {
        self.ids[room].get().copied()
    }

    /// Returns the scenario's index of each room that exists.
    pub fn list_indexes(&self) -> FxHashMap<RoomId, usize> {
        (0..self.ids.len()).filter_map(|index| Some((self.get_id(index)?, index))).collect()
    }
}

#[derive(Default)]
pub struct HostRooms {
    /// The run-time rooms of the node.
    indexes: Vec<usize>,
    /// The times at which the users have something to do.
    reviews_us: BTreeSet<u64>,
    /// The rooms that have had a join.
    joined: FxHashSet<usize>,
    /// The workload lines that wait for a join, oldest first.
    pub delayed_lines: Vec<usize>,
}

impl HostRooms {
    /// Returns the value for each node.
    pub fn build_all(scenario: &Scenario) -> Vec<Self> {
        let mut by_node = Vec::from_iter(scenario.nodes.iter().map(|_| Self::default()));
        for (index, room) in scenario.rooms.iter().enumerate() {
            let Some(created_at_s) = room.created_at_s else { continue };
            room.nodes.iter().for_each(|&node| by_node[node].indexes.push(index));
            by_node[room.nodes[0]].reviews_us.insert(convert_seconds_to_us(created_at_s));
        }
        by_node
    }

    pub(super) fn poll_timeout(&self) -> Option<u64> {
        self.reviews_us.first().copied()
    }

    /// Makes the users look for invitations at `time_us`.
    pub(super) fn schedule_review(&mut self, time_us: u64) {
        if !self.indexes.is_empty() {
            self.reviews_us.insert(time_us);
        }
    }
}

impl Host {
    /// Creates the due rooms, accepts the invitations, and makes the sends that waited for either.
    pub(super) fn review_rooms(&mut self, environment: &Environment) {
        self.rooms.reviews_us.pop_first();
        let mut is_finished = true;
        for room in self.rooms.indexes.clone() {
            is_finished &= self.create_due_room(environment, room) && self.accept_invitations(environment, room);
        }
        for line in std::mem::take(&mut self.rooms.delayed_lines) {
            if self.condition.is_paused || !self.has_joined(environment, line) {
                self.rooms.delayed_lines.push(line);
            } else {
                self.perform_action(environment, line);
            }
        }
        let table = self.node.as_ref().and_then(Node::get_room_table);
        let is_blocked = self.condition.is_paused || table.is_none_or(|table| table.are_private_rooms_closed());
        let retry_us = self.now_us + RETRY_INTERVAL_US;
        if (!is_finished || is_blocked) && self.rooms.poll_timeout().is_none_or(|time_us| time_us > retry_us) {
            self.rooms.schedule_review(retry_us);
        }
    }

    /// Returns `None` unless `operation` succeeded and was committed.
    fn commit_room_change<T>(
        &mut self,
        environment: &Environment,
        operation: impl FnOnce(&mut Node<Disk>, Instant) -> Result<T, SendError>,
    ) -> Option<T> {
        self.call_node(environment, |core, now| operation(core, now).ok().filter(|_| core.commit(now).is_ok()))?
    }

    /// Returns `false` if the creation has to be tried again.
    fn create_due_room(&mut self, environment: &Environment, index: usize) -> bool {
        let room = &environment.scenario.rooms[index];
        let is_due = room.created_at_s.is_some_and(|time_s| convert_seconds_to_us(time_s) <= self.now_us);
        if !is_due || room.nodes[0] != self.index || environment.rooms.get_id(index).is_some() {
            return true;
        }
        let convert_user = |user: &RoomUser| UserId { server: ServerId(user.node as u16), name: user.name.into() };
        let users: Vec<_> = environment.rooms.users_by_room[index].iter().map(convert_user).collect();
        let description = Description { name: room.name.clone(), access: Access::InviteOnly, is_urgent: false };
        let author = users[0].name.clone();
        let create_room = |core: &mut Node<Disk>, now| core.create_room(now, &author, description, users);
        let Some(id) = self.commit_room_change(environment, create_room) else { return false };
        environment.rooms.ids[index].get_or_init(|| id);
        self.add_observation(Observation::RoomCreation { id, index });
        true
    }

    /// Returns `false` if a join has to be tried again.
    fn accept_invitations(&mut self, environment: &Environment, room: usize) -> bool {
        let Some(id) = environment.rooms.get_id(room) else { return true };
        let (node, mut is_finished) = (self.index, true);
        for user in environment.rooms.users_by_room[room].iter().filter(|user| user.node == node) {
            if self.find_membership(id, user.name) == Some(Membership::Invited) {
                let join_room = |core: &mut Node<Disk>, now| core.change_room(now, id, &user.name.into(), Change::Join);
                is_finished &= self.commit_room_change(environment, join_room).is_some();
            }
            if self.find_membership(id, user.name) == Some(Membership::Joined) {
                self.rooms.joined.insert(room);
            }
        }
        is_finished
    }

    fn find_membership(&self, room: RoomId, name: &str) -> Option<Membership> {
        let table = self.node.as_ref()?.get_room_table()?;
        table.get_local_membership(table.get_room(room)?, &Arc::from(name), AccountId::SHARED)
    }

    /// Returns `None` for a run-time room of which the node has not learned.
    pub(super) fn find_known_room(&self, environment: &Environment, room: usize) -> Option<RoomId> {
        let id = environment.rooms.get_id(room)?;
        let is_known = environment.scenario.rooms[room].created_at_s.is_none()
            || self.node.as_ref()?.get_room_table()?.get_room(id).is_some();
        is_known.then_some(id)
    }

    /// Returns whether the user of workload line `line` can send it.
    fn has_joined(&self, environment: &Environment, line: usize) -> bool {
        let action = &environment.scenario.workload[line];
        let ActionKind::Message { room, .. } = action.kind else { return true };
        environment.scenario.rooms[room].created_at_s.is_none()
            || environment.rooms.get_id(room).and_then(|id| self.find_membership(id, &action.user))
                == Some(Membership::Joined)
    }

    /// Delays workload line `line`, and returns `true`, if its user has yet to join its room.
    pub(super) fn delay_until_join(&mut self, environment: &Environment, line: usize) -> bool {
        let ActionKind::Message { room, .. } = environment.scenario.workload[line].kind else { return false };
        let is_running = self.node.as_ref().and_then(Node::get_room_table).is_some();
        // At a node that has joined and is down, the send fails like any other.
        let is_delayed = !self.has_joined(environment, line) && (is_running || !self.rooms.joined.contains(&room));
        if is_delayed {
            self.rooms.delayed_lines.push(line);
            self.rooms.schedule_review(self.now_us);
        }
        is_delayed
    }

    /// Answers the sends whose room or invitation a fault has destroyed.
    pub fn fail_delayed_sends(&mut self) {
        for line in std::mem::take(&mut self.rooms.delayed_lines) {
            self.add_observation(Observation::History(HistoryEvent::Error { node: self.index, line }));
        }
    }
}
