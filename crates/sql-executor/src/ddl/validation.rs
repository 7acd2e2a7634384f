//! Checks the existing rows of a table against a new constraint, with compiled queries.

use celldb_sql_binder::schema_support::bind_table_condition;
use celldb_sql_catalog::{Check, Column, Domain, ForeignKey, Table};
use celldb_sql_parser::ast::Statement;
use celldb_sql_parser::{parse_expression, parse_query, quote_identifier};
use celldb_sql_types::{SqlResult, Value, format_text, sql_error};
use celldb_transaction::TableLockMode;

use super::SchemaEditor;

impl SchemaEditor<'_> {
    /// Returns `outputs` for the first row of `table`, aliased `checked`, that meets `condition`.
    fn find_row(
        &self,
        table: &Table,
        outputs: &str,
        condition: &str,
    ) -> SqlResult<Option<Vec<Value>>> {
        self.find_aliased_row(table, "checked", outputs, condition)
    }

    fn find_aliased_row(
        &self,
        table: &Table,
        alias: &str,
        outputs: &str,
        condition: &str,
    ) -> SqlResult<Option<Vec<Value>>> {
        if !self.has_rows(table)? {
            return Ok(None);
        }
        let (table, alias) = (self.format_table_name(table), quote_identifier(alias));
        let text = format!("SELECT {outputs} FROM {table} AS {alias} WHERE {condition} LIMIT 1");
        let mut catalog = self.catalog.with_default_search_path();
        catalog.set_table_exemption(true);
        Ok(self.run_statement(&Statement::Query(Box::new(parse_query(&text)?)), catalog)?.1.pop())
    }

    /// Must run before `column` is marked not null in the catalog.
    pub(super) fn validate_not_null(&self, table: &Table, column: &Column) -> SqlResult<()> {
        let (table_name, name) = (&table.name, &column.name);
        if self.has_not_null_check(table, column)?
            || self
                .find_row(
                    table,
                    "1",
                    &format!("{} IS NOT DISTINCT FROM NULL", quote_identifier(name)),
                )?
                .is_none()
        {
            return Ok(());
        }
        let error = sql_error!(
            NOT_NULL_VIOLATION,
            "column \"{name}\" of relation \"{table_name}\" contains null values"
        );
        Err(error.with_table(self.catalog.get_schema_name(table.id), table_name).with_column(name))
    }

    /// Returns whether a validated check requires `column IS NOT NULL`.
    fn has_not_null_check(&self, table: &Table, column: &Column) -> SqlResult<bool> {
        let test = parse_expression(&format!("{} IS NOT NULL", quote_identifier(&column.name)))?;
        let test = bind_table_condition(&test, table, &self.catalog)?;
        for check in table.checks.iter().filter(|check| check.is_validated) {
            let condition = bind_table_condition(&check.condition, table, &self.catalog)?;
            if condition.get_conjuncts().contains(&&test) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Checks the values that a new column of a domain has in the existing rows.
    pub(super) fn validate_domain(&self, table: &Table, column: &Column) -> SqlResult<()> {
        let Some(domain) = self.catalog.get_column_domain(column) else { return Ok(()) };
        // A cast checks only a value that does not have the domain, such as the result of `coalesce`.
        let outputs = format!(
            "count(coalesce({}, NULL)::{})",
            quote_identifier(&column.name),
            self.catalog.qualify_name(domain.id, &domain.name).quote()
        );
        self.find_row(table, &outputs, "true").map(drop)
    }

    pub(super) fn validate_domain_check(&self, domain: &Domain, check: &Check) -> SqlResult<()> {
        for table in self.catalog.get_tables() {
            for column in table.columns.iter().filter(|column| column.domain_id == Some(domain.id))
            {
                self.open_dependent_table(table.id, TableLockMode::AccessShare)?;
                let (table_name, name) = (&table.name, &column.name);
                let condition = format!(
                    "(SELECT NOT ({}) FROM (SELECT checked.{} AS {}) AS input)",
                    check.condition.text,
                    quote_identifier(name),
                    Domain::VALUE_NAME
                );
                if self.find_row(table, "1", &condition)?.is_some() {
                    let error = sql_error!(
                        CHECK_VIOLATION,
                        "column \"{name}\" of table \"{table_name}\" violates the new constraint"
                    );
                    return Err(error
                        .with_table(self.catalog.get_schema_name(table.id), table_name)
                        .with_column(name));
                }
            }
        }
        Ok(())
    }

    pub(super) fn validate_check(&self, table: &Table, check: &Check) -> SqlResult<()> {
        let (table_name, name) = (&table.name, &check.name);
        // The condition may pass the whole row, by the name of the table.
        let condition = format!("NOT ({})", check.condition.text);
        if self.find_aliased_row(table, table_name, "1", &condition)?.is_none() {
            return Ok(());
        }
        let error = sql_error!(
            CHECK_VIOLATION,
            "check constraint \"{name}\" of relation \"{table_name}\" is violated by some row"
        );
        Err(error
            .with_table(self.catalog.get_schema_name(table.id), table_name)
            .with_constraint(name))
    }

    pub(super) fn validate_foreign_key(&self, table: &Table, key: &ForeignKey) -> SqlResult<()> {
        self.check_references(key)?;
        let parent = self.get_table(key.referenced_table_id)?;
        let Some(subject) = self.find_referencing_key(table, key, parent, false)? else {
            return Ok(());
        };
        let error = sql_error!(
            FOREIGN_KEY_VIOLATION,
            "insert or update on table \"{}\" violates foreign key constraint \"{}\"",
            table.name,
            key.name
        );
        let detail = format!("{subject} is not present in table \"{}\".", parent.name);
        Err(error
            .with_detail(detail)
            .with_table(self.catalog.get_schema_name(table.id), &table.name)
            .with_constraint(&key.name))
    }

    /// Fails if `key` of `table` refers to a row of `partition`, which has left the referenced table.
    pub(super) fn check_unreferenced(
        &self,
        partition: &Table,
        table: &Table,
        key: &ForeignKey,
    ) -> SqlResult<()> {
        let Some(subject) = self.find_referencing_key(table, key, partition, true)? else {
            return Ok(());
        };
        let error = sql_error!(
            FOREIGN_KEY_VIOLATION,
            "removing partition \"{}\" violates foreign key constraint \"{}\"",
            partition.name,
            key.name
        );
        let detail = format!("{subject} is still referenced from table \"{}\".", table.name);
        Err(error
            .with_detail(detail)
            .with_table(self.catalog.get_schema_name(table.id), &table.name)
            .with_constraint(&key.name))
    }

    /// Describes a value of `key` in `table` that is present in `searched`, or absent unless
    /// `is_present`. `searched` has the columns of the referenced table.
    fn find_referencing_key(
        &self,
        table: &Table,
        key: &ForeignKey,
        searched: &Table,
        is_present: bool,
    ) -> SqlResult<Option<String>> {
        let parent = self.get_table(key.referenced_table_id)?;
        let (mut values, mut matches) = (Vec::new(), Vec::new());
        let id_pairs = key.column_ids.iter().zip(&key.referenced_column_ids);
        for ((&id, &parent_id), cast) in id_pairs.zip(key.list_casts(table, parent)?) {
            let value = format!("checked.{}", quote_identifier(&table.get_column(id)?.name));
            let parent_column = parent.get_column(parent_id)?;
            matches
                .push(format!("parent.{} = {value}{cast}", quote_identifier(&parent_column.name)));
            values.push(value);
        }
        let null_tests: Vec<_> =
            values.iter().map(|value| format!("{value} IS NOT NULL")).collect();
        let condition = format!(
            "({}) AND {} EXISTS (SELECT 1 FROM {} AS parent WHERE {})",
            null_tests.join(if key.is_match_full { " OR " } else { " AND " }),
            if is_present { "" } else { "NOT" },
            self.format_table_name(searched),
            matches.join(" AND "),
        );
        let Some(row) = self.find_row(table, &values.join(", "), &condition)? else {
            return Ok(None);
        };
        if !self.catalog.can_show_values(table.id, &key.column_ids) {
            return Ok(Some("Key".to_owned()));
        }
        let time_zone = self.host.get_time_zone();
        let values: Vec<_> = row.iter().map(|value| format_text(value, &time_zone)).collect();
        let names = table.get_column_names(&key.column_ids)?;
        Ok(Some(format!("Key ({})=({})", names.join(", "), values.join(", "))))
    }

    fn format_table_name(&self, table: &Table) -> String {
        self.catalog.qualify_name(table.id, &table.name).quote()
    }
}
