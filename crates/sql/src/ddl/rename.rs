//! Renames relations, columns and constraints, in stored expressions too.

use celldb_sql_parser::ast::{ExprKind, Literal};
use celldb_sql_parser::quote_identifier;
use celldb_sql_types::{SqlError, SqlResult};

use super::SchemaEditor;
use super::constraint::resolve_constraint;
use super::naming::{
    check_column_name, check_constraint_name, create_duplicate_column_error,
    create_missing_column_error,
};
use crate::catalog::{
    ColumnId, Constraint, Object, Oid, Reference, Relation, Sequence, Table, View,
};
use crate::deparse::{Style, format_expression};

impl SchemaEditor<'_> {
    pub(super) fn rename_relation(&mut self, id: Oid, new_name: &str) -> SqlResult<()> {
        self.check_relation_name(new_name)?;
        self.check_unused_by_views(id, None, "renaming a relation")?;
        let Some(relation) = self.catalog.find_relation_by_id(id) else { return Ok(()) };
        let reference = Reference::Relation(relation.get_name().to_owned());
        let name = new_name.to_owned();
        let object = match relation {
            Relation::Table(table) => {
                self.check_type_name(new_name)?;
                Object::Table(Table { name, ..table.clone() })
            }
            Relation::View(view) => {
                self.check_type_name(new_name)?;
                Object::View(View { name, ..view.clone() })
            }
            Relation::Sequence(sequence) => Object::Sequence(Sequence { name, ..sequence.clone() }),
            Relation::Index(table, index) => {
                if index.constraint.is_some() {
                    check_constraint_name(table, new_name)?;
                }
                let mut table = table.clone();
                table
                    .indexes
                    .iter_mut()
                    .filter(|index| index.id == id)
                    .for_each(|i| i.name.clone_from(&name));
                Object::Table(table)
            }
        };
        self.catalog.put_object(object);
        self.rewrite_expressions(None, &reference, |node| {
            if let ExprKind::Cast { operand, .. } = node {
                operand.kind =
                    ExprKind::Literal(Literal::String(quote_identifier(new_name).into()));
            }
        })
    }

    pub(super) fn rename_column(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        new_name: &str,
    ) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        check_column_name(table, new_name)?;
        self.check_unused_by_views(table_id, Some(column_id), "renaming a column")?;
        self.check_unused_by_triggers(table_id, column_id, "renaming a column")?;
        // The new name could capture a name in a view that does not use this column.
        let is_affected = |view: &&View| {
            view.object_ids.contains(&table_id) && view.query.may_resolve_name(new_name)
        };
        if let Some(view) = self.catalog.get_views().find(is_affected) {
            return Err(SqlError::unsupported(format!(
                "a new column name that view \"{}\" uses",
                view.name
            )));
        }
        let reference = Reference::Column(table.get_column(column_id)?.name.clone());
        self.update_column(table_id, column_id, |column| new_name.clone_into(&mut column.name))?;
        self.rewrite_expressions(Some(table_id), &reference, |node| {
            *node = ExprKind::Column { table: None, name: new_name.to_owned() };
        })
    }

    pub(super) fn rename_view_column(
        &mut self,
        mut view: View,
        name: &str,
        new_name: &str,
    ) -> SqlResult<()> {
        self.check_unused_by_views(view.id, None, "renaming a column of a view")?;
        let find_index = |name| view.columns.iter().position(|column| column.name == name);
        let index =
            find_index(name).ok_or_else(|| create_missing_column_error(&view.name, name))?;
        if find_index(new_name).is_some() {
            return Err(create_duplicate_column_error(&view.name, new_name));
        }
        new_name.clone_into(&mut view.columns[index].name);
        self.catalog.put_object(Object::View(view));
        Ok(())
    }

    pub(super) fn rename_constraint(
        &mut self,
        table_id: Oid,
        name: &str,
        new_name: &str,
    ) -> SqlResult<()> {
        let table = self.get_table(table_id)?;
        if let Constraint::Key(index, _) = resolve_constraint(table, name)? {
            return self.rename_relation(index.id, new_name);
        }
        check_constraint_name(table, new_name)?;
        self.catalog.update_table(table_id, |table| {
            let check_names = table.checks.iter_mut().map(|check| &mut check.name);
            let names = check_names.chain(table.foreign_keys.iter_mut().map(|key| &mut key.name));
            names
                .filter(|stored_name| *stored_name == name)
                .for_each(|stored_name| new_name.clone_into(stored_name));
            Ok(())
        })
    }

    /// Applies `change` to each node that is `reference`, in the stored expressions of the table
    /// `table_id` or of all tables. SQLite's indexes use ids, so they do not change.
    pub(super) fn rewrite_expressions(
        &mut self,
        table_id: Option<Oid>,
        reference: &Reference,
        mut change: impl FnMut(&mut ExprKind),
    ) -> SqlResult<()> {
        let tables =
            self.catalog.get_tables().filter(|table| table_id.is_none_or(|id| id == table.id));
        for mut table in tables.cloned().collect::<Vec<_>>() {
            let mut expressions = table.get_expressions_mut();
            expressions.retain(|stored| stored.references.contains(reference));
            let is_changed = !expressions.is_empty();
            for stored in expressions {
                stored.expr.visit_mut(&mut |node| {
                    if Reference::from_node(node).as_ref() == Some(reference) {
                        change(&mut node.kind);
                    }
                });
                *stored = format_expression(&stored.expr, Style::Full)?.try_into()?;
            }
            if is_changed {
                self.catalog.put_object(Object::Table(table));
            }
        }
        Ok(())
    }
}
