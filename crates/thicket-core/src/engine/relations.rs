//! Sends replies, corrections and withdrawals, and erases withdrawn text.
//!
//! A withdrawn message is replaced by a *tombstone* with the same ID, which is relayed in its place, so the log has no gap.
//! A withdrawal and its target may arrive in either order. The storage indexes withdrawals and corrections by their target,
//! and each message is checked against that index when it is stored and when it is shown.

use std::sync::Arc;

use super::Engine;
use crate::event::SendError;
use crate::message::{Draft, Message, MessageId, MessageKind, RoomId};
use crate::storage::{Order, Relation, Store};
use crate::time::Instant;

impl Engine {
    pub fn send_relation(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        target: MessageId,
    ) -> Result<MessageId, SendError> {
        let (target, priority) = self.directory.check_relation(store, &draft, target)?;
        let draft = Draft { priority, ..draft };
        if !draft.kind.is_acknowledgement() {
            let is_withdrawal = draft.kind == MessageKind::WITHDRAWAL;
            let id = self.send_message(now, store, draft, Some(target))?;
            if is_withdrawal {
                self.directory.announce_withdrawal(now, store, id);
                self.publish_written(now, store);
            }
            return Ok(id);
        }
        self.directory.check_draft(store, &draft)?;
        let order = Order { id: target, room: draft.room };
        let id = match draft.kind {
            MessageKind::ACKNOWLEDGEMENT => self.send_acknowledgement(now, store, order, draft.user)?,
            _ => self.send_acknowledgement_query(now, store, order)?,
        };
        self.publish_written(now, store);
        Ok(id)
    }

    /// Applies the newly `stored` message without waiting for its turn, since it may be held for hours or only relayed.
    /// Returns it, or its tombstone.
    pub(super) fn apply_stored_message(&mut self, store: &mut Store, stored: &Arc<Message>) -> Arc<Message> {
        if stored.kind == MessageKind::TOMBSTONE {
            self.files.erase_files(store, stored.id);
        }
        let is_indexed = matches!(stored.kind, MessageKind::CORRECTION | MessageKind::WITHDRAWAL);
        let plaintext = is_indexed.then(|| self.directory.preview_message(stored)).flatten();
        self.apply_relations(store, stored, plaintext.as_deref()).unwrap_or_else(|| stored.clone())
    }

    /// Applies `plaintext` again, since its key may have come after it. Returns what is to be shown in its place.
    pub(super) fn apply_released_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        plaintext: Arc<Message>,
    ) -> Option<Arc<Message>> {
        // This one has replaced an enclosure.
        if plaintext.kind == MessageKind::TOMBSTONE && plaintext.user.is_empty() {
            return None;
        }
        if plaintext.kind == MessageKind::TOMBSTONE {
            let (id, room, corrected_id) = (plaintext.id, plaintext.room, plaintext.get_corrected_id());
            let is_withdrawn = |id| {
                list_relations(store, id, MessageKind::WITHDRAWAL).iter().any(|withdrawal| withdrawal.room == room)
            };
            // Any server can make up a tombstone.
            if self.directory.is_signed(room) && !corrected_id.into_iter().chain([id]).any(is_withdrawn) {
                self.directory.defer_tombstone(now, store, &plaintext);
                return None;
            }
            if let Some(target) = corrected_id {
                let relation = Relation { message: id, kind: MessageKind::CORRECTION, room };
                store.run_operation(|storage| storage.put_relation(target, relation));
            }
            // An enclosure may have brought the tombstone of a text that this server has stored as a relay.
            self.erase_message(store, id, room);
            return Some(plaintext);
        }
        match self.apply_relations(store, &plaintext, Some(&plaintext)) {
            Some(tombstone) => self.directory.preview_message(&tombstone),
            None => Some(plaintext),
        }
    }

    /// Indexes a correction or a withdrawal, and erases what is withdrawn. Returns the tombstone of `message` if it has one.
    fn apply_relations(
        &mut self,
        store: &mut Store,
        message: &Message,
        plaintext: Option<&Message>,
    ) -> Option<Arc<Message>> {
        let &Message { id, kind, .. } = message;
        // Only its origin corrects a message.
        let is_indexed = |(target, _): &(MessageId, _)| {
            kind == MessageKind::WITHDRAWAL || kind == MessageKind::CORRECTION && target.log.origin == id.log.origin
        };
        let reference =
            plaintext.and_then(|plaintext| Some((plaintext.get_target()?, plaintext.room))).filter(is_indexed);
        if let Some((target, room)) = reference {
            store.run_operation(|storage| storage.put_relation(target, Relation { message: id, kind, room }));
            if kind == MessageKind::WITHDRAWAL {
                self.erase_with_corrections(store, target, room);
            }
        }
        let withdrawable_ids = [id].into_iter().chain(reference.map(|(target, _)| target)).filter(|_| kind.has_text());
        let withdrawals =
            Vec::from_iter(withdrawable_ids.flat_map(|id| list_relations(store, id, MessageKind::WITHDRAWAL)));
        withdrawals.into_iter().find_map(|withdrawal| self.erase_message(store, id, withdrawal.room))
    }

    fn erase_with_corrections(&mut self, store: &mut Store, target: MessageId, room: RoomId) {
        self.erase_message(store, target, room);
        for correction in list_relations(store, target, MessageKind::CORRECTION) {
            self.erase_message(store, correction.message, room);
        }
    }

    /// Returns the tombstone of message `id`, or `None` unless that message is stored and is text of `room`.
    fn erase_message(&mut self, store: &mut Store, id: MessageId, room: RoomId) -> Option<Arc<Message>> {
        let enclosures = list_relations(store, id, MessageKind::ROOM_HISTORY).into_iter();
        self.outdated_enclosures
            .extend(enclosures.filter(|other| other.room == room).map(|other| (other.message, room)));
        let Some(stored) = store.read_message(id) else {
            self.files.erase_files(store, id);
            return None;
        };
        if !stored.kind.has_text() {
            return (stored.kind == MessageKind::TOMBSTONE).then_some(stored);
        }
        self.replace_with_tombstone(store, &stored, room)
    }

    fn replace_with_tombstone(&mut self, store: &mut Store, stored: &Message, room: RoomId) -> Option<Arc<Message>> {
        let tombstone = Arc::new(self.directory.build_tombstone(stored, room)?);
        store.run_operation(|storage| storage.replace_with_tombstone(&tombstone));
        self.files.erase_files(store, stored.id);
        Some(tombstone)
    }

    /// Records that the history `enclosure`, which an inviter has sent, has copies of the messages `message_ids`.
    pub(super) fn index_enclosure(
        &mut self,
        store: &mut Store,
        enclosure: MessageId,
        room: RoomId,
        message_ids: Vec<MessageId>,
    ) {
        let relation = Relation { message: enclosure, kind: MessageKind::ROOM_HISTORY, room };
        for id in message_ids {
            store.run_operation(|storage| storage.put_relation(id, relation));
            if store.read_message(id).is_some_and(|message| message.kind == MessageKind::TOMBSTONE)
                || list_relations(store, id, MessageKind::WITHDRAWAL).iter().any(|withdrawal| withdrawal.room == room)
            {
                self.outdated_enclosures.insert(enclosure, room);
            }
        }
    }

    /// An enclosure may not have reached its invitees yet, so its origin sends them its other messages again.
    pub(super) fn erase_enclosures(&mut self, now: Instant, store: &mut Store) {
        while let Some((id, room)) = self.outdated_enclosures.pop_first() {
            let Some(stored) = store.read_message(id).filter(|stored| stored.kind == MessageKind::ROOM_HISTORY) else {
                continue;
            };
            if id.log.origin == self.config.server {
                self.directory.resend_enclosure(now, store, &stored);
            }
            self.replace_with_tombstone(store, &stored, room);
            self.run_directory_actions(now, store);
        }
    }
}

fn list_relations(store: &mut Store, target: MessageId, kind: MessageKind) -> Vec<Relation> {
    let mut relations = store.run_operation(|storage| storage.list_relations(target));
    relations.retain(|relation| relation.kind == kind);
    relations
}
