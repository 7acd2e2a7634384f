//! The update of one row, for `UPDATE` and for `ON CONFLICT DO UPDATE`.

use celldb_sql_types::{SqlResult, Value};

use super::WriteRun;
use crate::LockMode;
use crate::catalog::Table;
use crate::execute::Executor;
use crate::execute::evaluate::{Inputs, RowExpr};
use crate::execute::foreign_key::KeyWatcher;
use crate::execute::search::{ColumnSet, find_target_columns};
use crate::execute::table_writer::{Change, TableWriter};
use crate::execute::trigger::TriggerSet;
use crate::lower::Lowering;
use crate::routine::{compare, is_distinct};
use crate::tree::{Assignment, ColumnRef, Comparison, Expr, ExprKind, Field, SourceId, TableRules};

#[derive(Debug)]
pub(super) struct RowUpdate {
    /// The columns of the old row that the update reads.
    pub required_columns: ColumnSet,
    assignments: Vec<(usize, RowExpr)>,
    writer: TableWriter,
    keys: KeyWatcher,
    pub triggers: TriggerSet,
    /// The written columns that a foreign key could refer to.
    key_columns: Vec<usize>,
    /// Present if the update is blind provided that these columns do not decrease.
    bounded_columns: Option<ColumnSet>,
}

impl RowUpdate {
    /// `observed_columns` are the columns on which the statement's result depends, if it depends
    /// on nothing else.
    pub fn new(
        table: &Table,
        rules: &TableRules,
        assignments: Vec<Assignment>,
        observed_columns: Option<&ColumnSet>,
        joined_columns: &[ColumnRef],
        lowering: Lowering,
    ) -> SqlResult<Self> {
        let mut assigned_columns =
            assignments.iter().map(|assignment| assignment.column_index).collect();
        let triggers = TriggerSet::for_update(lowering.catalog, table, rules, &assigned_columns);
        assigned_columns.extend(triggers.find_assigned_columns(lowering.catalog, table)?);
        let writer = TableWriter::new(table, rules, assigned_columns, &ColumnSet::new(), lowering)?;
        let keys = KeyWatcher::for_update(table, &writer.written_columns, lowering.catalog)?;
        let mut required_columns =
            find_target_columns(assignments.iter().map(|assignment| &assignment.value));
        required_columns
            .extend(writer.get_required_columns(table).into_iter().chain(keys.get_columns()));
        required_columns.extend((0..table.columns.len()).filter(|_| !triggers.is_empty()));
        let full_keys = writer
            .unique_indexes
            .iter()
            .map(|index| &index.definition)
            .filter(|key| key.predicate.is_none());
        let key_columns = find_target_columns(
            full_keys.flat_map(|key| &key.keys).filter(|key| key.as_column().is_some()),
        );
        let is_unobserved =
            observed_columns.is_some_and(|columns| columns.is_disjoint(&writer.written_columns));
        let is_unconstrained = writer.unique_indexes.is_empty()
            && writer.generated_columns.is_empty()
            && writer.domain_checks.is_empty()
            && triggers.is_empty()
            && keys.get_columns().next().is_none();
        let may_be_blind =
            is_unobserved && is_unconstrained && assignments.iter().all(is_increment);
        let create_assignment = |Assignment { column_index, value }| {
            Ok((column_index, RowExpr::new(value, joined_columns, lowering)?))
        };
        Ok(Self {
            required_columns,
            key_columns: key_columns.intersection(&writer.written_columns).copied().collect(),
            bounded_columns: may_be_blind.then(|| find_bounded_columns(&writer)).flatten(),
            assignments: assignments
                .into_iter()
                .map(create_assignment)
                .collect::<SqlResult<_>>()?,
            writer,
            keys,
            triggers,
        })
    }

    /// Returns whether the update can change a unique key, or calls a volatile function.
    pub fn is_order_sensitive(&self) -> bool {
        !self.writer.unique_indexes.is_empty() || self.list_volatile_values().next().is_some()
    }

    pub(super) fn list_volatile_values(&self) -> impl Iterator<Item = &RowExpr> {
        let values = self.assignments.iter().map(|(_, value)| value);
        values.filter(|value| matches!(value, RowExpr::Direct(expr) if expr.is_volatile()))
    }

    pub fn reads_tables(&self) -> bool {
        self.assignments.iter().any(|(_, value)| value.reads_tables())
    }

    fn select_lock_mode(
        &self,
        executor: Executor,
        table: &Table,
        old_row: &[Value],
        row: &[Value],
    ) -> SqlResult<LockMode> {
        let (get_type, environment) =
            (|index: usize| table.columns[index].data_type, executor.environment);
        for &index in &self.key_columns {
            if is_distinct(&old_row[index], &row[index], get_type(index), environment)? {
                return Ok(LockMode::Delete);
            }
        }
        // What a function does next may depend on the new value.
        let is_in_function = executor.connection.procedural.is_running();
        let Some(bounded_columns) = self.bounded_columns.as_ref().filter(|_| !is_in_function)
        else {
            return Ok(LockMode::NoKeyUpdate);
        };
        for &index in bounded_columns {
            if compare(
                Comparison::GreaterOrEqual,
                &row[index],
                &old_row[index],
                get_type(index),
                environment,
            )? != Value::Bool(true)
            {
                return Ok(LockMode::NoKeyUpdate);
            }
        }
        Ok(LockMode::BlindUpdate)
    }
}

/// Returns the column of the target that `expr` is, apart from casts that keep its order.
fn find_column_index(expr: &Expr) -> Option<usize> {
    match expr.skip_relabeling().as_column()? {
        ColumnRef { source: SourceId::TARGET, field: Field::Table { index, .. }, .. } => {
            Some(index)
        }
        _ => None,
    }
}

/// Returns whether the new value is the old one plus or minus a value that depends on no row.
pub(in crate::execute) fn is_increment(assignment: &Assignment) -> bool {
    let mut value = &assignment.value;
    while let ExprKind::Cast { operand, .. } = &value.kind {
        value = operand;
    }
    match &value.kind {
        ExprKind::Call { callee, arguments } if ["+", "-"].contains(&callee.get_name()) => {
            matches!(&arguments[..], [old, step] if find_column_index(old) == Some(assignment.column_index) && !step.is_row_dependent())
        }
        _ => false,
    }
}

/// Returns the written columns that have a lower bound, or `None` if a check restricts them in any
/// other way, so that a concurrent update could make it fail.
fn find_bounded_columns(writer: &TableWriter) -> Option<ColumnSet> {
    let conjuncts = writer.checks.iter().flat_map(|(_, check)| check.get_conjuncts());
    let find_bounded_column = |conjunct: &Expr| match &conjunct.kind {
        ExprKind::Compare {
            operator: Comparison::Greater | Comparison::GreaterOrEqual,
            left,
            right,
        } => right.as_constant().and(find_column_index(left)),
        _ => None,
    };
    conjuncts
        .filter(|conjunct| !find_target_columns([*conjunct]).is_disjoint(&writer.written_columns))
        .map(find_bounded_column)
        .collect()
}

impl<'p> WriteRun<'_, 'p, '_> {
    /// Updates the row `inputs.target`. Returns its new rowid if it is written at once.
    pub(super) fn update_row(
        &mut self,
        update: &'p RowUpdate,
        rowid: i64,
        inputs: &Inputs,
    ) -> SqlResult<Option<i64>> {
        let (executor, old_row, writer) = (self.executor, inputs.target, &update.writer);
        let mut row = old_row.to_vec();
        for (index, value) in &update.assignments {
            row[*index] = executor.compute(value, inputs)?;
        }
        if !update.triggers.is_empty() {
            writer.check_assigned_domains(executor, self.table, &row)?;
            self.lock_row(rowid, LockMode::NoKeyLock)?;
            if !self.fire_before_triggers(&update.triggers, Some(old_row), Some(&mut row))? {
                return Ok(None);
            }
            // The triggers saw nulls, and `writer` computes only the generated columns that may change.
            for (index, column) in self.table.columns.iter().enumerate() {
                if column.is_generated() {
                    row[index] = old_row[index].clone();
                }
            }
        }
        writer.compute_generated_columns(executor, &mut row)?;
        if executor.environment.host.needs_locks() {
            self.lock_row(rowid, update.select_lock_mode(executor, self.table, old_row, &row)?)?;
        }
        writer.check_row(executor, self.table, &row)?;
        writer.lock_new_keys(executor, &row, Some(old_row))?;
        self.queue_row_events(&update.keys, &update.triggers, Some(old_row), Some(&row))?;
        self.finish_row(writer, Change::Update { rowid, row }, inputs)
    }
}
