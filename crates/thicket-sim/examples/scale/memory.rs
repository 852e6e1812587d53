//! Measures the heap of each node's protocol state, which excludes its simulated disk and its configuration.

use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};
use thicket_sim::simulator::Simulator;

use crate::format_percentiles;

/// Prints the bytes that stopping each running node frees. A forked process stops them, so the simulation continues.
pub fn print_node_memory(simulator: &mut Simulator) -> anyhow::Result<()> {
    // SAFETY: the only other threads are rayon's idle workers, which hold no lock that the child takes.
    if let ForkResult::Parent { child } = unsafe { fork() }? {
        let status = waitpid(child, None)?;
        anyhow::ensure!(status == WaitStatus::Exited(child, 0), "the memory measurement ended with {status:?}");
        return Ok(());
    }
    let nodes = 0..simulator.get_scenario().nodes.len();
    let measure_node_kb = |node| {
        simulator.get_node(node)?;
        Some(allocation_counter::measure(|| simulator.stop_node(node)).bytes_current.unsigned_abs() / 1000)
    };
    println!("  memory a node, kB: {}", format_percentiles(nodes.filter_map(measure_node_kb).collect()));
    std::process::exit(0)
}
