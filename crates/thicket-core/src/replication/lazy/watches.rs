//! Decides in which trees this node asks its neighbours for announcements, and which messages it announces to them.

use std::collections::BTreeSet;

use super::tuning::*;
use super::{Lazy, RecentMessage, advance_deadline, is_available, is_eligible};
use crate::message::{LinkId, ServerId};
use crate::replication::peer::{Peer, Peers};
use crate::replication::view::View;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::wire::control::LogRecord;
use crate::wire::destination::Destination;
use crate::wire::lazy::{AnnouncementKind, Watch, WatchKind};

/// The last [`Watch`] of one kind from a peer.
#[derive(Default)]
struct PeerWatch {
    trees: u32,
    servers: Vec<ServerId>,
    rooms: RoomSet,
    /// The start of the period that it asked for when it last added trees, and when it began.
    since: Instant,
    started_at: Instant,
}

/// The watches of one session, by [`WatchKind`].
#[derive(Default)]
pub struct LinkWatches {
    sent: [Watch; 3],
    received: [PeerWatch; 3],
    /// No watch is sent before this time, so that they take a small share of the link.
    next_send_at: Instant,
}

impl LinkWatches {
    /// Returns whether the peer's own path in `tree` is stalled.
    pub fn is_peer_stalled(&self, tree: usize) -> bool {
        self.received[0].trees >> tree & 1 == 1
    }

    /// Returns the watch of the peer on `link` that applies to `tree`, and the rooms that the peer gets from this node anyway.
    fn find_watch<'a>(&self, view: &'a View, link: LinkId, tree: usize) -> Option<(&PeerWatch, Option<&'a RoomSet>)> {
        let find_kind =
            |kind: WatchKind| Some(&self.received[kind as usize]).filter(|watch| watch.trees >> tree & 1 == 1);
        let (own, relayed) =
            (find_kind(WatchKind::Stalled).or(find_kind(WatchKind::Standing)), find_kind(WatchKind::Relayed));
        own.or(relayed).filter(|_| view.forest.get_supplying_parent(tree) != Some(link))?;
        let child_rooms = view.forest.get_child_rooms(tree, link);
        Some((if child_rooms.is_some() { relayed } else { own }?, child_rooms))
    }

    /// Returns whether the peer on `link` has asked for an announcement of `recent`.
    pub fn is_watched(&self, view: &View, link: LinkId, RecentMessage { tree, message, .. }: &RecentMessage) -> bool {
        self.find_watch(view, link, *tree).is_some_and(|(watch, child_rooms)| {
            // A watch does not list the rooms that were created at run time.
            let is_unlisted = message.room.is_created() && message.addressing.recipients.is_empty();
            (watch.rooms.matches(message) || is_unlisted && child_rooms.is_none())
                && !watch.servers.contains(&message.id.log.origin)
                && !child_rooms.is_some_and(|rooms| rooms.matches(message))
        })
    }

    /// Returns whether the peer, this node's parent in `tree`, may be waiting for a message because its own path is stalled.
    pub fn may_be_awaited(&self, view: &View, tree: usize, origin: ServerId, destination: Destination) -> bool {
        let watch = &self.received[0];
        tune!(INHERIT, 0.0) > 0.0
            && self.is_peer_stalled(tree)
            && !watch.servers.is_empty()
            && destination.may_match(&view.config.federation, origin, &watch.rooms)
    }

    /// Like [`Self::is_watched`], for a message that this node lacks and does not need.
    pub fn may_be_watched(
        &self,
        view: &View,
        link: LinkId,
        tree: usize,
        origin: ServerId,
        destination: Destination,
    ) -> bool {
        self.find_watch(view, link, tree).is_some_and(|(watch, child_rooms)| {
            (child_rooms.is_some() || self.is_peer_stalled(tree))
                && destination.may_match(&view.config.federation, origin, &watch.rooms)
        })
    }
}

/// The trees in which messages do not reach this node, or did not a moment ago.
#[derive(Default)]
pub struct StalledTrees {
    /// Bit sets: the trees whose parent is overdue, those too whose parent is stalled, and those too that have just recovered.
    pub silent: u32,
    pub blocked: u32,
    pub all: u32,
    /// When the earliest of these stalls began.
    pub since: Instant,
}

/// Returns the servers below this node in `trees`, or none if they do not stand for the subtrees' configured rooms or are too many.
fn list_subtree_servers(view: &View, peers: &Peers, trees: u32) -> Vec<ServerId> {
    let (federation, mut servers) = (&view.config.federation, BTreeSet::new());
    let indexes = (0..federation.tree_count).filter(|tree| trees >> tree & 1 == 1);
    for tree in indexes.clone() {
        servers.extend(view.forest.list_subtree_servers(tree).take(MAX_WATCHED_SERVERS + 1));
        let parent = view.forest.get_supplying_parent(tree).and_then(|link| peers.get(&link));
        let stalled = parent.filter(|peer| peer.lazy.watches.is_peer_stalled(tree) && tune!(INHERIT, 0.0) > 0.0);
        servers.extend(stalled.into_iter().flat_map(|peer| &peer.lazy.watches.received[0].servers));
    }
    let rooms = federation.build_room_set(servers.iter().copied(), &BTreeSet::new());
    let is_listed = |tree| {
        view.forest.get_subtree_rooms(tree).iter_difference(&rooms).all(|room| room.get_configured_index().is_none())
    };
    let is_complete = servers.len() <= MAX_WATCHED_SERVERS && indexes.clone().all(is_listed);
    Vec::from_iter(servers.into_iter().filter(|_| is_complete))
}

impl Lazy {
    pub fn handle_watch(&mut self, view: &View, peers: &mut Peers, link: LinkId, watch: Watch) {
        let Some(peer) = peers.get_mut(&link).filter(|_| is_eligible(view.links, link)) else { return };
        let Watch { kind, trees, age_s, servers } = watch;
        probe!(view, "watch {} {} {trees:04x} {age_s} {}", view.config.links[link.0].peer.0, kind as u8, servers.len());
        let old = &mut peer.lazy.watches.received[kind as usize];
        let rooms = match servers.is_empty() {
            true => RoomSet::clone(RoomSet::get_universal()),
            false => view.config.federation.build_room_set(servers.iter().copied(), &BTreeSet::new()),
        };
        let added_trees = if kind == WatchKind::Standing { 0 } else { trees & !old.trees };
        let age_s = f64::from(age_s) + view.links[link].path.get_latency_s();
        let since = if added_trees == 0 { old.since } else { view.now.subtract_seconds(age_s) };
        let started_at = if old.trees == 0 { view.now } else { old.started_at };
        *old = PeerWatch { trees, servers, rooms, since, started_at };
        peer.scheduler.lazy.watched_at = Some(view.now);
        let watched_trees = peer.lazy.watches.received.iter().fold(0, |trees, watch| trees | watch.trees);
        peer.scheduler.lazy.retain_watched_trees(view, watched_trees);
        let added_trees = added_trees
            & if kind == WatchKind::Stalled {
                !peer.lazy.watches.received[WatchKind::Standing as usize].trees
            } else {
                u32::MAX
            };
        let start = since.subtract_seconds(tune!(HISTORY_MARGIN_S, 6.0));
        for recent in
            self.recent.iter().filter(|recent| recent.stored_at >= start && added_trees >> recent.tree & 1 == 1)
        {
            if peer.lazy.watches.is_watched(view, link, recent) {
                recent.announce_to(view, peer, AnnouncementKind::Watched);
            }
        }
        self.watch_review_at = Some(view.now);
    }

    fn find_stalled_trees(&mut self, view: &View, peers: &Peers) -> StalledTrees {
        let mut stalled = StalledTrees { since: view.now, ..StalledTrees::default() };
        for tree in 0..view.config.federation.tree_count {
            let parent = view.forest.get_supplying_parent(tree);
            let Some((link, peer)) = parent.and_then(|link| Some((link, peers.get(&link)?))) else { continue };
            let heard_at = view.links[link].heard_at.unwrap_or(view.now);
            let has_traffic =
                view.forest.get_traffic_time().is_some_and(|time| heard_at.get_seconds_since(time) < TRAFFIC_TIMEOUT_S);
            let since = if peer.scheduler.lazy.is_overdue && has_traffic {
                stalled.silent |= 1 << tree;
                stalled.blocked |= 1 << tree;
                self.stall_end_times[tree] = Instant::NEVER;
                heard_at
            } else if peer.lazy.watches.is_peer_stalled(tree) {
                stalled.blocked |= 1 << tree;
                peer.lazy.watches.received[0].since
            } else {
                // The backlog of the silence follows it.
                let end_time = &mut self.stall_end_times[tree];
                if *end_time == Instant::NEVER {
                    *end_time = view.now.add_seconds(tune!(HOLD_S, 10.0));
                }
                if *end_time <= view.now {
                    continue;
                }
                advance_deadline(&mut self.watch_review_at, *end_time);
                view.now
            };
            (stalled.all, stalled.since) = (stalled.all | 1 << tree, stalled.since.min(since));
        }
        stalled
    }

    /// Returns the `Watch` for the parent in `parent_trees` that asks for what this node's watchers need beyond its own subtrees.
    fn build_relayed_watch(&mut self, view: &View, peers: &Peers, parent_trees: u32) -> Watch {
        let (mut trees, mut servers, mut since) = (0, BTreeSet::new(), view.now);
        for tree in (0..view.config.federation.tree_count).filter(|tree| parent_trees >> tree & 1 == 1) {
            for (&link, peer) in peers.iter().filter(|(_, peer)| !peer.scheduler.lazy.is_overdue) {
                let Some((watch, child_rooms)) = peer.lazy.watches.find_watch(view, link, tree) else { continue };
                if child_rooms.is_none() && !peer.lazy.watches.is_peer_stalled(tree)
                    || watch.rooms.iter_difference(view.forest.get_subtree_rooms(tree)).next().is_none()
                {
                    continue;
                }
                let start =
                    watch.started_at.add_seconds(if child_rooms.is_some() { 0.0 } else { tune!(RELAY_DELAY_S, 5.0) });
                if start > view.now {
                    advance_deadline(&mut self.watch_review_at, start);
                    continue;
                }
                (trees, since) = (trees | 1 << tree, since.min(watch.since));
                servers.extend(&watch.servers);
            }
        }
        let age_s = view.now.get_seconds_since(since).min(RECENT_TIMEOUT_S) as u32;
        Watch {
            kind: WatchKind::Relayed,
            trees,
            age_s,
            servers: servers.into_iter().take(2 * MAX_WATCHED_SERVERS).collect(),
        }
    }

    /// Sends the watches that have changed.
    pub(super) fn update_watches(&mut self, view: &View, peers: &mut Peers) {
        self.stalled = self.find_stalled_trees(view, peers);
        let get_fading_trees = |(&link, peer): (&LinkId, &Box<Peer>)| {
            let is_fading = view.links[link].path.outages.get_share(view.now) > tune!(FADING_SHARE, 0.01);
            let trees =
                if is_fading { u32::MAX } else { peer.lazy.watches.received[WatchKind::Standing as usize].trees };
            if trees == 0 { 0 } else { trees & get_parent_trees(view, link) }
        };
        let fading_trees = peers.iter().map(get_fading_trees).fold(0, |trees, other| trees | other);
        let is_watched = peers.values().flat_map(|peer| &peer.lazy.watches.received).any(|watch| watch.trees != 0);
        let has_sent_watch = peers.values().flat_map(|peer| &peer.lazy.watches.sent).any(|watch| watch.trees != 0);
        if self.stalled.all | fading_trees == 0
            && !peers.values().any(|peer| peer.lazy.is_congested)
            && !has_sent_watch
            && !is_watched
        {
            return;
        }
        let age_s = view.now.get_seconds_since(self.stalled.since).min(RECENT_TIMEOUT_S) as u32;
        for link in Vec::from_iter(peers.iter().filter(|(_, peer)| is_available(view, peer)).map(|(&link, _)| link)) {
            let (path, parent_trees) = (&view.links[link].path, get_parent_trees(view, link));
            let frame_s = path.get_empty_frame_bits() / path.get_sustained_bps();
            let relayed = self.build_relayed_watch(view, peers, parent_trees & !self.stalled.all);
            let peer = &peers[&link];
            let [sent_stalled, sent_relayed, sent_standing] = &peer.lazy.watches.sent;
            let mut changes = Vec::new();
            let is_standing = path.get_sustained_bps() >= tune!(STANDING_BPS, 50000.0);
            let trees = fading_trees & !parent_trees;
            if is_standing && trees & !sent_standing.trees != 0 || fading_trees == 0 && sent_standing.trees != 0 {
                let trees = if trees == 0 { 0 } else { trees | sent_standing.trees & fading_trees };
                changes.push(Watch {
                    kind: WatchKind::Standing,
                    trees,
                    age_s: 0,
                    servers: list_subtree_servers(view, peers, trees),
                });
            }
            let queued_trees = (0..view.config.federation.tree_count)
                .filter(|&tree| peer.lazy.is_congested && view.forest.get_child_rooms(tree, link).is_some())
                .fold(0, |trees, tree| trees | 1 << tree);
            let child_trees = (0..view.config.federation.tree_count)
                .filter(|&tree| view.forest.get_child_rooms(tree, link).is_some())
                .fold(0, |trees, tree| trees | 1 << tree);
            let trees = (self.stalled.all & !parent_trees | queued_trees)
                & if path.get_sustained_bps() < tune!(MIN_WATCH_BPS, 0.0) { child_trees } else { u32::MAX };
            let age_s = if queued_trees == 0 {
                age_s
            } else {
                age_s.max(peer.scheduler.get_queue_delay_s(view.now).min(RECENT_TIMEOUT_S) as u32)
            };
            // A thin link helps only in a long stall.
            let start =
                self.stalled.since.add_seconds(tune!(WATCH_DELAY_S, 12.0) + tune!(WATCH_DELAY_FRAMES, 12.0) * frame_s);
            if queued_trees == 0 && trees & !sent_stalled.trees != 0 && start > view.now {
                advance_deadline(&mut self.watch_review_at, start);
            } else if trees != sent_stalled.trees {
                changes.push(Watch {
                    kind: WatchKind::Stalled,
                    trees,
                    age_s,
                    servers: list_subtree_servers(view, peers, self.stalled.all & !parent_trees),
                });
            }
            let is_wider = relayed.trees & !sent_relayed.trees != 0
                || relayed.servers.iter().any(|server| !sent_relayed.servers.contains(server));
            changes.extend((is_wider || relayed.trees == 0 && sent_relayed.trees != 0).then_some(relayed));
            let Some(peer) = peers.get_mut(&link) else { continue };
            let watches = &mut peer.lazy.watches;
            if changes.is_empty() {
                continue;
            } else if watches.next_send_at > view.now {
                advance_deadline(&mut self.watch_review_at, watches.next_send_at);
                continue;
            }
            watches.next_send_at =
                view.now.add_seconds(tune!(WATCH_INTERVAL_S, 2.0) + tune!(WATCH_INTERVAL_FRAMES, 15.0) * frame_s);
            for watch in changes {
                watches.sent[watch.kind as usize].clone_from(&watch);
                peer.session.send_record(LogRecord::Watch(watch));
            }
        }
    }
}

/// Returns the bit set of the trees that `link` supplies as the parent.
fn get_parent_trees(view: &View, link: LinkId) -> u32 {
    let indexes =
        (0..view.config.federation.tree_count).filter(|&tree| view.forest.get_supplying_parent(tree) == Some(link));
    indexes.fold(0, |trees, tree| trees | 1 << tree)
}
