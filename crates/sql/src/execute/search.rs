//! The query that finds the existing rows that a modification works on.

use std::collections::BTreeSet;

use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::Executor;
use super::evaluate::Inputs;
use crate::catalog::Table;
use crate::lower::{Lowering, SqliteQuery};
use crate::row_buffer::MemoryBudget;
use crate::tree::{ColumnRef, Expr, Field, FromItem, Query, Select, SourceId};

/// A set of indexes into [`Table::columns`].
pub(super) type ColumnSet = BTreeSet<usize>;

/// Returns the columns of the target table that `exprs` refer to.
pub(super) fn find_target_columns<'a>(exprs: impl IntoIterator<Item = &'a Expr>) -> ColumnSet {
    let mut columns = ColumnSet::new();
    for expr in exprs {
        expr.visit(&mut |node| {
            if let Some(ColumnRef {
                source: SourceId::TARGET,
                field: Field::Table { index, .. },
                ..
            }) = node.as_column()
            {
                columns.insert(index);
            }
        });
    }
    columns
}

#[derive(Debug)]
pub(super) struct RowSearch {
    /// Returns the rowid, the columns in `column_indexes`, and then any further values.
    pub query: SqliteQuery,
    column_indexes: Vec<usize>,
    column_count: usize,
}

pub(super) struct FoundRow {
    pub rowid: i64,
    /// One value for each column of the table, which is null if the search did not read it, and
    /// then the search's further values.
    pub values: Vec<Value>,
}

impl RowSearch {
    /// `select` has the conditions, the further outputs and the joined items. It refers to the
    /// table as `source`. If that is not [`SourceId::TARGET`], the target's columns are inputs.
    pub fn new(
        table: &Table,
        source: SourceId,
        columns: &ColumnSet,
        mut select: Select,
        lowering: Lowering,
    ) -> SqlResult<Self> {
        let rowid = Expr::from_column(source, Field::Rowid, Type::Int8, false);
        let table_columns =
            columns.iter().map(|&index| Expr::from_table_column(source, table, index));
        select.outputs.splice(0..0, std::iter::once(rowid).chain(table_columns));
        select.from.insert(0, FromItem::Table { id: source, table_id: table.id });
        let is_input =
            |column: ColumnRef| column.source == SourceId::TARGET && source != SourceId::TARGET;
        let query = lowering.lower_with_inputs(&Query::from_select(select), &is_input)?;
        Ok(Self {
            query,
            column_indexes: columns.iter().copied().collect(),
            column_count: table.columns.len(),
        })
    }

    /// Returns all rows at once, so that the caller's writes cannot affect the search.
    pub fn find_rows(&self, executor: Executor, inputs: &Inputs) -> SqlResult<Vec<FoundRow>> {
        let mut cursor = executor.open_query(&self.query, inputs)?;
        let types = &self.query.column_types;
        let first_further_index = 1 + self.column_indexes.len();
        let (mut rows, mut budget) = (Vec::new(), MemoryBudget::default());
        while cursor.advance()? {
            let Value::Int(rowid) = cursor.read(0, Type::Int8)? else {
                return Err(SqlError::internal("a row has no rowid"));
            };
            let mut values = vec![Value::Null; self.column_count];
            for (output_index, &column_index) in (1..).zip(&self.column_indexes) {
                values[column_index] = cursor.read(output_index, types[output_index])?;
            }
            for (output_index, &data_type) in types.iter().enumerate().skip(first_further_index) {
                values.push(cursor.read(output_index, data_type)?);
            }
            budget.charge(&values)?;
            rows.push(FoundRow { rowid, values });
        }
        Ok(rows)
    }
}
