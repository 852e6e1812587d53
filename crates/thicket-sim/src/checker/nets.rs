//! Checks the crossing promise on nets, where stations overhear each other and only transmissions can be counted.

use fixedbitset::FixedBitSet;
use rustc_hash::FxHashMap;

use super::{Context, ViolationKind};
use crate::scenario::{Scenario, convert_us_to_seconds};

pub(super) struct NetChecker {
    redundancy: usize,
    /// By net, station and message: the index of the station's start, and its unasked transmissions in that start.
    unasked_counts: FxHashMap<(u32, u32, u32), (u32, u32)>,
    /// By net, the messages that have arrived at any station.
    arrived_messages: Vec<FixedBitSet>,
    pub(super) wire_bytes: u64,
}

impl NetChecker {
    pub(super) fn new(scenario: &Scenario, redundancy: usize) -> Self {
        let arrived_messages = vec![FixedBitSet::new(); scenario.nets.len()];
        Self { redundancy, unasked_counts: FxHashMap::default(), arrived_messages, wire_bytes: 0 }
    }

    pub(super) fn record_unasked(&mut self, context: &mut Context, time_us: u64, net: usize, from: usize, id: &str) {
        let message = context.messages.intern_id(id);
        let start_index = context.faults.count_restarts(from, convert_us_to_seconds(time_us)) as u32;
        let entry = self.unasked_counts.entry((net as u32, from as u32, message as u32)).or_default();
        *entry = (start_index, if entry.0 == start_index { entry.1 + 1 } else { 1 });
        if entry.1 as usize > self.redundancy {
            let (net, from) = (&context.scenario.nets[net].name, &context.scenario.nodes[from].name);
            let describe_example = || format!("message_id={id} net={net} from={from} t_ms={}", time_us / 1000);
            context.violations.add_violation(ViolationKind::RedundancyExceeded, describe_example);
        }
    }

    pub(super) fn record_arrival(&mut self, net: usize, message: usize) {
        self.arrived_messages[net].grow_and_insert(message);
    }

    /// Returns the bits offered to nets for each (net, message) pair that arrived, or `None` if none did.
    pub(super) fn compute_bits_per_message(&self) -> Option<u64> {
        let pair_count: usize = self.arrived_messages.iter().map(|messages| messages.count_ones(..)).sum();
        (8 * self.wire_bytes).checked_div(pair_count as u64)
    }
}
