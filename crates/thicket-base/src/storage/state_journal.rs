//! The state entries of a [`MemoryStorage`](super::MemoryStorage).
//!
//! A node reads its state only when it starts, so the writes are appended to one buffer. A hash table took three times
//! the memory, and a cache miss for each write.

use rustc_hash::FxHashMap;

use super::StateEntry;

/// A shorter journal is not compacted.
const MIN_COMPACTION_BYTES: usize = 4096;

/// A key, and its value or `None` for a deletion.
type Write<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Clone, Default)]
pub(super) struct StateJournal {
    /// Each [`Write`] in postcard's encoding, oldest first.
    bytes: Vec<u8>,
    committed_length: usize,
    /// The length after the last compaction.
    compacted_length: usize,
}

impl StateJournal {
    pub fn add_write(&mut self, write: Write) {
        self.bytes =
            postcard::to_extend(&write, std::mem::take(&mut self.bytes)).expect("a vector has no length limit");
    }

    pub fn has_writes(&self) -> bool {
        self.bytes.len() > self.committed_length
    }

    /// Returns the entries in ascending order of their keys.
    pub fn list_entries(&self) -> Vec<StateEntry> {
        let values = find_values(&self.bytes).into_iter();
        let mut entries = Vec::from_iter(values.map(|(key, value)| (key.to_vec(), value.to_vec())));
        entries.sort_unstable();
        entries
    }

    pub fn commit(&mut self) {
        if self.bytes.len() > MIN_COMPACTION_BYTES.max(2 * self.compacted_length) {
            let bytes = std::mem::take(&mut self.bytes);
            find_values(&bytes).into_iter().for_each(|(key, value)| self.add_write((key, Some(value))));
            self.compacted_length = self.bytes.len();
            self.bytes.reserve_exact(self.compacted_length + MIN_COMPACTION_BYTES);
        }
        self.committed_length = self.bytes.len();
    }

    pub fn roll_back(&mut self) {
        self.bytes.truncate(self.committed_length);
    }
}

/// Returns the last value of each key that exists.
fn find_values(mut bytes: &[u8]) -> FxHashMap<&[u8], &[u8]> {
    let mut values = FxHashMap::default();
    while !bytes.is_empty() {
        let write: Write;
        (write, bytes) = postcard::take_from_bytes(bytes).expect("add_write has encoded the bytes");
        match write {
            (key, Some(value)) => values.insert(key, value),
            (key, None) => values.remove(key),
        };
    }
    values
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn compaction_keeps_last_committed_value_of_each_key() {
        let mut journal = StateJournal::default();
        journal.add_write((b"deleted", Some(b"value")));
        journal.add_write((b"kept", Some(b"")));
        journal.add_write((b"deleted", None));
        for count in 0..10_000u32 {
            journal.add_write((b"count", Some(&count.to_be_bytes())));
            journal.commit();
            journal.add_write((b"kept", None));
            journal.roll_back();
        }
        assert_eq!(journal.list_entries(), [(b"count".into(), 9999u32.to_be_bytes().into()), (b"kept".into(), vec![])]);
        assert!(journal.bytes.len() <= MIN_COMPACTION_BYTES);
    }
}
