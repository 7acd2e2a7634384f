//! Running SQLite statements, and the cache of prepared ones.

use std::ffi::c_int;
use std::ptr::{self, NonNull};

use celldb_sql_types::{SqlError, SqlResult, StoredValue, Type, Value, encode_storage, sql_error};
use rusqlite::ffi;
use rustc_hash::FxHashMap;

use super::SqlConnection;
use super::callback::{read_value, read_value_into};
use crate::Host;
use crate::environment::Environment;

const MAX_CACHED_STATEMENTS: usize = 128;
/// Longer statements are bulk statements that seldom repeat, and their programs are large.
const MAX_CACHED_TEXT_BYTES: usize = 16 << 10;

/// The text of a SQLite statement, with its key in the statement cache.
#[derive(Debug)]
pub(crate) struct StatementText {
    text: String,
    hash: u128,
}

impl StatementText {
    pub fn new(text: String) -> Self {
        Self { hash: xxhash_rust::xxh3::xxh3_128(text.as_bytes()), text }
    }

    pub fn as_str(&self) -> &str {
        &self.text
    }
}

struct PreparedStatement(NonNull<ffi::sqlite3_stmt>);

impl Drop for PreparedStatement {
    fn drop(&mut self) {
        // SAFETY: `self` owns the statement, and `SqlConnection` drops it before the connection.
        unsafe { ffi::sqlite3_finalize(self.0.as_ptr()) };
    }
}

/// Idle prepared statements. A running statement is not in the cache, so that the same text can
/// run twice at a time.
#[derive(Default)]
pub(super) struct StatementCache {
    entries: FxHashMap<u128, CacheEntry>,
    use_count: u64,
}

struct CacheEntry {
    statement: PreparedStatement,
    /// Compared on every hit, because a connection may serve several tenants and the hash is not
    /// cryptographic.
    text: Box<str>,
    last_use: u64,
}

impl StatementCache {
    fn take(&mut self, text: &StatementText) -> Option<CacheEntry> {
        self.entries.remove(&text.hash).filter(|entry| *entry.text == text.text)
    }

    fn put(&mut self, hash: u128, mut entry: CacheEntry) {
        if self.entries.len() >= MAX_CACHED_STATEMENTS {
            let oldest_use = self.entries.values().map(|entry| entry.last_use).min();
            self.entries.retain(|_, entry| Some(entry.last_use) != oldest_use);
        }
        self.use_count += 1;
        entry.last_use = self.use_count;
        self.entries.insert(hash, entry);
    }
}

/// One execution of a SQLite statement.
pub(crate) struct Cursor<'a> {
    connection: &'a SqlConnection,
    environment: &'a Environment<'a>,
    hash: u128,
    handle: *mut ffi::sqlite3_stmt,
    /// Owns `handle`. It is `None` only during `drop`.
    entry: Option<CacheEntry>,
    bound_count: c_int,
    /// The number of hash tables that belong to enclosing cursors.
    outer_hash_table_count: usize,
}

impl<'a> Cursor<'a> {
    pub fn open(
        text: &StatementText,
        connection: &'a SqlConnection,
        environment: &'a Environment<'a>,
    ) -> SqlResult<Self> {
        let cached_entry = connection.statements.borrow_mut().take(text);
        let entry = match cached_entry {
            Some(entry) => entry,
            None => {
                let prepare = || prepare_statement(&text.text, connection, environment.host);
                let statement = connection.callback_state.with_environment(environment, prepare)?;
                CacheEntry { statement, text: text.text.as_str().into(), last_use: 0 }
            }
        };
        let (hash, handle) = (text.hash, entry.statement.0.as_ptr());
        let outer_hash_table_count = environment.hash_tables.borrow().len();
        Ok(Self {
            connection,
            environment,
            hash,
            handle,
            entry: Some(entry),
            bound_count: 0,
            outer_hash_table_count,
        })
    }

    /// Sets the next parameter.
    pub fn bind(&mut self, value: &Value, data_type: Type) -> SqlResult<()> {
        self.bound_count += 1;
        let (handle, number) = (self.handle, self.bound_count);
        let stored = encode_storage(value, data_type, self.environment)?;
        // SAFETY: `handle` is valid, and SQLite copies a transient buffer.
        self.connection.check_result(unsafe {
            match stored {
                StoredValue::Null => ffi::sqlite3_bind_null(handle, number),
                StoredValue::Integer(integer) => ffi::sqlite3_bind_int64(handle, number, integer),
                StoredValue::Real(real) => ffi::sqlite3_bind_double(handle, number, real),
                StoredValue::Text(text) => ffi::sqlite3_bind_text64(
                    handle,
                    number,
                    text.as_ptr().cast(),
                    text.len() as u64,
                    ffi::SQLITE_TRANSIENT(),
                    ffi::SQLITE_UTF8 as u8,
                ),
                StoredValue::Blob(blob) => ffi::sqlite3_bind_blob64(
                    handle,
                    number,
                    blob.as_ptr().cast(),
                    blob.len() as u64,
                    ffi::SQLITE_TRANSIENT(),
                ),
            }
        })
    }

    /// Moves to the next row, and returns whether there is one.
    pub fn advance(&mut self) -> SqlResult<bool> {
        self.connection.callback_state.with_environment(self.environment, || {
            // SAFETY: `handle` is valid.
            match unsafe { ffi::sqlite3_step(self.handle) } {
                ffi::SQLITE_ROW => Ok(true),
                ffi::SQLITE_DONE => Ok(false),
                code => Err(self.connection.get_last_error(code)),
            }
        })
    }

    /// Replaces the content of `row` with the current row, whose columns have `types`.
    pub fn read_row(&self, types: &[Type], row: &mut Vec<Value>) -> SqlResult<()> {
        row.resize(types.len(), Value::Null);
        for (index, (target, &data_type)) in row.iter_mut().zip(types).enumerate() {
            // SAFETY: The value is valid until `advance`.
            unsafe {
                read_value_into(self.get_column(index), data_type, self.environment, target)
            }?;
        }
        Ok(())
    }

    /// Returns the column `index` of the current row.
    pub fn read(&self, index: usize, data_type: Type) -> SqlResult<Value> {
        // SAFETY: The value is valid until `advance`.
        unsafe { read_value(self.get_column(index), data_type, self.environment) }
    }

    /// An `index` out of range gives a null value.
    fn get_column(&self, index: usize) -> *mut ffi::sqlite3_value {
        // SAFETY: `handle` is valid, and only this thread uses the connection, so the unprotected
        // value can be read.
        unsafe { ffi::sqlite3_column_value(self.handle, index as c_int) }
    }
}

impl Drop for Cursor<'_> {
    fn drop(&mut self) {
        // SAFETY: `handle` is valid.
        unsafe {
            ffi::sqlite3_reset(self.handle);
            ffi::sqlite3_clear_bindings(self.handle);
        }
        self.connection.callback_state.take_error();
        self.environment.hash_tables.borrow_mut().truncate(self.outer_hash_table_count);
        if let Some(entry) =
            self.entry.take().filter(|entry| entry.text.len() <= MAX_CACHED_TEXT_BYTES)
        {
            self.connection.statements.borrow_mut().put(self.hash, entry);
        }
    }
}

fn prepare_statement(
    text: &str,
    connection: &SqlConnection,
    host: &dyn Host,
) -> SqlResult<PreparedStatement> {
    let length = c_int::try_from(text.len())
        .map_err(|_| sql_error!(PROGRAM_LIMIT_EXCEEDED, "the statement is too long"))?;
    let (mut handle, mut code) = (ptr::null_mut(), ffi::SQLITE_OK);
    // SAFETY: `text` has `length` bytes, and `handle` is a valid output pointer.
    host.run_compilation(&mut || unsafe {
        let (database, flags) = (connection.get_handle(), ffi::SQLITE_PREPARE_PERSISTENT);
        let text = text.as_ptr().cast();
        code = ffi::sqlite3_prepare_v3(
            database,
            text,
            length,
            flags,
            &raw mut handle,
            ptr::null_mut(),
        );
    });
    connection.check_result(code)?;
    NonNull::new(handle).map(PreparedStatement).ok_or_else(|| SqlError::internal("empty statement"))
}
