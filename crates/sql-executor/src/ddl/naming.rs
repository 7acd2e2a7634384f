//! Checks the names of new objects, and generates those that a statement omits as PostgreSQL does.

use celldb_sql_catalog::{Object, Table};
use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_parser::lexer::MAX_IDENTIFIER_BYTES;
use celldb_sql_types::{SqlError, SqlResult, sql_error};

use super::SchemaEditor;

impl SchemaEditor<'_> {
    /// Returns false if the relation `name` exists and `if_not_exists` skips the statement. Like
    /// the other checks here, it needs the name's schema.
    pub(super) fn should_create_relation(
        &self,
        name: &QualifiedName,
        if_not_exists: bool,
    ) -> SqlResult<bool> {
        match self.check_relation_name(name) {
            Ok(()) => Ok(true),
            Err(error) => self.skip_or_fail(if_not_exists, error).map(|()| false),
        }
    }

    pub(super) fn check_relation_name(&self, name: &QualifiedName) -> SqlResult<()> {
        let is_composite =
            self.catalog.find_type(name).is_some_and(|found| found.as_composite().is_some());
        if is_composite || self.catalog.find_relation(name).is_some() {
            return Err(sql_error!(DUPLICATE_TABLE, "relation \"{}\" already exists", name.name));
        }
        Ok(())
    }

    /// Tables and views have row types, so they share a namespace with enums.
    pub(super) fn check_type_name(&self, name: &QualifiedName) -> SqlResult<()> {
        if self.catalog.find_type(name).is_some() {
            return Err(sql_error!(DUPLICATE_OBJECT, "type \"{}\" already exists", name.name));
        }
        Ok(())
    }

    /// Returns a name such as `table_a_b_label` that no relation or constraint has.
    pub(super) fn generate_name(
        &self,
        table: &Table,
        column_names: &[&str],
        label: &str,
    ) -> String {
        let (catalog, table_name) = (&self.catalog, &table.name);
        let is_used = |name: &str| {
            let qualified_name = catalog.qualify_name(table.id, name);
            let mut owners = catalog
                .find_named_objects(name)
                .filter_map(Object::as_table)
                .filter(|other| other.find_constraint(name).is_some());
            catalog.find_relation(&qualified_name).is_some()
                || owners
                    .any(|owner| catalog.find_search_index(owner.id, &qualified_name).is_some())
        };
        let columns = column_names.join("_");
        let mut name = join_name(table_name, &columns, label);
        let mut suffix = 0;
        while is_used(&name) {
            suffix += 1;
            name = join_name(table_name, &columns, &format!("{label}{suffix}"));
        }
        name
    }

    /// Returns `name` if `table` has no constraint of that name, or generates one if it is `None`.
    pub(super) fn choose_constraint_name(
        &self,
        name: Option<&str>,
        table: &Table,
        column_names: &[&str],
        label: &str,
    ) -> SqlResult<String> {
        match name {
            Some(name) => check_constraint_name(table, name).map(|()| name.to_owned()),
            None => Ok(self.generate_name(table, column_names, label)),
        }
    }
}

pub(super) fn check_constraint_name(table: &Table, name: &str) -> SqlResult<()> {
    if table.find_constraint(name).is_some() {
        let table = &table.name;
        return Err(sql_error!(
            DUPLICATE_OBJECT,
            "constraint \"{name}\" for relation \"{table}\" already exists"
        ));
    }
    Ok(())
}

pub(super) fn check_column_name(table: &Table, name: &str) -> SqlResult<()> {
    if Table::SYSTEM_COLUMNS.iter().any(|&(_, system_name, _)| system_name == name) {
        return Err(sql_error!(
            DUPLICATE_COLUMN,
            "column name \"{name}\" conflicts with a system column name"
        ));
    }
    match table.find_column(name) {
        Some(_) => Err(create_duplicate_column_error(&table.name, name)),
        None => Ok(()),
    }
}

pub(super) fn create_duplicate_column_error(relation: &str, name: &str) -> SqlError {
    sql_error!(DUPLICATE_COLUMN, "column \"{name}\" of relation \"{relation}\" already exists")
}

pub(super) fn create_missing_column_error(relation: &str, name: &str) -> SqlError {
    sql_error!(UNDEFINED_COLUMN, "column \"{name}\" of relation \"{relation}\" does not exist")
}

/// Returns the first of `names` that occurs twice.
pub(super) fn find_duplicate<'a>(
    names: impl IntoIterator<Item = &'a String>,
) -> Option<&'a String> {
    let mut distinct_names = std::collections::HashSet::new();
    names.into_iter().find(|&name| !distinct_names.insert(name))
}

/// Joins the parts with underscores, and shortens the longer of `first` and `second` until the
/// name fits in an identifier.
fn join_name(first: &str, second: &str, label: &str) -> String {
    let available_length = MAX_IDENTIFIER_BYTES - label.len() - 1 - usize::from(!second.is_empty());
    let (mut first_length, mut second_length) = (first.len(), second.len());
    while first_length + second_length > available_length {
        *(if first_length > second_length { &mut first_length } else { &mut second_length }) -= 1;
    }
    let first = &first[..first.floor_char_boundary(first_length)];
    match &second[..second.floor_char_boundary(second_length)] {
        "" => format!("{first}_{label}"),
        second => format!("{first}_{second}_{label}"),
    }
}
