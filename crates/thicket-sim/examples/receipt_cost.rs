//! Measures what delivery queries add to a scenario: `receipt_cost SCENARIO.json INTERVAL_S...`.
//!
//! At each interval, the origin of the latest urgent message asks which servers have it. An interval of 0 never asks.

use std::cell::Cell;
use std::error::Error;

use thicket_core::{Event, MessageId, Priority};
use thicket_sim::scenario::{MICROSECONDS_PER_SECOND, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

/// Longer than the timeout of a query.
const DRAIN_S: u64 = 400;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let scenario = Scenario::load(arguments.next().ok_or("usage: receipt_cost SCENARIO.json INTERVAL_S...")?.as_ref())?;
    arguments.try_for_each(|interval_s| measure_queries(&scenario, interval_s.parse()?))
}

fn measure_queries(scenario: &Scenario, interval_s: u64) -> Result<(), Box<dyn Error>> {
    let latest_urgent = Cell::new(None);
    let mut simulator = Simulator::new(scenario, SimulatorOptions::default())?;
    simulator.set_event_filter(|_, node, event| {
        if let Event::Shown(message, _) = &event
            && message.priority == Priority::Urgent
            && usize::from(message.id.log.origin.0) == node
        {
            latest_urgent.set(Some((message.id, message.room)));
        }
        vec![event]
    });
    let (mut pending, mut durations_s, mut asked_count, mut answer_count) = (Vec::new(), Vec::new(), 0, 0);
    let duration_s = scenario.duration_s as u64;
    for time_s in 1..duration_s + DRAIN_S {
        simulator.run_until_time(time_s * MICROSECONDS_PER_SECOND)?;
        pending.retain(|&(id, start_s): &(MessageId, u64)| {
            let receipts = simulator.get_node(id.log.origin.0.into()).and_then(|node| node.get_receipts(id));
            let Some(receipts) = receipts.filter(|receipts| receipts.is_final) else { return receipts.is_some() };
            durations_s.push(time_s - start_s);
            answer_count += receipts.stored.len() + receipts.missing.len();
            false
        });
        if time_s <= duration_s
            && time_s.is_multiple_of(interval_s)
            && let Some((id, room)) = latest_urgent.take()
            && simulator.call_node(id.log.origin.0.into(), |node, now| node.request_receipts(now, id, room))?
                == Some(true)
        {
            asked_count += room.get_configured_index().map_or(0, |index| scenario.rooms[index].nodes.len());
            pending.push((id, time_s));
        }
    }
    let wire_bytes = simulator.compute_totals().sent_bits.get_total() / 8;
    durations_s.sort_unstable();
    let (query_count, median_s) = (durations_s.len(), durations_s.get(durations_s.len() / 2).unwrap_or(&0));
    println!(
        "interval_s={interval_s} queries={query_count} wire_bytes={wire_bytes} answers={answer_count}/{asked_count} \
         median_duration_s={median_s}"
    );
    Ok(())
}
