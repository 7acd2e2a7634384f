//! `INSERT` and its `ON CONFLICT` clause.

use celldb_sql_parser::ast::TriggerOperation;
use celldb_sql_types::{SqlError, SqlResult, Value, sql_error};
use rustc_hash::{FxHashMap, FxHashSet};

use super::WriteRun;
use super::blocking_source::is_blocking_source;
use super::late_outputs::{LateOutputs, is_order_observable};
use super::sequence_reads::repeat_sequence_reads;
use super::update::RowUpdate;
use crate::catalog::{Oid, Table};
use crate::execute::Executor;
use crate::execute::evaluate::{Inputs, RowExpr};
use crate::execute::foreign_key::KeyWatcher;
use crate::execute::search::{ColumnSet, FoundRow, find_target_columns};
use crate::execute::table_writer::{Change, TableWriter};
use crate::execute::trigger::TriggerSet;
use crate::lower::repeat_reads_for_triggers;
use crate::lower::{Lowering, SqliteQuery};
use crate::routine::Callee;
use crate::tree::{self, Arbiter, ColumnRef, Expr, FromItem, InsertSource, TableRules};
use crate::{KeyId, LockMode, RowSink};

#[derive(Debug)]
pub(super) struct InsertPlan {
    /// Without a query, each of `rows` is inserted once. With one, there is one row, which is
    /// inserted for each row of the query.
    query: Option<SqliteQuery>,
    /// Whether each row of `query` is inserted before the next is computed.
    is_streaming: bool,
    late_outputs: Option<Box<LateOutputs>>,
    /// See [`reads_source_sequence`].
    reads_source_sequence: bool,
    /// See [`reads_joined_session_write`].
    reads_joined_session_write: bool,
    /// See [`is_blocking_source`].
    has_blocking_source: bool,
    /// See [`repeat_sequence_reads`].
    has_sequence_reads: bool,
    rows: Vec<RowTemplate>,
    writer: TableWriter,
    keys: KeyWatcher,
    triggers: TriggerSet,
    /// Empty without `ON CONFLICT`.
    arbiters: Vec<Arbiter>,
    conflict_update: Option<Box<ConflictUpdate>>,
}

/// PostgreSQL computes constant values while planning, so their errors consume no sequence value.
#[derive(Debug)]
struct RowTemplate {
    /// For each column its value if that is constant in one execution, or else null.
    constants: Vec<Expr>,
    /// The other values, with their column indexes.
    variables: Vec<(usize, RowExpr)>,
}

impl RowTemplate {
    fn new(
        mut values: Vec<Expr>,
        create_expr: impl Fn(Expr) -> SqlResult<RowExpr>,
    ) -> SqlResult<Self> {
        let variables = values.iter_mut().enumerate().filter(|(_, value)| value.is_row_dependent());
        let variables = variables.map(|(index, value)| Ok((index, create_expr(value.take())?)));
        Ok(Self { variables: variables.collect::<SqlResult<_>>()?, constants: values })
    }

    fn compute_constants(&self, executor: Executor, inputs: &Inputs) -> SqlResult<Vec<Value>> {
        let mut row = Vec::with_capacity(self.constants.len());
        for value in &self.constants {
            row.push(executor.evaluate(value, inputs)?.into_owned());
        }
        Ok(row)
    }
}

#[derive(Debug)]
struct ConflictUpdate {
    update: RowUpdate,
    filter: Option<RowExpr>,
    /// The columns of the existing row that decide more than their own new values.
    observed_columns: ColumnSet,
}

/// The rows that one `ON CONFLICT` statement has inserted or updated so far.
#[derive(Default)]
struct OwnRows {
    /// The indexes that are arbiters for this execution.
    arbiter_ids: Vec<Oid>,
    rowids: FxHashSet<i64>,
    /// The keys of inserts that are deferred, and therefore in no index yet.
    deferred_keys: DeferredKeys,
}

pub(super) type DeferredKeys = FxHashMap<KeyId, Vec<Vec<Value>>>;

struct FunctionSink<F>(F);

impl<F: FnMut(&[Value]) -> SqlResult<()>> RowSink for FunctionSink<F> {
    fn write_row(&mut self, row: &[Value]) -> SqlResult<()> {
        self.0(row)
    }
}

enum Conflict {
    Existing(FoundRow),
    Own,
}

/// Returns whether `row` or `returning` calls `currval` of a sequence that an output in `query`
/// advances for each row. After buffering, all rows would get the last value. The check of call
/// order misses that if SQLite materializes a subquery before the first row.
fn reads_source_sequence(query: &tree::Query, row: &[Expr], returning: &[Expr]) -> bool {
    fn list_sequences<'e>(
        exprs: impl IntoIterator<Item = &'e Expr>,
        function_name: &str,
    ) -> Vec<&'e Expr> {
        let mut sequences = Vec::new();
        let mut pending = Vec::from_iter(exprs);
        while let Some(expr) = pending.pop() {
            let is_call =
                expr.get_callee().is_some_and(|callee| callee.get_name() == function_name);
            if is_call { &mut sequences } else { &mut pending }.extend(expr.get_operands());
        }
        sequences
    }
    let (mut sequences, advanced) =
        (list_sequences(row.iter().chain(returning), "currval"), list_sequences(row, "nextval"));
    sequences.retain(|sequence| !advanced.contains(sequence));
    !sequences.is_empty()
        && (query.list_queries().into_iter())
            .flat_map(|block| (0..block.columns.len()).flat_map(|index| block.list_outputs(index)))
            .flat_map(|output| list_sequences([output], "nextval"))
            .any(|sequence| sequences.contains(&sequence))
}

/// Returns whether `row` or `returning` reads a setting or a sequence, and a joined subquery of `query`
/// changes one. SQLite materializes that subquery, so streaming `query` would not alternate them.
fn reads_joined_session_write(query: &tree::Query, row: &[Expr], returning: &[Expr]) -> bool {
    let is_read =
        |callee: &Callee| ["current_setting", "currval", "lastval"].contains(&callee.get_name());
    let has_write = |item: &FromItem| {
        matches!(item, FromItem::Subquery { query, .. }
            if query.may_return_many_rows() && query.has_callee(&Callee::is_session_write))
    };
    row.iter().chain(returning).any(|expr| expr.has_callee(&is_read))
        && (query.list_queries().into_iter())
            .any(|block| block.get_leaves().nth(1).is_some() && block.get_leaves().any(has_write))
}

impl InsertPlan {
    pub fn has_conflict_clause(&self) -> bool {
        !self.arbiters.is_empty()
    }

    /// Also returns the columns of the source query.
    pub fn new(
        table: &Table,
        rules: &TableRules,
        source: InsertSource,
        on_conflict: Option<tree::OnConflict>,
        returning: &[Expr],
        lowering: Lowering,
    ) -> SqlResult<(Self, Vec<ColumnRef>)> {
        let (mut late_outputs, mut has_sequence_conflict) = (None, false);
        let (mut has_blocking_source, mut has_sequence_reads) = (false, false);
        let mut has_joined_write = false;
        let (query, source_columns, rows) = match source {
            InsertSource::Values(rows) => (None, Vec::new(), rows),
            InsertSource::Query { id, mut query, row } => {
                let columns =
                    query.get_column_references(id).iter().filter_map(Expr::as_column).collect();
                has_blocking_source = is_blocking_source(&query, lowering.catalog);
                let updates = on_conflict.iter().filter_map(|clause| clause.update.as_ref());
                let assignments = updates.clone().flat_map(|update| &update.assignments);
                let exprs = (row.iter().chain(returning).chain(&rules.checks))
                    .chain(updates.flat_map(|update| &update.filter))
                    .chain(assignments.map(|assignment| &assignment.value));
                // The inputs of late outputs may need a much larger buffer than their values.
                if is_order_observable(
                    &query,
                    table,
                    exprs,
                    on_conflict.is_some(),
                    lowering.catalog,
                ) {
                    late_outputs = LateOutputs::extract(&mut query, lowering)?.map(Box::new);
                }
                has_sequence_conflict = reads_source_sequence(&query, &row, returning);
                has_joined_write = reads_joined_session_write(&query, &row, returning);
                has_sequence_reads =
                    repeat_sequence_reads(&mut query, table, &row, lowering.catalog);
                repeat_reads_for_triggers(&mut query, table, lowering.catalog);
                (Some(lowering.lower_query(&query)?), columns, vec![row])
            }
        };
        let triggers =
            TriggerSet::new(lowering.catalog, table, TriggerOperation::Insert, &ColumnSet::new());
        let create_expr = |expr| RowExpr::new(expr, &source_columns, lowering);
        let rows = rows
            .into_iter()
            .map(|row| RowTemplate::new(row, create_expr))
            .collect::<SqlResult<_>>()?;
        let tree::OnConflict { arbiters, update } = on_conflict.unwrap_or_default();
        let mut conflict_columns = ColumnSet::new();
        let plan_update = |tree::ConflictUpdate { assignments, filter }| {
            let mut observed_columns = find_target_columns(filter.iter().chain(returning));
            for tree::Assignment { column_index, value } in &assignments {
                let columns = find_target_columns([value]).into_iter();
                observed_columns.extend(columns.filter(|index| index != column_index));
            }
            let update = RowUpdate::new(table, rules, assignments, None, &[], lowering)?;
            conflict_columns =
                &find_target_columns(filter.iter().chain(returning)) | &update.required_columns;
            SqlResult::Ok(Box::new(ConflictUpdate {
                update,
                filter: filter.map(create_expr).transpose()?,
                observed_columns,
            }))
        };
        let conflict_update = update.map(plan_update).transpose()?;
        let writer = TableWriter::new(
            table,
            rules,
            (0..table.columns.len()).collect(),
            &conflict_columns,
            lowering,
        )?;
        let keys = KeyWatcher::for_insert(table)?;
        Ok((
            Self {
                query,
                is_streaming: false,
                late_outputs,
                reads_source_sequence: has_sequence_conflict,
                reads_joined_session_write: has_joined_write,
                has_blocking_source,
                has_sequence_reads,
                rows,
                writer,
                keys,
                triggers,
                arbiters,
                conflict_update,
            },
            source_columns,
        ))
    }

    /// See [`Modification::leading_columns`](tree::Modification::leading_columns).
    pub fn order_values(&mut self, leading_columns: &[usize]) {
        let ranks: FxHashMap<_, _> = leading_columns.iter().zip(0..).collect();
        for row in &mut self.rows {
            row.variables.sort_by_key(|(index, _)| ranks.get(index).copied().unwrap_or(usize::MAX));
        }
    }

    fn select_arbiters(&self, executor: Executor, inputs: &Inputs) -> SqlResult<Vec<Oid>> {
        let mut ids = Vec::new();
        for Arbiter { index_id, condition } in &self.arbiters {
            let result = condition
                .as_ref()
                .map_or(Ok(Some(true)), |condition| executor.test(condition, inputs))?;
            ids.extend((result == Some(true)).then_some(index_id));
        }
        if ids.is_empty() && !self.arbiters.is_empty() {
            Err(Arbiter::create_missing_error())
        } else {
            Ok(ids)
        }
    }

    /// A trigger could change what the query reads.
    pub fn allow_streaming(&mut self) {
        let has_triggers = self.get_trigger_sets().iter().flatten().any(|set| !set.is_empty());
        self.is_streaming = !has_triggers;
    }

    pub fn reads_tables_for_each_row(&self) -> bool {
        let reads_tables = |conflict: &ConflictUpdate| {
            conflict.update.reads_tables() || conflict.filter.iter().any(RowExpr::reads_tables)
        };
        self.rows
            .iter()
            .skip(1)
            .flat_map(|row| &row.variables)
            .any(|(_, value)| value.reads_tables())
            || self.conflict_update.as_deref().is_some_and(reads_tables)
    }

    pub fn get_trigger_sets(&self) -> [Option<&TriggerSet>; 2] {
        [
            Some(&self.triggers),
            self.conflict_update.as_ref().map(|conflict| &conflict.update.triggers),
        ]
    }

    pub fn get_source_query(&self) -> Option<&SqliteQuery> {
        self.query.as_ref()
    }
}

impl<'p> WriteRun<'_, 'p, '_> {
    pub(super) fn insert_rows(&mut self, insert: &'p InsertPlan, inputs: &Inputs) -> SqlResult<()> {
        let arbiter_ids = insert.select_arbiters(self.executor, inputs)?;
        let mut own_rows = OwnRows { arbiter_ids, ..OwnRows::default() };
        self.insert_source_rows(insert, inputs, &mut own_rows)?;
        for (key_id, keys) in own_rows.deferred_keys {
            self.state.earlier_keys.entry(key_id).or_default().extend(keys);
        }
        Ok(())
    }

    fn insert_source_rows(
        &mut self,
        insert: &'p InsertPlan,
        inputs: &Inputs,
        own_rows: &mut OwnRows,
    ) -> SqlResult<()> {
        let (executor, first_template) = (self.executor, &insert.rows[0]);
        let first_row = first_template.compute_constants(executor, inputs)?;
        let Some(query) = &insert.query else {
            let other_rows = insert.rows[1..]
                .iter()
                .map(|template| template.compute_constants(executor, inputs));
            let rows = std::iter::once(first_row).chain(other_rows.collect::<SqlResult<Vec<_>>>()?);
            return insert
                .rows
                .iter()
                .zip(rows)
                .try_for_each(|row| self.insert_row(insert, row, inputs, own_rows));
        };
        let table_id = self.table.id;
        let mut insert_row = |joined: &[Value]| {
            let completed = (insert.late_outputs.as_ref())
                .map(|outputs| outputs.complete_row(executor, joined, inputs))
                .transpose()?;
            let inputs = &Inputs { joined: completed.as_deref().unwrap_or(joined), ..*inputs };
            self.insert_row(insert, (first_template, first_row.clone()), inputs, own_rows)
        };
        if insert.is_streaming && !insert.reads_joined_session_write {
            return executor.stream_query(query, inputs, &mut FunctionSink(insert_row)).map(drop);
        }
        let (source_rows, schedule) = executor.environment.buffer_source(|sink| {
            executor.environment.track_late_accesses(table_id);
            if insert.has_sequence_reads {
                executor.environment.track_stable_calls();
            }
            executor.stream_query(query, inputs, sink)
        })?;
        if insert.reads_source_sequence && !insert.is_streaming && source_rows.len() > 1 {
            return Err(SqlError::unsupported(
                "currval in a default or in RETURNING, after nextval in the query of this INSERT,",
            )
            .with_hint("Call currval in the select list, after nextval."));
        }
        if insert.has_blocking_source {
            executor.environment.discard_session_accesses(&schedule);
        }
        for (row_index, joined) in source_rows.into_iter().enumerate() {
            schedule.enter_row(row_index);
            insert_row(&joined)?;
        }
        schedule.reset_positions();
        Ok(())
    }

    fn insert_row(
        &mut self,
        insert: &'p InsertPlan,
        (template, mut row): (&RowTemplate, Vec<Value>),
        inputs: &Inputs,
        own_rows: &mut OwnRows,
    ) -> SqlResult<()> {
        self.visit_row()?;
        let (executor, writer) = (self.executor, &insert.writer);
        for (index, value) in &template.variables {
            row[*index] = executor.compute(value, inputs)?;
        }
        if let Some(filter) = &self.plan.copy_filter
            && executor.test(filter, &Inputs { target: &row, ..*inputs })? != Some(true)
        {
            return Ok(());
        }
        if !insert.triggers.is_empty() {
            writer.check_assigned_domains(executor, self.table, &row)?;
        }
        if !self.fire_before_triggers(&insert.triggers, None, Some(&mut row))? {
            return Ok(());
        }
        writer.compute_generated_columns(executor, &mut row)?;
        writer.check_row(executor, self.table, &row)?;
        let conflict = self.find_conflict(insert, &row, own_rows)?;
        let rowid = match (conflict, &insert.conflict_update) {
            (None, _) => {
                writer.lock_new_keys(executor, &row, None)?;
                self.queue_row_events(&insert.keys, &insert.triggers, None, Some(&row))?;
                self.finish_row(writer, Change::Insert { row }, inputs)?
            }
            (Some(_), None) => None,
            (Some(Conflict::Existing(existing)), Some(conflict_update)) => {
                let inputs = &Inputs { target: &existing.values, excluded: &row, ..*inputs };
                self.update_conflicting_row(conflict_update, existing.rowid, inputs)?
            }
            (Some(Conflict::Own), Some(_)) => {
                return Err(sql_error!(
                    CARDINALITY_VIOLATION,
                    "ON CONFLICT DO UPDATE command cannot affect row a second time"
                ));
            }
        };
        if insert.conflict_update.is_some() {
            own_rows.rowids.extend(rowid);
        }
        Ok(())
    }

    /// Looks for a row that has a key of `row` in an arbiter. If there is none and writes are
    /// deferred, the keys are noted in `own_rows`.
    fn find_conflict(
        &self,
        insert: &InsertPlan,
        row: &[Value],
        own_rows: &mut OwnRows,
    ) -> SqlResult<Option<Conflict>> {
        let (executor, mut new_keys) = (self.executor, Vec::new());
        for index in insert
            .writer
            .unique_indexes
            .iter()
            .filter(|index| own_rows.arbiter_ids.contains(&index.definition.index_id))
        {
            let Some(key) = index.compute_key(executor, row)? else { continue };
            if let Some(existing) = index.find_conflict(executor, row)? {
                let observed_columns =
                    insert.conflict_update.iter().flat_map(|update| &update.observed_columns);
                executor.log_key_read(
                    self.table,
                    existing.rowid,
                    index.columns.iter().chain(observed_columns),
                )?;
                if own_rows.rowids.contains(&existing.rowid) {
                    return Ok(Some(Conflict::Own));
                }
                if self.state.changed_rows.contains(&self.get_row_id(existing.rowid)) {
                    return Err(SqlError::unsupported(
                        "ON CONFLICT with a row that another part of the statement changes",
                    ));
                }
                if insert.conflict_update.is_none() {
                    self.lock_row(existing.rowid, LockMode::KeyProbe)?;
                }
                return Ok(Some(Conflict::Existing(existing)));
            }
            if self.state.defers_writes {
                let key_id = index.get_key_id(&key);
                let key_sets = [&own_rows.deferred_keys, &self.state.earlier_keys];
                for own_key in key_sets.into_iter().filter_map(|keys| keys.get(&key_id)).flatten() {
                    if index.is_same_key(executor, own_key, &key)? {
                        return Ok(Some(Conflict::Own));
                    }
                }
                new_keys.push((key_id, key));
            }
        }
        for (key_id, key) in new_keys {
            own_rows.deferred_keys.entry(key_id).or_default().push(key);
        }
        Ok(None)
    }

    /// Returns the rowid of the row afterwards, unless the filter or a trigger skips it.
    fn update_conflicting_row(
        &mut self,
        conflict: &'p ConflictUpdate,
        rowid: i64,
        inputs: &Inputs,
    ) -> SqlResult<Option<i64>> {
        let mode =
            if conflict.filter.is_some() { LockMode::NoKeyLock } else { LockMode::NoKeyUpdate };
        self.lock_row(rowid, mode)?;
        self.executor.environment.call_history.upserted_row.set(Some(self.get_row_id(rowid)));
        if let Some(filter) = &conflict.filter
            && self.executor.compute(filter, inputs)? != Value::Bool(true)
        {
            self.executor.environment.call_history.upserted_row.set(None);
            return Ok(None);
        }
        let earlier_count = self.changed_count;
        let new_rowid = self.update_row(&conflict.update, rowid, inputs)?;
        self.executor.environment.call_history.upserted_row.set(None);
        if self.changed_count == earlier_count {
            return Ok(None);
        }
        if self.state.defers_writes {
            self.state.changed_rows.insert(self.get_row_id(rowid));
        }
        Ok(new_rowid.or(Some(rowid)))
    }
}
