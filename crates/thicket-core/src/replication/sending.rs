//! Writes answers into frames, and acts on the outcome of those frames.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::Replicator;
use super::compression::FrameContext;
use super::send_queues::ScanKind;
use super::supply::Answer;
use super::transfers::MIN_FRAGMENT_BITS;
use crate::context::Context;
use crate::federation::Federation;
use crate::link::FrameBuilder;
use crate::log::LogIndex;
use crate::message::{LinkId, Message, MessageKind, RoomId};
use crate::range_set::OPEN_END;
use crate::status::BitClass;
use crate::wire::item::{Body, ContextCode, Envelope, Item, RoomCode, Run, StartCode, UserCode};

/// A generous estimate of a silence item, and of half of a message's header.
const FILTERED_RANGE_BITS: usize = 40;

pub enum SentItem {
    Answer { answer: Answer, is_live: bool, defined_user: Option<u32> },
    Fragment { message: Arc<Message>, bytes: Range<u32> },
}

/// The data section of a sent frame.
pub struct SentData {
    frame_number: u64,
    frame_context: FrameContext,
    items: SmallVec<[SentItem; 2]>,
}

impl SentData {
    pub fn list_answered_ranges(&self, log: LogIndex) -> impl Iterator<Item = Range<u32>> {
        self.items.iter().filter_map(move |item| match item {
            SentItem::Answer { answer, .. } if answer.subscription.log == log => Some(answer.sequences.clone()),
            _ => None,
        })
    }
}

pub struct DataWriter<'a> {
    pub link: LinkId,
    frame: &'a mut FrameBuilder,
    /// The length of the frame's body before the data section.
    start_bits: usize,
    context_code: ContextCode,
    data: SentData,
    run: Option<Run>,
}

impl DataWriter<'_> {
    pub fn get_bit_count(&self) -> usize {
        self.frame.body.get_bit_count() - self.start_bits
    }

    pub fn expedite_content(&mut self) {
        self.frame.expedite_content();
    }

    pub fn has_content(&self) -> bool {
        self.frame.has_content()
    }

    /// Returns the bits that remain until the frame has its target length.
    pub fn get_free_bits(&self) -> usize {
        self.frame.target_bits.saturating_sub(self.frame.body.get_bit_count())
    }

    fn get_remaining_bits(&self) -> usize {
        self.frame.limit_bits.saturating_sub(self.frame.body.get_bit_count())
    }

    /// Raises the frame's target length until `bit_count` bits are free, as far as its limit allows.
    pub fn reserve_bits(&mut self, bit_count: usize) {
        let end = self.frame.body.get_bit_count() + bit_count.min(self.get_remaining_bits());
        self.frame.target_bits = self.frame.target_bits.max(end);
    }

    /// Returns whether the previous item is a catch-up message of `stream` that ends at `start`.
    fn can_continue_run(&self, stream: u32, start: u32) -> bool {
        self.run.is_some_and(|run| run.stream == stream)
            && matches!(self.data.items.last(), Some(SentItem::Answer { answer, .. }) if answer.sequences.end == start)
    }

    /// Writes `item`, or returns by how many bits the frame's limit is too small for it.
    pub fn write_item(&mut self, item: &Item, sent: SentItem, is_resend: bool) -> Result<(), usize> {
        let FrameBuilder { body, bit_counts, limit_bits, .. } = &mut *self.frame;
        let context_start = body.get_bit_count();
        if self.data.items.is_empty() {
            self.context_code.encode(body);
        }
        let item_start = body.get_bit_count();
        let text_bits =
            item.encode(self.data.frame_context.stream_count, self.data.frame_context.minute, self.run, body);
        let end = body.get_bit_count();
        if end > *limit_bits {
            body.truncate(context_start);
            return Err(end - *limit_bits);
        }
        let (text_class, header_class) = match item {
            _ if is_resend => (BitClass::Resend, BitClass::Resend),
            Item::Message { body, .. } if body.kind == MessageKind::Lineage => {
                (BitClass::TreeControl, BitClass::TreeControl)
            }
            _ => (BitClass::Text, BitClass::MessageHeader),
        };
        bit_counts.add_bits(text_class, text_bits);
        bit_counts.add_bits(header_class, end - item_start - text_bits);
        self.data.items.push(sent);
        self.run = item.get_run();
        Ok(())
    }
}

/// `get_created_index` returns the session's index of a room that was created at run time.
pub fn encode_room(
    federation: &Federation,
    room: RoomId,
    get_created_index: impl FnOnce(RoomId) -> Option<usize>,
) -> RoomCode {
    let index = match room.get_configured_index() {
        Some(index) => federation.ranks_by_room.get(index).copied(),
        None => get_created_index(room).map(|index| federation.ranks_by_room.len() + index),
    };
    index.map_or(RoomCode::Literal(room), |index| RoomCode::Index(index as u32))
}

/// `get_created_index` is passed to [`encode_room`].
pub fn build_body(
    federation: &Federation,
    message: &Message,
    get_created_index: impl FnOnce(RoomId) -> Option<usize>,
    encode_user: impl FnOnce(&Arc<str>) -> UserCode,
) -> Body {
    let envelope = (message.kind != MessageKind::Lineage).then(|| Envelope {
        room: encode_room(federation, message.room, get_created_index),
        priority: message.priority,
        addressing: message.addressing.clone(),
        user: if message.addressing.is_encrypted() { UserCode::new_empty() } else { encode_user(&message.user) },
        sent_minute: message.sent_minute,
    });
    Body { kind: message.kind, envelope, payload: message.payload.clone() }
}

impl Replicator {
    pub(super) fn begin_data<'a>(&mut self, link: LinkId, frame: &'a mut FrameBuilder, minute: u32) -> DataWriter<'a> {
        let (frame_context, context_code) = self.peers.get_mut(link).compressor.encode_context(minute);
        let data = SentData { frame_number: frame.number, frame_context, items: SmallVec::new() };
        DataWriter { link, start_bits: frame.body.get_bit_count(), frame, context_code, data, run: None }
    }

    pub(super) fn finish_data(&mut self, writer: DataWriter) -> Vec<Arc<Message>> {
        let messages = writer.data.items.iter().filter_map(|item| match item {
            SentItem::Answer { answer, .. } => answer.message.clone(),
            SentItem::Fragment { message, .. } => Some(message.clone()),
        });
        let messages = messages.collect();
        if !writer.data.items.is_empty() {
            self.peers.get_mut(writer.link).sent_data.push_back(writer.data);
        }
        messages
    }

    /// Writes `answer` and the silence that its message would be held for, or starts a transfer if no frame can hold
    /// the message. Returns `false` if it has to wait.
    ///
    /// The silence shares a frame with the message or with a fragment. In a frame of its own it could arrive second,
    /// and then miss the message on every later hop.
    pub(super) fn write_answer(
        &mut self,
        context: &mut Context,
        writer: &mut DataWriter,
        answer: Answer,
        is_live: bool,
        is_resend: bool,
    ) -> bool {
        if writer.get_free_bits() == 0 {
            return false;
        }
        let Some(message) = &answer.message else {
            return self.write_whole(context, writer, &answer, is_live, is_resend);
        };
        let (link, had_content) = (writer.link, writer.has_content());
        let filtered_ranges = self.list_releasing_filtered_ranges(context, link, &answer, message);
        // Fragments skip no sequence numbers.
        let skipped = Answer { sequences: answer.sequences.start..message.id.sequence, message: None, ..answer };
        let is_long = message.payload.bit_count > writer.frame.limit_bits;
        let filtered_range_count = filtered_ranges.len() + usize::from(is_long && !skipped.sequences.is_empty());
        let message_bits = if is_long { MIN_FRAGMENT_BITS } else { message.payload.bit_count + 8 * message.user.len() };
        if had_content
            && filtered_range_count > 0
            && writer.get_remaining_bits() < message_bits + (filtered_range_count + 2) * FILTERED_RANGE_BITS
            || is_long && !self.start_transfer(context, link, answer.subscription.log, message, is_live)
        {
            return false;
        }
        // What does not fit stays pending, and a repair scan sends it.
        filtered_ranges.iter().all(|filtered_range| self.write_whole(context, writer, filtered_range, is_live, false));
        if !is_long {
            if self.write_whole(context, writer, &answer, is_live, is_resend) {
                return true;
            }
            if had_content || !self.start_transfer(context, link, answer.subscription.log, message, is_live) {
                return false;
            }
        }
        if !skipped.sequences.is_empty() {
            self.write_whole(context, writer, &skipped, is_live, false);
        } else if filtered_ranges.is_empty() {
            return true;
        }
        self.write_first_fragment(writer, answer.stream);
        let channel = self.channels.find_or_add(context, link, answer.subscription.log);
        self.peers.get_mut(link).queues.schedule_subscription(context, channel, answer.subscription, ScanKind::Repair);
        true
    }

    /// Writes `answer` as one item. Returns `false` if it does not fit.
    fn write_whole(
        &mut self,
        context: &mut Context,
        writer: &mut DataWriter,
        answer: &Answer,
        is_live: bool,
        is_resend: bool,
    ) -> bool {
        let (link, &Answer { subscription, stream, ref sequences, ref message }) = (writer.link, answer);
        let compressor = &mut self.peers.get_mut(link).compressor;
        let (start, skipped_count) =
            (compressor.encode_start(writer.frame.number, stream, sequences.start), sequences.len() as u32 - 1);
        let mut defined_user = None;
        let item = message.as_ref().map_or(Item::FilteredRange { stream, start, skipped_count }, |message| {
            let encode_user = |name: &Arc<str>| {
                let code = compressor.encode_user(name);
                if let UserCode::Literal { new_index, .. } = code {
                    defined_user = new_index;
                }
                code
            };
            let body = build_body(
                &context.config.federation,
                message,
                |room| context.forest.find_peer_room_index(link, room),
                encode_user,
            );
            let start =
                if !is_live && writer.can_continue_run(stream, sequences.start) { StartCode::Continued } else { start };
            Item::Message { stream, start, skipped_count, is_live, body }
        });
        let sent = SentItem::Answer { answer: answer.clone(), is_live, defined_user };
        if writer.write_item(&item, sent, is_resend).is_err() {
            return false;
        }
        compressor.record_item(writer.frame.number, stream, sequences.end);

        let channel = self.channels.find_or_add(context, link, subscription.log);
        if let Some(message) = message {
            channel.in_flight.insert(sequences.end - 1..sequences.end);
            let counters = &mut context.links[link].counters;
            *(if is_resend { &mut counters.resent_messages } else { &mut counters.sent_messages }) +=
                u64::from(message.kind != MessageKind::Lineage);
        }
        if !channel.subscriptions[subscription.replica].scopes.is_empty() {
            context.logs.mark_changed(subscription.log);
        }
        let pending = &mut channel.subscriptions[subscription.replica].pending;
        pending.remove(sequences.clone());
        if pending.get_first().is_some_and(|first| first.start < sequences.start || is_live && first.end != OPEN_END) {
            self.peers.get_mut(link).queues.schedule_subscription(context, channel, subscription, ScanKind::Repair);
        }
        true
    }

    /// Acts on the peer's verdicts on this node's frames, each a frame number and whether it was lost.
    pub fn handle_outcomes(&mut self, context: &mut Context, link: LinkId, outcomes: &[(u64, bool)]) {
        let mut lost_answers = Vec::new();
        for &(number, is_lost) in outcomes {
            let peer = self.peers.get_mut(link);
            let Some(data) = peer.sent_data.pop_front_if(|data| data.frame_number == number) else { continue };
            if !is_lost {
                peer.compressor.acknowledge_context(data.frame_context);
            }
            for item in data.items {
                match item {
                    SentItem::Answer { answer, is_live, .. } if is_lost => lost_answers.push((answer, is_live)),
                    SentItem::Answer { answer, defined_user, .. } => {
                        self.peers.get_mut(link).compressor.acknowledge_item(
                            answer.stream,
                            answer.sequences.end,
                            defined_user,
                        );
                        if let Some(message) = &answer.message {
                            self.record_delivery(context, link, answer.subscription.log, message);
                        }
                    }
                    SentItem::Fragment { message, bytes } => {
                        self.handle_fragment_outcome(context, link, &message, bytes, is_lost)
                    }
                }
            }
        }
        // Each goes to the head of its queue, so the oldest goes last.
        for (answer, is_live) in lost_answers.into_iter().rev() {
            self.restore_answer(context, link, answer, is_live);
        }
        let peer = self.peers.get_mut(link);
        while let Some((_, subscription)) =
            peer.cancelled_subscriptions.pop_front_if(|(position, _)| context.links.is_processed(link, *position))
        {
            let channel = self.channels.find_or_add(context, link, subscription.log);
            context.logs.mark_changed(subscription.log);
            if channel.subscriptions[subscription.replica].outgoing.is_some() {
                peer.queues.schedule_subscription(context, channel, subscription, ScanKind::Repair);
            }
        }
    }

    pub(super) fn record_delivery(&mut self, context: &mut Context, link: LinkId, log: LogIndex, message: &Message) {
        let channel = self.channels.find_or_add(context, link, log);
        channel.record_delivery(message.id.sequence);
        if channel.subscriptions.iter().any(|subscription| subscription.pending.contains(message.id.sequence)) {
            context.logs.mark_changed(log);
        }
        if message.id.log.origin == context.config.server {
            self.record_forwarded(link, log, message.id.sequence..message.id.sequence + 1);
        }
    }

    /// Makes the sequence numbers of a lost answer pending again.
    fn restore_answer(&mut self, context: &mut Context, link: LinkId, answer: Answer, is_live: bool) {
        let (channel, queues) =
            (self.channels.find_or_add(context, link, answer.subscription.log), &mut self.peers.get_mut(link).queues);
        let subscription = &mut channel.subscriptions[answer.subscription.replica];
        if subscription.outgoing.is_some() {
            subscription.pending.insert(answer.sequences.clone());
        }
        if let Some(message) = answer.message {
            channel.in_flight.remove(answer.sequences.end - 1..answer.sequences.end);
            if is_live {
                queues.enqueue_resend(context.now, answer.subscription, message);
            }
        }
        // The other subscriptions may have been waiting for this copy.
        for replica in 0..channel.subscriptions.len() {
            let kind = if is_live { ScanKind::Repair } else { ScanKind::CatchUp };
            queues.schedule_subscription(
                context,
                channel,
                super::SubscriptionKey { replica, ..answer.subscription },
                kind,
            );
        }
    }
}
