//! Storage access whose first failure is kept for the node to check before it releases any output.

use std::ops::Range;
use std::sync::Arc;

use super::{HistoryQuery, Storage, StorageError};
use crate::message::{LogId, Message, MessageId, MessageKind, RoomId, ServerId};
use crate::range_set::RangeSet;

pub struct Store<S: ?Sized = dyn Storage> {
    pub error: Option<StorageError>,
    pub storage: S,
}

impl Store {
    /// Returns the result of `operation`, or the default value if this or an earlier operation failed.
    pub fn run_operation<T: Default>(
        &mut self,
        operation: impl FnOnce(&mut dyn Storage) -> Result<T, StorageError>,
    ) -> T {
        if self.error.is_some() {
            return T::default();
        }
        operation(&mut self.storage).map_err(|error| self.error = Some(error)).unwrap_or_default()
    }

    pub fn read_messages(&mut self, log: LogId, sequences: Range<u32>, limit: usize) -> Vec<Arc<Message>> {
        if sequences.is_empty() {
            return Vec::new();
        }
        self.run_operation(|storage| storage.read_messages(log, sequences, limit))
    }

    pub fn read_message(&mut self, id: MessageId) -> Option<Arc<Message>> {
        self.read_messages(id.log, id.sequence..id.sequence.saturating_add(1), 1).pop()
    }

    pub fn read_room_history(&mut self, room: RoomId, query: HistoryQuery) -> Vec<Arc<Message>> {
        self.run_operation(|storage| storage.read_room_history(room, query))
    }

    /// Returns about `query.limit` of the messages that match `query`, and the rank from which those are complete.
    pub fn read_room_page(&mut self, room: RoomId, query: HistoryQuery) -> (Vec<Arc<Message>>, u64) {
        let messages = self.read_room_history(room, query);
        let Some(last) = messages.last().filter(|_| messages.len() == query.limit) else {
            return (messages, query.min_rank);
        };
        // Ranks can be equal, and the storage may have raised that of `last` after a disk loss.
        let min_rank = last.get_rank().clamp(query.min_rank, query.end_rank - 1);
        (self.read_room_history(room, HistoryQuery { min_rank, limit: usize::MAX, ..query }), min_rank)
    }

    /// Returns whether a [history enclosure](MessageKind::ROOM_HISTORY) that this server has sent or received has brought message `id` to `server`.
    pub fn is_enclosed(&mut self, server: ServerId, id: MessageId) -> bool {
        let relations = self.run_operation(|storage| storage.list_relations(id));
        relations.into_iter().filter(|relation| relation.kind == MessageKind::ROOM_HISTORY).any(|relation| {
            let enclosure = self.read_message(relation.message);
            enclosure.is_some_and(|enclosure| enclosure.kind == relation.kind && enclosure.is_addressed_to(server))
        })
    }

    /// Returns the sequence numbers in `sequences` that have no stored message.
    pub fn find_unstored(&mut self, log: LogId, sequences: &RangeSet) -> RangeSet {
        let mut unstored = sequences.clone();
        for mut range in sequences.iter() {
            while let messages @ [.., last] = &self.read_messages(log, range.clone(), 256)[..] {
                unstored.subtract(&messages.iter().map(|message| message.id.sequence).collect());
                range.start = last.id.sequence + 1;
            }
        }
        unstored
    }
}
