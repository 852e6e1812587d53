//! The coordinator's choice of the length of each turn.

use super::list_stations;
use super::medium::Medium;
use super::modes::ModeChooser;
use super::neighbors::Neighbors;
use super::schedule::{Layout, Schedule, round_up_to_unit};
use super::slot_order::{choose_order, choose_relayed_order};
use super::tuning::*;
use crate::time::Instant;
use crate::wire::net_frame::MAX_EXTRA_BURSTS;

/// What the coordinator has to send in its next burst.
#[derive(Clone, Copy, Debug, Default)]
pub struct BurstDemand {
    /// The time for grants and pauses, which precede the data.
    pub delay_s: f64,
    /// The time from the first plan to the start of the cycle.
    pub lead_s: f64,
    /// The bit set of the stations that only listen to the burst.
    pub standby_stations: u32,
    /// The bit set of the children that are about to request what they have missed.
    pub resuming_stations: u32,
    /// Including the repair symbols that protect them.
    pub live_symbols: usize,
    pub catch_up_symbols: usize,
    /// The share of the children whose live messages wait for that catch-up anyway.
    pub lagging_share: f64,
    /// The live symbols that arrive in a second.
    pub rate: f64,
}

#[derive(Default)]
pub struct Planner {
    /// The number of cycles of this term that have started.
    pub cycle_count: u32,
    /// Set once messages arrive more often than beacons are sent, and cleared when the net becomes idle.
    pub has_traffic: bool,
    pub modes: ModeChooser,
    /// The seed of the order of the slots, and the bit sets of heard stations for which it was chosen.
    order: u8,
    heard_stations: Vec<u32>,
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
        let hidden_stations = neighbors.get_hidden_stations(now, medium);
        let mut classes = neighbors.list_demand_classes(now, cycle_s);
        if self.cycle_count < STARTUP_CYCLES {
            // A station that grants the key to a hidden one would have no time left to join.
            for (class, heard_stations) in classes.iter_mut().zip(neighbors.list_reported_stations()) {
                *class = u8::from(heard_stations & hidden_stations != 0).max(*class);
            }
        }
        // Their requests would otherwise wait a cycle for a slot that holds them. An idle net has short cycles, and stays idle.
        if demand.live_symbols + demand.catch_up_symbols > 0 && medium.config.budget.is_none() {
            for station in list_stations(demand.resuming_stations & neighbors.get_other_stations()) {
                classes[station] = classes[station].max(RESUMING_DEMAND_CLASS);
            }
        }
        let burst_s = divide_cycle(medium, &mut classes, demand, neighbors.get_feeding_stations(now, medium));
        // An orphan's old slot could destroy the only frame of a short burst, if the length of the cycles varied.
        let is_skipping = demand.rate * cycle_s >= medium.count_frame_symbols() as f64 / 2.0
            && !neighbors.list_present(now, medium).any(|(_, neighbor)| neighbor.is_orphan())
            && self.is_settled(now, medium, neighbors)
            && !self.cycle_count.is_multiple_of(STANDBY_INTERVAL_CYCLES);
        let skipped_stations = if is_skipping { demand.standby_stations } else { 0 };
        let slot_owners = list_stations(neighbors.get_other_stations() & !skipped_stations);
        let slots_s = Vec::from_iter(slot_owners.map(|station| medium.get_slot_s(classes[station])));
        let (burst_s, extra_burst_count, extra_burst_s) = add_bursts(medium, &slots_s, demand, burst_s);
        let is_idle = demand.live_symbols + demand.catch_up_symbols == 0
            && extra_burst_count == 0
            && self.cycle_count > STARTUP_CYCLES
            && classes.iter().all(|&class| class == 0);
        // Only a slot with a demand waits for a relayed plan, which would otherwise arrive after much of the slot.
        if !is_idle && medium.get_transit_s() > medium.get_slot_s(0) / 2.0 {
            neighbors.list_relayed_stations(now, medium).for_each(|station| classes[station] = classes[station].max(1));
        }
        // All but the first of a chain of hidden stations get the plan in time only in some orders.
        if !is_idle && neighbors.has_relayed_stations(now, medium) && hidden_stations.count_ones() > 1 {
            let heard_stations = neighbors.list_reported_stations();
            self.order = choose_relayed_order(&heard_stations, neighbors.own, self.cycle_count, hidden_stations);
            self.heard_stations.clear();
        } else if !is_idle {
            self.update_order(neighbors, hidden_stations);
        }
        // Two coordinators that are hidden from each other must not collide in every cycle.
        let burst_s = burst_s + round_up_to_unit(if is_idle { (neighbors.own % 8) as f64 / 8.0 } else { 0.0 });
        let skipped_stations = if is_idle { 0 } else { skipped_stations };
        let layout = Layout {
            burst_s,
            classes,
            order: self.order,
            hidden_stations,
            skipped_stations,
            extra_burst_count,
            extra_burst_s,
            modes: Default::default(),
        };
        self.has_traffic =
            !is_idle && (self.has_traffic || demand.rate * medium.get_beacon_interval_s() >= MIN_BURST_SYMBOLS);
        Schedule::new(medium, neighbors.own, start_s, layout, is_idle)
    }

    /// Returns whether the term is past its start, and all stations take their plans from the coordinator.
    pub fn is_settled(&self, now: Instant, medium: &Medium, neighbors: &Neighbors) -> bool {
        self.cycle_count > STARTUP_CYCLES
            && medium.config.has_carrier_sense
            && medium.config.budget.is_none()
            && !neighbors.has_relayed_stations(now, medium)
    }

    fn update_order(&mut self, neighbors: &Neighbors, hidden_stations: u32) {
        let heard_stations = neighbors.list_reported_stations();
        if heard_stations != self.heard_stations {
            self.order = choose_order(&heard_stations, neighbors.own, self.order, hidden_stations);
            self.heard_stations = heard_stations;
        }
    }
}

/// Returns the length of the first burst, which would be `burst_s` alone, and the number and the length of further ones. A message
/// then waits only for a part of the slots. Each burst costs a preamble and parity, so it has to be worth a few messages.
fn add_bursts(medium: &Medium, slots_s: &[f64], demand: BurstDemand, burst_s: f64) -> (f64, u8, f64) {
    let (slot_count, slots_s) = (slots_s.len(), slots_s.iter().sum::<f64>());
    let symbol_count = demand.rate * (slots_s + burst_s);
    let group_count = (slots_s / MIN_GROUP_S)
        .min(slot_count as f64 / MIN_GROUP_SLOTS)
        .clamp(1.0, f64::from(MAX_EXTRA_BURSTS + 1))
        .min(symbol_count / MIN_BURST_SYMBOLS)
        .floor();
    let first_s = choose_burst_s(medium, BurstDemand { catch_up_symbols: 0, ..demand });
    // The burst has yielded to a relay, or live data alone fills the longest one.
    let is_limited = burst_s < choose_burst_s(medium, demand) || first_s >= get_max_burst_s(medium);
    if group_count < 1.0 || is_limited || medium.config.budget.is_some() {
        return (burst_s, 0, 0.0);
    }
    // The traffic that arrives during a group of slots and during the burst itself.
    let load = (EXTRA_BURST_FACTOR * demand.rate * medium.get_symbol_s()).min(MAX_BURST_LOAD);
    let fixed_s = medium.estimate_transmission_s((EXTRA_BURST_FRAMES * medium.count_frame_symbols() as f64) as usize);
    let live_s = (fixed_s + load * slots_s / group_count) / (1.0 - load);
    // The bursts share the catch-up.
    let catch_up_s = (demand.catch_up_symbols as f64 * medium.get_symbol_s()).min(get_max_catch_up_s(medium, demand));
    let [first_s, extra_s] =
        [first_s.max(live_s), live_s].map(|live_s| round_up_to_unit(live_s + catch_up_s / group_count));
    (first_s, group_count as u8 - 1, if group_count > 1.0 { extra_s } else { 0.0 })
}

/// A longer cycle spends less on slots, and delays the stations that are not catching up.
fn get_max_catch_up_s(medium: &Medium, demand: BurstDemand) -> f64 {
    (MAX_CATCH_UP_S + LAGGING_CATCH_UP_S * demand.lagging_share).max(medium.get_airtime_s(medium.max_datagram_bytes))
}

/// The first slot starts only when its station can have received the plan. A burst without data is as long as a slot, since the
/// plan and a reply would otherwise overrun it.
fn choose_burst_s(medium: &Medium, demand: BurstDemand) -> f64 {
    let frame_s = medium.get_airtime_s(medium.max_datagram_bytes);
    let live_s = medium.estimate_transmission_s(demand.live_symbols);
    let all_s = medium.estimate_transmission_s(demand.live_symbols + demand.catch_up_symbols);
    let max_burst_s = get_max_burst_s(medium);
    let lagging_s = (all_s - live_s).min(LAGGING_CATCH_UP_S * demand.lagging_share);
    let data_s = all_s.min(live_s + get_max_catch_up_s(medium, demand)).min(max_burst_s + lagging_s);
    let plan_s = data_s
        .max(medium.estimate_transmission_s(medium.count_slot_symbols(0)))
        .min(medium.preamble_s + PLAN_FRAMES * frame_s);
    round_up_to_unit(
        demand.delay_s + data_s.max(plan_s + medium.get_transit_s() + PLAN_MARGIN_S - demand.lead_s) + MIN_GUARD_S,
    )
}

fn get_max_burst_s(medium: &Medium) -> f64 {
    MAX_BURST_S.max(MAX_BURST_FRAMES * medium.get_airtime_s(medium.max_datagram_bytes))
}

/// Lowers the highest of `classes` until all extensions together fit in the limit, and returns the length of the burst. They may
/// also have the time that the burst leaves unused, since a station other than the coordinator may be the parent.
///
/// A relay in the bit set `feeding_stations` repeats the burst, and passes its children's messages on too. If it lacks time, the
/// burst therefore yields. Only the relay's queue would grow otherwise, and too few servers would be delayed to set a price.
fn divide_cycle(medium: &Medium, classes: &mut [u8], demand: BurstDemand, feeding_stations: u32) -> f64 {
    let (mut burst_s, frame_s) = (choose_burst_s(medium, demand), medium.get_airtime_s(medium.max_datagram_bytes));
    let live_symbols = demand.live_symbols.min(MIN_BURST_FRAMES * medium.count_frame_symbols());
    let min_burst_s = choose_burst_s(medium, BurstDemand { live_symbols, catch_up_symbols: 0, ..demand });
    let limit_s = burst_s + MAX_BURST_S.max(3.0 * frame_s + (get_max_burst_s(medium) - burst_s).max(0.0));
    let get_extension_s = |&class: &u8| medium.get_slot_s(class) - medium.get_slot_s(0);
    while burst_s + classes.iter().map(get_extension_s).sum::<f64>() > limit_s {
        let Some(station) = (0..classes.len()).max_by_key(|&station| classes[station]) else { break };
        let shorter_s = round_up_to_unit(burst_s - frame_s.max(1.0));
        let relay_s = medium.get_slot_s(classes[station].saturating_sub(1));
        if feeding_stations >> station & 1 == 1
            && shorter_s >= min_burst_s.max(demand.delay_s + RELAYED_SLOT_SHARE * relay_s)
        {
            burst_s = shorter_s;
        } else {
            classes[station] -= 1;
        }
    }
    burst_s
}
