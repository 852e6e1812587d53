//! Writes what the logs release to the timeline that clients read.

use std::ops::Range;
use std::sync::Arc;

use super::Engine;
use crate::directory::find_subscribed_room;
use crate::event::Event;
use crate::log::{LogIndex, Release};
use crate::message::{Delivery, Gap, Message};
use crate::range_set::RangeSet;
use crate::storage::Store;

impl Engine {
    pub(super) fn write_timeline(&mut self, store: &mut Store) {
        while let Some(release) = self.logs.poll_release(store) {
            match release {
                Release::Message(message, delivery) => self.show_message(store, message, delivery),
                Release::Gap(gap) => self.show_gap(store, gap),
            }
        }
    }

    /// Shows what the newly stored `message` of `log` releases, or reports it as held.
    pub(super) fn show_or_hold(&mut self, store: &mut Store, log: LogIndex, message: &Arc<Message>) {
        self.write_timeline(store);
        self.events.extend(self.logs.is_held(log, message).then(|| Event::Held(message.clone())));
    }

    fn show_message(&mut self, store: &mut Store, message: Arc<Message>, delivery: Delivery) {
        // Joining before the log advances keeps the messages that follow the record in send order.
        if let Some(room) = find_subscribed_room(&message, self.config.server).filter(|_| delivery != Delivery::History)
        {
            self.logs.set_membership(store, room, true);
        }
        if store.run_operation(|storage| storage.show_message(&message, delivery)) {
            self.events.push(Event::Shown(message, delivery));
        }
    }

    /// Shows the parts of `gap` that are in no earlier gap.
    fn show_gap(&mut self, store: &mut Store, gap: Gap) {
        let shown = RangeSet::from_ranges(&store.run_operation(|storage| storage.list_gaps(gap.log)));
        for Range { start, end } in RangeSet::from(gap.start..gap.end).get_difference(&shown).iter() {
            store.run_operation(|storage| storage.show_gap(Gap { start, end, ..gap }));
            self.events.push(Event::Gap(Gap { start, end, ..gap }));
        }
    }
}
