//! Limits what a server's records can change in a signed room, where their origin is certain.
//!
//! A receiver cannot tell which roles an origin knew of when it wrote a record. It therefore asks only whether the origin has
//! *ever* had an administrator, which gives the same answer in any order of arrival.

use super::marks::{Mark, MarkKind};
use super::state::{Member, RoomState};
use super::{Directory, Room, UserId};
use crate::message::{LogId, MessageId, RoomId, ServerId};

impl Directory {
    /// Returns whether `origin` reports the exit of a local user from `room`, in a record that waits for its authority.
    /// Its messages wait too, since that user would read them.
    pub(super) fn has_unauthorized_exit(&self, room: RoomId, origin: ServerId) -> bool {
        self.list_unauthorized_exits(room, origin).any(|(_, is_local)| is_local)
    }

    /// Lists the entries of `unauthorized_exits` for the records of `origin` in `room`.
    pub(super) fn list_unauthorized_exits(
        &self,
        room: RoomId,
        origin: ServerId,
    ) -> impl Iterator<Item = (MessageId, bool)> {
        let first_id = MessageId { log: LogId { origin, incarnation: 0 }, sequence: 0 };
        let entries = self.unauthorized_exits.range((room, first_id)..);
        entries.map_while(move |(&(other, id), &is_local)| {
            ((other, id.log.origin) == (room, origin)).then_some((id, is_local))
        })
    }
}

impl Room {
    /// Returns whether merging `state` would end the membership of a user of `server`.
    pub(super) fn would_lose_user(&self, server: ServerId, state: &RoomState) -> bool {
        state.get_difference(&self.state).list_server_members(server).any(|member| {
            member.marks.has_active(&MarkKind::EXITS)
                && self.state.find_member(&member.user).is_none_or(|known| !known.marks.has_active(&MarkKind::EXITS))
        })
    }

    /// Without a named administrator every member is one. If that holds before or after the change to `state`, this marks
    /// the room's servers there, so that what one of them changes during its own removal still takes effect.
    pub(super) fn mark_administering_servers(&self, state: &mut RoomState) {
        let unadministered = [&self.state, &*state].into_iter().filter(|state| !state.has_named_administrator());
        for server in unadministered.flat_map(RoomState::list_servers).filter(|_| self.is_signed()).collect::<Vec<_>>()
        {
            state.edit_member(&UserId::from_server(server)).marks.add(MarkKind::ADMINISTRATOR, 0);
        }
    }

    /// Returns whether `server` has created the room, or has or had one of its administrators.
    pub(super) fn is_administering_server(&self, server: ServerId) -> bool {
        let is_named = |member: &Member| member.marks.count(&[MarkKind::ADMINISTRATOR]) > 0;
        self.id.get_creator() == Some(server)
            || self.seed.as_ref().is_some_and(|seed| seed.administering_servers.contains(&server))
            || self.state.list_server_members(server).any(is_named)
    }

    /// Removes from `difference` what `origin` may not change as far as this server knows. Returns whether there was any.
    pub(super) fn remove_unauthorized_changes(
        &self,
        own_server: ServerId,
        origin: ServerId,
        difference: &mut RoomState,
    ) -> bool {
        // The servers of a private room pass each other's changes on, and a server outside it has only its inviter's word.
        let is_outside = self.get_description().is_none() || !self.has_server(own_server);
        let is_trusted_member = self.is_private() && (is_outside || self.has_server(origin));
        if !self.is_signed() || is_trusted_member || self.is_administering_server(origin) {
            return false;
        }
        let select_marks = |member: &Member| {
            let marks = member.marks.iter().filter(|&mark| self.is_self_reported(&member.user, mark));
            Member { user: member.user.clone(), marks: marks.collect() }
        };
        let own_members = difference.members.iter().filter(|member| member.user.server == origin);
        let permitted = RoomState { members: own_members.map(select_marks).collect(), ..RoomState::default() };
        std::mem::replace(difference, permitted) != *difference
    }

    /// Returns whether the server of `user` may set `mark` without an administrator.
    fn is_self_reported(&self, user: &UserId, mark: Mark) -> bool {
        let is_invited =
            || self.state.find_member(user).is_some_and(|member| member.marks.has_active(&[MarkKind::INVITED]));
        match mark.kind {
            MarkKind::SUBSCRIBED => true,
            _ if !self.is_private() => {
                user.name.is_empty() && [MarkKind::ACCEPTED, MarkKind::LEFT].contains(&mark.kind)
            }
            MarkKind::ACCEPTED => is_invited(),
            MarkKind::LEFT | MarkKind::UNKNOWN => !mark.is_cancelled,
            kind => kind == MarkKind::ACCOUNT || MarkKind::SUSPENSIONS.contains(&kind),
        }
    }
}
