//! Applies retirements and new public keys without leaving the net, so that this station can still pass them on.

use super::{NetStation, compute_capacity_class};
use crate::config::{Config, NetConfig};
use crate::message::NetId;
use crate::net::NetEvent;
use crate::net::sessions::ChildSessions;
use crate::time::Instant;

impl NetConfig {
    /// Stations understand each other only if this holds for their lists.
    pub(crate) fn has_same_servers(&self, other: &Self) -> bool {
        self.stations.iter().map(|station| station.server).eq(other.stations.iter().map(|station| station.server))
    }
}

/// Returns net `id` without this station's own retirement, which takes effect when it has reached the others.
pub(super) fn build_net_config(config: &Config, id: NetId) -> NetConfig {
    let mut net = config.nets[id.0].clone();
    net.stations[config.find_own_station(id)].is_retired = false;
    net
}

impl NetStation {
    /// The net in `config` has the same servers as before. The coordinator replaces the term's key, and any other station
    /// replaces a coordinator that is itself retired or has a new key. Otherwise it goes on, and passes the update to the coordinator.
    pub fn update_stations(&mut self, now: Instant, config: &Config, events: &mut Vec<NetEvent>) {
        let stations = build_net_config(config, self.id).stations;
        let previous = std::mem::replace(&mut self.medium.config.stations, stations.clone());
        self.keys.set_stations(&stations, &config.list_private_keys());
        let is_revoked = self.election.term.is_some_and(|term| match self.election.is_coordinator() {
            true => previous != stations,
            false => previous[term.coordinator] != stations[term.coordinator],
        });
        self.election.revoked_at = self.election.revoked_at.or(is_revoked.then_some(now));
        self.forget_excluded_stations(events);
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
