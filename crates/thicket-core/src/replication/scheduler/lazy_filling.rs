//! Writes announcements, the answers to pulls and destinations into a frame, and acts on their fate.

use std::ops::Range;

use super::Scheduler;
use super::filling::FrameFiller;
use super::lazy_queue::{Announcement, PullAnswer};
use super::writer::SentItem;
use crate::log::LogIndex;
use crate::replication::lazy::{build_short_id, compute_ids_check, is_eligible};
use crate::replication::session::Session;
use crate::replication::subscriptions::Subscriptions;
use crate::replication::tuning::*;
use crate::replication::view::View;
use crate::time::Instant;
use crate::wire::destination::Destination;
use crate::wire::item::{Item, MAX_DESCRIBED_COUNT};
use crate::wire::lazy::{AnnouncedEntry, AnnouncementKind, Announcements, MAX_ENTRY_COUNT, PULL_INDEX_BITS};

fn build_announcements(view: &View, kind: AnnouncementKind, queued: &[(Announcement, Instant)]) -> Item {
    let build_entry = |&(Announcement { log, sequence, destination, is_urgent, .. }, _): &(Announcement, Instant)| {
        AnnouncedEntry { id: build_short_id(&view.logs[log], sequence), destination, is_urgent }
    };
    let ids = queued.iter().map(|(announcement, _)| (announcement.log, announcement.sequence));
    let check = (kind == AnnouncementKind::Pulled).then(|| compute_ids_check(view.logs, ids));
    Item::Announcements(Announcements { kind, entries: queued.iter().map(build_entry).collect(), check })
}

impl FrameFiller<'_, '_> {
    /// Returns the destinations that a live item states for the numbers that it skips.
    ///
    /// A peer behind a thin or a full link is the last to get a message, so no neighbour pulls from it.
    pub(super) fn describe_skipped(&self, log: LogIndex, skipped: Range<u32>) -> Vec<Destination> {
        let (view, link) = (self.view, self.session.link);
        let has_fades = view.links[link].path.outages.get_count(view.now) >= MIN_FADING_OUTAGE_COUNT;
        let max_wait_s = if has_fades { MAX_FADING_WAIT_FOR_DESTINATIONS_S } else { MAX_WAIT_FOR_DESTINATIONS_S };
        let is_useful = !skipped.is_empty()
            && is_eligible(view.links, link)
            && view.links[link].path.get_sustained_bps() >= MIN_DESCRIBED_BPS
            && self.scheduler.live.get_wait_s(view.now) < max_wait_s;
        let described = skipped.start.max(skipped.end.saturating_sub(MAX_DESCRIBED_COUNT))..skipped.end;
        let destinations = is_useful.then(|| self.destinations.describe_sequences(view, log, described));
        destinations
            .filter(|all| all.iter().any(|destination| *destination != Destination::Unknown))
            .unwrap_or_default()
    }

    /// Writes about `max_bits` of the announcements of `kind`.
    pub(super) fn write_announcements(&mut self, kind: AnnouncementKind, max_bits: usize) {
        let (view, queue) = (self.view, &mut self.scheduler.lazy);
        if queue.announcements.is_empty() || queue.is_overdue {
            return;
        }
        queue.announcements.retain(|&(Announcement { kind, log, sequence, .. }, due_at)| {
            let is_unsent = self.subscriptions.find_channel(log).is_none_or(|channel| channel.is_unsent(sequence));
            (is_unsent || kind == AnnouncementKind::Detour)
                && (kind == AnnouncementKind::Pulled || view.now.get_seconds_since(due_at) < ANNOUNCEMENT_TIMEOUT_S)
        });
        let max_count = max_bits.min(self.writer.get_free_bits()).div_ceil(ANNOUNCEMENT_BITS).min(MAX_ENTRY_COUNT);
        let same_kind = queue.announcements.iter().filter(|(queued, _)| queued.kind == kind);
        let mut sent = Vec::from_iter(same_kind.take(max_count).copied());
        while !sent.is_empty()
            && let Err(excess_bits) = self.writer.write_item(
                &self.session.compressor,
                &build_announcements(view, kind, &sent),
                SentItem::Announcements(sent.clone()),
                false,
            )
        {
            sent.truncate(sent.len().saturating_sub(excess_bits.div_ceil(ANNOUNCEMENT_BITS)));
        }
        let mut indexes = 0..sent.len();
        queue.announcements.retain(|(queued, _)| queued.kind != kind || indexes.next().is_none());
        queue.update_announcement_time();
        self.writer.contents.announced_count += sent.len() as u64;
    }

    /// Answers the urgent pulls, and the others that have waited for at least `min_wait_s`.
    pub(super) fn write_pull_answers(&mut self, min_wait_s: f64) -> bool {
        let now = self.view.now;
        let is_due =
            |answer: &mut PullAnswer| answer.is_urgent || now.get_seconds_since(answer.pulled_at) >= min_wait_s;
        while let Some(answer) = self.scheduler.lazy.answers.pop_front_if(is_due) {
            // An answer that needs more than a frame declines.
            let is_written = self.writer.get_free_bits() > 0
                && (self.write_pull_answer(answer)
                    || !self.writer.frame.has_content()
                        && self.write_pull_answer(PullAnswer { target: None, ..answer }));
            if !is_written {
                self.scheduler.lazy.answers.push_front(answer);
                return false;
            }
        }
        true
    }

    fn write_pull_answer(&mut self, answer: PullAnswer) -> bool {
        let (view, mut message, mut destinations) = (self.view, None, Vec::new());
        if let Some((log, sequence)) = answer.target {
            if self.subscriptions.find_channel(log).is_none_or(|channel| channel.is_unsent(sequence)) {
                message = view.read_messages(log, sequence..sequence + 1, 1).pop();
            }
            let lacking = sequence.saturating_sub(answer.lacking_count)..sequence;
            let described = self.destinations.describe_sequences(view, log, lacking).into_iter();
            destinations.extend(described.skip_while(|destination| *destination == Destination::Unknown));
        }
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
            *(if answer.is_resend { &mut contents.resent_count } else { &mut contents.sent_count }) += 1;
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
            SentItem::Pulled { answer, message, .. } if is_lost => {
                // A refusal stands, since the link may have forgotten its reason.
                let target = answer.target.filter(|_| message.is_some());
                self.lazy.enqueue_answer(PullAnswer { target, is_urgent: true, is_resend: true, ..answer });
                if let Some((log, sequence)) = target {
                    subscriptions.get_channel(log).in_flight.remove(sequence..sequence + 1);
                    subscriptions.resume_sequence(view, log, sequence);
                }
            }
            SentItem::Pulled {
                answer: PullAnswer { target: Some((log, sequence)), .. },
                message: Some(message),
                defined_user,
            } => {
                session.compressor.acknowledge_message(&message, defined_user);
                subscriptions.record_delivery(view, session, log, sequence);
            }
            _ => {}
        }
    }
}
