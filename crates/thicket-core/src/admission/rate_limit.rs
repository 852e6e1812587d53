//! Spaces this server's sends by their price, fairly between its users.
//!
//! An accepted message adds its price to the server's debt, which falls by one second a second. Every server thus gets
//! the same rate however often its clients retry, and one that needs less is not refused.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::pricing::MIN_PRICE_S;
use crate::message::{Draft, Priority, RoomId};
use crate::time::Instant;
use crate::token_bucket::TokenBucket;

/// Prices are for a message of this size, and scale with the size.
const PRICED_MESSAGE_BITS: f64 = 150.0;
/// A send is accepted while the debt is at most this, halved for each sixth of the recent sends that its user made.
const MAX_DEBT_S: f64 = 120.0;
const MAX_HALVING_COUNT: usize = 6;
const RECENT_SEND_COUNT: usize = 64;
const RECENT_SEND_TIMEOUT_S: f64 = 600.0;

/// A rate at which urgent messages are exempt from the price. Beyond it they are treated as normal ones.
struct UrgentQuota {
    interval_s: f64,
    burst_count: f64,
}

const SERVER_QUOTA: UrgentQuota = UrgentQuota { interval_s: 8.0, burst_count: 40.0 };
const USER_QUOTA: UrgentQuota = UrgentQuota { interval_s: 30.0, burst_count: 12.0 };

#[derive(Default)]
pub struct RateLimiter {
    debt: TokenBucket,
    highest_price_s: f64,
    /// The time and the user of the last priced sends, newest first.
    recent_sends: VecDeque<(Instant, Arc<str>)>,
    /// The time of the last send to each room, if it had no price.
    free_sends: FxHashMap<RoomId, Instant>,
    urgent_debt: TokenBucket,
    urgent_debts_by_user: FxHashMap<Arc<str>, TokenBucket>,
}

impl RateLimiter {
    /// Charges `draft` at `price_s`, or returns the seconds until it could be accepted.
    pub fn charge_draft(&mut self, now: Instant, draft: &Draft, price_s: f64) -> Result<(), f64> {
        let weight = draft.payload.estimate_item_bits() as f64 / PRICED_MESSAGE_BITS;
        if price_s < MIN_PRICE_S {
            self.free_sends.insert(draft.room, now);
            return Ok(());
        }
        // Sends just before the congestion was known count too, or each server would add a further burst to it.
        if let Some(sent_at) = self.free_sends.remove(&draft.room) {
            self.debt.spend_seconds(now, (price_s - now.get_seconds_since(sent_at)).max(0.0));
        }
        let quota_result = match draft.priority {
            Priority::Urgent => self.charge_urgent_quota(now, &draft.user, weight),
            Priority::Normal => Err(f64::INFINITY),
        };
        quota_result.or_else(|quota_wait_s| {
            self.charge_debt(now, &draft.user, weight * price_s).map_err(|wait_s| wait_s.min(quota_wait_s))
        })
    }

    /// Reduces the debt in proportion when the highest price falls, or refusals would outlast the congestion by minutes.
    pub fn set_highest_price(&mut self, now: Instant, price_s: f64) {
        if price_s < self.highest_price_s {
            self.debt = TokenBucket::with_deficit(now, self.debt.get_deficit_s(now) * price_s / self.highest_price_s);
        }
        self.highest_price_s = price_s;
    }

    fn charge_urgent_quota(&mut self, now: Instant, user: &Arc<str>, weight: f64) -> Result<(), f64> {
        self.urgent_debts_by_user.retain(|_, debt| debt.get_deficit_s(now) > 0.0);
        let user_debt = self.urgent_debts_by_user.entry(user.clone()).or_default();
        let debts = [(&mut self.urgent_debt, SERVER_QUOTA), (user_debt, USER_QUOTA)];
        let wait_s = debts
            .iter()
            .map(|(debt, quota)| debt.get_deficit_s(now) - quota.interval_s * quota.burst_count)
            .fold(0.0, f64::max);
        if wait_s > 0.0 {
            return Err(wait_s);
        }
        debts.into_iter().for_each(|(debt, quota)| debt.spend_seconds(now, weight * quota.interval_s));
        Ok(())
    }

    fn charge_debt(&mut self, now: Instant, user: &Arc<str>, cost_s: f64) -> Result<(), f64> {
        self.recent_sends.retain(|(sent_at, _)| now.get_seconds_since(*sent_at) < RECENT_SEND_TIMEOUT_S);
        let own_count = self.recent_sends.iter().filter(|(_, sender)| sender == user).count();
        let halving_count = MAX_HALVING_COUNT * own_count / self.recent_sends.len().max(MAX_HALVING_COUNT);
        let wait_s = self.debt.get_deficit_s(now) - MAX_DEBT_S / f64::from(1 << halving_count);
        if wait_s > 0.0 {
            return Err(wait_s);
        }
        self.debt.spend_seconds(now, cost_s);
        self.recent_sends.truncate(RECENT_SEND_COUNT - 1);
        self.recent_sends.push_front((now, user.clone()));
        Ok(())
    }
}
