//! Measures what a view of all camps that stays open adds to a scenario: `survey_cost SCENARIO.json OBSERVER_COUNT...`.
//!
//! The observers are spread over the servers, starting with the first, and begin at different times. A count of 0 is the baseline.

use std::error::Error;

use thicket_sim::scenario::{MICROSECONDS_PER_SECOND, Scenario};
use thicket_sim::simulator::{Simulator, SimulatorOptions};

const POLL_INTERVAL_S: u64 = 10;

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args().skip(1);
    let path = arguments.next().ok_or("usage: survey_cost SCENARIO.json OBSERVER_COUNT...")?;
    let scenario = Scenario::load(path.as_ref())?;
    arguments.try_for_each(|observer_count| measure_surveys(&scenario, observer_count.parse()?))
}

fn measure_surveys(scenario: &Scenario, observer_count: usize) -> Result<(), Box<dyn Error>> {
    let mut simulator = Simulator::new(scenario, SimulatorOptions::default())?;
    let (node_count, period_us) = (scenario.nodes.len(), scenario.get_traffic_period_us());
    let count_bytes = |simulator: &Simulator| {
        let statuses = (0..node_count).filter_map(|node| simulator.get_status(node));
        let net_bytes: u64 = statuses.flat_map(|status| status.nets).map(|net| net.counters.sent_bytes).sum();
        simulator.compute_totals().sent_bits.get_total() / 8 + net_bytes
    };
    simulator.run_until_time(period_us.start)?;
    let (initial_bytes, mut started_s, mut rounds) = (count_bytes(&simulator), None, Vec::new());
    for elapsed_s in (0..(period_us.end - period_us.start) / MICROSECONDS_PER_SECOND).step_by(POLL_INTERVAL_S as usize)
    {
        simulator.run_until_time(period_us.start + elapsed_s * MICROSECONDS_PER_SECOND)?;
        for index in (0..observer_count).filter(|&index| (index * 600 / observer_count) as u64 <= elapsed_s) {
            simulator.call_node(index * node_count / observer_count, |node, now| node.start_survey(now))?;
        }
        let Some(survey) = simulator.get_node(0).map(|node| node.get_survey(simulator.get_instant(0))) else {
            continue;
        };
        if survey.is_in_progress {
            started_s.get_or_insert(elapsed_s);
        } else if let Some(duration_s) = started_s.take().map(|started_s| elapsed_s - started_s) {
            let answers = Vec::from_iter(survey.servers.iter().filter_map(|server| server.answer));
            let new_count = answers.iter().filter(|answer| answer.age_s < (duration_s + 300) as f64).count();
            let late_count = answers.iter().filter(|answer| answer.delay_s > 0 || answer.is_catching_up).count();
            rounds.push(format!("{duration_s}s:{new_count}/{}/{late_count}", answers.len()));
        }
    }
    let wire_bytes = count_bytes(&simulator) - initial_bytes;
    simulator.run_to_end(|_| {})?;
    let p99_s = simulator.finish()?.latency.all.p99.unwrap_or(0.0);
    println!(
        "observers={observer_count} wire_bytes={wire_bytes} p99_s={p99_s:.1} rounds (duration:new/listed/behind)={rounds:?}"
    );
    Ok(())
}
