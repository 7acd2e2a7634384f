//! The boundary with SQLite's C interface. All of the crate's `unsafe` code is here.

mod call_rows;
mod callback;
mod compilation;
mod cursor;
pub(crate) mod decoded_values;
mod function;
mod hash_join;
mod imposter;
mod scan_number;
mod table_function;

use std::cell::RefCell;
use std::ffi::{CStr, c_int};
use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, sql_error};
use rusqlite::config::DbConfig;
use rusqlite::ffi;

pub(crate) use call_rows::MAX_COLUMN_COUNT as MAX_FUNCTION_COLUMN_COUNT;
use callback::CallbackState;
pub(crate) use cursor::{Cursor, StatementText};

use crate::Host;
use crate::catalog::Catalog;
use crate::environment::Environment;
use crate::execute::{ForeignKeyState, ProceduralState, TransactionState};

/// A SQLite connection on which plans can run.
///
/// Between transactions it holds nothing that belongs to one database, apart from what the SQLite
/// connection itself caches.
pub struct SqlConnection {
    // Fields are dropped in order: statements before their connection, and that before the state
    // that its callbacks point to.
    statements: RefCell<cursor::StatementCache>,
    sqlite: rusqlite::Connection,
    callback_state: Rc<CallbackState>,
    pub(crate) foreign_keys: ForeignKeyState,
    pub(crate) procedural: ProceduralState,
    pub(crate) transaction_state: RefCell<TransactionState>,
}

impl SqlConnection {
    /// Registers the functions and collations that lowered statements use. It reads no page.
    pub fn new(sqlite: rusqlite::Connection) -> SqlResult<Self> {
        let connection = Self {
            statements: RefCell::default(),
            sqlite,
            callback_state: Rc::default(),
            foreign_keys: ForeignKeyState::default(),
            procedural: ProceduralState::default(),
            transaction_state: RefCell::default(),
        };
        for (option, is_enabled) in [
            (DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false),
            (DbConfig::SQLITE_DBCONFIG_DQS_DML, false),
            // Otherwise binding a parameter, as in `LIMIT ?`, can recompile the statement.
            (DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true),
        ] {
            let result = connection.sqlite.set_db_config(option, is_enabled);
            result.map_err(|error| connection.convert_error(error))?;
        }
        function::register(&connection)?;
        table_function::register::<call_rows::CallRows>(&connection)?;
        table_function::register::<scan_number::ScanNumber>(&connection)?;
        hash_join::register(&connection)?;
        Ok(connection)
    }

    pub fn get_sqlite(&self) -> &rusqlite::Connection {
        &self.sqlite
    }

    /// Runs `operation` so that statements on [`SqlConnection::get_sqlite`] can evaluate the
    /// expressions of indexes.
    pub fn with_context<T>(
        &self,
        catalog: &Catalog,
        host: &dyn Host,
        operation: impl FnOnce() -> T,
    ) -> T {
        self.callback_state.with_environment(&Environment::new(catalog, host, self), operation)
    }

    /// Converts the error of a statement that ran on [`SqlConnection::get_sqlite`].
    pub fn convert_error(&self, error: rusqlite::Error) -> SqlError {
        let code =
            error.sqlite_error().map_or(ffi::SQLITE_ERROR, |error| error.extended_code.get());
        self.create_error(code, &error.to_string())
    }

    fn get_handle(&self) -> *mut ffi::sqlite3 {
        // SAFETY: This module never closes the handle, and uses it only while `self` exists.
        unsafe { self.sqlite.handle() }
    }

    /// Converts the result code of the latest call on the connection.
    fn check_result(&self, code: c_int) -> SqlResult<()> {
        if code == ffi::SQLITE_OK { Ok(()) } else { Err(self.get_last_error(code)) }
    }

    #[cold]
    fn get_last_error(&self, code: c_int) -> SqlError {
        // SAFETY: The message is a C string, and it is valid until the next call on the handle.
        let message = unsafe { CStr::from_ptr(ffi::sqlite3_errmsg(self.get_handle())) };
        let message = message.to_string_lossy().into_owned();
        self.create_error(code, &message)
    }

    fn create_error(&self, code: c_int, message: &str) -> SqlError {
        if let Some(error) = self.callback_state.take_error() {
            return error;
        }
        match code & 0xff {
            ffi::SQLITE_INTERRUPT => self.callback_state.get_interrupt_error(),
            ffi::SQLITE_CONSTRAINT => {
                sql_error!(UNIQUE_VIOLATION, "duplicate key value violates a unique constraint")
            }
            ffi::SQLITE_NOMEM => sql_error!(OUT_OF_MEMORY, "out of memory"),
            ffi::SQLITE_FULL => sql_error!(DISK_FULL, "the database has reached its size limit"),
            ffi::SQLITE_TOOBIG => sql_error!(PROGRAM_LIMIT_EXCEEDED, "a value or row is too large"),
            ffi::SQLITE_IOERR => sql_error!(IO_ERROR, "could not access a page of the database"),
            ffi::SQLITE_CORRUPT | ffi::SQLITE_NOTADB => sql_error!(DATA_CORRUPTED, "{message}"),
            _ => convert_message(message),
        }
    }
}

/// Classifies the errors for which SQLite has no code of their own.
fn convert_message(message: &str) -> SqlError {
    let has = |text| message.contains(text);
    if has("argument of ntile") {
        sql_error!(INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero")
    } else if has("argument to nth_value") {
        sql_error!(
            INVALID_ARGUMENT_FOR_NTH_VALUE,
            "argument of nth_value must be greater than zero"
        )
    } else if has("offset must be a non-negative") {
        sql_error!(INVALID_PRECEDING_OR_FOLLOWING_SIZE, "{message}")
    } else if ["too many", "too large", "too deep", "at most", "variable number", "Recursion limit"]
        .into_iter()
        .any(has)
    {
        sql_error!(STATEMENT_TOO_COMPLEX, "the statement is too complex: {message}")
    } else if [
        "misuse of",
        "no such column",
        "no query solution",
        "recursive",
        "circular reference",
        "tables to its right",
    ]
    .into_iter()
    .any(has)
    {
        // PostgreSQL allows outer and recursive references in more clauses than SQLite does.
        SqlError::unsupported("this position of an outer or recursive reference")
            .with_detail(message)
    } else {
        SqlError::internal(format!("SQLite failed: {message}"))
    }
}
