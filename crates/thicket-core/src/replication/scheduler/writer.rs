//! Writes items into the data section of a frame, and keeps a record of them.

use std::ops::Range;
use std::sync::Arc;

use smallvec::SmallVec;

use super::lazy_queue::{Announcement, PullAnswer};
use crate::link::FrameBuilder;
use crate::message::{Message, MessageId, MessageKind};
use crate::replication::fragments::Transfer;
use crate::replication::session::{Compressor, FrameContext};
use crate::replication::subscriptions::Answer;
use crate::status::BitClass;
use crate::time::Instant;
use crate::wire::bits::BitWriter;
use crate::wire::field_model::Observation;
use crate::wire::item::Item;
use crate::wire::item_coder::{Continuation, EncodedItems, ItemEncoder};
use crate::wire::room_code::RoomCode;
use crate::wire::user_table::UserKey;

pub enum SentItem {
    Answer {
        answer: Answer,
        is_live: bool,
        defined_user: Option<UserKey>,
    },
    Fragment {
        message: Arc<Message>,
        bytes: Range<u32>,
    },
    Announcements(Vec<(Announcement, Instant)>),
    /// Without a `message` it declines the pull.
    Pulled {
        answer: PullAnswer,
        message: Option<Arc<Message>>,
        defined_user: Option<UserKey>,
    },
}

/// The data section of a sent frame.
pub struct SentData {
    pub frame_number: u64,
    pub frame_context: FrameContext,
    pub items: SmallVec<[SentItem; 2]>,
    pub observations: Vec<Observation>,
}

/// What a frame adds to the trace and to the link's counters.
#[derive(Default)]
pub struct FrameContents {
    /// The text messages that it carries in whole or in part.
    pub text_ids: Vec<MessageId>,
    pub sent_count: u64,
    pub resent_count: u64,
    pub announced_count: u64,
    pub pulled_count: u64,
    /// The number of its messages that are catch-up from before the link came up.
    pub catch_up_count: usize,
}

pub struct DataWriter<'a> {
    pub frame: &'a mut FrameBuilder,
    /// The length of the frame's body before the data section.
    start_bits: usize,
    context_code: BitWriter,
    encoder: ItemEncoder,
    data: SentData,
    pub contents: FrameContents,
}

impl<'a> DataWriter<'a> {
    pub fn new(frame: &'a mut FrameBuilder, compressor: &mut Compressor, minute: u32) -> Self {
        let ((frame_context, code), mut context_code) = (compressor.encode_context(minute), BitWriter::default());
        code.encode(&mut context_code);
        let data =
            SentData { frame_number: frame.number, frame_context, items: SmallVec::new(), observations: Vec::new() };
        Self {
            start_bits: frame.body.get_bit_count(),
            frame,
            context_code,
            encoder: ItemEncoder::new(frame_context.build_item_context()),
            data,
            contents: FrameContents::default(),
        }
    }

    /// Ends the section so that waiting hints can follow, if `may_add_hints` and they can fit. The [`SentData`] is `None` if no
    /// item was written.
    pub fn finish_section(mut self, compressor: &Compressor, may_add_hints: bool) -> (Option<SentData>, FrameContents) {
        if self.frame.has_data && self.frame.has_waiting_hints && may_add_hints {
            let encoded = self.encoder.finish_code(compressor.get_field_model(), Continuation::Hints);
            if self.get_items_start() + encoded.code.get_bit_count() < self.frame.target_bits {
                self.replace_items(encoded);
                self.frame.is_closed = false;
            }
        }
        (self.frame.has_data.then_some(self.data), self.contents)
    }

    fn get_items_start(&self) -> usize {
        self.start_bits + self.context_code.get_bit_count()
    }

    fn replace_items(&mut self, encoded: EncodedItems) {
        self.frame.body.truncate(self.start_bits);
        self.frame.body.write_payload(self.context_code.as_payload());
        self.frame.body.write_payload(encoded.code.as_payload());
        self.data.observations = encoded.observations;
    }

    pub fn get_bit_count(&self) -> usize {
        self.frame.body.get_bit_count() - self.start_bits
    }

    /// Returns the growth since [`Self::get_bit_count`] was `start_bits`. A probable item can shorten the arithmetic code, since it
    /// replaces the code's end, and then counts as 0.
    pub fn count_bits_since(&self, start_bits: usize) -> usize {
        self.get_bit_count().saturating_sub(start_bits)
    }

    /// Returns the bits that remain until the frame has its target length.
    pub fn get_free_bits(&self) -> usize {
        self.frame.target_bits.saturating_sub(self.frame.body.get_bit_count())
    }

    /// Returns the bits that remain until the frame has its greatest length.
    pub fn get_remaining_bits(&self) -> usize {
        self.frame.limit_bits.saturating_sub(self.frame.body.get_bit_count())
    }

    /// Raises the frame's target length until `bit_count` bits are free, as far as its limit allows.
    pub fn reserve_bits(&mut self, bit_count: usize) {
        let end = self.frame.body.get_bit_count() + bit_count.min(self.get_remaining_bits());
        self.frame.target_bits = self.frame.target_bits.max(end);
    }

    /// Returns whether the previous item is a catch-up message of `stream` that ends at `start`.
    pub fn can_continue_run(&self, stream: u32, start: u32) -> bool {
        self.encoder.context.run_stream == Some(stream)
            && matches!(self.data.items.last(), Some(SentItem::Answer { answer, .. }) if answer.sequences.end == start)
    }

    /// See [`EarlierMessages::has_room`](crate::wire::body::EarlierMessages::has_room).
    pub fn has_room(&self, room: RoomCode) -> bool {
        self.encoder.context.earlier.has_room(room)
    }

    /// Writes `item`, or returns by how many bits the frame's limit is too small for it.
    pub fn write_item(
        &mut self,
        compressor: &Compressor,
        item: &Item,
        sent: SentItem,
        is_resend: bool,
    ) -> Result<(), usize> {
        let limit_bits = self.frame.limit_bits.saturating_sub(self.get_items_start());
        let (encoded, added_bits) = self.encoder.add_item(item, compressor.get_field_model(), limit_bits)?;
        self.replace_items(encoded);
        (self.frame.has_data, self.frame.is_closed) = (true, true);
        let message = match &sent {
            SentItem::Answer { answer, .. } => answer.message.as_ref(),
            SentItem::Fragment { message, .. } => Some(message),
            SentItem::Pulled { message, .. } => message.as_ref(),
            SentItem::Announcements(_) => None,
        };
        let (text_class, header_class) = match message.map(|message| message.kind) {
            _ if is_resend => (BitClass::Resend, BitClass::Resend),
            _ if matches!(item, Item::Announcements(_)) => (BitClass::TreeControl, BitClass::TreeControl),
            Some(MessageKind::Lineage) => (BitClass::TreeControl, BitClass::TreeControl),
            _ => (BitClass::Text, BitClass::MessageHeader),
        };
        self.frame.bit_counts.add_bits(text_class, added_bits.text);
        self.frame.bit_counts.add_bits(header_class, added_bits.header);
        self.contents
            .text_ids
            .extend(message.filter(|message| message.kind == MessageKind::Text).map(|message| message.id));
        self.data.items.push(sent);
        Ok(())
    }

    /// Writes the unsent bytes of `transfer`. Returns `false` if the frame filled up first.
    pub fn write_transfer(
        &mut self,
        compressor: &Compressor,
        transfer: &mut Transfer,
        stream: u32,
        min_fragment_bits: usize,
    ) -> bool {
        while let Some(mut bytes) = transfer.unsent.get_first() {
            if self.frame.has_content() && self.get_free_bits() < min_fragment_bits.min(bytes.len() * 8) {
                return false;
            }
            bytes.end = bytes.end.min(bytes.start + self.get_free_bits() as u32 / 8);
            loop {
                if bytes.is_empty() {
                    return false;
                }
                let item = transfer.build_fragment(stream, bytes.clone());
                let sent = SentItem::Fragment { message: transfer.message.clone(), bytes: bytes.clone() };
                let Err(excess_bits) = self.write_item(compressor, &item, sent, bytes.end <= transfer.sent_end) else {
                    break;
                };
                bytes.end = bytes.end.saturating_sub(excess_bits.div_ceil(8) as u32);
            }
            transfer.sent_end = transfer.sent_end.max(bytes.end);
            transfer.unsent.remove(bytes);
        }
        true
    }
}
