//! Keeps a station within its line rate and its budget.
//!
//! A net needs frames even while it is idle, so a part of every budget is a steady rate, which holds across any disk loss. The rest
//! of a budget with a long window is an [`Allowance`], which pays for traffic that exceeds that rate.

use super::medium::Medium;
use super::tuning::*;
use crate::config::{Budget, get_min_net_mtu_bytes};
use crate::link::{Allowance, Pacer};
use crate::time::Instant;
use crate::wire::net_frame::{OwnSpending, ReturnedSpending};

/// What a station knows when it decides whether its next frame may use the allowance.
pub struct Activity {
    /// A parent or a child answers, and so records the spending.
    pub is_connected: bool,
    /// The next frame is needed for more than a heartbeat or the plan of an idle net.
    pub has_traffic: bool,
    pub has_urgent: bool,
    pub cycle_s: f64,
}

struct NetAllowance {
    allowance: Allowance,
    /// Counts all frames, whichever part pays for them.
    line_pacer: Pacer,
    budget_bytes: f64,
    /// The steady part and one full frame, as shares of the budget.
    steady_share: f64,
    frame_share: f64,
    /// When the stations that hear this one have had time to return their records.
    confirm_at: Instant,
    is_confirmed: bool,
    /// The neighbours have not yet said whether this server's disk is current.
    awaits_reports: bool,
    /// Whether a returned record, or the assumption that all is spent, makes up for a lost ledger.
    is_recovered: bool,
    /// In how many more frames the spending is announced although the steady part pays for them.
    announcement_count: u8,
    /// How many more frames may use the reserve for urgent messages.
    urgent_frame_count: u8,
    is_usable: bool,
}

pub struct StationBudget {
    /// Counts the frames that the steady part pays for.
    pacer: Pacer,
    long_term: Option<Box<NetAllowance>>,
}

impl StationBudget {
    /// Replaces the budget of `medium` by its steady part, so that the intervals of an idle net fit in that.
    pub fn new(now: Instant, medium: &mut Medium) -> Self {
        let long_term = medium.config.budget.and_then(|budget| NetAllowance::new(now, medium, budget)).map(Box::new);
        if let Some((budget, long_term)) = medium.config.budget.as_mut().zip(long_term.as_ref()) {
            budget.bytes = (long_term.steady_share * budget.bytes as f64) as u64;
        }
        Self { pacer: build_steady_pacer(now, medium), long_term }
    }

    /// Its owner must save its ledger.
    pub fn get_allowance(&mut self) -> Option<&mut Allowance> {
        self.long_term.as_mut().map(|long_term| &mut long_term.allowance)
    }

    /// Counts the allowance as spent evenly in the last window, as a release without a ledger may have done.
    pub fn assume_steady_spending(&mut self, now: Instant) {
        if let Some(long_term) = &mut self.long_term {
            long_term.allowance.add_steady_spending(now, URGENT_BUDGET_SHARE - long_term.steady_share);
        }
    }

    pub fn recover_spending(&mut self, now: Instant, returned: ReturnedSpending) {
        if let Some(long_term) = &mut self.long_term {
            long_term.allowance.recover_spending(now, returned.spending, returned.age_s.into());
            long_term.is_recovered = true;
        }
    }

    /// Call it periodically. If the disk `is_rolled_back` and no station has a record, the allowance may have just been spent.
    pub fn update_ledger(&mut self, now: Instant, has_reports: bool, is_rolled_back: bool) {
        let Some(long_term) = &mut self.long_term else { return };
        long_term.awaits_reports = !has_reports;
        long_term.allowance.update_times(now);
        if is_rolled_back && long_term.is_confirmed && !std::mem::replace(&mut long_term.is_recovered, true) {
            let bytes = (URGENT_BUDGET_SHARE - long_term.steady_share) * long_term.budget_bytes;
            long_term.allowance.record_offer(now, bytes as usize);
        }
    }

    /// Decides whether the next frame may use the allowance.
    pub fn update_activity(&mut self, now: Instant, activity: Activity) {
        self.long_term.iter_mut().for_each(|long_term| long_term.update_activity(now, &activity));
    }

    fn get_usable_pacer(&self) -> Option<&Pacer> {
        self.long_term.as_ref().filter(|long_term| long_term.is_usable).map(|long_term| &long_term.line_pacer)
    }

    pub fn get_available_bytes(&self, now: Instant) -> usize {
        let line_bytes = self.long_term.as_ref().map(|long_term| long_term.line_pacer.get_available_bytes(now));
        self.get_usable_pacer().unwrap_or(&self.pacer).get_available_bytes(now).min(line_bytes.unwrap_or(usize::MAX))
    }

    pub fn get_ready_time(&self) -> Instant {
        self.get_usable_pacer().unwrap_or(&self.pacer).get_ready_time()
    }

    /// Returns whether only the line rate limits the next frame, although there is a budget.
    pub fn is_allowance_usable(&self) -> bool {
        self.get_usable_pacer().is_some()
    }

    pub fn get_steady_bps(&self) -> f64 {
        self.pacer.get_sustained_bps()
    }

    /// Returns what the next frame says about this station's spending.
    pub fn describe_spending(&self) -> Option<OwnSpending> {
        let long_term = self.long_term.as_ref()?;
        match long_term.is_confirmed {
            true => (long_term.is_usable || long_term.announcement_count > 0)
                .then(|| OwnSpending::Announced(long_term.allowance.get_announcement())),
            false => Some(OwnSpending::Query),
        }
    }

    pub fn record_announcement(&mut self) {
        if let Some(long_term) = &mut self.long_term {
            long_term.announcement_count = long_term.announcement_count.saturating_sub(1);
        }
    }

    pub fn record_offer(&mut self, now: Instant, wire_bytes: usize) {
        if let Some(long_term) = &mut self.long_term {
            long_term.line_pacer.record_offer(now, wire_bytes, 0.0);
            long_term.urgent_frame_count = long_term.urgent_frame_count.saturating_sub(1);
            if long_term.is_usable && wire_bytes > self.pacer.get_available_bytes(now) {
                long_term.allowance.record_offer(now, wire_bytes);
                long_term.announcement_count = ANNOUNCEMENT_REPEAT_COUNT;
                return;
            }
        }
        self.pacer.record_offer(now, wire_bytes, 0.0);
    }
}

impl NetAllowance {
    /// Returns `None` if `budget` has a short window or under 40 full frames, or if the idle net needs nearly all of it.
    fn new(now: Instant, medium: &Medium, budget: Budget) -> Option<Self> {
        let [min_bytes, max_bytes] = get_frame_range(medium);
        let interval_s = medium.get_heartbeat_interval_s().min(2.0 * medium.get_nominal_relay_interval_s());
        let idle_bytes = medium.get_wire_bytes(TYPICAL_HEADER_BYTES) as f64 * budget.window.as_secs_f64() / interval_s;
        let steady_share = MIN_STEADY_BUDGET_SHARE.max(idle_bytes / budget.bytes as f64);
        Some(Self {
            allowance: Allowance::new(now, budget, min_bytes, max_bytes).filter(|allowance| {
                allowance.get_max_frame_bytes() == max_bytes && steady_share <= MAX_STEADY_BUDGET_SHARE
            })?,
            line_pacer: Pacer::new(now, medium.config.bps, None, min_bytes, max_bytes),
            budget_bytes: budget.bytes as f64,
            steady_share,
            frame_share: max_bytes as f64 / budget.bytes as f64,
            confirm_at: Instant::NEVER,
            is_confirmed: false,
            awaits_reports: false,
            is_recovered: false,
            announcement_count: 0,
            urgent_frame_count: 0,
            is_usable: false,
        })
    }

    fn update_activity(&mut self, now: Instant, activity: &Activity) {
        if activity.is_connected && !self.awaits_reports {
            self.confirm_at = self.confirm_at.min(now.add_seconds(CONFIRMATION_CYCLES * activity.cycle_s));
        }
        if !self.is_confirmed && now >= self.confirm_at {
            self.allowance.confirm_ledger(now, true);
            (self.is_confirmed, self.announcement_count) = (true, ANNOUNCEMENT_REPEAT_COUNT);
        }
        if activity.has_urgent {
            self.urgent_frame_count = URGENT_FRAME_COUNT;
        }
        let limit = if self.urgent_frame_count > 0 { URGENT_BUDGET_SHARE } else { NORMAL_BUDGET_SHARE };
        // The steady part starts empty, so until the confirmation the allowance's margin pays for any frame.
        self.is_usable = (!self.is_confirmed || activity.is_connected && activity.has_traffic)
            && now >= self.allowance.get_times().frame_at
            && self.steady_share + self.allowance.get_spent_share() + self.frame_share <= limit;
    }
}

/// Returns the wire sizes of a frame with the longest header, and of a full one.
fn get_frame_range(medium: &Medium) -> [usize; 2] {
    [get_min_net_mtu_bytes(medium.count_stations()), medium.max_datagram_bytes]
        .map(|bytes| medium.get_wire_bytes(bytes))
}

/// A small budget is saved up for whole frames if it holds three, since shorter ones would be mostly header.
fn build_steady_pacer(now: Instant, medium: &Medium) -> Pacer {
    let [min_bytes, max_bytes] = get_frame_range(medium);
    // Saving for a longer frame must not make the others take this station to be gone.
    let get_refill_bytes = |budget: Budget| {
        (MAX_SAVING_HEARTBEATS * medium.get_heartbeat_interval_s() * budget.bytes as f64 / budget.window.as_secs_f64())
            as usize
    };
    let max_bytes = medium.config.budget.map_or(max_bytes, get_refill_bytes).min(max_bytes).max(min_bytes);
    let saved_bytes = medium.config.budget.map_or(0, |budget| max_bytes.min(budget.bytes as usize / 3));
    Pacer::new(now, medium.config.bps, medium.config.budget, min_bytes.max(saved_bytes), max_bytes)
}
