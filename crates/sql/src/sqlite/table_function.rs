//! Read-only virtual tables that are called like a function of two inputs.

use std::borrow::Cow;
use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::rc::Rc;
use std::{ptr, slice};

use celldb_sql_types::{SqlResult, Type, Value};
use rusqlite::ffi::{self, sqlite3_value, sqlite3_vtab, sqlite3_vtab_cursor};

use super::SqlConnection;
use super::callback::{CallbackState, set_result};
use crate::environment::Environment;

/// The inputs are the first columns, and hidden.
const INPUT_COUNT: usize = 2;

pub(super) type Inputs = [*mut sqlite3_value; INPUT_COUNT];

/// One scan of a virtual table.
pub(super) trait TableFunction: Sized {
    const NAME: &CStr;
    const ESTIMATED_ROW_COUNT: i64;

    fn get_declaration() -> CString;

    /// Returns a scan that is before its first row, or `None` if it has no rows.
    ///
    /// # Safety
    /// `inputs` must be valid during the call.
    unsafe fn start(inputs: Inputs, environment: &Environment) -> SqlResult<Option<Self>>;

    /// Tells a new scan how many scans its cursor has started, including this one.
    fn set_scan_number(&mut self, _number: i64) {}

    /// Moves to the next row, and returns whether there is one.
    fn advance(&mut self) -> SqlResult<bool>;

    fn get_rowid(&self) -> i64;

    /// Returns the column `index` after the inputs.
    fn get_column(&self, _index: usize) -> (Cow<'_, Value>, Type) {
        (Cow::Owned(Value::Null), Type::Unknown)
    }
}

pub(super) fn register<T: TableFunction>(connection: &SqlConnection) -> SqlResult<()> {
    let module: &'static _ = const {
        &ffi::sqlite3_module {
            xConnect: Some(connect::<T>),
            xBestIndex: Some(select_index::<T>),
            xDisconnect: Some(disconnect),
            xOpen: Some(open::<T>),
            xClose: Some(close::<T>),
            xFilter: Some(start_scan::<T>),
            xNext: Some(advance::<T>),
            xEof: Some(is_finished::<T>),
            xColumn: Some(get_column::<T>),
            xRowid: Some(get_rowid::<T>),
            // SAFETY: Zero is version 0 and no method.
            ..unsafe { std::mem::zeroed() }
        }
    };
    let state = Rc::as_ptr(&connection.callback_state).cast_mut().cast();
    // SAFETY: `module` is static, and `state` outlives the SQLite connection.
    connection.check_result(unsafe {
        ffi::sqlite3_create_module_v2(
            connection.get_handle(),
            T::NAME.as_ptr(),
            module,
            state,
            None,
        )
    })
}

#[repr(C)]
struct Table {
    base: sqlite3_vtab,
    state: *const CallbackState,
}

#[repr(C)]
struct TableCursor<T> {
    base: sqlite3_vtab_cursor,
    state: *const CallbackState,
    /// `None` before the first row and after the last.
    scan: Option<T>,
    scan_count: i64,
}

impl<T: TableFunction> TableCursor<T> {
    fn advance(&mut self) -> SqlResult<()> {
        if let Some(scan) = &mut self.scan
            && !scan.advance()?
        {
            self.scan = None;
        }
        Ok(())
    }
}

/// # Safety
/// `cursor` must come from [`open`].
unsafe fn run_callback<T>(
    cursor: *mut sqlite3_vtab_cursor,
    body: impl FnOnce(&mut TableCursor<T>, &Environment) -> SqlResult<()>,
) -> c_int {
    // SAFETY: SQLite calls one method of a cursor at a time, and the state outlives the cursor.
    let (state, cursor) = unsafe {
        let cursor = &mut *cursor.cast::<TableCursor<T>>();
        (&*cursor.state, cursor)
    };
    if state.run(|environment| body(cursor, environment)) {
        ffi::SQLITE_OK
    } else {
        ffi::SQLITE_ERROR
    }
}

unsafe extern "C" fn connect<T: TableFunction>(
    handle: *mut ffi::sqlite3,
    state: *mut c_void,
    _argument_count: c_int,
    _arguments: *const *const c_char,
    table: *mut *mut sqlite3_vtab,
    _message: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes a valid handle and output pointer, and later calls `disconnect`.
    unsafe {
        let code = ffi::sqlite3_declare_vtab(handle, T::get_declaration().as_ptr());
        if code == ffi::SQLITE_OK {
            let new_table = Table { base: sqlite3_vtab::default(), state: state.cast() };
            *table = Box::into_raw(Box::new(new_table)).cast();
        }
        code
    }
}

unsafe extern "C" fn disconnect(table: *mut sqlite3_vtab) -> c_int {
    // SAFETY: `table` comes from `connect`, and SQLite does not use it again.
    drop(unsafe { Box::from_raw(table.cast::<Table>()) });
    ffi::SQLITE_OK
}

/// Accepts only join orders in which both inputs are known.
unsafe extern "C" fn select_index<T: TableFunction>(
    _: *mut sqlite3_vtab,
    info: *mut ffi::sqlite3_index_info,
) -> c_int {
    // SAFETY: SQLite passes two arrays of `nConstraint` elements.
    let (info, constraints, usages) = unsafe {
        let (info, count) = (&mut *info, (*info).nConstraint as usize);
        if count == 0 {
            return ffi::SQLITE_CONSTRAINT;
        }
        let constraints = slice::from_raw_parts(info.aConstraint, count);
        let usages = slice::from_raw_parts_mut(info.aConstraintUsage, count);
        (info, constraints, usages)
    };
    for column in 0..INPUT_COUNT as c_int {
        let index = constraints.iter().position(|term| term.iColumn == column && term.usable != 0);
        let Some(index) = index else { return ffi::SQLITE_CONSTRAINT };
        (usages[index].argvIndex, usages[index].omit) = (column + 1, 1);
    }
    (info.estimatedRows, info.estimatedCost) =
        (T::ESTIMATED_ROW_COUNT, T::ESTIMATED_ROW_COUNT as f64);
    ffi::SQLITE_OK
}

unsafe extern "C" fn open<T: TableFunction>(
    table: *mut sqlite3_vtab,
    cursor: *mut *mut sqlite3_vtab_cursor,
) -> c_int {
    let base = sqlite3_vtab_cursor { pVtab: ptr::null_mut() };
    // SAFETY: `table` comes from `connect`, and SQLite later calls `close`.
    unsafe {
        let state = (*table.cast::<Table>()).state;
        let new_cursor = TableCursor::<T> { base, state, scan: None, scan_count: 0 };
        *cursor = Box::into_raw(Box::new(new_cursor)).cast();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn close<T: TableFunction>(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: `cursor` comes from `open`, and SQLite does not use it again.
    drop(unsafe { Box::from_raw(cursor.cast::<TableCursor<T>>()) });
    ffi::SQLITE_OK
}

unsafe extern "C" fn start_scan<T: TableFunction>(
    cursor: *mut sqlite3_vtab_cursor,
    _index_number: c_int,
    _index_name: *const c_char,
    _input_count: c_int,
    inputs: *mut *mut sqlite3_value,
) -> c_int {
    // SAFETY: `select_index` asked for exactly `INPUT_COUNT` inputs.
    unsafe {
        run_callback::<T>(cursor, |cursor, environment| {
            cursor.scan = T::start(*inputs.cast::<Inputs>(), environment)?;
            cursor.scan_count += 1;
            if let Some(scan) = &mut cursor.scan {
                scan.set_scan_number(cursor.scan_count);
            }
            cursor.advance()
        })
    }
}

unsafe extern "C" fn advance<T: TableFunction>(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: `cursor` comes from `open`.
    unsafe { run_callback::<T>(cursor, |cursor, _| cursor.advance()) }
}

unsafe extern "C" fn is_finished<T: TableFunction>(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: `cursor` comes from `open`.
    unsafe { (*cursor.cast::<TableCursor<T>>()).scan.is_none().into() }
}

unsafe extern "C" fn get_column<T: TableFunction>(
    cursor: *mut sqlite3_vtab_cursor,
    context: *mut ffi::sqlite3_context,
    column: c_int,
) -> c_int {
    // SAFETY: `cursor` comes from `open`, and SQLite passes a valid context.
    unsafe {
        run_callback::<T>(cursor, |cursor, environment| {
            let index = (column as usize).checked_sub(INPUT_COUNT);
            let (Some(scan), Some(index)) = (&cursor.scan, index) else { return Ok(()) };
            let (value, data_type) = scan.get_column(index);
            set_result(context, &value, data_type, environment)
        })
    }
}

unsafe extern "C" fn get_rowid<T: TableFunction>(
    cursor: *mut sqlite3_vtab_cursor,
    rowid: *mut i64,
) -> c_int {
    // SAFETY: `cursor` comes from `open`, and SQLite passes a valid output pointer.
    unsafe {
        let scan = &(*cursor.cast::<TableCursor<T>>()).scan;
        *rowid = scan.as_ref().map_or(0, T::get_rowid);
    }
    ffi::SQLITE_OK
}
