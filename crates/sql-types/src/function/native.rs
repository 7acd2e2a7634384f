//! Signatures of the comparisons, aggregates and window functions that the executor implements.

use super::registry::Registry;
use crate::Implementation::{Native, Window};
use crate::Type::*;

pub(super) fn register_functions(registry: &mut Registry) {
    const COMPARISONS: &str = "= <> < <= > >=";
    let ordered_types = [
        Int2,
        Int4,
        Int8,
        Float4,
        Float8,
        Text,
        Bpchar,
        Date,
        Time,
        Timestamp,
        Timestamptz,
        Oid,
        Tid,
        Xid8,
        Inet,
        PgLsn,
        Citext,
        AsciiCitext,
        AnyArray,
        AnyEnum,
    ];
    for data_type in ordered_types {
        registry.add("min max", &[data_type], data_type, Native);
    }
    for data_type in ordered_types
        .into_iter()
        .chain([Bool, Numeric, Interval, Bytea, Char, Name, Uuid, Jsonb, Record, AnyRange])
    {
        registry.add(COMPARISONS, &[data_type, data_type], Bool, Native);
    }
    // These make a comparison of float4 with an integer or a numeric use float8.
    registry.add(COMPARISONS, &[Float4, Float8], Bool, Native);
    registry.add(COMPARISONS, &[Float8, Float4], Bool, Native);

    registry.add("count", &[], Int8, Native);
    registry.add("count", &[Any], Int8, Native);

    for (names, parameter_types, result_type) in [
        ("row_number rank dense_rank", &[][..], Int8),
        ("percent_rank cume_dist", &[], Float8),
        ("ntile", &[Int4], Int4),
        ("lag lead first_value last_value", &[AnyElement], AnyElement),
        ("lag lead nth_value", &[AnyElement, Int4], AnyElement),
        ("lag lead", &[AnyCompatible, Int4, AnyCompatible], AnyCompatible),
    ] {
        registry.add(names, parameter_types, result_type, Window).is_strict = false;
    }
}
