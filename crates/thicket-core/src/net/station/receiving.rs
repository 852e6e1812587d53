//! Passes each part of a datagram from a net to the state that it concerns.

use rand::{Rng, RngExt};

use super::NetStation;
use super::inviting::{ANSWER_TIMEOUT_CYCLES, OWED_PLAN_COUNT, REPEATED_OFFER_COUNT};
use crate::message::Payload;
use crate::net::NetEvent;
use crate::net::keys::{GRANT_BYTES, Opened, Term};
use crate::net::neighbors::Neighbor;
use crate::net::outbound::Outbound;
use crate::net::tuning::PATH_ANSWER_INTERVALS;
use crate::time::Instant;
use crate::wire::bits::BitReader;
use crate::wire::net_frame::{Direction, NetFrame, Path};
use crate::wire::net_modes::ModeRole;

impl NetStation {
    /// Returns whether `datagram` was another station's authentic frame. `own_path` is the path that this server advertises.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        datagram: &[u8],
        own_path: Path,
        rng: &mut impl Rng,
        events: &mut Vec<NetEvent>,
    ) -> bool {
        let has_plans = self.election.has_plans(now, &self.medium);
        let (term, plaintext) = match self.keys.open_datagram(datagram, self.election.term) {
            Opened::Frame(term, plaintext) => (term, Payload::from(plaintext)),
            Opened::KeyRequest(station) if station < self.medium.count_stations() => {
                self.handle_key_request(now, station);
                return false;
            }
            Opened::KeyRequest(_) | Opened::RedundantKeyRequest => return false,
            Opened::IncompatibleKeyRequest(station) => {
                self.incompatible_stations |= 1 << station;
                return false;
            }
            Opened::Grants(term) => {
                term.into_iter().for_each(|term| self.election.handle_grant(now, &self.medium, term));
                self.election.resumable_term.take_if(|resumable| term.is_some_and(|term| term != *resumable));
                // Each orphan sends one grant to the silent coordinator. That is no sign of a new term, and deferring to it would
                // postpone the takeover once for each orphan.
                let may_be_from_orphan = term.is_none() && datagram.len() == GRANT_BYTES;
                if !(may_be_from_orphan && self.election.is_orphan(now, &self.medium)) {
                    self.election.record_activity(now);
                }
                return false;
            }
            Opened::Unreadable => {
                self.counters.unreadable_frames += 1;
                self.election.resumable_term = None;
                self.election.record_activity(now);
                let has_peers = self.has_peers(now);
                self.grants.handle_unreadable(now, &self.medium, has_peers, rng);
                if has_plans && self.grants.try_search(now, &self.medium) {
                    self.search_stations(now);
                }
                return false;
            }
        };
        let Ok(mut frame) = NetFrame::decode(&mut BitReader::new(&plaintext), term.station_count) else {
            self.counters.unreadable_frames += 1;
            return false;
        };
        // Some modems return this station's own frames.
        if frame.sender == self.neighbors.own || self.is_excluded(frame.sender) {
            return false;
        }
        self.counters.received_frames += 1;
        self.incompatible_stations &= !(1 << frame.sender);
        if frame.mode_state.is_some_and(|state| matches!(state.role, ModeRole::Probe(_))) {
            self.handle_mode_state(now, term, &frame, false);
            return true;
        }
        self.discard_incompatible_plan(&mut frame);
        if term.station_count != self.medium.count_stations() && !self.change_station_count(now, term, &frame, events) {
            return true;
        }
        let was_orphan = self.neighbors.get(frame.sender).is_some_and(Neighbor::is_orphan);
        let is_first = self.neighbors.get(frame.sender).is_none();
        let was_feeding = self.neighbors.get(frame.sender).is_some_and(|neighbor| neighbor.is_feeding);
        let is_newest = self.neighbors.record_frame(now, &self.medium, term, &frame);
        if self.election.term.is_none() {
            self.handle_early_frame(now, term, frame.report.as_ref().is_some_and(|report| report.is_orphan));
        }
        // A parent that no longer feeds anybody has restarted, and would reject this station's next frame.
        let is_parent =
            self.parent.as_ref().is_some_and(|session| session.parent == frame.sender && session.is_joined());
        if is_newest && is_parent && was_feeding && !frame.is_feeding {
            self.restart_session(now, Some(frame.sender), rng, events);
        }
        // Stations that only this one hears destroy each other's requests, so more of them may be waiting.
        if is_first && frame.report.as_ref().is_some_and(|report| report.source == Some(self.neighbors.own)) {
            self.search_stations(now);
        }
        if is_newest {
            self.handle_access(now, term, &frame, has_plans, was_orphan);
            self.forget_excluded_stations(events);
            if self.is_path_answer_due(now, own_path, frame.sender) {
                self.request_report();
                if frame.session.is_some_and(|(parent, _)| parent != self.neighbors.own) {
                    self.children.answer_station(frame.sender);
                }
            }
        } else {
            self.election.handle_overtaken_frame(now, &self.medium, term, &frame);
        }
        self.handle_mode_state(now, term, &frame, is_newest);
        if frame.sender < self.count_known_stations() {
            self.handle_sessions(now, &frame, is_newest, datagram.len(), rng, events);
        }
        true
    }

    /// Returns whether `station` may be unaware that `own_path` is better than its own. One that hears this station and keeps its
    /// path has a reason, such as a link to the parent of this one, and answering its every frame would keep the net busy.
    fn is_path_answer_due(&self, now: Instant, own_path: Path, station: usize) -> bool {
        let timeout_s = PATH_ANSWER_INTERVALS * (self.election.get_cycle_s() + self.medium.get_beacon_interval_s());
        self.neighbors.get(station).is_some_and(|neighbor| {
            own_path.add_hop().is_some_and(|path| path.get_rank() > neighbor.path.get_rank())
                && (now.get_seconds_since(neighbor.path_since) < timeout_s || !neighbor.may_hear(self.neighbors.own))
        })
    }

    pub fn handle_access(&mut self, now: Instant, term: Term, frame: &NetFrame, has_plans: bool, was_orphan: bool) {
        let previous_term = self.election.term;
        // Two terms may meet only at stations that send no plans.
        let mut is_inferior = previous_term.is_some_and(|current| {
            current != term && (self.election.is_coordinator() || current.get_rank() > term.get_rank())
        });
        if let Some(plan) = &frame.plan {
            let is_newer = previous_term.is_some_and(|current| self.keys.is_newer(term, current));
            is_inferior = !self.election.handle_plan(now, &self.medium, (term, is_newer), frame, plan);
        }
        let is_orphan = frame.report.as_ref().is_some_and(|report| report.is_orphan);
        if is_orphan {
            self.election.handle_orphan(now, frame.sender);
        }
        // Most orphans have only lost some plans, and hear the coordinator's answer.
        let needs_plan = is_orphan && (was_orphan || self.election.is_coordinator());
        if self.election.term != previous_term {
            self.grants.cancel_request();
            self.voter = Default::default();
            let hidden_stations = self.election.get_hidden_stations();
            self.grants.owed_stations =
                self.neighbors.choose_followers(now, &self.medium, hidden_stations) & !(1 << frame.sender);
            self.schedule_offers(now, self.grants.owed_stations, REPEATED_OFFER_COUNT, ANSWER_TIMEOUT_CYCLES);
            // Those that the coordinator reaches are heard within a cycle.
            let unanswered = std::mem::take(&mut self.grants.unanswered_stations) & hidden_stations;
            self.schedule_offers(now, unanswered & self.neighbors.get_other_stations(), 1, 1.0);
            // A station that has just started does not know which stations took their plans from it.
            let may_have_followers =
                previous_term.is_none() && hidden_stations & self.neighbors.get_other_stations() != 0;
            self.owed_plan_count = OWED_PLAN_COUNT * u8::from(self.grants.owed_stations != 0 || may_have_followers);
            self.grants.offered_at = now;
            self.announced = None;
        } else if has_plans
            && (is_inferior
                || needs_plan && !self.election.is_term_new(now) && !self.election.is_orphan(now, &self.medium))
            && self.grants.try_invite(now, &self.medium, frame.sender)
        {
            self.has_rival |= is_inferior;
            // A grant can fill a short slot, so repeating it in every turn would leave no room for the plan.
            self.grants.owed_stations |= (1 << frame.sender) & !self.grants.granted_stations;
            self.owed_plan_count = self.owed_plan_count.max(if is_inferior { OWED_PLAN_COUNT } else { 1 });
        }
        if self.election.term == Some(term) {
            self.grants.record_key_holder(frame.sender);
            self.election.record_term_frame(now);
            if !is_orphan {
                self.grants.record_follower(frame.sender);
            }
        }
    }

    fn handle_sessions(
        &mut self,
        now: Instant,
        frame: &NetFrame,
        is_newest: bool,
        datagram_bytes: usize,
        rng: &mut impl Rng,
        events: &mut Vec<NetEvent>,
    ) {
        let age_s = self.medium.latency_s + self.medium.preamble_s + self.medium.get_airtime_s(datagram_bytes);
        let settled_s = now.as_seconds() - age_s - self.medium.get_transit_s();
        let (own, settled_at) = (self.neighbors.own, Instant::default().add_seconds(settled_s.max(0.0)));
        if let Some(session) = self.parent.as_mut().filter(|session| session.parent == frame.sender) {
            let is_accepted = !is_newest || session.handle_replies(own, frame, (now, settled_at), events);
            let is_same_stream = session.handle_segment(frame, events);
            if is_newest && !(is_accepted && is_same_stream) {
                self.restart_session(now, Some(frame.sender), rng, events);
            }
        }
        self.handle_sibling_frame(now, frame, self.medium.get_airtime_s(datagram_bytes), events);
        match frame.session.filter(|(parent, _)| *parent == own) {
            Some((_, state)) => {
                if is_newest {
                    let create_stream = |id| Outbound::new(now, &self.medium, id, rng.random());
                    self.children.handle_state((now, settled_at), frame.sender, state, create_stream, events);
                    if let Some(acknowledgement) = frame.catch_up_acknowledgement {
                        self.children.catch_up.handle_acknowledgement(
                            frame.sender,
                            acknowledgement,
                            settled_at,
                            events,
                        );
                    }
                    if let Some(interval_s) = frame.budget_interval_s {
                        self.children.set_budget_interval(frame.sender, interval_s);
                    }
                }
                if let Some((Direction::Up, segment)) = &frame.segment {
                    self.children.handle_segment(frame.sender, frame.time, segment, events);
                }
                self.handle_peer_repair(now, frame, events);
            }
            None if is_newest => self.children.remove_child(frame.sender, events),
            None => {}
        }
    }
}
