//! What all callbacks from SQLite share: the running statement's environment, its first error,
//! and the conversion of values.

use std::borrow::Cow;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::{ptr, slice};

use celldb_sql_types::{
    BYTES_PER_STEP, Numeric, SqlError, SqlResult, StoredValue, Type, Value, check_value_size,
    count_steps, decode_storage, encode_storage, sql_error,
};
use rusqlite::ffi;

use crate::environment::Environment;
use crate::run_with_host_flag;

#[derive(Default)]
pub(super) struct CallbackState {
    /// Non-null only during [`CallbackState::with_environment`].
    environment: Cell<*const ()>,
    /// SQLite carries only a message, so the typed error waits here.
    error: Cell<Option<SqlError>>,
}

impl CallbackState {
    pub fn with_environment<T>(
        &self,
        environment: &Environment,
        operation: impl FnOnce() -> T,
    ) -> T {
        struct Restore<'a>(&'a Cell<*const ()>, *const ());
        impl Drop for Restore<'_> {
            fn drop(&mut self) {
                self.0.set(self.1);
            }
        }
        let previous = self.environment.replace(ptr::from_ref(environment).cast());
        let _restore = Restore(&self.environment, previous);
        operation()
    }

    fn get_environment(&self) -> Option<&Environment<'_>> {
        // SAFETY: The pointer is null or borrowed by a `with_environment` call further up the
        // stack, and no caller keeps the reference after its callback returns.
        unsafe { self.environment.get().cast::<Environment>().as_ref() }
    }

    /// Runs the body of a callback, and returns whether it succeeded. A panic must not unwind
    /// into SQLite, so it becomes an error of the statement.
    #[inline]
    pub fn run(&self, body: impl FnOnce(&Environment) -> SqlResult<()>) -> bool {
        // SQLite finalizes aggregates when a statement is reset early. Their results are unused.
        let Some(environment) = self.get_environment() else { return false };
        // The host's steps of an index build come back here.
        let run_body = || run_with_host_flag(false, || body(environment));
        let result = catch_unwind(AssertUnwindSafe(run_body))
            .unwrap_or_else(|_| Err(SqlError::internal("a function panicked")));
        let Err(error) = result else { return true };
        self.error.set(self.error.take().or(Some(error)));
        false
    }

    pub fn take_error(&self) -> Option<SqlError> {
        self.error.take()
    }

    /// Returns the host's reason for interrupting the statement.
    pub fn get_interrupt_error(&self) -> SqlError {
        let error = self.get_environment().and_then(|active| active.host.check_interrupt().err());
        error.unwrap_or_else(|| {
            sql_error!(QUERY_CANCELED, "canceling statement due to user request")
        })
    }
}

/// Returns the bytes of a text or blob value.
///
/// # Safety
/// `value` must be valid and unchanged for `'a`.
#[inline]
pub(super) unsafe fn read_bytes<'a>(value: *mut ffi::sqlite3_value) -> &'a [u8] {
    // SAFETY: SQLite returns a buffer of the reported length, or null if it is empty.
    unsafe {
        let data = ffi::sqlite3_value_blob(value).cast::<u8>();
        let length = ffi::sqlite3_value_bytes(value) as usize;
        if data.is_null() { &[] } else { slice::from_raw_parts(data, length) }
    }
}

fn get_length(stored: &StoredValue) -> usize {
    match stored {
        StoredValue::Text(text) => text.len(),
        StoredValue::Blob(blob) => blob.len(),
        StoredValue::Null | StoredValue::Integer(_) | StoredValue::Real(_) => 0,
    }
}

/// Decodes a SQLite value of `data_type`.
///
/// # Safety
/// `value` must be valid.
pub(super) unsafe fn read_value(
    value: *mut ffi::sqlite3_value,
    data_type: Type,
    environment: &Environment,
) -> SqlResult<Value> {
    // SAFETY: The caller guarantees `value`, and the stored value does not outlive this call.
    decode_storage(unsafe { read_stored_value(value) }?, data_type, environment)
}

/// Like [`read_value`], for code that runs for each row. It builds the common types in `target`,
/// because moving a [`Value`] that has just been written stalls the processor, and it reuses a string.
///
/// # Safety
/// `value` must be valid.
#[inline(always)]
pub(super) unsafe fn read_value_into(
    value: *mut ffi::sqlite3_value,
    data_type: Type,
    environment: &Environment,
    target: &mut Value,
) -> SqlResult<()> {
    // SAFETY: The caller guarantees `value`, and its bytes do not outlive this call.
    unsafe {
        match (ffi::sqlite3_value_type(value), data_type, target) {
            (ffi::SQLITE_NULL, _, target) => target.overwrite(|| Ok(Value::Null)),
            (ffi::SQLITE_INTEGER, Type::Int2 | Type::Int4 | Type::Int8, target) => {
                target.overwrite(|| Ok(Value::Int(ffi::sqlite3_value_int64(value))))
            }
            (ffi::SQLITE_TEXT, Type::Numeric, target)
                if let Some((coefficient, scale)) = Numeric::parse_scaled(read_bytes(value)) =>
            {
                target.overwrite(|| Ok(Value::Numeric(Numeric::from_scaled(coefficient, scale))))
            }
            (ffi::SQLITE_TEXT, Type::Text | Type::Varchar | Type::Bpchar, Value::Text(buffer)) => {
                read_text(value).map(|text| text.clone_into(buffer))
            }
            (_, _, target) => {
                target.discard_long_array();
                target.overwrite(|| read_value(value, data_type, environment))
            }
        }
    }
}

/// # Safety
/// `value` must be valid and unchanged for `'a`.
#[inline(always)]
unsafe fn read_text<'a>(value: *mut ffi::sqlite3_value) -> SqlResult<&'a str> {
    // SAFETY: The caller guarantees `value`.
    let bytes = unsafe { read_bytes(value) };
    count_steps(bytes.len() / BYTES_PER_STEP)?;
    if bytes.is_ascii() {
        // SAFETY: ASCII is valid UTF-8.
        return Ok(unsafe { str::from_utf8_unchecked(bytes) });
    }
    str::from_utf8(bytes).map_err(|error| sql_error!(DATA_CORRUPTED, "stored text has an {error}"))
}

/// # Safety
/// `value` must be valid and unchanged for `'a`.
#[inline]
unsafe fn read_stored_value<'a>(value: *mut ffi::sqlite3_value) -> SqlResult<StoredValue<'a>> {
    // SAFETY: The caller guarantees `value`.
    Ok(unsafe {
        match ffi::sqlite3_value_type(value) {
            ffi::SQLITE_INTEGER => StoredValue::Integer(ffi::sqlite3_value_int64(value)),
            ffi::SQLITE_FLOAT => StoredValue::Real(ffi::sqlite3_value_double(value)),
            ffi::SQLITE_BLOB => {
                let bytes = read_bytes(value);
                count_steps(bytes.len() / BYTES_PER_STEP)?;
                StoredValue::Blob(Cow::Borrowed(bytes))
            }
            ffi::SQLITE_TEXT => StoredValue::Text(Cow::Borrowed(read_text(value)?)),
            _ => StoredValue::Null,
        }
    })
}

/// Encodes `value` as the result of a callback.
///
/// # Safety
/// `context` must be the context of the running callback.
#[inline]
pub(super) unsafe fn set_result(
    context: *mut ffi::sqlite3_context,
    value: &Value,
    data_type: Type,
    environment: &Environment,
) -> SqlResult<()> {
    // SAFETY: The caller guarantees `context`.
    unsafe {
        match value {
            Value::Null => ffi::sqlite3_result_null(context),
            Value::Int(integer) => ffi::sqlite3_result_int64(context, *integer),
            Value::Numeric(number) if let Some(text) = number.format_short(&mut [0; _]) => {
                set_text_result(context, text)
            }
            _ => return set_encoded_result(context, value, data_type, environment),
        }
    }
    Ok(())
}

/// # Safety
/// `context` must be the context of the running callback, and `text` must be UTF-8.
unsafe fn set_text_result(context: *mut ffi::sqlite3_context, text: &[u8]) {
    let (data, length, encoding) =
        (text.as_ptr().cast(), text.len() as u64, ffi::SQLITE_UTF8 as u8);
    // SAFETY: The caller guarantees `context`, and SQLite copies a transient buffer.
    unsafe { ffi::sqlite3_result_text64(context, data, length, ffi::SQLITE_TRANSIENT(), encoding) }
}

/// # Safety
/// `context` must be the context of the running callback.
unsafe fn set_encoded_result(
    context: *mut ffi::sqlite3_context,
    value: &Value,
    data_type: Type,
    environment: &Environment,
) -> SqlResult<()> {
    let stored = encode_storage(value, data_type, environment)?;
    check_value_size(get_length(&stored))?;
    count_steps(get_length(&stored) / BYTES_PER_STEP)?;
    // SAFETY: The caller guarantees `context`, and SQLite copies a transient buffer.
    unsafe {
        match stored {
            StoredValue::Null => ffi::sqlite3_result_null(context),
            StoredValue::Integer(integer) => ffi::sqlite3_result_int64(context, integer),
            StoredValue::Real(real) => ffi::sqlite3_result_double(context, real),
            StoredValue::Text(text) => set_text_result(context, text.as_bytes()),
            StoredValue::Blob(blob) => ffi::sqlite3_result_blob64(
                context,
                blob.as_ptr().cast(),
                blob.len() as u64,
                ffi::SQLITE_TRANSIENT(),
            ),
        }
    }
    Ok(())
}
