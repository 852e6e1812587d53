//! The costs of each day of a long scenario.

use thicket_core::BitClass;
use thicket_sim::checker::CheckResult;
use thicket_sim::scenario::{MICROSECONDS_PER_SECOND, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use crate::compute_control_kb;
use crate::memory::print_node_memory;

const DAY_US: u64 = 86_400 * MICROSECONDS_PER_SECOND;

pub fn measure_days(scenario: &Scenario) -> anyhow::Result<CheckResult> {
    let mut simulator = Simulator::new(scenario, SimulatorOptions::default())?;
    for day in 1..=scenario.get_duration_us() / DAY_US {
        let (start, start_control_kb) = (simulator.compute_totals(), compute_control_kb(&simulator));
        simulator.run_until_time(day * DAY_US)?;
        let end = simulator.compute_totals();
        let crossing_count = end.sent_messages - start.sent_messages;
        let header_bits = end.sent_bits.get(BitClass::MessageHeader) - start.sent_bits.get(BitClass::MessageHeader);
        println!(
            "day {day}: {:.1} kB of control a link, {:.1} header bits a crossing, {crossing_count} crossings, \
             {} frames, {} malformed, {} sessions, {} repairs, {} moves",
            compute_control_kb(&simulator) - start_control_kb,
            header_bits as f64 / crossing_count.max(1) as f64,
            end.sent_frames - start.sent_frames,
            end.malformed_frames - start.malformed_frames,
            end.established_sessions - start.established_sessions,
            end.repairs - start.repairs,
            end.moves - start.moves,
        );
        print_node_memory(&mut simulator)?;
    }
    simulator.run_to_end(|_| {})?;
    Ok(simulator.finish()?)
}
