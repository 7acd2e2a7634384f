//! The query that finds the existing rows that a modification works on.

use std::collections::BTreeSet;

use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use super::Executor;
use super::evaluate::Inputs;
use super::procedural::Schedule;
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

    /// Returns the first row.
    pub fn find_row(&self, executor: Executor, inputs: &Inputs) -> SqlResult<Option<FoundRow>> {
        let mut cursor = executor.open_query(&self.query, inputs)?;
        if !cursor.advance()? {
            return Ok(None);
        }
        let mut row = self.create_row();
        let types = self.query.column_types.iter().enumerate();
        self.fill_row(&mut row, types.map(|(index, &data_type)| cursor.read(index, data_type)))?;
        Ok(Some(row))
    }

    /// Finds all rows before it passes one to `visit`, so that its writes cannot affect the search.
    pub fn visit_rows(
        &self,
        executor: Executor,
        inputs: &Inputs,
        mut visit: impl FnMut(&FoundRow) -> SqlResult<()>,
    ) -> SqlResult<()> {
        let (outputs, schedule) = self.collect_outputs(executor, inputs)?;
        let (row_count, mut outputs) =
            (outputs.len() / self.query.column_types.len(), outputs.into_iter());
        let mut row = self.create_row();
        for row_index in 0..row_count {
            self.fill_row(&mut row, outputs.by_ref().take(self.query.column_types.len()).map(Ok))?;
            schedule.enter_row(row_index);
            visit(&row)?;
        }
        schedule.reset_positions();
        Ok(())
    }

    /// Returns the outputs of all rows, concatenated.
    fn collect_outputs(
        &self,
        executor: Executor,
        inputs: &Inputs,
    ) -> SqlResult<(Vec<Value>, Schedule)> {
        let mut cursor = executor.open_query(&self.query, inputs)?;
        let (mut outputs, mut budget) = (Vec::new(), MemoryBudget::default());
        let mut source = executor.environment.begin_source();
        while cursor.advance()? {
            source.finish_row();
            for (index, &data_type) in self.query.column_types.iter().enumerate() {
                let value = cursor.read(index, data_type)?;
                budget.charge_bytes(value.get_size())?;
                outputs.push(value);
            }
        }
        Ok((outputs, source.into_schedule()))
    }

    fn create_row(&self) -> FoundRow {
        FoundRow { rowid: 0, values: vec![Value::Null; self.column_count] }
    }

    fn fill_row(
        &self,
        row: &mut FoundRow,
        mut outputs: impl Iterator<Item = SqlResult<Value>>,
    ) -> SqlResult<()> {
        let Some(Value::Int(rowid)) = outputs.next().transpose()? else {
            return Err(SqlError::internal("a row has no rowid"));
        };
        row.rowid = rowid;
        row.values.truncate(self.column_count);
        for (&column_index, value) in self.column_indexes.iter().zip(&mut outputs) {
            row.values[column_index] = value?;
        }
        outputs.try_for_each(|value| value.map(|value| row.values.push(value)))
    }
}
