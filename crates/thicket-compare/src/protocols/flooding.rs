//! Flooding: a node forwards the first copy of a message to every other neighbor in the room's overlay.

use std::convert::Infallible;

use fixedbitset::FixedBitSet;

use thicket_sim::baseline::Hop;
use thicket_sim::baseline::Overlays;
use thicket_sim::baseline::{Network, Protocol};

pub struct Flooding {
    overlays: Overlays,
    /// The nodes that have each message.
    holders: Vec<FixedBitSet>,
}

impl Flooding {
    pub fn new(overlays: Overlays) -> Self {
        Self { overlays, holders: Vec::new() }
    }

    fn forward_message(
        &mut self,
        network: &mut Network<Self>,
        node: usize,
        message: usize,
        inbound_link: Option<usize>,
    ) {
        if self.holders[message].put(node) {
            return;
        }
        network.deliver_message(node, message);
        let overlay = &self.overlays.list[self.overlays.get_index(network.messages[message].room)];
        for &link in overlay.neighbors[&node].values().filter(|&&link| Some(link) != inbound_link) {
            network.send_packet(Hop { link, from: node }, message, network.messages[message].payload_bytes);
        }
    }
}

impl Protocol for Flooding {
    /// The message's index.
    type Packet = usize;
    type Timer = Infallible;

    fn handle_send(&mut self, network: &mut Network<Self>, message: usize) {
        self.holders.resize(message + 1, FixedBitSet::with_capacity(network.scenario.nodes.len()));
        self.forward_message(network, network.messages[message].origin, message, None);
    }

    fn handle_packet(&mut self, network: &mut Network<Self>, hop: Hop, message: usize) {
        self.forward_message(network, network.get_receiver(hop), message, Some(hop.link));
    }
}
