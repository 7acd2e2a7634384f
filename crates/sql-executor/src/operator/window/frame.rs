//! Window frames. As in PostgreSQL, neither end of a frame ever moves back.

use std::ops::Range;

use celldb_sql_planner::plan::{self, FrameBound, FrameExclusion, FrameUnit};
use celldb_sql_types::{Interval, SqlResult, Type, Value, compare_values, sql_error};

use super::partition::{Marker, PartitionRows};
use crate::compiler::Compiler;
use crate::expression::{Evaluation, ProgramBuilder};
use crate::registers::{Register, add_column};
use crate::rows::compare_keys;

pub(super) struct Frame {
    unit: FrameUnit,
    /// The start and the end.
    bounds: [Bound; 2],
    exclusion: FrameExclusion,
}

enum Bound {
    PartitionStart,
    PartitionEnd,
    CurrentRow,
    Offset {
        distance: Evaluation,
        is_preceding: bool,
        /// For a `RANGE` that is not over integers, the position in a stored row of the order key's value at this bound.
        boundary_index: Option<usize>,
    },
}

/// The position of a frame in one partition.
pub(super) struct FrameState<'p> {
    frame: &'p Frame,
    /// The signed number of rows or groups from the current one to each bound.
    distances: [i64; 2],
    markers: [Marker; 2],
    peer_markers: [Marker; 2],
}

impl Compiler<'_> {
    pub(super) fn compile_frame(&mut self, frame: &plan::Frame) -> Frame {
        let bounds = [&frame.start, &frame.end].map(|bound| match bound {
            FrameBound::UnboundedPreceding => Bound::PartitionStart,
            FrameBound::UnboundedFollowing => Bound::PartitionEnd,
            FrameBound::CurrentRow => Bound::CurrentRow,
            FrameBound::Preceding(offset) | FrameBound::Following(offset) => Bound::Offset {
                distance: self.compile_value(&offset.distance),
                is_preceding: matches!(bound, FrameBound::Preceding(_)),
                boundary_index: None,
            },
        });
        Frame { unit: frame.unit, bounds, exclusion: frame.exclusion }
    }
}

impl Frame {
    /// Makes the boundaries of `source`, from which the frame is compiled, stored `columns`.
    pub fn add_boundaries(
        &mut self,
        source: &plan::Frame,
        builder: &mut ProgramBuilder,
        columns: &mut Vec<Register>,
    ) {
        for (bound, source) in self.bounds.iter_mut().zip([&source.start, &source.end]) {
            if let Bound::Offset { boundary_index, .. } = bound
                && let FrameBound::Preceding(offset) | FrameBound::Following(offset) = source
                && let Some(boundary) = &offset.boundary
            {
                *boundary_index = Some(add_column(columns, builder.add_value(boundary)));
            }
        }
    }
}

impl<'p> FrameState<'p> {
    pub fn new(frame: &'p Frame, rows: &mut PartitionRows) -> SqlResult<Self> {
        let mut distances = [0; 2];
        for (index, name) in ["starting", "ending"].into_iter().enumerate() {
            if let Bound::Offset { distance, is_preceding, .. } = &frame.bounds[index] {
                let count = evaluate_distance(distance, name, frame.unit, rows)?;
                distances[index] = if *is_preceding { -count } else { count };
            }
        }
        Ok(Self { frame, distances, markers: Default::default(), peer_markers: Default::default() })
    }

    /// Returns the index of the first peer of the current row, or with `is_end`, that after the last.
    pub fn find_peer_bound(
        &mut self,
        is_end: bool,
        current_index: usize,
        rows: &mut PartitionRows,
    ) -> SqlResult<usize> {
        self.peer_markers[usize::from(is_end)].advance_to_group(current_index, is_end.into(), rows)
    }

    /// Returns the rows of the frame, as three ranges. The last two are empty without an exclusion.
    /// The result may end after `needed_count` rows.
    pub fn find_rows(
        &mut self,
        current_index: usize,
        needed_count: usize,
        rows: &mut PartitionRows,
    ) -> SqlResult<[Range<usize>; 3]> {
        let start = self.find_bound(false, current_index, usize::MAX, rows)?;
        let is_contiguous = self.frame.exclusion == FrameExclusion::NoOthers;
        let max_end = if is_contiguous { start.saturating_add(needed_count) } else { usize::MAX };
        let end = self.find_bound(true, current_index, max_end, rows)?.max(start);
        let current_row = current_index..current_index + 1;
        let excluded = match self.frame.exclusion {
            FrameExclusion::NoOthers => return Ok([start..end, 0..0, 0..0]),
            FrameExclusion::CurrentRow => current_row.clone(),
            FrameExclusion::Group | FrameExclusion::Ties => {
                self.find_peer_bound(false, current_index, rows)?
                    ..self.find_peer_bound(true, current_index, rows)?
            }
        };
        let kept = if self.frame.exclusion == FrameExclusion::Ties { current_row } else { 0..0 };
        let ranges = [0..excluded.start, kept, excluded.end..end];
        Ok(ranges.map(|range| range.start.clamp(start, end)..range.end.clamp(start, end)))
    }

    fn find_bound(
        &mut self,
        is_end: bool,
        current_index: usize,
        max_index: usize,
        rows: &mut PartitionRows,
    ) -> SqlResult<usize> {
        let side = usize::from(is_end);
        let (marker, distance) =
            (&mut self.markers[side], self.distances[side].saturating_add(is_end.into()));
        marker.max_index = Some(max_index);
        match (&self.frame.bounds[side], rows.node.range_key) {
            (Bound::PartitionStart, _) => Ok(0),
            (Bound::PartitionEnd, _) => rows.count_rows(max_index),
            (&Bound::Offset { boundary_index: Some(boundary_index), .. }, Some(key)) => {
                let context = &rows.execution.environment;
                let row = rows.get_current_row(current_index)?;
                let (boundary, current_key) = (row[boundary_index].copy(), row[key.index].copy());
                marker.advance_while(rows, |row| {
                    let value = &row[key.index];
                    // An infinite offset from the opposite infinity reaches every number.
                    let boundary = match is_nan(&boundary) && !is_nan(&current_key) {
                        true if !value.is_null() && !is_nan(value) => value,
                        true => &current_key,
                        false => &boundary,
                    };
                    let ordering = compare_keys(value, boundary, &key, context);
                    ordering.is_lt() || (is_end && ordering.is_eq())
                })
            }
            (Bound::Offset { .. }, Some(key)) if self.frame.unit == FrameUnit::Range => {
                let Some(current_key) = rows.get_current_row(current_index)?[key.index].as_int()
                else {
                    return marker.advance_to_group(current_index, is_end.into(), rows);
                };
                let (limit, sign) = (
                    i128::from(self.distances[side]) + i128::from(is_end),
                    if key.is_descending { -1 } else { 1 },
                );
                marker.advance_while(rows, |row| match row[key.index].as_int() {
                    Some(value) => sign * (i128::from(value) - i128::from(current_key)) < limit,
                    None => key.is_nulls_first,
                })
            }
            _ if self.frame.unit == FrameUnit::Rows => rows
                .count_rows(current_index.saturating_add_signed(distance as isize).min(max_index)),
            _ => marker.advance_to_group(current_index, distance, rows),
        }
    }
}

/// Checks an offset, and returns it if it is an integer.
fn evaluate_distance(
    distance: &Evaluation,
    bound_name: &str,
    unit: FrameUnit,
    rows: &mut PartitionRows,
) -> SqlResult<i64> {
    let value = distance.evaluate(rows.registers, rows.execution)?;
    let is_valid = match value {
        Value::Null => {
            return Err(sql_error!(
                NULL_VALUE_NOT_ALLOWED,
                "frame {bound_name} offset must not be null"
            ));
        }
        Value::Int(count) => *count >= 0,
        Value::Float4(number) => *number >= 0.0,
        Value::Float8(number) => *number >= 0.0,
        Value::Numeric(number) => !number.is_nan() && *number >= 0.into(),
        _ => {
            let zero = Value::Interval(Interval { months: 0, days: 0, micros: 0 });
            compare_values(value, &zero, Type::Interval, &rows.execution.environment)?.is_ge()
        }
    };
    match (is_valid, unit) {
        (true, _) => Ok(value.as_int().unwrap_or_default()),
        (false, FrameUnit::Range) => Err(sql_error!(
            INVALID_PRECEDING_OR_FOLLOWING_SIZE,
            "invalid preceding or following size in window function"
        )),
        (false, _) => Err(sql_error!(
            INVALID_PRECEDING_OR_FOLLOWING_SIZE,
            "frame {bound_name} offset must not be negative"
        )),
    }
}

fn is_nan(value: &Value) -> bool {
    match value {
        Value::Float4(number) => number.is_nan(),
        Value::Float8(number) => number.is_nan(),
        Value::Numeric(number) => number.is_nan(),
        _ => false,
    }
}
