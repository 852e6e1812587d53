//! The transmitter and the receiver of a modem that several links share.

use std::collections::VecDeque;
use std::ops::Range;

use super::compute_serialization_us;

/// A received frame that would wait longer than this for the modem is dropped.
const MAX_RECEIVE_WAIT_US: u64 = 60_000_000;

pub(super) struct SharedModem {
    pub(super) bps: u32,
    /// Reserved transmission intervals, sorted and disjoint. A frame that waits for its own link leaves the modem
    /// available to other links.
    reservations: VecDeque<Range<u64>>,
    last_handover_us: Option<u64>,
}

impl SharedModem {
    pub(super) fn new(bps: u32) -> Self {
        Self { bps, reservations: VecDeque::new(), last_handover_us: None }
    }

    /// Returns the first time from `earliest_us` at which the transmitter is idle for `duration_us`.
    pub(super) fn find_idle_time(&self, earliest_us: u64, duration_us: u64) -> u64 {
        let mut start_us = earliest_us;
        for reservation in &self.reservations {
            if start_us + duration_us <= reservation.start {
                break;
            }
            start_us = start_us.max(reservation.end);
        }
        start_us
    }

    pub(super) fn reserve_interval(&mut self, now_us: u64, interval: Range<u64>) {
        while self.reservations.pop_front_if(|reservation| reservation.end <= now_us).is_some() {}
        let index = self.reservations.partition_point(|reservation| reservation.start < interval.start);
        self.reservations.insert(index, interval);
    }

    /// Returns the time at which a frame that arrives at `arrival_us` reaches the node, or `None` if it is dropped.
    pub(super) fn schedule_handover(&mut self, arrival_us: u64, wire_bytes: u64) -> Option<u64> {
        let ready_us =
            self.last_handover_us.map_or(0, |last_us| last_us + compute_serialization_us(wire_bytes, self.bps));
        if ready_us > arrival_us + MAX_RECEIVE_WAIT_US {
            return None;
        }
        self.last_handover_us = Some(ready_us.max(arrival_us));
        self.last_handover_us
    }
}
