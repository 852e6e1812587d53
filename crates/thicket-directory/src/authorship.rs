//! Identifies the administrator behind a change, so that `revocations` can undo it.

use std::collections::BTreeSet;

use serde::Serialize;
use sha2::{Digest, Sha256};

use super::marks::{Mark, MarkKind};
use super::member::Member;
use super::record::encode_value;
use super::state::{RoomState, get_digest_prefix};
use super::{Room, UserId};

/// The low bits of the tag of a [`MarkKind::AUTHOR`] mark are an *authority ID*, and the others a counter.
pub(super) const AUTHORITY_ID_BITS: u32 = 20;

pub(super) fn get_authority_id(tag: u64) -> u64 {
    tag & ((1 << AUTHORITY_ID_BITS) - 1)
}

fn derive_authority_id(content: &impl Serialize) -> u64 {
    get_digest_prefix(Sha256::new_with_prefix(encode_value(content))) >> (u64::BITS - AUTHORITY_ID_BITS)
}

impl Member {
    fn count_ended_revocations(&self) -> usize {
        let is_ended = |mark: &Mark| mark.is_cancelled && [MarkKind::REMOVED, MarkKind::DEMOTED].contains(&mark.kind);
        self.marks.iter().filter(is_ended).count()
    }

    /// Counts the undone invitations and appointments.
    pub fn count_reversals(&self) -> usize {
        let is_reversal = |mark: &Mark| {
            [MarkKind::REMOVED, MarkKind::DEMOTED].contains(&mark.kind)
                && self.marks.list_active_tags(MarkKind::AUTHOR).any(|tag| tag == mark.tag)
        };
        self.marks.iter().filter(is_reversal).count()
    }

    fn derive_authority_id(&self, ended_count: usize, reversal_count: usize) -> u64 {
        match reversal_count {
            0 => derive_authority_id(&(&self.user, ended_count)),
            _ => derive_authority_id(&(&self.user, ended_count, reversal_count)),
        }
    }

    /// Identifies this user until a removal or a demotion is ended, or a grant is undone.
    pub(super) fn compute_authority_id(&self) -> u64 {
        self.derive_authority_id(self.count_ended_revocations(), self.count_reversals())
    }

    /// Lists the present and the earlier results of [`Self::compute_authority_id`].
    pub(super) fn list_authority_ids(&self) -> BTreeSet<u64> {
        self.list_authority_ids_before(self.count_reversals() + 1)
    }

    /// Lists those of a server that knows fewer than `reversal_count` reversals.
    pub(super) fn list_authority_ids_before(&self, reversal_count: usize) -> BTreeSet<u64> {
        let list_ids = |ended_count| (0..reversal_count).map(move |count| self.derive_authority_id(ended_count, count));
        (0..=self.count_ended_revocations()).flat_map(list_ids).collect()
    }
}

impl Room {
    /// Returns the marks that show who has invited and appointed `user`, and those administrators in turn. What that user does may
    /// overtake their records, except in a signed room.
    pub(super) fn select_provenance(&self, user: &UserId) -> RoomState {
        let has_author = |member: &&Member| member.marks.has_active(&[MarkKind::AUTHOR]) && !self.is_signed();
        let mut members = Vec::from_iter(self.state.find_member(user).filter(has_author));
        let mut provenance = RoomState::default();
        while let Some(member) = members.pop() {
            let marks = member.marks.iter().filter(|mark| MarkKind::AUTHORITY.contains(&mark.kind));
            provenance.edit_member(&member.user).marks = marks.collect();
            let author_ids = BTreeSet::from_iter(member.marks.list_active_tags(MarkKind::AUTHOR).map(get_authority_id));
            // A former administrator's exit would need the remaining administrators.
            let is_author = |other: &&Member| {
                provenance.find_member(&other.user).is_none()
                    && self.is_administrator(&other.user)
                    && !other.list_authority_ids().is_disjoint(&author_ids)
            };
            members.extend(self.state.list_users().filter(has_author).filter(is_author));
        }
        provenance
    }
}
