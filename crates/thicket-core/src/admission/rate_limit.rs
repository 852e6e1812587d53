//! Spaces this server's sends by their price, fairly between its users.
//!
//! The *debt* for a room is what the server's recent sends would have cost at that room's present price, less one second for
//! each second since. Every server thus gets the same rate however often its clients retry, and one that needs less is not
//! refused. The debt is computed from the history of sends, so a new price applies at once in both directions, and a send to
//! an expensive room closes a cheap one only briefly.

use std::collections::VecDeque;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::tuning::*;
use crate::message::{Draft, RoomId};
use crate::time::Instant;
use crate::token_bucket::TokenBucket;

/// Returns the size of `draft` in typical messages.
fn compute_weight(draft: &Draft) -> f64 {
    draft.payload.estimate_item_bits() as f64 / PRICED_MESSAGE_BITS
}

/// Returns the most that one message may cost at `price_s`. It bounds the time for which that message closes a room.
fn get_max_cost_s(price_s: f64) -> f64 {
    MAX_COST_S.max(SHORT_MESSAGE_WEIGHT * price_s)
}

/// Returns whether `draft` is too long to be accepted at `price_s`. A room change never is, since nobody can shorten it.
pub fn is_too_long(draft: &Draft, price_s: f64) -> bool {
    let max_weight = (get_max_cost_s(price_s) / price_s).min(LONG_MESSAGE_WEIGHT);
    price_s >= MIN_PRICE_S && draft.kind.expires() && compute_weight(draft) > max_weight
}

struct Send {
    sent_at: Instant,
    user: Arc<str>,
    room: RoomId,
    /// The part of `full_weight` that is charged.
    weight: f64,
    full_weight: f64,
}

/// The last accepted sends, oldest first.
#[derive(Default)]
struct SendHistory(VecDeque<Send>);

impl SendHistory {
    fn record_send(&mut self, now: Instant, draft: &Draft, max_weight: f64) {
        if self.0.len() == HISTORY_LENGTH {
            self.0.pop_front();
        }
        let (user, room, full_weight) = (draft.user.clone(), draft.room, compute_weight(draft));
        self.0.push_back(Send { sent_at: now, user, room, weight: full_weight.min(max_weight), full_weight });
    }

    /// Returns the debt for a room at `price_s`. A send adds nothing if the limit for its user, `get_max_debt_s`, would have
    /// refused it at that price.
    fn compute_debt_s(
        &self,
        now: Instant,
        price_s: f64,
        get_max_debt_s: impl Fn(&Arc<str>) -> f64,
        get_price_s: impl Fn(RoomId) -> f64,
    ) -> f64 {
        let mut paid_at = Instant::default();
        for send in &self.0 {
            // With a linear share, the sends to a cheap room could keep an expensive room closed for ever.
            let share = (get_price_s(send.room) / price_s).min(1.0).powi(2);
            let cost_s = (send.weight * share * price_s).min(get_max_cost_s(price_s));
            let debt_s = paid_at.get_seconds_since(send.sent_at).min(get_max_debt_s(&send.user));
            paid_at = paid_at.max(send.sent_at.add_seconds(debt_s + cost_s));
        }
        paid_at.get_seconds_since(now)
    }
}

#[derive(Default)]
pub struct RateLimiter {
    /// The interval of the server's urgent quota that the root has announced, or 0.
    pub urgent_interval_s: f64,
    priced_sends: SendHistory,
    quota_sends: SendHistory,
    /// The urgent messages that are too long for the quotas.
    long_urgent_debt: TokenBucket,
    quota_debts_by_user: FxHashMap<Arc<str>, TokenBucket>,
}

impl RateLimiter {
    /// Charges `draft` at the price of its room, or returns the seconds until it could be accepted.
    pub fn charge_draft(
        &mut self,
        now: Instant,
        draft: &Draft,
        get_price_s: impl Fn(RoomId) -> f64,
    ) -> Result<(), f64> {
        let price_s = get_price_s(draft.room);
        if price_s >= MIN_PRICE_S {
            let max_debt_s = MAX_DEBT_S.min(MAX_DEBT_WEIGHT * price_s);
            // After a rise of the price, the earlier sends of a dominant user would otherwise use up the others' limit.
            let last_user = self.priced_sends.0.back().map(|send| &send.user).filter(|user| **user != draft.user);
            let dominant_user = last_user.filter(|user| 2 * self.count_halvings(now, user) > MAX_HALVING_COUNT);
            let get_max_debt_s = |user: &Arc<str>| if Some(user) == dominant_user { 0.0 } else { max_debt_s };
            let wait_s = self.priced_sends.compute_debt_s(now, price_s, get_max_debt_s, get_price_s)
                - max_debt_s / f64::from(1 << self.count_halvings(now, &draft.user));
            if wait_s > 0.0 {
                return Err(wait_s);
            }
        }
        let max_weight = if price_s >= MIN_PRICE_S { f64::INFINITY } else { MAX_UNPRICED_WEIGHT };
        self.priced_sends.record_send(now, draft, max_weight);
        Ok(())
    }

    /// Returns whether `draft` and the recent sends to its room together are within [`MAX_QUIET_ROOM_WEIGHT`].
    pub fn is_room_quiet(&self, now: Instant, draft: &Draft) -> bool {
        let weight: f64 = self.list_recent_sends(now, Some(draft.room)).map(|send| send.weight).sum();
        weight + compute_weight(draft) <= MAX_QUIET_ROOM_WEIGHT
    }

    /// Returns the size of the recent sends to `room`, or else to all rooms, in typical messages.
    pub fn sum_recent_weight(&self, now: Instant, room: Option<RoomId>) -> f64 {
        self.list_recent_sends(now, room).map(|send| send.full_weight).sum()
    }

    fn list_recent_sends(&self, now: Instant, room: Option<RoomId>) -> impl Iterator<Item = &Send> {
        let sends = self.priced_sends.0.iter().rev();
        let recent = sends.take_while(move |send| now.get_seconds_since(send.sent_at) < RECENT_SEND_TIMEOUT_S);
        recent.filter(move |send| room.is_none_or(|room| send.room == room))
    }

    /// Returns how often the debt limit of `user` is halved, which grows with the user's share of the recent sends.
    fn count_halvings(&self, now: Instant, user: &Arc<str>) -> usize {
        let sends = self.priced_sends.0.iter().rev().take(RECENT_SEND_COUNT);
        let recent = sends.take_while(|send| now.get_seconds_since(send.sent_at) < RECENT_SEND_TIMEOUT_S);
        let own_count = recent.clone().filter(|send| send.user == *user).count();
        MAX_HALVING_COUNT * own_count / recent.count().max(MAX_HALVING_COUNT)
    }

    /// Charges an urgent `draft` to the quotas of its user and of the server, or returns the seconds until they would allow it.
    pub fn charge_urgent_quota(&mut self, now: Instant, draft: &Draft) -> Result<(), f64> {
        let interval_s = self.urgent_interval_s.max(SERVER_QUOTA_INTERVAL_S);
        if is_too_long(draft, interval_s) {
            return self.charge_long_urgent_draft(now, draft, interval_s);
        }
        self.quota_debts_by_user.retain(|_, debt| debt.get_deficit_s(now) > 0.0);
        let user_debt = self.quota_debts_by_user.entry(draft.user.clone()).or_default();
        let server_debt_s = self.quota_sends.compute_debt_s(now, interval_s, |_| SERVER_QUOTA_BURST_S, |_| interval_s);
        let wait_s = (server_debt_s - SERVER_QUOTA_BURST_S).max(user_debt.get_deficit_s(now) - USER_QUOTA_BURST_S);
        if wait_s > 0.0 {
            return Err(wait_s);
        }
        user_debt.spend_seconds(now, (compute_weight(draft) * USER_QUOTA_INTERVAL_S).min(USER_QUOTA_BURST_S));
        self.quota_sends.record_send(now, draft, f64::INFINITY);
        Ok(())
    }

    /// A `draft` that would spend a whole quota has one of its own, without a burst, so that it leaves the others to short messages.
    /// An `interval_s` above the usual one means that urgent messages alone overload the federation.
    fn charge_long_urgent_draft(&mut self, now: Instant, draft: &Draft, interval_s: f64) -> Result<(), f64> {
        let wait_s =
            if interval_s > SERVER_QUOTA_INTERVAL_S { f64::INFINITY } else { self.long_urgent_debt.get_deficit_s(now) };
        if wait_s > 0.0 {
            return Err(wait_s);
        }
        self.long_urgent_debt.spend_seconds(now, compute_weight(draft) * interval_s);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{MessageKind, Priority};

    const CHEAP_ROOM: RoomId = RoomId::from_configured_index(0);
    const EXPENSIVE_ROOM: RoomId = RoomId::from_configured_index(1);
    /// The length of a message of weight 1, approximately.
    const TYPICAL_BYTES: usize = 14;

    fn get_time(seconds: u32) -> Instant {
        Instant::default().add_seconds(seconds.into())
    }

    fn build_draft(room: RoomId, user: &str, byte_count: usize) -> Draft {
        let payload = vec![0; byte_count].into();
        Draft { room, kind: MessageKind::Text, priority: Priority::Normal, user: user.into(), payload }
    }

    #[test]
    fn each_room_gets_rate_of_its_price_however_often_client_retries() {
        let (mut limiter, mut counts) = (RateLimiter::default(), [0; 2]);
        let get_price_s = |room| if room == CHEAP_ROOM { 20.0 } else { 400.0 };
        for second in 0..8000 {
            for (room, count) in [CHEAP_ROOM, EXPENSIVE_ROOM].into_iter().zip(&mut counts) {
                let draft = build_draft(room, "amina", TYPICAL_BYTES);
                *count += u32::from(limiter.charge_draft(get_time(second), &draft, get_price_s).is_ok());
            }
        }
        assert!((360..=410).contains(&counts[0]) && (16..=21).contains(&counts[1]), "counts={counts:?}");
    }

    #[test]
    fn new_price_applies_at_once_and_earlier_long_message_costs_little() {
        let mut limiter = RateLimiter::default();
        limiter.charge_draft(get_time(0), &build_draft(CHEAP_ROOM, "reporter", 8192), |_| 0.0).unwrap();
        let draft = build_draft(CHEAP_ROOM, "amina", TYPICAL_BYTES);
        assert_eq!(
            limiter.charge_draft(get_time(10), &draft, |_| 50.0),
            Err(MAX_UNPRICED_WEIGHT * 50.0 - 10.0 - MAX_DEBT_S)
        );
        assert_eq!(limiter.charge_draft(get_time(10), &draft, |_| 0.0), Ok(()));
    }

    #[test]
    fn rise_of_price_during_flood_refuses_only_its_sender() {
        let mut limiter = RateLimiter::default();
        let mut is_accepted = |second, user, price_s| {
            limiter.charge_draft(get_time(second), &build_draft(CHEAP_ROOM, user, TYPICAL_BYTES), |_| price_s).is_ok()
        };
        assert!((0..100).all(|second| is_accepted(second, "noisy", 0.5)));
        assert_eq!(["noisy", "amina"].map(|user| is_accepted(100, user, 5.0)), [false, true]);
    }

    #[test]
    fn long_urgent_message_cannot_spend_quota_of_server() {
        let (mut limiter, now) = (RateLimiter::default(), get_time(0));
        let mut charge_quota =
            |user, byte_count| limiter.charge_urgent_quota(now, &build_draft(CHEAP_ROOM, user, byte_count));
        assert_eq!([8192; 2].map(|byte_count| charge_quota("reporter", byte_count).is_ok()), [true, false]);
        assert_eq!([charge_quota("reporter", 600), charge_quota("commander", TYPICAL_BYTES)], [Ok(()); 2]);
    }
}
