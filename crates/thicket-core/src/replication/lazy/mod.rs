//! Lazy announcements: brings live messages around a stalled path, without a change of the trees.
//!
//! A node whose path is stalled *watches* its other neighbours, which then announce their messages in a few bits. It pulls the ones
//! that it lacks. A message that cannot climb to its root takes a *detour* through a neighbour's path. The subscriptions stay as they
//! are and still answer every number, so the loss of anything here costs only time.

mod answers;
mod destinations;
mod detours;
mod ids;
mod pulls;
mod tuning;
mod watches;

use std::collections::VecDeque;
use std::sync::Arc;

pub use destinations::Destinations;
use detours::Detour;
pub use ids::{build_short_id, compute_ids_check};
use pulls::MissingMessage;
pub use pulls::OpenPulls;
use tuning::*;
use watches::{LinkWatches, StalledTrees};

use super::peer::{Peer, Peers};
use super::scheduler::Announcement;
use super::view::View;
use crate::link::Links;
use crate::log::LogIndex;
use crate::message::{LinkId, Message, MessageKind, Priority};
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
    detour: Detour,
}

impl RecentMessage {
    /// Announces the message to `peer`, unless it needs more than one frame.
    fn send_announcement(&self, view: &View, peer: &mut Peer, kind: AnnouncementKind) {
        let (link, message) = (peer.session.link, &self.message);
        let max_bits = 8 * view.links[link].path.get_max_frame_bytes();
        if is_eligible(view.links, link) && message.estimate_item_bits() + PULLED_FRAME_OVERHEAD_BITS <= max_bits {
            let announcement = Announcement {
                kind,
                log: self.log,
                sequence: message.id.sequence,
                destination: Destination::from_message(&view.config.federation, message),
                is_urgent: message.priority == Priority::Urgent,
            };
            peer.scheduler.lazy.enqueue_announcement(view, link, announcement);
        }
    }
}

/// The part that belongs to one session.
#[derive(Default)]
pub struct LazyLink {
    watches: LinkWatches,
    /// The number of entries in the peer's `Pull` records so far.
    peer_pull_count: u32,
}

#[derive(Default)]
pub struct Lazy {
    recent: VecDeque<RecentMessage>,
    /// In the order of their first announcements.
    missing: Vec<MissingMessage>,
    pub destinations: Destinations,
    stalled: StalledTrees,
    /// When to review the watches and the detours, and when the pulls. `None` until an input requires it.
    watch_review_at: Option<Instant>,
    pull_review_at: Option<Instant>,
    /// The `revision` of the trees at the last review of the watches.
    tree_revision: u64,
    /// Whether any link has had an outage, so that a short silence is likely to be the start of another.
    has_fades: bool,
}

/// Returns whether `link` may carry announcements, pulls and destinations. On any other they would take time from the other links
/// of a shared modem, or spend a budget.
pub fn is_eligible(links: &Links, link: LinkId) -> bool {
    let path = &links[link].path;
    path.has_own_transmitter() && !path.has_allowance_at_either_end()
}

/// Returns whether the peer on `link` can take part in announcements and pulls now.
fn is_available(view: &View, peers: &Peers, link: LinkId) -> bool {
    peers.get(&link).is_some_and(|peer| !peer.scheduler.lazy.is_overdue) && is_eligible(view.links, link)
}

/// Makes `deadline` at most `time`.
fn lower_deadline(deadline: &mut Option<Instant>, time: Instant) {
    *deadline = Some(deadline.map_or(time, |other| other.min(time)));
}

impl Lazy {
    /// Returns from when the peer on `link` is overdue, if the link is eligible.
    fn get_overdue_time(&self, links: &Links, link: LinkId) -> Option<Instant> {
        links[link].get_overdue_time(self.has_fades).filter(|_| is_eligible(links, link))
    }

    /// Announces a newly stored message, and answers the pulls that wait for it.
    pub fn record_message(
        &mut self,
        view: &View,
        peers: &mut Peers,
        log: LogIndex,
        message: &Arc<Message>,
        is_live: bool,
    ) {
        let missing = self.find_missing(log, message.id.sequence).map(|index| self.missing.remove(index));
        if missing.is_some() {
            answers::release_waiting_pulls(peers, |answer| answer.target == Some((log, message.id.sequence)));
        }
        if !is_live || message.kind == MessageKind::Lineage || !peers.keys().any(|&link| is_eligible(view.links, link))
        {
            return;
        }
        let mut recent = RecentMessage {
            log,
            tree: view.get_tree(log, 0),
            message: message.clone(),
            stored_at: view.now,
            is_pulled: missing.as_ref().is_some_and(|missing| missing.has_arrived),
            detour: missing.as_ref().map(|missing| missing.detour).unwrap_or_default(),
        };
        recent.update_detour(view, peers, &self.stalled);
        for replica in view.list_replicas().filter(|_| recent.is_pulled) {
            for link in view.forest.find_suppliers(view.get_tree(log, replica), message.id.log.origin).0 {
                if let Some(peer) = peers.get_mut(&link).filter(|_| recent.detour.link != Some(link)) {
                    recent.send_announcement(view, peer, AnnouncementKind::Pulled);
                }
            }
        }
        for peer in peers.values_mut() {
            let is_source = missing.as_ref().is_some_and(|missing| missing.has_source(peer.session.link));
            if !is_source && peer.lazy.watches.is_watched(view, peer.session.link, &recent) {
                recent.send_announcement(view, peer, AnnouncementKind::Watched);
            }
        }
        self.remove_old_messages(view.now);
        self.recent.push_back(recent);
    }

    fn remove_old_messages(&mut self, now: Instant) {
        let old_count =
            self.recent.partition_point(|recent| now.get_seconds_since(recent.stored_at) > RECENT_TIMEOUT_S);
        self.recent.drain(..old_count.max((self.recent.len() + 1).saturating_sub(MAX_RECENT_COUNT)));
    }

    /// Acts on the inputs since the last call, and on the timeouts.
    pub fn apply_changes(&mut self, view: &View, peers: &mut Peers) {
        let mut has_changed = std::mem::replace(&mut self.tree_revision, view.forest.revision) != view.forest.revision;
        for (&link, peer) in peers.iter_mut() {
            self.has_fades |= view.links[link].path.outages.has_occurred();
            let is_overdue = self.get_overdue_time(view.links, link).is_some_and(|time| time <= view.now);
            has_changed |= std::mem::replace(&mut peer.scheduler.lazy.is_overdue, is_overdue) != is_overdue;
        }
        if self.watch_review_at.take_if(|time| has_changed || *time <= view.now).is_some() || has_changed {
            self.update_watches(view, peers);
            self.remove_old_messages(view.now);
            self.recent.iter_mut().for_each(|recent| recent.update_detour(view, peers, &self.stalled));
            has_changed = true;
        }
        if self.pull_review_at.take_if(|time| has_changed || *time <= view.now).is_some() || has_changed {
            self.expire_waiting_pulls(view.now, peers);
            self.send_pulls(view, peers);
        }
    }

    pub fn end_session(&mut self, link: LinkId) {
        self.missing.iter_mut().for_each(|missing| missing.remove_source(link));
        self.watch_review_at = Some(Instant::default());
    }

    /// Returns when [`Self::apply_changes`] has to be called.
    pub fn get_timeout(&self, links: &Links, peers: &Peers) -> Instant {
        let heard = peers.iter().filter(|(_, peer)| !peer.scheduler.lazy.is_overdue);
        let overdue_times = heard.filter_map(|(&link, _)| self.get_overdue_time(links, link));
        overdue_times.chain(self.watch_review_at).chain(self.pull_review_at).min().unwrap_or(Instant::NEVER)
    }
}
