//! Tells every origin which servers receive live messages late.
//!
//! Each node keeps a table of delay levels at each neighbour, and sends only changes, so an uncongested federation sends
//! nothing. A parent tells a child the queueing delay on the path from each root and toward it. From the former the child
//! computes its own level, which spreads to all servers along one tree.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::general_price::{GeneralPrice, encode_price};
use super::tuning::*;
use super::{count_servers, list_rates_bps};
use crate::broadcast::NetCongestion;
use crate::message::{LinkId, ServerId};
use crate::replication::Replicator;
use crate::replication::View;
use crate::time::Instant;
use crate::wire::congestion::{LEVEL_COUNT, LevelChanges};
use crate::wire::control::Record;

/// A path at this level has fallen behind. So has a server with such a path.
const BEHIND_LEVEL: u8 = LEVEL_COUNT - 1;
pub const BEHIND_DELAY_S: f64 = get_delay_s(BEHIND_LEVEL);

pub const fn get_delay_s(level: u8) -> f64 {
    let factor = if level.is_multiple_of(2) { std::f64::consts::FRAC_1_SQRT_2 } else { 1.0 };
    if level == 0 { 0.0 } else { FIRST_LEVEL_S * factor * (1 << (level / 2)) as f64 }
}

/// Returns the queueing delay that a restart at `restarted_at` can still explain.
pub fn get_restart_backlog_s(now: Instant, restarted_at: Option<Instant>) -> f64 {
    let age_s = restarted_at.map_or(RESTART_RECOVERY_S, |restarted_at| now.get_seconds_since(restarted_at));
    (RESTART_BACKLOG_S * (1.0 - age_s / RESTART_RECOVERY_S)).max(0.0)
}

/// Moves `level` only when `delay_s` reaches a neighbouring level, so that a steady queue causes no records.
fn update_level(mut level: u8, delay_s: f64) -> u8 {
    while level < BEHIND_LEVEL && delay_s >= get_delay_s(level + 1) {
        level += 1;
    }
    while level > 0 && delay_s <= get_delay_s(level - 1).max(FIRST_LEVEL_S / 2.0) {
        level -= 1;
    }
    level
}

/// Levels by key. Keys beyond the end have level 0, and the last stored level is never 0.
#[derive(Clone, Default, PartialEq)]
struct LevelTable(SmallVec<[u8; 40]>);

impl LevelTable {
    fn get_level(&self, key: usize) -> u8 {
        self.0.get(key).copied().unwrap_or(0)
    }

    fn set_level(&mut self, key: usize, level: u8) {
        if level != self.get_level(key) {
            self.0.resize(self.0.len().max(key + 1), 0);
            self.0[key] = level;
            self.0.truncate(self.0.iter().rposition(|&level| level > 0).map_or(0, |index| index + 1));
        }
    }

    /// Returns the nonzero levels from `first_key` on, each with its offset from that key.
    fn list_levels(&self, first_key: usize) -> impl Iterator<Item = (usize, u8)> + Clone {
        self.0.iter().copied().skip(first_key).enumerate().filter(|&(_, level)| level > 0)
    }

    fn list_changes(&self, target: &Self) -> LevelChanges {
        let keys = (0..self.0.len().max(target.0.len())).filter(|&key| self.get_level(key) != target.get_level(key));
        keys.map(|key| (key as u32, target.get_level(key))).collect()
    }
}

#[derive(Default)]
struct Exchange {
    received: LevelTable,
    sent: LevelTable,
    next_record_at: Instant,
    /// The levels of servers are paced separately, so that hundreds of them do not delay the other keys.
    next_servers_at: Instant,
    /// The stream position of the last record.
    position: u64,
}

/// With T trees, key t is the delay from the root of tree t to the receiver, key T + t is the delay from the sender to
/// that root, key 2T is the share of all servers that are delayed, key 2T + 1 is the general price, key 2T + 2 is the
/// interval of the urgent quota, and key 2T + 3 + s is the level of server s.
pub struct Signal {
    tree_count: usize,
    exchanges: BTreeMap<LinkId, Exchange>,
    /// By server index.
    server_levels: LevelTable,
    /// The queueing delay that this server's own messages meet on their way to the root.
    pub outbound_delay_s: f64,
    pub outbound_level: u8,
    /// The part of it that lies beyond this server's parent on a net, or in the stream to that parent.
    uplink_delay_s: f64,
    share_level: u8,
    /// Only at the root of the signal's tree.
    pub general_price: Option<Box<GeneralPrice>>,
    /// The general price, and the interval of the urgent quota.
    pub price_levels: [u8; 2],
    /// Below 1 when the root counts fewer delayed servers than `server_levels`, which lags on a slow link, still lists.
    freshness: f64,
    /// The last time at which the trees were resuming after a restart.
    pub resumed_at: Option<Instant>,
}

impl Signal {
    pub fn new(tree_count: usize) -> Self {
        Self {
            tree_count,
            exchanges: Default::default(),
            server_levels: LevelTable::default(),
            outbound_delay_s: 0.0,
            outbound_level: 0,
            uplink_delay_s: 0.0,
            share_level: 0,
            general_price: None,
            price_levels: [0; 2],
            freshness: 1.0,
            resumed_at: None,
        }
    }

    pub fn handle_changes(&mut self, link: LinkId, changes: &LevelChanges) {
        let received = &mut self.exchanges.entry(link).or_default().received;
        changes.iter().for_each(|&(key, level)| received.set_level(key as usize, level));
    }

    pub fn end_session(&mut self, link: LinkId) {
        self.exchanges.remove(&link);
    }

    /// Returns the servers that report a delay, each with that delay in seconds.
    pub fn list_delayed_servers(&self) -> impl Iterator<Item = (ServerId, f64)> + Clone {
        self.server_levels
            .list_levels(0)
            .map(|(index, level)| (ServerId(index as u16), self.freshness * get_delay_s(level)))
    }

    pub fn list_server_levels(&self) -> LevelChanges {
        self.server_levels.list_levels(0).map(|(index, level)| (index as u32, level)).collect()
    }

    fn get_share_key(&self) -> usize {
        2 * self.tree_count
    }

    fn get_price_keys(&self) -> [usize; 2] {
        [1, 2].map(|offset| self.get_share_key() + offset)
    }

    fn get_first_server_key(&self) -> usize {
        self.get_share_key() + 3
    }

    /// Returns the share of all servers that are delayed but have not fallen behind, as the root counts it.
    pub fn get_delayed_share(&self) -> f64 {
        f64::from(self.share_level) * SHARE_PER_LEVEL
    }

    fn get_parent_level(&self, view: &View, tree: usize, key: usize) -> u8 {
        let exchange = view.forest.get_parent(tree).and_then(|parent| self.exchanges.get(&parent));
        exchange.map_or(0, |exchange| exchange.received.get_level(key))
    }

    /// Returns the queueing delay that a recent outage or restart can explain.
    fn get_transient_backlog_s(&self, view: &View) -> f64 {
        view.forest.get_outage_backlog_s(view.now).max(get_restart_backlog_s(view.now, self.resumed_at))
    }

    fn get_outbound_delay_s(&self, view: &View, replicator: &Replicator, tree: usize) -> f64 {
        let own_delay_s =
            view.forest.get_parent(tree).map_or(0.0, |parent| replicator.estimate_drain_s(view.links, parent));
        own_delay_s + get_delay_s(self.get_parent_level(view, tree, self.tree_count + tree))
    }

    /// If this server's messages queue on links toward their root for long enough to have a price, returns the distance to the
    /// next tree in which they would not queue.
    pub fn find_undelayed_tree(&self, view: &View, replicator: &Replicator) -> Option<usize> {
        let own_tree = view.get_tree(view.logs.get_current(), 0);
        let is_undelayed = |distance: &usize| {
            self.get_outbound_delay_s(view, replicator, (own_tree + distance) % self.tree_count) < FIRST_LEVEL_S
        };
        let has_price = self.outbound_delay_s - self.uplink_delay_s > OUTBOUND_DELAY_RANGE_S.start;
        // If all its links are metered, no room can gain, and naming a new log would spend more of their allowances.
        let is_unmetered = |&link: &LinkId| !view.links[link].path.has_allowance_at_either_end();
        (has_price && view.links.get_active().iter().any(is_unmetered) && view.forest.are_all_trees_in_majority())
            .then(|| (1..self.tree_count).find(is_undelayed))?
    }

    /// Recomputes the levels from the queues and the neighbours' tables, and returns the records that are due.
    pub fn update_levels(
        &mut self,
        view: &View,
        replicator: &Replicator,
        nets: &NetCongestion,
    ) -> Vec<(LinkId, Record)> {
        let (own_tree, mut records) = (view.get_tree(view.logs.get_current(), 0), Vec::new());
        self.uplink_delay_s = nets.upward_delay_s + get_delay_s(nets.prices.outbound_level);
        self.outbound_delay_s = self.uplink_delay_s
            + (self.get_outbound_delay_s(view, replicator, own_tree) - self.get_transient_backlog_s(view)).max(0.0);
        self.outbound_level = update_level(self.outbound_level, self.outbound_delay_s);
        let mut reports = self.collect_reports(view);
        self.add_attached_reports(view, &nets.attached_delays, &mut reports);
        let is_beyond_uplink =
            |index| u16::try_from(index).is_ok_and(|index| !view.forest.is_in_subtree(SIGNAL_TREE, ServerId(index)));
        let uplink_levels = nets.uplink_delays.iter().filter(|&&(index, level)| level > 0 && is_beyond_uplink(index));
        reports.extend(uplink_levels.map(|&(index, level)| (index as usize, level, None)));
        self.server_levels.0.clear();
        reports.iter().for_each(|&(index, level, _)| self.server_levels.set_level(index, level));
        let levels = reports.iter().map(|&(_, level, _)| level);
        let server_count = count_servers(view);
        let share = levels.clone().filter(|&level| level < BEHIND_LEVEL).count() as f64
            / server_count.max(MIN_SERVER_COUNT) as f64;
        // The root of a small partition takes the backlog of its healing for a surge.
        let is_root =
            view.forest.get_parent(SIGNAL_TREE).is_none() && !view.forest.has_uplink() && !view.forest.is_in_minority();
        self.price_levels = if is_root {
            let (delays_s, link_bps) =
                (levels.map(get_delay_s).collect(), list_rates_bps(view.config).fold(0.0, f64::max));
            let general_price = self.general_price.get_or_insert_with(|| GeneralPrice::new(view.now).into());
            let connected = (0..server_count.max(view.logs.get_origin_index_end()) as u16)
                .filter(|&index| view.forest.is_in_subtree(SIGNAL_TREE, ServerId(index)));
            general_price.traffic.lacks_majority =
                !view.forest.are_all_trees_in_majority() || !view.forest.has_majority_in_subtree(SIGNAL_TREE);
            let factor = if general_price.traffic.lacks_majority { ELECTION_CONNECTED_FACTOR } else { 1.0 };
            general_price.traffic.connected_share = factor * connected.count() as f64 / server_count.max(1) as f64;
            let prices_s = general_price.update_prices(view.now, delays_s, server_count, link_bps);
            [0, 1].map(|index| encode_price(self.price_levels[index], prices_s[index]))
        } else {
            self.general_price = None;
            let levels = self.get_price_keys().map(|key| self.get_parent_level(view, SIGNAL_TREE, key));
            [0, 1].map(|index| levels[index].max(nets.prices.levels[index]))
        };
        self.share_level = match view.forest.get_parent(SIGNAL_TREE) {
            Some(_) => self.get_parent_level(view, SIGNAL_TREE, self.get_share_key()),
            None => ((share / SHARE_PER_LEVEL) as u8).min(LEVEL_COUNT - 1),
        };
        self.freshness = ((self.get_delayed_share() + SHARE_PER_LEVEL) / share).min(1.0);

        let (signal_links, price_keys) = (view.forest.list_tree_links(SIGNAL_TREE), self.get_price_keys());
        // A level would be hours old on a mailbox link, and would go on refusing sends.
        for &link in view.links.get_active().iter().filter(|&&link| !view.links[link].is_mailbox()) {
            let exchange = self.exchanges.entry(link).or_default();
            let is_due = view.now >= exchange.next_record_at && view.links.is_processed(link, exchange.position);
            // Every second that the news of a spreading overload takes adds more than a second to the queues.
            let is_pressing = (0..2)
                .any(|index| self.price_levels[index] > exchange.sent.get_level(price_keys[index]) + 1)
                && view.forest.get_child_rooms(SIGNAL_TREE, link).is_some();
            if !is_due && !is_pressing {
                continue;
            }
            let mut target = self.build_path_levels(view, replicator, link);
            for &(index, level, _) in
                reports.iter().filter(|(.., source)| *source != Some(link) && signal_links.contains(&link))
            {
                target.set_level(self.get_first_server_key() + index, level);
            }
            let record = self.build_record(view, replicator, link, target);
            records.extend(record.map(|record| (link, record)));
        }
        records
    }

    /// Returns the index and the level of each delayed server, and the link that reported it.
    ///
    /// A level counts only if it comes from the server's direction in the tree, so it cannot circle, and it disappears
    /// when the server does.
    fn collect_reports(&self, view: &View) -> Vec<(usize, u8, Option<LinkId>)> {
        let outage_s = self.get_transient_backlog_s(view);
        let delays = (0..self.tree_count).map(|tree| get_delay_s(self.get_parent_level(view, tree, tree)));
        let square_sum: f64 = delays
            .map(|delay_s| if delay_s < BEHIND_DELAY_S { (delay_s - outage_s).max(0.0).powi(2) } else { f64::INFINITY })
            .sum();
        let own_index = usize::from(view.config.server.0);
        let own_level =
            update_level(self.server_levels.get_level(own_index), (square_sum / self.tree_count as f64).sqrt());

        let mut reports = Vec::from_iter((own_level > 0).then_some((own_index, own_level, None)));
        for (&link, exchange) in self.exchanges.iter() {
            let is_supplier =
                |index: usize| view.forest.find_suppliers(SIGNAL_TREE, ServerId(index as u16)).0.last() == Some(&link);
            let levels =
                exchange.received.list_levels(self.get_first_server_key()).filter(|&(index, _)| is_supplier(index));
            reports.extend(levels.map(|(index, level)| (index, level, Some(link))));
        }
        reports
    }

    /// An attached server has this one's delay, that of its net, and the one that the child reports beyond it.
    fn add_attached_reports(
        &self,
        view: &View,
        attached_delays: &[(ServerId, f64, u8)],
        reports: &mut Vec<(usize, u8, Option<LinkId>)>,
    ) {
        let own_report = reports.first().filter(|report| report.0 == usize::from(view.config.server.0));
        let own_delay_s = own_report.map_or(0.0, |&(_, level, _)| get_delay_s(level));
        for &(server, net_delay_s, reported_level) in attached_delays {
            let delay_s = net_delay_s + get_delay_s(reported_level);
            let index = usize::from(server.0);
            let level = update_level(self.server_levels.get_level(index), own_delay_s + delay_s);
            reports.extend((level > 0).then_some((index, level, None)));
        }
    }

    fn build_path_levels(&self, view: &View, replicator: &Replicator, link: LinkId) -> LevelTable {
        let (sent, mut levels) = (&self.exchanges[&link].sent, LevelTable::default());
        let drain_s = replicator.estimate_drain_s(view.links, link);
        for tree in (0..self.tree_count).filter(|&tree| view.forest.get_child_rooms(tree, link).is_some()) {
            let inbound_s = drain_s + get_delay_s(self.get_parent_level(view, tree, tree));
            let outbound_s = self.get_outbound_delay_s(view, replicator, tree) + self.uplink_delay_s;
            for (key, delay_s) in [(tree, inbound_s), (self.tree_count + tree, outbound_s)] {
                levels.set_level(key, update_level(sent.get_level(key), delay_s));
            }
            if tree == SIGNAL_TREE {
                levels.set_level(self.get_share_key(), self.share_level);
                self.get_price_keys()
                    .into_iter()
                    .zip(self.price_levels)
                    .for_each(|(key, level)| levels.set_level(key, level));
            }
        }
        levels
    }

    fn build_record(
        &mut self,
        view: &View,
        replicator: &Replicator,
        link: LinkId,
        target: LevelTable,
    ) -> Option<Record> {
        let (now, first_server_key) = (view.now, self.get_first_server_key() as u32);
        let exchange = self.exchanges.get_mut(&link).filter(|exchange| exchange.sent != target)?;
        let link_bps = view.links[link].path.get_sustained_bps() / view.links.list_competing_links(link).count() as f64;
        let get_interval_s = |change_count: usize| {
            let bit_count = RECORD_BITS + CHANGE_BITS * change_count as f64;
            (bit_count / (AIRTIME_SHARE * link_bps)).min(MAX_RECORD_INTERVAL_S)
        };
        let mut changes = exchange.sent.list_changes(&target);
        let path_count = changes.partition_point(|&(key, _)| key < first_server_key);
        if now < exchange.next_servers_at {
            changes.truncate(path_count);
        } else if changes.len() > path_count {
            let is_full = view.config.federation.has_scoped_logs()
                && view.forest.get_parent(SIGNAL_TREE) != Some(link)
                && replicator.estimate_drain_s(view.links, link) >= FULL_LINK_DRAIN_S;
            let factor = if is_full { FULL_LINK_INTERVAL_FACTOR } else { 1.0 };
            exchange.next_servers_at = now.add_seconds(factor * get_interval_s(changes.len() - path_count));
        }
        (!changes.is_empty()).then(|| {
            changes.iter().for_each(|&(key, level)| exchange.sent.set_level(key as usize, level));
            exchange.next_record_at = now.add_seconds(get_interval_s(path_count));
            exchange.position = view.links.get_last_position(link) + 1;
            Record::Congestion(changes)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_level_until_delay_reaches_adjacent_level() {
        let level = update_level(0, 60.0);
        assert_eq!(get_delay_s(level), 56.0);
        assert_eq!([42.0, 77.0].map(|delay_s| update_level(level, delay_s)), [level; 2]);
        assert_eq!(
            [0.0, 38.0, 81.0, 1e6].map(|delay_s| update_level(level, delay_s)),
            [0, level - 1, level + 1, BEHIND_LEVEL]
        );
    }
}
