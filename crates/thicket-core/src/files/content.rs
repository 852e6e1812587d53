//! The bytes of one file: their hash, their encryption, and their copy in the storage.

use std::ops::Range;

use crate::message::{FileHash, FileId, FileKey, ServerId};
use crate::range_set::RangeSet;
use crate::storage::{Store, StoredChunk};

pub fn compute_hash(bytes: &[u8]) -> FileHash {
    *blake3::hash(bytes).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// A process that is resumed twice from a snapshot repeats `random_bytes`, and must still not use one key for two files.
pub fn derive_key(random_bytes: &[u8; 32], content: &[u8]) -> FileKey {
    *blake3::keyed_hash(random_bytes, content).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Encrypts or decrypts `bytes`. Each key is used for one file, and the hash in its message authenticates the ciphertext.
pub fn apply_key(key: &FileKey, bytes: &mut [u8]) {
    let mut key_stream = vec![0; bytes.len()];
    blake3::Hasher::new_derive_key("thicket file 1").update(key).finalize_xof().fill(&mut key_stream);
    bytes.iter_mut().zip(key_stream).for_each(|(byte, mask)| *byte ^= mask);
}

/// What this server has of a file. Once that is all of it, it matches the hash.
pub struct Content {
    pub file: FileId,
    pub bytes: Vec<u8>,
    pub stored: RangeSet,
    /// Whether the storage has the whole file outside its cache.
    is_kept: bool,
    /// See [`StoredChunk::holder`].
    holder: Option<ServerId>,
}

/// The last chunk has arrived, and the file does not match its hash.
pub struct HashMismatch;

impl Content {
    /// Deletes a stored file that does not match its hash.
    pub fn load(store: &mut Store, file: FileId) -> Self {
        let bytes = vec![0; file.byte_count as usize];
        let mut content = Self { file, bytes, stored: RangeSet::default(), is_kept: false, holder: None };
        for chunk in store.run_operation(|storage| storage.read_file_chunks(file)) {
            content.is_kept |= !chunk.is_cached;
            content.holder = content.holder.or(chunk.holder);
            content.insert_bytes(chunk.offset, &chunk.bytes);
        }
        content.verify_hash(store).ok();
        content
    }

    /// Stores the file of one of this server's users.
    pub fn save_own(store: &mut Store, file: FileId, bytes: Vec<u8>) {
        Self {
            file,
            bytes,
            stored: (0..file.byte_count).into(),
            is_kept: false,
            holder: Some(file.message.log.origin),
        }
        .keep_file(store);
    }

    pub fn count_stored_bytes(&self) -> u32 {
        self.stored.count_below(self.file.byte_count)
    }

    pub fn is_complete(&self) -> bool {
        self.count_stored_bytes() == self.file.byte_count
    }

    pub fn find_missing(&self) -> RangeSet {
        RangeSet::from(0..self.file.byte_count).get_difference(&self.stored)
    }

    /// Returns the ranges that were new. Bytes beyond the end of the file make the whole chunk invalid.
    fn insert_bytes(&mut self, offset: u32, bytes: &[u8]) -> RangeSet {
        let end = offset.saturating_add(bytes.len() as u32);
        let range = if end <= self.file.byte_count { offset..end } else { 0..0 };
        let new_ranges = RangeSet::from(range).get_difference(&self.stored);
        for Range { start, end } in new_ranges.iter() {
            self.bytes[start as usize..end as usize]
                .copy_from_slice(&bytes[(start - offset) as usize..(end - offset) as usize]);
        }
        self.stored.union_with(&new_ranges);
        new_ranges
    }

    pub fn get_bytes(&self, range: Range<u32>) -> Vec<u8> {
        self.bytes[range.start as usize..range.end as usize].to_vec()
    }

    /// Returns the number of new bytes. After a mismatch nothing is stored, since any chunk may be the wrong one.
    pub fn add_chunk(&mut self, store: &mut Store, offset: u32, bytes: &[u8]) -> Result<u32, HashMismatch> {
        let new_ranges = self.insert_bytes(offset, bytes);
        if self.is_complete() && !new_ranges.is_empty() {
            self.verify_hash(store)?;
            self.replace_chunks(store);
        } else {
            for range in new_ranges.iter() {
                let chunk =
                    StoredChunk { offset: range.start, bytes: self.get_bytes(range), is_cached: true, holder: None };
                store.run_operation(|storage| storage.put_file_chunk(self.file, &chunk));
            }
        }
        Ok(new_ranges.count_below(self.file.byte_count))
    }

    /// Moves the complete file out of the cache.
    pub fn keep_file(&mut self, store: &mut Store) {
        if !std::mem::replace(&mut self.is_kept, true) {
            self.replace_chunks(store);
        }
    }

    /// Records that `neighbor` has all of the file.
    pub fn record_copy(&mut self, store: &mut Store, neighbor: ServerId) {
        if let Some(holder) = &mut self.holder {
            *holder = neighbor;
            // Deleting the chunk first would also delete the storage's record of the earlier holders.
            self.put_whole_file(store);
        }
    }

    fn replace_chunks(&self, store: &mut Store) {
        store.run_operation(|storage| storage.delete_file(self.file));
        self.put_whole_file(store);
    }

    fn put_whole_file(&self, store: &mut Store) {
        let chunk = StoredChunk { offset: 0, bytes: self.bytes.clone(), is_cached: !self.is_kept, holder: self.holder };
        store.run_operation(|storage| storage.put_file_chunk(self.file, &chunk));
    }

    fn verify_hash(&mut self, store: &mut Store) -> Result<(), HashMismatch> {
        if !self.is_complete() || compute_hash(&self.bytes) == self.file.hash {
            return Ok(());
        }
        tracing::warn!("the file of message {} does not match its hash, and is discarded", self.file.message);
        (self.stored, self.is_kept, self.holder) = (RangeSet::default(), false, None);
        store.run_operation(|storage| storage.delete_file(self.file));
        Err(HashMismatch)
    }
}
