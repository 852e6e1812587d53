//! Applies urgent records that are held, and keeps the urgent held messages that a change of a room may make usable.
//!
//! A key, a removal or an appointment would otherwise wait behind its origin's backlog, and with it the previews and the
//! withdrawals that depend on it.

use std::sync::Arc;

use super::Directory;
use super::pending::Pass;
use thicket_base::message::{Message, MessageKind, Priority};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

fn is_record(message: &Message) -> bool {
    [MessageKind::Directory, MessageKind::MEMBER_START].contains(&message.kind)
}

impl Directory {
    /// Returns whether `message` needs [`Self::apply_held_message`] while it is held.
    pub fn is_urgent_and_relevant(&self, message: &Message) -> bool {
        message.priority == Priority::Urgent
            && message.id.log.origin != self.server
            && (message.kind.is_chat() || is_record(message))
            && self.is_relevant(message)
    }

    /// Merges a record, and returns whether any other message has a preview. Keeps a message for which that fails.
    pub fn apply_held_message(&mut self, now: Instant, store: &mut Store, message: &Arc<Message>) -> bool {
        if message.kind == MessageKind::MEMBER_START {
            self.hold_member_start(message);
            return false;
        }
        let is_record = is_record(message);
        let is_usable = match is_record {
            true => self.process_message(now, store, message, Pass::Held).is_ok(),
            false => self
                .preview_held_message(message)
                .inspect(|plaintext| self.handle_preview(now, store, plaintext))
                .is_some(),
        };
        self.held_messages.unusable_ids.extend((!is_usable).then_some(message.id));
        // The next part of its state may have arrived first.
        self.held_messages.is_stale |= is_usable && is_record && self.held_messages.applied_ids.insert(message.id);
        self.retry_pending_messages(now, store, |_| false);
        is_usable && !is_record
    }

    /// Returns the messages to pass to [`Self::apply_held_message`] again if they are still held.
    /// `list_held_messages` is called once after a start.
    pub fn take_unusable_messages(
        &mut self,
        store: &mut Store,
        list_held_messages: impl FnOnce(&mut Store) -> Vec<Arc<Message>>,
    ) -> Vec<Arc<Message>> {
        if !std::mem::replace(&mut self.held_messages.is_loaded, true) {
            let mut messages = list_held_messages(store);
            messages.retain(|message| {
                self.is_urgent_and_relevant(message)
                    && (is_record(message) || self.preview_held_message(message).is_none())
            });
            return messages;
        } else if !std::mem::take(&mut self.held_messages.is_stale) {
            return Vec::new();
        }
        std::mem::take(&mut self.held_messages.unusable_ids)
            .into_iter()
            .filter_map(|id| store.read_message(id))
            .collect()
    }

    /// Lets the urgent held `plaintext` end a leave, as it would once it is shown.
    pub(super) fn handle_preview(&mut self, now: Instant, store: &mut Store, plaintext: &Message) {
        if self.table.get_room(plaintext.room).is_some_and(|room| self.may_end_leave(room, plaintext)) {
            let mut room = self.copy_room(plaintext.room);
            room.extension.peer_text_rank = room.extension.peer_text_rank.max(plaintext.get_rank());
            self.save_room(now, store, room);
        }
    }
}
