//! Takes a message to its root through a neighbour's path, while its own is stalled.
//!
//! Nearly all of a message's receivers wait for it to climb, and no neighbour would ask for it, since their own paths work. So the
//! node that has it picks one. Each node of the detour passes it to its parent, until it meets the origin's own path.

use super::tuning::*;
use super::watches::StalledTrees;
use super::{RecentMessage, is_available};
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::replication::peer::Peers;
use crate::replication::view::View;
use crate::tree::LinkList;
use crate::wire::lazy::AnnouncementKind;

/// This node's part in the detour of one message.
#[derive(Clone, Copy, Default)]
pub struct Detour {
    /// The link from which the detour has come.
    pub source: Option<LinkId>,
    /// The link on which this node has continued or begun it.
    pub link: Option<LinkId>,
    /// Whether it has asked its children to find a route.
    has_asked_children: bool,
}

impl Detour {
    /// Returns whether this node has announced a detour.
    pub fn is_announced(&self) -> bool {
        self.link.is_some() || self.has_asked_children
    }

    /// Returns the links on which a detour of message `sequence` of `log` has to be announced now.
    pub fn choose_next_links(
        &mut self,
        view: &View,
        peers: &Peers,
        stalled: &StalledTrees,
        log: LogIndex,
        sequence: u32,
    ) -> LinkList {
        let tree = view.get_tree(log, 0);
        let Some(parent) = view.forest.get_supplying_parent(tree) else { return LinkList::new() };
        let (is_from_parent, is_on_path) =
            (self.source == Some(parent), view.forest.is_in_subtree(tree, view.logs[log].id.origin));
        let is_stalled = stalled.is_blocked(tree) || is_from_parent;
        let is_heard = |link| is_available(view, peers, link);
        let is_usable = |link| is_heard(link) && !peers[&link].lazy.watches.is_peer_stalled(tree);
        let is_held = |link| {
            let channel = peers.get(&link).and_then(|peer| peer.subscriptions.find_channel(log));
            channel.is_some_and(|channel| channel.peer_holds.contains(sequence))
        };
        let is_needed = if is_on_path { is_stalled } else { self.source.is_some() };
        if !is_needed
            || self.link.is_some_and(|link| is_usable(link) || is_held(link) && is_heard(link))
            || is_held(parent) && (stalled.is_silent(tree) || !is_on_path && !is_from_parent)
        {
            return LinkList::new();
        }
        let link = if is_stalled {
            let routes = view.forest.list_spare_routes(tree);
            let routes = routes.filter(|&(link, _)| is_usable(link) && self.source != Some(link) && !is_held(link));
            routes.min_by(|(_, first_s), (_, second_s)| first_s.total_cmp(second_s)).map(|(link, _)| link)
        } else {
            Some(parent).filter(|&link| is_usable(link))
        };
        self.link = link.or(self.link);
        let may_ask_children = (stalled.is_silent(tree) || is_from_parent)
            && view.forest.list_subtree_servers(tree).nth(MAX_DETOUR_SUBTREE_SIZE).is_none();
        if link.is_some() || !may_ask_children || std::mem::replace(&mut self.has_asked_children, true) {
            return link.into_iter().collect();
        }
        let children = view.forest.list_tree_links(tree).into_iter().filter(|&link| link != parent);
        children.filter(|&link| self.source != Some(link) && is_heard(link)).collect()
    }
}

impl RecentMessage {
    /// Begins or continues the message's detour, if it needs one and has none that works.
    pub(super) fn update_detour(&mut self, view: &View, peers: &mut Peers, stalled: &StalledTrees) {
        let is_stalled = stalled.is_blocked(self.tree) && self.stored_at.add_seconds(DETOUR_MARGIN_S) >= stalled.since;
        if is_stalled || self.detour.source.is_some() && self.detour.link.is_none() {
            for link in self.detour.choose_next_links(view, peers, stalled, self.log, self.message.id.sequence) {
                if let Some(peer) = peers.get_mut(&link) {
                    self.send_announcement(view, peer, AnnouncementKind::Detour);
                }
            }
        }
    }
}
