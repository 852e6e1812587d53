//! One connection's handle to the log. SQLite's write lock lets only one handle write at a time, in any process.

use std::collections::{BTreeMap, HashMap};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError, Weak};

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};

use super::index::{LogIndex, get_segment_bytes, locate_segment};
use super::record::{HEADER_BYTES, Record, Tail};
use super::{get_log_path, get_standard_log_path, has_standard_log, open_for_writing_or_reading};
use crate::integrity::{FRAME_BYTES, FRAME_HEADER_BYTES, LOG_HEADER_BYTES, PAGE_BYTES, is_commit_frame};

/// A larger transaction is appended as several records.
const MAX_PENDING_SEGMENTS: usize = 512;
/// The file grows in steps of this size, so that most commits change none of the file system's metadata.
const GROWTH_BYTES: u64 = 1 << 18;

type SharedIndex = Mutex<LogIndex>;
/// A device and an inode.
type FileId = (u64, u64);

static INDEXES: LazyLock<Mutex<HashMap<FileId, Weak<SharedIndex>>>> = LazyLock::new(Mutex::default);

pub struct LogFile {
    file: File,
    /// The path of SQLite's own log. It is a directory while this log has frames, so that other SQLite programs, which
    /// cannot see them, fail to open the database.
    guard_path: PathBuf,
    index: Arc<SharedIndex>,
    /// The segments that have been written and not appended yet.
    pending: BTreeMap<u32, Vec<u8>>,
    /// The tail that `pending` follows.
    pending_tail: Tail,
    /// Whether `pending` ends a transaction or starts the log. SQLite then holds its write lock until the next fsync. It also
    /// syncs the log before a checkpoint, without that lock.
    is_committing: bool,
    /// Where the records start that this handle has appended up to `pending_tail` since its last fsync.
    unsynced_start: Option<u64>,
}

impl LogFile {
    pub fn open(database_path: &Path) -> io::Result<Self> {
        if has_standard_log(database_path) {
            return Err(io::ErrorKind::NotFound.into());
        }
        Self::from_file(open_for_writing_or_reading(&get_log_path(database_path))?, database_path)
    }

    pub fn from_file(file: File, database_path: &Path) -> io::Result<Self> {
        // Reading ahead would create large pages in the kernel's cache, which each commit then dirties whole.
        fadvise(&file, 0, None, Advice::Random).ok();
        let guard_path = get_standard_log_path(database_path);
        let metadata = file.metadata()?;
        let mut indexes = INDEXES.lock().unwrap_or_else(PoisonError::into_inner);
        indexes.retain(|_, index| index.strong_count() > 0);
        let entry = indexes.entry((metadata.dev(), metadata.ino())).or_default();
        let index = entry.upgrade().unwrap_or_default();
        *entry = Arc::downgrade(&index);
        Ok(Self {
            file,
            guard_path,
            index,
            pending: BTreeMap::new(),
            pending_tail: Tail::default(),
            is_committing: false,
            unsynced_start: None,
        })
    }

    /// Runs `operation` with the current index.
    fn use_index<T>(&mut self, operation: impl FnOnce(&mut Self, &mut LogIndex) -> io::Result<T>) -> io::Result<T> {
        let shared = self.index.clone();
        let mut index = lock_index(&shared);
        index.refresh(&self.file)?;
        // Another handle has written, so the pending segments are of a transaction that was rolled back.
        if index.tail != self.pending_tail {
            (self.pending, self.pending_tail, self.unsynced_start) = (BTreeMap::new(), index.tail, None);
        }
        operation(self, &mut index)
    }

    /// Returns `false`, with the rest of `buffer` zeroed, if the log ends first.
    pub fn read(&mut self, buffer: &mut [u8], mut offset: u64) -> io::Result<bool> {
        self.use_index(|log, index| {
            let mut buffer = buffer;
            while !buffer.is_empty() {
                let (segment, start) = locate_segment(offset);
                let pending = log.pending.get(&segment).cloned();
                let Some(bytes) =
                    pending.map_or_else(|| index.read_segment(&log.file, segment), |bytes| Ok(Some(bytes)))?
                else {
                    buffer.fill(0);
                    return Ok(false);
                };
                let length = buffer.len().min(bytes.len() - start);
                buffer[..length].copy_from_slice(&bytes[start..start + length]);
                (buffer, offset) = (&mut buffer[length..], offset + length as u64);
            }
            Ok(true)
        })
    }

    /// `bytes` is one whole segment.
    pub fn write(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (segment, start) = locate_segment(offset);
        if start != 0 || bytes.len() != get_segment_bytes(segment) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        // SQLite writes the log's header only when no reader and no recovery needs any frame.
        if segment == 0 {
            self.truncate()?;
            // Neither fails unless the directory exists or the disk is full.
            fs::remove_file(&self.guard_path).ok();
            fs::create_dir(&self.guard_path).ok();
        }
        let result = self.use_index(|log, index| {
            log.pending.insert(segment, bytes.to_vec());
            // SQLite writes a frame's page before its header, and a record must not skip a segment.
            let lacks_header = segment > index.count_segments() && !log.pending.contains_key(&(segment - 1));
            if log.pending.len() < MAX_PENDING_SEGMENTS || lacks_header { Ok(()) } else { log.append_pending(index) }
        });
        let is_commit = segment == 0 || bytes.len() == FRAME_HEADER_BYTES && is_commit_frame(bytes);
        self.is_committing = result.is_ok() && (self.is_committing || is_commit);
        result
    }

    pub fn sync(&mut self) -> io::Result<()> {
        if !std::mem::take(&mut self.is_committing) {
            return self.file.sync_data();
        }
        // Readers do not wait for the fsync.
        let result = self.use_index(Self::append_pending).and_then(|()| self.file.sync_data());
        let (tail, unsynced_start) = (self.pending_tail, self.unsynced_start.take());
        let mut index = lock_index(&self.index);
        if let Err(error) = result {
            // The kernel may have dropped these records, and a later fsync would not say so. No later record may follow them.
            self.pending.clear();
            if let Some(start) = unsynced_start {
                *index = LogIndex::default();
                // An invalid header ends the log as well, if the file system cannot truncate.
                self.file.set_len(start).or_else(|_| self.file.write_all_at(&[0; HEADER_BYTES], start))?;
            }
            return Err(error);
        }
        if index.tail == tail {
            index.synced_length = tail.offset;
        }
        Ok(())
    }

    /// Empties the log, and lets other SQLite programs open the database.
    pub fn clear(&mut self) -> io::Result<()> {
        self.truncate().inspect(|()| drop(fs::remove_dir(&self.guard_path)))
    }

    /// Must be durable, since a prefix of the old records would undo part of their checkpoint.
    fn truncate(&mut self) -> io::Result<()> {
        self.pending.clear();
        self.file.set_len(0)?;
        *lock_index(&self.index) = LogIndex::default();
        self.file.sync_all()
    }

    /// Returns the length of SQLite's log, up to its last whole frame.
    pub fn get_length(&mut self) -> io::Result<u64> {
        self.use_index(|_, index| {
            let frame_segment_count = index.count_segments().checked_sub(1);
            Ok(frame_segment_count
                .map_or(0, |count| LOG_HEADER_BYTES as u64 + u64::from(count / 2) * FRAME_BYTES as u64))
        })
    }

    fn append_pending(&mut self, index: &mut LogIndex) -> io::Result<()> {
        let Some((&first_segment, _)) = self.pending.first_key_value() else { return Ok(()) };
        // Damage has ended the log before committed frames, which a record here would overwrite.
        if first_segment > index.count_segments() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        let (mut body, mut pages) = (Vec::new(), Vec::new());
        for (&segment, bytes) in &self.pending {
            // A frame's header starts with its page number. A page that overwrites an appended one has none here.
            let header = (bytes.len() == PAGE_BYTES).then(|| self.pending.get(&(segment - 1))).flatten();
            let page_number = header.and_then(|header| header.first_chunk().copied()).map(u32::from_be_bytes);
            index.encode_version(&self.file, &mut body, segment, page_number, bytes);
            pages.extend(page_number.map(|page_number| (page_number, segment, bytes.clone())));
        }
        let record = Record::new(index.tail, index.synced_length, &body);
        self.unsynced_start.get_or_insert(index.tail.offset);
        self.extend_file(index.tail.offset, record.get_tail().offset);
        self.file.write_all_at(record.get_bytes(), index.tail.offset)?;
        index.add_record(&record).ok_or(io::ErrorKind::InvalidInput)?;
        pages.into_iter().for_each(|(page_number, segment, page)| index.set_page_base(page_number, segment, page));
        (self.pending, self.pending_tail) = (BTreeMap::new(), index.tail);
        Ok(())
    }

    /// Ignores an error, since the record may fit in a disk on which the whole step does not.
    fn extend_file(&self, start: u64, end: u64) {
        if start.div_ceil(GROWTH_BYTES) < end.div_ceil(GROWTH_BYTES) {
            fallocate(&self.file, FallocateFlags::empty(), start, end.next_multiple_of(GROWTH_BYTES) - start).ok();
        }
    }
}

fn lock_index(index: &SharedIndex) -> MutexGuard<'_, LogIndex> {
    index.lock().unwrap_or_else(PoisonError::into_inner)
}
