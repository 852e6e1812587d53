//! Gives each of this server's own messages a second copy, and learns which ones have one.
//!
//! A parent requests all messages, but the children of a root request only their rooms. A root's message to servers that
//! are all unreachable would thus die with its disk. So the origin sends one neighbour an `Offer` of what nobody
//! requests. The reply also settles the messages whose acknowledgement was lost with a session or in a restart.
//!
//! A neighbour does not request such a message after a disk loss, and may not notice the loss. So each new session offers it the
//! last ones again, and a `Fetch` of one shows that the others may be gone too.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::peer::{Peer, Peers};
use super::second_copies::SecondCopies;
use super::tuning::{MAX_METERED_RENEWALS, MAX_RENEWAL_BUDGET_SHARE};
use super::view::View;
use super::{Audience, RenewalScope};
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

    /// Offers those of `unsent`, each a log, a sequence number and a room, that no neighbour requests, and then the messages that
    /// need a new copy.
    pub fn offer_messages(
        &mut self,
        view: &View,
        peers: &mut Peers,
        copies: &mut SecondCopies,
        unsent: impl Iterator<Item = (LogIndex, u32, RoomId)>,
    ) {
        let responsive = Vec::from_iter(peers.values().filter(|peer| view.links.is_responsive(peer.session.link)));
        let unrequested = unsent.filter(|&(log, sequence, room)| {
            !responsive.iter().any(|peer| is_requested(view, peer, log, sequence, room))
        });
        let mut offered: BTreeSet<_> =
            unrequested.map(|(log, sequence, _)| (log, sequence)).take(MAX_OFFERED_MESSAGES).collect();
        let is_needed = !offered.is_empty() || copies.count_unsent() > 0;
        let links =
            responsive.iter().filter(|peer| is_needed && is_subscriber(view, peer)).map(|peer| peer.session.link);
        let is_unmetered = |link: LinkId| !view.links[link].path.has_allowance();
        let link = links.max_by_key(|&link| (is_unmetered(link), view.config.links[link.0].bps.to_bits()));
        let Some((link, peer)) = link.and_then(|link| Some((link, peers.get_mut(&link)?))) else { return };
        // A silent holder may return, so its copies are not worth an allowance that live messages need.
        let (scope, limit) = match view.links.get_spent_share(link) {
            None => (RenewalScope::All, MAX_OFFERED_MESSAGES),
            Some(..MAX_RENEWAL_BUDGET_SHARE) => (RenewalScope::Overdue, MAX_METERED_RENEWALS),
            Some(_) => (RenewalScope::Required, MAX_METERED_RENEWALS),
        };
        for (log, batch) in copies.choose_batch(view, scope, limit.min(MAX_OFFERED_MESSAGES - offered.len())) {
            offered.extend(batch.iter().flatten().map(|sequence| (log, sequence)));
        }
        let previous = self.offered.entry(link).or_default();
        let added: Vec<_> = offered.difference(previous).copied().collect();
        *previous = offered;
        send_offers(view, peer, added);
    }

    /// Checks in a new session that the peer still has the copies that it has confirmed.
    pub fn start_session(&mut self, view: &View, peer: &mut Peer, copies: &SecondCopies) {
        let link = peer.session.link;
        let probes = copies.list_probes(view.config.links[link.0].peer);
        let probes = probes.filter_map(|(log, sequence)| Some((view.logs.find_log(log)?, sequence)));
        let offered =
            BTreeSet::from_iter(probes.filter(|&(log, sequence)| sequence >= view.logs[log].state.expired_end));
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

/// Returns the sequence numbers of `log` at which `peer` waits for the messages of `audience`.
pub fn find_requested(view: &View, peer: &Peer, log: LogIndex, audience: &Audience) -> RangeSet {
    let Some(channel) = peer.subscriptions.find_channel(log) else { return RangeSet::default() };
    let unresolved = RangeSet::from_ranges(&Vec::from_iter(peer.scheduler.list_unresolved(log)));
    let mut requested = channel.in_flight.get_intersection(&unresolved);
    for replica in view.list_replicas() {
        let rooms = channel.get_filter(view, replica);
        if rooms.is_some_and(|rooms| rooms.matches_destination(audience.room, &audience.recipients)) {
            requested.union_with(&channel.subscriptions[replica].pending);
        }
    }
    requested.get_difference(&channel.peer_holds)
}

pub fn handle_offer(view: &View, peer: &mut Peer, log: LogIndex, sequences: &RangeSet) -> DecodeResult<()> {
    check_below("offered message count", sequences.count_below(OPEN_END), MAX_OFFERED_MESSAGES + 1)?;
    let missing = view.find_unstored(log, sequences);
    let stored = sequences.get_difference(&missing);
    if !stored.is_empty() {
        peer.send_named(view, log, |log| LogRecord::Have { log, sequences: stored });
    }
    // Without this, the origin would take the `Fetch` of an expired copy for a disk loss.
    let expired_end = view.logs[log].state.expired_end;
    if missing.count_below(expired_end) > 0 {
        peer.session.send_expiry(view, log, expired_end);
    }
    if !missing.is_empty() {
        peer.send_fetch(view, log, missing);
    }
    Ok(())
}
