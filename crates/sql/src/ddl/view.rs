//! `CREATE VIEW`.

use celldb_sql_parser::ast::{CreateView, ObjectKind};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::column::check_column_type;
use super::{SchemaEditor, create_wrong_kind_error};
use crate::catalog::{ColumnId, Object, Oid, Relation, View, ViewColumn};
use crate::deparse::expand_view_query;

impl SchemaEditor<'_> {
    pub(super) fn create_view(&mut self, definition: &CreateView) -> SqlResult<()> {
        let CreateView { name, is_replacing, column_names, query, text } = definition;
        let description = self.describe_named_query(query, column_names)?;
        let mut columns = Vec::new();
        for crate::ResultColumn { name, data_type, type_modifier, nominal_oid, .. } in
            description.columns
        {
            check_column_type(&name, data_type)?;
            columns.push(ViewColumn {
                name,
                data_type,
                type_modifier,
                domain_id: nominal_oid,
                comment: None,
            });
        }
        let (id, comment) = match self.catalog.resolve_relation(name).ok().filter(|_| *is_replacing)
        {
            Some(Relation::View(old_view)) => {
                self.check_replacement(old_view, &mut columns, &description.object_ids)?;
                (old_view.id, old_view.comment.clone())
            }
            Some(relation) => return Err(create_wrong_kind_error(relation, ObjectKind::View)),
            None => {
                self.should_create_relation(name, false)?;
                self.check_type_name(&name.name)?;
                (self.catalog.allocate_id()?, None)
            }
        };
        let tables =
            description.object_ids.iter().filter_map(|&id| self.catalog.get_object(id)?.as_table());
        let mut view = View {
            id,
            name: name.name.clone(),
            columns,
            query: text.clone().try_into()?,
            last_column_ids: tables.map(|table| (table.id, table.last_column_id)).collect(),
            object_ids: description.object_ids,
            table_columns: description.table_columns,
            comment,
        };
        view.query = expand_view_query(&view, &self.catalog)?.try_into()?;
        self.catalog.put_object(Object::View(view));
        Ok(())
    }

    /// The new `columns` must start with those of `old_view`, whose comments they receive.
    fn check_replacement(
        &self,
        old_view: &View,
        columns: &mut [ViewColumn],
        object_ids: &[Oid],
    ) -> SqlResult<()> {
        for (column, old_column) in columns.iter_mut().zip(&old_view.columns) {
            column.comment.clone_from(&old_column.comment);
        }
        if !columns.starts_with(&old_view.columns) {
            return Err(sql_error!(
                INVALID_TABLE_DEFINITION,
                "cannot drop, rename or change the type of a column of view \"{}\"",
                old_view.name
            ));
        }
        if self.is_reachable(old_view.id, object_ids) {
            return Err(SqlError::unsupported("a view that uses itself"));
        }
        if columns.len() > old_view.columns.len() {
            self.check_unused_by_views(old_view.id, None, "adding columns to a view")?;
        }
        Ok(())
    }

    /// Returns whether `id` is one of `object_ids`, or is used by a view among them at any depth.
    fn is_reachable(&self, id: Oid, object_ids: &[Oid]) -> bool {
        let mut visited_ids = std::collections::HashSet::new();
        let mut pending_ids = object_ids.to_vec();
        while let Some(next_id) = pending_ids.pop() {
            if visited_ids.insert(next_id)
                && let Some(Object::View(view)) = self.catalog.get_object(next_id)
            {
                pending_ids.extend(&view.object_ids);
            }
        }
        visited_ids.contains(&id)
    }

    /// Refuses `operation` if a view uses the object, or its column `column_id`. A view is stored
    /// as text, so the names and types that it refers to must not change.
    pub(super) fn check_unused_by_views(
        &self,
        object_id: Oid,
        column_id: Option<ColumnId>,
        operation: &str,
    ) -> SqlResult<()> {
        let view = self.catalog.get_views().find(|view| match column_id {
            Some(column_id) => view.table_columns.contains(&(object_id, column_id)),
            None => view.object_ids.contains(&object_id),
        });
        view.map_or(Ok(()), |View { name, .. }| {
            Err(SqlError::unsupported(format!("{operation} that view \"{name}\" uses"))
                .with_hint("Drop the view first, and create it again afterwards."))
        })
    }
}
