//! SQLite on the page cache. All calls to SQLite's C interface are in this module.
//!
//! Each connection has a VFS of its own, so that every file it opens belongs to its [`View`].

mod allocator;
mod file;
mod index_range;
mod read_ahead;
mod temporary_file;
#[cfg(test)]
mod tests;
mod tree_size;
mod view;
mod write_log;

use std::cell::RefCell;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ptr::{self, NonNull};
use std::rc::Rc;
use std::sync::Once;

use celldb_protocol::page::PAGE_TRAILER_SIZE;
use celldb_sql::RowId;
use rusqlite::{OpenFlags, ffi};

pub(crate) use view::View;
use write_log::WriteLog;
pub(crate) use write_log::{RowWrite, WriteKind};

use crate::workers::is_worker_thread;

/// About 10 µs of execution.
const INSTRUCTIONS_PER_INTERRUPT_CHECK: c_int = 1000;
/// The sorter's minimum buffer in pages. Sorting one buffer is the longest step that cannot yield.
const SORT_BUFFER_PAGES: c_int = 64;

#[repr(C)]
struct Vfs {
    base: ffi::sqlite3_vfs,
    view: Rc<View>,
    /// `None` while row writes are not recorded.
    row_writes: RefCell<Option<WriteLog>>,
}

/// Owns the state behind the callbacks of one connection.
pub(crate) struct VfsHandle(NonNull<Vfs>);

impl VfsHandle {
    /// Opens a connection to the file that `view` shows.
    ///
    /// # Safety
    /// The connection must be closed before the handle is dropped, and access files only on this
    /// thread.
    pub unsafe fn open_connection(
        view: Rc<View>,
    ) -> rusqlite::Result<(Self, rusqlite::Connection)> {
        configure_sqlite();
        let name = CString::new(format!("celldb-{view:p}")).expect("an address has no NUL");
        let base = ffi::sqlite3_vfs {
            szOsFile: size_of::<file::FileHandle>() as c_int,
            zName: c"celldb".as_ptr(),
            xOpen: Some(file::open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(get_full_path),
            // SAFETY: the default VFS is static. Its clock, sleep and random functions, which this
            // one inherits, do not depend on the VFS that they are called with.
            ..unsafe { *ffi::sqlite3_vfs_find(ptr::null()) }
        };
        let vfs = Box::new(Vfs { base, view, row_writes: RefCell::default() });
        let handle = Self(NonNull::from(Box::leak(vfs)));
        let vfs = handle.0.as_ptr();
        let flags = OpenFlags::SQLITE_OPEN_READ_WRITE | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        // SAFETY: `vfs` and `name` are valid while registered. The name is needed only to open the
        // connection, which keeps the pointer, and SQLite's list of VFSs stays short.
        let connection = unsafe {
            (*vfs).base.zName = name.as_ptr();
            ffi::sqlite3_vfs_register(vfs.cast(), 0);
            let result =
                rusqlite::Connection::open_with_flags_and_vfs("database", flags, name.as_c_str());
            ffi::sqlite3_vfs_unregister(vfs.cast());
            (*vfs).base.zName = base.zName;
            result?
        };
        let mut reserved_bytes = PAGE_TRAILER_SIZE as c_int;
        // SAFETY: the connection is open, and the caller keeps `vfs` valid until it is closed.
        unsafe {
            let sqlite = connection.handle();
            let argument = (&raw mut reserved_bytes).cast();
            ffi::sqlite3_file_control(
                sqlite,
                c"main".as_ptr(),
                ffi::SQLITE_FCNTL_RESERVE_BYTES,
                argument,
            );
            ffi::sqlite3_progress_handler(
                sqlite,
                INSTRUCTIONS_PER_INTERRUPT_CHECK,
                Some(handle_progress),
                vfs.cast(),
            );
            ffi::sqlite3_update_hook(sqlite, Some(record_row_write), vfs.cast());
        }
        Ok((handle, connection))
    }

    pub fn get_view(&self) -> &View {
        &self.get_vfs().view
    }

    pub fn start_recording(&self) {
        self.get_vfs().row_writes.replace(Some(WriteLog::default()));
    }

    pub fn get_recorded_count(&self) -> usize {
        self.get_vfs().row_writes.borrow().as_ref().map_or(0, |log| log.writes.len())
    }

    /// Returns whether an insert of `row` has been recorded.
    pub fn has_inserted(&self, row: RowId) -> bool {
        self.get_vfs().row_writes.borrow_mut().as_mut().is_some_and(|log| log.has_insert(row))
    }

    /// Forgets all but the first `write_count` recorded writes.
    pub fn truncate_recording(&self, write_count: usize) {
        if let Some(log) = &mut *self.get_vfs().row_writes.borrow_mut() {
            log.truncate(write_count);
        }
    }

    /// Returns the row writes since [`start_recording`](Self::start_recording), in order.
    pub fn stop_recording(&self) -> Vec<RowWrite> {
        self.get_vfs().row_writes.take().unwrap_or_default().writes
    }

    fn get_vfs(&self) -> &Vfs {
        // SAFETY: the handle owns the allocation, and nothing writes to it after it is unregistered.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for VfsHandle {
    fn drop(&mut self) {
        // SAFETY: the pointer came from a box, and the connection that used it is closed.
        drop(unsafe { Box::from_raw(self.0.as_ptr()) });
    }
}

/// Returns the memory of the parsed schema, of which each connection has a copy.
pub(crate) fn measure_schema_bytes(sqlite: &rusqlite::Connection) -> usize {
    let (counter, mut byte_count, mut peak_count) = (ffi::SQLITE_DBSTATUS_SCHEMA_USED, 0, 0);
    // SAFETY: the connection is open, and both pointers are valid.
    unsafe {
        ffi::sqlite3_db_status(sqlite.handle(), counter, &mut byte_count, &mut peak_count, 0)
    };
    byte_count as usize
}

/// Sets the options of the process. SQLite ignores them if it is already in use, which costs speed
/// and the limit on compilation.
fn configure_sqlite() {
    static CONFIGURED: Once = Once::new();
    // SAFETY: the arguments have the types that the options require.
    CONFIGURED.call_once(|| unsafe {
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int);
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_PMASZ, SORT_BUFFER_PAGES);
        allocator::install_allocator();
    });
}

unsafe extern "C" fn handle_progress(vfs: *mut c_void) -> c_int {
    // The view belongs to the event loop. The allocator cancels a compilation on a worker.
    if is_worker_thread() {
        return 0;
    }
    // SAFETY: the argument was registered as a `Vfs` that outlives the connection.
    let view = unsafe { &(*vfs.cast::<Vfs>()).view };
    view.check_interrupt().map_err(|error| view.set_failure(error)).is_err().into()
}

unsafe extern "C" fn record_row_write(
    vfs: *mut c_void,
    operation: c_int,
    _database: *const c_char,
    table: *const c_char,
    rowid: i64,
) {
    // SAFETY: as in `handle_progress`; `table` is a C string that is valid during the call.
    let (vfs, table) = unsafe { (&*vfs.cast::<Vfs>(), CStr::from_ptr(table)) };
    if let Some(log) = vfs.row_writes.borrow_mut().as_mut()
        && let Some(table_id) = parse_table_id(table)
    {
        let kind = match operation {
            ffi::SQLITE_INSERT => WriteKind::Insert,
            ffi::SQLITE_DELETE => WriteKind::Delete,
            _ => WriteKind::Update,
        };
        log.writes.push(RowWrite { kind, row: RowId { table_id, rowid } });
    }
}

/// User tables are called `t<id>` in SQLite.
fn parse_table_id(name: &CStr) -> Option<u32> {
    name.to_str().ok()?.strip_prefix('t')?.parse().ok()
}

extern "C" fn delete_file(_: *mut ffi::sqlite3_vfs, _name: *const c_char, _sync: c_int) -> c_int {
    ffi::SQLITE_OK
}

/// Reports that no journal exists, so SQLite never attempts recovery.
unsafe extern "C" fn check_access(
    _: *mut ffi::sqlite3_vfs,
    _name: *const c_char,
    _flags: c_int,
    exists: *mut c_int,
) -> c_int {
    // SAFETY: SQLite passes a valid output pointer.
    unsafe { *exists = 0 };
    ffi::SQLITE_OK
}

unsafe extern "C" fn get_full_path(
    _: *mut ffi::sqlite3_vfs,
    name: *const c_char,
    capacity: c_int,
    path: *mut c_char,
) -> c_int {
    // SAFETY: `name` is a C string, and `path` has room for `capacity` bytes.
    unsafe { ffi::sqlite3_snprintf(capacity, path, c"%s".as_ptr(), name) };
    ffi::SQLITE_OK
}
