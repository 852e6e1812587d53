//! A SQLite VFS over the default one. It writes a checksum with each page of a database or of its write-ahead log, and
//! fails the read of a page that does not match its checksum, or its entry in [`PageChecksums`], with `SQLITE_CORRUPT`.
//!
//! Every `unsafe` function here requires the arguments that SQLite passes to the VFS method that it implements.

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{ptr, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};
use rusqlite::{Connection, OpenFlags};
use rustix::io::Errno;

use super::page::{PAGE_BYTES, Page, TRAILER_BYTES, has_valid_checksum, write_checksum};
use super::page_checksums::PageChecksums;
use super::wal::{FRAME_BYTES, FRAME_HEADER_BYTES};
use crate::error::create_damage_error;
use crate::{OpenError, compact_log};

const VFS_NAME: &CStr = c"thicket-checksum";
pub const DATABASE_HEADER_BYTES: usize = 100;
/// The offset of a field of the database header.
const RESERVED_BYTES_OFFSET: usize = 20;

static READ_ERROR_COUNT: AtomicU64 = AtomicU64::new(0);

/// Counts the reads of any database that the disk has failed in this process.
pub fn count_read_errors() -> u64 {
    READ_ERROR_COUNT.load(Ordering::Relaxed)
}

/// Counts `cause` if the disk has failed to read the write-ahead log at `path`.
pub fn convert_log_error(path: &Path, cause: std::io::Error) -> OpenError {
    READ_ERROR_COUNT.fetch_add(u64::from(Errno::from_io_error(&cause) == Some(Errno::IO)), Ordering::Relaxed);
    OpenError::from_io(path, cause)
}

/// Calls `$method` of the default VFS's file within `$file`.
macro_rules! call_inner {
    ($file:expr, $method:ident $(, $argument:expr)*) => {{
        let inner = get_inner_file($file);
        (*(*inner).pMethods).$method.expect("the default VFS has every method of version 2")(inner $(, $argument)*)
    }};
}

/// Opens the existing file `path` through this VFS. `access` is `SQLITE_OPEN_READ_ONLY` or `SQLITE_OPEN_READ_WRITE`.
pub fn open_connection(path: &Path, access: OpenFlags) -> rusqlite::Result<Connection> {
    static REGISTRATION_CODE: LazyLock<c_int> = LazyLock::new(register_vfs);
    check_code(*REGISTRATION_CODE)?;
    Connection::open_with_flags_and_vfs(path, access | OpenFlags::SQLITE_OPEN_NO_MUTEX, VFS_NAME)
}

/// Sets the page layout of the database that `connection` creates next, by its first write or by `VACUUM INTO`.
pub fn reserve_page_trailer(connection: &Connection) -> rusqlite::Result<()> {
    connection.pragma_update(None, "page_size", PAGE_BYTES as u32)?;
    let mut byte_count = TRAILER_BYTES as c_int;
    let argument = (&raw mut byte_count).cast();
    // SAFETY: The connection is open, and this operation takes a pointer to an int.
    check_code(unsafe {
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), ffi::SQLITE_FCNTL_RESERVE_BYTES, argument)
    })
}

/// Makes `connection` keep `checksums` up to date, and compare the pages that it reads with them once they are trusted.
pub fn set_page_checksums(connection: &Connection, checksums: Option<PageChecksums>) -> rusqlite::Result<()> {
    let file = get_database_file(connection)?.cast::<ChecksumFile>();
    // SAFETY: `file` is open through this VFS, and none of its methods is running, since `connection` is not `Sync`.
    unsafe { (*file).checksums = checksums };
    Ok(())
}

/// Returns the page at `index` of the database file, or `None` if it fails its checksum. A page beyond the end of the file is
/// zeros. Fails if the disk does.
///
/// This uses SQLite's descriptor, because closing another one would release the process's locks on the file.
pub fn read_file_page(connection: &Connection, index: u32) -> rusqlite::Result<Option<Page>> {
    let (file, mut length, mut page) = (get_database_file(connection)?, 0, [0u8; PAGE_BYTES]);
    let offset = i64::from(index) * PAGE_BYTES as i64;
    // SAFETY: `file` is open through this VFS for as long as `connection`.
    let code = unsafe {
        check_code(call_inner!(file, xFileSize, &raw mut length))?;
        if offset < length {
            read_intact_bytes(file, page.as_mut_ptr().cast(), PAGE_BYTES as c_int, offset)
        } else {
            ffi::SQLITE_OK
        }
    };
    if code == ffi::SQLITE_CORRUPT { Ok(None) } else { check_code(code).map(|()| Some(page)) }
}

/// Fails if a page in use is damaged, or, if `compares_indexes`, if an index disagrees with its table.
pub fn check_integrity(connection: &Connection, compares_indexes: bool) -> rusqlite::Result<()> {
    let sql = if compares_indexes { "PRAGMA integrity_check(1)" } else { "PRAGMA quick_check(1)" };
    run_integrity_pragma(connection, sql)?;
    // The check of the whole database can omit the free list, which that of the schema table always includes.
    run_integrity_pragma(connection, "PRAGMA quick_check(sqlite_schema)")
}

fn run_integrity_pragma(connection: &Connection, sql: &str) -> rusqlite::Result<()> {
    let error_count = count_read_errors();
    let result = connection.query_row(sql, [], |row| row.get::<_, String>(0));
    match result {
        Ok(report) if report == "ok" => Ok(()),
        // SQLite reports a page that the disk fails to read like a damaged one.
        _ if count_read_errors() > error_count => check_code(ffi::SQLITE_IOERR_READ),
        result => Err(result.map_or_else(|error| error, create_damage_error)),
    }
}

/// Allocates the index of the open write-ahead log for `frame_count` frames. SQLite extends it only after a transaction
/// is durable, so on a full disk it would report a failure for a transaction that a restart then recovers.
pub fn reserve_log_index(connection: &Connection, frame_count: u32) -> rusqlite::Result<()> {
    const REGION_BYTES: c_int = 32_768;
    const REGION_FRAME_COUNT: u32 = 4096;
    let (file, last_region) = (get_database_file(connection)?, (frame_count / REGION_FRAME_COUNT) as c_int);
    let mut address = ptr::null_mut();
    // SAFETY: `file` is open through this VFS for as long as `connection`, which unmaps the regions.
    check_code(unsafe { call_inner!(file, xShmMap, last_region, REGION_BYTES, 1, &raw mut address) })
}

fn get_database_file(connection: &Connection) -> rusqlite::Result<*mut sqlite3_file> {
    let (mut file, operation) = (ptr::null_mut::<sqlite3_file>(), ffi::SQLITE_FCNTL_FILE_POINTER);
    // SAFETY: The connection is open, and this operation takes a pointer to a file pointer.
    check_code(unsafe {
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), operation, (&raw mut file).cast())
    })?;
    Ok(file)
}

fn check_code(code: c_int) -> rusqlite::Result<()> {
    if code == ffi::SQLITE_OK { Ok(()) } else { Err(rusqlite::Error::SqliteFailure(ffi::Error::new(code), None)) }
}

#[repr(C)]
struct ChecksumVfs {
    /// A copy of `inner`, with another `xOpen` and `xDelete`.
    base: sqlite3_vfs,
    inner: *mut sqlite3_vfs,
}

/// The default VFS's file object follows this in the same allocation.
#[repr(C, align(8))]
struct ChecksumFile {
    base: sqlite3_file,
    kind: FileKind,
    checksums: Option<PageChecksums>,
}

#[derive(Clone, Copy, PartialEq)]
enum FileKind {
    Database,
    WriteAheadLog,
    /// A temporary file or a rollback journal.
    Unchecked,
}

fn register_vfs() -> c_int {
    // SAFETY: The default VFS is static, and the new one is never freed.
    unsafe {
        let inner = ffi::sqlite3_vfs_find(ptr::null());
        if inner.is_null() {
            return ffi::SQLITE_ERROR;
        }
        let base = sqlite3_vfs {
            szOsFile: size_of::<ChecksumFile>() as c_int + (*inner).szOsFile,
            pNext: ptr::null_mut(),
            zName: VFS_NAME.as_ptr(),
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            ..*inner
        };
        ffi::sqlite3_vfs_register(Box::into_raw(Box::new(ChecksumVfs { base, inner })).cast(), 0)
    }
}

fn get_inner_file(file: *mut sqlite3_file) -> *mut sqlite3_file {
    file.wrapping_byte_add(size_of::<ChecksumFile>())
}

unsafe fn get_kind(file: *mut sqlite3_file) -> FileKind {
    unsafe { (*file.cast::<ChecksumFile>()).kind }
}

unsafe fn get_checksums<'a>(file: *mut sqlite3_file) -> Option<&'a PageChecksums> {
    unsafe { (*file.cast::<ChecksumFile>()).checksums.as_ref() }
}

/// Expands to an implementation of `$method` that only calls the default VFS.
macro_rules! delegate_method {
    ($method:ident($($name:ident: $type:ty),*) $(-> $result:ty)?) => {{
        unsafe extern "C" fn call_method(file: *mut sqlite3_file $(, $name: $type)*) $(-> $result)? {
            unsafe { call_inner!(file, $method $(, $name)*) }
        }
        Some(call_method)
    }};
}

/// Version 2 has no memory-mapped reads, which would bypass `read_file`.
static FILE_METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 2,
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xClose: Some(close_file),
    xTruncate: delegate_method!(xTruncate(size: i64) -> c_int),
    xSync: Some(sync_file),
    xFileSize: delegate_method!(xFileSize(size: *mut i64) -> c_int),
    xLock: delegate_method!(xLock(level: c_int) -> c_int),
    xUnlock: delegate_method!(xUnlock(level: c_int) -> c_int),
    xCheckReservedLock: delegate_method!(xCheckReservedLock(result: *mut c_int) -> c_int),
    xFileControl: delegate_method!(xFileControl(operation: c_int, argument: *mut c_void) -> c_int),
    xSectorSize: delegate_method!(xSectorSize() -> c_int),
    xShmMap: delegate_method!(xShmMap(index: c_int, size: c_int, extend: c_int, result: *mut *mut c_void) -> c_int),
    xShmLock: delegate_method!(xShmLock(offset: c_int, count: c_int, flags: c_int) -> c_int),
    xShmBarrier: delegate_method!(xShmBarrier()),
    xShmUnmap: delegate_method!(xShmUnmap(delete: c_int) -> c_int),
    xFetch: None,
    xUnfetch: None,
};

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    name: ffi::sqlite3_filename,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    unsafe {
        let inner_vfs = (*vfs.cast::<ChecksumVfs>()).inner;
        let open_inner = (*inner_vfs).xOpen.expect("every VFS has xOpen");
        // SQLite does not close a file without methods.
        (*file).pMethods = ptr::null();
        let database_path = (flags & ffi::SQLITE_OPEN_WAL != 0).then(|| find_database_path(name)).flatten();
        let code = database_path
            .and_then(|path| compact_log::open_log_file(path, get_inner_file(file)))
            .unwrap_or_else(|| open_inner(inner_vfs, name, get_inner_file(file), flags, output_flags));
        if code != ffi::SQLITE_OK {
            return code;
        }
        let kind = match flags & (ffi::SQLITE_OPEN_MAIN_DB | ffi::SQLITE_OPEN_WAL) {
            ffi::SQLITE_OPEN_MAIN_DB => FileKind::Database,
            ffi::SQLITE_OPEN_WAL => FileKind::WriteAheadLog,
            _ => FileKind::Unchecked,
        };
        let base = sqlite3_file { pMethods: &FILE_METHODS };
        file.cast::<ChecksumFile>().write(ChecksumFile { base, kind, checksums: None });
        ffi::SQLITE_OK
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    unsafe {
        (*file.cast::<ChecksumFile>()).checksums = None;
        call_inner!(file, xClose)
    }
}

unsafe extern "C" fn sync_file(file: *mut sqlite3_file, flags: c_int) -> c_int {
    unsafe {
        if get_checksums(file).is_some_and(|checksums| checksums.sync().is_err()) {
            return ffi::SQLITE_IOERR_FSYNC;
        }
        call_inner!(file, xSync, flags)
    }
}

/// Returns the path of the database whose write-ahead log is `name`.
unsafe fn find_database_path<'a>(name: *const c_char) -> Option<&'a Path> {
    unsafe { CStr::from_ptr(name) }.to_bytes().strip_suffix(b"-wal").map(|path| Path::new(OsStr::from_bytes(path)))
}

/// SQLite deletes the log when its last connection closes. A compact log stays, empty.
unsafe extern "C" fn delete_file(vfs: *mut sqlite3_vfs, name: *const c_char, syncs_directory: c_int) -> c_int {
    unsafe {
        if find_database_path(name).is_some_and(|path| compact_log::clear_log(path).is_err()) {
            return ffi::SQLITE_IOERR_DELETE;
        }
        let inner_vfs = (*vfs.cast::<ChecksumVfs>()).inner;
        (*inner_vfs).xDelete.expect("every VFS has xDelete")(inner_vfs, name, syncs_directory)
    }
}

/// A short read fills the rest of its buffer with zeros.
fn is_buffer_filled(read_code: c_int) -> bool {
    matches!(read_code, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ)
}

unsafe extern "C" fn read_file(file: *mut sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    unsafe {
        let code = read_intact_bytes(file, buffer, length, offset);
        let is_outdated = |checksums: &PageChecksums| {
            checksums.is_outdated(offset as u64, slice::from_raw_parts(buffer.cast(), PAGE_BYTES))
        };
        let has_page = code == ffi::SQLITE_OK && length as usize == PAGE_BYTES;
        if has_page && get_checksums(file).is_some_and(is_outdated) { ffi::SQLITE_CORRUPT } else { code }
    }
}

/// Verifies a page by its own checksum only.
unsafe fn read_intact_bytes(file: *mut sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    unsafe {
        let code = call_inner!(file, xRead, buffer, length, offset);
        // The default VFS gives `EIO` a code that SQLite turns into `SQLITE_CORRUPT`, although the next read may succeed.
        if matches!(code, ffi::SQLITE_IOERR_CORRUPTFS | ffi::SQLITE_IOERR_READ) {
            READ_ERROR_COUNT.fetch_add(1, Ordering::Relaxed);
            // Opening reads the header only to guess the page size. The error returns with the read of the whole page.
            if get_kind(file) == FileKind::Database && (offset, length) == (0, DATABASE_HEADER_BYTES as c_int) {
                buffer.cast::<u8>().write_bytes(0, DATABASE_HEADER_BYTES);
                return ffi::SQLITE_IOERR_SHORT_READ;
            }
            return ffi::SQLITE_IOERR_READ;
        }
        let length = length as usize;
        let is_page = match get_kind(file) {
            // A damaged header may give any page size.
            FileKind::Database => length > DATABASE_HEADER_BYTES,
            // Other reads are of headers, or of whole frames for the log's own checksums.
            FileKind::WriteAheadLog => length == PAGE_BYTES,
            FileKind::Unchecked => false,
        };
        if get_kind(file) == FileKind::WriteAheadLog && length == FRAME_BYTES && is_buffer_filled(code) {
            // The frame's own checksum ignores the trailer, which a torn write can lose alone. Recovery must end here.
            let (header, page) =
                slice::from_raw_parts_mut(buffer.cast::<u8>(), length).split_at_mut(FRAME_HEADER_BYTES);
            if !has_valid_checksum(page) {
                header.fill(0);
            }
        }
        if is_page && is_buffer_filled(code) && !has_valid_checksum(slice::from_raw_parts(buffer.cast(), length)) {
            return ffi::SQLITE_CORRUPT;
        }
        code
    }
}

unsafe extern "C" fn write_file(file: *mut sqlite3_file, buffer: *const c_void, length: c_int, offset: i64) -> c_int {
    unsafe {
        match (get_kind(file), Page::try_from(slice::from_raw_parts(buffer.cast::<u8>(), length as usize))) {
            (FileKind::Unchecked, _) | (FileKind::WriteAheadLog, Err(_)) => {
                call_inner!(file, xWrite, buffer, length, offset)
            }
            (FileKind::Database, Err(_)) => ffi::SQLITE_IOERR_WRITE,
            // Without `reserve_page_trailer`, the checksum would overwrite content.
            (FileKind::Database, Ok(page)) if offset == 0 && page[RESERVED_BYTES_OFFSET] != TRAILER_BYTES as u8 => {
                ffi::SQLITE_IOERR_WRITE
            }
            (_, Ok(mut page)) => {
                write_checksum(&mut page);
                if let Some(Err(cause)) =
                    get_checksums(file).map(|checksums| checksums.record_page(offset as u64, &page))
                {
                    let is_full = cause.kind() == std::io::ErrorKind::StorageFull;
                    return if is_full { ffi::SQLITE_FULL } else { ffi::SQLITE_IOERR_WRITE };
                }
                call_inner!(file, xWrite, page.as_ptr().cast(), length, offset)
            }
        }
    }
}

/// Makes SQLite read overflow pages whole. The default `SQLITE_IOCAP_POWERSAFE_OVERWRITE` makes it write pages whole.
unsafe extern "C" fn get_device_characteristics(file: *mut sqlite3_file) -> c_int {
    unsafe { call_inner!(file, xDeviceCharacteristics) & !ffi::SQLITE_IOCAP_SUBPAGE_READ }
}
