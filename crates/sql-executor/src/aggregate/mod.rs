//! Calls of aggregate functions.

mod state;

use std::ops::Range;

use celldb_sql_binder::routine::Routine;
use celldb_sql_planner::plan::{AggregateCall, Callee, Scalar};
use celldb_sql_types::{SqlError, SqlResult, Type, Value, count_steps};

pub(crate) use self::state::{AggregateKind, AggregateState};
use crate::compiler::Compiler;
use crate::execution::Execution;
use crate::expression::{Program, ProgramBuilder};
use crate::registers::{Register, count_list_steps};
use crate::rows::{KeyTable, OrderKey, Sorter, compare_rows};

/// A smaller group is not worth a hash table.
const MIN_HASHED_DISTINCT_BYTES: usize = 4096;

/// The aggregates of one operator.
pub(crate) struct Aggregates {
    /// Computes the filters and the arguments of all calls for an input row.
    pub program: Program,
    calls: Box<[Call]>,
    /// No state allocates memory as rows are added.
    pub has_fixed_size: bool,
}

struct Call {
    kind: AggregateKind,
    filter: Option<Register>,
    /// The arguments, followed by the other sort keys.
    columns: Range<Register>,

    /// Empty unless the call has `DISTINCT`, `ORDER BY` or `WITHIN GROUP`.
    keys: Vec<OrderKey>,
    is_distinct: bool,
    argument_types: Box<[Type]>,
    output: Register,
}

/// The state of one call for one group.
pub(crate) enum CallState<'p> {
    Running(AggregateState),
    /// The rows so far. They are aggregated at the end of the group.
    Sorting(Option<Box<SortedInput<'p>>>),
}

pub(crate) struct SortedInput<'p> {
    sorter: Sorter<'p>,
    /// With `DISTINCT`, some of the sorter's rows. Their duplicates need not be sorted.
    seen_rows: KeyTable<'p>,
}

pub(crate) fn find_aggregate_kind(callee: &Callee) -> SqlResult<AggregateKind> {
    match callee.routine {
        Routine::Function(function) => AggregateKind::new(function, &callee.argument_types),
        _ if let Some(function_id) = callee.get_user_function_id() => {
            Ok(AggregateKind::User { function_id, type_arguments: callee.get_type_arguments() })
        }
        _ => Err(SqlError::internal(format!("{} is not an aggregate", callee.get_name()))),
    }
}

impl Call {
    fn new(call: &AggregateCall, builder: &mut ProgramBuilder) -> SqlResult<Self> {
        let mut columns: Vec<&Scalar> = call.arguments.iter().collect();
        let mut keys = Vec::new();
        for key in &call.order_by {
            let index = columns.iter().position(|&column| *column == key.value);
            keys.push(OrderKey {
                index: index.unwrap_or(columns.len()),
                data_type: key.value.data_type,
                is_descending: key.is_descending,
                is_nulls_first: key.is_nulls_first,
            });
            columns.extend(index.is_none().then_some(&key.value));
        }
        for (index, &Scalar { data_type, .. }) in call.arguments.iter().enumerate() {
            if call.is_distinct && keys.iter().all(|key| key.index != index) {
                keys.push(OrderKey {
                    index,
                    data_type,
                    is_descending: false,
                    is_nulls_first: false,
                });
            }
        }
        let filter = call.filter.as_ref().map(|filter| builder.add_value(filter));
        Ok(Self {
            kind: find_aggregate_kind(&call.callee)?,
            filter,
            columns: builder.add_guarded(filter, |builder| builder.add_values(columns)),
            argument_types: call.arguments.iter().map(|argument| argument.data_type).collect(),
            keys,
            is_distinct: call.is_distinct,
            output: call.output.get_index(),
        })
    }

    fn add_sorted_row<'p>(
        &'p self,
        input: &mut Option<Box<SortedInput<'p>>>,
        row: &[Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        count_steps(row.len())?;
        let space = execution.get_space();
        let SortedInput { sorter, seen_rows } = &mut **input.get_or_insert_with(|| {
            let sorter = Sorter::new(row.len(), &self.keys, usize::MAX, space);
            Box::new(SortedInput { sorter, seen_rows: KeyTable::new(&self.argument_types) })
        });
        if self.is_distinct && sorter.get_byte_count() > MIN_HASHED_DISTINCT_BYTES {
            if space.should_spill(2 * seen_rows.get_byte_count()) {
                seen_rows.clear();
            }
            if !seen_rows.add(row[..self.argument_types.len()].iter())? {
                return Ok(());
            }
        }
        sorter.push(|index| &row[index], &execution.environment)
    }

    fn aggregate_sorted_rows(
        &self,
        input: Option<Box<SortedInput>>,
        execution: &Execution,
    ) -> SqlResult<Value> {
        let (mut state, context) = (self.kind.create_state(), &execution.environment);
        if let Some(input) = input {
            let (mut rows, mut previous_row) = (input.sorter.finish(context)?, Vec::new());
            while let Some(row) = rows.fetch_row(context)? {
                if self.is_distinct {
                    if !previous_row.is_empty()
                        && compare_rows(row, &previous_row, &self.keys, context).is_eq()
                    {
                        continue;
                    }
                    previous_row.resize(row.len(), Value::Null);
                    previous_row.iter_mut().zip(row).for_each(|(copy, value)| copy.assign(value));
                }
                self.kind.add_row(&mut state, &row[..self.argument_types.len()], context)?;
            }
        }
        self.kind.get_result(&mut state, context)
    }
}

impl Aggregates {
    pub fn new(calls: &[AggregateCall], compiler: &mut Compiler) -> SqlResult<Self> {
        let mut builder = compiler.create_builder();
        let calls: Box<[_]> =
            calls.iter().map(|call| Call::new(call, &mut builder)).collect::<SqlResult<_>>()?;
        let has_fixed_size =
            calls.iter().all(|call| call.keys.is_empty() && call.kind.has_fixed_size());
        Ok(Self { program: builder.finish(), calls, has_fixed_size })
    }

    pub fn get_call_count(&self) -> usize {
        self.calls.len()
    }

    /// Returns the registers that [`add_row`](Self::add_row) reads.
    pub fn list_inputs(&self) -> impl Iterator<Item = Register> {
        self.calls.iter().flat_map(|call| call.columns.clone().chain(call.filter))
    }

    pub fn create_states(&self) -> impl Iterator<Item = CallState<'_>> {
        self.calls.iter().map(|call| match call.keys.is_empty() {
            true => CallState::Running(call.kind.create_state()),
            false => CallState::Sorting(None),
        })
    }

    /// Adds the row for which `program` has run.
    #[inline]
    pub fn add_row<'p>(
        &'p self,
        states: &mut [CallState<'p>],
        registers: &[Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        let context = &execution.environment;
        count_list_steps(self.calls.len())?;
        for (call, state) in self.calls.iter().zip(states) {
            if call.filter.is_some_and(|filter| !matches!(registers[filter], Value::Bool(true))) {
                continue;
            }
            let row = &registers[call.columns.clone()];
            match state {
                CallState::Running(state) => call.kind.add_row(state, row, context)?,
                CallState::Sorting(input) => call.add_sorted_row(input, row, execution)?,
            }
        }
        Ok(())
    }

    /// Ends a group.
    pub fn write_results(
        &self,
        states: &mut [CallState],
        registers: &mut [Value],
        execution: &Execution,
    ) -> SqlResult<()> {
        for (call, state) in self.calls.iter().zip(states) {
            registers[call.output] = match std::mem::replace(state, CallState::Sorting(None)) {
                CallState::Running(mut state) => {
                    call.kind.get_result(&mut state, &execution.environment)?
                }
                CallState::Sorting(input) => call.aggregate_sorted_rows(input, execution)?,
            };
        }
        Ok(())
    }
}

impl CallState<'_> {
    pub fn get_heap_size(&self) -> usize {
        match self {
            Self::Running(state) => state.get_heap_size(),
            Self::Sorting(None) => 0,
            Self::Sorting(Some(input)) => {
                2 * size_of::<SortedInput>()
                    + input.sorter.get_byte_count()
                    + input.seen_rows.get_byte_count()
            }
        }
    }
}
