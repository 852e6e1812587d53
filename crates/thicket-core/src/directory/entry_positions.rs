//! Limits the history of a large private room to which an earlier release has invited this server, after a disk loss.
//!
//! That invitation has no frontier. At its upgrade the server therefore appends an *entry position* for each origin to its own log:
//! its subscription had brought nothing that was sent before that ID. A recovering server withholds the room's messages until it has its
//! own log, and then examines them again.

use std::collections::BTreeMap;

use super::history::is_enclosed;
use super::keys::Encryption;
use super::log_ends::{CompareMessages, MAX_LOG_ENDS};
use super::record::{Attachment, Record};
use super::state::RoomState;
use super::{Action, Directory, Outgoing, Room};
use crate::message::{Message, MessageId, Priority, RoomId};
use crate::storage::Store;

impl Directory {
    /// Queues the record of the entry positions in each room of an earlier release that needs them.
    pub(super) fn request_entry_positions(&mut self) {
        for room in self.table.list_rooms().filter(|room| room.is_private() && room.local.subscription.is_some()) {
            // A server that has fetched skipped messages has the whole history, or is about to get it.
            if !room.local.has_skipped_messages && room.id.get_creator() != Some(self.server) {
                let origins = room.list_past_servers().into_iter().filter(|&origin| origin != self.server).collect();
                self.actions.push_back(Action::RecordEntryPositions { room: room.id, origins });
            }
        }
    }

    /// Handles the result of an [`Action::RecordEntryPositions`] for the room `id`.
    pub fn record_entry_positions(
        &mut self,
        store: &mut Store,
        id: RoomId,
        ends: &[MessageId],
        compare_messages: CompareMessages,
    ) {
        let mut history = store.run_operation(|storage| storage.read_room_history(id, usize::MAX));
        let message_count = history.len();
        history.retain(|message| !is_enclosed(store, self.server, message));
        // A server that was sent no history has missed none.
        let room = self.table.get_room(id).filter(|_| history.len() < message_count);
        let Some(secret) = room.and_then(|room| Some(room.keys.first()?.secret)) else { return };
        let mut positions = BTreeMap::from_iter(ends.iter().map(|end| (end.log.origin, *end)));
        for message in history {
            if let Some(position) = positions.get_mut(&message.id.log.origin)
                && compare_messages(store, message.id, *position).is_le()
            {
                *position = message.id;
            }
        }
        for chunk in Vec::from_iter(positions.into_values()).chunks(MAX_LOG_ENDS) {
            let (record, attachments) =
                (Record::Private(RoomState::default()), [Attachment::EntryPositions(chunk.to_vec())]);
            let encryption = Encryption { secret, wraps_key: false, is_author_known: true };
            let outgoing =
                Outgoing::from_private_record(id, (&record, &attachments), Priority::Normal, Vec::new(), encryption);
            self.actions.push_back(Action::Send(outgoing));
        }
    }

    /// Returns whether the entry positions of `room` decide on `message`, which only a subscription has brought.
    pub(super) fn needs_entry_position(&self, store: &mut Store, room: &Room, message: &Message) -> bool {
        room.extension.lacks_frontier
            && room.extension.entry.is_none()
            && message.kind.is_chat()
            && message.id.log.origin != self.server
            && !message.addressing.recipients.contains(&self.server)
            && !is_enclosed(store, self.server, message)
    }

    /// Examines the messages of `room` again that were withheld during a recovery, once that has ended.
    pub(super) fn release_withheld_messages(&self, room: &mut Room) {
        if !self.is_recovering() && std::mem::take(&mut room.extension.has_withheld_messages) {
            room.local.has_skipped_messages = true;
            room.local.subscription.iter_mut().for_each(|subscription| subscription.backfilled_origins.clear());
        }
    }
}
