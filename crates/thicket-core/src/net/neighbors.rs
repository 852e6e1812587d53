//! What this station has heard from each other station of a net.

use super::clock::TICKS_PER_S;
use super::keys::Term;
use super::medium::Medium;
use super::tuning::REPORT_INTERVAL_S;
use crate::time::Instant;
use crate::wire::net_frame::{NetFrame, Path, Reply, Report};

/// One report relays the demands of at most this many stations, the highest first.
const MAX_RELAYED_DEMANDS: usize = 3;

/// The newest frame from a station.
#[derive(Clone)]
pub struct Neighbor {
    pub heard_at: Instant,
    time: u16,
    pub term: Term,
    pub path: Path,
    /// Since when the station has advertised `path` in `term`.
    pub path_since: Instant,
    pub is_feeding: bool,
    pub has_budget: bool,
    /// When it last sent a reply to this station, which shows that it hears it.
    pub replied_at: Instant,
    /// The station's parent on this net.
    pub parent: Option<usize>,
    pub report: Option<Report>,
}

impl Neighbor {
    pub fn is_orphan(&self) -> bool {
        self.report.as_ref().is_some_and(|report| report.is_orphan)
    }

    /// Returns `false` if its last frame has shown that it does not hear `station`.
    pub fn may_hear(&self, station: usize) -> bool {
        self.report.as_ref().is_none_or(|report| report.heard_stations >> station & 1 == 1)
    }

    /// Returns how many stations it has reported to hear.
    pub fn count_heard(&self) -> u32 {
        self.report.as_ref().map_or(0, |report| report.heard_stations.count_ones())
    }
}

#[derive(Clone, Copy)]
struct Demand {
    class: u8,
    reported_at: Instant,
    /// The station that has passed it on, or that takes its plans from another station than the coordinator.
    relay: Option<usize>,
}

pub struct Neighbors {
    /// This station's index.
    pub own: usize,
    neighbors: Vec<Option<Neighbor>>,
    demands: Vec<Option<Demand>>,
    /// When a station was last found to take its plans from a relay after none had.
    pub relayed_since: Instant,
}

impl Neighbors {
    pub fn new(own: usize, station_count: usize) -> Self {
        Self {
            own,
            neighbors: vec![None; station_count],
            demands: vec![None; station_count],
            relayed_since: Instant::default(),
        }
    }

    /// A smaller `station_count` forgets all stations, since their reports may name the removed ones.
    pub fn set_station_count(&mut self, station_count: usize) {
        if station_count < self.neighbors.len() {
            *self = Self::new(self.own, station_count);
        }
        self.neighbors.resize(station_count, None);
        self.demands.resize(station_count, None);
    }

    pub fn get(&self, station: usize) -> Option<&Neighbor> {
        self.neighbors.get(station)?.as_ref()
    }

    pub fn forget_station(&mut self, station: usize) {
        (self.neighbors[station], self.demands[station]) = (None, None);
    }

    /// Iterates over the stations that have not missed their heartbeats.
    pub fn list_present(&self, now: Instant, medium: &Medium) -> impl Iterator<Item = (usize, &Neighbor)> {
        let timeout_s = medium.get_presence_timeout_s();
        let heard =
            self.neighbors.iter().enumerate().filter_map(|(station, neighbor)| Some((station, neighbor.as_ref()?)));
        heard.filter(move |(_, neighbor)| now.get_seconds_since(neighbor.heard_at) < timeout_s)
    }

    /// Returns `false`, and records nothing, if a later frame of the same station has overtaken `frame`.
    pub fn record_frame(&mut self, now: Instant, medium: &Medium, term: Term, frame: &NetFrame) -> bool {
        let reordering_s = 2.0 * medium.jitter_s + 1.0;
        let is_overtaken = self.get(frame.sender).is_some_and(|neighbor| {
            let lead_s = f64::from(neighbor.time.wrapping_sub(frame.time)) / TICKS_PER_S;
            lead_s <= reordering_s && now.get_seconds_since(neighbor.heard_at) <= reordering_s
        });
        if is_overtaken {
            return false;
        }
        let is_same_path = |neighbor: &&Neighbor| (neighbor.term, neighbor.path) == (term, frame.path);
        let path_since = self.get(frame.sender).filter(is_same_path).map_or(now, |neighbor| neighbor.path_since);
        let replied_at = match frame
            .replies
            .iter()
            .any(|&(station, reply)| station == self.own && !matches!(reply, Reply::Unheard(_)))
        {
            true => now,
            false => self.get(frame.sender).map_or(Instant::default(), |neighbor| neighbor.replied_at),
        };
        self.neighbors[frame.sender] = Some(Neighbor {
            heard_at: now,
            time: frame.time,
            term,
            path: frame.path,
            path_since,
            is_feeding: frame.is_feeding,
            has_budget: frame.has_budget,
            replied_at,
            parent: frame.session.map(|(parent, _)| parent),
            report: frame.report.clone(),
        });
        if let Some(report) = &frame.report {
            if !self.has_relayed_stations(now, medium) {
                self.relayed_since = now;
            }
            let relay = report.source.map(|_| frame.sender);
            self.demands[frame.sender] = Some(Demand { class: report.demand_class, reported_at: now, relay });
            for &(station, class) in report.relayed_demands.iter().filter(|(station, _)| *station != self.own) {
                self.demands[station] = Some(Demand { class, reported_at: now, relay: Some(frame.sender) });
            }
        }
        true
    }

    /// Returns whether `station` takes its plans from this one.
    fn is_follower(&self, station: usize) -> bool {
        self.get(station).and_then(|neighbor| neighbor.report.as_ref()?.source) == Some(self.own)
    }

    pub fn has_followers(&self, now: Instant, medium: &Medium) -> bool {
        self.list_present(now, medium).any(|(station, _)| self.is_follower(station))
    }

    /// Returns the bit set of the stations that this one hears, and that feed children of their own.
    pub fn get_feeding_stations(&self, now: Instant, medium: &Medium) -> u32 {
        let present = self.list_present(now, medium);
        present.fold(0, |stations, (station, neighbor)| stations | u32::from(neighbor.is_feeding) << station)
    }

    /// Returns the bit set of the stations that only listen, since their paths are as good as `own_path`.
    pub fn get_standby_stations(&self, now: Instant, medium: &Medium, own_path: Path) -> u32 {
        let is_standby = |neighbor: &Neighbor| {
            neighbor.path.get_rank() >= own_path.get_rank()
                && neighbor.parent == Some(self.own)
                && !neighbor.is_feeding
                && neighbor.report.as_ref().is_some_and(|report| report.demand_class == 0)
        };
        let present = self.list_present(now, medium);
        present.fold(0, |stations, (station, neighbor)| stations | u32::from(is_standby(neighbor)) << station)
    }

    /// Returns whether a station is known that takes its plans from another one than the coordinator.
    pub fn has_relayed_stations(&self, now: Instant, medium: &Medium) -> bool {
        self.list_relayed(now, medium).next().is_some()
    }

    pub fn list_relayed_stations(&self, now: Instant, medium: &Medium) -> impl Iterator<Item = usize> {
        self.list_relayed(now, medium).map(|(station, ..)| station)
    }

    fn list_relayed(&self, now: Instant, medium: &Medium) -> impl Iterator<Item = (usize, Demand, usize)> {
        let timeout_s = medium.get_presence_timeout_s();
        let demands = self.demands.iter().enumerate().filter_map(|(station, demand)| Some((station, (*demand)?)));
        demands
            .filter(move |(_, demand)| now.get_seconds_since(demand.reported_at) < timeout_s)
            .filter_map(|(station, demand)| Some((station, demand, demand.relay?)))
    }

    /// Returns the demands that reach the coordinator only through this station.
    pub fn list_relayed_demands(&self, now: Instant, medium: &Medium, max_age_s: f64) -> Vec<(usize, u8)> {
        let relayed = self.list_relayed(now, medium).filter(|&(_, _, relay)| self.is_follower(relay));
        let mut demands = Vec::from_iter(relayed.map(|(station, demand, _)| (station, demand.class)));
        // A child that takes its plans from the coordinator has probably left it because it is not heard there.
        demands.extend(self.list_present(now, medium).filter_map(|(station, neighbor)| {
            let report =
                neighbor.report.as_ref().filter(|report| report.source.is_none() && report.demand_class > 0)?;
            (neighbor.parent == Some(self.own) && now.get_seconds_since(neighbor.heard_at) < max_age_s)
                .then_some((station, report.demand_class))
        }));
        demands.sort_by_key(|&(_, class)| std::cmp::Reverse(class));
        demands.truncate(MAX_RELAYED_DEMANDS);
        demands
    }

    /// Returns each station's demand class. A demand ends when its station has not repeated it in a few cycles.
    pub fn list_demand_classes(&self, now: Instant, cycle_s: f64) -> Vec<u8> {
        let is_current = |demand: &Demand| now.get_seconds_since(demand.reported_at) < 3.5 * cycle_s;
        self.demands.iter().map(|demand| demand.filter(is_current).map_or(0, |demand| demand.class)).collect()
    }

    /// Returns the bit set of all stations but this one.
    pub fn get_other_stations(&self) -> u32 {
        u32::MAX >> (32 - self.neighbors.len()) & !(1 << self.own)
    }

    /// Returns the bit set of the stations that this one hears.
    pub fn get_heard_stations(&self, now: Instant, medium: &Medium) -> u32 {
        self.list_present(now, medium).fold(0, |stations, (station, _)| stations | 1 << station)
    }

    /// Returns the bit set of the other stations that this one does not hear, or that take their plans from a relay.
    pub fn get_hidden_stations(&self, now: Instant, medium: &Medium) -> u32 {
        let is_direct = |&(station, neighbor): &(usize, &Neighbor)| {
            // A station that has lost this one gets no turn before it has a late slot, so only its relay can say so.
            let is_relayed = |demand: Demand| {
                demand.relay.is_some() && demand.reported_at.get_seconds_since(neighbor.heard_at) > REPORT_INTERVAL_S
            };
            neighbor.report.as_ref().is_none_or(|report| report.source.is_none())
                && !self.demands[station].is_some_and(is_relayed)
        };
        let all = self.get_other_stations();
        self.list_present(now, medium).filter(is_direct).fold(all, |stations, (station, _)| stations & !(1 << station))
    }

    /// Returns the bit set of the stations that this one has not heard `since` then, except those that only others hear.
    pub fn find_silent_stations(&self, now: Instant, medium: &Medium, since: Instant) -> u32 {
        let (mut active_stations, mut reported_stations) = (0, 0);
        for (station, neighbor) in self.list_present(now, medium) {
            active_stations |= u32::from(neighbor.heard_at >= since) << station;
            reported_stations |= neighbor.report.as_ref().map_or(0, |report| report.heard_stations);
        }
        self.get_other_stations() & !active_stations & (self.get_heard_stations(now, medium) | !reported_stations)
    }

    /// Returns whether a station takes its plans from this one, or is its child and takes them from another relay. This one
    /// may be the shorter way.
    pub fn needs_plans(&self, now: Instant, medium: &Medium) -> bool {
        self.list_present(now, medium).any(|(_, neighbor)| {
            let source = neighbor.report.as_ref().and_then(|report| report.source);
            source.is_some_and(|source| source == self.own || neighbor.parent == Some(self.own))
        })
    }

    /// Returns those of `hidden_stations` that this one hears, and that no other station hears that hears more.
    pub fn choose_followers(&self, now: Instant, medium: &Medium, hidden_stations: u32) -> u32 {
        let heard_stations = self.get_heard_stations(now, medium);
        let is_better = |&(station, neighbor): &(usize, &Neighbor)| {
            hidden_stations >> station & 1 == 0
                && (neighbor.count_heard(), self.own) > (heard_stations.count_ones(), station)
        };
        let reports =
            self.list_present(now, medium).filter(is_better).filter_map(|(_, neighbor)| neighbor.report.as_ref());
        reports.fold(heard_stations & hidden_stations, |stations, report| stations & !report.heard_stations)
    }

    /// Returns the bit set of the stations that each station has reported to hear.
    pub fn list_reported_stations(&self) -> Vec<u32> {
        let get_heard = |neighbor: &Option<Neighbor>| Some(neighbor.as_ref()?.report.as_ref()?.heard_stations);
        self.neighbors.iter().map(|neighbor| get_heard(neighbor).unwrap_or(0)).collect()
    }
}
