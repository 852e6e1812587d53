//! Runs Thicket itself: the production core in the simulator, with hints, and with every promise checked.

use anyhow::{Result, bail};
use thicket_sim::checker::ViolationKind;
use thicket_sim::scenario::Scenario;
use thicket_sim::simulator::{Simulator, SimulatorOptions};

use thicket_sim::baseline::Measurement;

pub fn measure_thicket(scenario: &Scenario, options: SimulatorOptions) -> Result<Measurement> {
    let mut simulator = Simulator::new(scenario, options)?;
    simulator.run_to_end(|_| {})?;
    let result = simulator.finish()?;
    // The drain is too short for an overloaded run. As for the alternatives, undelivered pairs count as infinite.
    if let Some(violation) = result.violations.iter().find(|violation| violation.kind != ViolationKind::Undelivered) {
        bail!("the run violates a promise: {violation}");
    }
    Ok(Measurement::from_check(&result))
}
