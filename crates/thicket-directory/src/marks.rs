//! The facts from which membership and rights are derived.
//!
//! A mark is only ever added and then cancelled, so merging is a union, and its result depends on no order or clock.
//! Whatever takes access away adds a mark with a new tag. Whatever gives access cancels the marks that its author knows.
//! A removal therefore wins over every change that was made without knowledge of it, after a restore too.

use serde::{Deserialize, Serialize};

/// A number rather than an enum, so that a server keeps and passes on the kinds of later versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(super) struct MarkKind(pub u8);

impl MarkKind {
    /// The tag identifies the inviter.
    pub const INVITED: Self = Self(0);
    pub const ACCEPTED: Self = Self(1);
    /// The low [`ACCOUNT_ID_BITS`](super::ACCOUNT_ID_BITS) of the tag are the account that the membership belongs to.
    pub const ACCOUNT: Self = Self(2);
    pub const LEFT: Self = Self(3);
    pub const REMOVED: Self = Self(4);
    /// The user's server had no account of that name when the invitation arrived.
    pub const UNKNOWN: Self = Self(5);
    pub const DISABLED: Self = Self(6);
    /// The user's server no longer has the account that the membership belongs to.
    pub const ACCOUNT_LOST: Self = Self(7);
    pub const ADMINISTRATOR: Self = Self(8);
    pub const DEMOTED: Self = Self(9);
    pub const POSTER: Self = Self(10);
    pub const MUTED: Self = Self(11);
    /// On a room: only administrators and posters may post.
    pub const RESTRICTED: Self = Self(12);
    /// On a server: the trees bring it the room's messages. The tag is the number of its exits at the time.
    pub const SUBSCRIBED: Self = Self(13);
    /// On a user or a room: the tag identifies the administrator who has made a change to it; see `revocations`.
    pub const AUTHOR: Self = Self(14);
    /// In a private room: the removal with this tag counts as a leave. It stays in force, since only an invitation gives access.
    pub const UNBANNED: Self = Self(15);
    /// In an invite-only room: the tag encodes the boundary at which a membership starts or ends; see `spans`.
    pub const SPAN_START: Self = Self(16);
    pub const SPAN_END: Self = Self(17);
    /// On an invite-only room whose memberships all have a start. The tag is 1 if it hides earlier messages, and otherwise 0.
    pub const HISTORY: Self = Self(18);

    /// The kinds that end a membership.
    pub const EXITS: [Self; 3] = [Self::LEFT, Self::REMOVED, Self::UNKNOWN];
    /// The kinds that interrupt a membership. The user's server goes on receiving the room.
    pub const SUSPENSIONS: [Self; 2] = [Self::DISABLED, Self::ACCOUNT_LOST];
    /// The kinds that take access or a role away.
    pub const RESTRICTIONS: [Self; 10] = [
        Self::SPAN_END,
        Self::HISTORY,
        Self::LEFT,
        Self::REMOVED,
        Self::UNKNOWN,
        Self::DISABLED,
        Self::ACCOUNT_LOST,
        Self::DEMOTED,
        Self::MUTED,
        Self::RESTRICTED,
    ];
    /// The kinds that decide whether a member is an administrator, since when, and by whose change.
    pub const AUTHORITY: [Self; 10] = [
        Self::SPAN_START,
        Self::SPAN_END,
        Self::INVITED,
        Self::ACCEPTED,
        Self::LEFT,
        Self::REMOVED,
        Self::UNKNOWN,
        Self::ADMINISTRATOR,
        Self::DEMOTED,
        Self::AUTHOR,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Mark {
    pub kind: MarkKind,
    pub tag: u64,
    pub is_cancelled: bool,
}

/// In ascending order of kind and tag, except in a record that has not been merged.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Marks(Vec<Mark>);

impl FromIterator<Mark> for Marks {
    fn from_iter<T: IntoIterator<Item = Mark>>(iterator: T) -> Self {
        let mut marks = Self::default();
        iterator.into_iter().for_each(|mark| marks.merge_mark(mark));
        marks
    }
}

impl Marks {
    pub fn iter(&self) -> impl Iterator<Item = Mark> + Clone {
        self.0.iter().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn find_index(&self, mark: Mark) -> Result<usize, usize> {
        self.0.binary_search_by_key(&(mark.kind, mark.tag), |other| (other.kind, other.tag))
    }

    pub fn merge_mark(&mut self, mark: Mark) {
        match self.find_index(mark) {
            Ok(index) => self.0[index].is_cancelled |= mark.is_cancelled,
            Err(index) => {
                self.0.reserve_exact(1);
                self.0.insert(index, mark);
            }
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|mark| self.merge_mark(mark));
    }

    pub fn add(&mut self, kind: MarkKind, tag: u64) {
        self.merge_mark(Mark { kind, tag, is_cancelled: false });
    }

    /// Cancels every mark of `kinds`.
    pub fn cancel(&mut self, kinds: &[MarkKind]) {
        self.0.iter_mut().for_each(|mark| mark.is_cancelled |= kinds.contains(&mark.kind));
    }

    /// Lists the tags of the marks of `kind` that are not cancelled.
    pub fn list_active_tags(&self, kind: MarkKind) -> impl Iterator<Item = u64> {
        self.iter().filter(move |mark| mark.kind == kind && !mark.is_cancelled).map(|mark| mark.tag)
    }

    /// Returns whether a mark of one of `kinds` is not cancelled.
    pub fn has_active(&self, kinds: &[MarkKind]) -> bool {
        self.iter().any(|mark| !mark.is_cancelled && kinds.contains(&mark.kind))
    }

    /// Counts the marks of `kinds`, cancelled or not.
    pub fn count(&self, kinds: &[MarkKind]) -> u64 {
        self.iter().filter(|mark| kinds.contains(&mark.kind)).count() as u64
    }

    /// Returns the marks whose merge would change `base`.
    pub fn get_difference(&self, base: &Self) -> Self {
        let is_new = |mark: &Mark| {
            base.find_index(*mark).ok().is_none_or(|index| mark.is_cancelled && !base.0[index].is_cancelled)
        };
        Self(self.iter().filter(is_new).collect())
    }
}
