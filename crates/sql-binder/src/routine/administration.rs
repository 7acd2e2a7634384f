//! The functions that show sizes, that find and stop other sessions, and that check definitions.

use celldb_sql_catalog::{Object, Relation};
use celldb_sql_types::Type::{Bool, Int4, Int8, Name, Numeric, Oid, Regclass, Text, Void};
use celldb_sql_types::Volatility::{Stable, Volatile};
use celldb_sql_types::{SqlError, SqlResult, SqlState, Value, sql_error};

use super::Callee;
use super::internal::convert_value;
use super::session::{NO_ARGUMENTS, SessionFunction, VOID, define};
use crate::SessionSignal;
use crate::environment::Environment;
use crate::system_catalog::DATABASE_OID;

pub(super) static ADMINISTRATION_FUNCTIONS: &[SessionFunction] = &[
    define("pg_blocking_pids", &[&[Int4]], Int4.get_array_type().unwrap(), Volatile, list_blockers),
    define("pg_cancel_backend", &[&[Int4]], Bool, Volatile, signal_session),
    define("pg_terminate_backend", &[&[Int4], &[Int4, Int8]], Bool, Volatile, signal_session),
    // Each scan of `pg_stat_activity` shows the current state.
    define("pg_stat_clear_snapshot", NO_ARGUMENTS, Void, Volatile, |_, _, _| Ok(VOID)),
    define("pg_stat_statements_reset", NO_ARGUMENTS, Void, Volatile, |_, _, environment| {
        environment
            .get_host()
            .get_activity_host()?
            .reset_statements(environment.get_catalog())
            .map(|()| VOID)
    }),
    define("pg_database_size", &[&[Name], &[Oid]], Int8, Volatile, measure_database),
    define("pg_relation_size", &[&[Regclass], &[Regclass, Text]], Int8, Volatile, measure_relation),
    define("pg_table_size", &[&[Regclass]], Int8, Volatile, measure_relation),
    define("pg_indexes_size", &[&[Regclass]], Int8, Volatile, measure_relation),
    define("pg_total_relation_size", &[&[Regclass]], Int8, Volatile, measure_relation),
    define("pg_size_pretty", &[&[Int8], &[Numeric]], Text, Stable, format_size),
    define("celldb_check_function", &[&[Oid]], Text, Volatile, describe_compile_error),
    define(
        "celldb_check_definitions",
        NO_ARGUMENTS,
        Text.get_array_type().unwrap(),
        Volatile,
        check_definitions,
    ),
    define(
        "celldb_check_calls",
        NO_ARGUMENTS,
        Text.get_array_type().unwrap(),
        Volatile,
        check_calls,
    ),
];

/// Returns a message for each stored definition that a dump cannot reproduce.
fn check_definitions(_: &Callee, _: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    let messages = environment.list_reload_failures()?;
    Ok(Value::Array(messages.into_iter().map(Value::Text).collect()))
}

fn check_calls(_: &Callee, _: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    Ok(Value::Array(environment.list_refused_calls()?.into_iter().map(Value::Text).collect()))
}

/// Returns the message of the first error in compiling the function, or null.
fn describe_compile_error(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let &[Value::Int(oid)] = arguments else { return Err(callee.create_misuse_error()) };
    let function = environment.get_catalog().get_object(oid as u32).and_then(Object::as_function);
    let error = function.and_then(|function| environment.check_function_support(function).err());
    celldb_sql_types::check_interrupt()?;
    Ok(error.map_or(Value::Null, |error| Value::Text(error.message.clone())))
}

fn list_blockers(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let &[Value::Int(process_id)] = arguments else { return Err(callee.create_misuse_error()) };
    let blockers =
        environment.get_host().get_activity_host()?.list_blocking_sessions(process_id as i32)?;
    Ok(Value::Array(blockers.into_iter().map(|id| Value::Int(id.into())).collect()))
}

fn signal_session(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let &[Value::Int(process_id), ..] = arguments else { return Err(callee.create_misuse_error()) };
    let signal = match callee.get_name() {
        "pg_cancel_backend" => SessionSignal::Cancel,
        _ => SessionSignal::Terminate,
    };
    let exists = environment.get_host().get_activity_host()?.signal_session(
        process_id as i32,
        signal,
        environment.get_catalog(),
    )?;
    if !exists {
        let message = format!("PID {process_id} is not a session of this database");
        environment.get_host().send_notice(SqlError::new(SqlState::WARNING, message));
    }
    Ok(Value::Bool(exists))
}

fn measure_database(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    match arguments {
        [Value::Text(name)] if *name != environment.get_host().get_database_name() => {
            Err(sql_error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist"))
        }
        &[Value::Int(oid)] if oid != i64::from(DATABASE_OID) => Ok(Value::Null),
        [_] => environment.measure_size(None).map(Value::Int),
        _ => Err(callee.create_misuse_error()),
    }
}

/// The name of the function says whether it counts the relation, its indexes or both.
fn measure_relation(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let &[Value::Int(oid), ..] = arguments else { return Err(callee.create_misuse_error()) };
    let (own_ids, index_ids) = match environment.get_catalog().find_relation_by_id(oid as u32) {
        Some(Relation::Table(table)) => {
            (vec![table.id], table.indexes.iter().map(|index| index.id).collect())
        }
        Some(Relation::Index(_, index)) => (vec![index.id], Vec::new()),
        Some(_) => (Vec::new(), Vec::new()),
        None if crate::system_catalog::find_relation_by_oid(oid as u32).is_some() => {
            return Ok(Value::Int(0));
        }
        None => return Ok(Value::Null),
    };
    let relation_ids = match (callee.get_name(), arguments.get(1)) {
        (_, Some(Value::Text(fork))) if ["fsm", "vm", "init"].contains(&fork.as_str()) => {
            Vec::new()
        }
        (_, Some(Value::Text(fork))) if fork != "main" => {
            return Err(sql_error!(INVALID_PARAMETER_VALUE, "invalid fork name \"{fork}\""));
        }
        ("pg_indexes_size", _) => index_ids,
        ("pg_total_relation_size", _) => [own_ids, index_ids].concat(),
        _ => own_ids,
    };
    relation_ids
        .iter()
        .map(|&id| environment.measure_size(Some(id)))
        .sum::<SqlResult<_>>()
        .map(Value::Int)
}

fn format_size(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let size = convert_value(arguments[0].clone(), callee.argument_types[0], Text, environment)?;
    let Value::Text(size) = size else { return Err(callee.create_misuse_error()) };
    let Some(Ok(byte_count)) = size.split('.').next().map(str::parse::<i128>) else {
        return Err(SqlError::unsupported("pg_size_pretty of this value"));
    };
    if byte_count.unsigned_abs() < 10 << 10 {
        return Ok(Value::Text(format!("{size} bytes")));
    }
    // The count is in halves of the unit, so that it can be rounded.
    let (mut half_count, mut unit) = (byte_count / 512, "kB");
    for larger_unit in ["MB", "GB", "TB", "PB"] {
        if half_count.unsigned_abs() >= (20 << 10) - 1 {
            (half_count, unit) = (half_count / 1024, larger_unit);
        }
    }
    Ok(Value::Text(format!("{} {unit}", (half_count + half_count.signum()) / 2)))
}
