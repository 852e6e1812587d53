//! Undoes what a removed administrator has done without knowledge of the removal, and without the remover's knowledge.
//!
//! Each change of an administrator whom another server can remove has a [`MarkKind::AUTHOR`] mark, which travels with the state.
//! The remover's server reverses each such change that is new to it, so no clock is involved, and a repeated record has no
//! effect. Removals of other users stand. Of two administrators who remove each other, the one of the senior server stays.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::marks::{Mark, MarkKind, Marks};
use super::record::encode_value;
use super::state::{Member, RoomState, get_digest_prefix};
use super::{Directory, Membership, Role, Room, UserId};
use crate::message::{Priority, ServerId};

/// The low bits of the tag of a [`MarkKind::AUTHOR`] mark are an *authority ID*, and the others a counter.
const AUTHORITY_ID_BITS: u32 = 20;

/// What this server knows of a user whose changes it undoes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Revocation {
    /// Those of the user until the removal, since the user's server may lack any of the later grants.
    authority_ids: BTreeSet<u64>,
    /// The local user who has made the removal.
    revoker: UserId,
    /// Whether the user's removal of `revoker` is undone too.
    protects_revoker: bool,
    /// If the removed user is the senior one, the authority ID of the reversals. That user's server undoes them if it has removed
    /// `revoker` too.
    reversal_id: Option<u64>,
}

fn derive_authority_id(content: &impl Serialize) -> u64 {
    get_digest_prefix(Sha256::new_with_prefix(encode_value(content))) >> (u64::BITS - AUTHORITY_ID_BITS)
}

impl Member {
    fn count_ended_revocations(&self) -> usize {
        let is_ended = |mark: &Mark| mark.is_cancelled && [MarkKind::REMOVED, MarkKind::DEMOTED].contains(&mark.kind);
        self.marks.iter().filter(is_ended).count()
    }

    /// Identifies this user until a removal or a demotion is ended.
    fn compute_authority_id(&self) -> u64 {
        derive_authority_id(&(&self.user, self.count_ended_revocations()))
    }

    /// Lists the present and the earlier results of [`Self::compute_authority_id`].
    fn list_authority_ids(&self) -> BTreeSet<u64> {
        (0..=self.count_ended_revocations()).map(|count| derive_authority_id(&(&self.user, count))).collect()
    }
}

impl Marks {
    fn add_author(&mut self, authority_id: u64) {
        self.add(MarkKind::AUTHOR, self.count(&[MarkKind::AUTHOR]) << AUTHORITY_ID_BITS | authority_id);
    }

    /// Cancels the marks of `kind` that `change` adds.
    fn cancel_added_marks(&mut self, change: &Self, kind: MarkKind) {
        change.list_active_tags(kind).for_each(|tag| self.merge_mark(Mark { kind, tag, is_cancelled: true }));
    }
}

/// If all authors of `change` have an entry in `revocations`, returns one such entry, and the tag for the marks that undo `change`.
/// The tag is the same after a rollback, so a removal that an invitation has ended since stays ended.
fn find_revocation(revocations: &BTreeMap<UserId, Revocation>, change: &Marks) -> Option<(Revocation, u64)> {
    let find_entry = |tag: u64| {
        let authority_id = tag & ((1 << AUTHORITY_ID_BITS) - 1);
        Some((revocations.values().find(|revocation| revocation.authority_ids.contains(&authority_id))?, tag))
    };
    let entries = change.list_active_tags(MarkKind::AUTHOR).map(find_entry).collect::<Option<Vec<_>>>()?;
    entries.last().map(|&(revocation, tag)| (revocation.clone(), tag))
}

impl Room {
    /// The lower result belongs to the senior server.
    fn get_seniority(&self, server: ServerId) -> (bool, ServerId) {
        (self.id.get_creator() != Some(server), server)
    }

    /// Adds the marks of `author` to `state`, which is the result of that user's change. If that removes another server's
    /// user and `is_current`, records the revocation. A state that is not current may lack changes that are long valid.
    pub(super) fn record_own_change(&mut self, author: &UserId, state: &mut RoomState, is_current: bool) {
        let difference = state.get_difference(&self.state);
        if self.is_seeded() || !self.needs_authority(author.server, &difference) {
            return;
        }
        let is_remote = |member: &&Member| member.user.server != author.server;
        let is_unadministered = self.is_private() && !self.state.has_named_administrator();
        let is_removal = |change: &&Member| is_current && change.marks.has_active(&[MarkKind::REMOVED]);
        for Member { user, .. } in difference.list_users().filter(is_remote).filter(is_removal) {
            let mut authority_ids = state.edit_member(user).list_authority_ids();
            // A room that all members administer is lost to nobody, so both removals stand there.
            let protects_revoker =
                !is_unadministered && self.get_seniority(author.server) < self.get_seniority(user.server);
            authority_ids.extend(protects_revoker.then(|| derive_authority_id(&(user, author))));
            let reversal_id = (!protects_revoker).then(|| derive_authority_id(&(author, user)));
            let revocation = Revocation { authority_ids, revoker: author.clone(), protects_revoker, reversal_id };
            self.extension.revocations.insert(user.clone(), revocation);
        }
        let may_revoke = |member: &Member| is_unadministered || member.marks.count(&[MarkKind::ADMINISTRATOR]) > 0;
        let is_revocable = self.is_administrator(author)
            && (state.list_users().filter(is_remote).any(may_revoke)
                || state.list_users().any(|member| member.marks.has_active(&[MarkKind::AUTHOR])));
        if let Some(authority_id) =
            self.state.find_member(author).filter(|_| is_revocable).map(Member::compute_authority_id)
        {
            self.local.unsent.merge(&self.select_provenance(author));
            difference.list_users().for_each(|change| state.edit_member(&change.user).marks.add_author(authority_id));
            if !difference.marks.is_empty() {
                state.marks.add_author(authority_id);
            }
        }
    }

    /// Returns the marks that show who has invited and appointed `user`. What that user does may overtake their records, except in
    /// a signed room.
    pub(super) fn select_provenance(&self, user: &UserId) -> RoomState {
        let member = self.state.find_member(user).filter(|member| member.marks.has_active(&[MarkKind::AUTHOR]));
        let select_marks = |member: &Member| {
            let marks = member.marks.iter().filter(|mark| MarkKind::AUTHORITY.contains(&mark.kind));
            Member { user: user.clone(), marks: marks.collect() }
        };
        let members = Vec::from_iter(member.filter(|_| !self.is_signed()).map(select_marks));
        RoomState { members, ..RoomState::default() }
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
        // The user's server may have undone an invitation of the revoker's.
        for tag in change.marks.list_active_tags(MarkKind::REMOVED) {
            if marks.list_active_tags(MarkKind::AUTHOR).any(|author_tag| author_tag == tag) {
                marks.merge_mark(Mark { kind: MarkKind::REMOVED, tag, is_cancelled: true });
            }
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
        if room.extension.revocations.is_empty() || room.state == previous.state {
            return;
        }
        let (difference, mut state) = (room.state.get_difference(&previous.state), room.state.clone());
        let mut revocations = std::mem::take(&mut room.extension.revocations);
        // A new appointment corrects the removal.
        revocations.retain(|user, revocation| {
            !previous.state.find_member(user).is_some_and(|member| {
                member.is_named_administrator() && !revocation.authority_ids.contains(&member.compute_authority_id())
            })
        });
        let (mut changes, mut restored_users) = (Vec::from_iter(difference.list_users()), Vec::new());
        // An undone invitation or appointment revokes its user, whose changes may be in the same record.
        loop {
            let find_change =
                |(index, change): (usize, &&Member)| Some((index, find_revocation(&revocations, &change.marks)?));
            let Some((index, (revocation, tag))) = changes.iter().enumerate().find_map(find_change) else { break };
            let change = changes.swap_remove(index);
            let marks = &mut state.edit_member(&change.user).marks;
            if change.user == revocation.revoker && change.marks.has_active(&[MarkKind::REMOVED]) {
                if !revocation.protects_revoker {
                    // The revoker has lost a mutual removal, so the other user's changes stand.
                    revocations.retain(|_, other| other.reversal_id != revocation.reversal_id);
                    room.extension.revocations = revocations;
                    return self.undo_revoked_changes(room, previous);
                }
                marks.cancel_added_marks(&change.marks, MarkKind::REMOVED);
                restored_users.push(change.user.clone());
            }
            let is_empowered = room.undo_member_change(previous, change, tag, marks);
            if room.state.find_member(&change.user).is_some_and(|member| member.marks != *marks) {
                revocation.reversal_id.into_iter().for_each(|id| marks.add_author(id));
            }
            if is_empowered {
                let authority_ids = state.edit_member(&change.user).list_authority_ids();
                revocations
                    .insert(change.user.clone(), Revocation { authority_ids, protects_revoker: true, ..revocation });
            }
        }
        if let Some((revocation, tag)) = find_revocation(&revocations, &difference.marks) {
            if !previous.is_restricted() {
                state.marks.cancel_added_marks(&difference.marks, MarkKind::RESTRICTED);
            } else if !room.is_restricted() {
                state.marks.add(MarkKind::RESTRICTED, tag);
            }
            if state.marks != room.state.marks {
                revocation.reversal_id.into_iter().for_each(|id| state.marks.add_author(id));
            }
        }
        room.extension.revocations.clone_from(&revocations);
        if state == room.state {
            return;
        }
        room.apply_own_state(state);
        if self.table.is_closed(room) {
            return;
        }
        self.send_unsent_state(room, &[], Priority::Urgent);
        // A revoked user's server that has left is no recipient of that record, and may have invited others.
        let mut servers = Vec::from_iter(revocations.keys().map(|user| user.server));
        servers.dedup();
        servers.retain(|&server| room.is_private() && !room.has_server(server));
        for user in &restored_users {
            servers.iter().for_each(|&server| self.send_member_notice(room, user, server));
        }
    }
}
