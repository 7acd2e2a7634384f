//! `pg_catalog` and `information_schema`, computed from a [`Catalog`] as PostgreSQL 15 shows them.
//!
//! Each relation has all of PostgreSQL's columns and goes through the ordinary compiler, so any
//! query on it works, not only those that known clients send.

mod absent_features;
mod activity;
mod columns;
mod constraints;
mod database;
mod definition;
mod dependencies;
mod function;
mod information_schema;
mod lookup;
mod object_name;
pub(crate) mod partitions;
mod privilege_functions;
pub(crate) mod publications;
mod recorded_query;
mod relations;
mod roles;
mod routines;
mod types;
mod usage;

use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_types::{SqlError, SqlResult};

pub use database::DATABASE_OID;
pub use definition::SystemRelation;
pub use function::{CatalogFunction, find_functions};
pub use object_name::parse_object_name;
pub use object_name::{format_object_name, parse_stored_name, resolve_object_name};
pub use recorded_query::{CatalogQuery, RecordedQuery, RowUsage, SystemRowFilter};
pub use roles::explode_acl;

use celldb_sql_catalog::{Catalog, OWNER_ROLE_ID as OWNER_OID, Oid, PUBLIC_SCHEMA};

/// A row of `pg_namespace`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Namespace<'a> {
    oid: Oid,
    name: &'a str,
}

impl<'a> Namespace<'a> {
    const SYSTEM: Self = Self { oid: 11, name: "pg_catalog" };
    const PUBLIC: Self = Self { oid: 2200, name: PUBLIC_SCHEMA };
    const INFORMATION: Self = Self { oid: 13207, name: "information_schema" };

    fn get_all(catalog: &'a Catalog) -> impl Iterator<Item = Self> {
        let schemas =
            catalog.get_schemas().map(|schema| Self { oid: schema.id, name: &schema.name });
        [Self::SYSTEM, Self::PUBLIC, Self::INFORMATION].into_iter().chain(schemas)
    }

    fn from_object(id: Oid, catalog: &'a Catalog) -> Self {
        catalog
            .find_object_schema(id)
            .map_or(Self::PUBLIC, |schema| Self { oid: schema.id, name: &schema.name })
    }
}

/// PostgreSQL's other system relations. A name that ends in `*` is a prefix.
const UNSUPPORTED_RELATIONS: &str = "pg_auth* pg_available_* \
    pg_backend_memory_contexts pg_config pg_cursors pg_file_settings pg_group pg_hba_file_rules \
    pg_ident_file_mappings pg_largeobject pg_parameter_acl pg_prepared_* \
    pg_replication_origin* pg_rules pg_seclabel pg_shadow pg_shdepend \
    pg_shdescription pg_shmem_allocations pg_shseclabel pg_stat* pg_subscription_rel \
    pg_timezone_* pg_ts_config_map pg_user_mapping*";

fn get_system_relations() -> impl Iterator<Item = &'static SystemRelation> {
    [
        relations::RELATIONS,
        columns::RELATIONS,
        constraints::RELATIONS,
        dependencies::RELATIONS,
        partitions::RELATIONS,
        roles::RELATIONS,
        routines::RELATIONS,
        types::RELATIONS,
        database::RELATIONS,
        activity::RELATIONS,
        usage::RELATIONS,
        publications::RELATIONS,
        absent_features::RELATIONS,
        information_schema::RELATIONS,
    ]
    .into_iter()
    .flatten()
}

/// Returns the system relation that `name` refers to, or 0A000 if only PostgreSQL has it.
pub fn find_relation(name: &QualifiedName) -> SqlResult<Option<&'static SystemRelation>> {
    let schema = match name.schema.as_deref() {
        Some("information_schema") => Namespace::INFORMATION,
        None | Some("pg_catalog") if name.name.starts_with("pg_") => Namespace::SYSTEM,
        Some(PUBLIC_SCHEMA) if name.name == crate::STATEMENT_STATISTICS => Namespace::SYSTEM,
        _ => return Ok(None),
    };
    let relation = get_system_relations().find(|r| r.schema == schema && r.name == name.name);
    let matches_name = |pattern: &str| match pattern.strip_suffix('*') {
        Some(prefix) => name.name.starts_with(prefix),
        None => name.name == pattern,
    };
    if relation.is_none()
        && (schema == Namespace::INFORMATION || UNSUPPORTED_RELATIONS.split(' ').any(matches_name))
    {
        let error = SqlError::unsupported(format!("the system catalog {name}"));
        return Err(error.with_position(name.position.0));
    }
    Ok(relation)
}

pub fn find_relation_by_oid(oid: Oid) -> Option<&'static SystemRelation> {
    get_system_relations().find(|relation| relation.oid == oid)
}
