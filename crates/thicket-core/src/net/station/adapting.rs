//! Connects a station to `modes`: it sets the mode that the plan names, sends probes, and passes votes on.

use super::{NetStation, get_frame_range_bytes};
use crate::net::keys::{TAG_BYTES, Term};
use crate::net::medium::Medium;
use crate::net::modes::{NetConditions, is_compatible};
use crate::net::schedule::{Layout, Schedule};
use crate::net::transmitter::Transmitter;
use crate::time::Instant;
use crate::wire::net_frame::{NetFrame, Path};
use crate::wire::net_modes::{CycleModes, ModeRole, ModeState, Vote};

/// By this time after a faster mode, a parent that hears this station has answered it.
const MODE_LOSS_TIMEOUT_S: f64 = 240.0;
/// The delay of a frame of a probe that the pacer does not allow yet.
const PACER_RETRY_S: f64 = 0.1;

impl NetStation {
    /// A faster mode would not enlarge a budget, and its longer blocks could exceed one. A mobile station shares its radio with other nets.
    fn is_adaptive(&self) -> bool {
        let net = &self.medium.config;
        net.count_modes() > 1 && net.budget.is_none() && !net.is_mobile
    }

    /// Changes to the mode that the plan has for `now`, and sets `mode_change_at`. Returns `false` if that has to wait for the modem.
    pub(super) fn update_mode(&mut self, now: Instant) -> bool {
        if self.medium.config.count_modes() == 1 {
            return true;
        }
        // The slots of the faster mode would not hold an orphan's frames.
        if self.election.is_orphan(now, &self.medium)
            && let Some((term, schedule)) = self.election.term.zip(self.election.schedule.as_mut())
            && schedule.layout.modes != CycleModes::default()
        {
            *schedule = replace_modes(schedule, &self.medium, term.coordinator, CycleModes::default(), false);
        }
        let (clock, net) = (&self.election.clock, &self.medium.config);
        let time_s = clock.get_time_s(now);
        let schedule = self.election.schedule.as_ref();
        let schedule = schedule.filter(|schedule| is_compatible(net, schedule.find_cycle(time_s).layout.modes));
        let (mode, change_s) = schedule.map_or((0, None), |schedule| schedule.find_mode(&self.medium, time_s));
        if schedule.is_some_and(|schedule| schedule.layout.modes.mode > 0) {
            self.mode_loss_until = now.add_seconds(MODE_LOSS_TIMEOUT_S);
        }
        self.mode_change_at = change_s.map_or(Instant::NEVER, |change_s| clock.to_instant(change_s + 1e-4));
        if mode == self.medium.mode_index {
            return true;
        } else if now < self.transmitter.busy_until {
            self.mode_change_at = self.transmitter.busy_until;
            return false;
        }
        self.medium = self.medium.select_mode(mode).into_owned();
        self.transmitter = Transmitter::new(now, self.medium.preamble_s);
        let [min_bytes, max_bytes] = get_frame_range_bytes(&self.medium);
        self.pacer.set_line_rate(now, self.medium.mode.bps, min_bytes, max_bytes);
        true
    }

    /// Adds the choice of modes to the coordinator's new `schedule`.
    pub(super) fn plan_modes(&mut self, now: Instant, schedule: Schedule) -> Schedule {
        if !self.is_adaptive() {
            return schedule;
        }
        let (medium, neighbors) = (&self.medium, &self.neighbors);
        let stations = neighbors.get_other_stations() & !self.election.get_excluded_stations(medium);
        let present_stations = stations & neighbors.get_heard_stations(now, medium);
        let absent_stations = stations & !present_stations;
        let is_star = !neighbors.has_relayed_stations(now, medium)
            && neighbors.list_present(now, medium).all(|(_, neighbor)| {
                neighbor.report.as_ref().is_none_or(|report| report.heard_stations & absent_stations == 0)
            });
        let idle_cycle_s = schedule.is_repeating.then_some(schedule.cycle_s);
        let conditions = NetConditions { present_stations, absent_stations, is_star, idle_cycle_s };
        let (modes, is_polling) =
            self.planner.modes.plan_cycle(now, medium, self.election.schedule.as_ref(), conditions);
        replace_modes(&schedule, medium, neighbors.own, modes, is_polling)
    }

    /// Returns the mode state for this station's next ordinary frame.
    pub(super) fn build_mode_state(&self) -> Option<ModeState> {
        match self.election.is_coordinator() {
            _ if !self.is_adaptive() => None,
            true => Some(self.planner.modes.build_state(self.medium.mode_index)),
            false => self.voter.build_state(&self.medium.config),
        }
    }

    /// Returns whether the coordinator needs a frame of this station in the current turn.
    pub(super) fn is_vote_due(&self) -> bool {
        let Some(ModeState { mode, probe_count, role: ModeRole::Vote(vote) }) = self.build_mode_state() else {
            return false;
        };
        let is_polled = self.election.schedule.as_ref().is_some_and(|schedule| !schedule.is_repeating);
        vote == Vote::Slower || is_polled && (mode > 0 || probe_count > 0)
    }

    /// Returns the next frame of a probe, if one is due.
    pub(super) fn build_probe(&mut self, now: Instant, path: Path) -> Option<Vec<u8>> {
        let term = self.election.term.filter(|_| self.planner.modes.is_probing() && self.election.is_coordinator())?;
        let (clock, byte_count) = (&self.election.clock, self.medium.count_probe_bytes());
        let turn = self.election.schedule.as_ref()?.find_probe(&self.medium, clock.get_time_s(now))?;
        let end_s = clock.get_time_s(self.transmitter.get_frame_start(now)) + self.medium.get_airtime_s(byte_count);
        if clock.get_time_s(now) < turn.start_s || end_s > turn.end_s {
            return None;
        } else if self.pacer.get_available_bytes(now) < self.medium.get_wire_bytes(byte_count) {
            self.mode_change_at = self.mode_change_at.min(now.add_seconds(PACER_RETRY_S));
            return None;
        }
        let mode_state = Some(self.planner.modes.take_probe_state()?);
        let frame = NetFrame { mode_state, ..NetFrame::new(self.neighbors.own, clock.get_timestamp(now), path) };
        let mut plaintext = frame.encode(self.medium.count_stations()).into_payload().bytes;
        plaintext.resize(byte_count - TAG_BYTES, 0);
        Some(self.keys.encrypt_frame(term, &plaintext))
    }

    /// Removes a plan in a mode that this station lacks. Its silence then makes the coordinator return to the base mode.
    pub(super) fn discard_incompatible_plan(&self, frame: &mut NetFrame) {
        frame.plan.take_if(|plan| plan.modes.mode > 0 && !is_compatible(&self.medium.config, plan.modes));
    }

    /// Passes the mode state of `frame`, which came under `term`, to the chooser or the voter.
    pub(super) fn handle_mode_state(&mut self, now: Instant, term: Term, frame: &NetFrame, is_newest: bool) {
        if !self.is_adaptive() {
            return;
        }
        let is_current = self.election.term == Some(term);
        if self.election.is_coordinator() && is_newest {
            match frame.report.as_ref().is_some_and(|report| report.is_orphan) {
                true => self.planner.modes.record_orphan_frame(now, frame.sender),
                false => self.planner.modes.record_frame(now, frame.sender, frame.mode_state.filter(|_| is_current)),
            }
        } else if let Some(state) = frame.mode_state.filter(|_| is_current && frame.sender == term.coordinator) {
            let schedule = self.election.schedule.as_ref();
            match schedule.is_some_and(|schedule| is_compatible(&self.medium.config, schedule.layout.modes)) {
                true => self.voter.record_frame(state, is_newest),
                false => self.voter = Default::default(),
            }
        }
    }
}

/// With `is_polling`, the result holds for one cycle even if `schedule` repeats.
fn replace_modes(
    schedule: &Schedule,
    medium: &Medium,
    coordinator: usize,
    modes: CycleModes,
    is_polling: bool,
) -> Schedule {
    let layout = Layout { modes, ..schedule.layout.clone() };
    let mut replaced =
        Schedule::new(medium, coordinator, schedule.start_s, layout, schedule.is_repeating && !is_polling);
    replaced.successor = schedule.successor;
    replaced
}
