//! Connects the nodes to their nets, with the net protocol or, as a baseline, with a link to each other station.

use std::mem;
use std::time::Duration;

use thicket_config::LinkConfig;
use thicket_core::{Config, MIN_MTU_BYTES, MessageId, ModemConfig, Transmit};

use super::Simulator;
use super::observer::Observation;
use crate::link_model::ChannelAccess;
use crate::scenario::Medium;

/// In the baseline, the first byte of a datagram is the receiver's index among the stations. The sender's is free.
const ADDRESS_BYTES: usize = 1;
const BASELINE_TURNAROUND: Duration = Duration::from_millis(400);

/// A link of the baseline, which runs over a net.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct StationLink {
    /// An index in the scenario's nets.
    pub net: usize,
    pub peer: usize,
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

    pub(super) fn offer_station_frame(&mut self, from: usize, link: StationLink, transmit: Transmit) {
        let address = self.links.get_media().nets[link.net].find_station(link.peer).expect("a peer is a station") as u8;
        self.offer_to_modem(
            link.net,
            from,
            [&[address], &transmit.datagram[..]].concat(),
            transmit.messages,
            Some(link.peer),
        );
    }

    pub(super) fn offer_to_modem(
        &mut self,
        net: usize,
        from: usize,
        datagram: Vec<u8>,
        messages: Vec<MessageId>,
        peer: Option<usize>,
    ) {
        let mode = self.links.get_mode(Medium::Net(net), from);
        self.add_observation(Observation::NetOffer { net, from, bytes: datagram.len(), mode, messages, peer });
        self.links.offer_frame(self.now_us, Medium::Net(net), from, datagram);
    }
}
