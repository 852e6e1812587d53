//! Replaces functions of the C library in this test binary, so that they can fail for one file.

use std::ffi::{c_int, c_void};
use std::fs;
use std::io::{IoSlice, IoSliceMut};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Mutex, OnceLock};

pub const EIO: c_int = 5;
pub const ENOSPC: c_int = 28;

unsafe extern "C" {
    fn preadv64(descriptor: c_int, buffers: *const IoSliceMut<'_>, count: c_int, offset: i64) -> isize;
    fn pwritev64(descriptor: c_int, buffers: *const IoSlice<'_>, count: c_int, offset: i64) -> isize;
    fn fsync(descriptor: c_int) -> c_int;
    fn __errno_location() -> *mut c_int;
}

/// An inode, and the offsets at which reads fail.
static FAILING_READS: Mutex<Option<(u64, Range<i64>)>> = Mutex::new(None);
/// A file whose next fsync fails, and its content on the disk.
static FAILING_SYNC: Mutex<Option<(PathBuf, Vec<u8>)>> = Mutex::new(None);

/// A file, and its content at its last fsync.
pub static WATCHED_SYNC: Mutex<Option<(PathBuf, Vec<u8>)>> = Mutex::new(None);

/// No file in this directory can be written.
pub static FULL_DIRECTORY: OnceLock<PathBuf> = OnceLock::new();

/// A directory, and how many writes in it succeed before one fails with this error number. It is `None` after that.
pub static FAILING_WRITE: Mutex<Option<(PathBuf, u32, c_int)>> = Mutex::new(None);

/// No file beside this one can be written while it exists.
pub static LAST_SPACE: Mutex<Option<PathBuf>> = Mutex::new(None);

pub fn fail_reads(path: &Path, offsets: Range<i64>) {
    *FAILING_READS.lock().unwrap() = Some((fs::metadata(path).unwrap().ino(), offsets));
}

pub fn restore_reads() {
    *FAILING_READS.lock().unwrap() = None;
}

/// The next fsync of `path` fails. If `evicts_pages`, it also drops what has been written since this call, as Linux may.
pub fn fail_next_sync(path: &Path, evicts_pages: bool) {
    let content = if evicts_pages { fs::read(path).unwrap() } else { Vec::new() };
    *FAILING_SYNC.lock().unwrap() = Some((path.to_owned(), content));
}

fn find_inode(descriptor: c_int) -> Option<u64> {
    fs::metadata(format!("/proc/self/fd/{descriptor}")).ok().map(|file| file.ino())
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, buffer: *mut c_void, length: usize, offset: i64) -> isize {
    let fault = FAILING_READS.lock().unwrap().clone();
    // SAFETY: The caller passes a buffer of `length` bytes, and `IoSliceMut` has the layout of `iovec`.
    unsafe {
        if fault.is_some_and(|(inode, offsets)| {
            offsets.start < offset + length as i64 && offset < offsets.end && find_inode(descriptor) == Some(inode)
        }) {
            *__errno_location() = EIO;
            return -1;
        }
        preadv64(descriptor, &IoSliceMut::new(std::slice::from_raw_parts_mut(buffer.cast(), length)), 1, offset)
    }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    let is_file = |path: &Path| find_inode(descriptor) == fs::metadata(path).ok().map(|file| file.ino());
    if let Some((path, content)) = WATCHED_SYNC.lock().unwrap().as_mut().filter(|(path, _)| is_file(path)) {
        *content = fs::read(path).unwrap();
    }
    let fault = FAILING_SYNC.lock().unwrap().take_if(|(path, _)| is_file(path));
    // SAFETY: Neither function takes a pointer.
    let Some((path, content)) = fault else { return unsafe { fsync(descriptor) } };
    fs::File::options().write(true).open(path).unwrap().write_all_at(&content, 0).unwrap();
    // SAFETY: As above.
    unsafe { *__errno_location() = EIO };
    -1
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, buffer: *const c_void, length: usize, offset: i64) -> isize {
    let is_inside = |directory: &PathBuf| {
        fs::read_link(format!("/proc/self/fd/{descriptor}")).is_ok_and(|path| path.starts_with(directory))
    };
    let is_due = |(directory, count, _): &mut (PathBuf, u32, c_int)| {
        is_inside(directory) && count.checked_sub(1).inspect(|&remaining| *count = remaining).is_none()
    };
    let has_no_space = |path: &PathBuf| path.exists() && is_inside(&path.with_file_name(""));
    let is_full =
        FULL_DIRECTORY.get().is_some_and(is_inside) || LAST_SPACE.lock().unwrap().as_ref().is_some_and(has_no_space);
    let fault = FAILING_WRITE.lock().unwrap().take_if(is_due).map(|(_, _, number)| number);
    // SAFETY: The caller passes a buffer of `length` bytes, and `IoSlice` has the layout of `iovec`.
    unsafe {
        if let Some(number) = fault.or(is_full.then_some(ENOSPC)) {
            *__errno_location() = number;
            return -1;
        }
        pwritev64(descriptor, &IoSlice::new(std::slice::from_raw_parts(buffer.cast(), length)), 1, offset)
    }
}
