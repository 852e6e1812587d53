//! Checks that a server shows no more of an invite-only room than it is entitled to. `room_checks` and `relation_checks` check that
//! it shows no less. The entitlements are derived from what each inviter and origin had at the time, and not from the rooms' spans.

use std::collections::{BTreeMap, BTreeSet};

use thicket_core::directory::{Access, Membership, Room, UserId};
use thicket_core::{Message, MessageId, RoomId, ServerId};

use super::relation_checks::RelationChecker;
use super::room_checks::{find_room, list_servers, list_shown_messages};
use crate::simulator::Simulator;

/// The default of [`Config::history_limit`](thicket_core::Config::history_limit).
pub(super) const DEFAULT_HISTORY_LIMIT: usize = 100;

struct SentMessage {
    room: RoomId,
    rank: u64,
    room_clock: u32,
    /// The servers that its origin took for members.
    servers: BTreeSet<ServerId>,
    reachable_users: Vec<UserId>,
    /// The users who had left or were removed, each with the revision of that state.
    former_users: BTreeMap<UserId, u32>,
    /// The number of invitations that had been made by then.
    invitation_count: usize,
}

struct SentInvitation {
    room: RoomId,
    inviter: ServerId,
    invitee: UserId,
    /// The revision of the invitee's state after the invitation.
    revision: u32,
    /// The room's messages that the inviter had shown, and the latest of them that the invitee may read.
    shown_ids: BTreeSet<MessageId>,
    window_ids: BTreeSet<MessageId>,
}

#[derive(Default)]
pub(super) struct HistoryChecker {
    messages: BTreeMap<MessageId, SentMessage>,
    invitations: Vec<SentInvitation>,
    founders: BTreeSet<(RoomId, UserId)>,
}

impl HistoryChecker {
    pub fn record_creation<'a>(&mut self, room: RoomId, users: impl Iterator<Item = &'a UserId>) {
        self.founders.extend(users.map(|user| (room, user.clone())));
    }

    /// `room` is the view of the origin of the chat `message`.
    pub fn record_message(&mut self, room: &Room, message: &Message) {
        if room.get_access() != Some(Access::InviteOnly) {
            return;
        }
        let (mut reachable_users, mut former_users) = (Vec::new(), BTreeMap::new());
        for member in room.list_members() {
            match member.membership {
                Some(Membership::Left | Membership::Removed) => _ = former_users.insert(member.user, member.revision),
                Some(membership) if membership.is_reachable() => reachable_users.push(member.user),
                _ => {}
            }
        }
        let sent = SentMessage {
            room: room.get_id(),
            rank: message.get_rank(),
            room_clock: message.room_clock,
            servers: room.list_servers(),
            reachable_users,
            former_users,
            invitation_count: self.invitations.len(),
        };
        self.messages.insert(message.id, sent);
    }

    /// Lists the messages of the invite-only room `id` that `server` shows, by rank.
    pub fn list_history(&self, simulator: &Simulator, server: ServerId, id: RoomId) -> Vec<MessageId> {
        let mut shown_ids = Vec::from_iter(list_shown_messages(simulator, server).map(|(id, _)| id));
        shown_ids.retain(|shown_id| self.messages.get(shown_id).is_some_and(|message| message.room == id));
        shown_ids.sort_by_key(|id| self.messages[id].rank);
        shown_ids
    }

    /// Records that `inviter` has just invited `invitee` to the invite-only room `id`. The invitation can release own messages that
    /// the inviter was holding. The window is taken from `previous_ids`, its history without them, but a room that hides earlier messages hides them too.
    pub fn record_invitation(
        &mut self,
        simulator: &Simulator,
        id: RoomId,
        (inviter, previous_ids): (ServerId, Vec<MessageId>),
        invitee: &UserId,
        history_limit: usize,
    ) {
        let Some(room) = find_room(simulator, inviter, id) else { return };
        let revision =
            room.list_members().iter().find(|member| member.user == *invitee).map_or(0, |member| member.revision);
        let (shown_ids, window_length) = if room.hides_earlier_messages() {
            (self.list_history(simulator, inviter, id), 0)
        } else {
            (previous_ids, history_limit)
        };
        let window_ids = shown_ids.iter().rev().take(window_length).copied().collect();
        let (invitee, shown_ids) = (invitee.clone(), shown_ids.into_iter().collect());
        self.invitations.push(SentInvitation { room: id, inviter, invitee, revision, shown_ids, window_ids });
    }

    /// Returns the servers that may show the message `id`, unless it is a revision.
    fn list_entitled_servers(&self, id: MessageId, message: &SentMessage) -> BTreeSet<ServerId> {
        let mut servers = message.servers.clone();
        servers.insert(id.log.origin);
        loop {
            let is_given = |&(index, invitation): &(usize, &SentInvitation)| {
                let SentInvitation { room, inviter, invitee, revision, shown_ids, window_ids } = invitation;
                // The inviter may not have shown it because it preceded the inviter's own window.
                let is_later =
                    !shown_ids.contains(&id) && (index < message.invitation_count || servers.contains(inviter));
                let follows_exit = message.former_users.get(invitee).is_some_and(|known| known > revision);
                *room == message.room
                    && !servers.contains(&invitee.server)
                    && (window_ids.contains(&id) || is_later && !follows_exit)
            };
            let Some((_, invitation)) = self.invitations.iter().enumerate().find(is_given) else { return servers };
            servers.insert(invitation.invitee.server);
        }
    }

    /// Checks what must hold at any time.
    pub fn check_timelines(&self, simulator: &Simulator, relations: &RelationChecker) -> Result<(), String> {
        let entitled_servers = BTreeMap::from_iter(
            self.messages.iter().map(|(&id, message)| (id, self.list_entitled_servers(id, message))),
        );
        for server in list_servers(simulator) {
            let is_entitled =
                |id: MessageId| entitled_servers.get(&id).is_some_and(|servers| servers.contains(&server));
            for (id, _) in list_shown_messages(simulator, server) {
                let Some(message) = self.messages.get(&id) else { continue };
                let target = relations.corrections.get(&id).map(|correction| correction.target);
                let target = target.or(relations.withdrawals.get(&id).map(|withdrawal| withdrawal.target));
                let root = target
                    .map(|target| relations.corrections.get(&target).map_or(target, |correction| correction.target));
                let is_superseded = |other: &MessageId| {
                    relations.withdrawals.contains_key(&id)
                        || self.messages.get(other).is_some_and(|other| other.rank < message.rank)
                };
                if !is_entitled(id)
                    && !root.is_some_and(|root| relations.list_erased_ids(root).filter(is_superseded).any(is_entitled))
                {
                    return Err(format!(
                        "{server:?} shows message {id} of room {:x}, to which it is not entitled",
                        message.room.0
                    ));
                }
                let room = find_room(simulator, server, message.room).filter(|room| room.hides_earlier_messages());
                room.map_or(Ok(()), |room| self.check_users(server, room, id, message))?;
            }
        }
        Ok(())
    }

    /// Checks which users of `server` may read the message `id`, which it shows in a `room` that hides earlier messages.
    fn check_users(&self, server: ServerId, room: &Room, id: MessageId, message: &SentMessage) -> Result<(), String> {
        for member in room.list_members().into_iter().filter(|member| member.user.server == server) {
            let (user, is_readable) = (&member.user, room.is_readable(&member.user, message.room_clock));
            let mut invitations = self
                .invitations
                .iter()
                .filter(|invitation| (invitation.room, &invitation.invitee) == (message.room, user));
            let is_founder = self.founders.contains(&(message.room, user.clone()));
            let has_one_membership = invitations.clone().count() + usize::from(is_founder) == 1
                && member.membership.is_some_and(Membership::is_reachable);
            if is_readable && !is_founder && invitations.all(|invitation| invitation.shown_ids.contains(&id)) {
                return Err(format!("{user:?} can read message {id} from before the invitation: {room:?}"));
            } else if !is_readable && has_one_membership && message.reachable_users.contains(user) {
                return Err(format!(
                    "{user:?} cannot read message {id}, whose origin knew of the invitation: {room:?}"
                ));
            }
        }
        Ok(())
    }
}
