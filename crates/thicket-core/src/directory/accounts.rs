//! Keeps an account that is added after a disk loss from inheriting what an earlier account with its name was given.
//!
//! An answered invitation names its account. An unanswered one and a role in an open room have only the name, so those that
//! arrive during the recovery wait for the operator unless the account is older than the loss.

use super::marks::MarkKind;
use super::state::{Member, RoomState};
use super::{Directory, Room};
use crate::storage::Store;

impl Directory {
    fn may_be_other_account(&self, store: &mut Store, member: &Member) -> bool {
        self.table.are_private_rooms_closed
            && self
                .find_account(store, &member.user.name)
                .is_none_or(|account| account.is_new && !account.is_reclaiming)
    }

    /// Reports the accounts of the unanswered invitations to the closed `room` as lost, unless they are known not to be.
    pub(super) fn suspend_unanswered_invitations(&mut self, store: &mut Store, room: &mut Room) {
        let is_unanswered = |member: &&Member| {
            !member.is_server()
                && member.is_present()
                && !member.is_bound()
                && !member.marks.has_active(&[MarkKind::ACCOUNT_LOST])
        };
        for member in Vec::from_iter(room.state.list_server_members(self.server).filter(is_unanswered).cloned()) {
            if self.may_be_other_account(store, &member) {
                let mut state = room.state.clone();
                state.edit_member(&member.user).marks.add(MarkKind::ACCOUNT_LOST, self.draw_tag());
                room.apply_own_state(state);
            }
        }
    }

    /// Decides whether the local users to whom the received `difference` gives a role in the open `room` may use it.
    pub(super) fn review_new_roles(&self, store: &mut Store, room: &mut Room, difference: &RoomState) {
        for member in difference.list_server_members(self.server).filter(|member| member.has_role_grant()) {
            match self.may_be_other_account(store, member) {
                true => room.extension.lost_role_holders.insert(member.user.clone()),
                false => room.extension.lost_role_holders.remove(&member.user),
            };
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
}
