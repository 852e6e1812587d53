//! One link: its handshakes, its current session, and the pacing of its datagrams.

use rand::RngExt;
use rand_chacha::ChaCha12Rng;

use super::cipher::FrameCipher;
use super::handshake::{HandshakeOutcome, Handshaker};
use super::pacer::Pacer;
use super::path::PathEstimate;
use super::session::{FrameBuilder, FrameSummary, Session};
use crate::config::{Key, LinkConfig, MIN_MTU_BYTES};
use crate::message::Payload;
use crate::status::{BitClass, LinkCounters};
use crate::time::Instant;
use crate::wire::bits::{BitReader, DecodeResult};

/// Frames stay below this length whatever the MTU is.
const MAX_DATAGRAM_BYTES: usize = 1400;

pub struct Modem {
    pub bps: f64,
    pub pacer: Pacer,
}

/// What an authentic datagram contained.
pub struct Reception {
    /// A new session has replaced the previous one, if any.
    pub is_new_session: bool,
    /// The number and the plaintext of a frame; `None` for a handshake message.
    pub frame: Option<(u64, Payload)>,
}

pub struct Link {
    pub path: PathEstimate,
    pub session: Option<Box<Session>>,
    pub counters: LinkCounters,
    /// Why the peer's last `Hello` was rejected.
    pub incompatibility: Option<String>,
    /// When the node last saw a message, if it depends on this link for messages.
    traffic_at: Option<Instant>,
    /// The cached result of [`Session::get_request_time`].
    request_at: Instant,
    pub(super) pacer: Pacer,
    transmitting_until: Instant,
    handshaker: Handshaker,
    dial_at: Instant,
    pub dial_count: u32,
}

impl Link {
    pub fn new(now: Instant, config: &LinkConfig, private_keys: Vec<Key>, modem: Option<&Modem>) -> Self {
        let config = LinkConfig { mtu_bytes: config.mtu_bytes.min(MAX_DATAGRAM_BYTES), ..config.clone() };
        let (min_frame_bytes, max_frame_bytes) =
            (config.get_wire_bytes(MIN_MTU_BYTES), config.get_wire_bytes(config.mtu_bytes));
        let pacer = Pacer::new(now, config.bps, config.budget, min_frame_bytes, max_frame_bytes);
        let nominal_bps = modem.map_or(config.bps, |modem| modem.bps.min(config.bps));
        let budget_bps =
            modem.map_or(f64::INFINITY, |modem| modem.pacer.get_sustained_bps()).min(pacer.get_sustained_bps());
        Self {
            handshaker: Handshaker::new(private_keys, config.peer_public_key),
            path: PathEstimate::new(config, nominal_bps, budget_bps),
            session: None,
            counters: LinkCounters::default(),
            incompatibility: None,
            traffic_at: None,
            request_at: Instant::NEVER,
            pacer,
            transmitting_until: now,
            dial_at: now,
            dial_count: 0,
        }
    }

    /// Returns `None` if the datagram was dropped.
    pub fn handle_datagram(&mut self, now: Instant, datagram: &[u8], rng: &mut ChaCha12Rng) -> Option<Reception> {
        let mut frame = self.session.as_mut().and_then(|session| session.decrypt_frame(datagram));
        let cipher = if frame.is_none() { self.handshaker.confirm_response(datagram) } else { None };
        let mut is_new_session = cipher.is_some();
        if let Some(cipher) = cipher {
            frame = self.start_session(now, cipher).decrypt_frame(datagram);
        }
        let outcome = match frame {
            Some(Ok(frame)) => return Some(Reception { is_new_session, frame: Some(frame) }),
            Some(Err(_)) => HandshakeOutcome::Replayed,
            None => self.handshaker.handle_datagram(now, datagram, rng),
        };
        match outcome {
            HandshakeOutcome::Established(cipher) => {
                self.start_session(now, *cipher);
                is_new_session = true;
            }
            HandshakeOutcome::Initiated => {
                self.dial_count = 0;
                self.dial_at = now.add_seconds(2.0 * self.path.get_dial_interval_s(0, true));
            }
            HandshakeOutcome::Replayed => {
                self.counters.replayed_datagrams += 1;
                return None;
            }
            HandshakeOutcome::Unauthenticated => {
                self.counters.unauthenticated_datagrams += 1;
                return None;
            }
        }
        Some(Reception { is_new_session, frame: None })
    }

    fn start_session(&mut self, now: Instant, cipher: FrameCipher) -> &mut Session {
        self.counters.established_sessions += 1;
        (self.dial_count, self.request_at, self.incompatibility) = (0, now, None);
        self.session.insert(Box::new(Session::new(now, cipher)))
    }

    pub fn end_session(&mut self, now: Instant) {
        self.session = None;
        self.dial_at = now.add_seconds(self.path.get_response_timeout_s());
    }

    /// Reads the header and the control segments of a frame that [`Self::handle_datagram`] returned.
    pub fn read_frame(&mut self, now: Instant, number: u64, reader: &mut BitReader) -> DecodeResult<FrameSummary> {
        let session = self.session.as_mut().expect("a frame was decrypted by this session");
        let summary = session.read_frame(&mut self.path, now, number, reader)?;
        self.counters.received_frames += 1;
        self.counters.lost_frames += summary.outcomes.iter().filter(|(_, is_lost)| *is_lost).count() as u64;
        self.set_traffic_time(self.traffic_at);
        Ok(summary)
    }

    /// `traffic_at` is when the node last saw a message, or `None` if it does not depend on this link.
    pub fn set_traffic_time(&mut self, traffic_at: Option<Instant>) {
        self.traffic_at = traffic_at;
        if let Some(session) = &self.session {
            self.request_at = session.get_request_time(&self.path, traffic_at);
        }
    }

    /// Shortens the wait for the next handshake attempt, because the node has traffic.
    pub fn expedite_dial(&mut self, now: Instant) {
        self.dial_at = self.dial_at.min(now.add_seconds(self.path.get_dial_interval_s(self.dial_count, true)));
    }

    /// Returns since when, or from when, the link needs to send. `data_at` is since when data has been waiting.
    pub fn get_due_time(&self, data_at: Instant) -> Instant {
        match &self.session {
            _ if self.handshaker.has_response() => self.transmitting_until,
            None => self.dial_at,
            Some(session) => {
                let content_at = if session.control.can_send() { self.transmitting_until } else { data_at };
                let content_at = if session.can_send_content() { content_at } else { Instant::NEVER };
                // A link that has just sent is behind the others on its modem, however old its backlog is.
                content_at.min(self.request_at).min(session.get_empty_frame_time()).max(self.transmitting_until)
            }
        }
    }

    pub fn get_ready_time(&self, modem: Option<&Modem>) -> Instant {
        self.pacer.get_ready_time().max(modem.map_or(Instant::default(), |modem| modem.pacer.get_ready_time()))
    }

    /// Returns the handshake message that is due, if any. `has_traffic` shortens the interval to the next attempt.
    pub fn build_handshake(&mut self, now: Instant, has_traffic: bool, rng: &mut ChaCha12Rng) -> Option<Vec<u8>> {
        let mut datagram = self.handshaker.take_response();
        if datagram.is_none() && self.session.is_none() {
            let interval_s = self.path.get_dial_interval_s(self.dial_count, has_traffic);
            self.dial_at = now.add_seconds(interval_s * rng.random_range(1.0..1.25));
            self.dial_count += 1;
            datagram = self.handshaker.build_initiation(rng, now.add_seconds(0.7 * self.path.get_response_timeout_s()));
        }
        datagram.inspect(|datagram| self.counters.sent_bits.add_bits(BitClass::Handshake, datagram.len() * 8))
    }

    pub fn begin_frame(&mut self, now: Instant, modem: Option<&Modem>, tree_count: usize) -> Option<FrameBuilder> {
        let config = self.path.get_config();
        let modem_bytes = modem.map_or(usize::MAX, |modem| modem.pacer.get_available_bytes(now));
        let wire_bytes = self.pacer.get_available_bytes(now).min(modem_bytes);
        let limit_bytes =
            (wire_bytes - wire_bytes % config.block_bytes - config.frame_overhead_bytes).min(config.mtu_bytes);
        Some(self.session.as_mut()?.begin_frame(&self.path, now, limit_bytes, tree_count))
    }

    /// Returns `None` if `frame` has no content and no empty frame is due.
    pub fn finish_frame(&mut self, now: Instant, frame: FrameBuilder) -> Option<Vec<u8>> {
        let (session, is_request) = (self.session.as_mut()?, self.request_at <= now);
        if !frame.has_content() && !frame.has_hints() && !is_request && session.get_empty_frame_time() > now {
            return None;
        }
        let (datagram, bit_counts) =
            session.finish_frame(&self.path, now + self.path.get_config().preamble, frame, is_request);
        self.counters.sent_bits.add_counts(&bit_counts);
        self.counters.sent_frames += 1;
        self.set_traffic_time(self.traffic_at);
        Some(datagram)
    }

    /// Charges a datagram that is offered at `now` to the link and its modem.
    pub fn record_offer(&mut self, now: Instant, datagram_bytes: usize, modem: Option<&mut Modem>) {
        let config = self.path.get_config();
        let (wire_bytes, preamble_s) = (config.get_wire_bytes(datagram_bytes), config.preamble.as_secs_f64());
        let airtime_s = preamble_s + self.path.get_airtime_s(datagram_bytes);
        self.counters.sent_bits.add_bits(BitClass::ModemOverhead, (wire_bytes - datagram_bytes) * 8);
        self.transmitting_until = now.add_seconds(airtime_s);
        self.pacer.record_offer(now, wire_bytes, airtime_s);
        if let Some(modem) = modem {
            modem.pacer.record_offer(now, wire_bytes, preamble_s + wire_bytes as f64 * 8.0 / modem.bps);
        }
    }
}
