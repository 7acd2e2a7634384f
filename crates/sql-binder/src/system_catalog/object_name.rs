//! The text forms of `regclass`, `regtype`, `regnamespace`, `regproc` and `regprocedure`.

use celldb_sql_catalog::{Catalog, Oid, ValueType};
use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_parser::{parse_relation_name, parse_type_name, quote_identifier};
use celldb_sql_types::{NO_TYPMOD, SqlError, SqlResult, SqlState, Type, sql_error};

use super::relations::Class;
use super::types::get_type_functions;
use super::{Namespace, find_relation};
use crate::SessionHost;
use crate::deparse::format_value_type;

/// Returns the OID of the object of the kind `data_type` that is called `text`. The current role
/// needs `USAGE` on the schemas in `text`.
pub fn parse_object_name(text: &str, data_type: Type, catalog: &Catalog) -> SqlResult<Oid> {
    look_up_name(text, data_type, catalog, &|name| catalog.check_qualifier(name))
}

/// Like [`parse_object_name`], for the text of a stored definition, which needs no privilege.
pub fn parse_stored_name(text: &str, data_type: Type, catalog: &Catalog) -> SqlResult<Oid> {
    look_up_name(text, data_type, catalog, &|_| Ok(()))
}

type NameCheck<'a> = &'a dyn Fn(&QualifiedName) -> SqlResult<()>;

fn look_up_name(
    text: &str,
    data_type: Type,
    catalog: &Catalog,
    check: NameCheck,
) -> SqlResult<Oid> {
    let oid = match (text, data_type) {
        ("-", _) => Ok(0),
        _ if let Ok(oid) = text.parse() => Ok(oid),
        (_, Type::Regtype) => {
            parse_type(text, catalog, check).map(|found| found.describe(catalog).get_oid())
        }
        (_, Type::Regprocedure) => parse_signature(text, catalog, check),
        _ => match parse_relation_name(text) {
            Ok(name) => check(&name).and_then(|()| resolve_name(&name, data_type, catalog)),
            Err(error) if error.state == SqlState::FEATURE_NOT_SUPPORTED => Err(error),
            Err(_) => Err(sql_error!(INVALID_NAME, "invalid name syntax")),
        },
    };
    // A position would refer to `text`, not to the statement.
    oid.map_err(|mut error| {
        error.position = None;
        error
    })
}

/// Like [`parse_object_name`], for a running statement, which knows the name of its database.
pub fn resolve_object_name(
    text: &str,
    data_type: Type,
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> SqlResult<Oid> {
    parse_object_name(text, data_type, catalog).or_else(|error| {
        let prefix = format!("{}.", quote_identifier(&host.get_database_name()));
        match text.strip_prefix(&prefix) {
            Some(name) if error.state == SqlState::FEATURE_NOT_SUPPORTED => {
                parse_object_name(name, data_type, catalog)
            }
            _ => Err(error),
        }
    })
}

fn parse_type(text: &str, catalog: &Catalog, check: NameCheck) -> SqlResult<ValueType> {
    let type_name = parse_type_name(text)?;
    check(&type_name.name)?;
    Ok(catalog.resolve_value_type(&type_name)?.0)
}

/// The built-in functions whose parameters are known. Drivers recognize array types by them.
const BUILT_IN_PARAMETERS: [(&str, &str); 2] =
    [("array_in", "cstring,oid,integer"), ("array_recv", "internal,oid,integer")];

/// Parses `name(type, ...)`.
fn parse_signature(text: &str, catalog: &Catalog, check: NameCheck) -> SqlResult<Oid> {
    let (name, parameters) =
        text.trim_end().strip_suffix(')').and_then(|rest| rest.split_once('(')).ok_or_else(
            || sql_error!(INVALID_TEXT_REPRESENTATION, "\"{text}\" has no list of parameters"),
        )?;
    let name = parse_relation_name(name)?;
    check(&name)?;
    if BUILT_IN_PARAMETERS.contains(&(&name.name, &parameters.replace(' ', ""))) {
        return resolve_name(&name, Type::Regproc, catalog);
    }
    let functions = catalog.find_functions(&name);
    if functions.is_empty() {
        return Err(SqlError::unsupported(format!("looking up the function \"{name}\"")));
    }
    let resolve_type = |text| parse_type(text, catalog, check);
    let types: Vec<_> =
        parameters.trim().split_terminator(',').map(resolve_type).collect::<SqlResult<_>>()?;
    let function = functions.into_iter().find(|function| function.get_input_types() == types);
    function
        .map(|function| function.id)
        .ok_or_else(|| sql_error!(UNDEFINED_FUNCTION, "function \"{text}\" does not exist"))
}

fn format_signature(oid: Oid, catalog: &Catalog) -> Option<String> {
    let name = format_object_name(oid, Type::Regproc, catalog);
    let parameters = match catalog.get_function(oid) {
        Ok(function) => {
            let types =
                function.get_inputs().map(|input| format_value_type(input.value_type, catalog));
            types.collect::<Vec<_>>().join(",")
        }
        Err(_) => BUILT_IN_PARAMETERS.iter().find(|(other, _)| *other == name)?.1.to_owned(),
    };
    Some(format!("{name}({parameters})"))
}

fn resolve_name(name: &QualifiedName, data_type: Type, catalog: &Catalog) -> SqlResult<Oid> {
    catalog.check_schema_exists(name)?;
    match data_type {
        Type::Regclass => match find_relation(name)? {
            Some(relation) => Ok(relation.oid),
            None => Ok(catalog.resolve_relation(name)?.get_id()),
        },
        Type::Regnamespace => {
            let schema = Namespace::get_all(catalog).find(|schema| schema.name == name.name);
            let error = || sql_error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist");
            schema.map(|schema| schema.oid).ok_or_else(error)
        }
        _ => {
            let built_in = get_type_functions().find(|(_, other)| *other == name.name);
            let user_id = catalog.find_functions(name).first().map(|function| function.id);
            let error = || SqlError::unsupported(format!("looking up the function \"{name}\""));
            built_in.map(|(oid, _)| oid).or(user_id).ok_or_else(error)
        }
    }
}

/// Returns the name of the object `oid` of the kind `data_type`, or the number if there is none.
pub fn format_object_name(oid: Oid, data_type: Type, catalog: &Catalog) -> String {
    let name = match data_type {
        _ if oid == 0 => Some("-".to_owned()),
        Type::Regclass => Class::find(catalog, oid).map(|class| match class {
            Class::User(relation) => catalog.get_relation_name(relation).quote(),
            Class::System(relation) if relation.schema == Namespace::INFORMATION => {
                format!("{}.{}", relation.schema.name, relation.name)
            }
            _ => quote_identifier(class.get_name()).into_owned(),
        }),
        Type::Regtype => format_type(oid, None, catalog),
        Type::Regnamespace => {
            let schema = Namespace::get_all(catalog).find(|schema| schema.oid == oid);
            schema.map(|schema| quote_identifier(schema.name).into_owned())
        }
        Type::Regprocedure => format_signature(oid, catalog),
        _ if let Ok(function) = catalog.get_function(oid) => {
            Some(catalog.get_function_name(function).quote())
        }
        _ => get_type_functions().find(|&(other, _)| other == oid).map(|(_, name)| name),
    };
    name.unwrap_or_else(|| oid.to_string())
}

/// Returns the SQL name of the type `oid`, or `None` if there is no such type.
pub(super) fn format_type(oid: Oid, modifier: Option<i32>, catalog: &Catalog) -> Option<String> {
    let data_type = Type::from_oid(oid)?;
    if let Some(composite) = catalog.find_element_composite(data_type.into()) {
        return Some(format_value_type(ValueType::CompositeArray(composite.id), catalog));
    }
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    match (element_type, modifier) {
        (Type::Enum(id), _) if catalog.find_enum(id).is_none() => {
            let is_domain = oid == id && catalog.get_object(id)?.as_domain().is_some();
            let is_row_type =
                Class::find(catalog, id).and_then(Class::get_row_type_oid) == Some(oid);
            catalog.find_type_name(id).filter(|_| is_domain || is_row_type).map(|name| name.quote())
        }
        (Type::Bpchar, None) => Some(data_type.to_string()),
        _ => Some(catalog.format_type(data_type, modifier.unwrap_or(NO_TYPMOD))),
    }
}
