//! SQLite's file callbacks, which forward to a [`View`] or a [`TemporaryFile`].
//!
//! # Safety
//! SQLite calls each function with a handle that [`open_file`] has initialized and that is not
//! closed, with buffers of the stated lengths, and never while another call on that handle runs.

use std::ffi::{c_char, c_int, c_void};
use std::rc::Rc;
use std::{ptr, slice};

use celldb_protocol::{PAGE_SIZE, Page};
use celldb_sql_types::SqlResult;
use rusqlite::ffi::{self, sqlite3_file};

use super::temporary_file::TemporaryFile;
use super::{Vfs, View};

#[repr(C)]
pub(super) struct FileHandle {
    base: sqlite3_file,
    view: Rc<View>,
    /// `None` for the database file.
    temporary: Option<TemporaryFile>,
}

impl FileHandle {
    /// Converts `result` to a result code, and keeps the error for the statement's caller.
    fn report(&self, result: SqlResult<c_int>) -> c_int {
        result.unwrap_or_else(|error| {
            self.view.set_failure(error);
            ffi::SQLITE_IOERR
        })
    }
}

static METHODS: ffi::sqlite3_io_methods = ffi::sqlite3_io_methods {
    iVersion: 3,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(ignore_request),
    xFileSize: Some(get_file_size),
    xLock: Some(ignore_request),
    xUnlock: Some(ignore_request),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_device_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: Some(map_page),
    xUnfetch: Some(unmap_page),
};

pub(super) unsafe extern "C" fn open_file(
    vfs: *mut ffi::sqlite3_vfs,
    _name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: this function is installed only in the `base` field of a `Vfs`, which outlives its
    // connection. `file` has room for a `FileHandle`, and null methods mark it as not open.
    let view = unsafe {
        (*file).pMethods = ptr::null();
        (*vfs.cast::<Vfs>()).view.clone()
    };
    let is_temporary = flags & ffi::SQLITE_OPEN_MAIN_DB == 0;
    let temporary = is_temporary.then(|| TemporaryFile::new(view.clone()));
    let handle = FileHandle { base: sqlite3_file { pMethods: &METHODS }, view, temporary };
    // SAFETY: `file` is 8-byte aligned with room for a `FileHandle`; `output_flags` is optional.
    unsafe {
        file.cast::<FileHandle>().write(handle);
        if let Some(output_flags) = output_flags.as_mut() {
            *output_flags = flags;
        }
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    // SAFETY: see the module; this is the last call on the handle.
    unsafe { file.cast::<FileHandle>().drop_in_place() };
    ffi::SQLITE_OK
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: see the module.
    let (handle, buffer) = unsafe {
        (&*file.cast::<FileHandle>(), slice::from_raw_parts_mut(buffer.cast(), length as usize))
    };
    let result = match &handle.temporary {
        Some(temporary) => temporary.read(buffer, offset as u64),
        None => handle.view.read(buffer, offset as u64),
    };
    handle.report(
        result.map(
            |is_complete| {
                if is_complete { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ }
            },
        ),
    )
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    bytes: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    // SAFETY: see the module.
    let (handle, bytes) = unsafe {
        (&mut *file.cast::<FileHandle>(), slice::from_raw_parts(bytes.cast(), length as usize))
    };
    let result = match &mut handle.temporary {
        Some(temporary) => temporary.write(bytes, offset as u64),
        None => handle.view.write(bytes, offset as u64),
    };
    handle.report(result.map(|()| ffi::SQLITE_OK))
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, size: i64) -> c_int {
    // SAFETY: see the module.
    let handle = unsafe { &mut *file.cast::<FileHandle>() };
    // Without a journal and without vacuuming, a database never shrinks.
    let Some(temporary) = &mut handle.temporary else { return ffi::SQLITE_IOERR_TRUNCATE };
    let result = temporary.truncate(size as u64);
    handle.report(result.map(|()| ffi::SQLITE_OK))
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    // SAFETY: see the module.
    let (handle, size) = unsafe { (&*file.cast::<FileHandle>(), &mut *size) };
    *size = handle
        .temporary
        .as_ref()
        .map_or_else(|| handle.view.get_claimed_size(), TemporaryFile::get_size) as i64;
    ffi::SQLITE_OK
}

/// Lends SQLite a cached page without copying it. A null result makes SQLite call [`read_file`].
unsafe extern "C" fn map_page(
    file: *mut sqlite3_file,
    offset: i64,
    length: c_int,
    address: *mut *mut c_void,
) -> c_int {
    // SAFETY: see the module.
    let (handle, address) = unsafe { (&*file.cast::<FileHandle>(), &mut *address) };
    *address = ptr::null_mut();
    if handle.temporary.is_some() || length as usize != PAGE_SIZE {
        return ffi::SQLITE_OK;
    }
    handle.report(handle.view.map_page(offset as u64).map(|page| {
        *address = page.map_or(ptr::null(), Rc::into_raw).cast_mut().cast();
        ffi::SQLITE_OK
    }))
}

unsafe extern "C" fn unmap_page(_: *mut sqlite3_file, _offset: i64, address: *mut c_void) -> c_int {
    if !address.is_null() {
        // SAFETY: SQLite returns each address from `map_page` once, and never writes through it.
        drop(unsafe { Rc::from_raw(address.cast::<Page>()) });
    }
    ffi::SQLITE_OK
}

/// Serves syncs and file locks: the log provides durability, and the engine provides isolation.
extern "C" fn ignore_request(_: *mut sqlite3_file, _argument: c_int) -> c_int {
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, is_locked: *mut c_int) -> c_int {
    // SAFETY: see the module.
    unsafe { *is_locked = 0 };
    ffi::SQLITE_OK
}

extern "C" fn control_file(_: *mut sqlite3_file, _operation: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn get_sector_size(_: *mut sqlite3_file) -> c_int {
    PAGE_SIZE as c_int
}

extern "C" fn get_device_characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
        | ffi::SQLITE_IOCAP_SAFE_APPEND
        | ffi::SQLITE_IOCAP_SEQUENTIAL
}
