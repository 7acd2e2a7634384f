//! `CREATE TABLE`.

use celldb_sql_binder::schema_support::{QueryDescription, describe_query};
use celldb_sql_catalog::{Catalog, ColumnId, Object, Table};
use celldb_sql_parser::ast::{
    ConstraintDefinition, ConstraintKind, CreateTable, CreateTableAs, Insert, QualifiedName, Query,
    Statement, TableElement,
};
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;
use super::column::append_column;
use super::naming::find_duplicate;

impl SchemaEditor<'_> {
    pub(super) fn create_table(&mut self, definition: &CreateTable) -> SqlResult<()> {
        let CreateTable { commit_action, name, if_not_exists, elements, partitioning, constraints } =
            definition;
        let name = &self.qualify_new_name(name)?;
        if !self.should_create_relation(name, *if_not_exists)? {
            return Ok(());
        }
        // Sources and types are resolved before the new table exists, because it can hide them.
        let (mut columns, mut sources) = (Vec::new(), Vec::new());
        let mut parent_id = None;
        if let Some(parent) = &partitioning.parent {
            columns = self.list_inherited_columns(parent)?;
            parent_id = Some(self.resolve_table(&parent.table)?.id);
        }
        for element in elements {
            match element {
                TableElement::Column(column) => columns.push(column.clone()),
                TableElement::Like { source, properties } => {
                    let source = self.resolve_source(source)?;
                    columns.extend(self.copy_columns(source, properties)?);
                    sources.push((source.clone(), properties));
                    check_distinct_columns(columns.iter().map(|column| &column.name))?;
                }
            }
        }
        check_distinct_columns(columns.iter().map(|column| &column.name))?;
        let mut table = self.create_empty_table(name)?;
        self.set_commit_action(&mut table, *commit_action)?;
        for column in &columns {
            append_column(&mut table, &column.name, self.describe_column_type(&column.type_name)?)?;
        }
        let constraints = order_constraints(constraints, &table.name)?;
        table.rowid_column_id = constraints.iter().find_map(|c| find_rowid_column(&table, &c.kind));
        // PARTITION-3.
        table.rowid_column_id.take_if(|_| **partitioning != Default::default());
        self.create_stored_table(&table)?;
        let table_id = table.id;
        self.edit_catalog().put_object(Object::Table(table));
        let mut not_null_flags = Vec::new();
        for (column, column_id) in columns.iter().zip(1..) {
            not_null_flags.push(self.define_column(table_id, column_id, column)?);
        }
        self.edit_catalog().update_table(table_id, |table| {
            let columns = table.columns.iter_mut().zip(not_null_flags);
            columns.for_each(|(column, is_not_null)| column.is_not_null = is_not_null);
            Ok(())
        })?;
        self.define_partitioning(table_id, partitioning, parent_id)?;
        for (source, properties) in sources {
            self.copy_table_members(table_id, &source, properties)?;
        }
        constraints.iter().try_for_each(|constraint| self.add_constraint(table_id, constraint))
    }

    fn create_empty_table(&mut self, name: &QualifiedName) -> SqlResult<Table> {
        self.check_type_name(name)?;
        Ok(Table {
            id: self.edit_catalog().allocate_member_id(name)?,
            name: name.name.clone(),
            ..Table::default()
        })
    }

    /// Returns the number of rows if the query has run.
    pub(super) fn create_table_as(&mut self, definition: &CreateTableAs) -> SqlResult<Option<u64>> {
        let CreateTableAs { commit_action, name, if_not_exists, column_names, query, has_data } =
            definition;
        let description = self.describe_named_query(query, column_names)?;
        let name = &self.qualify_new_name(name)?;
        if !self.should_create_relation(name, *if_not_exists)? {
            return Ok(None);
        }
        if description.has_nominal_array {
            return Err(SqlError::unsupported("a column that is an array of a domain"));
        }
        let mut table = self.create_empty_table(name)?;
        self.set_commit_action(&mut table, *commit_action)?;
        for column in description.columns {
            append_column(&mut table, &column.name, column.get_type())?;
        }
        self.create_stored_table(&table)?;
        if !has_data {
            self.edit_catalog().put_object(Object::Table(table));
            return Ok(None);
        }
        // Under its own name, the table could hide one that the query reads from a later schema.
        let (name, fill) =
            (String::new(), Some(celldb_sql_catalog::TableFill::Creation(table.name.clone())));
        self.edit_catalog().put_object(Object::Table(Table { name, fill, ..table.clone() }));
        let insert = Insert::from_query(self.catalog.qualify_name(table.id, ""), query.clone());
        let (tag, _) = self
            .run_statement(&Statement::Insert(Box::new(insert)), Catalog::clone(&self.catalog))?;
        self.edit_catalog().put_object(Object::Table(table));
        Ok(tag.row_count)
    }

    /// Describes `query` with `column_names` in place of its first column names.
    pub(super) fn describe_named_query(
        &self,
        query: &Query,
        column_names: &[String],
    ) -> SqlResult<QueryDescription> {
        let mut description = describe_query(query, &self.catalog)?;
        if column_names.len() > description.columns.len() {
            return Err(sql_error!(SYNTAX_ERROR, "too many column names were specified"));
        }
        for (column, name) in description.columns.iter_mut().zip(column_names) {
            column.name.clone_from(name);
        }
        description
            .columns
            .iter()
            .try_for_each(|column| self.check_storable_rows(column.get_type()))?;
        check_distinct_columns(description.columns.iter().map(|column| &column.name))?;
        Ok(description)
    }
}

fn check_distinct_columns<'a>(names: impl Iterator<Item = &'a String>) -> SqlResult<()> {
    match find_duplicate(names) {
        Some(name) => {
            Err(sql_error!(DUPLICATE_COLUMN, "column \"{name}\" specified more than once"))
        }
        None => Ok(()),
    }
}

/// Returns `constraints` in the order in which PostgreSQL creates them. A `UNIQUE` constraint that
/// repeats another key is omitted, and gives that key its name.
fn order_constraints(
    constraints: &[ConstraintDefinition],
    table_name: &str,
) -> SqlResult<Vec<ConstraintDefinition>> {
    let mut sorted_constraints = constraints.to_vec();
    sorted_constraints.sort_by_key(|constraint| match constraint.kind {
        ConstraintKind::Check(_) => 0,
        ConstraintKind::Key { is_primary, .. } => 2 - u8::from(is_primary),
        _ => 3,
    });
    let mut distinct_constraints: Vec<ConstraintDefinition> = Vec::new();
    for constraint in sorted_constraints {
        if let ConstraintKind::KeyUsingIndex { .. } = constraint.kind {
            let message = format!("cannot use an existing index to create table \"{table_name}\"");
            return Err(sql_error!(FEATURE_NOT_SUPPORTED, "{message}"));
        }
        match distinct_constraints
            .iter_mut()
            .find(|key| is_repeated_key(&key.kind, &constraint.kind))
        {
            Some(key) => key.name = key.name.take().or(constraint.name),
            None => distinct_constraints
                .push(ConstraintDefinition { is_not_valid: false, ..constraint }),
        }
    }
    Ok(distinct_constraints)
}

fn is_repeated_key(earlier: &ConstraintKind, later: &ConstraintKind) -> bool {
    match (earlier, later) {
        (
            ConstraintKind::Key { columns, included_columns, options, .. },
            ConstraintKind::Key {
                is_primary: false,
                columns: later_columns,
                included_columns: later_included,
                options: later_options,
            },
        ) => {
            columns == later_columns
                && included_columns == later_included
                && options == later_options
        }
        _ => false,
    }
}

/// A primary key on one integer column is the rowid, which saves an index and its look-ups.
fn find_rowid_column(table: &Table, constraint: &ConstraintKind) -> Option<ColumnId> {
    let ConstraintKind::Key { is_primary: true, columns, .. } = constraint else { return None };
    let [name] = columns.as_slice() else { return None };
    table.find_column(name).filter(|column| column.data_type.is_integer()).map(|column| column.id)
}
