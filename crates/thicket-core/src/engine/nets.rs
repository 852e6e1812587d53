//! Connects the nets to the logs and the trees, and carries out the actions of `broadcast`.

use std::sync::Arc;

use super::Engine;
use super::start::NetProgress;
use super::timers::Timer;
use crate::broadcast::{Action, BroadcastSource};
use crate::config::Config;
use crate::event::Event;
use crate::health::ReportPeer;
use crate::log::LogIndex;
use crate::message::{MessageId, MessageKind, Neighbor, NetId, NetPeer};
use crate::net::{NetEvent, Nets};
use crate::range_set::OPEN_END;
use crate::room_set::RoomSet;
use crate::storage::Store;
use crate::time::Instant;
use crate::wire::durability::NET_DURABILITY_KIND;
use crate::wire::file::NET_FILE_KIND;
use crate::wire::net_frame::Direction;
use crate::wire::receipt::decode_net_receipt;

/// The last station of a net answers a query after this time, which leaves an origin elsewhere time to get the answer.
const MAX_ANSWER_DELAY_S: f64 = 120.0;
/// A search on a net takes up to this many cycles more: a request and its answer, each over two hops of two cycles.
const SEARCH_CYCLE_COUNT: f64 = 8.0;

/// A datagram to offer to the modem of a net now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NetTransmit {
    pub net: NetId,
    pub datagram: Vec<u8>,
    /// The text messages whose unrequested transmission starts in the datagram, for tracing.
    pub messages: Vec<MessageId>,
}

impl Engine {
    pub fn update_net_stations(&mut self, now: Instant, config: &Config) {
        Arc::make_mut(&mut self.config).nets.clone_from(&config.nets);
        self.nets.update_stations(now, config);
    }

    pub fn get_net_mode(&self, net: NetId) -> usize {
        self.nets.get_mode(net)
    }

    pub fn is_from_net(&self, net: NetId, datagram: &[u8]) -> bool {
        self.nets.is_from_net(net, datagram)
    }

    pub fn continue_net_terms(&mut self, now: Instant, previous: Nets) {
        self.nets.continue_terms(now, &self.config, previous);
    }

    /// For an engine that is about to be replaced.
    pub fn take_nets(&mut self, now: Instant) -> Nets {
        std::mem::replace(&mut self.nets, Nets::new(now, &self.config, self.forest.get_local_path()))
    }

    pub fn handle_net_datagram(
        &mut self,
        now: Instant,
        store: &mut Store,
        net: NetId,
        datagram: &[u8],
    ) -> Option<Vec<MessageId>> {
        self.nets.handle_datagram(now, net, datagram, &mut self.rng).then(|| {
            self.forest.start_resumption_timeout(now);
            self.handle_net_events(now, store)
        })
    }

    /// Returns the text messages that have arrived, whether or not they were stored already.
    fn handle_net_events(&mut self, now: Instant, store: &mut Store) -> Vec<MessageId> {
        let mut arrivals = Vec::new();
        for event in self.nets.take_events() {
            let view = build_view!(self, now, store);
            match event {
                NetEvent::ParentChanged { net, parent } => {
                    self.broadcaster.set_parent(&view, net, parent);
                    self.end_reports(ReportPeer::NetParent(net));
                    self.end_parent_file_session(net);
                    self.durability.record_parent_change(net);
                }
                NetEvent::ChildJoined { net, station } => {
                    self.broadcaster.add_child(&view, net, station);
                    self.files.end_sessions(|neighbor| neighbor == Neighbor::Net(NetPeer { net, station }));
                    self.durability.start_session(now, self.config.nets[net.0].stations[station].server);
                    self.reachability.repeat_report(ReportPeer::NetChildren(net));
                    self.backlog_reports.repeat_report(ReportPeer::NetChildren(net));
                    self.delay_reports.repeat_report(ReportPeer::NetChildren(net));
                    self.freshness.repeat_report(ReportPeer::NetChildren(net));
                }
                NetEvent::ChildLeft { net, station, is_absent } => {
                    if is_absent {
                        let servers = self.broadcaster.list_child_servers(NetPeer { net, station });
                        let child = self.config.nets[net.0].stations[station].server;
                        self.forest.record_child_absence(now, child, &servers);
                    }
                    self.broadcaster.remove_child(net, station);
                    self.files.end_sessions(|neighbor| neighbor == Neighbor::Net(NetPeer { net, station }));
                    self.end_reports(ReportPeer::NetChild(NetPeer { net, station }));
                }
                NetEvent::CatchUpRestarted { net } => self.broadcaster.restart_bulk_reader(net),
                NetEvent::Acknowledged { stream, station, symbols } => {
                    self.broadcaster.handle_acknowledgement(stream, station, symbols)
                }
                NetEvent::Received { stream, station, bytes } => {
                    if stream.direction == Direction::Down {
                        let parent = self.config.nets[stream.net.0].stations[station].server;
                        self.durability.record_parent_data(now, stream.net, parent);
                    }
                    if let Err(error) = self.broadcaster.read_stream(&view, stream, station, bytes) {
                        tracing::debug!(
                            "server {}: malformed {stream:?} from station {station}: {error}",
                            self.config.server.0
                        );
                        self.nets.end_session(now, stream, station, &mut self.rng);
                    }
                }
            }
            self.apply_broadcast_actions(now, store, &mut arrivals);
            let get_delay_s = |net| self.nets.get_answer_delay_s(now, net, MAX_ANSWER_DELAY_S);
            self.broadcaster.handle_requests(&build_view!(self, now, store), get_delay_s);
            self.apply_broadcast_actions(now, store, &mut arrivals);
        }
        arrivals
    }

    fn apply_broadcast_actions(&mut self, now: Instant, store: &mut Store, arrivals: &mut Vec<MessageId>) {
        for action in self.broadcaster.take_actions() {
            match action {
                Action::AddLog(id, descriptor, end) => {
                    let log = self.logs.find_or_add_log(store, id, descriptor);
                    self.logs.raise_known_end(log, end);
                    self.logs.mark_changed(log);
                }
                Action::Answer { peer, log, sequences, message, rooms, is_live } => {
                    let Some(log) = self.logs.find_log(log) else { continue };
                    let (server, has_rooms) = (self.config.server.0, rooms.is_some());
                    tracing::trace!(
                        "server={server} {peer:?} answer {:?} {sequences:?} is_live={is_live} has_rooms={has_rooms}",
                        self.logs[log].id
                    );
                    // An empty answer announces a backlog, whose first messages follow at once.
                    if sequences.is_empty() {
                        self.timers.schedule(Timer::SampleCatchUp, now);
                    }
                    let mut new_message = None;
                    if let Some(message) = message {
                        arrivals.extend((message.kind == MessageKind::Text).then_some(message.id));
                        new_message = self.store_message(now, store, log, &message, is_live).then_some(message);
                    }
                    // An answer for other rooms still shows what there is to request.
                    self.logs.raise_known_end(log, sequences.end);
                    rooms.iter().for_each(|rooms| self.logs.add_coverage(log, sequences.clone(), rooms));
                    self.logs.mark_changed(log);
                    if let Some(message) = new_message {
                        self.start_recovery.history_count += u64::from(!is_live);
                        self.publish_message(now, store, log, &message, is_live);
                    }
                }
                Action::MarkUnavailable(log, sequences) => {
                    self.logs
                        .find_log(log)
                        .into_iter()
                        .for_each(|log| drop(self.logs.mark_unavailable(store, log, &sequences)));
                }
                Action::RecordExpiry(log, end) => self.logs.record_remote_expiry(log, end),
                Action::MarkForwarded(log, sequence) => self.record_forwarded(log, sequence..sequence + 1),
                Action::CoverStored(log, stored) => {
                    stored
                        .iter()
                        .for_each(|sequences| self.logs.add_coverage(log, sequences, RoomSet::get_universal()));
                }
                // A malformed record is ignored, since its length is known and no decision depends on it.
                Action::Optional { peer, kind: NET_DURABILITY_KIND, body } => {
                    self.handle_durability_record(now, store, Neighbor::Net(peer), &body).ok();
                }
                Action::Optional { peer, kind: NET_FILE_KIND, body }
                | Action::Announcement { peer, kind: NET_FILE_KIND, body, .. } => {
                    self.handle_file_record(now, store, Neighbor::Net(peer), &body).ok();
                }
                Action::Optional { peer, kind, body } => {
                    self.handle_survey_record(now, Neighbor::Net(peer), kind, &body).ok();
                    if let Some((id, record)) = decode_net_receipt(kind, &body) {
                        self.handle_receipt_record(now, store, Neighbor::Net(peer), id, record);
                    }
                }
                Action::Announcement { peer, direction, kind, body } => {
                    let peer = match direction {
                        Direction::Down | Direction::CatchUp => ReportPeer::NetParent(peer.net),
                        Direction::Up => ReportPeer::NetChild(peer),
                    };
                    self.handle_report(peer, kind, &body).ok();
                }
                Action::Hint { stream, station, bits } => {
                    let view = build_view!(self, now, store);
                    let hint = self.hints.read_net_hint(&view, &self.broadcaster, (stream, station), &bits);
                    self.events.extend(hint.map(Event::Hint));
                }
                Action::ChildMoved(peer) => self.nets.remove_moved_child(now, peer.net, peer.station),
                Action::Review(log) => self.logs.mark_changed(log),
                Action::ReviewAll => (0..self.logs.count_logs()).for_each(|log| self.logs.mark_changed(log)),
            }
        }
    }

    /// Tells the trees of this server's parent and children on the nets.
    pub(super) fn update_net_routes(&mut self, now: Instant, store: &mut Store) {
        if self.config.nets.is_empty() {
            return;
        }
        self.nets.apply_changes(
            now,
            self.forest.get_local_path(),
            |server| self.forest.is_in_subtree(0, server),
            &mut self.rng,
        );
        self.nets.save_terms(store);
        self.handle_net_events(now, store);
        self.forest.set_uplink(self.nets.get_route().map(|(_, path)| path));
        if let Some(attached) = self.broadcaster.take_attached_interest() {
            self.forest.set_attached(attached);
        }
    }

    /// Call it after the trees are updated, and before the changed logs are taken.
    pub(super) fn update_net_subscriptions(&mut self, now: Instant, store: &mut Store) {
        if self.config.nets.is_empty() {
            return;
        }
        let route = self.nets.get_route().map(|(net, _)| (net, self.forest.build_total_interest()));
        self.broadcaster.set_interest(&build_view!(self, now, store), route.as_ref());
        let get_cycle_s = |net| self.nets.get_cycle_s(net);
        self.broadcaster.review_frontiers(&build_view!(self, now, store), get_cycle_s);
        self.hints.forward_to_nets(&build_view!(self, now, store), &mut self.broadcaster, get_cycle_s);
        self.broadcaster.take_postponed_logs().into_iter().for_each(|log| self.logs.mark_changed(log));
        self.apply_broadcast_actions(now, store, &mut Vec::new());
    }

    /// Queues what `changed_logs` have gained for the nets, and requests what they lack from the nets.
    pub(super) fn review_net_logs(&mut self, now: Instant, store: &mut Store, changed_logs: &[LogIndex]) {
        for &log in changed_logs.iter().filter(|_| !self.config.nets.is_empty()) {
            let needs = self.broadcaster.update_log(&build_view!(self, now, store), log);
            self.logs.set_relayed_needs(log, needs);
            let view = build_view!(self, now, store);
            self.broadcaster.request_needs(&view, log, || self.replicator.find_needs(&view, log));
        }
        self.apply_broadcast_actions(now, store, &mut Vec::new());
    }

    /// Passes searches between the links and the nets.
    pub(super) fn exchange_net_queries(&mut self, now: Instant, store: &mut Store) {
        if !self.config.nets.is_empty() {
            let view = build_view!(self, now, store);
            self.replicator.searches.set_origin_requests(now, self.broadcaster.list_origin_requests(&view));
            self.replicator.searches.set_parent_queries(self.broadcaster.list_parent_queries());
            let NetProgress { has_ready_peer, is_catching_up, cycle_s, .. } = self.start_recovery.nets;
            self.replicator.searches.is_net_idle = has_ready_peer && !is_catching_up;
            self.replicator.searches.net_delay_s = SEARCH_CYCLE_COUNT * cycle_s;
            let mut missing = self.replicator.searches.list_missing();
            // A station that has left may have sent messages that only its neighbours know of, so no root searches for them.
            let stations = self.config.nets.iter().flat_map(|net| &net.stations).map(|station| station.server);
            let absent_stations = stations.filter(|&server| self.reachability.is_unreachable(server));
            let logs = absent_stations.flat_map(|server| self.logs.list_origin_logs(server));
            for &log in logs.filter(|&&log| self.logs[log].state.declared_end.is_none()) {
                let unseen = (self.logs[log].state.shown_end..OPEN_END).into();
                missing.entry(log).or_default().union_with(&view.find_unstored(log, &unseen));
            }
            self.broadcaster.update_queries(&view, missing);
        }
    }

    pub(super) fn get_net_progress(&self, now: Instant) -> NetProgress {
        let cycle_s = (0..self.config.nets.len()).map(|index| self.nets.get_cycle_s(NetId(index))).fold(0.0, f64::max);
        let is_catching_up =
            self.broadcaster.get_catch_up_time().is_some_and(|at| now.get_seconds_since(at) < 2.0 * cycle_s);
        let has_heard_stations = self.nets.has_heard_stations();
        NetProgress { has_ready_peer: self.broadcaster.has_ready_peer(), has_heard_stations, is_catching_up, cycle_s }
    }

    pub fn poll_net_transmit(&mut self, now: Instant, store: &mut Store) -> Option<NetTransmit> {
        let mut source = BroadcastSource { broadcaster: &mut self.broadcaster, view: build_view!(self, now, store) };
        let (net, datagram) = self.nets.poll_transmit(now, &mut source, &mut self.rng)?;
        Some(NetTransmit { net, datagram, messages: self.broadcaster.take_written_messages(net) })
    }
}
