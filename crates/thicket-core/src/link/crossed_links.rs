//! Notices that a session joins two different links, as when two serial devices have exchanged their names.
//!
//! One end would then send over a metered path under another link's budget. Neither end can tell which of them is wrong, so both
//! stop using the session, and try again so rarely that the smaller allowance pays for it.

use rand_chacha::ChaCha12Rng;

use super::Links;
use crate::config::Config;
use crate::link::tuning::*;
use crate::message::LinkId;
use crate::time::Instant;
use crate::wire::control::Record;
use crate::wire::link_name::{LinkName, hash_link_name};

/// Iterates over the other links to the peer of `link`.
fn list_parallel_links(config: &Config, link: LinkId) -> impl Iterator<Item = LinkId> {
    let is_parallel = move |&other: &LinkId| other != link && config.links[other.0].peer == config.links[link.0].peer;
    (0..config.links.len()).map(LinkId).filter(is_parallel)
}

/// Returns whether a budget applies to `link` or `other`.
fn is_either_budgeted(config: &Config, link: LinkId, other: LinkId) -> bool {
    [link, other]
        .map(|link| &config.links[link.0])
        .iter()
        .any(|link| link.budget.is_some() || link.modem.is_some_and(|index| config.modems[index].budget.is_some()))
}

impl Links {
    /// Tells the peer of a new session which link this is, if there are several to it.
    pub fn announce_name(&mut self, config: &Config, link: LinkId) {
        let parallel_links = Vec::from_iter(list_parallel_links(config, link));
        if !parallel_links.is_empty() {
            let has_budget = parallel_links.iter().any(|&other| is_either_budgeted(config, link, other));
            let (kind, body) = LinkName { hash: hash_link_name(&config.links[link.0].name), has_budget }.encode();
            self.enqueue_record(link, Record::Optional { kind, body });
        }
    }

    /// Returns whether `name`, from the peer on `link`, has suspended that link. The ends need not use the same names, so only
    /// the name of another link is a mismatch.
    pub fn check_name(&mut self, now: Instant, config: &Config, link: LinkId, name: LinkName) -> bool {
        let has_name = |link: &LinkId| hash_link_name(&config.links[link.0].name) == name.hash;
        let other = list_parallel_links(config, link).find(has_name).filter(|_| !has_name(&link));
        other.is_some_and(|other| self.suspend_crossed_link(now, config, link, other, name.has_budget))
    }

    /// Handles a `datagram` that arrived on the device of `link` and is not from its peer. Two radios may hear each other's peers, but
    /// then their links have sessions.
    pub fn check_foreign_datagram(
        &mut self,
        now: Instant,
        config: &Config,
        [link, other]: [LinkId; 2],
        datagram: &[u8],
        rng: &mut ChaCha12Rng,
    ) {
        let is_other_peer = config.links[link.0].peer != config.links[other.0].peer;
        let are_down = !self.is_responsive(link) && !self.is_responsive(other);
        if is_other_peer && are_down && self[other].is_from_peer(datagram, rng) {
            self.suspend_crossed_link(now, config, link, other, false);
            self.suspend_crossed_link(now, config, other, link, false);
        }
    }

    /// Suspends `link`, which is exchanged with `other`, if a budget is at stake. Returns whether it did.
    fn suspend_crossed_link(
        &mut self,
        now: Instant,
        config: &Config,
        link: LinkId,
        other: LinkId,
        has_peer_budget: bool,
    ) -> bool {
        if !has_peer_budget && !is_either_budgeted(config, link, other) {
            return false;
        }
        let [name, other_name] = [link, other].map(|link| &config.links[link.0].name);
        let mean_bps =
            self[link].path.mean_bps.into_iter().chain(self[other].path.mean_bps).fold(f64::INFINITY, f64::min);
        let state = &mut self[link];
        state.incompatibility = Some(format!(
            "the devices or addresses of links {name:?} and {other_name:?} are exchanged at one of their ends, so the link is suspended to keep the budgets"
        ));
        // The peer needs this node's name too.
        state.suspend_at = now.add_seconds(CROSSED_SESSION_TIMEOUTS * state.path.get_response_timeout_s());
        state.resume_at = now.add_seconds((CROSSED_RETRY_BITS / mean_bps).max(MIN_CROSSED_RETRY_S));
        true
    }

    /// Returns the suspended links whose sessions the caller has to end.
    pub fn list_suspended_sessions(&self, now: Instant) -> Vec<LinkId> {
        let is_due = |&link: &LinkId| self[link].session.is_some() && self[link].suspend_at <= now;
        self.active.iter().copied().filter(is_due).collect()
    }
}
