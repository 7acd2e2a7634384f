//! The groups of one run of a [`Grouping`].

use std::cmp::Ordering;
use std::hash::Hasher;
use std::rc::Rc;

use celldb_sql_types::{
    SqlResult, Type, Value, compare_values, count_steps, hash_value, sql_error,
};
use rustc_hash::{FxHashMap, FxHasher};

use super::split::GroupColumn;
use super::{Fold, Grouping};
use crate::environment::Environment;
use crate::routine::{AggregateState, has_null};

/// For all groupings of a statement. About 20,000 groups of four columns.
const MAX_TABLE_BYTES: usize = 16 << 20;
/// The approximate memory of a [`State`], without the content of its value.
const STATE_BYTES: usize = 128;
/// To finish or free one column of a group, which is rarely in the CPU's cache.
const STEPS_PER_COLUMN: usize = 4;

pub(crate) struct GroupTable {
    grouping: Rc<Grouping>,
    /// A group whose hash is in use has the next free one.
    groups: FxHashMap<u64, Group>,
    /// The current input row, whose strings the next one reuses.
    row: Vec<Value>,
    /// Includes the earlier groupings of the statement.
    pub(super) byte_count: usize,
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

impl GroupTable {
    pub(super) fn new(grouping: Rc<Grouping>, byte_count: usize) -> Self {
        let row = vec![Value::Null; grouping.input_types.len()];
        Self { grouping, groups: FxHashMap::default(), row, byte_count }
    }

    pub(super) fn is_full(&self) -> bool {
        self.byte_count > MAX_TABLE_BYTES
    }

    /// Returns the values that [`GroupTable::add_row`] reads, for the caller to set.
    #[inline]
    pub fn get_row_mut(&mut self) -> impl Iterator<Item = (&mut Value, Type)> {
        self.row.iter_mut().zip(self.grouping.input_types.iter().copied())
    }

    /// Fails once the table [is full](GroupTable::is_full).
    #[inline]
    pub fn add_row(&mut self, environment: &Environment) -> SqlResult<()> {
        let Self { grouping, groups, row, byte_count } = self;
        let (key, types) = (&row[..grouping.key_count], &grouping.input_types);
        let mut hash = compute_hash(key, types);
        let group = loop {
            match groups.get_mut(&hash) {
                Some(group) if grouping.has_key(group, key, environment) => break group,
                Some(_) => hash = hash.wrapping_add(1),
                None => {
                    *byte_count += grouping.get_initial_size(row);
                    break groups.entry(hash).or_insert(grouping.create_group(row)?);
                }
            }
        };
        for (state, column) in group.states.iter_mut().zip(&grouping.columns[key.len()..]) {
            if column.filter.is_none_or(|index| matches!(row[index], Value::Bool(true))) {
                let range = &column.arguments;
                *byte_count +=
                    state.add_row(&row[range.clone()], &types[range.start..], environment)?;
            }
        }
        if self.is_full() {
            return Err(sql_error!(
                PROGRAM_LIMIT_EXCEEDED,
                "the groups exceed {MAX_TABLE_BYTES} bytes"
            ));
        }
        Ok(())
    }

    pub(super) fn into_rows(self, environment: &Environment) -> SqlResult<Vec<Vec<Value>>> {
        let (grouping, mut groups) = (self.grouping, Vec::from_iter(self.groups.into_values()));
        if groups.is_empty() && grouping.key_count == 0 {
            groups.push(grouping.create_group(&self.row)?);
        }
        // As after a sort, the order of the result does not depend on the order of the rows.
        groups.sort_by(|left, right| {
            // An error recurs in the next count.
            count_steps(1).ok();
            grouping.compare_keys(&left.key, &right.key, environment)
        });
        let mut groups = groups.into_iter();
        let rows = groups.by_ref().map(|group| group.into_row(environment)).collect();
        discard_groups(groups);
        rows
    }

    /// Like `drop`, but yields.
    pub(super) fn discard(self) {
        discard_groups(self.groups.into_values());
    }
}

fn discard_groups(groups: impl Iterator<Item = Group>) {
    for group in groups {
        // An error recurs at the next check.
        count_steps(group.get_step_count()).ok();
    }
}

impl Grouping {
    /// Returns the bytes of the group that `row` starts, before [`State::add_row`].
    fn get_initial_size(&self, row: &[Value]) -> usize {
        let copied_columns =
            self.columns.iter().filter(|column| matches!(column.fold, Fold::First));
        let copied_bytes: usize =
            copied_columns.map(|column| row[column.arguments.start].get_size()).sum();
        self.columns.len() * STATE_BYTES + copied_bytes
    }

    #[cold]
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
        let mut orderings = left.iter().zip(right).zip(&self.input_types).map(
            // Only an unknown enum label fails, and the values came from storage.
            |((left, right), &data_type)| {
                compare_values(left, right, data_type, environment).unwrap_or(Ordering::Equal)
            },
        );
        orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
    }
}

#[inline]
fn compute_hash(key: &[Value], types: &[Type]) -> u64 {
    let mut hasher = FxHasher::default();
    for (value, &data_type) in key.iter().zip(types) {
        hash_value(value, data_type, &mut hasher);
    }
    hasher.finish()
}

impl Group {
    fn get_step_count(&self) -> usize {
        (self.key.len() + self.states.len()) * STEPS_PER_COLUMN
    }

    fn into_row(self, environment: &Environment) -> SqlResult<Vec<Value>> {
        count_steps(self.get_step_count())?;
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
    #[inline]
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
