//! The durable record of the neighbour that has stored each of this server's messages, its *holder*.
//!
//! Until a recipient has a message, its holder may have the only copy beyond this server. If the holder loses its disk or is gone,
//! the message therefore counts as unsent again. A reachable recipient requests it, and otherwise it is offered to another neighbour.
//!
//! An origin is not told of deliveries, so it tracks a message until that expires. The state has one range for each holder, log and
//! audience, whatever the number of messages.

mod dormant;
mod members;
mod untracked;
mod urgent_only;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use members::ConstantMembers;
use serde::{Deserialize, Serialize};
use untracked::UntrackedMessages;
pub use urgent_only::UrgentOnlyServers;

use super::tuning::*;
use super::view::View;
use crate::log::{LogIndex, Logs};
use crate::message::{LogId, Message, RoomId, ServerId};
use crate::range_set::{OPEN_END, RangeSet};
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::time::Instant;

/// Whom a message is for: the servers of `room`, and `recipients`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Audience {
    pub room: RoomId,
    pub recipients: Vec<ServerId>,
}

impl Audience {
    pub fn from_message(message: &Message) -> Self {
        Self { room: message.room, recipients: message.addressing.recipients.clone() }
    }

    fn matches(&self, message: &Message) -> bool {
        self.room == message.room && self.recipients == message.addressing.recipients
    }
}

/// The state of one other server, or of an audience; see [`Presence::combine_servers`].
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Presence {
    /// The server is retired, or the audience has no other server.
    Nonexistent,
    Unreachable,
    #[default]
    Reachable,
}

impl Presence {
    /// A reachable server has each message of its audience, or requests it. An audience with an unreachable server is reachable
    /// only if several others are, since one may run a release that announces no switch to urgent messages.
    pub fn combine_servers(servers: impl Iterator<Item = Self>) -> Self {
        let mut counts = [0; 3];
        servers.for_each(|presence| counts[presence as usize] += 1);
        match counts {
            [_, 0, 0] => Self::Nonexistent,
            [_, unreachable, reachable] if unreachable > 0 && reachable < MIN_REACHABLE_RECIPIENTS => Self::Unreachable,
            _ => Self::Reachable,
        }
    }
}

/// Finds the messages whose audience has been reachable for a given time.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct ReachabilityTimer {
    /// The time has passed for the messages below this.
    passed_end: u32,
    /// It has been running for `elapsed_s` for those below this.
    timed_end: u32,
    elapsed_s: f64,
}

impl ReachabilityTimer {
    fn advance_time(&mut self, elapsed_s: f64, timeout_s: f64, span: &Range<u32>) {
        if self.timed_end <= self.passed_end.max(span.start) {
            (self.timed_end, self.elapsed_s) = (span.end, 0.0);
        } else {
            self.elapsed_s += elapsed_s;
        }
        if self.elapsed_s >= timeout_s {
            self.passed_end = self.timed_end;
        }
    }

    fn from_passed_end(passed_end: u32) -> Self {
        Self { passed_end, ..Self::default() }
    }

    /// Returns the first number of `span` for which the time has not passed.
    fn find_pending_start(&self, span: &Range<u32>) -> Option<u32> {
        (self.passed_end < span.end).then_some(self.passed_end.max(span.start))
    }

    /// Extends this timer of `span` to `added_span`, whose timer is `added`. The time starts again for what is pending there.
    fn merge_timer(self, span: &Range<u32>, added: Self, added_span: &Range<u32>) -> Self {
        let added_start = added.find_pending_start(added_span);
        let first_start = self.find_pending_start(span).into_iter().chain(added_start).min();
        let timed_end = self.timed_end.min(added_start.unwrap_or(OPEN_END));
        Self { passed_end: first_start.unwrap_or(span.end.max(added_span.end)), timed_end, ..self }
    }
}

/// The messages of one audience within `span`. If several neighbours take turns to confirm them, the spans overlap.
#[derive(Serialize, Deserialize)]
struct Entry {
    audience: Audience,
    span: Range<u32>,
    /// The message that the holder confirmed last, and a number that rises with each confirmation of any entry.
    last_sequence: u32,
    revision: u64,
    /// That of the audience, when this server was last connected.
    presence: Presence,
    /// For [`DELIVERY_TIMEOUT_S`] and [`BACKLOG_TIMEOUT_S`].
    timers: [ReachabilityTimer; 2],
    /// For how long the holder has been unreachable.
    absent_s: f64,
    #[serde(skip)]
    unconfirmed: Option<Unconfirmed>,
}

/// The part of a span that no other neighbour has confirmed since its holder is gone.
struct Unconfirmed {
    sequences: RangeSet,
    /// From here on, `sequences` still includes the messages of other audiences.
    scanned_end: u32,
}

impl Entry {
    fn new(audience: Audience, span: Range<u32>) -> Self {
        let (revision, presence, timers, absent_s, unconfirmed) = Default::default();
        Self { audience, last_sequence: span.end - 1, span, revision, presence, timers, absent_s, unconfirmed }
    }

    /// Returns the entry of another holder of `span`, which is not empty. The age of those messages is kept.
    fn copy_span(&self, span: Range<u32>) -> Self {
        let timers = self.timers.map(|timer| ReachabilityTimer::from_passed_end(timer.passed_end.min(span.end)));
        Self { presence: self.presence, timers, ..Self::new(self.audience.clone(), span) }
    }

    /// Iterates over the messages that show whether the holder still has all. A disk loses its latest writes first, and a backup
    /// from before an earlier disk loss lacks the highest numbers.
    fn list_probes(&self) -> impl Iterator<Item = u32> + use<> {
        let older =
            Some(self.last_sequence).filter(|&sequence| self.span.contains(&sequence) && sequence + 1 < self.span.end);
        older.into_iter().chain(self.span.clone().next_back())
    }

    fn remove_below(&mut self, end: u32) {
        self.span.start = self.span.start.max(end);
        self.unconfirmed.iter_mut().for_each(|unconfirmed| unconfirmed.sequences.remove(0..end));
    }

    fn mark_unconfirmed(&mut self) {
        self.unconfirmed.get_or_insert_with(|| Unconfirmed { sequences: self.span.clone().into(), scanned_end: 0 });
    }

    fn update_absence(&mut self, holder: Presence, is_informed: bool, elapsed_s: f64) {
        if holder == Presence::Unreachable {
            self.absent_s = (self.absent_s + elapsed_s).min(METERED_HOLDER_TIMEOUT_S);
        } else if holder == Presence::Reachable && is_informed {
            (self.absent_s, self.unconfirmed) = (0.0, None);
        }
    }

    fn add_reachable_time(&mut self, elapsed_s: f64) {
        let [delivery, backlog] = &mut self.timers;
        delivery.advance_time(elapsed_s, DELIVERY_TIMEOUT_S, &self.span);
        backlog.advance_time(elapsed_s, BACKLOG_TIMEOUT_S, &self.span);
    }

    /// Reads up to `read_limit` messages to find those of the audience, and subtracts their number from it.
    fn scan_messages(&mut self, store: &mut Store, log: LogId, read_limit: &mut usize) {
        self.mark_unconfirmed();
        let Some(Unconfirmed { sequences, scanned_end }) = &mut self.unconfirmed else { return };
        let unscanned = self.span.start.max(*scanned_end)..self.span.end;
        if !unscanned.is_empty() && *read_limit > 0 {
            let messages = store.read_messages(log, unscanned.clone(), *read_limit);
            *read_limit -= messages.len();
            *scanned_end =
                messages.last().filter(|_| *read_limit == 0).map_or(unscanned.end, |last| last.id.sequence + 1);
            let matching = messages.iter().filter(|message| self.audience.matches(message));
            let matching = RangeSet::from_iter(matching.map(|message| message.id.sequence));
            sequences.subtract(&RangeSet::from(unscanned.start..*scanned_end).get_difference(&matching));
        }
        self.span.start = sequences.get_first().map_or(self.span.end, |first| first.start);
    }
}

/// The holder, or `None` if it has lost the messages, is retired or is unknown, and their log.
type GroupKey = (Option<ServerId>, LogId);

/// What the rest of the node knows, for [`SecondCopies::review_entries`].
pub struct CopyReview<'a> {
    pub now: Instant,
    pub is_connected: bool,
    pub get_server_presence: &'a dyn Fn(ServerId) -> Presence,
    /// Its second parameter is the audience's set of [`ConstantMembers`], if that is known.
    pub get_audience_presence: &'a dyn Fn(&Audience, Option<&BTreeSet<ServerId>>) -> Presence,
}

/// Messages that need a new copy.
struct Renewal {
    log: LogIndex,
    sequences: RangeSet,
    /// From here on, their holder has lost them and other servers are likely to wait for them, which justifies any airtime.
    required_start: u32,
    /// Whether their holder is unlikely to return soon.
    is_overdue: bool,
}

/// Which renewals a link or a net can afford.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RenewalScope {
    Required,
    Overdue,
    All,
}

#[derive(Default)]
pub struct SecondCopies {
    groups: BTreeMap<GroupKey, Vec<Entry>>,
    untracked: UntrackedMessages,
    pub members: ConstantMembers,
    /// The holders that have entries on disk only, and those of them that have lost their copies in the open transaction.
    dormant_holders: BTreeSet<ServerId>,
    lost_holders: BTreeSet<ServerId>,
    /// Whether a probe has shown a holder's loss since [`Self::take_unannounced_loss`].
    has_unannounced_loss: bool,
    unsaved: BTreeSet<GroupKey>,
    /// The groups in which only durations have changed. They are saved less often.
    aged: BTreeSet<GroupKey>,
    revision: u64,
    reviewed_at: Option<Instant>,
    has_seen_rollback: bool,
    /// For how long this run has lasted, and has been connected without a break.
    running_s: f64,
    connected_s: f64,
    /// The results of the last review.
    renewals: Vec<Renewal>,
    unsent_count: u64,
}

impl SecondCopies {
    pub fn load(stored: &StoredState, logs: &mut Logs, store: &mut Store) -> Result<Self, StorageError> {
        let (untracked, members) = (UntrackedMessages::load(stored, logs, store)?, ConstantMembers::load(stored)?);
        let mut copies = Self { untracked, members, ..Self::default() };
        for key in stored.list_keys() {
            if let StateKey::HeldCopies(holder, log) = key {
                copies.groups.insert((holder, log), stored.get_value(key)?.unwrap_or_default());
            } else if let StateKey::DormantCopies(holder, ..) = key {
                copies.dormant_holders.insert(holder);
            }
        }
        copies.revision = copies.groups.values().flatten().map(|entry| entry.revision).max().unwrap_or(0);
        for holder in BTreeSet::from_iter(copies.groups.keys().filter_map(|&(holder, _)| holder)) {
            copies.list_unrequested_probes(holder).for_each(|(log, _)| _ = logs.find_or_load_log(store, log));
        }
        Ok(copies)
    }

    pub fn save_entries(&mut self, store: &mut Store) {
        while let Some(holder) = self.lost_holders.pop_first() {
            self.load_dormant_groups(store, holder, true);
        }
        for key in std::mem::take(&mut self.unsaved) {
            self.aged.remove(&key);
            match self.groups.get(&key) {
                Some(entries) => store.put_value(StateKey::HeldCopies(key.0, key.1), entries),
                None => store.delete_value(StateKey::HeldCopies(key.0, key.1)),
            }
        }
    }

    /// Makes the next [`Self::save_entries`] include the durations, so that they advance at a server that restarts often.
    pub fn flush_durations(&mut self) {
        self.unsaved.append(&mut self.aged);
    }

    /// Records that `holder` has stored `message`, of which no other copy is known.
    pub fn add_message(&mut self, holder: ServerId, message: &Message) {
        let entry = Entry::new(Audience::from_message(message), message.id.sequence..message.id.sequence + 1);
        self.add_entry((Some(holder), message.id.log), entry);
    }

    /// The holder of a message from before the upgrade is unknown, so it counts as gone. Nothing says that its audience has been
    /// reachable, but a whole history must not exhaust an allowance.
    fn add_untracked_messages(&mut self, store: &mut Store) {
        for message in self.untracked.take_messages(store, MAX_COPY_SCAN_LENGTH) {
            let span = message.id.sequence..message.id.sequence + 1;
            let timers = [ReachabilityTimer::default(), ReachabilityTimer::from_passed_end(span.end)];
            self.add_entry(
                (None, message.id.log),
                Entry { timers, ..Entry::new(Audience::from_message(&message), span) },
            );
        }
    }

    /// Takes the result of `list_members` for the members of the messages that were sent before the upgrade, or on a lost disk.
    pub fn add_missing_members(
        &mut self,
        store: &mut Store,
        list_members: impl Fn(&Audience) -> Option<BTreeSet<ServerId>>,
    ) {
        for (&(_, log), entries) in &self.groups {
            for Entry { audience, .. } in entries {
                if self.members.get_servers(log, audience).is_none()
                    && let Some(servers) = list_members(audience)
                {
                    self.members.intersect_servers(store, log, audience, servers);
                }
            }
        }
    }

    /// Merges `entry` with the one of its audience under `key`, if there is any.
    fn add_entry(&mut self, key: GroupKey, mut entry: Entry) {
        self.revision += 1;
        self.unsaved.insert(key);
        let entries = self.groups.entry(key).or_default();
        let previous = entries.extract_if(.., |other| other.audience == entry.audience).next();
        entry.revision = self.revision;
        if let Some(previous) = previous {
            entry.timers = [0, 1]
                .map(|index| previous.timers[index].merge_timer(&previous.span, entry.timers[index], &entry.span));
            entry.span = entry.span.start.min(previous.span.start)..entry.span.end.max(previous.span.end);
            entry.presence = entry.presence.min(previous.presence);
        }
        if key.0.is_none() {
            entry.mark_unconfirmed();
        }
        entries.push(entry);
    }

    /// Records that `holder` has stored `sequences` of `log`, which makes it the holder of those whose holder is gone.
    pub fn record_confirmation(&mut self, holder: ServerId, log: LogId, sequences: &RangeSet) {
        let mut renewed = Vec::new();
        for (&key, entries) in self.groups.iter_mut().filter(|(key, _)| key.1 == log) {
            for entry in entries {
                let Some(unconfirmed) = &mut entry.unconfirmed else { continue };
                let common = unconfirmed.sequences.get_intersection(sequences);
                if key.0 == Some(holder) {
                    (entry.absent_s, entry.unconfirmed) = (0.0, None);
                    self.unsaved.insert(key);
                } else if !common.is_empty() {
                    unconfirmed.sequences.subtract(&common);
                    renewed.push(entry.copy_span(common.get_span()));
                }
            }
        }
        renewed.into_iter().for_each(|entry| self.add_entry((Some(holder), log), entry));
    }

    /// Returns the probes of the entry that `holder` confirmed last, of those that no recipient requests.
    pub fn list_unrequested_probes(&self, holder: ServerId) -> impl Iterator<Item = (LogId, u32)> + use<> {
        let entry = self.list_newest_entries(holder).find(|(_, entry)| entry.presence != Presence::Reachable);
        Vec::from_iter(
            entry.into_iter().flat_map(|(log, entry)| entry.list_probes().map(move |sequence| (log, sequence))),
        )
        .into_iter()
    }

    /// Adds to [`Self::list_unrequested_probes`] those of each of the latest audiences, which may become unreachable before they have it.
    pub fn list_probes(&self, holder: ServerId) -> impl Iterator<Item = (LogId, u32)> {
        let newest = self.list_newest_entries(holder).take(MAX_RECENT_PROBES);
        newest
            .flat_map(|(log, entry)| entry.list_probes().map(move |sequence| (log, sequence)))
            .chain(self.list_unrequested_probes(holder))
    }

    /// Iterates over the entries of `holder`, from the one that it confirmed last.
    fn list_newest_entries(&self, holder: ServerId) -> impl Iterator<Item = (LogId, &Entry)> {
        let groups = self.groups.iter().filter(|(key, _)| key.0 == Some(holder));
        let entries = groups.flat_map(|(key, entries)| entries.iter().map(|entry| (key.1, entry)));
        let mut entries = Vec::from_iter(entries.filter(|(_, entry)| !entry.span.is_empty()));
        entries.sort_unstable_by_key(|(_, entry)| entry.revision);
        entries.into_iter().rev()
    }

    /// Records that `holder` lacks `sequences` of `log`. If it has confirmed one of them, it may have lost the others too.
    pub fn record_fetch(&mut self, holder: ServerId, log: LogId, sequences: &RangeSet) {
        let is_lost = |entry: &Entry| entry.list_probes().any(|sequence| sequences.contains(sequence));
        if self.groups.get(&(Some(holder), log)).is_some_and(|entries| entries.iter().any(is_lost)) {
            self.record_failed_probe(holder);
        }
    }

    /// Stops tracking the messages of `log` below `end` at `holder`, whose retention period has ended for them.
    pub fn record_expiry(&mut self, holder: ServerId, log: LogId, end: u32) {
        if let Some(entries) = self.groups.get_mut(&(Some(holder), log)) {
            entries.iter_mut().for_each(|entry| entry.remove_below(end));
            self.unsaved.insert((Some(holder), log));
        }
    }

    /// Like [`Self::mark_lost`], for a loss of which only this server has evidence.
    pub fn record_failed_probe(&mut self, holder: ServerId) {
        self.has_unannounced_loss |= self.groups.keys().any(|key| key.0 == Some(holder));
        self.mark_lost(holder);
    }

    pub fn take_unannounced_loss(&mut self) -> bool {
        std::mem::take(&mut self.has_unannounced_loss)
    }

    pub fn mark_lost(&mut self, holder: ServerId) {
        self.lost_holders.extend(self.dormant_holders.get(&holder));
        for (key, entries) in Vec::from_iter(self.groups.extract_if(.., |key, _| key.0 == Some(holder))) {
            self.unsaved.insert(key);
            for entry in entries.into_iter().filter(|entry| !entry.span.is_empty()) {
                self.add_entry((None, key.1), entry.copy_span(entry.span.clone()));
            }
        }
    }

    /// Stops waiting for a new copy of `sequences` of `log`, which are no longer stored here.
    fn remove_unstored(&mut self, log: LogId, sequences: &RangeSet) {
        let entries = self.groups.iter_mut().filter(|(key, _)| key.1 == log).flat_map(|(_, entries)| entries);
        for unconfirmed in entries.filter_map(|entry| entry.unconfirmed.as_mut()) {
            unconfirmed.sequences.subtract(sequences);
        }
    }

    /// Forgets the expired messages, and finds those that are unsent or need a new copy. `find_requested` returns
    /// the sequence numbers of a log at which a neighbour waits for the messages of an audience.
    pub fn review_entries(
        &mut self,
        review: &CopyReview,
        logs: &mut Logs,
        store: &mut Store,
        find_requested: impl Fn(&Logs, &mut Store, LogIndex, &Audience) -> RangeSet,
    ) {
        let elapsed_s = self.reviewed_at.replace(review.now).map_or(0.0, |time| review.now.get_seconds_since(time));
        self.connected_s = if review.is_connected { self.connected_s + elapsed_s } else { 0.0 };
        self.running_s += elapsed_s;
        let has_reports = self.connected_s >= REPORT_DELAY_S;
        let is_informed = has_reports && self.running_s >= FIRST_REPORT_DELAY_S;
        self.add_untracked_messages(store);
        let is_reachable = |holder| (review.get_server_presence)(holder) == Presence::Reachable;
        for holder in &self.dormant_holders - &self.lost_holders {
            if !is_reachable(holder) {
                self.load_dormant_groups(store, holder, false);
            }
        }
        let holders =
            &BTreeSet::from_iter(self.groups.keys().filter_map(|&(holder, _)| holder)) | &self.dormant_holders;
        // The lost commits may have recorded a holder's disk loss, and then answered the probes that would show it again.
        let is_rollback_new = logs.is_rolled_back() && !std::mem::replace(&mut self.has_seen_rollback, true);
        for holder in holders
            .into_iter()
            .filter(|&holder| is_rollback_new || (review.get_server_presence)(holder) == Presence::Nonexistent)
        {
            self.mark_lost(holder);
        }
        let (mut read_limit, mut unsent) = (MAX_COPY_SCAN_LENGTH, BTreeMap::<_, RangeSet>::new());
        // A server that restarts often has many entries with the same recipients.
        let mut presences = BTreeMap::new();
        self.renewals.clear();
        for (&key @ (holder, id), entries) in &mut self.groups {
            let holder_presence = holder.map_or(Presence::Nonexistent, review.get_server_presence);
            for entry in entries.iter_mut() {
                let describe_entry =
                    |entry: &Entry| (entry.span.clone(), entry.presence, entry.absent_s >= HOLDER_TIMEOUT_S);
                let (description, durations) = (describe_entry(entry), (entry.timers, entry.absent_s));
                entry.remove_below(logs.find_log(id).map_or(0, |log| logs[log].state.expired_end));
                entry.update_absence(holder_presence, is_informed, elapsed_s);
                let members = self.members.get_servers(id, &entry.audience);
                let presence = has_reports.then(|| {
                    *presences
                        .entry((entry.audience.clone(), members))
                        .or_insert_with(|| (review.get_audience_presence)(&entry.audience, members))
                });
                let presence = presence.filter(|&presence| is_informed || presence != Presence::Reachable);
                entry.presence = presence.unwrap_or(entry.presence);
                // A server that is cut off cannot tell that from the end of its holder, and reports only what others wait for.
                let needs_copy = entry.presence == Presence::Unreachable
                    || entry.presence == Presence::Nonexistent && (holder.is_none() || is_informed);
                let mut requested = RangeSet::default();
                if (holder.is_none() || entry.absent_s >= HOLDER_TIMEOUT_S) && (needs_copy || review.is_connected) {
                    entry.mark_unconfirmed();
                    if let Some(log) = logs.find_log(id).filter(|_| !needs_copy) {
                        requested = find_requested(logs, store, log, &entry.audience);
                    }
                    // The exact numbers take memory, and most entries never need them.
                    if needs_copy || !requested.get_intersection(&entry.span.clone().into()).is_empty() {
                        entry.scan_messages(store, id, &mut read_limit);
                    }
                }
                let mut is_requested = false;
                if let Some(Unconfirmed { sequences, scanned_end }) = &entry.unconfirmed {
                    if needs_copy {
                        // A short absence of the holder is no reason to doubt a delivery that had time.
                        let is_overdue = holder.is_none() || entry.absent_s >= METERED_HOLDER_TIMEOUT_S;
                        let start =
                            if holder.is_none() || is_overdue && is_informed { 0 } else { entry.timers[0].passed_end };
                        let sequences = sequences.get_difference(&(0..start).into());
                        unsent.entry(id).or_default().union_with(&sequences);
                        let log = (self.renewals.len() < MAX_RENEWED_ENTRIES && !sequences.is_empty())
                            .then(|| logs.find_or_load_log(store, id));
                        self.renewals.extend(log.flatten().map(|log| Renewal {
                            log,
                            sequences: sequences.get_intersection(&(0..*scanned_end).into()),
                            required_start: match (holder, entry.presence) {
                                (None, Presence::Unreachable) => entry.timers[1].passed_end,
                                _ => OPEN_END,
                            },
                            is_overdue,
                        }));
                    } else {
                        let requested = sequences.get_intersection(&requested);
                        is_requested = !requested.is_empty();
                        unsent.entry(id).or_default().union_with(&requested);
                    }
                }
                if presence == Some(Presence::Reachable) && !is_requested {
                    entry.add_reachable_time(elapsed_s);
                }
                self.unsaved.extend((describe_entry(entry) != description).then_some(key));
                self.aged.extend(((entry.timers, entry.absent_s) != durations).then_some(key));
            }
            entries.retain(|entry| !entry.span.is_empty());
        }
        self.groups.retain(|_, entries| !entries.is_empty());
        self.unload_oldest_group(store, is_reachable);
        self.remove_unused_members(logs, store);
        self.unsent_count = unsent.values().map(|sequences| u64::from(sequences.count_below(OPEN_END))).sum();
    }

    fn remove_unused_members(&mut self, logs: &Logs, store: &mut Store) {
        let tracked_logs = BTreeSet::from_iter(self.groups.keys().map(|&(_, log)| log));
        let may_get_entries = |log| logs.is_current(log) || logs[log].state.forwarded_end < logs[log].state.known_end;
        self.members
            .retain_logs(store, |log| tracked_logs.contains(&log) || logs.find_log(log).is_some_and(may_get_entries));
    }

    /// Returns up to `limit` stored messages that need a new copy.
    pub fn choose_batch(&mut self, view: &View, scope: RenewalScope, mut limit: usize) -> BTreeMap<LogIndex, RangeSet> {
        let mut batches = self.list_renewals(scope);
        for (&log, batch) in &mut batches {
            *batch = batch.iter().flatten().take(limit).collect();
            limit -= batch.count_below(OPEN_END) as usize;
            let damaged = view.find_unstored(log, batch);
            self.remove_unstored(view.logs[log].id, &damaged);
            batch.subtract(&damaged);
        }
        batches
    }

    /// Returns the messages that needed a new copy at the last review.
    fn list_renewals(&self, scope: RenewalScope) -> BTreeMap<LogIndex, RangeSet> {
        let mut renewals = BTreeMap::<_, RangeSet>::new();
        for renewal in &self.renewals {
            let start = match scope {
                RenewalScope::Required => renewal.required_start,
                RenewalScope::Overdue if !renewal.is_overdue => OPEN_END,
                RenewalScope::Overdue | RenewalScope::All => 0,
            };
            if start < OPEN_END {
                renewals
                    .entry(renewal.log)
                    .or_default()
                    .union_with(&renewal.sequences.get_difference(&(0..start).into()));
            }
        }
        renewals
    }

    /// Counts the messages whose only known copy was lost, or at a neighbour that was gone, at the last review.
    pub fn count_unsent(&self) -> u64 {
        self.unsent_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::{Draft, MessageId};

    #[test]
    fn holder_that_has_only_the_message_which_it_confirmed_last_counts_as_lost() {
        let (mut copies, holder, log) = (SecondCopies::default(), ServerId(1), MessageId::MIN.log);
        for sequence in [20, 3] {
            let message = Draft::from_lineage(Default::default()).into_message(MessageId { log, sequence }, 0, 0);
            copies.add_message(holder, &message);
        }
        assert_eq!(Vec::from_iter(copies.list_probes(holder)), [(log, 3), (log, 20)]);
        copies.record_fetch(holder, log, &(20..21).into());
        assert_eq!(Vec::from_iter(copies.groups.keys().copied()), [(None, log)]);
    }
}
