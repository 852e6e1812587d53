//! Takes a message to its root through a neighbour's path, while its own is stalled.
//!
//! Nearly all of a message's receivers wait for it to climb, and no neighbour would ask for it, since their own paths work. So the
//! node that has it picks one. Each node of the detour passes it to its parent, until it meets the origin's own path.

use super::watches::StalledTrees;
use super::{RecentMessage, is_available};
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::replication::peer::Peers;
use crate::replication::view::View;
use crate::tree::LinkList;
use crate::wire::lazy::AnnouncementKind;

#[derive(Clone, Copy, Default)]
pub struct Detour {
    /// The link from which the message has come on a detour.
    pub source: Option<LinkId>,
    /// The link on which this node has continued or begun one.
    pub link: Option<LinkId>,
    /// Whether it has asked its children to find one.
    has_asked_children: bool,
}

impl Detour {
    /// Returns the links on which a detour of message `sequence` of `log` has to be announced now.
    pub fn choose_next_links(
        &mut self,
        view: &View,
        peers: &Peers,
        stalled: &StalledTrees,
        (log, sequence): (LogIndex, u32),
    ) -> LinkList {
        let (tree, origin) = (view.get_tree(log, 0), view.logs[log].id.origin);
        let (is_stalled, is_silent) = (stalled.blocked >> tree & 1 == 1, stalled.silent >> tree & 1 == 1);
        let Some(parent) = view.forest.get_supplying_parent(tree).filter(|_| is_stalled || self.source.is_some())
        else {
            return LinkList::new();
        };
        let is_on_path = view.forest.is_in_subtree(tree, origin);
        let is_stalled = is_stalled || self.source == Some(parent);
        let is_heard = |link: LinkId| peers.get(&link).is_some_and(|peer| is_available(view, peer));
        let is_usable = |link: LinkId| is_heard(link) && !peers[&link].lazy.watches.is_peer_stalled(tree);
        let is_held = |link: LinkId| {
            let channel = peers.get(&link).and_then(|peer| peer.subscriptions.find_channel(log));
            channel.is_some_and(|channel| channel.peer_holds.contains(sequence))
        };
        let has_left = self.link.is_some_and(|link| is_usable(link) || is_held(link) && is_heard(link))
            || is_held(parent) && (is_silent || !is_on_path && self.source != Some(parent));
        if has_left || (if is_on_path { !is_stalled } else { self.source.is_none() }) || tune!(DETOURS, 1.0) == 0.0 {
            return LinkList::new();
        }
        let link = if is_stalled {
            let routes = view
                .forest
                .list_spare_routes(tree)
                .filter(|&(link, _)| is_usable(link) && self.source != Some(link) && !is_held(link));
            routes.min_by(|(_, first_s), (_, second_s)| first_s.total_cmp(second_s)).map(|(link, _)| link)
        } else {
            Some(parent).filter(|&link| is_usable(link))
        };
        self.link = link.or(self.link);
        let may_ask_children = (is_silent || self.source == Some(parent))
            && view.forest.list_subtree_servers(tree).nth(tune!(MAX_SUBTREE, 16.0) as usize).is_none();
        if link.is_some() || !may_ask_children || std::mem::replace(&mut self.has_asked_children, true) {
            return link.into_iter().collect();
        }
        let children = view.forest.list_tree_links(tree).into_iter();
        children.filter(|&link| link != parent && self.source != Some(link) && is_heard(link)).collect()
    }
}

impl RecentMessage {
    pub(super) fn update_detour(&mut self, view: &View, peers: &mut Peers, stalled: &StalledTrees) {
        // An earlier message has passed the link that is silent now.
        if self.stored_at >= stalled.since.subtract_seconds(tune!(DETOUR_MARGIN_S, 12.0))
            || self.detour.source.is_some() && self.detour.link.is_none()
        {
            for link in self.detour.choose_next_links(view, peers, stalled, (self.log, self.message.id.sequence)) {
                peers
                    .get_mut(&link)
                    .into_iter()
                    .for_each(|peer| self.announce_to(view, peer, AnnouncementKind::Detour));
            }
        }
    }
}
