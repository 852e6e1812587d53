//! The coordinator's choice of the length of each turn.

use super::medium::Medium;
use super::neighbors::Neighbors;
use super::schedule::{Layout, Schedule, find_predecessor, round_up_to_unit};
use super::tuning::*;
use crate::time::Instant;

/// What the coordinator has to send in its next burst.
#[derive(Clone, Copy, Debug, Default)]
pub struct BurstDemand {
    /// The airtime of grants, which precede the plan.
    pub grant_s: f64,
    /// Including the repair symbols that protect them.
    pub live_symbols: usize,
    pub catch_up_symbols: usize,
}

#[derive(Default)]
pub struct Planner {
    /// The number of cycles of this term that have started.
    pub cycle_count: u32,
    /// For how many more cycles the plan has to stay as it is.
    held_cycle_count: u32,
}

impl Planner {
    /// Returns the schedule of the cycle that starts at `start_s`, after `previous`.
    pub fn plan_cycle(
        &mut self,
        now: Instant,
        medium: &Medium,
        neighbors: &Neighbors,
        start_s: f64,
        previous: Option<&Schedule>,
        demand: BurstDemand,
    ) -> Schedule {
        self.cycle_count += 1;
        let cycle_s = previous.map_or(0.0, |schedule| schedule.cycle_s);
        // A relayed plan arrives a cycle late, so its receiver can only use one that repeats.
        let is_relayed = neighbors.has_relayed_stations(now, medium);
        self.held_cycle_count = if is_relayed { self.held_cycle_count.saturating_sub(1) } else { 0 };
        if let Some(previous) = previous.filter(|_| self.held_cycle_count > 0) {
            return Schedule::new(medium, neighbors.own, start_s, previous.layout.clone(), true);
        }
        self.held_cycle_count = if is_relayed { RELAYED_PLAN_CYCLES } else { 0 };

        let classes = choose_classes(medium, neighbors.list_demand_classes(now, cycle_s));
        let overlaps = if medium.config.has_carrier_sense { choose_overlaps(neighbors, &classes) } else { 0 };
        let is_idle = demand.live_symbols + demand.catch_up_symbols == 0
            && self.cycle_count > STARTUP_CYCLES
            && classes.iter().all(|&class| class == 0);
        let layout = Layout { burst_s: choose_burst_s(medium, demand), classes, overlaps };
        Schedule::new(medium, neighbors.own, start_s, layout, is_idle || is_relayed)
    }
}

/// The first slot starts only when its station can have received the plan.
fn choose_burst_s(medium: &Medium, demand: BurstDemand) -> f64 {
    let frame_s = medium.get_airtime_s(medium.max_datagram_bytes);
    let live_s = medium.estimate_transmission_s(demand.live_symbols);
    let all_s = medium.estimate_transmission_s(demand.live_symbols + demand.catch_up_symbols);
    let data_s = all_s.min(live_s + MAX_CATCH_UP_S.max(frame_s)).min(MAX_BURST_S.max(MAX_BURST_FRAMES * frame_s));
    let plan_s = data_s.min(medium.preamble_s + PLAN_FRAMES * frame_s);
    round_up_to_unit(demand.grant_s + data_s.max(plan_s + medium.get_transit_s() + PLAN_MARGIN_S) + MIN_GUARD_S)
}

/// Lowers the highest demands until all extensions together fit in the limit.
fn choose_classes(medium: &Medium, mut classes: Vec<u8>) -> Vec<u8> {
    let limit_s = MAX_BURST_S.max(3.0 * medium.get_airtime_s(medium.max_datagram_bytes));
    let get_extension_s = |&class: &u8| medium.get_slot_s(class) - medium.get_slot_s(0);
    while classes.iter().map(get_extension_s).sum::<f64>() > limit_s {
        classes.iter_mut().max().into_iter().for_each(|class| *class -= 1);
    }
    classes
}

/// Most slots stay empty. One may start early if its station hears the previous one, since the modem then waits.
fn choose_overlaps(neighbors: &Neighbors, classes: &[u8]) -> u32 {
    let mut overlaps = 0;
    for station in (0..classes.len()).filter(|&station| station != neighbors.own) {
        let Some(predecessor) = find_predecessor(station, neighbors.own) else { continue };
        let is_chained = overlaps >> predecessor & 1 == 1;
        if neighbors.hears_predecessor(station)
            && OVERLAP_SHARE > 0.0
            && (!is_chained || OVERLAP_CHAIN > 0.0)
            && f64::from(classes[predecessor]) <= OVERLAP_CLASS
        {
            overlaps |= 1 << station;
        }
    }
    overlaps
}
