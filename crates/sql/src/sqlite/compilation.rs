//! Compiling a SQLite statement, on a worker thread if SQLite would not yield for long.

use std::ffi::c_int;
use std::ptr::{self, NonNull};

use celldb_sql_types::{Cost, SqlError, SqlResult, should_offload, sql_error};
use rusqlite::ffi;

use super::SqlConnection;
use crate::Host;

/// Loads the schema, and holds a read transaction while it is at its only row.
const SCHEMA_QUERY: &str = "SELECT max(rowid) FROM sqlite_schema";

pub(super) struct PreparedStatement(NonNull<ffi::sqlite3_stmt>);

impl PreparedStatement {
    pub fn get_handle(&self) -> *mut ffi::sqlite3_stmt {
        self.0.as_ptr()
    }
}

impl Drop for PreparedStatement {
    fn drop(&mut self) {
        // SAFETY: `self` owns the statement, and `SqlConnection` drops it before the connection.
        unsafe { ffi::sqlite3_finalize(self.get_handle()) };
    }
}

/// The arguments and results of one call of SQLite's compiler.
struct Compilation<'a> {
    database: *mut ffi::sqlite3,
    text: &'a str,
    length: c_int,
    statement: *mut ffi::sqlite3_stmt,
    code: c_int,
}

// SAFETY: A SQLite connection may change threads, and its owner waits for the compilation. With the
// schema loaded and a transaction open, the compiler accesses no file. It calls the allocator and
// the progress handler, which belong to the host, and the `connect` and `select_index` of table
// functions, which use no shared state.
unsafe impl Send for Compilation<'_> {}

impl Compilation<'_> {
    fn run(&mut self) {
        // SAFETY: `text` has `length` bytes, and `statement` is a valid output pointer.
        self.code = unsafe {
            ffi::sqlite3_prepare_v3(
                self.database,
                self.text.as_ptr().cast(),
                self.length,
                ffi::SQLITE_PREPARE_PERSISTENT,
                &raw mut self.statement,
                ptr::null_mut(),
            )
        };
    }
}

/// Compiles `text`. `cost` estimates the work during which SQLite cannot yield.
pub(super) fn prepare_statement(
    text: &str,
    cost: Cost,
    connection: &SqlConnection,
    host: &dyn Host,
) -> SqlResult<PreparedStatement> {
    let length = c_int::try_from(text.len())
        .map_err(|_| sql_error!(PROGRAM_LIMIT_EXCEEDED, "the statement is too long"))?;
    let _schema_reader = should_offload(cost).then(|| pin_schema(connection, host)).transpose()?;
    let database = connection.get_handle();
    let mut compilation =
        Compilation { database, text, length, statement: ptr::null_mut(), code: ffi::SQLITE_OK };
    host.run_compilation(cost, &mut || compilation.run());
    connection.check_result(compilation.code)?;
    let statement = NonNull::new(compilation.statement).map(PreparedStatement);
    statement.ok_or_else(|| SqlError::internal("empty statement"))
}

/// Returns a running statement. Until it is dropped, SQLite's compiler needs no page.
fn pin_schema(connection: &SqlConnection, host: &dyn Host) -> SqlResult<PreparedStatement> {
    let statement = prepare_statement(SCHEMA_QUERY, Cost::default(), connection, host)?;
    // SAFETY: Both handles are valid, and the name is a C string.
    let (code, transaction_state) = unsafe {
        let code = ffi::sqlite3_step(statement.get_handle());
        (code, ffi::sqlite3_txn_state(connection.get_handle(), c"main".as_ptr()))
    };
    match (code, transaction_state) {
        (ffi::SQLITE_ROW, ffi::SQLITE_TXN_NONE) => {
            Err(SqlError::internal("reading the schema has opened no transaction"))
        }
        (ffi::SQLITE_ROW, _) => Ok(statement),
        _ => Err(connection.get_last_error(code)),
    }
}
