//! Passes observations to the delay tracer and the healthy-path checker.

use std::sync::Arc;

use thicket_core::{Event, Federation, MessageId, MessageKind};

use super::delay::{ArrivalKind, DelayTracer};
use super::healthy_path::HealthyPathChecker;
use super::{LinkOffer, Observation};
use crate::history::HistoryEvent;
use crate::link_model::compute_serialization_us;
use crate::scenario::{Media, Scenario};
use crate::simulator::host::Environment;

pub struct PathObserver<'a> {
    scenario: &'a Scenario,
    media: Media,
    pub delays: DelayTracer<'a>,
    pub healthy_paths: HealthyPathChecker<'a>,
    /// Those of the last [`Observation::Reception`].
    blocked_ids: Vec<MessageId>,
    pulled_ids: Vec<MessageId>,
    second_copies: Vec<(MessageId, bool)>,
    /// An example for each breach of the healthy-path bound that the checker has yet to get.
    pub(super) violations: Vec<String>,
}

impl<'a> PathObserver<'a> {
    pub(in crate::simulator) fn new(
        environment: &Environment<'a>,
        federation: Arc<Federation>,
        redundancy: usize,
    ) -> Self {
        let scenario = environment.scenario;
        Self {
            scenario,
            media: environment.media.clone(),
            delays: DelayTracer::new(scenario),
            healthy_paths: HealthyPathChecker::new(
                scenario,
                environment.healthy_periods.clone(),
                federation,
                redundancy,
            ),
            blocked_ids: Vec::new(),
            pulled_ids: Vec::new(),
            second_copies: Vec::new(),
            violations: Vec::new(),
        }
    }

    pub(super) fn record_observation(&mut self, now_us: u64, observation: &Observation) {
        match *observation {
            Observation::Send { line, id, member_count } => {
                self.delays.record_send(id, self.scenario.workload[line].at_us, now_us, member_count)
            }
            Observation::LogUse { log, placement: Some(placement) } => {
                self.healthy_paths.trees.record_send(now_us, log, placement)
            }
            Observation::History(HistoryEvent::Fault { index, node }) => self.delays.record_fault(index, node),
            Observation::LinkOffer(ref offer) => self.record_link_offer(now_us, offer),
            Observation::NetOffer { net, ref messages, ref peer, .. } => {
                let receivers = if peer.is_some() { peer.as_slice() } else { &self.media.nets[net].stations };
                for &id in messages {
                    receivers.iter().for_each(|&to| self.delays.record_offer(now_us, id, to, None));
                }
            }
            Observation::Reception(ref reception) => {
                self.healthy_paths.record_reception(reception);
                for &record in &reception.changes {
                    self.delays.record_change_arrival(now_us, reception.arrival.to, record);
                }
                self.blocked_ids.clone_from(&reception.blocked_ids);
                self.pulled_ids.clone_from(&reception.pulled_ids);
                self.second_copies.clone_from(&reception.second_copies);
            }
            Observation::Arrival { ref arrival, ref ids, is_late: false } => {
                for &id in ids {
                    let can_show_log = self.healthy_paths.periods.contains_time(now_us)
                        && !self.healthy_paths.trees.is_stripe(id.log)
                        && !self.blocked_ids.contains(&id);
                    let kind = match self.second_copies.iter().find(|&&(copy_id, _)| copy_id == id) {
                        _ if self.pulled_ids.contains(&id) => ArrivalKind::Pull,
                        Some(&(_, has_predecessors)) if !self.healthy_paths.trees.is_tree_hop(id, arrival) => {
                            ArrivalKind::SecondCopy { has_predecessors }
                        }
                        _ => ArrivalKind::Regular,
                    };
                    self.delays.record_arrival(now_us, id, arrival, can_show_log, kind, &self.healthy_paths);
                }
            }
            Observation::Trees { node, ref sample } => {
                if let Some(start_us) = self.healthy_paths.periods.find_start_us(now_us) {
                    self.healthy_paths.trees.resume_observation(start_us, node);
                    self.healthy_paths.trees.record_node(now_us, node, sample);
                }
            }
            Observation::Event { node, event: Event::Shown(ref message, _) }
                if message.kind == MessageKind::Directory =>
            {
                self.healthy_paths.trees.record_room_change(now_us, node);
                if self.healthy_paths.periods.contains_time(now_us) {
                    self.delays.record_room_change(now_us, node, &self.healthy_paths.trees);
                }
            }
            Observation::Event { node, event: Event::Shown(ref message, _) } if message.kind == MessageKind::Text => {
                if let Some(delivery) = self.delays.record_delivery(now_us, message.id, node) {
                    self.violations.extend(self.healthy_paths.check_delivery(now_us, message.id, delivery));
                }
            }
            _ => {}
        }
    }

    fn record_link_offer(&mut self, now_us: u64, offer: &LinkOffer) {
        let LinkOffer { link, from, .. } = *offer;
        let settings = &self.scenario.links[link];
        if self.healthy_paths.periods.contains_time(now_us) {
            self.healthy_paths.record_offer(
                now_us,
                link,
                from,
                settings.get_wire_bytes(offer.bytes),
                offer.frame_interval_s,
            );
            if offer.is_failure_assumed {
                self.violations.extend(self.healthy_paths.check_assumed_failure(now_us, link, from));
            }
            self.healthy_paths.record_transmission_end(link, from, offer.transmission_end_us);
        }
        for &id in &offer.messages {
            let serialization_us = compute_serialization_us(settings.get_wire_bytes(offer.bytes), settings.bps);
            self.delays.record_offer(now_us, id, settings.get_peer(from), (!offer.is_lost).then_some(serialization_us));
        }
    }
}
