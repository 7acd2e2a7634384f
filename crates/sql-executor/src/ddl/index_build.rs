//! Builds an index from the rows of its table.

use celldb_sql_catalog::physical::list_carried_columns;
use celldb_sql_catalog::{Index, Table};
use celldb_sql_types::{SqlError, SqlResult, Type, Value, sql_error};
use celldb_transaction::{IndexSchema, NewIndex, SchemaChange, TableSchema};

use super::SchemaEditor;
use crate::rows::{OrderKey, Sorter};

impl SchemaEditor<'_> {
    /// Builds `index`, which `table` has. Returns 23505 if it is unique and the rows are not.
    pub(super) fn create_stored_index(
        &self,
        table: &Table,
        index: &Index,
        is_concurrent: bool,
    ) -> SqlResult<()> {
        let schema = &*self.describe_table(table)?;
        let Some(index_number) = schema.indexes.iter().position(|stored| stored.id == index.id)
        else {
            return Ok(());
        };
        let carried_columns = &list_carried_columns(table, index);
        let load_entries = || self.load_entries(table, index, schema, index_number);
        let is_built = if is_concurrent {
            let new_index = NewIndex { table: schema, index_number, carried_columns };
            self.store.build_index_concurrently(
                new_index,
                &load_entries,
                &self.create_environment(),
            )?
        } else {
            self.change_schema(SchemaChange::CreateIndex {
                table: schema,
                index_number,
                carried_columns,
            })?;
            load_entries()?
        };
        if !is_built {
            let error =
                sql_error!(UNIQUE_VIOLATION, "could not create unique index \"{}\"", index.name);
            return Err(error
                .with_table(self.catalog.get_schema_name(table.id), &table.name)
                .with_constraint(&index.name));
        }
        self.validate_exclusion(table, index)
    }

    /// Returns `false` if a unique key is taken.
    fn load_entries(
        &self,
        table: &Table,
        index: &Index,
        schema: &TableSchema,
        index_number: usize,
    ) -> SqlResult<bool> {
        let (used_ids, carried_columns) =
            (table.get_index_column_ids(index), list_carried_columns(table, index));
        let is_read = |column_index: usize| {
            used_ids.contains(&table.columns[column_index].id)
                || carried_columns.iter().any(|carried| carried.column_index == column_index)
        };
        let read_indexes = Vec::from_iter((0..table.columns.len()).filter(|&index| is_read(index)));
        let (stored_index, environment) =
            (&schema.indexes[index_number], self.create_environment());

        // A sorted entry has the keys, the row id and the columns at `read_indexes`.
        let order = list_order_keys(stored_index);
        let mut sorter =
            Sorter::new(order.len() + read_indexes.len(), &order, usize::MAX, &self.state.space);
        let (mut scan, mut key_values) = (self.scan_table(table, is_read)?, Vec::new());
        while let Some((row_id, row)) = scan.fetch_row(&environment)? {
            if !stored_index.includes_row(row, &environment)? {
                continue;
            }
            key_values.clear();
            for key in &stored_index.keys {
                key_values.push(key.evaluate(row, &environment)?);
            }
            key_values.push(Value::Int(row_id));
            let get_value = |index: usize| {
                key_values
                    .get(index)
                    .unwrap_or_else(|| &row[read_indexes[index - key_values.len()]])
            };
            sorter.push(get_value, &environment)?;
        }

        let mut entries = sorter.finish(&environment)?;
        let mut row = vec![Value::Null; table.columns.len()];
        while let Some(entry) = entries.fetch_row(&environment)? {
            let [Value::Int(row_id), values @ ..] = &entry[stored_index.keys.len()..] else {
                return Err(SqlError::internal("a sorted index entry has no row id"));
            };
            read_indexes
                .iter()
                .zip(values)
                .for_each(|(&column_index, value)| row[column_index].clone_from(value));
            if !self.store.load_index_entry(schema, index_number, *row_id, &row, &environment)? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Returns the stored order of the entries of `index`: by the keys, and then by the row id.
fn list_order_keys(index: &IndexSchema) -> Vec<OrderKey> {
    let keys = index
        .keys
        .iter()
        .map(|key| (key.data_type, key.is_descending))
        .chain([(Type::Int8, false)]);
    let create_key = |(index, (data_type, is_descending)): (usize, (Type, bool))| OrderKey {
        index,
        data_type,
        is_descending,
        is_nulls_first: !is_descending,
    };
    keys.enumerate().map(create_key).collect()
}
