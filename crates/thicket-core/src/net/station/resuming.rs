//! Keeps the key of the current term across a restart. On a busy net, asking for it again takes several cycles.

use serde::{Deserialize, Serialize};

use super::NetStation;
use crate::net::keys::Term;
use crate::net::planner::Planner;
use crate::time::Instant;

/// A restarted station that reads frames, but none with a plan, asks for the key after at most this many beacon intervals.
const MAX_REQUEST_DELAY_BEACONS: f64 = 4.0;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedTerm {
    term: Term,
    /// A digest of the stations' keys and retirements when this station learned the term. A change of them ends the term.
    roster_digest: [u8; 16],
    /// This station coordinated a net with traffic, so another coordinator would be heard at once.
    was_busy_coordinator: bool,
}

impl NetStation {
    fn compute_roster_digest(&self) -> [u8; 16] {
        let mut hasher = blake3::Hasher::new();
        for station in &self.listed_stations {
            hasher
                .update(&station.server.0.to_be_bytes())
                .update(&station.public_key)
                .update(&[station.is_retired.into()]);
        }
        *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes")
    }

    /// Returns the term to save, if it has changed since the last call.
    pub fn take_unsaved_term(&mut self) -> Option<SavedTerm> {
        let term = self.election.term?;
        let was_busy_coordinator = self.election.is_coordinator() && self.planner.has_traffic;
        let known = self.saved_term.filter(|saved| saved.term == term);
        let roster_digest = known.map_or_else(|| self.compute_roster_digest(), |saved| saved.roster_digest);
        let current = SavedTerm { term, roster_digest, was_busy_coordinator };
        (self.saved_term.replace(current) != Some(current)).then_some(current)
    }

    pub fn load_term(&mut self, now: Instant, saved: SavedTerm) {
        if saved.roster_digest != self.compute_roster_digest() {
            return;
        }
        self.keys.add_term(saved.term, None);
        self.saved_term = Some(saved);
        if saved.was_busy_coordinator {
            self.election.resumable_term = Some(saved.term);
        }
        if saved.was_busy_coordinator || saved.term.coordinator != self.neighbors.own {
            self.grants.request_at = self.grants.request_at.add_seconds(self.medium.get_beacon_interval_s());
            self.grants.latest_request_at =
                now.add_seconds(MAX_REQUEST_DELAY_BEACONS * self.medium.get_beacon_interval_s());
        }
    }

    /// Call it for a frame in `term` that arrives before this station has had a plan.
    pub(super) fn handle_early_frame(&mut self, now: Instant, term: Term, is_orphan: bool) {
        self.election.record_activity(now);
        self.election.resumable_term.take_if(|resumable| *resumable != term);
        self.election.is_awaited |= is_orphan && term.coordinator == self.neighbors.own;
        if self.grants.request_at < self.grants.latest_request_at {
            let request_at = now.add_seconds(self.medium.get_beacon_interval_s()).min(self.grants.latest_request_at);
            self.grants.request_at = self.grants.request_at.max(request_at);
        }
    }

    /// Continues this station's term from before its restart, whose key the others still have.
    pub(super) fn resume_term(&mut self, now: Instant, term: Term) {
        self.set_station_count(term.station_count);
        self.election.start_term(now, term);
        self.grants.cancel_request();
        self.planner = Planner::default();
    }
}
