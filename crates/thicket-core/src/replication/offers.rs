//! Gives each of this server's own messages a second copy, and learns which ones have one.
//!
//! A parent requests all messages, but the children of a root request only their rooms. A root's message to servers that
//! are all unreachable would thus die with its disk. So the origin sends one neighbour an `Offer` of what nobody
//! requests. The reply also settles the messages whose acknowledgement was lost with a session or in a restart.
//!
//! That neighbour would not request such a message after a disk loss, so each new session repeats the `Offer`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::channel::{Channel, Subscription};
use super::{Replicator, get_supply_filter};
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::{LinkId, RoomId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::LogRecord;

/// The limit on the messages that are offered and not yet stored, and on those that a new session offers again.
const MAX_OFFERED_MESSAGES: usize = 256;

impl Replicator {
    /// Records the statement of the peer on `link` that it has stored `sequences` of `log`.
    pub(super) fn record_holdings(&mut self, context: &Context, link: LinkId, log: LogIndex, sequences: &RangeSet) {
        self.channels.find_or_add(context, link, log).peer_holds.union_with(sequences);
        if context.logs[log].id.origin == context.config.server {
            sequences.iter().for_each(|range| self.record_forwarded(link, log, range));
        }
    }

    /// Records that the peer on `link` has stored `sequences` of this server's `log`.
    pub(super) fn record_forwarded(&mut self, link: LinkId, log: LogIndex, sequences: Range<u32>) {
        let keys = (log, sequences.start)..(log, sequences.end);
        self.offer_links.extract_if(keys, |_, offer_link| *offer_link != link).for_each(drop);
        self.forwarded.push((log, sequences));
    }

    pub fn take_forwarded(&mut self) -> Vec<(LogIndex, Range<u32>)> {
        std::mem::take(&mut self.forwarded)
    }

    /// Offers those of `unsent`, each a log, a sequence number and a room, that no neighbour requests. Called periodically.
    pub fn offer_messages(&mut self, context: &mut Context, unsent: impl Iterator<Item = (LogIndex, u32, RoomId)>) {
        let Some(link) = self.choose_offer_link(context) else { return };
        let unrequested = unsent.filter(|&(log, sequence, room)| !self.is_requested(context, log, sequence, room));
        let offered: BTreeSet<_> =
            unrequested.map(|(log, sequence, _)| (log, sequence)).take(MAX_OFFERED_MESSAGES).collect();
        let peer = self.peers.get_mut(link);
        let added: Vec<_> = offered.difference(&peer.offered).copied().collect();
        peer.offered = offered;
        self.offer_links.extend(added.iter().map(|&key| (key, link)));
        while self.offer_links.len() > MAX_OFFERED_MESSAGES {
            self.offer_links.pop_first();
        }
        self.send_offers(context, link, &added);
    }

    /// Repeats in a new session the offers of the messages that no other neighbour has stored since.
    pub(super) fn repeat_offers(&mut self, context: &mut Context, link: LinkId) {
        self.offer_links.retain(|&(log, sequence), _| sequence >= context.logs[log].state.expired_end);
        let entries = self.offer_links.iter().filter(|(_, offer_link)| **offer_link == link);
        let messages: Vec<_> = entries.map(|(&key, _)| key).collect();
        self.send_offers(context, link, &messages);
    }

    fn send_offers(&mut self, context: &mut Context, link: LinkId, messages: &[(LogIndex, u32)]) {
        let mut offers = BTreeMap::<_, RangeSet>::new();
        for &(log, sequence) in messages {
            offers.entry(log).or_default().insert(sequence..sequence + 1);
        }
        for (log, sequences) in offers {
            let name = self.name_log(context, link, log);
            context.send_record(link, LogRecord::Offer { log: name, sequences });
        }
    }

    /// Returns the fastest link whose peer requests the current log, and has been sent its lineage record.
    fn choose_offer_link(&self, context: &Context) -> Option<LinkId> {
        let has_lineage =
            |subscription: &Subscription| subscription.outgoing.is_some() && !subscription.pending.contains(0);
        let channels = self.list_responsive_channels(context, context.logs.get_current());
        let links =
            channels.filter(|channel| channel.subscriptions.iter().any(has_lineage)).map(|channel| channel.link);
        links.max_by_key(|link| context.config.links[link.0].bps.to_bits())
    }

    pub(super) fn list_responsive_channels(&self, context: &Context, log: LogIndex) -> impl Iterator<Item = &Channel> {
        self.list_channels(log).iter().filter(|channel| context.links.is_responsive(channel.link))
    }

    /// Returns whether a message waits for a responsive peer, or for that peer's acknowledgement.
    fn is_requested(&self, context: &Context, log: LogIndex, sequence: u32, room: RoomId) -> bool {
        self.list_responsive_channels(context, log).any(|channel| {
            let is_pending = |(replica, subscription): (usize, &Subscription)| {
                let (stream, tree) = (
                    subscription.outgoing.filter(|_| subscription.pending.contains(sequence)),
                    context.get_tree(log, replica),
                );
                stream
                    .and_then(|stream| get_supply_filter(context.forest, &self.all_rooms, channel.link, tree, stream))
                    .is_some_and(|rooms| rooms.contains(room))
            };
            // `in_flight` also lists the transfers that the peer has stopped requesting.
            let sent_data = self.peers.0[channel.link.0].iter().flat_map(|peer| &peer.sent_data);
            channel.subscriptions.iter().enumerate().any(is_pending)
                || channel.in_flight.contains(sequence)
                    && sent_data.flat_map(|data| data.list_answered_ranges(log)).any(|sent| sent.contains(&sequence))
        })
    }

    pub(super) fn handle_offer(
        &mut self,
        context: &mut Context,
        link: LinkId,
        log: LogIndex,
        sequences: &RangeSet,
    ) -> DecodeResult<()> {
        check_below("offered message count", sequences.count_below(OPEN_END), MAX_OFFERED_MESSAGES + 1)?;
        let missing = context.store.find_unstored(context.logs[log].id, sequences);
        let stored = sequences.get_difference(&missing);
        if !stored.is_empty() {
            let name = self.name_log(context, link, log);
            context.send_record(link, LogRecord::Have { log: name, sequences: stored });
        }
        if !missing.is_empty() {
            self.send_fetch(context, link, log, missing);
        }
        Ok(())
    }
}
