//! Tells admission of the queues on the nets, and carries its prices to the children and its delays in both directions.

use super::downstream::{Child, Downstream};
use super::outgoing::{Control, Outgoing};
use super::tuning::LIVE_RATE_SHARE;
use super::{Broadcaster, NetState};
use crate::message::{NetId, Payload, ServerId, TYPICAL_MESSAGE_BITS};
use crate::replication::View;
use crate::time::Instant;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::congestion::{LEVEL_COUNT, LevelChanges, read_level_changes, write_level_changes};
use crate::wire::net_item::NetItem;

/// The kinds of the [`NetItem::Optional`] that hold a parent's [`Prices`], and either end's delayed servers.
pub(super) const PRICE_KIND: u32 = 0;
pub(super) const DELAYS_KIND: u32 = 6;
const LEVEL_PAIR_COUNT: u8 = LEVEL_COUNT * LEVEL_COUNT;
/// A station reports only this many of the most delayed servers, which fit in one item.
const MAX_REPORTED_SERVERS: usize = 64;

/// What a parent tells its children.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Prices {
    /// Those of the price and of the urgent interval.
    pub levels: [u8; 2],
    /// That of the delay from the parent toward the root.
    pub outbound_level: u8,
    /// That of the price for a child that ignores the delayed servers, and so cannot price its own rooms.
    pub uninformed_level: u8,
}

impl Prices {
    fn encode(self) -> Payload {
        let mut writer = BitWriter::default();
        writer.write_bounded((self.levels[1] * LEVEL_COUNT + self.uninformed_level).into(), LEVEL_PAIR_COUNT.into());
        writer.write_bounded(self.outbound_level.into(), LEVEL_COUNT.into());
        if self.levels[0] != self.uninformed_level {
            writer.write_bounded(self.levels[0].into(), LEVEL_COUNT.into());
        }
        writer.into_payload()
    }

    /// An absent price is the uninformed one, and any other absent field is 0.
    pub(super) fn decode(bits: &Payload) -> Self {
        let mut reader = BitReader::new(bits);
        let [pair, outbound_level] =
            [LEVEL_PAIR_COUNT, LEVEL_COUNT].map(|count| reader.read_bounded(count.into()).unwrap_or(0) as u8);
        let uninformed_level = pair % LEVEL_COUNT;
        let level = reader.read_bounded(LEVEL_COUNT.into()).map_or(uninformed_level, |level| level as u8);
        Self { levels: [level, pair / LEVEL_COUNT], outbound_level, uninformed_level }
    }
}

/// What admission has for the neighbours on nets.
pub struct NetLevels {
    pub prices: Prices,
    /// The index and the level of each delayed server, for the parent and for the children.
    pub upward_delays: LevelChanges,
    pub downward_delays: LevelChanges,
}

#[derive(Default)]
pub struct NetCongestion {
    /// Each server behind a child, with the delay of the stream to that child and the level that the child reports beyond it.
    pub attached_delays: Vec<(ServerId, f64, u8)>,
    /// The longest delay of a stream to a parent.
    pub upward_delay_s: f64,
    /// Those of the parent through which this server reaches the federation.
    pub prices: Prices,
    /// The delayed servers that it has named.
    pub uplink_delays: LevelChanges,
}

/// A malformed report lists no server.
pub(super) fn decode_delayed_servers(bits: &Payload) -> LevelChanges {
    read_level_changes(&mut BitReader::new(bits)).unwrap_or_default()
}

/// Queues an item in place of any earlier one of its `kind` that still waits.
fn replace_optional(outgoing: &mut Outgoing, kind: u32, bits: Payload) {
    outgoing
        .control
        .retain(|item| !matches!(item, Control::Item(NetItem::Optional { kind: other, .. }) if *other == kind));
    outgoing.control.push_back(Control::Item(NetItem::Optional { kind, bits }));
}

fn keep_most_delayed(mut servers: LevelChanges) -> LevelChanges {
    servers.sort_by_key(|&(_, level)| std::cmp::Reverse(level));
    servers.truncate(MAX_REPORTED_SERVERS);
    servers.sort_unstable();
    servers
}

/// Queues `servers` if they differ from those that were `sent`.
fn send_delayed_servers(outgoing: &mut Outgoing, sent: &mut LevelChanges, servers: &LevelChanges) {
    if sent != servers {
        let mut writer = BitWriter::default();
        write_level_changes(servers, &mut writer);
        replace_optional(outgoing, DELAYS_KIND, writer.into_payload());
        sent.clone_from(servers);
    }
}

/// The length of a queue shows an overload sooner than its age does.
pub(super) fn estimate_wait_s(outgoing: &Outgoing, now: Instant, net_bps: f64) -> f64 {
    let get_drain_s = |bit_count: usize| bit_count as f64 / (LIVE_RATE_SHARE * net_bps);
    get_drain_s(outgoing.queue.count_bits()).max(outgoing.queue.get_delay_s(now))
        + get_drain_s(outgoing.count_live_transfer_bits())
}

impl Broadcaster {
    /// Returns how long the waiting live messages and the backlog take in the stream to the children on `net`, and their number.
    pub fn estimate_downstream_lag(&self, view: &View, net: NetId) -> (f64, usize) {
        let Some(Downstream { outgoing, .. }) = &self.nets[net.0].downstream else { return (0.0, 0) };
        let (net_bps, backlog_count) = (view.config.nets[net.0].bps, outgoing.count_backlog_messages(view));
        let backlog_s = (backlog_count * TYPICAL_MESSAGE_BITS) as f64 / (LIVE_RATE_SHARE * net_bps);
        (estimate_wait_s(outgoing, view.now, net_bps) + backlog_s, outgoing.count_live_messages() + backlog_count)
    }

    /// Returns the longest airtime that the children on one net need for their catch-up.
    pub fn estimate_catch_up_s(&self, view: &View) -> f64 {
        let times_s = self.nets.iter().zip(&view.config.nets).filter_map(|(net, config)| {
            let outgoing = &net.downstream.as_ref()?.outgoing;
            Some(
                (outgoing.get_backlog(view).catch_up_bits + outgoing.get_bulk_backlog(view).catch_up_bits) as f64
                    / config.bps,
            )
        });
        times_s.fold(0.0, f64::max)
    }

    /// Returns this server's parent and children on each net.
    pub fn list_neighbors(&self, view: &View) -> Vec<(NetId, ServerId)> {
        let mut neighbors = Vec::new();
        for (index, net) in self.nets.iter().enumerate() {
            let stations = net.downstream.iter().flat_map(|downstream| downstream.children.by_station.keys());
            let children = stations.map(|&station| view.config.nets[index].stations[station].server);
            let parent =
                net.upstream.iter().filter(|upstream| upstream.is_subscribed()).map(|upstream| upstream.parent);
            neighbors.extend(parent.chain(children).map(|server| (NetId(index), server)));
        }
        neighbors
    }

    /// `get_ordinary_wait_s` returns the wait on a net that is no congestion.
    pub fn measure_congestion(&self, view: &View, get_ordinary_wait_s: impl Fn(NetId) -> f64) -> NetCongestion {
        let mut congestion = NetCongestion::default();
        for (index, net) in self.nets.iter().enumerate() {
            let get_delay_s = |outgoing: &Outgoing| {
                (estimate_wait_s(outgoing, view.now, view.config.nets[index].bps) - get_ordinary_wait_s(NetId(index)))
                    .max(0.0)
            };
            if let Some(upstream) = net.upstream.as_ref().filter(|upstream| upstream.is_subscribed()) {
                congestion.upward_delay_s = congestion.upward_delay_s.max(get_delay_s(&upstream.outgoing));
                congestion.prices = upstream.prices;
                congestion.uplink_delays = upstream.parent_delays.clone();
            }
            if let Some(downstream) = &net.downstream {
                let delay_s = get_delay_s(&downstream.outgoing);
                for Child { interest, delayed_servers, .. } in downstream.children.by_station.values() {
                    congestion.attached_delays.extend(interest.list_servers().map(|server| {
                        let index = delayed_servers.binary_search_by_key(&server.0.into(), |&(index, _)| index);
                        (server, delay_s, index.map_or(0, |index| delayed_servers[index].1))
                    }));
                }
            }
        }
        congestion
    }

    /// Sends the parts of the levels that have changed.
    pub fn announce_prices(&mut self, NetLevels { prices, upward_delays, downward_delays }: NetLevels) {
        let [upward_delays, downward_delays] = [upward_delays, downward_delays].map(keep_most_delayed);
        for NetState { upstream, downstream, .. } in &mut self.nets {
            if let Some(downstream) = downstream {
                if downstream.prices.replace(prices) != Some(prices) {
                    replace_optional(&mut downstream.outgoing, PRICE_KIND, prices.encode());
                }
                if std::mem::take(&mut downstream.has_new_child) && !downward_delays.is_empty() {
                    downstream.delayed_servers.clear();
                }
                send_delayed_servers(&mut downstream.outgoing, &mut downstream.delayed_servers, &downward_delays);
            }
            if let Some(upstream) = upstream.as_mut().filter(|upstream| upstream.is_subscribed()) {
                send_delayed_servers(&mut upstream.outgoing, &mut upstream.delayed_servers, &upward_delays);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_field_has_price_for_child_that_reads_no_further() {
        for level in [0, 5] {
            let prices = Prices { levels: [level, 2], outbound_level: 3, uninformed_level: 5 };
            let bits = prices.encode();
            assert!(Prices::decode(&bits) == prices, "level={level}");
            assert_eq!(BitReader::new(&bits).read_bounded(LEVEL_PAIR_COUNT.into()), Ok(2 * 13 + 5));
        }
    }
}
