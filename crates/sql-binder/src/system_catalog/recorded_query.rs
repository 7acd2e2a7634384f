//! Queries of the catalog, in a form that can be repeated after DDL.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_catalog::{Catalog, Oid};
use celldb_sql_types::{Context, RowIterator, SqlResult, Type, Value};
use celldb_transaction::RepeatableQuery;

use super::relations::PG_NAMESPACE_OID;
use super::{
    CatalogFunction, SystemRelation, find_relation_by_oid, format_object_name, resolve_object_name,
};
use crate::{CompileContext, Environment, SessionHost};

/// What a running statement asks of its catalog, other than the definitions that it was bound to.
pub enum CatalogQuery {
    /// With the key of a look-up.
    Relation(&'static SystemRelation, Option<Value>, RowUsage),
    Function(&'static CatalogFunction, Vec<Value>),
    /// A cast of a name to `regclass` or a similar type.
    ObjectId(String, Type),
    /// The inverse cast.
    ObjectName(Oid, Type),
    EnumLabels(Oid),
    /// The schemas that are searched.
    SearchPath,
}

/// The part of a system relation on which the result of a scan depends.
#[derive(PartialEq)]
pub struct RowUsage {
    /// Includes the columns that `filter` reads.
    pub column_indexes: Arc<[usize]>,
    pub filter: Option<Box<dyn SystemRowFilter>>,
    /// The index of a column that is joined with the `oid` of `pg_namespace`, and a filter of that
    /// relation. A row without a matching schema does not reach the result.
    pub schema_filter: Option<(usize, Box<dyn SystemRowFilter>)>,
}

/// An immutable condition, with the parameter values of one scan.
pub trait SystemRowFilter: Any {
    /// `row` has all columns of the relation.
    fn matches_row(&self, row: &[Value], context: &dyn Context) -> SqlResult<bool>;

    /// Returns `true` only if both filters match the same rows.
    fn is_equal(&self, other: &dyn Any) -> bool;
}

impl PartialEq for dyn SystemRowFilter {
    fn eq(&self, other: &Self) -> bool {
        self.is_equal(other)
    }
}

/// A query with the catalog whose search path and role it has used.
pub struct RecordedQuery {
    query: CatalogQuery,
    scope: Catalog,
}

impl SystemRelation {
    /// Like [`SystemRelation::read_rows`], for a statement that uses only the result of `get_usage`.
    pub fn open_rows(
        &'static self,
        key: Option<&Value>,
        get_usage: &dyn Fn() -> RowUsage,
        environment: &dyn Environment,
    ) -> SqlResult<RowIterator> {
        environment
            .record_catalog_query(&|| CatalogQuery::Relation(self, key.cloned(), get_usage()));
        let rows = self.read_rows(key, environment.get_catalog(), environment.get_host())?;
        Ok(Box::new(rows.into_iter().map(Ok)))
    }
}

impl RecordedQuery {
    pub fn new(query: CatalogQuery, environment: &dyn Environment) -> Self {
        Self::from_catalog(query, environment.get_catalog())
    }

    pub fn from_catalog(query: CatalogQuery, catalog: &Catalog) -> Self {
        Self { query, scope: catalog.clone() }
    }

    /// Returns whether both `catalogs` give the same rows, or the same SQLSTATE.
    pub fn has_equal_results(&self, catalogs: [&Catalog; 2], host: &dyn SessionHost) -> bool {
        let [old, new] = catalogs.map(|catalog| {
            let catalog = Arc::new(catalog.clone()).with_scope_of(&self.scope);
            self.query.evaluate(&catalog, host).map_err(|error| error.state)
        });
        old == new
    }

    /// Returns `false` only if the result is the same under every search path.
    pub fn may_use_search_path(&self) -> bool {
        let CatalogQuery::Relation(relation, _, usage) = &self.query else { return true };
        // A bound of type `regclass` is printed with a schema only if the path lacks it.
        let is_bound = |&index: &usize| relation.columns[index].0 == "relpartbound";
        !matches!(relation.name, "pg_class" | "pg_namespace")
            || usage.column_indexes.iter().any(is_bound)
    }
}

impl RepeatableQuery for RecordedQuery {
    fn is_duplicate(&self, other: &dyn Any) -> bool {
        other.downcast_ref::<Self>().is_some_and(|other| {
            self.query.is_equal(&other.query) && self.scope.has_scope_of(&other.scope)
        })
    }
}

impl RowUsage {
    pub fn from_whole_relation(relation: &SystemRelation) -> Self {
        let column_indexes = (0..relation.columns.len()).collect();
        Self { column_indexes, filter: None, schema_filter: None }
    }

    /// Returns the used columns of those `rows` that the filters may accept.
    fn select_rows(
        &self,
        mut rows: Vec<Vec<Value>>,
        catalog: &Catalog,
        host: &dyn SessionHost,
    ) -> SqlResult<Vec<Vec<Value>>> {
        let context = CompileContext::new(catalog);
        let may_match = |filter: &dyn SystemRowFilter, row: &[Value]| {
            filter.matches_row(row, &context).unwrap_or(true) || context.is_session_dependent()
        };
        if let Some(filter) = &self.filter {
            rows.retain(|row| may_match(&**filter, row));
        }
        if let Some((index, filter)) = &self.schema_filter
            && let Some(relation) = find_relation_by_oid(PG_NAMESPACE_OID)
        {
            let get_oid =
                |value: &Value| if let Value::Int(oid) = *value { Some(oid) } else { None };
            let mut schemas = relation.read_rows(None, catalog, host)?;
            schemas.retain(|schema| may_match(&**filter, schema));
            let oids = BTreeSet::from_iter(schemas.iter().filter_map(|schema| get_oid(&schema[0])));
            rows.retain(|row| get_oid(&row[*index]).is_none_or(|oid| oids.contains(&oid)));
        }
        for row in &mut rows {
            let indexes = self.column_indexes.iter();
            *row = indexes.map(|&index| std::mem::replace(&mut row[index], Value::Null)).collect();
        }
        Ok(rows)
    }
}

impl CatalogQuery {
    fn is_equal(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Relation(left, left_key, left_usage), Self::Relation(right, key, usage)) => {
                left.oid == right.oid && left_key == key && left_usage == usage
            }
            (Self::Function(left, left_arguments), Self::Function(right, arguments)) => {
                std::ptr::eq(*left, *right) && left_arguments == arguments
            }
            (Self::ObjectId(left, left_type), Self::ObjectId(right, right_type)) => {
                (left, left_type) == (right, right_type)
            }
            (Self::ObjectName(left, left_type), Self::ObjectName(right, right_type)) => {
                (left, left_type) == (right, right_type)
            }
            (Self::EnumLabels(left), Self::EnumLabels(right)) => left == right,
            (Self::SearchPath, Self::SearchPath) => true,
            _ => false,
        }
    }

    fn evaluate(&self, catalog: &Catalog, host: &dyn SessionHost) -> SqlResult<Vec<Vec<Value>>> {
        let value = match self {
            Self::Relation(relation, key, usage) => {
                let rows = relation.read_rows(key.as_ref(), catalog, host)?;
                return usage.select_rows(rows, catalog, host);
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
