//! Writes what the logs release to the timeline that clients read.

use std::ops::Range;
use std::sync::Arc;

use super::Engine;
use crate::event::Event;
use crate::log::{LogIndex, Release};
use crate::message::{Delivery, Gap, Message, MessageKind};
use crate::range_set::RangeSet;
use crate::storage::Store;
use crate::time::Instant;

impl Engine {
    /// The records with which the directory responds are appended, and wait for [`Self::publish_written`].
    pub(super) fn write_timeline(&mut self, now: Instant, store: &mut Store) {
        if self.logs.take_new_rollback() {
            self.directory.handle_rollback(store);
        }
        if self.directory.is_refilling() {
            self.directory.update_refill(store, Some(self.logs[self.logs.get_current()].id));
        }
        self.run_directory_actions(now, store);
        while let Some(release) = self.logs.poll_release(store) {
            match release {
                Release::Message(message, delivery) if self.directory.is_relevant(&message) => {
                    self.directory.receive_message(now, store, &message, delivery);
                    self.run_directory_actions(now, store);
                }
                Release::Message(message, delivery) => self.show_message(now, store, message, delivery),
                Release::Gap(gap) => self.show_gap(store, gap),
            }
        }
        self.erase_enclosures(now, store);
    }

    /// Shows what the newly stored `message` of `log` releases, or reports it as held.
    pub(super) fn show_or_hold(&mut self, now: Instant, store: &mut Store, log: LogIndex, message: &Arc<Message>) {
        self.write_timeline(now, store);
        if self.logs.is_held(log, message) {
            let is_reported = !self.directory.is_urgent_and_relevant(message)
                || self.directory.apply_held_message(now, store, message);
            self.events.extend(is_reported.then(|| Event::Held(message.clone())));
        }
    }

    /// Applies and reports the urgent held messages that a change of their room has made usable.
    pub(super) fn retry_held_messages(&mut self, now: Instant, store: &mut Store) {
        loop {
            let messages =
                self.directory.take_unusable_messages(store, |store| self.logs.list_held_messages(store, usize::MAX));
            if messages.is_empty() {
                return;
            }
            for message in messages {
                if let Some(log) = self.logs.find_log(message.id.log).filter(|&log| self.logs.is_held(log, &message)) {
                    let message = self.apply_stored_message(store, &message);
                    self.show_or_hold(now, store, log, &message);
                }
            }
            self.publish_written(now, store);
        }
    }

    pub(super) fn show_message(&mut self, now: Instant, store: &mut Store, message: Arc<Message>, delivery: Delivery) {
        let Some(message) = self.apply_released_message(now, store, message) else { return };
        let is_new = store.run_operation(|storage| storage.show_message(&message, delivery));
        if is_new && store.run_operation(|storage| storage.needs_send_order(&message, delivery)) {
            let order = self.logs.get_send_order(store, message.id.log);
            store.run_operation(|storage| storage.apply_send_order(&message, order));
        }
        // After a repair, the timeline may have a message whose acknowledgements were lost.
        if message.kind.is_acknowledgement() && (is_new || message.kind != MessageKind::ACKNOWLEDGEMENT_QUERY) {
            self.receive_acknowledgement(now, store, &message);
        }
        if message.kind.is_chat() {
            self.directory.handle_shown_message(now, store, (&message, delivery), is_new, &mut |store, id, end| {
                self.logs.compare_messages(store, id, end)
            });
        }
        if !is_new && message.kind == MessageKind::WITHDRAWAL {
            // After a repair, it returns to its previous position, and its tombstones may have returned before it.
            self.directory.retry_deferred_tombstones(now, store, message.room);
        }
        self.events.extend(is_new.then_some(Event::Shown(message, delivery)));
    }

    /// Shows the parts of `gap` that are in no earlier gap.
    pub(super) fn show_gap(&mut self, store: &mut Store, gap: Gap) {
        let shown = RangeSet::from_ranges(&store.run_operation(|storage| storage.list_gaps(gap.log)));
        for Range { start, end } in RangeSet::from(gap.start..gap.end).get_difference(&shown).iter() {
            store.run_operation(|storage| storage.show_gap(Gap { start, end, ..gap }));
            self.events.push(Event::Gap(Gap { start, end, ..gap }));
        }
    }
}
