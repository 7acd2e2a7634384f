//! `pg_catalog` and `information_schema`, computed from a [`Catalog`] as PostgreSQL 15 shows them.
//!
//! Each relation has all of PostgreSQL's columns and goes through the ordinary compiler, so any
//! query on it works, not only those that known clients send.

mod absent_features;
mod columns;
mod constraints;
mod database;
mod definition;
mod dependencies;
mod function;
mod information_schema;
mod object_name;
mod relations;
mod routines;
mod types;

use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_types::{SqlError, SqlResult};

pub(crate) use definition::SystemRelation;
pub(crate) use function::{CatalogFunction, find_functions};
pub(crate) use object_name::format_object_name;
pub(crate) use object_name::resolve_object_name;
pub use object_name::{needs_search_path, parse_object_name};

use crate::catalog::{Oid, USER_SCHEMA};

/// The OID of the database's only role.
const OWNER_OID: Oid = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Schema {
    System = 11,
    User = 2200,
    Information = 13207,
}

impl Schema {
    const ALL: [Self; 3] = [Self::System, Self::User, Self::Information];

    fn get_name(self) -> &'static str {
        match self {
            Self::System => "pg_catalog",
            Self::User => USER_SCHEMA,
            Self::Information => "information_schema",
        }
    }
}

/// PostgreSQL's other system relations. A name that ends in `*` is a prefix.
const UNSUPPORTED_RELATIONS: &str = "pg_aggregate pg_amop pg_amproc pg_auth* pg_available_* \
    pg_backend_memory_contexts pg_cast pg_config pg_conversion pg_cursors pg_db_role_setting \
    pg_default_acl pg_event_trigger pg_file_settings pg_foreign_* pg_group pg_hba_file_rules \
    pg_ident_file_mappings pg_init_privs pg_largeobject* pg_locks pg_operator \
    pg_opfamily pg_parameter_acl pg_policies pg_prepared_* pg_publication_tables \
    pg_replication_* pg_rules pg_seclabel* pg_shadow pg_shdepend \
    pg_shdescription pg_shmem_allocations pg_shseclabel pg_stat* pg_subscription* pg_timezone_* \
    pg_transform pg_ts_* pg_user_mapping*";

fn get_system_relations() -> impl Iterator<Item = &'static SystemRelation> {
    [
        relations::RELATIONS,
        columns::RELATIONS,
        constraints::RELATIONS,
        dependencies::RELATIONS,
        routines::RELATIONS,
        types::RELATIONS,
        database::RELATIONS,
        absent_features::RELATIONS,
        information_schema::RELATIONS,
    ]
    .into_iter()
    .flatten()
}

/// Returns the system relation that `name` refers to, or 0A000 if only PostgreSQL has it.
pub(crate) fn find_relation(name: &QualifiedName) -> SqlResult<Option<&'static SystemRelation>> {
    let schema = match name.schema.as_deref() {
        Some("information_schema") => Schema::Information,
        None | Some("pg_catalog") if name.name.starts_with("pg_") => Schema::System,
        _ => return Ok(None),
    };
    let relation = get_system_relations().find(|r| r.schema == schema && r.name == name.name);
    let matches_name = |pattern: &str| match pattern.strip_suffix('*') {
        Some(prefix) => name.name.starts_with(prefix),
        None => name.name == pattern,
    };
    if relation.is_none()
        && (schema == Schema::Information || UNSUPPORTED_RELATIONS.split(' ').any(matches_name))
    {
        let error = SqlError::unsupported(format!("the system catalog {name}"));
        return Err(error.with_position(name.position.0));
    }
    Ok(relation)
}

pub(crate) fn find_relation_by_oid(oid: Oid) -> Option<&'static SystemRelation> {
    get_system_relations().find(|relation| relation.oid == oid)
}
