//! The discrete-event loop that runs an alternative protocol.

use std::collections::BTreeMap;

use crate::scenario::Scenario;

use super::measurement::{DeliveryLog, Measurement};
use super::transport::{Hop, Transport};
use super::workload::Message;

/// The state of all nodes. `message` is an index into [`Network::messages`].
pub trait Protocol: Sized {
    type Packet;
    type Timer;

    fn handle_send(&mut self, network: &mut Network<Self>, message: usize);

    fn handle_packet(&mut self, network: &mut Network<Self>, hop: Hop, packet: Self::Packet);

    fn handle_timer(&mut self, _network: &mut Network<Self>, _timer: Self::Timer) {}

    /// Returns the wire bytes that the protocol offered to nets itself, without the ideal transport.
    fn count_net_wire_bytes(&self) -> u64 {
        0
    }
}

pub struct Network<'a, P: Protocol> {
    pub scenario: &'a Scenario,
    pub messages: &'a [Message],
    pub now_us: u64,
    transport: Transport<'a, P::Packet>,
    /// Keyed by (deadline, number of earlier timers).
    timers: BTreeMap<(u64, u64), P::Timer>,
    timer_count: u64,
    deliveries: DeliveryLog<'a>,
}

impl<'a, P: Protocol> Network<'a, P> {
    pub fn new(scenario: &'a Scenario, messages: &'a [Message], seed: u64) -> Self {
        let (transport, deliveries) = (Transport::new(scenario, seed), DeliveryLog::new(scenario, messages));
        Self { scenario, messages, now_us: 0, transport, timers: BTreeMap::new(), timer_count: 0, deliveries }
    }

    /// Sends every message, and runs until the network is idle or the scenario's drain ends.
    pub fn run_workload(mut self, mut protocol: P) -> Measurement {
        for (index, message) in self.messages.iter().enumerate() {
            self.run_until(&mut protocol, message.sent_us);
            self.now_us = message.sent_us;
            protocol.handle_send(&mut self, index);
        }
        self.run_until(&mut protocol, self.scenario.get_deadline_us());
        self.deliveries.into_measurement(self.transport.count_wire_bytes() + protocol.count_net_wire_bytes())
    }

    /// Handles every event up to `deadline_us`, and leaves the clock at the last of them.
    pub fn run_until(&mut self, protocol: &mut P, deadline_us: u64) {
        while let Some(now_us) = self.poll_timeout().filter(|&time_us| time_us <= deadline_us) {
            self.now_us = now_us;
            self.transport.handle_timeout(now_us);
            while let Some((hop, packet)) = self.transport.poll_packet() {
                protocol.handle_packet(self, hop, packet);
            }
            while let Some(entry) = self.timers.first_entry().filter(|entry| entry.key().0 <= now_us) {
                let timer = entry.remove();
                protocol.handle_timer(self, timer);
            }
        }
    }

    pub fn send_packet(&mut self, hop: Hop, packet: P::Packet, packet_bytes: usize) {
        self.transport.send_packet(self.now_us, hop, packet, packet_bytes);
    }

    pub fn set_timer(&mut self, delay_us: u64, timer: P::Timer) {
        self.timers.insert((self.now_us + delay_us, self.timer_count), timer);
        self.timer_count += 1;
    }

    /// Records that `node` has `message`. Repeats and nodes outside the room are ignored.
    pub fn deliver_message(&mut self, node: usize, message: usize) {
        self.deliveries.record_delivery(self.now_us, node, message);
    }

    pub fn get_receiver(&self, hop: Hop) -> usize {
        self.scenario.links[hop.link].get_peer(hop.from)
    }

    fn poll_timeout(&self) -> Option<u64> {
        self.timers.keys().next().map(|&(time_us, _)| time_us).into_iter().chain(self.transport.poll_timeout()).min()
    }
}
