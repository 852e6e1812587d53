//! Pulls the announced messages that this node lacks, and accepts its neighbours' pulls.
//!
//! A message must not cross a link twice. So a node pulls only one that it has not stored, and counts it as in flight on that link
//! until the answer, which keeps it from sending a copy from elsewhere the other way. The peer sends it only if it has not already.

use std::collections::VecDeque;
use std::sync::Arc;

use smallvec::SmallVec;

use super::detours::Detour;
use super::ids::{build_short_id, resolve_short_id};
use super::tuning::*;
use super::{Lazy, advance_deadline, is_available, is_eligible};
use crate::log::LogIndex;
use crate::message::{LinkId, Message, MessageId};
use crate::replication::peer::{Peer, Peers};
use crate::replication::scheduler::{Announcement, PullAnswer};
use crate::replication::session::{LazyItem, ReceivedAnswer};
use crate::replication::view::{Action, View};
use crate::time::Instant;
use crate::wire::bits::{DecodeError, DecodeResult};
use crate::wire::control::LogRecord;
use crate::wire::destination::Destination;
use crate::wire::lazy::{AnnouncementKind, Announcements, MAX_ENTRY_COUNT, MAX_LACKING_COUNT, Pull, compute_check};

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

#[derive(Clone, Copy, PartialEq)]
enum SourceState {
    Announced,
    Pulled(Instant),
    Declined,
}

/// A neighbour that has announced a message.
struct Source {
    link: LinkId,
    is_relayed: bool,
    state: SourceState,
}

pub struct MissingMessage {
    log: LogIndex,
    sequence: u32,
    announced_at: Instant,
    /// `false` if this node has only relayed the announcement.
    is_needed: bool,
    /// Whether it is known not to be on its way.
    is_late: bool,
    /// The greatest count of preceding numbers whose destinations a neighbour's pull waits for.
    relayed_lacking_count: u32,
    sources: SmallVec<[Source; 2]>,
    pub detour: Detour,
    /// Whether a pull has been answered with it.
    pub has_arrived: bool,
}

impl MissingMessage {
    pub fn forget_link(&mut self, link: LinkId) {
        self.sources.retain(|source| source.link != link);
    }

    /// Returns how many numbers directly before the message start with one that is not covered.
    fn count_lacking(&self, view: &View) -> u32 {
        let (log, rooms) = (&view.logs[self.log], view.forest.get_subtree_rooms(view.get_tree(self.log, 0)));
        self.sequence.saturating_sub(log.coverage.find_first_uncovered(log.state.shown_end, rooms))
    }
}

fn get_message_id(view: &View, log: LogIndex, sequence: u32) -> MessageId {
    MessageId { log: view.logs[log].id, sequence }
}

/// Returns the time after which a further pull from `peer` would be answered, or `None` if its link has enough open ones.
fn estimate_pull_s(view: &View, peer: &Peer) -> Option<f64> {
    let (path, pulls) = (&view.links[peer.session.link].path, &peer.session.open_pulls.pulls);
    let (message_s, open_count) = (PULLED_MESSAGE_BITS / path.get_sustained_bps(), pulls.iter().flatten().count());
    let round_trip_s = 2.0 * (path.get_latency_s() + path.get_empty_frame_bits() / path.get_sustained_bps());
    let open_s = message_s * open_count as f64;
    (pulls.len() < MAX_ENTRY_COUNT && open_s <= round_trip_s + tune!(WINDOW_S, 4.0))
        .then_some(round_trip_s.max(open_s) + tune!(AIRTIME_FACTOR, 3.0) * message_s)
}

impl Lazy {
    fn find_missing(&mut self, log: LogIndex, sequence: u32) -> Option<&mut MissingMessage> {
        self.missing.iter_mut().find(|missing| (missing.log, missing.sequence) == (log, sequence))
    }

    /// Forgets that the newly stored `message` is missing, and answers the pulls that wait for it.
    pub(super) fn take_missing(
        &mut self,
        peers: &mut Peers,
        log: LogIndex,
        message: &Arc<Message>,
    ) -> Option<MissingMessage> {
        let key = (log, message.id.sequence);
        let index = self.missing.iter().position(|missing| (missing.log, missing.sequence) == key)?;
        for Peer { lazy, scheduler, .. } in peers.values_mut().map(Box::as_mut) {
            let answers = lazy.waiting_pulls.extract_if(.., |answer| answer.target == Some(key));
            answers.for_each(|answer| scheduler.lazy.enqueue_answer(answer));
        }
        Some(self.missing.remove(index))
    }

    /// Records the `answers` of one frame from `link`, and its other items, before the caller stores the messages.
    pub fn record_frame(&mut self, view: &View, peers: &mut Peers, link: LinkId, answers: &[ReceivedAnswer]) {
        for answer in answers {
            probe!(
                view,
                "got {} {} {} {} {} {} {}",
                view.config.links[link.0].peer.0,
                view.logs[answer.target.log].id.origin.0,
                answer.sequences.end - 1,
                answer.sequences.start,
                if answer.is_pulled {
                    "pull"
                } else if answer.message.is_none() {
                    "range"
                } else if answer.target.is_unfiltered {
                    "up"
                } else {
                    "down"
                },
                answer.message.as_ref().is_some_and(|message| view.has_message(message.id)) as u8,
                answer.message.as_ref().map_or(0, |message| message.room.0)
            );
        }
        for answer in answers.iter().filter(|answer| !answer.destinations.is_empty()) {
            let end = answer.sequences.end - u32::from(answer.message.is_some());
            self.destinations.insert_destinations(answer.target.log, end, &answer.destinations);
        }
        let items = peers.get_mut(&link).map(|peer| std::mem::take(&mut peer.session.lazy_items));
        for item in items.unwrap_or_default() {
            self.pull_review_at = Some(view.now);
            match item {
                LazyItem::Announcements(announcements) => self.handle_announcements(view, peers, link, announcements),
                LazyItem::PullAnswer { log, sequence, destinations, has_message } => {
                    let Some(peer) = peers.get_mut(&link) else { continue };
                    probe!(
                        view,
                        "answer {} {} {sequence} {} {}",
                        view.config.links[link.0].peer.0,
                        view.logs[log].id.origin.0,
                        has_message as u8,
                        destinations.iter().filter(|destination| **destination != Destination::Unknown).count()
                    );
                    self.destinations.insert_destinations(log, sequence, &destinations);
                    let sequences = sequence.saturating_sub(MAX_LACKING_COUNT)..sequence;
                    self.destinations
                        .list_covers(view, log, sequences)
                        .for_each(|action| peer.session.add_action(action));
                    let channel = peer.subscriptions.get_channel(log);
                    channel.in_flight.remove(sequence..sequence + 1);
                    if has_message {
                        channel.peer_holds.insert(sequence..sequence + 1);
                    }
                    peer.subscriptions.resume_sequence(view, log, sequence);
                    if let Some(missing) = self.find_missing(log, sequence) {
                        missing.has_arrived |= has_message;
                        let sources = missing.sources.iter_mut().filter(|source| source.link == link);
                        sources.for_each(|source| source.state = SourceState::Declined);
                    }
                }
            }
        }
    }

    fn handle_announcements(&mut self, view: &View, peers: &mut Peers, link: LinkId, announcements: Announcements) {
        let Announcements { kind, entries, check } = announcements;
        let resolve_entry = |&(id, destination)| Some((resolve_short_id(view.logs, id)?, destination));
        let entries: Vec<((LogIndex, u32), Destination)> = entries.iter().filter_map(resolve_entry).collect();
        let ids = entries.iter().map(|&((log, sequence), _)| get_message_id(view, log, sequence));
        if let Some(peer) = peers.get_mut(&link).filter(|_| check.is_some_and(|check| check == compute_check(ids))) {
            for &((log, sequence), _) in &entries {
                peer.subscriptions.record_holdings(view, &mut peer.session, log, &(sequence..sequence + 1).into());
                peer.session.add_action(Action::Review(log));
            }
        }
        for ((log, sequence), destination) in entries.into_iter().filter(|_| is_eligible(view.links, link)) {
            self.handle_announcement(view, peers, link, Announcement { kind, log, sequence, destination });
        }
    }

    fn handle_announcement(&mut self, view: &View, peers: &mut Peers, link: LinkId, announcement: Announcement) {
        let Announcement { kind, log, sequence, destination } = announcement;
        let (id, tree, is_detour) =
            (get_message_id(view, log, sequence), view.get_tree(log, 0), kind == AnnouncementKind::Detour);
        probe!(
            view,
            "ann {} {} {sequence} {kind:?} {}",
            view.config.links[link.0].peer.0,
            id.log.origin.0,
            view.has_message(id) as u8
        );
        if view.logs[log].is_own || view.has_message(id) {
            let recent = self.recent.iter_mut().rfind(|recent| {
                is_detour
                    && (recent.is_pulled || view.forest.get_supplying_parent(tree) == Some(link))
                    && recent.message.id == id
            });
            if let Some(recent) = recent {
                recent.detour.source = Some(link);
                recent.update_detour(view, peers, &self.stalled);
            }
            return;
        }
        let rooms = view.forest.get_subtree_rooms(tree);
        let is_needed = destination.may_match(&view.config.federation, id.log.origin, rooms)
            && view.logs[log].coverage.find_first_uncovered(sequence, rooms) == sequence;
        let is_new = self.find_missing(log, sequence).is_none();
        if is_new {
            let mut is_relayed = false;
            let parent = view.forest.get_supplying_parent(tree);
            if !is_needed && !is_detour {
                for (&other, peer) in peers.iter_mut().filter(|(other, _)| **other != link) {
                    let watches = &peer.lazy.watches;
                    if parent == Some(link) && watches.may_be_watched(view, other, tree, id.log.origin, destination)
                        || parent == Some(other) && watches.may_be_awaited(view, tree, id.log.origin, destination)
                    {
                        let announcement = Announcement { kind: AnnouncementKind::Relayed, ..announcement };
                        peer.scheduler.lazy.enqueue_announcement(view, other, announcement);
                        is_relayed = true;
                    }
                }
            }
            if !(is_needed || is_relayed || is_detour) || self.missing.len() >= MAX_MISSING_COUNT {
                return;
            }
            self.missing.push(MissingMessage {
                log,
                sequence,
                announced_at: view.now,
                is_needed: false,
                is_late: false,
                relayed_lacking_count: 0,
                sources: SmallVec::new(),
                detour: Detour::default(),
                has_arrived: false,
            });
        }
        let Some(missing) = self.find_missing(log, sequence) else { return };
        let is_relayed = kind == AnnouncementKind::Relayed;
        if missing.sources.iter().all(|source| source.link != link) {
            missing.sources.push(Source { link, is_relayed, state: SourceState::Announced });
        }
        if is_detour {
            missing.detour.source = Some(link);
        }
        // A message that follows a backlog would only be held.
        if is_detour || is_needed && missing.count_lacking(view) <= MAX_LACKING_COUNT {
            missing.is_needed = true;
            missing.is_late |= matches!(kind, AnnouncementKind::Detour | AnnouncementKind::Pulled);
        }
        let index = self.missing.iter().position(|missing| (missing.log, missing.sequence) == (log, sequence));
        if let Some(missing) =
            index.filter(|_| is_detour && tune!(CUT_THROUGH, 1.0) > 0.0).map(|index| &mut self.missing[index])
        {
            for next in missing.detour.choose_next_links(view, peers, &self.stalled, (log, sequence)) {
                peers
                    .get_mut(&next)
                    .into_iter()
                    .for_each(|peer| peer.scheduler.lazy.enqueue_announcement(view, next, announcement));
            }
        }
    }

    pub fn handle_pull(
        &mut self,
        view: &View,
        peers: &mut Peers,
        link: LinkId,
        Pull { entries, check }: Pull,
    ) -> DecodeResult<()> {
        let Some(peer) = peers.get_mut(&link) else { return Ok(()) };
        let open_count = peer.scheduler.lazy.count_answers() + peer.lazy.waiting_pulls.len() + entries.len();
        crate::wire::bits::check_below("open pull count", open_count as u64, MAX_ENTRY_COUNT + 1)?;
        let targets = Vec::from_iter(entries.iter().map(|&(id, _)| resolve_short_id(view.logs, id)));
        let ids = targets.iter().flatten().map(|&(log, sequence)| get_message_id(view, log, sequence));
        let is_verified = compute_check(ids) == check;
        for (target, (_, lacking_count)) in targets.into_iter().zip(entries) {
            let (number, target) = (peer.lazy.peer_pull_count, target.filter(|_| is_verified));
            peer.lazy.peer_pull_count = number.wrapping_add(1);
            let answer = PullAnswer { number, target, lacking_count, pulled_at: view.now, is_resend: false };
            if let Some(missing) = target.and_then(|(log, sequence)| self.find_missing(log, sequence)) {
                (missing.is_needed, missing.is_late) = (true, true);
                missing.relayed_lacking_count = missing.relayed_lacking_count.max(lacking_count);
                missing.forget_link(link);
                peer.lazy.waiting_pulls.push(answer);
                self.pull_review_at = Some(view.now);
            } else {
                peer.scheduler.lazy.enqueue_answer(answer);
            }
        }
        Ok(())
    }

    /// Pulls the messages that are due, the oldest first, each from the link that can bring it soonest.
    pub(super) fn send_pulls(&mut self, view: &View, peers: &mut Peers) {
        let now = view.now;
        for Peer { lazy, scheduler, .. } in peers.values_mut().map(Box::as_mut) {
            let get_deadline = |answer: &PullAnswer| answer.pulled_at.add_seconds(WAITING_PULL_TIMEOUT_S);
            let expired = lazy.waiting_pulls.extract_if(.., |answer| get_deadline(answer) <= now);
            expired.for_each(|answer| scheduler.lazy.enqueue_answer(answer));
            lazy.waiting_pulls
                .iter()
                .for_each(|answer| advance_deadline(&mut self.pull_review_at, get_deadline(answer)));
        }
        self.missing.retain(|missing| now.get_seconds_since(missing.announced_at) < MISSING_TIMEOUT_S);
        let mut pulls = Vec::new();
        let (detours, others): (Vec<_>, Vec<_>) =
            self.missing.iter_mut().partition(|missing| missing.detour.source.is_some());
        for missing in detours.into_iter().chain(others).filter(|missing| missing.is_needed) {
            let (log, sequence) = (missing.log, missing.sequence);
            let get_retry_time = |source: &Source| match source.state {
                SourceState::Pulled(time) if peers.get(&source.link).is_some_and(|peer| is_available(view, peer)) => {
                    Some(time.add_seconds(tune!(RETRY_S, 40.0)))
                }
                _ => None,
            };
            let tree = view.get_tree(log, 0);
            let is_relayed = missing.sources.iter().all(|source| source.is_relayed);
            let due_at = if missing.is_late {
                missing.announced_at
            } else if self.stalled.silent >> tree & 1 == 1 {
                missing
                    .announced_at
                    .add_seconds(if is_relayed { 2.0 } else { 0.0 })
                    .max(self.stalled.since.add_seconds(tune!(SILENT_DELAY_S, 12.0)))
            } else if self.stalled.blocked >> tree & 1 == 1 {
                missing.announced_at.add_seconds(tune!(PULL_DELAY_S, 8.0) + if is_relayed { 4.0 } else { 0.0 })
            } else {
                missing.announced_at.add_seconds(tune!(LATE_DELAY_S, 18.0))
            };
            let due_at = missing.sources.iter().filter_map(get_retry_time).fold(due_at, Instant::max);
            if due_at > now {
                advance_deadline(&mut self.pull_review_at, due_at);
                continue;
            }
            let id = get_message_id(view, log, sequence);
            let estimate_source_s = |source: &Source| {
                let peer = peers
                    .get(&source.link)
                    .filter(|peer| source.state == SourceState::Announced && is_available(view, peer))?;
                let is_in_flight =
                    peer.subscriptions.find_channel(log).is_some_and(|channel| channel.in_flight.contains(sequence));
                let has_fragments = !peer
                    .session
                    .reassembler
                    .list_partial_messages(id.log, &(sequence..sequence + 1).into())
                    .is_empty();
                let pull_s = estimate_pull_s(view, peer).filter(|_| !is_in_flight && !has_fragments)?;
                Some(pull_s + if source.is_relayed { tune!(RELAY_COST_S, 15.0) } else { 0.0 })
            };
            let lacking_count = missing.count_lacking(view).max(missing.relayed_lacking_count).min(MAX_LACKING_COUNT);
            let has_holder = missing.sources.iter().any(|source| {
                !source.is_relayed
                    && source.state == SourceState::Announced
                    && peers.get(&source.link).is_some_and(|peer| is_available(view, peer))
            });
            let sources = missing.sources.iter_mut().filter(|source| !(has_holder && source.is_relayed));
            let estimates = sources.filter_map(|source| Some((estimate_source_s(source)?, source)));
            let Some((_, source)) = estimates.min_by(|first, second| first.0.total_cmp(&second.0)) else { continue };
            let Some(peer) = peers.get_mut(&source.link).filter(|_| !view.has_message(id)) else { continue };
            source.state = SourceState::Pulled(now);
            probe!(
                view,
                "pull {} {} {sequence} {lacking_count}",
                view.config.links[source.link.0].peer.0,
                id.log.origin.0
            );
            peer.session.open_pulls.pulls.push_back(Some((log, sequence)));
            peer.subscriptions.get_channel(log).in_flight.insert(sequence..sequence + 1);
            pulls.push((source.link, id, (build_short_id(&view.logs[log], sequence), lacking_count)));
        }
        pulls.sort_by_key(|pull| pull.0);
        for group in pulls.chunk_by(|first, second| first.0 == second.0) {
            let pull = Pull {
                entries: group.iter().map(|pull| pull.2).collect(),
                check: compute_check(group.iter().map(|pull| pull.1)),
            };
            peers
                .get_mut(&group[0].0)
                .into_iter()
                .for_each(|peer| peer.session.send_record(LogRecord::Pull(pull.clone())));
        }
    }
}
