//! The protocol's part in the recovery from lost commits, and from a repair or a restore of the database.

use std::sync::Arc;

use rand::RngExt;

use super::Engine;
use crate::config::Config;
use crate::event::Event;
use crate::log::Logs;
use crate::message::{Draft, LogId, MessageId, MessageKind, Priority, RoomId, ServerId};
use crate::storage::{Finding, RecoveryEvent, RecoveryPhase, RecoveryState, Rollback, Store};
use crate::time::Instant;

/// The queued messages of a restore that one transaction stores, so that they delay a send only briefly.
const RESTORE_BATCH_COUNT: usize = 250;

#[derive(Default)]
pub(super) struct Recovery {
    /// A copy of the stored state for what each transaction reads. It lacks `started_logs`, which grows with the starts.
    state: RecoveryState,
    /// Whether the store has the consequences of every suspected rollback that this run can learn of.
    is_covered: bool,
}

impl Recovery {
    pub fn load(store: &mut Store) -> Self {
        let mut recovery = Self::default();
        recovery.update_state(store, |_| {});
        recovery
    }

    /// Returns whether this server may still have to declare a gap, behind which the others hold its later messages. A new disk owes
    /// nothing until it learns of an earlier one.
    pub fn may_owe_gap_declaration(&self, config: &Config, logs: &Logs) -> bool {
        let is_refilling = self.state.phase != RecoveryPhase::Current && logs.list_own_logs().len() > 1;
        !config.is_standalone() && (is_refilling || lacks_own_messages(logs))
    }

    fn update_state<T>(&mut self, store: &mut Store, update: impl FnOnce(&mut RecoveryState) -> T) -> T {
        store.update_recovery_state(|state| {
            let result = update(state);
            self.state = RecoveryState { started_logs: Default::default(), ..state.clone() };
            result
        })
    }
}

fn lacks_own_messages(logs: &Logs) -> bool {
    !logs.are_earlier_logs_complete() || logs.has_undeclared_gaps()
}

/// Returns `now` if a restore has queued messages.
pub(super) fn find_restore_time(now: Instant, store: &mut Store) -> Instant {
    let logs = MessageId::MIN.log..=LogId { origin: ServerId(u16::MAX), incarnation: u32::MAX };
    store.run_operation(|storage| storage.find_restored_message(logs)).map_or(Instant::NEVER, |_| now)
}

impl Engine {
    /// Handles the next messages that a restore has queued like a neighbour's catch-up.
    pub(super) fn accept_restored_messages(&mut self, now: Instant, store: &mut Store) {
        if self.restore_at == Instant::NEVER {
            return;
        }
        for _ in 0..RESTORE_BATCH_COUNT {
            let Some(message) = store.run_operation(|storage| storage.take_restored_message()).map(Arc::new) else {
                break;
            };
            match self.logs.find_restored_log(store, message.id.log) {
                Some(log) if self.store_message(now, store, log, &message, false) => {
                    self.start_recovery.history_count += 1;
                    self.publish_message(now, store, log, &message, false);
                }
                Some(_) => {}
                // This takes effect when it arrives, so it is fetched once its log is known.
                None if message.kind == MessageKind::DISK_LOSS => {}
                None => {
                    self.logs.store_unnamed_message(store, &message);
                    self.apply_stored_message(store, &message);
                }
            }
        }
        self.logs.save_repaired_logs(store);
        self.restore_at = find_restore_time(now, store);
    }

    /// Stores the consequences of the own logs that have turned out to be longer than the disk knew, in the same transaction.
    pub(super) fn judge_revealed_logs(&mut self, store: &mut Store) {
        for (log, predecessor) in self.logs.take_revealed_logs() {
            store.apply_recovery_event(RecoveryEvent::LogRevealed { log, predecessor });
            let is_covered = self.recovery.is_covered;
            let finding =
                self.recovery.update_state(store, |state| state.judge_revealed_log(log, predecessor, is_covered));
            self.recovery.is_covered |= finding != Finding::ExpectedLog;
            // The first finding has settled whether this loss gets a notice.
            if !(is_covered && finding == Finding::KnownLoss) {
                self.apply_finding(store, finding);
            }
        }
    }

    /// Call it for each message that another server has supplied.
    pub(super) fn check_written_end(&mut self, store: &mut Store, id: MessageId) {
        if self.recovery.state.is_beyond_written_end(id) {
            self.apply_finding(store, Finding::Rollback(Rollback::Proven));
        }
    }

    fn apply_finding(&mut self, store: &mut Store, finding: Finding) {
        self.recovery.update_state(store, |state| state.apply_finding(finding, || self.rng.random()));
        if let Finding::Rollback(rollback) = finding {
            store.apply_recovery_event(RecoveryEvent::RolledBack(rollback));
        }
    }

    /// Sends the notice of a disk loss once the neighbours have reported, and ends the refill once the own messages are back.
    pub(super) fn advance_recovery(&mut self, now: Instant, store: &mut Store) {
        self.judge_revealed_logs(store);
        if self.recovery.state.needs_loss_notice && self.start_recovery.has_reports {
            self.recovery.update_state(store, RecoveryState::record_loss_notice);
            let (room, kind, priority) = (RoomId::FEDERATION, MessageKind::DISK_LOSS, Priority::Normal);
            let draft = Draft { room, kind, priority, user: Arc::default(), payload: Default::default() };
            let (last_rank, outgoing) =
                (self.logs.get_last_rank(store, room), self.directory.prepare_draft(now, store, draft));
            self.append_outgoing(store, outgoing, Some(last_rank));
        }
        if self.recovery.state.phase != RecoveryPhase::Current && self.has_own_messages() {
            self.recovery.update_state(store, RecoveryState::finish_refill);
            store.apply_recovery_event(RecoveryEvent::Finished);
            self.events.push(Event::Recovered);
        }
    }

    pub fn replay_message(&mut self, now: Instant, store: &mut Store, id: MessageId, is_released: bool) {
        let Some(message) = store.read_message(id) else { return };
        let message = self.apply_stored_message(store, &message);
        if is_released {
            self.logs.release_again(message);
        }
        self.publish_written(now, store);
    }

    /// Opens each closed room once the node has every record that can change it: its own, and those of the room's other servers.
    pub(super) fn open_recovered_rooms(&mut self, now: Instant, store: &mut Store) {
        let has_closed_rooms = self.directory.get_table().are_private_rooms_closed();
        if !(has_closed_rooms || self.directory.is_recovering()) || !self.has_own_messages() {
            return;
        }
        let (logs, is_catching_up) = (&self.logs, self.is_catching_up());
        let is_complete = |origin| {
            let mut states = logs.list_origin_logs(origin).iter().map(|&index| &logs[index].state);
            !is_catching_up
                || states.all(|state| state.shown_end == state.known_end) && !logs.is_backfilling_origin(origin)
        };
        self.directory.review_closed_rooms(now, store, is_complete);
        if self.directory.is_recovering() {
            self.directory.finish_recovery(now, store);
        }
    }

    pub fn has_own_messages(&self) -> bool {
        !lacks_own_messages(&self.logs) && (!self.is_catching_up() || self.start_recovery.has_discovered_logs())
    }

    pub fn is_fetching_own_messages(&self, now: Instant) -> bool {
        let may_learn_of_more = self.logs.is_rolled_back() && !self.start_recovery.has_reports;
        (may_learn_of_more || lacks_own_messages(&self.logs)) && self.is_connected(now)
    }

    pub fn has_neighbor_reports(&self) -> bool {
        self.start_recovery.has_reports
    }
}
