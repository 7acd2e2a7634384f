//! Finds the stored definitions with a call whose constant arguments are not supported.

use celldb_sql_binder::schema_support::{probe_expression, probe_query};
use celldb_sql_catalog::{ColumnDefault, Object, StoredExpr, Table};
use celldb_sql_parser::parse_query;
use celldb_sql_types::{SqlResult, check_interrupt};

use crate::environment::Environment;
use crate::procedural::check_trigger_condition;

/// Returns a message with the name of each such object and the reason. The bodies of functions have
/// [their own check](crate::procedural::check_function_support).
pub(crate) fn list_refused_calls(environment: &Environment) -> SqlResult<Vec<String>> {
    let catalog = environment.catalog;
    let format_name = |id, name: &str| catalog.qualify_name(id, name).quote();
    let probe_all = |expressions: Vec<&StoredExpr>, scope: &Table| {
        expressions.into_iter().try_for_each(|expr| probe_expression(expr, scope, catalog))
    };
    let mut messages = Vec::new();
    for object in catalog.get_objects().filter(|object| !catalog.is_temporary(object.get_id())) {
        let (kind, name, result) = match object {
            Object::Table(table) => (
                "table",
                format_name(table.id, &table.name),
                probe_all(list_expressions(table).collect(), table),
            ),
            Object::Domain(domain) => {
                let checks = domain.checks.iter().map(|check| &check.condition);
                let result =
                    probe_all(checks.chain(&domain.default).collect(), &domain.create_scope());
                ("domain", format_name(domain.id, &domain.name), result)
            }
            Object::Function(function) => {
                let defaults = function.parameters.iter().flat_map(|parameter| &parameter.default);
                let result = probe_all(defaults.collect(), &Table::default());
                ("function", format_name(function.id, &function.name), result)
            }
            Object::Trigger(trigger) => {
                let table = catalog.get_table(trigger.table_id)?;
                let result = check_trigger_condition(trigger, environment);
                ("a trigger of", format_name(table.id, &table.name), result)
            }
            Object::View(view) => {
                let name = format_name(view.id, &view.name);
                let result = probe_query(&parse_query(&format!("TABLE {name}"))?, catalog);
                ("view", name, result)
            }
            _ => continue,
        };
        // A cancellation is no property of a definition.
        check_interrupt()?;
        messages.extend(result.err().map(|error| format!("{kind} {name}: {}", error.message)));
    }
    Ok(messages)
}

fn list_expressions(table: &Table) -> impl Iterator<Item = &StoredExpr> {
    let defaults = table.columns.iter().filter_map(|column| match &column.default {
        Some(ColumnDefault::Expression(expr) | ColumnDefault::Generated(expr)) => Some(expr),
        _ => None,
    });
    let checks = table.checks.iter().map(|check| &check.condition);
    defaults.chain(checks).chain(table.indexes.iter().flat_map(|index| index.get_expressions()))
}
