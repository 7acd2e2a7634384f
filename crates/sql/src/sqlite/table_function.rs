//! The virtual table `call_rows(descriptor, arguments)`, which scans any set-returning callee.
//!
//! Its columns are `column1`, `column2` and so on: the callee's results, then the row number.

use std::ffi::{CString, c_char, c_int, c_void};
use std::rc::Rc;
use std::sync::LazyLock;
use std::{ptr, slice};

use celldb_sql_types::{RowIterator, SqlResult, Type, Value};
use rusqlite::ffi::{self, sqlite3_value, sqlite3_vtab, sqlite3_vtab_cursor};

use super::SqlConnection;
use super::callback::{CallbackState, read_bytes, read_value, set_result};
use crate::environment::Environment;
use crate::routine::internal::into_field_values;
use crate::routine::{Callee, find_callee};

/// The most result columns of a callee. Each connection parses a declaration of this size once.
pub(crate) const MAX_COLUMN_COUNT: usize = 200;
/// The descriptor and the record of arguments, which are the first columns.
const INPUT_COUNT: usize = 2;
/// Low enough that SQLite probes a table's index with these rows, and high enough that it builds a
/// temporary index on a table that has none.
const ESTIMATED_ROW_COUNT: i64 = 1000;

static DECLARATION: LazyLock<CString> = LazyLock::new(|| {
    let columns: String =
        (1..=MAX_COLUMN_COUNT + 1).map(|number| format!(",column{number}")).collect();
    let declaration = format!("CREATE TABLE x(descriptor HIDDEN,arguments HIDDEN{columns})");
    CString::new(declaration).unwrap_or_default()
});

static MODULE: ffi::sqlite3_module = ffi::sqlite3_module {
    xConnect: Some(connect),
    xBestIndex: Some(select_index),
    xDisconnect: Some(disconnect),
    xOpen: Some(open),
    xClose: Some(close),
    xFilter: Some(start_scan),
    xNext: Some(advance),
    xEof: Some(is_finished),
    xColumn: Some(get_column),
    xRowid: Some(get_rowid),
    // SAFETY: Zero is version 0 and no method.
    ..unsafe { std::mem::zeroed() }
};

pub(super) fn register(connection: &SqlConnection) -> SqlResult<()> {
    let state = Rc::as_ptr(&connection.callback_state).cast_mut().cast();
    let name = c"call_rows".as_ptr();
    // SAFETY: `MODULE` is static, and `state` outlives the SQLite connection.
    connection.check_result(unsafe {
        ffi::sqlite3_create_module_v2(connection.get_handle(), name, &MODULE, state, None)
    })
}

#[repr(C)]
struct Table {
    base: sqlite3_vtab,
    state: *const CallbackState,
}

#[repr(C)]
struct TableCursor {
    base: sqlite3_vtab_cursor,
    state: *const CallbackState,
    /// `None` before the first row and after the last.
    scan: Option<Scan>,
}

struct Scan {
    callee: Rc<Callee>,
    rows: RowIterator,
    row: Vec<Value>,
    row_number: i64,
}

impl TableCursor {
    fn advance(&mut self) -> SqlResult<()> {
        let Some(scan) = &mut self.scan else { return Ok(()) };
        match scan.rows.next().transpose()? {
            Some(row) => (scan.row, scan.row_number) = (row, scan.row_number + 1),
            None => self.scan = None,
        }
        Ok(())
    }
}

/// # Safety
/// `cursor` must come from [`open`].
unsafe fn run_callback(
    cursor: *mut sqlite3_vtab_cursor,
    body: impl FnOnce(&mut TableCursor, &Environment) -> SqlResult<()>,
) -> c_int {
    // SAFETY: SQLite calls one method of a cursor at a time, and the state outlives the cursor.
    let (state, cursor) = unsafe {
        let cursor = &mut *cursor.cast::<TableCursor>();
        (&*cursor.state, cursor)
    };
    if state.run(|environment| body(cursor, environment)) {
        ffi::SQLITE_OK
    } else {
        ffi::SQLITE_ERROR
    }
}

unsafe extern "C" fn connect(
    handle: *mut ffi::sqlite3,
    state: *mut c_void,
    _argument_count: c_int,
    _arguments: *const *const c_char,
    table: *mut *mut sqlite3_vtab,
    _message: *mut *mut c_char,
) -> c_int {
    // SAFETY: SQLite passes a valid handle and output pointer, and later calls `disconnect`.
    unsafe {
        let code = ffi::sqlite3_declare_vtab(handle, DECLARATION.as_ptr());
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
unsafe extern "C" fn select_index(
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
    (info.estimatedRows, info.estimatedCost) = (ESTIMATED_ROW_COUNT, ESTIMATED_ROW_COUNT as f64);
    ffi::SQLITE_OK
}

unsafe extern "C" fn open(
    table: *mut sqlite3_vtab,
    cursor: *mut *mut sqlite3_vtab_cursor,
) -> c_int {
    let base = sqlite3_vtab_cursor { pVtab: ptr::null_mut() };
    // SAFETY: `table` comes from `connect`, and SQLite later calls `close`.
    unsafe {
        let state = (*table.cast::<Table>()).state;
        *cursor = Box::into_raw(Box::new(TableCursor { base, state, scan: None })).cast();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn close(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: `cursor` comes from `open`, and SQLite does not use it again.
    drop(unsafe { Box::from_raw(cursor.cast::<TableCursor>()) });
    ffi::SQLITE_OK
}

unsafe extern "C" fn start_scan(
    cursor: *mut sqlite3_vtab_cursor,
    _index_number: c_int,
    _index_name: *const c_char,
    _input_count: c_int,
    inputs: *mut *mut sqlite3_value,
) -> c_int {
    // SAFETY: `select_index` asked for exactly `INPUT_COUNT` inputs.
    unsafe {
        let [descriptor, arguments] = *inputs.cast::<[*mut sqlite3_value; INPUT_COUNT]>();
        run_callback(cursor, |cursor, environment| {
            let callee = find_callee(read_bytes(descriptor))?;
            let arguments = into_field_values(read_value(arguments, Type::Record, environment)?);
            let rows = callee.open_rows(arguments, environment)?;
            cursor.scan = Some(Scan { callee, rows, row: Vec::new(), row_number: 0 });
            cursor.advance()
        })
    }
}

unsafe extern "C" fn advance(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: `cursor` comes from `open`.
    unsafe { run_callback(cursor, |cursor, _| cursor.advance()) }
}

unsafe extern "C" fn is_finished(cursor: *mut sqlite3_vtab_cursor) -> c_int {
    // SAFETY: `cursor` comes from `open`.
    unsafe { (*cursor.cast::<TableCursor>()).scan.is_none().into() }
}

unsafe extern "C" fn get_column(
    cursor: *mut sqlite3_vtab_cursor,
    context: *mut ffi::sqlite3_context,
    column: c_int,
) -> c_int {
    // SAFETY: `cursor` comes from `open`, and SQLite passes a valid context.
    unsafe {
        run_callback(cursor, |cursor, environment| {
            let index = (column as usize).checked_sub(INPUT_COUNT);
            let (Some(scan), Some(index)) = (&cursor.scan, index) else { return Ok(()) };
            match scan.row.get(index).zip(scan.callee.result_types.get(index)) {
                Some((value, &data_type)) => set_result(context, value, data_type, environment),
                None => set_result(context, &Value::Int(scan.row_number), Type::Int8, environment),
            }
        })
    }
}

unsafe extern "C" fn get_rowid(cursor: *mut sqlite3_vtab_cursor, rowid: *mut i64) -> c_int {
    // SAFETY: `cursor` comes from `open`, and SQLite passes a valid output pointer.
    unsafe {
        let scan = &(*cursor.cast::<TableCursor>()).scan;
        *rowid = scan.as_ref().map_or(0, |scan| scan.row_number);
    }
    ffi::SQLITE_OK
}
