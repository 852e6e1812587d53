//! Decides when this station transmits, and whether that is a key request, grants or a frame. Each is built just before the
//! modem needs it.

use rand::{Rng, RngExt};

use super::NetStation;
use super::framing::FrameLimits;
use crate::net::StreamSource;
use crate::net::find_next_station;
use crate::net::keys::{GRANT_BYTES, MIN_DATAGRAM_BYTES, Term};
use crate::net::outbound::Outbound;
use crate::net::schedule::Turn;
use crate::net::tuning::*;
use crate::time::Instant;
use crate::wire::net_frame::Path;

impl NetStation {
    /// Returns the next datagram if the modem can take one now, and sets `poll_at` otherwise.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        path: Path,
        source: &mut dyn StreamSource,
        rng: &mut impl Rng,
    ) -> Option<Vec<u8>> {
        if !self.update_mode(now) {
            self.poll_at = Instant::NEVER;
            return None;
        }
        if !self.transmitter.poll_ready(now) {
            self.poll_at = self.transmitter.ready_at;
            return None;
        }
        if self.election.revoked_at.is_some() {
            self.poll_at = self.election.get_claim_time(&self.medium, &self.neighbors, now);
            return None;
        }
        if now < self.election.silent_until {
            self.poll_at = self.election.silent_until;
            return None;
        }
        self.update_schedule(now, path, source, rng);
        // A new plan has other times, but starts in the current mode.
        self.update_mode(now);
        let datagram = self.build_probe(now, path).or_else(|| self.build_datagram(now, path, source, rng))?;
        self.transmitter.record_offer(now, self.medium.get_airtime_s(datagram.len()));
        self.pacer.record_offer(now, self.medium.get_wire_bytes(datagram.len()), 0.0);
        self.counters.sent_frames += 1;
        self.counters.sent_bytes += self.medium.get_wire_bytes(datagram.len()) as u64;
        Some(datagram)
    }

    /// Returns this station's turn without its guard times if that has begun. Sets `poll_at` to the next event.
    fn find_current_turn(&mut self, now: Instant) -> Option<Turn> {
        let (clock, is_coordinator) = (&self.election.clock, self.election.is_coordinator());
        let time_s = clock.get_time_s(now);
        self.poll_at = match &self.election.schedule {
            Some(schedule) if is_coordinator => clock.to_instant(schedule.get_end_s() + 1e-4),
            _ => self.election.get_claim_time(&self.medium, &self.neighbors, now),
        };
        let turn = self.election.find_turn(now, &self.medium, time_s)?;
        let spare_s =
            turn.end_s - turn.start_s - self.medium.estimate_transmission_s(self.medium.count_slot_symbols(0) / 2);
        let guard_s = (clock.get_uncertainty_s() / 4.0).min(spare_s / 2.0).max(self.medium.get_guard_s())
            * f64::from(!is_coordinator);
        let has_begun = time_s >= turn.start_s + guard_s;
        let is_skipped = self.is_turn_skipped(now, turn);
        let next_s = if has_begun { turn.end_s } else { turn.start_s + guard_s };
        self.poll_at = self.poll_at.min(clock.to_instant(next_s + 1e-4));
        (has_begun && !is_skipped).then_some(Turn { end_s: turn.end_s - guard_s, ..turn })
    }

    /// A hidden station whose data stays unanswered has probably missed the end of the idle plan. Its old slot may then destroy
    /// each new plan at its relay, which stays silent without one, so it leaves most turns out.
    fn is_turn_skipped(&self, now: Instant, turn: Turn) -> bool {
        let relay = self.election.get_relay().and_then(|relay| self.neighbors.get(relay));
        let Some(((relay, session), schedule)) = relay.zip(self.parent.as_ref()).zip(self.election.schedule.as_ref())
        else {
            return false;
        };
        let cycle_count = ((turn.cycle_start_s - self.turn.cycle_start_s) / schedule.cycle_s).round();
        schedule.is_repeating
            && !self.election.is_orphan(now, &self.medium)
            && now.get_seconds_since(session.waiting_since.max(relay.heard_at)) > UNANSWERED_CYCLES * schedule.cycle_s
            && (1.0..UNANSWERED_TURN_INTERVAL_CYCLES).contains(&cycle_count)
    }

    fn build_datagram(
        &mut self,
        now: Instant,
        path: Path,
        source: &mut dyn StreamSource,
        rng: &mut impl Rng,
    ) -> Option<Vec<u8>> {
        let turn = self.find_current_turn(now);
        let available_bytes = self.medium.fit_datagram_bytes(self.pacer.get_available_bytes(now));
        let has_plans = self.election.has_plans(now, &self.medium);
        if now >= self.grants.request_at
            && (turn.is_some() || !self.has_peers(now))
            && available_bytes >= MIN_DATAGRAM_BYTES
        {
            self.grants.record_request();
            self.has_rival = true;
            let known_term = self.election.term.filter(|_| has_plans);
            return Some(self.keys.build_key_request(self.neighbors.own, known_term));
        }
        if !self.has_peers(now) && self.grants.request_at > now {
            self.poll_at = self.poll_at.min(self.grants.request_at);
        }
        let (turn, term) = turn.zip(self.election.term)?;
        // Clock corrections move a cycle's start only by whole units, and two turns are further apart.
        let is_later_burst = self.election.is_coordinator() && turn.start_s > self.turn.start_s;
        if (turn.cycle_start_s - self.turn.cycle_start_s).abs() > 0.1 || is_later_burst {
            self.start_turn(now, turn, source);
        }
        let remaining_s = (turn.end_s - self.election.clock.get_time_s(self.transmitter.get_frame_start(now)))
            .min(self.get_max_frame_s(now));
        // The tolerance keeps rounding or a late timer from costing a modem with fixed frames its only block.
        let tolerance_s = self.medium.get_guard_s() - MIN_GUARD_S / 2.0;
        let turn_bytes = self.medium.fit_datagram_bytes(self.medium.count_wire_bytes(remaining_s + tolerance_s));
        let has_grants = self.grants.owed_stations != 0 && has_plans && !self.is_frame_owed;
        if has_grants || self.grants.owed_stations >> term.coordinator & 1 == 1 {
            let datagram = self.build_grants(term, turn_bytes.min(available_bytes));
            if !datagram.is_empty() {
                return Some(datagram);
            }
            // Shorter frames would spend the budget as fast as it refills, and nobody can read them without the grant.
            if available_bytes < GRANT_BYTES {
                self.poll_at = self.poll_at.min(self.pacer.get_ready_time().max(now.add_seconds(1.0)));
                return None;
            }
        }
        self.admit_receivers(now, source, rng);
        let frame = self.build_frame(now, (turn, term), path, source, FrameLimits { turn_bytes, available_bytes })?;
        (self.grants.granted_stations, self.is_frame_owed) = (0, false);
        Some(frame)
    }

    /// Returns the longest airtime of the next frame. Other stations keep their old slots until they hear a new plan. Without
    /// carrier sense they would destroy a first frame that outlasts the old turn, and then all later ones.
    fn get_max_frame_s(&self, now: Instant) -> f64 {
        let medium = &self.medium;
        let is_exposed = self.turn_frame_count == 0 && !medium.config.has_carrier_sense;
        let old_turn_s =
            match self.relayed_layout.as_ref().filter(|layout| is_exposed && layout.modes.mode == medium.mode_index) {
                Some(layout) if self.election.is_coordinator() => layout.burst_s - medium.get_transit_s(),
                Some(layout) if self.neighbors.has_followers(now, medium) => {
                    medium.get_slot_s(layout.classes[self.neighbors.own]) - 2.0 * medium.get_guard_s()
                }
                _ => f64::INFINITY,
            };
        old_turn_s - medium.preamble_s
    }

    fn start_turn(&mut self, now: Instant, turn: Turn, source: &dyn StreamSource) {
        self.is_frame_owed = self.grants.granted_stations != 0 && !self.election.is_coordinator();
        if self.is_frame_owed || self.is_vote_due() {
            self.request_report();
        }
        if !self.election.is_coordinator() {
            self.offer_key(now, self.estimate_demand(now, source, 0.0) != (0, 0));
            self.send_pending_offers(now, turn.end_s - turn.start_s);
        }
        (self.turn, self.turn_frame_count) = (turn, 0);
        self.start_peer_turn(now);
        let capacity = self.medium.estimate_symbol_count(turn.end_s - turn.start_s - self.medium.preamble_s);
        let outbound = self.parent.iter_mut().map(|session| &mut session.outbound).chain(&mut self.children.outbound);
        outbound
            .chain(&mut self.children.catch_up.outbound)
            .for_each(|outbound| outbound.start_turn(&self.medium, source, capacity));
    }

    /// Lets the new children enter the stream to all children, and those with a long catch-up the catch-up stream. That pays only if
    /// there are others, and a budget cannot spare its acknowledgements.
    fn admit_receivers(&mut self, now: Instant, source: &mut dyn StreamSource, rng: &mut impl Rng) {
        self.children.admit_children(source);
        let is_shared = self.children.list_children().count() > 1 && self.medium.config.budget.is_none();
        if is_shared || self.children.catch_up.outbound.is_some() {
            let children = self.children.list_confirmed_children().fold(0, |stations, station| stations | 1 << station);
            let create_stream = |id| Outbound::new(now, &self.medium, id, rng.random());
            self.children.catch_up.admit_members(self.id, children, source, create_stream);
        }
    }

    fn build_grants(&mut self, term: Term, max_bytes: usize) -> Vec<u8> {
        let mut datagram = Vec::new();
        while self.grants.owed_stations != 0 && datagram.len() + GRANT_BYTES <= max_bytes {
            let station = find_next_station(self.grants.owed_stations, self.grants.first_station);
            self.grants.owed_stations &= !(1 << station);
            self.grants.granted_stations |= 1 << station;
            datagram.extend(self.keys.build_grant(term, station));
        }
        datagram
    }
}
