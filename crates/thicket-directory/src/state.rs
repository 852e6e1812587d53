//! The part of a room that its servers replicate. A record carries a part of such a state, and is merged into it.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::marks::{MarkKind, Marks};
use super::member::Member;
use super::{Description, Role, UserId};
use thicket_base::message::{RoomId, ServerId};

fn hash_user(hasher: Sha256, user: &UserId) -> Sha256 {
    hasher.chain_update(user.server.0.to_be_bytes()).chain_update([user.name.len() as u8]).chain_update(&*user.name)
}

/// Returns the tag that stands for `user` in an invitation.
pub(super) fn get_inviter_tag(user: &UserId) -> u64 {
    get_digest_prefix(hash_user(Sha256::new(), user)) >> 50
}

pub(super) fn get_digest_prefix(hasher: Sha256) -> u64 {
    u64::from_be_bytes(*hasher.finalize().first_chunk().expect("a SHA-256 digest has 32 bytes"))
}

/// Returns the ID that both users' servers derive for their direct room. A pair moves to the next `generation` when one
/// of its names passes to a new account.
pub(super) fn derive_direct_room(mut users: [&UserId; 2], generation: u8) -> RoomId {
    users.sort();
    let hasher =
        users.iter().fold(Sha256::new_with_prefix("thicket direct room"), |hasher, user| hash_user(hasher, user));
    RoomId::from_pair_hash(get_digest_prefix(hasher), generation)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RoomState {
    pub description: Option<Description>,
    pub marks: Marks,
    /// In ascending order of user, except in a record that has not been merged.
    #[serde(with = "super::member_coding")]
    pub members: Vec<Member>,
}

impl RoomState {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn find_member(&self, user: &UserId) -> Option<&Member> {
        Some(&self.members[self.members.binary_search_by(|member| member.user.cmp(user)).ok()?])
    }

    /// Adds a member without marks if `user` has no entry.
    pub fn edit_member(&mut self, user: &UserId) -> &mut Member {
        let index = self.members.binary_search_by(|member| member.user.cmp(user)).unwrap_or_else(|index| {
            self.members.reserve_exact(1);
            self.members.insert(index, Member { user: user.clone(), marks: Marks::default() });
            index
        });
        &mut self.members[index]
    }

    /// Lists the entries of `server` and its users.
    pub fn list_server_members(&self, server: ServerId) -> impl Iterator<Item = &Member> + Clone {
        let start = self.members.partition_point(|member| member.user.server < server);
        self.members[start..].iter().take_while(move |member| member.user.server == server)
    }

    pub fn list_users(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| !member.is_server())
    }

    /// An administrator whose account is lost or disabled counts, so the room does not pass to everybody.
    pub fn has_named_administrator(&self) -> bool {
        self.list_users().any(|member| member.is_present() && member.has_role(Role::Administrator))
    }

    /// Adds the administrators of the whole `state` to this part of it, if the part ends a role or the membership of one.
    /// Its receiver would otherwise take the room for one without administrators, in which every member acts as one.
    pub fn add_remaining_administrators(&mut self, state: &Self) {
        let is_former_administrator = |member: &Member| {
            (member.marks.has_active(&MarkKind::EXITS) || member.marks.has_active(&[MarkKind::DEMOTED]))
                && state
                    .find_member(&member.user)
                    .is_some_and(|known| known.marks.count(&[MarkKind::ADMINISTRATOR]) > 0)
        };
        if self.list_users().any(is_former_administrator) {
            for member in state.members.iter().filter(|member| member.is_named_administrator()) {
                let marks = member.marks.iter().filter(|mark| MarkKind::AUTHORITY.contains(&mark.kind));
                self.edit_member(&member.user).marks.merge(&marks.collect());
            }
        }
    }

    pub fn has_server(&self, server: ServerId) -> bool {
        self.list_server_members(server).any(Member::is_present)
    }

    pub fn list_servers(&self) -> BTreeSet<ServerId> {
        self.members.iter().filter(|member| member.is_present()).map(|member| member.user.server).collect()
    }

    /// Also lists the servers that have left.
    pub fn list_known_servers(&self) -> BTreeSet<ServerId> {
        self.members.iter().map(|member| member.user.server).collect()
    }

    pub fn count_exits(&self, server: ServerId) -> u64 {
        self.list_server_members(server).map(|member| member.marks.count(&MarkKind::EXITS)).sum()
    }

    /// Returns whether `server` has declared a subscription since it last may have left.
    pub fn is_subscribed(&self, server: ServerId) -> bool {
        self.find_member(&UserId::from_server(server)).is_some_and(|member| {
            member.marks.list_active_tags(MarkKind::SUBSCRIBED).any(|tag| tag == self.count_exits(server))
        })
    }

    /// Like [`Self::is_subscribed`], but also if the subscription follows exits that this state lacks.
    pub fn has_subscribed_since_exits(&self, server: ServerId) -> bool {
        self.find_member(&UserId::from_server(server)).is_some_and(|member| {
            member.marks.list_active_tags(MarkKind::SUBSCRIBED).any(|tag| tag >= self.count_exits(server))
        })
    }

    pub fn merge(&mut self, other: &Self) {
        self.description = self.description.take().max(other.description.clone());
        self.marks.merge(&other.marks);
        for member in &other.members {
            self.edit_member(&member.user).marks.merge(&member.marks);
        }
    }

    /// Returns the least state whose merge into `base` has the same result as that of `self`.
    pub fn get_difference(&self, base: &Self) -> Self {
        let find_difference = |member: &Member| match base.find_member(&member.user) {
            None => Some(member.clone()),
            Some(known) => Some(Member { user: member.user.clone(), marks: member.marks.get_difference(&known.marks) })
                .filter(|member| !member.marks.is_empty()),
        };
        Self {
            description: self.description.clone().filter(|_| self.description > base.description),
            marks: self.marks.get_difference(&base.marks),
            members: self.members.iter().filter_map(find_difference).collect(),
        }
    }
}
