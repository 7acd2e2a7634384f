//! Finds the partition of a row.

use std::collections::BTreeSet;
use std::sync::Arc;

use celldb_sql_binder::partition::{PartitionMap, get_key};
use celldb_sql_catalog::{Catalog, Oid, Table};
use celldb_sql_types::{Context, SqlError, SqlResult, Value};
use celldb_transaction::{KeySchema, KeySource};
use rustc_hash::FxHashMap;

use crate::table_schema::create_table_schema;

/// Serves all tables with one root.
pub(crate) struct PartitionRouter {
    root_id: Oid,
    /// By the id of each partitioned table.
    levels: FxHashMap<Oid, (Vec<KeySchema>, PartitionMap)>,
    /// The indexes of the columns that any partition key uses.
    pub key_columns: BTreeSet<usize>,
}

/// Where the search for the partition of a row has ended.
pub(crate) enum Route {
    Leaf(Oid),
    /// This partitioned table has no partition for this key.
    Missing(Oid, Vec<Value>),
}

impl PartitionRouter {
    pub fn new(member: &Table, catalog: &Arc<Catalog>) -> SqlResult<Self> {
        let root = catalog.list_ancestors(member).last().unwrap_or(member);
        let (mut levels, mut key_columns) = (FxHashMap::default(), BTreeSet::new());
        let tables = [root].into_iter().chain(catalog.list_descendants(root.id));
        for table in tables.filter(|table| table.is_partitioned()) {
            let index = get_key(table)?.to_index();
            for column_id in table.get_index_column_ids(&index) {
                key_columns.insert(table.get_column_index(column_id)?);
            }
            let schema =
                create_table_schema(&Table { indexes: vec![index], ..table.clone() }, catalog)?;
            let keys = schema.indexes[0].keys.clone();
            levels.insert(table.id, (keys, PartitionMap::new(table, catalog)?));
        }
        Ok(Self { root_id: root.id, levels, key_columns })
    }

    /// Returns whether `row` is within the bounds of the table `table_id` and of its ancestors.
    pub fn contains_row(
        &self,
        table_id: Oid,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<bool> {
        let route = self.descend_until(self.root_id, Some(table_id), row, context)?;
        Ok(matches!(route, Route::Leaf(id) if id == table_id))
    }

    /// Searches the descendants of `table_id`.
    pub fn route_row(
        &self,
        table_id: Oid,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<Route> {
        self.descend_until(table_id, None, row, context)
    }

    fn descend_until(
        &self,
        mut table_id: Oid,
        last_id: Option<Oid>,
        row: &[Value],
        context: &dyn Context,
    ) -> SqlResult<Route> {
        while let Some((keys, map)) =
            self.levels.get(&table_id).filter(|_| Some(table_id) != last_id)
        {
            let compute_value = |key: &KeySchema| match &key.source {
                KeySource::Column(index) => Ok(row[*index].copy()),
                KeySource::Expression(expression) => expression.evaluate(row, context),
                KeySource::Terms(_) => Err(SqlError::internal("a partition key is inverted")),
            };
            let key = match keys[..] {
                [KeySchema { source: KeySource::Column(index), .. }] => &row[index..=index],
                _ => &keys.iter().map(compute_value).collect::<SqlResult<Vec<_>>>()?[..],
            };
            match map.find_partition(key, context)? {
                Some(partition_id) => table_id = partition_id,
                None => return Ok(Route::Missing(table_id, key.to_vec())),
            }
        }
        Ok(Route::Leaf(table_id))
    }
}
