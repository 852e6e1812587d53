//! The messages that a release without a record of holders has forwarded.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::log::Logs;
use crate::message::{LogId, Message, MessageKind};
use crate::storage::{StateKey, StorageError, Store, StoredState};

/// The sequence numbers of this server's logs that have not been read yet.
#[derive(Default)]
pub struct UntrackedMessages(BTreeMap<LogId, Range<u32>>);

impl UntrackedMessages {
    /// At the first start of a release with that record, these are all forwarded messages.
    pub fn load(stored: &StoredState, logs: &Logs, store: &mut Store) -> Result<Self, StorageError> {
        Ok(Self(stored.get_value(StateKey::UntrackedMessages)?.unwrap_or_else(|| {
            let ranges = logs.list_forwarded_ranges(store);
            store.put_value(StateKey::UntrackedMessages, &ranges);
            ranges
        })))
    }

    /// Removes and returns up to `limit` messages, in ascending order within each log. It omits lineage records.
    pub fn take_messages(&mut self, store: &mut Store, limit: usize) -> Vec<Arc<Message>> {
        let mut messages = Vec::new();
        if self.0.is_empty() {
            return messages;
        }
        while messages.len() < limit
            && let Some((log, sequences)) = self.0.pop_first()
        {
            let batch = store.read_messages(log, sequences.clone(), limit - messages.len());
            self.0.extend(batch.last().map(|last| (log, last.id.sequence + 1..sequences.end)));
            messages.extend(batch);
        }
        store.put_value(StateKey::UntrackedMessages, &self.0);
        messages.retain(|message| message.kind != MessageKind::Lineage);
        messages
    }
}
