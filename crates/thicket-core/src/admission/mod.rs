//! Decides whether a send is accepted or answered with `busy`. `docs/protocol/admission.md` describes the policy.

mod backlog;
mod general_price;
mod net_delays;
mod pricing;
mod rate_limit;
mod refusal;
mod signal;
mod slow_start;
mod tail_delays;
mod traffic;
mod tree_change;
mod tuning;

use std::time::Duration;

use backlog::Backlog;
use general_price::{decode_price_s, encode_price};
use net_delays::NetDelays;
use pricing::Prices;
use rate_limit::{RateLimiter, is_too_long};
pub use refusal::{BusyReason, Refusal};
use signal::{Signal, get_restart_backlog_s};
use slow_start::SlowStart;
use tree_change::TreeChange;
use tuning::*;

use crate::broadcast::{Broadcaster, NetCongestion, NetLevels, NetPrices};
use crate::config::Config;
use crate::federation::Federation;
use crate::log::Logs;
use crate::message::{Draft, LinkId, Message, NetId, Priority, ServerId};
use crate::replication::Replicator;
use crate::replication::View;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::congestion::LevelChanges;
use crate::wire::control::Record;

/// Iterates over the nominal rates of this server's links and nets.
fn list_rates_bps(config: &Config) -> impl Iterator<Item = f64> {
    config.links.iter().map(|link| link.bps).chain(config.nets.iter().map(|net| net.bps))
}

/// Counts the servers that are not retired, and at least the founding ones.
fn count_servers(view: &View) -> usize {
    let known_count = view.logs.count_origins().saturating_sub(view.logs.count_retired_servers());
    known_count.max(view.config.federation.get_founder_count())
}

/// What the engine has to tell the neighbours.
#[derive(Default)]
pub struct Announcements {
    pub records: Vec<(LinkId, Record)>,
    pub net_price_levels: Option<NetLevels>,
}

pub struct Admission {
    pub backlog: Backlog,
    pub signal: Signal,
    pub prices: Prices,
    pub tree_change: TreeChange,
    limiter: RateLimiter,
    slow_start: SlowStart,
    /// The price, the urgent interval and the uninformed price that the children on nets are told.
    net_price_levels: [u8; 3],
    net_delays: NetDelays,
    /// This server's parents and children on the nets, and when one was last added or was catching up.
    net_neighbors: Vec<(NetId, ServerId)>,
    nets_changed_at: Option<Instant>,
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
            tree_change: TreeChange::default(),
            limiter: RateLimiter::default(),
            slow_start: SlowStart::new(config),
            net_price_levels: [0; 3],
            net_delays: NetDelays::default(),
            net_neighbors: Vec::new(),
            nets_changed_at: None,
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

    /// Counts a new live message of another server, which advanced its log by `sequence_count`.
    pub fn record_message(&mut self, now: Instant, message: &Message, sequence_count: u32) {
        if let Some(general_price) = self.signal.general_price.as_mut().filter(|_| message.kind.expires()) {
            let age_s = now.as_seconds() - 60.0 * f64::from(message.sent_minute);
            general_price.traffic.record_message(message.id.log.origin, message.priority, sequence_count, age_s);
        }
    }

    pub fn apply_changes(
        &mut self,
        view: &View,
        replicator: &Replicator,
        broadcaster: &Broadcaster,
        get_cycle_s: impl Fn(NetId) -> f64,
    ) -> Announcements {
        let (now, mut announcements) = (view.now, Announcements::default());
        if view.forest.is_resuming() {
            self.signal.resumed_at = Some(now);
        }
        let interval_s = if self.has_new_levels { FORWARDING_INTERVAL_S } else { UPDATE_INTERVAL_S };
        if now.get_seconds_since(self.updated_at) >= interval_s {
            (self.updated_at, self.has_new_levels) = (now, false);
            let nets = self.measure_nets(view, broadcaster, get_cycle_s);
            announcements.records = self.signal.update_levels(view, replicator, &nets);
            let [general_price_s, urgent_interval_s] = self.signal.price_levels.map(decode_price_s);
            self.prices.server_count = count_servers(view);
            self.prices.set_general_prices(self.signal.outbound_delay_s, general_price_s);
            let is_station = |server: &ServerId| {
                view.config.nets.iter().flat_map(|net| &net.stations).any(|station| station.server == *server)
            };
            self.prices.attached_servers = nets.attached_delays.iter().map(|&(server, ..)| server).collect();
            self.prices.attached_stations = self.prices.attached_servers.iter().copied().filter(is_station).collect();
            self.limiter.urgent_interval_s = urgent_interval_s;
            let (federation, delayed_servers) =
                (&view.config.federation, Vec::from_iter(self.signal.list_delayed_servers()));
            let get_room_bps = |room| view.forest.get_room_bps(room);
            let (own_rooms, get_sent_weight) =
                (view.logs.get_own_rooms(), |room| self.limiter.sum_recent_weight(now, Some(room)));
            self.prices.update_rooms(now, federation, own_rooms, &delayed_servers, get_room_bps, get_sent_weight);
            // A queue that this server or all servers cause would follow it to any tree.
            let distance =
                self.signal.find_undelayed_tree(view, replicator).filter(|_| !self.prices.has_general_price());
            let is_blocked = distance.is_some() && self.limiter.sum_recent_weight(now, None) > SERVER_FLOOD_WEIGHT;
            self.tree_change.update_candidate(now, distance, is_blocked);
            if !view.config.nets.is_empty() {
                let [price_s, uninformed_price_s] = self.prices.get_attached_prices_s(federation);
                let prices_s = [price_s, urgent_interval_s, uninformed_price_s];
                self.net_price_levels =
                    [0, 1, 2].map(|index| encode_price(self.net_price_levels[index], prices_s[index]));
                let ([levels @ .., uninformed_level], outbound_level) =
                    (self.net_price_levels, self.signal.outbound_level);
                let prices = NetPrices { levels, outbound_level, uninformed_level };
                let mut upward_delays = self.signal.list_server_levels();
                // While the children pay one price, the levels change most and a net has the least airtime for them.
                let levels = if prices.levels[0] == 0 { upward_delays.clone() } else { Vec::new() };
                let downward_delays = self.net_delays.update_levels(now, view.config, levels);
                upward_delays.retain(|&(index, _)| view.forest.is_in_subtree(SIGNAL_TREE, ServerId(index as u16)));
                announcements.net_price_levels = Some(NetLevels { prices, upward_delays, downward_delays });
            }
        }
        announcements
    }

    /// Returns the delays on the nets, without the wait for a turn and the backlog that a new parent or child can explain.
    fn measure_nets(
        &mut self,
        view: &View,
        broadcaster: &Broadcaster,
        get_cycle_s: impl Fn(NetId) -> f64,
    ) -> NetCongestion {
        let neighbors = broadcaster.list_neighbors(view);
        if neighbors.iter().any(|neighbor| !self.net_neighbors.contains(neighbor))
            || broadcaster.estimate_catch_up_s(view) >= NET_CATCH_UP_S
        {
            self.nets_changed_at = Some(view.now);
        }
        self.net_neighbors = neighbors;
        let (cycle_count, backlog_s) = match self.prices.has_general_price() {
            true => (OVERLOAD_NET_WAIT_CYCLES, 0.0),
            false => (NET_WAIT_CYCLES, get_restart_backlog_s(view.now, self.nets_changed_at)),
        };
        broadcaster.measure_congestion(view, |net| cycle_count * get_cycle_s(net) + backlog_s)
    }

    /// Returns whether any send could be refused.
    pub fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overloaded_until || self.backlog.is_half_full() || self.prices.has_price()
    }

    pub fn admit_draft(&mut self, now: Instant, federation: &Federation, draft: &Draft) -> Result<(), Refusal> {
        let (reason, wait_s) = if !self.backlog.has_space(draft) {
            (BusyReason::OriginBacklog, MAX_RETRY_AFTER_S)
        } else if draft.kind.is_from_user()
            && let Err(wait_s) = self.charge_draft(now, federation, draft)
        {
            let reason = if wait_s.is_finite() { BusyReason::Congestion } else { BusyReason::MessageLength };
            (reason, wait_s.min(MAX_RETRY_AFTER_S))
        } else {
            self.backlog.requesting_user = Some(draft.user.clone());
            return Ok(());
        };
        self.refused_count += 1;
        self.overloaded_until = now.add_seconds(UPDATE_INTERVAL_S);
        Err(Refusal { reason, retry_after: Duration::from_secs(wait_s.ceil() as u64) })
    }

    /// Charges `draft` to every limit, or returns the seconds until it could be accepted. They are infinite if it is too
    /// long for the present price.
    fn charge_draft(&mut self, now: Instant, federation: &Federation, draft: &Draft) -> Result<(), f64> {
        let (price_s, member_count) =
            (self.prices.get_price_s(federation, draft.room), self.prices.count_members(federation, draft.room));
        let wait_s = if member_count >= WIDE_ROOM_SIZE { self.slow_start.get_wait_s(now, &draft.user) } else { 0.0 };
        let exceeds_length = is_too_long(draft, price_s.max(self.prices.get_min_length_price_s(now, draft.room)));
        let is_limited = wait_s > 0.0 || price_s >= MIN_PRICE_S || exceeds_length;
        let quota_result = match draft.priority {
            Priority::Urgent if is_limited => self.limiter.charge_urgent_quota(now, draft),
            _ => Err(f64::INFINITY),
        };
        if let Err(quota_wait_s) = quota_result {
            let result = if exceeds_length {
                Err(f64::INFINITY)
            } else if wait_s > 0.0 {
                Err(wait_s)
            } else {
                let is_quiet = member_count < LARGE_ROOM_SIZE && self.limiter.is_room_quiet(now, draft);
                let get_price_s = if is_quiet { Prices::get_base_price_s } else { Prices::get_price_s };
                self.limiter.charge_draft(now, draft, |room| get_price_s(&self.prices, federation, room))
            };
            // A refusal for length does not limit this server's rate, so it must not keep the price from falling.
            if result.is_err_and(f64::is_finite) {
                self.prices.record_refusal(now);
            }
            result.map_err(|wait_s| wait_s.min(quota_wait_s))?;
        }
        if member_count >= WIDE_ROOM_SIZE {
            self.slow_start.record_send(now, &draft.user, draft.payload.estimate_item_bits());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::message::{MessageKind, RoomId, ServerId};
    use crate::storage::{MemoryStorage, StoredState};

    #[test]
    fn small_room_with_late_member_accepts_few_messages_and_refuses_flood() {
        let federation = Arc::new(Federation::new(vec![vec![ServerId(0), ServerId(1)]], 1, 1).unwrap());
        let (config, now) = (crate::fuzzing::build_config(0, &federation), Instant::default());
        let mut store = Store { error: None, storage: MemoryStorage::default() };
        let logs = Logs::load(&config, &StoredState::load(&mut store).unwrap(), &mut store, || 1).unwrap();
        let mut admission = Admission::load(now, &config, &logs, &mut store);
        admission.prices.update_rooms(
            now,
            &federation,
            logs.get_own_rooms(),
            &[(ServerId(1), 600.0)],
            |_| 1.0,
            |_| 0.0,
        );
        let (room, payload) = (RoomId::from_configured_index(0), vec![0; 14].into());
        let draft = Draft { room, kind: MessageKind::Text, priority: Priority::Normal, user: "amina".into(), payload };
        let accepted_count = (0..100).filter(|_| admission.admit_draft(now, &federation, &draft).is_ok()).count();
        assert!((6..=9).contains(&accepted_count), "accepted_count={accepted_count}");
    }
}
