//! Divides a turn between repairs, new data and the parity that protects it, for one outgoing stream.

use super::medium::Medium;
use super::stream::{DECODING_MARGIN, StreamSender, SymbolCounts};
use super::tuning::*;
use super::{Backlog, StreamId, StreamSource};
use crate::message::TYPICAL_MESSAGE_BITS;
use crate::time::Instant;
use crate::wire::net_frame::{Direction, SYMBOL_BITS};

/// How many symbols fit in the next frame, and in the rest of the turn, that frame included.
#[derive(Clone, Copy)]
pub struct Capacity {
    pub frame: usize,
    pub turn: usize,
    /// The catch-up stream uses all that this one leaves free.
    pub is_shared: bool,
}

pub struct Outbound {
    pub id: StreamId,
    pub sender: StreamSender,
    pub started_at: Instant,
    /// No new data is taken while this is set.
    pub is_paused: bool,
    /// The parity for which new data has to leave room in this turn, and that which is sent if time remains.
    required_parity: f64,
    optional_parity: f64,
    /// Below 1 in a turn that cannot hold both its data and their parity. Repairs on request then use the channel better.
    parity_scale: f64,
    turn_source_count: usize,
    /// The most source symbols in one frame of this turn.
    frame_source_count: usize,
    /// The recent live traffic in symbols a second, as of `rate_at`.
    rate: f64,
    /// The same for the parity that the children send each other.
    peer_rate: f64,
    rate_at: Instant,
}

impl Outbound {
    pub fn new(now: Instant, medium: &Medium, id: StreamId, start: u32) -> Self {
        Self {
            id,
            sender: StreamSender::new(start, medium.count_frame_symbols()),
            started_at: now,
            is_paused: id.direction == Direction::Down,
            required_parity: 0.0,
            optional_parity: 0.0,
            parity_scale: 1.0,
            turn_source_count: 0,
            frame_source_count: 0,
            rate: 0.0,
            peer_rate: 0.0,
            rate_at: now,
        }
    }

    /// The turn holds `capacity` symbols.
    pub fn start_turn(&mut self, medium: &Medium, source: &dyn StreamSource, capacity: usize) {
        let live_count = self.sender.count_ready() + source.get_backlog(self.id).live_bits.div_ceil(SYMBOL_BITS);
        let spare_count = capacity.saturating_sub(self.sender.count_owed() + live_count);
        self.parity_scale = (spare_count as f64 / (self.count_required_parity(medium, live_count) + 1.0)).min(1.0);
        let previous_count = std::mem::take(&mut self.turn_source_count) as f64;
        (self.required_parity, self.frame_source_count) = (0.0, 0);
        match self.id.direction {
            Direction::Up => {
                self.optional_parity = 0.0;
                self.sender.assume_loss();
            }
            // A child that lost the end of the previous turn does not know it.
            Direction::CatchUp => self.optional_parity = DECODING_MARGIN as f64,
            // A child that lost the whole previous burst does not know it.
            Direction::Down => {
                self.optional_parity = CARRIED_PARITY_SHARE * previous_count
                    + if previous_count > 0.0 { DECODING_MARGIN as f64 } else { 0.0 }
            }
        }
    }

    fn get_memory_s(&self) -> f64 {
        if self.id.direction == Direction::Up { CHILD_TRAFFIC_MEMORY_S } else { TRAFFIC_MEMORY_S }
    }

    pub fn get_rate(&self, now: Instant) -> f64 {
        self.rate * (-now.get_seconds_since(self.rate_at) / self.get_memory_s()).exp()
    }

    /// Records that a child has sent `symbol_count` repair symbols to its siblings.
    pub fn record_peer_parity(&mut self, now: Instant, symbol_count: usize) {
        self.add_traffic(now, 0.0, symbol_count as f64);
    }

    fn add_traffic(&mut self, now: Instant, live_count: f64, peer_count: f64) {
        let decay = (-now.get_seconds_since(std::mem::replace(&mut self.rate_at, now)) / self.get_memory_s()).exp();
        self.rate = decay * self.rate + live_count / self.get_memory_s();
        self.peer_rate = decay * self.peer_rate + peer_count / self.get_memory_s();
    }

    /// Returns the share of the parity in advance that the children do not send each other.
    fn get_own_parity_share(&self) -> f64 {
        (1.0 - self.peer_rate / (SUFFICIENT_PEER_PARITY * self.rate).max(1e-9)).max(MIN_OWN_PARITY)
    }

    /// Returns the symbols that this turn has to carry yet.
    pub fn count_required(&self, source: &dyn StreamSource) -> usize {
        let backlog = if self.is_paused { Backlog::default() } else { source.get_backlog(self.id) };
        let new_count = (backlog.live_bits + backlog.catch_up_bits).div_ceil(SYMBOL_BITS).min(self.sender.count_free());
        self.sender.count_owed() + self.sender.count_ready() + self.required_parity as usize + new_count
    }

    /// Returns the parity that `source_count` symbols in one turn get in any case.
    fn count_required_parity(&self, medium: &Medium, source_count: usize) -> f64 {
        self.count_parity(source_count, medium.count_frame_symbols())
    }

    /// The same if the loss of a frame costs at most `frame_symbols` of them.
    fn count_parity(&self, source_count: usize, frame_symbols: usize) -> f64 {
        let (share, frame_count) = match self.id.direction {
            Direction::Up => (UP_PARITY_SHARE, 0.0),
            Direction::CatchUp => (CATCH_UP_PARITY_SHARE, 0.0),
            Direction::Down => {
                (self.get_own_parity_share() * DOWN_PARITY_SHARE, self.get_own_parity_share() * DOWN_PARITY_FRAMES)
            }
        };
        share * source_count as f64 + frame_count * source_count.min(frame_symbols) as f64
    }

    /// Returns the live and the catch-up symbols to plan for, with their parity, if data keeps arriving for `horizon_s`.
    pub fn estimate_demand(
        &self,
        now: Instant,
        medium: &Medium,
        source: &dyn StreamSource,
        horizon_s: f64,
    ) -> (usize, usize) {
        let backlog = if self.is_paused { Backlog::default() } else { source.get_backlog(self.id) };
        // A child's few messages a cycle vary widely, and a slot that is too short delays them by a cycle.
        let mean_count = self.get_rate(now) * horizon_s;
        let deviation = (mean_count * TYPICAL_MESSAGE_BITS as f64 / SYMBOL_BITS as f64).sqrt();
        // The margins of many slots would take the time that a net with long cycles lacks.
        let has_margin = self.id.direction == Direction::Up && horizon_s <= MAX_MARGIN_HORIZON_S;
        let deviation_count = if has_margin { SLOT_DEVIATIONS } else { 0.0 };
        let arriving_count = (mean_count + deviation_count * deviation * f64::from(mean_count >= 1.0)) as usize;
        let live_count = self.sender.count_ready() + backlog.live_bits.div_ceil(SYMBOL_BITS) + arriving_count;
        let all_count = live_count + backlog.catch_up_bits.div_ceil(SYMBOL_BITS);
        let add_parity = |count: usize| count + self.count_required_parity(medium, count) as usize;
        let (live_count, all_count) = (add_parity(live_count), add_parity(all_count));
        match self.id.direction {
            Direction::CatchUp => (0, self.sender.count_owed() + all_count),
            _ => (self.sender.count_owed() + live_count, all_count - live_count),
        }
    }

    /// Takes data from `source`, and returns the contents of the next frame.
    pub fn choose_counts(
        &mut self,
        now: Instant,
        medium: &Medium,
        source: &mut dyn StreamSource,
        mut capacity: Capacity,
    ) -> SymbolCounts {
        self.sender.prefer_repetition();
        if self.sender.count_unacknowledged() == 0 {
            (self.required_parity, self.optional_parity) = (0.0, 0.0);
        }
        if capacity.is_shared {
            self.optional_parity = 0.0;
        } else if self.id.direction == Direction::Down && self.count_required(source) < capacity.turn {
            capacity.frame = capacity.frame.min(medium.live_frame_symbols);
        }
        let owed_count = self.sender.count_owed().min(capacity.frame);
        let reserved_count = owed_count + self.required_parity as usize;
        let source_limit = (capacity.frame - owed_count).min(capacity.turn.saturating_sub(reserved_count));
        let free_count = source_limit.saturating_sub(self.sender.count_ready()).min(self.sender.count_free());
        if free_count > 0 && !self.is_paused {
            let live_bits = source.get_backlog(self.id).live_bits;
            let bits = source.take_bits(self.id, free_count * SYMBOL_BITS);
            let live_count = bits.bit_count.min(live_bits) as f64 / SYMBOL_BITS as f64;
            self.add_traffic(now, live_count, 0.0);
            self.sender.append_bits(&bits);
        }
        let source_count = self.sender.count_ready().min(source_limit);
        // Parity protects only the earlier frames, and a frame of it needs no more than they have.
        let useful_count =
            self.sender.count_unacknowledged().min(
                self.turn_source_count.max(self.optional_parity as usize * usize::from(self.turn_source_count == 0)),
            ) + DECODING_MARGIN;
        // In frames that are filled anyway, it waits for the end of the turn, and so protects all of that.
        let is_parity_due = !capacity.is_shared || capacity.turn < 3 * capacity.frame / 2 + reserved_count;
        let parity_count = (self.optional_parity as usize)
            .max(self.required_parity as usize * usize::from(is_parity_due))
            .min(capacity.frame - owed_count - source_count)
            .min(useful_count);
        self.record_frame(medium, source_count, parity_count, capacity.is_shared);
        SymbolCounts { source: source_count, repair: owed_count + parity_count }
    }

    fn record_frame(&mut self, medium: &Medium, source_count: usize, parity_count: usize, is_shared: bool) {
        // A lost frame that has also carried catch-up takes only a few symbols of this stream with it.
        let count_parity = |this: &Self| match is_shared {
            true => this.count_parity(this.turn_source_count, this.frame_source_count + DECODING_MARGIN),
            false => this.count_required_parity(medium, this.turn_source_count),
        };
        let previous_parity = count_parity(self);
        self.turn_source_count += source_count;
        self.frame_source_count = self.frame_source_count.max(source_count);
        let added_parity = count_parity(self) - previous_parity;
        self.required_parity = (self.required_parity - parity_count as f64).max(0.0) + self.parity_scale * added_parity;
        self.optional_parity = (self.optional_parity - parity_count as f64).max(0.0);
        if source_count > 0 {
            let copy_count =
                if self.id.direction == Direction::Down { DOWN_OPTIONAL_COPIES } else { UP_OPTIONAL_COPIES };
            self.optional_parity += copy_count * (source_count + DECODING_MARGIN) as f64;
        }
    }
}
