//! Applies the allowances to the links, saves their ledgers, and exchanges bounds on spending with the neighbours.
//!
//! The first batch of a session returns what each end has stored for the other. Each then announces its own bound,
//! and sends messages only while the bound that the peer has acknowledged covers all that it has spent.

use super::Links;
use super::ledger_indexes::LedgerIndexes;
use super::medium::allowance::{Allowance, AllowanceTimes, Announcement, Ledger, StopRecord};
use crate::config::Config;
use crate::link::tuning::{EXPEDITED_BUDGET_SHARE, PROMPT_DIAL_COUNT, UPKEEP_BUDGET_SHARE};
use crate::message::LinkId;
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::time::Instant;
use crate::wire::control::Record;
use crate::wire::spending::{Spending, SpendingKind, SpendingRecord};

impl Links {
    fn list_allowances(&self, link: LinkId) -> [Option<&Allowance>; 2] {
        [self[link].pacer.allowance.as_deref(), self.get_modem(link).and_then(|modem| modem.pacer.allowance.as_deref())]
    }

    pub(super) fn list_allowances_mut(&mut self, link: LinkId) -> [Option<&mut Allowance>; 2] {
        let (link, modem) = self.split_link(link);
        [link.pacer.allowance.as_deref_mut(), modem.and_then(|modem| modem.pacer.allowance.as_deref_mut())]
    }

    /// Returns the keys of the ledgers of `link`, and that of its peer's spending.
    fn list_state_keys(&self, link: LinkId) -> ([StateKey; 2], StateKey) {
        let (config, index) = (self[link].path.get_config(), self.ledger_indexes.links[link.0]);
        let modem_key = StateKey::ModemLedger(config.modem.map_or(0, |modem| self.ledger_indexes.modems[modem]));
        ([StateKey::LinkLedger(config.peer, index), modem_key], StateKey::PeerSpending(config.peer, index))
    }

    pub fn load_spending(
        &mut self,
        now: Instant,
        config: &Config,
        stored: &StoredState,
        store: &mut Store,
    ) -> Result<(), StorageError> {
        let returned_ledgers;
        (self.ledger_indexes, returned_ledgers) = LedgerIndexes::load(config, stored, store)?;
        for link in (0..self.links.len()).map(LinkId) {
            let (ledger_keys, peer_key) = self.list_state_keys(link);
            self[link].exchange.peer_spending = stored.get_value(peer_key)?.unwrap_or_default();
            self[link].exchange.stored_at = [now; 2];
            for (allowance, key) in self.list_allowances_mut(link).into_iter().zip(ledger_keys) {
                if let Some(allowance) = allowance {
                    // State version 4 has only the ledger.
                    let normal_allowed_s = stored.get_value::<(Ledger, f64)>(key).ok().flatten().map(|value| value.1);
                    let stop_record =
                        stored.get_value::<(Ledger, f64, StopRecord)>(key).ok().flatten().map(|value| value.2);
                    let ledger = returned_ledgers.get(&key).cloned().or(stored.get_value(key)?).unwrap_or_default();
                    allowance.load_ledger(now, ledger, normal_allowed_s, stop_record.unwrap_or_default());
                }
            }
        }
        Ok(())
    }

    /// Writes the changed ledgers of `link`, and enqueues what the neighbours must learn from them. Returns whether
    /// there were any, in which case the transaction must be committed before anything is offered.
    pub fn save_spending(&mut self, link: LinkId, store: &mut Store) -> bool {
        let ledgers = self.list_allowances_mut(link).map(|allowance| allowance?.take_unsaved_ledger());
        if ledgers.iter().all(Option::is_none) {
            return false;
        }
        for (ledger, key) in ledgers.iter().zip(self.list_state_keys(link).0) {
            ledger.iter().for_each(|ledger| store.put_value(key, ledger));
        }
        self.active.clone().into_iter().for_each(|other| self.announce_spending(other));
        true
    }

    /// Lets the allowances notice that slots have expired.
    pub fn update_allowances(&mut self, now: Instant, minute: u32, store: &mut Store) {
        // The clock of a standby link's own ledger runs too.
        let is_standby = |link: &LinkId| self[*link].pacer.allowance.is_some() && !self.active.contains(link);
        let standby = (0..self.links.len()).take_while(|_| self.has_budget).map(LinkId).filter(is_standby);
        for link in Vec::from_iter(self.active.iter().copied().chain(standby)) {
            for allowance in self.list_allowances_mut(link).into_iter().flatten() {
                allowance.record_wall_clock(minute);
                allowance.update_times(now);
            }
            let paced_bps = self.list_allowances(link).into_iter().flatten().map(Allowance::get_paced_bps);
            self[link].path.paced_bps = paced_bps.fold(f64::INFINITY, f64::min);
            self.save_spending(link, store);
        }
    }

    /// Returns the bound on spending that the peer is known to have stored.
    fn get_acknowledged(&self, link: LinkId, announcement: Announcement) -> Spending {
        let candidates = [Some((announcement.sent, announcement.position)), announcement.previous];
        candidates
            .into_iter()
            .flatten()
            .find(|&(_, position)| self.is_processed(link, position))
            .map_or(announcement.acknowledged, |(spending, _)| spending)
    }

    fn announce_spending(&mut self, link: LinkId) {
        let Some(mut announcements) = self[link].exchange.announcements else { return };
        let latest = self.list_allowances(link).map(|allowance| {
            allowance.map(|allowance| {
                let (mean_bps, is_paced) = (allowance.get_mean_bps() as u32, allowance.is_pacing_announced());
                (allowance.get_announcement(), SpendingKind::Announced { mean_bps, is_paced })
            })
        });
        for (index, announcement) in announcements.iter_mut().enumerate() {
            let Some((spending, kind)) = latest[index].filter(|(spending, _)| *spending != announcement.sent) else {
                continue;
            };
            let record = SpendingRecord { is_modem: index == 1, spending, kind };
            let acknowledged = self.get_acknowledged(link, *announcement);
            *announcement = Announcement {
                acknowledged,
                // A modem that spent its whole reserve at once would lose the sessions of all its links.
                previous: (!record.is_modem).then_some((announcement.sent, announcement.position)),
                sent: spending,
                position: self.enqueue_record(link, Record::Spending(record)),
            };
            self[link].session.iter_mut().for_each(|session| session.request_acknowledgement());
        }
        self[link].exchange.announcements = Some(announcements);
    }

    /// Enqueues what this node has stored for the peer. Call it directly after the `Hello` of a new session.
    pub fn return_peer_spending(&mut self, now: Instant, link: LinkId) {
        let exchange = &mut self[link].exchange;
        exchange.announcements = None;
        for (index, (spending, stored_at)) in exchange.peer_spending.into_iter().zip(exchange.stored_at).enumerate() {
            let kind = SpendingKind::Recorded { age_s: now.get_seconds_since(stored_at) as u32 };
            if let Some(spending) = spending {
                self.enqueue_record(link, Record::Spending(SpendingRecord { is_modem: index == 1, spending, kind }));
            }
        }
    }

    pub fn handle_spending(&mut self, now: Instant, link: LinkId, record: SpendingRecord, store: &mut Store) {
        let index = usize::from(record.is_modem);
        match record.kind {
            SpendingKind::Announced { mean_bps, is_paced } => {
                self[link].path.is_peer_paced[index] = is_paced;
                self[link].path.peer_mean_bps[index] = f64::from(mean_bps).max(1.0);
                let exchange = &mut self[link].exchange;
                if exchange.peer_spending[index].replace(record.spending) != Some(record.spending) {
                    exchange.stored_at[index] = now;
                    store.put_value(self.list_state_keys(link).1, &self[link].exchange.peer_spending);
                }
            }
            // Later sessions return what this run has announced.
            SpendingKind::Recorded { age_s } if !self[link].exchange.has_answered => {
                if let Some(allowance) = &mut self.list_allowances_mut(link)[index] {
                    allowance.recover_spending(now, record.spending, age_s.into());
                }
            }
            SpendingKind::Recorded { .. } => {}
        }
    }

    /// Call it after each batch of records from a compatible peer. The first has all that the peer had stored.
    pub fn confirm_spending(&mut self, now: Instant, link: LinkId, store: &mut Store) {
        if self[link].exchange.announcements.is_some() {
            return;
        }
        (self[link].exchange.announcements, self[link].exchange.has_answered) = (Some(Default::default()), true);
        let modem = self[link].path.get_config().modem;
        let is_pending =
            |&other: &LinkId| self[other].path.get_config().modem == modem && !self[other].exchange.has_answered;
        let is_last_of_modem = !self.active.iter().any(is_pending);
        for (allowance, is_last) in self.list_allowances_mut(link).into_iter().zip([true, is_last_of_modem]) {
            allowance.into_iter().for_each(|allowance| allowance.confirm_ledger(now, is_last));
        }
        self.save_spending(link, store);
        self.announce_spending(link);
    }

    /// Returns when the allowances of `link` permit each kind of frame.
    pub(super) fn get_allowance_times(&self, link: LinkId) -> AllowanceTimes {
        let mut times = AllowanceTimes::default();
        for (index, allowance) in self.list_allowances(link).into_iter().enumerate() {
            let Some(allowance) = allowance else { continue };
            let own = allowance.get_times();
            let announcements = self[link].exchange.announcements;
            // On a mailbox link, the next frame carries the bound anyway, and the peer counts all that it receives.
            let is_covered = announcements.is_some_and(|all| {
                self[link].is_mailbox() || allowance.is_covered_by(self.get_acknowledged(link, all[index]))
            });
            let covered_at = if is_covered { Instant::default() } else { Instant::NEVER };
            times = AllowanceTimes {
                frame_at: times.frame_at.max(own.frame_at),
                upkeep_at: times.upkeep_at.max(own.upkeep_at),
                dial_at: times.dial_at.max(own.dial_at),
                redial_at: times.redial_at.max(own.redial_at),
                session_start_at: times.session_start_at.max(own.session_start_at),
                expedited_at: times.expedited_at.max(own.expedited_at),
                urgent_at: times.urgent_at.max(own.urgent_at).max(covered_at),
                normal_at: times.normal_at.max(own.normal_at).max(covered_at),
                piggyback_at: times.piggyback_at.max(own.piggyback_at).max(covered_at),
            };
        }
        if self[link].dial_count >= PROMPT_DIAL_COUNT {
            times.dial_at = times.dial_at.max(times.redial_at);
        }
        times
    }

    /// Returns whether an allowance at either end of `link`, or the driver of an on-demand link, is holding back records or their acknowledgements.
    pub fn is_waiting_for_allowance(&self, now: Instant, link: LinkId) -> bool {
        let times = self.get_allowance_times(link);
        now < times.upkeep_at.max(times.frame_at)
            || (self[link].path.is_peer_paced.contains(&true) || self[link].is_mailbox())
                && !self.is_processed(link, self.get_last_position(link))
            || self[link].is_on_demand()
                && self[link].session.as_ref().is_some_and(|session| session.control.needs_acknowledgement())
    }

    /// Returns whether an allowance of `link` may soon have no bytes even for an expedited record.
    pub fn is_allowance_spent(&self, link: LinkId) -> bool {
        self.get_spent_share(link).is_some_and(|share| share >= UPKEEP_BUDGET_SHARE - EXPEDITED_BUDGET_SHARE)
    }

    /// Returns the larger spent share of the allowances of `link` and its modem, if either has one.
    pub fn get_spent_share(&self, link: LinkId) -> Option<f64> {
        self.list_allowances(link).into_iter().flatten().map(Allowance::get_spent_share).reduce(f64::max)
    }

    /// Returns what is left of the smaller allowance of `link` and its modem, if either has one.
    pub fn get_remaining_budget_bytes(&self, link: LinkId) -> Option<u64> {
        self.list_allowances(link).into_iter().flatten().map(Allowance::get_remaining_bytes).min()
    }
}
