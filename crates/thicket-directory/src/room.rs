//! One server's view of a room, and the questions that the application asks of it.

use std::collections::BTreeSet;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};

use super::keys::RoomKey;
use super::local_state::{LocalState, RoomExtension, Task};
use super::marks::{Mark, MarkKind};
use super::member::Member;
use super::state::{RoomState, get_inviter_tag};
use super::{Access, AccountId, Description, Membership, Role, RoomSeed, UserId};
use thicket_base::copy_on_write::CopyOnWrite;
use thicket_base::message::{RoomId, ServerId};

/// It is above every random tag.
const FIRST_OVERRIDE_TAG: u64 = 1 << 21;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Room {
    pub(super) id: RoomId,
    pub(super) state: RoomState,
    /// In the order in which this server learned them.
    pub(super) keys: Vec<RoomKey>,
    pub(super) local: CopyOnWrite<LocalState>,
    #[serde(skip)]
    pub(super) extension: CopyOnWrite<RoomExtension>,
    #[serde(skip)]
    pub(super) seed: Option<Arc<RoomSeed>>,
}

/// A user that a room lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemberStatus {
    pub user: UserId,
    /// `None` in an open room unless the user was removed, since its other servers are not told who joins.
    pub membership: Option<Membership>,
    pub is_administrator: bool,
    /// Whether the user was named as one who may post while the room is restricted.
    pub is_poster: bool,
    pub inviter: Option<UserId>,
    /// Rises with each change to the user's membership or roles.
    pub revision: u32,
}

impl Room {
    pub(super) fn new(id: RoomId) -> Self {
        // A server lists every seeded room of the federation, and has no state of its own for most of them.
        static DEFAULTS: LazyLock<(CopyOnWrite<LocalState>, CopyOnWrite<RoomExtension>)> =
            LazyLock::new(Default::default);
        let (local, extension) = DEFAULTS.clone();
        Self { id, state: RoomState::default(), keys: Vec::new(), local, extension, seed: None }
    }

    pub fn get_seed(&self) -> Option<&Arc<RoomSeed>> {
        self.seed.as_ref()
    }

    pub fn get_id(&self) -> RoomId {
        self.id
    }

    /// Returns whether other servers may have messages from before the part that this server has fetched.
    pub fn has_earlier_messages(&self) -> bool {
        self.local.truncation.is_some() || self.extension.is_history_truncated
    }

    /// Returns whether messages between those that this server has shown of the open room may be missing.
    pub fn has_interrupted_backfill(&self) -> bool {
        self.extension.has_interrupted_backfill
    }

    pub(super) fn has_unserved_members(&self) -> bool {
        self.extension.has_unforwarded_messages
            || self.extension.tasks.keys().any(|&server| self.state.has_server(server))
    }

    /// Returns the task for `server`, whose pass over the history then starts again.
    pub(super) fn edit_task(&mut self, server: ServerId) -> &mut Task {
        let task = self.extension.tasks.entry(server).or_default();
        task.examined_rank = None;
        task
    }

    /// Returns the origins whose earlier messages this server has requested. The requests may be complete.
    pub fn list_backfilled_origins(&self) -> &[ServerId] {
        self.local.subscription.as_ref().map_or(&[], |subscription| &subscription.backfilled_origins)
    }

    /// Returns `None` until the creator's record or an invitation has arrived.
    pub fn get_description(&self) -> Option<&Description> {
        self.seed.as_ref().map(|seed| &seed.description).or(self.state.description.as_ref())
    }

    pub fn get_access(&self) -> Option<Access> {
        self.get_description().map(|description| description.access)
    }

    /// Returns whether the coalition's key, and not the room's users, decides its servers and administrators.
    pub fn is_seeded(&self) -> bool {
        self.id.is_seeded()
    }

    /// Returns whether every message and change carries its origin's signature.
    pub fn is_signed(&self) -> bool {
        self.id.has_flag(RoomId::SIGNED_FLAG) || self.seed.as_ref().is_some_and(|seed| seed.is_signed)
    }

    /// A room of which only a key is known is private too.
    pub fn is_private(&self) -> bool {
        self.get_access().map_or(!self.keys.is_empty(), |access| access != Access::Open)
    }

    /// Returns whether this is a known private room of `server` alone.
    pub(super) fn is_local(&self, server: ServerId) -> bool {
        self.get_description().is_some()
            && self.is_private()
            && self.has_server(server)
            && self.state.members.iter().all(|member| member.user.server == server || !member.is_present())
    }

    pub fn has_server(&self, server: ServerId) -> bool {
        self.seed.as_ref().map_or_else(|| self.state.has_server(server), |seed| seed.servers.contains(&server))
    }

    /// Returns the servers at which a message sent now is due.
    pub fn list_servers(&self) -> BTreeSet<ServerId> {
        self.seed.as_ref().map_or_else(|| self.state.list_servers(), |seed| seed.servers.clone())
    }

    /// Returns the servers that are or were in the room, and so may have written in it. Never use it for access.
    pub fn list_past_servers(&self) -> BTreeSet<ServerId> {
        self.seed.as_ref().map_or_else(|| self.state.list_known_servers(), |seed| &seed.servers | &seed.past_servers)
    }

    pub fn count_servers(&self) -> usize {
        self.seed.as_ref().map_or_else(|| self.state.list_servers().len(), |seed| seed.servers.len())
    }

    /// Returns whether this server receives the room, or has received messages of it before its invitation.
    pub fn is_received(&self, server: ServerId) -> bool {
        let has_exited = |member: &Member| member.marks.has_active(&MarkKind::EXITS);
        self.has_server(server) || !self.keys.is_empty() && !self.state.list_server_members(server).any(has_exited)
    }

    /// Returns `None` if `user` was never in this room, and in an open room for every user who is not removed.
    pub fn get_membership(&self, user: &UserId) -> Option<Membership> {
        self.find_user(user)?.get_membership(self.get_access()?)
    }

    /// Like [`Self::get_membership`], but `None` if the membership belongs to another account than `account`.
    pub fn get_account_membership(&self, user: &UserId, account: AccountId) -> Option<Membership> {
        self.get_membership(user).filter(|_| self.find_user(user).is_some_and(|member| member.belongs_to(account)))
    }

    fn find_user(&self, user: &UserId) -> Option<&Member> {
        self.state.find_member(user).filter(|member| !member.is_server())
    }

    /// Returns whether an administrator has removed `user`, and has not invited the user since.
    pub fn is_removed(&self, user: &UserId) -> bool {
        !self.is_seeded_administrator(user)
            && self.find_user(user).is_some_and(|member| member.marks.has_active(&[MarkKind::REMOVED]))
    }

    /// Returns whether this private room has an invitation or a membership for the name of `user`, with whichever account.
    pub fn has_user(&self, user: &UserId) -> bool {
        self.find_user(user).is_some_and(Member::is_present)
    }

    pub fn has_removed_user(&self, server: ServerId) -> bool {
        self.state.list_server_members(server).any(|member| self.is_removed(&member.user))
    }

    fn is_seeded_administrator(&self, user: &UserId) -> bool {
        self.seed.as_ref().is_some_and(|seed| seed.administrators.contains(user))
    }

    /// While a room has no administrator, each joined user of an invite-only room acts as one, and so does each user of
    /// the server that created an open room.
    pub fn is_administrator(&self, user: &UserId) -> bool {
        let is_joined = |member: &Member| member.get_membership(Access::InviteOnly) == Some(Membership::Joined);
        let is_named = |member: &Member| member.has_role(Role::Administrator);
        match self.get_access() {
            _ if self.is_seeded() => self.is_seeded_administrator(user),
            _ if self.extension.lost_roles.contains(&(user.clone(), Role::Administrator)) => false,
            Some(Access::Open) if self.state.list_users().any(is_named) => self.find_user(user).is_some_and(is_named),
            Some(Access::Open) => self.id.get_creator() == Some(user.server) && !self.is_removed(user),
            Some(Access::InviteOnly) => self.find_user(user).is_some_and(|member| {
                if is_named(member) {
                    member.is_present()
                } else {
                    is_joined(member) && !self.state.has_named_administrator()
                }
            }),
            Some(Access::Direct) | None => false,
        }
    }

    /// Returns whether only administrators and named posters may post.
    pub fn is_restricted(&self) -> bool {
        // The previous release's overrides name no version, so any mark overrides a seed that has no `unrestricted_version`.
        let version = self.seed.as_ref().and_then(|seed| seed.unrestricted_version);
        let min_tag = version.map_or(0, |version| FIRST_OVERRIDE_TAG + u64::from(version) + 1);
        let is_override = |mark: Mark| mark.kind == MarkKind::RESTRICTED && mark.tag >= min_tag;
        self.state.marks.has_active(&[MarkKind::RESTRICTED])
            || self.seed.as_ref().is_some_and(|seed| seed.is_restricted) && !self.state.marks.iter().any(is_override)
    }

    /// Returns the tag of the cancelled mark that overrides the present restriction of the seed, and no later one.
    pub(super) fn get_override_tag(&self) -> u64 {
        self.seed.as_ref().map_or(0, |seed| FIRST_OVERRIDE_TAG + u64::from(seed.version))
    }

    fn is_poster(&self, user: &UserId) -> bool {
        self.find_user(user).is_some_and(|member| member.has_role(Role::Poster))
            && !self.extension.lost_roles.contains(&(user.clone(), Role::Poster))
    }

    /// Does not check that `user` has joined.
    pub fn may_post(&self, user: &UserId) -> bool {
        !self.is_removed(user) && (!self.is_restricted() || self.is_poster(user) || self.is_administrator(user))
    }

    /// Returns the other user of a direct room. `name` is the user of `server`, or `None` for any of them.
    pub fn find_peer(&self, server: ServerId, name: Option<&str>) -> Option<&UserId> {
        let users = self.state.list_users().filter(|_| self.get_access() == Some(Access::Direct));
        let peers = users.map(|member| &member.user).filter(|user| user.server != server || Some(&*user.name) != name);
        peers.min_by_key(|user| user.server == server)
    }

    /// Lists the past and present users of a private room, and those with a role or a removal in an open room.
    pub fn list_members(&self) -> Vec<MemberStatus> {
        let listed = self.state.list_users().filter(|member| !member.marks.is_empty()).map(|member| &member.user);
        let users: BTreeSet<_> = listed.chain(self.seed.iter().flat_map(|seed| &seed.administrators)).collect();
        let inviters: Vec<_> = users.iter().map(|&user| (get_inviter_tag(user), user)).collect();
        let describe_user = |user: &UserId| {
            let marks = self.find_user(user).map(|member| member.marks.clone()).unwrap_or_default();
            let find_inviter = |tag| inviters.iter().find(|(other, _)| *other == tag).map(|(_, user)| (*user).clone());
            MemberStatus {
                user: user.clone(),
                membership: self.get_membership(user).filter(|_| !self.is_seeded_administrator(user)),
                is_administrator: self.is_administrator(user),
                is_poster: self.is_poster(user),
                inviter: marks.list_active_tags(MarkKind::INVITED).find_map(find_inviter),
                revision: marks.iter().map(|mark| 1 + u32::from(mark.is_cancelled)).sum(),
            }
        };
        users.into_iter().map(describe_user).collect()
    }

    /// Returns whether two servers agree on everything that is replicated.
    pub fn has_same_state(&self, other: &Self) -> bool {
        let list_marked = |room: &Self| -> Vec<Member> {
            room.state.members.iter().filter(|member| !member.marks.is_empty()).cloned().collect()
        };
        (&self.state.description, &self.state.marks) == (&other.state.description, &other.state.marks)
            && list_marked(self) == list_marked(other)
    }

    /// Replaces the state by a later one that this server has derived, and queues the difference for the other servers.
    pub(super) fn apply_own_state(&mut self, state: RoomState) {
        self.local.unsent.merge(&state.get_difference(&self.state));
        self.state = state;
    }

    /// Merges `difference`, which has only new marks, into a private room.
    pub(super) fn merge_difference(&mut self, difference: &RoomState) {
        self.state.merge(difference);
        let leavers = difference.list_users().filter(|member| member.marks.has_active(&[MarkKind::LEFT]));
        self.local.leave_recipients.extend(leavers.map(|member| member.user.server));
    }
}
