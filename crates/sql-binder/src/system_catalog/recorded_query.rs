//! Queries of the catalog, in a form that can be repeated after DDL.

use celldb_sql_catalog::{Catalog, Oid};
use celldb_sql_types::{SqlResult, Type, Value};

use super::{CatalogFunction, SystemRelation, format_object_name, resolve_object_name};
use crate::{Environment, SessionHost};

/// What a running statement asks of its catalog, other than the definitions that it was bound to.
pub enum CatalogQuery {
    /// With the key of a look-up.
    Relation(&'static SystemRelation, Option<Value>),
    Function(&'static CatalogFunction, Vec<Value>),
    /// A cast of a name to `regclass` or a similar type.
    ObjectId(String, Type),
    /// The inverse cast.
    ObjectName(Oid, Type),
    EnumLabels(Oid),
    /// The schemas that are searched.
    SearchPath,
}

/// A query with the catalog whose search path and role it has used.
pub struct RecordedQuery {
    query: CatalogQuery,
    scope: Catalog,
}

impl RecordedQuery {
    pub fn new(query: CatalogQuery, environment: &dyn Environment) -> Self {
        Self { query, scope: environment.get_catalog().clone() }
    }

    /// Returns whether both `catalogs` give the same rows, or the same SQLSTATE.
    pub fn has_equal_results(&self, catalogs: [&Catalog; 2], host: &dyn SessionHost) -> bool {
        let [old, new] = catalogs.map(|catalog| {
            let catalog = std::sync::Arc::new(catalog.clone()).with_scope_of(&self.scope);
            self.query.evaluate(&catalog, host).map_err(|error| error.state)
        });
        old == new
    }
}

impl CatalogQuery {
    fn evaluate(&self, catalog: &Catalog, host: &dyn SessionHost) -> SqlResult<Vec<Vec<Value>>> {
        let value = match self {
            Self::Relation(relation, key) => {
                return relation.read_rows(key.as_ref(), catalog, host);
            }
            Self::Function(function, arguments) => {
                (function.implementation)(catalog, host, arguments)?
            }
            Self::ObjectId(name, data_type) => {
                Value::Int(resolve_object_name(name, *data_type, catalog, host)?.into())
            }
            Self::ObjectName(oid, data_type) => {
                Value::Text(format_object_name(*oid, *data_type, catalog))
            }
            Self::SearchPath => {
                Value::Array(catalog.get_search_path().iter().cloned().map(Value::Text).collect())
            }
            Self::EnumLabels(id) => {
                let labels =
                    catalog.find_enum(*id).into_iter().flat_map(|found| found.get_labels());
                Value::Array(labels.map(|label| Value::Text(label.text.clone())).collect())
            }
        };
        Ok(vec![vec![value]])
    }
}
