//! `pg_type`, `pg_range` and `pg_enum`.

use celldb_sql_catalog::{Catalog, Composite, Domain, Oid};
use celldb_sql_types::{Category, EnumLabel, Type};

use super::database::{C_COLLATION_OID, DEFAULT_COLLATION_OID};
use super::definition::{define_relation, get_row_oid};
use super::relations::Class;
use super::{Namespace, SystemRelation};
use crate::deparse::PrintStoredExpr;

const FUNCTION_SUFFIXES: [&str; 4] = ["in", "out", "recv", "send"];

/// The input and output functions of types get the OIDs from here, which PostgreSQL leaves unused.
const FIRST_FUNCTION_OID: Oid = 8000;

/// A row of `pg_type`.
pub(super) struct TypeEntry<'a> {
    pub oid: Oid,
    pub name: String,
    pub schema: Namespace<'a>,
    /// [`Type::Record`] for the row type of a relation.
    pub data_type: Type,
    pub relation_oid: Option<Oid>,
    pub domain: Option<&'a Domain>,
}

fn get_types<'a>(
    objects: &'a Catalog,
    catalog: &'a Catalog,
) -> impl Iterator<Item = TypeEntry<'a>> {
    let enums = objects.get_enums().map(|user_enum| Type::Enum(user_enum.id));
    let element_types = Type::BUILT_IN.iter().copied();
    let element_types = element_types
        .filter(|&data_type| {
            !data_type.is_citext() || catalog.find_citext_type() == Some(data_type)
        })
        .chain(enums);
    let data_types =
        element_types.flat_map(|element| [element].into_iter().chain(element.get_array_type()));
    let row_types = Class::get_all(objects).filter_map(|class| {
        let oid = class.get_row_type_oid()?;
        let (name, relation_oid) = (class.get_name().to_owned(), Some(class.get_oid()));
        Some(TypeEntry {
            oid,
            name,
            schema: class.get_schema(catalog),
            data_type: Type::Record,
            relation_oid,
            domain: None,
        })
    });
    let domains = objects.get_domains().map(|domain| TypeEntry {
        oid: domain.id,
        name: domain.name.clone(),
        schema: Namespace::from_object(domain.id, catalog),
        data_type: domain.data_type,
        relation_oid: None,
        domain: Some(domain),
    });
    let composite_arrays = objects.get_composites().map(|composite| TypeEntry {
        oid: composite.id + Composite::ARRAY_OID_OFFSET,
        name: format!("_{}", composite.name),
        schema: Namespace::from_object(composite.id, catalog),
        ..describe_type(Type::RECORD_ARRAY, catalog)
    });
    data_types
        .map(|data_type| describe_type(data_type, catalog))
        .chain(row_types)
        .chain(composite_arrays)
        .chain(domains)
}

/// Describes the type of `column`, or the base type of its domain.
pub(super) fn describe_column_type<'a>(
    column: &celldb_sql_catalog::Column,
    catalog: &'a Catalog,
) -> TypeEntry<'a> {
    let composite = catalog.find_stored_composite(column.get_type());
    let entry = composite.and_then(|_| {
        get_types(catalog, catalog).find(|entry| Some(entry.oid) == column.domain_id)
    });
    entry.unwrap_or_else(|| describe_type(column.data_type, catalog))
}

pub(super) fn describe_type(data_type: Type, catalog: &Catalog) -> TypeEntry<'_> {
    let element_type = data_type.get_element_type().unwrap_or(data_type);
    let (name, schema) = match catalog.find_enum(element_type.get_oid()) {
        Some(definition) => {
            (definition.name.as_str(), Namespace::from_object(element_type.get_oid(), catalog))
        }
        None if element_type.is_citext() => (element_type.get_name(), Namespace::PUBLIC),
        None => (element_type.get_name(), Namespace::SYSTEM),
    };
    let name = if element_type == data_type { name.to_owned() } else { format!("_{name}") };
    TypeEntry {
        oid: data_type.get_oid(),
        name,
        schema,
        data_type,
        relation_oid: None,
        domain: None,
    }
}

pub(super) fn is_passed_by_value(data_type: Type) -> bool {
    matches!(data_type.get_size(), 1 | 2 | 4 | 8)
}

pub(super) fn get_alignment(data_type: Type) -> &'static str {
    match (data_type, data_type.get_size()) {
        (Type::Array(element), _) if get_alignment(element.get_type()) == "d" => "d",
        (Type::Name | Type::Uuid | Type::Unknown, _) | (_, 1) => "c",
        (Type::Interval | Type::Record | Type::AnyArray | Type::AnyCompatibleArray, _) | (_, 8) => {
            "d"
        }
        (_, 2) => "s",
        _ => "i",
    }
}

pub(super) fn get_storage(data_type: Type) -> &'static str {
    match (data_type, data_type.get_size()) {
        (Type::Numeric | Type::Inet, _) => "m",
        (_, -1) => "x",
        _ => "p",
    }
}

pub(super) fn get_collation_oid(data_type: Type) -> Oid {
    match data_type.get_element_type().unwrap_or(data_type) {
        Type::Name => C_COLLATION_OID,
        Type::Text | Type::Varchar | Type::Bpchar | Type::Citext | Type::AsciiCitext => {
            DEFAULT_COLLATION_OID
        }
        _ => 0,
    }
}

/// Returns the OIDs and names of the types' input and output functions, such as `int4in`. Drivers
/// recognize arrays and enums by them.
pub(super) fn get_type_functions() -> impl Iterator<Item = (Oid, String)> {
    let prefixes = Type::BUILT_IN.iter().map(|&data_type| {
        use Type::*;
        let name = match data_type {
            AnyArray => "array",
            AnyEnum => "enum",
            _ => data_type.get_name(),
        };
        let has_separator =
            matches!(
                data_type,
                Json | Jsonb | Numeric | Uuid | Interval | Inet | PgLsn | PgSnapshot
            ) || matches!(data_type.get_category(), Category::DateTime | Category::Pseudo);
        format!("{name}{}", if has_separator { "_" } else { "" })
    });
    (FIRST_FUNCTION_OID..)
        .zip(prefixes.flat_map(|prefix| FUNCTION_SUFFIXES.map(|suffix| prefix.clone() + suffix)))
}

/// Returns the OID of the function of `data_type` with the suffix at `suffix_index`.
fn get_function_oid(data_type: Type, suffix_index: usize) -> usize {
    let owner = match data_type {
        Type::Array(_) => Type::AnyArray,
        Type::Enum(_) => Type::AnyEnum,
        _ => data_type,
    };
    let type_index =
        Type::BUILT_IN.iter().position(|&built_in| built_in == owner).unwrap_or_default();
    FIRST_FUNCTION_OID as usize + type_index * FUNCTION_SUFFIXES.len() + suffix_index
}

/// Returns each label with the OID of its enum.
fn get_labels(catalog: &Catalog) -> impl Iterator<Item = (Oid, &EnumLabel)> {
    catalog
        .get_enums()
        .flat_map(|found| found.definition.get_labels().iter().map(|label| (found.id, label)))
}

pub(super) const RELATIONS: &[SystemRelation] = &[
    define_relation!(System "pg_type" 1247 |catalog, host| @selection by (oid)
        for TypeEntry { oid, name, schema, data_type, relation_oid, domain }
            in get_types(selection.objects, catalog) => {
        oid: Oid = oid,
        typname: Name = name,
        typnamespace: Oid = schema.oid,
        typowner: Oid = catalog.get_owner_id(super::roles::find_type_object(oid, catalog)),
        typlen: Int2 = data_type.get_size(),
        typbyval: Bool = is_passed_by_value(data_type),
        typtype: Char = match data_type.get_category() {
            _ if relation_oid.is_some() => "c",
            _ if domain.is_some() => "d",
            Category::Enum => "e",
            Category::Range => "r",
            Category::Pseudo | Category::Unknown => "p",
            _ => "b",
        },
        typcategory: Char = String::from(match relation_oid {
            Some(_) => 'C',
            None => char::from(data_type.get_category() as u8),
        }),
        typispreferred: Bool = data_type.is_preferred(),
        typisdefined: Bool = true,
        typdelim: Char = ",",
        typrelid: Oid = relation_oid.unwrap_or(0),
        typsubscript: Regproc = 0,
        typelem: Oid = match data_type {
            Type::Name => Type::Char.get_oid(),
            Type::RECORD_ARRAY if oid != data_type.get_oid() => oid - 1,
            _ => (data_type.get_element_type().or(data_type.get_vector_element_type()))
                .map_or(0, Type::get_oid),
        },
        typarray: Oid = match relation_oid.and_then(|id| catalog.get_object(id)?.as_composite()) {
            Some(composite) => composite.id + Composite::ARRAY_OID_OFFSET,
            None if oid == data_type.get_oid() => data_type.get_array_type().map_or(0, Type::get_oid),
            None => 0,
        },
        typinput: Regproc = get_function_oid(data_type, 0),
        typoutput: Regproc = get_function_oid(data_type, 1),
        typreceive: Regproc = get_function_oid(data_type, 2),
        typsend: Regproc = get_function_oid(data_type, 3),
        typmodin: Regproc = 0,
        typmodout: Regproc = 0,
        typanalyze: Regproc = 0,
        typalign: Char = get_alignment(data_type),
        typstorage: Char = get_storage(data_type),
        typnotnull: Bool = domain.is_some_and(|domain| domain.is_not_null),
        typbasetype: Oid = domain.map_or(0, |domain| domain.data_type.get_oid()),
        typtypmod: Int4 = domain.map_or(-1, |domain| domain.type_modifier),
        typndims: Int4 = 0,
        typcollation: Oid = get_collation_oid(data_type),
        typdefaultbin: Text =
            domain.and_then(|domain| Some(domain.default.as_ref()?.format_for_dump(catalog))).transpose()?,
        typdefault: Text = domain.and_then(Domain::get_default_text),
        typacl: [Text] = super::roles::format_type_acl(oid, catalog, host),
    }),
    define_relation!(System "pg_range" 3541 |_, _|
    for (range, subtype) in Type::BUILT_IN.iter().filter_map(|range| Some((range, range.get_subtype()?))) => {
        rngtypid: Oid = range.get_oid(),
        rngsubtype: Oid = subtype.get_oid(),
        rngmultitypid: Oid = 0,
        rngcollation: Oid = 0,
        rngsubopc: Oid = 0,
        rngcanonical: Regproc = 0,
        rngsubdiff: Regproc = 0,
    }),
    define_relation!(System "pg_enum" 3501 |catalog, _|
    for (index, (enum_oid, label)) in get_labels(catalog).enumerate() => {
        oid: Oid = get_row_oid(index),
        enumtypid: Oid = enum_oid,
        enumsortorder: Float4 = label.get_sort_order(),
        enumlabel: Name = &label.text,
    }),
];
