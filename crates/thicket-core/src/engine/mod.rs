//! Connects the parts of the protocol for one run of a node, from a start to a crash or a storage failure.

mod maintenance;
mod receiving;
mod status;
mod timers;
mod trees;

use std::sync::Arc;

use rand::RngExt;
use rand_chacha::ChaCha12Rng;
use timers::{Timer, TimerTable};

use crate::admission::Admission;
use crate::catch_up::CatchUp;
use crate::config::Config;
use crate::context::Context;
use crate::event::{Event, SendError};
use crate::hints::Hints;
use crate::link::Links;
use crate::log::Logs;
use crate::message::{Draft, Hint, LinkId, Message, MessageId, MessageKind, RoomId};
use crate::node::Transmit;
use crate::receipts::ReceiptQueries;
use crate::replication::Replicator;
use crate::start_recovery::StartRecovery;
use crate::storage::{StorageError, Store, StoredState};
use crate::time::Instant;
use crate::trace::trace_link_event;
use crate::tree::Forest;

/// For this long after a start or a message, a dead link is dialled often.
const TRAFFIC_TIMEOUT_S: f64 = 300.0;
/// Before it seals its log, a node waits for a silent neighbour's `Ready` for this many dial intervals.
const HEADER_TIMEOUT_DIAL_COUNT: f64 = 2.5;
const MIN_HEADER_TIMEOUT_S: f64 = 30.0;
/// If no neighbour is ready, the seal timeout starts this long after the node does.
const ISOLATED_HEADER_DELAY_S: f64 = 30.0;

pub(crate) struct Engine {
    config: Arc<Config>,
    rng: ChaCha12Rng,
    pub links: Links,
    pub logs: Logs,
    pub forest: Forest,
    replicator: Replicator,
    hints: Hints,
    catch_up: CatchUp,
    start_recovery: StartRecovery,
    pub receipts: ReceiptQueries,
    pub admission: Admission,
    has_reached_majority: bool,
    started_at: Instant,
    /// When the first neighbour said what it knows of this node's earlier logs.
    first_ready_at: Instant,
    timers: TimerTable,
}

/// The parts of an [`Engine`] that work on a [`Context`].
struct Services<'a> {
    replicator: &'a mut Replicator,
    hints: &'a mut Hints,
    catch_up: &'a mut CatchUp,
    start_recovery: &'a mut StartRecovery,
    receipts: &'a mut ReceiptQueries,
    admission: &'a mut Admission,
}

impl Engine {
    pub fn start(
        now: Instant,
        config: Arc<Config>,
        store: &mut Store,
        mut rng: ChaCha12Rng,
    ) -> Result<Self, StorageError> {
        let stored = StoredState::load(store)?;
        let logs = Logs::load(now, &config, &stored, store, || rng.random())?;
        let (mut links, mut forest) = (Links::new(now, &config), Forest::new(now, &config));
        links.load_spending(now, &stored)?;
        links.select_peers(now, false, &mut rng);
        forest.set_joined_rooms(logs.get_joined_rooms().iter().copied());
        let replicator = Replicator::new(config.links.len());
        Ok(Self {
            replicator,
            admission: Admission::load(now, &config, &logs, store),
            start_recovery: StartRecovery::default(),
            catch_up: CatchUp::default(),
            hints: Hints::new(&config),
            receipts: ReceiptQueries::default(),
            config,
            rng,
            links,
            logs,
            forest,
            has_reached_majority: false,
            started_at: now,
            first_ready_at: Instant::NEVER,
            timers: TimerTable::new(now),
        })
    }

    fn split_context<'a>(&'a mut self, now: Instant, store: &'a mut Store) -> (&'a mut Replicator, Context<'a>) {
        let (Services { replicator, .. }, context) = self.split_services(now, store);
        (replicator, context)
    }

    fn split_services<'a>(&'a mut self, now: Instant, store: &'a mut Store) -> (Services<'a>, Context<'a>) {
        let Self {
            config, links, logs, forest, replicator, hints, receipts, admission, catch_up, start_recovery, ..
        } = self;
        (
            Services { replicator, hints, receipts, admission, catch_up, start_recovery },
            Context { now, config, links, logs, forest, store },
        )
    }

    fn forget_peer(&mut self, now: Instant, link: LinkId) {
        trace_link_event(now, &self.config, link, format_args!("session reset"));
        self.forest.remove_neighbor(now, link);
        self.admission.signal.end_session(link);
        self.replicator.end_session(&mut self.logs, link);
    }

    fn end_session(&mut self, now: Instant, link: LinkId) {
        self.links[link].end_session(now);
        self.forget_peer(now, link);
    }

    pub fn send_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        minute: u32,
        is_admitted: bool,
    ) -> Result<MessageId, SendError> {
        self.update_shedding(now);
        if !is_admitted {
            self.admission.admit_draft(now, &self.config.federation, &draft)?;
        }
        Ok(self.append_draft(now, store, draft, minute))
    }

    fn append_draft(&mut self, now: Instant, store: &mut Store, draft: Draft, minute: u32) -> MessageId {
        let message = self.logs.append_message(store, draft, minute);
        self.admission.backlog.add_message(self.logs.get_current(), &message);
        self.publish_message(now, store, &message);
        message.id
    }

    fn update_shedding(&mut self, now: Instant) {
        let is_overloaded = self.admission.is_overloaded(now);
        if std::mem::replace(&mut self.hints.is_shedding, is_overloaded) != is_overloaded {
            self.logs.events.push(Event::Shedding(is_overloaded));
        }
    }

    fn publish_message(&mut self, now: Instant, store: &mut Store, message: &Arc<Message>) {
        self.forest.record_message(now, message);
        let log = self.logs.get_current();
        let (replicator, mut context) = self.split_context(now, store);
        replicator.forward_message(&mut context, log, message, true);
    }

    pub fn send_hint(&mut self, now: Instant, store: &mut Store, hint: Hint) {
        let (Services { hints, .. }, context) = self.split_services(now, store);
        hints.send_hint(&context, hint);
    }

    pub fn request_receipts(&mut self, now: Instant, store: &mut Store, id: MessageId, room: RoomId) -> bool {
        let (Services { receipts, .. }, mut context) = self.split_services(now, store);
        receipts.start_query(&mut context, None, id, room, &[])
    }

    /// Derives from the inputs since the last call what to request, send and save.
    pub fn apply_changes(&mut self, now: Instant, store: &mut Store) {
        self.run_timers(now, store);
        if !self.logs.has_header() && self.is_header_due(now) {
            let message = self.logs.write_header(store, self.logs.get_current());
            self.publish_message(now, store, &message);
        }
        if std::mem::take(&mut self.logs.have_rooms_changed) {
            self.forest.set_joined_rooms(self.logs.get_joined_rooms().iter().copied());
        }
        self.update_trees(now, store);
        // After a start during a cut, the servers beyond it may know more of this one's history.
        if !self.has_reached_majority && !self.forest.is_in_minority() {
            (self.has_reached_majority, self.start_recovery) = (true, StartRecovery::default());
        }
        let (Services { replicator, admission, receipts, .. }, mut context) = self.split_services(now, store);
        receipts.apply_changes(&mut context);
        replicator.apply_changes(&mut context);
        admission.apply_changes(&mut context, replicator);
        self.update_shedding(now);
        self.logs.events.extend(self.hints.take_drop_event());
        self.logs.save(store);
    }

    /// Returns whether every neighbour has said what it knows of this node's earlier logs, or has had time to.
    fn is_header_due(&mut self, now: Instant) -> bool {
        let (ready, silent): (Vec<_>, Vec<_>) =
            self.links.get_active().iter().partition(|&&link| self.replicator.is_peer_ready(link));
        if !ready.is_empty() {
            self.first_ready_at = self.first_ready_at.min(now);
        }
        let get_timeout_s = |&link: &LinkId| {
            (HEADER_TIMEOUT_DIAL_COUNT * self.links[link].path.get_dial_interval_s(0, true)).max(MIN_HEADER_TIMEOUT_S)
        };
        let Some(timeout_s) = silent.iter().map(get_timeout_s).reduce(f64::max) else { return true };
        // An isolated node seals only in order to show its own users' messages.
        let waiting_since = if ready.is_empty() && self.admission.backlog.count_messages() > 0 {
            self.started_at.add_seconds(ISOLATED_HEADER_DELAY_S)
        } else {
            self.first_ready_at
        };
        now.get_seconds_since(waiting_since) >= timeout_s
    }

    fn has_traffic(&self, now: Instant) -> bool {
        now.get_seconds_since(self.forest.get_traffic_time().unwrap_or(self.started_at)) < TRAFFIC_TIMEOUT_S
            || self.admission.backlog.count_messages() > 0
            || self.forest.is_in_minority() && self.forest.get_traffic_time().is_some()
    }

    pub fn poll_transmit(&mut self, now: Instant, store: &mut Store, minute: u32) -> Option<Transmit> {
        loop {
            let (_, link) = self.find_next_sender(now).filter(|(send_at, _)| *send_at <= now)?;
            if self.links[link].session.as_ref().is_some_and(|session| session.has_failed()) {
                self.end_session(now, link);
                self.timers.schedule(Timer::SelectPeers, now);
            } else if let Some(transmit) = self.build_datagram(now, store, link, minute) {
                self.links.record_offer(now, link, &transmit.datagram);
                if self.links.save_spending(link, store) {
                    store.run_operation(|storage| storage.commit());
                }
                let (byte_count, messages, state) = (transmit.datagram.len(), &transmit.messages, &self.links[link]);
                let description = format_args!("sent bytes={byte_count} messages={} {state}", messages.len());
                trace_link_event(now, &self.config, link, description);
                if !self.links.is_responsive(link) {
                    self.forest.set_responsive(now, link, false);
                }
                return Some(transmit);
            }
        }
    }

    fn build_datagram(&mut self, now: Instant, store: &mut Store, link: LinkId, minute: u32) -> Option<Transmit> {
        let has_traffic = self.links[link].session.is_none() && self.has_traffic(now);
        if let Some(datagram) = self.links[link].build_handshake(now, has_traffic, &mut self.rng) {
            return Some(Transmit { link, datagram, messages: Vec::new() });
        }
        let mut frame = self.links.begin_frame(now, link, self.config.federation.tree_count)?;
        let (Services { replicator, hints, .. }, mut context) = self.split_services(now, store);
        let messages = replicator.fill_frame(&mut context, link, &mut frame, minute);
        hints.fill_frame(&context, replicator, link, &mut frame);
        let messages =
            messages.iter().filter(|message| message.kind == MessageKind::Text).map(|message| message.id).collect();
        Some(Transmit { link, datagram: self.links[link].finish_frame(now, frame)?, messages })
    }

    fn find_next_sender(&self, now: Instant) -> Option<(Instant, LinkId)> {
        let get_data_time = |link| self.replicator.get_waiting_time(link).min(self.hints.get_due_time(link));
        self.links.find_next_sender(now, get_data_time, |link| self.replicator.get_urgent_waiting_time(link))
    }

    /// The result is not before `now`.
    pub fn get_timeout(&self, now: Instant) -> Instant {
        let send_at = self.find_next_sender(now).map_or(Instant::NEVER, |(send_at, _)| send_at);
        send_at.min(self.timers.get_next_deadline()).min(self.forest.get_timeout()).max(now)
    }
}
