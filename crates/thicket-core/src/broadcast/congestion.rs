//! Tells admission of the queues on the nets, and carries its price to the children.

use super::Broadcaster;
use super::downstream::Downstream;
use super::outgoing::{Control, Outgoing};
use super::tuning::LIVE_RATE_SHARE;
use crate::message::{NetId, Payload, ServerId};
use crate::replication::View;
use crate::time::Instant;
use crate::wire::bits::{BitReader, BitWriter};
use crate::wire::congestion::LEVEL_COUNT;
use crate::wire::net_item::NetItem;

/// The kind of the [`NetItem::Optional`] that holds the levels of the price and of the urgent interval. They are the digits of
/// one number in base [`LEVEL_COUNT`], the price last.
pub(super) const PRICE_KIND: u32 = 0;
const LEVEL_PAIR_COUNT: u8 = LEVEL_COUNT * LEVEL_COUNT;

#[derive(Default)]
pub struct NetCongestion {
    /// Each server behind a child, with the delay of the stream to that child.
    pub attached_delays_s: Vec<(ServerId, f64)>,
    /// The longest delay of a stream to a parent.
    pub upward_delay_s: f64,
    /// The highest price and the longest urgent interval that a parent has announced.
    pub price_levels: [u8; 2],
}

pub(super) fn decode_price_level(bits: &Payload) -> u8 {
    BitReader::new(bits).read_bounded(LEVEL_PAIR_COUNT.into()).map_or(0, |level| level as u8)
}

/// The length of a queue shows an overload sooner than its age does.
fn estimate_wait_s(outgoing: &Outgoing, now: Instant, net_bps: f64) -> f64 {
    let get_drain_s = |bit_count: usize| bit_count as f64 / (LIVE_RATE_SHARE * net_bps);
    get_drain_s(outgoing.queue.count_bits()).max(outgoing.queue.get_delay_s(now))
        + get_drain_s(outgoing.count_live_transfer_bits())
}

impl Broadcaster {
    /// Returns how long the waiting live messages take in the stream to the children on `net`, whose rate is `net_bps`.
    pub fn estimate_downstream_wait_s(&self, now: Instant, net: NetId, net_bps: f64) -> f64 {
        let Some(Downstream { outgoing, .. }) = &self.nets[net.0].downstream else { return 0.0 };
        estimate_wait_s(outgoing, now, net_bps)
    }

    /// Returns how many live messages wait in the stream to the children on `net`.
    pub fn count_downstream_messages(&self, net: NetId) -> usize {
        self.nets[net.0].downstream.as_ref().map_or(0, |downstream| downstream.outgoing.count_live_messages())
    }

    /// Returns the longest airtime that the children on one net need for their catch-up.
    pub fn estimate_catch_up_s(&self, view: &View) -> f64 {
        let times_s = self.nets.iter().zip(&view.config.nets).filter_map(|(net, config)| {
            Some(net.downstream.as_ref()?.outgoing.get_backlog(view).catch_up_bits as f64 / config.bps)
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
                let levels = [upstream.price_level % LEVEL_COUNT, upstream.price_level / LEVEL_COUNT];
                congestion.price_levels = [0, 1].map(|index| congestion.price_levels[index].max(levels[index]));
            }
            if let Some(downstream) = &net.downstream {
                let servers = downstream.children.by_station.values().flat_map(|child| child.interest.list_servers());
                let delay_s = get_delay_s(&downstream.outgoing);
                congestion.attached_delays_s.extend(servers.map(|server| (server, delay_s)));
            }
        }
        congestion
    }

    /// Tells the children that do not know it yet of the levels of the price and of the urgent interval.
    pub fn announce_prices(&mut self, [price_level, urgent_level]: [u8; 2]) {
        let level = urgent_level * LEVEL_COUNT + price_level;
        for downstream in self.nets.iter_mut().filter_map(|net| net.downstream.as_mut()) {
            if downstream.price_level.replace(level) != Some(level) {
                let mut writer = BitWriter::default();
                writer.write_bounded(level.into(), LEVEL_PAIR_COUNT.into());
                let control = &mut downstream.outgoing.control;
                control.retain(|item| !matches!(item, Control::Item(NetItem::Optional { kind: PRICE_KIND, .. })));
                control.push_back(Control::Item(NetItem::Optional { kind: PRICE_KIND, bits: writer.into_payload() }));
            }
        }
    }
}
