//! The result of each window function for one row.

use std::ops::Range;

use celldb_sql_planner::plan::{Scalar, WindowCall};
use celldb_sql_types::{SqlResult, Type, Value, count_steps, sql_error};

use super::frame::{Frame, FrameState};
use super::partition::PartitionRows;
use crate::aggregate::{AggregateKind, AggregateState, find_aggregate_kind};
use crate::expression::{Evaluation, ProgramBuilder};
use crate::registers::{Register, add_column};
use crate::rows::SpoolReader;

pub(super) struct Call {
    function: Function,
    /// Positions in a stored row.
    arguments: Range<usize>,
    /// The first argument, if it is evaluated only for the rows that are read. It is then not stored.
    deferred_argument: Option<Evaluation>,
    filter_index: Option<usize>,
    frame: Frame,
    output: Register,
}

#[derive(Clone, Copy)]
enum Function {
    RowNumber,
    Rank,
    DenseRank,
    PercentRank,
    CumulativeDistribution,
    Ntile,
    /// `lead` has the direction 1, and `lag` -1.
    Shift {
        direction: i64,
    },
    /// `nth_value` and `first_value`.
    NthValue,
    LastValue,
    Aggregate(AggregateKind),
}

/// The state of a call in one partition.
pub(super) struct CallState<'p> {
    call: &'p Call,
    frame: FrameState<'p>,
    /// The rows of the previous frame, and their aggregate.
    aggregate: Option<(Range<usize>, AggregateState)>,
    reader: SpoolReader,
    removal_reader: SpoolReader,
}

/// Returns the argument of a call that selects one row, if evaluating it for other rows could show.
pub(super) fn find_deferred_argument(call: &WindowCall) -> Option<&Scalar> {
    let selects_row = matches!(
        call.callee.get_name(),
        "lead" | "lag" | "first_value" | "nth_value" | "last_value"
    );
    call.arguments
        .first()
        .filter(|argument| selects_row && (argument.is_volatile() || argument.has_subplan()))
}

impl Call {
    /// Adds the values that the call needs of each row to `builder` and to the stored `columns`.
    pub fn new(
        call: &WindowCall,
        mut frame: Frame,
        deferred_argument: Option<Evaluation>,
        builder: &mut ProgramBuilder,
        columns: &mut Vec<Register>,
    ) -> SqlResult<Self> {
        let function = match call.callee.get_name() {
            "row_number" => Function::RowNumber,
            "rank" => Function::Rank,
            "dense_rank" => Function::DenseRank,
            "percent_rank" => Function::PercentRank,
            "cume_dist" => Function::CumulativeDistribution,
            "ntile" => Function::Ntile,
            "lead" => Function::Shift { direction: 1 },
            "lag" => Function::Shift { direction: -1 },
            "first_value" | "nth_value" => Function::NthValue,
            "last_value" => Function::LastValue,
            _ => Function::Aggregate(find_aggregate_kind(&call.callee)?),
        };
        frame.add_boundaries(&call.frame, builder, columns);
        let filter = call.filter.as_ref().map(|filter| builder.add_value(filter));
        let null = Scalar::from_constant(Value::Null, Type::Unknown);
        let arguments = call.arguments.iter().enumerate().map(|(index, argument)| {
            if index == 0 && deferred_argument.is_some() { &null } else { argument }
        });
        let registers = builder.add_guarded(filter, |builder| builder.add_values(arguments));
        let first_index = if registers.len() == 1 {
            add_column(columns, registers.start)
        } else {
            columns.extend(registers.clone());
            columns.len() - registers.len()
        };
        Ok(Self {
            function,
            deferred_argument,
            arguments: first_index..first_index + registers.len(),
            filter_index: filter.map(|filter| add_column(columns, filter)),
            frame,
            output: call.output.get_index(),
        })
    }

    /// Returns the arguments in `row`, unless the filter excludes it.
    fn find_arguments<'r>(&self, row: &'r [Value]) -> Option<&'r [Value]> {
        let is_included =
            self.filter_index.is_none_or(|index| matches!(row[index], Value::Bool(true)));
        is_included.then(|| &row[self.arguments.clone()])
    }

    /// Returns the second argument in `row`, which is 1 by default, unless it is null.
    fn get_count_argument(&self, row: &[Value]) -> Option<i64> {
        row[self.arguments.clone()].get(1).map_or(Some(1), Value::as_int)
    }
}

impl<'p> CallState<'p> {
    pub fn new(call: &'p Call, rows: &mut PartitionRows) -> SqlResult<Self> {
        let (reader, removal_reader) = Default::default();
        Ok(Self {
            call,
            frame: FrameState::new(&call.frame, rows)?,
            aggregate: None,
            reader,
            removal_reader,
        })
    }

    /// Must be called for the rows of the partition in order.
    pub fn write_result(&mut self, index: usize, rows: &mut PartitionRows) -> SqlResult<()> {
        rows.registers[self.call.output] = self.compute_result(index, rows)?;
        Ok(())
    }

    fn compute_result(&mut self, index: usize, rows: &mut PartitionRows) -> SqlResult<Value> {
        let (call, node) = (self.call, rows.node);
        Ok(match call.function {
            Function::RowNumber => Value::Int(index as i64 + 1),
            Function::Rank => {
                Value::Int(self.frame.find_peer_bound(false, index, rows)? as i64 + 1)
            }
            Function::DenseRank => {
                Value::Int(node.get_group_number(rows.get_current_row(index)?) + 1)
            }
            Function::PercentRank => {
                let other_count = (rows.count_rows(usize::MAX)? - 1).max(1);
                Value::Float8(
                    self.frame.find_peer_bound(false, index, rows)? as f64 / other_count as f64,
                )
            }
            Function::CumulativeDistribution => {
                let row_count = rows.count_rows(usize::MAX)?;
                Value::Float8(
                    self.frame.find_peer_bound(true, index, rows)? as f64 / row_count as f64,
                )
            }
            Function::Ntile => match self.read_argument(Some(0), rows)?.as_int() {
                Some(bucket_count) => {
                    find_bucket(index, rows.count_rows(usize::MAX)?, bucket_count)?
                }
                None => Value::Null,
            },
            Function::Shift { direction } => {
                let Some(distance) = call.get_count_argument(rows.get_current_row(index)?) else {
                    return Ok(Value::Null);
                };
                match index.checked_add_signed((direction * distance) as isize) {
                    Some(target) if rows.has_row(target)? => {
                        self.read_argument(Some(target), rows)?
                    }
                    _ => {
                        let arguments = &rows.get_current_row(index)?[call.arguments.clone()];
                        arguments.get(2).map_or(Value::Null, Value::copy)
                    }
                }
            }
            Function::NthValue => match call.get_count_argument(rows.get_current_row(index)?) {
                None => Value::Null,
                Some(..=0) => {
                    return Err(sql_error!(
                        INVALID_ARGUMENT_FOR_NTH_VALUE,
                        "argument of nth_value must be greater than zero"
                    ));
                }
                Some(number) => {
                    let [first, second, third] =
                        self.frame.find_rows(index, number as usize, rows)?;
                    self.read_argument(
                        first.chain(second).chain(third).nth(number as usize - 1),
                        rows,
                    )?
                }
            },
            Function::LastValue => {
                let [first, second, third] = self.frame.find_rows(index, usize::MAX, rows)?;
                self.read_argument(first.chain(second).chain(third).next_back(), rows)?
            }
            Function::Aggregate(kind) => self.compute_aggregate(kind, index, rows)?,
        })
    }

    /// Returns the first argument in the row at `index`, or null.
    fn read_argument(
        &mut self,
        index: Option<usize>,
        rows: &mut PartitionRows,
    ) -> SqlResult<Value> {
        let Some(index) = index else { return Ok(Value::Null) };
        if let Some(argument) = &self.call.deferred_argument {
            rows.load_row(index)?;
            return Ok(argument.evaluate(rows.registers, rows.execution)?.copy());
        }
        Ok(rows.spool.get_row(index, &mut self.reader)?[self.call.arguments.start].copy())
    }

    fn compute_aggregate(
        &mut self,
        kind: AggregateKind,
        index: usize,
        rows: &mut PartitionRows,
    ) -> SqlResult<Value> {
        let [first, second, third] = self.frame.find_rows(index, usize::MAX, rows)?;
        let (is_contiguous, context) =
            (second.is_empty() && third.is_empty(), &rows.execution.environment);
        let (next_index, mut state) = self
            .shrink_previous_frame(kind, &first, rows)?
            .unwrap_or_else(|| (first.start, kind.create_state()));
        for row_index in (next_index..first.end).chain(second).chain(third) {
            count_steps(1)?;
            if let Some(arguments) =
                self.call.find_arguments(rows.spool.get_row(row_index, &mut self.reader)?)
            {
                kind.add_row(&mut state, arguments, context)?;
            }
        }
        let result = kind.get_result(&mut state, context);
        self.aggregate = is_contiguous.then_some((first, state));
        result
    }

    /// Returns the end and the aggregate of a prefix of `frame`, if removing rows from the previous
    /// frame gives one.
    fn shrink_previous_frame(
        &mut self,
        kind: AggregateKind,
        frame: &Range<usize>,
        rows: &PartitionRows,
    ) -> SqlResult<Option<(usize, AggregateState)>> {
        let Some((previous, mut state)) = self.aggregate.take() else { return Ok(None) };
        if !previous.contains(&frame.start) || previous.end > frame.end {
            return Ok(None);
        }
        for row_index in previous.start..frame.start {
            count_steps(1)?;
            let row = rows.spool.get_row(row_index, &mut self.removal_reader)?;
            if let Some(arguments) = self.call.find_arguments(row)
                && !kind.try_remove_row(&mut state, arguments, &rows.execution.environment)?
            {
                return Ok(None);
            }
        }
        Ok(Some((previous.end, state)))
    }
}

/// The first buckets have one row more than the others.
fn find_bucket(index: usize, row_count: usize, bucket_count: i64) -> SqlResult<Value> {
    if bucket_count <= 0 {
        return Err(sql_error!(
            INVALID_ARGUMENT_FOR_NTILE,
            "argument of ntile must be greater than zero"
        ));
    }
    let (size, large_count) =
        (row_count / bucket_count as usize, row_count % bucket_count as usize);
    let bucket_index = match index.checked_sub(large_count * (size + 1)) {
        Some(remaining_count) => large_count + remaining_count / size,
        None => index / (size + 1),
    };
    Ok(Value::Int(bucket_index as i64 + 1))
}
