//! Gives each of this server's own messages a second copy, and learns which ones have one.
//!
//! A parent requests all messages, but the children of a root request only their rooms. A root's message to servers that
//! are all unreachable would thus die with its disk. So the origin sends one neighbour an `Offer` of what nobody
//! requests. The reply also settles the messages whose acknowledgement was lost with a session or in a restart.
//!
//! That neighbour would not request such a message after a disk loss, so each new session repeats the last `Offer`s. A disk loses
//! its latest writes first, so a `Fetch` for one of those shows that the others may be gone too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::peer::{Peer, Peers};
use super::second_copies::SecondCopies;
use super::view::View;
use crate::log::LogIndex;
use crate::message::{LinkId, RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::LogRecord;

/// The limit on the messages that are offered and not yet stored, and on those that a new session offers again.
const MAX_OFFERED_MESSAGES: usize = 256;

/// Messages are identified by log and sequence number.
#[derive(Default)]
pub struct Offers {
    /// The messages that each link's session has had an `Offer` for, and has not confirmed.
    offered: BTreeMap<LinkId, BTreeSet<(LogIndex, u32)>>,
    pub copies: SecondCopies,
}

impl Offers {
    /// Records that `peer`, on `link`, has stored `sequences` of this server's `log`. It becomes their holder, unless it
    /// has requested them for its rooms, as it does if it `is_child`.
    pub fn record_forwarded(
        &mut self,
        link: LinkId,
        peer: ServerId,
        is_child: bool,
        log: LogIndex,
        sequences: Range<u32>,
    ) {
        let keys = (log, sequences.start)..(log, sequences.end);
        let offered =
            self.offered.get_mut(&link).into_iter().flat_map(|offered| offered.extract_if(keys.clone(), |_| true));
        let offered = RangeSet::from_iter(offered.map(|(_, sequence)| sequence));
        let renewed = self.copies.remove_messages(log, &sequences.into(), Some(peer));
        self.copies.add_messages(Some(peer), log, &if is_child { renewed.get_intersection(&offered) } else { renewed });
    }

    /// Records that the peer on `link` lacks `sequences` of `log`, and becomes the holder of those that it was offered.
    pub fn handle_fetch(&mut self, view: &View, link: LinkId, log: LogIndex, sequences: &RangeSet) {
        let peer = view.config.links[link.0].peer;
        if self.copies.has_confirmed(view.logs, peer, log, sequences) {
            self.copies.mark_lost(peer);
        }
        let offered = self.offered.get(&link).into_iter().flat_map(|offered| offered.range((log, 0)..(log + 1, 0)));
        let offered = RangeSet::from_iter(offered.map(|&(_, sequence)| sequence));
        self.copies.add_messages(Some(peer), log, &offered.get_intersection(sequences));
    }

    /// Offers those of `unsent`, each a log, a sequence number and a room, that no neighbour requests, and then the messages whose
    /// copies are lost.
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
        let mut offered: BTreeSet<_> =
            unrequested.map(|(log, sequence, _)| (log, sequence)).take(MAX_OFFERED_MESSAGES).collect();
        self.copies.update_holders(view);
        let is_needed = !offered.is_empty() || !self.copies.list_lost(view.logs, true).is_empty();
        let links =
            responsive.iter().filter(|peer| is_needed && is_subscriber(view, peer)).map(|peer| peer.session.link);
        let is_unmetered = |link: LinkId| !view.links[link].path.has_allowance();
        let link = links.max_by_key(|&link| (is_unmetered(link), view.config.links[link.0].bps.to_bits()));
        // A silent holder may return, so its copies are not worth an allowance that live messages need.
        for (log, lost) in self.copies.list_lost(view.logs, link.is_some_and(is_unmetered)) {
            let batch = RangeSet::from_iter(lost.iter().flatten().take(MAX_OFFERED_MESSAGES - offered.len()));
            let damaged = view.find_unstored(log, &batch);
            self.copies.remove_messages(log, &damaged, None);
            offered.extend(batch.get_difference(&damaged).iter().flatten().map(|sequence| (log, sequence)));
        }
        let Some((link, peer)) = link.and_then(|link| Some((link, peers.get_mut(&link)?))) else { return };
        let previous = self.offered.entry(link).or_default();
        let added: Vec<_> = offered.difference(previous).copied().collect();
        *previous = offered;
        send_offers(view, peer, added);
    }

    /// Repeats in a new session the last offers of the messages that no other neighbour has stored since.
    pub fn start_session(&mut self, view: &View, peer: &mut Peer) {
        let link = peer.session.link;
        let newest = self.copies.list_newest(view.config.links[link.0].peer);
        let newest = newest.filter(|&(log, sequence)| sequence >= view.logs[log].state.expired_end);
        let offered = BTreeSet::from_iter(newest.take(MAX_OFFERED_MESSAGES));
        send_offers(view, peer, offered.iter().copied());
        self.offered.insert(link, offered);
    }
}

fn send_offers(view: &View, peer: &mut Peer, messages: impl IntoIterator<Item = (LogIndex, u32)>) {
    let mut offers = BTreeMap::<_, RangeSet>::new();
    for (log, sequence) in messages {
        offers.entry(log).or_default().insert(sequence..sequence + 1);
    }
    for (log, sequences) in offers {
        peer.send_named(view, log, |log| LogRecord::Offer { log, sequences });
    }
}

/// Returns whether `peer` requests an open log of this server, and has been sent its header.
fn is_subscriber(view: &View, peer: &Peer) -> bool {
    let logs = view.logs.list_own_logs().iter().filter(|&&log| view.logs[log].needs_announcement());
    let mut subscriptions =
        logs.filter_map(|&log| peer.subscriptions.find_channel(log)).flat_map(|channel| &channel.subscriptions);
    subscriptions.any(|subscription| subscription.outgoing.is_some() && !subscription.pending.contains(0))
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
