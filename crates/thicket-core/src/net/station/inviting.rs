//! Brings the key and the plans to the stations that lack them.

use super::NetStation;
use crate::net::keys::GRANT_BYTES;
use crate::net::tuning::*;
use crate::time::Instant;
use crate::wire::net_frame::SYMBOL_BITS;

/// A station that needs plans from this one gets them in this many turns, until it names this one as its source.
pub(super) const OWED_PLAN_COUNT: u8 = 3;
/// A station that is within range and is not heard in this many cycles after a grant or a request gets this many more grants.
pub(super) const ANSWER_TIMEOUT_CYCLES: f64 = 2.0;
pub(super) const REPEATED_OFFER_COUNT: u8 = 3;

impl NetStation {
    pub(super) fn handle_key_request(&mut self, now: Instant, station: usize) {
        // The coordinator has restarted, and has to learn that the others wait for it.
        if !self.election.is_coordinator() && self.election.term.is_some_and(|term| term.coordinator == station) {
            self.grants.owed_stations |= 1 << station;
            return;
        }
        self.grants.unanswered_stations |= u32::from(self.election.term.is_none()) << station;
        let is_hidden = self.election.get_hidden_stations() >> station & 1 == 1 && !self.election.is_term_new(now);
        let is_near = self.election.is_successor() || self.neighbors.get(station).is_some();
        let is_responsible = self.election.is_coordinator() || is_hidden && is_near;
        if self.election.has_plans(now, &self.medium)
            && station != self.neighbors.own
            && !self.is_excluded(station)
            && self.grants.try_invite(now, &self.medium, station)
        {
            if self.grants.handle_request(station, is_responsible) {
                self.owed_plan_count = OWED_PLAN_COUNT;
            }
            // The answer may be lost, or the responsible station out of range, and the next request may collide.
            self.schedule_offers(now, 1 << station, REPEATED_OFFER_COUNT, ANSWER_TIMEOUT_CYCLES);
        }
    }

    /// Schedules `count` grants to each of the bit set `stations`, unless it is heard within `cycle_count` cycles.
    pub(super) fn schedule_offers(&mut self, now: Instant, stations: u32, count: u8, cycle_count: f64) {
        if self.medium.config.budget.is_none() {
            self.grants.schedule_offers(stations, count, now.add_seconds(cycle_count * self.election.get_cycle_s()));
        }
    }

    /// Schedules grants to each station that nobody is known to hear. Call it at a sign that some of them are within range.
    pub(super) fn search_stations(&mut self, now: Instant) {
        let silent = self.neighbors.find_silent_stations(now, &self.medium, Instant::default());
        self.schedule_offers(now, silent, REPEATED_OFFER_COUNT, 0.0);
    }

    /// Sends the pending offers that fit in a turn of `turn_s` beside a frame, and at least those that fit in the shortest slot.
    pub(super) fn send_pending_offers(&mut self, now: Instant, turn_s: f64) {
        let stations = self.grants.find_due_offers(now) & !self.election.get_excluded_stations(&self.medium);
        if stations != 0 && self.grants.granted_stations == 0 && self.election.has_plans(now, &self.medium) {
            let spare_symbols = self.medium.estimate_symbol_count(turn_s - self.medium.get_slot_s(0));
            let byte_count = self.medium.count_base_slot_bytes().max(spare_symbols * SYMBOL_BITS / 8);
            self.grants.offer_key(stations, byte_count / GRANT_BYTES);
            self.owed_plan_count = self.owed_plan_count.max(2);
        }
    }

    /// A station without the key or the plans does not know its slot, and on a busy net it is heard at no other time. Those that
    /// could hear it therefore send both unasked. `has_data` postpones that by up to one interval.
    pub(super) fn offer_key(&mut self, now: Instant, has_data: bool) {
        // If the coordinator has restarted, its former key tells it to start a term at once. The first turn reports the loss.
        let term = self.election.term.filter(|_| self.election.is_orphan(now, &self.medium));
        self.grants.orphan_turn_count = term.map_or(0, |_| self.grants.orphan_turn_count + 1);
        if let Some(term) = term.filter(|_| self.grants.orphan_turn_count == 2 && self.election.get_relay().is_none()) {
            self.grants.owed_stations |= 1 << term.coordinator;
        }
        let is_busy = self.election.schedule.as_ref().is_some_and(|schedule| !schedule.is_repeating);
        if !is_busy || !self.election.has_plans(now, &self.medium) {
            self.grants.offered_at = now;
            return;
        }
        // A child that misses a report may have restarted.
        let [overdue, long_overdue] = [1.0, 4.0]
            .map(|cycle_count| self.children.find_overdue_children(now, cycle_count * self.election.get_cycle_s()));
        if overdue != long_overdue {
            self.grants.owed_stations |= overdue & !long_overdue & !self.grants.granted_stations;
            self.owed_plan_count = OWED_PLAN_COUNT;
        }
        let interval_s = KEY_OFFER_INTERVAL_S + KEY_OFFER_INTERVAL_CYCLES * self.election.get_cycle_s();
        let is_spending = has_data || self.medium.config.budget.is_some();
        // A frame that reported these grants as a demand would keep the net busy, and so cause the next offer.
        if self.is_frame_owed
            || now.get_seconds_since(self.grants.offered_at) < interval_s * if is_spending { 2.0 } else { 1.0 }
        {
            return;
        }
        let since = std::mem::replace(&mut self.grants.offered_at, now);
        let candidates = if self.election.is_coordinator() { u32::MAX } else { self.election.get_hidden_stations() };
        let silent = candidates & self.neighbors.find_silent_stations(now, &self.medium, since);
        let stations = silent & !self.election.get_excluded_stations(&self.medium);
        // A station that has just been heard has probably restarted, whereas the others may be off for good.
        let recent = stations & self.neighbors.get_heard_stations(now, &self.medium);
        let limit = self.medium.count_base_slot_bytes() / GRANT_BYTES;
        self.grants.offer_key(if recent == 0 { stations } else { recent }, limit);
        self.owed_plan_count = self.owed_plan_count.max(2 * u8::from(stations != 0));
    }
}
