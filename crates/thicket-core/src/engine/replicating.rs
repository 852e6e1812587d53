//! Passes messages between the logs and replication, and carries out the actions of replication.

use std::ops::Range;
use std::sync::Arc;

use super::Engine;
use crate::event::Event;
use crate::log::{Insertion, LogIndex, WrittenMessage};
use crate::message::{Gap, LinkId, LogId, Message, MessageId, Payload};
use crate::range_set::RangeSet;
use crate::replication::{Action, ReceivedAnswer, Replicator, View, build_header};
use crate::storage::Store;
use crate::time::Instant;
use crate::trace::trace_link_event;
use crate::wire::bits::DecodeResult;
use crate::wire::control::{LogRecord, Record};
use crate::wire::descriptor::LogDescriptor;
use crate::wire::expiry::encode_expiry;
use crate::wire::vouched::{decode_vouched, encode_vouched};

impl Engine {
    /// Calls `operation`, and then carries out the actions that it has produced.
    pub(super) fn call_replicator<T>(
        &mut self,
        now: Instant,
        store: &mut Store,
        operation: impl FnOnce(&mut Replicator, &View) -> T,
    ) -> T {
        let result = operation(&mut self.replicator, &build_view!(self, now, store));
        self.apply_replication_actions(now, store);
        result
    }

    pub(super) fn apply_replication_actions(&mut self, now: Instant, store: &mut Store) {
        for action in self.replicator.take_actions() {
            match action {
                Action::Send(link, record) => _ = self.links.enqueue_record(link, Record::Log(record)),
                Action::SendExpiry(link, log, end) => {
                    _ = self.links.enqueue_record(link, encode_expiry(self.logs[log].id, end))
                }
                Action::SendVouched(link, log, sequences) => {
                    _ = self.links.enqueue_record(link, encode_vouched(self.logs[log].id, &sequences))
                }
                Action::DivideModem(link, supplier_count) => {
                    self.links[link].path.set_supplier_count(now, supplier_count)
                }
                Action::Review(log) => self.logs.mark_changed(log),
                Action::RaiseEnd(log, end) => {
                    self.logs.raise_known_end(log, end);
                    self.logs.mark_changed(log);
                }
                Action::StartRelaying(log, start) => self.logs.start_relaying(log, start),
                Action::CloseLog(log, end) => self.logs.close_relayed_log(log, end),
                Action::AwaitClosedAnswer(log, is_awaited) => self.logs.set_awaits_closed_answer(log, is_awaited),
                Action::Cover(log, sequences, rooms) => self.logs.add_coverage(log, sequences, &rooms),
                Action::MarkUnavailable(log, sequences) => {
                    let missing = self.logs.mark_unavailable(store, log, &sequences);
                    self.replicator.searches.start_repair(now, log, &missing);
                }
                Action::MarkForwarded(link, log, sequences) => {
                    self.replicator.record_forwarded(link, log, sequences.clone());
                    self.record_forwarded(log, sequences);
                }
            }
        }
    }

    pub(super) fn handle_log_record(
        &mut self,
        now: Instant,
        store: &mut Store,
        link: LinkId,
        mut record: LogRecord,
    ) -> DecodeResult<()> {
        match (&record, self.replicator.get_session(link)) {
            (&LogRecord::Name { log, descriptor, has_empty_header: false }, _) => {
                _ = self.add_named_log(store, log, descriptor)
            }
            (&LogRecord::Name { log, descriptor, has_empty_header: true }, _) => {
                self.add_log_with_header(now, store, build_header(log, descriptor, Payload::default()), descriptor)
            }
            (&LogRecord::Successor { predecessor, succession }, Some(session)) => {
                let (header, descriptor) =
                    session.resolve_successor(&build_view!(self, now, store), predecessor, succession)?;
                record = LogRecord::Name { log: header.id.log, descriptor, has_empty_header: false };
                self.add_log_with_header(now, store, header, descriptor);
            }
            _ => {}
        }
        self.call_replicator(now, store, |replicator, view| replicator.handle_record(view, link, record))
    }

    pub(super) fn handle_vouched_record(&mut self, body: &Payload) -> DecodeResult<()> {
        let (id, sequences) = decode_vouched(body)?;
        if let Some(log) = self.logs.find_log(id).filter(|&log| !self.logs[log].is_own) {
            let rooms = self.config.federation.build_room_set([self.config.server].into_iter(), &Default::default());
            let rooms = Arc::new(rooms);
            sequences.iter().for_each(|range| self.logs.add_coverage(log, range, &rooms));
        }
        Ok(())
    }

    /// Keeps a `Graft` in the bit set `trees` from making this node request the numbers again whose destinations it knows.
    pub(super) fn cover_described_sequences(&mut self, now: Instant, store: &mut Store, trees: u32) {
        if trees != 0 {
            for (log, sequence, rooms) in self.replicator.list_described_coverage(&build_view!(self, now, store), trees)
            {
                self.logs.add_coverage(log, sequence..sequence + 1, &rooms);
            }
        }
    }

    fn add_log_with_header(&mut self, now: Instant, store: &mut Store, header: Message, descriptor: LogDescriptor) {
        let (log, header) = (self.add_named_log(store, header.id.log, descriptor), Arc::new(header));
        if self.logs.store_message(store, log, &header) == Insertion::New {
            self.publish_message(now, store, log, &header, true);
        }
    }

    /// Records that another server has stored `sequences` of this server's `log`.
    pub(super) fn record_forwarded(&mut self, log: LogIndex, sequences: Range<u32>) {
        if self.admission.backlog.remove_messages(log, sequences, true) {
            self.report_forwarded();
            self.save_forwarded_end(log);
        }
    }

    /// Reports the stored messages whose preceding lineage records are stored too.
    pub(super) fn report_forwarded(&mut self) {
        for (log, sequence) in self.admission.backlog.take_forwarded(&self.logs) {
            self.events.push(Event::Forwarded(MessageId { log: self.logs[log].id, sequence }));
            self.save_forwarded_end(log);
        }
    }

    pub fn is_forwarded(&mut self, store: &mut Store, id: MessageId) -> bool {
        self.logs.find_or_load_log(store, id.log).filter(|&log| self.logs[log].is_own).is_some_and(|log| {
            id.sequence < self.logs[log].state.known_end && !self.admission.backlog.contains_message(log, id.sequence)
        })
    }

    /// Records where the backlog of this server's `log` starts, for the next start and for retention.
    pub(super) fn save_forwarded_end(&mut self, log: LogIndex) {
        let end = self.admission.backlog.find_first_unsent(log).unwrap_or(self.logs[log].state.known_end);
        self.logs.set_forwarded_end(log, if self.logs.is_current(log) && !self.logs.has_header() { 0 } else { end });
    }

    /// Stores, shows and forwards what an answer from `link` holds.
    pub(super) fn accept_answer(&mut self, now: Instant, store: &mut Store, link: LinkId, answer: ReceivedAnswer) {
        self.replicator.record_answer(link, &answer);
        let ReceivedAnswer { target, sequences, rooms, message, is_live, .. } = answer;
        let log = target.log;
        let (id, kind) = (self.logs[log].id, message.as_ref().map(|message| message.kind));
        trace_link_event(now, &self.config, link, format_args!("Answer {id:?} {sequences:?} {kind:?} live={is_live}"));
        let new_message = message.filter(|message| self.store_message(now, store, log, message, is_live));
        self.logs.add_coverage(log, sequences, &rooms);
        if let Some(message) = new_message {
            let is_history = !is_live || build_view!(self, now, store).predates_link(link, &message);
            self.publish_received_message(now, store, log, &message, is_live, is_history);
        }
    }

    /// Like [`Self::publish_message`], for a message from a link or a bundle.
    pub(super) fn publish_received_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        log: LogIndex,
        message: &Arc<Message>,
        is_live: bool,
        is_history: bool,
    ) {
        if self.logs[log].is_stripe() {
            self.logs.raise_stripe_ends(store, log, message);
        }
        // A copy that this server only stores for its origin is no part of its own history.
        let is_copy =
            self.durability.find_review_delay_s(message.id).is_some() && !self.logs.get_own_rooms().matches(message);
        self.start_recovery.history_count += u64::from(is_history && !is_copy);
        self.publish_message(now, store, log, message, is_live);
    }

    /// Stores a message from another server. Returns `false` if one with its ID was stored already.
    pub(super) fn store_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        log: LogIndex,
        message: &Arc<Message>,
        is_live: bool,
    ) -> bool {
        let sequence_count = (message.id.sequence + 1).saturating_sub(self.logs[log].state.known_end);
        self.check_written_end(store, message.id);
        let insertion = self.logs.store_message(store, log, message);
        if insertion == Insertion::New && is_live {
            self.admission.record_message(now, message, sequence_count);
            self.logs.clock_offsets.record_message(now, message);
        }
        self.logs.remove_undeclared_gaps(store, log, &(message.id.sequence..message.id.sequence + 1).into());
        self.duplicate_count += u64::from(insertion != Insertion::New);
        self.events.extend((insertion == Insertion::Conflict).then_some(Event::Conflict(message.id)));
        insertion == Insertion::New
    }

    /// Shows and forwards a newly stored message.
    pub(super) fn publish_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        log: LogIndex,
        message: &Arc<Message>,
        is_live: bool,
    ) {
        let message = &self.apply_stored_message(store, message);
        // A lineage record has no time.
        if message.sent_minute > 0 {
            self.survey.record_message(now, message.id.log.origin, self.minute.saturating_sub(message.sent_minute));
        }
        self.record_copy(now, store, log, message);
        self.request_mailbox_sessions(message);
        self.show_or_hold(now, store, log, message);
        let tree = self.call_replicator(now, store, |replicator, view| {
            replicator.forward_message(view, log, message, is_live);
            view.get_tree(log, 0)
        });
        if is_live {
            self.forest.record_message(now, tree, message);
            self.spreading.record_message(&self.config.federation, message, self.logs.is_current(log));
            self.broadcaster.record_live_arrival(log, message.id.sequence);
        } else if message.kind.is_from_user() {
            self.forest.record_catch_up(tree, message.priority);
        }
        if is_live || message.kind.is_from_user() {
            let max_age_s = (f64::from(self.minute.abs_diff(message.sent_minute)) + 1.0) * 60.0;
            self.forest.end_absences(now, message.id.log.origin, max_age_s);
        }
    }

    /// Writes the timeline, and publishes the messages that this server has appended to its logs.
    pub(super) fn publish_written(&mut self, now: Instant, store: &mut Store) {
        self.write_timeline(now, store);
        while let Some(WrittenMessage { log, message, author }) = self.logs.poll_written() {
            self.admission.backlog.add_user_message(log, &message, &author);
            if message.kind.is_chat() && message.priority == crate::message::Priority::Urgent {
                self.own_urgent_at = now;
            }
            self.publish_message(now, store, log, &message, true);
        }
        self.admission.backlog.requesting_user = None;
    }

    /// Ends the wait for `sequences` of `log`, whose origin is this server or a retired one.
    pub(super) fn declare_lost(&mut self, store: &mut Store, log: LogIndex, sequences: &RangeSet) {
        if !self.logs[log].is_own {
            self.logs.mark_unavailable(store, log, sequences);
            return;
        }
        self.logs.remove_undeclared_gaps(store, log, sequences);
        self.widen_audience(store, self.logs[log].get_audience());
        self.logs.declare_gaps(store, log, sequences);
        let log = self.logs[log].id;
        self.events.extend(sequences.iter().map(|Range { start, end }| Event::GapDeclared(Gap { log, start, end })));
    }

    pub fn report_damage(&mut self, now: Instant, store: &mut Store, log: LogId, sequences: Range<u32>) {
        let Some(log) = self.logs.find_or_load_log(store, log) else { return };
        let missing = self.logs.mark_damaged(store, log, sequences);
        if !missing.is_empty() {
            self.durability.record_damage(store);
        }
        if self.logs[log].is_own {
            self.logs.add_undeclared_gaps(store, log, &missing);
            missing.iter().for_each(|sequences| _ = self.admission.backlog.remove_messages(log, sequences, false));
        }
        self.replicator.searches.start_repair(now, log, &missing);
        // A request that preceded the `Repair` would be answered as if this node held the messages.
        self.advance_searches(now, store);
    }

    pub fn is_search_in_transit(&self, log: LogId) -> bool {
        self.logs.find_log(log).is_some_and(|log| self.replicator.searches.has_record_in_transit(&self.links, log))
    }

    pub(super) fn advance_searches(&mut self, now: Instant, store: &mut Store) {
        self.logs.declare_earlier_logs(store);
        self.exchange_net_queries(now, store);
        // The root searches for an absent origin's messages only if it knows that they exist.
        let unreachable = self.reachability.list_unreachable_servers();
        let logs = unreachable.iter().flat_map(|&origin| self.logs.list_origin_logs(origin)).copied();
        let logs = Vec::from_iter(logs.filter(|&log| !self.logs[log].is_settled()));
        self.call_replicator(now, store, |replicator, view| replicator.report_extents(view, &logs));
        for (log, sequences) in self.call_replicator(now, store, Replicator::advance_searches) {
            self.declare_lost(store, log, &sequences);
        }
        for (link, position) in self.replicator.searches.list_awaited_records() {
            self.links[link].expedite_records(position);
        }
    }
}
