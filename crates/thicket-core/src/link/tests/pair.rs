//! Two links joined by a small emulated channel. Each end sends messages, and resends those reported as lost.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;

use crate::config::LinkConfig;
use crate::link::{Link, derive_public_key};
use crate::message::{Payload, ServerId};
use crate::status::BitClass;
use crate::time::Instant;
use crate::wire::bits::BitReader;

const MESSAGE_BYTES: usize = 20;

pub fn make_config(bps: f64, latency_s: u64) -> LinkConfig {
    LinkConfig {
        name: "link".into(),
        peer: ServerId(0),
        peer_public_key: [0; 32],
        keep_alive: None,
        on_demand: None,
        mailbox: None,
        bps,
        latency: Duration::from_secs(latency_s),
        jitter: 0.4,
        frame_overhead_bytes: 6,
        mtu_bytes: 123,
        block_bytes: 1,
        preamble: Duration::ZERO,
        turnaround: None,
        budget: None,
        modem: None,
    }
}

pub struct End {
    pub link: Link,
    /// The interval between this end's messages.
    pub interval_s: f64,
    last_message_at: Instant,
    /// Each message is its creation time.
    pub unsent: VecDeque<Instant>,
    in_flight: BTreeMap<u64, Vec<Instant>>,
    /// The delay of each message that this end has received.
    pub delays_s: BTreeMap<Instant, f64>,
    pub resend_count: usize,
    pub unresponsive_at: Option<Instant>,
    transmitting_until: Instant,
    /// The end and the key in [`Pair::arrivals`] of each frame that may still be on the air.
    transmissions: Vec<(Instant, (Instant, u64))>,
}

/// What a real modem may do beyond the channel's configuration.
#[derive(Clone)]
pub struct ModemBehavior {
    pub bit_error_rate: f64,
    /// Without it, frames of the two ends that overlap are both lost.
    pub has_carrier_sense: bool,
    pub has_echo: bool,
    /// Shorter datagrams are dropped, and longer ones truncated.
    pub lengths: RangeInclusive<usize>,
    /// A frame that would wait longer is dropped.
    pub max_wait_s: f64,
}

impl Default for ModemBehavior {
    fn default() -> Self {
        Self {
            bit_error_rate: 0.0,
            has_carrier_sense: true,
            has_echo: false,
            lengths: 0..=usize::MAX,
            max_wait_s: f64::INFINITY,
        }
    }
}

pub struct Pair {
    pub now: Instant,
    pub ends: [End; 2],
    /// The real properties of the channel, which a test may change without telling the ends.
    pub channel: LinkConfig,
    pub loss: f64,
    pub modem: ModemBehavior,
    pub overflow_count: usize,
    /// The longest delay between an end's clock reading and its offer.
    pub lag_s: f64,
    /// The longest time that a frame has waited in the modem.
    pub max_queue_s: f64,
    last_sender: usize,
    arrivals: BTreeMap<(Instant, u64), (usize, Vec<u8>)>,
    rng: ChaCha12Rng,
}

impl Pair {
    /// Returns a pair with an established session.
    pub fn connect(config: LinkConfig) -> Self {
        let mut pair = Self::new(config);
        pair.run_for(40.0);
        assert!(pair.ends.iter().all(|end| end.link.counters.established_sessions == 1));
        pair
    }

    pub fn new(config: LinkConfig) -> Self {
        let now = Instant::default();
        let ends = [(1, 2), (2, 1)].map(|(own_byte, peer_byte)| {
            let config = LinkConfig { peer_public_key: derive_public_key(&[peer_byte; 32]), ..config.clone() };
            End {
                link: Link::new(now, &config, vec![[own_byte; 32]], None),
                interval_s: f64::INFINITY,
                last_message_at: now,
                unsent: VecDeque::new(),
                in_flight: BTreeMap::new(),
                delays_s: BTreeMap::new(),
                resend_count: 0,
                unresponsive_at: None,
                transmitting_until: now,
                transmissions: Vec::new(),
            }
        });
        let (arrivals, rng) = (BTreeMap::new(), ChaCha12Rng::seed_from_u64(1));
        let modem = ModemBehavior::default();
        Self {
            now,
            ends,
            channel: config,
            loss: 0.0,
            modem,
            overflow_count: 0,
            lag_s: 0.0,
            max_queue_s: 0.0,
            last_sender: 0,
            arrivals,
            rng,
        }
    }

    pub fn run_for(&mut self, duration_s: f64) {
        let deadline = self.now.add_seconds(duration_s);
        while self.now < deadline {
            let arrives_at = self.arrivals.keys().next().map_or(deadline, |&(time, _)| time.min(deadline));
            let timeouts = self.ends.iter().flat_map(|end| [end.get_send_time(), end.get_message_time()]);
            self.now = timeouts.fold(arrives_at, Instant::min).max(self.now);
            if let Some(entry) = self.arrivals.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let (receiver, datagram) = entry.remove();
                self.ends[receiver].handle_datagram(self.now, &datagram, &mut self.rng);
            }
            for sender in 0..2 {
                if let Some(datagram) = self.ends[sender].poll_transmit(self.now, &mut self.rng) {
                    self.ends[sender].link.record_offer(self.now, &datagram, None);
                    self.transmit_datagram(sender, datagram);
                }
            }
        }
    }

    /// Stops the traffic, and checks that every message is then acknowledged.
    pub fn drain_messages(&mut self) {
        self.ends.iter_mut().for_each(|end| end.interval_s = f64::INFINITY);
        self.run_for(600.0);
        assert!(self.ends.iter().all(|end| end.unsent.is_empty() && end.in_flight.is_empty()));
    }

    fn transmit_datagram(&mut self, sender: usize, mut datagram: Vec<u8>) {
        datagram.truncate(*self.modem.lengths.end());
        let offered_at = self.now.add_seconds(self.lag_s * self.rng.random::<f64>());
        let turnaround = self.channel.turnaround.filter(|_| self.last_sender != sender);
        let defers_to_peer = turnaround.is_some() && self.modem.has_carrier_sense;
        let free_at = self.ends[if defers_to_peer { 1 - sender } else { sender }].transmitting_until;
        let wait_s = free_at.get_seconds_since(offered_at);
        self.overflow_count += usize::from(wait_s > self.modem.max_wait_s);
        if wait_s > self.modem.max_wait_s || !self.modem.lengths.contains(&datagram.len()) {
            return;
        }
        self.max_queue_s = self.max_queue_s.max(wait_s);
        let is_keyed = turnaround.is_none() && offered_at <= free_at;
        let key_up = if is_keyed { Duration::ZERO } else { turnaround.unwrap_or_default() + self.channel.preamble };
        let wire_bits = self.channel.get_wire_bytes(datagram.len()) as f64 * 8.0;
        let starts_at = offered_at.max(free_at);
        let ends_at = (starts_at + key_up).add_seconds(wire_bits / self.channel.bps);
        (self.ends[sender].transmitting_until, self.last_sender) = (ends_at, sender);
        if self.modem.has_echo {
            self.arrivals.insert((ends_at, self.rng.random()), (sender, datagram.clone()));
        }
        let overlapping = &mut self.ends[1 - sender].transmissions;
        overlapping.retain(|&(other_ends_at, _)| !self.modem.has_carrier_sense && other_ends_at > starts_at);
        overlapping.iter().for_each(|(_, key)| drop(self.arrivals.remove(key)));
        let delivery_probability = (1.0 - self.loss) * (1.0 - self.modem.bit_error_rate).powf(wire_bits);
        let factor = 1.0 + self.channel.jitter * self.rng.random_range(-1.0..1.0);
        let key = (ends_at + self.channel.latency.mul_f64(factor), self.rng.random());
        if overlapping.is_empty() && self.rng.random_bool(delivery_probability) {
            self.arrivals.insert(key, (1 - sender, datagram));
        }
        self.ends[sender].transmissions.push((ends_at, key));
    }
}

impl End {
    fn get_message_time(&self) -> Instant {
        self.last_message_at.add_seconds(self.interval_s)
    }

    fn get_send_time(&self) -> Instant {
        let due_at = self.link.get_due_time(self.unsent.front().copied().unwrap_or(Instant::NEVER));
        due_at.min(self.link.get_hole_deadline(None)).max(self.link.get_ready_time())
    }

    fn poll_transmit(&mut self, now: Instant, rng: &mut ChaCha12Rng) -> Option<Vec<u8>> {
        if self.get_message_time() <= now {
            self.last_message_at = now;
            self.unsent.push_back(now);
        }
        if self.get_send_time() > now {
            return None;
        }
        if self.link.session.as_ref().is_some_and(|session| !session.is_responsive()) {
            self.unresponsive_at.get_or_insert(now);
        }
        if self.link.has_failed(now) {
            self.link.end_session(now);
            return None;
        }
        self.link.build_handshake(now, true, rng).or_else(|| self.build_frame(now))
    }

    fn build_frame(&mut self, now: Instant) -> Option<Vec<u8>> {
        let mut frame = self.link.begin_frame(now, None, 1)?;
        while frame.body.get_bit_count() + MESSAGE_BYTES * 8 <= frame.target_bits
            && let Some(message) = self.unsent.pop_front()
        {
            let mut bytes = message.as_micros().to_be_bytes().to_vec();
            bytes.resize(MESSAGE_BYTES, 0);
            frame.body.write_payload(&Payload::from(bytes));
            frame.bit_counts.add_bits(BitClass::MessageHeader, MESSAGE_BYTES * 8);
            frame.has_data = true;
            self.in_flight.entry(frame.number).or_default().push(message);
        }
        self.link.finish_frame(now, frame)
    }

    fn handle_datagram(&mut self, now: Instant, datagram: &[u8], rng: &mut ChaCha12Rng) {
        let reception = self.link.handle_datagram(now, datagram, None, rng);
        let Some((number, plaintext)) = reception.and_then(|reception| reception.frame) else { return };
        let summary = self.link.read_frame(now, number, &plaintext).expect("the peer sends valid frames");
        for (number, is_lost) in summary.outcomes {
            for message in self.in_flight.remove(&number).filter(|_| is_lost).unwrap_or_default() {
                self.unsent.push_front(message);
                self.resend_count += 1;
            }
        }
        for body in summary.bodies {
            let mut reader = BitReader::new(&body.data);
            while let Ok(payload) = reader.read_payload(MESSAGE_BYTES * 8) {
                let message = Instant::from_micros(u64::from_be_bytes(*payload.bytes.first_chunk().unwrap()));
                let previous = self.delays_s.insert(message, now.get_seconds_since(message));
                assert_eq!(previous, None, "message {message:?} arrived twice");
            }
        }
    }
}
