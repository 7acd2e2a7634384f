//! `ON COMMIT DROP` and `ON COMMIT DELETE ROWS`.

use celldb_sql_catalog::{Catalog, Object, TEMPORARY_SCHEMA, Table};
use celldb_sql_parser::ast::{
    CommitAction, CreateTable, CreateTableAs, Definition, QualifiedName, Statement,
};
use celldb_sql_parser::parse_statements;
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;

impl SchemaEditor<'_> {
    pub(super) fn set_commit_action(
        &self,
        table: &mut Table,
        action: Option<CommitAction>,
    ) -> SqlResult<()> {
        if action.is_some() && !self.catalog.is_temporary(table.id) {
            return Err(sql_error!(
                INVALID_TABLE_DEFINITION,
                "ON COMMIT can only be used on temporary tables"
            ));
        }
        table.commit_action = action;
        Ok(())
    }
}

/// Returns the name in `CREATE TEMPORARY TABLE IF NOT EXISTS`, if that table exists. No other session
/// can drop it, so the statement needs no lock. Functions run it in every transaction.
pub(crate) fn find_skipped_temporary_table<'a>(
    definition: &'a Definition,
    catalog: &Catalog,
) -> Option<&'a QualifiedName> {
    let (Definition::CreateTable(CreateTable { name, if_not_exists: true, .. })
    | Definition::CreateTableAs(CreateTableAs { name, if_not_exists: true, .. })) = definition
    else {
        return None;
    };
    let is_temporary = name.schema.as_deref() == Some(TEMPORARY_SCHEMA);
    (is_temporary && catalog.find_relation(name).is_some()).then_some(name)
}

/// Returns the statements that a transaction with writes must run last, for the commit actions of
/// its session's tables. The first one runs the deferred triggers, which may still use those tables.
pub fn list_commit_statements(catalog: &Catalog) -> SqlResult<Vec<Statement>> {
    let schema = catalog.find_temporary_schema().and_then(|name| catalog.find_schema(name));
    let objects = schema.into_iter().flat_map(|schema| &schema.member_ids);
    let tables =
        Vec::from_iter(objects.filter_map(|&id| catalog.get_object(id).and_then(Object::as_table)));
    let select_tables =
        |action| tables.iter().copied().filter(move |table| table.commit_action == Some(action));
    let format_name = |table: &Table| catalog.qualify_name(table.id, &table.name).quote();
    let mut texts = Vec::new();
    for table in select_tables(CommitAction::DeleteRows) {
        // `DELETE` would run them. Unlike `TRUNCATE`, it does not wait for other sessions' DDL.
        if catalog.list_table_triggers(table.id).next().is_some()
            || !catalog.get_referencing_keys(table.id).is_empty()
        {
            return Err(SqlError::unsupported(
                "ON COMMIT DELETE ROWS for a table that has a trigger or that a foreign key references",
            ));
        }
        // Each partition has its own action.
        texts.push(format!("DELETE FROM ONLY {}", format_name(table)));
    }
    // A table takes its partitions with it.
    let is_dropped = |table: &Table| table.commit_action == Some(CommitAction::Drop);
    let dropped_tables = select_tables(CommitAction::Drop)
        .filter(|table| !catalog.list_ancestors(table).skip(1).any(is_dropped));
    texts.extend(dropped_tables.map(|table| format!("DROP TABLE {} CASCADE", format_name(table))));
    if texts.is_empty() {
        return Ok(Vec::new());
    }
    let text = format!("SET CONSTRAINTS ALL IMMEDIATE; {}", texts.join("; "));
    Ok(parse_statements(&text)?.into_iter().map(|parsed| parsed.statement).collect())
}
