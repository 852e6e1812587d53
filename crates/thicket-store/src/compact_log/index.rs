//! Maps SQLite's view of the log to the records of the file.
//!
//! SQLite writes its log in *segments*: the log's header, and then a header and a page for each frame. A record's body
//! is a list of *versions* of segments, numbered from 0 over the whole file. Each is encoded as: segment number
//! (4 bytes), base version (4), length (2), and the delta from that base or from zeros.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::num::NonZeroUsize;
use std::os::unix::fs::FileExt;

use lru::LruCache;

use super::delta::{apply_delta, encode_delta};
use super::record::{HEADER_BYTES, Record, Tail, decode_integer, read_padded};
use crate::integrity::{FRAME_BYTES, FRAME_HEADER_BYTES, LOG_HEADER_BYTES, PAGE_BYTES, has_valid_checksum};

const VERSION_HEADER_BYTES: usize = 10;
const NO_VERSION: u32 = u32::MAX;
/// The most deltas that reading a page applies.
const MAX_DEPTH: u8 = 200;
const CACHED_PAGE_COUNT: NonZeroUsize = NonZeroUsize::new(64).unwrap();

/// Returns the segment that contains `offset` of SQLite's log, and the offset within that segment.
pub fn locate_segment(offset: u64) -> (u32, usize) {
    let Some(offset) = offset.checked_sub(LOG_HEADER_BYTES as u64) else { return (0, offset as usize) };
    let (frame, offset) = ((offset / FRAME_BYTES as u64) as u32, (offset % FRAME_BYTES as u64) as usize);
    offset.checked_sub(FRAME_HEADER_BYTES).map_or((2 * frame + 1, offset), |offset| (2 * frame + 2, offset))
}

pub fn get_segment_bytes(segment: u32) -> usize {
    match segment {
        0 => LOG_HEADER_BYTES,
        _ if segment % 2 == 1 => FRAME_HEADER_BYTES,
        _ => PAGE_BYTES,
    }
}

#[derive(Clone, Copy)]
struct Version {
    delta_offset: u64,
    base: u32,
    delta_length: u16,
    depth: u8,
}

/// Shared by the connections of one process. Other processes append too, so each use starts with [`Self::refresh`].
pub struct LogIndex {
    /// The offset and the header of the last record. The file no longer has it after a truncation.
    last_header: (u64, [u8; HEADER_BYTES]),
    pub tail: Tail,
    /// The length of the file at this process's last fsync.
    pub synced_length: u64,
    versions: Vec<Version>,
    /// The latest version of each segment.
    segments: Vec<u32>,
    /// By page number, the latest version that this process wrote.
    page_versions: HashMap<u32, u32>,
    cached_pages: LruCache<u32, Vec<u8>>,
}

impl Default for LogIndex {
    fn default() -> Self {
        let (last_header, tail, synced_length, versions, segments, page_versions) = Default::default();
        let cached_pages = LruCache::new(CACHED_PAGE_COUNT);
        Self { last_header, tail, synced_length, versions, segments, page_versions, cached_pages }
    }
}

impl LogIndex {
    pub fn refresh(&mut self, file: &File) -> io::Result<()> {
        let mut header = [0; HEADER_BYTES];
        read_padded(file, &mut header, self.last_header.0)?;
        if header != self.last_header.1 {
            *self = Self::default();
        }
        while let Some(record) = Record::read_next(file, self.tail)? {
            // The previous release could end a record with a page whose frame header was yet to be written. It failed that
            // transaction, and went on without the page.
            self.add_record(&record);
        }
        Ok(())
    }

    /// Returns `None` if the body of `record` is malformed.
    pub fn add_record(&mut self, record: &Record) -> Option<()> {
        let (header, mut body) = record.get_bytes().split_first_chunk()?;
        self.last_header = (self.tail.offset, *header);
        self.tail = record.get_tail();
        while let Some((fields, rest)) = body.split_at_checked(VERSION_HEADER_BYTES) {
            let [segment, base, delta_length] = [0..4, 4..8, 8..10].map(|range| decode_integer(&fields[range]) as u32);
            let depth = if base == NO_VERSION { 0 } else { self.versions.get(base as usize)?.depth.checked_add(1)? };
            if segment as usize == self.segments.len() {
                self.segments.push(NO_VERSION);
            }
            *self.segments.get_mut(segment as usize)? = self.versions.len() as u32;
            let delta_offset = self.tail.offset - rest.len() as u64;
            self.versions.push(Version { delta_offset, base, delta_length: delta_length as u16, depth });
            body = rest.get(delta_length as usize..)?;
        }
        Some(())
    }

    pub fn count_segments(&self) -> u32 {
        self.segments.len() as u32
    }

    /// Returns `None` if `segment` was never written.
    pub fn read_segment(&mut self, file: &File, segment: u32) -> io::Result<Option<Vec<u8>>> {
        let version = self.segments.get(segment as usize).copied();
        version.map(|version| self.read_version(file, version, get_segment_bytes(segment))).transpose()
    }

    fn read_version(&mut self, file: &File, version: u32, length: usize) -> io::Result<Vec<u8>> {
        let (mut chain, mut base) = (Vec::new(), version);
        while base != NO_VERSION && !self.cached_pages.contains(&base) {
            chain.push(self.versions[base as usize]);
            base = self.versions[base as usize].base;
        }
        let mut bytes = self.cached_pages.get(&base).cloned().unwrap_or_default();
        bytes.resize(length, 0);
        for Version { delta_offset, delta_length, .. } in chain.into_iter().rev() {
            let mut delta = vec![0; delta_length.into()];
            file.read_exact_at(&mut delta, delta_offset)?;
            bytes = apply_delta(&bytes, &delta).ok_or(io::ErrorKind::InvalidData)?;
        }
        if length == PAGE_BYTES && base != version {
            self.cached_pages.put(version, bytes.clone());
        }
        Ok(bytes)
    }

    /// Appends to `body` a version of `segment` with the content `bytes`. `page_number` selects the base of a page.
    pub fn encode_version(
        &mut self,
        file: &File,
        body: &mut Vec<u8>,
        segment: u32,
        page_number: Option<u32>,
        bytes: &[u8],
    ) {
        let base = page_number.and_then(|number| self.page_versions.get(&number).copied());
        let base = base.filter(|&base| self.versions[base as usize].depth < MAX_DEPTH).and_then(|base| {
            // A new version must not inherit damage.
            Some((base, self.read_version(file, base, PAGE_BYTES).ok().filter(|page| has_valid_checksum(page))?))
        });
        let ((base, base_bytes), mut delta) = (base.unwrap_or_else(|| (NO_VERSION, vec![0; bytes.len()])), Vec::new());
        encode_delta(&base_bytes, bytes, &mut delta);
        body.extend(
            [&segment.to_le_bytes()[..], &base.to_le_bytes(), &(delta.len() as u16).to_le_bytes(), &delta].concat(),
        );
    }

    /// Makes the latest version of `segment`, whose content is `page`, the base of the next version of `page_number`.
    pub fn set_page_base(&mut self, page_number: u32, segment: u32, page: Vec<u8>) {
        let version = self.segments[segment as usize];
        if let Some(previous) = self.page_versions.insert(page_number, version) {
            self.cached_pages.pop(&previous);
        }
        self.cached_pages.put(version, page);
    }
}
