//! Runs a node ahead of the simulation, so that its state is loaded into the CPU cache once for several events.
//!
//! A frame takes a minimum time to cross a link, so the inputs of a node are known some time in advance. The node
//! processes them at once. Its outputs wait in a queue until the simulation reaches each input, so no record changes.

use thicket_core::{Event, Instant, LinkId, MessageId, Transmit};

use super::driver::MAX_EVENTS_PER_SECOND;
use super::{Host, Simulator};
use crate::link_model::Arrival;

/// Stops a node that is in a busy loop, which is reported when its outputs are processed.
const MAX_QUEUED_OUTPUTS: usize = 1024;

/// The outputs for one input are queued in the order of the variants.
pub(super) enum Output {
    /// The result of `Node::handle_datagram`.
    Reception {
        time_us: u64,
        frame_id: u64,
        message_ids: Option<Vec<MessageId>>,
    },
    Transmit(Transmit),
    Event(Event),
    /// The result of `Node::poll_timeout`.
    Timeout(u64),
}

/// A link as its receiver sees it.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct InboundLink {
    min_delay_us: u64,
    link: usize,
    direction: usize,
    sender: usize,
}

#[derive(Default)]
pub(super) struct Lookahead {
    /// No node runs ahead to this time. It is 0 while the caller may inspect the nodes between events.
    pub(super) end_us: u64,
    /// By node, in ascending order of delay. Empty after a change to any link.
    inbound_links: Vec<Vec<InboundLink>>,
    /// By node: every offer before this time is made or queued.
    horizons_us: Vec<u64>,
    /// By link and direction: the times of the queued offers, in ascending order.
    offer_times_us: Vec<[smallvec::SmallVec<[u64; 3]>; 2]>,
}

impl Lookahead {
    pub(super) fn invalidate_delays(&mut self) {
        self.inbound_links.clear();
    }
}

impl Host {
    /// Passes a datagram to the node, and queues its outputs.
    pub(super) fn handle_arrival(&mut self, time_us: u64, arrival: &Arrival) {
        let Some(core) = &mut self.node else { return };
        let link_id = LinkId(self.link_indexes.partition_point(|&index| index < arrival.link));
        let message_ids = core.handle_datagram(Instant::from_micros(time_us), link_id, &arrival.datagram);
        self.outputs.push_back(Output::Reception { time_us, frame_id: arrival.frame_id, message_ids });
    }

    /// Commits the inputs of the node and queues its outputs. Returns its next timeout.
    pub(super) fn collect_outputs(&mut self, time_us: u64) -> u64 {
        let Some(core) = &mut self.node else { return u64::MAX };
        let now = Instant::from_micros(time_us);
        // After a failed commit the node rolls back and restarts by itself.
        let _ = core.commit(now);
        let transmits = std::iter::from_fn(|| core.poll_transmit(now)).take(MAX_EVENTS_PER_SECOND as usize + 1);
        self.outputs.extend(transmits.map(Output::Transmit));
        self.outputs.extend(std::iter::from_fn(|| core.poll_event()).map(Output::Event));
        let timeout_us = core.poll_timeout().as_micros().max(time_us);
        self.outputs.push_back(Output::Timeout(timeout_us));
        timeout_us
    }
}

impl Simulator<'_> {
    /// Passes `node` the arrivals and timeouts that are certain, unless it is ahead already.
    pub(super) fn run_node_ahead(&mut self, node: usize) {
        let host = &self.hosts[node];
        // The healthy-path checker reads the state of the nodes.
        let is_observed = self.now_us < self.healthy_paths.end_us || self.arrival_filter.is_some();
        let is_running = host.node.is_some() && !host.condition.is_paused;
        if self.now_us >= self.lookahead.end_us || !host.outputs.is_empty() || is_observed || !is_running {
            return;
        }
        let mut horizon_us = self.find_horizon(node);
        let mut arrivals = self.links.predict_arrivals(node, &mut horizon_us).into_iter().peekable();
        let (host, lookahead) = (&mut self.hosts[node], &mut self.lookahead);
        let mut timeout_us = host.timeout_us;
        lookahead.horizons_us[node] = loop {
            let arrival = arrivals.next_if(|&(time_us, _)| time_us <= timeout_us);
            let (time_us, first_output) = (arrival.map_or(timeout_us, |(time_us, _)| time_us), host.outputs.len());
            if time_us >= horizon_us || first_output >= MAX_QUEUED_OUTPUTS {
                break time_us.min(horizon_us);
            }
            if let Some((_, arrival)) = arrival {
                host.handle_arrival(time_us, arrival);
            }
            timeout_us = host.collect_outputs(time_us);
            for output in host.outputs.range(first_output..) {
                if let Output::Transmit(transmit) = output {
                    let link = host.link_indexes[transmit.link.0];
                    let times_us = &mut lookahead.offer_times_us[link][self.scenario.links[link].get_direction(node)];
                    times_us.retain(|offer_us| *offer_us >= self.now_us);
                    times_us.push(time_us);
                }
            }
        };
    }

    /// Returns the earliest time of an input to `node` other than a timeout or a frame in flight.
    fn find_horizon(&mut self, node: usize) -> u64 {
        if self.lookahead.inbound_links.is_empty() {
            self.lookahead.inbound_links = (0..self.hosts.len()).map(|node| self.list_inbound_links(node)).collect();
            self.lookahead.horizons_us = vec![0; self.hosts.len()];
            self.lookahead.offer_times_us = vec![Default::default(); self.scenario.links.len()];
        }
        let action_us = self.hosts[node].action_times_us.front().copied();
        let mut horizon_us =
            [action_us, self.faults.poll_timeout()].into_iter().flatten().fold(self.lookahead.end_us, u64::min);
        for &InboundLink { min_delay_us, link, direction, sender } in &self.lookahead.inbound_links[node] {
            if self.now_us + min_delay_us >= horizon_us {
                break;
            }
            let queued_us =
                self.lookahead.offer_times_us[link][direction].iter().find(|&&time_us| time_us >= self.now_us);
            let offer_us = queued_us.copied().unwrap_or(self.lookahead.horizons_us[sender].max(self.now_us));
            horizon_us = horizon_us.min(offer_us.saturating_add(min_delay_us));
        }
        horizon_us
    }

    fn list_inbound_links(&self, node: usize) -> Vec<InboundLink> {
        let describe_link = |&link: &usize| {
            let sender = self.scenario.links[link].get_peer(node);
            let direction = self.scenario.links[link].get_direction(sender);
            InboundLink { min_delay_us: self.links.compute_min_delay_us(link), link, direction, sender }
        };
        itertools::sorted(self.hosts[node].link_indexes.iter().map(describe_link)).collect()
    }
}
