//! Spends the space of each frame: urgent messages, then repairs, then live messages, then catch-up, the urgent part first.
//!
//! An urgent message that overtakes messages of its log leaves a hole in its subscription, so they follow it as a repair.

use std::sync::Arc;

use super::Scheduler;
use super::fair_queue::{FairQueue, QueuedMessage, compute_share_s, must_precede};
use super::writer::{DataWriter, FrameContents, SentItem};
use crate::link::FrameBuilder;
use crate::log::LogIndex;
use crate::message::{Message, MessageKind, Priority};
use crate::range_set::OPEN_END;
use crate::replication::fragments::TransferClass;
use crate::replication::lazy::Destinations;
use crate::replication::session::Session;
use crate::replication::subscriptions::{Answer, ScanKind, SubscriptionKey, Subscriptions, Supply};
use crate::replication::tuning::*;
use crate::replication::view::View;
use crate::wire::body::Body;
use crate::wire::item::{Item, MAX_DESCRIBED_COUNT, StartCode};
use crate::wire::lazy::AnnouncementKind;
use crate::wire::room_code::RoomCode;
use crate::wire::user_code::UserCode;
use crate::wire::user_table::UserKey;

#[derive(PartialEq)]
enum ScanOutcome {
    Written,
    FrameFull,
    Exhausted,
}

/// Fills one frame. Its `write_*` functions return `false` if the frame filled up first.
pub struct FrameFiller<'a, 'b> {
    pub(super) view: &'a View<'b>,
    pub(super) session: &'a mut Session,
    pub(super) subscriptions: &'a mut Subscriptions,
    pub(super) scheduler: &'a mut Scheduler,
    pub(super) destinations: &'a Destinations,
    pub(super) writer: DataWriter<'a>,
    /// How many transfers this frame has started, and how many it has not because their class has too many.
    started_transfer_count: usize,
    refused_transfer_count: usize,
}

impl<'a, 'b> FrameFiller<'a, 'b> {
    pub fn new(
        view: &'a View<'b>,
        session: &'a mut Session,
        subscriptions: &'a mut Subscriptions,
        scheduler: &'a mut Scheduler,
        destinations: &'a Destinations,
        frame: &'a mut FrameBuilder,
    ) -> Self {
        let writer = DataWriter::new(frame, &mut session.compressor, view.minute);
        Self {
            view,
            session,
            subscriptions,
            scheduler,
            destinations,
            writer,
            started_transfer_count: 0,
            refused_transfer_count: 0,
        }
    }

    /// Appends the data section.
    pub fn fill_frame(mut self) -> FrameContents {
        let (view, link, is_urgent_only) = (self.view, self.session.link, self.writer.frame.is_urgent_only);
        if self.scheduler.live.has_deferred_messages() {
            self.scheduler.promote_deferred_messages(view.now, view.links[link].path.get_urgent_bps(), is_urgent_only);
        }
        if is_urgent_only {
            let _ = self.write_messages(Priority::Urgent)
                && self.write_fragments(|class| class == TransferClass::UrgentLive)
                && self.write_urgent_backlog();
            self.scheduler.has_urgent_fragments = !self.write_fragments(TransferClass::is_urgent);
        } else {
            self.write_all_classes();
            let mut transfers = self.scheduler.transfers.unfinished.iter();
            self.scheduler.has_urgent_fragments =
                transfers.any(|transfer| transfer.get_class().is_urgent() && !transfer.unsent.is_empty());
        }
        self.scheduler.overflows.update_estimates(self.subscriptions);
        self.scheduler.review_urgent_backlog(view, link, self.subscriptions);
        let (data, contents) =
            self.writer.finish_section(&self.session.compressor, self.scheduler.waiting_since.is_none());
        self.scheduler.sent_data.extend(data);
        contents
    }

    fn write_all_classes(&mut self) {
        let (now, scheduler) = (self.view.now, &mut *self.scheduler);
        let path = &self.view.links[self.session.link].path;
        let dedicated_bps = path.has_own_transmitter().then(|| path.get_sustained_bps());
        let is_long_catch_up =
            |bps| self.subscriptions.count_catch_up(self.view) as f64 > FULL_FRAME_CATCH_UP_PER_BPS * bps;
        if scheduler.prefers_full_frame(now, dedicated_bps) || dedicated_bps.is_some_and(is_long_catch_up) {
            self.writer.frame.target_bits = self.writer.frame.limit_bits;
        }
        let (has_credit, is_transfer_turn) = (scheduler.catch_up_credit > 0, scheduler.transfers.take_turn());
        let may_expedite = scheduler.live.get_wait_s(now) < MAX_WAIT_FOR_EXPEDITING_S
            && self.subscriptions.scans[ScanKind::CatchUp as usize].is_empty()
            && path.has_own_transmitter();
        let has_spare_time = scheduler.live.get_wait_s(now) < MAX_WAIT_FOR_ANNOUNCEMENTS_S;
        self.write_announcements(AnnouncementKind::Detour, usize::MAX);
        self.write_announcements(AnnouncementKind::Pulled, usize::MAX);
        let announced_bits = self.writer.get_bit_count();
        let is_drained = self.write_messages(Priority::Urgent);
        if may_expedite && is_drained && self.writer.get_bit_count() > announced_bits {
            self.writer.frame.expedite_content();
        }
        if has_spare_time {
            let max_bits = ANNOUNCEMENT_SHARE * self.writer.frame.target_bits as f64;
            self.write_announcements(AnnouncementKind::Watched, max_bits as usize);
        }
        let is_drained = is_drained
            && self.write_fragments(|class| class == TransferClass::UrgentLive)
            && (!is_transfer_turn || has_credit || self.write_fragments(TransferClass::is_live))
            // On a small share, live messages would hide the urgent backlog from the peer, which would then give that share away.
            && (!self.subscriptions.has_peer_returned || self.write_urgent_backlog())
            && self.write_scans(ScanKind::Repair, usize::MAX)
            && (!has_credit || self.write_urgent_backlog() && self.write_scans(ScanKind::CatchUp, 1))
            && self.write_pull_answers(MAX_PULL_WAIT_S)
            && self.write_messages(Priority::Normal)
            && self.write_pull_answers(0.0)
            && self.write_scans(ScanKind::Repair, usize::MAX)
            && self.write_fragments(TransferClass::is_live)
            && self.write_urgent_backlog()
            && self.write_scans(ScanKind::CatchUp, usize::MAX);
        if !is_drained {
            self.pack_short_messages();
        }
        let is_drained = self.write_fragments(|_| true) && is_drained;
        self.write_announcements(AnnouncementKind::Watched, usize::MAX);

        let (mut has_live_fragments, mut has_catch_up_fragments) = (false, false);
        for (index, _) in self.list_active_transfers() {
            let transfer = &self.scheduler.transfers.unfinished[index];
            *(if transfer.get_class().is_live() { &mut has_live_fragments } else { &mut has_catch_up_fragments }) |=
                !transfer.unsent.is_empty();
        }
        let Self { subscriptions, scheduler, writer, .. } = self;
        let has_scans = subscriptions.has_due_scans();
        // Only frames that leave both kinds waiting count, so that the use of spare capacity is free.
        scheduler.catch_up_credit =
            if (has_scans || has_catch_up_fragments) && (scheduler.live.get_bit_count() > 0 || has_live_fragments) {
                scheduler.catch_up_credit.min(0) + writer.get_bit_count() as i64
            } else {
                -INITIAL_DEBT_BITS
            };
        if is_drained && !has_scans {
            (scheduler.waiting_since, subscriptions.waiting_since) = (None, None);
        }
    }

    fn get_queue(&mut self, priority: Priority) -> &mut FairQueue {
        if priority == Priority::Urgent { &mut self.scheduler.urgent } else { &mut self.scheduler.live }
    }

    fn write_messages(&mut self, priority: Priority) -> bool {
        while let Some(queued) = self.get_queue(priority).pop_front() {
            if !self.write_queued_message(&queued) {
                self.get_queue(priority).push_front(queued);
                return false;
            }
        }
        true
    }

    /// Fills the space that the next message did not fit into with shorter live messages of other logs.
    fn pack_short_messages(&mut self) {
        while let Some((index, queued)) = self.scheduler.live.remove_best_fit(self.writer.get_free_bits()) {
            if !self.write_queued_message(&queued) {
                return self.scheduler.live.insert_at(index, queued);
            }
        }
    }

    fn write_queued_message(&mut self, queued: &QueuedMessage) -> bool {
        let supply = Supply::open(self.view, self.subscriptions.get_channel(queued.key.log), queued.key.replica);
        let answer = supply.and_then(|supply| supply.build_answer(&queued.message));
        answer.is_none_or(|answer| self.write_answer(answer, true, queued.is_resend))
    }

    /// Gives up to `turn_count` subscriptions a turn: one answer for a repair, and up to the rest of the frame for catch-up,
    /// whose headers are shorter in a run. A transfer ends its subscription's turn, and precedes the next turn of catch-up.
    fn write_scans(&mut self, kind: ScanKind, turn_count: usize) -> bool {
        let write_transfers = |filler: &mut Self| {
            kind != ScanKind::CatchUp || filler.write_fragments(|class| class == TransferClass::CatchUp)
        };
        if !write_transfers(self) {
            return false;
        }
        if kind == ScanKind::CatchUp && self.subscriptions.is_paused {
            return true;
        }
        let prefers_oldest =
            kind == ScanKind::CatchUp && !self.writer.frame.number.is_multiple_of(ROUND_ROBIN_PERIOD_FRAMES);
        let (mut written_bits, mut turn_index, mut refused_keys) = (0, 0, Vec::new());
        let mut has_space = true;
        while has_space && turn_index < turn_count {
            if prefers_oldest && (turn_index == 0 || written_bits > 0) {
                self.subscriptions.promote_oldest_scan(self.view.minute.saturating_sub(MIN_ORDERED_BACKLOG_MINUTES));
            }
            let Some(key) = self.subscriptions.scans[kind as usize].pop_front() else { break };
            let (start_bits, transfer_count) = (self.writer.get_bit_count(), self.started_transfer_count);
            let refused_count = self.refused_transfer_count;
            let mut outcome = self.write_next_answer(key, kind);
            while kind == ScanKind::CatchUp
                && outcome == ScanOutcome::Written
                && self.started_transfer_count == transfer_count
            {
                outcome = self.write_next_answer(key, kind);
            }
            written_bits = self.writer.count_bits_since(start_bits);
            // The fragments of a live transfer are not charged, so the scan would otherwise take every free slot.
            let started =
                self.scheduler.transfers.unfinished.last().filter(|_| self.started_transfer_count > transfer_count);
            if let Some(transfer) =
                started.filter(|transfer| kind == ScanKind::CatchUp && transfer.get_class().is_live())
            {
                written_bits += transfer.message.payload.bit_count;
            }
            self.charge_catch_up(written_bits);
            if self.refused_transfer_count > refused_count {
                refused_keys.push(key);
            } else if outcome == ScanOutcome::FrameFull && written_bits == 0 {
                self.subscriptions.scans[kind as usize].push_front(key);
                has_space = false;
            } else {
                self.subscriptions.get_channel(key.log).subscriptions[key.replica].is_scheduled[kind as usize] = false;
                if outcome != ScanOutcome::Exhausted {
                    self.subscriptions.schedule_scan(self.view.now, key, kind);
                }
                has_space = outcome != ScanOutcome::FrameFull && write_transfers(self);
                turn_index += 1;
            }
        }
        // A subscription that waits for another transfer to end does not hold up the others.
        self.subscriptions.scans[kind as usize].extend(refused_keys);
        has_space
    }

    fn charge_catch_up(&mut self, bit_count: usize) {
        self.scheduler.catch_up_credit -= bit_count as i64 * (LIVE_BITS_PER_CATCH_UP_BIT + 1);
    }

    /// Gives the subscriptions one urgent message a turn, so that the oldest of all logs go first.
    fn write_urgent_backlog(&mut self) -> bool {
        self.scheduler.has_urgent_backlog = true;
        while self.write_fragments(|class| class == TransferClass::UrgentCatchUp) {
            let Some((answer, next_start)) = self.subscriptions.find_urgent_answer(self.view) else {
                self.scheduler.has_urgent_backlog = false;
                return true;
            };
            let start_bits = self.writer.get_bit_count();
            if !self.write_answer(answer, false, false) {
                break;
            }
            self.charge_catch_up(self.writer.count_bits_since(start_bits));
            self.subscriptions.finish_urgent_turn(self.view.now, Some(next_start));
        }
        false
    }

    fn write_next_answer(&mut self, key: SubscriptionKey, kind: ScanKind) -> ScanOutcome {
        let (view, channel) = (self.view, &*self.subscriptions.get_channel(key.log));
        let fetched = if key.replica == 0 { channel.find_fetched_message(view) } else { None };
        let (mut has_backlog, is_congested) =
            (fetched.is_some(), self.scheduler.live.get_wait_s(view.now) >= MAX_WAIT_FOR_REPAIRS_S);
        let answer = fetched
            .filter(|_| kind == ScanKind::CatchUp)
            .or_else(|| Supply::open(view, channel, key.replica)?.scan_pending(kind, is_congested, &mut has_backlog));
        if has_backlog {
            self.subscriptions.schedule_scan(view.now, key, ScanKind::CatchUp);
            // A scan for urgent messages stops while the subscription is blocked.
            self.subscriptions.schedule_urgent_scan(view.now, key, OPEN_END);
        }
        if kind == ScanKind::CatchUp {
            let minute = answer.as_ref().and_then(|answer| Some(answer.message.as_ref()?.sent_minute));
            self.subscriptions.get_channel(key.log).subscriptions[key.replica].catch_up_minute = minute;
        }
        let Some(answer) = answer else { return ScanOutcome::Exhausted };
        // A live message that the scan reaches first stays live, or the next hop would send it after its backlog.
        let live_index = self.scheduler.live.find_message(key, answer.sequences.end - 1);
        if !self.write_answer(answer, kind == ScanKind::Repair || live_index.is_some(), false) {
            return ScanOutcome::FrameFull;
        }
        live_index.and_then(|index| self.scheduler.live.remove_at(index));
        ScanOutcome::Written
    }

    /// Writes `answer` and the filtered ranges that its message would be held for, or starts a transfer if no frame can hold
    /// the message.
    ///
    /// Those ranges share a frame with the message or with a fragment. In a frame of their own they could arrive second,
    /// and then miss the message on every later hop.
    fn write_answer(&mut self, answer: Answer, is_live: bool, is_resend: bool) -> bool {
        if self.writer.get_free_bits() == 0 {
            return false;
        }
        let Some(message) = &answer.message else { return self.write_item(&answer, is_live, is_resend) };
        let (log, had_content) = (answer.key.log, self.writer.frame.has_content());
        let ranges = self.subscriptions.get_channel(log).list_releasing_ranges(self.view, &answer, message);
        // Fragments skip no sequence numbers.
        let skipped = Answer { sequences: answer.sequences.start..message.id.sequence, message: None, ..answer };
        let is_long = message.payload.bit_count > self.writer.frame.limit_bits;
        let range_count = ranges.len() + usize::from(is_long && !skipped.sequences.is_empty());
        let message_bits = if is_long { MIN_FRAGMENT_BITS } else { message.payload.bit_count + 8 * message.user.len() };
        let needed_bits = message_bits + (range_count + 2) * FILTERED_RANGE_BITS;
        if had_content && range_count > 0 && self.writer.get_remaining_bits() < needed_bits
            || is_long && !self.start_transfer(log, message, is_live)
        {
            return false;
        }
        // What does not fit stays pending, and a repair scan sends it.
        ranges.iter().all(|range| self.write_item(range, is_live, false));
        if !is_long {
            if self.write_item(&answer, is_live, is_resend) {
                return true;
            }
            if had_content || !self.start_transfer(log, message, is_live) {
                return false;
            }
        }
        if !skipped.sequences.is_empty() {
            self.write_item(&skipped, is_live, false);
        } else if ranges.is_empty() {
            return true;
        }
        self.writer.reserve_bits(MIN_FRAGMENT_BITS);
        if let Some(transfer) = self.scheduler.transfers.unfinished.last_mut() {
            self.writer.write_transfer(&self.session.compressor, transfer, answer.stream, 0);
        }
        self.subscriptions.schedule_scan(self.view.now, answer.key, ScanKind::Repair);
        true
    }

    /// Returns the code of `message` as the frame's next item, and the user index that this code defines.
    pub(super) fn encode_body(&mut self, message: &Message) -> (Body, Option<UserKey>) {
        let (view, link, compressor) = (self.view, self.session.link, &mut self.session.compressor);
        let room = RoomCode::from_room(&view.config.federation, message.room, |room| {
            view.forest.find_peer_room_index(link, room)
        });
        let clock_code = compressor.encode_clock(self.writer.frame.number, message, self.writer.has_room(room));
        let origin = message.id.log.origin;
        let body = Body::from_message(message, |_| room, |name| compressor.encode_user(origin, name), clock_code);
        let defined_user = match body.envelope.as_ref().map(|envelope| &envelope.user) {
            Some(&UserCode::Literal { new_index, .. }) => new_index.map(|index| UserKey::new(origin, index)),
            _ => None,
        };
        (body, defined_user)
    }

    /// Writes `answer` as one item.
    fn write_item(&mut self, answer: &Answer, is_live: bool, is_resend: bool) -> bool {
        let (view, link, &Answer { key, stream, ref sequences, ref message }) = (self.view, self.session.link, answer);
        let skipped = sequences.start..sequences.end - u32::from(message.is_some());
        // A longer filtered range is that of an origin which has nothing for the peer.
        let is_described = is_live && (message.is_some() || skipped.len() <= MAX_DESCRIBED_COUNT as usize);
        let destinations = if is_described { self.describe_skipped(key.log, skipped) } else { Vec::new() };
        let (body, defined_user) = message.as_ref().map(|message| self.encode_body(message)).unzip();
        let (compressor, writer) = (&mut self.session.compressor, &mut self.writer);
        let start = compressor.encode_start(writer.frame.number, stream, sequences.start);
        let (skipped_count, defined_user) = (sequences.len() as u32 - 1, defined_user.flatten());
        let mut item = match body {
            None => Item::FilteredRange { stream, start, skipped_count, destinations },
            Some(body) => {
                let is_continued = !is_live && writer.can_continue_run(stream, sequences.start);
                let start = if is_continued { StartCode::Continued } else { start };
                Item::Message { stream, start, skipped_count, destinations, is_live, body }
            }
        };
        let build_sent_item = || SentItem::Answer { answer: answer.clone(), is_live, defined_user };
        while writer.write_item(compressor, &item, build_sent_item(), is_resend).is_err() {
            // A range has no fragments, so it must fit in an empty frame. Its destinations are optional.
            match &mut item {
                Item::FilteredRange { destinations, .. } if !destinations.is_empty() && !writer.frame.has_content() => {
                    destinations.clear()
                }
                _ => return false,
            }
        }
        compressor.record_item(writer.frame.number, stream, sequences.end, message.as_deref());

        let channel = self.subscriptions.get_channel(key.log);
        if let Some(message) = message {
            channel.in_flight.insert(sequences.end - 1..sequences.end);
            // A lineage record has no send time.
            let is_backlog =
                !is_live && message.kind != MessageKind::Lineage && view.is_older_than_link(link, message, 0);
            writer.contents.catch_up_count += usize::from(is_backlog);
            *(if is_resend { &mut writer.contents.resent_count } else { &mut writer.contents.sent_count }) +=
                u64::from(message.kind != MessageKind::Lineage);
        }
        let subscription = &mut channel.subscriptions[key.replica];
        subscription.pending.remove(sequences.clone());
        if subscription
            .pending
            .get_first()
            .is_some_and(|first| first.start < sequences.start || is_live && first.end != OPEN_END)
        {
            self.subscriptions.schedule_scan(view.now, key, ScanKind::Repair);
        }
        true
    }

    /// Returns the index and the stream of each transfer that the peer still requests, and drops the obsolete ones.
    fn list_active_transfers(&mut self) -> Vec<(usize, u32)> {
        let (mut active, mut index, now) = (Vec::new(), 0, self.view.now);
        self.scheduler.transfers.retain_transfers(|transfer| {
            let (channel, sequence) = (self.subscriptions.get_channel(transfer.log), transfer.message.id.sequence);
            let stream = channel.find_requesting_stream(self.view, sequence);
            if stream.is_some() {
                transfer.requested_at = now;
            }
            if channel.peer_holds.contains(sequence) || transfer.has_expired(now) {
                channel.in_flight.remove(sequence..sequence + 1);
                return false;
            }
            active.extend(stream.map(|stream| (index, stream)));
            index += 1;
            true
        });
        active
    }

    /// Returns `false` if too many transfers of the message's class have bytes to send.
    fn start_transfer(&mut self, log: LogIndex, message: &Arc<Message>, is_live: bool) -> bool {
        let (view, active, transfers) = (self.view, self.list_active_transfers(), &mut self.scheduler.transfers);
        let class = TransferClass::new(message, is_live);
        let competing = active.iter().map(|&(index, _)| &transfers.unfinished[index]);
        let competing = competing.filter(|transfer| !transfer.unsent.is_empty() && transfer.get_class() == class);
        // The urgent queue also has resends of normal priority, and a frame for urgent messages must get past them.
        let is_limited = class.is_urgent() || !self.writer.frame.is_urgent_only;
        if is_limited && competing.clone().count() >= MAX_ACTIVE_TRANSFERS {
            self.refused_transfer_count += 1;
            return false;
        }
        // As in the queues, but an origin's finished transfers leave no debt.
        let link_bps = view.links[self.session.link].path.get_urgent_bps();
        let earlier = competing.filter(|other| other.log == log && must_precede(&other.message, message));
        let messages = earlier.clone().map(|other| &other.message).chain([message]);
        let share_s = messages.map(|message| compute_share_s(message, link_bps)).sum();
        let deadline = earlier.map(|other| other.deadline).fold(view.now.add_seconds(share_s), Ord::max);
        transfers.start_transfer(view.now, &view.config.federation, log, message, is_live, deadline);
        self.subscriptions.get_channel(log).in_flight.insert(message.id.sequence..message.id.sequence + 1);
        self.writer.contents.sent_count += 1;
        self.started_transfer_count += 1;
        true
    }

    /// Writes the transfers of the classes that satisfy `is_selected`, by class and then by deadline.
    fn write_fragments(&mut self, is_selected: impl Fn(TransferClass) -> bool) -> bool {
        if self.scheduler.transfers.unfinished.is_empty() {
            return true;
        }
        let (mut active, transfers) = (self.list_active_transfers(), &self.scheduler.transfers.unfinished);
        active.retain(|&(index, _)| is_selected(transfers[index].get_class()));
        active.sort_by_key(|&(index, _)| (transfers[index].get_class(), transfers[index].deadline));
        active.into_iter().all(|(index, stream)| {
            let (transfer, start_bits) = (&mut self.scheduler.transfers.unfinished[index], self.writer.get_bit_count());
            let is_written = self.writer.write_transfer(&self.session.compressor, transfer, stream, MIN_FRAGMENT_BITS);
            if !transfer.get_class().is_live() {
                self.charge_catch_up(self.writer.count_bits_since(start_bits));
            }
            is_written
        })
    }
}
