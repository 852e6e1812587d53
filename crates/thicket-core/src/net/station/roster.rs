//! Applies new stations, retirements and new public keys without leaving the net, so that this station can still pass them on.
//!
//! Station lists only grow at their end, and each term states for how many stations it is. A station with a longer list uses its
//! prefix. One with a shorter list leaves the slots of the unknown stations free and takes plans from them, but has no session with them.

use super::inviting::OWED_PLAN_COUNT;
use super::{NetStation, compute_capacity_class};
use crate::config::{Config, NetConfig, Station};
use crate::message::{NetId, ServerId};
use crate::net::NetEvent;
use crate::net::grants::Grants;
use crate::net::keys::Term;
use crate::net::medium::Medium;
use crate::net::sessions::ChildSessions;
use crate::time::Instant;
use crate::wire::net_frame::NetFrame;

/// No server has this index, and no key results from this point.
const UNKNOWN_STATION: Station = Station { server: ServerId(u16::MAX), public_key: [0; 32], is_retired: false };

/// Returns net `id` without this station's own retirement, which takes effect when it has reached the others.
pub(super) fn build_net_config(config: &Config, id: NetId) -> NetConfig {
    let mut net = config.nets[id.0].clone();
    net.stations[config.find_own_station(id)].is_retired = false;
    net
}

impl NetStation {
    pub fn is_continued_by(&self, net: &NetConfig) -> bool {
        net.continues(&NetConfig { stations: self.listed_stations.clone(), ..self.medium.config.clone() })
    }

    /// Returns the number of stations that have both a slot and an entry in this server's list.
    pub fn count_known_stations(&self) -> usize {
        self.medium.count_stations().min(self.listed_stations.len())
    }

    /// The net in `config` [continues](NetConfig::continues) the previous one. The coordinator starts a new term, and any other station
    /// replaces a coordinator that is itself retired or has a new key. Otherwise it goes on, and passes the update to the coordinator.
    pub fn update_stations(&mut self, now: Instant, config: &Config, events: &mut Vec<NetEvent>) {
        let net = build_net_config(config, self.id);
        self.keys.set_stations(&net, &config.list_private_keys());
        let previous = std::mem::replace(&mut self.listed_stations, net.stations);
        let has_changed = |station: usize| match (previous.get(station), self.listed_stations.get(station)) {
            (Some(previous), current) => Some(previous) != current,
            (None, current) => current.is_some_and(|current| current.is_retired),
        };
        let is_revoked = self.election.term.is_some_and(|term| match self.election.is_coordinator() {
            true => self.listed_stations.len() > term.station_count || (0..term.station_count).any(has_changed),
            false => has_changed(term.coordinator),
        });
        self.election.revoked_at = self.election.revoked_at.or(is_revoked.then_some(now));
        self.set_station_count(self.medium.count_stations());
        self.forget_excluded_stations(events);
    }

    fn build_medium(&self, station_count: usize) -> Medium {
        let mut stations = self.listed_stations.clone();
        stations.resize(station_count, UNKNOWN_STATION);
        Medium::new(&NetConfig { stations, ..self.medium.config.clone() })
            .select_mode(self.medium.mode_index)
            .into_owned()
    }

    /// There must be no session with a station from index `station_count` on.
    pub(super) fn set_station_count(&mut self, station_count: usize) {
        self.medium = self.build_medium(station_count);
        self.neighbors.set_station_count(station_count);
    }

    /// Handles a `frame` whose `term` is for another number of stations. Returns whether this station has changed to that number.
    pub(super) fn change_station_count(
        &mut self,
        now: Instant,
        term: Term,
        frame: &NetFrame,
        events: &mut Vec<NetEvent>,
    ) -> bool {
        if let Some(current) = self.election.term {
            let mut election = self.election.clone();
            if let Some(plan) = &frame.plan {
                let is_newer = self.keys.is_newer(term, current);
                election.handle_plan(now, &self.build_medium(term.station_count), (term, is_newer), frame, plan);
            }
            if election.term != Some(term) {
                let is_inferior = self.election.is_coordinator() || current.get_rank() > term.get_rank();
                if is_inferior
                    && frame.sender < self.count_known_stations()
                    && self.election.has_plans(now, &self.medium)
                    && self.grants.try_invite(now, &self.medium, frame.sender)
                {
                    self.grants.owed_stations |= (1 << frame.sender) & !self.grants.granted_stations;
                    (self.has_rival, self.owed_plan_count) = (true, OWED_PLAN_COUNT);
                }
                return false;
            }
            self.election.leave_term(now);
        }
        if term.station_count < self.medium.count_stations() {
            self.end_sessions(events);
            self.grants = Grants::new(self.grants.request_at);
        }
        self.set_station_count(term.station_count);
        true
    }

    pub(super) fn end_sessions(&mut self, events: &mut Vec<NetEvent>) {
        (0..self.medium.count_stations()).for_each(|station| self.children.remove_child(station, events));
        self.children = ChildSessions::new(self.id);
        events.extend(self.parent.take().map(|_| NetEvent::ParentChanged { net: self.id, parent: None }));
    }

    /// Ends the sessions, for a new engine that keeps this station's term.
    pub fn restart_streams(&mut self, config: &Config) {
        (self.parent, self.children) = (None, ChildSessions::new(self.id));
        self.election.capacity_class = compute_capacity_class(config, self.id, &self.medium);
    }

    pub(super) fn is_excluded(&self, station: usize) -> bool {
        self.election.get_excluded_stations(&self.medium) >> station & 1 == 1
    }

    /// A parent that is forgotten is no candidate at the next review of the route.
    pub(super) fn forget_excluded_stations(&mut self, events: &mut Vec<NetEvent>) {
        let excluded = self.election.get_excluded_stations(&self.medium);
        for station in (0..self.medium.count_stations()).filter(|station| excluded >> station & 1 == 1) {
            self.neighbors.forget_station(station);
            self.children.remove_child(station, events);
        }
    }
}
