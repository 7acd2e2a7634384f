//! Decides whether DDL conflicts with what a serializable transaction has read without a table lock.

use std::collections::BTreeSet;

use celldb_sql_catalog::{Catalog, Column, Object, Oid};
use celldb_transaction::{ColumnSchema, UsedCode, UsedDefinitions};

/// Returns whether the same statements would read the same columns and run the same code in `new`.
pub(super) fn has_equal_definitions(old: &Catalog, new: &Catalog, used: &UsedDefinitions) -> bool {
    let is_used_code = |id| match old.get_object(id) {
        Some(Object::View(_)) => used.code >= UsedCode::Views,
        Some(Object::Function(_)) => used.code >= UsedCode::ViewsAndFunctions,
        _ => false,
    };
    let has_changed_code =
        |id| is_used_code(id) && !old.is_temporary(id) && old.get_object(id) != new.get_object(id);
    !old.list_changed_ids(new).into_iter().any(has_changed_code)
        && !used.probed_table_ids.iter().any(|&id| has_new_constraint([old, new], id))
        && used.tables.iter().all(|(id, columns)| has_equal_names([old, new], *id, columns))
        && has_equal_partitions([old, new], used)
}

fn has_equal_names(catalogs: [&Catalog; 2], table_id: Oid, columns: &[ColumnSchema]) -> bool {
    let [old, new] = catalogs.map(|catalog| {
        let table = catalog.get_table(table_id).ok()?;
        let columns = columns.iter().map(|used| {
            let column = table.columns.iter().find(|column| column.id as u32 == used.id)?;
            Some((&column.name, column.data_type))
        });
        Some((catalog.qualify_name(table_id, &table.name).quote(), Vec::from_iter(columns)))
    });
    // The transaction itself has created a table that the old catalog lacks.
    old.is_none() || old == new
}

fn has_new_constraint(catalogs: [&Catalog; 2], table_id: Oid) -> bool {
    let [Ok(old), Ok(new)] = catalogs.map(|catalog| catalog.get_table(table_id)) else {
        return false;
    };
    let is_newly_required = |column: &Column| {
        column.is_not_null && old.get_column(column.id).is_ok_and(|column| !column.is_not_null)
    };
    new.checks.iter().any(|check| !old.checks.contains(check))
        || new.foreign_keys.iter().any(|key| !old.foreign_keys.contains(key))
        || new.indexes.iter().any(|index| index.restricts_rows() && !old.indexes.contains(index))
        || new.columns.iter().any(is_newly_required)
}

/// A statement may have read a partition through any of its ancestors.
fn has_equal_partitions(catalogs: [&Catalog; 2], used: &UsedDefinitions) -> bool {
    let tables = used.tables.iter().filter_map(|(id, _)| catalogs[0].get_table(*id).ok());
    let roots = tables.filter_map(|table| catalogs[0].list_ancestors(table).last());
    let root_ids = roots.filter(|root| root.is_partitioned()).map(|root| root.id);
    BTreeSet::from_iter(root_ids).into_iter().all(|root_id| {
        let [old, new] = catalogs.map(|catalog| {
            Vec::from_iter(catalog.list_descendants(root_id).into_iter().map(|table| {
                (
                    table.id,
                    table.partitioning.parent.as_ref().map(|link| (link.table_id, &link.bound)),
                )
            }))
        });
        old == new
    })
}
