//! Runs the clauses of `MERGE` on the joined rows that its first step has stored.

use celldb_sql_parser::ast::TriggerOperation::{Delete, Insert, Update};
use celldb_sql_types::{SqlResult, Value};
use rustc_hash::{FxHashMap, FxHashSet};

use super::trigger::TriggerSet;
use super::write::{StatementState, WritePlan};
use crate::catalog::Catalog;
use crate::routine::internal::create_repeated_merge_error;
use crate::tree::{MERGE_CLAUSE_INDEX, MERGE_ROWID_INDEX};

#[derive(Debug)]
pub(super) struct MergeClauses {
    /// See [`Statement::merge_table_index`](crate::tree::Statement::merge_table_index).
    pub table_index: usize,
    pub writes: Vec<WritePlan>,
}

impl MergeClauses {
    /// Returns the triggers in the order in which the `BEFORE` statement triggers fire.
    pub fn get_trigger_sets(&self) -> Vec<&TriggerSet> {
        let sets = self.writes.iter().flat_map(WritePlan::get_trigger_sets).flatten();
        let mut sets: Vec<_> = sets.filter(|set| !set.is_empty()).collect();
        sets.sort_by_key(|set| {
            [Insert, Update, Delete].map(|operation| operation != set.operation)
        });
        sets
    }

    /// Returns whether a trigger may leave a matched row unchanged, so that a later row may change it.
    /// [`MergeClauses::run`] then finds the rows that are changed twice, in place of the main step.
    pub fn may_skip_rows(&self, catalog: &Catalog) -> bool {
        (self.get_trigger_sets().iter())
            .any(|set| set.operation != Insert && set.has_before_row_triggers(catalog))
    }

    /// Returns the number of changed rows.
    pub fn run<'p>(&'p self, state: &mut StatementState<'p, '_>) -> SqlResult<u64> {
        let trigger_sets = self.get_trigger_sets();
        let sensitive_count = self.writes.iter().filter(|write| write.is_order_sensitive()).count();
        let row_count = if sensitive_count > 1 || !trigger_sets.is_empty() {
            self.run_in_row_order(state)?
        } else {
            self.writes
                .iter()
                .map(|write| write.run(state, &mut Vec::new()))
                .sum::<SqlResult<_>>()?
        };
        // Queuing an event again moves it to the end, which gives PostgreSQL's order.
        for triggers in trigger_sets.into_iter().rev() {
            triggers
                .queue_statement_events(state.executor.environment, &mut state.events.triggers)?;
        }
        Ok(row_count)
    }

    /// Passes each run of adjacent rows with the same clause to the write of that clause. A row
    /// whose target has several matches is a run by itself.
    fn run_in_row_order<'p>(&'p self, state: &mut StatementState<'p, '_>) -> SqlResult<u64> {
        let environment = state.executor.environment;
        let source = environment.stored_rows.borrow()[self.table_index].clone();
        let (rows, mut remaining_rows) = (source.get_rows(), source.clone());
        let mut row_count = 0;
        let mut match_counts = FxHashMap::<i64, usize>::default();
        if self.may_skip_rows(environment.catalog) {
            for rowid in rows.iter().filter_map(|row| row[MERGE_ROWID_INDEX].as_int()) {
                *match_counts.entry(rowid).or_default() += 1;
            }
        }
        let find_repeated_rowid = |row: &[Value]| {
            row[MERGE_ROWID_INDEX].as_int().filter(|rowid| match_counts.get(rowid) > Some(&1))
        };
        let mut changed_rowids = FxHashSet::default();
        for run in rows.chunk_by(|left, right| {
            left[MERGE_CLAUSE_INDEX] == right[MERGE_CLAUSE_INDEX]
                && find_repeated_rowid(left).or(find_repeated_rowid(right)).is_none()
        }) {
            let run_rows = remaining_rows.take_prefix(run.len());
            let Some(number) = run[0][MERGE_CLAUSE_INDEX].as_int() else { continue };
            environment.host.check_interrupt()?;
            environment.stored_rows.borrow_mut()[self.table_index] = run_rows;
            let rowid = find_repeated_rowid(&run[0]);
            if rowid.is_some_and(|rowid| changed_rowids.contains(&rowid)) {
                return Err(create_repeated_merge_error());
            }
            let changed_count = self.writes[number as usize].run(state, &mut Vec::new())?;
            changed_rowids.extend(rowid.filter(|_| changed_count > 0));
            row_count += changed_count;
        }
        Ok(row_count)
    }
}
