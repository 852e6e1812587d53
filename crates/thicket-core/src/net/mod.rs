//! Radio nets: frequencies that several stations share, on which one transmission reaches many of them.
//!
//! This module gets bits across. One station of each net, the *coordinator*, sets the time and divides it into turns
//! (`election`, `planner`, `schedule`, `clock`). A server whose links do not connect it to the federation takes one station as
//! its *parent* (`routing`). A parent has one reliable stream to all its children, and each child one to it (`sessions`,
//! `stream`). `broadcast` decides what the streams carry.

mod catch_up;
mod clock;
mod election;
mod grants;
mod keys;
mod medium;
mod modes;
mod neighbors;
mod outbound;
mod peers;
mod planner;
mod routing;
mod schedule;
mod sessions;
mod slot_order;
mod station;
mod stream;
#[cfg(test)]
pub(crate) mod tests;
mod transmitter;
mod tuning;

use std::ops::Range;

use keys::Opened;
use rand::Rng;
use routing::Router;
use station::{NetStation, select_mobile_nets};

use crate::config::{Config, MAX_NET_STATIONS};
use crate::message::{NetId, Payload, ServerId};
use crate::status::{NetStatus, StationStatus};
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::time::Instant;
use crate::wire::net_frame::{Backbone, Direction, Path};

/// Sessions and routes are reviewed at least this often.
const REVIEW_INTERVAL_S: f64 = 5.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct StreamId {
    pub net: NetId,
    pub direction: Direction,
}

/// An estimate of what waits for an outgoing stream.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backlog {
    pub live_bits: usize,
    pub catch_up_bits: usize,
}

/// Supplies the outgoing streams at the time of transmission.
pub trait StreamSource {
    /// Returns whether a child on `net` needs messages from this server.
    fn is_feeding(&self, net: NetId) -> bool;

    /// Returns the bit set of the children on `net` from which this server awaits an answer.
    fn find_awaited_stations(&self, net: NetId) -> u32;

    fn get_backlog(&self, stream: StreamId) -> Backlog;

    /// Returns the stream's next bits. If there are fewer than `min_bits`, they end at the end of a symbol.
    fn take_bits(&mut self, stream: StreamId, min_bits: usize) -> Payload;

    /// Returns which of the bit set `children` the catch-up stream of `net` serves from now on. It has the receivers `members`.
    fn choose_catch_up_stations(&mut self, net: NetId, children: u32, members: u32) -> u32;

    /// Returns the bits up to the end of a symbol, after which a receiver needs nothing that came earlier.
    fn restart_stream(&mut self, stream: StreamId) -> Payload;
}

/// Stations are named by their index in the net's station list.
#[derive(Debug, PartialEq, Eq)]
pub enum NetEvent {
    /// Both streams between this station and its previous parent have ended. With a `parent`, new ones start.
    ParentChanged { net: NetId, parent: Option<usize> },
    /// The stream to the children starts with the first one, and ends with the last.
    ChildJoined { net: NetId, station: usize },
    ChildLeft {
        net: NetId,
        station: usize,
        /// The child has stopped answering, so it has probably not taken another parent.
        is_absent: bool,
    },
    /// This station has entered or left its parent's catch-up stream.
    CatchUpRestarted { net: NetId },
    /// The next whole symbols of an incoming stream.
    Received { stream: StreamId, station: usize, bytes: Vec<u8> },
    /// `station` has stored these symbols, counted from the start of the outgoing stream.
    Acknowledged { stream: StreamId, station: usize, symbols: Range<u64> },
}

/// Iterates over the bit set `stations` in ascending order.
pub fn list_stations(stations: u32) -> impl Iterator<Item = usize> {
    (0..MAX_NET_STATIONS).filter(move |station| stations >> station & 1 == 1)
}

/// Returns the first one of the bit set `stations` from `first` on, wrapping around.
pub fn find_next_station(stations: u32, first: usize) -> usize {
    (first + stations.rotate_right(first as u32).trailing_zeros() as usize) % MAX_NET_STATIONS
}

pub struct Nets {
    stations: Vec<NetStation>,
    router: Router,
    /// The path that this server has without a parent of its own.
    local_path: Path,
    review_at: Instant,
    events: Vec<NetEvent>,
}

impl Nets {
    pub fn new(now: Instant, config: &Config, local_path: Path) -> Self {
        Self {
            stations: (0..config.nets.len()).map(|index| NetStation::new(now, config, NetId(index))).collect(),
            router: Router::new(!config.links.is_empty()),
            local_path,
            review_at: if config.nets.is_empty() { Instant::NEVER } else { now },
            events: Vec::new(),
        }
    }

    pub fn load(now: Instant, config: &Config, local_path: Path, stored: &StoredState) -> Result<Self, StorageError> {
        let mut nets = Self::new(now, config, local_path);
        for (index, station) in nets.stations.iter_mut().enumerate() {
            stored.get_value(StateKey::NetTerm(index))?.into_iter().for_each(|saved| station.load_term(now, saved));
        }
        Ok(nets)
    }

    pub fn save_terms(&mut self, store: &mut Store) {
        for (index, station) in self.stations.iter_mut().enumerate() {
            station.take_unsaved_term().into_iter().for_each(|saved| store.put_value(StateKey::NetTerm(index), &saved));
        }
    }

    /// Call it when another child has subscribed for the server of the child `station`.
    pub fn remove_moved_child(&mut self, now: Instant, net: NetId, station: usize) {
        self.stations[net.0].remove_moved_child(now, station, &mut self.events);
    }

    /// Applies the stations, keys and retirements in `config`, whose nets continue the previous ones.
    pub fn update_stations(&mut self, now: Instant, config: &Config) {
        self.stations.iter_mut().for_each(|station| station.update_stations(now, config, &mut self.events));
        self.review_at = self.review_at.min(now);
    }

    /// Continues the terms of `previous`, which ran before a restart, on each net that `config` continues.
    pub fn continue_terms(&mut self, now: Instant, config: &Config, previous: Self) {
        for (station, mut previous) in self.stations.iter_mut().zip(previous.stations) {
            if previous.is_continued_by(&station.medium.config) {
                previous.restart_streams(config);
                previous.update_stations(now, config, &mut self.events);
                *station = previous;
            }
        }
    }

    /// Returns the net of this server's parent, and its path through that parent. A parent that has repeatedly not answered
    /// does not count, so that the servers behind this one look for another path.
    pub fn get_route(&self) -> Option<(NetId, Path)> {
        let (parent, path) = self.router.route?;
        let is_unanswered =
            self.stations[parent.net.0].parent.as_ref().is_some_and(|session| session.outbound.is_paused);
        (!is_unanswered).then_some((parent.net, path))
    }

    fn get_path(&self) -> Path {
        self.get_route().map_or(self.local_path, |(_, path)| path)
    }

    /// Returns whether `datagram` was another station's authentic frame.
    pub fn handle_datagram(&mut self, now: Instant, net: NetId, datagram: &[u8], rng: &mut impl Rng) -> bool {
        let path = self.get_path();
        self.review_at = now;
        if self.stations[net.0].medium.config.is_mobile {
            let mut indexes = select_mobile_nets(now, &mut self.stations, datagram, &mut self.events).into_iter();
            return indexes
                .any(|index| self.stations[index].handle_datagram(now, datagram, path, rng, &mut self.events));
        }
        self.stations[net.0].handle_datagram(now, datagram, path, rng, &mut self.events)
    }

    /// Returns whether `datagram` is a frame, a grant or a key request of `net`.
    pub fn is_from_net(&self, net: NetId, datagram: &[u8]) -> bool {
        !matches!(
            self.stations[net.0].keys.read_datagram(datagram, None),
            Opened::Unreadable | Opened::IncompatibleKeyRequest(_) | Opened::Grants(None)
        )
    }

    /// Ends the session of the incoming `stream` from `station`, whose content was malformed.
    pub fn end_session(&mut self, now: Instant, stream: StreamId, station: usize, rng: &mut impl Rng) {
        let own = &mut self.stations[stream.net.0];
        match stream.direction {
            Direction::Up => own.children.remove_child(station, &mut self.events),
            Direction::Down | Direction::CatchUp => own.set_parent(now, None, rng, &mut self.events),
        }
    }

    /// Starts a new session with each parent, which then forgets this station's requests.
    pub fn restart_parent_sessions(&mut self, now: Instant, rng: &mut impl Rng) {
        for own in &mut self.stations {
            if let Some(parent) = own.parent.as_ref().map(|session| session.parent) {
                own.restart_session(now, Some(parent), rng, &mut self.events);
            }
        }
    }

    /// Starts terms, and reviews the sessions and the route, if that is due.
    pub fn apply_changes(
        &mut self,
        now: Instant,
        mut local_path: Path,
        is_in_subtree: impl Fn(ServerId) -> bool,
        rng: &mut impl Rng,
    ) {
        // The first frame of a term has to advertise the path that the other stations are to join.
        for station in self.stations.iter_mut().filter(|station| station.is_term_due(now)) {
            station.start_term(now, rng);
            self.review_at = now;
        }
        // Among servers without links, the one that schedules a net is the best source for it.
        let is_coordinator = self.stations.iter().any(|station| station.election.is_coordinator());
        if let Backbone::Minority { capacity_class: class @ 0, .. } = &mut local_path.backbone {
            *class = is_coordinator.into();
        }
        if self.stations.is_empty() || now < self.review_at && local_path == self.local_path {
            return;
        }
        (self.local_path, self.review_at) = (local_path, now.add_seconds(REVIEW_INTERVAL_S));
        self.stations.iter_mut().for_each(|station| station.leave_silent_mobile_net(now, &mut self.events));
        self.stations.iter_mut().for_each(|station| station.review_children(now, &mut self.events));
        self.router.update_route(now, &mut self.stations, (local_path, is_in_subtree), rng, &mut self.events);
    }

    pub fn take_events(&mut self) -> Vec<NetEvent> {
        std::mem::take(&mut self.events)
    }

    pub fn poll_transmit(
        &mut self,
        now: Instant,
        source: &mut dyn StreamSource,
        rng: &mut impl Rng,
    ) -> Option<(NetId, Vec<u8>)> {
        let path = self.get_path();
        let mut stations = self.stations.iter_mut().enumerate();
        stations.find_map(|(index, station)| Some((NetId(index), station.poll_transmit(now, path, source, rng)?)))
    }

    /// Valid after [`Self::poll_transmit`] has returned `None`.
    pub fn get_timeout(&self) -> Instant {
        self.stations
            .iter()
            .map(|station| station.poll_at.min(station.mode_change_at))
            .fold(self.review_at, Instant::min)
    }

    /// Returns the index of the mode to which the modem of `net` has to be set.
    pub fn get_mode(&self, net: NetId) -> usize {
        self.stations[net.0].medium.mode_index.into()
    }

    /// Returns the length of the current cycle of `net`, or 0 before the first plan.
    pub fn get_cycle_s(&self, net: NetId) -> f64 {
        self.stations[net.0].election.get_cycle_s()
    }

    /// Returns how long this station waits before it answers a query on `net`. One copy is enough, so each station that it hears
    /// gets a cycle before the next, as far as `max_delay_s` allows.
    pub fn get_answer_delay_s(&self, now: Instant, net: NetId, max_delay_s: f64) -> f64 {
        let own = &self.stations[net.0];
        let parent = own.parent.as_ref().map_or(0, |session| 1 << session.parent);
        let stations = own.neighbors.get_heard_stations(now, &own.medium) & !parent;
        let earlier_count = (stations & ((1 << own.neighbors.own) - 1)).count_ones();
        f64::from(earlier_count) * own.election.get_cycle_s().min(max_delay_s / f64::from(stations.count_ones().max(1)))
    }

    pub fn has_heard_stations(&self) -> bool {
        self.stations.iter().any(|station| station.counters.received_frames + station.counters.unreadable_frames > 0)
    }

    /// Returns whether a parent or a child on any net answers this station.
    pub fn is_connected(&self, now: Instant) -> bool {
        self.stations.iter().any(|station| station.is_connected(now))
    }

    /// Lists the servers that this one hears on a net that carries its messages. One in another term does not hear that net.
    pub fn list_reachable_servers(&self, now: Instant) -> Vec<ServerId> {
        let mut servers = Vec::new();
        for own in self.stations.iter().filter(|own| own.is_connected(now)) {
            let present = own.neighbors.list_present(now, &own.medium);
            // On a large net a station is still present long after its parent has found it to be gone.
            let intervals = own.medium.get_child_intervals(own.election.get_cycle_s(), 0.0);
            let timeout_s = intervals.overdue_s + tuning::CHILD_TIMEOUT_COUNT * intervals.poll_s;
            let reachable = present.filter(|&(station, neighbor)| {
                own.election.term == Some(neighbor.term)
                    && station < own.count_known_stations()
                    && own.is_heard(now, station)
                    && now.get_seconds_since(neighbor.heard_at) < timeout_s
            });
            servers.extend(reachable.map(|(station, _)| own.medium.config.stations[station].server));
        }
        servers
    }

    /// Lists each child on `net`, with the time of its last frame in their session.
    pub fn list_child_frame_times(&self, net: NetId) -> impl Iterator<Item = (usize, Instant)> {
        self.stations[net.0].children.list_frame_times()
    }

    pub fn get_status(&self, now: Instant, get_queue_delay_s: impl Fn(StreamId) -> f64) -> Vec<NetStatus> {
        let describe_net = |(index, own): (usize, &NetStation)| {
            let streams = [Direction::Up, Direction::Down].map(|direction| StreamId { net: NetId(index), direction });
            let get_server = |station: usize| own.medium.config.stations[station].server;
            let describe_station = |station| StationStatus {
                server: get_server(station),
                last_heard_s: own.neighbors.get(station).map(|neighbor| now.get_seconds_since(neighbor.heard_at)),
                is_heard: own.is_heard(now, station),
                is_incompatible: own.incompatible_stations >> station & 1 == 1,
                is_child: own.children.list_children().any(|child| child == station),
            };
            let others = (0..own.count_known_stations()).filter(|&station| station != own.neighbors.own);
            let term = own.election.term.filter(|_| !own.election.is_orphan(now, &own.medium));
            NetStatus {
                coordinator: term.map(|term| get_server(term.coordinator)),
                parent: own
                    .parent
                    .as_ref()
                    .filter(|session| session.is_joined())
                    .map(|session| get_server(session.parent)),
                mode_bps: own.medium.mode.bps,
                cycle_s: own.election.get_cycle_s(),
                queue_delay_s: streams.map(&get_queue_delay_s).into_iter().fold(0.0, f64::max),
                stations: others.map(describe_station).collect(),
                counters: own.counters,
            }
        };
        self.stations.iter().enumerate().map(describe_net).collect()
    }
}
