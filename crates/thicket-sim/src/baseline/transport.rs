//! An ideal reliable transport on the link model, better than any real one.
//!
//! It has no frame header, handshake or acknowledgements, and its queues are unbounded. It fills frames to the MTU,
//! learns of a lost frame at once and resends it next, and never overruns a budget or a receiver's shared modem.
//! The links of a net take turns without gaps or collisions, but each frame serves one receiver.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use crate::link_model::{Arrival, LinkModel, compute_serialization_us};
use crate::scenario::{Budget, Link, Medium, Scenario, convert_seconds_to_us};
use rustc_hash::FxHashMap;

use super::stream::Stream;

/// The link model drops a frame that would wait longer than this for the receiver's modem.
const RECEIVE_WINDOW_US: u64 = 60_000_000;

/// A direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hop {
    pub link: usize,
    pub from: usize,
}

/// What several links share.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum ModemId {
    /// `index` is in the modems of `node`.
    Modem {
        node: usize,
        index: usize,
    },
    Net(usize),
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Wakeup {
    Link(Hop),
    Modem(ModemId),
}

struct Sender<Packet> {
    stream: Stream<Packet>,
    /// The sender has a wakeup, or is in a queue of a modem.
    is_scheduled: bool,
    budget_pacer: BudgetPacer,
}

#[derive(Default)]
struct ModemState {
    is_transmitting: bool,
    /// Served round-robin.
    waiting_senders: VecDeque<Hop>,
    budget_pacer: BudgetPacer,
    /// The modem's time for the frames that are in flight toward it.
    inbound_us: u64,
    /// Remote senders that wait for `inbound_us` to fall.
    blocked_senders: Vec<Hop>,
}

/// Paces at a budget's mean rate, with the whole budget as the burst. That admits more than a sliding window does.
#[derive(Default)]
struct BudgetPacer {
    refilled_us: u64,
}

impl BudgetPacer {
    /// Returns the earliest time of the next frame.
    fn spend_bytes(&mut self, now_us: u64, wire_bytes: u64, budget: Option<Budget>) -> u64 {
        let Some(budget) = budget else { return now_us };
        let refill_us = convert_seconds_to_us(budget.window_s * wire_bytes as f64 / budget.bytes as f64);
        self.refilled_us = self.refilled_us.max(now_us).saturating_add(refill_us);
        self.refilled_us.saturating_sub(convert_seconds_to_us(budget.window_s)).max(now_us)
    }
}

pub struct Transport<'a, Packet> {
    scenario: &'a Scenario,
    model: LinkModel,
    /// Indexed by link and direction.
    senders: Vec<[Sender<Packet>; 2]>,
    modems: FxHashMap<ModemId, ModemState>,
    wakeups: BinaryHeap<Reverse<(u64, Wakeup)>>,
    segments_by_frame: FxHashMap<u64, Range<u64>>,
    received_packets: VecDeque<(Hop, Packet)>,
}

impl<'a, Packet> Transport<'a, Packet> {
    pub fn new(scenario: &'a Scenario, seed: u64) -> Self {
        let create_sender =
            || Sender { stream: Stream::new(), is_scheduled: false, budget_pacer: BudgetPacer::default() };
        let links = scenario.links.iter().map(|link| Link { net: None, dial: None, ..link.clone() }).collect();
        Self {
            scenario,
            model: LinkModel::new(&Scenario { nodes: scenario.nodes.clone(), links, ..Scenario::default() }, seed),
            senders: scenario.links.iter().map(|_| [create_sender(), create_sender()]).collect(),
            modems: FxHashMap::default(),
            wakeups: BinaryHeap::new(),
            segments_by_frame: FxHashMap::default(),
            received_packets: VecDeque::new(),
        }
    }

    pub fn send_packet(&mut self, now_us: u64, hop: Hop, packet: Packet, packet_bytes: usize) {
        self.get_sender(hop).stream.write_packet(packet, packet_bytes);
        self.schedule_sender(now_us, hop);
    }

    pub fn poll_timeout(&self) -> Option<u64> {
        self.wakeups.peek().map(|Reverse((time_us, _))| *time_us).into_iter().chain(self.model.poll_timeout()).min()
    }

    pub fn handle_timeout(&mut self, now_us: u64) {
        while let Some(arrival) = self.model.poll_arrival(now_us) {
            self.handle_arrival(&arrival);
        }
        while let Some(&Reverse((time_us, wakeup))) = self.wakeups.peek()
            && time_us <= now_us
        {
            self.wakeups.pop();
            match wakeup {
                Wakeup::Link(hop) => self.transmit_or_wait(now_us, hop),
                Wakeup::Modem(modem_id) => self.release_modem(now_us, modem_id),
            }
        }
    }

    pub fn poll_packet(&mut self) -> Option<(Hop, Packet)> {
        self.received_packets.pop_front()
    }

    pub fn count_wire_bytes(&self) -> u64 {
        (0..self.scenario.nodes.len()).map(|node| self.model.get_offered_wire_bytes(node)).sum()
    }

    fn schedule_sender(&mut self, now_us: u64, hop: Hop) {
        if !std::mem::replace(&mut self.get_sender(hop).is_scheduled, true) {
            self.wakeups.push(Reverse((now_us, Wakeup::Link(hop))));
        }
    }

    fn release_modem(&mut self, now_us: u64, modem_id: ModemId) {
        self.get_modem(modem_id).is_transmitting = false;
        while !self.get_modem(modem_id).is_transmitting
            && let Some(hop) = self.get_modem(modem_id).waiting_senders.pop_front()
        {
            self.transmit_or_wait(now_us, hop);
        }
    }

    fn transmit_or_wait(&mut self, now_us: u64, hop: Hop) {
        let link = &self.scenario.links[hop.link];
        let Some(segment) = self.get_sender(hop).stream.peek_segment(link.mtu_bytes) else {
            self.get_sender(hop).is_scheduled = false;
            return;
        };
        let wire_bytes = link.get_wire_bytes((segment.end - segment.start) as usize);
        let net =
            self.scenario.find_net(link).map(|net| (ModemId::Net(net), compute_serialization_us(wire_bytes, link.bps)));
        let transmitter = net.or(self.find_modem(hop.link, hop.from, wire_bytes));
        if let Some((modem_id, _)) = transmitter
            && self.get_modem(modem_id).is_transmitting
        {
            return self.get_modem(modem_id).waiting_senders.push_back(hop);
        }
        if let Some((modem_id, frame_us)) = self.find_modem(hop.link, link.get_peer(hop.from), wire_bytes) {
            let receiver = self.get_modem(modem_id);
            if receiver.inbound_us > 0 && receiver.inbound_us + frame_us > RECEIVE_WINDOW_US {
                return receiver.blocked_senders.push(hop);
            }
        }
        if let Some((modem_id, frame_us)) = transmitter {
            let follows_previous_frame = self.model.get_busy_until_us(hop.link, hop.from) == now_us;
            let preamble_us = if follows_previous_frame { 0 } else { u64::from(link.preamble_ms) * 1000 };
            let budget = match modem_id {
                ModemId::Modem { node, index } => self.scenario.nodes[node].modems[index].budget,
                ModemId::Net(_) => None,
            };
            let modem = self.get_modem(modem_id);
            modem.is_transmitting = true;
            let ready_us =
                modem.budget_pacer.spend_bytes(now_us, wire_bytes, budget).max(now_us + preamble_us + frame_us);
            self.wakeups.push(Reverse((ready_us, Wakeup::Modem(modem_id))));
        }
        self.transmit_segment(now_us, hop, segment);
    }

    fn transmit_segment(&mut self, now_us: u64, hop: Hop, segment: Range<u64>) {
        let link = &self.scenario.links[hop.link];
        let datagram_bytes = (segment.end - segment.start) as usize;
        let wire_bytes = link.get_wire_bytes(datagram_bytes);
        let outcome = self.model.offer_frame(now_us, Medium::Link(hop.link), hop.from, vec![0; datagram_bytes]);
        // The lower limit makes time advance even if the transmit buffer refused the frame.
        let idle_us = self.model.get_busy_until_us(hop.link, hop.from).max(now_us + 1000);
        let sender = self.get_sender(hop);
        let ready_us = sender.budget_pacer.spend_bytes(now_us, wire_bytes, link.budget);
        sender.stream.mark_sent(&segment);
        if outcome.drop_reason.is_some() {
            sender.stream.mark_lost(segment);
        } else {
            self.segments_by_frame.insert(outcome.frame_id, segment);
            if let Some((modem_id, frame_us)) = self.find_modem(hop.link, link.get_peer(hop.from), wire_bytes) {
                self.get_modem(modem_id).inbound_us += frame_us;
            }
        }
        self.wakeups.push(Reverse((ready_us.max(idle_us), Wakeup::Link(hop))));
    }

    fn handle_arrival(&mut self, arrival: &Arrival) {
        // A duplicate finds no segment.
        let Some(segment) = self.segments_by_frame.remove(&arrival.frame_id) else { return };
        let wire_bytes = self.scenario.links[arrival.link].get_wire_bytes(arrival.datagram.len());
        if let Some((modem_id, frame_us)) = self.find_modem(arrival.link, arrival.to, wire_bytes) {
            let receiver = self.modems.entry(modem_id).or_default();
            receiver.inbound_us -= frame_us;
            self.wakeups
                .extend(receiver.blocked_senders.drain(..).map(|hop| Reverse((arrival.time_us, Wakeup::Link(hop)))));
        }
        let hop = Hop { link: arrival.link, from: arrival.from };
        if arrival.is_corrupted {
            self.get_sender(hop).stream.mark_lost(segment);
            return self.schedule_sender(arrival.time_us, hop);
        }
        self.get_sender(hop).stream.mark_received(segment);
        while let Some(packet) = self.get_sender(hop).stream.read_packet() {
            self.received_packets.push_back((hop, packet));
        }
    }

    /// Returns the modem that `link` shares at `node`, and its time for `wire_bytes`.
    fn find_modem(&self, link: usize, node: usize, wire_bytes: u64) -> Option<(ModemId, u64)> {
        let index = self.scenario.nodes[node].find_modem(&self.scenario.links[link])?;
        Some((
            ModemId::Modem { node, index },
            compute_serialization_us(wire_bytes, self.scenario.nodes[node].modems[index].bps),
        ))
    }

    fn get_modem(&mut self, modem_id: ModemId) -> &mut ModemState {
        self.modems.entry(modem_id).or_default()
    }

    fn get_sender(&mut self, hop: Hop) -> &mut Sender<Packet> {
        &mut self.senders[hop.link][self.scenario.links[hop.link].get_direction(hop.from)]
    }
}
