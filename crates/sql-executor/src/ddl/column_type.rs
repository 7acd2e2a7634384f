//! `ALTER COLUMN ... TYPE`.
//!
//! As in PostgreSQL, all new values of one statement are computed from the row as it was before the
//! statement, and the constraints see only the result.

use std::collections::BTreeMap;

use celldb_sql_binder::deparse::PrintStoredExpr;
use celldb_sql_binder::schema_support::{bind_column_value, bind_table_condition};
use celldb_sql_catalog::{Column, ColumnDefault, ColumnId, Dependency, Item, Object, Oid, Table};
use celldb_sql_parser::ast::{AlterAction, ColumnChange};
use celldb_sql_types::{NO_TYPMOD, SqlError, SqlResult, Type, sql_error};
use celldb_transaction::TableLockMode;

use super::SchemaEditor;
use super::column::{check_column_type, resolve_column};
use super::expression::create_column_reference;
use super::naming::find_duplicate;
use super::rewrite::RewriteSource;

/// The changes of type that one `ALTER TABLE` makes in one table.
pub(super) struct TypeChanges {
    table_id: Oid,
    /// The rows before the statement, unless all stored values stay.
    source: Option<RewriteSource>,
    changes: Vec<TypeChange>,
}

struct TypeChange {
    old_column: Column,
    data_type: Type,
    type_modifier: i32,
}

impl SchemaEditor<'_> {
    /// Must run before the other `actions`, because `USING` can read a column that they drop.
    pub(super) fn bind_type_changes(
        &self,
        table_id: Oid,
        actions: &[AlterAction],
    ) -> SqlResult<TypeChanges> {
        let (table, mut changes) = (self.get_table(table_id)?, Vec::new());
        let mut new_values = BTreeMap::new();
        for action in actions {
            let AlterAction::AlterColumn {
                name,
                change: ColumnChange::SetType { type_name, using, .. },
            } = action
            else {
                continue;
            };
            let old_column = resolve_column(table, name)?.clone();
            if using.is_some() && old_column.is_generated() {
                return Err(sql_error!(
                    INVALID_COLUMN_DEFINITION,
                    "cannot specify USING when altering type of generated column \"{name}\""
                ));
            }

            let (data_type, type_modifier) = self.catalog.resolve_type(type_name)?;
            check_column_type(name, data_type)?;
            let column = Column { data_type, type_modifier, domain_id: None, ..old_column.clone() };
            let old_value = create_column_reference(name);
            let value = bind_column_value(
                using.as_ref().unwrap_or(&old_value),
                table,
                &column,
                &self.catalog,
            )?;
            let keeps_values = using.is_none() && accepts_all_values(&old_column, &column);
            new_values.extend((!keeps_values).then_some((old_column.id, value)));
            changes.push(TypeChange { old_column, data_type, type_modifier });
        }
        if let Some(name) = find_duplicate(changes.iter().map(|change| &change.old_column.name)) {
            return Err(SqlError::unsupported(format!(
                "changing the type of column \"{name}\" twice"
            )));
        }
        let source = (!new_values.is_empty())
            .then(|| self.prepare_rewrite(table, new_values))
            .transpose()?;
        Ok(TypeChanges { table_id, source, changes })
    }

    /// Changes all tables before it validates any, because a check may read the others.
    pub(super) fn apply_type_changes(&mut self, all_changes: Vec<TypeChanges>) -> SqlResult<()> {
        let rewritten_columns = Vec::from_iter(all_changes.iter().filter_map(|changes| {
            Some((changes.table_id, changes.source.as_ref()?.column_ids.clone()))
        }));
        all_changes.into_iter().try_for_each(|changes| self.change_column_types(changes))?;
        (rewritten_columns.iter()).try_for_each(|(table_id, column_ids)| {
            self.revalidate_constraints(*table_id, column_ids)
        })
    }

    fn change_column_types(&mut self, type_changes: TypeChanges) -> SqlResult<()> {
        let TypeChanges { table_id, source, changes } = type_changes;
        if changes.is_empty() {
            return Ok(());
        }
        let old_table = self.get_table(table_id)?.clone();
        let mut table = old_table.clone();
        for &TypeChange { ref old_column, data_type, type_modifier } in &changes {
            let column = resolve_column(&old_table, &old_column.name)?.clone();
            let column = Column { data_type, type_modifier, domain_id: None, ..column };
            self.check_type_is_changeable(&old_table, &column)?;
            if let Some(ColumnDefault::Identity { sequence_id, .. }) = column.default {
                self.set_sequence_type(sequence_id, data_type)?;
            }
            *table.get_column_mut(old_column.id)? = column;
        }
        // PostgreSQL creates these indexes anew, which changes the violation that it reports.
        table.indexes.sort_by_key(|index| {
            let column_ids = old_table.get_index_column_ids(index);
            let is_affected =
                changes.iter().any(|change| column_ids.contains(&change.old_column.id));
            is_affected.then_some(index.constraint.is_none())
        });
        let Some(source) = source else {
            self.edit_catalog().put_object(Object::Table(table));
            return Ok(());
        };
        self.rebind_expressions(&mut table, &source.column_ids)?;
        self.rewrite_columns(source, table)
    }

    fn check_type_is_changeable(&self, table: &Table, column: &Column) -> SqlResult<()> {
        let item = Item::Column(table.id, column.id);
        let is_definition = |dependency: &Dependency| {
            dependency.referenced == item
                && !dependency.is_automatic
                && matches!(dependency.dependent, Item::Object(_))
        };
        if let Some(dependency) =
            self.catalog.list_dependencies_on(table.id).into_iter().find(is_definition)
        {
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

    /// Resolves the operators and casts on the columns `column_ids` again, for their new types.
    fn rebind_expressions(&self, table: &mut Table, column_ids: &[ColumnId]) -> SqlResult<()> {
        let scope = table.clone();
        for stored in table.get_expressions_mut() {
            if scope.get_used_column_ids(stored).iter().any(|id| column_ids.contains(id)) {
                *stored = self.store_expression(
                    &stored.create_syntax(&self.catalog)?,
                    &scope,
                    Type::Text,
                )?;
            }
        }
        for check in &table.checks {
            bind_table_condition(&check.condition, table, &self.catalog)?;
        }
        table.indexes.iter().try_for_each(|index| self.check_index(table, index))
    }

    /// Replaces the table's definition with `table`, and the values of some columns.
    fn rewrite_columns(&mut self, source: RewriteSource, mut table: Table) -> SqlResult<()> {
        // A new value may be null or no integer, so the key moves to an ordinary index.
        table.rowid_column_id.take_if(|id| source.column_ids.contains(id));
        let (table_id, mut not_null_ids) = (table.id, Vec::new());
        for &id in &source.column_ids {
            not_null_ids
                .extend(std::mem::take(&mut table.get_column_mut(id)?.is_not_null).then_some(id));
        }
        self.edit_catalog().put_object(Object::Table(table));
        self.rewrite_table(source, self.get_table(table_id)?)?;
        not_null_ids.into_iter().try_for_each(|id| self.set_not_null(table_id, id))
    }

    fn revalidate_constraints(&self, table_id: Oid, column_ids: &[ColumnId]) -> SqlResult<()> {
        let has_changed_column = |ids: &[ColumnId]| ids.iter().any(|id| column_ids.contains(id));
        let table = self.get_table(table_id)?;
        for check in table.checks.iter().filter(|check| check.is_validated) {
            if has_changed_column(&table.get_used_column_ids(&check.condition))
                || table.is_whole_row_used(&check.condition)
            {
                self.validate_check(table, check)?;
            }
        }
        let own_keys = table.foreign_keys.iter().filter(|key| has_changed_column(&key.column_ids));
        let mut keys = self.catalog.get_referencing_keys(table_id);
        // The table that a key names validates it, also for its partitions.
        keys.retain(|(_, key)| {
            key.referenced_table_id == table_id && has_changed_column(&key.referenced_column_ids)
        });
        for (child, key) in own_keys.map(|key| (table, key)).chain(keys) {
            self.check_foreign_key_types(child, key)?;
            if key.is_validated {
                self.open_dependent_table(child.id, TableLockMode::AccessShare)?;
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
