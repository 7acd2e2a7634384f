//! Functions that read or change the session through the [`SessionHost`](crate::SessionHost).

use std::time::Duration;

use celldb_sql_catalog::Sequence;
use celldb_sql_parser::ast::Privileges;
use celldb_sql_types::Type::{Bool, Float8, Int4, Int8, Name, Regclass, Text, Void, Xid8};
use celldb_sql_types::Volatility::{self, Stable, Volatile};
use celldb_sql_types::{SqlResult, Type, Value, sql_error};

use super::access::check_sequence_change;
use super::{Body, Builtin, Callee, ScalarBody};
use crate::environment::Environment;
use crate::settings;
use crate::system_catalog::CatalogQuery;
use crate::{AdvisoryKey, AdvisoryRequest};

/// A [`Builtin`] that statements call by name.
pub struct SessionFunction {
    pub builtin: Builtin,
    pub signatures: &'static [&'static [Type]],
    pub result_type: Type,
}

pub(super) const fn define(
    name: &'static str,
    signatures: &'static [&'static [Type]],
    result_type: Type,
    volatility: Volatility,
    body: ScalarBody,
) -> SessionFunction {
    let builtin = Builtin { name, volatility, is_strict: true, body: Body::Scalar(body) };
    SessionFunction { builtin, signatures, result_type }
}

const fn accept_nulls(mut function: SessionFunction) -> SessionFunction {
    function.builtin.is_strict = false;
    function
}

/// The name of an advisory lock function says what it does.
const fn define_advisory(name: &'static str, result_type: Type) -> SessionFunction {
    define(name, &[&[Int8], &[Int4, Int4]], result_type, Volatile, handle_advisory_call)
}

pub(super) const NO_ARGUMENTS: &[&[Type]] = &[&[]];

pub fn list_session_functions() -> impl Iterator<Item = &'static SessionFunction> {
    SESSION_FUNCTIONS
        .iter()
        .chain(crate::system_catalog::partitions::SET_FUNCTIONS)
        .chain(super::administration::ADMINISTRATION_FUNCTIONS)
        .chain(super::access::ACCESS_FUNCTIONS)
        .chain(super::replication::REPLICATION_FUNCTIONS)
}

static SESSION_FUNCTIONS: &[SessionFunction] = &[
    define("nextval", &[&[Regclass]], Int8, Volatile, advance_sequence),
    define("currval", &[&[Regclass]], Int8, Volatile, get_current_value),
    define("lastval", NO_ARGUMENTS, Int8, Volatile, get_last_value),
    define("setval", &[&[Regclass, Int8], &[Regclass, Int8, Bool]], Int8, Volatile, set_sequence),
    define("current_setting", &[&[Text], &[Text, Bool]], Text, Stable, get_setting),
    accept_nulls(define("set_config", &[&[Text, Text, Bool]], Text, Volatile, set_setting)),
    define("current_database", NO_ARGUMENTS, Name, Stable, |_, _, environment| {
        Ok(Value::Text(environment.get_host().get_database_name()))
    }),
    define("current_schema", NO_ARGUMENTS, Name, Stable, |_, _, environment| {
        Ok(list_searched_schemas(environment).first().map_or(Value::Null, |&name| name.into()))
    }),
    define("current_schemas", &[&[Bool]], Name.get_array_type().unwrap(), Stable, get_schemas),
    define("version", NO_ARGUMENTS, Text, Stable, get_version),
    define("pg_backend_pid", NO_ARGUMENTS, Int4, Stable, |_, _, environment| {
        Ok(Value::Int(environment.get_host().get_backend_pid().into()))
    }),
    define("txid_current", NO_ARGUMENTS, Int8, Stable, get_transaction_id),
    define("pg_current_xact_id", NO_ARGUMENTS, Xid8, Stable, get_transaction_id),
    define("pg_trigger_depth", NO_ARGUMENTS, Int4, Stable, |_, _, environment| {
        Ok(Value::Int(environment.get_trigger_depth().into()))
    }),
    define("pg_is_in_recovery", NO_ARGUMENTS, Bool, Stable, |_, _, _| Ok(Value::Bool(false))),
    accept_nulls(define("pg_notify", &[&[Text, Text]], Void, Volatile, send_notification)),
    define("pg_sleep", &[&[Float8]], Void, Volatile, sleep),
    define_advisory("pg_advisory_lock", Void),
    define_advisory("pg_advisory_lock_shared", Void),
    define_advisory("pg_advisory_xact_lock", Void),
    define_advisory("pg_advisory_xact_lock_shared", Void),
    define_advisory("pg_try_advisory_lock", Bool),
    define_advisory("pg_try_advisory_lock_shared", Bool),
    define_advisory("pg_try_advisory_xact_lock", Bool),
    define_advisory("pg_try_advisory_xact_lock_shared", Bool),
    define_advisory("pg_advisory_unlock", Bool),
    define_advisory("pg_advisory_unlock_shared", Bool),
    define("pg_advisory_unlock_all", NO_ARGUMENTS, Void, Volatile, |_, _, environment| {
        environment.get_host().handle_advisory_request(AdvisoryRequest::UnlockAll)?;
        Ok(VOID)
    }),
];

pub(super) const VOID: Value = Value::Text(String::new());

fn find_sequence<'a>(
    callee: &Callee,
    arguments: &[Value],
    environment: &'a dyn Environment,
) -> SqlResult<&'a Sequence> {
    let &[Value::Int(oid), ..] = arguments else { return Err(callee.create_misuse_error()) };
    let catalog = environment.get_catalog();
    catalog.find_sequence(oid as u32).ok_or_else(|| match catalog.find_relation_by_id(oid as u32) {
        Some(relation) => {
            sql_error!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", relation.get_name())
        }
        None => sql_error!(UNDEFINED_TABLE, "relation with OID {oid} does not exist"),
    })
}

fn advance_sequence(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let sequence = find_sequence(callee, arguments, environment)?;
    check_sequence_change(
        callee,
        sequence.id,
        Privileges::USAGE | Privileges::UPDATE,
        environment,
    )?;
    environment.check_sequence_use(sequence, false)?;
    environment.get_host().advance_sequence(sequence).map(Value::Int)
}

fn get_current_value(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let sequence = find_sequence(callee, arguments, environment)?;
    environment
        .get_catalog()
        .check_privilege(sequence.id, Privileges::USAGE | Privileges::SELECT)?;
    environment.get_host().get_session_sequence_value(sequence).map(Value::Int).ok_or_else(|| {
        sql_error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "currval of sequence \"{}\" is not yet defined in this session",
            sequence.name
        )
    })
}

fn get_last_value(_: &Callee, _: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    let (host, catalog) = (environment.get_host(), environment.get_catalog());
    let sequence = host.get_last_sequence_id().and_then(|id| catalog.find_sequence(id));
    if let Some(sequence) = sequence {
        catalog.check_privilege(sequence.id, Privileges::USAGE | Privileges::SELECT)?;
    }
    sequence
        .and_then(|sequence| host.get_session_sequence_value(sequence))
        .map(Value::Int)
        .ok_or_else(|| {
            sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "lastval is not yet defined in this session"
            )
        })
}

fn set_sequence(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let sequence @ Sequence { name, minimum, maximum, .. } =
        find_sequence(callee, arguments, environment)?;
    let (value, is_called) = match *arguments {
        [_, Value::Int(value)] => (value, true),
        [_, Value::Int(value), Value::Bool(is_called)] => (value, is_called),
        _ => return Err(callee.create_misuse_error()),
    };
    check_sequence_change(callee, sequence.id, Privileges::UPDATE, environment)?;
    if !(*minimum..=*maximum).contains(&value) {
        return Err(sql_error!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "setval: value {value} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})"
        ));
    }
    environment.check_sequence_use(sequence, true)?;
    environment.get_host().set_sequence(sequence, value, is_called)?;
    Ok(Value::Int(value))
}

/// Returns the schemas in `search_path` that exist, without the temporary one.
fn list_searched_schemas(environment: &dyn Environment) -> Vec<&str> {
    environment.record_catalog_query(&|| CatalogQuery::SearchPath);
    let (catalog, mut schemas) = (environment.get_catalog(), Vec::new());
    for name in catalog.get_search_path().iter().map(String::as_str) {
        if !schemas.contains(&name) && Some(name) != catalog.find_temporary_schema() {
            schemas.push(name);
        }
    }
    schemas
}

fn get_setting(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let [Value::Text(name), is_optional @ ..] = arguments else {
        return Err(callee.create_misuse_error());
    };
    match environment.get_setting(name) {
        Some(value) => Ok(Value::Text(value)),
        None if is_optional == [Value::Bool(true)] => Ok(Value::Null),
        None => Err(settings::create_unknown_setting_error(name)),
    }
}

fn set_setting(_: &Callee, arguments: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    let [Value::Text(name), value, is_local] = arguments else {
        return Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "SET requires parameter name"));
    };
    let value = if let Value::Text(value) = value { Some(value.as_str()) } else { None };
    let is_local = *is_local == Value::Bool(true);
    environment.set_setting(name, value, is_local).map(Value::Text)
}

fn send_notification(
    _: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let [channel, payload] =
        [0, 1].map(|index| arguments[index].as_str().unwrap_or_default().to_owned());
    environment.send_notification(channel, payload).map(|()| VOID)
}

fn get_transaction_id(_: &Callee, _: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    let offset = environment.get_catalog().get_settings().get_transaction_id_offset();
    Ok(Value::Int(environment.get_host().get_transaction_id()? + offset.unwrap_or_default()))
}

fn get_schemas(_: &Callee, arguments: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    let mut schemas = list_searched_schemas(environment);
    if arguments == [Value::Bool(true)] && !schemas.contains(&"pg_catalog") {
        schemas.insert(0, "pg_catalog");
    }
    Ok(Value::Array(schemas.into_iter().map(Value::from).collect()))
}

fn get_version(_: &Callee, _: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    let server_version = environment.get_host().get_setting("server_version").unwrap_or_default();
    let own_version = env!("CARGO_PKG_VERSION");
    Ok(Value::Text(format!("PostgreSQL {server_version}, celldb {own_version}")))
}

fn sleep(callee: &Callee, arguments: &[Value], environment: &dyn Environment) -> SqlResult<Value> {
    const MAX_SECONDS: f64 = u32::MAX as f64;
    let [Value::Float8(seconds)] = *arguments else { return Err(callee.create_misuse_error()) };
    if seconds > 0.0 {
        environment.get_host().sleep(Duration::from_secs_f64(seconds.min(MAX_SECONDS)))?;
    }
    Ok(VOID)
}

fn handle_advisory_call(
    callee: &Callee,
    arguments: &[Value],
    environment: &dyn Environment,
) -> SqlResult<Value> {
    let key = match *arguments {
        [Value::Int(key)] => AdvisoryKey::Single(key),
        [Value::Int(first), Value::Int(second)] => AdvisoryKey::Pair(first as i32, second as i32),
        _ => return Err(callee.create_misuse_error()),
    };
    let has_word = |word| callee.get_name().split('_').any(|candidate| candidate == word);
    let (is_shared, is_transaction_scoped) = (has_word("shared"), has_word("xact"));
    let request = if has_word("unlock") {
        AdvisoryRequest::Unlock { key, is_shared }
    } else {
        AdvisoryRequest::Lock {
            key,
            is_shared,
            is_transaction_scoped,
            should_wait: !has_word("try"),
        }
    };

    let is_successful = environment.get_host().handle_advisory_request(request)?;
    Ok(if callee.get_result_type() == Void { VOID } else { Value::Bool(is_successful) })
}
