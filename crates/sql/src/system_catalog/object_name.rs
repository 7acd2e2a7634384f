//! The text forms of `regclass`, `regtype`, `regnamespace` and `regproc`.

use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_parser::{parse_relation_name, parse_type_name, quote_identifier};
use celldb_sql_types::{FIRST_USER_OID, NO_TYPMOD, SqlError, SqlResult, Type, sql_error};

use super::relations::Class;
use super::types::get_type_functions;
use super::{Schema, find_relation};
use crate::Host;
use crate::catalog::{Catalog, Object, Oid, check_schema_exists, check_search_path};

/// Returns the OID of the object of the kind `data_type` that is called `text`.
pub fn parse_object_name(text: &str, data_type: Type, catalog: &Catalog) -> SqlResult<Oid> {
    let oid = match (text, data_type) {
        ("-", _) => Ok(0),
        _ if let Ok(oid) = text.parse() => Ok(oid),
        (_, Type::Regtype) => parse_type_oid(text, catalog),
        _ => match parse_relation_name(text) {
            Ok(name) => resolve_name(&name, data_type, catalog),
            Err(_) => Err(sql_error!(INVALID_NAME, "invalid name syntax")),
        },
    };
    // A position would refer to `text`, not to the statement.
    oid.map_err(|mut error| {
        error.position = None;
        error
    })
}

/// Returns whether `text`, which names the object `oid`, omits the schema `public`.
pub fn needs_search_path(text: &str, oid: Oid) -> bool {
    oid >= FIRST_USER_OID && text.parse::<Oid>().is_err() && !text.contains('.')
}

/// Like [`parse_object_name`], for a name that a running statement computes.
pub(crate) fn resolve_object_name(
    text: &str,
    data_type: Type,
    catalog: &Catalog,
    host: &dyn Host,
) -> SqlResult<Oid> {
    let oid = parse_object_name(text, data_type, catalog)?;
    check_search_path(needs_search_path(text, oid), || host.searches_user_schema()).map(|()| oid)
}

fn parse_type_oid(text: &str, catalog: &Catalog) -> SqlResult<Oid> {
    let type_name = parse_type_name(text)?;
    if let Some(domain) = catalog.find_domain(&type_name) {
        return Ok(domain.id);
    }
    let relation = catalog.resolve_relation(&type_name.name).ok().filter(|_| !type_name.is_array);
    let row_type_oid = relation.and_then(|relation| Class::User(relation).get_row_type_oid());
    catalog
        .resolve_type(&type_name)
        .map(|(data_type, _)| data_type.get_oid())
        .or_else(|error| row_type_oid.ok_or(error))
}

fn resolve_name(name: &QualifiedName, data_type: Type, catalog: &Catalog) -> SqlResult<Oid> {
    check_schema_exists(name)?;
    match data_type {
        Type::Regclass => match find_relation(name)? {
            Some(relation) => Ok(relation.oid),
            None => Ok(catalog.resolve_relation(name)?.get_id()),
        },
        Type::Regnamespace => {
            let schema = Schema::ALL.into_iter().find(|schema| schema.get_name() == name.name);
            let error = || sql_error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist");
            schema.map(|schema| schema as Oid).ok_or_else(error)
        }
        _ => {
            let function =
                get_function_names(catalog).find(|(_, function_name)| *function_name == name.name);
            let error = || SqlError::unsupported(format!("looking up the function \"{name}\""));
            function.map(|(oid, _)| oid).ok_or_else(error)
        }
    }
}

fn get_function_names(catalog: &Catalog) -> impl Iterator<Item = (Oid, String)> {
    get_type_functions()
        .chain(catalog.get_functions().map(|function| (function.id, function.name.clone())))
}

/// Returns the name of the object `oid` of the kind `data_type`, or the number if there is none.
pub(crate) fn format_object_name(oid: Oid, data_type: Type, catalog: &Catalog) -> String {
    let name = match data_type {
        _ if oid == 0 => Some("-".to_owned()),
        Type::Regclass => Class::find(catalog, oid).map(|class| match class.get_schema() {
            Schema::Information => {
                format!("{}.{}", Schema::Information.get_name(), class.get_name())
            }
            _ => quote_identifier(class.get_name()).into_owned(),
        }),
        Type::Regtype => format_type(oid, None, catalog),
        Type::Regnamespace => {
            let schema = Schema::ALL.into_iter().find(|&schema| schema as Oid == oid);
            schema.map(|schema| schema.get_name().to_owned())
        }
        _ => get_function_names(catalog)
            .find(|&(function_oid, _)| function_oid == oid)
            .map(|(_, name)| name),
    };
    name.unwrap_or_else(|| oid.to_string())
}

/// Returns the SQL name of the type `oid`, or `None` if there is no such type.
pub(super) fn format_type(oid: Oid, modifier: Option<i32>, catalog: &Catalog) -> Option<String> {
    if let Some(Object::Domain(domain)) = catalog.get_object(oid) {
        return Some(quote_identifier(&domain.name).into_owned());
    }
    let data_type = Type::from_oid(oid)?;
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    match (element_type, modifier) {
        (Type::Enum(id), _) if catalog.find_enum(id).is_none() => {
            let class =
                Class::find(catalog, id).filter(|class| class.get_row_type_oid() == Some(oid))?;
            Some(quote_identifier(class.get_name()).into_owned())
        }
        (Type::Bpchar, None) => Some(data_type.to_string()),
        _ => Some(catalog.format_type(data_type, modifier.unwrap_or(NO_TYPMOD))),
    }
}
