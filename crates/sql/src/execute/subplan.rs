//! Runs the [subplans](crate::tree::Subplan) of a statement on demand, and keeps their results.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use celldb_sql_types::{SqlResult, Value};
use rustc_hash::FxHashMap;

use super::Executor;
use super::evaluate::Inputs;
use super::procedural::{Schedule, StoredRows};
use crate::RowSink;
use crate::bind::SharedSource;
use crate::catalog::Catalog;
use crate::environment::Environment;
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::internal::create_too_many_rows_error;
use crate::row_buffer::{MemoryBudget, RowBuffer};
use crate::tree::{self, ColumnRef};

#[derive(Debug)]
pub(super) struct Subplan {
    pub query: SqliteQuery,
    inputs: Vec<ColumnRef>,
    /// See [`tree::Subplan::next_table_index`].
    next_table_index: Option<usize>,
    is_subquery: bool,
}

impl Subplan {
    pub fn new(subplan: tree::Subplan, catalog: &Catalog) -> SqlResult<Self> {
        let tree::Subplan { query, inputs, next_table_index, is_subquery } = subplan;
        let lowering = Lowering { catalog, common_tables: &[] };
        let query = lowering.lower_with_inputs(&query, &|column| inputs.contains(&column))?;
        Ok(Self { query, inputs, next_table_index, is_subquery })
    }
}

/// The subplans of one execution of a statement.
pub(crate) struct SubplanRuns {
    subplans: Rc<[Subplan]>,
    parameters: Vec<Value>,
    /// Parallel to `subplans`.
    results: Vec<RefCell<Results>>,
    /// See [`SubplanRuns::run_before_table`].
    is_running_early: Cell<bool>,
}

#[derive(Default)]
struct Results {
    rows_by_key: FxHashMap<Vec<Option<i64>>, StoredRows>,
    budget: MemoryBudget,
    /// The fields of the last row that have not been read.
    unread_fields: Vec<Option<Value>>,
    /// A step has needed the rows for its own first row, so PostgreSQL has started the query too.
    has_leading_reader: bool,
}

impl SubplanRuns {
    pub(super) fn new(subplans: &Rc<[Subplan]>, parameters: &[Value]) -> Self {
        let results = subplans.iter().map(|_| RefCell::default()).collect();
        Self {
            subplans: Rc::clone(subplans),
            parameters: parameters.to_vec(),
            results,
            is_running_early: Cell::new(false),
        }
    }

    /// Runs the subplans that must precede the stored table `table_index`.
    pub(super) fn run_before_table(
        &self,
        table_index: usize,
        environment: &Environment,
    ) -> SqlResult<()> {
        let mut due: Vec<_> = (0..self.subplans.len())
            .filter(|&index| {
                self.subplans[index].next_table_index.is_some_and(|next| next <= table_index)
            })
            .collect();
        // The common tables of one clause become subplans from the last to the first.
        due.reverse();
        self.is_running_early.set(true);
        let result =
            due.into_iter().try_for_each(|index| self.get_rows(index, &[], environment).map(drop));
        self.is_running_early.set(false);
        result
    }

    /// See [`ROWS`](crate::routine::subplan::ROWS).
    pub fn get_rows(
        &self,
        index: usize,
        arguments: &[Value],
        environment: &Environment,
    ) -> SqlResult<StoredRows> {
        let (inputs, key) = arguments.split_at(self.subplans[index].inputs.len());
        let key: Vec<_> = key.iter().map(Value::as_int).collect();
        if !self.is_running_early.get() && !environment.has_buffered_row() {
            self.results[index].borrow_mut().has_leading_reader = true;
        }
        if let Some(rows) = self.results[index].borrow().rows_by_key.get(&key) {
            return Ok(rows.clone());
        }
        let (rows, schedule) = self.compute_rows(index, inputs, environment)?;
        let results = &mut *self.results[index].borrow_mut();
        results.budget.charge_bytes(size_of_val(&key[..]) + size_of_val(&key))?;
        rows.iter().try_for_each(|row| results.budget.charge(row))?;
        let rows = StoredRows::new(rows, schedule);
        results.rows_by_key.insert(key, rows.clone());
        Ok(rows)
    }

    /// Returns whether a write cannot change the rows of the subplan `index` any more. If it
    /// `locks_rows`, PostgreSQL skips those that change before a reader needs them.
    pub(super) fn has_result(&self, index: usize, locks_rows: bool) -> bool {
        let results = self.results[index].borrow();
        !results.rows_by_key.is_empty() && (results.has_leading_reader || !locks_rows)
    }

    pub fn reset(&self, index: usize) {
        self.results[index].take();
    }

    /// See [`FIELD`](crate::routine::subplan::FIELD).
    pub fn take_field(
        &self,
        index: usize,
        column_index: usize,
        inputs: &[Value],
        environment: &Environment,
    ) -> SqlResult<Value> {
        let take_unread =
            || self.results[index].borrow_mut().unread_fields.get_mut(column_index)?.take();
        if let Some(value) = take_unread() {
            return Ok(value);
        }
        let (mut rows, _) = self.compute_rows(index, inputs, environment)?;
        if rows.len() > 1 {
            return Err(create_too_many_rows_error());
        }
        let column_count = self.subplans[index].query.column_types.len();
        let row = rows.pop().unwrap_or_else(|| vec![Value::Null; column_count]);
        self.results[index].borrow_mut().unread_fields = row.into_iter().map(Some).collect();
        Ok(take_unread().unwrap_or(Value::Null))
    }

    fn compute_rows(
        &self,
        index: usize,
        inputs: &[Value],
        environment: &Environment,
    ) -> SqlResult<(Vec<Vec<Value>>, Schedule)> {
        let subplan = &self.subplans[index];
        let inputs = Inputs {
            parameters: &self.parameters,
            joined: inputs,
            joined_columns: &subplan.inputs,
            ..Inputs::default()
        };
        let executor = Executor { connection: environment.connection, environment };
        let stream_rows =
            |sink: &mut dyn RowSink| executor.stream_query(&subplan.query, &inputs, sink);
        // PostgreSQL computes each row of a `WITH` query when a reader needs it.
        if !subplan.is_subquery {
            let (rows, schedule) = environment.buffer_source(stream_rows)?;
            environment.register_source(&schedule, SharedSource::Subplan(index));
            return Ok((rows, schedule));
        }
        let mut buffer = RowBuffer::default();
        stream_rows(&mut buffer)?;
        Ok((buffer.into_rows(), Schedule::default()))
    }
}
