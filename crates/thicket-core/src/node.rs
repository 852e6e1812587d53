//! The interface between the protocol and its driver, and the rule that nothing leaves the node before it is durable.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use crate::config::Config;
use crate::config_error::ConfigError;
use crate::engine::{Engine, NetTransmit, Transmit};
use crate::event::{Event, SendError};
use crate::message::NetId;
use crate::message::{
    Draft, Hint, HintKind, LinkId, LogId, MAX_DRAFT_BYTES, MAX_USER_NAME_BYTES, Message, MessageId, MessageKind,
    RoomId, ServerId,
};
use crate::status::{PreviousCounters, Status, SurveyStatus, TreeStatus};
use crate::storage::{Storage, StorageError, Store};
use crate::time::Instant;
use crate::wire::descriptor::Placement;
use crate::wire::receipt::Receipts;

/// The interval between attempts to restart after a storage failure.
const RESTART_INTERVAL_S: f64 = 3.0;
/// A catch-up can show thousands of held messages in one commit. The event buffers then shrink to this capacity.
const RETAINED_EVENT_CAPACITY: usize = 64;

pub(crate) struct Failure {
    error: StorageError,
    restart_at: Instant,
    status: Box<Status>,
}

/// One server's protocol state.
///
/// After one or more inputs (`handle_*`, `send_*`, room changes), the driver calls, in this order:
/// 1. [`Self::commit`], and acknowledges the accepted sends to their clients only if it succeeds;
/// 2. [`Self::poll_transmit`] and then [`Self::poll_event`], each until it returns `None`;
/// 3. [`Self::poll_timeout`], and calls [`Self::handle_timeout`] at that time.
///
/// `now` never decreases. After a storage failure the node rolls back, behaves as if it had crashed, and restarts by
/// itself once writes succeed.
pub struct Node<S> {
    pub(crate) config: Arc<Config>,
    rng: ChaCha12Rng,
    pub(crate) engine: Result<Box<Engine>, Failure>,
    /// A monotonic time, and the Unix time in seconds at that moment.
    wall_clock: (Instant, u64),
    committed_at: Instant,
    has_uncommitted_input: bool,
    events: VecDeque<Event>,
    previous_counters: PreviousCounters,
    store: Store<S>,
}

impl<S: Storage + 'static> Node<S> {
    /// `seed` must be secret and different at every start. `unix_time_s` is the wall clock at `now`.
    pub fn new(
        config: Config,
        storage: S,
        seed: [u8; 32],
        now: Instant,
        unix_time_s: u64,
    ) -> Result<Self, ConfigError> {
        config.validate()?;
        let (config, mut rng, mut store) =
            (Arc::new(config), ChaCha12Rng::from_seed(seed), Store { error: None, storage });
        Ok(Self {
            engine: start_engine(now, &config, &mut store, &mut rng),
            config,
            rng,
            wall_clock: (now, unix_time_s),
            committed_at: now,
            has_uncommitted_input: true,
            events: VecDeque::new(),
            previous_counters: PreviousCounters::default(),
            store,
        })
    }

    /// Discards the uncommitted writes, and restarts the protocol with `config`. The counters continue: `previous_links`
    /// has, for each of `config.links`, its ID before the restart, or `None` if it is new.
    pub fn restart_with_config(
        &mut self,
        now: Instant,
        config: Config,
        previous_links: &[Option<LinkId>],
    ) -> Result<(), ConfigError> {
        config.validate()?;
        self.record_engine_stop(now);
        let find_counters = |link: Option<LinkId>| self.previous_counters.links.get(link?.0).copied();
        self.previous_counters.links =
            previous_links.iter().map(|&link| find_counters(link).unwrap_or_default()).collect();
        self.store.storage.roll_back();
        self.store.error = None;
        self.config = Arc::new(config);
        self.engine = start_engine(now, &self.config, &mut self.store, &mut self.rng);
        (self.committed_at, self.has_uncommitted_input) = (now, true);
        Ok(())
    }

    /// Reports that the wall clock reads `unix_time_s` at `now`. It is needed only after a clock step.
    pub fn set_wall_clock(&mut self, now: Instant, unix_time_s: u64) {
        self.wall_clock = (now, unix_time_s);
    }

    pub(crate) fn get_unix_time_s(&self, now: Instant) -> u64 {
        self.wall_clock.1.saturating_add((now - self.wall_clock.0).as_secs())
    }

    fn get_minute(&self, now: Instant) -> u32 {
        (self.get_unix_time_s(now) / 60) as u32
    }

    fn apply_input<T>(&mut self, input: impl FnOnce(&mut Engine, &mut Store) -> T) -> Result<T, StorageError> {
        let engine = self.engine.as_mut().map_err(|failure| failure.error.clone())?;
        self.has_uncommitted_input = true;
        Ok(input(engine, &mut self.store))
    }

    /// For an input that can append messages, which carry the wall clock.
    pub(crate) fn apply_timed_input<T>(
        &mut self,
        now: Instant,
        input: impl FnOnce(&mut Engine, &mut Store) -> T,
    ) -> Result<T, StorageError> {
        let minute = self.get_minute(now);
        self.apply_input(|engine, store| {
            engine.minute = minute;
            input(engine, store)
        })
    }

    /// Returns `None` if the datagram was dropped. Otherwise returns, for tracing, the text messages decoded from it,
    /// including those that were stored already.
    pub fn handle_datagram(&mut self, now: Instant, link: LinkId, datagram: &[u8]) -> Option<Vec<MessageId>> {
        self.apply_input(|engine, store| engine.handle_datagram(now, store, link, datagram)).ok()?
    }

    /// Returns whether the peer on `link` has just sent `datagram`. It lets a driver follow a peer to a new address, and
    /// does not replace [`Self::handle_datagram`].
    pub fn is_from_peer(&mut self, link: LinkId, datagram: &[u8]) -> bool {
        self.engine.as_mut().is_ok_and(|engine| engine.links[link].is_from_peer(datagram, &mut self.rng))
    }

    /// Suspends both links if `datagram`, which `link` has rejected, is from the peer of `other`, and a budget is at stake.
    pub fn check_crossed_links(&mut self, now: Instant, link: LinkId, other: LinkId, datagram: &[u8]) {
        if let Ok(engine) = &mut self.engine {
            engine.links.check_foreign_datagram(now, &self.config, [link, other], datagram, &mut self.rng);
        }
    }

    /// Returns a number that grows when [`Self::handle_datagram`] drops a frame of `link` that it had declared lost.
    pub fn count_late_frames(&self, link: LinkId) -> u64 {
        self.engine.as_ref().map_or(0, |engine| engine.links[link].counters.late_frames)
    }

    /// Returns the fragments in the last datagram from `link`, each as its message, its bytes and the bytes of all fragments.
    pub fn list_last_fragments(&self, link: LinkId) -> &[(MessageId, u32, u32)] {
        self.engine.as_ref().map_or(&[], |engine| engine.list_last_fragments(link))
    }

    /// Returns the messages in the last datagram from `link` that answer pulls, and so have left their trees.
    pub fn list_last_pulled_ids(&self, link: LinkId) -> &[MessageId] {
        self.engine.as_ref().map_or(&[], |engine| engine.list_last_pulled_ids(link))
    }

    /// Returns the messages in the last datagram from `link` that this node has requested as second copies.
    pub fn list_last_copy_ids(&self, link: LinkId) -> &[MessageId] {
        self.engine.as_ref().map_or(&[], |engine| engine.list_last_copy_ids(link))
    }

    /// Like [`Self::handle_datagram`], for a datagram from any station of `net`.
    pub fn handle_net_datagram(&mut self, now: Instant, net: NetId, datagram: &[u8]) -> Option<Vec<MessageId>> {
        self.apply_input(|engine, store| engine.handle_net_datagram(now, store, net, datagram)).ok()?
    }

    pub fn handle_timeout(&mut self, _now: Instant) {
        self.has_uncommitted_input = true;
    }

    /// Writes a message in the open transaction. It is saved once [`Self::commit`] succeeds.
    pub fn send_message(&mut self, now: Instant, draft: Draft) -> Result<MessageId, SendError> {
        validate_draft(&draft, false).map_err(SendError::InvalidDraft)?;
        self.apply_timed_input(now, |engine, store| engine.send_message(now, store, draft, None))?
    }

    /// Like [`Self::send_message`], for a kind that [has a target](MessageKind::has_target), which is a stored message of the
    /// draft's room. The draft's payload is its text, if it has any. Only a reply keeps the draft's priority.
    pub fn send_relation(&mut self, now: Instant, draft: Draft, target: MessageId) -> Result<MessageId, SendError> {
        validate_draft(&draft, true).map_err(SendError::InvalidDraft)?;
        self.apply_timed_input(now, |engine, store| engine.send_relation(now, store, draft, target))?
    }

    /// Offers a hint to the other servers. A typing hint for a room that this server is not in is ignored.
    pub fn send_hint(&mut self, now: Instant, user: Arc<str>, kind: HintKind) {
        if user.len() <= MAX_USER_NAME_BYTES {
            let hint = Hint { origin: self.config.server, user, kind, recipients: Vec::new() };
            self.apply_input(|engine, store| engine.send_hint(now, store, hint)).ok();
        }
    }

    /// Declares that `server` will never return. Its messages of which no copy turns up then become gaps, which releases
    /// the messages held behind them. The driver shuts the server out by removing its links.
    pub fn retire_server(&mut self, server: ServerId) {
        self.apply_input(|engine, store| engine.logs.retire_server(store, server)).ok();
    }

    /// Deletes the text messages of `log` below sequence number `end`, except those that are held, and this
    /// server's own from the first unsent one. A server that requests them afterwards shows a gap.
    pub fn expire_text(&mut self, log: LogId, end: u32) {
        let keeps_unsent = !self.config.is_standalone();
        self.apply_input(|engine, store| {
            engine.logs.expire_text(store, log, end, keeps_unsent);
            engine.files.end_obsolete_requests(store);
        })
        .ok();
    }

    /// Reports that messages of `log` within `sequences` were damaged and have been removed from the storage. The node shows
    /// a gap for those that it had passed, and asks its neighbours for them. Each that returns is shown as
    /// [`Delivery::Recovered`](crate::Delivery::Recovered).
    pub fn report_damage(&mut self, now: Instant, log: LogId, sequences: Range<u32>) {
        self.apply_input(|engine, store| engine.report_damage(now, store, log, sequences)).ok();
    }

    /// Derives the relations of the stored message `id` again, after a repair has lost them. If `is_released` and the message is
    /// not held, also derives its room records and acknowledgements.
    pub fn replay_message(&mut self, now: Instant, id: MessageId, is_released: bool) {
        self.apply_timed_input(now, |engine, store| engine.replay_message(now, store, id, is_released)).ok();
    }

    /// Returns whether the neighbours have said what they know of this server's earlier logs, or have had time to. A message that
    /// is sent before that shortens the wait for them.
    pub fn has_neighbor_reports(&self) -> bool {
        self.engine.as_ref().is_ok_and(|engine| engine.has_neighbor_reports())
    }

    /// Returns whether each of this server's earlier messages that a neighbour knows of is stored or declared lost. Messages of
    /// other servers may still be missing.
    pub fn has_own_messages(&self) -> bool {
        self.engine.as_ref().is_ok_and(|engine| engine.has_own_messages())
    }

    /// Returns whether this server knows that it lacks earlier messages of its own, and has a neighbour to ask for them.
    pub fn is_fetching_own_messages(&self, now: Instant) -> bool {
        self.engine.as_ref().is_ok_and(|engine| engine.is_fetching_own_messages(now))
    }

    /// Makes all inputs so far durable. If it fails, none of them has happened.
    pub fn commit(&mut self, now: Instant) -> Result<(), StorageError> {
        (self.committed_at, self.has_uncommitted_input) = (now, false);
        let minute = self.get_minute(now);
        let store: &mut Store = &mut self.store;
        let engine = match &mut self.engine {
            Ok(engine) => engine,
            Err(failure) => {
                let error = failure.error.clone();
                store.storage.roll_back();
                if now >= failure.restart_at {
                    self.engine = start_engine(now, &self.config, store, &mut self.rng);
                }
                return Err(error);
            }
        };
        engine.minute = minute;
        engine.apply_changes(now, store);
        store.run_operation(|storage| storage.commit());
        if store.error.is_none() {
            self.events.extend(engine.events.drain(..));
            engine.events.shrink_to(RETAINED_EVENT_CAPACITY);
            if engine.needs_restart {
                self.record_engine_stop(now);
                self.engine = start_engine(now, &self.config, &mut self.store, &mut self.rng);
                self.has_uncommitted_input = true;
            }
        }
        self.check_store(now)
    }

    /// Stops the engine if a storage operation has failed, because its memory may then be ahead of the disk.
    fn check_store(&mut self, now: Instant) -> Result<(), StorageError> {
        let Some(error) = self.store.error.take() else { return Ok(()) };
        self.record_engine_stop(now);
        self.engine = Err(roll_back(now, &self.config, &mut self.store, error.clone()));
        Err(error)
    }

    /// Keeps the counters of a running engine that is about to be replaced, and reports the end of its shedding.
    fn record_engine_stop(&mut self, now: Instant) {
        if self.engine.is_ok() {
            let status = self.get_status(now);
            self.events.extend(status.is_shedding.then_some(Event::Shedding(false)));
            self.previous_counters = PreviousCounters::from_status(&status);
        }
    }

    /// Builds the next datagram that a link can take at `now`.
    pub fn poll_transmit(&mut self, now: Instant) -> Option<Transmit> {
        self.poll_engine(now, Engine::poll_transmit)
    }

    /// Like [`Self::poll_transmit`], for the nets. The driver calls both.
    pub fn poll_net_transmit(&mut self, now: Instant) -> Option<NetTransmit> {
        self.poll_engine(now, Engine::poll_net_transmit)
    }

    /// Returns the index of the mode to which the modem of `net` has to be set. The driver applies it after each call of
    /// [`Self::poll_net_transmit`], before it offers the datagram.
    pub fn get_net_mode(&self, net: NetId) -> usize {
        self.engine.as_ref().map_or(0, |engine| engine.get_net_mode(net))
    }

    pub(crate) fn poll_engine<T>(
        &mut self,
        now: Instant,
        poll: impl FnOnce(&mut Engine, Instant, &mut Store) -> Option<T>,
    ) -> Option<T> {
        if self.has_uncommitted_input {
            self.commit(now).ok()?;
        }
        let minute = self.get_minute(now);
        let engine = self.engine.as_mut().ok()?;
        engine.minute = minute;
        let transmit = poll(engine, now, &mut self.store);
        self.check_store(now).ok().and(transmit)
    }

    pub fn poll_event(&mut self) -> Option<Event> {
        if self.events.is_empty() {
            self.events.shrink_to(RETAINED_EVENT_CAPACITY);
        }
        self.events.pop_front()
    }

    /// Returns when to call [`Self::handle_timeout`] next.
    pub fn poll_timeout(&self) -> Instant {
        self.engine.as_ref().map_or_else(|failure| failure.restart_at, |engine| engine.get_timeout(self.committed_at))
    }

    /// Returns up to `limit` messages of this server's rooms that wait for earlier messages of their origin.
    /// The result is valid only if the next [`Self::commit`] succeeds.
    pub fn list_held_messages(&mut self, limit: usize) -> Vec<Arc<Message>> {
        self.apply_input(|engine, store| engine.list_held_messages(store, limit)).unwrap_or_default()
    }

    /// Asks the servers of `room` whether they have this server's message `id`. Returns `false` if that query is
    /// in progress already, or if there were too many of late.
    pub fn request_receipts(&mut self, now: Instant, id: MessageId, room: RoomId) -> bool {
        self.apply_input(|engine, store| engine.request_receipts(now, store, id, room)).unwrap_or(false)
    }

    /// Returns the answers so far to [`Self::request_receipts`]. They are kept in memory for an hour.
    pub fn get_receipts(&self, id: MessageId) -> Option<&Receipts> {
        self.engine.as_ref().ok()?.receipts.get_receipts(id)
    }

    /// Asks every server how far behind it is, unless this server has asked within the last ten minutes.
    pub fn start_survey(&mut self, now: Instant) {
        self.apply_input(|engine, _| engine.start_survey(now)).ok();
    }

    /// Returns what is known of each server, from [`Self::start_survey`] and from other traffic. It is empty while storage fails.
    pub fn get_survey(&self, now: Instant) -> SurveyStatus {
        self.engine.as_ref().map(|engine| engine.get_survey(now)).unwrap_or_default()
    }

    /// Returns whether a neighbour is known to have stored this server's message `id`. After a restart, that knowledge
    /// ends at the log's first unsent message until a neighbour confirms the later ones again.
    pub fn is_forwarded(&mut self, id: MessageId) -> bool {
        self.apply_input(|engine, store| engine.is_forwarded(store, id)).unwrap_or(false)
    }

    pub fn get_status(&self, now: Instant) -> Status {
        self.previous_counters.add_to_status(match &self.engine {
            Ok(engine) => engine.get_status(now),
            Err(failure) => Status::clone(&failure.status),
        })
    }

    /// Returns a number that changes whenever the result of [`Self::list_trees`] may have.
    pub fn get_tree_revision(&self) -> u64 {
        self.engine.as_ref().map_or(0, |engine| engine.forest.revision)
    }

    /// Returns the interval that the peer on `link` has requested between frames that are not full.
    pub fn get_frame_interval_s(&self, link: LinkId) -> f64 {
        self.engine.as_ref().map_or(0.0, |engine| engine.links[link].frame_interval_s)
    }

    /// Returns whether the peer on `link` answers requests, or `None` without a session.
    pub fn is_peer_responsive(&self, link: LinkId) -> Option<bool> {
        Some(self.engine.as_ref().ok()?.links[link].session.as_ref()?.is_responsive())
    }

    /// Returns whether the peer on `link` has yet to acknowledge a control record that a message may depend on.
    pub fn has_pending_records(&self, link: LinkId) -> bool {
        let session = self.engine.as_ref().ok().and_then(|engine| engine.links[link].session.as_ref());
        session.is_some_and(|session| session.control.has_pending_records())
    }

    /// Returns whether a responsive peer has yet to acknowledge this node's query for messages of `log`, or its answer to one.
    pub fn is_search_in_transit(&self, log: LogId) -> bool {
        self.engine.as_ref().is_ok_and(|engine| engine.is_search_in_transit(log))
    }

    /// Returns whether this node takes `server` for itself or a descendant in tree `index`.
    pub fn is_in_subtree(&self, index: usize, server: ServerId) -> bool {
        self.engine.as_ref().is_ok_and(|engine| engine.forest.is_in_subtree(index, server))
    }

    /// Returns `None` if the node does not know `log`.
    pub fn find_placement(&self, log: LogId) -> Option<Placement> {
        let logs = &self.engine.as_ref().ok()?.logs;
        Some(logs[logs.find_log(log)?].extension.placement)
    }

    /// Lists this server's logs that it announces to their audiences.
    pub fn list_announced_logs(&self) -> Vec<LogId> {
        let Ok(Engine { logs, .. }) = self.engine.as_ref().map(|engine| &**engine) else { return Vec::new() };
        logs.list_own_logs()
            .iter()
            .map(|&log| &logs[log])
            .filter(|log| log.needs_announcement())
            .map(|log| log.id)
            .collect()
    }

    /// Counts the rooms of this node and its descendants in tree `index`. The messages that name one of them count as a room.
    pub fn count_subtree_rooms(&self, index: usize) -> usize {
        self.engine.as_ref().map_or(0, |engine| engine.forest.get_subtree_rooms(index).count_entries())
    }

    /// Returns [`Status::trees`] alone, in a time that does not depend on the number of logs.
    pub fn list_trees(&self) -> Vec<TreeStatus> {
        self.engine.as_ref().map(|engine| engine.forest.get_status()).unwrap_or_default()
    }

    /// Returns whether the node is recovering from its start, or receiving a long backlog. It implies [`Status::is_catching_up`].
    pub fn is_catching_up(&self) -> bool {
        self.engine.as_ref().ok().is_none_or(|engine| engine.is_catching_up())
    }

    pub fn get_storage(&self) -> &S {
        &self.store.storage
    }

    /// Lets the application add its own writes, such as an idempotency key, to the open transaction. The application
    /// must leave commit and rollback to the node.
    pub fn get_storage_mut(&mut self) -> &mut S {
        &mut self.store.storage
    }

    /// Stops the node and discards its uncommitted writes, as a crash does.
    pub fn into_storage(mut self) -> S {
        self.store.storage.roll_back();
        self.store.storage
    }
}

/// Succeeds only if the store accepts a write.
fn start_engine(
    now: Instant,
    config: &Arc<Config>,
    store: &mut Store,
    rng: &mut ChaCha12Rng,
) -> Result<Box<Engine>, Failure> {
    let engine = Engine::start(now, config.clone(), store, ChaCha12Rng::from_rng(rng)).and_then(|mut engine| {
        engine.save_logs(store);
        store.run_operation(|storage| storage.commit());
        store.error.take().map_or(Ok(Box::new(engine)), Err)
    });
    engine.map_err(|error| roll_back(now, config, store, error))
}

fn roll_back(now: Instant, config: &Config, store: &mut Store, error: StorageError) -> Failure {
    store.storage.roll_back();
    store.error = None;
    let status = Box::new(Status::load_stopped(now, config, store, &error));
    Failure { error, restart_at: now.add_seconds(RESTART_INTERVAL_S), status }
}

fn validate_draft(draft @ Draft { kind, .. }: &Draft, has_target: bool) -> Result<(), String> {
    if matches!(*kind, MessageKind::Lineage | MessageKind::TOMBSTONE | MessageKind::ACKNOWLEDGEMENT_LIST) {
        Err(format!("kind {kind:?} is reserved for the transport"))
    } else if kind.is_form() {
        Err(format!("kind {kind:?} needs send_form_message"))
    } else if *kind == MessageKind::FILE {
        Err(format!("kind {kind:?} needs send_file"))
    } else if kind.has_target() != has_target {
        Err(format!("kind {kind:?} {} a target", if has_target { "cannot have" } else { "needs" }))
    } else {
        validate_fields(draft)
    }
}

pub(crate) fn validate_fields(Draft { user, payload, .. }: &Draft) -> Result<(), String> {
    let byte_count = payload.bytes.len();
    if user.len() > MAX_USER_NAME_BYTES {
        Err(format!("user has {} bytes, but the limit is {MAX_USER_NAME_BYTES}", user.len()))
    } else if byte_count > MAX_DRAFT_BYTES {
        Err(format!("payload has {byte_count} bytes, but the limit is {MAX_DRAFT_BYTES}"))
    } else if payload.bit_count.div_ceil(8) != byte_count {
        Err(format!("payload has {byte_count} bytes, but bit_count is {}", payload.bit_count))
    } else {
        Ok(())
    }
}
