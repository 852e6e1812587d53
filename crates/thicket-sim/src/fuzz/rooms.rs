//! Creates and administers rooms and writes in them while a case's faults occur. `room_checks` judges the result.

use std::sync::Arc;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use thicket_core::directory::{Access, Change, Description, Role, Room, RoomOptions, UserId};
use thicket_core::{
    Draft, Instant, Message, MessageId, MessageKind, Node, Order, Payload, Priority, RoomId, SendError, ServerId,
    Storage,
};

use super::convergence::{POLL_INTERVAL_US, PROGRESS_TIMEOUT_US, has_permanent_outage};
use super::history_checks::{DEFAULT_HISTORY_LIMIT, HistoryChecker};
use super::random::{FuzzRng, choose_value};
use super::relation_checks::{RelationChecker, check_enclosures};
use super::room_checks::{PRIVATE_TEXT_BYTE, RoomChecker};
use super::{CaseId, FuzzFailure, LARGE_ROOM_MODE_ACTORS, SHORT_HISTORY_LIMIT};
use crate::scenario::{Fault, FaultKind, MICROSECONDS_PER_SECOND, NodeFault};
use crate::simulator::{Disk, SimulationError, Simulator};

const ACTION_COUNT: u64 = 160;
const MIN_ACTION_INTERVAL_US: u64 = 8 * MICROSECONDS_PER_SECOND;
const MAX_ROOM_COUNT: usize = 4;
/// Few servers act, so that their changes conflict.
const ACTOR_COUNT: usize = 4;
/// A large room starts with this many servers, which makes them subscribe to it.
const LARGE_ROOM_SERVER_COUNT: usize = 14;
const SIGNED_ROOM_PROBABILITY: f64 = 0.4;
/// For each action during which an actor is stopped.
const REKEYING_PROBABILITY: f64 = 0.03;
pub(super) const USER_NAMES: [&str; 2] = ["amina", "jean"];

pub(super) struct RoomDriver<'a, 'b> {
    pub simulator: &'a mut Simulator<'b>,
    rng: FuzzRng,
    /// Decides which rooms are signed and which servers get a new key.
    key_rng: FuzzRng,
    pub actors: [usize; ACTOR_COUNT],
    pub checker: RoomChecker,
    pub relation_rng: FuzzRng,
    /// Each message that had text, with its room and its author, oldest first.
    pub sent_texts: Vec<(Order, UserId)>,
    pub relations: RelationChecker,
    history: HistoryChecker,
    case: CaseId,
}

pub(super) fn build_text(room: &Room, rng: &mut FuzzRng) -> Payload {
    vec![if room.is_private() { PRIVATE_TEXT_BYTE } else { b'x' }; rng.random_range(8..80)].into()
}

/// Runs `simulator` until the room changes drawn for `case` have converged.
pub(super) fn run_room_changes(simulator: &mut Simulator, case: CaseId) -> Result<(), FuzzFailure> {
    let seed = case.seed;
    let (scenario, mut rng) = (simulator.get_scenario(), FuzzRng::seed_from_u64(!seed));
    // Shrinking may have removed nodes.
    let has_large_rooms = case.has_large_rooms() && scenario.nodes.len() >= LARGE_ROOM_MODE_ACTORS.end;
    let candidates = if has_large_rooms { LARGE_ROOM_MODE_ACTORS } else { 0..scenario.nodes.len() };
    let actors = [(); ACTOR_COUNT].map(|()| rng.random_range(candidates.clone()));
    let mut driver = RoomDriver {
        simulator,
        rng,
        key_rng: FuzzRng::seed_from_u64(seed.rotate_left(32)),
        actors,
        checker: RoomChecker::default(),
        relation_rng: FuzzRng::seed_from_u64(!seed.rotate_left(32)),
        sent_texts: Vec::new(),
        relations: RelationChecker::default(),
        history: HistoryChecker::default(),
        case,
    };
    for _ in 0..ACTION_COUNT {
        driver.advance_time(MIN_ACTION_INTERVAL_US.max(scenario.get_duration_us() / ACTION_COUNT))?;
        driver.replace_keys()?;
        driver.perform_action()?;
        driver.perform_relation()?;
    }
    let faults_end_us = scenario.faults.iter().filter_map(|fault| fault.get_end_us()).max().unwrap_or(0);
    let (mut last_progress_us, mut shown_count) = (faults_end_us, 0);
    while !has_permanent_outage(driver.simulator) {
        driver.advance_time(POLL_INTERVAL_US)?;
        let now_us = driver.simulator.get_time_us();
        let timelines = (0..scenario.nodes.len()).map(|node| driver.simulator.get_disk(node).contents.get_timeline());
        if std::mem::replace(&mut shown_count, timelines.map(<[_]>::len).sum()) != shown_count {
            last_progress_us = last_progress_us.max(now_us);
        }
        match driver.check_convergence() {
            Ok(()) if now_us > faults_end_us => break,
            Err(cause) if now_us > last_progress_us + PROGRESS_TIMEOUT_US => return Err(FuzzFailure::Rooms(cause)),
            _ => {}
        }
    }
    let text_ids = Vec::from_iter(driver.sent_texts.iter().map(|(order, _)| order.id));
    driver.relations.check_disks(driver.simulator, &text_ids).map_err(FuzzFailure::Rooms)?;
    driver.history.check_timelines(driver.simulator, &driver.relations).map_err(FuzzFailure::Rooms)?;
    check_enclosures(driver.simulator, &text_ids).map_err(FuzzFailure::Rooms)?;
    driver.checker.check_history(driver.simulator, &driver.relations.list_withdrawn_ids()).map_err(FuzzFailure::Rooms)
}

/// Returns `None` unless `operation` has succeeded and is durable, and otherwise its result and the last message that it has stored.
pub(super) fn commit_operation<T>(
    simulator: &mut Simulator,
    node: usize,
    operation: impl FnOnce(&mut Node<Disk>, Instant) -> Result<T, SendError>,
) -> Result<Option<(T, Option<MessageId>)>, SimulationError> {
    let result = simulator.call_node(node, |core, now| {
        let output = operation(core, now).ok()?;
        let last_id = core.get_storage().contents.get_last_uncommitted_message();
        core.commit(now).ok().map(|()| (output, last_id))
    });
    let result = result?.flatten();
    if let Some((_, Some(id))) = result {
        simulator.record_log_use(id);
    }
    Ok(result)
}

impl RoomDriver<'_, '_> {
    fn advance_time(&mut self, interval_us: u64) -> Result<(), FuzzFailure> {
        self.simulator.run_until_time(self.simulator.get_time_us() + interval_us)?;
        self.checker.check_readers(self.simulator).map_err(FuzzFailure::Rooms)
    }

    fn check_convergence(&self) -> Result<(), String> {
        let (mut erasable_ids, losses) =
            (self.relations.list_withdrawn_ids(), self.checker.find_losses(self.simulator));
        // In a signed room, nobody may be left to confirm a withdrawal.
        erasable_ids.extend(self.relations.withdrawals.keys().filter(|id| losses.has_lost_key(id.log.origin)));
        self.checker.check_convergence(self.simulator, &losses, &erasable_ids)?;
        self.relations.check_convergence(self.simulator, &losses)
    }

    /// Gives some of the stopped actors a new key, which may coincide with a lost disk.
    fn replace_keys(&mut self) -> Result<(), SimulationError> {
        let scenario = self.simulator.get_scenario();
        // A paused node would miss the roster, and a net derives its keys from the server's.
        let is_pause = |fault: &Fault| matches!(fault.kind, FaultKind::Node { fault: NodeFault::Pause, .. });
        if !scenario.nets.is_empty() || scenario.faults.iter().any(is_pause) {
            return Ok(());
        }
        for node in self.actors {
            if self.simulator.get_node(node).is_none() && self.key_rng.random_bool(REKEYING_PROBABILITY) {
                tracing::trace!("t_ms={} node {node} gets a new key", self.simulator.get_time_us() / 1000);
                self.simulator.replace_server_key(node)?;
                self.checker.record_new_key(ServerId(node as u16));
            }
        }
        Ok(())
    }

    /// Returns the result of `operation` and the last message that it stored, if it succeeded and was committed.
    pub(super) fn commit_operation<T>(
        &mut self,
        node: usize,
        operation: impl FnOnce(&mut Node<Disk>, Instant) -> Result<T, SendError>,
    ) -> Result<Option<(T, Option<MessageId>)>, SimulationError> {
        commit_operation(self.simulator, node, operation)
    }

    fn draw_user(&mut self) -> UserId {
        let server = ServerId(choose_value(&mut self.rng, &self.actors) as u16);
        UserId { server, name: choose_value(&mut self.rng, &USER_NAMES).into() }
    }

    pub(super) fn find_room(&self, node: usize, room: RoomId) -> Option<Arc<Room>> {
        self.simulator.get_node(node)?.get_room_table()?.get_room(room).cloned()
    }

    fn perform_action(&mut self) -> Result<(), SimulationError> {
        let (mut author, target) = (self.draw_user(), self.draw_user());
        let node = usize::from(author.server.0);
        let known_rooms = self.checker.rooms.iter().filter_map(|&room| self.find_room(node, room));
        let room = known_rooms.collect::<Vec<_>>().into_iter().choose(&mut self.rng);
        let action = self.rng.random_range(0..16);
        let Some(room) = room.filter(|_| action > 0) else { return self.create_room(author, target) };
        let mut local_users = USER_NAMES.map(|name| UserId { name: name.into(), ..author }).into_iter();
        if let Some(administrator) = local_users.find(|user| action <= 6 && room.is_administrator(user)) {
            author = administrator;
        }
        let role = choose_value(&mut self.rng, &[Role::Administrator, Role::Administrator, Role::Poster]);
        let change = match action {
            1..=3 => Change::Invite(target),
            4 => Change::Remove(target),
            5 => Change::SetRole { user: target, role, is_granted: self.rng.random_bool(0.8) },
            6 => Change::SetRestricted(self.rng.random_bool(0.2)),
            7..=9 => Change::Join,
            10 => Change::Leave,
            _ => return self.send_text(&room, author),
        };
        let id = room.get_id();
        let shown_ids = self.history.list_history(self.simulator, author.server, id);
        if let Some(((), record)) =
            self.commit_operation(node, |core, now| core.change_room(now, id, &author.name, change.clone()))?
        {
            tracing::trace!(
                "t_ms={} room {:x}: {author:?} {change:?} {record:?}",
                self.simulator.get_time_us() / 1000,
                id.0
            );
            if let Change::Invite(invitee) = &change
                && room.get_access() == Some(Access::InviteOnly)
                && let Some(record) = record
            {
                let history_limit =
                    if self.case.has_short_history() { SHORT_HISTORY_LIMIT } else { DEFAULT_HISTORY_LIMIT };
                self.history.record_invitation(self.simulator, id, (author.server, shown_ids), invitee, history_limit);
                if !room.hides_earlier_messages() {
                    self.checker.record_invitation(self.simulator, id, record, invitee.clone());
                }
            }
            let is_direct_leave =
                room.get_access() == Some(Access::Direct) && change == Change::Leave && record.is_some();
            self.checker.record_change(self.simulator, &room, author.clone(), change, record);
            if is_direct_leave {
                self.checker.record_crossing_texts(self.simulator, id, &author);
            }
        }
        Ok(())
    }

    fn create_room(&mut self, author: UserId, target: UserId) -> Result<(), SimulationError> {
        if self.checker.rooms.len() >= MAX_ROOM_COUNT {
            return Ok(());
        }
        let access =
            choose_value(&mut self.rng, &[Access::Open, Access::InviteOnly, Access::InviteOnly, Access::Direct]);
        let other_count = match access {
            Access::Direct => 0,
            // Changes take a room of 11 or 12 servers across the limit of small rooms.
            _ if self.case.has_large_rooms() => choose_value(&mut self.rng, &[11, 12, 13, LARGE_ROOM_SERVER_COUNT]),
            _ if self.rng.random_bool(0.3) => LARGE_ROOM_SERVER_COUNT,
            _ => 0,
        };
        let others = (0..self.simulator.get_scenario().nodes.len()).take(other_count);
        let users = others.map(|node| UserId { server: ServerId(node as u16), name: USER_NAMES[0].into() });
        let users: Vec<_> = users.chain([target]).collect();
        let invitees = if access == Access::Open { Vec::new() } else { users.clone() };
        let description = Description { name: "room".to_owned(), access, is_urgent: false };
        let is_signed = access != Access::Direct && self.key_rng.random_bool(SIGNED_ROOM_PROBABILITY);
        let hides_earlier_messages =
            access == Access::InviteOnly && self.case.has_hidden_history() && self.checker.rooms.len() < 2;
        let create_room = |core: &mut Node<Disk>, now| {
            core.create_room_with_options(
                now,
                &author.name,
                description,
                invitees,
                RoomOptions { is_signed, hides_earlier_messages },
            )
        };
        let table = self.simulator.get_node(author.server.0.into()).and_then(|node| node.get_room_table()).cloned();
        let Some((room, _)) = self.commit_operation(author.server.0.into(), create_room)? else { return Ok(()) };
        tracing::trace!(
            "t_ms={} room {:x}: {author:?} creates it with {users:?}",
            self.simulator.get_time_us() / 1000,
            room.0
        );
        self.history.record_creation(room, users.iter().chain([&author]));
        let previous = table.as_ref().and_then(|table| table.get_room(room)).map(Arc::as_ref);
        self.checker.record_creation(room, previous, users.iter().chain([&author]).filter(|_| access != Access::Open));
        if access == Access::Open && other_count > 0 {
            self.simulator.run_until_time(self.simulator.get_time_us() + 10 * MIN_ACTION_INTERVAL_US)?;
            for user in users {
                let join_room = |core: &mut Node<Disk>, now| core.change_room(now, room, &user.name, Change::Join);
                if self.commit_operation(user.server.0.into(), join_room)?.is_some() {
                    self.checker.record_creation(room, None, [&user].into_iter());
                }
            }
        }
        Ok(())
    }

    fn send_text(&mut self, room: &Room, author: UserId) -> Result<(), SimulationError> {
        let payload = build_text(room, &mut self.rng);
        let is_urgent = self.case.has_urgent_room_texts() && payload.bytes.len().is_multiple_of(4);
        let priority = if is_urgent { Priority::Urgent } else { Priority::Normal };
        let draft =
            Draft { room: room.get_id(), kind: MessageKind::Text, priority, user: author.name.clone(), payload };
        let node = usize::from(author.server.0);
        if let Some((id, _)) = self.commit_operation(node, |core, now| core.send_message(now, draft))? {
            self.record_message(author, room, id, false)?;
        }
        Ok(())
    }

    pub(super) fn read_message(
        &mut self,
        server: ServerId,
        id: MessageId,
    ) -> Result<Option<Arc<Message>>, SimulationError> {
        let read_message = |core: &mut Node<Disk>, _| {
            Storage::read_messages(core.get_storage_mut(), id.log, id.sequence..id.sequence + 1, 1).ok()?.pop()
        };
        Ok(self.simulator.call_node(server.0.into(), read_message)?.flatten())
    }

    /// Records the text or the withdrawal `id`. `previous` is the view of its origin before it was sent.
    pub(super) fn record_message(
        &mut self,
        author: UserId,
        previous: &Room,
        id: MessageId,
        needs_authority: bool,
    ) -> Result<(), SimulationError> {
        let (room, message) = (previous.get_id(), self.read_message(author.server, id)?);
        let is_text = message.as_ref().is_none_or(|message| message.kind != MessageKind::WITHDRAWAL);
        if let Some((view, message)) = self.find_room(author.server.0.into(), room).zip(message) {
            if is_text {
                self.checker.record_direct_text(self.simulator, previous, &author, &message);
            }
            self.checker.record_message(&view, &message, needs_authority);
            self.history.record_message(&view, &message);
        }
        self.sent_texts.extend(is_text.then_some((Order { id, room }, author)));
        Ok(())
    }
}
