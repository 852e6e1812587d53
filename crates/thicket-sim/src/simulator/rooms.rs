//! The users who create and join a scenario's run-time rooms, and the sends that wait for them.

use std::collections::BTreeSet;
use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use thicket_core::directory::{Access, AccountId, Change, Description, Membership, UserId};
use thicket_core::{Instant, Node, RoomId, SendError, ServerId};

use super::observations::Observation;
use super::{Disk, SimulationError, Simulator};
use crate::history::HistoryEvent;
use crate::scenario::{ActionKind, MICROSECONDS_PER_SECOND, RoomUser, Scenario, convert_seconds_to_us};

/// A refused or interrupted creation or join is repeated after this time.
const RETRY_INTERVAL_US: u64 = 5 * MICROSECONDS_PER_SECOND;

pub(super) struct RoomDriver<'a> {
    /// By index in the scenario. `None` until the room is created.
    ids: Vec<Option<RoomId>>,
    indexes: FxHashMap<RoomId, usize>,
    users_by_room: Vec<Vec<RoomUser<'a>>>,
    /// The run-time rooms of each node.
    rooms_by_node: Vec<Vec<usize>>,
    /// When each node next has something to do.
    reviews: BTreeSet<(u64, usize)>,
    /// The (node, room) pairs that have had a join.
    joined: FxHashSet<(usize, usize)>,
    /// The workload lines that wait for a join at each node, oldest first.
    delayed_lines: Vec<Vec<usize>>,
}

impl<'a> RoomDriver<'a> {
    pub fn new(scenario: &'a Scenario) -> Self {
        let mut configured_ids = (0..).map(RoomId::from_configured_index);
        let ids: Vec<_> = scenario
            .rooms
            .iter()
            .map(|room| room.created_at_s.map_or_else(|| configured_ids.next(), |_| None))
            .collect();
        let (mut rooms_by_node, mut reviews) = (vec![Vec::new(); scenario.nodes.len()], BTreeSet::new());
        for (index, room) in scenario.rooms.iter().enumerate() {
            let Some(created_at_s) = room.created_at_s else { continue };
            room.nodes.iter().for_each(|&node| rooms_by_node[node].push(index));
            reviews.insert((convert_seconds_to_us(created_at_s), room.nodes[0]));
        }
        Self {
            indexes: ids.iter().enumerate().filter_map(|(index, id)| Some(((*id)?, index))).collect(),
            ids,
            users_by_room: scenario.list_room_users(),
            rooms_by_node,
            reviews,
            joined: FxHashSet::default(),
            delayed_lines: vec![Vec::new(); scenario.nodes.len()],
        }
    }

    /// Returns `None` until the room is created.
    pub fn get_id(&self, room: usize) -> Option<RoomId> {
        self.ids[room]
    }

    /// Returns `None` for a room that is not the scenario's.
    pub fn find_index(&self, room: RoomId) -> Option<usize> {
        self.indexes.get(&room).copied()
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.reviews.first().map(|&(time_us, _)| time_us)
    }

    /// Makes the users of `node` look for invitations at `time_us`.
    pub fn schedule_review(&mut self, time_us: u64, node: usize) {
        if !self.rooms_by_node[node].is_empty() {
            self.reviews.insert((time_us, node));
        }
    }
}

impl Simulator<'_> {
    /// Creates the due rooms of a node, accepts its invitations, and makes the sends that waited for either.
    pub(super) fn process_room_review(&mut self) -> Result<(), SimulationError> {
        let Some((_, node)) = self.rooms.reviews.pop_first() else { return Ok(()) };
        let mut is_finished = true;
        for room in self.rooms.rooms_by_node[node].clone() {
            is_finished &= self.create_due_room(node, room)? && self.accept_invitations(node, room)?;
        }
        let is_paused = self.hosts[node].condition.is_paused;
        for line in std::mem::take(&mut self.rooms.delayed_lines[node]) {
            if is_paused || !self.has_joined(line) {
                self.rooms.delayed_lines[node].push(line);
            } else {
                self.perform_action(line)?;
            }
        }
        let table = self.get_node(node).and_then(Node::get_room_table);
        let is_blocked = is_paused || table.is_none_or(|table| table.are_private_rooms_closed());
        let has_retry = |&(_, other): &(u64, usize)| other == node;
        let retry_us = self.now_us + RETRY_INTERVAL_US;
        if (!is_finished || is_blocked) && !self.rooms.reviews.range(..=(retry_us, node)).any(has_retry) {
            self.rooms.schedule_review(retry_us, node);
        }
        Ok(())
    }

    /// Returns `None` unless `operation` succeeded and was committed.
    fn commit_room_change<T>(
        &mut self,
        node: usize,
        operation: impl FnOnce(&mut Node<Disk>, Instant) -> Result<T, SendError>,
    ) -> Result<Option<T>, SimulationError> {
        let result =
            self.call_node(node, |core, now| operation(core, now).ok().filter(|_| core.commit(now).is_ok()))?;
        Ok(result.flatten())
    }

    /// Returns `false` if the creation has to be tried again.
    fn create_due_room(&mut self, node: usize, index: usize) -> Result<bool, SimulationError> {
        let room = &self.scenario.rooms[index];
        let is_due = room.created_at_s.is_some_and(|time_s| convert_seconds_to_us(time_s) <= self.now_us);
        if !is_due || room.nodes[0] != node || self.rooms.ids[index].is_some() {
            return Ok(true);
        }
        let convert_user = |user: &RoomUser| UserId { server: ServerId(user.node as u16), name: user.name.into() };
        let users: Vec<_> = self.rooms.users_by_room[index].iter().map(convert_user).collect();
        let description = Description { name: room.name.clone(), access: Access::InviteOnly, is_urgent: false };
        let author = users[0].name.clone();
        let id = self.commit_room_change(node, |core, now| core.create_room(now, &author, description, users))?;
        self.rooms.ids[index] = id;
        self.rooms.indexes.extend(id.map(|id| (id, index)));
        Ok(id.is_some())
    }

    /// Returns `false` if a join has to be tried again.
    fn accept_invitations(&mut self, node: usize, room: usize) -> Result<bool, SimulationError> {
        let Some(id) = self.rooms.ids[room] else { return Ok(true) };
        let mut is_finished = true;
        for user in self.rooms.users_by_room[room].clone().into_iter().filter(|user| user.node == node) {
            if self.find_membership(node, room, user.name) == Some(Membership::Invited) {
                let join_room = |core: &mut Node<Disk>, now| core.change_room(now, id, &user.name.into(), Change::Join);
                is_finished &= self.commit_room_change(node, join_room)?.is_some();
            }
            if self.find_membership(node, room, user.name) == Some(Membership::Joined) {
                self.rooms.joined.insert((node, room));
            }
        }
        Ok(is_finished)
    }

    fn find_membership(&self, node: usize, room: usize, name: &str) -> Option<Membership> {
        let table = self.get_node(node)?.get_room_table()?;
        table.get_local_membership(table.get_room(self.rooms.ids[room]?)?, &Arc::from(name), AccountId::SHARED)
    }

    /// Returns whether the user of workload line `line` can send it.
    fn has_joined(&self, line: usize) -> bool {
        let action = &self.scenario.workload[line];
        let ActionKind::Message { room, .. } = action.kind else { return true };
        self.scenario.rooms[room].created_at_s.is_none()
            || self.find_membership(action.node, room, &action.user) == Some(Membership::Joined)
    }

    /// Delays workload line `line`, and returns `true`, if its user has yet to join its room.
    pub(super) fn delay_until_join(&mut self, line: usize) -> bool {
        let action = &self.scenario.workload[line];
        let ActionKind::Message { room, .. } = action.kind else { return false };
        let is_running = self.get_node(action.node).and_then(Node::get_room_table).is_some();
        // At a node that has joined and is down, the send fails like any other.
        let is_delayed = !self.has_joined(line) && (is_running || !self.rooms.joined.contains(&(action.node, room)));
        if is_delayed {
            self.rooms.delayed_lines[action.node].push(line);
            self.rooms.schedule_review(self.now_us, action.node);
        }
        is_delayed
    }

    /// Answers the sends whose room or invitation a fault has destroyed.
    pub(super) fn fail_delayed_sends(&mut self) {
        for (node, lines) in std::mem::take(&mut self.rooms.delayed_lines).into_iter().enumerate() {
            lines
                .into_iter()
                .for_each(|line| self.add_observation(Observation::History(HistoryEvent::Error { node, line })));
        }
    }
}
