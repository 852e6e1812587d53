//! The thread that owns the protocol state machine and its storage.
//!
//! Each iteration takes every queued input, commits once, and only then transmits, publishes events and answers.

mod calls;
mod connections;
mod group_commit;
mod handle;
mod inputs;
mod modems;
mod raised_budgets;
mod recovery;
mod rooms;
mod roster;
mod serial_devices;
mod silence;
mod status;
mod udp;
mod unlisted_links;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use group_commit::{GroupCommit, MIN_HUB_LINK_COUNT};
use handle::Input;
pub use handle::{CallError, NodeHandle};
use inputs::{InputReceiver, create_input_channel};
pub use silence::MAX_RADIO_PAUSE;
use thicket_core::{Event, Instant, MessageId, MessageKind, Node, StorageError};
use thicket_store::SqliteStorage;
use thicket_store::client::messages::find_unknown_text_model;
use tokio::sync::{broadcast, mpsc, watch};

use crate::clock::Clock;
use crate::config::LinkConfig;
use crate::keys::generate_secret;
use crate::links::{Adapters, Modem, ReceivedFrame};
use crate::loaded_config::{LoadedFiles, ResolvedConfig};
use crate::roster::Roster;
use crate::status::AlertTracker;
use crate::testing::{InjectedFaults, TraceEvent, TraceWriter};

pub type SqliteNode = Node<SqliteStorage>;

const EVENT_CAPACITY: usize = 1024;
const MAX_IDLE_INTERVAL: Duration = Duration::from_secs(60);

enum BatchOutcome {
    Committed,
    /// The commit waits for further datagrams until this time.
    Deferred(Instant),
    Stopping,
}

pub(crate) struct Driver {
    node: SqliteNode,
    /// When `node` was created.
    node_start: Instant,
    files: LoadedFiles,
    resolved: ResolvedConfig,
    /// In the order of `files.config.links`, then of `files.config.nets`.
    modems: Vec<Arc<dyn Modem>>,
    adapters: Adapters,
    dialed_modems: Vec<calls::DialedModem>,
    pending_updates: connections::PendingUpdates,
    unlisted_links: unlisted_links::UnlistedLinks,
    serial_devices: serial_devices::SerialDevices,
    raised_budgets: raised_budgets::RaisedBudgets,
    /// The end of the radios' pause.
    paused_until: Instant,
    clock: Arc<Clock>,
    events: broadcast::Sender<Event>,
    roster: watch::Sender<Arc<Roster>>,
    rooms: Arc<rooms::PublishedRooms>,
    /// The last model that a stored message named and that is not loaded.
    unknown_text_model: Option<u32>,
    /// The number of [`Event::Conflict`] events, and the ID in the last one.
    conflict_count: u64,
    alert_tracker: AlertTracker,
    last_conflict_id: Option<MessageId>,
    /// Set while `roster`, or the retirements that `node` knows, may lack a stored update.
    is_roster_stale: bool,
    /// When the links may next be searched for the sender of a datagram from an unknown address.
    next_search_at: std::time::Instant,
    /// Set until `node` knows which messages a repair has lost. It must not answer a neighbour before that.
    has_unreported_losses: bool,
    /// Set at the start and by [`Event::RolledBack`], until the database has been asked.
    may_have_unreported_rollback: bool,
    was_rolled_back: bool,
    group_commit: GroupCommit,
    trace: Option<TraceWriter>,
    faults: InjectedFaults,
}

impl Driver {
    /// Opens the modems. Also returns what their devices receive, for [`NodeHandle::forward_frames`].
    pub fn new(
        files: LoadedFiles,
        resolved: ResolvedConfig,
        roster: Roster,
        storage: SqliteStorage,
    ) -> Result<(Self, mpsc::Receiver<ReceivedFrame>)> {
        let clock = Arc::new(Clock::new(files.config.testing.time_scale));
        if let Some(path) = &files.config.testing.fault_file {
            clock.set_injected_offset(InjectedFaults::load(path)?.clock_offset_s);
        }
        let trace = files.config.testing.trace_file.as_deref().map(TraceWriter::open).transpose();
        let unix_time_s = clock.get_unix_time_ms() / 1000;
        let mut node = Node::new(resolved.core.clone(), storage, generate_secret(), clock.get_now(), unix_time_s)?;
        let is_known_model = |model| files.codec.has_model(model);
        // The status reports a failure of the storage by itself.
        let unknown_model = node
            .get_storage_mut()
            .get_reader_pool()
            .read(|connection| find_unknown_text_model(connection, is_known_model));
        let (mut adapters, received_frames) = Adapters::new(clock.clone());
        let mut unlisted_links = unlisted_links::UnlistedLinks::default();
        unlisted_links.socket =
            files.config.unlisted_links.as_ref().map(|settings| adapters.open_socket(settings.bind));
        let driver = Self {
            modems: adapters.open_modems(&files.config)?,
            adapters,
            dialed_modems: Vec::new(),
            pending_updates: Default::default(),
            unlisted_links,
            serial_devices: Default::default(),
            raised_budgets: Default::default(),
            paused_until: Instant::default(),
            rooms: rooms::PublishedRooms::load(&mut node, &resolved.core)?,
            node,
            node_start: clock.get_now(),
            files,
            resolved,
            clock,
            events: broadcast::Sender::new(EVENT_CAPACITY),
            roster: watch::Sender::new(Arc::new(roster)),
            unknown_text_model: unknown_model.unwrap_or_default(),
            conflict_count: 0,
            alert_tracker: AlertTracker::default(),
            last_conflict_id: None,
            is_roster_stale: true,
            next_search_at: std::time::Instant::now(),
            has_unreported_losses: true,
            may_have_unreported_rollback: true,
            was_rolled_back: false,
            group_commit: GroupCommit::default(),
            trace: trace.context("cannot open testing.trace_file")?,
            faults: InjectedFaults::default(),
        };
        Ok((driver, received_frames))
    }

    /// Returns a handle, and the blocking function that runs the node until the handle stops it.
    pub fn into_runner(self) -> Result<(NodeHandle, impl FnOnce() -> Result<()> + Send)> {
        let (sender, receiver) = create_input_channel().context("cannot create the node's input channel")?;
        Ok((NodeHandle::new(&self, sender), move || self.run_until_stopped(receiver)))
    }

    fn run_until_stopped(mut self, mut inputs: InputReceiver) -> Result<()> {
        self.load_peer_addresses();
        self.load_pause();
        self.load_refill_time();
        self.update_dialers();
        let mut timeout = Duration::ZERO;
        loop {
            let batch = inputs
                .wait_for_batch(&self.adapters.list_sockets(), timeout)
                .context("cannot wait for the node's inputs")?;
            match batch.map_or(BatchOutcome::Stopping, |batch| self.process_batch(batch)) {
                BatchOutcome::Committed => {}
                BatchOutcome::Deferred(deadline) => {
                    timeout = self.clock.convert_to_real(deadline - self.clock.get_now());
                    continue;
                }
                BatchOutcome::Stopping => {
                    if let Err(error) = self.node.into_storage().close() {
                        tracing::error!(%error, "cannot checkpoint the write-ahead log, so the next start recovers it");
                    }
                    return Ok(());
                }
            }
            if self.may_have_unreported_rollback {
                self.report_rollback();
            }
            if self.clock.get_now() >= self.pending_updates.review_at {
                self.review_connections(self.clock.get_now());
            }
            if self.is_roster_stale {
                self.refresh_roster()?;
            }
            let idle_interval =
                (self.node.poll_timeout().min(self.pending_updates.review_at).min(self.get_dialer_timeout())
                    - self.clock.get_now())
                .min(MAX_IDLE_INTERVAL);
            timeout = self.clock.convert_to_real(idle_interval);
        }
    }

    fn process_batch(&mut self, batch: impl Iterator<Item = Input>) -> BatchOutcome {
        self.apply_injected_faults();
        self.update_wall_clock();
        if self.has_unreported_losses {
            self.report_lost_messages();
        }
        let mut completions = Vec::new();
        let (mut is_stopping, mut may_defer, mut is_broadband) = (false, true, true);
        for input in batch {
            let now = self.clock.get_now();
            may_defer &= matches!(input, Input::UdpDatagram { .. });
            match input {
                Input::Frame(frame) if self.handle_call_input(now, &frame) => {}
                Input::Frame(_) | Input::UdpDatagram { .. } if self.is_isolated() => {}
                Input::Frame(frame) => self.handle_frame(now, &frame),
                Input::UdpDatagram { socket, source, datagram } => {
                    let link_index = self.handle_udp_datagram(now, &socket, source, &datagram);
                    let link = link_index.and_then(|index| self.files.config.links.get(index));
                    is_broadband &= link.is_some_and(LinkConfig::is_broadband);
                    self.group_commit.record_datagram(now, datagram.len());
                }
                Input::Call(operation) => {
                    completions.push((self.node.get_storage().get_rollback_count(), operation(self, now)));
                }
                Input::Stop => is_stopping = true,
            }
        }
        let (now, has_writes) = (self.clock.get_now(), self.node.get_storage().has_uncommitted_writes());
        let broadband_deadline = self.group_commit.get_deadline(now).filter(|_| is_broadband && has_writes);
        if let Some(deadline) = broadband_deadline.max(self.group_commit.get_hub_deadline(now)).filter(|_| may_defer) {
            return BatchOutcome::Deferred(deadline);
        }
        if self.node.poll_timeout() <= now {
            self.node.handle_timeout(now);
        }
        let commit_result = self.rooms.commit_node(&mut self.node, now);
        // The turns of a net allow no late timer.
        if self.files.config.links.len() >= MIN_HUB_LINK_COUNT && self.files.config.nets.is_empty() {
            let committed_at = self.clock.get_now();
            self.group_commit.start_hub_pause(committed_at, committed_at - now);
        }
        let final_rollback_count = self.node.get_storage().get_rollback_count();
        self.transmit_datagrams();
        self.run_dialers();
        self.publish_events();
        self.node.get_storage_mut().sync_change_count();
        for (rollback_count, complete) in completions {
            // A later input of the batch may have failed, rolled this call back, and left a transaction that commits.
            complete(match &commit_result {
                Ok(()) if rollback_count != final_rollback_count => {
                    Err(StorageError::Other("the transaction was rolled back after a failed write".to_owned()))
                }
                result => result.clone(),
            });
        }
        self.group_commit.record_commit(now, has_writes, self.node.poll_timeout());
        if is_stopping { BatchOutcome::Stopping } else { BatchOutcome::Committed }
    }

    fn publish_events(&mut self) {
        while let Some(event) = self.node.poll_event() {
            if let Some(trace) = &mut self.trace
                && let Some(trace_event) = TraceEvent::from_event(&event)
            {
                trace.write_event(trace_event);
            }
            if let Event::Shown(message, _) | Event::Held(message) = &event {
                self.is_roster_stale |= message.kind == MessageKind::Roster;
                if self.files.codec.find_model(message.text_model).is_none() {
                    self.unknown_text_model = Some(message.text_model);
                }
            }
            match &event {
                Event::ServerMessage(message) if message.kind == MessageKind::PATH_CHECK => {
                    self.handle_path_check(message)
                }
                Event::ServerMessage(message) => self.is_roster_stale |= message.kind == MessageKind::Roster,
                _ => {}
            }
            if let Event::Conflict(id) = event {
                tracing::warn!(message_id = %id, "received a message that differs from the stored one with its ID");
                (self.conflict_count, self.last_conflict_id) = (self.conflict_count + 1, Some(id));
            }
            self.may_have_unreported_rollback |= event == Event::RolledBack;
            if let Event::GapDeclared(gap) = event {
                let (first_id, count) = (MessageId { log: gap.log, sequence: gap.start }, gap.end - gap.start);
                tracing::warn!(%first_id, count, "no reachable server has these messages; declared them lost");
            }
            // Dropped hints are frequent and only counted, so they do not wake the subscribers.
            if !matches!(event, Event::HintsDropped(_)) {
                // Sending fails only if there is no subscriber.
                drop(self.events.send(event));
            }
        }
    }

    fn update_wall_clock(&mut self) {
        let unix_time_ms = self.clock.get_unix_time_ms();
        self.node.set_wall_clock(self.clock.get_now(), unix_time_ms / 1000);
        self.node.get_storage_mut().set_unix_time_ms(unix_time_ms);
    }

    fn apply_injected_faults(&mut self) {
        let Some(path) = &self.files.config.testing.fault_file else { return };
        let result = InjectedFaults::load(path).map_err(anyhow::Error::from).and_then(|faults| {
            if faults != self.faults {
                self.clock.set_injected_offset(faults.clock_offset_s);
                let storage = self.node.get_storage_mut();
                storage.read(|connection| connection.pragma_update(None, "query_only", faults.disk_full))?;
                self.faults = faults;
            }
            Ok(())
        });
        if let Err(error) = result {
            tracing::error!(%error, "cannot apply testing.fault_file");
        }
    }
}
