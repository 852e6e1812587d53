//! The stored chunks of files.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::undo_map::UndoMap;
use crate::message::{FileId, MessageId, ServerId};

/// What a stored chunk counts toward the size of the cache, besides its bytes.
pub const CHUNK_OVERHEAD_BYTES: u64 = 64;

/// A whole file is one chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredChunk {
    pub offset: u32,
    pub bytes: Vec<u8>,
    /// Whether [`Storage::trim_file_cache`](super::Storage::trim_file_cache) may delete it.
    pub is_cached: bool,
    /// Set for the whole file of a user of this server: the last neighbour that has fetched it, or else this server.
    pub holder: Option<ServerId>,
}

type ChunkKey = (FileId, u32);

/// The chunks of a [`MemoryStorage`](super::MemoryStorage), each with the number of its insertion.
#[derive(Clone, Default)]
pub(super) struct MemoryFiles {
    pub chunks: UndoMap<ChunkKey>,
    insertion_count: u64,
}

impl MemoryFiles {
    pub fn put_chunk(&mut self, file: FileId, chunk: &StoredChunk) {
        self.insertion_count += 1;
        let value = postcard::to_stdvec(&(self.insertion_count, chunk)).expect("the chunk is serializable");
        self.chunks.put_value((file, chunk.offset), Some(&value));
    }

    /// Lists the chunks of the files of `messages`, each with its file and the number of its insertion.
    pub fn list_chunks(&self, messages: RangeInclusive<MessageId>) -> Vec<(FileId, u64, StoredChunk)> {
        let build_key = |message, byte_count| (FileId { message, byte_count, hash: Default::default() }, 0);
        let entries = self.chunks.list_entries(build_key(*messages.start(), 0)..=build_key(*messages.end(), u32::MAX));
        let decode_entry = |((file, _), value): (ChunkKey, Vec<u8>)| {
            let (number, chunk) = postcard::from_bytes(&value).expect("put_chunk has written the value");
            (file, number, chunk)
        };
        entries.into_iter().map(decode_entry).collect()
    }

    pub fn delete_chunks(
        &mut self,
        messages: RangeInclusive<MessageId>,
        is_deleted: impl Fn(FileId, &StoredChunk) -> bool,
    ) {
        for (file, _, chunk) in self.list_chunks(messages) {
            if is_deleted(file, &chunk) {
                self.chunks.put_value((file, chunk.offset), None);
            }
        }
    }

    pub fn trim_cache(&mut self, max_bytes: u64) {
        let mut chunks = self.list_chunks(MessageId::MIN..=MessageId::MAX);
        chunks.sort_by_key(|&(_, number, _)| std::cmp::Reverse(number));
        let mut total_bytes = 0;
        for (file, _, chunk) in chunks.into_iter().filter(|(.., chunk)| chunk.is_cached) {
            total_bytes += chunk.bytes.len() as u64 + CHUNK_OVERHEAD_BYTES;
            if total_bytes > max_bytes {
                self.chunks.put_value((file, chunk.offset), None);
            }
        }
    }
}
