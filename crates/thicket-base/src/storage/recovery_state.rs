//! What a disk knows about its own past, and the rules by which it concludes that it has gone back in time.
//!
//! A neighbour may know a message of this server that the disk lacks. That *reveals* the message's log. The disk then has to decide
//! whether it has lost commits, which may have taken access away, or has merely replaced another disk, as its operator knows.

use std::collections::{BTreeMap, BTreeSet};

use super::Store;
use crate::message::{LogId, MessageId};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RecoveryPhase {
    /// The disk is new, restored or rolled back, so any log of this server may return.
    #[default]
    Refilling,
    /// The disk is restored or repaired, and only [`RecoveryState::expected_logs`] may return.
    RefillingKnownLogs,
    /// The server has had each of its messages that a neighbour knew of, or has declared it lost.
    Current,
}

/// The default is the state of a new disk. A restore or a repair only enters a phase, and the node leaves it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RecoveryState {
    pub phase: RecoveryPhase,
    /// Whether users have yet to be told that messages which had not left this server may be lost.
    pub needs_loss_notice: bool,
    /// Set from that notice until the phase is `Current`, so that one loss has one notice.
    pub has_sent_loss_notice: bool,
    /// The logs that this disk has written since it was created, restored or rolled back. Only a later state of this very disk can have
    /// extended or followed one.
    pub started_logs: BTreeSet<LogId>,
    /// The incarnation of an empty log that counts as one of those, also in an image from before the next start.
    pub marker_log: Option<u32>,
    /// Set until a header has named `marker_log`.
    pub needs_marker: bool,
    /// The logs of a database whose accounts a restore has kept, each with its length there if that database wrote it. Their return
    /// reveals no lost change of an account, but a further message shows that the database was an old image.
    pub expected_logs: BTreeMap<LogId, Option<u32>>,
}

/// What a revealed log means for the disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The log is one of [`RecoveryState::expected_logs`].
    ExpectedLog,
    /// The disk is known to lack messages, and access needs no further protection.
    KnownLoss,
    Rollback(Rollback),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rollback {
    /// The log is of this disk's lost future, whose lineage will prove that, or of an earlier disk, from a neighbour that was away.
    Suspected,
    Proven,
}

/// A step of the recovery whose consequences the application stores in the same transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryEvent {
    LogStarted(LogId),
    /// The disk has lost messages of `log`. They continue `predecessor`, which may be `log` itself.
    LogRevealed {
        log: LogId,
        predecessor: LogId,
    },
    /// A lost commit may have taken away access that the disk still grants.
    RolledBack(Rollback),
    /// The phase has become [`RecoveryPhase::Current`].
    Finished,
}

impl RecoveryState {
    /// Makes no log that exists now the proof of a rollback. `marker_log` is random.
    pub fn forget_started_logs(&mut self, marker_log: u32) {
        self.started_logs.clear();
        self.expected_logs.values_mut().for_each(|written_end| *written_end = None);
        (self.marker_log, self.needs_marker) = (Some(marker_log), true);
    }

    /// Expects the return of any log. `marker_log` is random.
    pub fn begin_refill(&mut self, marker_log: u32) {
        self.forget_started_logs(marker_log);
        self.phase = RecoveryPhase::Refilling;
    }

    pub fn begin_refill_of_known_logs(&mut self) {
        if self.phase == RecoveryPhase::Current {
            self.phase = RecoveryPhase::RefillingKnownLogs;
        }
    }

    /// `previous` is the log that `log` follows. A disk of an earlier release has not recorded that one, and a restored disk may have
    /// it from a state that is known to be lost.
    pub fn record_started_log(&mut self, log: LogId, previous: Option<LogId>) {
        let is_upgraded = self.phase == RecoveryPhase::Current && self.started_logs.is_empty();
        self.started_logs.extend(previous.filter(|_| is_upgraded).into_iter().chain([log]));
    }

    /// See [`RecoveryEvent::LogRevealed`]. `is_covered` says that an earlier call since the node's start has found more than an
    /// expected log.
    pub fn judge_revealed_log(&self, log: LogId, predecessor: LogId, is_covered: bool) -> Finding {
        if self.expected_logs.contains_key(&log) {
            Finding::ExpectedLog
        } else if self.marker_log == Some(predecessor.incarnation) || self.started_logs.contains(&predecessor) {
            Finding::Rollback(Rollback::Proven)
        } else if is_covered || self.phase == RecoveryPhase::Refilling {
            Finding::KnownLoss
        } else {
            Finding::Rollback(Rollback::Suspected)
        }
    }

    /// Returns whether message `id` proves that a restore has kept the accounts of an old image.
    pub fn is_beyond_written_end(&self, id: MessageId) -> bool {
        self.expected_logs.get(&id.log).copied().flatten().is_some_and(|end| end <= id.sequence)
    }

    /// `draw_marker` returns a random value.
    pub fn apply_finding(&mut self, finding: Finding, draw_marker: impl FnOnce() -> u32) {
        match finding {
            Finding::ExpectedLog => return,
            Finding::KnownLoss => {}
            Finding::Rollback(Rollback::Suspected) => self.phase = RecoveryPhase::Refilling,
            Finding::Rollback(Rollback::Proven) => self.begin_refill(draw_marker()),
        }
        self.needs_loss_notice |= !self.has_sent_loss_notice;
    }

    pub fn record_loss_notice(&mut self) {
        (self.needs_loss_notice, self.has_sent_loss_notice) = (false, self.phase != RecoveryPhase::Current);
    }

    pub fn finish_refill(&mut self) {
        (self.phase, self.has_sent_loss_notice) = (RecoveryPhase::Current, false);
    }
}

impl Store {
    /// Applies `update` to the stored state, in the open transaction.
    pub fn update_recovery_state<T>(&mut self, update: impl FnOnce(&mut RecoveryState) -> T) -> T {
        let previous = self.run_operation(|storage| storage.load_recovery_state());
        let mut state = previous.clone();
        let result = update(&mut state);
        if state != previous {
            self.run_operation(|storage| storage.put_recovery_state(&state));
        }
        result
    }

    pub fn apply_recovery_event(&mut self, event: RecoveryEvent) {
        self.run_operation(|storage| storage.apply_recovery_event(event));
    }

    /// Returns the incarnation of a log that stays empty, if the header that is being written has to name one. An image of the disk
    /// from before that header then recognizes it as one of its own lost future. The log costs memory at every server, and an image
    /// without accounts has no access to return.
    pub fn take_marker_log(&mut self) -> Option<u32> {
        let marker_log =
            self.update_recovery_state(|state| std::mem::take(&mut state.needs_marker).then_some(state.marker_log?));
        marker_log.filter(|_| self.run_operation(|storage| storage.has_accounts()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::ServerId;

    #[test]
    fn revealed_log_is_judged_by_its_predecessor_and_the_phase() {
        let [started, marker, expected, other] =
            [1, 2, 3, 4].map(|incarnation| LogId { origin: ServerId(0), incarnation });
        let mut state = RecoveryState::default();
        state.begin_refill(marker.incarnation);
        state.record_started_log(started, Some(other));
        state.expected_logs.insert(expected, None);
        let [proven, suspected] = [Rollback::Proven, Rollback::Suspected].map(Finding::Rollback);
        assert_eq!(state.judge_revealed_log(other, other, false), Finding::KnownLoss);
        state.finish_refill();
        for (log, predecessor, is_covered, expected_finding) in [
            (started, started, true, proven),
            (other, marker, true, proven),
            (expected, started, false, Finding::ExpectedLog),
            (other, other, false, suspected),
            (other, other, true, Finding::KnownLoss),
        ] {
            assert_eq!(
                state.judge_revealed_log(log, predecessor, is_covered),
                expected_finding,
                "{log:?} {predecessor:?}"
            );
        }
    }

    #[test]
    fn each_refill_has_one_loss_notice() {
        let mut state = RecoveryState::default();
        for _ in 0..2 {
            state.apply_finding(Finding::Rollback(Rollback::Suspected), || 0);
            assert!(state.needs_loss_notice);
            state.record_loss_notice();
            state.apply_finding(Finding::Rollback(Rollback::Proven), || 0);
            assert!(!state.needs_loss_notice);
            state.finish_refill();
        }
    }
}
