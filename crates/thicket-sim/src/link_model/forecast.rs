//! Predicts the arrivals that later offers cannot change.

use super::{Arrival, LinkModel, compute_serialization_us};

impl LinkModel {
    /// Returns the least time from an offer on a link to its arrival, until the link's settings or faults change.
    pub(crate) fn compute_min_delay_us(&self, link_index: usize) -> u64 {
        let (link, channel) = (&self.links[link_index], &self.channels[link_index]);
        compute_serialization_us(link.get_wire_bytes(0), channel.degradation.bps.unwrap_or(link.bps))
            + channel.get_min_propagation_us(link)
    }

    /// Returns the arrivals at `node` before `horizon_us`, in order, each with its final time. No fault step and no
    /// arrival of a later offer may precede `horizon_us`. Lowers `horizon_us` to the first frame that may be duplicated.
    pub(crate) fn predict_arrivals(&self, node: usize, horizon_us: &mut u64) -> Vec<(u64, &Arrival)> {
        let mut last_handovers_us: Vec<_> = self.modems[node].iter().map(|modem| modem.last_handover_us).collect();
        let mut arrivals = Vec::new();
        for &(time_us, _, key) in &self.events_by_receiver[node] {
            if time_us >= *horizon_us {
                break;
            }
            let frame = &self.frames[key];
            let (link, mut handover_us) = (&self.links[frame.arrival.link], time_us);
            if !frame.is_received {
                if self.channels[frame.arrival.link].directions[link.get_direction(frame.arrival.from)]
                    .was_cut_since(frame.arrival.transmit_start_us)
                {
                    continue;
                }
                if link.duplicate > 0.0 {
                    *horizon_us = time_us;
                }
                if let Some(index) = self.nodes[node].find_modem(link) {
                    let (modem, last_us) = (&self.modems[node][index], &mut last_handovers_us[index]);
                    let wire_bytes = link.get_wire_bytes(frame.arrival.datagram.len());
                    let Some(time_us) = modem.find_handover_time(*last_us, time_us, wire_bytes) else { continue };
                    (*last_us, handover_us) = (Some(time_us), time_us);
                }
            }
            arrivals.push((handover_us, &frame.arrival));
        }
        arrivals.retain(|(time_us, _)| time_us < horizon_us);
        arrivals.sort_by_key(|&(time_us, arrival)| (time_us, arrival.frame_id));
        arrivals
    }
}
