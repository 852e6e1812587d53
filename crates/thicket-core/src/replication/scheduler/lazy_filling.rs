//! Writes announcements and the answers to pulls into a frame, and acts on their fate.

use super::Scheduler;
use super::filling::FrameFiller;
use super::lazy_queue::{Announcement, PullAnswer};
use super::writer::SentItem;
use crate::message::{MessageId, MessageKind};
use crate::replication::lazy::build_short_id;
use crate::replication::session::Session;
use crate::replication::subscriptions::Subscriptions;
use crate::replication::tuning::*;
use crate::replication::view::View;
use crate::wire::item::Item;
use crate::wire::lazy::{AnnouncementKind, Announcements, MAX_ENTRY_COUNT, PULL_INDEX_BITS, compute_check};

impl FrameFiller<'_, '_> {
    /// Writes about `max_bits` of the announcements whose [`Announcement::is_watched`] equals `is_watched`.
    pub(super) fn write_announcements(&mut self, is_watched: bool, mut max_bits: usize) {
        let (view, queue) = (self.view, &mut self.scheduler.lazy);
        if queue.announcements.is_empty() || queue.is_overdue {
            return;
        }
        queue.announcements.retain(|&(Announcement { kind, log, sequence, .. }, due_at)| {
            let is_unsent = self.subscriptions.find_channel(log).is_none_or(|channel| channel.is_unsent(sequence));
            let timeout_s = if kind == AnnouncementKind::Pulled { f64::INFINITY } else { ANNOUNCEMENT_TIMEOUT_S };
            (is_unsent || kind == AnnouncementKind::Detour) && view.now.get_seconds_since(due_at) < timeout_s
        });
        while let Some(&(first, _)) = queue.announcements.iter().find(|(queued, _)| queued.is_watched() == is_watched)
            && let max_count @ 1.. = max_bits.min(self.writer.get_free_bits()).div_ceil(ANNOUNCEMENT_BITS)
        {
            let same_kind = queue.announcements.iter().filter(|(queued, _)| queued.kind == first.kind);
            let mut sent = Vec::from_iter(same_kind.take(max_count.min(MAX_ENTRY_COUNT)).copied());
            while !sent.is_empty() {
                let entries = sent
                    .iter()
                    .map(|(queued, _)| (build_short_id(&view.logs[queued.log], queued.sequence), queued.destination));
                let ids = sent
                    .iter()
                    .map(|(queued, _)| MessageId { log: view.logs[queued.log].id, sequence: queued.sequence });
                let check = (first.kind == AnnouncementKind::Pulled).then(|| compute_check(ids));
                let item = Item::Announcements(Announcements { kind: first.kind, entries: entries.collect(), check });
                let Err(excess_bits) = self.writer.write_item(
                    &self.session.compressor,
                    &item,
                    SentItem::Announcements(sent.clone()),
                    false,
                ) else {
                    break;
                };
                sent.truncate(sent.len().saturating_sub(excess_bits.div_ceil(ANNOUNCEMENT_BITS)));
            }
            if sent.is_empty() {
                break;
            }
            queue.announcements.retain({
                let mut indexes = 0..sent.len();
                move |(queued, _)| queued.kind != first.kind || indexes.next().is_none()
            });
            max_bits = max_bits.saturating_sub(sent.len() * ANNOUNCEMENT_BITS);
            self.writer.contents.announced_count += sent.len() as u64;
        }
        queue.update_announcement_time();
    }

    /// Answers the pulls that have waited for at least `min_wait_s`.
    pub(super) fn write_pull_answers(&mut self, min_wait_s: f64) -> bool {
        let is_due = |answer: &mut PullAnswer| {
            answer.is_resend || self.view.now.get_seconds_since(answer.pulled_at) >= min_wait_s
        };
        while let Some(answer) = self.scheduler.lazy.answers.pop_front_if(is_due) {
            let had_content = self.writer.frame.has_content();
            let is_written = self.writer.get_free_bits() > 0
                && (self.write_pull_answer(answer)
                    || !had_content && self.write_pull_answer(PullAnswer { target: None, ..answer }));
            if !is_written {
                self.scheduler.lazy.answers.push_front(answer);
                return false;
            }
        }
        true
    }

    fn write_pull_answer(&mut self, answer: PullAnswer) -> bool {
        let view = self.view;
        let message = answer.target.and_then(|(log, sequence)| {
            let is_unsent = self.subscriptions.find_channel(log).is_none_or(|channel| channel.is_unsent(sequence));
            view.read_messages(log, sequence..sequence + 1, 1).pop().filter(|_| is_unsent)
        });
        let destinations = answer.target.map_or(Vec::new(), |(log, sequence)| {
            let described = self.destinations.describe_sequences(
                view,
                log,
                sequence.saturating_sub(answer.lacking_count)..sequence,
            );
            described
                .into_iter()
                .skip_while(|destination| *destination == crate::wire::destination::Destination::Unknown)
                .collect()
        });
        let (body, defined_user) = message.as_ref().map(|message| self.encode_body(message)).unzip();
        let item = Item::Pulled { index: answer.number % (1 << PULL_INDEX_BITS), destinations, body };
        let sent = SentItem::Pulled { answer, message: message.clone(), defined_user: defined_user.flatten() };
        if self.writer.write_item(&self.session.compressor, &item, sent, answer.is_resend).is_err() {
            return false;
        }
        if let Some(((log, sequence), message)) = answer.target.zip(message) {
            self.session.compressor.record_message(self.writer.frame.number, &message);
            self.subscriptions.get_channel(log).in_flight.insert(sequence..sequence + 1);
            let contents = &mut self.writer.contents;
            *(if answer.is_resend { &mut contents.resent_count } else { &mut contents.sent_count }) +=
                u64::from(message.kind != MessageKind::Lineage);
            contents.pulled_count += u64::from(!answer.is_resend);
        }
        true
    }
}

impl Scheduler {
    /// Acts on the peer's verdict on an `item` that is announcements or the answer to a pull.
    pub(super) fn handle_lazy_outcome(
        &mut self,
        view: &View,
        session: &mut Session,
        subscriptions: &mut Subscriptions,
        item: SentItem,
        is_lost: bool,
    ) {
        match item {
            SentItem::Announcements(sent) if is_lost => {
                sent.into_iter().rev().for_each(|queued| self.lazy.announcements.push_front(queued));
                self.lazy.update_announcement_time();
            }
            SentItem::Pulled { answer, message, defined_user } => {
                if is_lost {
                    self.lazy.answers.push_front(PullAnswer { is_resend: true, ..answer });
                }
                let Some(((log, sequence), message)) = answer.target.zip(message) else { return };
                if is_lost {
                    subscriptions.get_channel(log).in_flight.remove(sequence..sequence + 1);
                    subscriptions.resume_sequence(view, log, sequence);
                } else {
                    session.compressor.acknowledge_message(&message, defined_user);
                    subscriptions.record_delivery(view, session, log, sequence);
                }
            }
            _ => {}
        }
    }
}
