//! Decides which messages of a private room a server shows, and sends an invited server those that would not reach it.
//!
//! A server shows a message that names it, one that an enclosure brings, and one that its subscription brings from within its
//! `spans` or from outside the frontier of its invitation. Every member can therefore tell whether a message is *delivered* to another one without an enclosure.
//!
//! An invitation entitles its server to the inviter's latest messages, the *window*, and to all that the inviter had not shown, which
//! are those outside its *frontier*. The inviter encloses all of these that are not delivered, and so does each origin for its own,
//! since either may be gone. `queries` covers what the server lacks of its earlier memberships, and the revisions of what it has from elsewhere.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::entries::{EntitlementKey, EntryKey, put_entry};
use super::frontier::{CompareMessages, Frontier, MAX_FRONTIER_ORIGINS, get_first_rank};
use super::marks::MarkKind;
use super::record::{Invitation, Window, encode_value};
use super::spans::Boundary;
use super::state::RoomState;
use super::{Access, Directory, Room};
use thicket_base::message::{Message, RoomId, ServerId};
use thicket_base::storage::{HistoryQuery, Store};
use thicket_base::time::Instant;

/// A window has at most this many messages, and this many bytes of those that are not delivered.
pub(super) const HISTORY_MESSAGE_COUNT: usize = 100;
const HISTORY_BYTES: usize = 8000;

/// What an [`Invitation`] of another server requires of this one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entitlement {
    /// It has only this server's position, unless this server is the inviter.
    pub frontier: Frontier,
    /// Set at the inviter.
    pub window_rank: Option<u64>,
    /// Whether this disk has sent the invitation, so that it had not shown what it shows later.
    pub is_original: bool,
}

fn get_entitlement_key(room: &Room, invitation: &Invitation, inviter: ServerId) -> EntitlementKey {
    let start = (invitation.start_clock > 0).then_some(Boundary { clock: invitation.start_clock, origin: inviter });
    (room.id, invitation.server, start.unwrap_or(Boundary::FIRST))
}

pub(super) struct PlannedHistory {
    pub invitation: Invitation,
    /// The part of the window that has to be enclosed, oldest first.
    messages: Vec<Arc<Message>>,
}

impl Window {
    /// Returns this server's messages in the window, newest first, and the next older one. The window becomes what they leave of it.
    /// A message that names `server` costs no bytes.
    fn take_messages(
        &mut self,
        store: &mut Store,
        room: RoomId,
        server: ServerId,
    ) -> (Vec<Arc<Message>>, Option<Arc<Message>>) {
        let limit = self.message_count.saturating_add(1);
        let mut messages =
            store.read_room_history(room, HistoryQuery { end_rank: self.ranks.end, limit, ..HistoryQuery::ALL });
        let take_message = |message: &&Arc<Message>| {
            let byte_count = if message.is_addressed_to(server) { 0 } else { encode_value(message).len() };
            let is_within =
                self.message_count > 0 && byte_count <= self.byte_count && message.get_rank() >= self.ranks.start;
            if is_within {
                (self.message_count, self.byte_count) = (self.message_count - 1, self.byte_count - byte_count);
                self.ranks.end = message.get_rank();
            }
            is_within
        };
        let window_length = messages.iter().take_while(take_message).count();
        let omitted = messages.drain(window_length..).next();
        (messages, omitted)
    }
}

impl Room {
    /// Returns the lowest rank in the windows of this server's membership since `entry_clock`, if it has their invitations.
    fn find_window_rank(&self, entry_clock: u32) -> Option<u64> {
        self.extension.window_ranks.range(entry_clock..).map(|(_, &rank)| rank).min()
    }

    /// Returns the rank from which this server has all messages. What it has from an earlier membership is not among the room's latest.
    fn get_first_contiguous_rank(&self, entry_clock: u32) -> u64 {
        self.find_window_rank(entry_clock).unwrap_or_else(|| get_first_rank(self.get_first_due_clock(entry_clock)))
    }

    /// Queues what is due at the servers whose users `difference` invites. The record with the frontier may never arrive.
    pub(super) fn queue_new_members(&mut self, own_server: ServerId, difference: &RoomState, is_new: bool) {
        let has_history = !self.hides_earlier_messages();
        for member in difference.list_users().filter(|member| has_history && member.user.server != own_server) {
            for start in member.list_boundaries(MarkKind::SPAN_START).filter(|&start| start > 0) {
                let min_rank = get_first_rank(self.get_first_due_clock(start));
                self.edit_task(member.user.server).queue_own_messages(min_rank, is_new);
            }
        }
    }
}

impl Directory {
    /// Returns the highest rank that this server has shown in the invite-only `room`, or that an inviter had.
    pub(super) fn get_last_rank(&self, room: &Room) -> u64 {
        let shown_rank = self.shown_frontiers.get(&room.id).map_or(0, Frontier::get_last_rank);
        shown_rank.max(room.extension.inherited_frontier.get_last_rank())
    }

    /// Returns `None` unless `difference`, which is yet to be merged into `room`, gives history to a user of another server.
    pub(super) fn plan_history(
        &self,
        store: &mut Store,
        room: &Room,
        difference: &RoomState,
    ) -> Option<PlannedHistory> {
        let mut invitees = difference.list_users().filter(|member| member.user.server != self.server);
        let (server, start_clock) = invitees
            .find_map(|member| Some((member.user.server, member.list_boundaries(MarkKind::SPAN_START).max()?)))
            .filter(|_| !room.hides_earlier_messages())?;
        let own_entry = room.find_entry_clock(self.server).unwrap_or(0);
        let (own_window_rank, mut window_rank) =
            (room.find_window_rank(own_entry), room.get_first_contiguous_rank(own_entry));
        let invitee_entry = room.find_entry_clock(server);
        let mut window =
            Window { ranks: window_rank..u64::MAX, message_count: self.history_limit, byte_count: HISTORY_BYTES };
        let (mut messages, omitted) = window.take_messages(store, room.id, server);
        window.ranks.end = window.ranks.end.min(self.get_last_rank(room) + 1);
        window_rank = match &omitted {
            Some(omitted) => window_rank.max(omitted.get_rank() + 1),
            // The inviter's own window may still be on its way.
            None if own_window_rank.is_some() => window_rank,
            None => messages.last().map_or(self.get_last_rank(room) + 1, |message| message.get_rank()),
        };

        let mut frontier = self.shown_frontiers.get(&room.id).cloned().unwrap_or_default();
        frontier.merge(&room.extension.inherited_frontier);
        let is_founder = own_entry == 0 && (!room.predates_spans() || room.id.get_creator() == Some(self.server));
        if own_window_rank.is_none() && !is_founder {
            // This server lacks the frontier of its own invitation, and so the origins that have not written since.
            frontier.floor_rank = frontier.floor_rank.max(window_rank);
        }
        frontier.truncate(MAX_FRONTIER_ORIGINS);

        // A server that is in the room has had a window.
        let min_rank = get_first_rank(invitee_entry.unwrap_or(0));
        messages.retain(|message| {
            // A server that has left may have ended its subscription before the message arrived.
            let is_delivered =
                message.is_addressed_to(server) || invitee_entry.is_some() && room.is_delivered(server, message);
            message.get_rank() >= min_rank && !is_delivered && !store.is_enclosed(server, message.id)
        });
        messages.reverse();
        let older_window = Some(window).filter(|window| {
            invitee_entry.is_none()
                && window.message_count > 0
                && window.ranks.end > window.ranks.start.max(1)
                && omitted.as_ref().is_none_or(|omitted| !window.ranks.contains(&omitted.get_rank()))
        });
        let is_truncated = invitee_entry.is_none()
            && (room.extension.is_history_truncated
                || omitted.is_some_and(|omitted| {
                    !room.is_delivered(server, &omitted) && !store.is_enclosed(server, omitted.id)
                }));
        let invitation = Invitation {
            server,
            start_clock,
            window_rank: window_rank.max(min_rank),
            frontier,
            is_truncated,
            older_window,
        };
        Some(PlannedHistory { invitation, messages })
    }

    /// The invitee has just been sent the whole state if `is_new_server`.
    pub(super) fn send_history(
        &mut self,
        store: &mut Store,
        room: &mut Room,
        history: PlannedHistory,
        is_new_server: bool,
    ) {
        let PlannedHistory { invitation, messages } = history;
        self.send_enclosures(room, &[invitation.server], &messages, !is_new_server);
        self.add_entitlement(store, room, &invitation, self.server, true);
    }

    /// Records what the `invitation` in a record of `inviter` requires of this server. `is_new` is whether no lost disk can have had it.
    pub(super) fn apply_invitation(
        &mut self,
        store: &mut Store,
        room: &mut Room,
        invitation: &Invitation,
        inviter: ServerId,
        is_new: bool,
    ) {
        if invitation.server == self.server {
            room.extension.inherited_frontier.merge(&invitation.frontier);
            room.extension.window_ranks.insert(invitation.start_clock, invitation.window_rank);
            room.extension.is_history_truncated |= invitation.is_truncated;
        } else if inviter != self.server {
            self.add_entitlement(store, room, invitation, inviter, is_new);
            // A server that lacks some of the window's messages would count older ones as within it.
            let window = invitation.older_window.clone().filter(|_| is_new && room.has_server(invitation.server));
            if let Some((mut window, own_entry)) = window.zip(room.find_entry_clock(self.server)) {
                window.ranks.start = window.ranks.start.max(room.get_first_contiguous_rank(own_entry));
                window.message_count = window.message_count.min(self.history_limit);
                let (mut messages, _) = window.take_messages(store, room.id, invitation.server);
                messages.retain(|message| {
                    message.id.log.origin == self.server && !room.is_delivered(invitation.server, message)
                });
                room.edit_task(invitation.server).due_ids.extend(messages.iter().map(|message| message.id));
            }
        } else if !self.entitlements.contains_key(&get_entitlement_key(room, invitation, inviter)) {
            // This server's own record has returned from a lost disk, and its enclosures may not.
            room.local.sponsored_servers.insert(invitation.server);
            room.extension.has_unforwarded_messages = true;
            self.add_entitlement(store, room, invitation, inviter, false);
        }
    }

    fn add_entitlement(
        &mut self,
        store: &mut Store,
        room: &mut Room,
        invitation: &Invitation,
        inviter: ServerId,
        is_new: bool,
    ) {
        let (is_inviter, mut frontier) = (inviter == self.server, invitation.frontier.clone());
        frontier.positions.retain(|&origin, _| is_inviter || origin == self.server);
        room.edit_task(invitation.server).queue_own_messages(frontier.get_end_rank(self.server), is_new);
        let key = get_entitlement_key(room, invitation, inviter);
        let entitlement = Entitlement {
            frontier,
            window_rank: is_inviter.then_some(invitation.window_rank),
            is_original: is_inviter && is_new,
        };
        put_entry(store, &EntryKey::Entitlement(key), Some(&entitlement));
        self.entitlements.insert(key, entitlement);
    }

    /// Returns whether this server, as the origin of the shown `message` or as an inviter, has to make sure that `server` gets it.
    /// `is_late` is whether the transport has brought it after all of this server's invitations.
    pub(super) fn is_due(
        &self,
        store: &mut Store,
        (room, server): (&Room, ServerId),
        message: &Message,
        is_late: bool,
        compare_messages: CompareMessages,
    ) -> bool {
        let is_own = message.id.log.origin == self.server;
        let legacy_start =
            (room.predates_spans() && room.find_entry_clock(server) == Some(0)).then_some(Boundary::FIRST);
        let starts = room.list_open_starts(server).chain(legacy_start);
        starts.filter(|&start| !room.hides_earlier_messages() && room.precedes_inviter_exit(start, message)).any(
            |start| {
                let is_entitled = |Entitlement { frontier, window_rank, is_original }: &Entitlement| {
                    window_rank.is_some_and(|rank| message.get_rank() >= rank)
                        || is_late && *is_original
                        || (is_own || window_rank.is_some()) && !frontier.contains(store, message, compare_messages)
                };
                is_own && start.clock > 0 && message.room_clock >= room.get_first_due_clock(start.clock)
                    || self.entitlements.get(&(room.id, server, start)).is_some_and(is_entitled)
            },
        )
    }

    /// Returns whether the limit of this server's history in `room` may be in its own log, which it has yet to recover.
    fn may_lack_entry(&self, room: &Room) -> bool {
        self.table.are_private_rooms_closed
            && room.predates_spans()
            && room.get_access() == Some(Access::InviteOnly)
            && room.id.get_creator() != Some(self.server)
            && room.extension.legacy_entry.is_none()
    }

    /// Returns whether the chat `message` of `room` needs an enclosure to be shown now.
    pub(super) fn needs_enclosure(&self, room: &Room, message: &Message) -> bool {
        !room.is_shown_directly(self.server, message)
            || self.may_lack_entry(room) && !message.is_addressed_to(self.server)
    }

    /// Records that `message` of the room `id` is not shown, for [`Self::release_withheld_messages`].
    pub(super) fn withhold_message(&mut self, now: Instant, store: &mut Store, id: RoomId, message: &Message) {
        let mut room = self.copy_room(id);
        room.extension.has_withheld_messages |= self.may_lack_entry(&room);
        room.extension.withheld_end_clock = room.extension.withheld_end_clock.max(message.room_clock + 1);
        self.save_room(now, store, room);
    }
}
