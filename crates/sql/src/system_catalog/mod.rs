//! The relations and functions of `pg_catalog`.
#![allow(unused_variables, clippy::type_complexity)]

use celldb_sql_parser::ast::QualifiedName;
use celldb_sql_types::{SqlResult, Type, Value};

use crate::Host;
use crate::catalog::Catalog;

#[derive(Debug)]
pub(crate) struct SystemRelation {
    pub oid: u32,
    pub name: &'static str,
    pub columns: &'static [(&'static str, Type)],
    pub get_rows: fn(&Catalog, &dyn Host) -> SqlResult<Vec<Vec<Value>>>,
}

#[derive(Debug)]
pub(crate) struct CatalogFunction {
    pub name: &'static str,
    pub parameter_types: &'static [Type],
    pub result_type: Type,
    pub is_strict: bool,
    pub implementation: fn(&Catalog, &dyn Host, &[Value]) -> SqlResult<Value>,
}

pub(crate) fn find_relation(name: &QualifiedName) -> SqlResult<Option<&'static SystemRelation>> {
    Ok(None)
}
pub(crate) fn find_relation_by_oid(oid: u32) -> Option<&'static SystemRelation> {
    None
}
pub(crate) fn find_functions(name: &str) -> impl Iterator<Item = &'static CatalogFunction> {
    std::iter::empty()
}
pub(crate) fn parse_object_name(name: &str, data_type: Type, catalog: &Catalog) -> SqlResult<u32> {
    Ok(catalog.resolve_relation(&celldb_sql_parser::parse_relation_name(name)?)?.get_id())
}
pub(crate) fn format_object_name(oid: u32, data_type: Type, catalog: &Catalog) -> String {
    oid.to_string()
}
