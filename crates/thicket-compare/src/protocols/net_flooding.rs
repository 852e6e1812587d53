//! Broadcast flooding with duplicate suppression, on nets with their real carrier sense and collisions.
//!
//! A message follows its room's overlay, and enters only the nets that the overlay uses. A station that receives it on a
//! net repeats it after a random delay, unless it has heard or sent `copy_limit` copies by then. So does the station that
//! sent it, which repairs a frame that nobody received. Nothing is acknowledged.

use std::collections::VecDeque;

use fixedbitset::FixedBitSet;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rustc_hash::FxHashMap;
use thicket_sim::baseline::{Hop, Network, Overlays, Protocol};
use thicket_sim::link_model::{LinkModel, Output};
use thicket_sim::scenario::{Medium, Scenario};

/// The longest delay of a repeat. A long one lets the station hear the repeats of others first; see
/// `journal/net-baselines.md`.
const MAX_REPEAT_DELAY_US: u64 = 100_000_000;
/// The longest delay of a message that the station is the first to put on the net, which batches it with others.
const MAX_ENTRY_DELAY_US: u64 = 10_000_000;

/// (net, node).
type StationId = (usize, usize);

#[derive(Default)]
struct Station {
    queue: VecDeque<usize>,
    /// They return to `queue` at the next wakeup.
    sent_messages: Vec<usize>,
    /// When the station next offers its queue to the modem.
    wakeup_us: Option<u64>,
    /// The frames in the modem's buffer. The station learns at no cost when they have left.
    buffered_frame_count: usize,
}

/// The messages of one frame, or one message that needs several frames.
struct Batch {
    messages: Vec<usize>,
    frame_count: usize,
    received_counts: FxHashMap<usize, usize>,
}

pub enum Timer {
    Model,
    Wakeup(StationId),
}

pub struct NetFlooding {
    overlays: Overlays,
    copy_limit: u8,
    /// The nodes that have each message.
    holders: Vec<FixedBitSet>,
    /// Carries only the frames of the nets.
    model: LinkModel,
    model_timer_us: u64,
    stations: FxHashMap<StationId, Station>,
    /// By net, node and message.
    copy_counts: FxHashMap<(usize, usize, usize), u8>,
    batches: Vec<Batch>,
    /// The index in `batches` of each frame, by frame ID.
    frame_batches: Vec<usize>,
    rng: Xoshiro256PlusPlus,
}

impl NetFlooding {
    pub fn new(scenario: &Scenario, overlays: Overlays, copy_limit: u8, seed: u64) -> Self {
        Self {
            overlays,
            copy_limit,
            holders: Vec::new(),
            model: LinkModel::new(scenario, seed),
            model_timer_us: u64::MAX,
            stations: FxHashMap::default(),
            copy_counts: FxHashMap::default(),
            batches: Vec::new(),
            frame_batches: Vec::new(),
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
        }
    }

    fn forward_message(&mut self, network: &mut Network<Self>, node: usize, message: usize, inbound: Option<Medium>) {
        if self.holders[message].put(node) {
            return;
        }
        network.deliver_message(node, message);
        let overlay = &self.overlays.list[self.overlays.get_index(network.messages[message].room)];
        let links = overlay.neighbors.get(&node).into_iter().flat_map(|peers| peers.values());
        let mut media: Vec<_> = links.map(|&link| self.model.get_media().get_medium(link)).chain(inbound).collect();
        media.sort_unstable();
        media.dedup();
        for medium in media {
            match medium {
                Medium::Link(_) if Some(medium) == inbound => {}
                Medium::Link(link) => {
                    network.send_packet(Hop { link, from: node }, message, network.messages[message].payload_bytes)
                }
                Medium::Net(net) => {
                    self.stations.entry((net, node)).or_default().queue.push_back(message);
                    let max_delay_us = if Some(medium) == inbound { MAX_REPEAT_DELAY_US } else { MAX_ENTRY_DELAY_US };
                    self.schedule_wakeup(network, (net, node), max_delay_us);
                }
            }
        }
    }

    /// Keeps a wakeup that is due within `max_delay_us`.
    fn schedule_wakeup(&mut self, network: &mut Network<Self>, id: StationId, max_delay_us: u64) {
        let station = self.stations.entry(id).or_default();
        if station.wakeup_us.is_none_or(|wakeup_us| wakeup_us > network.now_us + max_delay_us) {
            let delay_us = self.rng.random_range(0..=max_delay_us);
            station.wakeup_us = Some(network.now_us + delay_us);
            network.set_timer(delay_us, Timer::Wakeup(id));
        }
    }

    /// Offers one batch of the queued messages that are not suppressed.
    fn offer_batch(&mut self, network: &mut Network<Self>, id @ (net, node): StationId) {
        let station = self.stations.entry(id).or_default();
        let is_suppressed = |&message: &usize| self.copy_counts.get(&(net, node, message)) >= Some(&self.copy_limit);
        station.queue.retain(|message| !is_suppressed(message));
        if station.buffered_frame_count > 0 || station.queue.is_empty() {
            return;
        }
        let mtu_bytes = self.model.get_settings(Medium::Net(net)).mtu_bytes as usize;
        let (mut messages, mut batch_bytes) = (Vec::new(), 0);
        while let Some(message) = station.queue.pop_front_if(|&mut message| {
            batch_bytes == 0 || batch_bytes + network.messages[message].payload_bytes <= mtu_bytes
        }) {
            batch_bytes += network.messages[message].payload_bytes;
            messages.push(message);
        }
        for start in (0..batch_bytes).step_by(mtu_bytes) {
            let datagram = vec![0; mtu_bytes.min(batch_bytes - start)];
            let outcome = self.model.offer_frame(network.now_us, Medium::Net(net), node, datagram);
            station.buffered_frame_count += usize::from(outcome.drop_reason.is_none());
            self.frame_batches.push(self.batches.len());
        }
        for &message in &messages {
            *self.copy_counts.entry((net, node, message)).or_default() += 1;
        }
        self.stations.entry(id).or_default().sent_messages.extend(&messages);
        self.schedule_wakeup(network, id, MAX_REPEAT_DELAY_US);
        let frame_count = batch_bytes.div_ceil(mtu_bytes);
        self.batches.push(Batch { messages, frame_count, received_counts: FxHashMap::default() });
    }

    fn advance_model(&mut self, network: &mut Network<Self>) {
        while let Some(output) = self.model.poll_output(network.now_us) {
            match output {
                Output::Transmission(frame) => {
                    self.stations.entry((frame.net, frame.from)).or_default().buffered_frame_count -= 1;
                    self.offer_batch(network, (frame.net, frame.from));
                }
                Output::Modem(_) => {}
                Output::Arrival(arrival) if arrival.is_duplicate || arrival.is_corrupted => {}
                Output::Arrival(arrival) => {
                    let batch = &mut self.batches[self.frame_batches[arrival.frame_id as usize]];
                    let received_count = batch.received_counts.entry(arrival.to).or_default();
                    *received_count += 1;
                    let medium = self.model.get_media().get_medium(arrival.link);
                    if let Medium::Net(net) = medium
                        && *received_count == batch.frame_count
                    {
                        for message in batch.messages.clone() {
                            let copy_count = self.copy_counts.entry((net, arrival.to, message)).or_default();
                            *copy_count = copy_count.saturating_add(1);
                            self.forward_message(network, arrival.to, message, Some(medium));
                        }
                    }
                }
            }
        }
        if let Some(time_us) = self.model.poll_timeout()
            && (time_us < self.model_timer_us || self.model_timer_us <= network.now_us)
        {
            self.model_timer_us = time_us;
            network.set_timer(time_us - network.now_us, Timer::Model);
        }
    }
}

impl Protocol for NetFlooding {
    /// The message's index.
    type Packet = usize;
    type Timer = Timer;

    fn handle_send(&mut self, network: &mut Network<Self>, message: usize) {
        self.holders.resize(message + 1, FixedBitSet::with_capacity(network.scenario.nodes.len()));
        self.forward_message(network, network.messages[message].origin, message, None);
    }

    fn handle_packet(&mut self, network: &mut Network<Self>, hop: Hop, message: usize) {
        self.forward_message(network, network.get_receiver(hop), message, Some(Medium::Link(hop.link)));
    }

    fn handle_timer(&mut self, network: &mut Network<Self>, timer: Timer) {
        if let Timer::Wakeup(id) = timer
            && self.stations.entry(id).or_default().wakeup_us.take_if(|time_us| *time_us == network.now_us).is_some()
        {
            let station = self.stations.entry(id).or_default();
            station.queue.extend(station.sent_messages.drain(..));
            self.offer_batch(network, id);
        }
        self.advance_model(network);
    }

    fn count_net_wire_bytes(&self) -> u64 {
        self.model
            .collect_counters()
            .nets
            .iter()
            .flat_map(|net| &net.stations)
            .map(|station| station.offered_wire_bytes)
            .sum()
    }
}
