//! Decides when a connected modem dials, whom, and when it hangs up. `docs/protocol/calls.md` has the rules.
//!
//! A [`Dialer`] serves the on-demand links of one modem. Like the node, it has no I/O, so the server and the simulator share it.

mod call;
mod framing;
mod peer;
mod tuning;

use std::ops::Range;
use std::time::Duration;

use call::{Call, Token};
pub use framing::{StreamDecoder, StreamItem, encode_stream_frame};
use peer::Peer;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use tuning::*;

use crate::engine::Transmit;
use crate::message::{LinkId, ServerId};
use crate::node::Node;
use crate::storage::Storage;
use crate::time::Instant;

/// A frame of at most this length is a token, and no datagram.
pub const MAX_TOKEN_BYTES: usize = 2;

/// A link of the modem. No two have the same `peer`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct DialLink {
    pub link: LinkId,
    pub peer: ServerId,
    pub bps: f64,
    /// How long a normal message waits for others to share its call.
    pub batch_delay: Duration,
    /// About the longest time without a call, and the limit of the backoff.
    pub check_interval: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallEvent {
    /// The device works, has no call, and does not answer yet.
    Ready,
    Failed,
    /// The modem has begun to transmit.
    Keyed,
    /// The modem is transmitting its answer to a call. Not every driver reports it.
    Answering,
    Connected {
        is_outgoing: bool,
    },
    /// A call or an attempt has ended.
    Disconnected,
    /// The bytes that the modem has yet to deliver.
    Buffer(usize),
    /// Whether other stations are using the frequency.
    Busy(bool),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum CallCommand {
    /// Whether to answer calls. It is given only between calls.
    Listen(bool),
    Dial(LinkId),
    /// The device keeps the boundaries of frames, which are datagrams and tokens.
    SendDatagram(Transmit),
    SendToken(Vec<u8>),
    /// Delivers the buffer first.
    HangUp,
    Abort,
}

/// What a modem is doing with one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct CallStatus {
    pub is_dialing: bool,
    pub is_connected: bool,
    pub dial_count: u64,
    /// The calls in either direction.
    pub call_count: u64,
    /// The attempts since the peer was last heard.
    pub failure_count: u32,
}

enum State {
    /// The device has failed, or has not been opened yet.
    Down,
    Idle,
    Dialing {
        peer: ServerId,
        deadline: Instant,
        /// Until the modem keys the radio, when the attempt counts as deferred.
        keying_deadline: Instant,
    },
    Answering,
    Connected(Call),
    /// Waits for [`CallEvent::Disconnected`].
    Closing {
        peer: Option<ServerId>,
        deadline: Instant,
        is_aborted: bool,
    },
}

pub struct Dialer {
    server: ServerId,
    peers: Vec<Peer>,
    state: State,
    /// The other end of the current or the last call. A modem with two ports may hand over data before or after its reports.
    stream_peer: Option<ServerId>,
    /// Whether `stream_peer` is that of the current call.
    is_stream_open: bool,
    counts: call::FrameCounts,
    is_listening: bool,
    busy_since: Option<Instant>,
    /// When the frequency was last in use.
    idle_since: Instant,
    /// Since when the device has been down or silenced.
    unavailable_since: Option<Instant>,
    /// Between 0 and 1, and drawn anew whenever the frequency becomes idle.
    slot_share: f64,
    /// The last series of calls between which no other station could call in. Polls do not extend it, or they would never end.
    busy_period: Range<Instant>,
    is_polling: bool,
    timeout: Instant,
    rng: ChaCha12Rng,
}

impl Dialer {
    /// `server` is this server. `seed` must differ between servers.
    pub fn new(now: Instant, server: ServerId, links: &[DialLink], seed: [u8; 32]) -> Self {
        let mut dialer = Self {
            server,
            peers: Vec::new(),
            state: State::Down,
            stream_peer: None,
            is_stream_open: false,
            counts: Default::default(),
            is_listening: false,
            busy_since: None,
            idle_since: now,
            unavailable_since: None,
            slot_share: 0.0,
            busy_period: now..now,
            is_polling: false,
            timeout: now,
            rng: ChaCha12Rng::from_seed(seed),
        };
        dialer.set_links(now, links);
        dialer
    }

    /// A peer that stays keeps its call and its backoff.
    pub fn set_links(&mut self, now: Instant, links: &[DialLink]) {
        let previous = std::mem::take(&mut self.peers);
        let build_peer = |&config: &DialLink| {
            let peer = previous.iter().find(|peer| peer.config.peer == config.peer);
            let mut peer = peer.copied().unwrap_or_else(|| Peer::new(now, config, self.rng.random()));
            peer.config = config;
            peer
        };
        self.peers = links.iter().map(build_peer).collect();
    }

    fn find_peer(&mut self, server: Option<ServerId>) -> Option<&mut Peer> {
        self.peers.iter_mut().find(|peer| Some(peer.config.peer) == server)
    }

    /// Returns the peer of the current attempt or call.
    fn get_current_peer(&self) -> Option<ServerId> {
        match self.state {
            State::Dialing { peer, .. } => Some(peer),
            State::Closing { peer, .. } => peer,
            _ => self.stream_peer.filter(|_| self.is_stream_open),
        }
    }

    pub fn get_status(&self, link: LinkId) -> Option<CallStatus> {
        let peer = self.peers.iter().find(|peer| peer.config.link == link)?;
        let is_current = self.get_current_peer() == Some(peer.config.peer);
        Some(CallStatus {
            is_dialing: is_current && matches!(self.state, State::Dialing { .. }),
            is_connected: is_current && matches!(self.state, State::Connected(_)),
            ..peer.status
        })
    }

    pub fn handle_event<S: Storage + 'static>(&mut self, now: Instant, node: &mut Node<S>, event: CallEvent) {
        if matches!(event, CallEvent::Connected { .. }) && now.get_seconds_since(self.busy_period.end) > CALL_IN_GAP_S {
            self.busy_period = now..now;
        }
        match (event, &mut self.state) {
            (CallEvent::Ready, _) => {
                self.end_call(now, node);
                (self.is_listening, self.busy_since) = (false, None);
            }
            (CallEvent::Failed, _) => {
                self.end_call(now, node);
                self.state = State::Down;
            }
            (_, State::Down) => {}
            (CallEvent::Disconnected, State::Idle) if !self.is_stream_open => {}
            (CallEvent::Disconnected, _) => self.end_call(now, node),
            (CallEvent::Connected { is_outgoing: true }, &mut State::Dialing { peer, .. }) => {
                self.start_stream(peer);
                self.state = State::Connected(Call::new(now, true));
            }
            (CallEvent::Answering, state) => *state = State::Answering,
            // The caller's token names the peer. An attempt that succeeds after its abort gets none, and times out.
            (CallEvent::Connected { .. }, state) => *state = State::Connected(Call::new(now, false)),
            (CallEvent::Buffer(byte_count), State::Connected(call)) => call.record_buffer(byte_count),
            (CallEvent::Keyed, State::Dialing { keying_deadline, .. }) => *keying_deadline = Instant::NEVER,
            (CallEvent::Buffer(_) | CallEvent::Keyed, _) => {}
            (CallEvent::Busy(true), _) => self.busy_since = self.busy_since.or(Some(now)),
            (CallEvent::Busy(false), _) => {
                if self.busy_since.take().is_some() {
                    self.record_idle_frequency(now);
                }
            }
        }
    }

    /// Returns the link for which `frame` is a datagram. The driver passes it to the node, and calls [`Self::record_authentic_frame`]
    /// if the node accepts it.
    pub fn handle_frame(&mut self, frame: &[u8]) -> Option<LinkId> {
        match Token::decode(frame) {
            Some(Token::Caller(_)) if self.is_stream_open => {}
            Some(Token::Caller(server)) => self.start_stream(server),
            Some(Token::Idle(count)) => self.counts.record_peer_idle(count),
            None => {
                self.counts.record_received_datagram();
                return self.find_peer(self.stream_peer).map(|peer| peer.config.link);
            }
        }
        None
    }

    pub fn record_authentic_frame(&mut self) {
        self.find_peer(self.stream_peer).into_iter().for_each(Peer::record_contact);
    }

    /// A peer whose last call ended before the result has had no chance to call in for too long, and is polled.
    fn get_poll_limit(&self) -> Instant {
        let interval_s = MIN_POLL_INTERVAL_S.max(POLL_INTERVAL_PER_PEER_S * self.peers.len() as f64);
        let limit = self.busy_period.end.subtract_seconds(interval_s);
        if self.busy_period.start < limit { limit } else { Instant::default() }
    }

    fn start_stream(&mut self, server: ServerId) {
        (self.stream_peer, self.is_stream_open, self.counts) = (Some(server), true, Default::default());
        self.find_peer(Some(server)).into_iter().for_each(Peer::start_call);
    }

    fn record_idle_frequency(&mut self, now: Instant) {
        (self.idle_since, self.slot_share) = (now, self.rng.random());
    }

    fn end_call<S: Storage + 'static>(&mut self, now: Instant, node: &mut Node<S>) {
        let (server, random) = (self.get_current_peer(), self.rng.random());
        if let Some(peer) = self.find_peer(server) {
            peer.end_call(now, random);
            node.report_link_interruption(now, peer.config.link);
        }
        if !std::mem::take(&mut self.is_polling) && self.is_stream_open {
            self.busy_period.end = now;
        }
        (self.state, self.is_stream_open) = (State::Idle, false);
        self.record_idle_frequency(now);
    }

    /// Call it after each commit of `node` and at [`Self::poll_timeout`], until it returns `None`. While `is_silenced`, the modem
    /// neither dials nor answers.
    pub fn poll_command<S: Storage + 'static>(
        &mut self,
        now: Instant,
        node: &mut Node<S>,
        is_silenced: bool,
    ) -> Option<CallCommand> {
        self.timeout = Instant::NEVER;
        self.report_reachability(now, node, is_silenced);
        if let State::Dialing { keying_deadline, .. } = self.state {
            self.has_reached(now, keying_deadline);
        }
        match self.state {
            State::Down => None,
            State::Dialing { .. }
            | State::Answering
            | State::Connected(_)
            | State::Closing { is_aborted: false, .. }
                if is_silenced =>
            {
                // This is no failure of the peer.
                self.find_peer(self.get_current_peer()).into_iter().for_each(Peer::excuse_attempt);
                Some(self.close_call(now, true))
            }
            State::Dialing { peer, keying_deadline, .. } if now >= keying_deadline => {
                self.find_peer(Some(peer)).into_iter().for_each(Peer::defer_attempt);
                Some(self.close_call(now, true))
            }
            State::Dialing { deadline, .. } | State::Closing { deadline, is_aborted: false, .. } => {
                self.has_reached(now, deadline).then(|| self.close_call(now, true))
            }
            State::Closing { deadline, is_aborted: true, .. } => {
                self.has_reached(now, deadline).then(|| self.end_call(now, node))?;
                self.poll_command(now, node, is_silenced)
            }
            State::Answering => None,
            State::Connected(_) => self.continue_call(now, node),
            State::Idle if self.is_listening == is_silenced => {
                self.is_listening = !is_silenced;
                Some(CallCommand::Listen(self.is_listening))
            }
            State::Idle if is_silenced => None,
            State::Idle => self.start_call(now, node),
        }
    }

    /// Holds after [`Self::poll_command`] has returned `None`.
    pub fn poll_timeout(&self) -> Instant {
        self.timeout
    }

    /// Returns whether `time` has come, and otherwise sets the timeout.
    fn has_reached(&mut self, now: Instant, time: Instant) -> bool {
        if time > now {
            self.timeout = self.timeout.min(time);
        }
        time <= now
    }

    fn report_reachability<S: Storage + 'static>(&mut self, now: Instant, node: &mut Node<S>, is_silenced: bool) {
        let is_unavailable = is_silenced || matches!(self.state, State::Down);
        self.unavailable_since = is_unavailable.then(|| self.unavailable_since.unwrap_or(now));
        let deadline = self.unavailable_since.unwrap_or(Instant::NEVER).add_seconds(UNAVAILABLE_TIMEOUT_S);
        let is_available = !self.has_reached(now, deadline);
        for peer in &self.peers {
            node.set_link_reachable(now, peer.config.link, is_available && peer.is_reachable());
        }
    }

    fn close_call(&mut self, now: Instant, is_aborted: bool) -> CallCommand {
        let deadline = now.add_seconds(if is_aborted { ABORT_TIMEOUT_S } else { HANG_UP_TIMEOUT_S });
        self.state = State::Closing { peer: self.get_current_peer(), deadline, is_aborted };
        if is_aborted { CallCommand::Abort } else { CallCommand::HangUp }
    }

    /// Returns when the frequency may be taken. Urgent calls get the first slots after each use of it.
    fn get_access_time(&self, is_urgent: bool) -> Instant {
        let (slots_s, busy_timeout_s) =
            if is_urgent { (URGENT_SLOTS_S, URGENT_BUSY_TIMEOUT_S) } else { (NORMAL_SLOTS_S, NORMAL_BUSY_TIMEOUT_S) };
        let idle_since =
            self.busy_since.map_or(self.idle_since, |time| time.add_seconds(busy_timeout_s).max(self.idle_since));
        idle_since.add_seconds(slots_s.start + self.slot_share * (slots_s.end - slots_s.start))
    }

    fn start_call<S: Storage + 'static>(&mut self, now: Instant, node: &mut Node<S>) -> Option<CallCommand> {
        let (mut candidates, poll_limit) = (Vec::new(), self.get_poll_limit());
        for index in 0..self.peers.len() {
            let peer = self.peers[index];
            let [urgent_at, normal_at] = peer.get_dial_times(node.get_demand(now, peer.config.link));
            let poll_at = peer.get_poll_time(poll_limit);
            for (due_at, is_urgent, is_poll) in
                [(urgent_at, true, false), (normal_at, false, false), (poll_at, false, true)]
            {
                if self.has_reached(now, due_at.max(self.get_access_time(is_urgent))) {
                    candidates.push((!is_urgent, due_at, index, is_poll));
                }
            }
        }
        let (is_normal, _, index, is_poll) = candidates.into_iter().min()?;
        self.is_polling = is_poll;
        let peer = &mut self.peers[index];
        let extension = ATTEMPT_EXTENSIONS[usize::from(self.server > peer.config.peer)].clone();
        let deadline = now.add_seconds(peer.start_attempt(now, !is_normal, self.rng.random_range(extension)));
        self.state =
            State::Dialing { peer: peer.config.peer, deadline, keying_deadline: now.add_seconds(KEYING_TIMEOUT_S) };
        Some(CallCommand::Dial(peer.config.link))
    }

    fn continue_call<S: Storage + 'static>(&mut self, now: Instant, node: &mut Node<S>) -> Option<CallCommand> {
        let State::Connected(mut call) = self.state else { return None };
        let Some(&mut Peer { config, .. }) = self.find_peer(self.get_current_peer()) else {
            let is_unknown = self.is_stream_open;
            let is_over = is_unknown || self.has_reached(now, call.connected_at.add_seconds(CALLER_TOKEN_TIMEOUT_S));
            return is_over.then(|| self.close_call(now, true));
        };
        let demand = node.get_demand(now, config.link);
        let (mut urgent_at, mut normal_at) = (Instant::NEVER, Instant::NEVER);
        for peer in self.peers.iter().filter(|peer| peer.config.link != config.link) {
            let times = peer.get_dial_times(node.get_demand(now, peer.config.link));
            (urgent_at, normal_at) = (urgent_at.min(times[0]), normal_at.min(times[1]));
        }
        let upkeep_at = if self.counts.may_send_upkeep() { demand.upkeep_at } else { Instant::NEVER };
        let due_at = demand.urgent_at.min(demand.normal_at).min(upkeep_at);
        let urgent_at = if demand.urgent_at <= now { Instant::NEVER } else { urgent_at };
        if self.counts.is_complete() && due_at > now || self.has_reached(now, call.get_end_time(urgent_at, normal_at)) {
            return Some(self.close_call(now, false));
        }
        let is_due = self.has_reached(now, due_at);
        let command = if std::mem::take(&mut call.needs_caller_token) {
            CallCommand::SendToken(Token::Caller(self.server).encode())
        } else if is_due && !self.has_reached(now, call.get_space_time(config.bps)) {
            return None;
        } else if let Some(transmit) = is_due.then(|| node.poll_link_transmit(now, config.link)).flatten() {
            call.record_offer(now, transmit.datagram.len(), config.bps);
            self.counts.record_sent_datagram();
            self.find_peer(Some(config.peer))?.record_offer();
            CallCommand::SendDatagram(transmit)
        } else {
            CallCommand::SendToken(self.counts.poll_idle_token(call.is_outgoing)?.encode())
        };
        self.state = State::Connected(call);
        Some(command)
    }
}
