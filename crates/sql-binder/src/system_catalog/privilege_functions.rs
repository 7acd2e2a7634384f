//! `has_table_privilege` and its siblings. A role or an object is given by its name or its OID.

use celldb_sql_catalog::{Acl, Catalog, ColumnId, DATABASE_ID, Oid, PUBLIC_ROLE_ID};
use celldb_sql_parser::ast::{ObjectClass, Privileges};
use celldb_sql_types::Type::{Bool, Char, Int2, Name, Oid as OidType, Text};
use celldb_sql_types::{SqlResult, Type, Value, sql_error};

use super::definition::IntoValue;
use super::function::{CatalogFunction, define};
use super::object_name::parse_object_name;
use super::roles::{format_acl, format_role};
use crate::SessionHost;

/// Defines the overloads of `$name` with and without a role. Each `[...]` lists the parameters
/// between the role and the privileges.
macro_rules! define_overloads {
    ($name:literal, $body:expr, $([$($object:ident),+]),+) => {
        &[$(
            define($name, &[$($object,)+ Text], Bool, $body),
            define($name, &[Name, $($object,)+ Text], Bool, $body),
            define($name, &[OidType, $($object,)+ Text], Bool, $body),
        )+]
    };
    ($name:literal, $class:ident) => {
        define_overloads!($name, |catalog, host, arguments| {
            test_privileges(catalog, host, arguments, ObjectClass::$class, Columns::None)
        }, [Text], [OidType])
    };
}

pub(super) const FUNCTIONS: &[&[CatalogFunction]] = &[
    define_overloads!("has_table_privilege", Table),
    define_overloads!("has_sequence_privilege", Sequence),
    define_overloads!("has_function_privilege", Function),
    define_overloads!("has_type_privilege", Type),
    define_overloads!("has_schema_privilege", Schema),
    define_overloads!("has_database_privilege", Database),
    define_overloads!(
        "has_any_column_privilege",
        |catalog, host, arguments| {
            test_privileges(catalog, host, arguments, ObjectClass::Table, Columns::Any)
        },
        [Text],
        [OidType]
    ),
    define_overloads!(
        "has_column_privilege",
        |catalog, host, arguments| {
            let mut arguments = arguments.to_vec();
            let column = arguments.remove(arguments.len() - 2);
            test_privileges(catalog, host, &arguments, ObjectClass::Table, Columns::One(column))
        },
        [Text, Text],
        [Text, Int2],
        [OidType, Text],
        [OidType, Int2]
    ),
    define_overloads!("pg_has_role", test_membership, [Name], [OidType]),
    &[
        define("row_security_active", &[Text], Bool, is_row_security_active),
        define("row_security_active", &[OidType], Bool, is_row_security_active),
        define("acldefault", &[Char, OidType], Type::TEXT_ARRAY, format_default_acl),
        define("pg_get_userbyid", &[OidType], Name, |catalog, host, arguments| {
            Ok(format_role(get_oid(&arguments[0]), catalog, host).into_value())
        }),
        define("shobj_description", &[OidType, Name], Text, |catalog, _, arguments| {
            let role = catalog.find_role(get_oid(&arguments[0]));
            let role = role.filter(|_| arguments[1].as_str() == Some("pg_authid"));
            Ok(role.and_then(|role| role.comment.as_ref()).into_value())
        }),
    ],
];

enum Columns {
    None,
    Any,
    /// Its name or its number.
    One(Value),
}

fn get_oid(value: &Value) -> Oid {
    value.as_int().unwrap_or_default() as Oid
}

fn resolve_role(value: &Value, catalog: &Catalog, host: &dyn SessionHost) -> SqlResult<Oid> {
    match value.as_str() {
        Some(name) => Ok(catalog.resolve_role(name, &host.get_database_name())?.id),
        None => Ok(get_oid(value)),
    }
}

/// Returns the role, the object and each privilege in uppercase.
fn split_arguments<'a>(
    arguments: &'a [Value],
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> SqlResult<(Oid, &'a Value, Vec<String>)> {
    let (roles, rest) = arguments.split_at(arguments.len() - 2);
    let role_id = match roles.first() {
        Some(role) if role.as_str() == Some("public") => PUBLIC_ROLE_ID,
        Some(role) => resolve_role(role, catalog, host)?,
        None => catalog.get_role_id(),
    };
    let keywords = rest[1].as_str().unwrap_or_default().split(',');
    Ok((role_id, &rest[0], keywords.map(|keyword| keyword.trim().to_ascii_uppercase()).collect()))
}

fn create_keyword_error(keyword: &str) -> celldb_sql_types::SqlError {
    sql_error!(INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"{keyword}\"")
}

fn resolve_object(
    object: &Value,
    class: ObjectClass,
    catalog: &Catalog,
    host: &dyn SessionHost,
) -> SqlResult<Oid> {
    let Some(name) = object.as_str() else { return Ok(get_oid(object)) };
    match class {
        ObjectClass::Table | ObjectClass::Sequence => {
            parse_object_name(name, Type::Regclass, catalog)
        }
        ObjectClass::Function => parse_object_name(name, Type::Regprocedure, catalog),
        ObjectClass::Type => parse_object_name(name, Type::Regtype, catalog),
        ObjectClass::Schema => catalog
            .find_schema_id(name)
            .ok_or_else(|| sql_error!(INVALID_SCHEMA_NAME, "schema \"{name}\" does not exist")),
        ObjectClass::Database if name == host.get_database_name() => Ok(DATABASE_ID),
        ObjectClass::Database => {
            Err(sql_error!(INVALID_CATALOG_NAME, "database \"{name}\" does not exist"))
        }
    }
}

/// Returns `None` for a number that no column has.
fn resolve_column(
    column: &Value,
    relation_id: Oid,
    catalog: &Catalog,
) -> SqlResult<Option<ColumnId>> {
    let mut columns = catalog.list_columns(relation_id).into_iter();
    let Some(name) = column.as_str() else {
        return Ok(columns.map(|(id, _)| id).find(|&id| column.as_int() == Some(id.into())));
    };
    let (id, _) = columns.find(|&(_, other)| other == name).ok_or_else(|| {
        sql_error!(UNDEFINED_COLUMN, "column \"{name}\" of the relation does not exist")
    })?;
    Ok(Some(id))
}

fn test_privileges(
    catalog: &Catalog,
    host: &dyn SessionHost,
    arguments: &[Value],
    class: ObjectClass,
    columns: Columns,
) -> SqlResult<Value> {
    let (role_id, object, keywords) = split_arguments(arguments, catalog, host)?;
    let mut id = resolve_object(object, class, catalog, host)?;
    let valid =
        if matches!(columns, Columns::None) { class.get_privileges() } else { Privileges::COLUMN };
    let (mut privileges, mut options) = (Privileges::NONE, Privileges::NONE);
    for text in &keywords {
        let keyword = text.strip_suffix(" WITH GRANT OPTION");
        // PostgreSQL 15 accepts the privilege of its former rules, which nobody has.
        if keyword.unwrap_or(text) == "RULE" && valid.contains(Privileges::TRIGGER) {
            continue;
        }
        let privilege = Privileges::from_keyword(keyword.unwrap_or(text))
            .filter(|&privilege| valid.contains(privilege))
            .ok_or_else(|| create_keyword_error(text))?;
        *(if keyword.is_some() { &mut options } else { &mut privileges }) |= privilege;
    }
    if class == ObjectClass::Type {
        // An array type has the privileges of its element, and only a user's type can lose any.
        id = super::roles::find_type_object(id, catalog);
        if catalog.find_object_class(id) != Some(class) {
            return Ok(Value::Bool(!privileges.is_empty()));
        }
    } else if class == ObjectClass::Table && super::find_relation_by_oid(id).is_some() {
        return Ok(Value::Bool(privileges.contains(Privileges::SELECT)));
    }
    match (class, catalog.find_object_class(id)) {
        (ObjectClass::Table, Some(ObjectClass::Sequence)) => {}
        (ObjectClass::Sequence, Some(ObjectClass::Table)) => {
            let object = catalog.describe_object(id);
            return Err(sql_error!(WRONG_OBJECT_TYPE, "{object} is not a sequence"));
        }
        (_, actual) if actual == Some(class) => {}
        (ObjectClass::Table, _) if let Some(index) = catalog.find_relation_by_id(id) => {
            return Ok(Value::Bool(
                catalog.has_privileges_of(role_id, catalog.get_owner_id(index.get_object_id())),
            ));
        }
        _ => return Ok(Value::Null),
    }
    let column_ids = match &columns {
        Columns::None => vec![None],
        Columns::Any => {
            catalog.list_columns(id).into_iter().map(|(id, _)| Some(id)).chain([None]).collect()
        }
        Columns::One(column) => match resolve_column(column, id, catalog)? {
            None => return Ok(Value::Null),
            column_id => vec![column_id],
        },
    };
    Ok(Value::Bool(column_ids.into_iter().any(|column_id| {
        let (held, held_options) = catalog.get_privileges(role_id, id, column_id);
        held.intersects(privileges) || held_options.intersects(options)
    })))
}

fn test_membership(
    catalog: &Catalog,
    host: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let (member_id, role, keywords) = split_arguments(arguments, catalog, host)?;
    let (role_id, mut is_member) = (resolve_role(role, catalog, host)?, false);
    for keyword in &keywords {
        is_member |= match keyword.split_once(" WITH ") {
            None if keyword == "MEMBER" => catalog.is_member(member_id, role_id),
            None if keyword == "USAGE" => catalog.has_privileges_of(member_id, role_id),
            Some(("MEMBER" | "USAGE", "ADMIN OPTION" | "GRANT OPTION")) => {
                catalog.is_administrator(member_id, role_id)
            }
            _ => return Err(create_keyword_error(keyword)),
        };
    }
    Ok(Value::Bool(is_member && catalog.find_role(role_id).is_some()))
}

fn is_row_security_active(
    catalog: &Catalog,
    host: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let table_id = resolve_object(&arguments[0], ObjectClass::Table, catalog, host)?;
    Ok(Value::Bool(catalog.is_row_security_active(catalog.get_role_id(), table_id)))
}

/// The arguments are a kind of object, and its owner.
fn format_default_acl(
    catalog: &Catalog,
    host: &dyn SessionHost,
    arguments: &[Value],
) -> SqlResult<Value> {
    let class = match arguments[0].as_str().unwrap_or_default() {
        "c" => return Ok(Value::Array(Vec::new())),
        "r" => ObjectClass::Table,
        "s" => ObjectClass::Sequence,
        "n" => ObjectClass::Schema,
        "d" => ObjectClass::Database,
        "f" => ObjectClass::Function,
        // A language has the privileges of a type.
        "l" | "T" => ObjectClass::Type,
        kind => {
            return Err(celldb_sql_types::SqlError::unsupported(format!(
                "acldefault for the kind \"{kind}\""
            )));
        }
    };
    Ok(format_acl(&Acl::create_default(class, get_oid(&arguments[1])), catalog, host).into_value())
}
