//! Decides when this station asks for a term's key, and to whom it owes one.

use rand::{Rng, RngExt};

use super::find_next_station;
use super::medium::Medium;
use crate::config::MAX_NET_STATIONS;
use crate::time::Instant;

/// A station that follows a coordinator takes fewer unreadable datagrams than this for noise.
const NOISE_COUNT: u32 = 4;
const MAX_REQUEST_DELAY_S: f64 = 30.0;
const MAX_REQUEST_DOUBLINGS: u32 = 5;
const MAX_SEARCH_DOUBLINGS: u32 = 8;
/// A station that shows this often that it lacks the plans, although each time it was sent them, probably cannot hear this one.
const MAX_PROMPT_INVITATIONS: u32 = 6;
/// Each further invitation to it waits one more beacon interval, up to this many.
const MAX_INVITATION_INTERVAL_BEACONS: u32 = 8;

pub struct Grants {
    /// The bit set of the stations that the next turn sends a grant to.
    pub owed_stations: u32,
    /// They are served from this one on. It is the replaced coordinator, which has to fall silent before the others can hear.
    pub first_station: usize,
    /// The stations that were sent a grant since this station's last frame.
    pub granted_stations: u32,
    /// The bit set of the stations that the coordinator has not heard in its term.
    pub unconfirmed_stations: u32,
    /// The bit set of the stations whose request was left to another station.
    requesting_stations: u32,
    /// The bit set of the stations whose request arrived before this one followed any term.
    pub unanswered_stations: u32,
    unreadable_count: u32,
    request_count: u32,
    pub request_at: Instant,
    /// Until then, the frames that a key from before the restart opens postpone the request.
    pub latest_request_at: Instant,
    /// The turns that this station has had since the plans stopped.
    pub orphan_turn_count: u64,
    /// For each station, how often in a row it was invited, and when last.
    invitations: [(u32, Instant); MAX_NET_STATIONS],
    /// When the last round of offers to silent stations was, or the net last idle, and the station with which the next one starts.
    pub offered_at: Instant,
    next_offered_station: usize,
    /// For each station that is probably within range, how many more grants it gets without a request, and from when on.
    pending_offers: [(u8, Instant); MAX_NET_STATIONS],
    /// How often unreadable datagrams have caused offers in this term, and from when they may again.
    search_count: u32,
    search_at: Instant,
}

impl Grants {
    /// The first request is sent at `request_at` unless a plan arrives before.
    pub fn new(request_at: Instant) -> Self {
        Self {
            owed_stations: 0,
            first_station: 0,
            granted_stations: 0,
            unconfirmed_stations: 0,
            requesting_stations: 0,
            unanswered_stations: 0,
            unreadable_count: 0,
            request_count: 0,
            request_at,
            latest_request_at: Instant::default(),
            orphan_turn_count: 0,
            invitations: Default::default(),
            offered_at: Instant::default(),
            next_offered_station: 0,
            pending_offers: Default::default(),
            search_count: 0,
            search_at: Instant::default(),
        }
    }

    /// Returns whether this station answers. Unless it `is_responsible`, it answers only a repeated request.
    pub fn handle_request(&mut self, station: usize, is_responsible: bool) -> bool {
        let is_answered = is_responsible || self.requesting_stations >> station & 1 == 1;
        self.requesting_stations ^= 1 << station;
        self.owed_stations |= u32::from(is_answered) << station;
        is_answered
    }

    /// Returns whether to send the key and the plan to `station`, which has shown that it lacks one of them.
    pub fn try_invite(&mut self, now: Instant, medium: &Medium, station: usize) -> bool {
        let (count, invited_at) = &mut self.invitations[station];
        let beacon_count = count.saturating_sub(MAX_PROMPT_INVITATIONS).min(MAX_INVITATION_INTERVAL_BEACONS);
        let is_due = now.get_seconds_since(*invited_at) >= f64::from(beacon_count) * medium.get_beacon_interval_s();
        // Several frames of one turn get one answer.
        if is_due && (self.owed_stations | self.granted_stations) >> station & 1 == 0 {
            (*count, *invited_at) = (count.saturating_add(1), now);
        }
        is_due
    }

    /// Records that `station` receives the plans of the current term.
    pub fn record_follower(&mut self, station: usize) {
        self.invitations[station].0 = 0;
    }

    /// Owes a grant to at most `limit` of the bit set `stations`. Successive calls take them in turn.
    pub fn offer_key(&mut self, mut stations: u32, limit: usize) {
        for _ in 0..limit.min(stations.count_ones() as usize) {
            let station = find_next_station(stations, self.next_offered_station);
            (stations, self.next_offered_station) = (stations & !(1 << station), station + 1);
            self.owed_stations |= 1 << station;
            self.pending_offers[station].0 = self.pending_offers[station].0.saturating_sub(1);
        }
    }

    /// Schedules `count` offers from `due_at` on to each of the bit set `stations` that has none pending.
    pub fn schedule_offers(&mut self, stations: u32, count: u8, due_at: Instant) {
        for (station, offers) in self.pending_offers.iter_mut().enumerate() {
            if stations >> station & 1 == 1 && offers.0 == 0 {
                *offers = (count, due_at);
            }
        }
    }

    /// Returns whether an unreadable datagram causes offers. It may be another network's, so the interval doubles each time.
    pub fn try_search(&mut self, now: Instant, medium: &Medium) -> bool {
        let is_due = now >= self.search_at;
        if is_due {
            let factor = f64::from(1 << self.search_count.min(MAX_SEARCH_DOUBLINGS));
            (self.search_count, self.search_at) =
                (self.search_count + 1, now.add_seconds(factor * medium.get_nominal_relay_interval_s()));
        }
        is_due
    }

    /// Returns the bit set of the stations whose pending offers are due.
    pub fn find_due_offers(&self, now: Instant) -> u32 {
        let is_due = self.pending_offers.iter().map(|&(count, due_at)| count > 0 && due_at <= now);
        is_due.enumerate().fold(0, |stations, (station, is_due)| stations | u32::from(is_due) << station)
    }

    /// Records that `station` has the key of the current term.
    pub fn record_key_holder(&mut self, station: usize) {
        self.owed_stations &= !(1 << station);
        self.unconfirmed_stations &= !(1 << station);
        self.unanswered_stations &= !(1 << station);
        self.requesting_stations &= !(1 << station);
        self.pending_offers[station].0 = 0;
    }

    /// Schedules a request, at a random time, since other stations may have started together with this one.
    pub fn handle_unreadable(&mut self, now: Instant, medium: &Medium, has_peers: bool, rng: &mut impl Rng) {
        self.unreadable_count += 1;
        if self.request_at == Instant::NEVER && (!has_peers || self.unreadable_count >= NOISE_COUNT) {
            let doubling_count = if has_peers { self.request_count } else { self.request_count / 4 };
            let interval_s = medium.get_beacon_interval_s().min(MAX_REQUEST_DELAY_S)
                * f64::from(1 << doubling_count.min(MAX_REQUEST_DOUBLINGS));
            self.request_at = now.add_seconds(interval_s * rng.random_range(0.3..1.2));
        }
    }

    pub fn record_request(&mut self) {
        (self.request_at, self.unreadable_count) = (Instant::NEVER, 0);
        self.request_count += 1;
    }

    pub fn cancel_request(&mut self) {
        (self.request_at, self.unreadable_count, self.request_count) = (Instant::NEVER, 0, 0);
        (self.search_count, self.search_at) = (0, Instant::default());
    }
}
