//! Handles the messages that the engine has added to the timeline.

use super::entries::{EntryKey, put_entry};
use super::frontier::CompareMessages;
use super::obstacle::Obstacle;
use super::{Access, Directory, Room};
use thicket_base::message::{Delivery, Message, MessageKind, RoomId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

impl Directory {
    /// Reports that the chat message `plaintext` is in the timeline. `is_new` is whether it was not there before.
    pub fn handle_shown_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        (plaintext, delivery): (&Message, Delivery),
        is_new: bool,
        compare_messages: CompareMessages,
    ) {
        if is_new && plaintext.kind == MessageKind::WITHDRAWAL && self.is_signed(plaintext.room) {
            self.handle_shown_withdrawal(now, store, plaintext);
        }
        let Some(shown_room) = self.table.get_room(plaintext.room).filter(|room| room.is_private()).cloned() else {
            return;
        };
        if shown_room.get_access() != Some(Access::Direct) {
            let frontier = self.shown_frontiers.entry(plaintext.room).or_default();
            if let Some(position) = frontier.insert_message(plaintext, is_new && delivery == Delivery::InOrder) {
                put_entry(store, &EntryKey::Position(plaintext.room, plaintext.id.log.origin), Some(&position));
            }
        }
        let Some(message) = is_new.then(|| store.read_message(plaintext.id)).flatten() else { return };
        let mut room = Room::clone(&shown_room);
        self.record_direct_text(&mut room, plaintext);
        self.review_shown_message(now, &mut room, &message);
        // A task may be waiting for this message.
        self.unserved_rooms.extend(room.has_unserved_members().then_some(room.id));
        if self.is_recovering_room(&room) {
            room.extension.has_unforwarded_messages = true;
        } else {
            let (is_own, is_late) = (message.id.log.origin == self.server, delivery != Delivery::History);
            let mut servers =
                Vec::from_iter(if is_own { room.list_servers() } else { room.local.sponsored_servers.clone() });
            servers.retain(|&server| {
                // An own message can return from a lost disk after this server has served its members.
                let is_queued = is_own
                    && room.extension.tasks.get(&server).is_some_and(|task| {
                        task.own_rank.is_some_and(|rank| {
                            (rank..task.examined_rank.unwrap_or(u64::MAX)).contains(&message.get_rank())
                        })
                    });
                let is_delivered = message.is_addressed_to(server)
                    || room.is_delivered(server, &message) && (is_own || room.state.is_subscribed(server));
                !(server == self.server || is_delivered || is_queued || room.extension.has_unforwarded_messages)
                    && self.is_due(store, (&room, server), &message, is_late, compare_messages)
                    && !store.is_enclosed(server, message.id)
            });
            if !servers.is_empty() {
                self.send_enclosures(&mut room, &servers, &[message], true);
            }
        }
        self.save_room(now, store, room);
    }

    /// Handles the first display of the withdrawal `plaintext` in a signed room, and retries the tombstones that have waited for it.
    pub(super) fn handle_shown_withdrawal(&mut self, now: Instant, store: &mut Store, plaintext: &Message) {
        // A server accepts its own earlier keys, but cannot tell their thief's messages from those that its disk has lost.
        let room = self.copy_room(plaintext.room);
        if plaintext.id.log.origin != self.server || !self.is_withdrawal_outdated(store, &room, plaintext.id) {
            self.record_verified_withdrawal(now, store, plaintext.id);
        }
        self.retry_deferred_tombstones(now, store, room.id);
    }

    /// Follows the storing of a verified withdrawal in `room`. Only a signed room defers tombstones.
    pub fn retry_deferred_tombstones(&mut self, now: Instant, store: &mut Store, room: RoomId) {
        if self.is_signed(room) {
            self.stale_hints.insert(Obstacle::Authority(room).get_hint());
            self.retry_pending_messages(now, store, |_| false);
        }
    }
}
