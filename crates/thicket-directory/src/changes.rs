//! Checks a user's request against a room, and works out the state that follows from it.

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::RngExt;

use super::marks::MarkKind;
use super::names::{NameError, normalize_room_name};
use super::record::encode_value;
use super::state::{RoomState, derive_direct_room, get_inviter_tag};
use super::{Access, AccountId, Description, Directory, Membership, Role, Room, UserId};
use thicket_base::message::{Draft, LogId, Message, MessageId, MessageKind, Priority, RoomId, ServerId};
use thicket_base::storage::Store;
use thicket_base::time::Instant;

/// The most users that a private room lists, those who have left included.
const MAX_MEMBER_COUNT: usize = 10_000;

#[derive(Clone, Debug, PartialEq)]
pub enum Change {
    Join,
    /// For an open room this makes the server leave, so request it only for the last local user.
    Leave,
    /// In an open room this only ends a removal.
    Invite(UserId),
    /// The user cannot join again without an invitation.
    Remove(UserId),
    /// In an invite-only room, turns a removal into a leave. The user still needs an invitation.
    Unban(UserId),
    SetRole {
        user: UserId,
        role: Role,
        is_granted: bool,
    },
    /// Sets whether only administrators and users with [`Role::Poster`] may post.
    SetRestricted(bool),
}

/// What is fixed at a room's creation, besides its [`Description`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RoomOptions {
    /// Whether every message and change of the room carries its origin's signature.
    pub is_signed: bool,
    /// See [`Room::hides_earlier_messages`]. It has no effect on a direct room, whose users are both invited at its creation.
    pub hides_earlier_messages: bool,
}

/// What an operator has done to a local account.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccountChange {
    Added,
    Disabled,
    Enabled,
    /// The account is given the private rooms and the roles of the earlier accounts with its name, or only the private room specified.
    Reclaimed(Option<RoomId>),
    /// The account has turned out to be older than a rollback. It is given the roles and the unanswered invitations of its name.
    Confirmed,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RoomError {
    #[error(transparent)]
    InvalidName(#[from] NameError),
    #[error("the room is unknown")]
    UnknownRoom,
    #[error("this server is not in the room")]
    ServerNotInRoom,
    #[error("server {} is retired or not in the roster", .0.0)]
    UnknownServer(ServerId),
    #[error("user {0:?} has no account on this server")]
    UnknownUser(Arc<str>),
    #[error("user {0:?} is not in the room")]
    NotMember(Arc<str>),
    #[error("the room is private, and user {0:?} has no invitation")]
    NotInvited(Arc<str>),
    #[error("user {0:?} was removed from the room, and needs an administrator's invitation")]
    Removed(Arc<str>),
    #[error("user {0:?} is not an administrator of the room")]
    NotAdministrator(Arc<str>),
    #[error("only administrators and the users whom they name may post in the room, and user {0:?} is neither")]
    NotPoster(Arc<str>),
    #[error("the message cannot reach user {0:?}, whose account is unknown or disabled, or whose server is retired")]
    Unreachable(Arc<str>),
    #[error("message {0} is not in the room on this server")]
    UnknownTarget(MessageId),
    #[error("message {0} was withdrawn")]
    Withdrawn(MessageId),
    #[error("user {0:?} did not write message {1}")]
    NotAuthor(Arc<str>, MessageId),
    #[error("the room's administrators are named in the federation file")]
    SeededAdministrator,
    #[error("an open room has no invitations, since every user can join it")]
    OpenRoom,
    #[error("a direct room has exactly two users, and no administrator")]
    DirectRoom,
    #[error("the two users have a direct room, and it is not urgent; mark each message as urgent instead")]
    NormalDirectRoom,
    #[error("a direct room cannot be signed, since only its two servers have the key that authenticates its messages")]
    SignedDirectRoom,
    #[error("a form needs an open or seeded room, since every server gets its definition")]
    PrivateFormRoom,
    #[error("the room would list more than {MAX_MEMBER_COUNT} users")]
    TooManyMembers,
    #[error("private rooms are closed until this server has recovered its own records or its operator opens them")]
    Closed,
}

/// A change that is checked, and not yet admitted.
pub struct Plan {
    pub(super) room: Room,
    /// The room's state after the change.
    pub(super) state: RoomState,
    pub(super) author: Arc<str>,
    pub(super) priority: Priority,
    /// The newest known log of [`Self::find_target_server`].
    pub known_log: Option<LogId>,
    /// If the plan [is a direct leave](Directory::is_direct_leave), the urgent messages that are held.
    pub held_messages: Vec<Arc<Message>>,
}

impl Plan {
    fn new(room: Room, author: &Arc<str>) -> Self {
        Self {
            state: room.state.clone(),
            room,
            author: author.clone(),
            priority: Priority::Normal,
            known_log: None,
            held_messages: Vec::new(),
        }
    }

    pub fn get_room(&self) -> RoomId {
        self.room.id
    }

    /// Returns a draft of the size of the change, for admission, or `None` if the plan changes nothing.
    pub fn build_draft(&self) -> Option<Draft> {
        let difference = Some(self.state.get_difference(&self.room.state)).filter(|state| !state.is_empty())?;
        let is_open = self.room.is_seeded() || self.state.description.as_ref()?.access == Access::Open;
        Some(Draft {
            room: if is_open { RoomId::FEDERATION } else { self.room.id },
            kind: MessageKind::Directory,
            priority: self.priority,
            user: self.author.clone(),
            payload: encode_value(&difference).into(),
        })
    }

    /// Returns the server whose users the plan invites or gives a role, if there is just one besides `own_server`.
    pub fn find_target_server(&self, own_server: ServerId) -> Option<ServerId> {
        let difference = self.state.get_difference(&self.room.state);
        let targets = difference.list_users().filter(|member| {
            member.has_invitation_mark()
                || Role::ALL.into_iter().any(|role| member.has_grant(role)) && !self.room.is_private()
        });
        let servers =
            BTreeSet::from_iter(targets.map(|member| member.user.server).filter(|&server| server != own_server));
        servers.first().copied().filter(|_| servers.len() == 1)
    }

    /// Returns the servers in the room after the change.
    pub fn list_servers(&self) -> Vec<ServerId> {
        self.state.list_servers().into_iter().collect()
    }

    fn add_own_user(&mut self, user: &UserId, account: AccountId) {
        let member = self.state.edit_member(user);
        member.bind_account(account);
        member.accept_membership();
    }

    fn join_server(&mut self, server: ServerId) {
        let member = self.state.edit_member(&UserId::from_server(server));
        member.marks.cancel(&[MarkKind::LEFT]);
        member.accept_membership();
    }
}

impl Directory {
    fn get_account_id(&self, store: &mut Store, name: &Arc<str>) -> Result<AccountId, RoomError> {
        Ok(self.find_account(store, name).ok_or_else(|| RoomError::UnknownUser(name.clone()))?.id)
    }

    /// For a direct room, the plan is about the pair's existing room if they have one.
    pub fn plan_creation(
        &mut self,
        store: &mut Store,
        author: &Arc<str>,
        mut description: Description,
        invitees: Vec<UserId>,
        RoomOptions { is_signed, hides_earlier_messages }: RoomOptions,
    ) -> Result<Plan, RoomError> {
        let (user, access) = (self.get_local_user(author), description.access);
        let invitees: BTreeSet<_> = invitees.into_iter().filter(|invitee| *invitee != user).collect();
        let account = self.get_account_id(store, author)?;
        description.name =
            if access == Access::Direct { String::new() } else { normalize_room_name(&description.name)? };
        let id = match (access, Vec::from_iter(&invitees).as_slice()) {
            (Access::Open, invitees) if !invitees.is_empty() || hides_earlier_messages => {
                return Err(RoomError::OpenRoom);
            }
            (Access::Direct | Access::InviteOnly, _) if self.table.are_private_rooms_closed => {
                return Err(RoomError::Closed);
            }
            (Access::Direct, _) if is_signed => return Err(RoomError::SignedDirectRoom),
            (Access::Direct, [peer]) => match self.find_direct_room(&user, account, peer)? {
                id if self.table.closed_rooms.contains(&id) => return Err(RoomError::Closed),
                id => id,
            },
            (Access::Direct, _) => return Err(RoomError::DirectRoom),
            _ => {
                let flags = u8::from(access != Access::Open) * RoomId::ENCRYPTED_FLAG
                    + u8::from(is_signed) * RoomId::SIGNED_FLAG;
                let ids =
                    std::iter::repeat_with(|| RoomId::from_creator(self.server, self.rng.random()).with_flags(flags));
                ids.into_iter().find(|&id| self.table.get_room(id).is_none()).expect("the iterator is endless")
            }
        };
        let mut plan = Plan::new(self.copy_room(id), author);
        if description.is_urgent && plan.room.get_description().is_some_and(|existing| !existing.is_urgent) {
            return Err(RoomError::NormalDirectRoom);
        }
        plan.state.description.get_or_insert(description);
        if access == Access::Open {
            plan.room.local.has_history = true;
            plan.join_server(self.server);
        } else {
            plan.state.edit_member(&user).marks.cancel(&[MarkKind::LEFT]);
            plan.add_own_user(&user, account);
        }
        if access != Access::Direct {
            plan.state.edit_member(&user).marks.add(MarkKind::ADMINISTRATOR, 0);
        }
        if access == Access::InviteOnly {
            plan.state.marks.add(MarkKind::HISTORY, hides_earlier_messages.into());
        }
        for invitee in invitees {
            // Only the invitee's server can tell that a disabled account is enabled again.
            if plan.room.get_membership(&invitee) != Some(Membership::Disabled) {
                self.add_invitation(store, &mut plan, access, &invitee)?;
            }
        }
        Ok(plan)
    }

    /// Returns the room that belongs to both users' present accounts as far as this server knows, or else a new ID.
    fn find_direct_room(&self, user: &UserId, account: AccountId, peer: &UserId) -> Result<RoomId, RoomError> {
        let is_usable = |room: &Room| {
            let is_ended = |user| matches!(room.get_membership(user), Some(Membership::Unknown | Membership::Removed));
            room.get_account_membership(user, account).is_some() && !is_ended(user) && !is_ended(peer)
        };
        let existing = self.table.list_direct_rooms(peer).filter(|room| is_usable(room)).map(|room| room.id).max();
        let mut new_ids = (0..=u8::MAX).map(|generation| derive_direct_room([user, peer], generation));
        let id = existing.or_else(|| new_ids.find(|&id| self.table.get_room(id).is_none()));
        id.ok_or_else(|| RoomError::Unreachable(peer.name.clone()))
    }

    pub fn plan_change(
        &mut self,
        store: &mut Store,
        id: RoomId,
        author: &Arc<str>,
        change: Change,
    ) -> Result<Plan, RoomError> {
        let mut plan = Plan::new(self.copy_room(id), author);
        let (user, access) = (self.get_local_user(author), plan.room.get_access().ok_or(RoomError::UnknownRoom)?);
        if access == Access::Open {
            if plan.room.is_seeded() && !plan.room.has_server(self.server) {
                return Err(RoomError::ServerNotInRoom);
            }
        } else if self.table.is_closed(&plan.room) {
            return Err(RoomError::Closed);
        }
        match change {
            Change::Join | Change::Leave if access == Access::Open => {
                self.plan_server_membership(&mut plan, &user, change == Change::Join)?
            }
            Change::Join | Change::Leave => {
                self.plan_user_membership(store, &mut plan, &user, change == Change::Join)?
            }
            _ => {
                let is_joined = access == Access::Open
                    || plan.room.get_account_membership(&user, self.get_account_id(store, author)?)
                        == Some(Membership::Joined);
                if !is_joined {
                    return Err(RoomError::NotMember(author.clone()));
                }
                self.plan_administration(store, &mut plan, access, change)?;
            }
        }
        Ok(plan)
    }

    fn plan_server_membership(&mut self, plan: &mut Plan, user: &UserId, is_joining: bool) -> Result<(), RoomError> {
        match is_joining {
            true if plan.room.is_removed(user) => return Err(RoomError::Removed(user.name.clone())),
            _ if plan.room.is_seeded() => {}
            true => plan.join_server(self.server),
            false if plan.room.has_server(self.server) => {
                plan.state.edit_member(&UserId::from_server(self.server)).marks.add(MarkKind::LEFT, self.draw_tag())
            }
            false => {}
        }
        Ok(())
    }

    fn plan_user_membership(
        &mut self,
        store: &mut Store,
        plan: &mut Plan,
        user: &UserId,
        is_joining: bool,
    ) -> Result<(), RoomError> {
        let account = self.get_account_id(store, &user.name)?;
        match (plan.room.get_account_membership(user, account), is_joining) {
            (Some(Membership::Invited | Membership::Joined), true) => plan.add_own_user(user, account),
            (Some(Membership::Removed), true) => return Err(RoomError::Removed(user.name.clone())),
            (_, true) => return Err(RoomError::NotInvited(user.name.clone())),
            (None | Some(Membership::Left | Membership::Removed), false) => {}
            (Some(_), false) => plan.state.edit_member(user).marks.add(MarkKind::LEFT, self.draw_tag()),
        }
        Ok(())
    }

    fn plan_administration(
        &mut self,
        store: &mut Store,
        plan: &mut Plan,
        access: Access,
        change: Change,
    ) -> Result<(), RoomError> {
        let is_listed = |user| match access {
            Access::Open => true,
            _ => plan.room.state.find_member(user).is_some_and(|member| member.is_present()),
        };
        match &change {
            Change::Invite(user) if access == Access::Direct && plan.room.get_membership(user).is_some() => {}
            _ if access == Access::Direct => return Err(RoomError::DirectRoom),
            Change::Invite(user) if access == Access::Open && !plan.room.is_removed(user) => {
                return Err(RoomError::OpenRoom);
            }
            Change::Unban(_) if access == Access::Open => return Err(RoomError::OpenRoom),
            _ if !plan.room.is_administrator(&self.get_local_user(&plan.author)) => {
                return Err(RoomError::NotAdministrator(plan.author.clone()));
            }
            Change::SetRole { role: Role::Administrator, .. } if plan.room.is_seeded() => {
                return Err(RoomError::SeededAdministrator);
            }
            Change::Remove(user) if plan.room.is_seeded() && plan.room.is_administrator(user) => {
                return Err(RoomError::SeededAdministrator);
            }
            // A user who has left is removed too, so that a concurrent invitation has no effect.
            Change::Remove(user) if plan.room.get_membership(user).is_some() => {}
            Change::Remove(user) | Change::SetRole { user, .. } if !is_listed(user) || user.name.is_empty() => {
                return Err(RoomError::NotMember(user.name.clone()));
            }
            _ => {}
        }
        match change {
            Change::Invite(user) => self.add_invitation(store, plan, access, &user)?,
            Change::Remove(user) if plan.room.get_membership(&user) != Some(Membership::Removed) => {
                plan.priority = Priority::Urgent;
                plan.state.edit_member(&user).marks.add(MarkKind::REMOVED, self.draw_tag());
            }
            Change::Unban(user) if plan.room.is_removed(&user) => {
                if self.roster.get_server(user.server).is_none_or(|entry| entry.is_retired) {
                    return Err(RoomError::UnknownServer(user.server));
                }
                let marks = &mut plan.state.edit_member(&user).marks;
                for tag in Vec::from_iter(marks.list_active_tags(MarkKind::REMOVED)) {
                    marks.add(MarkKind::UNBANNED, tag);
                }
            }
            Change::SetRole { user, role, is_granted } => {
                // An author who administers the room only because nobody was named stays an administrator.
                if (role, is_granted) == (Role::Administrator, true) {
                    // The new administrator's removals and withdrawals are urgent, and may need this record.
                    plan.priority = Priority::Urgent;
                    self.set_role(&mut plan.state, &self.get_local_user(&plan.author), role, true);
                }
                self.set_role(&mut plan.state, &user, role, is_granted)
            }
            Change::SetRestricted(true) if !plan.room.is_restricted() => {
                plan.state.marks.add(MarkKind::RESTRICTED, self.draw_tag())
            }
            Change::SetRestricted(false) if plan.room.is_restricted() => {
                // A cancelled mark overrides the restriction of a seed.
                plan.state.marks.add(MarkKind::RESTRICTED, plan.room.get_override_tag());
                plan.state.marks.cancel(&[MarkKind::RESTRICTED]);
            }
            _ => {}
        }
        Ok(())
    }

    pub(super) fn set_role(&mut self, state: &mut RoomState, user: &UserId, role: Role, is_granted: bool) {
        let [grant, revocation] = role.get_mark_kinds();
        if is_granted {
            let marks = &mut state.edit_member(user).marks;
            marks.add(grant, 0);
            marks.cancel(&[revocation]);
        } else if let Some(member) = state.find_member(user)
            && member.marks.has_active(&[grant])
            && !member.marks.has_active(&[revocation])
        {
            state.edit_member(user).marks.add(revocation, self.draw_tag());
        }
    }

    /// Does nothing if `invitee` is invited or joined already.
    pub(super) fn add_invitation(
        &mut self,
        store: &mut Store,
        plan: &mut Plan,
        access: Access,
        invitee: &UserId,
    ) -> Result<(), RoomError> {
        let membership = plan.room.get_membership(invitee);
        if membership.is_some_and(Membership::is_reachable) {
            return Ok(());
        } else if self.roster.get_server(invitee.server).is_none_or(|entry| entry.is_retired) {
            return Err(RoomError::UnknownServer(invitee.server));
        } else if access == Access::Direct && membership.is_some_and(|membership| membership != Membership::Left) {
            return Err(RoomError::Unreachable(invitee.name.clone()));
        } else if plan.state.members.len() >= MAX_MEMBER_COUNT && membership.is_none() {
            return Err(RoomError::TooManyMembers);
        } else if invitee.name.is_empty() || invitee.server == self.server && access != Access::Open {
            self.find_account(store, &invitee.name)
                .filter(|_| !invitee.name.is_empty())
                .ok_or_else(|| RoomError::UnknownUser(invitee.name.clone()))?;
        }
        for role in [Role::Administrator, Role::Poster] {
            self.set_role(&mut plan.state, invitee, role, false);
        }
        let marks = &mut plan.state.edit_member(invitee).marks;
        marks.cancel(&MarkKind::EXITS);
        if access == Access::InviteOnly {
            // The invitation is for whoever has the name now. A direct room stays with its two accounts.
            marks.cancel(&[MarkKind::ACCEPTED, MarkKind::ACCOUNT]);
            marks.cancel(&MarkKind::SUSPENSIONS);
        }
        if access != Access::Open {
            marks.add(MarkKind::INVITED, get_inviter_tag(&self.get_local_user(&plan.author)));
        }
        Ok(())
    }

    /// Checks that the draft's user may send it. Returns the change that has to precede it, such as an invitation if
    /// the other user of a direct room has left.
    pub fn check_draft(&mut self, store: &mut Store, draft: &Draft) -> Result<Option<Plan>, RoomError> {
        let Some(room) = self.table.get_room(draft.room).cloned() else {
            let configured_rooms = self.federation.get_configured_rooms(self.server);
            let is_member = draft.room == RoomId::FEDERATION
                || configured_rooms.is_some_and(|rooms| rooms.contains_urgent(draft.room));
            return if is_member { Ok(None) } else { Err(RoomError::ServerNotInRoom) };
        };
        let user = self.get_local_user(&draft.user);
        if self.table.is_closed(&room) {
            return Err(RoomError::Closed);
        } else if room.is_removed(&user) {
            return Err(RoomError::Removed(user.name));
        } else if !room.has_server(self.server) || room.get_description().is_none() {
            return Err(RoomError::ServerNotInRoom);
        } else if draft.kind.has_text() && !room.may_post(&user) {
            return Err(RoomError::NotPoster(user.name));
        } else if room.get_access() == Some(Access::Direct) && room.get_membership(&user).is_none() {
            return Err(RoomError::NotMember(user.name));
        }
        if draft.kind == MessageKind::WITHDRAWAL
            && room.is_signed()
            && !room.is_administering_server(self.server)
            && room.is_administrator(&user)
        {
            // The user administers the room only while nobody is named. Receivers need a lasting record of that.
            let mut plan = Plan { priority: draft.priority, ..Plan::new(Room::clone(&room), &draft.user) };
            room.mark_administering_servers(&mut plan.state);
            return Ok(Some(plan));
        }
        let peer = room.find_peer(self.server, Some(&draft.user)).filter(|_| draft.kind.has_text());
        let Some(peer) = peer.filter(|peer| room.get_membership(peer) != Some(Membership::Joined)) else {
            return Ok(None);
        };
        let mut plan = Plan { priority: draft.priority, ..Plan::new(Room::clone(&room), &draft.user) };
        self.add_invitation(store, &mut plan, Access::Direct, peer)
            .map_err(|_| RoomError::Unreachable(peer.name.clone()))?;
        Ok(Some(plan))
    }

    /// Brings the private rooms of the local user `name` in line with a change to that user's account.
    pub fn update_account(&mut self, now: Instant, store: &mut Store, name: &Arc<str>, change: AccountChange) {
        let (user, account) = (self.get_local_user(name), self.find_account(store, name));
        for room in self.table.list_user_rooms(name).cloned().collect::<Vec<_>>() {
            let (mut room, mut state) = (Room::clone(&room), room.state.clone());
            let member = state.edit_member(&user);
            let (is_present, has_left) = (member.is_present(), member.has_left_direct_room(room.get_access()));
            match (change, account) {
                (AccountChange::Enabled, Some(account)) if member.belongs_to(account.id) => {
                    member.marks.cancel(&[MarkKind::DISABLED])
                }
                (AccountChange::Confirmed, Some(account)) if is_present && !member.is_bound() => {
                    member.bind_account(account.id)
                }
                (AccountChange::Reclaimed(id), Some(account))
                    if id.map_or(is_present || has_left, |id| is_present && id == room.id) =>
                {
                    member.bind_account(account.id);
                    member.marks.cancel(&MarkKind::SUSPENSIONS[usize::from(account.is_disabled)..]);
                }
                _ => {}
            }
            room.apply_own_state(state);
            self.review_room(now, store, room);
        }
        if matches!(change, AccountChange::Reclaimed(None) | AccountChange::Confirmed) {
            for room in self
                .table
                .clone()
                .list_rooms()
                .filter(|room| room.extension.lost_roles.iter().any(|(other, _)| *other == user))
            {
                let mut room = Room::clone(room);
                room.extension.lost_roles.retain(|(other, _)| *other != user);
                self.save_room(now, store, room);
            }
        }
    }

    /// Returns whether a local user leaves a direct room with `plan`.
    pub fn is_direct_leave(&self, plan: &Plan) -> bool {
        self.has_own_leave(&plan.room, &plan.state.get_difference(&plan.room.state))
    }
}
