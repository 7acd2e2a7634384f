//! SQL expressions for small, large and varying values of each type.

use celldb_sql_types::Type;

use crate::harness::Fixture;

/// Each is stored in a table of its name.
const LARGE_VALUES: [(&str, &str); 8] = [
    ("large_text", "string_agg(md5(g::text) || ' é,', '') FROM generate_series(1, 60000) g"),
    ("large_bytea", "convert_to(value, 'UTF8') FROM large_text"),
    ("large_numeric", "(repeat('1234567', 4000) || '.' || repeat('891', 300))::numeric"),
    ("large_array", "array_agg(g::text) FROM generate_series(1, 100000) g"),
    ("large_jsonb_array", "jsonb_agg(g::text) FROM generate_series(1, 100000) g"),
    ("large_jsonb_object", "jsonb_object_agg(g, g) FROM generate_series(1, 100000) g"),
    ("large_json_array", "value::json FROM large_jsonb_array"),
    ("large_json_object", "value::json FROM large_jsonb_object"),
];

pub fn create_samples(fixture: &Fixture) {
    fixture.run("CREATE EXTENSION citext");
    fixture.run("CREATE EXTENSION pg_trgm");
    fixture.run("CREATE TYPE status AS ENUM ('1', '2')");
    for (name, query) in LARGE_VALUES {
        fixture.run(&format!("CREATE TABLE {name} AS SELECT * FROM (SELECT {query}) s (value)"));
    }
}

/// Returns the name of a concrete type that a parameter of `data_type` accepts.
pub fn get_type_name(data_type: Type) -> String {
    match data_type {
        Type::Any | Type::AnyElement | Type::AnyNonArray | Type::AnyCompatible => "text".into(),
        Type::AnyArray | Type::AnyCompatibleArray => "text[]".into(),
        Type::AnyEnum => "status".into(),
        Type::Array(element) => get_type_name(element.get_type()) + "[]",
        Type::Char => "\"char\"".into(),
        _ => data_type.get_name().into(),
    }
}

pub fn get_small_value(data_type: Type) -> String {
    let literal = match data_type {
        Type::Record => return "(SELECT ROW('1'::jsonb))".into(),
        Type::Array(_) | Type::AnyArray | Type::AnyCompatibleArray => "{1}",
        Type::Date | Type::Time | Type::Timestamp | Type::Timestamptz => "2024-01-01 12:00",
        Type::Uuid => "00000000000000000000000000000001",
        Type::Inet => "192.0.2.1",
        Type::Jsonpath => "$.** ? (@ == \"1\")",
        _ if data_type.get_subtype().is_some() => "(,)",
        Type::PgLsn => "1/A",
        Type::PgSnapshot => "1:3:2",
        _ => "1",
    };
    format!("'{literal}'::{}", get_type_name(data_type))
}

/// Returns values that are large, or that can make a result large.
pub fn list_large_values(data_type: Type) -> Vec<String> {
    let name = get_type_name(data_type);
    let read = |table: &str| format!("(SELECT value::{name} FROM {table})");
    match &*name {
        "text" | "varchar" | "bpchar" | "citext" => vec![read("large_text")],
        "bytea" => vec![read("large_bytea")],
        "numeric" => vec![read("large_numeric"), "5999.5".into()],
        "int4" => vec!["4000000".into()],
        "json" | "jsonb" => {
            ["array", "object"].map(|kind| read(&format!("large_{name}_{kind}"))).into()
        }
        "record" => vec!["(SELECT ROW(value) FROM large_jsonb_object)".into()],
        _ if name.ends_with("[]") => vec![read("large_array")],
        _ => Vec::new(),
    }
}

/// Returns an expression of the integer column `g`, whose values are unordered if `data_type` allows.
pub fn get_row_value(data_type: Type) -> String {
    match &*get_type_name(data_type) {
        name @ ("int4" | "int8" | "numeric" | "float4" | "float8" | "text" | "bpchar") => {
            format!("(g * 7919 % 100003)::{name}")
        }
        _ => get_small_value(data_type),
    }
}

/// Returns the argument lists in which one argument is large, and the one in which all are.
pub fn list_large_arguments(types: &[Type]) -> Vec<Vec<String>> {
    let resolve_type = |data_type: &Type| match data_type {
        Type::AnyRange => Type::NumRange,
        Type::AnyElement if types.contains(&Type::AnyRange) => Type::Numeric,
        _ => *data_type,
    };
    let types = Vec::from_iter(types.iter().map(resolve_type));
    let small_values: Vec<_> = types.iter().copied().map(get_small_value).collect();
    let (mut lists, mut all_large) = (Vec::new(), small_values.clone());
    for (index, &data_type) in types.iter().enumerate() {
        for value in list_large_values(data_type).into_iter().rev() {
            lists.push_mut(small_values.clone())[index] = value.clone();
            all_large[index] = value;
        }
    }
    if !lists.contains(&all_large) {
        lists.push(all_large);
    }
    lists
}
