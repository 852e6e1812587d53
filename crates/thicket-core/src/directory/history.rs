//! Decides which messages of a private room an invited server is sent.
//!
//! An invitation has a *frontier*: each origin's last message that the inviter had shown. The inviter sends the latest
//! messages up to it. Each origin sends its own messages after it that did not name the invitee, even if it has left the
//! room since. The inviter also forwards those, since their origin may never hear of the invitation.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::frontier::Frontier;
use super::log_ends::CompareMessages;
use super::reconciliation::MAX_ADDRESSED_SERVERS;
use super::record::{Attachment, Invitation, encode_value};
use super::splitting::MAX_PART_BYTES;
use super::state::RoomState;
use super::{Access, Directory, Room};
use crate::message::{Message, MessageKind, ServerId};
use crate::storage::Store;
use crate::time::Instant;

/// A server that is invited to an invite-only room is sent at most this many of its latest messages, and this many bytes.
pub(super) const HISTORY_MESSAGE_COUNT: usize = 100;
const HISTORY_BYTES: usize = 8000;
/// This many members send a returning server a revision that its origin and the inviter may not send.
const MAX_REVISION_SENDERS: usize = 3;
/// A larger frontier may not fit in a record, and is left out.
const MAX_FRONTIER_ORIGINS: usize = 440;

/// What an origin knows of an invitation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct UnservedInvitee {
    /// That of the [`Invitation`], or `None` if the origin has not seen one.
    exit_count: Option<u64>,
    /// The invitee needs none of the origin's messages up to this rank.
    frontier_rank: u64,
    /// Of those up to this rank, it is entitled only to the room's latest ones.
    oldest_rank: u64,
}

impl UnservedInvitee {
    fn new(invitation: &Invitation, origin: ServerId) -> Self {
        let &Invitation { exit_count, ref frontier, oldest_rank, .. } = invitation;
        Self { exit_count: Some(exit_count), frontier_rank: frontier.get_rank(origin), oldest_rank }
    }

    /// Of several invitations, the earliest one since the server's last absence counts.
    fn get_precedence(self) -> (Option<u64>, Reverse<u64>) {
        (self.exit_count, Reverse(self.frontier_rank))
    }
}

/// What this server's own invitations had in their history.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct SentInvitations {
    /// The union of their frontiers.
    frontier: Frontier,
    /// The [`Invitation::exit_count`] of each invited server.
    exit_counts: BTreeMap<ServerId, u64>,
}

pub(super) struct PlannedHistory {
    invitation: Invitation,
    /// Oldest first.
    messages: Vec<Arc<Message>>,
}

impl PlannedHistory {
    pub fn build_attachment(&self) -> Option<Attachment> {
        let is_small = self.invitation.frontier.count_origins() <= MAX_FRONTIER_ORIGINS;
        is_small.then(|| Attachment::Invitation(self.invitation.clone()))
    }
}

/// Returns whether `message` names `server`. Whether a subscription has brought it to that server is unknown.
fn is_addressed(server: ServerId, message: &Message) -> bool {
    server == message.id.log.origin || message.addressing.recipients.contains(&server)
}

/// Returns the chat messages of `room`, the last one shown first.
fn read_history(store: &mut Store, room: &Room) -> Vec<Arc<Message>> {
    store.run_operation(|storage| storage.read_room_history(room.id, usize::MAX))
}

/// Sorts `history` by descending rank, and returns how many of its first messages `server` is entitled to. A message thus
/// comes with all that refer to it.
fn count_latest_messages(room: &Room, server: ServerId, history: &mut [Arc<Message>], limit: usize) -> usize {
    history.sort_by_key(|message| Reverse(message.get_rank()));
    if room.get_access() == Some(Access::Direct) {
        return history.len();
    }
    let mut byte_count = 0;
    let is_within_limit = |message: &&Arc<Message>| {
        byte_count += if is_addressed(server, message) { 0 } else { encode_value(message).len() };
        byte_count <= HISTORY_BYTES
    };
    history.iter().take(limit).take_while(is_within_limit).count()
}

/// Returns whether an enclosure that this server has sent or received has brought `message` to `server`.
pub(super) fn is_enclosed(store: &mut Store, server: ServerId, message: &Message) -> bool {
    let relations = store.run_operation(|storage| storage.list_relations(message.id));
    relations.into_iter().filter(|relation| relation.kind == MessageKind::ROOM_HISTORY).any(|relation| {
        let enclosure = store.read_message(relation.message);
        enclosure.is_some_and(|enclosure| enclosure.kind == relation.kind && is_addressed(server, &enclosure))
    })
}

impl Room {
    pub(super) fn has_unserved_invitees(&self) -> bool {
        !self.extension.unserved_invitees.is_empty() || self.extension.has_unforwarded_messages
    }

    /// Keeps a server's first invitation among `attachments` for its repetition, and drops those of servers that have answered.
    pub(super) fn record_first_invitation(&mut self, attachments: &[Attachment]) {
        let invitations = &mut self.extension.first_invitations;
        invitations.retain(|&server, _| !self.state.list_server_members(server).any(|member| member.is_bound()));
        invitations.extend(attachments.iter().filter_map(|attachment| match attachment {
            Attachment::Invitation(invitation) if invitation.is_first => Some((invitation.server, invitation.clone())),
            _ => None,
        }));
    }

    /// Records the rank at which each server that `previous` had has left, and what this server has shown if it unsubscribes.
    pub(super) fn record_exit_ranks(&mut self, store: &mut Store, previous: &Self) {
        if self.is_private() && previous.local.subscription.is_some() && self.local.subscription.is_none() {
            let mut frontier = Frontier::default();
            frontier.extend(read_history(store, self).iter().map(|message| message.get_rank()));
            self.extension.own_exit_frontier = (frontier.count_origins() <= MAX_FRONTIER_ORIGINS).then_some(frontier);
        }
        if !self.is_private() || self.state == previous.state {
            return;
        }
        for &server in previous.list_servers().difference(&self.list_servers()) {
            self.extension.exit_ranks.insert(server, store.run_operation(|storage| storage.get_last_rank(self.id)));
            self.extension.exit_frontiers.remove(&server);
        }
    }

    /// Returns whether this server has seen `server` leave, or has that server's report of it.
    fn has_known_exit(&self, server: ServerId) -> bool {
        self.extension.exit_ranks.contains_key(&server) || self.extension.reported_frontiers.contains_key(&server)
    }

    /// Returns whether the returned `server` may have ended its subscription before the revision `message` arrived.
    fn has_unsubscribed_before(&self, server: ServerId, message: &Message) -> bool {
        self.extension.exit_frontiers.get(&server).is_some_and(|frontier| {
            // A correction has the origin of its target.
            let rank = frontier.get_rank(message.id.log.origin);
            message.room == self.id
                && message.get_rank() > rank
                && (rank > 0 || message.kind == MessageKind::WITHDRAWAL)
        })
    }

    /// Returns whether `own_server` is among the members that send the returned `server` the revision `message` of another origin.
    fn is_revision_sender(&self, own_server: ServerId, server: ServerId, message: &Message) -> bool {
        if ![MessageKind::CORRECTION, MessageKind::WITHDRAWAL].contains(&message.kind) {
            return false;
        }
        // A subscriber may have joined after the message, and the creator has not.
        let may_have_message = |&other: &ServerId| {
            ![server, message.id.log.origin].contains(&other)
                && (message.room == self.id || is_addressed(other, message))
        };
        let mut senders = Vec::from_iter(self.list_servers().into_iter().filter(may_have_message));
        senders.sort_by_key(|&other| self.id.get_creator() != Some(other));
        senders.iter().take(MAX_REVISION_SENDERS).any(|&other| other == own_server)
    }

    /// Treats each other server that is not among `previous_servers` as an invitee whose frontier may never arrive.
    pub(super) fn add_new_servers(&mut self, own_server: ServerId, previous_servers: &BTreeSet<ServerId>) {
        for &server in self.list_servers().difference(previous_servers).filter(|&&server| server != own_server) {
            let frontier_rank = self.extension.inherited_frontier.get_rank(own_server);
            self.add_unserved_invitee(
                server,
                UnservedInvitee { exit_count: None, frontier_rank, oldest_rank: u64::MAX },
            );
        }
    }

    fn add_unserved_invitee(&mut self, server: ServerId, invitee: UnservedInvitee) {
        let entry = self.extension.unserved_invitees.entry(server).or_insert(invitee);
        *entry = std::cmp::max_by_key(*entry, invitee, |invitee| invitee.get_precedence());
    }

    /// Returns whether `message`, which a subscription has brought, is from before this server's first invitation. Such a message
    /// is shown only as part of the inviter's history, which has a limit and includes the withdrawals.
    pub(super) fn precedes_entry(&self, own_server: ServerId, message: &Message) -> bool {
        // After its origin's disk loss, a later message can have a lower rank. Its minute is compared with one of its own clock.
        let is_earlier = |(frontier, minute): &(Frontier, u32)| {
            (1..=frontier.get_rank(message.id.log.origin)).contains(&message.get_rank())
                && message.sent_minute <= *self.extension.entry_minutes.get(&message.id.log.origin).unwrap_or(minute)
        };
        !is_addressed(own_server, message) && self.extension.entry.as_ref().is_some_and(is_earlier)
    }

    fn record_sent_invitation(&mut self, invitation: &Invitation) {
        let sent = self.extension.sent_invitations.get_or_insert_default();
        sent.frontier.merge(&invitation.frontier);
        let exit_count = sent.exit_counts.entry(invitation.server).or_default();
        *exit_count = invitation.exit_count.max(*exit_count);
    }

    /// Returns whether this server has invited `server`, which has had no exit since, before it had shown `message`.
    fn follows_sent_invitation(&self, server: ServerId, message: &Message) -> bool {
        self.extension.sent_invitations.as_ref().is_some_and(|sent| {
            sent.exit_counts.get(&server) == Some(&self.state.count_exits(server))
                && message.get_rank() > sent.frontier.get_rank(message.id.log.origin)
        })
    }

    /// Records what `invitation` requires of `own_server`, which has sent it from a disk that is lost. What that server has
    /// written since may not name the invitee.
    pub(super) fn recover_invitation(&mut self, own_server: ServerId, invitation: &Invitation) {
        self.local.sponsored_servers.insert(invitation.server);
        self.extension.recovered_frontier.merge(&invitation.frontier);
        self.record_sent_invitation(invitation);
        self.add_unserved_invitee(invitation.server, UnservedInvitee::new(invitation, own_server));
    }

    /// Records what `invitation`, which is attached to `record`, requires of `own_server`.
    pub(super) fn apply_invitation(&mut self, own_server: ServerId, record: &Message, invitation: &Invitation) {
        let &Invitation { server, ref frontier, is_truncated, is_first, .. } = invitation;
        if server == own_server {
            if is_first {
                let entry = self.extension.entry.get_or_insert_with(|| (frontier.clone(), record.sent_minute));
                entry.0.intersect(frontier);
                for (&origin, &minute) in &invitation.last_minutes {
                    self.extension.entry_minutes.entry(origin).or_insert(minute);
                }
            }
            self.extension.inherited_frontier.merge(frontier);
            self.extension.is_history_truncated |= is_truncated;
        } else if record.id.log.origin != own_server {
            self.add_unserved_invitee(server, UnservedInvitee::new(invitation, own_server));
        }
    }
}

impl Directory {
    /// Returns `None` unless `difference`, which is yet to be merged into `room`, invites a user of another server.
    pub(super) fn plan_history(
        &self,
        store: &mut Store,
        room: &Room,
        difference: &RoomState,
    ) -> Option<PlannedHistory> {
        let mut invitees = difference.list_users().filter(|member| member.has_invitation_mark());
        let server = invitees.find(|member| member.user.server != self.server)?.user.server;
        let (mut history, mut frontier) = (read_history(store, room), room.extension.inherited_frontier.clone());
        frontier.extend(history.iter().map(|message| message.get_rank()));
        let oldest_rank = history.iter().map(|message| message.get_rank()).min();
        let mut invitation = Invitation {
            server,
            exit_count: 0,
            frontier,
            oldest_rank: oldest_rank.unwrap_or_else(|| store.run_operation(|storage| storage.get_last_rank(room.id))),
            is_truncated: false,
            is_first: room.state.list_server_members(server).next().is_none(),
            last_minutes: BTreeMap::new(),
        };
        if invitation.is_first && room.list_past_servers().len() >= MAX_ADDRESSED_SERVERS {
            for message in &history {
                let minute = invitation.last_minutes.entry(message.id.log.origin).or_default();
                *minute = message.sent_minute.max(*minute);
            }
            if encode_value(&invitation).len() > MAX_PART_BYTES {
                invitation.last_minutes.clear();
            }
        }
        if room.has_server(server) {
            return Some(PlannedHistory { invitation, messages: Vec::new() });
        }
        invitation.exit_count = room.state.count_exits(server);
        let latest_count = count_latest_messages(room, server, &mut history, self.history_limit);
        let mut messages = Vec::new();
        for (index, message) in history.into_iter().enumerate().rev() {
            if is_addressed(server, &message) {
                continue;
            } else if index < latest_count
                || invitation.exit_count > 0 && self.is_missed_revision(store, room, server, &message, true)
            {
                messages.extend((!is_enclosed(store, server, &message)).then_some(message));
            } else {
                invitation.is_truncated = invitation.is_truncated || !is_enclosed(store, server, &message);
            }
        }
        invitation.is_truncated |= room.extension.is_history_truncated;
        Some(PlannedHistory { invitation, messages })
    }

    /// The invitee has just been sent the whole state, unless it was in the room already.
    pub(super) fn send_history(&mut self, room: &mut Room, history: PlannedHistory) {
        let server = history.invitation.server;
        self.send_enclosures(room, &[server], &history.messages, false);
        room.record_sent_invitation(&history.invitation);
        // This server's latest messages are not in its history while they are held.
        room.add_unserved_invitee(server, UnservedInvitee::new(&history.invitation, self.server));
    }

    /// Returns whether `message` corrects or withdraws, during the absence of `server`, a text that it may have from before.
    /// If this server has not seen the exit, it takes an unaddressed text for such a one only for a withdrawal, or if `is_inviting`.
    fn is_missed_revision(
        &self,
        store: &mut Store,
        room: &Room,
        server: ServerId,
        message: &Arc<Message>,
        is_inviting: bool,
    ) -> bool {
        if ![MessageKind::CORRECTION, MessageKind::WITHDRAWAL].contains(&message.kind) {
            return false;
        }
        let Some(target) = self.preview_message(message).and_then(|plaintext| plaintext.get_target()) else {
            return false;
        };
        let (target, exit_rank) = (store.read_message(target), room.extension.exit_ranks.get(&server));
        let is_between = |frontier: &Frontier| {
            let is_shown = |message: &Message| message.get_rank() <= frontier.get_rank(message.id.log.origin);
            message.room == room.id && target.as_deref().is_some_and(is_shown) && !is_shown(message)
        };
        if room.extension.reported_frontiers.get(&server).is_some_and(|frontiers| frontiers.iter().any(is_between)) {
            return true;
        }
        let is_target_addressed = target.as_ref().is_some_and(|target| is_addressed(server, target));
        if exit_rank.is_none() && !is_inviting && message.kind == MessageKind::CORRECTION {
            return is_target_addressed;
        }
        let may_have_target = is_target_addressed
            || target.is_none_or(|target| exit_rank.map_or(target.room == room.id, |&rank| target.get_rank() <= rank));
        may_have_target
            && (exit_rank.is_none_or(|&rank| message.get_rank() > rank)
                || is_target_addressed && message.room != room.id
                || room.has_unsubscribed_before(server, message))
    }

    /// Returns whether to call [`Self::serve_invitees`].
    pub fn has_unserved_invitees(&self) -> bool {
        // A recovering server may have forgotten a removal, and some of its own messages.
        !self.unserved_rooms.is_empty() && !self.is_recovering()
    }

    /// Sends the invited servers the messages that they have missed. None of this server's own may be held.
    pub fn serve_invitees(&mut self, now: Instant, store: &mut Store, compare_messages: CompareMessages) {
        while let Some(id) = self.unserved_rooms.pop_first() {
            let mut room = self.copy_room(id);
            // Its opening queues it again.
            if self.table.is_closed(&room) {
                continue;
            }
            let resent = self.send_deferred_enclosures(store, &mut room);
            let mut invitees = std::mem::take(&mut room.extension.unserved_invitees);
            invitees.retain(|&server, _| room.has_server(server));
            let mut servers = room.local.sponsored_servers.clone();
            servers.extend(room.extension.exit_ranks.keys().chain(room.extension.reported_frontiers.keys()));
            let needs_forwarding = std::mem::take(&mut room.extension.has_unforwarded_messages);
            servers.retain(|&server| needs_forwarding && room.has_server(server));
            let is_idle = invitees.is_empty() && servers.is_empty();
            let mut history = if is_idle { Vec::new() } else { read_history(store, &room) };
            for (&server, &invitee) in &invitees {
                let mut messages = self.list_missed_messages(store, &room, server, invitee, &history, compare_messages);
                messages.retain(|message| !resent.contains(&(server, message.id)));
                self.send_enclosures(&mut room, &[server], &messages, true);
            }
            for server in servers {
                // The frontier may be lost, and the server is entitled to the latest messages in any case.
                let latest_count = count_latest_messages(&room, server, &mut history, self.history_limit);
                let has_returned = room.has_known_exit(server);
                let is_due = |&(index, message): &(usize, &Arc<Message>)| {
                    let is_responsible = match message.id.log.origin == self.server {
                        true => !invitees.contains_key(&server),
                        false => {
                            room.local.sponsored_servers.contains(&server)
                                || !room.has_server(message.id.log.origin)
                                    && !invitees.contains_key(&server)
                                    && room.is_revision_sender(self.server, server, message)
                        }
                    };
                    is_responsible
                        && !resent.contains(&(server, message.id))
                        && (index < latest_count
                            || room.follows_sent_invitation(server, message)
                            || has_returned && self.is_missed_revision(store, &room, server, message, false))
                        && self.needs_forwarding(store, &room, server, message, false, compare_messages)
                };
                let messages =
                    Vec::from_iter(history.iter().enumerate().rev().filter(is_due).map(|(_, message)| message.clone()));
                self.send_enclosures(&mut room, &[server], &messages, true);
            }
            self.save_room(now, store, room);
        }
    }

    /// Returns the messages in `history` that this server has to send `server`, oldest first.
    fn list_missed_messages(
        &self,
        store: &mut Store,
        room: &Room,
        server: ServerId,
        invitee: UnservedInvitee,
        history: &[Arc<Message>],
        compare_messages: CompareMessages,
    ) -> Vec<Arc<Message>> {
        let (UnservedInvitee { frontier_rank: rank, oldest_rank, .. }, mut sorted) = (invitee, history.to_vec());
        let latest_count = count_latest_messages(room, server, &mut sorted, self.history_limit);
        let latest_ids = BTreeSet::from_iter(sorted[..latest_count].iter().map(|message| message.id));
        let last = history.iter().enumerate().find(|(_, message)| rank > 0 && message.get_rank() == rank);
        // A server that has refilled its disk may not have seen the exit happen.
        let has_returned = room.has_known_exit(server) || invitee.exit_count > Some(0);
        let mut messages = Vec::new();
        for (index, message) in history.iter().enumerate().rev() {
            // A message of wire version 6 has no rank, so the frontier cannot name it.
            let is_above_frontier = (message.get_rank() > rank || message.get_rank() == 0)
                && (message.get_rank() > oldest_rank || latest_ids.contains(&message.id));
            // After a disk loss, a later message can have a lower rank, even below the inviter's oldest.
            let is_later = last.filter(|_| message.get_rank() > 0).is_some_and(|(last_index, last)| {
                // The clock may have been ahead, so it counts only among the messages that were shown last.
                let is_sent_later = index < HISTORY_MESSAGE_COUNT && message.sent_minute > last.sent_minute;
                message.id.log != last.id.log && (index < last_index || is_sent_later)
            });
            // The invitee takes such a message for history unless its minute is later, and the clock may have stepped back.
            let is_outranked = (1..=rank).contains(&message.get_rank())
                && message.id.log.origin == self.server
                && last.is_some_and(|(_, last)| {
                    message.id.log != last.id.log && compare_messages(store, message.id, last.id).is_gt()
                });
            // The lost disk knew which of these the server's subscription has brought it.
            let is_subscribed = (1..=room.extension.recovered_rank).contains(&message.get_rank())
                && message.room == room.id
                && !self.may_precede_subscription(store, room, server, message.id, compare_messages);
            // An origin that has left hears of no invitation, and the inviter's history may begin after the message.
            let is_orphaned_revision = message.id.log.origin != self.server
                && has_returned
                && (message.get_rank() < oldest_rank || !room.has_server(message.id.log.origin))
                && room.is_revision_sender(self.server, server, message)
                && self.is_missed_revision(store, room, server, message, false);
            if (message.id.log.origin == self.server || is_orphaned_revision)
                && !is_addressed(server, message)
                && (!is_subscribed || is_outranked)
                && (is_above_frontier
                    || is_outranked
                    || is_later
                    || has_returned && self.is_missed_revision(store, room, server, message, false))
                && !is_enclosed(store, server, message)
            {
                messages.push(message.clone());
            }
        }
        messages
    }

    /// Returns whether to pass the stored `message` on to `server`. `is_new` is whether it is shown after all of this server's invitations.
    fn needs_forwarding(
        &self,
        store: &mut Store,
        room: &Room,
        server: ServerId,
        message: &Arc<Message>,
        is_new: bool,
        compare_messages: CompareMessages,
    ) -> bool {
        let (origin, rank) = (message.id.log.origin, message.get_rank());
        // An invitee may take a message from below its frontier for history, which it shows only if it is enclosed. This server's
        // invitations have had the frontier of its own, and a disk loss can give a new message a lower rank.
        let sent_frontier = room.extension.sent_invitations.as_ref().filter(|_| is_new).map(|sent| &sent.frontier);
        let mut frontiers = sent_frontier.into_iter().chain([&room.extension.inherited_frontier]);
        let is_below_frontier = frontiers.any(|frontier| (1..=frontier.get_rank(origin)).contains(&rank));
        if server == self.server
            || !room.has_server(server)
            || is_addressed(server, message)
            || message.room == room.id
                && !(is_below_frontier && room.local.sponsored_servers.contains(&server))
                && !self.may_precede_subscription(store, room, server, message.id, compare_messages)
        {
            return false;
        }
        let is_due = room.local.sponsored_servers.contains(&server)
            && (rank == 0 || rank > room.extension.recovered_frontier.get_rank(origin))
            || room.has_known_exit(server) && self.is_missed_revision(store, room, server, message, false);
        is_due && !is_enclosed(store, server, message)
    }

    /// Reports that the chat message `plaintext` has been shown for the first time.
    pub fn handle_shown_message(
        &mut self,
        now: Instant,
        store: &mut Store,
        plaintext: &Message,
        compare_messages: CompareMessages,
    ) {
        if plaintext.kind == MessageKind::WITHDRAWAL && self.is_signed(plaintext.room) {
            self.handle_shown_withdrawal(now, store, plaintext);
        }
        let Some(room) = self.table.get_room(plaintext.room).filter(|room| room.is_private()) else { return };
        let (origin, rank) = (plaintext.id.log.origin, plaintext.get_rank());
        let (may_end_leave, is_recovered) =
            (self.may_end_leave(room, plaintext), origin == self.server && self.is_recovering());
        // A recovering server may have forgotten a removal, and whom it has invited.
        let is_deferred = (self.is_recovering_room(room)
            || room.extension.deferred_enclosures.contains_key(&plaintext.id))
            && !room.extension.has_unforwarded_messages;
        let mut invitees = room.local.sponsored_servers.clone();
        if origin == self.server {
            // An own message can return from a lost disk after this server has served its invitees.
            invitees.extend(room.extension.exit_ranks.keys());
            invitees.retain(|server| !room.extension.unserved_invitees.contains_key(server));
        }
        let may_forward = !self.is_recovering_room(room) && !invitees.is_empty();
        let message = may_forward.then(|| store.read_message(plaintext.id)).flatten();
        let invitees = Vec::from_iter(invitees.into_iter().filter(|&server| {
            message
                .as_ref()
                .is_some_and(|message| self.needs_forwarding(store, room, server, message, true, compare_messages))
        }));
        if invitees.is_empty() && !may_end_leave && !is_recovered && !is_deferred {
            return;
        }
        let mut room = Room::clone(room);
        room.extension.has_unforwarded_messages |= is_deferred;
        if is_recovered {
            room.extension.recovered_rank = room.extension.recovered_rank.max(rank);
        }
        if may_end_leave {
            room.extension.peer_text_rank = room.extension.peer_text_rank.max(rank);
        }
        if !invitees.is_empty() {
            self.send_enclosures(&mut room, &invitees, message.as_slice(), true);
        }
        self.save_room(now, store, room);
    }
}
