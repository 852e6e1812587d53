//! Chooses the next chunk for a link or a net. Chunks take only the airtime that nothing else needs.

use std::collections::VecDeque;
use std::ops::Range;

use super::Files;
use super::routes::Routes;
use super::transfer::Transfer;
use super::tuning::*;
use crate::config::NetConfig;
use crate::link::{FrameBuilder, Links};
use crate::message::{FileId, LinkId, Neighbor, NetId};
use crate::range_set::RangeSet;
use crate::status::BitClass;
use crate::time::Instant;
use crate::wire::file::{CHUNK_HEADER_BITS, Chunk, FileRecord, MAX_CHUNK_BYTES};

pub(super) struct LinkQueue {
    /// When a chunk needs a frame.
    due_at: Instant,
    /// Until when a chunk waits for the recovery of messages. On a busy link, some message may always need that.
    hold_ends_at: Instant,
    /// The number of each frame whose fate is unknown, and its chunk.
    sent_chunks: VecDeque<(u64, FileId, Range<u32>)>,
}

#[derive(Default)]
pub(super) struct NetQueue {
    ready_at: Instant,
    /// The file of the last notice to the children.
    pub noticed_file: Option<FileId>,
}

/// Returns whether the allowances of `link` have nothing left for files. A mailbox link never carries any.
pub fn is_link_paused(links: &Links, link: LinkId) -> bool {
    links[link].is_mailbox() || links.get_spent_share(link).is_some_and(|share| share >= MAX_ALLOWANCE_SHARE)
}

/// A connected modem takes turns by itself.
fn needs_pauses(links: &Links, link: LinkId) -> bool {
    links[link].path.is_half_duplex() && !links[link].is_on_demand()
}

fn get_frame_share(links: &Links, link: LinkId) -> f64 {
    if links.is_lossy(link) { LOSSY_FRAME_SHARE } else { 1.0 }
}

/// Returns the rate at which the bytes of a file cross `link` while no text competes.
pub fn estimate_link_bps(links: &Links, link: LinkId) -> f64 {
    let path = &links[link].path;
    let (frame_bits, empty_bits) = (8.0 * path.get_target_frame_bytes() as f64, path.get_empty_frame_bits());
    let modem_bits = 8.0 * path.get_config().frame_overhead_bytes as f64;
    let body_bits = get_frame_share(links, link) * (frame_bits + modem_bits - empty_bits);
    let efficiency = (body_bits - CHUNK_HEADER_BITS as f64) / (body_bits + path.get_frame_overhead_bits());
    path.get_urgent_bps() * efficiency.max(0.1) * if needs_pauses(links, link) { HALF_DUPLEX_SHARE } else { 1.0 }
}

/// Returns the length of a chunk on `net`, and the least interval between two. A cycle then grows by at most one frame.
pub fn get_net_pace(net: &NetConfig, cycle_s: f64) -> (usize, f64) {
    let chunk_bytes = net.mtu_bytes.saturating_sub(NET_FRAME_HEADER_BYTES).clamp(MIN_CHUNK_BYTES, MAX_NET_CHUNK_BYTES);
    let frame_bytes = (chunk_bytes + NET_FRAME_HEADER_BYTES + net.frame_overhead_bytes) as f64;
    let budget_s = net.budget.map_or(0.0, |budget| budget.window.as_secs_f64() * frame_bytes / budget.bytes as f64);
    (chunk_bytes, cycle_s.max(8.0 * frame_bytes / net.bps).max(budget_s / NET_BUDGET_SHARE))
}

impl Transfer {
    /// Returns the bytes that the neighbours for which `is_receiver` holds have requested, and that can be sent now.
    fn find_ready_bytes(&self, is_receiver: &dyn Fn(Neighbor) -> bool) -> RangeSet {
        let mut ready = RangeSet::default();
        let demands = self.demands.iter().filter(|(neighbor, _)| is_receiver(**neighbor));
        demands.for_each(|(_, demand)| ready.union_with(&demand.unsent));
        ready.get_intersection(&self.content.stored)
    }

    fn take_chunk(&mut self, range: Range<u32>, is_receiver: &dyn Fn(Neighbor) -> bool) -> Chunk {
        let demands = self.demands.iter_mut().filter(|(neighbor, _)| is_receiver(**neighbor));
        demands.for_each(|(_, demand)| demand.unsent.remove(range.clone()));
        Chunk { tag: self.content.file.into(), offset: range.start, bytes: self.content.get_bytes(range) }
    }
}

impl Files {
    /// Returns the next bytes for the receivers. A photo does not wait for a larger file, so the one with least left is first.
    fn find_next_range(&self, is_receiver: &dyn Fn(Neighbor) -> bool) -> Option<(FileId, Range<u32>)> {
        let candidates = self.transfers.iter().filter_map(|(&file, transfer)| {
            let ready = transfer.find_ready_bytes(is_receiver);
            let unstored_bytes = file.byte_count - transfer.content.count_stored_bytes();
            Some((ready.count_below(file.byte_count) + unstored_bytes, file, ready.get_first()?))
        });
        candidates.min_by_key(|&(byte_count, ..)| byte_count).map(|(_, file, range)| (file, range))
    }

    /// Makes each link due that has a request for stored bytes.
    pub(super) fn schedule_links(&mut self, now: Instant, routes: &Routes) {
        for transfer in self.transfers.values() {
            for (neighbor, demand) in &transfer.demands {
                if let &Neighbor::Link(link) = neighbor
                    && !demand.unsent.get_intersection(&transfer.content.stored).is_empty()
                    && routes.find_hop(*neighbor).is_some_and(|hop| !hop.is_paused)
                {
                    let queue = LinkQueue { due_at: Instant::NEVER, hold_ends_at: now, sent_chunks: VecDeque::new() };
                    let due_at = &mut self.link_queues.entry(link).or_insert(queue).due_at;
                    *due_at = if *due_at == Instant::NEVER { now } else { *due_at };
                }
            }
        }
    }

    /// Returns when a chunk for `link` needs a frame.
    pub fn get_due_time(&self, link: LinkId) -> Instant {
        self.link_queues.get(&link).map_or(Instant::NEVER, |queue| queue.due_at)
    }

    /// Adds a chunk to `frame` if that is empty, and by `get_waiting_time` no message waits for the transmitter of `link`.
    pub fn fill_frame(
        &mut self,
        now: Instant,
        links: &Links,
        link: LinkId,
        frame: &mut FrameBuilder,
        get_waiting_time: impl Fn(LinkId) -> Instant,
    ) {
        if self.get_due_time(link) > now {
            return;
        }
        let is_receiver = |neighbor| neighbor == Neighbor::Link(link);
        let next = self.find_next_range(&is_receiver).filter(|_| !is_link_paused(links, link));
        let queue = self.link_queues.get_mut(&link).expect("a link that is due has a queue");
        let Some((file, mut range)) = next else { return queue.due_at = Instant::NEVER };
        let frame_bits = (get_frame_share(links, link) * frame.target_bits as f64) as usize;
        let free_bytes = frame_bits.saturating_sub(frame.body.get_bit_count() + CHUNK_HEADER_BITS) / 8;
        let is_free = !(frame.has_content() || frame.has_hints() || frame.is_urgent_only)
            && free_bytes >= MIN_CHUNK_BYTES.min(range.len())
            && links.is_responsive(link)
            && links.is_budget_full(now, link)
            && (now >= queue.hold_ends_at || !links.may_delay_recovery(now, link))
            && links.list_competing_links(link).all(|other| get_waiting_time(other) > now);
        if !is_free {
            return queue.due_at = now.add_seconds(BUSY_LINK_DELAY_S);
        }
        range.end = range.end.min(range.start + free_bytes.min(MAX_CHUNK_BYTES) as u32);
        let transfer = self.transfers.get_mut(&file).expect("the range is of a transfer");
        let section_start = frame.body.get_bit_count();
        transfer.take_chunk(range.clone(), &is_receiver).encode_section(&mut frame.body);
        let demand = transfer.demands.get_mut(&Neighbor::Link(link)).expect("the range is of a demand");
        demand.in_flight.insert(range.clone());
        // No later chunk would expose the loss of the last one, so that is protected like a message.
        frame.is_background = !demand.unsent.is_empty();
        frame.bit_counts.add_bits(BitClass::File, frame.body.get_bit_count() - section_start);
        let path = &links[link].path;
        let turn_s = (path.get_frame_overhead_bits() + frame.body.get_bit_count() as f64) / path.bps;
        let interval_s = if needs_pauses(links, link) { turn_s / HALF_DUPLEX_SHARE } else { 0.0 };
        (frame.is_closed, queue.due_at) = (true, now.add_seconds(interval_s));
        queue.hold_ends_at = now.add_seconds(interval_s.max(turn_s) / MIN_HELD_SHARE);
        queue.sent_chunks.push_back((frame.number, file, range));
    }

    /// Acts on the peer's verdicts on this node's frames, each a frame number and whether it was lost.
    pub fn handle_outcomes(&mut self, link: LinkId, outcomes: &[(u64, bool)]) {
        let Some(queue) = self.link_queues.get_mut(&link) else { return };
        for &(number, is_lost) in outcomes {
            if let Some((_, file, range)) = queue.sent_chunks.pop_front_if(|(other, ..)| *other == number)
                && let Some(transfer) = self.transfers.get_mut(&file)
                && let Some(demand) = transfer.demands.get_mut(&Neighbor::Link(link))
            {
                if is_lost {
                    demand.unsent.union_with(&demand.in_flight.get_intersection(&range.clone().into()));
                }
                demand.in_flight.remove(range);
                self.review_at = Instant::default();
            }
        }
    }

    /// Returns the records of the next chunk for a stream of `net`, if one is due. One chunk serves all receivers of the stream.
    pub fn take_net_records(
        &mut self,
        now: Instant,
        net: NetId,
        (chunk_bytes, interval_s): (usize, f64),
        is_to_children: bool,
        is_receiver: &dyn Fn(Neighbor) -> bool,
    ) -> Vec<FileRecord> {
        let is_ready = self.net_queues.get(&net).is_none_or(|queue| queue.ready_at <= now);
        let Some((file, range)) = is_ready.then(|| self.find_next_range(is_receiver)).flatten() else {
            return Vec::new();
        };
        let (queue, transfer) = (
            self.net_queues.entry(net).or_default(),
            self.transfers.get_mut(&file).expect("the range is of a transfer"),
        );
        let chunk = transfer.take_chunk(range.start..range.end.min(range.start + chunk_bytes as u32), is_receiver);
        queue.ready_at = now.add_seconds(interval_s);
        self.review_at = self.review_at.min(queue.ready_at);
        let needs_notice = is_to_children && queue.noticed_file.replace(file) != Some(file);
        needs_notice.then_some(FileRecord::Notice(file)).into_iter().chain([FileRecord::Chunk(chunk)]).collect()
    }
}
