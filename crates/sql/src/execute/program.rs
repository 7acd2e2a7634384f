//! The executable form of a statement: its steps, and the order in which they run.

use std::rc::Rc;

use celldb_sql_types::{SqlError, SqlResult, Value};

use super::Executor;
use super::evaluate::Inputs;
use super::foreign_key::{KeyEvents, process_events};
use super::hash_grouping::HashGrouping;
use super::merge::MergeClauses;
use super::procedural::StoredRows;
use super::subplan::{Subplan, SubplanRuns};
use super::table_access::{ScanPlan, TableAccess};
use super::trigger::TriggerSet;
use super::write::{StatementState, WritePlan};
use crate::bind::SharedSource;
use crate::catalog::Catalog;
use crate::lower::{Lowering, SqliteQuery};
use crate::plan::Observation;
use crate::row_buffer::OwnedValues;
use crate::tree::{self, CallRestrictions, EarlyEffects, Expr};
use crate::{CursorPosition, RowSink, TableLock, TableLockMode};

#[derive(Debug)]
pub(crate) struct Program {
    /// See [`Findings::eager_calls`](crate::bind::Findings::eager_calls).
    eager_calls: Vec<Expr>,
    /// In order of execution.
    steps: Vec<(Step, Destination)>,
    stored_table_count: usize,
    subplans: Rc<[Subplan]>,
    pub call_restrictions: Box<CallRestrictions>,
    /// Is tried before `steps`, and replaces them if it succeeds.
    hash_grouping: Option<Box<HashGrouping>>,
    /// All steps read the state before the statement, so no write may precede the last read.
    defers_writes: bool,
    /// Run after the main step, which checks their rows.
    merge_clauses: Option<MergeClauses>,
    /// The statement inserts one row of a `COPY`, so a foreign key from the table to itself is
    /// checked with the deferred ones.
    pub is_copy: bool,
    pub table_locks: Vec<TableLock>,
    table_access: Box<TableAccess>,
    /// It calls a function of the user's, or writes a table that has a trigger.
    pub may_run_functions: bool,
}

#[derive(Debug)]
enum Step {
    Query(SqliteQuery),
    Write(Box<WritePlan>),
}

/// Where the rows of a step go.
#[derive(Clone, Copy, Debug)]
enum Destination {
    Client,
    StoredTable(usize),
}

impl Program {
    pub fn new(
        statement: tree::Statement,
        eager_calls: Vec<Expr>,
        catalog: &Catalog,
    ) -> SqlResult<Self> {
        let table_access = Box::new(TableAccess::new(&statement, catalog));
        let tree::Statement {
            common_tables,
            mut stored_tables,
            main,
            subplans,
            queries_written_table,
            call_restrictions,
            merge_table_index,
            table_locks,
            calls_user_function,
        } = statement;
        let mode = TableLockMode::RowExclusive;
        let may_run_functions = calls_user_function
            || (catalog.get_triggers()).any(|trigger| {
                table_locks.contains(&TableLock { table_id: trigger.table_id, mode })
            });
        let lowering = Lowering { catalog, common_tables: &common_tables };
        let merge_clauses = merge_table_index
            .map(|table_index| plan_merge_clauses(table_index, &mut stored_tables, lowering))
            .transpose()?;
        let stored_table_count = stored_tables.len();
        let hash_grouping = match &main {
            tree::Step::Query(query) if stored_tables.is_empty() && subplans.is_empty() => {
                HashGrouping::new(query, lowering)?.map(Box::new)
            }
            _ => None,
        };
        // PostgreSQL runs the modifications that nothing reads last, in reverse order.
        let (mut steps, mut final_steps) = (Vec::new(), Vec::new());
        for (index, tree::StoredTable { step, is_referenced }) in
            stored_tables.into_iter().enumerate()
        {
            match (is_referenced, Step::new(step, lowering)?) {
                (true, step) => steps.push((step, Destination::StoredTable(index))),
                (false, Step::Query(_)) => {}
                (false, step) => final_steps.push((step, Destination::StoredTable(index))),
            }
        }
        check_trigger_order(&steps, catalog)?;
        steps.push((Step::new(main, lowering)?, Destination::Client));
        steps.extend(final_steps.into_iter().rev());
        let clause_writes = merge_clauses.iter().flat_map(|clauses| &clauses.writes);
        let writes: Vec<_> =
            steps.iter().filter_map(|(step, _)| step.as_write()).chain(clause_writes).collect();
        let is_write_last = steps.last().is_some_and(|(step, _)| step.is_write())
            || merge_clauses.as_ref().is_some_and(|clauses| !clauses.writes.is_empty());
        let defers_writes = !matches!(writes[..], [write] if (is_write_last || !queries_written_table) && !write.reads_tables_for_each_row());
        Ok(Self {
            eager_calls,
            steps,
            stored_table_count,
            subplans: subplans
                .into_iter()
                .map(|subplan| Subplan::new(subplan, catalog))
                .collect::<SqlResult<_>>()?,
            call_restrictions: Box::new(call_restrictions),
            hash_grouping,
            defers_writes,
            merge_clauses,
            is_copy: false,
            table_locks,
            table_access,
            may_run_functions,
        })
    }

    /// For the statements of a foreign key, whose look-ups the constraint itself keeps valid.
    pub(super) fn without_lookups(mut self) -> Self {
        self.table_access.scans.retain(|plan| plan.scan.kind != super::ScanKind::Lookup);
        self
    }

    /// See [`WritePlan::allow_streaming`].
    pub fn allow_streaming(&mut self) {
        for (step, _) in &mut self.steps {
            if let Step::Write(write) = step {
                write.allow_streaming();
            }
        }
    }

    pub(super) fn get_scans(&self) -> &[ScanPlan] {
        &self.table_access.scans
    }

    pub fn writes_rows(&self) -> bool {
        self.merge_clauses.is_some() || self.steps.iter().any(|(step, _)| step.is_write())
    }

    pub fn get_observation(&self, scans_tables: bool) -> Observation {
        match &self.steps[..] {
            [(Step::Write(write), _)]
                if self.merge_clauses.is_none() && !self.may_run_functions =>
            {
                write.get_observation(scans_tables)
            }
            _ => Observation::Anything,
        }
    }

    pub fn has_statement_triggers(&self, catalog: &Catalog) -> bool {
        self.get_trigger_sets().any(|triggers| triggers.has_statement_triggers(catalog))
    }

    fn get_trigger_sets(&self) -> impl Iterator<Item = &TriggerSet> {
        self.steps.iter().flat_map(|(step, _)| step.get_trigger_sets())
    }

    /// Returns the triggers that fire before the first step: those of the main statement.
    fn get_initial_trigger_sets(&self) -> Vec<&TriggerSet> {
        if let Some(clauses) = &self.merge_clauses {
            return clauses.get_trigger_sets();
        }
        let main_step = self
            .steps
            .iter()
            .skip(1)
            .find(|(_, destination)| matches!(destination, Destination::Client));
        main_step.into_iter().flat_map(|(step, _)| step.get_trigger_sets()).collect()
    }

    /// Returns the SQLite query with which each subplan and each step finds its rows.
    pub fn get_queries(&self) -> impl Iterator<Item = &SqliteQuery> {
        let steps = self.steps.iter().filter_map(|(step, _)| match step {
            Step::Query(query) => Some(query),
            Step::Write(write) => write.get_source_query(),
        });
        self.subplans.iter().map(|subplan| &subplan.query).chain(steps)
    }

    /// See [`HashGrouping::get_queries`].
    pub fn get_hash_grouping_queries(&self) -> Option<(&SqliteQuery, Vec<&SqliteQuery>)> {
        self.hash_grouping.as_deref().map(HashGrouping::get_queries)
    }

    /// Runs the statement with its referential actions, and returns the main step's row count.
    pub(super) fn run(
        &self,
        executor: Executor,
        parameters: &[Value],
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        let mut events = KeyEvents::default();
        if self.is_copy {
            executor.environment.call_history.is_copy.set(true);
        }
        let row_count = self.run_steps(executor, parameters, sink, &mut events)?;
        process_events(executor, events, self.is_copy)?;
        Ok(row_count)
    }

    /// Runs the statement, and leaves the work that its foreign keys cause in `events`.
    pub(super) fn run_steps(
        &self,
        executor: Executor,
        parameters: &[Value],
        sink: &mut dyn RowSink,
        events: &mut KeyEvents,
    ) -> SqlResult<u64> {
        if self.writes_rows() {
            executor.connection.procedural.abort_repeated_check()?;
        }
        let is_nested = executor.connection.procedural.is_running();
        let is_self_contained = !is_nested && !self.may_run_functions;
        executor.environment.host.open_tables(&self.table_locks, is_self_contained)?;
        let inputs = &Inputs { parameters, ..Inputs::default() };
        for call in &self.eager_calls {
            executor.evaluate(call, inputs)?;
        }
        executor.connection.procedural.restrict_calls(&self.call_restrictions, || {
            self.table_access.report_execution(executor, inputs, || {
                self.run_on_open_tables(executor, inputs, sink, events)
            })
        })
    }

    fn run_on_open_tables(
        &self,
        executor: Executor,
        inputs: &Inputs,
        sink: &mut dyn RowSink,
        events: &mut KeyEvents,
    ) -> SqlResult<u64> {
        if let Some(grouping) = &self.hash_grouping
            && let Some(row_count) = grouping.run(executor, inputs, sink)?
        {
            return Ok(row_count);
        }
        if !self.subplans.is_empty() {
            executor
                .environment
                .subplans
                .replace(Some(Rc::new(SubplanRuns::new(&self.subplans, inputs.parameters))));
        }
        let stored_rows = &executor.environment.stored_rows;
        if self.stored_table_count > 0 {
            stored_rows.borrow_mut().resize_with(self.stored_table_count, StoredRows::default);
        }
        let mut state = StatementState::new(executor, inputs, self.defers_writes, events);
        let result = executor
            .connection
            .procedural
            .track_deferred_writes(|| self.compute_changes(&mut state, sink));
        // PostgreSQL writes each row before it checks the next, so an earlier duplicate key wins.
        if result.as_ref().err().is_none_or(is_caused_by_row) {
            state.apply_deferred_changes()?;
        }
        result
    }

    fn compute_changes<'p>(
        &'p self,
        state: &mut StatementState<'p, '_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        let environment = state.executor.environment;
        for triggers in self.get_initial_trigger_sets() {
            triggers.fire_before_statement(environment, &mut state.events.triggers)?;
        }
        let (mut row_count, mut is_main_done) = (0, false);
        for (step, destination) in &self.steps {
            match *destination {
                Destination::Client => {
                    let checks_each_row = (self.merge_clauses.as_ref())
                        .is_some_and(|clauses| clauses.may_skip_rows(environment.catalog));
                    row_count = match self.call_restrictions.early_effects {
                        _ if checks_each_row => 0,
                        Some(effects) => {
                            let row_count = (effects == EarlyEffects::InCondition).into();
                            step.run(state, &mut CompleteSink { sink, row_count })?
                        }
                        None => step.run(state, sink)?,
                    };
                    is_main_done = true;
                    if let Some(clauses) = &self.merge_clauses {
                        row_count = clauses.run(state)?;
                    }
                }
                Destination::StoredTable(index) => {
                    let runs = environment.subplans.borrow().clone().filter(|_| !is_main_done);
                    runs.map_or(Ok(()), |runs| runs.run_before_table(index, environment))?;
                    let (rows, schedule) =
                        environment.buffer_source(|sink| step.run(state, sink))?;
                    environment.register_source(&schedule, SharedSource::StoredTable(index));
                    if step.is_write() {
                        schedule.ignore_until_streamed();
                    }
                    environment.stored_rows.borrow_mut()[index] = StoredRows::new(rows, schedule);
                }
            }
        }
        state.events.triggers.finish_writes();
        Ok(row_count)
    }
}

/// Fails if the fetch limit of `sink` would discard a row, whose side effects have already happened.
struct CompleteSink<'a> {
    sink: &'a mut dyn RowSink,
    /// Starts at 1 if the fetch limit must exceed the number of rows.
    row_count: u64,
}

impl RowSink for CompleteSink<'_> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        if self.row_count >= self.sink.get_fetch_limit() {
            return Err(SqlError::unsupported("fetching only the first rows of a join or WITH query whose functions have side effects").with_hint("Write LIMIT inside the subquery."));
        }
        self.row_count += 1;
        self.sink.write_row(row)
    }

    fn get_cursor_position(&self) -> Option<CursorPosition> {
        self.sink.get_cursor_position()
    }
}

/// Removes the writes that follow the table `table_index` from `stored_tables`.
fn plan_merge_clauses(
    table_index: usize,
    stored_tables: &mut Vec<tree::StoredTable>,
    lowering: Lowering,
) -> SqlResult<MergeClauses> {
    let writes = stored_tables.drain(table_index + 1..).filter_map(|table| match table.step {
        tree::Step::Modification(modification) => Some(WritePlan::new(*modification, lowering)),
        tree::Step::Query(_) => None,
    });
    Ok(MergeClauses { table_index, writes: writes.collect::<SqlResult<_>>()? })
}

/// PostgreSQL starts the `referenced_steps` on demand, so its plan decides the order of their triggers.
fn check_trigger_order(
    referenced_steps: &[(Step, Destination)],
    catalog: &Catalog,
) -> SqlResult<()> {
    let writes = referenced_steps.iter().map(|(step, _)| step).filter(|step| step.is_write());
    if writes.clone().count() > 1
        && writes
            .flat_map(Step::get_trigger_sets)
            .any(|triggers| triggers.has_before_statement_triggers(catalog))
    {
        return Err(SqlError::unsupported(
            "reading several data-modifying WITH queries, one with a BEFORE statement trigger,",
        ));
    }
    Ok(())
}

/// Returns whether `error` is a cardinality violation, a data exception or a constraint violation.
fn is_caused_by_row(error: &SqlError) -> bool {
    ["21", "22", "23"].iter().any(|class| error.state.as_str().starts_with(class))
}

impl Step {
    fn new(step: tree::Step, lowering: Lowering) -> SqlResult<Self> {
        match step {
            tree::Step::Query(query) => lowering.lower_query(&query).map(Self::Query),
            tree::Step::Modification(modification) => {
                Ok(Self::Write(Box::new(WritePlan::new(*modification, lowering)?)))
            }
        }
    }

    fn get_trigger_sets(&self) -> impl Iterator<Item = &TriggerSet> {
        self.as_write().into_iter().flat_map(WritePlan::get_trigger_sets).flatten()
    }

    fn as_write(&self) -> Option<&WritePlan> {
        if let Self::Write(write) = self { Some(write) } else { None }
    }

    fn is_write(&self) -> bool {
        matches!(self, Self::Write(_))
    }

    fn run<'p>(
        &'p self,
        state: &mut StatementState<'p, '_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        match self {
            Self::Query(query) => state.executor.stream_query(query, state.inputs, sink),
            Self::Write(write) => write.run(state, sink),
        }
    }
}

impl Executor<'_> {
    /// Passes the rows of `query` to `sink`, and returns their number.
    pub fn stream_query(
        self,
        query: &SqliteQuery,
        inputs: &Inputs,
        sink: &mut dyn RowSink,
    ) -> SqlResult<u64> {
        let mut cursor = self.open_query(query, inputs)?;
        let row = &mut OwnedValues(Vec::new()).0;
        let (mut row_count, fetch_limit) = (0, sink.get_fetch_limit());
        while row_count < fetch_limit && cursor.advance()? {
            cursor.read_row(&query.column_types, row)?;
            sink.write_row(row)?;
            row_count += 1;
        }
        Ok(row_count)
    }
}
