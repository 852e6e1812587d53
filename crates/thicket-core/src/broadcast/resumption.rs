//! Continues a net's frontier in a new session, at a cost that depends only on what either end has missed.
//!
//! A child states its clock. If that is ahead, the parent asks it for the positions that have changed, and continues from those.
//! The parent then lists the positions that have changed since the child's clock, and sends a digest. A child that finds a difference
//! states its clock again and gets names, each time of four times as many logs. One that finds none confirms the `catalog`.

use std::collections::BTreeSet;

use super::downstream::Downstream;
use super::frontier::{Frontier, Position};
use super::outgoing::Control;
use super::tuning::*;
use super::upstream::Upstream;
use super::{Action, Broadcaster, NetState};
use crate::log::Logs;
use crate::message::{LogId, NetId, TYPICAL_MESSAGE_BITS};
use crate::replication::View;
use crate::storage::{StorageError, Store, StoredState};
use crate::time::Instant;
use crate::wire::net_frame::Direction;
use crate::wire::net_item::NetItem;

/// What a parent knows of one child's frontier.
#[derive(Default)]
pub struct ChildFrontier {
    has_stated_clock: bool,
    /// The child's clock, while it waits for names and a digest.
    clock: Option<u32>,
    /// The number of names that its earlier digests followed, if it has had any.
    named_count: Option<usize>,
    was_asked: bool,
}

/// A parent's request for the positions of a child that is ahead.
pub struct PositionRequest {
    station: usize,
    /// The stamp of the last one of `positions`, or at first the clock in the request.
    stamp: u32,
    positions: Vec<(LogId, Position)>,
    progress_at: Instant,
}

impl Downstream {
    /// `heard` is the frontier of the stream that this station receives, or has received.
    pub(super) fn handle_clock(&mut self, view: &View, station: usize, clock: u32, heard: &Frontier) {
        if clock.min(heard.get_clock()) > self.outgoing.get_frontier().get_clock() {
            self.merge_positions(view, heard.list_positions(), heard.get_clock());
        }
        if let Some(child) = self.children.by_station.get_mut(&station) {
            (child.frontier.has_stated_clock, child.frontier.clock) = (true, Some(clock));
            self.outgoing.checkpoints.await_confirmation(station);
        }
    }

    fn merge_positions(&mut self, view: &View, positions: Vec<(LogId, Position)>, clock: u32) {
        let previous_clock = self.outgoing.get_frontier().get_clock();
        self.outgoing.merge_positions(view, positions, clock);
        self.merged_clock = self.outgoing.get_frontier().get_clock();
        if self.inherited_clock == previous_clock {
            self.inherited_clock = self.merged_clock;
        }
        for (&station, child) in
            self.children.by_station.iter_mut().filter(|(_, child)| child.frontier.has_stated_clock)
        {
            self.outgoing.checkpoints.await_confirmation(station);
            child.frontier.clock.get_or_insert(previous_clock);
            child.frontier.named_count = None;
        }
        self.needs_review = true;
    }

    /// Asks the child that is furthest ahead for its positions, or else sends the children the names that they lack.
    /// `timeout_s` is 0 while the net has no plan, as at the start of a term. No answer is due then.
    pub(super) fn review_frontiers(&mut self, view: &View, net_bps: f64, timeout_s: f64) {
        let (children, clock) = (&mut self.children.by_station, self.outgoing.get_frontier().get_clock());
        self.position_request.take_if(|request| {
            !children.get(&request.station).is_some_and(|child| child.frontier.was_asked)
                || timeout_s > 0.0 && view.now.get_seconds_since(request.progress_at) > timeout_s
        });
        let leaders =
            children.iter_mut().filter(|(_, child)| !child.frontier.was_asked && child.frontier.clock > Some(clock));
        if self.position_request.is_none()
            && let Some((&station, child)) = leaders.max_by_key(|(_, child)| child.frontier.clock)
        {
            child.frontier.was_asked = true;
            let stamp = self.merged_clock;
            self.outgoing.control.push_back(Control::Item(NetItem::Resume { station: Some(station), clock: stamp }));
            self.position_request =
                Some(PositionRequest { station, stamp, positions: Vec::new(), progress_at: view.now });
        }
        // Repeating a few messages takes less time than the answer to that request.
        let max_clock = clock.saturating_add((MAX_REPETITION_S * net_bps) as u32 / TYPICAL_MESSAGE_BITS as u32);
        let mut confirmed_stations = Vec::new();
        for (&station, child) in children {
            if child.has_new_subscription
                && (child.is_served || self.position_request.is_none() || child.frontier.clock <= Some(max_clock))
            {
                confirmed_stations.push(station);
            }
            if let Some(clock) = child.frontier.clock.take_if(|_| self.position_request.is_none()) {
                // The clock of another stream counts other changes from where this one has started.
                let is_own_clock = self.outgoing.checkpoints.first_clock.is_some_and(|first| first <= clock);
                let clock = if is_own_clock { clock } else { clock.min(self.inherited_clock) };
                match &mut child.frontier.named_count {
                    Some(count) => {
                        *count += self.outgoing.queue_names(station, clock, MIN_WIDENED_NAMES.max(3 * *count))
                    }
                    None => self.outgoing.queue_changes(station, clock),
                }
                child.frontier.named_count.get_or_insert(0);
            }
        }
        confirmed_stations.into_iter().for_each(|station| self.confirm_subscription(station));
    }
}

impl Upstream {
    pub fn state_clock(&mut self, heard: &mut Frontier) {
        heard.is_unverified = true;
        self.outgoing.control.push_back(Control::Item(NetItem::Resume { station: None, clock: heard.get_clock() }));
    }

    /// Queues the positions of `heard` that have changed since the clock `stamp`.
    fn send_positions(&mut self, view: &View, heard: &Frontier, mut stamp: u32) {
        for (log, position) in heard.list_positions() {
            if let Some(index) = view.logs.find_log(log).filter(|_| position.stamp >= stamp) {
                self.outgoing.requests_to_send.push_back(NetItem::Position {
                    log,
                    descriptor: view.logs[index].get_descriptor(),
                    end: position.end,
                    is_closed: position.is_closed,
                    stamp_distance: position.stamp - std::mem::replace(&mut stamp, position.stamp),
                });
            }
        }
        self.outgoing.requests_to_send.push_back(NetItem::Checkpoint {
            stations: 0,
            number: 0,
            clock: heard.get_clock(),
            digest: 0,
        });
    }
}

impl NetState {
    /// Starts the frontier of a new session with a parent. A station that was the parent itself continues what it has sent.
    pub(super) fn resume_upstream(&mut self) {
        let Some(upstream) = &mut self.upstream else { return };
        let sent = self.downstream.as_ref().map_or(&self.sent, |downstream| downstream.outgoing.get_frontier());
        if sent.get_clock() > self.heard.get_clock() {
            self.heard.merge_positions(sent.list_positions(), sent.get_clock());
        }
        self.heard.start_session();
        upstream.awaits_checkpoint = true;
        upstream.state_clock(&mut self.heard);
    }

    /// Handles a `Resume`, a `Position`, `Changes` or a `Checkpoint` from the parent on net `id`.
    pub(super) fn handle_parent_position(&mut self, view: &View, id: NetId, item: &NetItem, actions: &mut Vec<Action>) {
        let own = view.config.find_own_station(id);
        let Some(upstream) = &mut self.upstream else { return };
        match *item {
            NetItem::Resume { station, clock } if station == Some(own) => {
                upstream.send_positions(view, &self.heard, clock)
            }
            NetItem::Position { log, end, is_closed, .. } => {
                self.heard.record_name(log, end, is_closed);
                upstream.incoming.record_position(log, end);
            }
            NetItem::Changes { stations, ref changes } if stations >> own & 1 == 1 => {
                changes.iter().for_each(|&change| self.heard.propose_change(change));
            }
            NetItem::Checkpoint { stations, number, clock, digest } if stations >> own & 1 == 1 => {
                actions.extend(std::mem::take(&mut upstream.awaits_checkpoint).then_some(Action::ReviewAll));
                for (log, position) in self.heard.adopt_proposals(digest) {
                    upstream.incoming.record_position(log, position.end);
                    let descriptor = view.logs.find_log(log).map(|index| view.logs[index].get_descriptor());
                    actions.extend(descriptor.map(|descriptor| Action::AddLog(log, descriptor, position.end)));
                }
                if !self.heard.verify_digest(clock, digest) {
                    return upstream.state_clock(&mut self.heard);
                }
                upstream.audit_station_logs(view, &self.heard, &view.config.nets[id.0].stations);
                upstream.catalogs.add_catalog(self.heard.build_catalog(number));
                upstream.outgoing.requests_to_send.push_front(NetItem::WantListed { number, ranges: BTreeSet::new() });
            }
            NetItem::Checkpoint { number, digest, .. } if digest == self.heard.compute_digest() => {
                upstream.catalogs.add_catalog(self.heard.build_catalog(number));
            }
            _ => {}
        }
    }

    /// The same from the child `station`.
    pub(super) fn handle_child_position(&mut self, view: &View, station: usize, item: &NetItem) {
        let Some(downstream) = &mut self.downstream else { return };
        let request = downstream.position_request.as_mut().filter(|request| request.station == station);
        match (item, request) {
            (&NetItem::Resume { clock, .. }, _) => downstream.handle_clock(view, station, clock, &self.heard),
            (&NetItem::Position { log, end, is_closed, stamp_distance, .. }, Some(request)) => {
                (request.stamp, request.progress_at) = (request.stamp.saturating_add(stamp_distance), view.now);
                request
                    .positions
                    .push((log, Position { end, is_closed, stamp: request.stamp, first_stamp: request.stamp }));
            }
            (&NetItem::Checkpoint { clock, .. }, Some(request)) => {
                let positions = std::mem::take(&mut request.positions);
                downstream.position_request = None;
                downstream.merge_positions(view, positions, clock);
            }
            _ => {}
        }
    }
}

impl Broadcaster {
    pub fn load(
        net_count: usize,
        stored: &StoredState,
        logs: &mut Logs,
        store: &mut Store,
    ) -> Result<Self, StorageError> {
        let mut broadcaster = Self::new(net_count);
        for (index, net) in broadcaster.nets.iter_mut().enumerate() {
            net.heard = Frontier::load((NetId(index), Direction::Up), stored, logs, store)?;
            net.sent = Frontier::load((NetId(index), Direction::Down), stored, logs, store)?;
        }
        Ok(broadcaster)
    }

    /// Call it in the transaction that saves the logs. An outdated frontier costs only some names, so most calls write nothing.
    pub fn save_frontiers(&mut self, now: Instant, store: &mut Store) {
        if now < self.save_at {
            return;
        }
        self.save_at = now.add_seconds(FRONTIER_SAVE_INTERVAL_S);
        for (index, net) in self.nets.iter_mut().enumerate() {
            net.heard.save((NetId(index), Direction::Up), store);
            let sent =
                net.downstream.as_mut().map_or(&mut net.sent, |downstream| downstream.outgoing.get_frontier_mut());
            sent.save((NetId(index), Direction::Down), store);
        }
    }

    /// Call it after the items of the incoming streams have been handled, and periodically.
    pub fn review_frontiers(&mut self, view: &View, get_cycle_s: impl Fn(NetId) -> f64) {
        for (index, net) in self.nets.iter_mut().enumerate() {
            if let Some(downstream) = &mut net.downstream {
                let timeout_s = POSITION_TIMEOUT_CYCLES * get_cycle_s(NetId(index));
                downstream.review_frontiers(view, view.config.nets[index].bps, timeout_s);
                self.actions.extend(std::mem::take(&mut downstream.needs_review).then_some(Action::ReviewAll));
            }
        }
    }
}
