//! Limits what a server's records can change in a signed room, where their origin is certain.
//!
//! A receiver cannot tell which roles an origin knew of when it wrote a record. It therefore asks only whether the origin has
//! *ever* had an administrator, which gives the same answer in any order of arrival.

use super::marks::{Mark, MarkKind};
use super::member::Member;
use super::state::RoomState;
use super::{Directory, Room, UserId};
use thicket_base::message::{LogId, MessageId, RoomId, ServerId};
use thicket_base::time::Instant;

/// A server waits this long for the record that authorizes the removal of one of its users. That record may be destroyed.
const AUTHORITY_TIMEOUT_S: f64 = 1800.0;

pub(super) struct UnauthorizedExit {
    /// The local users whose membership the record would end, each with the tag of that exit.
    local_users: Vec<(UserId, u64)>,
    deadline: Instant,
}

impl Directory {
    /// Returns whether `origin` reports the exit of a local user from `room`, in a record that waits for its authority.
    /// Its messages wait too, since that user would read them.
    pub(super) fn has_unauthorized_exit(&self, room: RoomId, origin: ServerId) -> bool {
        self.list_unauthorized_exits(room, origin).any(|(_, is_local)| is_local)
    }

    /// Records whether `state`, of the record `id`, has an exit that `room` lacks. `is_pending` is whether that record is.
    pub(super) fn track_unauthorized_exits(
        &mut self,
        now: Instant,
        room: &Room,
        id: MessageId,
        state: &RoomState,
        is_pending: bool,
    ) {
        let previous = self.unauthorized_exits.remove(&(room.id, id));
        let difference = if is_pending { state.get_difference(&room.state) } else { RoomState::default() };
        if difference.members.iter().any(|member| member.marks.count(&MarkKind::EXITS) > 0) {
            let deadline = previous.map_or(now.add_seconds(AUTHORITY_TIMEOUT_S), |previous| previous.deadline);
            let local_users = room.list_lost_users(self.server, &difference);
            self.deadlines.extend((!local_users.is_empty()).then_some((deadline, room.id)));
            self.unauthorized_exits.insert((room.id, id), UnauthorizedExit { local_users, deadline });
        }
    }

    /// Makes each local user leave whose removal is still unauthorized at its deadline, so that the server's other users get
    /// the messages that follow it. A server that is known to be removed gets no such effect.
    pub(super) fn accept_overdue_exits(&self, now: Instant, room: &mut Room) {
        let entries =
            self.unauthorized_exits.range((room.id, MessageId::MIN)..).take_while(|((id, _), _)| *id == room.id);
        let overdue = entries.filter(|((_, id), exit)| exit.deadline <= now && !room.has_removed_user(id.log.origin));
        for (user, tag) in Vec::from_iter(overdue.flat_map(|(_, exit)| &exit.local_users)) {
            let mut state = room.state.clone();
            state.edit_member(user).marks.add(MarkKind::LEFT, *tag);
            room.apply_own_state(state);
        }
    }

    /// Lists the entries of `unauthorized_exits` for the records of `origin` in `room`.
    pub(super) fn list_unauthorized_exits(
        &self,
        room: RoomId,
        origin: ServerId,
    ) -> impl Iterator<Item = (MessageId, bool)> {
        let first_id = MessageId { log: LogId { origin, incarnation: 0 }, sequence: 0 };
        let entries = self.unauthorized_exits.range((room, first_id)..);
        entries.map_while(move |(&(other, id), exit)| {
            ((other, id.log.origin) == (room, origin)).then_some((id, !exit.local_users.is_empty()))
        })
    }
}

impl Room {
    /// Lists the users of `server` whose membership `difference` would end, each with the tag of that exit. An exit that the
    /// server has turned into a leave does not count, also after a new invitation.
    fn list_lost_users(&self, server: ServerId, difference: &RoomState) -> Vec<(UserId, u64)> {
        let find_exit = |member: &Member| {
            let known = self.state.find_member(&member.user).map(|known| known.marks.clone()).unwrap_or_default();
            let is_accepted = |tag| known.iter().any(|mark| (mark.kind, mark.tag) == (MarkKind::LEFT, tag));
            let mut exits =
                member.marks.iter().filter(|mark| !mark.is_cancelled && MarkKind::EXITS.contains(&mark.kind));
            let exit = exits.find(|mark| !is_accepted(mark.tag)).filter(|_| !known.has_active(&MarkKind::EXITS))?;
            Some((member.user.clone(), exit.tag))
        };
        difference.list_server_members(server).filter_map(find_exit).collect()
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

    /// Returns whether `change` has a mark that `server` may not set without authority.
    pub(super) fn needs_authority(&self, server: ServerId, change: &RoomState) -> bool {
        let is_self_reported = |member: &Member| {
            member.marks.iter().all(|mark| member.user.server == server && self.is_self_reported(&member.user, mark))
        };
        !change.marks.is_empty() || !change.members.iter().all(is_self_reported)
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
            MarkKind::LEFT | MarkKind::UNKNOWN | MarkKind::SPAN_END => !mark.is_cancelled,
            kind => kind == MarkKind::ACCOUNT || MarkKind::SUSPENSIONS.contains(&kind),
        }
    }
}
