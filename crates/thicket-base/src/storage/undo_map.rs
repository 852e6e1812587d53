//! An ordered map of [`MemoryStorage`](super::MemoryStorage) whose uncommitted writes can be rolled back.

use std::collections::BTreeMap;
use std::ops::RangeBounds;

#[derive(Clone)]
pub struct UndoMap<K> {
    entries: BTreeMap<K, Vec<u8>>,
    /// The previous value of each entry that the open transaction has written.
    undo_log: Vec<(K, Option<Vec<u8>>)>,
}

impl<K> Default for UndoMap<K> {
    fn default() -> Self {
        Self { entries: BTreeMap::new(), undo_log: Vec::new() }
    }
}

impl<K: Clone + Ord> UndoMap<K> {
    pub fn list_entries(&self, keys: impl RangeBounds<K>) -> Vec<(K, Vec<u8>)> {
        self.entries.range(keys).map(|(key, value)| (key.clone(), value.clone())).collect()
    }

    /// `None` deletes the entry.
    pub fn put_value(&mut self, key: K, value: Option<&[u8]>) {
        let previous = self.replace_value(key.clone(), value.map(<[u8]>::to_vec));
        self.undo_log.push((key, previous));
    }

    fn replace_value(&mut self, key: K, value: Option<Vec<u8>>) -> Option<Vec<u8>> {
        match value {
            Some(value) => self.entries.insert(key, value),
            None => self.entries.remove(&key),
        }
    }

    pub fn has_writes(&self) -> bool {
        !self.undo_log.is_empty()
    }

    pub fn commit(&mut self) {
        self.undo_log.clear();
    }

    pub fn roll_back(&mut self) {
        while let Some((key, previous)) = self.undo_log.pop() {
            self.replace_value(key, previous);
        }
    }
}
