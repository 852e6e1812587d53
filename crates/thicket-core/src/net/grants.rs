//! Decides when this station asks for a term's key, and to whom it owes one.

use rand::{Rng, RngExt};

use super::medium::Medium;
use crate::time::Instant;

/// A station that follows a coordinator takes fewer unreadable datagrams than this for noise.
const NOISE_COUNT: u32 = 4;
const MAX_REQUEST_DELAY_S: f64 = 30.0;
const MAX_REQUEST_DOUBLINGS: u32 = 5;

pub struct Grants {
    /// The bit set of the stations that the next turn sends a grant to.
    pub owed_stations: u32,
    /// The stations that were sent a grant since this station's last frame.
    pub granted_stations: u32,
    /// The bit set of the stations that the coordinator has not heard in its term.
    pub unconfirmed_stations: u32,
    /// The bit set of the stations whose request was left to another station.
    requesting_stations: u32,
    unreadable_count: u32,
    request_count: u32,
    pub request_at: Instant,
}

impl Grants {
    /// The first request is sent at `request_at` unless a plan arrives before.
    pub fn new(request_at: Instant) -> Self {
        Self {
            owed_stations: 0,
            granted_stations: 0,
            unconfirmed_stations: 0,
            requesting_stations: 0,
            unreadable_count: 0,
            request_count: 0,
            request_at,
        }
    }

    /// Returns whether this station answers. Unless it `is_responsible`, it answers only a repeated request.
    pub fn handle_request(&mut self, station: usize, is_responsible: bool) -> bool {
        let is_answered = is_responsible || self.requesting_stations >> station & 1 == 1;
        self.requesting_stations ^= 1 << station;
        self.owed_stations |= u32::from(is_answered) << station;
        is_answered
    }

    /// Records that `station` has the key of the current term.
    pub fn record_key_holder(&mut self, station: usize) {
        self.owed_stations &= !(1 << station);
        self.unconfirmed_stations &= !(1 << station);
        self.requesting_stations &= !(1 << station);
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
    }
}
