//! Spaces this server's sends by their price, fairly between its users.
//!
//! An accepted message adds its price to the server's debt, which falls by one second a second. Every server thus gets
//! the same rate however often its clients retry, and one that needs less is not refused.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::tuning::*;
use crate::message::Draft;
use crate::time::Instant;
use crate::token_bucket::TokenBucket;

/// A rate at which urgent messages are exempt from the price. Beyond it they are treated as normal ones.
struct UrgentQuota {
    interval_s: f64,
    burst_count: f64,
}

const SERVER_QUOTA: UrgentQuota = UrgentQuota { interval_s: 8.0, burst_count: 40.0 };
const USER_QUOTA: UrgentQuota = UrgentQuota { interval_s: 30.0, burst_count: 12.0 };

fn compute_weight(draft: &Draft) -> f64 {
    draft.payload.estimate_item_bits() as f64 / PRICED_MESSAGE_BITS
}

#[derive(Default)]
pub struct RateLimiter {
    debt: TokenBucket,
    highest_price_s: f64,
    /// The time and the user of the last priced sends, newest first.
    recent_sends: VecDeque<(Instant, Arc<str>)>,
    /// The time and the weight of the last sends to large rooms, newest first.
    large_room_sends: VecDeque<(Instant, f64)>,
    urgent_debt: TokenBucket,
    urgent_debts_by_user: FxHashMap<Arc<str>, TokenBucket>,
}

impl RateLimiter {
    /// Charges `draft` at `price_s`, or returns the seconds until it could be accepted. If its room `is_large`, a later
    /// general price applies to it too.
    pub fn charge_draft(&mut self, now: Instant, draft: &Draft, price_s: f64, is_large: bool) -> Result<(), f64> {
        if price_s >= MIN_PRICE_S {
            self.charge_debt(now, &draft.user, compute_weight(draft) * price_s)?;
        }
        if is_large {
            self.large_room_sends.truncate(RECENT_SEND_COUNT - 1);
            self.large_room_sends.push_front((now, compute_weight(draft)));
        }
        Ok(())
    }

    /// Reduces the debt in proportion when the highest price falls, or refusals would outlast the congestion by minutes.
    pub fn set_highest_price(&mut self, now: Instant, price_s: f64) {
        if price_s < self.highest_price_s {
            self.debt = TokenBucket::with_deficit(now, self.debt.get_deficit_s(now) * price_s / self.highest_price_s);
        }
        // Sends just before the rise count too, or each server would add a further burst to the queues.
        if price_s > self.highest_price_s {
            let (mut cost_s, mut debt_s) = (0.0, self.debt.get_deficit_s(now));
            let sends = self.large_room_sends.iter().map(|&(sent_at, weight)| (now.get_seconds_since(sent_at), weight));
            for (age_s, weight) in sends.take_while(|&(age_s, _)| age_s < RETROACTIVE_S) {
                cost_s += weight * price_s;
                debt_s = debt_s.max((cost_s - age_s).min(MAX_DEBT_S + price_s));
            }
            self.debt = TokenBucket::with_deficit(now, debt_s);
        }
        self.highest_price_s = price_s;
    }

    /// Charges an urgent `draft` to the quotas, or returns the seconds until they would allow it. The server's quota
    /// shrinks at a high `price_s`, since all servers within theirs can overload the network together.
    pub fn charge_urgent_quota(&mut self, now: Instant, draft: &Draft, price_s: f64) -> Result<(), f64> {
        let (user, weight) = (&draft.user, compute_weight(draft));
        let interval_s = SERVER_QUOTA.interval_s.max(URGENT_PRICE_SHARE * price_s);
        let server_quota =
            UrgentQuota { interval_s, burst_count: SERVER_QUOTA.burst_count * SERVER_QUOTA.interval_s / interval_s };
        self.urgent_debts_by_user.retain(|_, debt| debt.get_deficit_s(now) > 0.0);
        let user_debt = self.urgent_debts_by_user.entry(user.clone()).or_default();
        let debts = [(&mut self.urgent_debt, server_quota), (user_debt, USER_QUOTA)];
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
