//! Describes the catalog's tables to the row store.

use std::sync::Arc;

use celldb_sql_binder::tree::Expr;
use celldb_sql_binder::{Binder, Parameters};
use celldb_sql_catalog::{Catalog, Index, Oid, Table};
use celldb_sql_types::{
    Context, Cost, SqlError, SqlResult, Term, TermKey, Type, Value, count_steps, run_with_cost,
};
use celldb_transaction::{
    AccessPath, ColumnSchema, ColumnSet, IndexSchema, KeySchema, KeySource, RowExpression,
    TableSchema, TermSource, Uniqueness,
};

use crate::compiler::plan_expressions;
use crate::expression::{RowOperand, RowProgram};

/// The cost of describing a table or an index, in the steps of [`count_steps`].
const STEPS_PER_PART: usize = 32;

/// The result has the indexes that are B-trees of their own, in the order of the table.
pub fn create_table_schema(table: &Table, catalog: &Arc<Catalog>) -> SqlResult<Arc<TableSchema>> {
    count_steps(STEPS_PER_PART * (1 + table.indexes.len()) + table.columns.len())?;
    let columns = table
        .columns
        .iter()
        .map(|column| ColumnSchema { id: column.id as u32, data_type: column.data_type });
    let composite_columns = table.columns.iter().enumerate().filter_map(|(index, column)| {
        Some((index, Arc::new(catalog.find_field_types(column.get_type())?)))
    });
    let indexes =
        table.indexes.iter().filter(|index| index.is_built() && !table.is_rowid_index(index));
    Ok(Arc::new(TableSchema {
        id: table.id,
        is_temporary: catalog.is_temporary(table.id),
        published: catalog.describe_published_table(table).map(Arc::new),
        columns: columns.collect(),
        composite_columns: composite_columns.collect(),
        row_id_column: table.rowid_column_id.map(|id| table.get_column_index(id)).transpose()?,
        indexes: indexes
            .map(|index| create_index_schema(table, index, catalog))
            .collect::<SqlResult<_>>()?,
    }))
}

/// Returns the tree of the index `index_id`, or that of the table itself.
pub(crate) fn find_access_path(
    table: &TableSchema,
    index_id: Option<Oid>,
) -> SqlResult<AccessPath> {
    let Some(index_id) = index_id else { return Ok(AccessPath::Table) };
    let number = table.indexes.iter().position(|index| index.id == index_id);
    number
        .map(AccessPath::Index)
        .ok_or_else(|| SqlError::internal(format!("table {} has no index {index_id}", table.id)))
}

fn create_index_schema(
    table: &Table,
    index: &Index,
    catalog: &Arc<Catalog>,
) -> SqlResult<IndexSchema> {
    let bound = Binder::new(catalog, Parameters::default()).bind_index(table, index)?;
    let (mut keys, mut used_columns) = (Vec::new(), ColumnSet::EMPTY);
    for (key, expr) in index.keys.iter().zip(&bound.keys) {
        let source = match key.get_column_id().map(|id| table.get_column_index(id)).transpose()? {
            Some(column_index) => {
                used_columns.insert(column_index);
                KeySource::Column(column_index)
            }
            None => {
                KeySource::Expression(compile_expression(expr, table, catalog, &mut used_columns)?)
            }
        };
        keys.push(KeySchema {
            source,
            data_type: expr.data_type,
            is_descending: key.is_descending,
        });
    }
    if index.is_inverted() {
        let term_keys =
            index.keys.iter().zip(keys).enumerate().map(|(key_index, (definition, key))| {
                let (class, data_type) = (definition.get_term_class(key.data_type), key.data_type);
                (TermKey { key_index, class, data_type }, key)
            });
        let source = KeySource::Terms(Arc::new(InvertedKeys(term_keys.collect())));
        keys = vec![KeySchema { source, data_type: Type::Int8, is_descending: false }];
    }
    let predicate = bound
        .predicate
        .map(|expr| compile_expression(&expr, table, catalog, &mut used_columns))
        .transpose()?;
    let uniqueness = match (index.is_unique, index.options.are_nulls_equal) {
        (false, _) => Uniqueness::NotUnique,
        (true, false) => Uniqueness::NullsDistinct,
        (true, true) => Uniqueness::NullsNotDistinct,
    };
    Ok(IndexSchema { id: index.id, keys, uniqueness, predicate, used_columns })
}

#[derive(Debug)]
struct InvertedKeys(Vec<(TermKey, KeySchema)>);

impl TermSource for InvertedKeys {
    fn list_terms(&self, row: &[Value], context: &dyn Context) -> SqlResult<Vec<Term>> {
        let mut terms = Vec::new();
        for (term_key, key) in &self.0 {
            term_key.add_terms(&key.evaluate(row, context)?, &mut terms, context)?;
        }
        run_with_cost(Cost::of_sort(terms.len(), Cost::of_bytes(1)), || terms.sort_unstable());
        terms.dedup();
        Ok(terms)
    }
}

fn compile_expression(
    expr: &Expr,
    table: &Table,
    catalog: &Arc<Catalog>,
    used_columns: &mut ColumnSet,
) -> SqlResult<Arc<dyn RowExpression>> {
    let scalar =
        plan_expressions(std::slice::from_ref(expr), Some(table), catalog)?.expressions.remove(0);
    Ok(Arc::new(RowProgram::new(scalar, catalog, |operand| {
        let column_index = operand.as_slot().map_or(0, |slot| slot.get_index());
        used_columns.insert(column_index);
        RowOperand::Column(column_index)
    })))
}
