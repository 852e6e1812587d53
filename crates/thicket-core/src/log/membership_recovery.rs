//! Holds other origins' messages after a start, until the server knows which run-time rooms it is in.
//!
//! That is recorded only in its own earlier logs, of which an old or empty disk lacks the end. A timeline that advanced
//! meanwhile would pass the messages of those rooms, and could show them only out of order. An origin sends a directory
//! record before it uses a run-time room, so nothing is held on a server that has never stored one.

use super::{LogIndex, Logs};
use crate::storage::Store;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MembershipRecovery {
    Running,
    /// The own logs are shown. The application has until the next call to join the rooms that they name.
    Applying,
    Finished,
}

impl Logs {
    pub(super) fn is_log_on_hold(&self, index: LogIndex) -> bool {
        self.is_holding_other_origins() && self[index].id.origin != self.server
    }

    fn is_holding_other_origins(&self) -> bool {
        self.has_directory_records && self.membership_recovery != MembershipRecovery::Finished
    }

    /// Called periodically.
    pub fn advance_membership_recovery(&mut self, store: &mut Store) {
        let mut own_logs = self.list_origin_logs(self.server).iter().map(|&index| &self[index].state);
        let is_complete = self.is_sealed() && own_logs.all(|state| state.shown_end == state.known_end);
        let was_holding = self.is_holding_other_origins();
        self.membership_recovery = match (self.membership_recovery, is_complete) {
            (MembershipRecovery::Finished, _) | (MembershipRecovery::Applying, true) => MembershipRecovery::Finished,
            (MembershipRecovery::Running, true) => MembershipRecovery::Applying,
            (_, false) => MembershipRecovery::Running,
        };
        if was_holding && !self.is_holding_other_origins() {
            (0..self.logs.len()).for_each(|index| self.show_messages(store, index, None));
        }
    }
}
