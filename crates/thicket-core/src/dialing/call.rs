//! One call: its tokens, the fill of the modem's buffer, and its end.

use super::tuning::*;
use crate::message::ServerId;
use crate::time::Instant;

/// A frame that is too short to be a datagram. It is not authenticated, and can only misdirect or end its own call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Token {
    /// The first frame of a call. Not every modem reports who is calling.
    Caller(ServerId),
    /// The sender has nothing to send after this many of the receiver's datagrams, modulo 256.
    Idle(u8),
}

impl Token {
    pub fn decode(frame: &[u8]) -> Option<Self> {
        match *frame {
            [count] => Some(Self::Idle(count)),
            [high, low] => Some(Self::Caller(ServerId(u16::from_be_bytes([high, low])))),
            _ => None,
        }
    }

    pub fn encode(self) -> Vec<u8> {
        match self {
            Self::Idle(count) => vec![count],
            Self::Caller(server) => server.0.to_be_bytes().to_vec(),
        }
    }
}

/// Counts the datagrams of a call, in order to tell when neither end has any left or in flight.
#[derive(Default)]
pub(super) struct FrameCounts {
    sent_count: u32,
    received_count: u32,
    /// `received_count` at the last datagram sent.
    acknowledged_count: u32,
    /// `sent_count` and `received_count` at the last [`Token::Idle`] sent.
    announced: Option<(u32, u32)>,
    /// The peer's [`Token::Idle`], unless a datagram has followed it.
    peer_idle_count: Option<u8>,
}

impl FrameCounts {
    pub fn record_sent_datagram(&mut self) {
        (self.sent_count, self.acknowledged_count) = (self.sent_count + 1, self.received_count);
    }

    pub fn record_received_datagram(&mut self) {
        (self.received_count, self.peer_idle_count) = (self.received_count + 1, None);
    }

    pub fn record_peer_idle(&mut self, count: u8) {
        self.peer_idle_count = Some(count);
    }

    /// Returns whether the peer has read all datagrams, and has none left.
    pub fn is_complete(&self) -> bool {
        self.peer_idle_count == Some(self.sent_count as u8)
    }

    /// Each turn of the channel takes seconds, so upkeep gets none of its own: it opens the call or answers a burst of the peer.
    pub fn may_send_upkeep(&self) -> bool {
        let is_turn_open = self.announced.is_none_or(|(_, received_count)| received_count != self.received_count);
        is_turn_open && (self.received_count == 0 || self.peer_idle_count.is_some())
            || self.received_count - self.acknowledged_count >= MAX_UNACKNOWLEDGED_DATAGRAMS
    }

    /// Returns the token that follows this end's last datagram, or answers the peer's token.
    pub fn poll_idle_token(&mut self, is_outgoing: bool) -> Option<Token> {
        let counts = (self.sent_count, self.received_count);
        let has_sent = self.announced.map_or(is_outgoing || self.sent_count > 0, |(sent, _)| sent != self.sent_count);
        let is_due = has_sent || self.peer_idle_count.is_some() && self.announced != Some(counts);
        is_due.then(|| {
            self.announced = Some(counts);
            Token::Idle(self.received_count as u8)
        })
    }
}

#[derive(Clone, Copy)]
pub(super) struct Call {
    pub connected_at: Instant,
    pub is_outgoing: bool,
    pub needs_caller_token: bool,
    reported_bytes: usize,
    /// What has been written, and no report includes yet.
    unreported_bytes: usize,
    /// The last decrease between two reports, which is what the modem delivers in one transmission.
    burst_bytes: usize,
    /// When the buffer is empty at the link's rate. `None` once the modem has reported its buffer.
    estimated_empty_at: Option<Instant>,
}

impl Call {
    pub fn new(now: Instant, is_outgoing: bool) -> Self {
        let needs_caller_token = is_outgoing;
        Self {
            connected_at: now,
            is_outgoing,
            needs_caller_token,
            unreported_bytes: 0,
            reported_bytes: 0,
            burst_bytes: 0,
            estimated_empty_at: Some(now),
        }
    }

    pub fn record_buffer(&mut self, byte_count: usize) {
        // A delivery takes seconds, so by then the modem has read all earlier writes.
        if byte_count < self.reported_bytes {
            (self.burst_bytes, self.unreported_bytes) = (self.reported_bytes - byte_count, 0);
        }
        self.unreported_bytes = self.unreported_bytes.saturating_sub(byte_count.saturating_sub(self.reported_bytes));
        (self.reported_bytes, self.estimated_empty_at) = (byte_count, None);
    }

    pub fn record_offer(&mut self, now: Instant, byte_count: usize, bps: f64) {
        self.unreported_bytes += byte_count;
        self.estimated_empty_at =
            self.estimated_empty_at.map(|time| time.max(now).add_seconds(8.0 * byte_count as f64 / bps));
    }

    /// Returns when the buffer takes another datagram. An urgent message waits behind it, and a modem with an empty one gives up its turn.
    pub fn get_space_time(&self, bps: f64) -> Instant {
        let limit_bytes =
            ((BUFFER_S * bps / 8.0) as usize).max(BUFFER_BURSTS * self.burst_bytes).clamp(1, MAX_BUFFER_BYTES);
        match self.estimated_empty_at {
            Some(time) => time.subtract_seconds(8.0 * limit_bytes as f64 / bps),
            None if self.reported_bytes + self.unreported_bytes < limit_bytes => Instant::default(),
            None => Instant::NEVER,
        }
    }

    /// The arguments are when another peer of the modem is due for an urgent call, and for any other.
    pub fn get_end_time(&self, urgent_at: Instant, normal_at: Instant) -> Instant {
        let urgent_end = urgent_at.max(self.connected_at.add_seconds(MIN_CALL_S));
        let normal_end = normal_at.max(self.connected_at.add_seconds(SHARED_CALL_S));
        urgent_end.min(normal_end).min(self.connected_at.add_seconds(MAX_CALL_S))
    }
}
