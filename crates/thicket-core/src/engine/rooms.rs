//! Connects the directory to the logs, to admission and to the trees.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::Engine;
use crate::directory::{Action, Directory, Outgoing, Plan, Room, RoomError};
use crate::event::{Event, SendError};
use crate::log::{Insertion, LogIndex};
use crate::message::{Delivery, Draft, Gap, Hint, Message, MessageId, Priority, RoomId, SIGNATURE_BYTES, ServerId};
use crate::storage::{HistoryQuery, Store};
use crate::time::Instant;

/// Returns the message of `origin` in `room` after which this server may lack revisions of what it has shown. `histories` caches the
/// rooms' messages.
fn find_backfill_start(
    store: &mut Store,
    histories: &mut BTreeMap<RoomId, Vec<Arc<Message>>>,
    room: &Room,
    origin: ServerId,
) -> Option<MessageId> {
    let history =
        histories.entry(room.get_id()).or_insert_with(|| store.read_room_history(room.get_id(), HistoryQuery::ALL));
    let messages =
        history.iter().filter(|message| message.id.log.origin == origin && !message.is_announced_withdrawal());
    let start = match room.has_interrupted_backfill() {
        true => messages.min_by_key(|message| message.get_rank()),
        false => messages.max_by_key(|message| message.get_rank()),
    };
    start.map(|message| message.id)
}

impl Engine {
    pub fn send_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        draft: Draft,
        target: Option<MessageId>,
    ) -> Result<MessageId, SendError> {
        self.publish_written(now, store);
        let invitation = self.directory.check_draft(store, &draft)?;
        self.admit_draft(now, &draft, self.directory.list_room_servers(draft.room).into_iter().flatten().collect())?;
        invitation.into_iter().for_each(|plan| self.directory.commit_plan(now, store, plan));
        // A target may be held, and so not yet count toward the room's last rank.
        let target_rank = target.and_then(|id| store.read_message(id)).map_or(0, |message| message.get_rank());
        let last_rank =
            draft.kind.has_room_clock().then(|| self.logs.get_last_rank(store, draft.room).max(target_rank));
        let (room, author) = (draft.room, draft.kind.has_text().then(|| draft.user.clone()));
        let outgoing = Outgoing { target, ..self.directory.prepare_draft(now, store, draft) };
        self.run_directory_actions(now, store);
        let id = self.append_outgoing(store, outgoing, last_rank);
        if let Some(author) = author {
            self.directory.record_written_text(now, store, room, author, id.log);
        }
        self.publish_written(now, store);
        Ok(id)
    }

    pub fn send_server_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        recipient: ServerId,
        draft: Draft,
    ) -> Result<MessageId, SendError> {
        self.publish_written(now, store);
        let outgoing = self.directory.prepare_server_message(draft, recipient)?;
        self.admit_addressed_draft(now, &outgoing.draft, recipient)?;
        let id = self.append_outgoing(store, outgoing, None);
        self.publish_written(now, store);
        Ok(id)
    }

    /// Sends `draft`, which belongs to no room, without encryption.
    pub fn send_addressed_draft(
        &mut self,
        now: Instant,
        store: &mut Store,
        recipients: Vec<ServerId>,
        draft: Draft,
    ) -> Result<MessageId, SendError> {
        self.publish_written(now, store);
        self.admit_draft(now, &Draft { room: RoomId::FEDERATION, ..draft.clone() }, Vec::new())?;
        let outgoing = Outgoing { real_room: draft.room, draft, target: None, recipients, encryption: None };
        let id = self.append_outgoing(store, outgoing, None);
        self.publish_written(now, store);
        Ok(id)
    }

    /// Makes the change that `plan_change` returns, unless the node is busy. Returns its room.
    pub fn change_room(
        &mut self,
        now: Instant,
        store: &mut Store,
        plan_change: impl FnOnce(&mut Directory, &mut Store) -> Result<Plan, RoomError>,
    ) -> Result<RoomId, SendError> {
        self.publish_written(now, store);
        let mut plan = plan_change(&mut self.directory, store)?;
        // A server with only one log has lost no disk.
        plan.known_log =
            plan.find_target_server(self.config.server).and_then(|server| self.logs.find_newest_successor(server));
        if self.directory.is_direct_leave(&plan) {
            plan.held_messages = self.logs.list_held_messages(store, usize::MAX);
            plan.held_messages.retain(|message| message.priority == Priority::Urgent && message.kind.has_text());
        }
        if let Some(draft) = plan.build_draft() {
            let servers = if draft.room == RoomId::FEDERATION { Vec::new() } else { plan.list_servers() };
            self.admit_draft(now, &draft, servers)?;
        }
        let room = plan.get_room();
        self.directory.commit_plan(now, store, plan);
        self.publish_written(now, store);
        Ok(room)
    }

    pub(super) fn admit_addressed_draft(
        &mut self,
        now: Instant,
        draft: &Draft,
        recipient: ServerId,
    ) -> Result<(), SendError> {
        self.admit_draft(now, draft, BTreeSet::from([self.config.server, recipient]).into_iter().collect())
    }

    /// `servers` is empty for a configured room, and for the federation room.
    pub(super) fn admit_draft(&mut self, now: Instant, draft: &Draft, servers: Vec<ServerId>) -> Result<(), SendError> {
        self.update_shedding(now);
        // A signature is priced like payload.
        let signed_draft = self
            .directory
            .is_signed(draft.room)
            .then(|| Draft { payload: vec![0; draft.payload.bytes.len() + SIGNATURE_BYTES].into(), ..draft.clone() });
        let draft = signed_draft.as_ref().unwrap_or(draft);
        if servers.is_empty() {
            if let Some(room) = self.directory.get_table().get_room(draft.room) {
                self.admission.prices.update_configured_room(&self.config.federation, draft.room, room.list_servers());
            }
            return Ok(self.admission.admit_draft(now, &self.config.federation, draft)?);
        }
        let room = self.admission.prices.register_servers(now, servers);
        Ok(self.admission.admit_draft(now, &self.config.federation, &Draft { room, ..draft.clone() })?)
    }

    /// `last_rank` is that of the real room, which the draft of a private message no longer names.
    pub(super) fn append_outgoing(
        &mut self,
        store: &mut Store,
        outgoing: Outgoing,
        last_rank: Option<u64>,
    ) -> MessageId {
        self.cover_destination(store, &outgoing);
        let finish_message = |message: &mut Message| {
            last_rank.into_iter().for_each(|rank| message.sort_after(rank));
            self.directory.finish_message(&outgoing, message);
            debug_assert!(message.has_valid_size(), "{outgoing} has {} bytes", message.payload.bytes.len());
        };
        self.logs.append_message_with(store, outgoing.draft.clone(), self.minute, finish_message)
    }

    pub(super) fn run_directory_actions(&mut self, now: Instant, store: &mut Store) {
        let mut histories = BTreeMap::new();
        while let Some(action) = self.directory.poll_action() {
            match action {
                Action::Send(outgoing) => {
                    tracing::trace!(
                        "t_ms={} server={} directory sends {outgoing}",
                        now.as_micros() / 1000,
                        self.config.server.0
                    );
                    self.append_outgoing(store, outgoing, None);
                }
                Action::Show(message, delivery) => self.show_message(now, store, message, delivery),
                Action::Report(message) => self.events.push(Event::ServerMessage(message)),
                Action::Store { message, .. } if self.is_expired(store, &message) => {}
                Action::Store { message, plaintext, is_shown_directly } => {
                    self.store_forwarded_message(now, store, &message);
                    if !is_shown_directly
                        || !self.logs.find_log(message.id.log).is_some_and(|log| self.logs.is_held(log, &message))
                    {
                        self.show_message(now, store, plaintext, Delivery::History);
                    }
                }
                Action::Withdraw(withdrawal) if self.is_expired(store, &withdrawal) => {}
                Action::Withdraw(withdrawal) => {
                    self.store_forwarded_message(now, store, &withdrawal);
                    self.apply_stored_message(store, &withdrawal);
                    if withdrawal
                        .get_target()
                        .is_some_and(|target| store.run_operation(|storage| storage.is_shown(target)))
                    {
                        self.show_message(now, store, withdrawal, Delivery::History);
                    }
                }
                Action::ReportUnreadable(MessageId { log, sequence }) => {
                    self.show_gap(store, Gap { log, start: sequence, end: sequence + 1 })
                }
                Action::Enclose { enclosure, room, message_ids } => {
                    self.index_enclosure(store, enclosure, room, message_ids)
                }
                Action::SetSubscription { room, is_subscribed } => {
                    let room = room.get_seed_index().map_or(room, RoomId::from_seed_index);
                    self.logs.set_membership(store, room, is_subscribed);
                }
                Action::ShowIfAfter(message, delivery, last) => {
                    if self.logs.compare_messages(store, message.id, last).is_gt() {
                        self.show_message(now, store, message, delivery);
                    }
                }
                Action::BackfillFrom(first) => _ = self.logs.start_backfill_from(store, first.log.origin, Some(first)),
                Action::Backfill { room, origin, depth } => {
                    // A server that returns to a room must get the corrections of what it has shown before.
                    let view = self.directory.get_table().get_room(room).filter(|_| depth < u32::MAX);
                    if let Some(start) = view.and_then(|view| find_backfill_start(store, &mut histories, view, origin))
                    {
                        self.logs.start_backfill_after(store, start);
                    }
                    let is_truncated = self.logs.start_backfill(store, origin, depth);
                    if self.logs.start_stranger_history(store, origin, room, depth) || is_truncated {
                        let own_log = self.logs[self.logs.get_current()].id;
                        self.directory.mark_history_truncated(store, room, depth, own_log);
                    }
                }
            }
        }
    }

    /// Returns whether retention has deleted the text up to `message`, which must not be shown a second time.
    fn is_expired(&mut self, store: &mut Store, message: &Message) -> bool {
        let log = self.logs.find_or_load_log(store, message.id.log);
        log.is_some_and(|log| message.id.sequence < self.logs[log].state.expired_end)
    }

    /// Sends the servers of private rooms what they have missed, once none of this server's own messages is held.
    fn serve_members(&mut self, now: Instant, store: &mut Store) {
        let is_complete = |&log: &LogIndex| self.logs[log].state.shown_end == self.logs[log].state.known_end;
        if self.directory.has_unserved_members() && self.logs.list_own_logs().iter().all(is_complete) {
            self.directory.serve_members(now, store, &mut |store, id, end| self.logs.compare_messages(store, id, end));
            self.publish_written(now, store);
        }
    }

    fn store_forwarded_message(&mut self, now: Instant, store: &mut Store, message: &Arc<Message>) {
        self.check_written_end(store, message.id);
        // A message does not describe its log, and nobody can be waiting here for a log that is unknown.
        let Some(log) = self.logs.find_or_load_log(store, message.id.log) else {
            store.run_operation(|storage| storage.insert_message(message));
            return;
        };
        if self.logs.store_message(store, log, message) == Insertion::New {
            self.call_replicator(now, store, |replicator, view| replicator.forward_message(view, log, message, false));
        }
    }

    /// Runs the directory's timers, and opens the private rooms once the server has its own records.
    pub(super) fn update_directory(&mut self, now: Instant, store: &mut Store) {
        self.publish_written(now, store);
        self.open_recovered_rooms(now, store);
        if self.directory.is_refilling() && !self.directory.is_recovering() && !self.is_catching_up() {
            self.directory.finish_refill(now, store);
        }
        if self.directory.get_timeout() <= now {
            self.directory.handle_timeout(now, store, || self.logs.is_backfilling());
        }
        self.publish_written(now, store);
        self.retry_held_messages(now, store);
        self.serve_members(now, store);
    }

    /// Decrypts the previews and the hints among the pending events, and drops those that cannot be decrypted.
    pub(super) fn decrypt_events(&mut self) {
        self.events.retain_mut(|event| {
            let decrypted = match event {
                Event::Held(message) => self.directory.preview_held_message(message).map(Event::Held),
                Event::Hint(hint) if hint.user.is_empty() => self.directory.resolve_hint(hint).map(Event::Hint),
                _ => return true,
            };
            decrypted.map(|decrypted| *event = decrypted).is_some()
        });
    }

    pub fn list_held_messages(&mut self, store: &mut Store, limit: usize) -> Vec<Arc<Message>> {
        let held = self.logs.list_held_messages(store, limit);
        held.iter().filter_map(|message| self.directory.preview_held_message(message)).collect()
    }

    pub fn send_hint(&mut self, now: Instant, store: &mut Store, hint: Hint) {
        let Some(hint) = self.directory.address_hint(hint) else { return };
        self.hints.send_hint(&build_view!(self, now, store), hint);
    }
}
