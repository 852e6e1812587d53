//! Estimates the bit rate of each room.
//!
//! Trees must be balanced before the first message of a busy period, so each room starts from a guess based on its
//! size, which observations then replace. Quiet periods are not counted, so they do not erase what was learned.

use rustc_hash::FxHashMap;

use super::metric::MESSAGE_BITS;
use crate::federation::Federation;
use crate::message::{Message, RoomId};
use crate::room_set::RoomSet;
use crate::time::Instant;

/// The assumed send rate of a server before anything is observed.
const PRIOR_MESSAGES_PER_S: f64 = 1.0 / 60.0;
/// The guess counts as much as an observation of this length.
const PRIOR_WEIGHT_S: f32 = 20.0;
const MEMORY_S: f32 = 900.0;
const QUIET_TIMEOUT_S: f64 = 60.0;
const HEADER_BITS: usize = 38;

#[derive(Clone, Copy)]
struct RoomRate {
    bits: f32,
    /// The time for which the room was observed. A room that one of 8 trees carries counts an eighth of the time.
    observed_s: f32,
}

impl Default for RoomRate {
    fn default() -> Self {
        Self { bits: PRIOR_WEIGHT_S, observed_s: PRIOR_WEIGHT_S }
    }
}

pub struct TrafficEstimate {
    configured: Vec<RoomRate>,
    created: FxHashMap<RoomId, RoomRate>,
    updated_at: Instant,
    pub last_message_at: Option<Instant>,
}

impl TrafficEstimate {
    pub fn new(now: Instant, federation: &Federation) -> Self {
        let weights = federation.get_rooms().iter().map(|members| (members.len() as f64).powf(1.5));
        let total_bps = federation.get_founder_count() as f64 * PRIOR_MESSAGES_PER_S * MESSAGE_BITS;
        let bps_per_weight = total_bps / weights.clone().sum::<f64>().max(1.0);
        let configured = weights.map(|weight| RoomRate {
            bits: (weight * bps_per_weight) as f32 * PRIOR_WEIGHT_S,
            observed_s: PRIOR_WEIGHT_S,
        });
        Self { configured: configured.collect(), created: FxHashMap::default(), updated_at: now, last_message_at: None }
    }

    fn get_rate_mut(&mut self, room: RoomId) -> &mut RoomRate {
        match room.get_configured_index() {
            Some(index) => &mut self.configured[index],
            None => self.created.entry(room).or_default(),
        }
    }

    pub fn record_message(&mut self, now: Instant, message: &Message) {
        if self.is_quiet(now) {
            self.updated_at = now;
        }
        self.last_message_at = Some(now);
        self.get_rate_mut(message.room).bits += (message.payload.bit_count + HEADER_BITS) as f32;
    }

    fn is_quiet(&self, now: Instant) -> bool {
        self.last_message_at.is_none_or(|time| now.get_seconds_since(time) > QUIET_TIMEOUT_S)
    }

    /// Accounts for the time since the last call, during which the trees carried `tree_rooms`.
    pub fn record_observation<'a>(&mut self, now: Instant, tree_rooms: impl ExactSizeIterator<Item = &'a RoomSet>) {
        let elapsed_s =
            now.get_seconds_since(std::mem::replace(&mut self.updated_at, now)) as f32 / tree_rooms.len() as f32;
        if self.is_quiet(now) {
            return;
        }
        let decay = (-elapsed_s / MEMORY_S).exp();
        for room in tree_rooms.flat_map(RoomSet::iter) {
            let rate = self.get_rate_mut(room);
            *rate = RoomRate { bits: rate.bits * decay, observed_s: rate.observed_s * decay + elapsed_s };
        }
    }

    /// Returns the traffic of `rooms`, over all trees.
    pub fn sum_bps(&self, rooms: &RoomSet) -> f64 {
        let get_rate = |room: RoomId| match room.get_configured_index() {
            Some(index) => self.configured[index],
            None => self.created.get(&room).copied().unwrap_or_default(),
        };
        rooms.iter().map(get_rate).map(|rate| f64::from(rate.bits / rate.observed_s)).sum()
    }
}
