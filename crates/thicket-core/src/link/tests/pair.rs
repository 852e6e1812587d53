//! Two links joined by a small emulated channel. Each end sends messages, and resends those reported as lost.

use std::collections::{BTreeMap, VecDeque};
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
        peer: ServerId(0),
        peer_public_key: [0; 32],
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
}

pub struct Pair {
    pub now: Instant,
    pub ends: [End; 2],
    /// The real properties of the channel, which a test may change without telling the ends.
    pub channel: LinkConfig,
    pub loss: f64,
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
            }
        });
        let (arrivals, rng) = (BTreeMap::new(), ChaCha12Rng::seed_from_u64(1));
        let mut pair =
            Self { now, ends, channel: config, loss: 0.0, lag_s: 0.0, max_queue_s: 0.0, last_sender: 0, arrivals, rng };
        pair.run_for(40.0);
        assert!(pair.ends.iter().all(|end| end.link.counters.established_sessions == 1));
        pair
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
                    self.ends[sender].link.record_offer(self.now, datagram.len(), None);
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

    fn transmit_datagram(&mut self, sender: usize, datagram: Vec<u8>) {
        let offered_at = self.now.add_seconds(self.lag_s * self.rng.random::<f64>());
        let turnaround = self.channel.turnaround.filter(|_| self.last_sender != sender);
        let free_at = self.ends[if turnaround.is_some() { 1 - sender } else { sender }].transmitting_until;
        self.max_queue_s = self.max_queue_s.max(free_at.get_seconds_since(offered_at));
        let is_keyed = turnaround.is_none() && offered_at <= free_at;
        let key_up = if is_keyed { Duration::ZERO } else { turnaround.unwrap_or_default() + self.channel.preamble };
        let airtime_s = self.channel.get_wire_bytes(datagram.len()) as f64 * 8.0 / self.channel.bps;
        let ends_at = (offered_at.max(free_at) + key_up).add_seconds(airtime_s);
        (self.ends[sender].transmitting_until, self.last_sender) = (ends_at, sender);
        if !self.rng.random_bool(self.loss) {
            let factor = 1.0 + self.channel.jitter * self.rng.random_range(-1.0..1.0);
            let arrives_at = ends_at + self.channel.latency.mul_f64(factor);
            self.arrivals.insert((arrives_at, self.rng.random()), (1 - sender, datagram));
        }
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
        if self.link.session.as_ref().is_some_and(|session| session.has_failed()) {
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
