//! Tracks what each node has shown, and checks content, membership, order, duplicates and completeness.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;

use super::messages::{Content, SentMessage, get_or_insert_entry};
use super::{Context, ViolationKind};
use crate::analysis::Components;
use crate::analysis::list_audiences;
use crate::scenario::{FaultKind, NodeFault, convert_seconds_to_us};

/// Sets of nodes, for one message.
#[derive(Default)]
struct Visibility {
    /// The nodes that have shown it and have not lost it with a disk since.
    current: FixedBitSet,
    /// The nodes that have held it.
    held: FixedBitSet,
    /// The nodes that have lost it with a disk.
    erased: FixedBitSet,
}

/// The state of one acknowledged message at one member of its room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum PairStatus {
    Shown,
    Missing,
    /// Permanent faults separate the member from the message or from one of its predecessors.
    Unreachable,
    /// The origin lost its disk, and the member can reach no node that has shown the message.
    Destroyed,
}

pub(super) struct DeliveryChecker {
    visibility_by_message: Vec<Visibility>,
    /// The nodes at which messages are due, and the messages that some node has shown, by [`SentMessage::get_audience_index`].
    members_by_audience: Vec<FixedBitSet>,
    messages_by_audience: Vec<Vec<usize>>,
    /// The highest `ack_index` shown, by node and then by origin.
    last_ack_indexes: Vec<Vec<Option<u32>>>,
    /// Acknowledged messages that some member lacks.
    incomplete_messages: BTreeSet<usize>,
    /// The message at which the last completeness test failed, where the next one starts.
    last_missing_message: usize,
    /// (time, fault index) of the `restore_node` snapshots that are not yet taken, latest first.
    pending_snapshots: Vec<(u64, usize)>,
    /// The messages in each snapshot, by (fault index, node).
    snapshots: FxHashMap<(usize, usize), FixedBitSet>,
    /// By (node, run-time room), if the node has lost a disk: when it first showed a message of the room in order
    /// after its last loss, or infinity.
    room_recoveries_s: FxHashMap<(usize, usize), f64>,
    pub(super) recovered_count: u64,
}

impl DeliveryChecker {
    pub(super) fn new(context: &Context) -> Self {
        let scenario = context.scenario;
        let mut pending_snapshots = Vec::new();
        for (index, fault) in scenario.faults.iter().enumerate() {
            if let FaultKind::Node { fault: NodeFault::Restore { snapshot_at_s }, .. } = fault.kind {
                pending_snapshots.push((convert_seconds_to_us(snapshot_at_s), index));
            }
        }
        pending_snapshots.sort_by_key(|&snapshot| Reverse(snapshot));
        Self {
            visibility_by_message: Vec::new(),
            members_by_audience: list_audiences(scenario),
            messages_by_audience: vec![Vec::new(); 2 * scenario.rooms.len()],
            last_ack_indexes: vec![vec![None; scenario.nodes.len()]; scenario.nodes.len()],
            incomplete_messages: BTreeSet::new(),
            last_missing_message: 0,
            pending_snapshots,
            snapshots: FxHashMap::default(),
            room_recoveries_s: FxHashMap::default(),
            recovered_count: 0,
        }
    }

    pub(super) fn record_ack(&mut self, message: usize) {
        get_or_insert_entry(&mut self.visibility_by_message, message);
        self.incomplete_messages.insert(message);
    }

    pub(super) fn record_held(&mut self, context: &mut Context, time_us: u64, node: usize, message: usize) {
        get_or_insert_entry(&mut self.visibility_by_message, message).held.grow_and_insert(node);
        if context
            .messages
            .get_send(message)
            .is_some_and(|send| !self.members_by_audience[send.get_audience_index()][node])
        {
            context.report_message(ViolationKind::ShownToNonMember, time_us, node, message);
        }
    }

    /// Records that `node` showed `content` as `message`, which was sent as `send`.
    pub(super) fn record_delivery(
        &mut self,
        node: usize,
        message: usize,
        send: &SentMessage,
        content: &Content,
    ) -> Result<(), ViolationKind> {
        let members = &self.members_by_audience[send.get_audience_index()];
        if !members.contains(node) {
            return Err(ViolationKind::ShownToNonMember);
        }
        let current = &mut get_or_insert_entry(&mut self.visibility_by_message, message).current;
        if current.is_empty() {
            current.grow(members.len());
            self.messages_by_audience[send.get_audience_index()].push(message);
        }
        if current.put(node) {
            return Err(ViolationKind::Duplicate);
        }
        if current == members {
            self.incomplete_messages.remove(&message);
        }
        if *content == send.content { Ok(()) } else { Err(ViolationKind::WrongContent) }
    }

    /// Records that `node` showed a message of `room` in order at `time_s`, so that it knows the room.
    pub(super) fn record_room_recovery(&mut self, node: usize, room: usize, time_s: f64) {
        if let Some(recovery_s) = self.room_recoveries_s.get_mut(&(node, room)) {
            *recovery_s = recovery_s.min(time_s);
        }
    }

    /// Returns whether `node` has lost a disk, and `send` is older than its recovery of that run-time room.
    pub(super) fn may_have_forgotten_room(&self, node: usize, send: &SentMessage) -> bool {
        self.room_recoveries_s.get(&(node, send.content.room)).is_some_and(|&recovery_s| send.sent_s <= recovery_s)
    }

    /// Advances the position of `node` in the origin's send order, or returns false if `send` is behind it.
    pub(super) fn advance_order(&mut self, node: usize, send: &SentMessage) -> bool {
        let last_ack_index = &mut self.last_ack_indexes[node][send.content.origin];
        // A failed send has no defined position.
        let is_in_order = send.ack_index.is_none() || send.ack_index > *last_ack_index;
        *last_ack_index = send.ack_index.max(*last_ack_index);
        is_in_order
    }

    /// Takes the snapshots that are due before `time_us`: of every node, if the fault's target is not yet known.
    pub(super) fn take_snapshots(&mut self, context: &Context, time_us: u64) {
        while let Some((_, fault_index)) = self.pending_snapshots.pop_if(|(snapshot_us, _)| *snapshot_us < time_us) {
            let target = context.faults.get_target(fault_index);
            for node in target.map_or(0..context.scenario.nodes.len(), |node| node..node + 1) {
                let messages = self.list_room_messages(node).into_iter();
                let snapshot = messages.filter(|&message| self.visibility_by_message[message].current[node]).collect();
                self.snapshots.insert((fault_index, node), snapshot);
            }
        }
    }

    /// Replaces what `node` has shown by the snapshot of fault `fault_index`, or by nothing if that has none.
    pub(super) fn replace_disk(&mut self, context: &Context, fault_index: usize, node: usize) {
        let snapshot = self.snapshots.remove(&(fault_index, node)).unwrap_or_default();
        self.snapshots.retain(|&(index, _), _| index != fault_index);
        self.last_ack_indexes[node].fill(None);
        let run_time_rooms = context.scenario.rooms.iter().enumerate().filter(|(_, room)| room.created_at_s.is_some());
        self.room_recoveries_s.extend(run_time_rooms.map(|(room, _)| ((node, room), f64::INFINITY)));
        for message in self.list_room_messages(node) {
            let send = context.messages.get_send(message).expect("a shown message has a send");
            let visibility = &mut self.visibility_by_message[message];
            if snapshot.contains(message) {
                visibility.current.insert(node);
                self.advance_order(node, send);
            } else if visibility.current.contains(node) {
                visibility.current.remove(node);
                visibility.erased.grow_and_insert(node);
                self.incomplete_messages.extend(send.ack_index.map(|_| message));
            }
        }
    }

    pub(super) fn get_pair_status(
        &self,
        context: &Context,
        final_components: &Components,
        message: usize,
        node: usize,
    ) -> PairStatus {
        let visibility = &self.visibility_by_message[message];
        if visibility.current.contains(node) {
            return PairStatus::Shown;
        }
        let send = context.messages.get_send(message).expect("an acknowledged message has a send");
        let has_reachable_copy = |message: usize| {
            let mut holders = self.visibility_by_message[message].current.ones();
            holders.any(|holder| final_components.are_connected(node, holder))
        };
        if final_components.are_connected(node, send.content.origin) {
            let is_destroyed = context.faults.is_erased_at_origin(send, f64::INFINITY) && !has_reachable_copy(message);
            return if is_destroyed { PairStatus::Destroyed } else { PairStatus::Missing };
        }
        // The origin may have the only copy of this message, or of a predecessor that keeps it held.
        let has_reachable_predecessors =
            || list_predecessors(context, message, send).is_some_and(|list| list.into_iter().all(has_reachable_copy));
        let is_due = has_reachable_copy(message) && (!visibility.held.contains(node) || has_reachable_predecessors());
        if is_due { PairStatus::Missing } else { PairStatus::Unreachable }
    }

    /// Lists each acknowledged message with each member that does not show it.
    pub(super) fn list_unshown_pairs(&self, context: &Context) -> impl Iterator<Item = (usize, usize)> {
        let pairs = self
            .incomplete_messages
            .iter()
            .flat_map(|&message| context.list_receivers(message).map(move |node| (message, node)));
        pairs.filter(|&(message, node)| !self.visibility_by_message[message].current.contains(node))
    }

    /// Returns whether no pair is [`PairStatus::Missing`].
    pub(super) fn is_complete(&mut self, context: &Context, final_components: &Components) -> bool {
        let later_messages = self.incomplete_messages.range(self.last_missing_message..);
        let mut messages = later_messages.chain(self.incomplete_messages.range(..self.last_missing_message)).copied();
        let missing_message = messages.find(|&message| {
            let get_status = |node| self.get_pair_status(context, final_components, message, node);
            context.list_receivers(message).map(get_status).any(|status| status == PairStatus::Missing)
        });
        self.last_missing_message = missing_message.unwrap_or(0);
        missing_message.is_none()
    }

    /// Reports every missing pair. Returns the number of messages that were destroyed with their origin's disk.
    pub(super) fn check_final_state(&self, context: &mut Context, final_components: &Components) -> u64 {
        let mut destroyed_count = 0;
        for &message in &self.incomplete_messages {
            let send = *context.messages.get_send(message).expect("an acknowledged message has a send");
            for node in context.list_receivers(message) {
                match self.get_pair_status(context, final_components, message, node) {
                    PairStatus::Missing => {
                        let is_erased = self.visibility_by_message[message].erased.contains(node);
                        let kind =
                            if is_erased { ViolationKind::HistoryNotRestored } else { ViolationKind::Undelivered };
                        context.report_message(kind, convert_seconds_to_us(send.sent_s), node, message);
                    }
                    PairStatus::Destroyed => destroyed_count += u64::from(node == send.content.origin),
                    PairStatus::Shown | PairStatus::Unreachable => {}
                }
            }
        }
        destroyed_count
    }

    /// Returns the messages in the rooms of `node` that some node has shown.
    fn list_room_messages(&self, node: usize) -> Vec<usize> {
        let rooms = self.members_by_audience.iter().zip(&self.messages_by_audience);
        rooms.filter(|(members, _)| members.contains(node)).flat_map(|(_, messages)| messages).copied().collect()
    }
}

/// Lists the messages that the origin of `message` acknowledged before it. Returns `None` if the origin may also have
/// stored records that the history omits: it has restarted, or the sequence number in the ID counts further records.
fn list_predecessors(context: &Context, message: usize, send: &SentMessage) -> Option<Vec<usize>> {
    let origin = send.content.origin;
    let sequence: usize = context.messages.get_id(message).rsplit_once('-')?.1.parse().ok()?;
    let is_predecessor = |other: &SentMessage| other.content.origin == origin && other.ack_index < send.ack_index;
    let predecessors = context.messages.iter_acknowledged().filter(|(_, other)| is_predecessor(other));
    let predecessors = Vec::from_iter(predecessors.map(|(message, _)| message));
    // Sequence 0 is the record that starts the log, which every node that shows `message` has.
    let is_complete = sequence == predecessors.len() + 1 && context.faults.count_restarts(origin, send.saved_s) == 0;
    is_complete.then_some(predecessors)
}
