//! Decides when this server spreads its messages over several trees.
//!
//! One tree enters each server over one link, which a dominant origin can fill while the server's other links idle. Spreading
//! has a cost too: a message waits for its predecessors on the slowest of the trees, and each of them is reported to every server
//! that shares a room with the origin.

use std::collections::BTreeSet;

use crate::config::Config;
use crate::federation::Federation;
use crate::message::{Message, ServerId};
use crate::time::Instant;

const STRIPE_COUNT: usize = 10;
/// An origin is dominant while it sends more than this rate, and more than this share of the live traffic that it sees.
const MIN_DOMINANT_BPS: f64 = 50.0;
const MIN_DOMINANT_SHARE: f64 = 0.15;
/// Messages for fewer servers than this use few links, so they count as such traffic only once one of those servers has a queue.
const MIN_WIDE_ROOM_SERVERS: usize = 4;
/// Spreading starts when the time as a dominant origin exceeds the other time by this much, so a burst does not start it.
const START_EXCESS_S: f64 = 30.0;
/// The excess is then set to this limit, and spreading ends when it is used up. Each change names new logs on every link,
/// so an origin near the thresholds must not change often.
const MAX_EXCESS_S: f64 = 900.0;
/// With fewer servers for each tree, the trees have most of their links in common.
const MIN_SERVERS_PER_TREE: usize = 2;

#[derive(Default)]
pub struct Spreading {
    /// The live traffic since `sampled_at`.
    own_bits: usize,
    total_bits: usize,
    /// The part of `own_bits` that is for few servers, and those servers.
    narrow_bits: usize,
    narrow_servers: BTreeSet<ServerId>,
    sampled_at: Instant,
    excess_s: f64,
    is_spread: bool,
    /// When the logs of the next placement were announced.
    pub announced_at: Instant,
}

impl Spreading {
    pub fn record_message(&mut self, federation: &Federation, message: &Message, is_own: bool) {
        let bit_count = message.estimate_item_bits();
        self.total_bits += bit_count;
        // Acknowledgements have one recipient, so they fill no link that stripes could relieve.
        if !is_own || message.kind.is_acknowledgement() {
            return;
        }
        self.own_bits += bit_count;
        let members = message.room.get_configured_index().and_then(|index| federation.get_rooms().get(index));
        let servers = members.unwrap_or(&message.addressing.recipients);
        if (1..MIN_WIDE_ROOM_SERVERS).contains(&servers.len()) {
            self.narrow_bits += bit_count;
            self.narrow_servers.extend(servers);
        }
    }

    /// Called periodically. Returns the number of stripes that this server should use. `is_delayed` tells whether this server's
    /// messages queue on their way to a server.
    pub fn choose_stripe_count(
        &mut self,
        now: Instant,
        config: &Config,
        is_delayed: impl Fn(ServerId) -> bool,
    ) -> usize {
        let elapsed_s = now.get_seconds_since(std::mem::replace(&mut self.sampled_at, now));
        let [mut own_bits, total_bits, narrow_bits] =
            [&mut self.own_bits, &mut self.total_bits, &mut self.narrow_bits].map(|bits| std::mem::take(bits) as f64);
        if !(std::mem::take(&mut self.narrow_servers).into_iter().any(is_delayed) || self.is_spread) {
            own_bits -= narrow_bits;
        }
        let is_dominant = own_bits > MIN_DOMINANT_BPS * elapsed_s && own_bits > MIN_DOMINANT_SHARE * total_bits;
        self.excess_s = (self.excess_s + if is_dominant { elapsed_s } else { -elapsed_s }).clamp(0.0, MAX_EXCESS_S);
        if !self.is_spread && self.excess_s > START_EXCESS_S {
            (self.is_spread, self.excess_s) = (true, MAX_EXCESS_S);
        }
        self.is_spread &= self.excess_s > 0.0;
        let federation = &config.federation;
        // Where servers have one modem each, it is the bottleneck for all trees alike.
        let can_gain = federation.get_founder_count() >= MIN_SERVERS_PER_TREE * federation.tree_count
            && config.links.iter().any(|link| link.modem.is_none());
        if self.is_spread && can_gain { STRIPE_COUNT.min(federation.tree_count / federation.redundancy) } else { 1 }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::message::{Draft, MessageId, MessageKind, Priority, RoomId};

    /// The server is the only sender for 40 s, in a room of `member_count` servers. Returns the steps of 10 s with stripes.
    fn list_spread_steps(member_count: u16, has_queue: bool) -> Vec<u32> {
        let rooms = [member_count, 8].map(|count| (0..count).map(ServerId).collect());
        let federation = Arc::new(Federation::new(rooms.into(), 4, 1).unwrap());
        let (config, mut spreading) = (crate::fuzzing::build_config(0, &federation), Spreading::default());
        let (room, user, payload) = (RoomId::from_configured_index(0), "amina".into(), vec![1; 120].into());
        let draft = Draft { room, kind: MessageKind::Text, priority: Priority::Normal, user, payload };
        let message = draft.into_message(MessageId::MIN, 0, 0);
        let mut choose_count = |step: u32| {
            spreading.record_message(&federation, &message, step <= 4);
            let now = Instant::default().add_seconds(10.0 * f64::from(step));
            spreading.choose_stripe_count(now, &config, |server| has_queue && server == ServerId(1))
        };
        (1..200).filter(|&step| choose_count(step) > 1).collect()
    }

    #[test]
    fn spreading_outlasts_short_dominance_by_max_excess() {
        assert_eq!(list_spread_steps(8, false), Vec::from_iter(4..94));
    }

    #[test]
    fn room_of_two_servers_starts_spreading_only_if_a_member_has_a_queue() {
        assert_eq!(list_spread_steps(2, false), [0u32; 0]);
        assert_eq!(list_spread_steps(2, true), Vec::from_iter(4..94));
    }
}
