//! Lazy announcements: brings live messages around a stalled path, without a change of the trees.
//!
//! A node whose path is stalled *watches* its other neighbours, which then announce their messages in a few bits. It pulls the ones
//! that it lacks. A message that cannot climb to its root takes a *detour* through a neighbour's path. The subscriptions stay as they
//! are and still answer every number, so the loss of anything here costs only time.

mod destinations;
mod detours;
mod ids;
mod pulls;
mod tuning;
mod watches;

use std::collections::VecDeque;
use std::sync::Arc;

pub use destinations::Destinations;
pub use ids::build_short_id;
use pulls::MissingMessage;
pub use pulls::OpenPulls;
use tuning::*;
use watches::{LinkWatches, StalledTrees};

use super::peer::{Peer, Peers};
use super::scheduler::Announcement;
use super::view::View;
use crate::link::Links;
use crate::log::LogIndex;
use crate::message::{LinkId, Message, MessageKind};
use crate::time::Instant;
use crate::wire::destination::Destination;
use crate::wire::lazy::AnnouncementKind;

/// A live message that this node has stored within [`RECENT_TIMEOUT_S`].
struct RecentMessage {
    log: LogIndex,
    tree: usize,
    message: Arc<Message>,
    stored_at: Instant,
    /// Whether it came by a pull, so that it may not have reached its root.
    is_pulled: bool,
    detour: detours::Detour,
}

impl RecentMessage {
    /// Announces the message to `peer`, unless it needs more than a frame.
    fn announce_to(&self, view: &View, peer: &mut Peer, kind: AnnouncementKind) {
        let max_bits = 8 * view.links[peer.session.link].path.get_max_frame_bytes();
        if self.message.estimate_item_bits() + PULLED_FRAME_OVERHEAD_BITS <= max_bits {
            let destination = Destination::from_message(&view.config.federation, &self.message);
            let announcement = Announcement { kind, log: self.log, sequence: self.message.id.sequence, destination };
            peer.scheduler.lazy.enqueue_announcement(view, peer.session.link, announcement);
        }
    }
}

/// The part that belongs to one session.
#[derive(Default)]
pub struct LazyLink {
    watches: LinkWatches,
    /// Whether the queue for the peer is so long that it should pull from others.
    is_congested: bool,
    /// The number of entries in the peer's `Pull` records so far.
    peer_pull_count: u32,
    /// The peer's pulls of messages that this node is pulling itself.
    waiting_pulls: Vec<super::scheduler::PullAnswer>,
}

#[derive(Default)]
pub struct Lazy {
    recent: VecDeque<RecentMessage>,
    /// In the order of their first announcements.
    missing: Vec<MissingMessage>,
    pub destinations: Destinations,
    stalled: StalledTrees,
    /// By tree: until when it counts as stalled, because its parent was overdue.
    stall_end_times: [Instant; crate::federation::MAX_TREE_COUNT],
    /// When to review the watches and the detours, and when the pulls. `None` if only an input requires it.
    watch_review_at: Option<Instant>,
    pull_review_at: Option<Instant>,
    /// The `revision` of the trees at the last review of the watches.
    tree_revision: u64,
}

/// Returns whether announcements and pulls may use `link`. They would take a shared modem's time from other links, or spend a budget.
fn is_eligible(links: &Links, link: LinkId) -> bool {
    let path = &links[link].path;
    tune!(ENABLED, 1.0) > 0.0
        && (path.has_own_transmitter() || tune!(SHARED, 0.0) > 0.0)
        && !path.has_allowance_at_either_end()
}

/// Returns whether `peer` can take part in announcements and pulls now.
fn is_available(view: &View, peer: &Peer) -> bool {
    !peer.scheduler.lazy.is_overdue && is_eligible(view.links, peer.session.link)
}

fn advance_deadline(deadline: &mut Option<Instant>, time: Instant) {
    *deadline = Some(deadline.map_or(time, |other| other.min(time)));
}

impl Lazy {
    /// Announces a newly stored message, and answers the pulls that wait for it.
    pub fn record_message(
        &mut self,
        view: &View,
        peers: &mut Peers,
        log: LogIndex,
        message: &Arc<Message>,
        is_live: bool,
    ) {
        if view.logs[log].is_own {
            probe!(view, "send {} {} {}", message.id.sequence, view.get_tree(log, 0), message.room.0);
        }
        let missing = self.take_missing(peers, log, message);
        if !is_live || message.kind == MessageKind::Lineage || !peers.keys().any(|&link| is_eligible(view.links, link))
        {
            return;
        }
        let is_expired = |recent: &mut RecentMessage| view.now.get_seconds_since(recent.stored_at) > RECENT_TIMEOUT_S;
        while self.recent.pop_front_if(is_expired).is_some() {}
        self.recent.drain(..(self.recent.len() + 1).saturating_sub(MAX_RECENT_COUNT));
        let mut recent = RecentMessage {
            log,
            tree: view.get_tree(log, 0),
            message: message.clone(),
            stored_at: view.now,
            is_pulled: missing.as_ref().is_some_and(|missing| missing.has_arrived),
            detour: missing.map(|missing| missing.detour).unwrap_or_default(),
        };
        recent.update_detour(view, peers, &self.stalled);
        for replica in view.list_replicas().filter(|_| recent.is_pulled) {
            for link in view.forest.find_suppliers(view.get_tree(log, replica), message.id.log.origin).0 {
                let peer =
                    peers.get_mut(&link).filter(|_| is_eligible(view.links, link) && recent.detour.link != Some(link));
                peer.into_iter().for_each(|peer| recent.announce_to(view, peer, AnnouncementKind::Pulled));
            }
        }
        for peer in peers.values_mut() {
            if peer.lazy.watches.is_watched(view, peer.session.link, &recent) {
                recent.announce_to(view, peer, AnnouncementKind::Watched);
            }
        }
        self.recent.push_back(recent);
    }

    /// Acts on the inputs since the last call, and on the timeouts.
    pub fn apply_changes(&mut self, view: &View, peers: &mut Peers) {
        let mut has_changed = std::mem::replace(&mut self.tree_revision, view.forest.revision) != view.forest.revision;
        for (&link, peer) in peers.iter_mut().filter(|(link, _)| is_eligible(view.links, **link)) {
            let limit_s = tune!(QUEUE_WATCH_S, 20000.0) * if peer.lazy.is_congested { 0.4 } else { 1.0 };
            let is_congested = view.forest.delayed_share < tune!(MAX_DELAYED_SHARE, 0.25)
                && peer.scheduler.count_queued_bits() > 0
                && peer.scheduler.count_queued_bits() as f64 > limit_s * view.links[link].path.get_sustained_bps();
            has_changed |= std::mem::replace(&mut peer.lazy.is_congested, is_congested) != is_congested;
            let is_overdue = view.links[link].get_overdue_time() <= view.now;
            if std::mem::replace(&mut peer.scheduler.lazy.is_overdue, is_overdue) != is_overdue {
                has_changed = true;
                probe!(
                    view,
                    "overdue {} {} {}",
                    view.config.links[link.0].peer.0,
                    is_overdue as u8,
                    view.links[link].path.get_sustained_bps() as u32
                );
                self.pull_review_at = Some(view.now);
            }
        }
        if self.watch_review_at.take_if(|time| has_changed || *time <= view.now).is_some() || has_changed {
            let old = (self.stalled.silent, self.stalled.blocked);
            self.update_watches(view, peers);
            if old != (self.stalled.silent, self.stalled.blocked) {
                self.pull_review_at = Some(view.now);
            }
            let blocked = self
                .recent
                .iter_mut()
                .filter(|recent| self.stalled.blocked >> recent.tree & 1 == 1 || recent.detour.source.is_some());
            blocked.for_each(|recent| recent.update_detour(view, peers, &self.stalled));
        }
        if self.pull_review_at.take_if(|time| *time <= view.now).is_some() {
            self.send_pulls(view, peers);
        }
    }

    pub fn end_session(&mut self, link: LinkId) {
        self.missing.iter_mut().for_each(|missing| missing.forget_link(link));
        (self.watch_review_at, self.pull_review_at) = (Some(Instant::default()), Some(Instant::default()));
    }

    /// Returns when [`Self::apply_changes`] has to be called.
    pub fn get_timeout(&self, links: &Links, peers: &Peers) -> Instant {
        let heard = peers.iter().filter(|(link, peer)| !peer.scheduler.lazy.is_overdue && is_eligible(links, **link));
        let overdue_times = heard.map(|(&link, _)| links[link].get_overdue_time());
        overdue_times.chain(self.watch_review_at).chain(self.pull_review_at).min().unwrap_or(Instant::NEVER)
    }
}
