//! `CREATE VIEW`.

use celldb_sql_binder::schema_support::record_query;
use celldb_sql_catalog::{Bindings, Item, Object, Oid, Relation, StoredQuery, View, ViewColumn};
use celldb_sql_parser::ast::{CreateView, ObjectKind, SecurityOption};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::column::{MAX_COLUMN_COUNT, check_result_type};
use super::{SchemaEditor, create_wrong_kind_error};

impl SchemaEditor<'_> {
    pub(super) fn create_view(&mut self, definition: &CreateView) -> SqlResult<()> {
        let CreateView { name, options, is_replacing, column_names, query, text } = definition;
        let description = self.describe_named_query(query, column_names)?;
        if description.columns.len() > MAX_COLUMN_COUNT as usize {
            return Err(sql_error!(
                TOO_MANY_COLUMNS,
                "views can have at most {MAX_COLUMN_COUNT} columns"
            ));
        }
        let mut columns = Vec::new();
        for celldb_sql_catalog::ResultColumn {
            name, data_type, type_modifier, nominal_oid, ..
        } in description.columns
        {
            check_result_type(&name, data_type, nominal_oid)?;
            columns.push(ViewColumn {
                name,
                data_type,
                type_modifier,
                domain_id: nominal_oid,
                comment: None,
            });
        }
        let mut query = StoredQuery::try_from(text.clone())?;
        query.bindings =
            record_query(&query.query, &self.catalog)?.finish(&self.create_environment())?;
        let name = &self.qualify_new_name(name)?;
        let (id, comment) = match self.catalog.resolve_relation(name).ok().filter(|_| *is_replacing)
        {
            Some(Relation::View(old_view)) => {
                self.catalog.check_ownership(old_view.id)?;
                self.check_replacement(old_view, &mut columns, &query.bindings)?;
                (old_view.id, old_view.comment.clone())
            }
            Some(relation) => return Err(create_wrong_kind_error(relation, ObjectKind::View)),
            None => {
                self.should_create_relation(name, false)?;
                self.check_type_name(name)?;
                (self.edit_catalog().allocate_member_id(name)?, None)
            }
        };
        let (name, legacy_usage) = (name.name.clone(), Default::default());
        let view = View { id, name, columns, query, legacy_usage, comment };
        let defaults = [(SecurityOption::Invoker, false), (SecurityOption::Barrier, false)];
        self.set_security_options(id, defaults.into_iter().chain(options.iter().copied()));
        self.edit_catalog().put_object(Object::View(view));
        Ok(())
    }

    /// The new `columns` must start with those of `old_view`, whose comments they receive.
    fn check_replacement(
        &self,
        old_view: &View,
        columns: &mut [ViewColumn],
        bindings: &Bindings,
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
        if self.is_reachable(old_view.id, bindings) {
            return Err(SqlError::unsupported("a view that uses itself"));
        }
        Ok(())
    }

    /// Returns whether `id` is a dependency of `bindings`, or of a view among them at any depth.
    fn is_reachable(&self, id: Oid, bindings: &Bindings) -> bool {
        let mut visited_ids = std::collections::HashSet::new();
        // A column alone is a dependency if a function returns rows of its relation's type.
        let list_ids = |bindings: &Bindings| -> Vec<_> {
            let items = bindings.dependencies.iter();
            let objects = items.filter(|item| matches!(item, Item::Object(_)));
            objects.map(|item| item.get_object_id()).collect()
        };
        let mut pending_ids = list_ids(bindings);
        while let Some(next_id) = pending_ids.pop() {
            if visited_ids.insert(next_id)
                && let Some(Object::View(view)) = self.catalog.get_object(next_id)
            {
                pending_ids.extend(list_ids(&view.query.bindings));
            }
        }
        visited_ids.contains(&id)
    }
}
