//! Decides whether a send is accepted or answered with `busy`. `docs/overload.md` describes the policy.

mod backlog;
mod pricing;
mod rate_limit;
mod signal;

use std::time::Duration;

use backlog::Backlog;
use pricing::{MIN_PRICE_S, Prices};
use rate_limit::RateLimiter;
use signal::Signal;

use crate::config::Config;
use crate::event::{BusyReason, SendError};
use crate::federation::Federation;
use crate::log::Logs;
use crate::message::{Draft, LinkId};
use crate::replication::Replicator;
use crate::replication::View;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::congestion::LevelChanges;
use crate::wire::control::Record;

/// The minimum interval between updates of the congestion state. They need no timer, since a congested node is busy.
const UPDATE_INTERVAL_S: f64 = 3.0;
/// The same after a neighbour has sent changes.
const FORWARDING_INTERVAL_S: f64 = 0.7;
/// Prices may fall and links may heal at any moment, so no client is told to wait longer.
const MAX_RETRY_AFTER_S: f64 = 120.0;

pub struct Admission {
    pub backlog: Backlog,
    pub signal: Signal,
    pub prices: Prices,
    limiter: RateLimiter,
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

    /// Returns the records to send.
    pub fn apply_changes(&mut self, view: &View, replicator: &Replicator) -> Vec<(LinkId, Record)> {
        let (now, mut records) = (view.now, Vec::new());
        let interval_s = if self.has_new_levels { FORWARDING_INTERVAL_S } else { UPDATE_INTERVAL_S };
        if now.get_seconds_since(self.updated_at) >= interval_s {
            (self.updated_at, self.has_new_levels) = (now, false);
            records = self.signal.update_levels(view, replicator);
            let delayed_servers: Vec<_> = self.signal.list_delayed_servers().collect();
            self.prices.update_rooms(now, &view.config.federation, view.logs.get_own_rooms(), &delayed_servers);
            self.prices.set_general_delays(self.signal.outbound_delay_s, self.signal.get_delayed_share());
            self.limiter.set_highest_price(now, self.prices.get_highest_price_s());
        }
        records
    }

    /// Returns whether any send could be refused.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until || self.backlog.is_half_full() || self.prices.get_highest_price_s() >= MIN_PRICE_S
    }

    pub fn admit_draft(&mut self, now: Instant, federation: &Federation, draft: &Draft) -> Result<(), SendError> {
        let price_s = self.prices.get_price_s(federation, draft.room);
        let (reason, wait_s) = if !self.backlog.has_space(draft) {
            (BusyReason::OriginBacklog, MAX_RETRY_AFTER_S)
        } else if draft.kind.is_from_user()
            && let Err(wait_s) = self.limiter.charge_draft(now, draft, price_s)
        {
            self.prices.record_refusal(now);
            (BusyReason::Congestion, wait_s.min(MAX_RETRY_AFTER_S))
        } else {
            return Ok(());
        };
        self.refused_count += 1;
        self.overloaded_until = now.add_seconds(UPDATE_INTERVAL_S);
        Err(SendError::Busy { reason, retry_after: Duration::from_secs(wait_s.ceil() as u64) })
    }
}
