//! Prints functions and triggers as `pg_get_functiondef` and `pg_get_triggerdef` do.

use celldb_sql_catalog::{
    Catalog, Function, FunctionResult, Parameter, StoredBody, Trigger, ValueType,
};
use celldb_sql_parser::ast::{Deferral, ParameterMode, TriggerOperation};
use celldb_sql_parser::{quote_identifier, quote_literal};
use celldb_sql_types::{NO_TYPMOD, SqlResult, Type, Volatility};

use super::Style;
use super::bound_text::BoundText;
use super::definition::{format_columns, format_table};
use crate::deparse::PrintStoredExpr;

pub fn format_value_type(value_type: ValueType, catalog: &Catalog) -> String {
    match value_type {
        ValueType::Scalar(Type::Bpchar) => Type::Bpchar.to_string(),
        ValueType::Scalar(data_type) => catalog.format_type(data_type, NO_TYPMOD),
        ValueType::Domain(id, _) | ValueType::Row(id) => {
            catalog.find_type_name(id).map(|name| name.quote()).unwrap_or_default()
        }
        ValueType::CompositeArray(id) => format_value_type(ValueType::Row(id), catalog) + "[]",
    }
}

fn format_parameter(parameter: &Parameter, catalog: &Catalog, has_default: bool) -> String {
    let mode = match parameter.mode {
        ParameterMode::In | ParameterMode::Table => "",
        ParameterMode::Out => "OUT ",
        ParameterMode::Variadic => "VARIADIC ",
        ParameterMode::InOut => "INOUT ",
    };
    let name = if parameter.name.is_empty() {
        String::new()
    } else {
        format!("{} ", quote_identifier(&parameter.name))
    };
    let default = parameter.default.as_ref().filter(|_| has_default).map(|default| {
        format!(
            " DEFAULT {}",
            default.format_explicit(catalog).unwrap_or_else(|_| default.text.clone())
        )
    });
    format!(
        "{mode}{name}{}{}",
        format_value_type(parameter.value_type, catalog),
        default.unwrap_or_default()
    )
}

fn format_parameter_list(
    function: &Function,
    catalog: &Catalog,
    is_table: bool,
    has_defaults: bool,
) -> String {
    let parameters = function
        .parameters
        .iter()
        .filter(|parameter| (parameter.mode == ParameterMode::Table) == is_table);
    parameters
        .map(|parameter| format_parameter(parameter, catalog, has_defaults))
        .collect::<Vec<_>>()
        .join(", ")
}

pub fn format_function_arguments(
    function: &Function,
    catalog: &Catalog,
    has_defaults: bool,
) -> String {
    format_parameter_list(function, catalog, false, has_defaults)
}

pub fn format_function_result(function: &Function, catalog: &Catalog) -> String {
    let (prefix, columns) = (
        if function.returns_set { "SETOF " } else { "" },
        format_parameter_list(function, catalog, true, false),
    );
    match function.get_result_type() {
        _ if !columns.is_empty() => format!("TABLE({columns})"),
        _ if function.result == FunctionResult::Trigger => "trigger".to_owned(),
        Some(value_type) => format!("{prefix}{}", format_value_type(value_type, catalog)),
        None => format!("{prefix}record"),
    }
}

/// Returns the expression of `RETURN` or `WHEN`, or `None` for a body that is written as a string.
fn format_bound_body(body: &StoredBody, catalog: &Catalog) -> SqlResult<Option<String>> {
    let Some(bindings) = &body.bindings else { return Ok(None) };
    let text = BoundText::new(&body.text, bindings, catalog)?.format()?;
    Ok(text.strip_prefix(StoredBody::EXPRESSION_PREFIX).map(str::to_owned))
}

pub fn format_return_clause(function: &Function, catalog: &Catalog) -> SqlResult<Option<String>> {
    Ok(format_bound_body(&function.body, catalog)?.map(|expression| format!("RETURN {expression}")))
}

fn quote_body(body: &str) -> String {
    let mut tag = "$function".to_owned();
    while body.contains(&tag) {
        tag.push('x');
    }
    format!("{tag}${body}{tag}$")
}

pub fn format_function(function: &Function, catalog: &Catalog) -> SqlResult<String> {
    let volatility = match function.volatility {
        Volatility::Immutable => " IMMUTABLE",
        Volatility::Stable => " STABLE",
        Volatility::Volatile => "",
    };
    let mut options = format!("{volatility}{}", if function.is_strict { " STRICT" } else { "" });
    options += if options.is_empty() { "" } else { "\n" };
    if let Some(schemas) = &function.search_path {
        let schemas: Vec<_> = schemas.iter().map(|schema| quote_literal(schema)).collect();
        options += &format!(" SET search_path TO {}\n", schemas.join(", "));
    }
    let body = format_return_clause(function, catalog)?
        .unwrap_or_else(|| format!("AS {}", quote_body(&function.body.text)));
    Ok(format!(
        "CREATE OR REPLACE FUNCTION {}({})\n RETURNS {}\n LANGUAGE {}\n{options}{body}\n",
        catalog.qualify_name(function.id, &function.name).quote(),
        format_function_arguments(function, catalog, true),
        format_function_result(function, catalog),
        function.body.language.get_name()
    ))
}

pub fn format_trigger_condition(trigger: &Trigger, catalog: &Catalog) -> SqlResult<Option<String>> {
    trigger.condition.as_ref().map_or(Ok(None), |condition| format_bound_body(condition, catalog))
}

/// Returns `EXECUTE FUNCTION name(arguments)`.
pub fn format_trigger_action(trigger: &Trigger, catalog: &Catalog) -> SqlResult<String> {
    let arguments: Vec<_> =
        trigger.arguments.iter().map(|argument| quote_literal(argument)).collect();
    Ok(format!(
        "EXECUTE FUNCTION {}({})",
        catalog.get_function_name(catalog.get_function(trigger.function_id)?).quote(),
        arguments.join(", ")
    ))
}

pub fn format_trigger(trigger: &Trigger, catalog: &Catalog, style: Style) -> SqlResult<String> {
    let table = catalog.get_table(trigger.table_id)?;
    let columns = format_columns(table, &trigger.column_ids)?;
    let format_operation = |operation: &TriggerOperation| match operation {
        TriggerOperation::Update if !columns.is_empty() => format!("UPDATE OF {columns}"),
        _ => operation.get_keyword().to_owned(),
    };
    let (kind, deferral) = match trigger.deferral {
        None => ("", ""),
        Some(Deferral::NotDeferrable) => ("CONSTRAINT ", " NOT DEFERRABLE INITIALLY IMMEDIATE"),
        Some(Deferral::InitiallyImmediate) => ("CONSTRAINT ", " DEFERRABLE INITIALLY IMMEDIATE"),
        Some(Deferral::InitiallyDeferred) => ("CONSTRAINT ", " DEFERRABLE INITIALLY DEFERRED"),
    };
    Ok(format!(
        "CREATE {kind}TRIGGER {} {} {} ON {}{deferral} FOR EACH {} {}{}",
        quote_identifier(&trigger.name),
        if trigger.is_before { "BEFORE" } else { "AFTER" },
        trigger.operations.iter().map(format_operation).collect::<Vec<_>>().join(" OR "),
        format_table(table, catalog, style),
        if trigger.is_per_row { "ROW" } else { "STATEMENT" },
        format_trigger_condition(trigger, catalog)?
            .map(|condition| format!("WHEN {condition} "))
            .unwrap_or_default(),
        format_trigger_action(trigger, catalog)?
    ))
}
