//! Connects the nodes to their nets, with the net protocol or, as a baseline, with a link to each other station.

use std::mem;
use std::time::Duration;

use thicket_config::LinkConfig;
use thicket_core::{Config, LinkId, MIN_MTU_BYTES, MessageId, ModemConfig, NetId, NetTransmit, Transmit};

use super::observations::Observation;
use super::{Host, Simulator};
use crate::link_model::{Arrival, ChannelAccess};
use crate::scenario::Medium;

/// In the baseline, the first byte of a datagram is the receiver's index among the stations. The sender's is free.
const ADDRESS_BYTES: usize = 1;
const BASELINE_TURNAROUND: Duration = Duration::from_millis(400);

/// A link of the baseline, which runs over a net.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct StationLink {
    /// An index in the scenario's nets.
    net: usize,
    peer: usize,
}

/// Replaces each net of `config` by a shared modem with a link to every other station, and returns those links.
pub(super) fn replace_nets_by_links(config: &mut Config, net_indexes: &[usize]) -> Vec<StationLink> {
    let mut station_links = Vec::new();
    for (settings, &net) in mem::take(&mut config.nets).into_iter().zip(net_indexes) {
        for station in settings.stations.iter().filter(|station| station.server != config.server) {
            station_links.push(StationLink { net, peer: station.server.0.into() });
            config.links.push(thicket_core::LinkConfig {
                name: format!("net-link{}", config.links.len()).into(),
                bps: settings.bps,
                latency: settings.latency,
                jitter: settings.jitter,
                frame_overhead_bytes: settings.frame_overhead_bytes + ADDRESS_BYTES,
                mtu_bytes: (settings.mtu_bytes - ADDRESS_BYTES).max(MIN_MTU_BYTES),
                block_bytes: settings.block_bytes,
                preamble: settings.preamble,
                turnaround: Some(BASELINE_TURNAROUND),
                modem: Some(config.modems.len()),
                ..LinkConfig::new("", "", 1, 0).to_core_config(station.server, station.public_key, &[])
            });
        }
        config.modems.push(ModemConfig {
            name: format!("net-modem{}", config.modems.len()).into(),
            bps: settings.bps,
            budget: settings.budget,
        });
    }
    station_links
}

impl Host {
    fn find_station_link(&self, link: StationLink) -> Option<LinkId> {
        Some(LinkId(self.link_indexes.len() + self.station_links.iter().position(|&other| other == link)?))
    }
}

impl Simulator<'_> {
    /// Sets the modems of a node that starts, as the server does.
    pub(super) fn configure_modems(&mut self, node: usize) {
        self.links.reset_channel_access(node);
        if !self.options.has_links_on_nets {
            for &net in &self.hosts[node].net_indexes {
                self.links.set_channel_access(net, node, ChannelAccess::IMMEDIATE);
            }
        }
    }

    /// Returns the messages that the receiver decoded, or `None` if it dropped the datagram.
    pub(super) fn handle_net_datagram(&mut self, net: usize, arrival: &Arrival) -> Option<Vec<MessageId>> {
        let (now, host) = (self.get_instant(arrival.to), &mut self.hosts[arrival.to]);
        if !self.options.has_links_on_nets {
            let net_id = NetId(host.net_indexes.partition_point(|&index| index < net));
            return host.node.as_mut()?.handle_net_datagram(now, net_id, &arrival.datagram);
        }
        let address = self.links.get_media().nets[net].find_station(arrival.to)? as u8;
        let link = host.find_station_link(StationLink { net, peer: arrival.from })?;
        host.node.as_mut()?.handle_datagram(now, link, arrival.datagram.strip_prefix(&[address])?)
    }

    pub(super) fn offer_net_frame(&mut self, node: usize, transmit: NetTransmit) {
        let net = self.hosts[node].net_indexes[transmit.net.0];
        for &id in &transmit.messages {
            for index in 0..self.links.get_media().nets[net].stations.len() {
                let to = self.links.get_media().nets[net].stations[index];
                self.add_observation(Observation::MessageOffer { id, to, serialization_us: None });
            }
        }
        self.offer_to_modem(net, node, transmit.datagram, transmit.messages);
    }

    pub(super) fn offer_station_frame(&mut self, node: usize, link: StationLink, transmit: Transmit) {
        let address = self.links.get_media().nets[link.net].find_station(link.peer).expect("a peer is a station") as u8;
        for id in transmit.messages {
            self.add_observation(Observation::MessageOffer { id, to: link.peer, serialization_us: None });
        }
        self.offer_to_modem(link.net, node, [&[address], &transmit.datagram[..]].concat(), Vec::new());
    }

    fn offer_to_modem(&mut self, net: usize, from: usize, datagram: Vec<u8>, unasked: Vec<MessageId>) {
        let medium = Medium::Net(net);
        self.add_observation(Observation::FrameOffer { medium, from, bytes: datagram.len(), unasked });
        self.links.offer_frame(self.now_us, medium, from, datagram);
    }
}
