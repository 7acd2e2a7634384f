//! The functions from which lowering composes a hash join.
//!
//! | Function | Result |
//! |---|---|
//! | `hash_key(value [, type_oid])` | A 32-bit hash, or null for null. With a type, of the decoded value |
//! | `build_hash_table(key, rowid)` | An aggregate: the index of a new table in the environment |
//! | `probe_hash_table(index, key)` | A virtual table, whose rowids are those stored for the hash of `key` |

use std::ffi::{CStr, CString, c_int};
use std::hash::Hasher;
use std::rc::Rc;

use celldb_sql_types::{BYTES_PER_STEP, SqlError, SqlResult, Type, count_steps, hash_value};
use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};
use rustc_hash::FxHasher;
use xxhash_rust::xxh3::xxh3_64;

use super::SqlConnection;
use super::callback::{read_bytes, read_value};
use super::function::{Arguments, get_slot, register_function, run_callback};
use super::table_function::{self, Inputs, TableFunction};
use crate::environment::Environment;
use crate::hash_table::{HashTable, Probe};

pub(super) fn register(connection: &SqlConnection) -> SqlResult<()> {
    register_function(connection, c"hash_key", true, Some(hash_key), None, None)?;
    register_function(
        connection,
        c"build_hash_table",
        false,
        None,
        Some(add_row),
        Some(finish_table),
    )?;
    table_function::register::<Matches>(connection)
}

/// # Safety
/// `value` must be valid.
unsafe fn read_integer(value: *mut sqlite3_value) -> Option<i64> {
    // SAFETY: The caller guarantees `value`.
    unsafe {
        (ffi::sqlite3_value_type(value) == ffi::SQLITE_INTEGER)
            .then(|| ffi::sqlite3_value_int64(value))
    }
}

/// Hashes a value of a type in which equal values have equal stored forms, apart from -0.0.
///
/// # Safety
/// `value` must be valid.
#[inline]
unsafe fn hash_stored_value(value: *mut sqlite3_value) -> SqlResult<Option<u64>> {
    // SAFETY: The caller guarantees `value`.
    let bytes = unsafe {
        match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_NULL => return Ok(None),
            ffi::SQLITE_INTEGER => &ffi::sqlite3_value_int64(value).to_le_bytes(),
            ffi::SQLITE_FLOAT => &(ffi::sqlite3_value_double(value) + 0.0).to_le_bytes(),
            _ => read_bytes(value),
        }
    };
    count_steps(bytes.len() / BYTES_PER_STEP).map(|()| Some(xxh3_64(bytes)))
}

/// # Safety
/// `arguments` must be valid.
unsafe fn compute_hash(
    arguments: &[*mut sqlite3_value],
    environment: &Environment,
) -> SqlResult<Option<u64>> {
    let create_error = || SqlError::internal("invalid arguments of hash_key");
    // SAFETY: The caller guarantees `arguments`.
    unsafe {
        match *arguments {
            [value] => hash_stored_value(value),
            [value, oid] => {
                let data_type = read_integer(oid).and_then(|oid| Type::from_oid(oid as u32));
                let data_type = data_type.ok_or_else(create_error)?;
                let (value, mut hasher) =
                    (read_value(value, data_type, environment)?, FxHasher::default());
                hash_value(&value, data_type, &mut hasher);
                Ok((!value.is_null()).then(|| xxh3_64(&hasher.finish().to_le_bytes())))
            }
            _ => Err(create_error()),
        }
    }
}

unsafe extern "C" fn hash_key(
    context: *mut sqlite3_context,
    count: c_int,
    values: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context and arguments.
    unsafe {
        run_callback(context, |environment| {
            if let Some(hash) = compute_hash(Arguments::new(count, values).0, environment)? {
                ffi::sqlite3_result_int64(context, (hash as u32).into());
            }
            Ok(())
        });
    }
}

unsafe extern "C" fn add_row(
    context: *mut sqlite3_context,
    count: c_int,
    values: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context and arguments, and the slot of this aggregate is always a table.
    unsafe {
        let &[key, rowid] = Arguments::new(count, values).0 else { return };
        let Some(slot) = get_slot::<HashTable>(context) else {
            return ffi::sqlite3_result_error_nomem(context);
        };
        run_callback(context, |_| match (hash_stored_value(key)?, read_integer(rowid)) {
            (Some(hash), Some(rowid)) => slot.get_or_insert_default().add_row(hash as u32, rowid),
            _ => Ok(()),
        });
    }
}

/// Without any row the result is null, for which a probe finds nothing.
unsafe extern "C" fn finish_table(context: *mut sqlite3_context) {
    // SAFETY: SQLite passes a valid context, and the slot of this aggregate is always a table.
    unsafe {
        let Some(mut table) = get_slot::<HashTable>(context).and_then(Option::take) else { return };
        run_callback(context, |environment| {
            table.link_entries()?;
            let mut tables = environment.hash_tables.borrow_mut();
            ffi::sqlite3_result_int64(context, tables.len() as i64);
            tables.push(table.into());
            Ok(())
        });
    }
}

/// A scan of `probe_hash_table`.
struct Matches {
    table: Rc<HashTable>,
    probe: Probe,
    rowid: i64,
}

impl TableFunction for Matches {
    const NAME: &CStr = c"probe_hash_table";
    /// What SQLite assumes for an equality on an index.
    const ESTIMATED_ROW_COUNT: i64 = 10;

    fn get_declaration() -> CString {
        c"CREATE TABLE x(table_index HIDDEN,probe_key HIDDEN)".into()
    }

    unsafe fn start([index, key]: Inputs, environment: &Environment) -> SqlResult<Option<Self>> {
        // SAFETY: The caller guarantees the inputs.
        let (Some(index), Some(hash)) = (unsafe { (read_integer(index), hash_stored_value(key)?) })
        else {
            return Ok(None);
        };
        let table = environment.hash_tables.borrow().get(index as usize).cloned();
        let table =
            table.ok_or_else(|| SqlError::internal(format!("hash table {index} is missing")))?;
        Ok(Some(Self { probe: table.start_probe(hash as u32), table, rowid: 0 }))
    }

    fn advance(&mut self) -> SqlResult<bool> {
        let rowid = self.table.find_next_rowid(&mut self.probe)?;
        Ok(rowid.inspect(|&rowid| self.rowid = rowid).is_some())
    }

    fn get_rowid(&self) -> i64 {
        self.rowid
    }
}
