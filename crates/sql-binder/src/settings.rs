//! The known settings, and the validation of their values.

use std::time::Duration;

use celldb_sql_catalog::{CASE_MAPPING_SETTING, CONNECTION_LIMIT_SETTING};
use celldb_sql_types::{SqlError, SqlResult, TimeZone, sql_error};

use crate::SettingDescription;

pub struct Definition {
    /// The spelling that `SHOW` and ParameterStatus use.
    pub name: &'static str,
    pub default: &'static str,
    kind: Kind,
    /// Whether the client is told of every change.
    pub is_reported: bool,
}

#[derive(Clone, Copy)]
enum Kind {
    ReadOnly,
    Text,
    Bool,
    /// A duration that defaults to milliseconds.
    Timeout,
    /// A timeout, or -1 for none.
    Threshold,
    /// A size that defaults to kilobytes.
    Memory,
    Enum(&'static [&'static str]),
    /// Any other value than these is valid in PostgreSQL, but not implemented.
    Supported(&'static [&'static str]),
    /// A boolean or a timeout of which only the default is implemented.
    Fixed(&'static Kind),
    ClientEncoding,
    DateStyle,
    TimeZone,
}

const fn define(name: &'static str, default: &'static str, kind: Kind) -> Definition {
    Definition { name, default, kind, is_reported: false }
}

const fn define_reported(name: &'static str, default: &'static str, kind: Kind) -> Definition {
    Definition { name, default, kind, is_reported: true }
}

/// A session reports the `max_database_connections` of its cell.
pub const MAX_CONNECTIONS_SETTING: &str = "max_connections";

pub const ISOLATION_LEVEL_NAMES: [&str; 4] =
    ["read uncommitted", "read committed", "repeatable read", "serializable"];
const ISOLATION_KIND: Kind = Kind::Enum(&ISOLATION_LEVEL_NAMES);
const MESSAGE_LEVELS: &[&str] = &[
    "debug5", "debug4", "debug3", "debug2", "debug1", "debug", "log", "info", "notice", "warning",
    "error",
];
const SYNCHRONOUS_COMMIT_LEVELS: &[&str] = &["on", "off", "local", "remote_write", "remote_apply"];

pub static DEFINITIONS: &[Definition] = &[
    define_reported("application_name", "", Kind::Text),
    define_reported("client_encoding", "UTF8", Kind::ClientEncoding),
    define_reported("DateStyle", "ISO, MDY", Kind::DateStyle),
    define_reported("default_transaction_read_only", "off", Kind::Bool),
    define_reported("in_hot_standby", "off", Kind::ReadOnly),
    define_reported("integer_datetimes", "on", Kind::ReadOnly),
    define_reported("IntervalStyle", "postgres", Kind::Supported(&["postgres", "iso_8601"])),
    define_reported("is_superuser", "off", Kind::ReadOnly),
    define_reported("server_encoding", "UTF8", Kind::ReadOnly),
    define_reported("server_version", "15.0 (celldb)", Kind::ReadOnly),
    define_reported("session_authorization", "", Kind::Text),
    define_reported("standard_conforming_strings", "on", Kind::Fixed(&Kind::Bool)),
    define_reported("TimeZone", "UTC", Kind::TimeZone),
    define("client_min_messages", "notice", Kind::Enum(MESSAGE_LEVELS)),
    define("default_transaction_isolation", "serializable", ISOLATION_KIND),
    define("idle_in_transaction_session_timeout", "5min", Kind::Timeout),
    define("lock_timeout", "0", Kind::Timeout),
    define("role", "none", Kind::Text),
    define("row_security", "on", Kind::Bool),
    define("log_min_duration_statement", "-1", Kind::Threshold),
    define("search_path", "\"$user\", public", Kind::Text),
    define("statement_timeout", "0", Kind::Timeout),
    define("transaction_isolation", "serializable", ISOLATION_KIND),
    define("transaction_read_only", "off", Kind::Bool),
    // These steer the planner.
    define("enable_hashagg", "on", Kind::Bool),
    define("enable_hashjoin", "on", Kind::Bool),
    define("enable_indexscan", "on", Kind::Bool),
    define("enable_mergejoin", "on", Kind::Bool),
    define("enable_nestloop", "on", Kind::Bool),
    define("enable_seqscan", "on", Kind::Bool),
    define("enable_sort", "on", Kind::Bool),
    // Only the listed values are implemented.
    define("array_nulls", "on", Kind::Fixed(&Kind::Bool)),
    define("bytea_output", "hex", Kind::Supported(&["hex"])),
    define("default_table_access_method", "heap", Kind::Supported(&["heap"])),
    define("default_tablespace", "", Kind::Supported(&[""])),
    define("default_with_oids", "off", Kind::Fixed(&Kind::Bool)),
    define("extra_float_digits", "1", Kind::Supported(&["1", "2", "3"])),
    define("idle_session_timeout", "0", Kind::Fixed(&Kind::Timeout)),
    define("lc_messages", "C", Kind::Supported(&["C"])),
    define("lc_monetary", "C", Kind::Supported(&["C"])),
    define("lc_numeric", "C", Kind::Supported(&["C"])),
    define("lc_time", "C", Kind::Supported(&["C"])),
    define("plpgsql.check_asserts", "on", Kind::Fixed(&Kind::Bool)),
    define("plpgsql.extra_errors", "none", Kind::Supported(&["none"])),
    define("plpgsql.variable_conflict", "error", Kind::Supported(&["error"])),
    define("session_replication_role", "origin", Kind::Enum(&["origin", "replica", "local"])),
    define("transaction_timeout", "0", Kind::Fixed(&Kind::Timeout)),
    define("transform_null_equals", "off", Kind::Fixed(&Kind::Bool)),
    // These change no result, and have no effect.
    define("check_function_bodies", "on", Kind::Bool),
    define("deadlock_timeout", "1s", Kind::Timeout),
    define("cpu_tuple_cost", "0.01", Kind::Text),
    define("default_statistics_target", "100", Kind::Text),
    define("default_transaction_deferrable", "off", Kind::Bool),
    define("effective_cache_size", "4GB", Kind::Text),
    define("enable_bitmapscan", "on", Kind::Bool),
    define("escape_string_warning", "on", Kind::Bool),
    define("jit", "off", Kind::Bool),
    define("join_collapse_limit", "8", Kind::Text),
    define("maintenance_work_mem", "64MB", Kind::Memory),
    define("max_parallel_workers_per_gather", "0", Kind::Text),
    define(
        "plan_cache_mode",
        "auto",
        Kind::Enum(&["auto", "force_generic_plan", "force_custom_plan"]),
    ),
    define("quote_all_identifiers", "off", Kind::Bool),
    define("random_page_cost", "4", Kind::Text),
    define("seq_page_cost", "1", Kind::Text),
    define("synchronize_seqscans", "on", Kind::Bool),
    define("synchronous_commit", "on", Kind::Enum(SYNCHRONOUS_COMMIT_LEVELS)),
    define("transaction_deferrable", "off", Kind::Bool),
    define("work_mem", "4MB", Kind::Memory),
    define("xmloption", "content", Kind::Enum(&["content", "document"])),
    // Properties of the database and the server.
    define(CASE_MAPPING_SETTING, "ascii", Kind::Enum(&["ascii", "unicode"])),
    define("lc_collate", "C", Kind::ReadOnly),
    define("lc_ctype", "C", Kind::ReadOnly),
    define("max_identifier_length", "63", Kind::ReadOnly),
    define("max_index_keys", "32", Kind::ReadOnly),
    define("max_prepared_transactions", "0", Kind::ReadOnly),
    define("data_directory_mode", "0700", Kind::ReadOnly),
    define("max_replication_slots", "16", Kind::ReadOnly),
    define("wal_level", "logical", Kind::ReadOnly),
    define("server_version_num", "150000", Kind::ReadOnly),
    define("block_size", "4096", Kind::ReadOnly),
    define("data_checksums", "on", Kind::ReadOnly),
    define("fsync", "on", Kind::ReadOnly),
    define(MAX_CONNECTIONS_SETTING, "2000", Kind::ReadOnly),
    define("max_function_args", "100", Kind::ReadOnly),
    define("password_encryption", "scram-sha-256", Kind::Supported(&[])),
    define("track_commit_timestamp", "off", Kind::ReadOnly),
];

/// The names in PostgreSQL 15's `pg_settings`, in lowercase.
const POSTGRES_NAMES: &str = include_str!("postgres_settings.txt");

/// With these starts, the settings of other versions of PostgreSQL are 0A000 instead of 42704 too.
const UNSUPPORTED_PREFIXES: &str = "archive_ autovacuum backslash_quote block_size checkpoint_ constraint_exclusion \
    cpu_ cursor_ data_ default_text_ default_toast_ effective_ enable_ from_collapse_limit fsync geqo gin_ hash_mem_ \
    hot_standby jit_ listen_addresses log_ max_ min_ parallel_ password_encryption port shared_ ssl \
    synchronize_ synchronous_ tcp_ temp_ timezone_ track_ vacuum_ wal_ xmlbinary";

/// Returns whether PostgreSQL 15 always has the setting `name`.
fn is_postgres_setting(name: &str) -> bool {
    !name.contains('.')
        && POSTGRES_NAMES.split_whitespace().any(|other| other.eq_ignore_ascii_case(name))
}

fn is_unsupported_name(name: &str) -> bool {
    is_postgres_setting(name)
        || UNSUPPORTED_PREFIXES.split_whitespace().any(|prefix| name.starts_with(prefix))
}

pub fn find_definition(name: &str) -> Option<&'static Definition> {
    DEFINITIONS.iter().find(|definition| definition.name.eq_ignore_ascii_case(name))
}

/// Returns the spelling of the lowercase `name` that `SHOW` uses.
pub fn get_display_name(name: &str) -> &str {
    find_definition(name).map_or(name, |definition| definition.name)
}

pub fn create_unknown_setting_error(name: &str) -> SqlError {
    if is_unsupported_name(name) {
        return SqlError::unsupported(format!("the setting {name}"));
    }
    sql_error!(UNDEFINED_OBJECT, "unrecognized configuration parameter \"{name}\"")
}

/// Validates an assignment of `ALTER DATABASE`. A `value` of `None` is a reset.
pub fn normalize_database_value(name: &str, value: Option<&str>) -> SqlResult<Option<String>> {
    // A restored copy of the database has another user.
    if name == "session_authorization" {
        return Err(SqlError::unsupported("session_authorization as a setting of a database"));
    }
    if let (CONNECTION_LIMIT_SETTING, Some(limit)) = (name, value) {
        return match limit.parse::<i32>() {
            Ok(-1) => Ok(None),
            Ok(0) => Err(SqlError::unsupported("a connection limit of 0")),
            Ok(limit @ 1..) => Ok(Some(limit.to_string())),
            _ => Err(sql_error!(INVALID_PARAMETER_VALUE, "invalid connection limit: {limit}")),
        };
    }
    let definition = find_definition(name);
    let text = value.or(definition.map(|definition| definition.default)).unwrap_or_default();
    let normalized_value = match definition {
        Some(definition) if name == CASE_MAPPING_SETTING => definition.normalize_value(text)?,
        _ => normalize_value(name, text)?,
    };
    Ok(value.map(|_| normalized_value))
}

/// Validates an assignment, apart from its privileges, and returns `value` as `SHOW` prints it.
pub fn normalize_value(name: &str, value: &str) -> SqlResult<String> {
    match (name, find_definition(name)) {
        ("transaction_isolation" | "transaction_read_only", _) => {
            Err(SqlError::unsupported(format!("changing {name} other than with SET")))
        }
        (CASE_MAPPING_SETTING, _) => Err(sql_error!(
            CANT_CHANGE_RUNTIME_PARAM,
            "parameter \"{name}\" can be changed only with ALTER DATABASE"
        )),
        (_, Some(definition)) => definition.normalize_value(value),
        ("plpgsql.variable_conflict" | "plpgsql.extra_errors" | "plpgsql.check_asserts", _)
            if !["error", "none", "on", "true"].contains(&value.to_lowercase().as_str()) =>
        {
            Err(SqlError::unsupported(format!("changing {name}")))
        }
        (_, None) if name.contains('.') => Ok(value.to_owned()),
        (_, None) => Err(create_unknown_setting_error(name)),
    }
}

impl Definition {
    /// Returns `value` in the form that `SHOW` prints.
    fn normalize_value(&self, value: &str) -> SqlResult<String> {
        self.normalize_as(self.kind, value)
    }

    pub fn describe_value(&self, value: &str) -> SettingDescription {
        let (type_name, unit) = match self.kind {
            Kind::Timeout | Kind::Threshold | Kind::Fixed(Kind::Timeout) => ("integer", Some("ms")),
            Kind::Memory => ("integer", Some("kB")),
            Kind::Enum(_) => ("enum", None),
            _ if matches!(self.default, "on" | "off") => ("bool", None),
            _ if self.default.parse::<u32>().is_ok() => ("integer", None),
            _ => ("string", None),
        };
        let convert_to_unit = |value: &str| {
            let amount = match self.kind {
                Kind::Memory => parse_kilobytes(value),
                _ => unit.and(parse_timeout(value)).map(|timeout| timeout.as_millis() as u64),
            };
            amount.map_or_else(|| value.to_owned(), |amount| amount.to_string())
        };
        SettingDescription {
            name: self.name,
            value: convert_to_unit(value),
            default_value: convert_to_unit(self.default),
            unit,
            type_name,
            is_read_only: matches!(self.kind, Kind::ReadOnly),
        }
    }

    fn normalize_as(&self, kind: Kind, value: &str) -> SqlResult<String> {
        let name = self.name;
        let create_invalid_error = || {
            sql_error!(
                INVALID_PARAMETER_VALUE,
                "invalid value for parameter \"{name}\": \"{value}\""
            )
        };
        let create_unsupported_error = || SqlError::unsupported(format!("{name} = '{value}'"));
        let find_choice = |choices: &[&str]| {
            choices
                .iter()
                .find(|choice| choice.eq_ignore_ascii_case(value))
                .map(|&choice| choice.to_owned())
        };
        match kind {
            Kind::ReadOnly => {
                Err(sql_error!(CANT_CHANGE_RUNTIME_PARAM, "parameter \"{name}\" cannot be changed"))
            }
            // PostgreSQL truncates it like an identifier.
            Kind::Text if name == "application_name" => {
                Ok(value[..value.floor_char_boundary(63)].to_owned())
            }
            Kind::Text => Ok(value.to_owned()),
            Kind::Bool => parse_bool(value).map(format_bool).ok_or_else(create_invalid_error),
            Kind::Threshold if value.trim() == self.default => Ok(self.default.to_owned()),
            Kind::Timeout | Kind::Threshold => {
                parse_timeout(value).map(format_timeout).ok_or_else(create_invalid_error)
            }
            Kind::Memory => parse_kilobytes(value)
                .map(|size| format_quantity(size, &MEMORY_UNITS))
                .ok_or_else(create_invalid_error),
            Kind::Enum(choices) => find_choice(choices).ok_or_else(create_invalid_error),
            Kind::Supported(choices) => find_choice(choices).ok_or_else(create_unsupported_error),
            Kind::Fixed(kind) => {
                let value = self.normalize_as(*kind, value)?;
                (value == self.default).then_some(value).ok_or_else(create_unsupported_error)
            }
            Kind::ClientEncoding => {
                let letters = value.chars().filter(char::is_ascii_alphanumeric).collect::<String>();
                match letters.to_ascii_lowercase().as_str() {
                    "utf8" | "unicode" => Ok("UTF8".to_owned()),
                    // As in PostgreSQL, this means no conversion.
                    "sqlascii" => Ok("SQL_ASCII".to_owned()),
                    _ => Err(create_unsupported_error()),
                }
            }
            Kind::DateStyle => {
                let is_default =
                    |word: &str| matches!(word.trim(), "iso" | "mdy" | "us" | "default");
                let is_supported = value.to_ascii_lowercase().split(',').all(is_default);
                is_supported.then(|| self.default.to_owned()).ok_or_else(create_unsupported_error)
            }
            Kind::TimeZone => Ok(TimeZone::parse_setting(value)?.get_name().to_owned()),
        }
    }
}

pub fn parse_bool(text: &str) -> Option<bool> {
    match text.to_ascii_lowercase().as_str() {
        "on" | "true" | "t" | "yes" | "y" | "1" => Some(true),
        "off" | "false" | "f" | "no" | "n" | "0" => Some(false),
        _ => None,
    }
}

pub fn format_bool(value: bool) -> String {
    if value { "on" } else { "off" }.to_owned()
}

/// Units and their lengths in milliseconds, longest first.
const TIME_UNITS: [(&str, u64); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];

/// Units and their sizes in kilobytes, largest first.
const MEMORY_UNITS: [(&str, u64); 4] =
    [("TB", 1 << 30), ("GB", 1 << 20), ("MB", 1 << 10), ("kB", 1)];

/// Parses a number with an optional unit, and rounds it to the last of `units`.
fn parse_quantity(text: &str, units: &[(&str, u64)]) -> Option<u64> {
    let text = text.trim();
    let number = text.trim_end_matches(|character: char| character.is_ascii_alphabetic());
    let factor = match &text[number.len()..] {
        "" => 1.0,
        "us" if units == TIME_UNITS => 0.001,
        unit => units.iter().find(|(name, _)| *name == unit)?.1 as f64,
    };
    let amount = (number.trim().parse::<f64>().ok()? * factor).round_ties_even();
    (0.0..=f64::from(i32::MAX)).contains(&amount).then_some(amount as u64)
}

fn format_quantity(amount: u64, units: &[(&str, u64)]) -> String {
    match units.iter().find(|(_, size)| amount > 0 && amount.is_multiple_of(*size)) {
        Some((unit, size)) => format!("{}{unit}", amount / size),
        None => "0".to_owned(),
    }
}

fn parse_kilobytes(text: &str) -> Option<u64> {
    parse_quantity(text, &MEMORY_UNITS)
}

pub fn parse_timeout(text: &str) -> Option<Duration> {
    parse_quantity(text, &TIME_UNITS).map(Duration::from_millis)
}

fn format_timeout(timeout: Duration) -> String {
    format_quantity(timeout.as_millis() as u64, &TIME_UNITS)
}
