//! Loops. The rows of `FOR ... IN query` are computed in the same batches as in PostgreSQL.

use std::rc::Rc;
use std::sync::Arc;

use celldb_sql_catalog::Catalog;
use celldb_sql_parser::ast::procedural::{Embedded, Instruction, LoopKind, Target};
use celldb_sql_types::{RowIterator, SqlResult, Type, Value, sql_error};

use super::call::ResumePoint;
use super::control::Flow;
use super::enum_labels::{list_label_renames, update_row_labels};
use super::frame::Columns;
use super::statement::{LimitedSink, Outcome, RowLimit};
use super::{CatalogVersion, Interpreter};
use crate::environment::Environment;
use crate::rows::RowBuffer;
use crate::statement::SuspendedQuery;

/// The sizes of the batches. A call that may commit computes one row at a time.
const FIRST_BATCH_SIZE: usize = 10;
const BATCH_SIZE: usize = 50;

/// The state of a loop, in a form that outlives the transaction.
#[derive(Clone)]
pub(super) enum LoopPosition {
    /// The loop has no state.
    Condition,
    /// `step` is negative for `REVERSE`.
    Integers {
        variable_index: usize,
        next: i64,
        last: i64,
        step: i64,
    },
    Elements {
        elements: Rc<Vec<Value>>,
        element_type: Type,
        next_index: usize,
    },
    /// The rows that remained at the first end of a transaction.
    Rows {
        columns: Columns,
        rows: Rc<RowBuffer>,
        next_index: usize,
    },
}

enum LoopState {
    Position(LoopPosition),
    Query(LoopQuery),
}

struct LoopQuery {
    columns: Columns,
    batch: RowIterator,
    /// Absent for a modification, whose rows are all in `batch`.
    query: Option<SuspendedQuery>,
    catalog_version: CatalogVersion,
    has_started: bool,
}

impl Interpreter<'_> {
    pub(super) fn run_loop<'b>(
        &mut self,
        label: Option<&str>,
        kind: &LoopKind,
        instructions: &'b [Instruction],
    ) -> SqlResult<Flow<'b>> {
        // The rows and the elements of the loop keep the enum labels of `catalog`.
        let (mut state, catalog, mut has_iterated) = match self.resume_points.pop() {
            Some(ResumePoint::Loop(position, catalog)) => {
                (LoopState::Position(position), catalog, true)
            }
            _ => (self.start_loop(label, kind)?, Arc::clone(self.get_catalog()), false),
        };
        let flow = loop {
            if !self.is_resuming() && !self.advance_loop(kind, &mut state, &catalog)? {
                break Flow::Next;
            }
            has_iterated = true;
            match self.run_iteration(&state, instructions)? {
                Flow::Next => {}
                Flow::Exit { label: target, is_continue }
                    if target.is_none() || target == label =>
                {
                    if !is_continue {
                        break Flow::Next;
                    }
                }
                Flow::Suspend => {
                    let position = self.save_position(state, &catalog)?;
                    return Ok(
                        self.pass_flow(Flow::Suspend, || ResumePoint::Loop(position, catalog))
                    );
                }
                flow => break flow,
            }
        };
        if !matches!(kind, LoopKind::Endless | LoopKind::While(_)) {
            self.frame.set_found(has_iterated);
        }
        Ok(flow)
    }

    #[inline]
    fn run_iteration<'b>(
        &mut self,
        state: &LoopState,
        instructions: &'b [Instruction],
    ) -> SqlResult<Flow<'b>> {
        let LoopState::Query(LoopQuery { query: Some(query), .. }) = state else {
            return self.run_instructions(instructions);
        };
        let table_ids = &self.get_state().loop_table_ids;
        let outer_count = table_ids.borrow().len();
        table_ids.borrow_mut().extend(&query.table_ids);
        let result = self.run_instructions(instructions);
        table_ids.borrow_mut().truncate(outer_count);
        result
    }

    fn start_loop(&mut self, label: Option<&str>, kind: &LoopKind) -> SqlResult<LoopState> {
        Ok(LoopState::Position(match kind {
            LoopKind::Endless | LoopKind::While(_) => LoopPosition::Condition,
            LoopKind::Integers { variable, is_reverse, first, last, step } => {
                let (next, last) = (self.evaluate_bound(first)?, self.evaluate_bound(last)?);
                let step = step.as_ref().map_or(Ok(1), |step| self.evaluate_bound(step))?;
                if step <= 0 {
                    return Err(sql_error!(
                        INVALID_PARAMETER_VALUE,
                        "BY value of FOR loop must be greater than zero"
                    ));
                }
                self.frame.qualifier = label.map(Into::into);
                let variable_index = self.frame.declare_value(variable, Type::Int4, Value::Null);
                let step = if *is_reverse { -step } else { step };
                LoopPosition::Integers { variable_index, next, last, step }
            }
            LoopKind::Elements { array, .. } => {
                let (elements, element_type) = self.evaluate_array(array)?;
                LoopPosition::Elements { elements: Rc::new(elements), element_type, next_index: 0 }
            }
            LoopKind::Rows { command, .. } => {
                let Outcome { columns, rows, query, .. } =
                    self.run_command(command, RowLimit::Cursor)?;
                let batch = Box::new(rows.into_iter().map(Ok));
                return Ok(LoopState::Query(LoopQuery {
                    columns,
                    batch,
                    query,
                    catalog_version: self.catalog_version,
                    has_started: false,
                }));
            }
        }))
    }

    /// Assigns the variables of the next iteration, and returns whether there is one.
    #[inline]
    fn advance_loop(
        &mut self,
        kind: &LoopKind,
        state: &mut LoopState,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<bool> {
        use LoopState::{Position, Query};
        match (kind, state) {
            (LoopKind::While(condition), _) => return self.test(condition),
            (_, Position(LoopPosition::Integers { variable_index, next, last, step })) => {
                if (*last - *next) * step.signum() < 0 {
                    return Ok(false);
                }
                self.frame.set_value(*variable_index, Value::Int(*next));
                *next += *step;
            }
            (
                LoopKind::Elements { target, .. },
                Position(LoopPosition::Elements { elements, element_type, next_index }),
            ) => {
                let Some(element) = elements.get(*next_index) else { return Ok(false) };
                *next_index += 1;
                let mut element = element.copy();
                list_label_renames(catalog, self.get_catalog())
                    .update_value(&mut element, *element_type);
                self.assign_target(target, element, (*element_type).into())?;
            }
            (
                LoopKind::Rows { targets, .. },
                Position(LoopPosition::Rows { columns, rows, next_index }),
            ) => {
                let Some(row) = rows.get_rows().get(*next_index) else { return Ok(false) };
                *next_index += 1;
                self.assign_loop_row(targets, columns, row.clone(), catalog)?;
            }
            (LoopKind::Rows { targets, .. }, Query(query)) => {
                return self.assign_next_row(query, targets, catalog);
            }
            _ => {}
        }
        Ok(true)
    }

    /// As in PostgreSQL, a query computes all its remaining rows before its transaction ends.
    fn save_position(&self, state: LoopState, catalog: &Arc<Catalog>) -> SqlResult<LoopPosition> {
        let LoopQuery { columns, query, catalog_version, .. } = match state {
            LoopState::Position(position) => return Ok(position),
            LoopState::Query(query) => query,
        };
        let mut query = query.ok_or_else(|| {
            sql_error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "cannot perform transaction commands inside a cursor loop that is not read-only"
            )
        })?;
        let mut rows = RowBuffer::default();
        query.fetch_rows(&self.create_loop_environment(catalog, catalog_version), &mut rows)?;
        Ok(LoopPosition::Rows { columns, rows: Rc::new(rows), next_index: 0 })
    }

    fn evaluate_bound(&mut self, bound: &Embedded) -> SqlResult<i64> {
        self.evaluate_as(bound, Type::Int4)?.as_int().ok_or_else(|| {
            sql_error!(NULL_VALUE_NOT_ALLOWED, "a bound of a FOR loop cannot be null")
        })
    }

    fn evaluate_array(&mut self, array: &Embedded) -> SqlResult<(Vec<Value>, Type)> {
        let (array, array_type) = self.evaluate(array)?;
        match (array, array_type.data_type) {
            (Value::Array(elements), Type::Array(element)) => Ok((elements, element.get_type())),
            (Value::Null, _) => {
                Err(sql_error!(NULL_VALUE_NOT_ALLOWED, "FOREACH expression must not be null"))
            }
            (_, data_type) => Err(sql_error!(
                DATATYPE_MISMATCH,
                "FOREACH expression must yield an array, not type {data_type}"
            )),
        }
    }

    /// Returns whether there is another row. If there is none at all, the `targets` become null.
    fn assign_next_row(
        &mut self,
        rows: &mut LoopQuery,
        targets: &[Target],
        catalog: &Arc<Catalog>,
    ) -> SqlResult<bool> {
        let is_first = !std::mem::replace(&mut rows.has_started, true);
        let mut row = rows.batch.next();
        if let (None, Some(query)) = (&row, &mut rows.query) {
            let batch_size = match (self.is_atomic, is_first) {
                (false, _) => 1,
                (true, true) => FIRST_BATCH_SIZE,
                (true, false) => BATCH_SIZE,
            };
            let mut sink =
                LimitedSink { rows: RowBuffer::default(), limit: RowLimit::Fetch(batch_size) };
            query.fetch_rows(
                &self.create_loop_environment(catalog, rows.catalog_version),
                &mut sink,
            )?;
            rows.batch = sink.rows.into_row_iterator();
            row = rows.batch.next();
        }
        let has_row = row.is_some();
        if has_row || is_first {
            self.assign_loop_row(
                targets,
                &rows.columns,
                row.transpose()?.unwrap_or_default(),
                catalog,
            )?;
        }
        Ok(has_row)
    }

    fn assign_loop_row(
        &mut self,
        targets: &[Target],
        columns: &Columns,
        mut row: Vec<Value>,
        catalog: &Arc<Catalog>,
    ) -> SqlResult<()> {
        update_row_labels(&mut row, columns, &list_label_renames(catalog, self.get_catalog()));
        self.assign_row(targets, columns, row)
    }

    /// A query that began with `catalog` must decode rows with the enum labels that its plan has.
    fn create_loop_environment<'e>(
        &'e self,
        catalog: &'e Arc<Catalog>,
        catalog_version: CatalogVersion,
    ) -> Environment<'e> {
        match list_label_renames(catalog, self.get_catalog()).is_empty() {
            true => self.create_environment(),
            false => Environment { catalog, catalog_version, ..self.create_environment() },
        }
    }
}
