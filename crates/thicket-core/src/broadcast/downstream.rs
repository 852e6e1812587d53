//! A parent's side of its sessions on one net: what its children subscribe to, and where its shared stream starts in each log.

use std::collections::BTreeMap;
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::SentEnds;
use super::congestion::Prices;
use super::frontier::Frontier;
use super::incoming::Incoming;
use super::outgoing::{Control, Outgoing};
use super::resumption::{ChildFrontier, PositionRequest};
use super::tuning::*;
use crate::log::LogIndex;
use crate::message::{RoomId, ServerId};
use crate::net::list_stations;
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::tree::Interest;
use crate::wire::congestion::LevelChanges;
use crate::wire::net_item::{LogReference, NetItem};

#[derive(Default)]
pub struct Child {
    pub incoming: Incoming,
    /// Empty while the child only listens.
    pub interest: Interest,
    pub rooms: Arc<RoomSet>,
    /// The rooms of the other subscribers, if there are any.
    other_rooms: Option<Arc<RoomSet>>,
    subscription_count: u32,
    /// Set until the last subscription is confirmed.
    pub has_new_subscription: bool,
    /// Whether the answers hold for its rooms. They do not while the parent waits for the positions of a child that is ahead.
    pub is_served: bool,
    pub frontier: ChildFrontier,
    /// The length of the stream in symbols when the child joined. It acknowledges none of those.
    entry: u64,
    /// The child's last report of the delays behind it.
    pub delayed_servers: LevelChanges,
    /// The lengths that the child has been told of the logs that it supplies.
    reported_ends: FxHashMap<LogIndex, u32>,
}

#[derive(Default)]
pub struct Children {
    pub by_station: BTreeMap<usize, Child>,
    /// The rooms of all subscribers, if there are any.
    rooms: Option<Arc<RoomSet>>,
}

impl Children {
    pub fn find_supplier(&self, origin: ServerId) -> Option<usize> {
        self.by_station.iter().find(|(_, child)| child.interest.contains_server(origin)).map(|(&station, _)| station)
    }

    pub fn has_subscribers(&self) -> bool {
        self.by_station.values().any(|child| child.interest.count_servers() > 0)
    }

    fn merge_rooms(&self, is_included: impl Fn(usize) -> bool) -> Option<Arc<RoomSet>> {
        let subscribers = self
            .by_station
            .iter()
            .filter(|&(&station, child)| is_included(station) && child.is_served && child.interest.count_servers() > 0);
        subscribers.map(|(_, child)| child.rooms.clone()).reduce(|mut rooms, other| {
            Arc::make_mut(&mut rooms).union_with(&other);
            rooms
        })
    }

    fn update_rooms(&mut self) {
        self.rooms = self.merge_rooms(|_| true);
        for station in Vec::from_iter(self.by_station.keys().copied()) {
            let other_rooms = self.merge_rooms(|other| other != station);
            self.by_station.entry(station).or_default().other_rooms = other_rooms;
        }
    }

    /// Returns the rooms of `log` that are sent without a request. No message goes back to the child that supplied it alone.
    pub fn find_live_rooms(&self, view: &View, log: LogIndex) -> Option<&Arc<RoomSet>> {
        self.find_rooms_for_origin(view.logs[log].id.origin)
    }

    /// Returns the rooms of the subscribers other than the supplier of `origin`, if there are any.
    pub fn find_rooms_for_origin(&self, origin: ServerId) -> Option<&Arc<RoomSet>> {
        self.find_supplier(origin).map_or(&self.rooms, |station| &self.by_station[&station].other_rooms).as_ref()
    }

    /// An origin that has lost its disk gets back the messages of all rooms.
    pub fn find_requested_rooms(&self, view: &View, audience: u32, log: LogIndex) -> Arc<RoomSet> {
        // While the origin moves, two children can both claim it.
        let is_for_origin = self.by_station.iter().any(|(&station, child)| {
            audience >> station & 1 == 1 && child.interest.contains_server(view.logs[log].id.origin)
        });
        if is_for_origin {
            return RoomSet::get_universal().clone();
        }
        self.merge_rooms(|station| audience >> station & 1 == 1).unwrap_or_default()
    }
}

pub struct Downstream {
    pub outgoing: Outgoing,
    pub children: Children,
    /// The last prices that were announced, or `None` if a child has joined while they were not 0.
    pub prices: Option<Prices>,
    /// The delayed servers that were named last, and whether a child has joined since.
    pub delayed_servers: LevelChanges,
    pub has_new_child: bool,
    pub position_request: Option<PositionRequest>,
    /// The frontier's clock when this stream started, or last adopted the positions of another.
    pub merged_clock: u32,
    /// The clock before this stream's first change.
    pub inherited_clock: u32,
    /// Set until the caller has been told to review all logs.
    pub needs_review: bool,
    sent_queries: BTreeMap<LogIndex, (RangeSet, Instant)>,
    /// The lengths that the children have been told of the logs that are only announced.
    announced_ends: FxHashMap<LogIndex, u32>,
    /// The messages that have arrived live since their log was last updated.
    pub live_arrivals: FxHashMap<LogIndex, RangeSet>,
}

impl Downstream {
    pub fn new(frontier: Frontier, net_bps: f64) -> Self {
        Self {
            merged_clock: frontier.get_clock(),
            inherited_clock: frontier.get_clock(),
            outgoing: Outgoing::from_frontier(frontier, net_bps),
            children: Children::default(),
            prices: Some(Prices::default()),
            delayed_servers: Vec::new(),
            has_new_child: false,
            position_request: None,
            needs_review: false,
            sent_queries: BTreeMap::new(),
            announced_ends: FxHashMap::default(),
            live_arrivals: FxHashMap::default(),
        }
    }

    pub fn add_child(&mut self, station: usize) {
        let entry = self.outgoing.count_written_symbols();
        self.children.by_station.insert(station, Child { entry, ..Child::default() });
        // The stream is reset before the child enters it.
        self.outgoing.get_frontier_mut().named_logs.clear();
        self.outgoing.checkpoints.await_confirmation(station);
        self.outgoing.held_stations.values_mut().for_each(|stations| *stations &= !(1 << station));
        self.outgoing.oldest_answer_counts[station] = 0;
        self.has_new_child = true;
        self.prices.take_if(|prices| *prices != Prices::default());
        self.children.update_rooms();
        self.sent_queries.clear();
    }

    pub fn remove_child(&mut self, station: usize) {
        let was_subscribed = self.children.by_station.remove(&station).is_some_and(|child| child.is_served);
        self.children.update_rooms();
        // The other children may have entered the stream after these.
        let first_entry = self.children.by_station.values().map(|child| child.entry).min();
        self.outgoing.forget_own_messages(first_entry.unwrap_or(u64::MAX));
        self.outgoing.remove_requests_of_station(station);
        self.outgoing.bulk.stations &= !(1 << station);
        self.outgoing.checkpoints.record_confirmation(station, u32::MAX);
        self.outgoing.control.retain(|control| match control {
            Control::Item(
                NetItem::Subscribed { station: other, count: 1.. }
                | NetItem::Want { station: Some(other), .. }
                | NetItem::Resume { station: Some(other), .. },
            ) => *other != station,
            _ => true,
        });
        // The station may still decode the stream, whose later answers ignore its rooms.
        if was_subscribed {
            self.outgoing.control.push_back(Control::Item(NetItem::Subscribed { station, count: 0 }));
        }
    }

    pub fn handle_subscription(
        &mut self,
        view: &View,
        station: usize,
        (servers, absent_servers): (&[ServerId], &[ServerId]),
        rooms: &[RoomId],
    ) {
        let Some(child) = self.children.by_station.get_mut(&station) else { return };
        // A child ignores those reports while it only listens.
        if child.interest.count_servers() == 0 {
            self.outgoing.reported_unavailable.clear();
        }
        child.interest.apply_graft(servers, rooms);
        child.interest.toggle_absent_servers(absent_servers);
        child.rooms = Arc::new(child.interest.build_room_set(&view.config.federation));
        child.subscription_count += 1;
        // A server that has just come behind the child may have lost its disk.
        let added = servers.iter().filter(|&&server| child.interest.contains_server(server));
        let logs =
            added.flat_map(|&server| view.logs.list_origin_logs(server)).filter(|&&log| !view.logs[log].is_settled());
        let logs = Vec::from_iter(logs.copied());
        child.reported_ends.extend(logs.iter().map(|&log| (log, view.logs[log].state.known_end)));
        self.outgoing.control.extend(logs.into_iter().map(Control::ExtentForOrigin));
        child.has_new_subscription = true;
        if child.is_served {
            self.confirm_subscription(station);
        } else {
            self.children.update_rooms();
        }
        // A child whose links return subscribes for the servers beyond them, until it has left this parent a moment later.
        self.outgoing.control.retain(|control| match control {
            &Control::ExtentForOrigin(log) => self.children.find_supplier(view.logs[log].id.origin).is_some(),
            _ => true,
        });
    }

    /// Makes the later answers hold for the rooms of `station`.
    pub fn confirm_subscription(&mut self, station: usize) {
        let Some(child) = self.children.by_station.get_mut(&station) else { return };
        (child.has_new_subscription, child.is_served) = (false, true);
        self.outgoing
            .control
            .push_back(Control::Item(NetItem::Subscribed { station, count: child.subscription_count }));
        if self.outgoing.bulk.stations >> station & 1 == 1 {
            self.outgoing
                .bulk
                .subscriptions
                .push_back(NetItem::Subscribed { station, count: child.subscription_count });
        }
        self.children.update_rooms();
        self.reconsider_rooms();
        self.needs_review = true;
    }

    /// Returns which of the bit set `children` the catch-up stream serves from now on. It has the receivers `members`.
    pub fn choose_bulk_stations(&mut self, view: &View, children: u32, members: u32) -> u32 {
        if members == 0 {
            self.outgoing.bulk = Default::default();
        }
        let stations = self.outgoing.choose_bulk_stations(view, children, members);
        self.outgoing.bulk.receivers = stations | members;
        let previous = std::mem::replace(&mut self.outgoing.bulk.stations, stations);
        for station in list_stations(stations & !(previous & members)) {
            let count = self.children.by_station.get(&station).map_or(0, |child| child.subscription_count);
            self.outgoing.bulk.subscriptions.push_back(NetItem::Subscribed { station, count });
        }
        stations
    }

    /// Call it when the rooms of live answers may have changed.
    pub fn reconsider_rooms(&mut self) {
        self.outgoing.reconsider_live(|message| {
            self.children.find_rooms_for_origin(message.id.log.origin).is_some_and(|rooms| rooms.matches(message))
        });
        self.announced_ends.clear();
    }

    /// A log that `goes_up` to a parent on the same net is only announced to the children, since a station transmits a message
    /// without a request only once. They then request all the rest of it.
    pub fn update_log(&mut self, view: &View, log: LogIndex, sent_ends: &SentEnds, goes_up: bool) {
        let live_arrivals = self.live_arrivals.remove(&log).unwrap_or_default();
        self.outgoing.schedule_request(log);
        self.report_excess_length(view, log);
        // No other neighbour may store this server's own lineage records.
        let is_in_scope = |rooms: &&Arc<RoomSet>| view.logs[log].is_own || view.logs.is_in_scope(log, rooms);
        let Some(rooms) = self.children.find_live_rooms(view, log).filter(is_in_scope).cloned() else {
            self.outgoing.stop_live(log);
            return;
        };
        let state = &view.logs[log].state;
        if goes_up {
            let was_live = self.outgoing.live.contains_key(&log);
            self.outgoing.stop_live(log);
            let request = self.outgoing.requests.get(&log);
            let supplier = self.children.find_supplier(view.logs[log].id.origin).map_or(0, |station| 1 << station);
            let is_requested = list_stations(self.children.get_audience() & !supplier).all(|station| {
                request.and_then(|request| request.get_sequences(station)).is_some_and(RangeSet::is_open)
            });
            let is_new = self.announced_ends.insert(log, state.known_end) != Some(state.known_end);
            if was_live || is_new && !is_requested && view.logs[log].needs_announcement() {
                self.outgoing.control.push_back(Control::Extent(log));
            }
            return;
        }
        if !self.outgoing.live.contains_key(&log) {
            let position = self.outgoing.get_frontier().get_position(view.logs[log].id);
            if !view.logs[log].needs_announcement() && !position.is_open() {
                return;
            }
            let first = match state.known_end.saturating_sub(position.end) {
                ..=MAX_RESUMED_LENGTH => position.end,
                _ => state.known_end,
            };
            self.outgoing.start_live(view, log, first.max(sent_ends.get(&view.logs[log].id).copied().unwrap_or(0)));
        }
        self.outgoing.update_live(view, log, &rooms, &live_arrivals);
    }

    /// Tells the child that supplies `log` if the log is longer than it has said. The origin has then lost messages.
    fn report_excess_length(&mut self, view: &View, log: LogIndex) {
        let (id, end) = (view.logs[log].id, view.logs[log].state.known_end);
        let Some(child) = self.children.by_station.values_mut().find(|child| child.interest.contains_server(id.origin))
        else {
            return;
        };
        if child.incoming.get_known_end(id) >= end.max(1) {
            self.outgoing
                .control
                .retain(|control| !matches!(control, &Control::ExtentForOrigin(other) if other == log));
        } else if end > 0 && view.logs[log].needs_announcement() && child.reported_ends.insert(log, end) != Some(end) {
            self.outgoing.control.push_back(Control::ExtentForOrigin(log));
        }
    }

    /// Asks the children for the `missing` messages of each log, and withdraws the queries that have ended.
    pub fn update_queries(&mut self, view: &View, missing: &BTreeMap<LogIndex, RangeSet>) {
        let logs = Vec::from_iter(
            self.sent_queries.keys().filter(|log| !missing.contains_key(log)).chain(missing.keys()).copied(),
        );
        for log in logs {
            let sequences = missing.get(&log).cloned().unwrap_or_default();
            let is_due = |(sent, sent_at): &(RangeSet, Instant)| {
                *sent != sequences && view.now.get_seconds_since(*sent_at) >= QUERY_INTERVAL_S
            };
            if self.sent_queries.get(&log).is_none_or(is_due) {
                self.sent_queries.insert(log, (sequences.clone(), view.now));
                let log = LogReference::Full(view.logs[log].id, view.logs[log].get_descriptor());
                let is_replaced = |item: &NetItem| matches!(item, NetItem::Query { log: other, .. } if *other == log);
                self.outgoing.requests_to_send.retain(|item| !is_replaced(item));
                self.outgoing.requests_to_send.push_back(NetItem::Query { log, sequences });
            }
        }
        self.sent_queries.retain(|_, (sequences, _)| !sequences.is_empty());
    }
}

impl Children {
    pub fn get_audience(&self) -> u32 {
        self.by_station.keys().fold(0, |audience, station| audience | 1 << station)
    }
}
