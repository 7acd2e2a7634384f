//! The functions that describe the objects of a catalog.

use celldb_sql_catalog::{Catalog, Function, Object, Oid, Relation};
use celldb_sql_parser::{parse_expression, quote_identifier};
use celldb_sql_types::Type::{
    Bool, Int4, Name, Oid as OidType, Regclass, Regnamespace, Regtype, Text,
};
use celldb_sql_types::{SqlError, SqlResult, SqlState, Type, Value, sql_error};

use super::Namespace;
use super::database::UTF8_ENCODING;
use super::definition::IntoValue;
use super::object_name::{format_type, parse_object_name};
use super::relations::{Class, Description, get_descriptions};
use crate::SessionHost;
use crate::deparse::{
    Style, apply_output_settings, format_constraint, format_domain_check, format_expression,
    format_function, format_function_arguments, format_function_result, format_index,
    format_index_key, format_return_clause, format_trigger, format_view,
};

type Implementation = fn(&Catalog, &dyn SessionHost, &[Value]) -> SqlResult<Value>;

#[derive(Debug)]
pub struct CatalogFunction {
    pub name: &'static str,
    pub parameter_types: &'static [Type],
    pub result_type: Type,
    /// A null argument gives null without a call.
    pub is_strict: bool,
    pub implementation: Implementation,
}

pub(super) const fn define(
    name: &'static str,
    parameter_types: &'static [Type],
    result_type: Type,
    implementation: Implementation,
) -> CatalogFunction {
    CatalogFunction { name, parameter_types, result_type, is_strict: true, implementation }
}

const FUNCTIONS: &[CatalogFunction] = &[
    CatalogFunction {
        is_strict: false,
        ..define("format_type", &[OidType, Int4], Text, get_type_name)
    },
    define("pg_get_expr", &[Text, OidType], Text, get_expression),
    define("pg_get_expr", &[Text, OidType, Bool], Text, get_expression),
    define("pg_get_constraintdef", &[OidType], Text, get_constraint_definition),
    define("pg_get_constraintdef", &[OidType, Bool], Text, get_constraint_definition),
    define("pg_get_indexdef", &[OidType], Text, get_index_definition),
    define("pg_get_indexdef", &[OidType, Int4, Bool], Text, get_index_definition),
    define("pg_get_viewdef", &[OidType], Text, get_view_definition),
    define("pg_get_viewdef", &[OidType, Bool], Text, get_view_definition),
    define("pg_get_viewdef", &[OidType, Int4], Text, get_view_definition),
    define("pg_get_viewdef", &[Text], Text, get_view_definition),
    define("pg_get_viewdef", &[Text, Bool], Text, get_view_definition),
    define("pg_get_triggerdef", &[OidType], Text, get_trigger_definition),
    define("pg_get_triggerdef", &[OidType, Bool], Text, get_trigger_definition),
    define("pg_get_functiondef", &[OidType], Text, |catalog, _, oid| {
        let function = catalog.get_function(get_oid(oid)).ok();
        Ok(function.map(|function| format_function(function, catalog)).transpose()?.into_value())
    }),
    define("pg_get_function_result", &[OidType], Text, |catalog, _, oid| {
        describe_function(catalog, oid, |function, catalog| {
            (!function.is_procedure).then(|| format_function_result(function, catalog))
        })
    }),
    define("pg_get_function_arguments", &[OidType], Text, |catalog, _, oid| {
        describe_function(catalog, oid, |function, catalog| {
            format_function_arguments(function, catalog, true)
        })
    }),
    define("pg_get_function_identity_arguments", &[OidType], Text, |catalog, _, oid| {
        describe_function(catalog, oid, |function, catalog| {
            format_function_arguments(function, catalog, false)
        })
    }),
    define("pg_function_is_visible", &[OidType], Bool, |catalog, _, oid| {
        describe_function(catalog, oid, |function, catalog| {
            catalog.get_function_name(function).schema.is_none()
        })
    }),
    define("pg_get_function_sqlbody", &[OidType], Text, |catalog, _, oid| {
        let function = catalog.get_function(get_oid(oid)).ok();
        Ok(function
            .map(|function| format_return_clause(function, catalog))
            .transpose()?
            .into_value())
    }),
    define("pg_get_partkeydef", &[OidType], Text, super::partitions::get_key_definition),
    define(
        "pg_get_partition_constraintdef",
        &[OidType],
        Text,
        super::partitions::get_constraint_definition,
    ),
    define("pg_partition_root", &[Regclass], Regclass, super::partitions::get_root),
    define("pg_get_serial_sequence", &[Text, Text], Text, get_serial_sequence),
    define("pg_encoding_to_char", &[Int4], Name, get_encoding_name),
    define("obj_description", &[OidType], Text, get_object_description),
    define("obj_description", &[OidType, Name], Text, get_object_description),
    define("col_description", &[OidType, Int4], Text, get_column_description),
    define("pg_table_is_visible", &[OidType], Bool, is_relation_visible),
    define("pg_type_is_visible", &[OidType], Bool, is_type_visible),
    define("pg_collation_is_visible", &[OidType], Bool, |_, _, _| Ok(Value::Bool(true))),
    define("pg_relation_is_publishable", &[Regclass], Bool, |catalog, _, oid| {
        Ok(Value::Bool(
            catalog.get_table(get_oid(oid)).is_ok_and(|table| catalog.is_publishable(table)),
        ))
    }),
    define("pg_get_replica_identity_index", &[Regclass], Regclass, |catalog, _, oid| {
        let table = catalog.get_table(get_oid(oid)).ok();
        Ok(table.and_then(|table| Some(table.find_identity_index()?.id)).into_value())
    }),
    define("to_regclass", &[Text], Regclass, |catalog, _, name| find_oid(catalog, name, Regclass)),
    define("to_regtype", &[Text], Regtype, |catalog, _, name| find_oid(catalog, name, Regtype)),
    define("to_regnamespace", &[Text], Regnamespace, |catalog, _, name| {
        find_oid(catalog, name, Regnamespace)
    }),
    define("to_regprocedure", &[Text], Type::Regprocedure, |catalog, _, name| {
        find_oid(catalog, name, Type::Regprocedure)
    }),
    define("pg_client_encoding", &[], Name, |_, host, _| {
        Ok(host.get_setting("client_encoding").into_value())
    }),
    define("getdatabaseencoding", &[], Name, |_, host, _| {
        Ok(host.get_setting("server_encoding").into_value())
    }),
    // These describe objects that cannot exist.
    define("pg_get_ruledef", &[OidType, Bool], Text, get_null),
    define("pg_get_statisticsobjdef_columns", &[OidType], Text, get_null),
];

/// Returns the overloads of the function `name`.
pub fn find_functions(name: &str) -> impl Iterator<Item = &'static CatalogFunction> {
    FUNCTIONS
        .iter()
        .chain(super::privilege_functions::FUNCTIONS.iter().copied().flatten())
        .filter(move |function| function.name == name)
}

fn get_integer(arguments: &[Value], index: usize) -> Option<i64> {
    if let Some(&Value::Int(value)) = arguments.get(index) { Some(value) } else { None }
}

fn get_text(arguments: &[Value], index: usize) -> SqlResult<&str> {
    match arguments.get(index) {
        Some(Value::Text(text)) => Ok(text),
        other => Err(SqlError::internal(format!("argument {index} is {other:?}, expected text"))),
    }
}

/// Returns the first argument.
fn get_oid(arguments: &[Value]) -> Oid {
    get_integer(arguments, 0).unwrap_or_default() as Oid
}

/// The optional last argument asks for pretty printing.
fn get_style(arguments: &[Value]) -> Style {
    if arguments.last() == Some(&Value::Bool(true)) { Style::Pretty } else { Style::Full }
}

fn get_null(_: &Catalog, _: &dyn SessionHost, _: &[Value]) -> SqlResult<Value> {
    Ok(Value::Null)
}

fn get_type_name(catalog: &Catalog, _: &dyn SessionHost, arguments: &[Value]) -> SqlResult<Value> {
    let modifier = get_integer(arguments, 1).map(|modifier| modifier as i32);
    let name = get_integer(arguments, 0).map(|oid| match oid {
        0 => "-".to_owned(),
        _ => format_type(oid as Oid, modifier, catalog).unwrap_or_else(|| "???".to_owned()),
    });
    Ok(name.into_value())
}

/// Columns such as `adbin` hold the text in [`Style::Full`]. `indexprs` holds a list.
fn get_expression(_: &Catalog, host: &dyn SessionHost, arguments: &[Value]) -> SqlResult<Value> {
    let text = get_text(arguments, 0)?;
    let text = match (get_style(arguments), parse_expression(text)) {
        // The bound of a default partition is no expression.
        (Style::Pretty, Ok(expr)) if text != "DEFAULT" => format_expression(&expr, Style::Pretty)?,
        _ => text.to_owned(),
    };
    apply_output_settings(&text, host).map(Value::Text)
}

fn get_constraint_definition(
    catalog: &Catalog,
    host: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let oid = get_oid(arguments);
    let owner = catalog.extract_objects(catalog.find_owner(oid).map(Object::get_id));
    if let Some(check) =
        owner.get_domains().flat_map(|domain| &domain.checks).find(|check| check.id == oid)
    {
        let text = format_domain_check(check, catalog, get_style(arguments))?;
        return apply_output_settings(&text, host).map(Value::Text);
    }
    let found = owner.get_constraints().find(|(_, constraint)| constraint.get_id() == oid);
    let text = found.map(|(table, constraint)| {
        apply_output_settings(
            &format_constraint(constraint, table, catalog, get_style(arguments))?,
            host,
        )
    });
    Ok(text.transpose()?.into_value())
}

/// The optional second argument selects one column, numbered from 1.
fn get_index_definition(
    catalog: &Catalog,
    host: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let Some(Relation::Index(table, index)) = catalog.find_relation_by_id(get_oid(arguments))
    else {
        return Ok(Value::Null);
    };
    let style = get_style(arguments);
    let position = match get_integer(arguments, 1).unwrap_or(0) {
        0 => {
            return apply_output_settings(&format_index(table, index, catalog, style)?, host)
                .map(Value::Text);
        }
        number => usize::try_from(number - 1).unwrap_or(usize::MAX),
    };
    Ok(Value::Text(match index.keys.get(position) {
        Some(key) => format_index_key(table, key, catalog, style)?,
        None => match index.included_column_ids.get(position - index.keys.len()) {
            Some(&id) => quote_identifier(&table.get_column(id)?.name).into_owned(),
            None => String::new(),
        },
    }))
}

fn get_view_definition(
    catalog: &Catalog,
    _: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let oid = match arguments {
        [Value::Text(name), ..] => parse_object_name(name, Regclass, catalog)?,
        _ => get_oid(arguments),
    };
    let view = catalog.get_object(oid).and_then(Object::find_view_definition);
    Ok(view.map(|view| format_view(&view, catalog)).transpose()?.into_value())
}

fn get_trigger_definition(
    catalog: &Catalog,
    _: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let trigger = catalog.get_object(get_oid(arguments)).and_then(Object::as_trigger);
    Ok(trigger
        .map(|trigger| format_trigger(trigger, catalog, get_style(arguments)))
        .transpose()?
        .into_value())
}

/// Returns null if the first argument is not the OID of a user's function.
fn describe_function<T: IntoValue>(
    catalog: &Catalog,
    arguments: &[Value],
    describe: fn(&Function, &Catalog) -> T,
) -> SqlResult<Value> {
    Ok(catalog
        .get_function(get_oid(arguments))
        .ok()
        .map(|function| describe(function, catalog))
        .into_value())
}

fn get_serial_sequence(
    catalog: &Catalog,
    _: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let (table_name, column_name) = (get_text(arguments, 0)?, get_text(arguments, 1)?);
    let table_id = parse_object_name(table_name, Regclass, catalog)?;
    let Some(Object::Table(table)) = catalog.get_object(table_id) else { return Ok(Value::Null) };
    let column = table.find_column(column_name).ok_or_else(|| {
        let table_name = &table.name;
        sql_error!(
            UNDEFINED_COLUMN,
            "column \"{column_name}\" of relation \"{table_name}\" does not exist"
        )
    })?;
    let sequence = (catalog.get_owned_sequences(table_id))
        .find(|sequence| sequence.owner.is_some_and(|owner| owner.column_id == column.id));
    Ok(sequence
        .map(|sequence| catalog.qualify_name(sequence.id, &sequence.name).quote())
        .into_value())
}

fn get_encoding_name(_: &Catalog, _: &dyn SessionHost, arguments: &[Value]) -> SqlResult<Value> {
    match get_integer(arguments, 0) {
        Some(UTF8_ENCODING) => Ok("UTF8".into_value()),
        _ => Err(SqlError::unsupported("an encoding other than UTF8")),
    }
}

/// OIDs are unique in a database, so the optional name of the system catalog only filters.
fn get_object_description(
    catalog: &Catalog,
    _: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let is_in_class = |class_oid| match (arguments.get(1), super::find_relation_by_oid(class_oid)) {
        (Some(Value::Text(name)), Some(class)) => class.name == name,
        _ => true,
    };
    let description = find_description(catalog, get_oid(arguments), 0);
    Ok(description
        .filter(|found| is_in_class(found.class_oid))
        .map(|found| found.text)
        .into_value())
}

fn get_column_description(
    catalog: &Catalog,
    _: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let column_number = get_integer(arguments, 1).unwrap_or_default();
    Ok(find_description(catalog, get_oid(arguments), column_number)
        .map(|found| found.text)
        .into_value())
}

fn find_description(catalog: &Catalog, oid: Oid, column_number: i64) -> Option<Description<'_>> {
    let object = catalog.find_owner(oid)?;
    let mut descriptions = get_descriptions(object).into_iter();
    descriptions
        .find(|found| found.object_oid == oid && i64::from(found.column_number) == column_number)
}

fn is_relation_visible(
    catalog: &Catalog,
    _: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let class = Class::find(catalog, get_oid(arguments));
    let is_visible = |class| match class {
        Class::User(relation) => catalog.get_relation_name(relation).schema.is_none(),
        Class::Composite(composite) => is_visible_type_owner(composite.id, catalog),
        Class::System(relation) => relation.schema == Namespace::SYSTEM,
    };
    Ok(class.map(is_visible).into_value())
}

fn is_visible_type_owner(id: Oid, catalog: &Catalog) -> bool {
    catalog.find_type_name(id).is_none_or(|name| name.schema.is_none())
}

fn is_type_visible(
    catalog: &Catalog,
    _: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let oid = get_oid(arguments);
    Ok(format_type(oid, None, catalog)
        .map(|_| is_visible_type_owner(oid - oid % 2, catalog))
        .into_value())
}

/// Returns null instead of an error if there is no object with the given name.
fn find_oid(catalog: &Catalog, arguments: &[Value], data_type: Type) -> SqlResult<Value> {
    match parse_object_name(get_text(arguments, 0)?, data_type, catalog) {
        Err(error)
            if matches!(
                error.state,
                SqlState::UNDEFINED_TABLE
                    | SqlState::UNDEFINED_OBJECT
                    | SqlState::UNDEFINED_FUNCTION
                    | SqlState::INVALID_SCHEMA_NAME
                    | SqlState::FEATURE_NOT_SUPPORTED
            ) =>
        {
            Ok(Value::Null)
        }
        result => result.map(Oid::into_value),
    }
}
