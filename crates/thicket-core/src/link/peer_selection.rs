//! Chooses the few peers, among the many that one modem can reach, with which the node keeps sessions.
//!
//! A node with a slow modem sees the same rate on all its links, so it learns only in a session which peers are fast.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand_chacha::ChaCha12Rng;

use super::Links;
use crate::link::tuning::*;
use crate::message::{LinkId, ServerId};
use crate::time::Instant;
use crate::wire::control::Record;

#[derive(Default)]
pub(super) struct PeerSelection {
    next_exploration_at: Instant,
    release_until: Instant,
    /// The links on which this node has ever enqueued a `Release`. A peer that dials again needs the session.
    released: BTreeSet<LinkId>,
    /// The links whose session ends when the `Release` is sent, and those on which one has arrived.
    releasing: BTreeSet<LinkId>,
    released_by_peer: BTreeSet<LinkId>,
    /// When each link may next be selected because its peer is unreachable.
    retry_times: BTreeMap<LinkId, Instant>,
}

impl PeerSelection {
    pub fn new(now: Instant) -> Self {
        Self { next_exploration_at: now, release_until: now.add_seconds(RELEASE_PERIOD_S), ..Self::default() }
    }
}

impl Links {
    /// Keeps a session on `link`, whose peer has selected this node.
    pub fn activate_link(&mut self, link: LinkId) {
        if !self.active.contains(&link) {
            self.active.push(link);
        }
    }

    /// Ends the current backoff of each link that is being dialled. The links of an isolated node usually return together.
    pub fn end_dial_backoffs(&mut self, now: Instant) {
        for link in self.active.clone() {
            if !self[link].is_on_demand() {
                self[link].dial_at = self[link].dial_at.min(now);
            }
        }
    }

    /// A `Release` belongs to its session. A peer that has started another one needs it.
    pub fn cancel_release(&mut self, link: LinkId) {
        self.selection.releasing.remove(&link);
        self.selection.released_by_peer.remove(&link);
    }

    pub fn handle_release(&mut self, link: LinkId) {
        self.selection.released_by_peer.insert(link);
    }

    /// Returns the links whose `Release` has been sent or received. The caller ends their sessions.
    pub fn take_released_links(&mut self) -> BTreeSet<LinkId> {
        let is_sent =
            |link: &LinkId| self.links[link.0].session.as_ref().is_none_or(|session| !session.control.can_send());
        let mut finished = std::mem::take(&mut self.selection.released_by_peer);
        finished.extend(self.selection.releasing.extract_if(.., is_sent));
        self.active.retain(|link| !finished.contains(link));
        finished
    }

    /// `unreachable` lists, in ascending order, the servers to which the trees have no path.
    pub fn select_peers(
        &mut self,
        now: Instant,
        is_in_minority: bool,
        unreachable: &[ServerId],
        rng: &mut ChaCha12Rng,
    ) {
        let should_explore = is_in_minority && now >= self.selection.next_exploration_at;
        if should_explore || !is_in_minority {
            let intervals_s = self.modems.iter().map(|modem| EXPLORATION_INTERVAL_BITS / modem.bps);
            self.selection.next_exploration_at = now.add_seconds(intervals_s.fold(EXPLORATION_INTERVAL_S, f64::max));
        }
        for modem in std::iter::once(None).chain((0..self.modems.len()).map(Some)) {
            let links: Vec<_> =
                (0..self.links.len()).map(LinkId).filter(|&link| self[link].path.get_config().modem == modem).collect();
            match modem {
                Some(index) if links.len() > MAX_LINKS_WITHOUT_SELECTION => {
                    let target_count =
                        if self.modems[index].bps < MIN_FULL_TARGET_BPS { REDUCED_TARGET_PEERS } else { TARGET_PEERS };
                    let slow_count =
                        if self.modems[index].bps < MIN_RELAY_BPS { self.release_slow_peers(now, &links) } else { 0 };
                    self.select_modem_peers(
                        &links,
                        target_count + slow_count.min(MAX_EXTRA_PEERS),
                        should_explore,
                        rng,
                    );
                    self.select_unreachable_peers(now, &links, unreachable);
                }
                _ => links.iter().for_each(|&link| self.activate_link(link)),
            }
            if modem.is_some() {
                let sharing_count = self.count_active(&links).max(1);
                links.iter().for_each(|&link| self[link].set_sharing_count(sharing_count));
            }
        }
    }

    /// Releases the slow peers among `sorted_links` if the node has a fast one. Returns the number of slow peers.
    fn release_slow_peers(&mut self, now: Instant, sorted_links: &[LinkId]) -> usize {
        let peers =
            self.active.iter().filter(|&&link| sorted_links.binary_search(&link).is_ok() && self.is_responsive(link));
        let (slow, fast): (Vec<_>, Vec<_>) = peers
            .filter_map(|&link| Some((link, f64::from(self[link].path.peer_modem?.bps))))
            .partition(|&(_, bps)| bps < MIN_RELAY_BPS);
        for &(link, _) in &slow {
            if !fast.is_empty() && now < self.selection.release_until && self.selection.released.insert(link) {
                self.selection.releasing.insert(link);
                self.enqueue_record(link, Record::Release);
            }
        }
        slow.len()
    }

    /// Favours fast links, and avoids the peers that an earlier session showed to be slow.
    fn get_selection_weight(&self, link: LinkId) -> f64 {
        let is_slow = self[link].path.peer_modem.is_some_and(|modem| f64::from(modem.bps) < MIN_RELAY_BPS);
        self[link].path.get_sustained_bps().powi(SELECTION_RATE_EXPONENT) * if is_slow { SLOW_PEER_WEIGHT } else { 1.0 }
    }

    fn count_active(&self, sorted_links: &[LinkId]) -> usize {
        self.active.iter().filter(|link| sorted_links.binary_search(link).is_ok()).count()
    }

    /// Dials in turn the `unreachable` peers that may depend on it: a NAT keeps them from dialling, or this node is a hub, most
    /// of whose peers have no other link. In a mesh, every node would dial the same peer.
    fn select_unreachable_peers(&mut self, now: Instant, links: &[LinkId], unreachable: &[ServerId]) {
        let peers = links.iter().filter(|&&link| !unreachable.is_empty() && self.is_responsive(link));
        let is_leaf = |&&link: &&LinkId| self[link].path.peer_modem.is_none_or(|modem| modem.link_count <= 1);
        let is_hub = 2 * peers.clone().filter(is_leaf).count() > peers.count();
        let (active, mut standby): (Vec<LinkId>, Vec<LinkId>) = links
            .iter()
            .filter(|&&link| {
                let config = self[link].path.get_config();
                (is_hub || config.keep_alive.is_some()) && unreachable.binary_search(&config.peer).is_ok()
            })
            .partition(|link| self.active.contains(link));
        let get_retry_time = |link: &LinkId| self.selection.retry_times.get(link).copied().unwrap_or_default();
        standby.retain(|link| get_retry_time(link) <= now);
        standby.sort_by_key(get_retry_time);
        let dialing_count = active.iter().filter(|&&link| self[link].session.is_none()).count();
        for link in standby.into_iter().take(MAX_UNREACHABLE_DIALS.saturating_sub(dialing_count)) {
            self.selection.retry_times.insert(link, now.add_seconds(UNREACHABLE_RETRY_INTERVAL_S));
            self.active.push(link);
        }
    }

    fn select_modem_peers(
        &mut self,
        links: &[LinkId],
        target_count: usize,
        should_explore: bool,
        rng: &mut ChaCha12Rng,
    ) {
        for &link in links {
            if self[link].dial_count > MAX_DIAL_COUNT {
                self[link].dial_count = 0;
                self.active.retain(|other| *other != link);
            }
        }
        let is_unresponsive = |&&link: &&LinkId| self[link].session.is_some() && !self.is_responsive(link);
        let target_count = target_count + links.iter().filter(is_unresponsive).count();
        for _ in 0..target_count.saturating_sub(self.count_active(links)).max(should_explore.into()) {
            // A weighted random choice, so that no peer is everybody's first choice.
            let standby = links.iter().filter(|link| !self.active.contains(link));
            let keys = standby.map(|&link| (-rng.random::<f64>().ln() / self.get_selection_weight(link), link));
            self.active.extend(keys.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, link)| link));
        }
    }
}
