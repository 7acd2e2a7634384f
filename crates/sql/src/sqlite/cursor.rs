//! Running SQLite statements, and the cache of prepared ones.

use std::ffi::c_int;

use celldb_sql_types::{Cost, SqlResult, StoredValue, Type, Value, encode_storage};
use rusqlite::ffi;
use rustc_hash::FxHashMap;

use super::SqlConnection;
use super::callback::{read_value, read_value_into};
use super::compilation::{PreparedStatement, prepare_statement};
use crate::environment::Environment;

const MAX_CACHED_STATEMENTS: usize = 128;
/// Longer statements are bulk statements that seldom repeat, and their programs are large.
const MAX_CACHED_TEXT_BYTES: usize = 16 << 10;
const BYTES_PER_TOKEN: usize = 4;

/// The text of a SQLite statement, with its key in the statement cache.
#[derive(Debug)]
pub(crate) struct StatementText {
    text: String,
    hash: u128,
    aggregate_count: usize,
}

impl StatementText {
    pub fn new(text: String) -> Self {
        Self { hash: xxhash_rust::xxh3::xxh3_128(text.as_bytes()), text, aggregate_count: 0 }
    }

    /// Sets the number of calls of aggregates and window functions in the text.
    pub fn with_aggregate_count(self, aggregate_count: usize) -> Self {
        Self { aggregate_count, ..self }
    }

    /// Returns a statement whose `text` has the same aggregates as this one.
    pub fn create_variant(&self, text: String) -> Self {
        Self::new(text).with_aggregate_count(self.aggregate_count)
    }

    /// SQLite compares each aggregate with all earlier ones, in a loop that reaches no callback.
    /// Its other passes reach few.
    fn estimate_compilation_cost(&self) -> Cost {
        let token_count = self.text.len() / BYTES_PER_TOKEN;
        Cost::of_elements(token_count) + Cost::of_bytes(token_count).repeat(self.aggregate_count)
    }

    pub fn as_str(&self) -> &str {
        &self.text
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
                let cost = text.estimate_compilation_cost();
                let prepare = || prepare_statement(&text.text, cost, connection, environment.host);
                let statement = connection.callback_state.with_environment(environment, prepare)?;
                CacheEntry { statement, text: text.text.as_str().into(), last_use: 0 }
            }
        };
        let (hash, handle) = (text.hash, entry.statement.get_handle());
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
