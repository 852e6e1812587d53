//! What the storage indexes about the messages that refer to another one.

use rustc_hash::FxHashMap;

use crate::message::{Acknowledgement, MessageId, MessageKind, RoomId, ServerId};

/// A stored message that refers to a target. The target need not be stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Relation {
    pub message: MessageId,
    /// The kind that `message` had when it was indexed. It may be a tombstone since.
    pub kind: MessageKind,
    pub room: RoomId,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredAcknowledgement {
    pub entry: Acknowledgement,
    /// The first stored message that had the entry. Deleting that message deletes the entry.
    pub carrier: MessageId,
    pub state: AcknowledgementState,
}

/// A message that users acknowledge, and the room that it is in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Order {
    pub id: MessageId,
    pub room: RoomId,
}

impl Order {
    pub fn get_origin(self) -> ServerId {
        self.id.log.origin
    }
}

/// How far an acknowledgement is known to have come. It only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AcknowledgementState {
    /// This server may yet have to send it to the order's origin.
    Pending,
    /// Its collector has had time to pass it on. This server sends it again only if that collector disappears.
    Delegated,
    /// It is at the order's origin, or on its way there.
    Forwarded,
    /// The order's origin has listed it in an answer.
    Confirmed,
}

/// Lists of values by target, with a rollback, for [`MemoryStorage`](super::MemoryStorage).
#[derive(Clone)]
pub(super) struct TargetIndex<T> {
    lists: FxHashMap<MessageId, Vec<T>>,
    /// The lists that the open transaction has replaced, oldest first.
    undo_log: Vec<(MessageId, Vec<T>)>,
}

impl<T> Default for TargetIndex<T> {
    fn default() -> Self {
        Self { lists: FxHashMap::default(), undo_log: Vec::new() }
    }
}

impl<T: Clone> TargetIndex<T> {
    pub fn get_list(&self, target: MessageId) -> &[T] {
        self.lists.get(&target).map_or(&[], Vec::as_slice)
    }

    pub fn iter_values(&self) -> impl Iterator<Item = &T> {
        self.lists.values().flatten()
    }

    pub fn edit_list(&mut self, target: MessageId) -> &mut Vec<T> {
        let list = self.lists.entry(target).or_default();
        if self.undo_log.last().is_none_or(|(other, _)| *other != target) {
            self.undo_log.push((target, list.clone()));
        }
        list
    }

    pub fn remove_values(&mut self, is_removed: impl Fn(&T) -> bool) {
        let lists = self.lists.iter().filter(|(_, list)| list.iter().any(&is_removed));
        for target in Vec::from_iter(lists.map(|(&target, _)| target)) {
            self.edit_list(target).retain(|value| !is_removed(value));
        }
    }

    pub fn has_writes(&self) -> bool {
        !self.undo_log.is_empty()
    }

    pub fn commit(&mut self) {
        self.undo_log.clear();
    }

    pub fn roll_back(&mut self) {
        self.lists.extend(self.undo_log.drain(..).rev());
    }
}
