//! Brings each of this server's own messages to a first neighbour, and learns which ones have got there.
//!
//! A parent requests all messages, but the children of a root request only their rooms. A root's message to servers that
//! are all unreachable would thus die with its disk. So the origin sends one neighbour an `Offer` of what nobody
//! requests. The reply also settles the messages whose acknowledgement was lost with a session or in a restart.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::peer::{Peer, Peers};
use super::view::View;
use crate::log::LogIndex;
use crate::message::{LinkId, RoomId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::LogRecord;

/// The limit on the messages that are offered and not yet stored.
const MAX_OFFERED_MESSAGES: usize = 256;

/// Messages are identified by log and sequence number.
#[derive(Default)]
pub struct Offers {
    /// The messages that each link's session has had an `Offer` for, and has not confirmed.
    offered: BTreeMap<LinkId, BTreeSet<(LogIndex, u32)>>,
}

impl Offers {
    /// Records that the peer on `link` has stored `sequences` of this server's `log`.
    pub fn record_forwarded(&mut self, link: LinkId, log: LogIndex, sequences: Range<u32>) {
        if let Some(offered) = self.offered.get_mut(&link) {
            offered.extract_if((log, sequences.start)..(log, sequences.end), |_| true).for_each(drop);
        }
    }

    /// Offers those of `unsent`, each a log, a sequence number and a room, that no neighbour requests.
    pub fn offer_messages(
        &mut self,
        view: &View,
        peers: &mut Peers,
        unsent: impl Iterator<Item = (LogIndex, u32, RoomId)>,
    ) {
        let responsive = Vec::from_iter(peers.values().filter(|peer| view.links.is_responsive(peer.session.link)));
        let unrequested = unsent.filter(|&(log, sequence, room)| {
            !responsive.iter().any(|peer| is_requested(view, peer, log, sequence, room))
        });
        let offered: BTreeSet<_> =
            unrequested.map(|(log, sequence, _)| (log, sequence)).take(MAX_OFFERED_MESSAGES).collect();
        let links = responsive
            .iter()
            .filter(|peer| !offered.is_empty() && is_subscriber(view, peer))
            .map(|peer| peer.session.link);
        let is_unmetered = |link: LinkId| !view.links[link].path.has_allowance();
        let link = links.max_by_key(|&link| (is_unmetered(link), view.config.links[link.0].bps.to_bits()));
        let Some((link, peer)) = link.and_then(|link| Some((link, peers.get_mut(&link)?))) else { return };
        let previous = self.offered.entry(link).or_default();
        let added: Vec<_> = offered.difference(previous).copied().collect();
        *previous = offered;
        send_offers(view, peer, added);
    }

    pub fn start_session(&mut self, link: LinkId) {
        self.offered.remove(&link);
    }
}

/// `messages` are in ascending order.
pub fn send_offers(view: &View, peer: &mut Peer, messages: impl IntoIterator<Item = (LogIndex, u32)>) {
    let messages = Vec::from_iter(messages);
    for batch in messages.chunk_by(|x, y| x.0 == y.0).flat_map(|batch| batch.chunks(MAX_OFFERED_MESSAGES)) {
        let sequences = batch.iter().map(|&(_, sequence)| sequence).collect();
        peer.send_named(view, batch[0].0, |log| LogRecord::Offer { log, sequences });
    }
}

/// Returns whether `peer` requests an open log of this server, and has been sent its header. The root of a scoped log may have
/// no requester, so its children outside the scope count too.
fn is_subscriber(view: &View, peer: &Peer) -> bool {
    let logs = view.logs.list_own_logs().iter().filter(|&&log| view.logs[log].needs_announcement());
    let is_outside_scope = |&log: &LogIndex| {
        let (tree, link) = (view.get_tree(log, 0), peer.session.link);
        view.forest.get_parent(tree).is_none()
            && view.forest.get_child_rooms(tree, link).is_some_and(|rooms| !view.logs.is_in_scope(log, rooms))
    };
    let mut subscriptions =
        logs.clone().filter_map(|&log| peer.subscriptions.find_channel(log)).flat_map(|channel| &channel.subscriptions);
    subscriptions.any(|subscription| subscription.outgoing.is_some() && !subscription.pending.contains(0))
        || logs.into_iter().any(is_outside_scope)
}

/// Returns whether a message waits for `peer`, or for its acknowledgement.
fn is_requested(view: &View, peer: &Peer, log: LogIndex, sequence: u32, room: RoomId) -> bool {
    let Some(channel) = peer.subscriptions.find_channel(log) else { return false };
    let is_pending = |replica: usize| {
        channel.subscriptions[replica].pending.contains(sequence)
            && channel.get_filter(view, replica).is_some_and(|rooms| rooms.contains(room))
    };
    // `in_flight` also lists the transfers that the peer has stopped requesting.
    view.list_replicas().any(is_pending)
        || channel.in_flight.contains(sequence)
            && peer.scheduler.list_unresolved(log).any(|sent| sent.contains(&sequence))
}

pub fn handle_offer(view: &View, peer: &mut Peer, log: LogIndex, sequences: &RangeSet) -> DecodeResult<()> {
    check_below("offered message count", sequences.count_below(OPEN_END), MAX_OFFERED_MESSAGES + 1)?;
    let missing = view.find_unstored(log, sequences);
    let stored = sequences.get_difference(&missing);
    if !stored.is_empty() {
        peer.send_named(view, log, |log| LogRecord::Have { log, sequences: stored });
    }
    if !missing.is_empty() {
        peer.send_fetch(view, log, missing);
    }
    Ok(())
}
