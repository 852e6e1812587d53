//! Stores this station's ledger, and keeps a record of the other stations' spending in case they lose theirs.

use super::NetStation;
use crate::link::NetLedger;
use crate::message::ServerId;
use crate::net::StreamSource;
use crate::net::budget::Activity;
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::time::Instant;
use crate::wire::net_frame::{OwnSpending, ReturnedSpending, SpendingSection};
use crate::wire::spending::Spending;

/// What one other station has announced.
#[derive(Clone, Copy, Default)]
pub(super) struct SpendingRecord {
    /// The highest announcement, and since when this run has had it.
    latest: Option<(Spending, Instant)>,
    is_unsaved: bool,
    /// What `latest` was when the station showed that it may lack it.
    owed: Option<(Spending, Instant)>,
    /// Until then `owed` waits for a frame that is sent anyway, since the station may be unable to hear this one.
    prompt_at: Instant,
}

/// The records of a net follow those of the links to the same server.
const FIRST_RECORD_INDEX: usize = 1 << 16;

fn build_record_key(ledger_index: usize, server: ServerId) -> StateKey {
    StateKey::PeerSpending(server, FIRST_RECORD_INDEX + ledger_index)
}

impl NetStation {
    pub fn load_spending(&mut self, now: Instant, net: NetLedger, stored: &StoredState) -> Result<(), StorageError> {
        for (record, station) in self.spending_records.iter_mut().zip(&self.medium.config.stations) {
            let spending = stored.get_value(build_record_key(net.index, station.server))?;
            record.latest = spending.map(|spending| (spending, now));
        }
        if let Some(allowance) = self.budget.get_allowance() {
            allowance.load_ledger(now, net.ledger, None, net.stop_record);
        }
        if net.is_untracked {
            self.budget.assume_steady_spending(now);
        }
        Ok(())
    }

    /// Writes what has changed under the ledger's `index`. Returns whether the transaction must be committed before the next offer.
    pub fn save_spending(&mut self, index: usize, store: &mut Store) -> bool {
        for (record, station) in self.spending_records.iter_mut().zip(&self.medium.config.stations) {
            if let Some((spending, _)) = record.latest.filter(|_| std::mem::take(&mut record.is_unsaved)) {
                store.put_value(build_record_key(index, station.server), &spending);
            }
        }
        let ledger = self.budget.get_allowance().and_then(|allowance| allowance.take_unsaved_ledger());
        ledger.map(|ledger| store.put_value(StateKey::ModemLedger(index), &ledger)).is_some()
    }

    /// Decides whether the next frame may use the allowance.
    pub(super) fn update_budget(&mut self, now: Instant, source: &dyn StreamSource) {
        if self.budget.get_allowance().is_none() {
            return;
        }
        let is_busy = self.election.schedule.as_ref().is_some_and(|schedule| !schedule.is_repeating);
        let is_source = self.election.is_coordinator() || self.neighbors.needs_plans(now, &self.medium);
        let activity = Activity {
            is_connected: self.is_connected(now),
            has_traffic: self.estimate_demand(now, source, 0.0) != (0, 0)
                || self.children.has_new_replies()
                || self.parent.as_ref().is_some_and(|session| session.is_report_due(now))
                || is_source && is_busy
                || self.election.is_coordinator() && self.owed_report_count > 0,
            has_urgent: self.list_outbound().any(|outbound| source.get_backlog(outbound.id).has_urgent),
            cycle_s: self.election.get_cycle_s(),
        };
        self.budget.update_activity(now, activity);
    }

    /// Handles `section` of the newest frame of `station`.
    pub(super) fn handle_spending(&mut self, now: Instant, station: usize, section: SpendingSection) {
        let record = &mut self.spending_records[station];
        let known_units = record.latest.map_or(0, |(spending, _)| spending.total_units);
        match section.own {
            Some(OwnSpending::Announced(spending)) if spending.total_units > known_units => {
                (record.latest, record.is_unsaved) = (Some((spending, now)), true);
            }
            Some(OwnSpending::Announced(spending)) if spending.total_units == known_units => {}
            // An announcement falls only if its ledger was lost or rolled back.
            Some(_) => record.owed = record.latest,
            None => {}
        }
        if let Some(returned) = section.returned.filter(|returned| returned.station == self.neighbors.own) {
            self.budget.recover_spending(now, returned);
        }
    }

    pub(super) fn build_spending_section(&self, now: Instant) -> SpendingSection {
        let owed = self.spending_records.iter().enumerate().filter(|(_, record)| record.owed.is_some());
        let returned = owed.min_by_key(|(_, record)| record.prompt_at).and_then(|(station, record)| {
            let (spending, stored_at) = record.owed?;
            Some(ReturnedSpending { station, spending, age_s: now.get_seconds_since(stored_at) as u32 })
        });
        SpendingSection { own: self.budget.describe_spending(), returned }
    }

    /// Returns whether `section` is worth a frame of its own.
    pub(super) fn is_spending_due(&self, now: Instant, section: SpendingSection) -> bool {
        section.returned.is_some_and(|returned| now >= self.spending_records[returned.station].prompt_at)
    }

    pub(super) fn record_spending(&mut self, now: Instant, section: SpendingSection) {
        if let Some(returned) = section.returned {
            let record = &mut self.spending_records[returned.station];
            (record.owed, record.prompt_at) = (None, now.add_seconds(self.medium.get_heartbeat_interval_s()));
        }
        if section.own.is_some() {
            self.budget.record_announcement();
        }
    }
}
