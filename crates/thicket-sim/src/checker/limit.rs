//! Measures the ideal protocol of `analysis::limit` in the same way as a run.

use super::timing::{LatencyAggregate, PairTimes, UndeliveredCause};
use super::{CheckResult, Context, LatencyFigures};
use crate::analysis::{MessageSize, SizedMessage, compute_ideal_latencies_s};
use crate::scenario::Scenario;

impl CheckResult {
    /// Returns the limit of [`Self::latency`], for the messages that the run of `scenario` has acknowledged.
    pub fn compute_limit(&self, scenario: &Scenario) -> LatencyFigures {
        let mut context = Context::new(scenario);
        for (index, target) in self.fault_targets.iter().enumerate() {
            target.iter().for_each(|&node| context.faults.resolve_target(index, node));
        }
        let mut messages = Vec::new();
        for (index, send) in self.sends.iter().enumerate() {
            let message = context.messages.intern_id(&index.to_string());
            context.messages.set_send(message, *send);
            messages.push(SizedMessage {
                sent_s: send.saved_s,
                origin: send.content.origin,
                room: send.content.room,
                priority: send.get_priority(),
                bits: MessageSize::default().compute_bits(send.body_bytes as usize),
            });
        }
        let mut aggregate = LatencyAggregate::new(&context);
        let ideal_latencies_s = compute_ideal_latencies_s(scenario, &self.fault_targets, &messages);
        for (message, latencies_s) in ideal_latencies_s.into_iter().enumerate() {
            let times_s = latencies_s.into_iter().map(|latency_s| messages[message].sent_s + f64::from(latency_s));
            let times = Vec::from_iter(times_s.map(|shown_s| PairTimes { shown_s, visible_s: shown_s }));
            aggregate.add_message(&context, message, &times, |_| UndeliveredCause::ReceiverUnreachable);
        }
        aggregate.compute_figures(&context)
    }
}
