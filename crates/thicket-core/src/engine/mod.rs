//! Connects the parts of the protocol for one run of a node, from a start to a crash or a storage failure.

/// Lends the modules below `replication` of `$engine` as a [`View`](crate::replication::View). Unlike a method, it leaves
/// the other fields free to change.
macro_rules! build_view {
    ($engine:expr, $now:expr, $store:expr) => {
        crate::replication::View {
            now: $now,
            minute: $engine.minute,
            config: &$engine.config,
            links: &$engine.links,
            logs: &$engine.logs,
            forest: &$engine.forest,
            messages: (&mut *$store).into(),
        }
    };
}

/// Like [`build_view`], for a [`DurabilityView`](crate::durability::DurabilityView).
macro_rules! build_durability_view {
    ($engine:expr, $now:expr) => {
        crate::durability::DurabilityView {
            now: $now,
            has_backlog: $engine.catch_up.is_active(),
            server_index_end: $engine.get_server_index_end(),
            unreachable_servers: $engine.reachability.list_unreachable_servers(),
            config: &$engine.config,
            links: &$engine.links,
            logs: &$engine.logs,
            forest: &$engine.forest,
            broadcaster: &$engine.broadcaster,
            replicator: &$engine.replicator,
        }
    };
}

mod acknowledgements;
mod answers;
mod bundles;
mod catch_up;
mod collection;
mod completeness;
mod delays;
mod durability;
mod files;
mod forms;
mod freshness;
mod health;
mod mailboxes;
mod maintenance;
mod nets;
mod on_demand;
mod receipts;
mod receiving;
mod recovery;
mod relations;
mod replicating;
mod rooms;
mod scope;
mod spreading;
mod start;
mod status;
mod survey;
mod timeline;
mod timers;
mod trees;

use std::collections::BTreeMap;
use std::sync::Arc;

use answers::Answers;
pub use bundles::{BundleImport, HeldOrigin};
use catch_up::CatchUp;
use collection::Collection;
use completeness::Completeness;
pub use nets::NetTransmit;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use recovery::Recovery;
use spreading::Spreading;
use start::StartRecovery;
use timers::{Timer, TimerTable};

use crate::admission::{Admission, Announcements};
use crate::broadcast::Broadcaster;
use crate::config::Config;
use crate::directory::Directory;
use crate::durability::Durability;
use crate::event::Event;
use crate::files::Files;
use crate::health::{BacklogReports, DelayReports, Freshness, LagReports, Reachability, ReportPeer, Survey};
use crate::hints::Hints;
use crate::link::Links;
use crate::log::Logs;
use crate::message::{LinkId, MessageId, Neighbor, RoomId};
use crate::net::Nets;
use crate::receipts::ReceiptQueries;
use crate::replication::Replicator;
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::time::Instant;
use crate::trace::trace_link_event;
use crate::tree::{Forest, SavedTree};

/// For this long after a start or a message, a dead link is dialled often.
const TRAFFIC_TIMEOUT_S: f64 = 300.0;
/// A frame with this many messages of catch-up is part of a bulk transfer.
const MIN_BULK_MESSAGES: usize = 5;
/// The records of a search are answered or passed on after this time, which batches them.
const SEARCH_DELAY_S: f64 = 2.0;

/// A datagram to offer to a link now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub link: LinkId,
    pub datagram: Vec<u8>,
    /// The text messages that the datagram carries in whole or in part, for tracing.
    pub messages: Vec<MessageId>,
}

pub(crate) struct Engine {
    config: Arc<Config>,
    rng: ChaCha12Rng,
    pub links: Links,
    pub logs: Logs,
    pub forest: Forest,
    nets: Nets,
    /// The stored state of each tree.
    saved_trees: Vec<SavedTree>,
    replicator: Replicator,
    broadcaster: Broadcaster,
    durability: Durability,
    hints: Hints,
    pub files: Files,
    catch_up: CatchUp,
    collection: Collection,
    answers: Answers,
    /// The histories for invitees that have withdrawn text, until the timeline is next written.
    outdated_enclosures: BTreeMap<MessageId, RoomId>,
    spreading: Spreading,
    start_recovery: StartRecovery,
    recovery: Recovery,
    /// When to take more of the messages that a restore has queued.
    restore_at: Instant,
    /// When this server last saved an urgent message of its own, or else started.
    own_urgent_at: Instant,
    pub receipts: ReceiptQueries,
    pub admission: Admission,
    reachability: Reachability,
    lag_reports: LagReports,
    backlog_reports: BacklogReports,
    delay_reports: DelayReports,
    completeness: Completeness,
    freshness: Freshness,
    held_reports: BTreeMap<LinkId, mailboxes::HeldReports>,
    survey: Survey,
    pub directory: Directory,
    timers: TimerTable,
    /// The wall clock in minutes since the Unix epoch, at the last commit or transmission.
    pub minute: u32,
    /// The events of the open transaction.
    pub events: Vec<Event>,
    duplicate_count: u64,
    /// Set when so many archived logs are in memory that the node should load a new engine without them.
    pub needs_restart: bool,
}

impl Engine {
    pub fn start(
        now: Instant,
        config: Arc<Config>,
        store: &mut Store,
        mut rng: ChaCha12Rng,
    ) -> Result<Self, StorageError> {
        let stored = StoredState::load(store)?;
        let mut logs = Logs::load(&config, &stored, store, || rng.random())?;
        let (mut links, mut forest) = (Links::new(now, &config), Forest::new(now, &config));
        links.load_spending(now, &config, &stored, store)?;
        forest.set_joined_rooms(logs.list_room_changes());
        let load_tree = |index| Ok(stored.get_value(StateKey::Tree(index))?.unwrap_or_default());
        let saved_trees = (0..config.federation.tree_count).map(load_tree).collect::<Result<Vec<_>, StorageError>>()?;
        logs.restore_relay_coverage(&stored, &forest.load_trees(&config, saved_trees.clone()));
        forest.list_saved_links().for_each(|link| links.activate_link(link));
        links.select_peers(now, false, &[], &mut rng);
        Ok(Self {
            nets: Nets::load(now, &config, forest.get_local_path(), &stored)?,
            replicator: Replicator::load(&config, &stored, store)?,
            durability: Durability::load(now, &config, &stored, &logs, store)?,
            broadcaster: Broadcaster::load(config.nets.len(), &stored, &mut logs, store)?,
            directory: Directory::load(now, &config, store, ChaCha12Rng::from_rng(&mut rng))?,
            admission: Admission::load(now, &config, &logs, store),
            start_recovery: StartRecovery::new(now),
            recovery: Recovery::load(store),
            restore_at: recovery::find_restore_time(now, store),
            own_urgent_at: now,
            catch_up: CatchUp::default(),
            completeness: Completeness::new(&logs),
            freshness: Freshness::default(),
            held_reports: BTreeMap::new(),
            collection: Collection::new(now),
            answers: Answers::default(),
            outdated_enclosures: BTreeMap::new(),
            spreading: Spreading::default(),
            hints: Hints::new(&config),
            files: Files::load(now, &stored, store),
            receipts: ReceiptQueries::default(),
            config,
            rng,
            links,
            logs,
            forest,
            reachability: Reachability::new(now),
            lag_reports: LagReports::default(),
            backlog_reports: BacklogReports::default(),
            delay_reports: DelayReports::default(),
            survey: Survey::default(),
            saved_trees,
            timers: TimerTable::new(now),
            minute: 0,
            events: Vec::new(),
            duplicate_count: 0,
            needs_restart: false,
        })
    }

    fn forget_peer(&mut self, now: Instant, link: LinkId) {
        trace_link_event(now, &self.config, link, format_args!("session reset"));
        self.forest.remove_neighbor(now, link);
        self.end_reports(ReportPeer::Link(link));
        self.survey.end_session(Neighbor::Link(link));
        self.files.end_sessions(|neighbor| neighbor == Neighbor::Link(link));
        self.held_reports.remove(&link);
        self.admission.signal.end_session(link);
        for (log, pending) in self.replicator.end_session(link, self.config.federation.redundancy) {
            self.logs.get_absent_needs(log).union_with(&pending);
            self.logs.set_awaits_closed_answer(log, false);
        }
    }

    fn end_session(&mut self, now: Instant, link: LinkId) {
        self.links[link].end_session(now);
        self.forget_peer(now, link);
    }

    fn update_shedding(&mut self, now: Instant) {
        let is_overloaded = self.admission.is_overloaded(now);
        if std::mem::replace(&mut self.hints.is_shedding, is_overloaded) != is_overloaded {
            self.events.push(Event::Shedding(is_overloaded));
        }
    }

    /// Derives from the inputs since the last call what to show, request, send and save.
    pub fn apply_changes(&mut self, now: Instant, store: &mut Store) {
        self.accept_restored_messages(now, store);
        self.run_timers(now, store);
        self.update_net_routes(now, store);
        self.start_recovery.nets = self.get_net_progress(now);
        if self.start_recovery.apply_changes(&build_view!(self, now, store), &self.replicator) {
            self.events.push(Event::RolledBack);
        }
        if self.start_recovery.has_reports && self.logs.needs_header() {
            self.logs.write_header(store, self.logs.get_current());
        }
        self.advance_recovery(now, store);
        self.update_directory(now, store);
        self.review_collection(now, store);
        self.repeat_delegated_acknowledgement(now, store);
        self.send_next_answer(now, store);
        if std::mem::take(&mut self.logs.have_rooms_changed) {
            self.forest.set_joined_rooms(self.logs.list_room_changes());
        }
        self.update_trees(now, store);
        self.update_net_subscriptions(now, store);
        let changed_trees = self.forest.take_changed_trees();
        self.cover_described_sequences(now, store, changed_trees);
        self.update_relayed_logs(changed_trees);
        let changed_logs = self.logs.take_changed();
        self.update_absent_needs(now, store, changed_trees);
        self.review_net_logs(now, store, &changed_logs);
        self.call_replicator(now, store, |replicator, view| replicator.review_logs(view, changed_logs, changed_trees));
        self.save_trees(store, changed_trees);
        self.publish_written(now, store);
        if self.replicator.searches.has_input {
            self.timers.schedule(Timer::Search, now.add_seconds(SEARCH_DELAY_S));
        }

        let Announcements { records, net_price_levels } =
            self.admission.apply_changes(&build_view!(self, now, store), &self.replicator, &self.broadcaster, |net| {
                self.nets.get_cycle_s(net)
            });
        if let Some(levels) = net_price_levels {
            self.broadcaster.announce_prices(levels);
        }
        for (link, record) in records {
            self.links.enqueue_record(link, record);
        }
        self.send_receipt_records(now, store);
        self.review_files(now, store);
        self.forest.delayed_share = self.admission.signal.get_delayed_share();
        self.update_shedding(now);
        self.events.extend(self.hints.take_dropped_count().map(Event::HintsDropped));
        self.review_mailboxes(now, store);
        self.decrypt_events();
        self.replicator.save_state(&self.config, store);
        self.broadcaster.save_frontiers(now, store);
        self.save_logs(store);
    }

    pub fn save_logs(&mut self, store: &mut Store) {
        self.judge_revealed_logs(store);
        self.durability.save_state(store);
        self.logs.save(store, |tree| self.forest.get_subtree_rooms(tree));
    }

    fn has_traffic(&self, now: Instant) -> bool {
        now.get_seconds_since(self.forest.get_traffic_time().unwrap_or(self.start_recovery.started_at))
            < TRAFFIC_TIMEOUT_S
            || self.admission.backlog.count_messages() > 0
            || self.forest.is_in_minority() && self.forest.get_traffic_time().is_some()
    }

    pub fn poll_transmit(&mut self, now: Instant, store: &mut Store) -> Option<Transmit> {
        if let Some(transmit) = self.poll_mailbox_transmit(now, store) {
            return Some(transmit);
        }
        loop {
            let (_, link) = self.find_next_sender(now).filter(|(send_at, _)| *send_at <= now)?;
            let is_stuck = self.links[link].record_attempt(now);
            debug_assert!(!is_stuck, "{link:?} stays due but yields no datagram: {}", self.links[link]);
            if !self.end_failed_session(now, link)
                && let Some(transmit) = self.build_transmit(now, store, link)
            {
                return Some(transmit);
            }
        }
    }

    /// Returns whether the session of `link` had failed.
    fn end_failed_session(&mut self, now: Instant, link: LinkId) -> bool {
        let has_failed = self.links[link].has_failed(now);
        if has_failed {
            self.end_session(now, link);
            self.timers.schedule(Timer::SelectPeers, now);
        }
        has_failed
    }

    /// Builds the next datagram of `link`, and charges it to the link.
    fn build_transmit(&mut self, now: Instant, store: &mut Store, link: LinkId) -> Option<Transmit> {
        let transmit = self.build_datagram(now, store, link)?;
        self.links.record_offer(now, link, &transmit.datagram);
        if self.links.save_spending(link, store) {
            store.run_operation(|storage| storage.commit());
        }
        let (byte_count, messages, state) = (transmit.datagram.len(), &transmit.messages, &self.links[link]);
        let description = format_args!("sent bytes={byte_count} messages={} {state}", messages.len());
        trace_link_event(now, &self.config, link, description);
        self.report_silence(now, link);
        Some(transmit)
    }

    fn build_datagram(&mut self, now: Instant, store: &mut Store, link: LinkId) -> Option<Transmit> {
        let has_traffic = self.links[link].session.is_none() && self.has_traffic(now);
        if let Some(datagram) = self.links[link].build_handshake(now, has_traffic, &mut self.rng) {
            return Some(Transmit { link, datagram, messages: Vec::new() });
        }
        self.attach_silence_report(now, link);
        let mut frame = self.links.begin_frame(now, link, self.config.federation.tree_count)?;
        frame.has_waiting_hints = self.hints.get_due_time(link) != Instant::NEVER;
        let contents =
            self.call_replicator(now, store, |replicator, view| replicator.fill_frame(view, link, &mut frame));
        self.hints.fill_frame(&build_view!(self, now, store), &self.replicator, link, &mut frame);
        self.files.fill_frame(now, &self.links, link, &mut frame, |other| self.replicator.get_waiting_time(other));
        if contents.catch_up_count >= MIN_BULK_MESSAGES {
            self.links[link].path.record_bulk_frame(now);
        }
        let counters = &mut self.links[link].counters;
        counters.sent_messages += contents.sent_count;
        counters.resent_messages += contents.resent_count;
        counters.announced_messages += contents.announced_count;
        counters.pulled_messages += contents.pulled_count;
        Some(Transmit { link, datagram: self.links[link].finish_frame(now, frame)?, messages: contents.text_ids })
    }

    fn find_next_sender(&self, now: Instant) -> Option<(Instant, LinkId)> {
        let get_data_time = |link| {
            self.replicator.get_waiting_time(link).min(self.hints.get_due_time(link)).min(self.files.get_due_time(link))
        };
        self.links.find_next_sender(now, get_data_time, |link| self.replicator.get_urgent_waiting_time(link))
    }

    /// The result is not before `now`.
    pub fn get_timeout(&self, now: Instant) -> Instant {
        let send_at = self.find_next_sender(now).map_or(Instant::NEVER, |(send_at, _)| send_at);
        send_at
            .min(self.timers.get_next_deadline())
            .min(self.forest.get_timeout())
            .min(self.replicator.get_timeout(&self.links))
            .min(self.nets.get_timeout())
            .min(self.directory.get_timeout())
            .min(self.collection.review_at)
            .min(self.restore_at)
            .min(self.files.review_at)
            .min(self.get_mailbox_timeout())
            .max(now)
    }
}
