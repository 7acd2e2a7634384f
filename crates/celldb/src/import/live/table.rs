//! A table of the source, and the statements that repeat its changes on the copy.

use celldb_postgres_wire::pgoutput::{Field, Row};
use celldb_sql_types::{quote_identifier, quote_literal};
use serde::Deserialize;

use crate::import::source::Source;

#[derive(Deserialize)]
pub struct Table {
    pub id: u32,
    /// Quoted, and with its schema.
    pub name: String,
    /// Without generated columns, as in a replicated row.
    columns: Vec<Column>,
    /// The qualified names of its deferrable unique and exclusion constraints.
    pub deferrable_keys: Vec<String>,
    /// Why it cannot be replicated. In a publication, the source would refuse to update most such tables.
    pub obstacle: Option<String>,
}

#[derive(Deserialize)]
struct Column {
    name: String,
    type_name: String,
    is_key: bool,
    is_always_identity: bool,
}

/// A statement, and whether it must affect exactly one row.
pub type Statement = (String, bool);

pub async fn list_tables(source: &mut Source) -> anyhow::Result<Vec<Table>> {
    source.query_rows(include_str!("tables.sql")).await
}

/// `TRUNCATE` refuses a table with deferred checks. The source had none left on `tables`, but it may
/// have had some on others.
pub fn format_truncation(tables: &[&Table], has_deferred_checks: bool) -> Vec<Statement> {
    let names = Vec::from_iter(tables.iter().map(|table| table.name.as_str())).join(", ");
    // The source has truncated all referring tables, but names no partitioned one.
    let mut statements = vec![format!("TRUNCATE {names} CASCADE")];
    let keys = Vec::from_iter(tables.iter().flat_map(|table| table.deferrable_keys.clone()));
    if has_deferred_checks && !keys.is_empty() {
        statements.insert(0, format!("SET CONSTRAINTS {} IMMEDIATE", keys.join(", ")));
        statements.push("SET CONSTRAINTS ALL DEFERRED".to_owned());
    }
    statements.into_iter().map(|text| (text, false)).collect()
}

impl Table {
    pub fn has_columns(&self, names: &[String]) -> bool {
        self.columns.iter().map(|column| &column.name).eq(names)
    }

    pub fn format_insert(&self, row: &Row) -> Statement {
        let values = self.join_fields(row, ", ", |_, field| Some(format_value(field)));
        (format!("{} VALUES ({values})", self.format_insert_clause()), true)
    }

    pub fn format_delete(&self, row: &Row) -> Statement {
        let delete = format!("DELETE FROM {} WHERE {}", self.name, self.format_condition(row));
        if self.has_key() {
            return (delete, true);
        }
        // Equal rows cannot be told apart, so all but one are inserted again.
        let (insert, names) = (self.format_insert_clause(), self.format_column_names());
        let insert = format!("{insert} SELECT {names} FROM old OFFSET 1");
        (
            format!(
                "WITH old AS ({delete} RETURNING *), kept AS ({insert}) SELECT FROM old LIMIT 1"
            ),
            true,
        )
    }

    pub fn format_update(&self, old_row: Option<&Row>, new_row: &Row) -> Vec<Statement> {
        let old_row = old_row.unwrap_or(new_row);
        if !self.has_key() {
            let select_field = |(old, new): (&Field, &Field)| match new {
                Field::Unchanged => old.clone(),
                _ => new.clone(),
            };
            let new_row = old_row.iter().zip(new_row).map(select_field).collect();
            return vec![self.format_delete(old_row), self.format_insert(&new_row)];
        }
        let (table, condition) = (&self.name, self.format_condition(old_row));
        // `UPDATE` cannot assign a value to such a column.
        if self.columns.iter().any(|column| column.is_always_identity) {
            let values = self.join_fields(new_row, ", ", |column, field| match field {
                Field::Unchanged => Some(quote_identifier(&column.name).to_string()),
                _ => Some(format_value(field)),
            });
            let delete = format!("DELETE FROM {table} WHERE {condition} RETURNING *");
            let insert = self.format_insert_clause();
            return vec![(
                format!("WITH old AS ({delete}) {insert} SELECT {values} FROM old"),
                true,
            )];
        }
        let assignments = self.join_fields(new_row, ", ", |column, field| {
            let name = quote_identifier(&column.name);
            (*field != Field::Unchanged).then(|| format!("{name} = {}", format_value(field)))
        });
        let update = format!("UPDATE {table} SET {assignments} WHERE {condition}");
        Vec::from_iter((!assignments.is_empty()).then_some((update, true)))
    }

    fn has_key(&self) -> bool {
        self.columns.iter().any(|column| column.is_key)
    }

    /// Without a key it compares texts, since some types have no equality, and 1.0 equals 1.00.
    fn format_condition(&self, row: &Row) -> String {
        let has_key = self.has_key();
        self.join_fields(row, " AND ", |Column { name, type_name, is_key, .. }, field| {
            let (name, value) = (quote_identifier(name), format_value(field));
            match has_key {
                true => is_key.then(|| format!("{name} = {value}::{type_name}")),
                // A cast to `text` trims a `bpchar`. The output function is exact, but slower.
                false if type_name == "bpchar" => Some(format!(
                    "pg_catalog.format('%L', {name}) = pg_catalog.format('%L', {value}::{type_name})"
                )),
                false => {
                    Some(format!("{name}::text IS NOT DISTINCT FROM {value}::{type_name}::text"))
                }
            }
        })
    }

    fn format_insert_clause(&self) -> String {
        format!(
            "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE",
            self.name,
            self.format_column_names()
        )
    }

    fn format_column_names(&self) -> String {
        Vec::from_iter(self.columns.iter().map(|column| quote_identifier(&column.name))).join(", ")
    }

    fn join_fields(
        &self,
        row: &Row,
        separator: &str,
        format_field: impl Fn(&Column, &Field) -> Option<String>,
    ) -> String {
        let fields = self.columns.iter().zip(row);
        Vec::from_iter(fields.filter_map(|(column, field)| format_field(column, field)))
            .join(separator)
    }
}

fn format_value(field: &Field) -> String {
    match field {
        Field::Text(text) => quote_literal(text),
        // The follower asks for text.
        Field::Null | Field::Unchanged | Field::Binary(_) => "NULL".to_owned(),
    }
}
