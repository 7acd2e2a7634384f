//! `CREATE MATERIALIZED VIEW` and `REFRESH MATERIALIZED VIEW`.

use celldb_sql_binder::schema_support::record_query;
use celldb_sql_catalog::{
    Catalog, Index, Item, Materialization, Object, Oid, Relation, StoredQuery, Table, TableFill,
    View,
};
use celldb_sql_parser::ast::{CreateTableAs, QualifiedName};
use celldb_sql_parser::parse_statements;
use celldb_sql_types::{SqlError, SqlResult, sql_error};
use celldb_transaction::SchemaChange;

use super::SchemaEditor;

/// The name of the view that a refresh reads. It exists only in the catalog of that statement.
const SOURCE_NAME: &str = "celldb materialized view source";

impl SchemaEditor<'_> {
    /// Returns the number of rows if the query has run.
    pub(super) fn create_materialized_view(
        &mut self,
        definition: &CreateTableAs,
        text: &str,
    ) -> SqlResult<Option<u64>> {
        let name = &self.qualify_new_name(&definition.name)?;
        if !self.should_create_relation(name, definition.if_not_exists)? {
            return Ok(None);
        }
        let mut query = StoredQuery::try_from(text.to_owned())?;
        query.bindings =
            record_query(&query.query, &self.catalog)?.finish(&self.create_environment())?;
        self.create_table_as(&CreateTableAs { has_data: false, ..definition.clone() })?;
        let table_id = self.resolve_table(name)?.id;
        let mut used_ids =
            query.bindings.dependencies.iter().copied().map(Item::get_object_id).chain([table_id]);
        if used_ids.any(|id| self.catalog.is_temporary(id)) {
            return Err(SqlError::unsupported(
                "a materialized view that is or uses a temporary object",
            ));
        }
        self.edit_catalog().update_table(table_id, |table| {
            table.materialization =
                Some(Box::new(Materialization { query, is_populated: definition.has_data }));
            Ok(())
        })?;
        definition.has_data.then(|| self.populate_view(table_id, false)).transpose()
    }

    pub(super) fn refresh_view(
        &mut self,
        name: &QualifiedName,
        is_concurrent: bool,
        has_data: bool,
    ) -> SqlResult<()> {
        let table = match self.resolve_relation(name)? {
            Relation::Table(table) if table.materialization.is_some() => table,
            _ => {
                return Err(sql_error!(
                    FEATURE_NOT_SUPPORTED,
                    "\"{name}\" is not a materialized view"
                ));
            }
        };
        let table_id = table.id;
        if is_concurrent {
            check_concurrent_refresh(table)?;
        } else {
            self.change_schema(SchemaChange::TruncateTable(table_id))?;
        }
        if table.is_populated() != has_data {
            self.edit_catalog().update_table(table_id, |table| {
                table
                    .materialization
                    .iter_mut()
                    .for_each(|materialization| materialization.is_populated = has_data);
                Ok(())
            })?;
        }
        if has_data {
            self.populate_view(table_id, is_concurrent)?;
        }
        Ok(())
    }

    /// Inserts the rows of the stored query, and returns their number.
    fn populate_view(&self, table_id: Oid, deletes_rows: bool) -> SqlResult<u64> {
        let owner_id = self.catalog.get_owner_id(table_id);
        self.state.procedural.run_restricted(owner_id, &self.catalog, self.host, |catalog| {
            self.fill_table(table_id, || {
                self.insert_view_rows(table_id, deletes_rows, Catalog::clone(catalog))
            })
        })
    }

    fn insert_view_rows(
        &self,
        table_id: Oid,
        deletes_rows: bool,
        mut catalog: Catalog,
    ) -> SqlResult<u64> {
        let table = self.get_table(table_id)?;
        // The query has the privileges of the view that holds it.
        catalog.set_table_exemption(true);
        let view =
            table.to_view().ok_or_else(|| SqlError::internal("the table has no stored query"))?;
        let source_name = catalog.qualify_name(table_id, SOURCE_NAME);
        let source_id = catalog.allocate_member_id(&source_name)?;
        catalog.put_object(Object::View(View {
            id: source_id,
            name: SOURCE_NAME.to_owned(),
            ..view
        }));
        let fill = Some(TableFill::Refresh);
        catalog.put_object(Object::Table(Table { materialization: None, fill, ..table.clone() }));
        let (target, source) =
            (catalog.qualify_name(table_id, &table.name).quote(), source_name.quote());
        let run_statement = |text: String| {
            self.run_statement(&parse_statements(&text)?[0].statement, catalog.clone())
        };
        if deletes_rows {
            run_statement(format!("DELETE FROM {target}"))?;
        }
        let (tag, _) = run_statement(format!("INSERT INTO {target} SELECT * FROM {source}"))?;
        Ok(tag.row_count.unwrap_or_default())
    }
}

fn check_concurrent_refresh(table: &Table) -> SqlResult<()> {
    if !table.is_populated() {
        return Err(sql_error!(
            FEATURE_NOT_SUPPORTED,
            "CONCURRENTLY cannot be used when the materialized view is not populated"
        ));
    }
    let is_key = |index: &Index| index.is_unique && index.get_expressions().next().is_none();
    if !table.indexes.iter().any(is_key) {
        let name = &table.name;
        return Err(sql_error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "cannot refresh materialized view \"{name}\" concurrently")
            .with_hint("Create a unique index with no WHERE clause on one or more columns of the materialized view."));
    }
    Ok(())
}
