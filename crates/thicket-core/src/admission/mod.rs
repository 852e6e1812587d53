//! Decides whether a send is accepted or answered with `busy`. `docs/overload.md` describes the policy.

mod backlog;
mod general_price;
mod pricing;
mod rate_limit;
mod signal;
mod slow_start;
mod tuning;

use std::time::Duration;

use backlog::Backlog;
use general_price::{decode_price_s, encode_price};
use pricing::Prices;
use rate_limit::RateLimiter;
use signal::Signal;
use slow_start::SlowStart;
use tuning::*;

use crate::broadcast::Broadcaster;
use crate::config::Config;
use crate::event::{BusyReason, SendError};
use crate::federation::Federation;
use crate::log::Logs;
use crate::message::{Draft, LinkId, NetId, Priority};
use crate::replication::Replicator;
use crate::replication::View;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::congestion::LevelChanges;
use crate::wire::control::Record;

pub struct Admission {
    pub backlog: Backlog,
    pub signal: Signal,
    pub prices: Prices,
    limiter: RateLimiter,
    slow_start: SlowStart,
    /// The price of large rooms that the children on nets are told.
    net_price_level: u8,
    updated_at: Instant,
    has_new_levels: bool,
    /// Keeps hints shed until the last refusal has been reported to its client.
    overloaded_until: Instant,
    pub refused_count: u64,
}

impl Admission {
    pub fn load(now: Instant, config: &Config, logs: &Logs, store: &mut Store) -> Self {
        Self {
            backlog: Backlog::load(config, logs, store),
            signal: Signal::new(config.federation.tree_count),
            prices: Prices::default(),
            limiter: RateLimiter::default(),
            slow_start: SlowStart::new(config),
            net_price_level: 0,
            updated_at: now,
            has_new_levels: false,
            overloaded_until: now,
            refused_count: 0,
        }
    }

    pub fn handle_changes(&mut self, link: LinkId, changes: &LevelChanges) {
        self.signal.handle_changes(link, changes);
        self.has_new_levels = true;
    }

    /// Counts a new message of another server.
    pub fn record_message(&mut self, age_minutes: u32) {
        if age_minutes <= MAX_LIVE_AGE_MINUTES {
            self.signal.general_price.record_message();
        }
    }

    /// Returns the records to send.
    pub fn apply_changes(
        &mut self,
        view: &View,
        replicator: &Replicator,
        broadcaster: &mut Broadcaster,
        get_cycle_s: impl Fn(NetId) -> f64,
    ) -> Vec<(LinkId, Record)> {
        let (now, mut records) = (view.now, Vec::new());
        if view.forest.is_resuming() {
            self.signal.resumed_at = Some(now);
        }
        let interval_s = if self.has_new_levels { FORWARDING_INTERVAL_S } else { UPDATE_INTERVAL_S };
        if now.get_seconds_since(self.updated_at) >= interval_s {
            (self.updated_at, self.has_new_levels) = (now, false);
            let nets = broadcaster.measure_congestion(view, |net| NET_WAIT_CYCLES * get_cycle_s(net));
            records = self.signal.update_levels(view, replicator, &nets.attached_delays_s);
            let delayed_servers: Vec<_> = self.signal.list_delayed_servers().collect();
            self.prices.update_rooms(now, &view.config.federation, view.logs.get_own_rooms(), &delayed_servers);
            let general_price_s = decode_price_s(self.signal.price_level.max(nets.price_level));
            self.prices.set_general_prices(self.signal.outbound_delay_s + nets.upward_delay_s, general_price_s);
            self.net_price_level = encode_price(self.net_price_level, self.prices.get_large_room_price_s());
            broadcaster.announce_price(self.net_price_level);
            self.limiter.set_highest_price(now, self.prices.get_highest_price_s());
        }
        records
    }

    /// Returns whether any send could be refused.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until || self.backlog.is_half_full() || self.prices.get_highest_price_s() >= MIN_PRICE_S
    }

    pub fn admit_draft(&mut self, now: Instant, federation: &Federation, draft: &Draft) -> Result<(), SendError> {
        let (reason, wait_s) = if !self.backlog.has_space(draft) {
            (BusyReason::OriginBacklog, MAX_RETRY_AFTER_S)
        } else if draft.kind.is_from_user()
            && let Err(wait_s) = self.charge_draft(now, federation, draft)
        {
            (BusyReason::Congestion, wait_s.min(MAX_RETRY_AFTER_S))
        } else {
            return Ok(());
        };
        self.refused_count += 1;
        self.overloaded_until = now.add_seconds(UPDATE_INTERVAL_S);
        Err(SendError::Busy { reason, retry_after: Duration::from_secs(wait_s.ceil() as u64) })
    }

    /// Charges `draft` to every limit, or returns the seconds until it could be accepted.
    fn charge_draft(&mut self, now: Instant, federation: &Federation, draft: &Draft) -> Result<(), f64> {
        let (price_s, member_count) =
            (self.prices.get_price_s(federation, draft.room), self.prices.count_members(federation, draft.room));
        let wait_s = if member_count >= WIDE_ROOM_SIZE { self.slow_start.get_wait_s(now, &draft.user) } else { 0.0 };
        let is_limited = wait_s > 0.0 || price_s >= MIN_PRICE_S;
        let quota_result = match draft.priority {
            Priority::Urgent if is_limited => self.limiter.charge_urgent_quota(now, draft, price_s),
            _ => Err(f64::INFINITY),
        };
        if let Err(quota_wait_s) = quota_result {
            let result = if wait_s > 0.0 {
                Err(wait_s)
            } else {
                self.limiter.charge_draft(now, draft, price_s, member_count >= LARGE_ROOM_SIZE)
            };
            result.inspect_err(|_| self.prices.record_refusal(now)).map_err(|wait_s| wait_s.min(quota_wait_s))?;
        }
        if member_count >= WIDE_ROOM_SIZE {
            self.slow_start.record_send(now, &draft.user, draft.payload.estimate_item_bits());
        }
        Ok(())
    }
}
