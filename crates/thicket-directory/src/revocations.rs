//! Undoes what a removed administrator has done without knowledge of the removal, and without the remover's knowledge.
//!
//! Each change of an administrator whom another server can remove has a [`MarkKind::AUTHOR`] mark, which travels with the state.
//! The remover's server reverses each such change that is new to it, so no clock is involved, and a repeated record has no
//! effect. Every removal stands, that of the remover too.
//!
//! The remover's server also sends a [`RevocationNotice`]. The administrator's server answers it with the changes that the remover
//! lacks, since that server may no longer receive the room. After a disk loss, the notice returns with the remover's own log.

use std::collections::BTreeSet;

use sha2::{Digest, Sha256};

use super::authorship::{AUTHORITY_ID_BITS, get_authority_id};
use super::marks::{Mark, MarkKind, Marks};
use super::member::Member;
use super::record::{Attachment, ChangeFingerprint, Record, RevocationNotice, encode_value};
use super::state::{RoomState, get_digest_prefix};
use super::{Directory, Membership, Role, Room, UserId};
use thicket_base::message::{Priority, ServerId};

/// This many fingerprints fit in a notice.
const MAX_KNOWN_CHANGES: usize = 500;

/// `user` is `None` for a mark of the room.
fn compute_fingerprint(user: Option<&UserId>, tag: u64) -> ChangeFingerprint {
    (get_digest_prefix(Sha256::new_with_prefix(encode_value(&(user, tag)))) as u32).to_be_bytes()
}

impl Marks {
    fn add_author(&mut self, authority_id: u64) {
        self.add(MarkKind::AUTHOR, self.count(&[MarkKind::AUTHOR]) << AUTHORITY_ID_BITS | authority_id);
    }

    /// Lists the changes with `authority_ids` among these marks of `user`.
    fn list_changes(&self, user: Option<&UserId>, authority_ids: &BTreeSet<u64>) -> Vec<ChangeFingerprint> {
        let tags =
            self.list_active_tags(MarkKind::AUTHOR).filter(|&tag| authority_ids.contains(&get_authority_id(tag)));
        tags.map(|tag| compute_fingerprint(user, tag)).collect()
    }

    /// Cancels the marks of `kind` that `change` adds.
    fn cancel_added_marks(&mut self, change: &Self, kind: MarkKind) {
        change.list_active_tags(kind).for_each(|tag| self.merge_mark(Mark { kind, tag, is_cancelled: true }));
    }
}

impl Room {
    /// If this server undoes the changes of all authors of `change`, which has new marks of `user`, returns the tag for the marks that
    /// undo it. The tag is the same after a rollback, so a removal that an invitation has ended since stays ended.
    fn find_reversal_tag(&self, user: Option<&UserId>, change: &Marks) -> Option<u64> {
        let is_revoked = |tag: u64| {
            let mut revocations = self.extension.revocations.values();
            revocations.any(|revocation| revocation.authority_ids.contains(&get_authority_id(tag)))
                && !self.extension.known_changes.contains(&compute_fingerprint(user, tag))
        };
        let tags = Vec::from_iter(change.list_active_tags(MarkKind::AUTHOR));
        tags.last().copied().filter(|_| tags.iter().copied().all(is_revoked))
    }

    fn add_revocation(&mut self, user: &UserId, authority_ids: BTreeSet<u64>) {
        self.extension.revocations.entry(user.clone()).or_default().authority_ids.extend(authority_ids);
    }

    /// Adds the marks of `author` to `state`, which is the result of that user's change. If that removes another server's
    /// user and `is_current`, records the revocation. A state that is not current may lack changes that are long valid.
    /// Returns the revoked users who need a notice.
    pub(super) fn record_own_change(
        &mut self,
        author: &UserId,
        state: &mut RoomState,
        is_current: bool,
    ) -> Vec<UserId> {
        let difference = state.get_difference(&self.state);
        if self.is_seeded() || !self.needs_authority(author.server, &difference) {
            return Vec::new();
        }
        let is_remote = |member: &&Member| member.user.server != author.server;
        let is_unadministered = self.is_private() && !self.state.has_named_administrator();
        let may_revoke = |member: &Member| is_unadministered || member.marks.count(&[MarkKind::ADMINISTRATOR]) > 0;
        let is_removal = |change: &&Member| is_current && change.marks.has_active(&[MarkKind::REMOVED]);
        let mut revoked_administrators = Vec::new();
        for Member { user, .. } in difference.list_users().filter(is_remote).filter(is_removal) {
            let member = state.edit_member(user);
            self.add_revocation(user, member.list_authority_ids());
            revoked_administrators.extend(may_revoke(member).then(|| user.clone()));
        }
        let is_revocable = self.is_administrator(author)
            && (state.list_users().filter(is_remote).any(may_revoke)
                || state.list_users().any(|member| member.marks.has_active(&[MarkKind::AUTHOR])));
        if let Some(authority_id) =
            self.state.find_member(author).filter(|_| is_revocable).map(Member::compute_authority_id)
        {
            let provenance = self.select_provenance(author);
            self.local.unsent.merge(&provenance);
            difference.list_users().for_each(|change| state.edit_member(&change.user).marks.add_author(authority_id));
            if !difference.marks.is_empty() {
                state.marks.add_author(authority_id);
            }
        }
        revoked_administrators
    }

    fn has_access(&self, user: &UserId) -> bool {
        // A join of an earlier release can arrive without its invitation.
        let is_entitled = |member: &Member| member.marks.count(&[MarkKind::INVITED, MarkKind::ADMINISTRATOR]) > 0;
        match self.is_private() {
            true => {
                self.get_membership(user).is_some_and(Membership::is_reachable)
                    && self.state.find_member(user).is_some_and(is_entitled)
            }
            false => !self.is_removed(user),
        }
    }

    /// Reverses in `marks` what `change` has done to its user since `previous`. Returns whether the user has gained access or
    /// the role of an administrator.
    fn undo_member_change(&self, previous: &Self, change: &Member, tag: u64, marks: &mut Marks) -> bool {
        if change.has_invitation_mark() && self.has_access(&change.user) && !previous.has_access(&change.user) {
            marks.add(MarkKind::REMOVED, tag);
            return true;
        }
        let is_banned = |room: &Self| room.get_membership(&change.user) == Some(Membership::Removed);
        if change.marks.has_active(&[MarkKind::UNBANNED]) && is_banned(previous) && !is_banned(self) {
            marks.add(MarkKind::REMOVED, tag);
        }
        let has_role =
            |room: &Self, role| room.state.find_member(&change.user).is_some_and(|member| member.has_role(role));
        for role in Role::ALL {
            let [_, revocation] = role.get_mark_kinds();
            if has_role(previous, role) {
                marks.cancel_added_marks(&change.marks, revocation);
            } else if has_role(self, role) {
                marks.add(revocation, tag);
            }
        }
        has_role(self, Role::Administrator) && !has_role(previous, Role::Administrator)
    }
}

impl Directory {
    /// Undoes the changes of revoked users that `room` has gained since `previous`.
    pub(super) fn undo_revoked_changes(&mut self, room: &mut Room, previous: &Room) {
        // Until the server has caught up, it may lack another administrator's change that has the same effect.
        if !self.is_refilling() {
            for notice in std::mem::take(&mut room.extension.recovered_notices) {
                room.add_revocation(&notice.user, notice.authority_ids);
                room.extension.known_changes.extend(notice.known_changes.into_iter().flatten());
            }
        }
        if room.extension.revocations.is_empty() || room.state == previous.state {
            return;
        }
        let (difference, mut state) = (room.state.get_difference(&previous.state), room.state.clone());
        // A new appointment corrects the removal.
        room.extension.revocations.retain(|user, revocation| {
            !previous.state.find_member(user).is_some_and(|member| {
                member.is_named_administrator() && !revocation.authority_ids.contains(&member.compute_authority_id())
            })
        });
        let (mut changes, mut revoked_users) = (Vec::from_iter(difference.list_users()), Vec::new());
        // An undone invitation or appointment revokes its user, whose changes may be in the same record.
        loop {
            let find_change = |(index, change): (usize, &&Member)| {
                Some((index, room.find_reversal_tag(Some(&change.user), &change.marks)?))
            };
            let Some((index, tag)) = changes.iter().enumerate().find_map(find_change) else { break };
            let change = changes.swap_remove(index);
            let member = state.edit_member(&change.user);
            let is_empowered = room.undo_member_change(previous, change, tag, &mut member.marks);
            // A later grant has no effect after the reversal, but gives the user another ID at a server that lacks it.
            let authority_ids = member.list_authority_ids_before(member.count_reversals());
            let revocation = room.extension.revocations.get(&change.user);
            if is_empowered || revocation.is_some_and(|known| !known.authority_ids.is_superset(&authority_ids)) {
                room.add_revocation(&change.user, authority_ids);
                revoked_users.push(change.user.clone());
            }
        }
        if let Some(tag) = room.find_reversal_tag(None, &difference.marks) {
            if !previous.is_restricted() {
                state.marks.cancel_added_marks(&difference.marks, MarkKind::RESTRICTED);
            } else if !room.is_restricted() {
                state.marks.add(MarkKind::RESTRICTED, tag);
            }
        }
        if state == room.state {
            return;
        }
        room.apply_own_state(state);
        if !self.table.is_closed(room) {
            self.send_unsent_state(room, &[], Priority::Urgent);
            self.send_revocation_notices(room, &revoked_users);
        }
    }

    /// Sends a notice for each of the revoked `users` of other servers.
    pub(super) fn send_revocation_notices(&mut self, room: &mut Room, users: &[UserId]) {
        for user in users {
            let Some(revocation) = room.extension.revocations.get(user).filter(|_| user.server != self.server) else {
                continue;
            };
            let authority_ids = revocation.authority_ids.clone();
            let mut changes = BTreeSet::from_iter(room.state.marks.list_changes(None, &authority_ids));
            for member in room.state.list_users() {
                changes.extend(member.marks.list_changes(Some(&member.user), &authority_ids));
            }
            let known_changes = Some(changes).filter(|changes| changes.len() <= MAX_KNOWN_CHANGES);
            let attachments =
                [Attachment::Revocation(RevocationNotice { user: user.clone(), authority_ids, known_changes })];
            if room.is_private() {
                // The user's server then makes no change after its answer.
                let members = Vec::from_iter(room.state.find_member(user).cloned());
                self.send_partial_state(room, RoomState { members, ..RoomState::default() }, &attachments, user.server);
            } else {
                let record = Record::Public(room.id, RoomState::default());
                self.send_record(room, &record, &attachments, Priority::Normal, false);
            }
        }
    }

    /// Handles the `notice` in a record of `origin`.
    pub(super) fn apply_revocation_notice(&mut self, room: &mut Room, origin: ServerId, notice: &RevocationNotice) {
        let RevocationNotice { user, authority_ids, known_changes } = notice;
        if origin == self.server {
            let is_known = room
                .extension
                .revocations
                .get(user)
                .is_some_and(|known| known.authority_ids.is_superset(authority_ids));
            if !is_known && known_changes.is_some() && !room.extension.recovered_notices.contains(notice) {
                room.extension.recovered_notices.push(notice.clone());
            }
        } else if user.server == self.server && room.is_private() {
            let has_unknown_change = |user: Option<&UserId>, marks: &Marks| {
                let mut changes = marks.list_changes(user, authority_ids).into_iter();
                changes.any(|change| known_changes.as_ref().is_none_or(|known| !known.contains(&change)))
            };
            let members =
                room.state.list_users().filter(|member| has_unknown_change(Some(&member.user), &member.marks));
            let marks =
                if has_unknown_change(None, &room.state.marks) { room.state.marks.clone() } else { Marks::default() };
            let changes = RoomState { description: None, marks, members: members.cloned().collect() };
            if !changes.is_empty() {
                self.send_partial_state(room, changes, &[], origin);
            }
        }
    }
}
