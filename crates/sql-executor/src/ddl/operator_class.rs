//! The types and operator classes that each index method accepts.

use celldb_sql_catalog::{Catalog, Index};
use celldb_sql_parser::ast::IndexMethod::{Btree, Gin, Gist, Hash, UnbuiltGin};
use celldb_sql_types::{SqlError, SqlResult, Type, sql_error};

/// Returns the extension that provides the class of the key `key_index`, whose values have `data_type`.
///
/// The pattern classes compare bytes, as the default classes do under the C collation.
pub(super) fn find_providing_extension(
    index: &Index,
    key_index: usize,
    data_type: Type,
) -> SqlResult<Option<&'static str>> {
    let (method, class) = (index.options.method, index.keys[key_index].operator_class.as_deref());
    let is_text = matches!(data_type, Type::Text | Type::Varchar);
    let is_scalar = data_type.is_comparable()
        && !matches!(data_type, Type::Jsonb | Type::Array(_) | Type::Record)
        && data_type.get_subtype().is_none();
    Ok(match (method, class, data_type) {
        (Gin | UnbuiltGin, None | Some("array_ops"), Type::Array(_))
        | (Gin | UnbuiltGin, None | Some("jsonb_ops" | "jsonb_path_ops"), Type::Jsonb) => None,
        (Gist, None | Some("range_ops"), _) if data_type.get_subtype().is_some() => None,
        (Gin, Some("gin_trgm_ops"), _) | (Gist, Some("gist_trgm_ops"), _)
            if is_text || data_type.is_citext() =>
        {
            Some("pg_trgm")
        }
        (Gin, None, _) if is_scalar => Some("btree_gin"),
        (Gist, None, _) if is_scalar => Some("btree_gist"),
        (Gin | UnbuiltGin | Gist, ..) => return Err(create_missing_class_error(index, data_type)),
        (_, None, _) if data_type.is_comparable() => None,
        (_, None, _) => return Err(create_missing_class_error(index, data_type)),
        (_, Some("text_pattern_ops" | "varchar_pattern_ops"), _) if is_text => None,
        (_, Some("citext_pattern_ops"), _) if data_type.is_citext() => Some("citext"),
        (_, Some("bpchar_pattern_ops"), Type::Bpchar) => None,
        (_, Some(name), _) if !name.ends_with("_pattern_ops") => {
            return Err(SqlError::unsupported(format!("operator class \"{name}\"")));
        }
        (_, Some(name), _) => {
            return Err(sql_error!(
                DATATYPE_MISMATCH,
                "operator class \"{name}\" does not accept data type {data_type}"
            ));
        }
    })
}

pub(super) fn check_operator_class(
    index: &Index,
    key_index: usize,
    data_type: Type,
    catalog: &Catalog,
) -> SqlResult<()> {
    if let Some(extension) = find_providing_extension(index, key_index, data_type)?
        && catalog.find_extension_id(extension).is_none()
    {
        return Err(create_missing_class_error(index, data_type)
            .with_hint(format!("Run CREATE EXTENSION {extension}.")));
    }
    let element =
        index.get_exclusion_elements().iter().find(|element| element.key_index == key_index);
    let Some(operator) = element.map(|element| element.operator.as_str()) else { return Ok(()) };
    match (index.options.method, operator, data_type.get_subtype()) {
        _ if index.is_inverted() => {
            Err(SqlError::unsupported("an exclusion constraint with an inverted index"))
        }
        (Btree | Hash | Gist, "=", _) | (Gist, "<>", None) | (Gist, "&&" | "-|-", Some(_)) => {
            Ok(())
        }
        (method, ..) => Err(sql_error!(
            WRONG_OBJECT_TYPE,
            "operator {operator} of type {data_type} is not a member of an operator family of access method \"{}\"",
            method.get_name()
        )),
    }
}

fn create_missing_class_error(index: &Index, data_type: Type) -> SqlError {
    let method = index.options.method.get_name();
    sql_error!(
        UNDEFINED_OBJECT,
        "data type {data_type} has no such operator class for access method \"{method}\""
    )
}
