//! Undoes what an administrator has done after being removed or demoted, while that record was on its way.
//!
//! Marks have no author, so only the administrator's own server can do that. It keeps its latest changes, and reverses those
//! that are later than the *revocation*. It takes back what has given access. Of what has taken access away, it takes back only
//! the revocation of the first one's author: of two administrators who remove each other, the earlier one stays.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::marks::{Mark, MarkKind};
use super::record::Attachment;
use super::state::{Member, RoomState};
use super::{Directory, Role, Room, UserId};
use crate::message::{Message, ServerId};

const MAX_OWN_CHANGES: usize = 256;
const REVOKING_KINDS: [MarkKind; 2] = [MarkKind::REMOVED, MarkKind::DEMOTED];

/// The origin's user `author` removes or demotes `administrator`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Revocation {
    administrator: UserId,
    author: Arc<str>,
    unix_time_s: u64,
    /// The minute of the last change that the origin had from the administrator's server. A wrong clock therefore undoes nothing
    /// that the origin knew of.
    known_minute: u32,
}

/// A change that a local administrator has made while another server could revoke that role.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct OwnChange {
    author: Arc<str>,
    unix_time_s: u64,
    difference: RoomState,
}

impl Member {
    /// For a member of a difference between two states: returns whether that removes or demotes the user.
    fn has_revocation(&self) -> bool {
        self.marks.has_active(&REVOKING_KINDS) && !self.has_invitation_mark()
    }
}

impl OwnChange {
    fn find_revocation(&self, user: &UserId) -> Option<&Member> {
        self.difference.find_member(user).filter(|member| member.has_revocation())
    }
}

impl Room {
    /// Records the change to `state` that `author` makes at `unix_time_s`. Returns its revocation, if it is one.
    pub(super) fn record_own_change(
        &mut self,
        author: &UserId,
        unix_time_s: u64,
        state: &RoomState,
    ) -> Option<Attachment> {
        let difference = state.get_difference(&self.state);
        let is_remote_administrator = |user: &UserId| user.server != author.server && self.is_administrator(user);
        // An earlier change may have removed the last one.
        let has_remote_administrator = self.state.list_users().any(|member| is_remote_administrator(&member.user));
        let is_revocable = !self.is_seeded()
            && self.is_administrator(author)
            && self.needs_authority(author.server, &difference)
            && (has_remote_administrator || !self.extension.own_changes.is_empty());
        if !is_revocable {
            return None;
        }
        let target =
            difference.list_users().find(|member| member.has_revocation() && is_remote_administrator(&member.user));
        let revocation = target.map(|Member { user, .. }| {
            let known_minute = self.extension.change_minutes.get(&user.server).copied().unwrap_or(0);
            Revocation { administrator: user.clone(), author: author.name.clone(), unix_time_s, known_minute }
        });
        let changes = &mut self.extension.own_changes;
        changes.push(OwnChange { author: author.name.clone(), unix_time_s, difference });
        changes.drain(..changes.len().saturating_sub(MAX_OWN_CHANGES));
        revocation.map(Attachment::Revocation)
    }
}

impl Directory {
    /// Handles the `record` of another server, whose `state` has been merged into `room`.
    pub(super) fn review_own_changes(
        &mut self,
        room: &mut Room,
        record: &Message,
        state: &RoomState,
        attachments: &[Attachment],
    ) {
        let origin = record.id.log.origin;
        if origin == self.server || room.is_seeded() {
            return;
        }
        if room.has_server(self.server) && state.description.is_none() && room.needs_authority(origin, state) {
            let minute = room.extension.change_minutes.entry(origin).or_default();
            *minute = record.sent_minute.max(*minute);
        }
        for attachment in attachments {
            if let Attachment::Revocation(revocation) = attachment {
                self.apply_revocation(room, origin, revocation);
            }
        }
    }

    fn apply_revocation(&mut self, room: &mut Room, origin: ServerId, revocation: &Revocation) {
        let Revocation { administrator, author, unix_time_s, known_minute } = revocation;
        let revoker = UserId { server: origin, name: author.clone() };
        let is_revoked =
            |user| room.state.find_member(user).is_some_and(|member| member.marks.has_active(&REVOKING_KINDS));
        // The origin undoes its revocation instead.
        let is_preceded = |change: &OwnChange| {
            let is_active = |member: &Member| {
                let known = room.state.find_member(&revoker).map(|known| known.marks.clone()).unwrap_or_default();
                member.marks.iter().any(|mark| known.iter().any(|other| other == mark))
            };
            change.author == administrator.name
                && change.unix_time_s < *unix_time_s
                && change.find_revocation(&revoker).is_some_and(is_active)
        };
        if administrator.server != self.server
            || !is_revoked(administrator)
            || room.extension.own_changes.iter().any(is_preceded)
        {
            return;
        }
        let (mut state, mut authors) = (room.state.clone(), vec![administrator.name.clone()]);
        for change in std::mem::take(&mut room.extension.own_changes) {
            let is_unknown =
                change.unix_time_s / 60 > u64::from(*known_minute) || change.find_revocation(&revoker).is_some();
            if change.unix_time_s <= *unix_time_s || !is_unknown || !authors.contains(&change.author) {
                room.extension.own_changes.push(change);
                continue;
            }
            self.undo_change(room, &mut state, &change, &revoker);
            // What these users have done since rests on this change.
            let is_empowered = |member: &&Member| member.has_invitation_mark() || member.has_grant(Role::Administrator);
            let local_members = change.difference.list_server_members(self.server);
            authors.extend(local_members.filter(is_empowered).map(|member| member.user.name.clone()));
        }
        let previous_servers = room.list_servers();
        room.apply_own_state(state);
        if room.is_private() {
            room.add_new_servers(self.server, &previous_servers);
            room.local.outdated_servers.extend(room.state.list_servers().difference(&previous_servers));
        }
    }

    /// Adds the reverse of `change` to `state`, which is to become that of `room`.
    fn undo_change(&mut self, room: &Room, state: &mut RoomState, change: &OwnChange, revoker: &UserId) {
        if change.difference.marks.iter().any(|mark| mark.is_cancelled) && !room.is_restricted() {
            state.marks.add(MarkKind::RESTRICTED, self.draw_tag());
        }
        for mark in change.find_revocation(revoker).into_iter().flat_map(|member| member.marks.iter()) {
            state.edit_member(revoker).marks.merge_mark(Mark { is_cancelled: true, ..mark });
        }
        for member in change.difference.list_users().filter(|member| member.user != *revoker) {
            let marks = &mut state.edit_member(&member.user).marks;
            if member.has_invitation_mark() && !marks.has_active(&[MarkKind::REMOVED]) {
                marks.add(MarkKind::REMOVED, self.draw_tag());
            }
            for role in Role::ALL.into_iter().filter(|&role| member.has_grant(role)) {
                self.set_role(state, &member.user, role, false);
            }
        }
    }
}
