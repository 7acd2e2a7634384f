//! Prints functions and triggers as `pg_get_functiondef` and `pg_get_triggerdef` do.

use celldb_sql_catalog::{
    Catalog, Function, FunctionResult, Parameter, StoredBody, Trigger, TypeDescriptor, ValueType,
    split_schemas,
};
use celldb_sql_parser::ast::{Deferral, ParameterMode, TransitionTables, TriggerOperation};
use celldb_sql_parser::{quote_identifier, quote_literal};
use celldb_sql_types::{NO_TYPMOD, SqlResult, Type, Volatility, sql_error};

use super::Style;
use super::bound_text::BoundText;
use super::citext::{are_citext_operators_hidden, format_null_row, qualify_in_expression};
use super::definition::{format_columns, format_table};
use crate::bind::Parameters;
use crate::deparse::PrintStoredExpr;
use crate::settings::get_display_name;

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

/// Returns the name of a type, with its modifier.
pub fn format_type_descriptor(descriptor: TypeDescriptor, catalog: &Catalog) -> String {
    match ValueType::from_descriptor(descriptor) {
        ValueType::Scalar(data_type) => catalog.format_type(data_type, descriptor.type_modifier),
        value_type => format_value_type(value_type, catalog),
    }
}

fn format_parameter(
    parameter: &Parameter,
    function: &Function,
    catalog: &Catalog,
    has_default: bool,
) -> String {
    let mode = match parameter.mode {
        ParameterMode::In if function.is_procedure => "IN ",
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
        .map(|parameter| format_parameter(parameter, function, catalog, has_defaults))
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
    let Some(mut expression) = format_bound_body(&function.body, catalog)? else { return Ok(None) };
    if are_citext_operators_hidden(catalog) {
        let named_parameters =
            function.parameters.iter().filter(|parameter| !parameter.name.is_empty());
        let columns = named_parameters
            .map(|parameter| (&*parameter.name, format_value_type(parameter.value_type, catalog)));
        let types = Vec::from_iter(function.get_input_types().into_iter().map(ValueType::get_type));
        let source = format_null_row(&function.name, columns);
        expression = qualify_in_expression(&expression, &source, Parameters::new(&types), catalog)?;
    }
    Ok(Some(format!("RETURN {expression}")))
}

fn quote_body(body: &str, kind: &str) -> String {
    let mut tag = format!("${kind}");
    while body.contains(&tag) {
        tag.push('x');
    }
    format!("{tag}${body}{tag}$")
}

pub fn format_function(function: &Function, catalog: &Catalog) -> SqlResult<String> {
    if function.aggregate.is_some() {
        return Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "\"{}\" is an aggregate function",
            function.name
        ));
    }
    let volatility = match function.volatility {
        Volatility::Immutable => " IMMUTABLE",
        Volatility::Stable => " STABLE",
        Volatility::Volatile => "",
    };
    let mut options = format!("{volatility}{}", if function.is_strict { " STRICT" } else { "" });
    if catalog.has_security_option(function.id, celldb_sql_parser::ast::SecurityOption::Definer) {
        options += " SECURITY DEFINER";
    }
    options += if options.is_empty() { "" } else { "\n" };
    for (name, value) in &function.settings {
        let values = if name == "search_path" { split_schemas(value) } else { vec![value.clone()] };
        let values = Vec::from_iter(values.iter().map(|value| quote_literal(value))).join(", ");
        options += &format!(" SET {} TO {values}\n", quote_identifier(get_display_name(name)));
    }
    let kind = function.get_kind().get_name();
    let result = match function.is_procedure {
        true => String::new(),
        false => format!(" RETURNS {}\n", format_function_result(function, catalog)),
    };
    let body = format_return_clause(function, catalog)?
        .unwrap_or_else(|| format!("AS {}", quote_body(&function.body.text, kind)));
    Ok(format!(
        "CREATE OR REPLACE {} {}({})\n{result} LANGUAGE {}\n{options}{body}\n",
        kind.to_ascii_uppercase(),
        catalog.qualify_name(function.id, &function.name).quote(),
        format_function_arguments(function, catalog, true),
        function.body.language.get_name()
    ))
}

pub fn format_trigger_condition(trigger: &Trigger, catalog: &Catalog) -> SqlResult<Option<String>> {
    let Some(condition) = &trigger.condition else { return Ok(None) };
    let table = format_table(catalog.get_table(trigger.table_id)?, catalog, Style::Full);
    let source = format!("{table} AS new, {table} AS old");
    let qualify =
        |text: String| qualify_in_expression(&text, &source, Parameters::default(), catalog);
    format_bound_body(condition, catalog)?.map(qualify).transpose()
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
    let TransitionTables { old_name, new_name } = &trigger.transition_tables;
    let mut referencing =
        if trigger.transition_tables.is_empty() { "" } else { " REFERENCING" }.to_owned();
    for (version, name) in [("OLD", old_name), ("NEW", new_name)] {
        referencing.extend(
            name.iter().map(|name| format!(" {version} TABLE AS {}", quote_identifier(name))),
        );
    }
    Ok(format!(
        "CREATE {kind}TRIGGER {} {} {} ON {}{deferral}{referencing} FOR EACH {} {}{}",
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
