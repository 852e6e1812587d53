//! A parent's side of its sessions on one net: what its children subscribe to, and where its shared stream starts in each log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rustc_hash::FxHashMap;

use super::congestion::Prices;
use super::incoming::Incoming;
use super::outgoing::{Control, Outgoing};
use super::tuning::*;
use super::{SentEnds, find_first_unsent};
use crate::config::NetConfig;
use crate::federation::Federation;
use crate::log::LogIndex;
use crate::message::{LinkId, LogId, Priority, RoomId, ServerId};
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
        self.rooms.is_some()
    }

    fn merge_rooms(&self, is_included: impl Fn(usize) -> bool) -> Option<Arc<RoomSet>> {
        let subscribers = self
            .by_station
            .iter()
            .filter(|&(&station, child)| is_included(station) && child.interest.count_servers() > 0);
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
    /// A server without a working link sends all its own messages, since a child may be the only other place to keep them.
    pub fn find_live_rooms(&self, view: &View, log: LogIndex) -> Option<&Arc<RoomSet>> {
        let origin = view.logs[log].id.origin;
        let sends_all = is_sole_holder(view, log) && self.find_supplier(origin).is_none();
        self.find_rooms_for_origin(origin).map(|rooms| if sends_all { RoomSet::get_universal() } else { rooms })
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
        if is_for_origin || is_sole_holder(view, log) && has_unsent_messages(view, log) {
            return RoomSet::get_universal().clone();
        }
        self.merge_rooms(|station| audience >> station & 1 == 1).unwrap_or_default()
    }
}

/// Returns whether neither a link nor a parent takes this server's messages.
pub fn is_isolated(view: &View) -> bool {
    let is_usable = |&link: &LinkId| view.forest.has_neighbor(link) && view.links.is_responsive(link);
    !view.forest.has_uplink() && !view.links.get_active().iter().any(is_usable)
}

fn is_sole_holder(view: &View, log: LogIndex) -> bool {
    view.logs[log].is_own && is_isolated(view)
}

fn has_unsent_messages(view: &View, log: LogIndex) -> bool {
    view.logs[log].state.forwarded_end < view.logs[log].state.known_end
}

pub struct Downstream {
    pub outgoing: Outgoing,
    pub children: Children,
    /// The last prices that were announced, or `None` if a child has joined while they were not 0.
    pub prices: Option<Prices>,
    /// The delayed servers that were named last, and whether a child has joined since.
    pub delayed_servers: LevelChanges,
    pub has_new_child: bool,
    /// The configured rooms of all stations of the net.
    net_rooms: RoomSet,
    /// How far the stream that this station had been listening to had come.
    overheard_ends: FxHashMap<LogId, u32>,
    sent_queries: BTreeMap<LogIndex, (RangeSet, Instant)>,
    /// The logs whose unsent messages the children have been offered since this server became their only holder.
    offered_logs: BTreeSet<LogIndex>,
    /// The lengths that the children have been told of the logs that are only announced.
    announced_ends: FxHashMap<LogIndex, u32>,
    /// The logs of which a message of the live range has just arrived as catch-up.
    catch_up_logs: BTreeSet<LogIndex>,
}

impl Downstream {
    pub fn new(view: &View, net: &NetConfig, overheard_ends: FxHashMap<LogId, u32>) -> Self {
        let others = Vec::from_iter(
            net.stations.iter().map(|station| station.server).filter(|&server| server != view.config.server),
        );
        let mut interest = Interest::default();
        interest.apply_graft(&others, &[]);
        Self {
            outgoing: Outgoing::default(),
            children: Children::default(),
            prices: Some(Prices::default()),
            delayed_servers: Vec::new(),
            has_new_child: false,
            net_rooms: interest.build_room_set(&view.config.federation),
            overheard_ends,
            sent_queries: BTreeMap::new(),
            offered_logs: BTreeSet::new(),
            announced_ends: FxHashMap::default(),
            catch_up_logs: BTreeSet::new(),
        }
    }

    pub fn add_child(&mut self, station: usize) {
        let entry = self.outgoing.count_written_symbols();
        self.children.by_station.insert(station, Child { entry, ..Child::default() });
        self.has_new_child = true;
        self.prices.take_if(|prices| *prices != Prices::default());
        self.children.update_rooms();
        self.sent_queries.clear();
    }

    pub fn remove_child(&mut self, station: usize) {
        let was_subscribed =
            self.children.by_station.remove(&station).is_some_and(|child| child.subscription_count > 0);
        self.children.update_rooms();
        // The other children may have entered the stream after these.
        self.outgoing.renewals.clear();
        let first_entry = self.children.by_station.values().map(|child| child.entry).min();
        self.outgoing.forget_own_messages(first_entry.unwrap_or(u64::MAX));
        self.outgoing.requests.retain(|_, request| {
            request.audience &= !(1 << station);
            request.audience != 0
        });
        self.outgoing.control.retain(|control| match control {
            Control::Item(
                NetItem::Subscribed { station: other, count: 1.. } | NetItem::Want { station: Some(other), .. },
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
        self.outgoing
            .control
            .push_back(Control::Item(NetItem::Subscribed { station, count: child.subscription_count }));
        self.children.update_rooms();
        self.reconsider_filtered();
    }

    /// Call it when the rooms of live answers may have grown.
    pub fn reconsider_filtered(&mut self) {
        self.outgoing.live.values_mut().for_each(|live| live.reconsider_filtered());
        self.offered_logs.clear();
        self.announced_ends.clear();
    }

    pub fn record_catch_up(&mut self, log: LogIndex, sequence: u32) {
        if self.outgoing.live.get(&log).is_none_or(|live| live.unresolved.contains(sequence)) {
            self.catch_up_logs.insert(log);
        }
    }

    /// A log that `goes_up` to a parent on the same net is only announced to the children, since a station transmits a message
    /// without a request only once. They then request all the rest of it.
    pub fn update_log(&mut self, view: &View, log: LogIndex, sent_ends: &SentEnds, goes_up: bool) {
        self.outgoing.schedule_request(log);
        self.report_excess_length(view, log);
        let Some(rooms) = self.children.find_live_rooms(view, log).cloned() else {
            self.outgoing.stop_live(log);
            return;
        };
        let (state, is_sole_holder) = (&view.logs[log].state, is_sole_holder(view, log));
        if goes_up {
            let was_live = self.outgoing.live.contains_key(&log);
            self.outgoing.stop_live(log);
            let request = self.outgoing.requests.get(&log).filter(|request| request.sequences.is_open());
            let supplier = self.children.find_supplier(view.logs[log].id.origin).map_or(0, |station| 1 << station);
            let is_requested =
                request.is_some_and(|request| self.children.get_audience() & !(request.audience | supplier) == 0);
            let is_new = self.announced_ends.insert(log, state.known_end) != Some(state.known_end);
            if was_live || is_new && !is_requested && view.logs[log].needs_announcement() {
                self.outgoing.control.push_back(Control::Extent(log));
            }
            return;
        }
        if !self.outgoing.live.contains_key(&log) {
            let has_unsent = is_sole_holder && has_unsent_messages(view, log);
            if !view.logs[log].needs_announcement() && !has_unsent {
                return;
            }
            let first = if is_sole_holder { find_first_unsent(view, log) } else { self.find_start(view, log, &rooms) };
            let start = first.max(sent_ends.get(&view.logs[log].id).copied().unwrap_or(0));
            self.outgoing.start_live(view, log, start, false);
        }
        if is_sole_holder && self.offered_logs.insert(log) {
            let passed = state.forwarded_end..self.outgoing.live[&log].sent_end;
            if !passed.is_empty() {
                self.outgoing.add_request(log, &passed.into(), self.children.get_audience());
            }
        }
        let expects_messages = shares_room(&view.config.federation, view.logs[log].id.origin, &rooms);
        self.outgoing.update_live(view, log, &rooms, expects_messages);
        // An urgent message that overtakes a queue leaves as many numbers unresolved, but those then arrive as live messages.
        let is_overtaken = || {
            let last = view.read_messages(log, state.known_end - 1..state.known_end, 1);
            last.iter().any(|message| message.priority == Priority::Urgent)
        };
        let (live, has_catch_up) = (&self.outgoing.live[&log], self.catch_up_logs.remove(&log));
        if !is_sole_holder
            && live.unresolved.count_below(state.known_end)
                > MAX_LIVE_BACKLOG + START_SEARCH_DEPTH * u32::from(live.sent_end == 0)
            && (has_catch_up || !is_overtaken())
        {
            self.outgoing.start_live(view, log, state.known_end, true);
        }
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

    /// Returns the position that the children have probably reached. Too low a one repeats messages, and too high a one costs
    /// each child a request.
    fn find_start(&mut self, view: &View, log: LogIndex, rooms: &RoomSet) -> u32 {
        if let Some(end) = self.overheard_ends.remove(&view.logs[log].id) {
            return end;
        }
        let known_end = view.logs[log].state.known_end;
        let first = known_end.saturating_sub(START_SEARCH_DEPTH);
        let stored = view.read_messages(log, first.max(1)..known_end, START_SEARCH_DEPTH as usize);
        let last_needed = stored.iter().rfind(|message| self.net_rooms.matches(message) || rooms.matches(message));
        last_needed.map_or(first, |message| message.id.sequence + 1)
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

fn shares_room(federation: &Federation, origin: ServerId, rooms: &RoomSet) -> bool {
    federation
        .get_configured_rooms(origin)
        .is_some_and(|own_rooms| own_rooms.iter().any(|room| rooms.contains_urgent(room)))
}
