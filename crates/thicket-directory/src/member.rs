//! A user or a server that a room lists, and what its marks mean.

use serde::{Deserialize, Serialize};

use super::marks::{MarkKind, Marks};
use super::{ACCOUNT_ID_BITS, Access, AccountId, UserId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    Invited,
    Joined,
    Left,
    /// An administrator removed the user, or the user's server is retired.
    Removed,
    /// The user's server has no such account, or has lost it.
    Unknown,
    /// The user's account is disabled.
    Disabled,
}

impl Membership {
    /// Returns whether the room's messages reach the user, or will once the user accepts.
    pub fn is_reachable(self) -> bool {
        matches!(self, Self::Invited | Self::Joined)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Member {
    /// With an empty name, the server itself.
    pub user: UserId,
    pub marks: Marks,
}

impl Member {
    pub fn is_server(&self) -> bool {
        self.user.name.is_empty()
    }

    /// Returns whether this member makes its server receive the room.
    pub fn is_present(&self) -> bool {
        self.marks.has_active(&[MarkKind::INVITED, MarkKind::ACCEPTED]) && !self.marks.has_active(&MarkKind::EXITS)
    }

    /// Returns whether the user has left a room with `access` that the peer's next text opens again, for the same account.
    pub fn has_left_direct_room(&self, access: Option<Access>) -> bool {
        access == Some(Access::Direct) && self.get_membership(Access::Direct) == Some(Membership::Left)
    }

    /// Returns `None` if the user is known only as an author or by a role.
    pub fn get_membership(&self, access: Access) -> Option<Membership> {
        let invited = if access == Access::Direct { Membership::Joined } else { Membership::Invited };
        let is_unbanned = |tag| self.marks.list_active_tags(MarkKind::UNBANNED).any(|other| other == tag);
        let has_ended_removals = self.marks.list_active_tags(MarkKind::REMOVED).all(is_unbanned);
        let by_precedence = [
            (MarkKind::REMOVED, if has_ended_removals { Membership::Left } else { Membership::Removed }),
            (MarkKind::LEFT, Membership::Left),
            (MarkKind::UNKNOWN, Membership::Unknown),
            (MarkKind::ACCOUNT_LOST, Membership::Unknown),
            (MarkKind::DISABLED, Membership::Disabled),
            (MarkKind::ACCEPTED, Membership::Joined),
            (MarkKind::INVITED, invited),
        ];
        by_precedence.into_iter().find(|(kind, _)| self.marks.has_active(&[*kind])).map(|(_, membership)| membership)
    }

    /// For a member of a difference between two states: returns whether that invites the user, or ends an exit.
    pub fn has_invitation_mark(&self) -> bool {
        let mut marks = self.marks.iter();
        marks.any(|mark| mark.kind == MarkKind::INVITED || mark.is_cancelled && MarkKind::EXITS.contains(&mark.kind))
    }

    /// For a member of a difference between two states: returns whether that gives the user `role`.
    pub fn has_grant(&self, role: Role) -> bool {
        let [grant, revocation] = role.get_mark_kinds();
        self.marks.iter().any(|mark| mark.kind == grant || mark.kind == revocation && mark.is_cancelled)
    }

    /// For a server in a difference between two states: returns whether that only declares a subscription.
    pub fn is_subscription_only(&self) -> bool {
        self.marks.iter().all(|mark| mark.kind == MarkKind::SUBSCRIBED)
    }

    pub fn is_bound(&self) -> bool {
        self.marks.has_active(&[MarkKind::ACCOUNT])
    }

    /// Returns whether the membership belongs to `account` and to no other.
    pub fn belongs_to(&self, account: AccountId) -> bool {
        let is_account = |tag| tag & ((1 << ACCOUNT_ID_BITS) - 1) == u64::from(account.0);
        self.is_bound() && self.marks.list_active_tags(MarkKind::ACCOUNT).all(is_account)
    }

    pub fn bind_account(&mut self, account: AccountId) {
        if !self.belongs_to(account) {
            let tag = self.marks.count(&[MarkKind::ACCOUNT]) << ACCOUNT_ID_BITS | u64::from(account.0);
            self.marks.cancel(&[MarkKind::ACCOUNT]);
            self.marks.add(MarkKind::ACCOUNT, tag);
        }
    }

    pub fn accept_membership(&mut self) {
        if !self.marks.has_active(&[MarkKind::ACCEPTED]) {
            self.marks.add(MarkKind::ACCEPTED, self.marks.count(&[MarkKind::ACCEPTED]));
        }
    }

    /// Returns whether this user has the role and has not left. An open room does not record who is present.
    pub fn is_named_administrator(&self) -> bool {
        !self.is_server() && self.has_role(Role::Administrator) && !self.marks.has_active(&MarkKind::EXITS)
    }

    pub fn has_role(&self, role: Role) -> bool {
        let [grant, revocation] = role.get_mark_kinds();
        self.marks.has_active(&[grant]) && !self.marks.has_active(&[revocation, MarkKind::REMOVED])
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Role {
    /// Invites, removes, assigns roles and may always post.
    Administrator,
    /// May post in a restricted room.
    Poster,
}

impl Role {
    pub(super) const ALL: [Self; 2] = [Self::Administrator, Self::Poster];

    /// Returns the kinds that grant and revoke the role.
    pub(super) fn get_mark_kinds(self) -> [MarkKind; 2] {
        match self {
            Self::Administrator => [MarkKind::ADMINISTRATOR, MarkKind::DEMOTED],
            Self::Poster => [MarkKind::POSTER, MarkKind::MUTED],
        }
    }
}
