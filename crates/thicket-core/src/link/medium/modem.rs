//! A modem that several links share: the pacing of its transmitter, and the queue of its receiver.

use crate::config::{Config, MIN_MTU_BYTES};
use crate::link::congestion::transmit_queue::TransmitQueue;
use crate::link::medium::pacer::Pacer;
use crate::link::tuning::*;
use crate::time::Instant;

pub struct Modem {
    pub bps: f64,
    pub pacer: Pacer,
    pub transmit_queue: TransmitQueue,
    max_frame_bytes: usize,
    last_arrival_at: Instant,
    /// Everything that reached the modem before this time has been handed to the node.
    drained_at: Instant,
}

impl Modem {
    /// `index` is an index in [`Config::modems`].
    pub fn new(now: Instant, config: &Config, index: usize) -> Self {
        let (modem, links) = (&config.modems[index], config.links.iter().filter(|link| link.modem == Some(index)));
        let min_frame_bytes = links.clone().map(|link| link.get_wire_bytes(MIN_MTU_BYTES)).max().unwrap_or(0);
        let transmit_queue = TransmitQueue::new(links.clone().any(|link| link.turnaround.is_some()));
        let max_frame_bytes = links.clone().map(|link| link.get_wire_bytes(link.mtu_bytes)).max().unwrap_or(0);
        let mut pacer = Pacer::with_allowance(now, modem.bps, modem.budget, min_frame_bytes, max_frame_bytes);
        if let Some(allowance) = &mut pacer.allowance {
            allowance.set_link_count(links.count());
        }
        Self { bps: modem.bps, pacer, max_frame_bytes, last_arrival_at: now, drained_at: now, transmit_queue }
    }

    pub fn get_airtime_s(&self, wire_bytes: usize) -> f64 {
        wire_bytes as f64 * 8.0 / self.bps
    }

    pub fn record_arrival(&mut self, now: Instant, wire_bytes: usize) {
        if now.get_seconds_since(self.last_arrival_at) > self.get_airtime_s(wire_bytes) + ARRIVAL_MARGIN_S {
            self.drained_at = now;
        }
        self.last_arrival_at = now;
    }

    /// Records a datagram that may be a copy which took no wire time, and so says nothing about the queue.
    pub fn record_replay(&mut self, now: Instant) {
        self.last_arrival_at = now;
    }

    /// Returns the longest time for which the last datagram can have waited in the queue.
    pub fn get_max_receive_wait_s(&self) -> f64 {
        self.last_arrival_at.get_seconds_since(self.drained_at)
    }

    /// Returns when a frame that reaches the modem by `arrives_at` has been handed over, if no further datagram comes.
    pub fn get_handover_deadline(&self, arrives_at: Instant) -> Instant {
        if arrives_at <= self.drained_at {
            return arrives_at;
        }
        arrives_at.max(self.last_arrival_at.add_seconds(self.get_airtime_s(self.max_frame_bytes) + ARRIVAL_MARGIN_S))
    }
}
