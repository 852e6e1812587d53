//! Sends, in fragments, the messages that are too long for one frame.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::Replicator;
use super::reassembly::MAX_PARTIAL_MESSAGES;
use super::sending::{DataWriter, SentItem, build_body};
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::{LinkId, Message, Priority};
use crate::range_set::{OPEN_END, RangeSet};
use crate::time::Instant;
use crate::wire::bits::BitWriter;
use crate::wire::item::{Item, UserCode};

/// A sender starts no further transfer on a link while this many can make progress.
pub const MAX_ACTIVE_TRANSFERS: usize = 8;
/// A transfer that the peer has stopped requesting is forgotten after this time.
const PAUSED_TRANSFER_TIMEOUT_S: f64 = 3600.0;
/// A frame that has other content takes a fragment only if this much space remains.
pub const MIN_FRAGMENT_BITS: usize = 200;

struct Transfer {
    log: LogIndex,
    message: Arc<Message>,
    is_live: bool,
    encoding: Vec<u8>,
    unsent: RangeSet,
    unacknowledged: RangeSet,
    /// All bytes below this offset have been sent at least once.
    sent_end: u32,
    active_at: Instant,
}

#[derive(Default)]
pub struct Transfers {
    transfers: Vec<Transfer>,
    /// The bytes that the peer kept from earlier transfers, by log and sequence.
    peer_partials: VecDeque<((LogIndex, u32), RangeSet)>,
    had_turn: bool,
}

impl Transfers {
    /// Returns whether fragments go ahead of live messages in this frame, which they do in every second frame.
    pub fn take_turn(&mut self) -> bool {
        self.had_turn = !self.had_turn;
        self.had_turn
            || self.transfers.iter().any(|transfer| transfer.is_live && transfer.message.priority == Priority::Urgent)
    }

    pub fn record_partial(&mut self, log: LogIndex, sequence: u32, bytes: RangeSet) {
        self.peer_partials.retain(|(key, _)| *key != (log, sequence));
        self.peer_partials.truncate(MAX_PARTIAL_MESSAGES);
        self.peer_partials.push_front(((log, sequence), bytes));
    }
}

impl Replicator {
    /// Returns the index and the stream of each transfer that the peer still requests, and drops the obsolete ones.
    fn list_active_transfers(&mut self, context: &mut Context, link: LinkId) -> Vec<(usize, u32)> {
        let (mut active, mut index) = (Vec::new(), 0);
        self.peers.get_mut(link).transfers.transfers.retain_mut(|transfer| {
            let (channel, sequence) =
                (self.channels.find_or_add(context, link, transfer.log), transfer.message.id.sequence);
            let stream = channel.find_requesting_stream(context.links, sequence);
            if stream.is_some() {
                transfer.active_at = context.now;
            }
            if channel.peer_holds.contains(sequence)
                || context.now.get_seconds_since(transfer.active_at) > PAUSED_TRANSFER_TIMEOUT_S
            {
                channel.in_flight.remove(sequence..sequence + 1);
                return false;
            }
            active.extend(stream.map(|stream| (index, stream)));
            index += 1;
            true
        });
        active
    }

    /// Returns `false` if too many transfers have bytes to send.
    pub(super) fn start_transfer(
        &mut self,
        context: &mut Context,
        link: LinkId,
        log: LogIndex,
        message: &Arc<Message>,
        is_live: bool,
    ) -> bool {
        let active = self.list_active_transfers(context, link);
        let Transfers { transfers, peer_partials, .. } = &mut self.peers.get_mut(link).transfers;
        if active.iter().filter(|&&(index, _)| !transfers[index].unsent.is_empty()).count() >= MAX_ACTIVE_TRANSFERS {
            return false;
        }
        let (mut writer, sequence) = (BitWriter::default(), message.id.sequence);
        let encode_user = |name: &Arc<str>| UserCode::Literal { name: name.clone(), new_index: None };
        build_body(&context.config.federation, message, |_| None, encode_user).encode(0, &mut writer);
        let encoding = writer.into_payload().bytes;

        let all_bytes = RangeSet::from(0..encoding.len() as u32);
        let partial =
            peer_partials.iter().find(|(key, bytes)| *key == (log, sequence) && !bytes.is_superset(&all_bytes));
        let unsent = partial.map_or(all_bytes.clone(), |(_, bytes)| all_bytes.get_difference(bytes));
        let (message, unacknowledged) = (message.clone(), unsent.clone());
        transfers.push(Transfer {
            log,
            message,
            is_live,
            encoding,
            unsent,
            unacknowledged,
            sent_end: 0,
            active_at: context.now,
        });
        self.channels.find_or_add(context, link, log).in_flight.insert(sequence..sequence + 1);
        context.links[link].counters.sent_messages += 1;
        true
    }

    /// Writes fragments, urgent and nearly finished transfers first. Returns `false` if the frame filled up first.
    pub(super) fn write_fragments(&mut self, context: &mut Context, writer: &mut DataWriter) -> bool {
        let mut active = self.list_active_transfers(context, writer.link);
        let transfers = &mut self.peers.get_mut(writer.link).transfers.transfers;
        active.sort_by_key(|&(index, _)| {
            let Transfer { is_live, message, unsent, .. } = &transfers[index];
            (!is_live, message.priority != Priority::Urgent, unsent.count_below(OPEN_END))
        });
        active
            .into_iter()
            .all(|(index, stream)| write_transfer(writer, &mut transfers[index], stream, MIN_FRAGMENT_BITS))
    }

    /// Writes a fragment of the transfer that has just been started, however short it has to be.
    pub(super) fn write_first_fragment(&mut self, writer: &mut DataWriter, stream: u32) {
        writer.reserve_bits(MIN_FRAGMENT_BITS);
        if let Some(transfer) = self.peers.get_mut(writer.link).transfers.transfers.last_mut() {
            write_transfer(writer, transfer, stream, 0);
        }
    }

    pub(super) fn handle_fragment_outcome(
        &mut self,
        context: &mut Context,
        link: LinkId,
        message: &Message,
        bytes: Range<u32>,
        is_lost: bool,
    ) {
        let peer = self.peers.get_mut(link);
        let transfers = &mut peer.transfers.transfers;
        let Some(index) = transfers.iter().position(|transfer| transfer.message.id == message.id) else { return };
        if is_lost {
            transfers[index].unsent.insert(bytes);
            peer.queues.waiting_since.get_or_insert(context.now);
            return;
        }
        transfers[index].unacknowledged.remove(bytes);
        if transfers[index].unacknowledged.is_empty() {
            let log = transfers.remove(index).log;
            self.record_delivery(context, link, log, message);
        }
    }
}

/// Returns `false` if the frame filled up first.
fn write_transfer(writer: &mut DataWriter, transfer: &mut Transfer, stream: u32, min_fragment_bits: usize) -> bool {
    while let Some(mut bytes) = transfer.unsent.get_first() {
        if writer.has_content() && writer.get_free_bits() < min_fragment_bits.min(bytes.len() * 8) {
            return false;
        }
        bytes.end = bytes.end.min(bytes.start + writer.get_free_bits() as u32 / 8);
        loop {
            if bytes.is_empty() {
                return false;
            }
            let item = Item::Fragment {
                stream,
                sequence: transfer.message.id.sequence,
                is_live: transfer.is_live,
                total_length: transfer.encoding.len() as u32,
                offset: bytes.start,
                bytes: transfer.encoding[bytes.start as usize..bytes.end as usize].to_vec(),
            };
            let sent = SentItem::Fragment { message: transfer.message.clone(), bytes: bytes.clone() };
            let Err(excess_bits) = writer.write_item(&item, sent, bytes.end <= transfer.sent_end) else { break };
            bytes.end = bytes.end.saturating_sub(excess_bits.div_ceil(8) as u32);
        }
        transfer.sent_end = transfer.sent_end.max(bytes.end);
        transfer.unsent.remove(bytes);
    }
    true
}
