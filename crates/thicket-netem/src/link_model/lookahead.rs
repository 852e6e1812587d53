//! Lets a driver learn of arrivals in advance, so that it can run their receivers in parallel.

use super::{Arrival, LinkModel, compute_serialization_us};

impl LinkModel {
    /// Returns, by node, the least time from an offer or an event of a net to an arrival that it causes at that node.
    /// The values hold until the next fault or [`Self::set_link`].
    pub fn list_lookaheads_us(&self) -> Vec<u64> {
        let mut lookaheads_us = vec![u64::MAX; self.nodes.len()];
        for (link, channel) in self.links.iter().zip(&self.channels) {
            // A collision on a net is decided only at the end of the frame.
            let wire_bytes = if link.net.is_some() { 0 } else { link.get_wire_bytes(0) };
            let airtime_us = compute_serialization_us(wire_bytes, channel.degradation.bps.unwrap_or(link.bps));
            // A connected modem answers its program at once.
            let delay_us = if link.dial.is_some() { 0 } else { airtime_us + channel.get_min_delay_us(link) };
            for node in link.get_ends() {
                lookaheads_us[node] = lookaheads_us[node].min(delay_us);
            }
        }
        lookaheads_us
    }

    /// Removes the arrivals before `end_us` at the nodes that satisfy `is_selected`, and passes them to `handle_arrival`
    /// in order. They equal those of [`Self::poll_output`] if `end_us` is within the lookahead of each such node, and
    /// no fault starts or ends before it.
    pub fn take_arrivals(
        &mut self,
        end_us: u64,
        is_selected: impl Fn(usize) -> bool,
        mut handle_arrival: impl FnMut(Arrival),
    ) {
        let mut other_keys = Vec::new();
        while let Some((time_us, key)) = self.arrivals.peek().filter(|&(time_us, _)| time_us < end_us) {
            self.arrivals.pop();
            if !is_selected(self.frames[key].arrival.to) {
                other_keys.push(key);
            } else if let Some(arrival) = self.complete_arrival(time_us, key) {
                handle_arrival(arrival);
            }
        }
        for key in other_keys {
            self.arrivals.push(self.frames[key].arrival.time_us, self.frames[key].arrival.get_rank(), key);
        }
    }
}
