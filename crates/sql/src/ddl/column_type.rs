//! `ALTER COLUMN ... TYPE`.

use celldb_sql_parser::ast::{Expr, TypeName};
use celldb_sql_types::{NO_TYPMOD, SqlError, SqlResult, Type, sql_error};

use super::SchemaEditor;
use super::column::check_column_type;
use super::expression::create_column_reference;
use crate::catalog::{Column, ColumnDefault, ColumnId, Dependency, Item, Object, Oid, Table};
use crate::schema_support::{bind_column_value, bind_table_condition};

impl SchemaEditor<'_> {
    pub(super) fn set_column_type(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        type_name: &TypeName,
        using: Option<&Expr>,
    ) -> SqlResult<()> {
        let old_table = self.get_table(table_id)?.clone();
        let old_column = old_table.get_column(column_id)?;
        self.check_type_search(type_name)?;
        let (data_type, type_modifier) = self.catalog.resolve_type(type_name)?;
        check_column_type(&old_column.name, data_type)?;
        let column = Column { data_type, type_modifier, domain_id: None, ..old_column.clone() };
        let old_value = create_column_reference(&column.name);
        let new_value =
            self.lower_column_value(using.unwrap_or(&old_value), &old_table, &column)?;
        self.check_type_is_changeable(&old_table, &column)?;
        if let Some(ColumnDefault::Identity { sequence_id, .. }) = column.default {
            self.set_sequence_type(sequence_id, data_type)?;
        }
        let keeps_values = using.is_none() && accepts_all_values(old_column, &column);
        let mut table = old_table.clone();
        *table.get_column_mut(column_id)? = column;
        // PostgreSQL creates these indexes anew, which changes the violation that it reports.
        table.indexes.sort_by_key(|index| {
            old_table
                .get_index_column_ids(index)
                .contains(&column_id)
                .then_some(index.constraint.is_none())
        });
        if keeps_values {
            self.catalog.put_object(Object::Table(table));
            return Ok(());
        }
        self.rebind_expressions(&mut table, column_id)?;
        self.rewrite_column(table, column_id, new_value)?;
        self.revalidate_constraints(table_id, column_id)
    }

    fn check_type_is_changeable(&self, table: &Table, column: &Column) -> SqlResult<()> {
        let item = Item::Column(table.id, column.id);
        let is_definition = |dependency: &Dependency| {
            dependency.referenced == item
                && !dependency.is_automatic
                && matches!(dependency.dependent, Item::Object(_))
        };
        if let Some(dependency) = self.catalog.get_dependencies().into_iter().find(is_definition) {
            let user = self.describe_item(dependency.dependent);
            return Err(SqlError::unsupported(format!(
                "changing the type of a column that {user} uses"
            ))
            .with_hint(format!("Drop {user} first, and create it again afterwards.")));
        }
        let generated_columns = table.columns.iter().filter(|other| other.is_generated());
        let mut expressions = generated_columns.filter_map(Column::get_expression);
        if expressions.any(|expression| table.get_used_column_ids(expression).contains(&column.id))
        {
            return Err(SqlError::unsupported(
                "changing the type of an operand of a generated column",
            ));
        }
        let Some(default) = column.get_expression() else { return Ok(()) };
        bind_column_value(default, table, column, &self.catalog).map(|_| ()).map_err(|_| {
            sql_error!(
                DATATYPE_MISMATCH,
                "default for column \"{}\" cannot be cast automatically to type {}",
                column.name,
                self.catalog.format_type(column.data_type, NO_TYPMOD)
            )
        })
    }

    /// Resolves the operators and casts on the column `column_id` again, for its new type.
    fn rebind_expressions(&self, table: &mut Table, column_id: ColumnId) -> SqlResult<()> {
        let scope = table.clone();
        for stored in table.get_expressions_mut() {
            if scope.get_used_column_ids(stored).contains(&column_id) {
                *stored = self.store_expression(&stored.expr, &scope, Type::Text)?;
            }
        }
        for check in &table.checks {
            bind_table_condition(&check.condition, table, &self.catalog)?;
        }
        table.indexes.iter().try_for_each(|index| self.check_index(table, index))
    }

    /// Replaces the table's definition with `table`, and the column's values with `new_value`.
    fn rewrite_column(
        &mut self,
        mut table: Table,
        column_id: ColumnId,
        new_value: String,
    ) -> SqlResult<()> {
        // SQLite would turn a null rowid into a new one, so the key moves to an ordinary index.
        if table.rowid_column_id == Some(column_id) {
            table.rowid_column_id = None;
        }
        let was_not_null = std::mem::take(&mut table.get_column_mut(column_id)?.is_not_null);
        let table_id = table.id;
        self.catalog.put_object(Object::Table(table));
        self.rebuild_sqlite_table(self.get_table(table_id)?, Some((column_id, new_value)))?;
        if was_not_null { self.set_not_null(table_id, column_id) } else { Ok(()) }
    }

    fn revalidate_constraints(&self, table_id: Oid, column_id: ColumnId) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        for check in table.checks.iter().filter(|check| check.is_validated) {
            self.validate_check(table, check)?;
        }
        let own_keys = table.foreign_keys.iter().filter(|key| key.column_ids.contains(&column_id));
        let mut keys = self.catalog.get_referencing_keys(table_id);
        keys.retain(|(_, key)| key.referenced_column_ids.contains(&column_id));
        for (child, key) in own_keys.map(|key| (table, key)).chain(keys) {
            self.check_foreign_key_types(child, key)?;
            if key.is_validated {
                self.validate_foreign_key(child, key)?;
            }
        }
        Ok(())
    }
}

/// Returns whether every value of `old` is a value of `new` with the same stored form and the
/// same operators, so that only the catalog changes.
fn accepts_all_values(old: &Column, new: &Column) -> bool {
    let (old_modifier, new_modifier) = (old.type_modifier, new.type_modifier);
    let is_wider = old_modifier != NO_TYPMOD && new_modifier >= old_modifier;
    match (old.data_type, new.data_type) {
        (Type::Varchar | Type::Text, Type::Varchar | Type::Text) => {
            new_modifier == NO_TYPMOD || is_wider
        }
        // The low 16 bits of the modifier hold the scale, and the high ones the precision.
        (Type::Numeric, Type::Numeric) => {
            new_modifier == NO_TYPMOD || (is_wider && new_modifier as u16 == old_modifier as u16)
        }
        (old_type, new_type) => old_type == new_type && old_modifier == new_modifier,
    }
}
