//! Turns a plan into the times at which each station may transmit.
//!
//! A *cycle* is the coordinator's *burst*, then one *slot* for each other station.

use super::medium::Medium;
use super::slot_order::list_slot_owners;
use super::tuning::*;
use crate::wire::net_frame::{Plan, PlanRelay, Successor};

/// The unit of the times in a plan.
const UNITS_PER_S: f64 = 8.0;

pub fn round_up_to_unit(time_s: f64) -> f64 {
    (time_s * UNITS_PER_S).ceil() / UNITS_PER_S
}

#[derive(Clone, Debug, PartialEq)]
pub struct Layout {
    /// A multiple of the plan's unit.
    pub burst_s: f64,
    pub classes: Vec<u8>,
    pub order: u8,
    pub hidden_stations: u32,
    /// The bit set of the slots that start early. Stations can then collide in every cycle, so only an older coordinator sets any.
    pub overlaps: u32,
}

#[derive(Clone, Debug)]
pub struct Schedule {
    /// In net time, and a multiple of the plan's unit.
    pub start_s: f64,
    pub layout: Layout,
    pub is_repeating: bool,
    pub successor: Option<Successor>,
    pub cycle_s: f64,
    /// Each station's turn, from the start of the cycle.
    turns: Vec<Turn>,
}

impl Schedule {
    pub fn new(medium: &Medium, coordinator: usize, start_s: f64, layout: Layout, is_repeating: bool) -> Self {
        // The longer a cycle is, the more of its slots are used, and the delays of successive slots add up.
        let risk = layout.burst_s * (layout.classes.len() - 1) as f64 / OVERLAP_LIMIT_S;
        let overlap_s = OVERLAP_SHARE * medium.get_slot_s(0) * (1.0 - risk).max(0.0);
        let mut end_s = layout.burst_s;
        let mut turns =
            vec![Turn { cycle_start_s: 0.0, start_s: 0.0, end_s, exclusive_end_s: end_s }; layout.classes.len()];
        let mut previous = coordinator;
        for station in list_slot_owners(layout.classes.len(), coordinator, layout.order, layout.hidden_stations) {
            // The plan that the previous station relays has to arrive first.
            let awaits_plan = layout.hidden_stations >> station & 1 == 1 && layout.classes[station] > 0;
            let start_s = end_s + f64::from(awaits_plan) * medium.get_transit_s()
                - if layout.overlaps >> station & 1 == 1 { overlap_s } else { 0.0 };
            end_s = start_s + medium.get_slot_s(layout.classes[station]);
            turns[previous].exclusive_end_s = start_s;
            turns[station] = Turn { cycle_start_s: 0.0, start_s, end_s, exclusive_end_s: end_s };
            previous = station;
        }
        Self { start_s, layout, is_repeating, successor: None, cycle_s: round_up_to_unit(end_s), turns }
    }

    /// Reads the plan of a frame that ended at `frame_time_s`.
    pub fn from_plan(medium: &Medium, coordinator: usize, plan: &Plan, frame_time_s: f64) -> Self {
        let start_s = ((frame_time_s * UNITS_PER_S).floor() - f64::from(plan.phase)) / UNITS_PER_S;
        let burst_s = f64::from(plan.burst_length) / UNITS_PER_S;
        let layout = Layout {
            burst_s,
            classes: plan.classes.clone(),
            order: plan.order,
            hidden_stations: plan.hidden_stations,
            overlaps: plan.overlaps,
        };
        Self { successor: plan.successor, ..Self::new(medium, coordinator, start_s, layout, plan.is_repeating) }
    }

    /// Returns the plan for a frame that ends at `frame_time_s`, in the turn of the cycle that starts at `cycle_start_s`.
    pub fn build_plan(&self, cycle_start_s: f64, frame_time_s: f64, relay: Option<PlanRelay>) -> Plan {
        Plan {
            relay,
            phase: ((frame_time_s * UNITS_PER_S).floor() - cycle_start_s * UNITS_PER_S).round() as u32,
            burst_length: (self.layout.burst_s * UNITS_PER_S) as u32,
            is_repeating: self.is_repeating,
            successor: self.successor,
            classes: self.layout.classes.clone(),
            order: self.layout.order,
            hidden_stations: self.layout.hidden_stations,
            overlaps: self.layout.overlaps,
        }
    }

    /// Returns the first turn of `station` that ends after `time_s`, as if the plan repeated.
    pub fn find_turn(&self, station: usize, time_s: f64) -> Turn {
        let Turn { start_s, end_s, exclusive_end_s, .. } = self.turns[station];
        let cycle_index = (((time_s - self.start_s - end_s) / self.cycle_s).floor() + 1.0).max(0.0);
        let cycle_start_s = self.start_s + cycle_index * self.cycle_s;
        let [start_s, end_s, exclusive_end_s] = [start_s, end_s, exclusive_end_s].map(|time_s| cycle_start_s + time_s);
        Turn { cycle_start_s, start_s, end_s, exclusive_end_s }
    }
}

/// In net time.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Turn {
    pub cycle_start_s: f64,
    pub start_s: f64,
    pub end_s: f64,
    /// When the next turn starts. Only data is worth delaying that.
    pub exclusive_end_s: f64,
}
