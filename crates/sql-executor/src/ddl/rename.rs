//! Renames relations, columns and constraints, in stored expressions too.

use std::collections::BTreeSet;

use celldb_sql_binder::deparse::PrintStoredExpr;
use celldb_sql_catalog::{ColumnId, Constraint, Object, Oid, Relation, Sequence, Table, View};
use celldb_sql_types::SqlResult;

use super::SchemaEditor;
use super::constraint::resolve_constraint;
use super::naming::{
    check_column_name, check_constraint_name, create_duplicate_column_error,
    create_missing_column_error,
};
use super::whole_row::check_whole_row_name;

impl SchemaEditor<'_> {
    pub(super) fn rename_relation(&mut self, id: Oid, new_name: &str) -> SqlResult<()> {
        let Some(relation) = self.catalog.find_relation_by_id(id) else { return Ok(()) };
        let qualified_name = &self.catalog.qualify_name(relation.get_object_id(), new_name);
        self.check_relation_name(qualified_name)?;
        let name = new_name.to_owned();
        let object = match relation {
            Relation::Table(table) => {
                self.check_type_name(qualified_name)?;
                (table.columns.iter())
                    .try_for_each(|column| check_whole_row_name(table, new_name, &column.name))?;
                let mut table = Table { name, ..table.clone() };
                self.rename_whole_rows(&mut table)?;
                Object::Table(table)
            }
            Relation::View(view) => {
                self.check_type_name(qualified_name)?;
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
        self.put_renamed_object(object)
    }

    pub(super) fn rename_column(
        &mut self,
        table_id: Oid,
        column_id: ColumnId,
        new_name: &str,
    ) -> SqlResult<()> {
        let mut table = self.get_table(table_id)?.clone();
        check_column_name(&table, new_name)?;
        check_whole_row_name(&table, &table.name, new_name)?;
        new_name.clone_into(&mut table.get_column_mut(column_id)?.name);
        self.put_renamed_object(Object::Table(table))
    }

    pub(super) fn rename_view_column(
        &mut self,
        mut view: View,
        name: &str,
        new_name: &str,
    ) -> SqlResult<()> {
        let find_index = |name| view.columns.iter().position(|column| column.name == name);
        let index =
            find_index(name).ok_or_else(|| create_missing_column_error(&view.name, name))?;
        if find_index(new_name).is_some() {
            return Err(create_duplicate_column_error(&view.name, new_name));
        }
        new_name.clone_into(&mut view.columns[index].name);
        self.edit_catalog().put_object(Object::View(view));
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
        self.edit_catalog().update_table(table_id, |table| {
            let check_names = table.checks.iter_mut().map(|check| &mut check.name);
            let names = check_names.chain(table.foreign_keys.iter_mut().map(|key| &mut key.name));
            names
                .filter(|stored_name| *stored_name == name)
                .for_each(|stored_name| new_name.clone_into(stored_name));
            Ok(())
        })
    }

    /// Stores `object`, and writes its new names into the stored expressions that use it. Other
    /// definitions get their current names when they are printed.
    pub(super) fn put_renamed_object(&mut self, object: Object) -> SqlResult<()> {
        let renamed_id = object.get_id();
        self.edit_catalog().put_object(object);
        let dependencies = self.catalog.list_dependencies_on(renamed_id).into_iter();
        let dependent_ids: BTreeSet<_> =
            dependencies.map(|dependency| dependency.dependent.get_object_id()).collect();
        for id in dependent_ids {
            let Some(mut dependent) = self.catalog.get_object(id).cloned() else { continue };
            for stored in dependent.get_expressions_mut() {
                *stored = stored.update_names(&self.catalog.with_default_search_path())?;
            }
            if self.catalog.get_object(id) != Some(&dependent) {
                self.edit_catalog().put_object(dependent);
            }
        }
        Ok(())
    }
}
