//! One link: its handshakes, its current session, and the pacing of its datagrams.

use std::fmt;

use rand::RngExt;
use rand_chacha::ChaCha12Rng;

use super::mailbox::MailboxState;
use super::on_demand::OnDemandState;
use super::session::{FrameBuilder, FrameSummary, Session};
use crate::config::{Key, LinkConfig, MIN_MTU_BYTES};
use crate::link::congestion::PathEstimate;
use crate::link::medium::allowance::SpendingExchange;
use crate::link::medium::modem::Modem;
use crate::link::medium::pacer::Pacer;
use crate::link::medium::turns::Turns;
use crate::link::recovery::receive_window::Rejection;
use crate::link::session::cipher::{FrameCipher, derive_random_fraction};
use crate::link::session::handshake::{HandshakeOutcome, Handshaker, Initiation};
use crate::link::tuning::*;
use crate::message::{Payload, TYPICAL_MESSAGE_BITS};
use crate::status::{BitClass, LinkCounters};
use crate::time::Instant;
use crate::wire::bits::DecodeResult;
use crate::wire::control::Record;

/// What an authentic datagram contained.
pub struct Reception {
    /// A new session has replaced the previous one, if any.
    pub is_new_session: bool,
    /// The number and the plaintext of a frame; `None` for a handshake message.
    pub frame: Option<(u64, Payload)>,
}

#[derive(Clone, Copy, Default)]
struct FrameFill {
    has_content: bool,
    /// No typical message would have fitted, so more are likely to be waiting.
    is_full: bool,
    is_background: bool,
}

pub struct Link {
    pub path: PathEstimate,
    pub session: Option<Box<Session>>,
    pub counters: LinkCounters,
    /// Why the peer's last `Hello` was rejected.
    pub incompatibility: Option<String>,
    /// When the last new and authentic datagram arrived.
    pub heard_at: Option<Instant>,
    /// When the node last saw a message, if it depends on this link for messages.
    traffic_at: Option<Instant>,
    /// The cached result of [`Session::get_request_time`].
    request_at: Instant,
    pub(super) pacer: Pacer,
    pub(super) exchange: SpendingExchange,
    turns: Turns,
    last_fill: FrameFill,
    /// Whether the peer has reported a loss since the last frame.
    pub(super) has_resend: bool,
    handshaker: Handshaker,
    created_at: Instant,
    /// When the last session stopped working, or `created_at`.
    session_ended_at: Instant,
    session_started_at: Instant,
    /// See [`Self::expedite_records`].
    expedited_position: u64,
    /// Whether the frame that is being built has such records.
    pub(super) is_frame_expedited: bool,
    pub(super) dial_at: Instant,
    pub dial_count: u32,
    /// When the session ends because the link is crossed, and until when it is not dialled; see `crossed_links`.
    pub(super) suspend_at: Instant,
    pub(super) resume_at: Instant,
    /// The peer's shared modem needs data to wait this long after a frame that was not full.
    pub frame_interval_s: f64,
    /// When that interval ends.
    next_data_at: Instant,
    /// The calls of [`Self::record_attempt`] since the last datagram or pause, and the end of that pause.
    attempt_count: u32,
    next_attempt_at: Instant,
    /// On a shared modem, this link goes ahead of those that have waited up to this much longer.
    pub backlog_lead_s: f64,
    pub(super) on_demand: OnDemandState,
    pub mailbox: MailboxState,
}

fn build_path(config: LinkConfig, pacer: &Pacer, modem: Option<&Modem>) -> PathEstimate {
    let modem_line_bps = modem.map_or(f64::INFINITY, |modem| modem.bps);
    let modem_bps = modem.map_or(f64::INFINITY, |modem| modem.pacer.get_sustained_bps());
    let mut path = PathEstimate::new(config, pacer.get_sustained_bps(), modem_line_bps, modem_bps);
    path.mean_bps = [pacer.get_mean_bps(), modem.map_or(f64::INFINITY, |modem| modem.pacer.get_mean_bps())];
    path
}

impl Link {
    pub fn new(now: Instant, config: &LinkConfig, private_keys: Vec<Key>, modem: Option<&Modem>) -> Self {
        let config = LinkConfig { mtu_bytes: config.mtu_bytes.min(MAX_DATAGRAM_BYTES), ..config.clone() };
        let (min_frame_bytes, max_frame_bytes) =
            (config.get_wire_bytes(MIN_MTU_BYTES), config.get_wire_bytes(config.mtu_bytes));
        let pacer = match config.mailbox {
            Some(_) => Pacer::for_mailbox(now, config.bps, config.budget, min_frame_bytes, max_frame_bytes),
            None => Pacer::with_allowance(now, config.bps, config.budget, min_frame_bytes, max_frame_bytes),
        };
        let handshaker = Handshaker::new(private_keys, config.peer_public_key);
        let path = build_path(config, &pacer, modem);
        Self {
            handshaker,
            path,
            session: None,
            counters: LinkCounters::default(),
            incompatibility: None,
            heard_at: None,
            traffic_at: None,
            request_at: Instant::NEVER,
            pacer,
            exchange: SpendingExchange::default(),
            turns: Turns::new(now),
            last_fill: FrameFill::default(),
            has_resend: false,
            created_at: now,
            session_ended_at: now,
            session_started_at: now,
            expedited_position: 0,
            is_frame_expedited: false,
            dial_at: now,
            dial_count: 0,
            suspend_at: Instant::NEVER,
            resume_at: now,
            frame_interval_s: 0.0,
            next_data_at: now,
            attempt_count: 0,
            next_attempt_at: now,
            backlog_lead_s: 0.0,
            on_demand: OnDemandState::default(),
            mailbox: MailboxState::default(),
        }
    }

    /// Returns `None` if the datagram was dropped.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        datagram: &[u8],
        modem: Option<&mut Modem>,
        rng: &mut ChaCha12Rng,
    ) -> Option<Reception> {
        let count_copies = |counters: &LinkCounters| counters.replayed_datagrams + counters.echoed_datagrams;
        let copy_count = count_copies(&self.counters);
        if self.is_mailbox() {
            self.record_mailbox_charge(now, datagram.len());
        }
        let reception = self.authenticate_datagram(now, datagram, rng);
        self.mailbox.needs_session |= self.session.is_none();
        self.heard_at = self.heard_at.max(reception.as_ref().map(|_| now));
        // A copy of a datagram took no airtime.
        if count_copies(&self.counters) == copy_count {
            let receive_wait_s = modem.map_or(0.0, |modem| {
                modem.transmit_queue.max_wait_s += self.path.compute_turn_s(datagram.len());
                modem.record_arrival(now, self.path.get_config().get_wire_bytes(datagram.len()));
                modem.get_max_receive_wait_s()
            });
            self.path.record_arrival(now, datagram.len(), receive_wait_s);
            self.turns.record_arrival(&self.path, now, datagram.len());
        } else if let Some(modem) = modem {
            modem.record_replay(now);
        }
        reception
    }

    /// Returns whether the peer has just sent `datagram`, without counting it as an arrival.
    pub fn is_from_peer(&mut self, datagram: &[u8], rng: &mut ChaCha12Rng) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_newest_frame(datagram))
            || self.handshaker.is_from_peer(datagram, rng)
    }

    fn authenticate_datagram(&mut self, now: Instant, datagram: &[u8], rng: &mut ChaCha12Rng) -> Option<Reception> {
        let mut frame = self.session.as_mut().and_then(|session| session.decrypt_frame(&mut self.path, now, datagram));
        let cipher = if frame.is_none() { self.handshaker.confirm_response(datagram) } else { None };
        let mut is_new_session = cipher.is_some();
        if let Some(cipher) = cipher {
            self.start_session(now, cipher);
            frame = self.session.as_mut().and_then(|session| session.decrypt_frame(&mut self.path, now, datagram));
        }
        let outcome = match frame {
            Some(Ok(frame)) => return Some(Reception { is_new_session, frame: Some(frame) }),
            Some(Err(Rejection::DeclaredLost)) => {
                self.counters.late_frames += 1;
                return None;
            }
            Some(Err(Rejection::Replayed)) => HandshakeOutcome::Replayed,
            None => self.handshaker.handle_datagram(now, datagram, self.session.is_some(), rng),
        };
        match outcome {
            HandshakeOutcome::Established(cipher) => {
                self.start_session(now, *cipher);
                is_new_session = true;
            }
            HandshakeOutcome::Initiated => {
                // The backoff is kept, because behind a one-way cut the peer's initiations never stop.
                let interval_s = self.path.get_dial_interval_s(self.dial_count, true);
                self.dial_at = now.add_seconds(interval_s * rng.random_range(RESPONDER_DIAL_FACTORS));
            }
            HandshakeOutcome::Replayed => {
                self.counters.replayed_datagrams += 1;
                return None;
            }
            HandshakeOutcome::Unauthenticated
                if self.session.as_ref().is_some_and(|session| session.is_echo(datagram)) =>
            {
                self.counters.echoed_datagrams += 1;
                return None;
            }
            HandshakeOutcome::Unauthenticated => {
                self.counters.unauthenticated_datagrams += 1;
                return None;
            }
        }
        Some(Reception { is_new_session, frame: None })
    }

    fn start_session(&mut self, now: Instant, cipher: FrameCipher) {
        self.counters.established_sessions += 1;
        self.path.start_session(now);
        self.mailbox.start_session();
        (self.session_started_at, self.expedited_position) = (now, 0);
        (self.dial_count, self.request_at, self.incompatibility) = (0, now, None);
        (self.suspend_at, self.resume_at) = (Instant::NEVER, now);
        self.session = Some(Box::new(Session::new(now, cipher, &self.path)));
    }

    pub fn get_session_age_s(&self, now: Instant) -> f64 {
        now.get_seconds_since(self.session_started_at)
    }

    /// Returns whether the link has a session of which the peer has acknowledged no record yet.
    pub(super) fn is_session_starting(&self) -> bool {
        !self.handshaker.has_response()
            && self.session.as_ref().is_some_and(|session| session.control.get_acknowledged_count() == 0)
    }

    /// Returns whether a datagram at `time` answers an initiation, or is one of the first of its session.
    pub(super) fn is_new_session_at(&self, time: Instant) -> bool {
        self.handshaker.has_response()
            || self.session.is_some() && time.get_seconds_since(self.session_started_at) < SESSION_START_S
    }

    /// Exempts the session's records up to `position` from the pacing of upkeep, and from the delay of advisory records.
    pub fn expedite_records(&mut self, position: u64) {
        self.expedited_position = self.expedited_position.max(position);
    }

    pub(super) fn has_expedited_records(&self) -> bool {
        self.session.as_ref().is_some_and(|session| {
            session.control.can_send() && session.control.get_acknowledged_count() < self.expedited_position
        })
    }

    pub(super) fn was_last_frame_full(&self) -> bool {
        self.last_fill.is_full
    }

    pub(super) fn has_handshake_response(&self) -> bool {
        self.handshaker.has_response()
    }

    /// Returns whether the link's next datagram is an initiation.
    pub(super) fn is_dialing(&self) -> bool {
        self.session.is_none() && !self.handshaker.has_response()
    }

    /// Returns whether the caller has to end the session.
    pub fn has_failed(&self, now: Instant) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_failed(&self.path)) || self.get_redial_time() <= now
    }

    /// Returns when the session of a fast link ends, which is dialled anew rather than probed ever more rarely.
    fn get_redial_time(&self) -> Instant {
        let session = self.session.as_ref().filter(|session| session.is_window_paced() && self.path.is_fast());
        let outage_start_time = session.and_then(|session| session.get_outage_start_time());
        outage_start_time.map_or(Instant::NEVER, |time| time.add_seconds(FAST_SESSION_TIMEOUT_S))
    }

    pub fn end_session(&mut self, now: Instant) {
        if let Some(session) = self.session.take() {
            self.session_ended_at = session.get_outage_start_time().unwrap_or(now);
        }
        self.dial_at = now.add_seconds(self.path.get_response_timeout_s());
    }

    /// Returns for how long the link has had no session, or an unresponsive one.
    pub fn get_disconnected_s(&self, now: Instant) -> f64 {
        let started_at =
            self.session.as_ref().map_or(Some(self.session_ended_at), |session| session.get_outage_start_time());
        let started_at = started_at.or(self.on_demand.unreachable_since);
        started_at.map_or(0.0, |time| now.get_seconds_since(time))
    }

    /// Sets the number of active links on the shared modem. A change of under an eighth is ignored, because attempts to
    /// reach dead peers cause such changes for ever, and each would be announced on every link.
    pub fn set_sharing_count(&mut self, sharing_count: usize) {
        if 8 * self.path.sharing_count.abs_diff(sharing_count) >= self.path.sharing_count {
            self.path.sharing_count = sharing_count;
            self.announce_modem();
        }
    }

    /// Tells the peer about the shared modem, if the link has one.
    pub fn announce_modem(&mut self) {
        if let (Some(session), Some(modem)) = (&mut self.session, self.path.get_own_modem()) {
            session.control.enqueue_record(Record::Modem(modem));
        }
    }

    /// Reads a frame that [`Self::handle_datagram`] returned.
    pub fn read_frame(&mut self, now: Instant, number: u64, plaintext: &Payload) -> DecodeResult<FrameSummary> {
        let session = self.session.as_mut().expect("a frame was decrypted by this session");
        let summary = session.read_frame(&mut self.path, now, number, plaintext)?;
        self.counters.received_frames += 1;
        if self.path.get_config().mailbox.is_some() {
            // Without a data section, only the padding follows the segments.
            let has_data = summary.bodies.iter().any(|body| body.data.bytes.iter().any(|&byte| byte != 0));
            self.mailbox.record_reception(now, has_data, &summary.outcomes);
        }
        let lost_count = summary.outcomes.iter().filter(|(_, is_lost)| *is_lost).count();
        self.counters.lost_frames += lost_count as u64;
        self.has_resend |= lost_count > 0;
        if self.path.is_half_duplex() && !self.path.is_on_demand() {
            let has_reverse_loss =
                session.has_declared_loss(now, COLLISION_TIMEOUTS * self.path.get_response_timeout_s());
            if self.turns.record_outcomes(now, summary.content_counts, has_reverse_loss) {
                self.path.reset_loss();
            }
        }
        self.set_traffic_time(self.traffic_at);
        Ok(summary)
    }

    /// `traffic_at` is when the node last saw a message, or `None` if it does not depend on this link.
    pub fn set_traffic_time(&mut self, traffic_at: Option<Instant>) {
        self.traffic_at = traffic_at;
        if let Some(session) = self.session.as_ref().filter(|_| !self.is_on_demand()) {
            self.request_at = session.get_request_time(&self.path, traffic_at);
        }
    }

    /// Returns for how long the peer has not been heard, once two requests are unanswered. Otherwise returns 0.
    pub fn get_silence_s(&self, now: Instant) -> f64 {
        match &self.session {
            Some(_) if self.is_on_demand() => self.get_disconnected_s(now),
            Some(session) => session.get_silence_s(&self.path, now),
            None => now.get_seconds_since(self.heard_at.unwrap_or(self.created_at)),
        }
    }

    /// Returns from when the peer has been unheard for longer than usual, while a request waits for its answer.
    pub fn get_overdue_time(&self, is_fade_likely: bool) -> Option<Instant> {
        self.session.as_ref()?.get_overdue_time(&self.path, is_fade_likely)
    }

    /// Returns whether the two stations take turns because their frames seemed to collide.
    pub fn is_alternating(&self, now: Instant) -> bool {
        self.turns.is_alternating(now)
    }

    /// Shortens the wait for the next handshake attempt, because the node has traffic.
    pub fn expedite_dial(&mut self, now: Instant) {
        if self.session.is_none() {
            self.dial_at = self.dial_at.min(now.add_seconds(self.path.get_dial_interval_s(self.dial_count, true)));
        }
    }

    /// Returns since when, or from when, the link needs to send. `data_at` is since when data has been waiting.
    pub fn get_due_time(&self, data_at: Instant) -> Instant {
        let (required_at, optional_at) = self.get_due_times(data_at);
        required_at.min(optional_at)
    }

    /// Splits [`Self::get_due_time`] into the frames that are required and those that only speed up loss recovery.
    pub(super) fn get_due_times(&self, data_at: Instant) -> (Instant, Instant) {
        // A link that has just sent is behind the others on its modem, however old its backlog is.
        let served_at = if self.last_fill.is_full { self.turns.offered_at } else { self.turns.busy_until };
        let data_at = data_at.max(self.next_data_at);
        match &self.session {
            _ if self.handshaker.has_response() => (served_at, Instant::NEVER),
            None => (self.dial_at.max(self.resume_at), Instant::NEVER),
            Some(session) => {
                let control_at = match session.control.can_send() {
                    false => Instant::NEVER,
                    true if session.control.can_defer() && !self.has_expedited_records() => {
                        self.turns.offered_at.add_seconds(self.path.get_advisory_delay_s())
                    }
                    true => served_at,
                };
                let content_at = control_at.min(data_at).max(self.path.get_content_ready_time());
                let content_at = if session.can_send_content(&self.path) { content_at } else { Instant::NEVER };
                let optional_at = session.get_optional_frame_time().max(self.path.get_content_ready_time());
                let empty_at = self.turns.offered_at.add_seconds(self.path.empty_frame_interval_s);
                let required_at = content_at.min(self.request_at.min(session.get_acknowledgement_time()).max(empty_at));
                let paced_at = self.turns.offered_at.add_seconds(self.frame_interval_s).max(served_at).max(empty_at);
                (required_at.max(served_at), optional_at.max(paced_at))
            }
        }
    }

    /// Returns when a missing frame of the peer can no longer arrive.
    pub(super) fn get_hole_deadline(&self, modem: Option<&Modem>) -> Instant {
        let arrives_at = self.session.as_ref().map_or(Instant::NEVER, |session| session.get_hole_deadline());
        modem
            .filter(|_| arrives_at != Instant::NEVER)
            .map_or(arrives_at, |modem| modem.get_handover_deadline(arrives_at))
    }

    /// Does not include the wait for a shared modem.
    pub fn get_ready_time(&self) -> Instant {
        let session_at =
            self.session.as_ref().filter(|_| !self.handshaker.has_response()).map(|session| session.get_ready_time());
        let ready_at = self.pacer.get_ready_time().max(self.turns.get_ready_time());
        ready_at.max(session_at.unwrap_or_default().min(self.get_redial_time())).max(self.next_attempt_at)
    }

    /// Counts an attempt to build a datagram, and returns whether [`MAX_ATTEMPT_COUNT`] in a row have yielded none. That
    /// is a defect. The link then pauses, so that the node still serves its other links and its timers.
    pub fn record_attempt(&mut self, now: Instant) -> bool {
        self.attempt_count += 1;
        let is_stuck = self.attempt_count == MAX_ATTEMPT_COUNT;
        if is_stuck {
            (self.attempt_count, self.next_attempt_at) = (0, now.add_seconds(STUCK_LINK_PAUSE_S));
        }
        is_stuck
    }

    /// Returns whether a recovery initiation precedes the probe that is due.
    fn is_recovery_due(&self, now: Instant) -> bool {
        let min_silence_s = match self.path.get_config().keep_alive {
            _ if self.is_on_demand() => return false,
            Some(_) => 0.0,
            None if self.path.is_fast() => 0.0,
            // Only a UDP peer has an address that can change, and a radio has no airtime to spare.
            None if self.path.is_half_duplex() => return false,
            None => RECOVERY_SILENCE_S,
        };
        self.request_at.max(self.dial_at).max(self.resume_at) <= now && self.get_silence_s(now) > min_silence_s
    }

    /// Returns the handshake message that is due, if any. `has_traffic` shortens the interval to the next attempt.
    pub fn build_handshake(&mut self, now: Instant, has_traffic: bool, rng: &mut ChaCha12Rng) -> Option<Vec<u8>> {
        let mut datagram = self.handshaker.take_response();
        if datagram.is_none() && self.session.is_none() {
            let interval_s = self.path.get_dial_interval_s(self.dial_count, has_traffic);
            let factors = if self.path.is_half_duplex() { HALF_DUPLEX_DIAL_FACTORS } else { INITIATOR_DIAL_FACTORS };
            self.dial_at = now.add_seconds(interval_s * rng.random_range(factors));
            self.dial_count += 1;
            let response_deadline = now.add_seconds(self.path.get_initiation_overlap_s());
            datagram = self.handshaker.build_initiation(rng, Initiation::Ordinary, response_deadline);
        } else if datagram.is_none() && self.is_recovery_due(now) {
            let (silence_s, is_behind_nat) = (self.get_silence_s(now), self.path.get_config().keep_alive.is_some());
            let limit_s = self.path.get_dial_interval_s(u32::MAX, is_behind_nat).max(MIN_DIAL_BACKOFF_LIMIT_S);
            let interval_s = if is_behind_nat { limit_s.min(silence_s / 2.0) } else { limit_s };
            self.dial_at = now.add_seconds(interval_s.max(self.path.get_dial_interval_s(0, true)));
            // It takes no precedence, since the peer's own initiation shows that the session is lost.
            datagram = self.handshaker.build_initiation(rng, Initiation::Recovery, now);
        }
        datagram.inspect(|datagram| {
            self.last_fill = FrameFill::default();
            self.counters.sent_bits.add_bits(BitClass::Handshake, datagram.len() * 8);
        })
    }

    pub fn begin_frame(&mut self, now: Instant, modem: Option<&Modem>, tree_count: usize) -> Option<FrameBuilder> {
        if self.get_hole_deadline(modem) <= now {
            self.session.as_mut()?.expire_holes(now);
        }
        // The answer may be waiting in the receive queue of this node's modem.
        if let Some((modem, session)) = modem.zip(self.session.as_ref().filter(|session| session.is_verdict_pending()))
        {
            let timeout_at = session.get_request_time(&self.path, self.traffic_at);
            self.request_at = modem.get_handover_deadline(timeout_at).min(timeout_at.add_seconds(MAX_RECEIVE_QUEUE_S));
        }
        self.path.throttle.expire_reduction(now);
        if let Some(modem) = modem {
            self.path.transmit_queue = modem.transmit_queue;
        }
        let limit_bytes = self.compute_limit_bytes(now, modem);
        let has_spare_airtime = self.pacer.get_utilization(now) < MAX_PARITY_UTILIZATION
            && modem.is_none_or(|modem| modem.pacer.get_utilization(now) < MAX_PARITY_UTILIZATION);
        Some(self.session.as_mut()?.begin_frame(&self.path, now, limit_bytes, has_spare_airtime, tree_count))
    }

    /// Returns the length of the longest datagram that may be offered at `now`, or 0 while content has to wait.
    fn compute_limit_bytes(&self, now: Instant, modem: Option<&Modem>) -> usize {
        let config = self.path.get_config();
        let get_bytes = if self.is_on_demand() { Pacer::get_budget_bytes } else { Pacer::get_available_bytes };
        let wire_bytes =
            get_bytes(&self.pacer, now).min(modem.map_or(usize::MAX, |modem| get_bytes(&modem.pacer, now)));
        let limit_bytes = (wire_bytes - wire_bytes % config.block_bytes - config.frame_overhead_bytes)
            .min(self.path.get_throttled_frame_bytes())
            .min(self.path.get_max_frame_bytes())
            .min(self.path.get_timeout_limit_bytes());
        if now < self.path.get_content_ready_time() { 0 } else { limit_bytes }
    }

    /// Returns `None` if `frame` has no content and no empty frame is due.
    pub fn finish_frame(&mut self, now: Instant, mut frame: FrameBuilder) -> Option<Vec<u8>> {
        let is_mailbox = self.is_mailbox();
        let is_request = match self.is_on_demand() {
            true if is_mailbox => self.is_mailbox_request_due(),
            true => self.is_on_demand_request_due(now),
            false => self.request_at <= now,
        };
        let session = self.session.as_mut()?;
        let is_due = is_mailbox || is_request || session.get_acknowledgement_time() <= now;
        let has_body = frame.has_content() || frame.has_hints() || session.write_parity(&mut frame);
        if !has_body && !is_due && session.get_optional_frame_time() > now {
            return None;
        }
        // An alternating peer takes its turn only if it has something to answer.
        let is_request = is_request || frame.has_content() && self.turns.is_alternating(now);
        let is_full = frame.body.get_bit_count() + TYPICAL_MESSAGE_BITS > frame.target_bits;
        self.last_fill = FrameFill {
            has_content: frame.has_content(),
            is_full: is_full && frame.has_content(),
            is_background: frame.is_background,
        };
        let (number, has_data) = (frame.number, frame.has_data);
        let (datagram, bit_counts) =
            session.finish_frame(&self.path, self.turns.get_start_time(&self.path, now), frame, is_request);
        self.counters.sent_bits.add_counts(&bit_counts);
        self.counters.sent_frames += 1;
        let wire_bytes = self.path.get_config().get_wire_bytes(datagram.len());
        self.path.flight.iter_mut().for_each(|flight| flight.record_frame(wire_bytes));
        self.has_resend = false;
        if is_mailbox {
            self.record_mailbox_frame(now, number, has_data, is_request);
        } else if is_request || self.last_fill.has_content {
            self.on_demand.record_request(now, derive_random_fraction(&datagram));
        }
        self.set_traffic_time(self.traffic_at);
        Some(datagram)
    }

    /// Charges a datagram that is offered at `now` to the link and its modem.
    pub fn record_offer(&mut self, now: Instant, datagram: &[u8], mut modem: Option<&mut Modem>) {
        self.attempt_count = 0;
        let datagram_bytes = datagram.len();
        self.mailbox.record_offer(now);
        let wire_bytes = self.path.get_config().get_wire_bytes(datagram_bytes);
        self.counters.sent_bits.add_bits(BitClass::ModemOverhead, (wire_bytes - datagram_bytes) * 8);
        self.turns.record_offer(&self.path, now, datagram_bytes);
        let reception_s = self.path.get_peer_modem_airtime_s(datagram_bytes);
        self.path.throttle.record_offer(now, reception_s, self.last_fill.has_content);
        let interval_s = self.frame_interval_s.min(reception_s + MAX_FRAME_GAP_S);
        self.next_data_at = if self.last_fill.is_full { now } else { now.add_seconds(interval_s) };
        let link_s = self.turns.busy_until.get_seconds_since(now);
        if self.turns.is_alternating(now) {
            self.turns.await_reply(&self.path, derive_random_fraction(datagram));
        }
        let modem_s = modem.as_ref().map_or(0.0, |modem| self.path.get_preamble_s() + modem.get_airtime_s(wire_bytes));
        let modem_pacer = modem.as_mut().map(|modem| (modem_s, &mut modem.pacer));
        for (airtime_s, pacer) in std::iter::once((link_s, &mut self.pacer)).chain(modem_pacer) {
            pacer.record_offer(now, wire_bytes, airtime_s);
            if self.last_fill.has_content && !self.last_fill.is_background {
                pacer.record_content(now, airtime_s);
            }
        }
        if let Some(modem) = modem {
            modem.transmit_queue.record_offer(now, modem_s);
        }
    }
}

/// The state that decides whether content is sent, for the protocol log.
impl fmt::Display for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "responsive={} paused={} bps={:.0} share={:.2} timeout_s={:.1} frame_interval_s={:.1}",
            self.session.as_ref().is_some_and(|session| session.is_responsive()),
            self.path.rate.is_paused(),
            self.path.bps,
            self.path.throttle.get_reduced_share().unwrap_or(1.0),
            self.path.get_response_timeout_s(),
            self.frame_interval_s,
        )
    }
}
