//! The partition that a key belongs to, and the ids of rows in a partitioned table.

mod bound;
mod constraint;
mod hash;
mod map;

use celldb_sql_catalog::{Catalog, PartitionKey, Table};
use celldb_sql_types::{Context, SqlError, SqlResult, Type, Value, Volatility};
use celldb_transaction::RowId;

pub use self::bound::{format_bound, format_key};
pub use self::constraint::format_constraint;
pub use self::hash::is_hashable;
pub use self::map::{KeyInterval, PartitionMap};
use crate::routine::{Body, Builtin, Callee};
use crate::{Binder, Parameters};

/// The higher bits of a row id of a partitioned table are the number of the leaf, plus 1.
const LEAF_ROW_ID_BITS: u32 = 48;
pub const MAX_LEAF_COUNT: usize = (1 << (RowId::BITS - 1 - LEAF_ROW_ID_BITS)) - 1;

/// Returns the id under which a partitioned table knows the row `row_id` of its leaf `leaf_number`.
/// An id that already has a leaf stays unchanged.
pub fn combine_row_id(leaf_number: usize, row_id: RowId) -> RowId {
    match is_leaf_row_id(row_id) {
        true => row_id | ((leaf_number as RowId + 1) << LEAF_ROW_ID_BITS),
        false => row_id,
    }
}

/// The inverse of [`combine_row_id`].
pub fn split_row_id(row_id: RowId) -> (usize, RowId) {
    ((row_id >> LEAF_ROW_ID_BITS) as usize - 1, row_id & ((1 << LEAF_ROW_ID_BITS) - 1))
}

/// Returns whether `row_id` satisfies PARTITION-3.
pub fn is_leaf_row_id(row_id: RowId) -> bool {
    row_id >> LEAF_ROW_ID_BITS == 0
}

/// Returns `tableoid` for a row id. Options: the id of the table, or those of its leaves.
pub(crate) static TABLE_OID: Builtin = Builtin {
    name: "tableoid",
    volatility: Volatility::Immutable,
    is_strict: true,
    body: Body::Pure(select_table_oid),
};

fn select_table_oid(callee: &Callee, arguments: &[Value], _: &dyn Context) -> SqlResult<Value> {
    let oid = match (&callee.options[..], &arguments[0]) {
        ([oid], _) => Some(oid),
        (oids, &Value::Int(row_id)) if !is_leaf_row_id(row_id) => oids.get(split_row_id(row_id).0),
        _ => None,
    };
    oid.map(|&oid| Value::Int(oid)).ok_or_else(|| SqlError::internal("a row has no partition"))
}

/// Returns the key of the partitioned `table`.
pub fn get_key(table: &Table) -> SqlResult<&PartitionKey> {
    let key = table.partitioning.key.as_ref();
    key.ok_or_else(|| SqlError::internal(format!("table \"{}\" is not partitioned", table.name)))
}

/// Returns the type and the type modifier of each part of the partition key of `table`.
pub fn list_key_types(table: &Table, catalog: &Catalog) -> SqlResult<Vec<(Type, i32)>> {
    let index = get_key(table)?.to_index();
    let bound = Binder::new(catalog, Parameters::default()).bind_index(table, &index)?;
    Ok(bound.keys.iter().map(|key| (key.data_type, key.type_modifier)).collect())
}
