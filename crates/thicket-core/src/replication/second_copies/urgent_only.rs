//! The servers that have switched to only the urgent messages of a room at run time.
//!
//! Such a server neither stores nor requests the room's other messages. It does not fetch them when it switches back either, so a
//! record is never withdrawn.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::message::{Draft, Message, MessageKind, Priority, RoomId, ServerId};
use crate::storage::{StateKey, StorageError, Store, StoredState};

/// Each server, with the index of the room in the roster.
#[derive(Default)]
pub struct UrgentOnlyServers(BTreeSet<(ServerId, usize)>);

fn parse_record(message: &Message) -> Option<(ServerId, usize)> {
    Some((message.id.log.origin, u16::from_be_bytes(*message.payload.bytes.first_chunk()?).into()))
}

impl UrgentOnlyServers {
    /// At its first start, a release with this state applies the records that an earlier one has stored.
    pub fn load(stored: &StoredState, store: &mut Store) -> Result<Self, StorageError> {
        if let Some(servers) = stored.get_value(StateKey::UrgentOnlyServers)? {
            return Ok(Self(servers));
        }
        let servers = store
            .storage
            .read_records(MessageKind::URGENT_ONLY)?
            .iter()
            .filter_map(|record| parse_record(record))
            .collect();
        store.put_value(StateKey::UrgentOnlyServers, &servers);
        Ok(Self(servers))
    }

    pub fn contains_server(&self, server: ServerId, room_index: usize) -> bool {
        self.0.contains(&(server, room_index))
    }

    /// Returns the record with which a server announces its switch in the room at `room_index`.
    pub fn build_record(room_index: u16) -> Draft {
        let (room, kind, payload) = (RoomId::FEDERATION, MessageKind::URGENT_ONLY, room_index.to_be_bytes());
        Draft { room, kind, priority: Priority::Normal, user: Arc::default(), payload: payload.to_vec().into() }
    }

    /// Applies a [`MessageKind::URGENT_ONLY`] record, unless it is malformed.
    pub fn apply_record(&mut self, store: &mut Store, message: &Message) {
        if parse_record(message).is_some_and(|switch| self.0.insert(switch)) {
            store.put_value(StateKey::UrgentOnlyServers, &self.0);
        }
    }
}
