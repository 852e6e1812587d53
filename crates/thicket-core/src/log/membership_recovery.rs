//! Holds other origins' messages after a start, until the server knows which run-time rooms it is in.
//!
//! That is recorded only in its own earlier logs, of which an old or empty disk lacks the end. A timeline that advanced
//! meanwhile would pass the messages of those rooms, and could show them only out of order. An origin sends a directory
//! record before it uses a run-time room, so nothing is held on a server that has never stored one.
//!
//! The neighbours may have lost the end of those logs too. So the server searches its whole tree for a message that does
//! not exist, since each answer follows the extents of the logs that its sender knows.

use super::{LogIndex, Logs};
use crate::storage::Store;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum MembershipRecovery {
    Running,
    /// The own logs are shown, and their rooms joined. The application has until the next call to apply their leaves.
    Applying,
    Finished,
}

impl Logs {
    pub(super) fn is_log_on_hold(&self, index: LogIndex) -> bool {
        self.is_holding_other_origins() && self[index].id.origin != self.server
    }

    pub fn is_recovering_membership(&self) -> bool {
        self.membership_recovery != MembershipRecovery::Finished
    }

    pub fn is_holding_other_origins(&self) -> bool {
        self.has_directory_records && self.is_recovering_membership()
    }

    /// Returns whether this server has to ask its whole tree for the extents of its earlier logs.
    pub fn is_seeking_own_logs(&self) -> bool {
        self.has_directory_records && !self.are_own_logs_known
    }

    fn are_own_logs_shown(&self) -> bool {
        let mut own_logs = self.list_own_logs().iter().map(|&index| &self[index].state);
        self.is_sealed() && !self.is_seeking_own_logs() && own_logs.all(|state| state.shown_end == state.known_end)
    }

    /// Holds other origins again if more of the own logs becomes known, as it does after a start during a partition.
    pub(super) fn resume_membership_recovery(&mut self) {
        let is_incomplete =
            |&index: &LogIndex| index != self.current && self[index].state.shown_end < self[index].state.known_end;
        if self.is_seeking_own_logs() || self.has_directory_records && self.list_own_logs().iter().any(is_incomplete) {
            self.membership_recovery = MembershipRecovery::Running;
        }
    }

    /// Called periodically.
    pub fn advance_membership_recovery(&mut self, store: &mut Store) {
        let was_holding = self.is_holding_other_origins();
        self.membership_recovery = match (self.membership_recovery, self.are_own_logs_shown()) {
            (MembershipRecovery::Finished, _) | (MembershipRecovery::Applying, true) => MembershipRecovery::Finished,
            (MembershipRecovery::Running, true) => MembershipRecovery::Applying,
            (_, false) => MembershipRecovery::Running,
        };
        if was_holding && !self.is_holding_other_origins() {
            (0..self.logs.len()).for_each(|index| self.show_messages(store, index, None));
        }
    }
}
