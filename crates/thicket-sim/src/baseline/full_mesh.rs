//! Full mesh: the origin sends one copy to each member, along the fastest path.

use std::convert::Infallible;

use crate::scenario::Scenario;

use super::overlay::Routes;
use super::simulation::{Network, Protocol};
use super::transport::Hop;

const DESTINATION_BYTES: usize = 2;

pub struct FullMesh {
    routes: Routes,
}

pub struct UnicastPacket {
    message: usize,
    destination: usize,
}

impl FullMesh {
    pub fn new(scenario: &Scenario) -> Self {
        Self { routes: Routes::new(scenario) }
    }

    fn route_packet(&self, network: &mut Network<Self>, node: usize, packet: UnicastPacket) {
        if node == packet.destination {
            network.deliver_message(node, packet.message);
        } else if let Some(link) = self.routes.get_next_link(node, packet.destination) {
            let packet_bytes = DESTINATION_BYTES + network.messages[packet.message].payload_bytes;
            network.send_packet(Hop { link, from: node }, packet, packet_bytes);
        }
    }
}

impl Protocol for FullMesh {
    type Packet = UnicastPacket;
    type Timer = Infallible;

    fn handle_send(&mut self, network: &mut Network<Self>, message: usize) {
        for &destination in &network.scenario.rooms[network.messages[message].room].nodes {
            self.route_packet(network, network.messages[message].origin, UnicastPacket { message, destination });
        }
    }

    fn handle_packet(&mut self, network: &mut Network<Self>, hop: Hop, packet: UnicastPacket) {
        self.route_packet(network, network.get_receiver(hop), packet);
    }
}
