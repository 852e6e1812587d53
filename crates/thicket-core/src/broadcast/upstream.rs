//! A child's side of its session: what it subscribes to, what it may conclude from its parent's answers, and what it sends up.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use super::catalog::Catalogs;
use super::coding::ItemReader;
use super::congestion::Prices;
use super::frontier::Frontier;
use super::incoming::Incoming;
use super::outgoing::{Control, Outgoing};
use super::tuning::QUERY_GAP_DELAY_S;
use super::{SentEnds, find_first_unsent};
use crate::config::Station;
use crate::log::LogIndex;
use crate::message::{LogId, ServerId};
use crate::range_set::RangeSet;
use crate::replication::View;
use crate::room_set::RoomSet;
use crate::time::Instant;
use crate::tree::Interest;
use crate::wire::congestion::LevelChanges;
use crate::wire::control::TreeRecord;
use crate::wire::net_item::{LogReference, NetItem};
use crate::wire::net_lists::MAX_LIST_LENGTH;

/// A log with at most this many messages is new, so the parent is assumed to have none of it.
const NEW_LOG_LENGTH: u32 = 4;

pub struct Upstream {
    pub parent: ServerId,
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    pub catalogs: Catalogs,
    /// Set until the session's first checkpoint. The requests for other origins wait for it, since its catalog makes them short.
    pub awaits_checkpoint: bool,
    /// The reader of the catch-up stream, and the number of subscriptions for which its answers hold.
    pub bulk_reader: ItemReader,
    pub bulk_subscription_count: u32,
    /// Empty while this station only listens.
    interest: Interest,
    /// The interest after each subscription from the last one that the parent has confirmed, with its rooms.
    versions: VecDeque<(Interest, Arc<RoomSet>)>,
    /// The number of subscriptions before the first of `versions`.
    dropped_count: u32,
    pub is_confirmed: bool,
    /// The last prices that the parent has announced, and the last delays that it was told.
    pub prices: Prices,
    pub delayed_servers: LevelChanges,
    /// The delayed servers that the parent has named last.
    pub parent_delays: LevelChanges,
    /// The parent's queries, each with the time from which this station answers it.
    pub queries: BTreeMap<LogIndex, (RangeSet, Instant)>,
    /// For each log of which this station knows more than the parent has said: its length at the last audit, and whether the
    /// parent has been told.
    unconfirmed_ends: BTreeMap<LogIndex, (u32, bool)>,
    /// What origins behind this station search for of their own logs, and the part of it that the parent has not been asked for.
    lost_sequences: BTreeMap<LogIndex, (RangeSet, RangeSet)>,
}

impl Upstream {
    pub fn new(parent: ServerId) -> Self {
        Self {
            parent,
            prices: Prices::default(),
            delayed_servers: Vec::new(),
            parent_delays: Vec::new(),
            outgoing: Outgoing::default(),
            incoming: Incoming::default(),
            catalogs: Catalogs::default(),
            awaits_checkpoint: false,
            bulk_reader: ItemReader::default(),
            bulk_subscription_count: 0,
            interest: Interest::default(),
            versions: VecDeque::new(),
            dropped_count: 0,
            is_confirmed: false,
            queries: BTreeMap::new(),
            unconfirmed_ends: BTreeMap::new(),
            lost_sequences: BTreeMap::new(),
        }
    }

    pub fn is_subscribed(&self) -> bool {
        self.interest.count_servers() > 0
    }

    /// Returns whether the messages of `origin` go up to the parent.
    pub fn supplies_origin(&self, origin: ServerId) -> bool {
        self.interest.contains_server(origin)
    }

    /// Returns whether the interest has changed.
    pub fn set_interest(&mut self, view: &View, interest: &Interest) -> bool {
        if !self.is_subscribed() && interest.count_servers() > 0 {
            // The parent may have lost its disk.
            let logs = view.logs.list_origin_logs(self.parent).iter().filter(|&&log| !view.logs[log].is_settled());
            self.outgoing.control.extend(logs.map(|&log| Control::Extent(log)));
        }
        let version_count = self.versions.len();
        loop {
            let absent_servers = Vec::from_iter(&self.interest.absent_servers ^ &interest.absent_servers);
            let (servers, rooms) = match self.interest.build_graft(interest) {
                Some(TreeRecord::Graft { servers, rooms }) => (servers, rooms),
                _ if absent_servers.is_empty() => break,
                _ => Default::default(),
            };
            self.interest.apply_graft(&servers, &rooms);
            self.interest.toggle_absent_servers(&absent_servers);
            self.versions
                .push_back((self.interest.clone(), Arc::new(self.interest.build_room_set(&view.config.federation))));
            self.outgoing.control.push_back(Control::Item(NetItem::Subscribe { servers, absent_servers, rooms }));
        }
        self.versions.len() > version_count
    }

    pub fn confirm_subscriptions(&mut self, count: u32) {
        let obsolete_count =
            count.saturating_sub(self.dropped_count + 1).min(self.versions.len().saturating_sub(1) as u32);
        self.versions.drain(..obsolete_count as usize);
        self.dropped_count += obsolete_count;
        self.is_confirmed = count > 0 && !self.versions.is_empty();
    }

    /// Returns whether the catch-up stream answers for a subscription that the main stream has not replaced yet.
    pub fn is_bulk_current(&self) -> bool {
        self.bulk_subscription_count > self.dropped_count
    }

    /// Returns the rooms for which an answer from the parent holds, whichever unconfirmed subscriptions it has seen. A
    /// parent's live answers ignore the rooms of the child that supplies `origin`.
    pub fn find_answered_rooms(&self, origin: ServerId, is_live: bool) -> Option<Arc<RoomSet>> {
        let is_excluded = |(interest, _): &(Interest, _)| {
            interest.count_servers() == 0 || is_live && interest.contains_server(origin)
        };
        if !self.is_confirmed || self.versions.iter().any(is_excluded) {
            return None;
        }
        self.versions.iter().map(|(_, rooms)| rooms.clone()).reduce(|mut rooms, other| {
            Arc::make_mut(&mut rooms).intersect_with(&other);
            rooms
        })
    }

    pub fn update_log(&mut self, view: &View, log: LogIndex, sent_ends: &SentEnds) {
        let (state, is_own) = (&view.logs[log].state, view.logs[log].is_own);
        if !self.supplies_origin(view.logs[log].id.origin) {
            self.outgoing.stop_live(log);
        } else if !self.outgoing.live.contains_key(&log)
            && (view.logs[log].needs_announcement() || is_own && state.forwarded_end < state.known_end)
        {
            let first = if is_own {
                find_first_unsent(view, log)
            } else {
                state.known_end * u32::from(state.known_end > NEW_LOG_LENGTH)
            };
            let start = first.max(sent_ends.get(&view.logs[log].id).copied().unwrap_or(0));
            self.outgoing.start_live(view, log, start);
            // Accepting a subscription requests the child's own messages that no neighbour has acknowledged.
            if is_own && first < start {
                self.outgoing.add_request(log, &(first..start).into(), 0);
            }
        }
        self.outgoing.update_live(view, log, RoomSet::get_universal(), &RangeSet::default());
        self.outgoing.schedule_request(log);
    }

    /// Queues a request for `sequences` of `log`, which the parent knows as `reference`. What the last catalog has joins a list.
    pub fn queue_request(&mut self, (log, reference): (LogId, LogReference), sequences: RangeSet) {
        let queue = &mut self.outgoing.requests_to_send;
        let listed = self.catalogs.get_latest().and_then(|catalog| {
            let ranges: Option<Vec<_>> = sequences.iter().map(|range| catalog.encode_range(log, range)).collect();
            Some((catalog.number, ranges?))
        });
        let Some((number, listed_ranges)) = listed else {
            return queue.push_back(NetItem::Want { station: None, log: reference, sequences });
        };
        for range in listed_ranges {
            let list = queue.iter_mut().find_map(|item| match item {
                NetItem::WantListed { number: other, ranges } if *other == number && ranges.len() < MAX_LIST_LENGTH => {
                    Some(ranges)
                }
                _ => None,
            });
            match list {
                Some(ranges) => ranges.extend([range]),
                None => queue.push_back(NetItem::WantListed { number, ranges: [range].into() }),
            }
        }
    }

    /// Tells the parent which of the messages of `log` that it waits for are unavailable, unless it is their origin.
    pub fn report_gaps(&mut self, view: &View, log: LogIndex) {
        if view.logs[log].id.origin != self.parent {
            self.outgoing.report_gaps(view, log, 0);
        }
    }

    /// Tells the parent of messages that it has not mentioned in two audits. Their origin may be gone or have lost them, and the
    /// parent then has to search for them.
    pub fn audit_logs(&mut self, view: &View, heard: &Frontier) {
        let previous_ends = std::mem::take(&mut self.unconfirmed_ends);
        for log in 0..view.logs.count_logs() {
            let Some(end) = self.find_unmentioned_end(view, heard, log) else { continue };
            let previous = previous_ends.get(&log).filter(|(previous_end, _)| *previous_end == end);
            let is_due = !heard.is_unverified && previous == Some(&(end, false));
            self.outgoing.control.extend(is_due.then_some(Control::Extent(log)));
            self.unconfirmed_ends.insert(log, (end, is_due || previous == Some(&(end, true))));
        }
    }

    /// The same at once, for the logs of `stations`. While the parent was off, this one may have been the only one to get them.
    pub fn audit_station_logs(&mut self, view: &View, heard: &Frontier, stations: &[Station]) {
        let others = stations.iter().filter(|station| station.server != self.parent);
        for &log in others.flat_map(|station| view.logs.list_origin_logs(station.server)) {
            self.outgoing.control.extend(self.find_unmentioned_end(view, heard, log).map(|_| Control::Extent(log)));
        }
    }

    /// Returns the length of `log` if the parent supplies it, and has mentioned only a shorter one.
    fn find_unmentioned_end(&self, view: &View, heard: &Frontier, log: LogIndex) -> Option<u32> {
        let (id, end) = (view.logs[log].id, view.logs[log].state.known_end);
        // A parent leaves out a log that has only a header which names no other.
        let omitted_end = u32::from(view.logs[log].state.predecessors.is_empty());
        let is_supplied = self.is_confirmed && self.is_subscribed() && !self.supplies_origin(id.origin);
        let mentioned_end = self.incoming.get_known_end(id).max(heard.get_position(id).end).max(omitted_end);
        (is_supplied && !view.logs[log].is_settled() && end > mentioned_end).then_some(end)
    }

    /// Takes the `missing` messages of this server's searches, which only the parent may still have. Returns the logs with new ones.
    pub fn update_lost_sequences(&mut self, view: &View, missing: &BTreeMap<LogIndex, RangeSet>) -> Vec<LogIndex> {
        self.lost_sequences.retain(|log, _| missing.contains_key(log));
        let mut changed_logs = Vec::new();
        for (&log, sequences) in missing {
            if !view.logs[log].is_own && self.supplies_origin(view.logs[log].id.origin) {
                let (lost, unrequested) = self.lost_sequences.entry(log).or_default();
                let added =
                    sequences.get_intersection(&(0..view.logs[log].state.known_end).into()).get_difference(lost);
                lost.union_with(&added);
                unrequested.union_with(&added);
                changed_logs.extend((!added.is_empty()).then_some(log));
            }
        }
        changed_logs
    }

    /// A live answer ends the request for `sequences`, but omits the rooms of an origin's supplier, which has to ask again.
    pub fn handle_live_answer(&mut self, log: LogIndex, sequences: Range<u32>) {
        self.lost_sequences.get_mut(&log).into_iter().for_each(|(lost, _)| lost.remove(sequences.clone()));
    }

    pub fn take_lost_sequences(&mut self, log: LogIndex) -> RangeSet {
        self.lost_sequences.get_mut(&log).map(|(_, unrequested)| std::mem::take(unrequested)).unwrap_or_default()
    }

    /// Sends what this station has stored, now or later, of each query whose time has come, and in the end what is unavailable.
    pub fn answer_queries(&mut self, view: &View) {
        for (&log, (sequences, due_at)) in self.queries.iter_mut().filter(|(_, (_, due_at))| *due_at <= view.now) {
            if view.now.get_seconds_since(*due_at) >= QUERY_GAP_DELAY_S && view.logs[log].id.origin != self.parent {
                self.outgoing.queue_gaps(view, log, sequences);
            }
            let known = sequences.get_intersection(&(0..view.logs[log].state.known_end).into());
            let stored = known.get_difference(&view.find_unstored(log, &known));
            if !stored.is_empty() {
                self.outgoing.add_request(log, &stored, 0);
                sequences.subtract(&stored);
            }
        }
    }

    /// Keeps a message that the parent has sent from going back up, whoever asked for it.
    pub fn exclude_message(&mut self, log: LogIndex, sequence: u32) {
        self.outgoing.exclude_message(log, sequence);
        self.queries.get_mut(&log).into_iter().for_each(|(sequences, _)| sequences.remove(sequence..sequence + 1));
    }
}
