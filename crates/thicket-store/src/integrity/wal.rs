//! Distinguishes a damaged write-ahead log from a torn write. SQLite treats both as the end of the log.
//!
//! A transaction begins only after the fsync of the previous one. So if a frame continues the checksum chain of a
//! commit frame, every frame up to that commit frame was once durable, and an invalid one among them is damage.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use super::page::{PAGE_BYTES, has_valid_checksum};
use crate::{OpenError, compact_log};

const MAGIC_PREFIX: [u8; 3] = [0x37, 0x7f, 0x06];
pub const HEADER_BYTES: usize = 32;
pub const FRAME_HEADER_BYTES: usize = 24;
pub const FRAME_BYTES: usize = FRAME_HEADER_BYTES + PAGE_BYTES;
/// The unit that a disk writes atomically.
const SECTOR_BYTES: usize = 512;

#[derive(PartialEq)]
struct Damage {
    header: [u8; HEADER_BYTES],
    /// The offset of the first invalid frame, or 0 if the header is invalid.
    offset: usize,
}

/// Fails if SQLite's recovery would discard a committed transaction from the log of the database at `database_path`.
pub fn check_write_ahead_log(database_path: &Path) -> Result<(), OpenError> {
    compact_log::check_log(database_path)?;
    let path = &compact_log::get_standard_log_path(database_path);
    let scan_log = || match find_damage(path) {
        // The log is absent or has ended. A directory stands in for it while the compact log has frames.
        Err(cause)
            if matches!(
                cause.kind(),
                io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof | io::ErrorKind::IsADirectory
            ) =>
        {
            Ok(None)
        }
        result => result.map(Some).map_err(|cause| OpenError::from_io(path, cause)),
    };
    // A concurrent writer can overtake one scan, but has then completed the frame or changed the header.
    if let Some(damage) = scan_log()?
        && scan_log()?.as_ref() == Some(&damage)
    {
        let cause = format!("{} is invalid at offset {}, before committed transactions", path.display(), damage.offset);
        return Err(OpenError::from_damage(database_path, cause));
    }
    Ok(())
}

/// Fails with `UnexpectedEof` if the log ends without damage.
fn find_damage(path: &Path) -> io::Result<Damage> {
    let mut file = File::open(path)?;
    let (mut header, mut frame) = ([0; HEADER_BYTES], [0; FRAME_BYTES]);
    file.read_exact(&mut header)?;
    // Recovery accepts a transaction whose process was killed before its fsync, and the next one then follows it.
    file.sync_data()?;
    let has_big_endian_flag = header[3] & 1 == 1;
    let mut previous_checksum = decode_checksum(&header[24..]);
    let is_header_valid = header.starts_with(&MAGIC_PREFIX)
        && extend_checksum([0, 0], &header[..24], has_big_endian_flag) == previous_checksum;
    let is_big_endian = if is_header_valid { has_big_endian_flag } else { cfg!(target_endian = "big") };
    let mut invalid_offset = (!is_header_valid).then_some(0);
    let (mut frame_offset, mut follows_commit) = (HEADER_BYTES, false);
    loop {
        file.read_exact(&mut frame)?;
        let checksum = extend_checksum(previous_checksum, &frame[..8], is_big_endian);
        let checksum = extend_checksum(checksum, &frame[FRAME_HEADER_BYTES..], is_big_endian);
        previous_checksum = decode_checksum(&frame[16..]);
        let has_current_salt = !is_header_valid || frame[8..16] == header[16..24];
        let is_valid = has_current_salt
            && frame[..4] != [0; 4]
            && checksum == previous_checksum
            && has_valid_checksum(&frame[FRAME_HEADER_BYTES..]);
        match invalid_offset {
            Some(offset) if is_valid && follows_commit => return Ok(Damage { header, offset }),
            None if !is_valid => invalid_offset = Some(frame_offset),
            _ => {}
        }
        // A frame header in two sectors may combine an old commit field with a new checksum.
        let is_header_atomic = frame_offset % SECTOR_BYTES + FRAME_HEADER_BYTES <= SECTOR_BYTES;
        follows_commit = frame[4..8] != [0; 4] && (is_valid || is_header_atomic);
        frame_offset += FRAME_BYTES;
    }
}

fn decode_checksum(bytes: &[u8]) -> [u32; 2] {
    [0, 1].map(|index| u32::from_be_bytes(bytes.as_chunks().0[index]))
}

/// The checksum algorithm of SQLite's WAL format.
fn extend_checksum(checksum: [u32; 2], bytes: &[u8], is_big_endian: bool) -> [u32; 2] {
    let decode_word = |word| if is_big_endian { u32::from_be_bytes(word) } else { u32::from_le_bytes(word) };
    bytes.as_chunks::<4>().0.as_chunks::<2>().0.iter().fold(checksum, |[first, second], words| {
        let first = first.wrapping_add(decode_word(words[0])).wrapping_add(second);
        [first, second.wrapping_add(decode_word(words[1])).wrapping_add(first)]
    })
}
