//! Drives the unmodified Plumtree of the `iroh-gossip` crate, with one topic for each overlay.
//!
//! The overlay replaces HyParView's membership protocol, which therefore costs no bytes.

use std::time::Duration;

use bytes::Bytes;
use iroh_gossip::proto::topic::{Command, Config, Event, InEvent, Message, OutEvent, State, Timer};
use iroh_gossip::proto::{PlumtreeConfig, Scope};
use n0_future::time::Instant;
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rustc_hash::FxHashMap;
use thicket_sim::scenario::Scenario;

use thicket_sim::baseline::Hop;
use thicket_sim::baseline::Overlays;
use thicket_sim::baseline::{Network, Protocol};

/// The crate's network layer writes this before each message.
const LENGTH_PREFIX_BYTES: usize = 4;
/// The index of the message that builds a topic's tree before the run.
const WARMUP_MESSAGE: u32 = u32::MAX;
const WARMUP_TIMEOUT_US: u64 = 3_600_000_000;
/// The postcard encoding of HyParView's high-priority `Neighbor` message, whose type is private.
const NEIGHBOR_MESSAGE: [u8; 4] = [0, 4, 0, 0];

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Tuning {
    /// The crate's defaults, which assume Internet links.
    Defaults,
    /// Timeouts and caches for slow links, and no hop-count optimization, which concurrent senders destabilize.
    SlowLinks,
}

/// A node's membership in a topic.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct PeerId {
    topic: usize,
    node: usize,
}

struct Peer {
    state: State<usize, Xoshiro256PlusPlus>,
    /// The crate's periodic cache eviction. It runs before an event once due, so that an idle peer costs no time.
    eviction_timer: Timer<usize>,
    eviction_interval: Duration,
    last_eviction: Instant,
}

impl Peer {
    /// Fills the active view by receiving a `Neighbor` message from each neighbor, and discards the replies.
    fn new(node: usize, neighbors: &[usize], tuning: Tuning, now: Instant) -> Self {
        let mut config = Config { broadcast: build_config(tuning), ..Config::default() };
        config.membership.active_view_capacity = neighbors.len() + 1;
        let mut state = State::with_rng(node, None, config, Xoshiro256PlusPlus::seed_from_u64(node as u64));
        let mut outputs = Vec::new();
        for &neighbor in neighbors {
            let message = postcard::from_bytes(&NEIGHBOR_MESSAGE).expect("the version of iroh-gossip is pinned");
            outputs.extend(state.handle(InEvent::RecvMessage(neighbor, message), now));
        }
        let eviction = outputs.into_iter().find_map(|output| match output {
            OutEvent::ScheduleTimer(interval, timer @ Timer::Gossip(_)) => Some((interval, timer)),
            _ => None,
        });
        let (eviction_interval, eviction_timer) = eviction.expect("the first neighbor starts the eviction timer");
        Self { state, eviction_timer, eviction_interval, last_eviction: now }
    }
}

pub struct Plumtree {
    overlays: Overlays,
    /// Nodes without a neighbor in a topic have no entry.
    peers: FxHashMap<PeerId, Peer>,
    /// The crate's time at virtual time 0.
    epoch: Instant,
}

impl Plumtree {
    /// Builds each topic's tree with one message from its most central member, alone in the network.
    pub fn new(scenario: &Scenario, overlays: Overlays, tuning: Tuning, seed: u64) -> Self {
        let epoch = Instant::now();
        let mut peers = FxHashMap::default();
        for (topic, overlay) in overlays.list.iter().enumerate() {
            for (&node, neighbors) in overlay.neighbors.iter().filter(|(_, neighbors)| !neighbors.is_empty()) {
                let neighbors: Vec<usize> = neighbors.keys().copied().collect();
                peers.insert(PeerId { topic, node }, Peer::new(node, &neighbors, tuning, epoch));
            }
        }
        let mut plumtree = Self { overlays, peers, epoch };
        let mut network = Network::new(scenario, &[], seed);
        for topic in 0..plumtree.overlays.list.len() {
            let root = PeerId { topic, node: plumtree.overlays.list[topic].root };
            plumtree.broadcast_message(&mut network, root, WARMUP_MESSAGE, 60);
            network.run_until(&mut plumtree, network.now_us + WARMUP_TIMEOUT_US);
        }
        plumtree.epoch += Duration::from_micros(network.now_us);
        plumtree
    }

    /// The content is the message's index, padded to its size. The crate identifies a message by its content.
    fn broadcast_message(&mut self, network: &mut Network<Self>, origin: PeerId, message: u32, payload_bytes: usize) {
        let mut content = message.to_le_bytes().to_vec();
        content.resize(payload_bytes, 0);
        self.handle_event(network, origin, InEvent::Command(Command::Broadcast(Bytes::from(content), Scope::Swarm)));
    }

    fn handle_event(&mut self, network: &mut Network<Self>, peer_id: PeerId, event: InEvent<usize>) {
        let Some(peer) = self.peers.get_mut(&peer_id) else { return };
        let (PeerId { topic, node }, now) = (peer_id, self.epoch + Duration::from_micros(network.now_us));
        if now >= peer.last_eviction + peer.eviction_interval {
            peer.last_eviction = now;
            peer.state.handle(InEvent::TimerExpired(peer.eviction_timer.clone()), now).for_each(drop);
        }
        for output in peer.state.handle(event, now) {
            match output {
                OutEvent::SendMessage(neighbor, message) => {
                    let hop = Hop { link: self.overlays.list[topic].neighbors[&node][&neighbor], from: node };
                    let encoded_bytes =
                        postcard::experimental::serialized_size(&message).expect("every message is serializable");
                    network.send_packet(hop, (topic, message), LENGTH_PREFIX_BYTES + encoded_bytes);
                }
                OutEvent::ScheduleTimer(delay, timer) => network.set_timer(delay.as_micros() as u64, (peer_id, timer)),
                OutEvent::EmitEvent(Event::Received(event)) => {
                    let message =
                        u32::from_le_bytes(*event.content.first_chunk().expect("the content starts with an index"));
                    if message != WARMUP_MESSAGE {
                        network.deliver_message(node, message as usize);
                    }
                }
                _ => {}
            }
        }
    }
}

impl Protocol for Plumtree {
    /// (topic, message). The topic costs no bytes, since the crate opens one stream for each.
    type Packet = (usize, Message<usize>);
    type Timer = (PeerId, Timer<usize>);

    fn handle_send(&mut self, network: &mut Network<Self>, index: usize) {
        let message = network.messages[index];
        let origin = PeerId { topic: self.overlays.get_index(message.room), node: message.origin };
        self.broadcast_message(network, origin, index as u32, message.payload_bytes);
    }

    fn handle_packet(&mut self, network: &mut Network<Self>, hop: Hop, (topic, message): Self::Packet) {
        let receiver = PeerId { topic, node: network.get_receiver(hop) };
        self.handle_event(network, receiver, InEvent::RecvMessage(hop.from, message));
    }

    fn handle_timer(&mut self, network: &mut Network<Self>, (peer_id, timer): Self::Timer) {
        self.handle_event(network, peer_id, InEvent::TimerExpired(timer));
    }
}

fn build_config(tuning: Tuning) -> PlumtreeConfig {
    match tuning {
        Tuning::Defaults => PlumtreeConfig::default(),
        Tuning::SlowLinks => PlumtreeConfig {
            graft_timeout_1: Duration::from_secs(60),
            graft_timeout_2: Duration::from_secs(30),
            dispatch_timeout: Duration::from_secs(5),
            optimization_threshold: u16::MAX.into(),
            message_cache_retention: Duration::from_hours(24),
            message_id_retention: Duration::from_hours(24),
            ..PlumtreeConfig::default()
        },
    }
}
