//! Keeps a message from returning over the link on which it was in flight when its sender lost its disk.
//!
//! A lost disk restarts the count of a link's crossings, so such a message has used its crossing by arriving after the
//! loss. Its receiver answers a request for it with `Withheld`. The requester then seeks it on all its links, and later
//! also avoids the link in the message's tree. If both fail, it sends `Resume`, since it must get its history back.
//!
//! No server knows the time of the loss, so several may withhold a message. The `Resume` goes to the one that received it
//! first: if any arrival preceded the loss, that one did.

use std::collections::{BTreeMap, BTreeSet};

use super::Replicator;
use super::arrivals::{Arrival, MAX_FINAL_ARRIVALS};
use super::send_queues::{LaneKey, ScanKind};
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::range_set::{OPEN_END, RangeSet};
use crate::time::Instant;
use crate::wire::bits::{DecodeResult, check_below};
use crate::wire::control::LogRecord;

/// A detour that has stalled for this long is abandoned.
const DETOUR_TIMEOUT_S: f64 = 900.0;
/// The timeout starts again in each session, so short sessions would otherwise withhold a message for ever.
const MAX_WITHHOLDING_SESSIONS: u8 = 3;

/// This node's attempt to get one message over a link that does not withhold it.
struct Detour {
    /// Each with the time in seconds, on this node's monotonic clock, at which its peer received the message.
    withholding_links: BTreeMap<LinkId, f64>,
    /// The total time, up to `updated_at`, for which the message was blocked and no `Fetch` for it was in progress.
    stalled_s: f64,
    updated_at: Instant,
}

#[derive(Default)]
pub struct Detours {
    /// The messages that this node withholds until a `Resume` or the end of the session.
    withheld: BTreeSet<(LinkId, LogIndex, u32)>,
    /// The messages that peers withhold from this node.
    active: BTreeMap<(LogIndex, u32), Detour>,
}

impl Detours {
    pub fn end_session(&mut self, link: LinkId) {
        self.withheld.retain(|&(other, ..)| other != link);
        self.active.retain(|_, detour| {
            detour.withholding_links.remove(&link);
            !detour.withholding_links.is_empty()
        });
    }

    pub fn find_withheld(&self, link: LinkId, log: LogIndex) -> RangeSet {
        self.withheld.range((link, log, 0)..(link, log, OPEN_END)).map(|&(.., sequence)| sequence).collect()
    }

    pub fn find_withheld_by_peer(&self, link: LinkId, log: LogIndex) -> RangeSet {
        self.find_active(log, |_, detour| detour.withholding_links.contains_key(&link))
    }

    fn find_active(&self, log: LogIndex, predicate: impl Fn(u32, &Detour) -> bool) -> RangeSet {
        let detours = self.active.range((log, 0)..(log, OPEN_END));
        detours.filter_map(|(&(_, sequence), detour)| predicate(sequence, detour).then_some(sequence)).collect()
    }
}

impl Replicator {
    /// Withholds those of `missing` that were among the last to arrive from the peer, which has thus lost its disk.
    pub(super) fn withhold_final_arrivals(
        &mut self,
        context: &mut Context,
        link: LinkId,
        log: LogIndex,
        missing: &RangeSet,
    ) {
        // With a higher redundancy, a second crossing is permitted.
        if context.config.federation.redundancy > 1 {
            return;
        }
        let mut withheld = Vec::new();
        for arrival in self.final_arrivals.list_arrivals_mut(link) {
            let sequence = arrival.sequence;
            if arrival.log == log
                && missing.contains(sequence)
                && arrival.withheld_count < MAX_WITHHOLDING_SESSIONS
                && let channel = self.channels.find_or_add(context, link, log)
                && channel.is_unsent(sequence)
            {
                channel.in_flight.insert(sequence..sequence + 1);
                if self.detours.withheld.insert((link, log, sequence)) {
                    arrival.withheld_count += 1;
                    withheld.push(*arrival);
                }
            }
        }
        for Arrival { sequence, arrived_at_s, .. } in withheld {
            self.final_arrivals.mark_unsaved(link, true);
            let name = self.name_log(context, link, log);
            let age_s = (self.peers.get_mut(link).started_at.as_seconds() - arrived_at_s).round() as u32;
            context.send_record(link, LogRecord::Withheld { log: name, sequence, age_s });
        }
    }

    pub(super) fn handle_resume(&mut self, context: &Context, link: LinkId, log: LogIndex, sequence: u32) {
        if self.detours.withheld.remove(&(link, log, sequence)) {
            self.final_arrivals.remove_arrival(link, log, sequence);
            let (channel, lane) = (self.channels.find_or_add(context, link, log), LaneKey { log, replica: 0 });
            channel.in_flight.remove(sequence..sequence + 1);
            self.peers.get_mut(link).queues.schedule_lane(context, channel, lane, ScanKind::Repair);
        }
    }

    pub(super) fn handle_withheld(
        &mut self,
        context: &Context,
        link: LinkId,
        log: LogIndex,
        sequence: u32,
        age_s: u32,
    ) -> DecodeResult<()> {
        check_below("withheld sequence", sequence, OPEN_END as usize)?;
        let detours = self.detours.active.values().filter(|detour| detour.withholding_links.contains_key(&link));
        check_below("withheld message count", detours.count() as u64, MAX_FINAL_ARRIVALS)?;
        let new_detour = Detour { withholding_links: BTreeMap::new(), stalled_s: 0.0, updated_at: context.now };
        let arrived_at_s = self.peers.get_mut(link).started_at.as_seconds() - f64::from(age_s);
        self.detours.active.entry((log, sequence)).or_insert(new_detour).withholding_links.insert(link, arrived_at_s);
        // The peer keeps a `Want` for the message, but drops a `Fetch`.
        if let Some(search) = &mut self.channels.find_or_add(context, link, log).search {
            search.fetching.remove(sequence..sequence + 1);
        }
        Ok(())
    }

    /// Returns the messages of `log` that a peer would send if it did not withhold them.
    pub fn find_blocked(&self, log: LogIndex) -> RangeSet {
        self.detours
            .find_active(log, |sequence, detour| self.list_blocking_links(log, sequence, detour).next().is_some())
    }

    /// Returns the withholding links on which this node has a `Want` for the message, or whose `Have` a search needs.
    fn list_blocking_links(&self, log: LogIndex, sequence: u32, detour: &Detour) -> impl Iterator<Item = LinkId> {
        let is_sought = self.is_sought(log, sequence);
        let channels = detour.withholding_links.keys().filter_map(move |&link| self.find_channel(log, link));
        channels.filter_map(move |channel| {
            let is_offered = channel.search.as_ref().is_some_and(|search| search.offered.contains(sequence));
            (is_sought && is_offered || channel.lanes[0].requested.contains(sequence)).then_some(channel.link)
        })
    }

    fn is_fetching(&self, context: &Context, log: LogIndex, sequence: u32) -> bool {
        let mut searches = self.list_responsive_channels(context, log).flat_map(|channel| &channel.search);
        searches.any(|search| search.fetching.contains(sequence))
    }

    /// Called periodically, before [`Self::advance_searches`], which seeks and fetches the blocked messages.
    pub fn advance_detours(&mut self, context: &mut Context) {
        for ((log, sequence), mut detour) in std::mem::take(&mut self.detours.active) {
            let blocking_links: Vec<_> = self.list_blocking_links(log, sequence, &detour).collect();
            let is_stalled = !blocking_links.is_empty() && !self.is_fetching(context, log, sequence);
            if is_stalled {
                detour.stalled_s += context.now.get_seconds_since(detour.updated_at);
                self.searches.entry(log).or_default();
            }
            detour.updated_at = context.now;
            let sequences = RangeSet::from(sequence..sequence + 1);
            if context.store.find_unstored(context.logs[log].id, &sequences).is_empty() {
                for link in detour.withholding_links.into_keys() {
                    let name = self.name_log(context, link, log);
                    context.send_record(link, LogRecord::Have { log: name, sequences: sequences.clone() });
                    context.send_record(link, LogRecord::Resume { log: name, sequence });
                }
                continue;
            }
            let has_other_link = detour.withholding_links.len() < context.config.links.len();
            let is_timed_out = detour.stalled_s >= DETOUR_TIMEOUT_S;
            let candidates = detour
                .withholding_links
                .iter()
                .filter(|(link, _)| !is_timed_out || context.links.is_responsive(**link));
            if (!has_other_link || is_timed_out)
                && let Some((&link, _)) = candidates.min_by(|left, right| left.1.total_cmp(right.1))
            {
                let name = self.name_log(context, link, log);
                context.send_record(link, LogRecord::Resume { log: name, sequence });
                detour.withholding_links.remove(&link);
                detour.stalled_s = 0.0;
            }
            if !detour.withholding_links.is_empty() {
                self.detours.active.insert((log, sequence), detour);
            }
        }
    }
}
