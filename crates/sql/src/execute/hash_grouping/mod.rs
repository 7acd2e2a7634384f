//! `GROUP BY` with a hash table. SQLite sorts all rows instead, however few the groups are.
//!
//! Without statistics the number of groups is unknown. A query therefore starts here, and if its
//! groups exceed the memory limit, which happens before any result, it starts again in SQLite.
//!
//! Several aggregates of one argument also run here without `GROUP BY`, to decode it only once.

mod extract;
mod split;
mod table;

use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, Type, Value};

use self::extract::{Extracted, extract_groupings};
use self::split::{GroupColumn, Split};
pub(crate) use self::table::GroupTable;
use super::Executor;
use super::evaluate::Inputs;
use super::procedural::{Schedule, StoredRows};
use crate::RowSink;
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::Callee;
use crate::tree::{FromItem, Query, QueryBody};

#[derive(Debug)]
pub(super) struct HashGrouping {
    groupings: Vec<Rc<Grouping>>,
    /// Reads the rows of each grouping from the stored table with its index.
    output: SqliteQuery,
}

/// The lowered form of a [`Split`].
#[derive(Debug)]
struct Grouping {
    input: SqliteQuery,
    input_types: Vec<Type>,
    key_count: usize,
    columns: Vec<GroupColumn>,
}

/// How the rows of a group become one value.
#[derive(Debug)]
enum Fold {
    First,
    Count,
    Min,
    Max,
    Aggregate(Rc<Callee>),
}

impl HashGrouping {
    /// Returns `None` unless `query`, the only step of its statement, has groupings to hash.
    pub fn new(query: &Query, lowering: Lowering) -> SqlResult<Option<Self>> {
        let mut queries = lowering.common_tables.iter().map(|table| &table.query).chain([query]);
        // A second start would repeat the effects of a volatile function.
        if !queries.clone().any(may_have_grouping) || queries.any(Query::is_volatile) {
            return Ok(None);
        }
        let common_tables = [lowering.common_tables, &query.common_tables].concat();
        let (mut output, mut groupings) = (Query { common_tables, ..query.clone() }, Vec::new());
        for Extracted { split, common_tables } in extract_groupings(&mut output) {
            let Split { input, input_types, key_count, columns } = split;
            let input = Lowering { common_tables: &common_tables, ..lowering }
                .lower_query(&Query::from_select(input))?;
            groupings.push(Rc::new(Grouping { input, input_types, key_count, columns }));
        }
        if groupings.is_empty() {
            return Ok(None);
        }
        let output = Lowering { common_tables: &[], ..lowering }.lower_query(&output)?;
        Ok(Some(Self { groupings, output }))
    }

    /// Returns the query that computes the result, and the input of each grouping.
    pub fn get_queries(&self) -> (&SqliteQuery, Vec<&SqliteQuery>) {
        (&self.output, self.groupings.iter().map(|grouping| &grouping.input).collect())
    }

    /// Returns the number of rows passed to `sink`, or `None` if SQLite has to run the query.
    pub fn run(
        &self,
        executor: Executor,
        inputs: &Inputs,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Option<u64>> {
        let (mut tables, mut table_bytes) = (Vec::new(), 0);
        for grouping in &self.groupings {
            match compute_rows(grouping, executor, inputs, &mut table_bytes) {
                Ok(Some(rows)) => tables.push(StoredRows::new(rows, Schedule::default())),
                // The query may never need the value that has caused a data exception.
                Err(error) if !error.state.as_str().starts_with("22") => return Err(error),
                Ok(None) | Err(_) => return Ok(None),
            }
        }
        executor.environment.stored_rows.replace(tables);
        executor.stream_query(&self.output, inputs, sink).map(Some)
    }
}

/// Spares the most common queries the search.
fn may_have_grouping(query: &Query) -> bool {
    let QueryBody::Select(select) = &query.body else { return true };
    select.grouping.is_some() || !matches!(select.from[..], [] | [FromItem::Table { .. }])
}

/// Returns one row for each group, or `None` once `table_bytes` exceeds its limit.
fn compute_rows(
    grouping: &Rc<Grouping>,
    executor: Executor,
    inputs: &Inputs,
    table_bytes: &mut usize,
) -> SqlResult<Option<Vec<Vec<Value>>>> {
    let slot = &executor.environment.group_table;
    slot.replace(Some(Box::new(GroupTable::new(Rc::clone(grouping), *table_bytes))));
    let result = executor.open_query(&grouping.input, inputs).and_then(|mut rows| rows.advance());
    let table = slot.take().ok_or_else(|| SqlError::internal("the group table is missing"))?;
    *table_bytes = table.byte_count;
    let is_full = table.is_full();
    if is_full || result.is_err() {
        table.discard();
        return if is_full { Ok(None) } else { result.map(|_| None) };
    }
    table.into_rows(executor.environment).map(Some)
}
