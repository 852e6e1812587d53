//! The times at which a cycle changes the mode. A cycle with a change or a probe ends with a pause, which has no slots.

use super::PROBE_FRAME_COUNT;
use crate::net::medium::Medium;
use crate::net::schedule::{Schedule, Turn, UNITS_PER_S};
use crate::net::tuning::TYPICAL_HEADER_BYTES;
use crate::wire::net_modes::MAX_PAUSE_LENGTH;

/// The time that a modem without detection gets to apply a command.
const MODE_COMMAND_S: f64 = 0.5;

impl Medium {
    /// Returns how long before the first frame in a mode the modems are set to it.
    fn get_mode_lead_s(&self) -> f64 {
        if self.config.modes.has_detection { 0.0 } else { self.get_guard_s() + MODE_COMMAND_S }
    }

    /// Returns the time between two turns in different modes. The last frame has to be decoded before the change.
    fn get_mode_gap_s(&self) -> f64 {
        if self.config.modes.has_detection { 0.0 } else { self.get_transit_s() + self.get_mode_lead_s() }
    }

    /// Returns the length of the datagrams of a probe in this medium's mode.
    pub fn count_probe_bytes(&self) -> usize {
        (self.max_datagram_bytes / 3).max(TYPICAL_HEADER_BYTES)
    }

    /// Returns the length of the pause for a change to another mode or for a probe, in the unit of a plan.
    pub(super) fn compute_pause_length(&self, has_probe: bool) -> u32 {
        let mut pause_s = self.get_mode_gap_s();
        if has_probe {
            let faster = self.select_mode(self.mode_index + 1);
            let frames_s = f64::from(PROBE_FRAME_COUNT) * faster.get_airtime_s(faster.count_probe_bytes());
            pause_s += faster.preamble_s + frames_s + 2.0 * self.get_guard_s() + self.get_mode_gap_s();
        }
        ((pause_s * UNITS_PER_S).ceil() as u32).min(MAX_PAUSE_LENGTH)
    }
}

impl Schedule {
    /// Returns the turn of the probe in the cycle that contains the net time `time_s`.
    pub fn find_probe(&self, medium: &Medium, time_s: f64) -> Option<Turn> {
        let cycle = self.find_cycle(time_s);
        let (modes, gap_s) = (cycle.layout.modes, medium.get_mode_gap_s());
        let start_s = cycle.get_end_s() - f64::from(modes.pause_length) / UNITS_PER_S + gap_s;
        modes.has_probe.then_some(Turn { cycle_start_s: cycle.start_s, start_s, end_s: cycle.get_end_s() - gap_s })
    }

    /// Returns the mode at the net time `time_s`, and the next time at which the mode changes or a probe starts.
    pub fn find_mode(&self, medium: &Medium, time_s: f64) -> (u8, Option<f64>) {
        let (cycle, lead_s) = (self.find_cycle(time_s), medium.get_mode_lead_s());
        let (modes, end_s) = (cycle.layout.modes, cycle.get_end_s() - lead_s);
        match self.find_probe(medium, time_s) {
            _ if time_s >= end_s => (modes.next_mode, None),
            Some(probe) if time_s < probe.start_s - lead_s => (modes.mode, Some(probe.start_s - lead_s)),
            Some(probe) => (modes.mode + 1, Some(if time_s < probe.start_s { probe.start_s } else { end_s })),
            None => (modes.mode, (modes.next_mode != modes.mode).then_some(end_s)),
        }
    }
}
