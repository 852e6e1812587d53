//! Schedules the empty frames that expose the last frames of a burst, whose loss no later frame would reveal.

use crate::link::congestion::PathEstimate;
use crate::link::tuning::*;
use crate::time::Instant;

pub struct TailProbe {
    /// The newest frame whose loss would delay a message.
    frame_number: u64,
    remaining_count: u32,
    pub due_at: Instant,
}

impl TailProbe {
    pub fn new(path: &PathEstimate, frame_number: u64, ends_at: Instant) -> Self {
        let remaining_count = if path.get_loss() > SECOND_PROBE_LOSS { 2 } else { 1 };
        Self { frame_number, remaining_count, due_at: ends_at.add_seconds(path.get_tail_probe_delay_s()) }
    }

    /// Postpones the probe, which is now needed only if two frames are lost.
    pub fn record_parity(&mut self, path: &PathEstimate, ends_at: Instant) {
        self.remaining_count = 1;
        self.due_at = ends_at.add_seconds(PARITY_DELAY_FACTOR * path.get_tail_probe_delay_s());
    }

    /// Records a frame that exposes those below `first_unexposed`. Returns whether no further probe is needed.
    pub fn record_frame(&mut self, path: &PathEstimate, first_unexposed: u64, ends_at: Instant) -> bool {
        self.remaining_count -= u32::from(self.is_below(first_unexposed));
        if self.is_below(first_unexposed) || self.due_at <= ends_at {
            self.due_at = ends_at.add_seconds(path.get_tail_probe_delay_s());
        }
        self.remaining_count == 0
    }

    pub fn is_below(&self, number: u64) -> bool {
        self.frame_number < number
    }
}
