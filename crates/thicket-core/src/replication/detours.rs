//! Keeps a message from returning over the link on which it was in flight when its sender lost its disk.
//!
//! A lost disk restarts the count of a link's crossings, so such a message has used its crossing by arriving after the
//! loss. The receiver withholds it and both ends avoid the link in its tree, so that the sender fetches it elsewhere. If
//! that fails, the message is sent after a timeout, since the peer must get its history back.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::Replicator;
use super::send_queues::{LaneKey, ScanKind};
use crate::context::Context;
use crate::log::LogIndex;
use crate::message::LinkId;
use crate::range_set::RangeSet;
use crate::time::Instant;

/// A message is withheld for this long, in which the peer's other sessions start and a parent changes.
const DETOUR_TIMEOUT_S: f64 = 240.0;
/// The limit on the arrivals that are remembered from the ended sessions of a link.
const MAX_FINAL_ARRIVALS: usize = 256;

struct Arrival {
    time: Instant,
    log: LogIndex,
    sequence: u32,
}

#[derive(Default)]
pub struct RecentArrivals(VecDeque<Arrival>);

impl RecentArrivals {
    pub fn record_arrival(&mut self, time: Instant, log: LogIndex, sequence: u32) {
        self.0.push_back(Arrival { time, log, sequence });
    }

    /// Forgets the messages that arrived before the peer sent the frame that arrives `now`.
    pub fn record_frame(&mut self, now: Instant, max_flight_s: f64) {
        while self.0.pop_front_if(|arrival| now.get_seconds_since(arrival.time) > max_flight_s).is_some() {}
    }
}

#[derive(Default)]
pub struct Detours {
    /// The messages that may have been in flight when the peer stopped.
    final_arrivals: FxHashMap<LinkId, Vec<Arrival>>,
    /// The messages that are withheld, each with the time of the first request for it.
    withheld: Vec<(LinkId, Arrival)>,
}

impl Detours {
    pub fn end_session(&mut self, link: LinkId, recent: RecentArrivals) {
        let arrivals = self.final_arrivals.entry(link).or_default();
        arrivals.extend(self.withheld.extract_if(.., |(other, _)| *other == link).map(|(_, arrival)| arrival));
        arrivals.extend(recent.0);
        arrivals.drain(..arrivals.len().saturating_sub(MAX_FINAL_ARRIVALS));
    }
}

impl Replicator {
    /// Withholds those of `missing` that were among the last to arrive from the peer, which has thus lost its disk.
    pub(super) fn start_detours(&mut self, context: &mut Context, link: LinkId, log: LogIndex, missing: &RangeSet) {
        let Detours { final_arrivals, withheld } = &mut self.detours;
        // With a higher redundancy, a second crossing is permitted.
        let Some(arrivals) = final_arrivals.get_mut(&link).filter(|_| context.config.federation.redundancy == 1) else {
            return;
        };
        for arrival in arrivals.extract_if(.., |arrival| arrival.log == log && missing.contains(arrival.sequence)) {
            let channel = self.channels.find_or_add(context, link, log);
            if channel.is_unsent(arrival.sequence) {
                channel.in_flight.insert(arrival.sequence..arrival.sequence + 1);
                withheld.push((link, Arrival { time: context.now, ..arrival }));
                context.forest.request_avoidance(context.now, context.links, link, context.get_tree(log, 0));
            }
        }
    }

    /// Releases the messages that have been withheld for [`DETOUR_TIMEOUT_S`]. Called periodically.
    pub fn expire_detours(&mut self, context: &mut Context) {
        let now = context.now;
        let is_expired = |(_, arrival): &mut (LinkId, Arrival)| now.get_seconds_since(arrival.time) >= DETOUR_TIMEOUT_S;
        for (link, Arrival { log, sequence, .. }) in self.detours.withheld.extract_if(.., is_expired) {
            let channel = self.channels.find_or_add(context, link, log);
            channel.in_flight.remove(sequence..sequence + 1);
            // A peer that has found another supplier may return before that one has reached the message.
            let is_fetched = channel.search.as_ref().is_some_and(|search| search.peer_fetches.contains(sequence));
            if !is_fetched && !channel.lanes[0].pending.contains(sequence) {
                self.detours.final_arrivals.entry(link).or_default().push(Arrival { time: now, log, sequence });
            }
            self.peers.get_mut(link).queues.schedule_lane(
                context,
                channel,
                LaneKey { log, replica: 0 },
                ScanKind::Repair,
            );
        }
    }
}
