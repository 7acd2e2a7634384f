//! Finds the stored definitions whose printed text, as in a dump, would be refused or would have
//! another meaning. An earlier release can have accepted them. Nothing here changes the catalog.

use celldb_sql_binder::deparse::PrintStoredExpr;
use celldb_sql_binder::deparse::{
    format_equivalent_view, format_policy_query, format_return_clause, format_trigger_condition,
};
use celldb_sql_binder::schema_support::record_query;
use celldb_sql_catalog::{
    Bindings, ColumnDefault, Domain, Function, Item, Object, StoredBody, StoredExpr, StoredQuery,
    Table, Trigger, View,
};
use celldb_sql_parser::ast::Language;
use celldb_sql_parser::{parse_expression, parse_query, quote_identifier};
use celldb_sql_types::{SqlError, SqlResult, Type, check_interrupt};

use super::SchemaEditor;
use super::column::check_result_type;
use crate::environment::Environment;
use crate::procedural::record_return_clause;

/// The description of each definition of an object, with the result of its check.
type CheckResults = Vec<(String, SqlResult<()>)>;

/// Returns a message with the name of each such definition and the reason.
pub(crate) fn list_reload_failures(environment: &Environment) -> SqlResult<Vec<String>> {
    let catalog = environment.catalog;
    let editor = SchemaEditor { is_reload_check: true, ..SchemaEditor::new(environment) };
    let mut messages = Vec::new();
    for object in catalog.get_objects().filter(|object| !catalog.is_temporary(object.get_id())) {
        let results = editor.check_object_reload(object)?;
        // A cancellation is no property of a definition.
        check_interrupt()?;
        messages.extend(results.into_iter().filter_map(|(description, result)| {
            Some(format!("{description}: {}", result.err()?.message))
        }));
    }
    Ok(messages)
}

impl SchemaEditor<'_> {
    fn check_object_reload(&self, object: &Object) -> SqlResult<CheckResults> {
        let format_name = |id, name: &str| self.catalog.qualify_name(id, name).quote();
        let (owner, results) = match object {
            Object::Table(table) => (
                format!("table {}", format_name(table.id, &table.name)),
                self.check_table_reload(table),
            ),
            Object::Domain(domain) => (
                format!("domain {}", format_name(domain.id, &domain.name)),
                self.check_domain_reload(domain),
            ),
            Object::Function(function) => (
                format!("function {}", format_name(function.id, &function.name)),
                self.check_function_reload(function),
            ),
            Object::Trigger(trigger) => {
                let table = self.catalog.get_table(trigger.table_id)?;
                let description = format!("trigger {}", quote_identifier(&trigger.name));
                (
                    format!("table {}", format_name(table.id, &table.name)),
                    vec![(description, self.check_trigger_reload(trigger))],
                )
            }
            Object::Policy(policy) => {
                let table = self.catalog.get_table(policy.table_id)?;
                let mut queries = policy.filter.iter().chain(&policy.check);
                let result = queries.try_for_each(|query| self.check_policy_reload(query));
                (
                    format!("table {}", format_name(table.id, &table.name)),
                    vec![(format!("policy {}", quote_identifier(&policy.name)), result)],
                )
            }
            Object::View(view) => {
                let description = format!("view {}", format_name(view.id, &view.name));
                return Ok(vec![(description, self.check_view_reload(view))]);
            }
            _ => return Ok(Vec::new()),
        };
        Ok(results
            .into_iter()
            .map(|(part, result)| (format!("{part} of {owner}"), result))
            .collect())
    }

    fn check_table_reload(&self, table: &Table) -> CheckResults {
        let check_immutable = |stored, context| {
            self.check_immutable(&self.reload_expression(stored, table)?, table, context)
        };
        let mut results = Vec::new();
        for column in &table.columns {
            let name = quote_identifier(&column.name);
            results.push(match &column.default {
                Some(ColumnDefault::Expression(stored)) => (
                    format!("default of column {name}"),
                    self.reload_expression(stored, table).map(drop),
                ),
                Some(ColumnDefault::Generated(stored)) => (
                    format!("generated column {name}"),
                    check_immutable(stored, "a generation expression"),
                ),
                _ => continue,
            });
        }
        for check in &table.checks {
            let result = self.reload_expression(&check.condition, table).map(drop);
            results.push((format!("check {}", quote_identifier(&check.name)), result));
        }
        for index in &table.indexes {
            let mut expressions = index.get_expressions();
            let result = expressions.try_for_each(|stored| check_immutable(stored, "an index"));
            results.push((format!("index {}", quote_identifier(&index.name)), result));
        }
        results
    }

    fn check_domain_reload(&self, domain: &Domain) -> CheckResults {
        let scope = domain.create_scope();
        let checks = domain.checks.iter().map(|check| {
            let result = self.reload_expression(&check.condition, &scope).map(drop);
            (format!("check {}", quote_identifier(&check.name)), result)
        });
        let default = domain.default.iter().map(|default| {
            ("default".to_owned(), self.reload_expression(default, &Table::default()).map(drop))
        });
        checks.chain(default).collect()
    }

    /// A body that is written as a string is bound when it runs, by the same rules in a copy.
    fn check_function_reload(&self, function: &Function) -> CheckResults {
        let defaults = function.parameters.iter().filter_map(|parameter| {
            let result = self.reload_expression(parameter.default.as_ref()?, &Table::default());
            Some(("parameter default".to_owned(), result.map(drop)))
        });
        defaults.chain([("body".to_owned(), self.check_return_clause_reload(function))]).collect()
    }

    fn check_return_clause_reload(&self, function: &Function) -> SqlResult<()> {
        let Some(clause) = format_return_clause(function, &self.catalog)? else { return Ok(()) };
        let text = clause.replacen("RETURN ", StoredBody::EXPRESSION_PREFIX, 1);
        let function = Function { body: (Language::Sql, text).try_into()?, ..function.clone() };
        let recording = record_return_clause(&function, &self.create_environment());
        self.finish_body_recording(recording).map(drop)
    }

    fn check_trigger_reload(&self, trigger: &Trigger) -> SqlResult<()> {
        let Some(text) = format_trigger_condition(trigger, &self.catalog)? else { return Ok(()) };
        let mut bindings = trigger.condition.iter().flat_map(|condition| &condition.bindings);
        bindings.try_for_each(|bindings| check_time_literals(bindings))?;
        self.store_trigger_condition(trigger, &text).map(drop)
    }

    fn check_policy_reload(&self, stored: &StoredQuery) -> SqlResult<()> {
        let query = parse_query(&format_policy_query(stored, &self.catalog)?)?;
        let bindings = record_query(&query, &self.catalog)?.finish(&self.create_environment())?;
        let mut columns =
            stored.bindings.dependencies.iter().filter(|item| matches!(item, Item::Column(..)));
        match columns.all(|column| bindings.dependencies.contains(column)) {
            true => Ok(()),
            false => {
                Err(SqlError::unsupported("printing a column whose name another FROM item has"))
            }
        }
    }

    fn check_view_reload(&self, view: &View) -> SqlResult<()> {
        check_time_literals(&view.query.bindings)?;
        let query =
            parse_query(format_equivalent_view(view, &self.catalog)?.trim_end_matches(';'))?;
        let names: Vec<_> = view.columns.iter().map(|column| column.name.clone()).collect();
        for column in self.describe_named_query(&query, &names)?.columns {
            check_result_type(&column.name, column.data_type, column.nominal_oid)?;
        }
        record_query(&query, &self.catalog)?.finish(&self.create_environment()).map(drop)
    }

    /// Returns what a new definition stores for the printed text of `stored`.
    fn reload_expression(&self, stored: &StoredExpr, scope: &Table) -> SqlResult<StoredExpr> {
        check_time_literals(&stored.bindings)?;
        let text = stored.format_explicit(&self.catalog)?;
        if !stored.has_same_comparisons(&text, scope, &self.catalog)? {
            return Err(SqlError::unsupported(
                "printing a comparison that keeps the rules of an earlier release",
            ));
        }
        self.store_expression(&parse_expression(&text)?, scope, Type::Text)
    }
}

/// A new definition would give such a literal the time of its creation.
fn check_time_literals(bindings: &Bindings) -> SqlResult<()> {
    match celldb_sql_binder::find_clock_literal(bindings) {
        Some(text) => Err(SqlError::unsupported(format!(
            "printing a literal '{text}' that follows the clock"
        ))),
        None => Ok(()),
    }
}
