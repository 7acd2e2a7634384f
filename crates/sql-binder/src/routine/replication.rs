//! The functions for publications, replication slots and exported snapshots.

use celldb_sql_types::Type::{Bool, Bytea, Int2Vector, Int4, Name, Oid, PgLsn, Record, Text, Void};
use celldb_sql_types::Volatility::{self, Stable, Volatile};
use celldb_sql_types::{RowIterator, SqlResult, Type, Value, sql_error};

use super::session::{NO_ARGUMENTS, SessionFunction, VOID, define};
use super::{Body, Builtin, Callee};
use crate::environment::Environment;
use crate::system_catalog::publications::list_publication_tables;
use crate::{ChangeRequest, FeedHost};

type SetBody = fn(&Callee, Vec<Value>, &dyn Environment) -> SqlResult<RowIterator>;

const fn define_set(
    name: &'static str,
    signatures: &'static [&'static [Type]],
    volatility: Volatility,
    body: SetBody,
) -> SessionFunction {
    let builtin = Builtin { name, volatility, is_strict: false, body: Body::Set(body) };
    SessionFunction { builtin, signatures, result_type: Record }
}

/// A slot, two limits, and a name and a value for each option of `pgoutput`.
const CHANGE_PARAMETERS: &[Type] =
    &[Name, PgLsn, Int4, Text, Text, Text, Text, Text, Text, Text, Text, Text, Text, Text, Text];
const CHANGE_SIGNATURES: [&[Type]; 7] = {
    let (mut signatures, mut index) = ([CHANGE_PARAMETERS; 7], 0);
    while index < signatures.len() {
        signatures[index] = CHANGE_PARAMETERS.split_at(3 + 2 * index).0;
        index += 1;
    }
    signatures
};
const CREATION_SIGNATURES: &[&[Type]] =
    &[&[Name, Name], &[Name, Name, Bool], &[Name, Name, Bool, Bool]];

pub(super) static REPLICATION_FUNCTIONS: &[SessionFunction] = &[
    define_set("pg_create_logical_replication_slot", CREATION_SIGNATURES, Volatile, create_slot),
    define_set("pg_replication_slot_advance", &[&[Name, PgLsn]], Volatile, advance_slot),
    define_set("pg_logical_slot_get_binary_changes", &CHANGE_SIGNATURES, Volatile, read_changes),
    define_set("pg_logical_slot_peek_binary_changes", &CHANGE_SIGNATURES, Volatile, read_changes),
    define_set("pg_get_publication_tables", &[&[Text]], Stable, |_, arguments, environment| {
        let rows = arguments[0]
            .as_str()
            .map(|name| list_publication_tables(environment.get_catalog(), name));
        Ok(Box::new(rows.transpose()?.into_iter().flatten().map(Ok)))
    }),
    define("pg_drop_replication_slot", &[&[Name]], Void, Volatile, |_, arguments, environment| {
        get_privileged_host(environment)?
            .drop_slot(arguments[0].as_str().unwrap_or_default())
            .map(|()| VOID)
    }),
    define("pg_current_wal_lsn", NO_ARGUMENTS, PgLsn, Volatile, read_feed_end),
    define("pg_current_wal_insert_lsn", NO_ARGUMENTS, PgLsn, Volatile, read_feed_end),
    define("pg_current_wal_flush_lsn", NO_ARGUMENTS, PgLsn, Volatile, read_feed_end),
    // The database is never a standby.
    define("pg_last_wal_receive_lsn", NO_ARGUMENTS, PgLsn, Stable, |_, _, _| Ok(Value::Null)),
    define("pg_last_wal_replay_lsn", NO_ARGUMENTS, PgLsn, Stable, |_, _, _| Ok(Value::Null)),
    define("pg_current_snapshot", NO_ARGUMENTS, Type::PgSnapshot, Stable, describe_snapshot),
    define("pg_export_snapshot", NO_ARGUMENTS, Text, Volatile, |_, _, environment| {
        get_feed_host(environment)?.export_snapshot().map(Value::Text)
    }),
];

/// Returns the result columns of the function `name`, if it is one of these and returns rows.
pub(crate) fn get_replication_columns(name: &str) -> &'static [(&'static str, Type)] {
    match name {
        "pg_create_logical_replication_slot" => &[("slot_name", Name), ("lsn", PgLsn)],
        "pg_replication_slot_advance" => &[("slot_name", Name), ("end_lsn", PgLsn)],
        "pg_logical_slot_get_binary_changes" | "pg_logical_slot_peek_binary_changes" => {
            &[("lsn", PgLsn), ("xid", Oid), ("data", Bytea)]
        }
        "pg_get_publication_tables" => &[("relid", Oid), ("attrs", Int2Vector), ("qual", Text)],
        _ => &[],
    }
}

fn get_feed_host(environment: &dyn Environment) -> SqlResult<&dyn FeedHost> {
    environment.get_host().get_activity_host()?.get_feed_host()
}

fn get_privileged_host(environment: &dyn Environment) -> SqlResult<&dyn FeedHost> {
    let host = get_feed_host(environment)?;
    host.check_privilege(environment.get_catalog()).map(|()| host)
}

fn read_feed_end(_: &Callee, _: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    get_feed_host(environment)?.read_feed_end().map(Value::Lsn)
}

fn describe_snapshot(_: &Callee, _: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    let mut snapshot = get_feed_host(environment)?.describe_snapshot()?;
    let offset = environment.get_catalog().get_settings().get_transaction_id_offset();
    let ids =
        [&mut snapshot.min_id, &mut snapshot.end_id].into_iter().chain(&mut snapshot.open_ids);
    ids.for_each(|id| *id += offset.unwrap_or_default());
    Ok(Value::Text(snapshot.to_string()))
}

fn create_slot_row(name: &str, lsn: celldb_sql_types::PgLsn) -> RowIterator {
    Box::new(std::iter::once(Ok(vec![name.into(), Value::Lsn(lsn)])))
}

/// The last argument enables the decoding of prepared transactions, of which there are none.
fn create_slot(
    _: &Callee,
    arguments: Vec<Value>,
    environment: &dyn Environment,
) -> SqlResult<RowIterator> {
    let [Value::Text(name), Value::Text(plugin), flags @ ..] = &arguments[..] else {
        return Err(create_null_error());
    };
    let is_temporary = flags.first() == Some(&Value::Bool(true));
    Ok(create_slot_row(
        name,
        get_privileged_host(environment)?.create_slot(name, plugin, is_temporary)?,
    ))
}

fn advance_slot(
    _: &Callee,
    arguments: Vec<Value>,
    environment: &dyn Environment,
) -> SqlResult<RowIterator> {
    let [Value::Text(name), Value::Lsn(lsn)] = &arguments[..] else {
        return Err(create_null_error());
    };
    Ok(create_slot_row(name, get_privileged_host(environment)?.advance_slot(name, *lsn)?))
}

fn read_changes(
    callee: &Callee,
    arguments: Vec<Value>,
    environment: &dyn Environment,
) -> SqlResult<RowIterator> {
    let [Value::Text(slot_name), max_lsn, max_count, options @ ..] = &arguments[..] else {
        return Err(create_null_error());
    };
    let options = options.chunks(2).map(|pair| match pair {
        [Value::Text(name), Value::Text(value)] => Ok((name.clone(), Some(value.clone()))),
        _ => Err(create_null_error()),
    });
    get_privileged_host(environment)?.read_changes(&ChangeRequest {
        slot_name: slot_name.clone(),
        max_lsn: match *max_lsn {
            Value::Lsn(lsn) if lsn.0 > 0 => lsn,
            _ => celldb_sql_types::PgLsn(u64::MAX),
        },
        max_message_count: max_count
            .as_int()
            .filter(|&count| count != 0)
            .map_or(usize::MAX, |count| count.max(1) as usize),
        options: options.collect::<SqlResult<_>>()?,
        should_consume: callee.get_name().contains("_get_"),
    })
}

fn create_null_error() -> celldb_sql_types::SqlError {
    sql_error!(
        NULL_VALUE_NOT_ALLOWED,
        "a slot name, a plugin, a target LSN or an option must not be null"
    )
}
