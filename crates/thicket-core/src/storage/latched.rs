//! Storage access whose first failure is kept for the node to check before it releases any output.

use std::ops::Range;
use std::sync::Arc;

use super::{HistoryQuery, Storage, StorageError};
use crate::message::{LogId, Message, MessageId, RoomId};
use crate::range_set::RangeSet;

pub(crate) struct Store<S: ?Sized = dyn Storage> {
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
