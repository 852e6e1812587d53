//! Limits what a server's records can change in a signed room, where their origin is certain.
//!
//! A receiver cannot tell which roles an origin knew of when it wrote a record. It therefore asks only whether the origin has
//! *ever* had an administrator, which gives the same answer in any order of arrival.

use super::marks::{Mark, MarkKind};
use super::state::{Member, RoomState};
use super::{Room, UserId};
use crate::message::ServerId;

impl Room {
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
