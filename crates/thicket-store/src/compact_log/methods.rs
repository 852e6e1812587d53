//! Presents a [`LogFile`] to SQLite as a file object.
//!
//! Every `unsafe` function here requires the arguments that SQLite passes to the method that it implements.

use std::ffi::{c_int, c_void};
use std::path::Path;
use std::{io, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods};

use super::file::LogFile;

#[repr(C)]
struct FileObject {
    base: sqlite3_file,
    log: *mut LogFile,
}

/// SQLite locks and maps only the database file.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(sync_file),
    xFileSize: Some(get_file_size),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xLock: None,
    xUnlock: None,
    xCheckReservedLock: None,
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

/// Opens the compact log of `database_path` into `object`. Returns `None` if the database has none, and otherwise
/// SQLite's result code.
///
/// # Safety
///
/// `object` must be aligned and writable for two pointers.
pub unsafe fn open_log_file(database_path: &Path, object: *mut sqlite3_file) -> Option<c_int> {
    match LogFile::open(database_path) {
        Ok(log) => {
            let (base, log) = (sqlite3_file { pMethods: &METHODS }, Box::into_raw(Box::new(log)));
            unsafe { object.cast::<FileObject>().write(FileObject { base, log }) };
            Some(ffi::SQLITE_OK)
        }
        Err(cause) => (cause.kind() != io::ErrorKind::NotFound).then_some(ffi::SQLITE_CANTOPEN),
    }
}

unsafe fn get_log<'a>(object: *mut sqlite3_file) -> &'a mut LogFile {
    unsafe { &mut *(*object.cast::<FileObject>()).log }
}

fn convert_result(result: io::Result<()>, error_code: c_int) -> c_int {
    match result.map_err(|error| error.kind()) {
        Ok(()) => ffi::SQLITE_OK,
        Err(io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) => ffi::SQLITE_FULL,
        Err(io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) => ffi::SQLITE_CORRUPT,
        Err(_) => error_code,
    }
}

unsafe extern "C" fn close_file(object: *mut sqlite3_file) -> c_int {
    drop(unsafe { Box::from_raw((*object.cast::<FileObject>()).log) });
    ffi::SQLITE_OK
}

unsafe extern "C" fn read_file(object: *mut sqlite3_file, buffer: *mut c_void, length: c_int, offset: i64) -> c_int {
    match unsafe { get_log(object).read(slice::from_raw_parts_mut(buffer.cast(), length as usize), offset as u64) } {
        Ok(false) => ffi::SQLITE_IOERR_SHORT_READ,
        result => convert_result(result.map(drop), ffi::SQLITE_IOERR_READ),
    }
}

unsafe extern "C" fn write_file(object: *mut sqlite3_file, buffer: *const c_void, length: c_int, offset: i64) -> c_int {
    let result = unsafe { get_log(object).write(slice::from_raw_parts(buffer.cast(), length as usize), offset as u64) };
    convert_result(result, ffi::SQLITE_IOERR_WRITE)
}

/// A `length` above 0 only frees space, and the log has none to free.
unsafe extern "C" fn truncate_file(object: *mut sqlite3_file, length: i64) -> c_int {
    let result = if length == 0 { unsafe { get_log(object).clear() } } else { Ok(()) };
    convert_result(result, ffi::SQLITE_IOERR_TRUNCATE)
}

unsafe extern "C" fn sync_file(object: *mut sqlite3_file, _flags: c_int) -> c_int {
    convert_result(unsafe { get_log(object).sync() }, ffi::SQLITE_IOERR_FSYNC)
}

unsafe extern "C" fn get_file_size(object: *mut sqlite3_file, output: *mut i64) -> c_int {
    let result = unsafe { get_log(object).get_length().map(|length| output.write(length as i64)) };
    convert_result(result, ffi::SQLITE_IOERR_FSTAT)
}

extern "C" fn control_file(_object: *mut sqlite3_file, _operation: c_int, _argument: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn get_sector_size(_object: *mut sqlite3_file) -> c_int {
    4096
}

extern "C" fn get_device_characteristics(_object: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
