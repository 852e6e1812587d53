//! The interface between the protocol and its driver.
#![allow(unused_variables)]

use std::collections::VecDeque;
use std::sync::Arc;

use crate::*;

/// A datagram to offer to a link now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub link: LinkId,
    pub datagram: Vec<u8>,
    /// The text messages that the datagram carries in whole or in part, for tracing.
    pub messages: Vec<MessageId>,
}

/// Returns the X25519 public key of `private_key`, which is any 32 random bytes.
pub fn derive_public_key(private_key: &Key) -> Key {
    use snow::resolvers::CryptoResolver;
    let mut dh = snow::resolvers::DefaultResolver.resolve_dh(&snow::params::DHChoice::Curve25519).unwrap();
    dh.set(private_key);
    dh.pubkey().try_into().unwrap()
}

/// One server's protocol state. This revision shows local messages only and does not use its links.
///
/// After one or more inputs (`handle_*`, `send_*`, room changes), the driver calls, in this order:
/// 1. [`Self::commit`], and acknowledges the accepted sends to their clients only if it succeeds;
/// 2. [`Self::poll_transmit`] and then [`Self::poll_event`], each until it returns `None`;
/// 3. [`Self::poll_timeout`], and calls [`Self::handle_timeout`] at that time.
///
/// `now` never decreases. After a storage failure the node rolls back, behaves as if it had crashed, and restarts by
/// itself once writes succeed.
pub struct Node<S> {
    storage: S,
    config: Config,
    next_id: MessageId,
    minute: u32,
    events: VecDeque<Event>,
}

impl<S: Storage> Node<S> {
    /// `seed` must be secret and different at every start. `unix_time_s` is the wall clock at `now`.
    pub fn new(
        config: Config,
        storage: S,
        seed: [u8; 32],
        now: Instant,
        unix_time_s: u64,
    ) -> Result<Self, ConfigError> {
        config.validate()?;
        let incarnation = u32::from_be_bytes([seed[0], seed[1], seed[2], seed[3]]);
        let next_id = MessageId { log: LogId { origin: config.server, incarnation }, sequence: 1 };
        Ok(Self { storage, config, next_id, minute: (unix_time_s / 60) as u32, events: VecDeque::new() })
    }

    /// Reports that the wall clock reads `unix_time_s` at `now`. It is needed only after a clock step.
    pub fn set_wall_clock(&mut self, now: Instant, unix_time_s: u64) {
        self.minute = (unix_time_s / 60) as u32;
    }

    /// Returns `None` if the datagram was dropped. Otherwise returns, for tracing, the text messages decoded from it,
    /// including those that were stored already.
    pub fn handle_datagram(&mut self, now: Instant, link: LinkId, datagram: &[u8]) -> Option<Vec<MessageId>> {
        None
    }

    pub fn handle_timeout(&mut self, now: Instant) {}

    /// Writes a message in the open transaction. It is saved once [`Self::commit`] succeeds.
    pub fn send_message(&mut self, now: Instant, draft: Draft) -> Result<MessageId, SendError> {
        let Draft { room, kind, priority, user, payload } = draft;
        let (id, text_model) = (self.next_id, self.config.text_model);
        let message =
            Arc::new(Message { id, room, kind, priority, user, sent_minute: self.minute, text_model, payload });
        self.next_id.sequence += 1;
        self.storage.insert_message(&message)?;
        self.storage.show_message(&message, Delivery::InOrder)?;
        self.events.push_back(Event::Shown(message, Delivery::InOrder));
        Ok(id)
    }

    pub fn send_hint(&mut self, now: Instant, user: Arc<str>, kind: HintKind) {}

    /// Starts to receive and show the messages of `room`. The membership is durable once committed.
    pub fn join_room(&mut self, now: Instant, room: RoomId) {}

    /// Undoes [`Self::join_room`]. A server stays in its configured rooms.
    pub fn leave_room(&mut self, now: Instant, room: RoomId) {}

    /// Fetches, at catch-up priority, the messages of this server's rooms that are among the last `depth` messages of
    /// `origin` and were skipped because the server was not in their room. They are shown as [`Delivery::History`].
    pub fn fetch_history(&mut self, now: Instant, origin: ServerId, depth: u32) {}

    /// Makes all inputs so far durable.
    pub fn commit(&mut self, now: Instant) -> Result<(), StorageError> {
        self.storage.commit().inspect_err(|_| {
            self.storage.roll_back();
            self.events.clear();
        })
    }

    /// Builds the next datagram that a link can take at `now`.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        None
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Returns when to call [`Self::handle_timeout`] next.
    pub fn poll_timeout(&self) -> Instant {
        Instant::NEVER
    }

    /// Returns up to `limit` messages of this server's rooms that wait for earlier messages of their origin.
    pub fn list_held_messages(&mut self, limit: usize) -> Vec<Arc<Message>> {
        Vec::new()
    }

    pub fn get_status(&self, now: Instant) -> Status {
        Status::default()
    }

    pub fn get_storage(&self) -> &S {
        &self.storage
    }

    /// Lets the application add its own writes, such as an idempotency key, to the open transaction. The application
    /// must leave commit and rollback to the node.
    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.storage
    }

    /// Stops the node and discards its uncommitted writes, as a crash does.
    pub fn into_storage(mut self) -> S {
        self.storage.roll_back();
        self.storage
    }
}
