//! Binds memberships to accounts, so that one that is added after a disk loss inherits nothing from an earlier one with its name.
//!
//! An answered invitation names its account. An unanswered one and a role in an open room have only the name, so those that
//! arrive before the server has caught up wait for the operator unless the account is older than the loss, or they are newer.

use super::entries::{EntryKey, put_entry};
use super::marks::MarkKind;
use super::member::Member;
use super::record::Attachment;
use super::state::RoomState;
use super::{Directory, Role, Room};
use thicket_base::message::LogId;
use thicket_base::storage::Store;

impl Member {
    fn is_unanswered(&self) -> bool {
        !self.is_server() && self.is_present() && !self.is_bound() && !self.marks.has_active(&[MarkKind::ACCOUNT_LOST])
    }
}

impl Directory {
    /// Returns whether to call [`Self::update_refill`].
    pub fn is_refilling(&self) -> bool {
        self.refill_logs.is_some()
    }

    /// Records that this server appends to `current_log`, or for `None` that it has caught up after its disk loss.
    pub fn update_refill(&mut self, store: &mut Store, current_log: Option<LogId>) {
        let is_changed = match current_log {
            Some(log) => self.refill_logs.get_or_insert_default().insert(log),
            None => self.refill_logs.take().is_some(),
        };
        if is_changed {
            put_entry(store, &EntryKey::RefillLogs, self.refill_logs.as_ref());
        }
    }

    /// Returns whether the origin of a record with `attachments` knew of a start after this server's disk loss, so that the
    /// lost disk cannot have had that record.
    pub(super) fn follows_disk_loss(&self, attachments: &[Attachment]) -> bool {
        self.refill_logs.iter().flatten().any(|&log| attachments.contains(&Attachment::KnownLog(log)))
    }

    /// Binds the local users whom `state` invites to their present accounts, if its `attachments` show that it does so after the
    /// disk loss.
    pub(super) fn bind_invitees(
        &self,
        store: &mut Store,
        room: &mut Room,
        state: &RoomState,
        attachments: &[Attachment],
    ) {
        let Some(logs) = &self.refill_logs else { return };
        let is_new_invitee = |member: &&Member| {
            let is_named = |&log: &LogId| attachments.contains(&Attachment::InviteeLog(member.user.clone(), log));
            member.has_invitation_mark() && (self.follows_disk_loss(attachments) || logs.iter().any(is_named))
        };
        let mut bound_state = room.state.clone();
        for invitee in state.list_server_members(self.server).filter(is_new_invitee) {
            let member = bound_state.edit_member(&invitee.user);
            if let Some(account) = self.find_account(store, &member.user.name).filter(|_| member.is_unanswered()) {
                member.bind_account(account.id);
            }
        }
        room.apply_own_state(bound_state);
    }

    fn may_be_other_account(&self, store: &mut Store, member: &Member) -> bool {
        self.is_refilling()
            && self
                .find_account(store, &member.user.name)
                .is_none_or(|account| account.is_new && !account.is_reclaiming)
    }

    /// Reports the accounts of the unanswered invitations to the private `room` as lost, unless they are known not to be.
    pub(super) fn suspend_unanswered_invitations(&mut self, store: &mut Store, room: &mut Room) {
        for member in
            Vec::from_iter(room.state.list_server_members(self.server).filter(|member| member.is_unanswered()).cloned())
        {
            if self.may_be_other_account(store, &member) {
                let mut state = room.state.clone();
                state.edit_member(&member.user).marks.add(MarkKind::ACCOUNT_LOST, self.draw_tag());
                room.apply_own_state(state);
            }
        }
    }

    /// Decides whether the local users to whom `difference` gives a role in the open `room` may use it. `is_new` is whether
    /// that change is certain to be from after the disk loss.
    pub(super) fn review_new_roles(&self, store: &mut Store, room: &mut Room, difference: &RoomState, is_new: bool) {
        for member in difference.list_server_members(self.server).filter(|member| !member.is_server()) {
            for role in Role::ALL.into_iter().filter(|&role| member.has_grant(role)) {
                match !is_new && self.may_be_other_account(store, member) {
                    true => room.extension.lost_roles.insert((member.user.clone(), role)),
                    false => room.extension.lost_roles.remove(&(member.user.clone(), role)),
                };
            }
        }
    }

    /// A record of wire version 6 binds each member to the shared account ID. Gives the local users whom one has just invited
    /// their own.
    pub(super) fn bind_legacy_invitees(&self, store: &mut Store, room: &mut Room, previous: &Room) {
        let mut state = room.state.clone();
        for member in state.members.iter_mut().filter(|member| member.user.server == self.server && !member.is_server())
        {
            let is_invitee =
                previous.state.find_member(&member.user).is_none() && member.marks.count(&[MarkKind::ACCEPTED]) == 0;
            if let Some(account) =
                self.find_account(store, &member.user.name).filter(|_| is_invitee && !self.is_recovering())
            {
                member.bind_account(account.id);
            }
        }
        room.apply_own_state(state);
    }

    /// Binds each new invitation to the account that has its name, and reports each user whom the room cannot reach.
    pub(super) fn review_local_members(&mut self, store: &mut Store, room: &mut Room) {
        let is_user = |member: &&Member| {
            member.is_present() && !member.is_server() && room.get_description().is_some()
                || member.has_left_direct_room(room.get_access())
        };
        for mut member in room.state.list_server_members(self.server).filter(is_user).cloned().collect::<Vec<_>>() {
            let account = self.find_account(store, &member.user.name);
            if !member.is_present() && account.is_none_or(|account| !account.is_reclaiming) {
                continue;
            }
            let is_taken = member.is_bound() || member.marks.has_active(&[MarkKind::ACCOUNT_LOST]);
            if let Some(account) = account.filter(|account| account.is_reclaiming || !is_taken) {
                member.bind_account(account.id);
            }
            let problem = match account.filter(|account| member.belongs_to(account.id)) {
                None if is_taken => Some(MarkKind::ACCOUNT_LOST),
                None => Some(MarkKind::UNKNOWN),
                Some(account) => {
                    // A restore can enable an account again, so only the operator's command ends `DISABLED`.
                    member.marks.cancel(&[MarkKind::ACCOUNT_LOST]);
                    account.is_disabled.then_some(MarkKind::DISABLED)
                }
            };
            if let Some(kind) = problem.filter(|&kind| !member.marks.has_active(&[kind])) {
                member.marks.add(kind, self.draw_tag());
            }
            if room.state.find_member(&member.user) != Some(&member) {
                let mut state = room.state.clone();
                state.edit_member(&member.user).marks.merge(&member.marks);
                room.apply_own_state(state);
            }
        }
    }

    /// Suspends the users of a local room whose records may be unreadable, since nobody can say who has left it.
    pub(super) fn suspend_users(&mut self, room: &mut Room) {
        tracing::warn!(
            room = room.id.0,
            "records of a private room were lost with this server's key; its users need `thicket user restore-rooms`"
        );
        let (mut state, tag) = (room.state.clone(), self.draw_tag());
        let members = state.members.iter_mut().filter(|member| member.is_present());
        members.for_each(|member| member.marks.add(MarkKind::DISABLED, tag));
        room.apply_own_state(state);
    }
}
