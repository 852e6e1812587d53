//! Creates, joins and leaves rooms and writes in them while a case's faults occur, and checks that they converge.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use thicket_core::directory::{Access, Change, Description, Directory, HistoryScope, Membership, Plan, Room, UserId};
use thicket_core::{
    Delivery, Draft, Instant, Message, MessageId, MessageKind, Node, Priority, RoomId, ServerId, TimelineEntry,
};

use super::FuzzFailure;
use super::convergence::{POLL_INTERVAL_US, PROGRESS_TIMEOUT_US, count_disk_losses, has_permanent_outage};
use super::random::{FuzzRng, choose_value};
use crate::scenario::{FaultKind, MICROSECONDS_PER_SECOND, NodeSelector};
use crate::simulator::{Disk, SimulationError, Simulator};

const ACTION_COUNT: u64 = 120;
const MIN_ACTION_INTERVAL_US: u64 = 10 * MICROSECONDS_PER_SECOND;
const MAX_ROOM_COUNT: usize = 4;
/// Few servers act, so that their changes conflict.
const ACTOR_COUNT: usize = 4;
const USER_NAMES: [&str; 2] = ["amina", "jean"];

/// What a server's application holds in memory.
struct Application {
    directory: Directory,
    timeline_length: usize,
    changed_rooms: BTreeSet<RoomId>,
    fetched_origins: BTreeMap<RoomId, BTreeSet<ServerId>>,
}

impl Application {
    fn new(node: usize) -> Self {
        let (changed_rooms, fetched_origins) = Default::default();
        Self { directory: Directory::new(ServerId(node as u16)), timeline_length: 0, changed_rooms, fetched_origins }
    }
}

/// A node, a room and, if the room is private, a user.
type MemberKey = (usize, RoomId, Option<Arc<str>>);

/// One member's joins and leaves.
#[derive(Default)]
struct ChangeHistory {
    /// Each record in the order of writing, and whether it is a join.
    records: Vec<(MessageId, bool)>,
    /// The time of the last record, if the disk then lacked an opposite one. Only that disk knew their order.
    forked_at_us: Option<u64>,
}

struct RoomDriver<'a, 'b> {
    simulator: &'a mut Simulator<'b>,
    applications: Vec<Application>,
    rooms: Vec<RoomId>,
    /// Every record and text that this driver has saved.
    saved_messages: BTreeMap<MessageId, Message>,
    changes: BTreeMap<MemberKey, ChangeHistory>,
    last_progress_us: u64,
}

/// Runs `simulator` until the room changes drawn from `seed` have converged.
pub(super) fn run_room_changes(simulator: &mut Simulator, seed: u64) -> Result<(), FuzzFailure> {
    let (scenario, rng) = (simulator.get_scenario(), &mut FuzzRng::seed_from_u64(!seed));
    let applications = (0..scenario.nodes.len()).map(Application::new).collect();
    let mut driver = RoomDriver {
        simulator,
        applications,
        rooms: Vec::new(),
        saved_messages: BTreeMap::new(),
        changes: BTreeMap::new(),
        last_progress_us: 0,
    };
    let actors = [(); ACTOR_COUNT].map(|()| rng.random_range(0..scenario.nodes.len()));
    for _ in 0..ACTION_COUNT {
        driver.advance_time(MIN_ACTION_INTERVAL_US.max(scenario.get_duration_us() / ACTION_COUNT))?;
        driver.perform_action(rng, &actors)?;
    }
    let faults_end_us = scenario.faults.iter().filter_map(|fault| fault.get_end_us()).max().unwrap_or(0);
    while !has_permanent_outage(driver.simulator) {
        driver.advance_time(POLL_INTERVAL_US)?;
        let now_us = driver.simulator.get_time_us();
        match (0..scenario.nodes.len()).try_for_each(|node| driver.check_convergence(node)) {
            Ok(()) if now_us > faults_end_us => break,
            Err(cause) if now_us > faults_end_us.max(driver.last_progress_us) + PROGRESS_TIMEOUT_US => {
                return Err(FuzzFailure::Rooms(cause));
            }
            _ => {}
        }
    }
    (0..scenario.nodes.len()).try_for_each(|node| driver.check_order(node)).map_err(FuzzFailure::Rooms)
}

impl RoomDriver<'_, '_> {
    /// Returns `None` unless the node is running and `operation` was committed.
    fn commit_operation<T>(
        &mut self,
        node: usize,
        operation: impl FnOnce(&mut Node<Disk>, Instant) -> T,
    ) -> Result<Option<T>, SimulationError> {
        let commit_result = self.simulator.call_node(node, |core, now| {
            let output = operation(core, now);
            core.commit(now).ok().map(|()| output)
        });
        commit_result.map(Option::flatten)
    }

    fn advance_time(&mut self, interval_us: u64) -> Result<(), SimulationError> {
        let (start_us, end_us) = (self.simulator.get_time_us(), self.simulator.get_time_us() + interval_us);
        self.simulator.run_until_time(end_us)?;
        for node in 0..self.applications.len() {
            let may_have_restarted = self.simulator.get_scenario().faults.iter().any(|fault| {
                fault.get_end_us().is_some_and(|time_us| (start_us..=end_us).contains(&time_us))
                    && matches!(fault.kind, FaultKind::Node { node: selector, .. }
                        if [NodeSelector::Index(node), NodeSelector::BusiestRelay].contains(&selector))
            });
            if may_have_restarted {
                self.applications[node] = Application::new(node);
            }
            self.update_application(node)?;
        }
        Ok(())
    }

    fn update_application(&mut self, node: usize) -> Result<(), SimulationError> {
        let application = &mut self.applications[node];
        let is_starting = application.timeline_length == 0;
        for entry in self.simulator.get_disk(node).contents.get_timeline().iter().skip(application.timeline_length) {
            (application.timeline_length, self.last_progress_us) =
                (application.timeline_length + 1, self.simulator.get_time_us());
            if let TimelineEntry::Message(id, _) = entry
                && let Some(message) = self.saved_messages.get(id)
            {
                application.changed_rooms.extend(application.directory.apply_message(message));
            }
        }
        // At its start, a server also reads its own held records.
        let is_own_stored = |message: &&Message| {
            usize::from(message.id.log.origin.0) == node
                && self.simulator.get_disk(node).contents.has_message(message.id)
        };
        for message in self.saved_messages.values().take_while(|_| is_starting).filter(is_own_stored) {
            application.changed_rooms.extend(application.directory.apply_message(message));
        }
        if let Some(lineage) = self.simulator.get_node(node).and_then(Node::get_lineage) {
            application.changed_rooms.extend(application.directory.set_lineage(lineage));
        }
        for room in application.changed_rooms.clone() {
            if let Some(plan) = self.applications[node].directory.plan_corrections(room) {
                self.send_plan(node, plan)?;
            }
            let subscription = self.applications[node].directory.get_subscription(room, HistoryScope::Full);
            let mut origins = self.applications[node].fetched_origins.get(&room).cloned().unwrap_or_default();
            if self.commit_operation(node, |core, now| subscription.update_node(core, now, &mut origins))?.is_some() {
                self.applications[node].fetched_origins.insert(room, origins);
                if self.applications[node].directory.plan_corrections(room).is_none() {
                    self.applications[node].changed_rooms.remove(&room);
                }
            }
        }
        Ok(())
    }

    /// Returns the ID of the first record of `plan`, if that was saved.
    fn send_plan(&mut self, node: usize, plan: Plan) -> Result<Option<MessageId>, SimulationError> {
        let records = self.commit_operation(node, |core, now| plan.send_records(core, now).0)?.unwrap_or_default();
        for record in &records {
            self.applications[node].directory.apply_message(record);
            self.saved_messages.insert(record.id, record.clone());
        }
        Ok(records.first().map(|record| record.id))
    }

    fn perform_action(&mut self, rng: &mut FuzzRng, actors: &[usize]) -> Result<(), SimulationError> {
        let (node, user) = (choose_value(rng, actors), Arc::<str>::from(choose_value(rng, &USER_NAMES)));
        let invitee =
            UserId { server: ServerId(choose_value(rng, actors) as u16), name: choose_value(rng, &USER_NAMES).into() };
        let directory = &self.applications[node].directory;
        let known_room = directory.list_rooms().map(|(id, _)| id).choose(rng);
        let (room, change) = match (rng.random_range(0..10), known_room) {
            (0, _) | (_, None) if self.rooms.len() < MAX_ROOM_COUNT => {
                let access = choose_value(rng, &[Access::Open, Access::InviteOnly, Access::Direct]);
                let description = Description { name: "room".to_owned(), access, is_urgent: false };
                let room = RoomId::from_creator(ServerId(node as u16), rng.random());
                self.rooms.push(room);
                (
                    room,
                    Change::Create {
                        description,
                        invitees: Vec::from_iter((access != Access::Open).then_some(invitee)),
                    },
                )
            }
            (_, None) => return Ok(()),
            (0..=1, Some(room)) => (room, Change::Invite(invitee)),
            (2..=3, Some(room)) => (room, Change::Join),
            (4, Some(room)) => (room, Change::Leave),
            (_, Some(room)) => return self.send_text(node, room, user, rng.random_range(1..80)),
        };
        let Ok(plan) = directory.plan_change(room, &user, change.clone()) else { return Ok(()) };
        if let (Some(id), Change::Join | Change::Leave) = (self.send_plan(node, plan)?, &change) {
            let user = (self.saved_messages[&id].room == room).then_some(user);
            let history = self.changes.entry((node, room, user)).or_default();
            let disk = &self.simulator.get_disk(node).contents;
            let is_join = change == Change::Join;
            let mut opposite_ids = history.records.iter().filter(|record| record.1 != is_join).map(|record| record.0);
            history.forked_at_us = opposite_ids.any(|id| !disk.has_message(id)).then(|| self.simulator.get_time_us());
            history.records.push((id, is_join));
        }
        self.applications[node].changed_rooms.insert(room);
        self.update_application(node)
    }

    fn send_text(
        &mut self,
        node: usize,
        room: RoomId,
        user: Arc<str>,
        byte_count: usize,
    ) -> Result<(), SimulationError> {
        let draft = Draft {
            room,
            kind: MessageKind::Text,
            priority: Priority::Normal,
            user,
            payload: vec![b'x'; byte_count].into(),
        };
        if let Some(Ok(id)) = self.commit_operation(node, |core, now| core.send_message(now, draft.clone()))? {
            let Draft { room, kind, priority, user, payload } = draft;
            self.saved_messages.insert(
                id,
                Message {
                    id,
                    room,
                    kind,
                    priority,
                    user,
                    sent_minute: 0,
                    text_model: 0,
                    payload,
                    addressing: Default::default(),
                },
            );
        }
        Ok(())
    }

    fn list_shown_messages(&self, node: usize) -> impl Iterator<Item = (MessageId, Delivery)> {
        self.simulator.get_disk(node).contents.get_timeline().iter().filter_map(|entry| match *entry {
            TimelineEntry::Message(id, delivery) => Some((id, delivery)),
            TimelineEntry::Gap(_) => None,
        })
    }

    fn has_lost_disk_since(&self, node: usize, time_us: u64) -> bool {
        self.simulator.get_scenario().faults.iter().any(|fault| {
            fault.is_disk_loss()
                && matches!(fault.kind, FaultKind::Node { node: target, .. } if target == NodeSelector::Index(node))
                && (time_us + 1..=self.simulator.get_time_us()).contains(&fault.get_start_us())
        })
    }

    /// Compares a node with a directory that has every record. Only a message whose every copy was destroyed is optional.
    fn check_convergence(&self, node: usize) -> Result<(), String> {
        let scenario = self.simulator.get_scenario();
        let may_be_lost = |message: &Message| {
            count_disk_losses(scenario, message.id.log.origin.0.into()) > 0
                && !(0..scenario.nodes.len())
                    .any(|holder| self.simulator.get_disk(holder).contents.has_message(message.id))
        };
        let (actual, mut expected) = (&self.applications[node].directory, Directory::new(ServerId(node as u16)));
        let apply_message = |message| expected.apply_message(message).filter(|_| may_be_lost(message));
        let uncertain_rooms: BTreeSet<_> = self.saved_messages.values().filter_map(apply_message).collect();
        let name = &scenario.nodes[node].name;
        for &room in self.rooms.iter().filter(|room| !uncertain_rooms.contains(room)) {
            let [actual, expected] =
                [actual, &expected].map(|directory| directory.get_room(room).filter(|_| directory.is_subscribed(room)));
            if actual != expected {
                return Err(format!("node={name} room={:x} is {actual:?}, but expected {expected:?}", room.0));
            }
        }
        let shown_ids: BTreeSet<_> = self.list_shown_messages(node).map(|(id, _)| id).collect();
        for ((_, room, user), history) in self.changes.iter().filter(|(key, _)| key.0 == node) {
            let Some((id, is_join)) = history.records.last() else { continue };
            let is_joined = match user {
                Some(user) => actual.get_local_membership(*room, user) == Membership::Joined,
                None => actual.is_subscribed(*room),
            };
            // An invitation to a direct room joins its user again.
            let description = actual.get_room(*room).and_then(Room::get_description);
            let is_direct = description.is_some_and(|description| description.access == Access::Direct);
            let is_order_lost = history.forked_at_us.is_some_and(|time_us| self.has_lost_disk_since(node, time_us));
            let is_ordered = self
                .list_shown_messages(node)
                .any(|(shown_id, delivery)| shown_id == *id && (delivery == Delivery::InOrder || !is_order_lost));
            if is_ordered && is_joined != *is_join && !(is_joined && is_direct) {
                return Err(format!("node={name} room={:x} user={user:?} has undone its last change, {id}", room.0));
            }
        }
        let is_due = |message: &Message| {
            let is_origin_known = |room: &Room| room.list_servers().contains(&message.id.log.origin);
            message.room == RoomId::FEDERATION
                || actual.is_subscribed(message.room)
                    && (!uncertain_rooms.contains(&message.room)
                        || actual.get_room(message.room).is_some_and(is_origin_known))
        };
        match self
            .saved_messages
            .values()
            .find(|message| !shown_ids.contains(&message.id) && is_due(message) && !may_be_lost(message))
        {
            Some(message) => Err(format!("node={name} lacks message {} of room {:x}", message.id, message.room.0)),
            None => Ok(()),
        }
    }

    fn check_order(&self, node: usize) -> Result<(), String> {
        let mut last_sequences = BTreeMap::new();
        let mut ordered_messages =
            self.list_shown_messages(node).filter(|(_, delivery)| *delivery == Delivery::InOrder);
        match ordered_messages.find(|(id, _)| last_sequences.insert(id.log, id.sequence) >= Some(id.sequence)) {
            Some((id, _)) => {
                Err(format!("node={} shows message {id} out of order", self.simulator.get_scenario().nodes[node].name))
            }
            None => Ok(()),
        }
    }
}
