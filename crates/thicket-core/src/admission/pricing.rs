//! Turns the delays of a room's members into a price: the interval at which this server may send to the room.
//!
//! A room becomes congested only when many of its members are delayed, since a few slow ones should fall behind instead.
//! From then on the price follows the delays of all members.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;
use std::ops::Range;

use rustc_hash::FxBuildHasher;

use super::signal::BEHIND_DELAY_S;
use super::tail_delays::TailDelays;
use super::tuning::*;
use crate::federation::Federation;
use crate::message::{RoomId, ServerId};
use crate::room_set::{RoomSet, ServerRooms};
use crate::time::Instant;

#[derive(Default)]
struct CongestedRoom {
    price_s: f64,
    /// The result of [`limit_change`], before [`apply_proportional_term`].
    smoothed_price_s: f64,
    /// Until when long messages are refused, because the room has had a price.
    length_limit_until: Instant,
    expires_at: Instant,
}

#[derive(Default)]
pub struct Prices {
    /// The servers of the rooms that were recently sent to and are not configured, and when each entry expires.
    server_sets: BTreeMap<RoomId, (Vec<ServerId>, Instant)>,
    /// All servers of the configured rooms that were sent to and have gained servers since the founding.
    grown_rooms: BTreeMap<RoomId, Vec<ServerId>>,
    /// The servers of the federation, with those that were added after its founding.
    pub server_count: usize,
    congested_rooms: BTreeMap<RoomId, CongestedRoom>,
    /// The highest price in `congested_rooms`.
    highest_room_price_s: f64,
    /// The highest of those that the children on nets pay too.
    attached_room_price_s: f64,
    /// Most stations of this server's nets are delayed.
    is_net_delayed: bool,
    outbound_price_s: f64,
    /// The servers that this one feeds over nets, and those of them that are stations of its nets.
    pub attached_servers: BTreeSet<ServerId>,
    pub attached_stations: BTreeSet<ServerId>,
    general_price_s: f64,
    tail_delays: TailDelays,
    updated_at: Instant,
    binding_until: Instant,
}

impl Prices {
    /// Returns the ID under which all rooms of exactly `servers`, which is in ascending order, are priced. A new room is then
    /// as expensive as the earlier ones.
    pub fn register_servers(&mut self, now: Instant, servers: Vec<ServerId>) -> RoomId {
        let room = RoomId::from_pair_hash(FxBuildHasher.hash_one(&servers), 0);
        self.server_sets.insert(room, (servers, now.add_seconds(CONGESTION_TIMEOUT_S)));
        room
    }

    /// Records that `room` now has `servers`, if it is configured.
    pub fn update_configured_room(&mut self, federation: &Federation, room: RoomId, mut servers: BTreeSet<ServerId>) {
        let Some(founders) = room.get_configured_index().and_then(|index| federation.get_rooms().get(index)) else {
            return;
        };
        servers.retain(|&server| {
            !federation.get_configured_rooms(server).is_some_and(|rooms| rooms.contains_urgent(room))
        });
        if servers.is_empty() {
            self.grown_rooms.remove(&room);
        } else {
            servers.extend(founders);
            self.grown_rooms.insert(room, Vec::from_iter(servers));
        }
    }

    pub fn set_general_prices(&mut self, outbound_delay_s: f64, general_price_s: f64) {
        let Range { start, end } = OUTBOUND_DELAY_RANGE_S;
        self.outbound_price_s = MAX_PRICE_S * ((outbound_delay_s - start) / (end - start)).clamp(0.0, 1.0).powi(2);
        self.general_price_s = general_price_s;
    }

    /// `delayed_servers` lists each server that reports a delay, with that delay in seconds. `get_room_bps` estimates the
    /// traffic of a configured room. `get_sent_weight` returns the size of this server's recent sends to a room.
    pub fn update_rooms(
        &mut self,
        now: Instant,
        federation: &Federation,
        own_rooms: &RoomSet,
        delayed_servers: &[(ServerId, f64)],
        get_room_bps: impl Fn(RoomId) -> f64,
        get_sent_weight: impl Fn(RoomId) -> f64,
    ) {
        self.server_sets.retain(|_, (_, expires_at)| now < *expires_at);
        self.attached_room_price_s = 0.0;
        self.tail_delays.start_update(self.has_general_price(), delayed_servers);
        if self.congested_rooms.is_empty()
            && !self.has_general_price()
            && delayed_servers.iter().map(|(_, delay_s)| delay_s).sum::<f64>() < ONSET_MARGIN_S
        {
            self.highest_room_price_s = 0.0;
            return;
        }
        // A server that follows only the urgent messages of a room can still send to it.
        let indexes = own_rooms.iter().filter_map(|room| room.get_configured_index().or(room.get_urgent_index()));
        let configured_rooms =
            indexes.filter(|&index| index < federation.get_rooms().len()).map(RoomId::from_configured_index);
        let rooms = BTreeSet::from_iter(
            configured_rooms.chain(self.server_sets.keys().chain(self.grown_rooms.keys()).copied()),
        );
        self.congested_rooms.retain(|room, state| now < state.expires_at && rooms.contains(room));
        let mut delays = Vec::with_capacity(delayed_servers.len());
        let mut undelayed_servers = self.attached_servers.clone();
        undelayed_servers.retain(|attached| delayed_servers.iter().all(|(server, _)| server != attached));
        self.is_net_delayed =
            2 * undelayed_servers.intersection(&self.attached_stations).count() < self.attached_stations.len();
        for room in rooms {
            let members = self.find_members(federation, room);
            let is_member = |server| match room.get_configured_index().filter(|_| !self.grown_rooms.contains_key(&room))
            {
                Some(_) => federation.get_configured_rooms(server).is_some_and(|rooms| rooms.contains(room)),
                None => members.is_none_or(|members| members.binary_search(&server).is_ok()),
            };
            let delayed_members =
                Vec::from_iter(delayed_servers.iter().copied().filter(|(server, _)| is_member(*server)));
            let member_count = self.count_members(federation, room);
            // A child pays one price in all its rooms, so one slow camp or a room of other camps must not set it.
            let is_shared =
                self.is_net_delayed || delayed_members.len() > 1 && undelayed_servers.iter().copied().any(is_member);
            if self.has_general_price() {
                self.tail_delays.update_room(room, member_count, &delayed_members);
            }
            delays.clear();
            delays.extend(delayed_members.iter().map(|&(_, delay_s)| delay_s));
            remove_outliers(&mut delays, member_count, || get_sent_weight(room));
            if is_widely_delayed(&delays, member_count)
                && (self.congested_rooms.contains_key(&room)
                    || self.has_general_price()
                    || !is_minor_room(federation, room, &delayed_members, &get_room_bps))
            {
                self.congested_rooms.entry(room).or_default().expires_at = now.add_seconds(CONGESTION_TIMEOUT_S);
            }
            let is_behind_on_net = |(server, delay_s): &&(ServerId, f64)| {
                *delay_s >= BEHIND_DELAY_S && self.attached_stations.contains(server)
            };
            let is_net_behind = 2 * delayed_members.iter().filter(is_behind_on_net).count() >= member_count;
            let max_price_s = if is_net_behind { MAX_NET_PRICE_S } else { MAX_PRICE_S };
            self.update_room_price(now, room, member_count, &delays, max_price_s);
            if let Some(state) = self.congested_rooms.get(&room).filter(|_| is_shared) {
                self.attached_room_price_s = self.attached_room_price_s.max(state.price_s);
            }
        }
        self.highest_room_price_s = self.congested_rooms.values().map(|state| state.price_s).fold(0.0, f64::max);
        self.updated_at = now;
    }

    fn find_members<'a>(&'a self, federation: &'a Federation, room: RoomId) -> Option<&'a Vec<ServerId>> {
        self.grown_rooms
            .get(&room)
            .or(room.get_configured_index().map(|index| &federation.get_rooms()[index]))
            .or(self.server_sets.get(&room).map(|(servers, _)| servers))
    }

    /// A room whose members are unknown is taken to have all servers.
    pub fn count_members(&self, federation: &Federation, room: RoomId) -> usize {
        self.find_members(federation, room).map_or(self.count_servers(federation), Vec::len).max(1)
    }

    fn count_servers(&self, federation: &Federation) -> usize {
        self.server_count.max(federation.get_founder_count())
    }

    fn update_room_price(&mut self, now: Instant, room: RoomId, member_count: usize, delays: &[f64], max_price_s: f64) {
        if let Some(CongestedRoom { price_s, smoothed_price_s, length_limit_until, .. }) =
            self.congested_rooms.get_mut(&room)
        {
            let square_sum: f64 = delays.iter().map(|delay_s| delay_s * delay_s).sum();
            let full_price_s = square_sum / (PRICE_SCALE_S * (member_count as f64).sqrt());
            let target_s = (full_price_s * (full_price_s / LOW_PRICE_S).min(1.0)).min(max_price_s);
            if now < self.binding_until && *smoothed_price_s > 0.0 {
                *smoothed_price_s = limit_change(*smoothed_price_s, target_s, now.get_seconds_since(self.updated_at));
                *price_s = apply_proportional_term(*smoothed_price_s, target_s);
            } else {
                (*price_s, *smoothed_price_s) = (target_s, target_s);
            }
            if *price_s >= MIN_PRICE_S {
                *length_limit_until = now.add_seconds(LENGTH_LIMIT_HOLD_S);
            }
        }
    }

    pub fn record_refusal(&mut self, now: Instant) {
        self.binding_until = now.add_seconds(BINDING_S);
    }

    /// Returns the factor by which the delay of the slowest members of `room` raises its general price.
    fn get_tail_factor(&self, room: RoomId) -> f64 {
        (self.tail_delays.get_delay_s(room) / ROOM_TAIL_DELAY_S).powf(ROOM_TAIL_EXPONENT).max(1.0)
    }

    pub fn get_price_s(&self, federation: &Federation, room: RoomId) -> f64 {
        let room_price_s = self.congested_rooms.get(&room).map_or(0.0, |state| state.price_s);
        room_price_s.max(self.get_base_price_s(federation, room))
    }

    /// Returns the least price that limits the length of a message in `room`. Under a lasting overload the price ends each time
    /// that the queue has drained, and one long message would refill the queue for minutes.
    pub fn get_min_length_price_s(&self, now: Instant, room: RoomId) -> f64 {
        let is_held = self.congested_rooms.get(&room).is_some_and(|state| now < state.length_limit_until);
        if is_held { MIN_PRICE_S } else { 0.0 }
    }

    /// Returns the price that `room` has even if it is not congested itself.
    pub fn get_base_price_s(&self, federation: &Federation, room: RoomId) -> f64 {
        let full_size = (FULL_PRICE_ROOM_SHARE * self.count_servers(federation) as f64).min(FULL_PRICE_ROOM_SIZE);
        let size_share = (self.count_members(federation, room) as f64 / full_size).min(1.0);
        let factor = (size_share.powf(ROOM_SIZE_EXPONENT) * self.get_tail_factor(room)).min(MAX_ROOM_PRICE_FACTOR);
        self.outbound_price_s.max(factor * self.general_price_s)
    }

    /// Returns the general price for a child on a net. It knows of no delays, so it pays as this server's median wide room does.
    /// The second is for a child that ignores the delayed servers, which are named outside an overload.
    pub fn get_attached_prices_s(&self, federation: &Federation) -> [f64; 2] {
        let room = self.tail_delays.find_median_room(|room| self.count_members(federation, room) >= WIDE_ROOM_SIZE);
        let factor =
            room.map_or(1.0, |room| self.get_tail_factor(room).powf(NET_TAIL_EXPONENT).min(MAX_ROOM_PRICE_FACTOR));
        let price_s = (factor * self.general_price_s).max(self.attached_room_price_s);
        [if self.has_general_price() || self.is_net_delayed { price_s } else { 0.0 }, price_s]
    }

    pub fn has_general_price(&self) -> bool {
        self.general_price_s > 0.0
    }

    pub fn has_price(&self) -> bool {
        self.highest_room_price_s.max(self.general_price_s).max(self.outbound_price_s) >= MIN_PRICE_S
    }
}

/// Removes the slowest members of a large room from `delays`, and those that have fallen behind unless they are many.
/// In a small room that this server floods, they need only be as many as make a room congested.
fn remove_outliers(delays: &mut Vec<f64>, member_count: usize, get_sent_weight: impl Fn() -> f64) {
    if member_count >= LARGE_ROOM_SIZE {
        delays.sort_unstable_by(f64::total_cmp);
        delays.truncate(delays.len().saturating_sub(1 + member_count / 100));
    }
    let behind_count = delays.iter().filter(|&&delay_s| delay_s >= BEHIND_DELAY_S).count();
    let behind_share = behind_count as f64 / member_count as f64;
    let is_flooded = || {
        member_count < LARGE_ROOM_SIZE
            && behind_share >= ONSET_SHARE
            && get_sent_weight() * (member_count - 1) as f64 > ROOM_FLOOD_WEIGHT
    };
    if behind_share < MAX_BEHIND_SHARE && !is_flooded() {
        delays.retain(|&delay_s| delay_s < BEHIND_DELAY_S);
    }
}

fn is_widely_delayed(delays: &[f64], member_count: usize) -> bool {
    let onset_count = ONSET_SHARE * member_count as f64;
    delays.iter().filter(|&&delay_s| delay_s >= ONSET_DELAY_S).count() as f64 >= onset_count
        && delays.iter().sum::<f64>() >= onset_count * ONSET_DELAY_S + ONSET_MARGIN_S
}

/// Returns whether `room` is configured, and has little traffic beside the larger rooms of `delayed_members`. Those rooms then
/// cause the queues, and a price for `room` would not drain them.
fn is_minor_room(
    federation: &Federation,
    room: RoomId,
    delayed_members: &[(ServerId, f64)],
    get_room_bps: impl Fn(RoomId) -> f64,
) -> bool {
    let count_members = |room: RoomId| Some(federation.get_rooms()[room.get_configured_index()?].len());
    let member_rooms = delayed_members.iter().filter_map(|&(server, _)| federation.get_configured_rooms(server));
    let larger_rooms =
        member_rooms.flat_map(ServerRooms::iter).filter(|&other| count_members(other) > count_members(room));
    let mean_bps = larger_rooms.map(&get_room_bps).sum::<f64>() / delayed_members.len() as f64;
    count_members(room).is_some() && get_room_bps(room) < MINOR_ROOM_TRAFFIC_RATIO * mean_bps
}

/// Moves `price_s` toward `target_s` with additive increase and multiplicative decrease of the rate. Without this, a few
/// origins that can each fill a link would alternately flood it and leave it idle.
fn limit_change(price_s: f64, target_s: f64, elapsed_s: f64) -> f64 {
    let floor_s = 1.0 / (1.0 / price_s + MAX_RATE_INCREASE * elapsed_s);
    target_s.max(floor_s).min(price_s * (1.0 + elapsed_s / MIN_RISE_TIME_S))
}

/// Moves `smoothed_price_s` part of the way to `target_s` at once. The queue and [`limit_change`] are both integrators, so
/// without this term the accepted rate oscillates with a period of about 10 minutes.
fn apply_proportional_term(smoothed_price_s: f64, target_s: f64) -> f64 {
    let ratio = (target_s / smoothed_price_s).clamp(1.0 / MAX_TARGET_RATIO, MAX_TARGET_RATIO);
    smoothed_price_s * ratio.powf(PROPORTIONAL_GAIN)
}
