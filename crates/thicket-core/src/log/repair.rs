//! Makes the state of the logs agree with the stored messages, after a repair of the database has lost part of either.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{LogExtension, LogIndex, Logs, ReplacedLogs};
use crate::message::{LogId, Message, MessageId, MessageKind};
use crate::range_set::RangeSet;
use crate::storage::{StateKey, StorageError, Store, StoredState};
use crate::wire::descriptor::{LogDescriptor, Placement};

/// What the tables of a repaired database, other than the protocol's state, say about one log.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredLog {
    pub id: LogId,
    /// `None` if no message is stored.
    pub text_model: Option<u32>,
    /// The sequence number after the last message.
    pub end: u32,
    pub expired_end: u32,
    /// The messages below this are shown, stored or reported as lost. It is 0 if that is unknown.
    pub shown_end: u32,
    pub has_shown_messages: bool,
    /// In a log of this server, a neighbour has stored the messages below this.
    pub forwarded_end: u32,
    /// Whether the header is known never to have been stored.
    pub lacks_header: bool,
    pub lineage_sequences: Vec<u32>,
    /// What [`Storage::record_placement`](crate::Storage::record_placement) was told.
    pub placement: [u8; 3],
}

impl StoredLog {
    fn new(id: LogId) -> Self {
        let (text_model, end, expired_end, shown_end, has_shown_messages) = Default::default();
        let (forwarded_end, lacks_header, lineage_sequences, placement) = Default::default();
        Self {
            id,
            text_model,
            end,
            expired_end,
            shown_end,
            has_shown_messages,
            forwarded_end,
            lacks_header,
            lineage_sequences,
            placement,
        }
    }
}

/// The value that a repair leaves in the protocol's state, for the next start.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct StateRepair {
    pub logs: Vec<StoredLog>,
    /// Whether messages may have been lost without being [reported](crate::Node::report_damage).
    pub needs_refetch: bool,
}

impl StateRepair {
    pub fn get_key() -> Vec<u8> {
        StateKey::Repair.encode()
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, Vec::new()).expect("the value is serializable")
    }

    /// An invalid value asks for a refetch.
    pub fn decode(bytes: &[u8]) -> Self {
        postcard::from_bytes(bytes).unwrap_or(Self { logs: Vec::new(), needs_refetch: true })
    }
}

/// The logs that have messages, and whose state is lost or may be outdated. A message does not give its log's placement, so
/// another origin's log stays here until a record names it.
#[derive(Default)]
pub(super) struct RepairedLogs {
    pending: BTreeMap<LogId, StoredLog>,
    /// Those of `pending` that are in memory, each with whether its state is new.
    added: Vec<(LogIndex, bool)>,
    /// The logs whose state a restore has set back.
    pub replaced: ReplacedLogs,
}

impl RepairedLogs {
    pub fn is_pending(&self, id: LogId) -> bool {
        self.pending.contains_key(&id)
    }

    pub fn record_new_log(&mut self, id: LogId, index: LogIndex) {
        self.added.extend(self.pending.contains_key(&id).then_some((index, true)));
    }
}

impl Logs {
    /// Follows the loading of the stored logs, and precedes the start of a new one.
    pub(super) fn apply_state_repair(&mut self, stored: &StoredState, store: &mut Store) -> Result<(), StorageError> {
        let Some(StateRepair { logs, needs_refetch }) = stored.get_value(StateKey::Repair)? else {
            return self.load_replaced_logs(stored, store);
        };
        if needs_refetch {
            self.load_archived_logs(store);
            (0..self.logs.len()).for_each(|index| self.forget_progress(index));
        }
        let loaded = Vec::from_iter(logs.iter().filter_map(|log| Some((self.find_or_load_log(store, log.id)?, false))));
        (self.repaired.pending, self.repaired.added) = (logs.iter().map(|log| (log.id, log.clone())).collect(), loaded);
        for log in &logs {
            if let Some((extension, text_model)) =
                stored.get_value::<LogExtension>(StateKey::LogExtension(log.id))?.zip(log.text_model)
            {
                let index = self.add_log(log.id, LogDescriptor { text_model, placement: extension.placement });
                self.logs[index].extension = extension;
            }
        }
        // No other server may know an own log, which can have the only copies of acknowledged messages.
        let own_logs = Vec::from_iter(logs.iter().filter(|log| log.id.origin == self.server));
        for log in &own_logs {
            for &sequence in &log.lineage_sequences {
                if let Some(message) = store.read_message(MessageId { log: log.id, sequence }) {
                    self.read_lineage(store, &message);
                }
            }
        }
        for (log, text_model) in own_logs.into_iter().filter_map(|log| Some((log, log.text_model?))) {
            self.add_log(log.id, LogDescriptor { text_model, placement: Placement::from_bytes(log.placement) });
        }
        self.reconcile_logs(store);
        self.save_repaired_logs(store);
        self.load_replaced_logs(stored, store)
    }

    /// Stores `message`, whose log is unknown. That log is completed like one whose state is lost, once a record has named it.
    /// The caller then calls [`Self::save_repaired_logs`].
    pub fn store_unnamed_message(&mut self, store: &mut Store, message: &Arc<Message>) {
        let MessageId { log: id, sequence } = message.id;
        if store.run_operation(|storage| storage.insert_message(message)) {
            let log = self.repaired.pending.entry(id).or_insert_with(|| StoredLog::new(id));
            log.end = log.end.max(sequence + 1);
            log.lineage_sequences.extend((message.kind == MessageKind::Lineage).then_some(sequence));
        }
    }

    /// Returns whether the origin's last shown log has lost its state, and may follow log `index`. That is known only once a
    /// record has named it.
    pub(super) fn may_precede_pending_log(&self, index: LogIndex) -> bool {
        let origin = self[index].id.origin;
        let [first, last] = [0, u32::MAX].map(|incarnation| LogId { origin, incarnation });
        self[index].state.ordered_end > 0
            && self.repaired.pending.range(first..=last).any(|(_, log)| log.has_shown_messages)
            && self.list_origin_logs(origin).iter().all(|&other| !self[other].state.is_last_shown)
    }

    /// Stops vouching for the messages of log `index`, so that those which are not stored are requested again.
    fn forget_progress(&mut self, index: LogIndex) {
        let is_own = self[index].is_own;
        let state = self.edit_state(index);
        // An origin has no supplier to cover what has expired.
        state.shown_end = if is_own { state.shown_end.min(state.expired_end) } else { 0 };
        state.backfill = state.backfill.start.min(state.shown_end)..state.backfill.end.min(state.shown_end);
        self.logs[index].coverage = Default::default();
        self.cover_expired_range(index);
    }

    /// Completes the state of the repaired logs that have been added since the last call.
    pub(super) fn reconcile_logs(&mut self, store: &mut Store) {
        if self.repaired.added.is_empty() {
            return;
        }
        let mut reconciled = Vec::new();
        while !self.repaired.added.is_empty() {
            let added = std::mem::take(&mut self.repaired.added).into_iter();
            let added = Vec::from_iter(added.filter_map(|(index, is_new)| {
                Some((index, is_new, self.repaired.pending.remove(&self.logs[index].id)?))
            }));
            // The ends come first, since a lineage record that raises an own one reveals a rollback.
            added.iter().for_each(|(index, is_new, log)| self.restore_ends(*index, log, *is_new));
            for (index, _, log) in &added {
                for &sequence in &log.lineage_sequences {
                    if let Some(message) = store.read_message(MessageId { log: log.id, sequence }) {
                        self.apply_lineage(store, *index, &message);
                    }
                }
            }
            reconciled.extend(added);
        }
        for (index, is_new, log) in reconciled {
            // A lost message of an earlier log then returns as recovered.
            if is_new && log.has_shown_messages {
                self.mark_log_shown(store, index);
            }
            let is_own = self[index].is_own;
            let state = self.edit_state(index);
            state.lacks_header = is_own && (state.lacks_header || log.lacks_header && state.ordered_end == 0);
            state.gaps = RangeSet::from_ranges(&state.gaps).iter().collect();
        }
        self.save_repaired_logs(store);
    }

    fn restore_ends(&mut self, index: LogIndex, log: &StoredLog, is_new: bool) {
        let is_own = self[index].is_own;
        let state = self.edit_state(index);
        state.expired_end = state.expired_end.max(log.expired_end);
        state.known_end = state.known_end.max(log.end).max(state.expired_end);
        if is_new && is_own {
            // A restored backup has no message of a later log, whose header and records have yet to return.
            if let Some(text_model) = log.text_model {
                (state.text_model, state.shown_end) = (text_model, state.expired_end.max(log.shown_end));
            }
            state.forwarded_end = log.forwarded_end.clamp(state.expired_end, state.known_end);
        }
        // An origin has no supplier to cover the text that has expired since a backup. The records among it are still requested.
        let expired = state.shown_end.max(1)..state.expired_end;
        if is_own && !expired.is_empty() {
            state.gaps.push(expired);
            state.forwarded_end = state.forwarded_end.max(state.expired_end);
        }
        self.cover_expired_range(index);
        self.mark_ready(index);
    }

    pub fn save_repaired_logs(&self, store: &mut Store) {
        if self.repaired.pending.is_empty() {
            store.run_operation(|storage| storage.delete_state(&StateRepair::get_key()));
        } else {
            let logs = self.repaired.pending.values().cloned().collect();
            store.put_value(StateKey::Repair, &StateRepair { logs, needs_refetch: false });
        }
    }
}
