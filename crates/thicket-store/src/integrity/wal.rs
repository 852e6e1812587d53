//! Distinguishes a damaged write-ahead log from a torn write. SQLite treats both as the end of the log.
//!
//! A transaction begins only after the fsync of the previous one. So if a frame continues the checksum chain of a
//! commit frame, every frame up to that commit frame was once durable, and an invalid one among them is damage.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use super::page::{PAGE_BYTES, Page, has_valid_checksum};
use super::vfs::convert_log_error;
use crate::directory::ignore_absence;
use crate::{LogFormat, OpenError, compact_log};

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
        result => result.map(Some).map_err(|cause| convert_log_error(path, cause)),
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

/// Verifies the frames of a log, in order.
struct FrameChain {
    header: [u8; HEADER_BYTES],
    is_header_valid: bool,
    is_big_endian: bool,
    previous_checksum: [u32; 2],
}

impl FrameChain {
    fn new(header: [u8; HEADER_BYTES]) -> Self {
        let (has_big_endian_flag, previous_checksum) = (header[3] & 1 == 1, decode_checksum(&header[24..]));
        let is_header_valid = header.starts_with(&MAGIC_PREFIX)
            && extend_checksum([0, 0], &header[..24], has_big_endian_flag) == previous_checksum;
        let is_big_endian = if is_header_valid { has_big_endian_flag } else { cfg!(target_endian = "big") };
        Self { header, is_header_valid, is_big_endian, previous_checksum }
    }

    /// Returns whether `frame` continues the previous one.
    fn add_frame(&mut self, frame: &[u8; FRAME_BYTES]) -> bool {
        let checksum = extend_checksum(self.previous_checksum, &frame[..8], self.is_big_endian);
        let checksum = extend_checksum(checksum, &frame[FRAME_HEADER_BYTES..], self.is_big_endian);
        self.previous_checksum = decode_checksum(&frame[16..]);
        let has_current_salt = !self.is_header_valid || frame[8..16] == self.header[16..24];
        has_current_salt
            && frame[..4] != [0; 4]
            && checksum == self.previous_checksum
            && has_valid_checksum(&frame[FRAME_HEADER_BYTES..])
    }
}

pub fn is_commit_frame(frame: &[u8]) -> bool {
    frame[4..8] != [0; 4]
}

/// Fails with `UnexpectedEof` if the log ends without damage.
fn find_damage(path: &Path) -> io::Result<Damage> {
    let mut file = File::open(path)?;
    let (mut header, mut frame) = ([0; HEADER_BYTES], [0; FRAME_BYTES]);
    file.read_exact(&mut header)?;
    // Recovery accepts a transaction whose process was killed before its fsync, and the next one then follows it.
    file.sync_data()?;
    let mut chain = FrameChain::new(header);
    let mut invalid_offset = (!chain.is_header_valid).then_some(0);
    let (mut frame_offset, mut follows_commit) = (HEADER_BYTES, false);
    loop {
        file.read_exact(&mut frame)?;
        let is_valid = chain.add_frame(&frame);
        match invalid_offset {
            Some(offset) if is_valid && follows_commit => return Ok(Damage { header, offset }),
            None if !is_valid => invalid_offset = Some(frame_offset),
            _ => {}
        }
        // A frame header in two sectors may combine an old commit field with a new checksum.
        let is_header_atomic = frame_offset % SECTOR_BYTES + FRAME_HEADER_BYTES <= SECTOR_BYTES;
        follows_commit = is_commit_frame(&frame) && (is_valid || is_header_atomic);
        frame_offset += FRAME_BYTES;
    }
}

/// Returns the file of the log that SQLite uses for the database at `database_path`, if there is one.
pub fn open_log(database_path: &Path) -> io::Result<Option<(File, LogFormat)>> {
    let standard_path = compact_log::get_standard_log_path(database_path);
    if compact_log::has_standard_log(database_path) {
        return Ok(Some((File::open(standard_path)?, LogFormat::Standard)));
    }
    Ok(ignore_absence(File::open(compact_log::get_log_path(database_path)))?.map(|file| (file, LogFormat::Compact)))
}

enum LogReader {
    Absent,
    Standard(File),
    Compact(Box<compact_log::LogFile>),
}

/// The frames of a log, in either format, that SQLite's recovery accepts.
pub struct CommittedFrames {
    reader: LogReader,
    /// By frame.
    pub page_numbers: Vec<u32>,
}

impl CommittedFrames {
    /// `log` is the result of [`open_log`], or has a prefix of that file.
    pub fn open(log: Option<(File, LogFormat)>, database_path: &Path) -> io::Result<Self> {
        let reader = match log {
            Some((file, LogFormat::Compact)) => {
                LogReader::Compact(compact_log::LogFile::from_file(file, database_path)?.into())
            }
            Some((file, LogFormat::Standard)) => LogReader::Standard(file),
            None => LogReader::Absent,
        };
        let (mut log, mut header, mut frame) =
            (Self { reader, page_numbers: Vec::new() }, [0; HEADER_BYTES], [0; FRAME_BYTES]);
        log.read_bytes(&mut header, 0)?;
        let (mut chain, mut committed_count) = (FrameChain::new(header), 0);
        while chain.is_header_valid {
            log.read_bytes(&mut frame, HEADER_BYTES + log.page_numbers.len() * FRAME_BYTES)?;
            if !chain.add_frame(&frame) {
                break;
            }
            log.page_numbers.push(u32::from_be_bytes(frame.as_chunks().0[0]));
            committed_count = if is_commit_frame(&frame) { log.page_numbers.len() } else { committed_count };
        }
        log.page_numbers.truncate(committed_count);
        Ok(log)
    }

    pub fn read_page(&mut self, frame: u32) -> io::Result<Page> {
        let mut page = [0; PAGE_BYTES];
        self.read_bytes(&mut page, HEADER_BYTES + frame as usize * FRAME_BYTES + FRAME_HEADER_BYTES).map(|()| page)
    }

    /// Reads zeros beyond the end.
    fn read_bytes(&mut self, buffer: &mut [u8], offset: usize) -> io::Result<()> {
        match &mut self.reader {
            LogReader::Absent => Ok(()),
            LogReader::Standard(file) => compact_log::read_padded(file, buffer, offset as u64),
            LogReader::Compact(log) => log.read(buffer, offset as u64).map(drop),
        }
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
