//! `GROUP BY` with a hash table. SQLite sorts all rows instead, however few the groups are.
//!
//! Without statistics the number of groups is unknown. A query therefore starts here, and if its
//! groups exceed the memory limit, which happens before any result, it starts again in SQLite.

mod extract;
mod split;

use std::cmp::Ordering;
use std::hash::Hasher;
use std::rc::Rc;

use celldb_sql_types::{SqlResult, Type, Value, compare_values, hash_value};
use rustc_hash::{FxHashMap, FxHasher};

use self::extract::{Extracted, extract_groupings};
use self::split::{GroupColumn, Split};
use super::Executor;
use super::evaluate::Inputs;
use crate::RowSink;
use crate::environment::Environment;
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::{AggregateState, Callee, has_null};
use crate::tree::{FromItem, Query, QueryBody};

/// For all groupings of a statement. About 20,000 groups of four columns.
const MAX_TABLE_BYTES: usize = 16 << 20;
/// The approximate memory of a [`State`], without the content of its value.
const STATE_BYTES: usize = 128;

#[derive(Debug)]
pub(super) struct HashGrouping {
    groupings: Vec<Grouping>,
    /// Reads the rows of each grouping from the stored table with its index.
    output: SqliteQuery,
}

/// The lowered form of a [`Split`].
#[derive(Debug)]
struct Grouping {
    input: SqliteQuery,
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

enum State {
    First(Value),
    Count(i64),
    /// A new value replaces `value` if it compares to it as `side`.
    Extreme {
        value: Value,
        side: Ordering,
    },
    Aggregate(Box<AggregateState>),
}

struct Group {
    key: Vec<Value>,
    /// One for each column after the key.
    states: Vec<State>,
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
            let Split { input, key_count, columns } = split;
            let input = Lowering { common_tables: &common_tables, ..lowering }
                .lower_query(&Query::from_select(input))?;
            groupings.push(Grouping { input, key_count, columns });
        }
        if groupings.is_empty() {
            return Ok(None);
        }
        let output = Lowering { common_tables: &[], ..lowering }.lower_query(&output)?;
        Ok(Some(Self { groupings, output }))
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
            match grouping.compute_rows(executor, inputs, &mut table_bytes) {
                Ok(Some(rows)) => tables.push(Rc::new(rows)),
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

impl Grouping {
    /// Returns one row for each group, or `None` once `table_bytes` exceeds its limit.
    fn compute_rows(
        &self,
        executor: Executor,
        inputs: &Inputs,
        table_bytes: &mut usize,
    ) -> SqlResult<Option<Vec<Vec<Value>>>> {
        let environment = executor.environment;
        let Some(mut groups) = self.collect_groups(executor, inputs, table_bytes)? else {
            return Ok(None);
        };
        // As after a sort, the order of the result does not depend on the order of the rows.
        groups.sort_by(|left, right| self.compare_keys(&left.key, &right.key, environment));
        groups
            .into_iter()
            .map(|group| group.into_row(environment))
            .collect::<SqlResult<_>>()
            .map(Some)
    }

    fn collect_groups(
        &self,
        executor: Executor,
        inputs: &Inputs,
        table_bytes: &mut usize,
    ) -> SqlResult<Option<Vec<Group>>> {
        let (environment, types) = (executor.environment, &self.input.column_types);
        let mut cursor = executor.open_query(&self.input, inputs)?;
        let mut groups = FxHashMap::<u64, Group>::default();
        let mut row = Vec::new();
        while cursor.advance()? {
            cursor.read_row(types, &mut row)?;
            let key = &row[..self.key_count];
            let mut hash = compute_hash(key, types);
            let group = loop {
                match groups.get_mut(&hash) {
                    Some(group) if self.has_key(group, key, environment) => break group,
                    Some(_) => hash = hash.wrapping_add(1),
                    None => {
                        *table_bytes += self.columns.len() * STATE_BYTES;
                        *table_bytes += row.iter().map(Value::get_size).sum::<usize>();
                        break groups.entry(hash).or_insert(self.create_group(&row)?);
                    }
                }
            };
            for (state, column) in group.states.iter_mut().zip(&self.columns[self.key_count..]) {
                if column.filter.is_none_or(|index| matches!(row[index], Value::Bool(true))) {
                    let range = &column.arguments;
                    let (arguments, types) = (&row[range.clone()], &types[range.clone()]);
                    *table_bytes += state.add_row(arguments, types, environment)?;
                }
            }
            if *table_bytes > MAX_TABLE_BYTES {
                return Ok(None);
            }
        }
        Ok(Some(groups.into_values().collect()))
    }

    fn create_group(&self, row: &[Value]) -> SqlResult<Group> {
        let create_state = |column: &GroupColumn| {
            Ok(match &column.fold {
                Fold::First => State::First(row[column.arguments.start].clone()),
                Fold::Count => State::Count(0),
                Fold::Min => State::Extreme { value: Value::Null, side: Ordering::Less },
                Fold::Max => State::Extreme { value: Value::Null, side: Ordering::Greater },
                Fold::Aggregate(callee) => {
                    State::Aggregate(Box::new(AggregateState::new(Rc::clone(callee))?))
                }
            })
        };
        let states = self.columns[self.key_count..].iter().map(create_state);
        Ok(Group { key: row[..self.key_count].to_vec(), states: states.collect::<SqlResult<_>>()? })
    }

    #[inline]
    fn has_key(&self, group: &Group, key: &[Value], environment: &Environment) -> bool {
        let is_identical = |pair| match pair {
            (&Value::Int(left), &Value::Int(right)) => left == right,
            (Value::Text(left), Value::Text(right)) => left == right,
            _ => false,
        };
        group.key.iter().zip(key).all(is_identical)
            || self.compare_keys(&group.key, key, environment).is_eq()
    }

    fn compare_keys(&self, left: &[Value], right: &[Value], environment: &Environment) -> Ordering {
        let mut orderings = left.iter().zip(right).zip(&self.input.column_types).map(
            // Only an unknown enum label fails, and the values came from storage.
            |((left, right), &data_type)| {
                compare_values(left, right, data_type, environment).unwrap_or(Ordering::Equal)
            },
        );
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }
}

fn compute_hash(key: &[Value], types: &[Type]) -> u64 {
    let mut hasher = FxHasher::default();
    for (value, &data_type) in key.iter().zip(types) {
        hash_value(value, data_type, &mut hasher);
    }
    hasher.finish()
}

impl Group {
    fn into_row(self, environment: &Environment) -> SqlResult<Vec<Value>> {
        let results = self.states.into_iter().map(|state| match state {
            State::First(value) | State::Extreme { value, .. } => Ok(value),
            State::Count(count) => Ok(Value::Int(count)),
            State::Aggregate(mut aggregate) => aggregate.get_result(environment),
        });
        self.key.into_iter().map(Ok).chain(results).collect()
    }
}

impl State {
    /// Returns the number of bytes by which the state has grown.
    fn add_row(
        &mut self,
        arguments: &[Value],
        types: &[Type],
        environment: &Environment,
    ) -> SqlResult<usize> {
        match (self, arguments) {
            (Self::Aggregate(aggregate), _) => {
                let previous_size = aggregate.get_row_size();
                aggregate.add_row(arguments, environment)?;
                return Ok(aggregate.get_row_size().saturating_sub(previous_size));
            }
            (Self::Count(count), _) => *count += i64::from(!has_null(arguments)),
            (Self::Extreme { value, side }, [input])
                if !input.is_null()
                    && (value.is_null()
                        || compare_values(input, value, types[0], environment)? == *side) =>
            {
                let previous = std::mem::replace(value, input.clone());
                return Ok(input.get_size().saturating_sub(previous.get_size()));
            }
            (Self::Extreme { .. } | Self::First(_), _) => {}
        }
        Ok(0)
    }
}
