//! The records of the file. Each has a header of little-endian integers, and a body:
//!
//! | Bytes | Field |
//! |---|---|
//! | 4 | CRC-32 of the rest of the record |
//! | 4 | Length of the body |
//! | 8 | The record's own offset |
//! | 8 | Length of the file that was durable before the record was written |
//! | 4 | CRC-32 of the previous record |
//! | 4 | Random, so that a record from before a crash never continues one from after it |

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

pub const HEADER_BYTES: usize = 32;
/// Above any body that is written. It bounds the memory that a damaged header can claim.
const MAX_BODY_BYTES: u64 = 1 << 22;
const SCAN_WINDOW_BYTES: usize = 1 << 16;

/// The end of the valid records, where the next one is appended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tail {
    pub offset: u64,
    pub checksum: u32,
}

pub struct Record {
    bytes: Vec<u8>,
}

impl Record {
    pub fn new(tail: Tail, synced_length: u64, body: &[u8]) -> Self {
        let nonce = getrandom::u32().expect("the operating system has a random number generator");
        let (length, offset) = ((body.len() as u32).to_le_bytes(), tail.offset.to_le_bytes());
        let (synced_length, previous) = (synced_length.to_le_bytes(), tail.checksum.to_le_bytes());
        let mut bytes = [&[0; 4][..], &length, &offset, &synced_length, &previous, &nonce.to_le_bytes(), body].concat();
        let checksum = crc32fast::hash(&bytes[4..]);
        bytes[..4].copy_from_slice(&checksum.to_le_bytes());
        Self { bytes }
    }

    /// Returns the record that continues `tail`, if there is one.
    pub fn read_next(file: &File, tail: Tail) -> io::Result<Option<Self>> {
        Ok(Self::read_at(file, tail.offset)?
            .filter(|record| decode_integer(&record.bytes[24..28]) == tail.checksum.into()))
    }

    fn read_at(file: &File, offset: u64) -> io::Result<Option<Self>> {
        let mut bytes = vec![0; HEADER_BYTES];
        read_padded(file, &mut bytes, offset)?;
        let body_length = decode_integer(&bytes[4..8]);
        if decode_integer(&bytes[8..16]) != offset || !(1..=MAX_BODY_BYTES).contains(&body_length) {
            return Ok(None);
        }
        bytes.resize(HEADER_BYTES + body_length as usize, 0);
        read_padded(file, &mut bytes[HEADER_BYTES..], offset + HEADER_BYTES as u64)?;
        Ok((decode_integer(&bytes[..4]) == crc32fast::hash(&bytes[4..]).into()).then_some(Self { bytes }))
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn get_tail(&self) -> Tail {
        let offset = decode_integer(&self.bytes[8..16]) + self.bytes.len() as u64;
        Tail { offset, checksum: decode_integer(&self.bytes[..4]) as u32 }
    }
}

/// Decodes at most 8 little-endian bytes.
pub fn decode_integer(bytes: &[u8]) -> u64 {
    bytes.iter().rev().fold(0, |value, &byte| value << 8 | u64::from(byte))
}

/// Fills `buffer` from `offset`, with zeros beyond the end of `file`.
pub fn read_padded(file: &File, mut buffer: &mut [u8], mut offset: u64) -> io::Result<()> {
    while !buffer.is_empty() {
        match file.read_at(buffer, offset) {
            Ok(0) => break,
            Ok(length) => (buffer, offset) = (&mut buffer[length..], offset + length as u64),
            Err(cause) if cause.kind() == io::ErrorKind::Interrupted => {}
            Err(cause) => return Err(cause),
        }
    }
    buffer.fill(0);
    Ok(())
}

/// Returns the end of the valid records, and whether a later record proves that the file was once durable beyond it.
pub fn find_end(file: &File) -> io::Result<(u64, bool)> {
    // Recovery accepts a transaction whose process was killed before its fsync.
    file.sync_data()?;
    let mut tail = Tail::default();
    while let Some(record) = Record::read_next(file, tail)? {
        tail = record.get_tail();
    }
    let mut window = vec![0; SCAN_WINDOW_BYTES + HEADER_BYTES];
    for start in (tail.offset..file.metadata()?.len()).step_by(SCAN_WINDOW_BYTES) {
        read_padded(file, &mut window, start)?;
        for (header, offset) in window.windows(HEADER_BYTES).zip(start..) {
            let is_candidate = header[8..16] == offset.to_le_bytes() && decode_integer(&header[16..24]) > tail.offset;
            if is_candidate && Record::read_at(file, offset)?.is_some() {
                return Ok((tail.offset, true));
            }
        }
    }
    Ok((tail.offset, false))
}
