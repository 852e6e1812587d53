//! Estimates the bit rate of each room.
//!
//! Trees must be balanced before the first message of a busy period, so each room starts from a guess based on its
//! size, which observations then replace. Quiet periods are not counted, so they do not erase what was learned.

use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::balance::compute_size_factor;
use super::tuning::*;
use crate::config::Config;
use crate::federation::Federation;
use crate::message::{Message, RoomId};
use crate::room_set::RoomSet;
use crate::time::Instant;

#[derive(Clone, Copy)]
struct RoomRate {
    bits: f32,
    /// The time for which the room was observed. The time on a tree counts with the share of the room that uses the tree.
    observed_s: f32,
}

impl Default for RoomRate {
    fn default() -> Self {
        Self { bits: PRIOR_WEIGHT_S, observed_s: PRIOR_WEIGHT_S }
    }
}

#[derive(Clone, Default)]
struct TreeRate {
    /// The bits that the tree has carried, and the bits that its rooms suggest, both fading with time.
    carried_bits: f64,
    expected_bits: f64,
    observed_until_s: f64,
    /// The room and the size of each message since `observed_until_s`.
    new_messages: Vec<(RoomId, usize)>,
}

pub struct TrafficEstimate {
    federation: Arc<Federation>,
    configured: Vec<RoomRate>,
    created: FxHashMap<RoomId, RoomRate>,
    trees: Vec<TreeRate>,
    /// The time that was not quiet, up to `last_message_at`.
    busy_s: f64,
    pub last_message_at: Option<Instant>,
}

impl TrafficEstimate {
    pub fn new(config: &Config) -> Self {
        let (federation, has_radio) = (&config.federation, config.links.iter().any(|link| link.turnaround.is_some()));
        let has_modem = config.links.iter().any(|link| link.modem.is_some());
        let messages_per_s = match (has_radio, has_modem) {
            (true, _) => PRIOR_MESSAGES_PER_S * RADIO_PRIOR_SHARE,
            (false, true) => PRIOR_MESSAGES_PER_S,
            (false, false) => {
                PRIOR_MESSAGES_PER_S.max(DEDICATED_PRIOR_MESSAGES_PER_S / compute_size_factor(federation))
            }
        };
        let weights = federation.get_rooms().iter().map(|members| (members.len() as f64).powf(PRIOR_SIZE_EXPONENT));
        let total_bps = federation.get_founder_count() as f64 * messages_per_s * MESSAGE_BITS;
        let bps_per_weight = total_bps / weights.clone().sum::<f64>().max(1.0);
        let configured = weights.map(|weight| RoomRate {
            bits: (weight * bps_per_weight) as f32 * PRIOR_WEIGHT_S,
            observed_s: PRIOR_WEIGHT_S,
        });
        Self {
            federation: federation.clone(),
            configured: configured.collect(),
            created: FxHashMap::default(),
            trees: vec![TreeRate::default(); federation.tree_count],
            busy_s: 0.0,
            last_message_at: None,
        }
    }

    fn get_rate_mut(&mut self, room: RoomId) -> &mut RoomRate {
        match room.get_configured_index() {
            Some(index) => &mut self.configured[index],
            None => self.created.entry(room).or_default(),
        }
    }

    pub fn record_message(&mut self, now: Instant, tree: usize, room: RoomId, message: &Message) {
        let previous_at = self.last_message_at.replace(now).unwrap_or(now);
        self.busy_s += now.get_seconds_since(previous_at).min(QUIET_TIMEOUT_S);
        self.trees[tree].new_messages.push((room, message.payload.bit_count + HEADER_BITS));
    }

    /// Accounts for the time since the last call for `tree`, during which it carried `rooms`.
    pub fn record_observation(&mut self, tree: usize, rooms: &RoomSet) {
        // Only the time between messages counts, so that a lone message causes no move.
        let busy_s = self.busy_s;
        if busy_s == self.trees[tree].observed_until_s {
            return;
        }
        let elapsed_s = busy_s - std::mem::replace(&mut self.trees[tree].observed_until_s, busy_s);
        let (redundancy, tree_decay) = (self.federation.redundancy as f64, (-elapsed_s / MEMORY_S).exp());
        for (room, bit_count) in std::mem::take(&mut self.trees[tree].new_messages) {
            self.get_rate_mut(room).bits += bit_count as f32;
            self.trees[tree].carried_bits += bit_count as f64;
        }
        rooms.iter().for_each(|room| {
            // Only the first copy of a message is recorded.
            let share_s = elapsed_s * self.get_room_share(tree, room) / redundancy;
            let (rate, room_decay) = (self.get_rate_mut(room), (MEMORY_S / (MEMORY_S + share_s)) as f32);
            *rate =
                RoomRate { bits: rate.bits * room_decay, observed_s: rate.observed_s * room_decay + share_s as f32 };
        });
        self.trees[tree].expected_bits += self.sum_bps(tree, rooms.iter()) * elapsed_s / redundancy;
        self.trees[tree].expected_bits *= tree_decay;
        self.trees[tree].carried_bits *= tree_decay;
    }

    /// Returns how much busier the origins of `tree` are than their rooms suggest.
    pub fn get_tree_factor(&self, tree: usize) -> f64 {
        let TreeRate { carried_bits: carried, expected_bits: expected, .. } = self.trees[tree];
        (carried + TREE_PRIOR_MESSAGES * MESSAGE_BITS) / (expected + TREE_PRIOR_MESSAGES * MESSAGE_BITS)
    }

    /// Returns the expected share of the messages of `room` that travel on `tree`.
    fn get_room_share(&self, tree: usize, room: RoomId) -> f64 {
        let even_share = self.federation.redundancy as f64 / self.trees.len() as f64;
        let Some(index) = room.get_configured_index() else { return even_share };
        even_share + MEMBER_SHARE_WEIGHT * (f64::from(self.federation.get_member_shares(tree)[index]) - even_share)
    }

    /// Returns the traffic of `rooms` on `tree`, without the tree's factor.
    pub fn sum_bps(&self, tree: usize, rooms: impl Iterator<Item = RoomId>) -> f64 {
        rooms.map(|room| self.get_room_bps(room) * self.get_room_share(tree, room)).sum()
    }

    pub fn get_room_bps(&self, room: RoomId) -> f64 {
        let rate = match room.get_configured_index() {
            Some(index) => self.configured[index],
            None => self.created.get(&room).copied().unwrap_or_default(),
        };
        let observed_bps = f64::from(rate.bits / rate.observed_s);
        // Urgent messages are counted apart only where the whole room is not carried.
        match room.get_urgent_index().and_then(|index| self.configured.get(index)) {
            Some(whole) => observed_bps.max(PRIOR_URGENT_SHARE * f64::from(whole.bits / whole.observed_s)),
            None => observed_bps,
        }
    }
}
