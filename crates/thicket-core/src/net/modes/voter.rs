//! A station's measurement of the coordinator's frames, in the current mode and in probes of the next faster one.
//!
//! The better of two modes has the higher rate times the square of its delivery, since a loss costs both a repair and a wait.

use super::PROBE_FRAME_COUNT;
use crate::config::{MAX_NET_MODES, NetConfig};
use crate::wire::net_modes::{FRAME_NUMBER_BITS, ModeRole, ModeState, Vote};

/// The delivery is an average over about this many frames. After a change of mode, the previous value counts as the second number.
const MEMORY_FRAMES: f64 = 64.0;
const INITIAL_FRAMES: f64 = 16.0;
/// A longer series of losses counts as this many. It is probably a fade, which no mode survives.
const MAX_COUNTED_LOSSES: u8 = 3;
/// A frame whose number is at most this far behind the highest one was overtaken.
const MAX_REORDERING_FRAMES: u8 = 8;
/// The multiples of the break-even delivery above which a faster mode gets the vote, and below which it loses it.
const FASTER_MARGIN: f64 = 1.1;
const SLOWER_MARGIN: f64 = 1.05;

pub struct ModeVoter {
    /// This and `probe_count` are from the coordinator's last frame.
    mode: u8,
    probe_count: u8,
    /// `None` until the first numbered frame.
    frame_number: Option<u8>,
    /// Exponentially weighted counts of the frames in `mode`.
    received_count: f64,
    sent_count: f64,
    /// By mode, the delivery when the net left it.
    deliveries: [f64; MAX_NET_MODES],
    /// The bit set of the frames of the current series of probes that have arrived.
    probe_frames: u32,
}

impl Default for ModeVoter {
    fn default() -> Self {
        Self {
            mode: 0,
            probe_count: 0,
            frame_number: None,
            received_count: INITIAL_FRAMES,
            sent_count: INITIAL_FRAMES,
            deliveries: [1.0; MAX_NET_MODES],
            probe_frames: 0,
        }
    }
}

impl ModeVoter {
    fn get_delivery(&self) -> f64 {
        (self.received_count / self.sent_count).min(1.0)
    }

    /// `state` is from the coordinator's frame. It `is_newest` unless a later frame has overtaken that one.
    pub fn record_frame(&mut self, state: ModeState, is_newest: bool) {
        match state.role {
            ModeRole::Probe(index) if state.mode == self.mode => {
                self.probe_frames |= 1 << index;
                self.probe_count = self.probe_count.max(state.probe_count);
            }
            ModeRole::Numbered(number) if is_newest => {
                if state.mode != self.mode {
                    self.change_mode(state.mode);
                } else if state.probe_count == 0 {
                    self.probe_frames = 0;
                }
                self.probe_count = state.probe_count;
                self.record_number(number);
            }
            ModeRole::Numbered(number) if state.mode == self.mode => self.record_number(number),
            _ => {}
        }
    }

    fn change_mode(&mut self, mode: u8) {
        self.deliveries[usize::from(self.mode)] = self.get_delivery();
        let delivery = self.deliveries[usize::from(mode.min(self.mode))];
        let (received_count, deliveries) = (delivery * INITIAL_FRAMES, self.deliveries);
        *self = Self { mode, received_count, deliveries, ..Self::default() };
    }

    fn record_number(&mut self, number: u8) {
        let modulus = 1 << FRAME_NUMBER_BITS;
        let distance = self.frame_number.map_or(1, |highest| number.wrapping_sub(highest) % modulus);
        if distance >= modulus - MAX_REORDERING_FRAMES {
            self.received_count += 1.0;
        } else if distance > 0 {
            let sent_count = distance.min(1 + MAX_COUNTED_LOSSES);
            let decay = (1.0 - 1.0 / MEMORY_FRAMES).powi(sent_count.into());
            self.received_count = decay * self.received_count + 1.0;
            self.sent_count = decay * self.sent_count + f64::from(sent_count);
            self.frame_number = Some(number);
        }
    }

    /// Returns `None` before the first frame of the coordinator, and if `net` lacks the current mode.
    pub fn build_state(&self, net: &NetConfig) -> Option<ModeState> {
        let mode = usize::from(self.mode);
        self.frame_number.filter(|_| mode < net.count_modes())?;
        let get_break_even = |slower: usize| (net.get_mode(slower).bps / net.get_mode(slower + 1).bps).sqrt();
        // A probe that is lost entirely has probably met a fade.
        let is_heard =
            |probe: &u8| self.probe_frames >> (probe * PROBE_FRAME_COUNT) & ((1 << PROBE_FRAME_COUNT) - 1) != 0;
        let sent_count = (0..self.probe_count).filter(is_heard).count() * usize::from(PROBE_FRAME_COUNT);
        let probe_delivery = f64::from(self.probe_frames.count_ones()) / sent_count.max(1) as f64;
        let vote =
            if mode > 0 && self.get_delivery() < SLOWER_MARGIN * get_break_even(mode - 1) * self.deliveries[mode - 1] {
                Vote::Slower
            } else if sent_count == 0 || mode + 1 == net.count_modes() {
                Vote::Same
            } else if probe_delivery >= (FASTER_MARGIN * get_break_even(mode)).min(1.0) * self.get_delivery() {
                Vote::Faster
            } else {
                Vote::Undecided
            };
        Some(ModeState { mode: self.mode, probe_count: self.probe_count, role: ModeRole::Vote(vote) })
    }
}
