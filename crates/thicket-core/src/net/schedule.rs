//! Turns a plan into the times at which each station may transmit.
//!
//! A *cycle* is the coordinator's *burst*, then one *slot* for each other station. Under load, further bursts divide the slots into groups,
//! and the last of them announces the next cycle.

use super::medium::Medium;
use super::slot_order::list_slot_owners;
use crate::wire::net_frame::{PLAN_LEAD_S, Plan, PlanRelay, Successor};
use crate::wire::net_modes::CycleModes;

/// The unit of the times in a plan.
pub const UNITS_PER_S: f64 = 8.0;

pub fn round_up_to_unit(time_s: f64) -> f64 {
    (time_s * UNITS_PER_S).ceil() / UNITS_PER_S
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Layout {
    /// A multiple of the plan's unit.
    pub burst_s: f64,
    pub classes: Vec<u8>,
    pub order: u8,
    pub hidden_stations: u32,
    pub skipped_stations: u32,
    /// The number of the further bursts, and the length of each in the plan's unit.
    pub extra_burst_count: u8,
    pub extra_burst_s: f64,
    pub modes: CycleModes,
}

#[derive(Clone, Debug)]
pub struct Schedule {
    /// In net time, and a multiple of the plan's unit.
    pub start_s: f64,
    pub layout: Layout,
    pub is_repeating: bool,
    pub successor: Option<Successor>,
    pub cycle_s: f64,
    /// The turns in order, from the start of the cycle, each with its station.
    turns: Vec<(usize, Turn)>,
    /// The cycle that ends at `start_s`. Its turns remain valid.
    previous: Option<Box<Schedule>>,
}

impl Schedule {
    pub fn new(medium: &Medium, coordinator: usize, start_s: f64, layout: Layout, is_repeating: bool) -> Self {
        let medium = medium.select_mode(layout.modes.mode);
        let (mut turns, mut end_s) = (Vec::new(), 0.0);
        let mut add_turn = |station, delay_s: f64, duration_s: f64| {
            let start_s = end_s + delay_s;
            end_s = start_s + duration_s;
            turns.push((station, Turn { cycle_start_s: 0.0, start_s, end_s }));
        };
        add_turn(coordinator, 0.0, layout.burst_s);
        let (skipped, owners): (Vec<_>, Vec<_>) =
            list_slot_owners(layout.classes.len(), coordinator, layout.order, layout.hidden_stations)
                .into_iter()
                .partition(|station| layout.skipped_stations >> station & 1 == 1);
        let get_group = |index: usize| index * (usize::from(layout.extra_burst_count) + 1) / owners.len();
        for (index, &station) in owners.iter().enumerate() {
            if get_group(index) > get_group(index.saturating_sub(1)) {
                add_turn(coordinator, 0.0, layout.extra_burst_s);
            }
            // The plan that the previous station relays has to arrive first.
            let awaits_plan = layout.hidden_stations >> station & 1 == 1 && layout.classes[station] > 0;
            add_turn(
                station,
                f64::from(awaits_plan) * medium.get_transit_s(),
                medium.get_slot_s(layout.classes[station]),
            );
        }
        skipped.into_iter().for_each(|station| add_turn(station, 0.0, 0.0));
        let cycle_s = round_up_to_unit(end_s) + f64::from(layout.modes.pause_length) / UNITS_PER_S;
        Self { start_s, layout, is_repeating, successor: None, cycle_s, turns, previous: None }
    }

    /// Keeps the remaining turns of `replaced`, if that is the cycle before this one.
    pub fn continue_schedule(mut self, replaced: Option<Self>) -> Self {
        self.previous = match replaced {
            Some(replaced) if replaced.start_s == self.start_s => replaced.previous,
            Some(replaced) if replaced.get_end_s() == self.start_s && !replaced.is_repeating => {
                Some(Box::new(Self { previous: None, ..replaced }))
            }
            _ => None,
        };
        self
    }

    pub fn get_end_s(&self) -> f64 {
        self.start_s + self.cycle_s
    }

    /// Returns the previous cycle if that is known and has not ended at `time_s`, and otherwise this one.
    pub fn find_cycle(&self, time_s: f64) -> &Self {
        self.previous.as_deref().filter(|_| time_s < self.start_s).unwrap_or(self)
    }

    /// Returns whether `turn` is in a cycle whose plan is known, and not in an assumed repetition.
    pub fn is_planned(&self, turn: Turn) -> bool {
        turn.cycle_start_s == self.start_s || self.previous.as_ref().is_some_and(|previous| previous.is_planned(turn))
    }

    /// Returns the last of the further bursts, if there are any.
    pub fn find_last_burst(&self) -> Option<Turn> {
        let (coordinator, _) = self.turns[0];
        let (_, turn) = self.turns[1..].iter().rfind(|(owner, _)| *owner == coordinator)?;
        Some(turn.move_to_cycle(self.start_s))
    }

    /// Returns the mean time from one burst to the next.
    pub fn get_burst_interval_s(&self) -> f64 {
        self.cycle_s / f64::from(self.layout.extra_burst_count + 1)
    }

    /// Reads the plan of a frame that ended at `frame_time_s`.
    pub fn from_plan(medium: &Medium, coordinator: usize, plan: &Plan, frame_time_s: f64) -> Self {
        let start_s = ((frame_time_s * UNITS_PER_S).floor() - f64::from(plan.phase)) / UNITS_PER_S
            + f64::from(plan.is_ahead) * PLAN_LEAD_S;
        let burst_s = f64::from(plan.burst_length) / UNITS_PER_S;
        let (extra_burst_count, extra_burst_length) = plan.extra_bursts.unwrap_or_default();
        let layout = Layout {
            burst_s,
            classes: plan.classes.clone(),
            order: plan.order,
            hidden_stations: plan.hidden_stations,
            skipped_stations: plan.skipped_stations,
            extra_burst_count,
            extra_burst_s: f64::from(extra_burst_length) / UNITS_PER_S,
            modes: plan.modes,
        };
        Self { successor: plan.successor, ..Self::new(medium, coordinator, start_s, layout, plan.is_repeating) }
    }

    /// Returns the plan for a frame that ends at `frame_time_s`, in the turn of the cycle that starts at `cycle_start_s`.
    pub fn build_plan(&self, cycle_start_s: f64, frame_time_s: f64, relay: Option<PlanRelay>) -> Plan {
        let is_ahead = cycle_start_s < self.start_s;
        let reference_s = if is_ahead { self.start_s - PLAN_LEAD_S } else { cycle_start_s };
        Plan {
            relay,
            is_ahead,
            phase: ((frame_time_s * UNITS_PER_S).floor() - reference_s * UNITS_PER_S).round() as u32,
            burst_length: (self.layout.burst_s * UNITS_PER_S) as u32,
            is_repeating: self.is_repeating,
            successor: self.successor,
            classes: self.layout.classes.clone(),
            order: self.layout.order,
            hidden_stations: self.layout.hidden_stations,
            skipped_stations: self.layout.skipped_stations,
            extra_bursts: (self.layout.extra_burst_count > 0)
                .then_some((self.layout.extra_burst_count, (self.layout.extra_burst_s * UNITS_PER_S) as u32)),
            is_starting: false,
            modes: self.layout.modes,
        }
    }

    /// Returns the first turn of `station` that ends after `time_s`, as if the plan repeated.
    pub fn find_turn(&self, station: usize, time_s: f64) -> Turn {
        let previous_turn = self.previous.as_ref().map(|previous| previous.find_turn(station, time_s));
        if let Some(turn) = previous_turn.filter(|turn| turn.cycle_start_s < self.start_s) {
            return turn;
        }
        let find_next = |(_, turn): &(usize, Turn)| {
            let cycle_index = (((time_s - self.start_s - turn.end_s) / self.cycle_s).floor() + 1.0).max(0.0);
            turn.move_to_cycle(self.start_s + cycle_index * self.cycle_s)
        };
        let turns = self.turns.iter().filter(|(owner, _)| *owner == station).map(find_next);
        turns.min_by(|a, b| a.start_s.total_cmp(&b.start_s)).expect("each station has a turn")
    }
}

/// In net time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Turn {
    pub cycle_start_s: f64,
    pub start_s: f64,
    pub end_s: f64,
}

impl Turn {
    /// For a turn whose times count from the start of its cycle.
    fn move_to_cycle(self, cycle_start_s: f64) -> Self {
        Self { cycle_start_s, start_s: cycle_start_s + self.start_s, end_s: cycle_start_s + self.end_s }
    }
}
