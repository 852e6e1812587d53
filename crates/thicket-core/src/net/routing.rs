//! Chooses the one station, on any net, through which this server reaches the rest of the federation.
//!
//! Each frame advertises its sender's [`Path`]. A server takes a parent whose path is better than what its own links give it.
//! A loop costs time and never a message, and ends when the depth of its paths overflows.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use rand::Rng;

use super::neighbors::Neighbor;
use super::sessions::ParentSession;
use super::station::NetStation;
use super::tuning::*;
use super::{NetEvent, REVIEW_INTERVAL_S};
use crate::message::{NetId, ServerId};
use crate::time::Instant;
use crate::wire::net_frame::{Backbone, Path, PathRank};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Parent {
    pub net: NetId,
    pub station: usize,
}

/// A greater preference is a better parent.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Preference {
    /// The end of the penalty for a failed join, so that failed candidates are tried in turn.
    penalty_end: Reverse<Option<Instant>>,
    backbone: Backbone,
    /// The station has not left this one unanswered.
    is_trusted: bool,
    /// Of the path that this server would have.
    rank: PathRank,
    bps: u64,
    /// The station is the parent or the coordinator, or has been heard so recently that it is probably still running.
    is_recent: bool,
    is_coordinator: bool,
    /// Hidden stations share a relay if they can, since each relay transmits all traffic again.
    is_feeding: bool,
    heard_count: u32,
}

type Candidate = (Preference, Parent);

pub struct Router {
    has_links: bool,
    /// The parent, and the path through it.
    pub route: Option<(Parent, Path)>,
    /// Since when there has been a candidate that is better than the present route.
    better_since: Instant,
    /// The last path that was lost. Until the time, no neighbor's equal or longer one is believed, since it may depend on it.
    lost_path: Option<(Path, Instant)>,
    failed_joins: BTreeMap<Parent, Penalty>,
    suspicions: BTreeMap<Parent, Suspicion>,
}

/// A parent has left several turns unanswered. Unlike a [`Penalty`], that ends no session unless another station offers a path.
struct Suspicion {
    since: Instant,
    repetition_count: i32,
    /// The parent was silent, so any frame of it ends the suspicion.
    was_silent: bool,
}

impl Suspicion {
    fn is_active(&self, now: Instant, neighbor: &Neighbor) -> bool {
        let has_recovered = (if self.was_silent { neighbor.heard_at } else { neighbor.replied_at }) > self.since;
        let penalty_s = if has_recovered { MIN_SUSPECT_PENALTY_S } else { SUSPECT_PENALTY_S };
        now.get_seconds_since(self.since) < penalty_s * 4f64.powi(self.repetition_count)
    }
}

/// A station that has not answered may be unable to hear this one, so the others are preferred for a while.
#[derive(Default)]
struct Penalty {
    failure_count: i32,
    until: Instant,
    /// The last failure came during the penalty for the one before.
    is_repeated: bool,
}

impl Router {
    pub fn new(has_links: bool) -> Self {
        Self {
            has_links,
            route: None,
            better_since: Instant::NEVER,
            lost_path: None,
            failed_joins: BTreeMap::new(),
            suspicions: BTreeMap::new(),
        }
    }

    /// `local_path` is the path that this server has without a parent of its own. A parent that `is_in_subtree` would close a loop.
    pub fn update_route(
        &mut self,
        now: Instant,
        stations: &mut [NetStation],
        (local_path, is_in_subtree): (Path, impl Fn(ServerId) -> bool),
        rng: &mut impl Rng,
        events: &mut Vec<NetEvent>,
    ) {
        self.record_failed_joins(now, stations, rng, events);
        self.record_suspicion(now, stations);
        let mut candidates = self.list_candidates(now, stations, local_path);
        candidates
            .retain(|(_, parent)| !is_in_subtree(stations[parent.net.0].medium.config.stations[parent.station].server));
        let current =
            self.route.and_then(|(parent, _)| candidates.iter().find(|candidate| candidate.1 == parent).copied());
        if let Some((parent, path)) =
            self.route.filter(|(_, path)| current.is_none_or(|(current, _)| current.rank < path.get_rank()))
        {
            let hold_s = 1.5 * stations[parent.net.0].election.get_cycle_s();
            self.lost_path = Some((path, now.add_seconds(hold_s)));
        }
        let is_credible = |&&(preference, parent): &&Candidate| {
            let heard_at = stations[parent.net.0].neighbors.get(parent.station).map(|neighbor| neighbor.heard_at);
            self.lost_path.is_none_or(|(lost, until)| {
                preference.rank.0 != lost.backbone || preference.rank >= lost.get_rank() || heard_at > Some(until)
            })
        };
        // The coordinator of another term may not hear this station, and is given up before a join counts as failed.
        let may_replace = |&&(preference, parent): &&Candidate| {
            !is_rival_coordinator(&stations[parent.net.0], parent.station)
                || current.is_none_or(|(current, _)| preference.rank.0 > current.rank.0)
        };
        let best = candidates
            .iter()
            .filter(is_credible)
            .filter(may_replace)
            .max_by_key(|(preference, parent)| (*preference, Reverse(*parent)));
        let better = best.copied().filter(|(best, _)| current.is_none_or(|(current, _)| *best > current));
        self.better_since = if better.is_some() { self.better_since.min(now) } else { Instant::NEVER };
        let delay_s = self.get_change_delay_s(now, stations, current, better);
        let chosen = better.filter(|_| now.get_seconds_since(self.better_since) >= delay_s).or(current);
        self.route = chosen.and_then(|(_, parent)| {
            Some((parent, stations[parent.net.0].neighbors.get(parent.station)?.path.add_hop()?))
        });
        if self.route.is_none() && candidates.iter().any(|candidate| !is_credible(&candidate)) {
            // The neighbors answer a frame with a worse path than theirs.
            stations.iter_mut().for_each(NetStation::request_report);
        }
        let path = self.route.map_or(local_path, |(_, path)| path);
        for (index, station) in stations.iter_mut().enumerate() {
            let parent = self.route.filter(|(parent, _)| parent.net.0 == index).map(|(parent, _)| parent.station);
            station.set_parent(now, parent.or_else(|| find_feeder(now, station, path)), rng, events);
            if let Some(session) = station.parent.as_mut().filter(|session| !session.is_joined())
                && self
                    .get_penalty(now, Parent { net: NetId(index), station: session.parent })
                    .is_some_and(|penalty| penalty.is_repeated)
            {
                session.pause_until_answered();
            }
        }
    }

    fn get_penalty(&self, now: Instant, parent: Parent) -> Option<&Penalty> {
        self.failed_joins.get(&parent).filter(|penalty| now < penalty.until)
    }

    /// Returns for how long there has to be a `better` candidate before it replaces the `current` one.
    fn get_change_delay_s(
        &self,
        now: Instant,
        stations: &[NetStation],
        current: Option<Candidate>,
        better: Option<Candidate>,
    ) -> f64 {
        match (current, better) {
            (Some((current, _)), Some((better, _))) if better.is_trusted && !current.is_trusted => 0.0,
            // The parent's net has a new coordinator, which only happens when nobody hears the old one.
            (Some((_, parent)), Some((better, _)))
                if better.is_coordinator && is_silent(now, stations, parent, 0.8) =>
            {
                0.0
            }
            // The other stations follow the new coordinator too, and the old parent with them.
            (Some((current, _)), Some((better, _)))
                if better.is_coordinator
                    && !self.has_links
                    && better.rank.0 > current.rank.0
                    && better.rank.0 != Backbone::Majority =>
            {
                0.0
            }
            // A relay that this station has just left still looks as if it fed others, until its next turn.
            (Some((current, parent)), Some((better, _))) if better.rank == current.rank && !better.is_coordinator => {
                PARENT_CHANGE_DELAY_S.max(RELAY_CHANGE_CYCLES * stations[parent.net.0].election.get_cycle_s())
            }
            (Some(_), _) => PARENT_CHANGE_DELAY_S,
            (None, _) if self.has_links && self.route.is_none() => LINKED_ATTACH_DELAY_S,
            // A faster net may offer a parent soon. This server's rooms may be far more than the slower one carries.
            (None, Some((better, _)))
                if stations
                    .iter()
                    .any(|station| station.medium.config.bps as u64 > better.bps && is_starting(now, station)) =>
            {
                f64::INFINITY
            }
            // The station that passes the plans on is a relay already.
            (None, Some((better, parent)))
                if better.is_feeding && stations[parent.net.0].election.get_relay() == Some(parent.station) =>
            {
                0.0
            }
            // A station that has just started may hear others before the coordinator, and each of them would be a relay.
            (None, Some((better, parent))) if !better.is_coordinator && !has_listened(now, &stations[parent.net.0]) => {
                f64::INFINITY
            }
            (None, _) => 0.0,
        }
    }

    /// A silent coordinator is not suspected. It is either in a fade, or the others are about to replace it.
    fn record_suspicion(&mut self, now: Instant, stations: &[NetStation]) {
        let Some((parent, _)) = self.route else { return };
        let station = &stations[parent.net.0];
        if now < station.mode_loss_until {
            return;
        }
        let is_suspect =
            |(session, _): &(&ParentSession, _)| session.parent == parent.station && session.is_suspect(now);
        let Some((_, neighbor)) = station.find_prompt_parent().filter(is_suspect) else { return };
        let was_silent = now.get_seconds_since(neighbor.heard_at) > station.election.get_cycle_s() + REVIEW_INTERVAL_S;
        let previous = self.suspicions.get(&parent);
        if was_silent && neighbor.report.is_none() || previous.is_some_and(|previous| previous.is_active(now, neighbor))
        {
            return;
        }
        let repeated = previous.filter(|previous| now.get_seconds_since(previous.since) < SUSPECT_PENALTY_S);
        let repetition_count = repeated.map_or(0, |previous| (previous.repetition_count + 1).min(3));
        self.suspicions.insert(parent, Suspicion { since: now, repetition_count, was_silent });
    }

    fn record_failed_joins(
        &mut self,
        now: Instant,
        stations: &mut [NetStation],
        rng: &mut impl Rng,
        events: &mut Vec<NetEvent>,
    ) {
        for (index, station) in stations.iter_mut().enumerate() {
            // Only a frame without an answer counts, since a parent with a small budget can be silent for many cycles.
            let max_age_s = station.election.get_cycle_s() + REVIEW_INTERVAL_S;
            let is_heard = |&parent: &usize| {
                station
                    .neighbors
                    .get(parent)
                    .is_some_and(|neighbor| now.get_seconds_since(neighbor.heard_at) <= max_age_s)
            };
            let failed = station.parent.as_ref().filter(|session| session.has_failed(now));
            if let Some(parent) = failed.map(|session| session.parent).filter(is_heard) {
                let penalty = self.failed_joins.entry(Parent { net: NetId(index), station: parent }).or_default();
                let until = now.add_seconds(FAILED_JOIN_PENALTY_S * 4f64.powi(penalty.failure_count.min(3)));
                *penalty =
                    Penalty { failure_count: penalty.failure_count + 1, until, is_repeated: now < penalty.until };
                station.restart_session(now, Some(parent), rng, events);
            }
        }
    }

    fn list_candidates(&self, now: Instant, stations: &[NetStation], local_path: Path) -> Vec<Candidate> {
        let mut candidates = Vec::new();
        for (index, station) in stations.iter().enumerate() {
            let Some(term) = station.election.term else { continue };
            for (other, neighbor) in station.list_possible_parents(now) {
                let parent = Parent { net: NetId(index), station: other };
                // A parent or a coordinator sends regularly. One that has been replaced as the coordinator is given up sooner.
                let is_expected = neighbor.report.is_none() || neighbor.is_feeding;
                let timeout_count = match other == term.coordinator {
                    true if is_coordinator_heard_by_others(now, station) => FADE_TIMEOUT_COUNT,
                    false if neighbor.report.is_none() => REPLACED_COORDINATOR_TIMEOUT_COUNT,
                    _ => PARENT_TIMEOUT_COUNT,
                };
                let is_lost = is_expected && is_silent(now, stations, parent, timeout_count);
                let is_child = neighbor.parent == Some(station.neighbors.own) && neighbor.path.depth > 0;
                // The path of a station that has missed a change of term is outdated.
                let is_outdated = neighbor.term != term
                    && neighbor.path.backbone != Backbone::Majority
                    && self.route.is_none_or(|(current, _)| current != parent);
                // That of a station that has missed a retirement may lead through the retired one.
                let may_be_retired = neighbor.path.depth > 0
                    && (station.election.revoked_at.is_some() && !station.election.is_coordinator()
                        || neighbor.term.excluded_stations & term.excluded_stations != term.excluded_stations);
                let is_usable = !is_outdated
                    && !may_be_retired
                    && !is_lost
                    && !is_child
                    && !is_withdrawn(now, station, neighbor.path.backbone, local_path);
                let path = neighbor
                    .path
                    .add_hop()
                    .map(Path::get_rank)
                    .filter(|&rank| rank > local_path.get_rank() && is_usable);
                let is_joined =
                    station.parent.as_ref().is_some_and(|session| session.parent == other && session.is_joined());
                let penalty_end =
                    Reverse(self.get_penalty(now, parent).filter(|_| !is_joined).map(|penalty| penalty.until));
                let (bps, is_coordinator) = (station.medium.config.bps as u64, other == term.coordinator);
                let (is_feeding, heard_count) = (neighbor.is_feeding, neighbor.count_heard());
                let session = station.parent.as_ref().filter(|session| session.parent == other);
                let is_trusted = session.is_some_and(|session| session.is_joined() && !session.is_suspect(now))
                    || self.suspicions.get(&parent).is_none_or(|suspicion| !suspicion.is_active(now, neighbor));
                let is_recent = is_coordinator
                    || session.is_some()
                    || now.get_seconds_since(neighbor.heard_at)
                        < REPORT_INTERVAL_S + 2.0 * station.election.get_cycle_s();
                let build_preference = |rank: PathRank| Preference {
                    penalty_end,
                    backbone: rank.0,
                    is_trusted,
                    rank,
                    bps,
                    is_recent,
                    is_coordinator,
                    is_feeding,
                    heard_count,
                };
                candidates.extend(path.map(|rank| (build_preference(rank), parent)));
            }
        }
        candidates
    }
}

/// Returns whether the root of `backbone` is a station of this net that now advertises another one. Paths to it are then loops.
fn is_withdrawn(now: Instant, station: &NetStation, backbone: Backbone, local_path: Path) -> bool {
    let Backbone::Minority { root: Reverse(root), .. } = backbone else { return false };
    let present = station.neighbors.list_present(now, &station.medium).map(|(other, neighbor)| (other, neighbor.path));
    present
        .chain([(station.neighbors.own, local_path)])
        .any(|(other, path)| station.medium.config.stations[other].server == root && path.backbone != backbone)
}

fn is_rival_coordinator(station: &NetStation, other: usize) -> bool {
    let neighbor = station.neighbors.get(other);
    neighbor.is_some_and(|neighbor| neighbor.report.is_none() && Some(neighbor.term) != station.election.term)
}

fn is_coordinator_heard_by_others(now: Instant, station: &NetStation) -> bool {
    let max_age_s = REPORT_INTERVAL_S + station.election.get_cycle_s();
    station.neighbors.list_present(now, &station.medium).any(|(_, neighbor)| {
        let hears_plans = neighbor.report.as_ref().is_some_and(|report| !report.is_orphan && report.source.is_none());
        hears_plans && now.get_seconds_since(neighbor.heard_at) < max_age_s
    })
}

fn has_listened(now: Instant, station: &NetStation) -> bool {
    station
        .election
        .term
        .is_some_and(|term| station.neighbors.get(term.coordinator).is_some() || station.election.is_coordinator())
        || station.election.has_listened(now, &station.medium)
}

/// Returns whether `station` has started too recently to have heard a coordinator that is in a fade.
fn is_starting(now: Instant, station: &NetStation) -> bool {
    station.election.term.is_none()
        && !station.medium.config.is_mobile
        && station.election.get_listening_s(now) < FASTER_NET_TIMEOUT_S
}

fn is_silent(now: Instant, stations: &[NetStation], parent: Parent, timeout_count: f64) -> bool {
    let station = &stations[parent.net.0];
    let Some(neighbor) = station.neighbors.get(parent.station) else { return true };
    let timeout_s = match neighbor.report {
        Some(_) => station.election.get_relay_timeout_s(&station.medium),
        None => station.election.get_silence_timeout_s(&station.medium),
    };
    now.get_seconds_since(neighbor.heard_at) > timeout_count * timeout_s
}

/// Returns the station whose stream a station that needs no parent decodes anyway, so that it can continue that stream.
fn find_feeder(now: Instant, station: &NetStation, own_path: Path) -> Option<usize> {
    let coordinator = station.election.term?.coordinator;
    // A coordinator does not take a station that listens to it as its parent.
    let needs_parent = |path: Path| own_path.add_hop().is_some_and(|offered| offered.get_rank() > path.get_rank());
    let is_feeding = station
        .list_possible_parents(now)
        .any(|(other, neighbor)| other == coordinator && neighbor.is_feeding && !needs_parent(neighbor.path));
    (is_feeding && station.children.outbound.is_none()).then_some(coordinator)
}
