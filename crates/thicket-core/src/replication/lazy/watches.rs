//! Decides in which trees this node asks its neighbours for announcements, and which messages it announces to them.

use std::collections::BTreeSet;

use super::tuning::*;
use super::{Lazy, RecentMessage, is_available, lower_deadline};
use crate::federation::MAX_TREE_COUNT;
use crate::message::{LinkId, ServerId};
use crate::replication::peer::Peers;
use crate::replication::view::View;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::wire::control::LogRecord;
use crate::wire::lazy::{AnnouncementKind, Watch};

/// What the [`Watch`] records in one direction have stated.
#[derive(Default)]
struct WatchState {
    trees: u32,
    servers: Option<Vec<ServerId>>,
}

impl WatchState {
    fn apply_watch(&mut self, watch: &Watch) {
        self.trees = watch.trees;
        self.servers = watch.servers.clone().or(self.servers.take());
    }

    /// Returns whether the last list has all `servers`, and so few others that a new list would cost more than their announcements.
    fn can_reuse_servers(&self, servers: &[ServerId]) -> bool {
        self.servers.as_ref().is_some_and(|listed| {
            listed.is_empty() == servers.is_empty()
                && listed.len() <= MAX_LISTED_SERVERS_RATIO * servers.len()
                && servers.iter().all(|server| listed.contains(server))
        })
    }
}

/// The watches of one session.
#[derive(Default)]
pub struct LinkWatches {
    sent: WatchState,
    /// No further one is sent before this time.
    next_send_at: Instant,
    received: WatchState,
    /// The rooms of `received.servers`.
    rooms: RoomSet,
    /// When the peer's stall began.
    stalled_since: Instant,
}

impl LinkWatches {
    pub fn is_peer_stalled(&self, tree: usize) -> bool {
        self.received.trees >> tree & 1 == 1
    }

    /// Returns whether the peer on `link` has asked for an announcement of `recent`. On a link of its tree it has a subscription.
    pub fn is_watched(&self, view: &View, link: LinkId, RecentMessage { tree, message, .. }: &RecentMessage) -> bool {
        // A watch does not list the rooms that were created at run time.
        let is_unlisted = message.room.is_created() && message.addressing.recipients.is_empty();
        self.is_peer_stalled(*tree)
            && (is_unlisted || self.rooms.matches(message))
            && !self.received.servers.iter().flatten().any(|&server| server == message.id.log.origin)
            && view.forest.get_supplying_parent(*tree) != Some(link)
            && view.forest.get_child_rooms(*tree, link).is_none()
    }
}

/// The trees in which messages do not reach this node.
#[derive(Default)]
pub struct StalledTrees {
    /// Bit sets, each part of the next: the trees whose parent is overdue, those in which an ancestor's is, and those that have
    /// recovered within [`WATCH_HOLD_S`].
    silent: u32,
    blocked: u32,
    watched: u32,
    /// When the earliest of these stalls began.
    pub since: Instant,
    /// By tree: the end of [`WATCH_HOLD_S`].
    hold_end_times: [Instant; MAX_TREE_COUNT],
}

impl StalledTrees {
    pub fn is_silent(&self, tree: usize) -> bool {
        self.silent >> tree & 1 == 1
    }

    pub fn is_blocked(&self, tree: usize) -> bool {
        self.blocked >> tree & 1 == 1
    }
}

/// Returns the bit set of the trees that have a parent on another link than `link`.
fn select_trees_with_other_parent(view: &View, link: LinkId) -> u32 {
    let indexes = 0..view.config.federation.tree_count;
    let selected = indexes.filter(|&tree| view.forest.get_supplying_parent(tree).is_some_and(|parent| parent != link));
    selected.fold(0, |trees, tree| trees | 1 << tree)
}

/// Returns the servers below this node in `trees`, or none if they are too many or do not stand for the subtrees' configured rooms.
fn list_subtree_servers(view: &View, trees: u32) -> Vec<ServerId> {
    let federation = &view.config.federation;
    let mut indexes = (0..federation.tree_count).filter(|tree| trees >> tree & 1 == 1);
    let list_servers = |tree| view.forest.list_subtree_servers(tree).take(MAX_WATCHED_SERVERS + 1);
    let servers = BTreeSet::from_iter(indexes.clone().flat_map(list_servers));
    let rooms = federation.build_room_set(servers.iter().copied(), &BTreeSet::new());
    let is_listed = |tree| {
        view.forest.get_subtree_rooms(tree).iter_difference(&rooms).all(|room| room.get_configured_index().is_none())
    };
    if servers.len() <= MAX_WATCHED_SERVERS && indexes.all(is_listed) { Vec::from_iter(servers) } else { Vec::new() }
}

impl Lazy {
    pub fn handle_watch(&mut self, view: &View, peers: &mut Peers, link: LinkId, watch: Watch) {
        let Some(peer) = peers.get_mut(&link) else { return };
        let watches = &mut peer.lazy.watches;
        let added_trees = watch.trees & !watches.received.trees;
        if added_trees != 0 {
            let age_s = f64::from(watch.age_s) + view.links[link].path.get_latency_s();
            watches.stalled_since = view.now.subtract_seconds(age_s);
        }
        if let Some(servers) = &watch.servers {
            watches.rooms = match servers.is_empty() {
                true => RoomSet::clone(RoomSet::get_universal()),
                false => view.config.federation.build_room_set(servers.iter().copied(), &BTreeSet::new()),
            };
        }
        peer.scheduler.lazy.retain_watched_trees(view, watch.trees);
        watches.received.apply_watch(&watch);
        let start = watches.stalled_since.subtract_seconds(HISTORY_MARGIN_S);
        for recent in self.recent.iter().filter(|recent| recent.stored_at >= start) {
            if added_trees >> recent.tree & 1 == 1 && peer.lazy.watches.is_watched(view, link, recent) {
                recent.send_announcement(view, peer, AnnouncementKind::Watched);
            }
        }
        self.watch_review_at = Some(view.now);
    }

    fn update_stalled_trees(&mut self, view: &View, peers: &Peers) {
        let stalled = &mut self.stalled;
        let was_silent = std::mem::take(&mut stalled.silent);
        (stalled.blocked, stalled.watched, stalled.since) = (0, 0, view.now);
        for tree in 0..view.config.federation.tree_count {
            let parent = view.forest.get_supplying_parent(tree);
            let Some((link, peer)) = parent.and_then(|link| Some((link, peers.get(&link)?))) else { continue };
            let heard_at = view.links[link].heard_at.unwrap_or(view.now);
            let has_traffic = |time| heard_at.get_seconds_since(time) < TRAFFIC_TIMEOUT_S;
            if peer.scheduler.lazy.is_overdue && view.forest.get_traffic_time().is_some_and(has_traffic) {
                stalled.silent |= 1 << tree;
                (stalled.blocked, stalled.since) = (stalled.blocked | 1 << tree, stalled.since.min(heard_at));
                continue;
            }
            if peer.lazy.watches.is_peer_stalled(tree) {
                stalled.blocked |= 1 << tree;
                stalled.since = stalled.since.min(peer.lazy.watches.stalled_since);
            }
            if was_silent >> tree & 1 == 1 {
                stalled.hold_end_times[tree] = view.now.add_seconds(WATCH_HOLD_S);
            }
            if stalled.hold_end_times[tree] > view.now {
                stalled.watched |= 1 << tree;
                lower_deadline(&mut self.watch_review_at, stalled.hold_end_times[tree]);
            }
        }
        stalled.watched |= stalled.blocked;
    }

    /// Sends the watches that have changed. To a child, a watch is the news that its own path is stalled.
    pub(super) fn update_watches(&mut self, view: &View, peers: &mut Peers) {
        self.update_stalled_trees(view, peers);
        let is_affected = |watches: &LinkWatches| watches.sent.trees | self.stalled.watched != 0;
        let affected = peers.iter().filter(|(_, peer)| is_affected(&peer.lazy.watches)).map(|(&link, _)| link);
        for link in Vec::from_iter(affected.filter(|&link| is_available(view, peers, link))) {
            let Some(peer) = peers.get_mut(&link) else { continue };
            let (path, watches) = (&view.links[link].path, &mut peer.lazy.watches);
            let trees = self.stalled.watched & select_trees_with_other_parent(view, link);
            if trees == watches.sent.trees {
                continue;
            }
            let frame_s = path.get_empty_frame_bits() / path.get_sustained_bps();
            let start = self.stalled.since.add_seconds(WATCH_DELAY_S + WATCH_DELAY_FRAMES * frame_s);
            let send_at = watches.next_send_at.max(if trees & !watches.sent.trees == 0 { view.now } else { start });
            if send_at > view.now {
                lower_deadline(&mut self.watch_review_at, send_at);
                continue;
            }
            watches.next_send_at = view.now.add_seconds(WATCH_INTERVAL_S + WATCH_INTERVAL_FRAMES * frame_s);
            let age_s = view.now.get_seconds_since(self.stalled.since).min(RECENT_TIMEOUT_S) as u32;
            let servers = (trees != 0).then(|| list_subtree_servers(view, trees));
            let servers = servers.filter(|servers| !watches.sent.can_reuse_servers(servers));
            let watch = Watch { trees, age_s, servers };
            watches.sent.apply_watch(&watch);
            peer.session.send_record(LogRecord::Watch(watch));
        }
    }
}
