//! What PostgreSQL has and this crate lacks, so that a valid call fails with 0A000 and only an
//! invalid one with 42883.

use std::sync::LazyLock;

use rustc_hash::FxHashSet;

use crate::Type::{self, *};

/// The functions of PostgreSQL 15's `pg_proc` without the prefix `pg_`, and the operators and newer
/// functions of which no overload is implemented here.
static NAMES: LazyLock<FxHashSet<&str>> =
    LazyLock::new(|| include_str!("unsupported_functions.txt").split_whitespace().collect());

/// Stands for a type that has no [`Type`], such as a multirange. Only an unknown argument matches it.
const OTHER: Type = Void;

/// Missing overloads of implemented names. They take part in overload resolution.
const OVERLOADS: &[(&str, &[Type])] = &[
    ("@> <@ && ?| << >> & | # + - * / ~ &< &> -|-", &[OTHER, OTHER]),
    ("<@", &[AnyElement, OTHER]),
    ("<@", &[AnyNonArray, OTHER]),
    ("@>", &[OTHER, AnyElement]),
    ("@>", &[OTHER, AnyNonArray]),
    ("age trunc unnest ~ isempty lower_inc lower_inf upper_inc upper_inf", &[OTHER]),
    ("get_bit", &[OTHER, Int4]),
    ("set_bit", &[OTHER, Int4, Int4]),
    ("~~ !~~ like_escape btrim ltrim rtrim", &[Bytea, Bytea]),
    ("length", &[Bytea, Name]),
    ("%", &[Text, Text]),
    ("<< >> && & | -", &[Inet, Inet]),
    ("+ -", &[Inet, Int8]),
    ("+ -", &[PgLsn, Numeric]),
    ("+", &[Numeric, PgLsn]),
    ("+", &[Int8, Inet]),
    ("~", &[Inet]),
    ("overlay", &[Bytea, Bytea, Int4]),
    ("overlay", &[Bytea, Bytea, Int4, Int4]),
    ("array_agg", &[AnyArray]),
    ("array_to_json", &[AnyArray, Bool]),
    ("row_to_json", &[Record, Bool]),
    ("generate_subscripts", &[AnyArray, Int4, Bool]),
    ("overlaps", &[Time, Time, Time, Interval]),
    ("overlaps", &[Time, Interval, Time, Time]),
    ("overlaps", &[Time, Interval, Time, Interval]),
    ("timezone", &[Text, Time]),
    ("timezone", &[Interval, Time]),
    ("rank dense_rank percent_rank cume_dist", &[Any]),
    ("regexp_count regexp_substr", &[Text, Text, Int4]),
    ("regexp_count", &[Text, Text, Int4, Text]),
    ("regexp_substr", &[Text, Text, Int4, Int4]),
    ("regexp_substr", &[Text, Text, Int4, Int4, Text]),
    ("regexp_substr", &[Text, Text, Int4, Int4, Text, Int4]),
    ("regexp_replace", &[Text, Text, Text, Int4]),
    ("regexp_replace", &[Text, Text, Text, Int4, Int4]),
    ("regexp_replace", &[Text, Text, Text, Int4, Int4, Text]),
    ("substring", &[Text, Text, Text]),
];

/// Returns whether PostgreSQL may know the function `name`, which has no overload here.
pub(super) fn is_unsupported_name(name: &str) -> bool {
    // Most types also have a conversion function of their name.
    let is_type_name = Type::from_name(name).is_some() || Type::is_unsupported_name(name);
    name.starts_with("pg_") || is_type_name || NAMES.contains(name)
}

/// Returns whether the call selects an overload of the extension `citext`, which is not implemented.
pub(super) fn ignores_case_in_postgres(name: &str, argument_types: &[Type]) -> bool {
    const NAMES: &str = "regexp_match regexp_matches regexp_replace regexp_split_to_array \
        regexp_split_to_table replace split_part strpos translate";
    let [first, second, ..] = *argument_types else { return false };
    (first.is_citext() && (second.is_citext() || second == Unknown)
        || first == Unknown && second.is_citext())
        && NAMES.split(' ').any(|candidate| candidate == name)
}

pub(super) fn find_unsupported_overloads(name: &str) -> impl Iterator<Item = &'static [Type]> {
    let has_name = move |names: &str| names.split(' ').any(|candidate| candidate == name);
    OVERLOADS.iter().filter(move |(names, _)| has_name(names)).map(|(_, types)| *types)
}
