//! Pulls the announced messages that this node lacks.
//!
//! A message must not cross a link twice. So a node pulls only one that it has not stored, and counts it as in flight on that link
//! until the answer, which keeps it from sending a copy from elsewhere the other way. The peer sends it only if it has not already.

use std::collections::VecDeque;

use smallvec::SmallVec;

use super::detours::Detour;
use super::ids::{build_short_id, compute_ids_check, resolve_short_id};
use super::tuning::*;
use super::watches::StalledTrees;
use super::{Lazy, is_available, is_eligible, lower_deadline};
use crate::log::LogIndex;
use crate::message::{LinkId, MessageId};
use crate::replication::peer::{Peer, Peers};
use crate::replication::scheduler::Announcement;
use crate::replication::session::{LazyItem, ReceivedAnswer};
use crate::replication::view::{Action, View};
use crate::time::Instant;
use crate::wire::bits::{DecodeError, DecodeResult};
use crate::wire::control::LogRecord;
use crate::wire::lazy::{AnnouncedEntry, AnnouncementKind, Announcements, MAX_ENTRY_COUNT, MAX_LACKING_COUNT, Pull};

/// This node's pulls on one link, from the oldest unanswered one on. An answered one is `None`.
#[derive(Default)]
pub struct OpenPulls {
    pulls: VecDeque<Option<(LogIndex, u32)>>,
    first_number: u32,
}

impl OpenPulls {
    /// Returns the log and the sequence number of the pull whose number has the low bits `index`.
    pub fn take_pull(&mut self, index: u32) -> DecodeResult<(LogIndex, u32)> {
        let offset = index.wrapping_sub(self.first_number) as usize % MAX_ENTRY_COUNT;
        let pull = self.pulls.get_mut(offset).and_then(Option::take);
        while self.pulls.pop_front_if(|pull| pull.is_none()).is_some() {
            self.first_number = self.first_number.wrapping_add(1);
        }
        pull.ok_or(DecodeError::InvalidValue { field: "pull index", value: index.into() })
    }
}

/// What has become of a neighbour's announcement.
#[derive(Clone, Copy, PartialEq)]
enum SourceState {
    Announced,
    Pulled(Instant),
    Answered,
}

pub struct MissingMessage {
    log: LogIndex,
    sequence: u32,
    announced_at: Instant,
    is_urgent: bool,
    /// Whether it is known to have gone around its usual path, so that nothing is gained by waiting.
    is_bypassed: bool,
    /// The greatest count of preceding numbers whose destinations a neighbour's pull waits for.
    peer_lacking_count: u32,
    sources: SmallVec<[(LinkId, SourceState); 2]>,
    pub detour: Detour,
    /// Whether a pull has been answered with it.
    pub has_arrived: bool,
}

/// Returns the distance from `sequence` back to the first number of `log` that is not covered for this node's subtree.
fn count_lacking(view: &View, log: LogIndex, sequence: u32) -> u32 {
    let (rooms, log) = (view.forest.get_subtree_rooms(view.get_tree(log, 0)), &view.logs[log]);
    sequence.saturating_sub(log.coverage.find_first_uncovered(log.state.shown_end, rooms))
}

impl MissingMessage {
    pub fn has_source(&self, link: LinkId) -> bool {
        self.sources.iter().any(|source| source.0 == link)
    }

    pub fn remove_source(&mut self, link: LinkId) {
        self.sources.retain(|source| source.0 != link);
    }

    pub fn record_peer_pull(&mut self, link: LinkId, lacking_count: u32) {
        (self.is_bypassed, self.peer_lacking_count) = (true, self.peer_lacking_count.max(lacking_count));
        self.remove_source(link);
    }

    /// Returns from when the message is pulled, or pulled again.
    fn get_due_time(&self, view: &View, peers: &Peers, stalled: &StalledTrees) -> Instant {
        let tree = view.get_tree(self.log, 0);
        let delay_s = match stalled.is_blocked(tree) {
            _ if self.is_bypassed || stalled.is_silent(tree) => 0.0,
            true => STALLED_PULL_DELAY_S,
            false => UNSTALLED_PULL_DELAY_S,
        };
        let retry_times = self.sources.iter().filter_map(|&(link, state)| match state {
            SourceState::Pulled(time) if is_available(view, peers, link) => Some(time.add_seconds(PULL_RETRY_S)),
            _ => None,
        });
        retry_times.fold(self.announced_at.add_seconds(delay_s), Instant::max)
    }

    /// Returns the cost of pulling the message from `peer`, or `None` if that is not possible now.
    fn estimate_pull_s(&self, view: &View, Peer { session, subscriptions, .. }: &Peer) -> Option<f64> {
        let (path, pulls) = (&view.links[session.link].path, &session.open_pulls.pulls);
        let (bps, sequences) = (path.get_sustained_bps(), self.sequence..self.sequence + 1);
        let (message_s, round_trip_s) =
            (PULLED_MESSAGE_BITS / bps, 2.0 * (path.get_latency_s() + path.get_empty_frame_bits() / bps));
        let open_s = message_s * pulls.iter().flatten().count() as f64;
        let is_possible = pulls.len() < MAX_ENTRY_COUNT
            && (self.detour.source.is_some() || open_s <= round_trip_s + PULL_WINDOW_S)
            && subscriptions.find_channel(self.log).is_none_or(|channel| !channel.in_flight.contains(self.sequence))
            && session.reassembler.list_partial_messages(view.logs[self.log].id, &sequences.into()).is_empty();
        is_possible.then_some(round_trip_s.max(open_s) + AIRTIME_WEIGHT * message_s)
    }

    /// Opens a pull on the link that can bring the message soonest, and returns that link. The caller sends the record.
    fn open_pull(&mut self, view: &View, peers: &mut Peers) -> Option<LinkId> {
        let estimates = self.sources.iter().enumerate().filter_map(|(index, &(link, state))| {
            let is_candidate = state == SourceState::Announced && is_available(view, peers, link);
            Some((index, self.estimate_pull_s(view, peers.get(&link).filter(|_| is_candidate)?)?))
        });
        let (index, _) = estimates.min_by(|(_, first_s), (_, second_s)| first_s.total_cmp(second_s))?;
        let (link, state) = &mut self.sources[index];
        let id = MessageId { log: view.logs[self.log].id, sequence: self.sequence };
        let peer = peers.get_mut(link).filter(|_| !view.has_message(id))?;
        *state = SourceState::Pulled(view.now);
        peer.session.open_pulls.pulls.push_back(Some((self.log, self.sequence)));
        peer.subscriptions.get_channel(self.log).in_flight.insert(self.sequence..self.sequence + 1);
        Some(*link)
    }
}

impl Lazy {
    /// Returns the index in `missing`.
    pub(super) fn find_missing(&self, log: LogIndex, sequence: u32) -> Option<usize> {
        self.missing.iter().position(|missing| (missing.log, missing.sequence) == (log, sequence))
    }

    /// Records the `answers` of one frame from `link`, and its other items, before the caller stores the messages.
    pub fn record_frame(&mut self, view: &View, peers: &mut Peers, link: LinkId, answers: &[ReceivedAnswer]) {
        for answer in answers {
            let end = answer.sequences.end - u32::from(answer.message.is_some());
            self.destinations.insert_destinations(answer.target.log, end, &answer.destinations);
        }
        let items = peers.get_mut(&link).map(|peer| std::mem::take(&mut peer.session.lazy_items));
        for item in items.unwrap_or_default() {
            self.pull_review_at = Some(view.now);
            match item {
                LazyItem::Announcements(announcements) => self.handle_announcements(view, peers, link, announcements),
                LazyItem::PullAnswer { log, sequence, destinations, has_message } => {
                    self.destinations.insert_destinations(log, sequence, &destinations);
                    if let Some(peer) = peers.get_mut(&link) {
                        self.close_pull(view, peer, log, sequence, has_message);
                    }
                }
            }
        }
    }

    fn close_pull(&mut self, view: &View, peer: &mut Peer, log: LogIndex, sequence: u32, has_message: bool) {
        for (covered, rooms) in self.destinations.list_coverage(view, log, true) {
            peer.session.add_action(Action::Cover(log, covered..covered + 1, rooms));
        }
        let channel = peer.subscriptions.get_channel(log);
        channel.in_flight.remove(sequence..sequence + 1);
        if has_message {
            channel.peer_holds.insert(sequence..sequence + 1);
        }
        peer.subscriptions.resume_sequence(view, log, sequence);
        if let Some(missing) = self.find_missing(log, sequence).map(|index| &mut self.missing[index]) {
            missing.has_arrived |= has_message;
            let sources = missing.sources.iter_mut().filter(|source| source.0 == peer.session.link);
            sources.for_each(|source| source.1 = SourceState::Answered);
        }
    }

    fn handle_announcements(&mut self, view: &View, peers: &mut Peers, link: LinkId, announcements: Announcements) {
        let Announcements { kind, entries, check } = announcements;
        let resolve_entry = |&AnnouncedEntry { id, destination, is_urgent }| {
            resolve_short_id(view.logs, id).map(|(log, sequence)| Announcement {
                kind,
                log,
                sequence,
                destination,
                is_urgent,
            })
        };
        let resolved = Vec::from_iter(entries.iter().filter_map(resolve_entry));
        let ids = resolved.iter().map(|announcement| (announcement.log, announcement.sequence));
        let is_verified = check.is_some_and(|check| check == compute_ids_check(view.logs, ids.clone()));
        if let Some(peer) = peers.get_mut(&link).filter(|_| is_verified) {
            for (log, sequence) in ids {
                peer.subscriptions.record_holdings(view, &mut peer.session, log, &(sequence..sequence + 1).into());
                peer.session.add_action(Action::Review(log));
            }
        }
        for announcement in resolved.into_iter().filter(|_| is_eligible(view.links, link)) {
            self.handle_announcement(view, peers, link, announcement);
        }
    }

    fn handle_announcement(&mut self, view: &View, peers: &mut Peers, link: LinkId, announcement: Announcement) {
        let Announcement { kind, log, sequence, destination, is_urgent } = announcement;
        let (id, tree) = (MessageId { log: view.logs[log].id, sequence }, view.get_tree(log, 0));
        let is_detour = kind == AnnouncementKind::Detour;
        if view.logs[log].is_own || view.has_message(id) {
            peers.get_mut(&link).into_iter().for_each(|peer| peer.scheduler.lazy.remove_watched_message(log, sequence));
            // One that has come from the root needs no detour.
            let is_from_parent = view.forest.get_supplying_parent(tree) == Some(link);
            let recent = self.recent.iter_mut().rev().take_while(|_| is_detour).find(|recent| recent.message.id == id);
            if let Some(recent) = recent.filter(|recent| recent.is_pulled || is_from_parent) {
                recent.detour.source = Some(link);
                recent.update_detour(view, peers, &self.stalled);
            }
            return;
        }
        let rooms = view.forest.get_subtree_rooms(tree);
        // A normal message that follows a backlog would only be held.
        let is_needed = destination.may_match(&view.config.federation, id.log.origin, rooms)
            && view.logs[log].coverage.find_first_uncovered(sequence, rooms) == sequence
            && (is_urgent || count_lacking(view, log, sequence) <= MAX_LACKING_COUNT);
        let index = self.find_missing(log, sequence).unwrap_or(self.missing.len());
        if index == self.missing.len() && (is_needed || is_detour) && index < MAX_MISSING_COUNT {
            self.missing.push(MissingMessage {
                log,
                sequence,
                announced_at: view.now,
                is_urgent,
                is_bypassed: false,
                peer_lacking_count: 0,
                sources: SmallVec::new(),
                detour: Detour::default(),
                has_arrived: false,
            });
        }
        let Some(missing) = self.missing.get_mut(index) else { return };
        if !missing.has_source(link) {
            missing.sources.push((link, SourceState::Announced));
        }
        missing.is_bypassed |= kind != AnnouncementKind::Watched;
        if is_detour {
            // The next node's pull is then under way while the message is, which saves a round trip for each hop.
            missing.detour.source = Some(link);
            for next in missing.detour.choose_next_links(view, peers, &self.stalled, log, sequence) {
                if let Some(peer) = peers.get_mut(&next) {
                    peer.scheduler.lazy.enqueue_announcement(view, next, announcement);
                }
            }
        }
    }

    /// Pulls the messages that are due: those on a detour, then the urgent ones, each the oldest first.
    pub(super) fn send_pulls(&mut self, view: &View, peers: &mut Peers) {
        self.missing.retain(|missing| view.now.get_seconds_since(missing.announced_at) < MISSING_TIMEOUT_S);
        let (mut ordered, mut pulls) = (Vec::from_iter(&mut self.missing), Vec::new());
        ordered.sort_by_key(|missing| (missing.detour.source.is_none(), !missing.is_urgent));
        for missing in ordered {
            let due_at = missing.get_due_time(view, peers, &self.stalled);
            if due_at > view.now {
                lower_deadline(&mut self.pull_review_at, due_at);
            } else if let Some(link) = missing.open_pull(view, peers) {
                let lacking_count = count_lacking(view, missing.log, missing.sequence).max(missing.peer_lacking_count);
                pulls.push((link, missing.log, missing.sequence, lacking_count.min(MAX_LACKING_COUNT)));
            }
        }
        for (&link, peer) in peers.iter_mut().filter(|(link, _)| pulls.iter().any(|pull| pull.0 == **link)) {
            let pulls = pulls.iter().filter(|pull| pull.0 == link);
            let check = compute_ids_check(view.logs, pulls.clone().map(|&(_, log, sequence, _)| (log, sequence)));
            let entries = pulls.map(|&(_, log, sequence, count)| (build_short_id(&view.logs[log], sequence), count));
            peer.session.send_record(LogRecord::Pull(Pull { entries: entries.collect(), check }));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_pull_is_answered_once_in_any_order_across_the_wrap_of_its_index() {
        let mut open = OpenPulls { pulls: [Some((7, 1)), Some((7, 2)), Some((8, 1))].into(), first_number: 63 };
        assert_eq!(open.take_pull(0), Ok((7, 2)));
        assert!(open.take_pull(0).is_err() && open.take_pull(2).is_err());
        assert_eq!([open.take_pull(63), open.take_pull(1)], [Ok((7, 1)), Ok((8, 1))]);
        assert_eq!((open.pulls.len(), open.first_number), (0, 66));
    }
}
