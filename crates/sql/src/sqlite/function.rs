//! The dispatching functions and the collations.
//!
//! `call`, `call_volatile`, `call_nested` and `aggregate` each take a descriptor and then the callee's arguments.

use std::ffi::{CStr, c_int, c_void};
use std::rc::Rc;
use std::{ptr, slice};

use celldb_sql_types::{BYTES_PER_STEP, Collation, SqlError, SqlResult, Type, Value, count_steps};
use rusqlite::ffi::{self, sqlite3_context, sqlite3_value};

use super::SqlConnection;
use super::callback::{CallbackState, read_bytes, read_value, read_value_into, set_result};
use super::decoded_values::CACHED_SIZES;
use crate::environment::Environment;
use crate::routine::{
    AggregateState, CallStep, Callee, collect_arguments, find_callee, find_nested_call,
};
use crate::row_buffer::OwnedValues;

const ANY_ARGUMENT_COUNT: c_int = -1;
const FUNCTION_FLAGS: c_int = ffi::SQLITE_UTF8 | ffi::SQLITE_INNOCUOUS;

type RowCallback = unsafe extern "C" fn(*mut sqlite3_context, c_int, *mut *mut sqlite3_value);
type FinalCallback = unsafe extern "C" fn(*mut sqlite3_context);

static COLLATIONS: &[Collation] = &Collation::CUSTOM;

pub(super) fn register(connection: &SqlConnection) -> SqlResult<()> {
    let handle = connection.get_handle();
    let state = Rc::as_ptr(&connection.callback_state).cast_mut().cast();
    register_function(connection, c"call", true, Some(call_scalar), None, None)?;
    register_function(connection, c"call_volatile", false, Some(call_scalar), None, None)?;
    register_function(connection, c"call_nested", true, Some(call_nested), None, None)?;
    register_function(
        connection,
        c"add_to_group",
        false,
        None,
        Some(add_to_group),
        Some(return_null),
    )?;
    // SAFETY: `state` outlives the SQLite connection.
    connection.check_result(unsafe {
        ffi::sqlite3_create_window_function(
            handle,
            c"aggregate".as_ptr(),
            ANY_ARGUMENT_COUNT,
            FUNCTION_FLAGS,
            state,
            Some(add_row),
            Some(finalize_aggregate),
            Some(get_aggregate_result),
            Some(remove_row),
            None,
        )
    })?;
    for collation in COLLATIONS {
        let name = format!("{}\0", collation.get_name());
        let collation = ptr::from_ref(collation).cast_mut().cast();
        // SAFETY: `name` is a C string that SQLite copies, and `collation` is static.
        connection.check_result(unsafe {
            let name = name.as_ptr().cast();
            ffi::sqlite3_create_collation_v2(
                handle,
                name,
                ffi::SQLITE_UTF8,
                collation,
                Some(compare),
                None,
            )
        })?;
    }
    Ok(())
}

/// Registers either a scalar function with `call`, or an aggregate with `add_row` and `finish`.
pub(super) fn register_function(
    connection: &SqlConnection,
    name: &CStr,
    is_deterministic: bool,
    call: Option<RowCallback>,
    add_row: Option<RowCallback>,
    finish: Option<FinalCallback>,
) -> SqlResult<()> {
    let state = Rc::as_ptr(&connection.callback_state).cast_mut().cast();
    let flags = FUNCTION_FLAGS | if is_deterministic { ffi::SQLITE_DETERMINISTIC } else { 0 };
    // SAFETY: `state` outlives the SQLite connection.
    connection.check_result(unsafe {
        let (handle, name, count) = (connection.get_handle(), name.as_ptr(), ANY_ARGUMENT_COUNT);
        ffi::sqlite3_create_function_v2(
            handle, name, count, flags, state, call, add_row, finish, None,
        )
    })
}

/// The arguments of a callback.
pub(super) struct Arguments<'a>(pub &'a [*mut sqlite3_value]);

impl Arguments<'_> {
    /// # Safety
    /// `count` and `values` must be those of the running callback.
    pub unsafe fn new(count: c_int, values: *mut *mut sqlite3_value) -> Self {
        // SAFETY: SQLite passes `count` values.
        Self(if count > 0 { unsafe { slice::from_raw_parts(values, count as usize) } } else { &[] })
    }

    fn get_descriptor(&self) -> SqlResult<&[u8]> {
        let descriptor = self.0.first().ok_or_else(|| SqlError::internal("missing descriptor"))?;
        // SAFETY: The value is valid during the callback.
        Ok(unsafe { read_bytes(*descriptor) })
    }

    fn find_callee(&self) -> SqlResult<Rc<Callee>> {
        find_callee(self.get_descriptor()?)
    }

    /// Calls `consume` with the decoded arguments. The common counts need no allocation.
    #[inline]
    fn decode(
        &self,
        types: &[Type],
        environment: &Environment,
        consume: impl FnOnce(&[Value]) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let values = &self.0[1..=types.len()];
        // SAFETY: The values are valid during the callback.
        unsafe {
            match *types {
                [only_type] => {
                    let arguments = &mut OwnedValues([Value::Null]).0;
                    read_value_into(values[0], only_type, environment, &mut arguments[0])?;
                    consume(arguments)
                }
                [left_type @ (Type::Array(_) | Type::Jsonb), right_type]
                    if CACHED_SIZES.contains(&read_bytes(values[0]).len()) =>
                {
                    let bytes = read_bytes(values[0]);
                    let cache = &environment.decoded_values;
                    let (key, left) = cache.take_or_decode(bytes, left_type, || {
                        read_value(values[0], left_type, environment)
                    })?;
                    let arguments = &mut OwnedValues([left, Value::Null]).0;
                    arguments[1] = read_value(values[1], right_type, environment)?;
                    consume(arguments)?;
                    cache.insert(key, std::mem::replace(&mut arguments[0], Value::Null));
                    Ok(())
                }
                [left_type, right_type] => {
                    let arguments = &mut OwnedValues([Value::Null, Value::Null]).0;
                    read_value_into(values[0], left_type, environment, &mut arguments[0])?;
                    read_value_into(values[1], right_type, environment, &mut arguments[1])?;
                    consume(arguments)
                }
                _ => {
                    let read = |(&value, &data_type)| read_value(value, data_type, environment);
                    consume(&OwnedValues(collect_arguments(values.iter().zip(types).map(read))?).0)
                }
            }
        }
    }
}

/// Runs the body of a function callback, and reports its failure to SQLite.
///
/// # Safety
/// `context` must be the context of the running callback.
#[inline]
pub(super) unsafe fn run_callback(
    context: *mut sqlite3_context,
    body: impl FnOnce(&Environment) -> SqlResult<()>,
) {
    // SAFETY: `register` made the connection's `CallbackState` the user data.
    unsafe {
        if !(*ffi::sqlite3_user_data(context).cast::<CallbackState>()).run(body) {
            ffi::sqlite3_result_error(context, c"function failed".as_ptr(), -1);
        }
    }
}

unsafe extern "C" fn call_scalar(
    context: *mut sqlite3_context,
    count: c_int,
    values: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context and arguments.
    unsafe {
        let arguments = Arguments::new(count, values);
        run_callback(context, |environment| {
            let callee = arguments.find_callee()?;
            arguments.decode(&callee.argument_types, environment, |values| {
                match &mut callee.call(values, environment) {
                    Ok(result) => {
                        set_result(context, result, callee.get_result_type(), environment)?;
                        result.discard_long_array();
                        Ok(())
                    }
                    Err(error) => Err(error.clone()),
                }
            })
        });
    }
}

unsafe extern "C" fn call_nested(
    context: *mut sqlite3_context,
    count: c_int,
    values: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context and arguments.
    unsafe {
        let arguments = Arguments::new(count, values);
        run_callback(context, |environment| {
            let steps = find_nested_call(arguments.get_descriptor()?)?;
            let values = &mut arguments.0[1..].iter();
            let [result] = &mut OwnedValues([Value::Null]).0;
            let data_type = evaluate_step(&mut steps.iter(), values, environment, result)?;
            set_result(context, result, data_type, environment)
        });
    }
}

/// Stores the value of the next of `steps` in `target`, and returns its type.
///
/// # Safety
/// `values` must be valid.
unsafe fn evaluate_step(
    steps: &mut slice::Iter<CallStep>,
    values: &mut slice::Iter<*mut sqlite3_value>,
    environment: &Environment,
    target: &mut Value,
) -> SqlResult<Type> {
    // SAFETY: The caller guarantees `values`.
    unsafe {
        match steps.next() {
            Some(&CallStep::Argument(data_type)) if let Some(&value) = values.next() => {
                read_value_into(value, data_type, environment, target).map(|()| data_type)
            }
            Some(CallStep::Call(callee)) => {
                let arguments = &mut [Value::Null, Value::Null][..callee.argument_types.len()];
                for argument in &mut *arguments {
                    evaluate_step(steps, values, environment, argument)?;
                }
                target.overwrite(|| callee.call(arguments, environment))?;
                if let Value::Numeric(number) = target {
                    count_steps(number.get_heap_size() / BYTES_PER_STEP)?;
                }
                Ok(callee.get_result_type())
            }
            _ => Err(SqlError::internal("a nested call lacks an argument")),
        }
    }
}

/// Returns the state of an aggregate. SQLite zeroes its memory, and zero is `None`.
///
/// # Safety
/// `context` must be the context of the running aggregate callback, all of which use the same `T`.
pub(super) unsafe fn get_slot<'a, T>(
    context: *mut sqlite3_context,
) -> Option<&'a mut Option<Box<T>>> {
    let size = size_of::<Option<Box<T>>>() as c_int;
    // SAFETY: SQLite returns null, or the same aligned memory of `size` bytes for every callback.
    unsafe { ffi::sqlite3_aggregate_context(context, size).cast::<Option<Box<T>>>().as_mut() }
}

unsafe extern "C" fn add_row(
    context: *mut sqlite3_context,
    count: c_int,
    values: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context and arguments.
    unsafe {
        let arguments = Arguments::new(count, values);
        let Some(slot) = get_slot::<AggregateState>(context) else {
            return ffi::sqlite3_result_error_nomem(context);
        };
        run_callback(context, |environment| {
            let state = match slot {
                Some(state) => state,
                None => slot.insert(Box::new(AggregateState::new(arguments.find_callee()?)?)),
            };
            let callee = Rc::clone(&state.callee);
            arguments.decode(&callee.argument_types, environment, |values| {
                state.add_row(values, environment)
            })
        });
    }
}

/// Passes a row to the table of a hash grouping, which costs less than returning it as a result.
unsafe extern "C" fn add_to_group(
    context: *mut sqlite3_context,
    count: c_int,
    values: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context and arguments.
    unsafe {
        run_callback(context, |environment| {
            let mut table = environment.group_table.borrow_mut();
            let table =
                table.as_mut().ok_or_else(|| SqlError::internal("no grouping is running"))?;
            for ((target, data_type), &value) in
                table.get_row_mut().zip(Arguments::new(count, values).0)
            {
                read_value_into(value, data_type, environment, target)?;
            }
            table.add_row(environment)
        });
    }
}

extern "C" fn return_null(_: *mut sqlite3_context) {}

unsafe extern "C" fn remove_row(
    context: *mut sqlite3_context,
    _: c_int,
    _: *mut *mut sqlite3_value,
) {
    // SAFETY: SQLite passes a valid context.
    unsafe {
        if let Some(Some(state)) = get_slot::<AggregateState>(context) {
            run_callback(context, |_| state.remove_oldest_row());
        }
    }
}

/// Without any row the result is null, as it is for every aggregate but `count`.
unsafe extern "C" fn get_aggregate_result(context: *mut sqlite3_context) {
    // SAFETY: SQLite passes a valid context.
    unsafe {
        if let Some(Some(state)) = get_slot::<AggregateState>(context) {
            run_callback(context, |environment| {
                let [result] = &OwnedValues([state.get_result(environment)?]).0;
                set_result(context, result, state.callee.get_result_type(), environment)
            });
        }
    }
}

unsafe extern "C" fn finalize_aggregate(context: *mut sqlite3_context) {
    // SAFETY: SQLite passes a valid context.
    unsafe {
        get_aggregate_result(context);
        if let Some(slot) = get_slot::<AggregateState>(context) {
            *slot = None;
        }
    }
}

unsafe extern "C" fn compare(
    collation: *mut c_void,
    left_length: c_int,
    left: *const c_void,
    right_length: c_int,
    right: *const c_void,
) -> c_int {
    // SAFETY: `register` passed a static `Collation`, and SQLite passes two valid buffers.
    unsafe {
        let get_bytes = |data: *const c_void, length: c_int| match length {
            ..=0 => &[],
            _ => slice::from_raw_parts(data.cast::<u8>(), length as usize),
        };
        let collation = *collation.cast::<Collation>();
        collation.compare(get_bytes(left, left_length), get_bytes(right, right_length)) as c_int
    }
}
