//! Adds foreign keys.

use celldb_sql_binder::TableLockMode;
use celldb_sql_catalog::{ColumnId, ForeignKey, Index, Oid, Table};
use celldb_sql_parser::ast::{ForeignKeyDefinition, ReferentialAction};
use celldb_sql_types::{CastContext, SqlError, SqlResult, Type, find_cast, sql_error};

use super::SchemaEditor;
use super::column::resolve_column_ids;
use super::naming::find_duplicate;

impl SchemaEditor<'_> {
    pub(super) fn add_foreign_key(
        &mut self,
        table_id: Oid,
        name: Option<&str>,
        definition: &ForeignKeyDefinition,
        is_validated: bool,
    ) -> SqlResult<()> {
        let id = self.edit_catalog().allocate_id()?;
        let table = self.get_table(table_id)?;
        let column_names: Vec<_> = definition.columns.iter().map(String::as_str).collect();
        let name = self.choose_constraint_name(name, table, &column_names, "fkey")?;
        let parent = self.resolve_table(&definition.referenced_table)?;
        let column_ids = resolve_column_ids(table, &definition.columns)?;
        let (index, referenced_column_ids) =
            find_referenced_key(parent, &definition.referenced_columns)?;
        if !parent.is_valid_index(index) {
            return Err(sql_error!(
                INVALID_FOREIGN_KEY,
                "the referenced index \"{}\" is not valid",
                index.name
            ));
        }
        let key = ForeignKey {
            id,
            name,
            column_ids,
            referenced_table_id: parent.id,
            referenced_column_ids,
            referenced_index_id: index.id,
            is_match_full: definition.is_match_full,
            on_delete: definition.on_delete,
            on_update: definition.on_update,
            deferral: definition.deferral,
            is_validated,
            comment: None,
        };
        self.check_references(&key)?;
        self.lock_with_partitions(parent.id, TableLockMode::ShareRowExclusive)?;
        check_actions(table, &key)?;
        self.check_foreign_key_types(table, &key)?;
        if is_validated {
            self.validate_foreign_key(table, &key)?;
        }
        self.edit_catalog().update_table(table_id, |table| {
            table.foreign_keys.push(key);
            Ok(())
        })
    }

    pub(super) fn check_foreign_key_types(&self, table: &Table, key: &ForeignKey) -> SqlResult<()> {
        if key.column_ids.len() != key.referenced_column_ids.len() {
            return Err(sql_error!(
                INVALID_FOREIGN_KEY,
                "number of referencing and referenced columns for foreign key disagree"
            ));
        }
        let parent = self.get_table(key.referenced_table_id)?;
        for (&id, &parent_id) in key.column_ids.iter().zip(&key.referenced_column_ids) {
            let (column, parent_column) = (table.get_column(id)?, parent.get_column(parent_id)?);
            if !can_reference(column.data_type, parent_column.data_type)? {
                let detail = format!(
                    "Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.",
                    column.name, parent_column.name, column.data_type, parent_column.data_type
                );
                let name = &key.name;
                let error = sql_error!(
                    DATATYPE_MISMATCH,
                    "foreign key constraint \"{name}\" cannot be implemented"
                );
                return Err(error.with_detail(detail));
            }
        }
        Ok(())
    }
}

fn can_reference(data_type: Type, parent_type: Type) -> SqlResult<bool> {
    let is_time = |data_type| matches!(data_type, Type::Date | Type::Timestamp | Type::Timestamptz);
    let is_float = |data_type| matches!(data_type, Type::Float4 | Type::Float8);
    if data_type == parent_type || (data_type.is_integer() && parent_type.is_integer()) {
        return Ok(true);
    }
    if (is_time(data_type) && is_time(parent_type))
        || (is_float(data_type) && is_float(parent_type))
    {
        return Err(SqlError::unsupported(format!(
            "a foreign key from {data_type} to {parent_type}"
        )));
    }
    Ok(find_cast(data_type, parent_type).is_some_and(|cast| cast.context == CastContext::Implicit))
}

/// Returns the unique index on the columns `names`, or the primary key if `names` is empty.
fn find_referenced_key<'a>(
    parent: &'a Table,
    names: &[String],
) -> SqlResult<(&'a Index, Vec<ColumnId>)> {
    let table_name = &parent.name;
    if names.is_empty() {
        let index = parent.find_primary_key().ok_or_else(|| {
            sql_error!(
                UNDEFINED_OBJECT,
                "there is no primary key for referenced table \"{table_name}\""
            )
        })?;
        if index.is_deferrable_key() {
            return Err(sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot use a deferrable primary key for referenced table \"{table_name}\""
            ));
        }
        return Ok((index, index.get_column_ids().unwrap_or_default()));
    }
    let column_ids = resolve_column_ids(parent, names)?;
    let has_same_columns = |ids: Vec<ColumnId>| {
        ids.len() == column_ids.len() && column_ids.iter().all(|id| ids.contains(id))
    };
    let index = parent.indexes.iter().find(|index| {
        index.is_unique
            && index.predicate.is_none()
            && index.get_column_ids().is_some_and(has_same_columns)
    });
    match index {
        Some(index) if find_duplicate(names).is_none() => Ok((index, column_ids)),
        _ => Err(sql_error!(
            INVALID_FOREIGN_KEY,
            "there is no unique constraint matching given keys for referenced \
             table \"{table_name}\""
        )),
    }
}

/// Refuses the actions that would write a generated column.
fn check_actions(table: &Table, key: &ForeignKey) -> SqlResult<()> {
    use ReferentialAction::*;
    let writes_columns = matches!(key.on_update, Cascade | SetNull | SetDefault)
        || matches!(key.on_delete, SetNull | SetDefault);
    let mut columns = table.columns.iter().filter(|column| key.column_ids.contains(&column.id));
    if writes_columns && columns.any(|column| column.is_generated()) {
        return Err(sql_error!(
            SYNTAX_ERROR,
            "invalid action for foreign key constraint containing generated column"
        ));
    }
    Ok(())
}
